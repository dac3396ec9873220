//! The worker for `Action::Backfill`: finds the missing heights, and verifies and stores their pages.
//!
//! Each block must have the ID that the stored block above it names, and each decision must match its leaf in the block
//! accumulator. A decision of a retired set waits for that leaf, unless stored blocks name it. Below the accumulator, the
//! peers must confirm it instead. The lowest block of a gap must in turn name the stored block below it.

use std::io::{self, Read};
use std::sync::{Arc, OnceLock};

use borsh::BorshDeserialize;
use jonquil_engine::{BackfillJob, BackfillReport, BlockLink, HaltReason, PageVerdict, UnprovenDecision};
use jonquil_storage::{
    AccumulatorReader, AccumulatorStore, BackfillWriter, BlockLog, BlockReader, ChangeProofStore,
    CheckpointStore, StorageResult,
};
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use jonquil_types::{
    BlockId, CertifiedBlock, CertifiedHeader, Decision, ExecutionOutput, Header, Height, RulesVersion, TileId,
};
use rangemap::RangeSet;

use crate::headers::read_archived_header;
use crate::included_results::IncludedResults;
use crate::kept_heights::{HeightPolicy, ImportProgress, KeptHeights, count_heights, subtract_heights};
use crate::page::{PageKind, is_full_page};
use crate::scrubber::Scrubber;
use crate::tile_scan::TileScan;
use crate::{BlockArchive, StorageConfig, WorkerError};

type PageEntry = (CertifiedBlock, Option<ExecutionOutput>);

/// The next block to store.
#[derive(Clone, Copy)]
struct Target {
    height: Height,
    /// `None` if no stored header names it.
    block_id: Option<BlockId>,
    /// Whether the log has every block from its child up to the last height.
    is_linked_to_tip: bool,
}

/// A page whose entries before `offset` are stored.
#[derive(Default)]
struct OpenPage {
    bytes: Vec<u8>,
    offset: usize,
    block_count: u64,
}

pub struct BackfillWorker {
    writer: BackfillWriter,
    blocks: BlockReader,
    archived_blocks: OnceLock<Box<dyn BlockArchive>>,
    change_proofs: ChangeProofStore,
    accumulator: AccumulatorStore,
    /// Replaced at the start of each job.
    leaves: AccumulatorReader,
    tile_scan: TileScan,
    scrubber: Scrubber,
    policy: HeightPolicy,
    /// Replaced at the start of each job.
    kept_heights: KeptHeights,
    /// Below it, a certificate alone proves nothing.
    trusted_height: Height,
    /// The last height whose certificate retired keys can forge, as of the start of the current job.
    retired_height: Height,
    included_results: IncludedResults,
    /// The page that awaits `BackfillJob::ResumePage`.
    held_page: OpenPage,
    target: Option<Target>,
    /// What the heights of the current part of the pass lack.
    kind: PageKind,
    /// The number of missing heights at the end of the last pass or scrub.
    logged_missing_count: u64,
    /// Whether a skipped height was logged since that number last changed.
    has_logged_skip: bool,
}

fn decode_entry(kind: PageKind, page: &mut &[u8]) -> io::Result<PageEntry> {
    // A decoded block is larger than its encoding, so it must not span a page of the maximum size.
    let certified = CertifiedBlock::deserialize_reader(&mut page.take(MAX_MESSAGE_BYTES as u64))?;
    Ok((certified, (kind == PageKind::Commits).then(|| ExecutionOutput::deserialize(page)).transpose()?))
}

pub(crate) fn read_decision(blocks: &BlockReader, height: Height) -> Option<Decision> {
    if height == Height(0) {
        let block_id = blocks.read_commit(Height(1)).ok()??.header.parent_id;
        return Some(Decision { block_id, result_hash: Default::default() });
    }
    blocks.read_commit(height).ok()??.certificate.get_decision()
}

/// Frees each part once it is copied.
fn join_parts(parts: Vec<Vec<u8>>) -> Vec<u8> {
    let mut page = Vec::with_capacity(parts.iter().map(Vec::len).sum());
    parts.into_iter().for_each(|part| page.extend(part));
    page
}

impl BackfillWorker {
    pub(crate) fn new(
        log: &BlockLog,
        change_proofs: ChangeProofStore,
        accumulator: AccumulatorStore,
        checkpoints: CheckpointStore,
        config: &StorageConfig,
        seed: u64,
    ) -> Self {
        Self {
            writer: log.create_backfill_writer(),
            blocks: log.get_reader().clone(),
            archived_blocks: OnceLock::new(),
            change_proofs,
            leaves: accumulator.create_reader(),
            accumulator,
            tile_scan: TileScan::default(),
            scrubber: Scrubber::new(log.get_reader(), seed),
            policy: HeightPolicy::new(log.get_reader().clone(), checkpoints, config.retained_blocks),
            kept_heights: KeptHeights::default(),
            trusted_height: Height(0),
            retired_height: Height(0),
            included_results: IncludedResults::default(),
            held_page: OpenPage::default(),
            target: None,
            kind: PageKind::Commits,
            logged_missing_count: 0,
            has_logged_skip: false,
        }
    }

    /// Returns a test of whether untrusted headers are of this chain. Each needs a valid certificate, and its leaf in the
    /// accumulator. Before the accumulator, the certificate suffices if its set is not retired or if it ends an epoch. The
    /// test returns the other heights there, which the caller must link to later blocks.
    pub fn create_header_check(&self) -> impl Fn(&[&CertifiedHeader]) -> Option<Vec<Height>> + use<> {
        let (accumulator, change_proofs, trusted_height) =
            (self.accumulator.clone(), self.change_proofs.clone(), self.trusted_height);
        move |headers| {
            let (mut leaves, history) = (accumulator.create_reader(), change_proofs.get_history());
            let (retired_height, first_leaf_height) =
                (history.find_retired_height(), leaves.get_accumulator().first_height);
            let mut unproven_heights = Vec::new();
            for certified in headers {
                let height = certified.header.height;
                if height >= first_leaf_height {
                    leaves
                        .read_leaf(height)
                        .filter(|leaf| *leaf == certified.compute_decision().compute_leaf())?;
                } else if height < trusted_height
                    || height <= retired_height && history.find_last_decision(height).is_none()
                {
                    unproven_heights.push(height);
                }
                history.verify_header(certified).ok()?;
            }
            Some(unproven_heights)
        }
    }

    /// Fetches nothing below the lowest stored or archived height.
    pub fn limit_to_stored_range(&mut self) {
        self.policy.extends_history = false;
    }

    /// Makes each height that `get_archived_heights` lacks missing, whatever the retention. Only the first call counts.
    pub fn attach_archive(
        &self,
        get_archived_heights: impl Fn() -> RangeSet<Height> + Send + Sync + 'static,
    ) -> Arc<ImportProgress> {
        self.policy
            .initial_archived_height
            .get_or_init(|| get_archived_heights().first().map(|range| range.start));
        self.policy.archived_heights.get_or_init(|| Box::new(get_archived_heights));
        self.get_import_progress()
    }

    /// Lets the archived blocks prove the heights below them, as stored ones do. Only the first call counts.
    pub fn attach_archived_blocks(&self, archive: impl BlockArchive + 'static) {
        self.archived_blocks.get_or_init(|| Box::new(archive));
    }

    /// Returns `None` from the accumulator on, whose leaves need no block above `height`.
    fn get_proving_archive(&self, height: Height) -> Option<&dyn BlockArchive> {
        self.archived_blocks
            .get()
            .filter(|_| height < self.leaves.get_accumulator().first_height)
            .map(|it| &**it)
    }

    pub fn get_import_progress(&self) -> Arc<ImportProgress> {
        self.policy.import_progress.clone()
    }

    /// Fetches every gap of the archive, although nothing uploads the blocks.
    pub(crate) fn ignore_upload_backlog(&mut self) {
        self.policy.limits_upload_backlog = false;
    }

    fn record_tile_attempt(&mut self, id: TileId, has_gained_hashes: bool, is_last: bool) {
        self.tile_scan.record_attempt(id, has_gained_hashes, is_last);
        if has_gained_hashes {
            self.policy.is_fetching_tiles = true;
            self.policy.import_progress.request_search();
        }
    }

    /// Fetches a block below `height`, whose signers a trusted checkpoint has retired, only by its ID.
    pub fn set_trusted_height(&mut self, height: Height) {
        self.trusted_height = height;
    }

    pub fn handle_job(&mut self, job: BackfillJob) -> Result<BackfillReport, WorkerError> {
        let (mut verdict, mut stored_link, is_scan) = (None, None, matches!(job, BackfillJob::Scan));
        self.retired_height =
            self.change_proofs.get_history().find_retired_height().max(self.trusted_height - 1);
        (self.leaves, self.kept_heights) = (self.accumulator.create_reader(), self.policy.compute_heights());
        match job {
            BackfillJob::StoreTile { id, hashes } => {
                self.record_tile_attempt(id, self.accumulator.insert_hashes(id, hashes)?, false)
            }
            BackfillJob::RebuildTile(id) => {
                let has_gained_hashes =
                    self.accumulator.rebuild_tile(id, |height| read_decision(&self.blocks, height))?;
                self.record_tile_attempt(id, has_gained_hashes, true);
            }
            BackfillJob::SeekTile => self.tile_scan.start_pass(),
            BackfillJob::ReadLink(height) => stored_link = self.read_link(height),
            BackfillJob::Scan => {
                (self.tile_scan, self.policy.is_fetching_tiles) = (TileScan::default(), true);
                self.policy.import_progress.request_search();
                self.seek_target(Height(0))?;
                self.blocks.probe_segments()?;
            }
            BackfillJob::Scrub => self.scrubber.run_step(&self.blocks),
            BackfillJob::Seek(height) => {
                self.log_skipped_target();
                self.blocks.rebuild_indexes()?;
                self.seek_target(height)?;
            }
            BackfillJob::SeekBlocks => {
                self.kind = PageKind::Blocks;
                self.seek_target(Height(u64::MAX))?;
            }
            BackfillJob::StorePage(parts) => {
                let page = OpenPage { bytes: join_parts(parts), ..OpenPage::default() };
                verdict = Some(self.store_page(page, false)?)
            }
            BackfillJob::ResumePage { is_confirmed } => {
                let page = std::mem::take(&mut self.held_page);
                verdict = Some(match self.target.filter(|target| target.block_id.is_none()) {
                    _ if is_confirmed => self.store_page(page, true)?,
                    Some(target) => {
                        PageVerdict::Unconfirmed { next_height: self.find_anchored_height(target.height) }
                    }
                    None => PageVerdict::Invalid,
                })
            }
        }
        let KeptHeights { missing, optional, awaits_archive, .. } = self.policy.compute_heights();
        let missing = subtract_heights(&missing, &optional);
        let (missing_count, missing_height) =
            (count_heights(&missing), missing.last().map_or(Height(0), |range| range.end - 1));
        if self.target.is_none() {
            self.kind = PageKind::Commits;
            self.log_missing_heights(missing_count, missing_height);
        }
        let target_height = self.target.map_or(Height(0), |target| target.height);
        let missing_tile = self.tile_scan.run_step(&mut self.accumulator.create_reader());
        self.policy.is_fetching_tiles &= !self.tile_scan.is_finished();
        let can_verify = !self.policy.is_fetching_tiles && self.get_last_height() > Height(0);
        self.policy.import_progress.set_can_verify_bundles(can_verify);
        if is_scan {
            // A restore stores its history before its state has the leaves.
            let accumulator = self.leaves.get_accumulator();
            let end_height = accumulator.first_height + accumulator.get_leaf_count();
            self.policy.import_progress.set_scanned_height(end_height.min(self.get_last_height()));
        }
        Ok(BackfillReport {
            target_height,
            missing_height,
            missing_count,
            optional_count: count_heights(&optional),
            // The job may have passed over heights that can be fetched by now.
            awaits_archive: awaits_archive || self.kept_heights.awaits_archive,
            verdict,
            missing_tile,
            missing_tile_count: self.tile_scan.get_missing_count(),
            is_in_tile_pass: !self.tile_scan.is_finished(),
            stored_link,
        })
    }

    fn log_skipped_target(&mut self) {
        if let Some(Target { height, .. }) = self.target
            && !std::mem::replace(&mut self.has_logged_skip, true)
        {
            tracing::warn!(%height, "no connected peer supplies this block with its receipts; the backfill will retry");
        }
    }

    fn log_missing_heights(&mut self, missing_count: u64, highest_height: Height) {
        let previous_count = std::mem::replace(&mut self.logged_missing_count, missing_count);
        self.has_logged_skip &= missing_count == previous_count;
        if missing_count > previous_count {
            tracing::info!(missing_count, %highest_height, "the backfill of missing blocks and receipts starts");
        } else if missing_count == 0 && previous_count > 0 {
            tracing::info!("the backfill is complete");
        }
    }

    fn get_last_height(&self) -> Height {
        self.blocks.get_last_height().unwrap_or_default()
    }

    /// Returns the heights that the current part of the pass may fetch. No archive takes a block without its receipts.
    fn get_fetchable_heights(&self) -> &RangeSet<Height> {
        match self.kind {
            PageKind::Commits => &self.kept_heights.fetchable,
            PageKind::Blocks => &self.kept_heights.local,
        }
    }

    /// Makes the stored commits available, and selects the highest missing height up to `limit`.
    fn seek_target(&mut self, limit: Height) -> StorageResult<()> {
        self.writer.seal_segment()?;
        self.target = self.find_target(limit.min(self.get_last_height()));
        let retired_target = self.target.filter(|target| target.height <= self.retired_height);
        self.included_results = retired_target
            .map(|target| {
                IncludedResults::from_blocks_above(
                    target.height,
                    &self.blocks,
                    self.get_proving_archive(target.height),
                )
            })
            .unwrap_or_default();
        Ok(())
    }

    fn find_target(&mut self, mut limit: Height) -> Option<Target> {
        loop {
            let height = self.find_missing_height(limit)?;
            let read_archived_child =
                || Some(read_archived_header(self.get_proving_archive(height)?, height + 1)?.header);
            let named_id =
                self.read_header(height + 1).or_else(read_archived_child).map(|child| child.parent_id);
            let block_id = named_id.or_else(|| Some(self.read_header(height)?.compute_id()));
            let last_decision = self.change_proofs.get_history().find_last_decision(height);
            let block_id =
                block_id.or(last_decision.filter(|_| height >= self.trusted_height).map(|it| it.block_id));
            if block_id.is_some() || height >= self.trusted_height || self.leaves.read_leaf(height).is_some()
            {
                let gap_height = self.blocks.find_missing_block_height(self.get_last_height());
                return Some(Target {
                    height,
                    block_id,
                    is_linked_to_tip: block_id.is_some() && gap_height <= height,
                });
            }
            limit = self.find_anchored_height(height);
        }
    }

    fn read_header(&self, height: Height) -> Option<Header> {
        Some(self.blocks.read_commit(height).ok()??.header)
    }

    /// A block with a damaged body still names its parent.
    fn read_link(&self, height: Height) -> Option<BlockLink> {
        let metadata = self.blocks.read_metadata(height).ok().flatten();
        Some(BlockLink::new(&self.read_header(height)?, metadata.and_then(|it| it.0.get_included_result())))
    }

    fn find_missing_height(&self, limit: Height) -> Option<Height> {
        let find_candidate = |limit| match self.kind {
            PageKind::Commits => self.blocks.find_missing_height(limit),
            PageKind::Blocks => self.blocks.find_missing_block_height(limit),
        };
        let mut height = find_candidate(limit);
        // A read may have failed only once.
        while !self.is_missing(height) {
            let lower_range = self.get_fetchable_heights().iter().rfind(|range| range.start < height)?;
            height = find_candidate(lower_range.end.min(height) - 1);
        }
        // Damage tends to span heights, of which a read has found only one.
        while height < limit && self.is_missing(height + 1) {
            height = height + 1;
        }
        Some(height)
    }

    /// Reads the commit, if it is stored.
    fn is_missing(&self, height: Height) -> bool {
        if !self.get_fetchable_heights().contains(&height) {
            return false;
        }
        match self.kind {
            PageKind::Commits => {
                self.blocks.verify_commit(height).is_none() && !self.blocks.is_available(height)
            }
            PageKind::Blocks => {
                self.blocks.locate_block(height).ok().flatten().is_none() && !self.blocks.has_block(height)
            }
        }
    }

    /// Stores the entries up to the first that is invalid, unproven or not missing. `is_confirmed` concerns the next entry.
    fn store_page(&mut self, mut page: OpenPage, mut is_confirmed: bool) -> Result<PageVerdict, WorkerError> {
        while let Some(target) = self.target {
            let mut remainder = &page.bytes[page.offset..];
            let entry = decode_entry(self.kind, &mut remainder).ok();
            let Some((certified, output)) = entry.filter(|entry| self.is_valid_entry(entry, target)) else {
                return Ok(PageVerdict::Invalid);
            };
            let header = certified.block.get_header();
            if target.is_linked_to_tip {
                self.remove_refuted_blocks(header)?;
            }
            if self.find_conflicting_height(header).is_some() {
                // Retired keys can forge a block that rests on its certificate alone, and must not stop the node.
                return match target.is_linked_to_tip {
                    true => Err(HaltReason::ConflictingChain { height: target.height }.into()),
                    false => Ok(PageVerdict::Invalid),
                };
            }
            let (leaf, decision) =
                (self.leaves.read_leaf(target.height), certified.certificate.get_decision());
            if leaf.is_some() && leaf != decision.as_ref().map(Decision::compute_leaf) {
                return Ok(PageVerdict::Invalid);
            }
            if !std::mem::take(&mut is_confirmed)
                && leaf.is_none()
                && let Some(unproven) = self.find_unproven_decision(&certified, target)
            {
                if self.precedes_accumulator(&certified, target) {
                    self.held_page = page;
                    return Ok(PageVerdict::Unproven(unproven));
                } else if !self.awaits_replay(target) {
                    return Ok(PageVerdict::Unconfirmed {
                        next_height: self.find_anchored_height(target.height),
                    });
                }
            }
            self.included_results.record_block(target.height, certified.block.get_metadata());
            match &output {
                Some(output) => self.writer.append_commit(&certified, output)?,
                None => self.writer.append_block(&certified)?,
            }
            (page.offset, page.block_count) = (page.bytes.len() - remainder.len(), page.block_count + 1);
            let height = target.height - 1;
            if !self.is_missing(height) {
                self.seek_target(height)?;
                break;
            }
            self.target = Some(Target { height, block_id: Some(header.parent_id), ..target });
            match (is_full_page(page.block_count, page.offset), remainder.is_empty()) {
                (true, true) => break,
                // Padding would use up the bandwidth.
                (true, false) => return Ok(PageVerdict::Invalid),
                (false, true) => return Ok(PageVerdict::Short),
                (false, false) => {}
            }
        }
        Ok(PageVerdict::Full)
    }

    fn is_valid_entry(
        &self,
        (CertifiedBlock { block, certificate }, output): &PageEntry,
        target: Target,
    ) -> bool {
        let (header, history) = (block.get_header(), self.change_proofs.get_history());
        let Some(decision) = certificate.get_decision() else { return false };
        header.height == target.height
            && target.block_id.is_none_or(|block_id| block.get_id() == block_id)
            && certificate.commits_header(header)
            && history.verify_certificate(certificate).is_ok()
            && history.check_epoch_end(header, decision.result_hash).is_ok()
            && (self.included_results.find_result_hash(header.height, &history))
                .is_none_or(|result_hash| result_hash == decision.result_hash)
            && output.as_ref().is_none_or(|ExecutionOutput { result, receipts }| {
                result.compute_hash() == decision.result_hash && receipts.matches_result(block, result)
            })
    }

    /// A forged block can claim any rules version, so only that of a linked one counts.
    fn precedes_accumulator(&self, certified: &CertifiedBlock, target: Target) -> bool {
        target.height < self.leaves.get_accumulator().first_height
            || target.block_id.is_some() && certified.block.get_rules_version() < RulesVersion::V5
    }

    /// Whether `target` is a linked block without receipts above the state, whose execution will check its result. Only an
    /// import has such targets.
    fn awaits_replay(&self, target: Target) -> bool {
        let accumulator = self.leaves.get_accumulator();
        self.kind == PageKind::Blocks
            && target.block_id.is_some()
            && target.height > accumulator.first_height + accumulator.get_leaf_count()
    }

    fn find_unproven_decision(&self, certified: &CertifiedBlock, target: Target) -> Option<UnprovenDecision> {
        let (height, is_block_proven) = (target.height, target.block_id.is_some());
        let result_hash = self.included_results.find_result_hash(height, &self.change_proofs.get_history());
        if height > self.retired_height || is_block_proven && result_hash.is_some() {
            return None;
        }
        let anchor = if is_block_proven { None } else { self.find_anchor(height) };
        Some(UnprovenDecision {
            height,
            decision: certified.certificate.get_decision()?,
            is_block_proven,
            anchor,
        })
    }

    /// Returns the parent of the lowest header above `height` that is stored, or ends an epoch.
    fn find_anchor(&self, height: Height) -> Option<(Height, BlockId)> {
        let (mut lacking_height, mut stored_height) = (height, self.get_last_height());
        while lacking_height + 1 < stored_height {
            let middle = Height(lacking_height.0.midpoint(stored_height.0));
            match self.blocks.find_block_height(middle) > height {
                true => stored_height = middle,
                false => lacking_height = middle,
            }
        }
        let history = self.change_proofs.get_history();
        let last_header = history.get_proofs().iter().map(|it| &it.header).find(|it| it.height > height);
        let headers = self.read_header(stored_height).into_iter().chain(last_header.cloned());
        headers.map(|header| (header.height - 1, header.parent_id)).min_by_key(|(height, _)| *height)
    }

    /// Returns the highest height below `height` that may be linked without it: a stored block, or the end of an epoch.
    fn find_anchored_height(&self, height: Height) -> Height {
        let epoch_start = self.change_proofs.get_history().get_committee(height).map(|it| it.first_height);
        self.blocks.find_block_height(height - 1).max(epoch_start.unwrap_or_default() - 1)
    }

    /// Returns the height at which the log has another block than `header`, or another parent.
    fn find_conflicting_height(&self, header: &Header) -> Option<Height> {
        let ids = [(header.height, header.compute_id()), (header.height - 1, header.parent_id)];
        let is_conflict =
            |(height, id): &_| self.read_header(*height).is_some_and(|stored| stored.compute_id() != *id);
        ids.into_iter().find(is_conflict).map(|(height, _)| height)
    }

    /// Deletes the backfilled segments of a retired set that the proven `header` contradicts. They may rest on a forged
    /// certificate alone, and so prove no fork.
    fn remove_refuted_blocks(&mut self, header: &Header) -> StorageResult<()> {
        while let Some(height) = self.find_conflicting_height(header).filter(|it| *it <= self.retired_height)
            && self.blocks.remove_backfilled_copies(height)?
        {
            tracing::error!(
                %height,
                "deleted backfilled blocks that retired keys have forged; once the backfill is complete, stop the node and delete data/index"
            );
        }
        Ok(())
    }
}
