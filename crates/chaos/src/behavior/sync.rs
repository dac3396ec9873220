//! Peers that attract a validator that is behind, and then stall or serve forgeries.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use jonquil_engine::{Message, Progress, SnapshotManifest, SyncResponse};
use jonquil_types::{Ballot, CertifiedBlock, Decision, Height, Round, ValidatorIndex, Vote};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::forging::{Draft, corrupt_bytes};
use super::{Behavior, ByzantineEngine, FaultCounter, Outgoing, choose_item, derive_rng};

/// Alters what the driver serves from its disk. A clone runs on the node's serving thread.
#[derive(Clone)]
pub(super) struct ResponseCorrupter {
    is_enabled: Arc<AtomicBool>,
    /// The block at height 1, if this process committed it.
    first_block: Arc<OnceLock<CertifiedBlock>>,
    fault_counter: FaultCounter,
    rng: ChaCha8Rng,
    last_chunk: Option<Vec<u8>>,
}

impl ResponseCorrupter {
    pub fn new(fault_counter: FaultCounter, seed: u64) -> Self {
        Self {
            is_enabled: Arc::default(),
            first_block: Arc::default(),
            fault_counter,
            rng: derive_rng("responses", seed, 0),
            last_chunk: None,
        }
    }

    pub fn set_enabled(&self, is_enabled: bool) {
        self.is_enabled.store(is_enabled, Ordering::Relaxed);
    }

    pub fn record_commit(&self, certified: &CertifiedBlock) {
        if certified.block.get_height() == Height(1) {
            self.first_block.get_or_init(|| certified.clone());
        }
    }

    pub fn corrupt_response(&mut self, mut response: SyncResponse) -> SyncResponse {
        if !self.is_enabled.load(Ordering::Relaxed) {
            return response;
        }
        match &mut response {
            // Claims to have pruned the block, which pushes the requester toward a snapshot.
            SyncResponse::Block(certified) if self.rng.random() => {
                let (height, earliest_height) = (certified.block.get_height(), Height(u64::MAX));
                response = SyncResponse::BlockUnavailable { height, earliest_height };
            }
            SyncResponse::Block(certified) => {
                let mut draft = Draft::from_block(&certified.block);
                draft.position.time.0 += 1;
                certified.block = draft.into_block();
            }
            SyncResponse::Manifest(Some(manifest)) => self.corrupt_manifest(Arc::make_mut(manifest)),
            // Either a valid chunk of another index, or a damaged one.
            SyncResponse::Chunk { bytes: Some(bytes), .. } => match self.last_chunk.replace(bytes.clone()) {
                Some(other) if other != *bytes && self.rng.random() => *bytes = other,
                _ => corrupt_bytes(bytes),
            },
            SyncResponse::Page(part) if !part.bytes.is_empty() => {
                let offset = self.rng.random_range(0..part.bytes.len());
                corrupt_bytes(&mut part.bytes[offset..]);
            }
            _ => return response,
        }
        self.fault_counter.record_fault();
        response
    }

    /// A padded history and a false chunk count pass verification; a false state root does not.
    fn corrupt_manifest(&mut self, manifest: &mut SnapshotManifest) {
        if let Some(first) = self.first_block.get().filter(|_| manifest.history_header.height > Height(1)) {
            manifest.history_header = first.block.get_header().clone();
            manifest.history_certificate = first.certificate.clone();
            if self.rng.random() {
                return;
            }
        }
        let count = manifest.chunk_count;
        manifest.chunk_count = choose_item(&mut self.rng, [count + 1, count + 1, count - 1, count]);
        if manifest.chunk_count == count {
            corrupt_bytes(&mut manifest.checkpoint.result.state_root.0);
        }
    }
}

impl ByzantineEngine {
    fn build_claim(&self, behavior: Behavior) -> Option<Progress> {
        let height = match behavior {
            Behavior::HugeHeight | Behavior::HiddenCommit => Height(u64::MAX),
            Behavior::StalledSync => self.get_next_height() + 2,
            _ => return None,
        };
        Some(Progress {
            epoch: self.committee.epoch,
            height,
            round: Round(u32::MAX),
            valid_round: Some(Round(u32::MAX)),
            is_halted: false,
            write_duration_ms: u16::MAX,
        })
    }

    pub(super) fn claim_height(&mut self, behavior: Behavior) {
        if let Some(progress) = self.build_claim(behavior) {
            self.inject_broadcast(Message::Status(progress));
        }
    }

    pub(super) fn rewrite_progress(&mut self, behavior: Behavior, outgoing: &mut Outgoing) {
        if let (Message::Status(progress), Some(claim)) = (&mut outgoing.message, self.build_claim(behavior))
        {
            *progress = claim;
            self.record_fault();
        }
    }

    /// Returns whether the engine must not see `message`.
    pub(super) fn stall_request(&mut self, from: ValidatorIndex, message: &Message) -> bool {
        let stalls_all = self.is_active(Behavior::StalledSync) || self.is_active(Behavior::EarlyCertificate);
        let is_stalled = self.is_honest(from)
            && match message {
                Message::SyncRequest(_) => stalls_all || self.is_active(Behavior::LargeBlockRequests),
                Message::CatchUpRequest(_) => stalls_all,
                _ => false,
            };
        if is_stalled {
            self.record_fault();
        }
        is_stalled
    }

    /// Offers a block for the height in progress, a chunk, or a claim of pruning, without a request.
    pub(super) fn send_forged_response(&mut self) {
        let Some(parent) = &self.last_commit else { return };
        let (height, mut draft) = (self.get_next_height(), Draft::from_block(&parent.block));
        (draft.position.height, draft.position.parent_id) = (height, parent.block.get_id());
        draft.transactions.clear();
        let block = draft.into_block();
        let ballot =
            Ballot::Precommit(Some(Decision { block_id: block.get_id(), ..self.generate_decision() }));
        let certificate = self.forge_certificate(Vote { height, round: Round(0), ballot });
        let response = self.choose_item([
            SyncResponse::Block(CertifiedBlock { block, certificate }),
            SyncResponse::BlockUnavailable { height, earliest_height: Height(u64::MAX) },
            SyncResponse::Chunk { height, index: 0, bytes: Some(vec![0; 64]) },
        ]);
        self.inject_broadcast(Message::SyncResponse(response));
    }
}
