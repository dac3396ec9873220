//! Inputs that describe changes to authentic bytes, for formats that a fuzzer cannot produce unaided.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::encode_value;

/// One change to a byte string. Every encoding is valid, and the default changes nothing.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Edit {
    pub operation: u8,
    pub offset: u16,
    pub value: u8,
}

impl Edit {
    pub fn apply_to(self, bytes: &mut Vec<u8>) {
        let Some(start) = usize::from(self.offset).checked_rem(bytes.len()) else { return };
        let end = bytes.len().min(start + (1 << (self.value % 4)));
        match self.operation % 8 {
            0 => bytes[start] = bytes[start].wrapping_add(self.value),
            1 => bytes[start] = self.value,
            2 => bytes[start] ^= 1 << (self.value % 8),
            3 => bytes[start..end].fill(0),
            4 => bytes[start..end].fill(u8::MAX),
            5 => bytes.insert(start, self.value),
            6 => drop(bytes.drain(start..bytes.len().min(start + usize::from(self.value)))),
            _ => {
                let copy: Vec<u8> = bytes[start..].iter().copied().take(self.value.into()).collect();
                bytes.splice(start..start, copy);
            }
        }
    }
}

pub(crate) fn apply_edits(edits: &[Edit], mut bytes: Vec<u8>) -> Vec<u8> {
    edits.iter().for_each(|edit| edit.apply_to(&mut bytes));
    bytes
}

/// Decodes consecutive records. It skips a byte where none decodes, so one mutation does not void the rest.
pub(crate) fn iter_records<T: BorshDeserialize>(mut input: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        loop {
            let (_, after_first_byte) = input.split_first()?;
            match T::deserialize(&mut input) {
                Ok(record) => return Some(record),
                Err(_) => input = after_first_byte,
            }
        }
    })
}

pub(crate) fn encode_records<T: BorshSerialize>(records: impl IntoIterator<Item = T>) -> Vec<u8> {
    records.into_iter().flat_map(|record| encode_value(&record)).collect()
}

/// Decodes `bytes`, and checks that they are the only encoding of the value.
pub(crate) fn decode_canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes).ok().inspect(|value| assert_eq!(encode_value(value), bytes))
}
