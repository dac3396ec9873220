//! SHA-256 digests, and the identifiers that are digests.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

macro_rules! define_digest {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        pub struct $name(#[serde(with = "hex")] pub [u8; 32]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(&self.0[..6]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}

define_digest!(
    /// A SHA-256 digest.
    Hash
);
define_digest!(
    /// SHA-256 of a transaction's whole signed encoding.
    TransactionId
);
define_digest!(
    /// Digest of a block header.
    BlockId
);
define_digest!(
    /// Digest of the genesis parameters. Every signature covers it.
    ChainId
);

/// Returns SHA-256 of the concatenation of `parts`.
pub fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut hasher = Sha256::new();
    parts.iter().for_each(|part| hasher.update(part));
    Hash(hasher.finalize().into())
}

/// Hashes the encoding of `value`. `domain` separates the digests of different types.
pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Hash {
    hash_parts(&[&crate::encode_value(&(domain, value))])
}
