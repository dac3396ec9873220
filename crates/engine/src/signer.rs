//! The only user of the validator key. It never signs a contradiction, and it releases a signed
//! message only after the message and its prerequisites are durable.
//!
//! A message first waits for its block log record, then for its vote log frame. Whatever the vote log
//! holds after a crash may therefore be sent again.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_propagation::EncodedAnnouncement;
use jonquil_types::{
    Ballot, Block, BlockId, ChainId, Committee, Epoch, Height, Lock, Proposal, Round, SignedProposal,
    SignedVote, SigningKey, SigningState, ValidatorHistory, ValidatorIndex, Vote, replace_vote,
};

use crate::Action;

/// Messages that may wait for a slow disk. Beyond this the oldest is dropped unsent.
const MAX_WAITING_MESSAGES: usize = 64;
/// An early proposal, and its replacement if another parent wins.
const MAX_PROPOSALS_PER_ROUND: usize = 2;

/// A signed message. Outside this module it is always durable.
pub(crate) enum SignedMessage {
    Vote(SignedVote),
    Proposal(SignedProposal, Box<EncodedAnnouncement>, Arc<Block>),
}

pub(crate) struct LogProgress {
    pub(crate) synced_sequence: u64,
    /// Whether the signer waits for a later write of this log.
    pub(crate) is_awaited: bool,
}

struct WaitingWrite {
    block_log_sequence: u64,
    state: SigningState,
    message: Option<SignedMessage>,
}

pub(crate) struct Signer {
    key: SigningKey,
    own_index: ValidatorIndex,
    epoch: Epoch,
    epoch_id: ChainId,
    /// Includes what is not durable yet.
    state: SigningState,
    /// The log as it was read, until this process adds to it. `state` forgets the heights in the block log, which
    /// would hide that the vote log is older.
    boot_state: Option<SigningState>,
    /// The last height of the previous epoch, while `state` may hold its signatures for later heights.
    ended_epoch_height: Option<Height>,
    is_stopped: bool,
    /// Whether this process has logged the current rollback. A start on a lost log only assumes one.
    is_rollback_logged: bool,
    awaiting_block_log: VecDeque<WaitingWrite>,
    awaiting_vote_log: VecDeque<(u64, SignedMessage)>,
    /// The block log write that must be durable before `state` is. The state is cumulative, so it never falls.
    block_log_sequence: u64,
    synced_block_log_sequence: u64,
    vote_log_sequence: u64,
    synced_vote_log_sequence: u64,
    /// The content of the write with `vote_log_sequence`.
    last_written_state: Option<SigningState>,
    /// The newest durable prevote and precommit of each undecided height.
    released_votes: Vec<SignedVote>,
}

fn is_new_vote(state: &SigningState, vote: &Vote) -> bool {
    let is_after = |signed: &SignedVote| vote.get_position() > signed.vote.get_position();
    vote.height > state.vote_bound.max(state.committed_height) && state.iter_votes(vote.height).all(is_after)
}

fn is_new_proposal(
    state: &SigningState,
    epoch: Epoch,
    height: Height,
    round: Round,
    parent_id: BlockId,
) -> bool {
    let mut proposals =
        state.proposals.iter().map(|signed| signed.proposal).filter(|old| old.height == height);
    height > state.proposal_bound.max(state.committed_height)
        && !state.proposal_round_bound.is_some_and(|bound| bound.covers_position(epoch, height, round))
        && proposals.clone().filter(|old| old.round == round).count() < MAX_PROPOSALS_PER_ROUND
        && !proposals.any(|old| old.round > round || old.round == round && old.parent_id == parent_id)
}

impl Signer {
    pub(crate) fn new(
        key: SigningKey,
        own_index: ValidatorIndex,
        history: &ValidatorHistory,
        mut state: SigningState,
    ) -> Self {
        // The log of another key states nothing about this one, so this key's log is lost.
        if state.public_key.is_some_and(|owner| owner != key.get_public_key()) {
            state = SigningState { is_rolled_back: true, ..SigningState::default() };
        }
        state.public_key = Some(key.get_public_key());
        let Committee { epoch, epoch_id, .. } = **history.get_latest();
        let mut signer = Self {
            key,
            own_index,
            epoch,
            epoch_id,
            released_votes: state.votes.clone(),
            boot_state: Some(state.clone()),
            ended_epoch_height: None,
            state,
            is_stopped: false,
            is_rollback_logged: false,
            awaiting_block_log: VecDeque::new(),
            awaiting_vote_log: VecDeque::new(),
            block_log_sequence: 0,
            synced_block_log_sequence: 0,
            vote_log_sequence: 0,
            synced_vote_log_sequence: 0,
            last_written_state: None,
        };
        // A further copy must not pass for the first one, which may have been a backup.
        if signer.state.is_rolled_back && signer.state.bounds_before_copy.is_some() {
            let boot_state = signer.boot_state.take();
            signer.log_rollback();
            signer.boot_state = boot_state;
        }
        signer.enter_epoch(own_index, history);
        signer
    }

    /// A quorum bounds only the heights of its own epoch. If its bounds reach past the end of that epoch,
    /// this key may have signed at any later height, and the latest set must be asked.
    pub(crate) fn enter_epoch(&mut self, own_index: ValidatorIndex, history: &ValidatorHistory) {
        let latest = history.get_latest();
        (self.own_index, self.epoch, self.epoch_id) = (own_index, latest.epoch, latest.epoch_id);
        self.ended_epoch_height = history.get_proofs().last().map(|proof| proof.header.height);
        self.state.remove_ended_locks(history);
        let ending_proof = history.get_proofs_from(self.state.bound_epoch).first();
        if ending_proof.is_some_and(|proof| self.state.vote_bound > proof.header.height) {
            self.log_rollback();
        }
    }

    pub(crate) fn get_state(&self) -> &SigningState {
        &self.state
    }

    pub(crate) fn get_released_votes(&self) -> &[SignedVote] {
        &self.released_votes
    }

    /// `block_log_sequence` is that of the commit record, for which all later messages wait.
    pub(crate) fn record_commit(&mut self, block: &Block, block_log_sequence: u64) {
        // A log that has passed the end of the epoch may be ahead of the block log, and hold a later epoch.
        let ends_epoch = self.ended_epoch_height.take_if(|height| *height <= block.get_height())
            > Some(self.state.committed_height);
        self.state.record_commit(block.get_height(), block.get_id());
        self.released_votes.retain(|signed| signed.vote.height > block.get_height());
        self.block_log_sequence = self.block_log_sequence.max(block_log_sequence);
        if ends_epoch {
            self.forget_ended_epoch();
        }
    }

    /// A block with a change can win against a branch on which this validator has already signed.
    fn forget_ended_epoch(&mut self) {
        let (index, key, epoch_id) = (self.own_index, &self.key, self.epoch_id);
        for ended in self.state.votes.extract_if(.., |it| it.vote.sign_as(index, key, epoch_id) != *it) {
            self.state.locks.retain(|lock| lock.get_height() != ended.vote.height);
            self.released_votes.retain(|signed| signed.vote.height != ended.vote.height);
        }
        self.state.proposals.retain(|it| it.proposal.sign_as(index, key, epoch_id) == *it);
        // Nothing of this epoch is signed before its first height.
        self.awaiting_block_log.iter_mut().for_each(|write| write.message = None);
        self.awaiting_vote_log.clear();
    }

    /// A restart executes a locked block again. If that is not deterministic, a second result could be certified in a
    /// later round.
    pub(crate) fn can_vote(&self, vote: &Vote) -> bool {
        let has_other_result = match (vote.ballot, self.state.get_lock(vote.height)) {
            (Ballot::Precommit(Some(new)), Some(Lock { decision, .. })) => {
                decision.block_id == new.block_id && *decision != new
            }
            _ => false,
        };
        !self.is_stopped && is_new_vote(&self.state, vote) && !has_other_result
    }

    pub(crate) fn can_propose(&self, height: Height, round: Round, parent_id: BlockId) -> bool {
        !self.is_stopped && is_new_proposal(&self.state, self.epoch, height, round, parent_id)
    }

    /// Whether `signed` is a vote of this key that the vote log does not account for.
    pub(crate) fn is_unrecorded_vote(&self, signed: &SignedVote) -> bool {
        let (vote, state) = (&signed.vote, self.boot_state.as_ref().unwrap_or(&self.state));
        let conflicts =
            |old: &SignedVote| old.vote.get_position() == vote.get_position() && old.vote != *vote;
        signed.signer == self.own_index
            && vote.height > self.state.vote_bound
            && (is_new_vote(state, vote) || state.votes.iter().any(conflicts))
    }

    pub(crate) fn import_vote(&mut self, signed: SignedVote) {
        if self.is_unrecorded_vote(&signed) {
            self.boot_state = None;
            replace_vote(&mut self.state.votes, signed);
        }
    }

    /// Whether `signed` is a proposal of this key that the vote log does not account for.
    pub(crate) fn is_unrecorded_proposal(&self, signed: &SignedProposal) -> bool {
        let Proposal { height, round, parent_id, .. } = signed.proposal;
        signed.signer == self.own_index
            && is_new_proposal(
                self.boot_state.as_ref().unwrap_or(&self.state),
                self.epoch,
                height,
                round,
                parent_id,
            )
    }

    /// Does nothing unless `can_vote` holds. A precommit for a block comes with its lock, and with the sequence
    /// number of the block log write that holds the body.
    pub(crate) fn sign_vote(&mut self, vote: Vote, lock: Option<(Lock, u64)>) {
        if !self.can_vote(&vote) {
            return;
        }
        if let Some((lock, body_sequence)) = lock {
            self.state.set_lock(lock);
            self.block_log_sequence = self.block_log_sequence.max(body_sequence);
        }
        let signed = vote.sign_as(self.own_index, &self.key, self.epoch_id);
        replace_vote(&mut self.state.votes, signed);
        self.queue_write(Some(SignedMessage::Vote(signed)));
    }

    /// Does nothing unless `can_propose` holds.
    pub(crate) fn sign_proposal(
        &mut self,
        proposal: Proposal,
        encoded: EncodedAnnouncement,
        block: Arc<Block>,
    ) {
        let Proposal { height, round, parent_id, .. } = proposal;
        if !self.can_propose(height, round, parent_id) {
            return;
        }
        let signed = proposal.sign_as(self.own_index, &self.key, self.epoch_id);
        self.state.proposals.retain(|old| old.proposal.height != height || old.proposal.round == round);
        self.state.proposals.push(signed);
        self.queue_write(Some(SignedMessage::Proposal(signed, Box::new(encoded), block)));
    }

    /// Gives up every height up to `bound`, at which this key may have signed.
    pub(crate) fn raise_bounds(&mut self, bound: Height) {
        self.state.vote_bound = self.state.vote_bound.max(bound);
        self.state.proposal_bound = self.state.proposal_bound.max(bound);
        (self.state.is_rolled_back, self.state.bound_epoch) = (false, self.epoch);
        self.is_rollback_logged = false;
        self.queue_write(None);
    }

    /// Makes the knowledge of a rollback durable, since the peer that revealed it may not do so again.
    pub(crate) fn record_rollback(&mut self) {
        // The log is proven to be old, so an adoption must not lift the bounds.
        self.is_rollback_logged &= self.state.bounds_before_copy.take().is_none();
        self.log_rollback();
    }

    fn log_rollback(&mut self) {
        self.state.is_rolled_back = true;
        if !std::mem::replace(&mut self.is_rollback_logged, true) {
            self.queue_write(None);
        }
    }

    /// Whether this key may have voted above `height`.
    pub(crate) fn may_have_voted_above(&self, height: Height) -> bool {
        self.state.is_rolled_back
            || self.state.vote_bound.max(self.state.committed_height) > height
            || self.state.votes.iter().any(|signed| signed.vote.height > height)
    }

    /// Signs and releases nothing more until the process restarts.
    pub(crate) fn stop_signing(&mut self) {
        self.is_stopped = true;
        self.awaiting_block_log.clear();
        self.awaiting_vote_log.clear();
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    fn queue_write(&mut self, message: Option<SignedMessage>) {
        self.boot_state = None;
        let block_log_sequence = self.block_log_sequence;
        push_bounded(
            &mut self.awaiting_block_log,
            WaitingWrite { block_log_sequence, state: self.state.clone(), message },
        );
    }

    /// Returns the next vote log write whose block log prerequisite is durable.
    pub(crate) fn pop_write(&mut self, synced_block_log_sequence: u64) -> Option<Action> {
        self.synced_block_log_sequence = synced_block_log_sequence;
        let write = self
            .awaiting_block_log
            .pop_front_if(|write| write.block_log_sequence <= synced_block_log_sequence)?;
        self.vote_log_sequence += 1;
        if let Some(message) = write.message {
            push_bounded(&mut self.awaiting_vote_log, (self.vote_log_sequence, message));
        }
        self.last_written_state = Some(write.state.clone());
        Some(Action::WriteVoteLog { sequence: self.vote_log_sequence, state: write.state })
    }

    /// Returns a write that leaves the content of the vote log unchanged, unless a write is pending or this process has
    /// made none.
    pub(crate) fn repeat_last_write(&mut self) -> Option<Action> {
        let state = self.last_written_state.as_ref().filter(|_| !self.has_pending_write())?.clone();
        self.vote_log_sequence += 1;
        Some(Action::WriteVoteLog { sequence: self.vote_log_sequence, state })
    }

    fn has_pending_write(&self) -> bool {
        self.get_log_progress().iter().any(|log| log.is_awaited)
    }

    /// Returns the progress of the block log and of the vote log.
    pub(crate) fn get_log_progress(&self) -> [LogProgress; 2] {
        [
            LogProgress {
                synced_sequence: self.synced_block_log_sequence,
                is_awaited: !self.awaiting_block_log.is_empty(),
            },
            LogProgress {
                synced_sequence: self.synced_vote_log_sequence,
                is_awaited: self.synced_vote_log_sequence < self.vote_log_sequence,
            },
        ]
    }

    pub(crate) fn record_sync(&mut self, sequence: u64) {
        self.synced_vote_log_sequence = self.synced_vote_log_sequence.max(sequence);
    }

    pub(crate) fn pop_durable_message(&mut self) -> Option<SignedMessage> {
        let synced_sequence = self.synced_vote_log_sequence;
        let (_, message) =
            self.awaiting_vote_log.pop_front_if(|(sequence, _)| *sequence <= synced_sequence)?;
        // A height can commit during the fsync. Keeping its votes would exceed the size limit of a retransmission.
        if let SignedMessage::Vote(signed) = message
            && signed.vote.height > self.state.committed_height
        {
            replace_vote(&mut self.released_votes, signed);
        }
        Some(message)
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == MAX_WAITING_MESSAGES {
        queue.pop_front();
    }
    queue.push_back(item);
}
