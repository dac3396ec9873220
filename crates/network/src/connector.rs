//! The life cycle of sessions: one task per peer establishes a session, gives its connections to
//! the event loops, reports it, and replaces it when either connection fails.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use jonquil_types::{ChainId, Channel, PublicKey, ValidatorIndex};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::connection::Connection;
use crate::handshake::{AcceptedConnection, Acceptor, Dialer, Stream, confirm_session};
use crate::mailbox::{Command, Mailbox};
use crate::tls::{PinnedKeys, TlsIdentity};
use crate::{NetworkConfig, NetworkCounters, Peer, PeerEvent};

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(25);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(400);
/// Applies instead while the peer rejects this node's key, since each attempt costs it two TLS handshakes.
const MAX_REJECTED_REDIAL_DELAY: Duration = Duration::from_secs(5);
/// A session that ends sooner counts as a failed dial, so that a flapping peer is dialled slowly.
const STABLE_SESSION_DURATION: Duration = Duration::from_secs(1);
/// Bounds the rate of `PeerEvent`s that a reconnecting peer can cause.
const MIN_INBOUND_SESSION_GAP: Duration = Duration::from_millis(50);
/// Pending handshakes allowed beyond two per dialing peer. At the limit the oldest is closed, so
/// connections that stay silent cannot lock validators out.
const SPARE_PENDING_HANDSHAKES: usize = 128;
/// Per peer. A further authenticated connection is closed.
const MAX_ACCEPTED_CONNECTIONS: usize = 4;
const LISTEN_BACKLOG: u32 = 2048;
/// `accept` fails at once while the process has no free file descriptor.
const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(100);
const MAX_RESOLVER_THREADS: usize = 16;

type PeerEventHandler = Box<dyn Fn(PeerEvent) + Send + Sync>;

pub(crate) struct Connector {
    runtime: Runtime,
}

struct SharedState {
    mailboxes: [Arc<Mailbox>; 2],
    counters: Arc<NetworkCounters>,
    handle_peer_event: PeerEventHandler,
}

struct PeerSessions {
    peer: ValidatorIndex,
    emulated_delay: Duration,
    /// Whether the last event was `PeerEvent::Connected`.
    is_connected: AtomicBool,
    shared: Arc<SharedState>,
}

struct PeerTask {
    peer: Peer,
    sessions: Arc<PeerSessions>,
    handle: JoinHandle<()>,
}

/// Keeps one task running for each peer of the current membership.
struct Supervisor {
    chain_id: ChainId,
    own_key: PublicKey,
    identity: TlsIdentity,
    client_keys: Arc<PinnedKeys>,
    router: Arc<InboundRouter>,
    shared: Arc<SharedState>,
    tasks: BTreeMap<ValidatorIndex, PeerTask>,
}

impl Connector {
    pub(crate) fn bind_listener(
        config: NetworkConfig,
        peers: watch::Receiver<Vec<Peer>>,
        mailboxes: [Arc<Mailbox>; 2],
        counters: Arc<NetworkCounters>,
        handle_peer_event: PeerEventHandler,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(MAX_RESOLVER_THREADS)
            .thread_name("net-resolver")
            .enable_all()
            .build()?;
        let shared = Arc::new(SharedState { mailboxes, counters, handle_peer_event });
        runtime.block_on(spawn_tasks(config, peers, shared))?;
        Ok(Self { runtime })
    }

    pub(crate) fn run_until_stopped(self, stop_signal: oneshot::Receiver<()>) {
        let _ = self.runtime.block_on(stop_signal);
        // A name lookup in progress cannot be cancelled, and must not delay the shutdown.
        self.runtime.shutdown_background();
    }
}

async fn spawn_tasks(
    config: NetworkConfig,
    mut peers: watch::Receiver<Vec<Peer>>,
    shared: Arc<SharedState>,
) -> io::Result<()> {
    let listener = bind_listener(config.listen_address).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {}: {error}", config.listen_address))
    })?;
    let (chain_id, own_key) = (config.chain_id, config.key.get_public_key());
    let identity = TlsIdentity::new(&config.key).map_err(io::Error::other)?;
    let client_keys = identity.pin_keys([]);
    let acceptor = Acceptor::new(&identity, chain_id, client_keys.clone())?;
    let router = Arc::new(InboundRouter {
        acceptor,
        accepted_senders: Mutex::default(),
        counters: shared.counters.clone(),
    });
    tokio::spawn(router.clone().accept_connections(listener));
    let mut supervisor =
        Supervisor { chain_id, own_key, identity, client_keys, router, shared, tasks: BTreeMap::new() };
    supervisor.set_peers(config.peers).await?;
    tokio::spawn(async move {
        while peers.changed().await.is_ok() {
            let new_peers = peers.borrow_and_update().clone();
            if let Err(error) = supervisor.set_peers(new_peers).await {
                tracing::error!("cannot change the peers: {error}");
            }
        }
    });
    Ok(())
}

impl Supervisor {
    async fn set_peers(&mut self, peers: Vec<Peer>) -> io::Result<()> {
        let own_index = peers.iter().find(|peer| peer.public_key == self.own_key).map(|peer| peer.index);
        let own_index =
            own_index.ok_or_else(|| io::Error::other(format!("the peers lack {}", self.own_key)))?;
        let clients = peers.iter().filter(|peer| peer.index < own_index);
        self.client_keys.set_keys(clients.map(|peer| (peer.public_key, peer.index)));
        let obsolete: Vec<_> = self.tasks.extract_if(.., |_, task| !peers.contains(&task.peer)).collect();
        for (index, task) in obsolete {
            task.handle.abort();
            // Only then can it no longer report a session.
            let _ = task.handle.await;
            self.router.accepted_senders.lock().remove(&index);
            task.sessions.set_connections([None, None]);
            task.sessions.report_disconnection("it has left the mesh or has a new address");
        }
        for peer in peers {
            if peer.index != own_index && !self.tasks.contains_key(&peer.index) {
                self.spawn_peer_task(peer, own_index)?;
            }
        }
        Ok(())
    }

    fn spawn_peer_task(&mut self, peer: Peer, own_index: ValidatorIndex) -> io::Result<()> {
        let Peer { index, public_key, emulated_delay, .. } = peer;
        let (is_connected, shared) = (AtomicBool::new(false), self.shared.clone());
        let sessions = Arc::new(PeerSessions { peer: index, emulated_delay, is_connected, shared });
        let handle = if index < own_index {
            let (sender, receiver) = mpsc::channel(MAX_ACCEPTED_CONNECTIONS);
            self.router.accepted_senders.lock().insert(index, sender);
            tokio::spawn(sessions.clone().accept_sessions(receiver))
        } else if !peer.addresses.is_empty() {
            let build_dialer =
                |address| Dialer::new(&self.identity, self.chain_id, (public_key, index), address);
            let dialers = peer.addresses.iter().cloned().map(build_dialer).collect::<io::Result<_>>()?;
            tokio::spawn(sessions.clone().dial_sessions(dialers))
        } else {
            tracing::warn!(peer = %index, "cannot dial {public_key}: no address is configured");
            return Ok(());
        };
        self.tasks.insert(index, PeerTask { peer, sessions, handle });
        Ok(())
    }
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Authenticates inbound connections and passes each to the task of its peer.
struct InboundRouter {
    acceptor: Acceptor,
    /// For the peers that dial this node.
    accepted_senders: Mutex<BTreeMap<ValidatorIndex, mpsc::Sender<AcceptedConnection>>>,
    counters: Arc<NetworkCounters>,
}

impl InboundRouter {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes: VecDeque<JoinHandle<()>> = VecDeque::new();
        loop {
            let (socket, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!("cannot accept a peer connection: {error}");
                    sleep(ACCEPT_ERROR_DELAY).await;
                    continue;
                }
            };
            handshakes.retain(|handshake| !handshake.is_finished());
            if handshakes.len() >= 2 * self.accepted_senders.lock().len() + SPARE_PENDING_HANDSHAKES
                && let Some(oldest) = handshakes.pop_front()
            {
                oldest.abort();
                self.counters.rejected_handshakes.add_count(1);
            }
            let router = self.clone();
            handshakes.push_back(tokio::spawn(async move {
                match router.acceptor.accept_connection(socket).await {
                    Ok(accepted) => {
                        if let Some(sender) = router.accepted_senders.lock().get(&accepted.peer) {
                            drop(sender.try_send(accepted));
                        }
                    }
                    Err(error) => {
                        tracing::debug!(%address, "rejected a peer connection: {error}");
                        router.counters.rejected_handshakes.add_count(1);
                    }
                }
            }));
        }
    }
}

impl PeerSessions {
    /// Keeps to one of `dialers` until it fails.
    async fn dial_sessions(self: Arc<Self>, dialers: Vec<Dialer>) {
        let mut redial_delay = MIN_REDIAL_DELAY;
        let mut candidates: VecDeque<_> = dialers.into_iter().map(|dialer| (dialer, None)).collect();
        loop {
            let (dialer, reported_error_kind) = &mut candidates[0];
            match dialer.dial_session().await {
                Ok(streams) => {
                    let started_at = Instant::now();
                    self.run_session(streams, std::future::pending::<()>()).await;
                    if started_at.elapsed() >= STABLE_SESSION_DURATION {
                        redial_delay = MIN_REDIAL_DELAY;
                    }
                    *reported_error_kind = None;
                }
                Err(error) if *reported_error_kind != Some(error.kind()) => {
                    *reported_error_kind = Some(error.kind());
                    tracing::info!(peer = %self.peer, "cannot connect to {:?}: {error}", dialer.get_address());
                }
                Err(_) => {}
            }
            if reported_error_kind.is_some() {
                candidates.rotate_left(1);
            }
            sleep(redial_delay.mul_f64(rand::random_range(0.5..1.0))).await;
            let is_rejected = candidates.iter().all(|(_, kind)| *kind == Some(io::ErrorKind::InvalidData));
            redial_delay = (redial_delay * 2).min(if is_rejected {
                MAX_REJECTED_REDIAL_DELAY
            } else {
                MAX_REDIAL_DELAY
            });
        }
    }

    async fn accept_sessions(self: Arc<Self>, mut accepted: mpsc::Receiver<AcceptedConnection>) {
        let mut unpaired = None;
        let mut replacement = None;
        loop {
            let mut streams = match replacement.take() {
                Some(streams) => streams,
                None => pair_connections(&mut accepted, &mut unpaired).await,
            };
            if confirm_session(&mut streams).await.is_ok() {
                // A peer dials only after it has lost the session, so the newer one always wins.
                replacement = self.run_session(streams, pair_connections(&mut accepted, &mut unpaired)).await;
            }
            sleep(MIN_INBOUND_SESSION_GAP).await;
        }
    }

    /// Runs a session until a connection fails (`None`) or `interruption` completes.
    async fn run_session<T>(&self, streams: [Stream; 2], interruption: impl Future<Output = T>) -> Option<T> {
        let (failure_sender, mut failures) = mpsc::channel(1);
        let [consensus, bulk] =
            streams.map(|stream| Connection::new(*stream, failure_sender.clone()).map(Box::new));
        let peer = self.peer;
        match (consensus, bulk) {
            (Ok(consensus), Ok(bulk)) => self.set_connections([Some(consensus), Some(bulk)]),
            (Err(error), _) | (_, Err(error)) => {
                tracing::warn!(%peer, "cannot pass a connection to its event loop: {error}");
                return None;
            }
        }
        tracing::info!(%peer, "connected");
        self.is_connected.store(true, Ordering::Relaxed);
        (self.shared.handle_peer_event)(PeerEvent::Connected(peer));

        let (reason, output) = tokio::select! {
            Some(error) = failures.recv() => (error.to_string(), None),
            output = interruption => ("replaced by a newer session".into(), Some(output)),
        };
        self.set_connections([None, None]);
        self.shared.counters.disconnections.add_count(1);
        if !self.emulated_delay.is_zero() {
            // On a real link the reset is in flight for as long as a frame.
            sleep(self.emulated_delay).await;
        }
        self.report_disconnection(&reason);
        output
    }

    fn report_disconnection(&self, reason: &str) {
        if self.is_connected.swap(false, Ordering::Relaxed) {
            tracing::info!(peer = %self.peer, "disconnected: {reason}");
            (self.shared.handle_peer_event)(PeerEvent::Disconnected(self.peer));
        }
    }

    fn set_connections(&self, connections: [Option<Box<Connection>>; 2]) {
        // Bulk first, so that the answer to the first consensus frame finds its connection.
        for (mailbox, connection) in self.shared.mailboxes.iter().zip(connections).rev() {
            mailbox.post_command(Command::SetConnection {
                peer: self.peer,
                connection,
                emulated_delay: self.emulated_delay,
            });
        }
    }
}

/// Waits for both connections of one session. Safe to cancel: the first is kept in `unpaired`.
async fn pair_connections(
    accepted: &mut mpsc::Receiver<AcceptedConnection>,
    unpaired: &mut Option<AcceptedConnection>,
) -> [Stream; 2] {
    while let Some(second) = accepted.recv().await {
        match unpaired.take() {
            Some(first) if first.session_id == second.session_id && first.channel != second.channel => {
                return match first.channel {
                    Channel::Consensus => [first.stream, second.stream],
                    Channel::Bulk => [second.stream, first.stream],
                };
            }
            _ => *unpaired = Some(second),
        }
    }
    // The listener is gone, so the runtime is shutting down.
    std::future::pending().await
}
