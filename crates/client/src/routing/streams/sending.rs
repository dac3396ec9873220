//! Takes the transactions of the streams through the outboxes into calls.

use std::time::Duration;

use jonquil_api::limits::MAX_SUBMISSION_BYTES;
use jonquil_types::{Backoff, MonotonicTime, Transaction, TransactionId};

use super::{Attempt, Entry, Mode, State, StreamKey, Streams};
use crate::routing::routes::Routes;
use crate::routing::{Call, CallId, EndpointIndex, Resolution, RouteId, TICK_INTERVAL};

/// The interval between the copies of one transaction grows to this many times `resend_timeout`.
const MAX_COPY_INTERVAL_FACTOR: u32 = 4;
/// A stream in `Mode::Pacing` sends this many times faster than its transactions were submitted.
const PACING_FACTOR: u32 = 2;

impl Entry {
    fn record_send(&mut self) -> Transaction {
        self.send_count += 1;
        self.open_call_count += 1;
        self.transaction.clone()
    }
}

impl<C> Streams<C> {
    /// Starts a new attempt of the unresolved transaction `id` at the endpoint of its stream.
    pub(super) fn queue_entry(&mut self, id: TransactionId, now: MonotonicTime) {
        let entry = self.entries.get_mut(&id).expect("the transaction is unresolved");
        let stream = self.streams.get_mut(&entry.get_stream_key()).expect("each entry is in a stream");
        self.last_number += 1;
        stream.in_flight_count += usize::from(entry.state != State::InFlight);
        (entry.state, entry.attempt_number, entry.next_copy_at) = (State::InFlight, self.last_number, now);
        (entry.is_queued, entry.was_new) = (true, false);
        let (endpoint, outbox) = (stream.endpoint, &mut self.outboxes[stream.endpoint]);
        let was_empty = outbox.get_send_time().is_none();
        outbox.push_attempt(Attempt::new(id, self.last_number), now);
        if was_empty {
            self.schedule_flush(endpoint, now);
        }
    }

    /// Call it once per tick.
    pub(super) fn advance_paced_streams(&mut self, now: MonotonicTime) {
        for key in std::mem::take(&mut self.paced_keys) {
            if self.streams.get(&key).is_some_and(|stream| stream.mode == Mode::Pacing) {
                self.release_held_entries(key, TICK_INTERVAL * PACING_FACTOR, now);
            }
        }
    }

    /// Queues what the stream `key`, which is in `Mode::Pacing`, got within `duration` of its oldest held transaction.
    pub(super) fn release_held_entries(&mut self, key: StreamKey, duration: Duration, now: MonotonicTime) {
        let entries = self.streams[&key].ids.values().map(|id| (*id, &self.entries[id]));
        let held = entries.filter(|(_, entry)| entry.state == State::Held);
        let held = Vec::from_iter(held.map(|(id, entry)| (id, entry.submitted_at)));
        let count = held.partition_point(|(_, time)| *time - held[0].1 < duration);
        held[..count].iter().for_each(|(id, _)| self.queue_entry(*id, now));
        if count == held.len() {
            self.get_stream(key).mode = Mode::Open;
        } else {
            self.paced_keys.insert(key);
        }
        self.prioritize_stream(key, now);
    }

    /// Lets the unsent transactions of the stream `key` pass a backlog in their own order, if one of them has priority.
    pub(super) fn prioritize_stream(&mut self, key: StreamKey, now: MonotonicTime) {
        let stream = &self.streams[&key];
        let has_priority = self.outboxes[stream.endpoint].can_prioritize(now)
            && stream
                .ids
                .values()
                .rev()
                .map(|id| &self.entries[id])
                .any(|it| it.is_queued && it.has_priority);
        if !has_priority {
            return;
        }
        for &id in stream.ids.values() {
            let entry = self.entries.get_mut(&id).expect("the transaction is unresolved");
            if std::mem::take(&mut entry.is_queued) {
                self.last_number += 1;
                entry.attempt_number = self.last_number;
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

    /// Returns an attempt beside the current one, if the transaction `id` is unresolved on another route than `route`.
    pub fn add_parallel_attempt(
        &mut self,
        route: RouteId,
        id: TransactionId,
        now: MonotonicTime,
    ) -> Option<Attempt> {
        self.entries.get_mut(&id).filter(|entry| entry.route != route)?.record_send();
        self.last_number += 1;
        Some(self.name_predecessor(Attempt::new(id, self.last_number), true, now))
    }

    pub(super) fn schedule_flush(&mut self, endpoint: EndpointIndex, earliest: MonotonicTime) {
        let send_time = self.outboxes[endpoint].get_send_time();
        self.flush_times.set_time(endpoint, send_time.map(|time| time.max(earliest)));
    }

    pub fn get_flush_deadline(&self) -> Option<MonotonicTime> {
        self.flush_times.get_first().map(|(time, _)| time)
    }

    /// Returns the next call that is due, which the caller must start under `id`.
    pub fn build_call(
        &mut self,
        id: CallId,
        routes: &mut Routes,
        now: MonotonicTime,
    ) -> Option<(Call, Vec<Transaction>)> {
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
            let (attempts, transactions) = self.collect_batch(endpoint, limit, routes, now);
            if !attempts.is_empty() {
                self.outboxes[endpoint].start_call(id, attempts.len(), self.config.coalescing_interval, now);
            }
            self.schedule_flush(endpoint, now);
            if !attempts.is_empty() {
                return Some((Call { endpoint, attempts, checked_endpoint: None }, transactions));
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
    ) -> (Vec<Attempt>, Vec<Transaction>) {
        let (mut attempts, mut transactions, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let send_timeout = self.get_send_timeout();
        while attempts.len() < limit
            && byte_count < MAX_SUBMISSION_BYTES
            && let Some(attempt) = self.outboxes[endpoint].pop_attempt()
        {
            let Some(entry) =
                self.entries.get_mut(&attempt.id).filter(|it| it.attempt_number == attempt.number)
            else {
                continue;
            };
            let is_stale = std::mem::take(&mut entry.is_queued) && now - entry.submitted_at > send_timeout;
            if is_stale
                && entry.is_unaccepted()
                && routes.is_overloaded(entry.route, now)
                && !entry.has_priority
            {
                let error = self.outboxes[endpoint]
                    .build_overflow_error()
                    .select_informative(entry.refusal.take().map(|it| *it));
                self.resolve_entry(attempt.id, Resolution::Refused(error), routes, now);
            } else {
                byte_count += entry.transaction.get_size();
                transactions.push(entry.record_send());
                attempts.push(self.name_predecessor(attempt, false, now));
            }
        }
        (attempts, transactions)
    }

    /// Refuses what has waited too long, except cancels and what another node may have.
    fn shed_queue(&mut self, endpoint: EndpointIndex, routes: &mut Routes, now: MonotonicTime) {
        let timeout = self.get_send_timeout();
        let (outbox, entries) = (&mut self.outboxes[endpoint], &self.entries);
        let must_retain = |attempt: Attempt| {
            entries.get(&attempt.id).is_some_and(|it| !it.is_unaccepted() || it.is_priority_cancel())
        };
        let error = outbox.build_overflow_error();
        for attempt in outbox.shed_attempts(timeout, must_retain, now) {
            if self.find_entry(attempt).is_some() {
                self.resolve_entry(attempt.id, Resolution::Refused(error.clone()), routes, now);
            }
        }
    }

    /// Refuses what a paused stream has held too long, if its route is overloaded.
    pub(super) fn shed_held_entries(&mut self, routes: &mut Routes, now: MonotonicTime) {
        let stale_time = now - self.get_send_timeout();
        while let Some(&(time, id)) = self.held_ids.front().filter(|(time, _)| *time < stale_time) {
            self.held_ids.pop_front();
            let is_held = |entry: &&Entry| entry.state == State::Held && entry.submitted_at == time;
            let Some(entry) = self.entries.get(&id).filter(is_held) else { continue };
            let stream = &self.streams[&entry.get_stream_key()];
            let outbox = &self.outboxes[stream.endpoint];
            if routes.is_overloaded(entry.route, now) && entry.is_unaccepted() && !entry.has_priority {
                self.resolve_entry(id, Resolution::Refused(outbox.build_overflow_error()), routes, now);
            }
        }
    }

    /// Returns the route of `attempt` and the time from which it may be copied, or `None` if it never may.
    pub fn get_check_time(&self, attempt: Attempt) -> Option<(RouteId, MonotonicTime)> {
        let entry = self.find_entry(attempt).filter(|entry| self.can_send(entry))?;
        // Another node refuses a copy until it has the oldest transaction of the stream.
        let entries = self.streams[&entry.get_stream_key()].ids.values().map(|id| &self.entries[id]);
        let oldest = entries
            .take_while(|it| it.sequence < entry.sequence)
            .find(|it| it.state != State::Abandoned)
            .unwrap_or(entry);
        let overdue_at = entry.valid_at + self.config.resend_timeout;
        Some((entry.route, overdue_at.max(entry.next_copy_at).max(oldest.next_copy_at)))
    }

    /// Returns the transaction for a check, which [`Self::get_check_time`] has allowed.
    pub fn copy_transaction(&mut self, attempt: Attempt, now: MonotonicTime) -> Transaction {
        let entry = self.entries.get_mut(&attempt.id).expect("the transaction is unresolved");
        let timeout = self.config.resend_timeout;
        entry.copy_count += 1;
        entry.next_copy_at =
            now + Backoff::new(timeout, timeout * MAX_COPY_INTERVAL_FACTOR).compute_delay(entry.copy_count);
        entry.record_send()
    }
}
