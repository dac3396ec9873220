//! The tiles of the block accumulator, with two full tiers.

use std::sync::LazyLock;

use jonquil_storage::{AccumulatorStore, Disk, SimulatedDisk};
use jonquil_types::{BlockAccumulator, BlockId, Decision, Hash, Height, TileHashes, TileId, merkle};

const LEAF_COUNT: u64 = (1 << 20) + 3 * 1024 + 7;
const FIRST_HEIGHT: Height = Height(100);

/// A disk with all tiles, and their accumulator.
static COMPLETE: LazyLock<(SimulatedDisk, BlockAccumulator)> = LazyLock::new(|| {
    let disk = SimulatedDisk::new();
    let store = open_store(&disk, BlockAccumulator { first_height: FIRST_HEIGHT, peaks: Vec::new() });
    (0..LEAF_COUNT).for_each(|index| store.append_decision(build_decision(FIRST_HEIGHT + index)));
    store.write_tiles().unwrap();
    (disk, store.create_reader().get_accumulator().clone())
});

fn build_decision(height: Height) -> Decision {
    let block_id = BlockId(std::array::from_fn(|index| height.0.to_le_bytes()[index % 8]));
    Decision { block_id, result_hash: Hash::default() }
}

fn open_store(disk: &SimulatedDisk, accumulator: BlockAccumulator) -> AccumulatorStore {
    let store = AccumulatorStore::new(disk.to_shared());
    store.set_accumulator(accumulator).unwrap();
    store
}

/// Panics if the store returns an invalid proof.
fn can_prove(store: &AccumulatorStore, indexes: &[u64]) -> bool {
    let mut reader = store.create_reader();
    let (root, leaf_count) =
        (reader.get_accumulator().compute_root(), reader.get_accumulator().get_leaf_count());
    let heights = indexes.iter().map(|index| FIRST_HEIGHT + *index);
    let Some((leaves, siblings)) = reader.prove_heights(heights.clone(), FIRST_HEIGHT + leaf_count) else {
        return false;
    };
    assert_eq!(leaves, Vec::from_iter(heights.map(|height| (height, build_decision(height).compute_leaf()))));
    let leaves = indexes.iter().zip(leaves).map(|(index, (_, leaf))| (*index as usize, leaf)).collect();
    assert!(merkle::verify_proof(root, leaf_count as usize, leaves, &siblings));
    true
}

#[test]
fn reopened_store_proves_leaves_of_every_tier() {
    let store = open_store(&COMPLETE.0, COMPLETE.1.clone());
    let indexes = [0, 1023, 1024, 777_777, (1 << 20) - 1, 1 << 20, LEAF_COUNT - 8, LEAF_COUNT - 1];
    assert!(can_prove(&store, &indexes) && indexes.iter().all(|index| can_prove(&store, &[*index])));
}

#[test]
fn proofs_for_an_earlier_state_equal_those_of_its_whole_tree() {
    let mut reader = open_store(&COMPLETE.0, COMPLETE.1.clone()).create_reader();
    for leaf_count in (2..40).chain([1023, 1024, 1025, 3000]) {
        let leaves = (0..leaf_count).map(|index| build_decision(FIRST_HEIGHT + index).compute_leaf());
        let expected = merkle::MerkleTree::new(leaves.collect()).build_proof(&[1]);
        let (_, siblings) = reader.prove_heights([FIRST_HEIGHT + 1], FIRST_HEIGHT + leaf_count).unwrap();
        assert_eq!(Some(siblings), expected, "leaf_count {leaf_count}");
    }
}

#[test]
fn peaks_alone_prove_every_later_leaf() {
    let store = open_store(&SimulatedDisk::new(), COMPLETE.1.clone());
    (LEAF_COUNT..LEAF_COUNT + 2000)
        .for_each(|index| store.append_decision(build_decision(FIRST_HEIGHT + index)));
    store.write_tiles().unwrap();
    assert!(can_prove(&store, &[LEAF_COUNT, LEAF_COUNT + 1999]) && !can_prove(&store, &[LEAF_COUNT - 2]));
}

#[test]
fn tiles_of_a_peer_count_only_below_a_known_hash() {
    let (source, disk) = (open_store(&COMPLETE.0, COMPLETE.1.clone()), SimulatedDisk::new());
    let store = open_store(&disk, COMPLETE.1.clone());
    let [child, parent] = [0, 1].map(|tier| TileId::for_leaf(tier, 5000));
    for id in [child, parent] {
        store.insert_hashes(id, source.read_hashes(id).unwrap()).unwrap();
    }
    let edits: [fn(&mut TileHashes); 5] = [
        |hashes| hashes[3].1.0[0] ^= 1,
        |hashes| hashes[3].0 = 1,
        |hashes| hashes[0].0 = u8::MAX,
        |hashes| hashes.truncate(1023),
        |hashes| hashes.swap(0, 1),
    ];
    for edit in edits {
        let mut hashes = source.read_hashes(child).unwrap();
        edit(&mut hashes);
        store.insert_hashes(child, hashes).unwrap();
        assert!(store.create_reader().needs_repair(child) && !can_prove(&store, &[5000]));
    }
    store.insert_hashes(child, source.read_hashes(child).unwrap()).unwrap();
    assert!(can_prove(&open_store(&disk, COMPLETE.1.clone()), &[5000]));
    for id in [TileId { tier: u8::MAX, index: 0 }, TileId { tier: 0, index: u64::MAX }] {
        assert_eq!(source.read_hashes(id).unwrap(), []);
    }
}

#[test]
fn lost_tiles_are_rebuilt_from_the_tier_below_and_from_decisions() {
    let disk = COMPLETE.0.take_snapshot();
    disk.remove_file("accumulator/0/1-0.tile").unwrap();
    disk.remove_file("accumulator/0/0-4.tile").unwrap();
    let store = open_store(&disk, COMPLETE.1.clone());
    let read_decision = |height: Height| (4000..7000).contains(&height.0).then(|| build_decision(height));
    assert!(!can_prove(&store, &[0]));
    store.rebuild_tile(TileId::for_leaf(1, 5000), read_decision).unwrap();
    // This file has valid checksums, and the hashes of another tile.
    disk.rename_file("accumulator/0/0-5.tile", "accumulator/0/0-4.tile").unwrap();
    assert!(can_prove(&store, &[0]) && !can_prove(&store, &[5000]));
    store.rebuild_tile(TileId::for_leaf(0, 5000), read_decision).unwrap();
    assert!(can_prove(&store, &[5000]));
}
