//! What a seed decides before its run starts: the size, the configuration, the Byzantine nodes and the fault mix.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::time::Duration;

use clap::ValueEnum;
use jonquil_engine::EngineConfig;
use jonquil_workers::StorageConfig;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::Defect;
use super::scheduler::{NodeIndex, choose_item};
use crate::behavior::Behavior;

/// Every seed uses the whole of a list of faults up to this length, and a sample of a longer one.
const MAX_UNSAMPLED_FAULTS: usize = 8;
/// Nodes that a validator set change can add.
const SPARE_VALIDATOR_COUNT: usize = 3;

/// Everything that determines a run.
#[derive(Clone, Debug)]
pub struct RunOptions {
    pub seed: u64,
    pub validator_counts: RangeInclusive<usize>,
    /// The kinds from which the seed draws its mix.
    pub faults: Vec<Fault>,
    pub defect: Option<Defect>,
    /// Replaces the drawn roles: `f` validators run this behaviour, or half with `Defect::TooManyByzantine`.
    pub behavior: Option<Behavior>,
    /// Adds clients that sign in sessions, and reach the validators through RPC servers and a follower.
    pub has_sessions: bool,
    /// Prints every event to the standard error stream. It does not change the run.
    pub is_traced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    // These hold for a whole run.
    RandomLatency,
    NarrowShortIds,
    SmallMempool,
    Retention,
    LargeState,
    LyingValidators,
    ByzantineRegion,
    Twins,
    CrashDuringRestore,
    // These are injected one after another, and overlap.
    DelaySpike,
    ConnectionReset,
    VoteLoss,
    ProposalLoss,
    GossipLoss,
    FrameLoss,
    Partition,
    OneWayPartition,
    Pause,
    PauseAll,
    Crash,
    CrashAll,
    CrashAtSend,
    CrashWhenLocked,
    PowerLossAtWrite,
    OldDisk,
    OldDiskWhenLocked,
    CopiedDisk,
    EmptyDisk,
    EmptyDiskBeyondBudget,
    BitFlip,
    FullDisk,
    IoError,
    SlowDisk,
    SlowExecution,
    ClockSkew,
    ClockStepBack,
    TimeJump,
    TransactionBurst,
    ValidatorChange,
    // This one replaces the ordinary healing.
    LockedRestart,
    // This one replaces half of the injections of `ValidatorChange`, which it implies.
    ParameterChange,
    // This one holds for a whole run.
    Reordering,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Honest,
    Byzantine(Behavior),
    /// Two nodes run the honest code with one key, and each peer is connected to one of them.
    Twins,
}

#[derive(Debug)]
pub(super) struct Plan {
    /// Of the genesis validators, and then of the spare ones.
    pub roles: Vec<Role>,
    pub block_interval: Duration,
    pub engine: EngineConfig,
    pub storage: StorageConfig,
    pub faults: Vec<Fault>,
    /// The nodes that faults strike, except those that strike all.
    pub fault_targets: Vec<NodeIndex>,
    pub injection_count: u32,
    /// Upper bound of the time between two injections.
    pub injection_gap: Duration,
    /// Upper bound of the random part of a frame's delay.
    pub jitter: Duration,
    /// Whether a block holds so few transactions that the clients use up the admission credit.
    pub has_scarce_credit: bool,
}

impl Fault {
    pub fn list_all() -> Vec<Self> {
        Self::value_variants().to_vec()
    }

    pub(super) fn is_injected(self) -> bool {
        (Self::DelaySpike as u8..Self::LockedRestart as u8).contains(&(self as u8))
    }
}

pub(super) fn get_value_name(value: &impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}

impl RunOptions {
    pub fn new(seed: u64, validator_counts: RangeInclusive<usize>) -> Self {
        Self {
            seed,
            validator_counts,
            faults: Fault::list_all(),
            defect: None,
            behavior: None,
            has_sessions: false,
            is_traced: false,
        }
    }
}

impl Plan {
    pub fn new(options: &RunOptions, rng: &mut ChaCha8Rng) -> Self {
        // Small sets are cheaper, and reach the thresholds more often.
        let draws = [(); 3].map(|()| rng.random_range(options.validator_counts.clone()));
        let validator_count = draws.into_iter().fold(usize::MAX, usize::min);
        // Omitting kinds lets the remaining ones interact more often than a uniform mix would.
        let inclusion_probability =
            if options.faults.len() <= MAX_UNSAMPLED_FAULTS { 1.0 } else { rng.random_range(0.1..0.5) };
        let mut faults = options.faults.clone();
        let has_parameter_changes =
            faults.extract_if(.., |fault| *fault == Fault::ParameterChange).count() > 0;
        if has_parameter_changes && !faults.contains(&Fault::ValidatorChange) {
            faults.push(Fault::ValidatorChange);
        }
        faults.retain(|fault| match fault {
            // Ordinary links reorder, so half of the sampled seeds have it.
            Fault::Reordering => options.faults.len() <= MAX_UNSAMPLED_FAULTS || options.seed / 16 % 2 == 1,
            _ => rng.random_bool(inclusion_probability),
        });
        let has_retention = faults.contains(&Fault::Retention);
        if has_retention {
            // These make peers delete blocks that a node needs, so that it must restore a snapshot.
            let companions = [Fault::TimeJump, Fault::TimeJump, Fault::EmptyDisk, Fault::Crash];
            faults.extend(companions.into_iter().filter(|fault| options.faults.contains(fault)));
        }
        if options.faults.len() > MAX_UNSAMPLED_FAULTS && !(has_retention && rng.random_ratio(1, 16)) {
            faults.retain(|fault| *fault != Fault::LargeState);
        }
        // It waives the progress check, so few seeds have it.
        if options.faults.len() > MAX_UNSAMPLED_FAULTS && rng.random_ratio(7, 8) {
            faults.retain(|fault| *fault != Fault::EmptyDiskBeyondBudget);
        }
        // The defects know only the genesis set.
        faults.retain(|fault| *fault != Fault::ValidatorChange || options.defect.is_none());
        let mut roles = draw_roles(validator_count, &faults, options, rng);
        if faults.contains(&Fault::ValidatorChange) {
            // Several changes in a run leave a node more than one epoch behind.
            faults.extend([Fault::ValidatorChange; 2]);
            // Half of the sampled seeds keep their parameters, and so have only set changes.
            if has_parameter_changes && (options.faults.len() <= MAX_UNSAMPLED_FAULTS || rng.random()) {
                // Twice the injections keep the set changes as frequent as without parameter changes.
                faults.extend([Fault::ValidatorChange; 3]);
                faults.push(Fault::ParameterChange);
            }
            roles.extend([Role::Honest; SPARE_VALIDATOR_COUNT]);
        }
        let node_count = roles.len() + roles.iter().filter(|role| **role == Role::Twins).count();
        let mut fault_targets: Vec<_> = (0..node_count).collect();
        // With few targets the chain continues, and they fall behind it.
        if rng.random_ratio(if has_retention { 3 } else { 1 }, 4) {
            fault_targets.shuffle(rng);
            fault_targets.truncate(rng.random_range(1..=(validator_count - 1) / 3));
        }
        Self {
            roles,
            fault_targets,
            block_interval: Duration::from_millis(choose_item(rng, &[40, 50, 100, 200, 400])),
            engine: draw_engine_config(&faults, options, rng),
            storage: draw_storage_config(has_retention, rng),
            injection_count: rng.random_range(4..=24) * if rng.random_ratio(1, 16) { 5 } else { 1 },
            injection_gap: Duration::from_millis(choose_item(rng, &[300, 800, 1500])),
            jitter: Duration::from_millis(choose_item(rng, &[1, 5, 40])),
            has_scarce_credit: options.has_sessions && rng.random_ratio(1, 4),
            faults,
        }
    }

    pub fn get_genesis_validator_count(&self) -> usize {
        self.roles.len() - if self.has_fault(Fault::ValidatorChange) { SPARE_VALIDATOR_COUNT } else { 0 }
    }

    pub fn has_fault(&self, fault: Fault) -> bool {
        self.faults.contains(&fault)
    }
}

fn draw_roles(count: usize, faults: &[Fault], options: &RunOptions, rng: &mut ChaCha8Rng) -> Vec<Role> {
    let fault_tolerance = (count - 1) / 3;
    let mut roles = vec![Role::Honest; count];
    if options.defect == Some(Defect::TooManyByzantine) {
        roles[..count.div_ceil(2)].fill(options.behavior.map_or(Role::Twins, Role::Byzantine));
    } else if let Some(behavior) = options.behavior {
        roles[..fault_tolerance].fill(Role::Byzantine(behavior));
    } else {
        let byzantine = Role::Byzantine(choose_item(rng, Behavior::list_drawable()));
        let byzantine = if options.has_sessions && rng.random() {
            Role::Byzantine(Behavior::ReorderedSession)
        } else {
            byzantine
        };
        let kinds = [(Fault::LyingValidators, byzantine), (Fault::Twins, Role::Twins)];
        let faulty_roles: Vec<_> = kinds.iter().filter(|(fault, _)| faults.contains(fault)).collect();
        let faulty_count = if rng.random() { fault_tolerance } else { rng.random_range(0..=fault_tolerance) };
        roles[..faulty_count].fill_with(|| faulty_roles.choose(rng).map_or(Role::Honest, |(_, role)| *role));
    }
    // The members of a region have consecutive indexes.
    if faults.contains(&Fault::ByzantineRegion) {
        roles.rotate_right(rng.random_range(0..count));
    } else {
        roles.shuffle(rng);
    }
    roles
}

fn draw_engine_config(faults: &[Fault], options: &RunOptions, rng: &mut ChaCha8Rng) -> EngineConfig {
    let mut config = EngineConfig::default();
    let mut delay_us = if rng.random_ratio(7, 8) { 0 } else { 1000 };
    config.sync.snapshot_threshold = Some(choose_item(rng, &[2, 4, 8, 1024]));
    for (denominator, extra_us) in [(16, 3000), (16, 20_000), (8, 200)] {
        delay_us += if rng.random_ratio(1, denominator) { extra_us } else { 0 };
    }
    config.ingress_delay = Duration::from_micros(delay_us);
    if faults.contains(&Fault::NarrowShortIds) {
        config.mempool.prefix_bits = rng.random_range(1..=3);
        config.propagation.short_id_keyed_bits = rng.random_range(0..=2);
    }
    if faults.contains(&Fault::SmallMempool) {
        config.mempool.max_transaction_count = 32;
    }
    // One relay serves groups from four members on, so that small networks relay too.
    config.consensus.vote_relay_count = choose_item(rng, &[0, 1, 1, 2]);
    // A quarantine ends the lies, so half of the seeds have none. A defect makes honest validators faulty.
    let seconds = if options.defect.is_none() { [0, 600, 0, 1][(options.seed / 4 % 4) as usize] } else { 0 };
    config.consensus.quarantine_duration = Duration::from_secs(seconds);
    config
}

fn draw_storage_config(has_retention: bool, rng: &mut ChaCha8Rng) -> StorageConfig {
    let (intervals, segment_sizes): (&[u64], &[u64]) =
        if has_retention { (&[1, 2, 4], &[1_000, 4_000]) } else { (&[2, 8, 256], &[2_000, 20_000, 1 << 20]) };
    StorageConfig {
        checkpoint_interval: NonZeroU64::new(choose_item(rng, intervals)),
        segment_bytes: choose_item(rng, segment_sizes),
        retained_blocks: has_retention.then(|| rng.random_range(0..4)),
        ..StorageConfig::default()
    }
}
