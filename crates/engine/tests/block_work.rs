//! The signature checks and executions that one proposer can cause.

#[expect(dead_code, reason = "these tests read all actions, not only the sent messages")]
mod fixture;

use jonquil_engine::{Action, Event, ExecutionJob, Message, TransactionSource, Verifier};
use jonquil_propagation::{
    Announcement, EncodedFragment, ErasureCode, PropagationConfig, PropagationMessage, ShardSet,
};
use jonquil_types::limits::FRAGMENT_TRANSACTIONS;
use jonquil_types::testing::{derive_validator_key, sign_transaction};
use jonquil_types::*;

use self::fixture::Fixture;

const LARGE_TRANSACTION_COUNT: u64 = 8192;

fn get_proposer(fixture: &Fixture, height: Height) -> ValidatorIndex {
    fixture.engine.get_schedule(height).unwrap().get_proposer(Round(0))
}

fn build_block(
    fixture: &Fixture,
    height: u64,
    parent_id: BlockId,
    time: u64,
    transaction_count: u64,
) -> Block {
    let (height, time, chain_id) = (Height(height), Timestamp(time), fixture.committee.chain_id);
    let position =
        BlockPosition { height, parent_id, time, proposer: get_proposer(fixture, height), round: Round(0) };
    let transactions =
        (0..transaction_count).map(|nonce| sign_transaction(chain_id, height.0, nonce, time, b""));
    // Version 1 has no reputation records to compute.
    let metadata = BlockMetadata { rules_version: RulesVersion::V1, ..Default::default() };
    Block::new(position, metadata, transactions.collect())
}

/// Returns the `Shards` and the `Fragments` message of a proposal of `block`.
fn encode_proposal(fixture: &Fixture, block: &Block) -> [Message; 2] {
    let Header { height, round, parent_id, proposer, .. } = *block.get_header();
    let code = ErasureCode::new(&Topology::new(&fixture.committee.validators));
    let payload = encode_value(&Announcement::new(block, &PropagationConfig::default(), u32::BITS, [0; 16]));
    let shards = ShardSet::new(code.encode_payload(&payload));
    let (block_id, announcement) = (block.get_id(), shards.build_commitment(&payload));
    let proposal = Proposal { height, round, parent_id, block_id, valid_round: None, announcement }.sign_as(
        proposer,
        &derive_validator_key(0, proposer),
        fixture.committee.epoch_id,
    );
    let bundle = shards.build_bundle(&code.assign_shards(1).next().unwrap()).unwrap();
    let runs = (0..).zip(block.get_transactions().chunks(FRAGMENT_TRANSACTIONS));
    let fragments = runs.map(|(index, run)| EncodedFragment { index, bytes: encode_value(run) }).collect();
    [PropagationMessage::Shards { proposal, bundle }, PropagationMessage::Fragments { proposal, fragments }]
        .map(Message::Propagation)
}

fn deliver_messages(fixture: &mut Fixture, block: &Block, messages: &[Message]) -> Vec<Action> {
    let messages = messages.iter().map(|message| (block.get_header().proposer, message.clone())).collect();
    let events = Verifier::new(fixture.committee.clone()).verify_messages(messages);
    for event in events.into_iter().chain([Event::Timeout, Event::Timeout]) {
        fixture.engine.handle_event(event, Now::default());
    }
    fixture.engine.drain_actions()
}

fn deliver_proposal(fixture: &mut Fixture, block: &Block) -> Vec<Action> {
    deliver_messages(fixture, block, &encode_proposal(fixture, block))
}

fn list_verification_jobs(actions: Vec<Action>) -> Vec<(BlockId, Vec<Transaction>)> {
    let get_job = |action| match action {
        Action::VerifyTransactions { source: TransactionSource::Repair { block_id }, transactions } => {
            Some((block_id, transactions))
        }
        _ => None,
    };
    actions.into_iter().filter_map(get_job).collect()
}

fn list_executed_ids(actions: Vec<Action>) -> Vec<BlockId> {
    let get_id = |action| match action {
        Action::Execute(ExecutionJob::Execute(block)) => Some(block.get_id()),
        _ => None,
    };
    actions.into_iter().filter_map(get_id).collect()
}

/// Returns the jobs that start after the verdicts.
fn finish_job(
    fixture: &mut Fixture,
    (block_id, transactions): (BlockId, Vec<Transaction>),
    is_forged: bool,
) -> Vec<(BlockId, Vec<Transaction>)> {
    let chain_id = if is_forged { ChainId::default() } else { fixture.committee.chain_id };
    let (source, results) =
        (TransactionSource::Repair { block_id }, verify_transactions(chain_id, transactions));
    fixture.engine.handle_event(Event::TransactionsVerified { source, results }, Now::default());
    list_verification_jobs(fixture.engine.drain_actions())
}

#[test]
fn signatures_are_verified_only_once_the_parent_is_proposed() {
    let mut fixture = Fixture::new(4);
    let parent = build_block(&fixture, 1, fixture.committee.chain_id.to_genesis_block_id(), 1, 0);
    let [orphan, child] =
        [BlockId([1; 32]), parent.get_id()].map(|parent_id| build_block(&fixture, 2, parent_id, 2, 64));
    for block in [&orphan, &child] {
        assert_eq!(list_verification_jobs(deliver_proposal(&mut fixture, block)).len(), 0);
    }
    let jobs = list_verification_jobs(deliver_proposal(&mut fixture, &parent));
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| job.0)), [child.get_id()]);
}

#[test]
fn next_height_overtakes_a_large_child_and_a_forged_signature_cancels_the_remainder() {
    let mut fixture = Fixture::new(4);
    let parent = build_block(&fixture, 1, fixture.committee.chain_id.to_genesis_block_id(), 1, 1);
    let child = build_block(&fixture, 2, parent.get_id(), 2, LARGE_TRANSACTION_COUNT);
    let [shards, fragments] = encode_proposal(&fixture, &parent);
    deliver_messages(&mut fixture, &parent, &[shards]);
    let mut child_jobs = list_verification_jobs(deliver_proposal(&mut fixture, &child));
    assert_eq!(Vec::from_iter(child_jobs.iter().map(|job| job.1.len())), [1024, 1024]);
    deliver_messages(&mut fixture, &parent, &[fragments]);

    let mut jobs = finish_job(&mut fixture, child_jobs.remove(0), false);
    assert_eq!(Vec::from_iter(jobs.iter().map(|job| job.0)), [parent.get_id(), child.get_id()]);
    assert_eq!(finish_job(&mut fixture, child_jobs.remove(0), true).len(), 0);
    assert_eq!(finish_job(&mut fixture, jobs.remove(1), true).len(), 0);
}

#[test]
fn proposer_gets_one_execution_per_parent_without_a_prevote_quorum() {
    let mut fixture = Fixture::new(4);
    fixture.engine.disable_quarantine();
    let genesis_id = fixture.committee.chain_id.to_genesis_block_id();
    let blocks = [1, 2, 3].map(|time| build_block(&fixture, 1, genesis_id, time, 0));
    let actions = blocks.iter().flat_map(|block| deliver_proposal(&mut fixture, block)).collect();
    assert_eq!(list_executed_ids(actions), [blocks[0].get_id()]);

    let vote = Vote { height: Height(1), round: Round(0), ballot: Ballot::Prevote(Some(blocks[2].get_id())) };
    let quorum = Message::Certificate(fixture.sign_certificate(vote));
    assert_eq!(
        list_executed_ids(deliver_messages(&mut fixture, &blocks[2], &[quorum])),
        [blocks[2].get_id()]
    );
}
