//! `getTransaction`.

use jonquil_api::{GetTransactionParameters, LookupResult, RpcError, TransactionResult, TransactionStatus};
use jonquil_types::{Height, Transaction};

use super::large_receipts::{ItemStatus, ReceiptLoader, build_confirmed_result, has_large_receipt};
use super::verdict::{Subject, Verdict};
use super::{ItemResult, Submissions};
use crate::blocks::Inclusion;
use crate::connection::Connection;
use crate::memory::Json;

enum Lookup {
    Confirmed(Inclusion),
    Unconfirmed(TransactionResult),
}

impl Submissions {
    pub async fn get_transaction(
        &self,
        GetTransactionParameters { id, valid_from, min_height, known_heights }: GetTransactionParameters,
        connection: &Connection,
    ) -> Result<Json, RpcError> {
        let inclusion = match self.look_up_status(Subject::Id { id, valid_from }, min_height).await? {
            Lookup::Confirmed(inclusion) => inclusion,
            Lookup::Unconfirmed(result) => {
                return connection.encode_json(&LookupResult {
                    result,
                    transaction: None,
                    charges: None,
                    value: None,
                });
            }
        };
        let (height, index) = (inclusion.0.summary.height, inclusion.1);
        let (needs_header, has_outcomes) =
            (!known_heights.contains(&height), connection.get_options().has_outcomes);
        let build_result = move |inclusion: Inclusion| {
            let result = build_confirmed_result(&inclusion, needs_header, has_outcomes);
            inclusion.0.build_lookup_result(result, index, has_outcomes)
        };
        if !has_large_receipt(&inclusion) {
            return connection.encode_json(&build_result(inclusion));
        }
        drop(inclusion);
        let load_result =
            move |loader: &ReceiptLoader| loader.load_inclusion(height, index).map(build_result);
        connection.run_bulk_read(self.encode_result(true, connection, load_result)).await
    }

    /// As [`Self::get_transaction`], which can also prove the expiry of a transaction that this node never accepted.
    pub(super) async fn look_up_transaction(
        &self,
        transaction: Transaction,
        has_outcomes: bool,
    ) -> ItemResult {
        Ok(match self.look_up_status(Subject::Unverified(transaction), Height(0)).await? {
            Lookup::Confirmed(inclusion) => ItemStatus::from_inclusion(&inclusion, true, has_outcomes),
            Lookup::Unconfirmed(result) => ItemStatus::Complete(result),
        })
    }

    async fn look_up_status(&self, subject: Subject, min_height: Height) -> Result<Lookup, RpcError> {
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
            Ok(Verdict::Confirmed(inclusion)) => return Ok(Lookup::Confirmed(inclusion)),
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
