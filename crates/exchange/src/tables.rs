//! The kinds of entries that most transactions use, which a block keeps decoded. See `journal/typed-ledger.md`.

use std::hash::Hasher;

use borsh::BorshSerialize;
use jonquil_state::{OverlayBuilder, TypedKey, TypedTable};
use jonquil_types::{Address, PublicKey};

use crate::cancel_log::Page;
use crate::ledger::SCHEMA_INVARIANT;
use crate::schema::{
    Balance, BalanceDeposit, Level, LevelId, Order, OrderCount, QueueValue, build_balance_key,
    build_head_page_key, build_order_count_key, build_order_key, decode_value, get_key_suffix, trim_zeros,
};
use crate::{AssetId, GrantId, ListHeads, OrderId, QUOTE_ASSET};

/// The values of these kinds in the overlay are stale until [`Self::write_values`].
pub struct Tables {
    pub balances: TypedTable<BalanceKey>,
    pub orders: TypedTable<OrderKey>,
    pub levels: TypedTable<LevelId>,
    pub queues: TypedTable<QueueKey>,
    pub order_counts: TypedTable<OrderCountKey>,
    pub head_pages: TypedTable<HeadPageKey>,
    savepoint_count: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BalanceKey(pub Address, pub AssetId);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct OrderKey(pub Address, pub OrderId);

/// A level and a sequence.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct QueueKey(pub LevelId, pub u64);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct OrderCountKey(pub Address);

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct HeadPageKey(pub Address, pub GrantId);

#[derive(Clone, Copy)]
pub struct BalanceValue {
    pub balance: Balance,
    pub suffix: BalanceSuffix,
}

#[derive(Clone, Copy)]
pub enum BalanceSuffix {
    /// For asset 0. `link_offset` is not stored: it locates the link of a history's head among the block's receipts.
    Account { heads: ListHeads, link_offset: u32 },
    /// For any other asset.
    Deposit(Option<BalanceDeposit>),
}

/// Runs `$body` with each table as `$table`.
macro_rules! visit_tables {
    ($tables:expr, |$table:ident| $body:expr) => {
        visit_tables!($tables, $table, $body, balances orders levels queues order_counts head_pages)
    };
    ($tables:expr, $table:ident, $body:expr, $($field:ident)*) => {{
        let Tables { $($field,)* savepoint_count: _ } = $tables;
        $({
            let $table = $field;
            $body;
        })*
    }};
}

impl Tables {
    pub fn new(transaction_count: usize) -> Self {
        Self {
            balances: TypedTable::with_capacity(transaction_count),
            orders: TypedTable::with_capacity(transaction_count),
            levels: TypedTable::with_capacity(transaction_count / 4),
            queues: TypedTable::with_capacity(transaction_count),
            order_counts: TypedTable::with_capacity(transaction_count / 4),
            head_pages: TypedTable::with_capacity(transaction_count / 8),
            savepoint_count: 0,
        }
    }

    /// Covers the other writes to `overlay` too. No write may separate a nested savepoint from the outer one.
    pub fn begin_savepoint(&mut self, overlay: &mut OverlayBuilder) {
        self.savepoint_count += 1;
        self.restart_undo_logs(overlay);
    }

    fn restart_undo_logs(&mut self, overlay: &mut OverlayBuilder) {
        overlay.begin_savepoint();
        visit_tables!(self, |table| table.begin_savepoint());
    }

    pub fn end_savepoint(&mut self, overlay: &mut OverlayBuilder, is_aborted: bool) {
        self.savepoint_count -= 1;
        if self.savepoint_count > 0 && !is_aborted {
            return;
        }
        if is_aborted {
            overlay.roll_back_to_savepoint()
        } else {
            overlay.release_savepoint()
        }
        visit_tables!(self, |table| table.end_savepoint(overlay, is_aborted));
        if self.savepoint_count > 0 {
            self.restart_undo_logs(overlay);
        }
    }

    pub fn write_values(&self, overlay: &mut OverlayBuilder) {
        visit_tables!(self, |table| table.write_values(overlay));
    }
}

#[inline(always)]
fn hash_address(address: &Address, number: u64, hasher: &mut impl Hasher) {
    address.0.as_chunks().0.iter().for_each(|half| hasher.write_u128(u128::from_le_bytes(*half)));
    hasher.write_u64(number);
}

#[inline]
pub fn append_value(value: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("writing to a Vec cannot fail");
}

impl BalanceValue {
    pub fn new_empty(asset: AssetId) -> Self {
        let suffix = match asset {
            QUOTE_ASSET => BalanceSuffix::Account { heads: ListHeads::default(), link_offset: 0 },
            _ => BalanceSuffix::Deposit(None),
        };
        Self { balance: Balance::default(), suffix }
    }
}

impl TypedKey for BalanceKey {
    type Value = BalanceValue;

    #[inline(always)]
    fn hash_fields(&self, hasher: &mut impl Hasher) {
        hash_address(&self.0, self.1.into(), hasher);
    }

    #[inline]
    fn encode_key(&self) -> impl AsRef<[u8]> + use<> {
        build_balance_key(self.0, self.1)
    }

    #[inline]
    fn decode_value(&self, bytes: &[u8]) -> BalanceValue {
        let (balance, suffix) = Balance::decode_value(bytes).expect(SCHEMA_INVARIANT);
        let suffix = match self.1 {
            asset if suffix.is_empty() => BalanceValue::new_empty(asset).suffix,
            QUOTE_ASSET => {
                let heads = ListHeads::decode_suffix(suffix).expect(SCHEMA_INVARIANT);
                BalanceSuffix::Account { heads, link_offset: 0 }
            }
            _ => BalanceSuffix::Deposit(Some(BalanceDeposit::decode_stored(suffix))),
        };
        BalanceValue { balance, suffix }
    }

    #[inline]
    fn encode_value(BalanceValue { balance, suffix }: &BalanceValue, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&balance.encode_value());
        let suffix_start = bytes.len();
        match suffix {
            BalanceSuffix::Account { heads, .. } => append_value(&heads.to_suffix(), bytes),
            BalanceSuffix::Deposit(deposit) => {
                deposit.iter().for_each(|deposit| append_value(deposit, bytes))
            }
        }
        trim_zeros(bytes, suffix_start);
    }
}

impl OrderKey {
    pub fn decode_key(key: &[u8]) -> Self {
        let owner = PublicKey(*key[1..].first_chunk().expect(SCHEMA_INVARIANT));
        Self(owner, OrderId::from_be_bytes(get_key_suffix(key).expect(SCHEMA_INVARIANT)))
    }
}

impl TypedKey for OrderKey {
    type Value = Order;

    #[inline(always)]
    fn hash_fields(&self, hasher: &mut impl Hasher) {
        hash_address(&self.0, self.1, hasher);
    }

    #[inline]
    fn encode_key(&self) -> impl AsRef<[u8]> + use<> {
        build_order_key(self.0, self.1)
    }

    #[inline]
    fn decode_value(&self, bytes: &[u8]) -> Order {
        decode_value(bytes).expect(SCHEMA_INVARIANT)
    }

    #[inline]
    fn encode_value(order: &Order, bytes: &mut Vec<u8>) {
        append_value(order, bytes);
    }
}

impl TypedKey for LevelId {
    type Value = Level;

    #[inline(always)]
    fn hash_fields(&self, hasher: &mut impl Hasher) {
        QueueKey(*self, 0).hash_fields(hasher);
    }

    #[inline]
    fn encode_key(&self) -> impl AsRef<[u8]> + use<> {
        self.build_level_key()
    }

    fn decode_value(&self, bytes: &[u8]) -> Level {
        decode_value(bytes).expect(SCHEMA_INVARIANT)
    }

    fn encode_value(level: &Level, bytes: &mut Vec<u8>) {
        append_value(level, bytes);
    }
}

impl Order {
    pub fn get_queue_key(&self) -> QueueKey {
        QueueKey(self.level, self.sequence)
    }
}

impl QueueKey {
    pub fn decode_key(key: &[u8]) -> Self {
        let (level_key, sequence) = key.split_last_chunk().expect(SCHEMA_INVARIANT);
        Self(LevelId::decode_stored_key(level_key), u64::from_be_bytes(*sequence))
    }
}

impl TypedKey for QueueKey {
    type Value = QueueValue;

    #[inline(always)]
    fn hash_fields(&self, hasher: &mut impl Hasher) {
        let Self(LevelId { market, side, price }, sequence) = *self;
        hasher.write_u64(price);
        hasher.write_u64(sequence);
        hasher.write_u32(u32::from(market) << 1 | side as u32);
    }

    #[inline]
    fn encode_key(&self) -> impl AsRef<[u8]> + use<> {
        self.0.build_queue_key(self.1)
    }

    #[inline]
    fn decode_value(&self, bytes: &[u8]) -> QueueValue {
        QueueValue::decode_stored(bytes)
    }

    #[inline]
    fn encode_value(value: &QueueValue, bytes: &mut Vec<u8>) {
        value.append_to(bytes);
    }
}

impl TypedKey for OrderCountKey {
    type Value = OrderCount;

    #[inline(always)]
    fn hash_fields(&self, hasher: &mut impl Hasher) {
        hash_address(&self.0, 0, hasher);
    }

    fn encode_key(&self) -> impl AsRef<[u8]> + use<> {
        build_order_count_key(self.0)
    }

    fn decode_value(&self, bytes: &[u8]) -> OrderCount {
        OrderCount::decode_stored(bytes)
    }

    fn encode_value(&OrderCount { count, has_index }: &OrderCount, bytes: &mut Vec<u8>) {
        append_value(&count, bytes);
        bytes.extend(has_index.then_some(1));
    }
}

impl TypedKey for HeadPageKey {
    type Value = Page;

    #[inline(always)]
    fn hash_fields(&self, hasher: &mut impl Hasher) {
        hash_address(&self.0, self.1, hasher);
    }

    fn encode_key(&self) -> impl AsRef<[u8]> + use<> {
        build_head_page_key(self.0, self.1)
    }

    fn decode_value(&self, bytes: &[u8]) -> Page {
        Page::decode_stored(bytes)
    }

    fn encode_value(page: &Page, bytes: &mut Vec<u8>) {
        page.append_to(bytes);
    }
}
