//! A full mesh between the validators: TCP with mutual TLS 1.3, pinned to the validator keys.
//!
//! A *session* with a peer is one connection per [`Channel`]. Frames are opaque. Within a session
//! and a channel they arrive at most once, and as their [`jonquil_types::FrameOrder`] states; a full send queue or the
//! end of the session loses frames, so the protocol above must repeat what it needs. Between regions, unordered
//! frames travel as [datagrams](datagram) on the same port.
//!
//! The connector thread dials, accepts and performs handshakes, so unauthenticated traffic never
//! runs on the data path. One event loop thread per channel moves the frames.

mod connection;
mod connector;
mod counters;
pub mod datagram;
mod event_loop;
mod frame_budget;
mod framing;
mod handshake;
mod introduction;
mod link_table;
mod mailbox;
mod quota;
mod session;
mod socket_info;
mod thread_heartbeat;
mod tls;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use jonquil_types::{ChainId, Channel, PublicKey, SigningKey, ValidatorIndex};
use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};

use crate::connector::Connector;
pub use crate::counters::NetworkCounters;
use crate::datagram::PacketRouter;
use crate::event_loop::EventLoop;
pub use crate::framing::{FrameDecoder, MAX_FRAME_BYTES};
pub use crate::introduction::{MAX_INTRODUCTION_BYTES, ProofExchange};
pub use crate::mailbox::FrameSender;
use crate::mailbox::{Command, Mailbox};
pub use crate::quota::InboundPermit;
pub use crate::thread_heartbeat::ThreadHeartbeat;

/// The array is indexed by `channel as usize`.
const CHANNELS: [Channel; 2] = [Channel::Consensus, Channel::Bulk];
/// Exceeds two heartbeat intervals, so that one late heartbeat does not end a session.
const MIN_PEER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransportConfig {
    /// A session ends when its consensus connection has been silent for this long.
    #[serde(with = "humantime_serde")]
    pub peer_timeout: Duration,
    /// The limit applies per peer. A frame that finds this many bytes queued is dropped and counted. A consensus
    /// frame of up to 64 KiB counts only the others of that size.
    pub consensus_send_queue_bytes: usize,
    pub bulk_send_queue_bytes: usize,
    /// The limit applies per peer. The socket is not read while [`InboundPermit`]s for this many bytes are alive.
    pub consensus_inbound_quota_bytes: usize,
    pub bulk_inbound_quota_bytes: usize,
}

impl Default for TransportConfig {
    fn default() -> Self {
        Self {
            peer_timeout: Duration::from_secs(4),
            consensus_send_queue_bytes: 4 << 20,
            bulk_send_queue_bytes: 16 << 20,
            consensus_inbound_quota_bytes: 256 << 10,
            bulk_inbound_quota_bytes: 2 << 20,
        }
    }
}

impl TransportConfig {
    pub fn check_values(&self) -> Result<(), String> {
        if self.peer_timeout < MIN_PEER_TIMEOUT {
            return Err(format!("peer_timeout {:?} is below {MIN_PEER_TIMEOUT:?}", self.peer_timeout));
        }
        let byte_limits = [
            ("consensus_send_queue_bytes", self.consensus_send_queue_bytes),
            ("bulk_send_queue_bytes", self.bulk_send_queue_bytes),
            ("consensus_inbound_quota_bytes", self.consensus_inbound_quota_bytes),
            ("bulk_inbound_quota_bytes", self.bulk_inbound_quota_bytes),
        ];
        match byte_limits.iter().find(|(_, limit)| *limit == 0) {
            Some((name, _)) => Err(format!("{name} must be above 0")),
            None => Ok(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Names the peer in frames and events. All nodes agree on it, and no other key ever gets it.
    pub index: ValidatorIndex,
    pub public_key: PublicKey,
    /// Each is `host:port`, and is looked up at most once a second. All are dialled until one authenticates as `public_key`.
    /// Without any, the peer must dial this node.
    pub addresses: Vec<String>,
    /// Whether the peer is in another region. Both nodes must agree on it.
    pub is_remote: bool,
    /// Emulated one-way delay of the frames sent to this peer; zero in production.
    pub emulated_delay: Duration,
}

pub struct NetworkConfig {
    pub chain_id: ChainId,
    pub key: SigningKey,
    pub listen_address: SocketAddr,
    /// The nodes of the mesh, including this one.
    pub peers: Vec<Peer>,
    pub transport: TransportConfig,
    /// `None` for a mesh whose keys never change.
    pub proofs: Option<Arc<dyn ProofExchange>>,
}

/// The two events alternate for each peer. Frames travel on other threads, so one can be handled
/// shortly before `Connected` or after `Disconnected`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerEvent {
    Connected(ValidatorIndex),
    Disconnected(ValidatorIndex),
}

/// Receives the frames of one channel on that channel's thread, which does no I/O meanwhile.
pub trait FrameHandler: Send + 'static {
    /// Keep `permit` for as long as the frame's content occupies a queue.
    fn handle_frame(&mut self, from: ValidatorIndex, frame: &[u8], permit: InboundPermit);

    /// Called after one read from every readable peer, so that frames which arrived together can
    /// be verified and passed on together.
    fn finish_batch(&mut self);

    /// Returns when this node sent `peer` the newest request that it has not answered on this channel. If incomplete
    /// frames exceed their limit, the peers without one are disconnected first, and then those with the oldest.
    fn get_request_time(&self, _peer: ValidatorIndex) -> Option<Instant> {
        None
    }
}

/// The running mesh. Dropping it closes all connections and joins its threads.
pub struct Network {
    mailboxes: [Arc<Mailbox>; 2],
    counters: Arc<NetworkCounters>,
    membership: Membership,
    stop_connector: Option<oneshot::Sender<()>>,
    stop_router: mio::Waker,
    threads: Vec<JoinHandle<()>>,
    heartbeats: Vec<ThreadHeartbeat>,
}

/// Changes the nodes of a running mesh.
#[derive(Clone)]
pub struct Membership(watch::Sender<Vec<Peer>>);

impl Membership {
    /// Replaces `NetworkConfig::peers`. The sessions with unchanged peers continue; the others end.
    pub fn set_peers(&self, peers: Vec<Peer>) {
        self.0.send_replace(peers);
    }
}

fn describe_listen_error(address: SocketAddr, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
}

impl Network {
    /// Binds `config.listen_address` and starts the four threads.
    pub fn start_mesh<Handler: FrameHandler>(
        config: NetworkConfig,
        mut build_handler: impl FnMut(Channel) -> Handler,
        handle_peer_event: impl Fn(PeerEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        config.transport.check_values().map_err(io::Error::other)?;
        let counters = Arc::new(NetworkCounters::default());
        let mut build_loop =
            |channel| EventLoop::new(channel, &config, build_handler(channel), counters.clone());
        let event_loops = [build_loop(Channel::Consensus)?, build_loop(Channel::Bulk)?];
        let mailboxes = event_loops.each_ref().map(EventLoop::get_mailbox);
        let (peer_sender, peers) = watch::channel(config.peers.clone());
        let (router, stop_router) = PacketRouter::bind_socket(config.listen_address, counters.clone())
            .map_err(|error| describe_listen_error(config.listen_address, error))?;
        let connector = Connector::bind_listener(
            config,
            peers,
            mailboxes.clone(),
            router.get_socket(),
            counters.clone(),
            Box::new(handle_peer_event),
        )?;

        let (stop_connector, stop_signal) = oneshot::channel();
        let mut network = Self {
            mailboxes,
            counters,
            membership: Membership(peer_sender),
            stop_connector: Some(stop_connector),
            stop_router,
            threads: Vec::new(),
            heartbeats: Vec::new(),
        };
        for (name, event_loop) in ["net-consensus", "net-bulk"].into_iter().zip(event_loops) {
            network.spawn_thread(name, move |heartbeat| event_loop.run_until_stopped(&heartbeat))?;
        }
        network.spawn_thread("net-datagrams", move |heartbeat| router.run_until_stopped(&heartbeat))?;
        network.spawn_thread("net-connector", move |heartbeat| {
            connector.run_until_stopped(stop_signal, heartbeat)
        })?;
        Ok(network)
    }

    fn spawn_thread(
        &mut self,
        name: &'static str,
        run: impl FnOnce(ThreadHeartbeat) + Send + 'static,
    ) -> io::Result<()> {
        let heartbeat = ThreadHeartbeat::new(name);
        self.heartbeats.push(heartbeat.clone());
        self.threads.push(thread::Builder::new().name(name.into()).spawn(|| run(heartbeat))?);
        Ok(())
    }

    pub fn get_thread_heartbeats(&self) -> &[ThreadHeartbeat] {
        &self.heartbeats
    }

    pub fn create_sender(&self) -> FrameSender {
        FrameSender::new(self.mailboxes.clone(), self.counters.clone())
    }

    pub fn get_membership(&self) -> Membership {
        self.membership.clone()
    }

    pub fn get_counters(&self) -> Arc<NetworkCounters> {
        self.counters.clone()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.stop_connector = None;
        self.stop_router.wake().expect("writing to an open eventfd cannot fail");
        self.mailboxes.iter().for_each(|mailbox| mailbox.post_command(Command::Stop));
        for thread in self.threads.drain(..) {
            // The panic hook has already reported a thread that failed.
            let _ = thread.join();
        }
    }
}
