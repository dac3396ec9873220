//! The abandoned replacements of a session that change an order ID. The chain stores no alias for them, so a cancel of the
//! new ID would leave the old order open.

use std::collections::BTreeMap;

use jonquil_exchange::{BatchMode, MAX_BATCH_ITEMS, MarketId, Operation, OrderId, Payload};
use jonquil_types::Transaction;

/// Beyond it, the lowest new IDs are forgotten.
const MAX_RENAMING_COUNT: usize = 4096;

/// Maps each new ID to the old one.
#[derive(Default)]
pub(super) struct Renamings(BTreeMap<(MarketId, OrderId), OrderId>);

impl Renamings {
    pub fn record_abandonment(&mut self, transaction: &Transaction) {
        let Ok(payload) = Payload::from_bytes(transaction.get_payload()) else { return };
        for item in payload.operation.get_items() {
            if let Operation::Replace { market, order_id, new_order_id, .. } = *item {
                self.insert_renaming(market, order_id, new_order_id);
            }
        }
    }

    fn insert_renaming(&mut self, market: MarketId, old_id: OrderId, new_id: OrderId) {
        self.0.extend((old_id != new_id).then_some(((market, new_id), old_id)));
        if self.0.len() > MAX_RENAMING_COUNT {
            self.0.pop_first();
        }
    }

    /// From now on `order_id` may name another order.
    fn forget_id(&mut self, market: MarketId, order_id: OrderId) {
        self.0.retain(|key, old_id| key.0 != market || ![key.1, *old_id].contains(&order_id));
    }

    /// Returns the cancels of the old IDs that the cancels of the confirmed `transaction` have missed.
    pub fn record_confirmation(&mut self, transaction: &Transaction) -> Vec<Payload> {
        let decode_payload = || Payload::from_bytes(transaction.get_payload());
        let Some(Ok(payload)) = (!self.0.is_empty()).then(decode_payload) else { return Vec::new() };
        let mut cancels = Vec::new();
        for item in payload.operation.get_items() {
            match *item {
                Operation::Place { market, order_id, .. } => self.forget_id(market, order_id),
                Operation::Replace { market, order_id, new_order_id, .. } if order_id != new_order_id => {
                    if self.0.contains_key(&(market, order_id)) {
                        self.insert_renaming(market, order_id, new_order_id);
                    } else {
                        self.forget_id(market, new_order_id);
                    }
                }
                Operation::Cancel { market, mut order_id } => {
                    while let Some(old_id) = self.0.remove(&(market, order_id)) {
                        order_id = old_id;
                        cancels.push(Operation::Cancel { market, order_id });
                    }
                }
                _ => {}
            }
        }
        let build_payload = |items: &[Operation]| Payload {
            operation: Operation::Batch { mode: BatchMode::PerItem, items: items.to_vec() },
            memo: Vec::new(),
            ..payload.clone()
        };
        cancels.chunks(MAX_BATCH_ITEMS).map(build_payload).collect()
    }
}
