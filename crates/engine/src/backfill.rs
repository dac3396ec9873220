//! Backfill: fetches the blocks and receipts that a snapshot skipped, newest first and one page at a time.
//!
//! The engine only selects the peer and limits the rate. To it a page is opaque: the worker finds the
//! missing heights, and decodes, verifies and stores the pages.

use std::time::Duration;

use jonquil_types::{Counters, Epoch, Height, MonotonicTime, TokenBucket, ValidatorIndex};

use crate::peers::{Peers, RateLimit};
use crate::{Action, BackfillJob, Message, PagePart, PageVerdict, SyncConfig, SyncRequest};

/// A page ends with the commit that reaches either limit.
pub const FULL_PAGE_BYTES: usize = 1 << 20;
pub const FULL_PAGE_BLOCKS: u64 = 32;
/// One message holds this much of a page, because a block with its receipts can exceed the message limit.
pub const PAGE_PART_BYTES: usize = 4 << 20;
/// Above the largest block with its receipts and events. A peer that announces more has failed.
const MAX_PAGE_BYTES: usize = 128 << 20;

/// Bounds the certificates to verify per second when blocks are small.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// Requests that a node serves per peer.
pub(crate) const BACKFILL_SERVING_LIMIT: RateLimit =
    RateLimit { interval: Duration::from_millis(80), burst: 8 };
/// Long, because peers serve backfill slowly and in turn.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer is asked for the next page only after a full page whose parts each took at most this long.
const MAX_SOURCE_LATENCY: Duration = Duration::from_secs(1);
/// The wait after every reachable peer has failed. It doubles until a page arrives.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Backfill {
    bytes_per_second: u64,
    invalid_page_count: u64,
    stage: Stage,
    /// The highest height that lacks its block or its receipts, and 0 if none does. `None` until a scan ends.
    missing_height: Option<Height>,
    /// False from a start or a restore until the worker is told to scan the block log.
    has_requested_scan: bool,
    /// The epoch in which `source` and `failed_peers` are indexes.
    epoch: Epoch,
    source: Option<ValidatorIndex>,
    is_source_preferred: bool,
    /// Of the page at `missing_height`.
    parts: Vec<Vec<u8>>,
    failed_peers: Vec<ValidatorIndex>,
    /// The next request waits until this has no debt.
    pacing: TokenBucket,
    retry_delay: Duration,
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

impl Backfill {
    pub(crate) fn new(config: &SyncConfig) -> Self {
        Self { bytes_per_second: config.backfill_bytes_per_second.get(), ..Self::default() }
    }

    pub(crate) fn record_restore(&mut self) {
        self.has_requested_scan = false;
    }

    pub(crate) fn add_counters(&self, counters: &mut Counters, executed_height: Height) {
        // Until the scan has ended, any height may be missing.
        let missing_height = self.missing_height.filter(|_| self.has_requested_scan);
        counters.insert("backfill_height".into(), missing_height.unwrap_or(executed_height + 1).0);
        counters.insert("backfill_invalid_pages".into(), self.invalid_page_count);
    }

    fn get_received_bytes(&self) -> usize {
        self.parts.iter().map(Vec::len).sum()
    }

    /// Drops the request in progress and the parts of its page.
    fn release_source(&mut self) -> Option<ValidatorIndex> {
        self.parts.clear();
        if self.stage != Stage::Working {
            self.stage = Stage::Idle;
        }
        self.source.take()
    }

    fn record_failure(&mut self) {
        let source = self.release_source();
        self.failed_peers.extend(source);
    }

    /// Runs on each tick. `peers` is indexed as in `epoch`. No job or request starts unless `is_caught_up`.
    pub(crate) fn handle_tick(
        &mut self,
        is_caught_up: bool,
        epoch: Epoch,
        peers: &mut Peers,
        now: MonotonicTime,
        actions: &mut Vec<Action>,
    ) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.release_source();
            self.failed_peers.clear();
        }
        match self.stage {
            Stage::Requested { sent_at } if now - sent_at >= REQUEST_TIMEOUT => self.record_failure(),
            Stage::Idle if is_caught_up && !self.has_requested_scan => {
                let Self { bytes_per_second, invalid_page_count, .. } = *self;
                *self = Self {
                    has_requested_scan: true,
                    epoch,
                    bytes_per_second,
                    invalid_page_count,
                    ..Self::default()
                };
                self.start_job(BackfillJob::Scan, actions);
            }
            Stage::Idle if is_caught_up && self.pacing.get_debt(now).is_zero() => {
                self.request_page_part(peers, now, actions)
            }
            _ => {}
        }
    }

    fn start_job(&mut self, job: BackfillJob, actions: &mut Vec<Action>) {
        self.stage = Stage::Working;
        actions.push(Action::Backfill(job));
    }

    fn request_page_part(&mut self, peers: &mut Peers, now: MonotonicTime, actions: &mut Vec<Action>) {
        let Some(height) = self.missing_height.filter(|height| *height > Height(0)) else { return };
        self.source = self.source.or_else(|| peers.select_other_peer(&self.failed_peers));
        let Some(source) = self.source else {
            self.failed_peers.clear();
            self.retry_delay = (self.retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            self.pacing.add_cost(self.retry_delay, now);
            return self.start_job(BackfillJob::Suspend, actions);
        };
        self.is_source_preferred |= self.parts.is_empty();
        self.stage = Stage::Requested { sent_at: now };
        let request = SyncRequest::Page { height, offset: self.get_received_bytes() as u32 };
        actions.push(Action::Send { to: vec![source], message: Message::SyncRequest(request) });
    }

    pub(crate) fn handle_page_part(
        &mut self,
        from: ValidatorIndex,
        part: PagePart,
        now: MonotonicTime,
        actions: &mut Vec<Action>,
    ) {
        let Stage::Requested { sent_at } = self.stage else { return };
        let (offset, page_bytes) = (part.offset as usize, part.page_bytes as usize);
        if (Some(from), Some(part.height), offset)
            != (self.source, self.missing_height, self.get_received_bytes())
        {
            return;
        }
        let transfer_time =
            Duration::from_micros(part.bytes.len() as u64 * 1_000_000 / self.bytes_per_second);
        self.pacing.add_cost(transfer_time.max(MIN_REQUEST_INTERVAL), sent_at);
        if !(offset + 1..=MAX_PAGE_BYTES).contains(&page_bytes)
            || part.bytes.len() != PAGE_PART_BYTES.min(page_bytes - offset)
        {
            return self.record_failure();
        }
        self.is_source_preferred &= now - sent_at <= MAX_SOURCE_LATENCY;
        self.stage = Stage::Idle;
        self.parts.push(part.bytes);
        if self.get_received_bytes() == page_bytes {
            let parts = std::mem::take(&mut self.parts);
            self.start_job(BackfillJob::StorePage(parts), actions);
        }
    }

    pub(crate) fn finish_job(&mut self, missing_height: Height, verdict: Option<PageVerdict>) {
        (self.stage, self.missing_height) = (Stage::Idle, Some(missing_height));
        let Some(verdict) = verdict else { return };
        if verdict == PageVerdict::Invalid {
            self.invalid_page_count += 1;
            return self.record_failure();
        }
        self.failed_peers.clear();
        self.retry_delay = Duration::ZERO;
        if verdict == PageVerdict::Short || !self.is_source_preferred {
            self.release_source();
        }
    }
}
