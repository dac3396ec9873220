//! The payload of a transaction: an optional sponsor, an optional delegation, one operation and a memo, in Borsh.
//! [Former IDs](crate::FormerId) can follow.
//!
//! A new operation is a new variant at the end of [`Operation`]; existing encodings never change.

use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::{Address, Priority, PublicKey, RulesVersion, Timestamp, Transaction};
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::batch::{BATCH_OPERATION_TAG, MAX_VERSION_4_BATCH_ITEMS, read_batch_list};
use crate::former_ids::{FormerId, read_former_ids};

pub const MAX_MEMO_BYTES: usize = 4096;
/// The first byte of a payload that starts with a [`Delegation`]. No operation has this index.
const DELEGATION_TAG: u8 = 255;
/// The same for the address of a sponsor, which precedes a delegation.
const SPONSOR_TAG: u8 = 254;

pub type AssetId = u16;
/// Market `m` trades asset `m + 1` against asset 0.
pub type MarketId = u16;
/// Chosen by the client; unique among the open orders of one account.
pub type OrderId = u64;
/// Counts the trade keys that one account has ever granted, from 1.
pub type GrantId = u64;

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
    /// Fill or kill: fails unless the whole quantity fills at once.
    Fok,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BatchMode {
    /// An item that fails changes nothing, and the later items still execute.
    PerItem,
    /// An item that fails undoes the items before it, and ends the batch.
    AllOrNothing,
}

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", rename_all_fields = "camelCase", deny_unknown_fields)]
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
    /// Atomically gives `order_id` a new price and quantity, at the end of its queue.
    Replace {
        market: MarketId,
        #[serde_as(as = "DisplayFromStr")]
        order_id: OrderId,
        /// Must equal `order_id`. It differs only in blocks from before rules version 7, and in failed transactions.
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
    /// Cancels the open orders in `market`, or in all markets, whose ID is at least `from_order_id`.
    CancelAll {
        #[serde(default)]
        market: Option<MarketId>,
        #[serde_as(as = "DisplayFromStr")]
        #[serde(default)]
        from_order_id: OrderId,
    },
    /// Executes `items` in order. Each is a place, a replace, a reduce, a cancel, a cancel-all or a schedule-cancel.
    Batch {
        mode: BatchMode,
        #[borsh(deserialize_with = "read_batch_list::<_, _, BATCH_OPERATION_TAG>")]
        items: Vec<Operation>,
    },
    /// Lets `key` trade for the account.
    GrantKey { key: PublicKey },
    /// The orders that `key` has placed stay open.
    RevokeKey { key: PublicKey },
    /// Cancels all orders of the account at the block time `deadline`. It replaces the previous deadline, and `None`
    /// clears that.
    ScheduleCancel {
        /// Required in JSON, so that an omission cannot clear the deadline.
        #[serde(deserialize_with = "Deserialize::deserialize")]
        deadline: Option<Timestamp>,
    },
    /// Lowers the unfilled quantity of an order to at most `quantity`. The order keeps its queue position.
    Reduce {
        market: MarketId,
        #[serde_as(as = "DisplayFromStr")]
        order_id: OrderId,
        #[serde_as(as = "DisplayFromStr")]
        quantity: u64,
    },
    /// Creates `amount` in the free balance of `to`. Only the issuer of `asset` can sign it.
    Mint {
        to: Address,
        asset: AssetId,
        #[serde_as(as = "DisplayFromStr")]
        amount: u64,
    },
    /// Destroys `amount` of the signer's free balance. Only the issuer of `asset` can sign it.
    Burn {
        asset: AssetId,
        #[serde_as(as = "DisplayFromStr")]
        amount: u64,
    },
    /// Lets `account` spend up to `limit` of the signer's asset 0 on fees and deposits. It replaces an earlier
    /// allowance, whose outstanding deposits still count.
    GrantAllowance {
        account: Address,
        #[serde_as(as = "DisplayFromStr")]
        limit: u64,
    },
    /// The outstanding deposits still return to the signer.
    RevokeAllowance { account: Address },
}

/// States that the signer is a trade key of `account`, and acts for it.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Delegation {
    pub account: Address,
    #[serde_as(as = "DisplayFromStr")]
    pub grant_id: GrantId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    /// The account that pays the fee and the deposits, if its allowance and its balance cover the fee.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sponsor: Option<Address>,
    /// `None` if the signer acts for its own account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delegation: Option<Delegation>,
    pub operation: Operation,
    /// The exchange does not interpret the memo. It is hex in JSON.
    #[serde(with = "hex")]
    pub memo: Vec<u8>,
}

/// A [`Payload`] that borrows its memo, with the former IDs that follow it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayloadView<'a> {
    pub sponsor: Option<Address>,
    pub delegation: Option<Delegation>,
    pub operation: Operation,
    pub memo: &'a [u8],
    pub former_ids: Vec<FormerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayloadError {
    #[error("malformed payload: {0}")]
    Malformed(String),
    #[error("memo of {0} bytes exceeds the limit of {MAX_MEMO_BYTES} bytes")]
    MemoTooLong(usize),
    #[error("the recipient or the trade key is a small-order key, for which anyone can sign")]
    SmallOrderRecipient,
    #[error(
        "item {0} of the batch is not a place, a replace, a reduce, a cancel, a cancel-all or a schedule-cancel"
    )]
    InvalidBatchItem(usize),
    #[error("a trade key can only place, replace, reduce and cancel orders")]
    ForbiddenForTradeKey,
    #[error(
        "an order keeps its ID, but the replacement of order_id {order_id} has new_order_id {new_order_id}; for a \
         separate order, send an all_or_nothing batch of a cancel and a place"
    )]
    OrderIdChanged { order_id: OrderId, new_order_id: OrderId },
}

impl Side {
    pub fn get_opposite(self) -> Self {
        match self {
            Self::Buy => Self::Sell,
            Self::Sell => Self::Buy,
        }
    }
}

impl TimeInForce {
    pub fn can_rest(self) -> bool {
        matches!(self, Self::Gtc | Self::PostOnly)
    }
}

impl Operation {
    pub(crate) fn get_priority(&self) -> Priority {
        if self.get_items().iter().all(Self::has_high_priority) { Priority::High } else { Priority::Normal }
    }

    /// Returns a replacement without `post_only`.
    pub fn build_replacement(market: MarketId, order_id: OrderId, price: u64, quantity: u64) -> Self {
        Self::Replace { market, order_id, new_order_id: order_id, price, quantity, post_only: false }
    }

    /// Returns the market that the operation names. A batch names none; its items do.
    pub fn get_market(&self) -> Option<MarketId> {
        match *self {
            Self::Place { market, .. }
            | Self::Replace { market, .. }
            | Self::Reduce { market, .. }
            | Self::Cancel { market, .. } => Some(market),
            Self::CancelAll { market, .. } => market,
            Self::Transfer { .. }
            | Self::Mint { .. }
            | Self::Burn { .. }
            | Self::Batch { .. }
            | Self::GrantKey { .. }
            | Self::ScheduleCancel { .. }
            | Self::GrantAllowance { .. }
            | Self::RevokeAllowance { .. }
            | Self::RevokeKey { .. } => None,
        }
    }

    /// Returns the `op` of the JSON form.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Transfer { .. } => "transfer",
            Self::Mint { .. } => "mint",
            Self::Burn { .. } => "burn",
            Self::Place { .. } => "place",
            Self::Replace { .. } => "replace",
            Self::Reduce { .. } => "reduce",
            Self::Cancel { .. } => "cancel",
            Self::CancelAll { .. } => "cancel_all",
            Self::ScheduleCancel { .. } => "schedule_cancel",
            Self::Batch { .. } => "batch",
            Self::GrantKey { .. } => "grant_key",
            Self::RevokeKey { .. } => "revoke_key",
            Self::GrantAllowance { .. } => "grant_allowance",
            Self::RevokeAllowance { .. } => "revoke_allowance",
        }
    }

    /// Returns the items of a batch, or else the operation itself.
    pub fn get_items(&self) -> &[Operation] {
        match self {
            Self::Batch { items, .. } => items,
            _ => std::slice::from_ref(self),
        }
    }

    /// Fails if a replacement changes the ID of its order.
    pub(crate) fn check_order_ids(&self) -> Result<(), PayloadError> {
        self.get_items().iter().try_for_each(|item| match *item {
            Self::Replace { order_id, new_order_id, .. } if order_id != new_order_id => {
                Err(PayloadError::OrderIdChanged { order_id, new_order_id })
            }
            _ => Ok(()),
        })
    }

    /// False if it has a place, a replacement or a schedule-cancel. The chain orders those by `valid_from`, so a
    /// post-dated one would count as later than the cancels and deadlines that are signed after it.
    pub fn can_be_post_dated(&self) -> bool {
        let is_ordered = |item: &Self| {
            matches!(item, Self::Place { .. } | Self::Replace { .. } | Self::ScheduleCancel { .. })
        };
        !self.get_items().iter().any(is_ordered)
    }

    /// Whether a batch can contain the operation, and a trade key can sign it.
    pub(crate) fn is_order_operation(&self) -> bool {
        matches!(
            self,
            Self::Place { .. }
                | Self::Replace { .. }
                | Self::Reduce { .. }
                | Self::Cancel { .. }
                | Self::CancelAll { .. }
                | Self::ScheduleCancel { .. }
        )
    }

    /// Returns the first rules that decode the operation.
    pub(crate) fn get_min_rules_version(&self) -> RulesVersion {
        match self {
            Self::Batch { items, .. } if items.len() <= MAX_VERSION_4_BATCH_ITEMS => {
                items.iter().map(Self::get_min_rules_version).fold(RulesVersion::V1, Ord::max)
            }
            Self::Batch { .. }
            | Self::GrantAllowance { .. }
            | Self::RevokeAllowance { .. }
            | Self::Place { time_in_force: TimeInForce::Fok, .. } => RulesVersion::V5,
            Self::Reduce { .. } | Self::ScheduleCancel { .. } | Self::Mint { .. } | Self::Burn { .. } => {
                RulesVersion::V2
            }
            _ => RulesVersion::V1,
        }
    }

    fn has_high_priority(&self) -> bool {
        matches!(
            self,
            Self::Cancel { .. }
                | Self::CancelAll { .. }
                | Self::ScheduleCancel { .. }
                | Self::Reduce { .. }
                | Self::RevokeKey { .. }
                | Self::RevokeAllowance { .. }
                | Self::Place { time_in_force: TimeInForce::PostOnly, .. }
                | Self::Replace { post_only: true, .. }
        )
    }
}

impl BorshSerialize for Payload {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(sponsor) = self.sponsor {
            BorshSerialize::serialize(&(SPONSOR_TAG, sponsor), writer)?;
        }
        if let Some(delegation) = self.delegation {
            BorshSerialize::serialize(&(DELEGATION_TAG, delegation), writer)?;
        }
        BorshSerialize::serialize(&(&self.operation, &self.memo), writer)
    }
}

impl Payload {
    pub fn to_bytes(&self) -> Vec<u8> {
        jonquil_types::encode_value(self)
    }

    /// Decodes `bytes`, with the checks of [`decode_payload`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, PayloadError> {
        let PayloadView { sponsor, delegation, operation, memo, .. } = decode_payload(bytes)?;
        Ok(Self { sponsor, delegation, operation, memo: memo.to_vec() })
    }
}

impl From<Operation> for Payload {
    fn from(operation: Operation) -> Self {
        Self { sponsor: None, delegation: None, operation, memo: Vec::new() }
    }
}

fn read_tagged<T: BorshDeserialize>(bytes: &mut &[u8], tag: u8) -> io::Result<Option<T>> {
    let Some(rest) = bytes.strip_prefix(&[tag]) else { return Ok(None) };
    *bytes = rest;
    BorshDeserialize::deserialize(bytes).map(Some)
}

/// Reads the sponsor and the delegation.
#[inline]
pub(crate) fn read_prefixes(bytes: &mut &[u8]) -> io::Result<(Option<Address>, Option<Delegation>)> {
    Ok((read_tagged(bytes, SPONSOR_TAG)?, read_tagged(bytes, DELEGATION_TAG)?))
}

fn read_payload(mut bytes: &[u8]) -> io::Result<PayloadView<'_>> {
    let (sponsor, delegation) = read_prefixes(&mut bytes)?;
    let (operation, memo_length): (Operation, u32) = BorshDeserialize::deserialize(&mut bytes)?;
    let build_error =
        || io::Error::other(format!("the memo length is {memo_length}, but {} bytes follow", bytes.len()));
    let (memo, suffix) = bytes.split_at_checked(memo_length as usize).ok_or_else(build_error)?;
    let former_ids = read_former_ids(suffix, &operation).ok_or_else(build_error)??;
    Ok(PayloadView { sponsor, delegation, operation, memo, former_ids })
}

/// Whether the untrusted `bytes` start with anything that `rules_version` cannot decode, whatever follows it.
pub(crate) fn needs_later_rules(mut bytes: &[u8], rules_version: RulesVersion) -> bool {
    let is_later = |operation: Operation| operation.get_min_rules_version() > rules_version;
    rules_version < RulesVersion::V5
        && read_prefixes(&mut bytes).is_ok_and(|(sponsor, _)| {
            sponsor.is_some() || BorshDeserialize::deserialize(&mut bytes).is_ok_and(is_later)
        })
}

/// Decodes and checks a payload without copying its memo. It accepts a new order ID, which stored blocks have.
pub fn decode_payload(bytes: &[u8]) -> Result<PayloadView<'_>, PayloadError> {
    let payload = read_payload(bytes).map_err(|error| PayloadError::Malformed(error.to_string()))?;
    let other_item_index = payload.operation.get_items().iter().position(|item| !item.is_order_operation());
    match (&payload.operation, other_item_index) {
        _ if payload.memo.len() > MAX_MEMO_BYTES => Err(PayloadError::MemoTooLong(payload.memo.len())),
        (Operation::Batch { .. }, Some(index)) => Err(PayloadError::InvalidBatchItem(index)),
        (_, Some(_)) if payload.delegation.is_some() => Err(PayloadError::ForbiddenForTradeKey),
        (
            Operation::Transfer { to: key, .. }
            | Operation::Mint { to: key, .. }
            | Operation::GrantAllowance { account: key, .. }
            | Operation::GrantKey { key },
            _,
        ) if key.is_small_order() => Err(PayloadError::SmallOrderRecipient),
        _ => Ok(payload),
    }
}

/// The admission check. It reads no state; a payload that it rejects fails if a block includes it.
pub fn check_payload(bytes: &[u8]) -> Result<(), PayloadError> {
    decode_payload(bytes)?.operation.check_order_ids()
}

/// As [`check_payload`], but it admits a skip.
pub fn check_transaction(transaction: &Transaction) -> Result<(), PayloadError> {
    if transaction.is_skip() { Ok(()) } else { check_payload(transaction.get_payload()) }
}

/// Returns `High` for a revocation, for the order operations and batches that can never take liquidity, and for the
/// empty payload of a skip, which must not delay a cancel that follows it.
pub fn classify_payload(bytes: &[u8]) -> Priority {
    match decode_payload(bytes) {
        Err(_) if bytes.is_empty() => Priority::High,
        Ok(payload) => payload.operation.get_priority(),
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

implement_text_form!(Side, TimeInForce, BatchMode, crate::MarketStatus, crate::OrderEndReason);
