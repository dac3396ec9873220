//! What a node that is far behind sheds, and how its peers treat it.

mod fixture;

use std::sync::Arc;

use jonquil_engine::{
    Action, ChallengeAnswer, EngineConfig, Event, ExecutionJob, Message, Progress, Refusal, SyncRequest,
    SyncResponse, Verifier,
};
use jonquil_types::testing::sign_transaction;
use jonquil_types::{
    Ballot, Block, BlockId, BlockPosition, Certificate, CertifiedBlock, Decision, ExecutionOutput,
    ExecutionResult, Height, MonotonicTime, NodePhase, Now, Round, Timestamp, ValidatorIndex, Vote,
};

use self::fixture::Fixture;

fn sign_commit(fixture: &Fixture, height: u64, block_id: BlockId) -> Certificate {
    let decision = Decision { block_id, result_hash: ExecutionResult::default().compute_hash() };
    fixture.sign_certificate(Vote {
        height: Height(height),
        round: Round(0),
        ballot: Ballot::Precommit(Some(decision)),
    })
}

/// Delivers, executes and stores a block at `height`, and returns its ID.
fn commit_block(fixture: &mut Fixture, height: u64, parent_id: BlockId, milliseconds: u64) -> BlockId {
    let position = BlockPosition { height: Height(height), parent_id, ..BlockPosition::default() };
    let block = Arc::new(Block::new(position, Default::default(), Vec::new()));
    let block_id = block.get_id();
    let certified = CertifiedBlock { block, certificate: sign_commit(fixture, height, block_id) };
    fixture.deliver_message(1, Message::SyncResponse(SyncResponse::Block(certified)));
    let output = Arc::new(ExecutionOutput { result: Default::default(), receipts: Default::default() });
    let now = Now { monotonic: MonotonicTime(milliseconds * 1000), ..Now::default() };
    fixture.engine.handle_event(Event::Executed { block_id, output }, now);
    fixture.engine.handle_event(Event::BlockLogSynced(height), now);
    block_id
}

/// Returns the heartbeats and the announcements of a catch-up, and the changes to the checkpoints.
fn run_tick(fixture: &mut Fixture, milliseconds: u64) -> Vec<&'static str> {
    let now = Now { monotonic: MonotonicTime(milliseconds * 1000), ..Now::default() };
    fixture.engine.handle_event(Event::Timeout, now);
    let get_name = |action| match action {
        Action::Send { message: Message::Status(_), .. } => Some("status"),
        Action::Send { message: Message::CatchingUp, .. } => Some("catching up"),
        Action::Execute(ExecutionJob::DeferCheckpoints(true)) => Some("defer"),
        Action::Execute(ExecutionJob::DeferCheckpoints(false)) => Some("resume"),
        _ => None,
    };
    fixture.engine.drain_actions().into_iter().filter_map(get_name).collect()
}

#[test]
fn node_sheds_work_only_while_it_is_far_behind_and_advances() {
    // With a window of 3, a certificate of height 21 proves the commit of height 18.
    for (certified_height, is_advancing, is_shedding) in
        [(21, true, true), (20, true, false), (21, false, false)]
    {
        let mut fixture = Fixture::new(4);
        fixture.deliver_message(
            1,
            Message::Certificate(sign_commit(&fixture, certified_height, BlockId([1; 32]))),
        );
        let parent_id = fixture.committee.chain_id.to_genesis_block_id();
        let position = BlockPosition { height: Height(1), parent_id, ..BlockPosition::default() };
        let block = Arc::new(Block::new(position, Default::default(), Vec::new()));
        let (block_id, certificate) = (block.get_id(), sign_commit(&fixture, 1, block.get_id()));
        let response = SyncResponse::Block(CertifiedBlock { block, certificate });
        let sends = fixture.deliver_message(1, Message::SyncResponse(response));
        assert!(sends.iter().all(|(_, message)| !matches!(message, Message::Propagation(_))), "{sends:?}");
        if is_advancing {
            let output = ExecutionOutput { result: Default::default(), receipts: Default::default() };
            fixture
                .engine
                .handle_event(Event::Executed { block_id, output: Arc::new(output) }, Now::default());
        }
        let ticks = [50, 400, 1000].map(|milliseconds| run_tick(&mut fixture, milliseconds));
        if is_shedding {
            assert_eq!(ticks[..2], [vec!["defer", "catching up"], vec![]]);
            assert_eq!(ticks[2][..2], ["resume", "status"]);
        } else {
            assert_eq!(ticks, [vec![], vec!["status"], vec!["status"]]);
        }
    }
}

#[test]
fn shedding_lasts_until_the_node_is_no_longer_syncing() {
    let mut fixture = Fixture::new(4);
    fixture.deliver_message(1, Message::Certificate(sign_commit(&fixture, 30, BlockId([1; 32]))));
    let mut parent_id = fixture.committee.chain_id.to_genesis_block_id();
    let resumes_after_commit = |height: &u64| {
        parent_id = commit_block(&mut fixture, *height, parent_id, height * 50);
        run_tick(&mut fixture, height * 50).contains(&"resume")
    };
    // Height 27 is proven, and an active node may lack 4 blocks.
    assert_eq!((1..30).find(resumes_after_commit), Some(23));
}

#[test]
fn small_lag_that_persists_sheds_work() {
    let mut fixture = Fixture::new(4);
    let mut parent_id = fixture.committee.chain_id.to_genesis_block_id();
    let sheds_after_commit = |height: &u64| {
        fixture
            .deliver_message(1, Message::Certificate(sign_commit(&fixture, height + 10, BlockId([1; 32]))));
        parent_id = commit_block(&mut fixture, *height, parent_id, height * 200);
        run_tick(&mut fixture, height * 200).contains(&"catching up")
    };
    assert_eq!((1..30).find(sheds_after_commit), Some(16));
}

#[test]
fn node_that_sheds_work_reconstructs_no_block_until_it_resumes() {
    let mut fixture = Fixture::new(4);
    fixture.deliver_message(1, Message::Certificate(sign_commit(&fixture, 30, BlockId([1; 32]))));
    let genesis_id = fixture.committee.chain_id.to_genesis_block_id();
    commit_block(&mut fixture, 1, genesis_id, 0);
    assert!(run_tick(&mut fixture, 50).contains(&"catching up"));
    let mut sends =
        fixture.deliver_message(1, Message::Certificate(sign_commit(&fixture, 2, BlockId([2; 32]))));
    sends.retain(|(_, message)| matches!(message, Message::Propagation(_)));
    let sends_pull = |milliseconds: &u64| {
        let now = Now { monotonic: MonotonicTime(milliseconds * 1000), ..Now::default() };
        fixture.engine.handle_event(Event::PeerConnected(ValidatorIndex(1)), now);
        fixture.engine.handle_event(Event::Timeout, now);
        let mut actions = fixture.engine.drain_actions().into_iter();
        actions.any(|action| matches!(action, Action::Send { message: Message::Propagation(_), .. }))
    };
    // The shedding ends after 1 s without a commit.
    let first_pull_ms = (100..4000).step_by(50).find(sends_pull);
    assert!(sends.is_empty() && first_pull_ms >= Some(1000), "{sends:?} {first_pull_ms:?}");
}

#[test]
fn node_recovers_at_its_halt_height_although_the_others_have_passed_it() {
    let mut fixture =
        Fixture::with_config(4, EngineConfig { halt_height: Some(Height(0)), ..Default::default() });
    fixture.engine.handle_event(Event::PeerConnected(ValidatorIndex(1)), Now::default());
    let get_challenge = |action| match action {
        Action::Send { message: Message::Challenge(challenge), .. } => Some(challenge),
        _ => None,
    };
    let challenge = fixture.engine.drain_actions().into_iter().find_map(get_challenge).unwrap();
    let certificate = Some(sign_commit(&fixture, 2, BlockId([1; 32])));
    let answer =
        Box::new(ChallengeAnswer { challenge, certificate, votes: Vec::new(), proposals: Vec::new() });
    (1..4).for_each(|peer| drop(fixture.deliver_message(peer, Message::ChallengeAnswer(answer.clone()))));
    assert_eq!(fixture.engine.get_phase(), NodePhase::Halted);
    fixture.deliver_message(1, Message::Certificate(sign_commit(&fixture, 100, BlockId([1; 32]))));
    assert_eq!(fixture.engine.get_phase(), NodePhase::Halted);
}

#[test]
fn validator_refuses_submissions_while_it_has_not_committed_a_block_that_was_decided_300_ms_ago() {
    let mut fixture = Fixture::new(4);
    fixture.engine.handle_event(Event::PeerConnected(ValidatorIndex(1)), Now::default());
    let get_challenge = |action| match action {
        Action::Send { message: Message::Challenge(challenge), .. } => Some(challenge),
        _ => None,
    };
    let challenge = fixture.engine.drain_actions().into_iter().find_map(get_challenge).unwrap();
    let answer =
        Box::new(ChallengeAnswer { challenge, certificate: None, votes: Vec::new(), proposals: Vec::new() });
    (1..4).for_each(|peer| drop(fixture.deliver_message(peer, Message::ChallengeAnswer(answer.clone()))));
    let genesis_id = fixture.committee.chain_id.to_genesis_block_id();
    let deliver_certificate = |fixture: &mut Fixture, height, parent_id| {
        let position = BlockPosition { height: Height(height), parent_id, ..BlockPosition::default() };
        let block_id = Block::new(position, Default::default(), Vec::new()).get_id();
        fixture.deliver_message(1, Message::Certificate(sign_commit(fixture, height, block_id)));
    };
    deliver_certificate(&mut fixture, 1, genesis_id);
    let parent_id = commit_block(&mut fixture, 1, genesis_id, 0);
    deliver_certificate(&mut fixture, 2, parent_id);

    // An admitted transaction gets its answer only after its signature check.
    let list_answers = |fixture: &mut Fixture, milliseconds: u64| {
        run_tick(fixture, milliseconds);
        assert_eq!(fixture.engine.get_phase(), NodePhase::Active);
        let transactions =
            vec![sign_transaction(fixture.committee.chain_id, 0, milliseconds, Timestamp(0), b"")];
        let now = Now { monotonic: MonotonicTime(milliseconds * 1000), ..Now::default() };
        fixture
            .engine
            .handle_event(Event::Submit { token: 0, submitter: Default::default(), transactions }, now);
        let get_results =
            |action| if let Action::Admitted { results, .. } = action { results } else { Vec::new() };
        Vec::from_iter(fixture.engine.drain_actions().into_iter().flat_map(get_results))
    };
    assert_eq!(list_answers(&mut fixture, 250), []);
    assert_eq!(list_answers(&mut fixture, 301), [Err(Refusal::NodeBehind)]);
    commit_block(&mut fixture, 2, parent_id, 360);
    assert_eq!(list_answers(&mut fixture, 450), []);
}

#[test]
fn peer_that_is_catching_up_is_unreachable_until_a_heartbeat_or_a_new_vote() {
    let mut fixture = Fixture::new(4);
    let certificate =
        fixture.sign_certificate(Vote { height: Height(1), round: Round(0), ballot: Ballot::Prevote(None) });
    let votes =
        Message::Votes(certificate.iter_votes().filter(|vote| vote.signer == ValidatorIndex(1)).collect());
    for (step, (from, message, expected_count)) in [
        (1, Message::CatchingUp, 3),
        (1, Message::SyncRequest(SyncRequest::Block(Height(1))), 3),
        (1, Message::CatchUpRequest(Progress::default()), 3),
        (1, Message::Status(Progress::default()), 4),
        (1, Message::CatchingUp, 3),
        (2, votes.clone(), 4),
        (1, Message::CatchingUp, 3),
        (2, votes, 3),
    ]
    .into_iter()
    .enumerate()
    {
        fixture.deliver_message(from, message);
        assert_eq!(fixture.engine.get_status().reachable_validator_count, expected_count, "step {step}");
    }
}

/// With one job per answer of the execution thread, a host with busy cores would sync more slowly than it can vote.
#[test]
fn synced_blocks_of_one_window_are_executed_without_waiting_for_each_other() {
    let mut fixture = Fixture::new(4);
    fixture.deliver_message(1, Message::Certificate(sign_commit(&fixture, 21, BlockId([1; 32]))));
    let (mut block_ids, now) = (vec![fixture.committee.chain_id.to_genesis_block_id()], Now::default());
    let mut certified_blocks = Vec::new();
    for height in 1..=6 {
        let position = BlockPosition {
            height: Height(height),
            parent_id: block_ids[height as usize - 1],
            ..Default::default()
        };
        let block = Arc::new(Block::new(position, Default::default(), Vec::new()));
        block_ids.push(block.get_id());
        certified_blocks
            .push(CertifiedBlock { certificate: sign_commit(&fixture, height, block.get_id()), block });
    }
    let list_executed_heights = |fixture: &mut Fixture| {
        Vec::from_iter(fixture.engine.drain_actions().into_iter().filter_map(|action| match action {
            Action::Execute(ExecutionJob::Execute(block)) => Some(block.get_height().0),
            _ => None,
        }))
    };
    for certified in certified_blocks.into_iter().rev() {
        let message = (ValidatorIndex(1), Message::SyncResponse(SyncResponse::Block(certified)));
        let mut events = Verifier::new(fixture.committee.clone()).verify_messages(vec![message]);
        fixture.engine.handle_event(events.remove(0), now);
    }
    assert_eq!(list_executed_heights(&mut fixture), [1, 2, 3]);
    for &block_id in &block_ids[1..=3] {
        let output = Arc::new(ExecutionOutput { result: Default::default(), receipts: Default::default() });
        fixture.engine.handle_event(Event::Executed { block_id, output }, now);
    }
    assert_eq!(fixture.engine.get_status().height, Height(3));
    assert_eq!(list_executed_heights(&mut fixture), [4, 5, 6]);
}
