//! What the replay set needs of a block, read from its encoding without allocating its transactions.

use std::io;

use borsh::BorshDeserialize;

use crate::limits::FRAGMENT_TRANSACTIONS;
use crate::transaction::read_open_nonce;
use crate::{
    BlockError, BlockMetadata, Header, NonceKey, Timestamp, TransactionId, hash_fragment, hash_fragment_list,
    hash_messages,
};

/// Like a [`crate::Block`], it always matches its header.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct BlockNonces {
    pub header: Header,
    pub metadata: BlockMetadata,
    /// Each with its [`crate::Transaction::get_replay_expiry`].
    pub nonces: Vec<(NonceKey, Timestamp)>,
}

impl BlockNonces {
    /// Decodes the encoding of a block, and keeps the nonces whose replay expiry is after `time`.
    pub fn decode_block(mut bytes: &[u8], time: Timestamp) -> io::Result<Self> {
        let (header, metadata, transaction_count): (Header, BlockMetadata, u32) =
            BorshDeserialize::deserialize(&mut bytes)?;
        let (mut fragment_hashes, mut nonces, mut encodings) = (Vec::new(), Vec::new(), Vec::new());
        for remaining_count in (0..transaction_count).rev() {
            let size = u16::deserialize(&mut bytes)?.into();
            let encoding = bytes.split_off(..size).ok_or(io::ErrorKind::UnexpectedEof)?;
            nonces.extend(read_open_nonce(encoding, time).map_err(io::Error::other)?);
            encodings.push(encoding);
            if encodings.len() == FRAGMENT_TRANSACTIONS || remaining_count == 0 {
                let ids = hash_messages(encodings.drain(..)).into_iter().map(|hash| TransactionId(hash.0));
                fragment_hashes.push(hash_fragment(ids));
            }
        }
        let is_matching = bytes.is_empty()
            && hash_fragment_list(&fragment_hashes) == header.fragments_hash
            && metadata.compute_hash() == header.metadata_hash;
        if !is_matching {
            return Err(io::Error::other(BlockError::HeaderMismatch));
        }
        Ok(Self { header, metadata, nonces })
    }
}
