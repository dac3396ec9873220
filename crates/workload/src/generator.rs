//! The built-in workload: an endless, seeded stream of trace records.
//!
//! The stream depends only on [`GeneratorConfig`], never on outcomes, so several machines can each
//! generate it and send their own part. Every whole second holds exactly the transactions of its rate.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use jonquil_exchange::{Side, TimeInForce};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use crate::Surge;
use crate::population::{
    MIN_ACCOUNT_COUNT, Population, build_zipf_weights, compute_quantile, select_weighted_index,
};
use crate::trace::{MAX_ACCOUNT_COUNT, TraceHeader, TraceOperation, TraceRecord};

pub const MAX_RATE: u32 = 2_000_000;
/// Shares of the transactions; the rest are transfers.
const QUOTE_SHARE: f64 = 0.40;
const TAKER_SHARE: f64 = 0.10;
const LIMIT_ORDER_SHARE: f64 = 0.10;
/// Share of the transfers that pay a merchant.
const MERCHANT_SHARE: f64 = 0.5;
const ZIPF_EXPONENT: f64 = 0.9;
const REGION_WEIGHTS: [f64; 4] = [0.40, 0.15, 0.25, 0.20];
const ENDPOINTS_PER_REGION: u32 = 25;
const HOT_ENDPOINT_COUNT: u32 = 3;
/// Length of the burst in each second, in seconds.
const BURST_LENGTH: f64 = 0.1;
/// Resting buys are below this price and resting sells above it, so a post-only order never crosses.
const MID_PRICE: u64 = 10_000;
const MAX_PRICE_OFFSET: u64 = 40;
/// A quote is cancelled and placed again after this many updates, which restores it after a full fill.
const QUOTE_CYCLE_LENGTH: u64 = 50;
const LIMIT_ORDER_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GeneratorConfig {
    pub seed: u64,
    pub account_count: u32,
    /// Transactions per second, `hot_account_rate` included.
    pub rate: u32,
    pub read_rate: u32,
    pub hot_account_rate: u32,
    /// Share of the transactions that enter through three endpoints of region 0.
    pub hot_ingress_share: f64,
    /// Rate during a burst, as a multiple of the mean rate.
    pub burst_factor: f64,
    pub surge: Option<Surge>,
    /// Each quote is updated once per interval.
    pub block_interval: Duration,
}

pub struct Generator {
    config: GeneratorConfig,
    population: Population,
    random: ChaCha8Rng,
    endpoint_weights: Vec<f64>,
    /// `hot_ingress_share` among the accounts other than the hot one.
    hot_ingress_threshold: f64,
    second: u64,
    /// Both counts start again each second.
    record_count: u64,
    transaction_count: u64,
    /// Start of the current second's burst, in seconds from the start of that second.
    burst_start: f64,
    quote_count: u64,
    quote_update_count: u64,
    /// Account and order ID of the traders' resting orders, oldest first.
    limit_orders: VecDeque<(u32, u64)>,
    max_limit_order_count: usize,
}

impl GeneratorConfig {
    fn check_parameters(&self) -> Result<()> {
        let Self {
            account_count, rate, read_rate, hot_account_rate, hot_ingress_share, burst_factor, ..
        } = *self;
        check_account_count(account_count)?;
        ensure!((1..=MAX_RATE).contains(&rate), "--rate {rate} is outside 1..={MAX_RATE}");
        ensure!(read_rate <= MAX_RATE, "--read-rate {read_rate} exceeds {MAX_RATE}");
        ensure!(hot_account_rate <= rate, "--hot-account-rate {hot_account_rate} exceeds --rate {rate}");
        ensure!(
            (0.0..=1.0).contains(&hot_ingress_share),
            "--hot-ingress-share {hot_ingress_share} is outside 0..=1"
        );
        ensure!((1.0..=9.0).contains(&burst_factor), "--burst-factor {burst_factor} is outside 1..=9");
        if let Some(surge) = self.surge {
            let range = rate..=MAX_RATE;
            ensure!(range.contains(&surge.rate), "--surge-rate {} is outside {range:?}", surge.rate);
        }
        Ok(())
    }

    /// Returns the transaction rate and the burst factor of `second`.
    fn get_load(&self, second: u64) -> (u32, f64) {
        let surge = self.surge.filter(|surge| surge.get_seconds().contains(&second));
        surge.map_or((self.rate, self.burst_factor), |surge| (surge.rate, 1.0))
    }
}

pub(crate) fn check_account_count(account_count: u32) -> Result<()> {
    ensure!(
        (MIN_ACCOUNT_COUNT..=MAX_ACCOUNT_COUNT).contains(&account_count),
        "--accounts {account_count} is outside {MIN_ACCOUNT_COUNT}..={MAX_ACCOUNT_COUNT}"
    );
    Ok(())
}

/// Selects exactly `part` evenly spaced indexes out of every `whole` consecutive ones.
fn is_selected(index: u64, part: u32, whole: u32) -> bool {
    index % u64::from(whole) * u64::from(part) % u64::from(whole) < part.into()
}

/// Returns the price at `offset` from the middle on the passive side of the book.
fn compute_resting_price(side: Side, offset: u64) -> u64 {
    match side {
        Side::Buy => MID_PRICE - offset,
        Side::Sell => MID_PRICE + offset,
    }
}

impl Generator {
    pub fn new(config: GeneratorConfig) -> Result<Self> {
        config.check_parameters()?;
        let mixed_rate = f64::from(config.rate - config.hot_account_rate);
        let hot_ingress_rate = config.hot_ingress_share * f64::from(config.rate);
        let quote_interval = config.block_interval.max(Duration::from_millis(100));
        let limit_order_count = mixed_rate * LIMIT_ORDER_SHARE / 2.0 * LIMIT_ORDER_LIFETIME.as_secs_f64();
        Ok(Self {
            config,
            population: Population::new(config.account_count),
            random: ChaCha8Rng::seed_from_u64(config.seed),
            endpoint_weights: build_zipf_weights(ENDPOINTS_PER_REGION),
            hot_ingress_threshold: (hot_ingress_rate - f64::from(config.hot_account_rate))
                / mixed_rate.max(1.0),
            second: 0,
            record_count: 0,
            transaction_count: 0,
            burst_start: 0.0,
            quote_count: ((mixed_rate * QUOTE_SHARE * quote_interval.as_secs_f64()) as u64).max(2),
            quote_update_count: 0,
            limit_orders: VecDeque::new(),
            max_limit_order_count: (limit_order_count as usize).max(1),
        })
    }

    pub fn get_header(&self) -> TraceHeader {
        self.population.header
    }

    /// Spaces the records of a second evenly, with jitter, and then compresses the burst's part of them.
    fn draw_send_time(&mut self) -> u64 {
        let (second, index) = (self.second, self.record_count);
        let (rate, burst_factor) = self.config.get_load(second);
        let total_rate = rate + self.config.read_rate;
        if index == 0 {
            self.burst_start = self.random.random_range(0.0..1.0 - BURST_LENGTH);
        }
        let quantile = (index as f64 + self.random.random::<f64>()) / f64::from(total_rate);
        let burst_share = BURST_LENGTH * burst_factor;
        let base_factor = (1.0 - burst_share) / (1.0 - BURST_LENGTH);
        let in_burst = (quantile - self.burst_start * base_factor).clamp(0.0, burst_share);
        let offset = (quantile - in_burst) / base_factor + in_burst / burst_factor;
        second * 1_000_000 + ((offset * 1e6) as u64).min(999_999)
    }

    fn draw_zipf_account(&mut self, accounts: Range<u32>) -> u32 {
        let zipf = Zipf::new(accounts.len() as f64, ZIPF_EXPONENT).expect("every role has an account");
        (accounts.start + self.random.sample(zipf) as u32 - 1).min(accounts.end - 1)
    }

    fn draw_side(&mut self) -> Side {
        if self.random.random() { Side::Buy } else { Side::Sell }
    }

    /// The mean is 250 bytes.
    fn draw_size(&mut self) -> u16 {
        if self.random.random_ratio(1, 100) { 1240 } else { self.random.random_range(190..=290) }
    }

    fn get_hot_account(&self) -> u32 {
        self.config.account_count - 1
    }

    /// An account always uses one endpoint, because only then are its transactions proposed in order.
    fn select_ingress(&self, account: u32) -> (u32, u32) {
        let is_hot_account = self.config.hot_account_rate > 0 && account == self.get_hot_account();
        if is_hot_account || compute_quantile(account, 2f64.sqrt()) < self.hot_ingress_threshold {
            return (0, account % HOT_ENDPOINT_COUNT);
        }
        (
            select_weighted_index(&REGION_WEIGHTS, compute_quantile(account, 3f64.sqrt())),
            select_weighted_index(&self.endpoint_weights, compute_quantile(account, 7f64.sqrt())),
        )
    }

    /// Updates the quotes in rotation. A quote alternates between two order IDs, so it recovers from a
    /// lost transaction, and no order is ever left behind on the book.
    fn generate_quote(&mut self) -> (u32, TraceOperation) {
        let (step, quote) =
            (self.quote_update_count / self.quote_count, self.quote_update_count % self.quote_count);
        self.quote_update_count += 1;
        let account = (quote / 2 % u64::from(self.population.makers.end)) as u32;
        let market = self.population.get_market(account);
        let side = if quote % 2 == 0 { Side::Buy } else { Side::Sell };
        let price = compute_resting_price(side, self.random.random_range(2..=MAX_PRICE_OFFSET / 2));
        let quantity = self.random.random_range(2_000..=10_000);
        let position = step + quote % (QUOTE_CYCLE_LENGTH - 1);
        let (cycle, phase) = (position / QUOTE_CYCLE_LENGTH, position % QUOTE_CYCLE_LENGTH);
        // A cycle ends by cancelling one ID and the next starts by placing the other, which leaves exactly
        // one order whether none, one or both were open.
        let new_order_id = quote * 2 + (step + cycle) % 2;
        let order_id = new_order_id ^ 1;
        let operation = if step == 0 || phase == 0 {
            let time_in_force = TimeInForce::PostOnly;
            TraceOperation::Place { market, order_id: new_order_id, side, price, quantity, time_in_force }
        } else if phase == QUOTE_CYCLE_LENGTH - 1 {
            TraceOperation::Cancel { market, order_id }
        } else {
            TraceOperation::Replace { market, order_id, new_order_id, price, quantity, post_only: true }
        };
        (account, operation)
    }

    fn generate_trader_order(&mut self, time_in_force: TimeInForce) -> (u32, TraceOperation) {
        let account = self.draw_zipf_account(self.population.traders.clone());
        let (market, side) = (self.population.get_market(account), self.draw_side());
        let order_id = self.random.random();
        let price = if time_in_force == TimeInForce::Ioc {
            2 * MID_PRICE - compute_resting_price(side, MAX_PRICE_OFFSET)
        } else {
            self.limit_orders.push_back((account, order_id));
            compute_resting_price(side, self.random.random_range(1..=MAX_PRICE_OFFSET))
        };
        let quantity = self.random.random_range(1..=20);
        (account, TraceOperation::Place { market, order_id, side, price, quantity, time_in_force })
    }

    fn generate_limit_order(&mut self) -> (u32, TraceOperation) {
        let is_full = self.limit_orders.len() >= self.max_limit_order_count;
        match self.limit_orders.pop_front_if(|_| is_full) {
            Some((account, order_id)) => {
                (account, TraceOperation::Cancel { market: self.population.get_market(account), order_id })
            }
            None => self.generate_trader_order(TimeInForce::Gtc),
        }
    }

    fn generate_transfer(&mut self, account: u32) -> (u32, TraceOperation) {
        let to = if self.random.random_bool(MERCHANT_SHARE) {
            self.draw_zipf_account(self.population.merchants.clone())
        } else {
            self.random.random_range(self.population.payers.clone())
        };
        (account, TraceOperation::Transfer { to, asset: 0, amount: self.random.random_range(1..=10_000) })
    }

    fn generate_transaction(&mut self, rate: u32) -> (u32, TraceOperation) {
        self.transaction_count += 1;
        if is_selected(self.transaction_count, self.config.hot_account_rate, rate) {
            return self.generate_transfer(self.get_hot_account());
        }
        let transfer_share = 1.0 - QUOTE_SHARE - TAKER_SHARE - LIMIT_ORDER_SHARE;
        let shares = [QUOTE_SHARE, TAKER_SHARE, LIMIT_ORDER_SHARE, transfer_share];
        match select_weighted_index(&shares, self.random.random()) {
            0 => self.generate_quote(),
            1 => self.generate_trader_order(TimeInForce::Ioc),
            2 => self.generate_limit_order(),
            _ => {
                let account = self.draw_zipf_account(self.population.payers.clone());
                self.generate_transfer(account)
            }
        }
    }

    fn generate_read(&mut self) -> (u32, TraceOperation) {
        if self.random.random_ratio(1, 4) {
            let account = self.draw_zipf_account(self.population.traders.clone());
            (account, TraceOperation::ReadBook { market: self.population.get_market(account), depth: 10 })
        } else {
            (self.draw_zipf_account(self.population.payers.clone()), TraceOperation::ReadAccount {})
        }
    }
}

impl Iterator for Generator {
    type Item = TraceRecord;

    fn next(&mut self) -> Option<TraceRecord> {
        let at_us = self.draw_send_time();
        let ((rate, _), read_rate) = (self.config.get_load(self.second), self.config.read_rate);
        let is_read = is_selected(self.record_count, read_rate, rate + read_rate);
        let (account, operation) =
            if is_read { self.generate_read() } else { self.generate_transaction(rate) };
        self.record_count += 1;
        if self.record_count == u64::from(rate + read_rate) {
            (self.second, self.record_count, self.transaction_count) = (self.second + 1, 0, 0);
        }
        let size = (!is_read).then(|| self.draw_size());
        let (region, endpoint) = self.select_ingress(account);
        Some(TraceRecord { at_us, region, endpoint, account, size, operation })
    }
}
