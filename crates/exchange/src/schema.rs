//! The keys and values of the exchange. Integers in keys are big-endian, so that keys sort by them.
//!
//! | Key | Value |
//! |---|---|
//! | `0` | [`Parameters`](crate::Parameters) |
//! | `0 ‖ 1` | The deposit per entry as a `u64`, unless it is 0. Released clients ignore it in the range of key `0` |
//! | `0 ‖ 2` | The fee per step, in the same way |
//! | `1 ‖ address ‖ asset` | [`Balance`], and the [`ListHeads`](crate::ListHeads) for asset 0 or a [`BalanceDeposit`], without trailing zeros |
//! | `2 ‖ address ‖ order_id` | [`Order`] |
//! | `3 ‖ market ‖ side ‖ price rank` | [`Level`] |
//! | `4 ‖ market ‖ side ‖ price rank ‖ sequence` | [`QueueValue`], without trailing zeros |
//! | `5 ‖ address ‖ trade key` | [`GrantId`] |
//! | `6 ‖ address` | [`GrantCounters`] |
//! | `7` | [`StateLimits`](crate::StateLimits), unless they are the default |
//! | `7 ‖ market` | [`MarketRules`](crate::MarketRules), unless they are the default. Released clients ignore them in the range of key `7` |
//! | `8 ‖ address` | [`OrderCount`], unless it is 0 |
//! | `9` | [`CancelLog`](crate::cancel_log::CancelLog) |
//! | `10 ‖ address ‖ grant ID` | The head page of a signer's cancel log; the account's own key has grant ID 0 |
//! | `11 ‖ page number` | A full page of the cancel log |
//! | `12 ‖ address` | The deadline of the account's orders |
//! | `13 ‖ deadline ‖ address` | Nothing. It is deleted once the deadline has passed and the orders are removed |
//! | `14` | The greatest deadline whose orders were removed |
//! | `15 ‖ asset` | [`AssetDefinition`](crate::AssetDefinition), once a change has set it |
//! | `16 ‖ asset` | The supply as a `u128` |
//! | `17 ‖ market` | [`MarketSizes`](crate::MarketSizes), from the first parameter change on |
//! | `18` | The block interval in microseconds as a `u64`, once a change has set it |
//! | `19 ‖ address ‖ grant ID ‖ order_id ‖ !valid_from` | The orders that got this alias at `valid_from` |
//! | `20` | The greatest `valid_from` of the recent cancels of signers without an account |
//! | `21 ‖ key` | The [`Deposit`] of the trade key, deadline or allowance with that key |
//! | `22` | The accounts that signers have got in a row without room for one, as a `u64` |
//! | `23 ‖ market` | Nothing. It exists until the orders of a closed market are cancelled |
//! | `24 ‖ address ‖ market ‖ order_id` | Nothing. An account with an index has one for each open order |
//! | `25 ‖ address ‖ sponsor` | [`Allowance`](crate::Allowance) |
//! | From `240` on | Reserved for consensus |
//!
//! The price rank ascends from the best price on both sides. Rules version 1 writes no origin, and no key
//! from `7` on. Version 2 writes no alias, and no key from `19` on. Version 3 writes key `19` without `valid_from`.
//! Only version 5 and later write deposits, market rules and the keys from `22` on.

use arrayvec::ArrayVec;
use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::MAX_KEY_BYTES;
use jonquil_types::{Address, PublicKey, Timestamp};

use crate::ledger::SCHEMA_INVARIANT;
use crate::tables::append_value;
use crate::{AssetId, DecodeError, GrantId, MarketId, OrderId, Side, TimeInForce};

pub const PARAMETERS_KEY: &[u8] = &[0];
pub const DEPOSIT_KEY: &[u8] = &[0, 1];
pub const STEP_FEE_KEY: &[u8] = &[0, 2];
pub const BALANCE_TAG: u8 = 1;
pub const ORDER_TAG: u8 = 2;
pub const LEVEL_TAG: u8 = 3;
pub const QUEUE_TAG: u8 = 4;
const GRANT_TAG: u8 = 5;
const GRANT_COUNTERS_TAG: u8 = 6;
pub const STATE_LIMITS_KEY: &[u8] = &[7];
pub const MARKET_RULES_TAG: u8 = 7;
pub const ORDER_COUNT_TAG: u8 = 8;
pub const CANCEL_LOG_KEY: &[u8] = &[9];
pub const HEAD_PAGE_TAG: u8 = 10;
pub const FULL_PAGE_TAG: u8 = 11;
const DEADLINE_TAG: u8 = 12;
pub const DEADLINE_QUEUE_TAG: u8 = 13;
pub const LAST_PASSED_DEADLINE_KEY: &[u8] = &[14];
pub const ASSET_TAG: u8 = 15;
pub const SUPPLY_TAG: u8 = 16;
pub const MARKET_TAG: u8 = 17;
pub const BLOCK_INTERVAL_KEY: &[u8] = &[18];
pub const ALIAS_TAG: u8 = 19;
pub const CANCEL_FLOOR_KEY: &[u8] = &[20];
pub const ENTRY_DEPOSIT_TAG: u8 = 21;
pub const RESERVE_ACCOUNT_COUNT_KEY: &[u8] = &[22];
pub const CLOSING_MARKET_TAG: u8 = 23;
const ORDER_INDEX_TAG: u8 = 24;
const ALLOWANCE_TAG: u8 = 25;

/// A key or an encoded value, on the stack.
pub type InlineBytes = ArrayVec<u8, MAX_KEY_BYTES>;

/// Genesis allocations and mints are 64-bit, so an asset's total fits in 128 bits and no credit can overflow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    pub free: u128,
    /// The sum that the account's open orders hold, and for asset 0 the deposits that the account has paid.
    pub held: u128,
}

/// Follows a balance of another asset than 0 for which a deposit was paid.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BalanceDeposit {
    /// It is greater than 0.
    pub amount: u64,
    /// The open bids with a deposit whose fill would credit the balance.
    pub bid_count: u32,
    /// `None` for the owner of the balance.
    pub payer: Option<Address>,
    /// Whether it counts in the `deposits` of an allowance of the owner.
    pub is_sponsored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LevelId {
    pub market: MarketId,
    pub side: Side,
    pub price: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub level: LevelId,
    pub sequence: u64,
    /// The unfilled quantity.
    pub quantity: u64,
    pub time_in_force: TimeInForce,
}

/// The aggregate of the orders at one price. A level without orders has no entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Level {
    pub quantity: u128,
    pub order_count: u32,
    /// Counting per level avoids a write to a per-market entry for each order.
    pub next_sequence: u64,
    /// No order has a lower sequence. It is usually that of the oldest order, which then needs no search.
    pub min_sequence: u64,
}

/// Refers to an [`Order`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueueEntry {
    pub owner: Address,
    pub order_id: OrderId,
}

/// Identifies the signer of an order within its account, and the order's position among that signer's transactions.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct OrderOrigin {
    pub valid_from: Timestamp,
    /// 0 for the account's own key.
    pub grant_id: GrantId,
}

/// The ID by which one signer of an account also refers to an order.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct AliasId {
    pub grant_id: GrantId,
    pub order_id: OrderId,
    /// That of the failed replacement. `None` for an alias of rules version 3, which has one list for all.
    pub valid_from: Option<Timestamp>,
}

/// At most one for each signer, and `MAX_ORDER_ALIASES` in all. Nearly every order has none.
pub type OrderAliases = Vec<AliasId>;

#[derive(Clone, Debug)]
pub struct QueueValue {
    pub entry: QueueEntry,
    pub origin: OrderOrigin,
    /// Encoded after their count as a `u8`.
    pub aliases: OrderAliases,
    /// For all entries of the order.
    pub deposit: Deposit,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Deposit {
    pub amount: u64,
    /// `None` for the owner of the entry.
    pub payer: Option<Address>,
}

/// The open orders of an account. `has_index` is encoded only if it is set.
#[derive(Clone, Copy, Debug, Default)]
pub struct OrderCount {
    pub count: u32,
    pub has_index: bool,
}

/// The counters are never deleted, so that an account does not reuse a grant ID.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct GrantCounters {
    pub key_count: u32,
    pub last_grant_id: GrantId,
}

/// Inlining gives its copies constant lengths.
#[inline(always)]
pub fn concatenate_parts(parts: &[&[u8]]) -> InlineBytes {
    let mut bytes = InlineBytes::new();
    for part in parts {
        bytes.try_extend_from_slice(part).expect("every key and value of the schema fits InlineBytes");
    }
    bytes
}

pub fn encode_inline(value: &impl BorshSerialize) -> InlineBytes {
    let mut bytes = InlineBytes::new();
    value.serialize(&mut bytes).expect("every value of the schema fits InlineBytes");
    bytes
}

#[inline]
pub fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|_| DecodeError("state value"))
}

/// Removes the trailing zeros of `bytes` after the first `min_length`.
#[inline]
pub fn trim_zeros(bytes: &mut Vec<u8>, min_length: usize) {
    bytes.truncate(
        min_length + bytes[min_length..].iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1),
    );
}

/// Decodes a value without its trailing zeros, for a type whose full encoding has `LENGTH` bytes.
#[inline]
pub fn decode_trimmed<T: BorshDeserialize, const LENGTH: usize>(bytes: &[u8]) -> Result<T, DecodeError> {
    let mut padded = [0; LENGTH];
    padded.get_mut(..bytes.len()).ok_or(DecodeError("state value"))?.copy_from_slice(bytes);
    decode_value(&padded)
}

/// Returns the last `LENGTH` bytes of `key`: the asset, the order ID or the trade key.
pub fn get_key_suffix<const LENGTH: usize>(key: &[u8]) -> Result<[u8; LENGTH], DecodeError> {
    key.last_chunk().copied().ok_or(DecodeError("state key"))
}

pub fn build_balance_prefix(address: Address) -> InlineBytes {
    concatenate_parts(&[&[BALANCE_TAG], &address.0])
}

#[inline]
pub fn build_balance_key(address: Address, asset: AssetId) -> InlineBytes {
    concatenate_parts(&[&[BALANCE_TAG], &address.0, &asset.to_be_bytes()])
}

pub fn build_order_prefix(owner: Address) -> InlineBytes {
    concatenate_parts(&[&[ORDER_TAG], &owner.0])
}

#[inline]
pub fn build_order_key(owner: Address, order_id: OrderId) -> InlineBytes {
    concatenate_parts(&[&[ORDER_TAG], &owner.0, &order_id.to_be_bytes()])
}

pub fn build_grant_prefix(account: Address) -> InlineBytes {
    concatenate_parts(&[&[GRANT_TAG], &account.0])
}

pub fn build_grant_key(account: Address, key: PublicKey) -> InlineBytes {
    concatenate_parts(&[&[GRANT_TAG], &account.0, &key.0])
}

pub fn build_grant_counters_key(account: Address) -> InlineBytes {
    concatenate_parts(&[&[GRANT_COUNTERS_TAG], &account.0])
}

pub fn build_order_count_key(owner: Address) -> InlineBytes {
    concatenate_parts(&[&[ORDER_COUNT_TAG], &owner.0])
}

pub fn build_allowance_key(account: Address, sponsor: Address) -> InlineBytes {
    concatenate_parts(&[&[ALLOWANCE_TAG], &account.0, &sponsor.0])
}

pub fn build_index_prefix(owner: Address, market: MarketId) -> InlineBytes {
    concatenate_parts(&[&[ORDER_INDEX_TAG], &owner.0, &market.to_be_bytes()])
}

pub fn build_index_key(owner: Address, market: MarketId, order_id: OrderId) -> InlineBytes {
    concatenate_parts(&[&build_index_prefix(owner, market), &order_id.to_be_bytes()])
}

pub fn build_head_page_key(account: Address, grant_id: GrantId) -> InlineBytes {
    concatenate_parts(&[&[HEAD_PAGE_TAG], &account.0, &grant_id.to_be_bytes()])
}

pub fn build_alias_prefix(owner: Address, grant_id: GrantId) -> InlineBytes {
    concatenate_parts(&[&[ALIAS_TAG], &owner.0, &grant_id.to_be_bytes()])
}

/// The keys of one ID descend by `valid_from`, so one seek finds the alias that applies to a transaction.
pub fn build_alias_key(owner: Address, AliasId { grant_id, order_id, valid_from }: AliasId) -> InlineBytes {
    let rank = valid_from.map(|valid_from| (!valid_from.0).to_be_bytes());
    let rank = rank.as_slice().as_flattened();
    concatenate_parts(&[&build_alias_prefix(owner, grant_id), &order_id.to_be_bytes(), rank])
}

impl AliasId {
    pub fn decode_key(key: &[u8]) -> Self {
        let (words, _) = key[1 + size_of::<Address>()..].as_chunks();
        let valid_from = words.get(2).map(|rank| Timestamp(!u64::from_be_bytes(*rank)));
        Self { grant_id: u64::from_be_bytes(words[0]), order_id: u64::from_be_bytes(words[1]), valid_from }
    }
}

pub fn build_deadline_key(owner: Address) -> InlineBytes {
    concatenate_parts(&[&[DEADLINE_TAG], &owner.0])
}

pub fn build_deadline_queue_key(deadline: Timestamp, owner: Address) -> InlineBytes {
    concatenate_parts(&[&[DEADLINE_QUEUE_TAG], &deadline.0.to_be_bytes(), &owner.0])
}

/// Returns the key of an asset or a market.
pub fn build_numbered_key(tag: u8, number: u16) -> InlineBytes {
    concatenate_parts(&[&[tag], &number.to_be_bytes()])
}

pub fn build_level_prefix(market: MarketId, side: Side) -> InlineBytes {
    concatenate_parts(&[&[LEVEL_TAG], &market.to_be_bytes(), &[side as u8]])
}

pub fn build_queue_prefix(market: MarketId, side: Side) -> InlineBytes {
    concatenate_parts(&[&[QUEUE_TAG], &market.to_be_bytes(), &[side as u8]])
}

/// Converts a price to its rank, and a rank to its price.
pub fn convert_price_rank(side: Side, value: u64) -> u64 {
    match side {
        Side::Buy => !value,
        Side::Sell => value,
    }
}

impl LevelId {
    pub fn decode_key(level_key: &[u8]) -> Result<Self, DecodeError> {
        let (_tag, market, side, rank): (u8, _, _, _) = decode_value(level_key)?;
        let price = convert_price_rank(side, u64::from_be_bytes(rank));
        Ok(Self { market: MarketId::from_be_bytes(market), side, price })
    }

    /// Decodes a key of the node's own state.
    pub fn decode_stored_key(level_key: &[u8]) -> Self {
        Self::decode_key(level_key).expect(SCHEMA_INVARIANT)
    }

    #[inline(always)]
    fn build_key(self, tag: u8, suffix: &[u8]) -> InlineBytes {
        let rank = convert_price_rank(self.side, self.price).to_be_bytes();
        concatenate_parts(&[&[tag], &self.market.to_be_bytes(), &[self.side as u8], &rank, suffix])
    }

    pub fn build_level_key(self) -> InlineBytes {
        self.build_key(LEVEL_TAG, &[])
    }

    pub fn build_queue_key(self, sequence: u64) -> InlineBytes {
        self.build_key(QUEUE_TAG, &sequence.to_be_bytes())
    }

    pub fn get_held_asset(self) -> AssetId {
        self.side.get_paid_asset(self.market)
    }
}

/// Returns `bytes`, a stored value without its trailing zeros, with zeros up to `LENGTH`.
#[inline]
fn pad_with_zeros<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    let mut padded = [0; LENGTH];
    padded[..bytes.len()].copy_from_slice(bytes);
    padded
}

impl QueueValue {
    #[inline]
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        let min_length = bytes.len() + size_of::<QueueEntry>();
        append_value(&(self.entry, self.origin), bytes);
        if !self.aliases.is_empty() || self.deposit.amount > 0 {
            bytes.push(self.aliases.len() as u8);
            self.aliases.iter().for_each(|alias| append_value(alias, bytes));
            append_value(&self.deposit, bytes);
        }
        trim_zeros(bytes, min_length);
    }

    /// Decodes a value of the node's own state.
    #[inline]
    pub fn decode_stored(bytes: &[u8]) -> Self {
        let padded: [u8; 256] = pad_with_zeros(bytes);
        let bytes = &mut &padded[..];
        let (entry, origin, alias_count): (_, _, u8) =
            BorshDeserialize::deserialize(bytes).expect(SCHEMA_INVARIANT);
        let aliases =
            (0..alias_count).map(|_| AliasId::deserialize(bytes).expect(SCHEMA_INVARIANT)).collect();
        Self { entry, origin, aliases, deposit: Deposit::deserialize(bytes).expect(SCHEMA_INVARIANT) }
    }
}

impl OrderCount {
    pub fn decode_stored(bytes: &[u8]) -> Self {
        let (count, flag) = bytes.split_first_chunk().expect(SCHEMA_INVARIANT);
        Self { count: u32::from_le_bytes(*count), has_index: !flag.is_empty() }
    }
}

impl BalanceDeposit {
    /// Decodes the suffix of a balance of the node's own state, which is not empty.
    pub fn decode_stored(suffix: &[u8]) -> Self {
        Self::deserialize(&mut &pad_with_zeros::<{ size_of::<Self>() }>(suffix)[..]).expect(SCHEMA_INVARIANT)
    }
}

/// Decodes up to 16 little-endian bytes. Two overlapping reads avoid the stall of reading back a padded copy.
#[inline]
pub fn decode_amount(bytes: &[u8]) -> Option<u128> {
    let read_word = |word: &[u8; 4]| u64::from(u32::from_le_bytes(*word));
    match bytes.len() {
        length @ 4..=8 => Some(
            (read_word(bytes.first_chunk()?) | read_word(bytes.last_chunk()?) << (8 * (length - 4))).into(),
        ),
        0..4 | 9..=16 => Some(bytes.iter().rfold(0, |amount, &byte| amount << 8 | u128::from(byte))),
        _ => None,
    }
}

impl Balance {
    /// Returns `length of free ‖ free ‖ length of held ‖ held`, little-endian without trailing zeros.
    /// Balances are most of the state, and a typical one takes 7 bytes instead of 32.
    #[inline]
    pub fn encode_value(self) -> InlineBytes {
        // Copies of a fixed length need no call of `memcpy`. The next part overwrites an amount's trailing zeros.
        let (mut bytes, mut length) = ([0; MAX_KEY_BYTES], 0);
        for amount in [self.free, self.held] {
            let byte_count = (u128::BITS - amount.leading_zeros()).div_ceil(8) as usize;
            bytes[length] = byte_count as u8;
            bytes[length + 1..][..size_of::<u128>()].copy_from_slice(&amount.to_le_bytes());
            length += 1 + byte_count;
        }
        let mut bytes = InlineBytes::from(bytes);
        bytes.truncate(length);
        bytes
    }

    /// Returns the balance and the suffix.
    #[inline]
    pub fn decode_value(mut bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let mut take_amount = || {
            let length = usize::from(*bytes.split_off_first()?);
            decode_amount(bytes.split_off(..length)?)
        };
        let (free, held) = take_amount().zip(take_amount()).ok_or(DecodeError("balance"))?;
        Ok((Self { free, held }, bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn balances_of_every_length_have_the_documented_encoding() {
        let digits: [u8; 16] = std::array::from_fn(|index| 0xf0 + index as u8);
        let build_amount =
            |length: usize| (0..length).map(|index| u128::from(digits[index]) << (8 * index)).sum();
        for (free_length, held_length) in (0..=16).flat_map(|free| (0..=16).map(move |held| (free, held))) {
            let balance = Balance { free: build_amount(free_length), held: build_amount(held_length) };
            let suffix = [7; 24].as_slice();
            let expected = [
                &[free_length as u8],
                &digits[..free_length],
                &[held_length as u8],
                &digits[..held_length],
                suffix,
            ]
            .concat();
            assert_eq!([&balance.encode_value(), suffix].concat(), expected);
            assert_eq!(Balance::decode_value(&expected), Ok((balance, suffix)));
        }
        assert!(Balance::decode_value(&[17; 40]).is_err());
    }
}
