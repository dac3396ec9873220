//! One engine against peers that misuse valid messages.

mod fixture;

use std::sync::Arc;

use jonquil_engine::{
    Action, Event, ExecutionJob, Message, Progress, SnapshotManifest, SyncRequest, SyncResponse, Verifier,
};
use jonquil_types::testing::derive_validator_key;
use jonquil_types::{
    Ballot, Block, BlockId, BlockPosition, CertifiedHeader, Decision, ExecutionResult, Hash, Height,
    MAX_CHAINED_HEADERS, MonotonicTime, Now, Round, ValidatorIndex, Vote,
};

use self::fixture::Fixture;

#[test]
fn relayed_nil_precommits_do_not_use_up_the_rate_limit_of_their_signer() {
    let mut fixture = Fixture::new(4);
    let prevote =
        Vote { height: Height(1), round: Round(0), ballot: Ballot::Prevote(Some(BlockId([1; 32]))) };
    fixture.deliver_message(1, Message::Certificate(fixture.sign_certificate(prevote)));

    let nil_precommits = fixture.sign_certificate(Vote { ballot: Ballot::Precommit(None), ..prevote });
    let signed = nil_precommits.iter_votes().find(|signed| signed.signer == ValidatorIndex(2)).unwrap();
    fixture.deliver_message(3, Message::Votes(vec![signed; 8]));

    let request = Message::CatchUpRequest(Progress { height: Height(1), ..Progress::default() });
    let replies = fixture.deliver_message(2, request);
    assert!(
        matches!(replies[..], [(_, Message::Certificate(_))]),
        "expected a certificate, found {replies:?}"
    );
}

#[test]
fn backup_forwards_a_replayed_certificate_once_and_nil_precommits_never() {
    for (ballot, expected_count) in [(Ballot::Prevote(None), 1), (Ballot::Precommit(None), 0)] {
        let mut fixture = Fixture::new(12);
        let certificate = fixture.sign_certificate(Vote { height: Height(1), round: Round(0), ballot });
        let mut forwarded_count = 0;
        for step in 1..=3 {
            fixture.deliver_message(11, Message::RelayCertificate(certificate.clone()));
            let now = Now { monotonic: MonotonicTime(step * 20_000), ..Now::default() };
            fixture.engine.handle_event(Event::Timeout, now);
            let actions = fixture.engine.drain_actions().into_iter();
            forwarded_count += actions
                .filter(|it| matches!(it, Action::Send { message: Message::Certificate(_), .. }))
                .count();
        }
        assert_eq!(forwarded_count, expected_count, "{ballot:?}");
    }
}

/// The receivers of an oversized batch would quarantine the honest relay.
#[test]
fn group_votes_are_forwarded_in_batches_that_verify() {
    let mut fixture = Fixture::new(12);
    let (block_id, signer) = (BlockId([1; 32]), ValidatorIndex(1));
    let decision = Decision { block_id, result_hash: Hash::default() };
    let mut votes = Vec::new();
    for (height, round) in (1..=6).flat_map(|height| (0..3).map(move |round| (Height(height), Round(round))))
    {
        for ballot in [Ballot::Prevote(Some(block_id)), Ballot::Precommit(Some(decision))] {
            let vote = Vote { height, round, ballot };
            votes.push(vote.sign_as(signer, &derive_validator_key(0, signer), fixture.committee.epoch_id));
        }
    }
    let mut sends = fixture.deliver_message(1, Message::GroupVotes(votes[..11].to_vec()));
    sends.extend(fixture.deliver_message(1, Message::GroupVotes(votes[11..].to_vec())));
    let messages = sends.into_iter().map(|(_, message)| (ValidatorIndex(0), message)).collect();
    let mut forwarded_votes = Vec::new();
    for event in Verifier::new(fixture.committee).verify_messages(messages) {
        let Event::Message { message, .. } = event else {
            panic!("expected a valid message, found {event:?}")
        };
        forwarded_votes.extend_from_slice(message.as_message().get_votes());
    }
    assert_eq!(forwarded_votes, votes);
}

#[test]
fn honest_peers_are_the_majority_of_those_asked_for_a_manifest() {
    let mut fixture = Fixture::new(100);
    let ballot =
        Ballot::Precommit(Some(Decision { block_id: BlockId([1; 32]), result_hash: Hash::default() }));
    let certificate = fixture.sign_certificate(Vote { height: Height(1_000_000), round: Round(0), ballot });
    let sends = fixture.deliver_message(1, Message::Certificate(certificate));
    let is_request = |message: &Message| matches!(message, Message::SyncRequest(SyncRequest::Manifest));
    let (peers, _) =
        sends.iter().find(|(_, message)| is_request(message)).expect("expected a manifest request");
    assert!(
        peers.len() > 2 * fixture.committee.validators.get_fault_tolerance(),
        "asked {} peers",
        peers.len()
    );
}

#[test]
fn equal_false_manifests_of_f_peers_do_not_start_a_restore() {
    let mut fixture = Fixture::new(10);
    let certify_header = |height| {
        let position = BlockPosition { height: Height(height), ..BlockPosition::default() };
        let header = Block::new(position, Default::default(), Vec::new()).get_header().clone();
        let result = ExecutionResult::default();
        let decision = Decision { block_id: header.compute_id(), result_hash: result.compute_hash() };
        let vote = Vote { height: header.height, round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
        CertifiedHeader { header, result, certificate: fixture.sign_certificate(vote) }
    };
    let [first, older, newer] = [1, 5000, 6000].map(certify_header);
    let build_manifest = |checkpoint: &CertifiedHeader, chunk_count| SnapshotManifest {
        checkpoint: checkpoint.clone(),
        chunk_count,
        history_header: first.header.clone(),
        history_certificate: first.certificate.clone(),
    };
    let manifests = [build_manifest(&newer, 99), build_manifest(&older, 1), build_manifest(&newer, 1)];
    fixture.deliver_message(1, Message::Certificate(newer.certificate.clone()));
    // Indexes into `manifests` by peer; peers 1 to 3 lie.
    let collections = [([0, 0, 0, 1, 1, 1, 2, 2, 2], None), ([0, 0, 0, 1, 1, 2, 2, 2, 2], Some(2))];
    for (step, (offers, expected_index)) in (1..).zip(collections) {
        for (peer, index) in (1..).zip(offers) {
            let response = SyncResponse::Manifest(Some(Arc::new(manifests[index].clone())));
            fixture.deliver_message(peer, Message::SyncResponse(response));
        }
        let now = Now { monotonic: MonotonicTime(step * 400_000), ..Now::default() };
        fixture.engine.handle_event(Event::Timeout, now);
        let restored = fixture.engine.drain_actions().into_iter().find_map(|action| match action {
            Action::Execute(ExecutionJob::BeginRestore(manifest)) => Some(manifest),
            _ => None,
        });
        assert_eq!(restored.as_deref(), expected_index.map(|index| &manifests[index]));
    }
}

#[test]
fn more_ancestors_than_one_response_holds_are_invalid() {
    let verifier = Verifier::new(Fixture::new(4).committee);
    let header = Block::new(BlockPosition::default(), Default::default(), Vec::new()).get_header().clone();
    let is_valid = |header_count| {
        let response =
            SyncResponse::Ancestors { height: Height(1), headers: vec![header.clone(); header_count] };
        let events = verifier.verify_messages(vec![(ValidatorIndex(1), Message::SyncResponse(response))]);
        matches!(events[..], [Event::Message { .. }])
    };
    assert_eq!([MAX_CHAINED_HEADERS, MAX_CHAINED_HEADERS + 1].map(is_valid), [true, false]);
}
