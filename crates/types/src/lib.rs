//! Wire types, hashing, signatures, certificates and limits that every other crate shares.

mod accumulator;
mod backoff;
mod block;
mod block_metadata;
mod block_nonces;
mod block_outline;
mod caching_verifier;
mod certificate;
mod crypto;
mod events;
mod execution;
mod funding;
mod genesis;
mod hash;
mod header_chain;
pub mod key_file;
pub mod limits;
mod links;
pub mod merkle;
pub mod metrics;
mod parameter_change;
mod peer_rate_limiter;
pub mod probing;
mod proposal;
mod recovery_budget;
mod scalar;
mod signing_state;
mod telemetry;
pub mod testing;
mod time;
mod token_bucket;
mod topology;
mod transaction;
mod transaction_verifier;
mod validator_change;
mod validator_history;
mod validator_record;
mod validators;
mod vote;

pub use accumulator::*;
pub use backoff::*;
pub use block::*;
pub use block_metadata::*;
pub use block_nonces::*;
pub use block_outline::{BlockOutline, EncodedCommit, OutlineReader};
pub use caching_verifier::*;
pub use certificate::*;
pub use crypto::*;
pub use events::*;
pub use execution::*;
pub use funding::*;
pub use genesis::*;
pub use hash::{BlockId, ChainId, Hash, TransactionId, hash_messages, hash_parts, hash_value};
pub use header_chain::*;
pub use links::*;
pub use metrics::Counters;
pub use parameter_change::*;
pub use peer_rate_limiter::*;
pub use proposal::*;
pub use recovery_budget::*;
pub use scalar::*;
pub use signing_state::*;
pub use telemetry::*;
pub use time::*;
pub use token_bucket::*;
pub use topology::*;
pub use transaction::*;
pub use transaction_verifier::*;
pub use validator_change::*;
pub use validator_history::*;
pub use validator_record::*;
pub use validators::*;
pub use vote::*;

/// Encodes `value` in the canonical binary format (Borsh) of the wire and the disk.
pub fn encode_value<T: borsh::BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Like [`encode_value`], but computes the length first, so that the bytes are copied only once.
pub fn encode_large_value<T: borsh::BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).expect("counting bytes cannot fail"));
    value.serialize(&mut bytes).expect("writing to a Vec cannot fail");
    bytes
}

/// Removes the UTF-8 byte order mark that some editors write at the start of a text file.
pub fn strip_byte_order_mark(text: &str) -> &str {
    text.strip_prefix('\u{feff}').unwrap_or(text)
}

/// Reads a JSON file that a user may have edited. The error does not name `path`.
pub fn read_json_file<T: serde::de::DeserializeOwned>(path: &std::path::Path) -> std::io::Result<T> {
    key_file::refuse_key_file(path)?;
    Ok(serde_json::from_str(strip_byte_order_mark(&std::fs::read_to_string(path)?))?)
}

pub fn write_json_file(path: &std::path::Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    write_text_file(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

/// Creates or overwrites `path`, unless it is a key file.
pub fn write_text_file(path: &std::path::Path, text: &str) -> anyhow::Result<()> {
    let result = key_file::refuse_key_file(path).and_then(|()| std::fs::write(path, text));
    anyhow::Context::with_context(result, || format!("cannot write {}", path.display()))
}
