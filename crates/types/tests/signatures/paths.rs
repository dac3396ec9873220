//! The cases as signatures of transactions, votes and proposals, on each path that verifies those.
//! Small-order keys cannot reach these paths, so the keys here have prime or mixed order.

use std::time::Duration;

use jonquil_api::{Encoded, EvidenceResult};
use jonquil_engine::{ChallengeAnswer, Event, Message};
use jonquil_types::testing::{build_genesis, derive_validator_key, sign_certificate, sign_transaction};
use jonquil_types::*;

use crate::VERIFIERS;
use crate::cases::{Case, TestKey, list_test_keys};

/// The validator whose key and signatures are replaced.
const SIGNER: ValidatorIndex = ValidatorIndex(0);

fn build_genesis_with_key(key: TestKey) -> Genesis {
    let genesis = build_genesis(0, 4, Duration::ZERO, Hash::default());
    let mut validators = genesis.validators.as_slice().to_vec();
    validators[SIGNER.to_usize()].public_key = key.public_key;
    Genesis { validators: validators.try_into().unwrap(), ..genesis }
}

fn list_vote_cases(key: TestKey, chain_id: ChainId, vote: Vote) -> Vec<Case> {
    key.list_cases(&build_signed_bytes(SignatureDomain::Vote, chain_id, &encode_value(&vote)))
}

/// Returns a certified header in which the signature of `SIGNER` is still to be replaced.
fn build_certified_header(chain_id: ChainId) -> CertifiedHeader {
    let position = BlockPosition { height: Height(1), ..BlockPosition::default() };
    let (block, result) =
        (Block::new(position, BlockMetadata::default(), Vec::new()), ExecutionResult::default());
    let decision = Decision { block_id: block.get_id(), result_hash: result.compute_hash() };
    let vote = Vote { height: Height(1), round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
    let certificate = sign_certificate(0, chain_id, vote, (0..3).map(ValidatorIndex));
    CertifiedHeader { header: block.get_header().clone(), result, certificate }
}

fn verify_messages(verifier: &jonquil_engine::Verifier, messages: &[Message]) -> Vec<bool> {
    let events = verifier.verify_messages(messages.iter().map(|message| (SIGNER, message.clone())).collect());
    events.iter().map(|event| matches!(event, Event::Message { .. })).collect()
}

/// Verifies each message alone and all as one batch, each time with an empty and with a filled cache.
fn assert_engine_verdicts(
    committee: &Committee,
    cases: &[Case],
    build_message: impl Fn(Signature) -> Message,
) {
    let messages: Vec<_> = cases.iter().map(|case| build_message(case.signature)).collect();
    let expected: Vec<_> = cases.iter().map(|case| case.is_valid).collect();
    for batch_size in [1, 8, messages.len()] {
        let verifier = jonquil_engine::Verifier::new(committee.clone());
        for (batch, expected) in messages.chunks(batch_size).zip(expected.chunks(batch_size)) {
            assert_eq!(verify_messages(&verifier, batch), expected, "first verification");
            assert_eq!(verify_messages(&verifier, batch), expected, "cached verification");
        }
    }
}

#[test]
fn transactions_get_the_same_verdicts() {
    let chain_id = ChainId([1; 32]);
    let ordinary = sign_transaction(chain_id, 0, 0, Timestamp(0), b"payload");
    for key in list_test_keys() {
        let mut unsigned = ordinary.as_bytes()[..ordinary.get_size() - 64].to_vec();
        unsigned[1..33].copy_from_slice(&key.public_key.0);
        for case in key.list_cases(&build_signed_bytes(SignatureDomain::Transaction, chain_id, &unsigned)) {
            let transaction = Transaction::from_bytes(&[&unsigned[..], &case.signature.0].concat()).unwrap();
            assert_eq!(
                verify_transactions(chain_id, vec![transaction.clone()])[0].is_ok(),
                case.is_valid,
                "{}",
                case.name
            );
            for verifier in VERIFIERS {
                let results =
                    verifier.verify_transactions(chain_id, vec![ordinary.clone(), transaction.clone()]);
                assert_eq!(
                    [results[0].is_ok(), results[1].is_ok()],
                    [true, case.is_valid],
                    "{verifier:?}, {}",
                    case.name
                );
            }
        }
    }
}

#[test]
fn certificates_get_the_same_verdicts_in_types_engine_and_client() {
    for key in list_test_keys() {
        let genesis = build_genesis_with_key(key);
        let committee = genesis.to_committee();
        let engine_verifier = jonquil_engine::Verifier::new(committee.clone());
        let mut certified = build_certified_header(committee.chain_id);
        for case in list_vote_cases(key, committee.chain_id, certified.certificate.vote) {
            certified.certificate.signatures[SIGNER.to_usize()].1 = case.signature;
            let verdicts = [
                certified.certificate.verify_quorum(&committee).is_ok(),
                engine_verifier.is_valid_certificate(&certified.certificate),
                verify_messages(&engine_verifier, &[Message::Certificate(certified.certificate.clone())])[0],
                jonquil_client::Verifier::new(&genesis).verify_header(certified.clone()).is_ok(),
            ];
            assert_eq!(verdicts, [case.is_valid; 4], "{}", case.name);
        }
    }
}

#[test]
fn votes_and_proposals_get_the_same_verdicts_in_the_engine() {
    let (height, round, block_id) = (Height(1), Round(0), BlockId([2; 32]));
    let vote = Vote { height, round, ballot: Ballot::Prevote(None) };
    let announcement = AnnouncementCommitment::default();
    let proposal = Proposal { height, round, parent_id: block_id, block_id, valid_round: None, announcement };
    for key in list_test_keys() {
        let committee = build_genesis_with_key(key).to_committee();
        assert_engine_verdicts(&committee, &list_vote_cases(key, committee.chain_id, vote), |signature| {
            Message::Votes(vec![SignedVote { vote, signer: SIGNER, signature }])
        });
        let signed_bytes =
            build_signed_bytes(SignatureDomain::Proposal, committee.chain_id, &encode_value(&proposal));
        assert_engine_verdicts(&committee, &key.list_cases(&signed_bytes), |signature| {
            let proposals = vec![SignedProposal { proposal, signer: SIGNER, signature }];
            let answer = ChallengeAnswer {
                challenge: Hash::default(),
                certificate: None,
                votes: Vec::new(),
                proposals,
            };
            Message::ChallengeAnswer(Box::new(answer))
        });
    }
}

#[test]
fn a_cached_signature_does_not_validate_another_vote_or_signer() {
    let committee = build_genesis(0, 4, Duration::ZERO, Hash::default()).to_committee();
    let vote = Vote { height: Height(1), round: Round(0), ballot: Ballot::Prevote(None) };
    let signed = vote.sign_as(SIGNER, &derive_validator_key(0, SIGNER), committee.chain_id);
    let verifier = jonquil_engine::Verifier::new(committee);
    for (signed, is_valid) in [
        (signed, true),
        (SignedVote { vote: Vote { round: Round(1), ..vote }, ..signed }, false),
        (SignedVote { signer: ValidatorIndex(1), ..signed }, false),
    ] {
        assert_eq!(verify_messages(&verifier, &[Message::Votes(vec![signed])]), [is_valid]);
    }
}

#[test]
fn evidence_gets_the_same_verdicts_in_the_client() {
    let (height, round) = (Height(1), Round(0));
    let votes = [None, Some(BlockId([2; 32]))].map(|block_id| Vote {
        height,
        round,
        ballot: Ballot::Prevote(block_id),
    });
    for key in list_test_keys() {
        let verifier = jonquil_client::Verifier::new(&build_genesis_with_key(key));
        let [first_cases, second_cases] =
            votes.map(|vote| list_vote_cases(key, verifier.get_chain_id(), vote));
        let first = SignedVote { vote: votes[0], signer: SIGNER, signature: first_cases[0].signature };
        for case in second_cases {
            let second = SignedVote { vote: votes[1], signer: SIGNER, signature: case.signature };
            let result = EvidenceResult {
                validator: SIGNER,
                epoch: None,
                public_key: None,
                height,
                round,
                votes: Encoded::from_value(&Evidence { first, second }),
            };
            assert_eq!(verifier.verify_evidence(&result).is_ok(), case.is_valid, "{}", case.name);
        }
    }
}
