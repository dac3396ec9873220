//! Restarts of a whole quorum with damaged blocks, each of which has an intact copy on another running validator.

use std::num::NonZeroU64;
use std::time::Duration;

use jonquil_storage::SimulatedDisk;
use jonquil_types::{
    Ballot, Height, MonotonicTime, ParameterChange, SigningState, ValidatorChange, VoteKind, encode_value,
};

use super::network::{LinkEffect, LinkRule};
use super::node::Node;
use super::scheduler::NodeIndex;
use super::simulation::Simulation;
use super::violation::Checked;
use super::{Fault, RunOptions};

const SEED_COUNT: u64 = 8;
const VALIDATOR_COUNT: usize = 4;
/// Far enough above the damaged blocks that no height window spans both.
const RESTART_HEIGHT: Height = Height(40);

/// Flips a bit in each body record of `height`.
fn damage_block(simulation: &mut Simulation, index: NodeIndex, height: Height) {
    let header = simulation.checker.get_block(height).unwrap().block.get_header();
    let pattern = [&[0], &encode_value(header)[..]].concat();
    let (disk, mut damaged_count): (&SimulatedDisk, _) = (&simulation.nodes[index].disk, 0);
    for (path, _) in disk.list_file_sizes().iter().filter(|(path, _)| path.starts_with("blocks/")) {
        let flip_bit = |bytes: &mut Vec<u8>| {
            if let Some(offset) = bytes.windows(pattern.len()).position(|window| window == pattern) {
                bytes[offset + 20] ^= 1;
                damaged_count += 1;
            }
        };
        disk.edit_file(path, flip_bit).unwrap();
    }
    assert!(damaged_count > 0, "node {index} has no body of height {height}");
    simulation.nodes[index].damage.get_or_insert_default();
}

/// The rule holds until the restart.
fn drop_messages(
    simulation: &mut Simulation,
    effect: LinkEffect,
    senders: &[NodeIndex],
    receivers: &[NodeIndex],
) {
    let [senders, receivers] =
        [senders, receivers].map(|nodes| (0..VALIDATOR_COUNT).map(|index| nodes.contains(&index)).collect());
    simulation.add_rule(LinkRule {
        fault: Fault::VoteLoss,
        effect,
        senders,
        receivers,
        until: MonotonicTime(u64::MAX),
    });
}

fn get_signing_state<'a>(simulation: &'a Simulation, index: NodeIndex) -> &'a SigningState {
    &simulation.nodes[index].process.as_ref().unwrap().durable.signing_state
}

/// Whether the newest vote at the lowest undecided height is a nil precommit.
fn has_nil_vote(simulation: &Simulation, index: NodeIndex) -> bool {
    let newest =
        get_signing_state(simulation, index).iter_votes(simulation.checker.get_height() + 1).next_back();
    newest.is_some_and(|signed| signed.vote.ballot == Ballot::Precommit(None))
}

/// Whether every validator that is not excluded has stored the commit of `height`.
fn has_stored_commit(simulation: &Simulation, height: Height) -> bool {
    (0..VALIDATOR_COUNT)
        .all(|index| simulation.nodes[index].is_excluded || get_stored_height(simulation, index) >= height)
}

fn get_stored_height(simulation: &Simulation, index: NodeIndex) -> Height {
    simulation.nodes[index].process.as_ref().map_or(Height(0), |process| process.durable.commit_height)
}

/// Runs the first `running_count` validators. `prepare_restart` returns the damaged
/// heights, which go to the validators in turn. All then restart, and must commit again.
fn assert_chain_resumes(
    running_count: usize,
    configure: impl Fn(&mut Simulation),
    prepare_restart: impl Fn(&mut Simulation) -> Checked<Vec<Height>>,
) {
    for seed in 0..SEED_COUNT {
        let options =
            RunOptions { faults: Vec::new(), ..RunOptions::new(seed, VALIDATOR_COUNT..=VALIDATOR_COUNT) };
        let mut simulation = Simulation::new(&options, None);
        simulation.plan.storage.checkpoint_interval = Some(NonZeroU64::MAX);
        simulation.nodes[running_count..].iter_mut().for_each(|node| node.is_excluded = true);
        configure(&mut simulation);
        simulation.schedule_first_tasks();
        let mut run_script = || {
            simulation.run_until(|it| has_stored_commit(it, RESTART_HEIGHT))?;
            let damaged_heights = prepare_restart(&mut simulation)?;
            (0..running_count).for_each(|index| simulation.stop_process(index, true));
            simulation.network.rules.clear();
            for (index, height) in damaged_heights.into_iter().enumerate() {
                damage_block(&mut simulation, index % running_count, height);
            }
            let height = simulation.checker.get_height();
            let target_height = height + 2 * simulation.get_height_window(height);
            simulation.run_until(|it| has_stored_commit(it, target_height))
        };
        run_script().unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
    }
}

/// Returns a height that only validator 0 has committed, once its vote log has that commit.
fn commit_on_first_validator(simulation: &mut Simulation) -> Checked<Height> {
    drop_messages(simulation, LinkEffect::DropVotes(VoteKind::Precommit), &[0], &[1, 2]);
    let is_ahead = |it: &Simulation| {
        get_signing_state(it, 0).committed_height > get_stored_height(it, 1).max(get_stored_height(it, 2))
    };
    simulation.run_until(is_ahead)?;
    Ok(get_stored_height(simulation, 0))
}

#[test]
fn all_validators_resume_with_a_different_damaged_block() {
    assert_chain_resumes(4, |_| (), |_| Ok([3, 6, 9, 12].map(Height).into()));
}

#[test]
fn all_validators_resume_if_each_has_the_only_copy_of_a_block_below_a_change() {
    assert_chain_resumes(
        4,
        |_| (),
        |simulation| {
            let committee = simulation.genesis.to_committee();
            let parameters = ParameterChange { block_interval_us: Some(100_000), settings: Vec::new() };
            simulation.submit_change(ValidatorChange::from_parameters(&committee, parameters), &[0, 1, 2, 3]);
            simulation.run_until(|it| !it.is_set_changing())?;
            let height = simulation.checker.get_height();
            simulation.run_until(|it| has_stored_commit(it, height))?;
            // Only one validator has each of the heights 5, 10, 15, 20 and 25.
            Ok([[5, 5, 5, 10], [15, 10, 10, 15], [20, 20, 15, 20], [25, 25, 25, 30]]
                .concat()
                .into_iter()
                .map(Height)
                .collect())
        },
    );
}

#[test]
fn all_validators_resume_with_damage_in_the_history_of_every_checkpoint() {
    let configure = |simulation: &mut Simulation| {
        simulation.plan.storage.checkpoint_interval = NonZeroU64::new(2);
        simulation.plan.storage.segment_bytes = 1;
        simulation.plan.storage.retained_blocks = Some(0);
    };
    assert_chain_resumes(4, configure, |simulation| {
        // Retention then deletes the first blocks, so that no validator can replay from the genesis.
        simulation.epoch = simulation.epoch + Duration::from_secs(130);
        let has_pruned = |node: &Node| {
            node.process.as_ref().unwrap().workers.block_reader.get_lowest_height() > Some(Height(1))
        };
        simulation.run_until(|it| it.nodes.iter().all(has_pruned))?;
        let height = simulation.checker.get_height();
        simulation.run_until(|it| has_stored_commit(it, height))?;
        Ok([7, 8, 9, 10].map(|depth| height - depth).into())
    });
}

#[test]
fn quorum_resumes_if_the_only_holder_of_the_last_commit_has_an_older_damaged_block() {
    assert_chain_resumes(3, |_| (), |simulation| Ok(vec![commit_on_first_validator(simulation)? - 20]));
}

#[test]
fn quorum_resumes_if_the_only_commit_of_the_last_height_has_a_damaged_body() {
    let configure = |simulation: &mut Simulation| simulation.plan.storage.segment_bytes = u32::MAX.into();
    assert_chain_resumes(3, configure, |simulation| Ok(vec![commit_on_first_validator(simulation)?]));
}

#[test]
fn quorum_resumes_if_only_a_validator_with_a_damaged_block_has_the_locked_one() {
    assert_chain_resumes(
        4,
        |_| (),
        |simulation| {
            // Only validator 0 sees a quorum for a block. The nil prevote of validator 3 ends the round for the others.
            drop_messages(simulation, LinkEffect::DropVotes(VoteKind::Prevote), &[0], &[1, 2, 3]);
            drop_messages(simulation, LinkEffect::DropProposals, &[0, 1, 2], &[3]);
            let has_lock = |it: &Simulation, index| {
                get_signing_state(it, index).get_lock(it.checker.get_height() + 1).is_some()
            };
            simulation.run_until(|it| {
                has_lock(it, 0)
                    && (1..VALIDATOR_COUNT).all(|index| !has_lock(it, index))
                    && has_nil_vote(it, 1)
            })?;
            drop_messages(simulation, LinkEffect::DropProposals, &[0, 1, 2, 3], &[0, 1, 2, 3]);
            simulation.run_until(|it| has_nil_vote(it, 0))?;
            assert!(has_lock(simulation, 0) && !has_lock(simulation, 1) && !has_lock(simulation, 2));
            simulation.nodes[3].is_excluded = true;
            Ok(vec![Height(5)])
        },
    );
}
