//! Continues a client session after a refusal.
//!
//! Each presigned transaction names its predecessor, so a node that has refused one refuses all later ones too. The
//! next transaction of that session is therefore sent behind a skip, which takes the position of its predecessor.

use hashbrown::HashMap;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{NonceKey, SessionPosition, Timestamp, Transaction, ValidityWindow};

/// Has one entry for each session with a refusal.
#[derive(Default)]
pub(super) struct SessionGaps(HashMap<NonceKey, Gap>);

#[derive(Default)]
struct Gap {
    /// Whether the session's next transaction needs a skip.
    is_open: bool,
    /// The `after` of the first refused transaction.
    after: Option<Timestamp>,
    /// The `valid_from` of the last skip. Refusals up to it need no other.
    skipped_until: Timestamp,
}

impl SessionGaps {
    pub fn record_refusal(&mut self, transaction: &Transaction) {
        let Some(SessionPosition { after, .. }) = transaction.get_session_position() else { return };
        let gap = self.0.entry(transaction.get_nonce_key()).or_default();
        if transaction.get_window().valid_from <= gap.skipped_until {
            return;
        }
        // A node keeps a skip only together with its successor, so the refusal of that one reopens the same gap.
        let is_same_gap = gap.is_open || after == Some(gap.skipped_until);
        (gap.is_open, gap.after) = (true, if is_same_gap { gap.after.min(after) } else { after });
    }

    /// The node lacks the predecessor of `skip`, although it has not refused it. The next skip names none.
    pub fn record_missing_predecessor(&mut self, skip: &Transaction) {
        let gap = self.0.entry(skip.get_nonce_key()).or_default();
        if gap.skipped_until == skip.get_window().valid_from {
            gap.after = None;
        }
    }

    /// Returns the fields of the skip that must be sent directly before `transaction`, if it needs one.
    pub fn close_gap(&mut self, transaction: &Transaction) -> Option<(SessionPosition, ValidityWindow)> {
        let gap = self.0.get_mut(&transaction.get_nonce_key()).filter(|gap| gap.is_open)?;
        let (position, window) = (transaction.get_session_position()?, transaction.get_window());
        gap.is_open = false;
        gap.skipped_until = position.after?;
        // The floor is at most `MAX_VALIDITY_WINDOW` before the block time.
        gap.after.take_if(|after| gap.skipped_until - *after >= MAX_VALIDITY_WINDOW);
        let expires_at = window.expires_at.min(gap.skipped_until + MAX_VALIDITY_WINDOW);
        Some((
            SessionPosition { after: gap.after, ..position },
            ValidityWindow { valid_from: gap.skipped_until, expires_at },
        ))
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::ChainId;
    use jonquil_types::testing::sign_session_transaction;

    use super::*;

    fn sign_successor(valid_from: u64) -> Transaction {
        let position = SessionPosition { session_id: 1, after: Some(Timestamp(valid_from - 1)) };
        sign_session_transaction(ChainId::default(), 0, position, Timestamp(valid_from), &[1])
    }

    /// Returns the `after` and the `valid_from` of the skip.
    fn send_transaction(gaps: &mut SessionGaps, valid_from: u64) -> Option<(Option<u64>, u64)> {
        let (position, window) = gaps.close_gap(&sign_successor(valid_from))?;
        Some((position.after.map(|time| time.0), window.valid_from.0))
    }

    #[test]
    fn one_skip_covers_a_refusal_and_its_successors_in_flight() {
        let mut gaps = SessionGaps::default();
        assert_eq!(send_transaction(&mut gaps, 5), None);
        [6, 5].into_iter().for_each(|valid_from| gaps.record_refusal(&sign_successor(valid_from)));
        assert_eq!(send_transaction(&mut gaps, 9), Some((Some(4), 8)));
        [7, 8].into_iter().for_each(|valid_from| gaps.record_refusal(&sign_successor(valid_from)));
        assert_eq!(send_transaction(&mut gaps, 10), None);
        gaps.record_refusal(&sign_successor(9));
        assert_eq!(send_transaction(&mut gaps, 11), Some((Some(4), 10)));
        gaps.record_refusal(&sign_successor(20));
        assert_eq!(send_transaction(&mut gaps, 21), Some((Some(19), 20)));
    }
}
