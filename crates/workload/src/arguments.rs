//! Command-line arguments of `load` and `check`.

use std::net::IpAddr;
use std::num::{NonZeroU8, NonZeroU32, NonZeroU64};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, FromArgMatches};
use jonquil_client::ClientConfig;
use jonquil_types::Timestamp;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::testing::REGION_NAMES;
use serde::{Deserialize, Serialize};

use crate::generator::{GeneratorConfig, HotSpot, Races, RateVariation, RestingOrders, Sweeps};
use crate::{Allocations, DEFAULT_MARKET_COUNT, Surge, SurgeKind};

/// A window starts 5 s before its transaction is sent.
const MIN_VALIDITY_WINDOW: Duration = Duration::from_secs(10);
/// The multiple of both rates during `--crash`.
const CRASH_RATE_FACTOR: u32 = 5;

// Not a doc comment, which would replace the description of a command.
#[derive(Clone, Debug, Default, Args)]
pub struct TlsOptions {
    /// PEM certificates of the authorities for https and wss endpoints [default: those of the system]
    #[arg(long, value_name = "FILE", env = "JONQUIL_CA_FILE")]
    pub ca_file: Option<PathBuf>,
    /// Authorization header for https and wss endpoints, such as "Bearer TOKEN"
    #[arg(long, value_name = "VALUE", env = "JONQUIL_AUTHORIZATION", hide_env_values = true)]
    pub authorization: Option<String>,
}

impl TlsOptions {
    pub fn build_config(&self) -> ClientConfig {
        let Self { ca_file, authorization } = self.clone();
        ClientConfig { ca_file, authorization, ..ClientConfig::default() }
    }
}

/// The options of a load run, which `load` and `localnet` share.
#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Load")]
pub struct LoadOptions {
    /// Number of accounts in the genesis (a trace states its own)
    #[arg(long, value_name = "COUNT", default_value_t = 2_000_000)]
    pub accounts: u32,
    /// Number of markets in the genesis
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_MARKET_COUNT, conflicts_with = "trace")]
    pub markets: u16,
    /// Mean transactions per second, summed over all shards
    #[arg(long, default_value_t = 1000, conflicts_with = "trace")]
    pub rate: u32,
    /// How long to send, such as 60s; truncates a trace
    #[arg(long, value_parser = humantime::parse_duration)]
    pub duration: Option<Duration>,
    /// Seed of the built-in workload
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Replay this JSON Lines trace instead of the built-in workload
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Verified reads per second [default: 5% of --rate]
    #[arg(long, value_name = "RATE", conflicts_with = "trace")]
    pub read_rate: Option<u32>,
    /// Transactions per second, out of --rate, that one account sends
    #[arg(long, value_name = "RATE", default_value_t = 0, conflicts_with = "trace")]
    pub hot_account_rate: u32,
    /// Share of the flow, 0 to 1, that is directed to three validators of --hot-region
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, conflicts_with = "trace")]
    pub hot_ingress_share: f64,
    /// Region of the hot account and the hot ingress: a name from the genesis file, or an index [default: 0]
    #[arg(long, value_name = "REGION", conflicts_with = "trace")]
    pub hot_region: Option<String>,
    /// After each such interval, the next region becomes the hot one
    #[arg(long, value_name = "DURATION", value_parser = parse_interval, conflicts_with = "trace")]
    pub hot_region_interval: Option<NonZeroU64>,
    /// Cancels per second that precede a taker's order by --race-lead. As many follow one, as a control
    #[arg(long, value_name = "RATE", conflicts_with = "trace")]
    pub race_rate: Option<NonZeroU32>,
    /// Time between the two transactions of a race
    #[arg(long, value_name = "DURATION", default_value = "20ms", value_parser = humantime::parse_duration)]
    #[arg(requires = "race_rate")]
    pub race_lead: Duration,
    /// Orders that are placed during --warm-up, and stay on the books
    #[arg(long, value_name = "COUNT", requires = "warm_up", conflicts_with = "trace")]
    pub resting_orders: Option<NonZeroU32>,
    /// Share of the transactions, 0 to 1, that are batches of 20 to 100 quotes
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, conflicts_with = "trace")]
    pub batch_share: f64,
    /// Update each quote with a cancel and a separate place, instead of one replacement
    #[arg(long, conflicts_with = "trace")]
    pub separate_cancels: bool,
    /// Send a third of the transactions to one market or merchant, while five firms quote in all markets with 5% spare
    /// capital. Each run needs a new chain
    #[arg(long, value_name = "KIND", conflicts_with = "trace")]
    pub hot_spot: Option<HotSpot>,
    /// In each --sweep-interval, rest this many orders and then fill them with one order
    #[arg(long, value_name = "COUNT", conflicts_with = "trace")]
    pub sweep_depth: Option<NonZeroU32>,
    /// Time between sweeps
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_interval)]
    #[arg(requires = "sweep_depth")]
    pub sweep_interval: NonZeroU64,
    /// Transactions in the last second of each --rate-interval
    #[arg(long, value_name = "RATE", group = "variation", conflicts_with = "trace")]
    pub peak_rate: Option<u32>,
    /// Give each --rate-interval a random rate between --rate and this one
    #[arg(long, value_name = "RATE", group = "variation", conflicts_with = "trace")]
    pub max_rate: Option<u32>,
    /// Period of --peak-rate or --max-rate
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_interval)]
    #[arg(requires = "variation")]
    pub rate_interval: NonZeroU64,
    /// Rate during the 100 ms burst of each second, as a multiple of the mean; 1 disables bursts
    #[arg(long, value_name = "FACTOR", default_value_t = 3.0, conflicts_with = "trace")]
    pub burst_factor: f64,
    /// Transactions per second during one surge, which the report describes separately
    #[arg(long, value_name = "RATE", group = "surge", conflicts_with = "trace")]
    pub surge_rate: Option<u32>,
    /// A surge in which all makers cancel at once, two orders sweep 50,000 orders each, and both rates rise fivefold
    #[arg(long, group = "surge", conflicts_with = "trace")]
    pub crash: bool,
    /// A surge in which 500 accounts of one further client send this many transfers per second
    #[arg(long, value_name = "RATE", group = "surge", requires = "presign", conflicts_with = "trace")]
    pub flood_rate: Option<u32>,
    /// Address of this machine from which that client connects. A node tells clients apart by their address
    #[arg(long, value_name = "IP", default_value = "127.0.0.2", requires = "flood_rate")]
    pub flood_source: IpAddr,
    /// When the surge starts
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_whole_seconds)]
    #[arg(requires = "surge")]
    pub surge_start: u64,
    /// How long the surge lasts; the default with --crash is 5s
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_whole_seconds)]
    #[arg(requires = "surge", default_value_if("crash", "true", "5s"))]
    pub surge_duration: u64,
    /// Verified reads per second during the surge [default: --read-rate]
    #[arg(long, value_name = "RATE", requires = "surge_rate", conflicts_with_all = ["crash", "flood_rate"])]
    pub surge_read_rate: Option<u32>,
    /// Let the surge fall linearly to the normal rates over its duration
    #[arg(long, requires = "surge_rate", conflicts_with_all = ["crash", "flood_rate"])]
    pub surge_decay: bool,
    /// Length of each validity window, 10s to 2m. Validators store each nonce until its window ends
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_validity_window)]
    pub validity_window: Duration,
    /// Sign version 1 transactions, which have no order, instead of client sessions
    #[arg(long)]
    pub no_sessions: bool,
    /// Sign before the start, and submit without the client library's failover and back-off. Needs 64 bytes per transaction
    #[arg(long)]
    pub presign: bool,
    /// Connections to each endpoint for presigned transactions
    #[arg(long, value_name = "COUNT", default_value = "2", requires = "presign")]
    pub connections: NonZeroU8,
    /// Send every transaction to the endpoint with this index, without failover. Reads use all endpoints
    #[arg(long, value_name = "INDEX")]
    pub submit_to: Option<usize>,
    /// Initial whole seconds that percentiles leave out [default: a fifth of the run, at most 5s]
    #[arg(long, value_name = "DURATION", value_parser = parse_whole_seconds)]
    pub warm_up: Option<u64>,
    /// How long to wait for outstanding requests after the last send
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    pub drain_timeout: Duration,
    /// Send only part I of N, from 0. Without --region, part I serves region I modulo the region count
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub shard: Shard,
    /// Send only the records of this region (a name from the genesis file, or an index)
    #[arg(long)]
    pub region: Option<String>,
    /// Start time that all shards share: Unix seconds, or RFC 3339 in UTC
    #[arg(long, value_name = "TIME", value_parser = parse_start_time)]
    pub start_at: Option<Timestamp>,
    /// Seed from which the account keys derive [default: the seed in the genesis chain_name]
    #[arg(long, value_name = "SEED")]
    pub network_seed: Option<u64>,
    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Write a self-contained HTML report with charts to this file
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
    /// Record every outcome in this file, for `jonquil check`
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Set from [`LoadArguments::tls`]. A local network has no TLS.
    #[arg(skip)]
    pub client_config: ClientConfig,
}

#[derive(Clone, Debug, Args)]
pub struct LoadArguments {
    /// Genesis file of the test network
    #[arg(long, value_name = "FILE", env = "JONQUIL_GENESIS", required_unless_present = "merge")]
    pub genesis: Option<PathBuf>,
    /// RPC endpoints, separated by commas
    #[arg(long, alias = "endpoint", value_name = "URL", value_delimiter = ',', num_args = 1..)]
    #[arg(env = "JONQUIL_ENDPOINTS", required_unless_present = "merge")]
    pub endpoints: Vec<String>,
    #[command(flatten)]
    pub tls: TlsOptions,
    /// Send nothing; merge these reports of the shards of one run
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["duration", "trace", "history"])]
    pub merge: Vec<PathBuf>,
    #[command(flatten)]
    pub options: LoadOptions,
}

#[derive(Clone, Debug, Default, Args)]
pub struct CheckArguments {
    /// Genesis file [default: that of the first --home]
    #[arg(long, value_name = "FILE", env = "JONQUIL_GENESIS", required_unless_present = "homes")]
    pub genesis: Option<PathBuf>,
    /// Client histories that `jonquil load --history` recorded
    #[arg(long = "history", value_name = "FILE", num_args = 1..)]
    pub histories: Vec<PathBuf>,
    /// RPC endpoints of running nodes, separated by commas
    #[arg(long, alias = "endpoint", value_name = "URL", value_delimiter = ',', num_args = 1..)]
    #[arg(env = "JONQUIL_ENDPOINTS", required_unless_present = "homes")]
    pub endpoints: Vec<String>,
    #[command(flatten)]
    pub tls: TlsOptions,
    /// Home directories of stopped nodes; these also allow a replay from genesis
    #[arg(long = "home", value_name = "DIR", num_args = 1..)]
    pub homes: Vec<PathBuf>,
    /// Indexes of the validators that were made to lie, separated by commas
    #[arg(long, value_name = "INDEX", value_delimiter = ',')]
    pub faulty: Vec<u16>,
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
}

/// Part `index` of `count` of a workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected I/N, such as 0/4")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(index < count, "shard index {index} is not below the shard count {count}");
        Ok(Self { index, count })
    }
}

fn parse_whole_seconds(text: &str) -> Result<u64> {
    let duration = humantime::parse_duration(text)?;
    ensure!(duration.subsec_nanos() == 0, "expected whole seconds, such as 5s");
    Ok(duration.as_secs())
}

fn parse_interval(text: &str) -> Result<NonZeroU64> {
    NonZeroU64::new(parse_whole_seconds(text)?).context("expected at least 1s")
}

fn parse_validity_window(text: &str) -> Result<Duration> {
    let (length, range) = (humantime::parse_duration(text)?, MIN_VALIDITY_WINDOW..=MAX_VALIDITY_WINDOW);
    ensure!(range.contains(&length), "expected a length in {range:?}");
    Ok(length)
}

fn parse_start_time(text: &str) -> Result<Timestamp> {
    let since_epoch = match text.parse::<f64>() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_rfc3339_weak(text)?.duration_since(std::time::UNIX_EPOCH)?,
    };
    Ok(Timestamp(0) + since_epoch)
}

/// The defaults of the command line.
impl Default for LoadOptions {
    fn default() -> Self {
        let matches = Self::augment_args(clap::Command::new("load")).get_matches_from(["load"]);
        Self::from_arg_matches(&matches).expect("no option is required")
    }
}

impl LoadOptions {
    /// Whether the options describe a finite run.
    pub fn is_load_requested(&self) -> bool {
        self.duration.is_some() || self.trace.is_some()
    }

    /// Returns the genesis balances for the trace if there is one, else for the built-in workload.
    pub fn build_allocations(&self) -> Result<Allocations> {
        match &self.trace {
            Some(path) => Allocations::for_trace(path),
            None => Allocations::for_population(self.accounts, self.markets),
        }
    }

    fn get_read_rate(&self) -> u32 {
        self.read_rate.unwrap_or(self.rate / 20)
    }

    pub fn get_surge(&self) -> Option<Surge> {
        let (kind, rate, read_rate) = match self.flood_rate {
            Some(rate) => (SurgeKind::Flood, rate, None),
            None if self.crash => {
                let [rate, read_rate] =
                    [self.rate, self.get_read_rate()].map(|rate| rate.saturating_mul(CRASH_RATE_FACTOR));
                (SurgeKind::Crash, rate, Some(read_rate))
            }
            None => (SurgeKind::Uniform, self.surge_rate?, self.surge_read_rate),
        };
        let (start_s, duration_s) = (self.surge_start, self.surge_duration);
        Some(Surge { kind, rate, start_s, duration_s, read_rate, is_decaying: self.surge_decay })
    }

    /// Leaves `hot_region` at 0 and `region_count` at that of the reference network, because both need a genesis.
    pub fn to_generator_config(&self, block_interval: Duration) -> GeneratorConfig {
        let interval_s = self.rate_interval;
        let peaks = self.peak_rate.map(|rate| RateVariation::Peaks { rate, interval_s });
        GeneratorConfig {
            seed: self.seed,
            account_count: self.accounts,
            rate: self.rate,
            read_rate: self.get_read_rate(),
            hot_account_rate: self.hot_account_rate,
            hot_ingress_share: self.hot_ingress_share,
            hot_region: 0,
            hot_region_interval_s: self.hot_region_interval,
            region_count: REGION_NAMES.len() as u32,
            market_count: self.markets,
            races: self.race_rate.map(|rate| Races { rate, lead: self.race_lead }),
            resting_orders: (self.resting_orders)
                .map(|order_count| RestingOrders { order_count, warm_up_s: self.warm_up.unwrap_or(0) }),
            burst_factor: self.burst_factor,
            surge: self.get_surge(),
            variation: peaks.or(self.max_rate.map(|max_rate| RateVariation::Random { max_rate, interval_s })),
            batch_share: self.batch_share,
            has_separate_cancels: self.separate_cancels,
            hot_spot: self.hot_spot,
            sweeps: self.sweep_depth.map(|depth| Sweeps { depth, interval_s: self.sweep_interval }),
            block_interval,
        }
    }
}
