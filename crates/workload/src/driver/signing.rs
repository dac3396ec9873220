//! Turns trace records into requests that are ready to send.
//!
//! The signatures are valid Ed25519, and cost a validator as much as any others. Their nonces are consecutive
//! scalars, so each takes a point addition instead of a multiplication. Two such signatures reveal the key:
//! this is only for test accounts, whose keys anyone can derive from the network seed.

use std::time::Duration;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};
use jonquil_client::build_default_window;
use jonquil_exchange::MarketId;
use jonquil_types::{
    Address, ChainId, PublicKey, Signature, SignatureDomain, Timestamp, Transaction, build_signed_bytes,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha512};

use super::schedule::KeyedRecord;
use crate::allocations::derive_scalar;
use crate::report::RequestKey;
use crate::trace::{TraceOperation, TraceRecord};

/// Deriving an address costs several times as much as a signature. A new address evicts the one in its slot.
const MAX_CACHED_ADDRESSES: u32 = 1 << 21;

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
    started_at: Timestamp,
    window_length: Duration,
    addresses: Vec<Mutex<Option<(u32, Address)>>>,
}

/// The nonce of one signature, with the encoding of its multiple of the base point.
struct Commitment {
    nonce: Scalar,
    point: [u8; 32],
}

fn generate_commitments(count: usize, seed: [u8; 32]) -> impl Iterator<Item = Commitment> {
    let first_nonce = Scalar::from_bytes_mod_order(seed);
    let add_base_point = |point: &EdwardsPoint| Some(point + ED25519_BASEPOINT_POINT);
    let points = std::iter::successors(Some(EdwardsPoint::mul_base(&first_nonce)), add_base_point);
    let encodings = EdwardsPoint::compress_batch_alloc(&points.take(count).collect::<Vec<_>>());
    (encodings.into_iter().zip(0_u64..))
        .map(move |(point, index)| Commitment { nonce: first_nonce + Scalar::from(index), point: point.0 })
}

impl Signer {
    pub fn new(
        network_seed: u64,
        account_count: u32,
        chain_id: ChainId,
        started_at: Timestamp,
        window_length: Duration,
    ) -> Self {
        let addresses = (0..account_count.clamp(1, MAX_CACHED_ADDRESSES)).map(|_| Mutex::new(None)).collect();
        Self { network_seed, chain_id, started_at, window_length, addresses }
    }

    fn get_address(&self, account: u32) -> Address {
        let mut slot = self.addresses[account as usize % self.addresses.len()].lock();
        slot.take_if(|(cached_account, _)| *cached_account != account);
        let derive_address =
            || PublicKey(EdwardsPoint::mul_base(&derive_scalar(self.network_seed, account)).compress().0);
        slot.get_or_insert_with(|| (account, derive_address())).1
    }

    fn sign_transaction(
        &self,
        record: &TraceRecord,
        nonce: u64,
        payload: &[u8],
        commitment: &Commitment,
    ) -> Transaction {
        let address = self.get_address(record.account);
        let sign_message = |message: &[u8]| {
            let signed_bytes = build_signed_bytes(SignatureDomain::Transaction, self.chain_id, message);
            let hasher = Sha512::new_with_prefix(commitment.point).chain_update(address.0);
            let challenge =
                Scalar::from_bytes_mod_order_wide(&hasher.chain_update(signed_bytes).finalize().into());
            let response = commitment.nonce + challenge * derive_scalar(self.network_seed, record.account);
            Signature(std::array::from_fn(|index| {
                [&commitment.point, response.as_bytes()][index / 32][index % 32]
            }))
        };
        let mut window = build_default_window(self.started_at + Duration::from_micros(record.at_us));
        window.expires_at = window.valid_from + self.window_length;
        Transaction::sign_externally(address, nonce, window, payload, sign_message)
            .expect("the record's size is within the limit")
    }

    /// The transactions get consecutive nonces from `first_nonce`, which also seeds their memos and signatures.
    /// The driver draws it at random, so that equal records and repeated runs give distinct transactions.
    pub fn prepare_requests(&self, records: &[KeyedRecord], first_nonce: u64) -> Vec<Request> {
        let (mut random, mut nonce) = (ChaCha8Rng::seed_from_u64(first_nonce), first_nonce);
        let commitments = generate_commitments(records.len(), random.random());
        let prepare_request = |(&(key, ref record), commitment): (&KeyedRecord, Commitment)| {
            let TraceRecord { endpoint, account, operation, .. } = *record;
            let content = match (record.to_payload(|to| self.get_address(to)), operation) {
                (Some(mut payload), _) => {
                    random.fill(payload.memo.as_mut_slice());
                    let transaction = self.sign_transaction(record, nonce, &payload.to_bytes(), &commitment);
                    nonce = nonce.wrapping_add(1);
                    RequestContent::Transaction(transaction)
                }
                (None, TraceOperation::ReadBook { market, depth }) => {
                    RequestContent::Read(Query::Book { market, depth })
                }
                (None, _) => RequestContent::Read(Query::Account(self.get_address(account))),
            };
            Request { key, endpoint, content }
        };
        records.iter().zip(commitments).map(prepare_request).collect()
    }
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::derive_account_key;

    use super::*;

    #[test]
    fn signatures_verify_under_the_derived_keys() {
        let signer = Signer::new(7, 3, ChainId([1; 32]), Timestamp(1 << 40), Duration::from_secs(30));
        let operation = TraceOperation::Transfer { to: 1, asset: 0, amount: 1 };
        let build_record = |account| {
            (
                RequestKey { account, ..RequestKey::default() },
                TraceRecord {
                    at_us: 0,
                    region: 0,
                    endpoint: 0,
                    account,
                    size: Some(250),
                    batch: None,
                    operation,
                },
            )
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
