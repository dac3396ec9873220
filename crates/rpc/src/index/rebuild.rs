//! Reads the blocks that the index lacks from the block log or the archive, and adds them to its memory.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{BlockOutline, Height, Timestamp, TransactionId, encode_value};

use super::writer::ERROR_RETRY_INTERVAL;
use super::{AccountEntry, AccountTable, IndexedBlock, TransactionIndex};
use crate::read_pool::ReadPool;
use crate::{Backend, BackendError};

/// A rebuild reads this many blocks at once, on as many threads as it has cores and at most `MAX_READ_THREADS`.
const BATCH_BLOCK_COUNT: u64 = 128;
const MAX_READ_THREADS: usize = 16;

pub struct Rebuilder {
    index: Arc<TransactionIndex>,
    backend: Arc<dyn Backend>,
    pool: ReadPool,
    next_retry_at: Instant,
    /// The unreadable blocks below this height have been retried since `next_retry_at`.
    retry_height: Height,
}

/// What the index takes from a stored block.
struct ReadBlock {
    time: Timestamp,
    ids: Vec<TransactionId>,
    accounts: Vec<AccountEntry>,
    outline: Option<Vec<u8>>,
    has_output: bool,
}

/// The error of a batch whose first block is only in an archive that does not answer, or that refuses the read.
struct UnreachableArchive;

fn is_unreachable(error: &BackendError) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(io::ErrorKind::NotConnected | io::ErrorKind::ResourceBusy))
}

impl Rebuilder {
    pub fn new(index: Arc<TransactionIndex>, backend: Arc<dyn Backend>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let pool = ReadPool::new("rpc-index", core_count.min(MAX_READ_THREADS));
        Self { index, backend, pool, next_retry_at: Instant::now(), retry_height: Height(0) }
    }

    /// Returns whether more work may be ready.
    pub fn run_step(&mut self) -> bool {
        let has_retried = self.retry_unreadable_block();
        self.index_recent_block() || self.index_stored_block() || self.index_backfilled_block() || has_retried
    }

    /// Extends the live heights downward until they span a validity window. A follower needs only that much to
    /// accept submissions, and the rest of a rebuild may take hours.
    fn index_recent_block(&self) -> bool {
        let memory = self.index.memory.read();
        let height = memory.live_heights.start - 1;
        let is_needed = memory.check_complete(height).is_err()
            && !memory.unreadable_heights.contains(&height)
            && memory
                .live_times
                .is_none_or(|(first_time, last_time)| last_time - first_time < MAX_VALIDITY_WINDOW);
        drop(memory);
        is_needed
            && height >= self.backend.get_earliest_height()
            && matches!(self.pass_blocks(&[height]), Ok(1..))
    }

    /// Indexes the first blocks that are missing below the live heights, if the block log has them.
    fn index_stored_block(&self) -> bool {
        let (height, live_start) = {
            let memory = self.index.memory.read();
            (memory.indexed_height + 1, memory.live_heights.start)
        };
        if height >= live_start {
            return false;
        }
        let skip_heights = |end_height: Height| {
            let (mut memory, end_height) =
                (self.index.memory.write(), end_height.clamp(height + 1, live_start));
            memory.gaps.add_missing_blocks(height..end_height);
            memory.advance_height(end_height - 1);
            true
        };
        let earliest_height = self.backend.get_earliest_height();
        if height < earliest_height {
            return skip_heights(earliest_height);
        }
        let heights = Vec::from_iter((height.0..live_start.min(height + BATCH_BLOCK_COUNT).0).map(Height));
        match self.pass_blocks(&heights) {
            Ok(passed_count) => {
                self.index.memory.write().advance_height(height - 1 + passed_count);
                passed_count > 0
            }
            // The local blocks do not wait. `index_backfilled_block` fills the gap once the archive answers.
            Err(UnreachableArchive) => {
                skip_heights(self.backend.get_run_archive().map_or(height, |it| it.get_first_local_height()))
            }
        }
    }

    /// Indexes the highest blocks of the gaps that the block log has. Lower blocks do not wait for a missing one.
    fn index_backfilled_block(&self) -> bool {
        let Some(height) = self.index.find_backfilled_height(&*self.backend) else { return false };
        let gaps = self.index.memory.read().gaps.clone();
        let is_due = |height: &Height| {
            gaps.outputs.contains(height) && self.backend.find_output_height(*height) == *height
        };
        let lower_heights = (1..BATCH_BLOCK_COUNT).map(|distance| height - distance).take_while(is_due);
        matches!(self.pass_blocks(&Vec::from_iter([height].into_iter().chain(lower_heights))), Ok(1..))
    }

    /// Indexes each block or records it as unreadable, up to the first that is not stored or whose archive is
    /// unreachable. Returns their number.
    fn pass_blocks(&self, heights: &[Height]) -> Result<u64, UnreachableArchive> {
        // An archive that is down gets one request, and not a batch.
        let first_result = self.read_block(heights[0]);
        if first_result.as_ref().is_err_and(is_unreachable) {
            return Err(UnreachableArchive);
        }
        let results =
            [first_result].into_iter().chain(self.pool.map_items(&heights[1..], |it| self.read_block(*it)));
        let pass_block = |(&height, result): (&Height, Result<Option<ReadBlock>, BackendError>)| match result
        {
            Ok(block) => block.map(|block| self.insert_block(height, block)),
            Err(error) if is_unreachable(&error) => None,
            Err(error) => {
                tracing::warn!(%error, %height, "cannot index a block; continuing with the next");
                let mut memory = self.index.memory.write();
                memory.unreadable_heights.insert(height);
                memory.gaps.remove_heights(height..height + 1);
                Some(())
            }
        };
        Ok(heights.iter().zip(results).map_while(pass_block).count() as u64)
    }

    fn read_block(&self, height: Height) -> Result<Option<ReadBlock>, BackendError> {
        let Some(stored) = self.backend.read_block(height)? else { return Ok(None) };
        let ids = Vec::from_iter(stored.block.get_transactions().iter().map(|item| item.get_id()));
        let receipts = stored.output.as_ref().map(|output| &output.receipts);
        let outline =
            receipts.filter(|receipts| BlockOutline::is_useful(&stored.block, receipts)).map(|receipts| {
                encode_value(&BlockOutline::new(&stored.block, receipts, &receipts.build_tree(&stored.block)))
            });
        let accounts = if self.index.has_accounts {
            AccountTable::new(&stored.block).list_entries(stored.output.as_deref())
        } else {
            Vec::new()
        };
        Ok(Some(ReadBlock {
            time: stored.block.get_header().time,
            ids,
            accounts,
            outline,
            has_output: stored.output.is_some(),
        }))
    }

    fn insert_block(
        &self,
        height: Height,
        ReadBlock { time, ids, accounts, outline, has_output }: ReadBlock,
    ) {
        let block = IndexedBlock { height, time, ids: &ids, accounts, outline };
        let mut memory = self.index.memory.write();
        if height + 1 != memory.live_heights.start {
            memory.rebuilt.insert_block(block);
        } else {
            // A backfill that directly precedes the live heights extends them too.
            let is_recent = memory
                .live_times
                .is_none_or(|(first_time, last_time)| last_time - first_time < MAX_VALIDITY_WINDOW);
            if is_recent { &mut memory.active } else { &mut memory.rebuilt }.insert_block(block);
            memory.live_heights.start = height;
            memory.live_times.get_or_insert((time, time)).0 = time;
            memory.advance_height(Height(0));
        }
        memory.gaps.remove_heights(height..height + 1);
        if !has_output {
            memory.gaps.add_missing_output(height);
        }
    }

    /// Retries each unreadable block in turn, because it may have been replaced or deleted. Returns whether it tried one.
    fn retry_unreadable_block(&mut self) -> bool {
        if Instant::now() < self.next_retry_at {
            return false;
        }
        let next_height =
            self.index.memory.read().unreadable_heights.range(self.retry_height..).next().copied();
        let Some(height) = next_height else {
            (self.retry_height, self.next_retry_at) = (Height(0), Instant::now() + ERROR_RETRY_INTERVAL);
            return false;
        };
        self.retry_height = height + 1;
        if let Ok(block) = self.read_block(height) {
            let is_stored = block.map(|block| self.insert_block(height, block)).is_some();
            let mut memory = self.index.memory.write();
            memory.unreadable_heights.remove(&height);
            if !is_stored {
                memory.gaps.add_missing_blocks(height..height + 1);
            }
        }
        true
    }
}
