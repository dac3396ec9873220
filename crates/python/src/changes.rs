//! The settings and the files of a parameter change.

use std::path::PathBuf;

use jonquil_client::changes;
use jonquil_client::proposals::{AssetProposal, MarketProposal, Proposal};
use jonquil_client::set_proposals::SetProposal;
use jonquil_exchange::{AssetDefinition, AssetId, MarketId};
use jonquil_types::ValidatorRecord;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::conversion::{FromPython, build_value_error, convert_argument, convert_seconds};
use crate::errors::convert_file_error;
use crate::units::Name;

fn convert_attribute<T: FromPython>(object: &Bound<'_, PyAny>, name: &str) -> PyResult<T> {
    convert_argument(name, &object.getattr(name)?)
}

fn convert_asset(asset: &Bound<'_, PyAny>) -> PyResult<AssetProposal> {
    let definition = AssetDefinition {
        symbol: asset.getattr("symbol")?.extract()?,
        decimals: convert_attribute(asset, "decimals")?,
        issuer: convert_attribute(asset, "issuer")?,
    };
    Ok(AssetProposal { id: Some(convert_attribute::<AssetId>(asset, "asset")?.to_string()), definition })
}

/// Converts a `MarketChange`, or the sizes in a `Market`.
fn convert_market(market: &Bound<'_, PyAny>) -> PyResult<MarketProposal> {
    if !market.is_instance(&market.py().import("jonquil")?.getattr("MarketChange")?)? {
        return Ok(MarketProposal {
            asset: (u32::from(convert_attribute::<MarketId>(market, "market")?) + 1).to_string(),
            tick: Some(convert_attribute(market, "tick_size")?),
            lot: Some(convert_attribute(market, "lot_size")?),
            ..MarketProposal::default()
        });
    }
    Ok(MarketProposal {
        asset: convert_attribute::<Name>(market, "asset")?.0,
        tick: convert_attribute(market, "tick")?,
        lot: convert_attribute(market, "lot")?,
        price_scale: convert_attribute(market, "price_scale")?,
        maker_fee_ppm: convert_attribute(market, "maker_fee_ppm")?,
        taker_fee_ppm: convert_attribute(market, "taker_fee_ppm")?,
        status: convert_attribute(market, "status")?,
    })
}

pub fn build_proposal(arguments: Option<&Bound<'_, PyDict>>) -> PyResult<Proposal> {
    let mut proposal = Proposal::default();
    for (key, value) in arguments.into_iter().flatten() {
        let name: &str = key.extract()?;
        match name {
            "assets" => {
                proposal.assets = value.try_iter()?.map(|it| convert_asset(&it?)).collect::<PyResult<_>>()?
            }
            "markets" => {
                proposal.markets =
                    value.try_iter()?.map(|it| convert_market(&it?)).collect::<PyResult<_>>()?
            }
            "fee" => proposal.fee = Some(convert_argument(name, &value)?),
            "fee_account" => proposal.fee_account = Some(convert_argument(name, &value)?),
            "deposit" => proposal.deposit = Some(convert_argument(name, &value)?),
            "step_fee" => proposal.step_fee = Some(convert_argument(name, &value)?),
            "max_state_entries" => proposal.max_state_entries = Some(convert_argument(name, &value)?),
            "max_account_orders" => proposal.max_account_orders = Some(convert_argument(name, &value)?),
            "block_interval" => {
                proposal.block_interval = Some(convert_seconds(name, convert_argument(name, &value)?)?)
            }
            _ => return Err(PyTypeError::new_err(format!("unknown setting {name:?}"))),
        }
    }
    if proposal == Proposal::default() {
        return Err(build_value_error("expected at least one setting"));
    }
    Ok(proposal)
}

pub fn build_set_proposal(
    add: &[PathBuf],
    remove: Vec<String>,
    governance_keys: Option<&Bound<'_, PyDict>>,
) -> PyResult<SetProposal> {
    let added = add.iter().map(|path| ValidatorRecord::read_file(path).map_err(build_value_error));
    let governance_keys = governance_keys
        .into_iter()
        .flatten()
        .map(|(validator, key)| Ok((validator.extract()?, convert_argument("governance_keys", &key)?)));
    Ok(SetProposal {
        added: added.collect::<PyResult<_>>()?,
        removed: remove,
        governance_keys: governance_keys.collect::<PyResult<_>>()?,
    })
}

/// Return the hash, the epoch and the content of the file `change` as text, for a review before signing.
///
/// With the file `checkpoint`, the change must apply to that validator set, whose names are shown.
#[pyfunction]
#[pyo3(signature = (change, *, checkpoint=None))]
pub fn describe_change(change: PathBuf, checkpoint: Option<PathBuf>) -> PyResult<String> {
    let describe_files = || {
        let checkpoint = checkpoint.as_deref().map(changes::read_json_file).transpose()?;
        changes::describe_change_offline(&changes::read_json_file(&change)?, checkpoint.as_ref())
    };
    describe_files().map_err(|error| convert_file_error(&error))
}
