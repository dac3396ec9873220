//! Sends equal order books once on a connection with `booksOnce`. Their proofs are most of what a trader reads.
//!
//! A response with `saveAs` asks the client to store its result in that slot. One with `loadFrom` has a null result, which
//! stands for the stored one. Both members come last.

use serde::Deserialize;
use serde_json::value::RawValue;

pub const RESULT_SLOT_COUNT: usize = 64;
/// A larger result is not stored.
pub const MAX_SLOT_BYTES: usize = 64 << 10;
/// Covers the last member of such a response.
const SUFFIX_BYTES: usize = 20;

/// The stored results of one connection.
pub struct ResultSlots([Option<Box<RawValue>>; RESULT_SLOT_COUNT]);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Response<'a> {
    #[serde(borrow)]
    id: &'a RawValue,
    #[serde(borrow)]
    result: &'a RawValue,
    save_as: Option<usize>,
    load_from: Option<usize>,
}

impl Default for ResultSlots {
    fn default() -> Self {
        Self([const { None }; RESULT_SLOT_COUNT])
    }
}

impl ResultSlots {
    /// Call it for each message in order of arrival. Returns the complete text of a response with `loadFrom`.
    pub fn expand_response(&mut self, message: &[u8]) -> Option<String> {
        let suffix = &message[message.len().saturating_sub(SUFFIX_BYTES)..];
        let has_member = |name: &[u8]| suffix.windows(name.len()).any(|text| text == name);
        if !has_member(br#""saveAs""#) && !has_member(br#""loadFrom""#) {
            return None;
        }
        let Response { id, result, save_as, load_from } = serde_json::from_slice(message).ok()?;
        if let Some(slot) = save_as {
            *self.0.get_mut(slot)? = (result.get().len() <= MAX_SLOT_BYTES).then(|| result.to_owned());
        }
        let result = self.0.get(load_from?)?.as_ref()?;
        Some(format!(r#"{{"jsonrpc":"2.0","id":{id},"result":{result}}}"#))
    }
}
