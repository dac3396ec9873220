//! The removals that executed while their payer could not pay the fee. The fee checks read them.
//!
//! They are outside the root and the snapshots, and affect no result. A node that lacks one may only propose a
//! transaction that it would otherwise have dropped.

use hashbrown::HashMap;
use jonquil_types::{Address, Timestamp};

/// A generation ends at this many records, and they outlast one more generation.
const MAX_GENERATION_COUNT: usize = 32_768;

/// A signer and its payer.
pub type PayerKey = (Address, Address);

/// Has the greatest `valid_from` of each key.
#[derive(Clone, Default)]
pub(crate) struct UnfundedRemovals {
    /// The current generation is first.
    generations: [HashMap<PayerKey, Timestamp>; 2],
}

impl UnfundedRemovals {
    pub fn record_removal(&mut self, key: PayerKey, valid_from: Timestamp) {
        if self.generations[0].len() >= MAX_GENERATION_COUNT {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        let latest = self.generations[0].entry(key).or_default();
        *latest = valid_from.max(*latest);
    }

    pub fn add_removals(&mut self, other: &Self) {
        other
            .generations
            .iter()
            .flatten()
            .for_each(|(key, valid_from)| self.record_removal(*key, *valid_from));
    }

    pub fn has_later_removal(&self, key: PayerKey, valid_from: Timestamp) -> bool {
        self.generations.iter().any(|times| times.get(&key).is_some_and(|time| *time > valid_from))
    }
}
