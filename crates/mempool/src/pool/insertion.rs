//! The checks of one insertion, and the bookkeeping of an entry that enters or leaves the pool.

use std::time::Duration;

use jonquil_types::{Funding, Height, Now, Transaction, ValidatorIndex, ValidityWindow, VerifiedTransaction};

use super::entry::{Acceptance, Entry, Location};
use super::nonce_index::Neighbors;
use super::quota::{Quota, Usage};
use super::{AdmissionError, Inserted, Mempool};
use crate::containers::Slot;
use crate::replay::get_id_head;
use crate::store::get_full_prefix;

/// Expired transactions that one insertion removes, so that expiry keeps up with any arrival rate.
const EXPIRIES_PER_INSERTION: usize = 2;
/// After an audit has resumed an entry here, this many blocks may lack it: the undecided ones, and those until the next
/// audit of each proposer.
const RESUMPTION_HEIGHT_COUNT: u64 = 16;
/// How far the clock of an origin may be ahead of the local clock.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(10);
/// A transaction is post-dated if it arrives more than this long before its `valid_from`.
pub(super) const POST_DATING_MARGIN: Duration = Duration::from_millis(500);

/// The checks that differ between a client's submission and gossip.
#[derive(Clone, Copy, Default)]
pub(super) struct Requirements<'a> {
    /// Without it, the fee is left to audits and to the check of own blocks.
    pub funding: Option<&'a Funding>,

    /// The `after` of the transaction must be committed or pending. Gossip may have a gap.
    pub refuses_gap: bool,
    /// The caller has checked [`Mempool::has_gossip_space`], so only a post-dated transaction is refused for space.
    pub is_space_checked: bool,
}

impl Mempool {
    /// `transaction` must pass `check_replay`.
    pub(super) fn insert_entry(
        &mut self,
        transaction: VerifiedTransaction,
        requirements: Requirements<'_>,
        origin: ValidatorIndex,
        now: Now,
    ) -> Result<Inserted, AdmissionError> {
        let entry = self.build_entry(transaction, requirements, origin, now)?;
        Ok(self.admit_entry(entry, now))
    }

    /// Checks `transaction` and reserves its fee. Returns `None` if it is already pending.
    pub(super) fn build_entry(
        &mut self,
        transaction: VerifiedTransaction,
        Requirements { funding, refuses_gap, is_space_checked }: Requirements<'_>,
        origin: ValidatorIndex,
        now: Now,
    ) -> Result<Option<Entry>, AdmissionError> {
        self.remove_expired(EXPIRIES_PER_INSERTION);
        let verdict = self.check_novelty(&transaction, self.own_index != Some(origin));
        if verdict != Ok(Inserted::New) {
            if verdict == Err(AdmissionError::NonceConflict) && self.own_index != Some(origin) {
                self.store_conflicting(transaction, origin);
            }
            return verdict.map(|_| None);
        }
        let location = self.choose_location(&transaction, origin, is_space_checked, now)?;
        let reservation = (self.fees.as_mut().zip(funding))
            .map(|(fees, funding)| fees.reserve_fee(funding, location).ok_or(AdmissionError::InsufficientFee))
            .transpose()?;
        // This check is last, because any other refusal tells the client more.
        if refuses_gap && self.has_gap(&transaction) {
            if let Some((fees, reservation)) = self.fees.as_mut().zip(reservation) {
                fees.release_reservation(reservation);
            }
            return Err(AdmissionError::PredecessorMissing);
        }
        self.arrival_count += 1;
        let ValidityWindow { valid_from, expires_at } = transaction.get_window();
        Ok(Some(Entry {
            id_head: get_id_head(&transaction.get_id()),
            signer_hash: self.hash_signer(transaction.get_signer()),
            nonce_key: transaction.get_nonce_key(),
            is_in_session: transaction.is_in_session(),
            valid_from,
            expires_at,
            after_offset: transaction.get_after_offset(),
            gap_deadline_offset: 0,
            is_gap_overdue: false,
            origin,
            acceptance: if self.own_index == Some(origin) { Acceptance::Local } else { Acceptance::Gossip },
            priority: self.rules.classify_transaction(&transaction),
            cost: self.rules.compute_cost(&transaction),
            arrived_at: now.monotonic,
            arrival_index: self.arrival_count,
            blocked_height: Height(0),
            republication_count: 0,
            location,
            reservation,
            links: Default::default(),
            transaction,
        }))
    }

    /// Stores the result of [`Self::build_entry`], and evicts the entry that it outranks.
    pub(super) fn admit_entry(&mut self, entry: Option<Entry>, now: Now) -> Inserted {
        let Some(entry) = entry else { return Inserted::AlreadyPending };
        let (is_in_session, mut replaced) = (entry.is_in_session, None);
        if let Some(slot) = self.find_holder(&entry.transaction) {
            let rival = replaced.insert(self.take_entry(slot));
            self.store_conflicting(rival.transaction.clone(), rival.origin);
        }
        let (slot, neighbors) = self.store_entry(entry);
        if is_in_session {
            let time = now.wall.max(self.replay_set.get_committed_time());
            self.update_gaps_after_insertion(slot, neighbors, replaced, time);
        }
        Inserted::New
    }

    fn store_conflicting(&mut self, transaction: VerifiedTransaction, origin: ValidatorIndex) {
        let id = transaction.get_id();
        if self.find_conflicting(&id).is_none() {
            self.conflicts.insert_transaction(transaction, get_full_prefix(&id), origin, &mut self.store);
        }
    }

    /// Returns the location for `transaction`, if the quota of that location admits it. [`Self::store_entry`] assigns
    /// the position in the `DeferredList`.
    fn choose_location(
        &mut self,
        transaction: &Transaction,
        origin: ValidatorIndex,
        is_space_checked: bool,
        now: Now,
    ) -> Result<Location, AdmissionError> {
        let (signer, is_local) = (transaction.get_signer(), self.own_index == Some(origin));
        let lead = transaction.get_window().valid_from - now.wall.max(self.replay_set.get_committed_time());
        let tolerance = if is_local { Duration::ZERO } else { CLOCK_TOLERANCE };
        if lead.saturating_sub(tolerance) > self.config.max_valid_from_lead {
            return Err(AdmissionError::NotYetValid);
        }
        let check_usage = |quota: &Quota, account_weight| {
            let transaction_weight = quota.get_weight(transaction.get_size());
            quota.check_usage(Usage { transaction_weight, account_weight, origin, is_local })
        };
        if lead > POST_DATING_MARGIN {
            if is_local && !(self.rules.post_dating_function)(transaction.get_payload()) {
                return Err(AdmissionError::PostDatedOrder);
            }
            if self.post_dated_quota.is_reserved_for_others(origin) {
                return Err(AdmissionError::MempoolFull);
            }
            check_usage(&self.post_dated_quota, self.post_dated.get_signer_weight(signer))?;
            return Ok(Location::PostDated);
        }
        // While one account may hold all that is pending, admission does not need the account's weight.
        if is_space_checked || check_usage(&self.quota, self.quota.get_used_weight()).is_ok() {
            return Ok(Location::Deferred(0));
        }
        self.enqueue_deferred(usize::MAX);
        check_usage(&self.quota, self.queues.get_account_weight(self.hash_signer(signer)))?;
        Ok(Location::Queue)
    }

    /// Counts the entry at `slot` toward the capacity of its location.
    fn add_usage(&mut self, slot: Slot) {
        let entry @ &Entry { ref transaction, location, origin, .. } = &self.queues.entries[slot];
        if location.is_post_dated() {
            let weight = self.post_dated_quota.get_weight(transaction.get_size());
            self.post_dated_quota.add_weight(origin, weight);
            self.post_dated.add_weight(transaction.get_signer(), weight);
            self.accepted_byte_count += transaction.get_size() as u64;
        } else {
            self.quota.add_weight(origin, self.quota.get_weight(transaction.get_size()));
            self.origin_works.resize(self.origin_works.len().max(origin.to_usize() + 1), 0);
            self.origin_works[origin.to_usize()] += entry.get_work();
        }
    }

    /// Reverses [`Self::add_usage`], and returns the weight of the entry.
    #[inline]
    fn subtract_usage(&mut self, slot: Slot) -> usize {
        let entry @ &Entry { ref transaction, location, origin, .. } = &self.queues.entries[slot];
        let quota = if location.is_post_dated() { &mut self.post_dated_quota } else { &mut self.quota };
        let weight = quota.get_weight(transaction.get_size());
        quota.subtract_weight(origin, weight);
        if location.is_post_dated() {
            self.post_dated.subtract_weight(transaction.get_signer(), weight);
        } else {
            self.origin_works[origin.to_usize()] -= entry.get_work();
        }
        weight
    }

    /// Counts the skip at `slot` toward the capacity for post-dated transactions.
    pub(super) fn mark_skip_post_dated(&mut self, slot: Slot) {
        if self.queues.entries[slot].location == (Location::Dependent { is_post_dated: false }) {
            self.subtract_usage(slot);
            self.queues.entries[slot].location = Location::Dependent { is_post_dated: true };
            self.add_usage(slot);
        }
    }

    /// Returns the slot of `entry`, which it keeps until it leaves the pool, and its neighbors in its client session.
    fn store_entry(&mut self, mut entry: Entry) -> (Slot, Neighbors) {
        if entry.transaction.is_skip() {
            entry.location = Location::Dependent { is_post_dated: entry.location.is_post_dated() };
        }
        if let Location::Deferred(position) = &mut entry.location {
            self.enqueue_overdue(entry.arrived_at);
            *position = self.deferred.get_next_position();
        }
        let Entry { location, id_head, nonce_key, valid_from, expires_at, .. } = entry;
        self.store.insert_verified(&entry.transaction);
        let slot = self.queues.entries.insert_value(entry);
        self.add_usage(slot);
        self.prefix_index.insert_slot(id_head as u32, slot);
        let neighbors = self.nonce_index.insert_slot(nonce_key, valid_from, slot);
        if let Some(fees) = &mut self.fees {
            fees.record_insertion(slot, &self.queues.entries[slot]);
        }
        match location {
            Location::Deferred(_) => {
                self.deferred.push_slot(slot, expires_at);
                return (slot, neighbors);
            }
            Location::Queue => self.enqueue_slot(slot),
            Location::PostDated => self.post_dated.insert_slot(slot, &self.queues.entries[slot]),
            Location::Suspended | Location::Included | Location::Dependent { .. } => {}
        }
        self.index_expiry(slot);
        (slot, neighbors)
    }

    pub(super) fn index_expiry(&mut self, slot: Slot) {
        self.expiry_index.insert_slot(self.queues.entries[slot].expires_at, slot);
    }

    pub(super) fn enqueue_slot(&mut self, slot: Slot) {
        self.queues.enqueue_entry(slot, self.quota.get_weight(self.get_slot_transaction(slot).get_size()));
    }

    pub(super) fn remove_slot(&mut self, slot: Slot) {
        let entry = self.take_entry(slot);
        if entry.is_in_session {
            self.update_gaps_after_removal(&entry);
        }
    }

    /// The caller must update the gap timers of its neighbors afterwards.
    fn take_entry(&mut self, slot: Slot) -> Entry {
        let entry = self.take_unindexed_entry(slot);
        self.store.remove_verified(entry.transaction.clone());
        self.nonce_index.remove_slot(entry.nonce_key, entry.valid_from);
        entry
    }

    /// [`Self::take_entry`] for an entry that has left the nonce index. The caller removes it from the store.
    #[inline]
    pub(super) fn take_unindexed_entry(&mut self, slot: Slot) -> Entry {
        let (location, weight) = (self.queues.entries[slot].location, self.subtract_usage(slot));
        match location {
            Location::Deferred(position) => _ = self.deferred.take_slot(position),
            Location::Queue => self.queues.dequeue_entry(slot, weight),
            Location::PostDated => {
                self.post_dated.remove_entry(&self.queues.entries[slot], self.replay_set.get_committed_time())
            }
            Location::Suspended | Location::Included | Location::Dependent { .. } => {}
        }
        if let Some(fees) = &mut self.fees {
            fees.record_removal(&self.queues.entries[slot], self.committed_height);
        }
        self.gap_timers.take_deadline(slot);
        let entry = self.queues.entries.remove_value(slot);
        self.prefix_index.remove_slot(entry.id_head as u32, slot);
        if !matches!(location, Location::Deferred(_) | Location::Included) {
            self.expiry_index.remove_slot(entry.expires_at, slot);
        }
        entry
    }

    /// Moves the entry at `slot` out of its queue, or back. A post-dated entry or a skip stays.
    pub(super) fn set_suspended(&mut self, slot: Slot, is_suspended: bool) {
        let Entry { ref transaction, location, .. } = self.queues.entries[slot];
        let weight = self.quota.get_weight(transaction.get_size());
        match (location, is_suspended) {
            (Location::Deferred(_) | Location::Included, true) => {
                if let Location::Deferred(position) = location {
                    self.deferred.take_slot(position);
                }
                self.index_expiry(slot);
            }
            (Location::Queue, true) => self.queues.dequeue_entry(slot, weight),
            (Location::Suspended | Location::Dependent { .. }, false) if !transaction.is_skip() => {
                self.queues.entries[slot].blocked_height = self.committed_height + RESUMPTION_HEIGHT_COUNT;
                return self.enqueue_slot(slot);
            }
            _ => return,
        }
        let is_dependent = self.can_be_dependent(self.get_slot_transaction(slot));
        let entry = &mut self.queues.entries[slot];
        entry.location =
            if is_dependent { Location::Dependent { is_post_dated: false } } else { Location::Suspended };
        if let Some((fees, reservation)) = self.fees.as_mut().zip(entry.reservation.take_if(|_| is_dependent))
        {
            fees.release_reservation(reservation);
        }
    }
}
