//! Keeps the order of a stream, whatever is refused, lost or late.
//!
//! Invariant: no node is sent a transaction that it could admit before an earlier one of its stream that may still
//! execute. Each send names the previous unresolved transaction, and a node admits a transaction only after it has
//! accepted or committed that predecessor. The client alone could not ensure this: a node may refuse one call and accept
//! the next, and both answers may be lost.

use jonquil_exchange::Payload;
use jonquil_types::{MonotonicTime, PredecessorId, Timestamp, TransactionId};

use super::{Attempt, Entry, State, Streams};

#[derive(Clone, Copy)]
pub(super) struct Predecessor {
    id: TransactionId,
    wire_id: PredecessorId,
}

impl Attempt {
    pub(in crate::routing) fn get_predecessor_id(&self) -> Option<PredecessorId> {
        self.predecessor.map(|predecessor| predecessor.wire_id)
    }
}

impl Entry {
    /// Whether `self` may be admitted while `earlier` is unresolved and no longer resent. A post-dated transaction has no
    /// position in the order yet. A removal must work without a balance, for lack of which `earlier` may be invalid.
    fn can_overtake(&self, earlier: &Self, now: MonotonicTime) -> bool {
        if earlier.valid_at > now {
            // Naming one that the node takes is harmless, and ends the search through a long schedule.
            let is_first_send = earlier.state == State::InFlight && !earlier.may_be_pending;
            self.valid_at <= now && earlier.state != State::Accepted && !is_first_send
        } else {
            earlier.state == State::Abandoned && earlier.is_invalid && self.is_removal()
        }
    }

    pub(super) fn is_removal(&self) -> bool {
        Payload::from_bytes(self.transaction.get_payload()).is_ok_and(|it| it.operation.is_removal())
    }
}

impl<C> Streams<C> {
    pub fn record_block_time(&mut self, time: Timestamp) {
        self.block_time = self.block_time.max(time);
    }

    /// By the local clock or by the chain. Such an entry remains only to learn whether it has executed.
    pub(super) fn has_window_ended(&self, entry: &Entry, now: MonotonicTime) -> bool {
        entry.window_ends_at <= now || entry.transaction.get_window().expires_at <= self.block_time
    }

    /// Returns `attempt` with its predecessor. Call it for each send.
    pub fn name_predecessor(&self, attempt: Attempt, now: MonotonicTime) -> Attempt {
        let entry = &self.entries[&attempt.id];
        let stream = &self.streams[&entry.get_stream_key()];
        let is_live = |it: &&Entry| !self.has_window_ended(it, now);
        let mut earlier =
            stream.ids.range(..entry.sequence).rev().map(|(_, id)| &self.entries[id]).filter(is_live);
        let Some(previous) = earlier.find(|it| !entry.can_overtake(it, now)) else {
            return Attempt { predecessor: None, ..attempt };
        };
        // The acceptance of `previous` says nothing about a transaction that it may have passed.
        let passed = if previous.is_old_resubmission && !entry.is_old_resubmission {
            earlier.find(|it| !it.is_old_resubmission && !entry.can_overtake(it, now))
        } else {
            let invalid = stream.invalid_id.and_then(|id| self.entries.get(&id)).filter(is_live);
            invalid
                .filter(|it| it.sequence < previous.sequence && previous.is_removal() && !entry.is_removal())
        };
        let named = match passed {
            None => previous,
            Some(passed) if previous.state == State::Accepted => passed,
            // One nonce cannot require both. With its own, the transaction is refused until `previous` is settled.
            Some(_) => entry,
        };
        let predecessor = Some(Predecessor {
            id: named.transaction.get_id(),
            wire_id: PredecessorId::from_transaction(&named.transaction),
        });
        Attempt { predecessor, ..attempt }
    }

    /// Whether the predecessor of `attempt` is resolved or has ended, or its own attempt is unanswered or refused. A node that lacks
    /// it has then given no verdict on the transaction of `attempt`.
    pub(super) fn is_predecessor_unsettled(&self, attempt: Attempt, now: MonotonicTime) -> bool {
        attempt.predecessor.is_some_and(|predecessor| {
            self.entries.get(&predecessor.id).is_none_or(|entry| {
                !matches!(entry.state, State::Accepted | State::Abandoned)
                    || self.has_window_ended(entry, now)
            })
        })
    }
}
