//! Validator set changes and the follower feed, as their receivers decode and verify them.

use std::sync::LazyLock;

use jonquil_engine::{Event, Message, SyncRequest, SyncResponse, Verifier};
use jonquil_follower::wire::{FEED_VERSION, Hello, Reply, Request};
use jonquil_rpc::{Admission, Inserted, Refusal};
use jonquil_types::testing::{build_added_validator, certify_empty_block};
use jonquil_types::*;

use crate::edit::decode_canonical;
use crate::fixture::{GENESIS, RECORDING, TRANSACTIONS};

/// Two key rotations, and their blocks.
static ROTATIONS: LazyLock<(ValidatorHistory, Vec<CertifiedBlock>)> = LazyLock::new(|| {
    let mut history = ValidatorHistory::from_genesis(&GENESIS);
    let blocks = [4, 5].map(|index| {
        let committee = history.get_latest();
        let removed = vec![committee.validators.as_slice()[0].public_key];
        let added = vec![build_added_validator(0, index, "localhost:1".into())];
        let change = ValidatorChange::new(committee, removed, added);
        let certified = certify_empty_block(0, committee, Height(index.into()), Some(change));
        history.add_block(&certified).unwrap();
        certified
    });
    (history, blocks.into())
});

/// A message may advance the verifier only along the real history, and approve only a real change.
pub fn run_change_message(input: &[u8]) -> bool {
    let Some(message) = decode_canonical::<Message>(input) else { return false };
    let (verifier, expected) = (Verifier::new(GENESIS.to_committee()), &ROTATIONS.0);
    let events = verifier.verify_messages(vec![(ValidatorIndex(1), message)]);
    assert!(expected.get_committees().starts_with(verifier.get_history().get_committees()));
    let [Event::Message { message, .. }] = events.as_slice() else { return false };
    match message.as_message() {
        Message::ValidatorChange(signed) => assert_eq!(signed.change, expected.get_proofs()[0].change),
        Message::SyncResponse(SyncResponse::ChangeProofs(proofs)) => {
            assert!(proofs.iter().eq(expected.get_proofs()[..proofs.len()].iter().map(|proof| &**proof)));
        }
        _ => {}
    }
    true
}

pub fn build_change_seeds() -> Vec<Vec<u8>> {
    let (history, blocks) = &*ROTATIONS;
    let messages = [
        Message::ValidatorChange(blocks[0].block.get_metadata().validator_change.clone().unwrap()),
        Message::SyncResponse(SyncResponse::Block(blocks[0].clone())),
        Message::SyncResponse(SyncResponse::ChangeProofs(history.list_proofs(Epoch(0)))),
    ];
    messages.iter().map(encode_value).collect()
}

/// Decodes the input as a frame of each direction. A follower executes a body before it can verify it.
pub fn run_feed_frame(input: &[u8]) -> bool {
    let reply = decode_canonical::<Reply>(input);
    if let Some(Reply::Body(block)) = &reply
        && let Some(parent) = RECORDING.heights.get(&(block.get_height() - 1))
        && block.get_header().parent_id == parent.contents.0.get_id()
    {
        jonquil_state::execute_block::<jonquil_exchange::Exchange>(&parent.state, block).unwrap();
    }
    reply.is_some()
        | decode_canonical::<Request>(input).is_some()
        | decode_canonical::<Hello>(input).is_some()
}

pub fn build_feed_seeds() -> Vec<Vec<u8>> {
    let (height, recorded) = RECORDING.get_last_height();
    let requests = [
        Request::PushBodies(true),
        Request::Sync(SyncRequest::ChangeProofs(Epoch(1))),
        Request::Submit(
            TRANSACTIONS.iter().cloned().map(|transaction| (transaction, Default::default())).collect(),
        ),
    ];
    let replies = [
        Reply::Heartbeat(NodePhase::Active),
        Reply::Body(recorded.contents.0.clone()),
        Reply::Commit(recorded.certified.certificate.clone()),
        Reply::Sync(SyncResponse::ChangeProofs(ROTATIONS.0.list_proofs(Epoch(0)))),
        Reply::Admission(Admission { height, results: vec![Ok(Inserted::New), Err(Refusal::Overloaded)] }),
    ];
    let hello = encode_value(&Hello { version: FEED_VERSION, chain_id: GENESIS.compute_chain_id() });
    requests.iter().map(encode_value).chain(replies.iter().map(encode_value)).chain([hello]).collect()
}
