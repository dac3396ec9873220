//! Reads the whole block log again and again at a low rate, to find damage while peers still have a copy.

use jonquil_storage::BlockReader;
use jonquil_types::Height;

/// At the engine's interval, this is faster than a chain grows at 20,000 transactions a second.
const STEP_BYTES: usize = 2 << 20;
/// A smaller commit costs about as much as one of this size, in system calls and disk operations.
const MIN_COMMIT_BYTES: usize = 8 << 10;
/// One group of segments is probed in this many steps, so a lost file of a year's log is found in about a day.
const PROBE_STEP_COUNT: u64 = 256;
/// A pause of this many times the length of a pass follows it, so that a short log does not keep the disk busy.
const PAUSE_FACTOR: u64 = 7;
/// The pause ends at most this many steps, or a minute, after the start of the pass.
const MAX_PAUSE_END_STEP_COUNT: u64 = 240;

pub(crate) struct Scrubber {
    step_count: u64,
    /// The first step of the current pass, or of the next one during a pause.
    pass_start_step: u64,
    /// The heights below this one are next.
    height: Height,
    /// What earlier steps have read beyond their budget.
    debt_bytes: usize,
}

impl Scrubber {
    /// Starts at a height that depends on `seed`, so that a node that restarts often still covers all.
    pub(crate) fn new(blocks: &BlockReader, seed: u64) -> Self {
        let last_height = blocks.get_last_height().unwrap_or_default();
        let block_count = (last_height - blocks.get_lowest_height().unwrap_or_default().0 + 1).0;
        Self { step_count: 0, pass_start_step: 1, height: last_height - seed % block_count, debt_bytes: 0 }
    }

    pub(crate) fn run_step(&mut self, blocks: &BlockReader) {
        // The heights descend, so whatever the kernel read ahead would be read again.
        let blocks = blocks.without_read_ahead();
        self.step_count += 1;
        if self.step_count.is_multiple_of(PROBE_STEP_COUNT)
            && let Err(error) = blocks.probe_next_group()
        {
            tracing::warn!("cannot probe a group of segments: {error}");
        }
        self.debt_bytes = self.debt_bytes.saturating_sub(STEP_BYTES);
        if self.step_count < self.pass_start_step {
            return;
        }
        while self.debt_bytes < STEP_BYTES {
            self.height = blocks.find_available_height(self.height - 1);
            if self.height == Height(0) {
                self.height = Height(u64::MAX);
                let pass_step_count = self.step_count + 1 - self.pass_start_step;
                self.pass_start_step +=
                    ((1 + PAUSE_FACTOR) * pass_step_count).min(MAX_PAUSE_END_STEP_COUNT).max(pass_step_count);
                return;
            }
            self.debt_bytes += blocks.verify_commit(self.height).unwrap_or(0).max(MIN_COMMIT_BYTES);
        }
    }
}
