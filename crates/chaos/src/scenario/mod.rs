//! Fault scenarios on real processes: a local cluster under load, one fault, then the history check.
//! See `docs/scenarios.md`.

mod connection;
pub(crate) mod fault;
mod filler;
mod node;
mod observer;
mod report;
mod run;
mod scripts;
mod signers;

use std::fmt;

use anyhow::{Result, bail, ensure};
use clap::{Args, ValueEnum};
use jonquil::LocalnetOptions;
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};

pub use self::filler::{FillArguments, run_fill};
pub use self::node::{NodeArguments, run_node};
use self::run::Run;
use crate::behavior::Behavior;
use crate::links::LinkOptions;

/// Ten times the rate that a network is sized for, because four validators on 32 cores sustain half of it.
const DEFAULT_OVERLOAD_RATE: &str = "200000";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// 30% of the validators lack 5-10% of each block
    GossipLag,
    /// Narrow short IDs against a large mempool, ground lookalikes, and payloads with two signatures
    ShortIdCollisions,
    /// Proposers exit part-way through their shards or fragments
    ProposerCrash,
    /// Rounds fail after their block was executed
    FailedRounds,
    /// One region and further validators, f in all, become silent
    RegionOutage,
    /// f + 1 validators become silent, then reachable again
    QuorumLoss,
    /// f validators are paused and resumed
    Pause,
    /// Every validator is killed at once
    RestartAll,
    /// Validators restart with an old, an empty and a corrupted disk
    DiskRollback,
    /// f validators lie
    Byzantine,
    /// An unsustainable --rate [default: 200000], a large mempool, and subscribers that never read
    Overload,
    /// The largest site is paused for half of the load
    SiteOutage,
    /// 24% of the validators, from all sites, are paused for half of the load
    SpreadOutage,
    /// Every 5 s, a validator freezes just before it sends its proposal
    ProposerFreeze,
    /// A tenth of the validators runs for only 25 ms of each 100 ms
    SlowValidators,
    /// Each validator in turn gets SIGTERM and restarts
    RollingRestart,
}

#[derive(Clone, Debug, Args)]
#[command(mut_arg("rate", |rate| rate.default_value_if("scenario", "overload", DEFAULT_OVERLOAD_RATE)))]
pub struct ScenarioArguments {
    /// The fault to inject. The load lasts 30s unless --duration or --trace is given
    #[arg(value_name = "NAME")]
    pub scenario: Scenario,
    /// Post-dated transactions in each mempool, for short-id-collisions and overload
    #[arg(long, value_name = "COUNT", default_value_t = 1_000_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1000..))]
    pub pending: u32,
    /// Behaviours that the Byzantine validators of byzantine take in turn, separated by commas
    #[arg(long, value_name = "NAME", value_delimiter = ',', default_value = "mixed")]
    #[arg(hide_possible_values = true)]
    pub behavior: Vec<Behavior>,
    /// In byzantine, keep provably faulty validators connected, so that they lie for the whole run
    #[arg(long)]
    pub no_quarantine: bool,
    /// In byzantine, the faulty validators fill one region after another instead of being spread
    #[arg(long)]
    pub fill_regions: bool,
    /// In gossip-lag, the lagging validators of one region lack the same transactions
    #[arg(long)]
    pub shared_misses: bool,
    /// Limit on the peak resident memory of an honest validator
    #[arg(long, value_name = "BYTES", default_value_t = 2_500_000_000)]
    pub max_rss_bytes: u64,
    /// Report the expectations that depend on the speed of the machine, but do not enforce them
    #[arg(long)]
    pub ignore_speed: bool,
    #[command(flatten)]
    pub localnet: LocalnetOptions,
    #[command(flatten)]
    pub link_options: LinkOptions,
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no variant is skipped").get_name())
    }
}

/// Runs `jonquil-chaos scenario`, and fails if the report has a violation.
pub fn run_scenario(arguments: &ScenarioArguments) -> Result<()> {
    let mut run = Run::new(arguments)?;
    let report = jonquil::run_async(async move {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let execute_run = async {
            let script_result = scripts::run_script(&mut run).await;
            run.check_results(script_result).await
        };
        // Dropping `run` stops the validators and deletes a temporary data directory.
        tokio::select! {
            report = execute_run => report,
            _ = interrupt.recv() => bail!("interrupted by SIGINT"),
            _ = terminate.recv() => bail!("interrupted by SIGTERM"),
        }
    })?;
    let options = &arguments.localnet.load;
    options.report.iter().try_for_each(|path| report.write_file(path))?;
    options.html.iter().try_for_each(|path| report.load.write_html_file(path))?;
    jonquil::print_output(options.json, &report, &report)?;
    let violation_count = report.load.violations.len();
    ensure!(violation_count == 0, "the report has {violation_count} violations");
    Ok(())
}
