//! Shares of the pool's capacity.
//!
//! An account or origin may hold a fixed multiple of the space that is still *free*. A flood therefore
//! stops before the pool is full, however many senders take part, and a sender that holds less gets in.

use super::{AdmissionError, MempoolConfig};

/// One account holds at most the free space divided by this: 1/9 of an otherwise empty pool.
const ACCOUNT_DIVISOR: usize = 8;
/// One origin holds at most the free space times this: 8/9 of an otherwise empty pool.
const ORIGIN_MULTIPLIER: usize = 8;
/// Local clients leave `capacity / HEADROOM_DIVISOR` to transactions that peers have already acknowledged.
const HEADROOM_DIVISOR: usize = 10;
/// When gossip has filled the headroom, local clients still see the free space divided by this.
const LOCAL_RESERVE_DIVISOR: usize = 64;

/// Counts weights. A transaction weighs its size, but at least `min_weight`, so that one sum enforces both
/// `max_bytes` and `max_transaction_count`.
pub struct Quota {
    min_weight: usize,
    capacity: usize,
    pub used_weight: usize,
}

/// The weights that bear on one admission.
pub struct Usage {
    pub transaction_weight: usize,
    pub account_weight: usize,
    pub origin_weight: usize,
    pub is_local: bool,
}

impl Quota {
    pub fn new(config: &MempoolConfig) -> Self {
        let max_count = config.max_transaction_count.min(u32::MAX as usize);
        let min_weight = (config.max_bytes / max_count.max(1)).max(1);
        Self { min_weight, capacity: config.max_bytes.min(min_weight * max_count), used_weight: 0 }
    }

    pub fn get_weight(&self, size: usize) -> usize {
        size.max(self.min_weight)
    }

    pub fn check_usage(&self, usage: Usage) -> Result<(), AdmissionError> {
        let free_weight = self.capacity - self.used_weight;
        let available_weight = if usage.is_local {
            free_weight
                .saturating_sub(self.capacity / HEADROOM_DIVISOR)
                .max(free_weight / LOCAL_RESERVE_DIVISOR)
        } else {
            free_weight
        };
        if usage.transaction_weight > free_weight
            || usage.origin_weight / ORIGIN_MULTIPLIER > available_weight
        {
            Err(AdmissionError::MempoolFull)
        } else if usage.account_weight > available_weight / ACCOUNT_DIVISOR {
            Err(AdmissionError::AccountLimit)
        } else {
            Ok(())
        }
    }
}
