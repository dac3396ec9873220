//! Ranks transactions under overload by their priority and by their account's recent use of this node.

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use foldhash::quality::SeedableRandomState;
use jonquil_types::{Address, Priority};

/// Accounts that share a counter are ranked by their sum. The hash is keyed, so nobody can choose to.
const COUNTER_COUNT: usize = 1 << 17;
const HALF_LIFE: Duration = Duration::from_millis(500);
/// A rank is the base-2 logarithm of the use. A `High` transaction thus precedes the `Normal` one of an idle
/// account until its own account sends about 85 per second, and a flood of `High` ones starves nobody.
const NORMAL_RANK_OFFSET: f64 = 6.0;
/// Above every rank.
const RANK_LIMIT: f64 = NORMAL_RANK_OFFSET + u16::BITS as f64 + 1.0;

pub struct AccountUsage {
    counters: Vec<u16>,
    hasher: SeedableRandomState,
    halved_at: Instant,
}

impl AccountUsage {
    pub fn new(hasher: SeedableRandomState, now: Instant) -> Self {
        Self { counters: vec![0; COUNTER_COUNT], hasher, halved_at: now }
    }

    fn get_counter_index(&self, account: Address) -> usize {
        self.hasher.hash_one(account) as usize % COUNTER_COUNT
    }

    pub fn decay_counters(&mut self, now: Instant) {
        let halving_count = (now - self.halved_at).div_duration_f64(HALF_LIFE) as u32;
        if halving_count > 0 {
            self.halved_at = now;
            self.counters.iter_mut().for_each(|count| *count = count.unbounded_shr(halving_count));
        }
    }

    /// Call it only for a new transaction with a valid signature: nobody may use up another's share.
    pub fn record_transaction(&mut self, account: Address) {
        let index = self.get_counter_index(account);
        self.counters[index] = self.counters[index].saturating_add(1);
    }

    /// Returns a number from 0, which is admitted first, to below 1.
    pub fn compute_rank(&self, account: Address, priority: Priority) -> f64 {
        let offset = if priority == Priority::High { 0.0 } else { NORMAL_RANK_OFFSET };
        (offset + (1.0 + f64::from(self.counters[self.get_counter_index(account)])).log2()) / RANK_LIMIT
    }
}
