//! The open-loop load driver: every request is sent at its scheduled time, whatever is outstanding.
//!
//! ```text
//! schedule thread ─► signing threads ─► dispatch thread ─► client threads ─► recorder
//! (one second ahead)                    (at `at_us`)       (verification)    (tallies, history)
//! ```
//!
//! With `--presign` the signing threads only rebuild transactions around stored signatures, and the dispatch thread
//! passes them to the [`direct`] connections instead of the client library.
//!
//! A run owns its threads and its Tokio runtimes, so nothing of it outlives the report or a cancellation.

mod assignment;
mod direct;
mod dispatch;
mod endpoints;
mod monitor;
mod presigning;
mod recorder;
mod schedule;
mod signing;
mod signing_times;

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{Genesis, Timestamp};
use tokio::sync::oneshot;

use self::direct::{DirectSenders, check_flood_source};
use self::dispatch::Dispatch;
use self::endpoints::Endpoints;
pub(crate) use self::endpoints::fetch_status;
pub use self::endpoints::{build_failover_order, list_regions};
use self::monitor::Monitor;
use self::presigning::presign_run;
use self::recorder::{Event, Recorder};
pub use self::schedule::{Schedule, ScheduledRecord};
pub use self::signing::{Request, RequestContent, Signer};
use crate::report::{Measurements, NodeFigures, RunDescription};
use crate::{HistoryWriter, LoadArguments, LoadOptions, Report};

/// Time to sign the first requests, when no start time is given.
const START_DELAY: Duration = Duration::from_millis(300);
const RECORDING_INTERVAL: Duration = Duration::from_millis(20);
/// A client thread opens no connection and never wakes until the rate needs it.
const MAX_CLIENT_THREADS: usize = 16;
const PREFLIGHT_TIMEOUT: Duration = Duration::from_secs(3);

/// The start of the run on both clocks. After it is set, only the monotonic clock is read.
#[derive(Clone, Copy, Debug)]
struct RunClock {
    start: Instant,
    started_at: Timestamp,
}

impl RunClock {
    fn new(start_at: Option<Timestamp>, earliest_start: Timestamp) -> Result<Self> {
        let (instant, now) = (Instant::now(), Timestamp::read_system_clock());
        let started_at = start_at.unwrap_or(earliest_start.max(now + START_DELAY));
        ensure!(started_at >= now, "--start-at was {:.1?} ago when the driver was ready", now - started_at);
        Ok(Self { start: instant + (started_at - now), started_at })
    }

    /// Returns 0 before the start.
    fn read_elapsed_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    fn read_timestamp(&self) -> Timestamp {
        let now = Instant::now();
        self.started_at + now.saturating_duration_since(self.start)
            - self.start.saturating_duration_since(now)
    }

    /// Returns zero if `at_us` has passed.
    fn compute_delay(&self, at_us: u64) -> Duration {
        self.started_at + Duration::from_micros(at_us) - self.read_timestamp()
    }
}

/// Runs `jonquil load`: a load run, or a merge of reports.
pub async fn run_load_command(arguments: &LoadArguments) -> Result<Report> {
    if arguments.merge.is_empty() {
        let genesis = Genesis::read_file(arguments.genesis.as_ref().context("--genesis is required")?)?;
        let options =
            LoadOptions { client_config: arguments.tls.build_config(), ..arguments.options.clone() };
        return run_load(&options, &genesis, &arguments.endpoints).await;
    }
    let report = Report::merge_files(&arguments.merge)?;
    report.write_files(&arguments.options)?;
    Ok(report)
}

/// Sends the workload of `options` to `endpoints`, and writes the report and history files that it names.
/// Dropping the future stops the run.
pub async fn run_load(options: &LoadOptions, genesis: &Genesis, endpoints: &[String]) -> Result<Report> {
    let (options, genesis, endpoints) = (options.clone(), genesis.clone(), endpoints.to_vec());
    let (mut sender, receiver) = oneshot::channel();
    thread::Builder::new().name("load-recorder".into()).spawn(move || {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("load-monitor")
            .enable_all()
            .build();
        let result = runtime.map_err(anyhow::Error::from).and_then(|runtime| {
            runtime.block_on(async {
                tokio::select! {
                    result = execute_run(&options, &genesis, &endpoints) => result,
                    () = sender.closed() => Err(anyhow::anyhow!("the run was cancelled")),
                }
            })
        });
        sender.send(result).ok();
    })?;
    receiver.await.context("the load driver panicked")?
}

fn count_cores() -> usize {
    thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

async fn execute_run(options: &LoadOptions, genesis: &Genesis, addresses: &[String]) -> Result<Report> {
    let chain_id = genesis.compute_chain_id();
    let network_seed = find_network_seed(options.network_seed, genesis)?;
    let schedule = Schedule::new(options, genesis)?;
    let (account_count, part) = (schedule.header.account_count, schedule.part);
    options.create_report_files()?;
    let history =
        options.history.as_ref().map(|path| HistoryWriter::create_file(path, chain_id)).transpose()?;
    let mut warnings = Vec::new();
    let endpoints = Arc::new(
        Endpoints::discover_nodes(genesis, addresses, &options.client_config, &mut warnings)
            .await?
            .with_submission_node(options.submit_to)?,
    );
    check_last_account(&endpoints, network_seed, account_count, &mut warnings).await?;
    if options.trace.is_none() {
        check_market_count(&endpoints, options.markets, &mut warnings).await?;
    }
    if options.flood_rate.is_some() {
        check_flood_source(options, addresses).await?;
    }

    let mut signer = Signer::new(
        network_seed,
        account_count,
        chain_id,
        Timestamp::read_system_clock(),
        options.validity_window,
    );
    if !options.no_sessions {
        signer = signer.with_sessions(rand::random());
    }
    if options.trace.is_none() {
        signer = signer.with_unique_order_ids();
    }
    let signatures =
        if options.presign { Some(presign_run(options, genesis, &mut signer).await?) } else { None };
    let clock = RunClock::new(options.start_at, signer.started_at)?;
    if !options.presign {
        signer.started_at = clock.started_at;
    }
    let signer = Arc::new(signer);
    let is_first_part = part.shard.index == 0 && part.region_index.unwrap_or(0) == 0;
    let monitor = Monitor::start_polling(&endpoints, clock, is_first_part);
    let unresolved_counts = schedule.session_tails.unresolved_counts.clone();
    let batches = schedule.start_signing(&signer, signatures, clock)?;
    let (dispatch, events, stop_signal) = Dispatch::new(account_count, clock, signer, unresolved_counts);
    let create_dispatcher = || {
        Ok(dispatch.create_dispatcher(endpoints.create_copy(genesis, addresses, &options.client_config)?))
    };
    let start_senders = || DirectSenders::start_senders(create_dispatcher()?, addresses, options);
    let direct_senders = options.presign.then(start_senders).transpose()?;
    let dispatchers = (0..(2 * count_cores()).min(MAX_CLIENT_THREADS)).map(|_| create_dispatcher());
    dispatch.start_threads(
        endpoints.clone(),
        dispatchers.collect::<Result<_>>()?,
        direct_senders,
        batches,
    )?;
    let mut recorder = Recorder::new(list_regions(genesis), history);
    let run = record_events(&mut recorder, &events, clock, options).await?;
    drop((events, stop_signal));

    let mut measurements =
        Measurements { run, started_at: clock.started_at, parts: vec![part], warnings, ..Default::default() };
    let observations = monitor.stop_polling().await?;
    let nodes = if is_first_part {
        NodeFigures::for_run(&observations, &measurements)
    } else {
        NodeFigures::default()
    };
    let samples = recorder.take_sampler().into_samples(
        &measurements,
        &observations,
        list_regions(genesis),
        addresses.to_vec(),
    );
    measurements.stage_samples.push(samples);
    let report = Report::new(recorder.complete_measurements(measurements)?, nodes);
    report.write_files(options)?;
    Ok(report)
}

pub(crate) fn find_network_seed(network_seed: Option<u64>, genesis: &Genesis) -> Result<u64> {
    let chain_seed = || jonquil_types::testing::parse_network_seed(&genesis.chain_name);
    network_seed.or_else(chain_seed).with_context(|| {
        format!("chain_name {:?} is not insecure-testnet-SEED; pass --network-seed", genesis.chain_name)
    })
}

/// Without this check, a wrong account count or seed would only show as failed receipts.
async fn check_last_account(
    endpoints: &Endpoints,
    network_seed: u64,
    account_count: u32,
    warnings: &mut Vec<String>,
) -> Result<()> {
    let index = account_count - 1;
    let address = derive_account_key(network_seed, index.into()).get_public_key();
    match tokio::time::timeout(PREFLIGHT_TIMEOUT, endpoints.select_client(0, 0).get_account(address)).await {
        Ok(Ok(account)) => ensure!(
            !account.value.balances.is_empty(),
            "account {index} of {account_count} has no balance: --accounts (or the trace's account_count) and \
             --network-seed must match the genesis"
        ),
        Ok(Err(error)) => warnings.push(format!("cannot read account {index} before the run: {error}")),
        Err(_) => warnings.push(format!("cannot read account {index} within {PREFLIGHT_TIMEOUT:?}")),
    }
    Ok(())
}

/// With another count, the accounts would hold the assets of other markets. `check_last_account` reports failed reads.
async fn check_market_count(
    endpoints: &Endpoints,
    market_count: u16,
    warnings: &mut Vec<String>,
) -> Result<()> {
    let answer =
        tokio::time::timeout(PREFLIGHT_TIMEOUT, endpoints.select_client(0, 0).get_parameters()).await;
    if let Ok(Ok(parameters)) = answer {
        let chain_count = parameters.value.base.market_count;
        ensure!(
            market_count <= chain_count,
            "--markets {market_count} exceeds the chain's {chain_count} markets"
        );
        if market_count < chain_count {
            warnings.push(format!(
                "--markets is {market_count}, but the chain has {chain_count}; it must match the genesis"
            ));
        }
    }
    Ok(())
}

/// Records until the schedule has ended and every request has an outcome, or the drain timeout has passed.
async fn record_events(
    recorder: &mut Recorder,
    events: &crossbeam_channel::Receiver<Event>,
    clock: RunClock,
    options: &LoadOptions,
) -> Result<RunDescription> {
    let progress = build_progress_bar(options);
    let mut end = None;
    loop {
        tokio::time::sleep(RECORDING_INTERVAL).await;
        for event in events.try_iter().take(events.len()) {
            match event {
                Event::ScheduleEnded(run) => end = Some((run?, Instant::now())),
                Event::Request(event) => recorder.record_event(event)?,
            }
        }
        progress.set_position(clock.read_elapsed_us() / 1_000_000);
        progress.set_message(recorder.format_progress());
        if let Some((run, ended_at)) = &end
            && (recorder.count_outstanding() == 0 || ended_at.elapsed() >= options.drain_timeout)
        {
            return Ok(run.clone());
        }
    }
}

fn build_progress_bar(options: &LoadOptions) -> ProgressBar {
    if !std::io::stderr().is_terminal() {
        return ProgressBar::hidden();
    }
    let (progress, template) = match options.duration {
        Some(duration) => (ProgressBar::new(duration.as_secs()), "{bar:20} {pos}/{len} s  {wide_msg}"),
        None => (ProgressBar::no_length(), "{spinner} {pos} s  {wide_msg}"),
    };
    progress.with_style(ProgressStyle::with_template(template).expect("both templates are valid"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_starts_at_start_at_unless_that_has_passed() {
        let (now, delay) = (Timestamp::read_system_clock(), Duration::from_secs(3600));
        let clock = RunClock::new(Some(now + delay), now).unwrap();
        assert_eq!((clock.started_at, clock.read_elapsed_us()), (now + delay, 0));
        assert!((delay / 2..=delay).contains(&clock.compute_delay(0)));
        assert!(RunClock::new(Some(now - delay), now).unwrap_err().to_string().starts_with("--start-at was"));
    }
}
