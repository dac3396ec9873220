//! Fork-join helpers. They run on the caller's thread alone, unless it has called [`start_helper_threads`].
//! No result depends on the number of threads; see `journal/execution-speed.md`.

use std::cell::Cell;
use std::cmp::Ordering;

use rayon::prelude::*;
use rayon::{ThreadPoolBuildError, ThreadPoolBuilder};

/// Smaller work stays on one thread, because waking the helpers costs CPU time. This is divided by the number of
/// helpers: a host with few cores has the least to spare.
const MIN_SHARED_ENTRY_COUNT: usize = 49_152;
/// The same where only the elapsed time counts.
const MIN_URGENT_ENTRY_COUNT: usize = 1024;
/// A smaller state is not worth the start of threads.
const MIN_PARALLEL_SLOT_COUNT: usize = 1 << 18;

thread_local! {
    static IS_WORK_SMALL: Cell<bool> = const { Cell::new(false) };
    /// Set on the threads of [`run_with_helpers`].
    static SHARES_SMALL_WORK: Cell<bool> = const { Cell::new(false) };
}

/// Gives the calling thread `helper_count` threads, for the life of the process. They share the roots of the
/// blocks that it executes and the writes of those that it applies. Call it at most once on a thread.
pub fn start_helper_threads(helper_count: usize) -> Result<(), ThreadPoolBuildError> {
    if helper_count > 0 {
        let builder = ThreadPoolBuilder::new().num_threads(helper_count + 1).use_current_thread();
        std::mem::forget(builder.thread_name(|_| "state-helper".to_owned()).build()?);
    }
    Ok(())
}

/// Runs `work`, for which the node waits, on up to `max_thread_count` new threads if its state has many slots.
pub fn run_with_helpers<R: Send>(
    slot_count: usize,
    max_thread_count: usize,
    work: impl FnOnce() -> R + Send,
) -> R {
    let build_pool = || {
        let thread_count = std::thread::available_parallelism().ok()?.get().min(max_thread_count);
        let builder =
            ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "state-load".to_owned());
        builder.start_handler(|_| SHARES_SMALL_WORK.set(true)).build().ok()
    };
    match (slot_count >= MIN_PARALLEL_SLOT_COUNT).then(build_pool).flatten() {
        Some(pool) => pool.install(work),
        None => work(),
    }
}

/// Decides whether this thread shares its next work, which changes about `entry_count` entries.
pub(crate) fn set_work_size(entry_count: usize) {
    let helper_count = rayon::current_thread_index().map_or(0, |_| rayon::current_num_threads() - 1);
    let is_urgent = SHARES_SMALL_WORK.get() && entry_count >= MIN_URGENT_ENTRY_COUNT;
    IS_WORK_SMALL.set(!is_urgent && entry_count * helper_count < MIN_SHARED_ENTRY_COUNT);
}

fn has_helpers() -> bool {
    !IS_WORK_SMALL.get() && rayon::current_thread_index().is_some()
}

pub(crate) fn run_both<A: Send, B: Send>(
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if has_helpers() { rayon::join(first, second) } else { (first(), second()) }
}

pub(crate) fn sort_items<T: Ord + Send>(items: &mut [T]) {
    if has_helpers() { items.par_sort_unstable() } else { items.sort_unstable() }
}

pub(crate) fn sort_items_by<T: Send>(items: &mut [T], compare: impl Fn(&T, &T) -> Ordering + Sync) {
    if has_helpers() { items.par_sort_unstable_by(compare) } else { items.sort_unstable_by(compare) }
}

/// Maps consecutive parts of `items`, in order. A part has about `part_length` items, and extends to the end of
/// a run of items for which `is_same_group` holds.
pub(crate) fn map_parts<T: Sync, R: Send>(
    mut items: &[T],
    part_length: usize,
    is_same_group: impl Fn(&T, &T) -> bool,
    map_part: impl Fn(&[T]) -> R + Sync,
) -> Vec<R> {
    let mut parts = Vec::new();
    while !items.is_empty() {
        let mut ends = part_length..items.len();
        let end = ends.find(|&end| !is_same_group(&items[end - 1], &items[end])).unwrap_or(items.len());
        parts.extend(items.split_off(..end));
    }
    if has_helpers() {
        parts.into_par_iter().with_max_len(1).map(&map_part).collect()
    } else {
        parts.into_iter().map(map_part).collect()
    }
}
