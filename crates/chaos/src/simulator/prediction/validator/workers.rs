//! The fee, execution, log and serving threads.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use jonquil_engine::{Event, ExecutionJob, Message, SyncRequest};
use jonquil_mempool::{FeeJob, FeeReport, FundingList};
use jonquil_node::ResponseFilter;
use jonquil_node::queues::{Input, Lane, MAX_EXECUTION_HELPERS};
use jonquil_types::{Block, BlockId, BlockRecord, Funding, Height, ValidatorIndex, VerifiedTransaction};

use super::{Step, Validator};
use crate::simulator::prediction::costs::Costs;
use crate::simulator::prediction::environment::Environment;

pub(super) struct WorkerQueues {
    /// Only the newest state of the vote log needs writing.
    pub vote_log_sequence: Option<u64>,
    pub block_log: Vec<(u64, BlockRecord)>,
    pub execution: VecDeque<ExecutionJob>,
    pub fee_jobs: VecDeque<FeeJob>,
    /// The blocks whose debits the fee worker has summed.
    pub summed_ids: Vec<BlockId>,
    pub sync_requests: VecDeque<(ValidatorIndex, SyncRequest)>,
    response_filter: ResponseFilter,
    committed_height: Height,
    helper_count: usize,
    /// The cost that the execution thread has handed to its helpers.
    helper_cost: f64,
}

fn build_fsync_step(byte_count: usize, event: Event, costs: &Costs) -> Step {
    let step = Step::with_event(costs.fsync + byte_count as f64 * costs.logged_byte, event);
    Step { delay: Duration::from_micros(costs.fsync_delay as u64), ..step }
}

impl WorkerQueues {
    pub fn new(response_filter: ResponseFilter, core_count: usize) -> Self {
        let (vote_log_sequence, block_log, execution, fee_jobs, sync_requests, committed_height, helper_cost) =
            Default::default();
        let helper_count = (core_count - 1).min(MAX_EXECUTION_HELPERS);
        Self {
            vote_log_sequence,
            block_log,
            execution,
            fee_jobs,
            summed_ids: Vec::new(),
            sync_requests,
            response_filter,
            committed_height,
            helper_count,
            helper_cost,
        }
    }
}

impl Validator {
    pub(super) fn write_vote_log(&mut self, environment: &Environment) -> Option<Step> {
        Some(build_fsync_step(
            0,
            Event::VoteLogSynced(self.workers.vote_log_sequence.take()?),
            &environment.costs,
        ))
    }

    pub(super) fn write_block_log(&mut self, environment: &Environment) -> Option<Step> {
        let event = Event::BlockLogSynced(self.workers.block_log.last()?.0);
        let sizes = self.workers.block_log.drain(..).map(|(_, record)| match record {
            BlockRecord::Body(block) => block.get_header().body_bytes as usize,
            BlockRecord::Commit { output: Some(output), .. } => output.receipts.get_size(),
            _ => 0,
        });
        Some(build_fsync_step(sizes.sum(), event, &environment.costs))
    }

    /// The genesis funds every fee of the load, so this models only the cost. Reading the shared state would make
    /// the result depend on how far the other threads of the simulation have come.
    pub(super) fn check_fees(&mut self, environment: &Environment) -> Option<Step> {
        let height = self.workers.committed_height;
        let build_funding = |transactions: &[VerifiedTransaction]| {
            let build_item = |payer| Funding {
                payer,
                balance: u128::MAX,
                transfer_amount: 0,
                removal: None,
                allowance: None,
            };
            FundingList {
                height,
                items: transactions.iter().map(|item| build_item(item.get_signer())).collect(),
            }
        };
        let mut count_unsummed = |ancestors: &[Arc<Block>]| -> usize {
            let ids = ancestors.iter().map(|block| block.get_id()).collect();
            let summed_ids = std::mem::replace(&mut self.workers.summed_ids, ids);
            let blocks =
                ancestors.iter().filter(|it| it.get_height() > height && !summed_ids.contains(&it.get_id()));
            blocks.map(|block| block.get_transactions().len()).sum()
        };
        let (transaction_count, report) = match self.workers.fee_jobs.pop_front()? {
            FeeJob::Submission(transactions) => (
                transactions.len(),
                FeeReport::Submission { funding: build_funding(&transactions), transactions },
            ),
            FeeJob::Audit(transactions) => {
                (transactions.len(), FeeReport::Audit(build_funding(&transactions)))
            }
            // The model charges the whole check to the draft.
            FeeJob::Candidates(_) => (0, FeeReport::Preparation),
            FeeJob::Preparation(ancestors) => (count_unsummed(&ancestors), FeeReport::Preparation),
            FeeJob::Proposal { ancestors, draft, .. } => {
                let count = count_unsummed(&ancestors) + draft.get_transactions().len();
                (count, FeeReport::Proposal { block: draft, unpaid_ids: Vec::new() })
            }
        };
        let event = Event::FeesChecked(report);
        Some(Step::new(transaction_count as f64 * environment.costs.fee_check, |validator, _| {
            validator.inbox.push_inputs([(Lane::for_fee_event(&event), Input::Event(event, None))]);
        }))
    }

    pub(super) fn run_execution_job(&mut self, environment: &Environment) -> Option<Step> {
        let job = self.workers.execution.pop_front()?;
        self.build_execution_step(job, environment).map_err(|error| self.failure = Some(error)).ok()
    }

    fn build_execution_step(&mut self, job: ExecutionJob, environment: &Environment) -> Result<Step> {
        let mut ledger = environment.ledger.lock();
        Ok(match job {
            ExecutionJob::Execute(block) => {
                let executed = ledger.execute_block(&block, environment)?;
                let helper_count = self.workers.helper_count as f64;
                let helper_cost = executed.cost * environment.costs.parallel_execution_share * helper_count
                    / (helper_count + 1.0);
                self.workers.helper_cost += helper_cost;
                let event = Event::Executed { block_id: block.get_id(), output: executed.output.clone() };
                Step::new(executed.cost - helper_cost, |validator, _| {
                    validator.inbox.push_inputs([(Lane::Consensus, Input::Event(event, None))]);
                    validator.rpc.executed_blocks.push_back(executed);
                })
            }
            ExecutionJob::Commit(certified) => {
                let executed = ledger.execute_block(&certified.block, environment)?;
                self.workers.committed_height = certified.block.get_height();
                ledger.commit_block(certified)?;
                Step::new(executed.cost * environment.costs.apply_share, |validator, _| {
                    validator.rpc.committed_blocks.push_back(executed)
                })
            }
            ExecutionJob::Discard(_) | ExecutionJob::DeferCheckpoints(_) => Step::new(0.0, |_, _| {}),
            job => bail!("no validator serves a snapshot, but the engine started {job:?}"),
        })
    }

    pub(super) fn run_execution_helpers(&mut self, _: &Environment) -> Option<Step> {
        let cost = std::mem::take(&mut self.workers.helper_cost);
        (cost > 0.0).then(|| Step::new(cost, |_, _| {}))
    }

    pub(super) fn serve_sync_request(&mut self, environment: &Environment) -> Option<Step> {
        let (to, request) = self.workers.sync_requests.pop_front()?;
        let response = environment.ledger.lock().serve_request(request, self.workers.committed_height);
        let message = Message::SyncResponse((self.workers.response_filter)(response));
        // Reading a block decodes and hashes it, as receiving it does.
        let byte_count = borsh::object_length(&message).expect("every message has an encoding");
        Some(Step::new(byte_count as f64 * environment.costs.received_byte, move |validator, environment| {
            validator.queue_message(&[to], message, environment);
            validator.network.flush_frames();
        }))
    }
}
