//! The state of each order, from the receipts that change it and the event that ends it.
//!
//! An end does not name its transaction, and an account can reuse an order ID within a block. But a market's ends are
//! in execution order, so the `n`th end with an ID belongs to the `n`th order that has had it in the block.

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use foldhash::{HashMap, HashMapExt};
use jonquil_exchange::{
    MarketId, OrderEnd, OrderEndReason, OrderId, Side, TimeInForce, get_order_ends_topic,
};
use jonquil_types::{Address, BlockEvents, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct OrderKey {
    pub account: Address,
    pub market: MarketId,
    pub order_id: OrderId,
}

#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub id: i64,
    pub placed_at: Timestamp,
    pub changed_at: Timestamp,
    pub side: Side,
    pub time_in_force: TimeInForce,
    pub price: u64,
    pub filled_quantity: i128,
    pub filled_quote_amount: i128,
    pub remaining_quantity: u64,
}

pub struct OrderRow {
    pub key: OrderKey,
    pub order: Order,
    /// `None` for an open order.
    pub end_reason: Option<OrderEndReason>,
}

/// What a run of blocks changes in the tables of orders.
pub struct OrderChanges {
    /// The rows of `open_orders` that have changed or ended.
    pub obsolete_ids: Vec<i64>,
    pub open_rows: Vec<OrderRow>,
    pub ended_rows: Vec<OrderRow>,
}

#[derive(Default)]
pub struct OrderTracker {
    open_orders: HashMap<OrderKey, Order>,
    order_count: i64,
    /// The orders up to this ID were placed before the last [`Self::take_changes`].
    stored_count: i64,
    /// Every order that has changed since then, by ID.
    changed_orders: HashMap<i64, OrderKey>,
    ended_rows: Vec<OrderRow>,
    block_time: Timestamp,
    /// The ends of the current block, and by key the indexes of those that no order has taken yet.
    block_ends: Vec<(OrderKey, OrderEnd)>,
    pending_ends: HashMap<OrderKey, VecDeque<usize>>,
}

impl OrderTracker {
    pub fn new(open_orders: HashMap<OrderKey, Order>, order_count: i64) -> Self {
        Self { open_orders, order_count, stored_count: order_count, ..Self::default() }
    }

    pub fn get_order_count(&self) -> i64 {
        self.order_count
    }

    pub fn begin_block(&mut self, time: Timestamp, events: &BlockEvents) -> Result<()> {
        self.block_time = time;
        for (topic, bytes) in events.iter_topics() {
            let Ok(market) = MarketId::try_from(topic.wrapping_sub(get_order_ends_topic(0))) else {
                continue;
            };
            for end in OrderEnd::decode_list(bytes)? {
                let key = OrderKey { account: end.owner, market, order_id: end.order_id };
                self.pending_ends.entry(key).or_default().push_back(self.block_ends.len());
                self.block_ends.push((key, end));
            }
        }
        Ok(())
    }

    pub fn end_block(&mut self) -> Result<()> {
        for index in 0..self.block_ends.len() {
            let key = self.block_ends[index].0;
            if self.pending_ends[&key].front() == Some(&index) {
                self.end_order(key)?;
            }
        }
        self.block_ends.clear();
        self.pending_ends = HashMap::new();
        Ok(())
    }

    fn end_order(&mut self, key: OrderKey) -> Result<()> {
        let index = self.pending_ends.get_mut(&key).and_then(VecDeque::pop_front);
        let (_, end) = self.block_ends[index.with_context(|| format!("{key:?} is reused without an end"))?];
        let order = *self.update_order(key)?;
        ensure!(
            order.remaining_quantity == end.remaining_quantity,
            "{key:?} ends with the quantity {}, expected {}",
            end.remaining_quantity,
            order.remaining_quantity
        );
        self.open_orders.remove(&key);
        self.ended_rows.push(OrderRow { key, order, end_reason: Some(end.reason) });
        Ok(())
    }

    /// Returns the newest order with `key`, and marks it as changed.
    pub fn update_order(&mut self, key: OrderKey) -> Result<&mut Order> {
        let order = self.open_orders.get_mut(&key).with_context(|| format!("{key:?} is not open"))?;
        self.changed_orders.insert(order.id, key);
        order.changed_at = self.block_time;
        Ok(order)
    }

    pub fn place_order(
        &mut self,
        key: OrderKey,
        (side, time_in_force): (Side, TimeInForce),
        price: u64,
        quantity: u64,
    ) -> Result<()> {
        if self.open_orders.contains_key(&key) {
            self.end_order(key)?;
        }
        self.order_count += 1;
        let order = Order {
            id: self.order_count,
            placed_at: self.block_time,
            changed_at: self.block_time,
            side,
            time_in_force,
            price,
            filled_quantity: 0,
            filled_quote_amount: 0,
            remaining_quantity: quantity,
        };
        self.changed_orders.insert(order.id, key);
        self.open_orders.insert(key, order);
        Ok(())
    }

    pub fn replace_order(
        &mut self,
        key: OrderKey,
        new_key: OrderKey,
        price: u64,
        quantity: u64,
    ) -> Result<()> {
        let order = self.update_order(key)?;
        if key == new_key {
            (order.price, order.remaining_quantity) = (price, quantity);
            return Ok(());
        }
        let inherited = (order.side, order.time_in_force);
        self.place_order(new_key, inherited, price, quantity)
    }

    pub fn fill_order(&mut self, key: OrderKey, quantity: u64, quote_amount: i128) -> Result<()> {
        let order = self.update_order(key)?;
        let remainder = order.remaining_quantity.checked_sub(quantity);
        order.remaining_quantity =
            remainder.with_context(|| format!("a fill of {quantity} exceeds {key:?}"))?;
        order.filled_quantity += i128::from(quantity);
        order.filled_quote_amount += quote_amount;
        Ok(())
    }

    pub fn take_changes(&mut self) -> OrderChanges {
        let mut changed_orders = Vec::from_iter(self.changed_orders.drain());
        changed_orders.sort_unstable_by_key(|(id, _)| *id);
        let stored_count = std::mem::replace(&mut self.stored_count, self.order_count);
        let build_open_row = |&(id, key): &(i64, OrderKey)| {
            let order = *self.open_orders.get(&key).filter(|order| order.id == id)?;
            Some(OrderRow { key, order, end_reason: None })
        };
        OrderChanges {
            obsolete_ids: changed_orders.iter().map(|(id, _)| *id).filter(|id| *id <= stored_count).collect(),
            open_rows: changed_orders.iter().filter_map(build_open_row).collect(),
            ended_rows: std::mem::take(&mut self.ended_rows),
        }
    }
}
