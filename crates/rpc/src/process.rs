//! Operating-system facts and settings of this process.

use std::sync::atomic::{AtomicBool, Ordering};

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

/// `ru_maxrss` is in bytes on macOS and in KiB elsewhere.
const RSS_UNIT_BYTES: u64 = if cfg!(target_os = "macos") { 1 } else { 1024 };

/// Returns the CPU seconds and the peak resident set size in bytes.
pub fn read_resource_usage() -> (f64, u64) {
    getrusage(UsageWho::RUSAGE_SELF).map_or((0.0, 0), |usage| {
        let cpu_micros = (usage.user_time() + usage.system_time()).num_microseconds();
        (cpu_micros as f64 / 1e6, read_peak_rss().unwrap_or(usage.max_rss() as u64 * RSS_UNIT_BYTES))
    })
}

/// Linux carries `ru_maxrss` across `exec`, so it may be the peak of the parent; `VmHWM` is not.
fn read_peak_rss() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

static USES_BACKGROUND_PRIORITY: AtomicBool = AtomicBool::new(false);

/// Makes the index writer and the disk reads yield to the other threads of this process. A node calls it, so that they
/// delay no block. Beside unrelated busy threads, as in a test process, they would get about 1% of a core.
pub fn enable_background_priority() {
    USES_BACKGROUND_PRIORITY.store(true, Ordering::Relaxed);
}

/// After [`enable_background_priority`], lowers the priority of this thread and of the threads that it spawns. Only
/// Linux has one per thread.
pub fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if USES_BACKGROUND_PRIORITY.load(Ordering::Relaxed) {
        const BACKGROUND_NICENESS: i32 = 10;
        if let Err(error) =
            rustix::process::setpriority_process(Some(rustix::thread::gettid()), BACKGROUND_NICENESS)
        {
            tracing::debug!(%error, "cannot lower the thread priority");
        }
    }
}
