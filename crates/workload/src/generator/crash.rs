//! A market crash: every maker cancels all quotes at its start, and two orders sweep a book that was filled before.

use super::sweeps::{build_sells, build_sweep};
use super::{BATCH_ITEM_COUNT, Content};
use crate::population::Population;

const SWEEP_DEPTH: u64 = 50_000;
const SWEEP_COUNT: u64 = 2;
/// One block has work for only one sweep, and would truncate the other.
const SWEEP_INTERVAL_US: u64 = 1_000_000;
/// The market's other takers fill some sells before the sweeps do.
const SPARE_SELL_COUNT: u64 = 5000;

/// Returns the transactions of a crash at `start_s` with their `at_us`, in ascending order. The sells take the first
/// four fifths of the time before it.
pub(super) fn generate_crash(
    start_s: u64,
    cancels: impl Iterator<Item = Content>,
    population: &Population,
) -> Vec<(u64, Content)> {
    let start_us = start_s * 1_000_000;
    let batch_count = (SWEEP_COUNT * SWEEP_DEPTH + SPARE_SELL_COUNT) / BATCH_ITEM_COUNT as u64;
    // These indexes are above those of the periodic sweeps, so the order IDs differ.
    let shift_index = |index: u64| index + (1 << 40);
    let sells = (0..batch_count).map(|index| {
        (
            start_us * 4 / 5 * index / batch_count,
            build_sells(shift_index(index), BATCH_ITEM_COUNT as u8, population),
        )
    });
    let sweeps = (0..SWEEP_COUNT).map(|index| {
        (start_us + index * SWEEP_INTERVAL_US, build_sweep(shift_index(index), SWEEP_DEPTH, population))
    });
    sells.chain(cancels.map(|cancel| (start_us, cancel))).chain(sweeps).collect()
}
