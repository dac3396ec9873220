//! Deep sweeps: traders rest many sells of one unit at the middle price, and one payer then buys them all.
//!
//! No other order rests at that price, so a sweep fills no quote and no post-only order crosses.

use std::num::{NonZeroU32, NonZeroU64};

use anyhow::{Result, ensure};
use jonquil_exchange::{Side, TimeInForce};

use super::{BATCH_ITEM_COUNT, Content, MID_PRICE};
use crate::population::Population;
use crate::trace::{BatchShape, TraceOperation};

/// This ID is above the order IDs of all quotes. The traders' other orders have random IDs.
const FIRST_ORDER_ID: u64 = 1 << 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sweeps {
    /// The orders that are placed for each sweep.
    pub depth: NonZeroU32,
    pub interval_s: NonZeroU64,
}

impl Sweeps {
    /// Returns the number of transactions per interval: the batches of sells, and the sweep.
    fn get_cycle_length(&self) -> u64 {
        u64::from(self.depth.get()).div_ceil(BATCH_ITEM_COUNT as u64) + 1
    }

    pub(super) fn check_rate(&self, available_rate: u32) -> Result<()> {
        let (depth, rate) = (self.depth, self.get_cycle_length().div_ceil(self.interval_s.get()));
        ensure!(
            rate <= available_rate.into(),
            "--sweep-depth {depth} needs {rate} tx/s, but --rate leaves {available_rate}"
        );
        Ok(())
    }

    pub(super) fn count_transactions(&self, second: u64) -> u32 {
        let count_before = |second: u64| second * self.get_cycle_length() / self.interval_s;
        (count_before(second + 1) - count_before(second)) as u32
    }

    /// `index` counts the transactions of all sweeps.
    pub(super) fn build_transaction(&self, index: u64, population: &Population) -> Content {
        let depth = u64::from(self.depth.get());
        match depth.saturating_sub(index % self.get_cycle_length() * BATCH_ITEM_COUNT as u64) {
            // Twice the depth also takes the sells that the previous sweep overtook.
            0 => build_sweep(index, 2 * depth, population),
            remaining_count => {
                build_sells(index, remaining_count.min(BATCH_ITEM_COUNT as u64) as u8, population)
            }
        }
    }
}

/// `index` selects the order ID. The market is the quietest, whose own takers fill the fewest.
fn build_order(
    index: u64,
    side: Side,
    quantity: u64,
    time_in_force: TimeInForce,
    population: &Population,
) -> TraceOperation {
    let market = population.get_market(population.select_quiet_trader(index));
    let order_id = FIRST_ORDER_ID + index * BATCH_ITEM_COUNT as u64;
    TraceOperation::Place { market, order_id, side, price: MID_PRICE, quantity, time_in_force }
}

pub(super) fn build_sells(index: u64, item_count: u8, population: &Population) -> Content {
    let operation = build_order(index, Side::Sell, 1, TimeInForce::PostOnly, population);
    Content::new(population.select_quiet_trader(index), operation)
        .with_batch(Some(BatchShape { item_count, price_step: 0 }))
}

pub(super) fn build_sweep(index: u64, quantity: u64, population: &Population) -> Content {
    Content::new(
        population.payers.start,
        build_order(index, Side::Buy, quantity, TimeInForce::Ioc, population),
    )
}
