//! The sealed segments by height. A lookup is logarithmic in the number of groups, and then scans one group.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use jonquil_types::Height;
use rangemap::{RangeMap, RangeSet};

use super::segment::{GroupId, SegmentRange, is_backfilled};

#[derive(Default)]
pub(super) struct Group {
    pub heights: RangeSet<Height>,
    /// `None` until the directory of a summarized group is listed.
    pub segments: Option<Vec<SegmentRange>>,
    /// Whether the catalog file has `heights`.
    pub is_summarized: bool,
    /// Whether this process has probed it since its last segment was sealed.
    pub is_probed: bool,
}

#[derive(Default)]
pub(super) struct SealedSegments {
    pub groups: BTreeMap<GroupId, Group>,
    /// Segments overlap where heights were written again.
    groups_by_height: RangeMap<Height, BTreeSet<GroupId>>,
    pub heights: RangeSet<Height>,
}

/// Returns the parts of `left` that are not in `right`.
pub(super) fn subtract_heights(left: &RangeSet<Height>, right: &RangeSet<Height>) -> Vec<Range<Height>> {
    left.iter().flat_map(|heights| right.gaps(heights)).collect()
}

impl SealedSegments {
    pub fn insert_summary(&mut self, id: GroupId, heights: RangeSet<Height>) {
        self.set_heights(id, heights).is_summarized = true;
    }

    pub fn set_segments(&mut self, id: GroupId, segments: Vec<SegmentRange>) {
        let heights = segments.iter().filter_map(|range| range.to_heights()).collect();
        self.set_heights(id, heights).segments = Some(segments);
    }

    pub fn insert_segment(&mut self, range: SegmentRange) {
        let id = GroupId::for_sequence(range.sequence);
        let mut heights = self.groups.entry(id).or_default().heights.clone();
        heights.extend(range.to_heights());
        self.set_heights(id, heights).segments.get_or_insert_default().push(range);
    }

    fn set_heights(&mut self, id: GroupId, heights: RangeSet<Height>) -> &mut Group {
        let old_heights = std::mem::take(&mut self.groups.entry(id).or_default().heights);
        for removed in subtract_heights(&old_heights, &heights) {
            self.update_holders(removed, |holders| holders.remove(&id));
        }
        for added in subtract_heights(&heights, &old_heights) {
            self.update_holders(added, |holders| holders.insert(id));
        }
        let group = self.groups.entry(id).or_default();
        group.heights = heights;
        group
    }

    fn update_holders(&mut self, heights: Range<Height>, update: impl Fn(&mut BTreeSet<GroupId>) -> bool) {
        let gaps = self.groups_by_height.gaps(&heights).map(|gap| (gap, BTreeSet::new()));
        let overlaps = (self.groups_by_height.overlapping(&heights)).map(|(part, holders)| {
            (part.start.max(heights.start)..part.end.min(heights.end), holders.clone())
        });
        for (part, mut holders) in Vec::from_iter(gaps.chain(overlaps)) {
            update(&mut holders);
            if holders.is_empty() {
                self.heights.remove(part.clone());
                self.groups_by_height.remove(part);
            } else {
                self.heights.insert(part.clone());
                self.groups_by_height.insert(part, holders);
            }
        }
    }

    /// Returns the groups that have any of `heights`.
    pub fn find_groups(&self, heights: Range<Height>) -> BTreeSet<GroupId> {
        self.groups_by_height.overlapping(heights).flat_map(|(_, holders)| holders).copied().collect()
    }

    pub fn needs_listing(&self, id: GroupId) -> bool {
        self.groups.get(&id).is_some_and(|group| group.segments.is_none())
    }

    /// Returns no segment of a group that needs a listing.
    pub fn get_segments(&self, id: GroupId) -> &[SegmentRange] {
        self.groups.get(&id).and_then(|group| group.segments.as_deref()).unwrap_or_default()
    }

    pub fn find_segment(&self, sequence: u64) -> Option<SegmentRange> {
        self.get_segments(GroupId::for_sequence(sequence))
            .iter()
            .find(|range| range.sequence == sequence)
            .copied()
    }

    /// Returns the segments with `height`: the live ones and then the backfilled ones, each newest first.
    pub fn find_copies(&self, height: Height) -> Vec<SegmentRange> {
        let segments =
            self.groups_by_height.get(&height).into_iter().flatten().flat_map(|id| self.get_segments(*id));
        let mut copies = Vec::from_iter(segments.filter(|range| range.contains_height(height)).copied());
        copies.sort_unstable_by_key(|range| (is_backfilled(range.sequence), Reverse(range.sequence)));
        copies
    }

    /// Whether the group has a directory of its own, to which no writer will add a segment.
    pub fn is_closed(&self, id: GroupId) -> bool {
        let next_id = self.groups.range(GroupId(id.0 + 1)..).next().map(|(next_id, _)| *next_id);
        id.has_directory() && next_id.is_some_and(|next_id| next_id.is_backfilled() == id.is_backfilled())
    }
}
