//! The sync requests that wait for the serving thread. Peers take turns: in one shared queue, a peer
//! that asks for large blocks at its permitted rate would displace or outlast the requests of all others.

use std::collections::{BTreeMap, VecDeque};

use jonquil_engine::{MAX_PENDING_SYNC_REQUESTS, SyncRequest};
use jonquil_types::ValidatorIndex;

/// Twice what an honest peer has outstanding. Beyond it the peer's oldest request is dropped.
const MAX_REQUESTS_PER_PEER: usize = 2 * MAX_PENDING_SYNC_REQUESTS;

#[derive(Default)]
pub(crate) struct RequestQueue {
    requests: BTreeMap<ValidatorIndex, VecDeque<SyncRequest>>,
    /// The peers that have requests, in serving order.
    waiting_peers: VecDeque<ValidatorIndex>,
}

impl RequestQueue {
    pub(crate) fn push_request(&mut self, peer: ValidatorIndex, request: SyncRequest) {
        let requests = self.requests.entry(peer).or_default();
        match requests.len() {
            0 => self.waiting_peers.push_back(peer),
            MAX_REQUESTS_PER_PEER => _ = requests.pop_front(),
            _ => {}
        }
        requests.push_back(request);
    }

    pub(crate) fn pop_request(&mut self) -> Option<(ValidatorIndex, SyncRequest)> {
        let peer = self.waiting_peers.pop_front()?;
        let requests = self.requests.get_mut(&peer)?;
        if requests.len() > 1 {
            self.waiting_peers.push_back(peer);
        }
        Some((peer, requests.pop_front()?))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting_peers.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_is_bounded_and_delays_another_peer_by_one_request() {
        let mut queue = RequestQueue::default();
        (0..10_000).for_each(|_| queue.push_request(ValidatorIndex(0), SyncRequest::Manifest));
        queue.push_request(ValidatorIndex(1), SyncRequest::Manifest);
        let peers: Vec<_> = std::iter::from_fn(|| queue.pop_request()).map(|(peer, _)| peer.0).collect();
        assert_eq!(peers[..3], [0, 1, 0]);
        assert_eq!(peers.len(), MAX_REQUESTS_PER_PEER + 1);
        assert!(queue.is_empty());
    }
}
