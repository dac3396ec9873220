//! `/readyz` as the condition for stopping another validator.

use crate::network::{Network, VALIDATOR_COUNT};
use crate::support::wait_until;

#[test]
fn ends_of_a_dead_link_are_not_ready_but_the_peers_of_a_dead_validator_are() {
    let mut network = Network::create_homes();
    network.set_closed_address(0, 1);
    network.set_closed_address(1, 0);
    network.start_nodes(0..VALIDATOR_COUNT);
    let expectations = [("voting v1\n", 1.0), ("voting v0\n", 1.0), ("ok\n", 2.0), ("ok\n", 2.0)];
    for (operator, (expected_suffix, expected_margin)) in network.operators.iter().zip(expectations) {
        wait_until(&format!("{} reports {expected_suffix:?} and {expected_margin}", operator.home), || {
            operator.fetch_page("/readyz").is_some_and(|(_, body)| body.ends_with(expected_suffix))
                && operator.read_metric("failures_to_stall") == Some(expected_margin)
        });
    }
    network.operators[1].stop_node();
    for index in [0, 2, 3] {
        network.operators[index].wait_for_readiness("ok");
    }
}
