//! The transactions that wait to be sent to one endpoint, and its flow control.
//!
//! A node can refuse only what it has read. Past that rate its socket would fill until calls time out, so the
//! excess waits here, where the client can still refuse it with certainty.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_api::limits::MAX_SUBMISSION_COUNT;
use jonquil_types::MonotonicTime;

use super::streams::Attempt;
use super::{CallId, EndpointIndex};
use crate::ClientError;

/// A further submission fails with `QueueFull`.
const MAX_QUEUED_COUNT: usize = 65_536;
/// Transactions in unanswered calls. It allows 100,000 tx/s at a round trip of 80 ms.
const MAX_WINDOW_COUNT: usize = 8192;
/// While a call is unanswered for longer, the window is one full call.
const MAX_ANSWER_DELAY: Duration = Duration::from_millis(300);
/// Replaces `MAX_ANSWER_DELAY` for a node that is not saturated and has, within this time, confirmed a transaction
/// before answering its call. Such a node reads its socket, and holds other transactions of the call for their fees.
const MAX_HELD_ANSWER_DELAY: Duration = Duration::from_secs(1);
/// `Outbox::priority` may exceed the window by this count, and takes no cancel while it is this long.
const MAX_PRIORITY_COUNT: usize = 2048;
/// The longest wait for an endpoint that lacks capacity. A longer backlog would only delay its refusals.
const SATURATED_QUEUE_TIMEOUT: Duration = Duration::from_millis(150);
/// An endpoint counts as saturated for this long after a refusal for lack of capacity, or a timeout in `queue`.
const SATURATION_PERIOD: Duration = Duration::from_secs(1);
/// A node may hold this many calls in a row without being slow, as it does until a block funds their fees.
const MAX_HELD_CALL_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct Outbox {
    endpoint_name: String,
    /// Attempts that must not be refused: resends that have waited too long, and cancels. They precede all of `queue`.
    priority: VecDeque<Attempt>,
    queue: VecDeque<(MonotonicTime, Attempt)>,
    /// The time and the transaction count of each unanswered call.
    calls: BTreeMap<CallId, (MonotonicTime, usize)>,
    unanswered_count: usize,
    newest_answered_call: Option<CallId>,
    next_send_at: MonotonicTime,
    saturated_until: MonotonicTime,
    holds_answers_until: MonotonicTime,
    /// Limits the window to one transaction until the next answer.
    is_on_trial: bool,
}

impl Outbox {
    pub fn new(endpoint_name: &str) -> Self {
        Self { endpoint_name: endpoint_name.to_owned(), ..Self::default() }
    }

    pub fn is_full(&self) -> bool {
        self.get_length() >= MAX_QUEUED_COUNT
    }

    fn get_length(&self) -> usize {
        self.priority.len() + self.queue.len()
    }

    pub fn build_overflow_error(&self) -> ClientError {
        ClientError::QueueFull { endpoint: self.endpoint_name.clone() }
    }

    pub fn start_trial(&mut self) {
        self.is_on_trial = true;
    }

    pub fn is_on_trial(&self) -> bool {
        self.is_on_trial
    }

    pub fn push_attempt(&mut self, attempt: Attempt, now: MonotonicTime) {
        self.queue.push_back((now, attempt));
    }

    /// Whether an attempt would wait in `queue`, and `priority` has room for it.
    pub fn can_prioritize(&self, now: MonotonicTime) -> bool {
        self.get_length() >= self.get_free_count(now) && self.priority.len() < MAX_PRIORITY_COUNT
    }

    pub fn push_priority_attempt(&mut self, attempt: Attempt) {
        self.priority.push_back(attempt);
    }

    pub fn record_saturation(&mut self, now: MonotonicTime) {
        self.saturated_until = now + SATURATION_PERIOD;
    }

    /// Call it for the confirmation of a transaction whose first call is unanswered.
    pub fn record_held_answer(&mut self, now: MonotonicTime) {
        self.holds_answers_until = now + MAX_HELD_ANSWER_DELAY;
    }

    pub fn get_saturation_end(&self) -> MonotonicTime {
        self.saturated_until
    }

    pub fn is_saturated(&self, now: MonotonicTime) -> bool {
        now < self.saturated_until
    }

    pub fn pop_attempt(&mut self) -> Option<Attempt> {
        self.priority.pop_front().or_else(|| Some(self.queue.pop_front()?.1))
    }

    /// Returns the earliest time of the next call, or `None` if nothing is queued.
    pub fn get_send_time(&self) -> Option<MonotonicTime> {
        (self.get_length() > 0).then_some(self.next_send_at)
    }

    /// Returns how many transactions the next call may have.
    pub fn get_call_limit(&self, now: MonotonicTime) -> usize {
        let priority_window_count = if self.is_on_trial { 1 } else { MAX_WINDOW_COUNT + MAX_PRIORITY_COUNT };
        let priority_count =
            priority_window_count.saturating_sub(self.unanswered_count).min(self.priority.len());
        self.get_free_count(now).max(priority_count).min(MAX_SUBMISSION_COUNT)
    }

    /// Returns for how long the node has left its calls unanswered.
    pub fn get_answer_delay(&self, now: MonotonicTime) -> Duration {
        let mut calls = self.calls.iter().filter(|(id, _)| Some(**id) > self.newest_answered_call);
        let held_count = if self.unanswered_count >= MAX_SUBMISSION_COUNT { 0 } else { MAX_HELD_CALL_COUNT };
        calls.nth(held_count).map_or(Duration::ZERO, |(_, (sent_at, _))| now - *sent_at)
    }

    /// Returns what is left of the window for `queue`.
    fn get_free_count(&self, now: MonotonicTime) -> usize {
        let holds_answers = now < self.holds_answers_until && !self.is_saturated(now);
        let max_delay = if holds_answers { MAX_HELD_ANSWER_DELAY } else { MAX_ANSWER_DELAY };
        let is_late = self.calls.values().next().is_some_and(|(sent_at, _)| now - *sent_at > max_delay);
        let window_count = match (self.is_on_trial, is_late) {
            (true, _) => 1,
            (false, true) => MAX_SUBMISSION_COUNT,
            (false, false) => MAX_WINDOW_COUNT,
        };
        window_count.saturating_sub(self.unanswered_count)
    }

    /// Removes the attempts that have waited too long, at most `max_timeout`, except those for which `must_retain` is true.
    pub fn shed_attempts(
        &mut self,
        max_timeout: Duration,
        must_retain: impl Fn(Attempt) -> bool,
        now: MonotonicTime,
    ) -> Vec<Attempt> {
        let time =
            now - if self.is_saturated(now) { max_timeout.min(SATURATED_QUEUE_TIMEOUT) } else { max_timeout };
        let stale_count = self.queue.partition_point(|(queued_at, _)| *queued_at < time);
        let stale = self.queue.drain(..stale_count).map(|(_, attempt)| attempt);
        let (retained, shed): (Vec<_>, _) = stale.partition(|attempt| must_retain(*attempt));
        self.priority.extend(retained);
        if !shed.is_empty() {
            self.record_saturation(now);
        }
        shed
    }

    /// The next call waits for `coalescing_interval`, unless this one could not take all that is queued.
    pub fn start_call(
        &mut self,
        id: CallId,
        count: usize,
        coalescing_interval: Duration,
        now: MonotonicTime,
    ) {
        self.calls.insert(id, (now, count));
        self.unanswered_count += count;
        self.next_send_at = if self.get_length() == 0 { now + coalescing_interval } else { now };
    }

    pub fn end_call(&mut self, id: CallId) {
        if let Some((_, count)) = self.calls.remove(&id) {
            self.newest_answered_call = self.newest_answered_call.max(Some(id));
            (self.unanswered_count, self.is_on_trial) = (self.unanswered_count - count, false);
        }
    }
}

/// The time of the next call to each endpoint that has something to send.
#[derive(Default)]
pub(super) struct FlushTimes {
    times: BTreeMap<EndpointIndex, MonotonicTime>,
    order: BTreeSet<(MonotonicTime, EndpointIndex)>,
}

impl FlushTimes {
    pub fn get_first(&self) -> Option<(MonotonicTime, EndpointIndex)> {
        self.order.first().copied()
    }

    pub fn set_time(&mut self, endpoint: EndpointIndex, time: Option<MonotonicTime>) {
        if let Some(previous) = self.times.remove(&endpoint) {
            self.order.remove(&(previous, endpoint));
        }
        if let Some(time) = time {
            self.times.insert(endpoint, time);
            self.order.insert((time, endpoint));
        }
    }
}
