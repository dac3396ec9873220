use jonquil_types::{BlockEvents, EventTopic, encode_value};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const TOPICS: [EventTopic; 7] = [0, 1, 2, 3, 9, EventTopic::MAX - 1, EventTopic::MAX];

#[test]
fn decoded_events_with_unordered_topics_have_no_root() {
    for topics in [[2, 1], [1, 1], [1, 0]] {
        let bytes = encode_value(&Vec::from(topics.map(|topic: EventTopic| (topic, vec![7u8]))));
        assert_eq!(borsh::from_slice::<BlockEvents>(&bytes).unwrap().compute_root(), None);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn no_proof_of_a_block_verifies_other_events_than_those_of_the_topic(has_events: [bool; TOPICS.len()]) {
        let mut events = BlockEvents::default();
        for (topic, _) in TOPICS.into_iter().zip(has_events).filter(|(_, has_events)| *has_events) {
            events.push_topic(topic, encode_value(&topic));
        }
        let (tree, root) = (events.build_tree(), events.compute_root().unwrap());
        let mut candidates = Vec::from(TOPICS.map(|topic| encode_value(&topic)));
        candidates.push(Vec::new());
        for topic in TOPICS {
            let expected = events.get_events(topic);
            prop_assert!(tree.build_proof(topic).verify_events(root, topic, expected));
            prop_assert!(!tree.build_proof(topic).verify_events(Default::default(), topic, expected));
            for proof in TOPICS.map(|other_topic| tree.build_proof(other_topic)) {
                let mut forgeries = candidates.iter().filter(|candidate| *candidate != expected);
                prop_assert!(!forgeries.any(|forgery| proof.verify_events(root, topic, forgery)));
            }
        }
    }
}

#[test]
fn decoding_admits_one_topic_per_market_and_no_more() {
    let is_decodable = |topic_count: u32| {
        let topics: Vec<_> = (0..topic_count).map(|topic| (topic, vec![1u8])).collect();
        borsh::from_slice::<BlockEvents>(&borsh::to_vec(&topics).unwrap()).is_ok()
    };
    assert_eq!([65_536, 65_537].map(is_decodable), [true, false]);
}
