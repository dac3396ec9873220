//! Carries the packets that one node sends to the TUN devices of their receivers.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::conditions::LinkConditions;
use super::namespaces::{NodeNamespace, get_node_index};
use super::shaping::{BandwidthQueue, PathState};

/// A packet that is delivered later than this shows that the emulation lacked CPU time.
pub const LATE_DELIVERY_THRESHOLD: Duration = Duration::from_millis(2);
/// Limits how long a burst of the sender delays the deliveries that are due.
const MAX_READ_COUNT: usize = 64;
const UDP_PROTOCOL: u8 = 17;

pub struct NodeLink {
    pub namespace: NodeNamespace,
    receive_queue: Mutex<BandwidthQueue>,
    pub sent_count: AtomicU64,
    pub dropped_count: AtomicU64,
    pub late_count: AtomicU64,
}

pub struct EmulatedLinks {
    pub nodes: Vec<NodeLink>,
    pub conditions: RwLock<LinkConditions>,
}

struct Packet {
    receiver: usize,
    /// The receiver's queue is entered at the end of the path, so that all senders' packets enter it in time order.
    has_left_receive_queue: bool,
    bytes: Vec<u8>,
}

pub struct Forwarder {
    sender: usize,
    send_queue: BandwidthQueue,
    paths: Vec<PathState>,
    /// By due time, and then in the order of insertion.
    packets: BTreeMap<(Instant, u64), Packet>,
    insertion_count: u64,
    random: ChaCha8Rng,
}

/// Returns the receiver's index, and whether the packet is UDP.
fn parse_ipv4_header(bytes: &[u8]) -> Option<(usize, bool)> {
    let header: &[u8; 20] = bytes.first_chunk().filter(|header| header[0] >> 4 == 4)?;
    Some((get_node_index(Ipv4Addr::from(*header.last_chunk::<4>()?)), header[9] == UDP_PROTOCOL))
}

impl NodeLink {
    pub fn new(namespace: NodeNamespace) -> Self {
        let (receive_queue, sent_count, dropped_count, late_count) = Default::default();
        Self { namespace, receive_queue, sent_count, dropped_count, late_count }
    }
}

impl Forwarder {
    pub fn new(sender: usize, node_count: usize, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(sender as u64);
        let paths = vec![PathState::default(); node_count];
        Self {
            sender,
            send_queue: BandwidthQueue::default(),
            paths,
            packets: BTreeMap::new(),
            insertion_count: 0,
            random,
        }
    }

    /// Returns only on an error.
    pub fn forward_packets(mut self, links: Arc<EmulatedLinks>) -> io::Result<()> {
        let (link, mut buffer) = (&links.nodes[self.sender], vec![0; usize::from(u16::MAX)]);
        loop {
            let timeout = self.packets.keys().next().map(|(due_time, _)| *due_time - Instant::now());
            let timeout = timeout.map(Timespec::try_from).transpose().map_err(io::Error::other)?;
            let descriptors = &mut [PollFd::new(&*link.namespace.device, PollFlags::IN)];
            rustix::io::retry_on_intr(|| poll(descriptors, timeout.as_ref()))?;
            let conditions = links.conditions.read();
            for _ in 0..MAX_READ_COUNT {
                match link.namespace.device.recv(&mut buffer) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                    byte_count => self.send_packet(&buffer[..byte_count?], link, &conditions),
                }
            }
            self.deliver_due_packets(&links.nodes, &conditions)?;
        }
    }

    fn send_packet(&mut self, bytes: &[u8], link: &NodeLink, conditions: &LinkConditions) {
        let Some((receiver, is_udp)) = parse_ipv4_header(bytes) else { return };
        let Some(path) = conditions.paths[self.sender].get(receiver) else { return };
        link.sent_count.fetch_add(1, Relaxed);
        let arrival_time = self
            .send_queue
            .compute_departure_time(conditions.node_mbit_per_s[self.sender], bytes.len(), Instant::now())
            .filter(|_| !(is_udp && path.blocks_udp))
            .and_then(|send_time| {
                self.paths[receiver].compute_arrival_time(path, send_time, &mut self.random)
            });
        self.schedule_packet(
            arrival_time,
            Packet { receiver, has_left_receive_queue: false, bytes: bytes.to_vec() },
            link,
        );
    }

    /// Drops the packet if it has no `due_time`.
    fn schedule_packet(&mut self, due_time: Option<Instant>, packet: Packet, link: &NodeLink) {
        if let Some(due_time) = due_time {
            self.insertion_count += 1;
            self.packets.insert((due_time, self.insertion_count), packet);
        } else {
            link.dropped_count.fetch_add(1, Relaxed);
        }
    }

    fn deliver_due_packets(&mut self, nodes: &[NodeLink], conditions: &LinkConditions) -> io::Result<()> {
        let (link, now) = (&nodes[self.sender], Instant::now());
        while let Some(entry) = self.packets.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((due_time, _), packet) = entry.remove_entry();
            let (receiver, mbit_per_s) =
                (&nodes[packet.receiver], conditions.node_mbit_per_s[packet.receiver]);
            if mbit_per_s.is_some() && !packet.has_left_receive_queue {
                let time = receiver.receive_queue.lock().compute_departure_time(
                    mbit_per_s,
                    packet.bytes.len(),
                    due_time,
                );
                self.schedule_packet(time, Packet { has_left_receive_queue: true, ..packet }, link);
            } else {
                receiver.namespace.device.send(&packet.bytes)?;
                link.late_count.fetch_add((due_time.elapsed() > LATE_DELIVERY_THRESHOLD).into(), Relaxed);
            }
        }
        Ok(())
    }
}
