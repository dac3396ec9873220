//! Keeps the transactions that cannot pay their fee out of the pool and out of own blocks.
//!
//! The pool never reads the state. Its owner hands each [`FeeJob`] to a worker that does, and passes the
//! reports back in the same order. A chain without a fee needs no job.

mod audit_schedule;
mod height_times;
mod reservations;

use std::iter;
use std::sync::Arc;

use jonquil_types::{
    Block, Funding, Height, MonotonicTime, Now, Transaction, TransactionId, VerifiedTransaction,
};

use self::audit_schedule::{AUDIT_AGE, AuditSchedule, EntryId};
use self::height_times::HeightTimes;
pub(super) use self::reservations::Reservation;
use self::reservations::Reservations;
use super::Mempool;
use super::entry::{Entry, Location};
use crate::containers::Slot;

/// Limit on the unpaid predecessors that the review of one resend visits.
const MAX_VISITED_COUNT: usize = 32;

#[derive(Clone, Debug)]
pub enum FeeJob {
    /// Reads the funding of client transactions before their admission. These jobs complete in order.
    Submission(Vec<VerifiedTransaction>),
    /// Reads the funding of pending transactions.
    Audit(Vec<VerifiedTransaction>),
    /// Shortens a later `Proposal` whose ancestors are among these blocks. It affects no result.
    Preparation(Vec<Arc<Block>>),
    /// Shortens a later `Proposal` whose draft has these transactions. It affects no result.
    Candidates(Vec<Transaction>),
    /// Removes from `draft` the transactions that would pay no fee. `ancestors` ascend in height, end with the
    /// parent of `draft`, and include each block that the committed state may still lack.
    Proposal { ancestors: Vec<Arc<Block>>, draft: Arc<Block> },
}

/// Answers the [`FeeJob`] of the same name.
#[derive(Clone, Debug)]
pub enum FeeReport {
    /// The input for [`Mempool::insert_submissions`].
    Submission { transactions: Vec<VerifiedTransaction>, funding: FundingList },
    /// The input for [`Mempool::finish_audit`].
    Audit(FundingList),
    /// It also answers `Candidates`.
    Preparation,
    /// `block` is the draft without `unpaid_ids`, which are the input for [`Mempool::remove_unpaid`].
    Proposal { block: Arc<Block>, unpaid_ids: Vec<TransactionId> },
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
    /// When this node learned of each certified height.
    height_times: HeightTimes,
    /// When each committed block was proposed, by its time and this node's wall clock.
    proposal_times: HeightTimes,
    /// The entries of the running audit.
    audited_ids: Vec<EntryId>,
    removed_count: u64,
    /// The arrivals since the last `FeeJob::Candidates`, while this validator is about to propose.
    candidates: Option<Vec<Transaction>>,
    /// The committed height at the last such job, or when `candidates` were last dropped.
    candidate_height: Height,
}

impl FeeState {
    pub fn reserve_fee(&mut self, funding: &Funding, location: Location) -> Option<Reservation> {
        self.reservations.reserve_fee(funding, location == Location::PostDated)
    }

    pub fn prefetch_payer(&self, funding: &Funding) {
        self.reservations.prefetch_payer(funding);
    }

    pub fn release_reservation(&mut self, reservation: Reservation) {
        self.reservations.release_reservation(reservation);
    }

    pub fn assert_reservations(&self, pending: impl Iterator<Item = Reservation>) {
        self.reservations.assert_sums(pending);
    }

    pub fn record_insertion(&mut self, slot: Slot, entry: &Entry) {
        self.schedule.record_arrival(slot, entry);
        if let Some(candidates) = self.candidates.as_mut().filter(|_| entry.location.is_selectable()) {
            candidates.push(Transaction::clone(&entry.transaction));
        }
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
            proposal_times: HeightTimes::default(),
            audited_ids: Vec::new(),
            removed_count: 0,
            candidates: None,
            candidate_height: Height(0),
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
    pub fn record_certified_height(&mut self, height: Height, now: Now) {
        if let Some(fees) = &mut self.fees {
            fees.height_times.record_height(height.max(self.committed_height), now.monotonic);
            let block_age = now.wall - self.replay_set.get_committed_time();
            fees.proposal_times.record_height(self.committed_height, now.monotonic - block_age);
        }
    }

    /// Returns the arrivals while `is_upcoming_proposer`, once there are `min_count`. Call it after each event.
    pub fn poll_candidates(&mut self, is_upcoming_proposer: bool, min_count: usize) -> Option<FeeJob> {
        let fees = self.fees.as_mut()?;
        fees.candidates = is_upcoming_proposer.then(|| fees.candidates.take().unwrap_or_default());
        let candidates = fees.candidates.as_mut()?;
        let is_due = candidates.len() >= min_count.max(1);
        // Arrivals that take two commits to fill a job would be in blocks before their check.
        if !is_due && self.committed_height < fees.candidate_height + 2 {
            return None;
        }
        fees.candidate_height = self.committed_height;
        let candidates = std::mem::take(candidates);
        is_due.then_some(FeeJob::Candidates(candidates))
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
        // The origin may have had a block that was proposed before the arrival, however late it has arrived here.
        let proposal_time = fees.proposal_times.find_state_time(funding.height, now);
        let state_time = fees
            .height_times
            .find_state_time(funding.height, now)
            .min(proposal_time.map(|it| it + AUDIT_AGE));
        let mut audited: Vec<_> = fees.audited_ids.drain(..).zip(&funding.items).collect();
        audited.retain(|(id, _)| id.find_entry(entries).is_some());
        for reservation in audited.iter().filter_map(|(id, _)| entries[id.slot].reservation.take()) {
            fees.reservations.release_reservation(reservation);
        }
        for (id, item) in &audited {
            if !entries[id.slot].transaction.is_skip() {
                entries[id.slot].reservation = fees.reserve_fee(item, entries[id.slot].location);
            }
        }
        // Whether a dependent is covered depends on the locations of its successors.
        for (id, _) in &audited {
            self.set_suspended(id.slot, self.queues.entries[id.slot].reservation.is_none());
        }
        // A removal changes the other entries of its session, so each entry is looked up and judged when it is visited.
        for (id, _) in audited {
            if let Some(&Entry { origin, reservation: None, .. }) = id.find_entry(&self.queues.entries) {
                // Only the state that admitted an own transaction is certainly no newer than the audited one.
                let is_local = self.own_index == Some(origin);
                self.handle_unpayable(id.slot, if is_local { Some(now) } else { state_time }, now);
            }
        }
    }

    /// Removes a suspended entry that cannot pay in the state of `state_time`, unless a successor's fee covers it. It stays
    /// until `AUDIT_AGE`, because its origin may have read a newer state.
    fn handle_unpayable(&mut self, slot: Slot, state_time: Option<MonotonicTime>, now: MonotonicTime) {
        let entry @ &Entry { arrived_at, origin, .. } = &self.queues.entries[slot];
        if self.is_covered(entry) {
            return;
        }
        let Some(fees) = &mut self.fees else { return self.remove_slot(slot) };
        fees.schedule.suspect_origin(origin, now);
        if Some(arrived_at + AUDIT_AGE) <= state_time {
            fees.removed_count += 1;
            self.remove_slot(slot);
        } else {
            fees.schedule.schedule_retry(slot, &self.queues.entries[slot], now);
        }
    }

    /// Returns false if only dependents and suspended entries are between `entry` and the floor or a gap of its session.
    fn may_have_paying_predecessor(&self, entry: &Entry) -> bool {
        let time = self.replay_set.get_committed_time();
        let find_predecessor = |Entry { transaction, .. }: &Entry| {
            self.find_predecessor(transaction).filter(|_| !self.is_released(transaction, time))
        };
        iter::successors(find_predecessor(entry), |it| find_predecessor(it))
            .enumerate()
            .any(|(index, it)| index == MAX_VISITED_COUNT || !it.location.is_unpaid())
    }

    /// Takes a client's resend of the pending transaction `id`. In a session it blocks the later ones, so its client
    /// must learn before `AUDIT_AGE` that it cannot pay: it is audited, or evicted if it has failed an audit and has no
    /// pending predecessor that can pay. Returns whether it was evicted, and so needs a new admission.
    pub fn review_resent_fee(&mut self, id: &TransactionId) -> bool {
        let Some(slot) = self.find_by_id(id).filter(|_| self.has_fee()) else { return false };
        let entry = &self.queues.entries[slot];
        let is_unpaid = match entry.location {
            Location::Dependent { .. } => {
                !entry.transaction.is_skip() && !self.is_covered(self.find_first_dependent(entry))
            }
            location => location == Location::Suspended,
        } && !self.may_have_paying_predecessor(entry);
        let Some(fees) = self.fees.as_mut().filter(|_| entry.transaction.is_in_session()) else {
            return false;
        };
        if is_unpaid {
            fees.removed_count += 1;
            self.remove_slot(slot);
        } else {
            fees.schedule.request_audit(slot, entry);
        }
        is_unpaid
    }

    /// Takes the transactions that would have paid no fee in an own block out of their queues.
    pub fn remove_unpaid(&mut self, ids: &[TransactionId], now: MonotonicTime) {
        for id in ids {
            self.find_by_id(id).inspect(|slot| self.set_suspended(*slot, true));
        }
        // A proposer that lags can be drafting a height that the origin has committed.
        let proposal_time = self.fees.as_ref().and_then(|fees| fees.proposal_times.get_last_time());
        let state_time = proposal_time.map_or(now, |time| now.min(time + AUDIT_AGE));
        for id in ids {
            if let Some(slot) = self.find_by_id(id) {
                let is_local = self.own_index == Some(self.queues.entries[slot].origin);
                self.handle_unpayable(slot, Some(if is_local { now } else { state_time }), now);
            }
        }
    }
}
