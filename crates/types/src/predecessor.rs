//! How a submission names the transaction of its signer that must execute first.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Timestamp, Transaction};

/// Has only what the replay set keeps of a committed transaction. The text is `nonce` or `nonce:expires_at`, and ends
/// with `+chain_sum` if it has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PredecessorId {
    pub nonce: u64,
    /// Tells the predecessor from another transaction with its nonce. `None` matches any.
    pub expires_at: Option<Timestamp>,
    /// Requires that the node has had a submission of it whose own predecessor was present, and had this
    /// [`Self::compute_chain_sum`]. Its presence alone says nothing about the transactions before it, because another
    /// client may have sent it.
    pub chain_sum: Option<u64>,
}

impl PredecessorId {
    pub fn from_transaction(transaction: &Transaction) -> Self {
        Self {
            expires_at: Some(transaction.get_window().expires_at),
            ..Self::from_nonce(transaction.get_nonce())
        }
    }

    pub fn from_nonce(nonce: u64) -> Self {
        Self { nonce, expires_at: None, chain_sum: None }
    }

    /// Returns the `chain_sum` with which to name the transaction that is sent with this predecessor.
    pub fn compute_chain_sum(self) -> u64 {
        let terms = [self.expires_at.map(|time| time.0), self.chain_sum];
        terms.into_iter().flatten().fold(self.nonce, u64::wrapping_add)
    }
}

impl fmt::Display for PredecessorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.nonce)?;
        self.expires_at.map_or(Ok(()), |time| write!(formatter, ":{}", time.0))?;
        self.chain_sum.map_or(Ok(()), |sum| write!(formatter, "+{sum}"))
    }
}

impl FromStr for PredecessorId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (text, chain_sum) = split_number(text, '+')?;
        let (text, expires_at) = split_number(text, ':')?;
        Ok(Self { nonce: text.parse()?, expires_at: expires_at.map(Timestamp), chain_sum })
    }
}

/// Returns `text` up to `separator`, and the number after that.
fn split_number(text: &str, separator: char) -> Result<(&str, Option<u64>), ParseIntError> {
    text.split_once(separator).map_or(Ok((text, None)), |(rest, number)| Ok((rest, Some(number.parse()?))))
}
