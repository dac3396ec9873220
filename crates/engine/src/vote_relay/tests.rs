use jonquil_types::testing::build_genesis;
use jonquil_types::{Ballot, BlockId, Hash, Signature};

use super::*;

const NOW: MonotonicTime = MonotonicTime(0);
const PREVOTE: Vote =
    Vote { height: Height(5), round: Round(0), ballot: Ballot::Prevote(Some(BlockId([1; 32]))) };

fn build_relay(validator_count: usize) -> VoteRelay {
    let validators = build_genesis(0, validator_count, Duration::ZERO, Hash::default()).validators;
    VoteRelay::new(Arc::new(Topology::new(&validators)), ValidatorIndex(0), 2, validators.get_quorum(), 2)
}

fn enqueue_from(relay: &mut VoteRelay, signer: u16, vote: Vote) {
    let signed = SignedVote { vote, signer: ValidatorIndex(signer), signature: Signature([0; 64]) };
    relay.enqueue_vote(signed, Height(4), NOW);
}

#[test]
fn only_large_groups_use_reachable_relays() {
    let reachable: Vec<_> = (0..100).map(|index| index != 10 && index < 80).collect();
    let route = build_relay(100).route_vote(&PREVOTE, &reachable, &[false; 100]);
    assert_eq!(route.relays, [11, 22, 35, 47, 60, 72].map(ValidatorIndex));
    assert_eq!(route.direct, Vec::from_iter((75..100).map(ValidatorIndex)));
}

#[test]
fn reports_of_over_a_third_of_a_group_add_relays_to_the_usual_ones_for_a_while() {
    let (mut relay, reachable) = (build_relay(100), [true; 100]);
    let usual_relays = relay.route_vote(&PREVOTE, &reachable, &[false; 100]).relays;
    assert!((17..33).all(|reporter| !relay.record_failure(ValidatorIndex(reporter), Height(0))));
    assert_eq!(relay.route_vote(&PREVOTE, &reachable, &[false; 100]).relays, usual_relays);
    assert_eq!(
        (0..25).find(|reporter| relay.record_failure(ValidatorIndex(*reporter), PREVOTE.height)),
        Some(8)
    );
    let relays = relay.route_vote(&PREVOTE, &reachable, &[false; 100]).relays;
    assert_eq!(relays.len(), 24);
    assert!(usual_relays.iter().all(|usual| relays.contains(usual)));
    let later_vote = Vote { height: PREVOTE.height + EXTRA_RELAY_WINDOWS * 2, ..PREVOTE };
    assert_eq!(relay.route_vote(&later_vote, &reachable, &[false; 100]).relays.len(), 8);
}

#[test]
fn large_set_adds_relays_only_to_the_own_group_and_briefly_at_first() {
    let (mut relay, reachable) = (build_relay(400), [true; 400]);
    for (start, window_count) in [(5, FIRST_EXTRA_RELAY_WINDOWS), (30, EXTRA_RELAY_WINDOWS)] {
        assert!((25..50).any(|reporter| relay.record_failure(ValidatorIndex(reporter), Height(start))));
        let count_relays = |height| {
            relay
                .route_vote(&Vote { height: Height(height), ..PREVOTE }, &reachable, &[false; 400])
                .relays
                .len()
        };
        let end = start + 2 * window_count;
        assert_eq!([end - 1, end].map(count_relays), [6 + 15 * 2, 16 * 2]);
    }
}

#[test]
fn each_group_gets_a_certificate_through_six_members_that_are_not_its_relays() {
    for count in [100, 400] {
        let (mut relay, reachable) = (build_relay(count), vec![true; count]);
        let relays = relay.route_vote(&PREVOTE, &reachable, &vec![false; count]).relays;
        let mut backups = std::collections::BTreeSet::new();
        for own_index in &relays {
            relay.own_index = *own_index;
            backups.extend(relay.choose_backups(&PREVOTE, &relays, &reachable));
        }
        assert!(relays.iter().all(|relay| !backups.contains(relay)));
        for group in relay.topology.get_groups() {
            assert_eq!(
                group.iter().filter(|member| backups.contains(member)).count(),
                6,
                "{count} validators"
            );
        }
    }
}

#[test]
fn large_set_forwards_nil_votes_once_they_fail_the_step_and_once_any_quorum_has_voted() {
    let (mut relay, nil) = (build_relay(400), Vote { ballot: Ballot::Prevote(None), ..PREVOTE });
    let forwards_votes = |signer: &u16| {
        enqueue_from(&mut relay, *signer, if (200..250).contains(signer) { PREVOTE } else { nil });
        relay.take_due_votes(NOW).is_some()
    };
    assert_eq!(Vec::from_iter((0..400).filter(forwards_votes)), [133, 266, 316]);
    assert_eq!(relay.pop_certificate().map(|it| (it.vote, it.signatures.len())), Some((nil, 267)));
}

#[test]
fn quorum_is_forwarded_at_once_and_other_votes_after_a_delay() {
    let mut relay = build_relay(100);
    (0..66).chain(0..66).for_each(|signer| enqueue_from(&mut relay, signer, PREVOTE));
    enqueue_from(&mut relay, 70, Vote { height: Height(9), ..PREVOTE });
    assert_eq!(relay.take_due_votes(NOW), None);
    enqueue_from(&mut relay, 66, PREVOTE);
    assert_eq!(relay.take_due_votes(NOW).unwrap().len(), 67);
    enqueue_from(&mut relay, 67, PREVOTE);
    assert_eq!(relay.get_deadline(), None);
    enqueue_from(&mut relay, 67, Vote { height: Height(6), ..PREVOTE });
    assert_eq!(relay.get_deadline(), Some(NOW + MAX_VOTE_DELAY));
}

#[test]
fn avoided_validators_relay_only_if_their_group_has_no_others() {
    let is_avoided: Vec<_> = (0..100).map(|index| index == 10 || index >= 75).collect();
    let route = build_relay(100).route_vote(&PREVOTE, &[true; 100], &is_avoided);
    assert_eq!(route.relays, [11, 22, 35, 47, 60, 72, 85, 97].map(ValidatorIndex));
    assert_eq!(route.direct, []);
}

#[test]
fn votes_of_a_group_cross_regions_once_and_in_few_messages() {
    let (mut relay, reachable) = (build_relay(400), Vec::from_iter((0..400).map(|index| index != 24)));
    assert!(relay.combines_votes() && !build_relay(100).combines_votes());
    // The other relay of the group has already passed this vote on, perhaps only to this validator.
    enqueue_from(&mut relay, 3, PREVOTE);
    let mut count_sent_votes = |signers: std::ops::Range<u16>, delay: Duration| {
        for signer in signers.map(ValidatorIndex) {
            relay.collect_vote(
                SignedVote { vote: PREVOTE, signer, signature: Signature([0; 64]) },
                Height(4),
                &reachable,
                NOW,
            );
        }
        relay.take_due_collection(NOW + delay).map_or(0, |votes| votes.len())
    };
    assert_eq!(count_sent_votes(0..16, MAX_COLLECTION_DELAY / 2), 0);
    assert_eq!(count_sent_votes(0..17, Duration::ZERO), 17);
    assert_eq!(count_sent_votes(17..20, Duration::ZERO), 0);
    assert_eq!(count_sent_votes(20..23, MAX_COLLECTION_DELAY), 6);
    assert_eq!(count_sent_votes(23..24, Duration::ZERO), 1);
}
