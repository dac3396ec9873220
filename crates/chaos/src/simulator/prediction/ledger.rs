//! The one copy of the state and the chain. The first validator that needs a block executes it for all.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use jonquil_engine::{Event, ExecutionJob, SyncRequest, SyncResponse};
use jonquil_exchange::{Exchange, Receipt};
use jonquil_types::{Block, BlockId, CertifiedBlock, ExecutionOutput, Height};
use jonquil_workers::{ExecutionOutcome, Workers};

use super::environment::Environment;
use super::packet::TransactionIndex;

pub(super) struct ExecutedBlock {
    pub height: Height,
    pub id: BlockId,
    parent_id: BlockId,
    pub output: Arc<ExecutionOutput>,
    /// Microseconds of one core.
    pub cost: f64,
    /// The transactions of the load that the block includes.
    pub transactions: Vec<TransactionIndex>,
}

pub(super) struct Ledger {
    workers: Workers<Exchange>,
    executed_blocks: HashMap<BlockId, Arc<ExecutedBlock>>,
    /// The committed blocks from height 1.
    chain: Vec<CertifiedBlock>,
}

fn count_steps(receipt: &Receipt) -> usize {
    match receipt {
        Receipt::Batch { results } => results.len() + results.iter().map(count_steps).sum::<usize>(),
        Receipt::CancelledAll { order_count, .. } => *order_count as usize,
        _ => receipt.get_fills().len(),
    }
}

impl Ledger {
    pub fn new(workers: Workers<Exchange>) -> Self {
        Self { workers, executed_blocks: HashMap::new(), chain: Vec::new() }
    }

    fn get_block(&self, height: Height) -> Option<&CertifiedBlock> {
        self.chain.get((height.0 as usize).checked_sub(1)?)
    }

    pub fn execute_block(
        &mut self,
        block: &Arc<Block>,
        environment: &Environment,
    ) -> Result<Arc<ExecutedBlock>> {
        if let Some(executed) = self.executed_blocks.get(&block.get_id()) {
            return Ok(executed.clone());
        }
        let (output, costs) = (self.compute_output(block)?, &environment.costs);
        let receipts = output.receipts.iter_receipts().flat_map(Receipt::from_bytes);
        let step_count: usize = receipts.map(|receipt| count_steps(&receipt)).sum();
        let transactions = block.get_transactions();
        let executed = Arc::new(ExecutedBlock {
            id: block.get_id(),
            parent_id: block.get_header().parent_id,
            height: block.get_height(),
            output,
            cost: transactions.len() as f64 * costs.executed_transaction
                + step_count as f64 * costs.execution_step,
            transactions: transactions.iter().filter_map(|item| environment.find_transaction(item)).collect(),
        });
        self.executed_blocks.insert(block.get_id(), executed.clone());
        Ok(executed)
    }

    /// Whether another block has committed in place of `block_id` or of one of its ancestors.
    fn is_on_lost_branch(&self, block_id: BlockId) -> bool {
        self.executed_blocks.get(&block_id).is_some_and(|executed| match self.get_block(executed.height) {
            Some(committed) => committed.block.get_id() != block_id,
            None => self.is_on_lost_branch(executed.parent_id),
        })
    }

    fn compute_output(&mut self, block: &Arc<Block>) -> Result<Arc<ExecutionOutput>> {
        // A conflicting block has committed, so the parent state is gone and the result cannot matter.
        if self.get_block(block.get_height()).is_some()
            || self.is_on_lost_branch(block.get_header().parent_id)
        {
            return Ok(Arc::new(ExecutionOutput {
                result: Default::default(),
                receipts: Default::default(),
            }));
        }
        match self.workers.execution.handle_job(ExecutionJob::Execute(block.clone()))?.pop() {
            Some(ExecutionOutcome::Event(Event::Executed { output, .. })) => Ok(output),
            outcome => bail!("expected Event::Executed, found {outcome:?}"),
        }
    }

    /// Fails if another validator has committed a different block at the same height.
    pub fn commit_block(&mut self, certified: CertifiedBlock) -> Result<()> {
        let height = certified.block.get_height();
        if let Some(committed) = self.get_block(height) {
            ensure!(committed.block.get_id() == certified.block.get_id(), "fork at height {height}");
        } else {
            self.workers.execution.handle_job(ExecutionJob::Commit(certified.clone()))?;
            self.chain.push(certified);
        }
        Ok(())
    }

    /// Answers for a validator that has committed `own_height`, and has no checkpoint.
    pub fn serve_request(&mut self, request: SyncRequest, own_height: Height) -> SyncResponse {
        let block = match request {
            SyncRequest::Block(height) if height <= own_height => self.get_block(height).cloned(),
            _ => None,
        };
        block.map_or_else(|| self.workers.serving.handle_request(request), SyncResponse::Block)
    }
}
