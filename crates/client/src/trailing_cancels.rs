//! The recent orders of this process, and the trailing cancels that every submission of a cancel takes along.
//!
//! Only the threads of callers take these locks, as with the registry of sessions.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{LazyLock, MutexGuard};
use std::time::Duration;

use foldhash::quality::RandomState;
use jonquil_api::locks::Mutex;
use jonquil_exchange::{Delegation, Payload};
use jonquil_types::{Address, Timestamp, Transaction, TransactionId, hash_parts};
use tokio::time::{Instant, sleep};

use crate::routing::{Event, Router};
use crate::session::{RecentOrders, SignedOrder};
use crate::signing::get_reserved_time;
use crate::{Client, SigningError, TransactionSigner, reserve_window};

const SHARD_COUNT: usize = 64;
const ACCEPTANCE_POLL_INTERVAL: Duration = Duration::from_millis(50);

static SHARDS: LazyLock<[Mutex<Shard>; SHARD_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|_| Mutex::default()));

#[derive(Default)]
struct Shard {
    hasher: RandomState,
    orders: RecentOrders,
    /// The key is the `expires_at` and the ID of the caller's cancel.
    cancels: BTreeMap<(Timestamp, TransactionId), Vec<Transaction>>,
}

fn lock_shard(signer: Address) -> MutexGuard<'static, Shard> {
    SHARDS[usize::from(signer.0[0]) % SHARD_COUNT].lock()
}

fn get_cancel_key(transaction: &Transaction) -> (Timestamp, TransactionId) {
    (transaction.get_window().expires_at, transaction.get_id())
}

impl Shard {
    fn compute_signer_id(&self, signer: &TransactionSigner, delegation: Option<Delegation>) -> u64 {
        self.hasher.hash_one((
            signer.chain_id,
            signer.get_address(),
            delegation.map(|it| (it.account, it.grant_id)),
        ))
    }

    fn record_transaction(
        &mut self,
        signer: &TransactionSigner,
        payload: &Payload,
        transaction: &Transaction,
        now: Timestamp,
    ) -> Result<(), SigningError> {
        while self.cancels.first_key_value().is_some_and(|((expires_at, _), _)| *expires_at <= now) {
            self.cancels.pop_first();
        }
        let (signer_id, valid_from) =
            (self.compute_signer_id(signer, payload.delegation), transaction.get_window().valid_from);
        for (operation, window) in
            self.orders.record_operation(signer_id, valid_from, &payload.operation, now)
        {
            let bytes =
                Payload { sponsor: payload.sponsor, delegation: payload.delegation, ..operation.into() }
                    .to_bytes();
            // A repeated cancel gets the same transaction, which costs one fee.
            let digest = hash_parts(&[&window.valid_from.0.to_le_bytes(), &bytes]);
            let cancel = signer.sign_bytes(&bytes, u64::from_le_bytes(digest.0.as_chunks().0[0]), window)?;
            tracing::warn!(id = %cancel.get_id(), "the clock stepped back; signed a cancel of the orders that are ahead");
            self.cancels.entry(get_cancel_key(transaction)).or_default().push(cancel);
        }
        Ok(())
    }

    fn list_cancels(&self, transaction: &Transaction) -> Vec<Transaction> {
        self.cancels.get(&get_cancel_key(transaction)).cloned().unwrap_or_default()
    }
}

pub(crate) fn list_trailing_cancels(transaction: &Transaction) -> Vec<Transaction> {
    lock_shard(transaction.get_signer()).list_cancels(transaction)
}

impl TransactionSigner {
    /// Records the orders of `transaction`, which has `payload`, and signs its trailing cancels. Every signing ends here.
    pub(crate) fn track_orders(
        &self,
        payload: &Payload,
        transaction: Transaction,
    ) -> Result<Transaction, SigningError> {
        let mut shard = lock_shard(self.get_address());
        let now = Timestamp::read_system_clock();
        shard.orders.record_time(get_reserved_time().max(now));
        shard.record_transaction(self, payload, &transaction, now)?;
        Ok(transaction)
    }

    /// Returns the orders that this process signed before a step back of the clock, and that a cancel with the current
    /// time does not void. A client follows such a cancel with a later one.
    pub fn list_post_dated_orders(&self) -> Vec<SignedOrder> {
        let mut shard = lock_shard(self.get_address());
        let signer_id = shard.compute_signer_id(self, self.delegation);
        shard.orders.list_ahead_orders(signer_id, reserve_window().valid_from, Timestamp::read_system_clock())
    }
}

impl Client {
    pub(crate) fn submit_trailing_cancels(&self, cancels: &[Transaction]) {
        for transaction in cancels.iter().cloned() {
            self.context.handle_event(Event::TrailingCancelSubmitted { route: self.route.id, transaction });
        }
    }

    /// A caller may exit once its cancel is confirmed, so a node should have `cancels` by then.
    pub(crate) async fn wait_for_trailing_cancels(&self, cancels: &[Transaction]) {
        let deadline = Instant::now() + self.context.config.request_timeout.saturating_mul(2);
        let is_unaccepted =
            |router: &Router| cancels.iter().any(|cancel| router.is_unaccepted(cancel.get_id()));
        while self.context.driver.query_router(is_unaccepted) {
            if Instant::now() >= deadline {
                return tracing::warn!("no node has accepted the cancel of the orders that are ahead");
            }
            // They may have lacked the fee that the caller's cancel has freed.
            self.submit_trailing_cancels(cancels);
            sleep(ACCEPTANCE_POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use jonquil_exchange::{Operation, Side, TimeInForce};
    use jonquil_types::testing::{build_genesis, derive_account_key};

    use super::*;
    use crate::{ClientConfig, build_default_window};

    #[test]
    fn every_way_to_sign_a_cancel_gets_the_same_trailing_cancel() {
        let genesis = build_genesis(0, 4, Duration::from_millis(80), Default::default());
        // It enables the default session, and opens no connection.
        let client = Client::new(&genesis, &["node.invalid:1".to_owned()], ClientConfig::default()).unwrap();
        let signer = TransactionSigner::new(derive_account_key(0, 0), client.get_chain_id());
        let build_order = |order_id| Operation::Place {
            market: 0,
            order_id,
            side: Side::Buy,
            price: 1,
            quantity: 1,
            time_in_force: TimeInForce::PostOnly,
        };
        let fast_time = Timestamp::read_system_clock() + Duration::from_secs(100);
        let window = build_default_window(fast_time);
        signer.open_session().sign_in_window(build_order(2), b"", window).unwrap();
        let payload = Payload::from(build_order(1));
        let order = signer.sign_bytes(&payload.to_bytes(), 0, window).unwrap();
        lock_shard(signer.get_address()).record_transaction(&signer, &payload, &order, fast_time).unwrap();
        assert_eq!(Vec::from_iter(signer.list_post_dated_orders().iter().map(|order| order.order_id)), [1]);

        let cancel_all = || Operation::CancelAll { market: None, from_order_id: 0 };
        let lists = [
            signer.sign_operation(cancel_all(), b""),
            signer.open_session().sign_operation(cancel_all(), b""),
            signer.sign_in_window(cancel_all(), b"", reserve_window()),
            signer.sign_payload(&cancel_all().into(), 5, reserve_window()),
        ]
        .map(|cancel| list_trailing_cancels(&cancel.unwrap()));
        assert!(lists.iter().all(|list| list.len() == 1 && *list == lists[0]));
        let operation = Payload::from_bytes(lists[0][0].get_payload()).unwrap().operation;
        assert_eq!(operation.get_items(), [Operation::Cancel { market: 0, order_id: 1 }]);
        assert!(lists[0][0].get_window().valid_from > window.valid_from);
    }
}
