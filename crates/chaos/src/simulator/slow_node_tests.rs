//! Correct validators whose execution is slower than that of the others.

use std::time::Duration;

use jonquil_engine::{EngineConfig, Event, Message};
use jonquil_types::{Block, Height, MonotonicTime, ValidatorIndex};

use super::RunOptions;
use super::node::Slowdown;
use super::scheduler::{Input, NodeIndex, Worker};
use super::simulation::Simulation;
use super::violation::Checked;

const SLOW_NODE: NodeIndex = 0;
const SLOW_VALIDATOR: ValidatorIndex = ValidatorIndex(0);
const BLOCK_INTERVAL: Duration = Duration::from_millis(100);
const SEED_COUNT: usize = 4;

impl Simulation<'_> {
    fn get_committed_block(&self, height: Height) -> &Block {
        &self.checker.get_block(height).unwrap().block
    }

    /// Commits `block_count` blocks, and returns how many of them `SLOW_VALIDATOR` has proposed.
    fn count_slow_proposals(&mut self, block_count: u64) -> Checked<usize> {
        let start_height = self.checker.get_height();
        self.run_until(|it| it.checker.get_height() >= start_height + block_count)?;
        let blocks = (1..=block_count).map(|offset| self.get_committed_block(start_height + offset));
        Ok(blocks.filter(|block| block.get_header().proposer == SLOW_VALIDATOR).count())
    }

    fn get_last_proposal_height(&self) -> Option<Height> {
        let state = &self.nodes[SLOW_NODE].process.as_ref()?.durable.signing_state;
        state.proposals.iter().map(|signed| signed.proposal.height).max()
    }
}

/// Runs `script` with the default configuration on the first seeds that draw `BLOCK_INTERVAL`. No round may fail.
fn run_script(validator_count: usize, script: impl Fn(&mut Simulation) -> Checked) {
    let build_options =
        |seed| RunOptions { faults: Vec::new(), ..RunOptions::new(seed, validator_count..=validator_count) };
    let has_interval =
        |options: &RunOptions| Simulation::new(options, None).plan.block_interval == BLOCK_INTERVAL;
    let get_round = |it: &Simulation| it.get_committed_block(it.checker.get_height()).get_header().round;
    for options in (0..).map(build_options).filter(has_interval).take(SEED_COUNT) {
        let mut simulation = Simulation::new(&options, None);
        simulation.plan.engine = EngineConfig::default();
        simulation.schedule_first_tasks();
        simulation.run_until(|it| it.checker.get_height() >= Height(40)).unwrap();
        let round = get_round(&simulation);
        script(&mut simulation).unwrap();
        assert_eq!(get_round(&simulation), round, "seed {}", options.seed);
    }
}

#[test]
fn validator_that_reports_itself_slow_loses_its_turns_and_regains_them() {
    run_script(7, |simulation| {
        assert!(simulation.count_slow_proposals(28)? >= 3);
        simulation.nodes[SLOW_NODE].slow_execution =
            Slowdown { until: MonotonicTime(u64::MAX), max_delay: Duration::from_millis(50) };
        simulation.count_slow_proposals(80)?;
        assert_eq!(simulation.count_slow_proposals(28)?, 0);
        let reputation =
            &simulation.get_committed_block(simulation.checker.get_height()).get_metadata().reputation;
        let accused = reputation.iter().filter(|entry| entry.complaint_count > 0);
        assert_eq!(Vec::from_iter(accused.map(|entry| entry.validator)), [SLOW_VALIDATOR]);

        simulation.nodes[SLOW_NODE].slow_execution = Slowdown::default();
        simulation.count_slow_proposals(80)?;
        assert!(simulation.count_slow_proposals(28)? >= 3);
        Ok(())
    });
}

#[test]
fn node_whose_execution_lags_behind_decided_blocks_still_proposes() {
    run_script(4, |simulation| {
        let previous_height = simulation.get_last_proposal_height();
        simulation.run_until(|it| it.get_last_proposal_height() > previous_height)?;
        let height = simulation.get_last_proposal_height().unwrap();
        simulation.get_process_mut(SLOW_NODE).backlog = Some(Vec::new());
        let has_committed = |it: &Simulation, node: NodeIndex| {
            it.nodes[node].process.as_ref().unwrap().protocol.get_engine().get_status().height > height
        };
        simulation.run_until(|it| (1..4).all(|node| has_committed(it, node)))?;

        // The node executes nothing more, and receives the precommits for the next block before its content.
        let process = simulation.get_process_mut(SLOW_NODE);
        process.busy_workers[Worker::Execution as usize] = true;
        let backlog = process.backlog.as_mut().unwrap();
        backlog.retain(|input| !matches!(input, Input::Work(Worker::Execution)));
        backlog.sort_by_key(is_propagation_frame);
        simulation.resume_process(SLOW_NODE)?;

        // Each of four validators has every fourth turn.
        simulation.run_until(|it| it.checker.get_height() >= height + 4)?;
        assert_eq!(simulation.get_committed_block(height + 4).get_header().proposer, SLOW_VALIDATOR);
        assert!(!has_committed(simulation, SLOW_NODE));
        Ok(())
    });
}

fn is_propagation_frame(input: &Input) -> bool {
    let Input::Frame { event, .. } = input else { return false };
    matches!(&**event, Event::Message { message, .. } if matches!(message.as_message(), Message::Propagation(_)))
}
