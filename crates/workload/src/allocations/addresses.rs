//! Derives the addresses of many test accounts. It runs in variable time, which suits only keys that
//! anyone can derive: 32 point additions per key, and one field inversion per batch.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use jonquil_types::testing::derive_account_secret;
use jonquil_types::{Address, PublicKey};
use rayon::prelude::*;
use sha2::{Digest, Sha512};

const BATCH_KEY_COUNT: usize = 256;

/// Returns the Ed25519 secret scalar of a test account.
pub(crate) fn derive_scalar(network_seed: u64, account: u32) -> Scalar {
    let digest: [u8; 64] = Sha512::digest(derive_account_secret(network_seed, account.into())).into();
    Scalar::from_bytes_mod_order(clamp_integer(digest.as_chunks().0[0]))
}

/// Entry `[index][byte]` is the base point times `byte * 256^index`.
fn build_table() -> Vec<Vec<EdwardsPoint>> {
    let mut base = ED25519_BASEPOINT_POINT;
    let build_row = |_| {
        let multiples = std::iter::successors(Some(EdwardsPoint::default()), |point| Some(point + base));
        let row: Vec<_> = multiples.take(256).collect();
        base += row[255];
        row
    };
    (0..32).map(build_row).collect()
}

/// Returns the addresses of the accounts from 0, in order.
pub(super) fn derive_addresses(network_seed: u64, account_count: u32) -> Vec<Address> {
    let table = build_table();
    let derive_point = |account| -> EdwardsPoint {
        let bytes = derive_scalar(network_seed, account).to_bytes();
        table.iter().zip(bytes).map(|(row, byte)| &row[usize::from(byte)]).sum()
    };
    let batches = (0..account_count).into_par_iter().map(derive_point).chunks(BATCH_KEY_COUNT);
    batches
        .flat_map_iter(|points| EdwardsPoint::compress_batch_alloc(&points))
        .map(|point| PublicKey(point.0))
        .collect()
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::derive_account_key;

    use super::*;

    #[test]
    fn addresses_equal_those_of_the_signing_keys() {
        let expected: Vec<_> =
            (0..1000).map(|account| derive_account_key(7, account).get_public_key()).collect();
        assert_eq!(derive_addresses(7, 1000), expected);
    }
}
