//! Validator 0 with instant workers, on virtual time. Each test scripts the answers of its peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::*;
use jonquil_mempool::{Mempool, MempoolConfig};
use jonquil_state::{ACCUMULATOR_KEY, BlockProof, MAX_PROVEN_HEIGHTS, State};
use jonquil_types::merkle::MerkleTree;
use jonquil_types::testing::{
    approve_change, build_added_validator, build_genesis, certify_vote, derive_validator_key,
};
use jonquil_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const BLOCK_INTERVAL: Duration = Duration::from_millis(200);
/// Block times are a second apart, so this many blocks span a validity window.
pub const HISTORY_BLOCK_COUNT: u64 = 120;
const TIME_STEP: Duration = Duration::from_millis(10);
/// The value of `Chain::upgrade_height` for a chain that stays at rules version 4.
pub const NO_UPGRADE: u64 = u64::MAX;

/// A chain of empty blocks.
pub struct Chain {
    genesis: Genesis,
    /// The first height of the latest rules version. The blocks below it have version 4.
    upgrade_height: u64,
    blocks: Vec<CertifiedBlock>,
}

pub struct Network {
    pub engine: Engine,
    elapsed: Duration,
    /// The time for which a block or a chunk occupies the link that all peers share.
    pub transfer_time: Duration,
    /// Blocks then take no `transfer_time`.
    pub has_small_blocks: bool,
    /// The mean time for which a block or a chunk then occupies the connection of its sender.
    pub connection_transfer_time: Duration,
    pub round_trip: Duration,
    pub transfer_count: u64,
    pub manifests: Vec<Arc<SnapshotManifest>>,
    pub abort_count: u32,
    /// The commits that were written to the block log.
    pub commits: Vec<CertifiedBlock>,
    pub backfill_jobs: Vec<BackfillJob>,
    pub halt_reason: Option<HaltReason>,
    validator_count: u16,
    verifier: Verifier,
    link_idle_at: Duration,
    connection_idle_times: BTreeMap<ValidatorIndex, Duration>,
    rng: ChaCha8Rng,
    events: BTreeMap<Duration, Vec<Event>>,
}

fn certify_block(committee: &Committee, block: Block) -> CertifiedBlock {
    let decision =
        Decision { block_id: block.get_id(), result_hash: ExecutionResult::default().compute_hash() };
    let vote =
        Vote { height: block.get_height(), round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
    CertifiedBlock { block: Arc::new(block), certificate: certify_vote(0, committee, vote) }
}

fn select_rules(height: Height, upgrade_height: u64) -> RulesVersion {
    if height.0 < upgrade_height { RulesVersion::V4 } else { RulesVersion::LATEST }
}

impl Chain {
    /// Chains with different values of `branch` conflict from height 1.
    pub fn new(validator_count: usize, block_count: u64, branch: u64) -> Self {
        Self::with_upgrade(validator_count, block_count, branch, 1)
    }

    pub fn with_upgrade(validator_count: usize, block_count: u64, branch: u64, upgrade_height: u64) -> Self {
        let genesis = build_genesis(0, validator_count, BLOCK_INTERVAL, Hash::default());
        Self::build_blocks(genesis, block_count, branch, upgrade_height)
    }

    pub fn from_genesis(genesis: Genesis, block_count: u64, branch: u64) -> Self {
        Self::build_blocks(genesis, block_count, branch, 1)
    }

    fn build_blocks(genesis: Genesis, block_count: u64, branch: u64, upgrade_height: u64) -> Self {
        let committee = genesis.to_committee();
        let mut parent_id = committee.chain_id.to_genesis_block_id();
        let build_block = |height: Height| {
            let time = Timestamp(branch) + Duration::from_secs(height.0);
            let position = BlockPosition { height, parent_id, time, ..BlockPosition::default() };
            let metadata =
                BlockMetadata { rules_version: select_rules(height, upgrade_height), ..Default::default() };
            let certified = certify_block(&committee, Block::new(position, metadata, Vec::new()));
            parent_id = certified.block.get_id();
            certified
        };
        Self { blocks: (1..=block_count).map(Height).map(build_block).collect(), genesis, upgrade_height }
    }

    /// Returns a chain of `block_count` blocks that has the first `shared_count` of this one.
    pub fn build_branch(&self, shared_count: usize, block_count: u64) -> Self {
        let mut branch =
            Self { genesis: self.genesis.clone(), blocks: self.blocks[..shared_count].to_vec(), ..*self };
        while (branch.blocks.len() as u64) < block_count {
            branch.append_block(Duration::from_millis(1001), BlockMetadata::default());
        }
        branch
    }

    fn append_block(&mut self, time_step: Duration, metadata: BlockMetadata) {
        let tip = self.blocks.last().unwrap().block.get_header();
        let position = BlockPosition {
            height: tip.height + 1,
            parent_id: tip.compute_id(),
            time: tip.time + time_step,
            ..Default::default()
        };
        let rules_version = select_rules(position.height, self.upgrade_height);
        let block = Block::new(position, BlockMetadata { rules_version, ..metadata }, Vec::new());
        self.blocks.push(certify_block(&self.genesis.to_committee(), block));
    }

    /// Appends blocks up to `last_height`, each with the certificate of the block three heights below.
    pub fn append_including_blocks(&mut self, last_height: u64) {
        for height in self.blocks.len() as u64 + 1..=last_height {
            let certificate = Some(self.get_block(height - 3).certificate);
            self.append_block(Duration::from_secs(1), BlockMetadata { certificate, ..Default::default() });
        }
    }

    /// Returns the block at `height` with a valid certificate of `result`.
    pub fn certify_result(&self, height: Height, result: ExecutionResult) -> CertifiedBlock {
        let CertifiedBlock { block, certificate } = self.get_block(height.0);
        let decision = Decision { block_id: block.get_id(), result_hash: result.compute_hash() };
        let vote = Vote { ballot: Ballot::Precommit(Some(decision)), ..certificate.vote };
        CertifiedBlock { block, certificate: certify_vote(0, &self.genesis.to_committee(), vote) }
    }

    /// Appends a block that ends epoch 0, and replaces validators 2 and 3.
    pub fn append_replacement(&mut self) {
        let committee = self.genesis.to_committee();
        let removed = committee.validators.as_slice()[2..].iter().map(|it| it.public_key).collect();
        let added = [100, 101].map(|index| build_added_validator(0, index, "host:1".into()));
        self.append_last_block(ValidatorChange::new(&committee, removed, added.into()));
    }

    /// Appends a block that ends epoch 0.
    pub fn append_change(&mut self) {
        let committee = self.genesis.to_committee();
        let change = ValidatorChange::new(
            &committee,
            Vec::new(),
            vec![build_added_validator(0, 100, "host:1".into())],
        );
        self.append_last_block(change);
    }

    fn append_last_block(&mut self, change: ValidatorChange) {
        let committee = self.genesis.to_committee();
        let metadata = BlockMetadata {
            validator_change: Some(Arc::new(approve_change(0, &committee, change))),
            ..Default::default()
        };
        self.append_block(Duration::from_secs(1), metadata);
    }

    pub fn get_block(&self, height: u64) -> CertifiedBlock {
        self.blocks[height as usize - 1].clone()
    }

    pub fn build_manifest(&self, height: u64, history_start: u64, chunk_count: u32) -> SyncResponse {
        let (first, CertifiedBlock { block, certificate }) =
            (self.get_block(history_start), self.get_block(height));
        SyncResponse::Manifest(Some(Arc::new(SnapshotManifest {
            checkpoint: CertifiedHeader {
                header: block.get_header().clone(),
                result: Default::default(),
                certificate,
            },
            chunk_count,
            history_header: first.block.get_header().clone(),
            history_certificate: first.certificate,
        })))
    }

    /// The anchor is a child of the tip, whose state has only the accumulator.
    pub fn build_proof(&self, height: Height) -> SyncResponse {
        let mut history = ValidatorHistory::from_genesis(&self.genesis);
        self.blocks.iter().for_each(|certified| _ = history.add_block(certified).unwrap());
        let anchor_height = Height(self.blocks.len() as u64 + 1);
        let first_height = Height(self.upgrade_height - 1).clamp(Height(1), anchor_height);
        let get_leaf = |height| self.get_block(height).certificate.get_decision().unwrap().compute_leaf();
        let tree = MerkleTree::new((first_height.0..anchor_height.0).map(get_leaf).collect());
        let state =
            State::from_entries([(ACCUMULATOR_KEY, encode_value(&(first_height, tree.get_root())))]).unwrap();
        let header =
            Header { height: anchor_height, ..self.blocks.last().unwrap().block.get_header().clone() };
        let result = ExecutionResult { state_root: state.get_root(), ..Default::default() };
        let decision = Decision { block_id: header.compute_id(), result_hash: result.compute_hash() };
        let vote = Vote { height: anchor_height, round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
        let anchor =
            CertifiedHeader { header, result, certificate: certify_vote(0, history.get_latest(), vote) };
        let heights = (height.max(first_height).0..anchor_height.0).take(MAX_PROVEN_HEIGHTS);
        let indexes = Vec::from_iter(heights.clone().map(|height| (height - first_height.0) as usize));
        let proof = BlockProof {
            leaves: heights.map(|height| (Height(height), get_leaf(height))).collect(),
            siblings: tree.build_proof(&indexes).unwrap_or_default(),
            ..BlockProof::from_state(&state, anchor)
        };
        SyncResponse::BlockProof { height, proof: Some(Box::new(proof)) }
    }

    /// Returns this chain up to `certified`, which replaces the block of its height.
    pub fn build_forgery(&self, certified: CertifiedBlock) -> Self {
        let parent_height = certified.block.get_height().0 - 1;
        let mut forgery = self.build_branch(parent_height as usize, parent_height);
        forgery.blocks.push(certified);
        forgery
    }

    /// Answers as a peer that has all blocks, and a checkpoint at `checkpoint_height`.
    pub fn answer_request(
        &self,
        request: SyncRequest,
        checkpoint_height: u64,
        chunk_count: u32,
    ) -> SyncResponse {
        let history_start = checkpoint_height.saturating_sub(HISTORY_BLOCK_COUNT).max(1);
        match request {
            SyncRequest::Block(height) => SyncResponse::Block(self.get_block(height.0)),
            SyncRequest::Manifest => self.build_manifest(checkpoint_height, history_start, chunk_count),
            SyncRequest::Chunk { height, index } => {
                SyncResponse::Chunk { height, index, bytes: Some(Vec::new()) }
            }
            SyncRequest::Headers(height) => {
                let headers =
                    (height.0..height.0 + 3).map(|it| self.get_block(it).block.get_header().clone());
                let certificate = self.get_block(height.0 + 2).certificate;
                SyncResponse::Headers {
                    height,
                    chain: Some(HeaderChain { headers: headers.collect(), certificate }),
                }
            }
            SyncRequest::BlockProof(height) => self.build_proof(height),
            _ => unreachable!("{request:?} needs a backfill or a change"),
        }
    }
}

impl Network {
    /// The node has committed `chain` up to `height`, and has stored the proofs of all its changes.
    pub fn new(chain: &Chain, height: usize, snapshot_threshold: u64) -> Self {
        let Chain { genesis, blocks, .. } = chain;
        let mut history = ValidatorHistory::from_genesis(genesis);
        blocks.iter().for_each(|certified| _ = history.add_block(certified).unwrap());
        let history = Arc::new(history);
        let boot = BootState {
            history: history.clone(),
            signing_state: Some(Default::default()),
            recent_blocks: blocks[..height].to_vec(),
            unreplayed_certificate: None,
            skipped_checkpoints: Vec::new(),
            undecided_blocks: Vec::new(),
            mempool: Mempool::new(MempoolConfig::default(), |_| Priority::Normal, 0),
        };
        let mut config = EngineConfig::default();
        config.sync.snapshot_threshold = Some(snapshot_threshold);
        let key = derive_validator_key(0, ValidatorIndex(0));
        let connections = genesis.validators.iter_indexes().skip(1).map(Event::PeerConnected);
        Self {
            engine: Engine::new(config, genesis, key, boot, 0, Now::default()),
            elapsed: Duration::ZERO,
            transfer_time: Duration::ZERO,
            validator_count: genesis.validators.get_count() as u16,
            has_small_blocks: false,
            connection_transfer_time: Duration::ZERO,
            round_trip: TIME_STEP,
            connection_idle_times: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(0),
            transfer_count: 0,
            manifests: Vec::new(),
            abort_count: 0,
            commits: Vec::new(),
            backfill_jobs: Vec::new(),
            halt_reason: None,
            verifier: Verifier::from_history(history),
            link_idle_at: Duration::ZERO,
            events: BTreeMap::from([(Duration::ZERO, connections.collect())]),
        }
    }

    /// Delivers the proof of the change in `last_block`, after which peers 2 and 3 are the added validators.
    pub fn queue_replacement(&mut self, last_block: &CertifiedBlock) {
        let proofs = SyncResponse::ChangeProofs(Vec::from_iter(ChangeProof::from_block(last_block)));
        self.queue_message(self.elapsed, ValidatorIndex(1), Message::SyncResponse(proofs));
        for (added, removed) in [(2, 4), (3, 5)] {
            self.queue_event(Event::PeerConnected(ValidatorIndex(added)));
            self.queue_event(Event::PeerDisconnected(ValidatorIndex(removed)));
        }
    }

    pub fn queue_event(&mut self, event: Event) {
        self.events.entry(self.elapsed).or_default().push(event);
    }

    pub fn get_height(&self) -> u64 {
        self.engine.get_status().height.0
    }

    pub fn count_restores(&self) -> u64 {
        self.engine.get_status().counters["restored_snapshots"]
    }

    fn queue_message(&mut self, time: Duration, from: ValidatorIndex, message: Message) {
        self.events.entry(time).or_default().extend(self.verifier.verify_messages(vec![(from, message)]));
    }

    /// Runs for one block interval, at whose start each peer sends the certificate of `tip`.
    pub fn run_interval(
        &mut self,
        tip: CertifiedBlock,
        answer_request: impl Fn(u16, SyncRequest) -> Option<SyncResponse>,
    ) {
        let message = Message::Certificate(tip.certificate);
        let mut event = self.verifier.verify_messages(vec![(ValidatorIndex(1), message)]).remove(0);
        for peer in (1..self.validator_count).map(ValidatorIndex) {
            if let Event::Message { from, .. } | Event::InvalidMessage { from, .. } = &mut event {
                *from = peer;
            }
            self.queue_event(event.clone());
        }
        let end = self.elapsed + BLOCK_INTERVAL;
        while self.elapsed < end {
            self.events.entry(self.elapsed).or_default().push(Event::Timeout);
            while let Some(entry) = self.events.first_entry().filter(|entry| *entry.key() <= self.elapsed) {
                for event in entry.remove() {
                    let now = Now { monotonic: MonotonicTime(0) + self.elapsed, ..Now::default() };
                    self.engine.handle_event(event, now);
                    for action in self.engine.drain_actions() {
                        let result = self.perform_action(action, &answer_request);
                        self.events.entry(self.elapsed).or_default().extend(result);
                    }
                }
            }
            self.elapsed += TIME_STEP;
        }
    }

    fn perform_action(
        &mut self,
        action: Action,
        answer_request: impl Fn(u16, SyncRequest) -> Option<SyncResponse>,
    ) -> Option<Event> {
        let restore_height = self.manifests.last().map(|manifest| manifest.checkpoint.header.height);
        match action {
            Action::Send { to, message: Message::SyncRequest(request) } => {
                for peer in to {
                    answer_request(peer.0, request)
                        .inspect(|response| self.send_response(peer, response.clone()));
                }
            }
            Action::WriteBlockLog { sequence, record } => {
                if let BlockRecord::Commit { certified, .. } = record {
                    self.commits.push(certified);
                }
                return Some(Event::BlockLogSynced(sequence));
            }
            Action::Backfill(job) => self.backfill_jobs.push(job),
            Action::Execute(ExecutionJob::Execute(block)) => {
                let output =
                    Arc::new(ExecutionOutput { result: Default::default(), receipts: Default::default() });
                return Some(Event::Executed { block_id: block.get_id(), output });
            }
            Action::Execute(ExecutionJob::BeginRestore(manifest)) => self.manifests.push(manifest),
            Action::Execute(ExecutionJob::RestoreChunk { index, .. }) => {
                return Some(Event::ChunkRestored { height: restore_height?, index, is_valid: true });
            }
            Action::Execute(ExecutionJob::AbortRestore) => self.abort_count += 1,
            Action::Execute(ExecutionJob::FinishRestore) => return restore_height.map(Event::RestoreSynced),
            Action::Halt(reason) => self.halt_reason = Some(reason),
            _ => {}
        }
        None
    }

    fn send_response(&mut self, from: ValidatorIndex, response: SyncResponse) {
        let mut sent_at = self.elapsed;
        if matches!(response, SyncResponse::Block(_)) && !self.has_small_blocks
            || matches!(response, SyncResponse::Chunk { bytes: Some(_), .. })
        {
            sent_at = sent_at.max(self.link_idle_at) + self.transfer_time;
            (self.link_idle_at, self.transfer_count) = (sent_at, self.transfer_count + 1);
            let idle_at = self.connection_idle_times.entry(from).or_default();
            sent_at = sent_at.max(*idle_at)
                + self.connection_transfer_time.mul_f64(self.rng.random_range(0.4..1.6));
            *idle_at = sent_at;
        }
        self.queue_message(sent_at + self.round_trip, from, Message::SyncResponse(response));
    }
}
