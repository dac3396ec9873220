//! The options of one validator. All but `--index`, `--port` and the paths must be equal on all validators.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use humantime::parse_duration;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Dissemination {
    /// Each validator receives one Reed-Solomon shard from the leader and sends it to all others.
    Coded,
    /// The leader sends the whole block to each validator.
    Whole,
}

/// What an incoming leader does before its parent block is certified.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum HandoffPolicy {
    /// Send the block and the leader's vote.
    Vote,
    /// Send the block only.
    Stage,
    /// Send nothing.
    Wait,
}

/// Run one validator and write its measurements.
#[derive(Args, Clone, Debug)]
#[command(after_help = "Example:\n  commonware-peer run --hosts a,b,c,d --index 0 --data-dir data \
    --output 0.json --rates 20000,40000 --start-at 1800000000")]
pub struct RunArguments {
    /// Every validator as HOST or HOST:PORT, ordered by region.
    #[arg(long, required = true, value_delimiter = ',')]
    pub hosts: Vec<String>,
    /// This validator's index in --hosts.
    #[arg(long)]
    pub index: usize,
    /// The TCP and UDP port to listen on, and the port of each host that names none.
    #[arg(long, default_value_t = 7100)]
    pub port: u16,
    /// Directory for blocks and votes. It must be empty or absent.
    #[arg(long)]
    pub data_dir: PathBuf,
    /// JSON result file, rewritten after each step.
    #[arg(long)]
    pub output: PathBuf,
    /// Offered 250-byte transactions per second, one rate for each consecutive step.
    #[arg(long, required = true, value_delimiter = ',')]
    pub rates: Vec<u32>,
    /// Unix time in seconds at which the first step begins. Start every validator 15 s or more before it.
    #[arg(long)]
    pub start_at: u64,
    /// Measured time of each step.
    #[arg(long, default_value = "20s", value_parser = parse_duration)]
    pub duration: Duration,
    /// Unmeasured time at the beginning of each step.
    #[arg(long, default_value = "3s", value_parser = parse_duration)]
    pub warmup: Duration,
    /// Minimum time between a proposal and its parent's.
    #[arg(long, default_value = "200ms", value_parser = parse_duration)]
    pub block_interval: Duration,
    /// Transactions that accumulate beyond this many are dropped.
    #[arg(long, default_value_t = 65_536, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    pub max_block_txs: u32,
    #[arg(long, value_enum, default_value_t = Dissemination::Coded)]
    pub dissemination: Dissemination,
    /// Verify one Ed25519 signature per transaction on every validator.
    #[arg(long)]
    pub verify_signatures: bool,
    /// Consecutive views of one leader.
    #[arg(long, default_value = "25")]
    pub term_length: NonZeroU32,
    /// Views that a leader may run ahead of the last notarized one within its term.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(0..=16))]
    pub optimistic_views: u64,
    #[arg(long, value_enum, default_value_t = HandoffPolicy::Vote)]
    pub handoff: HandoffPolicy,
    /// The order in which regions lead. --hosts is split into this many regions of equal size.
    #[arg(long, default_value = "0", value_delimiter = ',')]
    pub region_order: Vec<usize>,
    /// Consecutive leaders from one region.
    #[arg(long, default_value = "1")]
    pub leaders_per_region: NonZeroUsize,
    /// Time beyond --block-interval that a validator waits for a proposal.
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    pub leader_timeout: Duration,
    /// Size of each thread pool: tasks, hashing and coding, and transaction signatures.
    #[arg(long, default_value = "2")]
    pub threads: NonZeroUsize,
    #[arg(long, default_value = "warn")]
    pub log_level: tracing::Level,
}

impl RunArguments {
    pub fn check_values(&self) -> Result<()> {
        let host_count = self.hosts.len();
        ensure!((4..=1000).contains(&host_count), "--hosts has {host_count} entries; expected 4 to 1000");
        ensure!(self.index < host_count, "--index {} is not below the host count {host_count}", self.index);
        ensure!(!self.duration.is_zero(), "--duration must be positive");
        ensure!(!self.leader_timeout.is_zero(), "--leader-timeout must be positive");
        let mut regions = self.region_order.clone();
        regions.sort_unstable();
        ensure!(
            regions.iter().copied().eq(0..regions.len()),
            "--region-order {:?} is not a permutation of 0..{}",
            self.region_order,
            regions.len()
        );
        let has_files = self.data_dir.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!has_files, "--data-dir {} is not empty", self.data_dir.display());
        Ok(())
    }

    pub fn resolve_hosts(&self) -> Result<Vec<SocketAddr>> {
        let resolve_host = |host: &String| {
            let address = if host.contains(':') { host.clone() } else { format!("{host}:{}", self.port) };
            let mut candidates =
                address.to_socket_addrs().with_context(|| format!("cannot resolve {host}"))?;
            candidates.find(SocketAddr::is_ipv4).with_context(|| format!("{host} has no IPv4 address"))
        };
        self.hosts.iter().map(resolve_host).collect()
    }

    /// Returns the indexes of `hosts` in the order in which they lead.
    pub fn compute_leader_order(&self) -> Vec<usize> {
        let region_size = self.hosts.len().div_ceil(self.region_order.len());
        let mut indexes: Vec<usize> = (0..self.hosts.len()).collect();
        indexes.sort_by_key(|index| {
            let region_rank = self.region_order.iter().position(|region| *region == index / region_size);
            (index % region_size / self.leaders_per_region, region_rank)
        });
        indexes
    }
}
