//! The text of a parameter change, which operators review before they approve it.

use anyhow::Result;
use humantime::format_duration;
use jonquil_exchange::{
    AssetDefinition, ChainParameters, MarketSizes, QUOTE_ASSET, Setting, decode_settings,
};
use jonquil_types::ParameterChange;

use crate::units::{Unit, Units};

pub fn format_issuer(definition: &AssetDefinition) -> String {
    definition.issuer.map_or("none".to_owned(), |issuer| issuer.to_string())
}

/// The integer is what operators sign, so it is always shown.
fn format_both_forms(unit: Unit, value: u64) -> String {
    if unit.symbol.is_empty() {
        value.to_string()
    } else {
        format!("{value} ({})", unit.format_amount(value))
    }
}

fn describe_setting(setting: Setting, units: &Units) -> String {
    let format_quote = |amount| format_both_forms(units.get_asset_unit(QUOTE_ASSET), amount);
    let format_market = |market| match units.get_quantity_unit(market).symbol {
        "" => format!("market {market}"),
        symbol => format!("market {market} ({symbol})"),
    };
    match setting {
        Setting::Asset(asset, definition) => {
            let (AssetDefinition { symbol, decimals, .. }, issuer) =
                (&definition, format_issuer(&definition));
            format!("define asset {asset} as {symbol:?} with {decimals} decimals and issuer {issuer}")
        }
        Setting::Market(MarketSizes { market, tick_size, lot_size }) => format!(
            "list market {market} for asset {} with tick {} and lot {}",
            u32::from(market) + 1,
            format_both_forms(units.get_price_unit(market), tick_size),
            format_both_forms(units.get_quantity_unit(market), lot_size)
        ),
        Setting::PriceScale(market, scale) => {
            format!("set the price scale of {} to {scale}", format_market(market))
        }
        Setting::TradingFees { market, maker_fee_ppm, taker_fee_ppm } => format!(
            "set the fees of {} to maker {maker_fee_ppm} ppm, taker {taker_fee_ppm} ppm",
            format_market(market)
        ),
        Setting::MarketStatus(market, status) => {
            format!("set the status of {} to {status}", format_market(market))
        }
        Setting::Fee(fee) => format!("set fee to {}", format_quote(fee)),
        Setting::Deposit(deposit) => format!("set deposit to {}", format_quote(deposit)),
        Setting::StepFee(step_fee) => format!("set step_fee to {}", format_quote(step_fee)),
        Setting::FeeAccount(address) => format!("set fee_account to {address}"),
        Setting::MaxStateEntries(count) => format!("set max_state_entries to {count}"),
        Setting::MaxAccountOrders(count) => format!("set max_account_orders to {count}"),
    }
}

/// Returns whole lines, with display units if `current` is known. The change may come from anyone, so a symbol is
/// either validated or escaped.
pub fn describe_settings(change: &ParameterChange, current: Option<&ChainParameters>) -> Result<String> {
    let next = current.map(|current| current.clone().apply_change(change)).transpose()?;
    current.zip(next.as_ref()).map(|(current, next)| current.check_decimals(next)).transpose()?;
    let units = next.as_ref().map(Units::new).unwrap_or_default();
    let interval =
        change.get_block_interval().map(|it| format!("set block_interval to {}", format_duration(it)));
    let lines = decode_settings(&change.settings)?.into_iter().map(|it| describe_setting(it, &units));
    Ok(lines.chain(interval).map(|line| line + "\n").collect())
}
