//! Lets a transaction reach an order whose replacement with a new ID may never have executed.
//!
//! Such a replacement leaves no [alias](crate::aliases), and its signer cannot know that when it signs the next
//! transaction. So that one states the old ID, and execution decides. See `journal/former-ids.md`.
//!
//! Rules version 7 has no such replacement. This remains for stored blocks, and for the cancels of earlier libraries.

use std::io;

use arrayvec::ArrayVec;
use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::Timestamp;
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::execution::TransactionContext;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::Order;
use crate::{MarketId, Operation, OrderEndReason, OrderId};

pub const MAX_FORMER_IDS: usize = 221;
/// The encoded size of one [`FormerId`].
pub const FORMER_ID_BYTES: usize = 19;

/// States that the ID of an item may stand for the order `order_id`, if that has a `valid_from` below `signed_before`.
/// A cancel or cancel-all removes that order too. A successful place or replacement takes the ID for another order, so it
/// ends the statement: it raises that `valid_from` to `signed_before`, and at most to its own.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct FormerId {
    /// 0 outside a batch.
    pub item_index: u8,
    pub market: MarketId,
    #[serde_as(as = "DisplayFromStr")]
    pub order_id: OrderId,
    pub signed_before: Timestamp,
}

/// Appends at most [`MAX_FORMER_IDS`] to the encoded `payload`. They need rules version 6.
pub fn append_former_ids(payload: &mut Vec<u8>, former_ids: &[FormerId]) {
    if !former_ids.is_empty() {
        payload.push(former_ids.len() as u8);
        former_ids
            .iter()
            .try_for_each(|it| BorshSerialize::serialize(it, payload))
            .expect("a vector takes any value");
    }
}

/// Returns the number of former IDs in `suffix`, which follows a memo, or `None` if its length is invalid.
pub(crate) fn count_former_ids(suffix: &[u8]) -> Option<usize> {
    let Some((&count, records)) = suffix.split_first() else { return Some(0) };
    let count = usize::from(count);
    ((1..=MAX_FORMER_IDS).contains(&count) && records.len() == count * FORMER_ID_BYTES).then_some(count)
}

/// Returns `None` if the length of `suffix` is invalid.
pub(crate) fn read_former_ids(suffix: &[u8], operation: &Operation) -> Option<io::Result<Vec<FormerId>>> {
    let read_record = |record: &[u8]| {
        let former @ FormerId { item_index, .. } = borsh::from_slice(record)?;
        match operation.get_items().get(usize::from(item_index)) {
            Some(
                Operation::Place { .. }
                | Operation::Replace { .. }
                | Operation::Cancel { .. }
                | Operation::CancelAll { .. },
            ) => Ok(former),
            _ => Err(io::Error::other(format!(
                "a former ID has item_index {item_index}, which is no place, replace, cancel or cancel-all"
            ))),
        }
    };
    Some(match count_former_ids(suffix)? {
        0 => Ok(Vec::new()),
        _ => suffix[1..].chunks(FORMER_ID_BYTES).map(read_record).collect(),
    })
}

impl Ledger<'_, '_> {
    /// Returns the orders that had the ID or the alias of `former` at its time.
    fn find_former_orders(&mut self, former: FormerId) -> ArrayVec<(OrderId, Order), 3> {
        let valid_from = self.order_origin.valid_from;
        // An alias that begins or ends at that time shows that the replacement has executed, and has maintained it.
        let times = [Timestamp(former.signed_before.0.saturating_sub(1)), former.signed_before];
        let [mut aliased, still_aliased] = times.map(|time| {
            self.order_origin.valid_from = time;
            self.find_aliased_orders(Some(former.market), former.order_id)
        });
        self.order_origin.valid_from = valid_from;
        aliased.retain(|order| still_aliased.contains(order));
        let named = self.find_order(former.market, former.order_id).map(|order| (former.order_id, order));
        let is_former = |&(_, order): &(OrderId, Order)| {
            self.read_queue_value(order, |value| value.origin.valid_from) < former.signed_before
        };
        named.into_iter().chain(aliased).filter(is_former).collect()
    }
}

impl<'a> TransactionContext<'a, '_, '_> {
    fn iter_former_ids(&self) -> impl Iterator<Item = FormerId> + use<'a> {
        let item_index = self.item_index;
        self.former_ids.iter().copied().filter(move |it| usize::from(it.item_index) == item_index)
    }

    /// Cancels the orders with a former ID of the current item, and returns their count. Like an alias, a former ID spares
    /// an order that one of `later_items` replaces, so that a batch can be repeated.
    pub fn cancel_former_orders(&mut self, later_items: &[Operation]) -> u32 {
        let mut order_count = 0;
        for former in self.iter_former_ids() {
            for (order_id, order) in self.ledger.find_former_orders(former) {
                let key = (former.market, order_id);
                let replaces_order = |item: &Operation| matches!(*item, Operation::Replace { market, order_id, .. } if (market, order_id) == key);
                if !later_items.iter().any(replaces_order) {
                    self.ledger.cancel_order(self.owner, order_id, order, OrderEndReason::Cancelled);
                    order_count += 1;
                }
            }
        }
        order_count
    }

    /// Call it when the current item has placed an order. A pending cancel of that one must spare the former orders.
    pub fn end_former_ids(&mut self) {
        for former in self.iter_former_ids() {
            // An order with a `valid_from` in the future would get no alias.
            let valid_from = former.signed_before.min(self.ledger.order_origin.valid_from);
            for (_, order) in self.ledger.find_former_orders(former) {
                self.ledger.tables.queues.update_value(
                    self.ledger.overlay,
                    &order.get_queue_key(),
                    |value| {
                        let origin = &mut value.as_mut().expect(SCHEMA_INVARIANT).origin;
                        origin.valid_from = origin.valid_from.max(valid_from);
                    },
                );
            }
        }
    }
}
