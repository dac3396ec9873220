//! Blocks that arrive whole, from sync or from a follower's upstream. They are executed without validation.

use std::sync::Arc;

use jonquil_propagation::BlockKey;
use jonquil_types::{Block, Certificate, Height, RulesVersion};

use super::BlockPipeline;
use crate::context::Context;

impl BlockPipeline {
    pub(crate) fn insert_unvalidated_block(&mut self, block: Arc<Block>, context: &mut Context) {
        self.propagator.insert_block(block.clone());
        self.track_candidate(BlockKey::from_block(&block), context.now).set_block(block, context.now);
        self.execute_decided_block(context);
    }

    /// Returns the keys of the decided blocks from the next height on, as far as their children may be executed before
    /// they commit. Only a validator does that, within one window of its present epoch.
    fn list_decided_parents(&self, context: &Context) -> Vec<BlockKey> {
        let next_height = self.get_next_height();
        let is_enabled = self.is_participating(context) && !context.is_retired_height(next_height);
        let heights =
            (0..context.height_window - 1).filter(|_| is_enabled).map(|offset| next_height + offset);
        let keys = heights.map_while(|height| Some(self.decisions.get(&height)?.key));
        keys.take_while(|key| {
            self.get_block(*key).is_some_and(|it| it.get_metadata().validator_change.is_none())
        })
        .collect()
    }

    /// Returns the height of the next block that the pipeline takes from sync.
    pub(crate) fn find_sync_height(&self, context: &Context) -> Height {
        self.get_next_height() + self.list_decided_parents(context).len() as u64
    }

    /// Executes decided blocks on the overlays of their parents. Sync would otherwise gain one block for each wake-up
    /// of two threads, which on busy cores is slower than the chain.
    pub(super) fn execute_decided_descendants(&mut self, context: &mut Context) {
        for parent_key in self.list_decided_parents(context) {
            let key = self.decisions.get(&(parent_key.height + 1)).map(|decided| decided.key);
            // Unknown rules stop the node, which must first commit the blocks below.
            let is_executable = |block: &Arc<Block>| {
                BlockKey::from_parent_of(block) == parent_key
                    && block.get_rules_version() <= RulesVersion::LATEST
            };
            if let Some(key) = key.filter(|key| self.get_block(*key).is_some_and(is_executable))
                && self.candidates[&parent_key].has_overlay
            {
                self.start_execution(key, context);
            }
        }
    }

    pub(crate) fn insert_commit_certificate(&mut self, certificate: &Certificate, context: &mut Context) {
        let Some(decision) = certificate.get_decision() else { return };
        let key = BlockKey { height: certificate.vote.height, block_id: decision.block_id };
        self.record_decision(key, certificate, context.now);
        self.execute_decided_block(context);
    }

    /// Starts to execute an undecided child of the tip, and returns whether it did. A later block waits for the
    /// commit of its parent, which leaves it one block interval.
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
