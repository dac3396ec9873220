//! When a validator that is still connected to a quorum notices a stall.

use std::time::Duration;

use jonquil_engine::{Message, Progress, compute_stall_timeout};
use jonquil_types::{Height, NodePhase};

use crate::finish_handshake;
use crate::node::{Disk, Node, PEERS};

#[test]
fn no_block_is_overdue_by_more_than_two_seconds() {
    for (interval_ms, expected_ms) in [(80, 2000), (600, 2400), (1000, 3000), (10_000, 12_000)] {
        assert_eq!(compute_stall_timeout(Duration::from_millis(interval_ms)).as_millis(), expected_ms);
    }
}

#[test]
fn halted_peers_count_toward_no_quorum_once_a_block_is_due() {
    for (halted_count, expected) in [(1, NodePhase::Active), (2, NodePhase::Stalled)] {
        let mut node = Node::start_validator(Disk::for_new_key());
        finish_handshake(&mut node, 0);
        node.sync_chain(1);
        for (index, peer) in PEERS.into_iter().enumerate() {
            let progress =
                Progress { height: Height(2), is_halted: index < halted_count, ..Progress::default() };
            node.deliver_message(peer, Message::Status(progress));
        }
        assert_eq!(node.engine.get_phase(), NodePhase::Active);
        node.advance_time(Duration::from_millis(150));
        assert_eq!(node.engine.get_phase(), expected);
    }
}
