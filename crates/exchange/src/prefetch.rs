//! Predicts the keys that transactions read, so that their cache misses overlap. A prediction affects
//! only the speed; see `journal/exchange-layout.md`.

use jonquil_types::Address;

use crate::execution::Request;
use crate::ledger::Ledger;
use crate::schema::{
    InlineBytes, Level, LevelId, Order, QueueEntry, build_allowance_key, build_balance_key, build_grant_key,
    build_head_page_key, build_order_count_key, build_order_key,
};
use crate::{Operation, OrderId, QUOTE_ASSET, TimeInForce};

/// Transactions, or resting orders of a sweep, that are prefetched together.
pub const PREFETCH_BATCH_LENGTH: usize = 64;

/// The owner and the ID of an order to cancel, and the price of its replacement.
type NamedOrder = (Address, OrderId, Option<u64>);

fn list_named_keys(
    owner: Address,
    item: &Operation,
    keys: &mut Vec<InlineBytes>,
    orders: &mut Vec<NamedOrder>,
) {
    match *item {
        Operation::Transfer { to, asset, .. } => {
            keys.push(build_balance_key(to, QUOTE_ASSET));
            if asset != QUOTE_ASSET {
                keys.extend([build_balance_key(owner, asset), build_balance_key(to, asset)]);
            }
        }
        Operation::Place { market, order_id, side, price, .. } => keys.extend([
            build_order_key(owner, order_id),
            build_balance_key(owner, market.wrapping_add(1)),
            LevelId { market, side, price }.build_level_key(),
        ]),
        Operation::Replace { order_id, new_order_id, price, .. } => {
            keys.extend([build_order_key(owner, order_id), build_order_key(owner, new_order_id)]);
            orders.push((owner, order_id, Some(price)));
        }
        Operation::Cancel { order_id, .. } => {
            keys.push(build_order_key(owner, order_id));
            orders.push((owner, order_id, None));
        }
        _ => {}
    }
}

fn uses_order_count(item: &Operation) -> bool {
    match *item {
        Operation::Place { time_in_force, .. } => time_in_force != TimeInForce::Ioc,
        _ => matches!(item, Operation::Cancel { .. } | Operation::Replace { .. }),
    }
}

/// Returns the keys that cancelling `order` writes, except its own.
fn list_cancel_keys(owner: Address, Order { level, sequence, .. }: Order) -> [InlineBytes; 3] {
    [
        build_balance_key(owner, level.get_held_asset()),
        level.build_level_key(),
        level.build_queue_key(sequence),
    ]
}

impl Ledger<'_, '_> {
    /// The first pass loads the keys that the payloads name, and the second those that their orders name.
    pub fn prefetch_requests(&mut self, requests: &[Request]) {
        let (mut keys, mut orders) = (Vec::with_capacity(4 * requests.len()), Vec::new());
        for Request { signer, payload, .. } in requests {
            let Ok(payload) = payload else { continue };
            let owner = payload.delegation.map_or(*signer, |delegation| delegation.account);
            keys.extend(payload.delegation.map(|_| build_grant_key(owner, *signer)));
            keys.push(build_balance_key(owner, QUOTE_ASSET));
            if let Some(sponsor) = payload.sponsor {
                keys.extend([build_allowance_key(owner, sponsor), build_balance_key(sponsor, QUOTE_ASSET)]);
            }
            let items = payload.operation.get_items();
            if !self.is_version_1() {
                let grant_id = payload.delegation.map_or(0, |delegation| delegation.grant_id);
                keys.extend(items[0].is_order_operation().then(|| build_head_page_key(owner, grant_id)));
                keys.extend(items.iter().any(uses_order_count).then(|| build_order_count_key(owner)));
            }
            for item in items {
                list_named_keys(owner, item, &mut keys, &mut orders);
            }
        }
        self.overlay.prefetch_keys(&keys);
        keys.clear();
        for (owner, order_id, new_price) in orders {
            if let Some(order) = self.get_entry::<Order>(&build_order_key(owner, order_id)) {
                keys.extend(list_cancel_keys(owner, order));
                keys.extend((self.deposit > 0).then(|| build_balance_key(owner, order.level.market + 1)));
                keys.extend(new_price.map(|price| LevelId { price, ..order.level }.build_level_key()));
            }
        }
        self.overlay.prefetch_keys(keys);
    }

    pub fn prefetch_cancels(&mut self, owner: Address, orders: &[(OrderId, Order)]) {
        let order_keys = orders.iter().map(|&(order_id, _)| build_order_key(owner, order_id));
        let other_keys = orders.iter().flat_map(|&(_, order)| list_cancel_keys(owner, order));
        self.overlay.prefetch_keys(order_keys.chain(other_keys));
    }

    /// Returns the first 1 to `count` entries of a level with orders, and prefetches what filling them reads.
    pub fn read_queue(&mut self, level_id: LevelId, level: Level, count: usize) -> Vec<QueueEntry> {
        let mut entries = self.probe_queue(level_id, level, count);
        // With cancelled positions, a probe may find a single entry, and each match would cost `count` lookups.
        if 2 * entries.len() < count {
            let start_key = level_id.build_queue_key(level.min_sequence);
            let prefix = &start_key[..start_key.len() - size_of_val(&level.min_sequence)];
            let values = self.overlay.iter_prefix(prefix, &start_key).take(count);
            entries = values.map(|(_, value)| QueueEntry::decode_stored(value).0).collect();
        }
        self.overlay.prefetch_keys(entries.iter().flat_map(|entry| {
            let build_key = |asset| build_balance_key(entry.owner, asset);
            [
                build_order_key(entry.owner, entry.order_id),
                build_key(QUOTE_ASSET),
                build_key(level_id.market + 1),
            ]
        }));
        // A single fill usually leaves its order open.
        if count > 1 && !self.is_version_1() {
            self.overlay.prefetch_keys(entries.iter().map(|entry| build_order_count_key(entry.owner)));
        }
        entries
    }

    /// Looks up the first `count` sequences of a level. Unlike the steps of an iteration, the lookups overlap.
    fn probe_queue(&mut self, level_id: LevelId, level: Level, count: usize) -> Vec<QueueEntry> {
        let sequences = (level.min_sequence..level.next_sequence).take(count);
        let keys: Vec<_> = sequences.map(|sequence| level_id.build_queue_key(sequence)).collect();
        self.overlay.prefetch_keys(&keys);
        keys.iter()
            .filter_map(|key| Some(QueueEntry::decode_stored(self.overlay.get_value(key)?).0))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use jonquil_state::{OverlayBuilder, State};

    use super::*;
    use crate::Side;

    #[test]
    fn read_of_a_sparse_queue_returns_an_entry_for_every_two_probes() {
        let (level_id, order_count) = (LevelId { market: 0, side: Side::Buy, price: 1 }, 100);
        for stride in [1, 2, 3, 64] {
            let build_entry = |order_id| {
                let entry = QueueEntry { owner: jonquil_types::PublicKey([0; 32]), order_id };
                (
                    level_id.build_queue_key(order_id * stride),
                    entry.encode_value(Default::default(), &Default::default()),
                )
            };
            let state = State::from_entries((0..order_count).map(build_entry)).unwrap();
            let level = Level { next_sequence: order_count * stride, ..Level::default() };
            let entries = Ledger::new(&mut OverlayBuilder::new(&state)).read_queue(level_id, level, 64);
            assert!((32..=64).contains(&entries.len()), "{} entries at stride {stride}", entries.len());
            assert!(entries.iter().map(|entry| entry.order_id).eq(0..entries.len() as u64));
        }
    }
}
