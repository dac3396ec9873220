//! The engine thread of a follower: passes it the events of the upstreams and the workers, and dispatches its actions.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use crossbeam_channel::Sender;
use jonquil_engine::{Action, BackfillJob, Event, ExecutionJob, Follower, FollowerEvent, Message, Verifier};
use jonquil_follower::Upstreams;
use jonquil_rpc::Feed;
use jonquil_types::{BlockRecord, EngineStatus, MonotonicTime};
use parking_lot::RwLock;
use tokio::sync::mpsc;
use tokio::time::sleep_until;

use crate::engine_thread::Clock;
use crate::monitoring::Monitor;
use crate::published_status::PublishedStatus;

const PRUNING_WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// The queues that the thread reads and writes.
pub(crate) struct FollowerPorts {
    pub(crate) upstreams: Arc<Upstreams>,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) upstream_events: mpsc::Receiver<FollowerEvent>,
    pub(crate) results: mpsc::UnboundedReceiver<Event>,
    pub(crate) block_log: Sender<(u64, BlockRecord)>,
    pub(crate) execution: Sender<ExecutionJob>,
    pub(crate) backfill: Sender<BackfillJob>,
    pub(crate) feed: Feed,
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) status: Arc<RwLock<PublishedStatus>>,
}

impl FollowerPorts {
    /// Returns only on `Action::Halt`.
    pub(crate) async fn drive_follower(mut self, mut follower: Follower, clock: Clock) -> Result<()> {
        let mut next_warning_at = MonotonicTime(0);
        loop {
            let event = tokio::select! {
                biased;
                () = sleep_until(clock.to_instant(follower.get_next_deadline()).into()) => Event::Timeout.into(),
                Some(event) = self.results.recv() => event.into(),
                Some(event) = self.upstream_events.recv() => event,
            };
            let now = clock.read_now();
            follower.handle_event(event, &self.verifier.get_history(), now);
            follower.drain_actions().into_iter().try_for_each(|action| self.dispatch_action(action))?;
            for upstream in follower.drain_faulty_upstreams() {
                self.upstreams
                    .reject_upstream(upstream.to_usize(), anyhow!("it sent an invalid snapshot chunk, or a block that does not lead to the trusted checkpoint"));
            }
            follower.get_body_source().inspect(|source| self.upstreams.set_body_source(source.to_usize()));
            let status = follower.get_status();
            if follower.needs_archive_upstream() && next_warning_at <= now.monotonic {
                next_warning_at = now.monotonic + PRUNING_WARNING_INTERVAL;
                let height = status.height + 1;
                tracing::warn!("no upstream has block {height}; an archive needs an archive as an upstream");
            }
            self.publish_status(status);
        }
    }

    /// A worker's queue is closed only after a failure, which that worker's thread reports.
    fn dispatch_action(&self, action: Action) -> Result<()> {
        match action {
            Action::Send { to, message: Message::SyncRequest(request) } => {
                to.iter().for_each(|upstream| self.upstreams.start_request(upstream.to_usize(), request))
            }
            Action::SetPeers(table) => self.verifier.update_history(table.get_history()),
            Action::WriteBlockLog { sequence, record } => _ = self.block_log.send((sequence, record)),
            Action::Execute(job) => {
                if let ExecutionJob::Commit(certified) = &job {
                    self.feed.publish_decision(certified);
                }
                _ = self.execution.send(job);
            }
            Action::Backfill(job) => _ = self.backfill.send(job),
            Action::RecordTimeline(timeline) => {
                self.monitor.metrics.observe_timeline(&timeline);
                self.feed.publish_timeline(timeline);
            }
            Action::Halt(reason) => return Err(reason.into()),
            action => bail!("a follower cannot perform {action:?}"),
        }
        Ok(())
    }

    fn publish_status(&self, status: EngineStatus) {
        let EngineStatus { phase, height, .. } = status;
        self.monitor.record_heartbeat(phase, status.disk_delay_ms);
        self.upstreams.set_committed_height(height);
        if self.status.write().replace_status(status) != phase {
            tracing::info!(%height, "the phase is now {phase:?}");
        }
    }
}
