//! Ed25519 batch verification under ZIP-215 for processors that have AVX2 but lack AVX-512 IFMA. No maintained library
//! vectorizes point decompression there. See `journal/avx2-signatures.md`.
//!
//! A signature `(R, s)` of key `A` with challenge `k` is valid if `R + kA - sB` has a small order. A batch tests the
//! sum of those points, each with a random weight. The code handles no secret key, and takes variable time.

#![cfg(target_arch = "x86_64")]

mod field;
mod multiscalar;
mod point;
mod scalar_sum;
mod sha512;
#[cfg(test)]
mod tests;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use foldhash::{HashMap, HashMapExt};
use rand::RngExt;

use crate::multiscalar::{SHORT_SCALAR_BITS, Term, compute_weighted_sum};
use crate::scalar_sum::ScalarSum;

pub struct BatchItem<'a> {
    pub public_key: &'a [u8; 32],
    pub signature: &'a [u8; 64],
    /// Their concatenation is signed.
    pub message_parts: [&'a [u8]; 2],
}

/// Returns whether all of `items` are valid, or `None` if the processor lacks AVX2. It accepts an invalid batch with
/// a probability of at most 2^-126.
pub fn verify_batch(items: &[BatchItem]) -> Option<bool> {
    #[expect(unsafe_code, reason = "only an unsafe call can enter a function with a target feature")]
    // SAFETY: The processor has AVX2.
    is_x86_feature_detected!("avx2").then(|| unsafe { is_valid_batch(items) })
}

#[target_feature(enable = "avx2")]
fn is_valid_batch(items: &[BatchItem]) -> bool {
    let challenges = sha512::hash_messages(
        items.iter().map(|it| [&it.signature[..32], it.public_key, it.message_parts[0], it.message_parts[1]]),
    );
    build_terms(items, &challenges)
        .and_then(|terms| compute_weighted_sum(&terms))
        .is_some_and(|sum| sum.has_small_order())
}

/// Returns one term per signature, one per distinct key, and one for the base point; or `None` if a response is not
/// canonical.
fn build_terms(items: &[BatchItem], challenges: &[[u8; 64]]) -> Option<Vec<Term>> {
    let mut terms = Vec::with_capacity(2 * items.len() + 1);
    let mut key_weights = HashMap::<&[u8; 32], ScalarSum>::with_capacity(items.len());
    let (mut response_sum, max_response, mut rng) =
        (ScalarSum::default(), (-Scalar::ONE).to_bytes(), rand::rng());
    for (item, challenge) in items.iter().zip(challenges) {
        let [commitment, response] = bytemuck::must_cast::<_, [[u8; 32]; 2]>(*item.signature);
        if response.iter().rev().gt(max_response.iter().rev()) {
            return None;
        }
        let weight = rng.random::<u128>() >> (u128::BITS as usize - SHORT_SCALAR_BITS);
        terms.push(Term { weight: weight.into(), encoded_point: commitment });
        key_weights.entry(item.public_key).or_default().add_product(weight, challenge);
        response_sum.add_product(weight, &response);
    }
    terms.extend(key_weights.iter().map(|(key, sum)| Term { weight: sum.to_scalar(), encoded_point: **key }));
    terms.push(Term { weight: -response_sum.to_scalar(), encoded_point: ED25519_BASEPOINT_COMPRESSED.0 });
    Some(terms)
}
