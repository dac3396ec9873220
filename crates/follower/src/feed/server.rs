//! Serves followers. Each connection has bounded queues, and one that is full stops only its own socket.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::OptionFuture;
use jonquil_dial::{InboundTasks, bind_listener};
use jonquil_engine::{MAX_PENDING_SYNC_REQUESTS, SyncRequest, SyncResponse, Verifier};
use jonquil_rpc::{Admission, Backend, CallArrival, Refusal, SubmissionSource};
use jonquil_submission::ClientId;
use jonquil_types::metrics::FeedMetrics;
use jonquil_types::{Counters, NodePhase, TokenBucket, Transaction, encode_value};
use jonquil_workers::{ArchivedPageServer, ServingWorker};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, interval, sleep};

use super::pages::send_page_fragments;
use super::{Publisher, Subject};
use crate::wire::{
    ForwardedTransaction, FrameReader, FrameWriter, HEARTBEAT_INTERVAL, MAX_REQUEST_BYTES, Reply, Request,
    is_page_request, open_connection,
};
use crate::{FeedConfig, ReadBarrier, ReadProbe, ReadProof, Upstreams};

/// Unanswered requests of each kind on one connection. The socket is then not read.
const MAX_QUEUED_REQUESTS: usize = 256;
/// Transactions in one request. More close the connection.
const MAX_BATCH_TRANSACTIONS: usize = 2048;
/// Charged to the sync limit on top of each response, so that the limit also bounds the disk reads.
const RESPONSE_OVERHEAD_BYTES: usize = 8 << 10;
/// At a low limit the overhead shrinks to allow this many small responses, which outpaces the shortest block interval.
const MIN_RESPONSES_PER_SECOND: u64 = 4000;
/// Sync responses are sent without a pause until they are this far ahead of the limit.
const SYNC_BURST: Duration = Duration::from_millis(50);
/// The turn of a follower at the sync limit ends with the response that takes it to this cost.
const MAX_TURN_BYTES: usize = 256 << 10;
/// Requests that are read from one connection per second, after a burst of one second's worth.
const MAX_REQUESTS_PER_SECOND: u32 = 10_000;
/// Transaction bytes that are read from one connection per second, after the same burst.
const MAX_SUBMITTED_BYTES_PER_SECOND: u64 = 64_000_000;
/// A read probe counts as this much of a second of requests, since its proof has a signature of most validators.
const READ_PROBE_COST: Duration = Duration::from_millis(2);
const REQUEST_BURST: Duration = Duration::from_secs(1);
/// A change of the routes causes a heartbeat, at most this often.
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
/// A full feed closes a connection of an address that has this many more than that of a new follower. With a lower
/// value, two addresses would evict each other in turn.
const MIN_EVICTION_SURPLUS: usize = 2;
/// `accept` fails while the process is out of file descriptors.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub struct FeedServer {
    config: FeedConfig,
    verifier: Arc<Verifier>,
    publisher: Publisher,
    /// Set on a follower.
    upstreams: OnceLock<Arc<Upstreams>>,
    /// The lock is fair, and a connection has one turn at it, so followers take turns.
    sync_budget: Arc<Mutex<TokenBucket<Instant>>>,
    worker: parking_lot::Mutex<ServingWorker>,
    archived_pages: ArchivedPageServer,
    connection_permits: Arc<Semaphore>,
    refused_connection_count: AtomicU64,
    sent_bytes: AtomicU64,
    /// Tells `worker` the connections apart.
    next_peer_id: AtomicU64,
}

/// A batch that the backend is deciding.
type PendingAdmission = oneshot::Receiver<Admission>;

/// Where the requests of one connection for stored data go.
struct SyncQueues {
    requests: mpsc::Sender<SyncRequest>,
    /// Separate, so that no block that the follower needs now waits for a page.
    page_requests: mpsc::Sender<SyncRequest>,
    received_counts: watch::Sender<u64>,
}

impl FeedServer {
    pub fn new(
        config: FeedConfig,
        verifier: Arc<Verifier>,
        publisher: Publisher,
        worker: ServingWorker,
    ) -> Self {
        Self {
            connection_permits: Arc::new(Semaphore::new(config.max_connections.get().into())),
            config,
            verifier,
            publisher,
            upstreams: OnceLock::new(),
            sync_budget: Mutex::new(TokenBucket::new(Instant::now())).into(),
            archived_pages: worker.get_archived_pages().clone(),
            worker: worker.into(),
            refused_connection_count: 0.into(),
            sent_bytes: 0.into(),
            next_peer_id: 0.into(),
        }
    }

    /// A follower calls it before it listens.
    pub fn set_upstreams(&self, upstreams: Arc<Upstreams>) {
        _ = self.upstreams.set(upstreams);
    }

    /// Listens on the configured address, if there is one, until the current Tokio runtime ends.
    pub async fn start_listening(
        self: &Arc<Self>,
        backend: Arc<dyn Backend>,
        barrier: Arc<ReadBarrier>,
    ) -> Result<()> {
        let Some(address) = self.config.listen_address else { return Ok(()) };
        let listener = bind_listener(address);
        let listener = listener.with_context(|| format!("cannot listen for followers on {address}"))?;
        tokio::spawn(self.clone().accept_connections(listener, backend, barrier));
        Ok(())
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        let count =
            usize::from(self.config.max_connections.get()) - self.connection_permits.available_permits();
        FeedMetrics {
            feed_connections: count as u64,
            feed_refused_connections: self.refused_connection_count.load(Relaxed),
            feed_sent_bytes: self.sent_bytes.load(Relaxed),
        }
        .add_counters(counters);
    }

    fn is_allowed(&self, peer: SocketAddr) -> bool {
        let allowed = &self.config.allowed_addresses;
        allowed.is_empty() || allowed.iter().any(|ip| ip.to_canonical() == peer.ip().to_canonical())
    }

    async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        backend: Arc<dyn Backend>,
        barrier: Arc<ReadBarrier>,
    ) {
        let mut connections = InboundTasks::default();
        loop {
            let Ok((stream, peer)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            };
            let is_admitted = self.is_allowed(peer)
                && (connections.count_running() < self.config.max_connections.get().into()
                    || connections.evict_from_largest_source(
                        connections.count_source_tasks(peer.ip()) + MIN_EVICTION_SURPLUS,
                    ));
            if !is_admitted {
                self.refused_connection_count.fetch_add(1, Relaxed);
                continue;
            }
            // An evicted task releases its permit when it next runs.
            let permit = self.connection_permits.clone().acquire_owned().await;
            let (server, backend, barrier) = (self.clone(), backend.clone(), barrier.clone());
            let task = tokio::spawn(async move {
                if let Err(error) = server.serve_connection(stream, &*backend, &barrier).await {
                    tracing::debug!(%peer, "closed the connection of a follower: {error:#}");
                }
                drop(permit);
            });
            connections.insert_task(peer.ip(), task);
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        backend: &dyn Backend,
        barrier: &ReadBarrier,
    ) -> Result<()> {
        let chain_id = self.verifier.get_history().get_latest().chain_id;
        let (reader, writer) = open_connection(stream, chain_id, MAX_REQUEST_BYTES).await?;
        let (sync_sender, sync_requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (page_request_sender, page_requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let ((page_sender, pages), (count_sender, counts)) = (mpsc::channel(1), watch::channel(0));
        let sync_queues = SyncQueues {
            requests: sync_sender,
            page_requests: page_request_sender,
            received_counts: count_sender,
        };
        let (admission_sender, admissions) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (proof_sender, proofs) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let request_proof = |probe| barrier.request_proof(probe, &proof_sender);
        let (frame_sender, frames) = mpsc::channel(1);
        let pushes_bodies = AtomicBool::new(false);
        tokio::select! {
            result = read_requests(reader, backend, &pushes_bodies, sync_queues, admission_sender, request_proof) => result,
            result = answer_read_probes(proofs, frame_sender.clone()) => result,
            result = self.answer_sync_requests(sync_requests, frame_sender.clone()) => result,
            result = self.answer_sync_requests(page_requests, page_sender) => result,
            result = send_page_fragments(pages, counts, frame_sender.clone()) => result,
            result = answer_submissions(admissions, frame_sender) => result,
            result = self.write_replies(writer, backend, &pushes_bodies, frames) => result,
        }
    }

    async fn answer_sync_requests(
        self: &Arc<Self>,
        mut requests: mpsc::Receiver<SyncRequest>,
        frames: mpsc::Sender<Bytes>,
    ) -> Result<()> {
        let peer_id = self.next_peer_id.fetch_add(1, Relaxed);
        let rate = self.config.sync_bytes_per_second.get();
        let mut queue = Vec::new();
        while !queue.is_empty() || requests.recv_many(&mut queue, MAX_PENDING_SYNC_REQUESTS).await > 0 {
            // Awaited first, so that a follower that does not read is not charged for further responses.
            drop(frames.reserve().await?);
            let local_count = queue.iter().take_while(|it| !self.archived_pages.needs_archive(**it)).count();
            if local_count == 0 {
                if let Some(frame) = self.read_from_archive(queue[0]).await? {
                    queue.remove(0);
                    frames.send(frame).await?;
                }
                continue;
            }
            let server = self.clone();
            let encode_response = move |request| {
                let frame = server.encode_response(peer_id, request);
                let cost_bytes = server.worker.lock().take_cost_bytes(frame.len());
                (frame, cost_bytes + compute_overhead_bytes(rate))
            };
            let responses =
                run_charged_reads(&self.sync_budget, rate, queue[..local_count].to_vec(), encode_response)
                    .await?;
            queue.drain(..responses.len());
            for frame in responses {
                frames.send(frame).await?;
            }
        }
        Ok(())
    }

    /// Takes its turn at the budget only after the read, so that a slow archive delays no other follower.
    async fn read_from_archive(&self, request: SyncRequest) -> Result<Option<Bytes>> {
        let (pages, rate) = (self.archived_pages.clone(), self.config.sync_bytes_per_second.get());
        let read_frame = move || {
            let (response, page_bytes) = pages.handle_feed_request(request)?;
            let frame = Bytes::from(encode_value(&Reply::Sync(response)));
            let cost_bytes = page_bytes.max(frame.len()) + compute_overhead_bytes(rate);
            Some((frame, cost_bytes))
        };
        let Some(response) = tokio::task::spawn_blocking(read_frame).await? else { return Ok(None) };
        Ok(run_charged_reads(&self.sync_budget, rate, vec![request], move |_| response.clone()).await?.pop())
    }

    fn encode_response(&self, peer_id: u64, request: SyncRequest) -> Bytes {
        // The disk receives a block, and the change in it, only after the block is published.
        let from_memory = match request {
            SyncRequest::Block(height) => self.publisher.find_block(height).map(SyncResponse::Block),
            SyncRequest::ChangeProofs(epoch) => {
                Some(SyncResponse::ChangeProofs(self.verifier.get_history().list_proofs(epoch)))
            }
            SyncRequest::Manifest
            | SyncRequest::Headers(_)
            | SyncRequest::Ancestors(_)
            | SyncRequest::BlockProof(_)
            | SyncRequest::Tile(_)
            | SyncRequest::Chunk { .. }
            | SyncRequest::Page { .. }
            | SyncRequest::BlockPage { .. } => None,
        };
        let response =
            from_memory.unwrap_or_else(|| self.worker.lock().handle_peer_request(peer_id, request));
        encode_value(&Reply::Sync(response)).into()
    }

    async fn write_replies(
        &self,
        mut writer: FrameWriter,
        backend: &dyn Backend,
        pushes_bodies: &AtomicBool,
        mut frames: mpsc::Receiver<Bytes>,
    ) -> Result<()> {
        let (tip, mut publications) = self.publisher.create_push_receiver();
        if let Some(tip) = tip {
            writer.write_message(&Reply::Commit(tip)).await?;
        }
        let (mut heartbeats, mut sent_routes) = (interval(HEARTBEAT_INTERVAL), Vec::new());
        let mut route_changes = self.upstreams.get().map(|upstreams| upstreams.watch_routes());
        let mut last_heartbeat_at = Instant::now();
        heartbeats.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let frame = tokio::select! {
                publication = publications.recv() => match publication {
                    Ok(item) if !matches!(item.subject, Subject::Body(_)) || pushes_bodies.load(Relaxed) => {
                        item.get_frame()
                    }
                    Ok(_) => continue,
                    // The skipped publications may include the newest certificate, which nothing repeats.
                    Err(_) => {
                        let tip;
                        (tip, publications) = self.publisher.create_push_receiver();
                        let Some(tip) = tip else { continue };
                        encode_value(&Reply::Commit(tip)).into()
                    }
                },
                Some(frame) = frames.recv() => frame,
                Some(Ok(())) = OptionFuture::from(route_changes.as_mut().map(watch::Receiver::changed)) => {
                    heartbeats.reset_at(last_heartbeat_at + MIN_HEARTBEAT_INTERVAL);
                    continue;
                }
                _ = heartbeats.tick() => {
                    last_heartbeat_at = Instant::now();
                    let status = backend.get_status();
                    writer.write_message(&Reply::DiskDelay(status.disk_delay_ms)).await?;
                    let mut phase = backend.get_phase();
                    match self.upstreams.get().map(|upstreams| upstreams.list_routes()) {
                        // The phase of a follower trails that of its upstreams.
                        Some(routes) if routes.is_empty() && phase == NodePhase::Active => phase = NodePhase::Stalled,
                        Some(routes) if !routes.is_empty() && routes != sent_routes => {
                            for route in routes.iter().rev() {
                                writer.write_message(&Reply::Route(route.clone())).await?;
                            }
                            sent_routes = routes;
                        }
                        // `Active` would claim that it accepts submissions, and `Stalled` would cancel the disk delay
                        // that the follower's other upstreams report.
                        None if phase == NodePhase::Active && status.is_removal_pending() => phase = NodePhase::Syncing,
                        _ => {}
                    }
                    encode_value(&Reply::Heartbeat(phase)).into()
                }
            };
            self.sent_bytes.fetch_add(frame.len() as u64, Relaxed);
            writer.write_frame(frame).await?;
        }
    }
}

fn compute_overhead_bytes(rate: u64) -> usize {
    (RESPONSE_OVERHEAD_BYTES as u64).min(rate.div_ceil(MIN_RESPONSES_PER_SECOND)) as usize
}

/// One turn at `budget`: returns the responses to the first of `requests` and to those that follow within
/// `MAX_TURN_BYTES` and `rate`. `read` may block, and also returns its cost in bytes. Once it has started, the turn
/// holds and charges the budget even if its connection closes.
///
/// A turn waits twice for the scheduler, so on busy cores one per request would limit all followers together to a few
/// dozen blocks a second.
async fn run_charged_reads(
    budget: &Arc<Mutex<TokenBucket<Instant>>>,
    rate: u64,
    requests: Vec<SyncRequest>,
    read: impl Fn(SyncRequest) -> (Bytes, usize) + Send + 'static,
) -> Result<Vec<Bytes>> {
    let mut budget = budget.clone().lock_owned().await;
    if let Some(pause) = budget.get_debt(Instant::now()).checked_sub(SYNC_BURST) {
        sleep(pause).await;
    }
    let task = tokio::task::spawn_blocking(move || {
        let (mut frames, mut turn_bytes) = (Vec::new(), 0);
        for (frame, cost_bytes) in requests.into_iter().map(read) {
            frames.push(frame);
            turn_bytes += cost_bytes;
            budget.add_bytes(cost_bytes, rate, Instant::now());
            if turn_bytes >= MAX_TURN_BYTES || budget.get_debt(Instant::now()) > SYNC_BURST {
                break;
            }
        }
        frames
    });
    Ok(task.await?)
}

async fn read_requests(
    mut reader: FrameReader,
    backend: &dyn Backend,
    pushes_bodies: &AtomicBool,
    sync_queues: SyncQueues,
    admissions: mpsc::Sender<PendingAdmission>,
    request_proof: impl Fn(ReadProbe),
) -> Result<()> {
    let (mut budget, client) =
        (TokenBucket::new(Instant::now()), ClientId::from_address_hash(rand::random()));
    loop {
        match reader.read_message().await? {
            Request::Heartbeat => {}
            Request::PushBodies(is_enabled) => pushes_bodies.store(is_enabled, Relaxed),
            Request::ReadProbe(probe) => {
                budget.add_cost(READ_PROBE_COST, Instant::now());
                request_proof(probe);
            }
            Request::Sync(request) if is_page_request(&request) => {
                sync_queues.page_requests.send(request).await?
            }
            Request::Sync(request) => sync_queues.requests.send(request).await?,
            Request::AcknowledgeFragments(count) => _ = sync_queues.received_counts.send_replace(count),
            Request::Submit(transactions) => {
                let byte_count = transactions.iter().map(|item| item.0.get_size()).sum();
                budget.add_bytes(byte_count, MAX_SUBMITTED_BYTES_PER_SECOND, Instant::now());
                admissions.reserve().await?.send(submit_batch(backend, client, transactions)?);
            }
        }
        budget.add_cost(Duration::from_secs(1) / MAX_REQUESTS_PER_SECOND, Instant::now());
        if let Some(pause) = budget.get_debt(Instant::now()).checked_sub(REQUEST_BURST) {
            sleep(pause).await;
        }
    }
}

/// Applies the checks of the RPC server. An honest follower sends no malformed payload.
/// `client` stands for the connection.
fn submit_batch(
    backend: &dyn Backend,
    client: ClientId,
    transactions: Vec<ForwardedTransaction>,
) -> Result<PendingAdmission> {
    let (transactions, forwarded_clients): (Vec<Transaction>, _) = transactions.into_iter().collect();
    let count = transactions.len();
    ensure!(
        count <= MAX_BATCH_TRANSACTIONS,
        "{count} transactions exceed the limit of {MAX_BATCH_TRANSACTIONS}"
    );
    transactions.iter().try_for_each(jonquil_exchange::check_transaction)?;
    let (reply, receiver) = oneshot::channel();
    match Refusal::from_phase(backend.get_phase()) {
        None => backend.submit_with_source(
            SubmissionSource::Feed,
            CallArrival { client, forwarded_clients, received_at: None },
            transactions,
            reply,
        ),
        Some(refusal) => drop(reply.send(Admission::refuse_all(count, refusal))),
    }
    Ok(receiver)
}

async fn answer_read_probes(
    mut proofs: mpsc::Receiver<ReadProof>,
    frames: mpsc::Sender<Bytes>,
) -> Result<()> {
    while let Some(proof) = proofs.recv().await {
        frames.send(encode_value(&Reply::ReadProof(proof)).into()).await?;
    }
    Ok(())
}

async fn answer_submissions(
    mut admissions: mpsc::Receiver<PendingAdmission>,
    frames: mpsc::Sender<Bytes>,
) -> Result<()> {
    while let Some(receiver) = admissions.recv().await {
        // A closed connection tells the follower that the transactions may still execute.
        let admission = receiver.await.context("the reply to a submission is lost")?;
        let reply = Reply::Admission(admission);
        frames.send(encode_value(&reply).into()).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn low_sync_limit_is_spent_on_the_bytes_of_small_blocks() {
        let (rate, block_bytes) = (140_000, 900);
        assert!(rate as usize / (block_bytes + compute_overhead_bytes(rate)) > 140);
        assert_eq!(compute_overhead_bytes(FeedConfig::default().sync_bytes_per_second.get()), 8 << 10);
    }

    #[tokio::test]
    async fn one_turn_answers_the_queued_requests_within_its_limits() {
        for (rate, cost_bytes, expected_count) in
            [(u64::MAX, 10_000, 16), (u64::MAX, MAX_TURN_BYTES / 2, 2), (1, 10_000, 1)]
        {
            let (budget, requests) =
                (Arc::new(Mutex::new(TokenBucket::new(Instant::now()))), vec![SyncRequest::Manifest; 16]);
            let frames =
                run_charged_reads(&budget, rate, requests, move |_| (Bytes::new(), cost_bytes)).await;
            assert_eq!(frames.unwrap().len(), expected_count);
        }
    }

    #[tokio::test]
    async fn an_abandoned_read_holds_and_charges_the_budget() {
        let budget = Arc::new(Mutex::new(TokenBucket::new(Instant::now())));
        let (end_signal, receiver) = std::sync::mpsc::channel::<()>();
        let read = move |_| {
            _ = receiver.recv();
            (Bytes::new(), 1_000_000)
        };
        assert!(run_charged_reads(&budget, 1, vec![SyncRequest::Manifest], read).now_or_never().is_none());
        assert!(budget.try_lock().is_err());
        drop(end_signal);
        assert!(budget.lock().await.get_debt(Instant::now()) > Duration::from_secs(3600));
    }
}
