//! The recent arrivals, which are in neither their accounts' queues nor the expiry index. Nearly all transactions commit
//! from here: a selection links them into queues that last only until it returns. See `journal/pool-cost.md`.

use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use hashbrown::HashTable;
use hashbrown::hash_table::Entry as TableEntry;
use jonquil_types::limits::MAX_BLOCK_TRANSACTIONS;
use jonquil_types::{MonotonicTime, Priority, Timestamp};

use super::Mempool;
use super::entry::{Entry, Location, SignerHash, SortKey};
use super::queues::Lane;
use crate::PREFETCH_COUNT;
use crate::containers::Slot;

/// An entry is enqueued after this many later ones, which bounds the work that is left to a selection.
const MAX_DEFERRED_COUNT: usize = 3 * MAX_BLOCK_TRANSACTIONS;
/// An older entry is part of a backlog, in which commits must use up the turns of the accounts.
const MAX_DEFERRED_AGE: Duration = Duration::from_secs(1);
/// Positions wrap around soon after the start, so that every test covers it.
const INITIAL_POSITION: u32 = u32::MAX - 2;

pub(super) struct DeferredList {
    /// The slots are in order of arrival. `None` stands for an entry that has left the list, and is never first.
    slots: VecDeque<Option<Slot>>,
    /// The position of the first of `slots`.
    first_position: u32,
    entry_count: usize,
    /// No entry expires earlier.
    min_expires_at: Timestamp,
    /// The entries up to this arrival index are a backlog, because a selection has not reached all of their accounts.
    pub(super) backlog_arrival_index: u64,
}

/// The deferred entries of an account, linked by `QueueLinks::next`.
struct TemporaryQueue {
    signer_hash: SignerHash,
    first: Slot,
    last: Slot,
    last_sort_key: SortKey,
    is_sorted: bool,
    lane: Lane,
}

impl DeferredList {
    pub(super) fn new() -> Self {
        Self {
            slots: VecDeque::new(),
            first_position: INITIAL_POSITION,
            entry_count: 0,
            backlog_arrival_index: 0,
            min_expires_at: Timestamp(u64::MAX),
        }
    }

    pub(super) fn get_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the position that [`Self::push_slot`] assigns next.
    pub(super) fn get_next_position(&self) -> u32 {
        self.first_position.wrapping_add(self.slots.len() as u32)
    }

    pub(super) fn may_have_expired(&self, time: Timestamp) -> bool {
        self.min_expires_at <= time
    }

    pub(super) fn push_slot(&mut self, slot: Slot, expires_at: Timestamp) {
        self.min_expires_at = self.min_expires_at.min(expires_at);
        self.slots.push_back(Some(slot));
        self.entry_count += 1;
    }

    pub(super) fn take_slot(&mut self, position: u32) -> Option<Slot> {
        let slot = self.slots.get_mut(position.wrapping_sub(self.first_position) as usize)?.take()?;
        self.entry_count -= 1;
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_position = self.first_position.wrapping_add(1);
        }
        Some(slot)
    }

    pub(super) fn list_slots(&self) -> Vec<Slot> {
        let mut slots = Vec::with_capacity(self.entry_count);
        slots.extend(self.slots.iter().flatten());
        slots
    }
}

impl Mempool {
    /// Enqueues the entries that are too old at `now`, and frees a position for the next arrival.
    pub(super) fn enqueue_overdue(&mut self, now: MonotonicTime) {
        while let Some(&Some(slot)) = self.deferred.slots.front()
            && (self.deferred.slots.len() >= MAX_DEFERRED_COUNT
                || self.queues.entries[slot].arrived_at + MAX_DEFERRED_AGE <= now)
        {
            self.enqueue_deferred_slot(slot);
        }
    }

    /// Enqueues the entries that expire by `time`, or so soon after it that they would cause another pass.
    pub(super) fn enqueue_expiring(&mut self, time: Timestamp) {
        self.deferred.min_expires_at = Timestamp(u64::MAX);
        for slot in self.deferred.list_slots() {
            match self.queues.entries[slot].expires_at {
                expires_at if expires_at <= time + MAX_DEFERRED_AGE => self.enqueue_deferred_slot(slot),
                expires_at => self.deferred.min_expires_at = self.deferred.min_expires_at.min(expires_at),
            }
        }
    }

    /// Moves at most `max_count` arrivals into their accounts' queues, oldest first.
    pub fn enqueue_deferred(&mut self, max_count: usize) {
        self.deferred.backlog_arrival_index = self.arrival_count;
        self.enqueue_backlog(max_count);
    }

    pub(super) fn enqueue_backlog(&mut self, mut max_count: usize) {
        while let Some(&Some(slot)) = self.deferred.slots.front()
            && max_count > 0
            && self.queues.entries[slot].arrival_index <= self.deferred.backlog_arrival_index
        {
            self.enqueue_deferred_slot(slot);
            max_count -= 1;
        }
    }

    fn enqueue_deferred_slot(&mut self, slot: Slot) {
        if let Location::Deferred(position) = self.queues.entries[slot].location {
            self.deferred.take_slot(position);
            self.index_expiry(slot);
            self.enqueue_slot(slot);
        }
    }

    /// Links the deferred entries of each account, and returns the first one of each, indexed by lane and in order of
    /// arrival. The entries of an account that has a queue move there instead.
    pub(super) fn link_deferred(&mut self) -> [Vec<Slot>; 2] {
        let slots = self.deferred.list_slots();
        let mut queues = Vec::<TemporaryQueue>::with_capacity(slots.len());
        let (mut indexes, mut high_indexes) = (HashTable::<u32>::with_capacity(slots.len()), Vec::new());
        for (&slot, upcoming_index) in slots.iter().zip(PREFETCH_COUNT / 2..) {
            slots.get(upcoming_index).inspect(|slot| self.queues.entries.prefetch_value(**slot));
            let entry @ &Entry { signer_hash, priority, .. } = &self.queues.entries[slot];
            let (sort_key, get_hash) =
                (entry.get_sort_key(), |index: &u32| queues[*index as usize].signer_hash);
            let index = match indexes.entry(signer_hash, |index| get_hash(index) == signer_hash, get_hash) {
                TableEntry::Vacant(_) if self.queues.has_account(signer_hash) => {
                    self.enqueue_deferred_slot(slot);
                    continue;
                }
                TableEntry::Vacant(vacant) => {
                    vacant.insert(queues.len() as u32);
                    queues.push(TemporaryQueue {
                        signer_hash,
                        first: slot,
                        last: slot,
                        last_sort_key: sort_key,
                        is_sorted: true,
                        lane: Lane::Normal,
                    });
                    queues.len() - 1
                }
                TableEntry::Occupied(occupied) => {
                    let queue = &mut queues[*occupied.get() as usize];
                    self.queues.entries[std::mem::replace(&mut queue.last, slot)].links.next = Some(slot);
                    queue.is_sorted &= std::mem::replace(&mut queue.last_sort_key, sort_key) < sort_key;
                    *occupied.get() as usize
                }
            };
            self.queues.entries[slot].links.next = None;
            if priority == Priority::High
                && std::mem::replace(&mut queues[index].lane, Lane::High) == Lane::Normal
            {
                high_indexes.push(index);
            }
        }
        for queue in queues.iter_mut().filter(|queue| !queue.is_sorted) {
            queue.first = self.sort_links(queue.first);
        }
        let normal_queues = queues.iter().filter(|queue| queue.lane == Lane::Normal);
        [
            high_indexes.iter().map(|index| queues[*index].first).collect(),
            normal_queues.map(|it| it.first).collect(),
        ]
    }

    /// Links the entries from `first` on in ascending order, and returns the new first one.
    fn sort_links(&mut self, first: Slot) -> Slot {
        let entries = &mut self.queues.entries;
        let slots = iter::successors(Some(first), |slot| entries[*slot].links.next);
        let mut items = Vec::from_iter(slots.map(|slot| (entries[slot].get_sort_key(), slot)));
        items.sort();
        for (index, (_, slot)) in items.iter().enumerate() {
            entries[*slot].links.next = items.get(index + 1).map(|next| next.1);
        }
        items[0].1
    }
}
