//! The path of a client's transaction: credit, signature, fee, then the pool and gossip. Each stage keeps the order.

use std::collections::BTreeSet;
use std::time::Duration;

use jonquil_mempool::{AdmissionError, FeeJob, FundingList, Inserted};
use jonquil_types::{Priority, Transaction, TransactionId, VerifiedTransaction};

use super::queue::{Submission, Ticket};
use super::{Conditions, Ingress};
use crate::block_budget::TYPICAL_WORK;
use crate::context::Context;
use crate::{Action, Refusal, Submitter, TransactionSource};

/// The longest wait for credit, from the arrival of the call at the RPC server. It covers a failed round.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(600);
/// The same limit for the start of a signature job that follows another. It leaves time for a job to the last grants.
const VERIFIER_TIMEOUT: Duration = Duration::from_millis(750);
/// In a saturated queue, a commit refuses what has waited this long, because that delays its whole call.
const SATURATED_QUEUE_TIMEOUT: Duration = Duration::from_millis(100);
/// A call that finds this many undecided transactions is refused. The queue alone holds fewer, so signature
/// or fee checks are then behind.
const MAX_UNDECIDED_COUNT: usize = 65_536;
const MAX_JOB_SIGNATURES: usize = 1024;
/// A longer backlog of the verifier stays in the queue, where cancels go first and the timeouts apply.
const MAX_GRANTED_COUNT: usize = 2 * MAX_JOB_SIGNATURES;

impl Ingress {
    pub(crate) fn handle_submission(
        &mut self,
        token: u64,
        Submitter { connection_id, wait_time, predecessors }: Submitter,
        transactions: Vec<Transaction>,
        conditions: &Conditions,
        context: &mut Context,
    ) {
        let is_full = self.calls.get_undecided_count() >= MAX_UNDECIDED_COUNT;
        if conditions.refusal.is_some() || is_full || transactions.is_empty() {
            context.metrics.verification_refused_txs += if is_full { transactions.len() as u64 } else { 0 };
            let results = vec![Err(conditions.refusal.unwrap_or(Refusal::Overloaded)); transactions.len()];
            return context.push_action(Action::Admitted { token, height: conditions.height, results });
        }
        let call_number = self.calls.open_call(token, transactions.len());
        let is_waiting = !self.queue.is_empty();
        self.calls.set_height(conditions.height);
        let (mut items, mut skip) = (transactions.into_iter().enumerate().peekable(), None);
        while let Some((index, transaction)) = items.next() {
            let predecessor = predecessors.get(index).copied().flatten();
            let ticket = Ticket {
                call_number,
                index,
                charge: self.mempool.compute_charge(&transaction),
                uses_reserve: false,
                predecessor,
            };
            // A resend adds no work for the other validators, and must learn its status even in an overload.
            if let Some(result) = self.mempool.find_known_result(&transaction).filter(|_| skip.is_none())
                && !(result.is_ok() && self.mempool.review_resent_fee(&transaction.get_id()))
            {
                self.mempool.accept_resend(&transaction, predecessor);
                self.record_resend(&transaction, context);
                self.calls.record_result(ticket, result.map_err(Refusal::Refused), context);
            } else if transaction.is_skip() {
                let has_successor = items.peek().is_some_and(|(_, next)| {
                    transaction.is_skip_for(next)
                        && !matches!(self.mempool.find_known_result(next), Some(Err(_)))
                });
                if has_successor {
                    skip = Some(Box::new((ticket, transaction)));
                } else {
                    self.calls.record_result(
                        ticket,
                        Err(AdmissionError::SkipWithoutSuccessor.into()),
                        context,
                    );
                }
            } else {
                let (priority, arrived_at) =
                    (self.mempool.classify_transaction(&transaction), context.now.monotonic - wait_time);
                self.queue.push_submission(Submission {
                    ticket,
                    connection_id,
                    is_removal: priority == Priority::High && self.mempool.is_removal(&transaction),
                    transaction,
                    skip: skip.take(),
                    priority,
                    arrived_at,
                });
            }
        }
        // Otherwise the credit is used up until the next commit.
        if !is_waiting {
            self.grant_credit(false, conditions, context);
        }
        // Only a commit returns credit. With slower blocks most waits would time out, and only delay the refusal.
        let refused_tickets = if context.block_interval > QUEUE_TIMEOUT && !self.awaits_verifier {
            self.queue.remove_submissions(|_| true)
        } else if wait_time >= QUEUE_TIMEOUT {
            self.queue.remove_submissions(|it| it.ticket.call_number == call_number)
        } else {
            self.queue.remove_overflow()
        };
        for ticket in refused_tickets {
            self.calls.record_result(ticket, Err(Refusal::Overloaded), context);
        }
        self.verify_granted(context);
    }

    fn grant_credit(&mut self, has_committed: bool, conditions: &Conditions, context: &Context) {
        let pending_count = self.mempool.get_selectable_count() + self.mempool.get_unverified_count();
        let undecided_count = self.mempool.get_current_count() - self.mempool.get_selectable_count();
        let window =
            if self.credit.is_saturated() { conditions.saturated_window } else { conditions.total_window };
        let window = self.credit.limit_window(window, conditions.space_window, context.now.monotonic);
        let available_work = self.credit.compute_available_work(
            window,
            pending_count,
            undecided_count,
            has_committed,
            context.now.monotonic,
        );
        self.awaits_verifier = available_work > self.get_verifier_work();
        let (now, mut urgent_work, mut removal_work) = (context.now.monotonic, 0, 0);
        if available_work < self.queue.get_work() {
            urgent_work = self.credit.compute_urgent_work(window, now);
            let unsaturated_window =
                self.credit.limit_window(conditions.total_window, conditions.space_window, now);
            let free_work = urgent_work.max(available_work);
            let max_work = free_work + self.credit.compute_reserve_work(unsaturated_window, now);
            for submission in self.queue.take_removals(max_work.min(self.get_verifier_work())) {
                let uses_reserve = removal_work >= free_work;
                removal_work += submission.get_work();
                self.grant_submission(submission, uses_reserve);
            }
        }
        let [available_work, urgent_work] = [available_work, urgent_work]
            .map(|work| work.saturating_sub(removal_work).min(self.get_verifier_work()));
        for submission in self.queue.take_submissions(available_work, urgent_work) {
            self.grant_submission(submission, false);
        }
    }

    /// Returns the work that may still wait for the verifier.
    fn get_verifier_work(&self) -> u64 {
        MAX_GRANTED_COUNT.saturating_sub(self.granted.len()) as u64 * TYPICAL_WORK
    }

    fn grant_submission(&mut self, mut submission: Submission, uses_reserve: bool) {
        for ticket in submission.skip.iter_mut().map(|skip| &mut skip.0).chain([&mut submission.ticket]) {
            ticket.uses_reserve = uses_reserve;
            self.credit.charge_work(*ticket);
        }
        self.granted.push_back(submission);
    }

    /// Runs after each commit, and on each tick while none comes.
    pub(super) fn serve_queue(
        &mut self,
        has_committed: bool,
        conditions: &Conditions,
        context: &mut Context,
    ) {
        let now = context.now.monotonic;
        if has_committed {
            self.credit.refund_finished(&self.mempool, now);
        }
        self.grant_credit(has_committed, conditions, context);
        self.verify_granted(context);
        // The queue of a saturated chain absorbs no burst, and only adds latency.
        let is_shedding = has_committed && self.credit.is_saturated();
        let spared_accounts =
            if is_shedding { self.queue.list_small_urgent_accounts() } else { BTreeSet::new() };
        let tickets = self.queue.remove_submissions(|submission| {
            let is_shed = is_shedding && !spared_accounts.contains(&submission.get_account_key());
            let timeout = if is_shed { SATURATED_QUEUE_TIMEOUT } else { QUEUE_TIMEOUT };
            conditions.refusal.is_some() || now - submission.arrived_at >= timeout
        });
        if !tickets.is_empty() && conditions.refusal.is_none() {
            self.credit.record_timeout();
        }
        for ticket in tickets {
            self.calls.record_result(ticket, Err(conditions.refusal.unwrap_or(Refusal::Overloaded)), context);
        }
    }

    /// Refuses what has credit and has waited too long for the verifier, and the later submissions of those accounts.
    fn refuse_overdue_grants(&mut self, context: &mut Context) {
        let (now, mut accounts) = (context.now.monotonic, BTreeSet::new());
        for submission in std::mem::take(&mut self.granted) {
            if now - submission.arrived_at >= VERIFIER_TIMEOUT
                || accounts.contains(&submission.get_account_key())
            {
                accounts.insert(submission.get_account_key());
                for (ticket, _) in submission.into_items() {
                    self.finish_unpublished(ticket, Err(Refusal::Overloaded), context);
                }
            } else {
                self.granted.push_back(submission);
            }
        }
        if !accounts.is_empty() {
            for ticket in self.queue.remove_submissions(|it| accounts.contains(&it.get_account_key())) {
                self.calls.record_result(ticket, Err(Refusal::Overloaded), context);
            }
        }
    }

    /// One job at a time keeps the order, and the jobs grow with the load.
    fn verify_granted(&mut self, context: &mut Context) {
        if self.verifying.is_empty() && !self.granted.is_empty() {
            let (tickets, transactions) = self
                .granted
                .drain(..self.granted.len().min(MAX_JOB_SIGNATURES))
                .flat_map(Submission::into_items)
                .unzip();
            self.verifying = tickets;
            context.metrics.verification_batches += 1;
            context.push_action(Action::VerifyTransactions {
                source: TransactionSource::Submission,
                transactions,
            });
        }
    }

    pub(crate) fn handle_verified_submissions(
        &mut self,
        results: Vec<Result<VerifiedTransaction, TransactionId>>,
        conditions: &Conditions,
        context: &mut Context,
    ) {
        let mut transactions = Vec::with_capacity(results.len());
        for (ticket, result) in std::mem::take(&mut self.verifying).into_iter().zip(results) {
            match result {
                Ok(transaction) => {
                    self.verified.push_back(ticket);
                    transactions.push(transaction);
                }
                Err(_) => self.finish_unpublished(ticket, Err(Refusal::InvalidSignature), context),
            }
        }
        self.refuse_overdue_grants(context);
        if self.awaits_verifier && self.granted.is_empty() && !self.queue.is_empty() {
            self.grant_credit(false, conditions, context);
        }
        self.verify_granted(context);
        if self.mempool.has_fee() && !transactions.is_empty() {
            context.push_action(Action::CheckFees(FeeJob::Submission(transactions)));
        } else {
            self.insert_submissions(transactions, None, conditions, context);
        }
    }

    /// Takes the oldest verified submissions. `funding` is `None` on a chain without a fee.
    pub(crate) fn insert_submissions(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
        funding: Option<FundingList>,
        conditions: &Conditions,
        context: &mut Context,
    ) {
        self.calls.set_height(conditions.height);
        let tickets: Vec<_> = self.verified.drain(..transactions.len()).collect();
        if let Some(refusal) = conditions.refusal {
            return tickets
                .into_iter()
                .for_each(|ticket| self.finish_unpublished(ticket, Err(refusal), context));
        }
        let predecessors: Vec<_> = tickets.iter().map(|ticket| ticket.predecessor).collect();
        let (origin, now) = (super::get_origin(context.get_own_index(), context), context.now);
        let results = self.mempool.insert_submissions(
            transactions.clone(),
            &predecessors,
            funding.as_ref(),
            origin,
            now,
        );
        let mut follows_new_skip = false;
        for ((ticket, transaction), result) in tickets.into_iter().zip(transactions).zip(results) {
            let is_new_skip = transaction.is_skip() && result == Ok(Inserted::New);
            // The other pools may have dropped a pending successor while it was blocked. Each copy takes credit.
            if result == Ok(Inserted::New) || follows_new_skip {
                self.publish_transaction(transaction.into_inner(), ticket, context);
                self.calls.record_result(ticket, result.map_err(Refusal::Refused), context);
            } else {
                self.record_resend(&transaction, context);
                self.finish_unpublished(ticket, result.map_err(Refusal::Refused), context);
            }
            follows_new_skip = is_new_skip;
        }
    }

    fn record_resend(&mut self, transaction: &Transaction, context: &Context) {
        if self.mempool.poll_republication(&transaction.get_id(), context.now.monotonic) {
            self.gossip.publish_transaction(transaction.clone(), context.now);
        } else if super::needs_ordering(transaction, context) {
            self.resends.record_resend(transaction, &self.mempool);
        }
    }

    fn finish_unpublished(
        &mut self,
        ticket: Ticket,
        result: Result<Inserted, Refusal>,
        context: &mut Context,
    ) {
        self.credit.refund_work(ticket);
        self.calls.record_result(ticket, result, context);
    }

    fn publish_transaction(&mut self, transaction: Transaction, ticket: Ticket, context: &Context) {
        // The successor of a skip may be post-dated.
        let is_post_dated = transaction.get_window().valid_from > context.now.wall || transaction.is_skip();
        let release_at = is_post_dated.then(|| context.now.monotonic + super::get_window_duration(context));
        self.credit.record_publication(transaction.get_id(), ticket, release_at, context.now.monotonic);
        for resend in self.resends.take_unpublished(transaction.get_signer(), &self.mempool) {
            self.gossip.publish_transaction(resend, context.now);
        }
        self.gossip.publish_transaction(transaction, context.now);
    }
}
