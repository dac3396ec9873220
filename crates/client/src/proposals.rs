//! Converts a parameter change from symbols and display units to settings, and refuses unusable listings.
//!
//! These checks are no rule of the chain. See `journal/display-units.md` for their thresholds.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jonquil_exchange::{
    AssetDefinition, ChainParameters, MAX_PRICE_SCALE, Market, MarketId, MarketSizes, MarketStatus,
    QUOTE_ASSET, Setting, encode_settings,
};
use jonquil_types::{Address, ParameterChange};
use serde::Deserialize;

use crate::units::{Amount, Unit, Units};

/// One amount must be able to hold this many whole units of any asset.
const MIN_WHOLE_UNITS: u128 = 1_000_000_000;
/// At a price of one tick, the largest quantity must be worth this many whole units of asset 0.
const MIN_QUOTE_UNITS_AT_ONE_TICK: u128 = 1_000;
/// An order for one lot must be possible at a price of this many ticks.
const MIN_TICK_COUNT: u64 = 1_000_000;

/// What is `None` or not listed stays as it is.
#[derive(Clone, Debug, PartialEq, Eq, Default)]
pub struct Proposal {
    pub assets: Vec<AssetProposal>,
    pub markets: Vec<MarketProposal>,
    pub fee: Option<Amount>,
    pub fee_account: Option<Address>,
    pub deposit: Option<Amount>,
    pub step_fee: Option<Amount>,
    pub max_state_entries: Option<u64>,
    pub max_account_orders: Option<u32>,
    pub block_interval: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AssetProposal {
    /// The number or the symbol of the asset whose definition is replaced. `None` adds an asset.
    pub id: Option<String>,
    pub definition: AssetDefinition,
}

/// A new market needs `tick` and `lot`.
#[derive(Clone, Debug, PartialEq, Eq, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MarketProposal {
    /// The number or the symbol of the traded asset.
    pub asset: String,
    pub tick: Option<Amount>,
    pub lot: Option<Amount>,
    /// By default it follows from a `tick` in display units.
    pub price_scale: Option<u64>,
    pub maker_fee_ppm: Option<i32>,
    pub taker_fee_ppm: Option<u32>,
    pub status: Option<MarketStatus>,
}

impl Proposal {
    /// Every amount and market sees the assets that this proposal defines.
    pub fn build_change(&self, current: &ChainParameters) -> Result<ParameterChange> {
        let block_interval_us = self.block_interval.map(|it| it.as_micros().try_into().unwrap_or(u64::MAX));
        let to_change =
            |settings: &[Setting]| ParameterChange { block_interval_us, settings: encode_settings(settings) };
        let (mut parameters, mut settings) = (current.clone(), Vec::new());
        for AssetProposal { id, definition } in &self.assets {
            let asset = match id {
                Some(name) => name.parse().or_else(|_| Units::new(&parameters).find_asset(name))?,
                None => parameters.base.asset_count,
            };
            settings.push(Setting::Asset(asset, definition.clone()));
            parameters = parameters.apply_change(&to_change(&settings[settings.len() - 1..]))?;
        }
        let (units, mut markets) = (Units::new(&parameters), std::collections::BTreeSet::new());
        for proposal in &self.markets {
            let name = &proposal.asset;
            let market = units.find_asset(name)?.checked_sub(1);
            let market =
                market.with_context(|| format!("asset {name} is the quote asset of every market"))?;
            ensure!(markets.insert(market), "the market of asset {name} is repeated");
            let result = proposal.build_settings(&units, market, parameters.find_market(market));
            settings.extend(result.with_context(|| format!("the market of asset {name}"))?);
        }
        let convert_amount = |name: &'static str, amount: &Option<Amount>| {
            let unit = units.get_asset_unit(QUOTE_ASSET);
            amount.as_ref().map(|amount| unit.convert_amount(amount)).transpose().context(name)
        };
        settings.extend(convert_amount("fee", &self.fee)?.map(Setting::Fee));
        settings.extend(self.fee_account.map(Setting::FeeAccount));
        settings.extend(convert_amount("deposit", &self.deposit)?.map(Setting::Deposit));
        settings.extend(convert_amount("step_fee", &self.step_fee)?.map(Setting::StepFee));
        settings.extend(self.max_state_entries.map(Setting::MaxStateEntries));
        settings.extend(self.max_account_orders.map(Setting::MaxAccountOrders));
        Ok(to_change(&settings))
    }
}

impl MarketProposal {
    fn build_settings(&self, units: &Units, market: MarketId, old: Option<&Market>) -> Result<Vec<Setting>> {
        if [&self.tick, &self.lot].into_iter().flatten().any(|size| size.get_symbol().is_some()) {
            self.tick.as_ref().map(Amount::require_symbol).transpose().context("tick")?;
            self.lot.as_ref().map(Amount::require_symbol).transpose().context("lot")?;
        }
        let (rules, mut settings) = (old.map(|it| it.rules).unwrap_or_default(), Vec::new());
        let price_scale = self.price_scale.map_or_else(|| self.select_scale(units, market, old), Ok)?;
        let is_rescaled = price_scale != rules.price_scale;
        ensure!(!is_rescaled || self.tick.is_some(), "the price_scale {price_scale} requires a tick");
        if old.is_none() || self.tick.is_some() || self.lot.is_some() {
            let convert_size =
                |name: &'static str, size: &Option<Amount>, unit: Unit, old: Option<u64>| match size {
                    Some(size) => unit.convert_amount(size).context(name),
                    None => old.with_context(|| format!("it is not listed, so the field {name} is required")),
                };
            let scale_exponent =
                price_scale.checked_ilog10().context("price_scale must be at least 1, found 0")?;
            let price_unit = units.build_price_unit(market, scale_exponent);
            let tick_size = convert_size("tick", &self.tick, price_unit, old.map(|it| it.tick_size))?;
            let lot_size =
                convert_size("lot", &self.lot, units.get_quantity_unit(market), old.map(|it| it.lot_size))?;
            let sizes = MarketSizes { market, tick_size, lot_size };
            check_exact_fills(units, sizes, scale_exponent)?;
            settings.push(Setting::Market(sizes));
        }
        settings.extend(is_rescaled.then_some(Setting::PriceScale(market, price_scale)));
        if self.maker_fee_ppm.is_some() || self.taker_fee_ppm.is_some() {
            settings.push(Setting::TradingFees {
                market,
                maker_fee_ppm: self.maker_fee_ppm.unwrap_or(rules.maker_fee_ppm),
                taker_fee_ppm: self.taker_fee_ppm.unwrap_or(rules.taker_fee_ppm),
            });
        }
        settings.extend(self.status.map(|status| Setting::MarketStatus(market, status)));
        ensure!(!settings.is_empty(), "expected at least one field to change");
        Ok(settings)
    }

    /// A listed market keeps its scale if that can express the tick; [`check_listings`] refuses any other.
    /// Otherwise a price is an amount of asset 0 per whole unit, with further digits only for a finer tick.
    fn select_scale(&self, units: &Units, market: MarketId, old: Option<&Market>) -> Result<u64> {
        let old_scale = old.map(|it| it.rules.price_scale);
        let Some(tick @ Amount::Decimal(decimal)) = &self.tick else { return Ok(old_scale.unwrap_or(1)) };
        let (unscaled, base) = (units.build_price_unit(market, 0), units.get_quantity_unit(market));
        ensure!(
            !unscaled.symbol.is_empty(),
            "the tick \"{tick}\" requires symbols for asset {QUOTE_ASSET} and asset {}",
            market + 1
        );
        let tick_decimals = (-decimal.split_exponent().1).max(0);
        let tick_unit = Unit { decimals: tick_decimals, ..unscaled };
        // Before the lot is converted, because too many decimals make that overflow too.
        check_quantity_range(base, tick_unit, tick_unit.convert_amount(tick).context("tick")?)?;
        let required_exponent = (tick_decimals - unscaled.decimals).max(0).unsigned_abs();
        ensure!(
            required_exponent <= MAX_PRICE_SCALE.ilog10(),
            "no price scale can express the tick \"{tick}\""
        );
        let old_scale = old_scale.filter(|scale| scale.ilog10() >= required_exponent);
        Ok(old_scale.unwrap_or(10u64.pow(required_exponent.max(base.decimals.unsigned_abs()))))
    }
}

fn describe_remedy(unit: Unit, max_decimals: Option<u32>) -> String {
    let describe_decimals = |decimals| format!("give {} at most {decimals} decimals", unit.symbol);
    max_decimals.map_or("raise the tick".to_owned(), describe_decimals)
}

/// The chain has the same condition, but its error has neither display units nor a remedy.
fn check_exact_fills(units: &Units, sizes: MarketSizes, scale_exponent: u32) -> Result<()> {
    let MarketSizes { market, tick_size, lot_size } = sizes;
    let (product, quote) = (u128::from(tick_size) * u128::from(lot_size), units.get_asset_unit(QUOTE_ASSET));
    let missing_count =
        (1..=scale_exponent).filter(|&it| !product.is_multiple_of(10u128.pow(it))).count() as u32;
    ensure!(
        missing_count == 0,
        "the tick {} times the lot {} is {}, which is not a multiple of {}; multiply the tick or the lot by {}, \
         or give asset {QUOTE_ASSET} {} decimals",
        units.build_price_unit(market, scale_exponent).format_amount(tick_size),
        units.get_quantity_unit(market).format_amount(lot_size),
        Unit { decimals: quote.decimals + scale_exponent as i32, ..quote }.format_amount(product),
        quote.format_amount(1u64),
        10u64.pow(missing_count),
        quote.decimals.unsigned_abs() + missing_count
    );
    Ok(())
}

fn check_amount_range(unit: Unit, whole_units: u128) -> Result<()> {
    let max_decimals = (u128::from(u64::MAX) / whole_units).checked_ilog10();
    ensure!(
        Some(unit.decimals.unsigned_abs()) <= max_decimals,
        "with {} decimals an amount is at most {}, but {whole_units} {} must fit; {}",
        unit.decimals,
        unit.format_amount(u64::MAX),
        unit.symbol,
        describe_remedy(unit, max_decimals)
    );
    Ok(())
}

/// A small tick implies a cheap asset, whose quantities are large. `price.decimals` is not negative.
fn check_quantity_range(base: Unit, price: Unit, tick_size: u64) -> Result<()> {
    let tick = price.format_amount(tick_size);
    ensure!(tick_size > 0, "expected a tick above 0, found {tick}");
    let min_value =
        10u128.saturating_pow(price.decimals.unsigned_abs()).saturating_mul(MIN_QUOTE_UNITS_AT_ONE_TICK);
    check_amount_range(base, min_value.div_ceil(tick_size.into()).max(MIN_WHOLE_UNITS))
        .with_context(|| format!("at the tick {tick}"))
}

/// Without symbols for both assets, nothing is known about realistic values.
fn check_market_range(units: &Units, &Market { market, tick_size, lot_size, rules }: &Market) -> Result<()> {
    let (price, base) = (units.get_price_unit(market), units.get_quantity_unit(market));
    if price.symbol.is_empty() {
        return Ok(());
    }
    let tick = price.format_amount(tick_size);
    ensure!(
        price.decimals >= 0,
        "the integer tick {tick_size} is {tick} per {}, and no price below {} fits; write the tick and the lot \
         with symbols, as in \"0.01 {}\", or {}",
        base.symbol,
        price.format_amount(1u64),
        price.symbol,
        describe_remedy(base, u32::try_from(base.decimals + price.decimals).ok())
    );
    check_quantity_range(base, price, tick_size)?;
    let highest_price = tick_size.checked_mul(MIN_TICK_COUNT);
    ensure!(
        highest_price.is_some_and(|price| rules.compute_quote_amount(price, lot_size) <= u64::MAX.into()),
        "an order for one lot of {} overflows at {MIN_TICK_COUNT} ticks of {tick}; lower the tick or the lot",
        base.format_amount(lot_size)
    );
    Ok(())
}

/// Refuses an asset or a market in which realistic values do not fit, unless `current` has it with the same units.
pub fn check_listings(current: &ChainParameters, next: &ChainParameters) -> Result<()> {
    current.check_price_scales(next)?;
    current.check_decimals(next)?;
    let (old_units, units) = (Units::new(current), Units::new(next));
    for market in &next.markets {
        let symbol = units.get_quantity_unit(market.market).symbol;
        if current.find_market(market.market).is_none_or(|old| old.get_sizes() != market.get_sizes()) {
            check_market_range(&units, market)
                .with_context(|| format!("the market of {symbol} is unusable"))?;
        }
    }
    for asset in 0..next.base.asset_count {
        let unit = units.get_asset_unit(asset);
        if unit.decimals != old_units.get_asset_unit(asset).decimals {
            check_amount_range(unit, MIN_WHOLE_UNITS)?;
        }
    }
    Ok(())
}
