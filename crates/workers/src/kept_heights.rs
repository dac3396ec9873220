//! Decides which heights the backfill must have in the block log.
//!
//! They are those of `retained_blocks`, those that a start from a checkpoint reads, and every one that the archive lacks.

use std::iter::successors;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use jonquil_storage::{BlockReader, CheckpointStore};
use jonquil_types::Height;
use parking_lot::Mutex;
use rangemap::RangeSet;

/// The fetch of the archive's gaps pauses at this many unarchived or fetched blocks below the retention, or at
/// `retained_blocks` if that is more. They would otherwise fill the disk while uploads or deletions fail.
const MIN_UPLOAD_BACKLOG: u64 = 1 << 14;

/// Returns the heights of the bundle that contains a height.
type BundleLayout = fn(Height) -> Range<Height>;

/// Whether the archiver has searched the archives for bundles to import since the node could last verify more of them.
#[derive(Default)]
pub struct ImportProgress {
    requested_search: AtomicU64,
    finished_search: AtomicU64,
    /// Whether the node has a block and has fetched the tiles, without which a search verifies no bundle.
    can_verify_bundles: AtomicBool,
    /// The heights of the bundles that the archives list and the catalog has never had. `None` before the first listing.
    unrecorded_heights: Mutex<Option<RangeSet<Height>>>,
    /// The searches since the last scan can verify every bundle up to this height. A restore does not raise it.
    scanned_height: AtomicU64,
    /// Whether the archives may lack heights that count as archived.
    is_catalog_unconfirmed: AtomicBool,
    /// Whether a stop may have interrupted the first import, so that the lowest archived height is not final.
    may_resume_import: AtomicBool,
    /// The lowest archived height that an earlier process has found lost.
    lost_start_height: OnceLock<Height>,
    has_finished_search: AtomicBool,
    /// Returns whether the node has left the validator set.
    removal_check: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    /// Set while the backfill must wait for its uploads.
    bundle_layout: Mutex<Option<BundleLayout>>,
}

impl ImportProgress {
    /// Call it before a search, and pass the result to `finish_search` if the search has had no error.
    pub fn start_search(&self) -> u64 {
        self.requested_search.load(SeqCst)
    }

    pub fn finish_search(&self, search_number: u64) {
        self.finished_search.store(search_number, SeqCst);
        self.has_finished_search.store(true, SeqCst);
    }

    pub fn set_unrecorded_heights(&self, heights: RangeSet<Height>) {
        *self.unrecorded_heights.lock() = Some(heights);
    }

    /// Returns the highest height up to `height` that an archive may have in a bundle that no search can verify yet, or
    /// 0. A former validator may lack the tiles of any height.
    pub(crate) fn find_unverifiable_height(&self, height: Height) -> Height {
        let scanned_height =
            Height(if self.is_former_validator() { 0 } else { self.scanned_height.load(SeqCst) });
        let Some(heights) = &*self.unrecorded_heights.lock() else { return height };
        let highest_range = heights.iter().rfind(|range| range.start <= height);
        highest_range
            .map(|range| height.min(range.end - 1))
            .filter(|it| *it > scanned_height)
            .unwrap_or_default()
    }

    /// Call it after `set_can_verify_bundles` of the same job.
    pub(crate) fn set_scanned_height(&self, height: Height) {
        self.scanned_height.store(height.0, SeqCst);
    }

    /// `is_removed` runs for each denial, because the node may have been added again. Only the first call counts.
    pub fn attach_removal_check(&self, is_removed: impl Fn() -> bool + Send + Sync + 'static) {
        self.removal_check.get_or_init(|| Box::new(is_removed));
    }

    /// A former validator never catches up, so it gets no further block or tile that would let it import more.
    fn is_former_validator(&self) -> bool {
        self.has_finished_search.load(SeqCst)
            && self.removal_check.get().is_some_and(|is_removed| is_removed())
    }

    /// The backfill is pending while it is set. Clear it after the lost heights have left the catalog.
    pub fn set_catalog_unconfirmed(&self, is_unconfirmed: bool) {
        self.is_catalog_unconfirmed.store(is_unconfirmed, SeqCst);
    }

    /// While it is set, the backfill of a node that does not extend its history is pending until the import has ended.
    pub fn set_may_resume_import(&self, may_resume: bool) {
        self.may_resume_import.store(may_resume, SeqCst);
    }

    pub fn may_resume_import(&self) -> bool {
        self.may_resume_import.load(SeqCst)
    }

    /// The heights from `height` on count as gaps, also for a node that does not extend its history. Only the first call
    /// counts.
    pub fn set_lost_start_height(&self, height: Height) {
        self.lost_start_height.get_or_init(|| height);
    }

    /// With a `layout`, the backfill is pending until the archive has each complete bundle with a fetched block. `None`
    /// ends that wait for the blocks that have been fetched so far.
    pub fn set_upload_wait(&self, layout: Option<BundleLayout>) {
        *self.bundle_layout.lock() = layout;
    }

    pub(crate) fn request_search(&self) {
        self.requested_search.fetch_add(1, SeqCst);
    }

    /// Call it after any `request_search` of the same job.
    pub(crate) fn set_can_verify_bundles(&self, can_verify: bool) {
        self.can_verify_bundles.store(can_verify, SeqCst);
    }

    /// Whether the archive may have heights that the node has yet to record.
    pub(crate) fn may_import(&self) -> bool {
        let awaits_tiles = !self.can_verify_bundles.load(SeqCst) && !self.is_former_validator();
        awaits_tiles || !self.is_finished()
    }

    fn is_finished(&self) -> bool {
        self.finished_search.load(SeqCst) == self.requested_search.load(SeqCst)
    }
}

pub(crate) type ArchivedHeights = Box<dyn Fn() -> RangeSet<Height> + Send + Sync>;

pub(crate) struct HeightPolicy {
    blocks: BlockReader,
    checkpoints: CheckpointStore,
    retained_blocks: Option<u64>,
    /// Whether heights below the lowest stored or archived one count.
    pub(crate) extends_history: bool,
    pub(crate) limits_upload_backlog: bool,
    /// Set during the first pass over the tiles, and during a later one that has gained hashes. The gaps wait for it,
    /// because an import needs the tiles, and may fill the gaps without the peers' bandwidth.
    pub(crate) is_fetching_tiles: bool,
    pub(crate) archived_heights: OnceLock<ArchivedHeights>,
    /// The lowest of `archived_heights` when that was set. The archiver may find it lost before the first `compute_heights`.
    pub(crate) initial_archived_height: OnceLock<Option<Height>>,
    pub(crate) import_progress: Arc<ImportProgress>,
    /// The lowest height that this process has found stored or archived. A later loss must not raise it.
    lowest_height: Height,
    /// Whether the running import began with no archived height below the stored ones, as after a lost disk.
    is_first_import: bool,
    /// The fetched heights that the archive lacked at the last `compute_heights`.
    unarchived_heights: RangeSet<Height>,
    awaits_uploads: bool,
    /// The heights of the checkpoints, and the first height that each needs. Both are newest first.
    required_heights: (Vec<Height>, Vec<Height>),
}

/// The state of the block log and the archive at one moment.
#[derive(Default)]
pub(crate) struct KeptHeights {
    /// The heights that the block log keeps whatever the archive has.
    pub(crate) local: RangeSet<Height>,
    /// `local`, and those gaps of the archive that may be fetched now.
    pub(crate) fetchable: RangeSet<Height>,
    pub(crate) missing: RangeSet<Height>,
    /// The missing heights that the archive has and that no start reads. They are not lost if no peer has them.
    pub(crate) optional: RangeSet<Height>,
    /// Whether an import or a listing may still supply or reveal a missing height, or the archiver must make room for one
    /// or upload a fetched one.
    pub(crate) awaits_archive: bool,
}

pub(crate) fn count_heights(heights: &RangeSet<Height>) -> u64 {
    heights.iter().map(|range| range.end.0 - range.start.0).sum()
}

fn compute_max_backlog(retained_blocks: Option<u64>) -> u64 {
    retained_blocks.unwrap_or(u64::MAX).max(MIN_UPLOAD_BACKLOG)
}

/// Returns how many blocks the fetch of the archive's gaps in `heights` may keep on the disk at once.
pub fn count_backlog_blocks(
    archived: &RangeSet<Height>,
    heights: Range<Height>,
    retained_blocks: Option<u64>,
) -> u64 {
    count_heights(&subtract_heights(&build_range(heights.start, heights.end - 1), archived))
        .min(compute_max_backlog(retained_blocks))
}

fn build_range(first_height: Height, last_height: Height) -> RangeSet<Height> {
    Some(first_height.max(Height(1))..last_height + 1).filter(|range| !range.is_empty()).into_iter().collect()
}

pub(crate) fn subtract_heights(left: &RangeSet<Height>, right: &RangeSet<Height>) -> RangeSet<Height> {
    left.iter().flat_map(|range| right.gaps(range)).collect()
}

impl HeightPolicy {
    pub(crate) fn new(
        blocks: BlockReader,
        checkpoints: CheckpointStore,
        retained_blocks: Option<u64>,
    ) -> Self {
        Self {
            blocks,
            checkpoints,
            retained_blocks,
            extends_history: true,
            limits_upload_backlog: true,
            is_fetching_tiles: false,
            archived_heights: OnceLock::new(),
            initial_archived_height: OnceLock::new(),
            import_progress: Arc::default(),
            lowest_height: Height(u64::MAX),
            is_first_import: false,
            unarchived_heights: RangeSet::new(),
            awaits_uploads: false,
            required_heights: Default::default(),
        }
    }

    pub(crate) fn compute_heights(&mut self) -> KeptHeights {
        // In this order, because a block is committed, then archived, then deleted, and an import records before it ends.
        let (last_height, is_imported) =
            (self.blocks.get_last_height().unwrap_or_default(), self.import_progress.is_finished());
        let is_catalog_unconfirmed = self.import_progress.is_catalog_unconfirmed.load(SeqCst);
        let resumes_import = !is_imported && self.import_progress.may_resume_import();
        let available = self.blocks.get_available_heights();
        let archived = self.archived_heights.get().map(|get_heights| get_heights());
        let (stored_height, earliest_height) =
            (self.blocks.get_lowest_height(), self.blocks.get_earliest_height().unwrap_or(last_height + 1));
        let mut first_height = match self.retained_blocks {
            Some(block_count) => {
                (last_height - block_count + 1).min(self.find_required_height(earliest_height))
            }
            None => Height(1),
        };
        if !self.extends_history {
            first_height = first_height.max(stored_height.unwrap_or_default());
        }
        let local = build_range(first_height, last_height);
        let Some(archived) = archived else {
            let missing = subtract_heights(&local, &available);
            return KeptHeights { fetchable: local.clone(), local, missing, ..KeptHeights::default() };
        };
        let lowest_heights = stored_height.into_iter().chain(archived.first().map(|range| range.start));
        let lowest_heights = lowest_heights.chain(self.import_progress.lost_start_height.get().copied());
        let lowest_heights = lowest_heights.chain(self.initial_archived_height.get().copied().flatten());
        self.lowest_height = lowest_heights.fold(self.lowest_height, Height::min);
        let archive_start = if self.extends_history { Height(1) } else { self.lowest_height };
        let gaps = subtract_heights(&build_range(archive_start, first_height - 1), &archived);
        let max_backlog = compute_max_backlog(self.retained_blocks);
        let backfilled = self.blocks.get_backfilled_heights();
        self.update_upload_wait(&(&backfilled & &available), &available, &archived);
        let fetched = &backfilled & &build_range(Height(1), first_height - 1);
        let backlog = &(&gaps & &available) | &fetched;
        let is_paused =
            self.limits_upload_backlog && (self.is_fetching_tiles || count_heights(&backlog) >= max_backlog);
        // The replacement of a damaged block adds little to the backlog.
        let fetchable_gaps =
            &gaps & &build_range(if is_paused { earliest_height } else { Height(1) }, last_height);
        let (missing, fetchable) =
            (subtract_heights(&(&local | &gaps), &available), &local | &fetchable_gaps);
        let has_older_bundle = archived.first().is_some_and(|range| Some(range.start) < stored_height);
        self.is_first_import = !is_imported && (self.is_first_import || !has_older_bundle);
        // Only that import tells where the archive starts, and so which heights are gaps.
        let awaits_archive = is_catalog_unconfirmed
            || self.awaits_uploads
            || (self.is_first_import || resumes_import) && archive_start > Height(1)
            || !subtract_heights(&missing, if is_imported { &fetchable } else { &archived }).is_empty();
        let optional =
            &(&missing & &archived) & &build_range(Height(1), self.find_required_height(earliest_height) - 1);
        KeptHeights { local, fetchable, missing, optional, awaits_archive }
    }

    /// A partial bundle is not awaited, because only its deletion uploads it. Only a newly fetched height begins the
    /// wait, so that the commit that completes such a bundle does not.
    fn update_upload_wait(
        &mut self,
        fetched: &RangeSet<Height>,
        available: &RangeSet<Height>,
        archived: &RangeSet<Height>,
    ) {
        let (heights, held) = (subtract_heights(fetched, archived), available | archived);
        let has_new_height = !subtract_heights(&heights, &self.unarchived_heights).is_empty();
        let has_complete_bundle = |get_bundle_heights: BundleLayout| {
            heights.iter().any(|range| {
                successors(Some(get_bundle_heights(range.start)), |bundle| {
                    Some(get_bundle_heights(bundle.end))
                })
                .take_while(|bundle| bundle.start < range.end)
                .any(|bundle| held.gaps(&bundle).next().is_none())
            })
        };
        let layout = *self.import_progress.bundle_layout.lock();
        self.awaits_uploads =
            (self.awaits_uploads || has_new_height) && layout.is_some_and(has_complete_bundle);
        self.unarchived_heights = heights;
    }

    /// Returns the lowest height that a start may read. `earliest_height` begins the newest run of stored blocks, and
    /// no start passes a gap below it from an older checkpoint or from the genesis.
    fn find_required_height(&mut self, earliest_height: Height) -> Height {
        let heights = self.checkpoints.list_heights();
        if heights != self.required_heights.0 {
            let read_required_height = |height: &Height| {
                Some(self.checkpoints.open_checkpoint(*height).ok()?.get_metadata().get_required_height())
            };
            self.required_heights =
                (heights.clone(), heights.iter().filter_map(read_required_height).collect());
        }
        match &self.required_heights.1[..] {
            [] => earliest_height,
            [newest, older @ ..] => {
                older.last().map_or(*newest, |oldest| earliest_height.max(*oldest).min(*newest))
            }
        }
    }
}
