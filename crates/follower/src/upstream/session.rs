//! One connection to one upstream: reconnection, the matching of replies, and the verification of pushes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use jonquil_dial::{HostDialer, TlsClient, split_stream};
use jonquil_engine::{Event, FollowerEvent, Message, SyncRequest, SyncResponse};
use jonquil_rpc::Admission;
use jonquil_types::ValidatorIndex;
use jonquil_types::limits::{MAX_HEIGHT_WINDOW, MAX_MESSAGE_BYTES};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use super::pushes::{Push, PushQueue};
use super::read_proofs::{MAX_QUEUED_PROOFS, queue_read_proof};
use super::routes::RouteSet;
use super::{Command, UpstreamState, Upstreams};
use crate::ReadProof;
use crate::config::TLS_PREFIX;
use crate::wire::{
    FrameReader, FrameWriter, HEARTBEAT_INTERVAL, Reply, Request, configure_socket, exchange_greetings,
    is_page_request,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// Bounds the verification work that a Byzantine upstream can cause.
const RECONNECT_DELAY_AFTER_REJECTION: Duration = Duration::from_secs(5);
/// Further commands fail at once, and go to another upstream.
const MAX_QUEUED_COMMANDS: usize = 1024;
/// An upstream that leaves more requests unanswered is disconnected.
const MAX_OPEN_REQUESTS: usize = 4096;
/// Far above what an honest upstream pushes without a higher certificate.
const MAX_PUSHES_WITHOUT_PROGRESS: usize = 6 * MAX_HEIGHT_WINDOW as usize;

/// Marks the error of a session whose upstream sent something that no honest node sends.
#[derive(Debug)]
struct Rejection;

/// Who waits for the replies, in the order of the requests.
#[derive(Default)]
struct OpenRequests {
    sync: VecDeque<(SyncRequest, oneshot::Sender<SyncResponse>)>,
    pages: VecDeque<(SyncRequest, oneshot::Sender<SyncResponse>)>,
    /// The fragments of the reply to the first of `pages`.
    page_bytes: Vec<u8>,
    /// Each submission is stored with its number of transactions.
    submissions: VecDeque<(usize, oneshot::Sender<Admission>)>,
}

impl std::fmt::Display for Rejection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("invalid message")
    }
}

impl Upstreams {
    pub(super) async fn maintain_session(self: Arc<Self>, index: usize, tls_client: Option<TlsClient>) {
        let member = &self.members[index];
        let tls_address = member.address.strip_prefix(TLS_PREFIX);
        let tls_client =
            tls_address.map(|_| tls_client.expect("an address with TLS_PREFIX needs tls_client"));
        let dialer = HostDialer::new(tls_address.unwrap_or(&member.address).to_owned());
        let mut last_message = String::new();
        loop {
            let Err(error) = self.run_session(index, &dialer, tls_client.as_ref()).await else { return };
            let was_connected = {
                let mut state = member.state.lock();
                let disconnected =
                    UpstreamState { suspended_until: state.suspended_until, ..Default::default() };
                std::mem::replace(&mut *state, disconnected).commands.is_some()
            };
            self.route_changes.send_replace(());
            self.send_event(Event::PeerDisconnected(ValidatorIndex(index as u16))).await;
            let message = format!("{error:#}");
            if was_connected || message != last_message {
                tracing::warn!(upstream = member.address, "no connection to an upstream: {message}");
            }
            let is_rejected = error.is::<Rejection>();
            if is_rejected {
                self.invalid_message_count.fetch_add(1, Relaxed);
                self.suspend_upstream(index, &message);
            }
            last_message = message;
            sleep(if is_rejected { RECONNECT_DELAY_AFTER_REJECTION } else { RECONNECT_DELAY }).await;
        }
    }

    pub(super) async fn send_event(&self, event: Event) {
        // The queue is closed only once the node stops.
        let _ = self.events.send(event.into()).await;
    }

    /// Returns `Ok` once the node has stopped.
    async fn run_session(
        &self,
        index: usize,
        dialer: &HostDialer,
        tls_client: Option<&TlsClient>,
    ) -> Result<()> {
        let member = &self.members[index];
        let (host, _) = dialer.get_address().rsplit_once(':').unwrap_or_default();
        let handshake = |stream: TcpStream| async move {
            configure_socket(&stream)?;
            let halves = match tls_client {
                Some(client) => timeout(CONNECT_TIMEOUT, client.secure_stream(host, stream))
                    .await
                    .with_context(|| format!("no TLS handshake within {CONNECT_TIMEOUT:?}"))??,
                None => split_stream(stream),
            };
            exchange_greetings(halves, self.trusted.chain_id, MAX_MESSAGE_BYTES).await
        };
        let (reader, writer) = dialer.dial_host(CONNECT_TIMEOUT, handshake).await?;
        let (command_sender, commands) = mpsc::channel(MAX_QUEUED_COMMANDS);
        let pushes = PushQueue::default();
        let (proof_sender, proofs) = mpsc::channel(MAX_QUEUED_PROOFS);
        member.state.lock().commands = Some(command_sender);
        tracing::info!(upstream = member.address, "connected to an upstream");
        self.send_event(Event::PeerConnected(ValidatorIndex(index as u16))).await;
        let (open_requests, fragment_count) = (Mutex::default(), watch::Sender::new(0));
        tokio::select! {
            result = write_requests(writer, commands, &open_requests, fragment_count.subscribe()) => result,
            result = self.read_replies(index, reader, &open_requests, &pushes, &proof_sender, &fragment_count) => result,
            result = self.verify_read_proofs(proofs) => result.context(Rejection),
            result = self.verify_pushes(index, &pushes) => result.context(Rejection),
        }
    }

    /// Never waits for a consumer, because the verification of a push may wait for a later reply.
    async fn read_replies(
        &self,
        index: usize,
        mut reader: FrameReader,
        open_requests: &Mutex<OpenRequests>,
        pushes: &PushQueue,
        proofs: &mpsc::Sender<ReadProof>,
        fragment_count: &watch::Sender<u64>,
    ) -> Result<()> {
        let build_error = |reason: &'static str| anyhow!(reason).context(Rejection);
        let (mut route_set, mut next_route_set) = (RouteSet::for_validator(), None);
        loop {
            match reader.read_monitored_message(|| self.record_silence(index)).await? {
                Reply::Heartbeat(phase) => {
                    route_set = next_route_set.take().unwrap_or(route_set);
                    self.record_heartbeat(index, phase, &route_set);
                }
                Reply::DiskDelay(delay_ms) => {
                    let delay = Duration::from_millis(delay_ms.into());
                    _ = self.events.try_send(FollowerEvent::DiskDelay(ValidatorIndex(index as u16), delay));
                }
                Reply::Route(route) => {
                    next_route_set.get_or_insert_with(RouteSet::default).insert_route(route, self.follower_id)
                }
                Reply::PageFragment { bytes, is_last } => {
                    open_requests.lock().insert_fragment(&bytes, is_last).context(Rejection)?;
                    fragment_count.send_modify(|count| *count += 1);
                }
                Reply::Body(block) => pushes.insert_push(Push::Body(block)),
                Reply::Commit(certificate) => pushes.insert_push(Push::Commit(certificate)),
                Reply::ReadProof(proof) => queue_read_proof(proof, proofs),
                Reply::Sync(response) => {
                    let waiter = open_requests.lock().sync.pop_front();
                    let _ = waiter.ok_or_else(|| build_error("a response to no request"))?.1.send(response);
                }
                Reply::Admission(admission) => match open_requests.lock().submissions.pop_front() {
                    Some((count, waiter)) if count == admission.results.len() => _ = waiter.send(admission),
                    _ => return Err(build_error("admission results that match no batch")),
                },
            }
            // One buffer can hold many frames, and the other parts of the session share this task.
            tokio::task::yield_now().await;
        }
    }

    async fn verify_pushes(&self, index: usize, pushes: &PushQueue) -> Result<()> {
        let state = &self.members[index].state;
        let mut idle_push_count = 0;
        loop {
            let push = pushes.take_push().await;
            idle_push_count += 1;
            ensure!(
                idle_push_count <= MAX_PUSHES_WITHOUT_PROGRESS,
                "{idle_push_count} pushes without a commit"
            );
            match push {
                Push::Commit(certificate) if certificate.vote.height > state.lock().height => {
                    let (height, is_commit) = (certificate.vote.height, certificate.get_decision().is_some());
                    let event = self.verify_message(index, Message::Certificate(certificate)).await;
                    let Some(event) = event.filter(|_| is_commit) else {
                        bail!("the certificate of height {height} is not a valid commit");
                    };
                    let epoch = self.get_epoch_at(height);
                    self.send_event(event).await;
                    let mut state = state.lock();
                    (state.height, state.epoch, idle_push_count) = (height, epoch, 0);
                }
                Push::Body(block) if state.lock().pushes_bodies => {
                    _ = self.events.try_send(FollowerEvent::Body(ValidatorIndex(index as u16), block))
                }
                _ => {}
            }
        }
    }
}

async fn write_requests(
    mut writer: FrameWriter,
    mut commands: mpsc::Receiver<Command>,
    open_requests: &Mutex<OpenRequests>,
    mut fragment_count: watch::Receiver<u64>,
) -> Result<()> {
    loop {
        let request = tokio::select! {
            command = commands.recv() => match command {
                Some(command) => open_requests.lock().register_command(command)?,
                None => return Ok(()),
            },
            Ok(()) = fragment_count.changed() => Request::AcknowledgeFragments(*fragment_count.borrow()),
            () = sleep(HEARTBEAT_INTERVAL) => Request::Heartbeat,
        };
        writer.write_message(&request).await?;
    }
}

impl OpenRequests {
    /// The follower repeats a request that has timed out. The connection loses none, so a second copy would only
    /// add to the backlog of a slow upstream. Several tasks may wait for the same change proofs.
    fn register_sync_request(
        &mut self,
        request: SyncRequest,
        waiter: oneshot::Sender<SyncResponse>,
    ) -> Request {
        let queue = if is_page_request(&request) { &mut self.pages } else { &mut self.sync };
        if !matches!(request, SyncRequest::ChangeProofs(_))
            && let Some(open) = queue.iter_mut().find(|open| open.0 == request)
        {
            open.1 = waiter;
            return Request::Heartbeat;
        }
        queue.push_back((request, waiter));
        Request::Sync(request)
    }

    fn insert_fragment(&mut self, bytes: &[u8], is_last: bool) -> Result<()> {
        ensure!(!self.pages.is_empty(), "a page fragment that answers no request");
        ensure!(
            self.page_bytes.len() + bytes.len() <= MAX_MESSAGE_BYTES,
            "a page exceeds {MAX_MESSAGE_BYTES} bytes"
        );
        self.page_bytes.extend_from_slice(bytes);
        if let Some((_, waiter)) = self.pages.pop_front_if(|_| is_last) {
            let Reply::Sync(response) = borsh::from_slice(&std::mem::take(&mut self.page_bytes))? else {
                bail!("the fragments of a page are not a sync response");
            };
            _ = waiter.send(response);
        }
        Ok(())
    }

    fn register_command(&mut self, command: Command) -> Result<Request, Error> {
        let open_count = self.sync.len() + self.pages.len() + self.submissions.len();
        ensure!(open_count < MAX_OPEN_REQUESTS, "{open_count} requests are unanswered");
        Ok(match command {
            Command::PushBodies(is_enabled) => Request::PushBodies(is_enabled),
            Command::ReadProbe(probe) => Request::ReadProbe(probe),
            Command::Sync(request, waiter) => self.register_sync_request(request, waiter),
            Command::Submit(transactions, waiter) => {
                self.submissions.push_back((transactions.len(), waiter));
                Request::Submit(transactions)
            }
            Command::Reject(error) => return Err(error.context(Rejection)),
        })
    }
}
