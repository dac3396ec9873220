//! Finds out whether an old answer comes from a stalled chain or from a node that is behind.
//!
//! The local clock only decides when to ask the other endpoints. The verdict compares two certified block times,
//! so neither a stall nor a wrong clock fails a read.

use std::collections::VecDeque;
use std::sync::Arc;

use futures_util::future::{BoxFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use jonquil_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Client, ClientError, VerifiedHeader};

/// The newest block that a poll has verified.
#[derive(Clone)]
pub(crate) struct Tip {
    endpoint_index: usize,
    header: Arc<VerifiedHeader>,
}

type TipPoll = Shared<BoxFuture<'static, Result<Option<Tip>, ClientError>>>;

/// At most two polls of one list of endpoints, with their start times, oldest first.
#[derive(Default)]
pub(crate) struct TipPolls(Mutex<VecDeque<(Instant, TipPoll)>>);

impl Client {
    /// Whether `header` is older than `max_block_age` by the local clock. For the result of a read, that means
    /// that the chain has stalled, that every reachable endpoint is behind, or that the clock is ahead.
    pub fn is_outdated(&self, header: &VerifiedHeader) -> bool {
        Timestamp::read_system_clock() - header.header.time > self.context.get_max_block_age()
    }

    /// Runs `read`, which reads at the latest height. Repeats it if another endpoint proves its answer outdated.
    pub(crate) async fn read_recent<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        read: impl Fn(Self) -> F,
        get_header: impl Fn(&T) -> &Arc<VerifiedHeader>,
    ) -> Result<T, ClientError> {
        let answer = read(self.clone()).await?;
        let header = get_header(&answer);
        let Some(poll) = self.start_tip_poll(header) else { return Ok(answer) };
        let Some(tip) = poll.await?.filter(|tip| self.is_superseded(header, &tip.header)) else {
            return Ok(answer);
        };
        read(self.with_required_height(tip.header.get_height()).with_first_endpoint(tip.endpoint_index)).await
    }

    /// Whether a much newer block than `header` is known to exist. It does not wait for the poll that it may start.
    pub(crate) fn is_lagging(&self, header: &VerifiedHeader) -> bool {
        self.start_tip_poll(header).is_some()
            && self.get_verifier().get_highest_header().is_some_and(|tip| self.is_superseded(header, &tip))
    }

    fn is_superseded(&self, header: &VerifiedHeader, tip: &VerifiedHeader) -> bool {
        tip.header.time - header.header.time > self.context.get_max_block_age()
    }

    /// Returns a poll that began less than `max_block_age` ago, unless `header` needs none. Polls overlap, so that
    /// in a stall only the first reads wait for the timeouts of silent endpoints.
    fn start_tip_poll(&self, header: &VerifiedHeader) -> Option<TipPoll> {
        if self.route.order.len() == 1 || !self.is_outdated(header) {
            return None;
        }
        let (mut polls, max_age) = (self.route.tip_polls.0.lock(), self.context.get_max_block_age());
        polls.retain(|(started_at, _)| started_at.elapsed() < max_age);
        if polls.back().is_none_or(|(started_at, _)| started_at.elapsed() >= max_age / 2) {
            let task = tokio::spawn(self.clone().poll_tips());
            polls.push_back((Instant::now(), task.map(|result| result.unwrap_or(Ok(None))).boxed().shared()));
        }
        polls.front().map(|(_, poll)| poll.clone())
    }

    /// Asks every endpoint at once for its latest block, until one has a recent block or all have answered.
    async fn poll_tips(self) -> Result<Option<Tip>, ClientError> {
        let fetch_tip = |endpoint_index: usize| {
            let endpoint = self.context.get_endpoint(endpoint_index);
            async move {
                let header = endpoint.fetch_tip(Vec::new()).await?;
                endpoint.report_height(header.get_height());
                Ok::<_, ClientError>(Tip { endpoint_index, header })
            }
        };
        let mut answers: FuturesUnordered<_> = self.route.order.iter().copied().map(fetch_tip).collect();
        let mut newest: Option<Tip> = None;
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(tip) if !self.is_outdated(&tip.header) => return Ok(Some(tip)),
                Ok(tip) => newest = newest.into_iter().chain([tip]).max_by_key(|it| it.header.get_height()),
                Err(error) if error.is_fork() => return Err(error),
                Err(_) => {}
            }
        }
        Ok(newest)
    }
}
