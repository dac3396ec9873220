//! Divides the open-file limit among the peers, the clients and the rest of the node.

/// A validator has one connection per channel with each peer.
const DESCRIPTORS_PER_PEER: usize = 2;
const MAX_RESERVED_COUNT: usize = 2048;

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
        let free_count = limit.saturating_sub(DESCRIPTORS_PER_PEER * peer_count);
        let reserved_count = MAX_RESERVED_COUNT.min(free_count.div_ceil(2));
        Self { reserved_count, client_count: (free_count - reserved_count).max(1) }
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
            (1024, 400, (112, 112)),
            (65_536, 400, (2048, 62_688)),
            (512, 400, (0, 1)),
        ] {
            let budget = DescriptorBudget::divide_limit(limit, peer_count);
            assert_eq!((budget.reserved_count, budget.client_count), expected);
        }
    }
}
