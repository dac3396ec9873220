//! The `[feed]` and `[follower]` sections of the node's configuration.

use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU16, NonZeroU64};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use jonquil_dial::TlsClient;
use jonquil_types::check_peer_address;
use jonquil_workers::StorageConfig;
use serde::{Deserialize, Serialize};

/// Each upstream costs a connection, and an attempt for a refused transaction.
pub(crate) const MAX_UPSTREAM_COUNT: usize = 8;
pub(crate) const TLS_PREFIX: &str = "tls://";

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
    /// Limit on what all followers together request beyond the chain's own rate for each. `None` follows the cores.
    pub sync_bytes_per_second: Option<NonZeroU64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FollowerConfig {
    /// `host:port` or `tls://host:port` of the feeds of validators or followers, in order of preference.
    pub upstreams: Vec<String>,
    /// PEM certificates of the authorities for `tls://`, instead of those of the system. A relative path starts at the
    /// home directory.
    pub ca_file: Option<PathBuf>,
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
            sync_bytes_per_second: None,
        }
    }
}

impl FollowerConfig {
    /// Returns `None` if no upstream has TLS.
    pub fn build_tls_client(&self, home_directory: &Path) -> Result<Option<TlsClient>> {
        let ca_file = self.ca_file.as_ref().map(|path| home_directory.join(path));
        let has_tls = self.upstreams.iter().any(|address| address.starts_with(TLS_PREFIX));
        has_tls.then(|| TlsClient::new(ca_file.as_deref())).transpose().context("follower.ca_file")
    }

    pub fn check_values(&self, storage: &StorageConfig) -> Result<()> {
        let count = self.upstreams.len();
        ensure!(
            (1..=MAX_UPSTREAM_COUNT).contains(&count),
            "follower.upstreams: expected 1 to {MAX_UPSTREAM_COUNT} addresses, found {count}"
        );
        for address in &self.upstreams {
            check_peer_address(address.strip_prefix(TLS_PREFIX).unwrap_or(address))
                .map_err(|error| anyhow!("follower.upstreams: {error}"))?;
        }
        ensure!(
            !self.archive || storage.retained_blocks.is_none(),
            "follower.archive keeps every block, so storage.retained_blocks must not be set"
        );
        Ok(())
    }
}
