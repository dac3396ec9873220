//! Sums of weighted scalars that are reduced once, because each `Scalar` operation reduces twice.

use bytemuck::must_cast;
use curve25519_dalek::Scalar;

/// A little-endian integer with space for 2^64 products of 128 and 512 bits.
#[derive(Default)]
pub struct ScalarSum([u64; 11]);

impl ScalarSum {
    /// `value` is a little-endian integer of 32 or 64 bytes.
    pub fn add_product<const LENGTH: usize>(&mut self, weight: u128, value: &[u8; LENGTH]) {
        for (shift, factor) in [weight as u64, (weight >> u64::BITS) as u64].into_iter().enumerate() {
            let mut carry = 0;
            for (index, limb) in self.0[shift..].iter_mut().enumerate() {
                let word = value.as_chunks().0.get(index).copied().map_or(0, u64::from_le_bytes);
                (*limb, carry) = factor.carrying_mul_add(word, *limb, carry);
            }
        }
    }

    pub fn to_scalar(&self) -> Scalar {
        let [first, second, third, high_limbs @ ..] = self.0;
        let mut limbs = [first, second, third, 0, 0, 0, 0, 0];
        let high_part = Scalar::from_bytes_mod_order_wide(&must_cast(high_limbs));
        limbs[3..7].copy_from_slice(&must_cast::<_, [u64; 4]>(high_part.to_bytes()));
        Scalar::from_bytes_mod_order_wide(&must_cast(limbs))
    }
}
