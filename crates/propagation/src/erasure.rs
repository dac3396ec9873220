//! The Reed-Solomon code of the announcement. All groups share one code and one Merkle root.

use std::collections::BTreeMap;

use jonquil_types::merkle::{MerkleTree, hash_leaf, verify_proof};
use jonquil_types::{AnnouncementCommitment, Hash, Topology, hash_parts};
use reed_solomon_simd::engine::tables;

use crate::announcement::MAX_PAYLOAD_BYTES;
use crate::{Shard, ShardBundle};

/// A systematic code: the first `original_count` shards are the padded payload, and any
/// `original_count` shards decode it.
#[derive(Clone, Copy, Debug)]
pub struct ErasureCode {
    shard_count: usize,
    original_count: usize,
}

/// The shards of one payload, with their Merkle tree.
#[derive(Clone, Debug)]
pub struct ShardSet {
    shards: Vec<Vec<u8>>,
    tree: MerkleTree,
}

/// The members of a group that forward a small announcement.
pub(crate) const RELAY_COUNT: usize = 2;

fn hash_shard(bytes: &[u8]) -> Hash {
    hash_leaf([b"shard", bytes])
}

/// Builds the library's process-wide tables, which would otherwise delay the first round.
pub(crate) fn initialize_tables() {
    tables::get_log_walsh();
    reed_solomon_simd::engine::DefaultEngine::new();
}

impl ErasureCode {
    /// Has one shard per member of the largest group.
    pub fn new(topology: &Topology) -> Self {
        let shard_count = topology.get_groups().iter().map(Vec::len).max().unwrap_or(1);
        Self { shard_count, original_count: shard_count.div_ceil(2) }
    }

    /// Returns the shard indexes of each of the `recipient_count` recipients in one group. One or two recipients
    /// each get the whole payload.
    pub fn assign_shards(&self, recipient_count: usize) -> impl Iterator<Item = Vec<usize>> + use<> {
        let Self { shard_count, original_count } = *self;
        (0..recipient_count).map(move |first| match recipient_count {
            ..=RELAY_COUNT => (0..original_count).collect(),
            _ => (first..shard_count).step_by(recipient_count).collect(),
        })
    }

    /// The library requires an even, non-zero shard size.
    fn get_shard_bytes(&self, payload_bytes: usize) -> usize {
        payload_bytes.div_ceil(self.original_count).max(1).next_multiple_of(2)
    }

    pub fn encode_payload(&self, payload: &[u8]) -> Vec<Vec<u8>> {
        let shard_bytes = self.get_shard_bytes(payload.len());
        let mut shards: Vec<Vec<u8>> = payload.chunks(shard_bytes).map(<[u8]>::to_vec).collect();
        shards.resize(self.original_count, Vec::new());
        shards.iter_mut().for_each(|shard| shard.resize(shard_bytes, 0));
        let recovery_count = self.shard_count - self.original_count;
        if recovery_count > 0 {
            let recovery = reed_solomon_simd::encode(self.original_count, recovery_count, &shards)
                .expect("the shard count is at most MAX_GROUP_SIZE, and the shard size is even");
            shards.extend(recovery);
        }
        shards
    }

    /// Whether every shard of `bundle` is the one that `commitment` has at its index.
    pub(crate) fn verify_bundle(&self, commitment: &AnnouncementCommitment, bundle: &ShardBundle) -> bool {
        let payload_bytes = commitment.payload_bytes as usize;
        let shard_bytes = self.get_shard_bytes(payload_bytes);
        let hash_leaves = || bundle.shards.iter().map(|shard| (shard.index.into(), hash_shard(&shard.bytes)));
        payload_bytes <= MAX_PAYLOAD_BYTES
            && bundle.shards.len() <= self.original_count
            && bundle.shards.iter().all(|shard| shard.bytes.len() == shard_bytes)
            && verify_proof(commitment.shards_root, self.shard_count, hash_leaves().collect(), &bundle.proof)
    }

    pub(crate) fn can_decode(&self, shard_count: usize) -> bool {
        shard_count >= self.original_count
    }

    /// Returns `None` if the verified `shards` do not encode the committed payload. The payload hash
    /// makes all subsets that decode agree.
    pub(crate) fn decode_payload(
        &self,
        commitment: &AnnouncementCommitment,
        mut shards: BTreeMap<usize, Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let recovery = shards.split_off(&self.original_count);
        if shards.len() < self.original_count {
            let restored = reed_solomon_simd::decode(
                self.original_count,
                self.shard_count - self.original_count,
                shards.iter().map(|(index, bytes)| (*index, bytes)),
                recovery.iter().map(|(index, bytes)| (index - self.original_count, bytes)),
            );
            shards.extend(restored.ok()?);
        }
        let mut payload = shards.into_values().collect::<Vec<_>>().concat();
        payload.truncate(commitment.payload_bytes as usize);
        (hash_parts(&[&payload]) == commitment.payload_hash).then_some(payload)
    }
}

impl ShardSet {
    pub fn new(shards: Vec<Vec<u8>>) -> Self {
        Self { tree: MerkleTree::new(shards.iter().map(|shard| hash_shard(shard)).collect()), shards }
    }

    pub fn build_commitment(&self, payload: &[u8]) -> AnnouncementCommitment {
        AnnouncementCommitment {
            payload_hash: hash_parts(&[payload]),
            payload_bytes: u32::try_from(payload.len()).unwrap_or(u32::MAX),
            shards_root: self.tree.get_root(),
        }
    }

    /// Returns `None` unless `indexes` is non-empty, strictly ascending and in range.
    pub fn build_bundle(&self, indexes: &[usize]) -> Option<ShardBundle> {
        let proof = self.tree.build_proof(indexes)?;
        let copy_shard = |&index: &usize| Shard { index: index as u16, bytes: self.shards[index].clone() };
        Some(ShardBundle { shards: indexes.iter().map(copy_shard).collect(), proof })
    }
}
