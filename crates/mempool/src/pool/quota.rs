//! Shares of one of the pool's two capacities: that for post-dated transactions, or that for the others.
//!
//! An account or origin may hold a fixed multiple of the space that is still *free*. A flood therefore
//! stops before the pool is full, however many senders take part, and a sender that holds less gets in.

use jonquil_types::{Address, Now, Transaction, ValidatorIndex};

use super::insertion::POST_DATING_MARGIN;
use super::{AdmissionError, Mempool};
use crate::containers::Slot;

/// One account holds at most the free space divided by this: 1/9 of an otherwise empty pool.
const ACCOUNT_DIVISOR: usize = 8;
/// One origin holds at most the free space times this: 8/9 of an otherwise empty pool.
const ORIGIN_MULTIPLIER: usize = 8;
/// Local clients leave `capacity / HEADROOM_DIVISOR` to transactions that peers have already acknowledged.
const HEADROOM_DIVISOR: usize = 10;
/// When gossip has filled the headroom, local clients still see the free space divided by this.
const LOCAL_RESERVE_DIVISOR: usize = 64;
/// Once less than the post-dated capacity divided by this is free, an origin holds at most the free space divided by this.
/// With `ORIGIN_MULTIPLIER` alone, seven origins would fill the default capacity to its last entry.
const ORIGIN_RESERVE_DIVISOR: usize = 32;

/// Counts weights. A transaction weighs its size, but at least `min_weight`, so that one sum enforces both
/// `max_bytes` and `max_count`.
pub struct Quota {
    min_weight: usize,
    capacity: usize,
    used_weight: usize,
    /// The part of `used_weight` of each origin.
    origin_weights: Vec<usize>,
}

/// The weights that bear on one admission.
pub struct Usage {
    pub transaction_weight: usize,
    pub account_weight: usize,
    pub origin: ValidatorIndex,
    pub is_local: bool,
}

impl Quota {
    pub fn new(max_count: usize, max_bytes: usize) -> Self {
        // The slots of both capacities together must fit in a `Slot`.
        let max_count = max_count.min(Slot::MAX as usize / 4);
        let min_weight = (max_bytes / max_count.max(1)).max(1);
        Self {
            min_weight,
            capacity: max_bytes.min(min_weight * max_count),
            used_weight: 0,
            origin_weights: Vec::new(),
        }
    }

    pub fn add_weight(&mut self, origin: ValidatorIndex, weight: usize) {
        self.origin_weights.resize(self.origin_weights.len().max(origin.to_usize() + 1), 0);
        self.origin_weights[origin.to_usize()] += weight;
        self.used_weight += weight;
    }

    pub fn subtract_weight(&mut self, origin: ValidatorIndex, weight: usize) {
        self.origin_weights[origin.to_usize()] -= weight;
        self.used_weight -= weight;
    }

    pub fn get_used_weight(&self) -> usize {
        self.used_weight
    }

    pub fn get_origin_weight(&self, origin: ValidatorIndex) -> usize {
        self.origin_weights.get(origin.to_usize()).copied().unwrap_or(0)
    }

    pub fn get_weight(&self, size: usize) -> usize {
        size.max(self.min_weight)
    }

    /// Whether `origin` is within its share after `count` more transactions that have `byte_count` bytes.
    pub fn has_space(&self, origin: ValidatorIndex, count: usize, byte_count: usize) -> bool {
        let weight = byte_count.max(count * self.min_weight);
        let origin_weight = self.get_origin_weight(origin) + weight;
        origin_weight / ORIGIN_MULTIPLIER < self.capacity.saturating_sub(self.used_weight + weight)
    }

    /// Returns the part of the free weight that local clients see.
    fn get_local_weight(&self) -> usize {
        let free_weight = self.capacity.saturating_sub(self.used_weight);
        free_weight.saturating_sub(self.capacity / HEADROOM_DIVISOR).max(free_weight / LOCAL_RESERVE_DIVISOR)
    }

    /// Whether the free space is reserved for origins that hold less than `origin`.
    pub fn is_reserved_for_others(&self, origin: ValidatorIndex) -> bool {
        let free_weight = self.capacity.saturating_sub(self.used_weight);
        free_weight < self.capacity / ORIGIN_RESERVE_DIVISOR
            && self.get_origin_weight(origin) > free_weight / ORIGIN_RESERVE_DIVISOR
    }

    pub fn check_usage(&self, usage: Usage) -> Result<(), AdmissionError> {
        let free_weight = self.capacity.saturating_sub(self.used_weight);
        let available_weight = if usage.is_local { self.get_local_weight() } else { free_weight };
        let origin_weight = self.get_origin_weight(usage.origin);
        if usage.transaction_weight > free_weight || origin_weight / ORIGIN_MULTIPLIER > available_weight {
            Err(AdmissionError::MempoolFull)
        } else if usage.account_weight > available_weight / ACCOUNT_DIVISOR {
            Err(AdmissionError::AccountLimit)
        } else {
            Ok(())
        }
    }
}

impl Mempool {
    /// Returns what `transaction` takes of the capacity for post-dated transactions, or `None` if it is current.
    pub fn get_post_dated_weight(&self, transaction: &Transaction, now: Now) -> Option<usize> {
        let lead = transaction.get_window().valid_from - now.wall.max(self.replay_set.get_committed_time());
        (lead > POST_DATING_MARGIN).then(|| self.post_dated_quota.get_weight(transaction.get_size()))
    }

    /// Whether `signer` has a post-dated transaction, matured or not.
    pub fn has_post_dated_signer(&self, signer: Address) -> bool {
        self.post_dated.get_count() > 0 && self.post_dated.get_signer_weight(signer) > 0
    }

    /// Returns the weight of the local clients' post-dated transactions, and how much they can add at least.
    pub fn get_local_post_dated_space(&self) -> (usize, usize) {
        let quota = &self.post_dated_quota;
        let used_weight = self.own_index.map_or(0, |origin| quota.get_origin_weight(origin));
        let max_weight = quota.get_local_weight().saturating_mul(ORIGIN_MULTIPLIER);
        (used_weight, max_weight.saturating_sub(used_weight) / (ORIGIN_MULTIPLIER + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MempoolConfig;

    #[test]
    fn one_node_admits_a_million_post_dated_transactions_by_default() {
        let (config, origin) = (MempoolConfig::default(), ValidatorIndex(0));
        let mut quota = Quota::new(config.max_post_dated_count, config.max_post_dated_bytes);
        let weight = quota.get_weight(250);
        for index in 0..1_000_000 {
            let usage = Usage {
                transaction_weight: weight,
                account_weight: index / 100 * weight,
                origin,
                is_local: true,
            };
            assert_eq!(quota.check_usage(usage), Ok(()), "transaction {index}");
            quota.add_weight(origin, weight);
        }
    }
}
