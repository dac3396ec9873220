//! Finds out whether overdue transactions are slow or lost, without resending them all.
//!
//! A check sends a copy of an endpoint's oldest overdue transaction to another node. If that node holds it
//! already, or has no capacity, the chain is slow, and the next check waits. Otherwise the next check follows at
//! once with twice as many, so the copies are proportional to the losses and not to the backlog.

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_api::limits::MAX_SUBMISSION_BYTES;
use jonquil_types::limits::MAX_TRANSACTION_BYTES;
use jonquil_types::{MonotonicTime, scale_block_count};

use super::routes::Routes;
use super::streams::{Attempt, Streams};
use super::{Call, CallPurpose, EndpointIndex, Fault, Reply};
use crate::{ClientError, ErrorKind};

/// This many transactions of any size fit in one call.
const MAX_COPY_COUNT: usize = MAX_SUBMISSION_BYTES / MAX_TRANSACTION_BYTES;
/// Checks of one endpoint per `resend_timeout` while they find no loss.
const CHECKS_PER_TIMEOUT: u32 = 4;
/// A loss outweighs this many confirmations, so a node that drops more than 1% is suspended.
const LOSS_WEIGHT: usize = 100;
const SUSPENSION_SCORE: usize = 3 * LOSS_WEIGHT;
/// The heights by which a confirmation may trail the best endpoint.
const MAX_CONFIRMATION_LAG: u64 = 16;

#[derive(Clone, Default)]
struct Record {
    /// What the endpoint has accepted, by the time at which it is overdue. Resolved attempts leave at the front.
    accepted: VecDeque<(MonotonicTime, Attempt)>,
    is_checking: bool,
    next_check_at: MonotonicTime,
    /// The transactions that the previous check found lost or invalid.
    found_count: usize,
    /// Checks that found no loss since nothing was overdue. It selects the node that gets the copies, because
    /// one node may cover for another.
    negative_count: usize,
    loss_score: usize,
}

pub(super) struct OverdueChecks {
    resend_timeout: Duration,
    max_confirmation_lag: u64,
    records: Vec<Record>,
}

impl OverdueChecks {
    pub fn new(endpoint_count: usize, resend_timeout: Duration, block_interval: Duration) -> Self {
        let max_confirmation_lag = scale_block_count(MAX_CONFIRMATION_LAG, block_interval);
        Self { resend_timeout, max_confirmation_lag, records: vec![Record::default(); endpoint_count] }
    }

    pub fn set_timing(&mut self, resend_timeout: Duration, block_interval: Duration) {
        *self = Self {
            records: std::mem::take(&mut self.records),
            ..Self::new(0, resend_timeout, block_interval)
        };
    }

    pub fn record_confirmations(&mut self, endpoint: EndpointIndex, count: usize) {
        let score = &mut self.records[endpoint].loss_score;
        *score = score.saturating_sub(count);
    }

    pub fn start_checks<C>(
        &mut self,
        streams: &mut Streams<C>,
        routes: &Routes,
        now: MonotonicTime,
    ) -> Vec<Call> {
        (0..self.records.len()).filter_map(|index| self.start_check(index, streams, routes, now)).collect()
    }

    fn start_check<C>(
        &mut self,
        endpoint: EndpointIndex,
        streams: &mut Streams<C>,
        routes: &Routes,
        now: MonotonicTime,
    ) -> Option<Call> {
        let record = &mut self.records[endpoint];
        let is_due = !record.is_checking && now >= record.next_check_at;
        let mut remaining_count = if is_due { (record.found_count * 2).clamp(1, MAX_COPY_COUNT) } else { 0 };
        let (mut call, mut call_route) = (Call::new(endpoint), None);
        let mut postponed = Vec::new();
        while let Some(&(_, attempt)) = record.accepted.front().filter(|(due_at, _)| *due_at <= now) {
            if let Some((route, check_at)) = streams.get_check_time(attempt) {
                if remaining_count == 0 || !call.has_space() {
                    break;
                }
                if check_at <= now {
                    if *call_route.get_or_insert(route) != route {
                        break;
                    }
                    streams.add_copy(attempt, &mut call, now);
                    remaining_count -= 1;
                }
                postponed.push((now + self.resend_timeout, attempt));
            }
            record.accepted.pop_front();
        }
        record.accepted.extend(postponed);
        let route = call_route?;
        if now - record.next_check_at > self.resend_timeout * 2 * CHECKS_PER_TIMEOUT {
            record.negative_count = 0;
        }
        record.is_checking = true;
        let position = record.negative_count;
        let get_loss_count = |index: EndpointIndex| self.records[index].loss_score.div_ceil(LOSS_WEIGHT);
        // A suspension can outlast the window, so a node that only waits for its end is better than `endpoint`.
        let target = (routes.select_alternative(route, endpoint, position, get_loss_count))
            .or_else(|| routes.select_successor(route, |index| index == endpoint))
            .unwrap_or(endpoint);
        Some(Call { endpoint: target, purpose: CallPurpose::OverdueCheck(endpoint), ..call })
    }

    pub fn handle_replies<C>(
        &mut self,
        call: &Call,
        replies: &[Reply<C>],
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        if call.purpose == CallPurpose::Submission {
            let accepted = call.iter_attempts(replies).filter(|it| matches!(it.1, Reply::Pending { .. }));
            let due_at = now + self.resend_timeout;
            self.records[call.endpoint].accepted.extend(accepted.map(|(attempt, _)| (due_at, attempt)));
        }
        let CallPurpose::OverdueCheck(endpoint) = call.purpose else { return };
        let is_lost = |(_, reply): &(Attempt, &Reply<C>)| match reply {
            Reply::Pending { was_pending } => !was_pending,
            // The confirmation of a recent height that the endpoint has not passed may be on its way.
            Reply::Confirmed(height, _) => {
                let passed_height =
                    routes.get_height(endpoint).max(routes.get_best_height() - self.max_confirmation_lag);
                *height < passed_height || call.endpoint == endpoint
            }
            Reply::Failed(_) => false,
        };
        let record = &mut self.records[endpoint];
        let loss_count = call.iter_attempts(replies).filter(is_lost).count();
        // Nodes drop an unpaid transaction silently, and its session waits until a copy is refused.
        let is_invalid = |(_, reply): &(Attempt, &Reply<C>)| matches!(reply, Reply::Failed(ClientError::Rpc { error, .. }) if error.kind == ErrorKind::InvalidTransaction);
        record.found_count = loss_count + call.iter_attempts(replies).filter(is_invalid).count();
        record.is_checking = false;
        record.next_check_at = now;
        if record.found_count == 0 {
            record.next_check_at = now + self.resend_timeout / CHECKS_PER_TIMEOUT;
            record.negative_count += 1;
        }
        record.loss_score += loss_count * LOSS_WEIGHT;
        if record.loss_score >= SUSPENSION_SCORE {
            (record.loss_score, record.found_count) = (0, 0);
            routes.record_fault(endpoint, Fault::Dropping, now);
        }
    }
}
