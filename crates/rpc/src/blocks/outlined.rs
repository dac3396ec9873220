//! Reads the entries of one account from a large stored block, at a cost that does not depend on its size.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use jonquil_api::{AccountBatch, BlockResult, EventBatch};
use jonquil_exchange::{Link, LinkedReceipt, MarketEvents, MarketId, Position};
use jonquil_types::{Address, EventProof, EventTopic, Height, OutlineReader};

use super::BlockStore;
use crate::events::build_event_batch;
use crate::history::PagePart;
use crate::receipts::{build_account_batch, build_summary};

/// After a `None` from any method the caller reads the whole block, which names the cause.
pub struct OutlinedBlock {
    summary: BlockResult,
    reader: OutlineReader,
}

impl BlockStore {
    /// Returns `None` if the block is cached, small or not yet indexed. Blocks the thread.
    pub fn open_outlined_block(&self, height: Height) -> Option<OutlinedBlock> {
        self.get_cached_block(height).is_none().then_some(())?;
        let (certified, source) = self.backend.open_commit(height)?;
        let reader = OutlineReader::new(self.index.read_outline(height)?, source, &certified.result)?;
        Some(OutlinedBlock { summary: build_summary(&certified), reader })
    }

    /// Returns all entries of `address` at `height`, or `None` if the caller must read the whole block. Blocks the thread.
    pub fn read_account_batch(
        &self,
        address: Address,
        height: Height,
        proof_only: bool,
    ) -> Option<AccountBatch> {
        let position = self.index.list_account_positions(address, &(height..=height), 1).pop()?;
        Some(self.open_outlined_block(height)?.read_history(address, position, usize::MAX, proof_only)?.batch)
    }

    /// Reads up to `count` of the highest blocks of `heights` that name `address`, all at once. `read` gets the position
    /// of the account's last transaction. Returns nothing without the account index. Blocks the thread.
    pub fn read_account_blocks<T: Send>(
        &self,
        address: Address,
        heights: RangeInclusive<Height>,
        count: usize,
        read: impl Fn(OutlinedBlock, Position) -> Option<T> + Sync,
    ) -> Vec<(Position, Option<T>)> {
        let positions = self.index.list_account_positions(address, &heights, count);
        self.page_pool.map_items(&positions, |&position| {
            (position, self.open_outlined_block(position.height).and_then(|block| read(block, position)))
        })
    }
}

/// Follows the links from `cursor` within its block. Returns up to `limit` entries in block order, and the link of the first.
fn follow_links<E>(
    cursor: Position,
    limit: usize,
    mut read_entry: impl FnMut(u32) -> Option<(E, Link)>,
) -> Option<(Vec<E>, Link)> {
    let (mut entries, mut index) = (Vec::new(), cursor.index);
    loop {
        let (entry, link) = read_entry(index)?;
        entries.push(entry);
        if entries.len() == limit || link.previous.height != cursor.height {
            entries.reverse();
            return Some((entries, link));
        }
        index = link.previous.index;
    }
}

fn read_topic(reader: &mut OutlineReader, topic: EventTopic) -> Result<(Cow<'static, [u8]>, EventProof), ()> {
    reader.read_topic(topic).map(|(events, proof)| (events.into(), proof)).ok_or(())
}

impl OutlinedBlock {
    pub fn read_history(
        self,
        address: Address,
        cursor: Position,
        limit: usize,
        proof_only: bool,
    ) -> Option<PagePart<AccountBatch>> {
        let Self { summary, mut reader } = self;
        let (entries, oldest_link) = follow_links(cursor, limit, |index| {
            let (transaction, receipt) = reader.read_entry(index as usize)?;
            let link = LinkedReceipt::from_bytes(&receipt).ok()?.find_link(&transaction, address)?;
            Some(((index as usize, transaction, receipt), link))
        })?;
        let entries = Vec::from_iter(
            entries.iter().map(|(index, transaction, receipt)| (*index, transaction, &receipt[..])),
        );
        let proof = reader.prove_entries(&Vec::from_iter(entries.iter().map(|entry| entry.0)))?;
        let batch = build_account_batch(&summary, address, &entries, &proof, proof_only, |topic| {
            read_topic(&mut reader, topic)
        })
        .ok()?;
        let size =
            entries.iter().map(|(_, transaction, receipt)| transaction.get_size() + receipt.len()).sum();
        Some(PagePart { batch, oldest_link, entry_count: entries.len(), size })
    }

    pub fn read_fills(
        self,
        address: Address,
        cursor: Position,
        limit: usize,
        proof_only: bool,
    ) -> Option<PagePart<EventBatch>> {
        let (Self { summary, mut reader }, mut size) = (self, 0);
        let (markets, oldest_link) = follow_links(cursor, limit, |index| {
            let market = MarketId::try_from(index).ok()?;
            let traders = MarketEvents::from_bytes(&reader.read_topic(market.into())?.0).ok()?.traders;
            traders.into_iter().find(|(trader, _)| *trader == address).map(|(_, link)| (market, link))
        })?;
        let read_and_count =
            |topic| read_topic(&mut reader, topic).inspect(|(events, _)| size += events.len());
        let certified_header = &summary.certified_header;
        let batch =
            build_event_batch(summary.height, certified_header, &markets, true, proof_only, read_and_count)
                .ok()?;
        Some(PagePart { batch, oldest_link, entry_count: markets.len(), size })
    }
}
