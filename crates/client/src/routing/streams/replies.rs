//! What a stream does with a node's replies.
//!
//! A refused transaction goes to another node only together with its stream. One that no node may hold is reported
//! instead if a later transaction of the signer has been accepted, since it would then execute out of order.

use foldhash::HashMap;
use jonquil_api::{ErrorKind, RetryHint};
use jonquil_exchange::{Operation, Payload};
use jonquil_types::{MonotonicTime, TransactionId};

use super::{Attempt, Entry, Mode, State, StreamKey, Streams};
use crate::ClientError;
use crate::routing::routes::Routes;
use crate::routing::{Call, CallId, EndpointIndex, Fault, Reply, Resolution, RouteId};

impl Entry {
    pub(super) fn is_priority_cancel(&self) -> bool {
        self.has_priority && self.is_cancel()
    }

    fn is_cancel(&self) -> bool {
        let is_cancel =
            |item: &Operation| matches!(item, Operation::Cancel { .. } | Operation::CancelAll { .. });
        Payload::from_bytes(self.transaction.get_payload())
            .is_ok_and(|payload| payload.operation.get_items().iter().all(is_cancel))
    }
}

fn is_capacity_refusal(kind: Option<ErrorKind>) -> bool {
    matches!(kind, Some(ErrorKind::RateLimited | ErrorKind::MempoolFull))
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
        let (is_copy, mut refused_route) = (call.checked_endpoint.is_some(), None);
        let mut invalid_ids = HashMap::<StreamKey, Vec<TransactionId>>::default();
        for (attempt @ Attempt { id, number, .. }, reply) in call.attempts.into_iter().zip(replies) {
            if let Some((key, position)) = self.early_confirmations.remove(&id)
                && matches!(reply, Reply::Pending { was_pending: false })
                && let Some(stream) = self.streams.get_mut(&key)
            {
                stream.last_confirmed = stream.last_confirmed.max(position);
            }
            // An older attempt belongs to an earlier submission of the same bytes.
            let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.sequence < number) else {
                continue;
            };
            entry.open_call_count -= 1;
            let (key, is_current) = (entry.get_stream_key(), entry.attempt_number == attempt.number);
            match reply {
                Reply::Confirmed(_, confirmation) => {
                    self.resolve_entry(id, Resolution::Confirmed(confirmation), routes, now);
                }
                Reply::Pending { was_pending } => {
                    entry.was_ever_new |= !was_pending;
                    entry.may_be_pending = true;
                    entry.accepted_at.get_or_insert(now);
                    if is_current && !is_copy {
                        entry.was_new = !was_pending;
                        self.end_attempt(id, State::Accepted);
                    } else if is_current && !was_pending {
                        self.move_stream(key, call.endpoint, now);
                    }
                }
                Reply::Failed(error) => {
                    let kind = error.get_rpc_error().map(|it| it.kind);
                    let is_invalid = kind == Some(ErrorKind::InvalidTransaction);
                    if is_current && is_invalid && entry.state == State::Accepted {
                        // Its endpoint may have lost it, together with a cancel that would name it in every copy.
                        (entry.state, entry.is_invalid, entry.has_valid_successor) =
                            (State::Abandoned, true, false);
                    } else if is_current && is_invalid && !is_copy {
                        invalid_ids.entry(key).or_default().push(id);
                    } else if kind == Some(ErrorKind::PredecessorMissing)
                        && invalid_ids.contains_key(&key)
                        && !entry.is_removal()
                    {
                        for id in invalid_ids.remove(&key).unwrap_or_default() {
                            self.entries.entry(id).and_modify(|earlier| earlier.has_valid_successor = true);
                        }
                    }
                    if is_capacity_refusal(kind) && refused_route.replace(key.0) != Some(key.0) {
                        self.record_saturation(call.endpoint, key.0, routes, now);
                    }
                    self.handle_failure(attempt, is_current && !is_copy, error, routes, now);
                }
            }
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

    fn handle_failure(
        &mut self,
        attempt: Attempt,
        is_current: bool,
        error: ClientError,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let (id, kind, is_node_fault) =
            (attempt.id, error.get_rpc_error().map(|it| it.kind), Fault::from_error(&error).is_some());
        let lacks_predecessor = kind == Some(ErrorKind::PredecessorMissing);
        let is_blocked = lacks_predecessor && self.is_predecessor_unsettled(attempt, now);
        let entry = self.entries.get_mut(&id).expect("the transaction is unresolved");
        // A node that fails internally, as a follower does that loses its upstream, may have forwarded it.
        let is_refusal = matches!(error, ClientError::Unreachable { .. })
            || kind.is_some_and(|kind| kind != ErrorKind::InternalError);
        entry.may_be_pending |= !is_refusal;
        entry.send_count -= usize::from(is_refusal);
        // Nodes that are down or stalled do not count, however many of them come first.
        let is_verdict = !is_node_fault && !is_blocked && kind != Some(ErrorKind::HistoryPruned);
        entry.refusal_count += usize::from(is_current && is_verdict);
        let earlier =
            entry.refusal.take().map(|it| *it).filter(|it| is_node_fault || Fault::from_error(it).is_none());
        entry.refusal = Some(Box::new(error.select_informative(earlier)));
        if is_current {
            entry.is_invalid = kind.is_some_and(|kind| kind.get_retry_hint() == RetryHint::Never);
            entry.has_valid_successor = false;
            let state = if is_blocked {
                State::Blocked
            } else if lacks_predecessor && entry.refusal_count < self.config.max_refusal_count {
                State::Orphaned
            } else {
                State::Refused { can_fail_over: self.decide_failover(id, kind, routes, now) }
            };
            self.end_attempt(id, state);
        }
        if is_current && lacks_predecessor && !is_blocked {
            self.grant_earlier_sends(id);
        }
        let entry = &self.entries[&id];
        if matches!(entry.state, State::Refused { can_fail_over: false } | State::Abandoned)
            && entry.is_unaccepted()
        {
            self.report_refusal(id, routes, now);
        }
    }

    /// Without one more send, an entry before `id` would block its signer until its window ends.
    fn grant_earlier_sends(&mut self, id: TransactionId) {
        let entry = &self.entries[&id];
        for (_, id) in self.streams[&entry.get_stream_key()].ids.range(..entry.sequence) {
            let earlier = self.entries.get_mut(id).expect("the transaction is unresolved");
            earlier.max_send_count = earlier.max_send_count.max(earlier.send_count + 1);
        }
    }

    /// Returns whether the transaction `id`, which was just refused with `kind`, should go to another endpoint.
    /// After a lack of capacity that helps if a few nodes are overloaded or Byzantine, and multiplies the load if all are.
    fn decide_failover(
        &self,
        id: TransactionId,
        kind: Option<ErrorKind>,
        routes: &Routes,
        now: MonotonicTime,
    ) -> bool {
        let entry = &self.entries[&id];
        let key = entry.get_stream_key();
        // Nodes serve cancels first, so one with fewer of them may accept it even in an overload.
        let is_final = is_capacity_refusal(kind)
            && routes.is_overloaded(entry.route, now)
            && !entry.is_priority_cancel();
        !is_final
            && entry.refusal_count < self.config.max_refusal_count
            && self.can_send(entry)
            && (self.select_successor(key, routes).is_some()
                || self.select_last_resort(entry, routes).is_some())
    }

    /// A verdict of a working node is no reason to make the signer's later transactions wait for a suspended one.
    fn select_last_resort(&self, entry: &Entry, routes: &Routes) -> Option<EndpointIndex> {
        let endpoint = self.streams[&entry.get_stream_key()].endpoint;
        let has_only_faults = entry.refusal_count == 0 && !routes.is_available(endpoint);
        has_only_faults.then(|| routes.select_last_resort(entry.route, endpoint, entry.submitted_at))?
    }

    fn select_successor(&self, key: StreamKey, routes: &Routes) -> Option<EndpointIndex> {
        let stream = &self.streams[&key];
        routes.select_successor(key.0, |index| index == stream.endpoint || stream.tried.contains(&index))
    }

    fn end_attempt(&mut self, id: TransactionId, state: State) {
        let entry = self.entries.get_mut(&id).expect("the transaction is unresolved");
        let key = entry.get_stream_key();
        let stream = self.streams.get_mut(&key).expect("each entry is in a stream");
        entry.state = state;
        stream.in_flight_count -= 1;
        if state == State::Accepted {
            stream.record_acceptance(entry);
        }
        // New transactions would name those in flight as their predecessors, and so be refused without end.
        if matches!(state, State::Blocked | State::Orphaned)
            || matches!(state, State::Refused { can_fail_over } if can_fail_over || !entry.is_unaccepted())
        {
            stream.mode = Mode::Draining;
        }
        if stream.mode == Mode::Draining && stream.in_flight_count == 0 {
            self.drained.push_back(key);
        }
    }

    fn report_refusal(&mut self, id: TransactionId, routes: &mut Routes, now: MonotonicTime) {
        if let Some(error) = self.entries.get_mut(&id).and_then(|entry| entry.refusal.take()) {
            self.resolve_entry(id, Resolution::Refused(*error), routes, now);
        }
    }

    pub fn settle_streams(&mut self, routes: &mut Routes, now: MonotonicTime) {
        while let Some(key) = self.drained.pop_front() {
            if self.streams.get(&key).is_some_and(|it| it.mode == Mode::Draining && it.in_flight_count == 0) {
                self.settle_stream(key, routes, now);
            }
        }
    }

    /// Decides on the refused transactions of a stream that has none in flight.
    fn settle_stream(&mut self, key: StreamKey, routes: &mut Routes, now: MonotonicTime) {
        let (stream, successor) = (&self.streams[&key], self.select_successor(key, routes));
        let (mut refused_ids, mut held_ids, mut target, mut must_wait) =
            (Vec::new(), Vec::new(), None, false);
        let is_overloaded = routes.is_overloaded(key.0, now);
        let last_current = stream.ids.iter().rfind(|(_, id)| self.entries[*id].valid_at <= now);
        let current_sequence =
            last_current.map_or(0, |(sequence, _)| *sequence).max(stream.accepted_sequence);
        for id in stream.ids.values() {
            let entry = &self.entries[id];
            // A resend is the only prompt way to an outcome for a transaction that may be pending.
            let is_overtaken = entry.sequence < stream.admitted_sequence && entry.is_unaccepted()
                || entry.is_passed && self.find_nonce_holder(entry, now).is_none();
            let (can_send, has_ended) = (self.can_send(entry), self.has_window_ended(entry, now));
            let next_endpoint = match entry.state {
                _ if is_overtaken || !can_send => None,
                State::Refused { can_fail_over: true } => {
                    successor.or_else(|| self.select_last_resort(entry, routes))
                }
                State::Orphaned => successor.or(Some(stream.endpoint)),
                _ => None,
            };
            let entry = self.entries.get_mut(id).expect("the transaction is unresolved");
            let can_retry_now = |entry: &Entry| {
                !must_wait && (!is_overloaded || !entry.is_unaccepted() || entry.is_priority_cancel())
            };
            match entry.state {
                State::InFlight | State::Accepted | State::Abandoned => {}
                State::Held => held_ids.push(*id),
                _ if next_endpoint.is_some() => target = next_endpoint,
                State::Blocked if target.is_some() => {}
                State::Blocked if can_send && !is_overtaken && can_retry_now(entry) => held_ids.push(*id),
                // The resend of the stream takes it along, as it does a held one.
                State::Blocked if must_wait && can_send && !is_overtaken && entry.is_priority_cancel() => {}
                _ if entry.is_unaccepted() => refused_ids.push(*id),
                _ if entry.is_invalid || entry.is_passed || !can_send || has_ended => {
                    entry.state = State::Abandoned
                }
                // Its resends would make the signer's current transactions wait until its window begins.
                _ if entry.valid_at > now && entry.sequence < current_sequence => {
                    entry.state = State::Abandoned
                }
                _ => must_wait = true,
            }
        }
        refused_ids.into_iter().for_each(|id| self.report_refusal(id, routes, now));
        let Some(stream) = self.streams.get_mut(&key) else { return };
        if let Some(target) = target {
            self.move_stream(key, target, now);
        } else if must_wait {
            let resume_at = now + stream.resume_delay.record_failure();
            stream.mode = Mode::Waiting(resume_at);
            self.resume_times.insert((resume_at, key));
        } else if stream.must_return(key.0, routes, now) {
            self.return_stream(key, routes, now);
        } else if is_overloaded
            && !held_ids.is_empty()
            && held_ids
                .iter()
                .map(|id| &self.entries[id])
                .all(|it| it.state == State::Held && !it.has_priority)
        {
            stream.mode = Mode::Pacing;
            self.paced_keys.insert(key);
        } else {
            stream.mode = Mode::Open;
            held_ids.into_iter().for_each(|id| self.queue_entry(id, now));
            self.prioritize_stream(key, now);
        }
    }
}
