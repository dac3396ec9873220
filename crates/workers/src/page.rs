//! The pages of a backfill, and the side that serves them.
//!
//! A page is the concatenated encodings of `(CertifiedBlock, ExecutionOutput)` for descending heights, or those of
//! `CertifiedBlock` alone.

use std::collections::VecDeque;

use jonquil_engine::{
    FULL_PAGE_BLOCKS, FULL_PAGE_BYTES, MAX_UNPROVEN_PAGE_BYTES, PAGE_PART_BYTES, PagePart, PageSizeProof,
    SyncResponse,
};
use jonquil_storage::{BlockReader, CommitExtents, StorageError, StorageResult};
use jonquil_types::Height;

/// Pages whose extents are kept until their last part is served. Beyond it the least recently used is dropped.
const MAX_OPEN_PAGES: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PageKind {
    Commits,
    /// Blocks without their results and receipts.
    Blocks,
}

pub(crate) struct PageServer {
    blocks: BlockReader,
    /// The pages are keyed by their kind and their first height.
    open_pages: VecDeque<((PageKind, Height), CommitExtents)>,
    verified_bytes: usize,
}

pub(crate) fn is_full_page(block_count: u64, byte_count: usize) -> bool {
    block_count >= FULL_PAGE_BLOCKS || byte_count >= FULL_PAGE_BYTES
}

/// The response offers `height` itself, which the requester counts as a failure and no denial.
pub(crate) fn build_failure_response(height: Height, error: impl std::fmt::Display) -> SyncResponse {
    tracing::warn!("cannot serve a peer: {error}");
    SyncResponse::PageUnavailable { height, next_height: height }
}

impl PageServer {
    pub(crate) fn new(blocks: BlockReader) -> Self {
        Self { blocks, open_pages: VecDeque::new(), verified_bytes: 0 }
    }

    pub(crate) fn take_verified_bytes(&mut self) -> usize {
        std::mem::take(&mut self.verified_bytes)
    }

    pub(crate) fn serve_part(&mut self, kind: PageKind, height: Height, offset: u32) -> SyncResponse {
        self.read_part(kind, height, offset).unwrap_or_else(|error| build_failure_response(height, error))
    }

    pub(crate) fn read_part(
        &mut self,
        kind: PageKind,
        height: Height,
        offset: u32,
    ) -> StorageResult<SyncResponse> {
        let index = self.open_pages.iter().position(|(key, _)| *key == (kind, height));
        let extents = match index.and_then(|index| self.open_pages.remove(index)) {
            Some((_, extents)) => extents,
            None => self.locate_page(kind, height)?,
        };
        let (page_bytes, end) = (extents.get_size(), offset as usize + PAGE_PART_BYTES);
        if page_bytes == 0 {
            return Ok(SyncResponse::PageUnavailable {
                height,
                next_height: self.find_next_height(kind, height),
            });
        }
        let bytes = self.blocks.read_extents(&extents, offset as usize..end)?;
        let block_count = extents.get_commit_count() as u32;
        if end < page_bytes {
            self.open_pages.truncate(MAX_OPEN_PAGES - 1);
            self.open_pages.push_front(((kind, height), extents));
        }
        let needs_proof = offset == 0 && page_bytes > MAX_UNPROVEN_PAGE_BYTES;
        let size_proof = if needs_proof { self.read_size_proof(height)? } else { None };
        let page_bytes = page_bytes as u32;
        Ok(SyncResponse::Page(PagePart { height, offset, page_bytes, block_count, bytes, size_proof }))
    }

    fn read_size_proof(&mut self, height: Height) -> StorageResult<Option<Box<PageSizeProof>>> {
        let Some((metadata, commit)) = self.blocks.read_metadata(height)? else { return Ok(None) };
        self.verified_bytes += commit.header.body_bytes as usize;
        Ok(Some(Box::new(PageSizeProof { header: commit.header, metadata, certificate: commit.certificate })))
    }

    /// The page ends before a commit that is missing, damaged or without receipts, or that needs a page of its own.
    fn locate_page(&mut self, kind: PageKind, height: Height) -> StorageResult<CommitExtents> {
        let mut page = CommitExtents::default();
        while !is_full_page(page.get_commit_count(), page.get_size()) {
            match self.locate_commit(kind, height - page.get_commit_count()) {
                Ok(Some(commit))
                    if page.get_size() == 0
                        || page.get_size() + commit.get_size() <= MAX_UNPROVEN_PAGE_BYTES =>
                {
                    page.append_commits(commit)
                }
                // An empty page would deny a height that may be intact.
                Err(error) if page.get_size() == 0 => return Err(error),
                _ => break,
            }
        }
        Ok(page)
    }

    /// Returns the highest height below `height` that may be intact, or 0. The requester holds this node to that offer.
    fn find_next_height(&mut self, kind: PageKind, mut height: Height) -> Height {
        loop {
            let readable_height = match kind {
                PageKind::Commits => self.blocks.find_available_height(height - 1),
                PageKind::Blocks => self.blocks.find_block_height(height - 1),
            };
            height = readable_height.max(self.blocks.find_unreadable_height(height - 1));
            if height == Height(0) || !matches!(self.locate_commit(kind, height), Ok(None)) {
                return height;
            }
        }
    }

    fn locate_commit(&mut self, kind: PageKind, height: Height) -> StorageResult<Option<CommitExtents>> {
        let result = match kind {
            PageKind::Commits => self.blocks.locate_commit(height),
            PageKind::Blocks => self.blocks.locate_block(height),
        };
        match result {
            Err(StorageError::Damaged { .. }) => Ok(None),
            result => Ok(result?.inspect(|commit| self.verified_bytes += commit.get_size())),
        }
    }
}
