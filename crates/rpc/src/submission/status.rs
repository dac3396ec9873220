//! `getTransaction`.

use std::sync::Arc;

use jonquil_api::{GetTransactionParameters, LookupResult, RpcError, TransactionResult, TransactionStatus};
use jonquil_types::{Height, Transaction};

use super::large_receipts::{ItemStatus, ReceiptLoader, build_confirmed_result, has_large_receipt};
use super::verdict::{Subject, Verdict};
use super::{ItemResult, Submissions};
use crate::blocks::Inclusion;
use crate::connection::Connection;
use crate::request::CallResult;

enum Lookup<T> {
    Confirmed(T),
    Unconfirmed(TransactionResult),
}

impl Submissions {
    pub async fn get_transaction(
        &self,
        GetTransactionParameters { id, valid_from, min_height, known_heights }: GetTransactionParameters,
        connection: &Connection,
    ) -> Result<CallResult, RpcError> {
        let (known_heights, has_outcomes) = (Arc::new(known_heights), connection.get_options().has_outcomes);
        let build_result = move |inclusion: Inclusion| {
            let needs_header = !known_heights.contains(&inclusion.0.summary.height);
            let result = build_confirmed_result(&inclusion, needs_header, has_outcomes);
            inclusion.0.build_lookup_result(result, inclusion.1, has_outcomes)
        };
        let build_inline_result = build_result.clone();
        let convert_inclusion = move |inclusion: Inclusion| {
            let position = (inclusion.0.summary.height, inclusion.1);
            (position, (!has_large_receipt(&inclusion)).then(|| build_inline_result(inclusion)))
        };
        let subject = Subject::Id { id, valid_from };
        let (height, index) = match self.look_up_status(subject, min_height, convert_inclusion).await? {
            Lookup::Confirmed((position, None)) => position,
            Lookup::Confirmed((_, Some(result))) => return CallResult::from_provable(result, connection),
            Lookup::Unconfirmed(result) => {
                let result = LookupResult { result, transaction: None, charges: None, value: None };
                return CallResult::from_provable(result, connection);
            }
        };
        let load_result =
            move |loader: &ReceiptLoader| loader.load_inclusion(height, index).map(build_result);
        connection
            .run_bulk_read(self.encode_result(true, connection, load_result))
            .await
            .map(CallResult::from_json)
    }

    /// As [`Self::get_transaction`], which can also prove the expiry of a transaction that this node never accepted.
    pub(super) async fn look_up_transaction(
        &self,
        transaction: Transaction,
        has_outcomes: bool,
    ) -> ItemResult {
        let build_status = move |inclusion| ItemStatus::from_inclusion(&inclusion, true, has_outcomes);
        Ok(match self.look_up_status(Subject::Unverified(transaction), Height(0), build_status).await? {
            Lookup::Confirmed(status) => status,
            Lookup::Unconfirmed(result) => ItemStatus::Complete(result),
        })
    }

    async fn look_up_status<T: Send + 'static>(
        &self,
        subject: Subject,
        min_height: Height,
        convert_inclusion: impl Fn(Inclusion) -> T + Clone + Send + Sync + 'static,
    ) -> Result<Lookup<T>, RpcError> {
        let (id, tip) = (subject.get_id(), self.wait_for_search_tip(min_height).await?);
        // The tracker is read first, because a commit enters the index before it leaves the tracker.
        let is_dispatched = tip.height <= self.tip.get_dispatched_height();
        let window = self.tracker.get_accepted_window(&id);
        let subject = window.map_or(subject, |window| Subject::Accepted { id, window });
        // Only an acceptance by the own engine rules out a commit without the index.
        let is_uncommitted = is_dispatched
            && !self.backend.is_forwarding()
            && window.is_some_and(|it| tip.time < it.expires_at);
        let result = self.decide_final_verdict(subject, tip, convert_inclusion).await;
        let height = result.as_ref().map_or(tip.height, |(height, _)| *height);
        let status = match result.map(|(_, verdict)| verdict) {
            Ok(Verdict::Confirmed(value)) => return Ok(Lookup::Confirmed(value)),
            Ok(Verdict::Expired) => TransactionStatus::Expired,
            Ok(Verdict::Absent) if window.is_some() => TransactionStatus::Pending,
            Ok(Verdict::Absent) => TransactionStatus::Unknown,
            Err(_) if is_uncommitted => self.tip.check_recency().map(|()| TransactionStatus::Pending)?,
            Err(error) => return Err(error),
        };
        Ok(Lookup::Unconfirmed(TransactionResult {
            id,
            status,
            height,
            confirmation: None,
            was_pending: false,
        }))
    }
}
