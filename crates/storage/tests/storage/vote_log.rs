use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use jonquil_storage::{
    Disk, FileSystemDisk, ReadFault, SimulatedDisk, VOTE_LOG_PATH, VOTE_MARKER_DIRECTORY, VoteLog,
    VoteLogContent,
};
use jonquil_types::testing::build_lock;
use jonquil_types::{Height, PublicKey, SigningState};

use crate::fixtures::*;

const PUBLIC_KEY: PublicKey = PublicKey([1; 32]);

/// State 0 is that of a new key. The others span several sectors.
fn build_state(index: u64) -> SigningState {
    let locks = Vec::from_iter((index > 0).then(|| build_lock(build_certificate(index, 20))));
    SigningState { locks, vote_bound: Height(index), public_key: Some(PUBLIC_KEY), ..SigningState::default() }
}

fn read_content(disk: &SimulatedDisk) -> VoteLogContent {
    VoteLog::open_log(disk.to_shared()).unwrap().1
}

fn build_intact_content(index: u64) -> VoteLogContent {
    VoteLogContent::Intact(build_state(index))
}

fn build_rolled_back_content(index: u64) -> VoteLogContent {
    VoteLogContent::Intact(SigningState { is_rolled_back: true, ..build_state(index) })
}

/// Gives the marker the name that it had during the fsync of the last frame.
fn revert_marker(disk: &SimulatedDisk) {
    let sequence: u64 = disk.list_files(VOTE_MARKER_DIRECTORY).unwrap()[0].parse().unwrap();
    let [from, to] = [sequence, sequence - 1].map(|name| format!("{VOTE_MARKER_DIRECTORY}/{name}"));
    disk.rename_file(&from, &to).unwrap();
}

/// Returns the disk, and the end offset of the frame of each state from 0 to `last_index`.
fn write_log(last_index: u64) -> (SimulatedDisk, Vec<usize>) {
    let disk = SimulatedDisk::new();
    VoteLog::create_for_new_key(&disk, PUBLIC_KEY).unwrap();
    let mut log = VoteLog::open_log(disk.to_shared()).unwrap().0;
    let mut sizes = vec![disk.get_unpadded_size(VOTE_LOG_PATH).unwrap()];
    for index in 1..=last_index {
        log.append_state(&build_state(index)).unwrap();
        sizes.push(disk.get_unpadded_size(VOTE_LOG_PATH).unwrap());
        assert!(disk.get_used_bytes() < 1_100_000);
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
fn failed_read_is_retried_or_fails_the_start_and_never_replaces_the_log() {
    let original_disk = write_log(3).0;
    for (success_count, failure_count) in (0..12).flat_map(|count| [(count, 1), (count, u64::MAX)]) {
        let (disk, path_prefix) = (original_disk.take_snapshot(), VOTE_LOG_PATH.to_owned());
        disk.set_read_fault(Some(ReadFault {
            path_prefix,
            affects_open: false,
            success_count,
            failure_count,
        }));
        let content = VoteLog::open_log(disk.to_shared()).ok().map(|(_, content)| content);
        assert_eq!(content, (failure_count == 1).then(|| build_intact_content(3)), "read {success_count}");
        disk.set_read_fault(None);
        assert_eq!(read_content(&disk), build_intact_content(3), "read {success_count}");
    }
}

#[test]
fn new_key_does_not_replace_an_existing_log() {
    let disk = write_log(1).0;
    assert!(VoteLog::create_for_new_key(&disk, PUBLIC_KEY).is_err());
    assert_eq!(read_content(&disk), build_intact_content(1));
}

#[test]
fn tail_torn_at_any_byte_gives_the_previous_state() {
    let (disk, sizes) = write_log(3);
    revert_marker(&disk);
    let restore_padding = |range: Range<usize>| {
        copy_with_edit(&disk, VOTE_LOG_PATH, |bytes| {
            let padding_byte = bytes[sizes[3]];
            bytes[range].fill(padding_byte)
        })
    };
    for size in sizes[2]..sizes[3] {
        let truncated_disk = copy_with_edit(&disk, VOTE_LOG_PATH, |bytes| bytes.truncate(size));
        for disk in [truncated_disk, restore_padding(size..sizes[3]), restore_padding(sizes[2]..size + 1)] {
            let (mut log, content) = VoteLog::open_log(disk.to_shared()).unwrap();
            assert_eq!(content, build_intact_content(2), "size {size}");
            log.append_state(&build_state(4)).unwrap();
            assert_eq!(read_content(&disk), build_intact_content(4), "size {size}");
        }
    }
}

#[test]
fn zeros_from_an_earlier_payload_to_the_end_are_damage() {
    let (disk, sizes) = write_log(3);
    let disk = copy_with_edit(&disk, VOTE_LOG_PATH, |bytes| bytes[sizes[1] + 100..].fill(0));
    assert_eq!(read_content(&disk), VoteLogContent::Damaged);
}

#[test]
fn lock_is_written_once_per_file_and_recovered_until_it_is_replaced_or_dropped() {
    let disk = write_log(0).0;
    let (mut log, mut state) = (VoteLog::open_log(disk.to_shared()).unwrap().0, SigningState::default());
    let (mut size, mut rotation_count) = (0, 0);
    for index in 0..300 {
        // Each height is locked twice, with different certificates.
        state.set_lock(build_lock(build_certificate(index / 2, 67 + index as u16 % 2)));
        state.locks.retain(|lock| lock.get_height() + 4 > Height(index / 2));
        log.append_state(&state).unwrap();
        assert_eq!(read_content(&disk.take_snapshot()), VoteLogContent::Intact(state.clone()));
        let previous_size = std::mem::replace(&mut size, disk.get_unpadded_size(VOTE_LOG_PATH).unwrap());
        assert!(size < previous_size + 5500, "frame {index} spans {previous_size}..{size}");
        rotation_count += usize::from(size < previous_size);
    }
    assert_eq!(rotation_count, 1);
}

#[test]
fn power_loss_reverts_any_unsynced_sectors_of_an_overwrite_and_all_of_a_failed_fsync() {
    let collect_outcomes = |sync_results: &[bool]| {
        BTreeSet::from_iter((0..100).map(|seed| {
            let (disk, mut bytes) = (SimulatedDisk::new(), [1; 1024]);
            let mut file = disk.create_file("file").unwrap();
            file.append_bytes(&bytes).and(file.sync_data()).and(disk.sync_directory("")).unwrap();
            file.overwrite_bytes(511, &[2, 2]).unwrap();
            for is_success in sync_results {
                disk.fail_after_operations((!is_success).then_some(0));
                assert_eq!(file.sync_data().is_ok(), *is_success);
            }
            disk.lose_power(seed);
            disk.open_file("file").unwrap().read_bytes(0, &mut bytes).unwrap();
            [bytes[511], bytes[512]]
        }))
    };
    assert_eq!(collect_outcomes(&[]), [[1, 1], [1, 2], [2, 1], [2, 2]].into());
    assert_eq!(collect_outcomes(&[true]), [[2, 2]].into());
    assert_eq!(collect_outcomes(&[false, true]), [[1, 1]].into());
}

#[test]
fn bit_flip_is_damage_or_in_the_last_frame_a_rollback() {
    let (disk, sizes) = write_log(2);
    visit_bit_flips(&disk, |disk, offset| {
        let expected = if offset < sizes[1] {
            VoteLogContent::Damaged
        } else if offset < sizes[2] {
            build_rolled_back_content(1)
        } else {
            build_intact_content(2)
        };
        assert_eq!(read_content(disk), expected, "offset {offset}");
    });
    // The only frame was created atomically, so it cannot be a torn tail.
    let (disk, sizes) = write_log(0);
    visit_bit_flips(&disk, |disk, offset| {
        let expected = if offset < sizes[0] { VoteLogContent::Damaged } else { build_intact_content(0) };
        assert_eq!(read_content(disk), expected, "offset {offset}");
    });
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
fn state_that_was_read_and_persisted_survives_a_power_loss() {
    let append_state =
        |disk: &SimulatedDisk| VoteLog::open_log(disk.to_shared())?.0.append_state(&build_state(2));
    visit_crash_points(&write_log(1).0, append_state, |disk, _| {
        let (mut log, content) = VoteLog::read_log(disk.to_shared()).unwrap();
        log.persist_file().unwrap();
        disk.lose_power(0);
        assert_eq!(read_content(disk), content);
    });
}

#[test]
fn rotation_bounds_the_file_and_keeps_the_state() {
    let (disk, sizes) = write_log(1000);
    assert!(sizes[1000] < sizes[500]);
    disk.lose_power(0);
    assert_eq!(read_content(&disk), build_intact_content(1000));
}

#[test]
fn copy_keeps_its_lock_and_stays_a_copy_until_the_first_append() {
    let (copy, expected) = (write_log(2).0.copy_files(), VoteLogContent::Copied(build_state(2)));
    assert_eq!(read_content(&copy), expected);
    let mut state = expected.clone().into_signing_state().unwrap();
    let unmarked_state = SigningState { bounds_before_copy: None, ..state.clone() };
    assert_eq!(VoteLogContent::Intact(unmarked_state), build_rolled_back_content(2));
    state.adopt_copy();
    assert_eq!(state, build_state(2));
    let append_state =
        |disk: &SimulatedDisk| VoteLog::open_log(disk.to_shared())?.0.append_state(&build_state(9));
    visit_crash_points(&copy, append_state, |disk, result| {
        let content = read_content(disk);
        assert!(
            content == build_intact_content(9) || (result.is_err() && content == expected),
            "{content:?}"
        );
    });
}

#[test]
fn restore_in_place_is_a_rollback_after_any_crash_and_in_a_later_copy() {
    let disk = write_log(0).0;
    let mut log = VoteLog::open_log(disk.to_shared()).unwrap().0;
    log.append_state(&build_state(1)).unwrap();
    let backup = disk.copy_files();
    log.append_state(&build_state(2)).unwrap();
    disk.overwrite_files(&backup);
    assert_eq!(read_content(&disk.copy_files()), build_rolled_back_content(1));
    visit_crash_points(
        &disk,
        |disk| drop(VoteLog::open_log(disk.to_shared())),
        |disk, ()| assert_eq!(read_content(disk), build_rolled_back_content(1)),
    );
}

#[test]
fn copy_of_an_unused_log_is_adopted_after_any_crash() {
    let disk = SimulatedDisk::new();
    VoteLog::create_for_new_key(&disk, PUBLIC_KEY).unwrap();
    visit_crash_points(
        &disk.copy_files(),
        |disk| drop(VoteLog::open_log(disk.to_shared())),
        |disk, ()| {
            assert_eq!(read_content(disk), build_intact_content(0));
            assert_eq!(read_content(&disk.copy_files()), VoteLogContent::Copied(build_state(0)));
        },
    );
}

/// The restored log names no marker, or one that is gone, so only the newer marker shows the rollback.
#[test]
fn rollback_that_only_another_marker_shows_survives_any_crash() {
    let unused_disk = SimulatedDisk::new();
    VoteLog::create_for_new_key(&unused_disk, PUBLIC_KEY).unwrap();
    let overwritten_disk = write_log(2).0;
    overwritten_disk.overwrite_files(&unused_disk);
    let copied_disk = write_log(2).0.copy_files();
    copied_disk.overwrite_files(&write_log(1).0);
    for (disk, index) in [(overwritten_disk, 0), (copied_disk, 1)] {
        visit_crash_points(
            &disk,
            |disk| drop(VoteLog::open_log(disk.to_shared())),
            |disk, ()| {
                assert_eq!(read_content(disk), build_rolled_back_content(index));
                assert_eq!(disk.list_files(VOTE_MARKER_DIRECTORY).unwrap().len(), 1);
            },
        );
    }
}

#[test]
fn loss_of_the_last_acknowledged_frame_in_a_power_loss_is_a_rollback() {
    for seed in 0..20 {
        let (disk, sizes) = write_log(2);
        disk.lose_power(seed);
        disk.edit_file(VOTE_LOG_PATH, |bytes| bytes.truncate(sizes[1])).unwrap();
        assert_eq!(read_content(&disk), build_rolled_back_content(1), "seed {seed}");
    }
}

#[test]
fn backup_from_before_a_lost_log_is_a_rollback() {
    let disk = write_log(3).0;
    let backup = disk.copy_files();
    disk.remove_file(VOTE_LOG_PATH).unwrap();
    VoteLog::open_log(disk.to_shared()).unwrap().0.append_state(&build_state(9)).unwrap();
    disk.overwrite_files(&backup);
    assert_eq!(read_content(&disk), build_rolled_back_content(3));
}

#[test]
fn mark_of_a_copy_survives_a_restart_but_no_other_copy_or_rollback() {
    let disk = write_log(1).0.copy_files();
    let (mut log, content) = VoteLog::open_log(disk.to_shared()).unwrap();
    let state = content.into_signing_state().unwrap();
    log.append_state(&state).unwrap();
    let backup = disk.copy_files();
    assert_eq!(read_content(&disk), VoteLogContent::Intact(state));
    disk.overwrite_files(&backup);
    for disk in [disk, backup] {
        assert_eq!(read_content(&disk), build_rolled_back_content(1));
    }
}

#[test]
fn log_that_is_damaged_or_of_another_key_is_saved_before_its_replacement() {
    let other_state = SigningState { public_key: Some(PublicKey([2; 32])), ..SigningState::default() };
    let damaged_disk = copy_with_edit(&write_log(2).0, VOTE_LOG_PATH, |bytes| bytes[30] ^= 1);
    for (disk, state) in [(damaged_disk, build_state(9)), (write_log(2).0, other_state)] {
        let mut log = VoteLog::open_log(disk.to_shared()).unwrap().0;
        let mut original_bytes = Vec::new();
        disk.edit_file(VOTE_LOG_PATH, |bytes| original_bytes.clone_from(bytes)).unwrap();
        log.append_state(&state).and(log.append_state(&state)).unwrap();
        disk.lose_power(0);
        let [saved_path, _, _] = <[String; 3]>::try_from(disk.list_files("").unwrap()).unwrap();
        disk.edit_file(&saved_path, |bytes| assert_eq!(*bytes, original_bytes)).unwrap();
        assert_eq!(read_content(&disk), VoteLogContent::Intact(state));
    }
}

fn run_shell_command(directory: &Path, command: &str) {
    assert!(Command::new("sh").args(["-ec", command]).current_dir(directory).status().unwrap().success());
}

#[test]
fn restores_on_the_real_disk_are_detected() {
    for (command, expected) in [
        (
            "mv data moved; chmod -R go= moved; touch moved/* moved/*/*; mv moved data",
            build_intact_content(2),
        ),
        ("rm -r data; cp -a backup data", VoteLogContent::Copied(build_state(1))),
        ("rm -r data; mv backup data", VoteLogContent::Copied(build_state(1))),
        ("cp -a backup/. data", build_rolled_back_content(1)),
        ("cp backup/votes.log data", build_rolled_back_content(1)),
        ("mv backup/votes.log data", build_rolled_back_content(1)),
        ("cp -a unused/. data", build_rolled_back_content(0)),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileSystemDisk::new(directory.path().join("data")));
        VoteLog::create_for_new_key(&*disk, PUBLIC_KEY).unwrap();
        run_shell_command(directory.path(), "cp -a data unused");
        let mut log = VoteLog::open_log(disk.clone()).unwrap().0;
        log.append_state(&build_state(1)).unwrap();
        run_shell_command(directory.path(), "cp -a data backup");
        log.append_state(&build_state(2)).unwrap();
        // Birth times have the resolution of a kernel tick, at most 10 ms.
        std::thread::sleep(Duration::from_millis(20));
        run_shell_command(directory.path(), command);
        assert_eq!(VoteLog::open_log(disk).unwrap().1, expected, "{command}");
    }
}

/// A crash leaves the temporary file, which the next start of either directory must not write in place.
#[test]
fn start_of_a_backup_of_hard_links_does_not_overwrite_the_original_log() {
    let directory = tempfile::tempdir().unwrap();
    let open_log =
        |name| VoteLog::open_log(Arc::new(FileSystemDisk::new(directory.path().join(name)))).unwrap();
    open_log("data").0.append_state(&build_state(1)).unwrap();
    run_shell_command(directory.path(), "touch data/votes.log.tmp; cp -al data links");
    open_log("data").1.into_signing_state().unwrap();
    let read_original = || std::fs::read(directory.path().join("data").join(VOTE_LOG_PATH)).unwrap();
    let original_bytes = read_original();
    open_log("links");
    assert!(read_original() == original_bytes);
}

/// The links share each appended frame, until the log is replaced by a new file.
#[test]
fn backup_of_hard_links_is_a_rollback_once_it_lacks_a_frame() {
    for command in ["rm -r data; mv links data", "rm data/votes.marker/*; cp -alf links/. data"] {
        for (is_restarted, expected) in
            [(false, build_intact_content(2)), (true, build_rolled_back_content(1))]
        {
            let directory = tempfile::tempdir().unwrap();
            let disk = Arc::new(FileSystemDisk::new(directory.path().join("data")));
            let mut log = VoteLog::open_log(disk.clone()).unwrap().0;
            log.append_state(&build_state(1)).unwrap();
            run_shell_command(directory.path(), "cp -al data links");
            if is_restarted {
                log = VoteLog::open_log(disk.clone()).unwrap().0;
            }
            log.append_state(&build_state(2)).unwrap();
            run_shell_command(directory.path(), command);
            assert_eq!(VoteLog::open_log(disk).unwrap().1, expected, "{command}");
        }
    }
}
