//! Finds the next height at which an account has an entry, for a stream that replays old blocks.
//!
//! No proof exists for the idle heights between two entries, so the stream is silent until it has passed them.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_api::RpcError;
use jonquil_exchange::{AccountList, Position};
use jonquil_types::{Address, Height};

use super::{BlockStore, report_disk_error, wait_for_block_log};

/// Past this, the highest are dropped and later found again.
const MAX_FOUND_HEIGHTS: usize = 4096;
/// The stream of an account with more active blocks after a pruned height ends, so that its client soon asks another node.
const MAX_LINKS_TO_PRUNED_HEIGHT: usize = 256;

/// Without the account index, it follows one link backward from the head for each idle block that the stream
/// loads. So a gap costs at most twice the lesser of its length and the number of active blocks after it.
/// The index also lists blocks that only name the account, as a failed transfer or the other list does. Each of
/// those counts as an idle block, so that they cannot make a replay cost more than it does without the index.
pub struct ActivitySearch {
    address: Address,
    list: AccountList,
    /// Consecutive heights with entries, in ascending order.
    found_heights: VecDeque<Height>,
    /// The newest entry below them.
    previous: Position,
    /// The last result of the index.
    candidate_height: Option<Height>,
}

impl ActivitySearch {
    pub fn new(address: Address, list: AccountList) -> Self {
        Self {
            address,
            list,
            found_heights: VecDeque::new(),
            previous: Position::default(),
            candidate_height: None,
        }
    }

    /// Returns the first height from `height` on that may have an entry. `head` is at `height` or above,
    /// and the height before `height` has no entry.
    pub async fn skip_idle_heights(
        &mut self,
        blocks: &Arc<BlockStore>,
        mut height: Height,
        head: Position,
    ) -> Result<Height, RpcError> {
        let Self { address, list, .. } = *self;
        if blocks.index.has_accounts()
            && let Some(found) =
                blocks.read_replay(move |blocks| Ok(blocks.search_index(address, height))).await?
        {
            let was_candidate_idle = self.candidate_height == Some(height - 1);
            height = *self.candidate_height.insert(found.min(head.height));
            if !was_candidate_idle {
                return Ok(height);
            }
        }
        self.found_heights.drain(..self.found_heights.partition_point(|found| *found < height));
        if self.found_heights.is_empty() {
            self.previous = head;
        }
        if self.previous.height >= height {
            let found = self.previous.height;
            let read = move |blocks: &BlockStore| blocks.read_predecessor(address, list, found);
            self.previous = wait_for_block_log(|| blocks.read_replay(read)).await?;
            self.found_heights.truncate(MAX_FOUND_HEIGHTS - 1);
            self.found_heights.push_front(found);
        }
        Ok(if self.previous.height < height { self.found_heights[0] } else { height })
    }
}

impl BlockStore {
    /// Returns the height of the first entry from the pruned `height` on, if the links from `head` lead to it through
    /// stored blocks. `head` is at `height` or above.
    pub async fn find_first_entry(
        self: &Arc<Self>,
        (address, list): (Address, AccountList),
        height: Height,
        head: Position,
    ) -> Option<Height> {
        let mut found = head.height;
        for _ in 0..MAX_LINKS_TO_PRUNED_HEIGHT {
            let read = move |blocks: &Self| blocks.read_predecessor(address, list, found);
            let previous = wait_for_block_log(|| self.read_replay(read)).await.ok()?;
            if previous.height < height {
                return Some(found);
            }
            found = previous.height;
        }
        None
    }

    /// Returns `None` if the index does not cover `height`. Blocks the thread.
    fn search_index(&self, address: Address, height: Height) -> Option<Height> {
        self.index
            .find_account_height(address, height)
            .filter(|_| height >= self.backend.get_earliest_height())
    }

    /// Returns the newest entry below `height`, at which the list has an entry. Blocks the thread.
    fn read_predecessor(
        &self,
        address: Address,
        list: AccountList,
        height: Height,
    ) -> Result<Position, RpcError> {
        let first_link = match list {
            AccountList::History => {
                self.load_block(height)?.list_history_entries(address).first().map(|entry| entry.1)
            }
            AccountList::Fills => {
                self.load_events(height)?.list_fill_entries(address).first().map(|entry| entry.1)
            }
        };
        let build_error =
            || report_disk_error(format!("height {height} lacks a linked entry of {address}").into());
        Ok(first_link.ok_or_else(build_error)?.previous)
    }
}
