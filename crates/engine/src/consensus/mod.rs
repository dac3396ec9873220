//! Voting: the round machine of the height in progress, with its proposals, its timeouts and the signer.

mod liveness;
mod misbehavior;
mod proposals;
mod proposing;
mod rollback;
mod timeouts;
mod voting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use jonquil_consensus::{Input, RoundMachine, Step};
use jonquil_mempool::{Mempool, ProposalDraft};
use jonquil_propagation::BlockKey;
use jonquil_types::{
    BlockId, Height, MonotonicTime, Round, SignedChange, SignedProposal, SignedVote, SigningKey,
    SigningState, ValidatorIndex,
};

use self::liveness::Liveness;
use self::misbehavior::Suspicions;
use crate::Message;
use crate::complaints::Complaints;
use crate::context::Context;
use crate::future_messages::FutureMessages;
use crate::pipeline::BlockPipeline;
use crate::signer::Signer;
use crate::sync::Mode;
use crate::vote_relay::VoteRelay;

/// What the engine lends to each call.
pub(crate) struct Parts<'a> {
    pub(crate) context: &'a mut Context,
    pub(crate) pipeline: &'a mut BlockPipeline,
    pub(crate) mempool: &'a mut Mempool,
    pub(crate) mode: Mode,
}

/// What belongs to one height, and ends with it.
struct HeightState {
    height: Height,
    machine: RoundMachine,
    inputs: VecDeque<Input>,
    started_at: MonotonicTime,
    /// When the parent's proposal arrived. Pacing counts from it.
    parent_arrived_at: MonotonicTime,
    /// The timeouts of the current round.
    deadlines: BTreeMap<Step, MonotonicTime>,
    /// The propose timeout of the current round, before it is shortened or extended.
    propose_deadline: MonotonicTime,
    /// When this validator next considers proposing.
    proposal_due_at: Option<MonotonicTime>,
    /// The first block that this validator precommitted: the parent of its early proposal.
    precommitted_block_id: Option<BlockId>,
    /// One piece of evidence per validator and height is enough.
    equivocators: BTreeSet<ValidatorIndex>,
}

pub(crate) struct Consensus {
    current: HeightState,
    /// The admitted proposals of this height and the next, in order of arrival.
    proposals: Vec<SignedProposal>,
    /// An authorized change that the next own block includes.
    pending_change: Option<Arc<SignedChange>>,
    signer: Signer,
    last_vote_height: Height,
    future_messages: FutureMessages,
    complaints: Complaints,
    draft: ProposalDraft,
    liveness: Liveness,
    suspicions: Suspicions,
    vote_relay: VoteRelay,
}

impl HeightState {
    fn new(
        height: Height,
        state: &SigningState,
        parent_arrived_at: MonotonicTime,
        context: &Context,
    ) -> Self {
        Self {
            height,
            machine: RoundMachine::new(height, &context.get_committee().validators, state),
            inputs: VecDeque::new(),
            started_at: context.now.monotonic,
            parent_arrived_at,
            deadlines: BTreeMap::new(),
            propose_deadline: context.now.monotonic,
            proposal_due_at: None,
            precommitted_block_id: None,
            equivocators: BTreeSet::new(),
        }
    }

    fn get_key(&self, block_id: BlockId) -> BlockKey {
        BlockKey { height: self.height, block_id }
    }
}

/// Builds the components whose state is indexed by validator.
fn build_epoch_components(context: &Context) -> (Complaints, VoteRelay) {
    let (config, validators) = (&context.config, &context.get_committee().validators);
    let (topology, relay_count) = (context.get_topology().clone(), config.consensus.vote_relay_count.into());
    (
        Complaints::new(validators.get_count(), config.mempool.min_age, context.get_seed()),
        VoteRelay::new(topology, context.get_topology_index(), relay_count, validators.get_quorum()),
    )
}

impl Consensus {
    /// `signing_state` is `None` if the vote log is lost.
    pub(crate) fn new(
        key: SigningKey,
        signing_state: Option<SigningState>,
        height: Height,
        context: &Context,
    ) -> Self {
        let signing_state =
            signing_state.unwrap_or(SigningState { is_rolled_back: true, ..Default::default() });
        let signer = Signer::new(key, context.get_own_index(), context.get_history(), signing_state);
        let (complaints, vote_relay) = build_epoch_components(context);
        Self {
            current: HeightState::new(height, signer.get_state(), context.now.monotonic, context),
            proposals: Vec::new(),
            pending_change: None,
            draft: ProposalDraft::Missing,
            signer,
            last_vote_height: Height(0),
            future_messages: FutureMessages::default(),
            complaints,
            liveness: Liveness::default(),
            suspicions: Suspicions::default(),
            vote_relay,
        }
    }

    pub(crate) fn enter_epoch(&mut self, context: &Context) {
        (self.complaints, self.vote_relay) = build_epoch_components(context);
        self.signer.enter_epoch(context.get_own_index(), context.get_history());
        self.future_messages = FutureMessages::default();
        self.suspicions.enter_epoch();
        self.stop_height(context);
        self.proposals.clear();
        self.pending_change = None;
    }

    /// Begins the height after the chain's tip, whose proposal arrived at `parent_arrived_at`. Returns the
    /// messages that have waited for it, which the caller delivers again.
    pub(crate) fn start_height(
        &mut self,
        parent_arrived_at: MonotonicTime,
        parts: &mut Parts,
    ) -> Vec<(ValidatorIndex, Message)> {
        let height = parts.pipeline.get_next_height();
        self.current = HeightState::new(height, self.signer.get_state(), parent_arrived_at, parts.context);
        self.resume_height(parts);
        self.adopt_early_proposals(parts);
        self.future_messages.take_due_messages(height)
    }

    /// Tells a new machine what is already known about its height.
    pub(crate) fn resume_height(&mut self, parts: &mut Parts) {
        let height = self.current.height;
        let certificates = self.signer.get_state().lock.iter().chain(parts.context.get_highest_certificate());
        let certificates = certificates.filter(|certificate| certificate.vote.height == height);
        self.current.inputs.extend(certificates.cloned().map(Input::Certificate));
        if parts.pipeline.is_participating(parts.context) {
            self.current.inputs.extend(self.signer.get_released_votes(height).into_iter().map(Input::Vote));
        }
    }

    /// Replaces the round machine with one that knows nothing. The height must be decided.
    fn stop_height(&mut self, context: &Context) {
        self.current =
            HeightState::new(self.current.height, &SigningState::default(), context.now.monotonic, context);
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
            return false;
        }
        true
    }

    pub(crate) fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let optional_deadlines = [self.current.proposal_due_at, self.vote_relay.get_deadline()];
        optional_deadlines.iter().flatten().chain(self.current.deadlines.values()).copied().min()
    }

    pub(crate) fn handle_vote_log_sync(&mut self, sequence: u64) {
        self.signer.record_sync(sequence);
    }

    pub(crate) fn set_pending_change(&mut self, signed: Arc<SignedChange>) {
        self.pending_change = Some(signed);
    }

    pub(crate) fn import_own_vote(&mut self, signed: SignedVote) {
        self.signer.import_vote(signed);
    }

    /// Whether the block is proposed, locked, valid or decided.
    pub(crate) fn needs_block(&self, key: BlockKey) -> bool {
        key.height == self.current.height && self.current.machine.needs_block(key.block_id)
            || self.proposals.iter().any(|signed| BlockKey::from_proposal(signed) == key)
    }

    pub(crate) fn get_round(&self) -> Round {
        self.current.machine.get_round()
    }

    pub(crate) fn get_last_vote_height(&self) -> Height {
        self.last_vote_height
    }
}
