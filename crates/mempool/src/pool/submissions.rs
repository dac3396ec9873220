//! The transactions of this validator's own clients. Unlike gossip, they are refused if their predecessor is missing.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use jonquil_types::{
    Height, MonotonicTime, Now, Transaction, TransactionId, ValidatorIndex, VerifiedTransaction,
    is_within_dependent_limits,
};

use super::entry::{Acceptance, Entry, Location, SortKey};
use super::gaps::GAP_TIMEOUT;
use super::insertion::Requirements;
use super::{AdmissionError, FundingList, Inserted, Mempool};

/// A submitted skip or unpaid removal that waits for its successor.
struct Dependent {
    /// The index of its result.
    index: usize,
    transaction: VerifiedTransaction,
    /// `None` if it is already pending.
    entry: Option<Entry>,
}

/// Empties the consecutive `dependents` unless `transaction` waits for the last one.
fn clear_unless_successor(dependents: &mut Vec<Dependent>, transaction: &Transaction) {
    if dependents.last().is_some_and(|last| !last.transaction.is_predecessor_of(transaction)) {
        dependents.clear();
    }
}

impl Mempool {
    /// Returns one result for each of `transactions`. `funding` is in the same order, and a
    /// missing item is not checked. Skips and unpaid removals are stored only with a successor that is
    /// accepted or pending. A skip must be directly before its own successor.
    pub fn insert_submissions(
        &mut self,
        transactions: Vec<VerifiedTransaction>,

        funding: Option<&FundingList>,
        origin: ValidatorIndex,
        now: Now,
    ) -> Vec<Result<Inserted, AdmissionError>> {
        let funding_height = funding.map(|list| list.height).unwrap_or_default();
        self.release_settled(funding_height);
        let (mut results, mut skip) = (Vec::with_capacity(transactions.len()), None::<VerifiedTransaction>);
        let mut sessions = HashMap::<_, Vec<Dependent>, _>::with_hasher(FixedState::with_seed(self.seed));
        self.visit_prefetched(transactions, true, |mempool, transaction| {
            let index = results.len();
            if let Some((fees, upcoming)) =
                mempool.fees.as_ref().zip(funding.and_then(|it| it.items.get(index + 2)))
            {
                fees.prefetch_payer(upcoming);
            }
            if transaction.is_skip() {
                skip = Some(transaction);
                return results.push(Err(AdmissionError::SkipWithoutSuccessor));
            }
            let key = transaction.get_nonce_key();
            // The entries in `sessions` end with a removal, which a post-dated successor does not cover.
            let mut dependents = (!sessions.is_empty())
                .then(|| sessions.remove(&key))
                .flatten()
                .filter(|_| mempool.get_post_dated_weight(&transaction, now).is_none())
                .unwrap_or_default();
            let skip = skip.take().filter(|skip| skip.is_skip_for(&transaction));
            if funding.is_some() && transaction.is_in_session() {
                mempool.evict_unpaid_successor(&transaction, skip.as_deref());
            }
            if let Some(skip) = skip
                && let Err(error) = mempool.push_dependent(&mut dependents, (index - 1, skip), origin, now)
            {
                results[index - 1] = Err(error);
            }
            clear_unless_successor(&mut dependents, &transaction);

            let requirements = Requirements {
                funding: funding.and_then(|list| list.items.get(index)),
                refuses_gap: dependents.is_empty(),
                is_space_checked: false,
            };
            results.push(mempool.insert_submission(&transaction, requirements, funding_height, origin, now));
            if mempool.awaits_successor(&transaction, results[index]) {
                if mempool.push_dependent(&mut dependents, (index, transaction), origin, now).is_ok() {
                    sessions.insert(key, dependents);
                }
            } else if results[index].is_ok() {
                for Dependent { index, entry, .. } in dependents {
                    results[index] = Ok(mempool.admit_entry(entry, now));
                }
            }
        });
        results
    }

    /// Whether `transaction`, whose submission had `result`, needs the fee of a successor.
    pub fn awaits_successor(
        &self,
        transaction: &Transaction,
        result: Result<Inserted, AdmissionError>,
    ) -> bool {
        match result {
            Ok(Inserted::AlreadyPending) => self.is_dependent(&transaction.get_id()),
            Err(AdmissionError::InsufficientFee | AdmissionError::SkipWithoutSuccessor) => {
                self.can_be_dependent(transaction)
            }
            _ => false,
        }
    }

    /// Checks `transaction`, which has the result at `index`, and appends it to `dependents`. An error empties those.
    fn push_dependent(
        &mut self,
        dependents: &mut Vec<Dependent>,
        (index, transaction): (usize, VerifiedTransaction),
        origin: ValidatorIndex,
        now: Now,
    ) -> Result<(), AdmissionError> {
        let mut earlier = std::mem::take(dependents);
        clear_unless_successor(&mut earlier, &transaction);
        self.check_replay(&transaction)?;
        let pending =
            self.iter_earlier_dependents(earlier.first().map_or(&transaction, |it| &it.transaction));
        let members = pending.map(|it| &it.transaction).chain(earlier.iter().map(|it| &it.transaction));
        if !is_within_dependent_limits(members.chain([&transaction]).map(|it| &**it)) {
            return Err(AdmissionError::PredecessorMissing);
        }
        let requirements = Requirements { refuses_gap: earlier.is_empty(), ..Default::default() };
        let entry = self.build_entry(transaction.clone(), requirements, origin, now)?.map(|entry| Entry {
            location: Location::Dependent { is_post_dated: entry.location.is_post_dated() },
            ..entry
        });
        earlier.push(Dependent { index, transaction, entry });
        *dependents = earlier;
        Ok(())
    }

    fn insert_submission(
        &mut self,
        transaction: &VerifiedTransaction,
        requirements: Requirements<'_>,
        funding_height: Height,
        origin: ValidatorIndex,
        now: Now,
    ) -> Result<Inserted, AdmissionError> {
        let insert = |mempool: &mut Self| {
            mempool.check_replay(transaction)?;
            mempool.insert_entry(transaction.clone(), requirements, origin, now)
        };
        let mut result = insert(self);
        // The balance may already lack what the transactions of the last block still reserve.
        if result == Err(AdmissionError::InsufficientFee) && self.has_unfinished_commit() {
            self.remove_committed(usize::MAX);
            self.release_settled(funding_height);
            result = insert(self);
        }
        if result != Ok(Inserted::New) {
            self.accept_resend(transaction);
        }
        result
    }

    /// Whether the `after` of `transaction` is neither committed nor pending.
    pub fn has_gap(&self, transaction: &Transaction) -> bool {
        self.find_predecessor(transaction).is_none()
            && !self.is_released(transaction, self.replay_set.get_committed_time())
    }

    /// Notes that a client has resent `transaction`, if that is pending from another origin.
    pub fn accept_resend(&mut self, transaction: &Transaction) {
        if let Some(slot) = self.find_by_id(&transaction.get_id())
            && self.queues.entries[slot].acceptance == Acceptance::Gossip
        {
            self.queues.entries[slot].acceptance = Acceptance::Resend;
        }
    }

    /// Returns whether to gossip a resent version 2 transaction again, because the other pools may have dropped it and
    /// its session would wait for this validator's turn. That is due each time that its age has doubled.
    pub fn poll_republication(&mut self, id: &TransactionId, now: MonotonicTime) -> bool {
        let Some(entry) = self.find_by_id(id).map(|slot| &mut self.queues.entries[slot]) else {
            return false;
        };
        let timeout_count = (now - entry.arrived_at).as_micros() / GAP_TIMEOUT.as_micros();
        let due_count = timeout_count.checked_ilog2().map_or(0, |exponent| exponent as u8 + 1);
        entry.transaction.is_in_session()
            && !entry.location.is_post_dated()
            && std::mem::replace(&mut entry.republication_count, due_count) < due_count
    }

    /// Returns the position among its signer's transactions of an accepted resend of another origin's transaction.
    pub fn get_resend_position(&self, id: &TransactionId) -> Option<SortKey> {
        let entry = &self.queues.entries[self.find_by_id(id)?];
        (entry.acceptance == Acceptance::Resend).then(|| entry.get_sort_key())
    }
}
