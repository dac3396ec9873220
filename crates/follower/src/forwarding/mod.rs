//! Forwards the transactions of a follower's clients. It verifies their signatures first, so that forged
//! ones never reach a validator, and resends what an upstream accepted and no block includes.
//!
//! Each transaction names its signer's previous unconfirmed one, unless its submitter has named a predecessor.
//! Validators enforce that, so no retry, resend or change of the upstream can reorder a signer.

mod delivery;
mod ended_predecessors;
mod known_nonces;
mod paused_signers;
mod unconfirmed;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use jonquil_mempool::AdmissionError;
use jonquil_rpc::{Admission, Inserted, Refusal, SubmissionSource};
use jonquil_types::metrics::ForwardingMetrics;
use jonquil_types::{Block, CachingVerifier, Counters, Height, PredecessorId, Timestamp, Transaction};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use self::delivery::{Delivery, Dispatcher, is_final};
use self::paused_signers::PausedSigners;
use self::unconfirmed::{DeliveryKey, Tracking, UnconfirmedSet};
use crate::feed::Subject;
use crate::wire::OrderedTransaction;
use crate::{Publisher, Upstreams};

/// Limit on the size of the submissions that have no answer yet. Further ones are refused.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// Charged on top of each transaction's size, so that the byte limits also bound the counts.
const TRANSACTION_OVERHEAD_BYTES: usize = 256;
/// Limit on a batch of several submissions. A single one is within the limits of the feed by itself.
const BATCH_BYTES: usize = 256 << 10;
/// The first submission after an idle period is sent at once.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// A duplicate from the feed waits until the open delivery is this old. The value is below half of the admission
/// timeout, so that a cycle of followers still reaches a validator in time.
const MAX_FEED_DUPLICATE_DELAY: Duration = Duration::from_millis(300);

/// One retry each: without the refused predecessors, with those that the upstream has lost, and without the lost ones
/// that it now refuses.
const MAX_PREDECESSOR_RETRY_COUNT: u32 = 3;

/// The end of the forwarder that the RPC server and the feed use.
pub struct SubmissionQueue {
    sender: mpsc::UnboundedSender<Submission>,
    /// Bounds the channel.
    byte_permits: Arc<Semaphore>,
    forwarded_count: AtomicU64,
    resent_count: AtomicU64,
}

struct Submission {
    source: SubmissionSource,
    transactions: Vec<Transaction>,
    /// It is empty, or has one item for each of `transactions`.
    predecessors: Vec<Option<PredecessorId>>,
    reply: oneshot::Sender<Admission>,
    permit: OwnedSemaphorePermit,
}

/// Transactions that are sent together, with the submissions that wait for their results.
#[derive(Default)]
struct Batch {
    /// Its number in `PausedSigners`.
    number: u64,
    transactions: Vec<OrderedTransaction>,
    /// What the submitter of each transaction has named.
    named_predecessors: Vec<Option<PredecessorId>>,
    /// The indexes of the transactions whose source is `HoldingClient`.
    held_indexes: HashSet<usize>,
    first_attempt: Arc<FirstAttempt>,
    submissions: Vec<(Submission, Vec<LocalResult>)>,
}

/// The result of a delivery for one transaction, with the height that the upstreams claimed.
type SharedResult = (Result<Inserted, Refusal>, Height);

enum LocalResult {
    Decided(Result<Inserted, Refusal>),
    /// It has the result of the next transaction of the batch.
    Forwarded,
    Delivered(SharedResult),
    /// It has the result of a later delivery, because its signer is paused.
    Held(oneshot::Receiver<SharedResult>),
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
    /// That submission, if the transaction has left its batch for `PausedSigners`.
    submitters: Vec<oneshot::Sender<SharedResult>>,
    /// How often the transaction has been held for a missing predecessor.
    retry_count: u32,
}

impl OpenDelivery {
    fn defer_result(&mut self) -> LocalResult {
        let (sender, receiver) = oneshot::channel();
        self.submitters.push(sender);
        LocalResult::Held(receiver)
    }
}

pub struct Forwarder {
    queue: Arc<SubmissionQueue>,
    submissions: mpsc::UnboundedReceiver<Submission>,
    verifier: CachingVerifier,
    publisher: Publisher,
    dispatcher: Arc<Dispatcher>,
    unconfirmed: UnconfirmedSet,
    paused_signers: PausedSigners,
    deliveries: FuturesUnordered<BoxFuture<'static, (Batch, Delivery)>>,
    open_deliveries: HashMap<DeliveryKey, OpenDelivery>,
    /// The batches of submissions that have no result yet, and the upstream to which they went first.
    open_batch_count: usize,
    first_upstream: Option<usize>,
    replies: FuturesUnordered<BoxFuture<'static, ()>>,
    height: Height,
    block_time: Timestamp,
    /// Tests replace the system clock.
    read_clock: fn() -> Timestamp,
}

fn get_charged_size(transaction: &Transaction) -> usize {
    transaction.get_size() + TRANSACTION_OVERHEAD_BYTES
}

/// Returns `first` with the queued submissions that fit into its batch, and the next one as a batch of its own.
fn take_batches(first: Submission, queue: &mut mpsc::UnboundedReceiver<Submission>) -> Vec<Vec<Submission>> {
    let mut byte_count = first.permit.num_permits();
    let mut submissions = vec![first];
    while let Ok(submission) = queue.try_recv() {
        byte_count += submission.permit.num_permits();
        if byte_count > BATCH_BYTES {
            return vec![submissions, vec![submission]];
        }
        submissions.push(submission);
    }
    vec![submissions]
}

/// `height` is that of this node.
async fn send_reply(submission: Submission, results: Vec<LocalResult>, height: Height) {
    let mut admission = Admission { height, results: Vec::with_capacity(results.len()) };
    for result in results {
        let shared = match result {
            LocalResult::Decided(result) => Some((result, height)),
            LocalResult::Forwarded => None,
            LocalResult::Delivered(shared) => Some(shared),
            LocalResult::Held(receiver) | LocalResult::Duplicate(receiver) => receiver.await.ok(),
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
        admission.results.push(result);
    }
    let _ = submission.reply.send(admission);
}

/// Returns the open delivery of `key`, which is that of `batch` unless it has one.
fn open_delivery<'a>(
    deliveries: &'a mut HashMap<DeliveryKey, OpenDelivery>,
    key: DeliveryKey,
    batch: &Batch,
) -> &'a mut OpenDelivery {
    let build_delivery = || OpenDelivery {
        first_attempt: batch.first_attempt.clone(),
        duplicates: Vec::new(),
        submitters: Vec::new(),
        retry_count: 0,
    };
    deliveries.entry(key).or_insert_with(build_delivery)
}

impl SubmissionQueue {
    /// Refuses all of `transactions` if the queue is full.
    pub fn queue_submission(
        &self,
        source: SubmissionSource,
        transactions: Vec<Transaction>,
        predecessors: Vec<Option<PredecessorId>>,
        reply: oneshot::Sender<Admission>,
    ) {
        let byte_count =
            TRANSACTION_OVERHEAD_BYTES + transactions.iter().map(get_charged_size).sum::<usize>();
        let byte_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
        if let Ok(permit) = self.byte_permits.clone().try_acquire_many_owned(byte_count) {
            let _ = self.sender.send(Submission { source, transactions, predecessors, reply, permit });
        } else {
            let _ = reply.send(Admission::refuse_all(transactions.len(), Refusal::Overloaded));
        }
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        ForwardingMetrics {
            forwarded_txs: self.forwarded_count.load(Relaxed),
            resent_txs: self.resent_count.load(Relaxed),
        }
        .add_counters(counters);
    }
}

impl Forwarder {
    /// `publisher` tells it which transactions have committed.
    pub fn new(upstreams: Arc<Upstreams>, verifier: CachingVerifier, publisher: Publisher) -> Self {
        let (sender, submissions) = mpsc::unbounded_channel();
        let byte_permits = Arc::new(Semaphore::new(MAX_PENDING_BYTES));
        Self {
            queue: Arc::new(SubmissionQueue {
                sender,
                byte_permits,
                forwarded_count: 0.into(),
                resent_count: 0.into(),
            }),
            submissions,
            verifier,
            publisher,
            unconfirmed: UnconfirmedSet::new(upstreams.get_count()),
            dispatcher: Arc::new(Dispatcher::new(upstreams)),
            paused_signers: PausedSigners::default(),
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

    pub fn get_queue(&self) -> Arc<SubmissionQueue> {
        self.queue.clone()
    }

    /// Verifies signatures on the polling thread, and never returns.
    pub async fn forward_submissions(mut self) -> anyhow::Result<()> {
        let (tip, mut publications) = self.publisher.create_receiver();
        if let Some(tip) = tip {
            self.handle_commit(&tip.block);
        }
        let (mut next_batch_at, mut batches) = (Instant::now(), Vec::new());
        loop {
            if !batches.is_empty()
                && self.select_upstream(self.dispatcher.upstreams.list_preferred().first().copied())
            {
                batches.drain(..).for_each(|submissions| self.forward_batch(submissions));
            }
            let receive_submission = async {
                if Instant::now() < next_batch_at {
                    sleep_until(next_batch_at).await;
                }
                self.submissions.recv().await
            };
            tokio::select! {
                biased;
                Some(()) = self.replies.next() => {}
                Some((batch, delivery)) = self.deliveries.next() => self.complete_batch(batch, delivery),
                publication = publications.recv() => {
                    if let Ok(Subject::Commit(certified)) = publication.as_ref().map(|item| &item.subject) {
                        self.handle_commit(&certified.block);
                    }
                }
                Some(first) = receive_submission, if batches.is_empty() => {
                    let started_at = Instant::now();
                    batches = take_batches(first, &mut self.submissions);
                    if self.submissions.is_empty() {
                        next_batch_at = started_at + MIN_BATCH_INTERVAL;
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
            let transactions = self.unconfirmed.begin_failover(upstream, (self.read_clock)());
            self.resend_transactions(self.unconfirmed.add_predecessors(transactions), None);
        }
        self.first_upstream == preferred
    }

    fn forward_batch(&mut self, submissions: Vec<Submission>) {
        let transactions = submissions.iter().flat_map(|item| item.transactions.iter().cloned()).collect();
        let mut verdicts = self.verifier.verify_transactions(transactions).into_iter();
        let (mut batch, now) = (Batch::default(), (self.read_clock)());
        for submission in submissions {
            let results =
                verdicts.by_ref().take(submission.transactions.len()).enumerate().map(|(index, verdict)| {
                    let Ok(verified) = verdict else {
                        return LocalResult::Decided(Err(Refusal::InvalidSignature));
                    };
                    // It may be in a deleted block, and an upstream's silence would make it pending, then expired.
                    if verified.get_window().expires_at <= self.block_time {
                        return LocalResult::Decided(Err(AdmissionError::Expired.into()));
                    }
                    let predecessor = submission.predecessors.get(index).copied().flatten();
                    let key = (verified.get_id(), predecessor);
                    match self.unconfirmed.begin_delivery(&verified, predecessor, now) {
                        Tracking::Started if self.paused_signers.is_paused(verified.get_signer()) => {
                            let result = open_delivery(&mut self.open_deliveries, key, &batch).defer_result();
                            self.paused_signers.hold_transaction((verified.into_inner(), predecessor));
                            result
                        }
                        Tracking::Started => {
                            if submission.source == SubmissionSource::HoldingClient {
                                batch.held_indexes.insert(batch.transactions.len());
                            }
                            self.add_to_batch((verified.into_inner(), predecessor), &mut batch);
                            LocalResult::Forwarded
                        }
                        Tracking::Full => LocalResult::Decided(Err(Refusal::Overloaded)),
                        Tracking::InRedelivery if submission.source != SubmissionSource::Feed => {
                            LocalResult::Decided(Ok(Inserted::AlreadyPending))
                        }
                        Tracking::InDelivery | Tracking::InRedelivery => {
                            let (sender, receiver) = oneshot::channel();
                            let delivery = open_delivery(&mut self.open_deliveries, key, &batch);
                            delivery.duplicates.push(sender);
                            match submission.source {
                                SubmissionSource::Feed => {
                                    LocalResult::FeedDuplicate(receiver, delivery.first_attempt.clone())
                                }
                                _ => LocalResult::Duplicate(receiver),
                            }
                        }
                    }
                });
            let results = results.collect();
            batch.submissions.push((submission, results));
        }
        self.queue.forwarded_count.fetch_add(batch.transactions.len() as u64, Relaxed);
        self.open_batch_count += 1;
        self.send_batch(batch, None);
    }

    fn send_batch(&mut self, mut batch: Batch, avoided_upstream: Option<usize>) {
        batch.number = self.paused_signers.begin_batch();
        let delivery = self.dispatcher.clone().deliver_transactions(
            batch.transactions.clone(),
            std::mem::take(&mut batch.held_indexes),
            avoided_upstream,
            batch.first_attempt.retry_signal.clone().drop_guard(),
        );
        self.deliveries.push(Box::pin(async move { (batch, delivery.await) }));
    }

    fn complete_batch(
        &mut self,
        batch: Batch,
        Delivery { claimed_height, results, hidden_refusals }: Delivery,
    ) {
        self.open_batch_count -= usize::from(!batch.submissions.is_empty());
        let mut blocked = Vec::new();
        for (index, ((transaction, _), result)) in batch.transactions.iter().zip(&results).enumerate() {
            match result.as_ref().err().or(hidden_refusals.get(&index)) {
                Some(Refusal::Refused(AdmissionError::PredecessorMissing)) => {
                    blocked.push(transaction.clone())
                }
                Some(refusal) if is_final(refusal) => self.unconfirmed.record_refusal(transaction),
                Some(_) => {}
                None => self.unconfirmed.record_acceptance(transaction),
            }
        }
        let now = (self.read_clock)();
        let end_delivery = |((item, named_predecessor), result)| {
            self.end_delivery(item, named_predecessor, result, claimed_height, now)
        };
        let items = batch.transactions.into_iter().zip(batch.named_predecessors);
        let mut delivered = Vec::from_iter(items.zip(results).map(end_delivery)).into_iter();
        for (submission, mut results) in batch.submissions {
            let forwarded = results.iter_mut().filter(|it| matches!(it, LocalResult::Forwarded));
            forwarded.zip(&mut delivered).for_each(|(result, delivered)| *result = delivered);
            self.replies.push(Box::pin(send_reply(submission, results, self.height)));
        }
        self.resend_unblocked(&blocked);
        self.resume_signers(batch.number);
    }

    /// Resends those of `blocked` that are reported as pending, and have lacked a predecessor that they now pass.
    fn resend_unblocked(&mut self, blocked: &[Transaction]) {
        let unblocked = blocked.iter().filter(|transaction| self.unconfirmed.pass_refused(transaction));
        let signers = HashSet::from_iter(unblocked.map(Transaction::get_signer));
        let ids = blocked.iter().filter(|it| signers.contains(&it.get_signer())).map(Transaction::get_id);
        let transactions = self.unconfirmed.begin_resends(ids.collect());
        self.resend_transactions(self.unconfirmed.add_predecessors(transactions), None);
    }

    /// Returns the result for the submission that is waiting in the batch of `transaction`, if any.
    fn end_delivery(
        &mut self,
        (transaction, sent_predecessor): OrderedTransaction,
        named_predecessor: Option<PredecessorId>,
        mut result: Result<(usize, Inserted), Refusal>,
        claimed_height: Height,
        now: Timestamp,
    ) -> LocalResult {
        let key = (transaction.get_id(), named_predecessor);
        if result == Err(AdmissionError::PredecessorMissing.into()) && named_predecessor.is_none() {
            if let Some(missing_predecessor) = sent_predecessor
                && let Some(delivery) = self.open_deliveries.get_mut(&key)
                && delivery.retry_count < MAX_PREDECESSOR_RETRY_COUNT
            {
                delivery.retry_count += 1;
                self.paused_signers.pause_signer(transaction.get_signer(), missing_predecessor);
                self.paused_signers.hold_transaction((transaction, None));
                return delivery.defer_result();
            }
            // A submitter that names no predecessor does not expect that refusal.
            result = Err(Refusal::Overloaded);
        }
        result =
            result.map_err(|refusal| self.unconfirmed.known_nonces.verify_refusal(&transaction, refusal));
        if result == Err(AdmissionError::NotYetValid.into()) && transaction.get_window().valid_from <= now {
            result = Err(Refusal::NodeBehind);
        }
        self.unconfirmed.end_delivery(
            &transaction,
            named_predecessor,
            result.ok().map(|it| it.0),
            self.height,
            now,
        );
        let shared = (result.map(|it| it.1), claimed_height);
        if let Some(OpenDelivery { duplicates, submitters, .. }) = self.open_deliveries.remove(&key) {
            submitters.into_iter().for_each(|sender| _ = sender.send(shared));
            for sender in duplicates {
                _ = sender.send((result.map(|_| Inserted::AlreadyPending), claimed_height));
            }
        }
        LocalResult::Delivered(shared)
    }

    fn resume_signers(&mut self, ended_batch_number: u64) {
        let mut transactions = Vec::new();
        for pause in self.paused_signers.end_batch(ended_batch_number) {
            // A predecessor that has since been refused explains the failure. Otherwise the upstream has lost it.
            let first = &pause.transactions[0].0;
            if self.unconfirmed.find_implied_predecessor(first) == Some(pause.missing_predecessor) {
                let accepted = self.unconfirmed.begin_signer_resend(first.get_signer());
                transactions.extend(self.unconfirmed.add_predecessors(accepted));
            }
            transactions.extend(pause.transactions);
        }
        self.resend_transactions(transactions, None);
    }

    /// Takes the predecessor that the submitter has named.
    fn add_to_batch(&mut self, (transaction, predecessor): OrderedTransaction, batch: &mut Batch) {
        open_delivery(&mut self.open_deliveries, (transaction.get_id(), predecessor), batch);
        batch.named_predecessors.push(predecessor);
        self.unconfirmed.join_order(&transaction);
        let predecessor = self.unconfirmed.choose_predecessor(&transaction, predecessor);
        batch.transactions.push((transaction, predecessor));
    }

    /// The delivery of each of `transactions` must have begun in `unconfirmed`.
    fn resend_transactions(
        &mut self,
        mut transactions: Vec<OrderedTransaction>,
        avoided_upstream: Option<usize>,
    ) {
        self.queue.resent_count.fetch_add(transactions.len() as u64, Relaxed);
        self.unconfirmed.sort_transactions(&mut transactions);
        let mut transactions = transactions.into_iter().peekable();
        while transactions.peek().is_some() {
            let (mut batch, mut byte_count) = (Batch::default(), 0);
            while let Some(item) = transactions.next_if(|_| byte_count < BATCH_BYTES) {
                byte_count += get_charged_size(&item.0);
                self.add_to_batch(item, &mut batch);
            }
            self.send_batch(batch, avoided_upstream);
        }
    }

    fn handle_commit(&mut self, block: &Block) {
        (self.height, self.block_time) = (block.get_height(), block.get_header().time);
        let overdue = self.unconfirmed.record_block(block, (self.read_clock)());
        for (upstream, overdue) in overdue.into_iter().enumerate() {
            if overdue.is_dropping {
                self.dispatcher
                    .upstreams
                    .suspend_upstream(upstream, "transactions that it accepted do not commit");
            }
            self.resend_transactions(self.unconfirmed.add_predecessors(overdue.transactions), Some(upstream));
        }
    }
}

#[cfg(test)]
mod random_tests;
#[cfg(test)]
mod tests;
