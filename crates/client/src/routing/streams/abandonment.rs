//! When a session stops waiting for one of its transactions, and how that transaction gets its resolution.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use jonquil_types::{Backoff, MonotonicTime, Now, Transaction, TransactionId};

use super::entry::{Cause, Entry, Position, Refusal, State};
use super::{Stream, StreamKey, Streams};
use crate::routing::routes::Routes;
use crate::routing::{Resolution, TICK_INTERVAL};
use crate::session::Session;

/// A removal waits at most 400 ms for predecessors that no node has accepted. Timers are up to one tick late.
const REMOVAL_TIMEOUT: Duration = Duration::from_millis(400).saturating_sub(TICK_INTERVAL);
/// After this many times `resend_timeout`, a removal also passes accepted predecessors. A faulty node can keep accepting
/// one that cannot pay its fee. A predecessor that is a removal gets three times as long.
const ACCEPTANCE_TIMEOUT_FACTOR: u32 = 2;
/// A skip after an expiry passes no transaction that has this many times `resend_timeout` left.
const MAX_EXPIRY_MARGIN_FACTOR: u32 = 4;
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
    /// In a busy session each of them would otherwise block the next one until that expires too, without end. The time
    /// that it leaves for that block doubles with each expiry since the last confirmation.
    pub(super) fn end_window(&mut self, id: TransactionId, routes: &mut Routes, now: MonotonicTime) {
        let (entry, timeout) = (&self.entries[&id], self.config.resend_timeout);
        let key = entry.get_stream_key();
        let stream = &self.streams[&key];
        let is_expiring = |entry: &Entry, margin| {
            entry.get_window_end() - now < margin
                && now - entry.submitted_at.monotonic > timeout.saturating_mul(ACCEPTANCE_TIMEOUT_FACTOR)
        };
        let iter_later =
            || stream.ids.range((Excluded(entry.get_position()), Unbounded)).map(|(_, id)| &self.entries[id]);
        let last = iter_later().next_back();
        if entry.state != State::Abandoned
            && is_expiring(entry, timeout)
            && let Some(last) = last.filter(|last| !is_expiring(last, timeout))
        {
            let max_margin = (last.get_window_end() - now)
                .clamp(timeout, timeout.saturating_mul(MAX_EXPIRY_MARGIN_FACTOR));
            let margin = Backoff::new(timeout, max_margin).compute_delay(stream.expiry_count);
            let expiring = iter_later().take_while(|later| is_expiring(later, margin));
            let ids = Vec::from_iter(expiring.map(|later| later.transaction.get_id()));
            let has_margin = self.pass_entries(&ids, routes, now);
            self.get_stream(key).expiry_count += u32::from(has_margin);
        }
        self.leave_session(id, now);
    }

    /// Abandons `ids`, which ascend in one stream, up to a removal that their session cannot reissue. Returns whether it has
    /// abandoned all.
    pub(super) fn pass_entries(
        &mut self,
        ids: &[TransactionId],
        routes: &mut Routes,
        now: MonotonicTime,
    ) -> bool {
        let Some(first) = ids.first().map(|id| &self.entries[id]) else { return true };
        let (key, Some(session)) = (first.get_stream_key(), self.get_session(first)) else { return false };
        let times = Vec::from_iter(ids.iter().map(|id| self.entries[id].get_valid_from()));
        let (passed_count, cancels) = session.reissue_removals(&times);
        ids[..passed_count].iter().for_each(|id| self.abandon_entry(*id, routes, now));
        self.add_reissued_cancels(key, cancels, routes, now);
        passed_count == ids.len()
    }

    /// No caller could react to their refusal, so they are resent like transactions that may be pending.
    fn add_reissued_cancels(
        &mut self,
        key: StreamKey,
        cancels: Vec<Transaction>,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        for cancel in cancels {
            let stream = &self.streams[&key];
            let last_id = stream.ids.values().next_back().expect("a stream has an entry");
            let (session, wall) = (stream.session.clone(), self.entries[last_id].get_wall_time(now));
            let mut entry = self.create_entry(key.0, cancel, Now { monotonic: now, wall });
            entry.history.may_be_pending = true;
            self.add_entry(entry, session, routes);
        }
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
            } else if self.needs_fee_check(entry, now) {
                self.check_fees(id, routes, now);
            } else if entry.is_overdue_removal(now) && !self.is_invalid_without_predecessor(entry) {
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

    /// Returns for how many acceptance timeouts `entry` has been submitted and valid.
    pub(super) fn count_acceptance_timeouts(&self, entry: &Entry, now: MonotonicTime) -> u32 {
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
        if entry.get_position() < position
            && self.count_acceptance_timeouts(entry, now) >= 3
            && !session.has_pending_predecessor(entry.get_valid_from())
        {
            self.pass_entries(&[id], routes, now);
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
        let (abandoned_times, cancels) = session.abandon_predecessors(position.0, passes_accepted);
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
        self.add_reissued_cancels(key, cancels, routes, now);
        self.prioritize_stream(key, now);
        self.changed_keys.push_back(key);
    }
}
