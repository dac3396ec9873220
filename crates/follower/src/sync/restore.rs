//! Restores an upstream's checkpoint, and stores the blocks before it that the replay set needs. The data
//! directory is then the same as a validator's.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::{StreamExt, stream};
use jonquil_engine::{Event, ExecutionJob, SnapshotManifest, SyncRequest, SyncResponse};
use jonquil_types::{BlockRecord, Height};
use tokio::time::sleep;

use super::{BLOCK_WINDOW, Synchronizer};

/// Chunks that are requested at once.
const CHUNK_WINDOW: usize = 16;
const BLOCK_LOG_POLL_INTERVAL: Duration = Duration::from_millis(5);

impl Synchronizer {
    /// Tries the offer of each upstream. If none completes, the committed state stays as it was.
    pub(super) async fn restore_snapshot(&mut self) -> Result<()> {
        self.upstreams.fetch_changes_from_all().await;
        for (source, manifest) in self.upstreams.fetch_manifests().await {
            let header = &manifest.checkpoint.header;
            if header.height <= self.height || header.height > self.halt_height {
                continue;
            }
            tracing::info!(height = %header.height, chunk_count = manifest.chunk_count, "restoring a snapshot");
            (self.ports.perform_job)(ExecutionJob::BeginRestore(manifest.clone()))?;
            if self.restore_chunks(source, &manifest).await? && self.store_history(&manifest).await? {
                (self.ports.perform_job)(ExecutionJob::FinishRestore)?;
                self.metrics.restored_snapshots += 1;
                self.move_tip(header.height, header.compute_id());
                break;
            }
            self.upstreams.suspend_upstream(source, "its snapshot is incomplete");
            (self.ports.perform_job)(ExecutionJob::AbortRestore)?;
        }
        Ok(())
    }

    /// Returns whether every chunk was valid. All come from the sender of the manifest: its chunk count is
    /// not certified, and a false one would make the chunks of an honest upstream invalid.
    async fn restore_chunks(&mut self, source: usize, manifest: &Arc<SnapshotManifest>) -> Result<bool> {
        let (upstreams, height) = (self.upstreams.clone(), manifest.checkpoint.header.height);
        let send_request = |index| upstreams.send_request(source, SyncRequest::Chunk { height, index });
        let mut responses = stream::iter(0..manifest.chunk_count).map(send_request).buffered(CHUNK_WINDOW);
        for index in 0..manifest.chunk_count {
            let Some(Some(SyncResponse::Chunk { bytes: Some(bytes), .. })) = responses.next().await else {
                return Ok(false);
            };
            let event = (self.ports.perform_job)(ExecutionJob::RestoreChunk { index, bytes })?;
            if !matches!(event, Some(Event::ChunkRestored { is_valid: true, .. })) {
                upstreams.reject_upstream(
                    source,
                    anyhow!("chunk {index} of the snapshot at height {height} is not valid"),
                );
                return Ok(false);
            }
            self.publish_status();
        }
        Ok(true)
    }

    /// Returns whether the block log durably holds the history up to the checkpoint.
    async fn store_history(&mut self, manifest: &SnapshotManifest) -> Result<bool> {
        let (upstreams, last_height) = (self.upstreams.clone(), manifest.checkpoint.header.height);
        let mut first_height = manifest.history_header.height;
        // Blocks that this node has executed are kept, with their receipts.
        if self.ports.block_reader.get_earliest_height().is_some_and(|earliest| earliest <= first_height) {
            first_height = first_height.max(self.height + 1);
        }
        for proof in upstreams.get_history().get_proofs() {
            (self.ports.write_record)(BlockRecord::ChangeProof(proof.clone()))?;
        }
        let heights = stream::iter(first_height.0..=last_height.0).map(Height);
        let mut blocks = heights.map(|height| upstreams.fetch_block(height)).buffered(BLOCK_WINDOW as usize);
        while let Some(result) = blocks.next().await {
            let Ok(certified) = result else { return Ok(false) };
            (self.ports.write_record)(BlockRecord::Commit { certified, output: None })?;
            self.publish_status();
        }
        while self.ports.block_reader.get_synced_height() != last_height {
            sleep(BLOCK_LOG_POLL_INTERVAL).await;
        }
        Ok(true)
    }
}
