//! The roles of accounts in the built-in workload.
//!
//! Roles depend only on the account and market counts, so one genesis serves every seed, rate and duration. In index
//! order the accounts are market makers, traders, and payers; the first payers are the merchants.

use std::ops::Range;

use jonquil_exchange::MarketId;

use crate::trace::{TRACE_VERSION, TraceHeader};

pub const MIN_ACCOUNT_COUNT: u32 = 100;
pub const DEFAULT_MARKET_COUNT: u16 = 32;
const INITIAL_BALANCE: u64 = 1_000_000_000_000;
const MAKERS_PER_MARKET: u32 = 8;
const MAX_TRADER_COUNT: u32 = 20_000;
const MERCHANT_COUNT: u32 = 20;

#[derive(Clone, Debug)]
pub(crate) struct Population {
    pub header: TraceHeader,
    pub makers: Range<u32>,
    pub traders: Range<u32>,
    pub payers: Range<u32>,
    pub merchants: Range<u32>,
    maker_markets: Vec<MarketId>,
    quiet_maker: u32,
}

/// Returns the fractional part of `(index + 1) * step`. For an irrational `step`, any run of consecutive
/// indexes covers `0..1` evenly, so even a few accounts match a target distribution.
pub(crate) fn compute_quantile(index: u32, step: f64) -> f64 {
    ((f64::from(index) + 1.0) * step).fract()
}

/// Returns the index at `quantile` of the distribution with `weights`.
pub(crate) fn select_weighted_index(weights: &[f64], quantile: f64) -> u32 {
    let mut remainder = quantile * weights.iter().sum::<f64>();
    let index = weights.iter().position(|weight| {
        remainder -= weight;
        remainder < 0.0
    });
    index.unwrap_or(weights.len() - 1) as u32
}

pub(crate) fn build_zipf_weights(count: u32) -> Vec<f64> {
    (1..=count).map(|rank| 1.0 / f64::from(rank)).collect()
}

impl Population {
    /// `account_count` is at least `MIN_ACCOUNT_COUNT`.
    pub fn new(account_count: u32, market_count: u16) -> Self {
        let max_maker_count = (MAKERS_PER_MARKET * u32::from(market_count)).min(MAX_TRADER_COUNT);
        let makers = 0..(account_count / 20).min(max_maker_count);
        let traders = makers.end..makers.end + (account_count / 10).min(MAX_TRADER_COUNT);
        let market_weights = build_zipf_weights(market_count.into());
        let select_market =
            |maker| select_weighted_index(&market_weights, compute_quantile(maker, 5f64.sqrt())) as MarketId;
        let maker_markets: Vec<_> = makers.clone().map(select_market).collect();
        let count_competitors = |maker: &u32| {
            maker_markets.iter().filter(|market| **market == maker_markets[*maker as usize]).count()
        };
        Self {
            header: TraceHeader {
                version: TRACE_VERSION,
                account_count,
                asset_count: market_count + 1,
                market_count,
                initial_balance: INITIAL_BALANCE,
            },
            quiet_maker: makers.clone().min_by_key(count_competitors).unwrap_or(0),
            maker_markets,
            payers: traders.end..account_count,
            merchants: traders.end..traders.end + MERCHANT_COUNT,
            makers,
            traders,
        }
    }

    /// Returns the traders of one market with the fewest makers in rotation, as `index` ascends.
    pub fn select_quiet_trader(&self, index: u64) -> u32 {
        let turn = index as usize % (self.traders.len() / self.makers.len());
        self.traders.start + (turn * self.makers.len()) as u32 + self.quiet_maker
    }

    /// Returns the one market of a maker or trader. Every trader's market has a maker.
    pub fn get_market(&self, account: u32) -> MarketId {
        self.maker_markets[account as usize % self.maker_markets.len()]
    }
}
