//! The submissions that wait for credit. Accounts take turns, and each account's own order is kept.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use jonquil_mempool::Charge;
use jonquil_types::{Address, MonotonicTime, PredecessorId, Priority, Transaction};

use crate::block_budget::TYPICAL_WORK;

/// Turns of accounts that wait with a `High` transaction per turn of another, so that neither kind starves.
const HIGH_TURNS_PER_NORMAL: usize = 3;
/// The work of 32,768 typical transactions, and of at most 48 MiB.
const MAX_QUEUED_WORK: u64 = 32_768 * TYPICAL_WORK;

/// An account with at most this many waiting transactions is no cause of an overload.
const MAX_SMALL_ACCOUNT_LENGTH: usize = 40;
/// The same limit for its removals. After refusals, a client resends up to 2 s of a signer's fair rate at once.
const MAX_REMOVING_ACCOUNT_LENGTH: usize = 120;
/// Limit on the work up to an account's last removal, so that a trailing cancel gives no priority to a flood of batches.
const MAX_REMOVAL_PREFIX_WORK: u64 = 2 * MAX_REMOVING_ACCOUNT_LENGTH as u64 * TYPICAL_WORK;

/// Identifies the result that a submission is waiting for, what it is charged, and what must precede it.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    pub(super) call_number: u64,
    pub(super) index: usize,
    pub(super) charge: Charge,
    /// Whether its credit is from the reserve for removals.
    pub(super) uses_reserve: bool,
    pub(super) predecessor: Option<PredecessorId>,
}

pub(super) struct Submission {
    pub(super) ticket: Ticket,
    pub(super) connection_id: u64,
    pub(super) transaction: Transaction,
    /// The skip that `transaction` needs. It stays directly before it in each stage.
    pub(super) skip: Option<Box<(Ticket, Transaction)>>,
    pub(super) priority: Priority,
    pub(super) is_removal: bool,
    pub(super) arrived_at: MonotonicTime,
}

/// A connection and a signer. The signatures are not verified yet, so anyone can name any signer.
type AccountKey = (u64, Address);

impl Submission {
    pub(super) fn get_account_key(&self) -> AccountKey {
        (self.connection_id, self.transaction.get_signer())
    }

    pub(super) fn get_work(&self) -> u64 {
        self.ticket.charge.work + self.skip.as_ref().map_or(0, |skip| skip.0.charge.work)
    }

    /// Yields the skip, if any, and then the transaction.
    pub(super) fn into_items(self) -> impl Iterator<Item = (Ticket, Transaction)> {
        self.skip.map(|skip| *skip).into_iter().chain([(self.ticket, self.transaction)])
    }
}

#[derive(Default)]
struct AccountQueue {
    submissions: VecDeque<Submission>,
    high_count: usize,
    is_small: bool,
}

/// The number and the work of an account's first submissions.
#[derive(Clone, Copy, Default)]
struct Prefix {
    length: usize,
    work: u64,
}

#[derive(Default)]
pub(super) struct SubmissionQueue {
    /// The submissions of each account are in order of arrival.
    submissions: Vec<Submission>,
    work: u64,
}

impl SubmissionQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.submissions.is_empty()
    }

    pub(super) fn get_work(&self) -> u64 {
        self.work
    }

    pub(super) fn push_submission(&mut self, submission: Submission) {
        self.work += submission.get_work();
        self.submissions.push(submission);
    }

    /// Removes submissions until they have used `available_work`, or `urgent_work` for small accounts with a `High`
    /// transaction. The last one may exceed it.
    pub(super) fn take_submissions(&mut self, available_work: u64, urgent_work: u64) -> Vec<Submission> {
        if available_work.max(urgent_work) == 0 {
            return Vec::new();
        }
        let Self { submissions, work } = std::mem::take(self);
        if work <= available_work {
            return submissions;
        }
        let mut lanes: [VecDeque<AccountQueue>; 2] = Default::default();
        let mut queues = group_by_account(submissions);
        // The credit of one commit may not give every account a turn, and a single cancel must not lose it to a flood.
        queues
            .iter_mut()
            .for_each(|queue| queue.is_small = queue.submissions.len() <= MAX_SMALL_ACCOUNT_LENGTH);
        queues.sort_by_key(|queue| (queue.high_count > 0 && !queue.is_small, queue.high_count));
        for queue in queues {
            lanes[usize::from(queue.high_count == 0)].push_back(queue);
        }
        let (mut taken, mut taken_work) = (Vec::new(), 0);
        while taken_work < available_work
            || taken_work < urgent_work && lanes[0].front().is_some_and(|queue| queue.is_small)
        {
            let lane_index = usize::from(
                taken_work < available_work
                    && taken.len() % (HIGH_TURNS_PER_NORMAL + 1) == HIGH_TURNS_PER_NORMAL,
            );
            let Some(mut queue) = lanes[lane_index].pop_front().or_else(|| lanes[1 - lane_index].pop_front())
            else {
                break;
            };
            let submission = queue.submissions.pop_front().expect("a lane holds no empty queue");
            queue.high_count -= usize::from(submission.priority == Priority::High);
            taken_work += submission.get_work();
            taken.push(submission);
            // The cancel of a small account does not wait one round per earlier transaction.
            if queue.is_small && queue.high_count > 0 {
                lanes[0].push_front(queue);
            } else if !queue.submissions.is_empty() {
                lanes[usize::from(queue.high_count == 0)].push_back(queue);
            }
        }
        lanes
            .into_iter()
            .flatten()
            .flat_map(|queue| queue.submissions)
            .for_each(|it| self.push_submission(it));
        taken
    }

    /// Removes the submissions of accounts with few waiting, each up to its last removal and the least work first, until
    /// they have used `available_work`. The last account may exceed it.
    pub(super) fn take_removals(&mut self, available_work: u64) -> Vec<Submission> {
        let removals = self.submissions.iter().filter(|it| it.is_removal && available_work > 0);
        // Each account has the prefix of all its submissions, and that up to its last removal.
        let mut accounts =
            BTreeMap::from_iter(removals.map(|it| (it.get_account_key(), [Prefix::default(); 2])));
        for submission in &self.submissions {
            if let Some([whole, urgent]) = accounts.get_mut(&submission.get_account_key()) {
                *whole = Prefix { length: whole.length + 1, work: whole.work + submission.get_work() };
                *urgent = if submission.is_removal { *whole } else { *urgent };
            }
        }
        accounts.retain(|_, [whole, urgent]| {
            whole.length <= MAX_REMOVING_ACCOUNT_LENGTH && urgent.work <= MAX_REMOVAL_PREFIX_WORK
        });
        let mut prefixes = Vec::from_iter(accounts.into_iter().map(|(key, [_, urgent])| (key, urgent)));
        prefixes.sort_by_key(|(_, prefix)| prefix.work);
        let (mut lengths, mut taken_work) = (BTreeMap::new(), 0);
        for (key, prefix) in prefixes {
            if taken_work < available_work {
                taken_work += prefix.work;
                lengths.insert(key, 0..prefix.length);
            }
        }
        self.work -= taken_work;
        let is_taken =
            |it: &mut Submission| lengths.get_mut(&it.get_account_key()).and_then(Iterator::next).is_some();
        self.submissions.extract_if(.., is_taken).collect()
    }

    /// Removes from a full queue the quarter that would be served last.
    pub(super) fn remove_overflow(&mut self) -> Vec<Ticket> {
        if self.work <= MAX_QUEUED_WORK {
            return Vec::new();
        }
        let retained = self.take_submissions(MAX_QUEUED_WORK / 4 * 3, 0);
        let tickets = self.remove_submissions(|_| true);
        retained.into_iter().for_each(|submission| self.push_submission(submission));
        tickets
    }

    /// Returns the accounts that wait with few transactions, of which one is `High`.
    pub(super) fn list_small_urgent_accounts(&self) -> BTreeSet<AccountKey> {
        let mut lengths = BTreeMap::<AccountKey, usize>::new();
        self.submissions.iter().for_each(|it| *lengths.entry(it.get_account_key()).or_default() += 1);
        let urgent = self.submissions.iter().filter(|it| it.priority == Priority::High);
        urgent.map(|it| it.get_account_key()).filter(|key| lengths[key] <= MAX_SMALL_ACCOUNT_LENGTH).collect()
    }

    /// Also removes the later submissions of the same accounts. A removed one may be pending at another origin, or
    /// be resent there, and they would overtake it.
    pub(super) fn remove_submissions(&mut self, is_removed: impl Fn(&Submission) -> bool) -> Vec<Ticket> {
        let mut accounts = BTreeSet::new();
        let is_refused = |submission: &mut Submission| {
            let account = submission.get_account_key();
            accounts.contains(&account) || is_removed(submission) && accounts.insert(account)
        };
        let tickets: Vec<_> = self
            .submissions
            .extract_if(.., is_refused)
            .flat_map(Submission::into_items)
            .map(|it| it.0)
            .collect();
        self.work -= tickets.iter().map(|ticket| ticket.charge.work).sum::<u64>();
        tickets
    }
}

/// Returns the accounts in the order of their first submissions.
fn group_by_account(submissions: Vec<Submission>) -> Vec<AccountQueue> {
    let (mut indexes, mut queues) = (BTreeMap::<AccountKey, usize>::new(), Vec::<AccountQueue>::new());
    for submission in submissions {
        let index = *indexes.entry(submission.get_account_key()).or_insert(queues.len());
        queues.resize_with(queues.len().max(index + 1), AccountQueue::default);
        queues[index].high_count += usize::from(submission.priority == Priority::High);
        queues[index].submissions.push_back(submission);
    }
    queues
}

#[cfg(test)]
mod tests {
    use jonquil_types::testing::sign_transaction;
    use jonquil_types::{ChainId, Timestamp};

    use super::*;

    #[test]
    fn accounts_with_a_cancel_go_first_and_each_keeps_its_order() {
        use Priority::{High, Normal};
        let mut queue = SubmissionQueue::default();
        let arrivals = [(0, Normal), (0, Normal), (0, Normal), (1, Normal), (2, Normal), (2, High)];
        for (index, (account, priority)) in arrivals.into_iter().enumerate() {
            let transaction = sign_transaction(ChainId::default(), account, index as u64, Timestamp(0), b"");
            let ticket = Ticket {
                call_number: 0,
                index,
                charge: Charge { work: 1, space: 1 },
                uses_reserve: false,
                predecessor: None,
            };
            queue.push_submission(Submission {
                ticket,
                connection_id: 0,
                transaction,
                skip: None,
                priority,
                is_removal: false,
                arrived_at: MonotonicTime(0),
            });
        }
        let mut take_indexes =
            |work| Vec::from_iter(queue.take_submissions(work, 0).iter().map(|it| it.ticket.index));
        assert_eq!(take_indexes(3), [4, 5, 0]);
        assert_eq!(take_indexes(2), [3, 1]);
        assert_eq!(take_indexes(9), [2]);
    }
}
