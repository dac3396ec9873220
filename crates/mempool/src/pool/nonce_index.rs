//! Finds the entries of a nonce key: one in version 1, and those of a client session by `valid_from` in version 2.
//! It reads no entry.

use jonquil_types::probing::Cell;
use jonquil_types::{NonceKey, Timestamp};

use super::session_positions::SessionPositions;
use crate::containers::{Arena, CellIndex, ShardedTable, Slot};

/// Stands for no slot. An `Option` would make a cell larger than half a cache line.
const NO_SLOT: Slot = Slot::MAX;

#[derive(Clone, Copy)]
struct KeyCell {
    key: NonceKey,
    hash: u32,
    /// That of a single entry. In a session no entry has a higher one, so a new entry needs no search for a rival.
    max_valid_from: Timestamp,
    /// The entry at `max_valid_from`, unless it has left. A new entry so needs no search for its predecessor either.
    last_slot: Slot,
    /// A slot of `NonceIndex::sessions`, from the second entry of `key` until it has none. Most keys never need one.
    session_slot: Slot,
}

/// The entries of a client session that are adjacent to a `valid_from`.
#[derive(Clone, Copy, Default)]
pub struct Neighbors {
    /// With its own `valid_from`.
    pub previous: Option<(Timestamp, Slot)>,
    pub next: Option<Slot>,
}

pub struct NonceIndex {
    cells: ShardedTable<KeyCell>,
    sessions: Arena<SessionPositions>,
}

impl Cell for KeyCell {
    const EMPTY: Self = Self {
        key: NonceKey([0; 12]),
        hash: 0,
        max_valid_from: Timestamp(0),
        last_slot: NO_SLOT,
        session_slot: NO_SLOT,
    };

    #[inline]
    fn is_empty(&self) -> bool {
        (self.last_slot, self.session_slot) == (NO_SLOT, NO_SLOT)
    }

    #[inline]
    fn get_hash(&self) -> u32 {
        self.hash
    }
}

fn decode_slot(slot: Slot) -> Option<Slot> {
    (slot != NO_SLOT).then_some(slot)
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
        if let Some(session) = self.find_cell(key).and_then(|(_, cell)| decode_slot(cell.session_slot)) {
            self.sessions.prefetch_value(session);
        }
    }

    #[inline]
    fn find_cell(&self, key: NonceKey) -> Option<(CellIndex, KeyCell)> {
        self.cells.find_items(self.cells.hash_key(key)).find(|(_, cell)| cell.key == key)
    }

    pub fn find_exact(&self, key: NonceKey, valid_from: Timestamp) -> Option<Slot> {
        let (_, cell) = self.find_cell(key).filter(|(_, cell)| valid_from <= cell.max_valid_from)?;
        if valid_from == cell.max_valid_from {
            return decode_slot(cell.last_slot);
        }
        self.sessions[decode_slot(cell.session_slot)?].find_exact(valid_from)
    }

    /// Returns the first entry of `key` whose `valid_from` is above `floor`.
    pub fn find_next(&self, key: NonceKey, floor: Option<Timestamp>) -> Option<Slot> {
        let (_, cell) = self.find_cell(key).filter(|(_, cell)| Some(cell.max_valid_from) > floor)?;
        match cell.session_slot {
            NO_SLOT => Some(cell.last_slot),
            session => self.sessions[session].find_next(floor).map(|(_, slot)| slot),
        }
    }

    /// Leaves out an entry at `valid_from`.
    pub fn find_neighbors(&self, key: NonceKey, valid_from: Timestamp) -> Neighbors {
        let previous = self.find_cell(key).and_then(|(_, cell)| match cell.session_slot {
            NO_SLOT => (cell.max_valid_from < valid_from).then_some((cell.max_valid_from, cell.last_slot)),
            session => self.sessions[session].find_previous(valid_from),
        });
        Neighbors { previous, next: self.find_next(key, Some(valid_from)) }
    }

    /// Appends to `slots` the last `max_count` entries of `key` whose `valid_from` is at most `floor`.
    pub fn list_superseded(&self, key: NonceKey, floor: Timestamp, max_count: usize, slots: &mut Vec<Slot>) {
        let Some((_, cell)) = self.find_cell(key) else { return };
        match cell.session_slot {
            NO_SLOT => slots.extend((cell.max_valid_from <= floor).then_some(cell.last_slot)),
            session => self.sessions[session].list_superseded(floor, max_count, slots),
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
        match cell.session_slot {
            NO_SLOT if floor < cell.max_valid_from => return Some(cell.last_slot),
            NO_SLOT => slots.push(cell.last_slot),
            session => {
                self.sessions[session].take_superseded(floor, slots);
                if let Some((_, next)) = self.sessions[session].find_next(None) {
                    return Some(next);
                }
                self.sessions.remove_value(session);
            }
        }
        self.cells.remove_item(index);
        None
    }

    /// The index must have no entry with the same nonce, or with the same session and `valid_from`.
    pub fn insert_slot(&mut self, key: NonceKey, valid_from: Timestamp, slot: Slot) -> Neighbors {
        let Some((index, cell)) = self.find_cell(key) else {
            let hash = self.cells.hash_key(key);
            let cell = KeyCell {
                key,
                hash: hash as u32,
                max_valid_from: valid_from,
                last_slot: slot,
                session_slot: NO_SLOT,
            };
            self.cells.insert_item(hash, cell);
            return Neighbors::default();
        };
        let session_slot = decode_slot(cell.session_slot).unwrap_or_else(|| {
            self.sessions.insert_value(SessionPositions::new(cell.max_valid_from, cell.last_slot))
        });
        let positions = &mut self.sessions[session_slot];
        let previous = positions.find_previous(valid_from);
        if cell.max_valid_from <= valid_from {
            self.cells.replace_item(
                index,
                KeyCell { max_valid_from: valid_from, last_slot: slot, session_slot, ..cell },
            );
            positions.push_slot(valid_from, slot);
            Neighbors { previous, next: None }
        } else {
            self.cells.replace_item(index, KeyCell { session_slot, ..cell });
            positions.insert_slot(valid_from, slot);
            Neighbors { previous, next: positions.find_next(Some(valid_from)).map(|(_, slot)| slot) }
        }
    }

    pub fn remove_slot(&mut self, key: NonceKey, valid_from: Timestamp) {
        let (index, cell) = self.find_cell(key).expect("each entry is indexed under its key");
        if let Some(session) = decode_slot(cell.session_slot) {
            if self.sessions[session].get_count() > 1 {
                if valid_from == cell.max_valid_from {
                    self.cells.replace_item(index, KeyCell { last_slot: NO_SLOT, ..cell });
                }
                return self.sessions[session].remove_slot(valid_from);
            }
            self.sessions.remove_value(session);
        }
        self.cells.remove_item(index);
    }
}
