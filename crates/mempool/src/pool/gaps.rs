//! How long the entries of a client session may wait for a transaction that the pool lacks.
//!
//! Whether an entry is blocked depends only on the committed floor and on the two adjacent entries of its session. No
//! change of a session therefore visits its backlog, and no earlier entry hides a gap.
//!
//! A pending predecessor may never execute, and costs no fee then. So it only suspends a deadline, which applies again as
//! soon as any entry directly before the waiting one leaves the pool uncommitted.

use std::collections::BTreeSet;
use std::iter;
use std::time::Duration;

use foldhash::quality::FixedState;
use hashbrown::HashMap;
use jonquil_types::{SessionStatus, Timestamp};

use super::Mempool;
use super::entry::{Entry, Location};
use super::nonce_index::Neighbors;
use crate::containers::Slot;

/// The block time from when a valid entry is first blocked, or loses its previous entry, to its deadline.
pub(super) const GAP_TIMEOUT: Duration = Duration::from_secs(2);

/// Has a deadline for each blocked entry.
pub(super) struct GapTimers {
    deadlines: HashMap<Slot, Timestamp, FixedState>,
    sorted: BTreeSet<(Timestamp, Slot)>,
}

impl GapTimers {
    pub fn new(seed: u64) -> Self {
        Self { deadlines: HashMap::with_hasher(FixedState::with_seed(seed)), sorted: BTreeSet::new() }
    }

    fn insert_deadline(&mut self, slot: Slot, deadline: Timestamp) {
        self.deadlines.insert(slot, deadline);
        self.sorted.insert((deadline, slot));
    }

    #[inline]
    pub fn find_deadline(&self, slot: Slot) -> Option<Timestamp> {
        if self.sorted.is_empty() { None } else { self.deadlines.get(&slot).copied() }
    }

    #[inline]
    pub fn take_deadline(&mut self, slot: Slot) -> Option<Timestamp> {
        let deadline = self.find_deadline(slot)?;
        self.sorted.remove(&(deadline, slot));
        self.deadlines.remove(&slot)
    }

    pub fn find_due_slot(&self, time: Timestamp) -> Option<Slot> {
        self.sorted.first().filter(|(deadline, _)| *deadline <= time).map(|(_, slot)| *slot)
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        self.sorted.iter().map(|(_, slot)| *slot)
    }
}

impl Entry {
    fn get_gap_deadline(&self) -> Option<Timestamp> {
        (self.gap_deadline_offset > 0)
            .then(|| self.valid_from + Duration::from_micros(self.gap_deadline_offset.into()))
    }

    /// Returns the deadline, which starts at `time` unless the entry has one. `inherited` is that of another entry.
    fn start_gap_deadline(&mut self, inherited: Option<Timestamp>, time: Timestamp) -> Timestamp {
        let own = self.get_gap_deadline().unwrap_or(time + GAP_TIMEOUT);
        let offset =
            (inherited.map_or(own, |inherited| inherited.min(own)) - self.valid_from).max(GAP_TIMEOUT);
        self.gap_deadline_offset = offset.as_micros().try_into().unwrap_or(u32::MAX);
        self.get_gap_deadline().expect("the offset is at least GAP_TIMEOUT")
    }
}

impl Mempool {
    /// Whether no block would get `entry` from this pool, even after the earlier entries of its session. `previous` is
    /// the `valid_from` of the last of those.
    pub(super) fn is_blocked(&self, entry: &Entry, previous: Option<Timestamp>) -> bool {
        (entry.is_gap_overdue || entry.compare_with_floor(previous) == SessionStatus::Blocked)
            && !self.is_released(&entry.transaction, self.replay_set.get_committed_time())
            || entry.transaction.is_skip() && self.find_successor(&entry.transaction).is_none()
    }

    /// Starts or stops the timer of the entry at `slot`, and returns the deadline of a timer that it has stopped.
    /// `previous` is as in [`Self::is_blocked`]. `inherited` is the deadline of the same gap at another entry.
    pub(super) fn update_gap_timer(
        &mut self,
        slot: Slot,
        previous: Option<Timestamp>,
        inherited: Option<Timestamp>,
        time: Timestamp,
    ) -> Option<Timestamp> {
        let deadline = self.gap_timers.take_deadline(slot);
        let entry = &self.queues.entries[slot];
        if self.is_blocked(entry, previous) {
            let deadline = self.queues.entries[slot].start_gap_deadline(inherited, time);
            self.gap_timers.insert_deadline(slot, deadline);
            return None;
        }
        // A skip waits as long as its successor, and must not count toward the admission window for that long.
        if entry.transaction.is_skip()
            && self.find_successor(&entry.transaction).is_some_and(|it| it.location == Location::PostDated)
        {
            self.mark_skip_post_dated(slot);
        }
        if previous.is_none() {
            self.queues.entries[slot].after_offset = 0;
        }
        deadline
    }

    /// Updates the deadline of the entry at `slot`, whose previous entry `lost` has left the pool uncommitted.
    fn record_lost_predecessor(&mut self, slot: Slot, lost: &Entry) {
        let (entry, time) = (&mut self.queues.entries[slot], self.replay_set.get_committed_time());
        entry.is_gap_overdue |= entry.start_gap_deadline(lost.get_gap_deadline(), time) <= time;
    }

    /// [`Self::update_gap_timer`] for an entry whose neighbors are not known.
    fn review_gap_timer(&mut self, slot: Slot, time: Timestamp) {
        let Entry { nonce_key, valid_from, .. } = self.queues.entries[slot];
        let previous = self.nonce_index.find_neighbors(nonce_key, valid_from).previous;
        self.update_gap_timer(slot, previous.map(|it| it.0), None, time);
    }

    /// Updates the new entry at `slot` and its `neighbors`. `replaced` had its position.
    pub(super) fn update_gaps_after_insertion(
        &mut self,
        slot: Slot,
        Neighbors { previous, next }: Neighbors,
        replaced: Option<Entry>,
        time: Timestamp,
    ) {
        let Entry { ref transaction, valid_from, arrived_at, .. } = self.queues.entries[slot];
        // A position gets its first skip only once, and its successor must then stay.
        if let Some((next, lost)) = next.zip(replaced.as_ref())
            && transaction.is_skip() == lost.transaction.is_skip()
        {
            self.record_lost_predecessor(next, lost);
        }
        let stopped = next.and_then(|next| self.update_gap_timer(next, Some(valid_from), None, time));
        // A submission stores a successor before its dependents, which is no gap.
        if let Some(next) = next.filter(|_| stopped.is_some() && replaced.is_none())
            && self.queues.entries[next].arrived_at == arrived_at
        {
            self.queues.entries[next].gap_deadline_offset = 0;
        }
        let inherited = replaced.as_ref().and_then(Entry::get_gap_deadline).or(stopped);
        self.update_gap_timer(slot, previous.map(|it| it.0), inherited, time);
        // Only a skip depends on its next entry, and a skip at the end of its session has a timer.
        if let Some((_, previous)) = previous
            && (next.is_some() || replaced.is_some() || self.gap_timers.find_deadline(previous).is_some())
        {
            self.review_gap_timer(previous, time);
        }
    }

    /// Updates the neighbors of the uncommitted entry `removed`.
    pub(super) fn update_gaps_after_removal(&mut self, removed: &Entry) {
        let time = self.replay_set.get_committed_time();
        let Neighbors { previous, next } =
            self.nonce_index.find_neighbors(removed.nonce_key, removed.valid_from);
        if let Some(next) = next {
            self.record_lost_predecessor(next, removed);
            self.update_gap_timer(next, previous.map(|it| it.0), None, time);
        }
        if let Some((_, previous)) = previous {
            self.review_gap_timer(previous, time);
        }
    }

    /// Handles one timer that is due at the committed time. Returns whether one was due.
    pub(super) fn remove_overdue_gap(&mut self) -> bool {
        let time = self.replay_set.get_committed_time();
        let Some(slot) = self.gap_timers.find_due_slot(time) else { return false };
        // The floor also rises with the time.
        self.review_gap_timer(slot, time);
        if self.gap_timers.find_deadline(slot).is_some() {
            self.remove_slot(slot);
        }
        true
    }

    /// Returns the part of [`Self::get_selectable_count`] that is blocked, or behind a blocked entry. It visits those entries.
    pub fn count_blocked(&self) -> usize {
        let entries = &self.queues.entries;
        let find_next = |slot: &Slot| {
            let next = self.find_next_slot(entries[*slot].nonce_key, Some(entries[*slot].valid_from));
            next.filter(|next| self.gap_timers.find_deadline(*next).is_none())
        };
        let count_run = |slot| {
            iter::successors(Some(slot), find_next)
                .map(|slot| entries[slot].location)
                .take_while(|location| !location.is_post_dated())
                .filter(|location| location.is_selectable())
                .count()
        };
        self.gap_timers.iter_slots().map(count_run).sum()
    }
}
