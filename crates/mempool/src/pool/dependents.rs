//! A dependent is a skip, or a removal of a client session that cannot pay its fee. Only the selection of its successor
//! selects it, and the fee of that successor covers it. A client therefore never has to skip a removal, after which an
//! order that it has abandoned could still execute and stay open.

use std::iter;

use jonquil_types::{MAX_DEPENDENT_COUNT, Transaction, TransactionId, is_within_dependent_limits};

use super::Mempool;
use super::entry::{Entry, Location};
use super::insertion::POST_DATING_MARGIN;

impl Mempool {
    pub fn can_be_dependent(&self, transaction: &Transaction) -> bool {
        transaction.is_skip() || transaction.is_in_session() && self.is_removal(transaction)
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
