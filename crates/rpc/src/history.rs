//! `getAccountHistory`. It follows the account's links from block to block, and needs no index.

use std::sync::Arc;
use std::time::Instant;

use jonquil_api::limits::MAX_HISTORY_LIMIT;
use jonquil_api::{ErrorKind, GetAccountHistoryParameters, HistoryResult, RpcError, StateResult};
use jonquil_exchange::{ListHeads, ListHeadsQuery, Position};
use jonquil_types::{Address, Height};

use crate::connection::Connection;
use crate::limits::{HISTORY_PAGE_TIMEOUT, MAX_HISTORY_PAGE_BYTES};
use crate::memory::Json;
use crate::reads::wait_for_block_log;
use crate::service::Service;

impl Service {
    /// Returns the heads of `address` in the committed state, and their proof.
    pub async fn prove_heads(
        &self,
        address: Address,
        min_height: Height,
        known_heights: &[Height],
        proof_only: bool,
    ) -> Result<(ListHeads, StateResult<ListHeads>), RpcError> {
        let mut result =
            self.answer_query(ListHeadsQuery { address }, min_height, known_heights, false).await?;
        let heads = result.value.expect("an answer has its value unless proof_only is set");
        result.value.take_if(|_| proof_only);
        Ok((heads, result))
    }

    pub async fn get_account_history(
        self: Arc<Self>,
        parameters: GetAccountHistoryParameters,
        connection: Arc<Connection>,
    ) -> Result<Json, RpcError> {
        let GetAccountHistoryParameters { address, cursor, limit, proof_only, min_height, ref known_heights } =
            parameters;
        if limit == 0 {
            return Err(ErrorKind::InvalidParams.with_message("limit must be at least 1"));
        }
        let (height, heads, next_cursor) = match cursor {
            Some(cursor) => {
                (self.begin_read(min_height.max(cursor.height), known_heights).await?, None, Some(cursor))
            }
            None => {
                let (heads, result) =
                    self.prove_heads(address, min_height, known_heights, proof_only).await?;
                (result.height, Some(result), heads.history.to_entry())
            }
        };
        let page = HistoryResult { height, heads, batches: Vec::new(), next_cursor };
        if next_cursor.is_none() {
            return self.memory.encode_json(&page);
        }
        let read = wait_for_block_log(|| {
            let (parameters, page) = (parameters.clone(), page.clone());
            self.read_disk(move |service| service.memory.encode_json(&service.fill_page(&parameters, page)?))
        });
        connection.run_bulk_read(read).await
    }

    /// Adds the entries from `page.next_cursor` on: at least one. Blocks the thread.
    fn fill_page(
        &self,
        parameters: &GetAccountHistoryParameters,
        mut page: HistoryResult,
    ) -> Result<HistoryResult, RpcError> {
        let GetAccountHistoryParameters { address, proof_only, ref known_heights, .. } = *parameters;
        let (started_at, mut byte_count) = (Instant::now(), 0);
        let mut remaining_count = parameters.limit.min(MAX_HISTORY_LIMIT) as usize;
        while let Some(cursor @ Position { height, index }) = page.next_cursor {
            let block = match self.load_block(height) {
                // The request for the next page reports the error.
                Err(_) if !page.batches.is_empty() => break,
                result => result?,
            };
            let entries = block.list_history_entries(address);
            let last =
                entries.binary_search_by_key(&(index as usize), |(index, _)| *index).map_err(|_| {
                    ErrorKind::InvalidParams
                        .with_message(format!("cursor {cursor} is not an entry of {address}"))
                })?;
            let selected = &entries[(last + 1).saturating_sub(remaining_count)..=last];
            let indexes: Vec<_> = selected.iter().map(|(index, _)| *index).collect();
            let mut batch = block.build_account_batch(&indexes, proof_only);
            batch.confirmations.certified_header.take_if(|_| known_heights.contains(&height));
            page.batches.push(batch);
            page.next_cursor = selected[0].1.previous.to_entry();
            remaining_count -= indexes.len();
            byte_count += indexes.iter().map(|&index| block.get_entry_size(index)).sum::<usize>();
            if remaining_count == 0
                || byte_count > MAX_HISTORY_PAGE_BYTES
                || started_at.elapsed() > HISTORY_PAGE_TIMEOUT
            {
                break;
            }
        }
        Ok(page)
    }
}
