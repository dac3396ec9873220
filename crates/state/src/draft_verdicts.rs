//! Applies the session rule to what the fee check keeps of a draft, so that the remainder is a valid block.

use hashbrown::HashMap;
use jonquil_types::{NonceKey, SessionStatus, Timestamp, Transaction};

use crate::FeeVerdict;

struct Session {
    /// The `valid_from` of the last transaction that stays. Before that it is the `after` of the session's first
    /// transaction in the draft, which the true floor has reached because the draft is valid.
    floor: Option<Timestamp>,
    /// The skip that waits for a paid successor, with its index in the draft.
    skip: Option<(usize, Transaction)>,
}

/// Collects one verdict for each transaction of a valid draft, in order.
#[derive(Default)]
pub struct DraftVerdicts {
    verdicts: Vec<FeeVerdict>,
    sessions: HashMap<NonceKey, Session>,
}

impl DraftVerdicts {
    /// Calls `check_fee` unless `transaction` is a skip, or its predecessor leaves the draft. Those are `Deferred`, and
    /// a skip becomes `Paid` with its successor.
    pub fn check_transaction(&mut self, transaction: &Transaction, check_fee: impl FnOnce() -> FeeVerdict) {
        if !transaction.is_in_session() {
            return self.verdicts.push(check_fee());
        }
        let index = self.verdicts.len();
        self.verdicts.push(FeeVerdict::Deferred);
        let session = self.sessions.entry(transaction.get_nonce_key());
        let session = session.or_insert(Session { floor: transaction.get_after(), skip: None });
        let skip_index = match (transaction.compare_with_floor(session.floor), &session.skip) {
            (SessionStatus::Ready, _) if transaction.is_skip() => {
                session.skip = Some((index, transaction.clone()));
                return;
            }
            (SessionStatus::Ready, _) => None,
            (_, Some((skip_index, skip))) if skip.is_skip_for(transaction) => Some(*skip_index),
            _ => return,
        };
        self.verdicts[index] = check_fee();
        if self.verdicts[index] == FeeVerdict::Paid {
            *session = Session { floor: Some(transaction.get_window().valid_from), skip: None };
            if let Some(skip_index) = skip_index {
                self.verdicts[skip_index] = FeeVerdict::Paid;
            }
        }
    }

    pub fn into_list(self) -> Vec<FeeVerdict> {
        self.verdicts
    }
}
