//! Turns the steps of requests into tallies, history events and the violations that one client can see.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use jonquil_client::{ClientError, Confirmation, Outcome, VerificationError, VerifiedHeader};
use jonquil_exchange::Receipt;
use jonquil_types::{Header, Height, TransactionId};

use crate::check::ShownBlocks;
use crate::report::{
    ClientTrace, Counts, Measurements, OutcomeTallies, RequestKey, RunDescription, TraceSampler,
};
use crate::violation::ViolationLog;
use crate::{HistoryEvent, HistoryWriter, ReceiptDigest, ViolationKind};

pub(super) enum Event {
    Request(RequestEvent),
    /// Every request has been sent.
    ScheduleEnded(Result<RunDescription>),
}

pub(super) struct RequestEvent {
    pub key: RequestKey,
    /// When the step happened, which is earlier than when it is recorded.
    pub time_us: u64,
    pub step: Step,
}

pub(super) struct Resolution {
    pub id: TransactionId,
    pub outcome: Outcome,
    pub submitted_at_us: u64,
    pub accepted_at_us: Option<u64>,
    /// See [`ClientTrace::delivery`].
    pub delivery: Option<(usize, u64)>,
    pub abandonment_reason: Option<&'static str>,
}

pub(super) enum Step {
    Sent {
        /// The ID and the size in bytes; `None` for a read.
        transaction: Option<(TransactionId, usize)>,
    },
    /// The driver had too many outstanding requests.
    Dropped,
    Resolved(Resolution),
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
    tallies: OutcomeTallies,
    sampler: TraceSampler,
    outstanding_count: u64,
    shown_blocks: ShownBlocks,
    /// Consecutive outcomes mostly share their block, which then needs no second look.
    last_header: Option<Arc<VerifiedHeader>>,
    violations: ViolationLog,
    history: Option<HistoryWriter>,
}

impl Recorder {
    pub fn new(region_names: Vec<String>, history: Option<HistoryWriter>) -> Self {
        Self { tallies: OutcomeTallies::new(region_names), history, ..Self::default() }
    }

    pub fn count_outstanding(&self) -> u64 {
        self.outstanding_count
    }

    pub fn take_sampler(&mut self) -> TraceSampler {
        std::mem::take(&mut self.sampler)
    }

    pub fn format_progress(&self) -> String {
        let Counts { offered, confirmed, refused, .. } = self.tallies.get_total();
        format!(
            "{offered} sent, {confirmed} confirmed, {refused} refused, {} outstanding",
            self.outstanding_count
        )
    }

    pub fn record_event(&mut self, RequestEvent { key, time_us, step }: RequestEvent) -> Result<()> {
        match step {
            Step::Sent { .. } => self.outstanding_count += 1,
            Step::Dropped | Step::Resolved(_) | Step::Read { .. } => self.outstanding_count -= 1,
            Step::Audited { .. } => {}
        }
        match step {
            Step::Sent { transaction: None } => self.tallies.record_send(key, time_us, None),
            Step::Sent { transaction: Some((id, size)) } => {
                self.tallies.record_send(key, time_us, Some(size));
                self.write_event(HistoryEvent::Signed { id, sequence: key.sequence })?;
            }
            Step::Dropped => self.tallies.count_cause("not sent: too many outstanding requests".into()),
            Step::Resolved(Resolution {
                id,
                outcome,
                submitted_at_us,
                accepted_at_us,
                delivery,
                abandonment_reason,
            }) => {
                if let Some(reason) = abandonment_reason {
                    self.tallies.count_cause(format!("abandoned: {reason}"));
                }
                if let Outcome::Confirmed(confirmation) = &outcome {
                    let Header { height, proposer, time: block_time, .. } = confirmation.header.header;
                    self.sampler.offer_trace(ClientTrace {
                        key,
                        submitted_at_us,
                        accepted_at_us,
                        delivery,
                        verified_at_us: time_us,
                        height,
                        proposer,
                        block_time,
                    });
                }
                let is_answered = matches!(outcome, Outcome::Confirmed(_) | Outcome::Refused(_));
                if let Some(decided_at_us) = accepted_at_us.or(is_answered.then_some(time_us)) {
                    self.tallies.record_decision(key, decided_at_us);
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
        self.tallies.record_read(key, time_us.end);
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
                self.tallies.record_refusal(key, time_us);
                self.record_error(if key.is_flood { "flooder refused" } else { "refused" }, &error);
                self.write_event(HistoryEvent::Refused { id })
            }
            Outcome::Expired => {
                self.tallies.record_expiry(key);
                self.write_event(HistoryEvent::Expired { id })
            }
            Outcome::Unknown(error) => {
                self.record_error(
                    if key.is_flood { "flooder's unknown outcome" } else { "unknown outcome" },
                    &error,
                );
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
        self.tallies.record_confirmation(key, time_us, failure.is_some());
        self.tallies.record_position(key, (confirmation.get_height(), confirmation.index));
        failure.into_iter().for_each(|cause| self.tallies.count_cause(cause));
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

    fn record_error(&mut self, category: &str, error: &ClientError) {
        if let ClientError::Verification { error: VerificationError::ConflictingCertificates(_), .. } = error
        {
            self.violations.add_violation(ViolationKind::Fork, format_args!("{error}"));
        }
        self.tallies.count_error(category, error);
    }

    fn write_event(&mut self, event: HistoryEvent) -> Result<()> {
        self.history.as_mut().map_or(Ok(()), |history| history.write_event(event))
    }

    /// Closes the history, and adds all that was recorded to `measurements`, whose `run` is set.
    pub fn complete_measurements(self, mut measurements: Measurements) -> Result<Measurements> {
        self.history.map(HistoryWriter::finish_file).transpose()?;
        measurements.violations = self.violations.into_violations();
        Ok(self.tallies.complete_measurements(measurements))
    }
}
