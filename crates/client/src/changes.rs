//! The change files and approval files that the command line and the Python package share.
//!
//! An error downcasts to [`crate::ClientError`] if a call failed, and to [`std::io::Error`] if a file is unreadable.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use humantime::format_duration;
use jonquil_exchange::{
    AssetDefinition, ChainParameters, MarketSizes, QUOTE_ASSET, Setting, decode_settings,
};
use jonquil_types::{
    Committee, Hash, ParameterChange, PublicKey, Signature, SignedChange, SigningKey, ValidatorChange,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Client;

/// The content of an approval file.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    change_hash: Hash,
    public_key: PublicKey,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

/// The error names `path`.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    jonquil_types::read_json_file(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn approve_change(change: &ValidatorChange, key: &SigningKey) -> Approval {
    Approval {
        change_hash: change.compute_hash(),
        public_key: key.get_public_key(),
        signature: change.sign_approval(key).0,
    }
}

pub fn format_issuer(definition: &AssetDefinition) -> String {
    definition.issuer.map_or("none".to_owned(), |issuer| issuer.to_string())
}

/// Returns whole lines. The change may come from anyone, so its text is escaped.
fn describe_parameter_change(change: &ParameterChange) -> Result<String> {
    let describe_setting = |setting| match setting {
        Setting::Asset(asset, it) => {
            format!(
                "define asset {asset} as {:?} with {} decimals and issuer {}\n",
                it.symbol,
                it.decimals,
                format_issuer(&it)
            )
        }
        Setting::Market(MarketSizes { market, tick_size, lot_size }) => {
            let asset = u32::from(market) + 1;
            format!("list market {market} for asset {asset} with tick {tick_size} and lot {lot_size}\n")
        }
        Setting::PriceScale(market, scale) => format!("set the price scale of market {market} to {scale}\n"),
        Setting::TradingFees { market, maker_fee_ppm, taker_fee_ppm } => {
            format!(
                "set the fees of market {market} to maker {maker_fee_ppm} ppm, taker {taker_fee_ppm} ppm\n"
            )
        }
        Setting::MarketStatus(market, status) => format!("set the status of market {market} to {status}\n"),
        Setting::Fee(fee) => format!("set fee to {fee}\n"),
        Setting::Deposit(deposit) => format!("set deposit to {deposit}\n"),
        Setting::FeeAccount(address) => format!("set fee_account to {address}\n"),
        Setting::MaxStateEntries(count) => format!("set max_state_entries to {count}\n"),
        Setting::MaxAccountOrders(count) => format!("set max_account_orders to {count}\n"),
    };
    let interval =
        change.get_block_interval().map(|it| format!("set block_interval to {}\n", format_duration(it)));
    Ok(decode_settings(&change.settings)?.into_iter().map(describe_setting).chain(interval).collect())
}

/// The file may come from anyone, so its text is escaped.
pub fn describe_change(change: &ValidatorChange) -> Result<String> {
    let removed = change.removed.iter().map(|key| format!("remove {key}\n"));
    let added = change.added.iter().map(|it| {
        format!("add {} as {:?} in {:?} at {:?}\n", it.public_key, it.name, it.region, it.peer_address)
    });
    let parameters = change.parameters.as_ref().map(describe_parameter_change).transpose()?;
    let lines: String = removed.chain(added).chain(parameters).collect();
    Ok(format!("change {} of epoch {} ({})\n{lines}", change.compute_hash(), change.epoch, change.epoch_id))
}

fn assemble_change(
    change: ValidatorChange,
    paths: &[PathBuf],
    committee: &Committee,
) -> Result<SignedChange> {
    change.build_next_set(committee)?;
    let mut approvals = BTreeMap::new();
    for path in paths {
        let (Approval { change_hash, public_key, signature }, name) = (read_json_file(path)?, path.display());
        ensure!(change_hash == change.compute_hash(), "{name} approves another change, {change_hash}");
        let signer = committee.validators.find_index(public_key);
        let signer =
            signer.with_context(|| format!("{name} is signed by {public_key}, which is not a validator"))?;
        let check = change.build_approval_check(public_key, Signature(signature));
        ensure!(check.is_valid(), "{name} has an invalid signature");
        approvals.insert(signer, check.signature);
    }
    let signed = SignedChange { change, approvals: approvals.into_iter().collect() };
    signed.verify_approvals(committee)?;
    Ok(signed)
}

impl Client {
    /// Validates the result of `build_change`, which receives the current parameters. Returns the change for the
    /// current epoch, and the number of approvals that it needs.
    pub async fn propose_parameter_change(
        &self,
        build_change: impl FnOnce(&ChainParameters) -> Result<ParameterChange>,
    ) -> Result<(ValidatorChange, usize)> {
        // In this order, the parameters are those of the change's epoch, or that epoch has ended.
        let history = self.get_validator_history().await?;
        let current = self.get_parameters().await?.value;
        let parameters = build_change(&current)?;
        let supply = current.apply_change(&parameters)?.assets[usize::from(QUOTE_ASSET)].supply;
        for setting in decode_settings(&parameters.settings)? {
            if let (Setting::Fee(fee), Some(supply)) = (setting, supply) {
                ensure!(
                    u128::from(fee) <= supply,
                    "nobody could pay the fee {fee}: the supply of asset 0 is {supply}"
                );
            }
        }
        let committee = history.get_latest();
        let change = ValidatorChange::from_parameters(committee, parameters);
        change.build_next_set(committee)?;
        Ok((change, committee.validators.get_quorum()))
    }

    /// Verifies the approvals, submits the change, and returns the committee of the epoch that it began.
    pub async fn submit_change_files(
        &self,
        change_path: &Path,
        approval_paths: &[PathBuf],
    ) -> Result<Committee> {
        let change: ValidatorChange = read_json_file(change_path)?;
        let history = self.get_validator_history().await?;
        let committee = history.find_committee(change.epoch).unwrap_or(history.get_latest());
        let signed = assemble_change(change, approval_paths, committee)?;
        let proof = self.submit_validator_change(&signed).await?;
        let (epoch, height) = (committee.epoch, proof.header.height);
        ensure!(
            proof.change == signed.change,
            "another change ended epoch {epoch} at height {height}; propose again"
        );
        Ok(proof.change.build_next_committee(committee, height)?)
    }
}
