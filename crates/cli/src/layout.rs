//! The addresses, regions and upstreams of the nodes of a test network. A node index counts the validators
//! first, and then the followers.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use jonquil_node::NodeConfig;
use jonquil_types::limits::MAX_VALIDATOR_COUNT;
use jonquil_types::{Genesis, ValidatorIndex};

pub struct NetworkLayout {
    nodes: Vec<NodeAddress>,
    validator_count: usize,
    rpc_listen: IpAddr,
    emulate_latency: bool,
}

struct NodeAddress {
    host: String,
    /// The peer port of a validator, or the feed port of a follower. RPC uses the next one.
    first_port: u16,
    /// A validator has one only if the network has followers.
    feed_port: Option<u16>,
}

/// Returns the address on which a node that others dial at `dialed_ip` listens. `None` stands for a host name.
pub fn select_listen_ip(dialed_ip: Option<IpAddr>) -> IpAddr {
    match dialed_ip {
        Some(ip) if ip.is_loopback() => ip,
        // It covers IPv4 too.
        _ => Ipv6Addr::UNSPECIFIED.into(),
    }
}

impl NodeAddress {
    fn format_address(&self, port: u16) -> String {
        let host = &self.host;
        host.parse().map_or_else(|_| format!("{host}:{port}"), |ip| SocketAddr::new(ip, port).to_string())
    }

    fn get_listen_address(&self, port: u16) -> SocketAddr {
        SocketAddr::new(select_listen_ip(self.host.parse().ok()), port)
    }
}

impl NetworkLayout {
    /// On each host the nodes take pairs of ports from `base_port`, and the validators' feeds follow them.
    pub fn new(
        validator_hosts: Vec<String>,
        follower_hosts: Vec<String>,
        base_port: u16,
        rpc_listen: IpAddr,
        emulate_latency: bool,
    ) -> Result<Self> {
        let validator_count = validator_hosts.len();
        ensure!(
            (1..=MAX_VALIDATOR_COUNT).contains(&validator_count),
            "expected 1 to {MAX_VALIDATOR_COUNT} validators, found {validator_count}"
        );
        let hosts = [validator_hosts, follower_hosts].concat();
        let build_node = |(index, host): (usize, &String)| {
            let is_name = !host.is_empty()
                && host.chars().all(|letter| letter.is_ascii_alphanumeric() || "-._".contains(letter));
            ensure!(
                is_name || host.parse::<IpAddr>().is_ok(),
                "host {host:?} is not a name or an IP address without a port"
            );
            let count_nodes = |hosts: &[String]| hosts.iter().filter(|other| *other == host).count();
            let get_port = |offset: usize| {
                let port = u16::try_from(usize::from(base_port) + offset).ok();
                port.filter(|port| base_port > 0 && *port < u16::MAX).with_context(|| {
                    format!("--base-port {base_port} leaves no valid ports for node {index}")
                })
            };
            let position = count_nodes(&hosts[..index]);
            let first_port = get_port(2 * position)?;
            let feed_port = match (index < validator_count, hosts.len() > validator_count) {
                (false, _) => Some(first_port),
                (true, true) => Some(get_port(2 * count_nodes(&hosts) + position)?),
                (true, false) => None,
            };
            Ok(NodeAddress { host: host.clone(), first_port, feed_port })
        };
        let nodes = hosts.iter().enumerate().map(build_node).collect::<Result<_>>()?;
        Ok(Self { nodes, validator_count, rpc_listen, emulate_latency })
    }

    pub fn list_ports(&self) -> Vec<u16> {
        let list_node_ports =
            |node: &NodeAddress| [Some(node.first_port), Some(node.first_port + 1), node.feed_port];
        self.nodes.iter().flat_map(list_node_ports).flatten().collect()
    }

    /// Returns the RPC endpoint of each node.
    pub fn list_endpoints(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.format_address(node.first_port + 1)).collect()
    }

    /// Returns `validator I` or `follower J`.
    pub fn get_name(&self, index: usize) -> String {
        match index.checked_sub(self.validator_count) {
            Some(follower_index) => format!("follower {follower_index}"),
            None => format!("validator {index}"),
        }
    }

    pub fn get_home(&self, directory: &Path, index: usize) -> PathBuf {
        directory.join(self.get_name(index).replace(' ', "-"))
    }

    pub fn get_region<'a>(&self, genesis: &'a Genesis, index: usize) -> &'a str {
        let follower_index = index.checked_sub(self.validator_count);
        let validator =
            follower_index.map_or(index, |index| self.select_upstreams(genesis, index)[0].to_usize());
        &genesis.validators.as_slice()[validator].region
    }

    /// Returns two validators of the follower's region, if it has two, and one of each of the next regions
    /// up to three in all.
    fn select_upstreams(&self, genesis: &Genesis, follower_index: usize) -> Vec<ValidatorIndex> {
        let regions = genesis.validators.group_by_region();
        let first_region = follower_index * regions.len() / (self.nodes.len() - self.validator_count);
        let mut upstreams = Vec::new();
        for (region_offset, member_offset) in [(0, 0), (0, 1), (1, 0), (2, 0)] {
            let members = &regions[(first_region + region_offset) % regions.len()];
            let validator = members[(follower_index + member_offset) % members.len()];
            if upstreams.len() < 3 && !upstreams.contains(&validator) {
                upstreams.push(validator);
            }
        }
        upstreams
    }

    /// Sets the addresses in the `config` of node `index`.
    pub fn update_config(&self, config: &mut NodeConfig, genesis: &Genesis, index: usize) {
        let node = &self.nodes[index];
        config.rpc.listen_address = SocketAddr::new(self.rpc_listen, node.first_port + 1);
        config.feed.listen_address = node.feed_port.map(|port| node.get_listen_address(port));
        let Some(follower_index) = index.checked_sub(self.validator_count) else {
            let follower_count = u16::try_from(self.nodes.len() - self.validator_count).unwrap_or(u16::MAX);
            let follower_count = NonZeroU16::new(follower_count).unwrap_or(NonZeroU16::MIN);
            config.feed.max_connections = config.feed.max_connections.max(follower_count);
            config.network.listen_address = node.get_listen_address(node.first_port);
            config.network.emulate_latency = self.emulate_latency;
            let peers = genesis.validators.as_slice().iter().zip(&self.nodes);
            config.network.peers =
                peers.map(|(peer, node)| (peer.public_key, node.format_address(node.first_port))).collect();
            return;
        };
        let upstreams = self
            .select_upstreams(genesis, follower_index)
            .into_iter()
            .map(|index| &self.nodes[index.to_usize()]);
        let follower = config.follower.get_or_insert_default();
        follower.upstreams =
            upstreams.filter_map(|node| Some(node.format_address(node.feed_port?))).collect();
        follower.region = self.get_region(genesis, index).to_owned();
    }
}
