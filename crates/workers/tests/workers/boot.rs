use std::sync::Arc;
use std::time::Duration;

use jonquil_mempool::BlockValidityError;
use jonquil_storage::{FileSystemDisk, SimulatedDisk, StorageError};
use jonquil_types::*;
use jonquil_workers::{WorkerError, read_genesis_state, write_genesis_state};

use crate::harness::*;

/// Runs `run_workload` with a power loss and with an I/O error at each of its disk operations, and on disks
/// that fill up.
fn visit_crash_points<T>(
    initial_disk: &SimulatedDisk,
    mut run_workload: impl FnMut(&SimulatedDisk) -> T,
    mut check_recovery: impl FnMut(&SimulatedDisk, T),
) {
    let healthy_disk = initial_disk.take_snapshot();
    run_workload(&healthy_disk);
    for operation_count in 0..=healthy_disk.get_operation_count() {
        for seed in 0..4 {
            let disk = initial_disk.take_snapshot();
            if seed == 0 {
                disk.set_capacity(Some(initial_disk.get_used_bytes() + operation_count * 101));
            } else {
                disk.fail_after_operations(Some(operation_count));
            }
            let progress = run_workload(&disk);
            if seed == 0 {
                disk.set_capacity(None);
            } else {
                disk.lose_power(operation_count * 4 + seed);
            }
            check_recovery(&disk, progress);
        }
        let disk = initial_disk.take_snapshot();
        disk.fail_after_operations(Some(operation_count));
        let progress = run_workload(&disk);
        disk.fail_after_operations(None);
        check_recovery(&disk, progress);
    }
}

/// Commits the rest of the chain, and checks that a restart keeps it.
fn assert_progress(chain: &Chain, disk: &SimulatedDisk, height: u64) {
    chain.boot_node(disk).advance_to(height).unwrap();
    disk.lose_power(height);
    assert_eq!(chain.boot_node(disk).get_checked_height(), height);
}

#[test]
fn acknowledged_commits_survive_any_crash_with_retention() {
    let mut chain = Chain::new(26, 3);
    chain.config.retained_blocks = Some(0);
    let commit_blocks = |disk: &SimulatedDisk| {
        let Ok(mut node) = chain.boot_from(disk.to_shared()) else { return 0 };
        let result = node.advance_to(21);
        assert!(matches!(result, Ok(()) | Err(WorkerError::Storage(StorageError::Io { .. }))));
        node.synced_height
    };
    visit_crash_points(&SimulatedDisk::new(), commit_blocks, |disk, synced_height| {
        assert!(chain.boot_node(disk).get_checked_height() >= synced_height);
        assert_progress(&chain, disk, 26);
    });
}

#[test]
fn crash_during_a_restore_gives_the_old_or_the_restored_state() {
    let chain = Chain::new(22, 3);
    let mut peer = chain.boot_node(&chain.build_disk(21));
    let restore_snapshot = |disk: &SimulatedDisk| chain.boot_from(disk.to_shared())?.restore_from(&mut peer);
    visit_crash_points(&chain.build_disk(6), restore_snapshot, |disk, result: TestResult| {
        let mut node = chain.boot_node(disk);
        let height = node.get_checked_height();
        assert!(height == 20 || (height == 6 && result.is_err()), "height {height}");
        assert_eq!(node.workers.block_reader.get_last_height(), Some(Height(height)));
        let stored_block = node.workers.block_reader.read_block(Height(14)).ok().flatten();
        assert!(stored_block.as_ref().map_or(height == 6, |block| *block == chain.get_block(14)));
        assert_eq!(node.request_block(14).ok(), stored_block);
        assert_progress(&chain, disk, 22);
    });
}

#[test]
fn bit_flips_never_prevent_a_start_or_reach_a_peer() {
    let chain = Chain::new(20, 3);
    let intact_disk = chain.build_disk(18);
    let mut lowered_count = 0;
    for seed in 0..600 {
        let disk = intact_disk.take_snapshot();
        for flip_index in 0..=seed % 3 {
            disk.flip_random_bit("", seed * 3 + flip_index).unwrap();
        }
        let mut node = chain.boot_node(&disk);
        lowered_count += usize::from(node.get_checked_height() < 18);
        for height in 1..=18 {
            assert!(node.request_block(height).ok().is_none_or(|block| block == chain.get_block(height)));
        }
        node.advance_to(20).unwrap();
    }
    assert!((1..600).contains(&lowered_count));
}

#[test]
fn damaged_checkpoints_fall_back_to_the_older_one_and_then_to_genesis() {
    let mut chain = Chain::new(22, 3);
    for retained_blocks in [None, Some(0)] {
        chain.config.retained_blocks = retained_blocks;
        let disk = chain.build_disk(22);
        damage_file(&disk, &format_checkpoint_path(20));
        let mut node = chain.boot_node(&disk);
        assert_eq!(node.get_checked_height(), 22);
        assert_eq!(node.request_manifest().unwrap().checkpoint.header.height, Height(15));
        damage_file(&disk, &format_checkpoint_path(15));
        assert_eq!(
            chain.boot_node(&disk).get_checked_height(),
            if retained_blocks.is_none() { 22 } else { 0 }
        );
        assert_progress(&chain, &disk, 22);
    }
}

#[test]
fn start_at_a_lower_height_keeps_and_serves_the_later_blocks() {
    let chain = Chain::new(45, 3);
    let mut peer = chain.boot_node(&chain.build_disk(45));
    let disk = chain.build_disk(32);
    // Without the first segment and the checkpoints, no block can be replayed.
    jonquil_storage::remove_segments_below(&disk, Height(8)).unwrap();
    for height in [25, 30] {
        damage_file(&disk, &format_checkpoint_path(height));
    }
    let assert_served_blocks = |node: &mut Node| {
        for height in 8..=32 {
            assert_eq!(node.request_block(height), Ok(chain.get_block(height)));
            assert!(node.workers.block_reader.read_output(Height(height)).unwrap().is_some());
        }
    };
    let mut node = chain.boot_node(&disk);
    assert_eq!((node.get_checked_height(), node.workers.block_reader.get_last_height()), (0, None));
    assert_served_blocks(&mut node);
    node.restore_from(&mut peer).unwrap();
    disk.lose_power(0);
    let mut node = chain.boot_node(&disk);
    assert_eq!(node.get_checked_height(), 45);
    assert_served_blocks(&mut node);
}

#[test]
fn long_replay_that_must_end_at_a_gap_is_omitted_unless_the_node_restores_no_snapshot() {
    let mut chain = Chain::new(65, 3);
    chain.config.segment_bytes = 1;
    // The histories of both checkpoints have the block of the gap.
    for (last_height, gap_height, restores_snapshots, expected_height) in
        [(60, 53, true, 0), (60, 53, false, 52), (30, 23, true, 22)]
    {
        chain.restores_snapshots = restores_snapshots;
        let disk = chain.build_disk(last_height);
        damage_file(&disk, &format!("blocks/{:010}.log", gap_height - 1));
        let mut node = chain.boot_node(&disk);
        assert_eq!(node.get_checked_height(), expected_height);
        assert!((1..=last_height).all(|height| node.request_block(height).is_ok() == (height != gap_height)));
        assert_progress(&chain, &disk, 65);
    }
}

#[test]
fn only_an_archive_starts_from_a_checkpoint_whose_history_is_damaged() {
    // The history of a checkpoint has 25 blocks.
    let mut chain = Chain::with_spacing(35, 3, Duration::from_secs(5));
    chain.config.segment_bytes = 1;
    for (restores_snapshots, expected_height) in [(true, 9), (false, 32)] {
        chain.restores_snapshots = restores_snapshots;
        let disk = chain.build_disk(32);
        damage_file(&disk, "blocks/0000000009.log");
        let node = chain.boot_node(&disk);
        assert_eq!(node.get_checked_height(), expected_height);
        assert!(!node.workers.block_reader.is_available(Height(10)));
    }
}

#[test]
fn skipped_checkpoints_displace_no_other_and_stay_until_a_newer_one() {
    let chain = Chain::new(35, 3);
    let disk = chain.build_disk(30);
    let list_checkpoints = || {
        let paths = Vec::from_iter(disk.list_file_sizes().into_iter().map(|entry| entry.0));
        Vec::from_iter((1..=35).filter(|height| paths.contains(&format_checkpoint_path(*height))))
    };
    for (path, _) in disk.list_file_sizes().iter().filter(|(path, _)| path.starts_with("blocks/")) {
        disk.to_shared().remove_file(path).unwrap();
    }
    let mut node = chain.boot_node(&disk);
    for (height, expected) in [(15, &[10, 15, 25, 30][..]), (25, &[20, 25, 30]), (35, &[30, 35])] {
        node.advance_to(height).unwrap();
        assert_eq!(node.request_manifest().unwrap().checkpoint.header.height, Height(height));
        assert_eq!(list_checkpoints(), expected);
    }
}

#[test]
fn replay_set_covers_the_blocks_before_and_after_the_checkpoint() {
    let chain = Chain::new(22, 3);
    let mempool = chain.boot_node(&chain.build_disk(21)).boot_state.mempool;
    let next_block = chain.get_block(22).block;
    assert_eq!(mempool.create_validator().check_block(&next_block), Ok(()));
    for height in [20, 21] {
        let transactions = chain.get_block(height).block.get_transactions().to_vec();
        let replay =
            Block::new(next_block.get_header().get_position(), BlockMetadata::default(), transactions);
        assert!(matches!(
            mempool.create_validator().check_block(&replay),
            Err(BlockValidityError::ReplayedNonce(_))
        ));
    }
}

#[test]
fn replay_set_covers_the_history_before_the_recent_blocks() {
    let chain = Chain::with_spacing(21, 3, Duration::from_secs(2));
    let mempool = chain.boot_node(&chain.build_disk(20)).boot_state.mempool;
    let transactions = chain.get_block(5).block.get_transactions().to_vec();
    let mut position = chain.get_block(21).block.get_header().get_position();
    position.time.0 = transactions[0].get_window().expires_at.0 - 1;
    let replay = Block::new(position, BlockMetadata::default(), transactions);
    assert!(matches!(
        mempool.create_validator().check_block(&replay),
        Err(BlockValidityError::ReplayedNonce(_))
    ));
}

#[test]
fn signing_state_and_locked_body_survive_many_later_rounds() {
    let chain = Chain::new(3, 3);
    let disk = chain.build_disk(3);
    let mut node = chain.boot_node(&disk);
    assert_eq!(node.boot_state.signing_state, None);
    let bodies: Vec<_> = (0..20).map(|round| chain.build_block(4, &[round])).collect();
    bodies.iter().try_for_each(|block| node.write_record(BlockRecord::Body(block.clone()))).unwrap();
    let vote = Vote { height: Height(4), round: Round(0), ballot: Ballot::Prevote(Some(bodies[0].get_id())) };
    let newest_vote = Vote { round: Round(19), ballot: Ballot::Prevote(Some(bodies[19].get_id())), ..vote };
    let state = SigningState {
        votes: vec![SignedVote {
            vote: newest_vote,
            signer: ValidatorIndex(0),
            signature: Signature([0; 64]),
        }],
        locks: vec![testing::build_lock(Certificate { vote, signatures: Vec::new() })],
        ..Default::default()
    };
    node.workers.vote_log.write_states([(1, SigningState::default()), (2, state.clone())]).unwrap();
    disk.lose_power(0);
    let boot_state = chain.boot_node(&disk).boot_state;
    assert_eq!(boot_state.signing_state, Some(state));
    assert!(
        boot_state.undecided_blocks.contains(&bodies[0]) && boot_state.undecided_blocks.contains(&bodies[19])
    );
    assert_eq!(boot_state.undecided_blocks.len(), 2);
}

#[test]
fn locked_body_is_recovered_from_an_intact_commit_above_a_torn_one() {
    let mut chain = Chain::new(3, 3);
    chain.config.segment_bytes = u64::MAX;
    let disk = SimulatedDisk::new();
    let mut node = chain.boot_node(&disk);
    node.advance_to(1).unwrap();
    let path = "blocks/0000000000.log";
    let first_commit_end = disk.get_unpadded_size(path).unwrap();
    node.advance_to(3).unwrap();
    let block = chain.get_block(3).block;
    let vote = Vote { height: Height(3), round: Round(0), ballot: Ballot::Prevote(Some(block.get_id())) };
    let locks = vec![testing::build_lock(Certificate { vote, signatures: Vec::new() })];
    node.workers.vote_log.write_states([(1, SigningState { locks, ..Default::default() })]).unwrap();
    disk.edit_file(path, |bytes| bytes[first_commit_end + 20] ^= 1).unwrap();
    for _ in 0..2 {
        let node = chain.boot_node(&disk);
        assert_eq!((node.get_checked_height(), node.boot_state.undecided_blocks), (1, vec![block.clone()]));
    }
}

#[test]
fn replayed_result_that_differs_from_its_certificate_is_an_error() {
    let chain = Chain::new(3, 3);
    let disk = chain.build_disk(2);
    let certified = chain.certify_block(chain.get_block(3).block, Hash::default());
    chain.boot_node(&disk).write_record(BlockRecord::Commit { certified, output: None }).unwrap();
    let message = chain.boot_from(disk.to_shared()).err().unwrap().to_string();
    assert!(message.contains("height 3"), "{message}");
}

#[test]
fn wrong_genesis_is_an_error_and_deletes_nothing() {
    let (chain, mut other_chain) = (Chain::new(7, 3), Chain::new(0, 4));
    let disk = chain.build_disk(7);
    let result = other_chain.boot_from(disk.to_shared());
    assert!(matches!(result, Err(WorkerError::Storage(StorageError::WrongChain { .. }))));
    assert_eq!(chain.boot_node(&disk).get_checked_height(), 7);
    other_chain.genesis_state = chain.genesis_state.clone();
    let result = other_chain.boot_from(SimulatedDisk::new().to_shared());
    assert!(matches!(result, Err(WorkerError::GenesisRootMismatch { .. })));
}

#[test]
fn node_restarts_from_the_real_disk() {
    let directory = tempfile::tempdir().unwrap();
    let mut chain = Chain::new(22, 40_000);
    chain.config.retained_blocks = Some(1);
    let state_path = directory.path().join("genesis.state");
    write_genesis_state(&state_path, &chain.genesis_state).unwrap();
    chain.genesis_state = read_genesis_state(&state_path, chain.genesis.state_root).unwrap();
    assert!(
        read_genesis_state(&state_path, Hash::default()).unwrap_err().to_string().contains("genesis.state")
    );
    for (expected_height, next_height) in [(0, 12), (12, 22), (22, 22)] {
        let disk = FileSystemDisk::open_exclusive(directory.path().join("data")).unwrap();
        let mut node = chain.boot_from(Arc::new(disk)).unwrap();
        assert_eq!(node.get_checked_height(), expected_height);
        node.advance_to(next_height).unwrap();
    }
}

#[test]
fn certified_block_with_unknown_rules_stops_the_start_and_is_kept() {
    let chain = Chain::new(3, 3);
    let disk = chain.build_disk(2);
    let version = RulesVersion(RulesVersion::LATEST.0 + 1);
    let position = chain.get_block(3).block.get_header().get_position();
    let block =
        Block::new(position, BlockMetadata { rules_version: version, ..Default::default() }, Vec::new());
    let certified = chain.certify_block(block.into(), Default::default());
    chain.boot_node(&disk).write_record(BlockRecord::Commit { certified, output: None }).unwrap();
    for _ in 0..2 {
        let message = chain.boot_from(disk.to_shared()).map(drop).unwrap_err().to_string();
        assert!(message.starts_with(&format!("block 3 has execution rules version {version},")), "{message}");
    }
}
