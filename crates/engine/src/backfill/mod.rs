//! Backfill: fetches the blocks and receipts that a snapshot skipped or that are damaged on the disk.
//!
//! A *pass* visits the missing heights from the newest, and skips those that no peer supplies. There is one
//! request or one job at a time, and each starts when the previous one ends, so the slowest of the peer, the
//! link, the worker's thread and the disk sets the rate. A page is opaque here: the worker finds the missing
//! heights, and decodes, verifies and stores the pages.

mod sources;

use std::num::NonZeroU64;
use std::time::Duration;

use jonquil_types::{Backoff, Counters, Epoch, Height, MonotonicTime, TokenBucket, ValidatorIndex};

use self::sources::Sources;
use crate::{
    Action, BackfillJob, BackfillReport, Message, PagePart, PageVerdict, SyncConfig, SyncRequest,
    SyncResponse,
};

/// A page ends with the commit that reaches either limit.
pub const FULL_PAGE_BYTES: usize = 4 << 20;
pub const FULL_PAGE_BLOCKS: u64 = 256;
/// One message holds this much of a page, because a block with its receipts can exceed the message limit.
pub const PAGE_PART_BYTES: usize = 6 << 20;
/// Above the largest commit of any rules version; `journal/backfill.md` derives it. A peer that announces
/// more has failed.
const MAX_PAGE_BYTES: usize = 640 << 20;

/// Keeps the requests for small pages below `SERVING_LIMIT`.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(10);
/// Requests may be this far ahead of their pacing, because a paced request waits for the caller's next tick.
const PACING_BURST: Duration = Duration::from_millis(50);
/// Long, because peers serve pages at low priority and in turn.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The interval of `BackfillJob::Scrub` between passes.
const SCRUB_INTERVAL: Duration = Duration::from_millis(250);
/// The wait after a pass that gained nothing.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
/// How long a member that neither supplies nor denies a missing height keeps the backfill pending. A holder
/// that is rebooting cannot be told from a member that is gone or Byzantine.
pub const ABSENT_HOLDER_TIMEOUT: Duration = Duration::from_secs(600);

/// The caller's state at one `Backfill::poll_action`.
pub struct BackfillContext {
    pub now: MonotonicTime,
    /// No request is sent while this is false.
    pub is_caught_up: bool,
    /// The epoch that defines the peer indexes.
    pub epoch: Epoch,
    /// The indexes below this are the members: the validators, or the upstreams of a follower.
    pub member_count: usize,
    /// Members that may be absent for ever.
    pub fault_tolerance: usize,
    pub own_index: Option<ValidatorIndex>,
    pub connected_peers: Vec<ValidatorIndex>,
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
    stage: Stage,
    /// False from a start or a restore until the worker is told to scan the block log.
    has_requested_scan: bool,
    /// `None` until that scan ends.
    report: Option<BackfillReport>,
    /// The epoch in which `sources` and `page` have their indexes.
    epoch: Epoch,
    sources: Sources,
    page: Option<Page>,
    search: Search,
    pacing: TokenBucket,
    next_scrub_at: MonotonicTime,
    invalid_page_count: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Idle,
    Requested {
        sent_at: MonotonicTime,
    },
    /// The worker has a job. There is never more than one.
    Working,
}

/// The page that is being received or stored.
#[derive(Default)]
struct Page {
    source: ValidatorIndex,
    /// As announced with the first part.
    byte_count: Option<usize>,
    parts: Vec<Vec<u8>>,
}

/// The passes since the missing heights last changed.
#[derive(Default)]
struct Search {
    /// The most members that may hold one of the heights that the current pass has skipped. `None` between
    /// passes, and during a pass that began before the change.
    possible_holder_count: Option<usize>,
    /// When the first pass ended.
    waiting_since: Option<MonotonicTime>,
    /// Whether no peer is expected to supply any missing height.
    is_exhausted: bool,
    pass_count: u32,
    next_pass_at: MonotonicTime,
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

impl Page {
    fn get_received_bytes(&self) -> usize {
        self.parts.iter().map(Vec::len).sum()
    }
}

impl Search {
    fn finish_pass(&mut self, fault_tolerance: usize, now: MonotonicTime) {
        let Some(holder_count) = self.possible_holder_count.take() else { return };
        let has_timed_out = now - *self.waiting_since.get_or_insert(now) >= ABSENT_HOLDER_TIMEOUT;
        self.is_exhausted |= holder_count == 0 || has_timed_out && holder_count <= fault_tolerance;
        self.next_pass_at = now + RETRY_BACKOFF.compute_delay(self.pass_count);
        self.pass_count += 1;
    }
}

impl Backfill {
    pub fn new(config: &SyncConfig) -> Self {
        Self { bytes_per_second: config.backfill_bytes_per_second, ..Self::default() }
    }

    /// Call it once the block log has the history of a restored snapshot.
    pub fn record_restore(&mut self) {
        self.has_requested_scan = false;
    }

    pub fn add_counters(&self, counters: &mut Counters, executed_height: Height) {
        // Until the scan has ended, any height may be missing.
        let report = self.report.filter(|_| self.has_requested_scan);
        let is_pending = report.is_none_or(|report| report.missing_count > 0 && !self.search.is_exhausted);
        let entries = [
            ("backfill_height", report.map_or(executed_height + 1, |report| report.missing_height).0),
            ("backfill_invalid_pages", self.invalid_page_count),
            ("backfill_missing_blocks", report.map_or(0, |report| report.missing_count)),
            ("backfill_pending", is_pending.into()),
        ];
        counters.extend(entries.map(|(name, value)| (name.into(), value)));
    }

    /// Call it on each tick, and after each `handle_response` and `finish_job`.
    pub fn poll_action(&mut self, context: &BackfillContext) -> Option<BackfillAction> {
        if std::mem::replace(&mut self.epoch, context.epoch) != context.epoch {
            self.drop_page();
            self.sources = Sources::default();
        }
        if let (Stage::Requested { sent_at }, Some(page)) = (self.stage, &self.page)
            && (context.now - sent_at >= REQUEST_TIMEOUT || !context.connected_peers.contains(&page.source))
        {
            self.record_failure();
        }
        if self.stage != Stage::Idle {
            return None;
        }
        let action = self.select_action(context)?;
        self.stage = match action {
            BackfillAction::SendRequest(..) => Stage::Requested { sent_at: context.now },
            BackfillAction::RunJob(_) => Stage::Working,
        };
        Some(action)
    }

    fn select_action(&mut self, context: &BackfillContext) -> Option<BackfillAction> {
        if !std::mem::replace(&mut self.has_requested_scan, true) {
            (self.report, self.page) = (None, None);
            return Some(BackfillAction::RunJob(BackfillJob::Scan));
        }
        let report = self.report.filter(|_| context.is_caught_up)?;
        if report.target_height > Height(0) {
            return self.continue_pass(report.target_height, context);
        }
        self.search.finish_pass(context.fault_tolerance, context.now);
        let job = if report.missing_count > 0 && self.search.next_pass_at <= context.now {
            self.sources.clear_claims();
            self.search.possible_holder_count = Some(0);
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
        if let Some(page) =
            self.page.as_mut().filter(|page| page.byte_count == Some(page.get_received_bytes()))
        {
            return Some(BackfillAction::RunJob(BackfillJob::StorePage(std::mem::take(&mut page.parts))));
        }
        if self.pacing.get_debt(context.now) > PACING_BURST {
            return None;
        }
        let page = self.page.take();
        let Some(source) = self.sources.select_peer(height, page.as_ref().map(|page| page.source), context)
        else {
            if let Some(holder_count) = &mut self.search.possible_holder_count {
                *holder_count = self.sources.count_possible_holders(height, context).max(*holder_count);
            }
            return Some(BackfillAction::RunJob(BackfillJob::Seek(self.sources.find_next_height(height))));
        };
        let page = page.filter(|page| page.source == source).unwrap_or(Page { source, ..Page::default() });
        let offset = self.page.insert(page).get_received_bytes() as u32;
        Some(BackfillAction::SendRequest(source, SyncRequest::Page { height, offset }))
    }

    /// Ignores a response that does not answer the open request.
    pub fn handle_response(&mut self, from: ValidatorIndex, response: SyncResponse, now: MonotonicTime) {
        let page = self.page.as_ref().filter(|page| page.source == from);
        let (Stage::Requested { sent_at }, Some(page), Some(report)) = (self.stage, page, self.report) else {
            return;
        };
        let mut transfer_micros = 0;
        match response {
            SyncResponse::Page(part)
                if (part.height, part.offset as usize)
                    == (report.target_height, page.get_received_bytes()) =>
            {
                transfer_micros =
                    self.bytes_per_second.map_or(0, |rate| part.bytes.len() as u64 * 1_000_000 / rate);
                self.sources.record_latency(from, now - sent_at);
                self.insert_part(part);
            }
            SyncResponse::PageUnavailable { height, next_height } if height == report.target_height => {
                self.sources.record_denial(from, height, next_height);
                self.page = None;
            }
            _ => return,
        }
        self.pacing.add_cost(Duration::from_micros(transfer_micros).max(MIN_REQUEST_INTERVAL), sent_at);
        self.stage = Stage::Idle;
    }

    fn insert_part(&mut self, part: PagePart) {
        let Some(page) = &mut self.page else { return };
        let (offset, page_bytes) = (part.offset as usize, part.page_bytes as usize);
        if !(offset + 1..=MAX_PAGE_BYTES).contains(&page_bytes)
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
        let has_changed = self.report.replace(report).is_none_or(|previous| {
            let has_stored_commit =
                report.verdict.is_some() && report.target_height != previous.target_height;
            has_stored_commit || report.missing_count > previous.missing_count
        });
        if has_changed {
            self.search = Search::default();
        }
        match (report.verdict, &self.page) {
            (Some(PageVerdict::Invalid), _) => {
                self.invalid_page_count += 1;
                self.record_failure();
            }
            // A peer must not appear fast by sending little.
            (Some(PageVerdict::Short), Some(page)) => {
                self.sources.record_latency(page.source, REQUEST_TIMEOUT)
            }
            _ => {}
        }
        (self.stage, self.page) = (Stage::Idle, None);
        self.sources.clear_announcements();
    }

    /// Also drops the open request. Returns the source of the page.
    fn drop_page(&mut self) -> Option<ValidatorIndex> {
        if self.stage != Stage::Working {
            self.stage = Stage::Idle;
        }
        self.page.take().map(|page| page.source)
    }

    /// Excludes the source of the open request or page from this pass.
    pub fn record_failure(&mut self) {
        if let Some(source) = self.drop_page() {
            self.sources.record_failure(source);
        }
    }
}
