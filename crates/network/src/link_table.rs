//! The state of each peer's link, which the event loops report and `getStatus` reads.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{Channel, LinkStatus, LinkTransport, ValidatorIndex};
use parking_lot::Mutex;

use crate::Peer;
use crate::datagram::LinkCounters;

#[derive(Debug, Default)]
pub(crate) struct LinkTable(Mutex<BTreeMap<ValidatorIndex, LinkEntry>>);

#[derive(Debug)]
struct LinkEntry {
    status: LinkStatus,
    /// By channel. The status has the worse one.
    transports: [LinkTransport; 2],
}

/// The state of one connection, and the increase of its counters since the last sample.
pub(crate) struct LinkSample {
    pub(crate) transport: LinkTransport,
    pub(crate) round_trip: Duration,
    pub(crate) counters: LinkCounters,
}

impl Default for LinkSample {
    fn default() -> Self {
        Self {
            transport: LinkTransport::Disconnected,
            round_trip: Duration::ZERO,
            counters: LinkCounters::default(),
        }
    }
}

impl LinkTable {
    pub(crate) fn insert_peer(&self, peer: &Peer) {
        let status = LinkStatus {
            public_key: peer.public_key,
            transport: LinkTransport::Disconnected,
            round_trip_micros: 0,
            sent_packets: 0,
            lost_packets: 0,
            recovered_frames: 0,
            resent_frames: 0,
        };
        self.0.lock().insert(peer.index, LinkEntry { transports: [status.transport; 2], status });
    }

    pub(crate) fn remove_peer(&self, peer: ValidatorIndex) {
        self.0.lock().remove(&peer);
    }

    pub(crate) fn record_sample(&self, peer: ValidatorIndex, channel: Channel, sample: &LinkSample) {
        let mut entries = self.0.lock();
        let Some(LinkEntry { status, transports }) = entries.get_mut(&peer) else { return };
        transports[channel as usize] = sample.transport;
        let transport = transports[0].max(transports[1]);
        match (std::mem::replace(&mut status.transport, transport), transport) {
            (LinkTransport::Fallback, LinkTransport::Fallback) => {}
            (_, LinkTransport::Fallback) => {
                tracing::info!(%peer, "datagrams are not acknowledged in time; using TCP")
            }
            (LinkTransport::Fallback, LinkTransport::Datagrams) => tracing::info!(%peer, "using datagrams"),
            _ => {}
        }
        if channel == Channel::Consensus {
            status.round_trip_micros = sample.round_trip.as_micros() as u64;
        }
        status.sent_packets += sample.counters.sent_packets;
        status.lost_packets += sample.counters.lost_packets;
        status.recovered_frames += sample.counters.recovered_frames;
        status.resent_frames += sample.counters.resent_frames;
    }

    pub(crate) fn list_links(&self) -> Vec<LinkStatus> {
        self.0.lock().values().map(|entry| entry.status.clone()).collect()
    }

    /// Counts the present nodes of the mesh, with this one.
    pub(crate) fn count_nodes(&self) -> usize {
        self.0.lock().len() + 1
    }

    pub(crate) fn count_fallbacks(&self) -> usize {
        self.0.lock().values().filter(|entry| entry.status.transport == LinkTransport::Fallback).count()
    }
}
