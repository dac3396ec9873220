//! The options of `predict`, and the machines that they describe.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use jonquil_workload::LoadOptions;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::de::DeserializeOwned;

use super::environment::Environment;
use crate::behavior::Behavior;
use crate::links::SiteTopology;
use crate::simulator::LinkConditions;

#[derive(Clone, Debug, Args)]
pub struct PredictArguments {
    /// Number of validators
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(4..=1024))]
    pub validators: u16,
    /// The sites of the validators and clients
    #[arg(long, default_value = "reference")]
    pub topology: SiteTopology,
    /// Cores of each validator's machine
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=64))]
    pub cores: u8,
    /// Target time between blocks [default: that of `jonquil testnet`]
    #[arg(long, value_parser = humantime::parse_duration)]
    pub block_interval: Option<Duration>,
    /// Fee of each transaction, in asset 0. Every account can pay it
    #[arg(long, value_name = "AMOUNT", default_value_t = 0)]
    pub fee: u64,
    /// Set a key of config.toml on every validator, such as engine.consensus.vote_relay_count=1
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<String>,
    /// Override a parameter of the cost model, such as mtu=1500
    #[arg(long = "cost", value_name = "KEY=VALUE")]
    pub costs: Vec<String>,
    /// Validators that run at --slow-speed: the busiest endpoint of each region, then random ones
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub slow: u16,
    /// Speed of the slow validators, relative to the mean host
    #[arg(long, value_name = "FACTOR", default_value_t = 0.5, requires = "slow")]
    pub slow_speed: f64,
    /// Validators that stop at --freeze-at without closing their connections
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub frozen: u16,
    /// When the validators freeze, from the start of the load
    #[arg(long, value_name = "DURATION", default_value = "5s", requires = "frozen")]
    #[arg(value_parser = humantime::parse_duration)]
    pub freeze_at: Duration,
    /// Each validator instead freezes halfway through the announcement of its first proposal after --freeze-at
    #[arg(long, requires = "frozen")]
    pub freeze_in_proposal: bool,
    /// The --frozen validators only lose their peer connections, and regain them after this long
    #[arg(long, value_name = "DURATION", requires = "frozen", value_parser = humantime::parse_duration)]
    pub reconnect_after: Option<Duration>,
    /// The behaviour of f Byzantine validators
    #[arg(long, value_name = "NAME", hide_possible_values = true)]
    pub behavior: Option<Behavior>,
    /// The frozen or Byzantine validators fill this region first [default: they are random]
    #[arg(long, value_name = "REGION")]
    pub faulty_region: Option<String>,
    /// Threads of the simulator, which do not change the result [default: one per core]
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<usize>,
    #[command(flatten)]
    pub links: LinkConditions,
    #[command(flatten)]
    pub load: LoadOptions,
}

/// Builds a value from its defaults and `KEY=VALUE` pairs, whose keys may be dotted.
pub(super) fn parse_overrides<T: DeserializeOwned>(pairs: &[String]) -> Result<T> {
    let format_line = |pair: &String| {
        let (key, text) =
            pair.split_once('=').with_context(|| format!("expected KEY=VALUE, found {pair:?}"))?;
        Ok(format!("{key} = {}\n", text.parse().unwrap_or_else(|_| toml::Value::from(text))))
    };
    Ok(toml::from_str(&pairs.iter().map(format_line).collect::<Result<String>>()?)?)
}

impl PredictArguments {
    pub(super) fn check_values(&self) -> Result<()> {
        let Self { validators, slow, slow_speed, frozen, .. } = *self;
        ensure!(slow <= validators, "--slow {slow} exceeds --validators {validators}");
        ensure!(frozen <= validators, "--frozen {frozen} exceeds --validators {validators}");
        ensure!((0.01..=1.0).contains(&slow_speed), "--slow-speed {slow_speed} is outside 0.01..=1");
        ensure!(
            self.load.history.is_none() && self.load.start_at.is_none(),
            "--history and --start-at apply only to a real network"
        );
        Ok(())
    }

    /// Returns the factor by which each validator's host multiplies the costs. The factors are log-uniform
    /// with a mean of 1, before those of the slow validators are replaced.
    pub(super) fn draw_cost_factors(&self, environment: &Environment, rng: &mut ChaCha8Rng) -> Vec<f64> {
        let (count, regions) = (f64::from(self.validators), &environment.regions);
        let compute_factor = |rank| environment.costs.host_speed_spread.powf(f64::from(rank) / (count - 1.0));
        let mean = (0..self.validators).map(compute_factor).sum::<f64>() / count;
        let mut factors: Vec<_> = (0..self.validators).map(|rank| compute_factor(rank) / mean).collect();
        factors.shuffle(rng);
        let is_first_of_region = |index: usize| index == 0 || regions[index - 1] != regions[index];
        for index in self.shuffle_validators(is_first_of_region, rng).into_iter().take(self.slow.into()) {
            factors[index] = 1.0 / self.slow_speed;
        }
        factors
    }

    /// Returns the validators in the order in which they become faulty.
    pub(super) fn draw_fault_order(&self, environment: &Environment, rng: &mut ChaCha8Rng) -> Vec<usize> {
        let is_in_region = |index: usize| {
            self.faulty_region.as_deref() == Some(&environment.region_names[environment.regions[index]])
        };
        self.shuffle_validators(is_in_region, rng)
    }

    fn shuffle_validators(&self, is_preferred: impl Fn(usize) -> bool, rng: &mut ChaCha8Rng) -> Vec<usize> {
        let mut indexes: Vec<_> = (0..self.validators.into()).collect();
        indexes.shuffle(rng);
        indexes.sort_by_key(|index| !is_preferred(*index));
        indexes
    }
}
