//! The proofs that a node serves after a crash, a restore and damage to its tiles.

use std::time::Duration;

use jonquil_engine::BackfillJob;
use jonquil_storage::SimulatedDisk;
use jonquil_types::Height;

use crate::follower_simulation::{Behavior, Options, Simulation};
use crate::harness::{Chain, Node, damage_file};

fn can_prove(chain: &Chain, node: &Node, height: u64) -> bool {
    let Some(proof) = node.workers.block_prover.prove_heights([Height(height)]) else { return false };
    let expected = chain.get_block(height).certificate.get_decision().unwrap().compute_leaf();
    assert_eq!(proof.verify_leaves().unwrap().leaves[&Height(height)], expected);
    true
}

#[test]
fn start_replays_the_leaves_above_the_checkpoint() {
    let chain = Chain::new(23, 10);
    let node = chain.boot_node(&chain.build_disk(23));
    assert!((1..=23).all(|height| can_prove(&chain, &node, height)));
}

#[test]
fn damaged_tile_is_rebuilt_from_the_block_log() {
    let chain = Chain::new(23, 10);
    let disk = chain.build_disk(23);
    damage_file(&disk, "accumulator/0/0-0.tile");
    let mut node = chain.boot_node(&disk);
    assert_eq!([19, 20].map(|height| can_prove(&chain, &node, height)), [false, true]);
    let id = node.workers.backfill.handle_job(BackfillJob::Scan).unwrap().missing_tile.unwrap();
    node.workers.backfill.handle_job(BackfillJob::RebuildTile(id)).unwrap();
    assert!(can_prove(&chain, &node, 1) && can_prove(&chain, &chain.boot_node(&disk), 1));
}

#[test]
fn restored_follower_fetches_the_tiles_of_blocks_that_its_upstream_has_pruned() {
    let mut chain = Chain::new(2100, 10);
    (chain.config.retained_blocks, chain.config.checkpoint_interval) = (Some(10), 100.try_into().ok());
    let (mut source, disk) = (chain.boot_node(&chain.build_disk(2095)), SimulatedDisk::new());
    assert!(source.request_block(1000).is_err());
    let options = Options { behaviors: vec![Behavior::Honest], ..Options::default() };
    let mut simulation = Simulation::new(&chain, &disk, options);
    simulation.follow_source(&mut source, 2100);
    simulation.run_for(&mut source, Duration::from_secs(20));
    assert!([1, 1023, 1024, 2048, 2099].iter().all(|height| can_prove(&chain, &simulation.node, *height)));

    damage_file(&disk, "accumulator/0/0-0.tile");
    assert!(!can_prove(&chain, &simulation.node, 1));
    simulation.run_for(&mut source, Duration::from_secs(20));
    assert!(can_prove(&chain, &simulation.node, 1));
}
