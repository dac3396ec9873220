//! Divides the open-file limit among the peers, the clients and the rest of the node.

/// A validator has one connection per channel with each peer.
const DESCRIPTORS_PER_PEER: usize = 2;
/// The peers and the reserve share this many, or half of a lower limit.
const MAX_SHARED_COUNT: usize = 2048;
/// However many peers there are, the reserve keeps the inverse of this share of that, at the expense of the clients.
const MIN_RESERVE_DIVISOR: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DescriptorBudget {
    /// For the storage, handshakes, followers, monitoring and refused connections.
    pub reserved_count: usize,
    /// For admitted RPC connections.
    client_count: usize,
}

impl DescriptorBudget {
    /// `peer_count` is 0 on a follower.
    pub fn read_limit(peer_count: usize) -> Self {
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        Self::divide_limit(limit.map_or(usize::MAX, |limit| limit as usize), peer_count)
    }

    fn divide_limit(limit: usize, peer_count: usize) -> Self {
        let (shared_count, peer_descriptor_count) =
            (MAX_SHARED_COUNT.min(limit.div_ceil(2)), DESCRIPTORS_PER_PEER * peer_count);
        let withheld_count =
            shared_count.max(peer_descriptor_count + shared_count / MIN_RESERVE_DIVISOR).min(limit);
        Self {
            reserved_count: withheld_count.saturating_sub(peer_descriptor_count),
            client_count: (limit - withheld_count).max(1),
        }
    }

    pub(crate) fn fit_connections(self, max_connections: u32) -> u32 {
        let available_count = self.client_count.min(max_connections as usize) as u32;
        if available_count < max_connections {
            tracing::info!(available_count, "the open-file limit reduces rpc.limits.max_connections");
        }
        available_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_get_only_what_the_peers_and_the_reserve_leave() {
        for (limit, peer_count, expected) in [
            (1024, 0, (512, 512)),
            (512, 4, (248, 256)),
            (1024, 400, (128, 96)),
            (65_536, 400, (1248, 63_488)),
            (512, 400, (0, 1)),
        ] {
            let budget = DescriptorBudget::divide_limit(limit, peer_count);
            assert_eq!((budget.reserved_count, budget.client_count), expected);
        }
    }
}
