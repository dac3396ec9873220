//! Builds and signs exchange transactions.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jonquil_exchange::{
    CLOCK_SKEW_ALLOWANCE, Delegation, FormerId, Operation, OrderId, Payload, PayloadError, check_payload,
};
use jonquil_types::{Address, ChainId, SigningKey, Timestamp, Transaction, TransactionError, ValidityWindow};

use crate::record_signing;
use crate::session::{Reservation, Session, registry};

pub(crate) const DEFAULT_WINDOW_LENGTH: Duration = Duration::from_secs(30);
pub const DEFAULT_LIFETIME: Duration = DEFAULT_WINDOW_LENGTH.saturating_sub(CLOCK_SKEW_ALLOWANCE);

/// Shared by all signers of the process, so that two signers of one key agree on the order.
static LAST_VALID_FROM: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Debug)]
pub struct TransactionSigner {
    key: SigningKey,
    pub(crate) chain_id: ChainId,
    pub(crate) delegation: Option<Delegation>,
    pub(crate) sponsor: Option<Address>,
    pub(crate) former_ids: Option<Vec<FormerId>>,
}

/// Signs in one explicit client session, which its clones share. Its transactions execute in the order of signing, and
/// wait for none of another session.
#[derive(Clone, Debug)]
pub struct SessionSigner {
    session: Session,
    signer: TransactionSigner,
    process_id: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SigningError {
    #[error(transparent)]
    Payload(#[from] PayloadError),
    #[error(transparent)]
    Transaction(#[from] TransactionError),
    #[error(
        "valid_from {} must exceed {}, that of the session's previous transaction; use another session for an \
         earlier window",
        valid_from.0,
        previous_valid_from.0
    )]
    WindowOutOfOrder { valid_from: Timestamp, previous_valid_from: Timestamp },
    #[error("the session was opened before a fork; open another one in this process")]
    InheritedSession,
    #[error(
        "an earlier replacement of order_id {order_id} could remove this order, because it or its order has a later \
         valid_from; use another ID, or sign again in {} ms",
        delay.as_micros().div_ceil(1000)
    )]
    OrderIdInUse { order_id: OrderId, delay: Duration },
}

/// Returns a window of 30 s that starts 5 s before `now`.
pub fn build_default_window(now: Timestamp) -> ValidityWindow {
    let valid_from = now - CLOCK_SKEW_ALLOWANCE;
    ValidityWindow { valid_from, expires_at: valid_from + DEFAULT_WINDOW_LENGTH }
}

/// Returns the default window, moved so that it starts after `last_valid_from`. The chain orders a signer's cancels
/// and orders by `valid_from`, so it must increase although the clock may stand still or step back.
///
/// A `last_valid_from` after `now` is ignored: the clock was corrected by more than 5 s, and a window that followed the
/// wrong reading would delay the transaction until the clock reached it.
pub fn build_next_window(last_valid_from: Timestamp, now: Timestamp) -> ValidityWindow {
    let earliest_time = last_valid_from + CLOCK_SKEW_ALLOWANCE + Duration::from_micros(1);
    build_default_window(if last_valid_from > now { now } else { now.max(earliest_time) })
}

/// Returns [`build_next_window`] for the system clock and the previous call in this process.
pub fn reserve_window() -> ValidityWindow {
    let mut window = build_default_window(Timestamp(0));
    // The clock is read after `LAST_VALID_FROM`, or a pause of this thread would look like a step back.
    _ = LAST_VALID_FROM.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |last_valid_from| {
        window = build_next_window(Timestamp(last_valid_from), Timestamp::read_system_clock());
        Some(window.valid_from.0)
    });
    window
}

/// [`reserve_window`] for a transaction that expires `lifetime` from now.
pub fn reserve_lifetime(lifetime: Duration) -> ValidityWindow {
    let valid_from = reserve_window().valid_from;
    ValidityWindow { valid_from, expires_at: valid_from + CLOCK_SKEW_ALLOWANCE + lifetime }
}

/// Returns the reading of the clock that the last reserved window follows.
pub(crate) fn get_reserved_time() -> Timestamp {
    Timestamp(LAST_VALID_FROM.load(Ordering::Relaxed)) + CLOCK_SKEW_ALLOWANCE
}

/// Asks the operating system, because a generator in user space repeats its output in each forked process.
pub(crate) fn draw_random_number() -> u64 {
    getrandom::u64().expect("the operating system provides random bytes")
}

pub(crate) fn encode_payload(payload: &Payload) -> Result<Vec<u8>, PayloadError> {
    let bytes = payload.to_bytes();
    check_payload(&bytes)?;
    Ok(bytes)
}

impl TransactionSigner {
    pub fn new(key: SigningKey, chain_id: ChainId) -> Self {
        Self { key, chain_id, delegation: None, sponsor: None, former_ids: None }
    }

    /// Makes [`Self::sign_operation`] sign as a trade key. The grant ID is in the receipt of the grant and in
    /// the answer of [`Client::get_trade_keys`](crate::Client::get_trade_keys).
    pub fn with_delegation(self, delegation: Delegation) -> Self {
        Self { delegation: Some(delegation), ..self }
    }

    /// Makes `sponsor` pay the fees and deposits of the signed operations, while its allowance lasts. The session stays
    /// the same.
    pub fn with_sponsor(self, sponsor: Address) -> Self {
        Self { sponsor: Some(sponsor), ..self }
    }

    /// Returns a signer for one transaction, of a program that stores its own [`Renamings`](crate::session::Renamings).
    pub fn with_former_ids(self, former_ids: Vec<FormerId>) -> Self {
        Self { former_ids: Some(former_ids), ..self }
    }

    /// Returns what [`Self::sign_operation`] signs.
    pub fn build_payload(&self, operation: Operation, memo: &[u8]) -> Payload {
        Payload { sponsor: self.sponsor, delegation: self.delegation, operation, memo: memo.to_vec() }
    }

    /// Returns the account that the signed operations act for.
    pub fn get_account(&self) -> Address {
        self.delegation.map_or_else(|| self.get_address(), |delegation| delegation.account)
    }

    pub fn get_address(&self) -> Address {
        self.key.get_public_key()
    }

    /// Signs `operation` with the window of [`reserve_window`], in the default session of this key and delegation. A
    /// process without a [`Client`](crate::Client) signs version 1, with a random nonce.
    ///
    /// Two calls make two transactions, which both execute: to retry, submit the same one again.
    pub fn sign_operation(&self, operation: Operation, memo: &[u8]) -> Result<Transaction, SigningError> {
        self.sign_with_lifetime(operation, memo, DEFAULT_LIFETIME)
    }

    /// [`Self::sign_operation`] for a transaction that expires `lifetime` from now, which is at most 115 s.
    pub fn sign_with_lifetime(
        &self,
        operation: Operation,
        memo: &[u8],
        lifetime: Duration,
    ) -> Result<Transaction, SigningError> {
        let payload = self.build_payload(operation, memo);
        let (bytes, reserve_window) = (encode_payload(&payload)?, || reserve_lifetime(lifetime));
        match registry::reserve_default_position(self, &payload, reserve_window) {
            Some(reservation) => self.sign_reserved(&payload, bytes, reservation?),
            None => self.sign_in_window(payload.operation, memo, reserve_window()),
        }
    }

    /// `bytes` encode `payload`.
    fn sign_reserved(
        &self,
        payload: &Payload,
        bytes: Vec<u8>,
        reservation: Reservation,
    ) -> Result<Transaction, SigningError> {
        let valid_from = reservation.window.valid_from;
        self.sign_and_track(payload, bytes, valid_from, None, |bytes| reservation.sign_payload(bytes))
            .inspect(record_signing)
            .inspect_err(|_| reservation.release_position())
    }

    /// Signs version 1, which is independent of all other transactions, with a random nonce.
    pub fn sign_in_window(
        &self,
        operation: Operation,
        memo: &[u8],
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        let payload = self.build_payload(operation, memo);
        let (bytes, nonce) = (encode_payload(&payload)?, draw_random_number());
        self.sign_and_track(&payload, bytes, window.valid_from, None, |bytes| {
            self.sign_bytes(bytes, nonce, window)
        })
        .inspect(record_signing)
    }

    /// Signs version 1. Until it expires, no other version 1 transaction with `nonce` executes after it.
    pub fn sign_payload(
        &self,
        payload: &Payload,
        nonce: u64,
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        let bytes = encode_payload(payload)?;
        self.sign_and_track(payload, bytes, window.valid_from, Some(nonce), |bytes| {
            self.sign_bytes(bytes, nonce, window)
        })
    }

    pub(crate) fn sign_bytes(
        &self,
        bytes: &[u8],
        nonce: u64,
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        Ok(Transaction::sign_payload(&self.key, self.chain_id, nonce, window, bytes)?)
    }

    /// Opens a session beside the default one, for example for a post-dated schedule.
    pub fn open_session(&self) -> SessionSigner {
        let process_id = std::process::id();
        SessionSigner { session: registry::open_session(self, process_id), signer: self.clone(), process_id }
    }

    pub(crate) fn create_session(&self) -> Session {
        let (key, chain_id) = (self.key.clone(), self.chain_id);
        Session::new(draw_random_number(), move |position, window, payload: &[u8]| {
            Transaction::sign_in_session(&key, chain_id, position, window, payload)
        })
    }
}

impl SessionSigner {
    pub fn get_session_id(&self) -> u64 {
        self.session.get_session_id()
    }

    /// [`TransactionSigner::sign_operation`] in this session.
    pub fn sign_operation(&self, operation: Operation, memo: &[u8]) -> Result<Transaction, SigningError> {
        self.sign_with_lifetime(operation, memo, DEFAULT_LIFETIME)
    }

    /// [`TransactionSigner::sign_with_lifetime`] in this session.
    pub fn sign_with_lifetime(
        &self,
        operation: Operation,
        memo: &[u8],
        lifetime: Duration,
    ) -> Result<Transaction, SigningError> {
        self.sign_next(operation, memo, || reserve_lifetime(lifetime))
    }

    /// `window.valid_from` must exceed that of the previous transaction.
    pub fn sign_in_window(
        &self,
        operation: Operation,
        memo: &[u8],
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        self.sign_next(operation, memo, || window)
    }

    fn sign_next(
        &self,
        operation: Operation,
        memo: &[u8],
        select_window: impl FnOnce() -> ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        if self.process_id != std::process::id() {
            return Err(SigningError::InheritedSession);
        }
        let payload = self.signer.build_payload(operation, memo);
        let bytes = encode_payload(&payload)?;
        self.session.evict_old_slots(Timestamp::read_system_clock());
        self.signer.sign_reserved(&payload, bytes, self.session.reserve_position(&payload, select_window)?)
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::derive_account_key;

    use super::*;

    #[test]
    fn nonce_of_stored_version_2_bytes_cannot_be_signed() {
        let (key, chain_id, window) = (derive_account_key(0, 1), ChainId::default(), reserve_window());
        let payload = Payload::from(Operation::Transfer { to: key.get_public_key(), asset: 0, amount: 1 });
        let position = jonquil_types::SessionPosition { session_id: 7, after: None };
        let stored =
            Transaction::sign_in_session(&key, chain_id, position, window, &payload.to_bytes()).unwrap();
        let retry = TransactionSigner::new(key, chain_id).sign_payload(&payload, stored.get_nonce(), window);
        assert_eq!(retry, Err(TransactionError::ReservedNonce.into()));
    }

    #[test]
    fn valid_from_increases_unless_that_would_delay_the_transaction() {
        let now = Timestamp(1 << 50);
        let first = build_default_window(now);
        for step_seconds in [0, 1, 5] {
            let window = build_next_window(first.valid_from, now - Duration::from_secs(step_seconds));
            assert_eq!(window, build_default_window(now + Duration::from_micros(1)));
        }
        for lead_seconds in [1, 35, 3600] {
            assert_eq!(build_next_window(now + Duration::from_secs(lead_seconds), now), first);
        }
    }

    #[test]
    fn concurrent_signers_get_distinct_increasing_windows() {
        let reserve_times = || Vec::from_iter((0..10_000).map(|_| reserve_window().valid_from));
        let lists = [(); 2].map(|()| std::thread::spawn(reserve_times)).map(|thread| thread.join().unwrap());
        assert!(lists.iter().all(|times| times.is_sorted()));
        assert_eq!(std::collections::BTreeSet::from_iter(lists.concat()).len(), 20_000);
    }
}
