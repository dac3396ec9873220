//! Keeps the order of a stream, whatever is refused, lost or late.
//!
//! Invariant: a send that a node can admit names the previous entry of its stream, and a node admits it only after that
//! one. If it skips an entry instead, it *passes* that entry, and no node can admit a later send of a passed entry. Only a
//! post-dated entry is skipped without that, because it has no position in the order yet.
//!
//! The client alone could not ensure this: a node may refuse one call and accept the next, and both answers may be lost.

use jonquil_exchange::{Operation, Payload};
use jonquil_types::{MonotonicTime, PredecessorId, Timestamp, TransactionId};

use super::{Attempt, Entry, State, Streams};

#[derive(Clone, Copy)]
pub(super) struct Predecessor {
    id: TransactionId,
    wire_id: PredecessorId,
    /// `wire_id` got a `chain_sum` while it or the entry before it was in flight.
    is_pipelined: bool,
}

impl Attempt {
    pub(in crate::routing) fn get_predecessor_id(&self) -> Option<PredecessorId> {
        self.predecessor.map(|predecessor| predecessor.wire_id)
    }
}

impl Predecessor {
    fn from_entry(Entry { transaction, .. }: &Entry) -> Self {
        Self {
            id: transaction.get_id(),
            wire_id: PredecessorId::from_transaction(transaction),
            is_pipelined: false,
        }
    }
}

impl Entry {
    /// A removal must take effect, and a later cancel of a replacement's new ID reaches the old order only through it.
    fn may_execute_late(&self) -> bool {
        Payload::from_bytes(self.transaction.get_payload()).is_ok_and(|Payload { operation, .. }| {
            operation.is_removal()
                || operation.get_items().iter().any(|it| matches!(it, Operation::Replace { .. }))
        })
    }

    /// Whether `earlier` is invalid, and `self` need not wait for a deposit that may make it valid. A removal must work
    /// without a balance.
    fn can_pass_invalid(&self, earlier: &Self) -> bool {
        earlier.state == State::Abandoned
            && earlier.is_invalid
            && (earlier.has_valid_successor || self.is_removal())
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

    /// Returns the earlier entry that has the nonce of `entry`, while that one is likely to execute.
    pub(super) fn find_nonce_holder(&self, entry: &Entry, now: MonotonicTime) -> Option<&Entry> {
        self.entries.get(&entry.nonce_holder_id?).filter(|holder| {
            holder.sequence < entry.sequence
                && holder.valid_at <= now
                && holder.state != State::Abandoned
                && !holder.is_passed
                && !self.has_window_ended(holder, now)
        })
    }

    /// Whether `entry` was accepted, and a later one has executed without it. A proposer has then dropped it as unpaid.
    fn is_overtaken_on_chain(&self, entry: &Entry) -> bool {
        let (sequence, submitted_at) = self.streams[&entry.get_stream_key()].last_confirmed;
        entry.sequence < sequence
            && entry.accepted_at.is_some()
            && entry.valid_at <= submitted_at
            && !entry.may_execute_late()
    }

    /// Whether a send of `entry` need not wait for `earlier`, even if that is valid.
    fn can_skip(&self, entry: &Entry, earlier: &Entry, is_copy: bool, now: MonotonicTime) -> bool {
        // Naming a post-dated one that the node takes is harmless, and ends the search through a long schedule.
        // The node that gets a copy may lack it.
        let is_taken =
            earlier.state == State::Accepted || earlier.state == State::InFlight && !earlier.may_be_pending;
        earlier.is_passed
            || self.is_overtaken_on_chain(earlier)
            || earlier.valid_at > now && entry.valid_at <= now && (is_copy || !is_taken)
            || self.has_window_ended(earlier, now)
            || self.find_nonce_holder(earlier, now).is_some()
    }

    /// Returns `attempt` with its predecessor. Call it for each send. A copy goes to another endpoint than its stream.
    pub fn name_predecessor(&mut self, attempt: Attempt, is_copy: bool, now: MonotonicTime) -> Attempt {
        if self.is_overtaken_on_chain(&self.entries[&attempt.id]) {
            self.entries.entry(attempt.id).and_modify(|entry| entry.is_passed = true);
        }
        let entry = &self.entries[&attempt.id];
        // No node admits a transaction after one with its nonce, so this send only asks for a verdict or a confirmation.
        if let Some(holder) = self.find_nonce_holder(entry, now).or(entry.is_passed.then_some(entry)) {
            return Attempt { predecessor: Some(Predecessor::from_entry(holder)), ..attempt };
        }
        let (predecessor, passed_ids) = self.select_predecessor(entry, is_copy, now);
        let entry = self.entries.get_mut(&attempt.id).expect("the transaction is unresolved");
        (entry.nonce_holder_id, entry.chain_sum) =
            (None, predecessor.map_or(0, |it| it.wire_id.compute_chain_sum()));
        for id in passed_ids {
            self.entries.get_mut(&id).expect("the transaction is unresolved").is_passed = true;
        }
        Attempt { predecessor, ..attempt }
    }

    /// Also returns the entries that `entry` passes.
    fn select_predecessor(
        &self,
        entry: &Entry,
        is_copy: bool,
        now: MonotonicTime,
    ) -> (Option<Predecessor>, Vec<TransactionId>) {
        let (mut predecessor, mut passed_ids) = (None::<Predecessor>, Vec::new());
        // Whether the node may lack an entry that the search has reached.
        let mut is_waiting = false;
        for (_, id) in self.streams[&entry.get_stream_key()].ids.range(..entry.sequence).rev() {
            let earlier = &self.entries[id];
            if self.can_skip(entry, earlier, is_copy, now) || !is_waiting && entry.can_pass_invalid(earlier) {
                passed_ids.extend((earlier.valid_at <= now && !earlier.is_passed).then_some(*id));
                continue;
            }
            let is_accepted = earlier.state == State::Accepted && !is_copy;
            is_waiting |= !is_accepted;
            if let Some(named) = predecessor.as_mut().filter(|_| is_waiting) {
                // The node may have the predecessor from another client, and lack this entry.
                let named_entry = &self.entries[&named.id];
                named.wire_id.chain_sum = Some(named_entry.chain_sum);
                named.is_pipelined = [named_entry, earlier].iter().any(|it| it.state == State::InFlight);
                break;
            }
            predecessor.get_or_insert_with(|| Predecessor::from_entry(earlier));
            if is_accepted && earlier.was_new {
                break;
            }
        }
        (predecessor, passed_ids)
    }

    /// Whether `attempt` has required an entry that is resolved or has ended, or whose own attempt was unanswered or
    /// refused. A node that lacks it has then given no verdict on the transaction of `attempt`.
    pub(super) fn is_predecessor_unsettled(&self, attempt: Attempt, now: MonotonicTime) -> bool {
        attempt.predecessor.is_some_and(|predecessor| {
            predecessor.is_pipelined
                || self.entries.get(&predecessor.id).is_none_or(|entry| {
                    !matches!(entry.state, State::Accepted | State::Abandoned)
                        || self.has_window_ended(entry, now)
                })
        })
    }
}
