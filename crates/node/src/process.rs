//! What belongs to the whole process: signals, the panic policy, resource limits and logging.

use std::io::{self, IsTerminal};

use anyhow::Result;
use jonquil_engine::Engine;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::{Home, Node, Protocol};

/// The exit code of a Rust program whose main thread panics.
const PANIC_EXIT_CODE: i32 = 101;
/// The storage engine of the transaction index logs each of its steps at `info`.
const DEFAULT_LOG_FILTER: &str = "info,fjall=warn,lsm_tree=error";

/// Runs a validator until SIGTERM or SIGINT (`Ok`) or a fatal error. A panic in any thread exits the
/// process. Call it outside a Tokio runtime.
pub fn run_node(home: Home) -> Result<()> {
    run_wrapped_node(home, |engine| engine)
}

/// [`run_node`] with `wrap_engine(engine)` in place of the engine.
pub fn run_wrapped_node<P: Protocol>(home: Home, wrap_engine: impl FnOnce(Engine) -> P) -> Result<()> {
    exit_on_panic();
    raise_file_limit();
    Node::start(&home, wrap_engine)?.run_until(wait_for_signal())
}

/// Sends `tracing` output to standard error, filtered by `RUST_LOG` (default `info`). Does nothing
/// if the process already has a subscriber.
pub fn initialize_logging() {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    // With internal errors on, the subscriber panics once standard error is closed or its disk is full.
    let _ = builder.with_ansi(io::stderr().is_terminal()).log_internal_errors(false).try_init();
}

async fn wait_for_signal() -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let signal_name = tokio::select! {
        _ = terminate.recv() => "SIGTERM",
        _ = interrupt.recv() => "SIGINT",
    };
    tracing::info!("stopping on {signal_name}");
    Ok(())
}

/// Covers the threads and tasks that libraries start, and that would otherwise end unnoticed.
fn exit_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::exit(PANIC_EXIT_CODE);
    }));
}

/// Two sockets per peer and the RPC connections exceed the usual soft limit of 1,024.
fn raise_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!("cannot raise the limit on open files to {:?}: {error}", limit.maximum);
    }
}
