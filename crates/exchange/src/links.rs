//! Each account's history and fills as certified linked lists, so that a reader detects any omission.
//!
//! An entry links to the one before, and the state has the newest. That head is stored in the account's balance
//! of the quote asset, which most blocks with an entry write anyway; see `journal/account-links.md`.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashMapExt};
use jonquil_state::{KeyRange, OverlayBuilder, VerifiedRange};
use jonquil_types::{Address, Height};
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::ledger::SCHEMA_INVARIANT;
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{Balance, InlineBytes, build_balance_key, decode_value, encode_inline};
use crate::{DecodeError, QUOTE_ASSET, Query, RangeRequest};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AccountList {
    /// One entry per transaction, whose position has the index in the block.
    History,
    /// One entry per block and market with a trade of the account, whose position has the market as its index.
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

/// Links the entries that one block adds to one kind of list. It reads and writes each account once.
pub(crate) struct Linker {
    height: Height,
    /// Indexes into `accounts`.
    account_indexes: HashMap<Address, u32>,
    accounts: Vec<LinkedAccount>,
    /// Each with the index of its account.
    links: Vec<(u32, Link)>,
}

/// An index into the result of [`Linker::write_heads`].
pub(crate) type LinkIndex = usize;

struct LinkedAccount {
    address: Address,
    head: Position,
    first_link: LinkIndex,
    last_link: LinkIndex,
    may_create: bool,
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
        let mut bytes = encode_inline(&(history.index, history.height, fills.index, fills.height));
        bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1));
        bytes
    }

    fn decode_suffix(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut padded = [0; Self::MAX_ENCODED_BYTES];
        padded.get_mut(..bytes.len()).ok_or(DecodeError("list heads"))?.copy_from_slice(bytes);
        let positions: [(u32, Height); 2] = decode_value(&padded)?;
        let [history, fills] = positions.map(|(index, height)| Position { height, index });
        Ok(Self { history, fills })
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

impl Linker {
    pub fn new(height: Height, entry_count: usize) -> Self {
        Self {
            height,
            account_indexes: HashMap::with_capacity(entry_count),
            accounts: Vec::with_capacity(entry_count),
            links: Vec::with_capacity(entry_count),
        }
    }

    /// `index` must not decrease between calls. Returns `None` if `address` already has this entry. An account
    /// without a balance of the quote asset gets no link unless `may_create` is set for one of its entries.
    pub fn push_entry(&mut self, address: Address, index: u32, may_create: bool) -> Option<LinkIndex> {
        let (position, link_index) = (Position { height: self.height, index }, self.links.len());
        let account_index = *self.account_indexes.entry(address).or_insert_with(|| {
            let head = Position::default();
            self.accounts.push(LinkedAccount {
                address,
                head,
                first_link: link_index,
                last_link: link_index,
                may_create,
            });
            self.accounts.len() as u32 - 1
        });
        let account = &mut self.accounts[account_index as usize];
        if account.head == position {
            return None;
        }
        self.links.push((account_index, Link { previous: account.head, is_last: false }));
        (account.head, account.last_link) = (position, link_index);
        account.may_create |= may_create;
        Some(link_index)
    }

    /// Returns the link of each entry.
    pub fn write_heads(mut self, list: AccountList, overlay: &mut OverlayBuilder<'_>) -> Vec<Option<Link>> {
        let mut is_linked = Vec::with_capacity(self.accounts.len());
        for batch in self.accounts.chunks(PREFETCH_BATCH_LENGTH) {
            overlay
                .prefetch_keys(batch.iter().map(|account| build_balance_key(account.address, QUOTE_ASSET)));
            for account in batch {
                let old_head = account.replace_head(list, overlay);
                self.links[account.first_link].1.previous = old_head.unwrap_or_default();
                self.links[account.last_link].1.is_last = true;
                is_linked.push(old_head.is_some());
            }
        }
        self.links
            .into_iter()
            .map(|(account_index, link)| is_linked[account_index as usize].then_some(link))
            .collect()
    }
}

impl LinkedAccount {
    /// Returns the old head, or `None` if the account does not exist and may not be created.
    fn replace_head(&self, list: AccountList, overlay: &mut OverlayBuilder<'_>) -> Option<Position> {
        let mut old_head = None;
        overlay.update_value(&build_balance_key(self.address, QUOTE_ASSET), |bytes| {
            (bytes.is_some() || self.may_create).then(|| {
                let (balance, suffix) = Balance::decode_stored(bytes);
                let mut heads = ListHeads::decode_suffix(suffix).expect(SCHEMA_INVARIANT);
                old_head = Some(std::mem::replace(heads.get_head_mut(list), self.head));
                balance.encode_value(&heads.encode_suffix())
            })
        });
        old_head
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
