//! Local tuning of the engine. Validators need not agree on any of it.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::time::Duration;

use jonquil_consensus::Step;
use jonquil_gossip::GossipConfig;
use jonquil_mempool::MempoolConfig;
use jonquil_propagation::PropagationConfig;
use jonquil_types::{Height, PublicKey, Round, scale_block_count};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EngineConfig {
    /// For a coordinated upgrade: nothing is signed or committed above this height.
    pub halt_height: Option<Height>,
    /// The cores of the host, which the driver sets.
    #[serde(skip)]
    pub core_count: usize,
    /// As in `TransactionVerifier::is_vectorized`. The driver sets it.
    #[serde(skip)]
    pub has_vectorized_verifier: bool,
    /// An upcoming proposer passes its arrivals to the fee worker once it has this many. The driver sets it.
    #[serde(skip)]
    pub min_fee_precheck_count: usize,
    /// How long each event waits for an ingress that is not detached. The simulator sets it to model a busy thread.
    #[serde(skip)]
    pub ingress_delay: Duration,
    pub consensus: ConsensusConfig,
    pub sync: SyncConfig,
    /// For the caller that builds `BootState::mempool`.
    pub mempool: MempoolConfig,
    pub gossip: GossipConfig,
    pub propagation: PropagationConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConsensusConfig {
    /// Wait for the first proposal of a height, counted from when it is due and its parent has committed.
    #[serde(with = "humantime_serde")]
    pub propose_timeout: Duration,
    /// Longest extension of the propose timeout while a reconstruction makes progress.
    #[serde(with = "humantime_serde")]
    pub propose_extension: Duration,
    /// Wait in the first round for the remaining votes after a quorum of differing votes.
    #[serde(with = "humantime_serde")]
    pub vote_timeout: Duration,
    /// Added to each timeout per failed round of the height.
    #[serde(with = "humantime_serde")]
    pub timeout_increment: Duration,
    /// A peer that sends nothing for this long counts as unreachable.
    #[serde(with = "humantime_serde")]
    pub silence_timeout: Duration,
    /// Time that reconstructing and executing an own block should take at most. Three quarters of the
    /// block interval apply if that is longer.
    #[serde(with = "humantime_serde")]
    pub block_work_limit: Duration,
    /// Relays per group for the votes of a first round. With 0, every vote goes to every validator, which
    /// saves a hop but nearly doubles all frames at 100 validators (`journal/vote-relays.md`).
    pub vote_relay_count: u8,
    /// How long a provably faulty peer is disconnected the first time. Zero keeps all peers connected.
    #[serde(with = "humantime_serde")]
    pub quarantine_duration: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SyncConfig {
    /// A node that is more blocks behind than this restores a snapshot instead of executing them.
    /// The default depends on the block interval.
    pub snapshot_threshold: Option<u64>,
    /// Limits the rate of the backfill, which saves bandwidth on a metered or narrow link. Off by default,
    /// because a validator is not ready until its backfill ends. See `journal/backfill.md`.
    pub backfill_bytes_per_second: Option<NonZeroU64>,
    /// The keys of present or removed validators whose blocks are gone for good. The backfill waits for every other
    /// one that may hold a missing block.
    pub backfill_excluded_peers: BTreeSet<PublicKey>,
}

impl Default for ConsensusConfig {
    fn default() -> Self {
        Self {
            propose_timeout: Duration::from_millis(300),
            propose_extension: Duration::from_millis(500),
            vote_timeout: Duration::from_millis(200),
            timeout_increment: Duration::from_millis(100),
            silence_timeout: Duration::from_millis(700),
            block_work_limit: Duration::from_millis(150),
            vote_relay_count: 2,
            quarantine_duration: Duration::from_secs(600),
        }
    }
}

impl SyncConfig {
    const DEFAULT_SNAPSHOT_THRESHOLD: u64 = 1024;

    pub fn get_snapshot_threshold(&self, block_interval: Duration) -> u64 {
        self.snapshot_threshold
            .unwrap_or_else(|| scale_block_count(Self::DEFAULT_SNAPSHOT_THRESHOLD, block_interval))
    }
}

/// Returns the number of `TransactionSource::Submission` jobs that may run at once. One of them is only for clients that
/// have sent a forged signature.
pub fn count_submission_threads(core_count: usize) -> usize {
    core_count.clamp(2, (core_count / 2).max(8))
}

/// Returns the number of `TransactionSource::Gossip` jobs that run at once. It leaves a core to the threads for which a
/// vote waits.
pub fn count_gossip_threads(core_count: usize) -> usize {
    core_count.saturating_sub(1).clamp(1, (core_count / 2).max(4))
}

/// Returns the factor of the queues of submissions, and the number of threads for `TransactionSource::Repair`. Both are
/// sized for four cores.
pub fn compute_capacity_factor(core_count: usize) -> usize {
    core_count.div_ceil(4).clamp(1, 8)
}

impl EngineConfig {
    pub fn is_above_halt_height(&self, height: Height) -> bool {
        self.halt_height.is_some_and(|halt_height| height > halt_height)
    }
}

impl ConsensusConfig {
    pub(crate) fn get_timeout(&self, step: Step, round: Round) -> Duration {
        let base = if step == Step::Propose { self.propose_timeout } else { self.vote_timeout };
        base.saturating_add(self.timeout_increment.saturating_mul(round.0))
    }
}
