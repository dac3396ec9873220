//! Passes the unpaid removals that nodes do not include with their successor.
//!
//! A node includes a short run of them if one call has it directly before a successor that can pay. Only for a longer run,
//! or from a node of an earlier release, does a session need a skip. That takes the verdicts of several endpoints, so that a
//! faulty one cannot get a valid removal skipped.

use std::collections::{BTreeMap, BTreeSet};

use jonquil_types::{MonotonicTime, Timestamp};

use super::entry::{Cause, State};
use super::replies::get_cause;
use super::{CallItem, StreamKey, Streams};
use crate::routing::routes::Routes;
use crate::routing::{Call, EndpointIndex, Reply};
use crate::session::gate::Reason;

/// No successor can follow a longer run of invalid removals, so it blocks without one. It may not fit in one call either.
const MAX_INVALID_RUN_LENGTH: usize = 32;

/// The verdicts on the first retained transactions of a session, by `valid_from`. A higher floor voids them.
#[derive(Default)]
pub(super) struct RemovalVerdicts {
    floor: Timestamp,
    /// The endpoints that have called each invalid, with whether that verdict was a blocking one.
    endpoints: BTreeMap<Timestamp, BTreeMap<EndpointIndex, bool>>,
}

/// What one reply says about the transactions of one stream, by `valid_from`.
#[derive(Default)]
pub(super) struct Answers {
    /// Each with the floor at its send.
    invalid: BTreeSet<(Timestamp, Option<Timestamp>)>,
    /// Nodes check the fee before the predecessor, so one that lacks only that can pay.
    payable: BTreeSet<Timestamp>,
}

impl<C> Streams<C> {
    /// Returns nothing unless one of `replies` calls a transaction invalid.
    pub(super) fn collect_answers(&self, call: &Call, replies: &[Reply<C>]) -> BTreeMap<StreamKey, Answers> {
        let get_failure =
            |reply: &Reply<C>| if let Reply::Failed(error) = reply { Some(get_cause(error)) } else { None };
        let (mut answers, mut key) = (BTreeMap::<_, Answers>::new(), None);
        if !replies.iter().any(|reply| get_failure(reply) == Some(Cause::Invalid)) {
            return answers;
        }
        // A predecessor belongs to the stream of the next attempt.
        for (item, reply) in call.items.iter().zip(replies).rev() {
            let (valid_from, floor) = match item {
                CallItem::Skip => continue,
                CallItem::Predecessor(_, transaction, floor) => {
                    (transaction.get_window().valid_from, Some(*floor))
                }
                CallItem::Attempt(attempt) => {
                    let entry = self.entries.get(&attempt.id).filter(|entry| entry.sequence < attempt.number);
                    key = entry.map(|entry| entry.get_stream_key());
                    let Some(entry) = entry else { continue };
                    (entry.get_valid_from(), attempt.floor)
                }
            };
            let Some(answers) = key.map(|key| answers.entry(key).or_default()) else { continue };
            match get_failure(reply) {
                Some(Cause::Invalid) => _ = answers.invalid.insert((valid_from, floor)),
                None | Some(Cause::MissingPredecessor) => _ = answers.payable.insert(valid_from),
                Some(Cause::Unavailable) => {}
            }
        }
        answers.retain(|_, answers| !answers.invalid.is_empty());
        answers
    }

    /// Records the verdicts of `endpoint` on the stream `key`, and abandons the removals that enough endpoints call blocking.
    pub(super) fn pass_blocking_removals(
        &mut self,
        key: StreamKey,
        endpoint: EndpointIndex,
        answers: &Answers,
        routes: &mut Routes,
        now: MonotonicTime,
    ) {
        let Some(stream) = self.streams.get_mut(&key) else { return };
        let Some(session) = stream.session.clone() else { return };
        let floor = session.get_floor();
        stream.removal_verdicts.take_if(|verdicts| verdicts.floor != floor);
        let verdicts = stream
            .removal_verdicts
            .get_or_insert_with(|| Box::new(RemovalVerdicts { floor, ..Default::default() }));
        let is_in_reply = |time| answers.invalid.contains(&(time, Some(floor)));
        verdicts.endpoints.retain(|time, _| !answers.payable.contains(time));
        let (run, successor) = session.find_invalid_run(|time| {
            is_in_reply(time) || verdicts.endpoints.get(&time).is_some_and(|it| it.contains_key(&endpoint))
        });
        let is_blocking = run.len() > MAX_INVALID_RUN_LENGTH
            || run.iter().all(|time| is_in_reply(*time))
                && successor.is_some_and(|time| answers.payable.contains(&time));
        let (endpoint_count, max_refusal_count) =
            (routes.get_endpoint_count(key.0), self.config.max_refusal_count);
        let mut abandoned_times = Vec::new();
        for (index, time) in run.into_iter().enumerate() {
            let endpoints = verdicts.endpoints.entry(time).or_default();
            *endpoints.entry(endpoint).or_default() |= is_blocking;
            let verdict_count = endpoints.values().filter(|is_blocking| **is_blocking).count();
            let reason = Reason::Blocking { verdict_count, endpoint_count, max_refusal_count };
            if abandoned_times.len() == index && session.try_abandon(time, reason) {
                verdicts.endpoints.remove(&time);
                abandoned_times.push(time);
            }
        }
        if abandoned_times.is_empty() {
            return;
        }
        for id in Vec::from_iter(stream.ids.values().copied()) {
            let entry = &self.entries[&id];
            let is_waiting =
                matches!(entry.state, State::Sent | State::Pending) || entry.state.lacks_predecessor();
            if abandoned_times.binary_search(&entry.get_valid_from()).is_ok() {
                self.stop_entry(id, routes, now);
            } else if is_waiting
                && (entry.is_removal || session.needs_new_skip(&entry.transaction, entry.sent_after))
            {
                // The remaining run may be short enough now, and a node includes it only if one call has its successor too.
                self.queue_entry(id, now);
            }
        }
        // The next endpoint may be the first that gets a further run.
        self.streams.get_mut(&key).into_iter().for_each(|stream| stream.tried.clear());
    }

    /// Returns the next endpoint to ask about a refused removal that blocks the stream `key`, until each of as many as could
    /// include enough honest ones has been asked.
    pub(super) fn select_verdict_endpoint(
        &self,
        key: StreamKey,
        routes: &Routes,
        now: MonotonicTime,
    ) -> Option<EndpointIndex> {
        let stream = &self.streams[&key];
        let needs_verdict = stream.tried.len() + 1 < 2 * self.config.max_refusal_count
            && !routes.is_overloaded(key.0, now)
            && stream.session.as_ref()?.is_blocked_by_refused_removal();
        let is_tried = |index| index == stream.endpoint || stream.tried.contains(&index);
        routes.select_successor(key.0, is_tried).filter(|_| needs_verdict)
    }
}
