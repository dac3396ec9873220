//! The life cycle of sessions: one task per peer establishes a session, gives its connections to
//! the event loops, reports it, and replaces it when either connection fails.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_types::{Channel, ValidatorIndex};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::connection::Connection;
use crate::handshake::{AcceptedConnection, Acceptor, Dialer, Stream, confirm_session};
use crate::mailbox::{Command, Mailbox};
use crate::tls::TlsIdentity;
use crate::{NetworkConfig, NetworkCounters, PeerEvent};

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(25);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(400);
/// A session that ends sooner counts as a failed dial, so that a flapping peer is dialled slowly.
const STABLE_SESSION_DURATION: Duration = Duration::from_secs(1);
/// Bounds the rate of `PeerEvent`s that a reconnecting peer can cause.
const MIN_INBOUND_SESSION_GAP: Duration = Duration::from_millis(50);
/// Pending handshakes allowed beyond two per validator. At the limit the oldest is closed, so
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
    shared: Arc<SharedState>,
}

impl Connector {
    pub(crate) fn bind(
        config: NetworkConfig,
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
        runtime.block_on(async { spawn_tasks(config, shared) })?;
        Ok(Self { runtime })
    }

    pub(crate) fn run_until_stopped(self, stop_signal: oneshot::Receiver<()>) {
        let _ = self.runtime.block_on(stop_signal);
        // A name lookup in progress cannot be cancelled, and must not delay the shutdown.
        self.runtime.shutdown_background();
    }
}

fn spawn_tasks(config: NetworkConfig, shared: Arc<SharedState>) -> io::Result<()> {
    let listener = bind_listener(config.listen_address).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {}: {error}", config.listen_address))
    })?;
    let own_key = config.key.get_public_key();
    let own_index = config.peers.iter().position(|peer| peer.public_key == own_key);
    let own_index = own_index.ok_or_else(|| io::Error::other(format!("{own_key} is not a validator key")))?;
    let identity = TlsIdentity::new(&config.key).map_err(io::Error::other)?;
    let max_pending_count = 2 * config.peers.len() + SPARE_PENDING_HANDSHAKES;

    let (mut client_keys, mut accepted_senders) = (Vec::new(), Vec::new());
    for (index, peer) in (0..).map(ValidatorIndex).zip(config.peers) {
        let sessions =
            PeerSessions { peer: index, emulated_delay: peer.emulated_delay, shared: shared.clone() };
        if index.to_usize() < own_index {
            let (sender, receiver) = mpsc::channel(MAX_ACCEPTED_CONNECTIONS);
            client_keys.push((peer.public_key, index));
            accepted_senders.push(sender);
            tokio::spawn(sessions.accept_sessions(receiver));
        } else if index.to_usize() > own_index {
            let Some(address) = peer.address else {
                tracing::warn!(peer = %index, "cannot dial {}: no address is configured", peer.public_key);
                continue;
            };
            let dialer = Dialer::new(&identity, config.chain_id, (peer.public_key, index), address)?;
            tokio::spawn(sessions.dial_sessions(dialer));
        }
    }
    let acceptor = Acceptor::new(&identity, config.chain_id, identity.pin_keys(client_keys))?;
    let inbound = InboundRouter { acceptor, accepted_senders, counters: shared.counters.clone() };
    tokio::spawn(Arc::new(inbound).accept_connections(listener, max_pending_count));
    Ok(())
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
    /// By validator index, for the validators that dial this one.
    accepted_senders: Vec<mpsc::Sender<AcceptedConnection>>,
    counters: Arc<NetworkCounters>,
}

impl InboundRouter {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener, max_pending_count: usize) {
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
            if handshakes.len() >= max_pending_count
                && let Some(oldest) = handshakes.pop_front()
            {
                oldest.abort();
                self.counters.rejected_handshakes.add_count(1);
            }
            let router = self.clone();
            handshakes.push_back(tokio::spawn(async move {
                match router.acceptor.accept_connection(socket).await {
                    Ok(accepted) => {
                        drop(router.accepted_senders[accepted.peer.to_usize()].try_send(accepted))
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
    async fn dial_sessions(self, dialer: Dialer) {
        let mut redial_delay = MIN_REDIAL_DELAY;
        let mut reported_error_kind = None;
        loop {
            match dialer.dial_session().await {
                Ok(streams) => {
                    let started_at = Instant::now();
                    self.run_session(streams, std::future::pending::<()>()).await;
                    if started_at.elapsed() >= STABLE_SESSION_DURATION {
                        redial_delay = MIN_REDIAL_DELAY;
                    }
                    reported_error_kind = None;
                }
                Err(error) if reported_error_kind != Some(error.kind()) => {
                    reported_error_kind = Some(error.kind());
                    tracing::info!(peer = %self.peer, "cannot connect to {:?}: {error}", dialer.get_address());
                }
                Err(_) => {}
            }
            sleep(redial_delay.mul_f64(rand::random_range(0.5..1.0))).await;
            redial_delay = (redial_delay * 2).min(MAX_REDIAL_DELAY);
        }
    }

    async fn accept_sessions(self, mut accepted: mpsc::Receiver<AcceptedConnection>) {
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
        tracing::info!(%peer, "disconnected: {reason}");
        (self.shared.handle_peer_event)(PeerEvent::Disconnected(peer));
        output
    }

    fn set_connections(&self, connections: [Option<Box<Connection>>; 2]) {
        // Bulk first, so that the answer to the first consensus frame finds its connection.
        for (mailbox, connection) in self.shared.mailboxes.iter().zip(connections).rev() {
            mailbox.post_command(Command::SetConnection { peer: self.peer, connection });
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
