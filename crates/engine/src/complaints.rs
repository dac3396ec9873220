//! This validator's opinion of the proposers that fail no round, but are late, omit transactions or
//! sign conflicting proposals.
//!
//! The opinion changes no vote. It goes into the reputation records of own blocks, and a validator is
//! skipped only while most proposers complain about it.

mod omissions;
mod sample;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_consensus::compute_penalty_rotations;
use jonquil_mempool::Mempool;
use jonquil_types::{
    Block, Height, MonotonicTime, Receipts, ValidatorIndex, compute_height_window, scale_block_count,
};

use self::omissions::Omissions;
use self::sample::Sample;
use crate::ingress::IngressContext;
use crate::link_delays::find_median;

/// The proposer of the parent can delay an announcement by a repair, and so by more than the first limit.
const ANNOUNCEMENT_TOLERANCE: Tolerance =
    Tolerance { repeated: Duration::from_millis(150), single: Duration::from_millis(300) };
const REPAIR_TOLERANCE: Tolerance =
    Tolerance { repeated: Duration::from_millis(60), single: Duration::from_millis(150) };
/// A late block is censoring if it leaves this many pending transactions per included one, although it has room.
/// An honest block that is late is larger than usual.
const CENSORING_RATIO: usize = 16;
const MIN_CENSORED_COUNT: usize = 8;
/// Blocks that form a median, before `scale_block_count`.
const WINDOW_BLOCK_COUNT: u64 = 32;
/// In the duration of a complaint, a rotation counts as at least this many heights.
const MIN_ROTATION_HEIGHTS: u64 = 100;
/// The duration doubles if the next complaint follows within this many durations.
const REPETITION_DURATIONS: u64 = 4;
const MAX_DOUBLING_COUNT: u32 = 8;
/// Good blocks in a row during a complaint that withdraw it: the other proposers evidently disagree.
const WITHDRAWAL_BLOCK_COUNT: u32 = 3;

/// How this validator received a block that it then committed.
#[derive(Clone, Debug)]
pub(crate) struct Observation {
    /// From when the block was due to its announcement. `Duration::MAX` if its own round failed through its proposer's fault.
    pub(crate) announcement_delay: Duration,
    /// From then until it was complete, less a round trip to its proposer.
    pub(crate) repair_delay: Duration,
    /// By origin, the arrival here of gossip that reached the proposer as it sent the block.
    pub(crate) selection_times: Option<Vec<MonotonicTime>>,
    /// When the proposer last became reachable. It may lack earlier gossip.
    pub(crate) reachable_since: MonotonicTime,
    /// The work of the block that this validator would have proposed at most.
    pub(crate) work_limit: u64,
}

/// The excess of a delay over the median that draws a complaint.
struct Tolerance {
    /// A block is late above this limit, and the complaint follows the second late block of a proposer in a row.
    repeated: Duration,
    single: Duration,
}

struct Complaint {
    ends_at: Height,
    doubling_count: u32,
    good_block_count: u32,
    has_only_omissions: bool,
}

/// The delays of the newest blocks. They start as zero, so that late blocks at the start do not set the median.
#[derive(Clone)]
struct DelayWindow(VecDeque<Duration>);

pub(crate) struct Complaints {
    /// The duration is in heights.
    base_duration: u64,
    validator_count: usize,
    /// The index of each validator, by the mesh index under which the pool knows it as an origin.
    origin_indexes: BTreeMap<ValidatorIndex, ValidatorIndex>,
    /// Hides from proposers which transactions are sampled.
    seed: u64,
    announcement_delays: DelayWindow,
    repair_delays: DelayWindow,
    /// The validators whose last block was late.
    late_proposers: BTreeSet<ValidatorIndex>,
    omissions: Omissions,
    complaints: BTreeMap<ValidatorIndex, Complaint>,
}

impl DelayWindow {
    /// Returns the excess of `delay` over the median, which excuses all blocks while this node is overloaded.
    fn record_delay(&mut self, delay: Duration) -> Duration {
        let median = find_median(self.0.iter().copied()).unwrap_or_default();
        self.0.pop_back();
        self.0.push_front(delay);
        delay.saturating_sub(median)
    }
}

impl Complaints {
    pub(crate) fn new(context: &IngressContext) -> Self {
        let validators = &context.get_committee().validators;
        let rotation_heights = MIN_ROTATION_HEIGHTS.max(validators.get_count() as u64);
        let block_count = scale_block_count(WINDOW_BLOCK_COUNT, context.block_interval);
        let delays = DelayWindow(vec![Duration::ZERO; block_count as usize].into());
        Self {
            base_duration: compute_penalty_rotations(compute_height_window(context.block_interval))
                * rotation_heights,
            validator_count: validators.get_count(),
            origin_indexes: (validators.iter_indexes())
                .filter_map(|index| Some((context.get_peer_table().get_mesh_index(index)?, index)))
                .collect(),
            seed: context.get_seed(),
            announcement_delays: delays.clone(),
            repair_delays: delays,
            late_proposers: BTreeSet::new(),
            omissions: Omissions::new(validators, context.config.mempool.min_age),
            complaints: BTreeMap::new(),
        }
    }

    pub(crate) fn list_end_heights(&self) -> BTreeMap<ValidatorIndex, Height> {
        self.complaints.iter().map(|(validator, complaint)| (*validator, complaint.ends_at)).collect()
    }

    fn has_complaint(&self, validator: ValidatorIndex, height: Height) -> bool {
        self.complaints.get(&validator).is_some_and(|complaint| height < complaint.ends_at)
    }

    /// Call it before `mempool` commits `block`. `observation` is `None` for an own or a synced block.
    /// Returns whether the block is censoring.
    pub(crate) fn record_block(
        &mut self,
        block: &Block,
        receipts: &Receipts,
        observation: Option<Observation>,
        mempool: &Mempool,
    ) -> bool {
        let (height, proposer) = (block.get_height(), block.get_header().proposer);
        let mut sample = Sample::new(block, receipts, mempool, self.seed);
        // An entry from an earlier epoch can have an origin outside the set.
        sample.transactions.retain_mut(|it| {
            let origin = &mut it.availability.origin;
            self.origin_indexes.get(origin).map(|index| *origin = *index).is_some()
        });
        // In an overload, the work limits of equal validators differ by a factor of almost three.
        if let Some(Observation {
            selection_times: Some(selection_times), reachable_since, work_limit, ..
        }) = &observation
            && sample.has_room(work_limit / 2)
        {
            self.omissions.add_partial_block(block, &sample, selection_times, *reachable_since);
        }
        let suspects = self.omissions.reveal_omissions(block, &sample, mempool);
        if !suspects.is_empty() {
            self.review_omissions(&suspects, height);
        }
        let max_pending_count = MIN_CENSORED_COUNT + CENSORING_RATIO * sample.estimate_count();
        observation
            .is_some_and(|it| self.record_delays(proposer, height, &it) && sample.has_room(it.work_limit))
            && mempool.get_selectable_count() > max_pending_count + mempool.count_blocked()
    }

    /// The omissions of `suspects` have risen. That can also excuse other proposers, which may have no further turn.
    fn review_omissions(&mut self, suspects: &BTreeSet<ValidatorIndex>, height: Height) {
        let excessive = self.omissions.list_excessive();
        self.complaints.retain(|proposer, complaint| {
            !complaint.has_only_omissions || complaint.ends_at <= height || excessive.contains(proposer)
        });
        for &suspect in suspects.intersection(&excessive) {
            let has_only_omissions =
                !self.has_complaint(suspect, height) || self.complaints[&suspect].has_only_omissions;
            self.add_complaint(suspect, height);
            self.complaints.entry(suspect).and_modify(|it| it.has_only_omissions = has_only_omissions);
        }
    }

    /// Returns whether the block was late.
    fn record_delays(&mut self, proposer: ValidatorIndex, height: Height, observation: &Observation) -> bool {
        let excesses = [
            (self.announcement_delays.record_delay(observation.announcement_delay), ANNOUNCEMENT_TOLERANCE),
            (self.repair_delays.record_delay(observation.repair_delay), REPAIR_TOLERANCE),
        ];
        let is_late = excesses.iter().any(|(excess, tolerance)| *excess > tolerance.repeated);
        let was_late = self.late_proposers.remove(&proposer);
        self.late_proposers.extend(is_late.then_some(proposer));
        if is_late && was_late || excesses.iter().any(|(excess, tolerance)| *excess > tolerance.single) {
            self.add_complaint(proposer, height);
        } else if !is_late
            && self.has_complaint(proposer, height)
            && !self.omissions.list_excessive().contains(&proposer)
        {
            self.record_good_block(proposer);
        }
        is_late
    }

    /// Counts a proposal that more than `f` validators rejected as a late block.
    pub(crate) fn record_rejected_proposal(&mut self, proposer: ValidatorIndex, height: Height) {
        if !self.late_proposers.insert(proposer) {
            self.add_complaint(proposer, height);
        }
    }

    pub(crate) fn add_complaint(&mut self, proposer: ValidatorIndex, height: Height) {
        let doubling_count = match self.complaints.get(&proposer) {
            Some(old) if height < old.ends_at => old.doubling_count,
            Some(old)
                if height
                    < old.ends_at + ((REPETITION_DURATIONS * self.base_duration) << old.doubling_count) =>
            {
                (old.doubling_count + 1).min(MAX_DOUBLING_COUNT)
            }
            _ => 0,
        };
        // Each validator returns at its own phase, so that the costs of those that fail again do not add up.
        let phase = self.base_duration * u64::from(proposer.0) / self.validator_count as u64;
        let earliest_end = height.0 + (self.base_duration << doubling_count);
        let ends_at = Height((earliest_end - phase).next_multiple_of(self.base_duration) + phase);
        self.complaints.insert(
            proposer,
            Complaint { ends_at, doubling_count, good_block_count: 0, has_only_omissions: false },
        );
    }

    fn record_good_block(&mut self, proposer: ValidatorIndex) {
        if let Some(complaint) = self.complaints.get_mut(&proposer) {
            complaint.good_block_count += 1;
            if complaint.good_block_count == WITHDRAWAL_BLOCK_COUNT {
                self.complaints.remove(&proposer);
            }
        }
    }
}

#[cfg(test)]
mod tests;
