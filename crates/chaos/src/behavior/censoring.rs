//! Edits of a draft that favour takers, and leave the block valid.

use std::collections::HashSet;

use jonquil_exchange::classify_payload;
use jonquil_types::{Priority, Transaction};

use super::forging::Draft;

pub(super) fn has_priority(transaction: &Transaction) -> bool {
    classify_payload(transaction.get_payload()) == Priority::High
}

impl Draft {
    /// Also removes the successors of each omitted transaction in its client session.
    pub fn omit_transactions(&mut self, is_omitted: impl Fn(&Transaction) -> bool) {
        let mut blocked_keys = HashSet::new();
        self.transactions.retain(|transaction| {
            blocked_keys.extend(is_omitted(transaction).then(|| transaction.get_nonce_key()));
            !blocked_keys.contains(&transaction.get_nonce_key())
        });
    }

    /// Moves each priority transaction, with the rest of its client session, behind all others.
    pub fn invert_priority(&mut self) {
        let makers = self.transactions.iter().filter(|transaction| has_priority(transaction));
        let keys: HashSet<_> = makers.map(Transaction::get_nonce_key).collect();
        self.transactions.sort_by_key(|transaction| keys.contains(&transaction.get_nonce_key()));
    }
}
