//! The signers for which an upstream lacked a predecessor that this follower had named.
//!
//! The signer's transactions in other open batches fail likewise, and so would each new one that names those.
//! They are therefore collected until these batches have ended, and then sent together.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use jonquil_types::{Address, PredecessorId};

use crate::wire::OrderedTransaction;

pub(super) struct Pause {
    /// The implied predecessor that an upstream lacked for the first of `transactions`.
    pub missing_predecessor: PredecessorId,
    /// Each has the predecessor that its submitter has named.
    pub transactions: Vec<OrderedTransaction>,
}

#[derive(Default)]
pub(super) struct PausedSigners {
    pauses: HashMap<Address, Pause>,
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
        self.pauses.contains_key(&signer)
    }

    pub fn pause_signer(&mut self, signer: Address, missing_predecessor: PredecessorId) {
        self.pauses.entry(signer).or_insert_with(|| {
            self.queue.push_back((self.batch_count, signer));
            Pause { missing_predecessor, transactions: Vec::new() }
        });
    }

    pub fn hold_transaction(&mut self, item: OrderedTransaction) {
        self.pauses.get_mut(&item.0.get_signer()).expect("the signer is paused").transactions.push(item);
    }

    /// Returns the pause of each signer that no longer waits.
    pub fn end_batch(&mut self, number: u64) -> Vec<Pause> {
        self.open_batch_numbers.remove(&number);
        let first_open_number = self.open_batch_numbers.first().copied().unwrap_or(u64::MAX);
        let signers = std::iter::from_fn(|| self.queue.pop_front_if(|entry| entry.0 < first_open_number));
        signers.filter_map(|(_, signer)| self.pauses.remove(&signer)).collect()
    }
}
