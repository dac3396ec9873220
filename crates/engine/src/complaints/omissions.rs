//! Counts what each proposer has omitted although it had it, by origin.
//!
//! An honest block with room has a prefix of each origin's gossip, and lists priority transactions first. An omission
//! counts once a later block includes the transaction, which proves that it was includable. An origin can hide its
//! gossip from a proposer, or pad an accomplice's blocks, so the `f` worst and the `f` best origins are ignored.
//!
//! The later block does not prove that the transaction could pay in the earlier one. Such a cause lies in the load and
//! affects all proposers, so a proposer must also omit several times as much as the median one. A burst affects only one
//! block, so it must also omit in several turns.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_mempool::Mempool;
use jonquil_types::{Block, Height, MonotonicTime, Priority, Timestamp, ValidatorIndex, ValidatorSet};

use super::sample::{Sample, SampledTransaction};
use crate::ingress::MAX_ORDERED_LEAD;

/// What an honest proposer may need from the arrival of gossip to the sending of a block with it.
const OVERDUE_AGE: Duration = Duration::from_millis(120);
/// Gossip arrives here through a relay, and so this much later than a direct copy would.
const RELAY_DELAY: Duration = Duration::from_millis(10);
/// A validator that has become reachable here may need this long to reach its relays and to catch up.
const RECONNECTION_DELAY: Duration = Duration::from_secs(2);
/// A returning validator pulls the gossip that it has missed, except what is post-dated by more than `MAX_ORDERED_LEAD`.
/// Younger transactions therefore count, and a censor gains nothing by reconnecting before its turn.
const MIN_MISSED_AGE: Duration = MAX_ORDERED_LEAD.saturating_sub(Duration::from_secs(1));
/// A proposer may omit one transaction for this many that it includes.
const INCLUSION_RATIO: i64 = 8;
const MIN_OMITTED_COUNT: i64 = 8;
/// It may also have this multiple of the median omission ratio.
const MEDIAN_FACTOR: f64 = 3.0;
/// A complaint needs omissions in this many blocks of the proposer, with a ratio above `1 / INCLUSION_RATIO` after each turn.
pub(super) const MIN_TURN_COUNT: usize = 3;
/// Above this many transactions, each block halves the counts of its proposer.
const MAX_UNDECAYED_COUNT: u32 = 256;
/// Later blocks reveal the omissions of this many blocks with room.
const PARTIAL_BLOCK_COUNT: usize = 16;

/// A block with room for more transactions.
struct PartialBlock {
    height: Height,
    time: Timestamp,
    proposer: ValidatorIndex,
    /// By origin: the block should have each transaction that arrived here until then.
    cutoffs: Vec<MonotonicTime>,
    /// The proposer may never have received a transaction that arrived here before this time.
    min_arrival_time: MonotonicTime,
    /// 1, or `MIN_TURN_COUNT` for a block without any gossip, which cannot have drained the balance of a payer.
    turn_weight: usize,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    included: u32,
    omitted: u32,
}

/// The counts of all transactions, and of those with priority.
type OriginCounts = [Counts; 2];

pub(super) struct Omissions {
    validator_count: usize,
    fault_tolerance: usize,
    overdue_age: Duration,
    partial_blocks: VecDeque<PartialBlock>,
    /// The counts by proposer, and then by origin.
    counts: BTreeMap<ValidatorIndex, Vec<OriginCounts>>,
    /// The results of `compute_ratio`, by the index into `OriginCounts` and then by proposer.
    ratios: [Vec<f64>; 2],
    /// By proposer, the `turn_weight` of up to `min_turn_count` blocks with omissions since a ratio rose above `1 / INCLUSION_RATIO`.
    omission_turns: BTreeMap<ValidatorIndex, BTreeMap<Height, usize>>,
    /// `MIN_TURN_COUNT`, except in the tests of what a single block omits.
    pub min_turn_count: usize,
}

impl PartialBlock {
    fn has_omitted(&self, SampledTransaction { valid_from, availability, .. }: &SampledTransaction) -> bool {
        (self.min_arrival_time..=self.cutoffs[availability.origin.to_usize()])
            .contains(&availability.arrived_at)
            && *valid_from <= self.time
            && availability.blocked_height < self.height
    }
}

impl Omissions {
    pub fn new(validators: &ValidatorSet, min_age: Duration) -> Self {
        Self {
            validator_count: validators.get_count(),
            fault_tolerance: validators.get_fault_tolerance(),
            overdue_age: OVERDUE_AGE + min_age,
            partial_blocks: VecDeque::new(),
            counts: BTreeMap::new(),
            ratios: std::array::from_fn(|_| vec![0.0; validators.get_count()]),
            omission_turns: BTreeMap::new(),
            min_turn_count: MIN_TURN_COUNT,
        }
    }

    fn get_counts(&mut self, proposer: ValidatorIndex) -> &mut [OriginCounts] {
        self.counts.entry(proposer).or_insert_with(|| vec![Default::default(); self.validator_count])
    }

    fn add_counts<'a>(
        &mut self,
        proposer: ValidatorIndex,
        transactions: impl IntoIterator<Item = &'a SampledTransaction>,
        added: Counts,
    ) {
        let counts = self.get_counts(proposer);
        for SampledTransaction { priority, availability, .. } in transactions {
            for counts in
                &mut counts[availability.origin.to_usize()][..=usize::from(*priority == Priority::High)]
            {
                counts.included = counts.included.saturating_add(added.included);
                counts.omitted = counts.omitted.saturating_add(added.omitted);
            }
        }
        for class in 0..self.ratios.len() {
            let ratio = self.compute_ratio(&self.counts[&proposer], class);
            // The proposer of a block from an earlier epoch can be outside the set.
            self.ratios[class].get_mut(proposer.to_usize()).into_iter().for_each(|it| *it = ratio);
        }
    }

    /// Counts what `block` reveals about earlier blocks and its own order, and returns the proposers whose omissions rose.
    pub fn reveal_omissions(
        &mut self,
        block: &Block,
        sample: &Sample,
        mempool: &Mempool,
    ) -> BTreeSet<ValidatorIndex> {
        let partial_blocks = std::mem::take(&mut self.partial_blocks);
        let earlier_blocks = partial_blocks.iter().filter(|partial| partial.height < block.get_height());
        let is_suspect =
            |it: &&SampledTransaction| earlier_blocks.clone().any(|partial| partial.has_omitted(it));
        let suspects = Vec::from_iter(sample.transactions.iter().filter(is_suspect));
        let suspects = Sample::apply_predecessors(&suspects, block, mempool);
        let omissions = earlier_blocks
            .clone()
            .map(|partial| {
                let omitted = suspects.iter().filter(|it| partial.has_omitted(it)).collect();
                (partial.proposer, (partial.height, partial.turn_weight), omitted)
            })
            .chain([(
                block.get_header().proposer,
                (block.get_height(), 1),
                sample.list_misordered(block, mempool),
            )]);
        let mut proposers = BTreeSet::new();
        for (proposer, (height, weight), transactions) in omissions.filter(|(.., it)| !it.is_empty()) {
            let turns = self.omission_turns.entry(proposer).or_default();
            if turns.len() < self.min_turn_count {
                turns.insert(height, weight);
            }
            self.add_counts(proposer, transactions, Counts { included: 0, omitted: sample.stride as u32 });
            proposers.insert(proposer);
        }
        self.partial_blocks = partial_blocks;
        proposers
    }

    /// `block` has room. By origin, gossip that arrived here at its `selection_times` reached the proposer as it sent `block`.
    pub fn add_partial_block(
        &mut self,
        block: &Block,
        sample: &Sample,
        selection_times: &[MonotonicTime],
        reachable_since: MonotonicTime,
    ) {
        let min_arrival_time = selection_times
            .iter()
            .map(|time| *time - MIN_MISSED_AGE)
            .fold(reachable_since + RECONNECTION_DELAY, MonotonicTime::min);
        let mut cutoffs: Vec<_> = selection_times.iter().map(|time| *time - self.overdue_age).collect();
        for SampledTransaction { availability, .. } in &sample.transactions {
            let origin = availability.origin.to_usize();
            // The proposer may have had a later transaction from another origin, and so not its predecessors.
            if availability.arrived_at <= selection_times[origin] + RELAY_DELAY {
                cutoffs[origin] = cutoffs[origin].max(availability.arrived_at);
            }
        }
        let (height, time, proposer) =
            (block.get_height(), block.get_header().time, block.get_header().proposer);
        let turn_weight = if sample.transactions.is_empty() { MIN_TURN_COUNT } else { 1 };
        self.partial_blocks.truncate(PARTIAL_BLOCK_COUNT - 1);
        self.partial_blocks.push_front(PartialBlock {
            height,
            time,
            proposer,
            cutoffs,
            min_arrival_time,
            turn_weight,
        });
        // This precedes the decay and the included counts, which lower the ratio until this block's omissions are revealed.
        self.reset_turns_at_low_ratio(proposer);
        let counts = self.get_counts(proposer);
        if counts.iter().map(|[all, _]| all.included + all.omitted).sum::<u32>() > MAX_UNDECAYED_COUNT {
            for counts in counts.as_flattened_mut() {
                *counts = Counts { included: counts.included / 2, omitted: counts.omitted / 2 };
            }
        }
        self.add_counts(
            proposer,
            &sample.transactions,
            Counts { included: sample.stride as u32, omitted: 0 },
        );
    }

    fn reset_turns_at_low_ratio(&mut self, proposer: ValidatorIndex) {
        let Some(counts) = self.counts.get(&proposer) else { return };
        if (0..self.ratios.len())
            .all(|class| self.compute_ratio(counts, class) <= 1.0 / INCLUSION_RATIO as f64)
        {
            self.omission_turns.remove(&proposer);
        }
    }

    /// Returns the omitted transactions per included one, without the `f` worst and the `f` best origins. It exceeds
    /// `1 / INCLUSION_RATIO` only with more than `MIN_OMITTED_COUNT` omissions.
    fn compute_ratio(&self, counts: &[OriginCounts], class: usize) -> f64 {
        let mut counts = Vec::from_iter(counts.iter().map(|counts| counts[class]));
        counts.sort_unstable_by_key(|it| INCLUSION_RATIO * i64::from(it.omitted) - i64::from(it.included));
        let middle = &counts[self.fault_tolerance..self.validator_count - self.fault_tolerance];
        let omitted: f64 = middle.iter().map(|it| f64::from(it.omitted)).sum();
        let included: f64 = middle.iter().map(|it| f64::from(it.included)).sum();
        omitted / (included + (INCLUSION_RATIO * MIN_OMITTED_COUNT) as f64)
    }

    /// Returns the proposers whose omissions draw a complaint.
    pub fn list_excessive(&self) -> BTreeSet<ValidatorIndex> {
        let mut proposers = BTreeSet::new();
        for ratios in &self.ratios {
            let median = *ratios.clone().select_nth_unstable_by(ratios.len() / 2, f64::total_cmp).1;
            let max_ratio = (MEDIAN_FACTOR * median).max(1.0 / INCLUSION_RATIO as f64);
            proposers
                .extend((0..).map(ValidatorIndex).zip(ratios).filter(|it| *it.1 > max_ratio).map(|it| it.0));
        }
        proposers.retain(|it| {
            self.omission_turns
                .get(it)
                .is_some_and(|turns| turns.values().sum::<usize>() >= self.min_turn_count)
        });
        proposers
    }
}
