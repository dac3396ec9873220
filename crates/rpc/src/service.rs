//! The parts of the server. Each owns its state, and this module only connects them.

use std::sync::Arc;
use std::time::Duration;

use jonquil_api::{ActivityReport, NodeStatus};
use jonquil_types::metrics::RpcOverloadMetrics;
use jonquil_types::{Block, Counters, NodePhase};
use parking_lot::Mutex;

use crate::blocks::BlockStore;
use crate::descriptors::DescriptorBudget;
use crate::idle_streams::IdleStreams;
use crate::index::TransactionIndex;
use crate::memory::MemoryPool;
use crate::notifications::NotificationSource;
use crate::quota::QuotaTable;
use crate::state::StateReader;
use crate::stream_lag::StreamLags;
use crate::submission::Submissions;
use crate::telemetry::Telemetry;
use crate::tip::ChainTip;
use crate::validator_activity::ActivityWindow;
use crate::{Backend, RpcConfig};

const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub struct Service {
    pub backend: Arc<dyn Backend>,
    genesis_interval: Duration,
    pub tip: Arc<ChainTip>,
    pub blocks: Arc<BlockStore>,
    pub state: StateReader,
    pub submissions: Submissions,
    pub notifications: Arc<NotificationSource>,
    pub idle_streams: IdleStreams,
    pub stream_lags: Arc<StreamLags>,
    pub telemetry: Telemetry,
    activity: Mutex<ActivityWindow>,
    pub quotas: QuotaTable,
    pub descriptors: DescriptorBudget,
    pub memory: Arc<MemoryPool>,
}

impl Service {
    pub fn new(
        config: &RpcConfig,
        backend: Arc<dyn Backend>,
        tip: Arc<ChainTip>,
        index: Arc<TransactionIndex>,
    ) -> Self {
        let is_validator = config.validator_index.is_some();
        let blocks = Arc::new(BlockStore::new(backend.clone(), index, is_validator));
        let memory = MemoryPool::new(
            config.limits.max_buffered_bytes.get(),
            config.limits.client_buffered_bytes.get(),
        );
        let validator_count = backend.get_validator_history().get_latest().validators.get_count();
        let descriptors = DescriptorBudget::read_limit(if is_validator { validator_count } else { 0 });
        Self {
            state: StateReader::new(backend.clone(), tip.clone(), config.block_interval),
            submissions: Submissions::new(backend.clone(), tip.clone(), blocks.clone()),
            notifications: Arc::new(NotificationSource::new(blocks.clone(), memory.clone())),
            idle_streams: IdleStreams::default(),
            stream_lags: Arc::default(),
            telemetry: Telemetry::new(backend.clone(), blocks.clone(), config),
            activity: Mutex::default(),
            quotas: QuotaTable::new(&config.limits, is_validator, descriptors),
            descriptors,
            genesis_interval: config.block_interval,
            backend,
            tip,
            blocks,
            memory,
        }
    }

    pub fn get_block_interval(&self) -> Duration {
        self.backend.get_validator_history().get_latest().get_block_interval(self.genesis_interval)
    }

    /// Ends the subscriptions of a validator that leaves the set, which would otherwise stay silent, and the waits for
    /// a node that falls behind. Never returns.
    pub async fn watch_membership(self: Arc<Self>) {
        loop {
            if self.tip.detect_removal() {
                self.submissions.end_all_confirmations();
            }
            self.tip.update_lag();
            tokio::time::sleep(MEMBERSHIP_POLL_INTERVAL).await;
        }
    }

    pub fn record_validator_activity(&self, block: &Block) {
        if let Some(committee) = self.backend.get_validator_history().get_committee(block.get_height()) {
            self.activity.lock().record_block(block, committee);
        }
    }

    /// Answers in every phase, because it matters most in a stall.
    pub fn get_validator_activity(&self) -> ActivityReport {
        let (history, interval) = (self.backend.get_validator_history(), self.get_block_interval());
        // The validators refuse the connections of a node outside the set.
        let contacts =
            self.backend.get_validator_index().map(|_| self.backend.get_status().validator_contacts);
        self.activity.lock().build_report(
            history.get_latest(),
            &contacts.unwrap_or_default(),
            interval,
            self.backend.read_clock(),
        )
    }

    pub fn get_status(&self) -> NodeStatus {
        let mut counters = Counters::default();
        self.quotas.add_counters(&mut counters);
        self.memory.add_counters(&mut counters);
        self.stream_lags.add_counters(self.tip.get_dispatched_height(), &mut counters);
        RpcOverloadMetrics { rpc_shed_reads: self.state.get_shedder().get_refused_count() }
            .add_counters(&mut counters);
        let mut status = self.telemetry.get_status(counters, self.quotas.get_connection_count());
        // A client takes `active` to mean that the node admits submissions.
        if status.engine.phase == NodePhase::Active && self.submissions.lacks_recent_index() {
            status.engine.phase = NodePhase::Syncing;
        }
        status
    }
}
