//! The recent orders and the renamings of this process, and the trailing cancels that follow a submitted cancel.
//!
//! Only the threads of callers lock a shard, as with the registry of sessions. Other threads lock the renamings of a signer,
//! so the child of a fork discards those.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, LazyLock, MutexGuard};
use std::time::Duration;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use jonquil_api::locks::Mutex;
use jonquil_exchange::{Delegation, Operation, Payload, Receipt, append_former_ids, decode_payload};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{Address, ChainId, Hash, Timestamp, Transaction, TransactionId, hash_parts};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::client::Context;
use crate::driver::Completion;
use crate::routing::{Event, Resolution, RouteId, Router};
use crate::session::registry::has_open_client;
use crate::session::{
    FormerIds, MissedOrders, RecentOrders, Renamings, SignedOrder, Signing, TrailingCancel, compute_capacity,
};
use crate::signing::get_reserved_time;
use crate::{Client, Confirmation, SigningError, TransactionSigner, reserve_window};

const SHARD_COUNT: usize = 64;
/// For each shard.
const MAX_REPEATABLE_SIGNING_COUNT: usize = 4096;
const ACCEPTANCE_POLL_INTERVAL: Duration = Duration::from_millis(50);

static SHARDS: LazyLock<[Mutex<Shard>; SHARD_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|_| Mutex::default()));

#[derive(Default)]
struct Shard {
    hasher: RandomState,
    orders: RecentOrders,
    /// The key is the `expires_at` and the ID of the caller's cancel.
    cancels: BTreeMap<(Timestamp, TransactionId), Arc<TrailingCancels>>,
    /// The process that `renamings` belong to.
    process_id: u32,
    /// The key is the signer ID.
    renamings: HashMap<u64, Arc<Mutex<Renamings>>>,
    /// The number of `renamings` at which the empty ones are removed.
    pruning_count: usize,
    /// The former IDs of the signings with a nonce of the caller, by `valid_from` and a hash of the other arguments.
    repeatable_signings: BTreeMap<(Timestamp, Hash), FormerIds>,
}

struct TrailingCancels {
    /// It has the sponsor and the delegation of the caller's cancel.
    signer: TransactionSigner,
    orders: MissedOrders,
}

/// What the submission of one transaction, and its receipt, mean for the orders of this process.
pub(crate) struct OrderTracking {
    transaction: Transaction,
    cancels: Option<Arc<TrailingCancels>>,
    renamings: Option<Arc<Mutex<Renamings>>>,
}

fn names_order(item: &Operation) -> bool {
    item.get_market().is_some() || matches!(item, Operation::CancelAll { .. })
}

fn is_renaming(item: &Operation) -> bool {
    matches!(item, Operation::Replace { order_id, new_order_id, .. } if order_id != new_order_id)
}

fn lock_shard(signer: Address) -> MutexGuard<'static, Shard> {
    SHARDS[usize::from(signer.0[0]) % SHARD_COUNT].lock()
}

fn get_cancel_key(transaction: &Transaction) -> (Timestamp, TransactionId) {
    (transaction.get_window().expires_at, transaction.get_id())
}

impl Shard {
    fn compute_signer_id(&self, chain_id: ChainId, signer: Address, delegation: Option<Delegation>) -> u64 {
        self.hasher.hash_one((chain_id, signer, delegation.map(|it| (it.account, it.grant_id))))
    }

    fn get_renamings(&mut self) -> &mut HashMap<u64, Arc<Mutex<Renamings>>> {
        if !self.renamings.is_empty() && self.process_id != std::process::id() {
            self.renamings.clear();
        }
        &mut self.renamings
    }

    /// Only a process with a client gets the receipts that end a renaming.
    fn open_renamings(&mut self, signer_id: u64, operation: &Operation) -> Option<Arc<Mutex<Renamings>>> {
        let known = self.get_renamings().get(&signer_id).cloned();
        if known.is_some()
            || !operation.get_items().iter().any(is_renaming)
            || !has_open_client(std::process::id())
        {
            return known;
        }
        if self.renamings.len() >= self.pruning_count {
            self.renamings.retain(|_, it| Arc::strong_count(it) > 1 || !it.lock().is_empty());
            self.pruning_count = 2 * self.renamings.len();
        }
        self.process_id = std::process::id();
        Some(self.renamings.entry(signer_id).or_default().clone())
    }

    fn record_transaction(
        &mut self,
        signer: &TransactionSigner,
        payload: &Payload,
        former_ids: &FormerIds,
        transaction: &Transaction,
        now: Timestamp,
    ) {
        // A caller can ask for the receipt after the window.
        while self
            .cancels
            .first_key_value()
            .is_some_and(|((expires_at, _), _)| *expires_at + MAX_VALIDITY_WINDOW <= now)
        {
            self.cancels.pop_first();
        }
        let signer_id = self.compute_signer_id(signer.chain_id, signer.get_address(), payload.delegation);
        let valid_from = transaction.get_window().valid_from;
        let mut orders =
            self.orders.record_operation(signer_id, valid_from, &payload.operation, &former_ids.stated, now);
        orders.add_omitted_ids(valid_from, &former_ids.omitted);
        if !orders.is_empty() {
            let mut signer = signer.clone();
            (signer.sponsor, signer.delegation) = (payload.sponsor, payload.delegation);
            self.cancels.insert(get_cancel_key(transaction), Arc::new(TrailingCancels { signer, orders }));
        }
    }
}

impl TrailingCancels {
    fn sign_cancels(&self, receipt: Option<&Receipt>) -> Vec<Transaction> {
        let sign_cancel = |TrailingCancel { operation, former_ids, window }| {
            let mut bytes = self.signer.build_payload(operation, &[]).to_bytes();
            append_former_ids(&mut bytes, &former_ids);
            // A repeated cancel gets the same transaction, which costs one fee.
            let digest = hash_parts(&[&window.valid_from.0.to_le_bytes(), &bytes]);
            let nonce = u64::from_le_bytes(digest.0.as_chunks().0[0]);
            let cancel = self.signer.sign_bytes(&bytes, nonce, window).ok()?;
            tracing::warn!(id = %cancel.get_id(), "signed a trailing cancel, after a step back of the clock or for too many former IDs");
            Some(cancel)
        };
        self.orders.list_cancels(receipt).into_iter().filter_map(sign_cancel).collect()
    }
}

impl OrderTracking {
    /// Returns `None` if `transaction` has no trailing cancel, renaming or former ID.
    pub fn find_for(chain_id: ChainId, transaction: &Transaction) -> Option<Arc<Self>> {
        let mut shard = lock_shard(transaction.get_signer());
        let cancels = shard.cancels.get(&get_cancel_key(transaction)).cloned();
        let payload =
            (!shard.get_renamings().is_empty()).then(|| decode_payload(transaction.get_payload()).ok());
        let payload = payload
            .flatten()
            .filter(|it| !it.former_ids.is_empty() || it.operation.get_items().iter().any(is_renaming));
        let signer_id =
            payload.map(|it| shard.compute_signer_id(chain_id, transaction.get_signer(), it.delegation));
        let renamings = signer_id.and_then(|signer_id| shard.renamings.get(&signer_id).cloned());
        (cancels.is_some() || renamings.is_some())
            .then(|| Arc::new(Self { transaction: transaction.clone(), cancels, renamings }))
    }

    /// Returns the trailing cancels that need no receipt.
    pub fn sign_first_cancels(&self) -> Vec<Transaction> {
        self.cancels.iter().flat_map(|cancels| cancels.sign_cancels(None)).collect()
    }

    /// Returns the further trailing cancels. A repeated call changes nothing, and returns the same.
    pub fn record_confirmation(&self, confirmation: &Confirmation) -> Vec<Transaction> {
        let (Ok(receipt), Ok(payload)) =
            (confirmation.decode_receipt(), decode_payload(self.transaction.get_payload()))
        else {
            return Vec::new();
        };
        if let Some(renamings) = &self.renamings {
            let valid_from = self.transaction.get_window().valid_from;
            renamings.lock().record_receipt(valid_from, &payload.operation, &payload.former_ids, &receipt);
        }
        self.cancels.iter().flat_map(|cancels| cancels.sign_cancels(Some(&receipt))).collect()
    }
}

impl TransactionSigner {
    /// Every signing ends here. `bytes` encode `payload`, and `sign_bytes` gets them with their former IDs.
    /// `nonce` is set if the caller has chosen it.
    pub(crate) fn sign_and_track(
        &self,
        payload: &Payload,
        mut bytes: Vec<u8>,
        valid_from: Timestamp,
        nonce: Option<u64>,
        sign_bytes: impl FnOnce(&[u8]) -> Result<Transaction, SigningError>,
    ) -> Result<Transaction, SigningError> {
        let list_former_ids = || self.list_former_ids(payload, valid_from, compute_capacity(bytes.len()));
        let former_ids =
            match (&self.former_ids, nonce.filter(|_| payload.operation.get_items().iter().any(names_order)))
            {
                (Some(stated), _) => FormerIds { stated: stated.clone(), omitted: Vec::new() },
                (None, None) => list_former_ids()?,
                // A repeated call must give the same bytes, or the second would be `Expired` once the first has executed.
                (None, Some(nonce)) => {
                    let key =
                        (valid_from, hash_parts(&[&self.get_address().0, &nonce.to_le_bytes(), &bytes]));
                    let known = lock_shard(self.get_address()).repeatable_signings.get(&key).cloned();
                    let former_ids = known.map_or_else(list_former_ids, Ok)?;
                    let signings = &mut lock_shard(self.get_address()).repeatable_signings;
                    signings.insert(key, former_ids.clone());
                    if signings.len() > MAX_REPEATABLE_SIGNING_COUNT {
                        signings.pop_first();
                    }
                    former_ids
                }
            };
        append_former_ids(&mut bytes, &former_ids.stated);
        let transaction = sign_bytes(&bytes)?;
        let mut shard = lock_shard(self.get_address());
        let now = Timestamp::read_system_clock();
        shard.orders.record_time(get_reserved_time().max(now));
        shard.record_transaction(self, payload, &former_ids, &transaction, now);
        Ok(transaction)
    }

    /// Also records the renamings of `payload`.
    fn list_former_ids(
        &self,
        payload: &Payload,
        valid_from: Timestamp,
        capacity: usize,
    ) -> Result<FormerIds, SigningError> {
        let (mut shard, operation) = (lock_shard(self.get_address()), &payload.operation);
        let signer_id = shard.compute_signer_id(self.chain_id, self.get_address(), payload.delegation);
        let Some(renamings) = shard.open_renamings(signer_id, operation) else {
            return Ok(FormerIds::default());
        };
        let time_before_step = shard.orders.get_time_before_step(valid_from);
        let now = Timestamp::read_system_clock();
        let ahead_orders = &shard.orders.list_ahead_orders(signer_id, valid_from, now);
        renamings.lock().record_signing(&Signing {
            operation,
            valid_from,
            now,
            ahead_orders,
            time_before_step,
            capacity,
        })
    }

    /// Returns the orders that this process signed before a step back of the clock, and that a cancel with the current
    /// time does not void. A client follows such a cancel with a later one.
    pub fn list_post_dated_orders(&self) -> Vec<SignedOrder> {
        let mut shard = lock_shard(self.get_address());
        let signer_id = shard.compute_signer_id(self.chain_id, self.get_address(), self.delegation);
        shard.orders.list_ahead_orders(signer_id, reserve_window().valid_from, Timestamp::read_system_clock())
    }
}

impl Context {
    pub(crate) fn submit_trailing_cancels(self: &Arc<Self>, route: RouteId, cancels: &[Transaction]) {
        for transaction in cancels.iter().cloned() {
            self.handle_event(Event::TrailingCancelSubmitted { route, transaction });
        }
    }
}

impl Client {
    /// Returns a waiter for the submission of `tracking`, which gets the receipt even if the caller drops its future.
    pub(crate) fn spawn_tracking(&self, tracking: Arc<OrderTracking>) -> oneshot::Sender<Completion> {
        let ((sender, receiver), context, route) =
            (oneshot::channel(), Arc::downgrade(&self.context), self.route.id);
        tokio::spawn(async move {
            if let Ok((Resolution::Confirmed(confirmation), _)) = receiver.await {
                let cancels = tracking.record_confirmation(&confirmation);
                context.upgrade().inspect(|context| context.submit_trailing_cancels(route, &cancels));
            }
        });
        sender
    }

    /// A caller may exit once its cancel is confirmed, so a node should have `cancels` by then.
    pub(crate) async fn wait_for_trailing_cancels(&self, cancels: &[Transaction]) {
        let deadline = Instant::now() + self.context.config.request_timeout.saturating_mul(2);
        let is_unaccepted =
            |router: &Router| cancels.iter().any(|cancel| router.is_unaccepted(cancel.get_id()));
        while self.context.driver.query_router(is_unaccepted) {
            if Instant::now() >= deadline {
                return tracing::warn!("no node has accepted the trailing cancel, so its orders may be open");
            }
            // They may have lacked the fee that the caller's cancel has freed.
            self.context.submit_trailing_cancels(self.route.id, cancels);
            sleep(ACCEPTANCE_POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use jonquil_exchange::{FailureReason, Operation, Side, TimeInForce};
    use jonquil_types::testing::{build_genesis, derive_account_key};
    use jonquil_types::{Block, BlockPosition, ValidityWindow, encode_value};

    use super::*;
    use crate::session::registry::ClientRegistration;
    use crate::{ClientConfig, VerifiedHeader, build_default_window};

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
        lock_shard(signer.get_address()).record_transaction(
            &signer,
            &payload,
            &FormerIds::default(),
            &order,
            fast_time,
        );
        assert_eq!(Vec::from_iter(signer.list_post_dated_orders().iter().map(|order| order.order_id)), [1]);

        let cancel_all = || Operation::CancelAll { market: None, from_order_id: 0 };
        let lists = [
            signer.sign_operation(cancel_all(), b""),
            signer.open_session().sign_operation(cancel_all(), b""),
            signer.sign_in_window(cancel_all(), b"", reserve_window()),
            signer.sign_payload(&cancel_all().into(), 5, reserve_window()),
        ]
        .map(|cancel| {
            OrderTracking::find_for(signer.chain_id, &cancel.unwrap()).unwrap().sign_first_cancels()
        });
        assert!(lists.iter().all(|list| list.len() == 1 && *list == lists[0]));
        let operation = Payload::from_bytes(lists[0][0].get_payload()).unwrap().operation;
        assert_eq!(operation.get_items(), [Operation::Cancel { market: 0, order_id: 1 }]);
        assert!(lists[0][0].get_window().valid_from > window.valid_from);
    }

    #[test]
    fn every_way_to_sign_a_cancel_states_the_renamings_of_its_signer() {
        let _client = ClientRegistration::new();
        let signer = TransactionSigner::new(derive_account_key(77, 0), ChainId::default());
        let trade_key =
            signer.clone().with_delegation(Delegation { account: signer.get_address(), grant_id: 1 });
        let build_renaming = |order_id| Operation::Replace {
            market: 0,
            order_id,
            new_order_id: 2,
            price: 1,
            quantity: 1,
            post_only: false,
        };
        let later_window = build_default_window(Timestamp::read_system_clock() + Duration::from_secs(60));
        trade_key.sign_operation(build_renaming(3), b"").unwrap();
        signer.sign_operation(build_renaming(1), b"").unwrap();
        let list_former_ids = |transaction: Result<Transaction, SigningError>| {
            let former_ids = decode_payload(transaction.unwrap().get_payload()).unwrap().former_ids;
            Vec::from_iter(former_ids.iter().map(|former| former.order_id))
        };
        let cancel = || Operation::Cancel { market: 0, order_id: 2 };
        signer.sign_in_window(build_renaming(4), b"", later_window).unwrap();
        for transaction in [
            signer.sign_operation(cancel(), b"memo"),
            signer.open_session().sign_operation(cancel(), b""),
            signer.sign_in_window(cancel(), b"", reserve_window()),
            signer.sign_payload(&cancel().into(), 5, reserve_window()),
        ] {
            assert_eq!(list_former_ids(transaction), [1]);
        }
        assert_eq!(list_former_ids(signer.sign_in_window(cancel(), b"", later_window)), [1, 4]);
        let requote = Operation::Batch {
            mode: jonquil_exchange::BatchMode::PerItem,
            items: vec![cancel(), build_renaming(5)],
        };
        let window = reserve_window();
        let [first, second] = [(); 2].map(|()| signer.sign_payload(&requote.clone().into(), 6, window));
        assert_eq!(first, second);
        assert_eq!(list_former_ids(first), [1, 1]);
    }

    /// Signs a renaming twice with one nonce, and returns both values of `valid_from` and the highest bound of its cancel.
    fn repeat_renaming(account_seed: u64) -> ([Timestamp; 2], Timestamp) {
        let _client = ClientRegistration::new();
        let signer = TransactionSigner::new(derive_account_key(account_seed, 0), ChainId::default());
        let renaming = Operation::Replace {
            market: 0,
            order_id: 1,
            new_order_id: 2,
            price: 1,
            quantity: 1,
            post_only: false,
        };
        let sign_renaming = |()| signer.sign_payload(&renaming.clone().into(), 5, reserve_window()).unwrap();
        let times = [(); 2].map(sign_renaming).map(|it| it.get_window().valid_from);
        let cancel = signer.sign_operation(Operation::Cancel { market: 0, order_id: 2 }, b"").unwrap();
        let former_ids = decode_payload(cancel.get_payload()).unwrap().former_ids;
        (times, former_ids.iter().map(|it| it.signed_before).max().unwrap())
    }

    #[test]
    fn retry_of_a_refused_renaming_reaches_a_repriced_order() {
        let ([_, retry_time], bound) = repeat_renaming(78);
        assert_eq!(bound, retry_time);
    }

    /// Known issue: the signings are the same as if the first had been refused.
    #[test]
    #[should_panic(expected = "the former ID names a later order")]
    fn retry_of_an_executed_renaming_spares_a_later_order() {
        let ([first_time, _], bound) = repeat_renaming(79);
        assert_eq!(bound, first_time, "the former ID names a later order");
    }

    /// The dead man's switch, sessions and other processes take `valid_from` + `CLOCK_SKEW_ALLOWANCE` as the time of signing.
    #[test]
    fn confirmed_post_dated_order_does_not_advance_the_default_window() {
        let _client = ClientRegistration::new();
        let signer = TransactionSigner::new(derive_account_key(80, 0), ChainId::default());
        // A renaming has an `OrderTracking`, which gets the receipt.
        let renaming = Operation::Replace {
            market: 0,
            order_id: 1,
            new_order_id: 2,
            price: 1,
            quantity: 1,
            post_only: false,
        };
        let valid_from = Timestamp::read_system_clock() + Duration::from_secs(2);
        let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_secs(9) };
        let transaction = signer.sign_in_window(renaming, b"", window).unwrap();
        let position = BlockPosition { time: valid_from, ..Default::default() };
        let block = Block::new(position, Default::default(), Vec::new());
        let (header, block_id) = (block.get_header().clone(), block.get_id());
        let receipt = Receipt::from(FailureReason::OrderNotFound);
        let confirmation = Confirmation {
            transaction_id: transaction.get_id(),
            header: Arc::new(VerifiedHeader { header, block_id, result: Default::default() }),
            index: 0,
            receipt_bytes: encode_value(&(receipt, [0u8; 2])),
        };
        confirmation.decode_receipt().unwrap();
        OrderTracking::find_for(signer.chain_id, &transaction).unwrap().record_confirmation(&confirmation);
        let cancel = || Operation::Cancel { market: 0, order_id: 2 };
        for result in
            [signer.sign_operation(cancel(), b""), signer.open_session().sign_operation(cancel(), b"")]
        {
            assert!(result.unwrap().get_window().valid_from < reserve_window().valid_from);
        }
    }

    #[test]
    fn pruning_keeps_the_signers_that_have_a_renaming() {
        let (_client, mut shard, now) = (ClientRegistration::new(), Shard::default(), Timestamp(1 << 50));
        let operation = &Operation::Replace {
            market: 0,
            order_id: 1,
            new_order_id: 2,
            price: 1,
            quantity: 1,
            post_only: false,
        };
        let signing = Signing {
            operation,
            valid_from: now,
            now,
            ahead_orders: &[],
            time_before_step: now,
            capacity: 0,
        };
        shard.open_renamings(0, operation).unwrap().lock().record_signing(&signing).unwrap();
        (1..1000).for_each(|signer_id| drop(shard.open_renamings(signer_id, operation)));
        assert!(shard.renamings.contains_key(&0) && shard.renamings.len() <= 4);
    }
}
