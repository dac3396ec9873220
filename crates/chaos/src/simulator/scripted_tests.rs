//! Fault sequences that random schedules reach too rarely for a test.
//!
//! A script injects each fault when the nodes are in the required state, and asserts that its case
//! occurred. The seed varies only the configuration, the delays and the hashes.

use std::cell::Cell;
use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use jonquil_engine::Message;
use jonquil_storage::{SimulatedDisk, VOTE_LOG_PATH};
use jonquil_types::{Ballot, BlockId, Height, MonotonicTime, SignedVote, Vote, VoteKind};

use super::network::{LinkEffect, LinkRule};
use super::node::{Damage, Node};
use super::scheduler::NodeIndex;
use super::simulation::Simulation;
use super::violation::Checked;
use super::{Fault, RunOptions, ViolationKind};

const SEEDS: Range<u64> = 0..8;
const VALIDATOR_COUNT: usize = 4;
/// The height that is committed before the first fault.
const INITIAL_HEIGHT: Height = Height(5);
/// The timeout is in virtual time.
const CONDITION_TIMEOUT: Duration = Duration::from_secs(60);

impl Simulation<'_> {
    #[track_caller]
    pub(super) fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Checked {
        let (deadline, seed) = (self.scheduler.now + CONDITION_TIMEOUT, self.options.seed);
        while !condition(self) {
            assert!(self.scheduler.now < deadline, "seed {seed}: timeout after {CONDITION_TIMEOUT:?}");
            self.run_next_task()?;
        }
        Ok(())
    }

    /// The rule holds until the healing.
    fn add_rule_to_all_links(&mut self, fault: Fault, effect: LinkEffect) {
        let (senders, receivers) = (vec![true; VALIDATOR_COUNT], vec![true; VALIDATOR_COUNT]);
        self.add_rule(LinkRule { fault, effect, senders, receivers, until: MonotonicTime(u64::MAX) });
    }

    /// Returns the newest logged vote of a running node at the lowest undecided height, if the node has sent it.
    fn get_sent_vote(&self, index: NodeIndex) -> Option<Vote> {
        let state = &self.nodes[index].process.as_ref()?.durable.signing_state;
        let signed = state.iter_votes(self.checker.get_height() + 1).next_back()?;
        self.checker.has_vote(signed).then_some(signed.vote)
    }
}

/// For each seed, runs `script` from `INITIAL_HEIGHT` and then the healing, and compares the violation.
pub(super) fn assert_script_result(
    expected: Option<ViolationKind>,
    script: impl Fn(&mut Simulation) -> Checked,
) {
    for seed in SEEDS {
        let options =
            RunOptions { faults: Vec::new(), ..RunOptions::new(seed, VALIDATOR_COUNT..=VALIDATOR_COUNT) };
        let mut simulation = Simulation::new(&options, None);
        // One segment and no checkpoint, so that a start reads every block.
        simulation.plan.storage.segment_bytes = u32::MAX.into();
        simulation.plan.storage.checkpoint_interval = Some(NonZeroU64::MAX);
        simulation.schedule_first_tasks();
        simulation.run_until(|it| it.checker.get_height() == INITIAL_HEIGHT).unwrap();
        let result = script(&mut simulation).and_then(|()| {
            simulation.heal_quorum();
            simulation.run_remaining_tasks()
        });
        let violation = simulation.into_report(result).violation;
        assert_eq!(violation.as_ref().map(|it| it.kind), expected, "seed {seed}: {violation:?}");
    }
}

/// Flips a bit in the vote log of a process that keeps running.
fn flip_vote_log_bit(simulation: &mut Simulation, index: NodeIndex) {
    assert!(simulation.try_mark_damage(index, Fault::BitFlip));
    simulation.nodes[index].disk.flip_random_bit(VOTE_LOG_PATH, simulation.options.seed).unwrap();
}

/// A node prevotes a block, all nodes lose power, and the node restarts on a disk without that prevote.
/// A bit flips, `edit_node` runs, and the node prevotes nil in the same round.
fn equivocate_after_rollback(simulation: &mut Simulation, edit_node: fn(&mut Node)) -> Checked {
    // A failed round empties the window, so that the snapshots lack no vote of a lower height.
    simulation.add_rule_to_all_links(Fault::ProposalLoss, LinkEffect::DropProposals);
    let find_nil_precommit = |simulation: &Simulation| {
        let vote = simulation.get_sent_vote(0).filter(|vote| vote.ballot == Ballot::Precommit(None));
        // The rule would already have dropped a proposal of the next round.
        let processes = simulation.nodes.iter().filter_map(|node| node.process.as_ref());
        let mut proposals = processes.flat_map(|process| &process.durable.signing_state.proposals);
        vote.filter(|_| (1..VALIDATOR_COUNT).all(|index| simulation.get_sent_vote(index) == vote))
            .filter(|vote| proposals.all(|signed| signed.proposal.round <= vote.round))
    };
    simulation.run_until(|it| find_nil_precommit(it).is_some())?;
    let Vote { height, round: failed_round, .. } = find_nil_precommit(simulation).unwrap();
    simulation.network.rules.clear();
    let old_disks: Vec<_> = simulation.nodes.iter().map(|node| node.disk.take_snapshot()).collect();
    // Without prevotes the round does not end, and no stored certificate reveals the rollback.
    simulation.add_rule_to_all_links(Fault::VoteLoss, LinkEffect::DropVotes(VoteKind::Prevote));
    let has_prevoted =
        |it: &Simulation, index| it.get_sent_vote(index).is_some_and(|it| it.round > failed_round);
    simulation.run_until(|it| (0..VALIDATOR_COUNT).all(|index| has_prevoted(it, index)))?;

    // A proposer would repeat its logged proposal, and with it the same prevote.
    let is_voter_only = |index: &NodeIndex| {
        let proposals = &simulation.get_process_mut(*index).durable.signing_state.proposals;
        proposals
            .iter()
            .all(|signed| signed.proposal.height != height || signed.proposal.round <= failed_round)
    };
    let index = (0..VALIDATOR_COUNT).find(is_voter_only).unwrap();
    let lost_vote = simulation.get_sent_vote(index).unwrap();
    assert!(matches!(lost_vote.ballot, Ballot::Prevote(Some(_))), "{lost_vote:?}");
    (0..VALIDATOR_COUNT).for_each(|index| simulation.stop_process(index, true));
    simulation.roll_back_disk(index, old_disks[index].clone(), Fault::OldDisk);
    // The votes of two peers return the node to the round of its lost prevote. Three would commit without it.
    simulation.nodes[(index + 1) % VALIDATOR_COUNT].is_excluded = true;
    simulation.network.rules.clear();
    simulation.add_rule_to_all_links(Fault::ProposalLoss, LinkEffect::DropProposals);
    simulation.run_until(|it| it.nodes[index].process.is_some())?;

    flip_vote_log_bit(simulation, index);
    edit_node(&mut simulation.nodes[index]);
    assert!(simulation.checker.faulty.is_empty());
    let conflicting_vote = Vote { ballot: Ballot::Prevote(None), ..lost_vote };
    simulation.run_until(|it| it.get_sent_vote(index) == Some(conflicting_vote))?;
    assert_eq!(simulation.checker.faulty, [simulation.nodes[index].validator].into());
    Ok(())
}

/// Returns a precommit for a block above `INITIAL_HEIGHT` that waits for the vote log, if its body is durable.
fn find_queued_precommit(node: &Node) -> Option<SignedVote> {
    let process = node.process.as_ref()?;
    process.vote_log_queue.last()?.1.votes.iter().copied().find(|signed| {
        let Ballot::Precommit(Some(decision)) = signed.vote.ballot else { return false };
        signed.vote.height > INITIAL_HEIGHT
            && process.durable.bodies.contains(&decision.block_id)
            && !process.durable.signing_state.votes.contains(signed)
    })
}

/// A node fsyncs a body and its precommit, and crashes before the send. Damage truncates its block
/// log, `edit_node` runs, and the next process sends the precommit without the body.
fn send_precommit_after_truncation(simulation: &mut Simulation, edit_node: fn(&mut Node)) -> Checked {
    let find_signer = |simulation: &Simulation| {
        let mut nodes = simulation.nodes.iter().enumerate();
        nodes.find_map(|(index, node)| Some((index, find_queued_precommit(node)?)))
    };
    simulation.run_until(|it| find_signer(it).is_some())?;
    let (index, precommit) = find_signer(simulation).unwrap();
    // The engine does not receive the event of this fsync.
    simulation.get_process_mut(index).write_vote_log().unwrap();
    simulation.stop_process(index, true);
    assert!(!simulation.checker.has_vote(&precommit));
    // The height stays undecided, and no peer supplies the body again.
    simulation.add_rule_to_all_links(Fault::VoteLoss, LinkEffect::DropVotes(VoteKind::Precommit));
    simulation.add_rule_to_all_links(Fault::ProposalLoss, LinkEffect::DropProposals);

    assert!(simulation.try_mark_damage(index, Fault::BitFlip));
    let node = &mut simulation.nodes[index];
    let mut files = node.disk.list_file_sizes().into_iter();
    let (path, size) = files.find(|(path, _)| path.starts_with("blocks/")).unwrap();
    node.disk.edit_file(&path, |bytes| bytes.truncate(size / 4)).unwrap();
    edit_node(node);
    simulation.run_until(|it| it.nodes[index].process.is_some())?;
    let start_height = simulation.get_process_mut(index).durable.commit_height;
    assert!(start_height < INITIAL_HEIGHT, "the block log still reaches height {start_height}");

    simulation.run_until(|it| it.checker.has_vote(&precommit))?;
    let durable = &simulation.get_process_mut(index).durable;
    assert!(durable.commit_height < precommit.vote.height);
    assert!(!durable.bodies.contains(&precommit.vote.ballot.get_block_id().unwrap()));
    Ok(())
}

/// Nodes 0 to 2 commit while node 3 is down. Then node 2 stays down, and node 3 returns together with nodes 0
/// and 1, whose disks `restore_disk` builds from the current disk and an older snapshot.
fn restore_two_disks(
    simulation: &mut Simulation,
    restore_disk: fn(&SimulatedDisk, SimulatedDisk) -> SimulatedDisk,
) -> Checked {
    simulation.nodes[3].is_excluded = true;
    simulation.stop_process(3, false);
    simulation.run_until(|it| it.checker.get_height() >= INITIAL_HEIGHT + 4)?;
    let snapshots = [0, 1].map(|index| simulation.nodes[index].disk.take_snapshot());
    simulation.run_until(|it| it.checker.get_height() >= INITIAL_HEIGHT + 12)?;
    (simulation.nodes[2].is_excluded, simulation.nodes[3].is_excluded) = (true, false);
    (0..VALIDATOR_COUNT).for_each(|index| simulation.stop_process(index, false));
    for (node, snapshot) in simulation.nodes.iter_mut().zip(snapshots) {
        (node.disk, node.damage) = (restore_disk(&node.disk, snapshot), Some(Damage::default()));
    }
    let end_time = simulation.scheduler.now + Duration::from_secs(30);
    simulation.run_until(|it| it.scheduler.now >= end_time)?;
    assert!((0..2).all(|index| simulation.get_process_mut(index).durable.signing_state.is_rolled_back));
    Ok(())
}

#[test]
fn two_disks_restored_from_file_copies_stall() {
    assert_script_result(None, |it| restore_two_disks(it, |_, snapshot| snapshot.copy_files()));
}

#[test]
fn two_disks_restored_in_place_stall() {
    assert_script_result(None, |it| {
        restore_two_disks(it, |disk, snapshot| {
            disk.overwrite_files(&snapshot);
            disk.clone()
        })
    });
}

/// No node can detect this rollback, so it counts toward `f`.
#[test]
fn two_disks_restored_from_volume_snapshots_fork() {
    assert_script_result(Some(ViolationKind::Fork), |it| restore_two_disks(it, |_, snapshot| snapshot));
}

#[test]
fn bit_flip_keeps_the_record_of_a_hidden_rollback() {
    assert_script_result(None, |it| equivocate_after_rollback(it, |_| {}));
}

#[test]
fn hidden_rollback_may_end_in_a_quarantine() {
    let quarantined_count = Cell::new(0);
    assert_script_result(None, |simulation| {
        equivocate_after_rollback(simulation, |_| {})?;
        let signer = *simulation.checker.faulty.first().unwrap();
        let nil_vote = simulation.get_sent_vote(signer.to_usize()).unwrap();
        let votes = [nil_vote, Vote { ballot: Ballot::Prevote(Some(BlockId([1; 32]))), ..nil_vote }];
        let (key, epoch_id) =
            (simulation.nodes[signer.to_usize()].key.clone(), simulation.genesis.to_committee().epoch_id);
        let evidence = Message::Votes(votes.map(|vote| vote.sign_as(signer, &key, epoch_id)).to_vec());
        let peers = Vec::from_iter(simulation.genesis.validators.iter_indexes().filter(|it| *it != signer));
        simulation.send_message(signer.to_usize(), &peers, &evidence)?;
        if !simulation.plan.engine.consensus.quarantine_duration.is_zero() {
            simulation.run_until(|it| it.is_quarantined_for_fault(&it.nodes[signer.to_usize()]))?;
            quarantined_count.update(|count| count + 1);
        }
        Ok(())
    });
    assert_ne!(quarantined_count.get(), 0);
}

#[test]
fn equivocation_is_reported_without_the_record_of_a_rollback() {
    assert_script_result(Some(ViolationKind::Equivocation), |it| {
        equivocate_after_rollback(it, |node| node.damage = Some(Damage::default()))
    });
}

#[test]
fn bit_flip_counts_as_damage_until_the_next_start() {
    assert_script_result(None, |simulation| {
        flip_vote_log_bit(simulation, 0);
        simulation
            .run_until(|it| it.get_sent_vote(0).is_some_and(|vote| vote.height > INITIAL_HEIGHT + 3))?;
        assert!(simulation.nodes[0].damage.is_some());
        simulation.stop_process(0, true);
        simulation.run_until(|it| it.nodes[0].damage.is_none() || !it.checker.faulty.is_empty())
    });
}

#[test]
fn logged_precommit_may_leave_after_damage_to_the_block_log() {
    assert_script_result(None, |it| send_precommit_after_truncation(it, |_| {}));
}

#[test]
fn logged_precommit_is_reported_if_no_process_fsynced_its_body() {
    assert_script_result(Some(ViolationKind::NotDurable), |it| {
        send_precommit_after_truncation(it, |node| node.synced_bodies.clear())
    });
}
