//! The sync requests that wait for the serving thread. Peers get equal shares of its bytes: with turns by request,
//! a peer that asks for large blocks would make each request of the others wait for the time of one such block.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use jonquil_engine::{MAX_PENDING_SYNC_REQUESTS, SyncRequest};
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use jonquil_types::{TokenBucket, ValidatorIndex};

/// Twice what an honest peer has outstanding. Beyond it the peer's oldest request is dropped.
const MAX_REQUESTS_PER_PEER: usize = 2 * MAX_PENDING_SYNC_REQUESTS;

struct PeerQueue {
    requests: VecDeque<SyncRequest>,
    budget: TokenBucket<Instant>,
}

pub(crate) struct RequestQueue {
    bytes_per_second: f64,
    /// The peers that have requests or a debt.
    peers: BTreeMap<ValidatorIndex, PeerQueue>,
    /// Its burst is one largest response, which therefore delays only its own requester.
    total_budget: TokenBucket<Instant>,
    /// The peers that have requests. The first one without a debt is served next.
    waiting_peers: VecDeque<ValidatorIndex>,
}

impl RequestQueue {
    /// `bytes_per_second` limits the responses to all peers together.
    pub(crate) fn new(bytes_per_second: f64, now: Instant) -> Self {
        let (peers, waiting_peers) = Default::default();
        Self { bytes_per_second, peers, total_budget: TokenBucket::new(now), waiting_peers }
    }

    fn compute_cost(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second)
    }

    pub(crate) fn push_request(&mut self, peer: ValidatorIndex, request: SyncRequest, now: Instant) {
        let build_queue = || PeerQueue { requests: VecDeque::new(), budget: TokenBucket::new(now) };
        let requests = &mut self.peers.entry(peer).or_insert_with(build_queue).requests;
        match requests.len() {
            0 => self.waiting_peers.push_back(peer),
            MAX_REQUESTS_PER_PEER => _ = requests.pop_front(),
            _ => {}
        }
        requests.push_back(request);
    }

    /// Drops the copies of `request`, which `peer` has sent while it waited for the response that it now gets.
    pub(crate) fn remove_request(&mut self, peer: ValidatorIndex, request: SyncRequest) {
        let Some(queue) = self.peers.get_mut(&peer) else { return };
        queue.requests.retain(|queued| *queued != request);
        if queue.requests.is_empty() {
            self.waiting_peers.retain(|waiting| *waiting != peer);
        }
    }

    /// Returns the time until `pop_request` yields a request, or `Duration::MAX` if there is none.
    pub(crate) fn get_delay(&self, now: Instant) -> Duration {
        let debts = self.waiting_peers.iter().map(|peer| self.peers[peer].budget.get_debt(now));
        let total_delay =
            self.total_budget.get_debt(now).saturating_sub(self.compute_cost(MAX_MESSAGE_BYTES));
        debts.min().unwrap_or(Duration::MAX).max(total_delay)
    }

    /// The caller passes the cost of the response to `charge_bytes`.
    pub(crate) fn pop_request(&mut self, now: Instant) -> Option<(ValidatorIndex, SyncRequest)> {
        self.get_delay(now).is_zero().then_some(())?;
        let index =
            self.waiting_peers.iter().position(|peer| self.peers[peer].budget.get_debt(now).is_zero())?;
        let peer = self.waiting_peers.remove(index)?;
        let requests = &mut self.peers.get_mut(&peer)?.requests;
        if requests.len() > 1 {
            self.waiting_peers.push_back(peer);
        }
        Some((peer, requests.pop_front()?))
    }

    /// `now` is the time of `pop_request`.
    pub(crate) fn charge_bytes(&mut self, peer: ValidatorIndex, byte_count: usize, now: Instant) {
        self.peers.retain(|other, queue| {
            *other == peer || !queue.requests.is_empty() || !queue.budget.get_debt(now).is_zero()
        });
        let (cost, peer_count) = (self.compute_cost(byte_count), self.peers.len() as u32);
        self.total_budget.add_cost(cost, now);
        self.peers.entry(peer).and_modify(|queue| queue.budget.add_cost(cost * peer_count, now));
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::Height;

    use super::*;

    const BYTES_PER_SECOND: f64 = 48e6;

    #[test]
    fn flood_is_bounded_and_delays_another_peer_by_one_request() {
        let now = Instant::now();
        let mut queue = RequestQueue::new(BYTES_PER_SECOND, now);
        (0..10_000).for_each(|_| queue.push_request(ValidatorIndex(0), SyncRequest::Manifest, now));
        queue.push_request(ValidatorIndex(1), SyncRequest::Manifest, now);
        let peers: Vec<_> = std::iter::from_fn(|| queue.pop_request(now)).map(|(peer, _)| peer.0).collect();
        assert_eq!(peers[..3], [0, 1, 0]);
        assert_eq!(peers.len(), MAX_REQUESTS_PER_PEER + 1);
        assert_eq!(queue.get_delay(now), Duration::MAX);
    }

    #[test]
    fn removal_of_repeated_requests_keeps_the_others() {
        let (now, [first, second]) = (Instant::now(), [0, 1].map(ValidatorIndex));
        let [old, new] = [2, 1].map(|height| SyncRequest::Page { height: Height(height), offset: 0 });
        let mut queue = RequestQueue::new(BYTES_PER_SECOND, now);
        for (peer, request) in [(first, old), (first, old), (second, old), (second, new)] {
            queue.push_request(peer, request, now);
        }
        queue.remove_request(first, old);
        queue.remove_request(second, new);
        queue.push_request(first, new, now);
        let requests = Vec::from_iter(std::iter::from_fn(|| queue.pop_request(now)));
        assert_eq!(requests, [(second, old), (first, new)]);
    }

    #[test]
    fn peers_get_equal_shares_of_the_bytes_whatever_the_size_of_their_responses() {
        for flooder_count in [1, 3] {
            let start = Instant::now();
            let (mut queue, mut now) = (RequestQueue::new(BYTES_PER_SECOND, start), start);
            let mut byte_counts = vec![0; flooder_count + 1];
            for peer in (0..=flooder_count as u16).flat_map(|peer| [ValidatorIndex(peer); 2]) {
                queue.push_request(peer, SyncRequest::Manifest, now);
            }
            while now - start < Duration::from_secs(100) {
                now += queue.get_delay(now);
                let (peer, request) = queue.pop_request(now).unwrap();
                let byte_count = if peer.0 == 0 { 100_000 } else { 16_000_000 };
                queue.charge_bytes(peer, byte_count, now);
                queue.push_request(peer, request, now);
                byte_counts[peer.to_usize()] += byte_count;
            }
            let total_bytes: usize = byte_counts.iter().sum();
            assert!(total_bytes as f64 <= 101.0 * BYTES_PER_SECOND, "{byte_counts:?}");
            assert!(2 * byte_counts[0] > total_bytes / byte_counts.len(), "{byte_counts:?}");
        }
    }
}
