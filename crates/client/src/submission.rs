//! Submits a transaction through the router, and turns its resolution into an outcome.

use std::time::Instant;

use futures_util::FutureExt;
use jonquil_types::{Transaction, verify_transactions};

use crate::routing::Resolution;
use crate::session::registry::find_session;
use crate::unsent::{FirstSubmission, register_submission};
use crate::{Client, ClientError, Confirmation, ErrorKind};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Verified. The receipt says whether the operation succeeded.
    Confirmed(Confirmation),
    /// Every node that got the transaction refused it. This is no proof of non-inclusion, because a
    /// faulty node can refuse it and still gossip it: [`Client::resolve_transaction`] gives one.
    Refused(ClientError),
    /// Verified: the signature is valid on this chain, and no block includes the transaction before the end of its
    /// window or a later transaction of its session, so it can never execute.
    Expired,
    /// The transaction may or may not have executed, or may still.
    Unknown(ClientError),
}

/// Explains [`SubmissionTrace::awaited_foreign_predecessor`].
pub const FOREIGN_PREDECESSOR_ADVICE: &str = "nodes lacked the previous transaction of its session, which only the \
    signing process can skip; submit a session in order, or sign each transaction for a worker in its own session";

/// The steps of a submission before its outcome. None of them is verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct SubmissionTrace {
    /// When a node first answered that it had accepted the transaction.
    pub accepted_at: Option<Instant>,
    /// `None` unless a notification brought the confirmation.
    pub delivery: Option<Delivery>,
    /// Why its session has abandoned it, unless it is confirmed: a `kind` of `vectors/abandonment.json`.
    pub abandonment_reason: Option<&'static str>,
    /// Another process has signed it, and a node has lacked its predecessor. See [`FOREIGN_PREDECESSOR_ADVICE`].
    pub awaited_foreign_predecessor: bool,
}

/// The arrival of a notification, before its verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Delivery {
    /// An index into the endpoints given to [`Client::new`].
    pub endpoint: usize,
    pub received_at: Instant,
}

impl Outcome {
    /// A retired set can certify only times before its end, and so no transaction that was signed later.
    pub(crate) fn from_confirmation(transaction: &Transaction, confirmation: Confirmation) -> Self {
        if transaction.get_window().contains_time(confirmation.header.header.time) {
            Self::Confirmed(confirmation)
        } else {
            Self::Unknown(ClientError::OutsideWindow)
        }
    }
}

impl Client {
    /// Queues `transaction` at once, and returns its outcome.
    /// Dropping the future recalls nothing, and does not stop a resend.
    pub fn submit_transaction(
        &self,
        transaction: Transaction,
    ) -> impl Future<Output = Outcome> + Send + use<> {
        self.submit_timed_transaction(transaction).map(|(outcome, _)| outcome)
    }

    /// [`Self::submit_transaction`] for bytes that a node may have accepted before. A refusal says nothing about
    /// that earlier submission, so it gives `Unknown`. Every submission is treated so, except the first of a
    /// transaction that this process signed after it created this client, and that no other client submits
    /// before its outcome: see [`crate::record_signing`].
    pub fn resubmit_transaction(
        &self,
        transaction: Transaction,
    ) -> impl Future<Output = Outcome> + Send + use<> {
        self.start_submission(transaction, true).map(|(outcome, _)| outcome)
    }

    /// [`Self::submit_transaction`], which also returns when a node first answered that it had accepted
    /// `transaction`. That answer is not verified.
    pub fn submit_timed_transaction(
        &self,
        transaction: Transaction,
    ) -> impl Future<Output = (Outcome, Option<Instant>)> + Send + use<> {
        self.submit_traced_transaction(transaction).map(|(outcome, trace)| (outcome, trace.accepted_at))
    }

    /// [`Self::submit_transaction`], which also returns the times of its steps.
    pub fn submit_traced_transaction(
        &self,
        transaction: Transaction,
    ) -> impl Future<Output = (Outcome, SubmissionTrace)> + Send + use<> {
        self.start_submission(transaction, false)
    }

    fn start_submission(
        &self,
        transaction: Transaction,
        is_resubmission: bool,
    ) -> impl Future<Output = (Outcome, SubmissionTrace)> + Send + use<> {
        let (id, context) = (transaction.get_id(), &self.context);
        let first_submission =
            register_submission(id, context.first_signing_number, || context.driver.is_unresolved(id))
                .filter(|_| !is_resubmission);
        let session = find_session(&transaction, context.registration.process_id);
        let (client, completion) =
            (self.clone(), context.start_submission(self.route.id, transaction.clone(), session.clone()));
        async move {
            let (resolution, mut trace) = completion.await.expect("the client outlives its submissions");
            // The rare paths are boxed, because they would otherwise set the size of every submission.
            let outcome = match resolution {
                Resolution::Confirmed(confirmation) => Outcome::from_confirmation(&transaction, confirmation),
                Resolution::Refused(error) => {
                    let may_be_repeated = first_submission.as_ref().is_none_or(FirstSubmission::is_repeated);
                    Box::pin(client.review_refusal(&transaction, error, may_be_repeated)).await
                }
                Resolution::WindowEnded => Box::pin(client.verify_outcome(&transaction, None)).await,
                Resolution::Superseded(successor_id) => {
                    Box::pin(client.verify_outcome(&transaction, Some(successor_id))).await
                }
            };
            if let Some(session) = session.filter(|_| !matches!(outcome, Outcome::Confirmed(_))) {
                trace.abandonment_reason =
                    session.take_abandonment_reason(transaction.get_window().valid_from);
            }
            (outcome, trace)
        }
    }

    /// Whether the signature of `transaction` is valid on the chain of this client.
    pub(crate) fn is_authentic(&self, transaction: &Transaction) -> bool {
        verify_transactions(self.get_chain_id(), vec![transaction.clone()])[0].is_ok()
    }

    /// A caller reads `Refused` as "it did not execute", which a refusal cannot show for an earlier submission.
    async fn review_refusal(
        &self,
        transaction: &Transaction,
        error: ClientError,
        may_be_repeated: bool,
    ) -> Outcome {
        let has_ended = transaction.get_window().expires_at <= self.context.registration.clock.read_time();
        let is_authentic = || self.is_authentic(transaction);
        // A signature check for each refusal of an overload would deepen it.
        let is_invalid =
            error.get_rpc_error().is_some_and(|error| error.kind == ErrorKind::InvalidTransaction);
        if has_ended && is_authentic() {
            self.verify_outcome(transaction, None).await
        } else if may_be_repeated && (!is_invalid || is_authentic()) {
            Outcome::Unknown(error)
        } else {
            Outcome::Refused(error)
        }
    }
}
