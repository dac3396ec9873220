use std::num::NonZeroU64;
use std::time::Duration;

use jonquil_engine::{Event, Message, SyncRequest, SyncResponse, Verifier};
use jonquil_storage::{HeaderArchive, SimulatedDisk};
use jonquil_types::testing::{approve_change, build_added_validator};
use jonquil_types::{
    BlockMetadata, Height, MAX_CHAINED_HEADERS, RulesVersion, ValidatorChange, ValidatorIndex,
};

use crate::harness::{BLOCK_SPACING, Chain, Node};

/// Returns the heights up to `last_height` for which `node` serves no verifiable header.
fn list_missing_headers(chain: &Chain, node: &mut Node, last_height: u64) -> Vec<u64> {
    let verifier = Verifier::new(chain.genesis.to_committee());
    let is_missing = |height: &u64| {
        let response = node.workers.serving.handle_request(SyncRequest::Headers(Height(*height)));
        let SyncResponse::Headers { chain: Some(headers), .. } = &response else { return true };
        assert_eq!(headers.headers[0], *chain.get_block(*height).block.get_header());
        let events = verifier.verify_messages(vec![(ValidatorIndex(0), Message::SyncResponse(response))]);
        !matches!(events[0], Event::Message { .. })
    };
    (1..=last_height).filter(is_missing).collect()
}

#[test]
fn headers_of_pruned_blocks_survive_a_power_loss_at_every_write() {
    let mut chain = Chain::without_accumulator(40, 3, BLOCK_SPACING);
    chain.config.retained_blocks = Some(1);
    let initial_disk = chain.build_disk(24);
    for operation_count in 0.. {
        let disk = initial_disk.take_snapshot();
        let mut node = chain.boot_node(&disk);
        disk.fail_after_operations(Some(operation_count));
        let is_complete = node.advance_to(30).is_ok();
        disk.lose_power(operation_count);
        let mut node = chain.boot_node(&disk);
        node.advance_to(40).unwrap();
        assert!(node.request_block(20).is_err());
        assert_eq!(list_missing_headers(&chain, &mut node, 40), [0; 0], "{operation_count} operations");
        if is_complete {
            return;
        }
    }
}

#[test]
fn first_retention_of_a_long_chain_archives_every_header_in_files_that_expire() {
    let file_height_count = MAX_CHAINED_HEADERS as u64;
    let mut chain = Chain::without_accumulator(1200, 3, BLOCK_SPACING);
    (chain.config.checkpoint_interval, chain.config.segment_bytes) = (NonZeroU64::new(50), 20_000);
    let disk = chain.build_disk(1150);
    chain.config.retained_blocks = Some(1);
    let mut node = chain.boot_node(&disk);
    node.advance_to(1200).unwrap();
    assert!(node.request_block(2 * file_height_count).is_err());
    assert_eq!(list_missing_headers(&chain, &mut node, 1200), [0; 0]);

    for height in [1200, 1000, 300] {
        let response = node.workers.serving.handle_request(SyncRequest::Ancestors(Height(height)));
        let SyncResponse::Ancestors { headers, .. } = response else { panic!("{response:?}") };
        let expected =
            (1..=height).rev().take(MAX_CHAINED_HEADERS).map(|it| chain.get_block(it).block.get_id());
        assert!(headers.iter().map(|header| header.compute_id()).eq(expected), "height {height}");
    }

    HeaderArchive::new(disk.to_shared()).remove_headers_below(Height(file_height_count + 1)).unwrap();
    assert_eq!(list_missing_headers(&chain, &mut node, 1200), Vec::from_iter(1..file_height_count));
}

#[test]
fn headers_are_archived_only_to_the_end_of_the_epoch_of_the_upgrade() {
    for (upgrade_height, expected_missing) in [(1, 1..=20), (5, 12..=20)] {
        let mut chain = Chain::with_metadata(40, 3, BLOCK_SPACING, |committee, blocks| {
            let height = blocks.len() + 1;
            let added = vec![build_added_validator(0, 1, "a:1".into())];
            let change = ValidatorChange::new(committee, Vec::new(), added);
            Some(BlockMetadata {
                rules_version: if height < upgrade_height { RulesVersion::V4 } else { RulesVersion::V5 },
                validator_change: (height == 10).then(|| approve_change(0, committee, change).into()),
                ..Default::default()
            })
        });
        chain.config.retained_blocks = Some(1);
        let mut node = chain.boot_node(&chain.build_disk(40));
        let is_missing = |height: &u64| {
            let response = node.workers.serving.handle_request(SyncRequest::Headers(Height(*height)));
            matches!(response, SyncResponse::Headers { chain: None, .. })
        };
        assert_eq!(Vec::from_iter((1..=20).filter(is_missing)), Vec::from_iter(expected_missing));
    }
}

/// Returns a chain with a block every second, and the disk of its node at height 200.
fn build_pruning_disk(entry_count: u32) -> (Chain, SimulatedDisk) {
    let mut chain = Chain::with_spacing(600, entry_count, Duration::from_secs(1));
    chain.config.retained_blocks = Some(1);
    let disk = chain.build_disk(200);
    (chain, disk)
}

#[test]
fn blocks_after_a_checkpoint_stay_while_a_peer_reads_it_and_them() {
    let (chain, disk) = build_pruning_disk(1500);
    let mut node = chain.boot_node(&disk);
    for height in (200..=400).step_by(20) {
        node.advance_to(height).unwrap();
        assert!(node.request_chunk(200, 0).is_some(), "height {height}");
    }
    // The peer reads twice as fast as the chain grows.
    for height in 201..=400 {
        node.advance_to(300 + height / 2).unwrap();
        assert!(node.request_block(height).is_ok(), "height {height}");
    }
    node.advance_to(600).unwrap();
    assert!(node.request_block(460).is_err());
}

#[test]
fn peer_that_never_finishes_holds_blocks_of_twice_the_size_of_a_checkpoint() {
    let (chain, disk) = build_pruning_disk(100);
    let mut node = chain.boot_node(&disk);
    for height in (200..=600).step_by(20) {
        node.advance_to(height).unwrap();
        assert!(node.request_chunk(200, 0).is_some(), "height {height}");
    }
    // The history starts at height 475, and 40 blocks are over twice as large as the state.
    assert!(node.request_block(435).is_err());
}

#[test]
fn peer_that_reads_each_new_checkpoint_closes_none_of_another() {
    let chain = Chain::with_spacing(150, 3, Duration::from_secs(1));
    let mut node = chain.boot_node(&chain.build_disk(5));
    let has_chunk = |node: &mut Node, peer_id, height| {
        let request = SyncRequest::Chunk { height: Height(height), index: 0 };
        let response = node.workers.serving.handle_peer_request(peer_id, request);
        matches!(response, SyncResponse::Chunk { bytes: Some(_), .. })
    };
    for height in (5..=150).step_by(5) {
        node.advance_to(height).unwrap();
        assert!(has_chunk(&mut node, 1, height));
        assert!(height > 50 || height % 20 != 5 || has_chunk(&mut node, 2, 5), "height {height}");
    }
    assert!(!has_chunk(&mut node, 2, 5), "the lease has not expired");
}

/// Known issue: a node keeps three deleted checkpoints, and cannot tell their readers from slow honest ones.
#[test]
#[should_panic(expected = "the checkpoint of the fourth peer is closed")]
fn peers_that_hold_every_lease_close_no_checkpoint_of_another() {
    let chain = Chain::with_spacing(60, 3, Duration::from_secs(1));
    let mut node = chain.boot_node(&chain.build_disk(5));
    for height in (5..=60).step_by(5) {
        node.advance_to(height).unwrap();
        for peer_id in (1..=4).filter(|peer_id| 5 * peer_id <= height) {
            let request = SyncRequest::Chunk { height: Height(5 * peer_id), index: 0 };
            let response = node.workers.serving.handle_peer_request(peer_id, request);
            let is_open = matches!(response, SyncResponse::Chunk { bytes: Some(_), .. });
            assert!(is_open || peer_id == 4, "peer {peer_id} at height {height}");
            assert!(is_open, "the checkpoint of the fourth peer is closed");
        }
    }
}

#[test]
fn headers_of_an_abandoned_branch_are_replaced() {
    let [abandoned_chain, chain] = [19, 20].map(|seconds| {
        let mut chain = Chain::without_accumulator(40, 3, Duration::from_secs(seconds));
        chain.config.retained_blocks = Some(1);
        chain
    });
    let disk = abandoned_chain.build_disk(40);
    for (path, _) in disk.list_file_sizes() {
        if path.starts_with("blocks/") || path.starts_with("checkpoints/") {
            disk.to_shared().remove_file(&path).unwrap();
        }
    }
    let mut node = chain.boot_node(&disk);
    node.advance_to(40).unwrap();
    assert_eq!(list_missing_headers(&chain, &mut node, 40), [0; 0]);
}

#[test]
fn checkpoint_stays_open_while_its_history_is_read_and_closes_without_a_request() {
    let chain = Chain::with_spacing(230, 3, Duration::from_secs(1));
    let mut node = chain.boot_node(&chain.build_disk(50));
    assert!(node.request_chunk(50, 0).is_some());
    for height in (55..=150).step_by(5) {
        node.advance_to(height).unwrap();
        node.request_block(height / 5).unwrap();
        node.workers.serving.handle_peer_request(1, SyncRequest::Chunk { height: Height(height), index: 0 });
    }
    assert!(node.request_chunk(50, 0).is_some());
    node.advance_to(230).unwrap();
    assert!([50, 145, 150].iter().all(|height| node.request_chunk(*height, 0).is_none()));
}
