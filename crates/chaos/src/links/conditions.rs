//! The rules that a user writes, and the conditions of each path that follow from them.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Deserialize;

use super::topology::SiteTopology;

/// A rule replaces the values that it states, on the paths that it selects.
#[derive(Clone, Debug, Default, Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkRule {
    /// The senders. An empty list selects all nodes.
    #[arg(skip)]
    from: Vec<NodeSelector>,
    #[arg(skip)]
    to: Vec<NodeSelector>,
    /// Whether the rule also selects the paths between the nodes of one site.
    #[arg(skip)]
    inside_sites: bool,
    /// Packets that are lost between sites, each way
    #[arg(long, value_name = "PERCENT", requires = "links")]
    loss_percent: Option<f64>,
    /// Consecutive packets of each loss. The total stays --loss-percent [default: 1]
    #[arg(long, value_name = "COUNT", requires = "links")]
    loss_burst: Option<NonZeroU32>,
    /// Largest random addition to a round trip between sites. It keeps the order of the packets
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, requires = "links")]
    #[serde(with = "humantime_serde")]
    jitter: Option<Duration>,
    /// Packets between sites that arrive 10 ms late, behind later ones
    #[arg(long, value_name = "PERCENT", requires = "links")]
    reorder_percent: Option<f64>,
    /// Bandwidth of each node, each way
    #[arg(long, value_name = "RATE", requires = "links")]
    node_mbit_per_s: Option<NonZeroU32>,
    /// Drop all UDP packets between sites
    #[arg(long, num_args = 0, default_missing_value = "true", requires = "links")]
    block_udp: Option<bool>,
    /// Added to the one-way delay of the topology.
    #[arg(skip)]
    #[serde(with = "humantime_serde")]
    extra_delay: Option<Duration>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "expected a site name or a node index")]
enum NodeSelector {
    Index(usize),
    Site(String),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RuleFile {
    #[serde(default)]
    rule: Vec<LinkRule>,
}

/// The conditions from one node to another.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PathConditions {
    pub delay: Duration,
    /// Largest random addition to `delay`.
    pub jitter: Duration,
    pub loss_share: f64,
    pub loss_burst: u32,
    pub reorder_share: f64,
    pub blocks_udp: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct LinkConditions {
    /// Indexed by sender, then by receiver.
    pub paths: Vec<Vec<PathConditions>>,
    pub node_mbit_per_s: Vec<Option<NonZeroU32>>,
}

pub fn parse_rules(text: &str) -> Result<Vec<LinkRule>> {
    Ok(toml::from_str::<RuleFile>(text)?.rule)
}

fn select_nodes(selectors: &[NodeSelector], sites: &[String]) -> Result<Vec<usize>> {
    let is_match = |selector: &NodeSelector, node: usize| match selector {
        NodeSelector::Index(index) => *index == node,
        NodeSelector::Site(name) => name.eq_ignore_ascii_case(&sites[node]),
    };
    for selector in selectors {
        ensure!(
            (0..sites.len()).any(|node| is_match(selector, node)),
            "{selector:?} matches no node; their sites are {sites:?}"
        );
    }
    let is_selected = |node: &usize| selectors.is_empty() || selectors.iter().any(|it| is_match(it, *node));
    Ok((0..sites.len()).filter(is_selected).collect())
}

impl LinkRule {
    fn update_path(&self, path: &mut PathConditions, topology_delay: Duration) {
        *path = PathConditions {
            delay: self.extra_delay.map_or(path.delay, |extra| topology_delay + extra),
            jitter: self.jitter.map_or(path.jitter, |round_trip| round_trip / 2),
            loss_share: self.loss_percent.map_or(path.loss_share, |percent| percent / 100.0),
            loss_burst: self.loss_burst.map_or(path.loss_burst, NonZeroU32::get),
            reorder_share: self.reorder_percent.map_or(path.reorder_share, |percent| percent / 100.0),
            blocks_udp: self.block_udp.unwrap_or(path.blocks_udp),
        };
    }
}

impl LinkConditions {
    /// Returns paths that have only the delays of `topology`. `sites` has the site of each node.
    pub fn from_topology(topology: SiteTopology, sites: &[String]) -> Result<Self> {
        let build_path = |from: &str, to: &str| {
            let delay = topology.get_delay(from, to);
            let delay =
                delay.with_context(|| format!("the topology has no path from the site {from} to {to}"))?;
            Ok(PathConditions { delay, loss_burst: 1, ..PathConditions::default() })
        };
        let paths = sites.iter().map(|from| sites.iter().map(|to| build_path(from, to)).collect());
        Ok(Self { paths: paths.collect::<Result<_>>()?, node_mbit_per_s: vec![None; sites.len()] })
    }

    /// A later rule overrides an earlier one.
    pub fn apply_rules(&self, rules: &[LinkRule], sites: &[String]) -> Result<Self> {
        let mut conditions = self.clone();
        for rule in rules {
            for (name, percent) in [("loss", rule.loss_percent), ("reorder", rule.reorder_percent)] {
                let percent = percent.unwrap_or(0.0);
                ensure!(
                    (0.0..=100.0).contains(&percent),
                    "the {name} percentage {percent} is not between 0 and 100"
                );
            }
            let receivers = select_nodes(&rule.to, sites)?;
            for from in select_nodes(&rule.from, sites)? {
                conditions.node_mbit_per_s[from] = rule.node_mbit_per_s.or(conditions.node_mbit_per_s[from]);
                for &to in receivers.iter().filter(|&&to| rule.inside_sites || sites[from] != sites[to]) {
                    rule.update_path(&mut conditions.paths[from][to], self.paths[from][to].delay);
                }
            }
        }
        Ok(conditions)
    }
}
