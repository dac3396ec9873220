//! The recent orders of a signer, for the cancels that follow a step back of its clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_exchange::{
    BatchMode, CLOCK_SKEW_ALLOWANCE, FailureReason, FormerId, MAX_BATCH_ITEMS, MAX_FORMER_IDS, MarketId,
    Operation, OrderId, Receipt,
};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Timestamp, ValidityWindow};
use serde::{Deserialize, Serialize};

use super::POSITION_STEP;
use crate::signing::DEFAULT_WINDOW_LENGTH;

/// Nodes accept no transaction that is post-dated by more, so an older order has become valid.
pub(super) const RETENTION: Duration = MAX_VALIDITY_WINDOW.saturating_add(CLOCK_SKEW_ALLOWANCE);

/// A random number. A former ID needs an item, and a cancel of this ID has no other effect.
const UNUSED_ORDER_ID: OrderId = 0xd1c7_3e5a_84b0_6f29;

/// An order that a signed transaction places, also by a replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedOrder {
    pub valid_from: Timestamp,
    pub market: MarketId,
    pub order_id: OrderId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LoggedOrder {
    #[serde(flatten)]
    order: SignedOrder,
    #[serde(default)]
    is_replacement: bool,
}

/// Orders by ascending `valid_from`. Each stays until one is recorded whose `valid_from` is 125 s later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderLog(VecDeque<LoggedOrder>);

/// The orders that a transaction cancels or renames, but does not reach: their `valid_from` is not below its own, or it has no
/// capacity for their former IDs.
#[derive(Default)]
pub struct MissedOrders {
    valid_from: Timestamp,
    /// Those of its cancels that cannot abort.
    orders: Vec<SignedOrder>,
    /// Those for which only the receipt of the item shows whether they must end.
    conditional_orders: Vec<FormerId>,
    has_omitted_ids: bool,
}

/// A transaction that the library adds to a cancel of the caller.
#[derive(Debug)]
pub struct TrailingCancel {
    pub operation: Operation,
    pub former_ids: Vec<FormerId>,
    pub window: ValidityWindow,
}

pub(super) fn cancels_order(item: &Operation, order_market: MarketId, id: OrderId) -> bool {
    match *item {
        Operation::Cancel { market, order_id } => (market, order_id) == (order_market, id),
        Operation::CancelAll { market, from_order_id } => {
            market.is_none_or(|market| market == order_market) && id >= from_order_id
        }
        _ => false,
    }
}

/// Whether `receipt` tells the caller that no order has the ID of the item at `index` any more.
fn reports_no_order(receipt: &Receipt, index: usize) -> bool {
    let result = match receipt {
        Receipt::Batch { results } => results.get(index),
        Receipt::BatchAborted { item_index, .. } => Some(receipt).filter(|_| *item_index as usize == index),
        _ => Some(receipt),
    };
    result
        .is_some_and(|it| it.get_failure_reason().is_none_or(|reason| reason == FailureReason::OrderNotFound))
}

impl TrailingCancel {
    fn new(
        items: Vec<Operation>,
        former_ids: Vec<FormerId>,
        valid_from: Timestamp,
        length: Duration,
    ) -> Self {
        let window = ValidityWindow { valid_from, expires_at: valid_from + length };
        Self { operation: Operation::Batch { mode: BatchMode::PerItem, items }, former_ids, window }
    }
}

impl MissedOrders {
    pub fn is_empty(&self) -> bool {
        self.orders.is_empty() && self.conditional_orders.is_empty()
    }

    pub fn has_omitted_ids(&self) -> bool {
        self.has_omitted_ids
    }

    /// Adds [`FormerIds::omitted`](super::FormerIds::omitted) of the transaction with `valid_from`.
    pub fn add_omitted_ids(&mut self, valid_from: Timestamp, former_ids: &[FormerId]) {
        (self.valid_from, self.has_omitted_ids) = (valid_from, !former_ids.is_empty());
        self.conditional_orders.extend(former_ids);
    }

    /// Returns the *trailing cancels*, which become valid directly after the orders. Without a `receipt`, those to submit with
    /// the transaction, and with one the others.
    pub fn list_cancels(&self, receipt: Option<&Receipt>) -> Vec<TrailingCancel> {
        receipt.map_or_else(|| self.list_first_cancels(), |receipt| self.list_conditional_cancels(receipt))
    }

    /// They name each ID, because a later cancel-all would also remove the orders that were placed meanwhile.
    fn list_first_cancels(&self) -> Vec<TrailingCancel> {
        let Some(last_time) = self.orders.iter().map(|order| order.valid_from).max() else {
            return Vec::new();
        };
        let keys = BTreeSet::from_iter(self.orders.iter().map(|order| (order.market, order.order_id)));
        let items = keys.into_iter().map(|(market, order_id)| Operation::Cancel { market, order_id });
        let build_cancel = |items: &[Operation]| {
            TrailingCancel::new(items.to_vec(), Vec::new(), last_time + POSITION_STEP, DEFAULT_WINDOW_LENGTH)
        };
        Vec::from_iter(items).chunks(MAX_BATCH_ITEMS).map(build_cancel).collect()
    }

    /// The receipt can be late, so they have only former IDs, which spare the later orders.
    fn list_conditional_cancels(&self, receipt: &Receipt) -> Vec<TrailingCancel> {
        let mut bounds = BTreeMap::new();
        for former in
            self.conditional_orders.iter().filter(|it| reports_no_order(receipt, it.item_index.into()))
        {
            let bound = bounds.entry((former.market, former.order_id)).or_default();
            *bound = former.signed_before.max(*bound);
        }
        let valid_from = bounds.values().copied().fold(self.valid_from, Ord::max);
        let build_cancel = |chunk: &[((MarketId, OrderId), Timestamp)]| {
            let build_item = |(item_index, &((market, order_id), signed_before))| {
                let former = FormerId { item_index, market, order_id, signed_before };
                (Operation::Cancel { market, order_id: UNUSED_ORDER_ID }, former)
            };
            let (items, former_ids) = (0..=u8::MAX).zip(chunk).map(build_item).unzip();
            TrailingCancel::new(items, former_ids, valid_from, MAX_VALIDITY_WINDOW)
        };
        Vec::from_iter(bounds).chunks(MAX_FORMER_IDS).map(build_cancel).collect()
    }
}

impl LoggedOrder {
    pub(super) fn iter_orders(valid_from: Timestamp, operation: &Operation) -> impl Iterator<Item = Self> {
        operation.get_items().iter().filter_map(move |item| match *item {
            Operation::Place { market, order_id, .. }
            | Operation::Replace { market, new_order_id: order_id, .. } => {
                let is_replacement = matches!(item, Operation::Replace { .. });
                Some(Self { order: SignedOrder { valid_from, market, order_id }, is_replacement })
            }
            _ => None,
        })
    }
}

impl SignedOrder {
    fn is_renamed_by(&self, item: &Operation) -> bool {
        matches!(*item, Operation::Replace { market, order_id, new_order_id, .. }
            if (market, order_id) == (self.market, self.order_id) && new_order_id != order_id)
    }

    fn has_former_id(&self, former: &FormerId) -> bool {
        (former.market, former.order_id) == (self.market, self.order_id)
            && self.valid_from < former.signed_before
    }
}

impl OrderLog {
    pub fn record_operation(&mut self, valid_from: Timestamp, operation: &Operation) {
        for order in LoggedOrder::iter_orders(valid_from, operation) {
            while self.0.pop_front_if(|it| it.order.valid_from <= valid_from - RETENTION).is_some() {}
            self.insert_order(order);
        }
    }

    pub(super) fn insert_order(&mut self, logged: LoggedOrder) {
        self.0.insert(self.0.partition_point(|it| it.order.valid_from <= logged.order.valid_from), logged);
    }

    /// Forgets the orders from `valid_from` on.
    pub fn remove_orders(&mut self, valid_from: Timestamp) {
        self.0.retain(|it| it.order.valid_from < valid_from);
    }

    /// Returns the orders that a cancel with `valid_from` cannot void.
    pub fn list_orders(&self, valid_from: Timestamp) -> Vec<SignedOrder> {
        self.0.iter().map(|it| it.order).filter(|order| order.valid_from >= valid_from).collect()
    }

    pub fn find_missed_orders(
        &self,
        valid_from: Timestamp,
        operation: &Operation,
        former_ids: &[FormerId],
    ) -> MissedOrders {
        let can_abort = matches!(operation, Operation::Batch { mode: BatchMode::AllOrNothing, .. });
        let (items, mut missed) = (operation.get_items(), MissedOrders { valid_from, ..Default::default() });
        let orders = self.0.iter().filter(|it| it.order.valid_from >= valid_from);
        let places = orders.clone().filter(|it| !it.is_replacement);
        let placed_keys = BTreeSet::from_iter(places.map(|it| (it.order.market, it.order.order_id)));
        for &LoggedOrder { order, .. } in orders {
            let SignedOrder { market, order_id, .. } = order;
            let formers = former_ids.iter().filter(|former| order.has_former_id(former));
            let former_indexes =
                formers.map(|it| usize::from(it.item_index)).filter(|it| items[*it].is_removal());
            // A replacement opens no further order, and a cancel of its new ID would remove the one that it has kept.
            let names_order = |index: &usize| {
                cancels_order(&items[*index], market, order_id)
                    || order.is_renamed_by(&items[*index]) && placed_keys.contains(&(market, order_id))
            };
            for index in (0..items.len()).filter(names_order).chain(former_indexes) {
                // A renaming and an `all_or_nothing` batch keep the order if they fail.
                if can_abort || !items[index].is_removal() {
                    let (item_index, signed_before) = (index as u8, order.valid_from + POSITION_STEP);
                    missed.conditional_orders.push(FormerId { item_index, market, order_id, signed_before });
                } else {
                    missed.orders.push(order);
                }
            }
        }
        missed
    }
}
