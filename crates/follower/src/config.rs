//! The `[feed]` and `[follower]` sections of the node's configuration.

use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU16, NonZeroU64};
use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use jonquil_types::check_peer_address;
use jonquil_workers::StorageConfig;
use serde::{Deserialize, Serialize};

/// Each upstream costs a connection, and an attempt for a refused transaction.
const MAX_UPSTREAM_COUNT: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FeedConfig {
    /// Lets followers connect. Off by default, because each of them costs one upload of every block; set it
    /// on the nodes that followers list as upstreams. See `journal/followers.md`.
    pub listen_address: Option<SocketAddr>,
    /// Further connections are closed at once.
    pub max_connections: NonZeroU16,
    /// If it is not empty, connections from other addresses are closed at once.
    pub allowed_addresses: Vec<IpAddr>,
    /// Limit on the requested blocks and snapshot chunks of all followers together.
    pub sync_bytes_per_second: NonZeroU64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FollowerConfig {
    /// `host:port` of the feeds of validators or followers, in order of preference.
    pub upstreams: Vec<String>,
    /// Executes every block from genesis instead of restoring a snapshot, so that all receipts can be served.
    /// Off by default, because catching up then takes time in proportion to the chain's length; set it on
    /// nodes that serve the whole history. See `journal/followers.md`.
    pub archive: bool,
    /// A file with the validators of a recent epoch; a relative path starts at the home directory. Nothing is
    /// accepted from an upstream whose validator changes do not lead to them.
    pub trusted_checkpoint: Option<PathBuf>,
    /// Reported by `getStatus`, so that clients can prefer a near node.
    pub region: String,
}

impl Default for FeedConfig {
    fn default() -> Self {
        Self {
            listen_address: None,
            max_connections: const { NonZeroU16::new(16).unwrap() },
            allowed_addresses: Vec::new(),
            sync_bytes_per_second: const { NonZeroU64::new(48_000_000).unwrap() },
        }
    }
}

impl FollowerConfig {
    pub fn check_values(&self, storage: &StorageConfig) -> Result<()> {
        let count = self.upstreams.len();
        ensure!(
            (1..=MAX_UPSTREAM_COUNT).contains(&count),
            "follower.upstreams: expected 1 to {MAX_UPSTREAM_COUNT} addresses, found {count}"
        );
        for address in &self.upstreams {
            check_peer_address(address).map_err(|error| anyhow!("follower.upstreams: {error}"))?;
        }
        ensure!(
            !self.archive || storage.retained_blocks.is_none(),
            "follower.archive keeps every block, so storage.retained_blocks must not be set"
        );
        Ok(())
    }
}
