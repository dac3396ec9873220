//! Cancels an account's orders by ascending ID. There is no index by market, which would cost every order a
//! third entry, so the orders of other markets are read and skipped.

use jonquil_types::Address;

use crate::budget::Step;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{Order, build_order_key, build_order_prefix, decode_value, get_key_suffix};
use crate::{MarketId, OrderId, Receipt};

/// The next orders to cancel.
#[derive(Default)]
struct Selection {
    orders: Vec<(OrderId, Order)>,
    /// The first order that was not examined.
    next_order_id: Option<OrderId>,
    is_budget_exhausted: bool,
}

impl Ledger<'_, '_> {
    pub fn cancel_all_orders(
        &mut self,
        owner: Address,
        market: Option<MarketId>,
        from_order_id: OrderId,
    ) -> Receipt {
        let (mut order_count, mut next_order_id) = (0, Some(from_order_id));
        while let Some(start_id) = next_order_id {
            let selection = self.select_orders(owner, market, start_id);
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
        Receipt::CancelledAll { order_count, next_order_id }
    }

    fn select_orders(&mut self, owner: Address, market: Option<MarketId>, start_id: OrderId) -> Selection {
        let (prefix, mut selection) = (build_order_prefix(owner), Selection::default());
        for (key, value) in self.overlay.iter_prefix(&prefix, &build_order_key(owner, start_id)) {
            let order_id = OrderId::from_be_bytes(get_key_suffix(key).expect(SCHEMA_INVARIANT));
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
