//! The choice of library for transaction signatures, the largest CPU cost of a validator. Votes,
//! proposals and certificates always use `ed25519-zebra`.

mod avx2;
mod commonware;

use serde::{Deserialize, Serialize};

use crate::crypto::is_valid_zebra_batch;
use crate::{
    ChainId, PublicKey, Signature, SignatureCheck, SignatureDomain, Transaction, build_signed_bytes,
};

/// Fewer signatures are cheaper singly.
const MIN_BATCH_LENGTH: usize = 3;
/// A batch of `Avx2` or `Commonware` has a fixed cost of about 150 µs.
const MIN_VECTORIZED_LENGTH: usize = 10;
/// A failed batch is verified again in chunks of this length, and a failed chunk singly. Unlike bisection, that costs
/// little more than single verification however many signatures are forged.
const CHUNK_LENGTH: usize = 64;

/// All follow ZIP-215, so validators need not agree on it. See `journal/transaction-verifier.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TransactionVerifier {
    /// `Commonware` on a processor with AVX-512 IFMA, and `Avx2` on any other. `Zebra` verifies small batches.
    #[default]
    Auto,
    /// `ed25519-zebra`. For operators who accept only audited code.
    Zebra,
    /// `jonquil-ed25519`, which is unaudited. Without AVX2 it is the same as `Zebra`.
    Avx2,
    /// `commonware-cryptography-curve25519`, which is unaudited and faster with AVX-512 IFMA.
    Commonware,
}

/// A signature of `prefix ‖ message`.
struct BorrowedCheck<'a> {
    public_key: PublicKey,
    signature: Signature,
    prefix: &'a [u8],
    message: &'a [u8],
}

impl<'a> From<&'a SignatureCheck> for BorrowedCheck<'a> {
    fn from(SignatureCheck { public_key, signature, signed_bytes }: &'a SignatureCheck) -> Self {
        let prefix_length = signed_bytes.first().map_or(0, |length| 1 + usize::from(*length));
        let (prefix, message) = signed_bytes.split_at(prefix_length.min(signed_bytes.len()));
        Self { public_key: *public_key, signature: *signature, prefix, message }
    }
}

impl BorrowedCheck<'_> {
    fn to_check(&self) -> SignatureCheck {
        let signed_bytes = [self.prefix, self.message].concat();
        SignatureCheck { public_key: self.public_key, signature: self.signature, signed_bytes }
    }
}

impl TransactionVerifier {
    /// Returns one verdict per check. Only `ed25519-zebra` ever rejects a signature.
    pub fn verify_signatures(self, checks: &[SignatureCheck]) -> Vec<bool> {
        self.verify_checks(&Vec::from_iter(checks.iter().map(BorrowedCheck::from)))
    }

    /// Whether this verifier's batch equation holds for `checks`.
    pub fn is_valid_batch(self, checks: &[SignatureCheck]) -> bool {
        self.accepts_batch(&Vec::from_iter(checks.iter().map(BorrowedCheck::from)))
    }

    pub(crate) fn compute_verdicts(self, chain_id: ChainId, transactions: &[&Transaction]) -> Vec<bool> {
        let prefix = &build_signed_bytes(SignatureDomain::Transaction, chain_id, &[]);
        self.verify_checks(&Vec::from_iter(transactions.iter().map(|transaction| {
            let (message, signature) = transaction.split_signature();
            BorrowedCheck { public_key: transaction.get_signer(), signature, prefix, message }
        })))
    }

    fn verify_checks(self, checks: &[BorrowedCheck]) -> Vec<bool> {
        if checks.len() >= MIN_BATCH_LENGTH && self.accepts_batch(checks) {
            vec![true; checks.len()]
        } else if checks.len() >= 2 * CHUNK_LENGTH {
            checks.chunks(CHUNK_LENGTH).flat_map(|chunk| self.verify_checks(chunk)).collect()
        } else {
            checks.iter().map(|check| check.to_check().is_valid()).collect()
        }
    }

    /// Whether large batches have one signature per vector lane on this processor, which at least halves their cost.
    pub fn is_vectorized(self) -> bool {
        let features = VectorFeatures::detect_features();
        match self {
            Self::Auto | Self::Avx2 => features.has_avx2,
            Self::Commonware => features.has_ifma,
            Self::Zebra => false,
        }
    }

    fn accepts_batch(self, checks: &[BorrowedCheck]) -> bool {
        match self {
            Self::Auto if checks.len() < MIN_VECTORIZED_LENGTH => Self::Zebra.accepts_batch(checks),
            Self::Auto if VectorFeatures::detect_features().has_ifma => {
                Self::Commonware.accepts_batch(checks)
            }
            Self::Auto | Self::Avx2 => {
                avx2::verify_batch(checks).unwrap_or_else(|| Self::Zebra.accepts_batch(checks))
            }
            Self::Commonware => commonware::is_valid_batch(checks),
            Self::Zebra => is_valid_zebra_batch(checks.iter().map(BorrowedCheck::to_check)),
        }
    }
}

struct VectorFeatures {
    has_avx2: bool,
    has_ifma: bool,
}

impl VectorFeatures {
    fn detect_features() -> Self {
        #[cfg(target_arch = "x86_64")]
        return Self {
            has_avx2: is_x86_feature_detected!("avx2"),
            has_ifma: is_x86_feature_detected!("avx512ifma"),
        };
        #[cfg(not(target_arch = "x86_64"))]
        Self { has_avx2: false, has_ifma: false }
    }
}
