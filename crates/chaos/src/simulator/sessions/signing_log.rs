//! Records each use of an application's key, and checks that the library signs nothing that the application has not asked for.

use std::collections::BTreeSet;

use jonquil_types::{Timestamp, Transaction};

use crate::simulator::violation::{Checked, require};

#[derive(Default)]
pub(super) struct SigningLog {
    /// Those of the application and of the library.
    pub transactions: Vec<Transaction>,
    /// The `valid_from` of each submitted transaction.
    pub submitted_times: BTreeSet<Timestamp>,
}

impl SigningLog {
    /// The library has signed the transactions from index `start` on.
    pub fn check_library_signatures(&self, start: usize) -> Checked {
        let operation = self.transactions[start..].iter().find(|it| !it.is_skip());
        require!(operation.is_none(), UnrequestedOperation, "the library has signed {operation:?}");
        Ok(())
    }
}
