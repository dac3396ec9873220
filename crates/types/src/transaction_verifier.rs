//! The choice of library for transaction signatures, the largest CPU cost of a validator. Votes,
//! proposals and certificates always use `ed25519-zebra`.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use serde::{Deserialize, Serialize};

use crate::{SignatureCheck, verify_signatures};

/// Both follow ZIP-215, so validators need not agree on it. See `journal/transaction-verifier.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TransactionVerifier {
    /// `ed25519-zebra`. For operators who accept only audited code, and for processors without AVX-512 IFMA.
    Zebra,
    /// `commonware-cryptography-curve25519`, which is unaudited and faster with AVX-512 IFMA.
    #[default]
    Commonware,
}

impl TransactionVerifier {
    /// Returns one verdict per check. Only `ed25519-zebra` ever rejects a signature.
    pub fn verify_signatures(self, checks: &[SignatureCheck]) -> Vec<bool> {
        match self {
            Self::Zebra => verify_signatures(checks),
            Self::Commonware if is_valid_commonware_batch(checks) => vec![true; checks.len()],
            Self::Commonware => checks.iter().map(SignatureCheck::is_valid).collect(),
        }
    }
}

/// Whether `commonware-cryptography-curve25519` accepts every one of `checks`.
pub fn is_valid_commonware_batch(checks: &[SignatureCheck]) -> bool {
    let entries: Option<Vec<_>> = checks.iter().map(decode_check).collect();
    entries.is_some_and(|entries| {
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
fn decode_check(check: &SignatureCheck) -> Option<(VerifyingKey, Signature, &[u8], &[u8])> {
    let (namespace_length, rest) = check.signed_bytes.split_first().filter(|(length, _)| **length < 0x80)?;
    let (namespace, message) = rest.split_at_checked((*namespace_length).into())?;
    let public_key = VerifyingKey::decode(Copying(&check.public_key.0[..])).ok()?;
    Some((public_key, Signature::decode(Copying(&check.signature.0[..])).ok()?, namespace, message))
}
