//! Builds a change of the validator set or of its governance keys from names and records.

use anyhow::{Result, bail};
use jonquil_types::{Committee, PublicKey, ValidatorChange, ValidatorRecord, ValidatorSet};

use crate::Client;
use crate::record_checks::{check_new_records, check_vote_logs, is_equal_ignoring_case, list_common_regions};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SetProposal {
    /// A record without a governance key keeps that of the removed validator with its voting key or its name.
    pub added: Vec<ValidatorRecord>,
    /// The name or the voting key of each validator.
    pub removed: Vec<String>,
    /// The name or the voting key of a current validator, and its new governance key.
    pub governance_keys: Vec<(String, PublicKey)>,
}

fn find_public_key(validators: &ValidatorSet, text: &str) -> Result<PublicKey> {
    let public_key = text.parse().ok();
    let matches: Vec<_> = validators
        .as_slice()
        .iter()
        .filter(|it| public_key.map_or(it.name == text, |key| it.public_key == key))
        .collect();
    match matches[..] {
        [validator] => Ok(validator.public_key),
        [] => bail!("no current validator has the name or key {text:?}"),
        _ => bail!("{} validators have the name {text:?}; pass a public key", matches.len()),
    }
}

impl SetProposal {
    pub fn build_change(&self, committee: &Committee) -> Result<ValidatorChange> {
        let current = &committee.validators;
        let removed = self.removed.iter().map(|text| find_public_key(current, text));
        let added = self.added.iter().cloned().map(Into::into).collect();
        let mut change = ValidatorChange::new(committee, removed.collect::<Result<_>>()?, added);
        for record in &self.added {
            let with_key = current.as_slice().iter().find(|it| it.public_key == record.public_key);
            let predecessor = with_key.or_else(|| {
                current.as_slice().iter().find(|it| is_equal_ignoring_case(&it.name, &record.name))
            });
            if let Some(key) = record
                .governance_key
                .or_else(|| predecessor.filter(|it| change.removed.contains(&it.public_key))?.governance_key)
            {
                change.assign_governance_key(record.public_key, key);
            }
        }
        for (validator, key) in &self.governance_keys {
            change.assign_governance_key(find_public_key(current, validator)?, *key);
        }
        let next = change.build_next_set(committee)?;
        check_new_records(&self.added, &next.as_slice()[..next.get_count() - self.added.len()])?;
        check_vote_logs(self.added.iter().filter(|it| current.find_index(it.public_key).is_none()), &next)?;
        Ok(change)
    }
}

/// Returns the effects of a valid `change` that its proposer may not expect.
pub fn list_warnings(change: &ValidatorChange, committee: &Committee) -> Result<Vec<String>> {
    let (next, mut warnings) = (change.build_next_set(committee)?, Vec::new());
    let (remaining_count, next_quorum) = (next.get_count() - change.added.len(), next.get_quorum());
    if remaining_count < next_quorum {
        warnings.push(format!(
            "{remaining_count} validators remain and the next quorum is {next_quorum}: the chain will wait \
             for the added validators, so sync and start them first"
        ));
    }
    let current_regions = list_common_regions(&committee.validators, &next);
    let next_regions = list_common_regions(&next, &committee.validators);
    if current_regions != next_regions {
        warnings.push(format!(
            "the region order of the proposer rotation changes from {current_regions:?} to {next_regions:?}; \
             to restore it, remove and add the validators of the later regions again"
        ));
    }
    Ok(warnings)
}

impl Client {
    /// Validates `proposal`, and returns the change for the current epoch with the committee that must approve it.
    pub async fn propose_validator_change(
        &self,
        proposal: &SetProposal,
    ) -> Result<(ValidatorChange, Committee)> {
        let committee = Committee::clone(self.get_validator_history().await?.get_latest());
        Ok((proposal.build_change(&committee)?, committee))
    }
}
