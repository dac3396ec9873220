//! Follows a commit: records the nonces of its block at once, and removes the entries that they exclude in steps.

use jonquil_types::{Block, NonceKey, SessionStatus, Timestamp, Transaction};

use super::{Availability, Mempool};
use crate::CheckedBlock;
use crate::PREFETCH_COUNT;
use crate::containers::Slot;
use crate::replay::convert_expiry_to_floor;
use crate::replay::{BlockRecords, NonceRecord};

/// One commit expires at most this many transactions.
const MAX_EXPIRY_COUNT: usize = 4096;

/// Returns the shortest prefix of `records` that has `max_count` transactions, and subtracts them from `max_count`.
pub(super) fn take_records<'a>(records: &'a [NonceRecord], max_count: &mut usize) -> &'a [NonceRecord] {
    let is_due = |record: &&NonceRecord| {
        std::mem::replace(max_count, max_count.saturating_sub(record.transaction_count as usize)) > 0
    };
    &records[..records.iter().take_while(is_due).count()]
}

impl Mempool {
    /// Records the nonces of `block`, and removes the pending transactions that they exclude or that have expired.
    /// Call it in ascending height. Heights may jump when the replay set is rebuilt.
    pub fn commit_block(&mut self, block: &Block) {
        self.apply_commit(&CheckedBlock::from_decided(block, self.seed));
        self.remove_committed(usize::MAX);
    }

    /// Like [`Self::commit_block`], but leaves the removal, which no vote waits for, to
    /// [`Self::remove_committed`]. Until then the transactions still count as pending.
    pub fn apply_commit(&mut self, block: &CheckedBlock) {
        self.remove_committed(usize::MAX);
        self.enqueue_backlog(usize::MAX);
        self.forget_decided(block);
        self.replay_set.update_value(|set| {
            set.advance_time(block.time);
            set.insert_nonces(block.records.as_slice(), |record| (record.key, record.expiry));
            set.applied_height = block.height;
        });
        self.accepted_byte_count += u64::from(block.body_bytes);
        self.committed_height = block.height;
        let is_obsolete = |item: &Transaction| {
            item.get_window().expires_at <= block.time || self.replay_set.is_replayed(item)
        };
        self.conflicts.remove_obsolete(is_obsolete, &mut self.store);
        self.removal = Some((block.records.clone(), 0));
    }

    /// Records nonces, each with its replay expiry, that were committed by `time`, and removes the pending transactions
    /// that they exclude or that have expired.
    pub fn restore_nonces(&mut self, nonces: &[(NonceKey, Timestamp)], time: Timestamp) {
        self.replay_set.update_value(|set| {
            set.advance_time(time);
            set.insert_nonces(nonces, |nonce| *nonce);
        });
        if self.get_transaction_count() == 0 {
            return;
        }
        let no_block = BlockRecords::new(0, self.seed);
        for &(key, expiry) in nonces {
            let Some(slot) = self.find_next_slot(key, None) else { continue };
            let floor = match self.queues.entries[slot].is_in_session {
                true => convert_expiry_to_floor(expiry).unwrap_or_default(),
                false => Timestamp(u64::MAX),
            };
            self.remove_excluded(
                &[NonceRecord { key, transaction_count: 0, expiry, floor, id_sum: 0 }],
                &no_block,
            );
        }
        self.remove_expired(self.get_transaction_count());
    }

    pub fn has_unfinished_commit(&self) -> bool {
        self.removal.is_some()
    }

    /// Continues the work of [`Self::apply_commit`] for `max_count` transactions of its block, and for the others of
    /// their client sessions.
    pub fn remove_committed(&mut self, mut max_count: usize) {
        let Some((block, start)) = self.removal.take() else { return };
        let records = take_records(&block.as_slice()[start..], &mut max_count);
        let mut remaining = records;
        while let chunk @ [_, ..] = take_records(remaining, &mut { PREFETCH_COUNT }) {
            self.remove_excluded(chunk, &block);
            remaining = &remaining[chunk.len()..];
        }
        let end = start + records.len();
        if end < block.as_slice().len() {
            self.removal = Some((block, end));
        } else {
            self.remove_expired(MAX_EXPIRY_COUNT);
        }
    }

    /// Removes the entries that `records` of the committed `block` exclude. It makes one pass per level of indirection,
    /// so that the cache misses of each level overlap.
    fn remove_excluded(&mut self, records: &[NonceRecord], block: &BlockRecords) {
        records.iter().for_each(|record| self.nonce_index.prefetch_key(record.key));
        records.iter().for_each(|record| self.nonce_index.prefetch_session(record.key));
        let mut slots = Vec::with_capacity(2 * records.len());
        let take_session = |record: &NonceRecord| {
            let start = slots.len();
            let next = self.nonce_index.take_superseded(record.key, record.floor, &mut slots);
            slots[start..].iter().chain(&next).for_each(|slot| self.queues.entries.prefetch_value(*slot));
            (start..slots.len(), next)
        };
        let sessions = Vec::from_iter(records.iter().map(take_session));
        for entry in slots.iter().map(|slot| &self.queues.entries[*slot]) {
            self.prefix_index.prefetch_key(entry.id_head as u32);
            entry.transaction.prefetch_id();
        }
        for (record, (range, next)) in records.iter().zip(sessions) {
            let (mut id_sum, mut last) = (0_u64, None);
            for &slot in &slots[range] {
                let entry = self.take_unindexed_entry(slot);
                id_sum = id_sum.wrapping_add(block.hash_id(entry.id_head));
                let mut own = entry.get_availability();
                if next.is_some()
                    && last.is_none()
                    && Self::find_release_time(&entry.transaction, self.replay_set.get_committed_time())
                        .is_some()
                {
                    own.blocked_height = own.blocked_height.max(self.committed_height);
                }
                last = Some(last.map_or(own, |earlier| self.follow_predecessor(own, Some(earlier))));
                self.store.remove_verified(entry.transaction);
            }
            if let Some(slot) = next {
                self.release_successor(slot, record.floor, last.filter(|_| id_sum == record.id_sum));
            }
        }
    }

    /// Returns `own` after the commit of its predecessor, which is `None` if the pool lacked it.
    fn follow_predecessor(&self, own: Availability, predecessor: Option<Availability>) -> Availability {
        // Another origin may have withheld the predecessor from some proposers.
        let timely_predecessor =
            predecessor.filter(|it| it.origin == own.origin && it.arrived_at <= own.arrived_at);
        let height = timely_predecessor.map_or(self.committed_height, |it| it.blocked_height);
        Availability { blocked_height: own.blocked_height.max(height), ..own }
    }

    /// Updates the entry at `slot`, which a commit with `floor` has left as the first of its session.
    fn release_successor(&mut self, slot: Slot, floor: Timestamp, predecessor: Option<Availability>) {
        let availability = self.follow_predecessor(self.queues.entries[slot].get_availability(), predecessor);
        let entry = &mut self.queues.entries[slot];
        entry.blocked_height = availability.blocked_height;
        if entry.compare_with_floor(Some(floor)) != SessionStatus::Blocked {
            (entry.after_offset, entry.gap_deadline_offset) = (0, 0);
        }
        self.update_gap_timer(slot, None, None, self.replay_set.get_committed_time());
    }
}
