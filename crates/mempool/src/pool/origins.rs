//! The extra age that recent misses have added to each origin's transactions.

use std::time::Duration;

use jonquil_types::{MonotonicTime, ValidatorIndex};

const EXTRA_AGE_STEP: Duration = Duration::from_millis(10);
/// Misses this close together come from one block and count once.
const MISS_INTERVAL: Duration = Duration::from_millis(100);
/// The extra age decays by 1 ms per second: slowly, because a validator proposes rarely.
const DECAY_RATIO: u32 = 1000;

#[derive(Clone, Copy, Default)]
pub struct Origin {
    /// When the extra age will have decayed to zero.
    penalty_ends_at: MonotonicTime,
    ignores_misses_until: MonotonicTime,
}

#[derive(Default)]
pub struct OriginTable(Vec<Origin>);

impl Origin {
    pub fn get_extra_age(&self, now: MonotonicTime) -> Duration {
        (self.penalty_ends_at - now) / DECAY_RATIO
    }

    pub fn record_miss(&mut self, max_extra_age: Duration, now: MonotonicTime) {
        if now >= self.ignores_misses_until {
            let extra_age = (self.get_extra_age(now) + EXTRA_AGE_STEP).min(max_extra_age);
            self.penalty_ends_at = now + extra_age.saturating_mul(DECAY_RATIO);
            self.ignores_misses_until = now + MISS_INTERVAL;
        }
    }
}

impl OriginTable {
    pub fn get_origin(&self, index: ValidatorIndex) -> Origin {
        self.0.get(index.to_usize()).copied().unwrap_or_default()
    }

    pub fn get_origin_mut(&mut self, index: ValidatorIndex) -> &mut Origin {
        if self.0.len() <= index.to_usize() {
            self.0.resize(index.to_usize() + 1, Origin::default());
        }
        &mut self.0[index.to_usize()]
    }
}
