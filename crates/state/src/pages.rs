//! Growable arrays that allocate page by page, so that growth never copies a whole array.

use std::ops::Range;

use prefetch_index::prefetch_index;

use crate::parallel::clone_items;
use crate::record::{MAX_RECORD_BYTES, Record, Slot, get_record_length};
use crate::tree::LEAF_SLOTS;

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
const LOOKAHEAD_DISTANCE: usize = 24;

/// Pairs each of `items` with a later one, whose memory the caller prefetches.
pub(crate) fn iter_with_lookahead<T>(items: &[T]) -> impl Iterator<Item = (&T, &T)> {
    items
        .iter()
        .enumerate()
        .map(|(index, item)| (item, items.get(index + LOOKAHEAD_DISTANCE).unwrap_or(item)))
}

fn prefetch_bytes(bytes: &[u8]) {
    (0..bytes.len()).step_by(CACHE_LINE_BYTES).for_each(|offset| prefetch_index(bytes, offset));
    prefetch_index(bytes, bytes.len().saturating_sub(1));
}

#[derive(Default)]
pub(crate) struct PagedArray<T> {
    pages: Vec<Vec<T>>,
}

impl<T: Clone + Send + Sync> Clone for PagedArray<T> {
    fn clone(&self) -> Self {
        Self { pages: clone_items(&self.pages) }
    }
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
#[derive(Default)]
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

impl Clone for RecordArray {
    fn clone(&self) -> Self {
        Self { pages: clone_items(&self.pages), slot_count: self.slot_count }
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

    /// Prefetches the page headers of `runs` and then their records. Each run is inside one leaf.
    pub fn prefetch_runs(&self, runs: impl Iterator<Item = Range<Slot>> + Clone) {
        runs.clone().for_each(|slots| self.prefetch_header(slots.start));
        runs.for_each(|slots| prefetch_bytes(self.get_encoded_run(slots)));
    }

    /// Like [`Self::prefetch_runs`], but only for the first and the last cache line of each record, which needs no branch.
    pub fn prefetch_records(&self, slots: impl Iterator<Item = Slot> + Clone) {
        slots.clone().for_each(|slot| self.prefetch_header(slot));
        for bytes in slots.map(|slot| self.get_encoded(slot)) {
            prefetch_index(bytes, 0);
            prefetch_index(bytes, bytes.len() - 1);
        }
    }

    #[inline]
    fn prefetch_header(&self, slot: Slot) {
        prefetch_index(&self.pages, slot as usize / PAGE_SLOTS);
    }

    #[inline]
    pub fn get_record(&self, slot: Slot) -> Record<'_> {
        Record::decode_trusted(self.get_encoded(slot))
    }

    /// Replaces or appends the records of `slots`, which are inside one leaf and start at or before the end.
    pub fn set_encoded_run(&mut self, slots: Range<Slot>, encoded: &[u8]) {
        let page_index = slots.start as usize / PAGE_SLOTS;
        if page_index == self.pages.len() {
            // Neighbouring pages tend to have the same size.
            let length = self.pages.last().map_or(0, |page| page.bytes.len());
            let bytes = Vec::with_capacity(length);
            self.pages.push(RecordPage { bytes, offsets: Default::default() });
        }
        self.slot_count = self.slot_count.max(slots.end);
        self.pages[page_index].replace_records(slots.start as usize % PAGE_SLOTS, slots.len(), encoded);
    }

    pub fn truncate_slots(&mut self, slot_count: u32) {
        self.slot_count = slot_count;
        self.pages.truncate((slot_count as usize).div_ceil(PAGE_SLOTS));
        if let Some(page) = self.pages.get_mut(slot_count as usize / PAGE_SLOTS) {
            for index in slot_count as usize % PAGE_SLOTS..PAGE_SLOTS {
                let offsets = &mut page.offsets[index / LEAF_LENGTH][index % LEAF_LENGTH..];
                offsets[1] = offsets[0];
            }
        }
    }

    pub fn push_encoded(&mut self, encoded: &[u8]) {
        self.set_encoded_run(self.slot_count..self.slot_count + 1, encoded);
    }

    /// Moves the records of `other` to the end. The slot count must be a multiple of `PAGE_SLOTS`.
    pub fn append_array(&mut self, other: Self) {
        debug_assert!((self.slot_count as usize).is_multiple_of(PAGE_SLOTS));
        self.pages.extend(other.pages);
        self.slot_count += other.slot_count;
    }
}
