//! Keeps the [`BlockAccumulator`] in the map, so that the state root certifies it and snapshots carry it.
//!
//! The state at height `h` has the leaves of the heights below `h`: the result of a block depends on its state root,
//! so only its child can append it.

use jonquil_types::{Block, BlockAccumulator, Decision, Hash, Height, RulesVersion, Subtree, encode_value};

use crate::State;
use crate::entry_cache::{Access, EntryCache};

/// Holds the first height and the root. With a level appended, it holds the peak of that level. An application must
/// write no key with this prefix.
pub const ACCUMULATOR_KEY: &[u8] = b"\xffblocks";

fn build_peak_key(level: u8) -> Vec<u8> {
    [ACCUMULATOR_KEY, &[level]].concat()
}

impl State {
    pub(crate) fn iter_accumulator_entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.iter_from(ACCUMULATOR_KEY).take_while(|(key, _)| key.starts_with(ACCUMULATOR_KEY))
    }

    /// Before rules version 5 it is empty, and starts at the height of this state, which is the lowest that a later
    /// block can append.
    pub fn read_accumulator(&self) -> BlockAccumulator {
        const INVARIANT: &str = "only append_parent writes the keys with the prefix ACCUMULATOR_KEY";
        let mut entries = self.iter_accumulator_entries();
        let decode_height = |(_, value)| borsh::from_slice::<(Height, Hash)>(value).expect(INVARIANT).0;
        let first_height = entries.next().map_or(self.get_height(), decode_height);
        let mut accumulator = BlockAccumulator { first_height, peaks: Vec::new() };
        for (key, value) in Vec::from_iter(entries).into_iter().rev() {
            let subtree =
                Subtree { first_leaf: accumulator.get_leaf_count(), level: key[ACCUMULATOR_KEY.len()] };
            accumulator.peaks.push((subtree, borsh::from_slice(value).expect(INVARIANT)));
        }
        accumulator
    }
}

/// Appends the decision of the parent of `block`, from the first block of rules version 5 on.
pub(crate) fn append_parent(block: &Block, state: &State, cache: &mut EntryCache) {
    let mut accumulator = state.read_accumulator();
    if block.get_rules_version() < RulesVersion::V5 && accumulator.peaks.is_empty() {
        return;
    }
    let parent = Decision { block_id: block.get_header().parent_id, result_hash: state.result_hash };
    accumulator.append_decision(parent, |_, _| ());
    let (peak, hash) = accumulator.peaks[accumulator.peaks.len() - 1];
    let mut write_value = |key: &[u8], value: Option<&[u8]>| {
        let index = cache.load_entry(state, key, Access::Bytes);
        cache.replace_value(index, value);
    };
    (0..peak.level).for_each(|level| write_value(&build_peak_key(level), None));
    write_value(&build_peak_key(peak.level), Some(&hash.0));
    write_value(
        ACCUMULATOR_KEY,
        Some(&encode_value(&(accumulator.first_height, accumulator.compute_root()))),
    );
}
