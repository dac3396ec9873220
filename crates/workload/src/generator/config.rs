//! The parameters of the built-in workload, and the load of each of its seconds.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use jonquil_exchange::MAX_ASSET_COUNT;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::flood::FLOOD_ACCOUNT_COUNT;
use super::{Races, RestingOrders, Sweeps};
use crate::population::MIN_ACCOUNT_COUNT;
use crate::trace::MAX_ACCOUNT_COUNT;
use crate::{Surge, SurgeKind};

pub const MAX_RATE: u32 = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GeneratorConfig {
    pub seed: u64,
    pub account_count: u32,
    pub market_count: u16,
    /// The regions of the genesis; at least 1.
    pub region_count: u32,
    /// Transactions per second, `hot_account_rate` included.
    pub rate: u32,
    pub read_rate: u32,
    pub hot_account_rate: u32,
    /// Share of the transactions that enter through three endpoints of `hot_region`.
    pub hot_ingress_share: f64,
    pub hot_region: u32,
    /// After each interval, the next region is the hot one.
    pub hot_region_interval_s: Option<NonZeroU64>,
    /// Rate during a burst, as a multiple of the mean rate.
    pub burst_factor: f64,
    /// A surge takes precedence over `variation`.
    pub surge: Option<Surge>,
    pub variation: Option<RateVariation>,
    /// Share of the transactions that update 20 to 100 quotes in one batch.
    pub batch_share: f64,
    /// Whether a maker sends a cancel and a place instead of one replacement.
    pub has_separate_cancels: bool,
    pub hot_spot: Option<HotSpot>,
    pub sweeps: Option<Sweeps>,
    pub races: Option<Races>,
    pub resting_orders: Option<RestingOrders>,
    /// Each quote is updated once per interval.
    pub block_interval: Duration,
}

/// What receives a third of the transactions. With either, five firms quote in all markets with little spare capital.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum HotSpot {
    Market,
    Merchant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RateVariation {
    /// The last second of each interval has `rate`.
    Peaks { rate: u32, interval_s: NonZeroU64 },
    /// Each interval has a uniformly random rate from the base rate to `max_rate`.
    Random { max_rate: u32, interval_s: NonZeroU64 },
}

/// What one whole second holds.
#[derive(Clone, Copy)]
pub(super) struct SecondLoad {
    pub rate: u32,
    pub read_rate: u32,
    pub burst_factor: f64,
}

pub(crate) fn check_population(account_count: u32, market_count: u16) -> Result<()> {
    ensure!(
        (1..MAX_ASSET_COUNT).contains(&market_count),
        "--markets {market_count} is outside 1..{MAX_ASSET_COUNT}"
    );
    ensure!(
        (MIN_ACCOUNT_COUNT..=MAX_ACCOUNT_COUNT).contains(&account_count),
        "--accounts {account_count} is outside {MIN_ACCOUNT_COUNT}..={MAX_ACCOUNT_COUNT}"
    );
    Ok(())
}

impl GeneratorConfig {
    pub(super) fn check_parameters(&self) -> Result<()> {
        let Self { account_count, rate, read_rate, hot_account_rate, burst_factor, .. } = *self;
        check_population(account_count, self.market_count)?;
        self.races.iter().try_for_each(Races::check_parameters)?;
        ensure!(
            self.resting_orders.is_none_or(|orders| orders.warm_up_s > 0),
            "--warm-up 0s leaves --resting-orders no time to place the orders"
        );
        let check_rate = |option: &str, value: u32, min_value: u32| {
            ensure!(
                (min_value..=MAX_RATE).contains(&value),
                "{option} {value} is outside {min_value}..={MAX_RATE}"
            );
            Ok(())
        };
        check_rate("--rate", rate, 1)?;
        check_rate("--read-rate", read_rate, 0)?;
        match self.surge {
            Some(surge @ Surge { kind: SurgeKind::Uniform, .. }) => {
                check_rate("--surge-rate", surge.rate, rate)?;
                check_rate("--surge-read-rate", surge.read_rate.unwrap_or(read_rate), read_rate)?;
            }
            Some(surge @ Surge { kind: SurgeKind::Crash, .. }) => {
                check_rate("during --crash, the rate", surge.rate, rate)?;
                check_rate("during --crash, the read rate", surge.read_rate.unwrap_or(read_rate), read_rate)?;
                ensure!(
                    surge.start_s > 0,
                    "--surge-start 0s leaves --crash no time to place the swept orders"
                );
            }
            Some(surge @ Surge { kind: SurgeKind::Flood, .. }) => {
                check_rate("--flood-rate", surge.rate, 1)?;
                let min_count = 2 * FLOOD_ACCOUNT_COUNT;
                ensure!(
                    account_count >= min_count,
                    "--flood-rate needs {min_count} accounts, not {account_count}"
                );
            }
            None => {}
        }
        match self.variation {
            Some(RateVariation::Peaks { rate: peak_rate, .. }) => check_rate("--peak-rate", peak_rate, rate)?,
            Some(RateVariation::Random { max_rate, .. }) => check_rate("--max-rate", max_rate, rate)?,
            None => {}
        }
        ensure!(hot_account_rate <= rate, "--hot-account-rate {hot_account_rate} exceeds --rate {rate}");
        for (option, share) in
            [("--hot-ingress-share", self.hot_ingress_share), ("--batch-share", self.batch_share)]
        {
            ensure!((0.0..=1.0).contains(&share), "{option} {share} is outside 0..=1");
        }
        ensure!((1.0..=9.0).contains(&burst_factor), "--burst-factor {burst_factor} is outside 1..=9");
        self.sweeps.map_or(Ok(()), |sweeps| sweeps.check_rate(rate - hot_account_rate))
    }

    pub(super) fn get_hot_account(&self) -> u32 {
        self.account_count - 1
    }

    pub(super) fn find_surge(&self, kind: SurgeKind) -> Option<Surge> {
        self.surge.filter(|surge| surge.kind == kind)
    }

    /// Returns the accounts that send nothing but the flood. They precede the hot account.
    pub fn get_flood_accounts(&self) -> Option<Range<u32>> {
        let end = self.account_count - 1;
        self.find_surge(SurgeKind::Flood).map(|_| end - FLOOD_ACCOUNT_COUNT..end)
    }

    /// The records of a flood, and the cancels and orders that a crash adds, do not count.
    pub(super) fn compute_load(&self, second: u64) -> SecondLoad {
        if let Some(surge) =
            self.surge.filter(|surge| surge.kind != SurgeKind::Flood && surge.get_seconds().contains(&second))
        {
            return SecondLoad {
                rate: surge.compute_rate(self.rate, surge.rate, second),
                read_rate: surge.compute_rate(
                    self.read_rate,
                    surge.read_rate.unwrap_or(self.read_rate),
                    second,
                ),
                burst_factor: 1.0,
            };
        }
        let rate = match self.variation {
            Some(RateVariation::Peaks { rate, interval_s }) if (second + 1) % interval_s == 0 => rate,
            Some(RateVariation::Random { max_rate, interval_s }) => {
                // Stream 0 belongs to the records.
                let mut random = ChaCha8Rng::seed_from_u64(self.seed);
                random.set_stream(1 + second / interval_s);
                random.random_range(self.rate..=max_rate)
            }
            _ => self.rate,
        };
        SecondLoad { rate, read_rate: self.read_rate, burst_factor: self.burst_factor }
    }
}
