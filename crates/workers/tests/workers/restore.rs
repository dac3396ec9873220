//! What a restored snapshot changes besides the state.

use std::sync::Arc;

use jonquil_engine::ExecutionJob;
use jonquil_types::{BlockRecord, Now, ValidatorIndex, verify_transactions};

use crate::harness::Chain;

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
