//! Decides whether a refused transaction is resent, reported or abandoned.

use jonquil_types::{MonotonicTime, TransactionId};

use super::entry::{Cause, Entry, Refusal, State};
use super::replies::is_capacity_refusal;
use super::{StreamKey, Streams};
use crate::routing::routes::Routes;
use crate::routing::{EndpointIndex, Resolution};
use crate::session::RefusalDecision;

enum Decision {
    /// Resend the whole stream to this endpoint.
    Move(EndpointIndex),
    /// Resend the whole stream after its `resume_delay`.
    Wait,
    Refuse,
    Abandon,
    SetState(State),
}

impl<C> Streams<C> {
    /// Allows one more send of each transaction at `endpoint` that has used up `max_send_count`.
    pub fn allow_resends(&mut self, endpoint: EndpointIndex) {
        let streams = self.streams.values().filter(|stream| stream.endpoint == endpoint);
        for id in Vec::from_iter(streams.flat_map(|stream| stream.ids.values().copied())) {
            // The refusal of an open call subtracts its send too.
            while let entry = &self.entries[&id]
                && !self.can_send(entry)
                && entry.history.send_count > entry.history.open_call_count as usize
            {
                self.get_entry(id).history.send_count -= 1;
            }
        }
    }

    /// Decides on the refused transactions of a stream that has none in flight.
    pub(super) fn review_refusals(&mut self, key: StreamKey, routes: &mut Routes, now: MonotonicTime) {
        self.pass_unpaid_run(key, routes, now);
        let stream = &self.streams[&key];
        let ids = stream.ids.values().rev().filter(|id| self.entries[*id].state.is_refused());
        let (mut target, mut must_wait) = (None, false);
        let (mut final_decisions, mut is_run_untried) = (Vec::new(), false);
        let (mut follows_refused_removal, mut blocks_removal) = (false, false);
        let mut blocked_ids = Vec::new();
        for id in Vec::from_iter(ids.take(stream.refused_count).copied()).into_iter().rev() {
            let entry = &self.entries[&id];
            let decision = match entry.state {
                State::Refused(refusal) => self.decide_on_refused(entry, refusal, routes, now),
                _ if target.is_some() => continue,
                _ => self.decide_on_blocked(entry, must_wait, routes, now),
            };
            let is_blocked = entry.state == State::Blocked || entry.state.lacks_predecessor();
            blocks_removal |= follows_refused_removal && is_blocked && entry.is_priority_removal();
            follows_refused_removal |= entry.is_removal && !is_blocked;
            is_run_untried |= entry.is_removal
                && entry.history.refusal_count == 1
                && matches!(entry.state, State::Refused(Refusal { cause: Cause::Invalid, .. }));
            self.get_stream(key).sends_predecessors |= is_blocked;
            match decision {
                Decision::Move(endpoint) => target = target.or(Some(endpoint)),
                Decision::Wait => must_wait = true,
                Decision::Refuse | Decision::Abandon => final_decisions.push((id, decision)),
                Decision::SetState(State::Held) => blocked_ids.push(id),
                Decision::SetState(state) => self.set_state(id, state),
            }
        }
        blocked_ids.iter().for_each(|id| self.set_state(*id, State::Held));
        // Newest first, because a removal stays while it has a successor.
        let mut retains_removal = false;
        for (id, decision) in final_decisions.into_iter().rev() {
            retains_removal |= !match decision {
                Decision::Refuse => self.refuse_entry(id, routes, now),
                _ => self.try_abandon_invalid_entry(id, routes, now),
            };
        }
        if retains_removal {
            must_wait = true;
            // The timer of a held removal would resend the stream to the same endpoint, which cancels `resume_at`.
            blocked_ids.retain(|id| self.entries.get(id).is_some_and(|entry| entry.state == State::Held));
            blocked_ids.into_iter().for_each(|id| self.set_state(id, State::Blocked));
        }
        if let Some(stream) = self.streams.get(&key).filter(|_| must_wait && target.is_none()) {
            // A node includes an unpaid removal only if one call has its successor too.
            let must_repeat = is_run_untried
                && stream.tried.is_empty()
                && stream.session.as_ref().is_some_and(|it| it.is_blocked_by_refused_removal());
            target =
                self.select_verdict_endpoint(key, routes, now).or(must_repeat.then_some(stream.endpoint));
        }
        let Some(stream) = self.streams.get_mut(&key) else { return };
        if let Some(target) = target {
            self.move_stream(key, target, now);
        } else if must_wait {
            // The node has had capacity for the later removal, so a backoff would only delay that one.
            if blocks_removal {
                stream.resume_delay.reset_delay();
            }
            let resume_at = now + stream.resume_delay.record_failure();
            self.schedule_resume(key, resume_at);
        } else if stream.must_return(key.0, routes, now) {
            self.return_stream(key, routes, now);
        }
    }

    fn decide_on_refused(
        &self,
        entry: &Entry,
        refusal: Refusal,
        routes: &Routes,
        now: MonotonicTime,
    ) -> Decision {
        let stream = &self.streams[&entry.get_stream_key()];
        let has_ended = entry.transaction.get_window().expires_at <= self.block_time.latest
            || entry.get_window_end() <= now && stream.session.is_none();
        if refusal.cause == Cause::MissingPredecessor && entry.history.refusal_count == 1 {
            Decision::Move(stream.endpoint)
        } else if refusal.can_fail_over
            && let Some(endpoint) = self.select_failover_endpoint(entry, routes)
        {
            Decision::Move(endpoint)
        } else if refusal.is_provisional && !has_ended {
            Decision::Wait
        } else if entry.history.is_unaccepted() {
            Decision::Refuse
        } else if refusal.cause == Cause::Invalid {
            Decision::Abandon
        } else if self.can_send(entry) && !has_ended {
            // A resend is the only prompt way to an outcome for a transaction that may be pending.
            Decision::Wait
        } else {
            Decision::SetState(State::Pending)
        }
    }

    /// With `must_wait`, a predecessor of `entry` is resent only after a delay.
    fn decide_on_blocked(
        &self,
        entry: &Entry,
        must_wait: bool,
        routes: &Routes,
        now: MonotonicTime,
    ) -> Decision {
        let is_shed = routes.is_overloaded(entry.route, now) && !entry.is_priority_removal();
        if is_shed && entry.history.is_unaccepted() {
            Decision::Refuse
        } else if must_wait {
            Decision::Wait
        } else {
            Decision::SetState(State::Held)
        }
    }

    /// A verdict of a working node is no reason to make the stream wait for a suspended one.
    pub(super) fn select_failover_endpoint(&self, entry: &Entry, routes: &Routes) -> Option<EndpointIndex> {
        let stream = &self.streams[&entry.get_stream_key()];
        let is_tried = |index| index == stream.endpoint || stream.tried.contains(&index);
        // The stream may have left an endpoint for another transaction. One that collects blocking verdicts must move on.
        let can_return = !stream.session.as_ref().is_some_and(|it| it.is_blocked_by_refused_removal());
        let has_refused = |index| !can_return || entry.history.refusers.contains(&index);
        let successor = routes.select_successor(entry.route, is_tried);
        successor.or_else(|| routes.select_successor(entry.route, has_refused)).or_else(|| {
            let has_only_faults = entry.history.refusal_count == 0 && !routes.is_available(stream.endpoint);
            let submitted_at = entry.submitted_at.monotonic;
            has_only_faults.then(|| routes.select_last_resort(entry.route, stream.endpoint, submitted_at))?
        })
    }

    /// Reports `id`, which every node that got it from this router has refused. All refusals come from here. Without an
    /// answer, the error is `QueueFull`. Returns false if `id` is a removal that must be resent for its successor.
    pub(super) fn refuse_entry(
        &mut self,
        id: TransactionId,
        routes: &mut Routes,
        now: MonotonicTime,
    ) -> bool {
        if self.try_refuse_entry(id, routes, now) {
            return true;
        }
        let entry = &self.entries[&id];
        let lacks_capacity = entry.history.error.as_deref().is_none_or(is_capacity_refusal);
        if entry.is_priority_removal() || !lacks_capacity {
            return false;
        }
        // A signer above its fair rate could otherwise keep any backlog of cancels, so its successors are shed too.
        let key = entry.get_stream_key();
        let find_last_id = |streams: &Self| streams.streams[&key].ids.values().next_back().copied();
        while let Some(last_id) = find_last_id(self)
            && last_id != id
        {
            let last = &self.entries[&last_id];
            if !last.history.is_unaccepted() || last.is_priority_removal() {
                return false;
            }
            self.try_refuse_entry(last_id, routes, now);
            if self.entries.contains_key(&last_id) {
                return false;
            }
        }
        self.try_refuse_entry(id, routes, now)
    }

    fn try_refuse_entry(&mut self, id: TransactionId, routes: &mut Routes, now: MonotonicTime) -> bool {
        let entry = self.entries.get_mut(&id).expect("the transaction is unresolved");
        let stream = &self.streams[&entry.get_stream_key()];
        assert!(entry.history.is_unaccepted(), "a transaction that may be pending is never refused");
        let decision = stream
            .session
            .as_ref()
            .map_or(RefusalDecision::Report, |it| it.decide_refusal(entry.get_valid_from()));
        if decision == RefusalDecision::Report {
            let error = match entry.history.error.take() {
                Some(error) => *error,
                None => self.outboxes[stream.endpoint].build_overflow_error(),
            };
            self.resolve_entry(id, Resolution::Refused(error), routes, now);
            return true;
        }
        entry.history.may_be_pending = decision == RefusalDecision::MayBePending;
        if entry.state != State::Abandoned {
            let refusal = Refusal { cause: Cause::Unavailable, can_fail_over: false, is_provisional: false };
            let state = if entry.state.is_refused() { entry.state } else { State::Refused(refusal) };
            self.set_state(id, state);
        }
        decision == RefusalDecision::MayBePending
    }
}
