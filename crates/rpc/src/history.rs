//! `getBlock`, and `getAccountHistory`, which follows the account's links from block to block and needs no index.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_api::limits::MAX_HISTORY_LIMIT;
use jonquil_api::{
    BlockDetail, BlockResult, ErrorKind, GetAccountHistoryParameters, GetBlockParameters, HistoryResult,
    RpcError,
};
use jonquil_exchange::Position;
use jonquil_types::Height;

use crate::blocks::{BlockStore, wait_for_block_log};
use crate::connection::Connection;
use crate::limits::{HISTORY_PAGE_TIMEOUT, MAX_HISTORY_PAGE_BYTES};
use crate::memory::Json;
use crate::service::Service;

pub async fn get_block(
    service: Arc<Service>,
    GetBlockParameters { height, detail, min_height, known_heights }: GetBlockParameters,
    connection: Arc<Connection>,
) -> Result<Json, RpcError> {
    if height == Some(Height(0)) {
        return Err(
            ErrorKind::InvalidParams.with_message("height 0 is the genesis state, which has no block")
        );
    }
    let latest_height =
        service.state.begin_read(min_height.max(height.unwrap_or_default()), &known_heights).await?;
    let height = height.map_or_else(|| service.tip.check_recency().map(|()| latest_height), Ok)?;
    let (is_header_known, has_outcomes) =
        (known_heights.contains(&height), connection.get_options().has_outcomes);
    let omit_known_header = move |mut result: BlockResult| {
        result.certified_header.take_if(|_| is_header_known);
        result
    };
    let read_result = move |blocks: &BlockStore| {
        blocks.read_block_result(height, detail, has_outcomes).map(omit_known_header)
    };
    let read = wait_for_block_log(|| {
        let (memory, store) = (service.memory.clone(), service.blocks.clone());
        service
            .blocks
            .read_disk(move |blocks| Ok(memory.encode_stored_json(&read_result(blocks)?, store, read_result)))
    });
    match (detail, service.blocks.get_cached_block(height).map(|block| block.summary.clone())) {
        (BlockDetail::Header, Some(summary)) => service.memory.encode_json(&omit_known_header(summary)),
        (BlockDetail::Header, None) => read.await,
        _ => connection.run_bulk_read(read).await,
    }
}

pub async fn get_account_history(
    service: Arc<Service>,
    parameters: GetAccountHistoryParameters,
    connection: Arc<Connection>,
) -> Result<Json, RpcError> {
    let GetAccountHistoryParameters { address, cursor, limit, proof_only, min_height, ref known_heights } =
        parameters;
    if limit == 0 {
        return Err(ErrorKind::InvalidParams.with_message("limit must be at least 1"));
    }
    let (height, heads, next_cursor) = match cursor {
        Some(cursor) => (
            service.state.begin_read(min_height.max(cursor.height), known_heights).await?,
            None,
            Some(cursor),
        ),
        None => {
            service.state.begin_read(min_height, known_heights).await?;
            service.tip.check_recency()?;
            let (heads, result) = service.state.prove_heads(address, known_heights, proof_only)?;
            (result.height, Some(result), heads.history.to_entry())
        }
    };
    let page = HistoryResult { height, heads, batches: Vec::new(), next_cursor };
    if next_cursor.is_none() {
        return service.memory.encode_json(&page);
    }
    let read = wait_for_block_log(|| {
        let (parameters, empty_page) = (parameters.clone(), page.clone());
        let (memory, store) = (service.memory.clone(), service.blocks.clone());
        service.blocks.read_disk(move |blocks| {
            let page = fill_page(blocks, &parameters, empty_page.clone(), usize::MAX, HISTORY_PAGE_TIMEOUT)?;
            let batch_count = page.batches.len();
            let read_again = move |blocks: &BlockStore| {
                fill_page(blocks, &parameters, empty_page.clone(), batch_count, Duration::MAX)
            };
            Ok(memory.encode_stored_json(&page, store, read_again))
        })
    });
    connection.run_bulk_read(read).await
}

/// Adds the entries from `page.next_cursor` on: at least one. Blocks the thread.
fn fill_page(
    blocks: &BlockStore,
    parameters: &GetAccountHistoryParameters,
    mut page: HistoryResult,
    max_batch_count: usize,
    timeout: Duration,
) -> Result<HistoryResult, RpcError> {
    let GetAccountHistoryParameters { address, proof_only, ref known_heights, .. } = *parameters;
    let (started_at, mut byte_count) = (Instant::now(), 0);
    let mut remaining_count = parameters.limit.min(MAX_HISTORY_LIMIT) as usize;
    while let Some(cursor @ Position { height, index }) = page.next_cursor {
        let block = match blocks.load_block(height) {
            // The request for the next page reports the error.
            Err(_) if !page.batches.is_empty() => break,
            result => result?,
        };
        let entries = block.list_history_entries(address);
        let last = entries.binary_search_by_key(&(index as usize), |(index, _)| *index).map_err(|_| {
            ErrorKind::InvalidParams.with_message(format!("cursor {cursor} is not an entry of {address}"))
        })?;
        let selected = &entries[(last + 1).saturating_sub(remaining_count)..=last];
        let indexes: Vec<_> = selected.iter().map(|(index, _)| *index).collect();
        let mut batch = block.build_account_batch(address, &indexes, proof_only);
        batch.confirmations.certified_header.take_if(|_| known_heights.contains(&height));
        page.batches.push(batch);
        page.next_cursor = selected[0].1.previous.to_entry();
        remaining_count -= indexes.len();
        byte_count += indexes.iter().map(|&index| block.get_entry_size(index)).sum::<usize>();
        if remaining_count == 0
            || byte_count > MAX_HISTORY_PAGE_BYTES
            || page.batches.len() == max_batch_count
            || started_at.elapsed() > timeout
        {
            break;
        }
    }
    Ok(page)
}
