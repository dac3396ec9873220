//! What the node reports about itself. None of it is certified.

use std::collections::VecDeque;
use std::sync::Arc;

use jonquil_api::{Encoded, EvidenceResult, GetBlockTimelinesParameters, NodeStatus, RpcError};
use jonquil_types::{BlockTimeline, ChainId, Counters, Evidence, LinkStatus, SignedVote, Timestamp, Vote};
use parking_lot::Mutex;

use crate::blocks::{BlockStore, report_disk_error};
use crate::limits::MAX_TIMELINES;
use crate::{Backend, RpcConfig};

pub struct Telemetry {
    backend: Arc<dyn Backend>,
    blocks: Arc<BlockStore>,
    chain_id: ChainId,
    region: String,
    started_at: Timestamp,
    timelines: Mutex<VecDeque<BlockTimeline>>,
}

impl Telemetry {
    pub fn new(backend: Arc<dyn Backend>, blocks: Arc<BlockStore>, config: &RpcConfig) -> Self {
        let (chain_id, region, started_at) =
            (config.chain_id, config.region.clone(), Timestamp::read_system_clock());
        Self { backend, blocks, chain_id, region, started_at, timelines: Mutex::default() }
    }

    /// Answers in every phase.
    pub fn get_status(&self, counters: Counters, connection_count: u64) -> NodeStatus {
        let (cpu_seconds, peak_rss_bytes) = crate::process::read_resource_usage();
        let mut engine = self.backend.get_status();
        engine.counters.extend(counters);
        let (validator_index, history) =
            (self.backend.get_validator_index(), self.backend.get_validator_history());
        // A set change can add this node or change its region while it runs.
        let validators = history.get_latest().validators.as_slice();
        let validator = validator_index.and_then(|index| validators.get(index.to_usize()));
        NodeStatus {
            engine,
            connection_count,
            chain_id: self.chain_id,
            validator_index,
            region: validator.map_or(&self.region, |validator| &validator.region).clone(),
            earliest_height: self.blocks.get_earliest_output_height(),
            time: Timestamp::read_system_clock(),
            started_at: self.started_at,
            cpu_seconds,
            peak_rss_bytes,
        }
    }

    pub fn list_links(&self) -> Vec<LinkStatus> {
        self.backend.list_links()
    }

    pub fn record_timeline(&self, timeline: BlockTimeline) {
        let mut timelines = self.timelines.lock();
        if timelines.len() == MAX_TIMELINES {
            timelines.pop_front();
        }
        timelines.push_back(timeline);
    }

    pub fn get_block_timelines(&self, parameters: &GetBlockTimelinesParameters) -> Vec<BlockTimeline> {
        self.timelines
            .lock()
            .iter()
            .filter(|timeline| timeline.height >= parameters.from_height)
            .cloned()
            .collect()
    }

    pub async fn get_evidence(&self) -> Result<Vec<EvidenceResult>, RpcError> {
        let backend = self.backend.clone();
        let list_results = move |_: &_| {
            let (evidence, history) =
                (backend.list_evidence().map_err(report_disk_error)?, backend.get_validator_history());
            let build_result = |evidence: &Evidence| {
                let (epoch, public_key) = history.find_vote_signer(&evidence.first).unzip();
                let SignedVote { signer, vote: Vote { height, round, .. }, .. } = evidence.first;
                EvidenceResult {
                    validator: signer,
                    epoch,
                    public_key,
                    height,
                    round,
                    votes: Encoded::from_value(evidence),
                }
            };
            Ok(evidence.iter().map(build_result).collect())
        };
        self.blocks.read_disk(list_results).await
    }
}
