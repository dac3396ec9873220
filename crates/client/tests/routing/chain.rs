//! The validity rules of a chain and the pool of a node, as far as the router can observe them.

use std::collections::{BTreeMap, HashMap};

use jonquil_client::ErrorKind;
use jonquil_client::session::Session;
use jonquil_exchange::{Operation, Payload};
use jonquil_types::{Height, NonceKey, PublicKey, Signature, Timestamp, Transaction, TransactionId};

pub const CANCEL: Operation = Operation::CancelAll { market: None, from_order_id: 0 };
pub const PAYMENT: Operation = Operation::Transfer { to: PublicKey([9; 32]), asset: 0, amount: 1 };

#[derive(Default)]
pub struct Chain {
    /// The floor of each session, and the `expires_at` of each version 1 nonce.
    replay_set: HashMap<NonceKey, Timestamp>,
    pub heights: HashMap<TransactionId, Height>,
    pub time: Timestamp,
}

/// Holds one transaction for each version 1 nonce, and for each position of a session.
#[derive(Default)]
pub struct Pool(BTreeMap<(Timestamp, NonceKey), Transaction>);

pub fn create_session(signer: PublicKey, session_id: u64) -> Session {
    Session::new(session_id, move |position, window, payload: &[u8]| {
        Transaction::sign_externally_in_session(signer, position, window, payload, |_| Signature([0; 64]))
    })
}

pub fn is_cancel(transaction: &Transaction) -> bool {
    Payload::from_bytes(transaction.get_payload()).is_ok_and(|payload| payload.operation.is_removal())
}

fn get_pool_key(transaction: &Transaction) -> (Timestamp, NonceKey) {
    let time = if transaction.is_in_session() { transaction.get_window().valid_from } else { Timestamp(0) };
    (time, transaction.get_nonce_key())
}

/// Calls `admit` for each transaction of a call with its skip, and repeats the result for that skip.
pub fn admit_call<T: Clone>(
    transactions: Vec<Transaction>,
    mut admit: impl FnMut(Option<Transaction>, Transaction) -> T,
) -> Vec<T> {
    let (mut items, mut results) = (transactions.into_iter().peekable(), Vec::new());
    while items.peek().is_some() {
        let skip = items.next_if(Transaction::is_skip);
        let item = items.next_if(|item| !item.is_skip()).expect("a skip directly precedes its successor");
        assert!(skip.iter().all(|skip| skip.is_skip_for(&item)));
        let item_count = 1 + usize::from(skip.is_some());
        results.extend(std::iter::repeat_n(admit(skip, item), item_count));
    }
    results
}

impl Chain {
    fn get_record(&self, transaction: &Transaction) -> Timestamp {
        self.replay_set.get(&transaction.get_nonce_key()).copied().unwrap_or_default()
    }

    /// Whether `transaction` has expired, its session has passed it, or its nonce is in use.
    pub fn is_stale(&self, transaction: &Transaction) -> bool {
        let (window, record) = (transaction.get_window(), self.get_record(transaction));
        window.expires_at <= self.time
            || if transaction.is_in_session() { window.valid_from <= record } else { self.time < record }
    }

    pub fn has_predecessor(&self, transaction: &Transaction) -> bool {
        transaction.get_after().is_none_or(|after| after <= self.get_record(transaction))
    }

    pub fn is_valid(&self, transaction: &Transaction) -> bool {
        transaction.get_window().valid_from <= self.time
            && self.has_predecessor(transaction)
            && !self.is_stale(transaction)
    }

    pub fn include_transaction(&mut self, transaction: &Transaction, height: Height) {
        let window = transaction.get_window();
        let record = if transaction.is_in_session() { window.valid_from } else { window.expires_at };
        self.replay_set.insert(transaction.get_nonce_key(), record);
        assert_eq!(self.heights.insert(transaction.get_id(), height), None);
    }
}

impl Pool {
    pub fn contains_transaction(&self, transaction: &Transaction) -> bool {
        self.0.get(&get_pool_key(transaction)) == Some(transaction)
    }

    /// Returns whether `transaction` was pending.
    pub fn admit_transaction(
        &mut self,
        chain: &Chain,
        skip: Option<Transaction>,
        transaction: Transaction,
    ) -> Result<bool, ErrorKind> {
        let skip = skip.filter(|skip| !chain.is_stale(skip));
        let was_pending = self.contains_transaction(&transaction);
        let has_predecessor = |item: &Transaction| {
            chain.has_predecessor(item)
                || self.0.contains_key(&(item.get_after().unwrap(), item.get_nonce_key()))
        };
        if chain.is_stale(&transaction) || !was_pending && self.0.contains_key(&get_pool_key(&transaction)) {
            return Err(ErrorKind::InvalidTransaction);
        } else if has_predecessor(skip.as_ref().unwrap_or(&transaction)) {
            skip.into_iter().chain([transaction]).for_each(|item| self.insert_transaction(item));
        } else if !was_pending {
            return Err(ErrorKind::PredecessorMissing);
        }
        Ok(was_pending)
    }

    /// Of two transactions at one position, a skip stays, and then the lower `after`.
    pub fn insert_transaction(&mut self, transaction: Transaction) {
        let get_rank = |item: &Transaction| (!item.is_skip(), item.get_after());
        let held = self.0.entry(get_pool_key(&transaction)).or_insert_with(|| transaction.clone());
        if get_rank(&transaction) < get_rank(held) {
            *held = transaction;
        }
    }

    /// Returns all transactions, those of a session in its order.
    pub fn take_transactions(&mut self) -> Vec<Transaction> {
        std::mem::take(&mut self.0).into_values().collect()
    }
}
