//! A dependent is a skip, or a removal of a client session that cannot pay its fee. Only the selection of its successor
//! selects it, and the fee of that successor covers it. A client therefore never has to skip a removal, after which an
//! order that it has abandoned could still execute and stay open.

use std::iter;

use jonquil_types::{MAX_DEPENDENT_COUNT, Transaction, TransactionId, is_within_dependent_limits};

use super::entry::{Entry, Location};
use super::insertion::POST_DATING_MARGIN;
use super::{Inserted, Mempool};

impl Mempool {
    pub fn can_be_dependent(&self, transaction: &Transaction) -> bool {
        transaction.is_skip() || transaction.is_in_session() && self.rules.is_removal(transaction)
    }

    /// Whether the transaction `id` is pending as a dependent.
    pub fn is_dependent(&self, id: &TransactionId) -> bool {
        self.find_by_id(id).is_some_and(|slot| self.queues.entries[slot].location.is_dependent())
    }

    /// Yields the consecutive dependents before `transaction`, newest first.
    pub(super) fn iter_earlier_dependents(
        &self,
        transaction: &Transaction,
    ) -> impl Iterator<Item = &Entry> + use<'_> {
        let find_dependent = |successor: &Transaction| {
            self.find_predecessor(successor).filter(|entry| {
                entry.location.is_dependent() && entry.transaction.is_predecessor_of(successor)
            })
        };
        iter::successors(find_dependent(transaction), move |entry| find_dependent(&entry.transaction))
    }

    /// Returns the earliest of up to `MAX_DEPENDENT_COUNT` consecutive dependents before `entry`, or else `entry`.
    pub(super) fn find_first_dependent<'a>(&'a self, entry: &'a Entry) -> &'a Entry {
        self.iter_earlier_dependents(&entry.transaction).take(MAX_DEPENDENT_COUNT).last().unwrap_or(entry)
    }

    /// Takes a client's verified `transaction` and `skip` before their admission. Evicts `transaction` if it is pending and
    /// unpaid, and has a gap before it or its dependents, or is a removal behind a new `skip` whose run follows a suspended
    /// entry. No block can include it then, and only a new admission reports that the run exceeds its limits or has no
    /// paying successor. Any other removal stays, because the call may lack the successor that would admit it again.
    pub(super) fn evict_unpaid_successor(&mut self, transaction: &Transaction, skip: Option<&Transaction>) {
        let Some(slot) = self.find_by_id(&transaction.get_id()) else { return };
        let entry @ &Entry { location, .. } = &self.queues.entries[slot];
        let is_new = |skip| self.check_replay(skip).and(self.check_novelty(skip, false)) == Ok(Inserted::New);
        let first = &self.find_first_dependent(entry).transaction;
        let follows_suspended_entry = || {
            !self.is_released(first, self.replay_set.get_committed_time())
                && self.find_predecessor(first).is_some_and(|it| it.location == Location::Suspended)
        };
        if location.is_unpaid() && self.has_gap(first)
            || location.is_dependent() && skip.is_some_and(is_new) && follows_suspended_entry()
        {
            self.remove_slot(slot);
        }
    }

    /// Whether `entry` is a dependent that the fee of a pending successor covers. For a removal, that successor must be
    /// current and not suspended.
    pub(super) fn is_covered(&self, entry: &Entry) -> bool {
        let mut dependents = Vec::<&Transaction>::new();
        let mut session = iter::successors(Some(entry), |entry| self.find_successor(&entry.transaction))
            .take(MAX_DEPENDENT_COUNT + 1);
        let successor = session.find(|entry| {
            dependents.extend(entry.location.is_dependent().then_some(&*entry.transaction));
            !entry.location.is_dependent()
        });
        let covers_removals = |successor: &Entry| match successor.location {
            Location::Suspended => false,
            Location::PostDated => {
                successor.valid_from <= self.replay_set.get_committed_time() + POST_DATING_MARGIN
            }
            _ => true,
        };
        !dependents.is_empty()
            && successor.is_some_and(|it| covers_removals(it) || dependents.iter().all(|it| it.is_skip()))
            && is_within_dependent_limits(dependents)
    }
}
