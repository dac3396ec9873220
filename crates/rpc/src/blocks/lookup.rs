//! Finds committed transactions by their IDs.

use std::ops::RangeInclusive;
use std::sync::Arc;

use jonquil_api::RpcError;
use jonquil_types::{Height, Timestamp, TransactionId};

use super::BlockStore;
use crate::index::{Location, WindowSearch};
use crate::limits::MAX_BLOCK_LOADS_PER_CALL;
use crate::outbox::Priority;
use crate::receipts::BlockReceipts;

/// A committed transaction: its block and its index in it.
pub type Inclusion = (Arc<BlockReceipts>, usize);

fn match_location(block: Arc<BlockReceipts>, location: Location, id: &TransactionId) -> Option<Inclusion> {
    let index = location.index as usize;
    (block.ids.get(index) == Some(id)).then_some((block, index))
}

impl BlockStore {
    pub fn search_window(&self, id: &TransactionId, valid_from: Timestamp) -> WindowSearch {
        self.index.search_window(id, valid_from)
    }

    /// Whether the memory alone proves that no block of `heights` has `id`.
    pub fn is_absent_from_recent(&self, id: &TransactionId, heights: RangeInclusive<Height>) -> bool {
        self.index.is_absent_from_memory(id, heights)
    }

    /// Looks for each of `ids` in the stored blocks. `None` means that none of `heights` has it.
    pub async fn find_inclusions(
        self: &Arc<Self>,
        ids: Vec<TransactionId>,
        heights: RangeInclusive<Height>,
        priority: Priority,
    ) -> Vec<Result<Option<Inclusion>, RpcError>> {
        let find_in_memory = |id| {
            let location = self.index.find_in_memory(id)?;
            Some(Ok(Some(match_location(self.get_cached_block(location.height)?, location, id)?)))
        };
        if let Some(inclusions) = ids.iter().map(find_in_memory).collect() {
            return inclusions;
        }
        let id_count = ids.len();
        let read = move |blocks: &Self| {
            let mut load_count = 0;
            Ok(ids.iter().map(|id| blocks.find_inclusion(id, &heights, &mut load_count)).collect())
        };
        self.read_with_priority(priority, read).await.unwrap_or_else(|error| vec![Err(error); id_count])
    }

    fn find_inclusion(
        &self,
        id: &TransactionId,
        heights: &RangeInclusive<Height>,
        load_count: &mut usize,
    ) -> Result<Option<Inclusion>, RpcError> {
        let (location, completeness) = self.index.find_location(id, heights);
        let Some(location) = location else { return completeness.map(|()| None) };
        let block = match self.get_cached_block(location.height) {
            Some(block) => block,
            None if *load_count >= MAX_BLOCK_LOADS_PER_CALL => {
                let message = format!("the call refers to more than {MAX_BLOCK_LOADS_PER_CALL} old blocks");
                return Err(RpcError::for_full_response(message));
            }
            None => {
                *load_count += 1;
                self.load_block(location.height)?
            }
        };
        match_location(block, location, id).map_or(completeness.map(|()| None), |found| Ok(Some(found)))
    }
}
