use std::ops::RangeInclusive;
use std::sync::Arc;

use jonquil_storage::{
    BlockLog, BlockReader, FileSystemDisk, ReadFault, SimulatedDisk, StorageError, StorageResult,
    discard_damage,
};
use jonquil_types::{BlockRecord, Height};

use crate::fixtures::*;

/// Holds three test blocks.
pub const SEGMENT_BYTES: u64 = 2500;
const HEADER_BYTES: usize = 12;

pub fn open_log(disk: &SimulatedDisk) -> BlockLog {
    BlockLog::open_log(disk.to_shared(), SEGMENT_BYTES).unwrap()
}

pub fn write_commits(log: &mut BlockLog, heights: RangeInclusive<u64>) {
    heights.for_each(|height| log.append_record(&build_commit(height)).unwrap());
    log.sync_records().unwrap();
}

fn build_disk(heights: RangeInclusive<u64>) -> SimulatedDisk {
    let disk = SimulatedDisk::new();
    write_commits(&mut open_log(&disk), heights);
    disk
}

pub fn assert_commits(reader: &BlockReader, heights: RangeInclusive<u64>) {
    for height in heights {
        assert_eq!(reader.read_block(Height(height)).unwrap(), Some(build_certified_block(height)));
        assert_eq!(reader.read_output(Height(height)).unwrap(), Some(build_output(height)));
        let certified = reader.read_certified_header(Height(height)).unwrap().unwrap();
        assert_eq!(
            (certified.header.height, certified.result),
            (Height(height), build_output(height).result)
        );
    }
}

#[test]
fn commit_does_not_write_a_stored_body_again() {
    let disk = SimulatedDisk::new();
    let mut log = open_log(&disk);
    let body = BlockRecord::Body(build_block(1, 0));
    for record in [&body, &body, &build_commit(1)] {
        log.append_record(record).unwrap();
    }
    assert_eq!(disk.get_used_bytes(), build_disk(1..=1).get_used_bytes());
    assert_commits(log.get_reader(), 1..=1);
    assert_eq!(log.list_undecided_blocks(), []);
}

#[test]
fn acknowledged_records_survive_any_crash() {
    // Each body precedes the commit of its parent, so every rotation has an undecided body to copy.
    let records: Vec<_> = (1..=7)
        .flat_map(|height| [BlockRecord::Body(build_block(height + 1, 0)), build_commit(height)])
        .collect();
    let count_acknowledged = |disk: &SimulatedDisk| {
        let Ok(mut log) = BlockLog::open_log(disk.to_shared(), SEGMENT_BYTES) else { return 0 };
        records
            .iter()
            .take_while(|record| log.append_record(record).and_then(|()| log.sync_records()).is_ok())
            .count() as u64
    };
    visit_crash_points(&SimulatedDisk::new(), count_acknowledged, |disk, record_count| {
        let last_height = open_log(disk).get_reader().get_last_height().unwrap_or_default().0;
        assert!(last_height >= record_count / 2);
        disk.lose_power(record_count);
        let mut log = open_log(disk);
        let body_height = record_count.div_ceil(2) + 1;
        if record_count > 0 && last_height < body_height {
            let block = build_block(body_height, 0);
            assert_eq!(log.read_undecided_block(block.get_id()).unwrap(), Some(block));
        }
        write_commits(&mut log, last_height + 1..=last_height + 1);
        assert_commits(log.get_reader(), 1..=last_height + 1);
    });
}

#[test]
fn crash_during_recovery_loses_nothing() {
    let (disk, block) = (build_disk(1..=4), build_block(6, 1));
    let mut log = open_log(&disk);
    log.append_record(&BlockRecord::Body(block.clone())).unwrap();
    write_commits(&mut log, 5..=5);
    let recover_log = |disk: &SimulatedDisk| {
        BlockLog::open_log(disk.to_shared(), SEGMENT_BYTES).map(|mut log| log.set_last_height(Height(2)))
    };
    visit_crash_points(&disk, recover_log, |disk, _: StorageResult<()>| {
        let log = open_log(disk);
        assert_commits(log.get_reader(), 1..=5);
        assert_eq!(log.read_undecided_block(block.get_id()).unwrap().as_ref(), Some(&block));
    });
}

#[test]
fn tail_torn_at_any_byte_keeps_the_complete_commits() {
    let disk = build_disk(1..=2);
    let (path, full_size) = disk.list_file_sizes().remove(0);
    let first_commit_end = build_disk(1..=1).get_used_bytes() as usize;
    for size in 0..full_size {
        let mut log = open_log(&copy_with_edit(&disk, &path, |bytes| bytes.truncate(size)));
        let expected_height = u64::from(size >= first_commit_end);
        assert_eq!(log.get_reader().get_last_height().unwrap_or_default().0, expected_height, "size {size}");
        write_commits(&mut log, expected_height + 1..=2);
        assert_commits(log.get_reader(), 1..=2);
    }
}

#[test]
fn bit_flip_is_detected_and_never_returned() {
    let expected: Vec<_> =
        (1..=4).map(|height| (build_certified_block(height), build_output(height))).collect();
    let intact_disk = build_disk(1..=4);
    let log_paths = Vec::from_iter(
        intact_disk.list_file_sizes().into_iter().map(|entry| entry.0).filter(|path| path.ends_with(".log")),
    );
    let read_log_headers = |disk: &SimulatedDisk| {
        Vec::from_iter(log_paths.iter().map(|path| read_file(disk, path)[..HEADER_BYTES].to_vec()))
    };
    visit_bit_flips(&intact_disk, |disk, offset| {
        let is_in_log_header = read_log_headers(disk) != read_log_headers(&intact_disk);
        let is_in_index = log_paths.iter().all(|path| read_file(disk, path) == read_file(&intact_disk, path));
        let reader = open_log(disk).get_reader().clone();
        let mut unavailable_count = 0;
        for (height, (expected_block, expected_output)) in (1..).map(Height).zip(&expected) {
            let block = discard_damage(reader.read_block(height)).unwrap().flatten();
            let output = discard_damage(reader.read_output(height)).unwrap().flatten();
            unavailable_count += usize::from(block.is_none() || output.is_none());
            assert!(block.is_none_or(|block| block == *expected_block), "offset {offset}");
            assert!(output.is_none_or(|output| output == *expected_output), "offset {offset}");
        }
        assert_eq!(unavailable_count == 0, is_in_log_header || is_in_index, "offset {offset}");
    });
}

const INDEX_PATH: &str = "blocks/0000000000-1-3.index";

#[test]
fn read_rebuilds_a_damaged_index_each_time_and_denies_no_height() {
    let disk = build_disk(1..=4);
    let reader = open_log(&disk).get_reader().clone();
    for offset in 0..read_file(&disk, INDEX_PATH).len() {
        disk.edit_file(INDEX_PATH, |bytes| bytes[offset] ^= 1).unwrap();
        assert!((1..=4).all(|height| reader.verify_commit(Height(height)).is_some()), "offset {offset}");
    }
    disk.to_shared().remove_file(INDEX_PATH).unwrap();
    assert_commits(&reader, 1..=4);
}

#[test]
fn heights_of_an_index_that_cannot_be_rebuilt_are_unreadable_and_not_damaged() {
    let disk = build_disk(1..=4);
    let reader = open_log(&disk).get_reader().clone();
    disk.edit_file(INDEX_PATH, |bytes| bytes[0] ^= 1).unwrap();
    disk.set_capacity(Some(0));
    for height in (1..=3).map(Height) {
        assert!(matches!(reader.locate_commit(height), Err(StorageError::Unreadable { .. })));
        assert_eq!(reader.find_unreadable_height(height), height);
    }
    disk.set_capacity(None);
    assert!(reader.rebuild_indexes().unwrap());
    assert_eq!(reader.find_missing_height(Height(4)), Height(0));
}

#[test]
fn failed_rebuild_of_an_index_is_repeated() {
    type Retry = fn(&BlockReader);
    let retries: [Retry; 2] = [
        |reader| assert!(reader.rebuild_indexes().unwrap()),
        |reader| assert!((0..4).any(|_| reader.verify_commit(Height(1)).is_some())),
    ];
    for retry_rebuild in retries {
        let disk = build_disk(1..=4);
        let reader = open_log(&disk).get_reader().clone();
        disk.edit_file(INDEX_PATH, |bytes| bytes[0] ^= 1).unwrap();
        // Each attempt reads the file header, and then fails in its scan.
        let fail_scan = |success_count| {
            let path_prefix = "blocks/0000000000.log".to_owned();
            disk.set_read_fault(Some(ReadFault {
                path_prefix,
                success_count,
                failure_count: u64::MAX,
                affects_open: false,
            }))
        };
        fail_scan(2);
        assert!(reader.read_block(Height(1)).is_err());
        fail_scan(1);
        reader.rebuild_indexes().unwrap();
        disk.set_read_fault(None);
        retry_rebuild(&reader);
        assert_commits(&reader, 1..=4);
    }
}

#[test]
fn known_damage_is_found_again_after_each_restart_until_it_is_repaired() {
    for path in ["blocks/0000000000.log", "blocks/0000000001.log"] {
        let disk = build_disk(1..=6);
        let probe_log = || {
            disk.lose_power(0);
            let log = open_log(&disk);
            log.get_reader().probe_segments().unwrap();
            (log.get_reader().find_missing_height(Height(6)).0, log)
        };
        let (_, log) = probe_log();
        disk.edit_file(path, |bytes| bytes[100] ^= 1).unwrap();
        let height =
            (1..=6).find(|height| log.get_reader().verify_commit(Height(*height)).is_none()).unwrap();
        assert_eq!([probe_log().0, probe_log().0], [height; 2]);

        let mut writer = probe_log().1.create_backfill_writer();
        writer.append_commit(&build_certified_block(height), &build_output(height)).unwrap();
        writer.seal_segment().unwrap();
        assert_eq!(probe_log().0, 0);
        assert_eq!(disk.to_shared().list_files("damaged-segments").unwrap(), [""; 0]);
    }
}

#[test]
fn damage_found_in_the_active_segment_costs_no_later_commit() {
    let disk = SimulatedDisk::new();
    let mut log = BlockLog::open_log(disk.to_shared(), u64::MAX).unwrap();
    write_commits(&mut log, 1..=3);
    disk.edit_file("blocks/0000000000.log", |bytes| bytes[40] ^= 1).unwrap();
    assert_eq!(log.get_reader().verify_commit(Height(1)), None);
    assert_eq!(log.get_reader().find_missing_height(Height(3)), Height(1));
    write_commits(&mut log, 4..=5);
    assert_commits(open_log(&disk).get_reader(), 2..=5);
}

#[test]
fn damage_in_a_segment_without_an_index_costs_one_commit_and_no_byte() {
    let (live_disk, backfilled_disk) = (SimulatedDisk::new(), SimulatedDisk::new());
    write_commits(&mut BlockLog::open_log(live_disk.to_shared(), u64::MAX).unwrap(), 1..=4);
    let mut writer =
        BlockLog::open_log(backfilled_disk.to_shared(), u64::MAX).unwrap().create_backfill_writer();
    for height in (1..=4).rev() {
        writer.append_commit(&build_certified_block(height), &build_output(height)).unwrap();
    }
    for (disk, path) in [(live_disk, "blocks/0000000000.log"), (backfilled_disk, "blocks/9000000000.log")] {
        for offset in 0..read_file(&disk, path).len() {
            let disk = copy_with_edit(&disk, path, |bytes| bytes[offset] ^= 1 << (offset % 8));
            let damaged_bytes = read_file(&disk, path);
            let reader = open_log(&disk).get_reader().clone();
            let heights = Vec::from_iter((1..=4).filter(|height| reader.is_available(Height(*height))));
            assert_eq!(heights.len(), if offset < HEADER_BYTES { 4 } else { 3 }, "{path} at {offset}");
            let reader = open_log(&disk).get_reader().clone();
            heights.into_iter().for_each(|height| assert_commits(&reader, height..=height));
            assert_eq!(read_file(&disk, path), damaged_bytes);
        }
    }
}

#[test]
fn body_of_a_torn_commit_stays_undecided_below_an_intact_commit() {
    let (disk, block) = (SimulatedDisk::new(), build_block(1, 0));
    let mut log = open_log(&disk);
    log.append_record(&BlockRecord::Body(block.clone())).unwrap();
    let body_end = disk.get_used_bytes() as usize;
    write_commits(&mut log, 1..=2);
    disk.edit_file("blocks/0000000000.log", |bytes| bytes[body_end..][..20].fill(0)).unwrap();
    let log = open_log(&disk);
    assert_eq!(log.read_undecided_block(block.get_id()).unwrap(), Some(block));
    assert_commits(log.get_reader(), 2..=2);
}

#[test]
fn unreadable_undecided_body_postpones_the_rotation() {
    let (disk, block) = (SimulatedDisk::new(), build_block(9, 0));
    let mut log = open_log(&disk);
    log.append_record(&BlockRecord::Body(block.clone())).unwrap();
    disk.set_read_fault(Some(ReadFault { failure_count: u64::MAX, ..ReadFault::default() }));
    write_commits(&mut log, 1..=5);
    disk.set_read_fault(None);
    let log = open_log(&disk);
    assert_eq!(log.read_undecided_block(block.get_id()).unwrap(), Some(block));
    assert_commits(log.get_reader(), 1..=5);
}

#[test]
fn start_does_not_read_sealed_segments() {
    let disk = build_disk(1..=10);
    disk.edit_file("blocks/0000000000.log", Vec::clear).unwrap();
    let log = open_log(&disk);
    assert_eq!(log.get_reader().get_earliest_height(), Some(Height(1)));
    assert!(log.get_reader().read_block(Height(1)).is_err());
    assert_commits(log.get_reader(), 4..=10);
}

#[test]
fn heights_may_jump_and_overlap() {
    let disk = build_disk(1..=4);
    let mut log = open_log(&disk);
    for height in [4, 5, 9, 10] {
        log.append_record(&BlockRecord::Commit { certified: build_certified_block(height), output: None })
            .unwrap();
    }
    let reader = log.get_reader().clone();
    assert_eq!((reader.get_earliest_height(), reader.get_last_height()), (Some(Height(9)), Some(Height(10))));
    assert_eq!(reader.read_block(Height(6)).unwrap(), None);
    assert_eq!(reader.read_block(Height(9)).unwrap(), Some(build_certified_block(9)));
    assert_eq!(reader.read_certified_header(Height(9)).unwrap(), None);
    assert_commits(&reader, 1..=4);
    write_commits(&mut log, 5..=11);
    let reader = open_log(&disk).get_reader().clone();
    assert_eq!(reader.get_earliest_height(), Some(Height(1)));
    assert_commits(&reader, 1..=11);
}

#[test]
fn retention_deletes_only_segments_wholly_below_the_height() {
    let disk = build_disk(1..=10);
    open_log(&disk).get_reader().remove_blocks_below(Height(6)).unwrap();
    let reader = open_log(&disk).get_reader().clone();
    assert_eq!(reader.get_earliest_height(), Some(Height(4)));
    assert_eq!(reader.read_block(Height(3)).unwrap(), None);
    assert_commits(&reader, 4..=10);
}

#[test]
fn outdated_second_index_makes_retention_delete_no_later_block() {
    let (disk, newer_disk) = (build_disk(1..=1), build_disk(1..=5));
    open_log(&disk);
    disk.overwrite_files(&newer_disk);
    let pruned_disk = disk.take_snapshot();
    assert_eq!(jonquil_storage::remove_segments_below(&pruned_disk, Height(2)).unwrap(), 0);
    assert_commits(open_log(&pruned_disk).get_reader(), 2..=5);
    let reader = open_log(&disk).get_reader().clone();
    reader.remove_blocks_below(Height(2)).unwrap();
    assert_commits(&reader, 2..=5);
}

#[test]
fn failed_write_is_never_followed_by_a_successful_sync() {
    let disk = SimulatedDisk::new();
    let mut log = open_log(&disk);
    disk.set_capacity(Some(100));
    assert!(log.append_record(&build_commit(1)).is_err());
    disk.set_capacity(None);
    assert!(log.sync_records().is_err());
}

#[test]
fn another_thread_reads_the_real_disk_during_rotations() {
    let directory = tempfile::tempdir().unwrap();
    let open_real_log =
        || BlockLog::open_log(Arc::new(FileSystemDisk::new(directory.path())), SEGMENT_BYTES).unwrap();
    let mut log = open_real_log();
    let reader = log.get_reader().clone();
    let writer_thread = std::thread::spawn(move || write_commits(&mut log, 1..=30));
    while !writer_thread.is_finished() {
        if let Some(Height(height)) = reader.get_last_height() {
            assert_commits(&reader, height..=height);
        }
    }
    writer_thread.join().unwrap();
    assert_commits(open_real_log().get_reader(), 1..=30);
}
