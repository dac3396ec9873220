use jonquil_storage::{SimulatedDisk, VOTE_LOG_PATH, VoteLog, VoteLogContent};
use jonquil_types::{Height, SigningState};

use crate::fixtures::*;

/// State 0 is that of a new key. The others span several sectors.
fn build_state(index: u64) -> SigningState {
    let lock = (index > 0).then(|| build_certificate(index, 20));
    SigningState { lock, vote_bound: Height(index), ..SigningState::default() }
}

fn read_content(disk: &SimulatedDisk) -> VoteLogContent {
    VoteLog::open_log(disk.to_shared()).unwrap().1
}

fn build_intact_content(index: u64) -> VoteLogContent {
    VoteLogContent::Intact(build_state(index))
}

/// Returns the disk, and the file size after each state from 0 to `last_index`.
fn write_log(last_index: u64) -> (SimulatedDisk, Vec<usize>) {
    let disk = SimulatedDisk::new();
    VoteLog::create_for_new_key(&disk).unwrap();
    let mut log = VoteLog::open_log(disk.to_shared()).unwrap().0;
    let mut sizes = vec![disk.get_used_bytes() as usize];
    for index in 1..=last_index {
        log.append_state(&build_state(index)).unwrap();
        sizes.push(disk.get_used_bytes() as usize);
    }
    (disk, sizes)
}

#[test]
fn missing_and_damaged_logs_stay_so_until_the_first_append() {
    let damaged_disk = copy_with_edit(&write_log(2).0, VOTE_LOG_PATH, |bytes| bytes[30] ^= 1);
    for (disk, expected) in
        [(SimulatedDisk::new(), VoteLogContent::Missing), (damaged_disk, VoteLogContent::Damaged)]
    {
        assert_eq!(read_content(&disk), expected);
        assert_eq!(disk.get_operation_count(), 0);
        visit_crash_points(
            &disk,
            |disk| VoteLog::open_log(disk.to_shared()).unwrap().0.append_state(&build_state(9)).is_ok(),
            |disk, is_acknowledged| {
                let content = read_content(disk);
                assert!(
                    content == build_intact_content(9) || (!is_acknowledged && content == expected),
                    "{content:?}"
                );
            },
        );
    }
}

#[test]
fn new_key_does_not_replace_an_existing_log() {
    let disk = write_log(1).0;
    assert!(VoteLog::create_for_new_key(&disk).is_err());
    assert_eq!(read_content(&disk), build_intact_content(1));
}

#[test]
fn tail_torn_at_any_byte_gives_the_previous_state() {
    let (disk, sizes) = write_log(3);
    for size in sizes[2]..sizes[3] {
        let truncated_disk = copy_with_edit(&disk, VOTE_LOG_PATH, |bytes| bytes.truncate(size));
        let (mut log, content) = VoteLog::open_log(truncated_disk.to_shared()).unwrap();
        assert_eq!(content, build_intact_content(2), "size {size}");
        log.append_state(&build_state(4)).unwrap();
        assert_eq!(read_content(&truncated_disk), build_intact_content(4), "size {size}");
    }
}

#[test]
fn bit_flip_is_damage_unless_it_is_in_the_last_frame() {
    let (disk, sizes) = write_log(2);
    visit_bit_flips(&disk, |disk, offset| {
        let expected = if offset < sizes[1] { VoteLogContent::Damaged } else { build_intact_content(1) };
        assert_eq!(read_content(disk), expected, "offset {offset}");
    });
    // The only frame was created atomically, so it cannot be a torn tail.
    visit_bit_flips(&write_log(0).0, |disk, _| assert_eq!(read_content(disk), VoteLogContent::Damaged));
}

#[test]
fn acknowledged_or_recovered_state_survives_any_crash() {
    let count_appends = |disk: &SimulatedDisk| {
        let Ok((mut log, _)) = VoteLog::open_log(disk.to_shared()) else { return 0 };
        (1..=4).take_while(|index| log.append_state(&build_state(*index)).is_ok()).count() as u64
    };
    visit_crash_points(&write_log(0).0, count_appends, |disk, index| {
        let content = read_content(disk);
        assert!(
            content == build_intact_content(index) || content == build_intact_content(index + 1),
            "{content:?}"
        );
        disk.lose_power(index);
        assert_eq!(read_content(disk), content);
    });
}

#[test]
fn rotation_bounds_the_file_and_keeps_the_state() {
    let (disk, sizes) = write_log(1000);
    assert!(sizes[1000] < sizes[500] && sizes.iter().all(|size| *size < 1_100_000));
    disk.lose_power(0);
    assert_eq!(read_content(&disk), build_intact_content(1000));
}
