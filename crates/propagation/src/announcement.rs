//! The announcement payload: what a validator needs to rebuild a block from its mempool.
//!
//! The block ID authenticates all of it except the short IDs, so any holder of the block can produce
//! one. Short IDs are a lookup hint: false ones cost repair traffic and nothing else.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_types::limits::MAX_BLOCK_TRANSACTIONS;
use jonquil_types::{Block, BlockMetadata, Hash, Header, Transaction, TransactionId, hash_fragment_list};
use siphasher::sip::SipHasher13;

use crate::{BlockKey, PropagationConfig};

/// Short IDs of the largest block, plus its fragment hashes and metadata. A larger payload is a bad copy.
pub(crate) const MAX_PAYLOAD_BYTES: usize = MAX_BLOCK_TRANSACTIONS * size_of::<ShortId>() + (256 << 10);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub header: Header,
    pub metadata: BlockMetadata,
    pub scheme: ShortIdScheme,
    /// One per transaction, in block order.
    pub short_ids: Vec<ShortId>,
    pub fragment_hashes: Vec<Hash>,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ShortIdScheme {
    /// Unknown until the proposal, so that nobody can grind a transaction that matches both parts.
    pub salt: [u8; 16],
    pub prefix_bits: u8,
    pub keyed_bits: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShortId {
    /// The key of the mempool's standing index.
    pub prefix: u32,
    /// Separates the candidates that share `prefix`.
    pub keyed_hash: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AnnouncementError {
    /// Says nothing about the block.
    BadCopy,
    /// The authentic header exceeds the limits.
    OversizedBlock,
}

impl ShortIdScheme {
    pub fn compute_short_id(&self, id: &TransactionId) -> ShortId {
        let truncate_value = |value: u32, bit_count: u8| value & !u32::MAX.unbounded_shl(bit_count.into());
        let prefix = u32::from_le_bytes([id.0[0], id.0[1], id.0[2], id.0[3]]);
        let keyed_hash = SipHasher13::new_with_key(&self.salt).hash(&id.0) as u32;
        ShortId {
            prefix: truncate_value(prefix, self.prefix_bits),
            keyed_hash: truncate_value(keyed_hash, self.keyed_bits),
        }
    }
}

impl Announcement {
    pub fn new(block: &Block, config: &PropagationConfig, prefix_bits: u32, salt: [u8; 16]) -> Self {
        // A pass of its own, so that the cache misses overlap.
        let full_ids: Vec<_> = block.get_transactions().iter().map(Transaction::get_id).collect();
        let prefix_bits = prefix_bits.min(u32::BITS) as u8;
        let scheme = ShortIdScheme { salt, prefix_bits, keyed_bits: config.short_id_keyed_bits };
        Self {
            header: block.get_header().clone(),
            metadata: block.get_metadata().clone(),
            scheme,
            short_ids: full_ids.iter().map(|id| scheme.compute_short_id(id)).collect(),
            fragment_hashes: block.get_fragment_hashes().to_vec(),
        }
    }

    /// Decodes `payload` and authenticates it against `key`.
    pub(crate) fn from_payload(payload: &[u8], key: BlockKey) -> Result<Self, AnnouncementError> {
        if payload.len() > MAX_PAYLOAD_BYTES {
            return Err(AnnouncementError::BadCopy);
        }
        let announcement: Self = borsh::from_slice(payload).map_err(|_| AnnouncementError::BadCopy)?;
        let header = &announcement.header;
        if header.height != key.height || header.compute_id() != key.block_id {
            return Err(AnnouncementError::BadCopy);
        }
        header.check_limits().map_err(|_| AnnouncementError::OversizedBlock)?;
        if announcement.matches_header() { Ok(announcement) } else { Err(AnnouncementError::BadCopy) }
    }

    fn matches_header(&self) -> bool {
        self.short_ids.len() == self.header.transaction_count as usize
            && self.fragment_hashes.len() == self.header.get_fragment_count()
            && hash_fragment_list(&self.fragment_hashes) == self.header.fragments_hash
            && self.metadata.compute_hash() == self.header.metadata_hash
    }
}
