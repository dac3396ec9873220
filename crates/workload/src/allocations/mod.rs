//! The genesis balances that a workload needs.

mod addresses;

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use jonquil_exchange::{Allocation, AssetId, Parameters, QUOTE_ASSET, Side, build_genesis_state};
use jonquil_state::State;

pub(crate) use self::addresses::derive_scalar;
use crate::generator::check_account_count;
use crate::population::Population;
use crate::trace::{TraceHeader, TraceOperation, TraceReader};

/// Every account holds `header.initial_balance` of asset 0, and of each asset that `holdings` lists for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Allocations {
    pub header: TraceHeader,
    /// Pairs of account index and asset; the asset is never 0.
    pub holdings: BTreeSet<(u32, AssetId)>,
}

impl Allocations {
    /// Returns the allocations of the built-in workload, for any seed and rate.
    pub fn for_generator(account_count: u32) -> Result<Self> {
        check_account_count(account_count)?;
        let population = Population::new(account_count);
        let accounts = population.makers.clone().chain(population.traders.clone());
        let holdings = accounts.map(|account| (account, population.get_market(account) + 1)).collect();
        Ok(Self { header: population.header, holdings })
    }

    /// Reads and validates the whole trace. An account holds each asset that it transfers or sells.
    pub fn for_trace(path: &Path) -> Result<Self> {
        let reader = TraceReader::open_file(path)?;
        let mut allocations = Self { header: reader.get_header(), holdings: BTreeSet::new() };
        for record in reader {
            let record = record?;
            let asset = match record.operation {
                TraceOperation::Transfer { asset: asset @ 1.., .. } => asset,
                TraceOperation::Place { market, side: Side::Sell, .. } => market + 1,
                _ => continue,
            };
            allocations.holdings.insert((record.account, asset));
        }
        Ok(allocations)
    }

    /// Builds the state at height 0, with the account keys of `network_seed` and no fee.
    pub fn build_genesis_state(&self, network_seed: u64) -> Result<State> {
        let TraceHeader { account_count, asset_count, market_count, initial_balance: amount, .. } =
            self.header;
        let addresses = addresses::derive_addresses(network_seed, account_count.max(1));
        let allocations = (0..account_count)
            .map(|index| (index, QUOTE_ASSET))
            .chain(self.holdings.iter().copied())
            .map(|(index, asset)| Allocation { address: addresses[index as usize], asset, amount })
            .collect();
        let parameters = Parameters { asset_count, market_count, fee: 0, fee_account: addresses[0] };
        Ok(build_genesis_state(parameters, allocations)?)
    }
}
