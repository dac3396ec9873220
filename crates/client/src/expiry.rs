//! Decides, from certified ID lists, whether a transaction whose window has ended was included.
//!
//! Block times increase with the height. So the blocks that may include a transaction are those from
//! the first with `time >= valid_from` to the last before the first with `time >= expires_at`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use jonquil_api::BlockDetail;
use jonquil_types::{Epoch, Height, Timestamp, Transaction, TransactionId};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{Client, ClientError, Outcome, TransactionLookup, VerifiedHeader};

/// 64 MB. Past either limit, the lowest heights are evicted.
const MAX_CACHED_IDS: usize = 8 << 20;
const MAX_CACHED_LISTS: usize = 4096;
const FETCH_LOCK_COUNT: usize = 16;
/// A window has hundreds of blocks, so one round trip for each could exceed `expiry_timeout`.
const CONCURRENT_DOWNLOAD_COUNT: usize = 8;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The sorted 64-bit prefixes of a block's IDs. The absence of a prefix proves the absence of an ID.
type PrefixList = Arc<[u64]>;

#[derive(Default)]
pub(crate) struct IdListCache {
    /// Also by the latest epoch that was known, because a change proof voids what the retired set signed after it.
    lists: Mutex<BTreeMap<(Epoch, Height), PrefixList>>,
    /// Selected by height, so that many expiring transactions cause one download of each block.
    fetch_locks: [tokio::sync::Mutex<()>; FETCH_LOCK_COUNT],
}

fn get_prefix(id: &TransactionId) -> u64 {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

impl IdListCache {
    fn get_list(&self, key: (Epoch, Height)) -> Option<PrefixList> {
        self.lists.lock().get(&key).cloned()
    }

    fn insert_list(&self, key: (Epoch, Height), ids: &[TransactionId]) -> PrefixList {
        let mut prefixes: Vec<_> = ids.iter().map(get_prefix).collect();
        prefixes.sort_unstable();
        let list = PrefixList::from(prefixes);
        let mut lists = self.lists.lock();
        lists.insert(key, list.clone());
        let mut id_count: usize = lists.values().map(|list| list.len()).sum();
        while id_count > MAX_CACHED_IDS || lists.len() > MAX_CACHED_LISTS {
            id_count -= lists.pop_first().map_or(0, |(_, evicted)| evicted.len());
        }
        list
    }

    /// Returns the cached value, or else runs `fetch` while no other caller fetches for `height`.
    async fn fetch_once<T>(
        &self,
        height: Height,
        get_cached: impl Fn() -> Option<T>,
        fetch: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        if let Some(value) = get_cached() {
            return Ok(value);
        }
        let _guard = self.fetch_locks[height.0 as usize % FETCH_LOCK_COUNT].lock().await;
        match get_cached() {
            Some(value) => Ok(value),
            None => fetch.await,
        }
    }
}

impl Client {
    /// Waits for the end of the validity window of `transaction`, and then verifies whether it was
    /// included. Sends it nowhere. The outcome is `Confirmed`, `Expired` or `Unknown`.
    pub async fn resolve_transaction(&self, transaction: &Transaction) -> Outcome {
        sleep(transaction.get_window().expires_at - Timestamp::read_system_clock()).await;
        let mut last_error = ClientError::ExpiryTimeout;
        let resolution = timeout(self.context.config.expiry_timeout, async {
            loop {
                match self.scan_window(transaction).await {
                    Ok(Some(outcome)) => return outcome,
                    Ok(None) => {}
                    Err(error) => last_error = error,
                }
                sleep(RETRY_INTERVAL).await;
            }
        });
        resolution.await.unwrap_or(Outcome::Unknown(last_error))
    }

    /// Returns `None` while no certified block is past the window, if no node gives the receipt, or if a change
    /// proof arrived during the scan.
    async fn scan_window(&self, transaction: &Transaction) -> Result<Option<Outcome>, ClientError> {
        let (id, window, epoch) =
            (transaction.get_id(), transaction.get_window(), self.get_verifier().get_epoch());
        let get_cached =
            || self.get_verifier().get_highest_header().filter(|top| top.header.time >= window.expires_at);
        let cache = &self.context.chain.id_lists;
        let latest = cache.fetch_once(Height(0), get_cached, self.fetch_header(None)).await?;
        if latest.header.time < window.expires_at {
            // The chain may have stalled after it included the transaction.
            return Ok(self.find_confirmation(transaction, Height(0)).await);
        }
        let end = self.find_first_height(window.expires_at, latest.get_height()).await?;
        let start = self.find_first_height(window.valid_from, end).await?;
        if let Some(height) = self.find_listing_height(&id, epoch, start.0..end.0).await? {
            return Ok(self.find_confirmation(transaction, height).await);
        }
        Ok((self.get_verifier().get_epoch() == epoch).then_some(Outcome::Expired))
    }

    /// Returns the first of `heights` whose ID list has the prefix of `id`.
    async fn find_listing_height(
        &self,
        id: &TransactionId,
        epoch: Epoch,
        heights: Range<u64>,
    ) -> Result<Option<Height>, ClientError> {
        let downloads = stream::iter(heights).map(|height| self.fetch_id_list(epoch, Height(height)));
        let mut lists = downloads.buffered(CONCURRENT_DOWNLOAD_COUNT);
        while let Some((height, list)) = lists.try_next().await? {
            if list.binary_search(&get_prefix(id)).is_ok() {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }

    async fn fetch_id_list(&self, epoch: Epoch, height: Height) -> Result<(Height, PrefixList), ClientError> {
        let (cache, key) = (&self.context.chain.id_lists, (epoch, height));
        let fetch = async {
            let block = self.get_block(Some(height), BlockDetail::TransactionIds).await?;
            Ok(cache.insert_list(key, &block.transaction_ids.expect("verify_block requires the IDs")))
        };
        Ok((height, cache.fetch_once(height, || cache.get_list(key), fetch).await?))
    }

    async fn find_confirmation(&self, transaction: &Transaction, min_height: Height) -> Option<Outcome> {
        match self.with_min_height(min_height).get_transaction(transaction.get_id()).await {
            Ok(TransactionLookup::Confirmed(confirmation)) => {
                Some(Outcome::from_confirmation(transaction, confirmation))
            }
            _ => None,
        }
    }

    async fn fetch_header(&self, height: Option<Height>) -> Result<Arc<VerifiedHeader>, ClientError> {
        Ok(self.get_block(height, BlockDetail::Header).await?.header)
    }

    /// Returns the first height whose block time is at least `time`, given that `upper` has such a
    /// time. The steps double backwards, so that old history, which may be pruned, is not read.
    async fn find_first_height(&self, time: Timestamp, mut upper: Height) -> Result<Height, ClientError> {
        let (mut lower, mut step) = (Height(0), 1u64);
        while lower + 1 < upper {
            let height = upper - step.min((upper.0 - lower.0) / 2);
            let get_cached = || self.get_verifier().get_cached_header(height);
            let fetch = self.fetch_header(Some(height));
            if self.context.chain.id_lists.fetch_once(height, get_cached, fetch).await?.header.time >= time {
                (upper, step) = (height, step.saturating_mul(2));
            } else {
                lower = height;
            }
        }
        Ok(upper)
    }
}
