//! When a session stops waiting for one of its transactions, and how that transaction gets its resolution.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use jonquil_types::{MonotonicTime, TransactionId};

use super::entry::{Cause, Entry, Position, Refusal, State};
use super::{Stream, StreamKey, Streams};
use crate::routing::routes::Routes;
use crate::routing::{Resolution, TICK_INTERVAL};
use crate::session::Session;
use crate::session::gate::{Reason, compute_omission_deadline};

/// A removal waits at most 400 ms for predecessors that no node has accepted. Timers are up to one tick late.
const REMOVAL_TIMEOUT: Duration = Duration::from_millis(400).saturating_sub(TICK_INTERVAL);
/// After this many times `resend_timeout`, a removal also passes accepted predecessors. A faulty node can keep accepting
/// one that cannot pay its fee.
const ACCEPTANCE_TIMEOUT_FACTOR: u32 = 2;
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

    pub(super) fn is_overdue_removal(&self, now: MonotonicTime) -> bool {
        self.get_removal_deadline().is_some_and(|deadline| deadline <= now)
    }

    fn get_removal_deadline(&self) -> Option<MonotonicTime> {
        self.is_removal.then(|| self.submitted_at.monotonic + REMOVAL_TIMEOUT)
    }
}

impl<C> Streams<C> {
    pub(super) fn enter_session(&mut self, entry: &Entry, session: &Session) {
        if !self.streams.contains_key(&entry.get_stream_key()) {
            session.apply_block_time(self.block_time.latest, false);
        }
        session.record_submission(&entry.transaction, entry.is_removal);
        let early_window_end =
            Some(entry.get_window_end()).filter(|time| *time < self.get_expiry_time(entry));
        for time in [entry.get_removal_deadline(), early_window_end].into_iter().flatten() {
            self.timers.set_timer(entry.transaction.get_id(), time);
        }
    }

    /// Resends the successor of the abandoned `id`, for its skip, if a node has accepted that already.
    fn resend_successor(&mut self, id: TransactionId, now: MonotonicTime) {
        let entry = &self.entries[&id];
        let stream = &self.streams[&entry.get_stream_key()];
        if stream.session.is_none() || entry.state == State::Abandoned {
            return;
        }
        let later_positions = (Excluded(entry.get_position()), Unbounded);
        let successor =
            stream.ids.range(later_positions).find(|(_, id)| self.entries[*id].state != State::Abandoned);
        if let Some((_, &successor_id)) = successor
            && let successor = &self.entries[&successor_id]
            && successor.state == State::Pending
            && successor.transaction.get_window().expires_at > self.block_time.latest
            && successor.get_valid_from() < entry.transaction.get_window().expires_at
        {
            self.queue_entry(successor_id, now);
        }
    }

    /// Returns false if `id` must be resent, because its session retains it.
    pub(super) fn try_abandon_invalid_entry(
        &mut self,
        id: TransactionId,
        routes: &mut Routes,
        now: MonotonicTime,
    ) -> bool {
        let entry = &self.entries[&id];
        let is_abandoned =
            self.get_session(entry).is_none_or(|it| it.try_abandon_invalid(entry.get_valid_from()));
        if is_abandoned {
            self.abandon_entry(id, routes, now);
        }
        is_abandoned
    }

    /// Call it when the session has abandoned `id`.
    fn abandon_entry(&mut self, id: TransactionId, routes: &mut Routes, now: MonotonicTime) {
        self.resend_successor(id, now);
        self.stop_entry(id, routes, now);
    }

    /// Stops sending `id`, and reports it as refused unless a node may have it.
    pub(super) fn stop_entry(&mut self, id: TransactionId, routes: &mut Routes, now: MonotonicTime) {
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
            if entry.get_window_end() <= now {
                self.mark_overdue(id);
            }
            let entry = &self.entries[&id];
            if entry.state == State::Abandoned {
                if self.get_session(entry).is_some() && !self.try_supersede_entry(id, routes, now) {
                    self.timers.set_timer(id, now + FLOOR_CHECK_INTERVAL);
                }
            } else if entry.state == State::Held && self.is_stale(entry, routes, now) {
                self.refuse_entry(id, routes, now);
            } else if self.needs_fee_check(entry, now) {
                self.check_fees(id, routes, now);
            } else if entry.is_overdue_removal(now) && !self.is_invalid_without_predecessor(entry) {
                let passes_accepted =
                    entry.history.refusal_count > 0 && self.find_omission(entry, now).is_some();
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

    /// Returns for how many acceptance timeouts `entry` has been submitted and valid.
    pub(super) fn count_acceptance_timeouts(&self, entry: &Entry, now: MonotonicTime) -> u32 {
        let age = now - entry.convert_time(entry.get_valid_from());
        age.div_duration_f32(self.config.resend_timeout.saturating_mul(ACCEPTANCE_TIMEOUT_FACTOR)) as u32
    }

    /// Returns the reason for which `removal` passes accepted predecessors, once the chain has had the time to include them.
    fn find_omission(&self, removal: &Entry, now: MonotonicTime) -> Option<Reason> {
        let (block_time, timeout) =
            (self.block_time.latest, self.config.resend_timeout.saturating_mul(ACCEPTANCE_TIMEOUT_FACTOR));
        let deadline = compute_omission_deadline(
            removal.get_valid_from(),
            removal.submitted_at.wall,
            removal.submission_block_time,
            timeout,
        );
        // The deadline is too early if the clock was behind and the block time stale.
        (deadline <= block_time && now - removal.submitted_at.monotonic >= timeout)
            .then_some(Reason::Omitted { block_time, deadline })
    }

    /// Call it when a copy shows that the overdue transaction `id` is uncommitted, at a node that reports no stall.
    pub(super) fn release_blocked_removals(
        &mut self,
        id: TransactionId,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let entry = &self.entries[&id];
        let (key, Some(_)) = (entry.get_stream_key(), self.get_session(entry)) else { return };
        let iter_removals = || {
            let later = self.streams[&key].ids.range(entry.get_position()..).map(|(_, id)| &self.entries[id]);
            later.filter(|later| later.is_removal && self.count_acceptance_timeouts(later, now) > 0)
        };
        let position =
            iter_removals().rfind(|it| self.find_omission(it, now).is_some()).map(Entry::get_position);
        let Some(position) = position else {
            if iter_removals().next().is_some() {
                self.get_stream(key).uncommitted_id = Some(id);
            }
            return;
        };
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
        let removal = ids.get(&position).map(|id| &self.entries[id]).filter(|_| passes_accepted);
        let omission = removal.and_then(|removal| self.find_omission(removal, now));
        let abandoned_times = session.abandon_predecessors(position.0, omission);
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
