//! The messages between validators. The encoding is Borsh.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_gossip::GossipMessage;
use jonquil_propagation::PropagationMessage;
use jonquil_state::BlockProof;
use jonquil_types::{
    BlockMetadata, Certificate, CertifiedBlock, CertifiedHeader, ChangeProof, Channel, Epoch, FrameOrder,
    Hash, Header, HeaderChain, Height, MonotonicTime, Round, SignedChange, SignedProposal, SignedVote,
    TileHashes, TileId, Timestamp, ValidatorIndex, VoteKind,
};

use crate::ReadClaim;

/// A pull has the origin search its history, which costs as much as this many batches.
const PULL_ITEM_COUNT: usize = 32;
const PULLED_DIGESTS_PER_ITEM: usize = 16;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own votes, a relay's batch, or the answer to a request.
    /// Two adjacent votes that conflict are evidence against their signer.
    Votes(Vec<SignedVote>),
    Certificate(Certificate),
    /// The heartbeat of a validator that has sent no vote recently.
    Status(Progress),
    /// Asks for the certificates and votes that the receiver has beyond this progress.
    CatchUpRequest(Progress),
    /// Opens the start-up handshake. The value is fresh for each start.
    Challenge(Hash),
    ChallengeAnswer(Box<ChallengeAnswer>),
    SyncRequest(SyncRequest),
    SyncResponse(SyncResponse),
    Gossip(GossipMessage),
    Propagation(PropagationMessage),
    /// The sender's own vote, for the receiver to forward to its group.
    RelayVote(SignedVote),
    /// An authorized change that a client submitted to the sender.
    ValidatorChange(Arc<SignedChange>),
    /// The sender is far behind, and counts as unreachable until its next `Status` or new vote.
    CatchingUp,
    /// The relays of the sender's group are alive, but have forwarded no vote of a step that has long ended.
    RelayFailure,
    /// Votes of the sender's group, for the receiver to forward to its own.
    GroupVotes(Vec<SignedVote>),
    /// The sender's recent time from a complete block to its result.
    ProcessingTime {
        micros: u32,
    },
    /// Asks a validator of `epoch` for a `ReadClaim`.
    ReadProbe {
        epoch: Epoch,
        nonce: Hash,
    },
    ReadClaim {
        epoch: Epoch,
        nonce: Hash,
        claim: ReadClaim,
    },
    /// Asks for a `DelayReply`. `sent_at` is on the sender's monotonic clock.
    DelayProbe {
        sent_at: MonotonicTime,
    },
    /// `wall_time` is on the sender's clock. `round_trips_ms` has the sender's round trip to each group.
    DelayReply {
        probed_at: MonotonicTime,
        wall_time: Timestamp,
        round_trips_ms: Vec<u16>,
    },
    /// The sender is about to exit, and gives up its turns. It holds until the connection ends.
    Stopping,
    /// Shows that an upcoming proposer is alive. A `Status` could wait for a retransmission, and cause catch-up requests.
    ProposerHeartbeat,
    /// Two proposals of one signer for the same height, round and parent.
    ProposalEvidence(Box<[SignedProposal; 2]>),
    /// A certificate from the relay of another group, for the receiver to forward to its own if that lacks it.
    RelayCertificate(Certificate),
    /// A `ProposerHeartbeat` for the receiver to forward to its group.
    RelayHeartbeat,
    /// The sender has received a `RelayHeartbeat` from this validator.
    ForwardedHeartbeat(ValidatorIndex),
    /// Asks for the next votes of these validators, to which the sender has no link.
    ForwardingRequest(Vec<ValidatorIndex>),
    VoteRequest(VoteRequest),
}

/// Asks for the votes of one step that the sender lacks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct VoteRequest {
    pub height: Height,
    pub round: Round,
    pub kind: VoteKind,
    /// Bit `i % 8` of byte `i / 8` requests the vote of validator `i`.
    pub signer_bits: Vec<u8>,
}

/// An unproven claim about the sender. It only selects the peers to ask for certificates, and reveals a stall.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub epoch: Epoch,
    /// The lowest height without a known commit certificate.
    pub height: Height,
    pub round: Round,
    /// Round of the highest prevote certificate at `height`.
    pub valid_round: Option<Round>,
    /// Whether the sender sends no vote at `height`, because of its halt height, a rollback of its vote log or a hung disk.
    pub is_halted: bool,
    /// How long the recent votes of the sender have waited for its disk, or 0 if that is below a tick.
    pub write_duration_ms: u16,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChallengeAnswer {
    pub challenge: Hash,
    /// The sender's highest commit certificate.
    pub certificate: Option<Certificate>,
    /// The newest vote that the sender holds from the challenger, for each height of the challenger's last window.
    pub votes: Vec<SignedVote>,
    /// Likewise, the challenger's newest proposal of each height.
    pub proposals: Vec<SignedProposal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncRequest {
    Block(Height),
    /// The manifest of the newest checkpoint.
    Manifest,
    Chunk {
        height: Height,
        index: u32,
    },
    /// One page of the proofs that end this epoch and later ones.
    ChangeProofs(Epoch),
    /// For a backfill: the bytes from `offset` of the page that holds the commits from `height` downward.
    Page {
        height: Height,
        offset: u32,
    },
    /// Like `Page`, and with the same responses, for the certified blocks without their results and receipts.
    BlockPage {
        height: Height,
        offset: u32,
    },
    /// The header of this height, also if retention has deleted its block.
    Headers(Height),
    /// The headers from this height downward, for a node that knows the ID of the first.
    Ancestors(Height),
    /// The proof of the first `MAX_PROVEN_HEIGHTS` leaves from this height on, from the newest state.
    BlockProof(Height),
    /// For a backfill: one tile of the block accumulator.
    Tile(TileId),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SyncResponse {
    Block(CertifiedBlock),
    /// `earliest_height` starts the sender's newest contiguous run of blocks.
    BlockUnavailable {
        height: Height,
        earliest_height: Height,
    },
    /// `None` if the sender has no checkpoint.
    Manifest(Option<Arc<SnapshotManifest>>),
    /// `bytes` is `None` if the sender lacks the chunk.
    Chunk {
        height: Height,
        index: u32,
        bytes: Option<Vec<u8>>,
    },
    /// The proofs are of consecutive epochs. Validators also send them unrequested, to a peer in an earlier epoch.
    ChangeProofs(Vec<ChangeProof>),
    Page(PagePart),
    /// The sender lacks the block or the receipts of each height above `next_height`, up to `height`. It has
    /// `next_height`, unless that is 0. If the two are equal, the sender could not read its disk.
    PageUnavailable {
        height: Height,
        next_height: Height,
    },
    /// `chain` starts at `height`, and is `None` if the sender lacks that header.
    Headers {
        height: Height,
        chain: Option<HeaderChain>,
    },
    /// `headers` is unverified, and ends after `MAX_CHAINED_HEADERS` or before one that the sender lacks.
    Ancestors {
        height: Height,
        headers: Vec<Header>,
    },
    /// `proof` is `None` if the sender is below `height`, or lacks a hash.
    BlockProof {
        height: Height,
        proof: Option<Box<BlockProof>>,
    },
    /// `hashes` is what the sender has of the tile.
    Tile {
        id: TileId,
        hashes: TileHashes,
    },
}

/// `bytes` is unverified until the backfill worker has the whole page.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct PagePart {
    pub height: Height,
    pub offset: u32,
    /// The size of the whole page.
    pub page_bytes: u32,
    /// The commits in the whole page. It only selects the page to prefetch.
    pub block_count: u32,
    pub bytes: Vec<u8>,
    /// Required in the first part of a page above `MAX_UNPROVEN_PAGE_BYTES`, which holds one commit.
    pub size_proof: Option<Box<PageSizeProof>>,
}

/// Certifies the body size and the rules version of a block, which bound the size of its receipts.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PageSizeProof {
    pub header: Header,
    pub metadata: BlockMetadata,
    pub certificate: Certificate,
}

/// Describes a checkpoint, and the blocks that a node needs with it to rebuild the replay set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotManifest {
    pub checkpoint: CertifiedHeader,
    pub chunk_count: u32,
    /// The first block of the history: the block at height 1, or one that is at least
    /// `MAX_VALIDITY_WINDOW` older than the checkpoint and makes the history `MAX_HEIGHT_WINDOW` blocks long.
    pub history_header: Header,
    pub history_certificate: Certificate,
}

impl SyncResponse {
    pub(crate) fn is_for_backfill(&self) -> bool {
        matches!(self, Self::Page(_) | Self::PageUnavailable { .. } | Self::Tile { .. })
    }
}

impl Message {
    /// Returns the votes that are the whole content of this message, if any.
    pub fn get_votes(&self) -> &[SignedVote] {
        match self {
            Self::Votes(votes) | Self::GroupVotes(votes) => votes,
            Self::RelayVote(vote) => std::slice::from_ref(vote),
            _ => &[],
        }
    }

    /// Returns the number of parts that the engine hashes or indexes one by one, although none has a verified signature.
    pub fn count_items(&self) -> usize {
        match self {
            Self::Gossip(GossipMessage::Pull(pull)) => {
                PULL_ITEM_COUNT + (pull.digests.len() + pull.released_digests.len()) / PULLED_DIGESTS_PER_ITEM
            }
            Self::Gossip(message) => message.get_batches().len(),
            Self::SyncResponse(SyncResponse::Ancestors { headers, .. }) => headers.len(),
            _ => 0,
        }
    }

    /// Returns the highest height of the votes, the proposal or the certificate that a consensus, propagation
    /// or block message carries.
    pub(crate) fn get_signed_height(&self) -> Option<Height> {
        match self {
            Self::Certificate(certificate)
            | Self::RelayCertificate(certificate)
            | Self::SyncResponse(SyncResponse::Block(CertifiedBlock { certificate, .. })) => {
                Some(certificate.vote.height)
            }
            Self::SyncResponse(SyncResponse::BlockProof { proof, .. }) => {
                Some(proof.as_ref()?.anchor.header.height)
            }
            Self::Propagation(message) => Some(message.get_proposal()?.proposal.height),
            Self::ProposalEvidence(proposals) => proposals.iter().map(|signed| signed.proposal.height).max(),
            _ => self.get_votes().iter().map(|signed| signed.vote.height).max(),
        }
    }

    /// What a commit or a read waits for is unordered, so that a lost packet delays it by no round trip.
    pub fn get_order(&self) -> FrameOrder {
        match self {
            Self::SyncResponse(SyncResponse::ChangeProofs(_)) => FrameOrder::Barrier,
            Self::Propagation(PropagationMessage::Fragments { .. }) => FrameOrder::Ordered,
            // It must not overtake a `CatchingUp`.
            Self::Status(_) => FrameOrder::Replaceable { key: 0, is_ordered: true },
            Self::ProposerHeartbeat | Self::RelayHeartbeat => {
                FrameOrder::Replaceable { key: 1, is_ordered: false }
            }
            Self::CatchUpRequest(_) => FrameOrder::Replaceable { key: 2, is_ordered: false },
            Self::VoteRequest(_) => FrameOrder::Replaceable { key: 3, is_ordered: false },
            Self::Votes(_)
            | Self::RelayVote(_)
            | Self::GroupVotes(_)
            | Self::Certificate(_)
            | Self::RelayCertificate(_)
            | Self::ForwardedHeartbeat(_)
            | Self::Gossip(_)
            | Self::Propagation(_)
            | Self::ReadProbe { .. }
            | Self::ReadClaim { .. } => FrameOrder::Unordered,
            _ => FrameOrder::Ordered,
        }
    }

    pub fn get_channel(&self) -> Channel {
        match self {
            // It must precede the votes that only it makes verifiable.
            Self::SyncResponse(SyncResponse::ChangeProofs(_)) => Channel::Consensus,
            Self::SyncResponse(_) => Channel::Bulk,
            Self::Gossip(message) => message.get_channel(),
            Self::Propagation(message) => message.get_channel(),
            _ => Channel::Consensus,
        }
    }
}
