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

use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{Balance, InlineBytes, build_balance_key, decode_trimmed, encode_trimmed};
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

    pub fn get_head(mut self, list: AccountList) -> Position {
        *self.get_head_mut(list)
    }

    fn get_head_mut(&mut self, list: AccountList) -> &mut Position {
        match list {
            AccountList::History => &mut self.history,
            AccountList::Fills => &mut self.fills,
        }
    }

    /// Puts each index before its height and drops the trailing zeros, so that most accounts need 7 bytes.
    fn encode_suffix(self) -> InlineBytes {
        let Self { history, fills } = self;
        encode_trimmed(&(history.index, history.height, fills.index, fills.height))
    }

    fn decode_suffix(bytes: &[u8]) -> Result<Self, DecodeError> {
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
    /// Makes `head` the newest entry of `list`, and returns its link. The caller clears `is_last` of the entry that
    /// this supersedes. Returns `None` if the account has no balance of the quote asset, unless `may_create` is set.
    pub(crate) fn append_entry(
        &mut self,
        list: AccountList,
        address: Address,
        head: Position,
        may_create: bool,
    ) -> Option<Link> {
        let mut link = None;
        self.overlay.update_value(&build_balance_key(address, QUOTE_ASSET), |bytes| {
            (bytes.is_some() || may_create).then(|| {
                let (balance, suffix) = Balance::decode_stored(bytes);
                let mut heads = ListHeads::decode_suffix(suffix).expect(SCHEMA_INVARIANT);
                link =
                    Some(Link { previous: std::mem::replace(heads.get_head_mut(list), head), is_last: true });
                balance.encode_value(&heads.encode_suffix())
            })
        });
        link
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
