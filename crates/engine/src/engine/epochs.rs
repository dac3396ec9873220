//! Validator set changes: the pending change, the exchange of change proofs, and the start of an epoch.
//!
//! A proof shows that every height of its epoch is decided. The engine therefore always belongs to the
//! latest epoch that it knows, and fetches any earlier blocks that it lacks by sync.

use std::sync::Arc;
use std::time::Duration;

use jonquil_mempool::Gossip;
use jonquil_propagation::Propagator;
use jonquil_types::{
    BlockRecord, ChangeProof, Counters, Epoch, Height, Now, SignedChange, Topology, Transaction,
    ValidatorHistory, ValidatorIndex,
};

use super::Engine;
use crate::complaints::Complaints;
use crate::download::Downloader;
use crate::peer_table::needs_removed_peers;
use crate::peers::{Peers, RateLimit};
use crate::vote_relay::VoteRelay;
use crate::{Action, EngineConfig, HaltReason, Message, PeerTable, SyncResponse};

const PROOF_LIMIT: RateLimit = RateLimit { interval: Duration::from_millis(200), burst: 2 };
/// Further transactions are not published again; their clients resend them.
const MAX_REPUBLISHED_TRANSACTIONS: usize = 16_384;

/// An authorized change that the next own block includes.
pub(super) struct PendingChange {
    pub(super) signed: Arc<SignedChange>,
    /// Published since the change arrived. The end of the epoch loses the gossip that is in progress.
    transactions: Vec<Transaction>,
}

/// The components whose state is indexed by validator.
pub(super) struct EpochComponents {
    pub(super) complaints: Complaints,
    pub(super) peers: Peers,
    pub(super) vote_relay: VoteRelay,
    pub(super) downloader: Downloader,
    pub(super) gossip: Gossip,
    pub(super) propagator: Propagator,
}

impl EpochComponents {
    pub(super) fn new(config: &EngineConfig, table: &PeerTable, seed: u64, now: Now) -> Self {
        let (validators, own_index) = (&table.get_committee().validators, table.get_own_index());
        let topology = Arc::new(Topology::new(validators));
        // A node outside the set never calls the components that need a position in it.
        let position = if table.is_validator(own_index) { own_index } else { ValidatorIndex(0) };
        let relay_count = config.consensus.vote_relay_count.into();
        Self {
            complaints: Complaints::new(validators.get_count(), config.mempool.min_age, seed),
            peers: Peers::new(table.get_peer_count(), validators.get_count(), own_index),
            vote_relay: VoteRelay::new(topology.clone(), position, relay_count, validators.get_quorum()),
            downloader: Downloader::new(table.get_peer_count(), topology.get_group(position), own_index),
            gossip: Gossip::new(config.gossip.clone(), topology.clone(), position, seed, now),
            propagator: Propagator::new(config.propagation.clone(), topology, position, seed),
        }
    }
}

impl PendingChange {
    pub(super) fn record_publication(&mut self, transaction: &Transaction) {
        if self.transactions.len() < MAX_REPUBLISHED_TRANSACTIONS {
            self.transactions.push(transaction.clone());
        }
    }
}

impl Engine {
    pub(super) fn get_history(&self) -> &ValidatorHistory {
        self.peer_table.get_history()
    }

    pub(super) fn is_validator(&self) -> bool {
        self.peer_table.is_validator(self.own_index)
    }

    /// Whether the signer indexes at `height` refer to the current set.
    pub(super) fn is_in_epoch(&self, height: Height) -> bool {
        height >= self.committee.first_height
    }

    /// Whether this node takes part in deciding the next height.
    pub(super) fn is_participating(&self) -> bool {
        self.is_validator() && self.is_in_epoch(self.chain.get_next_height())
    }

    /// With a node outside the set, only decided data is exchanged.
    pub(super) fn accepts_message(&self, from: ValidatorIndex, message: &Message) -> bool {
        use Message::{CatchUpRequest, Certificate, Status, SyncRequest, SyncResponse};
        self.is_validator() && self.peer_table.is_validator(from)
            || matches!(
                message,
                Status(_) | CatchUpRequest(_) | Certificate(_) | SyncRequest(_) | SyncResponse(_)
            )
    }

    pub(super) fn submit_change(&mut self, signed: Arc<SignedChange>) {
        self.set_pending_change(signed.clone());
        self.send_message(self.peers.list_connected(), Message::ValidatorChange(signed));
    }

    pub(super) fn set_pending_change(&mut self, signed: Arc<SignedChange>) {
        if signed.change.epoch == self.committee.epoch {
            let transactions = self.pending_change.take().map(|old| old.transactions).unwrap_or_default();
            self.pending_change = Some(PendingChange { signed, transactions });
        }
    }

    /// Sends the next proofs to a peer in an earlier epoch, and returns whether it is in one.
    pub(super) fn serve_change_proofs(&mut self, peer: ValidatorIndex, epoch: Epoch) -> bool {
        let is_behind = epoch < self.committee.epoch;
        if is_behind
            && self.peers.get_peer_mut(peer).proof_limiter.try_acquire(PROOF_LIMIT, self.now.monotonic)
        {
            self.send_change_proofs(vec![peer], epoch);
        }
        is_behind
    }

    fn send_change_proofs(&mut self, to: Vec<ValidatorIndex>, first_epoch: Epoch) {
        let proofs = self.get_history().list_proofs(first_epoch);
        self.send_message(to, Message::SyncResponse(SyncResponse::ChangeProofs(proofs)));
    }

    pub(super) fn handle_change_proofs(&mut self, proofs: Vec<ChangeProof>) {
        if self.add_change_proofs(proofs) && !self.is_state_stale() {
            self.resume_height();
        }
    }

    /// Takes verified proofs, and returns whether a new epoch began. The next height is then idle.
    pub(super) fn add_change_proofs(&mut self, proofs: Vec<ChangeProof>) -> bool {
        let mut history = None;
        let old_epoch = self.committee.epoch;
        let proofs = proofs.into_iter().skip_while(|proof| proof.change.epoch != old_epoch);
        for proof in proofs {
            let (history, height) =
                (history.get_or_insert_with(|| self.get_history().clone()), proof.header.height);
            if height <= self.chain.get_committed_height() || history.add_verified_proof(&proof).is_err() {
                self.halt_node(HaltReason::ConflictingChain { height });
                return false;
            }
            self.record_commit_certificate(&proof.certificate);
            self.write_block_log(BlockRecord::ChangeProof(Arc::new(proof)));
            self.increment_counter("validator_changes");
        }
        history.map(|history| self.enter_epoch(history)).is_some()
    }

    fn enter_epoch(&mut self, history: ValidatorHistory) {
        let (own_key, old_epoch) = (self.peer_table.get_own_peer().public_key, self.committee.epoch);
        let mut table = PeerTable::new(Arc::new(history), own_key, self.get_certified_height());
        table.quarantined_peers = self.peer_table.quarantined_peers.clone();
        let table = Arc::new(table);
        let old_table = std::mem::replace(&mut self.peer_table, table.clone());
        let convert_index = |index| table.find_index(old_table.get_mesh_index(index)?);
        (self.committee, self.own_index) = (table.get_committee().clone(), table.get_own_index());
        self.actions.push(Action::SetPeers(table.clone()));
        self.replace_components(convert_index);
        self.snapshot_sync.convert_peers(convert_index, self.own_index);
        self.block_sync.forget_peers();
        self.chain.enter_epoch(&self.committee);
        self.signer.enter_epoch(self.own_index, table.get_history());
        self.mempool.set_local_origin(self.own_index, self.config.gossip.tick);
        self.stop_height();
        // The candidates of earlier heights stay: one of them may be the last copy of the last block.
        self.candidates.retain(|(height, _), _| *height < table.get_committee().first_height);
        self.proposals.clear();
        // First, so that a peer can verify all that follows on this connection.
        self.send_change_proofs(self.peers.list_all_connected(), self.committee.epoch - 1);
        self.repeat_handshake_if_needed(old_epoch);
        let transactions = self.pending_change.take().filter(|_| self.is_validator());
        for transaction in transactions.into_iter().flat_map(|pending| pending.transactions) {
            if self.mempool.get_arrival_time(&transaction.get_id()).is_some() {
                self.gossip.publish_transaction(transaction, self.now);
            }
        }
    }

    fn replace_components(&mut self, convert_index: impl Fn(ValidatorIndex) -> Option<ValidatorIndex>) {
        self.past_counters = self.collect_component_counters();
        let seed = self.seed.wrapping_add(self.committee.epoch.0.into());
        let mut new = EpochComponents::new(&self.config, &self.peer_table, seed, self.now);
        for peer in self.peers.list_all_connected().into_iter().filter_map(convert_index) {
            new.peers.set_connected(peer, true, self.now.monotonic);
        }
        (self.complaints, self.peers, self.vote_relay) = (new.complaints, new.peers, new.vote_relay);
        (self.downloader, self.gossip, self.propagator) = (new.downloader, new.gossip, new.propagator);
        self.future_messages = Default::default();
        self.misbehavior.enter_epoch();
    }

    /// Includes the components of earlier epochs.
    pub(super) fn collect_component_counters(&self) -> Counters {
        let mut counters = Counters::new();
        self.gossip.add_counters(&mut counters);
        self.propagator.add_counters(&mut counters);
        self.past_counters
            .iter()
            .for_each(|(name, count)| *counters.entry(name.clone()).or_default() += count);
        counters
    }

    pub(super) fn drop_removed_peers(&mut self) {
        if self.peer_table.keeps_removed_peers
            && !needs_removed_peers(&self.committee, self.get_certified_height())
        {
            Arc::make_mut(&mut self.peer_table).keeps_removed_peers = false;
            self.actions.push(Action::SetPeers(self.peer_table.clone()));
        }
    }
}
