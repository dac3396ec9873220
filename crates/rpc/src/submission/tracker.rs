//! The transactions submitted through this node that are not yet confirmed, and who waits for them.
//!
//! A transaction is registered before the engine sees it, so no commit can pass unnoticed.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Weak};

use foldhash::{HashMap, HashSet};
use jonquil_api::TransactionStatus;
use jonquil_types::{Timestamp, Transaction, TransactionId};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::certificates::ExecutionNumber;
use crate::connection::Connection;
use crate::limits::{MAX_EXPIRED_TRANSACTIONS, MAX_SUBSCRIBERS_PER_TRANSACTION, MAX_TRACKED_TRANSACTIONS};

/// Shards keep each resize and each expiry sweep short.
const SHARD_COUNT: usize = 32;

#[derive(Default)]
pub struct Tracker {
    shards: [Mutex<Shard>; SHARD_COUNT],
}

#[derive(Default)]
struct Shard {
    pending: HashMap<TransactionId, Tracked>,
    expired: HashSet<TransactionId>,
    expiry_order: VecDeque<TransactionId>,
    gap_count: u64,
}

struct Tracked {
    expires_at: Timestamp,
    is_accepted: bool,
    /// Calls that wait for the decision of the engine.
    open_call_count: u32,
    subscribers: SmallVec<[Subscriber; 1]>,
}

#[derive(Clone)]
pub struct Subscriber {
    connection: Weak<Connection>,
    has_early_receipts: bool,
    /// The latest execution whose receipt the connection has got since it last sent the transaction.
    execution_number: Option<ExecutionNumber>,
}

impl Subscriber {
    pub fn new(connection: &Arc<Connection>) -> Self {
        let has_early_receipts = connection.get_options().has_early_receipts;
        Self { connection: Arc::downgrade(connection), has_early_receipts, execution_number: None }
    }
}

/// One open call for one transaction. Dropping it forgets a transaction that was never accepted.
pub struct Registration<'a> {
    tracker: &'a Tracker,
    id: TransactionId,
    is_accepted: bool,
    /// The shard's `gap_count` when the call began. An acceptance from before a gap counts for nothing after it.
    gap_count: u64,
}

fn get_shard_index(id: &TransactionId) -> usize {
    usize::from(id.0[0]) % SHARD_COUNT
}

impl Tracker {
    fn get_shard(&self, id: &TransactionId) -> &Mutex<Shard> {
        &self.shards[get_shard_index(id)]
    }

    /// Returns `None` if the tracker is full.
    pub fn register_transaction(
        &self,
        transaction: &Transaction,
        subscriber: Option<&Subscriber>,
    ) -> Option<Registration<'_>> {
        let id = transaction.get_id();
        let mut shard = self.get_shard(&id).lock();
        if shard.pending.len() >= MAX_TRACKED_TRANSACTIONS / SHARD_COUNT && !shard.pending.contains_key(&id) {
            return None;
        }
        let tracked = shard.pending.entry(id).or_insert_with(|| Tracked {
            expires_at: transaction.get_window().expires_at,
            is_accepted: false,
            open_call_count: 0,
            subscribers: SmallVec::new(),
        });
        tracked.open_call_count += 1;
        if let Some(subscriber) = subscriber {
            tracked.subscribers.retain(|other| !other.connection.ptr_eq(&subscriber.connection));
            if tracked.subscribers.len() == MAX_SUBSCRIBERS_PER_TRANSACTION {
                tracked.subscribers.remove(0);
            }
            tracked.subscribers.push(subscriber.clone());
        }
        Some(Registration { tracker: self, id, is_accepted: false, gap_count: shard.gap_count })
    }

    /// Returns the status of a transaction that is in no committed block.
    pub fn get_status(&self, id: &TransactionId) -> TransactionStatus {
        let shard = self.get_shard(id).lock();
        if shard.pending.get(id).is_some_and(|tracked| tracked.is_accepted) {
            TransactionStatus::Pending
        } else if shard.expired.contains(id) {
            TransactionStatus::Expired
        } else {
            TransactionStatus::Unknown
        }
    }

    /// Appends each subscriber of `ids` that takes early receipts, with the index of the ID.
    pub fn mark_executed(
        &self,
        ids: &[TransactionId],
        number: ExecutionNumber,
        subscribers: &mut Vec<(usize, Weak<Connection>)>,
    ) {
        let mut shards = self.lock_shards();
        for (index, id) in ids.iter().enumerate() {
            let Some(tracked) = shards[get_shard_index(id)].pending.get_mut(id) else { continue };
            for subscriber in tracked.subscribers.iter_mut().filter(|it| it.has_early_receipts) {
                subscriber.execution_number = Some(number);
                subscribers.push((index, subscriber.connection.clone()));
            }
        }
    }

    /// Forgets the committed `ids`. Appends each of their subscribers that lacks the receipt of the execution
    /// `number`, with the index of the ID.
    pub fn remove_committed(
        &self,
        ids: &[TransactionId],
        number: Option<ExecutionNumber>,
        subscribers: &mut Vec<(usize, Weak<Connection>)>,
    ) {
        let mut shards = self.lock_shards();
        let lacks_receipt = |it: &Subscriber| number.is_none() || it.execution_number != number;
        for (index, id) in ids.iter().enumerate() {
            if let Some(tracked) = shards[get_shard_index(id)].pending.remove(id) {
                subscribers.extend(
                    tracked.subscribers.into_iter().filter(lacks_receipt).map(|it| (index, it.connection)),
                );
            }
        }
    }

    /// A lock for each ID would keep the cache misses of the lookups from overlapping.
    fn lock_shards(&self) -> [MutexGuard<'_, Shard>; SHARD_COUNT] {
        self.shards.each_ref().map(Mutex::lock)
    }

    /// Makes every pending transaction unknown, after a gap in the feed. It may be in a skipped block,
    /// which a node that restored a snapshot never indexes. Its subscribers are still notified.
    pub fn forget_acceptances(&self) {
        for shard in &self.shards {
            let mut shard = shard.lock();
            shard.gap_count += 1;
            shard.pending.values_mut().for_each(|tracked| tracked.is_accepted = false);
        }
    }

    /// Marks as expired what no block at `block_time` or later can include.
    pub fn expire_transactions(&self, block_time: Timestamp) {
        for shard in &self.shards {
            let Shard { pending, expired, expiry_order, .. } = &mut *shard.lock();
            let is_expired =
                |_: &_, item: &mut Tracked| item.open_call_count == 0 && item.expires_at <= block_time;
            for (id, tracked) in pending.extract_if(is_expired) {
                if tracked.is_accepted && expired.insert(id) {
                    expiry_order.push_back(id);
                }
                if expiry_order.len() > MAX_EXPIRED_TRANSACTIONS / SHARD_COUNT
                    && let Some(oldest) = expiry_order.pop_front()
                {
                    expired.remove(&oldest);
                }
            }
        }
    }
}

impl Registration<'_> {
    pub fn record_decision(mut self, is_accepted: bool) {
        self.is_accepted = is_accepted;
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut shard = self.tracker.get_shard(&self.id).lock();
        let is_accepted = self.is_accepted && shard.gap_count == self.gap_count;
        if let Entry::Occupied(mut entry) = shard.pending.entry(self.id) {
            let tracked = entry.get_mut();
            tracked.is_accepted |= is_accepted;
            tracked.open_call_count = tracked.open_call_count.saturating_sub(1);
            if !tracked.is_accepted && tracked.open_call_count == 0 {
                entry.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::ChainId;
    use jonquil_types::testing::sign_transaction;

    use super::*;

    #[test]
    fn an_acceptance_that_is_recorded_after_a_gap_never_becomes_an_expiry() {
        for (has_gap, expected) in [(false, TransactionStatus::Expired), (true, TransactionStatus::Unknown)] {
            let (tracker, transaction) =
                (Tracker::default(), sign_transaction(ChainId::default(), 0, 0, Timestamp(0), b""));
            let registration = tracker.register_transaction(&transaction, None).unwrap();
            if has_gap {
                tracker.forget_acceptances();
            }
            registration.record_decision(true);
            tracker.expire_transactions(transaction.get_window().expires_at);
            assert_eq!(tracker.get_status(&transaction.get_id()), expected);
        }
    }
}
