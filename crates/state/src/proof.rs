//! Range proofs. A proof authenticates a run of the key list that starts at or before the range and
//! ends after it, so it shows presence, absence and completeness alike.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Hash, hash_parts};

use crate::record::{Record, SENTINEL, Slot};
use crate::state::State;
use crate::tree::{LEAF_SLOTS, Layout};

/// The prover and the verifier both reduce a larger `limit` to this.
pub const MAX_RANGE_ENTRIES: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRange {
    pub start: Vec<u8>,
    /// Exclusive; `None` is unbounded.
    pub end: Option<Vec<u8>>,
}

/// The first entries of a range, with their proof. Only [`verify_range_proof`] reads them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeProof {
    layout: Layout,
    /// Holds the greatest key that is at most the start of the range.
    first_slot: Slot,
    /// The index and the records of each visited leaf, in ascending order.
    leaves: Vec<(u32, Vec<u8>)>,
    siblings: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedRange {
    /// The first entries of the range, as `(key, value)` in ascending order, with none left out.
    pub entries: Vec<(Vec<u8>, Vec<u8>)>,
    /// False if the range has more than `limit` entries.
    pub is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the range proof does not match the state root")]
    RootMismatch,
    #[error("the range proof does not cover the requested range and limit")]
    RangeMismatch,
}

impl KeyRange {
    /// Returns the range that contains only `key`.
    pub fn for_key(key: &[u8]) -> Self {
        Self { start: key.to_vec(), end: Some([key, &[0]].concat()) }
    }

    /// Returns the range of the keys that start with `prefix`.
    pub fn for_prefix(prefix: &[u8]) -> Self {
        let last_index = prefix.iter().rposition(|&byte| byte != u8::MAX);
        Self {
            start: prefix.to_vec(),
            end: last_index.map(|index| [&prefix[..index], &[prefix[index] + 1]].concat()),
        }
    }

    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.start.as_slice() <= key && self.end.as_deref().is_none_or(|end| key < end)
    }
}

/// Follows the key list from `first_slot` through the first `limit` entries of `range`, passes each
/// to `visit_entry`, and returns whether they are all. Returns `None` if `first_slot` is not the
/// floor of the range's start or a record is missing. The prover and the verifier share it.
pub(crate) fn traverse_range<'a>(
    range: &KeyRange,
    limit: usize,
    first_slot: Slot,
    mut get_record: impl FnMut(Slot) -> Option<Record<'a>>,
    mut visit_entry: impl FnMut(Record<'a>),
) -> Option<bool> {
    let start = range.start.as_slice();
    let mut record = get_record(first_slot)?;
    let is_free_slot = record.key.is_empty() && first_slot != SENTINEL;
    if is_free_slot || record.key > start {
        return None;
    }
    let mut remaining_count = limit.min(MAX_RANGE_ENTRIES);
    loop {
        if !record.key.is_empty() && range.contains_key(record.key) {
            let Some(count) = remaining_count.checked_sub(1) else { return Some(false) };
            remaining_count = count;
            visit_entry(record);
        }
        // No key lies between `key` and `key ++ [0]`, so a point read needs no successor.
        let is_last_possible_key =
            |end: &[u8]| end <= record.key || end.strip_prefix(record.key) == Some(&[0]);
        let is_finished = record.key >= start && range.end.as_deref().is_some_and(is_last_possible_key);
        if is_finished || record.next == SENTINEL {
            return Some(true);
        }
        let previous_key = record.key;
        record = get_record(record.next).filter(|next| next.key > start && next.key > previous_key)?;
    }
}

impl State {
    /// Proves the first `limit` entries of `range`, and whether it has more.
    pub fn prove_range(&self, range: &KeyRange, limit: usize) -> RangeProof {
        let first_slot = self.find_slot(&range.start).unwrap_or_else(|| self.find_predecessor(&range.start));
        let mut slots = Vec::new();
        let get_record = |slot| {
            slots.push(slot);
            Some(self.records.get_record(slot))
        };
        traverse_range(range, limit, first_slot, get_record, |_| ());
        let get_leaf = |index| self.records.get_encoded_run(self.layout.get_slots(index, LEAF_SLOTS));
        RangeProof::from_slots(self.layout, slots, get_leaf, |level, index| self.tree.get_node(level, index))
    }
}

impl RangeProof {
    /// `slots` are those that `traverse_range` has visited, in order.
    pub(crate) fn from_slots<'a>(
        layout: Layout,
        slots: Vec<Slot>,
        get_leaf: impl Fn(u32) -> &'a [u8],
        get_node: impl Fn(usize, u32) -> Hash,
    ) -> Self {
        let first_slot = slots[0];
        let mut leaf_indexes: Vec<_> = slots.into_iter().map(|slot| slot / LEAF_SLOTS).collect();
        leaf_indexes.sort_unstable();
        leaf_indexes.dedup();
        Self {
            layout,
            first_slot,
            leaves: leaf_indexes.iter().map(|&index| (index, get_leaf(index).to_vec())).collect(),
            siblings: layout.collect_siblings(0, &leaf_indexes, get_node),
        }
    }

    fn get_record(&self, slot: Slot) -> Option<Record<'_>> {
        let position = self.leaves.binary_search_by_key(&(slot / LEAF_SLOTS), |leaf| leaf.0).ok()?;
        let mut bytes = self.leaves[position].1.as_slice();
        std::iter::from_fn(|| Record::decode_next(&mut bytes)).nth((slot % LEAF_SLOTS) as usize)
    }
}

/// Returns the first `limit` entries of `range` in the state with `root`. `proof` is untrusted;
/// `range` and `limit` must be the caller's own request.
pub fn verify_range_proof(
    root: Hash,
    range: &KeyRange,
    limit: usize,
    proof: &RangeProof,
) -> Result<VerifiedRange, ProofError> {
    // The traversal visits at most one record before the entries and one after them.
    if proof.leaves.len() > limit.min(MAX_RANGE_ENTRIES) + 2 {
        return Err(ProofError::RangeMismatch);
    }
    let leaves = proof.leaves.iter().map(|(index, bytes)| (*index, hash_parts(&[bytes]))).collect();
    if !proof.layout.verify_nodes(root, 0, leaves, &proof.siblings) {
        return Err(ProofError::RootMismatch);
    }
    let mut entries = Vec::new();
    let push_entry = |record: Record| entries.push((record.key.to_vec(), record.value.to_vec()));
    let is_complete =
        traverse_range(range, limit, proof.first_slot, |slot| proof.get_record(slot), push_entry);
    Ok(VerifiedRange { is_complete: is_complete.ok_or(ProofError::RangeMismatch)?, entries })
}
