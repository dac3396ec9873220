//! `getBlock`, `getHeightAtTime`, and the histories, which follow an account's links from block to block and need no index.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_api::limits::MAX_HISTORY_LIMIT;
use jonquil_api::{
    AccountBatch, BlockDetail, BlockResult, ErrorKind, EventBatch, GetAccountHistoryParameters,
    GetBlockParameters, GetHeightAtTimeParameters, HeightAtTimeResult, HistoryRange, HistoryResult, RpcError,
};
use jonquil_exchange::{AccountList, Link, Position};
use jonquil_types::{Address, Height};
use serde::Serialize;

use crate::blocks::{BlockStore, wait_for_block_log};
use crate::connection::Connection;
use crate::limits::{HISTORY_PAGE_TIMEOUT, MAX_HISTORY_PAGE_BYTES};
use crate::memory::Json;
use crate::service::Service;

/// A page reads this many blocks at once, and then as many as their entries suggest.
const FIRST_PREFETCHED_BLOCKS: usize = 14;
const PREFETCH_GROWTH_FACTOR: usize = 8;
/// An estimate that is too low would cost another round of reads.
const SPARE_PREFETCHED_BLOCKS: usize = 2;
/// These bound what a page reads in vain, and holds in memory, if a prediction is wrong.
const MAX_PREFETCHED_BLOCKS: usize = 64;
const MAX_PREFETCHED_BLOCK_ENTRIES: usize = 32;
const MAX_PREFETCHED_BATCH_BYTES: usize = 256 << 10;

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
    service.state.begin_read(min_height.max(height.unwrap_or_default()), &known_heights).await?;
    let read_latest_height = || service.tip.check_recency().map(|()| service.tip.read_state_tip().height);
    let height = height.map_or_else(read_latest_height, Ok)?;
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

pub async fn get_height_at_time(
    service: Arc<Service>,
    GetHeightAtTimeParameters { time, min_height }: GetHeightAtTimeParameters,
) -> Result<HeightAtTimeResult, RpcError> {
    let latest_height = service.state.begin_read(min_height, &[]).await?;
    let read_result = move |blocks: &BlockStore| {
        let height = blocks.find_height_at_time(time, latest_height)?;
        let read_block = |height| {
            (Height(1)..=latest_height).contains(&height).then(|| blocks.read_summary(height)).transpose()
        };
        Ok(HeightAtTimeResult { height, block: read_block(height)?, next_block: read_block(height + 1)? })
    };
    let result = wait_for_block_log(|| service.blocks.read_disk(read_result)).await?;
    if result.next_block.is_none() {
        service.tip.check_recency()?;
    }
    Ok(result)
}

pub struct PagePart<B> {
    pub batch: B,
    pub oldest_link: Link,
    pub entry_count: usize,
    pub size: usize,
}

/// Consecutive entries of one list in one block.
pub trait HistoryBatch: Serialize + Clone + Send + Sync + 'static {
    const LIST: AccountList;

    /// Reads up to `limit` entries that end at `cursor`.
    fn read_batch(
        blocks: &BlockStore,
        parameters: &GetAccountHistoryParameters,
        cursor: Position,
        limit: usize,
    ) -> Result<PagePart<Self>, RpcError>;

    /// Predicts up to `block_count` cursors from `height` down, and reads the batches of those in large stored blocks.
    fn prefetch_batches(
        _blocks: &BlockStore,
        _parameters: &GetAccountHistoryParameters,
        _height: Height,
        _block_count: usize,
    ) -> Vec<(Position, Option<PagePart<Self>>)> {
        Vec::new()
    }
}

/// Returns the indexes of up to `limit` of `entries` that end at `cursor`, and the link of the oldest.
fn select_entries<I: Copy + Into<usize>>(
    entries: &[(I, Link)],
    address: Address,
    cursor: Position,
    limit: usize,
) -> Result<(Vec<I>, Link), RpcError> {
    let last =
        entries.binary_search_by_key(&(cursor.index as usize), |entry| entry.0.into()).map_err(|_| {
            ErrorKind::InvalidParams.with_message(format!("cursor {cursor} is not an entry of {address}"))
        })?;
    let selected = &entries[(last + 1).saturating_sub(limit)..=last];
    Ok((selected.iter().map(|(index, _)| *index).collect(), selected[0].1))
}

impl HistoryBatch for AccountBatch {
    const LIST: AccountList = AccountList::History;

    fn read_batch(
        blocks: &BlockStore,
        parameters: &GetAccountHistoryParameters,
        cursor: Position,
        limit: usize,
    ) -> Result<PagePart<Self>, RpcError> {
        if let Some(block) = blocks.open_outlined_block(cursor.height)
            && let Some(part) = block.read_history(parameters.address, cursor, limit, parameters.proof_only)
        {
            return Ok(part);
        }
        let (address, block) = (parameters.address, blocks.load_block(cursor.height)?);
        let (indexes, oldest_link) =
            select_entries(&block.list_history_entries(address), address, cursor, limit)?;
        let mut batch = block.build_account_batch(address, &indexes, parameters.proof_only);
        batch.confirmations.certified_header.take_if(|_| parameters.known_heights.contains(&cursor.height));
        let size = indexes.iter().map(|&index| block.get_entry_size(index)).sum();
        Ok(PagePart { batch, oldest_link, entry_count: indexes.len(), size })
    }

    fn prefetch_batches(
        blocks: &BlockStore,
        &GetAccountHistoryParameters { address, from_height, proof_only, .. }: &GetAccountHistoryParameters,
        height: Height,
        block_count: usize,
    ) -> Vec<(Position, Option<PagePart<Self>>)> {
        let heights = from_height.unwrap_or_default().min(height)..=height;
        blocks.read_account_blocks(address, heights, block_count, |block, position| {
            let part = block.read_history(address, position, MAX_PREFETCHED_BLOCK_ENTRIES, proof_only)?;
            let is_complete = part.oldest_link.previous.height != position.height;
            (is_complete && part.size <= MAX_PREFETCHED_BATCH_BYTES).then_some(part)
        })
    }
}

impl HistoryBatch for EventBatch {
    const LIST: AccountList = AccountList::Fills;

    fn read_batch(
        blocks: &BlockStore,
        parameters: &GetAccountHistoryParameters,
        cursor: Position,
        limit: usize,
    ) -> Result<PagePart<Self>, RpcError> {
        if let Some(block) = blocks.open_outlined_block(cursor.height)
            && let Some(part) = block.read_fills(parameters.address, cursor, limit, parameters.proof_only)
        {
            return Ok(part);
        }
        let (address, events) = (parameters.address, blocks.load_events(cursor.height)?);
        let (markets, oldest_link) =
            select_entries(events.list_fill_entries(address), address, cursor, limit)?;
        let mut batch = events.build_event_batch(&markets, true, parameters.proof_only);
        batch.certified_header.take_if(|_| parameters.known_heights.contains(&cursor.height));
        let size = markets.iter().map(|&market| events.get_event_size(market, true)).sum();
        Ok(PagePart { batch, oldest_link, entry_count: markets.len(), size })
    }
}

pub async fn get_history<B: HistoryBatch>(
    service: Arc<Service>,
    parameters: GetAccountHistoryParameters,
    connection: Arc<Connection>,
) -> Result<Json, RpcError> {
    let GetAccountHistoryParameters {
        address, cursor, limit, proof_only, min_height, ref known_heights, ..
    } = parameters;
    let GetAccountHistoryParameters { from_height, to_height, from_time, to_time, .. } = parameters;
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
            (result.height, Some(result), heads.get_head(B::LIST).to_entry())
        }
    };
    let find_height = |time| {
        let blocks = &service.blocks;
        let read = move |blocks: &BlockStore| {
            blocks.find_height_at_time(time, height).map(|found| (found, found < height))
        };
        wait_for_block_log(move || blocks.read_disk(read))
    };
    let range =
        HistoryRange { from_height, to_height, from_time, to_time: to_time.filter(|_| cursor.is_none()) };
    let (from_height, to_height) = range.resolve_heights(find_height).await?;
    let parameters = GetAccountHistoryParameters { from_height, ..parameters };
    let mut page = HistoryResult::<B> { height, heads, successor: None, batches: Vec::new(), next_cursor };
    if let (None, Some(head), Some(to_height)) = (cursor, next_cursor, to_height)
        && head.height > to_height
    {
        let position = service.blocks.find_successor((address, B::LIST), to_height, head).await?;
        let parameters = parameters.clone();
        let part =
            service.blocks.read_disk(move |blocks| B::read_batch(blocks, &parameters, position, 1)).await?;
        (page.successor, page.next_cursor) = (Some(part.batch), part.oldest_link.previous.to_entry());
    }
    page.next_cursor.take_if(|next| Some(next.height) < from_height);
    if page.next_cursor.is_none() {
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
fn fill_page<B: HistoryBatch>(
    blocks: &BlockStore,
    parameters: &GetAccountHistoryParameters,
    mut page: HistoryResult<B>,
    max_batch_count: usize,
    timeout: Duration,
) -> Result<HistoryResult<B>, RpcError> {
    let (started_at, mut byte_count) = (Instant::now(), 0);
    let entry_limit = parameters.limit.min(MAX_HISTORY_LIMIT) as usize;
    let (mut remaining_count, mut prefetched) = (entry_limit, VecDeque::<(Position, _)>::new());
    let mut can_prefetch = true;
    while let Some(cursor) = page.next_cursor {
        prefetched.retain(|(position, _)| position.height <= cursor.height);
        // Each entry names the next, so without a prediction every read of the disk would wait for the one before.
        if can_prefetch && prefetched.is_empty() && !blocks.is_recent(cursor.height) {
            let block_count = match page.batches.len() {
                0 => FIRST_PREFETCHED_BLOCKS,
                batch_count => (remaining_count * batch_count / (entry_limit - remaining_count))
                    .min((MAX_HISTORY_PAGE_BYTES - byte_count) * batch_count / byte_count.max(1))
                    .min(PREFETCH_GROWTH_FACTOR * batch_count),
            };
            let block_count =
                (block_count + SPARE_PREFETCHED_BLOCKS).min(remaining_count).min(MAX_PREFETCHED_BLOCKS);
            prefetched = B::prefetch_batches(blocks, parameters, cursor.height, block_count).into();
            can_prefetch = !prefetched.is_empty();
        }
        let part = prefetched.pop_front_if(|(position, _)| *position == cursor).and_then(|(_, part)| part);
        let part = part.filter(|part| part.entry_count <= remaining_count);
        let part = match part.map_or_else(|| B::read_batch(blocks, parameters, cursor, remaining_count), Ok) {
            // The request for the next page reports the error.
            Err(_) if !page.batches.is_empty() => break,
            result => result?,
        };
        page.batches.push(part.batch);
        page.next_cursor =
            part.oldest_link.previous.to_entry().filter(|next| Some(next.height) >= parameters.from_height);
        remaining_count -= part.entry_count;
        byte_count += part.size;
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
