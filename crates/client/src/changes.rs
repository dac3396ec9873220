//! The change files and approval files that the command line and the Python package share.
//!
//! An error downcasts to [`crate::ClientError`] if a call failed, and to [`std::io::Error`] if a file is unreadable.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use jonquil_api::{BlockDetail, Encoded};
use jonquil_exchange::{ChainParameters, IGNORED_SETTINGS_TOPIC, QUOTE_ASSET, Setting, decode_settings};
use jonquil_types::{
    Committee, Hash, ParameterChange, PublicKey, RulesVersion, Signature, SignedChange, SigningKey,
    Validator, ValidatorChange, ValidatorIndex,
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
    format_change(change, None, None)
}

/// [`describe_change`] that, given a trusted `checkpoint`, requires that the change applies to it and names its validators.
pub fn describe_change_offline(change: &ValidatorChange, checkpoint: Option<&Committee>) -> Result<String> {
    format_change(change, checkpoint, None)
}

/// Returns the description of `change` and its approval by `key`. With a `checkpoint`, `key` must be able to approve.
pub fn review_and_approve_change(
    change: &ValidatorChange,
    key: &SigningKey,
    checkpoint: Option<&Committee>,
) -> Result<(String, Approval)> {
    let description = describe_change_offline(change, checkpoint)?;
    checkpoint.map(|committee| find_approver(change, committee, key.get_public_key())).transpose()?;
    Ok((description, approve_change(change, key)))
}

fn find_validator(committee: &Committee, public_key: PublicKey) -> Option<&Validator> {
    committee.validators.get_validator(committee.validators.find_index(public_key)?)
}

/// The file may come from anyone, so its text is escaped, and it must equal the decoding of the bytes that are signed.
fn format_change(
    change: &ValidatorChange,
    committee: Option<&Committee>,
    current: Option<&ChainParameters>,
) -> Result<String> {
    ensure!(
        Encoded::from_value(change).decode_value().is_ok_and(|decoded| decoded == *change),
        "the change differs from the bytes that an approval signs: expected either keys or parameters, and a valid epoch"
    );
    let find_current = |public_key| find_validator(committee?, public_key);
    let format_validator = |public_key| {
        let added_name = change.added.iter().find(|it| it.public_key == public_key).map(|it| &it.name);
        match find_current(public_key).map(|it| &it.name).or(added_name) {
            Some(name) => format!("{public_key} ({name:?})"),
            None => public_key.to_string(),
        }
    };
    let mut text =
        format!("change {} of epoch {} ({})\n", change.compute_hash(), change.epoch, change.epoch_id);
    text.extend(change.removed.iter().map(|key| format!("remove {}\n", format_validator(*key))));
    for it in &change.added {
        let has_key =
            change.get_assignments().iter().any(|assignment| assignment.public_key == it.public_key);
        let suffix = if has_key { "" } else { ", without a governance key" };
        text += &format!(
            "add {} as {:?} in {:?} at {:?}{suffix}\n",
            it.public_key, it.name, it.region, it.peer_address
        );
    }
    for it in change.get_assignments() {
        text += &format!(
            "set the governance key of {} to {}\n",
            format_validator(it.public_key),
            it.governance_key
        );
    }
    text.extend(change.parameters.as_ref().map(|it| describe_settings(it, current)).transpose()?);
    if let Some(committee) = committee {
        let next = change.build_next_set(committee)?;
        for index in change.list_required_approvers(committee)? {
            let validator = &committee.validators.as_slice()[index.to_usize()];
            let (name, key) = (&validator.name, validator.get_approval_key());
            let effect = match next.as_slice().iter().find(|it| it.get_approval_key() == key) {
                Some(holder) => format!("for {} ({:?})", holder.public_key, holder.name),
                None => "no more".to_owned(),
            };
            text +=
                &format!("{name:?} must approve with its current key {key}, which then approves {effect}\n");
        }
    }
    Ok(text)
}

/// Returns the validator for which `key` approves, or `None` if it is only a governance key that `change` assigns.
fn find_approver(
    change: &ValidatorChange,
    committee: &Committee,
    key: PublicKey,
) -> Result<Option<ValidatorIndex>> {
    let mut validators = committee.validators.iter_indexes().zip(committee.validators.as_slice());
    let signer = validators.find(|(_, it)| it.get_approval_key() == key).map(|(index, _)| index);
    if signer.is_some() || change.get_assignments().iter().any(|it| it.governance_key == key) {
        return Ok(signer);
    }
    match find_validator(committee, key) {
        Some(it) => bail!(
            "{key} is the voting key of {:?}, which approves only with its governance key {}",
            it.name,
            it.get_approval_key()
        ),
        None => bail!("{key} is not a validator's voting key or governance key"),
    }
}

fn assemble_change(
    change: ValidatorChange,
    paths: &[PathBuf],
    committee: &Committee,
) -> Result<SignedChange> {
    change.build_next_set(committee)?;
    let (expected_hash, mut approvals, mut signing_keys) =
        (change.compute_hash(), BTreeMap::new(), BTreeSet::new());
    for path in paths {
        let (Approval { change_hash, public_key, signature }, name) = (read_json_file(path)?, path.display());
        ensure!(change_hash == expected_hash, "{name} approves another change, {change_hash}");
        let signer =
            find_approver(&change, committee, public_key).with_context(|| format!("cannot use {name}"))?;
        let check = change.build_approval_check(public_key, Signature(signature));
        ensure!(check.is_valid(), "{name} has an invalid signature");
        approvals.extend(signer.map(|signer| (signer, check.signature)));
        signing_keys.insert(public_key);
    }
    let signed = SignedChange { change, approvals: approvals.into_iter().collect() };
    signed.verify_approvals(committee)?;
    // No rule of the chain. Only the new key can undo its assignment, so its operator must be able to sign with it.
    // A current governance key that passes to another name is a required approver.
    signing_keys.extend(committee.validators.as_slice().iter().filter_map(|it| it.governance_key));
    for key in signed.change.get_assignments().iter().map(|it| it.governance_key) {
        ensure!(
            signing_keys.contains(&key),
            "the new governance key {key} must also sign the change, as a proof of possession"
        );
    }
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
        format_change(change, Some(self.fetch_changes_from_first().await?.get_latest()), Some(&current))
    }

    /// Returns whether the settings of `change` have applied in the block that began the epoch of `next`. That block
    /// states it from rules version 6 on. Otherwise only the state of that epoch does.
    async fn verify_applied_settings(&self, change: &ParameterChange, next: &Committee) -> Result<bool> {
        if change.settings.is_empty() {
            return Ok(true);
        }
        let (actual, height) = (self.wait_for_parameters().await?.value, next.first_height - 1);
        let cause = match self.get_block(Some(height), BlockDetail::Full).await.map(|block| block.contents) {
            Ok(Some((block, receipts))) if block.get_rules_version() >= RulesVersion::V6 => {
                return Ok(receipts.events.get_events(IGNORED_SETTINGS_TOPIC).is_empty());
            }
            Ok(_) => "precedes rules version 6".to_owned(),
            Err(error) if error.is_fork() => return Err(error.into()),
            Err(error) => format!("is unavailable ({error})"),
        };
        ensure!(
            self.fetch_validator_changes().await?.get_epoch() == next.epoch,
            "the change is committed, but it is unknown whether its settings have applied: its block {height} {cause}, \
             and a later change exists; compare the current parameters"
        );
        // Settings are idempotent, and those that are ignored would have changed a market.
        Ok(actual.clone().apply_change(change).is_ok_and(|it| it.markets == actual.markets))
    }

    /// Verifies the approvals, submits the change, and returns the committee of the epoch that it began.
    pub async fn submit_change_files(
        &self,
        change_path: &Path,
        approval_paths: &[PathBuf],
    ) -> Result<Committee> {
        let change: ValidatorChange = read_json_file(change_path)?;
        let history = self.get_validator_history().await?;
        let (epoch, trusted) = (change.epoch, &history.get_committees()[0]);
        let (height, next) = if epoch < trusted.epoch {
            ensure!(
                epoch + 1 == trusted.epoch,
                "it is unknown whether this change ended epoch {epoch}, because the checkpoint is of epoch {}; repeat \
                 with an earlier checkpoint, or without one",
                trusted.epoch
            );
            // This refuses a change with fields that its hash omits.
            describe_change(&change)?;
            let height = trusted.first_height - 1;
            (
                height,
                (change.compute_next_epoch_id(height) == trusted.epoch_id).then(|| Committee::clone(trusted)),
            )
        } else {
            let committee = history.find_committee(epoch).unwrap_or(history.get_latest());
            let signed = assemble_change(change.clone(), approval_paths, committee)?;
            let proof = self.submit_validator_change(&signed).await?;
            let height = proof.header.height;
            (
                height,
                (proof.change == change)
                    .then(|| change.build_next_committee(committee, height))
                    .transpose()?,
            )
        };
        let next = next.with_context(|| {
            format!("another change ended epoch {epoch} at height {height}; propose again")
        })?;
        if let Some(parameters) = &change.parameters {
            self.raise_highest_height(height);
            ensure!(
                self.verify_applied_settings(parameters, &next).await?,
                "the change is committed, but only its block interval applies, because a market that had to be empty got \
                 an order; close that market and propose again"
            );
        }
        // The result is proven, whatever the age of the reads that led to it.
        self.take_outdated_header();
        Ok(next)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jonquil_types::Epoch;
    use jonquil_types::testing::{build_genesis, derive_validator_key};

    use super::*;

    #[test]
    fn change_that_differs_from_its_signed_bytes_is_neither_described_nor_approved() {
        let committee = build_genesis(0, 4, Duration::ZERO, Hash::default()).to_committee();
        let key = derive_validator_key(0, ValidatorIndex(0));
        let removal = ValidatorChange::new(&committee, vec![key.get_public_key()], Vec::new());
        review_and_approve_change(&removal, &key, None).unwrap();
        let parameters = Some(ParameterChange { block_interval_us: Some(1), settings: Vec::new() });
        // The encoding omits `parameters`, or begins with the marker of version 2.
        for change in [
            ValidatorChange { parameters, ..removal.clone() },
            ValidatorChange { epoch: Epoch(u32::MAX), ..removal },
        ] {
            let errors = [
                describe_change(&change).unwrap_err(),
                review_and_approve_change(&change, &key, None).unwrap_err(),
            ];
            assert!(
                errors.iter().all(|error| error.to_string().contains("differs from the bytes")),
                "{errors:?}"
            );
        }
    }
}
