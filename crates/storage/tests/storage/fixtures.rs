//! Values to store, and the enumeration of crash points.

use std::sync::Arc;

use jonquil_storage::SimulatedDisk;
use jonquil_types::testing::sign_transaction;
use jonquil_types::*;

const POWER_LOSS_SEEDS: u64 = 12;

/// Storage verifies no signature.
pub fn build_certificate(height: u64, signer_count: u16) -> Certificate {
    let vote = Vote { height: Height(height), round: Round(0), ballot: Ballot::Precommit(None) };
    Certificate {
        vote,
        signatures: (0..signer_count).map(|index| (ValidatorIndex(index), Signature([7; 64]))).collect(),
    }
}

pub fn build_block(height: u64, round: u32) -> Arc<Block> {
    let position = BlockPosition { height: Height(height), round: Round(round), ..BlockPosition::default() };
    let transaction = sign_transaction(ChainId::default(), 0, height, Timestamp(0), &[9; 300]);
    Arc::new(Block::new(position, BlockMetadata::default(), vec![transaction]))
}

pub fn build_certified_block(height: u64) -> CertifiedBlock {
    CertifiedBlock { block: build_block(height, 0), certificate: build_certificate(height, 2) }
}

pub fn build_output(height: u64) -> ExecutionOutput {
    let mut receipts = Receipts::default();
    receipts.push_receipt(&height);
    receipts.events.push_topic(3, encode_value(&height));
    ExecutionOutput {
        result: ExecutionResult { state_root: hash_value("test", &height), ..Default::default() },
        receipts,
    }
}

pub fn build_commit(height: u64) -> BlockRecord {
    BlockRecord::Commit {
        certified: build_certified_block(height),
        output: Some(Arc::new(build_output(height))),
    }
}

/// Stops `run_workload` at each of its disk operations, with and without a power loss, and passes the
/// disk and the workload's result to `check_recovery`. Then does the same with a disk that fills up.
pub fn visit_crash_points<T>(
    initial_disk: &SimulatedDisk,
    run_workload: impl Fn(&SimulatedDisk) -> T,
    check_recovery: impl Fn(&SimulatedDisk, T),
) {
    let healthy_disk = initial_disk.take_snapshot();
    run_workload(&healthy_disk);
    for operation_count in 0..=healthy_disk.get_operation_count() {
        for seed in 0..=POWER_LOSS_SEEDS {
            let disk = initial_disk.take_snapshot();
            disk.fail_after_operations(Some(operation_count));
            let progress = run_workload(&disk);
            match seed {
                0 => disk.fail_after_operations(None),
                _ => disk.lose_power(operation_count * POWER_LOSS_SEEDS + seed),
            }
            check_recovery(&disk, progress);
        }
    }
    for capacity_bytes in (0..healthy_disk.get_used_bytes()).step_by(97) {
        let disk = initial_disk.take_snapshot();
        disk.set_capacity(Some(capacity_bytes));
        let progress = run_workload(&disk);
        disk.set_capacity(None);
        check_recovery(&disk, progress);
    }
}

pub fn read_file(disk: &SimulatedDisk, path: &str) -> Vec<u8> {
    let mut content = Vec::new();
    disk.edit_file(path, |bytes| content.clone_from(bytes)).unwrap();
    content
}

pub fn copy_with_edit(disk: &SimulatedDisk, path: &str, edit: impl FnOnce(&mut Vec<u8>)) -> SimulatedDisk {
    let copy = disk.take_snapshot();
    copy.edit_file(path, edit).unwrap();
    copy
}

/// Visits one copy of `disk` per byte of its files, with one bit of that byte flipped.
pub fn visit_bit_flips(disk: &SimulatedDisk, mut check: impl FnMut(&SimulatedDisk, usize)) {
    for (path, size) in disk.list_file_sizes() {
        for offset in 0..size {
            check(&copy_with_edit(disk, &path, |bytes| bytes[offset] ^= 1 << (offset % 8)), offset);
        }
    }
}
