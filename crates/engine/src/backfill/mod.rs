//! Backfill: fetches the blocks, receipts and accumulator tiles that a snapshot skipped or that are damaged on the disk.
//!
//! A *pass* visits the missing heights from the newest, and skips those that no peer supplies. It then visits
//! the skipped ones that lack even their block, because a peer may have that without its receipts. The next page is
//! requested while the worker stores the previous one, and no earlier, so the slowest of the peer, the
//! link, the worker's thread and the disk sets the rate. A page is opaque here: the worker finds the missing
//! heights, and decodes, verifies and stores the pages.

mod driver;
mod search;
mod sources;
mod tiles;

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::time::Duration;

use jonquil_types::metrics::BackfillMetrics;
use jonquil_types::{
    Counters, Epoch, Height, MonotonicTime, RulesVersion, TILE_LEVEL_COUNT, TokenBucket, ValidatorIndex,
};

use self::search::Search;
use self::sources::Sources;
use self::tiles::TileFetch;
use crate::{
    Action, BackfillJob, BackfillReport, Message, PagePart, PageSizeProof, PageVerdict, SyncConfig,
    SyncRequest, SyncResponse,
};

/// A page ends with the commit that reaches either limit.
pub const FULL_PAGE_BYTES: usize = 4 << 20;
pub const FULL_PAGE_BLOCKS: u64 = 256;
/// One message holds this much of a page, because a block with its receipts can exceed the message limit.
pub const PAGE_PART_BYTES: usize = 6 << 20;
/// A larger page needs a [`PageSizeProof`], and is accepted only once no other peer can offer a smaller one. It is
/// above the receipts and events of any block from rules version 2 on.
pub const MAX_UNPROVEN_PAGE_BYTES: usize = 32 << 20;
/// Under rules version 1, the receipts and events also grow with the body; `journal/backfill.md` derives the factor.
const V1_PAGE_BYTES_PER_BODY_BYTE: usize = 32;

/// Keeps the requests for small pages below `SERVING_LIMIT`.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(10);
/// Requests may be this far ahead of their pacing, because a paced request waits for the caller's next tick.
const PACING_BURST: Duration = Duration::from_millis(50);
/// Long, because peers serve pages at low priority and in turn. `Sources` extends it for a slow link.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The interval of `BackfillJob::Scrub` between passes.
const SCRUB_INTERVAL: Duration = Duration::from_millis(250);

/// The caller's state at one `Backfill::poll_action`.
pub struct BackfillContext {
    pub now: MonotonicTime,
    /// No request is sent while this is false.
    pub is_caught_up: bool,
    /// The epoch that defines the peer indexes.
    pub epoch: Epoch,
    /// The peers, connected or not, that must deny having a missing height before the backfill ends without it.
    pub possible_holders: Vec<ValidatorIndex>,
    pub own_index: Option<ValidatorIndex>,
    pub connected_peers: Vec<ValidatorIndex>,
    /// The peers that are known to be in another group, in ascending order.
    pub remote_peers: Vec<ValidatorIndex>,
}

pub enum BackfillAction {
    /// Answered through `Backfill::handle_response`, if at all.
    SendRequest(ValidatorIndex, SyncRequest),
    /// Answered through `Backfill::finish_job`.
    RunJob(BackfillJob),
}

#[derive(Default)]
pub struct Backfill {
    bytes_per_second: Option<NonZeroU64>,
    /// There is never more than one.
    job: Option<RunningJob>,
    /// False from a start or a restore until the worker is told to scan the block log.
    has_requested_scan: bool,
    /// The scan waits for a restore, because the worker would still find the accumulator of the old state.
    is_restoring: bool,
    /// `None` until that scan ends.
    report: Option<BackfillReport>,
    /// The epoch in which `job`, `sources`, `page`, `search` and `awaited_holders` have their indexes.
    epoch: Epoch,
    sources: Sources,
    page: Option<Page>,
    search: Search,
    stage: PassStage,
    tiles: TileFetch,
    /// The possible holders to which a connection is needed. Unlike `search`, it outlasts a stored page, whose sender
    /// may be one of them. `None` in a new epoch until it is known.
    awaited_holders: Option<BTreeSet<ValidatorIndex>>,
    pacing: TokenBucket,
    next_scrub_at: MonotonicTime,
    invalid_page_count: u64,
    /// The missing heights and tiles when the backfill was last not pending.
    lost_count: u64,
    /// The height of a `BackfillJob::ReadLink` that waits for the worker.
    link_height: Option<Height>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum PassStage {
    #[default]
    Idle,
    Commits,
    Blocks,
}

/// A job that the worker has not finished.
#[derive(Default)]
struct RunningJob {
    /// Whether it leaves the pass over the heights unchanged.
    is_for_tile: bool,
    /// The sender of the page or the tile that it stores.
    source: Option<ValidatorIndex>,
    /// The height below that page, as claimed by `source`. `None` once it has been requested.
    prefetch_height: Option<Height>,
}

/// The page that is being received.
#[derive(Default)]
struct Page {
    height: Height,
    source: ValidatorIndex,
    /// Set while a request is open.
    requested_at: Option<MonotonicTime>,
    block_count: u32,
    /// The size that the first part announced.
    byte_count: Option<usize>,
    parts: Vec<Vec<u8>>,
}

impl From<BackfillAction> for Action {
    fn from(action: BackfillAction) -> Self {
        match action {
            BackfillAction::SendRequest(peer, request) => {
                Self::Send { to: vec![peer], message: Message::SyncRequest(request) }
            }
            BackfillAction::RunJob(job) => Self::Backfill(job),
        }
    }
}

fn compute_max_page_bytes(part: &PagePart) -> usize {
    let proof = part.size_proof.as_deref().filter(|proof| proof.header.height == part.height);
    let compute_proven_bytes = |PageSizeProof { header, metadata, .. }: &PageSizeProof| {
        let factor = if metadata.rules_version == RulesVersion::V1 { V1_PAGE_BYTES_PER_BODY_BYTE } else { 1 };
        header.body_bytes as usize * factor
    };
    MAX_UNPROVEN_PAGE_BYTES + proof.map_or(0, compute_proven_bytes)
}

/// Includes the heights that the archive lists, because its copy of one may be damaged and the last.
fn count_unfetched(report: &BackfillReport) -> u64 {
    report.missing_count + report.optional_count
}

impl Page {
    fn get_received_bytes(&self) -> usize {
        self.parts.iter().map(Vec::len).sum()
    }
}

impl Backfill {
    pub fn new(config: &SyncConfig) -> Self {
        Self { bytes_per_second: config.backfill_bytes_per_second, ..Self::default() }
    }

    /// Call it once the block log has the history of a restored snapshot.
    pub fn record_restore(&mut self) {
        (self.has_requested_scan, self.is_restoring) = (false, true);
    }

    /// Call it on `Event::RestoreSynced`.
    pub fn record_restore_sync(&mut self) {
        (self.has_requested_scan, self.is_restoring) = (false, false);
    }

    /// Call it when a possible holder connects. The backfill is then pending until that peer has been asked again.
    pub fn record_connection(&mut self, peer: ValidatorIndex, now: MonotonicTime) {
        self.search.record_connection(peer, now);
        self.tiles.search.record_connection(peer, now);
    }

    pub(crate) fn request_link(&mut self, height: Height) {
        self.link_height = Some(height);
    }

    /// Forgets all that refers to the peer indexes of another epoch, and with it every denial.
    pub(crate) fn enter_epoch(&mut self, epoch: Epoch) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            (self.page, self.sources, self.search, self.awaited_holders) = Default::default();
            self.tiles.forget_peers();
            self.job.iter_mut().for_each(|job| job.source = None);
        }
    }

    /// Until the scan has ended, any height may be missing.
    fn get_scanned_report(&self) -> Option<BackfillReport> {
        self.report.filter(|_| self.has_requested_scan)
    }

    fn is_pending(&self) -> bool {
        let may_get_height = |report: BackfillReport| {
            report.awaits_archive || count_unfetched(&report) > 0 && !self.search.is_exhausted()
        };
        self.tiles.is_pending() || self.get_scanned_report().is_none_or(may_get_height)
    }

    /// Logs what no possible holder has, once and whenever it grows.
    fn log_loss(&mut self) {
        let Some(report) = self.report.filter(|_| !self.is_pending()) else { return };
        let (block_count, tile_count) = (report.missing_count, self.tiles.missing_count);
        if std::mem::replace(&mut self.lost_count, block_count + tile_count) < self.lost_count {
            tracing::error!(
                block_count,
                tile_count,
                highest_height = %report.missing_height,
                "history is lost: no peer or archive has the missing blocks, receipts or tiles"
            );
        }
    }

    pub fn add_counters(&self, counters: &mut Counters, executed_height: Height) {
        let report = self.get_scanned_report();
        BackfillMetrics {
            backfill_height: report.map_or(executed_height + 1, |report| report.missing_height).0,
            backfill_invalid_pages: self.invalid_page_count,
            backfill_missing_blocks: report.map_or(0, |report| {
                if self.is_pending() { count_unfetched(&report) } else { report.missing_count }
            }),
            backfill_missing_tiles: self.tiles.missing_count,
            backfill_pending: self.is_pending().into(),
        }
        .add_counters(counters);
    }

    /// Call it until it returns `None`: on each tick, and after each `handle_response` and `finish_job`.
    pub fn poll_action(&mut self, context: &BackfillContext) -> Option<BackfillAction> {
        self.enter_epoch(context.epoch);
        self.log_loss();
        if let Some(height) = self.link_height.take_if(|_| self.job.is_none()) {
            self.job = Some(RunningJob { is_for_tile: true, ..RunningJob::default() });
            return Some(BackfillAction::RunJob(BackfillJob::ReadLink(height)));
        }
        if let Some(action) = self.poll_tile_action(context) {
            return Some(action);
        }
        if let Some(Page { source, requested_at: Some(requested_at), .. }) = self.page {
            if context.connected_peers.contains(&source) {
                if context.now - requested_at < self.sources.get_timeout(source) {
                    return None;
                }
                self.sources.record_timeout(source);
            }
            self.record_failure();
        }
        if let Some(job) = &mut self.job {
            let height = job.prefetch_height.take()?;
            return if self.is_paced(context.now) { None } else { self.request_part(height, context) };
        }
        let action = self.select_action(context)?;
        if matches!(action, BackfillAction::RunJob(_)) {
            self.job.get_or_insert_default();
        }
        Some(action)
    }

    fn poll_tile_action(&mut self, context: &BackfillContext) -> Option<BackfillAction> {
        (self.has_requested_scan && !self.is_paced(context.now)).then_some(())?;
        let (action, source) = self.tiles.poll_action(self.job.is_none(), context)?;
        if matches!(action, BackfillAction::RunJob(_)) {
            self.job = Some(RunningJob { is_for_tile: true, source, prefetch_height: None });
        }
        Some(action)
    }

    fn select_action(&mut self, context: &BackfillContext) -> Option<BackfillAction> {
        if self.is_restoring {
            return None;
        }
        if !std::mem::replace(&mut self.has_requested_scan, true) {
            (self.report, self.page, self.stage) = (None, None, PassStage::Idle);
            self.tiles.start_scan();
            return Some(BackfillAction::RunJob(BackfillJob::Scan));
        }
        let report = self.report.filter(|_| context.is_caught_up)?;
        if report.target_height > Height(0) {
            return self.continue_pass(report.target_height, context);
        }
        if std::mem::take(&mut self.stage) == PassStage::Commits && count_unfetched(&report) > 0 {
            self.stage = PassStage::Blocks;
            self.sources.clear_denials();
            return Some(BackfillAction::RunJob(BackfillJob::SeekBlocks));
        }
        if let Some(holders) = self.search.finish_pass(context.now) {
            // Such a pass may have asked no peer.
            let old_holders = self.awaited_holders.take().filter(|_| report.awaits_archive);
            self.awaited_holders = Some(holders | &old_holders.unwrap_or_default());
        }
        if count_unfetched(&report) == 0 {
            self.awaited_holders = Some(BTreeSet::new());
        }
        let job = if count_unfetched(&report) > 0 && self.search.try_start_pass(context.now) {
            self.stage = PassStage::Commits;
            self.sources.clear_claims();
            BackfillJob::Seek(Height(u64::MAX))
        } else if self.next_scrub_at <= context.now {
            self.next_scrub_at = context.now + SCRUB_INTERVAL;
            BackfillJob::Scrub
        } else {
            return None;
        };
        Some(BackfillAction::RunJob(job))
    }

    fn continue_pass(&mut self, height: Height, context: &BackfillContext) -> Option<BackfillAction> {
        if let Some(page) = self.page.take_if(|page| page.byte_count == Some(page.get_received_bytes())) {
            // After any other job, `page` may be as faulty as its predecessor, and a prefetch wasted.
            let is_streaming = self.report.is_some_and(|report| report.verdict == Some(PageVerdict::Full));
            let prefetch_height =
                Some(height - u64::from(page.block_count)).filter(|next| *next > Height(0) && is_streaming);
            self.job = Some(RunningJob { is_for_tile: false, source: Some(page.source), prefetch_height });
            return Some(BackfillAction::RunJob(BackfillJob::StorePage(page.parts)));
        }
        if self.is_paced(context.now) {
            return None;
        }
        self.request_part(height, context).or_else(|| Some(self.skip_height(height, context)))
    }

    fn is_paced(&self, now: MonotonicTime) -> bool {
        self.pacing.get_debt(now) > PACING_BURST
    }

    /// Returns `None` if no connected peer may have `height`.
    fn request_part(&mut self, height: Height, context: &BackfillContext) -> Option<BackfillAction> {
        let page = self.page.take();
        let source = self.sources.select_peer(height, page.as_ref().map(|page| page.source), context)?;
        let page = page.filter(|page| page.source == source).unwrap_or_default();
        let offset = page.get_received_bytes() as u32;
        self.page = Some(Page { height, source, requested_at: Some(context.now), ..page });
        let request = match self.stage {
            PassStage::Blocks => SyncRequest::BlockPage { height, offset },
            PassStage::Idle | PassStage::Commits => SyncRequest::Page { height, offset },
        };
        Some(BackfillAction::SendRequest(source, request))
    }

    fn skip_height(&mut self, height: Height, context: &BackfillContext) -> BackfillAction {
        let holders = context.possible_holders.iter().copied();
        self.search.record_skip(holders.filter(|peer| !self.sources.has_denied(*peer, height)));
        BackfillAction::RunJob(BackfillJob::Seek(self.sources.find_next_height(height)))
    }

    /// Ignores a response that does not answer the open request.
    pub fn handle_response(&mut self, from: ValidatorIndex, response: SyncResponse, now: MonotonicTime) {
        if let SyncResponse::Tile { id, hashes } = response {
            let byte_count = size_of_val(&hashes[..hashes.len().min(1 << TILE_LEVEL_COUNT)]);
            let requested_at = self.tiles.handle_response(from, id, hashes, now);
            return requested_at.into_iter().for_each(|time| self.add_pacing_cost(byte_count, time));
        }
        self.sources.record_response(from, matches!(response, SyncResponse::Page(_)), now);
        let Some(page) = self.page.as_mut().filter(|page| page.source == from) else { return };
        let Some(requested_at) = page.requested_at else { return };
        let mut byte_count = 0;
        match response {
            SyncResponse::Page(part)
                if (part.height, part.offset as usize) == (page.height, page.get_received_bytes()) =>
            {
                byte_count = part.bytes.len();
                (page.requested_at, page.block_count) = (None, part.block_count);
                self.sources.record_latency(from, now - requested_at);
                self.insert_part(part);
            }
            SyncResponse::PageUnavailable { height, next_height } if height == page.height => {
                // The job may end above a prefetched height, and the denial says nothing about the heights between.
                if self.job.as_ref().is_none_or(|job| job.is_for_tile) {
                    self.sources.record_denial(from, height, next_height);
                }
                self.page = None;
            }
            _ => return,
        }
        self.add_pacing_cost(byte_count, requested_at);
    }

    fn add_pacing_cost(&mut self, byte_count: usize, requested_at: MonotonicTime) {
        let transfer_micros = self.bytes_per_second.map_or(0, |rate| byte_count as u64 * 1_000_000 / rate);
        self.pacing.add_cost(Duration::from_micros(transfer_micros).max(MIN_REQUEST_INTERVAL), requested_at);
    }

    fn insert_part(&mut self, part: PagePart) {
        let Some(page) = &mut self.page else { return };
        let (offset, page_bytes) = (part.offset as usize, part.page_bytes as usize);
        let max_bytes = page.byte_count.unwrap_or_else(|| compute_max_page_bytes(&part));
        if !(offset + 1..=max_bytes).contains(&page_bytes)
            || part.bytes.len() != PAGE_PART_BYTES.min(page_bytes - offset)
            || *page.byte_count.get_or_insert(page_bytes) != page_bytes
            || self.sources.has_announced_other_size(page.source, page_bytes)
        {
            self.record_failure();
        } else if self.sources.record_announcement(page.source, page_bytes) {
            page.parts.push(part.bytes);
        } else {
            self.page = None;
        }
    }

    pub fn finish_job(&mut self, report: BackfillReport) {
        let tile_job = self.job.take_if(|job| job.is_for_tile);
        // The tile may prove heights that a pass has skipped.
        if self.tiles.record_report(&report, tile_job.as_ref().and_then(|job| job.source)) {
            self.search = Search::default();
        }
        if tile_job.is_some() {
            return;
        }
        let has_changed = self.report.replace(report).is_none_or(|previous| {
            let has_stored_commit =
                report.verdict.is_some() && report.target_height != previous.target_height;
            has_stored_commit
                || previous.awaits_archive && !report.awaits_archive
                || report.missing_count > previous.missing_count
                || report.optional_count > previous.optional_count
                || report.missing_height > previous.missing_height
        });
        if has_changed {
            self.search = Search::default();
        }
        let is_invalid = report.verdict == Some(PageVerdict::Invalid);
        self.invalid_page_count += u64::from(is_invalid);
        match (report.verdict, self.job.take().and_then(|job| job.source)) {
            (Some(PageVerdict::Invalid), Some(source)) => self.sources.record_failure(source),
            (Some(PageVerdict::Unconfirmed { next_height }), Some(source)) => {
                self.sources.record_unconfirmed(source, next_height)
            }
            // A peer must not appear fast by sending little.
            (Some(PageVerdict::Short), Some(source)) => self.sources.record_latency(source, REQUEST_TIMEOUT),
            _ => {}
        }
        self.page.take_if(|page| is_invalid || page.height != report.target_height);
        self.sources.clear_announcements();
    }

    /// Drops the page that is being received, and excludes its source from this pass.
    pub fn record_failure(&mut self) {
        if let Some(page) = self.page.take() {
            self.sources.record_failure(page.source);
        }
    }
}
