//! The block that the peer orders: a header and opaque transactions.

use bytes::{BufMut, Bytes};
use commonware_codec::{
    Buf, BufsMut, Encode, EncodeSize, Error, FixedSize, MaxEncodeSize, Read, ReadExt, Write,
};
use commonware_consensus::simplex::types::Context;
use commonware_consensus::types::{Height, Round, View};
use commonware_consensus::{BoundedBlock, CertifiableBlock, Heightable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::{Digest, Digestible, Hasher};
use commonware_parallel::{Sequential, Strategy};

use crate::clock::Micros;
use crate::transactions::TRANSACTION_BYTES;

pub type BlockHasher = commonware_cryptography::Blake3;
pub type BlockDigest = <BlockHasher as Hasher>::Digest;

/// A dissemination mode, which determines what consensus votes on.
pub trait Mode: Clone + Send + Sync + 'static {
    type Commitment: Digest;
}

pub type BlockContext<M> = Context<<M as Mode>::Commitment, PublicKey>;

#[derive(Clone)]
pub struct Block<M: Mode> {
    pub context: BlockContext<M>,
    pub parent: BlockDigest,
    pub height: Height,
    pub proposed_at: Micros,
    pub payload: Bytes,
}

impl<M: Mode> Block<M> {
    pub fn build_genesis(leader: PublicKey, parent: M::Commitment) -> Self {
        let context = Context { round: Round::zero(), leader, parent: (View::zero(), parent) };
        Self {
            context,
            parent: BlockDigest::EMPTY,
            height: Height::zero(),
            proposed_at: 0,
            payload: Bytes::new(),
        }
    }

    pub fn count_transactions(&self) -> u64 {
        (self.payload.len() / TRANSACTION_BYTES) as u64
    }

    fn copy_header(&self) -> (BlockContext<M>, BlockDigest, Height, Micros) {
        (self.context.clone(), self.parent, self.height, self.proposed_at)
    }
}

impl<M: Mode> Write for Block<M> {
    fn write(&self, buffer: &mut impl BufMut) {
        self.copy_header().write(buffer);
        self.payload.write(buffer);
    }

    /// Shares the payload instead of copying it.
    fn write_bufs(&self, buffers: &mut impl BufsMut) {
        self.copy_header().write(buffers);
        self.payload.write_bufs(buffers);
    }
}

impl<M: Mode> EncodeSize for Block<M> {
    fn encode_size(&self) -> usize {
        self.copy_header().encode_size() + self.payload.encode_size()
    }

    fn encode_inline_size(&self) -> usize {
        self.copy_header().encode_size() + self.payload.encode_inline_size()
    }
}

impl<M: Mode> Read for Block<M> {
    /// The maximum payload length.
    type Cfg = usize;

    fn read_cfg(buffer: &mut impl Buf, max_payload_bytes: &usize) -> Result<Self, Error> {
        Ok(Self {
            context: Context::read(buffer)?,
            parent: BlockDigest::read(buffer)?,
            height: Height::read(buffer)?,
            proposed_at: Micros::read(buffer)?,
            payload: Bytes::read_cfg(buffer, &(..=*max_payload_bytes).into())?,
        })
    }
}

impl<M: Mode> BoundedBlock for Block<M> {
    fn max_encode_size(max_payload_bytes: &usize) -> usize {
        let header_bytes =
            BlockContext::<M>::MAX_ENCODE_SIZE + BlockDigest::SIZE + Height::MAX_ENCODE_SIZE + Micros::SIZE;
        header_bytes + max_payload_bytes.encode_size() + max_payload_bytes
    }
}

impl<M: Mode> Digestible for Block<M> {
    type Digest = BlockDigest;

    fn digest(&self) -> BlockDigest {
        self.digest_across(&Sequential)
    }

    fn digest_across(&self, strategy: &impl Strategy) -> BlockDigest {
        let payload_digest = BlockHasher::hash_across(&[&self.payload], strategy);
        BlockHasher::hash(&[&self.copy_header().encode(), &payload_digest])
    }
}

impl<M: Mode> Heightable for Block<M> {
    fn height(&self) -> Height {
        self.height
    }
}

impl<M: Mode> commonware_consensus::Block for Block<M> {
    fn parent(&self) -> BlockDigest {
        self.parent
    }
}

impl<M: Mode> CertifiableBlock for Block<M> {
    type Context = BlockContext<M>;

    fn context(&self) -> Self::Context {
        self.context.clone()
    }
}
