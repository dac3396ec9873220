//! Builds and signs exchange transactions.

use std::time::Duration;

use jonquil_exchange::{Delegation, Operation, Payload, PayloadError, check_payload};
use jonquil_types::{Address, ChainId, SigningKey, Timestamp, Transaction, TransactionError, ValidityWindow};

/// The window starts this long ago, because the block time may be behind the local clock.
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_secs(5);
const DEFAULT_WINDOW_LENGTH: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct TransactionSigner {
    key: SigningKey,
    chain_id: ChainId,
    delegation: Option<Delegation>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SigningError {
    #[error(transparent)]
    Payload(#[from] PayloadError),
    #[error(transparent)]
    Transaction(#[from] TransactionError),
}

/// Returns a window of 30 s that starts 5 s before `now`.
pub fn build_default_window(now: Timestamp) -> ValidityWindow {
    let valid_from = now - CLOCK_SKEW_ALLOWANCE;
    ValidityWindow { valid_from, expires_at: valid_from + DEFAULT_WINDOW_LENGTH }
}

impl TransactionSigner {
    pub fn new(key: SigningKey, chain_id: ChainId) -> Self {
        Self { key, chain_id, delegation: None }
    }

    /// Makes [`Self::sign_operation`] sign as a trade key. The grant ID is in the receipt of the grant and in
    /// the answer of [`Client::get_trade_keys`](crate::Client::get_trade_keys).
    pub fn with_delegation(self, delegation: Delegation) -> Self {
        Self { delegation: Some(delegation), ..self }
    }

    /// Returns the account that the signed operations act for.
    pub fn get_account(&self) -> Address {
        self.delegation.map_or_else(|| self.get_address(), |delegation| delegation.account)
    }

    pub fn get_address(&self) -> Address {
        self.key.get_public_key()
    }

    /// Signs `operation` with a random nonce and the default window. Two
    /// calls make two transactions, which both execute: to retry, submit the same one again.
    pub fn sign_operation(&self, operation: Operation, memo: &[u8]) -> Result<Transaction, SigningError> {
        let window = build_default_window(Timestamp::read_system_clock());
        self.sign_payload(
            &Payload { delegation: self.delegation, operation, memo: memo.to_vec() },
            rand::random(),
            window,
        )
    }

    pub fn sign_payload(
        &self,
        payload: &Payload,
        nonce: u64,
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        let bytes = payload.to_bytes();
        check_payload(&bytes)?;
        Ok(Transaction::sign_payload(&self.key, self.chain_id, nonce, window, &bytes)?)
    }
}
