//! A mempool with a clock, and shorthand for transactions and blocks. Times are in milliseconds.

use jonquil_mempool::{AdmissionError, Inserted, Mempool, MempoolConfig, SelectionRequest};
use jonquil_types::testing::derive_account_key;
use jonquil_types::*;

pub const OWN_INDEX: u16 = 0;
pub const HIGH: &[u8] = b"high";
pub const SKIP: &[u8] = b"";
pub const NORMAL: &[u8] = b"normal";

pub fn build_time(time_ms: u64) -> Timestamp {
    Timestamp(1_800_000_000_000_000 + time_ms * 1000)
}

pub fn build_now(time_ms: u64) -> Now {
    Now { monotonic: MonotonicTime(time_ms * 1000), wall: build_time(time_ms) }
}

pub fn sign_with_window(
    account: u64,
    nonce: u64,
    payload: &[u8],
    window_ms: std::ops::Range<u64>,
) -> VerifiedTransaction {
    let window =
        ValidityWindow { valid_from: build_time(window_ms.start), expires_at: build_time(window_ms.end) };
    let transaction = Transaction::sign_payload(
        &derive_account_key(0, account),
        ChainId::default(),
        nonce,
        window,
        payload,
    );
    verify_transactions(ChainId::default(), vec![transaction.unwrap()]).remove(0).unwrap()
}

pub fn sign_payload(account: u64, nonce: u64, payload: &[u8]) -> VerifiedTransaction {
    sign_with_window(account, nonce, payload, 0..60_000)
}

pub fn sign_in_session(
    account: u64,
    session_id: u64,
    after_ms: Option<u64>,
    payload: &[u8],
    window_ms: std::ops::Range<u64>,
) -> VerifiedTransaction {
    let window =
        ValidityWindow { valid_from: build_time(window_ms.start), expires_at: build_time(window_ms.end) };
    let (key, position) =
        (derive_account_key(0, account), SessionPosition { session_id, after: after_ms.map(build_time) });
    let transaction = Transaction::sign_in_session(&key, ChainId::default(), position, window, payload);
    verify_transactions(ChainId::default(), vec![transaction.unwrap()]).remove(0).unwrap()
}

/// Signs in session 0 of account 1.
pub fn sign_at_position(after_ms: Option<u64>, valid_from_ms: u64, payload: &[u8]) -> VerifiedTransaction {
    sign_in_session(1, 0, after_ms, payload, valid_from_ms..valid_from_ms + 120_000)
}

/// Each transaction names the one before it.
pub fn sign_sequence(valid_from_times_ms: impl IntoIterator<Item = u64>) -> Vec<VerifiedTransaction> {
    let mut after_ms = None;
    valid_from_times_ms
        .into_iter()
        .map(|time_ms| sign_at_position(after_ms.replace(time_ms), time_ms, NORMAL))
        .collect()
}

pub fn strip_verification<'a>(
    transactions: impl IntoIterator<Item = &'a VerifiedTransaction>,
) -> Vec<Transaction> {
    transactions.into_iter().map(|item| Transaction::clone(item)).collect()
}

pub fn build_block(time_ms: u64, transactions: Vec<Transaction>) -> Block {
    Block::new(
        BlockPosition { time: build_time(time_ms), ..Default::default() },
        Default::default(),
        transactions,
    )
}

pub fn build_request(time_ms: u64, max_count: usize) -> SelectionRequest<'static> {
    SelectionRequest {
        block_time: build_time(time_ms),
        max_count,
        max_bytes: usize::MAX,
        max_work: u64::MAX,
        ancestors: &[],
    }
}

pub fn get_nonces(transactions: &[Transaction]) -> Vec<u64> {
    transactions.iter().map(get_nonce_or_session_id).collect()
}

pub fn get_nonce_or_session_id(transaction: &Transaction) -> u64 {
    transaction.get_session_position().map_or(transaction.get_nonce(), |position| position.session_id)
}

pub struct Fixture {
    pub mempool: Mempool,
    pub time_ms: u64,
}

impl Fixture {
    pub fn new(config: MempoolConfig) -> Self {
        let classify = |payload: &[u8]| if payload == HIGH { Priority::High } else { Priority::Normal };
        let mut mempool = Mempool::new(config, classify, 7);
        mempool.set_local_origin(ValidatorIndex(OWN_INDEX));
        Self { mempool, time_ms: 0 }
    }

    pub fn try_insert(
        &mut self,
        transaction: &VerifiedTransaction,
        origin: u16,
    ) -> Result<Inserted, AdmissionError> {
        self.mempool.insert_transaction(transaction.clone(), ValidatorIndex(origin), build_now(self.time_ms))
    }

    pub fn insert_new(&mut self, transaction: &VerifiedTransaction) {
        assert_eq!(self.try_insert(transaction, 1), Ok(Inserted::New));
    }

    pub fn submit_call(
        &mut self,
        transactions: &[&VerifiedTransaction],
    ) -> Vec<Result<Inserted, AdmissionError>> {
        let transactions = transactions.iter().copied().cloned().collect();
        self.mempool.insert_submissions(
            transactions,
            None,
            ValidatorIndex(OWN_INDEX),
            build_now(self.time_ms),
        )
    }

    pub fn is_pending(&self, transaction: &Transaction) -> bool {
        self.mempool.get_arrival_time(&transaction.get_id()).is_some()
    }

    pub fn select_at(&mut self, time_ms: u64, max_count: usize) -> Vec<Transaction> {
        self.time_ms = time_ms;
        self.mempool.select_transactions(build_request(time_ms, max_count), build_now(time_ms))
    }

    /// Selects, checks and commits one block, 200 ms later.
    pub fn commit_next_block(&mut self, max_count: usize) -> Vec<Transaction> {
        let transactions = self.select_at(self.time_ms + 200, max_count);
        let block = build_block(self.time_ms, transactions.clone());
        assert_eq!(self.mempool.create_validator().check_block(&block), Ok(()));
        self.mempool.commit_block(&block);
        transactions
    }
}
