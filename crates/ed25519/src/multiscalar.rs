//! Pippenger's bucket method. Each lane has the buckets of one window of the weights, so the lanes never conflict, and one
//! vector addition handles a *group* of four consecutive windows of a term.

use std::ops::RangeInclusive;

use bytemuck::must_cast;
use curve25519_dalek::Scalar;

use crate::field::LANE_COUNT;
use crate::point::{AddendVector, PointVector, SinglePoint};

/// The signed digits of such a weight end within 128 bits.
pub const SHORT_SCALAR_BITS: usize = 126;
/// The signed digits of any scalar end within this many bits.
const DIGIT_BITS: usize = 256;
/// A digit of the widest window fits an `i8`.
const WINDOW_WIDTHS: RangeInclusive<usize> = 3..=8;
const MAX_GROUP_COUNT: usize = count_groups(DIGIT_BITS, *WINDOW_WIDTHS.start());
/// Field multiplications for adding a term to a bucket, and for summing a bucket.
const TERM_COST: usize = 7;
const BUCKET_COST: usize = 18;

type DigitGroup = [i8; LANE_COUNT];

pub struct Term {
    pub weight: Scalar,
    pub encoded_point: [u8; 32],
}

const fn count_groups(bit_count: usize, window_width: usize) -> usize {
    bit_count.div_ceil(LANE_COUNT * window_width)
}

fn select_window_width(terms: &[Term]) -> usize {
    let short_count = terms.iter().filter(|term| term.weight.as_bytes()[16..] == [0; 16]).count();
    let estimate_cost = |width: &usize| {
        count_groups(DIGIT_BITS / 2, *width) * short_count * TERM_COST
            + count_groups(DIGIT_BITS, *width)
                * ((terms.len() - short_count) * TERM_COST + (BUCKET_COST << (width - 1)))
    };
    WINDOW_WIDTHS.min_by_key(estimate_cost).expect("WINDOW_WIDTHS is not empty")
}

/// Returns the digits of `weight` in `-2^(width - 1)..2^(width - 1)`, least significant first.
fn compute_digits(weight: &Scalar, width: usize) -> [DigitGroup; MAX_GROUP_COUNT] {
    let [mut low, mut high] = must_cast::<_, [u128; 2]>(weight.to_bytes());
    let (mut groups, mut carry) = ([[0; LANE_COUNT]; MAX_GROUP_COUNT], 0);
    for digit in groups.as_flattened_mut() {
        let window = (low as i32 & ((1 << width) - 1)) + carry;
        carry = i32::from(window >= 1 << (width - 1));
        *digit = (window - (carry << width)) as i8;
        (low, high) = (low >> width | high << (u128::BITS as usize - width), high >> width);
        if (low | high, carry) == (0, 0) {
            break;
        }
    }
    groups
}

/// Returns the sum of `terms` in every lane, or `None` if a point is not on the curve.
#[target_feature(enable = "avx2")]
pub fn compute_weighted_sum(terms: &[Term]) -> Option<PointVector> {
    sum_windows(terms, select_window_width(terms))
}

#[target_feature(enable = "avx2")]
pub fn sum_windows(terms: &[Term], width: usize) -> Option<PointVector> {
    let mut points = Vec::with_capacity(terms.len().div_ceil(LANE_COUNT));
    for chunk in terms.chunks(LANE_COUNT) {
        let encodings = std::array::from_fn(|lane| chunk[lane % chunk.len()].encoded_point);
        points.push(AddendVector::decompress_points(&encodings)?);
    }
    let digits = Vec::from_iter(terms.iter().map(|term| compute_digits(&term.weight, width)));
    let (mut sums, mut operands, mut buckets) = (PointVector::IDENTITY, PointVector::IDENTITY, Vec::new());
    for group_index in (0..count_groups(DIGIT_BITS, width)).rev() {
        buckets.clear();
        buckets.resize((1 << (width - 1)) + 1, [SinglePoint::IDENTITY; LANE_COUNT]);
        fill_buckets(&mut buckets, &points, digits.iter().map(|groups| groups[group_index]));
        // Bucket `n` is in `n` of the suffix sums. Bucket 0 has the additions of zero digits.
        let mut suffix_sums = PointVector::IDENTITY;
        for lanes in buckets[1..].iter().rev() {
            operands.load_lanes(lanes.each_ref());
            suffix_sums.add_points(&operands);
            sums.add_points(&suffix_sums);
        }
        if group_index > 0 {
            sums.double_points(LANE_COUNT * width);
        }
    }
    let (mut sum, mut lanes) = (PointVector::IDENTITY, [SinglePoint::IDENTITY; LANE_COUNT]);
    sums.store_lanes(lanes.each_mut());
    for lane in lanes.iter().rev() {
        operands.load_lanes([lane; LANE_COUNT]);
        sum.double_points(width);
        sum.add_points(&operands);
    }
    Some(sum)
}

/// `buckets` is indexed by the absolute value of a digit, and then by lane. `digits` has one group per point.
#[target_feature(enable = "avx2")]
fn fill_buckets(
    buckets: &mut [[SinglePoint; LANE_COUNT]],
    points: &[AddendVector],
    digits: impl Iterator<Item = DigitGroup>,
) {
    let mut sums = PointVector::IDENTITY;
    for (index, group) in digits.enumerate() {
        if group == [0; LANE_COUNT] {
            continue;
        }
        let (mut indexes, mut signs) = ([0; LANE_COUNT], [0_i64; LANE_COUNT]);
        for (lane, digit) in group.into_iter().enumerate() {
            indexes[lane] = usize::from(digit.unsigned_abs()) * LANE_COUNT + lane;
            signs[lane] = -i64::from(digit < 0);
        }
        let lanes =
            buckets.as_flattened_mut().get_disjoint_mut(indexes).expect("each lane has its own buckets");
        sums.load_lanes([lanes[0], lanes[1], lanes[2], lanes[3]]);
        sums.add_affine(
            &points[index / LANE_COUNT].broadcast_lane(index % LANE_COUNT).negate_lanes(must_cast(signs)),
        );
        sums.store_lanes(lanes);
    }
}
