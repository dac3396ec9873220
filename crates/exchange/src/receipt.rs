//! The result of one transaction. Its Borsh encoding is what the receipts root certifies.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::Address;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::{DecodeError, OrderId, PayloadError, Side};

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "result", rename_all = "snake_case", rename_all_fields = "camelCase")]
pub enum Receipt {
    /// All fields are empty or zero for a transfer and a cancel.
    Success {
        /// In matching order.
        fills: Vec<Fill>,
        /// The signer's resting orders that were cancelled to prevent a self-trade.
        #[serde_as(as = "Vec<DisplayFromStr>")]
        self_trade_order_ids: Vec<OrderId>,
        /// The quantity of the new order that rests in the book.
        #[serde_as(as = "DisplayFromStr")]
        resting_quantity: u64,
    },
    /// The transaction changed nothing but the fee.
    Failure { reason: FailureReason },
}

/// One trade between the signer and a resting order, at the price of the resting order.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Fill {
    pub maker: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub maker_order_id: OrderId,
    pub maker_side: Side,
    #[serde_as(as = "DisplayFromStr")]
    pub price: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub quantity: u64,
}

/// New reasons go at the end, because the variant index is certified.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum FailureReason {
    #[error("the free balance of asset 0 is below the fee")]
    InsufficientFee,
    #[error("the payload is malformed or its memo is too long")]
    MalformedPayload,
    #[error("the recipient is a small-order key, which cannot own an account")]
    SmallOrderRecipient,
    #[error("the asset does not exist")]
    UnknownAsset,
    #[error("the market does not exist")]
    UnknownMarket,
    #[error("amount, price and quantity must be greater than 0")]
    ZeroAmount,
    #[error("price * quantity exceeds 2^64 - 1")]
    Overflow,
    #[error("the free balance is below the amount to transfer or to hold")]
    InsufficientBalance,
    #[error("the account already has an open order with this order_id")]
    DuplicateOrderId,
    #[error("the account has no open order with this order_id in this market")]
    OrderNotFound,
    #[error("the post-only order crosses the book")]
    PostOnlyCrosses,
}

impl Receipt {
    /// The receipt of a successful transfer or cancel.
    pub const EMPTY_SUCCESS: Self =
        Self::Success { fills: Vec::new(), self_trade_order_ids: Vec::new(), resting_quantity: 0 };

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        borsh::from_slice(bytes).map_err(|_| DecodeError("receipt"))
    }

    pub fn get_fills(&self) -> &[Fill] {
        match self {
            Self::Success { fills, .. } => fills,
            Self::Failure { .. } => &[],
        }
    }

    pub fn get_failure_reason(&self) -> Option<FailureReason> {
        match self {
            Self::Success { .. } => None,
            Self::Failure { reason } => Some(*reason),
        }
    }
}

impl From<PayloadError> for FailureReason {
    fn from(error: PayloadError) -> Self {
        match error {
            PayloadError::Malformed(_) | PayloadError::MemoTooLong(_) => Self::MalformedPayload,
            PayloadError::SmallOrderRecipient => Self::SmallOrderRecipient,
        }
    }
}
