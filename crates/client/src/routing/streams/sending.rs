//! Takes the transactions of the streams through the outboxes into calls.

use std::time::Duration;

use jonquil_api::limits::{MAX_SUBMISSION_BYTES, MAX_SUBMISSION_COUNT};
use jonquil_types::{Backoff, MonotonicTime, Timestamp, Transaction, TransactionId};

use super::entry::{Entry, State};
use super::{StreamKey, Streams};
use crate::routing::routes::Routes;
use crate::routing::{Call, CallId, EndpointIndex, RouteId, TICK_INTERVAL};
use crate::session::Session;

/// The interval between the copies of one transaction grows to this many times `resend_timeout`.
const MAX_COPY_INTERVAL_FACTOR: u32 = 4;
/// In an overload, a stream sends its held transactions this many times faster than they were submitted. The refusal of
/// a burst would pause it again.
const PACING_FACTOR: u32 = 2;

/// One turn of a transaction at one endpoint. A move of its stream supersedes it.
#[derive(Clone, Copy)]
pub(in crate::routing) struct Attempt {
    pub(super) id: TransactionId,
    pub(super) number: u64,
    /// When it was sent, another send of its stream was unanswered.
    pub(super) is_pipelined: bool,
    /// For a removal or a transaction that may be pending, the floor of its session when it was sent.
    pub(super) floor: Option<Timestamp>,
}

/// Why a transaction is in a call.
pub(in crate::routing) enum CallItem {
    Attempt(Attempt),
    /// The reply to the next item covers it.
    Skip,
    /// Another route or client has its submission. The timestamp is the floor of the session when it was sent.
    Predecessor(Session, Transaction, Timestamp),
}

impl Attempt {
    pub(super) fn new(id: TransactionId, number: u64) -> Self {
        Self { id, number, is_pipelined: false, floor: None }
    }
}

impl Call {
    /// Returns the `after` of `transaction`, or that of its skip.
    fn push_transaction(
        &mut self,
        item: CallItem,
        transaction: Transaction,
        session: Option<&Session>,
    ) -> Option<Timestamp> {
        let after = match session.and_then(|session| session.sign_skip(&transaction)) {
            Some(skip) => self.push_transaction(CallItem::Skip, skip, None),
            None => transaction.get_after(),
        };
        self.byte_count += transaction.get_size();
        self.items.push(item);
        self.transactions.push(transaction);
        after
    }

    /// Whether one more attempt fits, behind one more predecessor, each with a skip.
    pub(in crate::routing) fn has_space(&self) -> bool {
        self.items.len() + 4 <= MAX_SUBMISSION_COUNT && self.byte_count < MAX_SUBMISSION_BYTES
    }
}

impl<C> Streams<C> {
    /// Starts a new attempt of the unresolved transaction `id` at the endpoint of its stream.
    pub(super) fn queue_entry(&mut self, id: TransactionId, now: MonotonicTime) {
        let entry = self.entries.get_mut(&id).expect("the transaction is unresolved");
        let stream = self.streams.get_mut(&entry.get_stream_key()).expect("each entry is in a stream");
        self.last_number += 1;
        stream.set_state(entry, State::Queued { is_prioritized: false });
        (entry.attempt_number, entry.next_copy_at) = (self.last_number, now);
        let (endpoint, outbox) = (stream.endpoint, &mut self.outboxes[stream.endpoint]);
        let was_empty = outbox.get_send_time().is_none();
        outbox.push_attempt(Attempt::new(id, self.last_number), now);
        if was_empty {
            self.schedule_flush(endpoint, now);
        }
    }

    /// Queues the held transactions of the stream `key`, which has no refused one, up to the first that must wait.
    pub(super) fn release_held_entries(&mut self, key: StreamKey, routes: &Routes, now: MonotonicTime) {
        if self.waiting_keys.contains(&key) {
            return;
        }
        let stream = &self.streams[&key];
        let mut held_entries = stream.held_ids.values().map(|id| &self.entries[id]);
        let Some(first_time) = held_entries.clone().next().map(|entry| entry.submitted_at.monotonic) else {
            return;
        };
        let is_paced = routes.is_overloaded(key.0, now) && !held_entries.any(|entry| entry.has_priority);
        let pacing_end = first_time + TICK_INTERVAL * PACING_FACTOR;
        let first_number = self.last_number;
        while let stream = &self.streams[&key]
            && let Some(&id) = stream.held_ids.values().next()
        {
            let entry = &self.entries[&id];
            if stream.get_hold_end(entry) > now || is_paced && entry.submitted_at.monotonic >= pacing_end {
                self.waiting_keys.insert(key);
                break;
            }
            self.queue_entry(id, now);
        }
        if self.last_number > first_number {
            self.prioritize_stream(key, now);
        }
    }

    /// Lets the unsent transactions of the stream `key` pass a backlog in their own order, if one of them has priority.
    pub(super) fn prioritize_stream(&mut self, key: StreamKey, now: MonotonicTime) {
        const ORDINARY: State = State::Queued { is_prioritized: false };
        let Some(stream) = self.streams.get(&key) else { return };
        let needs_priority = |entry: &Entry| entry.state == ORDINARY && entry.has_priority;
        let has_priority = self.outboxes[stream.endpoint].can_prioritize(now)
            && stream.ids.values().rev().any(|id| needs_priority(&self.entries[id]));
        if !has_priority {
            return;
        }
        for &id in stream.ids.values() {
            let entry = self.entries.get_mut(&id).expect("the transaction is unresolved");
            if entry.state == ORDINARY {
                self.last_number += 1;
                (entry.state, entry.attempt_number) =
                    (State::Queued { is_prioritized: true }, self.last_number);
                self.outboxes[stream.endpoint].push_priority_attempt(Attempt::new(id, self.last_number));
            }
        }
        self.schedule_flush(stream.endpoint, now);
    }

    /// Returns the longest wait in an outbox, and from a submission to a send in an overload. With a node's
    /// longest wait for credit, it makes one second by default.
    pub(super) fn get_send_timeout(&self) -> Duration {
        self.config.resend_timeout * 2 / 5
    }

    /// Whether the unsent `entry` has waited too long in an overload, and can be refused.
    pub(super) fn is_stale(&self, entry: &Entry, routes: &Routes, now: MonotonicTime) -> bool {
        now - entry.submitted_at.monotonic >= self.get_send_timeout()
            && entry.history.is_unaccepted()
            && routes.is_overloaded(entry.route, now)
            && !entry.has_priority
    }

    /// Returns an attempt beside the current one, if the transaction `id` is unresolved on another route than `route`.
    pub fn create_parallel_attempt(&mut self, route: RouteId, id: TransactionId) -> Option<Attempt> {
        self.entries.get(&id).filter(|entry| entry.route != route)?;
        self.last_number += 1;
        Some(Attempt::new(id, self.last_number))
    }

    pub(super) fn schedule_flush(&mut self, endpoint: EndpointIndex, earliest: MonotonicTime) {
        let send_time = self.outboxes[endpoint].get_send_time();
        self.flush_times.set_time(endpoint, send_time.map(|time| time.max(earliest)));
    }

    pub fn get_flush_deadline(&self) -> Option<MonotonicTime> {
        self.flush_times.get_first().map(|(time, _)| time)
    }

    /// Returns the next call that is due, which the caller must start under `id`.
    pub fn build_call(&mut self, id: CallId, routes: &mut Routes, now: MonotonicTime) -> Option<Call> {
        while let Some((_, endpoint)) = self.flush_times.get_first().filter(|(time, _)| *time <= now) {
            let limit = self.outboxes[endpoint].get_call_limit(now);
            if limit == 0 {
                // A trial closes the window of an idle node too. Its answer or its timeout ends it.
                if !routes.is_leaving(endpoint) && !self.outboxes[endpoint].is_on_trial() {
                    self.shed_queue(endpoint, routes, now);
                }
                self.schedule_flush(endpoint, now + TICK_INTERVAL);
                continue;
            }
            let call = self.collect_batch(endpoint, limit, routes, now);
            if !call.items.is_empty() {
                self.outboxes[endpoint].start_call(
                    id,
                    call.items.len(),
                    self.config.coalescing_interval,
                    now,
                );
            }
            self.schedule_flush(endpoint, now);
            if !call.items.is_empty() {
                return Some(call);
            }
        }
        None
    }

    fn collect_batch(
        &mut self,
        endpoint: EndpointIndex,
        limit: usize,
        routes: &mut Routes,
        now: MonotonicTime,
    ) -> Call {
        let mut call = Call::new(endpoint);
        while call.items.len() < limit
            && call.has_space()
            && let Some(attempt) = self.outboxes[endpoint].pop_attempt()
        {
            let Some(entry @ &Entry { state: State::Queued { is_prioritized }, .. }) =
                self.find_entry(attempt)
            else {
                continue;
            };
            if !is_prioritized && self.is_stale(entry, routes, now) {
                self.refuse_entry(attempt.id, routes, now);
            } else {
                self.add_to_call(attempt, &mut call, now);
                self.set_state(attempt.id, State::Sent);
            }
        }
        call
    }

    /// Appends the transaction of `attempt` to `call`, behind what a node needs to admit it. Every send comes from here.
    pub fn add_to_call(&mut self, mut attempt: Attempt, call: &mut Call, now: MonotonicTime) {
        let entry = &self.entries[&attempt.id];
        let (stream, valid_from) = (&self.streams[&entry.get_stream_key()], entry.get_valid_from());
        let session = stream.session.as_ref();
        if let Some(session) = session.filter(|_| stream.sends_predecessors) {
            let start =
                self.iter_predecessors(entry).next_back().map(Entry::get_valid_from).unwrap_or_default();
            let gap = valid_from.min(start + Duration::from_micros(1))..valid_from;
            // Until a node lacks an unsubmitted predecessor, it may be pending through another channel.
            if now - entry.submitted_at.monotonic >= entry.get_unsubmitted_timeout()
                || valid_from <= stream.last_released
            {
                session.abandon_unsubmitted(gap.clone());
            }
            for copy in session.copy_transactions(gap) {
                if !call.has_space() {
                    break;
                }
                call.push_transaction(
                    CallItem::Predecessor(session.clone(), copy.clone(), session.get_floor()),
                    copy,
                    Some(session),
                );
            }
        }
        attempt.is_pipelined = stream.sent_count + stream.refused_count > 0;
        attempt.floor =
            session.filter(|_| entry.is_removal || entry.history.may_be_pending).map(Session::get_floor);
        let after = call.push_transaction(CallItem::Attempt(attempt), entry.transaction.clone(), session);
        let Entry { history, sent_after, .. } = self.get_entry(attempt.id);
        *sent_after = after;
        history.send_count += 1;
        history.open_call_count += 1;
    }

    /// Refuses what has waited too long, except removals with priority and what another node may have.
    fn shed_queue(&mut self, endpoint: EndpointIndex, routes: &mut Routes, now: MonotonicTime) {
        let timeout = self.get_send_timeout();
        let (outbox, entries) = (&mut self.outboxes[endpoint], &self.entries);
        let must_retain = |attempt: Attempt| {
            entries.get(&attempt.id).is_some_and(|it| !it.history.is_unaccepted() || it.is_priority_removal())
        };
        for attempt in outbox.shed_attempts(timeout, must_retain, now) {
            if self.find_entry(attempt).is_some() {
                self.refuse_entry(attempt.id, routes, now);
            }
        }
    }

    /// Returns the entry of `attempt`, unless it is resolved or the attempt is superseded.
    fn find_entry(&self, attempt: Attempt) -> Option<&Entry> {
        self.entries.get(&attempt.id).filter(|entry| entry.attempt_number == attempt.number)
    }

    /// Returns the route of `attempt` and the time from which it may be copied, or `None` if it never may.
    pub fn get_check_time(&self, attempt: Attempt) -> Option<(RouteId, MonotonicTime)> {
        let entry = self.find_entry(attempt).filter(|it| it.state == State::Pending && self.can_send(it))?;
        // Another node refuses a copy until it has the oldest transaction of the stream.
        let oldest = self.iter_predecessors(entry).next().unwrap_or(entry);
        let overdue_at = entry.convert_time(entry.get_valid_from()) + self.config.resend_timeout;
        Some((entry.route, overdue_at.max(entry.next_copy_at).max(oldest.next_copy_at)))
    }

    /// Appends a copy for a check, which [`Self::get_check_time`] has allowed.
    pub fn add_copy(&mut self, attempt: Attempt, call: &mut Call, now: MonotonicTime) {
        let timeout = self.config.resend_timeout;
        let entry = self.get_entry(attempt.id);
        entry.history.copy_endpoints.push(call.endpoint);
        entry.history.copied_at = now;
        let intervals = Backoff::new(timeout, timeout * MAX_COPY_INTERVAL_FACTOR);
        entry.next_copy_at = now + intervals.compute_delay(entry.history.copy_endpoints.len() as u32);
        self.add_to_call(attempt, call, now);
    }
}
