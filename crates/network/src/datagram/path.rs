//! Connects the [`Link`] of one connection to the shared socket.
//!
//! Packets go only to the IP address of the TCP connection, which the peer has proven to own. A peer therefore cannot
//! direct this node's traffic at another host. Only the port follows the peer's packets, as a NAT requires.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::packet::LinkId;
use super::socket::{DatagramSocket, PacketBuffer};
use super::{KEY_MATERIAL_BYTES, Link, PacketKey};
use crate::Peer;
use crate::event_loop::TIMER_ROUNDING;
use crate::mailbox::Mailbox;

const EXPORTER_LABEL: &[u8] = b"EXPORTER-jonquil-datagrams";
/// While the socket's buffer is full, a send is repeated at this interval, for at most `MAX_SEND_DELAY`.
const SEND_RETRY_INTERVAL: Duration = Duration::from_millis(1);
const MAX_SEND_DELAY: Duration = Duration::from_millis(100);
/// After a send error, a path sends without segmentation offload for this long. The errors of a device that lacks the
/// offload are also those of a missing address or route.
const OFFLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct DatagramPath {
    pub(crate) link: Link,
    socket: Arc<DatagramSocket>,
    receive_id: LinkId,
    buffer: Arc<PacketBuffer>,
    /// `None` if the socket is bound to one address.
    source_ip: Option<IpAddr>,
    /// Its port is 0 while it is unknown.
    destination: SocketAddr,
    emulated_delay: Duration,
    next_send_attempt_at: Instant,
    offload_resumes_at: Instant,
}

impl DatagramPath {
    pub(crate) fn new(
        socket: Arc<DatagramSocket>,
        stream: &mio::net::TcpStream,
        tls: &rustls::Connection,
        peer: &Peer,
        peer_count: usize,
        mailbox: Arc<Mailbox>,
    ) -> io::Result<Self> {
        let is_dialer = matches!(tls, rustls::Connection::Client(_));
        let export_key = |is_from_dialer: bool| {
            let context = [u8::from(is_from_dialer)];
            let material =
                tls.export_keying_material([0; KEY_MATERIAL_BYTES], EXPORTER_LABEL, Some(&context));
            material.map(|material| PacketKey::new(&material)).map_err(io::Error::other)
        };
        let (send_key, receive_key) = (export_key(is_dialer)?, export_key(!is_dialer)?);
        let (local_ip, mut destination) = (stream.local_addr()?.ip().to_canonical(), stream.peer_addr()?);
        if !is_dialer {
            // If both sides send at once, each opens its own stateful firewall for the other.
            let parse_port = |address: &String| address.rsplit_once(':')?.1.parse().ok();
            destination.set_port(peer.addresses.iter().find_map(parse_port).unwrap_or(0));
        }
        if let (IpAddr::V4(ip), true) = (destination.ip(), socket.local_address.is_ipv6()) {
            destination.set_ip(ip.to_ipv6_mapped().into());
        }
        let buffer = Arc::new(PacketBuffer { peer: peer.index, mailbox, packets: Default::default() });
        let (receive_id, now) = (receive_key.link_id, Instant::now());
        socket.buffers.write().insert(receive_id, buffer.clone());
        let decoding_budget = socket.decoding_pool.create_budget(peer_count, now);
        Ok(Self {
            link: Link::new(send_key, receive_key, decoding_budget, socket.parity_budget.clone(), now),
            source_ip: socket.local_address.ip().is_unspecified().then_some(local_ip),
            socket,
            receive_id,
            buffer,
            destination,
            emulated_delay: peer.emulated_delay.saturating_sub(TIMER_ROUNDING),
            next_send_attempt_at: now,
            offload_resumes_at: now,
        })
    }

    /// `round_trip` is the kernel's, which lacks the emulated delays.
    pub(crate) fn set_tcp_round_trip(&mut self, round_trip: Duration) {
        self.link.set_tcp_round_trip(round_trip + 2 * self.emulated_delay);
    }

    pub(crate) fn is_readable(&self) -> bool {
        !self.buffer.packets.lock().is_empty()
    }

    /// Handles buffered packets until they total `max_bytes`, and passes on the completed frames.
    pub(crate) fn read_frames(&mut self, max_bytes: usize, mut handle_frame: impl FnMut(&[u8])) {
        let mut byte_count = 0;
        while byte_count < max_bytes {
            let Some(mut packet) = self.buffer.packets.lock().pop_front() else { break };
            byte_count += packet.bytes.len();
            let Some(reception) = self.link.handle_packet(&mut packet.bytes, packet.received_at) else {
                self.socket.counters.rejected_packets.add_count(1);
                continue;
            };
            if reception.is_newest && packet.source.ip() == self.destination.ip() {
                self.destination.set_port(packet.source.port());
            }
            if let Some(frame) = reception.frame {
                handle_frame(&frame);
            }
        }
        self.socket.counters.received_bytes.add_count(byte_count);
    }

    /// Sends the packets that are due.
    pub(crate) fn write_packets(&mut self, now: Instant) {
        let transmits = self.link.get_transmits();
        while let Some(transmit) = transmits.front_mut()
            && let Some(delay) = now.checked_duration_since(transmit.due_at + self.emulated_delay)
        {
            let has_offload = now >= self.offload_resumes_at;
            match self.socket.send_packets(transmit, self.source_ip, self.destination, has_offload) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    if delay < MAX_SEND_DELAY {
                        self.next_send_attempt_at = now + SEND_RETRY_INTERVAL;
                        return;
                    }
                }
                Err(_) if has_offload => {
                    self.offload_resumes_at = now + OFFLOAD_RETRY_DELAY;
                    continue;
                }
                // To the link, a packet that the local firewall or routing table refuses is lost.
                Err(error) => tracing::debug!("cannot send a datagram to {}: {error}", self.destination),
                Ok(()) => {}
            }
            transmits.pop_front();
        }
    }

    /// Returns when `write_packets` or a timer of the link has work.
    pub(crate) fn get_next_deadline(&self) -> Instant {
        let send_time = self.link.get_next_send_time().map(|time| time + self.emulated_delay);
        let deadline = self.link.get_next_deadline();
        send_time.map_or(deadline, |time| time.max(self.next_send_attempt_at).min(deadline))
    }
}

impl Drop for DatagramPath {
    fn drop(&mut self) {
        self.socket.buffers.write().remove(&self.receive_id);
    }
}
