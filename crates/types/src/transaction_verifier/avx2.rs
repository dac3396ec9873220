//! Batch verification by `jonquil-ed25519`.

use super::BorrowedCheck;

/// Returns `None` if the processor lacks AVX2.
#[cfg(target_arch = "x86_64")]
pub(super) fn verify_batch(checks: &[BorrowedCheck]) -> Option<bool> {
    jonquil_ed25519::verify_batch(&Vec::from_iter(checks.iter().map(|check| jonquil_ed25519::BatchItem {
        public_key: &check.public_key.0,
        signature: &check.signature.0,
        message_parts: [check.prefix, check.message],
    })))
}

#[cfg(not(target_arch = "x86_64"))]
pub(super) fn verify_batch(_checks: &[BorrowedCheck]) -> Option<bool> {
    None
}
