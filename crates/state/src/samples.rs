//! A sorted sample of the keys, from which ordered searches follow the key list.
//!
//! A sample stores only the start of its key, and ties are resolved from the records, which a `BTreeMap` cannot do.
//! So every call needs records that hold the keys of all samples.

use crate::index::KeyHash;
use crate::pages::{RecordArray, find_partition_point};
use crate::parallel::{map_parts, sort_items_by};
use crate::record::{SENTINEL, Slot, build_sort_prefix};

/// A longer segment is split in half.
const MAX_SEGMENT_LENGTH: usize = if cfg!(test) { 4 } else { 128 };

const HEAD_WORD_COUNT: usize = if cfg!(test) { 2 } else { 5 };

/// The first 44 bytes of a key. They tell apart the keys that begin with the same address.
type Prefix = ([u64; HEAD_WORD_COUNT], u32);

#[derive(Clone, Copy)]
pub(crate) struct Sample {
    head: [u64; HEAD_WORD_COUNT],
    tail: u32,
    slot: Slot,
}

pub(crate) struct SearchKey<'a> {
    prefix: Prefix,
    key: &'a [u8],
}

#[derive(Clone, Default)]
pub(crate) struct KeySamples {
    /// No segment is empty.
    segments: Vec<Vec<Sample>>,
    /// The first sample of each segment.
    first_samples: Vec<Sample>,
}

/// The two samples between which a key lies.
#[derive(Clone, Copy)]
pub(crate) struct SampleInterval {
    /// The slot of the greatest sample below the key, or the sentinel.
    pub start_slot: Slot,
    end: Option<Sample>,
}

impl<'a> SearchKey<'a> {
    pub fn new(key: &'a [u8]) -> Self {
        let [head @ .., last] = build_sort_prefix::<{ HEAD_WORD_COUNT + 1 }>(key);
        Self { prefix: (head, (last >> 32) as u32), key }
    }

    pub fn to_sample(&self, slot: Slot) -> Sample {
        Sample { head: self.prefix.0, tail: self.prefix.1, slot }
    }

    #[inline]
    fn is_above(&self, sample: &Sample, records: &RecordArray) -> bool {
        let ordering = (&sample.head, sample.tail).cmp(&(&self.prefix.0, self.prefix.1));
        ordering.then_with(|| records.get_record(sample.slot).key.cmp(self.key)).is_lt()
    }
}

impl SampleInterval {
    /// `key` must not be below the key for which the interval was found.
    pub fn contains_key(&self, records: &RecordArray, key: &SearchKey) -> bool {
        self.end.is_none_or(|end| !key.is_above(&end, records))
    }
}

fn iter_sampled_slots(keys: &[(KeyHash, Slot)]) -> impl Iterator<Item = Slot> + Clone {
    keys.iter().filter(|(hash, _)| hash.is_sampled).map(|(_, slot)| *slot)
}

impl KeySamples {
    pub fn from_unsorted(records: &RecordArray, mut samples: Vec<Sample>) -> Self {
        let get_key = |sample: &Sample| records.get_record(sample.slot).key;
        sort_items_by(&mut samples, |left, right| {
            (left.head, left.tail)
                .cmp(&(right.head, right.tail))
                .then_with(|| get_key(left).cmp(get_key(right)))
        });
        let segments = map_parts(&samples, MAX_SEGMENT_LENGTH, |_, _| false, <[_]>::to_vec);
        Self { first_samples: segments.iter().map(|segment| segment[0]).collect(), segments }
    }

    /// Returns the segment to which `key` belongs, and the number of its samples that are below `key`.
    fn find_position(&self, records: &RecordArray, key: &SearchKey) -> (usize, usize) {
        let count_below =
            |samples: &Vec<Sample>| find_partition_point(samples, |sample| key.is_above(sample, records));
        let segment_index = count_below(&self.first_samples).saturating_sub(1);
        (segment_index, self.segments.get(segment_index).map_or(0, count_below))
    }

    pub fn find_interval(&self, records: &RecordArray, key: &SearchKey) -> SampleInterval {
        let (segment_index, offset) = self.find_position(records, key);
        let (below, others) =
            self.segments.get(segment_index).map_or(&[][..], Vec::as_slice).split_at(offset);
        SampleInterval {
            start_slot: below.last().map_or(SENTINEL, |sample| sample.slot),
            end: others.first().or(self.first_samples.get(segment_index + 1)).copied(),
        }
    }

    fn insert_segment(&mut self, index: usize, segment: Vec<Sample>) {
        self.first_samples.insert(index, segment[0]);
        self.segments.insert(index, segment);
    }

    fn insert_slot(&mut self, records: &RecordArray, slot: Slot) {
        let key = SearchKey::new(records.get_record(slot).key);
        let (segment_index, offset) = self.find_position(records, &key);
        let Some(segment) = self.segments.get_mut(segment_index) else {
            return self.insert_segment(0, vec![key.to_sample(slot)]);
        };
        segment.insert(offset, key.to_sample(slot));
        self.first_samples[segment_index] = segment[0];
        if segment.len() > MAX_SEGMENT_LENGTH {
            let upper_half = segment.split_off(MAX_SEGMENT_LENGTH / 2);
            segment.shrink_to_fit();
            self.insert_segment(segment_index + 1, upper_half);
        }
    }

    fn remove_slot(&mut self, records: &RecordArray, slot: Slot) {
        let (mut segment_index, mut offset) =
            self.find_position(records, &SearchKey::new(records.get_record(slot).key));
        if offset == self.segments[segment_index].len() {
            (segment_index, offset) = (segment_index + 1, 0);
        }
        let segment = &mut self.segments[segment_index];
        assert_eq!(segment.remove(offset).slot, slot, "every sampled key has a sample");
        if segment.is_empty() {
            self.segments.remove(segment_index);
            self.first_samples.remove(segment_index);
        } else {
            self.first_samples[segment_index] = segment[0];
            if segment.len() < segment.capacity() / 4 {
                segment.shrink_to_fit();
            }
        }
    }

    /// Adds the sampled ones of `keys`, which `records` already hold.
    pub fn insert_keys(&mut self, records: &RecordArray, keys: &[(KeyHash, Slot)]) {
        iter_sampled_slots(keys).for_each(|slot| self.insert_slot(records, slot));
    }

    /// Removes the sampled ones of `keys`, which `records` still hold.
    pub fn remove_keys(&mut self, records: &RecordArray, keys: &[(KeyHash, Slot)]) {
        let slots = Vec::from_iter(iter_sampled_slots(keys));
        records.prefetch_records(slots.iter().copied());
        slots.into_iter().for_each(|slot| self.remove_slot(records, slot));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::State;

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..Default::default()
        })]

        /// The keys are runs of zeros and one last byte, so that many have equal prefixes.
        #[test]
        fn samples_match_an_ordered_map(slots in prop::collection::vec(1..=60u32, 0..200)) {
            let keys = (0..30).flat_map(|length| [0, 1].map(|byte| ([vec![0; length], vec![byte]].concat(), [])));
            let records = &State::from_entries(BTreeMap::from_iter(keys)).unwrap().records;
            let (mut samples, mut expected) = (KeySamples::default(), BTreeMap::new());
            for slot in slots {
                if expected.remove(records.get_record(slot).key).is_some() {
                    samples.remove_slot(records, slot);
                } else {
                    expected.insert(records.get_record(slot).key, slot);
                    samples.insert_slot(records, slot);
                }
                let mut previous = samples.find_interval(records, &SearchKey::new(&[]));
                for key in (1..=60).map(|slot| SearchKey::new(records.get_record(slot).key)) {
                    let expected_slot = expected.range(..key.key).next_back().map_or(SENTINEL, |(_, slot)| *slot);
                    prop_assert_eq!(previous.contains_key(records, &key), previous.start_slot == expected_slot);
                    previous = samples.find_interval(records, &key);
                    prop_assert_eq!(previous.start_slot, expected_slot);
                }
            }
        }
    }
}
