use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::{ArgMatches, CommandFactory, FromArgMatches};
use jonquil::Command;
use jonquil_types::key_file::is_key_file;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The IDs of the arguments that name a key file.
const KEY_ARGUMENTS: [&str; 3] = ["key", "import_key", "key_file"];

/// Refuses a key file for any other path. As an output it would be overwritten, and as an input a parser would
/// quote the secret in its error.
fn check_paths(matches: &ArgMatches) -> Result<()> {
    for id in matches.ids().filter(|id| !KEY_ARGUMENTS.contains(&id.as_str())) {
        for path in matches.try_get_many::<PathBuf>(id.as_str()).ok().flatten().into_iter().flatten() {
            ensure!(
                !is_key_file(path),
                "{} holds a secret key, and {id} must name another file",
                path.display()
            );
        }
    }
    matches.subcommand().map_or(Ok(()), |(_, matches)| check_paths(matches))
}

fn main() -> ExitCode {
    jonquil::retain_freed_memory();
    let matches = Command::command().get_matches();
    match check_paths(&matches).and_then(|()| Command::from_arg_matches(&matches)?.run_command()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
