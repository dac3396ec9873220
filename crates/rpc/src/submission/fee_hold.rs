//! Holds a transaction that was refused for its fee, because this node may not have committed a payment that
//! another node has already confirmed to the client. The transaction is submitted again after each block, and a
//! refusal is final only after a read barrier. The same holds for a nonce, which a later block may have released.
//!
//! The hold is here and not in the engine, so that it delays no other client of a follower's feed.

use std::time::Duration;

use foldhash::HashSet;
use jonquil_api::{ErrorKind, RpcError};
use jonquil_exchange::Exchange;
use jonquil_state::Application;
use jonquil_submission::AdmissionError;
use jonquil_types::{Height, Transaction, verify_transactions};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{Candidate, Submissions};
use crate::barrier::{BarrierResult, start_barrier};
use crate::limits::MAX_HELD_BYTES;
use crate::outbox::Priority;
use crate::shares::{SharedLimit, SharedPermit};
use crate::{Inserted, Refusal, SubmissionSource};

/// A transaction counts as at least this size, which also bounds the repeated submissions per block.
const MIN_CHARGED_BYTES: usize = 2048;
/// How long a follower retries a transaction that its upstreams refuse although its own state can pay for it, and how
/// long any node waits to pass the barrier. The value is below the request timeout of the client library.
const UPSTREAM_LAG_TIMEOUT: Duration = Duration::from_millis(1250);

/// What the holds of all calls share.
pub struct HoldCapacity {
    held_bytes: SharedLimit,
}

enum Barrier {
    NotStarted,
    /// The hold fails at this time.
    Started(BarrierResult, Instant),
    /// The state has reached this height.
    Passed(Height),
}

/// The hold of one call.
pub struct FeeHold<'a> {
    submissions: &'a Submissions,
    started_at: Instant,
    deadline: Option<Instant>,
    /// It changes only between submissions.
    barrier: Barrier,
    /// The dispatched height before the latest submission.
    submission_height: Height,
    permit: Option<SharedPermit<'a>>,
}

/// Returns `error` of a hold, with the refusal that has caused the hold.
pub fn build_hold_error(cause: AdmissionError, error: &RpcError) -> RpcError {
    error.kind.with_message(format!("{cause}, and {}", error.message))
}

/// Extends the hold to each transaction of the call whose missing predecessor may be held, and to the skips and unpaid
/// removals before each held transaction. `decisions` has one item for each of `candidates`.
pub(super) fn hold_dependents(candidates: &mut [Candidate<'_>], decisions: &[Result<Inserted, Refusal>]) {
    let (missing, mut held_signers) = (AdmissionError::PredecessorMissing, HashSet::default());
    for (index, decision) in decisions.iter().enumerate().take(candidates.len()) {
        let (earlier, later) = candidates.split_at_mut(index);
        let candidate = &mut later[0];
        if decision.is_ok() || candidate.transaction.is_skip() {
            continue;
        }
        if *decision == Err(missing.into()) && held_signers.contains(&candidate.transaction.get_signer()) {
            candidate.hold_cause = Some(missing);
        }
        if candidate.hold_cause.is_none() {
            continue;
        }
        held_signers.insert(candidate.transaction.get_signer());
        let mut successor = &candidate.transaction;
        for (Candidate { transaction, hold_cause, .. }, decision) in earlier.iter_mut().zip(decisions).rev() {
            let is_dependent = transaction.is_skip()
                || *decision == Err(AdmissionError::InsufficientFee.into())
                    && Exchange::is_removal(transaction.get_payload());
            if hold_cause.is_some() || !is_dependent || !transaction.is_predecessor_of(successor) {
                break;
            }
            (*hold_cause, successor) = (candidate.hold_cause, transaction);
        }
    }
}

fn build_lag_error() -> RpcError {
    ErrorKind::NodeBehind.with_message("this node may lack the latest blocks")
}

impl Default for HoldCapacity {
    fn default() -> Self {
        Self { held_bytes: SharedLimit::new(MAX_HELD_BYTES) }
    }
}

impl<'a> FeeHold<'a> {
    /// Call it before the first submission.
    pub fn new(submissions: &'a Submissions, deadline: Option<Instant>) -> Self {
        Self {
            submissions,
            started_at: Instant::now(),
            deadline,
            barrier: Barrier::NotStarted,
            submission_height: submissions.tip.get_dispatched_height(),
            permit: None,
        }
    }

    /// Returns a height of this node that covers every block that was confirmed before the call, once one is known.
    pub fn get_barrier_height(&self) -> Option<Height> {
        if let Barrier::Passed(height) = self.barrier { Some(height) } else { None }
    }

    /// Returns the source of the next submission. It is `Client` if the hold may end with that.
    pub fn get_source(&self) -> SubmissionSource {
        let is_short = self.deadline.is_some_and(|it| it < self.started_at + UPSTREAM_LAG_TIMEOUT);
        if is_short || self.get_barrier_height().is_some() {
            SubmissionSource::Client
        } else {
            SubmissionSource::HoldingClient
        }
    }

    /// Returns whether the refusal is final for each of `transactions`, which the latest submission could not pay for.
    /// An upstream may lag or lie, so a follower requires that its own state cannot pay either. A validator requires that
    /// of a removal: its refusal may rest on the reservations of pending transactions, after which it needs no balance.
    /// A post-dated one is exempt, because those that it competes with outlast the hold.
    pub async fn check_refusals(&self, transactions: Vec<Transaction>) -> Vec<bool> {
        if self.get_barrier_height().is_none() {
            return vec![false; transactions.len()];
        }
        let (is_forwarding, now) =
            (self.submissions.backend.is_forwarding(), self.submissions.backend.read_clock());
        let needs_proof = |it: &Transaction| {
            is_forwarding || it.get_window().valid_from <= now && Exchange::is_removal(it.get_payload())
        };
        let checked = Vec::from_iter(transactions.iter().filter(|it| needs_proof(it)).cloned());
        let mut verdicts =
            if checked.is_empty() { Vec::new() } else { self.find_unpayable(checked).await }.into_iter();
        transactions.iter().map(|it| !needs_proof(it) || verdicts.next() == Some(true)).collect()
    }

    /// Returns for each of `transactions` whether the committed state proves that it cannot pay.
    async fn find_unpayable(&self, transactions: Vec<Transaction>) -> Vec<bool> {
        let (Submissions { backend, blocks, .. }, count) = (self.submissions, transactions.len());
        let backend = backend.clone();
        let check = blocks.read_with_priority(Priority::High, move |_| {
            let chain_id = backend.get_validator_history().get_latest().chain_id;
            let verified = Vec::from_iter(verify_transactions(chain_id, transactions).into_iter().flatten());
            let mut verdicts = Vec::new();
            backend.visit_state(&mut |state, _| {
                let fee = u128::from(Exchange::get_fee(state));
                let items = Exchange::read_funding(state, &verified).into_iter();
                verdicts = items.map(|funding| funding.balance < fee && funding.removal.is_none()).collect();
            });
            Ok(verdicts)
        });
        check.await.ok().filter(|verdicts| verdicts.len() == count).unwrap_or_else(|| vec![false; count])
    }

    /// Waits until the `held` transactions may be submitted again. Returns whether a follower may refuse them all for
    /// the fee without asking an upstream, which saves a round trip. An error answers all of them, and allows a retry.
    pub(super) async fn wait_for_retry(&mut self, held: &[Candidate<'_>]) -> Result<bool, RpcError> {
        if matches!(self.barrier, Barrier::NotStarted) {
            self.barrier = Barrier::Started(
                start_barrier(&*self.submissions.backend),
                Instant::now() + UPSTREAM_LAG_TIMEOUT,
            );
        }
        let deadline = self.deadline;
        let wait = async {
            let is_unpaid = |it: &Candidate| it.hold_cause == Some(AdmissionError::InsufficientFee);
            self.charge_bytes(held)?;
            self.wait_for_progress(held.iter().any(is_unpaid)).await?;
            self.submission_height = self.submissions.tip.get_dispatched_height();
            if !self.submissions.backend.is_forwarding() || !held.iter().all(is_unpaid) {
                return Ok(false);
            }
            let transactions =
                held.iter().map(|it| it.transaction.clone()).filter(|it| !it.is_skip()).collect();
            Ok(!self.find_unpayable(transactions).await.contains(&false))
        };
        match deadline {
            Some(deadline) => timeout_at(deadline, wait).await.unwrap_or_else(|_| Err(build_lag_error())),
            None => wait.await,
        }
    }

    fn charge_bytes(&mut self, held: &[Candidate<'_>]) -> Result<(), RpcError> {
        if self.permit.is_none() {
            let byte_count: usize =
                held.iter().map(|it| MIN_CHARGED_BYTES.max(it.transaction.get_size())).sum();
            let held_bytes = &self.submissions.hold_capacity.held_bytes;
            let permit =
                held_bytes.try_acquire(byte_count.min(MAX_HELD_BYTES) as u32, |shares| &shares.held_bytes);
            self.permit = Some(
                permit
                    .ok_or_else(|| ErrorKind::RateLimited.with_message("too many transactions are held"))?,
            );
        }
        Ok(())
    }

    /// Returns when the barrier is passed. After that, or if `awaits_payment`, it also returns at the next block.
    async fn wait_for_progress(&mut self, awaits_payment: bool) -> Result<(), RpcError> {
        let (tip, previous_height) = (&self.submissions.tip, self.submission_height);
        let mut heights = tip.watch_dispatched_height();
        let wait_for_block = async { drop(heights.wait_for(|height| *height > previous_height).await) };
        let Barrier::Started(receiver, expires_at) = &mut self.barrier else {
            let error = if self.submissions.backend.is_forwarding() || !awaits_payment {
                ErrorKind::NodeBehind.with_message("the upstreams of this node may lack the latest blocks")
            } else {
                ErrorKind::RateLimited.with_message("earlier transactions of the payer are still pending")
            };
            return tokio::select! {
                biased;
                () = sleep_until(self.started_at + UPSTREAM_LAG_TIMEOUT) => Err(error),
                () = wait_for_block => Ok(()),
            };
        };
        let height = tokio::select! {
            biased;
            result = timeout_at(*expires_at, receiver) => result.ok().and_then(Result::ok).ok_or_else(build_lag_error)?,
            () = wait_for_block, if awaits_payment => return Ok(()),
        };
        let result = timeout_at(*expires_at, tip.wait_for_height(height)).await;
        self.barrier = Barrier::Passed(result.ok().and_then(Result::ok).ok_or_else(build_lag_error)?);
        Ok(())
    }
}
