//! The TOML file of a new chain's parameters, and the state at height 0 that follows from it.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jonquil_client::proposals::{AssetProposal, MarketProposal, Proposal, check_listings};
use jonquil_client::units::{Amount, Units};
use jonquil_exchange::{
    Allocation, AssetDefinition, ChainParameters, ChainParametersQuery, DEFAULT_DEPOSIT_FEE_COUNT,
    Parameters, QUOTE_ASSET, Query, Setting, apply_genesis_settings, build_genesis_state,
    build_limited_genesis_state, compute_default_step_fee, decode_settings,
};
use jonquil_state::State;
use jonquil_types::testing::parse_network_seed;
use jonquil_types::{Address, strip_byte_order_mark};
use serde::Deserialize;

use crate::testnet::DEFAULT_BLOCK_INTERVAL;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ParametersFile {
    chain_name: String,
    #[serde(default, with = "humantime_serde")]
    block_interval: Option<Duration>,
    asset_count: Option<u16>,
    market_count: Option<u16>,
    /// Indexed by asset.
    #[serde(default)]
    assets: Vec<AssetTable>,
    #[serde(default)]
    markets: Vec<MarketProposal>,
    fee: Amount,
    fee_account: Address,
    deposit: Option<Amount>,
    step_fee: Option<Amount>,
    max_state_entries: Option<u64>,
    max_account_orders: Option<u32>,
    regions: Option<Vec<String>>,
}

/// An [`AssetDefinition`] that refuses a misspelled key.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AssetTable {
    symbol: String,
    decimals: u8,
    issuer: Option<Address>,
}

pub struct GenesisParameters {
    pub chain_name: String,
    /// The order of the regions, which determines the proposer rotation. By default they are sorted by name.
    pub regions: Option<Vec<String>>,
    pub parameters: ChainParameters,
    /// Those of the `parameters` that [`build_limited_genesis_state`] does not write.
    settings: Vec<Setting>,
}

impl GenesisParameters {
    pub fn read_file(path: &Path) -> Result<Self> {
        let read_file =
            || Self::from_file(toml::from_str(strip_byte_order_mark(&fs::read_to_string(path)?))?);
        read_file().with_context(|| format!("parameters file {}", path.display()))
    }

    fn from_file(file: ParametersFile) -> Result<Self> {
        let ParametersFile { chain_name, fee_account, regions, .. } = file;
        ensure!(
            parse_network_seed(&chain_name).is_none(),
            "chain_name {chain_name:?} is reserved for seed-derived keys"
        );
        let (asset_count, market_count) = match (file.asset_count, file.market_count, file.assets.len()) {
            (Some(asset_count), Some(market_count), 0) => (asset_count, market_count),
            (None, None, count @ 1..) => (count.try_into().unwrap_or(u16::MAX), 0),
            _ => bail!("expected either [[assets]], or asset_count and market_count"),
        };
        let fee = Some(file.fee);
        for (name, amount) in [("fee", &fee), ("deposit", &file.deposit), ("step_fee", &file.step_fee)] {
            if let Some(amount @ Amount::Integer(1..)) = amount
                && !file.assets.is_empty()
            {
                amount.require_symbol().context(name)?;
            }
        }
        let build_asset = |(index, AssetTable { symbol, decimals, issuer }): (usize, _)| AssetProposal {
            id: Some(index.to_string()),
            definition: AssetDefinition { symbol, decimals, issuer },
        };
        let proposal = Proposal {
            assets: file.assets.into_iter().enumerate().map(build_asset).collect(),
            markets: file.markets,
            fee,
            deposit: file.deposit,
            step_fee: file.step_fee,
            max_state_entries: file.max_state_entries,
            max_account_orders: file.max_account_orders,
            ..Proposal::default()
        };
        let state =
            build_genesis_state(Parameters { asset_count, market_count, fee: 0, fee_account }, Vec::new())?;
        let genesis_interval = file.block_interval.unwrap_or(DEFAULT_BLOCK_INTERVAL);
        let defaults = ChainParametersQuery { genesis_interval }.read_state(&state)?;
        let change = proposal.build_change(&defaults)?;
        let mut parameters = defaults.clone().apply_change(&change)?;
        // No order is pending yet, so every market is new.
        check_listings(&ChainParameters { markets: Vec::new(), ..defaults }, &parameters)?;
        if proposal.deposit.is_none() {
            parameters.deposit = parameters.base.fee.saturating_mul(DEFAULT_DEPOSIT_FEE_COUNT);
        }
        if proposal.step_fee.is_none() {
            parameters.step_fee = compute_default_step_fee(parameters.base.fee);
        }
        let mut settings = decode_settings(&change.settings)?;
        settings.retain(|setting| {
            !matches!(
                setting,
                Setting::Fee(_)
                    | Setting::Deposit(_)
                    | Setting::StepFee(_)
                    | Setting::MaxStateEntries(_)
                    | Setting::MaxAccountOrders(_)
            )
        });
        settings.extend((parameters.step_fee > 0).then_some(Setting::StepFee(parameters.step_fee)));
        Ok(Self { chain_name, regions, parameters, settings })
    }

    pub fn build_state(&self, allocations: Vec<Allocation>) -> Result<State> {
        let (ChainParameters { base, limits, deposit, .. }, units) =
            (&self.parameters, Units::new(&self.parameters));
        let amounts = allocations.iter().filter(|it| it.asset == QUOTE_ASSET).map(|it| it.amount);
        let (max_amount, quote) = (amounts.max().unwrap_or(0), units.get_asset_unit(QUOTE_ASSET));
        // No transaction could ever commit on such a chain.
        ensure!(
            base.fee <= max_amount,
            "no account can pay the fee of {}: the largest allocation of asset {QUOTE_ASSET} is {}",
            quote.format_amount(base.fee),
            quote.format_amount(max_amount)
        );
        let state = build_limited_genesis_state(*base, *limits, *deposit, allocations)?;
        Ok(apply_genesis_settings(state, &self.settings)?)
    }
}
