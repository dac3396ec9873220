//! Limits the bytes that peers draw from this node, each alone and all together.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{MonotonicTime, TokenBucket, ValidatorIndex};

#[derive(Clone, Copy, Debug)]
pub struct PeerRateLimit {
    pub peer_bytes_per_second: u64,
    /// Divided equally among the peers that are drawing at the same time.
    pub total_bytes_per_second: u64,
    /// How far a peer may be ahead of its rate.
    pub burst_duration: Duration,
}

/// A token bucket per peer. No bucket is shared, so other peers can lower a peer's rate to an equal
/// share but never use up its quota.
#[derive(Clone, Debug)]
pub struct PeerRateLimiter {
    limit: PeerRateLimit,
    /// A full bucket may be absent.
    buckets: BTreeMap<ValidatorIndex, TokenBucket>,
}

impl PeerRateLimiter {
    pub fn new(limit: PeerRateLimit) -> Self {
        Self { limit, buckets: BTreeMap::new() }
    }

    pub fn has_quota(&self, peer: ValidatorIndex, now: MonotonicTime) -> bool {
        self.buckets.get(&peer).is_none_or(|bucket| bucket.get_debt(now) < self.limit.burst_duration)
    }

    pub fn charge_bytes(&mut self, peer: ValidatorIndex, byte_count: usize, now: MonotonicTime) {
        let mut bucket = self.buckets.remove(&peer).unwrap_or_default();
        self.buckets.retain(|_, other| !other.get_debt(now).is_zero());
        let share = self.limit.total_bytes_per_second / (self.buckets.len() as u64 + 1);
        bucket.add_bytes(byte_count, share.min(self.limit.peer_bytes_per_second).max(1), now);
        self.buckets.insert(peer, bucket);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floods_share_the_total_rate_and_leave_quota_to_other_peers() {
        let limit = PeerRateLimit {
            peer_bytes_per_second: 1_000_000,
            total_bytes_per_second: 3_000_000,
            burst_duration: Duration::from_millis(100),
        };
        for (peer_count, expected_megabytes) in [(1, 10), (3, 30), (33, 30)] {
            let (mut limiter, mut served_bytes) = (PeerRateLimiter::new(limit), 0);
            for now in (0..10_000).map(|milliseconds| MonotonicTime(milliseconds * 1000)) {
                for peer in (0..peer_count).map(ValidatorIndex) {
                    while limiter.has_quota(peer, now) {
                        limiter.charge_bytes(peer, 1000, now);
                        served_bytes += 1000;
                    }
                }
                assert!(limiter.has_quota(ValidatorIndex(99), now));
            }
            assert!((0..=1).contains(&(served_bytes / 1_000_000 - expected_megabytes)), "{served_bytes}");
        }
    }
}
