//! Builds and signs exchange transactions.

use std::time::Duration;

use jonquil_exchange::{Delegation, Operation, Payload, PayloadError, check_payload};
use jonquil_types::{Address, ChainId, SigningKey, Timestamp, Transaction, TransactionError, ValidityWindow};

use crate::clock::process::ClockHandle;
use crate::session::{Reservation, Session, registry};
use crate::{ClockPoll, DEFAULT_LIFETIME, record_signing};

#[derive(Clone, Debug)]
pub struct TransactionSigner {
    key: SigningKey,
    pub(crate) chain_id: ChainId,
    pub(crate) delegation: Option<Delegation>,
    sponsor: Option<Address>,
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
        "an order or a schedule-cancel cannot be post-dated, but valid_from {} exceeds {}, that of the default window; \
         sign it when it is due, with the default window",
        valid_from.0,
        max_valid_from.0
    )]
    PostDatedOrder { valid_from: Timestamp, max_valid_from: Timestamp },
    /// A stall looks like a fast clock. Nothing was signed, so retry later.
    #[error("nothing was signed, because the chain's time cannot be verified: {0}")]
    UnverifiedClock(String),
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

fn sign_reserved(bytes: &[u8], reservation: Reservation) -> Result<Transaction, SigningError> {
    reservation.sign_payload(bytes).inspect(record_signing).inspect_err(|_| reservation.release_position())
}

impl TransactionSigner {
    pub fn new(key: SigningKey, chain_id: ChainId) -> Self {
        Self { key, chain_id, delegation: None, sponsor: None }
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

    /// Returns the time with which this process signs, for deadlines and explicit windows. With an open client it is that
    /// of [`Client::fetch_time`](crate::Client::fetch_time), for which this thread waits, and otherwise the system clock.
    pub fn get_time(&self) -> Result<Timestamp, SigningError> {
        Ok(self.verify_clock()?.read_time())
    }

    /// Returns a window that starts 5 s before [`Self::get_time`], but after that of every earlier signing of this process,
    /// and expires `lifetime` from now.
    pub fn reserve_window(&self, lifetime: Duration) -> Result<ValidityWindow, SigningError> {
        self.verify_clock()?.reserve_window(lifetime)
    }

    /// Makes the later windows of this process start after `valid_from`, which an earlier process has stored.
    pub fn raise_last_valid_from(&self, valid_from: Timestamp) {
        ClockHandle::new(self.chain_id).raise_last_valid_from(valid_from);
    }

    /// Tells the clock of this process the time of a block that the caller has verified without a client.
    pub fn record_block_time(&self, block_time: Timestamp) {
        ClockHandle::new(self.chain_id).record_header(block_time);
    }

    /// Returns what [`Self::get_time`] would wait for, so that a caller can release its locks meanwhile.
    pub fn find_clock_poll(&self) -> Option<ClockPoll> {
        ClockHandle::new(self.chain_id).find_poll()
    }

    fn verify_clock(&self) -> Result<ClockHandle, SigningError> {
        let clock = ClockHandle::new(self.chain_id);
        clock.wait_until_verified().map(|()| clock)
    }

    /// It reserves a window, so that every later one starts after `window`.
    fn check_post_dating(&self, operation: &Operation, window: ValidityWindow) -> Result<(), SigningError> {
        if !operation.can_be_post_dated() {
            let (valid_from, max_valid_from) =
                (window.valid_from, self.reserve_window(DEFAULT_LIFETIME)?.valid_from);
            if valid_from > max_valid_from {
                return Err(SigningError::PostDatedOrder { valid_from, max_valid_from });
            }
        }
        Ok(())
    }

    /// Signs `operation` with the window of [`Self::reserve_window`], in the default session of this key and delegation. A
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
        let (bytes, clock) = (encode_payload(&payload)?, self.verify_clock()?);
        if clock.has_client {
            return sign_reserved(
                &bytes,
                registry::reserve_default_position(self, &payload, &clock, lifetime)?,
            );
        }
        self.sign_bytes(&bytes, draw_random_number(), clock.reserve_window(lifetime)?).inspect(record_signing)
    }

    /// Signs version 1, which is independent of all other transactions, with a random nonce. The window of a place, a
    /// replacement or a schedule-cancel must not start after the default one.
    pub fn sign_in_window(
        &self,
        operation: Operation,
        memo: &[u8],
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        self.sign_payload(&self.build_payload(operation, memo), draw_random_number(), window)
            .inspect(record_signing)
    }

    /// [`Self::sign_in_window`] with `nonce`. Until it expires, no other version 1 transaction with that executes after it.
    pub fn sign_payload(
        &self,
        payload: &Payload,
        nonce: u64,
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        let bytes = encode_payload(payload)?;
        self.check_post_dating(&payload.operation, window)?;
        self.sign_bytes(&bytes, nonce, window)
    }

    fn sign_bytes(
        &self,
        bytes: &[u8],
        nonce: u64,
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        Ok(Transaction::sign_payload(&self.key, self.chain_id, nonce, window, bytes)?)
    }

    /// Opens a session beside the default one, for example for post-dated payments.
    pub fn open_session(&self) -> SessionSigner {
        let clock = ClockHandle::new(self.chain_id);
        let session = registry::open_session(self, &clock);
        SessionSigner { session, signer: self.clone(), process_id: clock.process_id }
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

    pub fn get_signer(&self) -> &TransactionSigner {
        &self.signer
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
        self.sign_next(operation, memo, lifetime, None)
    }

    /// [`TransactionSigner::sign_in_window`] in this session. `window.valid_from` must exceed that of the previous transaction.
    pub fn sign_in_window(
        &self,
        operation: Operation,
        memo: &[u8],
        window: ValidityWindow,
    ) -> Result<Transaction, SigningError> {
        self.sign_next(operation, memo, DEFAULT_LIFETIME, Some(window))
    }

    fn sign_next(
        &self,
        operation: Operation,
        memo: &[u8],
        lifetime: Duration,
        explicit_window: Option<ValidityWindow>,
    ) -> Result<Transaction, SigningError> {
        let clock = ClockHandle::new(self.signer.chain_id);
        if self.process_id != clock.process_id {
            return Err(SigningError::InheritedSession);
        }
        let payload = self.signer.build_payload(operation, memo);
        let bytes = encode_payload(&payload)?;
        match explicit_window {
            Some(window) => self.signer.check_post_dating(&payload.operation, window)?,
            None => clock.wait_until_verified()?,
        }
        self.session.evict_old_slots(clock.read_time());
        let select_window = || explicit_window.map_or_else(|| clock.reserve_window(lifetime), Ok);
        sign_reserved(&bytes, self.session.reserve_position(&payload, select_window)?)
    }
}

#[cfg(test)]
mod tests {
    use jonquil_exchange::{BatchMode, Side, TimeInForce};
    use jonquil_types::testing::derive_account_key;

    use super::*;
    use crate::{build_default_window, build_next_window};

    fn build_signer() -> TransactionSigner {
        TransactionSigner::new(derive_account_key(0, 1), ChainId::default())
    }

    fn reserve_window() -> ValidityWindow {
        build_signer().reserve_window(DEFAULT_LIFETIME).unwrap()
    }

    /// Returns the error of each way to sign `operation` in `window`.
    fn list_errors(operation: &Operation, window: ValidityWindow) -> [Option<SigningError>; 3] {
        let signer = build_signer();
        [
            signer.sign_in_window(operation.clone(), b"", window),
            signer.sign_payload(&operation.clone().into(), 5, window),
            signer.open_session().sign_in_window(operation.clone(), b"", window),
        ]
        .map(Result::err)
    }

    #[test]
    fn no_way_of_signing_changes_an_order_id() {
        let renaming = Operation::Replace {
            market: 0,
            order_id: 1,
            new_order_id: 2,
            price: 1,
            quantity: 1,
            post_only: false,
        };
        let items = vec![Operation::build_replacement(0, 3, 1, 1), renaming.clone()];
        let expected = Some(PayloadError::OrderIdChanged { order_id: 1, new_order_id: 2 }.into());
        for operation in [renaming, Operation::Batch { mode: BatchMode::PerItem, items }] {
            assert!(list_errors(&operation, reserve_window()).iter().all(|error| *error == expected));
            assert_eq!(build_signer().sign_operation(operation.clone(), b"").err(), expected);
            assert_eq!(build_signer().open_session().sign_operation(operation, b"").err(), expected);
        }
    }

    #[test]
    fn only_payments_and_removals_can_be_post_dated() {
        let (cancel, replacement) =
            (Operation::Cancel { market: 0, order_id: 1 }, Operation::build_replacement(0, 1, 1, 1));
        let (side, time_in_force) = (Side::Buy, TimeInForce::Ioc);
        let ordered = [
            Operation::Place { market: 0, order_id: 1, side, price: 1, quantity: 1, time_in_force },
            Operation::ScheduleCancel { deadline: None },
            Operation::Batch { mode: BatchMode::PerItem, items: vec![cancel.clone(), replacement.clone()] },
            replacement,
        ];
        let later_window = build_default_window(Timestamp::read_system_clock() + Duration::from_secs(60));
        for operation in ordered {
            let errors = list_errors(&operation, later_window);
            assert!(
                errors.iter().all(|it| matches!(it, Some(SigningError::PostDatedOrder { .. }))),
                "{errors:?}"
            );
            assert_eq!(list_errors(&operation, reserve_window()), [None, None, None]);
        }
        for operation in
            [cancel, Operation::Transfer { to: build_signer().get_address(), asset: 0, amount: 1 }]
        {
            assert_eq!(list_errors(&operation, later_window), [None, None, None]);
        }
    }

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
