//! The change files and approval files that the command line and the Python package share.
//!
//! An error downcasts to [`crate::ClientError`] if a call failed, and to [`std::io::Error`] if a file is unreadable.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use jonquil_exchange::{ChainParameters, QUOTE_ASSET, Setting, decode_settings};
use jonquil_types::{
    Committee, Hash, ParameterChange, PublicKey, Signature, SignedChange, SigningKey, ValidatorChange,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Client;
use crate::proposals::check_listings;
use crate::setting_text::describe_settings;
pub use crate::setting_text::format_issuer;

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

/// Has only the integers of the settings, because their units are in the state. See [`Client::describe_change`].
pub fn describe_change(change: &ValidatorChange) -> Result<String> {
    describe_in_units(change, None)
}

/// The file may come from anyone, so its text is escaped.
fn describe_in_units(change: &ValidatorChange, current: Option<&ChainParameters>) -> Result<String> {
    let removed = change.removed.iter().map(|key| format!("remove {key}\n"));
    let added = change.added.iter().map(|it| {
        format!("add {} as {:?} in {:?} at {:?}\n", it.public_key, it.name, it.region, it.peer_address)
    });
    let parameters = change.parameters.as_ref().map(|it| describe_settings(it, current)).transpose()?;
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
        let next = current.clone().apply_change(&parameters)?;
        check_listings(&current, &next)?;
        let supply = next.assets[usize::from(QUOTE_ASSET)].supply;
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

    /// Describes a change of the current epoch, with its amounts also in display units.
    pub async fn describe_change(&self, change: &ValidatorChange) -> Result<String> {
        let current = self.get_parameters().await?.value;
        let epoch = self.get_verifier().get_epoch();
        ensure!(
            change.epoch == epoch,
            "the change is for epoch {}, but the chain is in epoch {epoch}",
            change.epoch
        );
        describe_in_units(change, Some(&current))
    }

    /// Execution ignores a whole change if it needs an empty book that has got an order since its submission.
    async fn check_applied_change(&self, change: &ParameterChange, next: &Committee) -> Result<()> {
        let actual = self.wait_for_parameters().await?.value;
        // Settings are idempotent. A later change may have replaced them.
        let is_applied = actual.clone().apply_change(change).is_ok_and(|it| it.markets == actual.markets);
        ensure!(
            is_applied || self.get_verifier().get_epoch() > next.epoch,
            "the change is committed, but only its block interval applies, because a market that had to be empty got an \
             order; close that market and propose again"
        );
        Ok(())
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
        let next = proof.change.build_next_committee(committee, height)?;
        if let Some(parameters) = &proof.change.parameters {
            self.raise_highest_height(height);
            self.check_applied_change(parameters, &next).await?;
        }
        Ok(next)
    }
}
