//! The transactions submitted through this node that are not yet confirmed, and who waits for them.
//!
//! A transaction is registered before the engine sees it, so no commit can pass unnoticed.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use jonquil_types::{Timestamp, Transaction, TransactionId, ValidityWindow};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::certificates::ExecutionNumber;
use super::refused::RefusedSet;
use crate::connection::Connection;
use crate::limits::{MAX_EXPIRED_TRANSACTIONS, MAX_TRACKED_TRANSACTIONS};
use crate::quota::ClientId;

/// Shards keep each resize and each expiry sweep short.
const SHARD_COUNT: usize = 32;
const MAX_SHARD_WEIGHT: usize = MAX_TRACKED_TRANSACTIONS / SHARD_COUNT;
/// An eviction visits the whole shard, so it frees room for many registrations.
const EVICTED_SHARD_WEIGHT: usize = MAX_SHARD_WEIGHT / 16;
/// Past this limit, the connection with the most refused transactions is closed.
const MAX_SHARD_REFUSALS: usize = MAX_SHARD_WEIGHT;

#[derive(Default)]
pub struct Tracker {
    shards: [Mutex<Shard>; SHARD_COUNT],
    sweep_count: AtomicUsize,
}

#[derive(Default)]
struct Shard {
    pending: HashMap<TransactionId, Tracked>,
    /// At least the summed weight of `pending`. An expiry sweep or an eviction makes it exact.
    weight_bound: usize,
    expired: HashMap<TransactionId, ValidityWindow>,
    expiry_order: VecDeque<TransactionId>,
    registration_count: u64,
    refused: RefusedSet,
    /// The block time of the last expiry sweep.
    block_time: Timestamp,
}

struct Tracked {
    /// Distinguishes this entry from an earlier one of the same transaction, which a commit or a gap has removed.
    number: u64,
    window: ValidityWindow,
    /// The client that sent the transaction first.
    client: ClientId,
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

/// One open call for one transaction. Dropping it keeps only the subscribers of one that was never accepted.
pub struct Registration<'a> {
    tracker: &'a Tracker,
    id: TransactionId,
    is_accepted: bool,
    /// The `number` of its entry. The decision of this call says nothing about a later entry.
    number: u64,
}

impl Tracked {
    fn get_weight(&self) -> usize {
        self.subscribers.len().max(1)
    }

    fn end_subscriptions(self, reason: &'static str) {
        let connections = self.subscribers.iter().filter_map(|subscriber| subscriber.connection.upgrade());
        connections.for_each(|connection| connection.end_confirmations(reason));
    }
}

impl Shard {
    /// Returns the `number` of the entry of `transaction`.
    fn add_call(
        &mut self,
        transaction: &Transaction,
        client: ClientId,
        subscriber: Option<Subscriber>,
    ) -> u64 {
        if self.weight_bound >= MAX_SHARD_WEIGHT {
            self.evict_transactions();
        }
        self.weight_bound += 1;
        self.registration_count += 1;
        let tracked = self.pending.entry(transaction.get_id()).or_insert_with(|| Tracked {
            number: self.registration_count,
            window: transaction.get_window(),
            client,
            is_accepted: false,
            open_call_count: 0,
            subscribers: SmallVec::new(),
        });
        tracked.open_call_count += 1;
        if let Some(subscriber) = subscriber {
            tracked.subscribers.retain(|other| {
                other.connection.strong_count() > 0 && !other.connection.ptr_eq(&subscriber.connection)
            });
            tracked.subscribers.push(subscriber);
        }
        tracked.number
    }

    fn add_refused(&mut self, id: &TransactionId, expires_at: Timestamp, connection: Weak<Connection>) {
        if expires_at <= self.block_time {
            return;
        }
        if self.refused.get_subscriber_count() >= MAX_SHARD_REFUSALS {
            let reason = "this connection has too many refused transactions; reconnect and resend";
            self.expire_refused();
            let max_count = MAX_SHARD_REFUSALS - EVICTED_SHARD_WEIGHT;
            self.refused.evict_connections(
                max_count,
                |it| it.get_quota().id,
                |it| it.end_confirmations(reason),
            );
        }
        self.refused.add_subscriber(id, expires_at, connection);
    }

    fn expire_refused(&mut self) {
        self.refused.retain_subscribers(|_, expires_at| expires_at > self.block_time);
    }

    /// Evicts from the clients with the most entries, latest `valid_from` first. The mempool does not report what it
    /// drops, so a refusal instead would let one client's dropped transactions exclude all other clients.
    #[cold]
    fn evict_transactions(&mut self) {
        let mut clients: HashMap<ClientId, (usize, Vec<_>)> = HashMap::default();
        for (id, tracked) in &self.pending {
            let (weight, entries) = clients.entry(tracked.client).or_default();
            *weight += tracked.get_weight();
            entries.push((tracked.window.valid_from, Reverse(tracked.number), *id));
        }
        let (weights, mut queues): (Vec<_>, Vec<_>) =
            clients.into_values().map(|(weight, entries)| (weight, BinaryHeap::from(entries))).unzip();
        self.weight_bound = weights.iter().sum();
        let mut weights: BinaryHeap<_> = weights.into_iter().zip(0usize..).collect();
        while self.weight_bound > MAX_SHARD_WEIGHT - EVICTED_SHARD_WEIGHT
            && let Some((weight, index)) = weights.pop()
            && let Some(tracked) = queues[index].pop().and_then(|(.., id)| self.pending.remove(&id))
        {
            self.weight_bound -= tracked.get_weight();
            weights.push((weight - tracked.get_weight(), index));
            tracked.end_subscriptions("this address has too many pending transactions; reconnect and resend");
        }
    }
}

fn get_shard_index(id: &TransactionId) -> usize {
    usize::from(id.0[0]) % SHARD_COUNT
}

impl Tracker {
    fn get_shard(&self, id: &TransactionId) -> &Mutex<Shard> {
        &self.shards[get_shard_index(id)]
    }

    /// Returns one registration for each of `transactions`.
    pub fn register_transactions(
        &self,
        transactions: &[Transaction],
        client: ClientId,
        subscriber: Option<&Subscriber>,
    ) -> Vec<Registration<'_>> {
        let register_transaction = |transaction: &Transaction| {
            let id = transaction.get_id();
            let number = self.get_shard(&id).lock().add_call(transaction, client, subscriber.cloned());
            Registration { tracker: self, id, is_accepted: false, number }
        };
        transactions.iter().map(register_transaction).collect()
    }

    /// Takes a transaction that is refused without a registration.
    pub fn register_refused(&self, transaction: &Transaction, connection: &Arc<Connection>) {
        let (id, expires_at) = (transaction.get_id(), transaction.get_window().expires_at);
        self.get_shard(&id).lock().add_refused(&id, expires_at, Arc::downgrade(connection));
    }

    /// Returns the window of a transaction that this node has accepted, and that no dispatched block has included since.
    pub fn get_accepted_window(&self, id: &TransactionId) -> Option<ValidityWindow> {
        let shard = self.get_shard(id).lock();
        let pending = shard.pending.get(id).filter(|tracked| tracked.is_accepted);
        pending.map(|tracked| tracked.window).or_else(|| shard.expired.get(id).copied())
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
            // A follower executes pushed bodies without validation, so `ids` may repeat one.
            let subscribers_of_id = tracked.subscribers.iter_mut();
            for subscriber in
                subscribers_of_id.filter(|it| it.has_early_receipts && it.execution_number != Some(number))
            {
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
            let Shard { pending, refused, .. } = &mut *shards[get_shard_index(id)];
            let registered = pending.remove(id).map(|tracked| tracked.subscribers).unwrap_or_default();
            for connection in refused.get_subscribers(id) {
                if !registered.iter().any(|it| it.connection.ptr_eq(connection)) {
                    subscribers.push((index, connection.clone()));
                }
            }
            subscribers.extend(registered.into_iter().filter(lacks_receipt).map(|it| (index, it.connection)));
        }
    }

    /// A lock for each ID would keep the cache misses of the lookups from overlapping.
    fn lock_shards(&self) -> [MutexGuard<'_, Shard>; SHARD_COUNT] {
        self.shards.each_ref().map(Mutex::lock)
    }

    /// Forgets the transactions that a skipped block up to `block_time` may include, and closes the connections of
    /// their subscribers with `reason`.
    pub fn remove_valid_transactions(&self, block_time: Timestamp, reason: &'static str) {
        for shard in &self.shards {
            let Shard { pending, refused, block_time: swept_time, .. } = &mut *shard.lock();
            refused.retain_subscribers(|connection, expires_at| {
                if expires_at > *swept_time {
                    connection.end_confirmations(reason);
                }
                false
            });
            let removed = pending.extract_if(|_, tracked| tracked.window.valid_from <= block_time);
            removed.for_each(|(_, tracked)| tracked.end_subscriptions(reason));
        }
    }

    /// Marks as expired what no block at `block_time` or later can include.
    pub fn expire_transactions(&self, block_time: Timestamp) {
        let sweep_index = self.sweep_count.fetch_add(1, Ordering::Relaxed) % SHARD_COUNT;
        for (index, shard) in self.shards.iter().enumerate() {
            let shard = &mut *shard.lock();
            shard.block_time = block_time;
            // One shard at a time, so that the refusals of an overload do not delay confirmations.
            if index == sweep_index {
                shard.expire_refused();
            }
            let Shard { pending, weight_bound, expired, expiry_order, .. } = shard;
            *weight_bound = 0;
            let is_expired = |_: &_, item: &mut Tracked| {
                let is_expired = item.open_call_count == 0 && item.window.expires_at <= block_time;
                *weight_bound += if is_expired { 0 } else { item.get_weight() };
                is_expired
            };
            for (id, tracked) in pending.extract_if(is_expired) {
                if tracked.is_accepted && expired.insert(id, tracked.window).is_none() {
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
    pub fn record_decision(&mut self, is_accepted: bool) {
        self.is_accepted = is_accepted;
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut shard = self.tracker.get_shard(&self.id).lock();
        if let Entry::Occupied(mut entry) = shard.pending.entry(self.id)
            && entry.get().number == self.number
        {
            let tracked = entry.get_mut();
            tracked.is_accepted |= self.is_accepted;
            tracked.open_call_count -= 1;
            if !tracked.is_accepted && tracked.open_call_count == 0 {
                let Tracked { window, subscribers, .. } = entry.remove();
                subscribers
                    .into_iter()
                    .for_each(|it| shard.add_refused(&self.id, window.expires_at, it.connection));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::ChainId;
    use jonquil_types::testing::{derive_account_key, sign_transaction};

    use super::*;

    fn register_transaction<'a>(
        tracker: &'a Tracker,
        transaction: &Transaction,
        client: ClientId,
    ) -> Registration<'a> {
        tracker.register_transactions(std::slice::from_ref(transaction), client, None).remove(0)
    }

    #[test]
    fn an_acceptance_that_is_recorded_after_a_gap_never_becomes_an_expiry() {
        for has_gap in [false, true] {
            let (tracker, transaction) =
                (Tracker::default(), sign_transaction(ChainId::default(), 0, 0, Timestamp(0), b""));
            let (mut registration, window) =
                (register_transaction(&tracker, &transaction, 0), transaction.get_window());
            if has_gap {
                tracker.remove_valid_transactions(window.valid_from, "");
            }
            registration.record_decision(true);
            drop(registration);
            tracker.expire_transactions(window.expires_at);
            assert_eq!(tracker.get_accepted_window(&transaction.get_id()), (!has_gap).then_some(window));
        }
    }

    #[test]
    fn an_acceptance_from_before_the_commit_does_not_apply_to_a_resend() {
        let (tracker, transaction) =
            (Tracker::default(), sign_transaction(ChainId::default(), 0, 0, Timestamp(0), b""));
        let mut first = register_transaction(&tracker, &transaction, 0);
        tracker.remove_committed(&[transaction.get_id()], None, &mut Vec::new());
        let mut resend = register_transaction(&tracker, &transaction, 0);
        first.record_decision(true);
        resend.record_decision(false);
        drop((first, resend));
        assert_eq!(tracker.get_accepted_window(&transaction.get_id()), None);
    }

    #[test]
    fn a_full_tracker_evicts_only_from_the_client_with_the_most_transactions() {
        let (tracker, signer) = (Tracker::default(), derive_account_key(0, 0).get_public_key());
        let window = ValidityWindow { valid_from: Timestamp(0), expires_at: Timestamp(1) };
        let build_transaction = |nonce| {
            Transaction::sign_externally(signer, nonce, window, b"", |_| jonquil_types::Signature([0; 64]))
        };
        let mut transactions =
            (0..).flat_map(build_transaction).filter(|item| get_shard_index(&item.get_id()) == 0);
        let mut accept_transactions = |client, count| -> Vec<_> {
            let accept_transaction = |item: Transaction| {
                register_transaction(&tracker, &item, client).record_decision(true);
                item.get_id()
            };
            transactions.by_ref().take(count).map(accept_transaction).collect()
        };
        let earlier_ids = accept_transactions(1, 100);
        accept_transactions(2, MAX_SHARD_WEIGHT);
        let later_ids = accept_transactions(3, 100);
        assert!(earlier_ids.iter().chain(&later_ids).all(|id| tracker.get_accepted_window(id).is_some()));
        assert!(tracker.shards[0].lock().pending.len() <= MAX_SHARD_WEIGHT);
    }
}
