//! The market makers' quotes, which are updated in rotation.
//!
//! A quote keeps its order ID, so no lost transaction leaves an order behind on the book. A ladder is a quote of many
//! orders at consecutive prices, updated by one batch.

use std::ops::RangeInclusive;
use std::time::Duration;

use jonquil_exchange::{MarketId, Side, TimeInForce};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::firms::Firms;
use super::{
    BATCH_ITEM_COUNT, Content, GeneratorConfig, MAX_PRICE_OFFSET, compute_redirection_share,
    compute_resting_price,
};
use crate::population::{DEFAULT_MARKET_COUNT, Population, compute_quantile};
use crate::trace::{BatchShape, TraceOperation};

/// A quote is cancelled and placed again after this many updates, which restores it after a full fill.
const QUOTE_CYCLE_LENGTH: u64 = 50;
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(100);
const LADDER_LENGTHS: RangeInclusive<u8> = 20..=BATCH_ITEM_COUNT as u8;
/// This ID is above the order IDs of the single quotes.
const FIRST_LADDER_ORDER_ID: u64 = 1 << 32;

pub(super) struct Quotes {
    has_ladders: bool,
    has_separate_cancels: bool,
    quote_count: u64,
    update_count: u64,
    /// The place that follows a separate cancel.
    pending_place: Option<Content>,
    /// They take over all quotes from the makers.
    firms: Option<Firms>,
}

impl Quotes {
    /// `rate` is the transactions per second that update these quotes.
    pub fn new(config: &GeneratorConfig, population: &Population, rate: f64, has_ladders: bool) -> Self {
        let has_separate_cancels = config.has_separate_cancels;
        let transaction_count = (rate * config.block_interval.max(MIN_UPDATE_INTERVAL).as_secs_f64()) as u64;
        // With many markets, the quiet ones have a quote only if every maker has one.
        let is_every_maker_active = !has_ladders && config.market_count > DEFAULT_MARKET_COUNT;
        let min_count = 2 * if is_every_maker_active { u64::from(population.makers.end) } else { 1 };
        let quote_count = (transaction_count / (1 + u64::from(has_separate_cancels))).max(min_count);
        let firms = (config.hot_spot.is_some() && !has_ladders)
            .then(|| Firms::new(quote_count, compute_redirection_share(config, population), population));
        Self { has_ladders, has_separate_cancels, quote_count, update_count: 0, pending_place: None, firms }
    }

    /// Returns the account, the market and the side of `quote`.
    fn assign_quote(&self, quote: u64, population: &Population) -> (u32, MarketId, Side) {
        let side = if quote.is_multiple_of(2) { Side::Buy } else { Side::Sell };
        let maker = (quote / 2 % u64::from(population.makers.end)) as u32;
        let (account, market) = match &self.firms {
            Some(firms) => firms.assign_quote(quote, population),
            None => (maker, population.get_market(maker)),
        };
        (account, market, side)
    }

    fn compute_order_id(&self, quote: u64) -> u64 {
        if self.has_ladders { FIRST_LADDER_ORDER_ID + quote * BATCH_ITEM_COUNT as u64 } else { quote }
    }

    fn get_batch_shape(&self, quote: u64, side: Side) -> Option<BatchShape> {
        self.has_ladders.then(|| BatchShape {
            item_count: LADDER_LENGTHS.start()
                + (compute_quantile(quote as u32, 2f64.sqrt()) * LADDER_LENGTHS.len() as f64) as u8,
            price_step: if side == Side::Buy { -1 } else { 1 },
        })
    }

    /// Returns one cancel for each quote.
    pub fn iter_cancels(&self, population: &Population) -> impl Iterator<Item = Content> {
        (0..self.quote_count).map(|quote| {
            let (account, market, side) = self.assign_quote(quote, population);
            let operation = TraceOperation::Cancel { market, order_id: self.compute_order_id(quote) };
            Content::new(account, operation).with_batch(self.get_batch_shape(quote, side))
        })
    }

    /// Makes the next update of each quote place it.
    pub fn restart_rotation(&mut self) {
        (self.update_count, self.pending_place) = (0, None);
    }

    pub fn generate_update(&mut self, population: &Population, random: &mut ChaCha8Rng) -> Content {
        if let Some(place) = self.pending_place.take() {
            return place;
        }
        let (step, quote) = (self.update_count / self.quote_count, self.update_count % self.quote_count);
        self.update_count += 1;
        let (account, market, side) = self.assign_quote(quote, population);
        let price = compute_resting_price(side, random.random_range(2..=MAX_PRICE_OFFSET / 2));
        let quantity = match &self.firms {
            Some(firms) => firms.compute_quantity(quote, side, population),
            None => random.random_range(2_000..=10_000),
        };
        let phase = (step + quote % (QUOTE_CYCLE_LENGTH - 1)) % QUOTE_CYCLE_LENGTH;
        let order_id = self.compute_order_id(quote);
        let (batch, time_in_force) = (self.get_batch_shape(quote, side), TimeInForce::PostOnly);
        let place = TraceOperation::Place { market, order_id, side, price, quantity, time_in_force };
        let operation = if step == 0 || phase == 0 {
            place
        } else if phase == QUOTE_CYCLE_LENGTH - 1 {
            TraceOperation::Cancel { market, order_id }
        } else if self.has_separate_cancels {
            self.pending_place = Some(Content::new(account, place).with_batch(batch));
            TraceOperation::Cancel { market, order_id }
        } else {
            TraceOperation::Replace { market, order_id, new_order_id: None, price, quantity, post_only: true }
        };
        Content::new(account, operation).with_batch(batch)
    }
}
