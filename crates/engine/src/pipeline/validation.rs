//! Checks a complete block against the chain, and executes it into an overlay.

use std::sync::Arc;

use jonquil_propagation::BlockKey;
use jonquil_types::{Block, BlockId, ExecutionOutput, Height, Now};

use super::{BlockPipeline, Candidate, Verdict};
use crate::context::Context;
use crate::ingress::Command;
use crate::{Action, ExecutionJob, HaltReason};

impl BlockPipeline {
    /// Whether the parent of `block` is the tip, or a valid block that may have children in this epoch.
    pub(super) fn is_attached(&self, block: &Block) -> bool {
        let parent_key = BlockKey::from_parent_of(block);
        if block.get_height() == self.get_next_height() {
            return parent_key.block_id == self.chain.get_tip_id();
        }
        self.get_valid_block(parent_key)
            .is_some_and(|parent| parent.get_metadata().validator_change.is_none())
    }

    /// Continues the validations that have waited for the nonces of a snapshot.
    pub(crate) fn resume_validation(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.has_deferred_validation) {
            self.advance_height(self.get_next_height(), context);
        }
    }

    /// Starts whatever the blocks at `height` are ready for, and reports their statuses again.
    pub(crate) fn advance_height(&mut self, height: Height, context: &mut Context) {
        let keys: Vec<_> = self.candidates.keys().copied().filter(|key| key.height == height).collect();
        keys.into_iter().for_each(|key| self.advance_candidate(key, context));
    }

    pub(super) fn advance_candidate(&mut self, key: BlockKey, context: &mut Context) {
        self.changed_keys.push_back(key);
        if let Some(decided_key) = self.decisions.get(&key.height).map(|decided| decided.key) {
            self.execute_decided_block(context);
            // The descendants of a decided block need its verdict. Without it, a node that is briefly behind could
            // not propose until it had executed all of them.
            if decided_key != key
                || self.candidates.get(&key).is_none_or(|it| it.timeline.first_shard_at.is_none())
            {
                return;
            }
        }
        let Some(block) = self.get_block(key).cloned().filter(|_| !self.is_state_stale()) else { return };
        let is_attached = self.is_attached(&block);
        if is_attached && self.is_participating(context) {
            self.start_validation(&block, context)
        } else if !is_attached && key.height == self.get_next_height() {
            self.candidates.entry(key).or_default().verdict = Verdict::Orphaned
        }
    }

    /// Executes the next block if it is decided and here. It needs no verdict: honest validators have checked it.
    pub(crate) fn execute_decided_block(&mut self, context: &mut Context) {
        let Some(key) = self.decisions.get(&self.get_next_height()).map(|decided| decided.key) else {
            return;
        };
        match self.get_block(key).filter(|_| !self.is_state_stale()) {
            Some(block) if self.is_attached(block) => self.start_execution(key, context),
            Some(_) => context.halt_node(HaltReason::ConflictingChain { height: key.height }),
            None => {}
        }
    }

    fn start_validation(&mut self, block: &Arc<Block>, context: &mut Context) {
        let (key, parent_key, metadata) =
            (BlockKey::from_block(block), BlockKey::from_parent_of(block), block.get_metadata());
        let candidate = self.candidates.get(&key).filter(|it| it.verdict == Verdict::Unchecked);
        let parent = self.get_block(parent_key).map(Arc::as_ref).or(self.chain.get_tip());
        let Some(candidate) = candidate else { return };
        if !self.replay_validator.is_ready() {
            self.has_deferred_validation = true;
            return;
        }
        let Some(schedule) = self.chain.get_child_schedule(parent) else { return };
        let arrival_time = candidate.timeline.first_shard_at.unwrap_or(context.now.wall);
        let is_fresh = self.chain.is_fresh_child(block, parent, arrival_time, context.proposal_disk_delay);
        let fresh_round = is_fresh.then_some(block.get_header().round);
        // A change is rare and costs at most one batch of signatures, so it needs no other thread.
        let is_valid = self.chain.is_valid_child(block, parent, &schedule)
            && metadata.validator_change.as_ref().is_none_or(|signed| {
                signed.verify_versioned_approvals(context.get_committee(), metadata.rules_version).is_ok()
            });
        let checked = is_valid.then(|| {
            self.replay_validator.check_descendant(block, &self.list_checked_blocks(parent_key)).ok()
        });
        let Some(checked) = checked.flatten() else { return self.reject_candidate(key, context) };
        // The header of a block with older rules may name any proposer.
        if fresh_round.is_some() {
            context.record_proposal_time(block.get_header(), candidate.arrived_at);
        }
        context.push_command(Command::RecordUndecided(checked.clone()));
        let candidate = self.track_candidate(key, context.now);
        candidate.work = checked.get_work();
        (candidate.verdict, candidate.checked) =
            (Verdict::VerifyingCertificate { fresh_round }, Some(checked));
        match &metadata.certificate {
            // The usual case, which saves the prevote two hand-offs between threads.
            Some(certificate) if self.chain.has_all_signatures(certificate) => {
                let is_valid = certificate.check_signers(context.get_committee()).is_ok();
                self.finish_validation(key.block_id, is_valid, context);
            }
            Some(certificate) => context.push_action(Action::VerifyCertificate {
                block_id: key.block_id,
                certificate: certificate.clone(),
            }),
            None => self.finish_validation(key.block_id, true, context),
        }
    }

    fn find_complete_candidate(&mut self, block_id: BlockId) -> Option<(&BlockKey, &mut Candidate)> {
        self.candidates
            .iter_mut()
            .find(|(key, candidate)| key.block_id == block_id && candidate.block.is_some())
    }

    pub(crate) fn finish_validation(
        &mut self,
        block_id: BlockId,
        is_certificate_valid: bool,
        context: &mut Context,
    ) {
        let Some((&key, candidate)) = self.find_complete_candidate(block_id) else { return };
        let Verdict::VerifyingCertificate { fresh_round } = candidate.verdict else { return };
        if !is_certificate_valid {
            return self.reject_candidate(key, context);
        }
        candidate.verdict = Verdict::Valid { fresh_round };
        self.changed_keys.push_back(key);
        self.advance_height(key.height + 1, context);
    }

    /// Takes the verdict from each block that has lost its parent. The worker has dropped its overlay with the parent's.
    pub(super) fn reset_detached_candidates(&mut self, context: &mut Context) {
        for key in Vec::from_iter(self.candidates.keys().copied()) {
            if self.get_block(key).is_some_and(|block| !self.is_attached(block))
                && let Some(candidate) =
                    self.candidates.get_mut(&key).filter(|it| it.verdict != Verdict::Invalid)
                && candidate.checked.take().is_some()
            {
                context.metrics.discarded_overlays += u64::from(std::mem::take(&mut candidate.has_overlay));
                (candidate.verdict, candidate.output) = (Verdict::Unchecked, None);
            }
            // A block from sync has an overlay without a verdict.
            let parent =
                self.get_block(key).and_then(|block| self.candidates.get(&BlockKey::from_parent_of(block)));
            if key.height > self.get_next_height()
                && parent.is_none_or(|parent| !parent.has_overlay)
                && let Some(candidate) = self.candidates.get_mut(&key)
            {
                (candidate.has_overlay, candidate.output) = (false, None);
            }
        }
    }

    /// Takes the verdict and the overlay from each block, because a restore replaces the state below them.
    pub(super) fn reset_candidates(&mut self, context: &mut Context) {
        for (key, candidate) in &mut self.candidates {
            if std::mem::take(&mut candidate.has_overlay) {
                context.push_action(Action::Execute(ExecutionJob::Discard(key.block_id)));
            }
            (candidate.verdict, candidate.checked, candidate.output) = (Verdict::Unchecked, None, None);
            // The history supersedes the stored body.
            candidate.body_sequence = None;
        }
    }

    pub(super) fn reject_candidate(&mut self, key: BlockKey, context: &mut Context) {
        if let Some(candidate) = self.candidates.get_mut(&key) {
            candidate.verdict = Verdict::Invalid;
            context.metrics.invalid_blocks += 1;
            self.changed_keys.push_back(key);
        }
    }

    pub(super) fn start_execution(&mut self, key: BlockKey, context: &mut Context) {
        if let Some(candidate) = self.candidates.get_mut(&key).filter(|candidate| !candidate.has_overlay)
            && let Some(block) = candidate.block.clone()
        {
            candidate.has_overlay = true;
            self.running_execution_count += 1;
            self.budget.begin_job(context.now.monotonic);
            context.push_action(Action::Execute(ExecutionJob::Execute(block)));
        }
    }

    pub(crate) fn handle_execution(&mut self, block_id: BlockId, output: Arc<ExecutionOutput>, now: Now) {
        self.budget.end_job(now.monotonic);
        self.running_execution_count = self.running_execution_count.saturating_sub(1);
        let Some((&key, candidate)) = self.find_complete_candidate(block_id).filter(|(_, it)| it.has_overlay)
        else {
            return self.budget.record_block(0);
        };
        let (result_hash, work) = (output.result.compute_hash(), candidate.work);
        (candidate.output, candidate.timeline.executed_at) = (Some((output, result_hash)), Some(now.wall));
        self.budget.record_block(work);
        self.changed_keys.push_back(key);
    }
}
