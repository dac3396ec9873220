//! The genesis balances that a workload needs.

mod addresses;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use jonquil_exchange::{
    Allocation, AssetId, ORDER_DEPOSIT_COUNT, Parameters, QUOTE_ASSET, Setting, Side, StateLimits,
    apply_genesis_settings, build_limited_genesis_state,
};
use jonquil_state::State;
use jonquil_types::testing::derive_account_key;

pub(crate) use self::addresses::derive_scalar;
use crate::generator::check_population;
use crate::population::{DEFAULT_MARKET_COUNT, Population};
use crate::trace::{TraceHeader, TraceOperation, TraceReader};

/// The account that receives the fees. No workload has it, so the fees change no balance that a workload uses.
const FEE_ACCOUNT: u64 = u32::MAX as u64;
/// The accounts that a chain with a fee funds for `jonquil-chaos`. No workload has them.
pub const FILLER_ACCOUNTS: Range<u64> = FEE_ACCOUNT + 1..FEE_ACCOUNT + 1 + 4096;
/// The fees for which an account is funded if the number of its transactions is unknown.
const DEFAULT_FEE_COUNT: u64 = 1_000_000_000;

/// Every account holds `header.initial_balance` of asset 0, and of each asset that `holdings` lists for it.
/// It also holds the fees and deposits of its transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Allocations {
    pub header: TraceHeader,
    /// Pairs of account index and asset; the asset is never 0.
    pub holdings: BTreeSet<(u32, AssetId)>,
    /// The transactions of each account that has any; `None` for the built-in workload.
    transaction_counts: Option<BTreeMap<u32, u64>>,
    fee: u64,
    deposit: u64,
    step_fee: u64,
}

impl Allocations {
    /// Returns the allocations of the built-in workload, for any seed and rate.
    pub fn for_generator(account_count: u32) -> Result<Self> {
        Self::for_population(account_count, DEFAULT_MARKET_COUNT)
    }

    /// Returns the allocations of the built-in workload with `market_count` markets.
    pub fn for_population(account_count: u32, market_count: u16) -> Result<Self> {
        check_population(account_count, market_count)?;
        let population = Population::new(account_count, market_count);
        let accounts = population.makers.clone().chain(population.traders.clone());
        let holdings = accounts.map(|account| (account, population.get_market(account) + 1)).collect();
        Ok(Self {
            header: population.header,
            holdings,
            transaction_counts: None,
            fee: 0,
            deposit: 0,
            step_fee: 0,
        })
    }

    /// Reads and validates the whole trace. An account holds each asset that it transfers or sells.
    pub fn for_trace(path: &Path) -> Result<Self> {
        let reader = TraceReader::open_file(path)?;
        let (header, mut holdings, mut counts) = (reader.get_header(), BTreeSet::new(), BTreeMap::new());
        for record in reader {
            let record = record?;
            if !record.operation.is_read() {
                *counts.entry(record.account).or_default() += 1;
            }
            let asset = match record.operation {
                TraceOperation::Transfer { asset: asset @ 1.., .. } => asset,
                TraceOperation::Place { market, side: Side::Sell, .. } => market + 1,
                _ => continue,
            };
            holdings.insert((record.account, asset));
        }
        Ok(Self { header, holdings, transaction_counts: Some(counts), fee: 0, deposit: 0, step_fee: 0 })
    }

    pub fn with_fee(self, fee: u64) -> Self {
        Self { fee, ..self }
    }

    pub fn with_deposit(self, deposit: u64) -> Self {
        Self { deposit, ..self }
    }

    pub fn with_step_fee(self, step_fee: u64) -> Self {
        Self { step_fee, ..self }
    }

    fn compute_balance(&self, account: u32, asset: AssetId) -> u64 {
        let fee_count = match &self.transaction_counts {
            _ if asset != QUOTE_ASSET => 0,
            Some(counts) => counts.get(&account).copied().unwrap_or(0),
            None => DEFAULT_FEE_COUNT,
        };
        // The dearest transaction is a bid that also opens a balance.
        let max_charge = self.fee.saturating_add(self.deposit.saturating_mul(ORDER_DEPOSIT_COUNT + 1));
        self.header.initial_balance.saturating_add(max_charge.saturating_mul(fee_count))
    }

    /// Builds the state at height 0, with the account keys of `network_seed`.
    pub fn build_genesis_state(&self, network_seed: u64) -> Result<State> {
        let TraceHeader { account_count, asset_count, market_count, .. } = self.header;
        let addresses = addresses::derive_addresses(network_seed, account_count.max(1));
        let mut allocations: Vec<_> = (0..account_count)
            .map(|index| (index, QUOTE_ASSET))
            .chain(self.holdings.iter().copied())
            .map(|(index, asset)| Allocation {
                address: addresses[index as usize],
                asset,
                amount: self.compute_balance(index, asset),
            })
            .collect();
        let (fee, mut fee_account) = (self.fee, addresses[0]);
        if fee > 0 {
            let derive_address = |index| derive_account_key(network_seed, index).get_public_key();
            let (asset, amount) = (QUOTE_ASSET, fee.saturating_mul(DEFAULT_FEE_COUNT));
            allocations.extend(FILLER_ACCOUNTS.map(|index| Allocation {
                address: derive_address(index),
                asset,
                amount,
            }));
            fee_account = derive_address(FEE_ACCOUNT);
        }
        let parameters = Parameters { asset_count, market_count, fee, fee_account };
        let state = build_limited_genesis_state(parameters, StateLimits::DEFAULT, self.deposit, allocations)?;
        let setting = (self.step_fee > 0).then_some(Setting::StepFee(self.step_fee));
        Ok(apply_genesis_settings(state, setting.as_slice())?)
    }
}
