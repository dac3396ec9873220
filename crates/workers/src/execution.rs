//! The second stage of `Action::Execute`: it computes the roots, owns the overlays, and is the only writer of the
//! committed state.

use std::num::NonZeroU64;
use std::sync::Arc;

use jonquil_engine::{Event, ExecutionJob, SnapshotManifest};
use jonquil_state::{
    Application, Overlay, OverlayTree, SnapshotChunk, SnapshotRestorer, WriteSet, WriteSetTree,
};
use jonquil_storage::AccumulatorStore;
use jonquil_types::merkle::MerkleTree;
use jonquil_types::{
    Block, CertifiedBlock, CertifiedHeader, Decision, ExecutionOutput, Height, ParameterChange,
};

use crate::checkpoint::CheckpointSchedule;
use crate::replay_work::ReplayWork;
use crate::{ApplicationWorker, CheckpointJob, CommittedState, PreparedJob, SharedState, WorkerError};

/// Checkpoints are deferred for at most this many intervals, which bounds the replay of the next start.
pub(crate) const MAX_DEFERRED_INTERVALS: u64 = 8;

/// A block that has just become the committed state.
#[derive(Clone, Debug)]
pub struct CommittedBlock {
    pub block: Arc<Block>,
    pub certified: Arc<CertifiedHeader>,
    pub output: Arc<ExecutionOutput>,
    pub receipt_tree: Arc<MerkleTree>,
}

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "a few short-lived values per block")]
pub enum ExecutionOutcome {
    /// An event for the engine.
    Event(Event),
    /// A block for RPC, in ascending order of height.
    Committed(CommittedBlock),
    /// For RPC: the committed state jumped to this height.
    Restored(Arc<CertifiedHeader>),
    /// A job for `CheckpointWorker::start_checkpoint`.
    Checkpoint(CheckpointJob),
}

struct Restore {
    manifest: Arc<SnapshotManifest>,
    restorer: SnapshotRestorer,
}

pub struct ExecutionWorker<A> {
    committed: SharedState,
    accumulator: AccumulatorStore,
    /// Shared with the application and the fee worker.
    write_sets: WriteSetTree,
    overlays: OverlayTree,
    restore: Option<Restore>,
    checkpoint_interval: NonZeroU64,
    /// Without it, `checkpoint_interval` is constant.
    schedule: Option<CheckpointSchedule>,
    /// Height of the state that was last loaded or given to the checkpoint worker.
    checkpoint_height: Height,
    defers_checkpoints: bool,
    /// Whether a change follows the state that was last loaded or due in a commit job. A follower that trusts the new
    /// epoch restores no earlier state, and the default schedule may select no further height for a long time.
    lacks_epoch_checkpoint: bool,
    /// The last state that was due in the replay, while `lacks_epoch_checkpoint`.
    replayed_checkpoint: Option<CheckpointJob>,
    replay_work: ReplayWork,
    application: ApplicationWorker<A>,
}

impl Restore {
    fn insert_chunk(&mut self, index: u32, bytes: &[u8]) -> bool {
        borsh::from_slice::<SnapshotChunk>(bytes).is_ok_and(|chunk| {
            chunk.get_index() == index
                && self.restorer.insert_chunk(&chunk).is_ok()
                && self.restorer.get_chunk_count() == Some(self.manifest.chunk_count)
        })
    }
}

impl<A: Application> ExecutionWorker<A> {
    /// `accumulator` must have been set to that of `committed`.
    pub fn new(
        committed: CommittedState,
        accumulator: AccumulatorStore,
        checkpoint_interval: NonZeroU64,
    ) -> Self {
        let checkpoint_height = committed.state.get_height();
        let (committed, write_sets) = (SharedState::new(committed), WriteSetTree::default());
        Self {
            application: ApplicationWorker::new(committed.clone(), write_sets.clone()),
            accumulator,
            checkpoint_height,
            defers_checkpoints: false,
            lacks_epoch_checkpoint: false,
            replayed_checkpoint: None,
            replay_work: ReplayWork::default(),
            committed,
            write_sets,
            overlays: OverlayTree::default(),
            restore: None,
            checkpoint_interval,
            schedule: None,
        }
    }

    pub(crate) fn set_schedule(&mut self, schedule: CheckpointSchedule) {
        self.checkpoint_interval =
            schedule.get_interval_after(self.committed.read_committed().state.get_height());
        self.schedule = Some(schedule);
    }

    pub fn get_shared_state(&self) -> &SharedState {
        &self.committed
    }

    pub fn get_overlays(&self) -> &OverlayTree {
        &self.overlays
    }

    pub fn get_write_sets(&self) -> &WriteSetTree {
        &self.write_sets
    }

    /// Returns a first stage for another thread, whose jobs go to [`Self::finish_job`].
    pub fn create_application_worker(&self) -> ApplicationWorker<A> {
        ApplicationWorker::new(self.committed.clone(), self.write_sets.clone())
    }

    /// Performs both stages of `job`.
    pub fn handle_job(&mut self, job: ExecutionJob) -> Result<Vec<ExecutionOutcome>, WorkerError> {
        let job = self.application.prepare_job(job)?;
        self.finish_job(job)
    }

    pub fn finish_job(&mut self, job: PreparedJob) -> Result<Vec<ExecutionOutcome>, WorkerError> {
        let PreparedJob { job, writes, restore_guard: _restore_guard } = job;
        let get_writes = || writes.as_deref().expect("a job with a block has its writes");
        let mut outcomes = Vec::new();
        match job {
            ExecutionJob::Execute(block) => {
                let (output, _) = self.compute_roots(&block, get_writes())?.get_unproven_output();
                outcomes.push(ExecutionOutcome::Event(Event::Executed { block_id: block.get_id(), output }));
            }
            ExecutionJob::Discard(block_id) => self.overlays.discard_block(block_id),
            ExecutionJob::Commit(certified) => {
                let committed = self.commit_block(certified, get_writes())?;
                let certified = committed.certified.clone();
                let block = committed.block.clone();
                let has_new_parameters = block.get_metadata().get_parameter_change().is_some();
                outcomes.push(ExecutionOutcome::Committed(committed));
                outcomes.extend(has_new_parameters.then(|| self.report_fee()));
                if self.is_checkpoint_due(certified.header.height) {
                    outcomes.push(ExecutionOutcome::Checkpoint(self.create_checkpoint_job(certified)));
                    (self.checkpoint_height, self.lacks_epoch_checkpoint) = (block.get_height(), false);
                }
                self.update_checkpoint_interval(&block);
            }
            ExecutionJob::DeferCheckpoints(is_deferred) => self.defers_checkpoints = is_deferred,
            ExecutionJob::BeginRestore(manifest) => {
                let CertifiedHeader { header, result, .. } = &manifest.checkpoint;
                self.restore = Some(Restore {
                    restorer: SnapshotRestorer::new(header.height, result.state_root, result.compute_hash()),
                    manifest,
                });
            }
            ExecutionJob::RestoreChunk { index, bytes } => {
                outcomes.extend(self.restore.as_mut().map(|restore| {
                    let height = restore.manifest.checkpoint.header.height;
                    ExecutionOutcome::Event(Event::ChunkRestored {
                        height,
                        index,
                        is_valid: restore.insert_chunk(index, &bytes),
                    })
                }));
            }
            ExecutionJob::AbortRestore => self.restore = None,
            ExecutionJob::FinishRestore => {
                let (old_fee, job) = (self.get_fee(), self.finish_restore()?);
                outcomes.extend((self.get_fee() != old_fee).then(|| self.report_fee()));
                outcomes.extend([
                    ExecutionOutcome::Restored(job.certified.clone()),
                    ExecutionOutcome::Checkpoint(job),
                ]);
            }
        }
        Ok(outcomes)
    }

    fn get_fee(&self) -> u64 {
        A::get_fee(&self.committed.read_committed().state)
    }

    fn report_fee(&self) -> ExecutionOutcome {
        ExecutionOutcome::Event(Event::FeeChanged(self.get_fee()))
    }

    /// `certified` is the header of the committed state.
    fn create_checkpoint_job(&self, certified: Arc<CertifiedHeader>) -> CheckpointJob {
        let snapshot = self.committed.read_committed().state.begin_snapshot();
        CheckpointJob {
            snapshot,
            certified,
            restored_history_start: None,
            is_first_of_epoch: self.lacks_epoch_checkpoint,
        }
    }

    fn has_fixed_interval(&self) -> bool {
        self.schedule.as_ref().is_none_or(|it| it.config.checkpoint_interval.is_some())
    }

    fn is_checkpoint_due(&self, height: Height) -> bool {
        let interval_count = height.0.saturating_sub(self.checkpoint_height.0) / self.checkpoint_interval;
        height.0 % self.checkpoint_interval == 0
            && (self.has_fixed_interval() || self.replay_work.is_checkpoint_due())
            && (!self.defers_checkpoints
                || self.lacks_epoch_checkpoint
                || interval_count >= MAX_DEFERRED_INTERVALS)
    }

    /// Takes the interval from the committed `block`, because the block log may not have stored its change proof yet.
    fn update_checkpoint_interval(&mut self, block: &Block) {
        let block_interval =
            block.get_metadata().get_parameter_change().and_then(ParameterChange::get_block_interval);
        if let Some((schedule, block_interval)) = self.schedule.as_ref().zip(block_interval) {
            self.checkpoint_interval = schedule.config.get_checkpoint_interval(block_interval);
        }
    }

    /// Commits a stored block at a start, and starts no checkpoint.
    pub(crate) fn replay_block(&mut self, certified: CertifiedBlock) -> Result<(), WorkerError> {
        let writes = self.application.decide_block(&certified.block)?;
        let committed = self.commit_block(certified, &writes)?;
        if self.lacks_epoch_checkpoint && self.is_checkpoint_due(committed.block.get_height()) {
            self.replayed_checkpoint = Some(self.create_checkpoint_job(committed.certified));
        }
        self.update_checkpoint_interval(&committed.block);
        Ok(())
    }

    /// Ends the replay. Returns a checkpoint of the newest epoch that a stop has interrupted.
    pub(crate) fn take_replayed_checkpoint(&mut self) -> Option<CheckpointJob> {
        let job = self.replayed_checkpoint.take()?;
        (self.checkpoint_height, self.lacks_epoch_checkpoint) = (job.certified.header.height, false);
        Some(job)
    }

    /// Fails, leaving the state unchanged, if the local result differs from the certified one.
    fn commit_block(
        &mut self,
        certified: CertifiedBlock,
        writes: &WriteSet,
    ) -> Result<CommittedBlock, WorkerError> {
        let CertifiedBlock { block, certificate } = certified;
        let overlay = self.compute_roots(&block, writes)?;
        let (output, receipt_tree) = overlay.get_unproven_output();
        let certified = Arc::new(CertifiedHeader {
            header: block.get_header().clone(),
            result: output.result,
            certificate,
        });
        self.committed.update_committed(|committed| {
            let parent = Decision {
                block_id: certified.header.parent_id,
                result_hash: committed.state.get_result_hash(),
            };
            committed.state.apply_overlay(&*overlay, &certified.certificate)?;
            committed.certified = Some(certified.clone());
            // Under the lock, so that the store has the leaves of every state that a reader sees. Neither call does I/O.
            match committed.state.read_accumulator() {
                empty if empty.peaks.is_empty() => self.accumulator.set_accumulator(empty)?,
                _ => self.accumulator.append_decision(parent),
            }
            Ok::<_, WorkerError>(())
        })?;
        self.overlays.release_block(&block);
        self.write_sets.release_block(&block);
        let entry_count = self.committed.read_committed().state.get_entry_count() as u64;
        self.replay_work.record_block(&block, &output.receipts, self.checkpoint_interval, entry_count);
        if block.get_metadata().validator_change.is_some() {
            (self.lacks_epoch_checkpoint, self.replayed_checkpoint) = (!self.has_fixed_interval(), None);
        }
        if self.accumulator.is_memory_full() {
            self.accumulator.write_tiles()?;
        }
        Ok(CommittedBlock { block, certified, output, receipt_tree })
    }

    fn compute_roots(&mut self, block: &Block, writes: &WriteSet) -> Result<Arc<Overlay>, WorkerError> {
        Ok(self.overlays.compute_roots(block, writes, &self.committed.read_committed().state)?)
    }

    fn finish_restore(&mut self) -> Result<CheckpointJob, WorkerError> {
        let Restore { manifest, restorer } = self.restore.take().ok_or(WorkerError::NoRestore)?;
        let state = restorer.finish_restore()?;
        let (snapshot, certified) = (state.begin_snapshot(), Arc::new(manifest.checkpoint.clone()));
        self.overlays = OverlayTree::default();
        self.accumulator.set_accumulator(state.read_accumulator())?;
        (self.checkpoint_height, self.replay_work) = (state.get_height(), ReplayWork::default());
        self.lacks_epoch_checkpoint = false;
        if let Some(schedule) = &self.schedule {
            self.checkpoint_interval = schedule.get_interval_after(state.get_height());
        }
        let restored = CommittedState { state, certified: Some(certified.clone()) };
        // The old state is freed after the lock is released.
        let _old_state = self.committed.update_committed(|committed| std::mem::replace(committed, restored));
        self.write_sets.clear_blocks();
        Ok(CheckpointJob {
            snapshot,
            certified,
            restored_history_start: Some(manifest.history_header.height),
            is_first_of_epoch: false,
        })
    }
}
