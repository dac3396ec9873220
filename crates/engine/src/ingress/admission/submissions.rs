//! The path of a client's transaction: credit, signature, fee, then the pool and gossip. Each stage keeps the order.

use std::time::Duration;

use foldhash::HashSet;
use jonquil_mempool::{AdmissionError, FeeJob, FundingList, Inserted, Mempool, PREFETCH_COUNT};
use jonquil_types::{Funding, MonotonicTime, Transaction, VerifiedTransaction};

use super::Admission;
use super::holdings::{Allowance, CreditKind};
use super::signature_jobs::{JobDraft, Verdict};
use super::ticket::{Submission, Ticket};
use crate::block_budget::TYPICAL_WORK;
use crate::ingress::IngressContext;
use crate::ingress::{Conditions, get_origin, get_window_duration, needs_ordering};
use crate::{Action, Refusal, Submitter};

/// The longest wait for a signature job, from the arrival of the call at the RPC server. It covers a failed round.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(600);
/// The work of 32,768 typical transactions, and of at most 48 MiB, before `Admission::capacity_factor`.
const MAX_QUEUED_WORK: u64 = 32_768 * TYPICAL_WORK;
/// In a saturated chain, a commit leaves this origin's share divided by this without credit in the queue. More would
/// absorb no burst, and only add latency.
const SATURATED_QUEUE_DIVISOR: u64 = 3;
/// A removal has priority if its signer has at most this much work waiting or admitted, so that a trailing cancel gives
/// none to a flood. After refusals, a client resends up to 2 s of a signer's transactions at once.
const MAX_REMOVING_SIGNER_WORK: u64 = 240 * TYPICAL_WORK;
/// No job starts while so many transactions are in signature and fee jobs. A backlog thus stays in the fair queue.
const MAX_CHECKED_COUNT: usize = 16_384;

impl Admission {
    pub(crate) fn handle_submission(
        &mut self,
        token: u64,
        Submitter { client, forwarded_clients, wait_time }: Submitter,
        transactions: Vec<Transaction>,
        mempool: &mut Mempool,
        conditions: &Conditions,
        context: &mut IngressContext,
    ) {
        if conditions.refusal.is_some() || transactions.is_empty() {
            let results = vec![Err(conditions.refusal.unwrap_or(Refusal::Overloaded)); transactions.len()];
            return context.push_action(Action::Admitted { token, height: conditions.height, results });
        }
        let call_number = self.calls.open_call(token, transactions.len());
        let arrived_at = context.now.monotonic - wait_time;
        self.calls.set_height(conditions.height);
        let (mut items, mut skip, mut follows_dependent) = (transactions.into_iter(), None, false);
        for index in 0.. {
            if index % PREFETCH_COUNT == 0 {
                mempool.prefetch_lookups(items.as_slice());
            }
            let Some(transaction) = items.next() else { break };

            let ticket = Ticket {
                call_number,
                index,
                charge: mempool.rules.compute_charge(&transaction),
                client: forwarded_clients.get(index).copied().unwrap_or(client),
                credit_kind: CreditKind::default(),
                follows_dependent: std::mem::take(&mut follows_dependent),
            };
            let known_result = mempool.find_known_result(&transaction).filter(|result| {
                !(result.is_ok() && mempool.review_resent_fee(&transaction.get_id())) && skip.is_none()
            });
            // A resend adds no work for the other validators, and must learn its status even in an overload.
            if let Some(result) = known_result.filter(|result| result.is_err() || !ticket.follows_dependent) {
                mempool.accept_resend(&transaction);
                self.record_resend(&transaction, mempool, context);
                self.calls.record_result(ticket, result.map_err(Refusal::Refused), context);
            } else if transaction.is_skip() {
                let has_successor = items.as_slice().first().is_some_and(|next| {
                    transaction.is_skip_for(next) && !matches!(mempool.find_known_result(next), Some(Err(_)))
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
                follows_dependent = mempool.can_be_dependent(&transaction)
                    && items.as_slice().first().is_some_and(|next| transaction.is_predecessor_of(next))
                    && (known_result.is_none() || mempool.is_dependent(&transaction.get_id()));
                self.queue_submission(
                    Submission { ticket, transaction, skip: skip.take(), arrived_at },
                    mempool,
                    context,
                );
            }
        }
        self.start_signature_jobs(mempool, conditions, context);
        // Only a commit returns credit. With slower blocks most waits would time out, and only delay the refusal.
        let can_wait = context.block_interval <= QUEUE_TIMEOUT
            || self.awaits_verifier
            || self.signature_jobs.has_isolated_job();
        self.evict_excess(
            if can_wait { MAX_QUEUED_WORK * self.capacity_factor as u64 } else { 0 },
            0,
            context,
        );
    }

    fn queue_submission(&mut self, submission: Submission, mempool: &Mempool, context: &mut IngressContext) {
        let Submission { ticket: Ticket { client, .. }, ref transaction, ref skip, .. } = submission;
        if self.refused_sessions.check_gap(client, skip.as_ref().map_or(transaction, |it| &it.1), mempool) {
            return self.refuse_submission(submission, AdmissionError::PredecessorMissing.into(), context);
        }
        let (signer, work) = (transaction.get_signer(), submission.get_work());
        if mempool.rules.is_removal(transaction) {
            let max_work =
                MAX_REMOVING_SIGNER_WORK.saturating_sub(self.credit.get_holdings().get_signer_work(signer));
            self.queue.push_urgent_item(client, signer, submission, work, max_work);
        } else {
            self.queue.push_item(client, signer, submission, work);
            if self.grown_flows.len() < MAX_CHECKED_COUNT {
                self.grown_flows.push((client, signer));
            }
        }
    }

    fn refuse_submission(&mut self, submission: Submission, refusal: Refusal, context: &mut IngressContext) {
        self.refused_sessions.record_refusal(submission.ticket.client, &submission.transaction);
        for (ticket, _) in submission.into_items() {
            self.calls.record_result(ticket, Err(refusal), context);
        }
    }

    /// A removal with priority is evicted only while the queue also exceeds `max_removal_work`.
    fn evict_excess(&mut self, max_work: u64, max_removal_work: u64, context: &mut IngressContext) {
        while self.queue.get_weight() > max_work
            && (self.queue.get_weight() > max_removal_work || !self.queue.is_next_eviction_urgent())
            && let Some(submission) = self.queue.evict_excess(max_work)
        {
            self.refuse_submission(submission, Refusal::Overloaded, context);
        }
    }

    fn has_check_capacity(&self) -> bool {
        self.signature_jobs.count_transactions() + self.verified.len()
            < MAX_CHECKED_COUNT * self.capacity_factor
    }

    /// Returns when the submissions that are too few for a full job get one.
    pub(crate) fn get_job_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        (self.awaits_verifier && self.has_check_capacity())
            .then(|| self.signature_jobs.get_small_job_time(now))?
    }

    pub(crate) fn start_signature_jobs(
        &mut self,
        mempool: &Mempool,
        conditions: &Conditions,
        context: &mut IngressContext,
    ) {
        self.awaits_verifier = false;
        if self.queue.peek_item().is_some() || !self.grown_flows.is_empty() {
            self.grant_credit(false, mempool, conditions, context);
        }
    }

    /// Moves submissions from the queue into new signature jobs, as far as credit and threads permit. Returns the
    /// remaining credit.
    fn grant_credit(
        &mut self,
        mut has_committed: bool,
        mempool: &Mempool,
        conditions: &Conditions,
        context: &mut IngressContext,
    ) -> Allowance {
        let now = context.now.monotonic;
        loop {
            // Each job changes the mix of transactions, on which the window depends.
            let mut allowance =
                self.credit.compute_allowance(std::mem::take(&mut has_committed), mempool, conditions, now);
            if !self.has_check_capacity() {
                self.awaits_verifier = true;
                return allowance;
            }
            let draft =
                self.signature_jobs.draft_job(self.queue.get_weight().min(allowance.get_common_work()), now);
            let is_blocked = draft.is_full();
            let mut drafts = [draft, self.signature_jobs.draft_isolated_job()];
            self.awaits_verifier = self.fill_drafts(&mut drafts, &mut allowance);
            drafts.into_iter().for_each(|draft| self.signature_jobs.start_job(draft, context));
            if is_blocked || !self.awaits_verifier {
                return allowance;
            }
        }
    }

    /// The second of `drafts` is for isolated clients. Returns whether the first lacks space for the next submission.
    fn fill_drafts(&mut self, drafts: &mut [JobDraft; 2], allowance: &mut Allowance) -> bool {
        while let Some(next) = self.queue.peek_item() {
            let is_isolated = self.signature_jobs.is_isolated(next.client);
            let draft = &mut drafts[usize::from(is_isolated)];
            match self.credit.get_holdings().select_credit(&next, allowance) {
                Some(credit_kind) if !draft.is_full() => {
                    let submission = self.queue.pop_item().expect("the queue has a next item");
                    self.draft_submission(submission, credit_kind, draft, allowance);
                }
                Some(_) if !is_isolated => return true,
                _ => self.queue.suspend_next_client(),
            }
        }
        self.serve_grown_flows(&mut drafts[0], allowance)
    }

    /// Takes a submission for each of `grown_flows` that may overdraw. Returns whether `draft` lacks space for one.
    fn serve_grown_flows(&mut self, draft: &mut JobDraft, allowance: &mut Allowance) -> bool {
        while let Some(&(client, signer)) = self.grown_flows.last().filter(|_| !self.queue.is_empty()) {
            if self.credit.get_holdings().can_pass_signers(client, signer, allowance)
                && !self.signature_jobs.is_isolated(client)
            {
                if draft.is_full() {
                    return true;
                }
                if let Some(submission) = self.queue.pop_flow_item(client, signer) {
                    self.draft_submission(submission, CreditKind::Overdraft, draft, allowance);
                }
            }
            self.grown_flows.pop();
        }
        self.grown_flows.clear();
        false
    }

    fn draft_submission(
        &mut self,
        submission: Submission,
        credit_kind: CreditKind,
        draft: &mut JobDraft,
        allowance: &mut Allowance,
    ) {
        allowance.subtract_work(credit_kind, submission.get_work());
        for (ticket, transaction) in submission.into_items() {
            let ticket = Ticket { credit_kind, ..ticket };
            self.credit.charge_work(ticket);
            draft.push_transaction(ticket, transaction);
        }
    }

    /// Runs after each commit, and on each tick while none comes.
    pub(crate) fn serve_queue(
        &mut self,
        has_committed: bool,
        mempool: &Mempool,
        conditions: &Conditions,
        context: &mut IngressContext,
    ) {
        let now = context.now.monotonic;
        if has_committed {
            self.resends.remove_finished(mempool);
            self.credit.refund_finished(mempool, now);
        }
        self.signature_jobs.end_isolations(now);
        self.post_dated_shares.release_matured(context.now.wall);
        self.queue.resume_clients();
        let allowance = self.grant_credit(has_committed, mempool, conditions, context);
        // The later submissions of a signer would overtake the overdue one, which may be resent to another node.
        let overdue = self
            .queue
            .remove_flows(|it| conditions.refusal.is_some() || now - it.arrived_at >= QUEUE_TIMEOUT);
        if !overdue.is_empty() && conditions.refusal.is_none() {
            self.credit.record_timeout();
        }
        for submission in overdue {
            self.refuse_submission(submission, conditions.refusal.unwrap_or(Refusal::Overloaded), context);
        }
        if has_committed && self.credit.is_saturated() {
            self.evict_excess(
                allowance.get_common_work() + allowance.share_work / SATURATED_QUEUE_DIVISOR,
                // A small share would not hold even the removals of one signer.
                MAX_REMOVING_SIGNER_WORK,
                context,
            );
        }
    }

    pub(crate) fn handle_verified_submissions(
        &mut self,
        job_number: u64,
        verdicts: Vec<Verdict>,
        mempool: &mut Mempool,
        conditions: &Conditions,
        context: &mut IngressContext,
    ) {
        let mut transactions = Vec::with_capacity(verdicts.len());
        verdicts.iter().flatten().for_each(|transaction| transaction.prefetch_envelope());
        self.signature_jobs.finish_job(job_number, verdicts, context.now.monotonic);
        // Isolated clients may be waiting for this job.
        if self.signature_jobs.has_isolated_job() {
            self.queue.resume_clients();
        }
        while let Some(items) = self.signature_jobs.take_finished() {
            for (ticket, verdict) in items {
                match verdict {
                    Ok(transaction) if !self.has_post_dated_share(ticket, &transaction, mempool, context) => {
                        self.finish_unpublished(ticket, Err(AdmissionError::MempoolFull.into()), context)
                    }
                    Ok(transaction) => {
                        self.verified.push_back(ticket);
                        transactions.push(transaction);
                    }
                    Err(_) => self.finish_unpublished(ticket, Err(Refusal::InvalidSignature), context),
                }
            }
        }
        if mempool.has_fee() && !transactions.is_empty() {
            context.push_action(Action::CheckFees(FeeJob::Submission(transactions)));
            self.start_signature_jobs(mempool, conditions, context);
        } else {
            self.insert_submissions(transactions, None, mempool, conditions, context);
        }
    }

    fn has_post_dated_share(
        &self,
        ticket: Ticket,
        transaction: &Transaction,
        mempool: &Mempool,
        context: &IngressContext,
    ) -> bool {
        mempool.get_post_dated_weight(transaction, context.now).is_none() || {
            let (used_weight, free_weight) = mempool.get_local_post_dated_space();
            self.post_dated_shares.has_share(ticket.client, used_weight, free_weight)
        }
    }

    /// Takes the oldest verified submissions. `funding` is `None` on a chain without a fee.
    pub(crate) fn insert_submissions(
        &mut self,
        mut transactions: Vec<VerifiedTransaction>,
        mut funding: Option<FundingList>,
        mempool: &mut Mempool,
        conditions: &Conditions,
        context: &mut IngressContext,
    ) {
        self.calls.set_height(conditions.height);
        let mut tickets: Vec<_> = self.verified.drain(..transactions.len()).collect();
        if let Some(refusal) = conditions.refusal {
            return tickets
                .into_iter()
                .for_each(|ticket| self.finish_unpublished(ticket, Err(refusal), context));
        }
        if let Some(funding) = &mut funding
            && tickets.iter().any(|ticket| self.calls.has_dependents(*ticket))
        {
            self.insert_dependents(&mut tickets, &mut transactions, &mut funding.items);
        }
        transactions.iter().for_each(|transaction| transaction.prefetch_id());

        let (origin, now) = (get_origin(context.get_own_index(), context), context.now);
        let results = mempool.insert_submissions(transactions.clone(), funding.as_ref(), origin, now);
        // The sessions whose last published transaction is a dependent.
        let mut open_sessions = HashSet::default();
        for ((ticket, transaction), result) in tickets.into_iter().zip(transactions).zip(results) {
            let key = transaction.get_nonce_key();
            // The other pools may have dropped a pending successor while it was blocked. Each copy takes credit.
            let is_copied = !open_sessions.is_empty() && open_sessions.remove(&key) && result.is_ok();
            if result == Ok(Inserted::New) || is_copied {
                if mempool.can_be_dependent(&transaction) && mempool.is_dependent(&transaction.get_id()) {
                    open_sessions.insert(key);
                }
                self.queue_publication(transaction.into_inner(), ticket, mempool, context);
                self.calls.record_result(ticket, result.map_err(Refusal::Refused), context);
            } else {
                self.record_resend(&transaction, mempool, context);
                if mempool.awaits_successor(&transaction, result) {
                    self.calls.store_dependent(ticket, transaction);
                }
                self.finish_unpublished(ticket, result.map_err(Refusal::Refused), context);
            }
        }
        self.start_signature_jobs(mempool, conditions, context);
    }

    /// Inserts before each submission the dependents of its call that an earlier job has decided without it.
    fn insert_dependents(
        &mut self,
        tickets: &mut Vec<Ticket>,
        transactions: &mut Vec<VerifiedTransaction>,
        funding: &mut Vec<Funding>,
    ) {
        let mut items = Vec::with_capacity(tickets.len());
        for ((ticket, transaction), item) in
            tickets.drain(..).zip(transactions.drain(..)).zip(funding.drain(..))
        {
            if ticket.follows_dependent {
                for (ticket, dependent) in self.calls.reopen_dependents(ticket) {
                    self.credit.charge_work(ticket);
                    items.push((
                        ticket,
                        dependent,
                        Funding { balance: 0, removal: None, allowance: None, ..item },
                    ));
                }
            }
            items.push((ticket, transaction, item));
        }
        (*tickets, *transactions, *funding) = items.into_iter().collect();
    }

    fn record_resend(&mut self, transaction: &Transaction, mempool: &mut Mempool, context: &IngressContext) {
        if mempool.poll_republication(&transaction.get_id(), context.now.monotonic) {
            self.unpublished.push(transaction.clone());
        } else if needs_ordering(transaction, mempool, context) {
            self.resends.record_resend(transaction, mempool);
        }
    }

    fn finish_unpublished(
        &mut self,
        ticket: Ticket,
        result: Result<Inserted, Refusal>,
        context: &mut IngressContext,
    ) {
        self.credit.refund_work(ticket);
        self.queue.resume_clients();
        self.calls.record_result(ticket, result, context);
    }

    fn queue_publication(
        &mut self,
        transaction: Transaction,
        ticket: Ticket,
        mempool: &Mempool,
        context: &IngressContext,
    ) {
        // The first condition only saves the lookup.
        let is_post_dated = (transaction.get_window().valid_from > context.now.wall || transaction.is_skip())
            && mempool.is_post_dated(&transaction.get_id());
        let release_at =
            is_post_dated.then(|| context.now.monotonic + get_window_duration(context.block_interval));
        self.credit.record_publication(&transaction, ticket, mempool, release_at, context.now.monotonic);
        if let Some(weight) = mempool.get_post_dated_weight(&transaction, context.now) {
            self.post_dated_shares.add_bytes(ticket.client, weight, transaction.get_window().valid_from);
        }
        for resend in self.resends.take_unpublished(transaction.get_signer(), mempool) {
            self.unpublished.push(resend);
        }
        self.unpublished.push(transaction);
    }
}
