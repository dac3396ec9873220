//! Batch verification under ZIP-215 that decompresses the key of a frequent signer only once per thread.
//!
//! A signature `(R, s)` of key `A` with challenge `k` is valid if `R + kA - sB` has a small order. A batch tests
//! the sum of those points, each with a random weight of 128 bits.

use std::cell::RefCell;
use std::collections::HashMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::RngExt;
use sha2::{Digest, Sha512};

use super::BorrowedCheck;
use crate::PublicKey;

/// 800 kB per thread. A new key replaces the one in its slot, so chosen keys cost no more than having no cache.
const KEY_SLOT_COUNT: usize = 1 << 12;

thread_local! {
    static KEY_CACHE: RefCell<Vec<Option<(PublicKey, EdwardsPoint)>>> = RefCell::new(vec![None; KEY_SLOT_COUNT]);
}

pub(super) fn is_valid_batch(checks: &[BorrowedCheck]) -> bool {
    compute_weighted_sum(checks).is_some_and(|sum| sum.is_small_order())
}

/// Returns `None` if a point has no decoding, or a response is not canonical.
fn compute_weighted_sum(checks: &[BorrowedCheck]) -> Option<EdwardsPoint> {
    let mut terms = Vec::with_capacity(2 * checks.len() + 1);
    let mut key_weights = HashMap::<PublicKey, Scalar>::with_capacity(checks.len());
    let (mut response_sum, mut rng) = (Scalar::ZERO, rand::rng());
    for BorrowedCheck { public_key, signature, prefix, message } in checks {
        let (commitment, response) = (signature.0.first_chunk::<32>()?, signature.0.last_chunk()?);
        let parts = [commitment, &public_key.0, *prefix, *message];
        let digest = parts.into_iter().fold(Sha512::new(), Sha512::chain_update).finalize();
        let weight = Scalar::from(rng.random::<u128>());
        terms.push((weight, CompressedEdwardsY(*commitment).decompress()?));
        *key_weights.entry(*public_key).or_default() +=
            weight * Scalar::from_bytes_mod_order_wide(&digest.into());
        response_sum += weight * Scalar::from_canonical_bytes(*response).into_option()?;
    }
    for (public_key, weight) in key_weights {
        terms.push((weight, decompress_key(public_key)?));
    }
    terms.push((-response_sum, ED25519_BASEPOINT_POINT));
    let (weights, points) = (terms.iter().map(|term| &term.0), terms.iter().map(|term| &term.1));
    Some(EdwardsPoint::vartime_multiscalar_mul(weights, points))
}

fn get_slot_index(public_key: PublicKey) -> usize {
    usize::from(u16::from_le_bytes(public_key.0.as_chunks().0[0])) % KEY_SLOT_COUNT
}

fn decompress_key(public_key: PublicKey) -> Option<EdwardsPoint> {
    KEY_CACHE.with_borrow_mut(|cache| {
        let slot = &mut cache[get_slot_index(public_key)];
        if slot.as_ref().is_none_or(|(cached_key, _)| *cached_key != public_key) {
            *slot = Some((public_key, CompressedEdwardsY(public_key.0).decompress()?));
        }
        slot.map(|(_, point)| point)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_share_a_slot_keep_their_own_points() {
        let keys =
            (0..16).map(|byte| PublicKey(std::array::from_fn(|index| if index == 20 { byte } else { 7 })));
        for key in keys.cycle().take(32).flat_map(|key| [key, key]) {
            assert_eq!(get_slot_index(key), get_slot_index(PublicKey([7; 32])));
            assert_eq!(decompress_key(key), CompressedEdwardsY(key.0).decompress());
        }
    }
}
