//! Cancel races: a maker cancels a bid shortly before a taker of its region sells in that market.
//!
//! Every second race is a control, in which the taker is first.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, ensure};
use jonquil_exchange::{Side, TimeInForce};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::ingress::IngressMap;
use super::{Content, MAX_PRICE_OFFSET, TimedTransactions, compute_resting_price};
use crate::population::Population;
use crate::trace::TraceOperation;

/// The time from the bid to the first transaction of its race.
const BID_LIFETIME_US: u64 = 1_000_000;
/// This ID is above the order IDs of all quotes, and below those of the sweeps.
const FIRST_ORDER_ID: u64 = 1 << 46;
/// The random streams below this one belong to the records and to the rates.
const FIRST_RANDOM_STREAM: u64 = 1 << 32;
const MAX_RACE_RATE: u32 = 1000;
const MAX_LEAD: Duration = Duration::from_secs(1);
/// Attempts to draw a maker from the taker's region.
const MAX_DRAW_COUNT: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Races {
    /// Races per second in which the cancel is first. There are as many controls.
    pub rate: NonZeroU32,
    /// The time between the cancel and the taker's order.
    pub lead: Duration,
}

impl Races {
    pub(super) fn check_parameters(&self) -> Result<()> {
        let Self { rate, lead } = *self;
        ensure!(rate.get() <= MAX_RACE_RATE, "--race-rate {rate} exceeds {MAX_RACE_RATE}");
        let range = Duration::from_millis(1)..=MAX_LEAD;
        ensure!(range.contains(&lead), "--race-lead {lead:?} is outside {range:?}");
        Ok(())
    }

    /// Returns the bids, and the first and the second transactions of the races.
    pub(super) fn generate_transactions(
        self,
        seed: u64,
        population: &Population,
        ingress: &IngressMap,
    ) -> [TimedTransactions; 3] {
        std::array::from_fn(|role| -> TimedTransactions {
            let (population, ingress) = (population.clone(), ingress.clone());
            Box::new((0..).map(move |race| self.build_race(race, seed, &population, &ingress)[role]))
        })
    }

    fn build_race(
        self,
        race: u32,
        seed: u64,
        population: &Population,
        ingress: &IngressMap,
    ) -> [(u64, Content); 3] {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(FIRST_RANDOM_STREAM + u64::from(race));
        // Without the jitter, all races could have one phase in the block interval.
        let bid_at_us = (u64::from(race) * 1_000_000 + random.random_range(0..1_000_000))
            / (2 * u64::from(self.rate.get()));
        let (start_us, lead_us) = (bid_at_us + BID_LIFETIME_US, self.lead.as_micros() as u64);
        let is_control = race % 2 == 1;
        let taker = random.random_range(population.traders.clone());
        let get_region = |account| ingress.select_ingress(account, start_us).0;
        let maker = std::iter::repeat_with(|| random.random_range(population.payers.clone()))
            .take(MAX_DRAW_COUNT)
            .find(|maker| get_region(*maker) == get_region(taker));
        let (market, order_id) = (population.get_market(taker), FIRST_ORDER_ID + u64::from(race));
        let (price, quantity) = (compute_resting_price(Side::Buy, MAX_PRICE_OFFSET), 1);
        let build_order = |side, time_in_force| TraceOperation::Place {
            market,
            order_id,
            side,
            price,
            quantity,
            time_in_force,
        };
        let build_contender =
            |account, operation| Content { race: maker.map(|_| race), ..Content::new(account, operation) };
        let maker = maker.unwrap_or(population.payers.start);
        let cancel = build_contender(maker, TraceOperation::Cancel { market, order_id });
        let order = build_contender(taker, build_order(Side::Sell, TimeInForce::Ioc));
        let (first, second) = if is_control { (order, cancel) } else { (cancel, order) };
        let bid = Content::new(maker, build_order(Side::Buy, TimeInForce::PostOnly));
        [(bid_at_us, bid), (start_us, first), (start_us + lead_us, second)]
    }
}
