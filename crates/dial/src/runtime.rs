//! Tokio runtimes that keep working while the process cannot start a thread.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// Builds a runtime whose blocking pool has a thread from the start, and ends none.
///
/// At a thread limit, `spawn_blocking` and each name lookup panic if that pool is empty, and otherwise wait for one of
/// its threads. Every runtime of a node that uses either must come from here.
pub fn build_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.thread_keep_alive(Duration::MAX).enable_all().build()?;
    runtime.spawn_blocking(|| ());
    Ok(runtime)
}
