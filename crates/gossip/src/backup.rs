//! The backup relay role: holds an origin's second copy of a batch, and forwards it unless the primary relay does so
//! in time. That masks a loss on the way to the primary, and a primary that is dead, slow or silent.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{MonotonicTime, ValidatorIndex};

use crate::Context;
use crate::message::{Batch, Digest};
use crate::relay::{COMBINE_DELAY, Relay, RelayRole};

/// The shortest wait for the primary's copy: its own wait, and 8 ms for jitter and the hop inside the group.
const MIN_DELAY: Duration = COMBINE_DELAY.saturating_add(Duration::from_millis(8));
/// With these steps per batch, the wait converges to the 95th percentile of the primary's lag, plus `LAG_MARGIN`.
const DELAY_INCREMENT: Duration = Duration::from_micros(190);
const DELAY_DECREMENT: Duration = Duration::from_micros(10);
const LAG_MARGIN: Duration = Duration::from_millis(2);
/// Forwarded batches that the primary delivers too are limited to the held bytes divided by this. An overloaded group,
/// whose relays are all late, would otherwise double its own traffic.
const REDUNDANCY_DIVISOR: usize = 4;
const MAX_REDUNDANCY_CREDIT_BYTES: isize = 512 << 10;
/// A later copy from the primary does not count as redundant.
const MAX_ENTRY_AGE: Duration = Duration::from_secs(1);
/// Beyond this limit, the origin's oldest entry is dropped.
const MAX_ENTRIES_PER_ORIGIN: usize = 64;
/// Beyond this limit, the origin's new batch gets no backup.
const MAX_HELD_BYTES_PER_ORIGIN: usize = 1 << 20;

/// A batch that its primary relay has not delivered yet.
struct Entry {
    digest: Digest,
    primary: ValidatorIndex,
    received_at: MonotonicTime,
    byte_count: usize,
    /// `None` once the wait has ended.
    batch: Option<Arc<Batch>>,
    is_forwarded: bool,
}

pub(crate) struct BackupRelay {
    /// The queues are indexed by origin, and start with the oldest entry.
    entries: Vec<VecDeque<Entry>>,
    delay: Duration,
    /// A longer lag is taken for a retransmission, and does not raise `delay`.
    max_delay: Duration,
    redundancy_credit_bytes: isize,
    pub(crate) deadline: Option<MonotonicTime>,
}

impl BackupRelay {
    pub(crate) fn new(validator_count: usize, tick: Duration) -> Self {
        Self {
            entries: (0..validator_count).map(|_| VecDeque::new()).collect(),
            delay: MIN_DELAY,
            max_delay: MIN_DELAY + tick,
            redundancy_credit_bytes: MAX_REDUNDANCY_CREDIT_BYTES,
            deadline: None,
        }
    }

    pub(crate) fn hold_batch(
        &mut self,
        batch: &Arc<Batch>,
        digest: Digest,
        primary: ValidatorIndex,
        now: MonotonicTime,
    ) {
        let (entries, byte_count) = (&mut self.entries[batch.origin.to_usize()], batch.get_size());
        let held_bytes: usize = entries.iter().filter(|it| it.batch.is_some()).map(|it| it.byte_count).sum();
        if held_bytes + byte_count > MAX_HELD_BYTES_PER_ORIGIN {
            return;
        }
        if entries.len() == MAX_ENTRIES_PER_ORIGIN {
            entries.pop_front();
        }
        let batch = Some(batch.clone());
        entries.push_back(Entry {
            digest,
            primary,
            received_at: now,
            byte_count,
            batch,
            is_forwarded: false,
        });
        self.redundancy_credit_bytes = MAX_REDUNDANCY_CREDIT_BYTES
            .min(self.redundancy_credit_bytes + (byte_count / REDUNDANCY_DIVISOR) as isize);
        self.deadline.get_or_insert(now + self.delay);
    }

    /// Takes the origin and the digest of each batch that `sender` has forwarded to the group.
    pub(crate) fn record_copies(
        &mut self,
        sender: ValidatorIndex,
        batches: impl IntoIterator<Item = (ValidatorIndex, Digest)>,
        now: MonotonicTime,
    ) {
        let mut has_match = false;
        for (origin, digest) in batches {
            let entries = &mut self.entries[origin.to_usize()];
            let index = entries.iter().position(|entry| (entry.digest, entry.primary) == (digest, sender));
            let Some(entry) = index.and_then(|index| entries.remove(index)) else { continue };
            has_match = true;
            if entry.is_forwarded {
                self.redundancy_credit_bytes -= entry.byte_count as isize;
            }
            self.delay = match now - entry.received_at {
                lag if lag + LAG_MARGIN <= self.delay => MIN_DELAY.max(self.delay - DELAY_DECREMENT),
                lag if lag <= self.max_delay => self.delay + DELAY_INCREMENT,
                _ => self.delay,
            };
        }
        if has_match {
            self.update_deadline(now);
        }
    }

    pub(crate) fn handle_timeout(&mut self, relay: &mut Relay, context: &mut Context) {
        if !context.is_due(self.deadline) {
            return;
        }
        let now = context.now;
        // The primary would have combined these batches with the one that is due.
        let min_age = self.delay - COMBINE_DELAY;
        for entry in self.entries.iter_mut().flatten().filter(|entry| now - entry.received_at >= min_age) {
            if let Some(batch) = entry.batch.take()
                && self.redundancy_credit_bytes > 0
                && relay.enqueue_batch(batch, RelayRole::Backup, context)
            {
                entry.is_forwarded = true;
                context.statistics.gossip_backup_batches += 1;
            }
        }
        self.update_deadline(now);
    }

    /// Also applies `MAX_ENTRY_AGE`.
    fn update_deadline(&mut self, now: MonotonicTime) {
        for entries in &mut self.entries {
            while entries.pop_front_if(|entry| now - entry.received_at > MAX_ENTRY_AGE).is_some() {}
        }
        let held_entries = self.entries.iter().flatten().filter(|entry| entry.batch.is_some());
        self.deadline = held_entries.map(|it| it.received_at + self.delay).min();
    }
}
