//! Decides when the funding of a pending transaction is read.
//!
//! Nearly all gossip commits within `AUDIT_AGE`, and is never audited. A random sample finds an origin that
//! gossips unpayable transactions, whose gossip is then audited on arrival.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::iter;
use std::time::Duration;

use foldhash::quality::FixedState;
use jonquil_types::{MonotonicTime, ValidatorIndex};

use crate::containers::{Arena, Slot};
use crate::pool::entry::Entry;

/// Each transaction that stays pending for this long is audited. A node has by then seen a certificate for the
/// height at which the origin admitted it.
pub const AUDIT_AGE: Duration = Duration::from_secs(1);
const AUDIT_INTERVAL: Duration = Duration::from_millis(50);
/// A suspended transaction is audited again after this long, which covers the usual lag behind its origin.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Limit on the transactions that one audit takes from each queue, and on the slots that it sweeps.
const MAX_AUDIT_COUNT: usize = 512;
/// One of this many arrivals is in the sample.
const SAMPLE_DIVISOR: u64 = 64;
const SUSPICION_DURATION: Duration = Duration::from_secs(60);
/// Pause between two sweeps over the pool, which find the payers that have spent their balance since an audit.
const SWEEP_PAUSE: Duration = Duration::from_secs(5);

/// Names an entry, and not a later one in the same slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryId {
    arrival_index: u64,
    pub(super) slot: Slot,
}

struct Arrival {
    id: EntryId,
    origin: ValidatorIndex,
    time: MonotonicTime,
}

#[derive(Default)]
pub struct AuditSchedule {
    hasher: FixedState,
    /// The arrivals that are younger than `AUDIT_AGE`, oldest first.
    recent: VecDeque<Arrival>,
    /// The sample, and the arrivals from suspected origins.
    urgent: VecDeque<EntryId>,
    /// The suspended entries, each with the time of its next audit, in ascending order.
    retries: VecDeque<(MonotonicTime, EntryId)>,
    suspected_until: BTreeMap<ValidatorIndex, MonotonicTime>,
    due_at: MonotonicTime,
    sweep_due_at: MonotonicTime,
    next_swept_slot: usize,
    is_audit_running: bool,
}

impl EntryId {
    pub(super) fn find_entry(self, entries: &Arena<Entry>) -> Option<&Entry> {
        entries.find_value(self.slot).filter(|entry| entry.arrival_index == self.arrival_index)
    }
}

impl AuditSchedule {
    pub fn new(seed: u64) -> Self {
        Self { hasher: FixedState::with_seed(seed), ..Self::default() }
    }

    fn is_suspected(&self, origin: ValidatorIndex, now: MonotonicTime) -> bool {
        self.suspected_until.get(&origin).is_some_and(|time| now < *time)
    }

    pub fn record_arrival(&mut self, slot: Slot, entry: &Entry) {
        let Entry { arrival_index, origin, arrived_at: time, .. } = *entry;
        let id = EntryId { arrival_index, slot };
        self.recent.push_back(Arrival { id, origin, time });
        if entry.reservation.is_some() {
            return;
        }
        if self.is_suspected(origin, time) {
            self.urgent.push_back(id);
            self.due_at = time;
        } else if self.hasher.hash_one(arrival_index).is_multiple_of(SAMPLE_DIVISOR) {
            self.urgent.push_back(id);
        }
    }

    pub fn suspect_origin(&mut self, origin: ValidatorIndex, now: MonotonicTime) {
        if !self.is_suspected(origin, now) {
            self.urgent.extend(self.recent.iter().filter(|item| item.origin == origin).map(|item| item.id));
            self.due_at = now;
        }
        self.suspected_until.insert(origin, now + SUSPICION_DURATION);
    }

    pub fn request_audit(&mut self, slot: Slot, entry: &Entry) {
        if self.urgent.len() < MAX_AUDIT_COUNT {
            self.urgent.push_back(EntryId { arrival_index: entry.arrival_index, slot });
            self.due_at = entry.arrived_at;
        }
    }

    pub fn schedule_retry(&mut self, slot: Slot, entry: &Entry, now: MonotonicTime) {
        self.retries.push_back((now + RETRY_DELAY, EntryId { arrival_index: entry.arrival_index, slot }));
    }

    /// Returns the entries to audit now, in order of arrival. If there are any, the next audit waits for
    /// [`Self::end_audit`].
    pub fn begin_audit(&mut self, entries: &Arena<Entry>, now: MonotonicTime) -> Vec<EntryId> {
        if self.is_audit_running || now < self.due_at {
            return Vec::new();
        }
        let is_pending = |id: &EntryId| id.find_entry(entries).is_some();
        let urgent_ids = iter::from_fn(|| self.urgent.pop_front());
        let retried_ids = iter::from_fn(|| Some(self.retries.pop_front_if(|item| item.0 <= now)?.1));
        let mut ids: Vec<_> =
            retried_ids.chain(urgent_ids).filter(is_pending).take(MAX_AUDIT_COUNT).collect();
        let aged = iter::from_fn(|| self.recent.pop_front_if(|item| item.time + AUDIT_AGE <= now));
        ids.extend(aged.map(|item| item.id).filter(is_pending).take(MAX_AUDIT_COUNT));
        self.due_at = if ids.len() >= MAX_AUDIT_COUNT { now } else { now + AUDIT_INTERVAL };
        if self.sweep_due_at <= now {
            self.sweep_slots(entries, now, &mut ids);
        }
        ids.sort_unstable();
        ids.dedup();
        self.is_audit_running = !ids.is_empty();
        ids
    }

    fn sweep_slots(&mut self, entries: &Arena<Entry>, now: MonotonicTime, ids: &mut Vec<EntryId>) {
        let end = entries.get_slot_count().min(self.next_swept_slot + MAX_AUDIT_COUNT);
        ids.extend((self.next_swept_slot as Slot..end as Slot).filter_map(|slot| {
            let entry = entries.find_value(slot).filter(|entry| entry.arrived_at + AUDIT_AGE <= now)?;
            Some(EntryId { arrival_index: entry.arrival_index, slot })
        }));
        (self.next_swept_slot, self.sweep_due_at) = if end == entries.get_slot_count() {
            (0, now + SWEEP_PAUSE)
        } else {
            (end, now + AUDIT_INTERVAL)
        };
    }

    pub fn end_audit(&mut self) {
        self.is_audit_running = false;
    }
}
