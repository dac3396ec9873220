//! Finds out whether overdue transactions are slow or lost, without resending them all.
//!
//! A check sends a copy of an endpoint's oldest overdue transaction to another node. If that node holds it
//! already, or has no capacity, the chain is slow, and the next check waits. Otherwise the next check follows at
//! once with twice as many, so the copies are proportional to the losses and not to the backlog. Another node's claim of a
//! loss counts against the endpoint only once the transaction is confirmed.

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_api::limits::MAX_SUBMISSION_BYTES;
use jonquil_types::limits::MAX_TRANSACTION_BYTES;
use jonquil_types::{MonotonicTime, scale_block_count};

use super::routes::Routes;
use super::streams::{Attempt, Streams};
use super::{Call, CallPurpose, EndpointIndex, Fault, Reply, RouteId};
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
    /// Checks that found no loss since nothing was overdue. It selects the node that gets a first copy, because
    /// one node may cover for another.
    negative_count: usize,
    loss_score: usize,
    /// Checks in which this node has reported another's loss, since its own last confirmation.
    report_count: usize,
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
        let record = &mut self.records[endpoint];
        (record.loss_score, record.report_count) = (record.loss_score.saturating_sub(count), 0);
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
        if is_due && now - record.next_check_at > self.resend_timeout * 2 * CHECKS_PER_TIMEOUT {
            record.negative_count = 0;
        }
        let (mut check, mut postponed) = (None::<(RouteId, Call)>, Vec::new());
        while let Some(&(_, attempt)) = self.records[endpoint].accepted.front().filter(|it| it.0 <= now) {
            if let Some((route, check_at)) = streams.get_check_time(attempt) {
                if remaining_count == 0 || check.as_ref().is_some_and(|(_, call)| !call.has_space()) {
                    break;
                }
                if check_at <= now {
                    let select_target = || {
                        self.select_target(endpoint, route, |it| streams.count_copies(attempt, it), routes)
                    };
                    let (call_route, call) = check.get_or_insert_with(|| (route, Call::new(select_target())));
                    if *call_route != route {
                        break;
                    }
                    streams.add_copy(attempt, call, now);
                    remaining_count -= 1;
                }
                postponed.push((now + self.resend_timeout, attempt));
            }
            self.records[endpoint].accepted.pop_front();
        }
        self.records[endpoint].accepted.extend(postponed);
        let (_, call) = check?;
        self.records[endpoint].is_checking = true;
        Some(Call { purpose: CallPurpose::OverdueCheck(endpoint), ..call })
    }

    /// The copies of one transaction go to each node in turn, so no node can keep it from an honest one.
    fn select_target(
        &self,
        endpoint: EndpointIndex,
        route: RouteId,
        count_copies: impl Fn(EndpointIndex) -> usize,
        routes: &Routes,
    ) -> EndpointIndex {
        let is_first_copy = (0..self.records.len()).all(|index| count_copies(index) == 0);
        let position = if is_first_copy { self.records[endpoint].negative_count } else { 0 };
        let get_cost = |index: EndpointIndex| {
            let record = &self.records[index];
            (count_copies(index), record.loss_score.div_ceil(LOSS_WEIGHT) + record.report_count)
        };
        routes.select_alternative(route, endpoint, position, get_cost).unwrap_or(endpoint)
    }

    pub fn record_losses(
        &mut self,
        endpoint: EndpointIndex,
        count: usize,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let record = &mut self.records[endpoint];
        record.loss_score += count * LOSS_WEIGHT;
        if record.loss_score >= SUSPENSION_SCORE {
            (record.loss_score, record.found_count) = (0, 0);
            routes.record_fault(endpoint, Fault::Dropping, now);
        }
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
        let passed_height =
            routes.get_height(endpoint).max(routes.get_best_height() - self.max_confirmation_lag);
        let is_lost = |(_, reply): &(Attempt, &Reply<C>)| match reply {
            Reply::Pending { was_pending } => !was_pending,
            // The confirmation of a recent height that the endpoint has not passed may be on its way.
            Reply::Confirmed(height, _) => *height < passed_height || call.endpoint == endpoint,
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
        let is_proven = |item: &(Attempt, &Reply<C>)| {
            is_lost(item) && (call.endpoint == endpoint || matches!(item.1, Reply::Confirmed(..)))
        };
        let proven_count = call.iter_attempts(replies).filter(is_proven).count();
        self.records[call.endpoint].report_count += usize::from(loss_count > proven_count);
        self.record_losses(endpoint, proven_count, routes, now);
    }
}
