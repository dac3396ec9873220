//! Approvals, change proofs and the history that they advance.

use std::time::Duration;

use jonquil_types::limits::MAX_PROOFS_PER_PAGE;
use jonquil_types::testing::*;
use jonquil_types::*;

fn build_committee() -> Committee {
    build_genesis(0, 4, Duration::ZERO, Hash::default()).to_committee()
}

fn build_change(committee: &Committee, removed: &[u16], added: &[u16]) -> ValidatorChange {
    let build_validator = |index: &u16| build_added_validator(0, *index, "localhost:1".into());
    let removed = removed.iter().map(|index| build_validator(index).public_key).collect();
    ValidatorChange::new(committee, removed, added.iter().map(build_validator).collect())
}

fn build_proof(committee: &Committee, height: u64, removed: &[u16], added: &[u16]) -> ChangeProof {
    let change = build_change(committee, removed, added);
    ChangeProof::from_block(&certify_empty_block(0, committee, Height(height), Some(change))).unwrap()
}

fn build_certificate(committee: &Committee, height: u64) -> Certificate {
    certify_empty_block(0, committee, Height(height), None).certificate
}

#[test]
fn change_needs_distinct_approvals_of_more_than_two_thirds() {
    let committee = build_committee();
    let signed = approve_change(0, &committee, build_change(&committee, &[1], &[4]));
    assert_eq!(signed.verify_approvals(&committee), Ok(()));
    let verify_edited = |edit: fn(&mut SignedChange)| {
        let mut edited = signed.clone();
        edit(&mut edited);
        edited.verify_approvals(&committee).unwrap_err()
    };
    let error = verify_edited(|it| it.approvals.truncate(2));
    assert_eq!(error, ChangeError::NoQuorum { signer_count: 2, quorum: 3 });
    assert_eq!(verify_edited(|it| it.approvals[2] = it.approvals[1]), ChangeError::InvalidApproval);
    assert_eq!(verify_edited(|it| it.approvals[2].0 = ValidatorIndex(4)), ChangeError::InvalidApproval);
    assert_eq!(verify_edited(|it| it.change.added[0].peer_address.push('0')), ChangeError::InvalidApproval);
}

#[test]
fn malformed_changes_are_refused() {
    let committee = build_committee();
    let get_error = |change: ValidatorChange| change.build_next_set(&committee).unwrap_err().to_string();
    let many: Vec<_> = (4..21).collect();
    let cases: [(&[u16], &[u16], &str); 6] = [
        (&[], &[], "found 0"),
        (&[], &many, "found 17"),
        (&[9], &[], "is not a validator"),
        (&[1, 1], &[], "is listed twice"),
        (&[], &[1], "is listed twice"),
        (&[0, 1, 2, 3], &[], "validators, found 0"),
    ];
    for (removed, added, expected) in cases {
        assert!(get_error(build_change(&committee, removed, added)).contains(expected), "{expected}");
    }
    for (name, address, expected) in
        [("a", "host", "expected host:port"), ("a\nb", "host:1", "control character")]
    {
        let mut change = build_change(&committee, &[], &[4]);
        (change.added[0].name, change.added[0].peer_address) = (name.into(), address.into());
        assert!(get_error(change).contains(expected), "{expected}");
    }
}

#[test]
fn change_cannot_be_replayed_on_another_chain_or_an_equal_later_set() {
    let committee = build_committee();
    let mut signed = approve_change(0, &committee, build_change(&committee, &[], &[4]));
    let other_chain = build_genesis(0, 4, Duration::from_secs(1), Hash::default()).to_committee();
    let mut history = ValidatorHistory::from_committee(committee.clone());
    history.add_proof(&build_proof(&committee, 5, &[], &[4])).unwrap();
    history.add_proof(&build_proof(history.get_latest(), 9, &[4], &[])).unwrap();
    for target in [&other_chain, history.get_latest()] {
        assert_eq!(target.validators, committee.validators);
        assert!(signed.verify_approvals(target).is_err());
        (signed.change.epoch, signed.change.epoch_id) = (target.epoch, target.epoch_id);
        assert_eq!(signed.verify_approvals(target), Err(ChangeError::InvalidApproval));
    }
}

#[test]
fn each_set_certifies_only_its_own_heights() {
    let old = build_committee();
    let mut history = ValidatorHistory::from_committee(old.clone());
    let stale_history = history.clone();
    assert_eq!(history.add_proof(&build_proof(&old, 5, &[], &[4])), Ok(true));
    let new = history.get_latest();
    assert_eq!(history.verify_certificate(&build_certificate(&old, 5)), Ok(()));
    assert_eq!(history.verify_certificate(&build_certificate(new, 6)), Ok(()));
    assert!(history.verify_certificate(&build_certificate(&old, 6)).is_err());
    assert!(history.verify_certificate(&build_certificate(new, 5)).is_err());
    // Three of five votes commit nothing, although these keys and indexes were a quorum before.
    let mut partial = build_certificate(new, 6);
    partial.signatures.truncate(3);
    assert_eq!(stale_history.verify_certificate(&partial), Err(CertificateError::InvalidSignature));

    let from_checkpoint = ValidatorHistory::from_committee(Committee::clone(new));
    assert_eq!(from_checkpoint.verify_certificate(&build_certificate(new, 6)), Ok(()));
    let error = from_checkpoint.verify_certificate(&build_certificate(&old, 5));
    assert_eq!(error, Err(CertificateError::BeforeCheckpoint(Height(5))));
}

#[test]
fn forged_skipping_and_conflicting_proofs_are_refused() {
    let committee = build_committee();
    let mut history = ValidatorHistory::from_committee(committee.clone());
    let proof = build_proof(&committee, 5, &[0], &[4]);
    let edits: [fn(&mut ChangeProof); 4] = [
        |it| it.change.removed.clear(),
        |it| it.remainder_hash = Hash::default(),
        |it| it.header.height = Height(6),
        |it| it.certificate.signatures.truncate(2),
    ];
    for edit in edits {
        let mut forged = proof.clone();
        edit(&mut forged);
        assert!(matches!(history.add_proof(&forged), Err(ChangeError::InvalidProof(_))));
    }
    let next = proof.change.build_next_committee(&committee, Height(5)).unwrap();
    assert!(matches!(
        history.add_proof(&build_proof(&next, 9, &[1], &[])),
        Err(ChangeError::WrongEpoch { .. })
    ));
    assert_eq!((history.add_proof(&proof), history.add_proof(&proof)), (Ok(true), Ok(false)));
    let rival = build_proof(&committee, 7, &[], &[5]);
    assert_eq!(history.add_proof(&rival), Err(ChangeError::ConflictingProofs(Epoch(0))));
    assert!(history.add_proof(&build_proof(&next, 5, &[1], &[])).is_err());
}

#[test]
fn pages_of_proofs_lead_to_the_latest_set() {
    let mut source = ValidatorHistory::from_committee(build_committee());
    let mut history = source.clone();
    for index in 0..MAX_PROOFS_PER_PAGE as u16 + 3 {
        let proof = build_proof(source.get_latest(), u64::from(index) + 1, &[index], &[index + 4]);
        source.add_proof(&proof).unwrap();
    }
    for expected_count in [MAX_PROOFS_PER_PAGE, 3, 0] {
        let page = source.list_proofs(history.get_epoch());
        assert_eq!(page.len(), expected_count);
        page.iter().for_each(|proof| assert_eq!(history.add_proof(proof), Ok(true)));
    }
    assert_eq!(history.get_committees(), source.get_committees());
}

#[test]
fn parameter_change_keeps_the_set_and_its_interval_outlasts_later_changes() {
    let committee = build_committee();
    let parameters = ParameterChange { block_interval_us: Some(40_000), settings: vec![7] };
    let change = ValidatorChange::from_parameters(&committee, parameters.clone());
    assert_eq!(borsh::from_slice::<ValidatorChange>(&encode_value(&change)).unwrap(), change);
    let next = change.build_next_committee(&committee, Height(5)).unwrap();
    assert_eq!(next.validators, committee.validators);
    let last = build_change(&next, &[], &[4]).build_next_committee(&next, Height(9)).unwrap();
    let checkpoint: Committee = serde_json::from_str(&serde_json::to_string(&last).unwrap()).unwrap();
    assert_eq!(checkpoint.get_block_interval(Duration::ZERO), Duration::from_millis(40));

    let mut signed = approve_change(0, &committee, change);
    assert_eq!(signed.verify_approvals(&committee), Ok(()));
    for (block_interval_us, byte_count, expected) in
        [(Some(40_000), 2, "an approval"), (Some(10_000_001), 1, "exceeds 10s"), (None, 4097, "4097 bytes")]
    {
        signed.change.parameters = Some(ParameterChange { block_interval_us, settings: vec![7; byte_count] });
        assert!(
            signed.verify_approvals(&committee).unwrap_err().to_string().contains(expected),
            "{expected}"
        );
    }
    // The approvals of a change with keys would not cover its parameters.
    let mixed = ValidatorChange { parameters: Some(parameters), ..build_change(&committee, &[], &[4]) };
    assert!(matches!(mixed.build_next_set(&committee), Err(ChangeError::InvalidParameters(_))));
}

#[test]
fn checkpoint_covers_the_last_block_and_result_of_each_earlier_epoch() {
    let old = testing::build_genesis(0, 4, std::time::Duration::ZERO, Hash::default()).to_committee();
    let last_block = testing::certify_empty_block(0, &old, Height(5), Some(build_change(&old, &[], &[4])));
    let proof = ChangeProof::from_block(&last_block).unwrap();
    // Returns the committee of epoch 2, after a first proof with that time and result.
    let follow_proofs = |time, result_hash| {
        let header = Header { time, ..proof.header.clone() };
        let ballot = Ballot::Precommit(Some(Decision { block_id: header.compute_id(), result_hash }));
        let certificate = testing::certify_vote(0, &old, Vote { ballot, ..proof.certificate.vote });
        let mut history = ValidatorHistory::from_committee(old.clone());
        history.add_proof(&ChangeProof { header, certificate, ..proof.clone() }).unwrap();
        let next = history.get_latest().clone();
        let change = build_change(&next, &[], &[5]);
        history.add_block(&testing::certify_empty_block(0, &next, Height(9), Some(change))).unwrap();
        Committee::clone(history.get_latest())
    };
    let trusted = follow_proofs(Timestamp(1), Hash::default());
    assert!(follow_proofs(Timestamp(1), Hash::default()).matches_checkpoint(&trusted));
    assert!(!follow_proofs(Timestamp(2), Hash::default()).matches_checkpoint(&trusted));
    assert!(!follow_proofs(Timestamp(1), Hash([1; 32])).matches_checkpoint(&trusted));
    assert!(trusted.matches_checkpoint(&Committee { proofs_hash: None, ..trusted.clone() }));
}

#[test]
fn governance_key_and_its_name_part_only_with_its_approval() {
    let get_key = |index| derive_validator_key(0, ValidatorIndex(index));
    let mut committee = build_committee();
    let mut validators = committee.validators.as_slice().to_vec();
    validators[3].governance_key = Some(get_key(10).get_public_key());
    let name = validators[3].name.clone();
    committee.validators = validators.try_into().unwrap();
    // The removed keys, the added keys with their names, and the assigned governance keys.
    type Case<'a> = (&'a [u16], &'a [(u16, &'a str)], &'a [(u16, u16)]);
    let build_case = |(removed, added, assignments): Case| {
        let mut change = build_change(&committee, removed, &Vec::from_iter(added.iter().map(|it| it.0)));
        change
            .added
            .iter_mut()
            .zip(added)
            .for_each(|(validator, (_, name))| validator.name = name.to_string());
        for &(voting_index, governance_index) in assignments {
            change.assign_governance_key(
                get_key(voting_index).get_public_key(),
                get_key(governance_index).get_public_key(),
            );
        }
        let sign_as = |index| (ValidatorIndex(index), change.sign_approval(&get_key(index)));
        SignedChange { approvals: (0..3).map(sign_as).collect(), change }
    };
    let rotation = build_case((&[3], &[(4, &name)], &[(4, 10)]));
    assert_eq!(rotation.verify_approvals(&committee), Ok(()));

    let cases: [Case; 7] = [
        (&[3], &[(4, &name), (5, "other")], &[(4, 11), (5, 10)]),
        (&[3], &[(4, &name), (5, &name)], &[(4, 11), (5, 10)]),
        (&[3], &[(4, &name), (5, "other")], &[(5, 10)]),
        (&[3], &[(4, &name), (3, "other")], &[(4, 11), (3, 10)]),
        (&[3], &[(4, &name)], &[(4, 11), (0, 10)]),
        (&[3], &[], &[(0, 10)]),
        (&[], &[(4, &name)], &[(4, 11)]),
    ];
    for case in cases {
        let mut signed = build_case(case);
        let error =
            ChangeError::MissingConsent { name: name.clone(), approval_key: get_key(10).get_public_key() };
        assert_eq!(signed.verify_approvals(&committee), Err(error), "{case:?}");

        // A chain may have committed it under rules version 5.
        assert_eq!(signed.verify_versioned_approvals(&committee, RulesVersion::V5), Ok(()), "{case:?}");
        let certified = certify_empty_block(0, &committee, Height(5), Some(signed.change.clone()));
        let proof = ChangeProof {
            approvals: signed.approvals.clone(),
            ..ChangeProof::from_block(&certified).unwrap()
        };
        assert_eq!(
            ValidatorHistory::from_committee(committee.clone()).add_proof(&proof),
            Ok(true),
            "{case:?}"
        );

        signed.approvals.push((ValidatorIndex(3), signed.change.sign_approval(&get_key(10))));
        assert_eq!(signed.verify_approvals(&committee), Ok(()), "{case:?}");
    }
}
