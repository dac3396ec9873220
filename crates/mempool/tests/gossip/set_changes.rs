//! Peers in different epochs give one validator different indexes.

use std::sync::Arc;
use std::time::Duration;

use jonquil_mempool::{Batch, BatchNumber, Gossip, GossipAction, GossipConfig, GossipMessage};
use jonquil_types::testing::build_genesis;
use jonquil_types::{Epoch, Hash, MonotonicTime, Now, Timestamp, Topology, ValidatorIndex};

const NOW: Now = Now { monotonic: MonotonicTime(0), wall: Timestamp(0) };
/// Groups of two, and `f` is 2.
const VALIDATOR_COUNT: usize = 8;
const REACHABLE: [bool; VALIDATOR_COUNT] = [true; VALIDATOR_COUNT];
const RELAY: ValidatorIndex = ValidatorIndex(1);

fn build_node(validator_epoch: Epoch, own_index: ValidatorIndex) -> Gossip {
    let validators =
        build_genesis(0, VALIDATOR_COUNT, Duration::from_millis(200), Hash::default()).validators;
    Gossip::new(
        GossipConfig::default(),
        validator_epoch,
        Arc::new(Topology::new(&validators)),
        own_index,
        0,
        NOW,
    )
}

fn build_batch(validator_epoch: Epoch, origin: ValidatorIndex, previous_digest: u64) -> Arc<Batch> {
    let number = BatchNumber { epoch: 0, sequence: 0 };
    Arc::new(Batch { validator_epoch, origin, number, previous_digest, transactions: Vec::new() })
}

/// An honest relay in `relay_epoch` passes on what `f + 1` indexes publish with `claimed_epoch`. The holders
/// of those indexes in epoch 1 then send other copies. Returns whether a receiver in epoch 1 reports the relay.
fn is_relay_reported(relay_epoch: Epoch, claimed_epoch: Epoch) -> bool {
    let (mut relay, mut receiver) = (build_node(relay_epoch, RELAY), build_node(Epoch(1), ValidatorIndex(0)));
    let (origins, mut relay_actions, mut actions) = ([2, 3, 4].map(ValidatorIndex), Vec::new(), Vec::new());
    for origin in origins {
        let message = GossipMessage::Publish(build_batch(claimed_epoch, origin, 1));
        relay.handle_message(origin, message, NOW, &REACHABLE, &mut relay_actions);
    }
    let now = Now { monotonic: NOW.monotonic + Duration::from_millis(20), ..NOW };
    relay.handle_timeout(now, &REACHABLE, &mut relay_actions);
    for action in relay_actions {
        if let GossipAction::Send { message: message @ GossipMessage::Forward(_), .. } = action {
            receiver.handle_message(RELAY, message, now, &REACHABLE, &mut actions);
        }
    }
    for origin in origins {
        let message = GossipMessage::Reply(vec![build_batch(Epoch(1), origin, 2)]);
        receiver.handle_message(origin, message, now, &REACHABLE, &mut actions);
    }
    actions.iter().any(|action| matches!(action, GossipAction::ReportForgery(RELAY)))
}

#[test]
fn relay_in_another_epoch_is_not_reported() {
    // Within one epoch this takes `f + 1` liars. Across a change, `f` liars hold up to `2f` indexes.
    assert!(is_relay_reported(Epoch(1), Epoch(1)));
    for relay_epoch in [0, 2].map(Epoch) {
        assert!(!is_relay_reported(relay_epoch, relay_epoch), "relay_epoch {relay_epoch:?}");
        assert!(!is_relay_reported(relay_epoch, Epoch(1)), "relay_epoch {relay_epoch:?}, claimed_epoch 1");
    }
}
