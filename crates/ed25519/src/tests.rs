//! Compares the field with big integers, and the points with `curve25519-dalek`. `jonquil-types` has the ZIP-215 cases.

use bytemuck::must_cast;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;
use proptest::prelude::*;
use sha2::{Digest, Sha512};

use crate::field::{
    FieldVector, LANE_COUNT, LIMB_COUNT, LaneMask, PAIR_COUNT, get_limb_bits, get_limb_offset,
};
use crate::multiscalar::{Term, sum_windows};
use crate::scalar_sum::ScalarSum;
use crate::sha512::hash_messages;

type LaneLimbs = [[u32; LIMB_COUNT]; LANE_COUNT];
type PackedLimbs = [[[u32; 2]; LANE_COUNT]; PAIR_COUNT];

fn run_with_avx2<T>(check: unsafe fn(T), input: T) {
    if is_x86_feature_detected!("avx2") {
        #[expect(unsafe_code, reason = "only an unsafe call can enter a function with a target feature")]
        // SAFETY: `check` requires only AVX2.
        unsafe {
            check(input)
        }
    }
}

fn get_max_limb(index: usize, magnitude: u64) -> u32 {
    ((magnitude << get_limb_bits(index)) * 101 / 100) as u32
}

fn read_limbs(vector: &FieldVector) -> LaneLimbs {
    let packed: PackedLimbs = must_cast(vector.0);
    std::array::from_fn(|lane| std::array::from_fn(|index| packed[index / 2][lane][index % 2]))
}

fn build_vector(limbs: LaneLimbs) -> FieldVector {
    let packed: PackedLimbs =
        std::array::from_fn(|pair| std::array::from_fn(|lane| limbs[lane].as_chunks().0[pair]));
    FieldVector(must_cast(packed))
}

pub fn assert_magnitude(vector: &FieldVector, magnitude: u64) {
    for limbs in read_limbs(vector) {
        let is_bounded = (0..LIMB_COUNT).all(|index| limbs[index] <= get_max_limb(index, magnitude));
        assert!(is_bounded, "{limbs:?} exceeds magnitude {magnitude}");
    }
}

fn get_modulus() -> BigUint {
    (BigUint::from(1_u8) << 255) - 19_u8
}

fn compute_value(vector: &FieldVector, lane: usize) -> BigUint {
    let limbs = read_limbs(vector)[lane].into_iter().enumerate();
    limbs.map(|(index, limb)| BigUint::from(limb) << get_limb_offset(index)).sum::<BigUint>() % get_modulus()
}

/// Prefers the largest limbs, and values near the multiples of the modulus.
fn generate_limbs(magnitude: u64) -> impl Strategy<Value = LaneLimbs> {
    let max_limbs: [_; LIMB_COUNT] = std::array::from_fn(|index| get_max_limb(index, magnitude));
    let near_multiple = (1..=magnitude as u32, 0..40_u32).prop_map(|(factor, offset)| {
        let mut limbs = std::array::from_fn(|index| factor * ((1 << get_limb_bits(index)) - 1));
        limbs[0] = limbs[0] - factor * 18 - 2 + offset / 2 * (offset % 2) + offset % 5;
        limbs
    });
    let mixed_limbs = max_limbs.map(|max_limb| prop_oneof![Just(0), Just(max_limb), 0..=max_limb]);
    prop::array::uniform(
        prop_oneof![1 => Just(max_limbs), 1 => Just([0; LIMB_COUNT]), 3 => near_multiple, 5 => mixed_limbs],
    )
}

#[target_feature(enable = "avx2")]
fn check_field_operations(limbs: [LaneLimbs; 3]) {
    let [large, medium, small] = limbs.map(build_vector);
    let (product, square) = (large.multiply_vector(&medium), medium.compute_square());
    [product, square].iter().for_each(|result| assert_magnitude(result, 1));
    for lane in 0..LANE_COUNT {
        let (read_value, modulus) = (|vector| compute_value(&vector, lane), get_modulus());
        let read_mask = |mask: LaneMask| must_cast::<_, [i64; LANE_COUNT]>(mask)[lane];
        assert_eq!(read_value(product), read_value(large) * read_value(medium) % &modulus);
        assert_eq!(read_value(square), read_value(medium).pow(2) % &modulus);
        assert_eq!(
            (read_value(medium.subtract_vector(&small)) + read_value(small)) % &modulus,
            read_value(medium)
        );
        assert_eq!(read_mask(large.mark_zero_lanes()), -i64::from(read_value(large) == BigUint::ZERO));
        assert_eq!(read_mask(large.mark_odd_lanes()), -i64::from(read_value(large).bit(0)));
    }
}

/// Half of the random encodings are on the curve, nearly all with a torsion component.
fn generate_encoding() -> impl Strategy<Value = [u8; 32]> {
    let non_canonical =
        (0xec..=0xff_u8).prop_map(|first| std::array::from_fn(|index| if index == 0 { first } else { 0xff }));
    let small_order = (0..8_usize).prop_map(|index| EIGHT_TORSION[index].compress().0);
    (prop_oneof![any::<[u8; 32]>(), non_canonical, small_order], any::<bool>()).prop_map(
        |(mut bytes, is_flipped)| {
            bytes[31] ^= u8::from(is_flipped) << 7;
            bytes
        },
    )
}

fn generate_weight() -> impl Strategy<Value = Scalar> {
    prop_oneof![
        any::<[u8; 32]>().prop_map(Scalar::from_bytes_mod_order),
        any::<u128>().prop_map(Scalar::from),
        prop::sample::select(&[0, 0x7f, 0x80, 0x88, 0xff])
            .prop_map(|byte| u128::from_le_bytes([byte; 16]).into()),
        Just(-Scalar::ONE),
    ]
}

/// The sum must be exact, including its torsion component.
#[target_feature(enable = "avx2")]
fn check_weighted_sum((pairs, width): (Vec<(Scalar, [u8; 32])>, usize)) {
    let mut terms =
        Vec::from_iter(pairs.iter().map(|&(weight, encoded_point)| Term { weight, encoded_point }));
    let products =
        pairs.iter().map(|(weight, bytes)| Some(weight * CompressedEdwardsY(*bytes).decompress()?));
    let Some(expected) = products.sum::<Option<EdwardsPoint>>() else {
        return assert!(sum_windows(&terms, width).is_none());
    };
    let sum = sum_windows(&terms, width).unwrap();
    assert_eq!(sum.has_small_order(), expected.is_small_order());
    assert_eq!(sum.is_identity(), expected == EdwardsPoint::default());
    terms.push(Term { weight: Scalar::ONE, encoded_point: (-expected).compress().0 });
    assert!(sum_windows(&terms, width).unwrap().is_identity());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn field_operations_match_big_integers(limbs in [5, 3, 1].map(generate_limbs)) {
        run_with_avx2(check_field_operations, limbs);
    }
}

proptest! {
    #[test]
    fn decompression_matches_dalek(encodings in prop::collection::vec(generate_encoding(), 1..6)) {
        run_with_avx2(check_weighted_sum, (encodings.into_iter().map(|it| (Scalar::ONE, it)).collect(), 3));
    }

    #[test]
    fn weighted_sum_matches_dalek(
        mut pairs in prop::collection::vec((generate_weight(), generate_encoding()), 0..40),
        width in 3..=8_usize,
    ) {
        pairs.retain(|(_, bytes)| CompressedEdwardsY(*bytes).decompress().is_some());
        run_with_avx2(check_weighted_sum, (pairs, width));
    }
}

#[target_feature(enable = "avx2")]
fn check_digests(messages: Vec<Vec<u8>>) {
    let actual =
        hash_messages(messages.iter().map(|message| <[_; 2]>::from(message.split_at(message.len() / 3))));
    assert_eq!(
        actual,
        Vec::from_iter(messages.iter().map(|message| <[u8; 64]>::from(Sha512::digest(message))))
    );
}

#[test]
fn digests_of_all_short_lengths_match_sha2() {
    let build_message =
        |index: usize| Vec::from_iter((0..index * 131 % 600).map(|offset| (offset * 7 + index) as u8));
    run_with_avx2(check_digests, (0..600).map(build_message).collect());
}

proptest! {
    #[test]
    fn digests_match_sha2(messages in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..9000), 0..7)) {
        run_with_avx2(check_digests, messages);
    }

    #[test]
    fn scalar_sum_matches_dalek(
        pairs in prop::collection::vec(
            (prop_oneof![any::<u128>(), Just(u128::MAX)], prop_oneof![any::<[u8; 64]>(), Just([0xff; 64])]),
            0..20,
        ),
    ) {
        let mut sum = ScalarSum::default();
        pairs.iter().for_each(|(weight, value)| sum.add_product(*weight, value));
        let products = pairs.iter().map(|(weight, value)| Scalar::from(*weight) * Scalar::from_bytes_mod_order_wide(value));
        prop_assert_eq!(sum.to_scalar(), products.sum::<Scalar>());
    }
}
