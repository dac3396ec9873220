//! The transactions of one account. Each entry is verified, and its link shows that none is missing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use jonquil_api::HistoryRange;
use jonquil_api::{
    AccountBatch, BlockDetail, GetAccountHistoryParameters, GetHeightAtTimeParameters, HeightAtTimeResult,
    HistoryResult, methods,
};
use jonquil_exchange::{
    AccountList, Charges, Link, LinkedReceipt, ListHeadsQuery, Payload, Position, QueryError, Receipt,
    get_charges_topic,
};
use jonquil_types::{Address, CertificateError, Height, Timestamp, Transaction};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::connection::Purpose;
use crate::details::verify_transaction_bytes;
use crate::links::check_consecutive;
use crate::topics::verify_topic;
use crate::{Client, ClientError, Confirmation, VerificationError, Verified, VerifiedHeader, Verifier};

const FINALITY_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Exceeds the default `max_block_age` at the longest block interval, so it applies only to a larger one.
const MAX_FINALITY_WAIT: Duration = Duration::from_secs(16);

/// A committed transaction that the account sent or sponsored, or a successful transfer to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountEntry {
    pub confirmation: Confirmation,
    pub transaction: Transaction,
    /// The operation and the memo. `None` if the payload is malformed, as the receipt then says.
    pub payload: Option<Payload>,
    pub receipt: Receipt,
    /// What the account has paid, which is nothing unless it is the payer, and what its own transaction has refunded to it.
    /// `None` for a transaction that it sent before rules version 5, whose blocks state no charges.
    pub charges: Option<Charges>,
    pub link: Link,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryPage<E = AccountEntry> {
    /// The entries are newest first.
    pub entries: Vec<E>,
    /// `None` on the last page. An earlier page may have fewer entries than the limit.
    pub next_cursor: Option<Position>,
}

/// A verified entry of one of the lists of an account.
pub(crate) trait ListEntry: Sized + Send {
    const LIST: AccountList;
    const METHOD: &str;
    type Batch: DeserializeOwned + Clone + Send + 'static;

    /// Returns the entries in block order.
    fn verify_batch(
        verifier: &Verifier,
        address: Address,
        batch: &Self::Batch,
    ) -> Result<Vec<Self>, VerificationError>;

    fn get_header(&self) -> &Arc<VerifiedHeader>;

    fn get_linked_position(&self) -> (Position, Link);
}

impl AccountEntry {
    pub fn get_position(&self) -> Position {
        Position { height: self.confirmation.get_height(), index: self.confirmation.index }
    }
}

impl ListEntry for AccountEntry {
    const LIST: AccountList = AccountList::History;
    const METHOD: &str = methods::GET_ACCOUNT_HISTORY;
    type Batch = AccountBatch;

    fn verify_batch(
        verifier: &Verifier,
        address: Address,
        batch: &AccountBatch,
    ) -> Result<Vec<Self>, VerificationError> {
        verifier.verify_account_batch(address, batch)
    }

    fn get_header(&self) -> &Arc<VerifiedHeader> {
        &self.confirmation.header
    }

    fn get_linked_position(&self) -> (Position, Link) {
        (self.get_position(), self.link)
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
        let mut charge_pages = BTreeMap::new();
        if let Some(Confirmation { header, .. }) = confirmations.first() {
            for page in &batch.charges {
                charge_pages.insert(page.topic, verify_topic(header, page.topic, page)?);
            }
        }
        let mut entries = Vec::with_capacity(confirmations.len());
        for (confirmation, encoded) in confirmations.into_iter().zip(&batch.transactions) {
            let transaction = verify_transaction_bytes(&confirmation, encoded)?;
            let linked = LinkedReceipt::from_bytes(&confirmation.receipt_bytes).map_err(QueryError::from)?;
            let link = linked.find_link(&transaction, address);
            let link = link.ok_or(VerificationError::WrongSubject("a transaction of another account"))?;
            let payload = Payload::from_bytes(transaction.get_payload()).ok();
            let charges = if let Some(role) = linked.find_charge_role(&transaction, address) {
                let page = charge_pages.get(&get_charges_topic(confirmation.index));
                let page = page.ok_or(VerificationError::MissingMember("charges"))?;
                role.decode_charges(page, confirmation.index).map_err(QueryError::from)?
            } else {
                Some(Charges::default())
            };
            entries.push(AccountEntry {
                confirmation,
                transaction,
                payload,
                receipt: linked.receipt,
                charges,
                link,
            });
        }
        Ok(entries)
    }

    /// Checks that the answer to `request` has consecutive entries from its cursor, or else from the newest of its
    /// heights. It takes no bounds by time, which [`Client::get_account_history_in_range`] verifies.
    pub fn verify_history(
        &self,
        request: &GetAccountHistoryParameters,
        result: &HistoryResult,
    ) -> Result<Verified<HistoryPage>, VerificationError> {
        self.verify_page(request, result)
    }

    fn verify_page<E: ListEntry>(
        &self,
        request: &GetAccountHistoryParameters,
        result: &HistoryResult<E::Batch>,
    ) -> Result<Verified<HistoryPage<E>>, VerificationError> {
        if request.from_time.or(request.to_time).is_some() {
            return Err(VerificationError::WrongSubject("a range by time, which a page does not prove"));
        }
        let address = request.address;
        let limit_to_range =
            |position: Position| position.to_entry().filter(|it| Some(it.height) >= request.from_height);
        let (state_header, start) = match request.cursor {
            Some(cursor) => (None, cursor),
            None => {
                let heads = result.heads.as_ref().ok_or(VerificationError::MissingMember("heads"))?;
                let Verified { header, value } =
                    self.verify_state(&ListHeadsQuery { address }, request.min_height, heads)?;
                let mut start = value.get_head(E::LIST);
                if let Some(to_height) = request.to_height.filter(|height| *height < start.height) {
                    let batch =
                        result.successor.as_ref().ok_or(VerificationError::MissingMember("successor"))?;
                    let successors = E::verify_batch(self, address, batch)?;
                    let (link, (position, _)) =
                        check_consecutive(successors.iter().map(E::get_linked_position))?;
                    if position.height <= to_height || link.previous.height > to_height {
                        return Err(VerificationError::WrongSubject(
                            "a successor that does not follow the range",
                        ));
                    }
                    start = link.previous;
                }
                if limit_to_range(start).is_none() {
                    return Ok(Verified {
                        header,
                        value: HistoryPage { entries: Vec::new(), next_cursor: None },
                    });
                }
                (Some(header), start)
            }
        };
        let (mut entries, mut unlinked_blocks) = (Vec::new(), Vec::new());
        for batch in &result.batches {
            match E::verify_batch(self, address, batch) {
                // The node does not know the checkpoint. The request for the next page reports the error.
                Err(VerificationError::Certificate(CertificateError::BeforeCheckpoint(_)))
                    if !entries.is_empty() || !unlinked_blocks.is_empty() =>
                {
                    break;
                }
                // One error has them all, so that their links are fetched together.
                Err(VerificationError::Unlinked(blocks)) => unlinked_blocks.extend(blocks),
                result => entries.extend(result?.into_iter().rev()),
            }
        }
        if entries.len() + unlinked_blocks.len() > request.limit as usize {
            return Err(VerificationError::WrongSubject("more entries than the limit"));
        } else if !unlinked_blocks.is_empty() {
            return Err(VerificationError::Unlinked(unlinked_blocks));
        }
        let (oldest_link, (newest, _)) = check_consecutive(entries.iter().rev().map(E::get_linked_position))?;
        if newest != start {
            return Err(VerificationError::OmittedEntry(start));
        }
        let header = state_header.unwrap_or_else(|| entries[0].get_header().clone());
        entries.retain(|entry| limit_to_range(entry.get_linked_position().0).is_some());
        Ok(Verified {
            header,
            value: HistoryPage { entries, next_cursor: limit_to_range(oldest_link.previous) },
        })
    }

    /// The returned header is that of the next block, or else that of the height itself.
    pub fn verify_height_at_time(
        &self,
        GetHeightAtTimeParameters { time, min_height }: GetHeightAtTimeParameters,
        HeightAtTimeResult { height, block, next_block }: HeightAtTimeResult,
    ) -> Result<Verified<Height>, VerificationError> {
        // Without a next block, the node claims that `block` is the latest.
        let expected_height = next_block.is_some().then_some(height);
        let verify_header = |height, block| {
            self.verify_block(height, min_height, BlockDetail::Header, block).map(|it| it.header)
        };
        let header = block.map(|block| verify_header(expected_height, block)).transpose()?;
        let next_header = next_block.map(|block| verify_header(Some(height + 1), block)).transpose()?;
        if header
            .as_ref()
            .map_or(height != Height(0), |it| it.header.height != height || it.header.time > time)
            || next_header.as_ref().is_some_and(|it| it.header.time <= time)
        {
            return Err(VerificationError::WrongSubject("blocks of another time"));
        }
        Ok(Verified {
            header: next_header.or(header).ok_or(VerificationError::MissingMember("block"))?,
            value: height,
        })
    }
}

impl Client {
    /// Returns up to `limit` entries from `cursor`, which is the `next_cursor` of a page. Without one it starts at the
    /// newest entry as of the returned header. Fails with `HistoryPruned` if no endpoint stores the first entry.
    pub async fn get_account_history(
        &self,
        address: Address,
        cursor: Option<Position>,
        limit: u32,
    ) -> Result<Verified<HistoryPage>, ClientError> {
        self.read_page(address, HistoryRange::default(), cursor, limit).await
    }

    /// As [`Self::get_account_history`], for the entries of `range`. Pass the same range for every page.
    pub async fn get_account_history_in_range(
        &self,
        address: Address,
        range: HistoryRange,
        cursor: Option<Position>,
        limit: u32,
    ) -> Result<Verified<HistoryPage>, ClientError> {
        self.read_page(address, range, cursor, limit).await
    }

    /// Returns the last height whose block time is at most `time`, or 0. It is final unless the returned header is
    /// earlier than `time`. If the local clock has passed `time`, the call waits until it is final or outdated.
    pub async fn get_height_at_time(&self, time: Timestamp) -> Result<Verified<Height>, ClientError> {
        let (is_past, started_at) = (time <= Timestamp::read_system_clock(), Instant::now());
        loop {
            let answer = self.read_height_at_time(time).await?;
            let is_pending = is_past && answer.header.header.time < time && !self.is_outdated(&answer.header);
            if !is_pending {
                return Ok(answer);
            }
            if started_at.elapsed() >= MAX_FINALITY_WAIT {
                self.record_outdated_header(&answer.header);
                return Ok(answer);
            }
            sleep(FINALITY_POLL_INTERVAL).await;
        }
    }

    async fn read_height_at_time(&self, time: Timestamp) -> Result<Verified<Height>, ClientError> {
        let read = |client: Self| async move {
            let build_request = |min_height| GetHeightAtTimeParameters { time, min_height };
            let verify = |min_height, result| {
                client.get_verifier().verify_height_at_time(build_request(min_height), result).map(Some)
            };
            client.try_current_endpoints(methods::GET_HEIGHT_AT_TIME, build_request, verify).await
        };
        let mut answer = read(self.clone()).await?;
        if answer.get_height() == answer.value {
            answer = self.read_recent(read, |answer| &answer.header).await?;
        }
        self.raise_highest_height(answer.get_height());
        Ok(answer)
    }

    /// The certified block time of each entry decides whether it is in `range`, so no node or later commit can.
    pub(crate) async fn read_page<E: ListEntry>(
        &self,
        address: Address,
        range: HistoryRange,
        cursor: Option<Position>,
        limit: u32,
    ) -> Result<Verified<HistoryPage<E>>, ClientError> {
        let is_before = |entry: &E| range.starts_after(&entry.get_header().header);
        let is_after = |entry: &E| range.ends_before(&entry.get_header().header);
        let mut page = self.read_enclosing_page(address, range, cursor, limit).await?;
        let is_complete = |header: &VerifiedHeader| range.is_complete_at(&header.header);
        let may_have_ended = range.to_height.is_some()
            || range.to_time.is_some_and(|time| time <= Timestamp::read_system_clock());
        // A node that is not yet outdated can still be behind the end of the range.
        if cursor.is_none()
            && may_have_ended
            && self.route.order.len() > 1
            && !is_complete(&page.header)
            && let Some(client) = self.find_current_view(page.get_height(), is_complete).await?
        {
            page = Box::pin(client.read_enclosing_page(address, range, cursor, limit)).await?;
        }
        if cursor.is_none() && page.value.entries.first().is_some_and(is_after) {
            // The block of that entry makes the conversion of `to_time` final.
            let client = self.with_required_height(page.get_height());
            page = Box::pin(client.read_enclosing_page(address, range, cursor, limit)).await?;
        }
        let HistoryPage { entries, next_cursor } = &mut page.value;
        next_cursor.take_if(|_| entries.last().is_some_and(is_before));
        entries.retain(|entry| !is_before(entry) && !is_after(entry));
        Ok(page)
    }

    /// Reads a page of the heights that [`HistoryRange::resolve_heights`] returns.
    async fn read_enclosing_page<E: ListEntry>(
        &self,
        address: Address,
        range: HistoryRange,
        cursor: Option<Position>,
        limit: u32,
    ) -> Result<Verified<HistoryPage<E>>, ClientError> {
        let find_height = |time| async move {
            self.read_height_at_time(time)
                .await
                .map(|answer| (answer.value, answer.value < answer.get_height()))
        };
        let range = HistoryRange { to_time: range.to_time.filter(|_| cursor.is_none()), ..range };
        let (from_height, to_height) = range.resolve_heights(find_height).await?;
        if cursor.is_some_and(|cursor| Some(cursor.height) < from_height) {
            let header = self.get_block(None, BlockDetail::Header).await?.header;
            return Ok(Verified { header, value: HistoryPage { entries: Vec::new(), next_cursor: None } });
        }
        let read = |client: Self| async move {
            let verifier = client.get_verifier();
            let build_request = |min_height| GetAccountHistoryParameters {
                address,
                cursor,
                from_height,
                to_height,
                from_time: None,
                to_time: None,
                limit,
                proof_only: true,
                min_height,
                known_heights: verifier.get_known_heights(),
            };
            let verify = |min_height, result: HistoryResult<E::Batch>| {
                verifier.verify_page(&build_request(min_height), &result).map(Some)
            };
            client.with_purpose(Purpose::Bulk).try_current_endpoints(E::METHOD, build_request, verify).await
        };
        let page = match cursor {
            Some(_) => {
                let (source, started_at) = (self.select_page_source(), Instant::now());
                let page = read(self.with_first_endpoint(source)).await?;
                // No node could have served more entries on the last page.
                let entry_count = page.value.next_cursor.map_or(limit as usize, |_| page.value.entries.len());
                self.record_page(source, entry_count, limit as usize, started_at.elapsed());
                page
            }
            None => self.read_recent(read, |page| &page.header).await?,
        };
        self.raise_highest_height(page.get_height());
        Ok(page)
    }
}
