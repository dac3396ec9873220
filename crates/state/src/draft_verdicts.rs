//! Applies the session rule to what the fee check keeps of a draft, so that the remainder is a valid block.

use hashbrown::HashMap;
use jonquil_types::{NonceKey, SessionStatus, Timestamp, Transaction, is_within_dependent_limits};

use crate::FeeVerdict;

struct Session {
    /// The `valid_from` of the last transaction that stays. Before that it is the `after` of the session's first
    /// transaction in the draft, which the true floor has reached because the draft is valid.
    floor: Option<Timestamp>,
    /// The consecutive skips and unpaid removals that wait for a paid successor, each with its index in the draft.
    dependents: Vec<(usize, Transaction)>,
}

/// Collects one verdict for each transaction of a valid draft, in order.
pub struct DraftVerdicts {
    verdicts: Vec<FeeVerdict>,
    sessions: HashMap<NonceKey, Session>,
    removal_function: fn(&[u8]) -> bool,
}

impl Default for DraftVerdicts {
    fn default() -> Self {
        Self::new(|_| false)
    }
}

impl DraftVerdicts {
    /// `removal_function` takes the payload. An unpaid removal must have no effect on the later transactions.
    pub fn new(removal_function: fn(&[u8]) -> bool) -> Self {
        Self { verdicts: Vec::new(), sessions: HashMap::new(), removal_function }
    }

    /// Calls `check_fee` unless `transaction` is a skip, or its predecessor leaves the draft. Those are `Deferred`.
    /// Skips and unpaid removals become `Paid` with their successor.
    pub fn check_transaction(&mut self, transaction: &Transaction, check_fee: impl FnOnce() -> FeeVerdict) {
        if !transaction.is_in_session() {
            return self.verdicts.push(check_fee());
        }
        let session = self.sessions.entry(transaction.get_nonce_key());
        let Session { floor, dependents } =
            session.or_insert(Session { floor: transaction.get_after(), dependents: Vec::new() });
        let is_ready = transaction.compare_with_floor(*floor) == SessionStatus::Ready;
        if !is_ready && !dependents.last().is_some_and(|(_, last)| last.is_predecessor_of(transaction)) {
            return self.verdicts.push(FeeVerdict::Deferred);
        }
        if is_ready {
            dependents.clear();
        }
        let verdict = if transaction.is_skip() { FeeVerdict::Deferred } else { check_fee() };
        if verdict == FeeVerdict::Paid {
            *floor = Some(transaction.get_window().valid_from);
            dependents.drain(..).for_each(|(index, _)| self.verdicts[index] = FeeVerdict::Paid);
        } else if transaction.is_skip()
            || verdict == FeeVerdict::Unpaid && (self.removal_function)(transaction.get_payload())
        {
            dependents.push((self.verdicts.len(), transaction.clone()));
            if !is_within_dependent_limits(dependents.iter().map(|(_, dependent)| dependent)) {
                dependents.clear();
            }
        }
        self.verdicts.push(verdict);
    }

    pub fn into_list(self) -> Vec<FeeVerdict> {
        self.verdicts
    }
}
