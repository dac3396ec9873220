//! Obtains the blocks of proposals and certificates through the propagator, and drops those that lost.

use std::sync::Arc;

use jonquil_propagation::{
    BlockKey, Context as PropagationContext, EncodedAnnouncement, PropagationAction, PropagationMessage,
    Propagator,
};
use jonquil_types::{
    Block, BlockId, Certificate, MonotonicTime, Proposal, Round, SignedProposal, SignedVote, TransactionId,
    ValidatorIndex, VerifiedTransaction,
};

use super::BlockPipeline;
use crate::context::Context;
use crate::{Action, ExecutionJob, Message};

impl BlockPipeline {
    fn call_propagator(
        &mut self,
        context: &mut Context,
        call: impl FnOnce(&mut Propagator, &mut PropagationContext<'_>),
    ) {
        if !self.is_participating(context) {
            return;
        }
        let mut actions = Vec::new();
        let (now, reachable) = (context.now, context.peers.get_reachable());
        call(
            &mut self.propagator,
            &mut PropagationContext { now, store: &self.store, reachable, actions: &mut actions },
        );
        for action in actions {
            self.perform_propagation_action(action, context);
        }
    }

    fn perform_propagation_action(&mut self, action: PropagationAction, context: &mut Context) {
        let now = context.now;
        match action {
            // Block sync fetches the same bytes. The propagator repeats a request that has no reply.
            PropagationAction::Send {
                message:
                    PropagationMessage::AnnouncementRequest { .. } | PropagationMessage::RepairRequest { .. },
                ..
            } if context.lacks_gossip() => {}
            PropagationAction::Send { to, message } => {
                context.send_message(to, Message::Propagation(message))
            }
            PropagationAction::VerifyTransactions { block_id, transactions } => {
                self.verification_queues.entry(block_id).or_default().extend(transactions)
            }
            PropagationAction::AnnouncementDecoded { block_id } => {
                for candidate in self.iter_candidates_mut(block_id) {
                    candidate.timeline.decoded_at.get_or_insert(now.wall);
                }
            }
            PropagationAction::FalseShortIds { block_id, signer } => self
                .iter_candidates_mut(block_id)
                .for_each(|candidate| candidate.false_announcer = Some(signer)),
            PropagationAction::BlockReady(block) => self.attach_block(block, context),
            PropagationAction::BlockInvalid { height, block_id } => {
                self.reject_candidate(BlockKey { height, block_id }, context)
            }
        }
    }

    fn track_proposal(&mut self, signed: &SignedProposal, context: &Context) {
        let candidate = self.track_candidate(BlockKey::from_proposal(signed), context.now);
        candidate.timeline.first_shard_at.get_or_insert(context.now.wall);
        candidate.proposals.insert((signed.signer, signed.proposal.parent_id));
    }

    /// Starts to reconstruct the block of a proposal whose signer is the elected proposer.
    pub(crate) fn admit_proposal(&mut self, signed: &SignedProposal, context: &mut Context) {
        self.track_proposal(signed, context);
        self.call_propagator(context, |it, context| it.admit_proposal(signed, context));
    }

    pub(crate) fn encode_announcement(&mut self, block: Arc<Block>) -> EncodedAnnouncement {
        self.propagator.encode_announcement(block, &self.store)
    }

    pub(crate) fn send_proposal(
        &mut self,
        (signed, encoded, block): (SignedProposal, EncodedAnnouncement, Arc<Block>),
        round_offset: Round,
        context: &mut Context,
    ) {
        self.track_proposal(&signed, context);
        self.call_propagator(context, |it, context| it.send_proposal(signed, encoded, round_offset, context));
        self.announced_blocks.push(block);
    }

    pub(crate) fn handle_propagation_message(
        &mut self,
        from: ValidatorIndex,
        message: PropagationMessage,
        context: &mut Context,
    ) {
        self.call_propagator(context, |it, context| it.handle_message(from, message, context));
    }

    pub(crate) fn handle_verified_transactions(
        &mut self,
        block_id: BlockId,
        results: Vec<Result<VerifiedTransaction, TransactionId>>,
        context: &mut Context,
    ) {
        self.budget.end_job(context.now.monotonic);
        self.running_signature_count = self.running_signature_count.saturating_sub(results.len());
        self.call_propagator(context, |it, context| {
            it.handle_verified_transactions(block_id, results, context)
        });
    }

    pub(crate) fn get_next_deadline(&self) -> Option<MonotonicTime> {
        if self.announced_blocks.is_empty() {
            self.propagator.get_next_deadline()
        } else {
            Some(MonotonicTime(0))
        }
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        for block in std::mem::take(&mut self.announced_blocks) {
            self.attach_block(block, context);
        }
        if self.get_next_deadline().is_some_and(|deadline| deadline <= context.now.monotonic) {
            self.call_propagator(context, |it, context| it.handle_timeout(context));
        }
    }

    /// A vote for a block shows that its signer holds the block.
    pub(crate) fn add_holder(&mut self, signed: SignedVote, context: &mut Context) {
        if let Some(BlockKey { height, block_id }) = BlockKey::from_vote(&signed.vote) {
            self.call_propagator(context, |it, context| {
                it.add_holder(height, signed.vote.round, block_id, signed.signer, context)
            });
        }
    }

    /// Fetches the block of `certificate` whatever happened to its proposal.
    pub(crate) fn require_block(&mut self, certificate: &Certificate, context: &mut Context) {
        let Some(key) = BlockKey::from_vote(&certificate.vote) else { return };
        if certificate.get_decision().is_some() {
            self.record_decision(key, certificate, context.now);
        } else {
            self.track_candidate(key, context.now).timeline.prevote_quorum_at = Some(context.now.wall);
        }
        if self.get_block(key).is_some() {
            return self.advance_candidate(key, context);
        }
        self.call_propagator(context, |it, context| {
            it.require_block(key.height, key.block_id, certificate.iter_signers().collect(), context);
            if certificate.get_decision().is_some() {
                it.record_decision(key, context);
            }
        });
    }

    /// Takes a block that did not come through the propagator.
    pub(crate) fn insert_block(&mut self, block: Arc<Block>, context: &mut Context) {
        self.track_candidate(BlockKey::from_block(&block), context.now);
        self.propagator.insert_block(block.clone());
        self.attach_block(block, context);
    }

    /// Takes a block whose transaction signatures are verified or that is decided.
    fn attach_block(&mut self, block: Arc<Block>, context: &mut Context) {
        let key = BlockKey::from_block(&block);
        let Some(candidate) = self.candidates.get_mut(&key) else { return };
        candidate.set_block(block, context.now);
        self.advance_candidate(key, context);
    }

    /// Returns when the block of an admitted proposal last came closer to a verdict.
    pub(crate) fn get_last_progress(&self, key: BlockKey, now: MonotonicTime) -> MonotonicTime {
        let own_progress =
            self.candidates.get(&key).map(|it| if it.block.is_some() { now } else { it.arrived_at });
        own_progress.max(self.propagator.get_last_progress(key.block_id)).unwrap_or_default()
    }

    /// Drops the shards of the other proposals, and the reconstruction and the overlay of the other
    /// undecided blocks.
    pub(crate) fn retain_blocks(
        &mut self,
        keep_proposal: impl Fn(&Proposal) -> bool,
        keep_block: impl Fn(BlockKey) -> bool,
        context: &mut Context,
    ) -> Vec<BlockKey> {
        let is_decided = |key: BlockKey| self.decisions.get(&key.height).is_some_and(|it| it.key == key);
        let keep_block = |key| keep_block(key) || is_decided(key);
        self.propagator.retain_proposals(keep_proposal, keep_block);
        let mut discarded_keys = Vec::new();
        for (key, candidate) in self.candidates.extract_if(.., |key, _| !keep_block(*key)) {
            discarded_keys.push(key);
            if candidate.has_overlay {
                context.metrics.discarded_overlays += 1;
                context.push_action(Action::Execute(ExecutionJob::Discard(key.block_id)));
            }
        }
        self.reset_detached_candidates(context);
        discarded_keys
    }
}
