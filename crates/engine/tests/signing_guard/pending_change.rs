//! When a proposer includes a validator set change.

use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{Event, Message, Refusal};
use jonquil_types::metrics::RemovalMetrics;
use jonquil_types::testing::{approve_change, build_added_validator, derive_validator_key, sign_transaction};
use jonquil_types::{BlockId, SignedChange, ValidatorChange, ValidatorIndex};

use crate::node::{Disk, Node, OWN_INDEX};
use crate::{build_prevote, finish_handshake};

/// The change replaces validator 0, so the next quorum needs validators 1 and 3, or the added one.
/// It also waits 500 ms for the last gossip of validator 0. A change that only adds a validator does not.
#[test]
fn change_waits_up_to_ten_seconds_for_the_remaining_validators_to_vote() {
    for (is_replacement, voters, delay_ms, expected) in [
        (false, &[0, 1, 3][..], 0, true),
        (true, &[1, 3], 0, false),
        (true, &[1, 3], 500, true),
        (true, &[0, 1], 9_000, false),
        (true, &[0, 1], 10_000, true),
    ] {
        let mut node = Node::start_validator(Disk::for_new_key());
        let committee = node.genesis.to_committee();
        let removed = Vec::from_iter(is_replacement.then_some(committee.validators.as_slice()[0].public_key));
        let change =
            ValidatorChange::new(&committee, removed, vec![build_added_validator(0, 4, "host:1".into())]);
        let signed = Arc::new(approve_change(0, &committee, change));
        node.handle_event(Event::SubmitChange(signed.clone()));
        node.advance_time(Duration::from_millis(delay_ms));
        // A client repeats its submission.
        node.handle_event(Event::SubmitChange(signed));
        for voter in voters.iter().copied().map(ValidatorIndex) {
            let vote = build_prevote(3, 0, Some(BlockId::default()));
            let signed = vote.sign_as(voter, &derive_validator_key(0, voter), node.get_chain_id());
            node.deliver_message(voter, Message::Votes(vec![signed]));
        }
        finish_handshake(&mut node, 0);
        node.advance_time(Duration::from_millis(200));
        let block = node.engine.find_block(node.sent_proposals[0].block_id).unwrap();
        assert_eq!(block.get_metadata().validator_change.is_some(), expected, "{voters:?}, {delay_ms} ms");
    }
}

#[test]
fn validator_refuses_submissions_once_a_pending_change_removes_it() {
    for (removed_index, expected) in [(ValidatorIndex(0), vec![]), (OWN_INDEX, vec![Refusal::NodeBehind])] {
        let mut node = Node::start_validator(Disk::for_new_key());
        finish_handshake(&mut node, 0);
        node.sync_chain(1);
        let committee = node.genesis.to_committee();
        let removed = vec![derive_validator_key(0, removed_index).get_public_key()];
        let change =
            ValidatorChange::new(&committee, removed, vec![build_added_validator(0, 4, "host:1".into())]);
        let signed = Arc::new(approve_change(0, &committee, change));
        node.handle_event(Event::SubmitChange(signed.clone()));
        let transactions = vec![sign_transaction(node.get_chain_id(), 0, 0, node.now.wall, b"payment")];
        node.handle_event(Event::Submit { token: 0, submitter: Default::default(), transactions });
        assert_eq!(node.refusals, expected, "{removed_index:?} is removed");
        let read_gauge = |node: &Node| {
            RemovalMetrics::from_counters(&node.engine.get_status().counters).unwrap().removal_pending
        };
        assert_eq!(read_gauge(&node), u64::from(removed_index == OWN_INDEX));
        node.advance_time(Duration::from_secs(12));
        node.handle_event(Event::SubmitChange(signed));
        assert_eq!(
            read_gauge(&node),
            0,
            "the refusal must end 12 s after the first submission of the change"
        );
    }
}

/// Returns an authorized change that adds a validator, and removes `removed_index`.
fn build_change(node: &Node, removed_index: Option<ValidatorIndex>) -> Arc<SignedChange> {
    let committee = node.genesis.to_committee();
    let removed = Vec::from_iter(removed_index.map(|index| derive_validator_key(0, index).get_public_key()));
    let change =
        ValidatorChange::new(&committee, removed, vec![build_added_validator(0, 4, "host:1".into())]);
    Arc::new(approve_change(0, &committee, change))
}

#[test]
fn removal_after_a_competing_change_waits_for_the_last_gossip() {
    for (delay_ms, expected) in [(0, false), (500, true)] {
        let mut node = Node::start_validator(Disk::for_new_key());
        node.handle_event(Event::SubmitChange(build_change(&node, None)));
        node.advance_time(Duration::from_secs(10));
        node.handle_event(Event::SubmitChange(build_change(&node, Some(ValidatorIndex(0)))));
        node.advance_time(Duration::from_millis(delay_ms));
        // Alternating submissions do not extend the delay.
        node.handle_event(Event::SubmitChange(build_change(&node, None)));
        node.handle_event(Event::SubmitChange(build_change(&node, Some(ValidatorIndex(0)))));
        finish_handshake(&mut node, 0);
        node.advance_time(Duration::from_millis(200));
        let block = node.engine.find_block(node.sent_proposals[0].block_id).unwrap();
        assert_eq!(block.get_metadata().validator_change.is_some(), expected, "after {delay_ms} ms");
    }
}

#[test]
fn competing_change_neither_prevents_nor_ends_nor_extends_the_refusal() {
    let mut node = Node::start_validator(Disk::for_new_key());
    finish_handshake(&mut node, 0);
    node.sync_chain(1);
    for (delay_seconds, removed_index, expected) in [
        (0, None, false),
        (12, Some(OWN_INDEX), true),
        // Another proposer may still hold the removal.
        (1, None, true),
        (11, Some(OWN_INDEX), false),
    ] {
        node.advance_time(Duration::from_secs(delay_seconds));
        node.handle_event(Event::SubmitChange(build_change(&node, removed_index)));
        let metrics = RemovalMetrics::from_counters(&node.engine.get_status().counters).unwrap();
        assert_eq!(metrics.removal_pending > 0, expected, "{removed_index:?} after {delay_seconds} s");
    }
}
