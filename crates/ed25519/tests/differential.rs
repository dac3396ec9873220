//! Compares the verdicts on batches of every window width with the ZIP-215 equation in `curve25519-dalek`.
//! `PROPTEST_CASES` sets the number of batches.

#![cfg(target_arch = "x86_64")]

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use jonquil_ed25519::{BatchItem, verify_batch};
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha512};

const MAX_MESSAGE_BYTES: usize = 400;
const MUTATION_COUNT: usize = 4;

/// The key, the signature and the message, concatenated.
#[derive(Clone)]
struct SignedBytes(Vec<u8>);

fn compute_challenge(commitment: &[u8], key: &[u8], message: &[u8]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest([commitment, key, message].concat()).into())
}

/// Returns the logarithm of the prime-order part of a point, and its encoding. Some points have a mixed or small order.
fn generate_point(rng: &mut StdRng) -> (Scalar, [u8; 32]) {
    let scalar =
        if rng.random_ratio(1, 50) { Scalar::ZERO } else { Scalar::from_bytes_mod_order(rng.random()) };
    let torsion = EIGHT_TORSION[if rng.random() { 0 } else { rng.random_range(0..8) }];
    (scalar, (EdwardsPoint::mul_base(&scalar) + torsion).compress().0)
}

impl SignedBytes {
    fn sign_message((secret, key): (Scalar, [u8; 32]), rng: &mut StdRng) -> Self {
        let message =
            Vec::from_iter((0..rng.random_range(0..=MAX_MESSAGE_BYTES)).map(|_| rng.random::<u8>()));
        let (nonce, commitment) = generate_point(rng);
        let response = nonce + compute_challenge(&commitment, &key, &message) * secret;
        Self([&key[..], &commitment, response.as_bytes(), &message].concat())
    }

    fn to_item(&self) -> BatchItem<'_> {
        let (public_key, rest) = self.0.split_first_chunk().unwrap();
        let (signature, message) = rest.split_first_chunk().unwrap();
        let message_parts = message.split_at(message.len() * usize::from(signature[0]) / 255).into();
        BatchItem { public_key, signature, message_parts }
    }

    /// Returns `None` if a part does not decode.
    fn check_equation(&self) -> Option<bool> {
        let (key, commitment, response) = (&self.0[..32], &self.0[32..64], &self.0[64..96]);
        let decompress_point = |bytes| CompressedEdwardsY::from_slice(bytes).unwrap().decompress();
        let response = Scalar::from_canonical_bytes(response.try_into().unwrap()).into_option()?;
        let challenge = compute_challenge(commitment, key, &self.0[96..]);
        let sum = decompress_point(commitment)? + challenge * decompress_point(key)?;
        Some((sum - EdwardsPoint::mul_base(&response)).is_small_order())
    }
}

fn assert_verdict(batch: &[SignedBytes], expected: bool) {
    let verdict = verify_batch(&Vec::from_iter(batch.iter().map(SignedBytes::to_item)));
    assert!(verdict.is_none_or(|it| it == expected), "{verdict:?} for {} signatures", batch.len());
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn verdicts_match_the_equation(seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let max_count = 1 << rng.random_range(0..=12);
        let signature_count = rng.random_range(1..=max_count);
        let keys = Vec::from_iter((0..rng.random_range(1..=signature_count)).map(|_| generate_point(rng)));
        let sign_message = |index: usize| SignedBytes::sign_message(keys[index % keys.len()], rng);
        let mut batch = Vec::from_iter((0..signature_count).map(sign_message));
        assert_verdict(&batch, true);
        for _ in 0..MUTATION_COUNT {
            let index = rng.random_range(0..signature_count);
            let original = batch[index].clone();
            let byte_count = if rng.random() { 96 } else { original.0.len() };
            batch[index].0[rng.random_range(0..byte_count)] ^= 1 << rng.random_range(0..8);
            assert_verdict(&batch, batch[index].check_equation() == Some(true));
            batch[index] = original;
        }
    }
}
