use jonquil_storage::{BlockLog, SimulatedDisk, StorageResult};
use jonquil_types::{BlockRecord, CertifiedBlock, Height};

use crate::block_log::{SEGMENT_BYTES, assert_commits, open_log, write_commits};
use crate::fixtures::*;

/// Has 1 and 2, lacks 3 to 7, has 8 and 9 without receipts, then 10, and an undecided body at 11.
fn build_restored_disk() -> SimulatedDisk {
    let disk = SimulatedDisk::new();
    let mut log = open_log(&disk);
    write_commits(&mut log, 1..=2);
    for certified in (8..=9).map(build_certified_block) {
        log.append_record(&BlockRecord::Commit { certified, output: None }).unwrap();
    }
    log.append_record(&BlockRecord::Body(build_block(11, 0))).unwrap();
    write_commits(&mut log, 10..=10);
    disk
}

fn find_missing_height(log: &BlockLog) -> u64 {
    log.get_reader().probe_segments().unwrap();
    log.get_reader().find_missing_height(Height(10)).0
}

fn backfill_log(log: &BlockLog) -> StorageResult<()> {
    let mut writer = log.create_backfill_writer();
    for height in (3..=find_missing_height(log)).rev() {
        writer.append_commit(&build_certified_block(height), &build_output(height))?;
    }
    writer.seal_segment()
}

#[test]
fn backfill_resumes_after_any_crash_and_keeps_what_was_readable() {
    let run_backfill = |disk: &SimulatedDisk| {
        let Ok(log) = BlockLog::open_log(disk.to_shared(), SEGMENT_BYTES) else { return 9 };
        assert_eq!(find_missing_height(&log), 9);
        assert_eq!(backfill_log(&log).is_ok(), find_missing_height(&log) == 0);
        find_missing_height(&log)
    };
    visit_crash_points(&build_restored_disk(), run_backfill, |disk, missing_height| {
        let mut log = open_log(disk);
        assert!(find_missing_height(&log) <= missing_height);
        assert_commits(log.get_reader(), find_missing_height(&log) + 1..=10);
        assert_eq!(log.get_reader().get_last_height(), Some(Height(10)));
        assert_eq!(log.list_undecided_blocks(), [(Height(11), build_block(11, 0).get_id())]);
        backfill_log(&log).unwrap();
        write_commits(&mut log, 11..=11);
        disk.lose_power(missing_height);
        let reader = open_log(disk).get_reader().clone();
        assert_eq!(
            (reader.get_earliest_height(), reader.get_last_height()),
            (Some(Height(1)), Some(Height(11)))
        );
        assert_commits(&reader, 1..=11);
    });
}

#[test]
fn backfilled_segments_are_reindexed_and_pruned_like_others() {
    let disk = build_restored_disk();
    backfill_log(&open_log(&disk)).unwrap();
    for (path, _) in disk.list_file_sizes().iter().filter(|(path, _)| path.ends_with(".index")) {
        disk.to_shared().remove_file(path).unwrap();
    }
    let mut log = open_log(&disk);
    assert_commits(log.get_reader(), 1..=10);

    log.set_last_height(Height(6));
    let reader = log.get_reader();
    assert_eq!((reader.get_earliest_height(), reader.get_last_height()), (Some(Height(1)), Some(Height(6))));
    reader.remove_blocks_below(Height(4)).unwrap();
    assert_eq!(reader.get_lowest_height(), Some(Height(4)));
    assert_commits(reader, 4..=10);
}

/// A start at a lower height deletes nothing, so the commits that it writes again must hide the backfilled ones.
#[test]
fn backfilled_commits_above_a_lower_start_are_kept_and_superseded() {
    let disk = build_restored_disk();
    let mut log = open_log(&disk);
    backfill_log(&log).unwrap();
    log.set_last_height(Height(6));
    assert_eq!(log.get_reader().get_last_height(), Some(Height(6)));
    let certified = CertifiedBlock { block: build_block(7, 1), ..build_certified_block(7) };
    let output = Some(build_output(7).into());
    log.append_record(&BlockRecord::Commit { certified: certified.clone(), output }).unwrap();
    log.sync_records().unwrap();
    assert_eq!(log.get_reader().get_last_height(), Some(Height(7)));
    let assert_content = |log: &BlockLog| {
        assert_eq!(log.get_reader().read_block(Height(7)).unwrap().as_ref(), Some(&certified));
        assert_commits(log.get_reader(), 1..=6);
        assert_commits(log.get_reader(), 8..=10);
    };
    assert_content(&log);
    disk.lose_power(0);
    assert_content(&open_log(&disk));
}
