//! Growable arrays that allocate page by page, so that growth never copies a whole array.

use std::ops::Range;

use crate::record::{MAX_RECORD_BYTES, Record, Slot};

const CACHE_LINE_BYTES: usize = 64;
const PAGE_ELEMENTS: usize = 4096;
/// Small, because a record that changes its length moves the rest of its page.
pub(crate) const PAGE_SLOTS: usize = 64;
/// Pages grow by this much at a time: doubling would waste a third of the largest array.
const PAGE_GROWTH_BYTES: usize = 256;
const _: () = assert!(PAGE_SLOTS * MAX_RECORD_BYTES <= u16::MAX as usize);

/// Reads every cache line of `slices`, which are non-empty, so that the cache misses overlap.
pub(crate) fn prefetch_bytes<'a>(slices: impl Iterator<Item = &'a [u8]>) {
    let slices: Vec<&[u8]> = slices.collect();
    let read_lines = |bytes: &[u8]| {
        bytes.iter().step_by(CACHE_LINE_BYTES).fold(bytes[bytes.len() - 1], |sum, byte| sum ^ byte)
    };
    std::hint::black_box(slices.into_iter().fold(0, |sum, bytes| sum ^ read_lines(bytes)));
}

#[derive(Clone, Default)]
pub(crate) struct PagedArray<T> {
    pages: Vec<Vec<T>>,
}

impl<T: Copy + Default> PagedArray<T> {
    pub fn get_element(&self, index: u32) -> T {
        self.pages[index as usize / PAGE_ELEMENTS][index as usize % PAGE_ELEMENTS]
    }

    /// Grows the array if `index` is past its end.
    pub fn set_element(&mut self, index: u32, element: T) {
        let (page_index, offset) = (index as usize / PAGE_ELEMENTS, index as usize % PAGE_ELEMENTS);
        if page_index >= self.pages.len() {
            self.pages.resize_with(page_index + 1, Vec::new);
        }
        let page = &mut self.pages[page_index];
        if offset >= page.len() {
            page.resize((offset + 1).next_power_of_two(), T::default());
        }
        page[offset] = element;
    }
}

/// Consecutive encoded records. Record `i` is `bytes[offsets[i]..offsets[i + 1]]`.
#[derive(Clone)]
struct RecordPage {
    bytes: Vec<u8>,
    offsets: [u16; PAGE_SLOTS + 1],
}

/// Variable-length records by slot, packed without padding.
#[derive(Clone, Default)]
pub(crate) struct RecordArray {
    pages: Vec<RecordPage>,
    slot_count: u32,
}

impl RecordPage {
    fn get_range(&self, index: usize) -> Range<usize> {
        self.offsets[index].into()..self.offsets[index + 1].into()
    }

    fn replace_record(&mut self, index: usize, encoded: &[u8]) {
        let range = self.get_range(index);
        if range.len() != encoded.len() {
            let old_length = self.bytes.len();
            let new_length = old_length - range.len() + encoded.len();
            if new_length > self.bytes.capacity() {
                self.bytes.reserve_exact(new_length.next_multiple_of(PAGE_GROWTH_BYTES) - old_length);
            }
            self.bytes.resize(old_length.max(new_length), 0);
            self.bytes.copy_within(range.end..old_length, range.start + encoded.len());
            self.bytes.truncate(new_length);
            for offset in &mut self.offsets[index + 1..] {
                *offset = *offset - range.len() as u16 + encoded.len() as u16;
            }
        }
        self.bytes[range.start..][..encoded.len()].copy_from_slice(encoded);
    }
}

impl RecordArray {
    pub fn get_slot_count(&self) -> u32 {
        self.slot_count
    }

    pub fn get_encoded(&self, slot: Slot) -> &[u8] {
        let page = &self.pages[slot as usize / PAGE_SLOTS];
        &page.bytes[page.get_range(slot as usize % PAGE_SLOTS)]
    }

    /// Returns the concatenated records of `slots`, which must be non-empty and inside one page.
    pub fn get_encoded_run(&self, slots: Range<Slot>) -> &[u8] {
        let page = &self.pages[slots.start as usize / PAGE_SLOTS];
        let first = slots.start as usize % PAGE_SLOTS;
        &page.bytes[page.offsets[first].into()..page.offsets[first + slots.len()].into()]
    }

    pub fn get_record(&self, slot: Slot) -> Record<'_> {
        Record::decode_trusted(self.get_encoded(slot))
    }

    /// Replaces the record in `slot`, or appends one if `slot` equals the slot count.
    pub fn set_encoded(&mut self, slot: Slot, encoded: &[u8]) {
        if slot == self.slot_count {
            self.slot_count += 1;
            if (slot as usize).is_multiple_of(PAGE_SLOTS) {
                // Neighbouring pages tend to have the same size.
                let capacity = self.pages.last().map_or(0, |page| page.bytes.len());
                let bytes = Vec::with_capacity(capacity);
                self.pages.push(RecordPage { bytes, offsets: [0; PAGE_SLOTS + 1] });
            }
        }
        self.pages[slot as usize / PAGE_SLOTS].replace_record(slot as usize % PAGE_SLOTS, encoded);
    }

    /// Moves the records of `other` to the end. The slot count must be a multiple of `PAGE_SLOTS`.
    pub fn append_array(&mut self, other: Self) {
        debug_assert!((self.slot_count as usize).is_multiple_of(PAGE_SLOTS));
        self.pages.extend(other.pages);
        self.slot_count += other.slot_count;
    }
}
