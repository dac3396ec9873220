//! Chooses the signature checks and the executions of undecided blocks that start next.
//!
//! The workers run their jobs in order and cannot cancel one, so they get only enough to stay busy. The remainder
//! waits here, where a lower height overtakes it, and where it is dropped with its block.

use jonquil_propagation::BlockKey;
use jonquil_types::BlockId;

use super::{BlockPipeline, Candidate, Verdict};
use crate::context::Context;
use crate::{Action, TransactionSource};

/// Signatures per job. No job starts while twice as many per thread await their verdict.
const MAX_JOB_SIGNATURES: usize = 1024;
/// No undecided block is executed while this many executions await their result.
const MAX_RUNNING_EXECUTIONS: usize = 2;

impl Candidate {
    fn has_prevote_quorum(&self) -> bool {
        self.timeline.prevote_quorum_at.is_some()
    }
}

impl BlockPipeline {
    /// Runs after each event. A node that is behind handles a proposal and the votes that decide it in the same one.
    pub(crate) fn start_due_jobs(&mut self, context: &mut Context) {
        self.start_verification_jobs(context);
        while self.running_execution_count < MAX_RUNNING_EXECUTIONS
            && let Some(key) = self.candidates.keys().copied().find(|key| self.is_execution_due(*key))
        {
            self.start_execution(key, context);
        }
    }

    fn start_verification_jobs(&mut self, context: &mut Context) {
        let needs_verdicts = |block_id: BlockId| {
            let mut candidates = self.candidates.iter().filter(|(key, _)| key.block_id == block_id);
            candidates.any(|(_, it)| it.block.is_none() && it.verdict != Verdict::Invalid)
                && self.decisions.values().all(|decided| decided.key.block_id != block_id)
        };
        self.verification_queues.retain(|block_id, queue| !queue.is_empty() && needs_verdicts(*block_id));
        while self.running_signature_count
            < 2 * MAX_JOB_SIGNATURES * crate::compute_capacity_factor(context.config.core_count)
            && let Some(key @ BlockKey { block_id, .. }) = self.select_unverified_block()
            && let Some(queue) = self.verification_queues.get_mut(&block_id)
        {
            let transactions = Vec::from_iter(queue.drain(..queue.len().min(MAX_JOB_SIGNATURES)));
            self.running_signature_count += transactions.len();
            self.track_candidate(key, context.now).charged_signature_count += transactions.len();
            self.budget.begin_job(context.now.monotonic);
            let source = TransactionSource::Repair { block_id };
            context.push_action(Action::VerifyTransactions { source, transactions });
        }
    }

    /// The lowest height goes first, and its blocks get equal shares.
    fn select_unverified_block(&self) -> Option<BlockKey> {
        let is_due = |(key, _): &(&BlockKey, &Candidate)| {
            self.verification_queues.get(&key.block_id).is_some_and(|queue| !queue.is_empty())
                && self.may_extend_tip(**key)
        };
        let due = self.candidates.iter().filter(is_due);
        due.min_by_key(|(key, candidate)| (key.height, candidate.charged_signature_count)).map(|it| *it.0)
    }

    /// Whether proposals or quorums connect the block of `key` to the tip.
    fn may_extend_tip(&self, key: BlockKey) -> bool {
        let mut connected_keys: Vec<BlockKey> = Vec::new();
        for (&other, candidate) in self.candidates.range(..=key) {
            let has_connected_parent = candidate.proposals.iter().any(|&(_, block_id)| {
                connected_keys.contains(&BlockKey { height: other.height - 1, block_id })
            });
            // Consensus admits a proposal for the next height only if it names the tip.
            let is_connected = has_connected_parent
                || other.height == self.get_next_height()
                || candidate.has_prevote_quorum()
                || self.decisions.get(&other.height).is_some_and(|decided| decided.key == other);
            if is_connected && candidate.verdict != Verdict::Invalid {
                connected_keys.push(other);
            }
        }
        connected_keys.last() == Some(&key)
    }

    /// Without a prevote quorum, each proposer gets one execution per parent.
    fn is_execution_due(&self, key: BlockKey) -> bool {
        let candidate = &self.candidates[&key];
        let Some(block) = self.get_valid_block(key).filter(|_| !candidate.has_overlay) else { return false };
        let parent_key = BlockKey::from_parent_of(block);
        let has_executed_sibling = |proposer| {
            self.candidates.values().any(|other| {
                other.has_overlay
                    && other.block.as_deref().is_some_and(|it| BlockKey::from_parent_of(it) == parent_key)
                    && other.proposals.iter().any(|(signer, _)| *signer == proposer)
            })
        };
        let is_supported = match self.decisions.get(&key.height) {
            Some(decided) => decided.key == key,
            None => {
                candidate.has_prevote_quorum()
                    || candidate.proposals.is_empty()
                    || candidate.proposals.iter().any(|(signer, _)| !has_executed_sibling(*signer))
            }
        };
        is_supported
            && self.is_attached(block)
            && (key.height == self.get_next_height() || self.candidates[&parent_key].has_overlay)
    }
}
