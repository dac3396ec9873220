//! Abandons the transactions of a session whose windows have ended.

use std::ops::Bound::{Excluded, Unbounded};

use jonquil_types::Timestamp;
use jonquil_types::limits::MAX_VALIDITY_WINDOW;

use super::gate::{Reason, compute_margin};
use super::{Session, State};

#[derive(Default)]
pub(super) struct Expiries {
    /// The latest verified block time that a router has applied.
    pub block_time: Timestamp,
    /// No retained transaction has a lower `expires_at`.
    pub min_expires_at: Timestamp,
    /// The block times that have ended a submitted transaction since the last confirmation.
    pub expiry_count: u32,
    /// The highest sum of a block time and its margin.
    max_margin_end: Timestamp,
}

impl State {
    fn abandon_ended_slots(&mut self, block_time: Timestamp, applies_margin: bool) {
        let ended = self.retained.range(..).filter(|(_, slot)| slot.expires_at <= block_time);
        let first_submitted =
            ended.clone().find(|(_, slot)| slot.transaction.is_some()).map(|(time, _)| *time);
        for time in Vec::from_iter(ended.map(|(time, _)| *time)) {
            self.abandon_slot(time, Reason::Ended { block_time });
        }
        let Some(first_time) = first_submitted.filter(|_| applies_margin) else { return };
        let margin = compute_margin(self.expiries.expiry_count);
        self.expiries.expiry_count += 1;
        self.expiries.max_margin_end = self.expiries.max_margin_end.max(block_time + margin);
        let successors = self.retained.range((Excluded(first_time), Unbounded));
        let expiring = successors.take_while(|(_, slot)| slot.expires_at < block_time + margin);
        for time in Vec::from_iter(expiring.map(|(time, _)| *time)) {
            self.abandon_slot(time, Reason::Margin { block_time, margin });
        }
    }
}

impl Session {
    /// Abandons what has ended at the verified `block_time`. With `applies_margin`, also the successors that would end before
    /// a block has their skip: in a busy session each would otherwise block the next until that ends too, without end.
    pub(crate) fn apply_block_time(&self, block_time: Timestamp, applies_margin: bool) {
        let mut state = self.0.state.lock();
        state.expiries.block_time = state.expiries.block_time.max(block_time);
        if state.expiries.min_expires_at <= block_time {
            state.abandon_ended_slots(block_time, applies_margin);
            let end_times = state.retained.values().map(|slot| slot.expires_at);
            state.expiries.min_expires_at = end_times.min().unwrap_or(Timestamp(u64::MAX));
        }
    }

    /// Whether the transaction at `valid_from` is abandoned, and has ended or is within a margin.
    pub(crate) fn is_expired(&self, valid_from: Timestamp, expires_at: Timestamp) -> bool {
        let state = self.0.state.lock();
        expires_at <= state.expiries.block_time
            || expires_at < state.expiries.max_margin_end && state.is_abandoned(valid_from)
    }

    /// Bounds the memory of a session whose transactions no router has. `now` is the local clock. Nodes accept no
    /// transaction of a clock that is further ahead than this assumes.
    pub(crate) fn evict_old_slots(&self, now: Timestamp) {
        let (block_time, mut state) = (now - MAX_VALIDITY_WINDOW, self.0.state.lock());
        let last_valid_from = block_time - MAX_VALIDITY_WINDOW;
        let unrouted = state.retained.range(..=last_valid_from).filter(|(_, slot)| slot.router_count == 0);
        for time in Vec::from_iter(unrouted.map(|(time, _)| *time)) {
            state.abandon_slot(time, Reason::Ended { block_time });
        }
        state.forget_abandoned_orders(last_valid_from);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use jonquil_exchange::{Operation, Payload};
    use jonquil_types::testing::derive_account_key;
    use jonquil_types::{ChainId, Timestamp};

    use crate::{TransactionSigner, build_default_window};

    #[test]
    fn only_old_slots_without_a_router_are_evicted() {
        let session = TransactionSigner::new(derive_account_key(0, 0), ChainId::default()).create_session();
        let (payload, start) =
            (Payload::from(Operation::Cancel { market: 0, order_id: 1 }), Timestamp(1 << 50));
        let transactions = [0, 1, 100, 3600].map(|seconds| {
            session
                .sign_payload(&payload, build_default_window(start + Duration::from_secs(seconds)))
                .unwrap()
        });
        session.record_submission(&transactions[0], true);
        session.evict_old_slots(start + Duration::from_secs(300));
        let state = session.0.state.lock();
        let is_retained = transactions.map(|it| state.retained.get(&it.get_window().valid_from).is_some());
        assert_eq!(is_retained, [true, false, true, true]);
    }
}
