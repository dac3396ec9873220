//! How long the entries of a client session may wait for a transaction that the pool lacks.
//!
//! Whether an entry is blocked depends only on the committed floor and on the two adjacent entries of its session. No
//! change of a session therefore visits its backlog, and no earlier entry hides a gap.

use std::collections::BTreeSet;
use std::iter;
use std::time::Duration;

use foldhash::quality::FixedState;
use hashbrown::HashMap;
use jonquil_types::{NonceKey, SessionStatus, Timestamp};

use super::Mempool;
use super::containers::Slot;
use super::entry::{Entry, Location};
use super::nonce_index::Neighbors;

/// An entry leaves the pool once it has been valid and blocked for this much block time in all.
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

impl Mempool {
    /// Whether no block would get `entry` from this pool, even after the earlier entries of its session. `previous` is
    /// the `valid_from` of the last of those.
    pub(super) fn is_blocked(&self, entry: &Entry, previous: Option<Timestamp>) -> bool {
        entry.compare_with_floor(previous) == SessionStatus::Blocked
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
        let entry @ &Entry { valid_from, gap_timeout_ms, .. } = &self.queues.entries[slot];
        let timeout = Duration::from_millis(gap_timeout_ms.into());
        if self.is_blocked(entry, previous) {
            let own = deadline.unwrap_or(time.max(valid_from) + timeout);
            let inherited = inherited.map(|deadline| deadline.max(valid_from + GAP_TIMEOUT));
            self.gap_timers.insert_deadline(slot, inherited.map_or(own, |inherited| inherited.min(own)));
            return None;
        }
        // A skip waits as long as its successor, and must not count toward the admission window for that long.
        if entry.transaction.is_skip()
            && self.find_successor(&entry.transaction).is_some_and(|it| it.location == Location::PostDated)
        {
            self.mark_skip_post_dated(slot);
        }
        let entry = &mut self.queues.entries[slot];
        if previous.is_none() {
            entry.after_offset = 0;
        }
        // Otherwise a predecessor that never executes would restart the timeout for no fee.
        deadline.inspect(|deadline| entry.gap_timeout_ms = (*deadline - time).min(timeout).as_millis() as u16)
    }

    /// [`Self::update_gap_timer`] for an entry whose neighbors are not known.
    fn review_gap_timer(&mut self, slot: Slot, time: Timestamp) {
        let Entry { nonce_key, valid_from, .. } = self.queues.entries[slot];
        let previous = self.nonce_index.find_neighbors(nonce_key, valid_from).previous;
        self.update_gap_timer(slot, previous.map(|it| it.0), None, time);
    }

    /// Updates the new entry at `slot` and its `neighbors`. `replaced` has the deadline, if any, of a replaced entry.
    pub(super) fn update_gaps_after_insertion(
        &mut self,
        slot: Slot,
        Neighbors { previous, next }: Neighbors,
        replaced: Option<Option<Timestamp>>,
        time: Timestamp,
    ) {
        let valid_from = self.queues.entries[slot].valid_from;
        let stopped = next.and_then(|next| self.update_gap_timer(next, Some(valid_from), None, time));
        self.update_gap_timer(slot, previous.map(|it| it.0), replaced.flatten().or(stopped), time);
        // Only a skip depends on its next entry, and a skip at the end of its session has a timer.
        if let Some((_, previous)) = previous
            && (next.is_some() || replaced.is_some() || self.gap_timers.find_deadline(previous).is_some())
        {
            self.review_gap_timer(previous, time);
        }
    }

    /// Updates the neighbors of the removed entry of `key` at `valid_from`, whose timer had `deadline`.
    pub(super) fn update_gaps_after_removal(
        &mut self,
        key: NonceKey,
        valid_from: Timestamp,
        deadline: Option<Timestamp>,
    ) {
        let time = self.replay_set.get_committed_time();
        let Neighbors { previous, next } = self.nonce_index.find_neighbors(key, valid_from);
        if let Some(next) = next {
            self.update_gap_timer(next, previous.map(|it| it.0), deadline, time);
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
