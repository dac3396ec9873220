//! Decides whether transactions were included that no further block can include: their windows have ended, or their
//! sessions have passed them. One task per set of endpoints scans the blocks for all of them together, so the reads do not grow
//! with their number.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use jonquil_api::BlockDetail;
use jonquil_api::locks::Mutex;
use jonquil_types::{Epoch, Height, Transaction, TransactionId, ValidityWindow};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::ancestry::Ancestry;
use crate::id_lists::{get_prefix, is_pruned};
use crate::routing::Router;
use crate::{Client, ClientError, Outcome, TransactionLookup, VerifiedHeader};

/// Time between two scans. The requests of that time share the next one.
const SCAN_INTERVAL: Duration = Duration::from_millis(200);
/// Windows that start within this time are scanned together. A pruned block then fails no much later window.
const GROUP_DURATION: Duration = Duration::from_secs(1);
/// A scan that takes this many times `request_timeout` continues at the next endpoint, with the ID lists that are
/// cached. A node could otherwise answer each of hundreds of calls just within its timeout.
const TURN_TIMEOUT_FACTOR: u32 = 2;
const CONCURRENT_LOOKUP_COUNT: usize = 64;
/// Each header that links a retired epoch extends `expiry_timeout` by this, because an old window needs very many.
const LINK_ALLOWANCE: Duration = Duration::from_millis(10);

/// The queue of the task, while one runs. Each request belongs to a future of the caller.
#[derive(Default)]
pub(crate) struct ExpiryQueue(Mutex<Option<mpsc::UnboundedSender<Request>>>);

struct Request {
    transaction: Transaction,
    /// The block times at which it may have been included.
    window: ValidityWindow,
    /// A later transaction of its session, until the verified block of that one has shortened `window`.
    successor_id: Option<TransactionId>,
    deadline: Instant,
    /// No block up to this height includes the transaction.
    absent_height: Height,
    /// The scans that have failed with `HistoryPruned`.
    pruned_count: u32,
    /// `Unknown` with the last error, until it is verified.
    outcome: Outcome,
    reply: oneshot::Sender<Outcome>,
}

impl Request {
    fn is_finished(&self, now: Instant) -> bool {
        !matches!(self.outcome, Outcome::Unknown(_)) || now >= self.deadline || self.reply.is_closed()
    }
}

impl Client {
    /// Waits for the end of the validity window of `transaction`, and then verifies whether it was
    /// included. Sends it nowhere. The outcome is `Confirmed`, `Expired` or `Unknown`.
    pub fn resolve_transaction(
        &self,
        transaction: &Transaction,
    ) -> impl Future<Output = Outcome> + Send + use<> {
        let (client, transaction) = (self.clone(), transaction.clone());
        async move { client.verify_outcome(&transaction, None).await }
    }

    /// Every `Expired` of the library comes from here. `successor_id` is a confirmed transaction of the same session with
    /// at least the same `valid_from`. It ends the window early, but `transaction` may have executed before it.
    pub(crate) async fn verify_outcome(
        &self,
        transaction: &Transaction,
        successor_id: Option<TransactionId>,
    ) -> Outcome {
        if !self.is_authentic(transaction) {
            return Outcome::Unknown(ClientError::InvalidSignature);
        }
        let remaining_time =
            transaction.get_window().expires_at - self.context.registration.clock.read_time();
        let deadline = Instant::now() + remaining_time + self.context.config.expiry_timeout;
        if !remaining_time.is_zero() && successor_id.is_none() {
            sleep(remaining_time).await;
        }
        let ((reply, receiver), outcome) = (oneshot::channel(), Outcome::Unknown(ClientError::ExpiryTimeout));
        self.queue_request(Request {
            transaction: transaction.clone(),
            window: transaction.get_window(),
            successor_id,
            deadline,
            absent_height: Height(0),
            pruned_count: 0,
            outcome: outcome.clone(),
            reply,
        });
        receiver.await.unwrap_or(outcome)
    }

    fn queue_request(&self, request: Request) {
        let mut queue = self.route.shared.expiry_queue.0.lock();
        queue.take_if(|sender| sender.is_closed());
        let start_task = || {
            let (sender, receiver) = mpsc::unbounded_channel();
            tokio::spawn(self.with_min_height(Height(0)).serve_requests(receiver));
            sender
        };
        _ = queue.get_or_insert_with(start_task).send(request);
    }

    async fn serve_requests(self, mut receiver: mpsc::UnboundedReceiver<Request>) {
        let (mut requests, mut slow_endpoints) = (Vec::new(), Vec::new());
        let mut turn_duration = self.context.config.request_timeout.saturating_mul(TURN_TIMEOUT_FACTOR);
        loop {
            let deadline = {
                let mut queue = self.route.shared.expiry_queue.0.lock();
                requests.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
                let Some(deadline) = requests.iter().map(|request| request.deadline).max() else {
                    return *queue = None;
                };
                deadline
            };
            let select_endpoint = |router: &Router| router.select_endpoint(self.route.id, &slow_endpoints);
            let index = self.context.driver.query_router(select_endpoint).expect("an endpoint is not slow");
            let client =
                if slow_endpoints.is_empty() { self.clone() } else { self.with_first_endpoint(index) };
            let timeout_duration = if self.route.order.len() == 1 { Duration::MAX } else { turn_duration };
            let previous_link_count = self.get_link_count();
            let scan = timeout_at(deadline, client.scan_windows(&mut requests));
            if timeout(timeout_duration, scan).await.is_err() {
                slow_endpoints.push(index);
                if self.route.order.iter().all(|index| slow_endpoints.contains(index)) {
                    slow_endpoints.clear();
                    turn_duration = turn_duration.saturating_mul(2);
                }
            }
            let allowance = LINK_ALLOWANCE * self.get_link_count().saturating_sub(previous_link_count) as u32;
            requests.iter_mut().for_each(|request| request.deadline += allowance);
            let now = Instant::now();
            for request in requests.extract_if(.., |request| request.is_finished(now)) {
                _ = request.reply.send(request.outcome);
            }
            if !requests.is_empty() || !receiver.is_empty() {
                sleep(SCAN_INTERVAL).await;
            }
        }
    }

    fn get_link_count(&self) -> usize {
        self.get_verifier().ancestry.read().as_ref().map_or(0, Ancestry::get_link_count)
    }

    /// Ends each window after the block of the request's successor.
    async fn shorten_windows(&self, requests: &mut [Request]) {
        let (now, mut groups) = (self.context.registration.clock.read_time(), BTreeMap::<_, Vec<_>>::new());
        for request in requests {
            request.successor_id.take_if(|_| request.window.expires_at <= now);
            if let Some(id) = request.successor_id {
                groups.entry(id).or_default().push(request);
            }
        }
        let lookups = groups.into_iter().map(|(id, group)| self.look_up_successor(id, group));
        join_all(Vec::from_iter(lookups.take(CONCURRENT_LOOKUP_COUNT))).await;
    }

    async fn look_up_successor(&self, id: TransactionId, group: Vec<&mut Request>) {
        // A successor is valid later than each of its predecessors.
        let valid_from = group.iter().map(|request| request.window.valid_from).min().unwrap_or_default();
        if let Ok((TransactionLookup::Confirmed(successor), _)) =
            self.look_up_transaction::<crate::Confirmation>(id, valid_from, false).await
        {
            let time = successor.header.header.time;
            // A retired set can certify only times before its end, which would leave no block to scan.
            for request in group.into_iter().filter(|request| request.window.valid_from <= time) {
                request.window.expires_at = request.window.expires_at.min(time + Duration::from_micros(1));
                request.successor_id = None;
            }
        }
    }

    async fn scan_windows(&self, requests: &mut [Request]) {
        self.shorten_windows(requests).await;
        // A node that is cut off must not hide the blocks that another has shown.
        let shown_height =
            self.context.driver.query_router(|router| router.get_highest_height(self.route.id));
        let (epoch, latest) = match self.with_min_height(shown_height).fetch_latest_header().await {
            Ok(latest) => latest,
            Err(error) => {
                return requests.iter_mut().for_each(|it| it.outcome = Outcome::Unknown(error.clone()));
            }
        };
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let needs_scan =
            |it: &&mut Request| it.successor_id.is_none() && it.absent_height < latest.get_height();
        for request in requests.iter_mut().filter(needs_scan) {
            let valid_from = request.window.valid_from;
            // The search below gaps takes many calls, so a request gets only one, after the scans of the others.
            let key = (request.pruned_count == 1, u128::from(valid_from.0) / GROUP_DURATION.as_micros());
            groups.entry(key).or_default().push(request);
        }
        for ((searches_gaps, _), group) in groups {
            self.scan_group(group, epoch, &latest, searches_gaps).await;
        }
    }

    /// Also returns the latest epoch that was known throughout the verification of the header.
    async fn fetch_latest_header(&self) -> Result<(Epoch, Arc<VerifiedHeader>), ClientError> {
        loop {
            let epoch = self.get_verifier().get_epoch();
            let header = self.get_block(None, BlockDetail::Header).await?.header;
            if self.get_verifier().get_epoch() == epoch {
                return Ok((epoch, header));
            }
        }
    }

    async fn scan_group(
        &self,
        mut group: Vec<&mut Request>,
        epoch: Epoch,
        latest: &VerifiedHeader,
        searches_gaps: bool,
    ) {
        let (verifier, prefixes) =
            (self.get_verifier(), group.iter().map(|it| get_prefix(&it.transaction.get_id())).collect());
        let window = group.iter().map(|it| it.window).reduce(|left, right| ValidityWindow {
            valid_from: left.valid_from.min(right.valid_from),
            expires_at: left.expires_at.max(right.expires_at),
        });
        let mut lookups = Vec::new();
        match self
            .find_listings(&prefixes, window.expect("no group is empty"), latest.get_height(), searches_gaps)
            .await
        {
            // A change proof may have voided `latest` or a list.
            Ok(_) if verifier.get_epoch() != epoch => {}
            Ok(listings) => {
                for request in group {
                    match listings.get(&get_prefix(&request.transaction.get_id())) {
                        Some(height) => lookups.push(self.look_up_receipt(request, Some(*height))),
                        None if latest.header.time >= request.window.expires_at => {
                            request.outcome = Outcome::Expired;
                        }
                        None => request.absent_height = latest.get_height(),
                    }
                }
            }
            Err(error) => {
                for request in &mut group {
                    request.outcome = Outcome::Unknown(error.clone());
                    request.pruned_count += u32::from(is_pruned(&error));
                }
                // A node that lacks the start of the window may have the block that includes the transaction.
                lookups.extend(
                    group.into_iter().take(CONCURRENT_LOOKUP_COUNT).map(|it| self.look_up_receipt(it, None)),
                );
            }
        }
        stream::iter(lookups).buffer_unordered(CONCURRENT_LOOKUP_COUNT).collect::<()>().await;
    }

    async fn look_up_receipt(&self, request: &mut Request, listing_height: Option<Height>) {
        let client = self.with_min_height(listing_height.unwrap_or_default());
        match client
            .look_up_transaction(
                request.transaction.get_id(),
                request.transaction.get_window().valid_from,
                listing_height.is_some(),
            )
            .await
        {
            Ok((TransactionLookup::Confirmed(confirmation), _)) => {
                request.outcome = Outcome::from_confirmation(&request.transaction, confirmation);
            }
            Err(error) if listing_height.is_some() => request.outcome = Outcome::Unknown(error),
            _ => {}
        }
    }
}
