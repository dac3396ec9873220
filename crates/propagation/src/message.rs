//! Wire messages. Every field is chosen by the sender, and is checked where it is used.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::limits::{FRAGMENT_TRANSACTIONS, MAX_BLOCK_TRANSACTIONS, MAX_GROUP_SIZE};
use jonquil_types::{
    Block, BlockId, Channel, Hash, Height, Round, SignedProposal, Transaction, TransactionId, Vote,
};

/// Fragments in the largest block, and so in one message. A message with more is dropped.
pub(crate) const MAX_FRAGMENT_COUNT: usize = MAX_BLOCK_TRANSACTIONS / FRAGMENT_TRANSACTIONS;
/// A sender starts a new message once the fragments of the current one reach this size.
const TARGET_MESSAGE_BYTES: usize = 256 << 10;
/// Larger repair replies use the bulk channel, so that they do not delay votes.
const MAX_URGENT_REPLY_BYTES: usize = 32 << 10;

/// Identifies a block. It includes the height because a proposal may name a block of another height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockKey {
    pub height: Height,
    pub block_id: BlockId,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PropagationMessage {
    /// Sent from the proposer to a group member, which forwards it unchanged to its group.
    Shards { proposal: SignedProposal, bundle: ShardBundle },
    /// From the proposer to the holder of the fragments.
    Fragments {
        proposal: SignedProposal,
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_FRAGMENT_COUNT>")]
        fragments: Vec<EncodedFragment>,
    },
    /// `proposal_round` is set if the requester lacks the signed proposal of that round.
    AnnouncementRequest { key: BlockKey, proposal_round: Option<Round>, needs_payload: bool },
    /// `payload` is an encoded [`crate::Announcement`], or empty if not requested or not available.
    AnnouncementReply { key: BlockKey, proposal: Option<SignedProposal>, payload: Vec<u8> },
    RepairRequest {
        key: BlockKey,
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_FRAGMENT_COUNT>")]
        fragments: Vec<FragmentRequest>,
    },
    /// `has_block` claims that the sender can serve every transaction of the block.
    RepairReply {
        key: BlockKey,
        has_block: bool,
        #[borsh(deserialize_with = "decode_list::<_, _, MAX_FRAGMENT_COUNT>")]
        fragments: Vec<FragmentReply>,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShardBundle {
    /// The shards are in ascending order of index.
    #[borsh(deserialize_with = "decode_list::<_, _, MAX_GROUP_SIZE>")]
    pub shards: Vec<Shard>,
    /// One Merkle proof for all of `shards` under `AnnouncementCommitment::shards_root`.
    pub proof: Vec<Hash>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub index: u16,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EncodedFragment {
    pub index: u16,
    /// An encoded `Vec<Transaction>`. A holder that has all of the transactions never decodes it.
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct FragmentRequest {
    pub index: u16,
    /// Bit `i` requests the transaction in slot `i` of the fragment.
    pub slot_mask: u64,
    /// Requests the full IDs of the fragment.
    pub needs_ids: bool,
    /// A peer that is itself fetching the content should send it on arrival.
    pub can_defer: bool,
}

/// Every request is answered at once, with an empty reply if necessary.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct FragmentReply {
    pub index: u16,
    /// The slots of `transactions`, from the lowest bit.
    pub slot_mask: u64,
    pub transactions: Vec<Transaction>,
    /// All of the fragment's IDs, or none.
    pub ids: Vec<TransactionId>,
    /// The sender is fetching the remainder, and will send it.
    pub is_deferred: bool,
}

/// Checks the length first, because a small item takes many times its encoded size in memory and CPU time.
fn decode_list<Reader: Read, Item: BorshDeserialize, const MAX_LENGTH: usize>(
    reader: &mut Reader,
) -> io::Result<Vec<Item>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_LENGTH {
        return Err(io::Error::other(format!("list of {length} items exceeds {MAX_LENGTH} items")));
    }
    (0..length).map(|_| Item::deserialize_reader(reader)).collect()
}

impl PropagationMessage {
    pub fn get_height(&self) -> Height {
        match self {
            Self::Shards { proposal, .. } | Self::Fragments { proposal, .. } => proposal.proposal.height,
            Self::AnnouncementRequest { key, .. }
            | Self::AnnouncementReply { key, .. }
            | Self::RepairRequest { key, .. }
            | Self::RepairReply { key, .. } => key.height,
        }
    }

    /// Returns the proposal that the engine must verify and admit before it passes on the message.
    pub fn get_proposal(&self) -> Option<&SignedProposal> {
        match self {
            Self::Shards { proposal, .. } | Self::Fragments { proposal, .. } => Some(proposal),
            Self::AnnouncementReply { proposal, .. } => proposal.as_ref(),
            Self::AnnouncementRequest { .. } | Self::RepairRequest { .. } | Self::RepairReply { .. } => None,
        }
    }

    pub fn get_channel(&self) -> Channel {
        match self {
            Self::Fragments { .. } | Self::AnnouncementReply { .. } => Channel::Bulk,
            Self::RepairReply { fragments, .. }
                if fragments.iter().map(FragmentReply::get_size).sum::<usize>() > MAX_URGENT_REPLY_BYTES =>
            {
                Channel::Bulk
            }
            _ => Channel::Consensus,
        }
    }
}

impl BlockKey {
    pub fn from_proposal(signed: &SignedProposal) -> Self {
        Self { height: signed.proposal.height, block_id: signed.proposal.block_id }
    }

    /// Returns `None` for a nil vote.
    pub fn from_vote(vote: &Vote) -> Option<Self> {
        Some(Self { height: vote.height, block_id: vote.ballot.get_block_id()? })
    }

    pub fn from_parent_of(block: &Block) -> Self {
        Self { height: block.get_height() - 1, block_id: block.get_header().parent_id }
    }

    pub fn from_block(block: &Block) -> Self {
        Self { height: block.get_height(), block_id: block.get_id() }
    }
}

impl FragmentRequest {
    pub(crate) fn is_empty(&self) -> bool {
        self.slot_mask == 0 && !self.needs_ids
    }

    /// Returns the part of this request that `reply` does not answer.
    pub(crate) fn subtract_reply(self, reply: &FragmentReply) -> Self {
        let needs_ids = self.needs_ids && reply.ids.is_empty();
        Self { slot_mask: self.slot_mask & !reply.slot_mask, needs_ids, ..self }
    }
}

impl FragmentReply {
    pub(crate) fn new_empty(index: u16) -> Self {
        Self { index, ..Self::default() }
    }

    /// Answers `request` from all of the `transactions` of its fragment.
    pub(crate) fn from_complete_fragment(request: FragmentRequest, transactions: &[Transaction]) -> Self {
        let slot_mask = request.slot_mask & build_slot_mask(transactions.len());
        let ids = transactions.iter().filter(|_| request.needs_ids).map(Transaction::get_id).collect();
        let transactions = iter_slots(slot_mask).map(|slot| transactions[slot].clone()).collect();
        Self { index: request.index, slot_mask, transactions, ids, is_deferred: false }
    }

    /// Size of the content, without the framing.
    pub(crate) fn get_size(&self) -> usize {
        self.transactions.iter().map(Transaction::get_size).sum::<usize>() + size_of_val(self.ids.as_slice())
    }
}

const _: () = assert!(FRAGMENT_TRANSACTIONS == u64::BITS as usize, "a slot mask has one bit per transaction");

/// Returns the mask of the first `slot_count` slots.
pub(crate) fn build_slot_mask(slot_count: usize) -> u64 {
    !u64::MAX.unbounded_shl(slot_count as u32)
}

pub(crate) fn iter_slots(mut slot_mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let slot = (slot_mask != 0).then(|| slot_mask.trailing_zeros() as usize)?;
        slot_mask &= slot_mask - 1;
        Some(slot)
    })
}

/// Splits `items` into runs that each fill one message.
pub(crate) fn split_by_size<T>(items: Vec<T>, get_size: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let mut runs: Vec<Vec<T>> = Vec::new();
    let mut run_bytes = 0;
    for item in items {
        let item_bytes = get_size(&item);
        match runs.last_mut() {
            Some(run) if run_bytes < TARGET_MESSAGE_BYTES => run.push(item),
            _ => {
                runs.push(vec![item]);
                run_bytes = 0;
            }
        }
        run_bytes += item_bytes;
    }
    runs
}

#[cfg(test)]
mod tests {
    use jonquil_types::encode_value;

    use super::*;

    #[test]
    fn bundle_with_more_shards_than_a_group_has_members_does_not_decode() {
        let is_decodable = |shard_count| {
            let bundle = ShardBundle {
                shards: vec![Shard { index: 0, bytes: vec![0] }; shard_count],
                proof: Vec::new(),
            };
            borsh::from_slice::<ShardBundle>(&encode_value(&bundle)).is_ok()
        };
        assert_eq!([MAX_GROUP_SIZE, MAX_GROUP_SIZE + 1].map(is_decodable), [true, false]);
    }
}
