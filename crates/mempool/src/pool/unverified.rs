//! Gossiped transactions whose signatures are not verified yet. They serve only reconstruction, and take no
//! account's nonce, quota or balance. The caller bounds their bytes.
//!
//! They share the prefix index with the entries, so becoming an entry changes only one cache line of it.

use jonquil_types::{Transaction, TransactionId};

use super::containers::Slot;
use super::{MAX_PREFIX_CANDIDATES, Mempool};

/// The prefix index adds this to a slot of `Mempool::unverified`. The slots of entries are lower.
pub(super) const UNVERIFIED_SLOT_OFFSET: Slot = 1 << 31;

impl Mempool {
    /// May return slots of other prefixes.
    fn find_unverified_slots(&self, prefix: u32) -> impl Iterator<Item = Slot> {
        self.prefix_index.find_slots(prefix).filter_map(|slot| slot.checked_sub(UNVERIFIED_SLOT_OFFSET))
    }

    fn find_unverified(&self, id: &TransactionId) -> Option<Slot> {
        self.find_unverified_slots(self.get_prefix(id)).find(|slot| self.unverified[*slot].get_id() == *id)
    }

    /// Makes `transaction` available to reconstruction, unless its prefix has too many candidates.
    pub fn hold_unverified(&mut self, transaction: &Transaction) {
        let prefix = self.get_prefix(&transaction.get_id());
        let is_refused = (self.iter_unverified_candidates(prefix).zip(1..))
            .any(|(candidate, count)| candidate == transaction || count == MAX_PREFIX_CANDIDATES);
        if !is_refused {
            let slot = self.unverified.insert_value(transaction.clone());
            self.prefix_index.insert_slot(prefix, UNVERIFIED_SLOT_OFFSET + slot);
        }
    }

    pub fn release_unverified(&mut self, id: &TransactionId) {
        if let Some(slot) = self.find_unverified(id) {
            self.prefix_index.remove_slot(self.get_prefix(id), UNVERIFIED_SLOT_OFFSET + slot);
            self.unverified.remove_value(slot);
        }
    }

    pub fn get_unverified_count(&self) -> usize {
        self.unverified.get_count()
    }

    pub fn get_unverified(&self, id: &TransactionId) -> Option<&Transaction> {
        self.find_unverified(id).map(|slot| &self.unverified[slot])
    }

    /// Returns the held transactions whose ID agrees with `prefix` as in [`Self::visit_candidates`].
    pub fn iter_unverified_candidates(&self, prefix: u32) -> impl Iterator<Item = &Transaction> {
        let prefix = self.mask_prefix(prefix);
        let candidates = self.find_unverified_slots(prefix).map(|slot| &self.unverified[slot]);
        candidates.filter(move |candidate| self.get_prefix(&candidate.get_id()) == prefix)
    }
}
