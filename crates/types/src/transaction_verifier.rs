//! The choice of library for transaction signatures, the largest CPU cost of a validator. Votes,
//! proposals and certificates always use `ed25519-zebra`.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use serde::{Deserialize, Serialize};

use crate::{SignatureCheck, verify_signatures};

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

impl TransactionVerifier {
    /// Returns one verdict per check. Only `ed25519-zebra` ever rejects a signature.
    pub fn verify_signatures(self, checks: &[SignatureCheck]) -> Vec<bool> {
        match self {
            Self::Auto if has_avx512_ifma() => Self::Commonware.verify_signatures(checks),
            Self::Auto | Self::Zebra => verify_signatures(checks),
            Self::Commonware if is_valid_commonware_batch(checks) => vec![true; checks.len()],
            Self::Commonware => checks.iter().map(SignatureCheck::is_valid).collect(),
        }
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
