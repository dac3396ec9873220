//! Bounds the work of a block that its cost does not bound: the open orders that its operations reach.
//!
//! Each kind of work has its own limit, so that work which costs its sender nothing cannot stop a sweep.
//! Each limit has a reserve, of which an account gets only a share, so that no account can stop the others.

use std::collections::BTreeMap;

use jonquil_types::limits::MAX_BLOCK_COST;
use jonquil_types::{Address, PublicKey};

/// Resting orders that the takers of one block can fill, or cancel as self-trades. It admits a sweep of
/// 50,000, which takes a 2-core validator most of the 400 ms between commits; see `journal/batches-and-events.md`.
pub const MAX_BLOCK_MATCHES: u32 = 51_200;
/// Orders that the cancel-all operations of one block can cancel.
pub const MAX_BLOCK_CANCELS: u32 = 16_384;
/// Orders and aliases that the operations of one block can read without effect.
pub const MAX_BLOCK_SKIPS: u32 = 131_072;
/// The skips that one skipped alias counts as. It takes several seeks, where an order takes one step of an iterator.
pub const ALIAS_SKIP_COUNT: u32 = 16;
/// Aliases that the unsponsored cancel-alls of one transaction, outside an all-or-nothing batch, can skip without
/// affording the steps. It applies from rules version 6 on.
pub const MAX_EXEMPT_ALIASES: u32 = 64;
/// A cancel-all without a free balance stops once its transaction has removed this many orders, unless those release
/// the fee or one is unsponsored. It bounds the work that is undone for no fee, from rules version 6 on.
pub const MAX_UNFUNDED_CANCELS: usize = 106;
/// Matches and cancels of one all-or-nothing batch, plus those of the block's aborted batches before it.
pub const MAX_BLOCK_REVERSIBLE_STEPS: u32 = 8192;
/// Pages of the cancel log that the overtaken orders of one block can read.
pub const MAX_BLOCK_PAGE_READS: u32 = 16_384;
/// The cost of one block, plus all of its matches and cancels that the cost does not include. A unit takes 3-5 µs,
/// and yields at most 320 bytes of receipts and events; see `journal/block-cost.md`.
pub const MAX_BLOCK_WORK: u32 = 81_920;
/// Steps that each transaction can take, plus one per batch item, before it counts toward the limits on matches,
/// cancels, skips and reversible steps.
pub const TRANSACTION_STEP_ALLOWANCE: u32 = 16;
/// The reserve of a limit is that limit divided by this.
pub const RESERVE_DIVISOR: u32 = 4;
/// Accounts that it takes to use up a reserve.
pub const RESERVE_SHARE_COUNT: u32 = 32;

/// No transaction pays for more steps.
pub(crate) const MAX_PAID_STEPS: u32 =
    MAX_BLOCK_WORK + MAX_BLOCK_SKIPS + compute_reserve_share(MAX_BLOCK_SKIPS);

/// Indexed by [`Step`], followed by the reversible steps and by the steps that count toward `MAX_BLOCK_WORK`.
type StepCounts = [u32; 6];

const REVERSIBLE: usize = 4;
const SHARED_WORK: usize = 5;

#[derive(Clone, Copy)]
pub(crate) enum Step {
    Match,
    Cancel,
    Skip,
    PageRead,
}

pub(crate) struct WorkBudget {
    limits: StepCounts,
    remaining_steps: StepCounts,
    /// `remaining_steps` at the start of the current transaction, if it is an all-or-nothing batch.
    savepoint: Option<StepCounts>,
    /// The reserves are never refunded.
    reserves: StepCounts,
    /// What remains to the accounts that have drawn on a reserve.
    reserve_shares: BTreeMap<Address, StepCounts>,
    /// The account of the current transaction.
    owner: Address,
    /// What remains to the current transaction.
    allowance: u32,
    /// The matches and cancels that remain of those in the cost of the current transaction.
    guaranteed_steps: u32,
    /// The steps beyond the allowance that the current item, and the current all-or-nothing batch, can still pay for.
    affordable_steps: [u32; 2],
    /// The steps beyond the allowance since the last [`Self::take_unpaid_steps`].
    unpaid_steps: u32,
    /// The aliases that the current transaction has skipped.
    skipped_alias_count: u32,
    /// A sponsor pays for every step, or a small allowance would waive the fees of a funded account.
    pub is_sponsored: bool,
}

/// Returns the steps that one account can take in a block after `limit` is reached.
pub const fn compute_reserve_share(limit: u32) -> u32 {
    limit / RESERVE_DIVISOR / RESERVE_SHARE_COUNT
}

impl WorkBudget {
    /// `block_cost` is `None` under rules version 1, which has no `MAX_BLOCK_WORK`.
    pub fn new(block_cost: Option<u32>) -> Self {
        let shared_work = block_cost.map_or(u32::MAX, |cost| MAX_BLOCK_WORK - cost.min(MAX_BLOCK_COST));
        let limits = [
            MAX_BLOCK_MATCHES,
            MAX_BLOCK_CANCELS,
            MAX_BLOCK_SKIPS,
            MAX_BLOCK_PAGE_READS,
            MAX_BLOCK_REVERSIBLE_STEPS,
            // `MAX_BLOCK_WORK` includes the reserve.
            shared_work / (RESERVE_DIVISOR + 1) * RESERVE_DIVISOR,
        ];
        Self {
            limits,
            remaining_steps: limits,
            savepoint: None,
            reserves: limits.map(|limit| limit / RESERVE_DIVISOR),
            reserve_shares: BTreeMap::new(),
            owner: PublicKey([0; 32]),
            allowance: 0,
            guaranteed_steps: 0,
            affordable_steps: [u32::MAX; 2],
            unpaid_steps: 0,
            skipped_alias_count: 0,
            is_sponsored: false,
        }
    }

    /// Returns the budget of a block that has the maximum cost, and has only its reserves left.
    pub fn for_full_block() -> Self {
        Self { remaining_steps: StepCounts::default(), ..Self::new(Some(MAX_BLOCK_COST)) }
    }

    pub fn begin_transaction(&mut self, owner: Address, guaranteed_steps: u32) {
        (self.guaranteed_steps, self.affordable_steps, self.unpaid_steps) =
            (guaranteed_steps, [u32::MAX; 2], 0);
        (self.owner, self.allowance, self.skipped_alias_count) = (owner, TRANSACTION_STEP_ALLOWANCE, 0);
    }

    pub fn begin_batch(&mut self, item_count: usize, is_reversible: bool) {
        self.allowance += item_count as u32;
        self.savepoint = is_reversible.then_some(self.remaining_steps);
    }

    /// Ends an all-or-nothing batch. An aborted one is charged only as reversible work, and a successful one only
    /// as ordinary work.
    pub fn end_reversible_batch(&mut self, is_aborted: bool) {
        let start = self.savepoint.take().expect("begin_batch has set the savepoint");
        let refunded: &[usize] =
            if is_aborted { &[Step::Match as usize, Step::Cancel as usize] } else { &[REVERSIBLE] };
        refunded.iter().for_each(|&kind| self.remaining_steps[kind] = start[kind]);
    }

    pub fn limit_item_steps(&mut self, affordable_count: u32) {
        self.affordable_steps[0] = affordable_count;
    }

    /// An aborted batch pays from the balance that it started with.
    pub fn limit_batch_steps(&mut self, affordable_count: u32) {
        self.affordable_steps[1] = affordable_count;
    }

    pub fn take_unpaid_steps(&mut self) -> u32 {
        std::mem::take(&mut self.unpaid_steps)
    }

    /// Returns how often in a row [`Self::take_step`] would allow `step`.
    pub fn count_available_steps(&self, step: Step) -> u32 {
        let (is_write, is_reversible) =
            (matches!(step, Step::Match | Step::Cancel), self.savepoint.is_some());
        let mut count = self.count_remaining(step as usize);
        if is_write && is_reversible {
            count = count.min(self.count_remaining(REVERSIBLE));
        }
        count = match step {
            Step::PageRead => count,
            Step::Cancel if !is_reversible && !self.is_sponsored => self.allowance + count,
            _ => self.allowance + self.affordable_steps.into_iter().fold(count, u32::min),
        };
        if is_write {
            count.min(self.count_remaining(SHARED_WORK).saturating_add(self.guaranteed_steps))
        } else {
            count
        }
    }

    /// Charges `step`, or returns false if a limit forbids it.
    pub fn take_step(&mut self, step: Step) -> bool {
        if self.count_available_steps(step) == 0 {
            return false;
        }
        let is_write = matches!(step, Step::Match | Step::Cancel);
        if matches!(step, Step::PageRead) {
            self.charge_step(step as usize);
        } else if self.allowance > 0 {
            self.allowance -= 1;
        } else {
            self.affordable_steps = self.affordable_steps.map(|count| count.saturating_sub(1));
            self.unpaid_steps += 1;
            self.charge_step(step as usize);
            if is_write && self.savepoint.is_some() {
                self.charge_step(REVERSIBLE);
            }
        }
        if is_write && self.guaranteed_steps > 0 {
            self.guaranteed_steps -= 1;
        } else if is_write {
            self.charge_step(SHARED_WORK);
        }
        true
    }

    /// Charges the steps of one alias that a cancel-all skips, or returns false if a limit forbids one. The first
    /// `exempt_count` aliases of a transaction need to be affordable only where its cancels do.
    pub fn take_alias_steps(&mut self, exempt_count: u32) -> bool {
        let is_exempt =
            self.skipped_alias_count < exempt_count && self.savepoint.is_none() && !self.is_sponsored;
        self.skipped_alias_count += 1;
        (0..ALIAS_SKIP_COUNT).all(|_| {
            if is_exempt && self.allowance == 0 {
                self.affordable_steps[0] = self.affordable_steps[0].max(1);
            }
            self.take_step(Step::Skip)
        })
    }

    fn count_remaining(&self, kind: usize) -> u32 {
        let share = self.reserve_shares.get(&self.owner).map(|share| share[kind]);
        self.remaining_steps[kind]
            + self.reserves[kind].min(share.unwrap_or(compute_reserve_share(self.limits[kind])))
    }

    fn charge_step(&mut self, kind: usize) {
        if self.remaining_steps[kind] > 0 {
            self.remaining_steps[kind] -= 1;
        } else {
            self.reserves[kind] -= 1;
            self.reserve_shares.entry(self.owner).or_insert(self.limits.map(compute_reserve_share))[kind] -=
                1;
        }
    }
}
