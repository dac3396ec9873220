//! The transactions that a client has resent to this validator after another origin admitted them.
//!
//! Gossip keeps only the order of one origin's batches. A new transaction of their signer is therefore published
//! after a copy of them.

use std::collections::{BTreeMap, BTreeSet};

use jonquil_mempool::{Mempool, SortKey};
use jonquil_types::{Address, Timestamp, Transaction, TransactionId};

/// Has only transactions that were pending at the last commit or since, so the pool bounds its size.
#[derive(Default)]
pub(super) struct Resends {
    /// The key is the signer and the position among its transactions.
    unpublished: BTreeMap<(Address, SortKey), Transaction>,
    /// Also has the published ones, so that each is published at most once.
    ids: BTreeSet<TransactionId>,
}

impl Resends {
    pub(super) fn record_resend(&mut self, transaction: &Transaction, mempool: &Mempool) {
        if let Some(position) = mempool.get_resend_position(&transaction.get_id())
            && self.ids.insert(transaction.get_id())
        {
            self.unpublished.insert((transaction.get_signer(), position), transaction.clone());
        }
    }

    /// Removes the unpublished transactions of `signer`, and yields them in order.
    pub(super) fn take_unpublished(&mut self, signer: Address) -> impl Iterator<Item = Transaction> {
        let keys = (signer, SortKey::default())..=(signer, (Timestamp(u64::MAX), u64::MAX));
        self.unpublished.extract_if(keys, |_, _| true).map(|entry| entry.1)
    }

    pub(super) fn remove_finished(&mut self, mempool: &Mempool) {
        self.ids.retain(|id| mempool.get_arrival_time(id).is_some());
        self.unpublished.retain(|_, transaction| self.ids.contains(&transaction.get_id()));
    }
}
