//! The content of `config.toml`. Every key has a default, and an unknown key is an error.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use jonquil_engine::EngineConfig;
use jonquil_follower::{FeedConfig, FollowerConfig};
use jonquil_network::TransportConfig;
use jonquil_rpc::RpcLimits;
use jonquil_types::{PublicKey, TransactionVerifier, check_peer_address, strip_byte_order_mark};
use jonquil_workers::StorageConfig;
use serde::{Deserialize, Serialize};
use toml::de::{DeTable, DeValue};

pub const DEFAULT_PEER_PORT: u16 = 26600;
pub const DEFAULT_RPC_PORT: u16 = 26601;
pub const DEFAULT_MONITORING_PORT: u16 = 26660;
/// These threads take over two million submissions per second.
const MAX_DEFAULT_VALIDATOR_RPC_THREADS: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// The state at height 0. A relative path starts at the home directory.
    pub genesis_state_file: PathBuf,
    pub transaction_verifier: TransactionVerifier,
    /// Makes the node a follower, which needs no key and ignores `network`.
    pub follower: Option<FollowerConfig>,
    pub feed: FeedConfig,
    pub network: NetworkSection,
    pub rpc: RpcSection,
    pub monitoring: MonitoringSection,
    pub threads: ThreadSection,
    pub storage: StorageConfig,
    pub engine: EngineConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkSection {
    pub listen_address: SocketAddr,
    /// Delays frames by the reference network's one-way delay between the validators' regions.
    /// That gives one machine the latency of a wide-area network. Off by default, because it would add to the delay
    /// of real links; set it for a test cluster on loopback. See `journal/transport.md`.
    pub emulate_latency: bool,
    pub transport: TransportConfig,
    /// `host:port` by validator key. The own key may be listed, so that all nodes can share one table.
    pub peers: BTreeMap<PublicKey, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RpcSection {
    pub listen_address: SocketAddr,
    /// Lets the replay of an account's stream skip any idle range at once. `None` is on for a follower, and off
    /// for a validator, whose CPU and disk serve consensus. Turn it on where users connect to a validator.
    /// See `journal/streams.md`.
    pub account_index: Option<bool>,
    pub limits: RpcLimits,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MonitoringSection {
    /// Serves `/metrics`, `/livez`, `/healthz` and `/readyz`. `jonquil init` sets it.
    pub listen_address: Option<SocketAddr>,
    /// After SIGTERM the node runs on for this long with `/readyz` failing.
    #[serde(with = "humantime_serde")]
    pub shutdown_delay: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ThreadSection {
    /// Threads that verify the signatures of client and gossip transactions. `None` follows the core count.
    pub verification: Option<NonZeroUsize>,
    /// Threads of the RPC server. `None` is one for a validator, and one per core for a follower.
    pub rpc: Option<NonZeroUsize>,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            genesis_state_file: "genesis.state".into(),
            transaction_verifier: TransactionVerifier::default(),
            follower: None,
            feed: FeedConfig::default(),
            network: NetworkSection::default(),
            rpc: RpcSection::default(),
            monitoring: MonitoringSection::default(),
            threads: ThreadSection::default(),
            storage: StorageConfig::default(),
            engine: EngineConfig::default(),
        }
    }
}

impl Default for NetworkSection {
    fn default() -> Self {
        Self {
            listen_address: (Ipv6Addr::UNSPECIFIED, DEFAULT_PEER_PORT).into(),
            emulate_latency: false,
            transport: TransportConfig::default(),
            peers: BTreeMap::new(),
        }
    }
}

impl Default for RpcSection {
    fn default() -> Self {
        Self {
            listen_address: (Ipv4Addr::LOCALHOST, DEFAULT_RPC_PORT).into(),
            account_index: None,
            limits: RpcLimits::default(),
        }
    }
}

pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// `testnet` and `localnet` of earlier releases wrote these keys into every home. A switch is ignored only with the value
/// that matches the present behaviour.
const OBSOLETE_ENGINE_KEYS: [(&str, &str, Option<bool>); 5] = [
    ("mempool", "max_extra_age", None),
    ("consensus", "pipelining", Some(true)),
    ("propagation", "announce_full_ids", Some(false)),
    ("propagation", "repair_from_proposer_only", Some(false)),
    ("propagation", "skip_fragment_broadcast", Some(false)),
];

/// Returns the bytes per second that this node serves to validators that catch up, and by default to followers that do.
/// A core commits at most about 17 MB/s, so this is twice the rate of a chain of such nodes.
pub(crate) fn compute_sync_rate() -> u64 {
    (count_cores() as u64 * 32_000_000).max(48_000_000)
}

fn find_table<'a, 'text>(parent: &'a mut DeTable<'text>, key: &str) -> Option<&'a mut DeTable<'text>> {
    match parent.get_mut(key)?.get_mut() {
        DeValue::Table(table) => Some(table),
        _ => None,
    }
}

impl ThreadSection {
    pub fn get_verification_count(&self, core_count: usize) -> usize {
        self.verification.map_or(jonquil_engine::count_gossip_threads(core_count), NonZeroUsize::get)
    }
}

/// Returns one line with the position, the cause and the key. It quotes no line of `text`, which may have a secret.
fn describe_toml_error(mut error: toml::de::Error, text: &str) -> anyhow::Error {
    let prefix = text.as_bytes().get(..error.span().map_or(0, |span| span.start)).unwrap_or_default();
    let line_number = prefix.iter().filter(|byte| **byte == b'\n').count() + 1;
    error.set_input(None);
    let message = Vec::from_iter(error.to_string().lines()).join(" ");
    anyhow::anyhow!("line {line_number}: {}", jonquil_archive::redact_addresses(&message))
}

impl NodeConfig {
    /// By default, RPC can occupy at most half of a validator's cores, so that no client delays a vote.
    pub fn get_rpc_thread_count(&self) -> usize {
        let default_count = match self.follower {
            Some(_) => count_cores(),
            None => (count_cores() / 2).clamp(1, MAX_DEFAULT_VALIDATOR_RPC_THREADS),
        };
        self.threads.rpc.map_or(default_count, NonZeroUsize::get)
    }

    fn deserialize_text(text: &str) -> Result<Self, toml::de::Error> {
        let mut document = DeTable::parse(text)?;
        for (section, key, value) in OBSOLETE_ENGINE_KEYS {
            if let Some(table) =
                find_table(document.get_mut(), "engine").and_then(|it| find_table(it, section))
                && value
                    .is_none_or(|value| table.get(key).and_then(|it| it.get_ref().as_bool()) == Some(value))
            {
                table.remove(key);
            }
        }
        Self::deserialize(toml::Deserializer::from(document))
    }

    pub fn from_toml(text: &str) -> anyhow::Result<Self> {
        let text = strip_byte_order_mark(text);
        let config = Self::deserialize_text(text).map_err(|error| describe_toml_error(error, text))?;
        config
            .network
            .transport
            .check_values()
            .map_err(|reason| anyhow::anyhow!("network.transport.{reason}"))?;
        for (public_key, address) in &config.network.peers {
            check_peer_address(address)
                .map_err(|error| anyhow::anyhow!("network.peers.{public_key}: {error}"))?;
        }
        if let Some(follower) = &config.follower {
            follower.check_values(&config.storage)?;
        }
        Ok(config)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_toml_is_quoted_without_archive_credentials() {
        let address = "s3://history?endpoint=http://127.0.0.1:1&access_key_id=a&secret_access_key=Secret0123";
        for line in [
            format!("archives = '{address}'"),
            format!("archive = ['{address}']"),
            format!("archives = [{address}]"),
        ] {
            let message =
                format!("{:#}", NodeConfig::from_toml(&format!("[storage]\n{line}\n")).unwrap_err());
            assert!(message.contains("line 2") && !message.contains("Secret0123"), "{message}");
        }
    }

    #[test]
    fn invalid_value_is_one_line_with_its_key() {
        let message = NodeConfig::from_toml("[storage]\n\nretained_blocks = '1'\n").unwrap_err().to_string();
        assert_eq!(message, "line 3: invalid type: string \"1\", expected u64 in `storage.retained_blocks`");
    }
}
