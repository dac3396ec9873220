//! Applies a node's replies to the entries.

use jonquil_api::{ErrorKind, RetryHint};
use jonquil_types::{MonotonicTime, Timestamp, Transaction, TransactionId};

use super::entry::{Cause, Entry, Refusal, State};
use super::{Attempt, CallItem, StreamKey, Streams};
use crate::ClientError;
use crate::routing::routes::Routes;
use crate::routing::{Call, CallId, CallPurpose, EndpointIndex, Fault, Reply, RouteId};
use crate::session::Session;

fn get_kind(error: &ClientError) -> Option<ErrorKind> {
    error.get_rpc_error().map(|error| error.kind)
}

pub(super) fn is_capacity_refusal(error: &ClientError) -> bool {
    matches!(get_kind(error), Some(ErrorKind::RateLimited | ErrorKind::MempoolFull))
}

/// Whether an honest node has neither kept nor forwarded the transaction. One that fails internally, as a follower does
/// that loses its upstream, may have. So may one whose error this release does not know.
fn is_refusal(error: &ClientError) -> bool {
    matches!(error, ClientError::Unreachable { .. })
        || is_capacity_refusal(error)
        || matches!(
            get_kind(error),
            Some(
                ErrorKind::ChainStalled
                    | ErrorKind::NodeBehind
                    | ErrorKind::HistoryPruned
                    | ErrorKind::InvalidTransaction
                    | ErrorKind::InvalidParams
                    | ErrorKind::PredecessorMissing
            )
        )
}

fn requires_other_node(error: &ClientError) -> bool {
    get_kind(error).is_some_and(|kind| kind.get_retry_hint() == RetryHint::OtherNode)
}

/// Nodes that are down, stalled or unable to answer do not count, however many of them come first.
fn is_verdict(error: &ClientError) -> bool {
    Fault::from_error(error).is_none() && !requires_other_node(error)
}

pub(super) fn get_cause(error: &ClientError) -> Cause {
    match get_kind(error) {
        Some(ErrorKind::PredecessorMissing) => Cause::MissingPredecessor,
        Some(kind) if kind.get_retry_hint() == RetryHint::Never => Cause::Invalid,
        _ => Cause::Unavailable,
    }
}

/// The router that has the submission of `transaction` may be gone, so this one keeps the session current.
/// Returns whether the reply is progress.
fn record_predecessor_reply<C>(
    session: &Session,
    transaction: &Transaction,
    sent_floor: Timestamp,
    reply: Reply<C>,
) -> bool {
    let valid_from = transaction.get_window().valid_from;
    match reply {
        Reply::Confirmed(..) => session.record_confirmation(transaction),
        Reply::Pending { .. } => return session.record_copy_acceptance(valid_from),
        Reply::Failed(error) => match get_cause(&error) {
            Cause::Invalid
                if !session.has_pending_predecessor(valid_from) && session.get_floor() == sent_floor =>
            {
                return session.try_abandon_invalid(valid_from);
            }
            Cause::Invalid | Cause::Unavailable if is_verdict(&error) => {
                session.record_refusal(valid_from);
                return false;
            }
            _ => return false,
        },
    }
    true
}

impl<C> Streams<C> {
    pub fn handle_replies(
        &mut self,
        id: CallId,
        call: Call,
        replies: Vec<Reply<C>>,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        self.outboxes[call.endpoint].end_call(id);
        self.schedule_flush(call.endpoint, now);
        let (is_copy, mut refused_route) = (call.purpose != CallPurpose::Submission, None);
        let is_foreign_copy = match call.purpose {
            CallPurpose::OverdueCheck(acceptor) => acceptor != call.endpoint,
            purpose => purpose == CallPurpose::Spread,
        };
        let (mut has_progress, answers) = (false, self.collect_answers(&call, &replies));
        for (item, reply) in call.items.into_iter().zip(replies) {
            let attempt @ Attempt { id, number, .. } = match item {
                // The next send carries the predecessors that did not fit.
                CallItem::Attempt(attempt) => Attempt {
                    is_pipelined: std::mem::take(&mut has_progress) || attempt.is_pipelined,
                    ..attempt
                },
                CallItem::Skip => continue,
                CallItem::Predecessor(session, transaction, floor) => {
                    if !(is_foreign_copy && matches!(reply, Reply::Failed(_))) {
                        has_progress |= record_predecessor_reply(&session, &transaction, floor, reply);
                    }
                    continue;
                }
            };
            // An older attempt belongs to an earlier submission of the same bytes.
            let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.sequence < number) else {
                continue;
            };
            entry.history.open_call_count -= 1;
            let expected_state = if is_copy { State::Pending } else { State::Sent };
            let (key, is_current) = (
                entry.get_stream_key(),
                entry.attempt_number == number
                    && entry.state == expected_state
                    && call.purpose != CallPurpose::Spread,
            );
            let is_uncommitted = match &reply {
                Reply::Failed(error) => get_cause(error) == Cause::MissingPredecessor,
                reply => matches!(reply, Reply::Pending { .. }),
            };
            self.streams.get_mut(&key).expect("each entry is in a stream").is_served =
                !matches!(&reply, Reply::Failed(error) if get_cause(error) == Cause::Unavailable);
            match reply {
                Reply::Confirmed(_, confirmation) => self.confirm_entry(id, confirmation, routes, now),
                Reply::Pending { was_pending } => {
                    let was_lost = is_current && !was_pending && entry.history.accepted_at.is_some();
                    self.handle_acceptance(id, is_current, now);
                    if was_lost && call.purpose == CallPurpose::FeeCheck {
                        self.reset_send_counts(key);
                        self.resend_unchecked_successors(id, now);
                    } else if was_lost && is_copy {
                        self.handle_reported_loss(id, call.endpoint, now);
                    } else if was_lost {
                        self.resend_successors(id, now);
                    } else if is_current
                        && is_foreign_copy
                        && routes.is_preferred(key.0, call.endpoint, self.streams[&key].endpoint)
                    {
                        // It may have accepted this one itself, before a false report of a loss moved the stream.
                        self.spread_stream(id, call.endpoint, now);
                    }
                }
                Reply::Failed(error) => {
                    if is_capacity_refusal(&error) && refused_route.replace(key.0) != Some(key.0) {
                        self.record_saturation(call.endpoint, key.0, routes, now);
                    }
                    let is_decisive = is_current
                        && (!is_copy || self.judge_copy_refusal(id, call.endpoint, &error, routes, now));
                    self.handle_failure(attempt, call.endpoint, is_decisive, error, routes, now);
                }
            }
            if is_current && is_copy && is_uncommitted {
                self.release_blocked_removals(id, routes, now);
            }
        }
        for (key, answers) in answers {
            self.pass_blocking_removals(key, call.endpoint, &answers, routes, now);
        }
    }

    fn handle_acceptance(&mut self, id: TransactionId, is_current: bool, now: MonotonicTime) {
        let history = &mut self.get_entry(id).history;
        history.may_be_pending = true;
        history.accepted_at.get_or_insert(now);
        let entry = &self.entries[&id];
        if let Some(session) = self.get_session(entry)
            && entry.state != State::Abandoned
        {
            session.record_acceptance(&entry.transaction);
        }
        if is_current && entry.state == State::Sent {
            if entry.is_overdue_removal(now) {
                self.timers.set_timer(id, now);
            }
            self.set_state(id, State::Pending);
        }
    }

    /// Call it when a copy has found a loss in the stream `key`. Endpoints that drop its transactions could otherwise use up
    /// `max_send_count` before an honest one gets them. The intervals of the checks limit the rate of these resends.
    pub(super) fn reset_send_counts(&mut self, key: StreamKey) {
        for id in self.streams[&key].ids.values() {
            let history = &mut self.entries.get_mut(id).expect("the transaction is unresolved").history;
            // The refusal of an open call subtracts its send.
            (history.send_count, history.fee_check_count) = (history.open_call_count as usize, 0);
        }
    }

    /// A node that has dropped `id` behind a gap has also dropped the successors that it had accepted.
    fn resend_successors(&mut self, id: TransactionId, now: MonotonicTime) {
        let entry = &self.entries[&id];
        let later_ids = self.streams[&entry.get_stream_key()].ids.range(entry.get_position()..).skip(1);
        let is_dropped = |id: &TransactionId| {
            self.entries[id].state == State::Pending && self.entries[id].attempt_number < entry.attempt_number
        };
        for id in Vec::from_iter(later_ids.map(|(_, id)| *id).take_while(is_dropped)) {
            self.queue_entry(id, now);
        }
    }

    /// A route is overloaded for as long as `max_refusal_count` of its endpoints are saturated, or all available ones.
    fn record_saturation(
        &mut self,
        endpoint: EndpointIndex,
        route: RouteId,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        self.outboxes[endpoint].record_saturation(now);
        let mut end_times = Vec::from_iter(
            routes.iter_available(route).map(|index| self.outboxes[index].get_saturation_end()),
        );
        end_times.sort_unstable();
        if let Some(&end_time) = end_times.iter().rev().take(self.config.max_refusal_count.max(1)).next_back()
        {
            routes.record_overload(route, end_time);
        }
    }

    /// Without `is_decisive`, the failure changes only the history of the entry.
    fn handle_failure(
        &mut self,
        attempt: Attempt,
        endpoint: EndpointIndex,
        is_decisive: bool,
        error: ClientError,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let (id, cause) = (attempt.id, get_cause(&error));
        let history = &mut self.get_entry(id).history;
        history.may_be_pending |= !is_refusal(&error);
        history.send_count -= usize::from(is_refusal(&error) || requires_other_node(&error));
        if is_decisive {
            let state = if cause == Cause::MissingPredecessor && attempt.is_pipelined {
                State::Blocked
            } else {
                State::Refused(self.record_refusal(attempt, endpoint, &error, routes, now))
            };
            self.set_state(id, state);
            if self.entries[&id].is_overdue_removal(now) {
                self.timers.set_timer(id, now);
            }
        }
        let entry = self.get_entry(id);
        entry.history.record_error(error);
        let is_final = matches!(
            entry.state,
            State::Abandoned | State::Refused(Refusal { can_fail_over: false, is_provisional: false, .. })
        );
        let must_report = is_final && entry.history.is_unaccepted();
        if !(cause == Cause::Invalid && self.try_supersede_entry(id, routes, now)) && must_report {
            self.refuse_entry(id, routes, now);
        }
    }

    fn record_refusal(
        &mut self,
        attempt: Attempt,
        endpoint: EndpointIndex,
        error: &ClientError,
        routes: &Routes,
        now: MonotonicTime,
    ) -> Refusal {
        let cause = get_cause(error);
        let is_verdict = is_verdict(error);
        let history = &mut self.get_entry(attempt.id).history;
        // The nodes that lacked its predecessor have not judged the transaction itself.
        let is_outdated = |earlier: &mut Box<_>| {
            is_verdict
                && cause != Cause::MissingPredecessor
                && get_cause(earlier) == Cause::MissingPredecessor
        };
        if history.error.take_if(is_outdated).is_some() {
            (history.refusal_count, history.verdict_endpoint_count) = (0, 0);
            history.refusers.clear();
        }
        history.record_refuser(endpoint, is_verdict);
        history.refusal_count += usize::from(is_verdict);
        let entry = &self.entries[&attempt.id];
        let session = self.get_session(entry).filter(|_| is_verdict);
        // A transaction can lack its fee until its predecessors have executed.
        let awaits_predecessor = (entry.is_removal || cause == Cause::Invalid)
            && session.zip(attempt.floor).is_some_and(|(session, floor)| {
                session.has_pending_predecessor(entry.get_valid_from()) || session.get_floor() > floor
            });
        if let Some(session) = session.filter(|_| cause != Cause::MissingPredecessor) {
            session.record_refusal(entry.get_valid_from());
        }
        // A failover helps if a few nodes are overloaded or Byzantine, and multiplies the load if all are. Nodes serve
        // removals first, so one with fewer of them may accept it even then.
        let is_shed = is_capacity_refusal(error)
            && routes.is_overloaded(entry.route, now)
            && !entry.is_priority_removal();
        let can_fail_over = !is_shed
            && entry.history.verdict_endpoint_count < self.config.max_refusal_count
            && self.can_send(entry)
            && self.select_failover_endpoint(entry, routes).is_some();
        Refusal {
            cause,
            can_fail_over,
            is_provisional: !is_shed && (awaits_predecessor || self.is_provisional(entry, cause)),
        }
    }

    fn is_provisional(&self, entry: &Entry, cause: Cause) -> bool {
        let mut earlier_ids = self.streams[&entry.get_stream_key()].ids.range(..entry.get_position());
        let previous = earlier_ids.next_back().map(|(_, id)| &self.entries[id]);
        match cause {
            // An account without a balance can pay for a cancel only once the order exists.
            Cause::Invalid => {
                entry.is_removal
                    && match self.get_session(entry) {
                        Some(session) => session.has_abandoned_order(entry.get_valid_from()),
                        None => {
                            entry.attempt_number
                                <= self.streams[&entry.get_stream_key()].last_confirmation_number
                                || self.iter_predecessors(entry).any(|it| !it.is_removal && !it.is_payment())
                        }
                    }
            }
            // Its confirmation is the prompt way to the outcome of the transaction that it has passed, or is about to.
            Cause::Unavailable => {
                let is_passed = |it: &Entry| {
                    it.state == State::Abandoned || it.state.is_refused() && it.history.may_be_pending
                };
                entry.is_removal && previous.is_some_and(is_passed)
            }
            // Its timeouts abandon the predecessor.
            Cause::MissingPredecessor if entry.is_removal && self.get_session(entry).is_some() => true,
            Cause::MissingPredecessor => {
                // Another process may submit that predecessor at any time in the window.
                let awaits_other_sender =
                    previous.map(Entry::get_valid_from) != entry.transaction.get_after();
                awaits_other_sender || entry.history.refusal_count < self.config.max_refusal_count
            }
        }
    }
}
