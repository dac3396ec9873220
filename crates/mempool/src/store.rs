//! Finds transactions by short ID, for the reconstruction of blocks.
//!
//! The store has the pool's transactions, those that have lost their nonce to one of them, and gossip whose signatures
//! are not verified yet. A miss costs only a repair, so it may trail the pool. Only its claim that a signature is
//! verified affects a vote, and only a [`VerifiedTransaction`] with the same full ID can cause that claim.

use std::ops::Deref;

use jonquil_types::{Transaction, TransactionId, VerifiedTransaction};

use crate::PREFETCH_COUNT;
use crate::containers::{Arena, Slot, SlotIndex};
use crate::single_writer::{Reader, Writer};

/// Limit on the verified candidates of one prefix that a lookup reports, and on the unverified ones that are stored.
pub const MAX_PREFIX_CANDIDATES: usize = 8;
/// Changes that one hold of the lock applies, which takes about 10 µs.
const MAX_PENDING_CHANGES: usize = 256;

struct Item {
    transaction: Transaction,
    prefix: u32,
    /// The pool and its store of conflicts can each have the transaction.
    verified_count: u8,
    is_unverified_gossip: bool,
}

enum Change {
    HoldUnverified(Transaction),
    ReleaseUnverified(TransactionId),
    InsertVerified(VerifiedTransaction),
    RemoveVerified(VerifiedTransaction),
}

pub struct StoreIndex {
    prefix_bits: u32,
    slots: SlotIndex,
    items: Arena<Item>,
    unverified_count: usize,
}

/// The handle through which any thread reads the store.
#[derive(Clone)]
pub struct TransactionStore(Reader<StoreIndex>);

/// Readers see a change at the latest after [`Self::publish_changes`].
pub struct StoreWriter {
    index: Writer<StoreIndex>,
    changes: Vec<(u32, Change)>,
}

impl TransactionStore {
    /// Blocks the writer until the result is dropped. One thread must not hold two results.
    pub fn lock_index(&self) -> impl Deref<Target = StoreIndex> {
        self.0.lock_value()
    }

    pub fn get_prefix_bits(&self) -> u32 {
        self.lock_index().prefix_bits
    }
}

impl StoreIndex {
    fn mask_prefix(&self, prefix: u32) -> u32 {
        prefix & ((1_u64 << self.prefix_bits) - 1) as u32
    }

    fn get_prefix(&self, id: &TransactionId) -> u32 {
        self.mask_prefix(get_full_prefix(id))
    }

    fn iter_items(&self, prefix: u32) -> impl Iterator<Item = (Slot, &Item)> {
        let items = self.slots.find_slots(prefix).map(|slot| (slot, &self.items[slot]));
        items.filter(move |(_, item)| item.prefix == prefix)
    }

    fn find_slot(&self, id: &TransactionId) -> Option<Slot> {
        self.iter_items(self.get_prefix(id)).find(|(_, item)| item.transaction.get_id() == *id).map(|it| it.0)
    }

    /// Returns the transaction `id`, and whether its signature is verified.
    pub fn find_transaction(&self, id: &TransactionId) -> Option<(&Transaction, bool)> {
        let item = &self.items[self.find_slot(id)?];
        Some((&item.transaction, item.verified_count > 0))
    }

    pub fn is_verified(&self, id: &TransactionId) -> bool {
        self.find_transaction(id).is_some_and(|(_, is_verified)| is_verified)
    }

    pub fn get_transaction_count(&self) -> usize {
        self.items.get_count()
    }

    pub fn get_unverified_count(&self) -> usize {
        self.unverified_count
    }

    /// Calls `visit(position, candidate)` for up to [`MAX_PREFIX_CANDIDATES`] verified transactions whose ID agrees with
    /// `prefixes[position]` on the low `prefix_bits` bits. The prefix of an ID is `u32::from_le_bytes(id[..4])`.
    pub fn visit_candidates(&self, prefixes: &[u32], mut visit: impl FnMut(usize, &Transaction)) {
        let mut candidates = Vec::with_capacity(PREFETCH_COUNT);
        for (chunk, start) in prefixes.chunks(PREFETCH_COUNT).zip((0..).step_by(PREFETCH_COUNT)) {
            let prefixes = chunk.iter().map(|prefix| self.mask_prefix(*prefix));
            self.prefetch_items(prefixes.clone());
            for (prefix, position) in prefixes.zip(start..) {
                let verified = self.iter_items(prefix).filter(|(_, item)| item.verified_count > 0);
                candidates.extend(
                    verified.take(MAX_PREFIX_CANDIDATES).map(|(_, item)| (position, &item.transaction)),
                );
            }
            candidates.iter().for_each(|(_, candidate)| candidate.prefetch_envelope());
            candidates.drain(..).for_each(|(position, candidate)| visit(position, candidate));
        }
    }

    /// Returns the unverified transactions whose ID agrees with `prefix` as in [`Self::visit_candidates`].
    pub fn iter_unverified_candidates(&self, prefix: u32) -> impl Iterator<Item = &Transaction> {
        let items = self.iter_items(self.mask_prefix(prefix));
        items.filter(|(_, item)| item.verified_count == 0).map(|(_, item)| &item.transaction)
    }

    fn prefetch_items(&self, prefixes: impl Iterator<Item = u32> + Clone) {
        prefixes.clone().for_each(|prefix| self.slots.prefetch_key(prefix));
        let first_slots = prefixes.filter_map(|prefix| self.slots.find_slots(prefix).next());
        first_slots.for_each(|slot| self.items.prefetch_value(slot));
    }

    fn insert_item(&mut self, prefix: u32, transaction: Transaction) -> Slot {
        let slot = self.items.insert_value(Item {
            transaction,
            prefix,
            verified_count: 0,
            is_unverified_gossip: false,
        });
        self.slots.insert_slot(prefix, slot);
        slot
    }

    /// Removes the item at `slot` if nothing has it afterwards.
    fn update_item(&mut self, slot: Slot, update: impl FnOnce(&mut Item)) {
        let item = &mut self.items[slot];
        self.unverified_count -= usize::from(item.is_unverified_gossip);
        update(item);
        self.unverified_count += usize::from(item.is_unverified_gossip);
        if item.verified_count == 0 && !item.is_unverified_gossip {
            self.slots.remove_slot(item.prefix, slot);
            self.items.remove_value(slot);
        }
    }

    fn apply_change(&mut self, prefix: u32, change: Change) {
        match change {
            Change::HoldUnverified(transaction) => {
                if self.iter_unverified_candidates(prefix).nth(MAX_PREFIX_CANDIDATES - 1).is_none() {
                    let slot = self
                        .find_slot(&transaction.get_id())
                        .unwrap_or_else(|| self.insert_item(prefix, transaction));
                    self.update_item(slot, |item| item.is_unverified_gossip = true);
                }
            }
            Change::ReleaseUnverified(id) => {
                if let Some(slot) = self.find_slot(&id) {
                    self.update_item(slot, |item| item.is_unverified_gossip = false);
                }
            }
            Change::InsertVerified(transaction) => {
                let slot = self.find_slot(&transaction.get_id());
                let slot = slot.unwrap_or_else(|| self.insert_item(prefix, transaction.into_inner()));
                self.update_item(slot, |item| {
                    (item.verified_count, item.is_unverified_gossip) = (item.verified_count + 1, false)
                });
            }
            Change::RemoveVerified(transaction) => {
                let slot = self.find_slot(&transaction.get_id()).expect("a removal follows its insertion");
                self.update_item(slot, |item| item.verified_count -= 1);
            }
        }
    }
}

pub(crate) fn get_full_prefix(id: &TransactionId) -> u32 {
    u32::from_le_bytes(id.0.as_chunks().0[0])
}

impl StoreWriter {
    /// `prefix_bits` is the width of the index, and counts as at most 32. `seed` keys its hasher.
    pub fn new(prefix_bits: u32, seed: u64) -> Self {
        let (prefix_bits, slots) = (prefix_bits.min(u32::BITS), SlotIndex::new(seed));
        let index = StoreIndex { prefix_bits, slots, items: Arena::new(), unverified_count: 0 };
        Self { index: Writer::new(index), changes: Vec::new() }
    }

    pub fn create_reader(&self) -> TransactionStore {
        TransactionStore(self.index.create_reader())
    }

    /// Returns what the readers see.
    pub fn get_index(&self) -> &StoreIndex {
        &self.index
    }

    /// Stores `transaction` until its release or verification, unless its prefix has too many candidates. The caller
    /// bounds the bytes.
    pub fn hold_unverified(&mut self, transaction: &Transaction) {
        self.push_change(&transaction.get_id(), Change::HoldUnverified(transaction.clone()));
    }

    pub fn release_unverified(&mut self, id: &TransactionId) {
        self.push_change(id, Change::ReleaseUnverified(*id));
    }

    /// Stores `transaction` until a [`Self::remove_verified`] for each such call. It also releases the unverified copy.
    pub(crate) fn insert_verified(&mut self, transaction: &VerifiedTransaction) {
        self.push_change(&transaction.get_id(), Change::InsertVerified(transaction.clone()));
    }

    pub(crate) fn remove_verified(&mut self, transaction: VerifiedTransaction) {
        self.push_change(&transaction.get_id(), Change::RemoveVerified(transaction));
    }

    fn push_change(&mut self, id: &TransactionId, change: Change) {
        let prefix = self.index.get_prefix(id);
        self.index.slots.prefetch_key(prefix);
        self.changes.push((prefix, change));
        if self.changes.len() >= MAX_PENDING_CHANGES {
            self.publish_changes();
        }
    }

    pub fn publish_changes(&mut self) {
        if self.changes.is_empty() {
            return;
        }
        self.index.prefetch_items(self.changes.iter().map(|(prefix, _)| *prefix));
        self.index.update_value(|index| {
            self.changes.drain(..).for_each(|(prefix, change)| index.apply_change(prefix, change))
        });
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::sign_transaction;
    use jonquil_types::{ChainId, Timestamp, verify_transactions};

    use super::*;

    #[test]
    fn only_the_verified_one_of_two_transactions_with_one_prefix_counts_as_verified() {
        let [valid, forged] =
            [0, 1].map(|byte| sign_transaction(ChainId([byte; 32]), 0, 0, Timestamp(0), b""));
        let verified = verify_transactions(ChainId([0; 32]), vec![valid.clone()]).remove(0).unwrap();
        let mut writer = StoreWriter::new(0, 0);
        let store = writer.create_reader();
        let read_states = |writer: &mut StoreWriter| {
            writer.publish_changes();
            [&valid, &forged].map(|item| store.lock_index().find_transaction(&item.get_id()).map(|it| it.1))
        };
        [&valid, &forged].into_iter().for_each(|item| writer.hold_unverified(item));
        assert_eq!(read_states(&mut writer), [Some(false); 2]);
        (0..2).for_each(|_| writer.insert_verified(&verified));
        writer.remove_verified(verified.clone());
        assert_eq!(read_states(&mut writer), [Some(true), Some(false)]);
        writer.remove_verified(verified);
        writer.release_unverified(&forged.get_id());
        assert_eq!(read_states(&mut writer), [None; 2]);
        assert_eq!(writer.get_index().get_unverified_count(), 0);
    }
}
