//! One validator's process: the runtime, the keys, and the measurement loop.

use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use commonware_cryptography::Signer;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_parallel::Rayon;
use commonware_runtime::tokio::{Config, Context, Runner};
use commonware_runtime::{Clock, Runner as _, Strategizer, Supervisor};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::application::ApplicationState;
use crate::arguments::{Dissemination, RunArguments};
use crate::clock::ReferenceClock;
use crate::dissemination::{start_coded_validator, start_whole_block_validator};
use crate::measurement::{ResourceSample, ValidatorResult};
use crate::schedule::{MICROS_PER_SECOND, Schedule};
use crate::stack::Committee;
use crate::transactions::generate_transactions;

/// After the last step, the time in which its blocks are delivered and its last gap ends.
const DRAIN_TIME_US: u64 = 2 * MICROS_PER_SECOND;
/// A validator keeps voting this long after its last measurement, so that no other one measures its exit.
const EXIT_DELAY_US: u64 = MICROS_PER_SECOND;

pub fn run_validator(arguments: RunArguments) -> Result<()> {
    arguments.check_values()?;
    tracing_subscriber::fmt()
        .with_max_level(arguments.log_level)
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .init();
    let (_, file_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, file_limit, file_limit)?;
    let committee = Committee { keys: derive_keys(&arguments), addresses: arguments.resolve_hosts()? };
    let clock = ReferenceClock::start_probes(arguments.port, committee.addresses[0])?;
    let now = clock.read_time() / MICROS_PER_SECOND;
    ensure!(
        arguments.start_at > now,
        "--start-at {} is not after the current time {now}",
        arguments.start_at
    );
    let config = Config::new()
        .with_worker_threads(arguments.threads.get())
        .with_storage_directory(&arguments.data_dir);
    Runner::new(config).start(async |context| {
        let state = Arc::new(ApplicationState {
            context: context.child("application"),
            schedule: Schedule::new(&arguments),
            clock,
            transactions: generate_transactions(arguments.max_block_txs as usize),
            strategy: context.strategy(arguments.threads),
            signature_strategy: Rayon::new(arguments.threads)?,
            verified_views: Default::default(),
            recording: Default::default(),
            arguments,
        });
        write_result(&state, &[])?;
        match state.arguments.dissemination {
            Dissemination::Coded => start_coded_validator(&context, &state, &committee).await?,
            Dissemination::Whole => start_whole_block_validator(&context, &state, &committee).await?,
        }
        measure_steps(&context, &state).await?;
        // An orderly shutdown would only log each actor's closed mailbox.
        std::process::exit(0)
    })
}

/// Returns insecure keys by host index. The engine rotates leaders in key order, so the sorted keys are
/// assigned in leader order.
fn derive_keys(arguments: &RunArguments) -> Vec<PrivateKey> {
    let mut keys: Vec<_> = (0..arguments.hosts.len() as u64).map(PrivateKey::from_seed).collect();
    keys.sort_by_cached_key(Signer::public_key);
    let mut assignments: Vec<_> = arguments.compute_leader_order().into_iter().zip(keys).collect();
    assignments.sort_by_key(|(host_index, _)| *host_index);
    assignments.into_iter().map(|(_, key)| key).collect()
}

async fn measure_steps(context: &Context, state: &ApplicationState) -> Result<()> {
    let sleep_until = |deadline| context.sleep(state.clock.compute_delay(deadline));
    let (mut samples, mut ended_at) = (Vec::new(), 0);
    for step in &state.schedule.steps {
        sleep_until(step.measured.start).await;
        let first_sample = ResourceSample::read_usage(context)?;
        ended_at = step.measured.end;
        sleep_until(ended_at).await;
        samples.push([first_sample, ResourceSample::read_usage(context)?]);
        // Keeps the finished steps if a later one exhausts the machine.
        write_result(state, &samples)?;
        let height = state.recording.lock().find_delivered_height();
        eprintln!("step of {} tx/s ended at height {height}", step.rate);
    }
    sleep_until(ended_at + DRAIN_TIME_US).await;
    write_result(state, &samples)?;
    sleep_until(ended_at + DRAIN_TIME_US + EXIT_DELAY_US).await;
    Ok(())
}

fn write_result(state: &ApplicationState, samples: &[[ResourceSample; 2]]) -> Result<()> {
    let ApplicationState { arguments, schedule, clock, recording, .. } = state;
    let summarize_step = |(step, samples)| recording.lock().summarize_step(step, samples, clock.read_time());
    let result = ValidatorResult {
        index: arguments.index,
        validator_count: arguments.hosts.len(),
        start_at: arguments.start_at,
        command_line: std::env::args().collect(),
        clock_offset_us: clock.estimate_offset_us(),
        steps: schedule.steps.iter().zip(samples).map(summarize_step).collect(),
    };
    std::fs::write(&arguments.output, serde_json::to_vec(&result)?)
        .with_context(|| format!("cannot write --output {}", arguments.output.display()))
}
