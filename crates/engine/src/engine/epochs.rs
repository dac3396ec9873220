//! Validator set changes: the pending change, the exchange of change proofs, and the start of an epoch.
//!
//! A proof shows that every height of its epoch is decided. The engine therefore always belongs to the
//! latest epoch that it knows, and fetches any earlier blocks that it lacks by sync.

use std::sync::Arc;
use std::time::Duration;

use jonquil_types::limits::MAX_PROOFS_PER_PAGE;
use jonquil_types::{ChangeProof, Epoch, Height, SignedChange, ValidatorHistory, ValidatorIndex};

use super::Engine;
use crate::consensus::Consensus;
use crate::peers::RateLimit;
use crate::{HaltReason, Message, SyncResponse};

const PROOF_LIMIT: RateLimit = RateLimit { interval: Duration::from_millis(200), burst: 2 };

impl Engine {
    /// With a node outside the set, only decided data is exchanged. One that has left the sync only supplies history,
    /// and exchanges the change proofs with which it accepts the later validators.
    pub(super) fn accepts_message(&self, from: ValidatorIndex, message: &Message) -> bool {
        use Message::{CatchUpRequest, Certificate, Status, SyncRequest, SyncResponse};
        if from.to_usize() >= self.get_peer_table().get_sync_peer_count() {
            use crate::SyncResponse::{
                Ancestors, BlockProof, ChangeProofs, Headers, Page, PageUnavailable, Tile,
            };
            return matches!(
                message,
                Status(_)
                    | SyncResponse(
                        Ancestors { .. }
                            | ChangeProofs(_)
                            | Headers { .. }
                            | Page(_)
                            | PageUnavailable { .. }
                            | BlockProof { .. }
                            | Tile { .. }
                    )
            );
        }
        self.context.is_validator() && self.get_peer_table().is_validator(from)
            || matches!(
                message,
                Status(_) | CatchUpRequest(_) | Certificate(_) | SyncRequest(_) | SyncResponse(_)
            )
    }

    pub(super) fn submit_change(&mut self, signed: Arc<SignedChange>) {
        self.set_pending_change(signed.clone());
        self.context.send_message(self.context.peers.list_connected(), Message::ValidatorChange(signed));
    }

    pub(super) fn set_pending_change(&mut self, signed: Arc<SignedChange>) {
        if signed.change.epoch == self.context.get_committee().epoch {
            self.consensus.set_pending_change(signed, self.context.now.monotonic);
        }
    }

    /// Sends the next proofs to a peer in an earlier epoch, and returns whether it is in one.
    pub(super) fn serve_change_proofs(&mut self, peer: ValidatorIndex, epoch: Epoch) -> bool {
        let (is_behind, now) = (epoch < self.context.get_committee().epoch, self.context.now.monotonic);
        if is_behind && self.context.peers.get_peer_mut(peer).proof_limiter.try_acquire(PROOF_LIMIT, now) {
            self.send_change_proofs(vec![peer], epoch);
        }
        is_behind
    }

    /// After conflicting changes, each side fails to verify the other's messages, and only the proofs show why.
    pub(super) fn send_last_proofs(&mut self, to: ValidatorIndex) {
        let (epoch, now) = (self.context.get_committee().epoch, self.context.now.monotonic);
        let peer = self.context.peers.get_peer_mut(to);
        if epoch.0 > 0 && !peer.has_last_proofs && peer.proof_limiter.try_acquire(PROOF_LIMIT, now) {
            peer.has_last_proofs = true;
            self.send_change_proofs(vec![to], epoch - MAX_PROOFS_PER_PAGE as u32);
        }
    }

    /// Retired keys can certify a conflicting change, so the node halts only if an honest validator presents one.
    pub(super) fn handle_conflicting_change(&mut self, from: ValidatorIndex, height: Height) {
        self.context.metrics.invalid_messages += 1;
        self.context.peers.get_peer_mut(from).has_conflicting_change = true;
        self.send_last_proofs(from);
        let validators = self.context.get_committee().validators.iter_indexes();
        let reporters = validators.filter(|index| self.context.peers.get_peer(*index).has_conflicting_change);
        if reporters.count() > self.context.get_fault_tolerance() {
            self.context.halt_node(HaltReason::ConflictingChain { height });
        }
    }

    fn send_change_proofs(&mut self, to: Vec<ValidatorIndex>, first_epoch: Epoch) {
        let proofs = self.context.get_history().list_proofs(first_epoch);
        self.context.send_message(to, Message::SyncResponse(SyncResponse::ChangeProofs(proofs)));
    }

    pub(super) fn handle_change_proofs(&mut self, proofs: Vec<ChangeProof>) {
        if self.add_change_proofs(proofs) && !self.pipeline.is_state_stale() {
            self.call_consensus(Consensus::resume_height);
        }
        self.sync.send_requests(&self.pipeline, &mut self.context);
    }

    /// Takes verified proofs, and returns whether a new epoch began. The next height is then idle.
    pub(super) fn add_change_proofs(&mut self, proofs: Vec<ChangeProof>) -> bool {
        let history = self.pipeline.store_change_proofs(proofs, &mut self.context);
        history.map(|history| self.enter_epoch(history)).is_some()
    }

    fn enter_epoch(&mut self, history: ValidatorHistory) {
        self.past_counters = self.collect_component_counters();
        self.due_messages.clear();
        let old_table = self.context.enter_epoch(history);
        self.pipeline.enter_epoch(&self.context);
        self.consensus.enter_epoch(&self.context);
        self.read_probes.enter_epoch();
        // The proof goes first, so that a peer can verify all that follows on this connection.
        self.send_change_proofs(
            self.context.peers.list_all_connected(),
            self.context.get_committee().epoch - 1,
        );
        self.sync.enter_epoch(&old_table, self.consensus.is_rolled_back(), &mut self.context);
    }
}
