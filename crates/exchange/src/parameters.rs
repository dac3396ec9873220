//! Everything that the validators can change about the exchange, as one value that clients read with a proof.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::{KeyRange, State, VerifiedRange};
use jonquil_types::Address;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, DurationMicroSeconds, serde_as};

use crate::query::decode_entries;
use crate::schema::{
    ASSET_TAG, BLOCK_INTERVAL_KEY, DEPOSIT_KEY, MARKET_TAG, PARAMETERS_KEY, QUEUE_TAG, STATE_LIMITS_KEY,
    STEP_FEE_KEY, SUPPLY_TAG, build_numbered_key, decode_value, get_key_suffix,
};
use crate::{
    AssetId, DecodeError, MAX_ASSET_COUNT, Market, MarketId, Parameters, ParametersQuery, Query,
    RangeRequest, StateLimits, StateLimitsQuery,
};

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainParameters {
    #[serde(flatten)]
    pub base: Parameters,
    /// Held in asset 0 for each new state entry.
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default)]
    pub deposit: u64,
    /// Paid in asset 0 for each step beyond the allowance of a transaction.
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default, rename = "stepFee")]
    pub step_fee: u64,
    #[serde(flatten)]
    pub limits: StateLimits,
    #[serde_as(as = "DurationMicroSeconds")]
    #[serde(rename = "blockIntervalUs")]
    pub block_interval: Duration,
    /// The list is indexed by asset.
    pub assets: Vec<Asset>,
    /// The listed markets in ascending order. A number below `market_count` may be missing.
    pub markets: Vec<Market>,
}

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asset {
    pub asset: AssetId,
    #[serde(flatten)]
    pub definition: AssetDefinition,
    /// The sum of all free and held balances. `None` before the first block of rules version 2.
    #[serde_as(as = "Option<DisplayFromStr>")]
    pub supply: Option<u128>,
}

/// An asset of the genesis has the default until a change defines it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AssetDefinition {
    pub symbol: String,
    /// For display only: all amounts are integers.
    pub decimals: u8,
    /// The account that can mint and burn. Without one, the supply is constant.
    pub issuer: Option<Address>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChainParametersQuery {
    /// The state has the block interval only after a change of it.
    pub genesis_interval: Duration,
}

impl ChainParameters {
    pub fn find_market(&self, market: MarketId) -> Option<&Market> {
        self.search_market(market).ok().map(|index| &self.markets[index])
    }

    pub(crate) fn search_market(&self, market: MarketId) -> Result<usize, usize> {
        self.markets.binary_search_by_key(&market, |it| it.market)
    }

    /// Ignores the case of `symbol`.
    pub fn find_asset(&self, symbol: &str) -> Option<&Asset> {
        self.assets.iter().find(|it| !symbol.is_empty() && it.definition.symbol.eq_ignore_ascii_case(symbol))
    }
}

/// Whether `market` is listed. It reads two entries, whatever the number of markets.
pub fn has_market(state: &State, market: MarketId) -> Result<bool, DecodeError> {
    let sizes = state.get_value(&build_numbered_key(MARKET_TAG, market)).map(decode_value).transpose()?;
    Ok(market < ParametersQuery.read_state(state)?.market_count
        && Market::from_entries(market, sizes, None).is_some())
}

pub fn has_open_orders(state: &State, market: MarketId) -> bool {
    let prefix = build_numbered_key(QUEUE_TAG, market);
    state.iter_from(&prefix).next().is_some_and(|(key, _)| key.starts_with(&prefix))
}

/// Ignores the entry whose key is the tag alone.
fn decode_numbered<T: BorshDeserialize>(range: &VerifiedRange) -> Result<BTreeMap<u16, T>, DecodeError> {
    let numbered = range.entries.iter().filter_map(|(key, value)| Some((get_key_suffix(key).ok()?, value)));
    numbered.map(|(number, value)| Ok((u16::from_be_bytes(number), decode_value(value)?))).collect()
}

impl Query for ChainParametersQuery {
    type Answer = ChainParameters;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        [PARAMETERS_KEY, STATE_LIMITS_KEY, &[ASSET_TAG], &[SUPPLY_TAG], &[MARKET_TAG], BLOCK_INTERVAL_KEY]
            .map(|prefix| RangeRequest { range: KeyRange::for_prefix(prefix), limit: MAX_ASSET_COUNT.into() })
            .into()
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<ChainParameters, DecodeError> {
        let base = ParametersQuery.decode_ranges(ranges)?;
        let (mut definitions, mut supplies, mut markets) =
            (decode_numbered(&ranges[2])?, decode_numbered(&ranges[3])?, decode_numbered(&ranges[4])?);
        let build_asset = |asset| Asset {
            asset,
            definition: definitions.remove(&asset).unwrap_or_default(),
            supply: supplies.remove(&asset),
        };
        let mut rules = decode_numbered(&ranges[1])?;
        let build_market =
            |market| Market::from_entries(market, markets.remove(&market), rules.remove(&market));
        let interval_us = decode_entries(&ranges[5], |_, value| decode_value(value))?.pop();
        let decode_amount = |expected_key| {
            let entry = ranges[0].entries.iter().find(|(key, _)| key == expected_key);
            entry.map_or(Ok(0), |(_, value)| decode_value(value))
        };
        Ok(ChainParameters {
            base,
            deposit: decode_amount(DEPOSIT_KEY)?,
            step_fee: decode_amount(STEP_FEE_KEY)?,
            limits: StateLimitsQuery.decode_ranges(&ranges[1..])?,
            block_interval: interval_us.map_or(self.genesis_interval, Duration::from_micros),
            assets: (0..base.asset_count).map(build_asset).collect(),
            markets: (0..base.market_count).filter_map(build_market).collect(),
        })
    }
}
