//! The worker that writes checkpoints in paced steps and then applies the retention.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::Event;
use jonquil_state::{Snapshot, SnapshotError};
use jonquil_storage::{
    AccumulatorStore, BlockReader, ChangeProofStore, CheckpointMetadata, CheckpointStore, CheckpointWriter,
    StorageResult, skip_file_fault,
};
use jonquil_types::limits::{MAX_HEIGHT_WINDOW, MAX_VALIDITY_WINDOW};
use jonquil_types::{CertifiedHeader, Header, Height, encode_value};

use crate::open_checkpoints::OpenCheckpointRegistry;
use crate::retention::Retention;
use crate::{BlockProver, SharedState, StorageConfig, WorkerError};

/// Interval between checks for whether the block log has reached the checkpoint.
const BLOCK_LOG_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A checkpoint of more chunks has shorter pauses, because a start also replays the blocks of the time that it takes.
const MAX_PAUSED_CHUNK_COUNT: u32 = 256;

/// A pinned state to write. Commits are slower while it exists, so it must not wait in a queue for long.
#[derive(Debug)]
pub struct CheckpointJob {
    pub(crate) snapshot: Snapshot,
    pub(crate) certified: Arc<CertifiedHeader>,
    /// Set for the state of a restored snapshot.
    pub(crate) restored_history_start: Option<Height>,
    /// Whether `ExecutionWorker::lacks_epoch_checkpoint` was set for this state.
    pub(crate) is_first_of_epoch: bool,
}

/// Derives the checkpoint interval from the chain, so that all nodes write checkpoints at the same heights.
#[derive(Clone)]
pub(crate) struct CheckpointSchedule {
    pub(crate) config: StorageConfig,
    pub(crate) genesis_interval: Duration,
    pub(crate) change_proofs: ChangeProofStore,
}

impl CheckpointSchedule {
    /// Returns the interval that applies after `height`. The proofs of all changes up to `height` must be stored.
    pub(crate) fn get_interval_after(&self, height: Height) -> NonZeroU64 {
        let history = self.change_proofs.get_history();
        let block_interval = history.get_committee(height + 1).and_then(|committee| committee.block_interval);
        self.config.get_checkpoint_interval(block_interval.unwrap_or(self.genesis_interval))
    }
}

struct ActiveCheckpoint {
    job: CheckpointJob,
    writer: CheckpointWriter,
    next_index: u32,
    chunk_bytes: u64,
    /// Whether the job is that of `CheckpointWorker::replayed_job`.
    is_replayed: bool,
}

pub struct CheckpointWorker {
    config: StorageConfig,
    committed: SharedState,
    accumulator: AccumulatorStore,
    checkpoints: CheckpointStore,
    blocks: BlockReader,
    retention: Retention,
    open_checkpoints: OpenCheckpointRegistry,
    /// First height of the history of the newest checkpoint. It never decreases, because block times increase.
    history_start: Height,
    active: Option<ActiveCheckpoint>,
    /// A state from the replay of the start. The first `run_step` starts its checkpoint, and any other job replaces it.
    pub(crate) replayed_job: Option<CheckpointJob>,
    /// The newest job with `is_first_of_epoch` that arrived while another was active. It waits for that one and for its
    /// retention, so that frequent changes can starve neither.
    queued_job: Option<CheckpointJob>,
    event: Option<Event>,
}

impl CheckpointWorker {
    pub(crate) fn new(
        config: StorageConfig,
        BlockProver { committed, accumulator }: BlockProver,
        checkpoints: CheckpointStore,
        blocks: BlockReader,
        retention: Retention,
        open_checkpoints: OpenCheckpointRegistry,
        history_start: Height,
    ) -> Self {
        Self {
            config,
            committed,
            accumulator,
            checkpoints,
            blocks,
            retention,
            open_checkpoints,
            history_start,
            active: None,
            replayed_job: None,
            queued_job: None,
            event: None,
        }
    }

    /// While a checkpoint is being written, a restored `job` replaces it, the first of an epoch is queued, and any other
    /// is skipped.
    pub fn start_checkpoint(&mut self, job: CheckpointJob) -> Result<(), WorkerError> {
        self.replayed_job = None;
        self.active
            .take_if(|active| active.is_replayed)
            .map(|active| active.writer.abort_file())
            .transpose()?;
        if let Some(history_start) = job.restored_history_start {
            // A restore fetches no block below the old tip, so retired keys may have misstated the time of that one.
            let first_commit = skip_file_fault(self.blocks.read_commit(history_start))?.flatten();
            if first_commit.is_none_or(|it| it.header.time + MAX_VALIDITY_WINDOW <= job.certified.header.time)
            {
                // A padded history may begin below the blocks that retention has left.
                self.history_start = self.history_start.max(history_start);
            }
            self.active.take().map(|active| active.writer.abort_file()).transpose()?;
        }
        if self.active.is_none() {
            self.queued_job = None;
            self.activate_job(job, false)?;
        } else if job.is_first_of_epoch {
            self.queued_job = Some(job);
        }
        Ok(())
    }

    fn activate_job(&mut self, job: CheckpointJob, is_replayed: bool) -> StorageResult<()> {
        let writer = self.checkpoints.create_checkpoint(job.certified.header.height)?;
        self.active = Some(ActiveCheckpoint { job, writer, next_index: 0, chunk_bytes: 0, is_replayed });
        Ok(())
    }

    /// Writes one chunk, completes the file or continues the retention. Returns the pause before the next step, or `None`
    /// when there is no work until the next `start_checkpoint`. A start may leave work too.
    pub fn run_step(&mut self) -> Result<Option<Duration>, WorkerError> {
        self.replayed_job.take().map(|job| self.activate_job(job, true)).transpose()?;
        match self.continue_checkpoint()? {
            None if self.retention.run_step()? => Ok(Some(Duration::ZERO)),
            None => {
                let Some(job) = self.queued_job.take() else { return Ok(None) };
                self.activate_job(job, false)?;
                Ok(Some(Duration::ZERO))
            }
            pause => Ok(pause),
        }
    }

    fn continue_checkpoint(&mut self) -> Result<Option<Duration>, WorkerError> {
        let Some(mut active) = self.active.take() else { return Ok(None) };
        let pause = if active.next_index < active.job.snapshot.get_chunk_count() {
            let chunk =
                active.job.snapshot.read_chunk(&self.committed.read_committed().state, active.next_index);
            if chunk == Err(SnapshotError::ForeignState) {
                // A restore replaced the state, and its job follows.
                active.writer.abort_file()?;
                return Ok(None);
            }
            active.next_index += 1;
            let payload = encode_value(&chunk?);
            active.chunk_bytes += payload.len() as u64;
            let has_synced = active.writer.append_chunk(&payload)?;
            // Until its checkpoint is complete, a restored node would lose the restore in a crash.
            let is_paced = has_synced && active.job.restored_history_start.is_none();
            let chunk_count = active.job.snapshot.get_chunk_count().max(MAX_PAUSED_CHUNK_COUNT);
            if is_paced {
                self.config.checkpoint_pause.saturating_mul(MAX_PAUSED_CHUNK_COUNT) / chunk_count
            } else {
                Duration::ZERO
            }
        } else if !active.is_replayed && self.blocks.get_synced_height() < active.job.certified.header.height
        {
            // Completing the file deletes an older checkpoint, so this one must be usable after a crash. A start
            // has made the replayed blocks durable.
            BLOCK_LOG_POLL_INTERVAL
        } else {
            self.finish_checkpoint(active)?;
            return Ok(None);
        };
        self.active = Some(active);
        Ok(Some(pause))
    }

    /// Returns `Event::RestoreSynced` after the step that completed the checkpoint of a restored snapshot.
    pub fn take_event(&mut self) -> Option<Event> {
        self.event.take()
    }

    fn finish_checkpoint(&mut self, active: ActiveCheckpoint) -> StorageResult<()> {
        let certified = CertifiedHeader::clone(&active.job.certified);
        let Header { height, time, .. } = certified.header;
        self.history_start = self.find_history_start(&certified.header)?;
        self.retention.update_leases(time, active.chunk_bytes);
        let metadata = CheckpointMetadata { certified: Some(certified), history_start: self.history_start };
        // A start from this checkpoint replays only the later leaves.
        self.accumulator.write_tiles()?;
        self.checkpoints.finish_checkpoint(active.writer, &metadata)?;
        self.open_checkpoints.expire_leases(time, &self.checkpoints);
        self.event = active.job.restored_history_start.map(|_| Event::RestoreSynced(height));
        tracing::debug!(%height, history_start = %self.history_start, "wrote a checkpoint");
        self.apply_retention(height)
    }

    /// `height` is that of the newest checkpoint. The following calls of `run_step` complete it.
    pub(crate) fn apply_retention(&mut self, height: Height) -> StorageResult<()> {
        self.config
            .retained_blocks
            .map_or(Ok(()), |block_count| self.remove_old_blocks(height + 1 - block_count))
    }

    /// Finds the newest block below `header` that is a whole validity window older. An unreadable
    /// header counts as too new, which only lengthens the history.
    fn find_history_start(&self, header: &Header) -> StorageResult<Height> {
        let (mut old_enough, mut too_new) = (self.history_start, header.height + 2 - MAX_HEIGHT_WINDOW);
        while old_enough + 1 < too_new {
            let middle = Height(old_enough.0.midpoint(too_new.0));
            match skip_file_fault(self.blocks.read_commit(middle))?.flatten() {
                Some(commit) if commit.header.time + MAX_VALIDITY_WINDOW <= header.time => {
                    old_enough = middle
                }
                _ => too_new = middle,
            }
        }
        Ok(old_enough)
    }

    fn remove_old_blocks(&mut self, first_kept_height: Height) -> StorageResult<()> {
        // An unreadable checkpoint may need any block.
        let Some(history_start) = skip_file_fault(self.checkpoints.find_history_start())? else {
            return Ok(());
        };
        let history_start = history_start.unwrap_or(self.history_start);
        let first_kept_height = first_kept_height.min(history_start).min(self.history_start);
        self.retention.set_first_kept_height(first_kept_height)
    }
}
