//! The recent orders of a signer, for the cancels that follow a step back of its clock.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_exchange::{
    BatchMode, CLOCK_SKEW_ALLOWANCE, FailureReason, FormerId, MAX_BATCH_ITEMS, MarketId, Operation, OrderId,
    Receipt,
};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Timestamp, ValidityWindow};
use serde::{Deserialize, Serialize};

use super::POSITION_STEP;
use crate::signing::DEFAULT_WINDOW_LENGTH;

/// Nodes accept no transaction that is post-dated by more, so an older order has become valid.
pub(super) const RETENTION: Duration = MAX_VALIDITY_WINDOW.saturating_add(CLOCK_SKEW_ALLOWANCE);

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

/// The orders that a transaction cancels or renames, but cannot void because their `valid_from` is not below its own.
#[derive(Default)]
pub struct MissedOrders {
    /// Each with the index of an item that names it, and with whether only the receipt shows if that item has an effect.
    orders: Vec<(SignedOrder, usize, bool)>,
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

impl MissedOrders {
    pub fn is_empty(&self) -> bool {
        self.orders.is_empty()
    }

    /// Returns the *trailing cancels*, which become valid directly after the orders. Without a `receipt`, those to submit with
    /// the transaction. With one, those of its renamings and of an `all_or_nothing` batch, which keep the order if they fail.
    /// They name each ID, because a later cancel-all would also remove the orders that were placed meanwhile.
    pub fn list_cancels(&self, receipt: Option<&Receipt>) -> Vec<(Operation, ValidityWindow)> {
        let is_due = |&&(_, index, is_conditional): &&(_, usize, bool)| match receipt {
            Some(receipt) => is_conditional && reports_no_order(receipt, index),
            None => !is_conditional,
        };
        let orders = self.orders.iter().filter(is_due).map(|(order, ..)| order);
        let Some(last_time) = orders.clone().map(|order| order.valid_from).max() else { return Vec::new() };
        let valid_from = last_time + POSITION_STEP;
        let window = ValidityWindow { valid_from, expires_at: valid_from + DEFAULT_WINDOW_LENGTH };
        let keys = BTreeSet::from_iter(orders.map(|order| (order.market, order.order_id)));
        let cancels = keys.into_iter().map(|(market, order_id)| Operation::Cancel { market, order_id });
        let build_batch = |items: &[Operation]| {
            (Operation::Batch { mode: BatchMode::PerItem, items: items.to_vec() }, window)
        };
        Vec::from_iter(cancels).chunks(MAX_BATCH_ITEMS).map(build_batch).collect()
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
        let (items, mut missed) = (operation.get_items(), MissedOrders::default());
        for &LoggedOrder { order, is_replacement } in
            self.0.iter().filter(|it| it.order.valid_from >= valid_from)
        {
            let formers = former_ids.iter().filter(|former| order.has_former_id(former));
            let former_indexes =
                formers.map(|it| usize::from(it.item_index)).filter(|it| items[*it].is_removal());
            // A replacement opens no further order, and a cancel of its new ID would remove the one that it has kept.
            let names_order = |index: &usize| {
                cancels_order(&items[*index], order.market, order.order_id)
                    || !is_replacement && order.is_renamed_by(&items[*index])
            };
            let indexes = (0..items.len()).filter(names_order).chain(former_indexes);
            missed
                .orders
                .extend(indexes.map(|index| (order, index, can_abort || !items[index].is_removal())));
        }
        missed
    }
}
