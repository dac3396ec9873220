//! Fetches the tiles of the block accumulator that the worker reports as missing, one at a time and beside the pages.
//! Once every connected peer has failed to complete a tile, the worker tries its own files.

use jonquil_types::{Height, MonotonicTime, TileHashes, TileId, ValidatorIndex};

use super::sources::Sources;
use super::{BackfillAction, BackfillContext};
use crate::{BackfillJob, SyncRequest};

#[derive(Default)]
pub(super) struct TileFetch {
    target: Option<TileId>,
    sources: Sources,
    request: Option<(ValidatorIndex, MonotonicTime)>,
    /// The response that awaits the worker.
    response: Option<(ValidatorIndex, TileHashes)>,
    /// Whether every report since the last `BackfillJob::Scan` has named a tile.
    pub(super) is_pending: bool,
}

impl TileFetch {
    /// Call it when the peer indexes change.
    pub(super) fn forget_peers(&mut self) {
        (self.sources, self.request, self.response) = Default::default();
    }

    /// Takes the result of any job. `source` has sent the tile that it stored. Returns whether that completed the tile.
    pub(super) fn set_target(&mut self, target: Option<TileId>, source: Option<ValidatorIndex>) -> bool {
        self.is_pending &= target.is_some();
        if std::mem::replace(&mut self.target, target) == target {
            source.inspect(|peer| self.sources.record_failure(*peer));
            return false;
        }
        (self.request, self.response) = (None, None);
        self.sources.clear_claims();
        source.is_some()
    }

    /// Returns the next action, with the sender of the tile that it stores.
    pub(super) fn poll_action(
        &mut self,
        is_worker_idle: bool,
        context: &BackfillContext,
    ) -> Option<(BackfillAction, Option<ValidatorIndex>)> {
        let id = self.target.filter(|_| context.is_caught_up)?;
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
        let Some(peer) = self.sources.select_peer(Height(0), None, context) else {
            return is_worker_idle.then_some((BackfillAction::RunJob(BackfillJob::RebuildTile(id)), None));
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
