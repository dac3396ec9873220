//! Finds out whether an old answer comes from a stalled chain or from a node that is behind.
//!
//! The local clock only decides when to ask the other endpoints. The verdict compares two certified block times,
//! so neither a stall nor a wrong clock fails a read.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use jonquil_api::locks::Mutex;
use jonquil_types::{Height, Timestamp};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::client::Context;
use crate::{Client, ClientError, VerifiedHeader};

/// A poll that has found a recent block is replaced after this time, because the chain has moved on.
const RECENT_POLL_LIFETIME: Duration = Duration::from_millis(500);
/// While an endpoint is silent, the one with the newest block is asked again at this interval.
const TIP_REFRESH_INTERVAL: Duration = Duration::from_millis(200);

/// The newest block that a poll has verified.
#[derive(Clone)]
pub(crate) struct Tip {
    endpoint_index: usize,
    header: Arc<VerifiedHeader>,
}

/// What a poll has found so far. Its sender is dropped when every endpoint has answered or failed.
type TipPoll = watch::Receiver<Result<Option<Tip>, ClientError>>;

/// At most two polls of one set of endpoints, with their start times, oldest first.
#[derive(Default)]
pub(crate) struct TipPolls(Mutex<VecDeque<(Instant, TipPoll)>>);

impl Context {
    pub fn is_outdated_time(&self, block_time: Timestamp) -> bool {
        Timestamp::read_system_clock() > self.get_outdated_time(block_time)
    }

    pub fn get_outdated_time(&self, block_time: Timestamp) -> Timestamp {
        block_time + self.get_max_block_age()
    }

    /// Whether `tip` is newer than `header` by more than `max_block_age`.
    pub fn is_superseded(&self, header: &VerifiedHeader, tip: &VerifiedHeader) -> bool {
        tip.header.time - header.header.time > self.get_max_block_age()
    }
}

impl Client {
    /// Whether `header` is older than `max_block_age` by the local clock. For the result of a read, that means
    /// that the chain has stalled, that every reachable endpoint is behind, or that the clock is ahead.
    pub fn is_outdated(&self, header: &VerifiedHeader) -> bool {
        self.is_outdated_time(header.header.time)
    }

    /// [`Self::is_outdated`] for the time of a block.
    pub fn is_outdated_time(&self, block_time: Timestamp) -> bool {
        self.context.is_outdated_time(block_time)
    }

    /// Returns a view that records its outdated reads of the latest state, and those of its clones, for
    /// [`Self::take_outdated_header`]. That also covers the methods whose result has no header.
    pub fn with_read_tracking(&self) -> Self {
        let mut client = self.clone();
        client.outdated_header = Some(Arc::default());
        client
    }

    /// Returns the header of the last outdated read of this view since the previous call, if there was one.
    pub fn take_outdated_header(&self) -> Option<Arc<VerifiedHeader>> {
        self.outdated_header.as_ref()?.lock().take()
    }

    /// Runs `read`, which reads at the latest height. Every read of the latest state must pass through this method.
    pub(crate) async fn read_recent<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        read: impl Fn(Self) -> F,
        get_header: impl Fn(&T) -> &Arc<VerifiedHeader>,
    ) -> Result<T, ClientError> {
        let answer = self.read_newest(read, &get_header).await?;
        if self.is_outdated(get_header(&answer)) {
            self.record_outdated_header(get_header(&answer));
        }
        Ok(answer)
    }

    pub(crate) fn record_outdated_header(&self, header: &Arc<VerifiedHeader>) {
        if let Some(record) = &self.outdated_header {
            *record.lock() = Some(header.clone());
        }
    }

    /// Repeats `read` if its answer is outdated, and another endpoint or another backend of a load balancer is newer.
    async fn read_newest<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        read: impl Fn(Self) -> F,
        get_header: impl Fn(&T) -> &Arc<VerifiedHeader>,
    ) -> Result<T, ClientError> {
        let endpoint = self.context.get_endpoint(*self.route.watch_activations().borrow());
        let connector = &endpoint.get_state().connector;
        let closed_count = connector.get_closed_count();
        let mut answer = read(self.clone()).await?;
        if self.is_outdated(get_header(&answer)) {
            endpoint.search_backends().await;
            if connector.get_closed_count() != closed_count {
                answer = read(self.clone()).await?;
            }
        }
        let header = get_header(&answer);
        let Some(mut poll) = self.start_tip_poll(header) else { return Ok(answer) };
        // A recent block may be too close to the answer to supersede it, and an outdated one may be superseded itself.
        let is_decisive =
            |tip: &Tip| self.context.is_superseded(header, &tip.header) && !self.is_outdated(&tip.header);
        _ = poll
            .wait_for(|found| found.as_ref().map_or(true, |tip| tip.as_ref().is_some_and(is_decisive)))
            .await;
        let newest = poll.borrow().clone()?;
        let Some(tip) = newest.filter(|tip| self.context.is_superseded(header, &tip.header)) else {
            return Ok(answer);
        };
        read(self.with_required_height(tip.header.get_height()).with_first_endpoint(tip.endpoint_index)).await
    }

    /// Asks every endpoint at once for its latest block, and returns the newest answer. No later read is below it.
    /// It waits until `is_sufficient` holds for one, or all have answered or failed. Returns `None` if all fail.
    pub async fn fetch_newest_header(
        &self,
        is_sufficient: impl Fn(&VerifiedHeader) -> bool,
    ) -> Result<Option<Arc<VerifiedHeader>>, ClientError> {
        let header = self.find_newest_tip(is_sufficient).await?.map(|tip| tip.header);
        Ok(header.inspect(|header| self.raise_highest_height(header.get_height())))
    }

    /// Returns a view whose reads require the block of [`Self::fetch_newest_header`] and begin at its endpoint, if
    /// that is above `height`.
    pub(crate) async fn find_current_view(
        &self,
        height: Height,
        is_sufficient: impl Fn(&VerifiedHeader) -> bool,
    ) -> Result<Option<Self>, ClientError> {
        let tip = self.find_newest_tip(is_sufficient).await?.filter(|tip| tip.header.get_height() > height);
        Ok(tip.map(|tip| {
            self.with_required_height(tip.header.get_height()).with_first_endpoint(tip.endpoint_index)
        }))
    }

    async fn find_newest_tip(
        &self,
        is_sufficient: impl Fn(&VerifiedHeader) -> bool,
    ) -> Result<Option<Tip>, ClientError> {
        let (sender, poll) = watch::channel(Ok(None));
        tokio::spawn(self.clone().poll_tips(sender));
        let is_decisive = |tip: &Tip| is_sufficient(&tip.header);
        let wait_for_poll = async {
            let mut poll = poll.clone();
            _ = poll
                .wait_for(|found| found.as_ref().map_or(true, |tip| tip.as_ref().is_some_and(is_decisive)))
                .await;
            poll.borrow().clone()
        };
        // The local clock cannot show that a block is the latest one, so only a sufficient block ends this wait.
        let wait_for_later_block = async {
            loop {
                sleep(TIP_REFRESH_INTERVAL).await;
                let Some(Tip { endpoint_index, .. }) = poll.borrow().clone()? else { continue };
                match self.context.get_endpoint(endpoint_index).fetch_tip().await {
                    Ok(header) if is_sufficient(&header) => {
                        return Ok(Some(Tip { endpoint_index, header }));
                    }
                    Err(error) if error.is_fork() => return Err(error),
                    _ => {}
                }
            }
        };
        tokio::select! {
            result = wait_for_poll => result,
            result = wait_for_later_block => result,
        }
    }

    /// Whether a much newer block than `header` is known to exist. It does not wait for the poll that it may start.
    pub(crate) fn is_lagging(&self, header: &VerifiedHeader) -> bool {
        self.start_tip_poll(header).is_some()
            && self
                .get_verifier()
                .get_highest_header()
                .is_some_and(|tip| self.context.is_superseded(header, &tip))
    }

    /// Returns a poll that began less than `max_block_age` ago, unless `header` needs none. Polls overlap, so that
    /// in a stall only the first reads wait for the timeouts of silent endpoints.
    fn start_tip_poll(&self, header: &VerifiedHeader) -> Option<TipPoll> {
        if self.route.order.len() == 1 || !self.is_outdated(header) {
            return None;
        }
        let (mut polls, max_age) = (self.route.shared.tip_polls.0.lock(), self.context.get_max_block_age());
        let has_seen_progress = |(started_at, poll): &(Instant, TipPoll)| {
            let start_time = Timestamp::read_system_clock() - started_at.elapsed();
            started_at.elapsed() >= RECENT_POLL_LIFETIME
                && matches!(&*poll.borrow(), Ok(Some(tip)) if start_time - tip.header.header.time <= max_age)
        };
        if polls.iter().any(has_seen_progress) {
            polls.clear();
        }
        polls.retain(|(started_at, _)| started_at.elapsed() < max_age);
        if polls.back().is_none_or(|(started_at, _)| started_at.elapsed() >= max_age / 2) {
            let (sender, poll) = watch::channel(Ok(None));
            tokio::spawn(self.clone().poll_tips(sender));
            polls.push_back((Instant::now(), poll));
        }
        polls.front().map(|(_, poll)| poll.clone())
    }

    /// Asks every endpoint at once for its latest block, and publishes the newest after each answer.
    async fn poll_tips(self, newest: watch::Sender<Result<Option<Tip>, ClientError>>) {
        let fetch_tip = |endpoint_index: usize| {
            let endpoint = self.context.get_endpoint(endpoint_index);
            async move {
                let header = endpoint.fetch_tip().await?;
                endpoint.report_height(header.get_height());
                Ok::<_, ClientError>(Tip { endpoint_index, header })
            }
        };
        let mut answers: FuturesUnordered<_> = self.route.order.iter().copied().map(fetch_tip).collect();
        let mut newest_height = None;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(tip) if Some(tip.header.get_height()) > newest_height => {
                    newest_height = Some(tip.header.get_height());
                    _ = newest.send(Ok(Some(tip)));
                }
                Err(error) if error.is_fork() => {
                    _ = newest.send(Err(error));
                    return;
                }
                _ => {}
            }
        }
    }
}
