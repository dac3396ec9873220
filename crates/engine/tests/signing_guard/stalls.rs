//! When a validator that is still connected to a quorum notices a stall.

use std::time::Duration;

use jonquil_engine::{Event, LogKind, Message, Progress, compute_stall_timeout};
use jonquil_types::testing::derive_validator_key;
use jonquil_types::{
    Ballot, Block, BlockPosition, Height, NodePhase, Round, Timestamp, ValidatorIndex, Vote,
};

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

/// Returns an active validator that has just committed height 1, at the longest block interval.
fn start_at_longest_interval(disk: Disk) -> Node {
    let mut node = Node::start_validator(Disk::for_new_key());
    (node.genesis.block_interval, node.disk) = (Duration::from_secs(10), disk);
    node.restart_process();
    finish_handshake(&mut node, 0);
    node.sync_chain(1);
    node
}

/// Lets `duration` pass with heartbeats of all peers, of which `halted_peers` claim to sign no vote.
fn deliver_heartbeats(node: &mut Node, halted_peers: &[ValidatorIndex], duration: Duration) {
    for _ in 0..duration.as_millis() / 250 {
        node.advance_time(Duration::from_millis(250));
        for peer in PEERS {
            let is_halted = halted_peers.contains(&peer);
            node.deliver_message(
                peer,
                Message::Status(Progress { height: Height(2), is_halted, ..Progress::default() }),
            );
        }
    }
}

#[test]
fn halted_peers_stall_a_validator_before_a_block_is_due_until_they_vote() {
    let mut node = start_at_longest_interval(Disk::for_new_key());
    deliver_heartbeats(&mut node, &PEERS[..2], Duration::from_secs(2));
    assert_eq!(node.engine.get_phase(), NodePhase::Stalled);
    let vote = Vote { height: Height(2), round: Round(0), ballot: Ballot::Prevote(None) };
    let signed = vote.sign_as(PEERS[0], &derive_validator_key(0, PEERS[0]), node.get_chain_id());
    node.deliver_message(PEERS[0], Message::Votes(vec![signed]));
    assert_eq!(node.engine.get_phase(), NodePhase::Active);
}

#[test]
fn validator_below_its_vote_bound_counts_toward_no_quorum() {
    for (disk, expected) in [(Disk::for_new_key(), NodePhase::Active), (Disk::default(), NodePhase::Stalled)]
    {
        let mut node = start_at_longest_interval(disk);
        deliver_heartbeats(&mut node, &PEERS[..1], Duration::from_secs(2));
        assert_eq!(node.engine.get_phase(), expected);
    }
}

#[test]
fn restarted_validator_counts_the_stall_timeout_from_the_time_of_its_newest_block() {
    let mut node = start_at_longest_interval(Disk::for_new_key());
    // The restarts are about 3 s, 11 s and 13 s after the time of block 1.
    for (seconds, expected_before, expected_after) in [
        (3, NodePhase::Active, NodePhase::Active),
        (8, NodePhase::Active, NodePhase::Active),
        (2, NodePhase::Stalled, NodePhase::Stalled),
    ] {
        deliver_heartbeats(&mut node, &[], Duration::from_secs(seconds));
        assert_eq!(node.engine.get_phase(), expected_before, "before the restart after {seconds} s");
        node.restart_process();
        finish_handshake(&mut node, 1);
        assert_eq!(node.engine.get_phase(), expected_after, "at the restart after {seconds} s");
    }
}

#[test]
fn restarted_validator_with_a_fast_clock_reports_no_stall_of_a_healthy_chain() {
    for (offset_seconds, age_seconds, expected) in
        [(0, 1, NodePhase::Active), (15, 1, NodePhase::Active), (15, 13, NodePhase::Stalled)]
    {
        let (mut node, offset) =
            (start_at_longest_interval(Disk::for_new_key()), Duration::from_secs(offset_seconds));
        deliver_heartbeats(&mut node, &[], Duration::from_secs(age_seconds));
        node.now.wall = node.now.wall + offset;
        node.restart_process();
        finish_handshake(&mut node, 1);
        node.advance_time(Duration::from_millis(50));
        for (peer, probed_at) in node.sent_delay_probes.clone() {
            let wall_time = node.now.wall - offset;
            node.deliver_message(peer, Message::DelayReply { probed_at, wall_time, round_trips_ms: vec![] });
        }
        assert_eq!(
            node.engine.get_phase(),
            expected,
            "offset_seconds {offset_seconds}, age_seconds {age_seconds}"
        );
    }
}

#[test]
fn block_time_ahead_of_the_clock_hides_no_stall_from_a_restarted_validator() {
    let mut node = start_at_longest_interval(Disk::for_new_key());
    let position = BlockPosition { height: Height(1), time: Timestamp(3_600_000_000), ..Default::default() };
    node.disk.blocks[0].block = Block::new(position, Default::default(), Vec::new()).into();
    node.restart_process();
    finish_handshake(&mut node, 0);
    assert_eq!(node.engine.get_phase(), NodePhase::Stalled);
}

#[test]
fn validator_reports_a_disk_that_hangs_between_two_blocks_within_three_seconds() {
    let mut node = start_at_longest_interval(Disk::for_new_key());
    node.deliver_certificate(Vote { height: Height(2), round: Round(0), ballot: Ballot::Precommit(None) });
    while node.sent_votes.is_empty() {
        deliver_heartbeats(&mut node, &[], Duration::from_millis(250));
    }
    node.sync_chain(2);
    let stored_state = node.disk.signing_state.clone();
    for (is_hung, seconds, expected_phase) in
        [(false, 3, NodePhase::Active), (true, 3, NodePhase::Stalled), (false, 1, NodePhase::Active)]
    {
        node.is_vote_log_paused = is_hung;
        deliver_heartbeats(&mut node, &PEERS[..1], Duration::from_secs(seconds));
        assert_eq!((node.engine.get_phase(), node.last_sent_progress.is_halted), (expected_phase, is_hung));
        assert_eq!(node.disk.signing_state, stored_state);
    }
}

#[test]
fn consecutive_slow_writes_of_both_logs_are_no_hung_disk() {
    for (is_block_log_hung, expected_halted) in [(false, false), (true, true)] {
        let mut node = Node::start_validator(Disk::for_new_key());
        finish_handshake(&mut node, 0);
        (node.is_block_log_paused, node.is_vote_log_paused) = (true, true);
        node.sync_chain(1);
        node.deliver_certificate(Vote {
            height: Height(2),
            round: Round(0),
            ballot: Ballot::Precommit(None),
        });
        deliver_heartbeats(&mut node, &[], Duration::from_millis(1750));
        node.is_block_log_paused = is_block_log_hung;
        deliver_heartbeats(&mut node, &[], Duration::from_millis(1750));
        assert!(node.sent_votes.is_empty());
        assert_eq!(node.last_sent_progress.is_halted, expected_halted);
    }
}

#[test]
fn write_is_overdue_only_if_a_single_fsync_of_its_log_is() {
    for (log, expected_halted) in [(LogKind::Votes, false), (LogKind::Blocks, true)] {
        let mut node = Node::start_validator(Disk::for_new_key());
        finish_handshake(&mut node, 0);
        node.is_vote_log_paused = true;
        node.deliver_certificate(Vote {
            height: Height(1),
            round: Round(0),
            ballot: Ballot::Precommit(None),
        });
        for _ in 0..3 {
            node.handle_event(Event::FsyncFinished(log));
            deliver_heartbeats(&mut node, &[], Duration::from_millis(1750));
        }
        assert_eq!(node.last_sent_progress.is_halted, expected_halted, "with fsyncs of {log:?}");
        deliver_heartbeats(&mut node, &[], Duration::from_millis(750));
        assert!(node.last_sent_progress.is_halted);
    }
}

/// Returns the time from a commit until the nil prevote of a validator that gets no proposal.
fn measure_proposal_wait(is_disk_slow: bool) -> Duration {
    const WRITE_DURATION: Duration = Duration::from_millis(550);
    let mut node = start_at_longest_interval(Disk::for_new_key());
    while node.sent_votes.is_empty() {
        deliver_heartbeats(&mut node, &[], Duration::from_millis(250));
    }
    node.sync_chain(2);
    let mut wait_duration = Duration::ZERO;
    while node.sent_votes.iter().all(|vote| vote.height < Height(3)) {
        node.is_vote_log_paused = is_disk_slow;
        node.advance_time(WRITE_DURATION);
        node.is_vote_log_paused = false;
        for peer in PEERS {
            node.deliver_message(
                peer,
                Message::Status(Progress { height: Height(3), ..Progress::default() }),
            );
        }
        wait_duration += WRITE_DURATION;
    }
    wait_duration
}

#[test]
fn validator_with_a_slow_disk_waits_longer_for_a_proposal() {
    let [fast_ms, slow_ms] =
        [false, true].map(|is_disk_slow| measure_proposal_wait(is_disk_slow).as_millis());
    assert!((10_300..10_850).contains(&fast_ms), "{fast_ms} ms");
    assert!((11_800..13_000).contains(&slow_ms), "{slow_ms} ms");
}

#[test]
fn proposal_that_waited_for_its_write_is_fresh_only_if_more_than_f_disks_are_slow() {
    for slow_count in [1, 2] {
        let mut node = Node::start_validator(Disk::for_new_key());
        finish_handshake(&mut node, 0);
        node.is_vote_log_paused = true;
        for step in 0..24 {
            for (index, peer) in PEERS.into_iter().enumerate() {
                let write_duration_ms = if index < slow_count { 3000 } else { 0 };
                let progress = Progress { height: Height(1), write_duration_ms, ..Progress::default() };
                node.deliver_message(peer, Message::Status(progress));
            }
            node.advance_time(Duration::from_millis(250));
            node.is_vote_log_paused = step < 20;
        }
        let block_id = Some(node.sent_proposals[0].block_id).filter(|_| slow_count == 2);
        assert_eq!(node.sent_votes[0].ballot, Ballot::Prevote(block_id), "{slow_count} slow disks");
    }
}

#[test]
fn only_more_than_f_slow_disks_extend_the_stall_timeout_and_hung_ones_end_it() {
    for (slow_count, is_halted, expected) in
        [(1, false, NodePhase::Stalled), (2, false, NodePhase::Active), (2, true, NodePhase::Stalled)]
    {
        let mut node = start_at_longest_interval(Disk::for_new_key());
        let mut read_phase_after = |seconds: u32| {
            for _ in 0..4 * seconds {
                node.advance_time(Duration::from_millis(250));
                for (index, peer) in PEERS.into_iter().enumerate() {
                    let mut progress = Progress { height: Height(2), ..Progress::default() };
                    if index < slow_count {
                        (progress.write_duration_ms, progress.is_halted) = (300, is_halted);
                    }
                    node.deliver_message(peer, Message::Status(progress));
                }
            }
            node.engine.get_phase()
        };
        assert_eq!(read_phase_after(13), expected, "{slow_count} slow disks");
        assert_eq!(read_phase_after(2), NodePhase::Stalled);
    }
}

#[test]
fn one_slow_disk_extends_the_stall_timeout_if_each_available_quorum_includes_it() {
    let slow = Progress { height: Height(2), write_duration_ms: 300, ..Progress::default() };
    let fast = Progress { write_duration_ms: 0, ..slow };
    let halted = Progress { is_halted: true, ..fast };
    for (third, expected) in
        [(Some(fast), NodePhase::Stalled), (None, NodePhase::Active), (Some(halted), NodePhase::Active)]
    {
        let mut node = start_at_longest_interval(Disk::for_new_key());
        for _ in 0..4 * 13 {
            node.advance_time(Duration::from_millis(250));
            for (peer, progress) in PEERS.into_iter().zip([slow, fast].into_iter().chain(third)) {
                node.deliver_message(peer, Message::Status(progress));
            }
        }
        assert_eq!(node.engine.get_phase(), expected, "third peer: {third:?}");
    }
}

/// Known issue: the stall timeout grows by several write durations, whatever the cause of the stall.
#[test]
#[should_panic(expected = "slow disks hide the stall")]
fn stall_beside_slow_disks_is_reported_five_seconds_after_a_block_is_due() {
    let mut node = start_at_longest_interval(Disk::for_new_key());
    for _ in 0..4 * 15 {
        node.advance_time(Duration::from_millis(250));
        for peer in PEERS {
            let progress = Progress { height: Height(2), write_duration_ms: 1500, ..Progress::default() };
            node.deliver_message(peer, Message::Status(progress));
        }
    }
    assert_eq!(node.engine.get_phase(), NodePhase::Stalled, "slow disks hide the stall");
}

/// One validator is down, so the quorum needs the one that claims a slow disk. An honest one would send the same.
/// Known issue: a write may take 4 s, so the stall timeout grows by up to 32 s.
#[test]
#[should_panic(expected = "one claim hides the stall")]
fn needed_validator_delays_a_stall_report_by_at_most_16_seconds() {
    let mut node = start_at_longest_interval(Disk::for_new_key());
    for _ in 0..4 * (12 + 16 + 1) {
        node.advance_time(Duration::from_millis(250));
        for (peer, write_duration_ms) in PEERS.into_iter().zip([u16::MAX, 0]) {
            let progress = Progress { height: Height(2), write_duration_ms, ..Progress::default() };
            node.deliver_message(peer, Message::Status(progress));
        }
    }
    assert_eq!(node.engine.get_phase(), NodePhase::Stalled, "one claim hides the stall");
}

/// The same validators. The own proposal leaves 5 s after its block time.
/// Known issue: the claim also extends the tolerance for the age of a block.
#[test]
#[should_panic(expected = "an outdated block gets a prevote")]
fn needed_validator_does_not_extend_the_clock_tolerance() {
    let mut node = Node::start_validator(Disk::for_new_key());
    finish_handshake(&mut node, 0);
    node.handle_event(Event::PeerDisconnected(PEERS[2]));
    node.is_vote_log_paused = true;
    for step in 0..24 {
        for (peer, write_duration_ms) in PEERS.into_iter().zip([u16::MAX, 0]) {
            let progress = Progress { height: Height(1), write_duration_ms, ..Progress::default() };
            node.deliver_message(peer, Message::Status(progress));
        }
        node.advance_time(Duration::from_millis(250));
        node.is_vote_log_paused = step < 20;
    }
    assert_eq!(node.sent_votes[0].ballot, Ballot::Prevote(None), "an outdated block gets a prevote");
}

/// Until the next block is due, these are also the messages of a healthy chain.
/// Known issue: only a round shows that validators withhold their votes.
#[test]
#[should_panic(expected = "the validator accepts submissions after 4 s")]
fn peers_that_send_only_heartbeats_are_noticed_before_a_block_is_due() {
    let mut node = start_at_longest_interval(Disk::for_new_key());
    deliver_heartbeats(&mut node, &[], Duration::from_secs(4));
    assert_eq!(node.engine.get_phase(), NodePhase::Stalled, "the validator accepts submissions after 4 s");
}
