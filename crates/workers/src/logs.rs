//! The workers for `Action::WriteVoteLog` and `Action::WriteBlockLog`. Each call performs one fsync.

use std::collections::VecDeque;

use jonquil_engine::Event;
use jonquil_storage::{BlockLog, ChangeProofStore, StorageResult, VoteLog};
use jonquil_types::{BlockRecord, SigningState};

/// Bounds the delay of the first acknowledgement of a long queue.
const MAX_BATCH_RECORDS: usize = 32;
/// A queue with this many commits is a backlog.
const MIN_BACKLOG_COMMITS: usize = 2;

pub struct VoteLogWorker(pub(crate) VoteLog);

pub struct BlockLogWorker {
    pub(crate) log: BlockLog,
    pub(crate) change_proofs: ChangeProofStore,
}

impl VoteLogWorker {
    /// Writes the last of the queued `(sequence, state)` pairs, which replaces the others. Returns
    /// `Event::VoteLogSynced`, or `None` for an empty queue.
    pub fn write_states(
        &mut self,
        queue: impl IntoIterator<Item = (u64, SigningState)>,
    ) -> StorageResult<Option<Event>> {
        let Some((sequence, state)) = queue.into_iter().last() else { return Ok(None) };
        self.0.append_state(&state)?;
        Ok(Some(Event::VoteLogSynced(sequence)))
    }
}

impl BlockLogWorker {
    /// Removes one batch of `(sequence, record)` pairs from the front of `queue` and writes it. Returns
    /// `Event::BlockLogSynced`, or `None` for an empty queue; the caller delivers it and calls again.
    ///
    /// A batch ends before a body that follows a commit: the next prevote waits for that commit. It does not in a
    /// backlog, whose bodies and commits alternate, so that each height would take an fsync.
    pub fn write_batch(&mut self, queue: &mut VecDeque<(u64, BlockRecord)>) -> StorageResult<Option<Event>> {
        let is_commit = |record: &BlockRecord| matches!(record, BlockRecord::Commit { .. });
        let (mut last_sequence, mut has_commit) = (None, false);
        let mut queued_commit_count = queue.iter().filter(|(_, record)| is_commit(record)).count();
        for _ in 0..MAX_BATCH_RECORDS {
            let accepts_body = !has_commit || queued_commit_count >= MIN_BACKLOG_COMMITS;
            let Some((sequence, record)) =
                queue.pop_front_if(|(_, record)| accepts_body || is_commit(record))
            else {
                break;
            };
            // First, so that a start finds the validator set of each stored commit.
            match &record {
                BlockRecord::Body(_) => {}
                BlockRecord::Commit { certified, .. } => self.change_proofs.insert_block(certified)?,
                BlockRecord::ChangeProof(proof) => self.change_proofs.insert_proofs([&**proof])?,
            }
            self.log.append_record(&record)?;
            (last_sequence, has_commit) = (Some(sequence), is_commit(&record));
            queued_commit_count -= usize::from(has_commit);
        }
        self.log.sync_records()?;
        Ok(last_sequence.map(Event::BlockLogSynced))
    }
}
