//! A run: the entries of the blocks of one period, first in memory and then in an immutable file of three tables.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use jonquil_exchange::Position;
use jonquil_types::{Hash, Height, Timestamp, hash_value};

use super::archived::{ArchivedRun, RunArchive};
use super::table::{Blob, ByteSource, Entry, PageWriter, Pair, TableRoot};
use super::{AccountEntry, AccountKey, Key, Location};

pub const MAX_MERGE_COUNT: u8 = 2;
const INDEX_BITS: u32 = jonquil_types::limits::MAX_BLOCK_TRANSACTIONS.ilog2();
/// A merge syncs and pauses after this many bytes, so that no fsync of a log queues behind more.
const WRITE_BUFFER_BYTES: usize = 1 << 20;
const UPLOAD_RETRY_INTERVAL: Duration = Duration::from_secs(60);
const MERGE_PAUSE: Duration = Duration::from_millis(10);

/// The lowest and the highest block of a run. It may lack blocks between them.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Period {
    pub first_height: Height,
    pub last_height: Height,
    pub first_time: Timestamp,
    pub last_time: Timestamp,
}

#[derive(Default)]
pub struct Run {
    /// `None` before the first block.
    pub period: Option<Period>,
    pub locations: HashMap<Key, Location>,
    /// The keys of each block are in ascending order.
    pub accounts: Vec<(Height, Vec<AccountEntry>)>,
    /// The encoded `BlockOutline` of each large block.
    pub outlines: BTreeMap<Height, Vec<u8>>,
}

/// What the manifest records of a run.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RunDescriptor {
    pub number: u64,
    /// How often its entries have been merged. Above `MAX_MERGE_COUNT`, the run is in the archive and has no file.
    pub level: u8,
    pub period: Period,
    pub byte_count: u64,
    /// From the first 64 bits of an ID to `height << INDEX_BITS | index`. Colliding IDs each have their entry.
    transactions: TableRoot,
    /// From an `AccountKey` to the results of `encode_account_value`.
    accounts: TableRoot,
    outlines: TableRoot,
}

pub struct RunDirectory {
    pub path: PathBuf,
    pub archive: Option<Arc<dyn RunArchive>>,
    /// Once it is set, the files may belong to another store: merges stop, and nothing is deleted.
    pub is_closed: AtomicBool,
}

/// The file of a run. It is deleted with its last reader, unless the manifest lists it.
pub struct RunFile {
    directory: Arc<RunDirectory>,
    number: u64,
    pub is_listed: AtomicBool,
}

pub struct StoredRun {
    pub descriptor: RunDescriptor,
    pub file: RunFile,
}

struct MergeOutput(File, Arc<RunDirectory>);

pub fn shorten_key(key: Key) -> u64 {
    (key >> 64) as u64
}

fn encode_account_value(height: Height, index: Option<u32>) -> u64 {
    height.0 << (INDEX_BITS + 1) | index.map_or(0, |index| u64::from(index) + 1)
}

fn decode_account_value(value: u64) -> (Height, Option<u32>) {
    (Height(value >> (INDEX_BITS + 1)), ((value % (2 << INDEX_BITS)) as u32).checked_sub(1))
}

impl Period {
    pub fn from_block(height: Height, time: Timestamp) -> Self {
        Self { first_height: height, last_height: height, first_time: time, last_time: time }
    }

    pub fn join_period(self, other: Self) -> Self {
        Self {
            first_height: self.first_height.min(other.first_height),
            last_height: self.last_height.max(other.last_height),
            first_time: self.first_time.min(other.first_time),
            last_time: self.last_time.max(other.last_time),
        }
    }

    pub fn overlaps_times(self, times: &RangeInclusive<Timestamp>) -> bool {
        self.first_time <= *times.end() && *times.start() <= self.last_time
    }

    pub fn overlaps_heights(self, heights: &RangeInclusive<Height>) -> bool {
        self.first_height <= *heights.end() && *heights.start() <= self.last_height
    }
}

impl Write for MergeOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.1.is_closed.load(Ordering::Relaxed) {
            return Err(io::Error::other("the index is closed"));
        }
        self.0.write_all(bytes)?;
        self.0.sync_data()?;
        std::thread::sleep(MERGE_PAUSE.mul_f64(bytes.len() as f64 / WRITE_BUFFER_BYTES as f64));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn merge_tables<E: Entry>(
    writer: &mut PageWriter<impl Write>,
    inputs: &[(Box<dyn ByteSource>, &RunDescriptor)],
    select_table: fn(&RunDescriptor) -> TableRoot,
) -> io::Result<TableRoot> {
    let (mut cursors, mut heap) = (Vec::new(), BinaryHeap::new());
    for (file, descriptor) in inputs {
        let mut cursor = select_table(descriptor).iter_entries::<E>(&**file, 0);
        if let Some(entry) = cursor.next().transpose()? {
            heap.push(Reverse((entry.get_sort_key(), cursors.len())));
            cursors.push((cursor, Some(entry)));
        }
    }
    let mut pop_entry = || {
        let Some(mut lowest) = heap.peek_mut() else { return Ok(None) };
        let (cursor, entry) = &mut cursors[lowest.0.1];
        let next_entry = cursor.next().transpose()?;
        match &next_entry {
            Some(next_entry) => lowest.0.0 = next_entry.get_sort_key(),
            None => _ = PeekMut::pop(lowest),
        }
        Ok(std::mem::replace(entry, next_entry))
    };
    writer.write_table(std::iter::from_fn(|| pop_entry().transpose()))
}

fn sort_pairs(pairs: impl Iterator<Item = Pair>) -> impl Iterator<Item = io::Result<Pair>> {
    let mut pairs = Vec::from_iter(pairs);
    pairs.sort_unstable_by_key(Pair::get_sort_key);
    pairs.into_iter().map(Ok)
}

impl RunFile {
    pub fn new(directory: Arc<RunDirectory>, number: u64, is_listed: bool) -> Self {
        Self { directory, number, is_listed: is_listed.into() }
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.path.join(format!("{}.run", self.number))
    }

    pub fn is_closed(&self) -> bool {
        self.directory.is_closed.load(Ordering::Relaxed)
    }

    /// Writes and syncs `run`, which has the blocks of `period`.
    pub fn write_run(self, run: &Run, period: Period) -> io::Result<StoredRun> {
        let output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, File::create(self.get_path())?);
        let mut writer = PageWriter { output, offset: 0 };
        let locations = run.locations.iter().map(|(key, Location { height, index })| {
            Pair(shorten_key(*key), height.0 << INDEX_BITS | u64::from(*index))
        });
        let transactions = writer.write_table(sort_pairs(locations))?;
        let heights = run.accounts.iter().flat_map(|(height, keys)| {
            keys.iter().map(|&(key, index)| Pair(key, encode_account_value(*height, index)))
        });
        let accounts = writer.write_table(sort_pairs(heights))?;
        let outlines = writer
            .write_table(run.outlines.iter().map(|(height, bytes)| Ok(Blob(height.0, bytes.clone()))))?;
        writer.output.into_inner()?.sync_data()?;
        let (number, byte_count) = (self.number, writer.offset);
        let descriptor =
            RunDescriptor { number, level: 0, period, byte_count, transactions, accounts, outlines };
        Ok(StoredRun { descriptor, file: self })
    }

    /// Verifies `run`, and copies it to `archive` until that succeeds. The result stands for that copy.
    pub fn archive_run(self, run: &StoredRun, archive: &dyn RunArchive) -> io::Result<StoredRun> {
        run.verify_table::<Pair>(run.descriptor.transactions)?;
        run.verify_table::<Pair>(run.descriptor.accounts)?;
        run.verify_table::<Blob>(run.descriptor.outlines)?;
        while !self.is_closed() {
            let Err(error) = archive.store_run(run.compute_digest(), &mut File::open(run.file.get_path())?)
            else {
                let descriptor =
                    RunDescriptor { number: self.number, level: MAX_MERGE_COUNT + 1, ..run.descriptor };
                return Ok(StoredRun { descriptor, file: self });
            };
            tracing::warn!("cannot archive a run of the transaction index: {error}");
            std::thread::park_timeout(UPLOAD_RETRY_INTERVAL);
        }
        Err(io::Error::other("the index is closed"))
    }

    /// Writes and syncs a run of `level` with the entries of all `runs`.
    pub fn merge_runs(self, runs: &[Arc<StoredRun>], level: u8) -> io::Result<StoredRun> {
        let inputs =
            runs.iter().map(|run| Ok((run.open_file()?, &run.descriptor))).collect::<io::Result<Vec<_>>>()?;
        let output = MergeOutput(File::create(self.get_path())?, self.directory.clone());
        let mut writer =
            PageWriter { output: BufWriter::with_capacity(WRITE_BUFFER_BYTES, output), offset: 0 };
        let descriptor = RunDescriptor {
            number: self.number,
            level,
            period: runs
                .iter()
                .map(|run| run.get_period())
                .reduce(Period::join_period)
                .expect("a merge has inputs"),
            transactions: merge_tables::<Pair>(&mut writer, &inputs, |run| run.transactions)?,
            accounts: merge_tables::<Pair>(&mut writer, &inputs, |run| run.accounts)?,
            outlines: merge_tables::<Blob>(&mut writer, &inputs, |run| run.outlines)?,
            byte_count: writer.offset,
        };
        writer.output.into_inner()?;
        Ok(StoredRun { descriptor, file: self })
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        if !*self.is_listed.get_mut() && !self.is_closed() {
            // The next start deletes what remains.
            let _ = fs::remove_file(self.get_path());
        }
    }
}

impl StoredRun {
    pub fn get_period(&self) -> Period {
        self.descriptor.period
    }

    pub fn is_archived(&self) -> bool {
        self.descriptor.level > MAX_MERGE_COUNT
    }

    fn compute_digest(&self) -> Hash {
        hash_value(
            "index run",
            &[self.descriptor.transactions, self.descriptor.accounts, self.descriptor.outlines],
        )
    }

    fn open_file(&self) -> io::Result<Box<dyn ByteSource>> {
        if !self.is_archived() {
            return Ok(Box::new(File::open(self.file.get_path())?));
        }
        let archive = self
            .file
            .directory
            .archive
            .clone()
            .ok_or_else(|| io::Error::other("storage.archives is empty"))?;
        Ok(Box::new(ArchivedRun(archive, self.compute_digest())))
    }

    fn verify_table<E: Entry>(&self, table: TableRoot) -> io::Result<()> {
        table
            .iter_entries::<E>(&*self.open_file()?, 0)
            .take_while(|_| !self.file.is_closed())
            .try_for_each(|entry| entry.map(drop))
    }

    /// Returns the locations of the IDs that share their first 64 bits with `key`.
    pub fn read_locations(&self, key: Key) -> io::Result<Vec<Location>> {
        let (file, key) = (self.open_file()?, shorten_key(key));
        let entries = self.descriptor.transactions.iter_entries::<Pair>(&*file, Pair(key, 0).get_sort_key());
        let decode_location = |Pair(_, value)| Location {
            height: Height(value >> INDEX_BITS),
            index: (value % (1 << INDEX_BITS)) as u32,
        };
        entries
            .take_while(|entry| !matches!(entry, Ok(pair) if pair.0 != key))
            .map(|entry| entry.map(decode_location))
            .collect()
    }

    /// Returns the first 64 bits of every ID, in ascending order.
    pub fn read_short_keys(&self) -> io::Result<Box<[u64]>> {
        self.descriptor
            .transactions
            .iter_entries::<Pair>(&*self.open_file()?, 0)
            .map(|entry| Ok(entry?.0))
            .collect()
    }

    /// Returns the lowest height of `key` from `first_height` on.
    pub fn read_account_height(&self, key: AccountKey, first_height: Height) -> io::Result<Option<Height>> {
        let sort_key = Pair(key, encode_account_value(first_height, None)).get_sort_key();
        let entry = self.descriptor.accounts.iter_entries::<Pair>(&*self.open_file()?, sort_key).next();
        Ok(entry.transpose()?.filter(|pair| pair.0 == key).map(|pair| decode_account_value(pair.1).0))
    }

    /// Returns the positions among the `count` highest entries of `key` within `heights`.
    pub fn read_account_positions(
        &self,
        key: AccountKey,
        heights: &RangeInclusive<Height>,
        count: usize,
    ) -> io::Result<Vec<Position>> {
        let [start, end] = [*heights.start(), *heights.end() + 1]
            .map(|it| Pair(key, encode_account_value(it, None)).get_sort_key());
        let pairs =
            self.descriptor.accounts.read_last_entries::<Pair>(&*self.open_file()?, start..end, count)?;
        let values = pairs.into_iter().map(|pair| decode_account_value(pair.1));
        Ok(values.filter_map(|(height, index)| Some(Position { height, index: index? })).collect())
    }

    pub fn read_outline(&self, height: Height) -> io::Result<Option<Vec<u8>>> {
        let entry =
            self.descriptor.outlines.iter_entries::<Blob>(&*self.open_file()?, height.0.into()).next();
        Ok(entry.transpose()?.filter(|blob| blob.0 == height.0).map(|blob| blob.1))
    }
}
