use jonquil_storage::*;
use jonquil_types::testing::{build_genesis, certify_empty_block, derive_validator_key};
use jonquil_types::*;

use crate::fixtures::*;

pub fn build_evidence(signer: u16, height: u64) -> Evidence {
    let build_vote = |block_id| SignedVote {
        vote: Vote { height: Height(height), round: Round(0), ballot: Ballot::Prevote(block_id) },
        signer: ValidatorIndex(signer),
        signature: Signature([1; 64]),
    };
    Evidence { first: build_vote(None), second: build_vote(Some(BlockId::default())) }
}

fn build_test_genesis() -> Genesis {
    build_genesis(0, 4, Default::default(), Default::default())
}

pub fn open_evidence(disk: &SimulatedDisk) -> StorageResult<EvidenceStore> {
    EvidenceStore::open_store(
        disk.to_shared(),
        ChangeProofStore::open_store(disk.to_shared(), &build_test_genesis())?,
    )
}

/// The change removes validator 0, so the key of index 1 moves to index 0.
#[test]
fn evidence_limit_follows_the_key_across_a_change() {
    let (disk, old) = (SimulatedDisk::new(), build_test_genesis().to_committee());
    let change = ValidatorChange::new(&old, vec![old.validators.as_slice()[0].public_key], Vec::new());
    let new = change.build_next_committee(&old, Height(10)).unwrap();
    let change_proofs = ChangeProofStore::open_store(disk.to_shared(), &build_test_genesis()).unwrap();
    change_proofs.insert_block(&certify_empty_block(0, &old, Height(10), Some(change))).unwrap();
    let insert_evidence = |committee: &Committee, key_index, height| {
        let (key, Evidence { first, second }) =
            (derive_validator_key(0, ValidatorIndex(key_index)), build_evidence(0, height));
        let signer = committee.validators.find_index(key.get_public_key()).unwrap();
        let [first, second] =
            [first, second].map(|signed| signed.vote.sign_as(signer, &key, committee.epoch_id));
        open_evidence(&disk).unwrap().insert_evidence(Evidence { first, second }).unwrap()
    };
    // The old set also voted at heights 11 and 12, on a branch that lost.
    assert!((9..=12).all(|height| insert_evidence(&old, 0, height) && insert_evidence(&old, 2, height)));
    assert!((11..=14).all(|height| insert_evidence(&new, 1, height)));
    assert!(!insert_evidence(&new, 1, 15) && !insert_evidence(&new, 2, 15));
}

#[test]
fn evidence_is_durable_and_bounded_per_validator() {
    let disk = SimulatedDisk::new();
    let store = open_evidence(&disk).unwrap();
    for (signer, height) in [(0, 1), (0, 1), (0, 2), (0, 3), (0, 4), (0, 5), (1, 5)] {
        store.insert_evidence(build_evidence(signer, height)).unwrap();
    }
    disk.lose_power(0);
    let expected =
        [(0, 1), (0, 2), (0, 3), (0, 4), (1, 5)].map(|(signer, height)| build_evidence(signer, height));
    assert_eq!(open_evidence(&disk).unwrap().list_evidence(), expected);
    visit_bit_flips(&disk, |disk, _| assert_eq!(open_evidence(disk).unwrap().list_evidence(), []));
}

#[test]
fn small_file_is_never_replaced_without_a_copy() {
    let disk = SimulatedDisk::new();
    open_evidence(&disk).unwrap().insert_evidence(build_evidence(0, 1)).unwrap();
    let add_evidence = |disk: &SimulatedDisk| {
        rewrite_small_files(disk)?;
        open_evidence(disk)?.insert_evidence(build_evidence(1, 1))
    };
    visit_bit_flips(&disk, |disk, offset| {
        let damaged_bytes = read_file(disk, "evidence.dat");
        add_evidence(disk).unwrap();
        let files = disk.list_file_sizes();
        assert!(files.iter().any(|(path, _)| read_file(disk, path) == damaged_bytes), "offset {offset}");
    });
    for success_count in 0..20 {
        let disk = disk.take_snapshot();
        let path_prefix = "evidence.dat".to_owned();
        disk.set_read_fault(Some(ReadFault {
            path_prefix,
            success_count,
            failure_count: 3,
            affects_open: false,
        }));
        let expected_count = 1 + usize::from(add_evidence(&disk).is_ok());
        disk.set_read_fault(None);
        assert_eq!(open_evidence(&disk).unwrap().list_evidence().len(), expected_count);
    }
}

#[test]
fn unknown_version_of_any_file_is_an_error_that_names_the_file() {
    let use_all_files = |disk: &SimulatedDisk| {
        bind_chain(disk, ChainId::default())?;
        VoteLog::open_log(disk.to_shared())?.0.append_state(&Default::default())?;
        open_evidence(disk)?.insert_evidence(build_evidence(0, 1))?;
        let mut log = BlockLog::open_log(disk.to_shared(), 1)?;
        if log.get_reader().read_block(Height(1))?.is_none() {
            log.append_record(&build_commit(1))?;
        }
        let store = CheckpointStore::open_store(disk.to_shared())?;
        discard_damage(store.open_checkpoint(Height(0)))?;
        store.finish_checkpoint(store.create_checkpoint(Height(0))?, &CheckpointMetadata::GENESIS)
    };
    let disk = SimulatedDisk::new();
    use_all_files(&disk).unwrap();
    let files = Vec::from_iter(disk.list_file_sizes().into_iter().filter(|(_, size)| *size > 0));
    assert_eq!(files.len(), 7);
    for (path, _) in files {
        let mut version = 0;
        let newer_disk = copy_with_edit(&disk, &path, |bytes| {
            bytes[4] += 1;
            version = bytes[4];
            let checksum = crc32fast::hash(&[&[0; 8], &bytes[..8]].concat());
            bytes[8..12].copy_from_slice(&checksum.to_le_bytes());
        });
        let expected = format!(
            "{path} has format version {version}, but this build supports versions up to {}",
            version - 1
        );
        assert_eq!(use_all_files(&newer_disk).unwrap_err().to_string(), expected);
    }
}

#[test]
fn data_directory_is_locked_while_in_use() {
    let directory = tempfile::tempdir().unwrap();
    let open_disk = || FileSystemDisk::open_exclusive(directory.path().join("data"));
    let disk = open_disk().unwrap();
    assert!(open_disk().unwrap_err().to_string().contains("another process"));
    drop(disk);
    open_disk().unwrap();
}

#[test]
fn backup_of_hard_links_can_be_read_but_not_changed_beside_its_node() {
    use jonquil_storage::DirectoryLock;
    let directory = tempfile::tempdir().unwrap();
    let [data, backup] = ["data", "backup"].map(|name| directory.path().join(name));
    let disk = FileSystemDisk::open_exclusive(&data).unwrap();
    std::fs::create_dir(&backup).unwrap();
    std::fs::hard_link(data.join("lock"), backup.join("lock")).unwrap();
    assert!(FileSystemDisk::open_exclusive(&backup).is_err() && DirectoryLock::lock_shared(&data).is_err());
    let _reader = DirectoryLock::lock_shared(&backup).unwrap();
    drop(disk);
    assert!(FileSystemDisk::open_exclusive(&backup).is_err());
    FileSystemDisk::open_exclusive(&data).unwrap();

    let earlier_version_lock = std::fs::File::create(data.join("lock")).unwrap();
    earlier_version_lock.try_lock().unwrap();
    assert!(FileSystemDisk::open_exclusive(&data).is_err() && DirectoryLock::lock_shared(&data).is_err());
}

#[test]
fn existing_directory_opens_below_a_parent_that_cannot_be_listed() {
    use std::os::unix::fs::PermissionsExt;
    // Without capabilities, which are per thread, permissions also apply to root.
    let empty = rustix::thread::CapabilitySet::empty();
    let capabilities = rustix::thread::capabilities(None).unwrap();
    let parent = tempfile::tempdir().unwrap();
    let set_mode = |mode| std::fs::set_permissions(parent.path(), PermissionsExt::from_mode(mode)).unwrap();
    std::fs::create_dir(parent.path().join("home")).unwrap();
    set_mode(0o311);
    rustix::thread::set_capabilities(
        None,
        rustix::thread::CapabilitySets { effective: empty, ..capabilities },
    )
    .unwrap();
    let results =
        ["home", "new"].map(|name| FileSystemDisk::open_exclusive(parent.path().join(name)).is_ok());
    rustix::thread::set_capabilities(None, capabilities).unwrap();
    set_mode(0o700);
    assert_eq!(results, [true, false]);
}

/// Between its `fork` and its `exec`, a child process has a duplicate of the lock's descriptor.
#[test]
fn lock_is_released_while_another_thread_starts_processes() {
    let directory = tempfile::tempdir().unwrap();
    let spawner = std::thread::spawn(|| {
        (0..200).for_each(|_| assert!(std::process::Command::new("true").status().unwrap().success()))
    });
    while !spawner.is_finished() {
        FileSystemDisk::open_exclusive(directory.path()).unwrap();
    }
    spawner.join().unwrap();
}

#[test]
fn simulated_power_loss_is_reproducible_and_loses_unsynced_data() {
    let crash_disk = |seed| {
        let disk = SimulatedDisk::new();
        disk.create_file("file").unwrap().append_bytes(&[1; 2048]).unwrap();
        disk.lose_power(seed);
        let file = disk.open_file("file").ok()?;
        let mut bytes = vec![0; file.get_size().unwrap() as usize];
        file.read_bytes(0, &mut bytes).unwrap();
        Some(bytes)
    };
    let results: Vec<_> = (0..100).map(crash_disk).collect();
    assert_eq!(results, (0..100).map(crash_disk).collect::<Vec<_>>());
    assert!(results.contains(&None) && results.contains(&Some(vec![1; 2048])));
    assert!(results.iter().flatten().any(|bytes| bytes.len() < 2048));
    assert!(results.iter().flatten().any(|bytes| bytes.first() == Some(&0) && bytes.last() == Some(&1)));
}
