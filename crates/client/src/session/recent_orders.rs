//! Finds the orders that a cancel misses because the clock has stepped back between their signings.

use std::collections::{BTreeMap, VecDeque};

use jonquil_exchange::{CLOCK_SKEW_ALLOWANCE, FormerId, Operation};
use jonquil_types::Timestamp;

use super::order_log::{LoggedOrder, MissedOrders, OrderLog, RETENTION, SignedOrder};

/// 5 MB. Beyond it, the oldest orders are forgotten.
const MAX_ORDER_COUNT: usize = 1 << 17;

/// The orders that any number of signers have signed in the last 125 s, in any session or none. An order is *ahead* once
/// the clock steps back before the time of its signing, so one that is post-dated on purpose is not.
#[derive(Default)]
pub struct RecentOrders {
    /// The time of signing, in ascending order, and the signer.
    orders: VecDeque<(Timestamp, u64, LoggedOrder)>,
    ahead_orders: BTreeMap<u64, OrderLog>,
    /// The latest time of signing among `ahead_orders`.
    ahead_until: Timestamp,
    /// The highest recent reading of the clock.
    latest_time: Timestamp,
    /// That of the latest signing which was not post-dated.
    last_valid_from: Timestamp,
    time_before_step: Timestamp,
}

impl RecentOrders {
    /// Takes a reading of the clock from another signing of the process.
    pub fn record_time(&mut self, time: Timestamp) {
        self.latest_time = self.latest_time.clamp(time, time + RETENTION);
    }

    /// Returns the last `valid_from` before the latest step back of over 125 s up to a signing with `valid_from`, or 0.
    pub fn get_time_before_step(&self, valid_from: Timestamp) -> Timestamp {
        if self.last_valid_from > valid_from + RETENTION {
            self.last_valid_from
        } else {
            self.time_before_step
        }
    }

    fn advance_clock(&mut self, now: Timestamp) {
        self.record_time(now);
        // Their `valid_from` can exceed that of a cancel for 5 s more, and the clock can step back again.
        if self.ahead_until + RETENTION <= now {
            self.ahead_orders.clear();
        }
        let count = match self.orders.back() {
            Some(last) if last.0 > now => self.orders.partition_point(|item| item.0 <= now),
            _ => self.orders.len(),
        };
        // No node has accepted an order that is further ahead.
        for (signed_at, signer_id, order) in
            self.orders.drain(count..).filter(|item| item.0 - now <= RETENTION)
        {
            self.ahead_orders.entry(signer_id).or_default().insert_order(order);
            self.ahead_until = self.ahead_until.max(signed_at);
        }
        self.orders.drain(..count.saturating_sub(MAX_ORDER_COUNT));
        while self.orders.pop_front_if(|item| now - item.0 > RETENTION).is_some() {}
    }

    /// Call it for each signing. A cancel voids only orders with a lower `valid_from`, so a further one must follow the
    /// returned orders. `signer_id` names a key with its delegation.
    pub fn record_operation(
        &mut self,
        signer_id: u64,
        valid_from: Timestamp,
        operation: &Operation,
        former_ids: &[FormerId],
        now: Timestamp,
    ) -> MissedOrders {
        self.advance_clock(now);
        if valid_from <= now {
            (self.time_before_step, self.last_valid_from) =
                (self.get_time_before_step(valid_from), valid_from);
        }
        // After a small step back, `valid_from` still follows the earlier reading.
        let follows_earlier_time = valid_from <= now && now < self.latest_time;
        let signed_at = if follows_earlier_time { now.max(valid_from + CLOCK_SKEW_ALLOWANCE) } else { now };
        self.orders.extend(
            LoggedOrder::iter_orders(valid_from, operation).map(|order| (signed_at, signer_id, order)),
        );
        // The orders stay, because this cancel may never be submitted.
        let log = self.ahead_orders.get(&signer_id);
        log.map(|log| log.find_missed_orders(valid_from, operation, former_ids)).unwrap_or_default()
    }

    /// Returns the orders of `signer_id` that are ahead, and that a cancel with `valid_from` cannot void.
    pub fn list_ahead_orders(
        &mut self,
        signer_id: u64,
        valid_from: Timestamp,
        now: Timestamp,
    ) -> Vec<SignedOrder> {
        self.advance_clock(now);
        self.ahead_orders.get(&signer_id).map(|log| log.list_orders(valid_from)).unwrap_or_default()
    }
}
