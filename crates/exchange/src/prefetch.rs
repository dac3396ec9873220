//! Predicts the keys that transactions read, so that their cache misses overlap. A prediction affects
//! only the speed; see `journal/exchange-layout.md`.

use crate::execution::Request;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{
    LevelId, Order, QueueEntry, build_balance_key, build_order_key, concatenate_parts, decode_value,
};
use crate::{Operation, QUOTE_ASSET};

/// Transactions, or resting orders of a sweep, that are prefetched together.
pub const PREFETCH_BATCH_LENGTH: usize = 64;

impl Ledger<'_, '_> {
    /// The first pass loads the keys that the payloads name, and the second those that their orders name.
    pub fn prefetch_requests(&mut self, requests: &[Request]) {
        let (mut keys, mut open_orders) = (Vec::with_capacity(4 * requests.len()), Vec::new());
        for &Request { signer, operation } in requests {
            let Ok(operation) = operation else { continue };
            match operation {
                Operation::Transfer { to, asset, .. } => {
                    keys.extend([build_balance_key(signer, asset), build_balance_key(to, asset)]);
                }
                Operation::Place { market, order_id, side, price, .. } => keys.extend([
                    build_order_key(signer, order_id),
                    build_balance_key(signer, QUOTE_ASSET),
                    build_balance_key(signer, market.wrapping_add(1)),
                    LevelId { market, side, price }.build_level_key(),
                ]),
                Operation::Replace { order_id, new_order_id, price, .. } => {
                    keys.extend([build_order_key(signer, order_id), build_order_key(signer, new_order_id)]);
                    open_orders.push((signer, order_id, Some(price)));
                }
                Operation::Cancel { order_id, .. } => {
                    keys.push(build_order_key(signer, order_id));
                    open_orders.push((signer, order_id, None));
                }
            }
        }
        self.overlay.prefetch_keys(&keys);
        keys.clear();
        for (owner, order_id, new_price) in open_orders {
            if let Some(Order { level, sequence, .. }) = self.get_entry(&build_order_key(owner, order_id)) {
                let balance_key = build_balance_key(owner, level.compute_hold(0).0);
                keys.extend([balance_key, level.build_level_key(), level.build_queue_key(sequence)]);
                keys.extend(new_price.map(|price| LevelId { price, ..level }.build_level_key()));
            }
        }
        self.overlay.prefetch_keys(keys);
    }

    /// Returns the first `count` entries of a level that has that many, and prefetches what filling them reads.
    pub fn read_queue(&mut self, level_id: LevelId, min_sequence: u64, count: usize) -> Vec<QueueEntry> {
        let start_key = level_id.build_queue_key(min_sequence);
        if count == 1
            && let Some(entry) = self.get_entry(&start_key)
        {
            return vec![entry];
        }
        let (mut entries, mut keys) = (Vec::with_capacity(count), Vec::with_capacity(4 * count));
        for (queue_key, value) in self.overlay.iter_from(&start_key).take(count) {
            let entry: QueueEntry = decode_value(value).expect(SCHEMA_INVARIANT);
            keys.extend([
                concatenate_parts(&[queue_key]),
                build_order_key(entry.owner, entry.order_id),
                build_balance_key(entry.owner, QUOTE_ASSET),
                build_balance_key(entry.owner, level_id.market + 1),
            ]);
            entries.push(entry);
        }
        self.overlay.prefetch_keys(keys);
        entries
    }
}
