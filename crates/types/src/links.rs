//! How frames travel between validators, and what a node reports about each link.

use serde::{Deserialize, Serialize};

use crate::PublicKey;

/// The order of a frame among those of its session and channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameOrder {
    /// It arrives after the earlier frames that are not `Unordered`.
    Ordered,
    /// It may overtake any frame but a `Barrier`, and be overtaken by any. Between regions it travels as datagrams.
    Unordered,
    /// Like `Ordered`, and no later frame overtakes it.
    Barrier,
    /// A heartbeat or a repeated request. It leaves the send queue once a later frame with the same `key` finds it
    /// overdue there, and its lost datagrams are not resent. Otherwise it is `Ordered` or `Unordered`.
    Replaceable { key: u8, is_ordered: bool },
}

impl FrameOrder {
    pub fn is_unordered(self) -> bool {
        matches!(self, Self::Unordered | Self::Replaceable { is_ordered: false, .. })
    }

    pub fn get_replacement_key(self) -> Option<u8> {
        if let Self::Replaceable { key, .. } = self { Some(key) } else { None }
    }
}

/// The path of a link's unordered frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum LinkTransport {
    /// The peer is in the own region.
    Tcp,
    Datagrams,
    /// TCP, because datagrams to or from the peer do not arrive.
    Fallback,
    Disconnected,
}

/// The link to one other validator. The counts start when the node starts, or when the peer joins its mesh.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct LinkStatus {
    pub public_key: PublicKey,
    pub transport: LinkTransport,
    /// The smoothed round trip, or 0 while disconnected.
    pub round_trip_micros: u64,
    /// The packets sent to the peer over TCP and UDP, and those that were lost or retransmitted.
    pub sent_packets: u64,
    pub lost_packets: u64,
    /// Received frames that parity has completed.
    pub recovered_frames: u64,
    /// Frames whose datagrams were not acknowledged in time, and that were sent again over TCP.
    pub resent_frames: u64,
}

impl LinkTransport {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Tcp => "tcp",
            Self::Datagrams => "datagrams",
            Self::Fallback => "fallback",
            Self::Disconnected => "disconnected",
        }
    }
}
