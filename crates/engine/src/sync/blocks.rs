//! Block sync: fetches certified blocks from several peers for a node that is behind.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use jonquil_types::{CertifiedBlock, Height, MonotonicTime, ValidatorIndex, scale_block_count};

use super::download::{Downloader, REQUEST_TIMEOUT};
use super::get_target_height;
use crate::SyncRequest;
use crate::context::{Context, Role};
use crate::future_messages::MAX_DEFERRED_WINDOWS;
use crate::pipeline::BlockPipeline;

/// Blocks that are requested or buffered at once, whatever their size.
const BLOCK_WINDOW: u64 = 16;
/// Smaller blocks are prefetched within this multiple of the window. Each of many distant peers then has a request, and
/// the others continue while one is late.
const PREFETCH_WINDOW_FACTOR: u64 = 12;
/// The prefetch ends where blocks of the recent mean size would exceed this, or once the buffered ones do.
const MAX_PREFETCH_BYTES: u64 = 128 << 20;
/// The weight of one block in that mean is the inverse of this.
const MEAN_SIZE_DIVISOR: u64 = 16;
/// How long reconstruction may take for a decided block before the whole block is requested.
const RECONSTRUCTION_TIMEOUT: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct BlockSync {
    /// Verified blocks inside the window, each with its sender if that still has an index.
    blocks: BTreeMap<Height, (CertifiedBlock, Option<ValidatorIndex>)>,
    /// `None` before the first block.
    mean_body_bytes: Option<u64>,
    /// The height of the block that was taken last, and its sender until `record_mismatch`.
    taken_block: (Height, Option<ValidatorIndex>),
    /// The peers whose certificate of that height had another result than the local one.
    mismatched_peers: BTreeSet<ValidatorIndex>,
    /// The height for which `pruned_peers` was collected.
    pruned_height: Height,
    pruned_peers: BTreeSet<ValidatorIndex>,
    /// When the first of `pruned_peers` answered.
    pruned_at: MonotonicTime,
    /// The lag that the last restore caused; it shrinks only near the tip. Another restore would cause it again.
    restore_lag: u64,
}

pub(crate) fn get_block_window(context: &Context) -> u64 {
    scale_block_count(BLOCK_WINDOW, context.block_interval)
}

/// Whether the node still keeps up through its mempool, so that downloads would only add to its load.
pub(super) fn can_reconstruct(pipeline: &BlockPipeline, context: &Context) -> bool {
    let (height, now) = (pipeline.get_next_height(), context.now.monotonic);
    let is_recent = |decided_at: MonotonicTime| {
        now - decided_at.max(pipeline.get_last_commit_time().unwrap_or_default()) < RECONSTRUCTION_TIMEOUT
    };
    let is_advancing = pipeline.has_decided_block(height)
        || pipeline.get_first_decision_time().map_or(context.get_certified_height() == height, is_recent);
    is_advancing
        && !context.is_shedding
        && pipeline.is_participating(context)
        && context.get_certified_height() < height + MAX_DEFERRED_WINDOWS * context.height_window
}

/// Returns the number of blocks that provably exist and that this node may commit.
pub(super) fn get_lag(pipeline: &BlockPipeline, context: &Context) -> u64 {
    (context.get_proven_height().min(get_target_height(context)) - pipeline.get_executed_height().0).0
}

impl BlockSync {
    pub(super) fn forget_peers(&mut self) {
        self.pruned_peers.clear();
        self.mismatched_peers.clear();
        self.taken_block.1 = None;
        self.blocks.values_mut().for_each(|(_, sender)| *sender = None);
    }

    pub(super) fn discard_above(&mut self, last_height: Height) {
        self.blocks.retain(|height, _| *height <= last_height);
    }

    /// `can_prefetch` is false while the block at `window_start` cannot be checked.
    pub(super) fn insert_block(
        &mut self,
        sender: ValidatorIndex,
        certified: CertifiedBlock,
        window_start: Height,
        can_prefetch: bool,
        context: &Context,
    ) {
        let height = certified.block.get_height();
        // The margin admits the answers that were in transit when the prefetch ended.
        let has_space = can_prefetch && self.count_buffered_bytes() < 2 * MAX_PREFETCH_BYTES;
        let window = get_block_window(context) * if has_space { PREFETCH_WINDOW_FACTOR } else { 1 };
        if (window_start..window_start + window).contains(&height) {
            let body_bytes = u64::from(certified.block.get_header().body_bytes);
            let mean = self.mean_body_bytes.unwrap_or(body_bytes);
            self.mean_body_bytes = Some((mean * (MEAN_SIZE_DIVISOR - 1) + body_bytes) / MEAN_SIZE_DIVISOR);
            self.blocks.insert(height, (certified, Some(sender)));
        }
    }

    fn count_buffered_bytes(&self) -> u64 {
        self.blocks.values().map(|(it, _)| u64::from(it.block.get_header().body_bytes)).sum()
    }

    fn compute_prefetch_window(&self, context: &Context) -> u64 {
        let mean_bytes = self.mean_body_bytes.filter(|_| self.count_buffered_bytes() < MAX_PREFETCH_BYTES);
        let block_count = mean_bytes.map_or(0, |mean_bytes| MAX_PREFETCH_BYTES / mean_bytes.max(1));
        block_count.clamp(get_block_window(context), get_block_window(context) * PREFETCH_WINDOW_FACTOR)
    }

    pub(super) fn take_block(&mut self, height: Height) -> Option<CertifiedBlock> {
        self.blocks.retain(|other_height, _| *other_height >= height);
        let (certified, sender) = self.blocks.remove(&height)?;
        if std::mem::replace(&mut self.taken_block, (height, sender)).0 != height {
            self.mismatched_peers.clear();
        }
        Some(certified)
    }

    /// Returns the sender of the certificate of `height`, if it came with a block, and all that have sent such a one.
    pub(super) fn record_mismatch(
        &mut self,
        height: Height,
    ) -> Option<(ValidatorIndex, &BTreeSet<ValidatorIndex>)> {
        let sender = self.taken_block.1.take().filter(|_| self.taken_block.0 == height)?;
        self.mismatched_peers.insert(sender);
        Some((sender, &self.mismatched_peers))
    }

    pub(super) fn record_pruned_block(&mut self, peer: ValidatorIndex, height: Height, now: MonotonicTime) {
        if std::mem::replace(&mut self.pruned_height, height) != height {
            self.pruned_at = now;
            self.pruned_peers.clear();
        }
        self.pruned_peers.insert(peer);
    }

    /// A peer has supplied a block or a header on the way down to the next block.
    pub(super) fn record_walk_progress(&mut self, now: MonotonicTime) {
        self.pruned_at = now;
    }

    /// Whether an honest peer has deleted the next block, or some peer claims so and no other sends it. A validator
    /// then asks every peer first: after a set change, fewer than `f + 1` may ever have had the block.
    pub(super) fn is_next_block_pruned(
        &self,
        downloader: &Downloader,
        pipeline: &BlockPipeline,
        context: &Context,
    ) -> bool {
        let height = pipeline.get_next_height();
        let is_unobtainable = || {
            context.now.monotonic - self.pruned_at > REQUEST_TIMEOUT
                && (context.role != Role::Validator
                    || context.get_proven_height() >= height
                        && downloader.get_awaited_request().is_some_and(|request| {
                            matches!(request, SyncRequest::Block(awaited) if awaited >= height)
                                && downloader.has_failed_everywhere(request, context)
                        }))
        };
        self.pruned_height == height
            && !self.pruned_peers.is_empty()
            && (self.pruned_peers.len() > context.get_fault_tolerance() || is_unobtainable())
    }

    pub(super) fn set_restore_lag(&mut self, block_count: u64) {
        self.restore_lag = block_count;
    }

    /// Whether blocks are too many to execute, or the next one is deleted.
    pub(super) fn needs_snapshot(
        &mut self,
        downloader: &Downloader,
        pipeline: &BlockPipeline,
        context: &Context,
    ) -> bool {
        let lag = get_lag(pipeline, context);
        let threshold = context.config.sync.get_snapshot_threshold(context.block_interval);
        if lag <= threshold {
            self.restore_lag = self.restore_lag.min(lag);
        }
        let has_too_many = lag.saturating_sub(self.restore_lag) > threshold;
        context.role != Role::Archive
            && (has_too_many || self.is_next_block_pruned(downloader, pipeline, context))
    }

    /// Returns the requests for the blocks of `heights` that are not yet here, up to the size of the window.
    pub(super) fn list_requests(
        &self,
        heights: RangeInclusive<Height>,
        pipeline: &BlockPipeline,
        context: &Context,
    ) -> Vec<SyncRequest> {
        let end = (*heights.start() + self.compute_prefetch_window(context)).min(*heights.end() + 1);
        let is_missing =
            |height: &Height| !self.blocks.contains_key(height) && !pipeline.has_decided_block(*height);
        (heights.start().0..end.0).map(Height).filter(is_missing).map(SyncRequest::Block).collect()
    }
}
