//! Overlays and commits, against a `BTreeMap` model.

mod support;

use jonquil_state::{ApplyError, EntryError, MAX_KEY_BYTES, MAX_VALUE_BYTES, State, execute_block};
use jonquil_types::{Ballot, BlockId, Decision, Hash, Height, hash_value};
use proptest::prelude::*;
use support::*;

fn build_put(key: u8) -> [Operation; 1] {
    [Operation::Put(vec![key], vec![key])]
}

proptest! {
    #![proptest_config(build_config(200))]

    #[test]
    fn blocks_match_the_model(
        mut model in generate_model(),
        blocks in prop::collection::vec((generate_operations(), generate_operations()), 1..8),
    ) {
        let mut chain = Chain::new(&model);
        // The replica never speculates.
        let mut replica = Chain::new(&model);
        for (operations, discarded_operations) in blocks {
            let overlay = chain.execute_operations(&operations);
            drop(chain.execute_operations(&discarded_operations));
            prop_assert_eq!(copy_entries(chain.state.iter_from(&[])), copy_entries(&model));

            let committed = chain.commit_overlay(overlay);
            prop_assert_eq!(decode_reads(&committed), execute_on_model(&mut model, &operations));
            prop_assert_eq!(&committed.output, &replica.commit_operations(&operations).output);
            prop_assert_eq!(committed.output.result.state_root, chain.state.get_root());
            prop_assert_eq!(committed.output.result.receipts_root, committed.receipt_tree.get_root());
            prop_assert_eq!(chain.state.get_entry_count(), model.len());
            for (key, value) in &model {
                prop_assert_eq!(chain.state.get_value(key), Some(value.as_slice()));
                prop_assert_eq!(chain.state.iter_from(key).next(), Some((key.as_slice(), value.as_slice())));
            }
        }
    }
}

#[test]
fn sweep_of_50_000_entries_frees_slots_for_reuse() {
    let mut model: Model = (0..60_000u32).map(|index| (index.to_be_bytes().to_vec(), vec![1])).collect();
    let mut chain = Chain::new(&model);
    let chunk_count = chain.state.begin_snapshot().get_chunk_count();
    let sweep = [Operation::Sweep { start: 5_000u32.to_be_bytes().to_vec(), count: 50_000 }];
    let refill: Vec<_> = (0..50_000u32)
        .map(|index| Operation::Put([&[7][..], &index.to_le_bytes()].concat(), vec![]))
        .collect();
    for operations in [&sweep[..], &refill] {
        assert_eq!(
            decode_reads(&chain.commit_operations(operations)),
            execute_on_model(&mut model, operations)
        );
        assert_eq!(copy_entries(chain.state.iter_from(&[])), copy_entries(&model));
    }
    assert_eq!(chain.state.begin_snapshot().get_chunk_count(), chunk_count);
}

#[test]
fn helper_threads_change_no_result() {
    let run_blocks = |helper_count| {
        jonquil_state::start_helper_threads(helper_count).unwrap();
        let mut chain = Chain::new((0..30_000u16).map(|index| ((2 * index).to_be_bytes(), [1])));
        let build_operation = |seed: (u32, u32)| match hash_value("operation", &seed).0 {
            [first, second, 0..100, ..] => Operation::Delete(vec![first, second]),
            [first, second, value, ..] => Operation::Put(vec![first, second], vec![value]),
        };
        let mut commit_block = |height| {
            let operations: Vec<_> = (0..24_000).map(|index| build_operation((height, index))).collect();
            chain.commit_operations(&operations).output.result
        };
        ([0, 1, 2].map(&mut commit_block), copy_entries(chain.state.iter_from(&[])))
    };
    let [expected, actual] =
        [0, 3].map(|count| std::thread::spawn(move || run_blocks(count)).join().unwrap());
    assert!(actual == expected);
}

/// Runs of hundreds of unchanged keys lie between the writes, and keys differ only in their last bytes.
#[test]
fn sparse_blocks_with_long_keys_match_the_model() {
    let build_key = |index: u16| [&[7; MAX_KEY_BYTES - 2][..], &index.to_be_bytes()].concat();
    let mut model: Model = (0..u16::MAX).step_by(3).map(|index| (build_key(index), vec![1])).collect();
    let mut chain = Chain::new(&model);
    for (height, operation_count) in [10, 100, 1_000, 3_000, 30].into_iter().enumerate() {
        let (mut operations, mut expected_reads) = (Vec::new(), Entries::new());
        for index in 0..operation_count {
            let [first, second, kind, length, ..] = hash_value("operation", &(height, index)).0;
            let (key, value) = (build_key(u16::from_le_bytes([first, second])), vec![kind; length.into()]);
            let operation = match kind % 4 {
                0 => Operation::Sweep { start: key, count: 2 },
                1 => Operation::Scan { start: [&key[..], &[0]].concat(), count: 3 },
                2 if !model.contains_key(&key) => Operation::Insert(key, value),
                _ => Operation::Put(key, value),
            };
            expected_reads.extend(execute_on_model(&mut model, std::slice::from_ref(&operation)));
            operations.push(operation);
        }
        assert_eq!(decode_reads(&chain.commit_operations(&operations)), expected_reads);
        assert_eq!(copy_entries(chain.state.iter_from(&[])), copy_entries(&model));
        assert!(model.iter().all(|(key, value)| chain.state.get_value(key) == Some(value)));
    }
    let snapshot = chain.state.begin_snapshot();
    let restored = restore_state(&snapshot, &read_chunks(&snapshot, &chain.state));
    assert_eq!(restored.get_root(), chain.state.get_root());
}

#[test]
fn key_that_is_deleted_and_inserted_again_keeps_its_slot() {
    let mut chain = Chain::new((1..=9u8).map(|key| ([key], [key])));
    let root = chain.state.get_root();
    let delete_key = |key| Operation::Delete(vec![key]);
    let insert_key = |key| Operation::Insert(vec![key], vec![key]);
    chain.commit_operations(&[delete_key(3), insert_key(0), insert_key(3), delete_key(0)]);
    assert_eq!(chain.state.get_root(), root);
}

#[test]
#[should_panic(expected = "already present")]
fn inserting_a_committed_key_panics() {
    Chain::new([([1], [1])]).execute_operations(&[Operation::Insert(vec![1], vec![2])]);
}

#[test]
fn overlay_applies_to_another_instance_with_the_same_root() {
    let (source, mut target) = (Chain::new([([1], [1])]), Chain::new([([1], [1])]));
    target.commit_overlay(
        source.execute_operations(&[Operation::Delete(vec![1]), Operation::Put(vec![2], vec![3])]),
    );
    assert_eq!((target.state.get_value(&[1]), target.state.get_value(&[2])), (None, Some(&[3][..])));
}

#[test]
fn apply_rejects_a_certificate_for_anything_else() {
    let mut chain = Chain::new(Model::new());
    let root = chain.state.get_root();
    let decision = chain.execute_operations(&build_put(1)).get_decision();
    let mut apply_with_vote = |height, ballot| {
        let overlay = chain.execute_operations(&build_put(1));
        let mut certificate = build_certificate(&overlay);
        (certificate.vote.height, certificate.vote.ballot) = (Height(height), ballot);
        chain.state.apply_overlay(overlay, &certificate).unwrap_err()
    };
    for (height, ballot) in [
        (1, Ballot::Prevote(Some(decision.block_id))),
        (1, Ballot::Precommit(None)),
        (1, Ballot::Precommit(Some(Decision { block_id: BlockId([1; 32]), ..decision }))),
        (2, Ballot::Precommit(Some(decision))),
    ] {
        assert!(matches!(apply_with_vote(height, ballot), ApplyError::BlockMismatch { .. }));
    }
    let other_result = Ballot::Precommit(Some(Decision { result_hash: Hash([1; 32]), ..decision }));
    assert!(matches!(apply_with_vote(1, other_result), ApplyError::ResultMismatch { .. }));
    assert_eq!((chain.state.get_root(), chain.state.get_height()), (root, Height(0)));
    assert_eq!(chain.state.get_value(&[1]), None);
}

#[test]
fn overlay_or_block_of_another_parent_is_rejected() {
    let mut chain = Chain::new(Model::new());
    let mut fork = chain.clone();
    let is_rejected = |chain: &mut Chain, overlay| {
        let certificate = build_certificate(&overlay);
        matches!(chain.state.apply_overlay(overlay, &certificate), Err(ApplyError::ParentMismatch(_)))
    };
    assert!(is_rejected(&mut chain, Chain::new([([9], [9])]).execute_operations(&build_put(1))));

    let stale_overlay = chain.execute_operations(&build_put(2));
    chain.commit_operations(&[]);
    assert!(is_rejected(&mut chain, stale_overlay));

    fork.commit_operations(&[Operation::Get(vec![1])]);
    assert_eq!(fork.state.get_root(), chain.state.get_root());
    assert!(is_rejected(&mut chain, fork.execute_operations(&build_put(3))));
    assert!(execute_block::<MapApplication>(&chain.state, &fork.build_block([])).is_err());
}

#[test]
fn from_entries_checks_order_and_sizes() {
    let build_state = |entries: &[(&[u8], &[u8])]| State::from_entries(entries.iter().copied()).map(drop);
    assert_eq!(build_state(&[(&[1; MAX_KEY_BYTES], &[1; MAX_VALUE_BYTES])]), Ok(()));
    assert_eq!(build_state(&[(&[2], &[]), (&[1], &[])]), Err(EntryError::Unordered { index: 1 }));
    assert_eq!(build_state(&[(&[1], &[]), (&[1], &[])]), Err(EntryError::Unordered { index: 1 }));
    for (key_bytes, value_bytes) in [(0, 0), (MAX_KEY_BYTES + 1, 0), (1, MAX_VALUE_BYTES + 1)] {
        let expected = EntryError::InvalidSize { index: 0, key_bytes, value_bytes };
        assert_eq!(build_state(&[(&vec![1; key_bytes], &vec![1; value_bytes])]), Err(expected));
    }
}

/// Pins the record encoding, the tree and slot allocation: a change to any of them splits a chain.
#[test]
fn root_matches_the_fixture() {
    let mut chain = Chain::new((1..=9u8).map(|key| ([key], [key])));
    chain.commit_operations(&[
        Operation::Delete(vec![7]),
        Operation::Delete(vec![3]),
        Operation::Put(vec![0], vec![]),
    ]);
    assert_eq!(
        chain.state.get_root().to_string(),
        "55bde678fc946b1ab71cdb4a32921fa303e95bfa74a277aced0d36d4ff83d6d4"
    );
}
