//! Tallies the outcomes of requests, for the load driver and for the simulator.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_client::ClientError;
use jonquil_types::{Counters, Height};

use super::{Contender, Counts, Measurements, Race, Tally, get_second_mut};

/// Finer buckets would make up most of the report.
const LATENCY_RESOLUTION_US: u64 = 100;

/// What the report needs to know about a request.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestKey {
    pub at_us: u64,
    /// The index of the request among those of this process.
    pub sequence: u64,
    pub region: u32,
    pub account: u32,
    /// Set for a transaction of the flooding client.
    pub is_flood: bool,
    pub is_cancel: bool,
    /// Set for a cancel of an account that is within its fair share.
    pub is_fair_cancel: bool,
    pub race: Option<u32>,
}

/// Every `time_us` counts from the start of the run.
#[derive(Default)]
pub struct OutcomeTallies {
    region_names: Vec<String>,
    /// The tallies by scheduled second, then by region.
    tallies: Vec<Vec<Tally>>,
    flooder: Tally,
    /// The number of confirmations that were verified in each millisecond.
    confirmation_counts: Vec<u64>,
    total: Counts,
    causes: Counters,
    races: BTreeMap<u32, Race>,
}

/// Returns a name from a bounded set, so that a node's messages cannot grow the report.
fn format_cause(error: &ClientError) -> String {
    match error.get_rpc_error() {
        Some(rpc_error) => format!("{:?}", rpc_error.kind),
        None => format!("{error:?}").chars().take_while(char::is_ascii_alphanumeric).collect(),
    }
}

impl RequestKey {
    fn compute_latency(self, time_us: u64) -> Duration {
        Duration::from_micros(time_us.saturating_sub(self.at_us).next_multiple_of(LATENCY_RESOLUTION_US))
    }
}

impl OutcomeTallies {
    pub fn new(region_names: Vec<String>) -> Self {
        Self { region_names, ..Self::default() }
    }

    pub fn get_total(&self) -> Counts {
        self.total
    }

    /// Returns the tally of the request, for its latency.
    fn add_counts(&mut self, key: RequestKey, counts: Counts) -> &mut Tally {
        self.total.add_counts(&counts);
        let tally = if key.is_flood {
            &mut self.flooder
        } else {
            let tallies = get_second_mut(&mut self.tallies, (key.at_us / 1_000_000) as usize);
            tallies.resize_with(self.region_names.len(), Tally::default);
            &mut tallies[key.region as usize]
        };
        tally.counts.add_counts(&counts);
        tally
    }

    fn find_contender(&mut self, key: RequestKey) -> Option<&mut Option<Contender>> {
        let race = self.races.entry(key.race?).or_default();
        Some(if key.is_cancel { &mut race.cancel } else { &mut race.taker })
    }

    /// `position` is the height and the index of a confirmed transaction.
    pub fn record_position(&mut self, key: RequestKey, position: (Height, u32)) {
        if let Some(Some(contender)) = self.find_contender(key) {
            contender.position = Some(position);
        }
    }

    /// `transaction_bytes` is `None` for a read.
    pub fn record_send(&mut self, key: RequestKey, time_us: u64, transaction_bytes: Option<usize>) {
        if let Some(contender) = self.find_contender(key) {
            *contender = Some(Contender { scheduled_at_us: key.at_us, sent_at_us: time_us, position: None });
        }
        let counts = match transaction_bytes {
            Some(size) => Counts {
                offered: 1,
                offered_bytes: size as u64,
                offered_cancels: key.is_cancel.into(),
                offered_fair_cancels: key.is_fair_cancel.into(),
                ..Counts::default()
            },
            None => Counts { offered_reads: 1, ..Counts::default() },
        };
        self.add_counts(key, counts).send_lag.record_duration(key.compute_latency(time_us));
    }

    /// Records the first acceptance or the final refusal, at most once per transaction.
    pub fn record_decision(&mut self, key: RequestKey, time_us: u64) {
        self.add_counts(key, Counts::default())
            .decision_latency
            .record_duration(key.compute_latency(time_us));
    }

    pub fn record_confirmation(&mut self, key: RequestKey, time_us: u64, has_failed: bool) {
        let latency = key.compute_latency(time_us);
        let tally =
            self.add_counts(key, Counts { confirmed: 1, failed: has_failed.into(), ..Counts::default() });
        tally.confirm_latency.record_duration(latency);
        if key.is_cancel {
            tally.cancel_latency.record_duration(latency);
        }
        if key.is_fair_cancel {
            tally.fair_cancel_latency.record_duration(latency);
        }
        let millisecond = (time_us / 1000) as usize;
        self.confirmation_counts.resize(self.confirmation_counts.len().max(millisecond + 1), 0);
        self.confirmation_counts[millisecond] += 1;
    }

    pub fn record_refusal(&mut self, key: RequestKey, time_us: u64) {
        let counts = Counts { refused: 1, refused_cancels: key.is_cancel.into(), ..Counts::default() };
        self.add_counts(key, counts).refusal_latency.record_duration(key.compute_latency(time_us));
    }

    pub fn record_expiry(&mut self, key: RequestKey) {
        self.add_counts(key, Counts { expired: 1, ..Counts::default() });
    }

    pub fn record_read(&mut self, key: RequestKey, time_us: u64) {
        let tally = self.add_counts(key, Counts { verified_reads: 1, ..Counts::default() });
        tally.read_latency.record_duration(key.compute_latency(time_us));
    }

    pub fn count_error(&mut self, category: &str, error: &ClientError) {
        self.count_cause(format!("{category}: {}", format_cause(error)));
    }

    pub fn count_cause(&mut self, cause: String) {
        *self.causes.entry(cause).or_default() += 1;
    }

    /// Adds all that was recorded to `measurements`, whose `run` is set.
    pub fn complete_measurements(self, mut measurements: Measurements) -> Measurements {
        for (second, tallies) in self.tallies.into_iter().enumerate() {
            let regions = self.region_names.iter().zip(tallies);
            for (region, tally) in regions.filter(|(_, tally)| tally.counts != Counts::default()) {
                measurements.add_second(region, second, tally);
            }
        }
        let counts = self.confirmation_counts.iter().take((measurements.run.duration_us / 1000) as usize);
        Measurements {
            measured_confirmation_count: counts
                .skip(measurements.run.warm_up_s.saturating_mul(1000) as usize)
                .sum(),
            goodput_per_second: self
                .confirmation_counts
                .chunks(1000)
                .map(|counts| counts.iter().sum())
                .collect(),
            flooder: self.flooder.with_infinite_latencies(),
            causes: self.causes,
            races: self.races,
            ..measurements
        }
    }
}
