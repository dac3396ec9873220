//! Fetches the tiles of the block accumulator that the worker reports as missing, one at a time and beside the pages.
//! Once every connected peer has failed to complete a tile, the worker tries its own files, and the pass skips it.
//! As for a height, the passes are repeated, and the fetch is pending until every possible holder has denied the tile.

use std::collections::BTreeSet;

use jonquil_types::{Height, MonotonicTime, TileHashes, TileId, ValidatorIndex};

use super::search::Search;
use super::sources::Sources;
use super::{BackfillAction, BackfillContext, REQUEST_TIMEOUT};
use crate::{BackfillJob, BackfillReport, SyncRequest};

/// Stands for the target in `Sources`, which records the claims of peers by height.
const TARGET_HEIGHT: Height = Height(1);

#[derive(Default)]
pub(super) struct TileFetch {
    target: Option<TileId>,
    is_in_pass: bool,
    pub(super) missing_count: u64,
    sources: Sources,
    pub(super) search: Search,
    /// Like `Backfill::awaited_holders`.
    pub(super) awaited_holders: Option<BTreeSet<ValidatorIndex>>,
    request: Option<(ValidatorIndex, MonotonicTime)>,
    /// The response that awaits the worker.
    response: Option<(ValidatorIndex, TileHashes)>,
}

impl TileFetch {
    /// Call it when the peer indexes change.
    pub(super) fn forget_peers(&mut self) {
        (self.sources, self.search, self.awaited_holders, self.request, self.response) = Default::default();
    }

    /// Call it with `BackfillJob::Scan`.
    pub(super) fn start_scan(&mut self) {
        (self.target, self.search, self.request, self.response) = Default::default();
        self.is_in_pass = true;
    }

    pub(super) fn is_pending(&self) -> bool {
        (self.is_in_pass || self.missing_count > 0) && !self.search.is_exhausted()
    }

    /// Takes the result of any job. `source` has sent the tile that it stored. Returns whether a tile is now complete.
    pub(super) fn record_report(&mut self, report: &BackfillReport, source: Option<ValidatorIndex>) -> bool {
        let has_moved = std::mem::replace(&mut self.target, report.missing_tile) != report.missing_tile;
        let old_count = std::mem::replace(&mut self.missing_count, report.missing_tile_count);
        let has_completed_tile = has_moved && source.is_some() || self.missing_count < old_count;
        self.is_in_pass = report.is_in_tile_pass;
        if has_completed_tile || self.missing_count > old_count {
            self.search = Search::default();
        }
        if has_moved {
            (self.request, self.response) = (None, None);
            self.sources.clear_denials();
        } else if let Some(peer) = source {
            self.sources.record_denial(peer, TARGET_HEIGHT, Height(0));
            // A peer must not appear fast by sending little.
            self.sources.record_latency(peer, REQUEST_TIMEOUT);
        }
        has_completed_tile
    }

    /// Returns whether the worker has a pass to continue or to start.
    fn advance_passes(&mut self, now: MonotonicTime) -> bool {
        if self.is_in_pass {
            return true;
        }
        self.sources.clear_claims();
        if self.missing_count == 0 {
            self.awaited_holders = Some(BTreeSet::new());
            return false;
        }
        if let Some(holders) = self.search.finish_pass(now) {
            self.awaited_holders = Some(holders.clone());
        }
        self.search.try_start_pass(now)
    }

    fn skip_target(&mut self, context: &BackfillContext) {
        let holders = context.possible_holders.iter().copied();
        let holders = holders.filter(|peer| !self.sources.has_denied(*peer, TARGET_HEIGHT));
        // A former validator may be the only holder, so it may connect before the pass has skipped every tile.
        if !self.search.has_finished_pass() {
            self.awaited_holders.get_or_insert_default().extend(holders.clone());
        }
        self.search.record_skip(holders);
    }

    /// Returns the next action, with the sender of the tile that it stores.
    pub(super) fn poll_action(
        &mut self,
        is_worker_idle: bool,
        context: &BackfillContext,
    ) -> Option<(BackfillAction, Option<ValidatorIndex>)> {
        context.is_caught_up.then_some(())?;
        let Some(id) = self.target else {
            let is_due = is_worker_idle && self.advance_passes(context.now);
            return is_due.then_some((BackfillAction::RunJob(BackfillJob::SeekTile), None));
        };
        if let Some((peer, requested_at)) = self.request {
            if context.connected_peers.contains(&peer) {
                if context.now - requested_at < self.sources.get_timeout(peer) {
                    return None;
                }
                self.sources.record_timeout(peer);
            }
            self.sources.record_failure(peer);
            self.request = None;
        }
        if self.response.is_some() {
            let (source, hashes) = self.response.take_if(|_| is_worker_idle)?;
            return Some((BackfillAction::RunJob(BackfillJob::StoreTile { id, hashes }), Some(source)));
        }
        let Some(peer) = self.sources.select_peer(TARGET_HEIGHT, None, context) else {
            is_worker_idle.then(|| self.skip_target(context))?;
            return Some((BackfillAction::RunJob(BackfillJob::RebuildTile(id)), None));
        };
        self.request = Some((peer, context.now));
        Some((BackfillAction::SendRequest(peer, SyncRequest::Tile(id)), None))
    }

    /// Returns when the request was sent, or `None` if the response does not answer the open one.
    pub(super) fn handle_response(
        &mut self,
        from: ValidatorIndex,
        id: TileId,
        hashes: TileHashes,
        now: MonotonicTime,
    ) -> Option<MonotonicTime> {
        self.sources.record_response(from, true, now);
        let (_, requested_at) = self.request.take_if(|(peer, _)| *peer == from && self.target == Some(id))?;
        self.sources.record_latency(from, now - requested_at);
        self.response = Some((from, hashes));
        Some(requested_at)
    }
}
