//! Builds and signs exchange transactions.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jonquil_exchange::{CLOCK_SKEW_ALLOWANCE, Delegation, Operation, Payload, PayloadError, check_payload};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Address, ChainId, SigningKey, Timestamp, Transaction, TransactionError, ValidityWindow};

use crate::record_signing;

const DEFAULT_WINDOW_LENGTH: Duration = Duration::from_secs(30);

/// Shared by all signers of the process, so that two signers of one key agree on the order.
static LAST_VALID_FROM: AtomicU64 = AtomicU64::new(0);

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

/// Returns the default window, moved so that it starts after `last_valid_from`. The chain orders a signer's cancels
/// and orders by `valid_from`, so it must increase although the clock may stand still or step back.
///
/// A `last_valid_from` that is over [`MAX_VALIDITY_WINDOW`] ahead of `now` is ignored. One of the two clock readings
/// was then too wrong for its transactions to be accepted, and following a wrong one would block the signer for long.
pub fn build_next_window(last_valid_from: Timestamp, now: Timestamp) -> ValidityWindow {
    let earliest_time = last_valid_from + CLOCK_SKEW_ALLOWANCE + Duration::from_micros(1);
    build_default_window(if last_valid_from - now > MAX_VALIDITY_WINDOW {
        now
    } else {
        now.max(earliest_time)
    })
}

/// Returns [`build_next_window`] for the system clock and the previous call in this process.
pub fn reserve_window() -> ValidityWindow {
    let now = Timestamp::read_system_clock();
    let build_window = |last_valid_from| build_next_window(Timestamp(last_valid_from), now);
    let advance = |last_valid_from| Some(build_window(last_valid_from).valid_from.0);
    let (Ok(last_valid_from) | Err(last_valid_from)) =
        LAST_VALID_FROM.fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance);
    build_window(last_valid_from)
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

    /// Signs `operation` with a random nonce and the window of [`reserve_window`]. Two
    /// calls make two transactions, which both execute: to retry, submit the same one again.
    pub fn sign_operation(&self, operation: Operation, memo: &[u8]) -> Result<Transaction, SigningError> {
        self.sign_in_window(operation, memo, reserve_window())
    }

    /// [`Self::sign_operation`] with the window of the caller.
    pub fn sign_in_window(
        &self,
        operation: Operation,
        memo: &[u8],
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        self.sign_payload(
            &Payload { delegation: self.delegation, operation, memo: memo.to_vec() },
            rand::random(),
            window,
        )
        .inspect(record_signing)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn valid_from_increases_unless_a_clock_reading_was_unusable() {
        let now = Timestamp(1 << 50);
        let first = build_default_window(now);
        for step_seconds in [0, 1, 120] {
            let window = build_next_window(first.valid_from, now - Duration::from_secs(step_seconds));
            assert_eq!(window, build_default_window(now + Duration::from_micros(1)));
        }
        assert_eq!(build_next_window(now + Duration::from_secs(3600), now), first);
    }

    #[test]
    fn concurrent_signers_get_distinct_increasing_windows() {
        let reserve_times = || Vec::from_iter((0..10_000).map(|_| reserve_window().valid_from));
        let lists = [(); 2].map(|()| std::thread::spawn(reserve_times)).map(|thread| thread.join().unwrap());
        assert!(lists.iter().all(|times| times.is_sorted()));
        assert_eq!(std::collections::BTreeSet::from_iter(lists.concat()).len(), 20_000);
    }
}
