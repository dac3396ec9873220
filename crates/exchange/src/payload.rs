//! The payload of a transaction: one operation and a memo, in Borsh.
//!
//! A new operation is a new variant at the end of [`Operation`]; existing encodings never change.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Address, Priority};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

pub const MAX_MEMO_BYTES: usize = 4096;

pub type AssetId = u16;
/// Market `m` trades asset `m + 1` against asset 0.
pub type MarketId = u16;
/// Chosen by the client; unique among the open orders of one account.
pub type OrderId = u64;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Buy,
    Sell,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum TimeInForce {
    /// Good until cancelled: the unfilled quantity rests in the book.
    Gtc,
    /// Immediate or cancel: the unfilled quantity is dropped.
    Ioc,
    /// Rests in the book, and fails if it crosses.
    PostOnly,
}

#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", rename_all_fields = "camelCase")]
pub enum Operation {
    Transfer {
        to: Address,
        asset: AssetId,
        #[serde_as(as = "DisplayFromStr")]
        amount: u64,
    },
    Place {
        market: MarketId,
        #[serde_as(as = "DisplayFromStr")]
        order_id: OrderId,
        side: Side,
        #[serde_as(as = "DisplayFromStr")]
        price: u64,
        #[serde_as(as = "DisplayFromStr")]
        quantity: u64,
        time_in_force: TimeInForce,
    },
    /// Atomically cancels `order_id` and places an order with the same side and time in force.
    Replace {
        market: MarketId,
        #[serde_as(as = "DisplayFromStr")]
        order_id: OrderId,
        #[serde_as(as = "DisplayFromStr")]
        new_order_id: OrderId,
        #[serde_as(as = "DisplayFromStr")]
        price: u64,
        #[serde_as(as = "DisplayFromStr")]
        quantity: u64,
        /// Fail on crossing whatever the inherited time in force is. A proposer does not read the
        /// state, so only this flag gives a replacement the priority of a post-only order.
        #[serde(default)]
        post_only: bool,
    },
    Cancel {
        market: MarketId,
        #[serde_as(as = "DisplayFromStr")]
        order_id: OrderId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Payload {
    pub operation: Operation,
    /// Not interpreted by the exchange. Hex in JSON.
    #[serde(with = "hex")]
    pub memo: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayloadError {
    #[error("malformed payload: {0}")]
    Malformed(String),
    #[error("memo of {0} bytes exceeds the limit of {MAX_MEMO_BYTES} bytes")]
    MemoTooLong(usize),
    #[error("the recipient is a small-order key, which cannot own an account")]
    SmallOrderRecipient,
}

impl Side {
    pub fn get_opposite(self) -> Self {
        match self {
            Self::Buy => Self::Sell,
            Self::Sell => Self::Buy,
        }
    }
}

impl Operation {
    /// Returns the market whose book the operation can change.
    pub fn get_market(&self) -> Option<MarketId> {
        match *self {
            Self::Transfer { .. } => None,
            Self::Place { market, .. } | Self::Replace { market, .. } | Self::Cancel { market, .. } => {
                Some(market)
            }
        }
    }
}

impl Payload {
    pub fn to_bytes(&self) -> Vec<u8> {
        jonquil_types::encode_value(self)
    }

    /// Decodes `bytes`, with the checks of [`check_payload`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, PayloadError> {
        let (operation, memo) = decode_payload(bytes)?;
        Ok(Self { operation, memo: memo.to_vec() })
    }
}

impl From<Operation> for Payload {
    fn from(operation: Operation) -> Self {
        Self { operation, memo: Vec::new() }
    }
}

/// Decodes and checks a payload without copying its memo.
pub fn decode_payload(mut bytes: &[u8]) -> Result<(Operation, &[u8]), PayloadError> {
    let (operation, memo_length): (Operation, u32) = BorshDeserialize::deserialize(&mut bytes)
        .map_err(|error| PayloadError::Malformed(error.to_string()))?;
    if memo_length as usize != bytes.len() {
        let reason = format!("the memo length is {memo_length}, but {} bytes follow", bytes.len());
        return Err(PayloadError::Malformed(reason));
    }
    match operation {
        _ if bytes.len() > MAX_MEMO_BYTES => Err(PayloadError::MemoTooLong(bytes.len())),
        Operation::Transfer { to, .. } if to.is_small_order() => Err(PayloadError::SmallOrderRecipient),
        _ => Ok((operation, bytes)),
    }
}

/// The admission check. It reads no state; a payload that it rejects fails if a block includes it.
pub fn check_payload(bytes: &[u8]) -> Result<(), PayloadError> {
    decode_payload(bytes).map(drop)
}

/// Returns `High` for the operations that can never take liquidity.
pub fn classify_payload(bytes: &[u8]) -> Priority {
    match decode_payload(bytes) {
        Ok((
            Operation::Cancel { .. }
            | Operation::Place { time_in_force: TimeInForce::PostOnly, .. }
            | Operation::Replace { post_only: true, .. },
            _,
        )) => Priority::High,
        _ => Priority::Normal,
    }
}

/// Implements `Display` and `FromStr` with the variant names of the serde form.
macro_rules! implement_text_form {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                Serialize::serialize(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = serde::de::value::Error;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                Deserialize::deserialize(text.to_ascii_lowercase().into_deserializer())
            }
        }
    )*};
}

implement_text_form!(Side, TimeInForce);
