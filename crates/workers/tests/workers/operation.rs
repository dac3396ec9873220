use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{Event, ExecutionJob, Message, SnapshotManifest, SyncResponse, Verifier};
use jonquil_storage::{Checkpoint, CheckpointMetadata, CheckpointWriter, SimulatedDisk};
use jonquil_types::*;
use jonquil_workers::{ExecutionOutcome, WorkerError};

use crate::harness::*;

/// Fills several snapshot chunks.
const LARGE_ENTRY_COUNT: u32 = 40_000;

#[test]
fn queued_signing_states_cost_one_durable_write_and_one_durable_rename() {
    let (chain, disk) = (Chain::new(0, 3), SimulatedDisk::new());
    let mut vote_log = chain.boot_node(&disk).workers.vote_log;
    vote_log.write_states([(1, SigningState::default())]).unwrap();
    let operation_count = disk.get_operation_count();
    let event = vote_log.write_states((2..=5).map(|sequence| (sequence, SigningState::default()))).unwrap();
    assert!(matches!(event, Some(Event::VoteLogSynced(5))));
    assert_eq!(disk.get_operation_count() - operation_count, 4);
}

#[test]
fn commit_is_acknowledged_before_a_later_body_is_written() {
    let chain = Chain::new(3, 3);
    let build_body = |height| BlockRecord::Body(chain.get_block(height).block);
    let build_commit = |height| BlockRecord::Commit { certified: chain.get_block(height), output: None };
    let records = [build_body(1), build_commit(1), build_commit(2), build_body(3), build_commit(3)];
    let mut queue: VecDeque<_> = (1..).zip(records).collect();
    let mut block_log = chain.boot_node(&SimulatedDisk::new()).workers.block_log;
    assert!(matches!(block_log.write_batch(&mut queue).unwrap(), Some(Event::BlockLogSynced(3))));
    assert!(matches!(block_log.write_batch(&mut queue).unwrap(), Some(Event::BlockLogSynced(5))));
    assert!(block_log.write_batch(&mut queue).unwrap().is_none());
}

#[test]
fn backlog_of_alternating_bodies_and_commits_takes_two_batches() {
    let chain = Chain::new(12, 3);
    let records = (1..=12).map(|height| chain.get_block(height)).flat_map(|certified| {
        [BlockRecord::Body(certified.block.clone()), BlockRecord::Commit { certified, output: None }]
    });
    let mut queue: VecDeque<_> = (1..).zip(records).collect();
    let mut block_log = chain.boot_node(&SimulatedDisk::new()).workers.block_log;
    assert!(matches!(block_log.write_batch(&mut queue).unwrap(), Some(Event::BlockLogSynced(22))));
    assert!(matches!(block_log.write_batch(&mut queue).unwrap(), Some(Event::BlockLogSynced(24))));
}

#[test]
fn only_a_matching_certificate_publishes_an_overlay() {
    let chain = Chain::new(2, 3);
    let mut node = chain.boot_node(&SimulatedDisk::new());
    let certified = chain.get_block(1);
    for block in
        [certified.block.clone()].into_iter().chain((0..40).map(|round| chain.build_block(1, &[round])))
    {
        node.run_job(ExecutionJob::Execute(block)).unwrap();
    }
    let wrong_result = chain.certify_block(chain.build_block(1, &[39]), Hash::default());
    assert!(matches!(node.run_job(ExecutionJob::Commit(wrong_result)), Err(WorkerError::Apply(_))));
    assert_eq!(node.get_checked_height(), 0);
    let outcomes = node.run_job(ExecutionJob::Commit(certified.clone())).unwrap();
    let [ExecutionOutcome::Committed(committed)] = &outcomes[..] else { panic!("{outcomes:?}") };
    assert_eq!(committed.block, certified.block);
    assert_eq!(committed.receipt_tree.get_root(), committed.certified.result.receipts_root);
    assert_eq!(node.get_checked_height(), 1);
}

#[test]
fn history_spans_one_validity_window_and_one_window_of_heights() {
    for (spacing_seconds, height, expected_start) in
        [(5, 20, 1), (5, 30, 6), (5, 35, 11), (20, 10, 1), (20, 20, 9)]
    {
        let chain = Chain::with_spacing(height, 3, Duration::from_secs(spacing_seconds));
        let mut node = chain.boot_node(&SimulatedDisk::new());
        assert_eq!(node.request_manifest(), None);
        node.advance_to(height).unwrap();
        let manifest = node.request_manifest().unwrap();
        assert_eq!(manifest.checkpoint.header.height, Height(height));
        assert_eq!(manifest.history_header.height, Height(expected_start));
        assert_eq!(manifest.history_certificate, chain.get_block(expected_start).certificate);
    }
}

/// Version 0.1.0 started the history at the newest block that is a validity window older, here the parent.
#[test]
fn short_history_of_an_old_checkpoint_is_extended_to_a_window_of_heights() {
    let chain = Chain::with_spacing(20, 3, limits::MAX_VALIDITY_WINDOW);
    let disk = chain.build_disk(20);
    let path = format_checkpoint_path(20);
    let checkpoint = Checkpoint::open_file(&*disk.to_shared(), &path).unwrap();
    let mut writer = CheckpointWriter::create_file(disk.to_shared(), &path).unwrap();
    writer.append_chunk(&checkpoint.read_chunk(0).unwrap().unwrap()).unwrap();
    let metadata = CheckpointMetadata { history_start: Height(19), ..checkpoint.get_metadata().clone() };
    writer.finish_file(&metadata).unwrap();

    let manifest = chain.boot_node(&disk).request_manifest().unwrap();
    assert_eq!((manifest.history_header.height, manifest.checkpoint.header.height), (Height(9), Height(20)));
    let message = Message::SyncResponse(SyncResponse::Manifest(Some(manifest)));
    let events =
        Verifier::new(chain.genesis.to_committee()).verify_messages(vec![(ValidatorIndex(0), message)]);
    assert!(matches!(events[..], [Event::Message { .. }]), "{events:?}");
}

#[test]
fn checkpoints_are_deferred_for_at_most_eight_intervals_also_across_a_restart() {
    let chain = Chain::new(55, 3);
    let disk = chain.build_disk(5);
    let advance_node = |node: &mut Node, is_deferred, height| {
        node.run_job(ExecutionJob::DeferCheckpoints(is_deferred)).unwrap();
        node.advance_to(height).unwrap();
        node.request_manifest().unwrap().checkpoint.header.height.0
    };
    assert_eq!(advance_node(&mut chain.boot_node(&disk), true, 30), 5);
    let mut node = chain.boot_node(&disk);
    assert_eq!(advance_node(&mut node, true, 44), 5);
    assert_eq!(advance_node(&mut node, true, 51), 45);
    assert_eq!(advance_node(&mut node, false, 55), 55);
}

#[test]
fn checkpoint_waits_for_the_fsync_of_its_block() {
    let chain = Chain::new(5, 3);
    let mut node = chain.boot_node(&chain.build_disk(4));
    node.run_job(ExecutionJob::Commit(chain.get_block(5))).unwrap();
    assert!((0..10).all(|_| node.workers.checkpoint.run_step().unwrap().is_some()));
    assert_eq!(node.request_manifest(), None);
    node.write_record(BlockRecord::Commit { certified: chain.get_block(5), output: None }).unwrap();
    node.complete_checkpoint().unwrap();
    assert!(node.request_manifest().is_some());
}

#[test]
fn slow_checkpoint_holds_its_own_height_and_a_restore_replaces_one_in_progress() {
    let chain = Chain::new(21, LARGE_ENTRY_COUNT);
    let mut peer = chain.boot_node(&chain.build_disk(14));
    (15..=21).try_for_each(|_| peer.commit_next_block()).unwrap();
    let pauses: Vec<_> = std::iter::from_fn(|| peer.workers.checkpoint.run_step().unwrap()).collect();
    assert!(pauses.len() > 1 && pauses.contains(&chain.config.checkpoint_pause));

    let disk = chain.build_disk(4);
    let mut node = chain.boot_node(&disk);
    node.commit_next_block().unwrap();
    node.workers.checkpoint.run_step().unwrap();
    node.restore_from(&mut peer).unwrap();
    assert_eq!(node.get_checked_height(), 15);
    assert!(
        matches!(node.workers.checkpoint.take_event(), Some(jonquil_engine::Event::RestoreSynced(height)) if height.0 == 15)
    );
    assert!(peer.workers.checkpoint.take_event().is_none());
    assert_eq!(node.request_manifest(), peer.request_manifest());
    assert!(disk.list_file_sizes().iter().all(|(path, _)| !path.ends_with(".tmp")));
}

#[test]
fn restore_rejects_bad_chunks_and_keeps_the_state_until_complete() {
    let chain = Chain::new(5, LARGE_ENTRY_COUNT);
    let (mut peer, mut node) =
        (chain.boot_node(&chain.build_disk(5)), chain.boot_node(&SimulatedDisk::new()));
    let (manifest, chunk) = (peer.request_manifest().unwrap(), peer.request_chunk(5, 0).unwrap());
    let false_manifest = SnapshotManifest { chunk_count: 1, ..(*manifest).clone() };
    node.run_job(ExecutionJob::BeginRestore(Arc::new(false_manifest))).unwrap();
    assert!(!node.restore_chunk(0, chunk.clone()));

    node.run_job(ExecutionJob::BeginRestore(manifest)).unwrap();
    let mut forged_chunk = chunk.clone();
    forged_chunk[chunk.len() / 2] ^= 1;
    for (index, bytes) in [(1, chunk.clone()), (0, forged_chunk), (0, Vec::new())] {
        assert!(!node.restore_chunk(index, bytes));
    }
    assert!(node.restore_chunk(0, chunk));
    assert!(node.run_job(ExecutionJob::FinishRestore).is_err());
    assert_eq!(node.get_checked_height(), 0);
}

#[test]
fn damage_found_while_serving_is_reported_as_unavailable() {
    let chain = Chain::new(16, 3);
    let disk = chain.build_disk(16);
    let mut node = chain.boot_node(&disk);
    damage_file(&disk, "blocks/0000000000.log");
    damage_file(&disk, &format_checkpoint_path(15));
    assert!(node.request_block(1).is_err() && node.request_block(2).is_ok());
    assert!(node.request_block(0).is_err() && node.request_block(u64::MAX).is_err());
    for (height, index) in [(15, 0), (10, u32::MAX), (u64::MAX, 0)] {
        assert_eq!(node.request_chunk(height, index), None);
    }
    assert_eq!(node.request_manifest().unwrap().checkpoint.header.height, Height(10));
}

#[test]
fn retention_keeps_the_configured_blocks_and_the_history_of_both_checkpoints() {
    let mut chain = Chain::new(30, 3);
    // The older checkpoint is at height 25, and a segment holds at most four blocks.
    for (retained_blocks, first_needed_height) in [(0, 14), (20, 11)] {
        chain.config.retained_blocks = Some(retained_blocks);
        let mut node = chain.boot_node(&chain.build_disk(30));
        let Height(earliest_height) = node.request_block(1).unwrap_err();
        assert!(
            (first_needed_height - 3..=first_needed_height).contains(&earliest_height),
            "{earliest_height}"
        );
        assert!((earliest_height..=30).all(|height| node.request_block(height).is_ok()));
    }
}

#[test]
fn checkpoint_heights_follow_a_change_of_the_block_interval_with_or_without_a_restart() {
    let new_interval = Duration::from_millis(100);
    let parameters = ParameterChange { block_interval_us: Some(100_000), settings: Vec::new() };
    let mut chain = Chain::with_changes(600, 3, Duration::from_secs(1), |committee, height| {
        (height == 3).then(|| ValidatorChange::from_parameters(committee, parameters.clone()))
    });
    (chain.config.checkpoint_interval, chain.config.segment_bytes) = (None, 1 << 20);
    let interval = chain.config.get_checkpoint_interval(new_interval).get();
    assert!(interval > chain.config.get_checkpoint_interval(chain.genesis.block_interval).get());

    let mut running = chain.boot_node(&SimulatedDisk::new());
    running.advance_to(interval).unwrap();
    let (restarted, mut restored) =
        (chain.boot_node(&chain.build_disk(5)), chain.boot_node(&SimulatedDisk::new()));
    restored
        .write_record(BlockRecord::ChangeProof(ChangeProof::from_block(&chain.get_block(3)).unwrap().into()))
        .unwrap();
    restored.restore_from(&mut running).unwrap();
    for mut node in [running, restarted, restored] {
        node.advance_to(2 * interval - 1).unwrap();
        assert_eq!(node.request_manifest().unwrap().checkpoint.header.height, Height(interval));
    }
}

/// Returns a chain with a change at height 3, whose state is too large for a checkpoint at each multiple of the default
/// interval, and that interval.
fn build_chain_with_sparse_checkpoints(block_count: u64) -> (Chain, u64) {
    let parameters = ParameterChange { block_interval_us: Some(200_000), settings: Vec::new() };
    let mut chain = Chain::with_changes(block_count, 40_000, Duration::from_secs(1), |committee, height| {
        (height == 3).then(|| ValidatorChange::from_parameters(committee, parameters.clone()))
    });
    (chain.config.checkpoint_interval, chain.config.segment_bytes) = (None, 1 << 20);
    let interval = chain.config.get_checkpoint_interval(chain.genesis.block_interval).get();
    (chain, interval)
}

fn get_checkpoint_height(node: &mut Node) -> Option<u64> {
    node.request_manifest().map(|manifest| manifest.checkpoint.header.height.0)
}

#[test]
fn start_writes_the_interrupted_first_checkpoint_of_an_epoch() {
    let (chain, interval) = build_chain_with_sparse_checkpoints(520);
    for stop_height in [interval, interval + 7] {
        let disk = chain.build_disk(interval - 1);
        let mut node = chain.boot_node(&disk);
        (interval..=stop_height).try_for_each(|_| node.commit_next_block()).unwrap();
        drop(node);
        // The second start interrupts the write again.
        chain.boot_node(&disk).workers.checkpoint.run_step().unwrap();

        let mut node = chain.boot_node(&disk);
        assert_eq!(get_checkpoint_height(&mut node), None);
        node.complete_checkpoint().unwrap();
        assert_eq!(get_checkpoint_height(&mut node), Some(interval));
        let mut restored = chain.boot_node(&SimulatedDisk::new());
        let proof = ChangeProof::from_block(&chain.get_block(3)).unwrap();
        restored.write_record(BlockRecord::ChangeProof(proof.into())).unwrap();
        restored.restore_from(&mut node).unwrap();
        assert_eq!(restored.get_checked_height(), interval);

        let mut node = chain.boot_node(&disk);
        assert_eq!(node.workers.checkpoint.run_step().unwrap(), None);
        node.advance_to(4 * interval - 1).unwrap();
        assert_eq!(get_checkpoint_height(&mut node), Some(interval));
        node.advance_to(4 * interval).unwrap();
        assert_eq!(get_checkpoint_height(&mut node), Some(4 * interval));
    }
}

#[test]
fn periodic_checkpoint_replaces_that_of_a_replayed_height() {
    let (chain, interval) = build_chain_with_sparse_checkpoints(520);
    for step_count in [0, 1] {
        let disk = SimulatedDisk::new();
        let mut node = chain.boot_node(&disk);
        (1..4 * interval).try_for_each(|_| node.commit_next_block()).unwrap();
        drop(node);

        let mut node = chain.boot_node(&disk);
        assert!((0..step_count).all(|_| node.workers.checkpoint.run_step().unwrap().is_some()));
        node.advance_to(4 * interval).unwrap();
        assert_eq!(get_checkpoint_height(&mut node), Some(4 * interval));
        let paths = Vec::from_iter(disk.list_file_sizes().into_iter().map(|(path, _)| path));
        assert_eq!(paths.iter().filter(|path| path.starts_with("checkpoints/")).count(), 1, "{paths:?}");
    }
}

#[test]
fn first_checkpoint_of_an_epoch_is_not_deferred() {
    let (chain, interval) = build_chain_with_sparse_checkpoints(520);
    for start_height in [0, 5] {
        let mut node = chain.boot_node(&chain.build_disk(start_height));
        node.run_job(ExecutionJob::DeferCheckpoints(true)).unwrap();
        node.advance_to(4 * interval).unwrap();
        assert_eq!(get_checkpoint_height(&mut node), Some(interval));
    }
}

#[test]
fn first_checkpoint_of_the_newest_epoch_follows_the_active_one() {
    let parameters = ParameterChange { block_interval_us: Some(200_000), settings: Vec::new() };
    let mut chain = Chain::with_changes(520, 40_000, Duration::from_secs(1), |committee, height| {
        [3, 131, 259]
            .contains(&height)
            .then(|| ValidatorChange::from_parameters(committee, parameters.clone()))
    });
    (chain.config.checkpoint_interval, chain.config.segment_bytes) = (None, 1 << 20);
    assert_eq!(chain.config.get_checkpoint_interval(chain.genesis.block_interval).get(), 128);
    let disk = SimulatedDisk::new();
    let mut node = chain.boot_node(&disk);
    node.run_job(ExecutionJob::DeferCheckpoints(true)).unwrap();
    (0..520).try_for_each(|_| node.commit_next_block()).unwrap();

    let mut heights = Vec::new();
    while node.workers.checkpoint.run_step().unwrap().is_some() {
        heights.extend(get_checkpoint_height(&mut node));
    }
    heights.extend(get_checkpoint_height(&mut node));
    heights.dedup();
    assert_eq!(heights, [128, 384]);
    drop(node);
    assert_eq!(chain.boot_node(&disk).get_checked_height(), 520);
}
