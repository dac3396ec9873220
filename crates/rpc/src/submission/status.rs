//! `getTransaction`.

use jonquil_api::{GetTransactionParameters, LookupResult, RpcError, TransactionResult, TransactionStatus};
use jonquil_types::{Height, Transaction};

use super::verdict::{Subject, Verdict};
use super::{ItemResult, Submissions, build_confirmed_result};

impl Submissions {
    pub async fn get_transaction(
        &self,
        GetTransactionParameters { id, valid_from, min_height, known_heights }: GetTransactionParameters,
        has_outcomes: bool,
    ) -> Result<LookupResult, RpcError> {
        self.look_up_status(Subject::Id { id, valid_from }, min_height, &known_heights, has_outcomes).await
    }

    /// As [`Self::get_transaction`], which can also prove the expiry of a transaction that this node never accepted.
    pub(super) async fn look_up_transaction(
        &self,
        transaction: Transaction,
        has_outcomes: bool,
    ) -> ItemResult {
        Ok(self.look_up_status(Subject::Unverified(transaction), Height(0), &[], has_outcomes).await?.result)
    }

    async fn look_up_status(
        &self,
        subject: Subject,
        min_height: Height,
        known_heights: &[Height],
        has_outcomes: bool,
    ) -> Result<LookupResult, RpcError> {
        let (id, tip) = (subject.get_id(), self.wait_for_search_tip(min_height).await?);
        // The tracker is read first, because a commit enters the index before it leaves the tracker.
        let is_dispatched = tip.height <= self.tip.get_dispatched_height();
        let window = self.tracker.get_accepted_window(&id);
        let subject = window.map_or(subject, |window| Subject::Accepted { id, window });
        // Only an acceptance by the own engine rules out a commit without the index.
        let is_uncommitted = is_dispatched
            && !self.backend.is_forwarding()
            && window.is_some_and(|it| tip.time < it.expires_at);
        let result = self.decide_final_verdict(subject, tip).await;
        let height = result.as_ref().map_or(tip.height, |(height, _)| *height);
        let status = match result.map(|(_, verdict)| verdict) {
            Ok(Verdict::Confirmed(inclusion)) => {
                let needs_header = !known_heights.contains(&inclusion.0.summary.height);
                let result = build_confirmed_result(&inclusion, needs_header, has_outcomes);
                return Ok(inclusion.0.build_lookup_result(result, inclusion.1, has_outcomes));
            }
            Ok(Verdict::Expired) => TransactionStatus::Expired,
            Ok(Verdict::Absent) if window.is_some() => TransactionStatus::Pending,
            Ok(Verdict::Absent) => TransactionStatus::Unknown,
            Err(_) if is_uncommitted => self.tip.check_recency().map(|()| TransactionStatus::Pending)?,
            Err(error) => return Err(error),
        };
        let result = TransactionResult { id, status, height, confirmation: None, was_pending: false };
        Ok(LookupResult { result, transaction: None, charges: None, value: None })
    }
}
