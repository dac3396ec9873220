//! Serves the pages, blocks and headers of heights that only the archive has. A denial would tell a peer that its backfill may end without them.

use std::io;
use std::sync::{Arc, OnceLock};

use jonquil_engine::{
    FULL_PAGE_BLOCKS, FULL_PAGE_BYTES, MAX_UNPROVEN_PAGE_BYTES, PAGE_PART_BYTES, PagePart, PageSizeProof,
    SyncRequest, SyncResponse,
};
use jonquil_storage::BlockReader;
use jonquil_types::{
    CertifiedBlock, CertifiedHeader, ExecutionOutput, Height, MAX_CHAINED_HEADERS, encode_value,
};

use crate::ImportProgress;
use crate::headers::HeaderReader;
use crate::page::{PageKind, build_failure_response, is_full_page};
use crate::serving::{build_block_denial, log_error};

/// What a request for archived headers costs at least, because it may download a manifest.
const MANIFEST_COST_BYTES: usize = 256 << 10;

pub trait BlockArchive: Send + Sync {
    /// Returns the highest archived height up to `height`, or 0 if there is none.
    fn find_archived_height(&self, height: Height) -> Height;
    fn read_header(&self, height: Height) -> io::Result<Option<CertifiedHeader>>;
    /// For a peer that reads ascending heights.
    fn read_block(&self, height: Height) -> io::Result<Option<CertifiedBlock>>;
    /// Returns the verified commits of consecutive heights from `height` down. Only the first may exceed the limits.
    fn read_commits(
        &self,
        height: Height,
        max_count: u64,
        max_bytes: usize,
    ) -> io::Result<Vec<(CertifiedBlock, ExecutionOutput)>>;
}

/// Clones share the archive. A request may wait for it, so it holds no lock.
#[derive(Clone)]
pub struct ArchivedPageServer {
    blocks: BlockReader,
    headers: HeaderReader,
    archive: Arc<OnceLock<Box<dyn BlockArchive>>>,
    import_progress: Arc<OnceLock<Arc<ImportProgress>>>,
}

/// Each part reads the whole page again. Only a page with a block of several MiB has a second one.
fn read_part(
    archive: &dyn BlockArchive,
    kind: PageKind,
    height: Height,
    offset: u32,
) -> io::Result<PagePart> {
    let (mut page, mut block_count, mut size_proof) = (Vec::new(), 0, None);
    'page: while !is_full_page(block_count, page.len()) && block_count < height.0 {
        let next_height = height - block_count;
        if archive.find_archived_height(next_height) != next_height {
            break;
        }
        let commits = match archive.read_commits(
            next_height,
            FULL_PAGE_BLOCKS - block_count,
            FULL_PAGE_BYTES - page.len(),
        ) {
            Ok(commits) if !commits.is_empty() => commits,
            Err(error) if block_count == 0 => return Err(error),
            _ => break,
        };
        for (certified, output) in commits {
            let entry = match kind {
                PageKind::Commits => encode_value(&(&certified, &output)),
                PageKind::Blocks => encode_value(&certified),
            };
            let needs_proof = page.len() + entry.len() > MAX_UNPROVEN_PAGE_BYTES;
            if is_full_page(block_count, page.len()) || needs_proof && block_count > 0 {
                break 'page;
            }
            if needs_proof && offset == 0 {
                let CertifiedBlock { block, certificate } = certified;
                let (header, metadata) = (block.get_header().clone(), block.get_metadata().clone());
                size_proof = Some(Box::new(PageSizeProof { header, metadata, certificate }));
            }
            page.extend(entry);
            block_count += 1;
        }
    }
    if block_count == 0 {
        return Err(io::Error::other(format!("the archive no longer has height {height}")));
    }
    let [start, end] =
        [offset as usize, offset as usize + PAGE_PART_BYTES].map(|bound| bound.min(page.len()));
    let (page_bytes, block_count) = (page.len() as u32, block_count as u32);
    Ok(PagePart { height, offset, page_bytes, block_count, bytes: page[start..end].to_vec(), size_proof })
}

impl ArchivedPageServer {
    pub(crate) fn new(blocks: BlockReader, headers: HeaderReader) -> Self {
        Self { blocks, headers, archive: Arc::default(), import_progress: Arc::default() }
    }

    /// Only the first call counts.
    pub fn attach_archive(&self, archive: impl BlockArchive + 'static, import_progress: Arc<ImportProgress>) {
        self.import_progress.get_or_init(|| import_progress);
        self.archive.get_or_init(|| Box::new(archive));
    }

    pub(crate) fn find_unverifiable_height(&self, height: Height) -> Height {
        self.import_progress.get().map_or(Height(0), |progress| progress.find_unverifiable_height(height))
    }

    pub(crate) fn may_import(&self) -> bool {
        self.import_progress.get().is_some_and(|progress| progress.may_import())
    }

    pub(crate) fn find_archived_height(&self, height: Height) -> Height {
        self.archive.get().map_or(Height(0), |archive| archive.find_archived_height(height))
    }

    fn parse_request(&self, request: SyncRequest) -> Option<(PageKind, Height, u32)> {
        let (kind, height, offset, is_local) = match request {
            SyncRequest::Page { height, offset } => {
                (PageKind::Commits, height, offset, self.blocks.is_available(height))
            }
            SyncRequest::BlockPage { height, offset } => {
                (PageKind::Blocks, height, offset, self.blocks.has_block(height))
            }
            _ => return None,
        };
        (!is_local && self.is_archived(height)).then_some((kind, height, offset))
    }

    fn is_archived(&self, height: Height) -> bool {
        height > Height(0) && self.find_archived_height(height) == height
    }

    pub fn needs_archive(&self, request: SyncRequest) -> bool {
        match request {
            SyncRequest::Block(height) => !self.blocks.has_block(height) && self.is_archived(height),
            SyncRequest::Headers(height) => !self.blocks.has_block(height) && self.is_archived(height),
            SyncRequest::Ancestors(height) => {
                let missing_height = self.blocks.find_missing_block_height(height);
                missing_height > height - MAX_CHAINED_HEADERS as u64 && self.is_archived(missing_height)
            }
            _ => self.parse_request(request).is_some(),
        }
    }

    /// Returns `None` unless `request` needs the archive. Also returns the size of a page that was read.
    /// It is for a follower, which may have to execute every block. A validator restores a snapshot instead.
    pub fn handle_feed_request(&self, request: SyncRequest) -> Option<(SyncResponse, usize)> {
        let SyncRequest::Block(height) = request else { return self.handle_page_request(request) };
        let block = log_error(self.archive.get().filter(|_| self.needs_archive(request))?.read_block(height))
            .flatten();
        Some((block.map_or_else(|| build_block_denial(&self.blocks, height), SyncResponse::Block), 0))
    }

    fn handle_header_request(&self, request: SyncRequest) -> Option<(SyncResponse, usize)> {
        let (mut reader, bundles) = (self.headers.clone(), Some(&**self.archive.get()?));
        let response = match request {
            _ if !self.needs_archive(request) => return None,
            SyncRequest::Headers(height) => {
                SyncResponse::Headers { height, chain: reader.read_chain(height, bundles) }
            }
            SyncRequest::Ancestors(height) => {
                SyncResponse::Ancestors { height, headers: reader.read_ancestors(height, bundles) }
            }
            _ => return None,
        };
        Some((response, reader.take_read_bytes().max(MANIFEST_COST_BYTES)))
    }

    /// As [`Self::handle_feed_request`], without blocks.
    pub(crate) fn handle_page_request(&self, request: SyncRequest) -> Option<(SyncResponse, usize)> {
        let Some((kind, height, offset)) = self.parse_request(request) else {
            return self.handle_header_request(request);
        };
        Some(match read_part(&**self.archive.get()?, kind, height, offset) {
            Ok(part) => {
                let page_bytes = part.page_bytes as usize;
                (SyncResponse::Page(part), page_bytes)
            }
            // The read may have failed at its last byte.
            Err(error) => (build_failure_response(height, error), FULL_PAGE_BYTES),
        })
    }
}
