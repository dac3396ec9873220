//! Builds the index of a whole state. It visits the slots in parallel parts, because a walk of the key list is serial.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::{KeyIndex, KeyTables, SHARD_COUNT, hash_key};
use crate::pages::{PagedArray, RecordArray};
use crate::parallel::{map_parts, run_both};
use crate::record::{SENTINEL, Slot};
use crate::samples::{KeySamples, Sample, SearchKey};
use crate::slot_table::SlotTable;

const PART_SLOT_COUNT: u32 = if cfg!(test) { 16 } else { 1 << 17 };

/// The keys of consecutive slots.
struct KeyPart {
    /// The fingerprint and the slot of each key, by shard.
    shards: Vec<Vec<(u32, Slot)>>,
    samples: Vec<Sample>,
}

/// Returns `None` unless each record links to a greater key or to the sentinel. For each link it stores the source slot
/// plus 1 in the element of `link_sources` at the target slot.
fn scan_slots(records: &RecordArray, slots: Range<Slot>, link_sources: &[AtomicU32]) -> Option<KeyPart> {
    let shard_capacity = slots.len() / SHARD_COUNT * 9 / 8;
    let shards = Vec::from_iter((0..SHARD_COUNT).map(|_| Vec::with_capacity(shard_capacity)));
    let mut part = KeyPart { shards, samples: Vec::new() };
    for slot in slots {
        let record = records.get_record(slot);
        if record.key.is_empty() && slot != SENTINEL {
            continue;
        }
        link_sources.get(record.next as usize)?.store(slot + 1, Relaxed);
        if record.next != SENTINEL && records.get_record(record.next).key <= record.key {
            return None;
        }
        if slot != SENTINEL {
            let hash = hash_key(record.key);
            part.shards[usize::from(hash.shard)].push((hash.fingerprint, slot));
            part.samples.extend(hash.is_sampled.then(|| SearchKey::new(record.key).to_sample(slot)));
        }
    }
    Some(part)
}

fn build_table(parts: &[KeyPart], shard: usize) -> SlotTable {
    let mut table = SlotTable::with_capacity(parts.iter().map(|part| part.shards[shard].len()).sum());
    for &(fingerprint, slot) in parts.iter().flat_map(|part| &part.shards[shard]) {
        table.insert_slot(fingerprint, slot);
    }
    table
}

/// Also returns the number of distinct link targets.
fn collect_previous_slots(link_sources: Vec<AtomicU32>) -> (PagedArray<Slot>, usize) {
    let (mut previous_slots, mut target_count) = (PagedArray::default(), 0);
    for (source, slot) in link_sources.into_iter().zip(0..) {
        if let Some(previous_slot) = source.into_inner().checked_sub(1) {
            *previous_slots.get_element_mut(slot) = previous_slot;
            target_count += 1;
        }
    }
    (previous_slots, target_count)
}

impl KeyIndex {
    /// Indexes `records`. Returns `None` unless their links lead from the sentinel back to it through all keys, in
    /// strictly ascending order.
    pub fn from_records(records: &RecordArray) -> Option<Self> {
        let slot_count = records.get_slot_count();
        let link_sources = Vec::from_iter(vec![0; slot_count as usize].into_iter().map(AtomicU32::new));
        let first_slots = Vec::from_iter((0..slot_count).step_by(PART_SLOT_COUNT as usize));
        let scan_part = |first: &[Slot]| {
            scan_slots(
                records,
                first[0]..slot_count.min(first[0].saturating_add(PART_SLOT_COUNT)),
                &link_sources,
            )
        };
        let parts: Vec<_> = Option::from_iter(map_parts(&first_slots, 1, |_, _| false, scan_part))?;
        let build_tables = || {
            map_parts(&Vec::from_iter(0..SHARD_COUNT), 1, |_, _| false, |shard| build_table(&parts, shard[0]))
        };
        let build_samples = || {
            KeySamples::from_unsorted(
                records,
                Vec::from_iter(parts.iter().map(|it| &it.samples[..])).concat(),
            )
        };
        let (samples, ((previous_slots, target_count), tables)) =
            run_both(build_samples, || run_both(|| collect_previous_slots(link_sources), build_tables));
        let index = Self { tables: KeyTables(tables), samples, previous_slots };
        // The links then form cycles, and each cycle has the sentinel, because the keys ascend everywhere else.
        (target_count == index.get_entry_count() + 1).then_some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Record;

    #[test]
    fn only_one_ascending_list_of_all_keys_is_accepted() {
        // Slot 2 is free, and slot 5 does not exist.
        let keys: [&[u8]; 5] = [b"", b"c", b"", b"a", b"b"];
        for number in 0..6u32.pow(5) {
            let (links, mut records) =
                ([0, 1, 2, 3, 4].map(|it| number / 6u32.pow(it) % 6), RecordArray::default());
            for (key, next) in keys.into_iter().zip(links) {
                let mut encoded = Vec::new();
                Record { key, value: &[], next }.encode_into(&mut encoded);
                records.push_encoded(&encoded);
            }
            assert_eq!(
                KeyIndex::from_records(&records).is_some(),
                matches!(links, [3, 0, _, 4, 1]),
                "{links:?}"
            );
        }
    }
}
