//! The disk part of the index: an LSM tree that is written only by bulk ingestion.
//!
//! Ingestion skips the journal and the memtable, and is atomic, so the progress record always
//! matches the entries.

use std::path::Path;

use fjall::config::{BlockSizePolicy, FilterPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
use jonquil_types::Height;

use super::{Key, Location};

/// Part of the keyspace name. An index of another version is ignored and rebuilt.
const FORMAT_VERSION: u32 = 1;
/// Shorter than every transaction key, and sorts before them all.
const PROGRESS_KEY: &[u8] = &[0];
const CACHE_BYTES: u64 = 4 << 20;
const DATA_BLOCK_BYTES: u32 = 16 << 10;
const MAX_OPEN_FILES: usize = 64;
/// A value is `height << INDEX_BITS | index`.
const INDEX_BITS: u32 = jonquil_types::limits::MAX_BLOCK_TRANSACTIONS.ilog2();

pub struct Store {
    keyspace: Keyspace,
    /// Owns the compaction thread.
    _database: Database,
}

fn decode_integer(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// Little-endian, without the trailing zero bytes.
fn encode_integer(value: u64) -> fjall::UserValue {
    value.to_le_bytes()[..8 - value.leading_zeros() as usize / 8].into()
}

impl Store {
    /// Opens or creates the index of the chain named `chain_name`.
    pub fn open_directory(directory: &Path, chain_name: &str) -> fjall::Result<Self> {
        let database = Database::builder(directory)
            .cache_size(CACHE_BYTES)
            .worker_threads(1)
            .max_cached_files(Some(MAX_OPEN_FILES))
            .open()?;
        // Lookups are rare beside inserts, so filters would cost more than they save. Nothing that
        // grows with the history stays in memory.
        let build_options = || {
            KeyspaceCreateOptions::default()
                .filter_policy(FilterPolicy::disabled())
                .data_block_size_policy(BlockSizePolicy::all(DATA_BLOCK_BYTES))
                .index_block_pinning_policy(PinningPolicy::disabled())
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        };
        let keyspace = database.keyspace(&format!("v{FORMAT_VERSION}-{chain_name}"), build_options)?;
        Ok(Self { keyspace, _database: database })
    }

    /// Returns the height up to which every block is stored.
    pub fn read_progress(&self) -> fjall::Result<Height> {
        Ok(Height(self.keyspace.get(PROGRESS_KEY)?.map_or(0, |value| decode_integer(&value))))
    }

    pub fn read_location(&self, key: Key) -> fjall::Result<Option<Location>> {
        let value = self.keyspace.get(key.to_be_bytes())?.map(|value| decode_integer(&value));
        Ok(value.map(|value| Location {
            height: Height(value >> INDEX_BITS),
            index: (value % (1 << INDEX_BITS)) as u32,
        }))
    }

    /// Stores `entries`, which are in ascending order of key, together with `progress`.
    pub fn write_entries(&self, entries: &[(Key, Location)], progress: Height) -> fjall::Result<()> {
        let mut ingestion = self.keyspace.start_ingestion()?;
        ingestion.write(PROGRESS_KEY, encode_integer(progress.0))?;
        for (key, Location { height, index }) in entries {
            ingestion.write(key.to_be_bytes(), encode_integer(height.0 << INDEX_BITS | u64::from(*index)))?;
        }
        ingestion.finish()
    }
}
