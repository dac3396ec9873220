//! The encoding of one slot, which is the same in memory, in hashes, in proofs and in snapshots:
//! `key_length: u8, value_length: u8, next: u32 (little-endian), key, value`.

pub const MAX_KEY_BYTES: usize = 80;
pub const MAX_VALUE_BYTES: usize = u8::MAX as usize;

const HEADER_BYTES: usize = 6;
pub(crate) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_KEY_BYTES + MAX_VALUE_BYTES;

/// Index into the array of records.
pub(crate) type Slot = u32;

/// Holds the empty key, which precedes every entry. As a link, it ends a list.
pub(crate) const SENTINEL: Slot = 0;

/// A key as zero-padded big-endian words. It has the order of the bytes, and compares without `memcmp`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OrderedKey {
    words: [u64; MAX_KEY_BYTES / 8],
    length: usize,
}

/// An entry that links to the entry with the next key. With an empty key it is the sentinel, or a
/// free slot that links to the next free slot.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub next: Slot,
}

pub(crate) fn is_within_limits(key: &[u8], value: &[u8]) -> bool {
    (1..=MAX_KEY_BYTES).contains(&key.len()) && value.len() <= MAX_VALUE_BYTES
}

/// Returns the length of the stored record at the start of `bytes`.
pub(crate) fn get_record_length(bytes: &[u8]) -> usize {
    HEADER_BYTES + usize::from(bytes[0]) + usize::from(bytes[1])
}

/// Returns the first bytes of `key` as zero-padded big-endian words. Only equal words leave the order of two keys open.
pub(crate) fn build_sort_prefix<const WORD_COUNT: usize>(key: &[u8]) -> [u64; WORD_COUNT] {
    // Reading the words back from a padded copy would stall on the stores of that copy.
    std::array::from_fn(|index| {
        let bytes = key.get(8 * index..).unwrap_or_default();
        let last_word = match (bytes.first_chunk(), key.last_chunk()) {
            (Some(word), _) => return u64::from_be_bytes(*word),
            (None, Some(word)) => u64::from_be_bytes(*word),
            (None, None) => key.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        last_word.unbounded_shl(u64::BITS - 8 * bytes.len() as u32)
    })
}

impl OrderedKey {
    /// A `key` longer than `MAX_KEY_BYTES` is truncated, but still compares correctly with stored keys.
    pub fn new(key: &[u8]) -> Self {
        Self { words: build_sort_prefix(key), length: key.len() }
    }
}

impl<'a> Record<'a> {
    pub fn new_keyless(next: Slot) -> Self {
        // Unlike `&[]`, this has a mapped address, without which an AVX-512 copy is very slow.
        let empty = &[0][..0];
        Self { key: empty, value: empty, next }
    }

    #[inline]
    pub fn encode_into(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(&[self.key.len() as u8, self.value.len() as u8]);
        buffer.extend_from_slice(&self.next.to_le_bytes());
        buffer.extend_from_slice(self.key);
        buffer.extend_from_slice(self.value);
    }

    /// Decodes the record at the start of untrusted `bytes` and advances `bytes` past it.
    #[inline]
    pub fn decode_next(bytes: &mut &'a [u8]) -> Option<Self> {
        let (&[key_length, value_length, next @ ..], rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let (key, rest) = rest.split_at_checked(key_length.into())?;
        let (value, rest) = rest.split_at_checked(value_length.into())?;
        *bytes = rest;
        (key.len() <= MAX_KEY_BYTES).then_some(Self { key, value, next: Slot::from_le_bytes(next) })
    }

    /// Decodes a record that this crate has encoded or validated.
    #[inline]
    pub fn decode_trusted(mut bytes: &'a [u8]) -> Self {
        Self::decode_next(&mut bytes).expect("stored records are well-formed")
    }
}
