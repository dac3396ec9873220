//! The transactions of one account. Each entry is verified; that none is missing is not.

use jonquil_api::{
    AccountBatch, GetAccountHistoryParameters, HistoryCursor, HistoryResult, involves_account, methods,
};
use jonquil_exchange::{Payload, QueryError, Receipt};
use jonquil_types::{Address, Height, Transaction};

use crate::verification::check_min_height;
use crate::{Client, ClientError, Confirmation, VerificationError, Verifier};

/// A committed transaction that the account sent, or a successful transfer to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountEntry {
    pub confirmation: Confirmation,
    pub transaction: Transaction,
    /// The operation and the memo. `None` if the payload is malformed, as the receipt then says.
    pub payload: Option<Payload>,
    pub receipt: Receipt,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryPage {
    /// Newest first.
    pub entries: Vec<AccountEntry>,
    /// `None` on the last page. An earlier page may have fewer entries than the limit.
    pub next_cursor: Option<HistoryCursor>,
    /// The claim of the node: it has no history below this height.
    pub earliest_height: Height,
}

impl AccountEntry {
    pub fn get_cursor(&self) -> HistoryCursor {
        HistoryCursor { height: self.confirmation.get_height(), index: self.confirmation.index }
    }
}

impl Verifier {
    /// Returns at least one entry, in block order.
    pub fn verify_account_batch(
        &self,
        address: Address,
        batch: &AccountBatch,
    ) -> Result<Vec<AccountEntry>, VerificationError> {
        let confirmations = self.verify_confirmations(&batch.confirmations)?;
        if confirmations.len() != batch.transactions.len() {
            return Err(VerificationError::MissingMember("transactions"));
        }
        let mut entries = Vec::with_capacity(confirmations.len());
        for (confirmation, encoded) in confirmations.into_iter().zip(&batch.transactions) {
            let transaction = Transaction::from_bytes(&encoded.decode_bytes()?).ok();
            let transaction = transaction.filter(|item| item.get_id() == confirmation.transaction_id);
            let transaction = transaction.ok_or(VerificationError::WrongTransaction)?;
            if !involves_account(&transaction, &confirmation.receipt_bytes, address) {
                return Err(VerificationError::WrongSubject("a transaction of another account"));
            }
            let receipt = confirmation.decode_receipt().map_err(QueryError::from)?;
            let payload = Payload::from_bytes(transaction.get_payload()).ok();
            entries.push(AccountEntry { confirmation, transaction, payload, receipt });
        }
        Ok(entries)
    }

    /// Checks the answer to `request`. Pages cannot overlap, and each cursor is below the one before.
    pub fn verify_history(
        &self,
        request: &GetAccountHistoryParameters,
        result: &HistoryResult,
    ) -> Result<HistoryPage, VerificationError> {
        check_min_height(result.height, request.min_height)?;
        let mut entries = Vec::new();
        for batch in &result.batches {
            entries.extend(self.verify_account_batch(request.address, batch)?.into_iter().rev());
        }
        let HistoryResult { next_cursor, earliest_height, .. } = *result;
        let positions: Vec<_> =
            request.cursor.into_iter().chain(entries.iter().map(AccountEntry::get_cursor)).collect();
        let is_valid_cursor =
            |next| Some(next) != request.cursor && positions.last().is_none_or(|last| next <= *last);
        if !positions.is_sorted_by(|left, right| left > right)
            || !next_cursor.is_none_or(is_valid_cursor)
            || entries.len() > request.limit as usize
        {
            return Err(VerificationError::WrongSubject("entries or a cursor outside the requested page"));
        }
        Ok(HistoryPage { entries, next_cursor, earliest_height })
    }
}

impl Client {
    /// Returns up to `limit` entries before `cursor`, or else the newest. A faulty node can omit entries.
    pub async fn get_account_history(
        &self,
        address: Address,
        cursor: Option<HistoryCursor>,
        limit: u32,
    ) -> Result<HistoryPage, ClientError> {
        let (verifier, min_height) = (self.get_verifier(), self.get_min_height());
        let known_heights = verifier.get_known_heights();
        let request = GetAccountHistoryParameters {
            address,
            cursor,
            limit,
            proof_only: true,
            min_height,
            known_heights,
        };
        let verify = |result: HistoryResult| verifier.verify_history(&request, &result).map(Some);
        let page = self.try_endpoints(methods::GET_ACCOUNT_HISTORY, &request, verify).await?;
        page.entries.first().inspect(|newest| self.raise_highest_height(newest.confirmation.get_height()));
        Ok(page)
    }
}
