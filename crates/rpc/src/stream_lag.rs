//! How far the streams are behind the node, and whether one can catch up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use jonquil_api::{ErrorKind, RpcError};
use jonquil_types::metrics::RpcStreamMetrics;
use jonquil_types::{Counters, Height, scale_block_count};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::limits::{MAX_STREAM_LAG_GROWTH, STREAM_CATCH_UP_PERIOD, STREAM_RETRY_DELAY};

/// A stream that is further behind counts as lagging.
const MAX_CURRENT_LAG: u64 = 8;
/// A stream that has waited long for its turn at the disk may use the range that it has read.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct StreamLags {
    /// The next height and the ID of each lagging stream.
    positions: Mutex<BTreeSet<(Height, u64)>>,
    next_id: AtomicU64,
    ended_count: AtomicU64,
}

/// Follows the lag of one stream.
pub struct LagMonitor {
    lags: Arc<StreamLags>,
    id: u64,
    /// Its entry in `lags`.
    lagging_height: Option<Height>,
    /// The start of the present period, with the next height and the lag at that time.
    period: Option<(Instant, Height, u64)>,
    /// When the stream was first too slow for that period.
    failed_at: Option<Instant>,
}

impl StreamLags {
    pub fn create_monitor(self: &Arc<Self>) -> LagMonitor {
        LagMonitor {
            lags: self.clone(),
            id: self.next_id.fetch_add(1, Relaxed),
            lagging_height: None,
            period: None,
            failed_at: None,
        }
    }

    pub fn add_counters(&self, dispatched_height: Height, counters: &mut Counters) {
        let positions = self.positions.lock();
        RpcStreamMetrics {
            rpc_lagging_streams: positions.len() as u64,
            rpc_stream_lag_blocks: positions
                .first()
                .map_or(0, |(height, _)| dispatched_height.0.saturating_sub(height.0)),
            rpc_overloaded_streams: self.ended_count.load(Relaxed),
        }
        .add_counters(counters);
    }
}

impl LagMonitor {
    /// Fails if the stream is far behind, and for a whole period has been slower than both the node and the block
    /// interval. The second condition spares the streams of a node that is itself catching up.
    pub fn record_position(
        &mut self,
        next_height: Height,
        dispatched_height: Height,
        get_block_interval: impl Fn() -> Duration,
    ) -> Result<(), RpcError> {
        let lag = dispatched_height.0.saturating_sub(next_height.0);
        self.set_lagging_height((lag > MAX_CURRENT_LAG).then_some(next_height));
        if lag <= MAX_STREAM_LAG_GROWTH {
            self.restart_period();
            return Ok(());
        }
        let now = Instant::now();
        let (started_at, first_height, first_lag) = *self.period.get_or_insert((now, next_height, lag));
        if now - started_at < STREAM_CATCH_UP_PERIOD {
            return Ok(());
        }
        let block_interval = get_block_interval();
        let covered_time = block_interval.mul_f64((next_height.0 - first_height.0) as f64);
        if lag <= first_lag.max(scale_block_count(MAX_STREAM_LAG_GROWTH, block_interval))
            || covered_time >= now - started_at
        {
            self.restart_period();
            return Ok(());
        }
        if now - *self.failed_at.get_or_insert(now) < GRACE_PERIOD {
            return Ok(());
        }
        self.lags.ended_count.fetch_add(1, Relaxed);
        let message = format!(
            "the stream is {lag} blocks behind and does not catch up; resume from height {next_height}"
        );
        Err(ErrorKind::RateLimited.with_message(message).with_retry_after(STREAM_RETRY_DELAY))
    }

    pub fn restart_period(&mut self) {
        (self.period, self.failed_at) = (None, None);
    }

    fn set_lagging_height(&mut self, height: Option<Height>) {
        if height != self.lagging_height {
            let mut positions = self.lags.positions.lock();
            std::mem::replace(&mut self.lagging_height, height)
                .map(|previous| positions.remove(&(previous, self.id)));
            positions.extend(height.map(|height| (height, self.id)));
        }
    }
}

impl Drop for LagMonitor {
    fn drop(&mut self) {
        self.set_lagging_height(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_INTERVAL: Duration = Duration::from_millis(40);

    #[tokio::test(start_paused = true)]
    async fn only_a_stream_that_is_slower_than_the_chain_and_the_node_ends() {
        // The rates are in blocks per second, and the chain has 25.
        for (stream_rate, node_rate, expected_seconds) in
            [(20, 25, Some(11)), (30, 25, None), (30, 500, None), (5, 0, None)]
        {
            let lags = Arc::new(StreamLags::default());
            let (mut monitor, mut ended_seconds) = (lags.create_monitor(), None);
            for seconds in 0..60 {
                let (height, dispatched_height) =
                    (Height(1 + stream_rate * seconds), Height(1001 + node_rate * seconds));
                let result = monitor.record_position(height, dispatched_height, || BLOCK_INTERVAL);
                let mut counters = Counters::new();
                lags.add_counters(dispatched_height, &mut counters);
                assert_eq!(counters["rpc_stream_lag_blocks"], dispatched_height.0 - height.0);
                if let Err(error) = result {
                    assert_eq!((error.kind, counters["rpc_overloaded_streams"]), (ErrorKind::RateLimited, 1));
                    ended_seconds = Some(seconds);
                    break;
                }
                tokio::time::advance(Duration::from_secs(1)).await;
            }
            assert_eq!(ended_seconds, expected_seconds, "{stream_rate} and {node_rate} blocks a second");
            drop(monitor);
            assert!(lags.positions.lock().is_empty());
        }
    }
}
