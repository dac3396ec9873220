//! A failed fsync, a restart with the same page cache, and then a power loss. The crash tests of the logs and
//! of the checkpoints have the same sequence.

use std::time::Duration;

use jonquil_storage::*;
use jonquil_types::testing::{build_added_validator, build_genesis, certify_empty_block};
use jonquil_types::{ChainId, Hash, Height, ValidatorChange};

use crate::fixtures::visit_crash_points;
use crate::other_files::{build_evidence, open_evidence};

#[test]
fn simulated_fsync_does_not_persist_what_a_failed_one_covered() {
    let disk = SimulatedDisk::new();
    let mut file = disk.create_file("old").unwrap();
    file.append_bytes(&[1]).and_then(|()| file.sync_data()).and_then(|()| disk.sync_directory("")).unwrap();
    file.append_bytes(&[2]).and_then(|()| disk.rename_file("old", "new")).unwrap();
    disk.fail_after_operations(Some(0));
    assert!(file.sync_data().is_err() && disk.sync_directory("").is_err());
    disk.fail_after_operations(None);
    file.append_bytes(&[3]).and_then(|()| file.sync_data()).and_then(|()| disk.sync_directory("")).unwrap();

    let read_file = |path| {
        let mut bytes = [0; 3];
        disk.open_file(path).and_then(|file| file.read_bytes(0, &mut bytes)).ok().map(|()| bytes)
    };
    assert_eq!(["old", "new"].map(read_file), [None, Some([1, 2, 3])]);
    disk.lose_power(0);
    assert_eq!(["old", "new"].map(read_file), [Some([1, 0, 3]), None]);
}

#[test]
fn small_files_that_a_start_has_read_survive_a_power_loss() {
    let genesis = build_genesis(0, 4, Duration::ZERO, Hash::default());
    let committee = genesis.to_committee();
    let change =
        ValidatorChange::new(&committee, Vec::new(), vec![build_added_validator(0, 4, "a:1".into())]);
    let certified = certify_empty_block(0, &committee, Height(1), Some(change));
    let write_files = |disk: &SimulatedDisk| {
        bind_chain(disk, committee.chain_id)?;
        ChangeProofStore::open_store(disk.to_shared(), &genesis)?.insert_block(&certified)?;
        open_evidence(disk)?.insert_evidence(build_evidence(0, 1))
    };
    let read_files = |disk: &SimulatedDisk| {
        (
            bind_chain(&disk.take_snapshot(), ChainId::default()).is_err(),
            ChangeProofStore::open_store(disk.to_shared(), &genesis).unwrap().get_history().get_epoch().0,
            open_evidence(disk).unwrap().list_evidence().len(),
        )
    };
    visit_crash_points(&SimulatedDisk::new(), write_files, |disk, result| {
        rewrite_small_files(disk).unwrap();
        let content = read_files(disk);
        assert!(result.is_err() || content == (true, 1, 1), "{content:?}");
        disk.lose_power(0);
        assert_eq!(read_files(disk), content);
    });
}
