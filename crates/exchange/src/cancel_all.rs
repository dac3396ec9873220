//! Cancels an account's orders by ascending ID. There is no index by market, which would cost every order a
//! third entry, so the orders of other markets are read and skipped.

use jonquil_types::Address;

use crate::budget::{ALIAS_SKIP_COUNT, Step};
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{Order, build_order_key, build_order_prefix, decode_value, get_key_suffix};
use crate::{MarketId, Operation, OrderId, Receipt};

/// The next orders to cancel.
#[derive(Default)]
struct Selection {
    orders: Vec<(OrderId, Order)>,
    /// The first order that was not examined.
    next_order_id: Option<OrderId>,
    is_budget_exhausted: bool,
}

impl Ledger<'_, '_> {
    /// Cancels the orders of the current account whose ID, or whose alias for the current transaction, is at least
    /// `from_order_id`. An alias takes the turn of its ID, so that `next_order_id` continues both.
    pub fn execute_cancel_all(
        &mut self,
        market: Option<MarketId>,
        from_order_id: OrderId,
        later_items: &[Operation],
    ) -> Receipt {
        let (mut order_count, mut start_id) = (0, from_order_id);
        // From 0 on, the IDs alone match every order.
        let mut alias_start_id = (from_order_id > 0 && self.has_version_4()).then_some(from_order_id);
        let next_order_id = loop {
            let alias = alias_start_id.and_then(|id| self.find_next_alias(id));
            let (count, next_order_id) = self.cancel_all_orders(self.account, market, start_id, alias);
            order_count += count;
            let Some(alias) = alias.filter(|_| next_order_id.is_none()) else { break next_order_id };
            let orders = self.select_aliased_orders(market, alias, later_items);
            let mut has_step =
                !orders.is_empty() || (0..ALIAS_SKIP_COUNT).all(|_| self.budget.take_step(Step::Skip));
            for (order_id, order) in orders {
                has_step = has_step && self.budget.take_step(Step::Cancel);
                if has_step {
                    self.cancel_order(self.account, order_id, order);
                    order_count += 1;
                }
            }
            if !has_step {
                break Some(alias);
            }
            (start_id, alias_start_id) = (alias, alias.checked_add(1));
        };
        Receipt::CancelledAll { order_count, next_order_id }
    }

    /// Cancels the orders from `from_order_id` on and below `end_id`. Returns their count, and the next ID if a work
    /// limit has stopped it.
    pub fn cancel_all_orders(
        &mut self,
        owner: Address,
        market: Option<MarketId>,
        from_order_id: OrderId,
        end_id: Option<OrderId>,
    ) -> (u32, Option<OrderId>) {
        let (mut order_count, mut next_order_id) = (0, Some(from_order_id));
        while let Some(start_id) = next_order_id {
            let selection = self.select_orders(owner, market, start_id, end_id);
            self.prefetch_cancels(owner, &selection.orders);
            for &(order_id, order) in &selection.orders {
                self.cancel_order(owner, order_id, order);
            }
            order_count += selection.orders.len() as u32;
            next_order_id = selection.next_order_id;
            if selection.is_budget_exhausted {
                break;
            }
        }
        (order_count, next_order_id)
    }

    fn select_orders(
        &mut self,
        owner: Address,
        market: Option<MarketId>,
        start_id: OrderId,
        end_id: Option<OrderId>,
    ) -> Selection {
        let (prefix, mut selection) = (build_order_prefix(owner), Selection::default());
        for (key, value) in self.overlay.iter_prefix(&prefix, &build_order_key(owner, start_id)) {
            let order_id = OrderId::from_be_bytes(get_key_suffix(key).expect(SCHEMA_INVARIANT));
            if end_id.is_some_and(|end_id| order_id >= end_id) {
                break;
            }
            let order: Order = decode_value(value).expect(SCHEMA_INVARIANT);
            let is_selected = market.is_none_or(|market| market == order.level.market);
            let is_full = selection.orders.len() == PREFETCH_BATCH_LENGTH;
            if is_full || !self.budget.take_step(if is_selected { Step::Cancel } else { Step::Skip }) {
                return Selection {
                    next_order_id: Some(order_id),
                    is_budget_exhausted: !is_full,
                    ..selection
                };
            }
            selection.orders.extend(is_selected.then_some((order_id, order)));
        }
        selection
    }
}
