//! Drops the entries that a committed removal without a balance has passed.
//!
//! An entry that precedes such a removal could not pay at its position, and would otherwise execute after it. The
//! execution result is the evidence, so a faulty proposer cannot end a transaction of a funded payer by omitting it.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_types::{Address, Block, Timestamp, Transaction, TransactionId};

use crate::pool::Mempool;
use crate::pool::containers::Slot;
use crate::pool::queues::Entry;

/// For this much block time, the pool expects the gossip of a removal that committed before it arrived.
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(4);

/// The greatest `valid_from` and `arrival_index` among the removals of one signer.
#[derive(Clone, Copy, Default)]
struct RemovalPosition {
    valid_from: Timestamp,
    arrival_index: u64,
}

impl RemovalPosition {
    /// An entry that arrived after the removal was submitted after it, whatever its `valid_from`.
    fn has_passed(self, entry: &Entry) -> bool {
        entry.valid_from <= self.valid_from && entry.arrival_index < self.arrival_index
    }
}

/// A committed removal whose gossip has not reached the pool. What it has passed may be on the way too.
struct AwaitedRemoval {
    id: TransactionId,
    valid_from: Timestamp,
    deadline: Timestamp,
    has_arrived: bool,
}

/// Both maps are keyed by signer.
#[derive(Default)]
pub(super) struct UnfundedRemovals {
    /// The removals of the unfinished commit.
    positions: BTreeMap<Address, RemovalPosition>,
    /// Only a commit removes an item, because until then a second copy of its gossip may be past the replay filter.
    awaited: BTreeMap<Address, AwaitedRemoval>,
}

impl Mempool {
    /// Call it right after each [`Self::begin_commit`]. `indexes` are the transactions of `block` that executed
    /// as removals while their payer could not pay the fee.
    pub fn record_unfunded_removals(&mut self, block: &Block, indexes: &[u32]) {
        let (Some(fees), time) = (&mut self.fees, block.get_header().time) else { return };
        fees.unfunded_removals.awaited.retain(|_, removal| !removal.has_arrived && time < removal.deadline);
        for removal in indexes.iter().map(|index| &block.get_transactions()[*index as usize]) {
            let (id, signer, valid_from) =
                (removal.get_id(), removal.get_signer(), removal.get_window().valid_from);
            let slot = self.find_by_id(&id);
            let arrival_index = self.get_arrival_index(slot);
            let Some(fees) = &mut self.fees else { return };
            let position = fees.unfunded_removals.positions.entry(signer).or_default();
            position.valid_from = position.valid_from.max(valid_from);
            position.arrival_index = position.arrival_index.max(arrival_index);
            let (deadline, has_arrived) = (time + GOSSIP_TIMEOUT, slot.is_some());
            fees.unfunded_removals
                .awaited
                .insert(signer, AwaitedRemoval { id, valid_from, deadline, has_arrived });
        }
    }

    pub(in crate::pool) fn has_awaited_removals(&self) -> bool {
        self.fees.as_ref().is_some_and(|fees| !fees.unfunded_removals.awaited.is_empty())
    }

    pub(in crate::pool) fn is_awaited_removal(&self, transaction: &Transaction) -> bool {
        let removal =
            self.fees.as_ref().and_then(|it| it.unfunded_removals.awaited.get(&transaction.get_signer()));
        removal.is_some_and(|removal| !removal.has_arrived && removal.id == transaction.get_id())
    }

    /// Call it for each gossiped transaction, in order. Returns whether a committed removal behind it has passed it.
    pub(in crate::pool) fn check_passed_gossip(&mut self, transaction: &Transaction) -> bool {
        let Some(fees) = &mut self.fees else { return false };
        let Some(removal) = fees.unfunded_removals.awaited.get_mut(&transaction.get_signer()) else {
            return false;
        };
        removal.has_arrived |= removal.id == transaction.get_id();
        !removal.has_arrived
            && transaction.get_window().valid_from <= removal.valid_from
            && !(self.late_execution_function)(transaction.get_payload())
    }

    /// Call it once the transactions of the last committed block have left the pool.
    pub(in crate::pool) fn remove_passed(&mut self) {
        let Some(fees) = &mut self.fees else { return };
        let positions = std::mem::take(&mut fees.unfunded_removals.positions);
        let Some(arrival_index) = positions.values().map(|it| it.arrival_index).max() else { return };
        self.enqueue_arrivals_before(arrival_index);
        let mut slots = self.list_passed_candidates(&positions);
        slots.retain(|slot| {
            let entry = &self.queues.entries[*slot];
            positions.get(&entry.transaction.get_signer()).is_some_and(|position| position.has_passed(entry))
                && !(self.late_execution_function)(entry.transaction.get_payload())
        });
        slots.sort_unstable();
        slots.dedup();
        self.fees.iter_mut().for_each(|fees| fees.removed_count += slots.len() as u64);
        slots.into_iter().for_each(|slot| self.remove_slot(slot));
    }

    /// May return a slot twice, and slots of other signers.
    fn list_passed_candidates(&self, positions: &BTreeMap<Address, RemovalPosition>) -> Vec<Slot> {
        let (entries, mut slots) = (&self.queues.entries, Vec::new());
        for (signer, RemovalPosition { valid_from, .. }) in positions {
            let suspended =
                self.suspended.range((*signer, Default::default())..=(*signer, (*valid_from, u64::MAX)));
            slots.extend(suspended.map(|(_, slot)| *slot));
            let queued = self.queues.iter_account_entries(*signer);
            slots.extend(queued.take_while(|slot| entries[*slot].valid_from <= *valid_from));
            slots.extend(self.post_dated.iter_signer_entries(*signer, *valid_from));
        }
        slots
    }
}
