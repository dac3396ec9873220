//! Limits the memory of the incomplete frames of all peers of one channel.
//!
//! No frame waits for memory, because Byzantine peers could hold all of it. Instead the excess closes connections,
//! in an order that those peers cannot choose: an honest large frame answers a recent request of this node.

use std::cmp::Reverse;
use std::time::Instant;

use jonquil_types::Channel;
use jonquil_types::limits::MAX_MESSAGE_BYTES;

#[derive(Clone, Copy)]
pub(crate) struct FrameBudget {
    /// An incomplete frame up to this size is not counted. It exceeds every honest frame but a sync response.
    pub(crate) peer_bytes: usize,
    /// The limit of the sum of the larger ones.
    pub(crate) shared_bytes: usize,
}

pub(crate) struct IncompleteFrame {
    pub(crate) peer_index: usize,
    pub(crate) received_bytes: usize,
    /// See `FrameHandler::get_request_time`.
    pub(crate) requested_at: Option<Instant>,
}

impl FrameBudget {
    pub(crate) fn for_channel(channel: Channel) -> Self {
        match channel {
            // The largest are the shards of an announcement, of 2.25 MiB.
            Channel::Consensus => Self { peer_bytes: 5 << 19, shared_bytes: 2 * MAX_MESSAGE_BYTES },
            // A node has at most 16 block or chunk requests pending, and those of the backfill.
            Channel::Bulk => Self { peer_bytes: 5 << 19, shared_bytes: 18 * MAX_MESSAGE_BYTES },
        }
    }

    /// Returns the peers to disconnect, so that the remaining `frames` fit in `shared_bytes`. Unrequested frames go
    /// first, the largest first, and then those of the oldest requests.
    pub(crate) fn select_evictions(&self, mut frames: Vec<IncompleteFrame>) -> Vec<usize> {
        frames.sort_by_key(|frame| (frame.requested_at, Reverse(frame.received_bytes)));
        let mut total_bytes: usize = frames.iter().map(|frame| frame.received_bytes).sum();
        let is_excess = |frame: &&IncompleteFrame| {
            let remaining_bytes = total_bytes - frame.received_bytes;
            std::mem::replace(&mut total_bytes, remaining_bytes) > self.shared_bytes
        };
        frames.iter().take_while(is_excess).map(|frame| frame.peer_index).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn unrequested_frames_and_old_requests_are_evicted_first() {
        let now = Instant::now();
        let select_evictions = |shared_bytes| {
            let frames = [(17, Some(9)), (3, None), (10, Some(1)), (5, None)].into_iter().enumerate();
            let frames = frames.map(|(peer_index, (received_bytes, seconds))| IncompleteFrame {
                peer_index,
                received_bytes,
                requested_at: seconds.map(|seconds| now + Duration::from_secs(seconds)),
            });
            FrameBudget { peer_bytes: 0, shared_bytes }.select_evictions(frames.collect())
        };
        assert_eq!([35, 34, 29, 17].map(select_evictions), [vec![], vec![3], vec![3, 1], vec![3, 1, 2]]);
    }
}
