//! Differential check of the two Ed25519 verifiers. One differing verdict could split the validators.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use jonquil_types::{
    ChainId, PublicKey, Signature, SignatureCheck, SignatureDomain, TransactionVerifier, build_signed_bytes,
};
use sha2::{Digest, Sha512};

use crate::edit::{Edit, apply_edits, encode_records, iter_records};

const MAX_BATCH_SIZE: usize = 300;
const MAX_CASE_COUNT: usize = 16;
const REPORT_INTERVAL: usize = 100_000;

/// Honest signatures that surround the cases in a batch.
static PADDING: LazyLock<Vec<SignatureCheck>> = LazyLock::new(|| {
    (0..MAX_BATCH_SIZE as u16).map(|seed| Case { seed, ..Case::default() }.build_check()).collect()
});

/// The default is an honest signature.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Case {
    /// Selects the scalars, the message and the index in the batch.
    seed: u16,
    key_form: u8,
    commitment_form: u8,
    /// From 241 on, adds 1 to 15 times the group order to `s`.
    response_form: u8,
    /// Applies to `A ‖ R ‖ s ‖ message`.
    edit: Edit,
}

fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts.concat()).into())
}

/// Returns a point's encoding, and the logarithm of its prime-order part where that is known.
fn build_point(form: u8, scalar: Scalar) -> ([u8; 32], Scalar) {
    let torsion = EIGHT_TORSION[usize::from(form % 8)];
    let mut encoding = match form % 128 {
        // Prime or mixed order.
        0..80 => return ((EdwardsPoint::mul_base(&scalar) + torsion).compress().0, scalar),
        80..109 => torsion.compress().0,
        // The 19 values of y from the field modulus on.
        unreduced => std::array::from_fn(|index| match index {
            0 => unreduced + 128,
            31 => 0x7f,
            _ => 0xff,
        }),
    };
    encoding[31] ^= form & 0x80;
    (encoding, Scalar::ZERO)
}

fn add_group_order(response: Scalar, multiple: u16) -> [u8; 32] {
    let (mut sum, mut carry) = (response.to_bytes(), multiple);
    for (byte, order_minus_one) in sum.iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + multiple * u16::from(order_minus_one);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    sum
}

impl Case {
    fn build_check(self) -> SignatureCheck {
        let frame_message =
            |message: &[u8]| build_signed_bytes(SignatureDomain::Transaction, ChainId([7; 32]), message);
        let (seed, message) = (self.seed.to_le_bytes(), vec![self.seed as u8; usize::from(self.seed % 401)]);
        let (key, secret) = build_point(self.key_form, hash_to_scalar(&[b"key", &seed[..1]]));
        let (commitment, nonce) = build_point(self.commitment_form, hash_to_scalar(&[b"nonce", &seed]));
        let response = nonce + hash_to_scalar(&[&commitment, &key, &frame_message(&message)]) * secret;
        let response = add_group_order(response, self.response_form.saturating_sub(240).into());
        let mut bytes = apply_edits(&[self.edit], [&key[..], &commitment, &response, &message].concat());
        bytes.resize(bytes.len().max(96), 0);
        SignatureCheck {
            public_key: PublicKey(bytes[..32].try_into().unwrap()),
            signature: Signature(bytes[32..96].try_into().unwrap()),
            signed_bytes: frame_message(&bytes[96..]),
        }
    }
}

/// libFuzzer counts only inputs, and an input has up to 600 signatures.
fn check_batch(checks: &[SignatureCheck], expected: bool) {
    static SIGNATURE_COUNT: AtomicUsize = AtomicUsize::new(0);
    for verifier in [TransactionVerifier::Commonware, TransactionVerifier::Avx2] {
        assert_eq!(verifier.is_valid_batch(checks), expected, "{verifier:?}, {checks:?}");
    }
    let total = SIGNATURE_COUNT.fetch_add(checks.len(), Ordering::Relaxed) + checks.len();
    if total % REPORT_INTERVAL < checks.len() {
        eprintln!("compared {total} signatures");
    }
}

/// The input is a batch size and cases. Checks each case alone, the valid ones among honest signatures,
/// and that batch with one invalid case.
pub fn run_signatures(input: &[u8]) -> bool {
    let Some((size, cases)) = input.split_first_chunk() else { return false };
    let mut batch = PADDING[..usize::from(u16::from_le_bytes(*size)) % MAX_BATCH_SIZE + 1].to_vec();
    let mut last_invalid = None;
    for case in iter_records::<Case>(cases).take(MAX_CASE_COUNT) {
        let (check, index) = (case.build_check(), usize::from(case.seed) % batch.len());
        let is_valid = check.is_valid();
        check_batch(std::slice::from_ref(&check), is_valid);
        if is_valid { batch[index] = check } else { last_invalid = Some((index, check)) }
    }
    check_batch(&batch, true);
    let Some((index, check)) = last_invalid else { return true };
    batch[index] = check;
    check_batch(&batch, false);
    false
}

/// All are valid under ZIP-215: honest, mixed-order, small-order and non-canonical `A` and `R`.
pub fn build_signature_seeds() -> Vec<Vec<u8>> {
    let forms = [0, 3, 80, 85, 208, 109, 110, 238];
    let build_seed = |(key_form, size): (u8, u16)| {
        let build_case =
            |(seed, commitment_form)| Case { seed: seed * 37, key_form, commitment_form, ..Case::default() };
        [size.to_le_bytes().to_vec(), encode_records((0u16..).zip(forms).map(build_case))].concat()
    };
    forms.into_iter().zip([0, 1, 7, 8, 16, 63, 128, 299]).map(build_seed).collect()
}
