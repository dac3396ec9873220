//! Finds the relays that alter batches. A copy that differs from the origin's own shows that the relay or
//! the origin lies. Among more origins than can be faulty, one is honest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jonquil_types::{MonotonicTime, ValidatorIndex};

/// The fault bound holds at one time, not over a validator's life.
const WINDOW_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Alterations {
    window_ends_at: MonotonicTime,
    /// By relay, in the current window.
    contradicting_origins: BTreeMap<ValidatorIndex, BTreeSet<ValidatorIndex>>,
}

impl Alterations {
    /// Returns whether this completes the proof against `relay`.
    pub fn record_difference(
        &mut self,
        relay: ValidatorIndex,
        origin: ValidatorIndex,
        validator_count: usize,
        now: MonotonicTime,
    ) -> bool {
        if now >= self.window_ends_at {
            *self = Self { window_ends_at: now + WINDOW_DURATION, ..Self::default() };
        }
        let origins = self.contradicting_origins.entry(relay).or_default();
        origins.insert(origin) && origins.len() == validator_count.div_ceil(3)
    }
}
