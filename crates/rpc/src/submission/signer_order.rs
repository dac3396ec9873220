//! Keeps the order of one signer's transactions on one connection while some of them are held for their fee.
//!
//! A later transaction waits behind a held one. If it was already submitted and is accepted, the held one is refused.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use jonquil_types::Address;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct SignerOrder(Mutex<State>);

#[derive(Default)]
struct State {
    call_count: u64,
    /// Has only the signers of open calls.
    signers: HashMap<Address, SignerState>,
}

/// The calls are identified by their numbers.
#[derive(Default)]
struct SignerState {
    /// The calls that wait for a decision on a transaction of the signer.
    submitted_calls: BTreeSet<u64>,
    held_calls: BTreeMap<u64, Arc<Notify>>,
    /// The call and the index of the latest transaction that was accepted.
    last_acceptance: (u64, usize),
    /// The newest call that was open when an exclusive submission of the signer was refused for its fee.
    last_covered_call: u64,
}

/// One call. Dropping it releases the later calls of its signers.
pub struct OrderedCall<'a> {
    order: &'a SignerOrder,
    number: u64,
    submitted_signers: Vec<Address>,
    held_signers: Vec<Address>,
    turn_signal: Arc<Notify>,
}

impl SignerOrder {
    /// Call it in the order of the calls, and with no wait before the first `submit_or_hold`.
    pub fn begin_call(&self) -> OrderedCall<'_> {
        let mut state = self.0.lock();
        state.call_count += 1;
        OrderedCall {
            order: self,
            number: state.call_count,
            submitted_signers: Vec::new(),
            held_signers: Vec::new(),
            turn_signal: Arc::default(),
        }
    }
}

impl State {
    /// Wakes the first held call of `signer` after `update`, because only that call can be next.
    fn update_signer(&mut self, signer: Address, update: impl FnOnce(&mut SignerState)) {
        let Entry::Occupied(mut entry) = self.signers.entry(signer) else { return };
        update(entry.get_mut());
        match entry.get().held_calls.first_key_value() {
            Some((_, turn_signal)) => turn_signal.notify_one(),
            None if entry.get().submitted_calls.is_empty() => drop(entry.remove()),
            None => {}
        }
    }
}

impl OrderedCall<'_> {
    /// Returns whether a transaction of `signer` may be submitted now. Otherwise it counts as held.
    pub fn submit_or_hold(&mut self, signer: Address) -> bool {
        let mut state = self.order.0.lock();
        let signer_state = state.signers.entry(signer).or_default();
        if signer_state.held_calls.range(..self.number).next().is_some() {
            drop(state);
            self.hold_signer(signer);
            return false;
        }
        if signer_state.submitted_calls.insert(self.number) {
            self.submitted_signers.push(signer);
        }
        true
    }

    /// Call it before `end_submission`.
    pub fn hold_signer(&mut self, signer: Address) {
        let mut state = self.order.0.lock();
        let held_calls = &mut state.signers.entry(signer).or_default().held_calls;
        if held_calls.insert(self.number, self.turn_signal.clone()).is_none() {
            self.held_signers.push(signer);
        }
    }

    /// Takes the signer and the index in the call of each accepted transaction.
    pub fn end_submission(&mut self, acceptances: impl Iterator<Item = (Address, usize)>) {
        let mut state = self.order.0.lock();
        for (signer, index) in acceptances {
            if let Some(SignerState { last_acceptance, .. }) = state.signers.get_mut(&signer) {
                *last_acceptance = (self.number, index).max(*last_acceptance);
            }
        }
        for signer in self.submitted_signers.drain(..) {
            state.update_signer(signer, |it| _ = it.submitted_calls.remove(&self.number));
        }
    }

    /// Waits until, for each held signer, no earlier call is held and no later one is undecided.
    pub async fn wait_for_turn(&self) {
        let is_next = |it: &SignerState| {
            it.held_calls.range(..self.number).next().is_none()
                && it.submitted_calls.range(self.number..).next().is_none()
        };
        let has_turn = || {
            let state = self.order.0.lock();
            self.held_signers.iter().filter_map(|signer| state.signers.get(signer)).all(is_next)
        };
        while !has_turn() {
            self.turn_signal.notified().await;
        }
    }

    /// Whether a later transaction of `signer` than the held one at `index` has been accepted.
    pub fn is_overtaken(&self, signer: Address, index: usize) -> bool {
        self.order.0.lock().signers.get(&signer).is_some_and(|it| it.last_acceptance > (self.number, index))
    }

    /// Whether, for each held signer, another call's exclusive submission has been refused since this call began.
    pub fn is_covered(&self) -> bool {
        let state = self.order.0.lock();
        let mut signers = self.held_signers.iter().filter_map(|signer| state.signers.get(signer));
        signers.all(|it| it.last_covered_call >= self.number)
    }

    /// Call it instead of `release_signers`, once a submission that no later call could pass has been decided.
    /// Only a refusal answers for the later calls: after an acceptance, the first upstream may still refuse them.
    pub fn end_exclusive_submission(&mut self, unpaid_signers: impl Iterator<Item = Address>) {
        let mut state = self.order.0.lock();
        let call_count = state.call_count;
        for signer in unpaid_signers {
            state.update_signer(signer, |it| it.last_covered_call = call_count);
        }
        drop(state);
        self.release_signers();
    }

    /// Lets the later calls go ahead. Call it after the held transactions are submitted again.
    pub fn release_signers(&mut self) {
        let mut state = self.order.0.lock();
        for signer in self.held_signers.drain(..) {
            state.update_signer(signer, |it| _ = it.held_calls.remove(&self.number));
        }
    }
}

impl Drop for OrderedCall<'_> {
    fn drop(&mut self) {
        self.end_submission(std::iter::empty());
        self.release_signers();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use jonquil_types::PublicKey;

    use super::*;

    #[test]
    fn a_held_transaction_learns_whether_a_submitted_later_one_has_overtaken_it() {
        let (order, signer) = (SignerOrder::default(), PublicKey([1; 32]));
        for is_accepted in [false, true] {
            let (mut first, mut second) = (order.begin_call(), order.begin_call());
            assert!(first.submit_or_hold(signer) && second.submit_or_hold(signer));
            first.hold_signer(signer);
            first.end_submission(std::iter::empty());
            assert_eq!(first.wait_for_turn().now_or_never(), None);
            second.end_submission(is_accepted.then_some((signer, 0)).into_iter());
            assert_eq!(first.wait_for_turn().now_or_never(), Some(()));
            assert_eq!(first.is_overtaken(signer, 0), is_accepted);
        }
        assert!(order.0.lock().signers.is_empty());
    }

    #[test]
    fn an_accepted_exclusive_submission_covers_no_later_call() {
        let (order, signer) = (SignerOrder::default(), PublicKey([1; 32]));
        let (mut first, mut second) = (order.begin_call(), order.begin_call());
        first.hold_signer(signer);
        assert!(first.submit_or_hold(signer) && !second.submit_or_hold(signer));
        first.end_exclusive_submission(std::iter::empty());
        assert!(second.wait_for_turn().now_or_never().is_some() && !second.is_covered());
    }

    #[test]
    fn an_exclusive_submission_delays_and_covers_the_open_calls_of_its_signer() {
        let (order, signer) = (SignerOrder::default(), PublicKey([1; 32]));
        let (mut first, mut second) = (order.begin_call(), order.begin_call());
        first.hold_signer(signer);
        assert!(first.submit_or_hold(signer) && !first.is_covered() && !second.submit_or_hold(signer));
        first.end_exclusive_submission([signer].into_iter());
        assert!(second.wait_for_turn().now_or_never().is_some() && second.is_covered());
        let mut third = order.begin_call();
        assert!(!third.submit_or_hold(signer) && !third.is_covered());
    }
}
