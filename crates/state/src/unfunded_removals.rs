//! The removals that executed while their payer could not pay the fee. The check of a draft reads those
//! that its pool had not committed at the selection.
//!
//! They are outside the root and the snapshots, and affect no result.

use hashbrown::HashMap;
use jonquil_types::{Address, Height, Timestamp};

/// A generation ends at this many records, and they outlast one more generation.
const MAX_GENERATION_COUNT: usize = 32_768;

/// Has the greatest `valid_from` of each signer, and the height of its latest committed removal.
#[derive(Clone, Default)]
pub(crate) struct UnfundedRemovals {
    /// The current generation is first.
    generations: [HashMap<Address, (Timestamp, Height)>; 2],
}

impl UnfundedRemovals {
    pub fn record_removal(&mut self, signer: Address, valid_from: Timestamp, height: Height) {
        if self.generations[0].len() >= MAX_GENERATION_COUNT {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        let latest = self.generations[0].entry(signer).or_default();
        *latest = (valid_from.max(latest.0), height);
    }

    pub fn add_removals(&mut self, other: &Self, height: Height) {
        for (signer, (valid_from, _)) in other.generations.iter().flatten() {
            self.record_removal(*signer, *valid_from, height);
        }
    }

    /// Returns the recorded height of `signer`, if one of its removals has at least this `valid_from`.
    pub fn find_later_removal(&self, signer: Address, valid_from: Timestamp) -> Option<Height> {
        let mut records = self.generations.iter().filter_map(|records| records.get(&signer));
        records.find(|(time, _)| *time >= valid_from).map(|(_, height)| *height)
    }
}
