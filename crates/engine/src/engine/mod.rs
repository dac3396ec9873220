//! The engine's state, and the loop that turns one event into actions. Each submodule adds the
//! methods of one part of the protocol.

mod catch_up;
mod epochs;
mod liveness;
mod misbehavior;
mod proposals;
mod proposing;
mod recovery;
mod snapshot;
mod speculation;
mod status;
mod sync;
mod transactions;
mod voting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use jonquil_consensus::{Input, RoundMachine, Schedule, Step};
use jonquil_mempool::{Gossip, Mempool};
use jonquil_propagation::{PropagationAction, Propagator};
use jonquil_types::{
    Block, BlockId, BlockRecord, Certificate, Committee, Counters, Genesis, Height, MonotonicTime, Now,
    SignedProposal, SignedVote, SigningKey, SigningState, ValidatorIndex,
};

use self::catch_up::CatchUp;
use self::epochs::{EpochComponents, PendingChange};
use self::liveness::Liveness;
use self::misbehavior::MisbehaviorState;
use self::recovery::Recovery;
use self::snapshot::SnapshotSync;
use self::speculation::Candidate;
pub use self::status::{MAX_ACTIVE_LAG, compute_stall_timeout};
use self::sync::BlockSync;
use crate::backfill::Backfill;
use crate::block_budget::BlockBudget;
use crate::chain::Chain;
use crate::complaints::Complaints;
use crate::download::Downloader;
use crate::future_messages::FutureMessages;
use crate::peers::Peers;
use crate::signer::Signer;
use crate::vote_relay::VoteRelay;
use crate::{Action, BootState, EngineConfig, Event, HaltReason, Message, PeerTable};

/// Period of the checks that need no precise timer: silence, retransmission, sync and recovery.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// Committed transactions that leave the mempool per `Event::Timeout`, between which votes are handled.
const REMOVAL_STEP_COUNT: usize = 1024;
const COUNTER_NAMES: [&str; 14] = [
    "discarded_overlays",
    "equivocations",
    "failed_rounds",
    "handshake_ms",
    "invalid_blocks",
    "invalid_messages",
    "quarantines",
    "restored_snapshots",
    "rollbacks_detected",
    "sync_disk_wait_ms",
    "sync_download_wait_ms",
    "synced_blocks",
    "validator_changes",
    "vote_relay_fallbacks",
];

/// Work that one component produced for another while an event is handled.
enum Task {
    Input(Input),
    Propagation(PropagationAction),
    Replay(ValidatorIndex, Message),
    InsertBlock(Arc<Block>),
}

/// What belongs to the height in progress, and ends with it.
struct HeightState {
    machine: RoundMachine,
    started_at: MonotonicTime,
    /// When the parent's proposal arrived. Pacing counts from it.
    parent_arrived_at: MonotonicTime,
    /// The timeouts of the current round.
    deadlines: BTreeMap<Step, MonotonicTime>,
    /// The propose timeout of the current round, before it is shortened or extended.
    propose_deadline: MonotonicTime,
    /// When the engine next considers proposing.
    proposal_due_at: Option<MonotonicTime>,
    decided_at: Option<MonotonicTime>,
    /// The first block that this validator precommitted: the parent of its early proposal.
    precommitted_block_id: Option<BlockId>,
    /// One piece of evidence per validator and height is enough.
    equivocators: BTreeSet<ValidatorIndex>,
}

/// Sequence numbers of the block log writes.
#[derive(Default)]
struct BlockLogProgress {
    written: u64,
    synced: u64,
    last_commit: u64,
}

pub struct Engine {
    config: EngineConfig,
    peer_table: Arc<PeerTable>,
    /// Of the latest known epoch.
    committee: Arc<Committee>,
    pending_change: Option<PendingChange>,
    seed: u64,
    block_interval: Duration,
    own_index: ValidatorIndex,
    now: Now,
    next_tick_at: MonotonicTime,
    tasks: VecDeque<Task>,
    actions: Vec<Action>,
    is_halted: bool,

    chain: Chain,
    /// The height of the application state. It is below the chain's only during a snapshot restore.
    executed_height: Height,
    last_commit_at: Option<MonotonicTime>,
    highest_certificate: Option<Certificate>,
    current: HeightState,
    /// The admitted proposals of this height and the next, in order of arrival.
    proposals: Vec<SignedProposal>,
    candidates: BTreeMap<(Height, BlockId), Candidate>,
    block_log: BlockLogProgress,
    block_budget: BlockBudget,
    complaints: Complaints,
    signer: Signer,
    last_vote_height: Height,

    peers: Peers,
    future_messages: FutureMessages,
    liveness: Liveness,
    misbehavior: MisbehaviorState,
    vote_relay: VoteRelay,
    recovery: Recovery,
    catch_up: CatchUp,
    downloader: Downloader,
    block_sync: BlockSync,
    snapshot_sync: SnapshotSync,
    backfill: Backfill,
    mempool: Mempool,
    gossip: Gossip,
    propagator: Propagator,
    counters: BTreeMap<&'static str, u64>,
    /// Of the components of earlier epochs.
    past_counters: Counters,
}

impl HeightState {
    fn new(machine: RoundMachine, parent_arrived_at: MonotonicTime, now: MonotonicTime) -> Self {
        Self {
            machine,
            started_at: now,
            parent_arrived_at,
            deadlines: BTreeMap::new(),
            propose_deadline: now,
            proposal_due_at: None,
            decided_at: None,
            precommitted_block_id: None,
            equivocators: BTreeSet::new(),
        }
    }
}

impl Engine {
    /// `seed` must be unpredictable and differ on each start: it yields the handshake's challenge.
    /// While `key` is not in the validator set, the engine only syncs and serves.
    pub fn new(
        config: EngineConfig,
        genesis: &Genesis,
        key: SigningKey,
        boot: BootState,
        seed: u64,
        now: Now,
    ) -> Self {
        let peer_table = Arc::new(boot.build_peer_table(key.get_public_key()));
        let (committee, own_index) = (peer_table.get_committee().clone(), peer_table.get_own_index());
        let EpochComponents { complaints, peers, vote_relay, downloader, gossip, mut propagator } =
            EpochComponents::new(&config, &peer_table, seed, now);
        let BootState { history, signing_state, recent_blocks, undecided_blocks, mut mempool } = boot;
        mempool.set_local_origin(own_index, config.gossip.tick);
        let recovery = Recovery::new(seed, now.monotonic);
        let signing_state =
            signing_state.unwrap_or(SigningState { is_rolled_back: true, ..Default::default() });
        let signer = Signer::new(key, own_index, &history, signing_state);
        recent_blocks.iter().for_each(|certified| propagator.commit_block(certified.block.clone()));
        let certificates = (history.get_proofs().iter().map(|proof| &proof.certificate))
            .chain(recent_blocks.iter().map(|certified| &certified.certificate));
        let highest_certificate = certificates.max_by_key(|certificate| certificate.vote.height).cloned();
        let chain = Chain::new(&committee, recent_blocks);
        let machine = RoundMachine::new(chain.get_next_height(), &committee.validators, signer.get_state());
        let mut engine = Self {
            block_interval: genesis.block_interval,
            own_index,
            now,
            next_tick_at: now.monotonic,
            tasks: VecDeque::new(),
            actions: Vec::new(),
            is_halted: false,
            executed_height: chain.get_committed_height(),
            chain,
            last_commit_at: None,
            highest_certificate,
            current: HeightState::new(machine, now.monotonic, now.monotonic),
            proposals: Vec::new(),
            candidates: BTreeMap::new(),
            block_log: BlockLogProgress::default(),
            block_budget: BlockBudget::new(
                config.consensus.block_work_limit.max(genesis.block_interval * 3 / 4),
            ),
            complaints,
            signer,
            last_vote_height: Height(0),
            peers,
            future_messages: FutureMessages::default(),
            liveness: Liveness::default(),
            misbehavior: MisbehaviorState::new(config.consensus.quarantine_duration),
            vote_relay,
            recovery,
            catch_up: CatchUp::default(),
            downloader,
            block_sync: BlockSync::default(),
            snapshot_sync: SnapshotSync::default(),
            backfill: Backfill::new(&config.sync),
            mempool,
            gossip,
            propagator,
            counters: COUNTER_NAMES.map(|name| (name, 0)).into(),
            past_counters: Counters::new(),
            peer_table,
            committee,
            pending_change: None,
            seed,
            config,
        };
        engine.resume_height();
        undecided_blocks.into_iter().for_each(|block| engine.restore_undecided_block(block));
        engine
    }

    pub fn handle_event(&mut self, event: Event, now: Now) {
        if self.is_halted {
            return;
        }
        self.now = now;
        match event {
            Event::Timeout => self.handle_timeout(),
            Event::PeerConnected(peer) => self.handle_connection(peer),
            Event::PeerDisconnected(peer) => {
                self.peers.set_connected(peer, false, now.monotonic);
                self.check_round_timeouts();
            }
            // Its session is being closed.
            Event::Message { from, .. } if self.is_quarantined(from) => {}
            Event::Message { from, message } => {
                self.peers.record_message(from, now.monotonic);
                if message.is_verified_under(self.get_history())
                    && self.accepts_message(from, message.as_message())
                {
                    self.handle_message(from, message.into_message());
                }
            }
            Event::InvalidMessage { from, signed_at } => self.handle_invalid_message(from, signed_at),
            Event::Submit { token, transactions } => self.admit_submissions(token, transactions),
            Event::SubmitChange(signed) => self.submit_change(signed),
            Event::TransactionsVerified { source, results } => {
                self.handle_verified_transactions(source, results)
            }
            Event::CertificateVerified { block_id, is_valid } => self.finish_validation(block_id, is_valid),
            Event::VoteLogSynced(sequence) => self.signer.record_sync(sequence),
            Event::BlockLogSynced(sequence) => self.handle_block_log_sync(sequence),
            Event::Executed { block_id, output } => self.handle_execution(block_id, output),
            Event::ChunkRestored { height, index, is_valid } => {
                self.handle_restored_chunk(height, index, is_valid)
            }
            Event::RestoreSynced(height) => self.handle_restore_sync(height),
            Event::BackfillJobFinished { missing_height, verdict } => {
                self.backfill.finish_job(missing_height, verdict)
            }
        }
        self.run_tasks();
    }

    /// A commit starts a new height, so it happens only when no task of the old height is left.
    fn run_tasks(&mut self) {
        while !self.is_halted {
            if let Some(task) = self.tasks.pop_front() {
                match task {
                    Task::Input(input) => self.apply_input(input),
                    Task::Propagation(action) => self.handle_propagation_action(action),
                    Task::InsertBlock(block) => self.insert_block(block),
                    Task::Replay(from, message) => self.handle_message(from, message),
                }
            } else if let Some(write) = self.signer.pop_write(self.block_log.synced) {
                self.actions.push(write);
            } else if let Some(message) = self.signer.pop_durable_message() {
                self.send_signed_message(message);
            } else if !(self.try_commit() || self.try_finish_restore() || self.try_propose()) {
                return;
            }
        }
    }

    fn handle_message(&mut self, from: ValidatorIndex, message: Message) {
        match message {
            Message::Votes(votes) => {
                self.check_received_evidence(&votes);
                votes.into_iter().for_each(|vote| self.handle_vote(from, vote));
            }
            Message::RelayVote(vote) => {
                if vote.signer == from && self.is_in_epoch(vote.vote.height) {
                    self.relay_vote(vote);
                }
                self.handle_vote(from, vote);
            }
            Message::Certificate(certificate) => self.handle_certificate(certificate),
            Message::CatchingUp => self.peers.set_catching_up(from, true, self.now.monotonic),
            Message::Status(progress) => {
                self.peers.set_catching_up(from, false, self.now.monotonic);
                self.peers.get_peer_mut(from).progress = progress;
                self.serve_change_proofs(from, progress.epoch);
            }
            Message::ValidatorChange(signed) => self.set_pending_change(signed),
            Message::CatchUpRequest(progress) => self.answer_catch_up_request(from, progress),
            Message::Challenge(challenge) => self.answer_challenge(from, challenge),
            Message::ChallengeAnswer(answer) => self.handle_challenge_answer(from, *answer),
            Message::SyncRequest(request) => self.serve_sync_request(from, request),
            Message::SyncResponse(response) => self.handle_sync_response(from, response),
            Message::Gossip(message) => self.handle_gossip_message(from, message),
            Message::Propagation(message) => self.handle_propagation_message(from, message),
        }
    }

    fn handle_timeout(&mut self) {
        let now = self.now.monotonic;
        let is_due = |deadline: Option<MonotonicTime>| deadline.is_some_and(|deadline| deadline <= now);
        self.mempool.remove_committed(REMOVAL_STEP_COUNT);
        if is_due(self.gossip.get_next_deadline()) {
            self.handle_gossip_timeout();
        }
        if is_due(self.propagator.get_next_deadline()) {
            self.call_propagator(|propagator, context| propagator.handle_timeout(context));
        }
        self.forward_due_votes();
        if self.next_tick_at <= now {
            self.next_tick_at = now + TICK_INTERVAL;
            self.maintain_catch_up();
            self.maintain_liveness();
            self.advance_recovery();
            self.downloader.expire_requests(self.peers.get_all_reachable(), now);
            self.drop_removed_peers();
            self.maintain_quarantine();
            self.advance_sync();
            self.advance_backfill();
        }
        self.check_round_timeouts();
    }

    pub fn drain_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    /// The driver delivers `Event::Timeout` at this time, also while other events keep arriving.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        if self.is_halted {
            return MonotonicTime(u64::MAX);
        }
        let optional = [
            self.mempool.has_unfinished_commit().then_some(self.now.monotonic),
            self.current.proposal_due_at,
            self.vote_relay.get_deadline(),
            self.gossip.get_next_deadline(),
            self.propagator.get_next_deadline(),
        ];
        optional
            .iter()
            .flatten()
            .chain(self.current.deadlines.values())
            .copied()
            .fold(self.next_tick_at, Ord::min)
    }

    pub fn get_own_index(&self) -> ValidatorIndex {
        self.own_index
    }

    pub fn get_peer_table(&self) -> &Arc<PeerTable> {
        &self.peer_table
    }

    /// Returns the newest committed block or a complete undecided block, if it has `block_id`.
    pub fn find_block(&self, block_id: BlockId) -> Option<&Block> {
        let undecided = self.candidates.values().filter_map(|candidate| candidate.block.as_deref());
        undecided.chain(self.chain.get_tip()).find(|block| block.get_id() == block_id)
    }

    /// Returns `None` unless `height` is in progress or the one after it.
    pub fn get_schedule(&self, height: Height) -> Option<&Schedule> {
        self.chain.get_schedule(height)
    }

    /// Accounts for a vote that the driver signed with this key, so that it is not taken for a rollback.
    /// The engine then signs nothing at or before its position. The node never calls this.
    pub fn import_own_vote(&mut self, signed: SignedVote) {
        self.signer.import_vote(signed);
    }

    /// Returns the highest height for which this node has seen a commit certificate.
    fn get_certified_height(&self) -> Height {
        self.highest_certificate.as_ref().map_or(Height(0), |certificate| certificate.vote.height)
    }

    fn push_input(&mut self, input: Input) {
        self.tasks.push_back(Task::Input(input));
    }

    fn send_message(&mut self, to: Vec<ValidatorIndex>, message: Message) {
        if !to.is_empty() {
            self.actions.push(Action::Send { to, message });
        }
    }

    /// Returns the sequence number of the write.
    fn write_block_log(&mut self, record: BlockRecord) -> u64 {
        self.block_log.written += 1;
        self.actions.push(Action::WriteBlockLog { sequence: self.block_log.written, record });
        self.block_log.written
    }

    fn increment_counter(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }

    fn halt_node(&mut self, reason: HaltReason) {
        self.is_halted = true;
        self.actions.push(Action::Halt(reason));
    }
}
