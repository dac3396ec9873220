//! The transactions that a client has resent to this validator after another origin admitted them.
//!
//! Gossip keeps only the order of one origin's batches. A new transaction of their signer is therefore published
//! after a copy of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use jonquil_mempool::{Mempool, SortKey};
use jonquil_types::{Address, Timestamp, Transaction, TransactionId};

/// The records that one commit checks, and that one new record does. A client can resend a whole pool.
const CHECKS_PER_COMMIT: usize = 1024;
const CHECKS_PER_RECORD: usize = 2;

/// The signer, and the position among its transactions.
type OrderKey = (Address, SortKey);

/// A finished transaction remains until its next check, so the size is at most about twice that of the pool.
#[derive(Default)]
pub(crate) struct Resends {
    unpublished: BTreeMap<OrderKey, Transaction>,
    /// Also has the published ones, so that each is published at most once.
    keys: BTreeSet<OrderKey>,
    /// Has the same keys, the least recently checked first.
    check_queue: VecDeque<(OrderKey, TransactionId)>,
}

impl Resends {
    pub(super) fn record_resend(&mut self, transaction: &Transaction, mempool: &Mempool) {
        if let Some(position) = mempool.get_resend_position(&transaction.get_id())
            && let key = (transaction.get_signer(), position)
            && self.keys.insert(key)
        {
            self.check_records(CHECKS_PER_RECORD, mempool);
            self.unpublished.insert(key, transaction.clone());
            self.check_queue.push_back((key, transaction.get_id()));
        }
    }

    /// Removes the unpublished transactions of `signer`, and yields the pending ones in order.
    pub(super) fn take_unpublished(
        &mut self,
        signer: Address,
        mempool: &Mempool,
    ) -> impl Iterator<Item = Transaction> {
        let keys = (signer, SortKey::default())..=(signer, (Timestamp(u64::MAX), u64::MAX));
        let entries = self.unpublished.extract_if(keys, |_, _| true);
        entries.filter(|(key, item)| is_pending(*key, &item.get_id(), mempool)).map(|entry| entry.1)
    }

    pub(super) fn remove_finished(&mut self, mempool: &Mempool) {
        self.check_records(CHECKS_PER_COMMIT, mempool);
    }

    fn check_records(&mut self, max_count: usize, mempool: &Mempool) {
        for _ in 0..max_count.min(self.check_queue.len()) {
            let Some((key, id)) = self.check_queue.pop_front() else { return };
            if is_pending(key, &id, mempool) {
                self.check_queue.push_back((key, id));
            } else {
                self.keys.remove(&key);
                self.unpublished.remove(&key);
            }
        }
    }

    #[cfg(test)]
    pub(crate) fn get_count(&self) -> usize {
        self.keys.len()
    }
}

/// A transaction that has left the pool and returned has another position.
fn is_pending((_, position): OrderKey, id: &TransactionId, mempool: &Mempool) -> bool {
    mempool.get_resend_position(id) == Some(position)
}
