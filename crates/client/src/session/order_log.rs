//! The recent orders of a signer, for the cancels that follow a step back of its clock.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_exchange::{BatchMode, CLOCK_SKEW_ALLOWANCE, MAX_BATCH_ITEMS, MarketId, Operation, OrderId};
use jonquil_types::Timestamp;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use serde::{Deserialize, Serialize};

/// Nodes accept no transaction that is post-dated by more, so an older order has become valid.
pub(super) const RETENTION: Duration = MAX_VALIDITY_WINDOW.saturating_add(CLOCK_SKEW_ALLOWANCE);

/// An order that a signed transaction places, also by a replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedOrder {
    pub valid_from: Timestamp,
    pub market: MarketId,
    pub order_id: OrderId,
}

/// Orders by ascending `valid_from`. Each stays until one is recorded whose `valid_from` is 125 s later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderLog(VecDeque<SignedOrder>);

impl SignedOrder {
    pub(super) fn iter_orders(valid_from: Timestamp, operation: &Operation) -> impl Iterator<Item = Self> {
        operation.get_items().iter().filter_map(move |item| match *item {
            Operation::Place { market, order_id, .. }
            | Operation::Replace { market, new_order_id: order_id, .. } => {
                Some(Self { valid_from, market, order_id })
            }
            _ => None,
        })
    }

    /// Whether `operation` cancels this order, but cannot void it with `valid_from`.
    fn is_missed_by(&self, valid_from: Timestamp, operation: &Operation) -> bool {
        self.valid_from >= valid_from && operation.get_items().iter().any(|item| self.is_cancelled_by(item))
    }

    fn is_cancelled_by(&self, item: &Operation) -> bool {
        match *item {
            Operation::Cancel { market, order_id } => (market, order_id) == (self.market, self.order_id),
            Operation::CancelAll { market, from_order_id } => {
                market.is_none_or(|market| market == self.market) && self.order_id >= from_order_id
            }
            Operation::Replace { market, order_id, new_order_id, .. } => {
                (market, order_id) == (self.market, self.order_id) && new_order_id != order_id
            }
            _ => false,
        }
    }
}

impl OrderLog {
    pub fn record_operation(&mut self, valid_from: Timestamp, operation: &Operation) {
        while self.0.pop_front_if(|order| order.valid_from <= valid_from - RETENTION).is_some() {}
        SignedOrder::iter_orders(valid_from, operation).for_each(|order| self.insert_order(order));
    }

    pub(super) fn insert_order(&mut self, order: SignedOrder) {
        self.0.insert(self.0.partition_point(|other| other.valid_from <= order.valid_from), order);
    }

    /// Returns the orders that [`Self::take_cancels`] would remove.
    pub(super) fn select_cancelled(&self, valid_from: Timestamp, operation: &Operation) -> Self {
        Self(self.0.iter().filter(|order| order.is_missed_by(valid_from, operation)).copied().collect())
    }

    /// Returns the orders that a cancel with `valid_from` cannot void.
    pub fn list_orders(&self, valid_from: Timestamp) -> Vec<SignedOrder> {
        self.0.iter().filter(|order| order.valid_from >= valid_from).copied().collect()
    }

    /// Removes the orders that `operation` cancels but cannot void with `valid_from`, and returns operations that cancel
    /// them. These name each ID, because a later cancel-all would also remove the orders that were placed meanwhile.
    pub fn take_cancels(&mut self, valid_from: Timestamp, operation: &Operation) -> Vec<Operation> {
        let mut order_keys = BTreeSet::new();
        self.0.retain(|order| {
            let is_taken = order.is_missed_by(valid_from, operation);
            order_keys.extend(is_taken.then_some((order.market, order.order_id)));
            !is_taken
        });
        let cancels = order_keys.into_iter().map(|(market, order_id)| Operation::Cancel { market, order_id });
        let build_batch =
            |items: &[Operation]| Operation::Batch { mode: BatchMode::PerItem, items: items.to_vec() };
        Vec::from_iter(cancels).chunks(MAX_BATCH_ITEMS).map(build_batch).collect()
    }
}
