//! Keeps the transactions that cannot pay their fee out of the pool and out of own blocks.
//!
//! The pool never reads the state. Its owner hands each [`FeeJob`] to a worker that does, and passes the
//! reports back in the same order. A chain without a fee needs no job.

mod audit_schedule;
mod draft;
mod height_times;
mod passing;
mod reservations;

use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{Block, BlockId, Funding, Height, MonotonicTime, TransactionId, VerifiedTransaction};

use self::audit_schedule::{AUDIT_AGE, AuditSchedule, EntryId};
pub use self::draft::ProposalDraft;
use self::height_times::HeightTimes;
use self::passing::UnfundedRemovals;
pub(super) use self::reservations::Reservation;
use self::reservations::Reservations;
use super::Mempool;
use super::containers::Slot;
use super::queues::{Entry, Location};

/// An unpayable entry of this age leaves the pool even if its signer has a later one.
const MAX_UNPAYABLE_AGE: Duration = AUDIT_AGE.saturating_mul(2);

#[derive(Clone, Debug)]
pub enum FeeJob {
    /// Reads the funding of client transactions before their admission. These jobs complete in order.
    Submission(Vec<VerifiedTransaction>),
    /// Reads the funding of pending transactions.
    Audit(Vec<VerifiedTransaction>),
    /// Shortens a later `Proposal` whose ancestors are among these blocks. It affects no result.
    Preparation(Vec<Arc<Block>>),
    /// Removes from `draft` the transactions that would pay no fee. `ancestors` ascend in height, end with the
    /// parent of `draft`, and include each block that the committed state may still lack. `pool_height` is the
    /// committed height of the pool that selected `draft`, and `arrival_indexes` is that of [`Mempool::list_arrival_indexes`].
    Proposal { ancestors: Vec<Arc<Block>>, draft: Arc<Block>, pool_height: Height, arrival_indexes: Vec<u64> },
}

/// Answers the [`FeeJob`] of the same name.
#[derive(Clone, Debug)]
pub enum FeeReport {
    /// The input for [`Mempool::insert_submissions`].
    Submission {
        transactions: Vec<VerifiedTransaction>,
        funding: FundingList,
    },
    /// The input for [`Mempool::finish_audit`].
    Audit(FundingList),
    Preparation,
    /// The input for [`ProposalDraft::finish_check`] and [`Mempool::remove_unpaid`].
    Proposal {
        draft_id: BlockId,
        block: Arc<Block>,
        unpaid_ids: Vec<TransactionId>,
    },
}

/// The funding of each transaction of a job, in order, in the committed state of `height`.
#[derive(Clone, Debug)]
pub struct FundingList {
    pub height: Height,
    pub items: Vec<Funding>,
}

/// The state that the pool has only on a chain with a fee.
pub(super) struct FeeState {
    reservations: Reservations,
    schedule: AuditSchedule,
    height_times: HeightTimes,
    /// The entries of the running audit.
    audited_ids: Vec<EntryId>,
    unfunded_removals: UnfundedRemovals,
    removed_count: u64,
}

impl FeeState {
    pub fn reserve_fee(&mut self, funding: &Funding, location: Location) -> Option<Reservation> {
        self.reservations.reserve_fee(funding, location == Location::PostDated)
    }

    pub fn release_reservation(&mut self, reservation: Reservation) {
        self.reservations.release_reservation(reservation);
    }

    pub fn record_insertion(&mut self, slot: Slot, entry: &Entry) {
        self.schedule.record_arrival(slot, entry);
    }

    pub fn record_removal(&mut self, entry: &Entry, committed_height: Height) {
        if let Some(reservation) = entry.reservation {
            self.reservations.settle_reservation(reservation, committed_height);
        }
    }
}

impl Mempool {
    /// Sets the fee of each transaction. Audits apply it to the pending ones. A pool that has had a fee keeps
    /// asking for jobs at a fee of 0, so that no submission overtakes one whose job is running.
    pub fn set_fee(&mut self, fee: u64) {
        if let Some(fees) = &mut self.fees {
            return fees.reservations.set_fee(fee);
        }
        self.fees = (fee > 0).then(|| FeeState {
            reservations: Reservations::new(fee, self.seed),
            schedule: AuditSchedule::new(self.seed),
            height_times: HeightTimes::default(),
            audited_ids: Vec::new(),
            unfunded_removals: UnfundedRemovals::default(),
            removed_count: 0,
        });
    }

    pub fn has_fee(&self) -> bool {
        self.fees.is_some()
    }

    /// Returns how many pending transactions were removed because they could not pay.
    pub fn get_unpayable_count(&self) -> u64 {
        self.fees.as_ref().map_or(0, |fees| fees.removed_count)
    }

    pub(super) fn release_settled(&mut self, state_height: Height) {
        if let Some(fees) = &mut self.fees {
            fees.reservations.release_settled(state_height);
        }
    }

    /// Takes the highest height for which this node has seen a commit certificate. Call it after each event.
    pub fn record_certified_height(&mut self, height: Height, now: MonotonicTime) {
        if let Some(fees) = &mut self.fees {
            fees.height_times.record_height(height.max(self.committed_height), now);
        }
    }

    /// Returns the audit that is due. Call it after each event, and at least 20 times a second.
    pub fn poll_audit(&mut self, now: MonotonicTime) -> Option<FeeJob> {
        let (fees, entries) = (self.fees.as_mut()?, &self.queues.entries);
        let ids = Some(fees.schedule.begin_audit(entries, now)).filter(|ids| !ids.is_empty())?;
        ids.iter().for_each(|id| entries[id.slot].transaction.prefetch_header());
        let transactions = ids.iter().map(|id| entries[id.slot].transaction.clone()).collect();
        fees.audited_ids = ids;
        Some(FeeJob::Audit(transactions))
    }

    /// Renews the reservations of the audited transactions, oldest first, and suspends or removes those that get none.
    pub fn finish_audit(&mut self, funding: &FundingList, now: MonotonicTime) {
        self.remove_committed(usize::MAX);
        self.release_settled(funding.height);
        let (Some(fees), entries) = (&mut self.fees, &mut self.queues.entries) else { return };
        fees.schedule.end_audit();
        let state_time = fees.height_times.find_state_time(funding.height, now);
        let mut audited: Vec<_> = fees.audited_ids.drain(..).zip(&funding.items).collect();
        audited.retain(|(id, _)| id.find_entry(entries).is_some());
        for reservation in audited.iter().filter_map(|(id, _)| entries[id.slot].reservation.take()) {
            fees.reservations.release_reservation(reservation);
        }
        for (id, item) in &audited {
            entries[id.slot].reservation = fees.reserve_fee(item, entries[id.slot].location);
        }
        let (funded, unfunded): (Vec<_>, Vec<_>) =
            audited.iter().map(|(id, _)| id.slot).partition(|slot| entries[*slot].reservation.is_some());
        funded.into_iter().for_each(|slot| self.set_suspended(slot, false));
        for slot in unfunded.into_iter().rev() {
            // Only the state that admitted an own transaction is certainly no newer than the audited one.
            let is_local = self.own_index == Some(self.queues.entries[slot].origin);
            self.handle_unpayable(slot, if is_local { Some(now) } else { state_time }, now);
        }
    }

    /// Suspends or removes an entry that cannot pay in the state of `state_time`. Call it for a signer's last entry first.
    ///
    /// A pool that lacked the entry and had a later one of its signer would propose that one first after a deposit.
    /// So the entry stays while a later one is pending, and until `AUDIT_AGE`, while its origin may admit one.
    fn handle_unpayable(&mut self, slot: Slot, state_time: Option<MonotonicTime>, now: MonotonicTime) {
        let Entry { arrived_at, origin, .. } = self.queues.entries[slot];
        let has_age = |age| Some(arrived_at + age) <= state_time;
        let is_removed =
            has_age(MAX_UNPAYABLE_AGE) || has_age(AUDIT_AGE) && !self.has_pending_successor(slot);
        let Some(fees) = &mut self.fees else { return self.remove_slot(slot) };
        fees.schedule.suspect_origin(origin, now);
        if is_removed {
            fees.removed_count += 1;
            self.remove_slot(slot);
        } else {
            fees.schedule.schedule_retry(slot, &self.queues.entries[slot], now);
            self.set_suspended(slot, true);
        }
    }

    fn has_pending_successor(&mut self, slot: Slot) -> bool {
        self.enqueue_deferred(usize::MAX);
        let (signer, (valid_from, arrival_index)) = self.get_signer_position(slot);
        let next_suspended = self.suspended.range((signer, (valid_from, arrival_index + 1))..).next();
        next_suspended.is_some_and(|((address, _), _)| *address == signer)
            || self.queues.has_successor(&self.queues.entries[slot])
    }

    /// Makes each suspended entry selectable that a later one of its signer would otherwise overtake. The audit may
    /// have read an older state than the origin, whereas the check of a draft is exact.
    pub(super) fn resume_predecessors(&mut self) {
        let has_successor = |slot: &Slot| self.queues.has_successor(&self.queues.entries[*slot]);
        // In this order no entry has to search its account's queue.
        let slots = Vec::from_iter(self.suspended.values().copied().filter(has_successor));
        slots.into_iter().for_each(|slot| self.set_suspended(slot, false));
    }

    /// Returns for each transaction of `draft` its position in the order of arrival.
    pub fn list_arrival_indexes(&self, draft: &Block) -> Vec<u64> {
        let slots = draft.get_transactions().iter().map(|transaction| self.find_by_id(&transaction.get_id()));
        slots.map(|slot| self.get_arrival_index(slot)).collect()
    }

    /// A transaction without a `slot` counts as the next arrival.
    fn get_arrival_index(&self, slot: Option<Slot>) -> u64 {
        slot.map_or(self.arrival_count + 1, |slot| self.queues.entries[slot].arrival_index)
    }

    /// Takes the transactions that would have paid no fee in an own block out of their queues. `ids` are in block order.
    pub fn remove_unpaid(&mut self, ids: &[TransactionId], now: MonotonicTime) {
        for id in ids.iter().rev() {
            if let Some(slot) = self.find_by_id(id) {
                self.handle_unpayable(slot, Some(now), now);
            }
        }
    }
}
