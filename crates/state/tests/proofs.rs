//! Range proofs: honest ones verify, and no other proof yields a wrong answer.

mod support;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::{KeyRange, MAX_RANGE_ENTRIES, ProofError, RangeProof, VerifiedRange, verify_range_proof};
use jonquil_types::{Hash, encode_value};
use proptest::prelude::*;
use support::*;

/// The wire format of a `RangeProof`, with editable fields.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct ProofFields {
    slot_count: u32,
    first_free_slot: u32,
    first_slot: u32,
    leaves: Vec<(u32, Vec<u8>)>,
    siblings: Vec<Hash>,
}

fn convert_value<T: BorshDeserialize>(value: &impl BorshSerialize) -> T {
    borsh::from_slice(&encode_value(value)).unwrap()
}

fn query_model(model: &Model, range: &KeyRange, limit: usize) -> VerifiedRange {
    let mut matches = model.iter().filter(|(key, _)| range.contains_key(key));
    VerifiedRange {
        entries: copy_entries(matches.by_ref().take(limit)),
        is_complete: matches.next().is_none(),
    }
}

fn generate_query() -> impl Strategy<Value = (KeyRange, usize)> {
    let range = prop_oneof![
        generate_key(0).prop_map(|key| KeyRange::for_key(&key)),
        generate_key(0).prop_map(|prefix| KeyRange::for_prefix(&prefix)),
        (generate_key(0), prop::option::of(generate_key(0))).prop_map(|(start, end)| KeyRange { start, end }),
    ];
    (range, prop_oneof![0..8usize, Just(usize::MAX)])
}

/// A state with free slots and with slots that are not in key order.
fn generate_chain() -> impl Strategy<Value = (jonquil_state::State, Model)> {
    (generate_model(), generate_operations()).prop_map(|(mut model, operations)| {
        let mut chain = Chain::new(&model);
        chain.commit_operations(&operations);
        execute_on_model(&mut model, &operations);
        (chain.state, model)
    })
}

proptest! {
    #![proptest_config(build_config(200))]

    #[test]
    fn proof_answers_its_query_and_never_misanswers_another(
        (state, model) in generate_chain(),
        queries in prop::collection::vec(generate_query(), 12),
    ) {
        for query in &queries {
            let proof = state.prove_range(&query.0, query.1);
            for other @ (range, limit) in &queries {
                match verify_range_proof(state.get_root(), range, *limit, &proof) {
                    Ok(verified) => prop_assert_eq!(verified, query_model(&model, range, *limit)),
                    Err(_) => prop_assert_ne!(query, other),
                }
            }
        }
    }

    /// Every leaf is authentic here, so only the traversal can reject a free slot or a late start.
    #[test]
    fn only_one_first_slot_is_accepted((state, model) in generate_chain(), (range, _) in generate_query()) {
        let mut fields: ProofFields = convert_value(&state.prove_range(&KeyRange::default(), usize::MAX));
        let mut answers = Vec::new();
        for first_slot in 0..fields.slot_count + 8 {
            fields.first_slot = first_slot;
            answers.extend(verify_range_proof(state.get_root(), &range, usize::MAX, &convert_value(&fields)));
        }
        prop_assert_eq!(answers, [query_model(&model, &range, usize::MAX)]);
    }

    #[test]
    fn edited_proof_is_rejected(
        (state, _) in generate_chain(),
        (range, limit) in generate_query(),
        edits in prop::collection::vec((any::<prop::sample::Index>(), 1..=255u8), 40),
    ) {
        let proof = state.prove_range(&range, limit);
        let is_rejected = |proof: &RangeProof| verify_range_proof(state.get_root(), &range, limit, proof).is_err();
        for (index, mask) in edits {
            let mut bytes = encode_value(&proof);
            *index.get_mut(&mut bytes) ^= mask;
            prop_assert!(borsh::from_slice(&bytes).ok().is_none_or(|proof| is_rejected(&proof)));
        }
        let fields: ProofFields = convert_value(&proof);
        for index in 0..fields.leaves.len() {
            let mut edited = fields.clone();
            edited.leaves.remove(index);
            prop_assert!(is_rejected(&convert_value(&edited)));
        }
        for slot_count in [0, fields.slot_count + 1, u32::MAX] {
            let edited = ProofFields { slot_count, ..fields.clone() };
            prop_assert!(is_rejected(&convert_value(&edited)));
        }
    }

    #[test]
    fn prefix_range_contains_exactly_the_prefixed_keys(prefix in generate_key(0), key in generate_key(0)) {
        prop_assert_eq!(KeyRange::for_prefix(&prefix).contains_key(&key), key.starts_with(&prefix));
        prop_assert_eq!(KeyRange::for_key(&prefix).contains_key(&key), key == prefix);
    }
}

#[test]
fn shorter_proof_does_not_pass_as_complete() {
    let state = Chain::new((1..100u8).map(|key| ([key], [key]))).state;
    let range = KeyRange::default();
    let result = verify_range_proof(state.get_root(), &range, 50, &state.prove_range(&range, 10));
    assert_eq!(result, Err(ProofError::RangeMismatch));
}

#[test]
fn proof_of_an_older_root_is_rejected() {
    let mut chain = Chain::new([([1], [1])]);
    let range = KeyRange::for_key(&[2]);
    let absence_proof = chain.state.prove_range(&range, 1);
    chain.commit_operations(&[Operation::Put(vec![2], vec![2])]);
    assert_eq!(
        verify_range_proof(chain.state.get_root(), &range, 1, &absence_proof),
        Err(ProofError::RootMismatch)
    );
}

#[test]
fn limit_is_clamped() {
    let state = Chain::new((0..20_000u32).map(|key| (key.to_be_bytes(), [1]))).state;
    let range = KeyRange::default();
    let verified =
        verify_range_proof(state.get_root(), &range, usize::MAX, &state.prove_range(&range, usize::MAX))
            .unwrap();
    assert_eq!((verified.entries.len(), verified.is_complete), (MAX_RANGE_ENTRIES, false));
}
