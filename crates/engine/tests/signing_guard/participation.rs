//! Which validators the status counts as able to form a quorum.

use std::time::Duration;

use jonquil_engine::Message;
use jonquil_types::ValidatorContact::{Reachable, Refusing, Unreachable};
use jonquil_types::testing::derive_validator_key;
use jonquil_types::{Ballot, Height, Round, Timestamp, ValidatorIndex, Vote};

use crate::node::{Disk, Node, OWN_INDEX, PEERS};
use crate::{build_prevote, finish_handshake};

fn start_voting_node() -> Node {
    let mut node = Node::start_validator(Disk::for_new_key());
    finish_handshake(&mut node, 0);
    node.sync_chain(1);
    node
}

#[test]
fn validator_that_prevotes_nil_on_committed_blocks_refuses_them() {
    let mut node = start_voting_node();
    let signed =
        build_prevote(2, 0, None).sign_as(PEERS[0], &derive_validator_key(0, PEERS[0]), node.get_chain_id());
    node.deliver_message(PEERS[0], Message::Votes(vec![signed]));
    let own_prevote = Vote { height: Height(2), round: Round(0), ballot: Ballot::Prevote(None) };
    while !node.sent_votes.contains(&own_prevote) {
        node.advance_time(Duration::from_millis(50));
        PEERS.into_iter().for_each(|peer| node.deliver_message(peer, Message::ProposerHeartbeat));
    }
    node.sync_chain(2);
    let status = node.engine.get_status();
    assert_eq!((status.last_vote_height, status.supports_blocks), (Height(2), false));
    assert_eq!(status.validator_contacts, [Refusing, Reachable, Refusing, Reachable]);
    node.sync_chain(3);
    assert_eq!(node.engine.get_status().validator_contacts, [Reachable; 4]);
}

#[test]
fn validator_that_is_catching_up_counts_itself_as_down() {
    let mut node = start_voting_node();
    let get_own_contact = |node: &Node| node.engine.get_status().validator_contacts[OWN_INDEX.to_usize()];
    assert_eq!(get_own_contact(&node), Reachable);
    let certificate = node.build_answer(100).certificate.unwrap();
    node.deliver_message(PEERS[0], Message::Certificate(certificate));
    assert!(matches!(get_own_contact(&node), Unreachable { .. }), "after a certificate");
    node.restart_process();
    finish_handshake(&mut node, 100);
    assert!(matches!(get_own_contact(&node), Unreachable { .. }), "after a restart");
}

#[test]
fn validator_with_a_clock_error_above_the_tolerance_refuses_blocks() {
    for skewed_index in [PEERS[0], OWN_INDEX] {
        for (error_ms, expected) in
            [(2500, Reachable), (-2500, Reachable), (3500, Refusing), (-3500, Refusing)]
        {
            let mut node = start_voting_node();
            // Every clock reading below must be positive.
            node.now.wall = Timestamp(3_600_000_000);
            node.restart_process();
            finish_handshake(&mut node, 1);
            let get_error_ms = |index: ValidatorIndex| if index == skewed_index { error_ms } else { 0 };
            node.advance_time(Duration::from_millis(50));
            for (peer, probed_at) in node.sent_delay_probes.clone() {
                let offset_micros: i64 = (get_error_ms(peer) - get_error_ms(OWN_INDEX)) * 1000;
                let wall_time = Timestamp(node.now.wall.0.saturating_add_signed(offset_micros));
                node.deliver_message(
                    peer,
                    Message::DelayReply { probed_at, wall_time, round_trips_ms: vec![] },
                );
            }
            node.sync_chain(2);
            let mut expected_contacts = [Reachable; 4];
            expected_contacts[skewed_index.to_usize()] = expected;
            let contacts = node.engine.get_status().validator_contacts;
            assert_eq!(contacts, expected_contacts, "validator {skewed_index} at {error_ms} ms");
        }
    }
}
