//! Signed 250-byte transactions: `public key ‖ signature ‖ message`.

use bytes::Bytes;
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier, Signer};
use commonware_cryptography_curve25519::signing::{Signature, SigningKey, VerifyingKey};
use commonware_parallel::{Sequential, Strategy};
use rand::Rng;

pub const TRANSACTION_BYTES: usize = 250;
const PUBLIC_KEY_BYTES: usize = 32;
const SIGNATURE_BYTES: usize = 64;
const NAMESPACE: &[u8] = b"commonware-peer/transaction";
const VERIFICATION_BATCH_SIZE: usize = 1024;
/// A block repeats these. No layer compresses or caches them, and a verification batch holds none twice.
const DISTINCT_TRANSACTIONS: usize = 4 * VERIFICATION_BATCH_SIZE;

/// Returns `count` transactions. A block's payload is a slice of them, so building it costs nothing.
pub fn generate_transactions(count: usize) -> Bytes {
    let sign_transaction = |seed| {
        let key = SigningKey::from_seed(seed);
        let mut message = [0; TRANSACTION_BYTES - PUBLIC_KEY_BYTES - SIGNATURE_BYTES];
        rand::rng().fill_bytes(&mut message);
        [key.verifying_key().as_ref(), key.sign(NAMESPACE, &message).as_ref(), &message].concat()
    };
    let distinct: Vec<u8> = (0..DISTINCT_TRANSACTIONS as u64).flat_map(sign_transaction).collect();
    Bytes::from(distinct.repeat(count.div_ceil(DISTINCT_TRANSACTIONS))).slice(..count * TRANSACTION_BYTES)
}

pub fn verify_transactions(payload: &[u8], strategy: &impl Strategy) -> bool {
    let batches = payload.chunks(VERIFICATION_BATCH_SIZE * TRANSACTION_BYTES);
    !strategy.map_collect_vec(batches, verify_batch).contains(&false)
}

fn verify_batch(batch: &[u8]) -> bool {
    let entries: Option<Vec<_>> = batch.chunks(TRANSACTION_BYTES).map(decode_transaction).collect();
    entries.is_some_and(|entries| {
        VerifyingKey::verify_batch(
            &mut rand::rng(),
            &entries,
            |_, (public_key, signature, message)| BatchEntry {
                namespace: NAMESPACE,
                message,
                public_key,
                signature,
            },
            &Sequential,
        )
    })
}

fn decode_transaction(transaction: &[u8]) -> Option<(VerifyingKey, Signature, &[u8])> {
    let (public_key, rest) = transaction.split_at_checked(PUBLIC_KEY_BYTES)?;
    let (signature, message) = rest.split_at_checked(SIGNATURE_BYTES)?;
    Some((
        VerifyingKey::decode(Copying(public_key)).ok()?,
        Signature::decode(Copying(signature)).ok()?,
        message,
    ))
}

#[test]
fn one_changed_bit_fails_verification() {
    let mut payload = generate_transactions(5000).to_vec();
    assert!(verify_transactions(&payload, &Sequential));
    *payload.last_mut().unwrap() ^= 1;
    assert!(!verify_transactions(&payload, &Sequential));
}
