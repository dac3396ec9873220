//! Polls the telemetry of every node during a run: two small calls per node and interval.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use jonquil_client::Client;
use jonquil_types::{Height, Timestamp};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::endpoints::Endpoints;
use super::{RunClock, fetch_status};
use crate::report::{NodeObservation, StatusSample};

const FIRST_PART_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The other parts need only clock offsets and commit times, for their stage trace.
const OTHER_PART_POLL_INTERVAL: Duration = Duration::from_secs(5);
const TIMELINES_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Monitor {
    /// Dropping it stops the tasks.
    stop_sender: watch::Sender<()>,
    tasks: Vec<JoinHandle<NodeObservation>>,
}

struct NodePoller {
    node: Client,
    clock: RunClock,
    /// The first height whose timeline is still to be fetched; `None` before the first answer.
    next_height: Option<Height>,
    observation: NodeObservation,
}

impl Monitor {
    pub fn start_polling(endpoints: &Endpoints, clock: RunClock, is_first_part: bool) -> Self {
        let interval = if is_first_part { FIRST_PART_POLL_INTERVAL } else { OTHER_PART_POLL_INTERVAL };
        let (stop_sender, stop_receiver) = watch::channel(());
        let start_task = |(index, node): (usize, &Client)| {
            let poller =
                NodePoller { node: node.clone(), clock, next_height: None, observation: Default::default() };
            // Staggered, so that the client never handles all answers at once.
            let first_delay = interval * (index as u32 + 1) / endpoints.nodes.len() as u32;
            tokio::spawn(poller.poll_until_stopped(first_delay, interval, stop_receiver.clone()))
        };
        Self { tasks: endpoints.nodes.iter().enumerate().map(start_task).collect(), stop_sender }
    }

    /// Polls each node one last time.
    pub async fn stop_polling(self) -> Result<Vec<NodeObservation>> {
        drop(self.stop_sender);
        Ok(try_join_all(self.tasks).await?)
    }
}

impl NodePoller {
    async fn poll_until_stopped(
        mut self,
        mut delay: Duration,
        interval: Duration,
        mut stop: watch::Receiver<()>,
    ) -> NodeObservation {
        self.poll_node().await;
        loop {
            let is_stopped = tokio::time::timeout(delay, stop.changed()).await.is_ok();
            self.poll_node().await;
            if is_stopped {
                return self.observation;
            }
            delay = interval;
        }
    }

    async fn poll_node(&mut self) {
        let requested_at = self.clock.read_timestamp();
        if self.fetch_sample(requested_at).await.is_none() {
            self.observation.record_unanswered_poll(requested_at);
        }
    }

    /// Records nothing if the node does not answer; the next poll covers the interval.
    async fn fetch_sample(&mut self, requested_at: Timestamp) -> Option<()> {
        let status = fetch_status(&self.node).await.ok()?;
        let round_trip = self.clock.read_timestamp() - requested_at;
        let from_height = *self.next_height.get_or_insert(status.engine.height);
        let timelines = tokio::time::timeout(TIMELINES_TIMEOUT, self.node.get_block_timelines(from_height));
        let timelines = timelines.await.ok()?.ok()?;
        self.next_height = timelines.iter().map(|timeline| timeline.height + 1).max().or(self.next_height);
        self.observation.record_timelines(timelines);
        self.observation.record_status(StatusSample {
            requested_at,
            round_trip,
            node_time: status.time,
            process_started_at: status.started_at,
            validator: status.validator_index,
            cpu_seconds: status.cpu_seconds,
            peak_rss_bytes: status.peak_rss_bytes,
            counters: status.engine.counters,
        });
        Some(())
    }
}
