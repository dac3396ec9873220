//! The settings and the files of a parameter change.

use std::path::PathBuf;

use jonquil_client::changes;
use jonquil_exchange::{AssetDefinition, MarketSizes, Setting, encode_settings};
use jonquil_types::ParameterChange;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::conversion::{FromPython, build_value_error, convert_argument, convert_seconds};
use crate::errors::convert_file_error;

fn convert_attribute<T: FromPython>(object: &Bound<'_, PyAny>, name: &str) -> PyResult<T> {
    convert_argument(name, &object.getattr(name)?)
}

fn convert_asset(asset: &Bound<'_, PyAny>) -> PyResult<Setting> {
    let definition = AssetDefinition {
        symbol: asset.getattr("symbol")?.extract()?,
        decimals: convert_attribute(asset, "decimals")?,
        issuer: convert_attribute(asset, "issuer")?,
    };
    Ok(Setting::Asset(convert_attribute(asset, "asset")?, definition))
}

fn convert_market(market: &Bound<'_, PyAny>) -> PyResult<Setting> {
    Ok(Setting::Market(MarketSizes {
        market: convert_attribute(market, "market")?,
        tick_size: convert_attribute(market, "tick_size")?,
        lot_size: convert_attribute(market, "lot_size")?,
    }))
}

pub fn build_change(arguments: Option<&Bound<'_, PyDict>>) -> PyResult<ParameterChange> {
    let (mut settings, mut block_interval_us) = (Vec::new(), None);
    for (key, value) in arguments.into_iter().flatten() {
        let name: &str = key.extract()?;
        match name {
            "assets" | "markets" => {
                let convert_item = if name == "assets" { convert_asset } else { convert_market };
                for item in value.try_iter()? {
                    settings.push(convert_item(&item?)?);
                }
            }
            "fee" => settings.push(Setting::Fee(convert_argument(name, &value)?)),
            "fee_account" => settings.push(Setting::FeeAccount(convert_argument(name, &value)?)),
            "deposit" => settings.push(Setting::Deposit(convert_argument(name, &value)?)),
            "max_state_entries" => settings.push(Setting::MaxStateEntries(convert_argument(name, &value)?)),
            "max_account_orders" => settings.push(Setting::MaxAccountOrders(convert_argument(name, &value)?)),
            "block_interval" => {
                let interval = convert_seconds(name, convert_argument(name, &value)?)?;
                block_interval_us = Some(interval.as_micros().try_into()?);
            }
            _ => return Err(PyTypeError::new_err(format!("unknown setting {name:?}"))),
        }
    }
    if settings.is_empty() && block_interval_us.is_none() {
        return Err(build_value_error("expected at least one setting"));
    }
    // Settings apply in order, and a market needs its asset.
    settings.sort_by_key(|setting| !matches!(setting, Setting::Asset(..)));
    Ok(ParameterChange { block_interval_us, settings: encode_settings(&settings) })
}

/// Return the hash, the epoch and the settings of the file `change` as text, for a review before signing.
#[pyfunction]
pub fn describe_change(change: PathBuf) -> PyResult<String> {
    changes::read_json_file(&change)
        .and_then(|change| changes::describe_change(&change))
        .map_err(|error| convert_file_error(&error))
}
