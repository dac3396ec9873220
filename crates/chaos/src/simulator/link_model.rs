//! Bandwidth and packet loss for `measure`: one FIFO uplink per node, and TCP's congestion window and
//! retransmission delays between regions. Downlinks are unlimited.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::Args;
use jonquil_types::{Channel, MonotonicTime};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::scheduler::NodeIndex;

/// This is the TCP payload at an MTU of 1,500.
const SEGMENT_BYTES: usize = 1448;
/// TCP, IP and TLS headers of a frame.
const FRAME_OVERHEAD_BYTES: usize = 90;
/// These three are the defaults of Linux with CUBIC.
const INITIAL_WINDOW: f64 = 10.0;
const LOSS_WINDOW_FACTOR: f64 = 0.7;
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// A link with a shorter one-way delay is inside a region, and loses nothing.
const MIN_LOSSY_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, Default, Args)]
pub struct LinkConditions {
    /// Upload of each validator, in Mbit/s [default: unlimited].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub uplink_mbit: Option<u32>,
    /// Packets lost between regions, per thousand. It also turns on TCP's congestion window.
    #[arg(long, value_parser = clap::value_parser!(u32).range(..=500))]
    pub loss_per_mille: Option<u32>,
}

/// The sender's side of one TCP connection. Windows count segments.
struct Connection {
    window: f64,
    slow_start_threshold: f64,
    round_started_at: MonotonicTime,
    round_segment_count: f64,
}

#[derive(Default)]
pub(super) struct LinkModel {
    conditions: LinkConditions,
    uplink_free_times: BTreeMap<NodeIndex, MonotonicTime>,
    connections: BTreeMap<(NodeIndex, NodeIndex, Channel), Connection>,
    pub sent_bytes: usize,
}

impl Connection {
    /// Returns when the window lets a segment leave that is ready at `ready_at`.
    fn send_segment(&mut self, ready_at: MonotonicTime, round_trip: Duration) -> MonotonicTime {
        let round_end = self.round_started_at + round_trip;
        let is_window_full = self.round_segment_count >= self.window.floor();
        if is_window_full {
            self.window += if self.window < self.slow_start_threshold { self.window } else { 1.0 };
        }
        if ready_at > round_end + MIN_RETRANSMISSION_TIMEOUT {
            self.window = self.window.min(INITIAL_WINDOW);
        }
        if is_window_full || ready_at >= round_end {
            (self.round_started_at, self.round_segment_count) = (ready_at.max(round_end), 0.0);
        }
        self.round_segment_count += 1.0;
        ready_at.max(self.round_started_at)
    }
}

impl LinkModel {
    pub fn new(conditions: LinkConditions) -> Self {
        Self { conditions, ..Self::default() }
    }

    /// Returns how much later than `now + delay` a frame of `byte_count` bytes arrives.
    pub fn compute_extra_delay(
        &mut self,
        link: (NodeIndex, NodeIndex, Channel),
        byte_count: usize,
        delay: Duration,
        now: MonotonicTime,
        rng: &mut ChaCha8Rng,
    ) -> Duration {
        let (byte_count, mut ready_at) = (byte_count + FRAME_OVERHEAD_BYTES, now);
        self.sent_bytes += byte_count;
        if let Some(uplink_mbit) = self.conditions.uplink_mbit {
            let free_at = self.uplink_free_times.entry(link.0).or_default();
            ready_at = now.max(*free_at) + Duration::from_micros(8 * byte_count as u64) / uplink_mbit;
            *free_at = ready_at;
        }
        let Some(loss_per_mille) = self.conditions.loss_per_mille.filter(|_| delay >= MIN_LOSSY_DELAY) else {
            return ready_at - now;
        };
        let connection = self.connections.entry(link).or_insert(Connection {
            window: INITIAL_WINDOW,
            slow_start_threshold: f64::INFINITY,
            round_started_at: now,
            round_segment_count: 0.0,
        });
        let (round_trip, mut complete_at) = (2 * delay, ready_at);
        for remaining_count in (0..byte_count.div_ceil(SEGMENT_BYTES)).rev() {
            let mut sent_at = connection.send_segment(ready_at, round_trip);
            if rng.random_ratio(loss_per_mille, 1000) {
                // Only the acknowledgement of a later segment reveals a loss without a timeout.
                let timeout = if remaining_count == 0 { MIN_RETRANSMISSION_TIMEOUT } else { round_trip / 4 };
                sent_at = sent_at + round_trip + timeout;
                connection.window = (connection.window * LOSS_WINDOW_FACTOR).max(2.0);
                connection.slow_start_threshold = connection.window;
            }
            complete_at = complete_at.max(sent_at);
        }
        complete_at - now
    }
}
