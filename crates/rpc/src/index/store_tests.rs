//! Damage to any byte of the store gives an error or the right answer.

use std::path::{Path, PathBuf};
use std::{fs, io};

use jonquil_types::{BlockId, Height};
use rustix::io::Errno;

use super::progress::Progress;
use super::store::Store;
use super::tree::{StoreError, StoreResult, catch_panic, is_panic_caught};
use super::{Gaps, Location, Run};

const NAME: &str = "test";

fn build_progress(height: Height) -> Progress {
    Progress { last_block: Some((height, BlockId([7; 32]))), gaps: Gaps::default() }
}

/// Writes one transaction and one account, whose keys equal `height`.
fn write_height(store: &Store, height: Height) -> StoreResult<()> {
    let locations = [(height.0.into(), Location { height, index: 1 })].into_iter().collect();
    let run = Run { locations, accounts: vec![(height, vec![height.0])] };
    store.write_run(&run, &build_progress(height))?;
    store.compact_tables()
}

fn assert_content(store: &Store, last_height: Height) -> StoreResult<()> {
    assert_eq!(store.read_progress()?, build_progress(last_height));
    for height in (1..=last_height.0).map(Height) {
        assert_eq!(store.read_account_height(height.0, Height(1)..=last_height)?, Some(height));
        assert_eq!(store.read_location(height.0.into())?, Some(Location { height, index: 1 }));
    }
    Ok(())
}

fn read_files(path: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![(path.to_owned(), fs::read(path).unwrap())],
    }
}

#[test]
fn flipped_bit_or_lost_file_never_gives_a_wrong_answer() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || Store::open_directory(directory.path(), NAME);
    for height in [1, 2] {
        write_height(&open_store().unwrap(), Height(height)).unwrap();
    }
    let check_store = || assert_content(&open_store()?, Height(2));
    check_store().unwrap();
    for (path, bytes) in read_files(directory.path()) {
        let mut error_count = 0;
        for offset in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1 << (offset % 8);
            fs::write(&path, damaged).unwrap();
            error_count += usize::from(check_store().is_err_and(|error| !error.is_transient()));
        }
        assert!(error_count > bytes.len() / 2, "{path:?} has {error_count} detected flips");
        fs::remove_file(&path).unwrap();
        assert!(check_store().is_err(), "the loss of {path:?} is not detected");
        fs::write(&path, bytes).unwrap();
        check_store().unwrap();
    }
}

#[test]
fn compaction_reports_a_damaged_table_and_otherwise_keeps_the_retained_entries() {
    const LAST_HEIGHT: u64 = 40;
    for is_damaged in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open_directory(directory.path(), NAME).unwrap();
        let list_tables = || {
            let files = read_files(directory.path()).into_iter();
            files.filter(|(path, _)| path.parent().unwrap().ends_with("tables"))
        };
        (0..=3).for_each(|height| write_height(&store, Height(height)).unwrap());
        for (path, mut bytes) in list_tables().filter(|_| is_damaged) {
            bytes[40] ^= 1;
            fs::write(path, bytes).unwrap();
        }
        let result = (4..=LAST_HEIGHT).try_for_each(|height| write_height(&store, Height(height)));
        assert_eq!(result.is_err(), is_damaged);
        if !is_damaged {
            assert!(list_tables().count() < 20, "the replaced tables are not deleted");
            assert_content(&store, Height(LAST_HEIGHT)).unwrap();
            assert_eq!(
                store.read_account_height(0, Height(0)..=Height(0)).unwrap(),
                None,
                "height 0 is not retained"
            );
        }
    }
}

#[test]
fn panic_of_the_library_is_damage() {
    let directory = tempfile::tempdir().unwrap();
    write_height(&Store::open_directory(directory.path(), NAME).unwrap(), Height(1)).unwrap();
    let tree_directory = fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path();
    fs::create_dir(tree_directory.join("tables/99")).unwrap();
    assert!(matches!(Store::open_directory(directory.path(), NAME), Err(StoreError::Panic)));
    assert!(catch_panic(|| Ok(is_panic_caught())).unwrap() && !is_panic_caught());
}

#[test]
fn exhausted_resource_is_transient_also_when_a_library_has_wrapped_its_error() {
    for code in [Errno::NOSPC, Errno::DQUOT, Errno::MFILE, Errno::NFILE, Errno::NOMEM] {
        assert!(StoreError::from(io::Error::from(code)).is_transient(), "{code}");
        assert!(StoreError::from(io::Error::new(code.kind(), "at a path")).is_transient(), "wrapped {code}");
    }
    assert!(!StoreError::from(io::Error::from(Errno::IO)).is_transient());
}
