//! Finds the entries of a nonce key: one in version 1, and those of a client session by `valid_from` in version 2.
//! It reads no entry.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use jonquil_types::probing::Cell;
use jonquil_types::{NonceKey, Timestamp};

use super::containers::{Arena, CellIndex, ShardedTable, Slot};

#[derive(Clone, Copy)]
enum Content {
    Empty,
    /// Most keys never have a second entry, and need no allocation.
    Single(Slot),
    /// A slot of `NonceIndex::sessions`. A session is there from its second entry until it has none.
    Session(Slot),
}

#[derive(Clone, Copy)]
struct KeyCell {
    key: NonceKey,
    hash: u32,
    /// That of a single entry. In a session no entry has a higher one, so a new entry needs no search for a rival.
    max_valid_from: Timestamp,
    content: Content,
}

pub struct NonceIndex {
    cells: ShardedTable<KeyCell>,
    sessions: Arena<BTreeMap<Timestamp, Slot>>,
}

impl Cell for KeyCell {
    const EMPTY: Self =
        Self { key: NonceKey([0; 12]), hash: 0, max_valid_from: Timestamp(0), content: Content::Empty };

    #[inline]
    fn is_empty(&self) -> bool {
        matches!(self.content, Content::Empty)
    }

    #[inline]
    fn get_hash(&self) -> u32 {
        self.hash
    }
}

impl NonceIndex {
    pub fn new(seed: u64) -> Self {
        Self { cells: ShardedTable::new(seed), sessions: Arena::new() }
    }

    pub fn prefetch_key(&self, key: NonceKey) {
        self.cells.prefetch_cells(self.cells.hash_key(key));
    }

    /// Prefetches the next level after [`Self::prefetch_key`].
    pub fn prefetch_session(&self, key: NonceKey) {
        if let Some((_, KeyCell { content: Content::Session(session), .. })) = self.find_cell(key) {
            self.sessions.prefetch_value(session);
        }
    }

    #[inline]
    fn find_cell(&self, key: NonceKey) -> Option<(CellIndex, KeyCell)> {
        self.cells.find_items(self.cells.hash_key(key)).find(|(_, cell)| cell.key == key)
    }

    pub fn find_exact(&self, key: NonceKey, valid_from: Timestamp) -> Option<Slot> {
        let (_, cell) = self.find_cell(key).filter(|(_, cell)| valid_from <= cell.max_valid_from)?;
        match cell.content {
            Content::Single(slot) if cell.max_valid_from == valid_from => Some(slot),
            Content::Session(session) => self.sessions[session].get(&valid_from).copied(),
            _ => None,
        }
    }

    /// Returns the first entry of `key` whose `valid_from` is above `floor`.
    pub fn find_next(&self, key: NonceKey, floor: Option<Timestamp>) -> Option<Slot> {
        let (_, cell) = self.find_cell(key).filter(|(_, cell)| Some(cell.max_valid_from) > floor)?;
        match cell.content {
            Content::Single(slot) => Some(slot),
            Content::Session(session) => {
                let mut later = self.sessions[session].range((floor.map_or(Unbounded, Excluded), Unbounded));
                later.next().map(|(_, slot)| *slot)
            }
            Content::Empty => None,
        }
    }

    /// Appends to `slots` the last `max_count` entries of `key` whose `valid_from` is at most `floor`.
    pub fn list_superseded(&self, key: NonceKey, floor: Timestamp, max_count: usize, slots: &mut Vec<Slot>) {
        let Some((_, cell)) = self.find_cell(key) else { return };
        match cell.content {
            Content::Single(slot) if cell.max_valid_from <= floor => slots.push(slot),
            Content::Session(session) => {
                let start = slots.len();
                slots.extend(self.sessions[session].range(..=floor).rev().take(max_count).map(|item| item.1));
                slots[start..].reverse();
            }
            _ => {}
        }
    }

    /// Moves the entries of `key` whose `valid_from` is at most `floor` to `slots`, in ascending order. Returns the first
    /// entry that remains.
    pub fn take_superseded(
        &mut self,
        key: NonceKey,
        floor: Timestamp,
        slots: &mut Vec<Slot>,
    ) -> Option<Slot> {
        let (index, cell) = self.find_cell(key)?;
        match cell.content {
            Content::Single(slot) if floor < cell.max_valid_from => return Some(slot),
            Content::Single(slot) => slots.push(slot),
            Content::Session(session) => {
                let positions = &mut self.sessions[session];
                if let Some((&valid_from, &next)) = positions.range((Excluded(floor), Unbounded)).next() {
                    let remaining = positions.split_off(&valid_from);
                    slots.extend(std::mem::replace(positions, remaining).into_values());
                    return Some(next);
                }
                slots.extend(self.sessions.remove_value(session).into_values());
            }
            Content::Empty => {}
        }
        self.cells.remove_item(index);
        None
    }

    /// The index must have no entry with the same nonce, or with the same session and `valid_from`. Returns the first
    /// entry of `key` if `slot` is its first or second.
    pub fn insert_slot(&mut self, key: NonceKey, valid_from: Timestamp, slot: Slot) -> Option<Slot> {
        let Some((index, cell)) = self.find_cell(key) else {
            let hash = self.cells.hash_key(key);
            let content = Content::Single(slot);
            self.cells
                .insert_item(hash, KeyCell { key, hash: hash as u32, max_valid_from: valid_from, content });
            return Some(slot);
        };
        let session = match cell.content {
            Content::Session(session) => session,
            Content::Single(other) => self.sessions.insert_value([(cell.max_valid_from, other)].into()),
            Content::Empty => unreachable!("a lookup returns no empty cell"),
        };
        let (max_valid_from, content) = (cell.max_valid_from.max(valid_from), Content::Session(session));
        self.cells.replace_item(index, KeyCell { max_valid_from, content, ..cell });
        let positions = &mut self.sessions[session];
        positions.insert(valid_from, slot);
        let may_be_leading = valid_from < max_valid_from || positions.len() <= 2;
        let is_leading = may_be_leading && positions.values().take(2).any(|other| *other == slot);
        is_leading.then(|| positions.values().next().copied())?
    }

    pub fn remove_slot(&mut self, key: NonceKey, valid_from: Timestamp) {
        let (index, cell) = self.find_cell(key).expect("each entry is indexed under its key");
        if let Content::Session(session) = cell.content {
            self.sessions[session].remove(&valid_from);
            if !self.sessions[session].is_empty() {
                return;
            }
            self.sessions.remove_value(session);
        }
        self.cells.remove_item(index);
    }
}
