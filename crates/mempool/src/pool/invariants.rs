//! Compares the indexes and sums of the pool with its entries. Only tests call it, because it visits every entry.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use jonquil_types::ValidatorIndex;

use super::Mempool;
use super::entry::{Entry, Location};
use super::queues::Lane;
use crate::containers::Slot;

fn sort_slots(slots: impl Iterator<Item = Slot>) -> Vec<Slot> {
    let mut slots = Vec::from_iter(slots);
    slots.sort_unstable();
    slots
}

impl Mempool {
    /// # Panics
    /// If an index, a timer or a sum disagrees with the entries.
    pub fn assert_invariants(&mut self) {
        self.store.publish_changes();
        let (index, mut ids) = (self.store.get_index(), BTreeSet::from_iter(self.conflicts.iter_ids()));
        ids.extend(self.iter_entries().map(|(_, entry)| entry.transaction.get_id()));
        assert!(ids.iter().all(|id| index.is_verified(id)), "the store lacks a transaction of the pool");
        assert!(
            index.get_transaction_count() <= ids.len() + index.get_unverified_count(),
            "the store has a removed transaction"
        );
        self.iter_entries().for_each(|(slot, entry)| self.assert_entry(slot, entry));
        self.assert_locations();
        self.assert_usage();
        if let Some(fees) = &self.fees {
            fees.assert_reservations(self.iter_entries().filter_map(|(_, entry)| entry.reservation));
        }
    }

    fn iter_entries(&self) -> impl Iterator<Item = (Slot, &Entry)> {
        let entries = &self.queues.entries;
        (0..entries.get_slot_count() as Slot).filter_map(|slot| Some((slot, entries.find_value(slot)?)))
    }

    fn list_slots(&self, has_location: impl Fn(Location) -> bool) -> Vec<Slot> {
        self.iter_entries().filter(|(_, entry)| has_location(entry.location)).map(|(slot, _)| slot).collect()
    }

    fn assert_entry(&self, slot: Slot, entry: &Entry) {
        let Entry { ref transaction, location, nonce_key, valid_from, .. } = *entry;
        assert_eq!(self.find_by_id(&transaction.get_id()), Some(slot), "slot in the prefix index");
        assert_eq!(self.find_holder(transaction), Some(slot), "slot in the nonce index");
        let is_dependent = location.is_dependent();
        let is_unscheduled = is_dependent || location == Location::Suspended;
        assert_eq!(
            is_dependent,
            transaction.is_skip() || is_unscheduled && self.can_be_dependent(transaction),
            "slot {slot} must be a dependent if and only if it is a skip or an unpaid removal of a client session"
        );
        assert!(
            !(is_dependent && location.is_post_dated()) || transaction.is_skip(),
            "the unpaid removal at slot {slot} counts as post-dated"
        );
        assert!(
            !is_dependent || entry.reservation.is_none(),
            "the dependent at slot {slot} has a reservation"
        );
        if self.has_unfinished_commit() {
            return;
        }
        assert!(!self.replay_set.is_replayed(transaction), "a committed transaction excludes slot {slot}");
        assert!(
            location != Location::Included || self.is_withdrawn(slot),
            "no undecided block has the included entry at slot {slot}"
        );
        let previous = self.nonce_index.find_neighbors(nonce_key, valid_from).previous.map(|it| it.0);
        let has_timer = self.gap_timers.find_deadline(slot).is_some();
        // Time alone can release an entry, whose timer then stops only at its deadline.
        let may_be_released =
            entry.after_offset > 0 && self.is_released(transaction, self.replay_set.get_committed_time());
        assert!(
            self.is_blocked(entry, previous) == has_timer || has_timer && may_be_released,
            "has_timer is {has_timer} for slot {slot}, expected a timer if and only if the entry is blocked"
        );
    }

    /// Each structure has exactly the entries whose location names it.
    fn assert_locations(&self) {
        let entries = &self.queues.entries;
        let first_slots =
            [Lane::High, Lane::Normal].into_iter().flat_map(|it| self.queues.iter_first_entries(it));
        let queued = sort_slots(
            first_slots.flat_map(|first| iter::successors(Some(first), |it| entries[*it].links.next)),
        );
        assert_eq!(queued, self.list_slots(|it| it == Location::Queue), "queued slots");
        assert_eq!(queued.len(), self.queues.queued_count, "queued_count");
        let deferred = sort_slots(self.deferred.list_slots().into_iter());
        assert_eq!(deferred, self.list_slots(|it| matches!(it, Location::Deferred(_))), "deferred slots");
        assert_eq!(deferred.len(), self.deferred.get_count(), "count of deferred slots");
        let post_dated = sort_slots(self.post_dated.iter_slots());
        assert_eq!(post_dated, self.list_slots(|it| it == Location::PostDated), "post-dated slots");
        let expected = self.list_slots(|it| !matches!(it, Location::Deferred(_) | Location::Included));
        assert_eq!(sort_slots(self.expiry_index.iter_slots()), expected, "slots in the expiry index");
        let occupied = BTreeSet::from_iter(self.list_slots(|_| true));
        assert!(
            self.gap_timers.iter_slots().all(|slot| occupied.contains(&slot)),
            "a vacant slot has a gap timer"
        );
    }

    fn assert_usage(&self) {
        let (mut works, mut signer_weights) = (vec![0; self.origin_works.len()], BTreeMap::<_, usize>::new());
        let quotas = [&self.quota, &self.post_dated_quota];
        let mut origin_weights = [const { BTreeMap::<ValidatorIndex, usize>::new() }; 2];
        for (_, entry) in self.iter_entries() {
            let quota_index = usize::from(entry.location.is_post_dated());
            let weight = quotas[quota_index].get_weight(entry.transaction.get_size());
            *origin_weights[quota_index].entry(entry.origin).or_default() += weight;
            if entry.location.is_post_dated() {
                *signer_weights.entry(entry.transaction.get_signer()).or_default() += weight;
            } else {
                works[entry.origin.to_usize()] += entry.get_work();
            }
        }
        assert_eq!(self.origin_works, works, "origin_works");
        for (quota, weights) in quotas.into_iter().zip(origin_weights) {
            assert_eq!(quota.get_used_weight(), weights.values().sum::<usize>(), "used_weight");
            for (origin, weight) in weights {
                assert_eq!(quota.get_origin_weight(origin), weight, "weight of origin {origin}");
            }
        }
        for (signer, weight) in signer_weights {
            assert_eq!(self.post_dated.get_signer_weight(signer), weight, "post-dated weight of {signer}");
        }
        assert_eq!(
            self.post_dated.get_count(),
            self.list_slots(Location::is_post_dated).len(),
            "post-dated count"
        );
    }
}
