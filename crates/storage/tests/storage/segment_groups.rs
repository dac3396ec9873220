//! A log of several directories, of which a start lists only the newest.

use jonquil_storage::{BlockLog, Disk, ReadFault, SimulatedDisk, remove_segments_below};
use jonquil_types::Height;

use crate::block_log::{assert_commits, write_commits};
use crate::fixtures::read_file;

/// Segment `n` has height `n + 1`, so the groups 1 and 2 are closed.
const LAST_HEIGHT: u64 = 3010;
const VERSION_MARKER_PATH: &str = "blocks/18446744073709551615.log";

fn open_log(disk: &SimulatedDisk) -> BlockLog {
    BlockLog::open_log(disk.to_shared(), 1).unwrap()
}

fn build_disk() -> SimulatedDisk {
    let disk = SimulatedDisk::new();
    let mut log = open_log(&disk);
    write_commits(&mut log, 1..=LAST_HEIGHT);
    (0..2).for_each(|_| log.get_reader().probe_next_group().unwrap());
    disk
}

fn list_paths(disk: &SimulatedDisk, prefix: &str) -> Vec<String> {
    disk.list_file_sizes().into_iter().map(|(path, _)| path).filter(|path| path.starts_with(prefix)).collect()
}

fn assert_heights(disk: &SimulatedDisk, first_height: u64) {
    let reader = open_log(disk).get_reader().clone();
    assert_eq!([reader.get_lowest_height(), reader.get_earliest_height()], [Some(Height(first_height)); 2]);
    assert_eq!(reader.get_last_height(), Some(Height(LAST_HEIGHT)));
    assert_commits(&reader, first_height..=LAST_HEIGHT);
}

#[test]
fn start_and_recent_reads_touch_no_closed_group() {
    let disk = build_disk();
    // A listing would delete this file, and a probe would meet the fault.
    disk.create_file("blocks/0000001/marker.tmp").unwrap();
    let path_prefix = "blocks/0000001/".to_owned();
    disk.set_read_fault(Some(ReadFault {
        path_prefix,
        affects_open: true,
        success_count: 0,
        failure_count: 1,
    }));
    let reader = open_log(&disk).get_reader().clone();
    assert_eq!(reader.get_earliest_height(), Some(Height(1)));
    assert_commits(&reader, 2001..=LAST_HEIGHT);
    assert_eq!(disk.set_read_fault(None).unwrap().failure_count, 1);
    assert_eq!(list_paths(&disk, "blocks/0000001/marker").len(), 1);
    assert_heights(&disk, 1);
    disk.flip_random_bit("blocks/catalog", 0).unwrap();
    assert_heights(&disk, 1);
}

#[test]
fn lost_files_of_a_closed_group_are_found_and_remembered() {
    let disk = build_disk();
    disk.remove_file("blocks/0000001/0000001100.log").unwrap();
    disk.remove_file("blocks/0000001/0000001200-1201-1201.index").unwrap();
    disk.edit_file("blocks/0000002/0000002100.log", |bytes| bytes.truncate(100)).unwrap();
    let reader = open_log(&disk).get_reader().clone();
    (0..2).for_each(|_| reader.probe_next_group().unwrap());
    let restarted = open_log(&disk).get_reader().clone();
    restarted.probe_segments().unwrap();
    for reader in [reader, restarted] {
        assert_eq!(reader.count_missing_heights(Height(1), Height(LAST_HEIGHT)), 2);
        assert!(!reader.is_available(Height(1101)) && !reader.is_available(Height(2101)));
        assert_commits(&reader, 1102..=2100);
    }
}

/// `/readyz` waits for `probe_segments`.
#[test]
fn probe_after_a_start_finds_lost_files_of_a_closed_group() {
    let disk = build_disk();
    disk.remove_file("blocks/0000001/0000001100.log").unwrap();
    disk.edit_file("blocks/0000002/0000002100.log", |bytes| bytes.truncate(100)).unwrap();
    let reader = open_log(&disk).get_reader().clone();
    reader.probe_segments().unwrap();
    assert_eq!(reader.count_missing_heights(Height(1), Height(LAST_HEIGHT)), 2);
}

#[test]
fn retention_and_prune_update_the_catalog() {
    let disk = build_disk();
    open_log(&disk).get_reader().remove_blocks_below(Height(1500)).unwrap();
    assert_heights(&disk, 1500);
    assert_eq!(remove_segments_below(&disk, Height(2500)).unwrap(), 1000);
    assert_heights(&disk, 2500);
    assert_eq!(list_paths(&disk, "blocks/0000001/"), [""; 0]);
}

#[test]
fn flat_directory_of_an_earlier_release_survives_a_crash_during_its_conversion() {
    let disk = build_disk();
    ["blocks/catalog", VERSION_MARKER_PATH].into_iter().for_each(|path| disk.remove_file(path).unwrap());
    for path in list_paths(&disk, "blocks/") {
        disk.rename_file(&path, &format!("blocks/{}", path.rsplit_once('/').unwrap().1)).unwrap();
    }
    for operation_count in [0, 1, 2, 3, 2001, 2002, 4020, 4025, 4027, u64::MAX] {
        let disk = disk.take_snapshot();
        disk.fail_after_operations(Some(operation_count));
        drop(BlockLog::open_log(disk.to_shared(), 1));
        disk.lose_power(operation_count);
        assert_heights(&disk, 1);
    }
}

/// The last release without groups stops at a top-level log without an index if its version is above 3.
#[test]
fn log_with_groups_keeps_a_file_that_earlier_releases_refuse() {
    let disk = build_disk();
    assert_eq!(remove_segments_below(&disk, Height(2500)).unwrap(), 2499);
    let marker = read_file(&disk, VERSION_MARKER_PATH);
    assert!(marker.starts_with(b"JQBL") && marker[4] > 3);
    disk.remove_file(VERSION_MARKER_PATH).unwrap();
    (0..2).for_each(|_| assert_heights(&disk, 2500));
    assert_eq!(read_file(&disk, VERSION_MARKER_PATH), marker);
}

#[test]
fn top_level_segment_never_replaces_that_of_its_sequence_in_a_group() {
    let (disk, other_disk) = (build_disk(), SimulatedDisk::new());
    write_commits(&mut open_log(&other_disk), 5000..=5000);
    for suffix in [".log", "-5000-5000.index"] {
        let bytes = read_file(&other_disk, &format!("blocks/0000000000{suffix}"));
        disk.create_file(&format!("blocks/0000001000{suffix}")).unwrap().append_bytes(&bytes).unwrap();
    }
    for operation_count in 0.. {
        let disk = disk.take_snapshot();
        disk.fail_after_operations(Some(operation_count));
        let is_finished = BlockLog::open_log(disk.to_shared(), 1).is_ok();
        disk.lose_power(operation_count);
        let reader = open_log(&disk).get_reader().clone();
        [1000..=1002, LAST_HEIGHT..=LAST_HEIGHT, 5000..=5000]
            .into_iter()
            .for_each(|it| assert_commits(&reader, it));
        if is_finished {
            return;
        }
    }
}
