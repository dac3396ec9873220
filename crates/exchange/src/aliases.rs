//! Lets the rest of a chain of replacements reach an order that a failed replacement has left under its old ID.
//!
//! The signer may have sent the next link without waiting for the failure, so the new ID becomes an alias of the
//! order. An order has at most one alias, which its queue entry names and which is deleted with it.
//! See `journal/bug-replacement-chain.md`.

use arrayvec::ArrayVec;
use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::MAX_VALUE_BYTES;
use jonquil_types::{Address, Timestamp};

use crate::execution::TransactionContext;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{AliasId, Order, QueueEntry, build_alias_key};
use crate::{MarketId, Operation, OrderId};

/// Orders that can have the same alias, each for another range of `valid_from`.
pub const MAX_ALIASED_ORDERS: usize = 8;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct AliasedOrder {
    order_id: OrderId,
    /// The `valid_from` of the failed replacement.
    valid_from: Timestamp,
    /// The `valid_from` with which the signer has used the ID for another order.
    reused_at: Timestamp,
}

type AliasedOrders = ArrayVec<AliasedOrder, MAX_ALIASED_ORDERS>;

fn decode_orders(bytes: Option<&[u8]>) -> AliasedOrders {
    let records = bytes.unwrap_or_default().chunks(size_of::<AliasedOrder>());
    records.map(|record| borsh::from_slice(record).expect(SCHEMA_INVARIANT)).collect()
}

impl Ledger<'_, '_> {
    fn build_alias_id(&self, order_id: OrderId) -> AliasId {
        AliasId { grant_id: self.order_origin.grant_id, order_id }
    }

    fn read_aliased_orders(&self, order_id: OrderId) -> AliasedOrders {
        decode_orders(self.overlay.get_value(&build_alias_key(self.account, self.build_alias_id(order_id))))
    }

    fn update_aliased_orders(
        &mut self,
        owner: Address,
        alias: AliasId,
        update: impl FnOnce(&mut AliasedOrders),
    ) {
        self.overlay.update_value(&build_alias_key(owner, alias), |bytes| {
            let (mut orders, mut bytes) = (decode_orders(bytes), ArrayVec::<u8, MAX_VALUE_BYTES>::new());
            update(&mut orders);
            orders.iter().try_for_each(|order| order.serialize(&mut bytes)).expect("the orders fit a value");
            (!bytes.is_empty()).then_some(bytes)
        });
    }

    pub(crate) fn delete_alias(&mut self, QueueEntry { owner, order_id }: QueueEntry, alias: AliasId) {
        self.update_aliased_orders(owner, alias, |orders| orders.retain(|order| order.order_id != order_id));
    }

    /// Records that the current transaction uses `order_id` for another order.
    fn end_aliases(&mut self, order_id: OrderId) {
        if !self.read_aliased_orders(order_id).is_empty() {
            let valid_from = self.order_origin.valid_from;
            self.update_aliased_orders(self.account, self.build_alias_id(order_id), |orders| {
                for order in orders.iter_mut().filter(|order| order.valid_from <= valid_from) {
                    order.reused_at = order.reused_at.min(valid_from);
                }
            });
        }
    }

    /// Replaces the alias of `order` with `new_order_id`, or with none.
    fn set_alias(&mut self, order_id: OrderId, order: Order, new_order_id: Option<OrderId>) {
        let (key, alias) =
            (order.level.build_queue_key(order.sequence), new_order_id.map(|id| self.build_alias_id(id)));
        let (entry, origin, old_alias) =
            QueueEntry::decode_stored(self.overlay.get_value(&key).expect(SCHEMA_INVARIANT));
        self.overlay.put_value(&key, &entry.encode_value(origin, alias));
        if let Some(old_alias) = old_alias {
            self.delete_alias(entry, old_alias);
        }
        if let Some(alias) = alias {
            let valid_from = self.order_origin.valid_from;
            let aliased = AliasedOrder { order_id, valid_from, reused_at: Timestamp(u64::MAX) };
            self.update_aliased_orders(entry.owner, alias, |orders| orders.push(aliased));
        }
    }
}

impl TransactionContext<'_, '_, '_> {
    /// Returns the order that has the alias `order_id` for the current transaction.
    pub fn find_aliased_order(&self, market: MarketId, order_id: OrderId) -> Option<(OrderId, Order)> {
        let valid_from = self.ledger.order_origin.valid_from;
        let orders =
            self.ledger.has_version_3().then(|| self.ledger.read_aliased_orders(order_id))?.into_iter();
        let current = orders.filter(|order| (order.valid_from..order.reused_at).contains(&valid_from));
        let order_id = current.max_by_key(|order| order.valid_from)?.order_id;
        Some((order_id, self.get_open_order(market, order_id).ok()?))
    }

    /// Follows the execution of `item`, or the rollback of its batch.
    pub fn update_aliases(&mut self, item: &Operation, has_failed: bool) {
        match *item {
            _ if !self.ledger.has_version_3() => {}
            Operation::Place { order_id, .. } => self.ledger.end_aliases(order_id),
            Operation::Replace { market, order_id, new_order_id, .. } => {
                let remaining = self.find_aliased_order(market, order_id).or_else(|| {
                    let order = has_failed.then(|| self.get_open_order(market, order_id))?.ok()?;
                    (!self.ledger.is_later_order(order)).then_some((order_id, order))
                });
                self.ledger.end_aliases(new_order_id);
                if let Some((order_id, order)) = remaining {
                    self.alias_order(order_id, order, new_order_id);
                }
            }
            _ => {}
        }
    }

    /// Cancels `order` instead if `new_order_id` is void, or if the alias cannot be stored: the cancel that ends the
    /// chain would not reach it.
    fn alias_order(&mut self, order_id: OrderId, order: Order, new_order_id: OrderId) {
        let is_voided = self.voided_orders.find_reason(order.level.market, new_order_id).is_some();
        self.ledger.set_alias(order_id, order, None);
        let has_capacity =
            self.ledger.is_within_reserve() && !self.ledger.read_aliased_orders(new_order_id).is_full();
        if is_voided || new_order_id != order_id && !has_capacity {
            self.ledger.cancel_order(self.ledger.account, order_id, order);
        } else if new_order_id != order_id {
            self.ledger.set_alias(order_id, order, Some(new_order_id));
        }
    }
}
