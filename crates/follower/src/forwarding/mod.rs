//! Forwards the transactions of a follower's clients. It verifies their signatures first, so that forged
//! ones never reach a validator, and resends what an upstream accepted and no block includes.

mod delivery;
mod unconfirmed;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use jonquil_mempool::AdmissionError;
use jonquil_rpc::{Admission, Inserted, Refusal};
use jonquil_types::metrics::ForwardingMetrics;
use jonquil_types::{Block, CachingVerifier, Counters, Height, Timestamp, Transaction};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use self::delivery::{Delivery, Dispatcher};
use self::unconfirmed::{Tracking, UnconfirmedSet};
use crate::feed::Subject;
use crate::{Publisher, Upstreams};

/// Limit on the size of the submissions that have no answer yet. Further ones are refused.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// Charged on top of each transaction's size, so that the byte limits also bound the counts.
const TRANSACTION_OVERHEAD_BYTES: usize = 256;
/// No further submission joins a batch of this size.
const BATCH_BYTES: usize = 256 << 10;
/// The first submission after an idle period is sent at once.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// The end of the forwarder that the RPC server and the feed use.
pub struct SubmissionQueue {
    sender: mpsc::UnboundedSender<Submission>,
    /// Bounds the channel.
    byte_permits: Arc<Semaphore>,
    forwarded_count: AtomicU64,
    resent_count: AtomicU64,
}

struct Submission {
    transactions: Vec<Transaction>,
    reply: oneshot::Sender<Admission>,
    permit: OwnedSemaphorePermit,
}

/// Transactions that are sent together, with the submissions that wait for their results.
#[derive(Default)]
struct Batch {
    transactions: Vec<Transaction>,
    submissions: Vec<(Submission, Vec<LocalResult>)>,
}

/// `None` stands for the result of the next transaction of the batch.
type LocalResult = Option<Result<Inserted, Refusal>>;

pub struct Forwarder {
    queue: Arc<SubmissionQueue>,
    submissions: mpsc::UnboundedReceiver<Submission>,
    verifier: CachingVerifier,
    publisher: Publisher,
    dispatcher: Arc<Dispatcher>,
    unconfirmed: UnconfirmedSet,
    deliveries: FuturesUnordered<BoxFuture<'static, (Batch, Delivery)>>,
    height: Height,
    block_time: Timestamp,
}

fn get_charged_size(transaction: &Transaction) -> usize {
    transaction.get_size() + TRANSACTION_OVERHEAD_BYTES
}

impl SubmissionQueue {
    /// Refuses all of `transactions` if the queue is full.
    pub fn queue_submission(&self, transactions: Vec<Transaction>, reply: oneshot::Sender<Admission>) {
        let byte_count =
            TRANSACTION_OVERHEAD_BYTES + transactions.iter().map(get_charged_size).sum::<usize>();
        let byte_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
        if let Ok(permit) = self.byte_permits.clone().try_acquire_many_owned(byte_count) {
            let _ = self.sender.send(Submission { transactions, reply, permit });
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
            deliveries: FuturesUnordered::new(),
            height: Height(0),
            block_time: Timestamp(0),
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
        let mut next_batch_at = Instant::now();
        loop {
            let receive_submission = async {
                if Instant::now() < next_batch_at {
                    sleep_until(next_batch_at).await;
                }
                self.submissions.recv().await
            };
            tokio::select! {
                biased;
                Some((batch, delivery)) = self.deliveries.next() => self.complete_batch(batch, delivery),
                publication = publications.recv() => {
                    if let Ok(Subject::Commit(certified)) = publication.as_ref().map(|item| &item.subject) {
                        self.handle_commit(&certified.block);
                    }
                }
                Some(first) = receive_submission => {
                    let started_at = Instant::now();
                    let submissions = self.take_submissions(first);
                    if self.submissions.is_empty() {
                        next_batch_at = started_at + MIN_BATCH_INTERVAL;
                    }
                    self.forward_batch(submissions);
                }
            }
        }
    }

    fn take_submissions(&mut self, first: Submission) -> Vec<Submission> {
        let mut byte_count = first.permit.num_permits();
        let mut submissions = vec![first];
        while byte_count < BATCH_BYTES
            && let Ok(submission) = self.submissions.try_recv()
        {
            byte_count += submission.permit.num_permits();
            submissions.push(submission);
        }
        submissions
    }

    fn forward_batch(&mut self, submissions: Vec<Submission>) {
        let transactions = submissions.iter().flat_map(|item| item.transactions.iter().cloned()).collect();
        let mut verdicts = self.verifier.verify_transactions(transactions).into_iter();
        let mut batch = Batch::default();
        for submission in submissions {
            let results = verdicts.by_ref().take(submission.transactions.len()).map(|verdict| {
                let Ok(verified) = verdict else { return Some(Err(Refusal::InvalidSignature)) };
                // It may be in a deleted block, and an upstream's silence would make it pending, then expired.
                if verified.get_window().expires_at <= self.block_time {
                    return Some(Err(AdmissionError::Expired.into()));
                }
                match self.unconfirmed.begin_delivery(&verified) {
                    Tracking::Started => {
                        batch.transactions.push(verified.into_inner());
                        None
                    }
                    Tracking::InDelivery => Some(Ok(Inserted::AlreadyPending)),
                    Tracking::Full => Some(Err(Refusal::Overloaded)),
                }
            });
            let results = results.collect();
            batch.submissions.push((submission, results));
        }
        self.queue.forwarded_count.fetch_add(batch.transactions.len() as u64, Relaxed);
        self.send_batch(batch, None);
    }

    fn send_batch(&mut self, batch: Batch, avoided_upstream: Option<usize>) {
        let delivery =
            self.dispatcher.clone().deliver_transactions(batch.transactions.clone(), avoided_upstream);
        self.deliveries.push(Box::pin(async move { (batch, delivery.await) }));
    }

    fn complete_batch(&mut self, batch: Batch, Delivery { claimed_height, results }: Delivery) {
        let now = Timestamp::read_system_clock();
        for (transaction, result) in batch.transactions.iter().zip(&results) {
            self.unconfirmed.end_delivery(transaction, result.as_ref().ok().copied(), self.height, now);
        }
        let mut upstream_results = results.into_iter().map(|result| result.map(|_| Inserted::New));
        for (submission, results) in batch.submissions {
            let results: Vec<_> =
                results.into_iter().filter_map(|result| result.or_else(|| upstream_results.next())).collect();
            // The RPC server waits for this height, and then looks whether a refused transaction has committed.
            let height =
                if results.iter().all(Result::is_ok) { self.height } else { self.height.max(claimed_height) };
            let _ = submission.reply.send(Admission { height, results });
        }
    }

    fn handle_commit(&mut self, block: &Block) {
        (self.height, self.block_time) = (block.get_height(), block.get_header().time);
        let overdue = self.unconfirmed.record_block(block, Timestamp::read_system_clock());
        for (upstream, overdue) in overdue.into_iter().enumerate() {
            if overdue.is_dropping {
                self.dispatcher
                    .upstreams
                    .suspend_upstream(upstream, "transactions that it accepted do not commit");
            }
            self.queue.resent_count.fetch_add(overdue.transactions.len() as u64, Relaxed);
            let mut transactions = overdue.transactions.into_iter().peekable();
            while transactions.peek().is_some() {
                let (mut batch, mut byte_count) = (Batch::default(), 0);
                while let Some(transaction) = transactions.next_if(|_| byte_count < BATCH_BYTES) {
                    byte_count += get_charged_size(&transaction);
                    batch.transactions.push(transaction);
                }
                self.send_batch(batch, Some(upstream));
            }
        }
    }
}
