//! The transactions that arrived well before their `valid_from`. They never enter an account's queue, so they
//! hold back nothing until they are valid, and a mass maturity costs no work until a block has room for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::iter;
use std::ops::Bound::{Excluded, Included};

use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use jonquil_types::{Address, Timestamp, ValidatorIndex};

use super::containers::{Slot, SumKey, SumTable};
use super::entry::{Entry, SortKey};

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
    /// It and `entry_count` also cover the post-dated entries in `Location::Dependent`, which no cursor visits.
    signer_weights: SumTable,
    entry_count: usize,
}

impl PostDatedSet {
    pub fn new(seed: u64) -> Self {
        Self {
            origins: BTreeMap::new(),
            items: BTreeMap::new(),
            signer_weights: SumTable::new(seed),
            entry_count: 0,
        }
    }

    pub fn get_count(&self) -> usize {
        self.entry_count
    }

    pub fn get_signer_weight(&self, signer: Address) -> usize {
        self.signer_weights.get_sum(self.signer_weights.hash_key(signer)) as usize
    }

    pub fn add_weight(&mut self, signer: Address, weight: usize) {
        self.signer_weights.add_amount(self.signer_weights.hash_key(signer), weight as u64);
        self.entry_count += 1;
    }

    pub fn subtract_weight(&mut self, signer: Address, weight: usize) {
        self.signer_weights.subtract_amount(self.signer_weights.hash_key(signer), weight as u64);
        self.entry_count -= 1;
    }

    pub fn insert_slot(&mut self, slot: Slot, entry: &Entry) {
        let key = self.signer_weights.hash_key(entry.transaction.get_signer());
        let item = Item { slot, work: entry.get_work() as u32, expires_at: entry.expires_at };
        self.origins.entry(entry.origin).or_default().insert(entry.get_sort_key(), (key, item.expires_at));
        self.items.insert((key, entry.get_sort_key()), item);
    }

    pub fn remove_entry(&mut self, entry: &Entry) {
        let key = self.signer_weights.hash_key(entry.transaction.get_signer());
        let signers = self.origins.get_mut(&entry.origin).expect("entry is in the map of its origin");
        signers.remove(&entry.get_sort_key());
        if signers.is_empty() {
            self.origins.remove(&entry.origin);
        }
        self.items.remove(&(key, entry.get_sort_key()));
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        self.items.values().map(|item| item.slot)
    }

    pub fn create_cursor(&self, time: Timestamp) -> MaturedCursor<'_> {
        MaturedCursor { set: self, time, last_keys: HashMap::default() }
    }
}

/// Progress through the entries whose validity window contains `time`. Each signer's entries ascend by `SortKey`,
/// whatever their origins.
pub struct MaturedCursor<'a> {
    set: &'a PostDatedSet,
    time: Timestamp,
    /// Each signer's entries up to this key are consumed. A `SignerKey` is already a seeded hash.
    last_keys: HashMap<SignerKey, SortKey, FixedState>,
}

impl MaturedCursor<'_> {
    fn take_item(&mut self, signer: SignerKey) -> Option<Item> {
        let max_key = (self.time, u64::MAX);
        let start = match self.last_keys.get(&signer) {
            Some(last_key) if *last_key >= max_key => return None,
            Some(last_key) => Excluded((signer, *last_key)),
            None => Included((signer, SortKey::default())),
        };
        let mut items = self.set.items.range((start, Included((signer, max_key))));
        let next = items.find(|(_, item)| self.time < item.expires_at);
        self.last_keys.insert(signer, next.map_or(max_key, |((_, sort_key), _)| *sort_key));
        next.map(|(_, item)| *item)
    }

    /// Returns the remaining slots. The origin that has had the least work goes next. It gives each of its signers a
    /// first turn, earliest `valid_from` first, and then serves the signer that has had the least work.
    /// An expired entry costs no lookup, because the whole set can expire between two commits.
    pub fn into_slots(mut self) -> impl Iterator<Item = Slot> {
        let time = self.time;
        let create_schedule = |entries| {
            let mut visited_signers = HashSet::with_hasher(FixedState::default());
            let new_signers = BTreeMap::range(entries, ..=(time, u64::MAX)).filter_map(
                move |(_, &(signer, expires_at)): (&SortKey, &(SignerKey, Timestamp))| {
                    (time < expires_at && visited_signers.insert(signer)).then_some(Reverse((0, signer)))
                },
            );
            (new_signers, BinaryHeap::new())
        };
        let mut schedules: Vec<_> = self.set.origins.values().map(create_schedule).collect();
        let mut origin_turns: BinaryHeap<_> = (0..schedules.len()).map(|index| Reverse((0, index))).collect();
        iter::from_fn(move || {
            loop {
                let Reverse((origin_work, index)) = origin_turns.pop()?;
                let (new_signers, signer_turns) = &mut schedules[index];
                while let Some(Reverse((work, signer))) = new_signers.next().or_else(|| signer_turns.pop()) {
                    let Some(item) = self.take_item(signer) else { continue };
                    signer_turns.push(Reverse((work + u64::from(item.work), signer)));
                    origin_turns.push(Reverse((origin_work + u64::from(item.work), index)));
                    return Some(item.slot);
                }
            }
        })
    }
}
