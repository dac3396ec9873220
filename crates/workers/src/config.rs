//! The `[storage]` section of the node's configuration.

use std::num::NonZeroU64;
use std::time::Duration;

use jonquil_storage::DEFAULT_SEGMENT_BYTES;
use jonquil_types::scale_block_count;
use serde::{Deserialize, Serialize};

const DEFAULT_CHECKPOINT_INTERVAL: u64 = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// A checkpoint starts at each multiple of this height, unless one is still being written.
    /// By default the distance follows the work that a start would replay.
    pub checkpoint_interval: Option<NonZeroU64>,
    /// Pause after each MiB of a checkpoint, which leaves the disk to the logs.
    #[serde(with = "humantime_serde")]
    pub checkpoint_pause: Duration,
    /// Size at which the block log starts a new segment.
    pub segment_bytes: u64,
    /// Bounds disk use by deleting segments older than this many blocks, except those that a kept
    /// checkpoint needs. Off by default because deleted receipts can no longer be served; set it on
    /// nodes that serve no history. See `journal/storage-block-log.md`.
    pub retained_blocks: Option<u64>,
    /// Directories or `s3://` buckets that get every block, and from which the node serves what `retained_blocks` has
    /// deleted. Empty by default because the operator must provide the storage. See `journal/archive.md`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<String>,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            checkpoint_interval: None,
            checkpoint_pause: Duration::from_millis(25),
            segment_bytes: DEFAULT_SEGMENT_BYTES,
            retained_blocks: None,
            archives: Vec::new(),
        }
    }
}

impl StorageConfig {
    pub fn get_checkpoint_interval(&self, block_interval: Duration) -> NonZeroU64 {
        let default = NonZeroU64::new(scale_block_count(DEFAULT_CHECKPOINT_INTERVAL, block_interval));
        self.checkpoint_interval.or(default).expect("scaling never lowers a block count")
    }
}
