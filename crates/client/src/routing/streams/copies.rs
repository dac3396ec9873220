//! What the answer to a copy of an overdue transaction changes.
//!
//! A faulty node can say anything about a copy, and a slow chain makes every transaction overdue. So a copy only adds: a
//! refusal makes the client ask the endpoint that has accepted the transaction, and a reported loss sends further copies.
//! The stream moves after that endpoint's own refusal, or after a confirmation that follows the reported loss.

use jonquil_types::{MonotonicTime, TransactionId};

use super::entry::{Cause, Entry, Loss, State};
use super::replies::get_cause;
use super::{Attempt, StreamKey, Streams};
use crate::ClientError;
use crate::routing::routes::Routes;
use crate::routing::{Call, CallPurpose, EndpointIndex};

/// In this last part of a window, by the block time, any endpoint's refusal counts. An endpoint that keeps accepting an
/// unpaid transaction could otherwise block its successors until they expire too.
const FINAL_WINDOW_DIVISOR: u32 = 6;

impl<C> Streams<C> {
    /// Returns how many copies of the transaction of `attempt` have gone to `endpoint`.
    pub fn count_copies(&self, attempt: Attempt, endpoint: EndpointIndex) -> usize {
        self.entries[&attempt.id].history.copy_endpoints.iter().filter(|index| **index == endpoint).count()
    }

    /// Sends the accepted transactions `ids` again at the next tick, as far as they fit into one call. `max_send_count`
    /// does not limit this.
    pub(super) fn queue_copies(
        &mut self,
        ids: impl IntoIterator<Item = TransactionId>,
        endpoint: EndpointIndex,
        purpose: CallPurpose,
        now: MonotonicTime,
    ) {
        let mut call = self.copy_calls.remove(&(endpoint, purpose)).unwrap_or_else(|| Call::new(endpoint));
        for id in ids {
            if call.has_space() {
                self.add_to_call(Attempt::new(id, self.entries[&id].attempt_number), &mut call, now);
                self.get_entry(id).history.fee_check_count += 1;
            }
        }
        if !call.items.is_empty() {
            self.copy_calls.insert((endpoint, purpose), Call { purpose, ..call });
        }
    }

    pub fn take_copy_calls(&mut self) -> impl Iterator<Item = Call> + use<C> {
        std::mem::take(&mut self.copy_calls).into_values()
    }

    /// Returns an endpoint that has accepted a transaction and lost it.
    pub fn poll_loss(&mut self) -> Option<EndpointIndex> {
        self.losing_endpoints.pop()
    }

    /// Call it when `endpoint` has not heard of the overdue transaction `id`.
    pub(super) fn handle_reported_loss(
        &mut self,
        id: TransactionId,
        endpoint: EndpointIndex,
        now: MonotonicTime,
    ) {
        let key = self.entries[&id].get_stream_key();
        self.reset_send_counts(key);
        let (stream_endpoint, resend_timeout) = (self.streams[&key].endpoint, self.config.resend_timeout);
        if endpoint == stream_endpoint {
            return self.follow_loss(key, endpoint, now);
        }
        let entry = self.get_entry(id);
        // The next node gets its copy without a backoff, because this one may drop it too.
        entry.next_copy_at = entry.history.copied_at + resend_timeout;
        let create_loss = || Box::new(Loss { endpoints: vec![stream_endpoint], reported_at: now });
        let loss = entry.history.loss.get_or_insert_with(create_loss);
        // A node that reports the loss again has lost its own copy.
        if !loss.endpoints.contains(&endpoint) {
            loss.endpoints.push(endpoint);
            loss.reported_at = now;
        }
        self.spread_stream(id, endpoint, now);
    }

    /// Copies the other accepted transactions of the stream of `id` to `endpoint`.
    pub(super) fn spread_stream(&mut self, id: TransactionId, endpoint: EndpointIndex, now: MonotonicTime) {
        let needs_copy = |other: &TransactionId| {
            let Entry { state, history, .. } = &self.entries[other];
            *other != id && *state == State::Pending && history.open_call_count == 0
        };
        let ids = self.streams[&self.entries[&id].get_stream_key()].ids.values().copied();
        self.queue_copies(Vec::from_iter(ids.filter(needs_copy)), endpoint, CallPurpose::Spread, now);
    }

    /// Call it when a transaction of the stream `key` is confirmed after `loss`. Only a prompt confirmation is due to the copy.
    pub(super) fn confirm_loss(&mut self, key: StreamKey, mut loss: Loss, now: MonotonicTime) {
        let Some(last) = loss.endpoints.pop() else { return };
        if now - loss.reported_at > self.config.resend_timeout * 3 / 2 {
            return;
        }
        if self.streams.get(&key).is_some_and(|stream| loss.endpoints.contains(&stream.endpoint)) {
            self.follow_loss(key, last, now);
        }
        self.losing_endpoints.extend(loss.endpoints);
    }

    fn follow_loss(&mut self, key: StreamKey, endpoint: EndpointIndex, now: MonotonicTime) {
        self.move_stream(key, endpoint, now);
        // This endpoint may drop the stream too, so its overdue check must precede the return.
        self.get_stream(key).moved_at = now + self.config.resend_timeout;
    }

    /// Returns whether the refusal of a copy by `endpoint` shows that the overdue transaction `id` will not execute as it is.
    /// If two endpoints disagree, the earlier one of the route decides.
    pub(super) fn judge_copy_refusal(
        &mut self,
        id: TransactionId,
        endpoint: EndpointIndex,
        error: &ClientError,
        routes: &Routes,
        now: MonotonicTime,
    ) -> bool {
        let entry = &self.entries[&id];
        let is_denial = match get_cause(error) {
            Cause::Invalid => true,
            // Otherwise the copy of the predecessor gets the answer.
            Cause::MissingPredecessor => self.iter_predecessors(entry).next().is_none(),
            Cause::Unavailable => false,
        };
        let acceptor = self.streams[&entry.get_stream_key()].endpoint;
        if !is_denial || endpoint == acceptor {
            return is_denial;
        }
        let window = entry.transaction.get_window();
        let is_ending = window.expires_at - self.block_time.latest
            <= (window.expires_at - window.valid_from) / FINAL_WINDOW_DIVISOR;
        let is_overruled = is_ending || routes.is_preferred(entry.route, endpoint, acceptor);
        let max_refusal_count = self.config.max_refusal_count;
        let history = &mut self.get_entry(id).history;
        history.record_refuser(endpoint, true);
        let is_decisive = is_overruled || history.verdict_endpoint_count >= max_refusal_count.max(2);
        if is_decisive {
            history.record_refuser(acceptor, false);
        } else {
            self.queue_copies([id], acceptor, CallPurpose::FeeCheck, now);
        }
        is_decisive
    }
}
