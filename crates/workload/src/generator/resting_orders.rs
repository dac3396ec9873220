//! Orders that fill the books during the warm-up, at prices that no taker reaches.

use std::num::NonZeroU32;

use jonquil_exchange::{Side, TimeInForce};

use super::{BATCH_ITEM_COUNT, Content, MAX_PRICE_OFFSET, compute_resting_price};
use crate::population::Population;
use crate::trace::{BatchShape, TraceOperation};

/// This ID is above the order IDs of the races, and below those of the sweeps.
const FIRST_ORDER_ID: u64 = 1 << 47;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestingOrders {
    pub order_count: NonZeroU32,
    pub warm_up_s: u64,
}

impl RestingOrders {
    /// Returns batches with their `at_us`. They take the first four fifths of the warm-up.
    pub(super) fn generate_batches(self, population: Population) -> impl Iterator<Item = (u64, Content)> {
        let order_count = u64::from(self.order_count.get());
        let first_indexes = (0..order_count).step_by(BATCH_ITEM_COUNT);
        let owners =
            population.traders.clone().cycle().flat_map(|it| [(it, Side::Buy, -1), (it, Side::Sell, 1)]);
        first_indexes.zip(owners).map(move |(index, (account, side, price_step))| {
            let operation = TraceOperation::Place {
                market: population.get_market(account),
                order_id: FIRST_ORDER_ID + index,
                side,
                price: compute_resting_price(side, MAX_PRICE_OFFSET + 1),
                quantity: 1,
                time_in_force: TimeInForce::PostOnly,
            };
            let item_count = (order_count - index).min(BATCH_ITEM_COUNT as u64) as u8;
            let at_us = self.warm_up_s as f64 * 0.8e6 * index as f64 / order_count as f64;
            (
                at_us as u64,
                Content::new(account, operation).with_batch(Some(BatchShape { item_count, price_step })),
            )
        })
    }
}
