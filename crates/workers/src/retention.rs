//! Deletes old segments, unless a peer that catches up still needs them. The headers that link blocks from before the
//! accumulator first go to the [`HeaderArchive`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use jonquil_storage::{
    AccumulatorStore, BlockReader, ChangeProofStore, HeaderArchive, StorageResult, StoredCommit,
    skip_file_fault,
};
use jonquil_types::{Height, Timestamp, encode_value};
use parking_lot::Mutex;

/// The headers of this many deleted blocks are kept. They take about 2.3 GB, and span 9 days at 50 ms a block.
const RETAINED_HEADER_COUNT: u64 = 1 << 24;
/// What a peer reads stays for this much block time after its last request.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(60);
/// Limits the leased blocks to this multiple of the size of a checkpoint. A peer that can catch up downloads faster than
/// the chain grows, so the blocks of the time of its restore are smaller than the checkpoint.
const LEASED_BYTES_PER_CHECKPOINT_BYTE: u64 = 2;

/// The lowest height that a peer has needed since the last checkpoint. Clones share it.
#[derive(Clone)]
pub(crate) struct NeededHeight(Arc<AtomicU64>);

pub(crate) struct Retention {
    /// `Workers::deletion_height`, or `None` without an archive.
    pub(crate) deletion_height: Option<Arc<Mutex<Height>>>,
    blocks: BlockReader,
    headers: HeaderArchive,
    change_proofs: ChangeProofStore,
    accumulator: AccumulatorStore,
    needed_height: NeededHeight,
    /// The values of `needed_height` during the last `LEASE_DURATION`, each with the time of its checkpoint.
    leases: VecDeque<(Timestamp, Height)>,
    max_leased_bytes: u64,
    /// The archived heights that are not deleted, as ascending runs: the first height and the size as sent to a peer.
    archived_runs: VecDeque<(Height, u64)>,
    /// No stored height below it remains to be archived.
    next_height: Height,
    first_kept_height: Height,
}

impl NeededHeight {
    pub(crate) fn record_height(&self, height: Height) {
        self.0.fetch_min(height.0, Relaxed);
    }
}

/// A block includes an earlier certificate, and is sent with its own.
fn estimate_sent_bytes(commit: &StoredCommit) -> u64 {
    let overhead_bytes = encode_value(&(&commit.header, &commit.certificate, &commit.certificate)).len();
    u64::from(commit.header.body_bytes) + overhead_bytes as u64
}

impl Retention {
    pub(crate) fn new(
        blocks: BlockReader,
        headers: HeaderArchive,
        change_proofs: ChangeProofStore,
        accumulator: AccumulatorStore,
    ) -> Self {
        Self {
            deletion_height: None,
            blocks,
            headers,
            change_proofs,
            accumulator,
            needed_height: NeededHeight(Arc::new(u64::MAX.into())),
            leases: VecDeque::new(),
            max_leased_bytes: 0,
            archived_runs: VecDeque::new(),
            next_height: Height(0),
            first_kept_height: Height(0),
        }
    }

    pub(crate) fn get_needed_height(&self) -> &NeededHeight {
        &self.needed_height
    }

    /// Call it after each checkpoint, with the `time` of its block.
    pub(crate) fn update_leases(&mut self, time: Timestamp, checkpoint_bytes: u64) {
        self.leases.retain(|(leased_at, _)| time - *leased_at < LEASE_DURATION);
        self.leases.push_back((time, Height(self.needed_height.0.swap(u64::MAX, Relaxed))));
        self.max_leased_bytes = LEASED_BYTES_PER_CHECKPOINT_BYTE * checkpoint_bytes;
    }

    /// The following calls of `run_step` delete the segments that lie wholly below `height`.
    pub(crate) fn set_first_kept_height(&mut self, height: Height) -> StorageResult<()> {
        let first_header_height = height - RETAINED_HEADER_COUNT;
        (self.first_kept_height, self.next_height) = (height, self.next_height.max(first_header_height));
        self.headers.remove_headers_below(first_header_height)?;
        self.remove_archived_blocks()
    }

    /// Writes at most one file of headers, and returns whether more remain.
    pub(crate) fn run_step(&mut self) -> StorageResult<bool> {
        if self.next_height < self.first_kept_height {
            let first_height = self.next_height.max(self.blocks.get_lowest_height().unwrap_or_default());
            let end_height = HeaderArchive::get_file_end(first_height).min(self.first_kept_height);
            let mut commits = Vec::new();
            for height in (first_height.0..end_height.0).map(Height) {
                commits.extend(skip_file_fault(self.blocks.read_commit(height))?.flatten());
            }
            let sent_bytes = commits.iter().map(estimate_sent_bytes).sum();
            self.archived_runs.extend(commits.first().map(|first| (first.header.height, sent_bytes)));
            commits.retain(|commit| self.needs_header(commit.header.height));
            self.headers.insert_commits(commits)?;
            self.next_height = end_height;
            self.remove_archived_blocks()?;
        }
        Ok(self.next_height < self.first_kept_height)
    }

    /// Whether the epoch of the parent has a block from before rules version 5. Links to it start at the end of that epoch.
    fn needs_header(&self, height: Height) -> bool {
        let history = self.change_proofs.get_history();
        history
            .get_committee(height - 1)
            .is_some_and(|it| it.first_height <= self.accumulator.get_first_height())
    }

    fn remove_archived_blocks(&mut self) -> StorageResult<()> {
        let archived_end = self.next_height.min(self.first_kept_height);
        let leased_height = self.leases.iter().map(|(_, height)| *height).fold(archived_end, Height::min);
        let (mut first_height, mut leased_bytes) = (archived_end, 0);
        for (run_start, run_bytes) in self.archived_runs.iter().rev() {
            if first_height <= leased_height || leased_bytes >= self.max_leased_bytes {
                break;
            }
            (first_height, leased_bytes) = (first_height.min(*run_start), leased_bytes + run_bytes);
        }
        self.archived_runs.retain(|(run_start, _)| *run_start >= first_height);
        let Some(height) = &self.deletion_height else {
            return self.blocks.remove_blocks_below(first_height);
        };
        *height.lock() = first_height;
        Ok(())
    }
}
