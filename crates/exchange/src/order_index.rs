//! Finds the orders of an account in one market.
//!
//! Only an account with more than `MAX_UNINDEXED_ORDERS` gets an index, which costs an entry per order. It keeps that
//! until it has no order. The orders of any other account are scanned. See `journal/order-index.md`.

use jonquil_state::ACCUMULATOR_KEY;
use jonquil_types::{Address, PublicKey};

use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{
    ORDER_COUNT_TAG, Order, OrderCount, build_index_key, build_index_prefix, build_order_key,
    build_order_prefix, get_key_suffix,
};
use crate::tables::{OrderCountKey, OrderKey};
use crate::{MarketId, OrderId};

/// Open orders that an account can have between transactions without an index.
pub const MAX_UNINDEXED_ORDERS: u32 = 64;

/// The first ID, and the ID after the last one unless the range is unbounded.
pub(crate) type IdRange = (OrderId, Option<OrderId>);

fn decode_order_id(key: &[u8]) -> OrderId {
    OrderId::from_be_bytes(get_key_suffix(key).expect(SCHEMA_INVARIANT))
}

impl Ledger<'_, '_> {
    /// Returns up to `count` orders of `owner` in all markets, by ascending ID from `start_id` on and below `end_id`.
    pub(crate) fn list_orders(
        &mut self,
        owner: Address,
        (start_id, end_id): IdRange,
        count: usize,
    ) -> Vec<(OrderId, Order)> {
        let (prefix, start) = (build_order_prefix(owner), build_order_key(owner, start_id));
        let entries = self.tables.orders.iter_prefix(self.overlay, (&prefix, &start), OrderKey::decode_key);
        let orders = entries.take(count).map(|(OrderKey(_, order_id), order)| (order_id, order));
        orders.take_while(|(order_id, _)| end_id.is_none_or(|end_id| *order_id < end_id)).collect()
    }

    #[inline]
    pub(crate) fn read_order_count(&self, owner: Address) -> OrderCount {
        self.tables.order_counts.read_value(self.overlay, &OrderCountKey(owner), |it| *it).unwrap_or_default()
    }

    /// Builds the index of an account that exceeds `MAX_UNINDEXED_ORDERS`.
    pub(crate) fn write_order_count_change(&mut self, owner: Address, change: i32) {
        let (may_index, mut needs_index) = (self.has_version_5(), false);
        self.tables.order_counts.update_value(self.overlay, &OrderCountKey(owner), |value| {
            let OrderCount { count, has_index } = value.unwrap_or_default();
            let count = count.checked_add_signed(change).expect("every open order is counted");
            needs_index = may_index && !has_index && count > MAX_UNINDEXED_ORDERS;
            *value = (count > 0).then_some(OrderCount { count, has_index: has_index || needs_index });
        });
        if needs_index {
            for (order_id, order) in self.list_orders(owner, (0, None), usize::MAX) {
                self.put_entry(&build_index_key(owner, order.level.market, order_id), &());
            }
        }
    }

    /// Indexes the accounts of earlier rules in the first block of version 5, which starts the accumulator. It must
    /// precede the block's other writes of counts, which it reads from the overlay.
    pub(crate) fn initialize_order_indexes(&mut self) {
        if self.overlay.get_value(ACCUMULATOR_KEY).is_some() {
            return;
        }
        let counts = self.overlay.iter_prefix(&[ORDER_COUNT_TAG], &[ORDER_COUNT_TAG]);
        let large = counts.filter(|(_, value)| OrderCount::decode_stored(value).count > MAX_UNINDEXED_ORDERS);
        for owner in
            Vec::from_iter(large.map(|(key, _)| PublicKey(get_key_suffix(key).expect(SCHEMA_INVARIANT))))
        {
            self.write_order_count_change(owner, 0);
        }
    }

    /// Follows the insertion or the deletion of an order.
    pub(crate) fn update_order_index(
        &mut self,
        owner: Address,
        market: MarketId,
        order_id: OrderId,
        is_open: bool,
    ) {
        if self.read_order_count(owner).has_index {
            let key = &build_index_key(owner, market, order_id);
            // Unlike `&[]`, this empty value has a mapped address, without which an AVX-512 copy is very slow.
            if is_open { self.overlay.insert_value(key, &key[..0]) } else { self.overlay.delete_value(key) }
        }
    }

    /// Returns up to `count` IDs from `start_id` on and below `end_id`. `owner` has an index.
    pub(crate) fn list_indexed_ids(
        &mut self,
        owner: Address,
        market: MarketId,
        (start_id, end_id): IdRange,
        count: usize,
    ) -> Vec<OrderId> {
        let (prefix, start) = (build_index_prefix(owner, market), build_index_key(owner, market, start_id));
        let ids = self.overlay.iter_prefix(&prefix, &start).take(count).map(|(key, _)| decode_order_id(key));
        ids.take_while(|order_id| end_id.is_none_or(|end_id| *order_id < end_id)).collect()
    }
}
