//! The recent arrivals that have entered neither their accounts' queues nor the expiry index. Most transactions
//! commit before this validator's next selection, and long before they expire. See `journal/pool-cost.md`.

use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use jonquil_types::{MonotonicTime, Timestamp};

use super::containers::Slot;
use super::{Mempool, PREFETCH_COUNT};

/// An entry is enqueued after this many later ones, which bounds the work that is left to a selection.
const MAX_DEFERRED_COUNT: usize = 32_768;
/// An older entry is part of a backlog, in which commits must use up the turns of the accounts.
const MAX_DEFERRED_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct DeferredList {
    /// The slots are in order of arrival. `None` stands for an entry that has left the pool, and is never first.
    slots: VecDeque<Option<Slot>>,
    /// The position of the first of `slots`. Positions wrap around.
    first_position: u16,
    entry_count: usize,
    /// No entry expires earlier.
    min_expires_at: Timestamp,
}

const _: () = assert!(MAX_DEFERRED_COUNT <= u16::MAX as usize);

impl DeferredList {
    pub(super) fn get_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the position that [`Self::push_slot`] assigns next.
    pub(super) fn get_next_position(&self) -> u16 {
        self.first_position.wrapping_add(self.slots.len() as u16)
    }

    pub(super) fn may_have_expired(&self, time: Timestamp) -> bool {
        self.min_expires_at <= time
    }

    pub(super) fn push_slot(&mut self, slot: Slot, expires_at: Timestamp) {
        self.min_expires_at =
            if self.slots.is_empty() { expires_at } else { self.min_expires_at.min(expires_at) };
        self.slots.push_back(Some(slot));
        self.entry_count += 1;
    }

    pub(super) fn take_slot(&mut self, position: u16) -> Option<Slot> {
        let slot = self.slots.get_mut(position.wrapping_sub(self.first_position).into())?.take()?;
        self.entry_count -= 1;
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_position = self.first_position.wrapping_add(1);
        }
        Some(slot)
    }
}

impl Mempool {
    /// Enqueues the entries that are too old at `now`, and frees a position for the next arrival.
    pub(super) fn enqueue_overdue(&mut self, now: MonotonicTime) {
        while let Some(&Some(slot)) = self.deferred.slots.front()
            && (self.deferred.slots.len() >= MAX_DEFERRED_COUNT
                || self.queues.entries[slot].arrived_at + MAX_DEFERRED_AGE <= now)
        {
            self.deferred.take_slot(self.deferred.first_position);
            self.index_expiry(slot);
            self.enqueue_slot(slot);
        }
    }

    /// Moves at most `max_count` arrivals into their accounts' queues, oldest first. An upcoming proposer calls it
    /// to shorten [`Self::select_transactions`].
    pub fn enqueue_deferred(&mut self, max_count: usize) {
        let mut slots = Vec::new();
        for start in (0..max_count.min(self.deferred.get_count())).step_by(PREFETCH_COUNT) {
            let oldest = iter::from_fn(|| self.deferred.take_slot(self.deferred.first_position));
            slots.extend(oldest.take(PREFETCH_COUNT.min(max_count - start)));
            let (queues, entries) = (&self.queues, &self.queues.entries);
            let signers = slots.iter().map(|slot| entries[*slot].transaction.get_signer());
            slots.iter().for_each(|slot| entries.prefetch_value(*slot));
            slots.iter().for_each(|slot| entries[*slot].transaction.prefetch_header());
            signers.clone().for_each(|signer| queues.prefetch_account_index(signer));
            signers.for_each(|signer| queues.prefetch_account(signer));
            for slot in slots.drain(..) {
                self.index_expiry(slot);
                self.enqueue_slot(slot);
            }
        }
    }
}
