//! `jonquil read-load`: many connections with verified streams and reads, to measure what a node serves.

mod report;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use jonquil_client::{Client, ClientError, Stream};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{Address, Genesis, Height, Timestamp};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::report::ReadLoadReport;
use self::report::{Outcomes, compute_usage};
use crate::driver::{fetch_status, find_network_seed};
use crate::report::Histogram;

/// Connections or subscriptions that are being opened at once.
const OPENING_CONCURRENCY: usize = 128;
/// Reads use this many random accounts at most, because deriving an address costs more than reading it.
const MAX_READ_ACCOUNTS: u64 = 200_000;
/// Further reads count as failed without being sent.
const MAX_OUTSTANDING_READS: usize = 50_000;
/// Between the last subscription and the measurement, for the streams that begin with a backlog.
const SETTLING_TIME: Duration = Duration::from_secs(1);
const MAX_REPORTED_ERRORS: usize = 8;

#[derive(Clone, Debug, Args)]
pub struct ReadLoadArguments {
    /// Genesis file of the test network
    #[arg(long, value_name = "FILE", env = "JONQUIL_GENESIS")]
    genesis: PathBuf,
    /// RPC endpoints, separated by commas. The connections are spread over them, with no failover
    #[arg(long, alias = "endpoint", value_name = "URL", value_delimiter = ',', num_args = 1..)]
    #[arg(env = "JONQUIL_ENDPOINTS", required = true)]
    endpoints: Vec<String>,
    #[command(flatten)]
    tls: crate::TlsOptions,
    /// WebSocket connections. The streams and the reads are spread over them
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    connections: u32,
    /// Subscriptions to the confirmations of a random account
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    account_streams: usize,
    /// Subscriptions to every block's header
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    block_streams: usize,
    /// Subscriptions to the book changes of --market
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    book_streams: usize,
    /// Market of --book-streams
    #[arg(long, default_value_t = 0)]
    market: jonquil_exchange::MarketId,
    /// Verified reads of a random account per second, open loop
    #[arg(long, value_name = "RATE", default_value_t = 1000)]
    read_rate: u32,
    /// How long to measure, once everything is open
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Number of accounts in the genesis
    #[arg(long, value_name = "COUNT", default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    accounts: u64,
    /// Seed of the choice of accounts; give each machine its own
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Seed from which the account keys derive [default: the seed in the genesis chain_name]
    #[arg(long, value_name = "SEED")]
    network_seed: Option<u64>,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Default)]
struct Tally {
    is_measuring: bool,
    connections: Outcomes,
    subscriptions: Outcomes,
    reads: Outcomes,
    read_latencies: Histogram,
    fan_out_delays: Histogram,
    block_ages: Histogram,
    /// By endpoint and height: one entry per block, for the length of the run.
    first_updates: BTreeMap<(usize, Height), Instant>,
    errors: BTreeMap<String, u64>,
}

type SharedTally = Arc<Mutex<Tally>>;

/// A client of one endpoint, with a connection of its own.
#[derive(Clone)]
struct User {
    client: Client,
    endpoint_index: usize,
}

#[derive(Clone, Copy)]
enum Subject {
    Account(Address),
    Blocks,
    Book(jonquil_exchange::MarketId),
}

impl Tally {
    fn record_error(&mut self, error: impl ToString) {
        let message = error.to_string();
        if self.errors.len() < MAX_REPORTED_ERRORS || self.errors.contains_key(&message) {
            *self.errors.entry(message).or_default() += 1;
        }
    }

    fn record_update(&mut self, endpoint_index: usize, height: Height, block_time: Timestamp) {
        let first_at = *self.first_updates.entry((endpoint_index, height)).or_insert_with(Instant::now);
        if self.is_measuring {
            self.fan_out_delays.record_duration(first_at.elapsed());
            self.block_ages.record_duration(Timestamp::read_system_clock() - block_time);
        }
    }

    fn record_read(&mut self, result: Result<Duration, impl ToString>) {
        match result {
            Ok(latency) => {
                self.reads.succeeded += 1;
                self.read_latencies.record_duration(latency);
            }
            Err(error) => {
                self.reads.failed += 1;
                self.read_latencies.record_infinite(1);
                self.record_error(error);
            }
        }
    }
}

async fn open_connections(
    arguments: &ReadLoadArguments,
    genesis: &Genesis,
    tally: &SharedTally,
) -> Result<Vec<User>> {
    let open_connection = async |index: usize| {
        let endpoint_index = index % arguments.endpoints.len();
        let client = Client::new(
            genesis,
            &arguments.endpoints[endpoint_index..=endpoint_index],
            arguments.tls.build_config(),
        )?;
        client.get_status().await.map(|_| User { client, endpoint_index })
    };
    let results =
        stream::iter(0..arguments.connections as usize).map(open_connection).buffered(OPENING_CONCURRENCY);
    let results: Vec<Result<User, ClientError>> = results.collect().await;
    let mut tally = tally.lock();
    let users: Vec<_> = results
        .into_iter()
        .filter_map(|result| result.map_err(|error| tally.record_error(error)).ok())
        .collect();
    let succeeded = users.len() as u64;
    tally.connections = Outcomes { succeeded, failed: u64::from(arguments.connections) - succeeded };
    ensure!(!users.is_empty(), "no connection was opened: {:?}", tally.errors.keys());
    Ok(users)
}

/// Returns only with an error. `permit` is held while the stream is being opened.
async fn receive_updates<T>(
    subscription: impl Future<Output = Result<Stream<T>, ClientError>>,
    permit: impl Sized,
    endpoint_index: usize,
    tally: &SharedTally,
) -> Result<(), ClientError> {
    let mut stream = subscription.await?;
    drop(permit);
    loop {
        let update = stream.receive_update().await?;
        tally.lock().record_update(endpoint_index, update.get_height(), update.header.header.time);
    }
}

/// Returns the tasks of the streams, once all are open.
async fn open_streams(subjects: Vec<Subject>, users: &[User], tally: &SharedTally) -> Result<JoinSet<()>> {
    let (mut tasks, permits) = (JoinSet::new(), Arc::new(Semaphore::new(OPENING_CONCURRENCY)));
    tally.lock().subscriptions.succeeded = subjects.len() as u64;
    for (subject, User { client, endpoint_index: index }) in
        subjects.into_iter().zip(users.iter().cloned().cycle())
    {
        let (permit, tally) = (permits.clone().acquire_owned().await?, tally.clone());
        tasks.spawn(async move {
            let result = match subject {
                Subject::Account(address) => {
                    receive_updates(client.subscribe_confirmations(address, None), permit, index, &tally)
                        .await
                }
                Subject::Blocks => {
                    receive_updates(client.subscribe_blocks(None), permit, index, &tally).await
                }
                Subject::Book(market) => {
                    receive_updates(client.subscribe_book_changes(market, None), permit, index, &tally).await
                }
            };
            if let Err(error) = result {
                let mut tally = tally.lock();
                tally.subscriptions.succeeded -= 1;
                tally.subscriptions.failed += 1;
                tally.record_error(error);
            }
        });
    }
    drop(permits.acquire_many(OPENING_CONCURRENCY as u32).await?);
    Ok(tasks)
}

/// Returns when every read has an outcome.
async fn send_reads(
    arguments: &ReadLoadArguments,
    users: &[User],
    addresses: &[Address],
    tally: &SharedTally,
) -> Result<()> {
    let (started_at, permits) = (Instant::now(), Arc::new(Semaphore::new(MAX_OUTSTANDING_READS)));
    let read_count = (arguments.duration.as_secs_f64() * f64::from(arguments.read_rate)) as usize;
    for (index, (user, &address)) in
        users.iter().cycle().zip(addresses.iter().cycle()).take(read_count).enumerate()
    {
        let scheduled_at =
            started_at + Duration::from_secs_f64(index as f64 / f64::from(arguments.read_rate));
        if scheduled_at > Instant::now() {
            sleep_until(scheduled_at).await;
        }
        let Ok(permit) = permits.clone().try_acquire_owned() else {
            tally.lock().record_read(Err(format!("{MAX_OUTSTANDING_READS} reads are outstanding")));
            continue;
        };
        let (client, tally) = (user.client.clone(), tally.clone());
        tokio::spawn(async move {
            let result = client.get_account(address).await;
            tally.lock().record_read(result.map(|_| scheduled_at.elapsed()));
            drop(permit);
        });
    }
    sleep_until(started_at + arguments.duration).await;
    drop(permits.acquire_many(MAX_OUTSTANDING_READS as u32).await?);
    Ok(())
}

/// Returns the subjects of the streams, and the accounts to read.
fn choose_subjects(arguments: &ReadLoadArguments, genesis: &Genesis) -> Result<(Vec<Subject>, Vec<Address>)> {
    let network_seed = find_network_seed(arguments.network_seed, genesis)?;
    let mut random = ChaCha8Rng::seed_from_u64(arguments.seed);
    let mut choose_addresses = |count: u64| -> Vec<Address> {
        let indexes: Vec<_> = (0..count).map(|_| random.random_range(0..arguments.accounts)).collect();
        indexes
            .into_par_iter()
            .map(|index| derive_account_key(network_seed, index).get_public_key())
            .collect()
    };
    let mut subjects: Vec<_> =
        choose_addresses(arguments.account_streams as u64).into_iter().map(Subject::Account).collect();
    subjects.extend(std::iter::repeat_n(Subject::Blocks, arguments.block_streams));
    subjects.extend(std::iter::repeat_n(Subject::Book(arguments.market), arguments.book_streams));
    let read_count = u64::from(arguments.read_rate).saturating_mul(arguments.duration.as_secs().max(1));
    Ok((subjects, choose_addresses(read_count.min(MAX_READ_ACCOUNTS))))
}

pub async fn run_read_load(arguments: &ReadLoadArguments) -> Result<ReadLoadReport> {
    let genesis = Genesis::read_file(&arguments.genesis)?;
    let (subjects, addresses) = choose_subjects(arguments, &genesis)?;
    let monitor = Client::new(&genesis, &arguments.endpoints, arguments.tls.build_config())?;
    let nodes: Vec<_> =
        (0..arguments.endpoints.len()).map(|index| monitor.with_endpoint_order(&[index])).collect();
    let fetch_statuses = || join_all(nodes.iter().map(fetch_status));
    // Opens the monitor's connections before the others reach a limit.
    fetch_statuses().await;
    let (tally, opened_at) = (SharedTally::default(), Instant::now());
    let users = open_connections(arguments, &genesis, &tally).await?;
    let _streams = open_streams(subjects, &users, &tally).await?;
    let opening_s = opened_at.elapsed().as_secs_f64();
    sleep(SETTLING_TIME).await;

    let statuses_before = fetch_statuses().await;
    let started_at = Instant::now();
    tally.lock().is_measuring = true;
    send_reads(arguments, &users, &addresses, &tally).await?;
    tally.lock().is_measuring = false;
    let duration_s = started_at.elapsed().as_secs_f64();
    let statuses = arguments.endpoints.iter().zip(statuses_before).zip(fetch_statuses().await);
    let nodes = statuses
        .filter_map(|((endpoint, before), after)| Some(compute_usage(endpoint, &before.ok()?, &after.ok()?)));
    let tally = tally.lock();
    Ok(ReadLoadReport {
        duration_s,
        opening_s,
        connections: tally.connections,
        subscriptions: tally.subscriptions,
        reads: tally.reads,
        reads_per_second: tally.reads.succeeded as f64 / duration_s,
        updates_per_second: tally.block_ages.count_finite() as f64 / duration_s,
        read_ms: tally.read_latencies.compute_percentiles(),
        fan_out_ms: tally.fan_out_delays.compute_percentiles(),
        block_age_ms: tally.block_ages.compute_percentiles(),
        nodes: nodes.collect(),
        errors: tally.errors.clone(),
    })
}
