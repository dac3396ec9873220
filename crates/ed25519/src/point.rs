//! Four independent points of the curve `-x² + y² = 1 + dx²y²`. The addition law is complete, so small-order points and
//! equal operands need no special case.

use std::arch::x86_64::*;

use bytemuck::must_cast;

use crate::field::{FieldVector, LANE_COUNT, LaneMask, PAIR_COUNT};

/// Extended coordinates of magnitude 1: the point is `(x / z, y / z)`, and `t = xy / z`.
#[derive(Clone, Copy)]
pub struct PointVector {
    x: FieldVector,
    y: FieldVector,
    z: FieldVector,
    t: FieldVector,
}

/// What an addition reads of its second operand. Both sums have at most magnitude 3.
#[derive(Clone, Copy)]
pub struct AddendVector {
    y_plus_x: FieldVector,
    y_minus_x: FieldVector,
    /// `2dt`.
    scaled_t: FieldVector,
}

/// One lane of a [`PointVector`], with its four coordinates in the lanes.
#[derive(Clone, Copy)]
pub struct SinglePoint([__m256i; PAIR_COUNT]);

#[inline]
#[target_feature(enable = "avx2")]
fn is_full_mask(mask: LaneMask) -> bool {
    _mm256_movemask_epi8(mask) == -1
}

/// Transposes the 4 × 4 matrix of lanes at each limb pair.
#[inline]
#[target_feature(enable = "avx2")]
fn transpose_lanes(
    rows: [&[__m256i; PAIR_COUNT]; LANE_COUNT],
    columns: [&mut [__m256i; PAIR_COUNT]; LANE_COUNT],
) {
    for index in 0..PAIR_COUNT {
        let [first, second, third, fourth] = [rows[0][index], rows[1][index], rows[2][index], rows[3][index]];
        let even = [_mm256_unpacklo_epi64(first, second), _mm256_unpacklo_epi64(third, fourth)];
        let odd = [_mm256_unpackhi_epi64(first, second), _mm256_unpackhi_epi64(third, fourth)];
        columns[0][index] = _mm256_permute2x128_si256(even[0], even[1], 0x20);
        columns[1][index] = _mm256_permute2x128_si256(odd[0], odd[1], 0x20);
        columns[2][index] = _mm256_permute2x128_si256(even[0], even[1], 0x31);
        columns[3][index] = _mm256_permute2x128_si256(odd[0], odd[1], 0x31);
    }
}

impl AddendVector {
    #[target_feature(enable = "avx2")]
    fn new(x: &FieldVector, y: &FieldVector, t: &FieldVector) -> Self {
        let scaled_t = t.add_vector(t).multiply_vector(&FieldVector::CURVE_D);
        Self { y_plus_x: y.add_vector(x), y_minus_x: y.subtract_vector(x), scaled_t }
    }

    /// Returns `None` unless all `encodings` are on the curve. As ZIP-215 requires, `y` may exceed `p`, and an `x` of 0 may
    /// have either sign.
    #[target_feature(enable = "avx2")]
    pub fn decompress_points(encodings: &[[u8; 32]; LANE_COUNT]) -> Option<Self> {
        let y = FieldVector::from_bytes(encodings);
        let y_squared = y.compute_square();
        // `x²` is their quotient. `root` is its square root, or that of its negative, if either exists.
        let numerator = y_squared.subtract_vector(&FieldVector::ONE);
        let denominator = y_squared.multiply_vector(&FieldVector::CURVE_D).add_vector(&FieldVector::ONE);
        let root = numerator.multiply_vector(&numerator.multiply_vector(&denominator).compute_root_power());
        let product = root.compute_square().multiply_vector(&denominator);
        let is_equal = numerator.subtract_vector(&product).mark_zero_lanes();
        let is_negated = numerator.add_vector(&product).mark_zero_lanes();
        if !is_full_mask(_mm256_or_si256(is_equal, is_negated)) {
            return None;
        }
        let x = root.replace_lanes(is_negated, &root.multiply_vector(&FieldVector::SQRT_MINUS_ONE));
        let expects_odd = must_cast(encodings.each_ref().map(|bytes| -i64::from(bytes[31] >> 7)));
        let addend = Self::new(&x, &y, &x.multiply_vector(&y));
        Some(addend.negate_lanes(_mm256_xor_si256(x.mark_odd_lanes(), expects_odd)))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        Self {
            y_plus_x: self.y_plus_x.broadcast_lane(lane),
            y_minus_x: self.y_minus_x.broadcast_lane(lane),
            scaled_t: self.scaled_t.broadcast_lane(lane),
        }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn negate_lanes(&self, mask: LaneMask) -> Self {
        Self {
            y_plus_x: self.y_plus_x.replace_lanes(mask, &self.y_minus_x),
            y_minus_x: self.y_minus_x.replace_lanes(mask, &self.y_plus_x),
            scaled_t: self.scaled_t.replace_lanes(mask, &self.scaled_t.negate_vector()),
        }
    }
}

impl SinglePoint {
    pub const IDENTITY: Self = Self(must_cast([[0_u64, 1, 1, 0], [0; 4], [0; 4], [0; 4], [0; 4]]));
}

impl PointVector {
    pub const IDENTITY: Self =
        Self { x: FieldVector::ZERO, y: FieldVector::ONE, z: FieldVector::ONE, t: FieldVector::ZERO };

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn load_lanes(&mut self, [first, second, third, fourth]: [&SinglePoint; LANE_COUNT]) {
        let Self { x, y, z, t } = self;
        transpose_lanes([&first.0, &second.0, &third.0, &fourth.0], [&mut x.0, &mut y.0, &mut z.0, &mut t.0]);
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn store_lanes(&self, [first, second, third, fourth]: [&mut SinglePoint; LANE_COUNT]) {
        let Self { x, y, z, t } = self;
        transpose_lanes([&x.0, &y.0, &z.0, &t.0], [&mut first.0, &mut second.0, &mut third.0, &mut fourth.0]);
    }

    /// Adds the result of [`AddendVector::decompress_points`], whose `z` is 1.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add_affine(&mut self, addend: &AddendVector) {
        self.add_prepared(addend, &self.z.add_vector(&self.z));
    }

    #[target_feature(enable = "avx2")]
    pub fn add_points(&mut self, other: &Self) {
        let z_product = self.z.add_vector(&self.z).multiply_vector(&other.z);
        self.add_prepared(&AddendVector::new(&other.x, &other.y, &other.t), &z_product);
    }

    /// `z_product` is twice the product of both operands' `z`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn add_prepared(&mut self, addend: &AddendVector, z_product: &FieldVector) {
        let difference_product = self.y.subtract_vector(&self.x).multiply_vector(&addend.y_minus_x);
        let sum_product = self.y.add_vector(&self.x).multiply_vector(&addend.y_plus_x);
        let t_product = self.t.multiply_vector(&addend.scaled_t);
        let x_numerator = sum_product.subtract_vector(&difference_product);
        let y_numerator = sum_product.add_vector(&difference_product);
        // `y_denominator` has magnitude 4, so it must be the left factor.
        let (x_denominator, y_denominator) =
            (z_product.add_vector(&t_product), z_product.subtract_vector(&t_product));
        self.t.assign_product(&x_numerator, &y_numerator);
        self.x.assign_product(&y_denominator, &x_numerator);
        self.y.assign_product(&x_denominator, &y_numerator);
        self.z.assign_product(&y_denominator, &x_denominator);
    }

    /// Multiplies by `2^count`.
    #[target_feature(enable = "avx2")]
    pub fn double_points(&mut self, count: usize) {
        for remaining_count in (0..count).rev() {
            let (x_squared, y_squared, z_squared) =
                (self.x.compute_square(), self.y.compute_square(), self.z.compute_square());
            let (x_numerator, y_numerator) =
                (self.x.add_vector(&self.x).multiply_vector(&self.y), y_squared.add_vector(&x_squared));
            let x_denominator = y_squared.subtract_vector(&x_squared);
            let y_denominator =
                z_squared.add_vector(&z_squared).add_vector(&x_squared).subtract_vector(&y_squared);
            self.x.assign_product(&y_denominator, &x_numerator);
            self.y.assign_product(&x_denominator, &y_numerator);
            self.z.assign_product(&y_denominator, &x_denominator);
            // A doubling does not read `t`.
            if remaining_count == 0 {
                self.t.assign_product(&x_numerator, &y_numerator);
            }
        }
    }

    /// Whether all lanes are the identity. No point has a `z` of 0, so that test only guards against faulty arithmetic.
    #[target_feature(enable = "avx2")]
    pub fn is_identity(&self) -> bool {
        let is_equal =
            _mm256_and_si256(self.x.mark_zero_lanes(), self.y.subtract_vector(&self.z).mark_zero_lanes());
        is_full_mask(_mm256_andnot_si256(self.z.mark_zero_lanes(), is_equal))
    }

    /// Whether the order of each lane divides the cofactor 8.
    #[target_feature(enable = "avx2")]
    pub fn has_small_order(mut self) -> bool {
        self.double_points(3);
        self.is_identity()
    }
}
