//! The `keys` commands. A secret is written only to a new file with mode 0600, and is never printed.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, Subcommand};
use jonquil_node::{KeyFile, mark_test_key_file, read_private_key_file, write_key_file};
use jonquil_types::SigningKey;
use jonquil_types::testing::derive_account_key;
use serde_json::json;

use crate::init::RecordArguments;
use crate::output::{print_output, warn_about_test_keys};
use crate::recover::has_complete_log;

pub const GENERATE_EXAMPLE: &str = "Example:\n  jonquil keys generate alice.key";

#[derive(Debug, Subcommand)]
pub enum KeysCommand {
    /// Write a new random key, and print its address
    #[command(after_help = GENERATE_EXAMPLE)]
    Generate(KeyFileArguments),
    /// Print the address of a key file
    #[command(after_help = "Example:\n  jonquil keys show alice.key")]
    Show(KeyFileArguments),
    /// Sign and print a validator's public record, as JSON; for example after its address has changed
    #[command(after_help = "Example:\n  \
        jonquil keys record validator.key --name alpha --region europe --peer-address 192.0.2.7:26600")]
    Record {
        /// Key file of the validator, in its home. Elsewhere, the record states that the key has no vote log
        #[arg(value_name = "FILE")]
        key_file: PathBuf,
        #[command(flatten)]
        record: RecordArguments,
    },
    /// Write the key of an account of a test network. Anyone can derive it from the seed
    #[command(after_help = "Example:\n  jonquil keys export --account 7 account-7.key")]
    Export {
        /// Index of the account
        #[arg(long, value_name = "INDEX")]
        account: u64,
        /// Seed of the test network
        #[arg(long, default_value_t = 0)]
        seed: u64,
        #[command(flatten)]
        arguments: KeyFileArguments,
    },
}

#[derive(Debug, Args)]
pub struct KeyFileArguments {
    /// Key file; an existing one is never overwritten
    #[arg(value_name = "FILE")]
    key_file: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run_keys(command: KeysCommand) -> Result<()> {
    match command {
        KeysCommand::Generate(arguments) => {
            write_key_file(&arguments.key_file, &SigningKey::generate_random())?;
            print_address(&arguments)
        }
        KeysCommand::Export { account, seed, arguments } => {
            write_key_file(&arguments.key_file, &derive_account_key(seed, account))?;
            mark_test_key_file(&arguments.key_file)?;
            print_address(&arguments)
        }
        KeysCommand::Show(arguments) => print_address(&arguments),
        KeysCommand::Record { key_file, record } => {
            let (key, home) = (read_private_key_file(&key_file)?, key_file.parent().unwrap_or(Path::new("")));
            let lacks_vote_log = !has_complete_log(home, key.get_public_key());
            print_output(true, &record.sign_record(&key, lacks_vote_log)?, "")
        }
    }
}

fn print_address(arguments: &KeyFileArguments) -> Result<()> {
    let KeyFile { key, is_test_only } = KeyFile::read_file(&arguments.key_file)?;
    if is_test_only {
        warn_about_test_keys();
    }
    let address = key.get_public_key();
    print_output(arguments.json, &json!({"address": address, "testOnly": is_test_only}), address)
}
