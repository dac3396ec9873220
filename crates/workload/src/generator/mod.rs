//! The built-in workload: an endless, seeded stream of trace records.
//!
//! The stream depends only on [`GeneratorConfig`], never on outcomes, so several machines can each
//! generate it and send their own part. Every whole second holds exactly the transactions of its rate, beside those
//! that a crash, a flood, races, resting orders or the funding of firms add.

mod config;
mod crash;
mod firms;
mod flood;
mod ingress;
mod quotes;
mod races;
mod resting_orders;
mod sweeps;

use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use jonquil_exchange::{Side, TimeInForce};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use self::config::SecondLoad;
pub(crate) use self::config::check_population;
pub use self::config::{GeneratorConfig, HotSpot, RateVariation};
use self::crash::generate_crash;
use self::firms::generate_funding;
use self::flood::generate_flood;
use self::ingress::IngressMap;
use self::quotes::Quotes;
pub use self::races::Races;
pub use self::resting_orders::RestingOrders;
pub use self::sweeps::Sweeps;
use crate::SurgeKind;
use crate::population::{Population, select_weighted_index};
use crate::trace::{BatchShape, TraceHeader, TraceOperation, TraceRecord};

/// Shares of the transactions; the rest are transfers.
const QUOTE_SHARE: f64 = 0.40;
/// Items of a full batch of the generator.
const BATCH_ITEM_COUNT: usize = 100;
const TAKER_SHARE: f64 = 0.10;
const LIMIT_ORDER_SHARE: f64 = 0.10;
/// Share of the transfers that pay a merchant.
const MERCHANT_SHARE: f64 = 0.5;
const TRANSFER_SHARE: f64 = 1.0 - QUOTE_SHARE - TAKER_SHARE - LIMIT_ORDER_SHARE;
const HOT_SPOT_SHARE: f64 = 1.0 / 3.0;
const ZIPF_EXPONENT: f64 = 0.9;
/// Length of the burst in each second, in seconds.
const BURST_LENGTH: f64 = 0.1;
/// Resting buys are below this price and resting sells above it, so a post-only order never crosses.
const MID_PRICE: u64 = 10_000;
const MAX_PRICE_OFFSET: u64 = 40;
const LIMIT_ORDER_LIFETIME: Duration = Duration::from_secs(10);
const MEAN_SIZE: u16 = 250;

/// Transactions with their `at_us`, in ascending order.
type TimedTransactions = Box<dyn Iterator<Item = (u64, Content)> + Send>;

/// A record without its time, ingress and size.
#[derive(Clone, Copy)]
struct Content {
    account: u32,
    operation: TraceOperation,
    batch: Option<BatchShape>,
    race: Option<u32>,
}

pub struct Generator {
    config: GeneratorConfig,
    population: Population,
    random: ChaCha8Rng,
    ingress: IngressMap,
    redirection_share: f64,
    second: u64,
    load: SecondLoad,
    /// These three counts start again each second.
    record_count: u64,
    transaction_count: u64,
    /// The transactions that are not from the hot account.
    mixed_transaction_count: u64,
    /// Start of the current second's burst, in seconds from the start of that second.
    burst_start: f64,
    sweep_transaction_count: u64,
    quotes: Quotes,
    ladders: Quotes,
    /// Account and order ID of the traders' resting orders, oldest first.
    limit_orders: VecDeque<(u32, u64)>,
    max_limit_order_count: usize,
    /// The transactions beside the usual mix.
    added_transactions: Vec<Peekable<TimedTransactions>>,
    /// The `at_us` of the next record of the usual mix, once it is drawn.
    next_time_us: Option<u64>,
}

impl Content {
    fn new(account: u32, operation: TraceOperation) -> Self {
        Self { account, operation, batch: None, race: None }
    }

    fn with_batch(self, batch: Option<BatchShape>) -> Self {
        Self { batch, ..self }
    }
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

/// Returns the share of the orders that must move to the market of maker 0, to make that the hot spot.
fn compute_redirection_share(config: &GeneratorConfig, population: &Population) -> f64 {
    if config.hot_spot != Some(HotSpot::Market) {
        return 0.0;
    }
    let makers =
        population.makers.clone().filter(|maker| population.get_market(*maker) == population.get_market(0));
    let usual_share = makers.count() as f64 / population.makers.len() as f64;
    ((HOT_SPOT_SHARE / (1.0 - TRANSFER_SHARE) - usual_share) / (1.0 - usual_share)).max(0.0)
}

impl Generator {
    pub fn new(config: GeneratorConfig) -> Result<Self> {
        config.check_parameters()?;
        let mixed_rate = f64::from(config.rate - config.hot_account_rate);
        let single_rate = mixed_rate * (1.0 - config.batch_share);
        let limit_order_count = single_rate * LIMIT_ORDER_SHARE / 2.0 * LIMIT_ORDER_LIFETIME.as_secs_f64();
        let mut population = Population::new(config.account_count, config.market_count);
        if let Some(accounts) = config.get_flood_accounts() {
            population.payers.end = accounts.start;
        }
        let mut generator = Self {
            config,
            random: ChaCha8Rng::seed_from_u64(config.seed),
            ingress: IngressMap::new(config),
            redirection_share: compute_redirection_share(&config, &population),
            second: 0,
            load: config.compute_load(0),
            record_count: 0,
            transaction_count: 0,
            burst_start: 0.0,
            mixed_transaction_count: 0,
            sweep_transaction_count: 0,
            quotes: Quotes::new(&config, &population, single_rate * QUOTE_SHARE, false),
            ladders: Quotes::new(&config, &population, mixed_rate * config.batch_share, true),
            limit_orders: VecDeque::new(),
            max_limit_order_count: (limit_order_count as usize).max(1),
            added_transactions: Vec::new(),
            population,
            next_time_us: None,
        };
        generator.added_transactions =
            generator.generate_added_transactions().map(Iterator::peekable).collect();
        Ok(generator)
    }

    fn generate_added_transactions(&self) -> impl Iterator<Item = TimedTransactions> + use<> {
        let Self { config, population, ingress, .. } = self;
        let races = config.races.map(|races| races.generate_transactions(config.seed, population, ingress));
        let resting_orders = (config.resting_orders)
            .map(|orders| -> TimedTransactions { Box::new(orders.generate_batches(population.clone())) });
        let funding = (config.hot_spot)
            .map(|_| -> TimedTransactions { Box::new(generate_funding(population).into_iter()) });
        races.into_iter().flatten().chain(resting_orders).chain(funding).chain(self.generate_surge())
    }

    fn generate_surge(&self) -> Option<TimedTransactions> {
        let (surge, population) = (self.config.surge?, &self.population);
        match surge.kind {
            SurgeKind::Uniform => None,
            SurgeKind::Crash => {
                let ladder_cancels =
                    self.ladders.iter_cancels(population).filter(|_| self.config.batch_share > 0.0);
                let cancels = self.quotes.iter_cancels(population).chain(ladder_cancels);
                Some(Box::new(generate_crash(surge.start_s, cancels, population).into_iter()))
            }
            SurgeKind::Flood => Some(Box::new(generate_flood(
                surge,
                self.config.get_flood_accounts()?,
                population.merchants.clone(),
            ))),
        }
    }

    pub fn get_header(&self) -> TraceHeader {
        self.population.header
    }

    /// Spaces the records of a second evenly, with jitter, and then compresses the burst's part of them.
    fn draw_send_time(&mut self) -> u64 {
        let (second, index) = (self.second, self.record_count);
        let SecondLoad { rate, read_rate, burst_factor } = self.load;
        let total_rate = rate + read_rate;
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

    fn generate_trader_order(&mut self, time_in_force: TimeInForce) -> Content {
        let mut account = self.draw_zipf_account(self.population.traders.clone());
        if self.redirection_share > 0.0 && self.random.random_bool(self.redirection_share) {
            account -= account % self.population.makers.end;
        }
        let (market, side) = (self.population.get_market(account), self.draw_side());
        let order_id = self.random.random();
        let price = if time_in_force == TimeInForce::Ioc {
            2 * MID_PRICE - compute_resting_price(side, MAX_PRICE_OFFSET)
        } else {
            self.limit_orders.push_back((account, order_id));
            compute_resting_price(side, self.random.random_range(1..=MAX_PRICE_OFFSET))
        };
        let quantity = self.random.random_range(1..=20);
        Content::new(
            account,
            TraceOperation::Place { market, order_id, side, price, quantity, time_in_force },
        )
    }

    fn generate_limit_order(&mut self) -> Content {
        let is_full = self.limit_orders.len() >= self.max_limit_order_count;
        match self.limit_orders.pop_front_if(|_| is_full) {
            Some((account, order_id)) => Content::new(
                account,
                TraceOperation::Cancel { market: self.population.get_market(account), order_id },
            ),
            None => self.generate_trader_order(TimeInForce::Gtc),
        }
    }

    fn generate_transfer(&mut self, account: u32) -> Content {
        let has_hot_merchant = self.config.hot_spot == Some(HotSpot::Merchant);
        let to = if has_hot_merchant && self.random.random_bool(HOT_SPOT_SHARE / TRANSFER_SHARE) {
            self.population.merchants.start
        } else if self.random.random_bool(MERCHANT_SHARE) {
            self.draw_zipf_account(self.population.merchants.clone())
        } else {
            self.random.random_range(self.population.payers.clone())
        };
        Content::new(
            account,
            TraceOperation::Transfer { to, asset: 0, amount: self.random.random_range(1..=10_000) },
        )
    }

    fn generate_transaction(&mut self) -> Content {
        let GeneratorConfig { hot_account_rate, batch_share, sweeps, .. } = self.config;
        self.transaction_count += 1;
        if is_selected(self.transaction_count, hot_account_rate, self.load.rate) {
            return self.generate_transfer(self.config.get_hot_account());
        }
        self.mixed_transaction_count += 1;
        if let Some(sweeps) = sweeps
            && is_selected(
                self.mixed_transaction_count,
                sweeps.count_transactions(self.second),
                self.load.rate - hot_account_rate,
            )
        {
            self.sweep_transaction_count += 1;
            return sweeps.build_transaction(self.sweep_transaction_count - 1, &self.population);
        }
        // Without batches no number is drawn, which keeps the records of the default workload.
        if batch_share > 0.0 && self.random.random_bool(batch_share) {
            return self.ladders.generate_update(&self.population, &mut self.random);
        }
        let shares = [QUOTE_SHARE, TAKER_SHARE, LIMIT_ORDER_SHARE, TRANSFER_SHARE];
        // Until the firms have their assets, transfers replace their quotes.
        let has_quotes = self.second > 0 || self.config.hot_spot.is_none();
        match select_weighted_index(&shares, self.random.random()) {
            0 if has_quotes => self.quotes.generate_update(&self.population, &mut self.random),
            1 => self.generate_trader_order(TimeInForce::Ioc),
            2 => self.generate_limit_order(),
            _ => {
                let account = self.draw_zipf_account(self.population.payers.clone());
                self.generate_transfer(account)
            }
        }
    }

    fn generate_read(&mut self) -> Content {
        if self.random.random_ratio(1, 4) {
            let account = self.draw_zipf_account(self.population.traders.clone());
            Content::new(
                account,
                TraceOperation::ReadBook { market: self.population.get_market(account), depth: 10 },
            )
        } else {
            Content::new(
                self.draw_zipf_account(self.population.payers.clone()),
                TraceOperation::ReadAccount {},
            )
        }
    }

    fn start_next_second(&mut self) {
        self.second += 1;
        self.load = self.config.compute_load(self.second);
        (self.record_count, self.transaction_count, self.mixed_transaction_count) = (0, 0, 0);
        if self.config.find_surge(SurgeKind::Crash).is_some_and(|crash| crash.start_s == self.second) {
            self.quotes.restart_rotation();
            self.ladders.restart_rotation();
        }
    }

    fn build_record(
        &self,
        at_us: u64,
        Content { account, operation, batch, race }: Content,
        size: Option<u16>,
    ) -> TraceRecord {
        let (region, endpoint) = self.ingress.select_ingress(account, at_us);
        TraceRecord { at_us, region, endpoint, account, size, batch, race, operation }
    }
}

impl Iterator for Generator {
    type Item = TraceRecord;

    fn next(&mut self) -> Option<TraceRecord> {
        let at_us = self.next_time_us.take().unwrap_or_else(|| self.draw_send_time());
        let added = (self.added_transactions.iter_mut())
            .filter_map(|added| Some((added.peek()?.0, added)))
            .min_by_key(|(time_us, _)| *time_us)
            .and_then(|(_, added)| added.next_if(|(time_us, _)| *time_us <= at_us));
        if let Some((time_us, content)) = added {
            self.next_time_us = Some(at_us);
            return Some(self.build_record(time_us, content, Some(MEAN_SIZE)));
        }
        let SecondLoad { rate, read_rate, .. } = self.load;
        let is_read = is_selected(self.record_count, read_rate, rate + read_rate);
        let content = if is_read { self.generate_read() } else { self.generate_transaction() };
        self.record_count += 1;
        if self.record_count == u64::from(rate + read_rate) {
            self.start_next_second();
        }
        let size = (!is_read).then(|| self.draw_size());
        Some(self.build_record(at_us, content, size))
    }
}
