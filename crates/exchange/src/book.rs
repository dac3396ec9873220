//! Price-time matching. Nothing here can fail: the caller has checked the order and its funding.

use jonquil_types::Address;

use crate::budget::Step;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{
    Balance, Level, LevelId, Order, QueueEntry, QueueValue, build_level_prefix, convert_price_rank,
};
use crate::tables::OrderKey;
use crate::{FailureReason, Fill, OrderEndReason, OrderId, Receipt, TimeInForce, Trade};

/// An order with this many fills probably has many more.
const MIN_SWEEP_FILLS: usize = 2048;

#[derive(Clone, Copy)]
pub struct NewOrder {
    pub owner: Address,
    pub order_id: OrderId,
    /// The market, the side and the limit price.
    pub level: LevelId,
    pub quantity: u64,
    pub time_in_force: TimeInForce,
    /// The limit on the state that forbids one more open order, if any.
    pub exceeded_limit: Option<FailureReason>,
}

impl NewOrder {
    pub fn can_rest(&self) -> bool {
        self.time_in_force.can_rest() && self.exceeded_limit.is_none()
    }
}

/// The progress of one incoming order. Its owner's balances are written once, after all fills.
struct Taker {
    owner: Address,
    order_id: OrderId,
    remaining_quantity: u64,
    paid_amount: u128,
    received_amount: u128,
    fills: Vec<Fill>,
    self_trade_order_ids: Vec<OrderId>,
    /// The order still crosses the book, but the budget allows no further match; or its remainder cannot rest.
    is_truncated: bool,
}

impl Taker {
    fn is_matching(&self) -> bool {
        self.remaining_quantity > 0 && !self.is_truncated
    }
}

impl Ledger<'_, '_> {
    /// Returns the best level of the opposite side, if an order at `limit` crosses it.
    pub fn find_crossing_level(&mut self, limit: LevelId) -> Option<(LevelId, Level)> {
        let side = limit.side.get_opposite();
        let limit_rank = convert_price_rank(side, limit.price);
        let min_rank = *self.get_min_price_rank_mut(limit.market, side);
        if min_rank > limit_rank {
            return None;
        }
        let best =
            self.find_first_level(LevelId { side, price: convert_price_rank(side, min_rank), ..limit });
        let best_rank = best.map_or(u64::MAX, |(level_id, _)| convert_price_rank(side, level_id.price));
        *self.get_min_price_rank_mut(limit.market, side) = best_rank;
        best.filter(|_| best_rank <= limit_rank)
    }

    /// Returns the best level of the market and side of `start` whose price is not better than that of `start`.
    fn find_first_level(&mut self, start: LevelId) -> Option<(LevelId, Level)> {
        if let Some(level) = self.get_level(start) {
            return Some((start, level));
        }
        let (prefix, start_key) = (build_level_prefix(start.market, start.side), start.build_level_key());
        self.tables.levels.iter_prefix(self.overlay, (&prefix, &start_key), LevelId::decode_stored_key).next()
    }

    /// Matches `order`, then rests or drops the unfilled quantity.
    pub fn execute_order(&mut self, order: NewOrder) -> Receipt {
        self.limit_order_steps(order);
        self.open_bid_balance(order.level);
        let mut taker = Taker {
            owner: order.owner,
            order_id: order.order_id,
            remaining_quantity: order.quantity,
            paid_amount: 0,
            received_amount: 0,
            fills: Vec::new(),
            self_trade_order_ids: Vec::new(),
            is_truncated: false,
        };
        while order.time_in_force != TimeInForce::PostOnly
            && taker.is_matching()
            && let Some((level_id, level)) = self.find_crossing_level(order.level)
        {
            self.match_level(&mut taker, level_id, level);
        }
        self.truncating_limit = order.exceeded_limit.filter(|_| taker.is_matching());
        taker.is_truncated |= self.truncating_limit.is_some();
        let resting_quantity =
            if !order.time_in_force.can_rest() || taker.is_truncated { 0 } else { taker.remaining_quantity };
        if resting_quantity > 0 {
            self.insert_order(NewOrder { quantity: resting_quantity, ..order });
        } else {
            let reason =
                if taker.remaining_quantity == 0 { OrderEndReason::Filled } else { OrderEndReason::Dropped };
            let entry = QueueEntry { owner: order.owner, order_id: order.order_id };
            self.record_order_end(order.level.market, entry, taker.remaining_quantity, reason);
        }
        let (paid_asset, held) = self.compute_hold(order.level, resting_quantity);
        let debit = Balance { free: taker.paid_amount + held, held: 0 };
        self.change_balance(order.owner, paid_asset, Balance { free: 0, held }, debit);
        let received_asset = get_counterpart(order.level).get_held_asset();
        self.credit_free(order.owner, received_asset, taker.received_amount);
        let Taker { fills, self_trade_order_ids, is_truncated, .. } = taker;
        if is_truncated {
            Receipt::Truncated { fills, self_trade_order_ids }
        } else {
            Receipt::Success { fills, self_trade_order_ids, resting_quantity }
        }
    }

    pub fn cancel_order(&mut self, owner: Address, order_id: OrderId, order: Order, reason: OrderEndReason) {
        self.record_order_end(order.level.market, QueueEntry { owner, order_id }, order.quantity, reason);
        self.remove_order(owner, order_id, order);
    }

    /// As [`Self::cancel_order`], for an order that a replacement continues.
    pub fn remove_order(&mut self, owner: Address, order_id: OrderId, order: Order) {
        self.cancel_quantity(QueueEntry { owner, order_id }, order, order.quantity);
    }

    /// Cancels what `order` has above the positive `max_quantity`. The order keeps its queue position.
    pub fn limit_order_quantity(
        &mut self,
        owner: Address,
        order_id: OrderId,
        order: Order,
        max_quantity: u64,
    ) -> Receipt {
        let resting_quantity = order.quantity.min(max_quantity);
        self.cancel_quantity(QueueEntry { owner, order_id }, order, order.quantity - resting_quantity);
        Receipt::Success { fills: Vec::new(), self_trade_order_ids: Vec::new(), resting_quantity }
    }

    fn cancel_quantity(&mut self, entry: QueueEntry, order: Order, quantity: u64) {
        self.release_hold(entry.owner, Order { quantity, ..order });
        self.update_level(order.level, |level| level.subtract_quantity(order, quantity));
        self.reduce_order(entry, order, quantity);
    }

    /// Whether the signer of the current transaction placed `order` with a greater `valid_from`.
    pub fn is_later_order(&self, order: Order) -> bool {
        let origin = self.read_queue_value(order, |value| value.origin);
        origin.grant_id == self.order_origin.grant_id && origin.valid_from > self.order_origin.valid_from
    }

    fn match_level(&mut self, taker: &mut Taker, level_id: LevelId, mut level: Level) {
        while taker.is_matching() && level.order_count > 0 {
            // The batch grows with the orders matched so far, so at most half of the reads are unused.
            let matched_count = taker.fills.len() + taker.self_trade_order_ids.len();
            let count = matched_count.clamp(1, PREFETCH_BATCH_LENGTH).min(level.order_count as usize);
            for entry in self.read_queue(level_id, level, count) {
                taker.is_truncated |= taker.is_matching() && !self.budget.take_step(Step::Match);
                if taker.is_matching() {
                    self.match_order(taker, entry, &mut level);
                }
            }
        }
        self.update_level(level_id, |stored_level| *stored_level = level);
    }

    fn match_order(&mut self, taker: &mut Taker, entry: QueueEntry, level: &mut Level) {
        let order = self.get_order(entry.owner, entry.order_id).expect(SCHEMA_INVARIANT);
        level.min_sequence = order.sequence;
        let (filled_quantity, reason) = if entry.owner == taker.owner {
            taker.self_trade_order_ids.push(entry.order_id);
            (0, OrderEndReason::SelfTrade)
        } else if self.is_expiring(entry.owner) {
            (0, OrderEndReason::Deadline)
        } else {
            (order.quantity.min(taker.remaining_quantity), OrderEndReason::Filled)
        };
        let removed_quantity = if filled_quantity > 0 {
            self.settle_fill(taker, entry, order, filled_quantity);
            filled_quantity
        } else {
            self.release_hold(entry.owner, order);
            order.quantity
        };
        if removed_quantity == order.quantity {
            self.record_order_end(order.level.market, entry, order.quantity - filled_quantity, reason);
        }
        level.subtract_quantity(order, removed_quantity);
        self.reduce_order(entry, order, removed_quantity);
    }

    fn settle_fill(&mut self, taker: &mut Taker, maker: QueueEntry, order: Order, quantity: u64) {
        let level_id = order.level;
        let (maker_asset, maker_amount) = self.compute_hold(level_id, quantity);
        let (taker_asset, taker_amount) = self.compute_hold(get_counterpart(level_id), quantity);
        // Each side receives what the other pays.
        let fees = self.get_market(level_id.market).rules.compute_fees(maker_amount, taker_amount);
        let (rebate, maker_debit) =
            (Balance { free: fees.maker_rebate.into(), held: 0 }, Balance { free: 0, held: maker_amount });
        self.change_balance(maker.owner, maker_asset, rebate, maker_debit);
        self.credit_free(maker.owner, taker_asset, taker_amount - u128::from(fees.maker_fee));
        taker.remaining_quantity -= quantity;
        taker.paid_amount += taker_amount;
        taker.received_amount += maker_amount - u128::from(fees.taker_fee);
        let QueueEntry { owner: maker, order_id: maker_order_id } = maker;
        let LevelId { market, side: maker_side, price } = level_id;
        taker.fills.push(Fill { maker, maker_order_id, maker_side, price, quantity, fees });
        let trade = Trade {
            transaction_index: self.transaction_index,
            taker: taker.owner,
            taker_order_id: taker.order_id,
            maker,
            maker_order_id,
            maker_side,
            price,
            quantity,
            maker_remaining_quantity: order.quantity - quantity,
            fees,
        };
        self.trades.push((market, trade));
        if taker.fills.len() == MIN_SWEEP_FILLS {
            self.reserve_sweep(taker);
        }
    }

    /// Allocates for all matches that `taker` can still make. Doubling would copy tens of megabytes, whereas unused
    /// capacity is never touched.
    #[cold]
    fn reserve_sweep(&mut self, taker: &mut Taker) {
        let count = self.budget.count_available_steps(Step::Match) as usize;
        taker.fills.reserve(count);
        self.trades.reserve(count);
        self.order_ends.reserve(count);
        self.tables.balances.reserve_rows(2 * count);
        self.tables.orders.reserve_rows(count);
        self.tables.queues.reserve_rows(count);
        self.tables.order_counts.reserve_rows(count);
        // Those five, and an entry of the order index.
        self.overlay.reserve_keys(6 * count);
    }

    fn release_hold(&mut self, owner: Address, order: Order) {
        self.load_market(order.level.market);
        let (asset, amount) = self.compute_hold(order.level, order.quantity);
        let (credit, debit) = (Balance { free: amount, held: 0 }, Balance { free: 0, held: amount });
        self.change_balance(owner, asset, credit, debit);
    }

    fn insert_order(&mut self, order: NewOrder) {
        let NewOrder { owner, order_id, level: level_id, quantity, time_in_force, .. } = order;
        let min_rank = self.get_min_price_rank_mut(level_id.market, level_id.side);
        *min_rank = convert_price_rank(level_id.side, level_id.price).min(*min_rank);
        let mut sequence = 0;
        self.update_level(level_id, |level| sequence = level.append_order(quantity));
        let order = Order { level: level_id, sequence, quantity, time_in_force };
        self.tables.queues.prefetch_bucket(&order.get_queue_key());
        self.tables
            .orders
            .update_value(self.overlay, &OrderKey(owner, order_id), |value| *value = Some(order));
        let (entry, deposit) = (QueueEntry { owner, order_id }, self.pay_order_deposit(level_id));
        let value = QueueValue { entry, origin: self.order_origin, aliases: Vec::new(), deposit };
        self.tables.queues.insert_value(self.overlay, &order.get_queue_key(), value);
        self.update_order_index(owner, level_id.market, order_id, true);
        self.change_order_count(owner, 1);
    }

    /// Subtracts `quantity` from `order`, and deletes it if nothing remains.
    fn reduce_order(&mut self, entry: QueueEntry, order: Order, quantity: u64) {
        let remainder =
            (quantity < order.quantity).then(|| Order { quantity: order.quantity - quantity, ..order });
        let key = &OrderKey(entry.owner, entry.order_id);
        self.tables.orders.update_value(self.overlay, key, |value| *value = remainder);
        if remainder.is_none() {
            let value = self.tables.queues.update_value(self.overlay, &order.get_queue_key(), Option::take);
            let QueueValue { aliases, deposit, .. } = value.expect(SCHEMA_INVARIANT);
            self.refund_order_deposit(entry.owner, order.level, deposit);
            for alias in aliases {
                self.delete_alias(entry, alias);
            }
            self.update_order_index(entry.owner, order.level.market, entry.order_id, false);
            self.change_order_count(entry.owner, -1);
        }
    }

    /// A level without orders is the default for `update`, and absent in the state.
    fn update_level(&mut self, level_id: LevelId, update: impl FnOnce(&mut Level)) {
        let is_first_write = !self.tables.levels.is_written(&level_id);
        self.tables.levels.update_value(self.overlay, &level_id, |value| {
            let level = value.get_or_insert_default();
            if is_first_write {
                self.initial_levels.push((level_id, *level));
            }
            update(level);
            value.take_if(|level| level.order_count == 0);
        });
    }
}

impl Level {
    /// Counts a new order of `quantity` and returns its sequence.
    fn append_order(&mut self, quantity: u64) -> u64 {
        self.quantity += u128::from(quantity);
        self.order_count += 1;
        self.next_sequence += 1;
        self.next_sequence - 1
    }

    /// Subtracts `quantity`, which is part or all of `order`.
    fn subtract_quantity(&mut self, order: Order, quantity: u64) {
        self.quantity -= u128::from(quantity);
        if quantity == order.quantity {
            self.order_count -= 1;
            self.min_sequence += u64::from(self.min_sequence == order.sequence);
        }
    }
}

/// Returns the opposite side at the same price: its hold is what the other party to a trade pays.
pub fn get_counterpart(level_id: LevelId) -> LevelId {
    LevelId { side: level_id.side.get_opposite(), ..level_id }
}
