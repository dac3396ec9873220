use borsh::{BorshDeserialize, BorshSerialize};

/// Whose share of a node's limits a submission uses. A follower passes it to its upstream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ClientId {
    /// Keyed with a secret of the node to which the client is connected.
    pub address_hash: u32,
    /// 0, unless each connection of the address counts as a client, as those of a proxy do.
    pub connection_number: u32,
}

impl ClientId {
    pub const fn from_address_hash(address_hash: u32) -> Self {
        Self { address_hash, connection_number: 0 }
    }
}
