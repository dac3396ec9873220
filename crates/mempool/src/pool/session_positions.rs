//! The pending entries of one client session, by `valid_from`.
//!
//! They nearly always arrive at the end and commit from the front, for which a deque needs no search. A session that
//! changes far from both ends becomes a tree, so that no operation takes time in proportion to its length.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use jonquil_types::Timestamp;

use crate::containers::Slot;

/// One insertion or removal moves at most this many items of a deque.
const MAX_MOVED_COUNT: usize = if cfg!(test) { 4 } else { 64 };
const INITIAL_CAPACITY: usize = 8;

type Items = VecDeque<(Timestamp, Slot)>;

pub enum SessionPositions {
    /// Ascending.
    Deque(Items),
    Tree(BTreeMap<Timestamp, Slot>),
}

/// Counts the items whose `valid_from` is at most `floor`.
fn count_superseded(items: &Items, floor: Option<Timestamp>) -> usize {
    floor.map_or(0, |floor| items.partition_point(|item| item.0 <= floor))
}

impl SessionPositions {
    pub fn new(valid_from: Timestamp, slot: Slot) -> Self {
        let mut items = Items::with_capacity(INITIAL_CAPACITY);
        items.push_back((valid_from, slot));
        Self::Deque(items)
    }

    pub fn get_count(&self) -> usize {
        match self {
            Self::Deque(items) => items.len(),
            Self::Tree(tree) => tree.len(),
        }
    }

    pub fn find_exact(&self, valid_from: Timestamp) -> Option<Slot> {
        match self {
            Self::Deque(items) => Some(items[items.binary_search_by_key(&valid_from, |item| item.0).ok()?].1),
            Self::Tree(tree) => tree.get(&valid_from).copied(),
        }
    }

    /// Returns the first item whose `valid_from` is above `floor`.
    pub fn find_next(&self, floor: Option<Timestamp>) -> Option<(Timestamp, Slot)> {
        match self {
            Self::Deque(items) => items.get(count_superseded(items, floor)).copied(),
            Self::Tree(tree) => {
                let mut later = tree.range((floor.map_or(Unbounded, Excluded), Unbounded));
                later.next().map(|(valid_from, slot)| (*valid_from, *slot))
            }
        }
    }

    /// Returns the last item whose `valid_from` is below `limit`.
    pub fn find_previous(&self, limit: Timestamp) -> Option<(Timestamp, Slot)> {
        match self {
            Self::Deque(items) => (items.back().filter(|item| item.0 < limit))
                .or_else(|| items.get(items.partition_point(|item| item.0 < limit).checked_sub(1)?))
                .copied(),
            Self::Tree(tree) => {
                tree.range(..limit).next_back().map(|(valid_from, slot)| (*valid_from, *slot))
            }
        }
    }

    /// Appends to `slots` the last `max_count` entries whose `valid_from` is at most `floor`, in ascending order.
    pub fn list_superseded(&self, floor: Timestamp, max_count: usize, slots: &mut Vec<Slot>) {
        match self {
            Self::Deque(items) => {
                let end = count_superseded(items, Some(floor));
                slots.extend(items.range(end.saturating_sub(max_count)..end).map(|item| item.1));
            }
            Self::Tree(tree) => {
                let start = slots.len();
                slots.extend(tree.range(..=floor).rev().take(max_count).map(|item| item.1));
                slots[start..].reverse();
            }
        }
    }

    /// Moves the entries whose `valid_from` is at most `floor` to `slots`, in ascending order.
    pub fn take_superseded(&mut self, floor: Timestamp, slots: &mut Vec<Slot>) {
        slots.extend(std::iter::from_fn(|| match self {
            Self::Deque(items) => Some(items.pop_front_if(|item| item.0 <= floor)?.1),
            Self::Tree(tree) => Some(tree.first_entry().filter(|entry| *entry.key() <= floor)?.remove()),
        }));
    }

    /// `valid_from` must be above those of all entries.
    pub fn push_slot(&mut self, valid_from: Timestamp, slot: Slot) {
        match self {
            Self::Deque(items) => items.push_back((valid_from, slot)),
            Self::Tree(tree) => _ = tree.insert(valid_from, slot),
        }
    }

    /// No entry may have `valid_from`.
    pub fn insert_slot(&mut self, valid_from: Timestamp, slot: Slot) {
        match self.prepare_change(valid_from) {
            Self::Deque(items) => items.insert(count_superseded(items, Some(valid_from)), (valid_from, slot)),
            Self::Tree(tree) => _ = tree.insert(valid_from, slot),
        }
    }

    /// An entry must have `valid_from`.
    pub fn remove_slot(&mut self, valid_from: Timestamp) {
        match self.prepare_change(valid_from) {
            Self::Deque(items) => _ = items.remove(count_superseded(items, Some(valid_from)) - 1),
            Self::Tree(tree) => _ = tree.remove(&valid_from),
        }
    }

    fn prepare_change(&mut self, valid_from: Timestamp) -> &mut Self {
        if let Self::Deque(items) = self {
            let index = count_superseded(items, Some(valid_from));
            if index.min(items.len() - index) > MAX_MOVED_COUNT {
                *self = Self::Tree(items.drain(..).collect());
            }
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn deque_and_tree_match_a_sorted_list() {
        let (mut rng, mut tree_count) = (ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..200 {
            let (mut positions, mut expected) = (SessionPositions::new(Timestamp(7), 7), vec![7]);
            for _ in 0..40 {
                let slot: Slot = rng.random_range(0..50);
                let (time, mut slots) = (Timestamp(slot.into()), Vec::new());
                let end = expected.partition_point(|other| *other <= slot);
                assert_eq!(positions.find_exact(time), expected.contains(&slot).then_some(slot));
                assert_eq!(positions.find_next(Some(time)).map(|it| it.1), expected.get(end).copied());
                assert_eq!(positions.find_next(None).map(|it| it.1), expected.first().copied());
                let previous = expected.iter().copied().rfind(|other| *other < slot);
                assert_eq!(positions.find_previous(time).map(|it| it.1), previous);
                positions.list_superseded(time, 3, &mut slots);
                assert_eq!(std::mem::take(&mut slots), expected[end.saturating_sub(3)..end]);
                if rng.random_ratio(1, 12) {
                    positions.take_superseded(time, &mut slots);
                    assert_eq!(slots, Vec::from_iter(expected.drain(..end)));
                } else if expected.contains(&slot) {
                    positions.remove_slot(time);
                    expected.remove(end - 1);
                } else {
                    match end == expected.len() {
                        true => positions.push_slot(time, slot),
                        false => positions.insert_slot(time, slot),
                    }
                    expected.insert(end, slot);
                }
                assert_eq!(positions.get_count(), expected.len());
            }
            tree_count += usize::from(matches!(positions, SessionPositions::Tree(_)));
        }
        assert!((1..200).contains(&tree_count), "{tree_count} of 200 sessions became trees");
    }
}
