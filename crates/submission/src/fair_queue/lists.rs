//! Circular doubly linked lists of slots, with constant-time moves between them.

#[derive(Clone, Copy, Default)]
struct Link {
    previous: u32,
    next: u32,
    list_index: Option<u8>,
}

/// Each slot is in at most one of `COUNT` lists. `COUNT` is at most 128.
pub(super) struct SlotLists<const COUNT: usize> {
    links: Vec<Link>,
    heads: [u32; COUNT],
    /// Has one bit for each list that is not empty.
    occupancy: u128,
}

impl<const COUNT: usize> Default for SlotLists<COUNT> {
    fn default() -> Self {
        Self { links: Vec::new(), heads: [0; COUNT], occupancy: 0 }
    }
}

impl<const COUNT: usize> SlotLists<COUNT> {
    pub fn get_head(&self, list_index: usize) -> Option<usize> {
        (self.occupancy >> list_index & 1 == 1).then(|| self.heads[list_index] as usize)
    }

    /// Returns the head of the highest list that is not empty.
    pub fn get_highest_head(&self) -> Option<usize> {
        self.get_head(self.occupancy.checked_ilog2()? as usize)
    }

    pub fn get_list_index(&self, slot: usize) -> Option<usize> {
        self.links.get(slot)?.list_index.map(usize::from)
    }

    pub fn remove_slot(&mut self, slot: usize) {
        let Some(list_index) = self.get_list_index(slot) else { return };
        let Link { previous, next, .. } = std::mem::take(&mut self.links[slot]);
        if next as usize == slot {
            self.occupancy &= !(1 << list_index);
            return;
        }
        self.links[previous as usize].next = next;
        self.links[next as usize].previous = previous;
        if self.heads[list_index] as usize == slot {
            self.heads[list_index] = next;
        }
    }

    /// Moves `slot` to the end of the list `list_index`, unless it is already in that list.
    pub fn assign_slot(&mut self, slot: usize, list_index: usize) {
        if self.get_list_index(slot) == Some(list_index) {
            return;
        }
        self.remove_slot(slot);
        self.links.resize(self.links.len().max(slot + 1), Link::default());
        let next = self.get_head(list_index).unwrap_or(slot);
        let previous = if next == slot { slot as u32 } else { self.links[next].previous };
        self.links[slot] = Link { previous, next: next as u32, list_index: Some(list_index as u8) };
        self.links[previous as usize].next = slot as u32;
        self.links[next].previous = slot as u32;
        self.heads[list_index] = next as u32;
        self.occupancy |= 1 << list_index;
    }

    /// Moves `head` from the front of its list to the end.
    pub fn rotate_list(&mut self, head: usize) {
        let Link { next, list_index, .. } = self.links[head];
        self.heads[usize::from(list_index.expect("head is in a list"))] = next;
    }
}
