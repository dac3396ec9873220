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
use crate::schema::{AliasId, Order, OrderOrigin, QueueEntry, build_alias_key, build_order_key};
use crate::{MarketId, Operation, OrderId};

/// Orders that can have the same alias, each for another range of `valid_from`.
pub const MAX_ALIASED_ORDERS: usize = 8;
/// Orders that one alias names for one transaction. It bounds the work of a cancel.
const MAX_NAMED_ORDERS: usize = 2;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct AliasedOrder {
    order_id: OrderId,
    /// The `valid_from` of the failed replacement.
    valid_from: Timestamp,
    /// The `valid_from` with which the signer has used the ID for another order.
    reused_at: Timestamp,
}

type Alias = (AliasId, AliasedOrder);
type NamedOrders = ArrayVec<(OrderId, Order), MAX_NAMED_ORDERS>;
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

    fn read_queue_entry(&self, order: Order) -> (QueueEntry, OrderOrigin, Option<AliasId>) {
        let value = self.overlay.get_value(&order.level.build_queue_key(order.sequence));
        QueueEntry::decode_stored(value.expect(SCHEMA_INVARIANT))
    }

    fn read_alias(&self, order: Order) -> Option<Alias> {
        let (entry, _, alias) = self.read_queue_entry(order);
        let orders = decode_orders(self.overlay.get_value(&build_alias_key(entry.owner, alias?)));
        alias.zip(orders.into_iter().find(|aliased| aliased.order_id == entry.order_id))
    }

    /// Replaces the alias of `order`. A full list loses its oldest element, whose ID has been reused the most often.
    fn set_alias(&mut self, order: Order, alias: Option<Alias>) {
        let (entry, origin, old_alias) = self.read_queue_entry(order);
        // A cancel would otherwise find the order twice.
        let alias = alias.filter(|(alias, _)| alias.order_id != entry.order_id);
        let value = entry.encode_value(origin, alias.map(|(alias, _)| alias));
        self.overlay.put_value(&order.level.build_queue_key(order.sequence), &value);
        if let Some(old_alias) = old_alias {
            self.delete_alias(entry, old_alias);
        }
        if let Some((alias, aliased)) = alias {
            self.update_aliased_orders(entry.owner, alias, |orders| {
                orders.drain(..usize::from(orders.is_full()));
                orders.push(AliasedOrder { order_id: entry.order_id, ..aliased });
            });
        }
    }

    /// Returns the orders that have the alias `order_id` for the current transaction.
    pub(crate) fn find_aliased_orders(&self, market: MarketId, order_id: OrderId) -> NamedOrders {
        let mut orders = self.read_aliased_orders(order_id);
        orders.retain(|order| (order.valid_from..order.reused_at).contains(&self.order_origin.valid_from));
        let valid_from = orders.iter().map(|order| order.valid_from).max();
        let newest = orders.into_iter().filter(|order| Some(order.valid_from) == valid_from);
        let read_order = |AliasedOrder { order_id, .. }| Some((order_id, self.find_order(market, order_id)?));
        newest.filter_map(read_order).take(MAX_NAMED_ORDERS).collect()
    }

    /// Returns the open order `order_id` of the current account in `market`.
    pub(crate) fn find_order(&self, market: MarketId, order_id: OrderId) -> Option<Order> {
        let order: Order = self.get_entry(&build_order_key(self.account, order_id))?;
        (order.level.market == market).then_some(order)
    }
}

impl TransactionContext<'_, '_, '_> {
    /// Returns the alias of the order that `item` replaces, if that ID is also an alias. The replacement may then be
    /// meant for the other order, so the chain of this one must still reach it.
    pub fn find_inherited_alias(&self, item: &Operation) -> Option<Alias> {
        let Operation::Replace { market, order_id, .. } = *item else { return None };
        let is_ambiguous = !self.ledger.find_aliased_orders(market, order_id).is_empty();
        self.ledger.read_alias(self.ledger.find_order(market, order_id).filter(|_| is_ambiguous)?)
    }

    /// Follows the execution of `item`. `inherited` is the result of [`Self::find_inherited_alias`] before that.
    pub fn update_aliases(&mut self, item: &Operation, has_failed: bool, inherited: Option<Alias>) {
        match *item {
            _ if !self.ledger.has_version_3() => {}
            Operation::Place { order_id, .. } => self.ledger.end_aliases(order_id),
            Operation::Replace { market, order_id, new_order_id, .. } => {
                let is_voided = self.voided_orders.find_reason(market, new_order_id).is_some();
                let aliased = self.ledger.find_aliased_orders(market, order_id);
                let named = self.ledger.find_order(market, order_id);
                let named = named
                    .filter(|order| has_failed && inherited.is_none() && !self.ledger.is_later_order(*order));
                if let Some(order) = self
                    .ledger
                    .find_order(market, new_order_id)
                    .filter(|_| !has_failed && !is_voided && inherited.is_some())
                {
                    self.ledger.set_alias(order, inherited);
                }
                self.ledger.end_aliases(new_order_id);
                for (index, (order_id, order)) in
                    aliased.into_iter().chain(named.map(|it| (order_id, it))).enumerate()
                {
                    // Without an alias, the cancel that ends the chain would not reach the order.
                    let can_alias = index < MAX_NAMED_ORDERS && self.ledger.is_within_reserve();
                    if is_voided || order_id != new_order_id && !can_alias {
                        self.ledger.cancel_order(self.ledger.account, order_id, order);
                    } else {
                        let valid_from = self.ledger.order_origin.valid_from;
                        let aliased = AliasedOrder { order_id, valid_from, reused_at: Timestamp(u64::MAX) };
                        let alias = (self.ledger.build_alias_id(new_order_id), aliased);
                        self.ledger.set_alias(order, Some(alias));
                    }
                }
            }
            _ => {}
        }
    }
}
