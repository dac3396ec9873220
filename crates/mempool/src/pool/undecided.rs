//! Withdraws the transactions of undecided blocks from an upcoming proposer's selectable ones, so that its selection does
//! not pass over them. Selection still skips whatever is left, so its validity does not depend on this.

use super::Mempool;
use super::commit::take_records;
use super::entry::{Entry, Location};
use crate::CheckedBlock;
use crate::PREFETCH_COUNT;
use crate::containers::Slot;

pub(super) struct UndecidedBlock {
    block: CheckedBlock,
    /// That of the pool when `block` was checked.
    arrival_count: u64,
    /// How many records of `block` have been looked up.
    visited_count: usize,
    /// The entries that moved to `Location::Included`. Some may have left the pool since.
    slots: Vec<Slot>,
}

impl Mempool {
    /// Notes a valid block that is likely to commit. It replaces an earlier one of its height.
    pub fn record_undecided(&mut self, block: &CheckedBlock) {
        self.forget_undecided(|other| other.height == block.height);
        self.undecided.push(UndecidedBlock {
            block: block.clone(),
            arrival_count: self.arrival_count,
            visited_count: 0,
            slots: Vec::new(),
        });
    }

    /// Shortens the next [`Self::select_transactions`] by work on `max_count` transactions, and on the others of their
    /// client sessions.
    pub fn prepare_selection(&mut self, mut max_count: usize) {
        let mut slots = Vec::new();
        for index in 0..self.undecided.len() {
            let UndecidedBlock { ref block, visited_count, .. } = self.undecided[index];
            if visited_count == block.records.as_slice().len() {
                continue;
            }
            let (all_records, time) = (block.records.clone(), block.time);
            let records = take_records(&all_records.as_slice()[visited_count..], &mut max_count);
            self.undecided[index].visited_count += records.len();
            for chunk in records.chunks(PREFETCH_COUNT) {
                chunk.iter().for_each(|record| self.nonce_index.prefetch_key(record.key));
                chunk.iter().for_each(|record| self.nonce_index.prefetch_session(record.key));
                for record in chunk {
                    let count = record.transaction_count as usize;
                    self.nonce_index.list_superseded(record.key, record.floor, count, &mut slots);
                }
            }
            for chunk in slots.chunks(PREFETCH_COUNT) {
                chunk.iter().for_each(|slot| self.queues.entries.prefetch_value(*slot));
                for &slot in chunk {
                    // An entry that the block only supersedes can expire before its commit.
                    if time < self.queues.entries[slot].expires_at && self.withdraw_slot(slot) {
                        self.undecided[index].slots.push(slot);
                    }
                }
            }
            slots.clear();
        }
        self.enqueue_backlog(max_count);
    }

    /// Whether the loss of an undecided block would make the entry at `slot` selectable again.
    pub(super) fn is_withdrawn(&self, slot: Slot) -> bool {
        self.undecided.iter().any(|item| item.slots.contains(&slot))
    }

    /// Moves a selectable entry to `Location::Included`, and returns whether it did.
    fn withdraw_slot(&mut self, slot: Slot) -> bool {
        let Entry { ref transaction, location, expires_at, .. } = self.queues.entries[slot];
        match location {
            Location::Deferred(position) => _ = self.deferred.take_slot(position),
            Location::Queue => {
                self.queues.dequeue_entry(slot, self.quota.get_weight(transaction.get_size()));
                self.expiry_index.remove_slot(expires_at, slot);
            }
            Location::PostDated | Location::Suspended | Location::Included | Location::Dependent { .. } => {
                return false;
            }
        }
        self.queues.entries[slot].location = Location::Included;
        true
    }

    /// Forgets the blocks up to the height of `committed`. The removal of its nonces handles its own entries.
    pub(super) fn forget_decided(&mut self, committed: &CheckedBlock) {
        let decided = self.undecided.extract_if(.., |item| item.block.id == committed.id).last();
        self.forget_undecided(|block| block.height <= committed.height);
        self.decided_arrival_count = decided.as_ref().map_or(self.arrival_count, |item| item.arrival_count);
    }

    /// Makes the transactions of the blocks for which `is_lost` holds selectable again.
    pub(super) fn forget_undecided(&mut self, is_lost: impl Fn(&CheckedBlock) -> bool) {
        let lost = self.undecided.extract_if(.., |item| is_lost(&item.block));
        let (mut slots, entries) = (Vec::from_iter(lost.flat_map(|item| item.slots)), &self.queues.entries);
        slots.retain(|slot| {
            entries.find_value(*slot).is_some_and(|entry| entry.location == Location::Included)
        });
        // In this order no entry has to search its account's queue.
        slots.sort_by_cached_key(|slot| entries[*slot].get_sort_key());
        slots.dedup();
        for slot in slots {
            self.index_expiry(slot);
            self.enqueue_slot(slot);
        }
    }
}
