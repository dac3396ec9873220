//! The committed state. [`State::apply_overlay`] is the only operation that changes it.

use std::borrow::Borrow;
use std::fmt;

use jonquil_types::{BlockId, Certificate, Hash, Height};

use crate::delta::Delta;
use crate::execution::{CommittedOutput, Overlay, ParentMismatch};
use crate::index::{KeyIndex, hash_key};
use crate::pages::{RecordArray, iter_with_lookahead};
use crate::parallel::{run_both, set_work_size};
use crate::range_prover::ProverRegistry;
use crate::record::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Record, SENTINEL, Slot, is_within_limits};
use crate::slot_table::SlotTable;
use crate::snapshot::SnapshotRegistry;
use crate::tree::{Layout, Tree, hash_leaves};

/// An ordered, authenticated map from short byte strings to short byte strings, at one height.
#[derive(Clone)]
pub struct State {
    height: Height,
    /// `None` until the first `apply_overlay`: neither genesis entries nor snapshots name their block.
    block_id: Option<BlockId>,
    /// The hash of the result of that block; zero at height 0.
    pub(crate) result_hash: Hash,
    root: Hash,
    pub(crate) layout: Layout,
    pub(crate) records: RecordArray,
    pub(crate) index: KeyIndex,
    pub(crate) tree: Tree,
    pub(crate) snapshots: SnapshotRegistry,
    pub(crate) provers: ProverRegistry,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EntryError {
    #[error("the key of entry {index} is not greater than the key before it")]
    Unordered { index: usize },
    #[error(
        "entry {index} has a {key_bytes}-byte key and a {value_bytes}-byte value; \
         keys have 1 to {MAX_KEY_BYTES} bytes and values at most {MAX_VALUE_BYTES}"
    )]
    InvalidSize { index: usize, key_bytes: usize, value_bytes: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApplyError {
    #[error(transparent)]
    ParentMismatch(#[from] ParentMismatch),
    #[error("the certificate does not commit block {block_id} at height {height}")]
    BlockMismatch { height: Height, block_id: BlockId },
    #[error("execution of height {height} gave result hash {local}, but {certified} is certified")]
    ResultMismatch { height: Height, local: Hash, certified: Hash },
}

impl State {
    /// Builds the state of height 0 from entries with strictly ascending keys.
    pub fn from_entries(
        entries: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<Self, EntryError> {
        let mut records = RecordArray::default();
        let mut encoded = Vec::new();
        let mut push_record = |records: &mut RecordArray, key: &[u8], value: &[u8], is_last: bool| {
            let slot = records.get_slot_count();
            encoded.clear();
            Record { key, value, next: if is_last { SENTINEL } else { slot + 1 } }.encode_into(&mut encoded);
            records.push_encoded(&encoded);
        };
        let mut entries = entries.into_iter().enumerate().peekable();
        push_record(&mut records, &[], &[], entries.peek().is_none());
        while let Some((index, (key, value))) = entries.next() {
            let (key, value) = (key.as_ref(), value.as_ref());
            if !is_within_limits(key, value) {
                return Err(EntryError::InvalidSize {
                    index,
                    key_bytes: key.len(),
                    value_bytes: value.len(),
                });
            }
            if key <= records.get_record(records.get_slot_count() - 1).key {
                return Err(EntryError::Unordered { index });
            }
            push_record(&mut records, key, value, entries.peek().is_none());
        }
        let layout = Layout { slot_count: records.get_slot_count(), first_free_slot: SENTINEL };
        let tree = Tree::from_leaves(layout, hash_leaves(&records, 0));
        Ok(Self::from_records(Height(0), layout, records, tree).expect("the keys are ascending"))
    }

    /// Returns `None` unless every slot is either in the key list or in the free list.
    pub(crate) fn from_records(
        height: Height,
        layout: Layout,
        records: RecordArray,
        tree: Tree,
    ) -> Option<Self> {
        let index = KeyIndex::from_records(&records)?;
        let is_free =
            |slot| slot != SENTINEL && slot < layout.slot_count && records.get_record(slot).key.is_empty();
        let mut free_slot = layout.first_free_slot;
        for _ in index.get_entry_count() + 1..layout.slot_count as usize {
            free_slot = is_free(free_slot).then(|| records.get_record(free_slot).next)?;
        }
        if free_slot != SENTINEL || !records.get_record(SENTINEL).key.is_empty() {
            return None;
        }
        let (root, snapshots) = (tree.compute_root(layout), SnapshotRegistry::default());
        Some(Self {
            height,
            block_id: None,
            result_hash: Hash::default(),
            root,
            layout,
            records,
            index,
            tree,
            snapshots,
            provers: ProverRegistry::default(),
        })
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    pub fn get_root(&self) -> Hash {
        self.root
    }

    pub fn get_result_hash(&self) -> Hash {
        self.result_hash
    }

    /// Counts only the entries of the application.
    pub fn get_entry_count(&self) -> usize {
        self.index.get_entry_count() - self.iter_accumulator_entries().count()
    }

    pub fn get_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.find_slot(key).map(|slot| self.records.get_record(slot).value)
    }

    /// Returns [`Self::get_value`] for each of a few dozen `keys`, and overlaps their cache misses.
    pub fn list_values(&self, keys: &[impl AsRef<[u8]>]) -> Vec<Option<&[u8]>> {
        let Self { index, records, .. } = self;
        let hashes = Vec::from_iter(
            keys.iter().map(|key| hash_key(key.as_ref())).inspect(|hash| index.prefetch_bucket(*hash)),
        );
        records.prefetch_records(hashes.iter().filter_map(|hash| index.find_candidate(*hash)));
        let slots = keys.iter().zip(hashes).map(|(key, hash)| index.find_slot(records, key.as_ref(), hash));
        slots.map(|slot| Some(records.get_record(slot?).value)).collect()
    }

    /// Returns the entries whose keys are at least `start`, in ascending order.
    pub fn iter_from<'a>(&'a self, start: &[u8]) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
        let follow_link =
            |record: &Record| (record.next != SENTINEL).then(|| self.records.get_record(record.next));
        let predecessor = self.records.get_record(self.find_predecessor(start));
        std::iter::successors(follow_link(&predecessor), follow_link).map(|record| (record.key, record.value))
    }

    pub(crate) fn find_slot(&self, key: &[u8]) -> Option<Slot> {
        self.index.find_slot(&self.records, key, hash_key(key))
    }

    pub(crate) fn find_predecessor(&self, key: &[u8]) -> Slot {
        self.index.find_predecessor(&self.records, key)
    }

    /// Checks that a block at `height` with `parent_id` is a child of this state's block.
    pub(crate) fn check_parent(&self, height: Height, parent_id: BlockId) -> Result<(), ParentMismatch> {
        if height == self.height + 1 && self.block_id.is_none_or(|block_id| block_id == parent_id) {
            Ok(())
        } else {
            Err(ParentMismatch { height, parent_id, state_height: self.height })
        }
    }

    /// Commits `overlay` if it was executed on this state and `certificate` names its block and its
    /// result. The caller has verified the signatures. An error leaves the state unchanged.
    pub fn apply_overlay(
        &mut self,
        overlay: impl Borrow<Overlay>,
        certificate: &Certificate,
    ) -> Result<CommittedOutput, ApplyError> {
        let overlay @ &Overlay { height, parent_id, parent_root, decision, .. } = overlay.borrow();
        self.check_parent(height, parent_id)?;
        if parent_root != self.root {
            return Err(ParentMismatch { height, parent_id, state_height: self.height }.into());
        }
        let certified = certificate
            .get_decision()
            .filter(|certified| certificate.vote.height == height && certified.block_id == decision.block_id)
            .ok_or(ApplyError::BlockMismatch { height, block_id: decision.block_id })?
            .result_hash;
        if certified != decision.result_hash {
            return Err(ApplyError::ResultMismatch { height, local: decision.result_hash, certified });
        }
        self.write_delta(&overlay.delta);
        (self.height, self.block_id, self.result_hash) = (height, Some(decision.block_id), certified);
        Ok(overlay.committed_output.clone())
    }

    fn write_delta(&mut self, delta: &Delta) {
        self.provers.save_nodes(delta, &self.records, &self.tree);
        let Self { records, index: KeyIndex { tables, samples, previous_slots }, tree, snapshots, .. } = self;
        let write_records = || {
            run_both(
                || samples.remove_keys(records, &delta.deleted_keys),
                || snapshots.save_records(records, &delta.leaf_batches),
            );
            records.write_leaves(&delta.leaf_batches, delta.layout);
            samples.insert_keys(records, &delta.inserted_keys);
        };
        let write_index = || {
            tables.update_keys(&delta.deleted_keys, SlotTable::remove_slot);
            tables.update_keys(&delta.inserted_keys, SlotTable::insert_slot);
            for (link, later_link) in iter_with_lookahead(&delta.links) {
                previous_slots.prefetch_element(later_link.next);
                *previous_slots.get_element_mut(link.next) = link.previous;
            }
        };
        set_work_size(delta.leaf_batches.iter().map(|batch| batch.changed_slots.len()).sum());
        run_both(write_records, || run_both(write_index, || tree.write_families(&delta.families)));
        (self.layout, self.root) = (delta.layout, delta.root);
    }
}

impl fmt::Debug for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("State")
            .field("height", &self.height)
            .field("root", &self.root)
            .finish_non_exhaustive()
    }
}
