//! The disk part of the index: an LSM tree that is written only by bulk ingestion.
//!
//! Ingestion is atomic, so the progress record always matches the entries.
//! Compaction drops the entries of pruned blocks, at no cost in writes.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use jonquil_types::Height;
use lsm_tree::compaction::Leveled;
use lsm_tree::compaction::filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict};
use lsm_tree::config::{BlockSizePolicy, FilterPolicy, PartitioningPolicy, PinningPolicy};
use lsm_tree::{AbstractTree, AnyTree, Cache, DescriptorTable, Guard, SeqNo};

use super::accounts::AccountKey;
use super::directory::remove_indexes;
use super::progress::Progress;
use super::tree::{StoreResult, catch_panic, open_tree};
use super::{Key, Location, Run};

/// Part of the name of the tree's directory. An index of another version is deleted and rebuilt.
const FORMAT_VERSION: u32 = 4;
/// A tag is the first byte of a key. This one is the whole key of the [`Progress`].
const PROGRESS_TAG: u8 = 1;
/// Followed by a [`Key`]. The value is `height << INDEX_BITS | index`.
const TRANSACTION_TAG: u8 = 2;
/// Followed by an [`AccountKey`] and a height. The value is empty.
const ACCOUNT_TAG: u8 = 3;
const CACHE_BYTES: u64 = 4 << 20;
const DATA_BLOCK_BYTES: u32 = 16 << 10;
const MAX_OPEN_FILES: usize = 64;
/// Keys are random, so each compaction of level 0 rewrites all of level 1, whose size is the product of these.
const COMPACTION_RUN_COUNT: u8 = 16;
const TABLE_BYTES: u64 = 16 << 20;
const INDEX_BITS: u32 = jonquil_types::limits::MAX_BLOCK_TRANSACTIONS.ilog2();

pub struct Store {
    tree: AnyTree,
    filter: RetentionFilter,
}

/// Drops the entries below the height that it holds.
#[derive(Clone, Default)]
struct RetentionFilter(Arc<AtomicU64>);

fn decode_integer(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// Little-endian, without the trailing zero bytes.
fn encode_integer(value: u64) -> lsm_tree::UserValue {
    value.to_le_bytes()[..8 - value.leading_zeros() as usize / 8].into()
}

fn encode_key(tag: u8, key: u128) -> [u8; 17] {
    let mut bytes = [tag; 17];
    bytes[1..].copy_from_slice(&key.to_be_bytes());
    bytes
}

fn combine_account_key(key: AccountKey, height: Height) -> u128 {
    u128::from(key) << 64 | u128::from(height.0)
}

fn decode_account_height(key: &[u8]) -> Height {
    Height(key.last_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes)))
}

fn decode_location(value: &[u8]) -> Location {
    let value = decode_integer(value);
    Location { height: Height(value >> INDEX_BITS), index: (value % (1 << INDEX_BITS)) as u32 }
}

impl Factory for RetentionFilter {
    fn name(&self) -> &str {
        "retention"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for RetentionFilter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        let height = match item.key().first() {
            Some(&TRANSACTION_TAG) => decode_location(&item.value()?).height,
            Some(&ACCOUNT_TAG) => decode_account_height(item.key()),
            _ => return Ok(Verdict::Keep),
        };
        // No tombstone is needed, since another version of the key has the same height.
        Ok(if height.0 < self.0.load(Ordering::Relaxed) { Verdict::Destroy } else { Verdict::Keep })
    }
}

impl Store {
    /// Opens or creates the index named `name`, and deletes the other indexes of its chain in `directory`.
    pub fn open_directory(directory: &Path, name: &str) -> StoreResult<Self> {
        let tree_name = format!("v{FORMAT_VERSION}-{name}");
        fs::create_dir_all(directory)?;
        remove_indexes(directory, name, Some(&tree_name))?;
        let filter = RetentionFilter::default();
        // Lookups are rare beside inserts, so filters would cost more than they save. Nothing that
        // grows with the history stays in memory.
        let tree = open_tree(&directory.join(tree_name), |config| {
            config
                .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
                .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_FILES))))
                .with_compaction_filter_factory(Some(Arc::new(filter.clone())))
                .filter_policy(FilterPolicy::disabled())
                .data_block_size_policy(BlockSizePolicy::all(DATA_BLOCK_BYTES))
                .index_block_pinning_policy(PinningPolicy::disabled())
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        })?;
        Ok(Self { tree, filter })
    }

    fn read_value(&self, key: &[u8]) -> StoreResult<Option<lsm_tree::UserValue>> {
        catch_panic(|| Ok(self.tree.get(key, SeqNo::MAX)?))
    }

    pub fn read_progress(&self) -> StoreResult<Progress> {
        let Some(value) = self.read_value(&[PROGRESS_TAG])? else { return Ok(Progress::default()) };
        Ok(Progress::decode_record(&value)?)
    }

    pub fn read_location(&self, key: Key) -> StoreResult<Option<Location>> {
        Ok(self.read_value(&encode_key(TRANSACTION_TAG, key))?.map(|value| decode_location(&value)))
    }

    pub fn read_account_height(
        &self,
        key: AccountKey,
        heights: RangeInclusive<Height>,
    ) -> StoreResult<Option<Height>> {
        let encode_bound = |height: &Height| encode_key(ACCOUNT_TAG, combine_account_key(key, *height));
        catch_panic(|| {
            let keys = encode_bound(heights.start())..=encode_bound(heights.end());
            let entry = self.tree.range(keys, SeqNo::MAX, None).next();
            entry.map(|entry| Ok(decode_account_height(&entry.key()?))).transpose()
        })
    }

    /// Stores `run` together with `progress`. Later compactions drop the entries below its retained height.
    pub fn write_run(&self, run: &Run, progress: &Progress) -> StoreResult<()> {
        let retained_height = progress.get_retained_height();
        // A backfill lowers the height. It rises only once the gap that this causes is durable.
        self.filter.0.fetch_min(retained_height.0, Ordering::Relaxed);
        catch_panic(|| self.ingest_run(run, progress))?;
        self.filter.0.store(retained_height.0, Ordering::Relaxed);
        Ok(())
    }

    /// Runs the compaction that is due, if any. A lookup keeps the tables that it reads.
    pub fn compact_tables(&self) -> StoreResult<()> {
        let strategy =
            Leveled::default().with_l0_threshold(COMPACTION_RUN_COUNT).with_table_target_size(TABLE_BYTES);
        catch_panic(|| Ok(self.tree.compact(Arc::new(strategy), SeqNo::MAX)?))
    }

    fn ingest_run(&self, run: &Run, progress: &Progress) -> StoreResult<()> {
        let mut ingestion = self.tree.ingestion()?;
        ingestion.write([PROGRESS_TAG], progress.encode_record()?)?;
        let mut locations: Vec<_> = run.locations.iter().map(|(key, location)| (*key, *location)).collect();
        locations.sort_unstable_by_key(|(key, _)| *key);
        for (key, Location { height, index }) in locations {
            let value = encode_integer(height.0 << INDEX_BITS | u64::from(index));
            ingestion.write(encode_key(TRANSACTION_TAG, key), value)?;
        }
        let mut account_keys = Vec::new();
        for (height, keys) in &run.accounts {
            account_keys.extend(keys.iter().map(|key| combine_account_key(*key, *height)));
        }
        account_keys.sort_unstable();
        // A block that was read again from the log is in the run twice.
        account_keys.dedup();
        for key in account_keys {
            ingestion.write(encode_key(ACCOUNT_TAG, key), [])?;
        }
        Ok(ingestion.finish()?)
    }
}
