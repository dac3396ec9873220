//! Turns a decided and executed block into the chain's tip.

use std::sync::Arc;
use std::time::Duration;

use jonquil_mempool::CheckedBlock;
use jonquil_propagation::BlockKey;
use jonquil_types::{
    Block, BlockRecord, Certificate, CertifiedBlock, ExecutionOutput, Height, MonotonicTime, NonceKey, Now,
    Timestamp, ValidatorIndex,
};

use super::{BlockPipeline, DecidedBlock};
use crate::context::Context;
use crate::ingress::Command;
use crate::{Action, ExecutionJob, HaltReason};

/// Commits pause while the pool has not applied this many, which bounds the queue of its thread.
const MAX_UNAPPLIED_BLOCKS: usize = 16;

/// A block whose overlay has become the committed state. The caller passes it to `append_block`.
pub(crate) struct Commit {
    pub(crate) certified: CertifiedBlock,
    pub(crate) output: Arc<ExecutionOutput>,
    pub(crate) arrived_at: MonotonicTime,
    /// When the block was complete, if it came with a proposal.
    pub(crate) reconstructed_at: Option<Now>,
    /// From then until its result.
    pub(crate) processing_time: Option<Duration>,
    pub(crate) false_announcer: Option<ValidatorIndex>,
    pub(crate) checked: Option<CheckedBlock>,
}

impl BlockPipeline {
    pub(super) fn record_decision(&mut self, key: BlockKey, certificate: &Certificate, now: Now) {
        self.track_candidate(key, now);
        let build_entry =
            || DecidedBlock { key, certificate: certificate.clone(), decided_at: now.monotonic };
        self.decisions.entry(key.height).or_insert_with(build_entry);
    }

    /// Takes a block from sync. It is executed without validation.
    pub(crate) fn insert_decided_block(&mut self, certified: &CertifiedBlock, context: &mut Context) {
        // Retired keys may have certified another block, which sync does not accept.
        let height = certified.block.get_height();
        if !self.has_decided_block(height) {
            self.decisions.remove(&height);
        }
        self.record_decision(BlockKey::from_block(&certified.block), &certified.certificate, context.now);
        self.insert_unvalidated_block(certified.block.clone(), context);
        self.execute_decided_descendants(context);
    }

    /// Returns when the first of the heights above the tip was decided.
    pub(crate) fn get_first_decision_time(&self) -> Option<MonotonicTime> {
        self.decisions.values().map(|decided| decided.decided_at).min()
    }

    /// Returns the height up to which every height is committed or has a commit certificate.
    pub(crate) fn get_decided_height(&self) -> Height {
        let heights = (self.get_next_height().0..).map(Height);
        heights
            .take_while(|height| self.decisions.contains_key(height))
            .last()
            .unwrap_or(self.get_executed_height())
    }

    pub(crate) fn has_decided_block(&self, height: Height) -> bool {
        self.decisions.get(&height).is_some_and(|decided| self.get_block(decided.key).is_some())
    }

    /// Applies the overlay of the next block, once that is decided and executed.
    pub(crate) fn commit_next_block(&mut self, context: &mut Context) -> Option<Commit> {
        let height = self.get_next_height();
        let DecidedBlock { key, certificate, .. } = self.decisions.get(&height)?;
        let (output, local) = self.candidates.get(key)?.output.clone()?;
        if self.block_log.is_congested()
            || self.replay_validator.count_unapplied() >= MAX_UNAPPLIED_BLOCKS
            || context.config.is_above_halt_height(height)
        {
            return None;
        }
        let certified = certificate.get_decision()?.result_hash;
        if local != certified {
            let reason = HaltReason::ResultMismatch { height, local, certified };
            if context.is_retired_height(height) {
                self.decisions.remove(&height);
                self.retired_mismatch = Some(reason);
            } else {
                context.halt_node(reason);
            }
            return None;
        }
        let candidate = self.candidates.remove(key)?;
        let certified = CertifiedBlock { block: candidate.block?, certificate: certificate.clone() };
        let reconstructed_at = candidate.timeline.first_shard_at.and(candidate.completed_at);
        // The wait for an ancestor's repair says nothing about this validator's speed, and peers can prolong it.
        let processing_time = candidate.timeline.executed_at.zip(reconstructed_at).map(|(end, start)| {
            self.chain_completed_at = self.chain_completed_at.max(start.monotonic);
            end - (start.wall + (self.chain_completed_at - start.monotonic))
        });
        context.push_action(Action::Execute(ExecutionJob::Commit(certified.clone())));
        context.push_action(Action::RecordTimeline(candidate.timeline.with_commit(
            &certified,
            self.chain.get_first_round(self.chain.get_tip()),
            context.now.wall,
        )));
        Some(Commit {
            certified,
            output,
            arrived_at: candidate.arrived_at,
            reconstructed_at,
            processing_time,
            false_announcer: candidate.false_announcer,
            checked: candidate.checked,
        })
    }

    /// Passes the nonces of a committed block to the replay validator and the pool. A follower has neither.
    pub(crate) fn commit_nonces(
        &mut self,
        block: &Block,
        checked: Option<CheckedBlock>,
        context: &mut Context,
    ) {
        context.push_command(Command::Commit(self.replay_validator.commit_block(block, checked)));
    }

    /// [`Self::commit_nonces`] for the history of a snapshot, which ends with `tip`.
    pub(crate) fn restore_nonces(
        &mut self,
        nonces: Vec<(NonceKey, Timestamp)>,
        tip: Arc<Block>,
        context: &mut Context,
    ) {
        self.replay_validator.skip_to_snapshot(tip.get_height());
        context.push_command(Command::Restore { nonces, tip });
    }

    /// Returns the mismatch for which `commit_next_block` has dropped a certificate of retired keys.
    pub(crate) fn take_retired_mismatch(&mut self) -> Option<HaltReason> {
        self.retired_mismatch.take()
    }

    pub(crate) fn append_block(
        &mut self,
        certified: CertifiedBlock,
        output: Arc<ExecutionOutput>,
        context: &mut Context,
    ) {
        (self.last_commit_at, self.tip_loaded_at) = (Some(context.now.monotonic), None);
        let record = BlockRecord::Commit { certified: certified.clone(), output: Some(output) };
        self.block_log.write_record(record, context);
        self.extend_chain(certified);
    }

    fn extend_chain(&mut self, certified: CertifiedBlock) {
        self.propagator.commit_block(certified.block.clone());
        self.decisions.retain(|height, _| *height > certified.block.get_height());
        self.chain.append_block(certified);
        self.propagator.avoid_relays(self.chain.get_next_schedule().get_skipped());
        self.propagator.set_proposers(self.chain.iter_first_proposers());
    }

    /// Stops the chain at its tip until `finish_restore` or `abort_restore`.
    pub(crate) fn begin_restore(&mut self, context: &mut Context) {
        self.is_state_stale = true;
        self.decisions.clear();
        self.reset_candidates(context);
    }

    pub(crate) fn store_history_block(&mut self, certified: CertifiedBlock, context: &mut Context) {
        self.block_log.write_record(BlockRecord::Commit { certified, output: None }, context);
    }

    /// Replaces the application state with the restored snapshot, whose block is the last of `recent_blocks`.
    pub(crate) fn finish_restore(
        &mut self,
        recent_blocks: impl IntoIterator<Item = CertifiedBlock>,
        context: &mut Context,
    ) {
        context.push_action(Action::Execute(ExecutionJob::FinishRestore));
        recent_blocks.into_iter().for_each(|certified| self.extend_chain(certified));
        self.tip_loaded_at = self.chain.get_tip().map(|_| context.now);
        self.is_state_stale = false;
    }

    pub(crate) fn abort_restore(&mut self) {
        self.is_state_stale = false;
    }
}
