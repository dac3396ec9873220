//! Proof verifiers. Whatever verifies must agree with the real list or state.

use std::sync::LazyLock;

use jonquil_state::{
    BlockProof, KeyRange, MAX_RANGE_ENTRIES, RangeProof, SnapshotChunk, SnapshotRestorer, State,
    VerifiedRange, verify_range_proof,
};
use jonquil_storage::{AccumulatorStore, SimulatedDisk};
use jonquil_types::merkle::{MerkleTree, hash_leaf, verify_proof};
use jonquil_types::{Decision, Hash, Height, TileHashes, TileId, encode_value};

use crate::edit::decode_canonical;
use crate::fixture::{GENESIS, RECORDING};

const LEAF_COUNT: usize = 21;

static TREE: LazyLock<MerkleTree> =
    LazyLock::new(|| MerkleTree::new((0..LEAF_COUNT).map(build_leaf).collect()));

fn build_leaf(index: usize) -> Hash {
    hash_leaf([b"leaf", &index.to_le_bytes()])
}

/// The state after trading, so its slots are out of key order and some are free.
fn get_state() -> &'static State {
    &RECORDING.get_last_height().1.state
}

pub fn run_merkle_proof(input: &[u8]) -> bool {
    let Some((leaf_count, leaves, proof)) = decode_canonical::<(usize, Vec<(usize, Hash)>, Vec<Hash>)>(input)
    else {
        return false;
    };
    let indexes: Vec<_> = leaves.iter().map(|(index, _)| *index).collect();
    let is_authentic = leaf_count == LEAF_COUNT
        && leaves.iter().all(|(index, leaf)| *leaf == build_leaf(*index))
        && TREE.build_proof(&indexes).as_ref() == Some(&proof);
    assert_eq!(verify_proof(TREE.get_root(), leaf_count, leaves, &proof), is_authentic);
    is_authentic
}

pub fn build_merkle_seeds() -> Vec<Vec<u8>> {
    let encode_proof = |indexes: &[usize]| {
        let leaves: Vec<_> = indexes.iter().map(|&index| (index, build_leaf(index))).collect();
        encode_value(&(LEAF_COUNT, leaves, TREE.build_proof(indexes).unwrap()))
    };
    [&[0][..], &[20], &[2, 3, 9, 19, 20]].map(encode_proof).into()
}

pub fn run_range_proof(input: &[u8]) -> bool {
    let Some((limit, range, proof)) = decode_canonical::<(usize, KeyRange, RangeProof)>(input) else {
        return false;
    };
    let state = get_state();
    let mut matches = state.iter_from(&[]).filter(|(key, _)| range.contains_key(key));
    let selected = matches.by_ref().take(limit.min(MAX_RANGE_ENTRIES));
    let entries = selected.map(|(key, value)| (key.to_vec(), value.to_vec())).collect();
    let expected = VerifiedRange { entries, is_complete: matches.next().is_none() };
    let verify_range = |proof| verify_range_proof(state.get_root(), &range, limit, proof);
    let honest_proof = state.prove_range(&range, limit);
    assert_eq!(verify_range(&honest_proof).as_ref(), Ok(&expected));
    verify_range(&proof).inspect(|verified| assert_eq!(*verified, expected)).is_ok()
}

pub fn build_range_seeds() -> Vec<Vec<u8>> {
    let keys = get_state().iter_from(&[]).step_by(17).map(|(key, _)| KeyRange::for_key(key));
    let ranges = keys.chain((0..6).map(|tag| KeyRange::for_prefix(&[tag]))).chain([KeyRange::default()]);
    ranges.map(|range| encode_value(&(5usize, &range, get_state().prove_range(&range, 5)))).collect()
}

pub fn run_chunk(input: &[u8]) -> bool {
    let Some(chunk) = decode_canonical::<SnapshotChunk>(input) else { return false };
    let state = get_state();
    let mut restorer = SnapshotRestorer::new(state.get_height(), state.get_root(), state.get_result_hash());
    let is_accepted = restorer.insert_chunk(&chunk).is_ok();
    assert_eq!(is_accepted, state.begin_snapshot().read_chunk(state, chunk.get_index()) == Ok(chunk));
    assert_eq!(
        restorer.finish_restore().is_ok_and(|copy| copy.iter_from(&[]).eq(state.iter_from(&[]))),
        is_accepted
    );
    is_accepted
}

pub fn build_chunk_seeds() -> Vec<Vec<u8>> {
    vec![encode_value(&get_state().begin_snapshot().read_chunk(get_state(), 0).unwrap())]
}

/// Returns the leaf of each height below that of the state.
fn list_block_leaves() -> Vec<Hash> {
    let block_id = GENESIS.compute_chain_id().to_genesis_block_id();
    let blocks =
        RECORDING.heights.range(..get_state().get_height()).map(|(_, it)| it.certified.compute_decision());
    let decisions = std::iter::once(Decision { block_id, result_hash: Hash::default() }).chain(blocks);
    decisions.map(|decision| decision.compute_leaf()).collect()
}

/// The anchor is replaced with the real one, because the caller of `verify_leaves` verifies it.
pub fn run_block_proof(input: &[u8]) -> bool {
    let Some(proof) = decode_canonical::<BlockProof>(input) else { return false };
    let proof = BlockProof { anchor: RECORDING.get_last_height().1.certified.clone(), ..proof };
    let Some(proven) = proof.verify_leaves() else { return false };
    let leaves = list_block_leaves();
    assert_eq!(proven.first_height, Height(0));
    assert!(proof.leaves.iter().all(|(height, leaf)| leaves[height.0 as usize] == *leaf));
    true
}

pub fn build_block_proof_seeds() -> Vec<Vec<u8>> {
    let leaves = list_block_leaves();
    let encode_proof = |indexes: &[usize]| {
        encode_value(&BlockProof {
            leaves: indexes.iter().map(|&index| (Height(index as u64), leaves[index])).collect(),
            siblings: MerkleTree::new(leaves.clone()).build_proof(indexes).unwrap_or_default(),
            ..BlockProof::from_state(get_state(), RECORDING.get_last_height().1.certified.clone())
        })
    };
    [&[][..], &[1], &[0, 2, 3, 5]].map(encode_proof).into()
}

/// A store that has only the peaks takes the input from a peer. Returns whether it has gained the first leaf.
pub fn run_tile(input: &[u8]) -> bool {
    let Some((id, hashes)) = decode_canonical::<(TileId, TileHashes)>(input) else { return false };
    let store = AccumulatorStore::new(SimulatedDisk::new().to_shared());
    store.set_accumulator(get_state().read_accumulator()).unwrap();
    store.insert_hashes(id, hashes).unwrap();
    store.read_hashes(id).unwrap();
    let mut reader = store.create_reader();
    for (height, expected) in (0..).map(Height).zip(list_block_leaves()) {
        assert!(reader.read_leaf(height).is_none_or(|leaf| leaf == expected));
    }
    reader.read_leaf(Height(0)).is_some()
}

pub fn build_tile_seeds() -> Vec<Vec<u8>> {
    let hashes = TileHashes::from_iter(list_block_leaves().into_iter().map(|leaf| (0, leaf)));
    vec![encode_value(&(TileId { tier: 0, index: 0 }, hashes))]
}
