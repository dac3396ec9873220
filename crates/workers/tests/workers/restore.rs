//! What a restored snapshot changes besides the state.

use std::sync::Arc;

use jonquil_engine::ExecutionJob;
use jonquil_types::{
    BlockRecord, Committee, Now, ParameterChange, ValidatorChange, ValidatorIndex, verify_transactions,
};

use crate::harness::{BLOCK_SPACING, Chain, Node};

#[test]
fn checkpoint_of_a_padded_manifest_needs_no_deleted_block() {
    let mut chain = Chain::new(70, 100);
    chain.config.retained_blocks = Some(0);
    let (disk, mut peer) = (chain.build_disk(60), chain.boot_node(&chain.build_disk(70)));
    let (mut node, mut manifest) = (chain.boot_node(&disk), peer.request_manifest().unwrap());
    Arc::make_mut(&mut manifest).history_header = chain.get_block(1).block.get_header().clone();
    node.run_job(ExecutionJob::BeginRestore(manifest.clone())).unwrap();
    for index in 0..manifest.chunk_count {
        assert!(node.restore_chunk(index, peer.request_chunk(70, index).unwrap()));
    }
    for height in 61..=70 {
        node.write_record(BlockRecord::Commit { certified: chain.get_block(height), output: None }).unwrap();
    }
    node.run_job(ExecutionJob::FinishRestore).unwrap();
    node.complete_checkpoint().unwrap();
    assert_eq!(node.request_manifest().map(|it| it.checkpoint.header.height.0), Some(70));
}

#[test]
fn restored_nonces_remove_their_pending_transactions() {
    let chain = Chain::new(1, 0);
    let (mut mempool, block) =
        (chain.boot_node(&chain.build_disk(0)).boot_state.mempool, chain.get_block(1).block);
    let (transaction, time) = (block.get_transactions()[0].clone(), block.get_header().time);
    let nonce = (transaction.get_nonce_key(), transaction.get_window().expires_at);
    let verified =
        verify_transactions(chain.genesis.compute_chain_id(), vec![transaction]).remove(0).unwrap();
    mempool.insert_transaction(verified, ValidatorIndex(0), Now { wall: time, ..Now::default() }).unwrap();
    mempool.restore_nonces(&[nonce], time);
    assert_eq!(mempool.get_transaction_count(), 0);
}

#[test]
fn checkpoint_that_a_peer_is_reading_outlasts_the_manifest_requests_of_others() {
    let chain = Chain::new(50, 100);
    let mut node = chain.boot_node(&chain.build_disk(10));
    assert!(node.request_chunk(10, 0).is_some());
    for height in (15..=50).step_by(5) {
        node.advance_to(height).unwrap();
        assert_eq!(node.request_manifest().unwrap().checkpoint.header.height.0, height);
    }
    assert!(node.request_chunk(10, 0).is_some());
}

/// The default schedule selects each third multiple of 128 for a state of this size.
const LARGE_ENTRY_COUNT: u32 = 40_000;

fn get_checkpoint_height(node: &mut Node) -> Option<u64> {
    node.request_manifest().map(|manifest| manifest.checkpoint.header.height.0)
}

#[test]
fn restored_node_selects_the_checkpoint_heights_of_its_peer() {
    let mut chain = Chain::new(768, LARGE_ENTRY_COUNT);
    (chain.config.checkpoint_interval, chain.config.segment_bytes) = (None, 1 << 20);
    let (mut node, mut peer) =
        (chain.boot_node(&chain.build_disk(200)), chain.boot_node(&chain.build_disk(400)));
    node.restore_from(&mut peer).unwrap();
    for (height, expected) in [(700, 384), (768, 768)] {
        for node in [&mut peer, &mut node] {
            node.advance_to(height).unwrap();
            assert_eq!(get_checkpoint_height(node), Some(expected));
        }
    }
}

#[test]
fn replay_of_a_new_block_interval_selects_the_checkpoint_heights_of_a_running_node() {
    let build_change = |committee: &Committee, height| {
        let parameters = ParameterChange { block_interval_us: Some(20_000), settings: Vec::new() };
        (height == 10).then(|| ValidatorChange::from_parameters(committee, parameters))
    };
    let mut chain = Chain::with_changes(512, LARGE_ENTRY_COUNT, BLOCK_SPACING, build_change);
    (chain.config.checkpoint_interval, chain.config.segment_bytes) = (None, 1 << 20);
    for restart_height in [0, 500] {
        let mut node = chain.boot_node(&chain.build_disk(restart_height));
        node.advance_to(512).unwrap();
        assert_eq!(get_checkpoint_height(&mut node), Some(512), "restart at {restart_height}");
    }
}
