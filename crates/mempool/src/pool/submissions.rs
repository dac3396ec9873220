//! The transactions of this validator's own clients, which may name a predecessor.
//!
//! Invariant: the predecessor of an accepted entry was accepted or committed before it. Whoever gets an origin's
//! gossip in order therefore has all earlier transactions of a signer, whatever was refused or resent on the way.

use jonquil_types::{
    Height, NonceKey, Now, PredecessorId, Transaction, TransactionId, ValidatorIndex, VerifiedTransaction,
};

use super::insertion::Requirements;
use super::queues::{Acceptance, SortKey};
use super::{AdmissionError, FundingList, Inserted, Mempool};

impl Mempool {
    /// Returns one result for each of `transactions`. `predecessors` and `funding` are in the same order, and a
    /// missing item of either is not checked.
    pub fn insert_submissions(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
        predecessors: &[Option<PredecessorId>],
        funding: Option<&FundingList>,
        origin: ValidatorIndex,
        now: Now,
    ) -> Vec<Result<Inserted, AdmissionError>> {
        let funding_height = funding.map(|list| list.height).unwrap_or_default();
        self.release_settled(funding_height);
        let mut results = Vec::with_capacity(transactions.len());
        self.visit_prefetched(transactions, true, |mempool, transaction| {
            let requirements = Requirements {
                funding: funding.and_then(|list| list.items.get(results.len())),
                predecessor: predecessors.get(results.len()).copied().flatten(),
                is_space_checked: false,
            };
            results.push(mempool.insert_submission(transaction, requirements, funding_height, origin, now));
        });
        results
    }

    fn insert_submission(
        &mut self,
        transaction: VerifiedTransaction,
        requirements: Requirements<'_>,
        funding_height: Height,
        origin: ValidatorIndex,
        now: Now,
    ) -> Result<Inserted, AdmissionError> {
        let insert = |mempool: &mut Self| {
            mempool.check_replay(&transaction)?;
            mempool.insert_entry(transaction.clone(), requirements, origin, now)
        };
        let mut result = insert(self);
        // The balance may already lack what the transactions of the last block still reserve.
        if result == Err(AdmissionError::InsufficientFee) && self.has_unfinished_commit() {
            self.remove_committed(usize::MAX);
            self.release_settled(funding_height);
            result = insert(self);
        }
        match result {
            Ok(Inserted::New) => self.record_chain(&transaction, requirements.predecessor),
            _ => self.accept_resend(&transaction, requirements.predecessor),
        }
        result
    }

    /// Whether `transaction` may be accepted if it names `predecessor`.
    pub(super) fn has_predecessor(
        &self,
        transaction: &Transaction,
        predecessor: Option<PredecessorId>,
    ) -> bool {
        let Some(PredecessorId { nonce, expires_at, chain_sum }) = predecessor else { return true };
        let key = NonceKey::from_nonce(transaction.get_signer(), nonce);
        let entry = self.find_by_nonce(key).map(|slot| &self.queues.entries[slot]);
        let accepted_expiry = entry
            .filter(|entry| entry.acceptance != Acceptance::Gossip)
            .map(|entry| entry.transaction.get_window().expires_at);
        let mut expiries = accepted_expiry.into_iter().chain(self.replay_set.find_expiry(key));
        expiries.any(|time| expires_at.is_none_or(|expected| time == expected))
            && chain_sum.is_none_or(|sum| self.chained.has_record(key, sum))
    }

    fn record_chain(&mut self, transaction: &Transaction, predecessor: Option<PredecessorId>) {
        if let Some(predecessor) = predecessor {
            self.chained.insert_record(transaction.get_nonce_key(), predecessor.compute_chain_sum());
        }
    }

    /// Lets later transactions name `transaction` if it is pending or committed, unless its own predecessor is missing.
    pub fn accept_resend(&mut self, transaction: &Transaction, predecessor: Option<PredecessorId>) {
        let (key, slot) = (transaction.get_nonce_key(), self.find_by_id(&transaction.get_id()));
        let is_committed = || self.replay_set.find_expiry(key) == Some(transaction.get_window().expires_at);
        if slot.is_none() && !is_committed() || !self.has_predecessor(transaction, predecessor) {
            return;
        }
        self.record_chain(transaction, predecessor);
        if let Some(entry) = slot.map(|slot| &mut self.queues.entries[slot])
            && entry.acceptance == Acceptance::Gossip
        {
            entry.acceptance = Acceptance::Resend;
        }
    }

    /// Returns the position among its signer's transactions of an accepted resend of another origin's transaction.
    pub fn get_resend_position(&self, id: &TransactionId) -> Option<SortKey> {
        let entry = &self.queues.entries[self.find_by_id(id)?];
        (entry.acceptance == Acceptance::Resend).then(|| entry.get_sort_key())
    }
}
