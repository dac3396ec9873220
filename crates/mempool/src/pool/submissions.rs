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
        self.check_replay(&transaction)?;
        match self.insert_entry(transaction.clone(), requirements, origin, now) {
            Ok(Inserted::AlreadyPending) => {
                self.accept_resend(&transaction.get_id(), requirements.predecessor);
                Ok(Inserted::AlreadyPending)
            }
            // The balance may already lack what the transactions of the last block still reserve.
            Err(AdmissionError::InsufficientFee) if self.has_unfinished_commit() => {
                self.remove_committed(usize::MAX);
                self.release_settled(funding_height);
                self.insert_entry(transaction, requirements, origin, now)
            }
            result => result,
        }
    }

    /// Whether `transaction` may be accepted if it names `predecessor`.
    pub(super) fn has_predecessor(
        &self,
        transaction: &Transaction,
        predecessor: Option<PredecessorId>,
    ) -> bool {
        let Some(PredecessorId { nonce, expires_at }) = predecessor else { return true };
        let key = NonceKey::from_nonce(transaction.get_signer(), nonce);
        let entry = self.find_by_nonce(key).map(|slot| &self.queues.entries[slot]);
        let accepted_expiry = entry
            .filter(|entry| entry.acceptance != Acceptance::Gossip)
            .map(|entry| entry.transaction.get_window().expires_at);
        let mut expiries = accepted_expiry.into_iter().chain(self.replay_set.find_expiry(key));
        expiries.any(|time| expires_at.is_none_or(|expected| time == expected))
    }

    /// Lets later transactions name the pending transaction `id`, unless its own `predecessor` is missing.
    pub fn accept_resend(&mut self, id: &TransactionId, predecessor: Option<PredecessorId>) {
        if let Some(slot) = self.find_by_id(id)
            && self.queues.entries[slot].acceptance == Acceptance::Gossip
            && self.has_predecessor(self.get_slot_transaction(slot), predecessor)
        {
            self.queues.entries[slot].acceptance = Acceptance::Resend;
        }
    }

    /// Returns the position among its signer's transactions of an accepted resend of another origin's transaction.
    pub fn get_resend_position(&self, id: &TransactionId) -> Option<SortKey> {
        let entry = &self.queues.entries[self.find_by_id(id)?];
        (entry.acceptance == Acceptance::Resend).then(|| entry.get_sort_key())
    }
}
