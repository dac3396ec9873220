//! The signers for which an upstream lacked a predecessor that this follower had named.
//!
//! The signer's transactions in other open batches fail likewise, and so would each new one that names those.
//! They are therefore collected until these batches have ended, and then sent together.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use jonquil_types::{Address, Transaction};

use crate::wire::OrderedTransaction;

#[derive(Default)]
pub(super) struct PausedSigners {
    /// Each transaction has the predecessor for which it was refused, unless it has not been sent.
    transactions: HashMap<Address, Vec<OrderedTransaction>>,
    /// Each signer with the number of the last batch that it waits for, in ascending order.
    queue: VecDeque<(u64, Address)>,
    open_batch_numbers: BTreeSet<u64>,
    batch_count: u64,
}

impl PausedSigners {
    /// Returns the number of the batch.
    pub fn begin_batch(&mut self) -> u64 {
        self.batch_count += 1;
        self.open_batch_numbers.insert(self.batch_count);
        self.batch_count
    }

    pub fn is_paused(&self, signer: Address) -> bool {
        self.transactions.contains_key(&signer)
    }

    pub fn hold_transaction(&mut self, transaction: Transaction, missing_predecessor: Option<u64>) {
        let signer = transaction.get_signer();
        if !self.is_paused(signer) {
            self.queue.push_back((self.batch_count, signer));
        }
        self.transactions.entry(signer).or_default().push((transaction, missing_predecessor));
    }

    /// Returns the held transactions of each signer that no longer waits.
    pub fn end_batch(&mut self, number: u64) -> Vec<Vec<OrderedTransaction>> {
        self.open_batch_numbers.remove(&number);
        let first_open_number = self.open_batch_numbers.first().copied().unwrap_or(u64::MAX);
        let signers = std::iter::from_fn(|| self.queue.pop_front_if(|entry| entry.0 < first_open_number));
        signers.filter_map(|(_, signer)| self.transactions.remove(&signer)).collect()
    }
}
