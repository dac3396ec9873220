//! The transaction index: from an ID to a position in the block log, and optionally from an account to heights.
//!
//! New entries are in memory at once, and a low-priority thread writes them to the disk in large
//! sorted runs. Whatever a crash, damage or an overflow leaves out is read from the block
//! log again. An entry is only a hint: the caller checks it against the block.

mod accounts;
mod directory;
mod gaps;
mod progress;
mod store;
#[cfg(test)]
mod store_tests;
mod tree;
mod writer;

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::HashMap;
use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::{Height, Timestamp, TransactionId};
use parking_lot::RwLock;

pub use self::accounts::{AccountKey, AccountTable};
use self::gaps::Gaps;
use self::store::Store;
use self::tree::StoreError;
pub use self::tree::is_panic_caught;
pub use self::writer::IndexWriter;

/// A run is written when it has this many entries, or covers this many blocks. Both bound the work
/// of a restart.
const RUN_ENTRY_COUNT: usize = 200_000;
const RUN_BLOCK_COUNT: u64 = 2000;
/// Past this, while the disk is slow, new blocks are left out and later read from the block log.
const MAX_MEMORY_ENTRIES: usize = 4 * RUN_ENTRY_COUNT;

/// The first 128 bits of an ID. To hide another's transaction would take a second preimage.
type Key = u128;

#[derive(Default)]
struct Run {
    locations: HashMap<Key, Location>,
    /// The keys of each block are in ascending order.
    accounts: Vec<(Height, Vec<AccountKey>)>,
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
    /// The index lacks a block of the window.
    Incomplete,
}

/// The default has no writer, and so stays in memory.
#[derive(Default)]
pub struct TransactionIndex {
    has_accounts: bool,
    memory: RwLock<Memory>,
    /// `None` until the writer has opened it. A lookup locks it before `memory` and until its end, so that a
    /// rebuild cannot start between the check of the coverage and the read.
    store: RwLock<Option<Store>>,
    /// Makes the writer delete the store and start again.
    is_damaged: AtomicBool,
}

#[derive(Default)]
struct Memory {
    active: Run,
    /// The run that is being written.
    frozen: Option<Arc<Run>>,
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

impl Memory {
    fn insert_ids(
        &mut self,
        height: Height,
        ids: impl Iterator<Item = TransactionId>,
        accounts: Vec<AccountKey>,
    ) {
        let Run { locations, accounts: blocks } = &mut self.active;
        locations.extend(ids.zip(0..).map(|(id, index)| (get_key(&id), Location { height, index })));
        if !accounts.is_empty() {
            blocks.push((height, accounts));
        }
    }

    fn find_location(&self, key: Key) -> Option<Location> {
        self.active.locations.get(&key).or_else(|| self.frozen.as_ref()?.locations.get(&key)).copied()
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

    /// Makes the transactions and the accounts of the block at `height` findable. Never touches the disk.
    pub fn insert_block(
        &self,
        height: Height,
        time: Timestamp,
        ids: &[TransactionId],
        accounts: Vec<AccountKey>,
    ) {
        let mut memory = self.memory.write();
        if memory.active.locations.len() >= MAX_MEMORY_ENTRIES {
            return memory.clear_live_heights(height + 1);
        }
        memory.insert_ids(height, ids.iter().copied(), accounts);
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

    /// Returns the location of `id`, and whether the search covered every stored block of `heights`. May block.
    pub fn find_location(
        &self,
        id: &TransactionId,
        heights: &RangeInclusive<Height>,
    ) -> (Option<Location>, Result<(), RpcError>) {
        self.search_id(id, |memory| memory.check_heights(*heights.start(), *heights.end()))
            .unwrap_or_else(|error| (None, Err(error)))
    }

    /// Searches the blocks from the time `valid_from` on, which a rebuild indexes first. May block.
    pub fn search_window(&self, id: &TransactionId, valid_from: Timestamp) -> WindowSearch {
        let get_covered_height = |memory: &Memory| {
            let height = memory.live_heights.end - 1;
            let is_live = memory.live_times.is_some_and(|(first_time, _)| first_time <= valid_from);
            (is_live || memory.check_complete(height).is_ok()).then_some(height)
        };
        match self.search_id(id, get_covered_height) {
            Ok((Some(_), _)) => WindowSearch::Found,
            Ok((None, Some(height))) => WindowSearch::Absent(height),
            Ok((None, None)) | Err(_) => WindowSearch::Incomplete,
        }
    }

    /// Memory is searched first, because a run leaves it only once it is on the disk.
    fn search_id<T>(
        &self,
        id: &TransactionId,
        read_coverage: impl FnOnce(&Memory) -> T,
    ) -> Result<(Option<Location>, T), RpcError> {
        let (store, memory, key) = (self.store.read(), self.memory.read(), get_key(id));
        let (mut location, coverage) = (memory.find_location(key), read_coverage(&memory));
        drop(memory);
        if let (None, Some(store)) = (location, &*store) {
            location = store.read_location(key).map_err(|error| self.report_error(&error))?;
        }
        Ok((location, coverage))
    }

    /// Requests a rebuild unless `error` is transient, and returns the answer to a lookup that met it.
    fn report_error(&self, error: &StoreError) -> RpcError {
        if error.is_transient() {
            tracing::warn!(%error, "cannot access the transaction index");
            return ErrorKind::InternalError.with_message("the node cannot read its transaction index");
        }
        if !self.is_damaged.swap(true, Ordering::Relaxed) {
            tracing::warn!(%error, "the transaction index is damaged; rebuilding it");
        }
        build_rebuild_error(Height(0))
    }
}
