//! Decides when a packet arrives, or that it is lost. It reads no clock and has no socket.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use rand::{Rng, RngExt};

use super::conditions::PathConditions;

pub const REORDER_DELAY: Duration = Duration::from_millis(10);
/// A bandwidth limit drops each packet that would wait for longer.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);

/// The state of the path from one node to another.
#[derive(Clone, Default)]
pub struct PathState {
    last_arrival_time: Option<Instant>,
    pending_loss_count: u32,
}

/// A drop-tail queue in front of one direction of a node's link.
#[derive(Default)]
pub struct BandwidthQueue {
    busy_until: Option<Instant>,
}

impl PathState {
    pub fn compute_arrival_time(
        &mut self,
        conditions: &PathConditions,
        send_time: Instant,
        random: &mut impl Rng,
    ) -> Option<Instant> {
        // A burst of `b` begins with probability `q` at each packet outside one, so `q b / (q b + 1 - q)` is lost.
        let (share, burst) = (conditions.loss_share, f64::from(conditions.loss_burst));
        if self.pending_loss_count == 0 && random.random::<f64>() < share / (share + burst * (1.0 - share)) {
            self.pending_loss_count = conditions.loss_burst;
        }
        if self.pending_loss_count > 0 {
            self.pending_loss_count -= 1;
            return None;
        }
        let delayed_time = send_time + conditions.delay + conditions.jitter.mul_f64(random.random());
        let arrival_time = delayed_time.max(self.last_arrival_time.unwrap_or(send_time));
        self.last_arrival_time = Some(arrival_time);
        Some(arrival_time + REORDER_DELAY * random.random_bool(conditions.reorder_share).into())
    }
}

impl BandwidthQueue {
    pub fn compute_departure_time(
        &mut self,
        mbit_per_s: Option<NonZeroU32>,
        byte_count: usize,
        now: Instant,
    ) -> Option<Instant> {
        let Some(mbit_per_s) = mbit_per_s else { return Some(now) };
        let start_time = now.max(self.busy_until.unwrap_or(now));
        let transmission_time = Duration::from_nanos(byte_count as u64 * 8000 / u64::from(mbit_per_s.get()));
        (start_time - now <= MAX_QUEUE_DELAY).then(|| *self.busy_until.insert(start_time + transmission_time))
    }
}
