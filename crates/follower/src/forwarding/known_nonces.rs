//! The nonces that this follower has seen in use. A refusal for a nonce is final, and an upstream may lie about it.

use foldhash::HashMap;
use jonquil_mempool::{AdmissionError, ReplaySet};
use jonquil_rpc::Refusal;
use jonquil_types::{Block, NonceKey, Transaction};

pub(super) struct KnownNonces {
    /// Lacks the blocks that the forwarder has not seen.
    committed: ReplaySet,
    /// The number of unconfirmed transactions with each nonce.
    unconfirmed_counts: HashMap<NonceKey, u32>,
}

impl KnownNonces {
    pub fn new() -> Self {
        Self { committed: ReplaySet::new(rand::random()), unconfirmed_counts: HashMap::default() }
    }

    pub fn record_block(&mut self, block: &Block) {
        self.committed.advance_time(block.get_header().time);
        for transaction in block.get_transactions() {
            self.committed.insert_nonce(transaction.get_nonce_key(), transaction.get_window().expires_at);
        }
    }

    pub fn add_unconfirmed(&mut self, transaction: &Transaction) {
        *self.unconfirmed_counts.entry(transaction.get_nonce_key()).or_default() += 1;
    }

    pub fn remove_unconfirmed(&mut self, transaction: &Transaction) {
        let key = transaction.get_nonce_key();
        if let Some(count @ 2..) = self.unconfirmed_counts.remove(&key) {
            self.unconfirmed_counts.insert(key, count - 1);
        }
    }

    /// Returns `refusal` of the unconfirmed `transaction`, or what this node knows if `refusal` is about the nonce.
    pub fn verify_refusal(&self, transaction: &Transaction, refusal: Refusal) -> Refusal {
        use AdmissionError::{NonceConflict, NonceUnverified, NonceUsed};
        let key = transaction.get_nonce_key();
        if !matches!(refusal, Refusal::Refused(NonceUsed | NonceConflict | NonceUnverified)) {
            refusal
        } else if self.committed.is_nonce_used(key, self.committed.get_committed_time()) {
            NonceUsed.into()
        } else if self.unconfirmed_counts.get(&key).is_some_and(|count| *count > 1) {
            NonceConflict.into()
        } else {
            NonceUnverified.into()
        }
    }
}
