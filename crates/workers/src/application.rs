//! The first stage of `Action::Execute`: it runs the application, and passes each job on to the execution worker.
//!
//! It may run any number of jobs ahead of that worker, on another thread, without changing an outcome.

use std::marker::PhantomData;
use std::sync::{Arc, mpsc};

use jonquil_engine::ExecutionJob;
use jonquil_state::{Application, WriteSet, WriteSetTree};
use jonquil_types::{Block, RulesVersion};

use crate::{SharedState, WorkerError};

pub struct ApplicationWorker<A> {
    committed: SharedState,
    write_sets: WriteSetTree,
    /// Disconnects once the last `ExecutionJob::FinishRestore` has been performed.
    restore_end: Option<mpsc::Receiver<()>>,
    application: PhantomData<fn() -> A>,
}

/// A job for `ExecutionWorker::finish_job`, which must get the jobs in the order of their preparation.
pub struct PreparedJob {
    pub(crate) job: ExecutionJob,
    /// Those of the job's block, if it has one.
    pub(crate) writes: Option<Arc<WriteSet>>,
    pub(crate) restore_guard: Option<mpsc::Sender<()>>,
}

impl PreparedJob {
    pub fn get_job(&self) -> &ExecutionJob {
        &self.job
    }
}

impl<A: Application> ApplicationWorker<A> {
    pub(crate) fn new(committed: SharedState, write_sets: WriteSetTree) -> Self {
        Self { committed, write_sets, restore_end: None, application: PhantomData }
    }

    /// After an `ExecutionJob::FinishRestore`, it first waits until that job is finished or dropped.
    pub fn prepare_job(&mut self, job: ExecutionJob) -> Result<PreparedJob, WorkerError> {
        self.restore_end.take().inspect(|restore_end| _ = restore_end.recv());
        let (mut writes, mut restore_guard) = (None, None);
        match &job {
            ExecutionJob::Execute(block) => writes = Some(self.execute_block(block)?),
            ExecutionJob::Commit(certified) => writes = Some(self.decide_block(&certified.block)?),
            ExecutionJob::Discard(block_id) => self.write_sets.discard_block(*block_id),
            ExecutionJob::FinishRestore => (restore_guard, self.restore_end) = Some(mpsc::channel()).unzip(),
            _ => {}
        }
        Ok(PreparedJob { job, writes, restore_guard })
    }

    /// Returns the writes of `block`, whose commit must follow.
    pub(crate) fn decide_block(&self, block: &Block) -> Result<Arc<WriteSet>, WorkerError> {
        check_rules_version(block)?;
        Ok(self.write_sets.decide_block::<A>(block, &mut self.committed.lock_for_application())?)
    }

    fn execute_block(&self, block: &Block) -> Result<Arc<WriteSet>, WorkerError> {
        check_rules_version(block)?;
        Ok(self.write_sets.execute_block::<A>(block, &mut self.committed.lock_for_application())?)
    }
}

fn check_rules_version(block: &Block) -> Result<(), WorkerError> {
    let (height, version) = (block.get_height(), block.get_rules_version());
    if version > RulesVersion::LATEST {
        Err(WorkerError::UnsupportedRules { height, version })
    } else {
        Ok(())
    }
}
