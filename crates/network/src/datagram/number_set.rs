//! Detects repeated packet and frame numbers in bounded memory.

use std::ops::Range;

use rangemap::RangeSet;

/// Beyond `MAX_RANGES` ranges, the numbers of the lowest gap count as contained.
#[derive(Default)]
pub(super) struct NumberSet<const MAX_RANGES: usize>(RangeSet<u64>);

impl<const MAX_RANGES: usize> NumberSet<MAX_RANGES> {
    pub(super) fn contains_number(&self, number: u64) -> bool {
        number == u64::MAX || self.0.contains(&number)
    }

    /// Returns whether `number` is new.
    pub(super) fn insert_number(&mut self, number: u64) -> bool {
        if self.contains_number(number) {
            return false;
        }
        self.0.insert(number..number + 1);
        if self.0.len() > MAX_RANGES
            && let Some(second) = self.0.iter().nth(1)
        {
            self.0.insert(0..second.start);
        }
        true
    }

    /// Returns the successor of the highest number, or 0.
    pub(super) fn get_end(&self) -> u64 {
        self.0.last().map_or(0, |range| range.end)
    }

    /// Returns the length of the longest run of missing numbers from `start` on.
    pub(super) fn find_longest_gap(&self, start: u64) -> u64 {
        self.0.gaps(&(start..self.get_end())).map(|gap| gap.end - gap.start).max().unwrap_or(0)
    }

    pub(super) fn list_highest_ranges(&self, range_count: usize) -> Vec<Range<u64>> {
        self.0.iter().rev().take(range_count).cloned().collect()
    }
}
