//! Cancels the open orders of closed markets at the start of each block.

use jonquil_types::PublicKey;

use crate::budget::Step;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::prefetch::PREFETCH_BATCH_LENGTH;
use crate::schema::{CLOSING_MARKET_TAG, QUEUE_TAG, QueueEntry, build_numbered_key, get_key_suffix};
use crate::{MAX_BLOCK_CANCELS, MarketId, OrderEndReason};

/// Orders of closed markets that one block cancels. The rest of its cancels remains to the transactions.
pub const MAX_BLOCK_CLOSED_ORDERS: u32 = MAX_BLOCK_CANCELS / 4;

impl Ledger<'_, '_> {
    /// Returns up to `count` orders of `market`: bids, then asks, each in matching order.
    pub(crate) fn list_market_orders(&mut self, market: MarketId, count: usize) -> Vec<QueueEntry> {
        let prefix = build_numbered_key(QUEUE_TAG, market);
        self.list_queue_entries(&prefix, &prefix, count)
    }

    pub(crate) fn begin_closing(&mut self, market: MarketId) {
        if !self.list_market_orders(market, 1).is_empty() {
            self.put_entry(&build_numbered_key(CLOSING_MARKET_TAG, market), &());
        }
    }

    fn find_closing_market(&mut self) -> Option<MarketId> {
        let (key, _) = self.overlay.iter_prefix(&[CLOSING_MARKET_TAG], &[CLOSING_MARKET_TAG]).next()?;
        Some(MarketId::from_be_bytes(get_key_suffix(key).expect(SCHEMA_INVARIANT)))
    }

    /// Returns at a limit, or once no closed market has an order.
    pub(crate) fn cancel_closed_orders(&mut self) {
        let mut order_count = 0;
        self.budget.begin_transaction(PublicKey([0; 32]), 0);
        while let Some(market) = self.find_closing_market() {
            let entries = self.list_market_orders(market, PREFETCH_BATCH_LENGTH);
            if entries.is_empty() {
                self.end_closing(market);
            }
            for QueueEntry { owner, order_id } in entries {
                if order_count == MAX_BLOCK_CLOSED_ORDERS || !self.budget.take_step(Step::Cancel) {
                    return;
                }
                (self.account, order_count) = (owner, order_count + 1);
                let order = self.find_order(market, order_id).expect(SCHEMA_INVARIANT);
                self.cancel_order(owner, order_id, order, OrderEndReason::MarketClosed);
                self.flush_order_count();
                self.delete_unused_balances();
            }
        }
    }

    pub(crate) fn end_closing(&mut self, market: MarketId) {
        self.overlay.delete_value(&build_numbered_key(CLOSING_MARKET_TAG, market));
    }
}
