//! The engine and its verifier at the boundary of an epoch.

use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::*;
use jonquil_mempool::Mempool;
use jonquil_types::testing::*;
use jonquil_types::*;

/// The last height of epoch 0.
const LAST_HEIGHT: Height = Height(10);

struct Fixture {
    genesis: Genesis,
    old: Committee,
    new: Committee,
    proof: ChangeProof,
    verifier: Verifier,
}

impl Fixture {
    /// Validator 3 is replaced.
    fn new() -> Self {
        let genesis = build_genesis(0, 4, Duration::from_millis(200), Hash::default());
        let old = genesis.to_committee();
        let removed = vec![old.validators.as_slice()[3].public_key];
        let change = ValidatorChange::new(&old, removed, vec![build_added_validator(0, 4, "host:1".into())]);
        Self::from_change(genesis, change)
    }

    fn from_change(genesis: Genesis, change: ValidatorChange) -> Self {
        let old = genesis.to_committee();
        let new = change.build_next_committee(&old, LAST_HEIGHT).unwrap();
        let proof =
            ChangeProof::from_block(&certify_empty_block(0, &old, LAST_HEIGHT, Some(change))).unwrap();
        Self { verifier: Verifier::new(old.clone()), genesis, old, new, proof }
    }

    fn build_proof_message(&self) -> Message {
        Message::SyncResponse(SyncResponse::ChangeProofs(vec![self.proof.clone()]))
    }

    fn verify_messages<const COUNT: usize>(
        &self,
        messages: [Message; COUNT],
    ) -> [Option<VerifiedMessage>; COUNT] {
        let events =
            self.verifier.verify_messages(messages.map(|message| (ValidatorIndex(1), message)).into());
        let get_message =
            |event| if let Event::Message { message, .. } = event { Some(message) } else { None };
        events.into_iter().map(get_message).collect::<Vec<_>>().try_into().unwrap()
    }

    /// Starts validator 0 without a vote log, connected to validators 1 to 3.
    fn start_engine(&self) -> Engine {
        self.boot_engine(Arc::new(ValidatorHistory::from_genesis(&self.genesis)), None, Vec::new())
    }

    fn boot_engine(
        &self,
        history: Arc<ValidatorHistory>,
        signing_state: Option<SigningState>,
        recent_blocks: Vec<CertifiedBlock>,
    ) -> Engine {
        let boot = BootState {
            history,
            signing_state,
            recent_blocks,
            unreplayed_certificate: None,
            skipped_checkpoints: Vec::new(),
            undecided_blocks: Vec::new(),
            mempool: Mempool::new(Default::default(), |_| Priority::Normal, 0),
        };
        let key = derive_validator_key(0, ValidatorIndex(0));
        let mut engine = Engine::new(EngineConfig::default(), &self.genesis, key, boot, 0, Now::default());
        (1..4)
            .for_each(|peer| engine.handle_event(Event::PeerConnected(ValidatorIndex(peer)), Now::default()));
        engine
    }

    fn deliver_message(&self, engine: &mut Engine, from: u16, message: Message) {
        let event = self.verifier.verify_messages(vec![(ValidatorIndex(from), message)]).remove(0);
        engine.handle_event(event, Now::default());
    }
}

fn build_commit(committee: &Committee, height: Height) -> Certificate {
    certify_empty_block(0, committee, height, None).certificate
}

fn find_challenge(actions: &[Action]) -> Option<Hash> {
    actions.iter().find_map(|action| match action {
        Action::Send { message: Message::Challenge(challenge), .. } => Some(*challenge),
        _ => None,
    })
}

fn find_stored_state(actions: &[Action]) -> Option<&SigningState> {
    actions.iter().rev().find_map(|action| match action {
        Action::WriteVoteLog { state, .. } => Some(state),
        _ => None,
    })
}

/// Returns the vote log of validator 0 after its precommit at `height` as a member of `committee`.
fn build_locked_state(committee: &Committee, committed_height: Height, height: Height) -> SigningState {
    let commit = build_commit(committee, height);
    let decision = commit.get_decision().unwrap();
    let prevote = Vote { ballot: Ballot::Prevote(Some(decision.block_id)), ..commit.vote };
    let certificate = sign_certificate(0, committee.epoch_id, prevote, committee.validators.iter_indexes());
    let locks = vec![Lock { certificate, decision, undecided_parent_id: None }];
    SigningState {
        committed_height,
        votes: commit.iter_votes().take(1).collect(),
        locks,
        ..Default::default()
    }
}

/// The block log ends with epoch 0. One vote log is from a lost branch of that epoch, and one is from epoch 2.
#[test]
fn start_forgets_the_votes_of_an_ended_epoch_and_keeps_those_of_a_later_one() {
    let fixture = Fixture::new();
    fixture.verify_messages([fixture.build_proof_message()]);
    let tip = certify_empty_block(0, &fixture.old, LAST_HEIGHT, Some(fixture.proof.change.clone()));
    let change =
        ValidatorChange::new(&fixture.new, Vec::new(), vec![build_added_validator(0, 5, "host:2".into())]);
    let later = change.build_next_committee(&fixture.new, LAST_HEIGHT + 10).unwrap();
    let ended_state = build_locked_state(&fixture.old, LAST_HEIGHT - 1, LAST_HEIGHT + 2);
    let later_state = build_locked_state(&later, LAST_HEIGHT + 20, LAST_HEIGHT + 21);
    for (state, expected) in [(ended_state, SigningState::default()), (later_state.clone(), later_state)] {
        let mut engine = fixture.boot_engine(fixture.verifier.get_history(), Some(state), vec![tip.clone()]);
        // An unrecorded own vote makes the engine write its state.
        fixture.deliver_message(&mut engine, 1, build_vote_message(&fixture.new, LAST_HEIGHT + 30));
        let actions = engine.drain_actions();
        let stored = find_stored_state(&actions).unwrap();
        assert_eq!((&stored.votes, &stored.locks), (&expected.votes, &expected.locks));
    }
}

/// An earlier `recover vote-log` could adopt a lock of epoch 0 into a log of epoch 1.
#[test]
fn start_drops_a_lock_of_an_ended_epoch_from_a_log_of_the_next() {
    let fixture = Fixture::new();
    fixture.verify_messages([fixture.build_proof_message()]);
    let locks = [(&fixture.old, 1), (&fixture.new, 2)].map(|(committee, offset)| {
        build_locked_state(committee, LAST_HEIGHT, LAST_HEIGHT + offset).locks.remove(0)
    });
    let state = SigningState { committed_height: LAST_HEIGHT, locks: locks.to_vec(), ..Default::default() };
    let mut engine = fixture.boot_engine(fixture.verifier.get_history(), Some(state), Vec::new());
    // An unrecorded own vote makes the engine write its state.
    fixture.deliver_message(&mut engine, 1, build_vote_message(&fixture.new, LAST_HEIGHT + 30));
    assert_eq!(find_stored_state(&engine.drain_actions()).unwrap().locks, locks[1..]);
}

/// The block log is lost, and the lock in the first window is signed by a larger set than the node knows.
#[test]
fn start_uses_no_lock_of_an_unknown_epoch() {
    let fixture = Fixture::new();
    let change =
        ValidatorChange::new(&fixture.old, Vec::new(), vec![build_added_validator(0, 4, "host:1".into())]);
    let later = change.build_next_committee(&fixture.old, Height(1)).unwrap();
    let state = build_locked_state(&later, Height(1), Height(2));
    let mut engine = fixture.boot_engine(fixture.verifier.get_history(), Some(state), Vec::new());
    fixture.deliver_message(&mut engine, 1, Message::Challenge(Hash::default()));
    assert_eq!(list_quarantined(&mut engine, 1), [0; 0]);
    let mut answers = Vec::new();
    for action in engine.drain_actions() {
        match action {
            Action::Send { message: Message::ChallengeAnswer(answer), .. } => answers.push(answer.votes),
            Action::Send { message: Message::Propagation(request), .. } => panic!("sent {request:?}"),
            _ => {}
        }
    }
    assert_eq!(answers, [[]]);
}

#[test]
fn verifier_switches_sets_at_the_proof_inside_one_batch() {
    let fixture = Fixture::new();
    let [retired, current] =
        [&fixture.old, &fixture.new].map(|set| Message::Certificate(build_commit(set, LAST_HEIGHT + 1)));
    let [before_proof, too_early] = fixture.verify_messages([retired.clone(), current.clone()]);
    let old_history = fixture.verifier.get_history();
    // The signatures of `retired` are now in the cache.
    let [proof, after_proof, current] =
        fixture.verify_messages([fixture.build_proof_message(), retired, current]);
    assert!(too_early.is_none() && proof.is_some() && after_proof.is_none());
    let histories = [old_history, fixture.verifier.get_history()];
    for (message, expected) in [(before_proof, [true, false]), (current, [false, true])] {
        assert_eq!(histories.each_ref().map(|it| message.as_ref().unwrap().is_verified_under(it)), expected);
    }
}

#[test]
fn verifier_replaces_a_known_proof_with_its_own_copy() {
    let mut fixture = Fixture::new();
    let (genuine, genuine_message) = (fixture.proof.clone(), fixture.build_proof_message());
    fixture.proof.certificate.signatures.clear();
    let forged = fixture.build_proof_message();
    let [unknown, _, known] = fixture.verify_messages([forged.clone(), genuine_message, forged]);
    assert!(unknown.is_none());
    let message = known.unwrap().into_message();
    assert!(
        matches!(message, Message::SyncResponse(SyncResponse::ChangeProofs(proofs)) if proofs == [genuine])
    );
}

/// Had the old set decided a height within two windows of `LAST_HEIGHT`, the lost log could hold votes of any
/// later height.
#[test]
fn handshake_is_repeated_only_if_the_next_epoch_may_have_begun() {
    for is_repeated in [false, true] {
        let fixture = Fixture::new();
        let certified_height = LAST_HEIGHT - 2 * fixture.genesis.get_height_window() + u64::from(is_repeated);
        let mut engine = fixture.start_engine();
        let challenge = find_challenge(&engine.drain_actions()).unwrap();
        let certificate = Some(build_commit(&fixture.old, certified_height));
        let answer =
            Box::new(ChallengeAnswer { challenge, certificate, votes: Vec::new(), proposals: Vec::new() });
        (1..4).for_each(|peer| {
            fixture.deliver_message(&mut engine, peer, Message::ChallengeAnswer(answer.clone()))
        });
        fixture.deliver_message(&mut engine, 1, fixture.build_proof_message());

        let actions = engine.drain_actions();
        assert_eq!(find_stored_state(&actions).unwrap().is_rolled_back, is_repeated);
        assert_eq!(find_challenge(&actions).is_some_and(|new| new != challenge), is_repeated);
    }
}

/// Validator 3 is replaced by one that is down. No time passes, so the node never counts itself after the delay.
#[test]
fn repeated_handshake_waits_only_for_connected_peers_if_the_change_committed_after_the_first() {
    for (has_log, certified_height, is_connected, expected) in [
        (true, LAST_HEIGHT - 1, false, true),
        (true, LAST_HEIGHT - 1, true, false),
        (true, LAST_HEIGHT, false, false),
        (false, LAST_HEIGHT - 1, false, false),
    ] {
        let fixture = Fixture::new();
        let history = Arc::new(ValidatorHistory::from_genesis(&fixture.genesis));
        let mut engine = fixture.boot_engine(history, has_log.then(SigningState::default), Vec::new());
        let deliver_answers = |engine: &mut Engine, peers: &[u16]| {
            let challenge = find_challenge(&engine.drain_actions()).unwrap();
            // An own signature in it would reveal a rollback.
            let vote = build_commit(&fixture.old, certified_height).vote;
            let certificate =
                Some(sign_certificate(0, fixture.old.epoch_id, vote, (1..4).map(ValidatorIndex)));
            let answer = Box::new(ChallengeAnswer {
                challenge,
                certificate,
                votes: Vec::new(),
                proposals: Vec::new(),
            });
            peers.iter().for_each(|peer| {
                fixture.deliver_message(engine, *peer, Message::ChallengeAnswer(answer.clone()))
            });
        };
        deliver_answers(&mut engine, &[1, 2, 3]);
        engine.drain_actions();
        fixture.deliver_message(&mut engine, 1, fixture.build_proof_message());
        if is_connected {
            engine.handle_event(Event::PeerConnected(ValidatorIndex(3)), Now::default());
        }
        deliver_answers(&mut engine, &[1, 2]);
        // An unfinished handshake challenges each peer that connects.
        engine.drain_actions();
        engine.handle_event(Event::PeerConnected(ValidatorIndex(3)), Now::default());
        let is_finished = find_challenge(&engine.drain_actions()).is_none();
        assert_eq!(is_finished, expected, "{has_log}, {certified_height}, {is_connected}");
    }
}

/// Runs a tick at `seconds`, and returns the mesh indexes that the engine has quarantined.
fn list_quarantined(engine: &mut Engine, seconds: u64) -> Vec<u16> {
    let monotonic = MonotonicTime(0) + Duration::from_secs(seconds);
    engine.handle_event(Event::Timeout, Now { monotonic, ..Now::default() });
    engine.get_peer_table().get_quarantined_peers().keys().map(|peer| peer.0).collect()
}

fn build_vote_message(committee: &Committee, height: Height) -> Message {
    Message::Votes(build_commit(committee, height).iter_votes().take(1).collect())
}

#[test]
fn peers_in_another_epoch_are_not_quarantined_but_a_forger_is() {
    let fixture = Fixture::new();
    let (mut engine, height) = (fixture.start_engine(), LAST_HEIGHT + 20);
    // Peer 1 knows the next epoch.
    fixture.deliver_message(&mut engine, 1, build_vote_message(&fixture.new, LAST_HEIGHT + 1));
    fixture.deliver_message(&mut engine, 2, Message::Certificate(build_commit(&fixture.old, LAST_HEIGHT)));
    assert_eq!(list_quarantined(&mut engine, 1), [0; 0]);
    // Peer 1 now lacks it, and relays a vote that a Byzantine node signed under the old one.
    fixture.deliver_message(&mut engine, 2, fixture.build_proof_message());
    fixture.deliver_message(&mut engine, 1, build_vote_message(&fixture.old, LAST_HEIGHT + 4));
    fixture.deliver_message(&mut engine, 2, build_vote_message(&fixture.old, height));
    assert_eq!(list_quarantined(&mut engine, 2), [0; 0]);
    fixture.deliver_message(&mut engine, 1, Message::Certificate(build_commit(&fixture.new, height)));
    assert_eq!(engine.get_status().counters["invalid_messages"], 3);
    assert_eq!(list_quarantined(&mut engine, 3), [2]);
    // No height has ended since, so the chain may need that peer.
    assert_eq!(list_quarantined(&mut engine, 11), [0; 0]);
}

#[test]
fn peer_in_an_epoch_with_a_larger_window_is_not_quarantined() {
    let genesis = build_genesis(0, 4, Duration::from_millis(40), Hash::default());
    let parameters = ParameterChange { block_interval_us: Some(1_000_000), settings: Vec::new() };
    let change = ValidatorChange::from_parameters(&genesis.to_committee(), parameters);
    let fixture = Fixture::from_change(genesis, change);
    let (mut engine, old_window) = (fixture.start_engine(), fixture.genesis.get_height_window());
    let (relayed_height, forged_height) = (LAST_HEIGHT + 2 * old_window - 1, LAST_HEIGHT + 7 * old_window);
    fixture.deliver_message(&mut engine, 3, fixture.build_proof_message());
    fixture.deliver_message(&mut engine, 1, build_vote_message(&fixture.old, relayed_height));
    fixture.deliver_message(&mut engine, 2, build_vote_message(&fixture.old, forged_height));
    fixture.deliver_message(&mut engine, 3, Message::Certificate(build_commit(&fixture.new, forged_height)));
    assert_eq!(list_quarantined(&mut engine, 1), [2]);
}

#[test]
fn each_change_is_counted_once() {
    let fixture = Fixture::new();
    let mut engine = fixture.start_engine();
    (1..3).for_each(|peer| fixture.deliver_message(&mut engine, peer, fixture.build_proof_message()));
    assert_eq!(engine.get_status().counters["validator_changes"], 1);
}

#[test]
fn only_recent_evidence_quarantines_its_signer() {
    let fixture = Fixture::new();
    let mut engine = fixture.start_engine();
    fixture.deliver_message(&mut engine, 1, Message::Certificate(build_commit(&fixture.old, Height(100))));
    for (signer, height) in [(ValidatorIndex(2), Height(50)), (ValidatorIndex(3), Height(99))] {
        let sign_prevote = |block_id| {
            let vote = Vote { height, round: Round(0), ballot: Ballot::Prevote(block_id) };
            vote.sign_as(signer, &derive_validator_key(0, signer), fixture.old.epoch_id)
        };
        let votes = [None, Some(BlockId([1; 32]))].map(sign_prevote);
        fixture.deliver_message(&mut engine, 1, Message::Votes(votes.into()));
    }
    assert_eq!(list_quarantined(&mut engine, 1), [3]);
}

/// With the later epoch, the engine would take the failure for a forgery and quarantine an honest peer.
#[test]
fn message_before_the_proof_in_one_batch_fails_under_the_earlier_epoch() {
    let (fixture, height) = (Fixture::new(), LAST_HEIGHT + 20);
    let messages = [Message::Certificate(build_commit(&fixture.new, height)), fixture.build_proof_message()];
    let events =
        fixture.verifier.verify_messages(messages.map(|message| (ValidatorIndex(1), message)).into());
    let Event::InvalidMessage { signed_at, .. } = events[0] else { panic!("the certificate verified") };
    assert_eq!(signed_at, Some((height, Epoch(0))));
}

#[test]
fn conflicting_change_halts_the_node_once_more_than_f_validators_present_it() {
    let fixture = Fixture::new();
    let mut engine = fixture.start_engine();
    fixture.deliver_message(&mut engine, 1, fixture.build_proof_message());
    let change = fixture.proof.change.clone();
    let other_proof =
        ChangeProof::from_block(&certify_empty_block(0, &fixture.old, LAST_HEIGHT + 5, Some(change)));
    engine.drain_actions();

    engine.handle_event(Event::InvalidMessage { from: ValidatorIndex(1), signed_at: None }, Now::default());
    let actions = engine.drain_actions();
    let has_proof = |action: &Action| matches!(action, Action::Send { message: Message::SyncResponse(SyncResponse::ChangeProofs(proofs)), .. } if proofs.len() == 1);
    assert!(actions.iter().any(has_proof), "{actions:?}");

    // Peer 4 is the removed validator.
    let halts = [1, 1, 4, 2].map(|peer| {
        let response = SyncResponse::ChangeProofs(Vec::from_iter(other_proof.clone()));
        fixture.deliver_message(&mut engine, peer, Message::SyncResponse(response));
        engine
            .drain_actions()
            .iter()
            .any(|action| matches!(action, Action::Halt(HaltReason::ConflictingChain { .. })))
    });
    assert_eq!(halts, [false, false, false, true]);
}
