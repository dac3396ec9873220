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

    /// Looks for each of `ids` in the stored blocks of its times. `None` means that none of `heights` has it.
    ///
    /// `convert_inclusion` gets each inclusion before the next block is loaded, in the order of `ids`. Its value must not
    /// refer to the block, because no limit counts a block that the caches have evicted.
    pub async fn find_inclusions<T: Send + 'static>(
        self: &Arc<Self>,
        ids: Vec<(TransactionId, RangeInclusive<Timestamp>)>,
        heights: RangeInclusive<Height>,
        priority: Priority,
        mut convert_inclusion: impl FnMut(Inclusion) -> T + Send + 'static,
    ) -> Vec<Result<Option<T>, RpcError>> {
        let find_in_memory = |id| {
            let location = self.index.find_in_memory(id)?;
            match_location(self.get_cached_block(location.height)?, location, id)
        };
        if let Some(inclusions) = ids.iter().map(|(id, _)| find_in_memory(id)).collect::<Option<Vec<_>>>() {
            return inclusions.into_iter().map(|inclusion| Ok(Some(convert_inclusion(inclusion)))).collect();
        }
        let id_count = ids.len();
        let read = move |blocks: &Self| {
            let mut load_count = 0;
            let find_inclusion = |(id, times): &(_, _)| {
                let inclusion = blocks.index.find_location(id, times, &heights, |location| {
                    blocks.check_location(id, location, &mut load_count)
                })?;
                Ok(inclusion.map(&mut convert_inclusion))
            };
            Ok(ids.iter().map(find_inclusion).collect())
        };
        let results = self.read_with_priority(priority, read).await;
        results.unwrap_or_else(|error| (0..id_count).map(|_| Err(error.clone())).collect())
    }

    fn check_location(
        &self,
        id: &TransactionId,
        location: Location,
        load_count: &mut usize,
    ) -> Result<Option<Inclusion>, RpcError> {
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
        Ok(match_location(block, location, id))
    }
}
