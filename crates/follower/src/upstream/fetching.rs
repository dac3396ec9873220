//! Requests for blocks and snapshots. Every certificate in a returned value is verified.

use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use jonquil_engine::{Message, SnapshotManifest, SyncRequest, SyncResponse};
use jonquil_types::limits::MAX_VALIDITY_WINDOW;
use jonquil_types::{CertifiedBlock, Height};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::{Command, UpstreamState, Upstreams};

/// An upstream that takes longer for one response is suspended.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// For a request that goes to every upstream.
pub(super) const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
/// An unanswered block request also goes to the next upstream after this time plus twice the expected one.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(100);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FetchError {
    Unavailable,
    /// An upstream claims to have deleted the block, and no other has sent it.
    Pruned,
}

/// Counts a block request as open, and records its duration even if another upstream answered first.
struct RequestTimer<'a> {
    state: &'a Mutex<UpstreamState>,
    sent_at: Instant,
    /// The requests that the upstream answers before this one, and this one.
    queue_length: u32,
    is_answered: bool,
}

impl<'a> RequestTimer<'a> {
    fn new(state: &'a Mutex<UpstreamState>) -> Self {
        let mut guard = state.lock();
        guard.open_request_count += 1;
        Self { state, sent_at: Instant::now(), queue_length: guard.open_request_count, is_answered: false }
    }
}

impl Drop for RequestTimer<'_> {
    fn drop(&mut self) {
        let (mut state, latency) = (self.state.lock(), self.sent_at.elapsed());
        state.open_request_count -= 1;
        state.latency =
            if self.is_answered { latency / self.queue_length } else { state.latency.max(latency) };
    }
}

impl UpstreamState {
    fn estimate_wait(&self) -> Duration {
        self.latency.max(Duration::from_millis(1)) * (self.open_request_count + 1)
    }
}

impl Upstreams {
    /// Queues `request` at once. The future returns the unverified response.
    pub(crate) fn send_request(
        &self,
        index: usize,
        request: SyncRequest,
    ) -> impl Future<Output = Option<SyncResponse>> {
        let (sender, receiver) = oneshot::channel();
        self.members[index].state.lock().send_command(Command::Sync(request, sender));
        let response = timeout(RESPONSE_TIMEOUT, receiver);
        async move {
            let result = response.await;
            result.inspect_err(|_| self.suspend_upstream(index, "it leaves a request unanswered")).ok()?.ok()
        }
    }

    /// Returns `None` if there is no response or it is invalid.
    async fn fetch_verified(&self, index: usize, request: SyncRequest) -> Option<SyncResponse> {
        let response = self.send_request(index, request).await?;
        let is_answer = match (request, &response) {
            (SyncRequest::Block(height), SyncResponse::Block(certified)) => {
                certified.block.get_height() == height
            }
            (SyncRequest::Block(_), SyncResponse::BlockUnavailable { .. })
            | (SyncRequest::Manifest, SyncResponse::Manifest(_)) => true,
            _ => false,
        };
        if is_answer && self.verify_message(index, &Message::SyncResponse(response.clone())).await {
            return Some(response);
        }
        self.reject_upstream(index, anyhow!("its response to {request:?} is not valid"));
        None
    }

    async fn fetch_block_from(&self, index: usize, height: Height) -> Result<CertifiedBlock, FetchError> {
        let mut timer = RequestTimer::new(&self.members[index].state);
        match self.fetch_verified(index, SyncRequest::Block(height)).await {
            Some(SyncResponse::Block(certified)) => {
                timer.is_answered = true;
                Ok(certified)
            }
            Some(SyncResponse::BlockUnavailable { earliest_height, .. }) if earliest_height > height => {
                Err(FetchError::Pruned)
            }
            _ => Err(FetchError::Unavailable),
        }
    }

    /// Asks the upstreams that have proven `height`, the fastest first, until one sends the block.
    pub(crate) async fn fetch_block(&self, height: Height) -> Result<CertifiedBlock, FetchError> {
        let (mut attempts, mut error) = (FuturesUnordered::new(), FetchError::Unavailable);
        let mut asked = Vec::new();
        loop {
            let ranking =
                self.rank_upstreams(|state| (state.get_suspension().is_some(), state.estimate_wait()));
            let is_candidate =
                |index: &usize| !asked.contains(index) && self.members[*index].state.lock().height >= height;
            let mut hedge_delay = MIN_HEDGE_DELAY;
            if let Some(index) = ranking.into_iter().find(is_candidate) {
                hedge_delay += 2 * self.members[index].state.lock().estimate_wait();
                asked.push(index);
                attempts.push(self.fetch_block_from(index, height));
            }
            tokio::select! {
                result = attempts.next() => match result {
                    Some(Ok(certified)) => return Ok(certified),
                    Some(Err(other)) => error = error.max(other),
                    None => return Err(error),
                },
                () = sleep(hedge_delay.min(MAX_HEDGE_DELAY)) => {}
            }
        }
    }

    /// Returns the offers of the upstreams, the newest first. Those of suspended upstreams and those with a
    /// needlessly long history come last.
    pub(crate) async fn fetch_manifests(&self) -> Vec<(usize, Arc<SnapshotManifest>)> {
        let fetch_offer =
            async |index| match timeout(SURVEY_TIMEOUT, self.fetch_verified(index, SyncRequest::Manifest))
                .await
            {
                Ok(Some(SyncResponse::Manifest(manifest))) => Some((index, manifest?)),
                _ => None,
            };
        let mut offers: Vec<_> = join_all(self.list_preferred().into_iter().map(fetch_offer))
            .await
            .into_iter()
            .flatten()
            .collect();
        offers.sort_by_cached_key(|(index, manifest)| {
            let heights = (manifest.checkpoint.header.height, manifest.history_header.height);
            let is_padded =
                manifest.checkpoint.header.time - manifest.history_header.time > 2 * MAX_VALIDITY_WINDOW;
            (self.members[*index].state.lock().get_suspension(), is_padded, std::cmp::Reverse(heights))
        });
        offers
    }
}
