//! Finds the accepted transactions that have become unpaid and block a removal. Nodes drop them without a notification.

use std::time::Duration;

use jonquil_types::{Backoff, MonotonicTime, TransactionId};

use super::entry::{Cause, Entry, Refusal, State};
use super::{StreamKey, Streams};
use crate::routing::routes::Routes;
use crate::routing::{CallPurpose, TICK_INTERVAL};
use crate::session::Session;

/// The first resend makes a node read the balances, and the next one gets its verdict.
pub(super) const FEE_CHECK_DELAY: Backoff =
    Backoff::new(Duration::from_millis(75), Duration::from_millis(300));
const MAX_FEE_CHECK_COUNT: usize = 64;

impl Entry {
    fn is_accepted_removal(&self) -> bool {
        self.is_removal && self.state == State::Pending
    }
}

impl<C> Streams<C> {
    /// Checks begin when a removal is overdue, or earlier after an omission.
    pub(super) fn needs_fee_check(&self, entry: &Entry, now: MonotonicTime) -> bool {
        let has_begun =
            || self.streams[&entry.get_stream_key()].next_fee_check_at > entry.submitted_at.monotonic;
        entry.is_accepted_removal() && (entry.is_overdue_removal(now) || has_begun())
    }

    /// Call it after a confirmation in the stream `key`. A successor that was submitted together with that transaction, at
    /// `submitted_at`, and has no confirmation by the next tick, was omitted from its block.
    pub(super) fn watch_successor(&mut self, key: StreamKey, submitted_at: MonotonicTime) {
        if let Some(&id) = self.streams.get(&key).and_then(|stream| stream.ids.values().next())
            && self.entries[&id].submitted_at.monotonic - submitted_at < self.config.coalescing_interval
        {
            self.watched_ids.push(id);
        }
    }

    /// An omission is evidence of an unpaid fee, so the second check follows at the next tick.
    pub(super) fn check_omissions(&mut self, routes: &Routes, now: MonotonicTime) {
        for id in std::mem::take(&mut self.watched_ids) {
            let Some(key) = self.entries.get(&id).map(Entry::get_stream_key) else { continue };
            let ids = &self.streams[&key].ids;
            let Some(&removal_id) = ids.values().rfind(|id| self.entries[*id].is_accepted_removal()) else {
                continue;
            };
            self.get_stream(key).next_fee_check_at = now;
            self.check_fees(removal_id, routes, now);
            let (stream, due_at) = (self.get_stream(key), now + TICK_INTERVAL / 2);
            (stream.next_fee_check_at, stream.fee_check_delay) = (due_at, FEE_CHECK_DELAY);
            stream.has_checked_omission = true;
            self.timers.set_timer(removal_id, due_at);
        }
    }

    /// Resends the transactions that the accepted removal `id` and any later one wait for.
    /// If they have become unpaid, only the refusal of a resend says so.
    pub(super) fn check_fees(&mut self, id: TransactionId, routes: &Routes, now: MonotonicTime) {
        let removal = &self.entries[&id];
        let is_waiting = |session: &&Session| removal.transaction.get_after() > Some(session.get_floor());
        let Some(session) = self.get_session(removal).filter(is_waiting) else { return };
        let first = self.iter_predecessors(removal).next().unwrap_or(removal);
        let follows_other_router = session.has_pending_predecessor(first.get_valid_from());
        let is_current = removal.convert_time(removal.get_valid_from()) <= now;
        if !is_current
            || self.count_acceptance_timeouts(removal, now) > 0
            || routes.is_overloaded(removal.route, now)
        {
            return;
        }
        let key = removal.get_stream_key();
        let due_at = self.streams[&key].next_fee_check_at;
        if due_at > now {
            return self.timers.set_timer(id, due_at);
        }
        let last_removal =
            self.streams[&key].ids.values().map(|id| &self.entries[id]).rfind(|it| it.is_removal);
        let entries =
            std::iter::once(first).chain(self.iter_predecessors(last_removal.unwrap_or(removal)).skip(1));
        let pending = entries.take_while(|entry| entry.state == State::Pending).take(MAX_FEE_CHECK_COUNT);
        let ids = Vec::from_iter(pending.map(|it| it.transaction.get_id()));
        let stream = self.streams.get_mut(&key).expect("each entry is in a stream");
        let endpoint = stream.endpoint;
        stream.next_fee_check_at = now + stream.fee_check_delay.record_failure();
        stream.sends_predecessors |= follows_other_router;
        self.timers.set_timer(id, stream.next_fee_check_at);
        self.queue_copies(ids, endpoint, CallPurpose::FeeCheck, now);
    }

    /// Call it when a fee check finds that the endpoint has lost `id`. The transactions of that check keep their attempts, because
    /// a new attempt restarts the overdue timeout, which alone leaves an endpoint that drops them.
    pub(super) fn resend_unchecked_successors(&mut self, id: TransactionId, now: MonotonicTime) {
        let (key, position) = (self.entries[&id].get_stream_key(), self.entries[&id].get_position());
        let later_ids = self.streams[&key].ids.range(position..).skip(1).map(|(_, id)| *id);
        let is_unchecked = |id: &TransactionId| {
            self.entries[id].state == State::Pending && self.entries[id].history.open_call_count == 0
        };
        for id in Vec::from_iter(later_ids.filter(is_unchecked)) {
            self.queue_entry(id, now);
        }
        self.prioritize_stream(key, now);
    }

    /// Passes the first transactions of the stream `key`, except removals, if they have become invalid after their acceptance, and an accepted
    /// removal waits behind them. In a failover, each further node would first report them as pending.
    pub(super) fn pass_unpaid_run(&mut self, key: StreamKey, routes: &mut Routes, now: MonotonicTime) {
        let iter_entries = || self.streams[&key].ids.values().map(|id| &self.entries[id]);
        let mut ids = Vec::new();
        for entry in iter_entries().filter(|entry| entry.state != State::Abandoned) {
            match entry.state {
                State::Refused(Refusal { cause: Cause::Invalid, is_provisional, .. })
                    if entry.history.accepted_at.is_some() && !(is_provisional && ids.is_empty()) =>
                {
                    ids.push(entry.transaction.get_id())
                }
                _ => break,
            }
        }
        if ids.first().is_some_and(|id| self.entries[id].state.can_fail_over())
            && iter_entries().any(Entry::is_accepted_removal)
            && self.streams[&key].session.is_some()
        {
            ids.retain(|id| !self.entries[id].is_removal);
            ids.into_iter().for_each(|id| _ = self.try_abandon_invalid_entry(id, routes, now));
            self.get_stream(key).fee_check_delay.reset_delay();
        }
    }
}
