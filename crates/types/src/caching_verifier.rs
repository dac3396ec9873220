//! Remembers which transactions this process has verified, so that a resend, or a transaction that arrives
//! by both gossip and repair, costs one signature check.

use parking_lot::Mutex;

use crate::{ChainId, Transaction, TransactionId, TransactionVerifier, VerifiedTransaction};

/// 16 MiB of IDs. A new ID replaces the one in its slot: half of them last 18 s at 20,000 tx/s.
const SLOT_COUNT: usize = 1 << 19;

/// An ID is the SHA-256 of the whole encoding with its signature, so a hit proves that the bytes are valid.
pub struct CachingVerifier {
    chain_id: ChainId,
    verifier: TransactionVerifier,
    verified_ids: Mutex<Vec<[u8; 32]>>,
}

fn get_slot_index(id: &TransactionId) -> usize {
    u32::from_le_bytes(id.0.as_chunks().0[7]) as usize % SLOT_COUNT
}

impl CachingVerifier {
    pub fn new(chain_id: ChainId, verifier: TransactionVerifier) -> Self {
        Self { chain_id, verifier, verified_ids: Mutex::new(vec![[0; 32]; SLOT_COUNT]) }
    }

    /// Returns for each of `transactions` whether it is known to be valid.
    pub fn find_cached(&self, transactions: &[Transaction]) -> Vec<bool> {
        let ids: Vec<_> = transactions.iter().map(Transaction::get_id).collect();
        let verified_ids = self.verified_ids.lock();
        ids.iter().for_each(|id| prefetch_index::prefetch_index(&*verified_ids, get_slot_index(id)));
        ids.iter().map(|id| verified_ids[get_slot_index(id)] == id.0).collect()
    }

    /// Returns the same results as [`TransactionVerifier::verify_transactions`].
    pub fn verify_transactions(
        &self,
        transactions: Vec<Transaction>,
    ) -> Vec<Result<VerifiedTransaction, TransactionId>> {
        let cached = self.find_cached(&transactions);
        let uncached = transactions.iter().zip(&cached).filter(|(_, is_cached)| !**is_cached);
        let uncached: Vec<_> = uncached.map(|(item, _)| item).collect();
        let mut verdicts = self.verifier.compute_verdicts(self.chain_id, &uncached).into_iter();
        let results: Vec<_> = (transactions.into_iter().zip(cached))
            .map(|(item, is_cached)| item.apply_verdict(is_cached || verdicts.next() == Some(true)))
            .collect();
        let mut verified_ids = self.verified_ids.lock();
        for id in results.iter().flatten().map(|item| item.get_id()) {
            verified_ids[get_slot_index(&id)] = id.0;
        }
        results
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Timestamp;
    use crate::testing::sign_transaction;

    #[test]
    fn only_valid_transactions_are_cached() {
        let verifier = CachingVerifier::new(ChainId([1; 32]), TransactionVerifier::default());
        let transactions: Vec<_> = (0..6)
            .map(|nonce| sign_transaction(ChainId([1 + nonce as u8 % 2; 32]), 0, nonce, Timestamp(0), b""))
            .collect();
        let expected = crate::verify_transactions(ChainId([1; 32]), transactions.clone());
        assert_eq!(verifier.verify_transactions(transactions[..3].to_vec()), expected[..3]);
        assert_eq!(verifier.find_cached(&transactions), [true, false, true, false, false, false]);
        assert_eq!(verifier.verify_transactions(transactions.clone()), expected);
        assert_eq!(verifier.verify_transactions(transactions[..1].to_vec()), expected[..1]);
    }
}
