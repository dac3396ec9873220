//! Blocks that arrive whole, from sync or from a follower's upstream. They are executed without validation.

use std::sync::Arc;

use jonquil_propagation::BlockKey;
use jonquil_types::{Block, Certificate, RulesVersion};

use super::BlockPipeline;
use crate::context::Context;

impl BlockPipeline {
    pub(crate) fn insert_unvalidated_block(&mut self, block: Arc<Block>, context: &mut Context) {
        self.propagator.insert_block(block.clone());
        self.track_candidate(BlockKey::from_block(&block), context.now).set_block(block, context.now);
        self.execute_decided_block(context);
    }

    pub(crate) fn insert_commit_certificate(&mut self, certificate: &Certificate, context: &mut Context) {
        let Some(decision) = certificate.get_decision() else { return };
        let key = BlockKey { height: certificate.vote.height, block_id: decision.block_id };
        self.record_decision(key, certificate, context.now);
        self.execute_decided_block(context);
    }

    /// Starts to execute an undecided child of the tip, and returns whether it did. A later block waits for the
    /// commit of its parent, which leaves it one block interval and spares the node a second copy of the state.
    pub(crate) fn try_speculate(&mut self, key: BlockKey, context: &mut Context) -> bool {
        let candidate = self.candidates.get(&key).filter(|candidate| !candidate.has_overlay);
        // Unknown rules stop the node, and neither older rules nor an unchecked change bound the execution time.
        let is_executable = |block: &Block| {
            self.is_attached(block)
                && block.get_rules_version() == RulesVersion::LATEST
                && block.get_metadata().validator_change.is_none()
        };
        let is_ready = key.height == self.get_next_height()
            && !self.is_state_stale()
            && !self.decisions.contains_key(&key.height)
            && candidate.and_then(|candidate| candidate.block.as_deref()).is_some_and(is_executable);
        if is_ready {
            self.start_execution(key, context);
        }
        is_ready
    }
}
