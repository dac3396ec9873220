//! Ed25519 batch verification under ZIP-215 for processors that have AVX2 but lack AVX-512 IFMA. No maintained library
//! vectorizes point decompression there. See `journal/avx2-signatures.md`.
//!
//! A signature `(R, s)` of key `A` with challenge `k` is valid if `R + kA - sB` has a small order. A batch tests the
//! sum of those points, each with a random weight. The code handles no secret key, and takes variable time.

#![cfg(target_arch = "x86_64")]

mod field;
mod multiscalar;
mod point;
#[cfg(test)]
mod tests;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use foldhash::{HashMap, HashMapExt};
use rand::RngExt;

use crate::multiscalar::{SHORT_SCALAR_BITS, Term, compute_weighted_sum};

/// One signature whose message is already hashed.
pub struct BatchItem {
    pub public_key: [u8; 32],
    pub signature: [u8; 64],
    /// The SHA-512 of `R ‖ public_key ‖ message`.
    pub challenge_digest: [u8; 64],
}

/// Returns whether all of `items` are valid, or `None` if the processor lacks AVX2. It accepts an invalid batch with
/// a probability of at most 2^-126.
pub fn verify_batch(items: impl ExactSizeIterator<Item = BatchItem>) -> Option<bool> {
    #[expect(unsafe_code, reason = "only an unsafe call can enter a function with a target feature")]
    // SAFETY: The processor has AVX2.
    is_x86_feature_detected!("avx2")
        .then(|| build_terms(items).is_some_and(|terms| unsafe { has_small_order_sum(&terms) }))
}

#[target_feature(enable = "avx2")]
fn has_small_order_sum(terms: &[Term]) -> bool {
    compute_weighted_sum(terms).is_some_and(|sum| sum.has_small_order())
}

/// Returns one term per signature, one per distinct key, and one for the base point; or `None` if a response is not
/// canonical.
fn build_terms(items: impl ExactSizeIterator<Item = BatchItem>) -> Option<Vec<Term>> {
    let mut terms = Vec::with_capacity(2 * items.len() + 1);
    let mut key_weights = HashMap::<[u8; 32], Scalar>::with_capacity(items.len());
    let (mut response_sum, mut rng) = (Scalar::ZERO, rand::rng());
    for BatchItem { public_key, signature, challenge_digest } in items {
        let [commitment, response] = bytemuck::must_cast::<_, [[u8; 32]; 2]>(signature);
        let weight = Scalar::from(rng.random::<u128>() >> (u128::BITS as usize - SHORT_SCALAR_BITS));
        terms.push(Term { weight, encoded_point: commitment });
        *key_weights.entry(public_key).or_default() +=
            weight * Scalar::from_bytes_mod_order_wide(&challenge_digest);
        response_sum += weight * Scalar::from_canonical_bytes(response).into_option()?;
    }
    terms.extend(key_weights.into_iter().map(|(encoded_point, weight)| Term { weight, encoded_point }));
    terms.push(Term { weight: -response_sum, encoded_point: ED25519_BASEPOINT_COMPRESSED.0 });
    Some(terms)
}
