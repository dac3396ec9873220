//! The replacements of one signer that change an order ID, until a verified receipt shows that the chain has had them.
//!
//! The chain stores no alias for a replacement that never executes. So each transaction states the [former IDs](FormerId) of
//! the IDs that it cancels or takes, and the chain decides which orders those name. Refusals, skips and submissions therefore
//! play no part here. `vectors/renamings.json` has test cases, and `journal/former-ids.md` the design.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use jonquil_exchange::{
    CLOCK_SKEW_ALLOWANCE, FORMER_ID_BYTES, FailureReason, FormerId, MAX_FORMER_IDS, MarketId, Operation,
    OrderId, Receipt,
};
use jonquil_types::limits::MAX_TRANSACTION_BYTES;
use jonquil_types::{SESSION_ENVELOPE_BYTES, Timestamp};
use serde::{Deserialize, Serialize};

use super::order_log::{RETENTION, cancels_order};
use super::{POSITION_STEP, SignedOrder};
use crate::SigningError;

/// At twice this count, all but this many of the newest and half as many of the oldest are forgotten.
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
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Renaming {
    /// The values of `signed_before`, in ascending order: its `valid_from`, or more if an order with the old ID is ahead, and one
    /// for the other side of each step back of over [`RETENTION`]. No node accepts both sides, and either may be the correct one.
    bounds: Vec<Timestamp>,
    /// No transaction with a lower `valid_from` means its order. It is 0 unless the renaming is post-dated.
    applies_from: Timestamp,
    /// Its own new ID, and those of the replacements that continue it.
    new_ids: VecDeque<OrderId>,
    /// A cancel has omitted it. An order that ended it on the chain would hide the old order from the trailing cancel.
    #[serde(default)]
    is_omitted: bool,
}

/// A transaction that is being signed.
pub struct Signing<'a> {
    pub operation: &'a Operation,
    pub valid_from: Timestamp,
    /// The reading of the clock.
    pub now: Timestamp,
    /// The result of [`super::RecentOrders::list_ahead_orders`].
    pub ahead_orders: &'a [SignedOrder],
    /// The result of [`super::RecentOrders::get_time_before_step`].
    pub time_before_step: Timestamp,
    /// The number of former IDs that it can have.
    pub capacity: usize,
}

/// The former IDs of one transaction.
#[derive(Clone, Default)]
pub struct FormerIds {
    /// It is signed with these.
    pub stated: Vec<FormerId>,
    /// Those of its cancels that exceed the capacity. They need [trailing cancels](super::MissedOrders::add_omitted_ids).
    pub omitted: Vec<FormerId>,
}

/// Returns how many former IDs fit into a transaction with a payload of `payload_size` bytes.
pub fn compute_capacity(payload_size: usize) -> usize {
    let free_bytes = MAX_TRANSACTION_BYTES.saturating_sub(SESSION_ENVELOPE_BYTES + payload_size + 1);
    MAX_FORMER_IDS.min(free_bytes / FORMER_ID_BYTES)
}

fn build_key_range(market: MarketId, old_id: OrderId) -> RangeInclusive<Key> {
    (market, old_id, Timestamp(0))..=(market, old_id, Timestamp(u64::MAX))
}

impl Signing<'_> {
    /// Returns the lowest time from `min_time` on that is above the orders with `order_id` that are ahead.
    fn compute_bound(&self, market: MarketId, order_id: OrderId, min_time: Timestamp) -> Timestamp {
        let ahead = self.ahead_orders.iter().filter(|it| (it.market, it.order_id) == (market, order_id));
        ahead.map(|order| order.valid_from + POSITION_STEP).fold(min_time, Ord::max)
    }

    /// Whether `time` is above `valid_from` because the clock has stepped back.
    fn is_ahead(&self, time: Timestamp) -> bool {
        time > self.valid_from && time + CLOCK_SKEW_ALLOWANCE > self.now
    }
}

impl Renaming {
    /// Returns the index of the bound that belongs to the reading `now` of the clock.
    fn find_bound_index(&self, now: Timestamp) -> usize {
        self.bounds.iter().rposition(|bound| *bound <= now).unwrap_or(0)
    }

    fn get_bound(&self, now: Timestamp) -> Timestamp {
        self.bounds[self.find_bound_index(now)]
    }

    /// Returns the lowest `valid_from` of a further order with the old ID that this renaming spares.
    fn compute_reuse_time(&self, (.., valid_from): Key) -> Timestamp {
        let can_execute = valid_from <= self.bounds[0] + RETENTION;
        if can_execute { self.bounds[0].max(valid_from) } else { self.bounds[0] }
    }

    /// Whether `item` is a replacement of the same order.
    fn is_continued_by(&self, key: Key, item: &Operation) -> bool {
        matches!(*item, Operation::Replace { market, order_id, .. }
            if market == key.0 && (order_id == key.1 || self.new_ids.contains(&order_id)))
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
    pub fn record_signing(&mut self, signing: &Signing<'_>) -> Result<FormerIds, SigningError> {
        self.follow_clock(signing);
        self.check_old_ids(signing)?;
        let items = signing.operation.get_items();
        let mut statements = Vec::new();
        for (item_index, item) in (0..=u8::MAX).zip(items) {
            let keys = match *item {
                Operation::Cancel { market, order_id } => {
                    self.find_renamings(Some(market), order_id, signing)
                }
                Operation::CancelAll { .. } => self.find_missed_renamings(item, signing),
                Operation::Place { order_id, .. } => self.take_id(item, order_id, signing),
                Operation::Replace { market, order_id, new_order_id, .. } if order_id != new_order_id => {
                    let keys = self.take_id(item, new_order_id, signing);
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
                        signed_before: self.renamings[&key].get_bound(signing.now),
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
        let mut omitted = Vec::new();
        for (key, former) in statements.drain(start..start + excess) {
            // The chain cannot end an omitted one. A replacement that continues it gives the ID to the same order.
            let (item, later_items) =
                items[former.item_index.into()..].split_first().expect("it is of an item");
            let replaces_order = |item: &Operation| matches!(*item, Operation::Replace { market, order_id, .. } if (market, order_id) == (key.0, key.1));
            match *item {
                _ if self.renamings[&key].is_continued_by(key, item) => {}
                Operation::Place { order_id, .. } | Operation::Replace { new_order_id: order_id, .. } => {
                    self.remove_new_id(key, order_id)
                }
                _ if later_items.iter().any(replaces_order) => {}
                _ => {
                    self.renamings.entry(key).and_modify(|it| it.is_omitted = true);
                    omitted.push(former);
                }
            }
        }
        // An order of the same batch must not end an omitted one either.
        statements.retain(|(key, former)| {
            let (item, renaming) = (&items[usize::from(former.item_index)], &self.renamings[key]);
            !renaming.is_omitted || item.is_removal() || renaming.is_continued_by(*key, item)
        });
        self.evict_renamings();
        Ok(FormerIds { stated: statements.into_iter().map(|(_, former)| former).collect(), omitted })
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
            let range = build_key_range(former.market, former.order_id);
            let stated =
                self.renamings.range(range).filter(|(_, it)| it.bounds.contains(&former.signed_before));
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
                    |key: &Key| self.renamings.get(key).is_some_and(|it| it.bounds.contains(&valid_from));
                keys.extend(Some((market, order_id, valid_from)).filter(is_current));
            }
        }
        for key in keys {
            match self.renamings.get(&key).filter(|it| it.compute_reuse_time(key) > valid_from) {
                // The transaction has not voided it, so its old ID stays in use.
                Some(it) => it.new_ids.clone().into_iter().for_each(|id| self.remove_new_id(key, id)),
                None => self.remove_renaming(key),
            }
        }
    }

    /// After a step back of over [`RETENTION`], a renaming counts as signed directly before the next transaction.
    /// It also removes the renamings that have no new ID and are not ahead.
    fn follow_clock(&mut self, signing: &Signing<'_>) {
        let Signing { valid_from, now, .. } = *signing;
        if now < valid_from || valid_from + 2 * CLOCK_SKEW_ALLOWANCE <= now {
            return;
        }
        self.renamings.retain(|&key @ (market, old_id, _), renaming| {
            if renaming.bounds[0] > valid_from + RETENTION && renaming.applies_from == Timestamp(0) {
                renaming.bounds.insert(0, signing.compute_bound(market, old_id, valid_from - POSITION_STEP));
            }
            !renaming.new_ids.is_empty() || renaming.compute_reuse_time(key) > valid_from
        });
    }

    /// Fails if another order would get the old ID of a renaming and a lower `valid_from`. The renaming, or a cancel of its new
    /// ID, would take it for the old order.
    fn check_old_ids(&mut self, signing: &Signing<'_>) -> Result<(), SigningError> {
        let mut reused = Vec::new();
        for item in signing.operation.get_items() {
            let (Operation::Place { market, order_id, .. }
            | Operation::Replace { market, new_order_id: order_id, .. }) = *item
            else {
                continue;
            };
            for (&key, renaming) in self.renamings.range(build_key_range(market, order_id)) {
                if renaming.applies_from > signing.valid_from || renaming.is_continued_by(key, item) {
                    continue;
                }
                reused.push((renaming.compute_reuse_time(key), key));
            }
        }
        if let Some(&(time, (_, order_id, _))) = reused.iter().max().filter(|it| signing.is_ahead(it.0)) {
            return Err(SigningError::OrderIdInUse { order_id, delay: time - signing.valid_from });
        }
        // No bound may name the new order.
        for (_, key) in reused {
            self.renamings
                .entry(key)
                .and_modify(|it| it.bounds.truncate(it.find_bound_index(signing.valid_from) + 1));
        }
        Ok(())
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

    /// Returns the renamings that the chain ends if `item` gives `new_id` to an order of any market. The others lose that ID
    /// now: those that have been continued with a later ID or omitted, and those of an order that is ahead.
    fn take_id(&mut self, item: &Operation, new_id: OrderId, signing: &Signing<'_>) -> Vec<Key> {
        let mut keys = self.find_renamings(None, new_id, signing);
        keys.retain(|&key @ (market, old_id, _)| {
            let renaming = self.renamings.get_mut(&key).expect("the renaming is recorded");
            let (is_newest, is_continued) =
                (renaming.new_ids.back() == Some(&new_id), renaming.is_continued_by(key, item));
            let index = renaming.find_bound_index(signing.now);
            if is_newest && !is_continued && signing.is_ahead(renaming.bounds[index]) {
                renaming.bounds[index] = signing.compute_bound(market, old_id, signing.valid_from);
            }
            let can_end = is_newest
                && (is_continued || !renaming.is_omitted)
                && renaming.bounds[index] <= signing.valid_from;
            if !(can_end || is_newest && is_continued) {
                self.remove_new_id(key, new_id);
            }
            can_end
        });
        keys
    }

    fn insert_renaming(&mut self, market: MarketId, old_id: OrderId, new_id: OrderId, signing: &Signing<'_>) {
        let (mut keys, valid_from) = (self.find_renamings(Some(market), old_id, signing), signing.valid_from);
        let bound_before_step = Some(signing.time_before_step + POSITION_STEP).filter(|it| *it > signing.now);
        keys.push((market, old_id, valid_from));
        self.renamings.entry((market, old_id, valid_from)).or_insert(Renaming {
            bounds: [signing.compute_bound(market, old_id, valid_from)]
                .into_iter()
                .chain(bound_before_step)
                .collect(),
            applies_from: if valid_from > signing.now { valid_from } else { Timestamp(0) },
            new_ids: VecDeque::new(),
            is_omitted: false,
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
            keys.truncate(keys.len() - MAX_RENAMING_COUNT / 2);
            keys.into_iter().skip(MAX_RENAMING_COUNT).for_each(|key| self.remove_renaming(key));
        }
    }
}
