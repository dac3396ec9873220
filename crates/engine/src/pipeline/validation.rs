//! Checks a complete block against the chain, and executes it into an overlay.

use std::sync::Arc;

use jonquil_mempool::Mempool;
use jonquil_propagation::BlockKey;
use jonquil_types::{Block, BlockId, ExecutionOutput, Now};

use super::{BlockPipeline, Verdict};
use crate::context::Context;
use crate::{Action, ExecutionJob, HaltReason};

impl BlockPipeline {
    /// Starts whatever a held block of the next height is ready for, and reports its status again. An early
    /// block waits for its parent.
    pub(crate) fn advance_candidate(&mut self, key: BlockKey, mempool: &mut Mempool, context: &mut Context) {
        if key.height != self.get_next_height() {
            return;
        }
        self.changed_keys.push_back(key);
        let Some(block) = self.get_block(key).cloned() else { return };
        match self.decisions.get(&key.height) {
            None if self.is_participating(context) => self.start_validation(&block, mempool, context),
            Some(decided) if decided.key == key => {
                if block.get_header().parent_id != self.chain.get_tip_id() {
                    return context.halt_node(HaltReason::ConflictingChain { height: key.height });
                }
                // A decided block needs no verdict: honest validators have checked it.
                self.start_execution(key, context);
            }
            _ => {}
        }
    }

    fn start_validation(&mut self, block: &Block, mempool: &mut Mempool, context: &mut Context) {
        let (key, block_id) = (BlockKey::from_block(block), block.get_id());
        let Some(candidate) = self.candidates.get_mut(&key).filter(|it| it.verdict == Verdict::Unchecked)
        else {
            return;
        };
        candidate.verdict = Verdict::VerifyingCertificate;
        candidate.work =
            block.get_transactions().iter().map(|transaction| mempool.compute_work(transaction)).sum();
        // A change is rare and costs at most one batch of signatures, so it needs no other thread.
        let change = block.get_metadata().validator_change.as_ref();
        if !self.chain.is_valid_child(block)
            || mempool.check_block(block).is_err()
            || change.is_some_and(|signed| signed.verify_approvals(context.get_committee()).is_err())
        {
            return self.reject_candidate(key, context);
        }
        match block.get_metadata().certificate.clone() {
            // The usual case, which saves the prevote two hand-offs between threads.
            Some(certificate) if self.chain.has_all_signatures(&certificate) => {
                let is_valid = certificate.check_signers(context.get_committee()).is_ok();
                self.finish_validation(block_id, is_valid, context);
            }
            Some(certificate) => context.push_action(Action::VerifyCertificate { block_id, certificate }),
            None => self.finish_validation(block_id, true, context),
        }
    }

    pub(crate) fn finish_validation(
        &mut self,
        block_id: BlockId,
        is_certificate_valid: bool,
        context: &mut Context,
    ) {
        let key = BlockKey { height: self.get_next_height(), block_id };
        let Some(candidate) = self.candidates.get_mut(&key) else { return };
        let (Verdict::VerifyingCertificate, Some(block)) = (candidate.verdict, &candidate.block) else {
            return;
        };
        if !is_certificate_valid {
            return self.reject_candidate(key, context);
        }
        let arrival_time = candidate.timeline.first_shard_at.unwrap_or(context.now.wall);
        let is_fresh = self.chain.is_fresh_child(block, arrival_time);
        candidate.verdict = Verdict::Valid { fresh_round: is_fresh.then_some(block.get_header().round) };
        self.changed_keys.push_back(key);
        self.start_execution(key, context);
    }

    pub(super) fn reject_candidate(&mut self, key: BlockKey, context: &mut Context) {
        if let Some(candidate) = self.candidates.get_mut(&key) {
            candidate.verdict = Verdict::Invalid;
            context.metrics.invalid_blocks += 1;
            self.changed_keys.push_back(key);
        }
    }

    fn start_execution(&mut self, key: BlockKey, context: &mut Context) {
        if let Some(candidate) = self.candidates.get_mut(&key).filter(|candidate| !candidate.has_overlay)
            && let Some(block) = candidate.block.clone()
        {
            candidate.has_overlay = true;
            self.budget.begin_job(context.now.monotonic);
            context.push_action(Action::Execute(ExecutionJob::Execute(block)));
        }
    }

    pub(crate) fn handle_execution(&mut self, block_id: BlockId, output: Arc<ExecutionOutput>, now: Now) {
        let key = BlockKey { height: self.get_next_height(), block_id };
        self.budget.end_job(now.monotonic);
        self.budget.record_block(self.candidates.get(&key).map_or(0, |candidate| candidate.work));
        if let Some(candidate) = self.candidates.get_mut(&key).filter(|candidate| candidate.has_overlay) {
            candidate.timeline.executed_at = Some(now.wall);
            candidate.output = Some(output);
            self.changed_keys.push_back(key);
        }
    }
}
