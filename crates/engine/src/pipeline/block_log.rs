//! Numbers the writes to the block log, and tracks which of them are durable.

use jonquil_types::{BlockRecord, Height, scale_block_count};

use crate::Action;
use crate::context::Context;

/// Commits pause while this many writes are not durable, which bounds the disk's queue.
const MAX_UNSYNCED_WRITES: u64 = 16;

pub(crate) struct BlockLogProgress {
    written_sequence: u64,
    synced_sequence: u64,
    commit_sequence: u64,
    commit_height: Height,
    /// The last write that lowered the log's last height, as the first commit after an aborted restore does.
    rewind_sequence: u64,
    max_unsynced_count: u64,
}

impl BlockLogProgress {
    pub(super) fn new(context: &Context) -> Self {
        let max_unsynced_count = scale_block_count(MAX_UNSYNCED_WRITES, context.block_interval);
        Self {
            written_sequence: 0,
            synced_sequence: 0,
            commit_sequence: 0,
            commit_height: Height(0),
            rewind_sequence: 0,
            max_unsynced_count,
        }
    }

    pub(super) fn enter_epoch(&mut self, context: &Context) {
        self.max_unsynced_count = Self::new(context).max_unsynced_count;
    }

    /// Returns the sequence number of the write.
    pub(super) fn write_record(&mut self, record: BlockRecord, context: &mut Context) -> u64 {
        self.written_sequence += 1;
        if let BlockRecord::Commit { certified, .. } = &record {
            self.commit_sequence = self.written_sequence;
            if std::mem::replace(&mut self.commit_height, certified.block.get_height()) >= self.commit_height
            {
                self.rewind_sequence = self.written_sequence;
            }
        }
        context.push_action(Action::WriteBlockLog { sequence: self.written_sequence, record });
        self.written_sequence
    }

    pub(super) fn record_sync(&mut self, sequence: u64) {
        self.synced_sequence = self.synced_sequence.max(sequence);
    }

    pub(crate) fn get_synced_sequence(&self) -> u64 {
        self.synced_sequence
    }

    /// Returns the sequence number of the newest commit record.
    pub(crate) fn get_commit_sequence(&self) -> u64 {
        self.commit_sequence
    }

    pub(crate) fn is_synced(&self) -> bool {
        self.synced_sequence == self.written_sequence
    }

    /// Until a rewind is durable, the log's synced height is too high, so that checkpoints could complete before their
    /// blocks and displace the usable ones.
    pub(crate) fn is_congested(&self) -> bool {
        self.synced_sequence < self.rewind_sequence
            || self.written_sequence - self.synced_sequence >= self.max_unsynced_count
    }
}
