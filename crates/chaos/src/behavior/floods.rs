//! Floods: messages for future rounds and heights, needless requests, and fields at the edges of their ranges.

use std::sync::Arc;

use jonquil_engine::{Message, Progress, SyncRequest, SyncResponse};
use jonquil_gossip::{Batch, GossipMessage, Pull};
use jonquil_propagation::{
    BlockKey, EncodedFragment, FragmentReply, FragmentRequest, PropagationMessage, Shard, ShardBundle,
};
use jonquil_types::limits::{FRAGMENT_TRANSACTIONS, MAX_BLOCK_TRANSACTIONS, MAX_GROUP_SIZE};
use jonquil_types::{
    AnnouncementCommitment, Ballot, Certificate, Epoch, Hash, Height, Proposal, Round, SignedProposal,
    ValidatorIndex, Vote,
};
use rand::RngExt;

use super::{Behavior, ByzantineEngine};

/// Each goes to every honest validator.
const MESSAGES_PER_TICK: usize = 8;
/// The limit on the items of a propagation or gossip message.
const ITEM_LIMIT: usize = MAX_BLOCK_TRANSACTIONS / FRAGMENT_TRANSACTIONS;

/// Returns the smallest message that carries `proposal`.
pub(super) fn wrap_proposal(proposal: SignedProposal) -> Message {
    let bundle = ShardBundle { shards: Vec::new(), proof: Vec::new() };
    Message::Propagation(PropagationMessage::Shards { proposal, bundle })
}

impl ByzantineEngine {
    pub(super) fn flood_future_messages(&mut self, behavior: Behavior) {
        for _ in 0..MESSAGES_PER_TICK {
            let height = self.get_next_height() + self.choose_item([0, 0, 1, 2, 4, 1000, u64::MAX]);
            let distant_round = self.rng.random();
            let round = Round(self.choose_item([1, 2, 3, distant_round, u32::MAX]));
            let decision = self.generate_decision();
            let ballot = self
                .choose_item([Ballot::Prevote(Some(decision.block_id)), Ballot::Precommit(Some(decision))]);
            let signer = match behavior {
                Behavior::ForgedFlood => self.choose_validator(),
                _ => self.own_index,
            };
            let vote = Vote { height, round, ballot };
            let message = match self.rng.random_range(0..3) {
                0 if behavior == Behavior::ForgedFlood => Message::Certificate(self.forge_certificate(vote)),
                1 => {
                    let proposal = self.generate_proposal(height, round);
                    wrap_proposal(proposal.sign_as(signer, &self.key, self.committee.epoch_id))
                }
                _ => Message::Votes(vec![vote.sign_as(signer, &self.key, self.committee.epoch_id)]),
            };
            self.inject_broadcast(message);
        }
    }

    pub(super) fn flood_requests(&mut self) {
        for _ in 0..MESSAGES_PER_TICK {
            let height = self.get_next_height() - self.rng.random_range(1..=8);
            self.inject_broadcast(Message::SyncRequest(SyncRequest::Block(height)));
        }
        let Some(key) = self.last_proposal.as_ref().map(BlockKey::from_proposal) else { return };
        let Some(block) = self.engine.find_block(key.block_id) else { return };
        let build_request =
            |index| FragmentRequest { index, slot_mask: u64::MAX, needs_ids: true, can_defer: true };
        let fragments = (0..block.get_header().get_fragment_count() as u16).map(build_request).collect();
        self.inject_broadcast(Message::Propagation(PropagationMessage::RepairRequest { key, fragments }));
    }

    fn generate_proposal(&mut self, height: Height, round: Round) -> Proposal {
        let parent_id = self.last_commit.as_ref().map(|commit| commit.block.get_id()).unwrap_or_default();
        let payload_bytes = self.choose_boundary(1) as u32;
        Proposal {
            height,
            round,
            parent_id,
            block_id: self.generate_decision().block_id,
            valid_round: self.choose_item([None, Some(Round(0)), Some(round), Some(Round(u32::MAX))]),
            announcement: AnnouncementCommitment { payload_bytes, ..Default::default() },
        }
    }

    pub(super) fn flood_boundary_messages(&mut self) {
        for _ in 0..MESSAGES_PER_TICK {
            let message = match self.rng.random_range(0..3) {
                0 => self.build_boundary_consensus_message(),
                1 => Message::Gossip(self.build_boundary_gossip_message()),
                _ => Message::Propagation(self.build_boundary_propagation_message()),
            };
            self.inject_broadcast(message);
        }
    }

    /// A cast to a narrower integer keeps the maximum a maximum.
    fn choose_boundary(&mut self, limit: u64) -> u64 {
        self.choose_item([0, limit.saturating_sub(1), limit, limit.saturating_add(1), u64::MAX])
    }

    fn choose_length(&mut self, limit: usize) -> usize {
        self.choose_item([0, 1, limit, limit + 1])
    }

    fn choose_validator(&mut self) -> ValidatorIndex {
        ValidatorIndex(self.rng.random_range(0..self.topology.get_validator_count() as u16))
    }

    fn choose_boundary_validator(&mut self) -> ValidatorIndex {
        let index = ValidatorIndex(self.choose_boundary(self.topology.get_validator_count() as u64) as u16);
        self.choose_item([index, self.own_index])
    }

    fn build_boundary_consensus_message(&mut self) -> Message {
        let validator_count = self.topology.get_validator_count();
        let height = Height(self.choose_boundary(self.get_next_height().0));
        let (round, index) = (Round(self.choose_boundary(1) as u32), self.choose_boundary(1) as u32);
        let progress = Progress {
            epoch: self.committee.epoch,
            height,
            round,
            valid_round: Some(round),
            is_halted: false,
            write_duration_ms: u16::MAX,
        };
        let vote = Vote { height, round, ballot: Ballot::Precommit(None) };
        let signed = vote.sign_as(self.choose_boundary_validator(), &self.key, self.committee.epoch_id);
        let signatures = vec![(signed.signer, signed.signature); self.choose_length(validator_count)];
        let votes = vec![signed; self.choose_length(2 * validator_count)];
        self.choose_item([
            Message::Votes(votes),
            Message::Certificate(Certificate { vote, signatures }),
            Message::Status(progress),
            Message::CatchUpRequest(progress),
            Message::Challenge(Hash::default()),
            Message::SyncRequest(SyncRequest::Block(height)),
            Message::SyncRequest(SyncRequest::Manifest),
            Message::SyncRequest(SyncRequest::Chunk { height, index }),
            Message::SyncResponse(SyncResponse::BlockUnavailable { height, earliest_height: height + 1 }),
            Message::SyncResponse(SyncResponse::Chunk { height, index, bytes: Some(Vec::new()) }),
        ])
    }

    fn build_boundary_gossip_message(&mut self) -> GossipMessage {
        let (origin, length) = (self.choose_boundary_validator(), self.choose_length(ITEM_LIMIT));
        let (epoch, digest) =
            (self.choose_item([self.committee.epoch, Epoch(u32::MAX)]), self.choose_boundary(u64::MAX));
        let batch = Batch::sign_transactions(Vec::new(), Some(digest), origin, &self.key, &self.committee);
        let batch = Arc::new(Batch { epoch, ..batch });
        self.choose_item([
            GossipMessage::Publish(batch.clone()),
            GossipMessage::Reply(vec![batch.clone(); length]),
            GossipMessage::Forward(vec![batch; length]),
            GossipMessage::Pull(Pull {
                digests: vec![digest; length],
                includes_predecessors: true,
                released_digests: vec![digest; length],
            }),
        ])
    }

    /// Refers to an honest proposal if possible, so that the message passes admission.
    fn build_boundary_propagation_message(&mut self) -> PropagationMessage {
        let own_proposal = self.generate_proposal(self.get_next_height(), Round(1));
        let honest_proposal = self.last_proposal.filter(|_| self.rng.random_ratio(3, 4));
        let proposal = honest_proposal.unwrap_or_else(|| self.sign_proposal(own_proposal));
        let (key, length) = (BlockKey::from_proposal(&proposal), self.choose_length(ITEM_LIMIT));
        let limit = self.choose_item([1, MAX_GROUP_SIZE, ITEM_LIMIT]);
        let (index, slot_mask) = (self.choose_boundary(limit as u64) as u16, self.choose_boundary(1 << 63));
        let bundle = ShardBundle {
            shards: vec![Shard { index, bytes: Vec::new() }; self.choose_length(MAX_GROUP_SIZE)],
            proof: vec![Hash::default(); self.choose_length(MAX_GROUP_SIZE)],
        };
        let fragment =
            EncodedFragment { index, bytes: (self.choose_boundary(64) as u32).to_le_bytes().to_vec() };
        let request = FragmentRequest { index, slot_mask, needs_ids: true, can_defer: true };
        let reply = FragmentReply { index, slot_mask, is_deferred: true, ..FragmentReply::default() };
        let proposal_round = Some(Round(self.choose_boundary(1) as u32));
        self.choose_item([
            PropagationMessage::Shards { proposal, bundle },
            PropagationMessage::Fragments { proposal, fragments: vec![fragment; length] },
            PropagationMessage::AnnouncementRequest { key, proposal_round, needs_payload: true },
            PropagationMessage::AnnouncementReply {
                key,
                proposal: Some(proposal),
                payload: vec![0xff; length],
            },
            PropagationMessage::RepairRequest { key, fragments: vec![request; length] },
            PropagationMessage::RepairReply { key, has_block: true, fragments: vec![reply; length] },
        ])
    }
}
