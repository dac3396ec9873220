//! Proves a few transactions or topics of a large stored block without reading or hashing the rest.
//!
//! An outline divides both Merkle trees of a block into groups of leaves, and has the hash and the byte ranges of each
//! group. It is untrusted, like the bytes: a reader verifies both against the certified result.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::events::{EventProof, EventTree};
use crate::merkle::{MerkleTree, collect_siblings, hash_leaves, hash_root};
use crate::{Block, EventTopic, ExecutionResult, Hash, Receipts, Transaction, deserialize_transactions};

const RECEIPT_GROUP_LEVEL: usize = 5;
const TOPIC_GROUP_LEVEL: usize = 3;
/// A block with at most this many bytes of transactions and receipts is as cheap to read whole.
const MAX_SMALL_BLOCK_BYTES: usize = 32 << 10;
const LENGTH_BYTES: u32 = size_of::<u32>() as u32;

/// The encodings of a `Block` and of its `Receipts`. A failed read returns `None`.
pub trait EncodedCommit {
    fn read_block_bytes(&self, range: Range<u32>) -> Option<Vec<u8>>;
    fn read_receipt_bytes(&self, range: Range<u32>) -> Option<Vec<u8>>;
}

/// Each list of offsets has the start of every group, and then the end of the last.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BlockOutline {
    receipt_tree: TreeOutline,
    transaction_offsets: Vec<u32>,
    receipt_offsets: Vec<u32>,
    event_tree: TreeOutline,
    first_topics: Vec<EventTopic>,
    topic_offsets: Vec<u32>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct TreeOutline {
    leaf_count: u32,
    group_hashes: Vec<Hash>,
}

/// A Merkle tree of which only some groups are known below their top nodes.
struct PartialTree {
    leaf_count: usize,
    group_level: usize,
    upper_tree: MerkleTree,
    groups: BTreeMap<usize, MerkleTree>,
}

/// Every method returns `None` if a read fails, or if the bytes or the outline are not those of the result.
pub struct OutlineReader {
    outline: BlockOutline,
    source: Box<dyn EncodedCommit>,
    receipt_tree: PartialTree,
    event_tree: PartialTree,
    /// The transactions and receipts of the groups that were read, by group.
    entries: BTreeMap<usize, Vec<(Transaction, Vec<u8>)>>,
}

/// Returns `start`, and the end of each group of `1 << level` consecutive items with `sizes`.
fn list_offsets(start: u32, level: usize, sizes: impl Iterator<Item = usize>) -> Vec<u32> {
    let mut offsets = vec![start];
    for (index, size) in sizes.enumerate() {
        offsets.resize((index >> level) + 2, offsets[index >> level]);
        offsets[(index >> level) + 1] += size as u32;
    }
    offsets
}

fn get_group_range(offsets: &[u32], group: usize) -> Option<Range<u32>> {
    Some(*offsets.get(group)?..*offsets.get(group + 1)?)
}

impl TreeOutline {
    fn new(tree: &MerkleTree, group_level: usize) -> Self {
        Self {
            leaf_count: tree.get_level(0).len() as u32,
            group_hashes: tree.get_level(group_level).to_vec(),
        }
    }
}

impl BlockOutline {
    /// Whether an outline makes the reads of `block` faster.
    pub fn is_useful(block: &Block, receipts: &Receipts) -> bool {
        block.get_header().body_bytes as usize + receipts.get_size() > MAX_SMALL_BLOCK_BYTES
    }

    pub fn new(block: &Block, receipts: &Receipts, receipt_tree: &MerkleTree) -> Self {
        let prefix_bytes =
            borsh::object_length(&(block.get_header(), block.get_metadata())).unwrap_or(0) as u32;
        let transaction_sizes = block.get_transactions().iter().map(|it| size_of::<u16>() + it.get_size());
        let receipt_offsets =
            list_offsets(LENGTH_BYTES, RECEIPT_GROUP_LEVEL, receipts.iter_receipts().map(<[u8]>::len));
        // The end offset of each receipt lies between the receipts and the topics, and both lists have a length.
        let topics_start = receipt_offsets[receipt_offsets.len() - 1]
            + (block.get_header().transaction_count + 2) * LENGTH_BYTES;
        let EventTree { ranges, tree } = receipts.events.build_tree();
        let topic_sizes = Vec::from_iter(
            receipts.events.iter_topics().map(|(_, events)| 2 * LENGTH_BYTES as usize + events.len()),
        );
        let padding_sizes = std::iter::repeat_n(0, ranges.len() - topic_sizes.len());
        Self {
            receipt_tree: TreeOutline::new(receipt_tree, RECEIPT_GROUP_LEVEL),
            transaction_offsets: list_offsets(
                prefix_bytes + LENGTH_BYTES,
                RECEIPT_GROUP_LEVEL,
                transaction_sizes,
            ),
            receipt_offsets,
            event_tree: TreeOutline::new(&tree, TOPIC_GROUP_LEVEL),
            first_topics: ranges
                .iter()
                .step_by(1 << TOPIC_GROUP_LEVEL)
                .map(|range| range.first_topic)
                .collect(),
            topic_offsets: list_offsets(topics_start, TOPIC_GROUP_LEVEL, padding_sizes.chain(topic_sizes)),
        }
    }
}

impl PartialTree {
    fn new(outline: &TreeOutline, group_level: usize, root: Hash) -> Option<Self> {
        let (leaf_count, upper_tree) =
            (outline.leaf_count as usize, MerkleTree::new(outline.group_hashes.clone()));
        (outline.group_hashes.len() == leaf_count.div_ceil(1 << group_level)
            && hash_root(leaf_count, upper_tree.get_top()) == root)
            .then_some(Self { leaf_count, group_level, upper_tree, groups: BTreeMap::new() })
    }

    fn insert_group(&mut self, group: usize, tree: MerkleTree) -> Option<()> {
        (*self.upper_tree.get_level(0).get(group)? == tree.get_top())
            .then(|| _ = self.groups.insert(group, tree))
    }

    fn build_proof(&self, indexes: &[usize]) -> Option<Vec<Hash>> {
        collect_siblings(self.leaf_count, indexes, |level, index| match level.checked_sub(self.group_level) {
            Some(upper_level) => self.upper_tree.get_level(upper_level).get(index).copied(),
            None => {
                let width = 1 << (self.group_level - level);
                self.groups.get(&(index / width))?.get_level(level).get(index % width).copied()
            }
        })
    }
}

impl OutlineReader {
    pub fn new(
        outline: BlockOutline,
        source: Box<dyn EncodedCommit>,
        result: &ExecutionResult,
    ) -> Option<Self> {
        Some(Self {
            receipt_tree: PartialTree::new(&outline.receipt_tree, RECEIPT_GROUP_LEVEL, result.receipts_root)?,
            event_tree: PartialTree::new(&outline.event_tree, TOPIC_GROUP_LEVEL, result.events_root)?,
            outline,
            source,
            entries: BTreeMap::new(),
        })
    }

    /// Returns the transaction at `index` and its receipt.
    pub fn read_entry(&mut self, index: usize) -> Option<(Transaction, Vec<u8>)> {
        let group = index >> RECEIPT_GROUP_LEVEL;
        if !self.entries.contains_key(&group) {
            let entries = self.read_group(group)?;
            let leaves =
                entries.iter().map(|(transaction, receipt)| (Hash(transaction.get_id().0), &receipt[..]));
            self.receipt_tree.insert_group(group, MerkleTree::new(hash_leaves(leaves)))?;
            self.entries.insert(group, entries);
        }
        self.entries[&group].get(index % (1 << RECEIPT_GROUP_LEVEL)).cloned()
    }

    fn read_group(&self, group: usize) -> Option<Vec<(Transaction, Vec<u8>)>> {
        let BlockOutline { receipt_tree, transaction_offsets, receipt_offsets, .. } = &self.outline;
        let encodings = self.source.read_block_bytes(get_group_range(transaction_offsets, group)?)?;
        let first_index = (group << RECEIPT_GROUP_LEVEL) as u32;
        let count = receipt_tree.leaf_count.checked_sub(first_index)?.min(1 << RECEIPT_GROUP_LEVEL);
        let transactions =
            deserialize_transactions(&mut &[&count.to_le_bytes()[..], &encodings].concat()[..]).ok()?;
        let receipt_range = get_group_range(receipt_offsets, group)?;
        let (receipts, mut start) = (self.source.read_receipt_bytes(receipt_range.clone())?, 0);
        let ends_start = receipt_offsets.last()? + (1 + first_index) * LENGTH_BYTES;
        let ends = self.source.read_receipt_bytes(ends_start..ends_start + count * LENGTH_BYTES)?;
        let build_entry = |(transaction, end): (Transaction, &[u8; 4])| {
            let end = u32::from_le_bytes(*end).checked_sub(receipt_range.start - LENGTH_BYTES)? as usize;
            Some((transaction, receipts.get(std::mem::replace(&mut start, end)..end)?.to_vec()))
        };
        transactions.into_iter().zip(ends.as_chunks().0).map(build_entry).collect()
    }

    /// Proves the ascending `indexes`, each of which `read_entry` has returned.
    pub fn prove_entries(&self, indexes: &[usize]) -> Option<Vec<Hash>> {
        self.receipt_tree.build_proof(indexes)
    }

    /// Returns the events of `topic`, which may be none, and their proof.
    pub fn read_topic(&mut self, topic: EventTopic) -> Option<(Vec<u8>, EventProof)> {
        let BlockOutline { first_topics, topic_offsets, event_tree, .. } = &self.outline;
        let group = first_topics.partition_point(|first_topic| *first_topic <= topic).checked_sub(1)?;
        let bytes = self.source.read_receipt_bytes(get_group_range(topic_offsets, group)?)?;
        let (mut remainder, mut topics) = (&bytes[..], Vec::new());
        while !remainder.is_empty() {
            let (topic, length) = <(EventTopic, u32)>::deserialize(&mut remainder).ok()?;
            topics.push((topic, remainder.split_off(..length as usize)?));
        }
        let last_topic = first_topics.get(group + 1).map_or(EventTopic::MAX, |next_topic| next_topic - 1);
        let EventTree { ranges, tree } =
            EventTree::new(first_topics[group]..=last_topic, topics.iter().copied());
        self.event_tree.insert_group(group, tree)?;
        let position = ranges.iter().rposition(|range| range.first_topic <= topic)?;
        let index = (group << TOPIC_GROUP_LEVEL) + position;
        let proof = EventProof {
            range: ranges[position],
            leaf_index: index as u32,
            leaf_count: event_tree.leaf_count,
            siblings: self.event_tree.build_proof(&[index])?,
        };
        Some((
            topics.iter().find(|entry| entry.0 == topic).map_or(Vec::new(), |entry| entry.1.to_vec()),
            proof,
        ))
    }
}
