//! Batch verification by `commonware-cryptography-curve25519`.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;

use super::BorrowedCheck;

/// A public key, a signature, a namespace and a message.
type Entry<'a> = (VerifyingKey, Signature, &'a [u8], &'a [u8]);

pub(super) fn is_valid_batch(checks: &[BorrowedCheck]) -> bool {
    // Collecting into an `Option` would grow the vector by doubling, and an entry has about 300 bytes.
    let mut entries = Vec::with_capacity(checks.len());
    entries.extend(checks.iter().map_while(decode_entry));
    entries.len() == checks.len()
        && VerifyingKey::verify_batch(
            &mut rand::rng(),
            &entries,
            |_, (public_key, signature, namespace, message)| BatchEntry {
                namespace,
                message,
                public_key,
                signature,
            },
            &Sequential,
        )
}

fn decode_entry<'a>(check: &BorrowedCheck<'a>) -> Option<Entry<'a>> {
    // The library writes the length of the namespace itself, as a varint.
    let (_, namespace) = (check.prefix.split_first())
        .filter(|(length, namespace)| **length < 0x80 && usize::from(**length) == namespace.len())?;
    let public_key = VerifyingKey::decode(Copying(&check.public_key.0[..])).ok()?;
    Some((public_key, Signature::decode(Copying(&check.signature.0[..])).ok()?, namespace, check.message))
}
