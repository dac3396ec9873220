//! The worker for `Action::Serve`. What it cannot read intact, it reports as unavailable.

use std::collections::BTreeSet;
use std::sync::Arc;

use jonquil_engine::{SnapshotManifest, SyncRequest, SyncResponse};
use jonquil_state::MAX_PROVEN_HEIGHTS;
use jonquil_storage::{BlockReader, ChangeProofStore, CheckpointStore, StorageError};
use jonquil_types::Height;
use parking_lot::Mutex;

use crate::headers::HeaderReader;
use crate::open_checkpoints::{OpenCheckpointRegistry, OpenCheckpoints};
use crate::page::{PageKind, PageServer, build_failure_response};
use crate::retention::NeededHeight;
use crate::{ArchivedPageServer, BlockProver};

/// The size of the tiles that one block proof typically verifies.
const PROOF_COST_BYTES: usize = 128 << 10;

pub struct ServingWorker {
    blocks: BlockReader,
    headers: HeaderReader,
    prover: BlockProver,
    /// The block proofs since the last `take_cost_bytes`.
    proof_count: usize,
    checkpoints: CheckpointStore,
    change_proofs: ChangeProofStore,
    pages: PageServer,
    archived_pages: ArchivedPageServer,
    /// The size of the pages from the archive since the last `take_cost_bytes`.
    archived_bytes: usize,
    open_checkpoints: Arc<Mutex<OpenCheckpoints>>,
    registry: OpenCheckpointRegistry,
    needed_height: NeededHeight,
    /// Stored checkpoints with a damaged or unreadable chunk, which are no longer offered.
    damaged_heights: BTreeSet<Height>,
}

pub(crate) fn log_error<T>(result: Result<T, impl std::fmt::Display>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!("cannot serve a peer: {error}")).ok()
}

pub(crate) fn build_block_denial(blocks: &BlockReader, height: Height) -> SyncResponse {
    // After a start at a lower height, the deleted blocks may lie above the last one.
    let stored_height = blocks.find_stored_height(Height(u64::MAX));
    let earliest_height = blocks.find_earliest_height(stored_height).unwrap_or(Height(1));
    SyncResponse::BlockUnavailable { height, earliest_height }
}

impl ServingWorker {
    pub(crate) fn new(
        blocks: BlockReader,
        headers: HeaderReader,
        prover: BlockProver,
        checkpoints: CheckpointStore,
        change_proofs: ChangeProofStore,
        needed_height: NeededHeight,
        registry: OpenCheckpointRegistry,
    ) -> Self {
        Self {
            pages: PageServer::new(blocks.clone()),
            archived_pages: ArchivedPageServer::new(blocks.clone(), headers.clone()),
            archived_bytes: 0,
            blocks,
            headers,
            prover,
            proof_count: 0,
            checkpoints,
            change_proofs,
            open_checkpoints: registry.add_worker(),
            registry,
            needed_height,
            damaged_heights: BTreeSet::new(),
        }
    }

    /// Returns an independent worker on the same files.
    pub fn create_copy(&self) -> Self {
        let copy = Self::new(
            self.blocks.clone(),
            self.headers.clone(),
            self.prover.clone(),
            self.checkpoints.clone(),
            self.change_proofs.clone(),
            self.needed_height.clone(),
            self.registry.clone(),
        );
        Self { archived_pages: self.archived_pages.clone(), ..copy }
    }

    /// All copies of this worker share it.
    pub fn get_archived_pages(&self) -> &ArchivedPageServer {
        &self.archived_pages
    }

    /// Returns the cost of the last response for a rate limit, given its encoded size. The first part of a page
    /// costs the verification of the whole page.
    pub fn take_cost_bytes(&mut self, response_bytes: usize) -> usize {
        let proof_bytes = std::mem::take(&mut self.proof_count) * PROOF_COST_BYTES;
        let page_bytes = self.pages.take_verified_bytes() + std::mem::take(&mut self.archived_bytes);
        response_bytes.max(page_bytes + self.headers.take_read_bytes() + proof_bytes)
    }

    /// Like `handle_peer_request`, for a caller that does not distinguish its peers.
    pub fn handle_request(&mut self, request: SyncRequest) -> SyncResponse {
        self.handle_peer_request(0, request)
    }

    /// Returns the content of the `Message::SyncResponse` for the requester, which `peer_id` identifies.
    pub fn handle_peer_request(&mut self, peer_id: u64, request: SyncRequest) -> SyncResponse {
        if let Some((response, page_bytes)) = self.archived_pages.handle_page_request(request) {
            self.archived_bytes += page_bytes;
            return response;
        }
        match request {
            SyncRequest::Block(height) => match log_error(self.blocks.read_block(height)).flatten() {
                Some(certified) => {
                    self.record_block_read(peer_id, height);
                    SyncResponse::Block(certified)
                }
                None => build_block_denial(&self.blocks, height),
            },
            SyncRequest::Manifest => {
                let heights = self.checkpoints.list_served_heights();
                self.damaged_heights.retain(|height| heights.contains(height));
                SyncResponse::Manifest(
                    heights.into_iter().find_map(|height| self.build_manifest(height)).map(Arc::new),
                )
            }
            SyncRequest::ChangeProofs(first_epoch) => {
                SyncResponse::ChangeProofs(self.change_proofs.get_history().list_proofs(first_epoch))
            }
            SyncRequest::Page { height, offset } => self.serve_local_page(PageKind::Commits, height, offset),
            SyncRequest::BlockPage { height, offset } => {
                self.serve_local_page(PageKind::Blocks, height, offset)
            }
            SyncRequest::Headers(height) => {
                SyncResponse::Headers { height, chain: self.headers.read_chain(height, None) }
            }
            SyncRequest::Ancestors(height) => {
                SyncResponse::Ancestors { height, headers: self.headers.read_ancestors(height, None) }
            }
            SyncRequest::BlockProof(height) => {
                let first_height = height.max(self.prover.accumulator.get_first_height());
                let heights = (0..MAX_PROVEN_HEIGHTS as u64).map(|offset| first_height + offset);
                self.proof_count += 1;
                let proof =
                    self.prover.prove_heights(heights).filter(|proof| proof.anchor.header.height >= height);
                SyncResponse::BlockProof { height, proof: proof.map(Box::new) }
            }
            SyncRequest::Tile(id) => match log_error(self.prover.accumulator.read_hashes(id)) {
                Some(hashes) => SyncResponse::Tile { id, hashes },
                // An empty tile would be a denial. This response matches no request, which is then repeated.
                None => SyncResponse::PageUnavailable { height: Height(0), next_height: Height(0) },
            },
            SyncRequest::Chunk { height, index } => {
                SyncResponse::Chunk { height, index, bytes: self.read_chunk(peer_id, height, index) }
            }
        }
    }

    /// Returns `prefix` and the encoded block of a `SyncResponse::Block`, without decoding and hashing its transactions.
    pub fn read_encoded_block(&mut self, peer_id: u64, height: Height, prefix: &[u8]) -> Option<Vec<u8>> {
        let bytes = self.blocks.read_encoded_block(height, prefix).ok()??;
        self.record_block_read(peer_id, height);
        Some(bytes)
    }

    fn record_block_read(&self, peer_id: u64, height: Height) {
        self.needed_height.record_height(height);
        self.open_checkpoints.lock().record_block_read(peer_id, height);
    }

    /// A denial also offers the next archived height. It denies no height that an import may still supply, or that
    /// the archive lists although this node cannot import it.
    fn serve_local_page(&mut self, kind: PageKind, height: Height, offset: u32) -> SyncResponse {
        let mut response = self.pages.serve_part(kind, height, offset);
        if let SyncResponse::PageUnavailable { next_height, .. } = &mut response {
            // In this order, because an import records before it ends.
            let unverifiable_height = self.archived_pages.find_unverifiable_height(height);
            let may_import = self.archived_pages.may_import();
            *next_height = self.archived_pages.find_archived_height(height).max(*next_height);
            // An import covers no height above the last one, but a node without a block has yet to restore.
            if may_import
                && self.blocks.get_last_height().is_none_or(|last_height| *next_height < last_height)
            {
                *next_height = height;
            } else if unverifiable_height == height {
                return build_failure_response(
                    height,
                    format_args!("the archive may have height {height}, which this node has not imported"),
                );
            }
            *next_height = unverifiable_height.max(*next_height);
        }
        response
    }

    fn build_manifest(&mut self, height: Height) -> Option<SnapshotManifest> {
        if self.damaged_heights.contains(&height) {
            return None;
        }
        let mut open_checkpoints = self.open_checkpoints.lock();
        let checkpoint = log_error(open_checkpoints.open_checkpoint(height, &self.checkpoints))??;
        let (metadata, chunk_count) = (checkpoint.get_metadata().clone(), checkpoint.get_chunk_count());
        let first_commit = log_error(self.blocks.read_commit(metadata.get_required_height()))??;
        Some(SnapshotManifest {
            checkpoint: metadata.certified?,
            chunk_count: chunk_count.try_into().ok()?,
            history_header: first_commit.header,
            history_certificate: first_commit.certificate,
        })
    }

    fn read_chunk(&mut self, peer_id: u64, height: Height, index: u32) -> Option<Vec<u8>> {
        let mut open_checkpoints = self.open_checkpoints.lock();
        let result = log_error(open_checkpoints.open_checkpoint(height, &self.checkpoints))??
            .read_chunk(index as usize);
        open_checkpoints.record_chunk_read(peer_id, height);
        self.needed_height.record_height(height + 1);
        if result.as_ref().is_err_and(StorageError::is_file_fault)
            && self.checkpoints.list_served_heights().contains(&height)
        {
            self.damaged_heights.insert(height);
        }
        log_error(result)?
    }
}
