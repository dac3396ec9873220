//! The writes of one undecided block, by key. The application of a descendant reads them, and needs no slot or hash.

use std::sync::OnceLock;

use jonquil_types::{Block, Receipts};
use prefetch_index::prefetch_index;

use crate::builder::OverlayBuilder;
use crate::entry_cache::{Entry, EntryCache, EntryIndex, Origin};
use crate::execution::Application;
use crate::index::KeyHash;
use crate::pages::{find_partition_point, iter_with_lookahead};
use crate::parent_view::ParentView;
use crate::record::build_sort_prefix;
use crate::slot_table::SlotTable;

/// Sizes the overlay's buffers, so that a typical block does not resize them.
const EXPECTED_KEYS_PER_TRANSACTION: usize = 4;
/// About 1% of the absent keys then pass the filter.
const KEYS_PER_FILTER_WORD: usize = 4;

/// The first bytes of a key, and its entry.
pub(crate) type SortedKey = ([u64; 3], EntryIndex);

/// The result of the application for one block. It is immutable, and its meaning depends only on the block's ID.
pub struct WriteSet {
    /// The low bits of the block's height.
    pub(crate) height: u32,
    pub(crate) cache: EntryCache,
    /// That of [`OverlayBuilder::get_entry_count`] at the end of the block.
    pub(crate) entry_count: usize,
    pub(crate) receipts: Receipts,
    /// The first child builds it, so a replay needs none.
    index: OnceLock<WriteIndex>,
}

struct WriteIndex {
    /// A Bloom filter of the changed keys, with three bits of one word for each.
    filter: Vec<u64>,
    /// Holds the `EntryIndex` of each changed key plus 1, because the table reserves 0.
    table: SlotTable,
    /// The new keys, by their first byte. Most lists are never iterated over.
    insertions: Vec<(Vec<EntryIndex>, OnceLock<Vec<SortedKey>>)>,
}

/// A write set with its index.
#[derive(Clone, Copy)]
pub(crate) struct IndexedWrites<'a> {
    pub writes: &'a WriteSet,
    index: &'a WriteIndex,
}

/// Returns the word and the bits of `hash` in a filter of `word_count` words.
#[inline]
fn locate_filter_bits(hash: KeyHash, word_count: usize) -> (usize, u64) {
    let bits = hash.fingerprint ^ u32::from(hash.shard) << 12;
    let mask = 1 << (bits & 63) | 1 << (bits >> 6 & 63) | 1 << (bits >> 12 & 63);
    (((u64::from(hash.fingerprint) * word_count as u64) >> u32::BITS) as usize, mask)
}

impl WriteIndex {
    fn new(cache: &EntryCache) -> Self {
        let (mut keys, mut insertions) = (Vec::with_capacity(cache.get_entries().len()), Vec::new());
        for (entry, index) in cache.get_entries().iter().zip(0..).filter(|(entry, _)| entry.is_changed()) {
            keys.push((entry.hash, index));
            if entry.origin == Origin::Absent {
                let first_byte = usize::from(cache.get_key(entry)[0]);
                insertions.resize_with(insertions.len().max(first_byte + 1), <(Vec<_>, _)>::default);
                insertions[first_byte].0.push(index);
            }
        }
        let mut filter = vec![0; keys.len() / KEYS_PER_FILTER_WORD + 1];
        let mut table = SlotTable::with_capacity(keys.len());
        for (&(hash, index), (later_hash, _)) in iter_with_lookahead(&keys) {
            table.prefetch_bucket(later_hash.fingerprint);
            table.insert_slot(hash.fingerprint, index + 1);
            let (word, mask) = locate_filter_bits(hash, filter.len());
            filter[word] |= mask;
        }
        Self { filter, table, insertions }
    }
}

impl WriteSet {
    pub(crate) fn from_block<A: Application>(block: &Block, parent: ParentView<'_>) -> Self {
        let key_count = EXPECTED_KEYS_PER_TRANSACTION * block.get_transactions().len();
        let mut builder = OverlayBuilder::for_block(parent, key_count);
        let receipts = A::execute_block(block, &mut builder);
        let (height, entry_count) = (block.get_height().0 as u32, builder.get_entry_count());
        Self { height, cache: builder.cache, entry_count, receipts, index: OnceLock::new() }
    }

    pub(crate) fn load_index(&self) -> IndexedWrites<'_> {
        IndexedWrites { writes: self, index: self.index.get_or_init(|| WriteIndex::new(&self.cache)) }
    }
}

impl<'a> IndexedWrites<'a> {
    #[inline]
    pub fn prefetch_filter(self, hash: KeyHash) {
        prefetch_index(&self.index.filter, locate_filter_bits(hash, self.index.filter.len()).0);
    }

    /// False only if the block has changed no key with `hash`.
    #[inline]
    pub fn may_contain(self, hash: KeyHash) -> bool {
        let (word, mask) = locate_filter_bits(hash, self.index.filter.len());
        self.index.filter[word] & mask == mask
    }

    #[inline]
    pub fn prefetch_bucket(self, hash: KeyHash) {
        self.index.table.prefetch_bucket(hash.fingerprint);
    }

    /// Returns the entry that `find_entry` reads first for a key with `hash`.
    #[inline]
    pub fn find_candidate(self, hash: KeyHash) -> Option<&'a Entry> {
        Some(self.writes.cache.get_entry(self.index.table.find_slot(hash.fingerprint, |_| true)? - 1))
    }

    /// Returns the entry of `key` if the block has written or deleted it. `hash` is the hash of `key`.
    #[inline]
    pub fn find_entry(self, key: &[u8], hash: KeyHash) -> Option<&'a Entry> {
        let cache = &self.writes.cache;
        let is_match = |number| cache.get_key(cache.get_entry(number - 1)) == key;
        Some(cache.get_entry(self.index.table.find_slot(hash.fingerprint, is_match)? - 1))
    }

    #[inline]
    pub fn get_key(self, index: EntryIndex) -> &'a [u8] {
        self.writes.cache.get_key(self.writes.cache.get_entry(index))
    }

    /// Returns the new keys that start with `first_byte` and are at least `start`, in ascending order.
    pub fn list_insertions(self, first_byte: u8, start: &[u8]) -> &'a [SortedKey] {
        let Some((indexes, sorted)) = self.index.insertions.get(usize::from(first_byte)) else { return &[] };
        let sorted = sorted.get_or_init(|| {
            let mut keys =
                Vec::from_iter(indexes.iter().map(|&it| (build_sort_prefix(self.get_key(it)), it)));
            keys.sort_unstable_by(|left: &SortedKey, right| {
                left.0.cmp(&right.0).then_with(|| self.get_key(left.1).cmp(self.get_key(right.1)))
            });
            keys
        });
        let start_prefix = build_sort_prefix(start);
        let is_below = |(prefix, index): &SortedKey| {
            prefix.cmp(&start_prefix).then_with(|| self.get_key(*index).cmp(start)).is_lt()
        };
        &sorted[find_partition_point(sorted, is_below)..]
    }
}
