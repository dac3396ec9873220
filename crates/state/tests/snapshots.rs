//! Snapshots: consistency under later commits, chunk verification and restoration.

mod support;

use jonquil_state::{
    KeyRange, MAX_CHUNK_BYTES, MAX_KEY_BYTES, MAX_RANGE_ENTRIES, MAX_VALUE_BYTES, SnapshotChunk,
    SnapshotError, SnapshotRestorer, State, verify_range_proof,
};
use jonquil_types::{Height, encode_value};
use parking_lot::RwLock;
use proptest::prelude::*;
use support::*;

/// Four chunks, and 35 slots short of a taller tree.
const LARGE_ENTRY_COUNT: u32 = 65_500;

fn build_large_chain() -> Chain {
    Chain::new((0..LARGE_ENTRY_COUNT).map(|index| ((2 * index).to_be_bytes(), index.to_le_bytes())))
}

/// Updates, insertions and deletions in every chunk.
fn build_scattered_operations(block_index: u32) -> Vec<Operation> {
    let build_operation = |index: u32| {
        let key = (index.wrapping_mul(0x9e37_79b1) % (2 * LARGE_ENTRY_COUNT)).to_be_bytes().to_vec();
        if index.is_multiple_of(5) {
            Operation::Delete(key)
        } else {
            Operation::Put(key, vec![1; index as usize % 9])
        }
    };
    (block_index * 500..).take(1000).map(build_operation).collect()
}

proptest! {
    #![proptest_config(build_config(150))]

    #[test]
    fn every_height_restores_and_continues_with_equal_roots(
        model in generate_model(),
        blocks in prop::collection::vec(generate_operations(), 1..6),
    ) {
        let mut chain = Chain::new(&model);
        let mut snapshots = Vec::new();
        for operations in &blocks {
            snapshots.push((chain.state.begin_snapshot(), chain.block_id));
            chain.commit_operations(operations);
        }
        for (height, (snapshot, block_id)) in snapshots.into_iter().enumerate() {
            let state = restore_state(&snapshot, &read_chunks(&snapshot, &chain.state));
            prop_assert_eq!((state.get_height(), state.get_root()), (Height(height as u64), snapshot.get_root()));
            let mut restored = Chain { state, block_id, rules_version: chain.rules_version };
            blocks[height..].iter().for_each(|operations| drop(restored.commit_operations(operations)));
            prop_assert_eq!(restored.state.get_root(), chain.state.get_root());
            prop_assert_eq!(copy_entries(restored.state.iter_from(&[])), copy_entries(chain.state.iter_from(&[])));
        }
    }

    #[test]
    fn edited_chunk_is_rejected(
        model in generate_model(),
        edits in prop::collection::vec((any::<prop::sample::Index>(), 1..=255u8), 40),
    ) {
        let state = Chain::new(&model).state;
        let chunk = state.begin_snapshot().read_chunk(&state, 0).unwrap();
        for (index, mask) in edits {
            let mut bytes = encode_value(&chunk);
            *index.get_mut(&mut bytes) ^= mask;
            let edited = borsh::from_slice::<SnapshotChunk>(&bytes).ok();
            prop_assert!(edited.is_none_or(|chunk| chunk.verify_proof(state.get_root()).is_err()));
        }
    }
}

#[test]
fn snapshot_is_consistent_while_another_thread_commits() {
    let chain = RwLock::new(build_large_chain());
    let snapshot = chain.read().state.begin_snapshot();
    let expected_chunks = read_chunks(&snapshot, &chain.read().state);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for block_index in 0..20 {
                let overlay = chain.read().execute_operations(&build_scattered_operations(block_index));
                chain.write().commit_overlay(overlay);
            }
        });
        let mut is_last_pass = false;
        while !is_last_pass {
            is_last_pass = writer.is_finished();
            for expected in &expected_chunks {
                let chunk = snapshot.read_chunk(&chain.read().state, expected.get_index()).unwrap();
                assert!(chunk == *expected, "chunk {} changed", expected.get_index());
            }
        }
    });

    let mut chain = chain.into_inner();
    let grown = chain.state.begin_snapshot();
    assert_eq!((snapshot.get_chunk_count(), grown.get_chunk_count()), (4, 5));
    let state = restore_state(&grown, &read_chunks(&grown, &chain.state));
    let mut restored = Chain { state, ..chain };
    let operations = build_scattered_operations(20);
    assert_eq!(restored.commit_operations(&operations).output, chain.commit_operations(&operations).output);
}

#[test]
fn chunk_verifies_only_under_its_own_index() {
    let state = build_large_chain().state;
    for chunk in read_chunks(&state.begin_snapshot(), &state) {
        for index in [0, 1, 2, 3, 4, u32::MAX] {
            let mut bytes = encode_value(&chunk);
            bytes[..4].copy_from_slice(&index.to_le_bytes());
            let relabelled: SnapshotChunk = borsh::from_slice(&bytes).unwrap();
            let expected =
                if index == chunk.get_index() { Ok(4) } else { Err(SnapshotError::InvalidChunk { index }) };
            assert_eq!(relabelled.verify_proof(state.get_root()), expected);
        }
    }
}

#[test]
fn restorer_needs_every_chunk_of_its_own_root() {
    let mut chain = build_large_chain();
    let old_chunks = read_chunks(&chain.state.begin_snapshot(), &chain.state);
    chain.commit_operations(&[Operation::Delete(vec![0; 4])]);
    let chunks = read_chunks(&chain.state.begin_snapshot(), &chain.state);
    let mut restorer =
        SnapshotRestorer::new(Height(1), chain.state.get_root(), chain.state.get_result_hash());
    assert_eq!(restorer.insert_chunk(&old_chunks[2]), Err(SnapshotError::InvalidChunk { index: 2 }));
    assert_eq!(restorer.get_chunk_count(), None);
    for index in [3, 0, 3, 1] {
        restorer.insert_chunk(&chunks[index]).unwrap();
    }
    assert_eq!(restorer.get_chunk_count(), Some(4));
    assert!(restorer.has_chunk(3) && !restorer.has_chunk(2) && !restorer.is_complete());
    assert_eq!(restorer.finish_restore().unwrap_err(), SnapshotError::MissingChunk { index: 2 });
}

#[test]
fn read_chunk_rejects_a_bad_index_and_another_state() {
    let state = Chain::new(Model::new()).state;
    let snapshot = state.begin_snapshot();
    assert_eq!(
        snapshot.read_chunk(&state, 1),
        Err(SnapshotError::IndexOutOfRange { index: 1, chunk_count: 1 })
    );
    assert_eq!(snapshot.read_chunk(&state.clone(), 0), Err(SnapshotError::ForeignState));
}

#[test]
fn chunks_of_the_largest_entries_are_within_the_limit() {
    let build_key = |index: u32| [&[0; MAX_KEY_BYTES - 4][..], &index.to_be_bytes()].concat();
    let state = Chain::new((0..33_000).map(|index| (build_key(index), [1; MAX_VALUE_BYTES]))).state;
    for chunk in read_chunks(&state.begin_snapshot(), &state) {
        assert!(encode_value(&chunk).len() <= MAX_CHUNK_BYTES);
        assert_eq!(chunk.verify_proof(state.get_root()), Ok(3));
    }
}

#[test]
fn a_range_prover_keeps_its_height_while_the_entries_and_the_depth_change() {
    let mut chain = build_large_chain();
    let range = KeyRange { start: vec![0, 0, 0, 1], end: None };
    // The second part then starts at a key that exists.
    let successor_key = [&(2 * MAX_RANGE_ENTRIES as u32).to_be_bytes()[..], &[0]].concat();
    chain.commit_operations(&[Operation::Put(successor_key, Vec::new())]);
    let (pinned, mut prover) = (chain.state.clone(), chain.state.begin_range_proof(range.clone()));
    let mut rest = Some(range.clone());
    for block_index in 0.. {
        chain.commit_operations(&build_scattered_operations(block_index));
        let actual = prover.prove_next_part(&chain.state).unwrap();
        assert!(
            actual == rest.as_ref().map(|rest| pinned.prove_range(rest, usize::MAX)),
            "part {block_index}"
        );
        let (Some(proof), Some(part)) = (actual, rest) else { break };
        let verified = verify_range_proof(pinned.get_root(), &part, usize::MAX, &proof).unwrap();
        let start = [&verified.entries.last().unwrap().0[..], &[0]].concat();
        rest = (!verified.is_complete).then_some(KeyRange { start, end: None });
    }
    assert_eq!(chain.state.get_height(), Height(9));
    assert_eq!(
        pinned.begin_range_proof(range).prove_next_part(&chain.state),
        Err(SnapshotError::ForeignState)
    );
}

#[test]
fn state_that_is_loaded_on_every_core_equals_the_original() {
    let keys = (1..300_000u32).map(|number| (2 * number).to_be_bytes());
    let state = State::from_entries(keys.clone().map(|key| (key, key))).unwrap();
    let snapshot = state.begin_snapshot();
    let chunks = (0..snapshot.get_chunk_count()).rev().map(|index| snapshot.read_chunk(&state, index));
    let restorer = SnapshotRestorer::new(state.get_height(), state.get_root(), state.get_result_hash());
    let restored = restorer.restore_chunks(chunks).unwrap();
    assert_eq!((restored.get_root(), restored.get_entry_count()), (state.get_root(), keys.len()));
    for key in keys {
        let absent_key = (u32::from_be_bytes(key) - 1).to_be_bytes();
        assert_eq!([restored.get_value(&key), restored.get_value(&absent_key)], [Some(&key[..]), None]);
        assert_eq!(restored.iter_from(&absent_key).next(), Some((&key[..], &key[..])));
    }
}
