//! What routers tell a session about its transactions, and the skips that follow from it.

use std::ops::Range;

use jonquil_api::limits::MAX_SUBMISSION_COUNT;
use jonquil_exchange::Payload;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Timestamp, Transaction, TransactionId, ValidityWindow};

use super::gate::Reason;
use super::{Session, Slot, State, Verdict};

/// Accepted predecessors that one send carries for other routes and clients. Gossip has probably spread them.
const MAX_ACCEPTED_COPY_COUNT: usize = 8;

/// Whether a router may report a transaction that every node has refused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RefusalDecision {
    Report,
    /// Another router may have sent a copy, which a node may have accepted.
    MayBePending,
    /// It is a removal, which a successor must not pass. It can be reported once that is resolved.
    HasSuccessor,
}

impl State {
    /// Returns the slot of `transaction`, and retains it again if it was abandoned but can still execute.
    fn retain_transaction(&mut self, transaction: &Transaction) -> Option<&mut Slot> {
        let ValidityWindow { valid_from, expires_at } = transaction.get_window();
        if valid_from <= self.get_floor() || self.last_valid_from < valid_from {
            return None;
        }
        if self.is_abandoned(valid_from) && self.expiries.block_time < expires_at {
            let payload = Payload::from_bytes(transaction.get_payload()).ok();
            let is_removal = payload.as_ref().is_some_and(|it| it.operation.is_removal());
            self.insert_slot(valid_from, Slot { is_removal, ..Slot::new(expires_at, payload.as_ref()) });
        }
        let slot = self.retained.get_mut(&valid_from)?;
        slot.transaction.get_or_insert_with(|| transaction.clone());
        Some(slot)
    }

    /// Abandons each slot in `times` for the result of `select_reason`, and returns the abandoned times in ascending order.
    fn abandon_slots(
        &mut self,
        times: Range<Timestamp>,
        mut select_reason: impl FnMut(Timestamp, &Slot) -> Option<Reason>,
    ) -> Vec<Timestamp> {
        let slots =
            self.retained.range(times).filter_map(|(time, slot)| Some((*time, select_reason(*time, slot)?)));
        let abandoned =
            Vec::from_iter(slots).into_iter().filter(|(time, reason)| self.abandon_slot(*time, *reason));
        abandoned.map(|(time, _)| time).collect()
    }

    /// Whether the slot at `valid_from` is a removal that no refusal may abandon.
    fn is_removal_with_successor(&self, valid_from: Timestamp) -> bool {
        self.retained.get(&valid_from).is_some_and(|slot| slot.is_removal)
            && self.has_submitted_successor(valid_from)
    }

    /// Returns the `after` of the skip that `transaction` needs, or `None` if it names no abandoned transaction.
    fn find_skip_predecessor(&self, transaction: &Transaction) -> Option<Option<Timestamp>> {
        transaction
            .get_after()
            .filter(|after| self.is_abandoned(*after))
            .map(|after| self.find_predecessor(after))
    }
}

impl Session {
    pub(crate) fn record_submission(&self, transaction: &Transaction, is_removal: bool) {
        let mut state = self.0.state.lock();
        state.last_submitted =
            transaction.get_window().valid_from.min(state.last_valid_from).max(state.last_submitted);
        if let Some(slot) = state.retain_transaction(transaction) {
            slot.is_removal = is_removal;
            slot.router_count += 1;
        }
    }

    pub(crate) fn record_acceptance(&self, transaction: &Transaction) {
        if let Some(slot) = self.0.state.lock().retain_transaction(transaction) {
            slot.verdict = Verdict::Accepted;
        }
    }

    /// Returns whether the transaction at `valid_from` was retained without an acceptance. An abandoned one stays so.
    pub(crate) fn record_copy_acceptance(&self, valid_from: Timestamp) -> bool {
        let accept_slot =
            |slot: &mut Slot| std::mem::replace(&mut slot.verdict, Verdict::Accepted) != Verdict::Accepted;
        self.0.state.lock().retained.get_mut(&valid_from).is_some_and(accept_slot)
    }

    /// Lets a later removal abandon the transaction at `valid_from`, unless that is a removal too.
    pub(crate) fn record_refusal(&self, valid_from: Timestamp) {
        // The node of one router cannot revoke the acceptance that another router has.
        let can_refuse = |slot: &&mut Slot| slot.router_count <= 1 || slot.verdict != Verdict::Accepted;
        let mut state = self.0.state.lock();
        if let Some(slot) = state.retained.get_mut(&valid_from).filter(can_refuse) {
            slot.verdict = Verdict::Refused;
        }
    }

    /// The confirmation must be verified.
    pub(crate) fn record_confirmation(&self, transaction: &Transaction) {
        let (valid_from, mut state) = (transaction.get_window().valid_from, self.0.state.lock());
        if valid_from > state.get_floor() {
            state.expiries.expiry_count = 0;
        }
        state.floor = state.floor.max(Some((valid_from, transaction.get_id())));
        while let Some(&first) = state.retained.first_key().filter(|first| **first <= valid_from) {
            state.retained.remove(&first);
        }
        state.forget_abandoned_orders(valid_from);
    }

    /// Abandons a transaction that nodes have called invalid. Returns false if another router has its acceptance, or if it is
    /// a removal with a successor.
    pub(crate) fn try_abandon_invalid(&self, valid_from: Timestamp) -> bool {
        self.record_refusal(valid_from);
        self.0.state.lock().abandon_slot(valid_from, Reason::Refused)
    }

    /// Call it when a router forgets the transaction at `valid_from` without an outcome.
    pub(crate) fn release_submission(&self, valid_from: Timestamp) {
        if let Some(slot) = self.0.state.lock().retained.get_mut(&valid_from) {
            slot.router_count = slot.router_count.saturating_sub(1);
        }
    }

    pub(crate) fn take_abandonment_reason(&self, valid_from: Timestamp) -> Option<&'static str> {
        self.0.state.lock().abandonment_reasons.remove(&valid_from)
    }

    pub(crate) fn get_abandonment_count(&self) -> u64 {
        self.0.state.lock().abandonment_count
    }

    /// With [`RefusalDecision::Report`], abandons the transaction unless another router has its submission too.
    pub(crate) fn decide_refusal(&self, valid_from: Timestamp) -> RefusalDecision {
        let mut state = self.0.state.lock();
        if valid_from <= state.last_copied {
            return RefusalDecision::MayBePending;
        }
        let has_successor = state.is_removal_with_successor(valid_from);
        if let Some(slot) = state.retained.get_mut(&valid_from) {
            if has_successor && slot.router_count <= 1 {
                return RefusalDecision::HasSuccessor;
            }
            slot.router_count = slot.router_count.saturating_sub(1);
            if slot.router_count == 0 {
                state.abandon_slot(valid_from, Reason::Refused);
            }
        }
        RefusalDecision::Report
    }

    /// Abandons what the overdue removal at `valid_from` must not wait for, and returns the times in ascending order. It passes
    /// no removal, and accepted transactions only with `omission`.
    pub(crate) fn abandon_predecessors(
        &self,
        valid_from: Timestamp,
        omission: Option<Reason>,
    ) -> Vec<Timestamp> {
        self.0
            .state
            .lock()
            .abandon_slots(Timestamp(0)..valid_from, |_, _| Some(omission.unwrap_or(Reason::Unaccepted)))
    }

    /// Returns the `valid_from` of the first retained transactions that are removals and satisfy `is_invalid`, and that of the
    /// next one.
    pub(crate) fn find_invalid_run(
        &self,
        is_invalid: impl Fn(Timestamp) -> bool,
    ) -> (Vec<Timestamp>, Option<Timestamp>) {
        let state = self.0.state.lock();
        let run = state.retained.range(..).take_while(|(time, slot)| slot.is_removal && is_invalid(**time));
        let times = Vec::from_iter(run.map(|(time, _)| *time));
        let successor = state.retained.range(..).nth(times.len()).map(|(time, _)| *time);
        (times, successor)
    }

    /// Returns whether the transaction at `valid_from` is no longer retained.
    pub(crate) fn try_abandon(&self, valid_from: Timestamp, reason: Reason) -> bool {
        self.0.state.lock().abandon_slot(valid_from, reason)
    }

    /// Whether the first retained transaction is a removal that a node has refused, and a successor waits for it.
    pub(crate) fn is_blocked_by_refused_removal(&self) -> bool {
        let state = self.0.state.lock();
        let first = state.retained.range(..).next();
        first.is_some_and(|(time, slot)| {
            slot.verdict == Verdict::Refused && state.is_removal_with_successor(*time)
        })
    }

    pub(crate) fn abandon_unsubmitted(&self, times: Range<Timestamp>) {
        self.0.state.lock().abandon_slots(times, |_, slot| (!slot.is_removal).then_some(Reason::Unsubmitted));
    }

    /// Returns the `valid_from` of the latest confirmed transaction, or 0.
    pub(crate) fn get_floor(&self) -> Timestamp {
        self.0.state.lock().get_floor()
    }

    /// Whether a retained transaction before `valid_from` is accepted or unanswered, or is an order, which may still be
    /// failing over after a refusal.
    pub(crate) fn has_pending_predecessor(&self, valid_from: Timestamp) -> bool {
        let is_pending =
            |slot: &Slot| slot.transaction.is_some() && slot.verdict != Verdict::Refused || slot.has_order();
        self.0.state.lock().retained.range(..valid_from).any(|(_, slot)| is_pending(slot))
    }

    /// Whether an abandoned order before `valid_from` may still execute. Only a confirmed successor excludes that, because
    /// the local clock can be ahead of the block time.
    pub(crate) fn has_abandoned_order(&self, valid_from: Timestamp) -> bool {
        self.0.state.lock().abandoned_orders.range(..valid_from).next().is_some()
    }

    pub(crate) fn is_predecessor_unsubmitted(&self, transaction: &Transaction) -> bool {
        transaction.get_after().is_some_and(|after| {
            let state = self.0.state.lock();
            state.retained.get(&after).is_some_and(|slot| slot.transaction.is_none())
        })
    }

    /// Returns another confirmed transaction of the session, after whose block `transaction` cannot execute.
    pub(crate) fn find_confirmed_successor(&self, transaction: &Transaction) -> Option<TransactionId> {
        let (floor, id) = self.0.state.lock().floor?;
        (floor >= transaction.get_window().valid_from && id != transaction.get_id()).then_some(id)
    }

    /// Returns the skip that must directly precede each send of `transaction`, if it names an abandoned one. The skip
    /// itself names the previous retained transaction, which a proposer could otherwise invalidate with it.
    pub(crate) fn sign_skip(&self, transaction: &Transaction) -> Option<Transaction> {
        let valid_from = transaction.get_after()?;
        let after = self.0.state.lock().find_skip_predecessor(transaction)?;
        let expires_at = transaction.get_window().expires_at.min(valid_from + MAX_VALIDITY_WINDOW);
        self.sign_at_position(after, ValidityWindow { valid_from, expires_at }, &[]).ok()
    }

    /// Whether `transaction` needs a skip that does not name `sent_after`, which its last send waited for.
    pub(crate) fn needs_new_skip(&self, transaction: &Transaction, sent_after: Option<Timestamp>) -> bool {
        self.0.state.lock().find_skip_predecessor(transaction).is_some_and(|after| after != sent_after)
    }

    /// Returns the oldest submitted transactions in `times`, for a router that does not have
    /// their submissions. From then on they cannot be reported as refused.
    pub(crate) fn copy_transactions(&self, times: Range<Timestamp>) -> Vec<Transaction> {
        let mut state = self.0.state.lock();
        let slots = state.retained.range(times).map(|(_, slot)| slot).enumerate();
        let slots = slots
            .filter(|(index, slot)| *index < MAX_ACCEPTED_COPY_COUNT || slot.verdict != Verdict::Accepted);
        let copies =
            Vec::from_iter(slots.filter_map(|(_, slot)| slot.transaction.clone()).take(MAX_SUBMISSION_COUNT));
        if let Some(last) = copies.last() {
            state.last_copied = state.last_copied.max(last.get_window().valid_from);
        }
        copies
    }
}
