//! The recovery commands on data directories that a running network rarely leaves behind.

use std::fs;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use jonquil_node::{DATA_DIRECTORY_NAME, GENESIS_FILE_NAME, KEY_FILE_NAME, write_json_file, write_key_file};
use jonquil_storage::{
    BlockLog, ChangeProofStore, DEFAULT_SEGMENT_BYTES, Disk, FileSystemDisk, VOTE_LOG_PATH, VoteLog,
};
use jonquil_types::testing::*;
use jonquil_types::*;

use crate::support::Workspace;
use crate::vote_exports::exchange_votes;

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
    let disk: Arc<dyn Disk> =
        Arc::new(FileSystemDisk::open_exclusive(home.join(DATA_DIRECTORY_NAME)).unwrap());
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
    }
    create_home(&workspace, 0, &[]);
    exchange_votes(&workspace, &[0], &[2, 3, 4]);
    let command = "recover vote-log --home v0 --from v2.votes v3.votes";
    workspace.assert_failure(command, "exports of 2 validators of epoch 1, found 1");
    assert_eq!(
        workspace.run_json(&format!("{command} v4.votes"))["lockedBlockId"],
        block.get_id().to_string()
    );
}

/// Creates the home of a validator that knows `history`, and has precommitted in `round` at `heights` of its last
/// epoch. Returns its vote log.
fn create_locked_home(
    workspace: &Workspace,
    index: u16,
    history: &ValidatorHistory,
    heights: RangeInclusive<u64>,
    round: Round,
) -> SigningState {
    let (committee, key) = (history.get_latest(), derive_validator_key(0, ValidatorIndex(index)));
    let signer = committee.validators.find_index(key.get_public_key()).unwrap();
    let mut state = SigningState { committed_height: Height(heights.start() - 1), ..SigningState::default() };
    let mut records = Vec::new();
    for height in heights.map(Height) {
        let position = BlockPosition { height, round, ..BlockPosition::default() };
        let block = Arc::new(Block::new(position, BlockMetadata::default(), Vec::new()));
        let prevote = Vote { height, round, ballot: Ballot::Prevote(Some(block.get_id())) };
        let mut lock = build_lock(certify_vote(0, committee, prevote));
        // Each validator may hold another certificate of the same vote.
        if !lock.certificate.iter_votes().any(|signed| signed.signer == signer) {
            lock.certificate
                .signatures
                .push((signer, prevote.sign_as(signer, &key, committee.epoch_id).signature));
        }
        let precommit = Vote { ballot: Ballot::Precommit(Some(lock.decision)), ..prevote };
        state.votes.push(precommit.sign_as(signer, &key, committee.epoch_id));
        state.set_lock(lock);
        records.push(BlockRecord::Body(block));
    }
    let disk = create_home(workspace, index, &records);
    let store = ChangeProofStore::open_store(disk.clone(), &build_test_genesis()).unwrap();
    store.insert_proofs(history.get_proofs().iter().map(Arc::as_ref)).unwrap();
    VoteLog::open_log(disk).unwrap().0.append_state(&state).unwrap();
    state
}

/// Returns the vote log and the epoch with which validator 0 starts after a rebuild from the exports of `indexes`.
fn rebuild_vote_log(workspace: &Workspace, indexes: &[u16]) -> (SigningState, Epoch) {
    let paths = exchange_votes(workspace, &[0], indexes);
    workspace.run_json(&format!("recover vote-log --home v0 --from {paths}"));
    let disk = Arc::new(FileSystemDisk::new(workspace.get_path("v0").join(DATA_DIRECTORY_NAME)));
    let history = ChangeProofStore::open_store(disk.clone(), &build_test_genesis()).unwrap().get_history();
    let state = VoteLog::open_log(disk).unwrap().1.into_signing_state().unwrap();
    fs::remove_dir_all(workspace.get_path("v0")).unwrap();
    (state, history.get_epoch())
}

fn build_set_change(committee: &Committee) -> ValidatorChange {
    let key_index = committee.validators.get_count() as u16;
    ValidatorChange::new(committee, Vec::new(), vec![build_added_validator(0, key_index, "a:1".into())])
}

fn build_parameter_change(committee: &Committee) -> ValidatorChange {
    let parameters = ParameterChange { block_interval_us: Some(1_000_000), settings: Vec::new() };
    ValidatorChange::from_parameters(committee, parameters)
}

/// Changes win the first heights. Validator 1, and the restored home of validator 0, know none of them, and are locked
/// in a high round of epoch 0 at the height at which the last epoch may have committed a block.
#[test]
fn rebuilt_vote_log_has_no_lock_of_an_ended_epoch_in_any_order_of_the_exports() {
    type ChangeBuilder = fn(&Committee) -> ValidatorChange;
    let change_lists: [&[ChangeBuilder]; 3] =
        [&[build_set_change], &[build_parameter_change], &[build_parameter_change, build_set_change]];
    for build_changes in change_lists {
        let (workspace, old_history) =
            (Workspace::new(), ValidatorHistory::from_genesis(&build_test_genesis()));
        let mut history = old_history.clone();
        for (height, build_change) in (1..).map(Height).zip(build_changes) {
            let change = build_change(history.get_latest());
            history.add_block(&certify_empty_block(0, history.get_latest(), height, Some(change))).unwrap();
        }
        let height = history.get_latest().first_height;
        create_locked_home(&workspace, 1, &old_history, 1..=height.0 + 1, Round(7));
        let [current_state, _] = [2, 3]
            .map(|index| create_locked_home(&workspace, index, &history, height.0..=height.0, Round(2)));

        let mut results = Vec::new();
        for order in [[1, 2, 3], [1, 3, 2], [2, 1, 3], [2, 3, 1], [3, 1, 2], [3, 2, 1]] {
            create_home(&workspace, 0, &[]);
            results.push(rebuild_vote_log(&workspace, &order));
            create_locked_home(&workspace, 0, &old_history, 1..=height.0 + 1, Round(7));
            fs::remove_dir_all(workspace.get_path("v0/data/votes.marker")).unwrap();
            results.push(rebuild_vote_log(&workspace, &order));
        }
        let (state, epoch) = &results[0];
        assert_eq!(
            Vec::from_iter(state.locks.iter().map(|lock| lock.decision)),
            [current_state.locks[0].decision]
        );
        assert_eq!(
            Vec::from_iter(state.votes.iter().map(|it| (it.vote.height, it.vote.round))),
            [(height, Round(3))]
        );
        assert_eq!(*epoch, history.get_epoch());
        let last_height = height + limits::MAX_HEIGHT_WINDOW;
        let expected_bound = ProposalRoundBound { last_height, epoch: *epoch, last_round: Round(3) };
        assert_eq!((state.proposal_bound, state.proposal_round_bound), (height - 1, Some(expected_bound)));
        assert!(results.iter().all(|result| *result == results[0]));
    }
}

/// The logs name no key, like those of version 2.
#[test]
fn vote_log_with_the_votes_of_another_key_is_neither_exported_nor_adopted() {
    let (workspace, history) = (Workspace::new(), ValidatorHistory::from_genesis(&build_test_genesis()));
    for index in 0..4 {
        create_locked_home(&workspace, index, &history, 1..=1, Round(0));
    }
    fs::copy(workspace.get_path("v1/validator.key"), workspace.get_path("v0/validator.key")).unwrap();
    workspace.assert_failure("recover export-votes --home v0 --requests v3.request", "belongs to the key");
    workspace.assert_failure("recover adopt-vote-log --home v0", "belongs to the key");
    let expected_key = derive_validator_key(0, ValidatorIndex(1)).get_public_key();
    assert_eq!(rebuild_vote_log(&workspace, &[2, 3]).0.public_key, Some(expected_key));
}

#[test]
fn keyless_vote_log_of_another_key_is_saved_before_its_rebuild() {
    let (workspace, history) = (Workspace::new(), ValidatorHistory::from_genesis(&build_test_genesis()));
    let [old_state, ..] =
        [0, 2, 3].map(|index| create_locked_home(&workspace, index, &history, 1..=1, Round(0)));
    write_key_file(&workspace.get_path("other.key"), &derive_validator_key(0, ValidatorIndex(1))).unwrap();
    fs::copy(workspace.get_path("other.key"), workspace.get_path("v0/validator.key")).unwrap();
    exchange_votes(&workspace, &[0], &[2, 3]);
    workspace.run_json("recover vote-log --home v0 --from v2.votes v3.votes");

    let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(workspace.get_path("v0/data")));
    let saved_name =
        disk.list_files("").unwrap().into_iter().find(|name| name.starts_with("replaced-votes-"));
    disk.rename_file(&saved_name.expect("a copy is saved"), VOTE_LOG_PATH).unwrap();
    assert_eq!(VoteLog::open_log(disk).unwrap().1.into_signing_state().unwrap().votes, old_state.votes);
}

#[test]
fn commands_that_only_read_a_backup_of_hard_links_leave_the_original_vote_log_intact() {
    let (workspace, history) = (Workspace::new(), ValidatorHistory::from_genesis(&build_test_genesis()));
    let state = create_locked_home(&workspace, 0, &history, 1..=1, Round(0));
    let mut command = std::process::Command::new("cp");
    assert!(
        command.args(["-al", "v0", "v9"]).current_dir(workspace.get_path("")).status().unwrap().success()
    );
    create_home(&workspace, 1, &[]);
    exchange_votes(&workspace, &[1], &[9]);
    workspace.assert_failure("recover request-votes --home v9", "is left unchanged");
    workspace.assert_failure("recover vote-log --home v9 --from v9.votes", "is left unchanged");
    let disk = Arc::new(FileSystemDisk::new(workspace.get_path("v0/data")));
    assert_eq!(VoteLog::open_log(disk).unwrap().1.into_signing_state(), Some(state));
}

#[test]
fn import_takes_no_block_of_a_retired_set_on_its_certificate_alone() {
    assert_eq!(import_unlinked_block(), [false; 2], "the import stored an unlinked block");
}

/// The set of epoch 0 has signed height 1, which no stored header names. Returns whether that block is stored after an
/// import with a trusted checkpoint, and after one with the change proof. A conflicting checkpoint must fail the import.
fn import_unlinked_block() -> [bool; 2] {
    let (workspace, mut history) = (Workspace::new(), ValidatorHistory::from_genesis(&build_test_genesis()));
    let old_committee = history.get_latest().clone();
    let forged = certify_empty_block(0, &old_committee, Height(1), None);
    let removed = Vec::from_iter(old_committee.validators.as_slice()[..2].iter().map(|it| it.public_key));
    let added = [4, 5].map(|index| build_added_validator(0, index, format!("a:{index}"))).into();
    let change = ValidatorChange::new(&old_committee, removed, added);
    let change = certify_empty_block(0, &old_committee, Height(3), Some(change));
    history.add_block(&change).unwrap();
    let last = certify_empty_block(0, history.get_latest(), Height(5), None);
    create_home(&workspace, 0, &[BlockRecord::Commit { certified: last, output: None }]);
    let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::new(workspace.get_path("v0/data")));
    create_home(&workspace, 1, &[BlockRecord::Commit { certified: forged, output: None }]);
    let import_forged_block = || {
        workspace.assert_failure("recover blocks --home v0 --from v1/data", "heights are still missing");
        let log = BlockLog::open_log(disk.clone(), DEFAULT_SEGMENT_BYTES).unwrap();
        log.get_reader().read_block(Height(1)).unwrap().is_some()
    };
    let setting = "[follower]\nupstreams = ['127.0.0.1:1']\ntrusted_checkpoint = 'checkpoint.json'\n";
    fs::write(workspace.get_path("v0/config.toml"), setting).unwrap();

    write_json_file(&workspace.get_path("v0/checkpoint.json"), &**history.get_latest()).unwrap();
    // Only the checkpoint shows that the set is retired, as after the loss of `validators.dat`.
    let is_stored_with_checkpoint = import_forged_block();

    ChangeProofStore::open_store(disk.clone(), &build_test_genesis()).unwrap().insert_block(&change).unwrap();
    let other_committee = build_set_change(&old_committee).build_next_committee(&old_committee, Height(2));
    fs::remove_file(workspace.get_path("v0/checkpoint.json")).unwrap();
    write_json_file(&workspace.get_path("v0/checkpoint.json"), &other_committee.unwrap()).unwrap();
    workspace.assert_failure("recover blocks --home v0 --from v1/data", "conflicts with it");
    fs::write(workspace.get_path("v0/config.toml"), "").unwrap();
    [is_stored_with_checkpoint, import_forged_block()]
}

#[test]
fn blocks_are_imported_from_another_data_directory() {
    let (workspace, committee) = (Workspace::new(), build_test_genesis().to_committee());
    let first = certify_empty_block(0, &committee, Height(1), None);
    let last = certify_empty_block(0, &committee, Height(3), None);
    create_home(&workspace, 0, &[BlockRecord::Commit { certified: last, output: None }]);
    create_home(&workspace, 1, &[BlockRecord::Commit { certified: first.clone(), output: None }]);
    workspace.assert_failure("recover blocks --home v0 --from v1", "v1/blocks");
    let output = workspace.run_command("recover blocks --home v0 --from v1/data --json");
    assert_eq!(output.status.code(), Some(1));
    let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(result, serde_json::json!({"importedCount": 0, "missingCount": 3}));
    let disk = Arc::new(FileSystemDisk::new(workspace.get_path("v0/data")));
    let log = BlockLog::open_log(disk, DEFAULT_SEGMENT_BYTES).unwrap();
    assert_eq!(log.get_reader().read_block(Height(1)).unwrap(), Some(first));
    // An index of the source's active segment would hide the blocks that a later copy adds to it.
    let source_files = fs::read_dir(workspace.get_path("v1/data/blocks")).unwrap();
    assert_eq!(Vec::from_iter(source_files.map(|entry| entry.unwrap().file_name())), ["0000000000.log"]);
}

/// Validator 1 is rebuilt from validators 2 and 3, and never starts, so it has their lock without its block.
#[test]
fn rebuilt_validator_exports_a_lock_whose_block_another_exporter_stores() {
    let (workspace, history) = (Workspace::new(), ValidatorHistory::from_genesis(&build_test_genesis()));
    let state = create_locked_home(&workspace, 2, &history, 1..=1, Round(0));
    VoteLog::open_log(create_home(&workspace, 3, &[])).unwrap().0.append_state(&Default::default()).unwrap();
    create_home(&workspace, 1, &[]);
    exchange_votes(&workspace, &[1], &[2, 3]);
    workspace.run_json("recover vote-log --home v1 --from v2.votes v3.votes");
    create_home(&workspace, 0, &[]);
    exchange_votes(&workspace, &[0], &[1, 3]);
    workspace.assert_failure("recover vote-log --home v0 --from v1.votes v3.votes", "no exporter stores");
    assert_eq!(rebuild_vote_log(&workspace, &[1, 2]).0.locks, state.locks);
}
