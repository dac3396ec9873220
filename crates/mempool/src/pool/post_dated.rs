//! The transactions that arrived well before their `valid_from`. They never enter an account's queue, so they
//! hold back nothing until they are valid, and a mass maturity costs no work until a block has room for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::iter;
use std::ops::Bound::{Excluded, Included};
use std::ops::RangeInclusive;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use jonquil_types::{Address, Timestamp, ValidatorIndex};

use super::entry::{Entry, SortKey};
use crate::containers::{Slot, SumKey, SumTable};

/// A hash of a signer. Signers that share one only share their order.
type SignerKey = SumKey;

/// Limit on the lookups of one cursor for signers whose first entry has expired, because the whole set can expire between
/// two commits. Any further such signer waits for the removal of that entry.
const MAX_EXPIRED_LOOKUP_COUNT: usize = 16_384;

/// Has copies, so that passing over an entry does not read it.
#[derive(Clone, Copy)]
struct Item {
    slot: Slot,
    work: u32,
    expires_at: Timestamp,
}

#[derive(Default)]
struct Origin {
    /// The `expires_at` of each entry. The first one of each signer has the time of its key in `turns` instead.
    entries: BTreeMap<(SignerKey, SortKey), Timestamp>,
    /// Each signer with the `expires_at` of its first entry. The key is that entry's, but no earlier than the removal of
    /// the previous one, so the least recently served signer is first.
    turns: BTreeMap<SortKey, (SignerKey, Timestamp)>,
}

impl Origin {
    /// Gives `signer` a turn at `min_time` or later, unless it has no entry.
    fn add_turn(&mut self, signer: SignerKey, min_time: Timestamp) {
        if let Some(((_, (valid_from, index)), time)) = self.entries.range_mut(get_key_range(signer)).next() {
            let expires_at = std::mem::replace(time, min_time.max(*valid_from));
            self.turns.insert((*time, *index), (signer, expires_at));
        }
    }

    fn insert_entry(&mut self, signer: SignerKey, sort_key: SortKey, expires_at: Timestamp) {
        let first = self.entries.range_mut(get_key_range(signer)).next();
        let is_first = first.as_ref().is_none_or(|((_, first_key), _)| sort_key < *first_key);
        if let Some(((_, (_, index)), time)) = first.filter(|_| is_first) {
            *time = self.turns.remove(&(*time, *index)).expect("a first entry has a turn").1;
        }
        self.entries.insert((signer, sort_key), expires_at);
        if is_first {
            self.add_turn(signer, Timestamp(0));
        }
    }

    fn remove_entry(&mut self, signer: SignerKey, sort_key: SortKey, committed_time: Timestamp) {
        let time = self.entries.remove(&(signer, sort_key)).expect("the entry is in the map of its origin");
        // No other entry has this arrival index.
        if self.turns.remove(&(time, sort_key.1)).is_some() {
            self.add_turn(signer, committed_time);
        }
    }
}

fn get_key_range(signer: SignerKey) -> RangeInclusive<(SignerKey, SortKey)> {
    (signer, SortKey::default())..=(signer, (Timestamp(u64::MAX), u64::MAX))
}

pub struct PostDatedSet {
    /// None is empty.
    origins: BTreeMap<ValidatorIndex, Origin>,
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
        self.origins.entry(entry.origin).or_default().insert_entry(
            key,
            entry.get_sort_key(),
            item.expires_at,
        );
        self.items.insert((key, entry.get_sort_key()), item);
    }

    pub fn remove_entry(&mut self, entry: &Entry, committed_time: Timestamp) {
        let key = self.signer_weights.hash_key(entry.transaction.get_signer());
        let origin = self.origins.get_mut(&entry.origin).expect("entry is in the map of its origin");
        origin.remove_entry(key, entry.get_sort_key(), committed_time);
        if origin.entries.is_empty() {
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

impl<'a> MaturedCursor<'a> {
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
    /// first turn, in the order of `Origin::turns`, and then serves the signer that has had the least work.
    pub fn into_slots(mut self) -> impl Iterator<Item = Slot> {
        let (time, max_expired_count) = (self.time, MAX_EXPIRED_LOOKUP_COUNT / self.set.origins.len().max(1));
        let create_schedule = |origin: &'a Origin| {
            let mut expired_count = 0;
            let new_signers =
                origin.turns.range(..=(time, u64::MAX)).filter_map(move |(_, &(signer, expires_at))| {
                    expired_count += usize::from(expires_at <= time);
                    (time < expires_at || expired_count <= max_expired_count).then_some(Reverse((0, signer)))
                });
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
