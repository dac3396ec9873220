//! Forwards the transactions of a follower's clients. It verifies their signatures first, so that forged
//! ones never reach a validator, and resends what an upstream accepted and no block includes.
//!
//! Sessions keep their order by the rule of the chain. The forwarder only avoids gaps in them: it sends, fails over
//! and resends in the order of submission.

mod delivery;
mod isolation;
mod item;
mod known_nonces;
mod queue;
mod ranks;
mod retry_budget;
mod unconfirmed;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use jonquil_mempool::AdmissionError;
use jonquil_rpc::{Admission, Inserted, QueuedCall, Refusal, SubmissionSource};
use jonquil_types::{Block, CachingVerifier, Height, Timestamp};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use self::delivery::{Delivery, Dispatcher};
use self::isolation::IsolatingVerifier;
use self::item::{DeliveryKey, Item};
pub use self::queue::SubmissionQueue;
use self::ranks::AcceptanceRanks;
use self::unconfirmed::{Tracking, UnconfirmedSet};
use crate::feed::Subject;
use crate::{Publisher, Upstreams};

/// While the forwarded submissions without an answer have this size, further ones stay in the queue.
const MAX_UNANSWERED_BYTES: usize = 32 << 20;
/// Limit on a batch of several submissions. A single one is within the limits of the feed by itself.
const BATCH_BYTES: usize = 256 << 10;
/// The first submission after an idle period is sent at once.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// A duplicate from the feed waits until the open delivery is this old. The value is below half of the admission
/// timeout, so that a cycle of followers still reaches a validator in time.
const MAX_FEED_DUPLICATE_DELAY: Duration = Duration::from_millis(300);

/// Transactions that are sent together, with the submissions that wait for their results.
#[derive(Default)]
struct Batch {
    items: Vec<Item>,
    /// By index, the refusal after which an item goes to no further upstream.
    expected_refusals: HashMap<usize, Refusal>,
    first_attempt: Arc<FirstAttempt>,
    /// The upstreams have lacked the predecessors of `items` once already.
    is_retry: bool,
    submissions: Vec<(QueuedCall, Vec<LocalResult>)>,
}

/// The result of a delivery for one transaction, with the height that the upstreams claimed.
type SharedResult = (Result<Inserted, Refusal>, Height);

enum LocalResult {
    Decided(Result<Inserted, Refusal>),
    /// It has the result of the next item of the batch.
    Forwarded,
    Delivered(SharedResult),
    /// A skip has the result of its successor.
    Skip,
    /// It has the result of a delivery that was already open.
    Duplicate(oneshot::Receiver<SharedResult>),
    /// As `Duplicate`, unless the delivery may be waiting for this answer in a cycle of followers: once it has gone
    /// to a second upstream, or is slow. It is then refused, so that the delivery goes on to a validator.
    FeedDuplicate(oneshot::Receiver<SharedResult>, Arc<FirstAttempt>),
}

struct FirstAttempt {
    started_at: Instant,
    /// Cancelled when the batch goes to a second upstream.
    retry_signal: CancellationToken,
}

impl Default for FirstAttempt {
    fn default() -> Self {
        Self { started_at: Instant::now(), retry_signal: CancellationToken::new() }
    }
}

struct OpenDelivery {
    first_attempt: Arc<FirstAttempt>,
    /// Who waits for the result, beside the submission that began the delivery.
    duplicates: Vec<oneshot::Sender<SharedResult>>,
}

pub struct Forwarder {
    queue: Arc<SubmissionQueue>,
    unanswered_bytes: usize,
    verifier: IsolatingVerifier,
    publisher: Publisher,
    dispatcher: Arc<Dispatcher>,
    unconfirmed: UnconfirmedSet,
    deliveries: FuturesUnordered<BoxFuture<'static, (Batch, Delivery)>>,
    open_deliveries: HashMap<DeliveryKey, OpenDelivery>,
    /// The batches of submissions that have no result yet, and the upstream to which they went first.
    open_batch_count: usize,
    first_upstream: Option<usize>,
    /// Each yields the size of its submission.
    replies: FuturesUnordered<BoxFuture<'static, usize>>,
    height: Height,
    block_time: Timestamp,
    read_clock: fn() -> Timestamp,
}

/// `height` is that of this node.
async fn send_reply(submission: QueuedCall, results: Vec<LocalResult>, height: Height) {
    let mut admission = Admission { height, results: Vec::with_capacity(results.len()) };
    for (index, result) in results.into_iter().enumerate() {
        let shared = match result {
            LocalResult::Decided(result) => Some((result, height)),
            LocalResult::Forwarded => None,
            LocalResult::Delivered(shared) => Some(shared),
            LocalResult::Skip => continue,
            LocalResult::Duplicate(receiver) => receiver.await.ok(),
            LocalResult::FeedDuplicate(receiver, attempt) => {
                let wait = timeout_at(attempt.started_at + MAX_FEED_DUPLICATE_DELAY, receiver);
                match attempt.retry_signal.run_until_cancelled(wait).await {
                    Some(Ok(shared)) => shared.ok(),
                    _ => Some((Err(Refusal::NodeBehind), height)),
                }
            }
        };
        // A lost reply tells the submitter that the transactions may execute.
        let Some((result, claimed_height)) = shared else { return };
        // The RPC server waits for this height, and then looks whether a refused transaction has committed.
        if result.is_err() {
            admission.height = admission.height.max(claimed_height);
        }
        admission.results.resize(index + 1, result);
    }
    let _ = submission.reply.send(admission);
}

/// Returns the open delivery of `key`, which is that of `batch` unless it has one.
fn open_delivery<'a>(
    deliveries: &'a mut HashMap<DeliveryKey, OpenDelivery>,
    key: DeliveryKey,
    batch: &Batch,
) -> &'a mut OpenDelivery {
    let build_delivery =
        || OpenDelivery { first_attempt: batch.first_attempt.clone(), duplicates: Vec::new() };
    deliveries.entry(key).or_insert_with(build_delivery)
}

/// Each part ends with the item at which it reaches `BATCH_BYTES`.
fn split_items(items: Vec<Item>) -> impl Iterator<Item = Vec<Item>> {
    let mut items = items.into_iter().peekable();
    std::iter::from_fn(move || {
        let (mut part, mut byte_count) = (Vec::new(), 0);
        while let Some(item) = items.next_if(|_| byte_count < BATCH_BYTES) {
            byte_count += item.get_charged_size();
            part.push(item);
        }
        (!part.is_empty()).then_some(part)
    })
}

impl Forwarder {
    /// `publisher` tells it which transactions have committed.
    pub fn new(upstreams: Arc<Upstreams>, verifier: CachingVerifier, publisher: Publisher) -> Self {
        Self {
            queue: Arc::default(),
            unanswered_bytes: 0,
            verifier: IsolatingVerifier::new(verifier),
            publisher,
            unconfirmed: UnconfirmedSet::new(upstreams.get_count()),
            dispatcher: Arc::new(Dispatcher::new(upstreams)),
            deliveries: FuturesUnordered::new(),
            open_deliveries: HashMap::default(),
            open_batch_count: 0,
            first_upstream: None,
            replies: FuturesUnordered::new(),
            height: Height(0),
            block_time: Timestamp(0),
            read_clock: Timestamp::read_system_clock,
        }
    }

    /// Replaces the system clock.
    pub fn with_clock(self, read_clock: fn() -> Timestamp) -> Self {
        Self { read_clock, ..self }
    }

    pub fn get_queue(&self) -> Arc<SubmissionQueue> {
        self.queue.clone()
    }

    /// Verifies signatures on the polling thread, and never returns.
    pub async fn forward_submissions(mut self) -> anyhow::Result<()> {
        let (tip, mut publications) = self.publisher.create_receiver();
        if let Some(tip) = tip {
            self.handle_commit(&tip.block);
        }
        let (mut next_batch_at, mut calls) = (Instant::now(), Vec::new());
        loop {
            if !calls.is_empty()
                && self.select_upstream(self.dispatcher.upstreams.list_preferred().first().copied())
            {
                self.forward_batch(std::mem::take(&mut calls));
                // A flood must not starve the other futures of this thread.
                tokio::task::yield_now().await;
            }
            let receive_calls = async {
                if Instant::now() < next_batch_at {
                    sleep_until(next_batch_at).await;
                }
                self.queue.take_batch(BATCH_BYTES).await
            };
            tokio::select! {
                biased;
                Some(byte_count) = self.replies.next() => self.unanswered_bytes -= byte_count,
                Some((batch, delivery)) = self.deliveries.next() => self.complete_batch(batch, delivery),
                publication = publications.recv() => {
                    if let Ok(Subject::Commit(certified)) = publication.as_ref().map(|item| &item.subject) {
                        self.handle_commit(&certified.block);
                    }
                }
                batch = receive_calls, if calls.is_empty() && self.unanswered_bytes < MAX_UNANSWERED_BYTES => {
                    calls = batch;
                    if self.queue.is_empty() {
                        next_batch_at = Instant::now() + MIN_BATCH_INTERVAL;
                    }
                }
            }
        }
    }

    /// Returns whether new batches may go to `preferred`. After a change they wait for the open ones, which may still
    /// fail over to it, and then follow a resend of the unconfirmed transactions, which it needs as their predecessors.
    fn select_upstream(&mut self, preferred: Option<usize>) -> bool {
        if self.open_batch_count == 0
            && std::mem::replace(&mut self.first_upstream, preferred) != preferred
            && let Some(upstream) = preferred
        {
            let items = self.unconfirmed.begin_failover(upstream, (self.read_clock)());
            self.resend_items(items, AcceptanceRanks::default());
        }
        self.first_upstream == preferred
    }

    fn forward_batch(&mut self, submissions: Vec<QueuedCall>) {
        let submissions = self.verifier.verify_calls(submissions);
        if submissions.is_empty() {
            return;
        }
        let (mut batch, now) = (Batch::default(), (self.read_clock)());
        for (submission, verdicts) in submissions {
            self.unanswered_bytes += submission.byte_count;
            let mut verdicts = verdicts.into_iter().peekable();
            let (mut results, mut skip) = (Vec::with_capacity(submission.transactions.len()), None);
            while let Some(verdict) = verdicts.next() {
                let result = match (verdict, verdicts.peek()) {
                    (None, _) => LocalResult::Decided(Err(Refusal::InvalidSignature)),
                    (Some(transaction), Some(Some(next))) if transaction.is_skip_for(next) => {
                        skip = Some(transaction);
                        LocalResult::Skip
                    }
                    (Some(transaction), _) => {
                        let (arrival, index) = (&submission.arrival, results.len());

                        let client = arrival.forwarded_clients.get(index).copied().unwrap_or(arrival.client);
                        let item = Item { transaction, client, skip: skip.take(), removals: Vec::new() };
                        self.forward_item(item, submission.source, &mut batch, now)
                    }
                };
                results.push(result);
            }
            batch.submissions.push((submission, results));
        }
        self.queue.forwarded_count.fetch_add(batch.items.len() as u64, Relaxed);
        self.open_batch_count += 1;
        self.send_batch(batch, AcceptanceRanks::default());
    }

    fn forward_item(
        &mut self,
        item: Item,
        source: SubmissionSource,
        batch: &mut Batch,
        now: Timestamp,
    ) -> LocalResult {
        // It may be in a deleted block, and an upstream's silence would make it pending, then expired.
        if item.transaction.get_window().expires_at <= self.block_time {
            return LocalResult::Decided(Err(AdmissionError::Expired.into()));
        }
        match self.unconfirmed.begin_delivery(&item, now) {
            Tracking::Started => {
                if self.unconfirmed.known_nonces.has_rival(&item.transaction) {
                    // An upstream that lacks the rival would let this one displace it.
                    batch.expected_refusals.insert(batch.items.len(), AdmissionError::NonceConflict.into());
                } else if source == SubmissionSource::HoldingClient {
                    batch.expected_refusals.insert(batch.items.len(), AdmissionError::InsufficientFee.into());
                }
                self.add_to_batch(item, batch);
                LocalResult::Forwarded
            }
            Tracking::Full => LocalResult::Decided(Err(Refusal::Overloaded)),
            Tracking::InRedelivery if source != SubmissionSource::Feed => {
                LocalResult::Decided(Ok(Inserted::AlreadyPending))
            }
            Tracking::InDelivery | Tracking::InRedelivery => {
                let (sender, receiver) = oneshot::channel();
                let delivery = open_delivery(&mut self.open_deliveries, item.get_key(), batch);
                delivery.duplicates.push(sender);
                match source {
                    SubmissionSource::Feed => {
                        LocalResult::FeedDuplicate(receiver, delivery.first_attempt.clone())
                    }
                    _ => LocalResult::Duplicate(receiver),
                }
            }
        }
    }

    fn send_batch(&mut self, mut batch: Batch, ranks: AcceptanceRanks) {
        let mut items = batch.items.clone();
        if batch.is_retry {
            // The fair queue of an upstream keeps the order only within one client, and the copies have this one.
            items.iter_mut().for_each(|item| item.client = self.unconfirmed.get_resend_client(item));
        }
        let delivery = self.dispatcher.clone().deliver_transactions(
            items,
            std::mem::take(&mut batch.expected_refusals),
            ranks,
            batch.first_attempt.retry_signal.clone().drop_guard(),
        );
        self.deliveries.push(Box::pin(async move { (batch, delivery.await) }));
    }

    /// A failover can reach an upstream before the predecessors that this node has reported as pending. Such items are
    /// retried once, behind copies of those.
    fn complete_batch(&mut self, batch: Batch, Delivery { claimed_height, results }: Delivery) {
        self.open_batch_count -= usize::from(!batch.submissions.is_empty());
        let (now, mut copies) = ((self.read_clock)(), BTreeMap::new());
        let mut retry = Batch { first_attempt: batch.first_attempt, is_retry: true, ..Batch::default() };
        let can_retry = !batch.is_retry && !batch.submissions.is_empty();
        let end_delivery = |(item, result)| {
            if can_retry
                && result == Err(AdmissionError::PredecessorMissing.into())
                && self.unconfirmed.copy_predecessors(&item, &mut copies)
            {
                retry.items.push(item);
                return LocalResult::Forwarded;
            }
            self.end_delivery(item, result, claimed_height, now)
        };
        let mut delivered =
            Vec::from_iter(batch.items.into_iter().zip(results).map(end_delivery)).into_iter();
        for (submission, mut results) in batch.submissions {
            let forwarded = results.iter_mut().filter(|it| matches!(it, LocalResult::Forwarded));
            forwarded.zip(&mut delivered).for_each(|(result, delivered)| *result = delivered);
            if results.iter().any(|it| matches!(it, LocalResult::Forwarded)) {
                retry.submissions.push((submission, results));
                continue;
            }
            let byte_count = submission.byte_count;
            self.replies
                .push(Box::pin(send_reply(submission, results, self.height).map(move |()| byte_count)));
        }
        if !retry.items.is_empty() {
            self.send_retry(retry, copies.into_values().collect());
        }
    }

    /// An upstream that has accepted one of `copies` is asked last, because it may be the one that has denied having it.
    fn send_retry(&mut self, retry: Batch, copies: Vec<Item>) {
        let mut ranks = AcceptanceRanks::default();
        copies.iter().for_each(|item| ranks.merge_ranks(self.unconfirmed.get_ranks(item)));
        for items in split_items(copies) {
            let guard = CancellationToken::new().drop_guard();
            let delivery =
                self.dispatcher.clone().deliver_transactions(items, HashMap::default(), ranks, guard);
            self.deliveries.push(Box::pin(delivery.map(|_| Default::default())));
        }
        self.open_batch_count += 1;
        self.send_batch(retry, ranks);
    }

    /// Returns the result for the submission that is waiting in the batch of `item`, if any.
    fn end_delivery(
        &mut self,
        item: Item,
        result: Result<(usize, Inserted), Refusal>,
        claimed_height: Height,
        now: Timestamp,
    ) -> LocalResult {
        let transaction = &item.transaction;
        let mut result =
            result.map_err(|refusal| self.unconfirmed.known_nonces.verify_refusal(transaction, refusal));
        let is_early = matches!(
            result,
            Err(Refusal::Refused(AdmissionError::NotYetValid | AdmissionError::PostDatedOrder))
        );
        if is_early && transaction.get_window().valid_from <= now {
            result = Err(Refusal::NodeBehind);
        }
        for sender in self.open_deliveries.remove(&item.get_key()).into_iter().flat_map(|it| it.duplicates) {
            _ = sender.send((result.map(|_| Inserted::AlreadyPending), claimed_height));
        }
        self.unconfirmed.end_delivery(item, result.ok().map(|it| it.0), self.height, now);
        LocalResult::Delivered((result.map(|it| it.1), claimed_height))
    }

    fn add_to_batch(&mut self, item: Item, batch: &mut Batch) {
        open_delivery(&mut self.open_deliveries, item.get_key(), batch);
        batch.items.push(item);
    }

    /// The delivery of each of `items` must have begun in `unconfirmed`.
    fn resend_items(&mut self, mut items: Vec<Item>, ranks: AcceptanceRanks) {
        self.queue.resent_count.fetch_add(items.len() as u64, Relaxed);
        self.unconfirmed.sort_items(&mut items);
        self.unconfirmed.attach_removals(&mut items);
        for items in split_items(items) {
            let mut batch = Batch::default();
            items.into_iter().for_each(|item| self.add_to_batch(item, &mut batch));
            self.send_batch(batch, ranks);
        }
    }

    fn handle_commit(&mut self, block: &Block) {
        (self.height, self.block_time) = (block.get_height(), block.get_header().time);
        let overdue = self.unconfirmed.record_block(block, (self.read_clock)());
        let mut overdue_items = Vec::new();
        for (upstream, overdue) in overdue.into_iter().enumerate() {
            if overdue.is_dropping {
                self.dispatcher
                    .upstreams
                    .suspend_upstream(upstream, "transactions that it accepted do not commit");
            }
            overdue_items.extend(overdue.items);
        }
        self.resend_overdue_items(overdue_items);
    }

    /// Sends the items with equal ranks together, and the group with the oldest item first.
    fn resend_overdue_items(&mut self, mut items: Vec<Item>) {
        self.unconfirmed.sort_items(&mut items);
        while let Some(ranks) = items.first().map(|item| self.unconfirmed.get_ranks(item)) {
            let group = items.extract_if(.., |item| self.unconfirmed.get_ranks(item) == ranks).collect();
            self.resend_items(group, ranks);
        }
    }
}

#[cfg(test)]
mod random_tests;
#[cfg(test)]
mod tests;
