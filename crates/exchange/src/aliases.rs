//! Lets the rest of a chain of replacements reach an order that a failed replacement has left under its old ID.
//!
//! The signer may have sent the next link without waiting for the failure, so the new ID becomes an alias of the
//! order. An order has at most one alias for each signer, which its queue entry names and which is deleted with it.
//! See `journal/bug-replacement-chain.md`.

use arrayvec::ArrayVec;
use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_state::MAX_VALUE_BYTES;
use jonquil_types::{Address, Timestamp};

use crate::execution::TransactionContext;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{
    ALIAS_TAG, AliasId, Order, OrderAliases, QueueEntry, build_alias_key, build_alias_prefix,
    build_grant_prefix, decode_value,
};
use crate::{GrantId, MarketId, Operation, OrderEndReason, OrderId};

/// Orders in the list of one [`AliasId`]. From rules version 4 on they have the same `valid_from`, so all but the last
/// `MAX_NAMED_ORDERS` have an empty range.
pub const MAX_ALIASED_ORDERS: usize = 8;
/// Signers that can have an alias for one order. It bounds the work of a fill.
pub const MAX_ORDER_ALIASES: usize = 4;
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
    /// Spares the signers of a block their seeks if the state has no alias.
    pub(crate) fn detect_aliases(&mut self) {
        if self.overlay.iter_prefix(&[ALIAS_TAG], &[ALIAS_TAG]).next().is_none() {
            self.signers_without_aliases = None;
        }
    }

    /// Follows a write or a rollback that may have given the current signer an alias.
    pub(crate) fn invalidate_alias_cache(&mut self) {
        self.signers_without_aliases
            .get_or_insert_default()
            .remove(&(self.account, self.order_origin.grant_id));
    }

    fn build_alias_id(&self, order_id: OrderId) -> AliasId {
        let valid_from = self.has_version_4().then_some(self.order_origin.valid_from);
        AliasId { grant_id: self.order_origin.grant_id, order_id, valid_from }
    }

    /// Returns the first list of the current signer from the key with `order_id` and `valid_from` on.
    fn seek_alias_id(&mut self, order_id: OrderId, valid_from: Option<Timestamp>) -> Option<AliasId> {
        let grant_id = self.order_origin.grant_id;
        let signers_without_aliases = self.signers_without_aliases.as_mut()?;
        if signers_without_aliases.contains(&(self.account, grant_id)) {
            return None;
        }
        let prefix = build_alias_prefix(self.account, grant_id);
        if self.overlay.iter_prefix(&prefix, &prefix).next().is_none() {
            signers_without_aliases.insert((self.account, grant_id));
            return None;
        }
        let start = build_alias_key(self.account, AliasId { grant_id, order_id, valid_from });
        self.overlay.iter_prefix(&prefix, &start).next().map(|(key, _)| AliasId::decode_key(key))
    }

    /// Returns the lowest ID from `start_id` on that the current signer has as an alias.
    pub(crate) fn find_next_alias(&mut self, start_id: OrderId) -> Option<OrderId> {
        self.seek_alias_id(start_id, None).map(|alias| alias.order_id)
    }

    /// Returns the lists that can give `order_id` a meaning for the current transaction: that of rules version 3, and the
    /// newest one that is not later than the transaction.
    fn list_alias_ids(&mut self, order_id: OrderId) -> ArrayVec<AliasId, 2> {
        let has_id = |alias: &AliasId| alias.order_id == order_id;
        let Some(first) = self.seek_alias_id(order_id, None).filter(has_id) else { return ArrayVec::new() };
        let newest = self.seek_alias_id(order_id, Some(self.order_origin.valid_from)).filter(has_id);
        first.valid_from.is_none().then_some(first).into_iter().chain(newest).collect()
    }

    fn read_aliased_orders(&self, alias: AliasId) -> AliasedOrders {
        decode_orders(self.overlay.get_value(&build_alias_key(self.account, alias)))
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
        for alias in self.list_alias_ids(order_id) {
            let valid_from = self.order_origin.valid_from;
            self.update_aliased_orders(self.account, alias, |orders| {
                for order in orders.iter_mut().filter(|order| order.valid_from <= valid_from) {
                    order.reused_at = order.reused_at.min(valid_from);
                }
            });
        }
    }

    fn write_aliases(&mut self, order: Order, aliases: OrderAliases) {
        self.tables.queues.update_value(self.overlay, &order.get_queue_key(), |value| {
            value.as_mut().expect(SCHEMA_INVARIANT).aliases = aliases;
        });
    }

    /// Returns the alias of `order` that the current signer would replace, and the others.
    fn split_aliases(&self, order: Order) -> (Option<AliasId>, OrderAliases) {
        let mut aliases = self.read_queue_value(order, |value| value.aliases.clone());
        let is_own = |alias: &AliasId| !self.has_version_4() || alias.grant_id == self.order_origin.grant_id;
        (aliases.iter().position(is_own).map(|index| aliases.remove(index)), aliases)
    }

    fn read_alias(&self, order_id: OrderId, order: Order) -> Option<Alias> {
        let alias = self.split_aliases(order).0?;
        let aliased = self.read_aliased_orders(alias).into_iter().find(|it| it.order_id == order_id)?;
        Some((alias, aliased))
    }

    /// Returns whether `order` can get an alias of the current signer. If it has no room, it first loses the aliases of
    /// revoked grants.
    fn reserve_alias(&mut self, order: Order) -> bool {
        if self.split_aliases(order).1.len() == MAX_ORDER_ALIASES {
            let prefix = build_grant_prefix(self.account);
            let grants = self.overlay.iter_prefix(&prefix, &prefix);
            let grant_ids: Vec<GrantId> =
                grants.map(|(_, value)| decode_value(value).expect(SCHEMA_INVARIANT)).chain([0]).collect();
            let entry = self.read_queue_value(order, |value| value.entry);
            let (current, revoked): (OrderAliases, _) = self
                .split_aliases(order)
                .1
                .into_iter()
                .partition(|alias| grant_ids.contains(&alias.grant_id));
            revoked.into_iter().for_each(|alias| self.delete_alias(entry, alias));
            self.write_aliases(order, current);
        }
        self.is_within_reserve() && self.split_aliases(order).1.len() < MAX_ORDER_ALIASES
    }

    /// Replaces the current signer's alias of `order`. A full list loses its oldest element.
    fn set_alias(&mut self, order: Order, alias: Option<Alias>) {
        let entry = self.read_queue_value(order, |value| value.entry);
        let (old_alias, mut aliases) = self.split_aliases(order);
        // A cancel would otherwise find the order twice.
        let alias = alias.filter(|(alias, _)| alias.order_id != entry.order_id);
        aliases.extend(alias.map(|(alias, _)| alias));
        self.write_aliases(order, aliases);
        if let Some(old_alias) = old_alias {
            self.delete_alias(entry, old_alias);
        }
        if let Some((alias, aliased)) = alias {
            self.invalidate_alias_cache();
            self.update_aliased_orders(entry.owner, alias, |orders| {
                orders.drain(..usize::from(orders.is_full()));
                orders.push(AliasedOrder { order_id: entry.order_id, ..aliased });
            });
        }
    }

    /// Returns the orders of `market`, or of all markets, that have the alias `order_id` for the current transaction.
    pub(crate) fn find_aliased_orders(&mut self, market: Option<MarketId>, order_id: OrderId) -> NamedOrders {
        let aliases = self.list_alias_ids(order_id);
        if aliases.is_empty() {
            return NamedOrders::new();
        }
        let orders = aliases.iter().flat_map(|alias| self.read_aliased_orders(*alias));
        let orders = orders
            .filter(|order| (order.valid_from..order.reused_at).contains(&self.order_origin.valid_from));
        let valid_from = orders.clone().map(|order| order.valid_from).max();
        let newest = orders.filter(|order| Some(order.valid_from) == valid_from);
        let read_order = |AliasedOrder { order_id, .. }| {
            let order = self.get_order(self.account, order_id)?;
            market.is_none_or(|market| market == order.level.market).then_some((order_id, order))
        };
        newest.filter_map(read_order).take(MAX_NAMED_ORDERS).collect()
    }

    /// Returns the aliased orders that a cancel or a cancel-all removes. A batch that goes on to replace such an order
    /// by its own ID, in `later_items`, repeats one that was aborted.
    pub(crate) fn select_aliased_orders(
        &mut self,
        market: Option<MarketId>,
        order_id: OrderId,
        later_items: &[Operation],
    ) -> NamedOrders {
        let mut orders = self.find_aliased_orders(market, order_id);
        orders.retain(|(id, order)| {
            let key = (order.level.market, *id);
            let is_replaced = later_items.iter().any(
                |item| matches!(*item, Operation::Replace { market, order_id, .. } if (market, order_id) == key),
            );
            // The chain of the alias has ended, so the order must follow that of the replacement.
            if is_replaced && self.has_version_4() {
                self.set_alias(*order, None);
            }
            !is_replaced
        });
        orders
    }

    /// Returns the open order `order_id` of the current account in `market`.
    pub(crate) fn find_order(&self, market: MarketId, order_id: OrderId) -> Option<Order> {
        let order = self.get_order(self.account, order_id)?;
        (order.level.market == market).then_some(order)
    }
}

impl TransactionContext<'_, '_, '_> {
    /// Returns the alias of the order that `item` replaces, if that ID is also an alias. The replacement may then be
    /// meant for the other order, so the chain of this one must still reach it.
    pub fn find_inherited_alias(&mut self, item: &Operation) -> Option<Alias> {
        let Operation::Replace { market, order_id, .. } = *item else { return None };
        let is_ambiguous = !self.ledger.find_aliased_orders(Some(market), order_id).is_empty();
        self.ledger.read_alias(order_id, self.ledger.find_order(market, order_id).filter(|_| is_ambiguous)?)
    }

    /// Follows the execution of `item`. `inherited` is the result of [`Self::find_inherited_alias`] before that.
    pub fn update_aliases(&mut self, item: &Operation, has_failed: bool, inherited: Option<Alias>) {
        match *item {
            _ if !self.ledger.has_version_3() => {}
            Operation::Place { order_id, .. } => self.ledger.end_aliases(order_id),
            Operation::Replace { market, order_id, new_order_id, .. } => {
                let is_voided = self.voided_orders.find_reason(market, new_order_id).is_some();
                let aliased = self.ledger.find_aliased_orders(Some(market), order_id);
                if !has_failed && aliased.is_empty() && inherited.is_none() {
                    return self.ledger.end_aliases(new_order_id);
                }
                let named = self.ledger.find_order(market, order_id);
                // The alias keeps its `valid_from`, so that a cancel which is earlier than this item still reaches it.
                if has_failed
                    && named.is_none()
                    && !is_voided
                    && order_id == new_order_id
                    && self.ledger.has_version_6()
                {
                    return;
                }
                // It must also keep the alias that a later replacement has given it.
                let is_spared = is_voided && order_id == new_order_id && self.ledger.has_version_6();
                let named = named.filter(|order| {
                    has_failed && !is_spared && inherited.is_none() && !self.ledger.is_later_order(*order)
                });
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
                    let mut can_alias = || index < MAX_NAMED_ORDERS && self.ledger.reserve_alias(order);
                    if is_voided || order_id != new_order_id && !can_alias() {
                        self.ledger.cancel_order(
                            self.ledger.account,
                            order_id,
                            order,
                            OrderEndReason::Cancelled,
                        );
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
