//! The client sessions in the pool: what their entries wait for, and how long they may wait.
//!
//! Only the first entry of a session is examined. It either commits or leaves the pool, so each gap reaches the front,
//! and no change of a session visits its backlog.

use std::collections::BTreeSet;
use std::iter;
use std::time::Duration;

use foldhash::quality::FixedState;
use hashbrown::HashMap;
use jonquil_types::{Height, MonotonicTime, NonceKey, Timestamp, Transaction, TransactionId, ValidatorIndex};

use super::containers::Slot;
use super::entry::{Entry, Location, get_id_head};
use super::{Mempool, PREFETCH_COUNT};

/// An entry leaves the pool once it has been valid, and its session blocked, for this much block time.
pub(super) const GAP_TIMEOUT: Duration = Duration::from_secs(2);

/// Since when a proposer with this pool could have included a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Availability {
    pub origin: ValidatorIndex,
    pub arrived_at: MonotonicTime,
    /// Up to this height it may have waited for a predecessor that has committed since.
    pub blocked_height: Height,
}

#[derive(Clone, Copy)]
pub(super) struct GapTimer {
    blocked_since: Timestamp,
    deadline: Timestamp,
}

/// Has a timer for each session whose first entry is blocked.
pub(super) struct GapTimers {
    timers: HashMap<NonceKey, GapTimer, FixedState>,
    deadlines: BTreeSet<(Timestamp, NonceKey)>,
}

impl GapTimers {
    pub fn new(seed: u64) -> Self {
        Self { timers: HashMap::with_hasher(FixedState::with_seed(seed)), deadlines: BTreeSet::new() }
    }

    /// `valid_from` is that of the first entry. A running timer keeps its start.
    fn set_timer(&mut self, key: NonceKey, valid_from: Timestamp, time: Timestamp) {
        let blocked_since = self.take_timer(key).map_or(time, |timer| timer.blocked_since);
        let deadline = blocked_since.max(valid_from) + GAP_TIMEOUT;
        self.timers.insert(key, GapTimer { blocked_since, deadline });
        self.deadlines.insert((deadline, key));
    }

    pub fn take_timer(&mut self, key: NonceKey) -> Option<GapTimer> {
        if self.timers.is_empty() {
            return None;
        }
        self.timers.remove(&key).inspect(|timer| _ = self.deadlines.remove(&(timer.deadline, key)))
    }

    pub fn find_due_session(&self, time: Timestamp) -> Option<NonceKey> {
        self.deadlines.first().filter(|(deadline, _)| *deadline <= time).map(|(_, key)| *key)
    }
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

    /// Returns the next entry of the session of `skip`, if that waits for it.
    pub(super) fn find_skip_successor(&self, skip: &Transaction) -> Option<&Entry> {
        let slot = self.find_next_slot(skip.get_nonce_key(), Some(skip.get_window().valid_from))?;
        Some(&self.queues.entries[slot]).filter(|entry| skip.is_skip_for(&entry.transaction))
    }

    /// Returns the earliest block time at which this pool proposes `transaction`. A skip waits for its successor.
    pub fn find_earliest_inclusion(&self, transaction: &Transaction) -> Timestamp {
        let successor = transaction.is_skip().then(|| self.find_skip_successor(transaction)).flatten();
        successor.map_or(transaction.get_window().valid_from, |entry| entry.valid_from)
    }

    /// Whether the committed floor at `time` has reached the `after` of `transaction`.
    pub(super) fn is_released(&self, transaction: &Transaction, time: Timestamp) -> bool {
        let after = transaction.get_after();
        after.is_none() || after <= self.replay_set.get_session_floor(transaction.get_nonce_key(), time)
    }

    /// Whether no block would get `first` from this pool, although no entry of its session precedes it.
    fn is_first_blocked(&self, first: &Transaction) -> bool {
        !self.is_released(first, self.replay_set.get_committed_time())
            || first.is_skip() && self.find_skip_successor(first).is_none()
    }

    /// Call it after each change of the floor of the session `key`, of its first entry, or of the second behind a skip.
    pub(super) fn update_session(&mut self, key: NonceKey, time: Timestamp) {
        match self.find_next_slot(key, None) {
            Some(slot) => self.update_first_entry(slot, time),
            None => _ = self.gap_timers.take_timer(key),
        }
    }

    /// [`Self::update_session`] for the session whose first entry is at `slot`.
    pub(super) fn update_first_entry(&mut self, slot: Slot, time: Timestamp) {
        let Entry { ref transaction, nonce_key: key, valid_from, .. } = self.queues.entries[slot];
        if self.is_first_blocked(transaction) {
            return self.gap_timers.set_timer(key, valid_from, time);
        }
        // A skip waits as long as its successor, and must not count toward the admission window for that long.
        let is_post_dated = transaction.is_skip()
            && self.find_skip_successor(transaction).is_some_and(|it| it.location == Location::PostDated);
        self.gap_timers.take_timer(key);
        self.queues.entries[slot].after_offset = 0;
        if is_post_dated {
            self.mark_skip_post_dated(slot);
        }
    }

    /// Removes the first entry of one session whose timer is due at the committed time. Returns whether one was due.
    pub(super) fn remove_overdue_gap(&mut self) -> bool {
        let time = self.replay_set.get_committed_time();
        let Some(key) = self.gap_timers.find_due_session(time) else { return false };
        match self.find_next_slot(key, None) {
            Some(slot) if self.is_first_blocked(self.get_slot_transaction(slot)) => self.remove_slot(slot),
            _ => _ = self.gap_timers.take_timer(key),
        }
        true
    }

    /// Covers the committed predecessors of the pending transaction `id`, and not the pending ones.
    pub fn get_availability(&self, id: &TransactionId) -> Option<Availability> {
        self.find_by_id(id).map(|slot| self.queues.entries[slot].get_availability())
    }

    /// Returns [`Self::get_availability`] for each of `ids`, and overlaps the cache misses. It compares 64 bits of each ID,
    /// so it reads no transaction, and no rule of validity may depend on it.
    pub fn list_availabilities(&self, ids: &[TransactionId]) -> Vec<Option<Availability>> {
        let (mut availabilities, entries) = (Vec::with_capacity(ids.len()), &self.queues.entries);
        let find_slots = |id| self.find_entry_slots(self.get_prefix(id));
        for chunk in ids.chunks(PREFETCH_COUNT) {
            chunk.iter().for_each(|id| self.prefix_index.prefetch_key(self.get_prefix(id)));
            chunk.iter().filter_map(|id| find_slots(id).next()).for_each(|slot| entries.prefetch_value(slot));
            availabilities.extend(chunk.iter().map(|id| {
                let mut candidates = find_slots(id).map(|slot| &entries[slot]);
                candidates.find(|entry| entry.id_head == get_id_head(id)).map(Entry::get_availability)
            }));
        }
        availabilities
    }

    /// Returns the part of [`Self::get_selectable_count`] that is in blocked sessions. It visits those entries.
    pub fn count_blocked(&self) -> usize {
        let entries = &self.queues.entries;
        let count_session = |key: &NonceKey| {
            let find_next = |slot: &Slot| self.find_next_slot(*key, Some(entries[*slot].valid_from));
            iter::successors(self.find_next_slot(*key, None), find_next)
                .map(|slot| entries[slot].location)
                .take_while(|location| !location.is_post_dated())
                .filter(|location| location.is_selectable())
                .count()
        };
        self.gap_timers.timers.keys().map(count_session).sum()
    }
}
