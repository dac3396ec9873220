//! Large makers that quote in every market with little spare capital, which makes all markets depend on each other.
//!
//! The genesis is that of the default workload. In the first second, one maker of each market sends the firms its asset.

use std::collections::BTreeMap;

use jonquil_exchange::{MarketId, Side};

use super::{Content, MID_PRICE};
use crate::population::{Population, compute_quantile};
use crate::trace::TraceOperation;

const FIRM_COUNT: u32 = 5;
/// Share of each of a firm's balances that its quotes hold.
const HELD_SHARE: f64 = 0.95;

pub(super) struct Firms {
    /// The firm and the market of each pair of a bid and an ask.
    pairs: Vec<(u32, MarketId)>,
    pair_counts: BTreeMap<(u32, MarketId), u64>,
}

/// The firms are the payers after the merchants.
fn get_account(firm: u32, population: &Population) -> u32 {
    population.merchants.end + firm
}

/// A maker keeps half of its asset.
fn compute_asset_amount(population: &Population) -> u64 {
    population.header.initial_balance / u64::from(2 * FIRM_COUNT)
}

/// Returns the transfers that give each firm the asset of every market that has a maker.
pub(super) fn generate_funding(population: &Population) -> Vec<(u64, Content)> {
    let makers =
        BTreeMap::from_iter(population.makers.clone().map(|maker| (population.get_market(maker), maker)));
    let amount = compute_asset_amount(population);
    let build_transfers = |(market, maker): (MarketId, u32)| {
        (0..FIRM_COUNT).map(move |firm| {
            let to = get_account(firm, population);
            (0, Content::new(maker, TraceOperation::Transfer { to, asset: market + 1, amount }))
        })
    };
    makers.into_iter().flat_map(build_transfers).collect()
}

impl Firms {
    /// A share of `redirection_share` of the quotes moves to the market of maker 0.
    pub fn new(quote_count: u64, redirection_share: f64, population: &Population) -> Self {
        let assign_pair = |pair: u32| {
            let index = pair / FIRM_COUNT;
            let is_redirected = compute_quantile(index, 3f64.sqrt()) < redirection_share;
            (pair % FIRM_COUNT, population.get_market(if is_redirected { 0 } else { index }))
        };
        let pairs = Vec::from_iter((0..quote_count.div_ceil(2) as u32).map(assign_pair));
        let mut pair_counts = BTreeMap::new();
        pairs.iter().for_each(|pair| *pair_counts.entry(*pair).or_default() += 1);
        Self { pairs, pair_counts }
    }

    /// Returns the account and the market of `quote`.
    pub fn assign_quote(&self, quote: u64, population: &Population) -> (u32, MarketId) {
        let (firm, market) = self.pairs[(quote / 2) as usize];
        (get_account(firm, population), market)
    }

    pub fn compute_quantity(&self, quote: u64, side: Side, population: &Population) -> u64 {
        let full_quantity = match side {
            Side::Buy => {
                let bid_count = (self.pairs.len() as u64).div_ceil(FIRM_COUNT.into());
                population.header.initial_balance / MID_PRICE / bid_count
            }
            Side::Sell => {
                compute_asset_amount(population) / self.pair_counts[&self.pairs[(quote / 2) as usize]]
            }
        };
        (full_quantity as f64 * HELD_SHARE) as u64
    }
}
