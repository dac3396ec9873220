//! One level of the fair queue: its members in the order of their turns, and by size.

use std::hash::Hash;

use hashbrown::HashMap;
use slab::Slab;

use super::lists::SlotLists;

const SIZE_CLASS_COUNT: usize = 128;

/// A member has its turn only if none has a higher rank.
#[derive(Clone, Copy)]
pub(super) enum Rank {
    /// It gets no turn at all.
    Suspended,
    Normal,
    Urgent,
}

struct Member<Key, Value> {
    key: Key,
    value: Value,
    /// The weight that it has been served and its turns have not covered yet.
    debt: u64,
}

/// The order of the members depends only on the order of the calls, and not on the keys or their hashes.
pub(super) struct Round<Key, Value> {
    slots: HashMap<Key, usize>,
    members: Slab<Member<Key, Value>>,
    turns: SlotLists<3>,
    size_classes: SlotLists<SIZE_CLASS_COUNT>,
}

impl<Key, Value> Default for Round<Key, Value> {
    fn default() -> Self {
        let (slots, members, turns, size_classes) = Default::default();
        Self { slots, members, turns, size_classes }
    }
}

/// There are four classes per power of two, so the sizes in one differ by about a quarter at most.
fn compute_size_class(size: u64) -> usize {
    let shift = (size + 4).ilog2() - 2;
    (4 * shift as usize + ((size + 4) >> shift) as usize - 4).min(SIZE_CLASS_COUNT - 1)
}

impl<Key: Copy + Eq + Hash, Value: Default> Round<Key, Value> {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Returns the slot of `key`. A new member needs a call of `set_rank` and of `set_size`.
    pub fn find_or_insert(&mut self, key: Key) -> usize {
        let insert_member = || self.members.insert(Member { key, value: Value::default(), debt: 0 });
        *self.slots.entry(key).or_insert_with(insert_member)
    }

    pub fn find_slot(&self, key: Key) -> Option<usize> {
        self.slots.get(&key).copied()
    }

    pub fn remove_member(&mut self, slot: usize) {
        self.slots.remove(&self.members.remove(slot).key);
        self.turns.remove_slot(slot);
        self.size_classes.remove_slot(slot);
    }

    pub fn get_key(&self, slot: usize) -> Key {
        self.members[slot].key
    }

    pub fn get_value(&mut self, slot: usize) -> &mut Value {
        &mut self.members[slot].value
    }

    pub fn iter_values(&self) -> impl Iterator<Item = (usize, &Value)> {
        self.members.iter().map(|(slot, member)| (slot, &member.value))
    }

    pub fn set_rank(&mut self, slot: usize, rank: Rank) {
        self.turns.assign_slot(slot, rank as usize);
    }

    pub fn set_size(&mut self, slot: usize, size: u64) {
        self.size_classes.assign_slot(slot, compute_size_class(size));
    }

    pub fn find_largest(&self) -> Option<usize> {
        self.size_classes.get_highest_head()
    }

    pub fn find_first(&self, rank: Rank) -> Option<usize> {
        self.turns.get_head(rank as usize)
    }

    /// Returns the member whose turn it is. A turn ends once it has been served `quantum`.
    pub fn find_next(&mut self, quantum: u64) -> Option<usize> {
        loop {
            let slot = self.find_first(Rank::Urgent).or(self.find_first(Rank::Normal))?;
            let Some(debt) = self.members[slot].debt.checked_sub(quantum) else { return Some(slot) };
            self.members[slot].debt = debt;
            self.turns.rotate_list(slot);
        }
    }

    pub fn add_debt(&mut self, slot: usize, weight: u64) {
        self.members[slot].debt += weight;
    }
}
