//! The client sessions in the pool: what their entries wait for.

use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Height, MonotonicTime, NonceKey, Timestamp, Transaction, TransactionId, ValidatorIndex};

use super::Mempool;
use super::entry::Entry;
use crate::PREFETCH_COUNT;
use crate::containers::Slot;
use crate::replay::get_id_head;
use crate::store::get_full_prefix;

/// Since when a proposer with this pool could have included a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Availability {
    pub origin: ValidatorIndex,
    pub arrived_at: MonotonicTime,
    /// Up to this height it may have waited for its funds, or for a predecessor that has committed since.
    pub blocked_height: Height,
    /// It is a skip or an unpaid removal, so its successor decides its block.
    pub is_dependent: bool,
}

impl Mempool {
    /// Returns the first entry of `key` above `floor`. `None` also finds the holder of a version 1 nonce.
    pub(super) fn find_next_slot(&self, key: NonceKey, floor: Option<Timestamp>) -> Option<Slot> {
        self.nonce_index.find_next(key, floor)
    }

    pub(super) fn find_by_position(&self, key: NonceKey, valid_from: Timestamp) -> Option<Slot> {
        self.nonce_index.find_exact(key, valid_from)
    }

    /// Returns the entry at the position that `transaction` names as its predecessor.
    pub(super) fn find_predecessor(&self, transaction: &Transaction) -> Option<&Entry> {
        let slot = self.find_by_position(transaction.get_nonce_key(), transaction.get_after()?)?;
        Some(&self.queues.entries[slot])
    }

    /// Returns the next entry of the session of `transaction`, if that waits for it.
    pub(super) fn find_successor(&self, transaction: &Transaction) -> Option<&Entry> {
        let slot =
            self.find_next_slot(transaction.get_nonce_key(), Some(transaction.get_window().valid_from))?;
        Some(&self.queues.entries[slot]).filter(|entry| transaction.is_predecessor_of(&entry.transaction))
    }

    /// Returns the earliest block time at which this pool proposes `transaction`. A skip waits for its successor.
    pub fn find_earliest_inclusion(&self, transaction: &Transaction) -> Timestamp {
        let successor = transaction.is_skip().then(|| self.find_successor(transaction)).flatten();
        successor.map_or(transaction.get_window().valid_from, |entry| entry.valid_from)
    }

    /// Whether the committed floor at `time` has reached the `after` of `transaction`.
    pub(super) fn is_released(&self, transaction: &Transaction, time: Timestamp) -> bool {
        let after = transaction.get_after();
        after.is_none() || after <= self.replay_set.get_session_floor(transaction.get_nonce_key(), time)
    }

    /// Returns the block time from which `transaction` needs no predecessor, if that is after its `valid_from` and
    /// not after `time`. An earlier block may have been unable to include it.
    pub fn find_release_time(transaction: &Transaction, time: Timestamp) -> Option<Timestamp> {
        Some(transaction.get_after()? + MAX_VALIDITY_WINDOW)
            .filter(|released_at| transaction.get_window().valid_from < *released_at && *released_at <= time)
    }

    /// Whether the pending transaction `id` is post-dated, or is the skip of a post-dated one.
    pub fn is_post_dated(&self, id: &TransactionId) -> bool {
        self.find_by_id(id).is_some_and(|slot| self.queues.entries[slot].location.is_post_dated())
    }

    /// Covers the committed predecessors of the pending transaction `id`, and not the pending ones.
    pub fn get_availability(&self, id: &TransactionId) -> Option<Availability> {
        self.find_by_id(id).map(|slot| self.queues.entries[slot].get_availability())
    }

    /// Returns [`Self::get_availability`] for each of `ids`, and overlaps the cache misses. It compares 64 bits of each ID,
    /// so it reads no transaction, and no rule of validity may depend on it.
    pub fn list_availabilities(&self, ids: &[TransactionId]) -> Vec<Option<Availability>> {
        let (mut availabilities, entries) = (Vec::with_capacity(ids.len()), &self.queues.entries);
        let find_slots = |id| self.prefix_index.find_slots(get_full_prefix(id));
        for chunk in ids.chunks(PREFETCH_COUNT) {
            chunk.iter().for_each(|id| self.prefix_index.prefetch_key(get_full_prefix(id)));
            chunk.iter().filter_map(|id| find_slots(id).next()).for_each(|slot| entries.prefetch_value(slot));
            availabilities.extend(chunk.iter().map(|id| {
                let mut candidates = find_slots(id).map(|slot| &entries[slot]);
                candidates.find(|entry| entry.id_head == get_id_head(id)).map(Entry::get_availability)
            }));
        }
        availabilities
    }
}
