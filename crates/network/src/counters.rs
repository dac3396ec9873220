//! Traffic counters, shared between the network threads and their readers.

use std::sync::atomic::{AtomicU64, Ordering};

use jonquil_types::Counters;
use jonquil_types::metrics::NetworkMetrics;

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
    /// Frames addressed to a peer that had no session.
    pub(crate) unroutable_frames: Counter,
    pub(crate) socket_writes: Counter,
    pub(crate) disconnections: Counter,
    /// Inbound connections that failed the handshake, timed out or were evicted.
    pub(crate) rejected_handshakes: Counter,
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
    pub fn add_counters(&self, counters: &mut Counters) {
        NetworkMetrics {
            network_sent_bytes: self.sent_bytes.get_count(),
            network_received_bytes: self.received_bytes.get_count(),
            network_sent_frames: self.sent_frames.get_count(),
            network_received_frames: self.received_frames.get_count(),
            network_dropped_frames: self.dropped_frames.get_count(),
            network_unroutable_frames: self.unroutable_frames.get_count(),
            network_socket_writes: self.socket_writes.get_count(),
            network_disconnections: self.disconnections.get_count(),
            network_rejected_handshakes: self.rejected_handshakes.get_count(),
        }
        .add_counters(counters);
    }
}
