//! Voting: a round machine for each height in the window, with the proposals, the timeouts and the signer.

mod certificate_backup;
mod disk_probe;
mod heartbeats;
mod liveness;
mod misbehavior;
mod participation;
mod pending_change;
mod proposals;
mod proposing;
pub(crate) mod read_probes;
mod relay_monitor;
mod rollback;
mod streaming;
mod timeouts;
mod vote_forwarding;
mod vote_requests;
mod vote_routing;
mod voting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use jonquil_consensus::{Input, RoundMachine, Step};
use jonquil_propagation::BlockKey;
use jonquil_types::{
    BlockId, Height, MonotonicTime, Round, SignedChange, SignedProposal, SignedVote, SigningKey,
    SigningState, ValidatorIndex, Vote,
};

use self::certificate_backup::CertificateBackup;
use self::disk_probe::DiskProbe;
use self::heartbeats::Heartbeats;
use self::liveness::Liveness;
use self::misbehavior::Suspicions;
use self::participation::ParticipationTable;
use self::pending_change::PendingChange;
use self::relay_monitor::RelayMonitor;
use self::timeouts::OwnPauses;
use self::vote_forwarding::VoteForwarding;
use self::vote_requests::VoteRequests;
use self::vote_routing::RelayedVote;
use crate::context::Context;
use crate::future_messages::FutureMessages;
use crate::pipeline::BlockPipeline;
use crate::signer::Signer;
use crate::speeds::Speeds;
use crate::sync::Mode;
use crate::vote_relay::VoteRelay;
use crate::{LogKind, Message};

/// What the engine lends to each call.
pub(crate) struct Parts<'a> {
    pub(crate) context: &'a mut Context,
    pub(crate) pipeline: &'a mut BlockPipeline,
    pub(crate) mode: Mode,
}

/// What belongs to one height, and ends with it.
struct HeightState {
    height: Height,
    machine: RoundMachine,
    inputs: VecDeque<Input>,
    /// When the height entered the window.
    opened_at: MonotonicTime,
    /// When its parent committed.
    started_at: MonotonicTime,
    /// When the parent's proposal arrived. Pacing counts from it.
    parent_arrived_at: MonotonicTime,
    /// The timeouts of the current round.
    deadlines: BTreeMap<Step, MonotonicTime>,
    /// The propose timeout of the current round, before it is shortened or extended.
    propose_deadline: MonotonicTime,
    /// When this validator next considers proposing.
    proposal_due_at: Option<MonotonicTime>,
    /// The newest own vote, if it went through relays.
    relayed_vote: Option<RelayedVote>,
    /// The peers that have been sent the prevote certificate of a round.
    certificate_recipients: BTreeSet<(Round, ValidatorIndex)>,
    /// The subjects of the certificates that this validator has held as a backup.
    backed_votes: BTreeSet<Vote>,
    /// One piece of evidence per validator and height is enough.
    equivocators: BTreeSet<ValidatorIndex>,
}

pub(crate) struct Consensus {
    /// The height after the tip, the only one in which rounds can fail.
    current: HeightState,
    /// The other heights of the window, in ascending order.
    later: VecDeque<HeightState>,
    /// The admitted proposals of the window, in order of arrival.
    proposals: Vec<SignedProposal>,
    pending_change: PendingChange,
    signer: Signer,
    disk_probe: DiskProbe,
    last_vote_height: Height,
    participation: ParticipationTable,
    future_messages: FutureMessages,
    speeds: Speeds,
    draft: Option<proposing::ProposalDraft>,
    /// The newest block with transactions in the last `FeeJob::Preparation`.
    prepared_parent_id: Option<BlockId>,
    liveness: Liveness,
    heartbeats: Heartbeats,
    vote_requests: VoteRequests,
    relay_monitor: RelayMonitor,
    vote_forwarding: VoteForwarding,
    certificate_backup: CertificateBackup,
    own_pauses: OwnPauses,
    suspicions: Suspicions,
    vote_relay: VoteRelay,
}

impl HeightState {
    fn new(height: Height, context: &Context) -> Self {
        Self {
            height,
            machine: RoundMachine::new(height, &context.get_committee().validators),
            inputs: VecDeque::new(),
            started_at: context.now.monotonic,
            opened_at: context.now.monotonic,
            parent_arrived_at: context.now.monotonic,
            deadlines: BTreeMap::new(),
            propose_deadline: context.now.monotonic,
            proposal_due_at: None,
            relayed_vote: None,
            certificate_recipients: BTreeSet::new(),
            backed_votes: BTreeSet::new(),
            equivocators: BTreeSet::new(),
        }
    }

    fn get_key(&self, block_id: BlockId) -> BlockKey {
        BlockKey { height: self.height, block_id }
    }
}

/// Builds the components whose state is indexed by validator.
fn build_epoch_components(context: &Context) -> (Speeds, VoteRelay) {
    let (config, validators) = (&context.config, &context.get_committee().validators);
    let (topology, relay_count) = (context.get_topology().clone(), config.consensus.vote_relay_count.into());
    (
        Speeds::new(validators.get_count()),
        VoteRelay::new(
            topology,
            context.get_topology_index(),
            relay_count,
            validators.get_quorum(),
            context.height_window,
        ),
    )
}

impl Consensus {
    /// `signing_state` is `None` if the vote log is lost.
    pub(crate) fn new(
        key: SigningKey,
        signing_state: Option<SigningState>,
        pipeline: &BlockPipeline,
        context: &Context,
    ) -> Self {
        let signing_state =
            signing_state.unwrap_or(SigningState { is_rolled_back: true, ..Default::default() });
        let mut signer = Signer::new(key, context.get_own_index(), context.get_history(), signing_state);
        pipeline.get_chain().get_tip().inspect(|tip| signer.record_commit(tip, 0));
        let (speeds, vote_relay) = build_epoch_components(context);
        Self {
            current: HeightState::new(pipeline.get_next_height(), context),
            later: VecDeque::new(),
            proposals: Vec::new(),
            pending_change: PendingChange::default(),
            prepared_parent_id: None,
            draft: None,
            signer,
            disk_probe: DiskProbe::default(),
            last_vote_height: Height(0),
            participation: ParticipationTable::new(),
            future_messages: FutureMessages::default(),
            speeds,
            liveness: Liveness::default(),
            heartbeats: Heartbeats::default(),
            vote_forwarding: VoteForwarding::default(),
            relay_monitor: RelayMonitor::default(),
            vote_requests: VoteRequests::default(),
            certificate_backup: CertificateBackup::default(),
            own_pauses: OwnPauses::default(),
            suspicions: Suspicions::default(),
            vote_relay,
        }
    }

    pub(crate) fn enter_epoch(&mut self, context: &Context) {
        (self.speeds, self.vote_relay) = build_epoch_components(context);
        self.signer.enter_epoch(context.get_own_index(), context.get_history());
        self.future_messages = FutureMessages::default();
        self.certificate_backup = CertificateBackup::default();
        self.vote_forwarding = VoteForwarding::default();
        self.relay_monitor = RelayMonitor::default();
        self.heartbeats = Heartbeats::default();
        self.suspicions.enter_epoch();
        self.stop_height(context);
        self.proposals.clear();
        self.pending_change = PendingChange::default();
    }

    /// Begins the height after the chain's tip, whose proposal arrived at `parent_arrived_at`. Returns the
    /// messages that have waited for it, which the caller delivers again.
    pub(crate) fn start_height(
        &mut self,
        parent_arrived_at: MonotonicTime,
        parts: &mut Parts,
    ) -> Vec<(ValidatorIndex, Message)> {
        let (height, commit_sequence) =
            (parts.pipeline.get_next_height(), parts.pipeline.get_block_log().get_commit_sequence());
        parts.pipeline.get_chain().get_tip().inspect(|tip| self.signer.record_commit(tip, commit_sequence));
        let state = self.later.pop_front().unwrap_or_else(|| HeightState::new(height, parts.context));
        self.current = HeightState { started_at: parts.context.now.monotonic, parent_arrived_at, ..state };
        self.adopt_early_proposals(parts);
        self.resume_height(parts);
        parts.pipeline.advance_height(height, parts.context);
        self.future_messages.take_due_messages(height)
    }

    /// Gives the machine of the next height its first round and the own position, and fills the window.
    pub(crate) fn resume_height(&mut self, parts: &mut Parts) {
        let chain = parts.pipeline.get_chain();
        let outputs = self
            .current
            .machine
            .resume_voting(chain.get_first_round(chain.get_tip()), self.signer.get_state());
        outputs.into_iter().for_each(|output| self.handle_output(output, parts));
        let inputs = self.list_known_inputs(self.current.height, parts);
        self.current.inputs.extend(inputs);
        while parts.pipeline.is_participating(parts.context)
            && self.later.len() + 1 < parts.context.height_window as usize
        {
            let last = self.later.back().unwrap_or(&self.current);
            let (height, round) = (last.height + 1, last.machine.get_round());
            self.later.push_back(HeightState::new(height, parts.context));
            for input in
                std::iter::once(Input::ExpectRound(round)).chain(self.list_known_inputs(height, parts))
            {
                self.apply_later_input(height, input, parts);
            }
        }
    }

    /// Returns what a new machine for `height` would not hear of again.
    fn list_known_inputs(&self, height: Height, parts: &Parts) -> Vec<Input> {
        let state = self.signer.get_state();
        // A vote log that is ahead of the block log may be from a later epoch, whose signers have other indexes.
        let is_epoch_known = state.committed_height < self.current.height;
        let lock = state.get_lock(height).filter(|_| is_epoch_known).map(|lock| &lock.certificate);
        let commit =
            parts.context.get_highest_certificate().filter(|certificate| certificate.vote.height == height);
        let is_participating = is_epoch_known && parts.pipeline.is_participating(parts.context);
        let votes = self
            .signer
            .get_released_votes()
            .iter()
            .filter(|signed| is_participating && signed.vote.height == height);
        lock.into_iter()
            .chain(commit)
            .cloned()
            .map(Input::Certificate)
            .chain(votes.copied().map(Input::Vote))
            .collect()
    }

    /// Replaces the window with one machine that knows nothing. The next height must be decided.
    fn stop_height(&mut self, context: &Context) {
        self.current = HeightState::new(self.current.height, context);
        self.later.clear();
    }

    /// Stops all work on the height in progress, which a snapshot skips.
    pub(crate) fn abandon_height(&mut self, parts: &mut Parts) {
        self.stop_height(parts.context);
        self.retain_proposals(|_| false, parts);
    }

    /// Performs one step that needs no further event, and returns whether there was one.
    pub(crate) fn advance_voting(&mut self, parts: &mut Parts) -> bool {
        if let Some(input) = self.current.inputs.pop_front() {
            self.apply_input(input, parts);
        } else if parts.mode == Mode::Voting && !self.current.machine.is_started() {
            self.apply_input(Input::Start, parts);
        } else if let Some((key, status)) = parts.pipeline.pop_status() {
            self.handle_block_status(key, status, parts);
        } else if let Some(write) =
            self.signer.pop_write(parts.pipeline.get_block_log().get_synced_sequence())
        {
            parts.context.push_action(write);
        } else if let Some(message) = self.signer.pop_durable_message() {
            self.send_signed_message(message, parts);
        } else {
            return self.advance_later_heights(parts);
        }
        true
    }

    pub(crate) fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let optional_deadlines = [
            self.current.proposal_due_at,
            self.vote_relay.get_deadline(),
            self.certificate_backup.get_deadline(),
            self.heartbeats.get_deadline(),
        ];
        optional_deadlines.iter().flatten().chain(self.current.deadlines.values()).copied().min()
    }

    pub(crate) fn get_speeds_mut(&mut self) -> &mut Speeds {
        &mut self.speeds
    }

    pub(crate) fn handle_vote_log_sync(&mut self, sequence: u64) {
        self.signer.record_sync(sequence);
    }

    pub(crate) fn handle_finished_fsync(&mut self, log: LogKind, now: MonotonicTime) {
        self.disk_probe.record_fsync(log, now);
    }

    pub(crate) fn set_pending_change(&mut self, signed: Arc<SignedChange>, now: MonotonicTime) {
        self.pending_change.set_change(signed, now);
    }

    /// Whether a recent pending change removes this validator. Its gossip then ends with the epoch, and nobody repeats it.
    pub(crate) fn is_removal_pending(&self, context: &Context) -> bool {
        self.pending_change
            .is_removal_imminent(&context.get_peer_table().get_own_peer().public_key, context.now.monotonic)
    }

    pub(crate) fn import_own_vote(&mut self, signed: SignedVote) {
        self.signer.import_vote(signed);
    }

    /// Whether the block is proposed, locked, valid or decided, or has the newest own vote of its height.
    pub(crate) fn needs_block(&self, key: BlockKey) -> bool {
        self.iter_heights().any(|state| state.height == key.height && state.machine.needs_block(key.block_id))
            || self
                .signer
                .get_state()
                .iter_votes(key.height)
                .next_back()
                .is_some_and(|it| BlockKey::from_vote(&it.vote) == Some(key))
            // After a start at a lower height, no machine has the lock yet.
            || self.signer.get_state().get_lock(key.height).is_some_and(|lock| lock.decision.block_id == key.block_id)
            || self.proposals.iter().any(|signed| BlockKey::from_proposal(signed) == key)
    }

    fn iter_heights(&self) -> impl Iterator<Item = &HeightState> {
        std::iter::once(&self.current).chain(&self.later)
    }

    fn get_height_mut(&mut self, height: Height) -> Option<&mut HeightState> {
        std::iter::once(&mut self.current).chain(&mut self.later).find(|state| state.height == height)
    }

    pub(crate) fn get_round_offset(&self) -> Round {
        self.current.machine.get_round_offset()
    }

    pub(crate) fn get_step(&self) -> Step {
        self.current.machine.get_step()
    }

    fn get_round(&self) -> Round {
        self.current.machine.get_round()
    }

    pub(crate) fn get_last_vote_height(&self) -> Height {
        self.last_vote_height
    }
}
