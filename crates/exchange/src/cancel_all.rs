//! Cancels an account's orders by ascending ID.

use jonquil_types::Address;

use crate::budget::{MAX_EXEMPT_ALIASES, Step};
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::order_index::IdRange;
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::Order;
use crate::tables::OrderKey;
use crate::{MarketId, Operation, OrderEndReason, OrderId, Receipt};

const MIN_CANDIDATE_COUNT: usize = 8;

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
        self.budget.limit_item_steps(self.count_affordable_steps(0));
        let (mut order_count, mut start_id) = (0, from_order_id);
        // From 0 on, the IDs alone match every order.
        let mut alias_start_id = (from_order_id > 0 && self.has_version_4()).then_some(from_order_id);
        let next_order_id = loop {
            let alias = alias_start_id.and_then(|id| self.find_next_alias(id));
            let (count, next_order_id) =
                self.cancel_all_orders(self.account, market, start_id, alias, OrderEndReason::Cancelled);
            order_count += count;
            let Some(alias) = alias.filter(|_| next_order_id.is_none()) else { break next_order_id };
            let orders = self.select_aliased_orders(market, alias, later_items);
            let exempt_count = if self.has_version_6() { MAX_EXEMPT_ALIASES } else { 0 };
            let mut has_step = !orders.is_empty() || self.budget.take_alias_steps(exempt_count);
            for (order_id, order) in orders {
                has_step = has_step && self.budget.take_step(Step::Cancel);
                if has_step {
                    self.cancel_order(self.account, order_id, order, OrderEndReason::Cancelled);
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
        reason: OrderEndReason,
    ) -> (u32, Option<OrderId>) {
        let (mut order_count, mut next_order_id) = (0, Some(from_order_id));
        while let Some(start_id) = next_order_id.filter(|_| self.count_unfunded_cancels() != Some(0)) {
            let selection = self.select_orders(owner, market, start_id, end_id);
            self.prefetch_cancels(owner, &selection.orders);
            for &(order_id, order) in &selection.orders {
                self.cancel_order(owner, order_id, order, reason);
            }
            order_count += selection.orders.len() as u32;
            next_order_id = selection.next_order_id;
            if selection.is_budget_exhausted {
                break;
            }
        }
        (order_count, next_order_id)
    }

    /// Returns up to `count` orders of `range`, which omit none of `market`.
    fn list_candidates(
        &mut self,
        owner: Address,
        market: Option<MarketId>,
        range: IdRange,
        count: usize,
    ) -> Vec<(OrderId, Order)> {
        let Some(market) = market.filter(|_| self.read_order_count(owner).has_index) else {
            return self.list_orders(owner, range, count);
        };
        let ids = self.list_indexed_ids(owner, market, range, count);
        self.tables
            .orders
            .prefetch_keys(self.overlay, &Vec::from_iter(ids.iter().map(|id| OrderKey(owner, *id))));
        ids.into_iter().map(|id| (id, self.get_order(owner, id).expect(SCHEMA_INVARIANT))).collect()
    }

    fn select_orders(
        &mut self,
        owner: Address,
        market: Option<MarketId>,
        start_id: OrderId,
        end_id: Option<OrderId>,
    ) -> Selection {
        let mut selection = Selection::default();
        // An item without steps must not read a whole batch.
        let count = (self.budget.count_available_steps(Step::Cancel) as usize)
            .clamp(MIN_CANDIDATE_COUNT, PREFETCH_BATCH_LENGTH)
            .min(self.count_unfunded_cancels().unwrap_or(usize::MAX));
        let candidates = self.list_candidates(owner, market, (start_id, end_id), count + 1);
        for (index, (order_id, order)) in candidates.into_iter().enumerate() {
            let is_selected = market.is_none_or(|market| market == order.level.market);
            let is_full = index == count;
            // Earlier rules have no index that bounds the orders of other markets.
            let step =
                if is_selected { Some(Step::Cancel) } else { (!self.has_version_5()).then_some(Step::Skip) };
            if is_full || step.is_some_and(|step| !self.budget.take_step(step)) {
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

#[cfg(test)]
mod tests {
    use jonquil_state::{OverlayBuilder, State};

    use super::*;
    use crate::schema::{OrderCount, build_index_key};
    use crate::tables::OrderCountKey;

    #[test]
    fn selection_reads_no_order_from_end_id_on() {
        let state = State::from_entries([([0], [0])]).unwrap();
        let mut overlay = OverlayBuilder::new(&state);
        let mut ledger = Ledger::new(&mut overlay);
        let (owner, order_count) = (ledger.account, OrderCount { count: 1, has_index: true });
        ledger
            .tables
            .order_counts
            .update_value(ledger.overlay, &OrderCountKey(owner), |it| *it = Some(order_count));
        // The index names a missing order, so a read of that order panics.
        ledger.put_entry(&build_index_key(owner, 0, 50), &());
        assert_eq!(
            ledger.cancel_all_orders(owner, Some(0), 1, Some(50), OrderEndReason::Cancelled),
            (0, None)
        );
    }
}
