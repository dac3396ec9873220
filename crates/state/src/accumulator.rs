//! Keeps the [`BlockAccumulator`] in the map, so that the state root certifies it and snapshots carry it.
//!
//! The state at height `h` has the leaves of the heights below `h`: the result of a block depends on its state root,
//! so only its child can append it.

use jonquil_types::{Block, BlockAccumulator, Decision, Hash, Height, RulesVersion, Subtree, encode_value};

use crate::State;
use crate::delta::Change;
use crate::entry_cache::Origin;
use crate::index::hash_key;
use crate::slot_view::SlotView;

/// Holds the first height and the root. With a level appended, it holds the peak of that level. An application must
/// read or write no key with this prefix, and its iterations skip them.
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
        decode_accumulator(self.iter_accumulator_entries(), self.get_height())
    }
}

/// `entries` are those of the accumulator in the state at `height`.
fn decode_accumulator<'a>(
    mut entries: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    height: Height,
) -> BlockAccumulator {
    const INVARIANT: &str = "only AccumulatorWrites changes the keys with the prefix ACCUMULATOR_KEY";
    let decode_height = |(_, value)| borsh::from_slice::<(Height, Hash)>(value).expect(INVARIANT).0;
    let first_height = entries.next().map_or(height, decode_height);
    let mut accumulator = BlockAccumulator { first_height, peaks: Vec::new() };
    for (key, value) in Vec::from_iter(entries).into_iter().rev() {
        let subtree = Subtree { first_leaf: accumulator.get_leaf_count(), level: key[ACCUMULATOR_KEY.len()] };
        accumulator.peaks.push((subtree, borsh::from_slice(value).expect(INVARIANT)));
    }
    accumulator
}

/// The key, the origin and the new value of each entry of the accumulator that a block changes.
#[derive(Default)]
pub(crate) struct AccumulatorWrites(Vec<(Vec<u8>, Origin, Option<Vec<u8>>)>);

impl AccumulatorWrites {
    /// Appends the decision of the parent of `block`, from the first block of rules version 5 on.
    pub fn new(block: &Block, parent: &SlotView) -> Self {
        let records = parent.iter_records(ACCUMULATOR_KEY);
        let records = Vec::from_iter(records.take_while(|(_, it)| it.key.starts_with(ACCUMULATOR_KEY)));
        let mut accumulator =
            decode_accumulator(records.iter().map(|(_, it)| (it.key, it.value)), parent.height);
        if block.get_rules_version() < RulesVersion::V5 && accumulator.peaks.is_empty() {
            return Self::default();
        }
        let decision = Decision { block_id: block.get_header().parent_id, result_hash: parent.result_hash };
        accumulator.append_decision(decision, |_, _| ());
        let (peak, hash) = accumulator.peaks[accumulator.peaks.len() - 1];
        let head = encode_value(&(accumulator.first_height, accumulator.compute_root()));
        let writes = (0..peak.level).map(|level| (build_peak_key(level), None)).chain([
            (build_peak_key(peak.level), Some(hash.0.to_vec())),
            (ACCUMULATOR_KEY.to_vec(), Some(head)),
        ]);
        let locate_write = |(key, value): (Vec<u8>, Option<Vec<u8>>)| {
            let slot = records.iter().find(|(_, record)| record.key == key).map(|(slot, _)| *slot);
            (slot.is_some() || value.is_some())
                .then(|| (key, slot.map_or(Origin::Absent, Origin::Slot), value))
        };
        Self(writes.filter_map(locate_write).collect())
    }

    pub fn iter_changes(&self) -> impl Iterator<Item = Change<'_>> + Clone {
        self.0.iter().map(|(key, origin, value)| Change {
            key,
            hash: hash_key(key),
            origin: *origin,
            value: value.as_deref(),
        })
    }
}
