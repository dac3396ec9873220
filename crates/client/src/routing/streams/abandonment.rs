//! When a session stops waiting for one of its transactions, and how that transaction gets its resolution.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use jonquil_types::{Backoff, MonotonicTime, TransactionId};

use super::entry::{Cause, Entry, Position, Refusal, State};
use super::{Attempt, Stream, StreamKey, Streams};
use crate::routing::routes::Routes;
use crate::routing::{Call, CallPurpose, Resolution, TICK_INTERVAL};
use crate::session::Session;

/// A removal waits at most 400 ms for predecessors that no node has accepted. Timers are up to one tick late.
const REMOVAL_TIMEOUT: Duration = Duration::from_millis(400).saturating_sub(TICK_INTERVAL);
/// After this many times `resend_timeout`, a removal also passes accepted predecessors. A faulty node can keep accepting
/// one that cannot pay its fee. A predecessor that is a removal gets three times as long.
const ACCEPTANCE_TIMEOUT_FACTOR: u32 = 2;
/// The first resend makes a node read the balances, which takes up to 50 ms, and the next one gets its verdict.
pub(super) const FEE_CHECK_DELAY: Backoff =
    Backoff::new(Duration::from_millis(75), Duration::from_millis(300));
const MAX_FEE_CHECK_COUNT: usize = 64;
/// How long a transaction waits for the submission of its predecessor, which another thread may have signed.
pub(super) const UNSUBMITTED_TIMEOUT: Duration = Duration::from_millis(100);
/// Replaces it while only payments wait. Their callers store each one first, and can wait long for a database.
const UNSUBMITTED_PAYMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// How often an abandoned transaction is compared with the floor of its session, which other clients raise too.
const FLOOR_CHECK_INTERVAL: Duration = Duration::from_millis(200);

impl Stream {
    /// Returns the time until which `entry` waits for the submission of its predecessor.
    pub(super) fn get_hold_end(&self, entry: &Entry) -> MonotonicTime {
        let must_wait = entry.get_valid_from() > self.last_released
            && self
                .session
                .as_ref()
                .is_some_and(|session| session.is_predecessor_unsubmitted(&entry.transaction));
        entry.submitted_at.monotonic
            + if must_wait { entry.get_unsubmitted_timeout() } else { Duration::ZERO }
    }
}

impl Entry {
    /// Leaves a payment at least half of its remaining window.
    pub(super) fn get_unsubmitted_timeout(&self) -> Duration {
        let max_timeout = if self.is_payment() { UNSUBMITTED_PAYMENT_TIMEOUT } else { UNSUBMITTED_TIMEOUT };
        ((self.get_window_end() - self.submitted_at.monotonic) / 2).clamp(UNSUBMITTED_TIMEOUT, max_timeout)
    }

    pub(super) fn get_removal_deadline(&self) -> Option<MonotonicTime> {
        self.is_removal.then(|| self.submitted_at.monotonic + REMOVAL_TIMEOUT)
    }
}

impl<C> Streams<C> {
    pub(super) fn enter_session(&mut self, entry: &Entry, session: &Session) {
        session.record_submission(&entry.transaction, entry.is_removal);
        let early_window_end =
            Some(entry.get_window_end()).filter(|time| *time < self.get_expiry_time(entry));
        for time in [entry.get_removal_deadline(), early_window_end].into_iter().flatten() {
            self.timers.set_timer(entry.transaction.get_id(), time);
        }
    }

    /// Abandons `id` in its session. A successor that a node has accepted already is resent, for its skip.
    fn leave_session(&mut self, id: TransactionId, now: MonotonicTime) {
        let entry = &self.entries[&id];
        let stream = &self.streams[&entry.get_stream_key()];
        let Some(session) = stream.session.as_ref().filter(|_| entry.state != State::Abandoned) else {
            return;
        };
        session.abandon_transaction(entry.get_valid_from());
        let later_positions = (Excluded(entry.get_position()), Unbounded);
        let successor =
            stream.ids.range(later_positions).find(|(_, id)| self.entries[*id].state != State::Abandoned);
        if let Some((_, &successor_id)) = successor
            && let successor = &self.entries[&successor_id]
            && successor.state == State::Pending
            && successor.get_window_end() > now
            && successor.get_valid_from() < entry.transaction.get_window().expires_at
        {
            self.queue_entry(successor_id, now);
        }
    }

    /// Abandons `id`, whose window has ended, with the overdue successors that would expire before a block has its skip.
    /// In a busy session each of them would otherwise block the next one until that expires too, without end.
    pub(super) fn end_window(&mut self, id: TransactionId, routes: &mut Routes, now: MonotonicTime) {
        let entry = &self.entries[&id];
        let stream = &self.streams[&entry.get_stream_key()];
        let is_expiring = |id: &TransactionId| {
            let later = &self.entries[id];
            let timeout = self.config.resend_timeout;
            later.get_window_end() - now < timeout
                && now - later.submitted_at.monotonic > timeout.saturating_mul(ACCEPTANCE_TIMEOUT_FACTOR)
        };
        let later_ids = || stream.ids.range((Excluded(entry.get_position()), Unbounded)).map(|(_, id)| *id);
        let blocks_session = stream.session.is_some()
            && entry.state != State::Abandoned
            && is_expiring(&id)
            && later_ids().next_back().is_some_and(|id| !is_expiring(&id));
        for later_id in Vec::from_iter(later_ids().take_while(|id| blocks_session && is_expiring(id))) {
            self.abandon_entry(later_id, routes, now);
        }
        self.leave_session(id, now);
    }

    /// Stops sending `id`, and reports it as refused unless a node may have it.
    pub(super) fn abandon_entry(&mut self, id: TransactionId, routes: &mut Routes, now: MonotonicTime) {
        self.leave_session(id, now);
        self.set_state(id, State::Abandoned);
        self.timers.set_timer(id, now);
        if self.entries[&id].history.is_unaccepted() {
            self.refuse_entry(id, routes, now);
        }
    }

    /// Reports `id` if a confirmed transaction has passed it, and returns whether one has.
    pub(super) fn try_supersede_entry(
        &mut self,
        id: TransactionId,
        routes: &mut Routes,
        now: MonotonicTime,
    ) -> bool {
        let entry = &self.entries[&id];
        let successor_id =
            self.get_session(entry).and_then(|it| it.find_confirmed_successor(&entry.transaction));
        if let Some(successor_id) = successor_id {
            self.resolve_entry(id, Resolution::Superseded(successor_id), routes, now);
        }
        successor_id.is_some()
    }

    /// Applies every timeout to the entries with a due timer, so a superfluous timer is harmless.
    pub(super) fn handle_timers(&mut self, routes: &mut Routes, now: MonotonicTime) {
        let mut overdue_removals = BTreeMap::<(StreamKey, bool), Position>::new();
        for id in self.timers.take_due_ids(now) {
            let Some(entry) = self.entries.get(&id) else { continue };
            if entry.state == State::Held
                && now - entry.submitted_at.monotonic >= UNSUBMITTED_TIMEOUT
                && !entry.is_payment()
            {
                let stream =
                    self.streams.get_mut(&entry.get_stream_key()).expect("each entry is in a stream");
                stream.last_released = stream.last_released.max(entry.get_valid_from());
            }
            if entry.state == State::Abandoned {
                if self.get_session(entry).is_some() && !self.try_supersede_entry(id, routes, now) {
                    self.timers.set_timer(id, now + FLOOR_CHECK_INTERVAL);
                }
            } else if entry.state == State::Held && self.is_stale(entry, routes, now) {
                self.refuse_entry(id, routes, now);
            } else if entry.get_window_end() <= now {
                self.end_window(id, routes, now);
            } else if entry.get_removal_deadline().is_none_or(|deadline| deadline > now) {
                continue;
            } else if entry.state == State::Pending {
                self.check_fees(id, routes, now);
            } else if !self.is_invalid_without_predecessor(entry) {
                let passes_accepted =
                    entry.history.refusal_count > 0 && self.count_acceptance_timeouts(entry, now) > 0;
                let position = overdue_removals.entry((entry.get_stream_key(), passes_accepted)).or_default();
                *position = entry.get_position().max(*position);
            }
        }
        for ((key, passes_accepted), position) in overdue_removals {
            self.release_removal(key, position, passes_accepted, routes, now);
        }
    }

    /// Such a removal gains nothing by passing the refused ones before it, whose orders may still execute.
    fn is_invalid_without_predecessor(&self, entry: &Entry) -> bool {
        matches!(entry.state, State::Refused(Refusal { cause: Cause::Invalid, .. }))
            && self.get_session(entry).is_some_and(|it| !it.has_pending_predecessor(entry.get_valid_from()))
    }

    /// Resends the transactions that the accepted, overdue removal `id` and any later one wait for.
    /// If they have become unpaid, only the refusal of a resend says so.
    fn check_fees(&mut self, id: TransactionId, routes: &Routes, now: MonotonicTime) {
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
        let attempts =
            Vec::from_iter(pending.map(|it| Attempt::new(it.transaction.get_id(), it.attempt_number)));
        let stream = self.streams.get_mut(&key).expect("each entry is in a stream");
        let endpoint = stream.endpoint;
        stream.next_fee_check_at = now + stream.fee_check_delay.record_failure();
        stream.sends_predecessors |= follows_other_router;
        self.timers.set_timer(id, stream.next_fee_check_at);
        if attempts.is_empty() {
            return;
        }
        let mut call = self.fee_checks.remove(&endpoint).unwrap_or_else(|| Call::new(endpoint));
        for attempt in attempts {
            if call.has_space() {
                self.add_to_call(attempt, &mut call, now);
                self.get_entry(attempt.id).history.fee_check_count += 1;
            }
        }
        self.fee_checks.insert(endpoint, Call { purpose: CallPurpose::FeeCheck, ..call });
    }

    pub fn take_fee_checks(&mut self) -> impl Iterator<Item = Call> + use<C> {
        std::mem::take(&mut self.fee_checks).into_values()
    }

    /// Returns for how many acceptance timeouts `entry` has been submitted and valid.
    fn count_acceptance_timeouts(&self, entry: &Entry, now: MonotonicTime) -> u32 {
        let age = now - entry.convert_time(entry.get_valid_from());
        age.div_duration_f32(self.config.resend_timeout.saturating_mul(ACCEPTANCE_TIMEOUT_FACTOR)) as u32
    }

    /// Call it when a copy shows that the overdue transaction `id` is uncommitted, at a node that reports no stall.
    pub(super) fn release_blocked_removals(
        &mut self,
        id: TransactionId,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let entry = &self.entries[&id];
        let (key, Some(session)) = (entry.get_stream_key(), self.get_session(entry)) else { return };
        let is_blocked = |later: &&Entry| later.is_removal && self.count_acceptance_timeouts(later, now) > 0;
        let removal = self.streams[&key]
            .ids
            .range(entry.get_position()..)
            .map(|(_, id)| &self.entries[id])
            .rfind(is_blocked);
        let Some(position) = removal.map(Entry::get_position) else { return };
        if self.count_acceptance_timeouts(entry, now) >= 3
            && !session.has_pending_predecessor(entry.get_valid_from())
        {
            session.record_refusal(entry.get_valid_from(), Some(session.get_floor()));
        }
        self.release_removal(key, position, true, routes, now);
    }

    /// Abandons the predecessors of the overdue removal at `position`, and sends it without waiting for any answer.
    fn release_removal(
        &mut self,
        key: StreamKey,
        position: Position,
        passes_accepted: bool,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let Some(Stream { session: Some(session), ids, held_ids, .. }) = self.streams.get(&key) else {
            return;
        };
        let abandoned_times = session.abandon_predecessors(position.0, passes_accepted);
        if abandoned_times.is_empty() && !held_ids.contains_key(&position) {
            return;
        }
        for id in Vec::from_iter(ids.range(..=position).map(|(_, id)| *id)) {
            let (state, valid_from) = (self.entries[&id].state, self.entries[&id].get_valid_from());
            let follows_gap = abandoned_times.first().is_some_and(|first| *first < valid_from);
            if abandoned_times.binary_search(&valid_from).is_ok() {
                self.abandon_entry(id, routes, now);
            } else if state == State::Held
                || state.is_refused()
                || matches!(state, State::Sent | State::Pending) && follows_gap
            {
                self.queue_entry(id, now);
            }
        }
        self.prioritize_stream(key, now);
        self.changed_keys.push_back(key);
    }
}
