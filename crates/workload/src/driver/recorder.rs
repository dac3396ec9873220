//! Turns the steps of requests into tallies, history events and the violations that one client can see.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use jonquil_client::{ClientError, Confirmation, Outcome, VerificationError, VerifiedHeader};
use jonquil_exchange::Receipt;
use jonquil_types::{Counters, Height, TransactionId};

use super::schedule::ScheduleSummary;
use crate::check::ShownBlocks;
use crate::report::{Counts, Measurements, Tally};
use crate::violation::ViolationLog;
use crate::{HistoryEvent, HistoryWriter, ReceiptDigest, ViolationKind};

/// Finer buckets would make up most of the report.
const LATENCY_RESOLUTION_US: u64 = 100;

pub(super) enum Event {
    Request(RequestEvent),
    /// Every request has been sent.
    ScheduleEnded(Result<ScheduleSummary>),
}

pub(super) struct RequestEvent {
    pub key: RequestKey,
    /// When the step happened, which is earlier than when it is recorded.
    pub time_us: u64,
    pub step: Step,
}

#[derive(Clone, Copy)]
pub(super) struct RequestKey {
    pub at_us: u64,
    pub region: u32,
    pub account: u32,
    pub is_cancel: bool,
    pub is_fair_cancel: bool,
}

pub(super) enum Step {
    /// `transaction_bytes` is `None` for a read.
    Sent {
        transaction_bytes: Option<usize>,
    },
    /// The driver had too many outstanding requests.
    Dropped,
    Resolved {
        id: TransactionId,
        outcome: Outcome,
        accepted_at_us: Option<u64>,
    },
    Read {
        started_at_us: u64,
        min_height: Height,
        header: Result<Arc<VerifiedHeader>, ClientError>,
    },
    /// A second node has proved a transaction that was confirmed at `first_height`.
    Audited {
        first_height: Height,
        second: Confirmation,
    },
}

#[derive(Default)]
pub(super) struct Recorder {
    region_names: Vec<String>,
    /// By scheduled second, then by region.
    tallies: Vec<Vec<Tally>>,
    /// The number of confirmations that were verified in each millisecond.
    confirmation_counts: Vec<u32>,
    total: Counts,
    outstanding_count: u64,
    causes: Counters,
    shown_blocks: ShownBlocks,
    /// Consecutive outcomes mostly share their block, which then needs no second look.
    last_header: Option<Arc<VerifiedHeader>>,
    violations: ViolationLog,
    history: Option<HistoryWriter>,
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

impl Recorder {
    pub fn new(region_names: Vec<String>, history: Option<HistoryWriter>) -> Self {
        Self { region_names, history, ..Self::default() }
    }

    pub fn count_outstanding(&self) -> u64 {
        self.outstanding_count
    }

    pub fn format_progress(&self) -> String {
        let Counts { offered, confirmed, refused, .. } = self.total;
        format!(
            "{offered} sent, {confirmed} confirmed, {refused} refused, {} outstanding",
            self.outstanding_count
        )
    }

    pub fn record_event(&mut self, RequestEvent { key, time_us, step }: RequestEvent) -> Result<()> {
        let delay = key.compute_latency(time_us);
        match step {
            Step::Sent { .. } => self.outstanding_count += 1,
            Step::Dropped | Step::Resolved { .. } | Step::Read { .. } => self.outstanding_count -= 1,
            Step::Audited { .. } => {}
        }
        match step {
            Step::Sent { transaction_bytes } => {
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
                self.add_counts(key, counts).send_lag.record_duration(delay);
            }
            Step::Dropped => self.count_cause("not sent: too many outstanding requests".into()),
            Step::Resolved { id, outcome, accepted_at_us } => {
                let is_answered = matches!(outcome, Outcome::Confirmed(_) | Outcome::Refused(_));
                if let Some(decided_at_us) = accepted_at_us.or(is_answered.then_some(time_us)) {
                    let latency = key.compute_latency(decided_at_us);
                    self.add_counts(key, Counts::default()).decision_latency.record_duration(latency);
                }
                self.record_outcome(key, time_us, id, outcome)?;
            }
            Step::Read { started_at_us, min_height, header: Ok(header) } => {
                self.record_read(key, started_at_us..time_us, min_height, header)?;
            }
            Step::Read { header: Err(error), .. } => self.record_error("read error", &error),
            Step::Audited { first_height, second } => {
                let (id, height) = (second.transaction_id, second.get_height());
                if height != first_height {
                    let detail =
                        format_args!("transaction {id} is confirmed at heights {first_height} and {height}");
                    self.violations.add_violation(ViolationKind::DuplicateTransaction, detail);
                }
                self.record_block(second.header)?;
            }
        }
        Ok(())
    }

    fn record_read(
        &mut self,
        key: RequestKey,
        time_us: Range<u64>,
        min_height: Height,
        header: Arc<VerifiedHeader>,
    ) -> Result<()> {
        let (account, height) = (key.account, header.header.height);
        if height < min_height {
            let detail = format_args!("account {account} read height {height} after {min_height}");
            self.violations.add_violation(ViolationKind::StaleRead, detail);
        }
        self.add_counts(key, Counts { verified_reads: 1, ..Counts::default() })
            .read_latency
            .record_duration(key.compute_latency(time_us.end));
        self.record_block(header)?;
        self.write_event(HistoryEvent::Read {
            account,
            height,
            started_at_us: time_us.start,
            shown_at_us: time_us.end,
        })
    }

    fn record_outcome(
        &mut self,
        key: RequestKey,
        time_us: u64,
        id: TransactionId,
        outcome: Outcome,
    ) -> Result<()> {
        match outcome {
            Outcome::Confirmed(confirmation) => self.record_confirmation(key, time_us, confirmation),
            Outcome::Refused(error) => {
                let counts =
                    Counts { refused: 1, refused_cancels: key.is_cancel.into(), ..Counts::default() };
                self.add_counts(key, counts).refusal_latency.record_duration(key.compute_latency(time_us));
                self.record_error("refused", &error);
                self.write_event(HistoryEvent::Refused { id })
            }
            Outcome::Expired => {
                self.add_counts(key, Counts { expired: 1, ..Counts::default() });
                self.write_event(HistoryEvent::Expired { id })
            }
            Outcome::Unknown(error) => {
                self.record_error("unknown outcome", &error);
                Ok(())
            }
        }
    }

    fn record_confirmation(
        &mut self,
        key: RequestKey,
        time_us: u64,
        confirmation: Confirmation,
    ) -> Result<()> {
        let failure = match Receipt::from_bytes(&confirmation.receipt_bytes) {
            Ok(receipt) => {
                receipt.get_failure_reason().map(|reason| format!("confirmed as failed: {reason:?}"))
            }
            Err(error) => Some(format!("confirmed as failed: {error}")),
        };
        let counts = Counts { confirmed: 1, failed: failure.is_some().into(), ..Counts::default() };
        let latency = key.compute_latency(time_us);
        let tally = self.add_counts(key, counts);
        tally.confirm_latency.record_duration(latency);
        if key.is_cancel {
            tally.cancel_latency.record_duration(latency);
        }
        if key.is_fair_cancel {
            tally.fair_cancel_latency.record_duration(latency);
        }
        failure.into_iter().for_each(|cause| self.count_cause(cause));
        let millisecond = (time_us / 1000) as usize;
        self.confirmation_counts.resize(self.confirmation_counts.len().max(millisecond + 1), 0);
        self.confirmation_counts[millisecond] += 1;
        let event = HistoryEvent::Confirmed {
            id: confirmation.transaction_id,
            account: key.account,
            height: confirmation.get_height(),
            receipt: ReceiptDigest::new(&confirmation.receipt_bytes),
            shown_at_us: time_us,
        };
        self.record_block(confirmation.header)?;
        self.write_event(event)
    }

    fn record_block(&mut self, verified: Arc<VerifiedHeader>) -> Result<()> {
        if self.last_header.replace(verified.clone()).is_some_and(|last| Arc::ptr_eq(&last, &verified)) {
            return Ok(());
        }
        let (height, block_id, result_hash) =
            (verified.header.height, verified.block_id, verified.result.compute_hash());
        if self.shown_blocks.insert_block(height, block_id, result_hash, &mut self.violations) {
            self.write_event(HistoryEvent::Block { height, block_id, result_hash })?;
        }
        Ok(())
    }

    /// Returns the tally of the request, for its latency.
    fn add_counts(&mut self, key: RequestKey, counts: Counts) -> &mut Tally {
        let (second, region_count) = ((key.at_us / 1_000_000) as usize, self.region_names.len());
        self.tallies.resize_with(self.tallies.len().max(second + 1), || vec![Tally::default(); region_count]);
        self.total.add_counts(&counts);
        let tally = &mut self.tallies[second][key.region as usize];
        tally.counts.add_counts(&counts);
        tally
    }

    fn record_error(&mut self, category: &str, error: &ClientError) {
        if let ClientError::Verification { error: VerificationError::ConflictingCertificates(_), .. } = error
        {
            self.violations.add_violation(ViolationKind::Fork, format_args!("{error}"));
        }
        self.count_cause(format!("{category}: {}", format_cause(error)));
    }

    fn count_cause(&mut self, cause: String) {
        *self.causes.entry(cause).or_default() += 1;
    }

    fn write_event(&mut self, event: HistoryEvent) -> Result<()> {
        self.history.as_mut().map_or(Ok(()), |history| history.write_event(event))
    }

    /// Closes the history, and adds all that was recorded to `measurements`, whose `run` is set.
    pub fn complete_measurements(self, mut measurements: Measurements) -> Result<Measurements> {
        self.history.map(HistoryWriter::finish_file).transpose()?;
        for (second, tallies) in self.tallies.into_iter().enumerate() {
            let regions = self.region_names.iter().zip(tallies);
            for (region, tally) in regions.filter(|(_, tally)| tally.counts != Counts::default()) {
                measurements.add_second(region, second, tally);
            }
        }
        let counts = self.confirmation_counts.iter().take((measurements.run.duration_us / 1000) as usize);
        measurements.measured_confirmation_count = counts
            .skip(measurements.run.warm_up_s.saturating_mul(1000) as usize)
            .copied()
            .map(u64::from)
            .sum();
        Ok(Measurements {
            causes: self.causes,
            violations: self.violations.into_violations(),
            ..measurements
        })
    }
}
