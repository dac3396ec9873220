//! This validator's opinion of the proposers that fail no round, but are late, omit transactions or
//! sign conflicting proposals.
//!
//! The opinion changes no vote. It goes into the reputation records of own blocks, and a validator is
//! skipped only while most proposers complain about it.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use jonquil_consensus::compute_penalty_rotations;
use jonquil_mempool::{Availability, Mempool, PREFETCH_COUNT};
use jonquil_types::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_COST, MAX_BLOCK_TRANSACTIONS};
use jonquil_types::{Block, Height, NonceKey, Now, Timestamp, ValidatorIndex, scale_block_count};

use crate::context::Context;

/// A block is late if its delay exceeds the median by this much. The reference network explains 113 ms.
const DELAY_TOLERANCE: Duration = Duration::from_millis(150);
/// A transaction that was pending this long before a block was complete had reached its proposer too.
const OVERDUE_AGE: Duration = Duration::from_millis(150);
/// A block must omit this many overdue transactions per included one. Liars therefore need a multiple of
/// the honest load to get an honest proposer blamed for transactions that they hid from it.
const OMISSION_RATIO: usize = 2;
const MIN_OMITTED_COUNT: usize = 8;
/// A late block is censoring if it leaves this many pending transactions per included one, although it has room.
/// An honest block that is late is larger than usual.
const CENSORING_RATIO: usize = 16;
/// Blocks that form the median, and whose omissions later blocks can reveal, before `scale_block_count`.
const WINDOW_BLOCK_COUNT: u64 = 32;
/// Transactions of a block that are looked up in the mempool.
const SAMPLE_COUNT: usize = 64;
/// In the duration of a complaint, a rotation counts as at least this many heights.
const MIN_ROTATION_HEIGHTS: u64 = 100;
/// The duration doubles if the next complaint follows within this many durations.
const REPETITION_DURATIONS: u64 = 4;
const MAX_DOUBLING_COUNT: u32 = 8;
/// Good blocks in a row during a complaint that withdraw it: the other proposers evidently disagree.
const WITHDRAWAL_BLOCK_COUNT: u32 = 3;

/// How this validator received a block that it then committed.
#[derive(Clone, Copy)]
pub(crate) struct Observation {
    pub(crate) completed_at: Now,
    /// From the start of the propose timeout to `completed_at`; `None` if the block's own round failed.
    pub(crate) delay: Option<Duration>,
    /// The work of the block that this validator would have proposed at most.
    pub(crate) work_limit: u64,
}

/// A block with room for more transactions.
struct PartialBlock {
    height: Height,
    proposer: ValidatorIndex,
    completed_at: Now,
    /// Counts only gossiped transactions, so that padding with private ones hides nothing.
    included_count: usize,
    /// Overdue transactions that later blocks included, which proves that they were includable.
    omitted_count: usize,
}

struct Complaint {
    ends_at: Height,
    doubling_count: u32,
    good_block_count: u32,
}

struct SampledTransaction {
    /// The index in the block.
    index: usize,
    valid_from: Timestamp,
    availability: Availability,
}

/// The sampled transactions of a block that are in the mempool.
struct Sample {
    transactions: Vec<SampledTransaction>,
    /// Transactions that each sampled one stands for.
    stride: usize,
    byte_count: usize,
    cost: u32,
    work: u64,
}

pub(crate) struct Complaints {
    /// The duration is in heights.
    base_duration: u64,
    overdue_age: Duration,
    window_block_count: usize,
    /// Hides from proposers which transactions are sampled.
    seed: u64,
    delays: VecDeque<Duration>,
    partial_blocks: VecDeque<PartialBlock>,
    complaints: BTreeMap<ValidatorIndex, Complaint>,
}

impl Sample {
    fn new(block: &Block, mempool: &Mempool, seed: u64) -> Self {
        let transactions = block.get_transactions();
        let stride = transactions.len().div_ceil(SAMPLE_COUNT).max(1);
        let mut sample = Self { transactions: Vec::new(), stride, byte_count: 0, cost: 0, work: 0 };
        for (index, transaction) in
            transactions.iter().enumerate().skip((seed % stride as u64) as usize).step_by(stride)
        {
            if let Some(availability) = mempool.get_availability(&transaction.get_id()) {
                let valid_from = transaction.get_window().valid_from;
                sample.transactions.push(SampledTransaction { index, valid_from, availability });
                sample.byte_count += transaction.get_size() * stride;
                sample.work += mempool.compute_work(transaction) * stride as u64;
                sample.cost += mempool.compute_cost(transaction) * stride as u32;
            }
        }
        sample
    }

    /// Makes each sampled transaction available no earlier than those that precede it in its client session and in
    /// `block`. Otherwise a withheld predecessor would get the proposers blamed that could not include its successors.
    fn apply_predecessors(&mut self, block: &Block, mempool: &Mempool) {
        let transactions = block.get_transactions();
        let members = self.transactions.iter().map(|it| &transactions[it.index]);
        let keys = members.filter(|it| it.get_after().is_some()).map(|it| it.get_nonce_key());
        let mut sessions: HashMap<NonceKey, Availability> =
            keys.map(|key| (key, Default::default())).collect();
        let (mut positions, mut ids) = (Vec::new(), Vec::new());
        for (index, transaction) in transactions.iter().enumerate() {
            transactions.get(index + PREFETCH_COUNT).inspect(|upcoming| upcoming.prefetch_id());
            if sessions.contains_key(&transaction.get_nonce_key()) {
                positions.push((index, transaction.get_nonce_key()));
                ids.push(transaction.get_id());
            }
        }
        let missing = Availability { blocked_height: block.get_height(), ..Default::default() };
        let mut sampled = self.transactions.iter_mut().peekable();
        for ((index, key), own) in positions.into_iter().zip(mempool.list_availabilities(&ids)) {
            while sampled.next_if(|it| it.index < index).is_some() {}
            let sampled_transaction = sampled.next_if(|it| it.index == index);
            let (latest, own) = (sessions.entry(key).or_default(), own.unwrap_or(missing));
            latest.arrived_at = latest.arrived_at.max(own.arrived_at);
            latest.blocked_height = latest.blocked_height.max(own.blocked_height);
            if let Some(sampled_transaction) = sampled_transaction {
                sampled_transaction.availability = *latest;
            }
        }
    }

    /// Estimates how many transactions had been includable for `age` when `block` was complete.
    fn count_overdue(&self, age: Duration, block: &PartialBlock) -> usize {
        let is_overdue = |it: &&SampledTransaction| {
            it.availability.arrived_at + age <= block.completed_at.monotonic
                && it.valid_from + age <= block.completed_at.wall
                && it.availability.blocked_height < block.height
        };
        self.transactions.iter().filter(is_overdue).count() * self.stride
    }
}

impl Complaints {
    pub(crate) fn new(context: &Context) -> Self {
        let rotation_heights =
            MIN_ROTATION_HEIGHTS.max(context.get_committee().validators.get_count() as u64);
        Self {
            base_duration: compute_penalty_rotations(context.height_window) * rotation_heights,
            overdue_age: OVERDUE_AGE + context.config.mempool.min_age,
            window_block_count: scale_block_count(WINDOW_BLOCK_COUNT, context.block_interval) as usize,
            seed: context.get_seed(),
            delays: VecDeque::new(),
            partial_blocks: VecDeque::new(),
            complaints: BTreeMap::new(),
        }
    }

    pub(crate) fn has_complaint(&self, validator: ValidatorIndex, height: Height) -> bool {
        self.complaints.get(&validator).is_some_and(|complaint| height < complaint.ends_at)
    }

    /// Call it before `mempool` commits `block`. `observation` is `None` for an own or a synced block.
    /// Returns whether the block is censoring.
    pub(crate) fn record_block(
        &mut self,
        block: &Block,
        observation: Option<Observation>,
        mempool: &Mempool,
    ) -> bool {
        let (height, proposer) = (block.get_height(), block.get_header().proposer);
        let mut sample = Sample::new(block, mempool, self.seed);
        // This reads the whole block, and most blocks have no transaction that appears overdue.
        if self.partial_blocks.iter().any(|partial| sample.count_overdue(self.overdue_age, partial) > 0) {
            sample.apply_predecessors(block, mempool);
        }
        self.record_omissions(&sample, height);
        let Some(Observation { completed_at, delay, work_limit }) = observation else { return false };
        let included_count = sample.transactions.len() * sample.stride;
        let has_room = sample.work < work_limit / 2
            && included_count < MAX_BLOCK_TRANSACTIONS / 2
            && sample.byte_count < MAX_BLOCK_BYTES / 2
            && sample.cost < MAX_BLOCK_COST / 2;
        if delay.is_none_or(|delay| self.record_delay(delay)) {
            self.add_complaint(proposer, height);
            let max_pending_count = MIN_OMITTED_COUNT + CENSORING_RATIO * included_count;
            return has_room && mempool.get_selectable_count() > max_pending_count + mempool.count_blocked();
        }
        self.record_good_block(proposer, height);
        if has_room {
            self.partial_blocks.truncate(self.window_block_count - 1);
            let partial = PartialBlock { height, proposer, completed_at, included_count, omitted_count: 0 };
            self.partial_blocks.push_front(partial);
        }
        false
    }

    fn record_omissions(&mut self, sample: &Sample, height: Height) {
        let mut proposers = Vec::new();
        self.partial_blocks.retain_mut(|block| {
            block.omitted_count += sample.count_overdue(self.overdue_age, block);
            let is_excessive =
                block.omitted_count > MIN_OMITTED_COUNT + OMISSION_RATIO * block.included_count;
            proposers.extend(is_excessive.then_some(block.proposer));
            !is_excessive
        });
        proposers.into_iter().for_each(|proposer| self.add_complaint(proposer, height));
    }

    /// Returns whether `delay` is excessive. The median excuses all blocks while this node is overloaded.
    fn record_delay(&mut self, delay: Duration) -> bool {
        let mut delays = Vec::from(self.delays.clone());
        delays.sort_unstable();
        self.delays.truncate(self.window_block_count - 1);
        self.delays.push_front(delay);
        // Missing samples count as zero, so that late blocks at the start do not set the median.
        let median = delays.len().checked_sub(self.window_block_count / 2 + 1).map(|index| delays[index]);
        delay > median.unwrap_or_default() + DELAY_TOLERANCE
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
        let ends_at = height + (self.base_duration << doubling_count);
        self.complaints.insert(proposer, Complaint { ends_at, doubling_count, good_block_count: 0 });
    }

    fn record_good_block(&mut self, proposer: ValidatorIndex, height: Height) {
        if let Some(complaint) = self.complaints.get_mut(&proposer).filter(|it| height < it.ends_at) {
            complaint.good_block_count += 1;
            if complaint.good_block_count == WITHDRAWAL_BLOCK_COUNT {
                self.complaints.remove(&proposer);
            }
        }
    }
}

#[cfg(test)]
mod tests;
