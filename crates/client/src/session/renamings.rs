//! The replacements of one signer that change an order ID, until a verified receipt shows that the chain has had them.
//!
//! The chain stores no alias for a replacement that never executes. So each transaction states the [former IDs](FormerId) of
//! the IDs that it cancels or takes, and the chain decides which orders those name. Refusals, skips and submissions therefore
//! play no part here. `vectors/renamings.json` has test cases, and `journal/former-ids.md` the design.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use jonquil_exchange::{
    CLOCK_SKEW_ALLOWANCE, FORMER_ID_BYTES, FailureReason, FormerId, MAX_FORMER_IDS, MarketId, Operation,
    OrderId, Receipt,
};
use jonquil_types::limits::MAX_TRANSACTION_BYTES;
use jonquil_types::{SESSION_ENVELOPE_BYTES, Timestamp};
use serde::{Deserialize, Serialize};

use super::order_log::cancels_order;
use super::{POSITION_STEP, SignedOrder};

/// At twice this count, all but this many with the highest `valid_from` are forgotten.
const MAX_RENAMING_COUNT: usize = 4096;
/// Beyond it, a renaming loses its oldest new ID.
const MAX_NEW_ID_COUNT: usize = 64;

/// The market and the old ID of a renaming, and its `valid_from`.
type Key = (MarketId, OrderId, Timestamp);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(Key, Renaming)>", into = "Vec<(Key, Renaming)>")]
pub struct Renamings {
    renamings: BTreeMap<Key, Renaming>,
    /// The renamings that have each new ID.
    index: BTreeMap<OrderId, BTreeSet<Key>>,
    /// No renaming has a later `signed_at`.
    max_signed_at: Timestamp,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Renaming {
    /// The reading of the clock at its signing.
    signed_at: Timestamp,
    /// Its `valid_from`, unless the clock has stepped back since the signing of its order.
    signed_before: Timestamp,
    /// No transaction with a lower `valid_from` means its order. It is 0 unless the renaming is post-dated.
    applies_from: Timestamp,
    /// Its own new ID, and those of the replacements that continue it.
    new_ids: VecDeque<OrderId>,
}

/// A transaction that is being signed.
pub struct Signing<'a> {
    pub operation: &'a Operation,
    pub valid_from: Timestamp,
    /// The reading of the clock.
    pub now: Timestamp,
    /// The result of [`super::RecentOrders::list_ahead_orders`].
    pub ahead_orders: &'a [SignedOrder],
    /// The number of former IDs that it can have.
    pub capacity: usize,
}

/// Returns how many former IDs fit into a transaction with a payload of `payload_size` bytes.
pub fn compute_capacity(payload_size: usize) -> usize {
    let free_bytes = MAX_TRANSACTION_BYTES.saturating_sub(SESSION_ENVELOPE_BYTES + payload_size + 1);
    MAX_FORMER_IDS.min(free_bytes / FORMER_ID_BYTES)
}

impl Signing<'_> {
    /// Returns the `signed_before` of a renaming of `order_id` in this transaction.
    fn compute_bound(&self, market: MarketId, order_id: OrderId) -> Timestamp {
        let ahead = self.ahead_orders.iter().filter(|it| (it.market, it.order_id) == (market, order_id));
        ahead.map(|order| order.valid_from + POSITION_STEP).fold(self.valid_from, Ord::max)
    }
}

impl From<Renamings> for Vec<(Key, Renaming)> {
    fn from(renamings: Renamings) -> Self {
        renamings.renamings.into_iter().collect()
    }
}

impl From<Vec<(Key, Renaming)>> for Renamings {
    fn from(entries: Vec<(Key, Renaming)>) -> Self {
        let mut renamings = Self::default();
        for (key, renaming) in entries {
            renaming.new_ids.iter().for_each(|id| _ = renamings.index.entry(*id).or_default().insert(key));
            renamings.max_signed_at = renamings.max_signed_at.max(renaming.signed_at);
            renamings.renamings.insert(key, renaming);
        }
        renamings
    }
}

impl Renamings {
    pub fn is_empty(&self) -> bool {
        self.renamings.is_empty()
    }

    /// Records the renamings of a transaction, and returns the former IDs to sign with it.
    pub fn record_signing(&mut self, signing: &Signing<'_>) -> Vec<FormerId> {
        self.follow_clock(signing);
        let items = signing.operation.get_items();
        let mut statements = Vec::new();
        for (item_index, item) in (0..=u8::MAX).zip(items) {
            let keys = match *item {
                Operation::Cancel { market, order_id } => {
                    self.find_renamings(Some(market), order_id, signing)
                }
                Operation::CancelAll { .. } => self.find_missed_renamings(item, signing),
                Operation::Place { order_id, .. } => self.take_id(order_id, signing),
                Operation::Replace { market, order_id, new_order_id, .. } if order_id != new_order_id => {
                    let keys = self.take_id(new_order_id, signing);
                    self.insert_renaming(market, order_id, new_order_id, signing);
                    keys
                }
                _ => continue,
            };
            let build_statement = |key @ (market, order_id, _): Key| {
                (
                    key,
                    FormerId {
                        item_index,
                        market,
                        order_id,
                        signed_before: self.renamings[&key].signed_before,
                    },
                )
            };
            statements.extend(keys.into_iter().map(build_statement));
        }
        // An order has the old ID of the first renaming that has not executed. That is an old one after an outage, and a
        // new one if the receipts go to another process.
        statements.sort_by_key(|(_, former)| former.signed_before);
        if statements.len() > signing.capacity {
            // Of the attempts to rename one order, the latest names it too.
            let mut seen = BTreeSet::new();
            statements.reverse();
            statements.retain(|(_, former)| seen.insert((former.item_index, former.market, former.order_id)));
            statements.reverse();
        }
        let excess = statements.len().saturating_sub(signing.capacity);
        let start = (statements.len() - excess).div_ceil(2);
        for (key, former) in statements.drain(start..start + excess) {
            // The chain cannot end an omitted one. A replacement that continues it gives the ID to the same order.
            match items[usize::from(former.item_index)] {
                Operation::Replace { order_id, .. }
                    if order_id == key.1 || self.renamings[&key].new_ids.contains(&order_id) => {}
                Operation::Place { order_id, .. } | Operation::Replace { new_order_id: order_id, .. } => {
                    self.remove_new_id(key, order_id)
                }
                _ => {}
            }
        }
        self.evict_renamings();
        statements.into_iter().map(|(_, former)| former).collect()
    }

    /// Forgets what the chain has had with a transaction. `receipt` must be verified.
    pub fn record_receipt(
        &mut self,
        valid_from: Timestamp,
        operation: &Operation,
        former_ids: &[FormerId],
        receipt: &Receipt,
    ) {
        let has_succeeded = |index: usize| {
            receipt.get_results().get(index).is_some_and(|result| result.get_failure_reason().is_none())
        };
        let mut keys = Vec::new();
        for former in former_ids.iter().filter(|former| has_succeeded(former.item_index.into())) {
            let range = (former.market, former.order_id, Timestamp(0))
                ..=(former.market, former.order_id, Timestamp(u64::MAX));
            let stated =
                self.renamings.range(range).filter(|(_, it)| it.signed_before == former.signed_before);
            keys.extend(stated.map(|(key, _)| *key));
        }
        // A replacement that fails leaves an alias, unless its transaction fails before any item.
        let has_executed = !matches!(
            receipt,
            Receipt::Failure {
                reason: FailureReason::InsufficientFee
                    | FailureReason::MalformedPayload
                    | FailureReason::UnauthorizedKey
                    | FailureReason::NoAccount
            }
        );
        for item in operation.get_items().iter().filter(|_| has_executed) {
            if let Operation::Replace { market, order_id, .. } = *item {
                // An order that was signed ahead can still execute, and gets no alias then.
                let is_current =
                    |key: &Key| self.renamings.get(key).is_some_and(|it| it.signed_before == valid_from);
                keys.extend(Some((market, order_id, valid_from)).filter(is_current));
            }
        }
        keys.into_iter().for_each(|key| self.remove_renaming(key));
    }

    /// After a step back of the clock, a renaming counts as signed directly before an order with one of its IDs, which it would
    /// otherwise name. No other signing moves it, because the new reading may be the wrong one.
    fn follow_clock(&mut self, signing: &Signing<'_>) {
        let Signing { valid_from, now, .. } = *signing;
        let follows_clock = valid_from <= now && now < valid_from + 2 * CLOCK_SKEW_ALLOWANCE;
        if now >= self.max_signed_at || !follows_clock {
            return;
        }
        for (&(market, old_id, _), renaming) in self.renamings.iter_mut().filter(|(_, it)| it.signed_at > now)
        {
            let has_id = |item: &Operation| matches!(*item, Operation::Place { order_id, .. } | Operation::Replace { new_order_id: order_id, .. } if order_id == old_id || renaming.new_ids.contains(&order_id));
            if renaming.applies_from == Timestamp(0) && signing.operation.get_items().iter().any(has_id) {
                renaming.signed_before = renaming.signed_before.min(signing.compute_bound(market, old_id));
            }
        }
    }

    fn find_renamings(&self, market: Option<MarketId>, new_id: OrderId, signing: &Signing<'_>) -> Vec<Key> {
        let keys = self.index.get(&new_id).into_iter().flatten().copied();
        let is_named = |key: &Key| {
            market.is_none_or(|it| it == key.0) && self.renamings[key].applies_from <= signing.valid_from
        };
        keys.filter(is_named).collect()
    }

    /// Returns the renamings of which `cancel_all` matches a new ID, unless it matches every order of their market.
    fn find_missed_renamings(&self, cancel_all: &Operation, signing: &Signing<'_>) -> Vec<Key> {
        let is_missed = |&(&(market, ..), renaming): &(&Key, &Renaming)| {
            !cancels_order(cancel_all, market, 0)
                && renaming.applies_from <= signing.valid_from
                && renaming.new_ids.iter().any(|new_id| cancels_order(cancel_all, market, *new_id))
        };
        self.renamings.iter().filter(is_missed).map(|(key, _)| *key).collect()
    }

    /// Returns the renamings that the chain ends if an order of any market gets `new_id`. The others lose that ID now: those
    /// that have been continued with a later ID, and those of an order that is ahead.
    fn take_id(&mut self, new_id: OrderId, signing: &Signing<'_>) -> Vec<Key> {
        let can_end =
            |it: &Renaming| it.new_ids.back() == Some(&new_id) && it.signed_before <= signing.valid_from;
        let keys = self.find_renamings(None, new_id, signing).into_iter();
        let (ended, others): (Vec<_>, _) = keys.partition(|key| can_end(&self.renamings[key]));
        others.into_iter().for_each(|key| self.remove_new_id(key, new_id));
        ended
    }

    fn insert_renaming(&mut self, market: MarketId, old_id: OrderId, new_id: OrderId, signing: &Signing<'_>) {
        let (mut keys, valid_from) = (self.find_renamings(Some(market), old_id, signing), signing.valid_from);
        self.max_signed_at = self.max_signed_at.max(signing.now);
        keys.push((market, old_id, valid_from));
        self.renamings.entry((market, old_id, valid_from)).or_insert(Renaming {
            signed_at: signing.now,
            signed_before: signing.compute_bound(market, old_id),
            applies_from: if valid_from > signing.now { valid_from } else { Timestamp(0) },
            new_ids: VecDeque::new(),
        });
        for key in keys {
            let new_ids = &mut self.renamings.get_mut(&key).expect("the renaming is recorded").new_ids;
            new_ids.retain(|id| *id != new_id);
            new_ids.push_back(new_id);
            let oldest_id = new_ids.front().copied().filter(|_| new_ids.len() > MAX_NEW_ID_COUNT);
            self.index.entry(new_id).or_default().insert(key);
            oldest_id.into_iter().for_each(|id| self.remove_new_id(key, id));
        }
    }

    fn remove_new_id(&mut self, key: Key, new_id: OrderId) {
        if let Some(renaming) = self.renamings.get_mut(&key) {
            renaming.new_ids.retain(|id| *id != new_id);
        }
        if self.index.get_mut(&new_id).is_some_and(|keys| keys.remove(&key) && keys.is_empty()) {
            self.index.remove(&new_id);
        }
    }

    fn remove_renaming(&mut self, key: Key) {
        let new_ids = self.renamings.remove(&key).map(|renaming| renaming.new_ids);
        new_ids.into_iter().flatten().for_each(|new_id| self.remove_new_id(key, new_id));
    }

    fn evict_renamings(&mut self) {
        if self.renamings.len() >= 2 * MAX_RENAMING_COUNT {
            let mut keys = Vec::from_iter(self.renamings.keys().copied());
            keys.sort_by_key(|(_, _, valid_from)| std::cmp::Reverse(*valid_from));
            keys.into_iter().skip(MAX_RENAMING_COUNT).for_each(|key| self.remove_renaming(key));
        }
    }
}
