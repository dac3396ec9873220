//! Backfill: fetches the blocks and receipts that a snapshot skipped, newest first and one page at a time.
//!
//! The engine only selects the peer and limits the rate. To it a page is opaque: the worker finds the
//! missing heights, and decodes, verifies and stores the pages.

use std::time::Duration;

use jonquil_types::{Epoch, Height, MonotonicTime, NodePhase, TokenBucket, ValidatorIndex};

use super::Engine;
use crate::peers::RateLimit;
use crate::{Action, BackfillJob, Message, PagePart, PageVerdict, SyncRequest};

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
pub(super) const BACKFILL_SERVING_LIMIT: RateLimit =
    RateLimit { interval: Duration::from_millis(80), burst: 8 };
/// Long, because peers serve backfill slowly and in turn.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer is asked for the next page only after a full page whose parts each took at most this long.
const MAX_SOURCE_LATENCY: Duration = Duration::from_secs(1);
/// The wait after every reachable peer has failed. It doubles until a page arrives.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Backfill {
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
    pub(super) fn record_restore(&mut self) {
        self.has_requested_scan = false;
    }

    /// Returns `None` while it is unknown.
    pub(super) fn get_missing_height(&self) -> Option<Height> {
        self.missing_height.filter(|_| self.has_requested_scan)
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
}

impl Engine {
    /// Runs on each tick.
    pub(super) fn advance_backfill(&mut self) {
        let is_caught_up = matches!(self.get_phase(), NodePhase::Active | NodePhase::Stalled)
            && !self.is_state_stale()
            && !self.snapshot_sync.is_restore_unsynced();
        let (backfill, now) = (&mut self.backfill, self.now.monotonic);
        if std::mem::replace(&mut backfill.epoch, self.committee.epoch) != self.committee.epoch {
            backfill.release_source();
            backfill.failed_peers.clear();
        }
        match backfill.stage {
            Stage::Requested { sent_at } if now - sent_at >= REQUEST_TIMEOUT => backfill.record_failure(),
            Stage::Idle if is_caught_up && !backfill.has_requested_scan => {
                *backfill =
                    Backfill { has_requested_scan: true, epoch: backfill.epoch, ..Backfill::default() };
                self.start_backfill_job(BackfillJob::Scan);
            }
            Stage::Idle if is_caught_up && backfill.pacing.get_debt(now).is_zero() => {
                self.request_page_part()
            }
            _ => {}
        }
    }

    fn start_backfill_job(&mut self, job: BackfillJob) {
        self.backfill.stage = Stage::Working;
        self.actions.push(Action::Backfill(job));
    }

    fn request_page_part(&mut self) {
        let (backfill, now) = (&mut self.backfill, self.now.monotonic);
        let Some(height) = backfill.missing_height.filter(|height| *height > Height(0)) else { return };
        backfill.source = backfill.source.or_else(|| self.peers.select_other_peer(&backfill.failed_peers));
        let Some(source) = backfill.source else {
            backfill.failed_peers.clear();
            backfill.retry_delay = (backfill.retry_delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            backfill.pacing.add_cost(backfill.retry_delay, now);
            return self.start_backfill_job(BackfillJob::Suspend);
        };
        backfill.is_source_preferred |= backfill.parts.is_empty();
        backfill.stage = Stage::Requested { sent_at: now };
        let request = SyncRequest::Page { height, offset: backfill.get_received_bytes() as u32 };
        self.send_message(vec![source], Message::SyncRequest(request));
    }

    pub(super) fn handle_page_part(&mut self, from: ValidatorIndex, part: PagePart) {
        let (backfill, now) = (&mut self.backfill, self.now.monotonic);
        let Stage::Requested { sent_at } = backfill.stage else { return };
        let (offset, page_bytes) = (part.offset as usize, part.page_bytes as usize);
        if (Some(from), Some(part.height), offset)
            != (backfill.source, backfill.missing_height, backfill.get_received_bytes())
        {
            return;
        }
        let bytes_per_second = self.config.sync.backfill_bytes_per_second.get();
        let transfer_time = Duration::from_micros(part.bytes.len() as u64 * 1_000_000 / bytes_per_second);
        backfill.pacing.add_cost(transfer_time.max(MIN_REQUEST_INTERVAL), sent_at);
        if !(offset + 1..=MAX_PAGE_BYTES).contains(&page_bytes)
            || part.bytes.len() != PAGE_PART_BYTES.min(page_bytes - offset)
        {
            return backfill.record_failure();
        }
        backfill.is_source_preferred &= now - sent_at <= MAX_SOURCE_LATENCY;
        backfill.stage = Stage::Idle;
        backfill.parts.push(part.bytes);
        if backfill.get_received_bytes() == page_bytes {
            let parts = std::mem::take(&mut backfill.parts);
            self.start_backfill_job(BackfillJob::StorePage(parts));
        }
    }

    pub(super) fn finish_backfill_job(&mut self, missing_height: Height, verdict: Option<PageVerdict>) {
        let backfill = &mut self.backfill;
        (backfill.stage, backfill.missing_height) = (Stage::Idle, Some(missing_height));
        let Some(verdict) = verdict else { return };
        if verdict == PageVerdict::Invalid {
            backfill.record_failure();
            return self.increment_counter("backfill_invalid_pages");
        }
        backfill.failed_peers.clear();
        backfill.retry_delay = Duration::ZERO;
        if verdict == PageVerdict::Short || !backfill.is_source_preferred {
            backfill.release_source();
        }
    }
}
