//! The connector thread: one task per peer maintains its sessions, and one authenticates inbound connections.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use jonquil_dial::{InboundTasks, bind_listener, build_runtime};
use jonquil_types::{ChainId, PublicKey, ValidatorIndex};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::datagram::DatagramSocket;
use crate::handshake::{AcceptedConnection, Acceptor, Dialer};
use crate::introduction::Introductions;
use crate::mailbox::Mailbox;
use crate::session::{MAX_ACCEPTED_CONNECTIONS, PeerEventHandler, PeerSessions, SharedState};
use crate::tls::{PinnedKeys, TlsIdentity};
use crate::{NetworkConfig, NetworkCounters, Peer, ThreadHeartbeat, describe_listen_error};

/// A peer dials two channels on each of at most two addresses. So many handshakes from its own addresses are reserved:
/// they are never evicted, and count toward no limit.
const PENDING_HANDSHAKES_PER_PEER: usize = 4;
/// Pending handshakes allowed beyond those of the peers. At the limit the oldest one is closed, first of an address with
/// more than all peers need. So neither silent connections nor a flood from one address lock validators out.
const SPARE_PENDING_HANDSHAKES: usize = 128;
/// `accept` fails at once while the process has no free file descriptor.
const ACCEPT_ERROR_DELAY: Duration = Duration::from_millis(100);
/// Further name lookups wait, and their dials use the previous result meanwhile.
const MAX_LOOKUP_THREADS: usize = 32;

pub(crate) struct Connector {
    runtime: Runtime,
}

struct PeerTask {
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
        datagram_socket: Arc<DatagramSocket>,
        counters: Arc<NetworkCounters>,
        handle_peer_event: PeerEventHandler,
    ) -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime =
            build_runtime(builder.thread_name("net-resolver").max_blocking_threads(MAX_LOOKUP_THREADS))?;
        let introductions = config.proofs.clone().map(Introductions::new);
        let shared = Arc::new(SharedState {
            mailboxes,
            datagram_socket,
            peers: peers.clone(),
            peer_timeout: config.transport.peer_timeout,
            counters,
            handle_peer_event,
            introductions,
        });
        runtime.block_on(spawn_tasks(config, peers, shared))?;
        Ok(Self { runtime })
    }

    pub(crate) fn run_until_stopped(self, stop_signal: oneshot::Receiver<()>, heartbeat: ThreadHeartbeat) {
        self.runtime.spawn(heartbeat.record_beats());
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
    let listener = bind_listener(config.listen_address)
        .map_err(|error| describe_listen_error(config.listen_address, error))?;
    let (chain_id, own_key) = (config.chain_id, config.key.get_public_key());
    let identity = TlsIdentity::new(&config.key).map_err(io::Error::other)?;
    let client_keys = identity.pin_keys([]);
    let acceptor = Acceptor::new(&identity, chain_id, client_keys.clone())?;
    let router = Arc::new(InboundRouter {
        acceptor,
        accepted_senders: Mutex::default(),
        reservations: Mutex::default(),
        shared: shared.clone(),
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
        let clients = peers.iter().filter(|peer| peer.index != own_index);
        self.client_keys.set_keys(clients.map(|peer| (peer.public_key, peer.index)));
        let obsolete: Vec<_> =
            self.tasks.extract_if(.., |_, task| !peers.contains(task.sessions.get_peer())).collect();
        for (index, task) in obsolete {
            task.handle.abort();
            // Only then can it no longer report a session.
            let _ = task.handle.await;
            self.router.accepted_senders.lock().remove(&index);
            self.router.reservations.lock().remove(&index);
            task.sessions.close_session("it has left the mesh or has a new address");
            self.shared.counters.links.remove_peer(index);
        }
        for peer in peers {
            if peer.index != own_index && !self.tasks.contains_key(&peer.index) {
                self.spawn_peer_task(peer, own_index)?;
            }
        }
        Ok(())
    }

    fn spawn_peer_task(&mut self, peer: Peer, own_index: ValidatorIndex) -> io::Result<()> {
        let Peer { index, public_key, .. } = peer;
        let build_dialer = |address| Dialer::new(&self.identity, self.chain_id, (public_key, index), address);
        let dialers = peer.addresses.iter().cloned().map(build_dialer).collect::<io::Result<_>>()?;
        self.shared.counters.links.insert_peer(&peer);
        let sessions = Arc::new(PeerSessions::new(peer, own_index < index, dialers, self.shared.clone()));
        let (sender, receiver) = mpsc::channel(MAX_ACCEPTED_CONNECTIONS);
        self.router.accepted_senders.lock().insert(index, sender);
        let reservation = Reservation { sessions: sessions.clone(), handshakes: InboundTasks::default() };
        self.router.reservations.lock().insert(index, reservation);
        let handle = tokio::spawn(sessions.clone().maintain_sessions(receiver));
        self.tasks.insert(index, PeerTask { sessions, handle });
        Ok(())
    }
}

/// The pending handshakes from the addresses of one peer.
struct Reservation {
    sessions: Arc<PeerSessions>,
    handshakes: InboundTasks,
}

impl Reservation {
    /// Returns `handshakes` if they have capacity for a connection from `address`.
    fn find_capacity(&mut self, address: IpAddr) -> Option<&mut InboundTasks> {
        (self.sessions.has_source(address) && self.handshakes.count_running() < PENDING_HANDSHAKES_PER_PEER)
            .then_some(&mut self.handshakes)
    }
}

/// Authenticates inbound connections and passes each to the task of its peer.
struct InboundRouter {
    acceptor: Acceptor,
    accepted_senders: Mutex<BTreeMap<ValidatorIndex, mpsc::Sender<AcceptedConnection>>>,
    reservations: Mutex<BTreeMap<ValidatorIndex, Reservation>>,
    shared: Arc<SharedState>,
}

impl InboundRouter {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = InboundTasks::default();
        loop {
            let (socket, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!("cannot accept a peer connection: {error}");
                    sleep(ACCEPT_ERROR_DELAY).await;
                    continue;
                }
            };
            let max_peer_handshakes = PENDING_HANDSHAKES_PER_PEER * self.accepted_senders.lock().len();
            let mut reservations = self.reservations.lock();
            let reserved = reservations.values_mut().find_map(|it| it.find_capacity(address.ip()));
            if reserved.is_none()
                && handshakes.count_running() >= max_peer_handshakes + SPARE_PENDING_HANDSHAKES
            {
                // All peers may share one address, so only a higher count shows a flood.
                if !handshakes.evict_from_largest_source(max_peer_handshakes + 1) {
                    handshakes.evict_oldest();
                }
                self.shared.counters.rejected_handshakes.add_count(1);
            }
            let router = self.clone();
            let task = tokio::spawn(async move {
                let (introductions, timeout) =
                    (router.shared.introductions.as_ref(), router.shared.get_io_timeout());
                match router.acceptor.accept_connection(socket, introductions, timeout).await {
                    Ok(None) => {}
                    Ok(Some(accepted)) => {
                        if let Some(sender) = router.accepted_senders.lock().get(&accepted.peer) {
                            drop(sender.try_send(accepted));
                        }
                    }
                    Err(error) => {
                        tracing::debug!(%address, "rejected a peer connection: {error}");
                        router.shared.counters.rejected_handshakes.add_count(1);
                    }
                }
            });
            reserved.unwrap_or(&mut handshakes).insert_task(address.ip(), task);
        }
    }
}
