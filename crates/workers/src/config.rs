//! The `[storage]` section of the node's configuration.

use std::num::NonZeroU64;
use std::time::Duration;

use jonquil_storage::DEFAULT_SEGMENT_BYTES;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// A checkpoint starts at each multiple of this height, unless one is still being written.
    pub checkpoint_interval: NonZeroU64,
    /// Pause after each MiB of a checkpoint, which leaves the disk to the logs.
    #[serde(with = "humantime_serde")]
    pub checkpoint_pause: Duration,
    /// Size at which the block log starts a new segment.
    pub segment_bytes: u64,
    /// Bounds disk use by deleting segments older than this many blocks, except those that a kept
    /// checkpoint needs. Off by default because deleted receipts can no longer be served; set it on
    /// nodes that serve no history. See `journal/storage-block-log.md`.
    pub retained_blocks: Option<u64>,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            checkpoint_interval: const { NonZeroU64::new(128).unwrap() },
            checkpoint_pause: Duration::from_millis(25),
            segment_bytes: DEFAULT_SEGMENT_BYTES,
            retained_blocks: None,
        }
    }
}
