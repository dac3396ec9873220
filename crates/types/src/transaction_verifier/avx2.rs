//! Batch verification by `jonquil-ed25519`.

use super::BorrowedCheck;

/// Returns `None` if the processor lacks AVX2.
#[cfg(target_arch = "x86_64")]
pub(super) fn verify_batch(checks: &[BorrowedCheck]) -> Option<bool> {
    use sha2::{Digest, Sha512};

    jonquil_ed25519::verify_batch(checks.iter().map(|check| {
        let (public_key, signature) = (check.public_key.0, check.signature.0);
        let parts = [&signature[..32], &public_key, check.prefix, check.message];
        let challenge_digest = parts.into_iter().fold(Sha512::new(), Sha512::chain_update).finalize().into();
        jonquil_ed25519::BatchItem { public_key, signature, challenge_digest }
    }))
}

#[cfg(not(target_arch = "x86_64"))]
pub(super) fn verify_batch(_checks: &[BorrowedCheck]) -> Option<bool> {
    None
}
