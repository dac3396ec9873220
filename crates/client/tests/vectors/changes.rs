//! `changes.json`: chain IDs and change proofs, with and without governance keys.

use std::sync::Arc;

use jonquil_api::Encoded;
use jonquil_types::testing::{build_added_validator, certify_vote, derive_validator_key};
use jonquil_types::*;
use serde_json::{Value, json};

use crate::{GENESIS, check_cases, parse_member, read_vectors};

/// The signer index of each approval, and the number of the derived key that signs it.
type Approvers = [(u16, u16)];

const VOTING_KEYS: &Approvers = &[(0, 0), (1, 1), (2, 2)];
const WITH_GOVERNANCE_KEY: &Approvers = &[(0, 10), (1, 1), (2, 2)];
const WITHOUT_VALIDATOR_0: &Approvers = &[(1, 1), (2, 2), (3, 3)];

fn get_key(key_index: u16) -> PublicKey {
    derive_validator_key(0, ValidatorIndex(key_index)).get_public_key()
}

fn build_change(
    committee: &Committee,
    removed: &[u16],
    added: &[u16],
    assignments: &[(u16, u16)],
) -> ValidatorChange {
    let added = added.iter().map(|index| build_added_validator(0, *index, "localhost:1".into())).collect();
    let mut change = ValidatorChange::new(committee, removed.iter().copied().map(get_key).collect(), added);
    for &(voting_index, governance_index) in assignments {
        change.assign_governance_key(get_key(voting_index), get_key(governance_index));
    }
    change
}

/// A quorum of the voting keys certifies the block, whether or not `change` is valid.
fn build_proof(committee: &Committee, change: &ValidatorChange, approvers: &Approvers) -> ChangeProof {
    let approvals = approvers.iter().map(|&(signer, key_index)| {
        (ValidatorIndex(signer), change.sign_approval(&derive_validator_key(0, ValidatorIndex(key_index))))
    });
    let validator_change =
        Some(Arc::new(SignedChange { change: change.clone(), approvals: approvals.collect() }));
    let metadata = BlockMetadata { rules_version: RulesVersion::V5, validator_change, ..Default::default() };
    let height = committee.first_height + 4;
    let block = Arc::new(Block::new(BlockPosition { height, ..Default::default() }, metadata, Vec::new()));
    let ballot = Ballot::Precommit(Some(Decision { block_id: block.get_id(), result_hash: Hash::default() }));
    let certificate = certify_vote(0, committee, Vote { height, round: Round(0), ballot });
    ChangeProof::from_block(&CertifiedBlock { block, certificate }).unwrap()
}

fn follow_proofs(genesis: &Genesis, proofs: &[ChangeProof]) -> Result<Value, ChangeError> {
    let mut history = ValidatorHistory::from_genesis(genesis);
    proofs.iter().try_for_each(|proof| history.add_proof(proof).map(drop))?;
    let Committee { chain_id, epoch_id, validators, .. } = &**history.get_latest();
    Ok(json!({"chainId": chain_id, "epochId": epoch_id, "validators": validators}))
}

/// `expected_error` is empty for a valid case.
fn build_case(name: &str, genesis: &Genesis, proofs: &[ChangeProof], expected_error: &str) -> Value {
    let result = follow_proofs(genesis, proofs);
    let error = result.as_ref().err().map(ToString::to_string).unwrap_or_default();
    assert!(
        error.is_empty() == expected_error.is_empty() && error.contains(expected_error),
        "{name}: {error}"
    );
    let proofs = Vec::from_iter(proofs.iter().map(Encoded::from_value));
    json!({"name": name, "genesis": genesis, "proofs": proofs, "expected": result.ok()})
}

fn list_cases_without_governance_keys() -> Vec<Value> {
    let committee = &GENESIS.to_committee();
    let assign_keys = |assignments| build_change(committee, &[], &[], assignments);
    let (adoption, parameters) = (assign_keys(&[(0, 10)]), ParameterChange::default());
    let cases = [
        ("version 1 rotation", build_change(committee, &[3], &[4], &[]), VOTING_KEYS, ""),
        (
            "version 1 parameters",
            ValidatorChange::from_parameters(committee, parameters.clone()),
            VOTING_KEYS,
            "",
        ),
        ("adoption", adoption.clone(), VOTING_KEYS, ""),
        (
            "added validator with a governance key",
            build_change(committee, &[], &[4], &[(4, 10)]),
            VOTING_KEYS,
            "",
        ),
        ("adoption without the validator's approval", adoption.clone(), WITHOUT_VALIDATOR_0, "must approve"),
        ("adoption with two approvals", adoption.clone(), &VOTING_KEYS[..2], "needs 3"),
        (
            "adoption with parameters",
            ValidatorChange { parameters: Some(parameters), ..adoption.clone() },
            VOTING_KEYS,
            "also changes keys",
        ),
        (
            "one governance key for two validators",
            assign_keys(&[(0, 10), (1, 10)]),
            VOTING_KEYS,
            "listed twice",
        ),
        ("voting key as a governance key", assign_keys(&[(0, 1)]), VOTING_KEYS, "listed twice"),
        (
            "two governance keys for one validator",
            assign_keys(&[(0, 10), (0, 11)]),
            VOTING_KEYS,
            "governance_keys lists",
        ),
        (
            "governance key of an unknown validator",
            assign_keys(&[(9, 10)]),
            VOTING_KEYS,
            "governance_keys lists",
        ),
        (
            "empty version 2 change",
            ValidatorChange { governance_keys: Some(Vec::new()), ..adoption.clone() },
            VOTING_KEYS,
            "found 0",
        ),
    ];
    let mut cases = Vec::from(cases.map(|(name, change, approvers, error)| {
        build_case(name, &GENESIS, &[build_proof(committee, &change, approvers)], error)
    }));
    let first = build_proof(committee, &adoption, VOTING_KEYS);
    let next = &adoption.build_next_committee(committee, first.header.height).unwrap();
    let second = build_proof(next, &build_change(next, &[3], &[], &[]), WITH_GOVERNANCE_KEY);
    cases.push(build_case("adoption, then a removal", &GENESIS, &[first, second], ""));
    cases
}

/// Validator 0 has governance key 10 from the genesis on.
fn list_cases_with_governance_key() -> Vec<Value> {
    let mut validators = GENESIS.validators.as_slice().to_vec();
    validators[0].governance_key = Some(get_key(10));
    let genesis = Genesis { validators: validators.try_into().unwrap(), ..GENESIS.clone() };
    let committee = &genesis.to_committee();
    let parameters = ValidatorChange::from_parameters(committee, ParameterChange::default());
    let rotation = build_change(committee, &[], &[], &[(0, 11)]);
    let rotate_voting_key = |assignments| {
        let mut change = build_change(committee, &[0], &[4], assignments);
        change.added[0].name = "validator-0".into();
        change
    };
    let cases = [
        ("parameters", parameters.clone(), WITH_GOVERNANCE_KEY, ""),
        ("rotation of the governance key", rotation.clone(), WITH_GOVERNANCE_KEY, ""),
        (
            "new voting key with the same governance key",
            rotate_voting_key(&[(4, 10)]),
            WITHOUT_VALIDATOR_0,
            "",
        ),
        (
            "removal without the validator's approval",
            build_change(committee, &[0], &[], &[]),
            WITHOUT_VALIDATOR_0,
            "",
        ),
        ("parameters approved by the voting key", parameters.clone(), VOTING_KEYS, "an approval is"),
        ("certified change without approvals", parameters.clone(), &[], "has 0 approvals"),
        (
            "version 1 change",
            ValidatorChange { governance_keys: None, ..parameters },
            WITH_GOVERNANCE_KEY,
            "has governance keys",
        ),
        ("rotation approved by the voting key", rotation.clone(), VOTING_KEYS, "an approval is"),
        ("rotation approved by the new key", rotation.clone(), &[(0, 11), (1, 1), (2, 2)], "an approval is"),
        (
            "replacement under another name",
            build_change(committee, &[0], &[4], &[]),
            WITHOUT_VALIDATOR_0,
            "must approve",
        ),
        ("approved replacement", build_change(committee, &[0], &[4], &[]), WITH_GOVERNANCE_KEY, ""),
        ("rotation approved by the others", rotation, WITHOUT_VALIDATOR_0, "must approve"),
        (
            "same voting key without the governance key",
            build_change(committee, &[0], &[0], &[]),
            WITHOUT_VALIDATOR_0,
            "must approve",
        ),
        ("same name without the governance key", rotate_voting_key(&[]), WITHOUT_VALIDATOR_0, "must approve"),
        (
            "same name with another governance key",
            rotate_voting_key(&[(4, 11)]),
            WITHOUT_VALIDATOR_0,
            "must approve",
        ),
    ];
    let cases = cases.map(|(name, change, approvers, error)| {
        build_case(name, &genesis, &[build_proof(committee, &change, approvers)], error)
    });
    [build_case("genesis with a governance key", &genesis, &[], "")].into_iter().chain(cases).collect()
}

#[test]
fn change_proofs_are_current() {
    let cases = [list_cases_without_governance_keys(), list_cases_with_governance_key()].concat();
    check_cases(&read_vectors("changes.json", json!({"changes": cases})), "changes", |case| {
        let proofs: Vec<Encoded<ChangeProof>> = parse_member(case, "proofs");
        let proofs = Vec::from_iter(proofs.iter().map(|proof| proof.decode_value().unwrap()));
        follow_proofs(&parse_member(case, "genesis"), &proofs).ok()
    });
}

#[test]
fn change_of_version_2_requires_rules_version_5() {
    let change = build_change(&GENESIS.to_committee(), &[], &[], &[(0, 10)]);
    let validator_change = Some(Arc::new(SignedChange { change, approvals: Vec::new() }));
    for rules_version in [RulesVersion::V1, RulesVersion::V4, RulesVersion::V5] {
        let metadata =
            BlockMetadata { rules_version, validator_change: validator_change.clone(), ..Default::default() };
        let decoded = Encoded::from_value(&metadata).decode_value().ok();
        assert_eq!(decoded, (rules_version == RulesVersion::V5).then_some(metadata));
    }
}
