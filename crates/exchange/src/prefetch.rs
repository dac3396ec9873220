//! Predicts the keys that transactions read, so that their cache misses overlap. A prediction affects
//! only the speed; see `journal/exchange-layout.md`.

use jonquil_state::{OverlayBuilder, TypedKey, TypedTable};
use jonquil_types::Address;

use crate::execution::Request;
use crate::ledger::Ledger;
use crate::schema::{
    InlineBytes, Level, LevelId, Order, QueueEntry, build_allowance_key, build_grant_key, build_index_key,
};
use crate::tables::{BalanceKey, HeadPageKey, OrderCountKey, OrderKey, QueueKey};
use crate::{MarketId, Operation, OrderId, QUOTE_ASSET};

/// Transactions, or resting orders of a sweep, that are prefetched together.
pub const PREFETCH_BATCH_LENGTH: usize = 64;
/// This many lookups of a queue are not worth a prefetch.
const MAX_SEQUENTIAL_PROBES: usize = 2;

/// The owner and the ID of an order to cancel, and the price of its replacement.
type NamedOrder = (Address, OrderId, Option<u64>);

/// The keys of one pass, by table.
#[derive(Default)]
pub struct KeyLists {
    balances: Vec<BalanceKey>,
    orders: Vec<OrderKey>,
    levels: Vec<LevelId>,
    queues: Vec<QueueKey>,
    order_counts: Vec<OrderCountKey>,
    head_pages: Vec<HeadPageKey>,
    others: Vec<InlineBytes>,
}

impl KeyLists {
    fn push_named_keys(&mut self, owner: Address, item: &Operation, orders: &mut Vec<NamedOrder>) {
        match *item {
            Operation::Transfer { to, asset, .. } => {
                self.balances.push(BalanceKey(to, QUOTE_ASSET));
                if asset != QUOTE_ASSET {
                    self.balances.extend([BalanceKey(owner, asset), BalanceKey(to, asset)]);
                }
            }
            Operation::Place { market, order_id, side, price, time_in_force, .. } => {
                self.orders.push(OrderKey(owner, order_id));
                self.balances.push(BalanceKey(owner, market.wrapping_add(1)));
                self.levels.extend(time_in_force.can_rest().then_some(LevelId { market, side, price }));
            }
            Operation::Replace { order_id, new_order_id, price, .. } => {
                self.orders.push(OrderKey(owner, order_id));
                self.orders.extend((new_order_id != order_id).then_some(OrderKey(owner, new_order_id)));
                orders.push((owner, order_id, Some(price)));
            }
            Operation::Cancel { order_id, .. } => {
                self.orders.push(OrderKey(owner, order_id));
                orders.push((owner, order_id, None));
            }
            _ => {}
        }
    }
}

fn uses_order_count(item: &Operation) -> bool {
    match *item {
        Operation::Place { time_in_force, .. } => time_in_force.can_rest(),
        _ => matches!(item, Operation::Cancel { .. } | Operation::Replace { .. }),
    }
}

fn load_table_keys<K: TypedKey>(table: &mut TypedTable<K>, overlay: &mut OverlayBuilder, keys: &mut Vec<K>) {
    if !keys.is_empty() {
        table.prefetch_keys(overlay, keys);
        keys.clear();
    }
}

impl Ledger<'_, '_> {
    /// Loads and clears `predicted_keys`.
    fn load_predicted_keys(&mut self) {
        let Self { predicted_keys: keys, tables, overlay, .. } = self;
        load_table_keys(&mut tables.balances, overlay, &mut keys.balances);
        load_table_keys(&mut tables.orders, overlay, &mut keys.orders);
        load_table_keys(&mut tables.levels, overlay, &mut keys.levels);
        load_table_keys(&mut tables.queues, overlay, &mut keys.queues);
        load_table_keys(&mut tables.order_counts, overlay, &mut keys.order_counts);
        load_table_keys(&mut tables.head_pages, overlay, &mut keys.head_pages);
        if !keys.others.is_empty() {
            overlay.prefetch_keys(keys.others.drain(..));
        }
    }

    /// The first pass loads the keys that the payloads name, and the second those that their orders name.
    pub fn prefetch_requests(&mut self, requests: &[Request]) {
        let (is_version_1, keys) = (self.is_version_1(), &mut self.predicted_keys);
        let mut orders = Vec::with_capacity(requests.len());
        for Request { signer, payload, .. } in requests {
            let Ok(payload) = payload else { continue };
            let owner = payload.delegation.map_or(*signer, |delegation| delegation.account);
            if payload.delegation.is_some() {
                keys.others.push(build_grant_key(owner, *signer));
            }
            keys.balances.push(BalanceKey(owner, QUOTE_ASSET));
            if let Some(sponsor) = payload.sponsor {
                keys.others.push(build_allowance_key(owner, sponsor));
                keys.balances.push(BalanceKey(sponsor, QUOTE_ASSET));
            }
            let items = payload.operation.get_items();
            if !is_version_1 && items[0].is_order_operation() {
                let grant_id = payload.delegation.map_or(0, |delegation| delegation.grant_id);
                keys.head_pages.push(HeadPageKey(owner, grant_id));
                keys.order_counts.extend(items.iter().any(uses_order_count).then_some(OrderCountKey(owner)));
            }
            items.iter().for_each(|item| keys.push_named_keys(owner, item, &mut orders));
        }
        self.load_predicted_keys();
        for (owner, order_id, new_price) in orders {
            if let Some(order) = self.get_order(owner, order_id) {
                self.predict_cancel_keys(owner, order_id, order);
                self.predicted_keys.levels.extend(new_price.map(|price| LevelId { price, ..order.level }));
            }
        }
        self.load_predicted_keys();
    }

    /// Predicts the keys that cancelling `order` writes, except its own and those of its account.
    fn predict_cancel_keys(&mut self, owner: Address, order_id: OrderId, order: Order) {
        self.predict_index_key(QueueEntry { owner, order_id }, order.level.market);
        let keys = &mut self.predicted_keys;
        if self.deposit > 0 || order.level.get_held_asset() != QUOTE_ASSET {
            keys.balances.push(BalanceKey(owner, order.level.market + 1));
        }
        keys.levels.push(order.level);
        keys.queues.push(order.get_queue_key());
    }

    fn predict_index_key(&mut self, QueueEntry { owner, order_id }: QueueEntry, market: MarketId) {
        if self.has_version_5() && self.read_order_count(owner).has_index {
            self.predicted_keys.others.push(build_index_key(owner, market, order_id));
        }
    }

    pub fn prefetch_cancels(&mut self, owner: Address, orders: &[(OrderId, Order)]) {
        for &(order_id, order) in orders {
            self.predicted_keys.orders.push(OrderKey(owner, order_id));
            self.predict_cancel_keys(owner, order_id, order);
        }
        self.load_predicted_keys();
    }

    /// Returns up to `count` entries with `prefix`, from `start` on.
    pub fn list_queue_entries(&mut self, prefix: &[u8], start: &[u8], count: usize) -> Vec<QueueEntry> {
        let values = self.tables.queues.iter_prefix(self.overlay, (prefix, start), QueueKey::decode_key);
        let entries;
        (self.predicted_keys.queues, entries) =
            values.take(count).map(|(key, value)| (key, value.entry)).unzip();
        self.load_predicted_keys();
        entries
    }

    /// Returns the first 1 to `count` entries of a level with orders, and prefetches what filling them reads.
    pub fn read_queue(&mut self, level_id: LevelId, level: Level, count: usize) -> Vec<QueueEntry> {
        let mut entries = self.probe_queue(level_id, level, count);
        // With cancelled positions, a probe may find a single entry, and each match would cost `count` lookups.
        if 2 * entries.len() < count {
            let start_key = level_id.build_queue_key(level.min_sequence);
            let prefix = &start_key[..start_key.len() - size_of_val(&level.min_sequence)];
            entries = self.list_queue_entries(prefix, &start_key, count);
        }
        // The few keys of a single fill are not worth the passes.
        if entries.len() > 1 {
            let (has_counts, keys) = (!self.is_version_1(), &mut self.predicted_keys);
            for &QueueEntry { owner, order_id } in &entries {
                keys.orders.push(OrderKey(owner, order_id));
                keys.balances
                    .extend([QUOTE_ASSET, level_id.market + 1].map(|asset| BalanceKey(owner, asset)));
                keys.order_counts.extend(has_counts.then_some(OrderCountKey(owner)));
            }
            self.load_predicted_keys();
            entries.iter().for_each(|entry| self.predict_index_key(*entry, level_id.market));
            self.load_predicted_keys();
        }
        entries
    }

    /// Looks up the first `count` sequences of a level. Unlike the steps of an iteration, the lookups overlap. It finds
    /// nothing in a level so sparse that most lookups would fail.
    fn probe_queue(&mut self, level_id: LevelId, level: Level, count: usize) -> Vec<QueueEntry> {
        let keys = (level.min_sequence..level.next_sequence).take(count).map(|it| QueueKey(level_id, it));
        if count > MAX_SEQUENTIAL_PROBES {
            if level.next_sequence - level.min_sequence > 2 * u64::from(level.order_count) {
                return Vec::new();
            }
            self.predicted_keys.queues.extend(keys.clone());
            self.load_predicted_keys();
        }
        keys.filter_map(|key| self.tables.queues.read_value(self.overlay, &key, |value| value.entry))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use jonquil_state::State;

    use super::*;
    use crate::Side;

    #[test]
    fn read_of_a_sparse_queue_returns_an_entry_for_every_two_probes() {
        let (level_id, order_count) = (LevelId { market: 0, side: Side::Buy, price: 1 }, 100);
        for stride in [1, 2, 3, 64] {
            let build_entry = |order_id| {
                let entry = QueueEntry { owner: jonquil_types::PublicKey([0; 32]), order_id };
                let (origin, aliases, deposit, mut bytes) = Default::default();
                crate::schema::QueueValue { entry, origin, aliases, deposit }.append_to(&mut bytes);
                (level_id.build_queue_key(order_id * stride), bytes)
            };
            let state = State::from_entries((0..order_count).map(build_entry)).unwrap();
            let level = Level { next_sequence: order_count * stride, ..Level::default() };
            let entries = Ledger::new(&mut OverlayBuilder::new(&state)).read_queue(level_id, level, 64);
            assert!((32..=64).contains(&entries.len()), "{} entries at stride {stride}", entries.len());
            assert!(entries.iter().map(|entry| entry.order_id).eq(0..entries.len() as u64));
        }
    }
}
