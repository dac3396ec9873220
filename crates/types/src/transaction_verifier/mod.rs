//! The choice of library for transaction signatures, the largest CPU cost of a validator. Votes,
//! proposals and certificates always use `ed25519-zebra`.

mod commonware;
mod dalek;

use serde::{Deserialize, Serialize};

use crate::crypto::is_valid_zebra_batch;
use crate::{
    ChainId, PublicKey, Signature, SignatureCheck, SignatureDomain, Transaction, build_signed_bytes,
};

/// Fewer signatures are cheaper singly.
const MIN_BATCH_LENGTH: usize = 3;
/// A batch of `Commonware` has a fixed cost of about 150 µs.
const MIN_COMMONWARE_LENGTH: usize = 12;
/// A failed batch is verified again in chunks of this length, and a failed chunk singly. Unlike bisection, that costs
/// little more than single verification however many signatures are forged.
const CHUNK_LENGTH: usize = 64;

/// All follow ZIP-215, so validators need not agree on it. See `journal/transaction-verifier.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TransactionVerifier {
    /// `Commonware` on a processor with AVX-512 IFMA, and `Dalek` on any other, where that is the fastest.
    #[default]
    Auto,
    /// `ed25519-zebra`. For operators who accept only audited code.
    Zebra,
    /// This project's batch equation on `curve25519-dalek`, with a cache of decompressed keys.
    Dalek,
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
    #[cfg(target_arch = "x86_64")]
    fn to_batch_item(&self) -> jonquil_ed25519::BatchItem {
        use sha2::{Digest, Sha512};
        let (public_key, signature) = (self.public_key.0, self.signature.0);
        let parts = [&signature[..32], &public_key, self.prefix, self.message];
        let challenge_digest = parts.into_iter().fold(Sha512::new(), Sha512::chain_update).finalize().into();
        jonquil_ed25519::BatchItem { public_key, signature, challenge_digest }
    }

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

    /// Whether large batches use AVX-512 IFMA on this processor, with which a signature costs a third as much.
    pub fn uses_ifma(self) -> bool {
        matches!(self, Self::Auto | Self::Commonware) && has_avx512_ifma()
    }

    fn accepts_batch(self, checks: &[BorrowedCheck]) -> bool {
        match self {
            Self::Auto if checks.len() >= MIN_COMMONWARE_LENGTH && has_avx512_ifma() => {
                commonware::is_valid_batch(checks)
            }
            Self::Commonware => commonware::is_valid_batch(checks),
            Self::Auto | Self::Dalek => dalek::is_valid_batch(checks),
            Self::Avx2 => jonquil_ed25519::verify_batch(checks.iter().map(BorrowedCheck::to_batch_item)).unwrap(),
            Self::Zebra => is_valid_zebra_batch(checks.iter().map(BorrowedCheck::to_check)),
        }
    }
}

fn has_avx512_ifma() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}
