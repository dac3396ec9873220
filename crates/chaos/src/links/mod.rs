//! A local cluster whose nodes exchange real packets over emulated links, so that the kernel's TCP and UDP meet the
//! MTU, delay and loss as between machines. See `docs/links.md`.

mod conditions;
mod forwarder;
mod namespaces;
mod shaping;
#[cfg(test)]
mod tests;
mod topology;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use clap::Args;
use jonquil::{DEFAULT_VALIDATOR_COUNT, Localnet, LocalnetOptions, NodeCommand, NodeLocations};
use jonquil_node::{load_config, write_config};

use self::conditions::{LinkConditions, LinkRule, parse_rules};
use self::forwarder::{EmulatedLinks, Forwarder, LATE_DELIVERY_THRESHOLD, NodeLink};
use self::namespaces::{CLIENT_ADDRESS, NodeNamespace, enter_client_namespace, get_node_address};
pub use self::topology::SiteTopology;

const RULES_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Emulated links")]
pub struct LinkOptions {
    /// Give each node a network namespace, with the delays of this topology. Needs root and iproute2
    #[arg(long, value_name = "TOPOLOGY", conflicts_with = "no_latency")]
    links: Option<SiteTopology>,
    /// Largest packet between two nodes
    #[arg(long, value_name = "BYTES", default_value_t = 1500, requires = "links")]
    #[arg(value_parser = clap::value_parser!(u16).range(576..))]
    mtu: u16,
    /// Initial TCP window. 1000 without loss is the control for a transport [default: the kernel's]
    #[arg(long, value_name = "SEGMENTS", requires = "links")]
    initial_window: Option<u16>,
    #[command(flatten)]
    first_rule: LinkRule,
    /// TOML file with rules for single sites or nodes. A change applies at once
    #[arg(long, value_name = "FILE", requires = "links")]
    link_rules: Option<PathBuf>,
}

#[derive(Clone, Debug, Args)]
pub struct LocalnetArguments {
    #[command(flatten)]
    localnet: LocalnetOptions,
    #[command(flatten)]
    link_options: LinkOptions,
}

/// Prints the packet counts of the links, if there are any, when it is dropped.
pub struct LinkSummary(Option<Arc<EmulatedLinks>>);

impl Drop for LinkSummary {
    fn drop(&mut self) {
        let Some(links) = &self.0 else { return };
        let sum_counters = |select: fn(&NodeLink) -> &AtomicU64| -> u64 {
            links.nodes.iter().map(|node| select(node).load(Relaxed)).sum()
        };
        eprintln!(
            "Links: {} packets sent, {} dropped, {} delivered over {LATE_DELIVERY_THRESHOLD:?} late",
            sum_counters(|node| &node.sent_count),
            sum_counters(|node| &node.dropped_count),
            sum_counters(|node| &node.late_count),
        );
    }
}

/// Treats the clients' address like loopback, from which a load comes without links.
fn exempt_clients(home: &Path) -> Result<()> {
    let mut config = load_config(home)?;
    let addresses = &mut config.rpc.limits.exempt_addresses;
    if !addresses.contains(&CLIENT_ADDRESS.into()) {
        addresses.push(CLIENT_ADDRESS.into());
    }
    write_config(home, &config)
}

impl LinkOptions {
    fn read_conditions(&self, topology: SiteTopology, sites: &[String]) -> Result<LinkConditions> {
        let conditions = LinkConditions::from_topology(topology, sites)?;
        let conditions = conditions.apply_rules(std::slice::from_ref(&self.first_rule), sites)?;
        let Some(path) = &self.link_rules else { return Ok(conditions) };
        let apply_file = || conditions.apply_rules(&parse_rules(&fs::read_to_string(path)?)?, sites);
        apply_file().with_context(|| format!("--link-rules {}", path.display()))
    }

    /// An invalid version of the file changes nothing.
    fn watch_rules(&self, topology: SiteTopology, sites: &[String], links: &EmulatedLinks) {
        let Some(path) = &self.link_rules else { return };
        let mut last_content = None;
        loop {
            thread::sleep(RULES_POLL_INTERVAL);
            let content = fs::read(path).ok();
            if content != last_content {
                last_content = content;
                match self.read_conditions(topology, sites) {
                    Ok(conditions) => *links.conditions.write() = conditions,
                    Err(error) => eprintln!("warning: the links keep their conditions: {error:#}"),
                }
            }
        }
    }

    /// Writes the homes, and starts the links, which last until the process ends. Call it on the main thread before the
    /// process has another, because only later threads are in the network namespace that reaches the nodes.
    pub fn create_localnet(&self, options: &LocalnetOptions) -> Result<(Localnet, LinkSummary)> {
        eprintln!("Preparing the homes");
        let command = NodeCommand::new(std::env::current_exe()?);
        let Some(topology) = self.links else {
            return Ok((Localnet::create_homes(options, command)?, LinkSummary(None)));
        };
        enter_client_namespace()?;
        let regions = topology.assign_sites(options.validators.unwrap_or(DEFAULT_VALIDATOR_COUNT).into());
        let locations = Some(NodeLocations { get_address: get_node_address, regions });
        let mut localnet = Localnet::create_homes(
            &LocalnetOptions { no_latency: true, locations, ..options.clone() },
            command,
        )?;

        let node_count = localnet.get_endpoints().len() + localnet.get_follower_endpoints().len();
        let sites = Vec::from_iter((0..node_count).map(|index| localnet.get_region(index).to_owned()));
        let mut links =
            EmulatedLinks { nodes: Vec::new(), conditions: self.read_conditions(topology, &sites)?.into() };
        for index in 0..node_count {
            let namespace =
                NodeNamespace::create_namespace(index, self.mtu, self.initial_window.unwrap_or(0))?;
            localnet.set_command_prefix(index, namespace.get_command_prefix().into());
            links.nodes.push(NodeLink::new(namespace));
            exempt_clients(&localnet.get_home(index))?;
        }
        let links = Arc::new(links);
        for index in 0..node_count {
            let (forwarder, links) = (Forwarder::new(index, node_count, options.load.seed), links.clone());
            thread::Builder::new().name(format!("link-{index}")).spawn(move || {
                if let Err(error) = forwarder.forward_packets(links) {
                    eprintln!("error: cannot forward the packets of node {index}: {error}");
                    std::process::exit(1);
                }
            })?;
        }
        let (link_options, watched_links) = (self.clone(), links.clone());
        thread::spawn(move || link_options.watch_rules(topology, &sites, &watched_links));
        Ok((localnet, LinkSummary(Some(links))))
    }
}

/// Runs `jonquil-chaos localnet`.
pub fn run_localnet(arguments: &LocalnetArguments) -> Result<()> {
    let (localnet, _summary) = arguments.link_options.create_localnet(&arguments.localnet)?;
    jonquil::run_async(jonquil::run_cluster(localnet, &arguments.localnet))
}
