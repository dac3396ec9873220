//! Broken promises. The first one ends a run.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// Honest validators committed different blocks at one height.
    Fork,
    /// An execution result or a state differs from the replay that never speculates.
    ReplayMismatch,
    InvalidCertificate,
    /// A committed block has a wrong parent, a time that does not advance, or an invalid transaction.
    InvalidBlock,
    /// An honest validator rejected a block as invalid in a run without Byzantine nodes.
    HonestBlockRejected,
    DuplicateTransaction,
    /// A block includes a transaction below the floor of its session, or without its predecessor.
    SessionOrder,
    /// A block passes a transaction that the library had no reason to abandon.
    SupersededWithoutConsent,
    /// An outcome of the library or an answer of an RPC server contradicts the reference chain.
    WrongOutcome,
    DoublePayment,
    /// The payments of one process execute out of their signing order.
    PaymentOrder,
    OrderOpenAfterCancel,
    /// An order has ended without a cancel of its ID or a deadline.
    UnnamedOrderRemoved,
    /// A replacement, a schedule-cancel, or a cancel of the same process has overridden a later operation.
    OperationUndone,
    /// An operation fails with `order_voided` because of an earlier one.
    FalseVoiding,
    /// A successful schedule-cancel has not set its deadline, or an earlier order rests after that.
    DeadlineMissed,
    /// A default window has not begun when it is signed.
    PostDatedWindow,
    /// The library has signed an operation that the application has not asked for.
    UnrequestedOperation,
    /// After the healing, a submission gets no outcome or a cancel is not confirmed.
    SessionBlocked,
    LostTransaction,
    AssetTotalChanged,
    /// The block of an honest proposer has a transaction that could not pay its fee, or a skip without a successor.
    UnpaidTransaction,
    /// An honest key signed conflicting votes or proposals.
    Equivocation,
    /// A locked validator prevoted another block without a newer prevote quorum that releases its lock.
    BrokenLock,
    /// A vote above the height after the signer's last commit breaks a rule for undecided parents.
    EarlyVote,
    /// A signed message left before its writes were fsynced, or an fsynced one is absent after a restart.
    NotDurable,
    /// A message of an honest node did not decode or verify.
    InvalidMessage,
    /// An honest validator quarantined another.
    HonestPeerQuarantined,
    StaleRead,
    InvalidRead,
    /// An honest node halted, or a worker failed without an injected disk fault.
    Halt,
    Panic,
    /// The engine's deadline stays in the past.
    BusyLoop,
    /// The healed validators made no progress.
    Stall,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[error("{kind:?}: {detail}")]
pub struct Violation {
    pub kind: ViolationKind,
    pub detail: String,
}

pub(super) type Checked<T = ()> = Result<T, Violation>;

impl ViolationKind {
    pub(super) fn with_detail(self, detail: impl ToString) -> Violation {
        Violation { kind: self, detail: detail.to_string() }
    }
}

/// Returns a violation of `$kind` with a formatted detail unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $kind:ident, $($detail:tt)+) => {{
        let holds: bool = $condition;
        if !holds {
            return Err($crate::simulator::ViolationKind::$kind.with_detail(format_args!($($detail)+)));
        }
    }};
}

pub(super) use require;
