//! Validators whose execution gives a wrong result, until an operator repairs and restarts them.

use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{Action, Engine, Event};
use jonquil_node::Protocol;
use jonquil_types::{Hash, Now};

use super::node::{Process, Replica};
use super::scripted_tests::assert_script_result;
use super::simulation::Simulation;
use super::violation::Checked;

struct WrongResultEngine(Replica);

impl Protocol for WrongResultEngine {
    fn handle_event(&mut self, mut event: Event, now: Now) {
        if let Event::Executed { output, .. } = &mut event {
            Arc::make_mut(output).result.state_root = Hash::default();
        }
        self.0.handle_event(event, now);
    }

    fn drain_actions(&mut self) -> Vec<Action> {
        // A node that halts on a certificate for the right result would end the run.
        let mut actions = self.0.drain_actions();
        actions.retain(|action| !matches!(action, Action::Halt(_)));
        actions
    }

    fn get_engine(&self) -> &Engine {
        self.0.get_engine()
    }
}

/// The first `wrong_count` nodes precommit a wrong result and are repaired.
fn repair_wrong_results(simulation: &mut Simulation, wrong_count: usize) -> Checked {
    let wrong_nodes = 0..wrong_count;
    for node in &mut simulation.nodes[wrong_nodes.clone()] {
        simulation.checker.faulty.insert(node.validator);
        let process = *node.process.take().expect("every node runs");
        let protocol = Replica::Honest(Box::new(WrongResultEngine(process.protocol)));
        node.process = Some(Box::new(Process { protocol, ..process }));
    }
    let repair_time = simulation.scheduler.now + Duration::from_secs(3);
    simulation.run_until(|it| it.scheduler.now >= repair_time)?;
    wrong_nodes.for_each(|index| simulation.stop_process(index, false));
    let height = simulation.checker.get_height() + 20;
    simulation.run_until(|it| it.checker.get_height() >= height)
}

#[test]
fn chain_continues_after_the_repair_of_one_wrong_validator() {
    assert_script_result(None, |it| repair_wrong_results(it, 1));
}

/// Known issue: a certificate for the wrong result may exist, so the locks on it stay.
#[test]
#[should_panic(expected = "timeout after")]
fn chain_continues_after_the_repair_of_two_wrong_validators() {
    assert_script_result(None, |it| repair_wrong_results(it, 2));
}
