//! The sessions with one peer: establishes one, gives its connections to the event loops, reports it,
//! and replaces it when either connection fails.
//!
//! Both sides dial while they have no session. The side with the lower index selects the first pair of
//! connections that authenticates, in either direction, and closes every other pair until that session
//! has failed. The other side follows the newest selection. A simultaneous dial so never ends a session.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_util::stream::{self, FuturesUnordered, StreamExt};
use jonquil_dial::{CongestionControl, select_congestion_control};
use jonquil_types::{Backoff, Channel};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::connection::Connection;
use crate::datagram::{DatagramPath, DatagramSocket};
use crate::event_loop::compute_timeout_scale;
use crate::handshake::{AcceptedConnection, Dialer, Stream, receive_confirmation, send_confirmation};
use crate::introduction::Introductions;
use crate::mailbox::{Command, Mailbox};
use crate::{NetworkCounters, Peer, PeerEvent};

/// A multiple of `peer_timeout` above 1, so that a silent peer is reported as such.
const IO_TIMEOUT_FACTOR: f64 = 1.25;
/// The largest value of `TCP_USER_TIMEOUT`.
const MAX_IO_TIMEOUT: Duration = Duration::from_millis(i32::MAX as u64);
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(25);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(400);
/// With many addresses to dial, the longest delay is this much for each, so a node makes about 130 attempts a second in
/// all. A peer that starts dials this node itself, and so does not wait for that delay.
const REDIAL_DELAY_PER_ADDRESS: Duration = Duration::from_millis(10);
/// Applies instead while the peer rejects this node's key, since each attempt costs it three TLS handshakes.
const MAX_REJECTED_REDIAL_DELAY: Duration = Duration::from_secs(5);
/// A session that ends sooner counts as a failed dial, so that a flapping peer is dialled slowly.
const STABLE_SESSION_DURATION: Duration = Duration::from_secs(1);
/// Bounds the rate of `PeerEvent`s that a reconnecting peer can cause.
const MIN_SESSION_GAP: Duration = Duration::from_millis(50);
/// The wait before the first warning about an unreachable peer. It doubles with each warning.
const UNREACHABLE_WARNING_DELAY: Duration = Duration::from_secs(10);
/// Limit of a peer's authenticated connections that wait for its task, and of those that wait for their pair.
pub(crate) const MAX_ACCEPTED_CONNECTIONS: usize = 8;

pub(crate) type PeerEventHandler = Box<dyn Fn(PeerEvent) + Send + Sync>;

pub(crate) struct SharedState {
    pub(crate) mailboxes: [Arc<Mailbox>; 2],
    pub(crate) datagram_socket: Arc<DatagramSocket>,
    pub(crate) peers: watch::Receiver<Vec<Peer>>,
    pub(crate) peer_timeout: Duration,
    pub(crate) counters: Arc<NetworkCounters>,
    pub(crate) handle_peer_event: PeerEventHandler,
    pub(crate) introductions: Option<Introductions>,
}

pub(crate) struct PeerSessions {
    peer: Peer,
    /// Whether this node has the lower index, and so selects the sessions.
    is_selector: bool,
    dialers: Vec<Dialer>,
    /// Whether the last event was `PeerEvent::Connected`.
    is_connected: AtomicBool,
    shared: Arc<SharedState>,
}

/// The authenticated connections that one peer has dialled.
struct InboundConnections {
    accepted: mpsc::Receiver<AcceptedConnection>,
    /// A peer may dial several addresses of this node at once. The oldest connection is first.
    unpaired: VecDeque<AcceptedConnection>,
}

impl SharedState {
    /// Limits a handshake, and how long sent data may stay unacknowledged or blocked by a closed receive window.
    pub(crate) fn get_io_timeout(&self) -> Duration {
        let factor = IO_TIMEOUT_FACTOR * compute_timeout_scale(self.peers.borrow().len());
        self.peer_timeout.min(MAX_IO_TIMEOUT).mul_f64(factor).min(MAX_IO_TIMEOUT)
    }
}

impl PeerSessions {
    pub(crate) fn new(peer: Peer, is_selector: bool, dialers: Vec<Dialer>, shared: Arc<SharedState>) -> Self {
        Self { peer, is_selector, dialers, is_connected: AtomicBool::new(false), shared }
    }

    pub(crate) fn get_peer(&self) -> &Peer {
        &self.peer
    }

    /// Whether `address` is among those at which this node dials the peer.
    pub(crate) fn has_source(&self, address: IpAddr) -> bool {
        self.dialers.iter().any(|dialer| dialer.has_source(address))
    }

    pub(crate) async fn maintain_sessions(self: Arc<Self>, accepted: mpsc::Receiver<AcceptedConnection>) {
        // The stream keeps a confirmation in progress when a wait for its next item is cancelled.
        let inbound = InboundConnections { accepted, unpaired: VecDeque::new() };
        let mut inbound_sessions = Box::pin(stream::unfold(inbound, |mut inbound| async {
            Some((self.accept_session(&mut inbound).await?, inbound))
        }))
        .fuse();
        let (mut replacement, mut backoff) = (None, Backoff::new(MIN_REDIAL_DELAY, Duration::MAX));
        loop {
            let streams = match replacement.take() {
                Some(streams) => streams,
                None => tokio::select! {
                    Some(streams) = inbound_sessions.next() => streams,
                    Some(streams) = self.dial_session(backoff) => streams,
                    streams = self.warn_while_unreachable() => streams,
                },
            };
            let started_at = Instant::now();
            // The selector selects only after it has lost the previous session, so its newer selection wins.
            let next_session = async {
                loop {
                    let streams = inbound_sessions.next().await?;
                    if !self.is_selector {
                        return Some(streams);
                    }
                }
            };
            replacement = self.run_session(streams, next_session).await.unwrap_or_else(|error| {
                tracing::info!(peer = %self.peer.index, "cannot start a session: {error}");
                None
            });
            backoff.record_failure();
            if started_at.elapsed() >= STABLE_SESSION_DURATION {
                backoff.reset_delay();
            }
            sleep(MIN_SESSION_GAP).await;
        }
    }

    /// Returns `None` once the listener is gone.
    async fn accept_session(&self, inbound: &mut InboundConnections) -> Option<[Stream; 2]> {
        loop {
            let timeout = self.shared.get_io_timeout();
            let mut streams = inbound.pair_connections(timeout).await?;
            if self.is_selector
                || send_confirmation(&mut streams, timeout).await.is_ok()
                    && receive_confirmation(&mut streams, timeout).await.is_ok()
            {
                return Some(streams);
            }
        }
    }

    /// Dials all addresses at once until one answers. Returns `None` if the peer has no address.
    async fn dial_session(&self, backoff: Backoff) -> Option<[Stream; 2]> {
        let dials = self.dialers.iter().map(|dialer| self.dial_address(dialer, backoff));
        dials.collect::<FuturesUnordered<_>>().next().await
    }

    async fn dial_address(&self, dialer: &Dialer, mut backoff: Backoff) -> [Stream; 2] {
        let _dial_token = self.shared.counters.dial_token.clone();
        let (mut reported_error_kind, mut peer_epoch) = (None, None);
        loop {
            let is_rejected = reported_error_kind == Some(ErrorKind::InvalidData);
            let max_delay = if is_rejected { MAX_REJECTED_REDIAL_DELAY } else { MAX_REDIAL_DELAY };
            let shared_delay = REDIAL_DELAY_PER_ADDRESS * self.shared.counters.count_dials() as u32;
            let delay = backoff.record_failure().min(max_delay.max(shared_delay));
            sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
            let error = match dialer.dial_session(self.shared.get_io_timeout()).await {
                Ok(streams) => return streams,
                Err(error) => error,
            };
            if reported_error_kind.replace(error.kind()) != Some(error.kind()) {
                tracing::info!(peer = %self.peer.index, "cannot connect to {:?}: {error}", dialer.get_address());
            }
            if error.kind() == ErrorKind::InvalidData
                && let Some(introductions) = self.shared.introductions.as_ref().filter(|it| it.has_proofs())
            {
                match dialer.dial_introduction(introductions, self.shared.get_io_timeout()).await {
                    // The peer may need many pages of proofs. It can cause this only once per epoch.
                    Ok(epoch) if Some(epoch) > peer_epoch => {
                        peer_epoch = Some(epoch);
                        backoff.reset_delay();
                    }
                    Ok(_) => {}
                    Err(error) => {
                        tracing::debug!(peer = %self.peer.index, "cannot send the change proofs: {error}")
                    }
                }
            }
        }
    }

    /// Never returns.
    async fn warn_while_unreachable<T>(&self) -> T {
        let Peer { index, public_key, addresses, .. } = &self.peer;
        let mut elapsed = Duration::ZERO;
        loop {
            let delay = elapsed + UNREACHABLE_WARNING_DELAY;
            sleep(delay).await;
            elapsed += delay;
            tracing::warn!(
                peer = %index,
                "{public_key} has been unreachable for {elapsed:?}: it has not dialled this node, and none of its addresses {addresses:?} answers"
            );
        }
    }

    /// Runs a session until a connection fails (`None`) or `replacement` returns the next session.
    async fn run_session(
        &self,
        mut streams: [Stream; 2],
        replacement: impl Future<Output = Option<[Stream; 2]>>,
    ) -> io::Result<Option<[Stream; 2]>> {
        if self.is_selector {
            send_confirmation(&mut streams, self.shared.get_io_timeout()).await?;
        }
        let (failure_sender, mut failures) = mpsc::channel(1);
        let [consensus, bulk] = streams;
        self.set_connections([
            Some(self.open_connection(consensus, Channel::Consensus, failure_sender.clone())?),
            Some(self.open_connection(bulk, Channel::Bulk, failure_sender.clone())?),
        ]);
        tracing::info!(peer = %self.peer.index, "connected");
        self.is_connected.store(true, Ordering::Relaxed);
        (self.shared.handle_peer_event)(PeerEvent::Connected(self.peer.index));

        let (reason, next_streams) = tokio::select! {
            Some(error) = failures.recv() => (error.to_string(), None),
            Some(streams) = replacement => ("replaced by a newer session".into(), Some(streams)),
        };
        self.set_connections([None, None]);
        self.shared.counters.disconnections.add_count(1);
        if !self.peer.emulated_delay.is_zero() {
            // On a real link the reset is in flight for as long as a frame.
            sleep(self.peer.emulated_delay).await;
        }
        self.report_disconnection(&reason);
        Ok(next_streams)
    }

    fn open_connection(
        &self,
        stream: Stream,
        channel: Channel,
        failure_sender: mpsc::Sender<io::Error>,
    ) -> io::Result<Box<Connection>> {
        let SharedState { mailboxes, datagram_socket, peers, .. } = &*self.shared;
        let connection = Connection::new(*stream, failure_sender, |socket, tls| {
            let (mailbox, peer_count) = (mailboxes[channel as usize].clone(), peers.borrow().len());
            let open_path =
                || DatagramPath::new(datagram_socket.clone(), socket, tls, &self.peer, peer_count, mailbox);
            self.peer.is_remote.then(open_path).transpose()
        })?;
        if self.peer.is_remote {
            select_congestion_control((&connection.socket).into(), CongestionControl::Bbr);
        }
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&connection.socket)
            .set_tcp_user_timeout(Some(self.shared.get_io_timeout()))?;
        Ok(Box::new(connection))
    }

    /// Ends the session, if any. The caller must have ended `maintain_sessions`.
    pub(crate) fn close_session(&self, reason: &str) {
        self.set_connections([None, None]);
        self.report_disconnection(reason);
    }

    fn report_disconnection(&self, reason: &str) {
        if self.is_connected.swap(false, Ordering::Relaxed) {
            tracing::info!(peer = %self.peer.index, "disconnected: {reason}");
            (self.shared.handle_peer_event)(PeerEvent::Disconnected(self.peer.index));
        }
    }

    fn set_connections(&self, connections: [Option<Box<Connection>>; 2]) {
        let Peer { index: peer, emulated_delay, .. } = self.peer;
        // Bulk first, so that the answer to the first consensus frame finds its connection.
        for (mailbox, connection) in self.shared.mailboxes.iter().zip(connections).rev() {
            mailbox.post_command(Command::SetConnection { peer, connection, emulated_delay });
        }
    }
}

impl InboundConnections {
    /// Waits for both connections of one session. Returns `None` once the listener is gone.
    async fn pair_connections(&mut self, timeout: Duration) -> Option<[Stream; 2]> {
        loop {
            let second = tokio::select! {
                connection = self.accepted.recv() => connection?,
                // A cancelled dial can leave one connection without its pair.
                () = sleep(timeout), if !self.unpaired.is_empty() => {
                    self.unpaired.clear();
                    continue;
                }
            };
            let is_pair = |first: &AcceptedConnection| {
                first.session_id == second.session_id && first.channel != second.channel
            };
            if let Some(first) =
                self.unpaired.iter().position(is_pair).and_then(|index| self.unpaired.remove(index))
            {
                return Some(match first.channel {
                    Channel::Consensus => [first.stream, second.stream],
                    Channel::Bulk => [second.stream, first.stream],
                });
            }
            if self.unpaired.len() == MAX_ACCEPTED_CONNECTIONS {
                self.unpaired.pop_front();
            }
            self.unpaired.push_back(second);
        }
    }
}
