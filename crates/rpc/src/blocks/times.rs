//! Finds the height at a time from the stored headers.

use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::{Height, Timestamp};

use super::BlockStore;

impl BlockStore {
    /// Returns the last height up to `latest_height` whose time is at most `time`, or 0. Blocks the thread.
    pub fn find_height_at_time(&self, time: Timestamp, latest_height: Height) -> Result<Height, RpcError> {
        let earliest_height = self.backend.get_earliest_output_height().min(latest_height).max(Height(1));
        let (mut earlier_height, mut later_height, mut step) = (earliest_height - 1, latest_height + 1, 1u64);
        while earlier_height + 1 < later_height {
            // The steps back grow until they bisect, so that a recent time needs no old block.
            let height = Height(earlier_height.0.midpoint(later_height.0)).max(later_height - step);
            let cached_time = self.get_cached_block(height).map(|block| Ok(block.summary.time));
            match cached_time.unwrap_or_else(|| self.read_summary(height).map(|summary| summary.time))?
                <= time
            {
                true => earlier_height = height,
                false => (later_height, step) = (height, step.saturating_mul(4)),
            }
        }
        if earlier_height < earliest_height && earlier_height > Height(0) {
            let message =
                format!("the time {} precedes the earliest stored height {earliest_height}", time.0);
            return Err(ErrorKind::HistoryPruned.with_message(message));
        }
        Ok(earlier_height)
    }
}
