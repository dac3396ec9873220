//! The transaction index: from an ID to a position in the block log, and optionally from an account to heights.
//!
//! New entries are in memory at once, and a low-priority thread writes them to the disk in immutable
//! runs, each of one period of time. Whatever a crash, damage or an overflow leaves out is read from the block
//! log again. An entry is only a hint: the caller checks it against the block.

mod accounts;
mod archived;
mod directory;
mod gaps;
mod progress;
mod rebuild;
mod recent;
mod run;
mod store;
#[cfg(test)]
mod store_tests;
mod table;
mod writer;

use std::collections::BTreeSet;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::{BlockOutline, Height, Timestamp, TransactionId};
use parking_lot::RwLock;
use rustix::io::Errno;

pub use self::accounts::{AccountEntry, AccountKey, AccountTable};
pub use self::archived::RunArchive;
use self::gaps::{Gaps, find_stored_height};
use self::recent::RecentKeys;
use self::run::{Period, Run, StoredRun};
use self::store::RunList;
pub use self::writer::IndexWriter;
use crate::Backend;

/// A run is written when it has this many entries, or covers this many blocks. Both bound the work
/// of a restart.
const RUN_ENTRY_COUNT: usize = 200_000;
const RUN_BLOCK_COUNT: u64 = 2000;
/// Past this, while the disk is slow, new blocks are left out and later read from the block log.
const MAX_MEMORY_ENTRIES: usize = 8 * RUN_ENTRY_COUNT;
/// The runs that one lookup reads from the archive: a day at 20,000 transactions a second.
const MAX_ARCHIVED_RUN_READS: usize = 4;

/// The first 128 bits of an ID. To hide another's transaction would take a second preimage.
type Key = u128;

/// What the index takes from one block.
pub struct IndexedBlock<'a> {
    pub height: Height,
    pub time: Timestamp,
    pub ids: &'a [TransactionId],
    /// In ascending order of key.
    pub accounts: Vec<AccountEntry>,
    /// The encoded [`BlockOutline`] of a large block.
    pub outline: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub height: Height,
    pub index: u32,
}

/// The result of a search in the blocks of a validity window.
pub enum WindowSearch {
    Found,
    /// No stored block up to this height has the transaction.
    Absent(Height),
    /// The window has ended, and only the files have its blocks.
    Ended,
    /// The index lacks a block of the window.
    Incomplete,
}

/// The default has no writer, and so stays in memory.
#[derive(Default)]
pub struct TransactionIndex {
    has_accounts: bool,
    memory: RwLock<Memory>,
    /// Makes the writer delete the store and start again.
    is_damaged: AtomicBool,
}

#[derive(Default)]
struct Memory {
    active: Run,
    /// The blocks of a rebuild or a backfill. In `active` they would stretch its period over the whole history.
    rebuilt: Run,
    /// The two runs that are being written.
    frozen: Option<Arc<[Run; 2]>>,
    /// A lookup takes them together with the coverage, and then holds no lock while it reads them.
    stored_runs: RunList,
    recent_keys: RecentKeys,
    /// The live heights above this one are in `active`.
    frozen_height: Height,
    gaps: Gaps,
    /// Every block of the log up to this height is indexed, except those of `gaps` and `unreadable_heights`.
    indexed_height: Height,
    /// The set has at most one element per stored block. A damaged block must not hide all later ones.
    unreadable_heights: BTreeSet<Height>,
    /// The newest consecutive heights that are indexed. Lower ones come from the block log.
    live_heights: Range<Height>,
    /// The times of the first and the last block of `live_heights`, unless that is empty.
    live_times: Option<(Timestamp, Timestamp)>,
}

fn get_key(id: &TransactionId) -> Key {
    Key::from_be_bytes(id.0.as_chunks().0[0])
}

fn build_rebuild_error(indexed_height: Height) -> RpcError {
    let message = format!("the transaction index is being rebuilt, and is at height {indexed_height}");
    ErrorKind::NodeBehind.with_message(message)
}

pub fn build_unreadable_error(height: Height) -> RpcError {
    let message = format!("this node cannot read height {height}, which may have the transaction");
    ErrorKind::InternalError.with_message(message)
}

/// Whether a resource is exhausted, which says nothing about the files and which a rebuild would not cure.
fn is_transient(error: &io::Error) -> bool {
    let codes = [Errno::NOSPC, Errno::DQUOT, Errno::MFILE, Errno::NFILE, Errno::NOMEM];
    Errno::from_io_error(error).is_some_and(|code| codes.contains(&code))
}

impl Run {
    fn insert_block(&mut self, IndexedBlock { height, time, ids, accounts, outline }: IndexedBlock) {
        let period = Period::from_block(height, time);
        self.period = Some(self.period.unwrap_or(period).join_period(period));
        self.locations
            .extend(ids.iter().zip(0..).map(|(id, index)| (get_key(id), Location { height, index })));
        if !accounts.is_empty() {
            self.accounts.push((height, accounts));
        }
        self.outlines.extend(outline.map(|bytes| (height, bytes)));
    }
}

impl Memory {
    fn iter_runs(&self) -> impl Iterator<Item = &Run> {
        [&self.active, &self.rebuilt].into_iter().chain(self.frozen.as_deref().into_iter().flatten())
    }

    fn find_location(&self, key: Key) -> Option<Location> {
        self.iter_runs().find_map(|run| run.locations.get(&key)).copied()
    }

    fn clear_live_heights(&mut self, next_height: Height) {
        (self.live_heights, self.live_times) = (next_height..next_height, None);
    }

    /// Fails unless every stored block up to `height` is indexed.
    fn check_complete(&self, height: Height) -> Result<(), RpcError> {
        self.check_heights(Height(0), height)
    }

    /// As `check_complete`, but accepts unreadable blocks below `first_height`.
    fn check_heights(&self, first_height: Height, height: Height) -> Result<(), RpcError> {
        if self.indexed_height < height {
            return Err(build_rebuild_error(self.indexed_height));
        }
        // Below a gap the index claims nothing, and the backfill may never replace a damaged block.
        let mut heights = self.unreadable_heights.range(first_height.max(self.gaps.get_block_height())..);
        heights.next().map_or(Ok(()), |height| Err(build_unreadable_error(*height)))
    }

    fn advance_height(&mut self, height: Height) {
        self.indexed_height = self.indexed_height.max(height);
        if self.live_heights.contains(&(self.indexed_height + 1)) {
            self.indexed_height = self.live_heights.end - 1;
        }
    }
}

impl TransactionIndex {
    pub fn has_accounts(&self) -> bool {
        self.has_accounts
    }

    /// Makes the transactions and the accounts of `block` findable. Never touches the disk.
    pub fn insert_block(&self, block @ IndexedBlock { height, time, .. }: IndexedBlock) {
        let mut memory = self.memory.write();
        if memory.active.locations.len() >= MAX_MEMORY_ENTRIES {
            return memory.clear_live_heights(height + 1);
        }
        memory.active.insert_block(block);
        if memory.live_heights.end != height {
            memory.clear_live_heights(height);
        }
        memory.live_heights.end = height + 1;
        memory.live_times.get_or_insert((time, time)).1 = time;
        memory.advance_height(Height(0));
    }

    /// Makes the writer read the blocks up to `last_height` from the block log, because none of them will be inserted.
    pub fn skip_heights(&self, last_height: Height) {
        self.memory.write().clear_live_heights(last_height + 1);
    }

    /// Returns the height up to which a failed lookup means that the block log lacks the transaction.
    pub fn get_indexed_height(&self) -> Height {
        self.memory.read().indexed_height
    }

    /// Returns the indexed height while the writer has yet to read later blocks from the block log.
    pub fn get_rebuild_height(&self) -> Option<Height> {
        let memory = self.memory.read();
        Some(memory.indexed_height).filter(|height| *height + 1 < memory.live_heights.start)
    }

    /// Returns the highest height that `backend` has gained after the index passed it, and that is not indexed yet.
    pub fn find_backfilled_height(&self, backend: &dyn Backend) -> Option<Height> {
        let gaps = self.memory.read().gaps.clone();
        let block_height = find_stored_height(&gaps.blocks, |height| backend.find_block_height(height));
        block_height.max(find_stored_height(&gaps.outputs, |height| backend.find_output_height(height)))
    }

    /// Returns the highest height that the index has failed to read, and that `backend` counts as available. The backfill
    /// fetches none of those.
    pub fn find_available_unreadable_height(&self, backend: &dyn Backend) -> Option<Height> {
        let mut available_height = Height(u64::MAX);
        loop {
            let height = *self.memory.read().unreadable_heights.range(..=available_height).next_back()?;
            available_height = backend.find_output_height(height);
            if available_height == height {
                return Some(height);
            }
        }
    }

    /// Returns the height above the highest unreadable block. Fails unless `height`, and every readable block below it,
    /// is indexed.
    pub fn get_first_readable_height(&self, height: Height) -> Result<Height, RpcError> {
        let memory = self.memory.read();
        let first_height = memory.unreadable_heights.last().map_or(Height(1), |height| *height + 1);
        memory.check_heights(first_height.min(height), height).map(|()| first_height)
    }

    pub fn is_unreadable(&self, height: Height) -> bool {
        self.memory.read().unreadable_heights.contains(&height)
    }

    /// Returns the height from which the index has every transaction and every account.
    pub fn get_first_height(&self) -> Height {
        self.memory.read().gaps.get_output_height() + 1
    }

    /// Returns the height from which the index has every transaction.
    pub fn get_first_block_height(&self) -> Height {
        self.memory.read().gaps.get_block_height() + 1
    }

    pub fn find_in_memory(&self, id: &TransactionId) -> Option<Location> {
        self.memory.read().find_location(get_key(id))
    }

    /// Whether every block of `heights` is indexed in memory, and none has `id`.
    pub fn is_absent_from_memory(&self, id: &TransactionId, heights: RangeInclusive<Height>) -> bool {
        let memory = self.memory.read();
        *heights.start() > memory.frozen_height
            && memory.live_heights.contains(heights.start())
            && memory.live_heights.contains(heights.end())
            && memory.find_location(get_key(id)).is_none()
    }

    /// Searches the runs that overlap `times`, and returns the first value that `check_location` has for a possible
    /// location of `id`. Without one, it fails unless the index covers every stored block of `heights`. May block.
    pub fn find_location<T>(
        &self,
        id: &TransactionId,
        times: &RangeInclusive<Timestamp>,
        heights: &RangeInclusive<Height>,
        mut check_location: impl FnMut(Location) -> Result<Option<T>, RpcError>,
    ) -> Result<Option<T>, RpcError> {
        let (memory, key) = (self.memory.read(), get_key(id));
        let (location, stored_runs) = (memory.find_location(key), memory.stored_runs.clone());
        let coverage = memory.check_heights(*heights.start(), *heights.end());
        drop(memory);
        if let Some(value) = location.map(&mut check_location).transpose()?.flatten() {
            return Ok(Some(value));
        }
        let mut runs =
            Vec::from_iter(stored_runs.iter().filter(|run| run.get_period().overlaps_times(times)));
        // A transaction is near the start of its window, and one without a known window is probably recent.
        if *times.start() == Timestamp(0) {
            runs.reverse();
        }
        let mut archived_count = 0;
        for run in runs {
            archived_count += usize::from(run.is_archived());
            if run.is_archived() && archived_count > MAX_ARCHIVED_RUN_READS {
                continue;
            }
            for location in self.read_run(run, |run| run.read_locations(key))? {
                if let Some(value) = check_location(location)? {
                    return Ok(Some(value));
                }
            }
        }
        if archived_count > MAX_ARCHIVED_RUN_READS {
            let message =
                "the lookup spans too much of the archived history; pass the transaction's validFrom";
            return Err(ErrorKind::HistoryPruned.with_message(message));
        }
        coverage.map(|()| None)
    }

    /// Searches the blocks from the time `valid_from` on, which a rebuild indexes first. Only for a follower. Never
    /// touches the disk.
    pub fn search_window(&self, id: &TransactionId, valid_from: Timestamp) -> WindowSearch {
        let (memory, key) = (self.memory.read(), get_key(id));
        let height = memory.live_heights.end - 1;
        let is_live = memory.live_times.is_some_and(|(first_time, _)| first_time <= valid_from);
        if memory.find_location(key).is_some() || memory.recent_keys.contains_key(key, valid_from) {
            WindowSearch::Found
        } else if !is_live && memory.check_complete(height).is_err() {
            WindowSearch::Incomplete
        } else if memory.recent_keys.covers_window(valid_from) {
            WindowSearch::Absent(height)
        } else {
            WindowSearch::Ended
        }
    }

    /// May block.
    pub fn read_outline(&self, height: Height) -> Option<BlockOutline> {
        let memory = self.memory.read();
        let (bytes, stored_runs) = (
            memory.iter_runs().find_map(|run| run.outlines.get(&height)).cloned(),
            memory.stored_runs.clone(),
        );
        drop(memory);
        let mut runs = stored_runs.iter().filter(|run| run.get_period().overlaps_heights(&(height..=height)));
        let read_stored = || runs.find_map(|run| self.read_run(run, |run| run.read_outline(height)).ok()?);
        borsh::from_slice(&bytes.or_else(read_stored)?).ok()
    }

    fn read_run<T>(
        &self,
        run: &StoredRun,
        read: impl FnOnce(&StoredRun) -> io::Result<T>,
    ) -> Result<T, RpcError> {
        read(run).map_err(|error| {
            if run.is_archived() {
                tracing::warn!(%error, "cannot read an archived run of the transaction index");
                ErrorKind::InternalError.with_message("the node cannot read its archive")
            } else if run.file.is_closed() {
                // A rebuild that has begun since the lookup has deleted the file.
                build_rebuild_error(Height(0))
            } else {
                self.report_error(&error)
            }
        })
    }

    /// Requests a rebuild unless `error` is transient, and returns the answer to a lookup that met it.
    fn report_error(&self, error: &io::Error) -> RpcError {
        if is_transient(error) {
            tracing::warn!(%error, "cannot access the transaction index");
            return ErrorKind::InternalError.with_message("the node cannot read its transaction index");
        }
        if !self.is_damaged.swap(true, Ordering::Relaxed) {
            tracing::warn!(%error, "the transaction index is damaged; rebuilding it");
        }
        build_rebuild_error(Height(0))
    }
}
