//! What the application says about a transaction: its priority, its cost, and the work and block space that follow.

use jonquil_types::limits::{MAX_BLOCK_BYTES, MAX_BLOCK_COST, MAX_BLOCK_TRANSACTIONS};
use jonquil_types::{Priority, Transaction};

/// The work of a signature check, the pool, the index and a short transaction's bytes.
const BASE_WORK: u64 = 4;

const BYTES_PER_WORK: usize = 256;

/// What a transaction takes of the two resources that limit admission.
#[derive(Clone, Copy, Debug)]
pub struct Charge {
    /// As in [`PayloadRules::compute_work`].
    pub work: u64,
    /// A block has `MAX_BLOCK_COST` of it.
    pub space: u64,
}

/// Returns the part of [`PayloadRules::compute_work`] that needs no decoding of the payload.
pub(crate) fn compute_base_work(transaction: &Transaction) -> u64 {
    BASE_WORK + (transaction.get_size() / BYTES_PER_WORK) as u64
}

/// Returns the largest fraction of a block's count, bytes and cost, times `MAX_BLOCK_COST`.
pub(crate) fn compute_block_space(size: usize, cost: u32) -> u64 {
    const BYTES_PER_SPACE: usize = MAX_BLOCK_BYTES / MAX_BLOCK_COST as usize;
    const _: () = assert!(MAX_BLOCK_TRANSACTIONS == MAX_BLOCK_COST as usize);
    u64::from(cost).max(size.div_ceil(BYTES_PER_SPACE) as u64)
}

/// The functions of the payload are not called for a transaction that has a profile, so they must agree with it.
#[derive(Clone, Copy)]
pub struct PayloadRules {
    pub(crate) classify: fn(&[u8]) -> Priority,
    pub(crate) cost_function: fn(&[u8]) -> u32,
    pub(crate) removal_function: fn(&[u8]) -> bool,
    pub(crate) post_dating_function: fn(&[u8]) -> bool,
    pub(crate) unpaid_function: fn(&[u8]) -> bool,
    pub(crate) uniform_cost: Option<u32>,
}

impl PayloadRules {
    pub(crate) fn new(classify: fn(&[u8]) -> Priority) -> Self {
        Self {
            classify,
            cost_function: |_| 1,
            removal_function: |_| false,
            post_dating_function: |_| true,
            unpaid_function: |_| false,
            uniform_cost: None,
        }
    }

    /// Whether `receipt` is that of a transaction that could not pay its fee.
    pub fn is_unpaid_receipt(&self, receipt: &[u8]) -> bool {
        (self.unpaid_function)(receipt)
    }

    /// Whether `transaction` only withdraws earlier ones, as a cancel does and a post-only order does not.
    pub fn is_removal(&self, transaction: &Transaction) -> bool {
        transaction
            .get_profile()
            .map_or_else(|| (self.removal_function)(transaction.get_payload()), |it| it.is_removal)
    }

    /// Returns what `transaction` counts toward [`MAX_BLOCK_COST`](jonquil_types::limits::MAX_BLOCK_COST).
    pub fn compute_cost(&self, transaction: &Transaction) -> u32 {
        let known_cost = self.uniform_cost.or(transaction.get_profile().map(|profile| profile.cost));
        known_cost.unwrap_or_else(|| (self.cost_function)(transaction.get_payload()))
    }

    /// Estimates the CPU time that `transaction` costs each validator, in the units of [`Self::compute_cost`].
    pub fn compute_work(&self, transaction: &Transaction) -> u64 {
        compute_base_work(transaction) + u64::from(self.compute_cost(transaction))
    }

    pub fn compute_charge(&self, transaction: &Transaction) -> Charge {
        let cost = self.compute_cost(transaction);
        let work = compute_base_work(transaction) + u64::from(cost);
        Charge { work, space: compute_block_space(transaction.get_size(), cost) }
    }

    pub fn classify_transaction(&self, transaction: &Transaction) -> Priority {
        transaction.get_profile().map_or_else(|| (self.classify)(transaction.get_payload()), |it| it.priority)
    }
}
