//! Keeps the order of a stream, whatever is refused, lost or late.
//!
//! Invariant: no node is sent a transaction that it could admit before an earlier one of its stream that may still
//! execute. Each send names the previous unresolved transaction, and a node admits a transaction only after it has
//! accepted or committed that predecessor. The client alone could not ensure this: a node may refuse one call and accept
//! the next, and both answers may be lost.

use foldhash::HashSet;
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

    /// Returns `attempt` with its predecessor. Call it for each send. A copy goes to another endpoint than its stream.
    pub fn name_predecessor(&mut self, attempt: Attempt, is_copy: bool, now: MonotonicTime) -> Attempt {
        let (named, passed_ids) = self.select_predecessor(&self.entries[&attempt.id], is_copy, now);
        let predecessor = named.map(|it| Predecessor {
            id: it.transaction.get_id(),
            wire_id: PredecessorId::from_transaction(&it.transaction),
        });
        for id in passed_ids {
            self.entries.get_mut(&id).expect("the transaction is unresolved").has_valid_successor = true;
        }
        Attempt { predecessor, ..attempt }
    }

    /// Also returns the invalid transactions that `entry` passes.
    fn select_predecessor<'a>(
        &'a self,
        entry: &'a Entry,
        is_copy: bool,
        now: MonotonicTime,
    ) -> (Option<&'a Entry>, Vec<TransactionId>) {
        let earlier_ids = self.streams[&entry.get_stream_key()].ids.range(..entry.sequence).rev();
        let (mut named, mut is_settled, mut passed_ids) = (None, true, Vec::new());
        for earlier in earlier_ids.map(|(_, id)| &self.entries[id]) {
            if self.has_window_ended(earlier, now) || earlier.is_void() || earlier.is_duplicate {
                continue;
            } else if entry.can_overtake(earlier, now) {
                let is_passed = earlier.valid_at <= now && !entry.is_old_resubmission;
                passed_ids.extend(is_passed.then(|| earlier.transaction.get_id()));
                continue;
            }
            is_settled &= named.replace(earlier).is_none_or(|it| it.state == State::Accepted && !is_copy);
            // The acceptance of such an entry says nothing about those before it.
            let is_unchained = earlier.is_old_resubmission && !entry.is_old_resubmission;
            if !is_unchained || !is_settled {
                break;
            }
        }
        // Only one can be named. With its own ID, the transaction is refused until the others are accepted.
        (if is_settled { named } else { Some(entry) }, passed_ids)
    }

    /// Call it when `attempt` lacks its predecessor. `invalid_ids` has what the same call has refused as invalid.
    pub(super) fn record_valid_successor(&mut self, attempt: Attempt, invalid_ids: &HashSet<TransactionId>) {
        let can_pay = self.entries.get(&attempt.id).is_some_and(|entry| !entry.is_removal());
        let id = attempt.predecessor.map(|it| it.id).filter(|id| can_pay && invalid_ids.contains(id));
        if let Some(predecessor) = id.and_then(|id| self.entries.get_mut(&id)) {
            predecessor.has_valid_successor = true;
        }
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
