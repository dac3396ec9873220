//! Takes the transactions of undecided blocks out of an upcoming proposer's queues, so that its selection does not
//! pass over them. Selection still skips whatever is left, so its validity does not depend on this.

use std::sync::Arc;

use jonquil_types::Block;

use super::Mempool;
use super::containers::Slot;
use super::queues::Location;

pub(super) struct UndecidedBlock {
    block: Arc<Block>,
    /// How many transactions of `block` have been looked up.
    visited_count: usize,
    /// The entries that moved to `Location::Included`. Some may have left the pool since.
    slots: Vec<Slot>,
}

impl Mempool {
    /// Notes a valid block that is likely to commit. It replaces an earlier one of its height.
    pub fn record_undecided(&mut self, block: Arc<Block>) {
        self.forget_undecided(|other| other.get_height() == block.get_height());
        self.undecided.push(UndecidedBlock { block, visited_count: 0, slots: Vec::new() });
    }

    /// Shortens the next [`Self::select_transactions`] by work on at most `max_count` transactions.
    pub fn prepare_selection(&mut self, mut max_count: usize) {
        for index in 0..self.undecided.len() {
            let UndecidedBlock { ref block, visited_count: start, .. } = self.undecided[index];
            let count = max_count.min(block.get_transactions().len() - start);
            if count > 0 {
                let block = block.clone();
                let transactions = &block.get_transactions()[start..start + count];
                self.visit_with_prefetched_holders(transactions, |mempool, transaction| {
                    if let Some(slot) =
                        mempool.find_by_id(&transaction.get_id()).or_else(|| mempool.find_holder(transaction))
                        && mempool.withdraw_slot(slot)
                    {
                        mempool.undecided[index].slots.push(slot);
                    }
                });
                self.undecided[index].visited_count += count;
                max_count -= count;
            }
        }
        self.enqueue_deferred(max_count);
    }

    /// Moves a selectable entry to `Location::Included`, and returns whether it did.
    fn withdraw_slot(&mut self, slot: Slot) -> bool {
        let transaction = self.get_slot_transaction(slot);
        match self.queues.entries[slot].location {
            Location::Deferred(position) => _ = self.deferred.take_slot(position),
            Location::Queue => {
                let (size, expires_at) = (transaction.get_size(), transaction.get_window().expires_at);
                self.queues.dequeue_entry(slot, self.quota.get_weight(size));
                self.expiry_index.remove_slot(expires_at, slot);
            }
            Location::PostDated | Location::Suspended | Location::Included => return false,
        }
        self.queues.entries[slot].location = Location::Included;
        true
    }

    /// Forgets the blocks up to the height of `committed`. The removal of its nonces handles its own entries.
    pub(super) fn forget_decided(&mut self, committed: &Block) {
        self.undecided.retain(|item| item.block.get_id() != committed.get_id());
        self.forget_undecided(|block| block.get_height() <= committed.get_height());
    }

    /// Makes the transactions of the blocks for which `is_lost` holds selectable again.
    pub(super) fn forget_undecided(&mut self, is_lost: impl Fn(&Block) -> bool) {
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
