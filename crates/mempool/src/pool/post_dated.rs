//! The transactions that arrived well before their `valid_from`. They never enter an account's queue, so they
//! hold back nothing, and a mass maturity costs no work until a block has room for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::iter;
use std::ops::Bound::{Excluded, Included};

use jonquil_types::{Address, Timestamp, ValidatorIndex};

use super::containers::{Slot, SumKey, SumTable};
use super::queues::{Entry, SortKey};

/// A hash of a signer. Signers that share one only share their order.
type SignerKey = SumKey;

/// Has copies, so that passing over an entry does not read it.
#[derive(Clone, Copy)]
struct Item {
    slot: Slot,
    work: u32,
    expires_at: Timestamp,
}

pub struct PostDatedSet {
    /// The signer and the `expires_at` of each entry. No map is empty.
    origins: BTreeMap<ValidatorIndex, BTreeMap<SortKey, (SignerKey, Timestamp)>>,
    items: BTreeMap<(SignerKey, SortKey), Item>,
    signer_weights: SumTable,
}

impl PostDatedSet {
    pub fn new(seed: u64) -> Self {
        Self { origins: BTreeMap::new(), items: BTreeMap::new(), signer_weights: SumTable::new(seed) }
    }

    pub fn get_count(&self) -> usize {
        self.items.len()
    }

    pub fn get_signer_weight(&self, signer: Address) -> usize {
        self.signer_weights.get_sum(self.signer_weights.hash_key(signer)) as usize
    }

    pub fn insert_slot(&mut self, slot: Slot, entry: &Entry, weight: usize) {
        let key = self.signer_weights.hash_key(entry.transaction.get_signer());
        let item = Item {
            slot,
            work: entry.get_work() as u32,
            expires_at: entry.transaction.get_window().expires_at,
        };
        self.origins.entry(entry.origin).or_default().insert(entry.get_sort_key(), (key, item.expires_at));
        self.items.insert((key, entry.get_sort_key()), item);
        self.signer_weights.add_amount(key, weight as u64);
    }

    pub fn remove_entry(&mut self, entry: &Entry, weight: usize) {
        let key = self.signer_weights.hash_key(entry.transaction.get_signer());
        let signers = self.origins.get_mut(&entry.origin).expect("entry is in the map of its origin");
        signers.remove(&entry.get_sort_key());
        if signers.is_empty() {
            self.origins.remove(&entry.origin);
        }
        self.items.remove(&(key, entry.get_sort_key()));
        self.signer_weights.subtract_amount(key, weight as u64);
    }

    /// Returns the slots whose validity window contains `time`. The origin that has had the least work goes next, with
    /// the signer of its earliest transaction. Each signer's slots ascend by `valid_from`, whatever their origins.
    /// An expired entry costs no lookup, because the whole set can expire between two commits.
    pub fn iter_matured(&self, time: Timestamp) -> impl Iterator<Item = Slot> {
        let iter_valid = |entries| {
            BTreeMap::range(entries, ..=(time, u64::MAX))
                .filter(move |(_, (_, expires_at)): &(&SortKey, &(SignerKey, Timestamp))| time < *expires_at)
                .map(|(sort_key, (signer, _))| (*sort_key, *signer))
                .peekable()
        };
        let mut origins: Vec<_> = self.origins.values().map(iter_valid).collect();
        let mut turns: BinaryHeap<_> = (0..origins.len()).map(|index| Reverse((0, index))).collect();
        let mut last_keys = BTreeMap::<SignerKey, SortKey>::new();
        iter::from_fn(move || {
            loop {
                let Reverse((work, index)) = turns.pop()?;
                let is_visited =
                    |(sort_key, signer): &(SortKey, SignerKey)| last_keys.get(signer) >= Some(sort_key);
                while origins[index].next_if(is_visited).is_some() {}
                let Some(&(sort_key, signer)) = origins[index].peek() else { continue };
                let start = last_keys
                    .get(&signer)
                    .map_or(Included((signer, SortKey::default())), |key| Excluded((signer, *key)));
                let ((_, next_key), item) = self
                    .items
                    .range((start, Included((signer, sort_key))))
                    .find(|(_, item)| time < item.expires_at)
                    .expect("sort_key is in items");
                last_keys.insert(signer, *next_key);
                turns.push(Reverse((work + u64::from(item.work), index)));
                return Some(item.slot);
            }
        })
    }
}
