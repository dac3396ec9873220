//! Finds transactions in the certified ID lists of a range of block times.
//!
//! Block times increase with the height. So the blocks that may include a transaction are those from
//! the first with `time >= valid_from` to the last before the first with `time >= expires_at`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use futures_util::{StreamExt, TryStreamExt, stream};
use jonquil_api::locks::Mutex;
use jonquil_api::{BlockDetail, ErrorKind, GetBlockParameters, methods};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{CertificateError, Epoch, Height, Timestamp, TransactionId, ValidityWindow};

use crate::{Client, ClientError, VerificationError};

/// 64 MB. Past either limit, the oldest insertions are evicted, so that a repeated scan finds its own lists.
const MAX_CACHED_IDS: usize = 8 << 20;
/// The blocks of the longest window at an interval of 1 ms. A scan that a rate limit interrupts starts again from the
/// first block, so it would never end if the cache could not hold its window.
const MAX_CACHED_LISTS: usize = MAX_VALIDITY_WINDOW.as_millis() as usize;
/// A window has hundreds of blocks, so one round trip for each could exceed `expiry_timeout`.
const CONCURRENT_DOWNLOAD_COUNT: usize = 20;

/// The first 64 bits of an ID. The absence of a prefix proves the absence of an ID.
pub(crate) type Prefix = u64;
/// The sorted prefixes of one block.
type PrefixList = Arc<[Prefix]>;

/// The key includes the latest epoch that was known, because a change proof voids what the retired set signed after it.
#[derive(Default)]
pub(crate) struct IdListCache(Mutex<CachedLists>);

#[derive(Default)]
struct CachedLists {
    lists: HashMap<(Epoch, Height), PrefixList>,
    /// The keys of `lists`, in order of insertion.
    keys: VecDeque<(Epoch, Height)>,
    id_count: usize,
}

pub(crate) fn get_prefix(id: &TransactionId) -> Prefix {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

pub(crate) fn is_pruned(error: &ClientError) -> bool {
    error.get_rpc_error().is_some_and(|error| error.kind == ErrorKind::HistoryPruned)
}

fn is_unreadable(error: &ClientError) -> bool {
    matches!(
        error,
        ClientError::Rpc { .. }
            | ClientError::Verification {
                error: VerificationError::Certificate(CertificateError::BeforeCheckpoint(_)),
                ..
            }
    )
}

/// Returns an untried height between `lower`, which is readable or 0, and `upper`, whose parent is unreadable. Nothing
/// tells a gap from the start of the history, so the distance from `upper` grows by a quarter each time.
fn select_height_below_gap(
    lower: Height,
    upper: Height,
    unreadable_heights: &BTreeSet<Height>,
) -> Option<Height> {
    let ceiling = *unreadable_heights.range(lower..upper).next()?;
    if lower > Height(0) && lower + 1 < ceiling {
        return Some(lower + (ceiling.0 - lower.0) / 2);
    }
    let distances = std::iter::successors(Some(2u64), |distance| distance.checked_add(distance.div_ceil(4)));
    let heights = distances.map(|distance| upper - distance).take_while(|height| *height > lower);
    heights.chain([lower + 1]).find(|height| !unreadable_heights.contains(height))
}

impl IdListCache {
    fn get_list(&self, key: (Epoch, Height)) -> Option<PrefixList> {
        self.0.lock().lists.get(&key).cloned()
    }

    fn insert_list(&self, key: (Epoch, Height), ids: &[TransactionId]) -> PrefixList {
        let mut prefixes: Vec<_> = ids.iter().map(get_prefix).collect();
        prefixes.sort_unstable();
        let list = PrefixList::from(prefixes);
        let CachedLists { lists, keys, id_count } = &mut *self.0.lock();
        if lists.insert(key, list.clone()).is_none() {
            keys.push_back(key);
            *id_count += list.len();
        }
        while *id_count > MAX_CACHED_IDS || lists.len() > MAX_CACHED_LISTS {
            *id_count -=
                keys.pop_front().and_then(|key| lists.remove(&key)).map_or(0, |evicted| evicted.len());
        }
        list
    }
}

impl Client {
    /// Returns the height of each of `prefixes` that a block of `window` lists, up to `latest_height`. With
    /// `searches_gaps`, it also finds a window below a gap of the stored blocks, at the cost of up to some 50 calls.
    pub(crate) async fn find_listings(
        &self,
        prefixes: &HashSet<Prefix>,
        window: ValidityWindow,
        latest_height: Height,
        searches_gaps: bool,
    ) -> Result<HashMap<Prefix, Height>, ClientError> {
        let epoch = self.get_verifier().get_epoch();
        let end = self.find_first_height(window.expires_at, latest_height + 1, searches_gaps).await?;
        let start = self.find_first_height(window.valid_from, end, searches_gaps).await?;
        let downloads = stream::iter(start.0..end.0).map(|height| self.fetch_id_list(epoch, Height(height)));
        let (mut lists, mut listings) = (downloads.buffered(CONCURRENT_DOWNLOAD_COUNT), HashMap::default());
        while listings.len() < prefixes.len()
            && let Some((height, list)) = lists.try_next().await?
        {
            let found: Vec<_> = if prefixes.len() < list.len() {
                prefixes.iter().filter(|prefix| list.binary_search(prefix).is_ok()).collect()
            } else {
                list.iter().filter(|prefix| prefixes.contains(prefix)).collect()
            };
            listings.extend(found.into_iter().map(|prefix| (*prefix, height)));
            // Cached lists cause no other await, and confirmations may share this thread.
            tokio::task::yield_now().await;
        }
        Ok(listings)
    }

    async fn fetch_id_list(&self, epoch: Epoch, height: Height) -> Result<(Height, PrefixList), ClientError> {
        let (cache, key) = (&self.context.chain.id_lists, (epoch, height));
        if let Some(list) = cache.get_list(key) {
            return Ok((height, list));
        }
        let (_, ids) = self.fetch_listing(height, BlockDetail::TransactionIds).await?;
        Ok((height, cache.insert_list(key, &ids)))
    }

    /// Returns the time of a block, and its IDs if `detail` has them. No certificate of retired keys counts, at any height.
    async fn fetch_listing(
        &self,
        height: Height,
        detail: BlockDetail,
    ) -> Result<(Timestamp, Vec<TransactionId>), ClientError> {
        let verifier = self.get_verifier();
        if height <= verifier.get_retired_height() {
            let parameters = GetBlockParameters {
                height: Some(height),
                detail,
                min_height: height,
                known_heights: Vec::new(),
            };
            let verify = |result| verifier.verify_retired_block(height, detail, result).map(Some);
            let client = self.with_min_height(height).with_block_detail(detail);
            return client.try_endpoints(methods::GET_BLOCK, parameters, verify).await;
        }
        if let Some(cached) = verifier.get_cached_header(height).filter(|_| detail == BlockDetail::Header) {
            return Ok((cached.header.time, Vec::new()));
        }
        let block = self.get_block(Some(height), detail).await?;
        Ok((block.header.header.time, block.transaction_ids.unwrap_or_default()))
    }

    /// Returns the first height below `upper` whose block time is at least `time`, or else `upper`. The steps
    /// double backwards, so that little old history is read. They may still pass the oldest readable header, so the
    /// search continues above an unreadable one. If the result is not there, only `searches_gaps` avoids an error.
    async fn find_first_height(
        &self,
        time: Timestamp,
        mut upper: Height,
        searches_gaps: bool,
    ) -> Result<Height, ClientError> {
        let (mut lower, mut step, mut unreadable_heights, mut last_error) =
            (Height(0), 1u64, BTreeSet::new(), None);
        while lower + 1 < upper {
            let floor =
                unreadable_heights.range(..upper).next_back().map_or(lower, |height| lower.max(*height));
            let height = match last_error.clone().filter(|_| floor + 1 == upper) {
                None => upper - step.min((upper.0 - floor.0) / 2),
                Some(error) => select_height_below_gap(lower, upper, &unreadable_heights)
                    .filter(|_| searches_gaps && is_pruned(&error))
                    .ok_or(error)?,
            };
            match self.fetch_listing(height, BlockDetail::Header).await {
                Ok((block_time, _)) if block_time >= time => (upper, step) = (height, step.saturating_mul(2)),
                Ok(_) => lower = height,
                Err(error) if is_unreadable(&error) => {
                    unreadable_heights.insert(height);
                    last_error = Some(error);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(upper)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_holds_the_longest_window_at_a_short_interval() {
        let cache = IdListCache::default();
        for height in 1..=MAX_VALIDITY_WINDOW.as_millis() as u64 / 5 {
            cache.insert_list((Epoch(0), Height(height)), &[]);
        }
        assert!(cache.get_list((Epoch(0), Height(1))).is_some());
    }

    #[test]
    fn a_full_cache_keeps_a_new_list_of_an_old_height() {
        let cache = IdListCache::default();
        for height in (1..=MAX_CACHED_LISTS as u64 + 1).rev() {
            cache.insert_list((Epoch(0), Height(height)), &[]);
        }
        assert!(cache.get_list((Epoch(0), Height(1))).is_some());
        assert_eq!(cache.0.lock().lists.len(), MAX_CACHED_LISTS);
    }
}
