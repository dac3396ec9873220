//! Bounds the work of a block that its size does not bound: the open orders that its operations reach.
//!
//! Each kind of work has its own limit, so that work which costs its sender nothing cannot stop a sweep.
//! Each limit has a reserve, of which an account gets only a share, so that no account can stop the others.

use std::collections::BTreeMap;

use jonquil_types::{Address, PublicKey};

/// Resting orders that the takers of one block can fill, or cancel as self-trades. It admits a sweep of
/// 50,000, which takes a 2-core validator most of the 400 ms between commits; see `journal/batches-and-events.md`.
pub const MAX_BLOCK_MATCHES: u32 = 51_200;
/// Orders that the cancel-all operations of one block can cancel.
pub const MAX_BLOCK_CANCELS: u32 = 16_384;
/// Orders of other markets that the cancel-all operations of one block can skip.
pub const MAX_BLOCK_SKIPS: u32 = 131_072;
/// Matches and cancels of one all-or-nothing batch, plus those of the block's aborted batches before it.
pub const MAX_BLOCK_REVERSIBLE_STEPS: u32 = 8192;
/// Steps that each transaction can take, plus one per batch item, before it counts toward the limits.
pub const TRANSACTION_STEP_ALLOWANCE: u32 = 16;
/// The reserve of a limit is that limit divided by this.
pub const RESERVE_DIVISOR: u32 = 4;
/// Accounts that it takes to use up a reserve.
pub const RESERVE_SHARE_COUNT: u32 = 32;

/// Indexed by [`Step`], followed by the reversible steps.
type StepCounts = [u32; 4];

const REVERSIBLE: usize = 3;
const LIMITS: StepCounts =
    [MAX_BLOCK_MATCHES, MAX_BLOCK_CANCELS, MAX_BLOCK_SKIPS, MAX_BLOCK_REVERSIBLE_STEPS];

#[derive(Clone, Copy)]
pub(crate) enum Step {
    Match,
    Cancel,
    Skip,
}

pub(crate) struct WorkBudget {
    remaining_steps: StepCounts,
    /// `remaining_steps` at the start of the current transaction, if it is an all-or-nothing batch.
    savepoint: Option<StepCounts>,
    /// Never refunded.
    reserves: StepCounts,
    /// What remains to the accounts that have drawn on a reserve.
    reserve_shares: BTreeMap<Address, StepCounts>,
    /// The account of the current transaction.
    owner: Address,
    /// What remains to the current transaction.
    allowance: u32,
}

/// Returns the steps that one account can take in a block after `limit` is reached.
pub const fn compute_reserve_share(limit: u32) -> u32 {
    limit / RESERVE_DIVISOR / RESERVE_SHARE_COUNT
}

impl WorkBudget {
    pub fn new() -> Self {
        Self {
            remaining_steps: LIMITS,
            savepoint: None,
            reserves: LIMITS.map(|limit| limit / RESERVE_DIVISOR),
            reserve_shares: BTreeMap::new(),
            owner: PublicKey([0; 32]),
            allowance: 0,
        }
    }

    pub fn begin_transaction(&mut self, owner: Address) {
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
        if self.allowance > 0 {
            self.allowance -= 1;
            return true;
        }
        let is_reversible = self.savepoint.is_some() && !matches!(step, Step::Skip);
        let kinds = &[step as usize, REVERSIBLE][..1 + usize::from(is_reversible)];
        let is_allowed = kinds.iter().all(|&kind| self.has_step(kind));
        if is_allowed {
            kinds.iter().for_each(|&kind| self.charge_step(kind));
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
            self.reserve_shares.entry(self.owner).or_insert(LIMITS.map(compute_reserve_share))[kind] -= 1;
        }
    }
}
