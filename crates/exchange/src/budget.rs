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
/// Orders of other markets that the cancel-all operations of one block can skip.
pub const MAX_BLOCK_SKIPS: u32 = 131_072;
/// The skips that one skipped alias counts as. It takes several seeks, where an order takes one step of an iterator.
pub const ALIAS_SKIP_COUNT: u32 = 16;
/// Matches and cancels of one all-or-nothing batch, plus those of the block's aborted batches before it.
pub const MAX_BLOCK_REVERSIBLE_STEPS: u32 = 8192;
/// Pages of the cancel log that the overtaken orders of one block can read.
pub const MAX_BLOCK_PAGE_READS: u32 = 16_384;
/// The cost of one block, plus all of its matches and cancels that the cost does not include. A unit takes 3-5 µs,
/// and yields at most 240 bytes of receipts and events; see `journal/block-cost.md`.
pub const MAX_BLOCK_WORK: u32 = 81_920;
/// Steps that each transaction can take, plus one per batch item, before it counts toward the limits on matches,
/// cancels, skips and reversible steps.
pub const TRANSACTION_STEP_ALLOWANCE: u32 = 16;
/// The reserve of a limit is that limit divided by this.
pub const RESERVE_DIVISOR: u32 = 4;
/// Accounts that it takes to use up a reserve.
pub const RESERVE_SHARE_COUNT: u32 = 32;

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
        }
    }

    pub fn begin_transaction(&mut self, owner: Address, guaranteed_steps: u32) {
        self.guaranteed_steps = guaranteed_steps;
        (self.owner, self.allowance) = (owner, TRANSACTION_STEP_ALLOWANCE);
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

    /// Charges `step`, or returns false if a limit forbids it.
    pub fn take_step(&mut self, step: Step) -> bool {
        let is_write = matches!(step, Step::Match | Step::Cancel);
        let is_in_allowance = self.allowance > 0 && !matches!(step, Step::PageRead);
        let is_guaranteed = is_write && self.guaranteed_steps > 0;
        let kinds = [
            (!is_in_allowance).then_some(step as usize),
            (!is_in_allowance && is_write && self.savepoint.is_some()).then_some(REVERSIBLE),
            (is_write && !is_guaranteed).then_some(SHARED_WORK),
        ];
        let is_allowed = kinds.into_iter().flatten().all(|kind| self.has_step(kind));
        if is_allowed {
            self.allowance -= u32::from(is_in_allowance);
            self.guaranteed_steps -= u32::from(is_guaranteed);
            kinds.into_iter().flatten().for_each(|kind| self.charge_step(kind));
        }
        is_allowed
    }

    fn has_step(&self, kind: usize) -> bool {
        let has_share = || self.reserve_shares.get(&self.owner).is_none_or(|share| share[kind] > 0);
        self.remaining_steps[kind] > 0 || (self.reserves[kind] > 0 && has_share())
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
