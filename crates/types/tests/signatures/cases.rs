//! Edge cases of Ed25519, built from curve arithmetic, each with its verdict under ZIP-215.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use jonquil_types::{PublicKey, Signature};
use sha2::{Digest, Sha512};

/// A key `secret * B + T` with `T` of small order. It has mixed order unless `T` is the identity.
#[derive(Clone, Copy)]
pub struct TestKey {
    secret: Scalar,
    pub public_key: PublicKey,
}

pub struct Case {
    pub name: String,
    pub signature: Signature,
    pub is_valid: bool,
}

pub fn decode_point(encoding: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(encoding).decompress()
}

/// Returns all 38 encodings whose y coordinate is at least the field modulus, 2^255 - 19.
pub fn list_unreduced_encodings() -> Vec<[u8; 32]> {
    let build_encoding = |first, last| [&[first][..], &[0xff; 30], &[last]].concat().try_into().unwrap();
    (0xed..=0xff).flat_map(|first| [0x7f, 0xff].map(|last| build_encoding(first, last))).collect()
}

/// Returns every encoding of a small-order point. A point has no encodings other than its canonical
/// one, that with the other sign bit, and those with an unreduced y coordinate.
pub fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings = list_unreduced_encodings();
    for mut encoding in EIGHT_TORSION.map(|point| point.compress().0) {
        encodings.push(encoding);
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings.retain(|encoding| decode_point(*encoding).is_some_and(|point| point.is_small_order()));
    encodings.sort_unstable();
    encodings.dedup();
    encodings
}

pub fn find_off_curve_encoding() -> [u8; 32] {
    (0..=u8::MAX).map(|byte| [byte; 32]).find(|encoding| decode_point(*encoding).is_none()).unwrap()
}

pub fn build_signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature([commitment, response].concat().try_into().unwrap())
}

/// Adds `multiple` times the group order to `response`, without reduction.
pub fn add_group_order(response: Scalar, multiple: u16) -> [u8; 32] {
    let (order_minus_one, mut sum) = ((-Scalar::ONE).to_bytes(), response.to_bytes());
    let mut carry = multiple;
    for (byte, addend) in sum.iter_mut().zip(order_minus_one) {
        carry += u16::from(*byte) + multiple * u16::from(addend);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    sum
}

pub fn list_test_keys() -> [TestKey; 8] {
    let secret = Scalar::from_bytes_mod_order([7; 32]);
    let build_key =
        |torsion: EdwardsPoint| PublicKey((EdwardsPoint::mul_base(&secret) + torsion).compress().0);
    EIGHT_TORSION.map(|torsion| TestKey { secret, public_key: build_key(torsion) })
}

impl TestKey {
    fn compute_response(&self, nonce: Scalar, commitment: [u8; 32], signed_bytes: &[u8]) -> Scalar {
        let digest = Sha512::digest([&commitment[..], &self.public_key.0, signed_bytes].concat());
        nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * self.secret
    }

    /// Returns 22 valid and 11 invalid signatures of `signed_bytes`. The first is an ordinary valid one.
    pub fn list_cases(&self, signed_bytes: &[u8]) -> Vec<Case> {
        let mut cases = Vec::new();
        let mut add_case = |name: &str, commitment, response, is_valid| {
            let name =
                format!("{name}: R {}, key {}", hex::encode(commitment), hex::encode(self.public_key.0));
            cases.push(Case { name, signature: build_signature(commitment, response), is_valid });
        };
        let nonce = Scalar::from_bytes_mod_order([9; 32]);
        let commitments =
            EIGHT_TORSION.map(|torsion| (EdwardsPoint::mul_base(&nonce) + torsion).compress().0);
        for commitment in commitments {
            add_case(
                "mixed-order R",
                commitment,
                self.compute_response(nonce, commitment, signed_bytes).to_bytes(),
                true,
            );
        }
        for commitment in list_small_order_encodings() {
            let compute_response =
                |hashed| self.compute_response(Scalar::ZERO, hashed, signed_bytes).to_bytes();
            add_case("small-order R", commitment, compute_response(commitment), true);
            let canonical = decode_point(commitment).unwrap().compress().0;
            if canonical != commitment {
                add_case(
                    "R hashed in its canonical encoding",
                    commitment,
                    compute_response(canonical),
                    false,
                );
            }
        }
        let (commitment, off_curve) = (commitments[0], find_off_curve_encoding());
        let response = self.compute_response(nonce, commitment, signed_bytes);
        add_case("s + L", commitment, add_group_order(response, 1), false);
        add_case("s + 8L", commitment, add_group_order(response, 8), false);
        add_case("s + 1", commitment, (response + Scalar::ONE).to_bytes(), false);
        add_case(
            "another message",
            commitment,
            self.compute_response(nonce, commitment, b"other").to_bytes(),
            false,
        );
        add_case(
            "R off the curve",
            off_curve,
            self.compute_response(nonce, off_curve, signed_bytes).to_bytes(),
            false,
        );
        assert_eq!(cases.len(), 33);
        cases
    }
}
