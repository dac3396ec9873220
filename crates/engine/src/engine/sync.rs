//! Block sync: fetches certified blocks from several peers for a node that is behind.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jonquil_consensus::Input;
use jonquil_types::{CertifiedBlock, Height, NodePhase, ValidatorIndex};

use super::{Engine, Task};
use crate::backfill::BACKFILL_SERVING_LIMIT;
use crate::download::{REDUNDANT_SERVING_LIMIT, SERVING_LIMIT};
use crate::{Action, Message, SyncRequest, SyncResponse};

/// Blocks that are requested or buffered at once.
const BLOCK_WINDOW: u64 = 16;
/// How long reconstruction may take for a decided block before the whole block is requested.
const RECONSTRUCTION_TIMEOUT: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct BlockSync {
    /// Verified blocks inside the window.
    blocks: BTreeMap<Height, CertifiedBlock>,
    /// The height for which `pruned_peers` was collected.
    pruned_height: Height,
    pruned_peers: BTreeSet<ValidatorIndex>,
}

impl BlockSync {
    pub(super) fn forget_peers(&mut self) {
        self.pruned_peers.clear();
    }

    pub(super) fn take_block(&mut self, height: Height) -> Option<CertifiedBlock> {
        self.blocks = self.blocks.split_off(&height);
        self.blocks.remove(&height)
    }
}

impl Engine {
    pub(super) fn serve_sync_request(&mut self, from: ValidatorIndex, request: SyncRequest) {
        let (peer, now) = (self.peers.get_peer_mut(from), self.now.monotonic);
        let is_admitted = match request {
            SyncRequest::Block(height) if peer.has_committed(height, now) => {
                peer.redundant_sync_limiter.try_acquire(REDUNDANT_SERVING_LIMIT, now)
            }
            SyncRequest::Page { .. } => peer.backfill_limiter.try_acquire(BACKFILL_SERVING_LIMIT, now),
            _ => peer.sync_limiter.try_acquire(SERVING_LIMIT, now),
        };
        if is_admitted {
            self.actions.push(Action::Serve { to: from, request });
        }
    }

    /// Returns the lowest height that the node has yet to fetch.
    pub(super) fn get_window_start(&self) -> Height {
        self.chain.get_next_height().max(self.snapshot_sync.get_history_start().unwrap_or_default())
    }

    pub(super) fn handle_sync_response(&mut self, from: ValidatorIndex, response: SyncResponse) {
        let now = self.now.monotonic;
        match response {
            SyncResponse::Block(certified) => {
                let (height, start) = (certified.block.get_height(), self.get_window_start());
                self.downloader.record_answer(SyncRequest::Block(height), from, now);
                if (start..start + BLOCK_WINDOW).contains(&height) {
                    self.block_sync.blocks.insert(height, certified);
                }
            }
            SyncResponse::BlockUnavailable { height, earliest_height } => {
                self.downloader.record_unavailable(SyncRequest::Block(height), from, now);
                let sync = &mut self.block_sync;
                if height == self.chain.get_next_height() && earliest_height > height {
                    if std::mem::replace(&mut sync.pruned_height, height) != height {
                        sync.pruned_peers.clear();
                    }
                    sync.pruned_peers.insert(from);
                }
            }
            SyncResponse::Page(part) => self.backfill.handle_page_part(from, part, now, &mut self.actions),
            SyncResponse::ChangeProofs(proofs) => self.handle_change_proofs(proofs),
            SyncResponse::Manifest(manifest) => self.handle_manifest(from, manifest),
            SyncResponse::Chunk { height, index, bytes } => self.handle_chunk(from, height, index, bytes),
        }
        self.advance_sync();
    }

    pub(super) fn advance_backfill(&mut self) {
        let is_caught_up = matches!(self.get_phase(), NodePhase::Active | NodePhase::Stalled)
            && !self.is_state_stale()
            && !self.snapshot_sync.is_restore_unsynced();
        let (epoch, now) = (self.committee.epoch, self.now.monotonic);
        self.backfill.handle_tick(is_caught_up, epoch, &mut self.peers, now, &mut self.actions);
    }

    /// Whether blocks are too many to execute, or an honest peer has deleted the next one.
    pub(super) fn needs_snapshot(&self) -> bool {
        let (sync, certified_height) = (&self.block_sync, self.get_certified_height());
        let is_pruned = sync.pruned_height == self.chain.get_next_height()
            && sync.pruned_peers.len() > self.committee.validators.get_fault_tolerance();
        is_pruned
            || certified_height > self.chain.get_committed_height() + self.config.sync.snapshot_threshold
    }

    pub(super) fn advance_sync(&mut self) {
        if self.advance_snapshot_sync() {
            return;
        }
        let (height, certified_height) = (self.chain.get_next_height(), self.get_certified_height());
        if certified_height < height {
            return;
        }
        if let Some(CertifiedBlock { block, certificate }) = self.block_sync.take_block(height) {
            self.increment_counter("synced_blocks");
            self.push_input(Input::Certificate(certificate));
            // The block follows its certificate, so that it is executed without validation.
            self.tasks.push_back(Task::InsertBlock(block));
            return self.request_blocks(height + 1, certified_height);
        }
        let decision = self.current.machine.get_commit_certificate().and_then(|it| it.get_decision());
        let is_held = decision.is_some_and(|decision| self.get_candidate_block(decision.block_id).is_some());
        let is_decided_recently = self.is_participating()
            && self
                .current
                .decided_at
                .map_or(certified_height == height, |at| self.now.monotonic - at < RECONSTRUCTION_TIMEOUT);
        self.request_blocks(
            if is_held || is_decided_recently { height + 1 } else { height },
            certified_height,
        );
    }

    /// Requests the blocks from `first` to `last` that are inside the window and not yet here.
    pub(super) fn request_blocks(&mut self, first: Height, last: Height) {
        let window_end = self.get_window_start() + BLOCK_WINDOW;
        for height in (first.0..window_end.0.min((last + 1).0)).map(Height) {
            if !self.block_sync.blocks.contains_key(&height) {
                self.send_sync_request(SyncRequest::Block(height));
            }
        }
    }

    pub(super) fn send_sync_request(&mut self, request: SyncRequest) {
        if let Some(peer) =
            self.downloader.assign_request(request, self.peers.get_all_reachable(), self.now.monotonic)
        {
            self.send_message(vec![peer], Message::SyncRequest(request));
        }
    }
}
