//! Validator child processes, and the start-up step that ties a child to its parent.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use rayon::{ThreadPool, ThreadPoolBuilder};

const PARENT_ID_VARIABLE: &str = "JONQUIL_PARENT_PID";
const LOG_FILE_NAME: &str = "node.log";
const LOG_TAIL_BYTES: u64 = 8192;
const LOG_TAIL_LINE_COUNT: usize = 20;

/// Linux sends the parent-death signal when the *thread* that forked ends, and this one never does.
static SPAWNING_THREAD: LazyLock<ThreadPool> = LazyLock::new(|| {
    ThreadPoolBuilder::new().num_threads(1).build().expect("the process can create one more thread")
});

/// How to run one validator. The launcher appends `--home DIR`. The program must call [`prepare_process`].
#[derive(Clone, Debug)]
pub struct NodeCommand {
    pub program: PathBuf,
    pub arguments: Vec<OsString>,
}

impl NodeCommand {
    /// Returns `program node`.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self { program: program.into(), arguments: vec!["node".into()] }
    }

    /// The output is appended to the log in `home`. The child has its own process group, so that Ctrl-C
    /// reaches only the launcher, which then stops it.
    pub(crate) fn spawn_child(&self, prefix: &[String], home: &Path) -> Result<Child> {
        let log_path = home.join(LOG_FILE_NAME);
        let log_file = File::options().create(true).append(true).open(&log_path);
        let log_file = log_file.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut words = prefix.iter().map(OsStr::new).chain([self.program.as_os_str()]);
        let mut command = Command::new(words.next().expect("the last word is the program"));
        command.args(words).args(&self.arguments).arg("--home").arg(home).process_group(0);
        command.env(PARENT_ID_VARIABLE, std::process::id().to_string());
        command.stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file);
        SPAWNING_THREAD
            .install(|| command.spawn())
            .with_context(|| format!("cannot run {}", command.get_program().display()))
    }
}

/// Raises the open-file limit. In a child of the launcher, also makes the process end with its parent.
/// Call it first, on the main thread.
pub fn prepare_process() -> Result<()> {
    if let Ok(parent_id) = std::env::var(PARENT_ID_VARIABLE) {
        let is_parent_running = move || std::os::unix::process::parent_id().to_string() == parent_id;
        // SIGKILL also ends a paused process.
        #[cfg(target_os = "linux")]
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
        ensure!(is_parent_running(), "{PARENT_ID_VARIABLE} is not the ID of the parent process");
        #[cfg(not(target_os = "linux"))]
        std::thread::spawn(move || {
            while is_parent_running() {
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
            std::process::exit(1);
        });
    }
    // Two sockets per peer and the RPC connections exceed the usual soft limit of 1,024.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        eprintln!("warning: cannot raise the open-file limit: {error}");
    }
    Ok(())
}

/// Returns the path and the last lines of the log in `home`.
pub(crate) fn format_log_tail(home: &Path) -> String {
    let path = home.join(LOG_FILE_NAME);
    let read_tail = || {
        let (mut file, mut bytes) = (File::open(&path)?, Vec::new());
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        file.take(LOG_TAIL_BYTES).read_to_end(&mut bytes)?;
        std::io::Result::Ok(String::from_utf8_lossy(&bytes).into_owned())
    };
    let text = read_tail().unwrap_or_else(|error| error.to_string());
    let lines: Vec<_> = text.lines().collect();
    let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..];
    format!("end of {}:\n  {}", path.display(), tail.join("\n  "))
}
