//! Traffic counters, shared between the network threads and their readers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jonquil_types::metrics::NetworkMetrics;
use jonquil_types::{Channel, Counters, LinkStatus, ValidatorIndex};

use crate::link_table::{LinkSample, LinkTable};

#[derive(Debug, Default)]
pub(crate) struct Counter(AtomicU64);

#[derive(Debug, Default)]
pub struct NetworkCounters {
    /// Socket bytes after the handshake, including TLS and framing overhead.
    pub(crate) sent_bytes: Counter,
    pub(crate) received_bytes: Counter,
    pub(crate) sent_frames: Counter,
    pub(crate) received_frames: Counter,
    /// Frames that met a full send queue or exceeded the size limit.
    pub(crate) dropped_frames: Counter,
    pub(crate) replaced_frames: Counter,
    /// Indexed by `Channel`.
    queue_ages_ms: [AtomicU64; 2],
    /// Frames addressed to a peer that had no session.
    pub(crate) unroutable_frames: Counter,
    pub(crate) socket_writes: Counter,
    pub(crate) disconnections: Counter,
    /// Inbound connections that failed the handshake, timed out or were evicted.
    pub(crate) rejected_handshakes: Counter,
    pub(crate) rejected_packets: Counter,
    pub(crate) overflowed_packets: Counter,
    datagram_frames: Counter,
    recovered_frames: Counter,
    resent_frames: Counter,
    pub(crate) links: LinkTable,
    /// Each running dial holds a clone.
    pub(crate) dial_token: Arc<()>,
}

impl Counter {
    fn get_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn add_count(&self, count: usize) {
        self.0.fetch_add(count as u64, Ordering::Relaxed);
    }
}

impl NetworkCounters {
    pub(crate) fn record_link_sample(&self, peer: ValidatorIndex, channel: Channel, sample: &LinkSample) {
        self.datagram_frames.add_count(sample.counters.sent_frames as usize);
        self.recovered_frames.add_count(sample.counters.recovered_frames as usize);
        self.resent_frames.add_count(sample.counters.resent_frames as usize);
        self.links.record_sample(peer, channel, sample);
    }

    pub(crate) fn record_queue_age(&self, channel: Channel, age: Duration) {
        self.queue_ages_ms[channel as usize].store(age.as_millis() as u64, Ordering::Relaxed);
    }

    /// Returns one entry for each other node of the mesh. It is up to a second old.
    pub fn list_links(&self) -> Vec<LinkStatus> {
        self.links.list_links()
    }

    /// Counts the addresses that this node is dialling, or waits to dial again.
    pub fn count_dials(&self) -> usize {
        Arc::strong_count(&self.dial_token) - 1
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        NetworkMetrics {
            network_sent_bytes: self.sent_bytes.get_count(),
            network_received_bytes: self.received_bytes.get_count(),
            network_sent_frames: self.sent_frames.get_count(),
            network_received_frames: self.received_frames.get_count(),
            network_dropped_frames: self.dropped_frames.get_count(),
            network_replaced_frames: self.replaced_frames.get_count(),
            network_consensus_queue_age_ms: self.queue_ages_ms[Channel::Consensus as usize]
                .load(Ordering::Relaxed),
            network_bulk_queue_age_ms: self.queue_ages_ms[Channel::Bulk as usize].load(Ordering::Relaxed),
            network_unroutable_frames: self.unroutable_frames.get_count(),
            network_socket_writes: self.socket_writes.get_count(),
            network_disconnections: self.disconnections.get_count(),
            network_rejected_handshakes: self.rejected_handshakes.get_count(),
            network_rejected_packets: self.rejected_packets.get_count(),
            network_overflowed_packets: self.overflowed_packets.get_count(),
            network_datagram_frames: self.datagram_frames.get_count(),
            network_recovered_frames: self.recovered_frames.get_count(),
            network_resent_frames: self.resent_frames.get_count(),
            network_fallback_peers: self.links.count_fallbacks() as u64,
        }
        .add_counters(counters);
    }
}
