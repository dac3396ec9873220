//! SHA-256 digests, and the identifiers that are digests.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// The JSON form of a digest. RPC converts three per transaction, so it uses SIMD and no allocation.
mod hex_text {
    use serde::de::{Error, Visitor};
    use serde::{Deserializer, Serializer};

    struct DigestVisitor;

    impl Visitor<'_> for DigestVisitor {
        type Value = [u8; 32];

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            formatter.write_str("64 hexadecimal digits")
        }

        fn visit_str<E: Error>(self, text: &str) -> Result<[u8; 32], E> {
            if text.len() != 64 {
                return Err(E::invalid_length(text.len(), &self));
            }
            const_hex::decode_to_array(text).map_err(E::custom)
        }
    }

    pub fn serialize<S: Serializer>(bytes: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(const_hex::Buffer::<32>::new().format(bytes))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<[u8; 32], D::Error> {
        deserializer.deserialize_str(DigestVisitor)
    }
}

macro_rules! define_digest {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash,
            BorshSerialize, BorshDeserialize, Serialize, Deserialize,
        )]
        pub struct $name(#[serde(with = "hex_text")] pub [u8; 32]);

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

/// Returns SHA-256 of each of `messages`. Batches are hashed in parallel SIMD lanes.
pub fn hash_messages<'a>(messages: impl IntoIterator<Item = &'a [u8]>) -> Vec<Hash> {
    // Below this count, the unused lanes cost more than sequential hashing.
    const MIN_BATCH_LENGTH: usize = 8;
    let messages: Vec<&[u8]> = messages.into_iter().collect();
    if messages.len() < MIN_BATCH_LENGTH {
        return messages.into_iter().map(|message| hash_parts(&[message])).collect();
    }
    if messages.is_sorted_by_key(|message| count_blocks(message)) {
        return hash_in_lanes(&messages);
    }
    // Adjacent messages share lanes, and each lane runs as long as the longest.
    let mut sorted: Vec<_> = messages.into_iter().enumerate().collect();
    sorted.sort_unstable_by_key(|(_, message)| count_blocks(message));
    let (indexes, messages): (Vec<_>, Vec<_>) = sorted.into_iter().unzip();
    let mut hashes = vec![Hash::default(); messages.len()];
    indexes.into_iter().zip(hash_in_lanes(&messages)).for_each(|(index, hash)| hashes[index] = hash);
    hashes
}

/// Returns the number of SHA-256 blocks of `message`, with its terminator and its length field.
fn count_blocks(message: &[u8]) -> usize {
    (message.len() + 9).div_ceil(64)
}

fn hash_in_lanes(messages: &[&[u8]]) -> Vec<Hash> {
    let mut digests = vec![[0; 32]; messages.len()];
    // `hash_many` passes a dangling empty prefix to `memcmp` for each message. With AVX-512, that masked
    // load from an unmapped page costs more than the hash, so this empty prefix has a mapped address.
    let empty_prefix = &std::hint::black_box([0; 1])[..0];
    tape_sha256::hash_many_prefixed(empty_prefix, messages, &mut digests);
    digests.into_iter().map(Hash).collect()
}

/// Hashes the encoding of `value`. `domain` separates the digests of different types.
pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Hash {
    hash_parts(&[&crate::encode_value(&(domain, value))])
}
