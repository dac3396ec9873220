//! Turns trace records into requests that are ready to send.
//!
//! The signatures are valid Ed25519, and cost a validator as much as any others. Their nonces are consecutive
//! scalars, so each takes a point addition instead of a multiplication. Two such signatures reveal the key:
//! this is only for test accounts, whose keys anyone can derive from the network seed.

use std::cell::RefCell;
use std::sync::OnceLock;
use std::time::Duration;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};
use jonquil_client::build_default_window;
use jonquil_exchange::MarketId;
use jonquil_types::{
    Address, ChainId, PublicKey, SESSION_ENVELOPE_BYTES, SessionPosition, Signature, SignatureDomain,
    TRANSACTION_ENVELOPE_BYTES, Timestamp, Transaction, TransactionError, ValidityWindow, build_signed_bytes,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha512};

use super::schedule::ScheduledRecord;
use crate::allocations::derive_scalar;
use crate::report::RequestKey;
use crate::trace::{TraceOperation, TraceRecord};

/// The commitments of one batch share a field inversion.
const COMMITMENT_BATCH_LENGTH: usize = 64;
/// 2^64 divided by the golden ratio. It maps close start times to distant ranges of order IDs.
const ORDER_ID_OFFSET_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

pub struct Request {
    pub key: RequestKey,
    pub endpoint: u32,
    pub content: RequestContent,
}

pub enum RequestContent {
    Transaction(Transaction),
    Read(Query),
}

pub enum Query {
    Account(Address),
    Book { market: MarketId, depth: u32 },
}

/// Shared by the signing threads.
pub struct Signer {
    network_seed: u64,
    chain_id: ChainId,
    /// The time from which the signing times of the records count.
    pub(super) started_at: Timestamp,
    window_length: Duration,
    /// `None` selects version 1.
    first_session_id: Option<u64>,
    has_unique_order_ids: bool,
    /// Indexed by account. Deriving an address costs several times as much as a signature.
    addresses: Vec<OnceLock<Address>>,
}

/// The nonce of one signature, with the encoding of its multiple of the base point.
struct Commitment {
    nonce: Scalar,
    point: [u8; 32],
}

/// An endless supply of commitments.
struct Commitments {
    next_nonce: Scalar,
    batch: Vec<Commitment>,
}

thread_local! {
    /// An overload needs many skips, but only one at a time.
    static SKIP_COMMITMENTS: RefCell<Commitments> = RefCell::new(Commitments::new(rand::random()));
}

impl Commitments {
    fn new(seed: [u8; 32]) -> Self {
        Self { next_nonce: Scalar::from_bytes_mod_order(seed), batch: Vec::new() }
    }

    fn take_commitment(&mut self) -> Commitment {
        if self.batch.is_empty() {
            let add_base_point = |point: &EdwardsPoint| Some(point + ED25519_BASEPOINT_POINT);
            let points =
                std::iter::successors(Some(EdwardsPoint::mul_base(&self.next_nonce)), add_base_point);
            for point in
                EdwardsPoint::compress_batch_alloc(&Vec::from_iter(points.take(COMMITMENT_BATCH_LENGTH)))
            {
                self.batch.push(Commitment { nonce: self.next_nonce, point: point.0 });
                self.next_nonce += Scalar::ONE;
            }
        }
        self.batch.pop().expect("the batch was refilled")
    }
}

impl Signer {
    pub fn new(
        network_seed: u64,
        account_count: u32,
        chain_id: ChainId,
        started_at: Timestamp,
        window_length: Duration,
    ) -> Self {
        let addresses = vec![OnceLock::new(); account_count as usize];
        Self {
            network_seed,
            chain_id,
            started_at,
            window_length,
            first_session_id: None,
            has_unique_order_ids: false,
            addresses,
        }
    }

    /// Signs version 2, in one client session for each account, region and endpoint.
    pub fn with_sessions(self, first_session_id: u64) -> Self {
        Self { first_session_id: Some(first_session_id), ..self }
    }

    /// Shifts the order IDs away from those that earlier runs have left open. The offset derives from `started_at`,
    /// because all shards share that, and one may cancel the order of another.
    pub(super) fn with_unique_order_ids(self) -> Self {
        Self { has_unique_order_ids: true, ..self }
    }

    fn get_address(&self, account: u32) -> Address {
        *self.addresses[account as usize].get_or_init(|| {
            PublicKey(EdwardsPoint::mul_base(&derive_scalar(self.network_seed, account)).compress().0)
        })
    }

    /// Caches the addresses that `record` needs.
    pub(super) fn derive_addresses(&self, record: &TraceRecord) {
        self.get_address(record.account);
        if let TraceOperation::Transfer { to, .. } = record.operation {
            self.get_address(to);
        }
    }

    fn sign_message(&self, account: u32, message: &[u8], commitments: &mut Commitments) -> Signature {
        let commitment = commitments.take_commitment();
        let signed_bytes = build_signed_bytes(SignatureDomain::Transaction, self.chain_id, message);
        let hasher = Sha512::new_with_prefix(commitment.point).chain_update(self.get_address(account).0);
        let challenge =
            Scalar::from_bytes_mod_order_wide(&hasher.chain_update(signed_bytes).finalize().into());
        let response = commitment.nonce + challenge * derive_scalar(self.network_seed, account);
        Signature(std::array::from_fn(|index| {
            [&commitment.point, response.as_bytes()][index / 32][index % 32]
        }))
    }

    pub(super) fn sign_in_session(
        &self,
        account: u32,
        position: SessionPosition,
        window: ValidityWindow,
        payload: &[u8],
    ) -> Result<Transaction, TransactionError> {
        let sign_message = |message: &[u8]| {
            SKIP_COMMITMENTS.with_borrow_mut(|commitments| self.sign_message(account, message, commitments))
        };
        Transaction::sign_externally_in_session(
            self.get_address(account),
            position,
            window,
            payload,
            sign_message,
        )
    }

    fn build_window(&self, signing_time_us: u64) -> ValidityWindow {
        let valid_from =
            build_default_window(self.started_at + Duration::from_micros(signing_time_us)).valid_from;
        ValidityWindow { valid_from, expires_at: valid_from + self.window_length }
    }

    fn build_transaction(
        &self,
        ScheduledRecord { record, after_us, .. }: &ScheduledRecord,
        nonce: u64,
        payload: &[u8],
        sign_message: impl FnOnce(&[u8]) -> Signature,
    ) -> Transaction {
        let (address, window) = (self.get_address(record.account), self.build_window(record.at_us));
        let result = match self.first_session_id {
            Some(first_session_id) => {
                let position = SessionPosition {
                    session_id: first_session_id
                        ^ (u64::from(record.region) << 32 | u64::from(record.endpoint)),
                    after: after_us.map(|time_us| self.build_window(time_us).valid_from),
                };
                Transaction::sign_externally_in_session(address, position, window, payload, sign_message)
            }
            None => Transaction::sign_externally(address, nonce, window, payload, sign_message),
        };
        result.expect("the record's size is within the limit, and after precedes valid_from")
    }

    /// `seed` determines the memos and the signatures, and is the first nonce of version 1. The driver draws it at
    /// random, so that repeated runs give distinct transactions.
    pub fn prepare_requests(&self, records: &[ScheduledRecord], seed: u64) -> Vec<Request> {
        let mut commitments = Commitments::new(ChaCha8Rng::seed_from_u64(!seed).random());
        self.build_requests(records, seed, |account, message| {
            self.sign_message(account, message, &mut commitments)
        })
    }

    /// Returns what [`Self::prepare_requests`] returned for `records` and `seed`, given the signatures of that result.
    pub(super) fn restore_requests(
        &self,
        records: &[ScheduledRecord],
        seed: u64,
        signatures: &[Signature],
    ) -> Vec<Request> {
        let mut signatures = signatures.iter();
        self.build_requests(records, seed, |_, _| {
            *signatures.next().expect("each transaction has a signature")
        })
    }

    fn build_requests(
        &self,
        records: &[ScheduledRecord],
        seed: u64,
        mut sign_message: impl FnMut(u32, &[u8]) -> Signature,
    ) -> Vec<Request> {
        let (mut random, mut nonce) = (ChaCha8Rng::seed_from_u64(seed), seed);
        let envelope_bytes =
            if self.first_session_id.is_some() { SESSION_ENVELOPE_BYTES } else { TRANSACTION_ENVELOPE_BYTES };
        let build_request = |scheduled: &ScheduledRecord| {
            let mut record = scheduled.record;
            if self.has_unique_order_ids {
                record.operation.shift_order_ids(self.started_at.0.wrapping_mul(ORDER_ID_OFFSET_FACTOR));
            }
            let TraceRecord { endpoint, account, operation, .. } = record;
            let content = match (record.build_payload(envelope_bytes, |to| self.get_address(to)), operation) {
                (Some(mut payload), _) => {
                    random.fill(payload.memo.as_mut_slice());
                    let sign_message = |message: &[u8]| sign_message(account, message);
                    let transaction =
                        self.build_transaction(scheduled, nonce, &payload.to_bytes(), sign_message);
                    nonce = nonce.wrapping_add(1);
                    RequestContent::Transaction(transaction)
                }
                (None, TraceOperation::ReadBook { market, depth }) => {
                    RequestContent::Read(Query::Book { market, depth })
                }
                (None, _) => RequestContent::Read(Query::Account(self.get_address(account))),
            };
            Request { key: scheduled.key, endpoint, content }
        };
        records.iter().map(build_request).collect()
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::derive_account_key;

    use super::*;

    #[test]
    fn signatures_verify_under_the_derived_keys() {
        let signer = Signer::new(7, 10, ChainId([1; 32]), Timestamp(1 << 40), Duration::from_secs(30));
        let operation = TraceOperation::Transfer { to: 1, asset: 0, amount: 1 };
        let build_record = |account| ScheduledRecord {
            key: RequestKey { account, ..RequestKey::default() },
            record: TraceRecord {
                at_us: 0,
                region: 0,
                endpoint: 0,
                account,
                size: Some(250),
                batch: None,
                race: None,
                operation,
            },
            after_us: None,
        };
        for request in signer.prepare_requests(&[0, 1, 3, 0, 0, 9].map(build_record), u64::MAX) {
            let RequestContent::Transaction(transaction) = request.content else {
                panic!("expected a transaction")
            };
            assert_eq!(
                transaction.get_signer(),
                derive_account_key(7, request.key.account.into()).get_public_key()
            );
            let verifier = jonquil_types::TransactionVerifier::Zebra;
            assert!(verifier.verify_transactions(ChainId([1; 32]), vec![transaction])[0].is_ok());
        }
    }
}
