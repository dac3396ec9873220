//! The choice of library for transaction signatures, the largest CPU cost of a validator. Votes,
//! proposals and certificates always use `ed25519-zebra`.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use serde::{Deserialize, Serialize};

use crate::{
    ChainId, PublicKey, SignatureCheck, SignatureDomain, Transaction, build_signed_bytes, verify_signatures,
};

/// Both libraries follow ZIP-215, so validators need not agree on it. See `journal/transaction-verifier.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TransactionVerifier {
    /// `Commonware` on a processor with AVX-512 IFMA, and `Zebra` on any other, where that is the faster one.
    #[default]
    Auto,
    /// `ed25519-zebra`. For operators who accept only audited code.
    Zebra,
    /// `commonware-cryptography-curve25519`, which is unaudited and faster with AVX-512 IFMA.
    Commonware,
}

/// A public key, a signature, a namespace and a message.
type Entry<'a> = (VerifyingKey, Signature, &'a [u8], &'a [u8]);

impl TransactionVerifier {
    /// Returns one verdict per check. Only `ed25519-zebra` ever rejects a signature.
    pub fn verify_signatures(self, checks: &[SignatureCheck]) -> Vec<bool> {
        if !self.uses_commonware() {
            verify_signatures(checks)
        } else if is_valid_commonware_batch(checks) {
            vec![true; checks.len()]
        } else {
            checks.iter().map(SignatureCheck::is_valid).collect()
        }
    }

    /// Like [`Self::verify_signatures`], but copies no message where the library can borrow it.
    pub(crate) fn compute_verdicts(self, chain_id: ChainId, transactions: &[&Transaction]) -> Vec<bool> {
        let checks = transactions.iter().map(|transaction| transaction.build_signature_check(chain_id));
        let prefix = build_signed_bytes(SignatureDomain::Transaction, chain_id, &[]);
        let entries = transactions.iter().map(|transaction| {
            let (message, signature) = transaction.split_signature();
            decode_entry(&transaction.get_signer(), &signature, (split_namespace(&prefix)?.0, message))
        });
        if !self.uses_commonware() {
            verify_signatures(&Vec::from_iter(checks))
        } else if is_valid_batch(entries) {
            vec![true; transactions.len()]
        } else {
            checks.map(|check| check.is_valid()).collect()
        }
    }

    fn uses_commonware(self) -> bool {
        self == Self::Commonware || self == Self::Auto && has_avx512_ifma()
    }
}

fn has_avx512_ifma() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Whether `commonware-cryptography-curve25519` accepts every one of `checks`.
pub fn is_valid_commonware_batch(checks: &[SignatureCheck]) -> bool {
    is_valid_batch(checks.iter().map(|check| {
        decode_entry(&check.public_key, &check.signature, split_namespace(&check.signed_bytes)?)
    }))
}

fn is_valid_batch<'a>(mut decoded: impl ExactSizeIterator<Item = Option<Entry<'a>>>) -> bool {
    // Collecting into an `Option` would grow the vector by doubling, and an entry has about 300 bytes.
    let mut entries = Vec::with_capacity(decoded.len());
    decoded.try_for_each(|entry| entry.map(|entry| entries.push(entry))).is_some_and(|()| {
        VerifyingKey::verify_batch(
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
    })
}

/// Splits `signed_bytes` into the namespace and the message, which the library frames again itself.
fn split_namespace(signed_bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (namespace_length, rest) = signed_bytes.split_first().filter(|(length, _)| **length < 0x80)?;
    rest.split_at_checked((*namespace_length).into())
}

fn decode_entry<'a>(
    public_key: &PublicKey,
    signature: &crate::Signature,
    (namespace, message): (&'a [u8], &'a [u8]),
) -> Option<Entry<'a>> {
    let public_key = VerifyingKey::decode(Copying(&public_key.0[..])).ok()?;
    Some((public_key, Signature::decode(Copying(&signature.0[..])).ok()?, namespace, message))
}
