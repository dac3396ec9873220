//! Why an operation failed. Every code and name decodes, so a later release can add reasons.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::RulesVersion;
use serde::{Deserialize, Serialize};

use crate::PayloadError;

/// The name of an unknown reason is this prefix, followed by its code.
const UNKNOWN_NAME_PREFIX: &str = "reason_";

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, thiserror::Error,
)]
#[serde(from = "String", into = "String")]
pub enum FailureReason {
    #[error("the free balance of asset 0 is below the fee")]
    InsufficientFee,
    #[error("the payload is malformed or its memo is too long")]
    MalformedPayload,
    #[error("the recipient or the trade key is a small-order key, for which anyone can sign")]
    SmallOrderRecipient,
    #[error("the asset does not exist")]
    UnknownAsset,
    #[error("the market does not exist")]
    UnknownMarket,
    #[error("amount, price and quantity must be greater than 0")]
    ZeroAmount,
    #[error("price * quantity / price_scale exceeds 2^64 - 1")]
    Overflow,
    #[error("the free balance is below the amount to transfer, to burn or to hold")]
    InsufficientBalance,
    #[error("the account already has an open order with this order_id")]
    DuplicateOrderId,
    #[error("the account has no open order with this order_id in this market")]
    OrderNotFound,
    #[error("the post-only order crosses the book")]
    PostOnlyCrosses,
    #[error("the signer is not a trade key of the account with this grant_id")]
    UnauthorizedKey,
    #[error("the key is already a trade key of the account")]
    DuplicateKey,
    #[error("the key is not a trade key of the account")]
    KeyNotFound,
    #[error("the account is at its limit of trade keys")]
    TooManyKeys,
    #[error("the item reaches more open orders than the work limits allow")]
    WorkLimit,
    #[error(
        "the account's cancel deadline has passed: the order was signed before it, or its orders are still being removed"
    )]
    DeadlinePassed,
    #[error("the signer is not the issuer of the asset")]
    NotIssuer,
    #[error("the price is not a multiple of the market's tick size")]
    InvalidPrice,
    #[error("the quantity is not a multiple of the market's lot size")]
    InvalidQuantity,
    #[error("a later operation of the signer on this order or deadline has executed first")]
    OrderVoided,
    #[error(
        "the order was overtaken by more cancels of its signer than the chain can read, so it counts as voided"
    )]
    CancelLogLimit,
    #[error("the state is at its limit of entries")]
    StateFull,
    #[error("the account is at its limit of open orders")]
    TooManyOrders,
    #[error("a trade key cannot send this operation")]
    ForbiddenOperation,
    #[error(
        "the free balance of asset 0, or the allowance, does not cover the deposit for the new state entries"
    )]
    InsufficientDeposit,
    #[error(
        "the signer has no account and cannot get one, so the transaction is in no history and voids nothing"
    )]
    NoAccount,
    #[error("the market admits only post-only orders")]
    MarketPostOnly,
    #[error("the market admits only cancels and reductions")]
    MarketCancelOnly,
    #[error("the market is closed")]
    MarketClosed,
    #[error("the book cannot fill the whole quantity of the fill-or-kill order")]
    NotFilled,
    #[error("the account has no allowance of the signer")]
    AllowanceNotFound,
    #[error("an account cannot sponsor itself")]
    SelfAllowance,
    #[error("a replacement has a new_order_id that differs from its order_id")]
    OrderIdChanged,
    /// A reason of a later release, with its code. That is 255 if only its name was received.
    #[error("reason {0}, which this release does not know")]
    Unknown(u8),
}

/// Each reason with its name. The index is the certified code, so new reasons go at the end.
const KNOWN_REASONS: &[(FailureReason, &str)] = &[
    (FailureReason::InsufficientFee, "insufficient_fee"),
    (FailureReason::MalformedPayload, "malformed_payload"),
    (FailureReason::SmallOrderRecipient, "small_order_recipient"),
    (FailureReason::UnknownAsset, "unknown_asset"),
    (FailureReason::UnknownMarket, "unknown_market"),
    (FailureReason::ZeroAmount, "zero_amount"),
    (FailureReason::Overflow, "overflow"),
    (FailureReason::InsufficientBalance, "insufficient_balance"),
    (FailureReason::DuplicateOrderId, "duplicate_order_id"),
    (FailureReason::OrderNotFound, "order_not_found"),
    (FailureReason::PostOnlyCrosses, "post_only_crosses"),
    (FailureReason::UnauthorizedKey, "unauthorized_key"),
    (FailureReason::DuplicateKey, "duplicate_key"),
    (FailureReason::KeyNotFound, "key_not_found"),
    (FailureReason::TooManyKeys, "too_many_keys"),
    (FailureReason::WorkLimit, "work_limit"),
    (FailureReason::DeadlinePassed, "deadline_passed"),
    (FailureReason::NotIssuer, "not_issuer"),
    (FailureReason::InvalidPrice, "invalid_price"),
    (FailureReason::InvalidQuantity, "invalid_quantity"),
    (FailureReason::OrderVoided, "order_voided"),
    (FailureReason::CancelLogLimit, "cancel_log_limit"),
    (FailureReason::StateFull, "state_full"),
    (FailureReason::TooManyOrders, "too_many_orders"),
    (FailureReason::ForbiddenOperation, "forbidden_operation"),
    (FailureReason::InsufficientDeposit, "insufficient_deposit"),
    (FailureReason::NoAccount, "no_account"),
    (FailureReason::MarketPostOnly, "market_post_only"),
    (FailureReason::MarketCancelOnly, "market_cancel_only"),
    (FailureReason::MarketClosed, "market_closed"),
    (FailureReason::NotFilled, "not_filled"),
    (FailureReason::AllowanceNotFound, "allowance_not_found"),
    (FailureReason::SelfAllowance, "self_allowance"),
    (FailureReason::OrderIdChanged, "order_id_changed"),
];

impl FailureReason {
    fn from_code(code: u8) -> Self {
        KNOWN_REASONS.get(usize::from(code)).map_or(Self::Unknown(code), |(reason, _)| *reason)
    }

    fn get_code(self) -> u8 {
        match self {
            Self::Unknown(code) => code,
            _ => KNOWN_REASONS
                .iter()
                .position(|(reason, _)| *reason == self)
                .expect("KNOWN_REASONS is complete") as u8,
        }
    }

    /// Returns the reason that a block of `rules_version` states. Before version 5, several causes share one.
    pub(crate) fn convert_to_version(self, rules_version: RulesVersion) -> Self {
        match self {
            _ if rules_version >= RulesVersion::V5 => self,
            Self::OrderVoided => Self::OrderNotFound,
            Self::CancelLogLimit => Self::WorkLimit,
            Self::StateFull | Self::TooManyOrders => Self::TooManyKeys,
            Self::ForbiddenOperation => Self::UnauthorizedKey,
            _ => self,
        }
    }
}

impl BorshSerialize for FailureReason {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.get_code()])
    }
}

impl BorshDeserialize for FailureReason {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        u8::deserialize_reader(reader).map(Self::from_code)
    }
}

impl From<FailureReason> for String {
    fn from(reason: FailureReason) -> Self {
        match reason {
            FailureReason::Unknown(code) => format!("{UNKNOWN_NAME_PREFIX}{code}"),
            _ => KNOWN_REASONS[usize::from(reason.get_code())].1.to_owned(),
        }
    }
}

impl From<String> for FailureReason {
    fn from(name: String) -> Self {
        let known = KNOWN_REASONS.iter().find(|(_, known_name)| *known_name == name);
        let code = name.strip_prefix(UNKNOWN_NAME_PREFIX).and_then(|code| code.parse().ok());
        known.map_or(Self::from_code(code.unwrap_or(u8::MAX)), |(reason, _)| *reason)
    }
}

impl From<PayloadError> for FailureReason {
    fn from(error: PayloadError) -> Self {
        match error {
            PayloadError::Malformed(_) | PayloadError::MemoTooLong(_) | PayloadError::InvalidBatchItem(_) => {
                Self::MalformedPayload
            }
            PayloadError::SmallOrderRecipient => Self::SmallOrderRecipient,
            PayloadError::ForbiddenForTradeKey => Self::ForbiddenOperation,
            PayloadError::OrderIdChanged { .. } => Self::OrderIdChanged,
        }
    }
}
