//! Serves followers. Each connection has bounded queues, and one that is full stops only its own socket.

use std::collections::VecDeque;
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
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::metrics::FeedMetrics;
use jonquil_types::{Counters, NodePhase, TokenBucket, Transaction, encode_value};
use jonquil_workers::{ArchivedPageServer, ServingWorker};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, interval, sleep};

use super::budget::{Allowance, Claim, SharedBudget};
use super::pages::send_page_fragments;
use super::{Publisher, Subject};
use crate::wire::{
    BLOCK_REPLY_PREFIX, ForwardedTransaction, FrameReader, FrameWriter, HEARTBEAT_INTERVAL,
    MAX_REQUEST_BYTES, Reply, Request, is_page_request, open_connection,
};
use crate::{FeedConfig, ReadBarrier, ReadProbe, ReadProof, Upstreams};

/// Unanswered requests of each kind on one connection. The socket is then not read.
const MAX_QUEUED_REQUESTS: usize = 256;
/// Transactions in one request. More close the connection.
const MAX_BATCH_TRANSACTIONS: usize = 2048;
/// A follower that requests a block this far below the tip, or a chunk, could not execute a pushed body. It gets none
/// for `PUSH_PAUSE`, or until it requests a later block.
const MAX_PUSH_LAG: u64 = 2 * MAX_HEIGHT_WINDOW;
const PUSH_PAUSE: Duration = Duration::from_secs(1);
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
    sync_budget: Arc<SharedBudget>,
    /// Those of the connection slots that have been used and are free.
    free_allowances: parking_lot::Mutex<VecDeque<Arc<Mutex<Allowance>>>>,
    worker: parking_lot::Mutex<ServingWorker>,
    archived_pages: ArchivedPageServer,
    connection_permits: Arc<Semaphore>,
    refused_connection_count: AtomicU64,
    sent_bytes: AtomicU64,
    /// Tells `worker` the connections apart.
    next_peer_id: AtomicU64,
}

struct ConnectionSlot {
    server: Arc<FeedServer>,
    allowance: Arc<Mutex<Allowance>>,
}

/// Whether a connection gets the bodies of new blocks.
struct BodyPushes {
    is_enabled: AtomicBool,
    resumes_at: parking_lot::Mutex<Instant>,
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
    /// `default_bytes_per_second` applies if `config` has no `sync_bytes_per_second`.
    pub fn new(
        config: FeedConfig,
        default_bytes_per_second: u64,
        verifier: Arc<Verifier>,
        publisher: Publisher,
        worker: ServingWorker,
    ) -> Self {
        Self {
            connection_permits: Arc::new(Semaphore::new(config.max_connections.get().into())),
            sync_budget: SharedBudget::new(
                config.sync_bytes_per_second.map_or(default_bytes_per_second, u64::from),
            ),
            free_allowances: Default::default(),
            config,
            verifier,
            publisher,
            upstreams: OnceLock::new(),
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
        let pushes = BodyPushes { is_enabled: false.into(), resumes_at: Instant::now().into() };
        let create_allowance = || Arc::new(Allowance::new(self.publisher.watch_recent_bytes()).into());
        let allowance = self.free_allowances.lock().pop_front().unwrap_or_else(create_allowance);
        let slot = ConnectionSlot { server: self.clone(), allowance };
        tokio::select! {
            result = read_requests(reader, backend, &self.publisher, &pushes, sync_queues, admission_sender, request_proof) => result,
            result = answer_read_probes(proofs, frame_sender.clone()) => result,
            result = self.answer_sync_requests(sync_requests, frame_sender.clone(), &slot.allowance) => result,
            result = self.answer_sync_requests(page_requests, page_sender, &slot.allowance) => result,
            result = send_page_fragments(pages, counts, frame_sender.clone()) => result,
            result = answer_submissions(admissions, frame_sender) => result,
            result = self.write_replies(writer, backend, &pushes, frames) => result,
        }
    }

    async fn answer_sync_requests(
        self: &Arc<Self>,
        mut requests: mpsc::Receiver<SyncRequest>,
        frames: mpsc::Sender<Bytes>,
        allowance: &Arc<Mutex<Allowance>>,
    ) -> Result<()> {
        let peer_id = self.next_peer_id.fetch_add(1, Relaxed);
        let (mut queue, mut last_turn_at) = (Vec::new(), Instant::now());
        while !queue.is_empty() || requests.recv_many(&mut queue, MAX_PENDING_SYNC_REQUESTS).await > 0 {
            // Awaited first, so that a follower that does not read is not charged for further responses.
            drop(frames.reserve().await?);
            let lag = get_request_lag(queue[0], &self.publisher);
            let claim = Claim { queue_id: peer_id, lag: lag.unwrap_or(u64::MAX), last_turn_at };
            let mut count = queue.iter().take_while(|it| !self.archived_pages.needs_archive(**it)).count();
            if count == 0 {
                if let Some(frame) = self.read_from_archive(queue[0], claim).await? {
                    last_turn_at = Instant::now();
                    queue.remove(0);
                    frames.send(frame).await?;
                }
                continue;
            }
            let payer = tokio::select! {
                biased;
                payer = Allowance::wait_for_credit(allowance), if lag.is_some() => {
                    let is_catch_up = |request: &&_| get_request_lag(**request, &self.publisher).is_some();
                    count = queue[..count].iter().take_while(is_catch_up).count();
                    payer?
                }
                payer = self.sync_budget.wait_for_turn(claim) => {
                    last_turn_at = Instant::now();
                    payer?
                }
            };
            let server = self.clone();
            let responses = payer
                .run_turn(queue[..count].to_vec(), move |it| server.encode_response(peer_id, it))
                .await?;
            queue.drain(..responses.len());
            for frame in responses {
                frames.send(frame).await?;
            }
        }
        Ok(())
    }

    /// Takes its turn at the budget only after the read, so that a slow archive delays no other follower.
    async fn read_from_archive(&self, request: SyncRequest, claim: Claim) -> Result<Option<Bytes>> {
        let pages = self.archived_pages.clone();
        let read_frame = move || {
            let (response, page_bytes) = pages.handle_feed_request(request)?;
            let frame = Bytes::from(encode_value(&Reply::Sync(response)));
            let cost_bytes = page_bytes.max(frame.len());
            Some((frame, cost_bytes))
        };
        let Some(response) = tokio::task::spawn_blocking(read_frame).await? else { return Ok(None) };
        let payer = self.sync_budget.wait_for_turn(claim).await?;
        Ok(payer.run_turn(vec![request], move |_| response.clone()).await?.pop())
    }

    /// Also returns the cost of the response in bytes. Blocks the thread.
    fn encode_response(&self, peer_id: u64, request: SyncRequest) -> (Bytes, usize) {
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
        if let (SyncRequest::Block(height), None) = (request, &from_memory)
            && let Some(frame) = self.worker.lock().read_encoded_block(peer_id, height, BLOCK_REPLY_PREFIX)
        {
            let cost_bytes = frame.len();
            return (frame.into(), cost_bytes);
        }
        let read_response = || {
            let mut worker = self.worker.lock();
            (worker.handle_peer_request(peer_id, request), worker.take_cost_bytes(0))
        };
        let (response, read_bytes) = from_memory.map_or_else(read_response, |response| (response, 0));
        let frame = Bytes::from(encode_value(&Reply::Sync(response)));
        let cost_bytes = read_bytes.max(frame.len());
        (frame, cost_bytes)
    }

    async fn write_replies(
        &self,
        mut writer: FrameWriter,
        backend: &dyn Backend,
        pushes: &BodyPushes,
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
                    Ok(item) if !matches!(item.subject, Subject::Body(_)) || pushes.is_active() => item.get_frame(),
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

/// Returns by how many blocks the sender of `request` is behind, if the request is part of a catch-up.
fn get_request_lag(request: SyncRequest, publisher: &Publisher) -> Option<u64> {
    match request {
        SyncRequest::Block(height) => Some(publisher.get_tip_height().0.saturating_sub(height.0)),
        SyncRequest::Chunk { .. } => Some(u64::MAX),
        _ => None,
    }
}

impl BodyPushes {
    fn is_active(&self) -> bool {
        self.is_enabled.load(Relaxed) && *self.resumes_at.lock() <= Instant::now()
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.server.free_allowances.lock().push_back(self.allowance.clone());
    }
}

async fn read_requests(
    mut reader: FrameReader,
    backend: &dyn Backend,
    publisher: &Publisher,
    pushes: &BodyPushes,
    sync_queues: SyncQueues,
    admissions: mpsc::Sender<PendingAdmission>,
    request_proof: impl Fn(ReadProbe),
) -> Result<()> {
    let (mut budget, client) =
        (TokenBucket::new(Instant::now()), ClientId::from_address_hash(rand::random()));
    loop {
        match reader.read_message().await? {
            Request::Heartbeat => {}
            Request::PushBodies(is_enabled) => pushes.is_enabled.store(is_enabled, Relaxed),
            Request::ReadProbe(probe) => {
                budget.add_cost(READ_PROBE_COST, Instant::now());
                request_proof(probe);
            }
            Request::Sync(request) if is_page_request(&request) => {
                sync_queues.page_requests.send(request).await?
            }
            Request::Sync(request) => {
                if let Some(lag) = get_request_lag(request, publisher) {
                    *pushes.resumes_at.lock() = Instant::now() + PUSH_PAUSE * u32::from(lag > MAX_PUSH_LAG);
                }
                sync_queues.requests.send(request).await?
            }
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
