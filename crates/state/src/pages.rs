//! Growable arrays that allocate page by page, so that growth never copies a whole array.

use std::hint::select_unpredictable;
use std::ops::Range;

use prefetch_index::prefetch_index;

use crate::leaves::LeafBatch;
use crate::parallel::run_both;
use crate::record::{MAX_RECORD_BYTES, Record, Slot, get_record_length};
use crate::tree::{LEAF_SLOTS, Layout};

const CACHE_LINE_BYTES: usize = 64;
const PAGE_ELEMENTS: usize = 4096;
/// Small, because a leaf that outgrows its space moves the rest of its page.
pub(crate) const PAGE_SLOTS: usize = 16;
const LEAF_LENGTH: usize = LEAF_SLOTS as usize;
/// The space of a leaf is a multiple of this, and never shrinks, so that most changes of length move no other leaf.
const LEAF_GROWTH_BYTES: usize = 32;
const _: () = assert!(PAGE_SLOTS * (MAX_RECORD_BYTES + LEAF_GROWTH_BYTES) <= u16::MAX as usize);

/// Runs of records that are prefetched together; they fit in the first-level cache.
pub(crate) const PREFETCH_BATCH_LENGTH: usize = 64;
/// The iterations of a short loop that one access to main memory takes.
pub(crate) const LOOKAHEAD_DISTANCE: usize = 24;

/// Pairs each of `items` with a later one, whose memory the caller prefetches.
pub(crate) fn iter_with_lookahead<T>(items: &[T]) -> impl Iterator<Item = (&T, &T)> {
    items
        .iter()
        .enumerate()
        .map(|(index, item)| (item, items.get(index + LOOKAHEAD_DISTANCE).unwrap_or(item)))
}

/// As `partition_point`, for `items` that are in no cache. It overlaps the misses of each three steps.
#[inline]
pub(crate) fn find_partition_point<T>(items: &[T], is_below: impl Fn(&T) -> bool) -> usize {
    let mut range = 0..items.len();
    while !range.is_empty() {
        let Range { start, end } = range;
        let get_pivot = |eighths: usize| start + (end - start) * eighths / 8;
        (1..8).for_each(|eighths| prefetch_index(items, get_pivot(eighths)));
        let eighths = [4, 2, 1].into_iter().fold(0, |eighths, step| {
            select_unpredictable(is_below(&items[get_pivot(eighths + step)]), eighths + step, eighths)
        });
        range = get_pivot(eighths) + usize::from(eighths > 0)..get_pivot(eighths + 1);
    }
    range.start
}

pub(crate) fn prefetch_bytes(bytes: &[u8]) {
    (0..bytes.len()).step_by(CACHE_LINE_BYTES).for_each(|offset| prefetch_index(bytes, offset));
    prefetch_index(bytes, bytes.len().saturating_sub(1));
}

#[derive(Clone, Default)]
pub(crate) struct PagedArray<T> {
    pages: Vec<Vec<T>>,
}

impl<T: Copy + Default> PagedArray<T> {
    /// An element that was never written is `None` or the default.
    pub fn get_element(&self, index: u32) -> Option<&T> {
        self.pages.get(index as usize / PAGE_ELEMENTS)?.get(index as usize % PAGE_ELEMENTS)
    }

    /// Grows the array if `index` is past its end.
    pub fn get_element_mut(&mut self, index: u32) -> &mut T {
        let (page_index, offset) = (index as usize / PAGE_ELEMENTS, index as usize % PAGE_ELEMENTS);
        if page_index >= self.pages.len() {
            self.pages.resize_with(page_index + 1, Vec::new);
        }
        let page = &mut self.pages[page_index];
        if offset >= page.len() {
            page.resize((offset + 1).next_power_of_two(), T::default());
        }
        &mut page[offset]
    }

    /// Prefetches the first cache line of an element.
    pub fn prefetch_element(&self, index: u32) {
        if let Some(page) = self.pages.get(index as usize / PAGE_ELEMENTS) {
            prefetch_index(page, index as usize % PAGE_ELEMENTS);
        }
    }
}

/// Consecutive leaves, each followed by spare bytes. The header fills one cache line.
#[derive(Clone)]
#[repr(align(64))]
struct RecordPage {
    bytes: Vec<u8>,
    /// Record `i` of a leaf is `bytes[offsets[leaf][i]..offsets[leaf][i + 1]]`.
    offsets: [[u16; LEAF_LENGTH + 1]; PAGE_SLOTS / LEAF_LENGTH],
}

/// Variable-length records by slot.
#[derive(Clone, Default)]
pub(crate) struct RecordArray {
    pages: Vec<RecordPage>,
    slot_count: u32,
}

impl RecordPage {
    #[inline]
    fn get_range(&self, first_index: usize, record_count: usize) -> Range<usize> {
        let offsets = &self.offsets[first_index / LEAF_LENGTH][first_index % LEAF_LENGTH..];
        offsets[0].into()..offsets[record_count].into()
    }

    /// Moves the later leaves, if leaf `leaf_index` would otherwise overlap them when it ends at `end`.
    fn reserve_space(&mut self, leaf_index: usize, end: usize) {
        let (page_length, later_leaves) = (self.bytes.len(), &mut self.offsets[leaf_index + 1..]);
        let limit = later_leaves.first().map_or(page_length, |offsets| offsets[0].into());
        if end >= limit {
            let growth = (end + 1 - limit).next_multiple_of(LEAF_GROWTH_BYTES);
            // Doubling would waste a third of the largest array.
            self.bytes.reserve_exact(growth);
            self.bytes.resize(page_length + growth, 0);
            self.bytes.copy_within(limit..page_length, limit + growth);
            later_leaves.as_flattened_mut().iter_mut().for_each(|offset| *offset += growth as u16);
        }
    }

    fn replace_records(&mut self, first_index: usize, record_count: usize, encoded: &[u8]) {
        let (leaf_index, range) = (first_index / LEAF_LENGTH, self.get_range(first_index, record_count));
        let leaf_end = usize::from(self.offsets[leaf_index][LEAF_LENGTH]);
        self.reserve_space(leaf_index, leaf_end - range.len() + encoded.len());
        if range.end < leaf_end {
            self.bytes.copy_within(range.end..leaf_end, range.start + encoded.len());
        }
        self.bytes[range.start..][..encoded.len()].copy_from_slice(encoded);
        let (ends, later_ends) =
            self.offsets[leaf_index][first_index % LEAF_LENGTH + 1..].split_at_mut(record_count);
        let mut length = 0;
        for end in ends {
            length += get_record_length(&encoded[length..]);
            *end = (range.start + length) as u16;
        }
        later_ends.iter_mut().for_each(|end| *end = *end - range.len() as u16 + encoded.len() as u16);
    }
}

/// Writes `batches` to `pages`, the first of which has `first_slot`.
fn write_pages(pages: &mut [RecordPage], first_slot: usize, batches: &[LeafBatch], layout: Layout) {
    if let (lower @ [_, ..], upper) = batches.split_at(batches.len() / 2) {
        let middle_slot = upper[0].indexes[0] as usize * LEAF_LENGTH / PAGE_SLOTS * PAGE_SLOTS;
        let (lower_pages, upper_pages) = pages.split_at_mut((middle_slot - first_slot) / PAGE_SLOTS);
        run_both(
            || write_pages(lower_pages, first_slot, lower, layout),
            || write_pages(upper_pages, middle_slot, upper, layout),
        );
    } else if let [batch] = batches {
        let locate_leaf = |&index: &u32| {
            let slots = layout.get_slots(index, LEAF_SLOTS);
            ((slots.start as usize - first_slot) / PAGE_SLOTS, slots.start as usize % PAGE_SLOTS, slots.len())
        };
        let groups =
            batch.indexes.chunks(PREFETCH_BATCH_LENGTH).map(|indexes| indexes.iter().map(locate_leaf));
        for (leaves, start) in groups.zip((0..).step_by(PREFETCH_BATCH_LENGTH)) {
            leaves.clone().for_each(|(page, ..)| prefetch_index(&*pages, page));
            for (page, first_index, count) in leaves.clone() {
                prefetch_bytes(&pages[page].bytes[pages[page].get_range(first_index, count)]);
            }
            for ((page, first_index, count), offset) in leaves.zip(start..) {
                pages[page].replace_records(first_index, count, batch.get_leaf(offset));
            }
        }
    }
}

impl RecordArray {
    pub fn with_capacity(slot_count: u32) -> Self {
        Self {
            pages: Vec::with_capacity((slot_count as usize / PAGE_SLOTS + 1).next_power_of_two()),
            slot_count: 0,
        }
    }

    pub fn get_slot_count(&self) -> u32 {
        self.slot_count
    }

    #[inline]
    pub fn get_encoded(&self, slot: Slot) -> &[u8] {
        let page = &self.pages[slot as usize / PAGE_SLOTS];
        &page.bytes[page.get_range(slot as usize % PAGE_SLOTS, 1)]
    }

    /// Returns the concatenated records of `slots`, which are inside one leaf. Slots past the end are empty.
    #[inline]
    pub fn get_encoded_run(&self, slots: Range<Slot>) -> &[u8] {
        let page = self.pages.get(slots.start as usize / PAGE_SLOTS);
        page.map_or(&[], |page| &page.bytes[page.get_range(slots.start as usize % PAGE_SLOTS, slots.len())])
    }

    /// Prefetches the page headers of `slots`, and then the first and the last cache line of each record.
    pub fn prefetch_records(&self, slots: impl Iterator<Item = Slot> + Clone) {
        slots.clone().for_each(|slot| self.prefetch_header(slot));
        for bytes in slots.map(|slot| self.get_encoded(slot)) {
            prefetch_index(bytes, 0);
            prefetch_index(bytes, bytes.len() - 1);
        }
    }

    #[inline]
    pub fn prefetch_header(&self, slot: Slot) {
        prefetch_index(&self.pages, slot as usize / PAGE_SLOTS);
    }

    #[inline]
    pub fn get_record(&self, slot: Slot) -> Record<'_> {
        Record::decode_trusted(self.get_encoded(slot))
    }

    /// The new slots are empty until they are written.
    fn extend_slots(&mut self, slot_count: u32) {
        // Neighbouring pages tend to have the same size.
        let length = self.pages.last().map_or(0, |page| page.bytes.len());
        let build_page = || RecordPage { bytes: Vec::with_capacity(length), offsets: Default::default() };
        self.pages.resize_with((slot_count as usize).div_ceil(PAGE_SLOTS), build_page);
        self.slot_count = slot_count;
    }

    /// No two of `batches` share a page. `layout` is the one after the write.
    pub fn write_leaves(&mut self, batches: &[LeafBatch], layout: Layout) {
        self.extend_slots(layout.slot_count);
        write_pages(&mut self.pages, 0, batches, layout);
    }

    pub fn push_encoded(&mut self, encoded: &[u8]) {
        let slot = self.slot_count as usize;
        self.extend_slots(self.slot_count + 1);
        self.pages[slot / PAGE_SLOTS].replace_records(slot % PAGE_SLOTS, 1, encoded);
    }

    /// Moves the records of `other` to the end. The slot count must be a multiple of `PAGE_SLOTS`.
    pub fn append_array(&mut self, other: Self) {
        debug_assert!((self.slot_count as usize).is_multiple_of(PAGE_SLOTS));
        self.pages.extend(other.pages);
        self.slot_count += other.slot_count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partition_point_is_found_at_each_index() {
        for length in 0..600 {
            let items = Vec::from_iter(0..length);
            assert!(
                (0..=length)
                    .all(|expected| find_partition_point(&items, |item| *item < expected) == expected)
            );
        }
    }
}
