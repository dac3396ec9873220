//! Each account's history and fills as certified linked lists, so that a reader detects any omission.
//!
//! An entry links to the one before, and the state has the newest. That head is stored in the account's balance
//! of the quote asset, which most blocks with an entry write anyway; see `journal/account-links.md`.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::{KeyRange, VerifiedRange};
use jonquil_types::{Address, Height};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::ledger::Ledger;
use crate::schema::{Balance, build_balance_key, decode_trimmed};
use crate::tables::{BalanceSuffix, BalanceValue};
use crate::{DecodeError, QUOTE_ASSET, Query, RangeRequest};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AccountList {
    /// One entry per transaction, whose position has the index in the block.
    History,
    /// One entry per block and market with a trade or an order end of the account, whose position has the market as its index.
    Fills,
}

/// The position of an entry, written `HEIGHT:INDEX`. Height 0 ends a list.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    SerializeDisplay,
    DeserializeFromStr,
)]
pub struct Position {
    pub height: Height,
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub previous: Position,
    /// Whether no later entry of the list is in the same block.
    pub is_last: bool,
}

/// The newest entry of each list of an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListHeads {
    pub history: Position,
    pub fills: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListHeadsQuery {
    pub address: Address,
}

impl Position {
    /// Returns `None` for the end of a list.
    pub fn to_entry(self) -> Option<Self> {
        (self.height > Height(0)).then_some(self)
    }
}

impl ListHeads {
    const MAX_ENCODED_BYTES: usize = 24;

    pub fn get_head(self, list: AccountList) -> Position {
        match list {
            AccountList::History => self.history,
            AccountList::Fills => self.fills,
        }
    }

    /// Puts each index before its height, so that most accounts need 7 bytes without the trailing zeros.
    pub(crate) fn to_suffix(self) -> impl BorshSerialize {
        let Self { history, fills } = self;
        (history.index, history.height, fills.index, fills.height)
    }

    #[inline]
    pub(crate) fn decode_suffix(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (history, fills) = decode_trimmed::<_, { Self::MAX_ENCODED_BYTES }>(bytes)?;
        let to_position = |(index, height)| Position { height, index };
        Ok(Self { history: to_position(history), fills: to_position(fills) })
    }
}

impl Query for ListHeadsQuery {
    type Answer = ListHeads;

    fn get_ranges(&self) -> Vec<RangeRequest> {
        vec![RangeRequest {
            range: KeyRange::for_key(&build_balance_key(self.address, QUOTE_ASSET)),
            limit: 1,
        }]
    }

    fn decode_ranges(&self, ranges: &[VerifiedRange]) -> Result<ListHeads, DecodeError> {
        let Some((_, value)) = ranges[0].entries.first() else { return Ok(ListHeads::default()) };
        ListHeads::decode_suffix(Balance::decode_value(value)?.1)
    }
}

impl Ledger<'_, '_> {
    /// Lets `update` change the heads of `address`, and the `link_offset` of [`BalanceSuffix::Account`]. Returns `None`
    /// if the account has no balance of the quote asset, unless `may_create` is set.
    #[inline]
    pub(crate) fn update_heads<R>(
        &mut self,
        address: Address,
        may_create: bool,
        update: impl FnOnce(&mut ListHeads, &mut u32) -> R,
    ) -> Option<R> {
        self.update_balance(address, QUOTE_ASSET, |value| {
            if may_create {
                value.get_or_insert_with(|| BalanceValue::new_empty(QUOTE_ASSET));
            }
            match &mut value.as_mut()?.suffix {
                BalanceSuffix::Account { heads, link_offset } => Some(update(heads, link_offset)),
                BalanceSuffix::Deposit(_) => unreachable!("a balance of asset 0 has the heads"),
            }
        })
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.height, self.index)
    }
}

impl FromStr for Position {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_parts = |(height, index): (&str, &str)| {
            Some(Self { height: Height(height.parse().ok()?), index: index.parse().ok()? })
        };
        let position = text.trim().split_once(':').and_then(parse_parts);
        position.ok_or_else(|| format!("expected a position of the form HEIGHT:INDEX, found {text:?}"))
    }
}
