//! Turns a refusal of the backend into an error, or into the confirmation of a transaction that is already committed.

use std::collections::HashSet;

use jonquil_api::{Base64, ErrorKind, RpcError};
use jonquil_submission::AdmissionError;
use jonquil_types::{Height, NodePhase, Transaction};

use super::verdict::{Subject, Verdict};
use super::{ItemResult, ItemStatus, Submissions, decode_transaction};
use crate::Refusal;
use crate::blocks::Inclusion;
use crate::limits::MAX_RECEIPT_BYTES_PER_CALL;
use crate::outbox::Priority;

/// A refused transaction that may already be committed.
pub struct PossibleResend {
    /// Index of the transaction in the call.
    pub index: usize,
    pub transaction: Transaction,
    pub refusal: Refusal,
    /// Whether the index of a follower has an entry for it, which may be outdated.
    pub is_indexed: bool,
}

impl PossibleResend {
    /// For a transaction whose final error stands unless a block has it.
    pub fn from_invalid(index: usize, transaction: Transaction) -> Self {
        Self { index, transaction, refusal: Refusal::InvalidSignature, is_indexed: true }
    }
}

/// The refusals that depend on the other pending transactions of the session, which a node that lags gives to a committed one too.
const SESSION_REFUSALS: [Refusal; 3] = [
    Refusal::Refused(AdmissionError::NonceConflict),
    Refusal::Refused(AdmissionError::PredecessorMissing),
    Refusal::Refused(AdmissionError::SkipWithoutSuccessor),
];

/// What a refusal means to a client.
pub trait RefusalMeaning {
    fn to_error(self) -> RpcError;
    /// Whether an active node gives this refusal to a transaction that is already committed.
    fn matches_resend(self) -> bool;
    /// Whether a transaction that is already committed can get this refusal.
    fn may_hide_commit(self) -> bool;
}

impl RefusalMeaning for Refusal {
    fn to_error(self) -> RpcError {
        use AdmissionError::*;
        let kind = match self {
            Self::InvalidSignature => ErrorKind::InvalidTransaction,
            Self::Overloaded => ErrorKind::RateLimited,
            Refusal::ChainStalled | Refusal::ChainHalted => ErrorKind::ChainStalled,
            Refusal::NodeBehind => ErrorKind::NodeBehind,
            Refusal::Refused(error) => match error {
                Expired | NotYetValid | PostDatedOrder | NonceUsed | NonceConflict | InsufficientFee
                | SkipWithoutSuccessor => ErrorKind::InvalidTransaction,
                MempoolFull => ErrorKind::MempoolFull,
                AccountLimit => ErrorKind::RateLimited,
                PredecessorMissing => ErrorKind::PredecessorMissing,
                NonceUnverified => ErrorKind::NodeBehind,
            },
        };
        kind.with_message(self)
    }

    fn matches_resend(self) -> bool {
        use AdmissionError::{Expired, NonceUnverified, NonceUsed};
        matches!(self, Self::Refused(NonceUsed | NonceUnverified | Expired))
    }

    fn may_hide_commit(self) -> bool {
        self.matches_resend()
            || matches!(self, Refusal::ChainStalled | Refusal::ChainHalted | Refusal::NodeBehind)
    }
}

impl Submissions {
    /// Whether `refusal` is final, and a node that lags can give it to a committed transaction. A validator refuses
    /// finally for the fee only after a read barrier, so it has then seen the nonce.
    pub(super) fn needs_search(&self, refusal: Refusal) -> bool {
        refusal.matches_resend()
            || refusal == AdmissionError::NonceConflict.into()
            || refusal == AdmissionError::InsufficientFee.into() && self.backend.is_forwarding()
    }

    /// Checks each of `SESSION_REFUSALS` after a read barrier.
    /// A subscriber needs no check, because it also gets the confirmation of a refused transaction.
    pub(super) async fn resolve_missing_predecessors(
        &self,
        encoded: &[Base64],
        results: &mut [Option<ItemResult>],
        has_outcomes: bool,
    ) {
        let build_resend = |(index, item): (usize, _)| {
            let error = results[index].as_ref()?.as_ref().err()?;
            let refusal = match error.kind {
                ErrorKind::PredecessorMissing => AdmissionError::PredecessorMissing.into(),
                _ => SESSION_REFUSALS.into_iter().find(|refusal| refusal.to_error() == *error)?,
            };
            let transaction = decode_transaction(item).ok()?;
            // Any other transaction has passed a read barrier for its conflict.
            (transaction.is_skip() || refusal != AdmissionError::NonceConflict.into())
                .then_some(PossibleResend { index, transaction, refusal, is_indexed: false })
        };
        let resends = Vec::from_iter(encoded.iter().enumerate().filter_map(build_resend));
        self.resolve_after_barrier(resends, results, has_outcomes).await;
    }

    /// [`Self::resolve_resends`] at a height that has every earlier confirmation.
    pub(super) async fn resolve_after_barrier(
        &self,
        resends: Vec<PossibleResend>,
        results: &mut [Option<ItemResult>],
        has_outcomes: bool,
    ) {
        if resends.is_empty() {
            return;
        }
        match self.tip.pass_read_barrier().await {
            Ok(height) => drop(self.resolve_resends(height, resends, results, has_outcomes).await),
            Err(error) => resends.iter().for_each(|resend| results[resend.index] = Some(Err(error.clone()))),
        }
    }

    /// Replaces the refusal of each transaction that is already committed with its confirmation, and each final refusal
    /// that the blocks of this node do not prove with an error that allows a retry. The refusals are of `height`.
    /// Returns the indexes of the transactions that no block has.
    pub(super) async fn resolve_resends(
        &self,
        height: Height,
        resends: Vec<PossibleResend>,
        results: &mut [Option<ItemResult>],
        has_outcomes: bool,
    ) -> HashSet<usize> {
        let needs_verdict = |resend: &PossibleResend| {
            resend.is_indexed
                || self.needs_search(resend.refusal)
                || SESSION_REFUSALS.contains(&resend.refusal)
        };
        let build_subject = |PossibleResend { transaction, refusal, .. }: &PossibleResend| {
            if refusal.matches_resend() {
                Subject::Unverified(transaction.clone())
            } else {
                Subject::Id { id: transaction.get_id(), valid_from: transaction.get_window().valid_from }
            }
        };
        let subjects: Vec<_> = resends.iter().map(build_subject).collect();
        let tip = if resends.iter().any(needs_verdict) {
            self.wait_for_search_tip(height).await
        } else {
            // No refusal is final, so the client should try another node without a delay.
            let tip = self.tip.read_state_tip();
            if tip.height == Height(0) || self.backend.get_phase() == NodePhase::Recovering {
                return HashSet::new();
            }
            Ok(tip)
        };
        let (mut sent_heights, mut receipt_bytes) = (HashSet::new(), 0);
        let build_result = move |inclusion: Inclusion| {
            if receipt_bytes > MAX_RECEIPT_BYTES_PER_CALL {
                let message = format!("the receipts of this call exceed {MAX_RECEIPT_BYTES_PER_CALL} bytes");
                return Err(RpcError::for_full_response(message));
            }
            receipt_bytes += inclusion.0.get_receipt(inclusion.1).len();
            let needs_header = sent_heights.insert(inclusion.0.summary.height);
            Ok(ItemStatus::from_inclusion(&inclusion, needs_header, has_outcomes))
        };
        let (height, verdicts) = match tip {
            Ok(tip) => (tip.height, self.decide_verdicts(&subjects, tip, Priority::High, build_result).await),
            Err(error) => (height, subjects.iter().map(|_| Err(error.clone())).collect()),
        };
        let absent =
            resends.iter().zip(&verdicts).filter(|(_, verdict)| matches!(verdict, Ok(Verdict::Absent)));
        let absent_indexes = absent.map(|(resend, _)| resend.index).collect();
        for (resend, verdict) in resends.iter().zip(verdicts) {
            results[resend.index] = Some(match verdict {
                Ok(Verdict::Confirmed(result)) => result,
                Ok(Verdict::Absent) if resend.refusal == AdmissionError::Expired.into() => {
                    let message = format!("the window of the transaction has not ended at height {height}");
                    Err(ErrorKind::NodeBehind.with_message(message))
                }
                Err(error) if needs_verdict(resend) => Err(error),
                // Waiting for this node does not help.
                Err(error)
                    if error.kind == ErrorKind::InternalError && resend.refusal == Refusal::NodeBehind =>
                {
                    Err(error)
                }
                _ => continue,
            });
        }
        absent_indexes
    }
}
