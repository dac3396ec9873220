//! The classes by which frames are counted.

use jonquil_gossip::GossipMessage;

use crate::Message;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    Votes,
    /// From a signer to a relay, or between relays.
    RelayVotes,
    Certificate,
    Status,
    ProposerHeartbeat,
    /// A request for votes or certificates.
    Request,
    Gossip,
    GossipPull,
    GossipReply,
    Propagation,
    Sync,
    Other,
}

impl FrameKind {
    /// Indexed by `kind as usize`.
    pub const NAMES: [&str; Self::Other as usize + 1] = [
        "votes",
        "relay_votes",
        "certificate",
        "status",
        "proposer_heartbeat",
        "request",
        "gossip",
        "gossip_pull",
        "gossip_reply",
        "propagation",
        "sync",
        "other",
    ];

    pub fn get_name(self) -> &'static str {
        Self::NAMES[self as usize]
    }
}

impl Message {
    pub fn get_kind(&self) -> FrameKind {
        match self {
            Self::Votes(_) => FrameKind::Votes,
            Self::RelayVote(_) | Self::GroupVotes(_) => FrameKind::RelayVotes,
            Self::Certificate(_) | Self::RelayCertificate(_) => FrameKind::Certificate,
            Self::Status(_) => FrameKind::Status,
            Self::ProposerHeartbeat | Self::RelayHeartbeat | Self::ForwardedHeartbeat(_) => {
                FrameKind::ProposerHeartbeat
            }
            Self::CatchUpRequest(_) | Self::VoteRequest(_) | Self::ForwardingRequest(_) => FrameKind::Request,
            Self::Gossip(GossipMessage::Pull(_)) => FrameKind::GossipPull,
            Self::Gossip(GossipMessage::Reply(_)) => FrameKind::GossipReply,
            Self::Gossip(_) => FrameKind::Gossip,
            Self::Propagation(_) => FrameKind::Propagation,
            Self::SyncRequest(_) | Self::SyncResponse(_) => FrameKind::Sync,
            _ => FrameKind::Other,
        }
    }
}
