//! Arithmetic modulo `p = 2^255 - 19` on four independent elements, one per 64-bit lane.
//!
//! An element has ten limbs of alternately 26 and 25 bits. It has *magnitude* `m` if each limb is at most `1.01 m` times
//! its range. Products have magnitude 1; sums do not carry, so each operation states the magnitudes that it accepts.

use std::arch::x86_64::*;
use std::hint::black_box;

use bytemuck::{must_cast, must_cast_ref};

pub const LANE_COUNT: usize = 4;
pub const LIMB_COUNT: usize = 10;
pub const PAIR_COUNT: usize = LIMB_COUNT / 2;

/// One limb of each lane per vector. A multiplication reads only the low 32 bits of a lane.
type Limbs = [__m256i; LIMB_COUNT];

/// All bits of a lane are set where a condition holds.
pub type LaneMask = __m256i;

/// Each lane of vector `i` holds limb `2i` in its low half, and limb `2i + 1` in its high half.
#[derive(Clone, Copy)]
pub struct FieldVector(pub [__m256i; PAIR_COUNT]);

/// Expands `$body` for each constant limb index, because the compiler does not unroll the nested loops of a product.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => { for_each_limb!($index, [0, 1, 2, 3, 4, 5, 6, 7, 8, 9], $body) };
    ($index:ident, [$($value:literal),*], $body:block) => { $({ let $index: usize = $value; $body })* };
}

pub const fn get_limb_bits(index: usize) -> usize {
    26 - index % 2
}

pub const fn get_limb_offset(index: usize) -> usize {
    (51 * index).div_ceil(2)
}

impl FieldVector {
    pub const ZERO: Self = Self::from_limbs([0; LIMB_COUNT]);
    pub const ONE: Self = Self::from_limbs([1, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    /// `-121665 / 121666`, the parameter of the curve.
    pub const CURVE_D: Self = Self::from_limbs([
        56195235, 13857412, 51736253, 6949390, 114729, 24766616, 60832955, 30306712, 48412415, 21499315,
    ]);
    pub const SQRT_MINUS_ONE: Self = Self::from_limbs([
        34513072, 25610706, 9377949, 3500415, 12389472, 33281959, 41962654, 31548777, 326685, 11406482,
    ]);
    const TWICE_MODULUS: Self = {
        let (even, odd) = ((1 << 27) - 2, (1 << 26) - 2);
        Self::from_limbs([(1 << 27) - 38, odd, even, odd, even, odd, even, odd, even, odd])
    };

    /// Gives all lanes the same element.
    pub const fn from_limbs(limbs: [u32; LIMB_COUNT]) -> Self {
        let pairs: [u64; PAIR_COUNT] = must_cast(limbs);
        Self(must_cast([[pairs[0]; 4], [pairs[1]; 4], [pairs[2]; 4], [pairs[3]; 4], [pairs[4]; 4]]))
    }

    /// Ignores the highest bit of each of `encodings`, and accepts values from `p` on.
    pub fn from_bytes(encodings: &[[u8; 32]; LANE_COUNT]) -> Self {
        let mut limbs = [[[0_u32; 2]; LANE_COUNT]; PAIR_COUNT];
        for (lane, bytes) in encodings.iter().enumerate() {
            for_each_limb!(index, {
                let offset = get_limb_offset(index);
                let word = u32::from_le_bytes(bytes[offset / 8..].as_chunks().0[0]);
                limbs[index / 2][lane][index % 2] =
                    (word >> (offset % 8)) & ((1 << get_limb_bits(index)) - 1);
            });
        }
        Self(must_cast(limbs))
    }

    /// Copies the element of `lane` into all lanes.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let mut result = Self::ZERO;
        for index in 0..PAIR_COUNT {
            result.0[index] = _mm256_set1_epi64x(must_cast_ref::<_, [i64; LANE_COUNT]>(&self.0[index])[lane]);
        }
        result
    }

    /// Takes the lanes of `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn replace_lanes(mut self, mask: LaneMask, other: &Self) -> Self {
        for index in 0..PAIR_COUNT {
            self.0[index] = _mm256_blendv_epi8(self.0[index], other.0[index], mask);
        }
        self
    }

    /// The magnitudes add up.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add_vector(mut self, other: &Self) -> Self {
        for index in 0..PAIR_COUNT {
            self.0[index] = _mm256_add_epi32(self.0[index], other.0[index]);
        }
        self
    }

    /// `self` must have magnitude 1, or be a negation. The result has magnitude 2.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn negate_vector(mut self) -> Self {
        for index in 0..PAIR_COUNT {
            self.0[index] = _mm256_sub_epi32(Self::TWICE_MODULUS.0[index], self.0[index]);
        }
        #[cfg(test)]
        crate::tests::assert_magnitude(&self, 2);
        self
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn subtract_vector(self, other: &Self) -> Self {
        self.add_vector(&other.negate_vector())
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn multiply_vector(&self, right: &Self) -> Self {
        let mut product = Self::ZERO;
        product.assign_product(self, right);
        product
    }

    /// `left` may have magnitude 5, and `right` 3. Then 19 times a limb of `right` fits 32 bits, and a column 63.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn assign_product(&mut self, left: &Self, right: &Self) {
        #[cfg(test)]
        [(left, 5), (right, 3)].into_iter().for_each(|(it, limit)| crate::tests::assert_magnitude(it, limit));
        // A product that passes the last limb wraps around with the factor 19, which is `2^255`.
        let mut factors = [right.unpack_limbs(); 2];
        for limb in &mut factors[0] {
            *limb = _mm256_mul_epu32(*limb, _mm256_set1_epi64x(19));
        }
        let mut columns = [_mm256_setzero_si256(); LIMB_COUNT];
        // Unrolled, this loop spills `columns` and takes twice as long.
        for index in 0..black_box(PAIR_COUNT).min(PAIR_COUNT) {
            let (even_limb, odd_limb) = (left.0[index], _mm256_srli_epi64(left.0[index], 32));
            // The offsets of two odd limbs exceed that of their column by one bit.
            let odd_limbs = [_mm256_add_epi32(odd_limb, odd_limb), odd_limb];
            let factors = &factors.as_flattened()[LIMB_COUNT - 1 - 2 * index..][..=LIMB_COUNT];
            for_each_limb!(column, {
                let odd_product = _mm256_mul_epu32(odd_limbs[column % 2], factors[column]);
                let even_product = _mm256_mul_epu32(even_limb, factors[column + 1]);
                columns[column] =
                    _mm256_add_epi64(_mm256_add_epi64(columns[column], odd_product), even_product);
            });
        }
        *self = Self::pack_limbs(reduce_columns(columns));
    }

    /// `count` must be positive, and `self` may have magnitude 3.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn repeat_squaring(&self, count: usize) -> Self {
        #[cfg(test)]
        crate::tests::assert_magnitude(self, 3);
        let mut limbs = self.unpack_limbs();
        // This aligns the stack frame, so that no spilled vector spans two cache lines.
        black_box(&mut limbs);
        for _ in 0..count {
            let mut columns = [_mm256_setzero_si256(); LIMB_COUNT];
            for_each_limb!(column, {
                for_each_limb!(left_index, {
                    let right_index = (column + LIMB_COUNT - left_index) % LIMB_COUNT;
                    if left_index <= right_index {
                        let term = compute_square_term(&limbs, left_index, right_index);
                        columns[column] = _mm256_add_epi64(columns[column], term);
                    }
                });
            });
            limbs = reduce_columns(columns);
        }
        Self::pack_limbs(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn compute_square(&self) -> Self {
        self.repeat_squaring(1)
    }

    /// Returns `self^((p - 5) / 8)`, whose exponent has 250 set bits, a clear one and a set one.
    #[target_feature(enable = "avx2")]
    pub fn compute_root_power(&self) -> Self {
        let append_exponent =
            |power: Self, bit_count, suffix: &Self| power.repeat_squaring(bit_count).multiply_vector(suffix);
        // The exponent of `ones_n` is `2^n - 1`.
        let ones_2 = append_exponent(*self, 1, self);
        let ones_5 = append_exponent(append_exponent(ones_2, 2, &ones_2), 1, self);
        let ones_10 = append_exponent(ones_5, 5, &ones_5);
        let ones_25 = append_exponent(append_exponent(ones_10, 10, &ones_10), 5, &ones_5);
        let ones_50 = append_exponent(ones_25, 25, &ones_25);
        let ones_125 = append_exponent(append_exponent(ones_50, 50, &ones_50), 25, &ones_25);
        append_exponent(append_exponent(ones_125, 125, &ones_125), 2, self)
    }

    #[target_feature(enable = "avx2")]
    pub fn mark_zero_lanes(&self) -> LaneMask {
        let mut bits = _mm256_setzero_si256();
        for limb in self.compute_canonical_limbs() {
            bits = _mm256_or_si256(bits, limb);
        }
        _mm256_cmpeq_epi64(bits, _mm256_setzero_si256())
    }

    #[target_feature(enable = "avx2")]
    pub fn mark_odd_lanes(&self) -> LaneMask {
        let one = _mm256_set1_epi64x(1);
        _mm256_cmpeq_epi64(_mm256_and_si256(self.compute_canonical_limbs()[0], one), one)
    }

    /// Returns the limbs of the representative below `p`.
    #[target_feature(enable = "avx2")]
    fn compute_canonical_limbs(&self) -> Limbs {
        let mut limbs = self.unpack_limbs();
        for limb in &mut limbs {
            *limb = _mm256_and_si256(*limb, _mm256_set1_epi64x(u32::MAX.into()));
        }
        limbs = reduce_columns(limbs);
        // The value is below `2p`, so its quotient by `p` is bit 255 of its sum with 19.
        let mut quotient = _mm256_set1_epi64x(19);
        for_each_limb!(index, { quotient = split_limb(_mm256_add_epi64(limbs[index], quotient), index).1 });
        let mut carry = _mm256_mul_epu32(quotient, _mm256_set1_epi64x(19));
        for (index, limb) in limbs.iter_mut().enumerate() {
            (*limb, carry) = split_limb(_mm256_add_epi64(*limb, carry), index);
        }
        limbs
    }

    /// The high half of each lane of an even limb is unspecified.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn unpack_limbs(&self) -> Limbs {
        let mut limbs = [_mm256_setzero_si256(); LIMB_COUNT];
        for index in 0..PAIR_COUNT {
            (limbs[2 * index], limbs[2 * index + 1]) = (self.0[index], _mm256_srli_epi64(self.0[index], 32));
        }
        limbs
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn pack_limbs(limbs: Limbs) -> Self {
        let mut result = Self::ZERO;
        for index in 0..PAIR_COUNT {
            result.0[index] = _mm256_or_si256(limbs[2 * index], _mm256_slli_epi64(limbs[2 * index + 1], 32));
        }
        result
    }
}

/// Returns what two limbs add to column `(left_index + right_index) % LIMB_COUNT` of a square, in both orders.
#[inline]
#[target_feature(enable = "avx2")]
fn compute_square_term(limbs: &Limbs, left_index: usize, right_index: usize) -> __m256i {
    let (mut left, mut right) = (limbs[left_index], limbs[right_index]);
    for _ in 0..usize::from(left_index != right_index) + left_index * right_index % 2 {
        left = _mm256_add_epi32(left, left);
    }
    if left_index + right_index >= LIMB_COUNT {
        right = _mm256_mullo_epi32(right, _mm256_set1_epi32(19));
    }
    _mm256_mul_epu32(left, right)
}

/// Returns the bits of `value` that limb `index` holds, and the carry.
#[inline]
#[target_feature(enable = "avx2")]
fn split_limb(value: __m256i, index: usize) -> (__m256i, __m256i) {
    let bit_count = get_limb_bits(index) as i64;
    let limb = _mm256_and_si256(value, _mm256_set1_epi64x((1 << bit_count) - 1));
    (limb, _mm256_srlv_epi64(value, _mm256_set1_epi64x(bit_count)))
}

/// Reduces columns of up to 63 bits to magnitude 1. Two carry chains alternate, which halves the latency.
#[inline]
#[target_feature(enable = "avx2")]
fn reduce_columns(mut columns: Limbs) -> Limbs {
    for_each_limb!(index, [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0], {
        let mut carry;
        (columns[index], carry) = split_limb(columns[index], index);
        let next_index = (index + 1) % LIMB_COUNT;
        if next_index == 0 {
            // The carry exceeds 32 bits, so shifts multiply it by 19.
            let shifted_sum = _mm256_add_epi64(_mm256_slli_epi64(carry, 4), _mm256_slli_epi64(carry, 1));
            carry = _mm256_add_epi64(carry, shifted_sum);
        }
        columns[next_index] = _mm256_add_epi64(columns[next_index], carry);
    });
    columns
}
