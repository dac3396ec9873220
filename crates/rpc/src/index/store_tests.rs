//! The store gives the right answer or an error, and its cost does not grow with the history.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use jonquil_exchange::Position;
use jonquil_types::{BlockId, Height, PublicKey, Timestamp, TransactionId, hash_value};
use rustix::io::Errno;

use super::progress::Progress;
use super::recent::RecentKeys;
use super::store::{MERGE_FAN_IN, Store};
use super::*;

const NAME: &str = "test";
const ALL_TIMES: RangeInclusive<Timestamp> = Timestamp(0)..=Timestamp(u64::MAX);

fn build_progress(height: u64) -> Progress {
    Progress { last_block: Some((Height(height), BlockId([7; 32]))), gaps: Gaps::default() }
}

fn build_id(height: u64, index: u32) -> TransactionId {
    TransactionId(hash_value("id", &(height, index)).0)
}

/// Blocks are 100 s apart.
fn get_time(height: u64) -> Timestamp {
    Timestamp(height * 100_000_000)
}

/// Writes a run of one block, which names account 1.
fn write_block(store: &mut Store, height: u64, ids: &[TransactionId]) -> io::Result<()> {
    let (mut run, outline) = (Run::default(), Some(height.to_le_bytes().to_vec()));
    run.insert_block(IndexedBlock {
        height: Height(height),
        time: get_time(height),
        ids,
        accounts: vec![(1, Some(7)), (2, None)],
        outline,
    });
    store.write_runs(&[run], &build_progress(height))
}

fn write_height(store: &mut Store, height: u64, id_count: u32) -> io::Result<()> {
    write_block(store, height, &Vec::from_iter((0..id_count).map(|index| build_id(height, index))))
}

fn finish_merges(store: &mut Store) -> io::Result<()> {
    while store.poll_merges()? || store.is_merging() {
        std::thread::yield_now();
    }
    Ok(())
}

fn assert_height(store: &Store, height: u64, indexes: impl Iterator<Item = u32>) -> io::Result<()> {
    let times = get_time(height)..=get_time(height);
    let runs = Vec::from_iter(store.runs.iter().filter(|run| run.get_period().overlaps_times(&times)));
    let [run] = runs[..] else { panic!("{} runs overlap height {height}", runs.len()) };
    for index in indexes {
        assert_eq!(
            run.read_locations(get_key(&build_id(height, index)))?,
            [Location { height: Height(height), index }]
        );
        assert_eq!(run.read_locations(get_key(&build_id(0, index)))?, []);
    }
    assert_eq!(run.read_account_height(1, Height(height))?, Some(Height(height)));
    assert_eq!(run.read_account_height(0, Height(height))?, None);
    let read_positions = |key| run.read_account_positions(key, &(Height(1)..=Height(height)), 300);
    let expected = (run.get_period().first_height.0..=height).rev().take(300);
    assert_eq!(
        read_positions(1)?,
        Vec::from_iter(expected.map(|it| Position { height: Height(it), index: 7 }))
    );
    assert_eq!(read_positions(2)?, []);
    assert_eq!(run.read_outline(Height(height))?, Some(height.to_le_bytes().to_vec()));
    Ok(())
}

fn read_files(path: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![(path.to_owned(), fs::read(path).unwrap())],
    }
}

/// Thousands of fsyncs would take minutes on a busy disk.
fn create_store() -> (tempfile::TempDir, Store) {
    let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let store = Store::open_directory(directory.path(), NAME, None).unwrap();
    (directory, store)
}

fn build_index(store: &Store) -> TransactionIndex {
    let recent_keys = RecentKeys::default().follow_store(store, true).unwrap();
    let indexed_height = store.progress.get_last_height();
    let live_heights = indexed_height + 1..indexed_height + 1;
    let memory = Memory {
        stored_runs: store.runs.clone(),
        recent_keys,
        indexed_height,
        live_heights,
        ..Memory::default()
    };
    TransactionIndex { memory: memory.into(), ..TransactionIndex::default() }
}

#[test]
fn flipped_bit_or_lost_file_never_gives_a_wrong_answer() {
    let (directory, mut store) = create_store();
    (1..=2).for_each(|height| write_height(&mut store, height, 1).unwrap());
    drop(store);
    let check_store = || {
        let store = Store::open_directory(directory.path(), NAME, None)?;
        (1..=store.progress.get_last_height().0)
            .try_for_each(|height| assert_height(&store, height, 0..1))?;
        io::Result::Ok(store.progress.clone())
    };
    let files = read_files(directory.path());
    for (path, bytes) in &files {
        assert_eq!(check_store().unwrap(), build_progress(2));
        for offset in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1 << (offset % 8);
            fs::write(path, damaged).unwrap();
            assert!(check_store().is_err_and(|error| !is_transient(&error)), "offset {offset} of {path:?}");
        }
        fs::remove_file(path).unwrap();
        assert_eq!(
            check_store().unwrap_or_default(),
            Progress::default(),
            "the loss of {path:?} is not detected"
        );
        files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
}

#[test]
fn tables_of_every_depth_have_exactly_their_entries() {
    let (_directory, mut store) = create_store();
    for (height, id_count) in (1..).zip([0, 255, 256, 257, 512, 32_768, 32_769, 65_536]) {
        write_height(&mut store, height, id_count).unwrap();
        assert_height(&store, height, (0..id_count).step_by(1 + id_count as usize / 600)).unwrap();
        assert_eq!(store.runs.last().unwrap().read_short_keys().unwrap().len(), id_count as usize);
    }
}

#[test]
fn each_entry_is_written_at_most_three_times() {
    let (directory, mut store) = create_store();
    let (last_height, mut run_sizes) = ((MERGE_FAN_IN * (MERGE_FAN_IN + 1) + 2) as u64, BTreeMap::new());
    for height in 1..=last_height {
        write_height(&mut store, height, 20).unwrap();
        while {
            run_sizes.extend(store.runs.iter().map(|run| (run.descriptor.number, run.descriptor.byte_count)));
            store.poll_merges().unwrap() || store.is_merging()
        } {
            std::thread::yield_now();
        }
    }
    assert_eq!(Vec::from_iter(store.runs.iter().map(|run| run.descriptor.level)), [2, 1, 0, 0]);
    assert_eq!(read_files(directory.path()).len(), 5, "the merged runs are not deleted");
    let stored_bytes: u64 = store.runs.iter().map(|run| run.descriptor.byte_count).sum();
    assert!(run_sizes.values().sum::<u64>() <= 3 * stored_bytes);
    (1..=last_height).for_each(|height| assert_height(&store, height, 0..2).unwrap());
}

#[test]
fn merge_reports_a_damaged_run_and_spans_no_gap() {
    let (_directory, mut store) = create_store();
    let fan_in = MERGE_FAN_IN as u64;
    for height in (2..=fan_in).chain(1000..1000 + fan_in) {
        write_height(&mut store, height, 1).unwrap();
    }
    finish_merges(&mut store).unwrap();
    assert!(store.runs.iter().all(|run| run.descriptor.level == 0));
    fs::write(store.runs[3].file.get_path(), [0; 100]).unwrap();
    write_height(&mut store, 1, 1).unwrap();
    assert!(finish_merges(&mut store).is_err());
}

#[test]
fn kill_at_any_stage_of_a_merge_loses_no_entry_and_leaks_no_file() {
    let ((directory, mut store), last_height) = (create_store(), MERGE_FAN_IN as u64 + 2);
    (1..=last_height).for_each(|height| write_height(&mut store, height, 20).unwrap());
    let old_files = read_files(directory.path());
    finish_merges(&mut store).unwrap();
    let (new_files, merged_path) = (read_files(directory.path()), store.runs[0].file.get_path());
    drop(store);
    let manifest_path = merged_path.with_file_name("manifest");
    let [merged, manifest] = [&merged_path, &manifest_path].map(|path| fs::read(path).unwrap());
    // The writes of a merge, in their order. The last stands for the rename, after which the inputs still exist.
    let writes = [
        (merged_path.clone(), &merged[..merged.len() / 2]),
        (merged_path, &merged),
        (manifest_path.with_extension("tmp"), &manifest[..manifest.len() / 2]),
        (manifest_path.with_extension("tmp"), &manifest),
        (manifest_path, &manifest),
    ];
    for write_count in 1..=writes.len() {
        read_files(directory.path()).iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
        old_files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        writes[..write_count].iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        let mut store = Store::open_directory(directory.path(), NAME, None).unwrap();
        assert_eq!(store.progress, build_progress(last_height));
        (1..=last_height).for_each(|height| assert_height(&store, height, 0..20).unwrap());
        finish_merges(&mut store).unwrap();
        let [actual, expected] = [read_files(directory.path()), new_files.clone()].map(BTreeMap::from_iter);
        assert!(actual == expected, "the files differ after a kill at write {write_count}");
    }
}

#[test]
fn blocked_merge_does_not_block_ingestion() {
    let (_directory, mut store) = create_store();
    let fan_in = MERGE_FAN_IN as u64;
    (1..=fan_in + 2).for_each(|height| write_height(&mut store, height, 1).unwrap());
    // Opening a FIFO blocks until it has a writer.
    let path = store.runs[0].file.get_path();
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    for height in fan_in + 3..3 * fan_in {
        assert!(!store.poll_merges().unwrap() && store.is_merging());
        write_height(&mut store, height, 1).unwrap();
        assert_height(&store, height, 0..1).unwrap();
    }
    fs::write(path, []).unwrap();
}

#[test]
fn submission_reads_no_run_and_lookup_only_those_of_its_window() {
    let (_directory, mut store) = create_store();
    (1..=5).for_each(|height| write_height(&mut store, height, 1).unwrap());
    let index = build_index(&store);
    for position in [0, 2, 3, 4] {
        fs::remove_file(store.runs[position].file.get_path()).unwrap();
    }
    assert!(matches!(index.search_window(&build_id(4, 0), get_time(4)), WindowSearch::Found));
    assert!(matches!(index.search_window(&build_id(4, 1), get_time(4)), WindowSearch::Absent(Height(5))));
    assert!(matches!(index.search_window(&build_id(3, 0), get_time(3)), WindowSearch::Ended));
    let find_height = |position, times| {
        index
            .find_location(&build_id(2, position), &times, &(Height(1)..=Height(5)), |it| Ok(Some(it.height)))
    };
    assert_eq!(find_height(0, get_time(2)..=get_time(2)).unwrap(), Some(Height(2)));
    assert_eq!(find_height(1, get_time(2)..=get_time(2)).unwrap(), None);
    assert!(find_height(1, ALL_TIMES).is_err());
}

#[test]
fn account_positions_are_the_highest_although_the_memory_has_lower_ones() {
    let (_directory, mut store) = create_store();
    (3..=5).for_each(|height| write_height(&mut store, height, 1).unwrap());
    let (index, mut address) = (build_index(&store), PublicKey([0; 32]));
    address.0[7] = 1;
    for height in 1..=2 {
        let (time, accounts) = (get_time(height), vec![(1, Some(7))]);
        index.insert_block(IndexedBlock { height: Height(height), time, ids: &[], accounts, outline: None });
    }
    for (count, expected) in [(2, &[4, 3][..]), (3, &[4, 3, 2])] {
        let positions = index.list_account_positions(address, &(Height(1)..=Height(4)), count);
        assert_eq!(Vec::from_iter(positions.iter().map(|position| position.height.0)), expected);
    }
}

#[test]
fn colliding_id_hides_no_transaction() {
    let (_directory, mut store) = create_store();
    let mut ids = [build_id(1, 0); 300];
    ids.iter_mut().zip(0u16..).for_each(|(id, index)| id.0[8..10].copy_from_slice(&index.to_le_bytes()));
    write_block(&mut store, 1, &ids).unwrap();
    let index = build_index(&store);
    for id in &ids {
        let check_location = |location: Location| Ok((ids[location.index as usize] == *id).then_some(()));
        assert!(
            index.find_location(id, &ALL_TIMES, &(Height(1)..=Height(1)), check_location).unwrap().is_some()
        );
    }
}

#[test]
fn retention_deletes_whole_runs_after_their_last_lookup() {
    let (directory, mut store) = create_store();
    (1..=3).for_each(|height| write_height(&mut store, height, 1).unwrap());
    let (runs, mut progress) = (store.runs.clone(), build_progress(3));
    progress.gaps.add_missing_blocks(Height(1)..Height(3));
    store.write_runs(&[], &progress).unwrap();
    assert_eq!(runs[0].read_short_keys().unwrap().len(), 1);
    drop(runs);
    assert_eq!(read_files(directory.path()).len(), 2);
    assert_height(&store, 3, 0..1).unwrap();
}

#[derive(Default)]
struct MemoryArchive(parking_lot::Mutex<BTreeMap<jonquil_types::Hash, Vec<u8>>>);

impl RunArchive for MemoryArchive {
    fn get_first_local_height(&self) -> Height {
        Height(7)
    }

    fn store_run(&self, digest: jonquil_types::Hash, file: &mut dyn io::Read) -> io::Result<()> {
        file.read_to_end(self.0.lock().entry(digest).or_default()).map(drop)
    }

    fn read_run(
        &self,
        digest: jonquil_types::Hash,
        range: Range<u64>,
        is_intact: &dyn Fn(&[u8]) -> bool,
    ) -> io::Result<Vec<u8>> {
        let bytes = self.0.lock()[&digest][range.start as usize..range.end as usize].to_vec();
        if is_intact(&bytes) { Ok(bytes) } else { Err(io::ErrorKind::InvalidData.into()) }
    }
}

#[test]
fn fully_merged_runs_of_deleted_blocks_move_to_the_archive() {
    let (directory, mut store) = create_store();
    (1..=9).for_each(|height| write_height(&mut store, height, 1).unwrap());
    let mut runs = std::mem::take(&mut store.runs).to_vec();
    runs.iter_mut().for_each(|run| Arc::get_mut(run).unwrap().descriptor.level = run::MAX_MERGE_COUNT);
    store.write_manifest(runs, build_progress(9)).unwrap();
    drop(store);
    let archive = Arc::new(MemoryArchive::default());
    let open_store = || Store::open_directory(directory.path(), NAME, Some(archive.clone())).unwrap();
    finish_merges(&mut open_store()).unwrap();
    assert_eq!((archive.0.lock().len(), read_files(directory.path()).len()), (6, 4));
    let store = open_store();
    (1..=9).for_each(|height| assert_height(&store, height, 0..1).unwrap());
    let index = build_index(&store);
    let find_height = |height, first_height| {
        let (times, heights) = (get_time(first_height)..=*ALL_TIMES.end(), Height(1)..=Height(9));
        index
            .find_location(&build_id(height, 0), &times, &heights, |it| Ok(Some(it.height.0)))
            .map_err(|error| error.kind)
    };
    assert_eq!(
        [find_height(1, 1), find_height(8, 1), find_height(3, 0), find_height(10, 3)],
        [Ok(Some(1)), Ok(Some(8)), Ok(Some(3)), Ok(None)]
    );
    assert_eq!(find_height(1, 0), Err(ErrorKind::HistoryPruned));
    archive.0.lock().values_mut().for_each(|bytes| bytes[4] ^= 1);
    assert_eq!(find_height(1, 1), Err(ErrorKind::InternalError));
    assert!(!index.is_damaged.load(Ordering::Relaxed));
}

#[test]
fn exhausted_resource_is_transient() {
    for code in [Errno::NOSPC, Errno::DQUOT, Errno::MFILE, Errno::NFILE, Errno::NOMEM] {
        assert!(is_transient(&code.into()), "{code}");
    }
    assert!(!is_transient(&Errno::IO.into()));
}
