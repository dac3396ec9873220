//! Growable arrays that allocate page by page, so that growth never copies a whole array.

use std::ops::Range;

use prefetch_index::prefetch_index;

use crate::record::{MAX_RECORD_BYTES, Record, Slot, get_record_length};

const CACHE_LINE_BYTES: usize = 64;
const PAGE_ELEMENTS: usize = 4096;
/// Small, because a record that changes its length moves the rest of its page.
pub(crate) const PAGE_SLOTS: usize = 16;
/// Pages grow by this much at a time: doubling would waste a third of the largest array.
const PAGE_GROWTH_BYTES: usize = 128;
const _: () = assert!(PAGE_SLOTS * MAX_RECORD_BYTES <= u16::MAX as usize);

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

/// Consecutive encoded records. Record `i` is `bytes[offsets[i]..offsets[i + 1]]`. The header fills one cache line.
#[repr(align(64))]
struct RecordPage {
    bytes: Vec<u8>,
    offsets: [u16; PAGE_SLOTS + 1],
}

/// Keeps the spare capacity, without which the first write to a page of the copy would reallocate it.
impl Clone for RecordPage {
    fn clone(&self) -> Self {
        let mut bytes = Vec::with_capacity(self.bytes.capacity());
        bytes.extend_from_slice(&self.bytes);
        Self { bytes, offsets: self.offsets }
    }
}

/// Variable-length records by slot, packed without padding.
#[derive(Clone, Default)]
pub(crate) struct RecordArray {
    pages: Vec<RecordPage>,
    slot_count: u32,
}

impl RecordPage {
    fn get_range(&self, first_index: usize, record_count: usize) -> Range<usize> {
        self.offsets[first_index].into()..self.offsets[first_index + record_count].into()
    }

    fn replace_records(&mut self, first_index: usize, record_count: usize, encoded: &[u8]) {
        let range = self.get_range(first_index, record_count);
        if range.len() != encoded.len() {
            let old_length = self.bytes.len();
            let new_length = old_length - range.len() + encoded.len();
            if new_length > self.bytes.capacity() {
                self.bytes.reserve_exact(new_length.next_multiple_of(PAGE_GROWTH_BYTES) - old_length);
            }
            self.bytes.resize(old_length.max(new_length), 0);
            self.bytes.copy_within(range.end..old_length, range.start + encoded.len());
            self.bytes.truncate(new_length);
            for offset in &mut self.offsets[first_index + record_count..] {
                *offset = *offset - range.len() as u16 + encoded.len() as u16;
            }
        }
        self.bytes[range.start..][..encoded.len()].copy_from_slice(encoded);
        let mut length = 0;
        for offset in &mut self.offsets[first_index + 1..first_index + record_count] {
            length += get_record_length(&encoded[length..]);
            *offset = (range.start + length) as u16;
        }
    }
}

impl RecordArray {
    pub fn get_slot_count(&self) -> u32 {
        self.slot_count
    }

    pub fn get_encoded(&self, slot: Slot) -> &[u8] {
        let page = &self.pages[slot as usize / PAGE_SLOTS];
        &page.bytes[page.get_range(slot as usize % PAGE_SLOTS, 1)]
    }

    /// Returns the concatenated records of `slots`, which are inside one page. Slots past the end are empty.
    pub fn get_encoded_run(&self, slots: Range<Slot>) -> &[u8] {
        let page = self.pages.get(slots.start as usize / PAGE_SLOTS);
        page.map_or(&[], |page| &page.bytes[page.get_range(slots.start as usize % PAGE_SLOTS, slots.len())])
    }

    /// Prefetches the page headers of `runs` and then their records. Each run is inside one page.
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

    /// Prefetches what `set_encoded_run` touches for each run and its new length in bytes.
    pub fn prefetch_writes(&self, writes: impl Iterator<Item = (Range<Slot>, usize)> + Clone) {
        writes.clone().for_each(|(slots, _)| self.prefetch_header(slots.start));
        for (slots, length) in writes {
            let (old_bytes, page_end) =
                (self.get_encoded_run(slots.clone()), slots.end.next_multiple_of(PAGE_SLOTS as Slot));
            prefetch_bytes(if old_bytes.len() == length {
                old_bytes
            } else {
                self.get_encoded_run(slots.start..page_end)
            });
        }
    }

    fn prefetch_header(&self, slot: Slot) {
        prefetch_index(&self.pages, slot as usize / PAGE_SLOTS);
    }

    pub fn get_record(&self, slot: Slot) -> Record<'_> {
        Record::decode_trusted(self.get_encoded(slot))
    }

    /// Replaces or appends the records of `slots`, which are inside one page and start at or before the end.
    pub fn set_encoded_run(&mut self, slots: Range<Slot>, encoded: &[u8]) {
        let page_index = slots.start as usize / PAGE_SLOTS;
        if page_index == self.pages.len() {
            // Neighbouring pages tend to have the same size.
            let length = self.pages.last().map_or(0, |page| page.bytes.len());
            let bytes = Vec::with_capacity((length + 1).next_multiple_of(PAGE_GROWTH_BYTES));
            self.pages.push(RecordPage { bytes, offsets: [0; PAGE_SLOTS + 1] });
        }
        self.slot_count = self.slot_count.max(slots.end);
        self.pages[page_index].replace_records(slots.start as usize % PAGE_SLOTS, slots.len(), encoded);
    }

    pub fn truncate_slots(&mut self, slot_count: u32) {
        self.slot_count = slot_count;
        self.pages.truncate((slot_count as usize).div_ceil(PAGE_SLOTS));
        if let Some(page) = self.pages.get_mut(slot_count as usize / PAGE_SLOTS) {
            let offsets = &mut page.offsets[slot_count as usize % PAGE_SLOTS..];
            page.bytes.truncate(offsets[0].into());
            offsets.fill(offsets[0]);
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
