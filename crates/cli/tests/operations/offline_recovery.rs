//! The recovery commands on data directories that a running network rarely leaves behind.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use jonquil_node::{DATA_DIRECTORY_NAME, GENESIS_FILE_NAME, KEY_FILE_NAME, write_json_file, write_key_file};
use jonquil_storage::{BlockLog, DEFAULT_SEGMENT_BYTES, Disk, FileSystemDisk, VoteLog};
use jonquil_types::testing::*;
use jonquil_types::*;

use crate::support::{Workspace, parse_output};

fn build_test_genesis() -> Genesis {
    build_genesis(0, 4, Duration::from_millis(200), Hash::default())
}

/// Creates the home `v<index>` with `records` in its block log, and returns its data directory.
fn create_home(workspace: &Workspace, index: u16, records: &[BlockRecord]) -> Arc<dyn Disk> {
    let home = workspace.get_path(&format!("v{index}"));
    fs::create_dir_all(home.join(DATA_DIRECTORY_NAME)).unwrap();
    jonquil_node::write_config(&home, &Default::default()).unwrap();
    write_json_file(&home.join(GENESIS_FILE_NAME), &build_test_genesis()).unwrap();
    write_key_file(&home.join(KEY_FILE_NAME), &derive_validator_key(0, ValidatorIndex(index))).unwrap();
    // The directory is not locked: a process that another test spawns would hold the lock until its `exec`.
    let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(home.join(DATA_DIRECTORY_NAME)));
    let mut log = BlockLog::open_log(disk.clone(), DEFAULT_SEGMENT_BYTES).unwrap();
    records.iter().for_each(|record| log.append_record(record).unwrap());
    log.sync_records().unwrap();
    disk
}

/// Validators 2 and 3 precommitted a block that replaces validator 3, and heard nothing more. Validators 0, 1
/// and 4 are a quorum of the next set, and may have committed any number of blocks.
#[test]
fn rebuilt_vote_log_needs_exports_of_the_set_that_the_locked_block_begins() {
    let (workspace, committee) = (Workspace::new(), build_test_genesis().to_committee());
    let removed = vec![committee.validators.as_slice()[3].public_key];
    let change = ValidatorChange::new(&committee, removed, vec![build_added_validator(0, 4, "a:1".into())]);
    let CertifiedBlock { block, certificate } = certify_empty_block(0, &committee, Height(1), Some(change));
    let prevote = Vote { ballot: Ballot::Prevote(Some(block.get_id())), ..certificate.vote };
    for index in [2, 3, 4] {
        let (signer, mut state) = (ValidatorIndex(index), SigningState::default());
        if index != 4 {
            state.votes =
                vec![certificate.vote.sign_as(signer, &derive_validator_key(0, signer), committee.epoch_id)];
            state.set_lock(Lock {
                certificate: certify_vote(0, &committee, prevote),
                decision: certificate.get_decision().unwrap(),
                undecided_parent_id: None,
            });
        }
        let disk = create_home(&workspace, index, &[BlockRecord::Body(block.clone())]);
        VoteLog::open_log(disk).unwrap().0.append_state(&state).unwrap();
        let export = parse_output(workspace.run_command(&format!("recover export-votes --home v{index}")));
        fs::write(workspace.get_path(&format!("v{index}.votes")), export.to_string()).unwrap();
    }
    create_home(&workspace, 0, &[]);
    let command = "recover vote-log --home v0 --from v2.votes v3.votes";
    workspace.assert_failure(command, "exports of 2 validators of epoch 1, found 1");
    assert_eq!(
        workspace.run_json(&format!("{command} v4.votes"))["lockedBlockId"],
        block.get_id().to_string()
    );
}
