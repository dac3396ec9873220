//! Blocks. A [`Block`] value always matches its header: every constructor checks that.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{FRAGMENT_TRANSACTIONS, MAX_BLOCK_BYTES, MAX_BLOCK_TRANSACTIONS};
use crate::{
    BlockId, BlockMetadata, Certificate, Hash, Height, Round, RulesVersion, Timestamp, Transaction,
    TransactionId, ValidatorIndex, hash_parts, hash_value,
};

const DROP_LOOKAHEAD_COUNT: usize = 12;

/// The part of a header that the proposer chooses; the rest follows from the content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockPosition {
    pub height: Height,
    pub round: Round,
    pub proposer: ValidatorIndex,
    pub parent_id: BlockId,
    pub time: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub height: Height,
    /// The round in which `proposer` built the block; a later round may re-propose it.
    pub round: Round,
    pub proposer: ValidatorIndex,
    pub parent_id: BlockId,
    pub time: Timestamp,
    pub transaction_count: u32,
    /// Summed sizes of the transactions.
    pub body_bytes: u32,
    /// See [`hash_fragment_list`].
    pub fragments_hash: Hash,
    pub metadata_hash: Hash,
}

/// A run of consecutive transactions with its hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fragment {
    transactions: Vec<Transaction>,
    hash: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    id: BlockId,
    header: Header,
    metadata: BlockMetadata,
    transactions: Vec<Transaction>,
    fragment_hashes: Vec<Hash>,
}

/// A block with a certificate that is claimed to commit it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBlock {
    pub block: Arc<Block>,
    pub certificate: Certificate,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("block of {transaction_count} transactions and {body_bytes} bytes exceeds the size limits")]
    Oversized { transaction_count: u32, body_bytes: u32 },
    #[error("block content does not match its header")]
    HeaderMismatch,
}

/// Returns the hash of the fragment whose transactions have `ids`.
pub fn hash_fragment(ids: impl IntoIterator<Item = TransactionId>) -> Hash {
    // A pass of its own, so that the cache misses overlap.
    hash_parts(&[Vec::from_iter(ids.into_iter().map(|id| id.0)).as_flattened()])
}

/// Returns `Header::fragments_hash` for the hashes of a block's fragments, in order.
pub fn hash_fragment_list(fragment_hashes: &[Hash]) -> Hash {
    hash_value("fragments", fragment_hashes)
}

fn hash_fragments(transactions: &[Transaction]) -> Vec<Hash> {
    transactions
        .chunks(FRAGMENT_TRANSACTIONS)
        .map(|run| hash_fragment(run.iter().map(Transaction::get_id)))
        .collect()
}

impl Header {
    pub fn compute_id(&self) -> BlockId {
        BlockId(hash_value("header", self).0)
    }

    pub fn get_position(&self) -> BlockPosition {
        let Self { height, round, proposer, parent_id, time, .. } = *self;
        BlockPosition { height, round, proposer, parent_id, time }
    }

    pub fn get_fragment_count(&self) -> usize {
        (self.transaction_count as usize).div_ceil(FRAGMENT_TRANSACTIONS)
    }

    pub fn check_limits(&self) -> Result<(), BlockError> {
        let Self { transaction_count, body_bytes, .. } = *self;
        if transaction_count as usize > MAX_BLOCK_TRANSACTIONS || body_bytes as usize > MAX_BLOCK_BYTES {
            return Err(BlockError::Oversized { transaction_count, body_bytes });
        }
        Ok(())
    }
}

impl Fragment {
    pub fn new(transactions: Vec<Transaction>) -> Self {
        Self { hash: hash_fragment(transactions.iter().map(Transaction::get_id)), transactions }
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    pub fn get_transactions(&self) -> &[Transaction] {
        &self.transactions
    }
}

impl Block {
    /// Builds a new block. It does not enforce the size limits, which every receiver checks.
    pub fn new(position: BlockPosition, metadata: BlockMetadata, transactions: Vec<Transaction>) -> Self {
        let fragment_hashes = hash_fragments(&transactions);
        Self::from_parts(position, metadata, transactions, fragment_hashes)
    }

    /// Assembles the block of `header` without hashing the fragments again.
    pub fn from_fragments(
        header: &Header,
        metadata: BlockMetadata,
        fragments: Vec<Fragment>,
    ) -> Result<Self, BlockError> {
        let transaction_count = header.transaction_count as usize;
        let has_expected_length = |(index, fragment): (usize, &Fragment)| {
            let remaining_count = transaction_count.saturating_sub(index * FRAGMENT_TRANSACTIONS);
            remaining_count > 0 && fragment.transactions.len() == remaining_count.min(FRAGMENT_TRANSACTIONS)
        };
        if !fragments.iter().enumerate().all(has_expected_length) {
            return Err(BlockError::HeaderMismatch);
        }
        let fragment_hashes = fragments.iter().map(Fragment::get_hash).collect();
        let transactions = fragments.into_iter().flat_map(|fragment| fragment.transactions).collect();
        Self::from_parts(header.get_position(), metadata, transactions, fragment_hashes).match_header(header)
    }

    fn from_parts(
        position: BlockPosition,
        metadata: BlockMetadata,
        transactions: Vec<Transaction>,
        fragment_hashes: Vec<Hash>,
    ) -> Self {
        let BlockPosition { height, round, proposer, parent_id, time } = position;
        let saturate_count = |count: usize| u32::try_from(count).unwrap_or(u32::MAX);
        let header = Header {
            height,
            round,
            proposer,
            parent_id,
            time,
            transaction_count: saturate_count(transactions.len()),
            body_bytes: saturate_count(transactions.iter().map(Transaction::get_size).sum()),
            fragments_hash: hash_fragment_list(&fragment_hashes),
            metadata_hash: metadata.compute_hash(),
        };
        Self { id: header.compute_id(), header, metadata, transactions, fragment_hashes }
    }

    fn match_header(self, header: &Header) -> Result<Self, BlockError> {
        header.check_limits()?;
        if self.header == *header { Ok(self) } else { Err(BlockError::HeaderMismatch) }
    }

    pub fn get_id(&self) -> BlockId {
        self.id
    }

    pub fn get_height(&self) -> Height {
        self.header.height
    }

    pub fn get_header(&self) -> &Header {
        &self.header
    }

    /// Returns the round in which the next height starts. A block that replaces another after a failed round so
    /// gives its descendants rounds in which nobody has voted.
    pub fn get_child_round(&self) -> Round {
        let is_inherited =
            self.metadata.validator_change.is_none() && self.get_rules_version() >= RulesVersion::V2;
        if is_inherited { self.header.round } else { Round(0) }
    }

    pub fn get_metadata(&self) -> &BlockMetadata {
        &self.metadata
    }

    pub fn get_rules_version(&self) -> RulesVersion {
        self.metadata.rules_version
    }

    pub fn get_transactions(&self) -> &[Transaction] {
        &self.transactions
    }

    pub fn get_fragment_hashes(&self) -> &[Hash] {
        &self.fragment_hashes
    }

    pub fn get_fragment(&self, fragment_index: usize) -> Option<&[Transaction]> {
        self.transactions.chunks(FRAGMENT_TRANSACTIONS).nth(fragment_index)
    }
}

impl Drop for Block {
    /// An atomic decrement waits for its cache miss, so without the prefetches none would overlap.
    fn drop(&mut self) {
        let mut transactions = std::mem::take(&mut self.transactions).into_iter();
        while transactions.next().is_some() {
            transactions.as_slice().get(DROP_LOOKAHEAD_COUNT).inspect(|upcoming| upcoming.prefetch_id());
        }
    }
}

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.header, &self.metadata, &self.transactions).serialize(writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, metadata): (Header, _) = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(header.get_position(), metadata, crate::deserialize_transactions(reader)?)
            .match_header(&header)
            .map_err(io::Error::other)
    }
}
