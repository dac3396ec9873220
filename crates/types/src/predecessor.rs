//! How a submission names a version 1 transaction of its signer that the node must have accepted or committed.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Timestamp, Transaction};

/// Has only what the replay set keeps of a committed transaction. The text is `nonce` or `nonce:expires_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PredecessorId {
    pub nonce: u64,
    /// Tells the predecessor from another transaction with its nonce. `None` matches any.
    pub expires_at: Option<Timestamp>,
}

impl PredecessorId {
    pub fn from_transaction(transaction: &Transaction) -> Self {
        Self { nonce: transaction.get_nonce(), expires_at: Some(transaction.get_window().expires_at) }
    }

    pub fn from_nonce(nonce: u64) -> Self {
        Self { nonce, expires_at: None }
    }
}

impl fmt::Display for PredecessorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.nonce)?;
        self.expires_at.map_or(Ok(()), |time| write!(formatter, ":{}", time.0))
    }
}

impl FromStr for PredecessorId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        // The library of the last release appends a checksum of the earlier transactions, which has no effect.
        let (text, _) = split_number(text, '+')?;
        let (text, expires_at) = split_number(text, ':')?;
        Ok(Self { nonce: text.parse()?, expires_at: expires_at.map(Timestamp) })
    }
}

/// Returns `text` up to `separator`, and the number after that.
fn split_number(text: &str, separator: char) -> Result<(&str, Option<u64>), ParseIntError> {
    text.split_once(separator).map_or(Ok((text, None)), |(rest, number)| Ok((rest, Some(number.parse()?))))
}
