//! The worker for `Action::Backfill`, and the pages that it consumes.
//!
//! A page is the concatenated encodings of `(CertifiedBlock, ExecutionOutput)` for descending heights. Each block
//! must have the ID that the stored block above it names, so not even retired keys can forge one.

use borsh::{BorshDeserialize, BorshSerialize};
use jonquil_engine::{BackfillJob, Event, FULL_PAGE_BLOCKS, FULL_PAGE_BYTES, PageVerdict};
use jonquil_storage::{BackfillWriter, BlockReader, ChangeProofStore, StorageResult, discard_damage};
use jonquil_types::{BlockId, CertifiedBlock, CertifiedHeader, ExecutionOutput, Height};

type PageEntry = (CertifiedBlock, ExecutionOutput);

/// The next block to store.
#[derive(Clone, Copy)]
struct Target {
    height: Height,
    block_id: BlockId,
}

pub struct BackfillWorker {
    writer: BackfillWriter,
    blocks: BlockReader,
    change_proofs: ChangeProofStore,
    retained_blocks: Option<u64>,
    target: Option<Target>,
    /// The last height that was logged as unavailable.
    unavailable_height: Option<Height>,
}

fn is_full_page(block_count: u64, byte_count: usize) -> bool {
    block_count >= FULL_PAGE_BLOCKS || byte_count >= FULL_PAGE_BYTES
}

/// Returns the page that starts at `height`. It ends before a commit that is missing, damaged or without receipts.
pub(crate) fn read_page(blocks: &BlockReader, height: Height) -> StorageResult<Vec<u8>> {
    let (mut page, mut block_count) = (Vec::new(), 0);
    while !is_full_page(block_count, page.len())
        && let Some(output) = discard_damage(blocks.read_output(height - block_count))?.flatten()
        && let Some(certified) = discard_damage(blocks.read_block(height - block_count))?.flatten()
    {
        PageEntry::serialize(&(certified, output), &mut page).expect("writing to a Vec cannot fail");
        block_count += 1;
    }
    Ok(page)
}

impl BackfillWorker {
    pub(crate) fn new(
        writer: BackfillWriter,
        blocks: BlockReader,
        change_proofs: ChangeProofStore,
        retained_blocks: Option<u64>,
    ) -> Self {
        Self { writer, blocks, change_proofs, retained_blocks, target: None, unavailable_height: None }
    }

    /// Returns `Event::BackfillJobFinished`.
    pub fn handle_job(&mut self, job: BackfillJob) -> StorageResult<Event> {
        let (mut verdict, had_target) = (None, self.target.is_some());
        match job {
            BackfillJob::Scan => {
                self.writer.seal_segment()?;
                self.target = self.find_target(self.blocks.get_last_height().unwrap_or_default())?;
                if let Some(Target { height, .. }) = self.target {
                    tracing::info!(%height, "the backfill of missing blocks and receipts starts");
                }
            }
            BackfillJob::StorePage(parts) => verdict = Some(self.store_page(&parts.concat())?),
            BackfillJob::Suspend => self.suspend_backfill()?,
        }
        if self.target.is_none() {
            self.writer.seal_segment()?;
            if had_target {
                tracing::info!("the backfill is complete");
            }
        }
        let missing_height = self.target.map_or(Height(0), |target| target.height);
        Ok(Event::BackfillJobFinished { missing_height, verdict })
    }

    /// Whether `retained_blocks` keeps `height`.
    fn is_retained(&self, height: Height) -> bool {
        let last_height = self.blocks.get_last_height().unwrap_or_default();
        height > self.retained_blocks.map_or(Height(0), |block_count| last_height - block_count)
    }

    /// Finds the highest missing block up to `height`. If the commit that names its ID is damaged, that comes first.
    fn find_target(&self, height: Height) -> StorageResult<Option<Target>> {
        let missing_height = self.blocks.find_missing_height(height)?;
        if !self.is_retained(missing_height) {
            return Ok(None);
        }
        for height in (missing_height.0..=self.blocks.get_last_height().unwrap_or_default().0).map(Height) {
            let Some(commit) = discard_damage(self.blocks.read_commit(height))?.flatten() else { continue };
            return Ok(Some(match height == missing_height {
                true => Target { height, block_id: commit.header.compute_id() },
                false => Target { height: height - 1, block_id: commit.header.parent_id },
            }));
        }
        Ok(None)
    }

    /// Stores the entries up to the first that is invalid or not missing.
    fn store_page(&mut self, page: &[u8]) -> StorageResult<PageVerdict> {
        let (mut remainder, mut block_count) = (page, 0);
        while let Some(target) = self.target {
            let entry = PageEntry::deserialize(&mut remainder).ok();
            let Some((certified, output)) = entry.filter(|entry| self.is_valid_entry(entry, target)) else {
                return Ok(PageVerdict::Invalid);
            };
            self.writer.append_commit(&certified, &output)?;
            block_count += 1;
            let height = target.height - 1;
            if !self.is_retained(height) || self.blocks.find_missing_height(height)? != height {
                self.writer.seal_segment()?;
                self.target = self.find_target(height)?;
                break;
            }
            self.target = Some(Target { height, block_id: certified.block.get_header().parent_id });
            match (is_full_page(block_count, page.len() - remainder.len()), remainder.is_empty()) {
                (true, true) => break,
                // Padding would use up the rate.
                (true, false) => return Ok(PageVerdict::Invalid),
                (false, true) => return Ok(PageVerdict::Short),
                (false, false) => {}
            }
        }
        Ok(PageVerdict::Full)
    }

    fn is_valid_entry(
        &self,
        (CertifiedBlock { block, certificate }, output): &PageEntry,
        target: Target,
    ) -> bool {
        let (header, certificate) = (block.get_header().clone(), certificate.clone());
        let certified = CertifiedHeader { header, result: output.result, certificate };
        block.get_id() == target.block_id
            && self.change_proofs.get_history().verify_header(&certified).is_ok()
            && output.receipts.matches_result(block, &output.result)
    }

    fn suspend_backfill(&mut self) -> StorageResult<()> {
        self.target = self.target.filter(|target| self.is_retained(target.height));
        if let Some(Target { height, .. }) = self.target
            && self.unavailable_height.replace(height) != Some(height)
        {
            tracing::warn!(%height, "no reachable peer has this block with its receipts; the backfill will retry");
        }
        self.writer.seal_segment()
    }
}
