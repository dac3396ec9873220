//! Finds the next height at which an account has an entry, for a stream that replays old blocks.
//!
//! No proof exists for the idle heights between two entries, so the stream is silent until it has passed them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jonquil_api::{ErrorKind, RpcError};
use jonquil_exchange::{AccountList, Link, Position};
use jonquil_types::{Address, Height};
use parking_lot::Mutex;

use super::{BlockStore, report_disk_error, wait_for_block_log};

/// Past this, the highest are dropped and later found again.
const MAX_FOUND_HEIGHTS: usize = 4096;
/// A search that has taken this many steps also probes, and shares its progress.
const LONG_SEARCH_STEP_COUNT: u32 = 16;
/// Past this, the finished ones are forgotten, or else all.
const MAX_SHARED_SEARCHES: usize = 4096;
/// The stream of an account with more active blocks after a pruned height ends, so that its client soon asks another node.
const MAX_LINKS_TO_PRUNED_HEIGHT: usize = 256;
/// The search for the end of a range then fails, and a repeated call continues it.
const SUCCESSOR_SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

/// Without the account index, it follows one link backward from the head for each idle block that the stream
/// loads. A long search also probes one block per step below the lowest known entry, since any entry has a link
/// and so skips all higher ones. A gap thus costs about the logarithm of the later range, divided by the share of its
/// blocks that have an entry, and never more than three times the lesser of its length and their number.
/// The index also lists blocks that only name the account, as a failed transfer or the other list does. Each of
/// those counts as an idle block, so that they cannot make a replay cost more than it does without the index.
pub struct ActivitySearch {
    address: Address,
    list: AccountList,
    /// Heights with entries, each with the height of the newest entry below it.
    links: BTreeMap<Height, Height>,
    /// The steps in the present gap.
    step_count: u32,
    /// The last probe of the present bisection that has found no entry.
    missed_height: Height,
    /// The last result of the index.
    candidate_height: Option<Height>,
    /// The height of the link that this search has added to [`SearchProgress`] in the present gap.
    shared_height: Option<Height>,
}

struct SharedLink {
    previous_height: Height,
    /// Whether it has ended the gap of its search.
    is_final: bool,
}

/// The lowest link of each long search, from which a subscription that is repeated after a timeout continues.
#[derive(Default)]
pub struct SearchProgress(Mutex<BTreeMap<(Address, bool, Height), SharedLink>>);

impl ActivitySearch {
    pub fn new(address: Address, list: AccountList) -> Self {
        Self {
            address,
            list,
            links: BTreeMap::new(),
            step_count: 0,
            missed_height: Height(0),
            candidate_height: None,
            shared_height: None,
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
        self.links = self.links.split_off(&height);
        let found = self.links.first_key_value().map_or(head.height, |(_, previous)| *previous);
        if found >= height {
            let read = move |blocks: &BlockStore| blocks.read_predecessor(address, list, found);
            self.links.insert(found, wait_for_block_log(|| blocks.read_replay(read)).await?.height);
            self.step_count += 1;
            if self.step_count >= LONG_SEARCH_STEP_COUNT {
                self.probe_block(blocks, height).await;
                self.share_progress(&blocks.search_progress, height);
            }
            while self.links.len() > MAX_FOUND_HEIGHTS {
                self.links.pop_last();
            }
        }
        let (found, previous) = self.get_lowest_link();
        if previous >= height {
            return Ok(height);
        }
        (self.step_count, self.shared_height) = (0, None);
        Ok(found)
    }

    fn get_lowest_link(&self) -> (Height, Height) {
        let (found, previous) = self.links.first_key_value().expect("a step has added a link");
        (*found, *previous)
    }

    /// Every other probe is in the middle of the unsearched range above `height`. The rest bisect that range again and
    /// again, because the entries may fill only its top.
    async fn probe_block(&mut self, blocks: &Arc<BlockStore>, height: Height) {
        let (address, list, (_, previous)) = (self.address, self.list, self.get_lowest_link());
        let is_bisecting = self.step_count % 2 == 1;
        if self.missed_height < height || self.missed_height + 1 >= previous {
            self.missed_height = height;
        }
        let low_height = if is_bisecting { self.missed_height } else { height };
        if low_height + 1 >= previous {
            return;
        }
        let probed_height = Height(low_height.0.midpoint(previous.0));
        // The search may not need this block, so a failed read does not end it.
        match blocks.read_replay(move |blocks| blocks.read_first_link(address, list, probed_height)).await {
            Ok(Some(previous)) => _ = self.links.insert(probed_height, previous.height),
            _ if is_bisecting => self.missed_height = probed_height,
            _ => {}
        }
    }

    /// Takes the lowest shared link from `height` on. It replaces only its own link, because another search of the
    /// account may be in another gap.
    fn share_progress(&mut self, progress: &SearchProgress, height: Height) {
        let (address, is_fills) = (self.address, self.list == AccountList::Fills);
        let (build_key, mut links) = (|height| (address, is_fills, height), progress.0.lock());
        let lowest = links.range(build_key(height)..=build_key(Height(u64::MAX))).next();
        self.links.extend(lowest.map(|((.., found), link)| (*found, link.previous_height)));
        if let Some(shared_height) = self.shared_height.take() {
            links.remove(&build_key(shared_height));
        }
        if links.len() >= MAX_SHARED_SEARCHES {
            links.retain(|_, link| !link.is_final);
        }
        if links.len() >= MAX_SHARED_SEARCHES {
            links.clear();
        }
        let (found, previous_height) = self.get_lowest_link();
        let link = SharedLink { previous_height, is_final: previous_height < height };
        self.shared_height = links.insert(build_key(found), link).is_none().then_some(found);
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

    /// Returns the first entry above `height`. `head` is above it too.
    pub async fn find_successor(
        self: &Arc<Self>,
        (address, list): (Address, AccountList),
        height: Height,
        head: Position,
    ) -> Result<Position, RpcError> {
        let (mut search, mut height, started_at) =
            (ActivitySearch::new(address, list), height + 1, Instant::now());
        while started_at.elapsed() < SUCCESSOR_SEARCH_TIMEOUT {
            let read = move |blocks: &Self| blocks.read_first_entry(address, list, height);
            if let Some((index, _)) = wait_for_block_log(|| self.read_disk(read)).await? {
                return Ok(Position { height, index });
            }
            height = search.skip_idle_heights(self, height + 1, head).await?;
        }
        let message = format!(
            "the search for the end of the range has reached height {height}; repeat the call, or ask a node with rpc.account_index"
        );
        Err(ErrorKind::RateLimited.with_message(message))
    }

    /// Returns the first height from `height` on that may name `address`, or `None` if no index covers `height`. Blocks
    /// the thread.
    pub fn search_index(&self, address: Address, height: Height) -> Option<Height> {
        self.index.has_accounts().then_some(())?;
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
        let build_error =
            || report_disk_error(format!("height {height} lacks a linked entry of {address}").into());
        self.read_first_link(address, list, height)?.ok_or_else(build_error)
    }

    /// As [`Self::read_predecessor`], but returns `None` if the list has no entry at `height`.
    fn read_first_link(
        &self,
        address: Address,
        list: AccountList,
        height: Height,
    ) -> Result<Option<Position>, RpcError> {
        Ok(self.read_first_entry(address, list, height)?.map(|(_, link)| link.previous))
    }

    /// Returns the index and the link of the first entry of the list at `height`. Blocks the thread.
    fn read_first_entry(
        &self,
        address: Address,
        list: AccountList,
        height: Height,
    ) -> Result<Option<(u32, Link)>, RpcError> {
        Ok(match list {
            AccountList::History => self
                .load_block(height)?
                .list_history_entries(address)
                .first()
                .map(|(index, link)| (*index as u32, *link)),
            AccountList::Fills => self
                .load_events(height)?
                .list_fill_entries(address)
                .first()
                .map(|(market, link)| (u32::from(*market), *link)),
        })
    }
}
