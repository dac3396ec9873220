//! The UDP socket that all links share, and the thread that sorts its packets into their buffers.
//!
//! That thread does nothing else, so the kernel's small default buffer does not overflow while an event loop verifies
//! signatures. A packet without a current link ID costs it one lookup, and is never answered.

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_dial::bind_socket;
use jonquil_types::ValidatorIndex;
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token, Waker};
use parking_lot::{Mutex, RwLock};
use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::Type;

use super::congestion::MAX_WINDOW_BYTES;
use super::packet::{LinkId, MAX_PACKET_BYTES};
use super::{DecodingPool, ParityBudget, Transmit};
use crate::mailbox::{Command, Mailbox};
use crate::socket_info::read_drop_count;
use crate::{NetworkCounters, ThreadHeartbeat};

const SOCKET_TOKEN: Token = Token(0);
const STOP_TOKEN: Token = Token(1);
/// The kernel reduces it to `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Each buffer holds the packets that the kernel has coalesced (GRO).
const RECEIVE_BUFFER_BYTES: usize = 64 << 10;
const RECEIVE_BUFFER_COUNT: usize = 16;
/// One congestion window. Further packets of that link are dropped.
const MAX_BUFFERED_PACKETS: usize = 1024;

pub(crate) struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
    /// The kernel's limit for the segmentation offload. `state` forgets it at the first `EINVAL` or `EIO`.
    max_segment_count: usize,
    pub(super) local_address: SocketAddr,
    pub(super) buffers: RwLock<HashMap<LinkId, Arc<PacketBuffer>>>,
    pub(super) decoding_pool: DecodingPool,
    pub(super) parity_budget: ParityBudget,
    pub(super) counters: Arc<NetworkCounters>,
}

/// The unread and still unauthenticated packets of one link.
pub(super) struct PacketBuffer {
    pub(super) peer: ValidatorIndex,
    pub(super) mailbox: Arc<Mailbox>,
    pub(super) packets: Mutex<VecDeque<ReceivedPacket>>,
}

pub(super) struct ReceivedPacket {
    pub(super) bytes: Vec<u8>,
    pub(super) source: SocketAddr,
    pub(super) received_at: Instant,
}

pub(crate) struct PacketRouter {
    socket: Arc<DatagramSocket>,
    poll: Poll,
}

impl DatagramSocket {
    /// Removes from `transmit` what the socket takes. Sends nothing while the port of `destination` is 0.
    pub(super) fn send_packets(
        &self,
        transmit: &mut Transmit,
        source_ip: Option<IpAddr>,
        destination: SocketAddr,
        has_offload: bool,
    ) -> io::Result<()> {
        let segment_count = if has_offload { self.max_segment_count } else { 1 };
        while !transmit.packets.is_empty() && destination.port() != 0 {
            let byte_count = transmit.packets.len().min(segment_count * transmit.packet_bytes);
            let segments = quinn_udp::Transmit {
                destination,
                ecn: None,
                contents: &transmit.packets[..byte_count],
                segment_size: Some(transmit.packet_bytes),
                src_ip: source_ip,
            };
            self.counters.socket_writes.add_count(1);
            self.state.try_send((&self.socket).into(), &segments)?;
            self.counters.sent_bytes.add_count(byte_count);
            transmit.packets.drain(..byte_count);
        }
        Ok(())
    }

    fn route_packet(&self, bytes: &[u8], source: SocketAddr, received_at: Instant) -> Option<()> {
        let link_id: &LinkId = bytes.first_chunk().filter(|_| bytes.len() <= MAX_PACKET_BYTES)?;
        let buffer = self.buffers.read().get(link_id)?.clone();
        let mut packets = buffer.packets.lock();
        let buffered_count = Some(packets.len()).filter(|count| *count < MAX_BUFFERED_PACKETS)?;
        packets.push_back(ReceivedPacket { bytes: bytes.to_vec(), source, received_at });
        drop(packets);
        if buffered_count == 0 {
            buffer.mailbox.post_command(Command::ResumeReading(buffer.peer));
        }
        Some(())
    }
}

impl PacketRouter {
    /// Returns the router, and the waker that stops it.
    pub(crate) fn bind_socket(
        address: SocketAddr,
        counters: Arc<NetworkCounters>,
    ) -> io::Result<(Self, Waker)> {
        // Peers learn the port from the packets, so the node can still run.
        let socket = bind_socket(address, Type::DGRAM).or_else(|error| {
            let socket = bind_socket(SocketAddr::new(address.ip(), 0), Type::DGRAM)?;
            tracing::warn!("cannot bind UDP {address} ({error}); datagrams use a random port");
            io::Result::Ok(socket)
        })?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        let buffer_bytes = socket.recv_buffer_size()?.min(socket.send_buffer_size()?);
        if buffer_bytes < MAX_WINDOW_BYTES {
            tracing::warn!(
                "the UDP socket has a buffer of {buffer_bytes} bytes, so bursts may be dropped and resent over TCP; \
                 set net.core.rmem_max and net.core.wmem_max to {SOCKET_BUFFER_BYTES}"
            );
        }
        let (mut socket, poll) = (UdpSocket::from_std(socket.into()), Poll::new()?);
        poll.registry().register(&mut socket, SOCKET_TOKEN, Interest::READABLE)?;
        let waker = Waker::new(poll.registry(), STOP_TOKEN)?;
        let (state, local_address) = (UdpSocketState::new((&socket).into())?, socket.local_addr()?);
        let socket = DatagramSocket {
            socket,
            max_segment_count: state.max_gso_segments(),
            state,
            local_address,
            buffers: RwLock::default(),
            decoding_pool: DecodingPool::new(Instant::now()),
            parity_budget: ParityBudget::default(),
            counters,
        };
        Ok((Self { socket: Arc::new(socket), poll }, waker))
    }

    pub(crate) fn get_socket(&self) -> Arc<DatagramSocket> {
        self.socket.clone()
    }

    pub(crate) fn run_until_stopped(mut self, heartbeat: &ThreadHeartbeat) {
        let mut memory = vec![0; RECEIVE_BUFFER_COUNT * RECEIVE_BUFFER_BYTES];
        let mut buffers: Vec<_> = memory.chunks_mut(RECEIVE_BUFFER_BYTES).map(IoSliceMut::new).collect();
        let (mut events, mut timeout) = (Events::with_capacity(2), Duration::ZERO);
        let (mut drop_count, mut next_sample_at) = (0, Instant::now());
        loop {
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result.expect("epoll_wait failed"),
            }
            if events.iter().any(|event| event.token() == STOP_TOKEN) {
                return;
            }
            heartbeat.record_beat();
            if Instant::now() >= next_sample_at {
                next_sample_at = Instant::now() + ThreadHeartbeat::INTERVAL;
                let count = read_drop_count(&self.socket.socket).unwrap_or(drop_count);
                self.socket.counters.overflowed_packets.add_count(count.wrapping_sub(drop_count) as usize);
                drop_count = count;
            }
            timeout =
                if self.route_packets(&mut buffers) { ThreadHeartbeat::INTERVAL } else { Duration::ZERO };
        }
    }

    /// Performs one read, and returns whether it has drained the socket.
    fn route_packets(&self, buffers: &mut [IoSliceMut<'_>]) -> bool {
        let DatagramSocket { socket, state, counters, .. } = &*self.socket;
        let mut metadata = [RecvMeta::default(); RECEIVE_BUFFER_COUNT];
        let buffer_count = match state.recv(socket.into(), buffers, &mut metadata) {
            Ok(buffer_count) => buffer_count,
            // After an error other than `WouldBlock`, the next packet or heartbeat causes the next read.
            Err(_) => return true,
        };
        let received_at = Instant::now();
        for (buffer, metadata) in buffers.iter().zip(&metadata[..buffer_count]) {
            for packet in buffer[..metadata.len].chunks(metadata.stride.max(1)) {
                if self.socket.route_packet(packet, metadata.addr, received_at).is_none() {
                    counters.rejected_packets.add_count(1);
                }
            }
        }
        buffer_count < RECEIVE_BUFFER_COUNT.min(quinn_udp::BATCH_SIZE)
    }
}
