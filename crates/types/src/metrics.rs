//! Typed metrics. A field's name is its name in `getStatus` and, with the prefix `jonquil_`, in `/metrics`.
//!
//! A component that only counts events defines its own struct with [`define_counters`]. The structs here are
//! sampled for each status, and declare which of their fields are gauges.

use std::collections::BTreeMap;

/// The values of metrics by name, as `getStatus` sends them.
pub type Counters = BTreeMap<String, u64>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MetricKind {
    /// The value never decreases while the process runs.
    Counter,
    Gauge,
}

/// Defines a struct of `u64` counters. Each is reported under the name of its field.
#[macro_export]
macro_rules! define_counters {
    ($(#[$attribute:meta])* $visibility:vis struct $name:ident { $($(#[$comment:meta])* $field:ident),* $(,)? }) => {
        $(#[$attribute])*
        #[derive(Default)]
        $visibility struct $name {
            $($(#[$comment])* pub $field: u64,)*
        }

        impl $name {
            pub fn add_counters(&self, counters: &mut $crate::Counters) {
                $(*counters.entry(stringify!($field).to_owned()).or_default() += self.$field;)*
            }
        }
    };
}

/// The comment of a field is its help text. A name that is defined twice gives an `unreachable_patterns` warning.
macro_rules! define_metrics {
    ($($name:ident { $(#[doc = $help:literal] $field:ident: $kind:ident,)* })*) => {
        $(
            define_counters!(pub struct $name { $(#[doc = $help] $field),* });

            impl $name {
                /// Returns `None` if the node that reported `counters` lacks this component.
                pub fn from_counters(counters: &Counters) -> Option<Self> {
                    Some(Self { $($field: *counters.get(stringify!($field))?),* })
                }
            }
        )*

        /// Returns the kind and the help text of the entry `name` of [`Counters`].
        pub fn describe_metric(name: &str) -> (MetricKind, &'static str) {
            match name {
                $($(stringify!($field) => (MetricKind::$kind, $help.trim_start()),)*)*
                _ => (MetricKind::Counter, "The counter of this name in getStatus."),
            }
        }
    };
}

define_metrics! {
    AdmissionMetrics {
        /// Admission rate of all validators together, in typical transactions per second.
        admission_rate_limit: Gauge,
        /// Transactions that the mempool found unable to pay their fee.
        unpayable_txs: Counter,
    }
    ConsensusMetrics {
        /// The step of the next height: 0 propose, 1 prevote, 2 precommit.
        consensus_step: Gauge,
        /// Validators whose vote that step lacks.
        consensus_missing_voters: Gauge,
        /// Those of them that are reachable.
        consensus_missing_reachable_voters: Gauge,
        /// Packets of heartbeats, requests, their expected replies and direct votes after a relay timeout.
        consensus_recovery_packets: Counter,
    }
    InboxMetrics {
        /// Age of the oldest vote, proposal or worker result that waits for the engine.
        inbox_consensus_age_ms: Gauge,
        /// The same for fragments, repair and sync.
        inbox_block_data_age_ms: Gauge,
        /// The same for gossip.
        inbox_gossip_age_ms: Gauge,
        /// The same for verified transactions.
        inbox_admission_age_ms: Gauge,
    }
    QuarantineMetrics {
        /// Peers that are disconnected for a proven fault.
        quarantined_peers: Gauge,
    }
    VoteLogMetrics {
        /// 1 while the validator signs nothing because its vote log is lost, copied or old.
        vote_log_rolled_back: Gauge,
    }
    RemovalMetrics {
        /// 1 while the validator refuses submissions because a pending change removes it.
        removal_pending: Gauge,
    }
    BackfillMetrics {
        /// Highest height whose block or receipts are missing, or 0.
        backfill_height: Gauge,
        /// Backfill responses that failed verification.
        backfill_invalid_pages: Counter,
        /// Heights whose block or receipts are missing or damaged.
        backfill_missing_blocks: Gauge,
        /// Tiles of the block accumulator that are known to lack hashes.
        backfill_missing_tiles: Gauge,
        /// 1 while a peer may still supply a missing block or tile.
        backfill_pending: Gauge,
    }
    ArchiveMetrics {
        /// Failed attempts to upload, delete, import, audit or repair archived blocks.
        archive_failures: Counter,
        /// Reads that found an archived copy missing or damaged.
        archive_lost_copies: Counter,
        /// Stored blocks that the archives do not have yet.
        archive_pending_blocks: Gauge,
    }
    StateMetrics {
        /// Entries of the committed state.
        state_entries: Gauge,
        /// The chain parameter max_state_entries.
        state_entry_limit: Gauge,
    }
    ServingMetrics {
        /// Sync requests and evidence that met a full queue.
        serving_dropped_jobs: Counter,
    }
    NetworkMetrics {
        /// Bytes written to peers, with TLS and framing overhead.
        network_sent_bytes: Counter,
        /// Bytes read from peers, with TLS and framing overhead.
        network_received_bytes: Counter,
        /// Frames sent to peers, with heartbeats.
        network_sent_frames: Counter,
        /// Frames received from peers.
        network_received_frames: Counter,
        /// Frames that met a full send queue or exceeded the size limit.
        network_dropped_frames: Counter,
        /// Heartbeats and requests that a later one has replaced in a send queue.
        network_replaced_frames: Counter,
        /// Age of the oldest frame in the consensus send queue of any peer.
        network_consensus_queue_age_ms: Gauge,
        /// The same for the bulk send queues.
        network_bulk_queue_age_ms: Gauge,
        /// Frames addressed to a disconnected peer.
        network_unroutable_frames: Counter,
        /// Write calls on the sockets of peers.
        network_socket_writes: Counter,
        /// Peer sessions that have ended.
        network_disconnections: Counter,
        /// Inbound handshakes that failed, timed out or were evicted.
        network_rejected_handshakes: Counter,
        /// UDP packets that belonged to no session, failed authentication or met a full buffer.
        network_rejected_packets: Counter,
        /// UDP packets that the kernel has dropped because the receive buffer of the socket was full.
        network_overflowed_packets: Counter,
        /// Frames sent as datagrams with parity.
        network_datagram_frames: Counter,
        /// Received frames that parity has completed.
        network_recovered_frames: Counter,
        /// Frames that were sent again over TCP, because their datagrams were not acknowledged in time.
        network_resent_frames: Counter,
        /// Connected peers of other regions with which no datagrams can be exchanged.
        network_fallback_peers: Gauge,
    }
    RpcClientMetrics {
        /// Open RPC connections.
        rpc_connections: Gauge,
        /// Refusals by a limit per client.
        rpc_rate_limited: Counter,
        /// Connections that were closed with SlowSubscriber.
        rpc_slow_subscribers: Counter,
    }
    RpcMemoryMetrics {
        /// Bytes of unanswered requests and unsent output.
        rpc_buffered_bytes: Gauge,
        /// Connections that were closed at a limit on buffered bytes.
        rpc_evicted_connections: Counter,
    }
    RpcStreamMetrics {
        /// Streams that are more than 8 blocks behind the node, with those that replay history.
        rpc_lagging_streams: Gauge,
        /// The blocks by which the last of those is behind.
        rpc_stream_lag_blocks: Gauge,
        /// Streams that were ended because they did not catch up.
        rpc_overloaded_streams: Counter,
    }
    RpcOverloadMetrics {
        /// Reads that were refused because the node was saturated.
        rpc_shed_reads: Counter,
    }
    FeedMetrics {
        /// Followers that are connected to this node.
        feed_connections: Gauge,
        /// Connections of followers that were refused.
        feed_refused_connections: Counter,
        /// Bytes sent to followers.
        feed_sent_bytes: Counter,
    }
    UpstreamMetrics {
        /// Upstreams to which this follower is connected.
        upstream_connections: Gauge,
        /// Messages of upstreams that failed verification.
        upstream_invalid_messages: Counter,
        /// Suspensions of an upstream.
        upstream_suspensions: Counter,
    }
    ForwardingMetrics {
        /// Transactions that this follower has forwarded to an upstream.
        forwarded_txs: Counter,
        /// Forwarded transactions that were sent again.
        resent_txs: Counter,
    }
}
