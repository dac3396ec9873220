//! The threads of the two stages of execution. See `journal/one-state-pipeline.md`.

use std::sync::Arc;

use anyhow::Result;
use crossbeam_channel::{Sender, bounded};
use jonquil_engine::{Event, ExecutionJob};
use jonquil_exchange::Exchange;
use jonquil_follower::Publisher;
use jonquil_rpc::Feed;
use jonquil_workers::{CheckpointJob, ExecutionOutcome, ExecutionWorker, PreparedJob};

use crate::config::count_cores;
use crate::monitoring::Monitor;
use crate::threads::ThreadPriority::Normal;
use crate::threads::ThreadSet;
use crate::watchdog::receive_jobs;
use crate::workers::MAX_QUEUED_BLOCK_JOBS;

/// With these, the roots and the commit of a block take less time than its application.
pub const MAX_EXECUTION_HELPERS: usize = 3;
/// With fewer cores, none is idle when blocks queue, and one thread performs both stages on warm caches.
const MIN_PIPELINED_CORE_COUNT: usize = 4;
/// The jobs by which the application may lead. Each may hold the writes of a block.
const MAX_PREPARED_JOBS: usize = 8;

/// The execution worker with the consumers of its results.
pub(crate) struct ExecutionStage {
    pub(crate) worker: ExecutionWorker<Exchange>,
    pub(crate) checkpoints: Sender<CheckpointJob>,
    pub(crate) feed: Feed,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) publisher: Publisher,
}

/// All threads have the normal priority. At a lower one, the RPC threads that refuse a flood would starve them, and
/// with them the precommits.
pub(crate) fn spawn_execution(
    threads: &mut ThreadSet,
    mut stage: ExecutionStage,
    handle_event: impl Fn(Event) + Send + 'static,
) -> Result<Sender<ExecutionJob>> {
    let (queue, jobs) = bounded(MAX_QUEUED_BLOCK_JOBS);
    let (mut application, publisher) = (stage.worker.create_application_worker(), stage.publisher.clone());
    let mut prepare_job = move |job| {
        publisher.publish_job(&job);
        application.prepare_job(job)
    };
    let start_helpers =
        || jonquil_state::start_helper_threads((count_cores() - 1).min(MAX_EXECUTION_HELPERS));
    if count_cores() < MIN_PIPELINED_CORE_COUNT {
        threads.spawn_watched_thread("execution", Normal, move |heartbeat| {
            start_helpers()?;
            receive_jobs(&jobs, heartbeat)
                .try_for_each(|job| stage.finish_job(prepare_job(job)?, &handle_event))
        })?;
        return Ok(queue);
    }
    let (prepared_queue, prepared_jobs) = bounded(MAX_PREPARED_JOBS);
    threads.spawn_watched_thread("application", Normal, move |heartbeat| {
        for job in receive_jobs(&jobs, heartbeat) {
            // The queue is closed only after a failure, which its thread reports.
            if prepared_queue.send(prepare_job(job)?).is_err() {
                break;
            }
        }
        Ok(())
    })?;
    threads.spawn_watched_thread("execution", Normal, move |heartbeat| {
        start_helpers()?;
        receive_jobs(&prepared_jobs, heartbeat).try_for_each(|job| stage.finish_job(job, &handle_event))
    })?;
    Ok(queue)
}

impl ExecutionStage {
    fn finish_job(&mut self, job: PreparedJob, handle_event: impl Fn(Event)) -> Result<()> {
        let executed_block =
            if let ExecutionJob::Execute(block) = job.get_job() { Some(block.clone()) } else { None };
        for outcome in self.worker.finish_job(job)? {
            match outcome {
                ExecutionOutcome::Event(event) => handle_event(event),
                ExecutionOutcome::Committed(committed) => {
                    self.monitor.metrics.observe_commit(&committed.block);
                    self.feed.publish_block(jonquil_rpc::CommittedBlock {
                        certificate: committed.certified.certificate.clone(),
                        block: committed.block,
                        output: committed.output,
                        receipt_tree: committed.receipt_tree,
                    })
                }
                ExecutionOutcome::Restored(certified) => {
                    tracing::info!(height = %certified.header.height, "restored the state from a snapshot");
                    self.feed.publish_restore(certified.header.height);
                }
                // The queue is closed only after a failure, which its thread reports.
                ExecutionOutcome::Checkpoint(job) => _ = self.checkpoints.send(job),
            }
        }
        if let Some(block) = executed_block
            && let Some(overlay) = self.worker.get_overlays().find_overlay(block.get_id())
        {
            let (output, receipt_tree) = overlay.get_unproven_output();
            self.feed.publish_execution(jonquil_rpc::ExecutedBlock { block, output, receipt_tree });
        }
        Ok(())
    }
}
