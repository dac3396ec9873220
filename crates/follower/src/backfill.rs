//! Drives the validators' [`Backfill`] on a follower, with the upstreams as its peers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use jonquil_engine::{Backfill, BackfillAction, BackfillContext, SyncConfig};
use jonquil_types::{Counters, EngineStatus, Epoch, MonotonicTime, NodePhase, ValidatorIndex};
use jonquil_workers::BackfillWorker;
use parking_lot::{Mutex, RwLock};
use tokio::time::{Instant, sleep};

use crate::Upstreams;

const TICK_INTERVAL: Duration = Duration::from_millis(50);

pub struct BackfillDriver {
    upstreams: Arc<Upstreams>,
    config: SyncConfig,
    counters: Mutex<Counters>,
}

impl BackfillDriver {
    pub fn new(upstreams: Arc<Upstreams>, config: SyncConfig) -> Self {
        Self { upstreams, config, counters: Mutex::default() }
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        counters.extend(self.counters.lock().clone());
    }

    /// Runs until a write fails. It blocks between its waits, so it needs a thread of its own.
    pub async fn maintain_history(
        self: Arc<Self>,
        mut worker: BackfillWorker,
        status: Arc<RwLock<EngineStatus>>,
    ) -> Result<()> {
        let (mut backfill, started_at) = (Backfill::new(&self.config), Instant::now());
        let read_clock = || MonotonicTime(0) + started_at.elapsed();
        loop {
            let EngineStatus { phase, height, .. } = *status.read();
            let action = backfill.poll_action(&self.build_context(phase, read_clock()));
            backfill.add_counters(&mut self.counters.lock(), height);
            match action {
                Some(BackfillAction::RunJob(job)) => backfill.finish_job(worker.handle_job(job)?),
                Some(BackfillAction::SendRequest(peer, request)) => {
                    match self.upstreams.send_request(peer.to_usize(), request).await {
                        Some(response) => backfill.handle_response(peer, response, read_clock()),
                        None => backfill.record_failure(),
                    }
                }
                None => sleep(TICK_INTERVAL).await,
            }
            // On a slow disk one job follows another without a wait, at which the task could be stopped.
            tokio::task::yield_now().await;
        }
    }

    fn build_context(&self, phase: NodePhase, now: MonotonicTime) -> BackfillContext {
        let connected_peers =
            self.upstreams.list_preferred().into_iter().map(|index| ValidatorIndex(index as u16));
        BackfillContext {
            now,
            is_caught_up: phase.is_caught_up(),
            // The indexes of upstreams never change.
            epoch: Epoch(0),
            member_count: self.upstreams.get_count(),
            fault_tolerance: self.upstreams.get_count().saturating_sub(1),
            own_index: None,
            connected_peers: connected_peers.collect(),
        }
    }
}
