//! The forwarded transactions that no block includes yet, their order, and when each is resent. Free of I/O.
//!
//! Invariant: an entry holds back the later ones of its signer until one of them *passes* it, and no upstream can admit a
//! later send of a passed entry. Only an entry that the upstreams have refused for good, or whose nonce another has, is passed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashMap;
use jonquil_types::{
    Address, Backoff, Block, Height, NonceKey, PredecessorId, Timestamp, Transaction, TransactionId,
};

use super::ended_predecessors::EndedPredecessors;
use super::get_charged_size;
use super::known_nonces::KnownNonces;
use crate::wire::OrderedTransaction;

/// Current and post-dated transactions each have this limit. Further ones are refused.
const MAX_UNCONFIRMED_BYTES: usize = 256 << 20;
/// A later `valid_from` does not postpone a resend further. A silent upstream has not checked it.
const MAX_RESEND_LEAD: Duration = Duration::from_secs(120);
/// A transaction that becomes valid later than this neither gets nor is an implied predecessor, as in gossip.
const MAX_ORDERED_LEAD: Duration = Duration::from_secs(4);
/// A committed transaction that expires within this time may do so before the first resends of its successor.
const SHORT_LIFETIME: Duration = Duration::from_secs(10);
/// A transaction is resent once this time has passed, and one block for each `TIME_PER_BLOCK` of it.
const RESEND_TIMEOUT: Backoff = Backoff::new(Duration::from_millis(800), Duration::MAX);
const TIME_PER_BLOCK: Duration = Duration::from_millis(200);
/// The transaction is then forgotten. Its client can still resend it.
const MAX_RESEND_COUNT: u32 = 5;
/// An upstream is dropping if at one block it has more than this many overdue transactions per committed one.
const MAX_OVERDUE_RATIO: f64 = 0.1;

pub(super) enum Tracking {
    Started,
    /// It is not sent again, and the open delivery has no result yet.
    InDelivery,
    /// It is being resent, and an upstream has or may have accepted it before.
    InRedelivery,
    Full,
}

struct Entry {
    transaction: Transaction,
    /// The position in the order of submission.
    number: u64,
    /// What the submitter has named whose delivery was accepted first. Resends use it.
    predecessor: Option<PredecessorId>,
    /// The last upstream that has or may have accepted it.
    upstream: Option<usize>,
    /// Whether it is in `implied_order` from its first send on.
    is_ordered: bool,
    /// It remains only until its open deliveries end.
    is_passed: bool,
    is_post_dated: bool,
    /// Whether a block that this set has not seen may include it.
    may_be_committed: bool,
    resend_count: u32,
    /// Its key in `schedule`.
    deadline: Option<Deadline>,
    min_resend_height: Height,
}

/// A transaction and the predecessor that its submitter has named. That is not signed, so a false one must not decide
/// the delivery of another submitter.
pub(super) type DeliveryKey = (TransactionId, Option<PredecessorId>);

/// The number keeps the order of submission.
type Deadline = (Timestamp, u64);

/// The transactions to resend that one upstream had accepted.
#[derive(Clone, Default)]
pub(super) struct Overdue {
    pub transactions: Vec<Transaction>,
    pub is_dropping: bool,
}

pub(super) struct UnconfirmedSet {
    entries: HashMap<TransactionId, Entry>,
    deliveries: BTreeSet<DeliveryKey>,
    schedule: BTreeMap<Deadline, TransactionId>,
    /// The entries whose submitters have named no predecessor, by signer and number. Each implies the previous one.
    /// The others are left out, because their submitters may resend their predecessors after them.
    implied_order: BTreeMap<(Address, u64), TransactionId>,
    /// The entry of `implied_order` that has each nonce.
    nonce_holders: HashMap<NonceKey, TransactionId>,
    /// The entries that are reported as pending although the upstreams have last refused them for good, by signer and number.
    /// Each has `next_number` at that refusal.
    refused: BTreeMap<(Address, u64), (TransactionId, u64)>,
    ended_predecessors: EndedPredecessors,
    pub known_nonces: KnownNonces,
    next_number: u64,
    /// The counts are indexed by `is_post_dated`.
    byte_counts: [usize; 2],
    height: Height,
    block_time: Timestamp,
    upstream_count: usize,
}

fn is_in_delivery(deliveries: &BTreeSet<DeliveryKey>, id: TransactionId) -> bool {
    deliveries.range((id, None)..).next().is_some_and(|key| key.0 == id)
}

impl Entry {
    fn get_order_key(&self) -> (Address, u64) {
        (self.transaction.get_signer(), self.number)
    }
}

impl UnconfirmedSet {
    pub fn new(upstream_count: usize) -> Self {
        Self {
            entries: HashMap::default(),
            deliveries: BTreeSet::new(),
            schedule: BTreeMap::new(),
            implied_order: BTreeMap::new(),
            refused: BTreeMap::new(),
            ended_predecessors: EndedPredecessors::default(),
            known_nonces: KnownNonces::new(),
            nonce_holders: HashMap::default(),
            next_number: 0,
            byte_counts: [0; 2],
            height: Height(0),
            block_time: Timestamp(0),
            upstream_count,
        }
    }

    pub fn begin_delivery(
        &mut self,
        transaction: &Transaction,
        predecessor: Option<PredecessorId>,
        now: Timestamp,
    ) -> Tracking {
        let id = transaction.get_id();
        if self.deliveries.contains(&(id, predecessor)) {
            let is_accepted = self.entries.get(&id).is_some_and(|entry| entry.upstream.is_some());
            return if is_accepted { Tracking::InRedelivery } else { Tracking::InDelivery };
        }
        if !self.entries.contains_key(&id) && !self.try_insert_entry(transaction, now) {
            return Tracking::Full;
        }
        let entry = self.entries.get_mut(&id).expect("the transaction has an entry");
        if predecessor.is_none()
            && entry.upstream.is_none()
            && !entry.is_passed
            && transaction.get_window().valid_from <= now + MAX_ORDERED_LEAD
        {
            entry.is_ordered = true;
        }
        self.deliveries.insert((id, predecessor));
        Tracking::Started
    }

    fn try_insert_entry(&mut self, transaction: &Transaction, now: Timestamp) -> bool {
        let is_post_dated = transaction.get_window().valid_from > now;
        let byte_count = &mut self.byte_counts[usize::from(is_post_dated)];
        if *byte_count >= MAX_UNCONFIRMED_BYTES {
            return false;
        }
        *byte_count += get_charged_size(transaction);
        self.next_number += 1;
        let entry = Entry {
            transaction: transaction.clone(),
            number: self.next_number,
            predecessor: None,
            upstream: None,
            is_ordered: false,
            is_passed: false,
            is_post_dated,
            may_be_committed: false,
            resend_count: 0,
            deadline: None,
            min_resend_height: Height(0),
        };
        self.entries.insert(transaction.get_id(), entry);
        self.known_nonces.add_unconfirmed(transaction);
        true
    }

    /// `predecessor` is that of `begin_delivery`, and `upstream` is `None` if all refused. A client's own resend does not
    /// postpone the next resend.
    pub fn end_delivery(
        &mut self,
        transaction: &Transaction,
        predecessor: Option<PredecessorId>,
        upstream: Option<usize>,
        height: Height,
        now: Timestamp,
    ) {
        let id = transaction.get_id();
        self.deliveries.remove(&(id, predecessor));
        let Some(entry) = self.entries.get_mut(&id) else { return };
        if entry.upstream.is_none() {
            entry.predecessor = predecessor;
        }
        entry.upstream = upstream.or(entry.upstream);
        if entry.upstream.is_none() || entry.is_passed || entry.resend_count == MAX_RESEND_COUNT {
            if !is_in_delivery(&self.deliveries, id) {
                self.remove_entry(id);
            }
        } else if entry.deadline.is_none() {
            let timeout = RESEND_TIMEOUT.compute_delay(entry.resend_count);
            let deadline = (
                transaction.get_window().valid_from.clamp(now, now + MAX_RESEND_LEAD) + timeout,
                entry.number,
            );
            entry.min_resend_height = height + (timeout.as_millis() / TIME_PER_BLOCK.as_millis()) as u64;
            entry.deadline = Some(deadline);
            self.schedule.insert(deadline, id);
        }
    }

    /// Call it before each send of `transaction`. It passes the duplicates before it: behind a missing predecessor a
    /// validator shows no conflict, so each retry would find only one.
    pub fn join_order(&mut self, transaction: &Transaction) {
        let Some(entry) = self.entries.get(&transaction.get_id()).filter(|entry| entry.is_ordered) else {
            return;
        };
        let (signer, number) = entry.get_order_key();
        self.implied_order.insert((signer, number), transaction.get_id());
        if self.is_duplicate(transaction) {
            return;
        }
        self.nonce_holders.insert(transaction.get_nonce_key(), transaction.get_id());
        let duplicates = self.iter_earlier(signer, number).take_while(|earlier| self.is_duplicate(earlier));
        Vec::from_iter(duplicates.map(Transaction::get_id)).into_iter().for_each(|id| self.pass_entry(id));
    }

    /// Returns the unexpired transactions of `implied_order` before `number`, the latest first.
    fn iter_earlier(&self, signer: Address, number: u64) -> impl Iterator<Item = &Transaction> {
        let ids = self.implied_order.range((signer, 0)..(signer, number)).rev();
        let transactions = ids.map(|(_, id)| &self.entries[id].transaction);
        transactions.filter(|it| it.get_window().expires_at > self.block_time)
    }

    fn is_duplicate(&self, transaction: &Transaction) -> bool {
        self.find_nonce_holder(transaction).is_some_and(|holder| holder != transaction)
    }

    fn find_nonce_holder(&self, transaction: &Transaction) -> Option<&Transaction> {
        let holder = &self.entries[self.nonce_holders.get(&transaction.get_nonce_key())?].transaction;
        (holder.get_window().expires_at > self.block_time).then_some(holder)
    }

    fn leave_order(&mut self, id: TransactionId) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        entry.is_ordered = false;
        self.implied_order.remove(&entry.get_order_key());
        self.refused.remove(&entry.get_order_key());
        let nonce_key = entry.transaction.get_nonce_key();
        if self.nonce_holders.get(&nonce_key) == Some(&id) {
            self.nonce_holders.remove(&nonce_key);
        }
    }

    /// Returns the predecessor to send with `transaction`, whose submitter has named `named_predecessor`.
    pub fn choose_predecessor(
        &self,
        transaction: &Transaction,
        named_predecessor: Option<PredecessorId>,
    ) -> Option<PredecessorId> {
        let Some(predecessor) = named_predecessor else { return self.find_implied_predecessor(transaction) };
        // Such a submission only asks for a verdict.
        if predecessor.nonce == transaction.get_nonce() {
            return named_predecessor;
        }
        let number = self.entries.get(&transaction.get_id()).map_or(u64::MAX, |entry| entry.number);
        self.ended_predecessors.resolve_predecessor(transaction.get_signer(), number, predecessor)
    }

    /// Returns the predecessor of `transaction` for a submitter that has named none.
    pub fn find_implied_predecessor(&self, transaction: &Transaction) -> Option<PredecessorId> {
        let entry = self.entries.get(&transaction.get_id()).filter(|it| it.is_ordered || it.is_passed)?;
        // No validator admits a transaction after one with its nonce.
        let predecessor = if self.is_duplicate(transaction) {
            self.find_nonce_holder(transaction)
        } else if entry.is_passed {
            Some(transaction)
        } else {
            self.iter_earlier(transaction.get_signer(), entry.number).next()
        };
        predecessor.map(PredecessorId::from_transaction)
    }

    /// Pairs each of `transactions`, whose resend has just begun, with the predecessor of that delivery.
    pub fn add_predecessors(&self, transactions: Vec<Transaction>) -> Vec<OrderedTransaction> {
        let get_predecessor = |transaction: &Transaction| self.entries[&transaction.get_id()].predecessor;
        transactions.into_iter().map(|it| (it.clone(), get_predecessor(&it))).collect()
    }

    /// Call it when the upstreams refuse `transaction` for good. A deposit or the end of another window can still make it
    /// valid, so it is resent until it is passed.
    pub fn record_refusal(&mut self, transaction: &Transaction) {
        if let Some(entry) = self.entries.get(&transaction.get_id()) {
            self.refused.insert(entry.get_order_key(), (transaction.get_id(), self.next_number));
        }
    }

    /// Lets the successors that name `transaction` wait for it again. Its submitter has passed the refused ones before it.
    pub fn record_acceptance(&mut self, transaction: &Transaction) {
        let Some((signer, number)) = self.entries.get(&transaction.get_id()).map(Entry::get_order_key) else {
            return;
        };
        self.ended_predecessors.remove_record(transaction);
        self.refused.remove(&(signer, number));
        let ids = self.refused.range((signer, 0)..(signer, number)).map(|(_, (id, _))| *id);
        Vec::from_iter(ids).into_iter().for_each(|id| self.pass_entry(id));
    }

    /// Call it when `transaction` lacks only its predecessor, and so is valid itself. It passes the entries that were refused
    /// since its submission, or ever if its submitter no longer waits for a result. Returns whether there were any.
    pub fn pass_refused(&mut self, transaction: &Transaction) -> bool {
        let Some(entry) = self.entries.get(&transaction.get_id()) else { return false };
        let refused =
            self.refused.range((transaction.get_signer(), 0)..entry.get_order_key()).map(|item| *item.1);
        let is_passed = |(id, number): &(TransactionId, u64)| {
            (*number >= entry.number || entry.upstream.is_some()) && !is_in_delivery(&self.deliveries, *id)
        };
        let passed = Vec::from_iter(refused.filter(is_passed));
        passed.iter().for_each(|(id, _)| self.pass_entry(*id));
        !passed.is_empty()
    }

    fn pass_entry(&mut self, id: TransactionId) {
        let entry = &self.entries[&id];
        // Otherwise its submitter learns of the refusal, and decides on the successors that name it.
        if entry.upstream.is_some() && !self.is_duplicate(&entry.transaction) {
            let replacement = self.choose_predecessor(&entry.transaction, entry.predecessor);
            self.ended_predecessors.record_end(&entry.transaction, replacement, self.next_number, true);
        }
        self.entries.entry(id).and_modify(|entry| entry.is_passed = true);
        if is_in_delivery(&self.deliveries, id) {
            self.leave_order(id);
        } else {
            self.remove_entry(id);
        }
    }

    pub fn sort_transactions(&self, transactions: &mut [OrderedTransaction]) {
        transactions.sort_by_cached_key(|it| self.entries.get(&it.0.get_id()).map(|entry| entry.number));
    }

    /// Begins the delivery of the implied predecessors of `signer` that an upstream has accepted, and returns them.
    pub fn begin_signer_resend(&mut self, signer: Address) -> Vec<Transaction> {
        let ids = self.implied_order.range((signer, 0)..=(signer, u64::MAX)).map(|item| *item.1).collect();
        self.begin_resends(ids)
    }

    /// Begins the delivery of the current transactions that another upstream than `upstream` has accepted, and
    /// returns them.
    pub fn begin_failover(&mut self, upstream: usize, now: Timestamp) -> Vec<Transaction> {
        let ids = self
            .schedule
            .range(..=(now + MAX_ORDERED_LEAD + RESEND_TIMEOUT.compute_delay(MAX_RESEND_COUNT), u64::MAX))
            .map(|item| *item.1);
        let is_moved = |id: &TransactionId| {
            let entry = &self.entries[id];
            entry.upstream != Some(upstream)
                && entry.transaction.get_window().valid_from <= now + MAX_ORDERED_LEAD
        };
        self.begin_resends(ids.filter(is_moved).collect())
    }

    /// Restarts their timeouts, so that the next upstream is not blamed for the time at the previous one.
    pub fn begin_resends(&mut self, ids: Vec<TransactionId>) -> Vec<Transaction> {
        let begin_resend = |id: TransactionId| {
            let entry = self.entries.get_mut(&id)?;
            if is_in_delivery(&self.deliveries, id)
                || entry.transaction.get_window().expires_at <= self.block_time
            {
                return None;
            }
            self.deliveries.insert((id, entry.predecessor));
            entry.deadline.take().inspect(|deadline| _ = self.schedule.remove(deadline));
            Some(entry.transaction.clone())
        };
        ids.into_iter().filter_map(begin_resend).collect()
    }

    fn remove_entry(&mut self, id: TransactionId) -> Option<Entry> {
        self.leave_order(id);
        let entry = self.entries.remove(&id)?;
        self.known_nonces.remove_unconfirmed(&entry.transaction);
        self.byte_counts[usize::from(entry.is_post_dated)] -= get_charged_size(&entry.transaction);
        entry.deadline.inspect(|deadline| _ = self.schedule.remove(deadline));
        Some(entry)
    }

    /// Forgets the transactions of the committed `block`, and begins the delivery of the overdue ones,
    /// which it returns by upstream.
    pub fn record_block(&mut self, block: &Block, now: Timestamp) -> Vec<Overdue> {
        self.block_time = block.get_header().time;
        self.known_nonces.record_block(block);
        // A snapshot or a full queue skips blocks.
        if std::mem::replace(&mut self.height, block.get_height()) + 1 != block.get_height() {
            self.entries.values_mut().for_each(|entry| entry.may_be_committed = true);
        }
        let mut committed_counts = vec![0usize; self.upstream_count];
        for transaction in block.get_transactions() {
            let Some(entry) = self.remove_entry(transaction.get_id()) else { continue };
            entry.upstream.inspect(|upstream| committed_counts[*upstream] += 1);
            if transaction.get_window().expires_at <= self.block_time + SHORT_LIFETIME {
                self.ended_predecessors.record_end(transaction, None, self.next_number, false);
            }
        }
        let is_due = |_: &Deadline, id: &mut TransactionId| {
            self.entries.get(id).is_none_or(|entry| {
                !is_in_delivery(&self.deliveries, *id) && entry.min_resend_height <= block.get_height()
            })
        };
        let due_ids: Vec<_> = self.schedule.extract_if(..(now, u64::MAX), is_due).map(|(_, id)| id).collect();
        let mut overdue = vec![Overdue::default(); self.upstream_count];
        let mut first_resend_counts = vec![0usize; self.upstream_count];
        for id in due_ids {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            if entry.transaction.get_window().expires_at <= block.get_header().time {
                let (transaction, predecessor) = (entry.transaction.clone(), entry.predecessor);
                let replacement = self.choose_predecessor(&transaction, predecessor);
                self.ended_predecessors.record_end(&transaction, replacement, self.next_number, false);
                self.remove_entry(id);
                continue;
            }
            entry.deadline = None;
            self.deliveries.insert((id, entry.predecessor));
            entry.resend_count += 1;
            overdue[entry.upstream.unwrap_or(0)].transactions.push(entry.transaction.clone());
            // A transaction that a second upstream cannot get committed either says nothing about it.
            let is_dropped = entry.resend_count == 1
                && !entry.may_be_committed
                && entry.transaction.get_window().valid_from <= now;
            if let Some(upstream) = entry.upstream.filter(|_| is_dropped) {
                first_resend_counts[upstream] += 1;
            }
        }
        for (upstream, overdue) in overdue.iter_mut().enumerate() {
            overdue.is_dropping =
                first_resend_counts[upstream] as f64 > committed_counts[upstream] as f64 * MAX_OVERDUE_RATIO;
        }
        overdue
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::{derive_account_key, sign_transaction};
    use jonquil_types::{BlockPosition, ChainId, ValidityWindow};
    use rand::{RngExt, SeedableRng};

    use super::*;

    const BLOCK_INTERVAL: Duration = Duration::from_millis(200);

    /// Upstream 0 drops each transaction with `drop_probability`, and upstream 1 drops none. Returns the
    /// number of resends and whether upstream 0 was blamed.
    fn simulate_forwarding(seed: u64, drop_probability: f64) -> (usize, bool) {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut set, mut mempool) = (UnconfirmedSet::new(2), Vec::new());
        let (mut accepted_count, mut committed_count, mut resent_count, mut is_blamed) = (0, 0, 0, false);
        for height in (1..40).map(Height) {
            let time = Timestamp(0) + BLOCK_INTERVAL * (100 + height.0 as u32);
            committed_count += mempool.len();
            let position = BlockPosition { height, time, ..Default::default() };
            let overdue =
                set.record_block(&Block::new(position, Default::default(), mempool.split_off(0)), time);
            assert!(overdue[1].transactions.is_empty() && !overdue[1].is_dropping);
            assert!(overdue[0].transactions.is_sorted_by_key(Transaction::get_nonce));
            is_blamed |= overdue[0].is_dropping;
            for transaction in &overdue[0].transactions {
                set.end_delivery(transaction, None, Some(1), height, time);
                mempool.push(transaction.clone());
                resent_count += 1;
            }
            for index in 0..if height.0 < 25 { random.random_range(0..20) } else { 0 } {
                let transaction = sign_transaction(ChainId::default(), 0, height.0 * 100 + index, time, b"");
                assert!(matches!(set.begin_delivery(&transaction, None, time), Tracking::Started));
                let is_refused = random.random_bool(0.1);
                // A duplicate during the delivery shares its result, and so must not keep a refused transaction.
                let is_duplicated = drop_probability > 0.0 && random.random_bool(0.2);
                assert!(
                    !is_duplicated
                        || matches!(set.begin_delivery(&transaction, None, time), Tracking::InDelivery)
                );
                set.end_delivery(&transaction, None, (!is_refused).then_some(0), height, time);
                accepted_count += usize::from(!is_refused);
                mempool.extend((!is_refused && !random.random_bool(drop_probability)).then_some(transaction));
            }
        }
        assert_eq!(committed_count, accepted_count, "seed {seed}");
        assert_eq!((set.entries.len(), set.schedule.len(), set.byte_counts), (0, 0, [0; 2]), "seed {seed}");
        (resent_count, is_blamed)
    }

    #[test]
    fn each_acknowledged_transaction_commits_once_and_only_a_dropping_upstream_is_blamed() {
        for seed in 0..10 {
            assert_eq!(simulate_forwarding(seed, 0.0), (0, false));
            assert!(matches!(simulate_forwarding(seed, 0.3), (1.., true)));
            assert!(matches!(simulate_forwarding(seed, 1.0), (1.., true)));
        }
    }

    fn build_empty_block(height: u64, time: Timestamp) -> Block {
        Block::new(
            BlockPosition { height: Height(height), time, ..Default::default() },
            Default::default(),
            Vec::new(),
        )
    }

    #[test]
    fn post_dated_transactions_have_their_own_limit_and_a_bounded_lifetime() {
        let (mut set, mut now) = (UnconfirmedSet::new(1), Timestamp(0) + Duration::from_secs(100));
        let sign_at = |nonce, time| sign_transaction(ChainId::default(), 0, nonce, time, b"");
        let distant = sign_at(0, now + Duration::from_secs(365 * 24 * 3600));
        set.begin_delivery(&distant, None, now);
        set.end_delivery(&distant, None, Some(0), Height(0), now);
        set.byte_counts[1] += MAX_UNCONFIRMED_BYTES;
        assert!(matches!(set.begin_delivery(&sign_at(1, now + MAX_RESEND_LEAD), None, now), Tracking::Full));
        assert!(matches!(set.begin_delivery(&sign_at(2, now), None, now), Tracking::Started));
        for height in 1..1000 {
            now = now + Duration::from_secs(1);
            let overdue = set.record_block(&build_empty_block(height, now), now).remove(0);
            assert!(!overdue.is_dropping);
            overdue
                .transactions
                .iter()
                .for_each(|item| set.end_delivery(item, None, None, Height(height), now));
        }
        assert_eq!(set.byte_counts[1], MAX_UNCONFIRMED_BYTES);
    }

    #[test]
    fn the_successor_of_an_expired_or_briefly_valid_transaction_names_what_is_still_pending() {
        for is_committed in [false, true] {
            let (mut set, now) = (UnconfirmedSet::new(1), Timestamp(0) + Duration::from_secs(100));
            let sign_for = |nonce, seconds| {
                let window =
                    ValidityWindow { valid_from: now, expires_at: now + Duration::from_secs(seconds) };
                Transaction::sign_payload(&derive_account_key(0, 0), ChainId::default(), nonce, window, b"")
                    .unwrap()
            };
            let [first, brief, last, late] =
                [(0, 30), (1, 1), (2, 30), (3, 30)].map(|it| sign_for(it.0, it.1));
            let name_nonce = |nonce| Some(PredecessorId::from_nonce(nonce));
            for (transaction, predecessor) in
                [(&first, None), (&brief, name_nonce(0)), (&last, name_nonce(1))]
            {
                set.begin_delivery(transaction, predecessor, now);
                set.end_delivery(transaction, predecessor, Some(0), Height(0), now);
            }
            let later = now + Duration::from_secs(1);
            let position = BlockPosition { height: Height(9), time: later, ..Default::default() };
            let transactions = if is_committed { vec![first, brief.clone()] } else { Vec::new() };
            set.record_block(&Block::new(position, Default::default(), transactions), later);
            let expected = name_nonce(0).filter(|_| !is_committed);
            assert_eq!(set.choose_predecessor(&last, name_nonce(1)), expected);
            set.begin_delivery(&late, name_nonce(1), later);
            assert_eq!(set.choose_predecessor(&late, name_nonce(1)), name_nonce(1));
            assert_eq!(
                set.choose_predecessor(&late, Some(PredecessorId::from_transaction(&brief))),
                expected
            );
        }
    }

    #[test]
    fn skipped_blocks_do_not_count_against_an_upstream() {
        let (mut set, now) = (UnconfirmedSet::new(1), Timestamp(0) + Duration::from_secs(100));
        let transaction = sign_transaction(ChainId::default(), 0, 0, now, b"");
        set.begin_delivery(&transaction, None, now);
        set.end_delivery(&transaction, None, Some(0), Height(0), now);
        let later = now + Duration::from_secs(1);
        let overdue = set.record_block(&build_empty_block(50, later), later).remove(0);
        assert_eq!((overdue.transactions, overdue.is_dropping), (vec![transaction], false));
    }
}
