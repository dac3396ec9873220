//! The claims that a validator signs and collects for the read barrier.

use jonquil_engine::{Event, Message, ReadClaim, Verifier};
use jonquil_types::testing::derive_validator_key;
use jonquil_types::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::node::{Disk, Node, PEERS};
use crate::{BOUND, apply_random_step, finish_handshake};

const NONCE: Hash = Hash([1; 32]);

fn request_claim(node: &mut Node, peer: ValidatorIndex) -> Option<Height> {
    node.deliver_message(peer, Message::ReadProbe { epoch: Epoch(0), nonce: NONCE });
    node.sent_claims.pop().map(|claim| claim.height)
}

fn build_claim(node: &Node, signer: ValidatorIndex, nonce: Hash, height: u64) -> Message {
    let (key, committee) = (derive_validator_key(0, signer), node.genesis.to_committee());
    let claim = ReadClaim::sign_height(Height(height), nonce, signer, &key, &committee);
    Message::ReadClaim { epoch: Epoch(0), nonce, claim }
}

#[test]
fn a_claim_covers_every_precommit_that_was_sent_across_power_losses() {
    let mut undecided_count = 0;
    for seed in 0..30 {
        let (mut node, mut random) =
            (Node::start_validator(Disk::for_new_key()), ChaCha8Rng::seed_from_u64(seed));
        finish_handshake(&mut node, 0);
        for step in 0..80 {
            apply_random_step(&mut node, &mut random);
            let precommits =
                node.sent_votes.iter().filter(|it| matches!(it.ballot, Ballot::Precommit(Some(_))));
            let expected = precommits.map(|vote| vote.height).max();
            let actual = request_claim(&mut node, PEERS[step % 3]);
            assert!(actual.is_some() && actual >= expected, "seed {seed}: {actual:?} is below {expected:?}");
            undecided_count += usize::from(expected > Some(node.engine.get_status().height));
        }
    }
    assert!(undecided_count > 50, "{undecided_count} claims covered an undecided height");
}

#[test]
fn a_lost_vote_log_claims_nothing_until_its_bound_is_known() {
    let mut node = Node::start_validator(Disk::default());
    assert_eq!(request_claim(&mut node, PEERS[0]), None);
    finish_handshake(&mut node, 3);
    assert_eq!(request_claim(&mut node, PEERS[0]), Some(Height(3 + BOUND)));
    node.restart_process();
    assert_eq!(request_claim(&mut node, PEERS[0]), None);
}

#[test]
fn each_peer_has_its_own_limit_on_probes() {
    let mut node = Node::start_validator(Disk::for_new_key());
    finish_handshake(&mut node, 0);
    assert_eq!((0..100).filter_map(|_| request_claim(&mut node, PEERS[0])).count(), 16);
    assert!(request_claim(&mut node, PEERS[1]).is_some());
}

#[test]
fn a_probe_needs_a_quorum_of_fresh_claims_whose_heights_are_committed() {
    let mut node = Node::start_validator(Disk::for_new_key());
    finish_handshake(&mut node, 0);
    node.handle_event(Event::ReadProbe(NONCE));
    for (peer, nonce, height) in
        [(0, NONCE, 0), (0, NONCE, 0), (1, Hash([2; 32]), 0), (1, NONCE, u64::MAX), (2, NONCE, 2)]
    {
        node.deliver_message(PEERS[peer], build_claim(&node, PEERS[peer], nonce, height));
    }
    node.sync_chain(1);
    assert_eq!(node.read_quorums, []);
    node.sync_chain(3);
    let [quorum] = &node.read_quorums[..] else { panic!("expected one quorum: {:?}", node.read_quorums) };
    assert_eq!(quorum.get_claimed_height(), Height(2));
    assert!(quorum.is_valid(NONCE, &node.genesis.to_committee()));
}

#[test]
fn a_forged_claim_is_an_invalid_message() {
    let node = Node::start_validator(Disk::for_new_key());
    let mut message = build_claim(&node, PEERS[0], NONCE, 2);
    if let Message::ReadClaim { claim, .. } = &mut message {
        claim.height = Height(1);
    }
    let events = Verifier::new(node.genesis.to_committee()).verify_messages(vec![(PEERS[0], message)]);
    assert!(matches!(events[..], [Event::InvalidMessage { .. }]));
}
