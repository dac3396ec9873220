//! Applies the verified block time to the sessions that are overdue, and resends the transactions that then need a skip.

use std::collections::{BTreeMap, BTreeSet};

use jonquil_types::{MonotonicTime, Timestamp, TransactionId};

use super::entry::{Position, State};
use super::{StreamKey, Streams};
use crate::routing::routes::Routes;
use crate::routing::{Resolution, TICK_INTERVAL};
use crate::session::Session;

#[derive(Default)]
pub(super) struct BlockTime {
    pub latest: Timestamp,
    /// For each stream with a session, the last entry that is overdue or has ended by the local clock.
    pub overdue_positions: BTreeMap<StreamKey, Position>,
    /// The time that the overdue streams have got, except those of `new_keys`.
    applied: Timestamp,
    advanced_at: MonotonicTime,
    new_keys: BTreeSet<StreamKey>,
}

impl<C> Streams<C> {
    pub fn record_block_time(&mut self, block_time: Timestamp) {
        self.block_time.latest = self.block_time.latest.max(block_time);
    }

    pub fn needs_block_time(&self) -> bool {
        !self.block_time.overdue_positions.is_empty()
    }

    /// From now on the session of `id` gets each block time, until `id` and its predecessors are resolved or abandoned.
    pub(super) fn mark_overdue(&mut self, id: TransactionId) {
        let entry = &self.entries[&id];
        if entry.state != State::Abandoned && self.get_session(entry).is_some() {
            let position = self.block_time.overdue_positions.entry(entry.get_stream_key()).or_default();
            *position = entry.get_position().max(*position);
            self.block_time.new_keys.insert(entry.get_stream_key());
        }
    }

    pub(super) fn handle_expiry_timer(&mut self, id: TransactionId, routes: &mut Routes, now: MonotonicTime) {
        let Some(entry) = self.entries.get(&id) else { return };
        let (expiry_time, session) = (self.get_expiry_time(entry), self.get_session(entry));
        let overdue_at =
            expiry_time.min(entry.convert_time(entry.get_valid_from()) + self.config.request_timeout);
        // The clock may be ahead of a chain that is running.
        let max_delay = (self.block_time.advanced_at - entry.get_window_end() + self.config.resend_timeout)
            .min(self.config.expiry_timeout);
        let awaits_block_time = session.is_some()
            && entry.state != State::Abandoned
            && self.block_time.applied < entry.transaction.get_window().expires_at
            && now - entry.get_window_end() < max_delay;
        if now < overdue_at {
            self.expiry_timers.set_timer(id, overdue_at);
        } else if now < expiry_time || awaits_block_time {
            self.expiry_timers.set_timer(id, expiry_time.max(now + 2 * TICK_INTERVAL));
            self.mark_overdue(id);
        } else {
            session.inspect(|session| session.release_submission(entry.get_valid_from()));
            self.resolve_entry(id, Resolution::WindowEnded, routes, now);
        }
    }

    pub(super) fn apply_block_time(&mut self, routes: &mut Routes, now: MonotonicTime) {
        let BlockTime { latest, overdue_positions, applied, advanced_at, new_keys } = &mut self.block_time;
        if std::mem::replace(applied, *latest) < *latest {
            *advanced_at = now;
            new_keys.extend(overdue_positions.keys());
        }
        for key in std::mem::take(new_keys) {
            let Some(&position) = self.block_time.overdue_positions.get(&key) else { continue };
            let stream = &self.streams[&key];
            let session = stream.session.clone().expect("an overdue stream has a session");
            session.apply_block_time(self.block_time.latest, stream.is_served);
            let is_live = |(_, id): (_, &TransactionId)| self.entries[id].state != State::Abandoned;
            if !stream.ids.range(..=position).any(is_live) {
                self.block_time.overdue_positions.remove(&key);
            }
            let uncommitted_id = self.get_stream(key).uncommitted_id.take();
            self.follow_expiries(key, &session, routes, now);
            if let Some(id) = uncommitted_id.filter(|id| self.entries.contains_key(id)) {
                self.release_blocked_removals(id, routes, now);
            }
        }
    }

    /// Stops sending the entries of the stream `key` that `session` has expired, also through another router.
    fn follow_expiries(
        &mut self,
        key: StreamKey,
        session: &Session,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let (stream, count) = (self.get_stream(key), session.get_abandonment_count());
        if std::mem::replace(&mut stream.abandonment_count, count) == count {
            return;
        }
        let mut has_progress = false;
        for id in Vec::from_iter(stream.ids.values().copied()) {
            let entry = &self.entries[&id];
            // It may be a resubmission, which a node answers with its confirmation.
            let is_unsent = entry.history.is_unaccepted() && entry.history.error.is_none();
            if entry.state == State::Abandoned || is_unsent {
                continue;
            } else if session.is_expired(entry.get_valid_from(), entry.transaction.get_window().expires_at) {
                self.stop_entry(id, routes, now);
                has_progress = true;
            } else if matches!(entry.state, State::Sent | State::Pending)
                && session.needs_new_skip(&entry.transaction, entry.sent_after)
            {
                self.queue_entry(id, now);
            }
        }
        if has_progress && self.streams.get(&key).is_some_and(|it| it.is_served && it.resume_at.is_some()) {
            self.schedule_resume(key, now);
        }
    }
}
