//! One unresolved transaction.

use jonquil_exchange::{Operation, Payload, classify_payload};
use jonquil_types::{MonotonicTime, Now, Priority, Timestamp, Transaction};

use super::StreamKey;
use crate::ClientError;
use crate::routing::{EndpointIndex, Fault, RouteId};

/// The `valid_from` and the sequence of an entry, which order its stream.
pub(super) type Position = (Timestamp, u64);

pub(super) struct Entry {
    pub transaction: Transaction,
    pub route: RouteId,
    /// The index in the order of submission.
    pub sequence: u64,
    pub submitted_at: Now,
    /// The latest verified block time at its submission.
    pub submission_block_time: Timestamp,
    /// The `after` of its last send, or of the skip in that send.
    pub sent_after: Option<Timestamp>,
    pub is_removal: bool,
    /// Nodes serve it first, and its signer was within the fair rate.
    pub has_priority: bool,
    pub state: State,
    pub attempt_number: u64,
    /// The earliest time of the next copy for an overdue check.
    pub next_copy_at: MonotonicTime,
    pub history: SendHistory,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// It waits for its stream to decide on a refusal, or for its predecessor to be submitted.
    Held,
    /// It is in an outbox.
    Queued {
        is_prioritized: bool,
    },
    Sent,
    /// A node has accepted it, or may have and it is out of sends.
    Pending,
    /// The node lacked a predecessor that was under way too, which is no verdict on this transaction.
    Blocked,
    Refused(Refusal),
    /// It is not sent again, and no successor waits for it. A node may still have it.
    Abandoned,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Refusal {
    pub cause: Cause,
    pub can_fail_over: bool,
    /// The cause may be a predecessor, so the transaction is resent instead of reported.
    pub is_provisional: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    Invalid,
    MissingPredecessor,
    /// The node has no capacity, or has failed.
    Unavailable,
}

/// What all sends of a transaction have had as answers.
#[derive(Default)]
pub(super) struct SendHistory {
    /// Sends that were not refused.
    pub send_count: usize,
    /// The endpoint of each send for an overdue check.
    pub copy_endpoints: Vec<EndpointIndex>,
    /// The time of the last of those.
    pub copied_at: MonotonicTime,
    pub loss: Option<Box<Loss>>,
    /// Sends for fee checks, after a reported loss and behind an invalid removal, which `max_send_count` does not limit.
    pub fee_check_count: usize,
    /// Unanswered calls that carry the transaction, those of superseded attempts included.
    pub open_call_count: u32,
    /// A node has accepted the transaction, or an answer was lost. No refusal is reported from then on.
    pub may_be_pending: bool,
    pub accepted_at: Option<MonotonicTime>,
    /// Refusals by working nodes.
    pub refusal_count: usize,
    /// The endpoints that a failover of this transaction has no reason to return to.
    pub refusers: Vec<EndpointIndex>,
    /// How many of `refusers` are working nodes.
    pub verdict_endpoint_count: usize,
    /// The most informative error so far.
    pub error: Option<Box<ClientError>>,
}

/// The claim of a node that it had not heard of an overdue transaction.
pub(super) struct Loss {
    /// The endpoint that has accepted the transaction, and then each that has made this claim.
    pub endpoints: Vec<EndpointIndex>,
    pub reported_at: MonotonicTime,
}

fn is_removal(transaction: &Transaction) -> bool {
    Payload::from_bytes(transaction.get_payload()).is_ok_and(|payload| payload.operation.is_removal())
}

impl State {
    pub fn is_refused(self) -> bool {
        matches!(self, Self::Blocked | Self::Refused(_))
    }

    pub fn can_fail_over(self) -> bool {
        matches!(self, Self::Refused(Refusal { can_fail_over: true, .. }))
    }

    pub fn is_invalid(self) -> bool {
        matches!(self, Self::Refused(Refusal { cause: Cause::Invalid, .. }))
    }

    pub fn lacks_predecessor(self) -> bool {
        matches!(self, Self::Refused(Refusal { cause: Cause::MissingPredecessor, .. }))
    }
}

impl SendHistory {
    /// Whether every node that got the transaction has answered with a refusal.
    pub fn is_unaccepted(&self) -> bool {
        !self.may_be_pending && self.open_call_count == 0
    }

    pub fn record_refuser(&mut self, endpoint: EndpointIndex, is_verdict: bool) {
        if !self.refusers.contains(&endpoint) {
            self.refusers.push(endpoint);
            self.verdict_endpoint_count += usize::from(is_verdict);
        }
    }

    /// The answer of a working node replaces that of a faulty one.
    pub fn record_error(&mut self, error: ClientError) {
        let is_comparable = |earlier: &ClientError| {
            Fault::from_error(&error).is_some() || Fault::from_error(earlier).is_none()
        };
        let earlier = self.error.take().map(|earlier| *earlier).filter(is_comparable);
        self.error = Some(Box::new(error.select_informative(earlier)));
    }
}

impl Entry {
    pub fn new(
        transaction: Transaction,
        route: RouteId,
        sequence: u64,
        now: Now,
        block_time: Timestamp,
    ) -> Self {
        let has_priority = classify_payload(transaction.get_payload()) == Priority::High;
        Self {
            is_removal: has_priority && is_removal(&transaction),
            transaction,
            route,
            sequence,
            submitted_at: now,
            submission_block_time: block_time,
            sent_after: None,
            has_priority,
            state: State::Held,
            attempt_number: 0,
            next_copy_at: now.monotonic,
            history: SendHistory::default(),
        }
    }

    pub fn get_stream_key(&self) -> StreamKey {
        (self.route, self.transaction.get_nonce_key())
    }

    pub fn get_valid_from(&self) -> Timestamp {
        self.transaction.get_window().valid_from
    }

    pub fn get_position(&self) -> Position {
        (self.get_valid_from(), self.sequence)
    }

    /// Returns when the wall clock reaches `time`, or the time of the submission if it had by then.
    pub fn convert_time(&self, time: Timestamp) -> MonotonicTime {
        self.submitted_at.monotonic + (time - self.submitted_at.wall)
    }

    /// By the local clock, which ends the submission but abandons nothing.
    pub fn get_window_end(&self) -> MonotonicTime {
        self.convert_time(self.transaction.get_window().expires_at)
    }

    pub fn is_payment(&self) -> bool {
        Payload::from_bytes(self.transaction.get_payload())
            .is_ok_and(|payload| matches!(payload.operation, Operation::Transfer { .. }))
    }

    /// The client refuses no such transaction to limit its backlog.
    pub fn is_priority_removal(&self) -> bool {
        self.has_priority && self.is_removal
    }
}
