//! `getAccountHistory`. The index names candidate heights, and each entry comes from its block.

use std::sync::Arc;
use std::time::Instant;

use jonquil_api::limits::MAX_HISTORY_LIMIT;
use jonquil_api::{ErrorKind, GetAccountHistoryParameters, HistoryCursor, HistoryResult, RpcError};
use jonquil_types::{Address, Height};

use crate::index::SearchOrder;
use crate::limits::{HISTORY_PAGE_TIMEOUT, MAX_HISTORY_PAGE_BYTES};
use crate::service::{Service, report_disk_error};

impl Service {
    pub async fn get_account_history(
        self: Arc<Self>,
        parameters: GetAccountHistoryParameters,
    ) -> Result<HistoryResult, RpcError> {
        if !self.index.has_accounts() {
            let message =
                "this node keeps no account history; use a follower, or set rpc.account_history = true";
            return Err(ErrorKind::HistoryPruned.with_message(message));
        }
        if parameters.limit == 0 {
            return Err(ErrorKind::InvalidParams.with_message("limit must be at least 1"));
        }
        // A node below the cursor would leave a gap between two pages.
        let min_height =
            parameters.min_height.max(parameters.cursor.map_or(Height(0), |cursor| cursor.height));
        let height = self.begin_read(min_height, &parameters.known_heights).await?;
        self.read_disk(move |service| service.read_history(&parameters, height)).await
    }

    /// Returns the lowest height from which the account index and the block log are both complete.
    fn get_history_start(&self) -> Height {
        self.index.get_first_height().max(self.backend.get_earliest_height())
    }

    /// Blocks the thread.
    fn read_history(
        &self,
        parameters: &GetAccountHistoryParameters,
        height: Height,
    ) -> Result<HistoryResult, RpcError> {
        let GetAccountHistoryParameters { address, proof_only, ref known_heights, .. } = *parameters;
        let mut cursor = parameters.cursor.unwrap_or(HistoryCursor { height, index: u32::MAX });
        self.index.check_complete(cursor.height)?;
        let earliest_height = self.get_history_start();
        if parameters.cursor.is_some() && cursor.height < earliest_height {
            let message =
                format!("the cursor {cursor} is below the earliest stored height {earliest_height}");
            return Err(ErrorKind::HistoryPruned.with_message(message));
        }
        let mut page = HistoryResult { height, earliest_height, batches: Vec::new(), next_cursor: None };
        let (started_at, mut byte_count, mut is_first_block) = (Instant::now(), 0, true);
        let mut remaining_count = parameters.limit.min(MAX_HISTORY_LIMIT) as usize;
        loop {
            let heights = earliest_height..=cursor.height - u64::from(cursor.index == 0);
            let found = self.index.find_account_height(address, heights, SearchOrder::Descending);
            let Some(block_height) = found.map_err(report_disk_error)? else { return Ok(page) };
            let is_full = remaining_count == 0
                || byte_count > MAX_HISTORY_PAGE_BYTES
                || started_at.elapsed() > HISTORY_PAGE_TIMEOUT;
            if is_full && !is_first_block {
                return Ok(HistoryResult { next_cursor: Some(cursor), ..page });
            }
            is_first_block = false;
            let block = match self.load_block(block_height) {
                Err(error) if error.kind == ErrorKind::HistoryPruned => {
                    return Ok(HistoryResult { earliest_height: block_height + 1, ..page });
                }
                result => result?,
            };
            let mut indexes = block.list_account_indexes(address);
            indexes.retain(|&index| HistoryCursor { height: block_height, index: index as u32 } < cursor);
            let selected = indexes.split_off(indexes.len().saturating_sub(remaining_count));
            // Just above the newest entry that is left, which the next page starts with.
            cursor = HistoryCursor {
                height: block_height,
                index: indexes.last().map_or(0, |&index| index as u32 + 1),
            };
            if !selected.is_empty() {
                remaining_count -= selected.len();
                byte_count += selected.iter().map(|&index| block.get_entry_size(index)).sum::<usize>();
                let mut batch = block.build_account_batch(&selected, proof_only);
                batch.confirmations.certified_header.take_if(|_| known_heights.contains(&block_height));
                page.batches.push(batch);
            }
        }
    }

    /// Returns the first height from `height` on that the index cannot rule out for `address`. It is a
    /// dispatched height. Blocks the thread.
    pub fn find_next_activity(&self, address: Address, height: Height) -> Result<Height, RpcError> {
        let last_height = self.index.get_indexed_height().min(*self.dispatched_height.borrow());
        if self.index.check_complete(height).is_err() || height >= last_height {
            return Ok(height);
        }
        let found = self.index.find_account_height(address, height..=last_height, SearchOrder::Ascending);
        // Checked after the search, during which retention may have removed entries.
        if height < self.get_history_start() {
            return Ok(height);
        }
        Ok(found.map_err(report_disk_error)?.unwrap_or(last_height))
    }
}
