//! What belongs to the whole process: signals, the panic policy and the exit code.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use jonquil_engine::{Engine, HaltReason};
use jonquil_state::ApplyError;
use jonquil_types::testing::parse_network_seed;
use jonquil_workers::WorkerError;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use crate::logging::close_log;
use crate::{Home, Node, Protocol, load_home, load_keyless_home};

/// The exit code of a Rust program whose main thread panics.
const PANIC_EXIT_CODE: i32 = 101;
/// `deploy/jonquil.service` does not restart a node after this code.
const STATE_MISMATCH_EXIT_CODE: i32 = 3;

/// Runs the validator or follower in `directory` until SIGTERM or SIGINT (`Ok`) or a fatal error. A panic in
/// any thread exits the process. Call it outside a Tokio runtime.
pub fn run_node(directory: &Path) -> Result<()> {
    let home = load_keyless_home(directory)?;
    match home.config.follower {
        Some(_) => run_process(&home, || Node::start_follower(&home)),
        None => run_wrapped_node(load_home(directory)?, |engine| engine),
    }
}

/// [`run_node`] for a validator, with `wrap_engine(engine)` in place of the engine.
pub fn run_wrapped_node<P: Protocol>(home: Home, wrap_engine: impl FnOnce(Engine) -> P) -> Result<()> {
    run_process(&home, || Node::start_validator(&home, wrap_engine))
}

fn run_process<Key>(home: &Home<Key>, start_node: impl FnOnce() -> Result<Node>) -> Result<()> {
    exit_on_panic();
    if parse_network_seed(&home.genesis.chain_name).is_some() {
        tracing::warn!("this is a test network: anyone can derive its keys from the public seed");
    }
    let is_started = Arc::new(AtomicBool::new(false));
    let stop_signal = listen_for_signals(is_started.clone())?;
    let node = start_node()?;
    is_started.store(true, Ordering::SeqCst);
    node.run_until(async { Ok(stop_signal.await?) })
}

/// Logs the error that stopped a node, and exits with the code for it.
pub fn exit_with_failure(error: &anyhow::Error) -> ! {
    tracing::error!("{error:#}");
    let is_mismatch = error.is::<HaltReason>()
        || matches!(
            error.downcast_ref(),
            Some(WorkerError::Apply(ApplyError::ResultMismatch { .. }) | WorkerError::Halt(_))
        );
    exit_process(if is_mismatch { STATE_MISMATCH_EXIT_CODE } else { 1 })
}

fn exit_process(code: i32) -> ! {
    close_log();
    std::process::exit(code)
}

/// Returns a receiver of the first SIGTERM or SIGINT. Until `is_started` is set, such a signal exits the process
/// at once: a start can replay blocks for long, and is safe to interrupt.
fn listen_for_signals(is_started: Arc<AtomicBool>) -> Result<oneshot::Receiver<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let _context = runtime.enter();
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    // A closed terminal and log rotation tools send it, and its default action ends the process.
    let mut hangup = signal(SignalKind::hangup())?;
    let (sender, receiver) = oneshot::channel();
    let forward_signal = async move {
        let signal_name = loop {
            tokio::select! {
                _ = terminate.recv() => break "SIGTERM",
                _ = interrupt.recv() => break "SIGINT",
                _ = hangup.recv() => tracing::info!("ignoring SIGHUP: a changed setting needs a restart"),
            }
        };
        tracing::info!("stopping on {signal_name}");
        if !is_started.load(Ordering::SeqCst) {
            exit_process(0);
        }
        let _ = sender.send(());
    };
    std::thread::Builder::new().name("signals".into()).spawn(move || runtime.block_on(forward_signal))?;
    Ok(receiver)
}

/// Covers the threads and tasks that libraries start, and that would otherwise end unnoticed.
fn exit_on_panic() {
    std::panic::set_hook(Box::new(|information| {
        let (thread, backtrace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        tracing::error!(thread = thread.name(), %backtrace, "{information}");
        exit_process(PANIC_EXIT_CODE);
    }));
}
