//! How a submission names the transaction of its signer that must execute first.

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
        match text.split_once(':') {
            Some((nonce, time)) => {
                Ok(Self { nonce: nonce.parse()?, expires_at: Some(Timestamp(time.parse()?)) })
            }
            None => text.parse().map(Self::from_nonce),
        }
    }
}
