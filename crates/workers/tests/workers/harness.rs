//! A reference chain that is executed without workers, and a node that must always agree with it.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::{BootState, Event, ExecutionJob, SnapshotManifest, SyncRequest, SyncResponse};
use jonquil_mempool::MempoolConfig;
use jonquil_state::{Application, BlockDebits, DebitRates, FeeVerdict, OverlayBuilder, State, execute_block};
use jonquil_storage::{Disk, SimulatedDisk};
use jonquil_types::testing::{build_genesis, sign_certificate, sign_transaction};
use jonquil_types::*;
use jonquil_workers::*;

/// The validity window spans six blocks.
pub const BLOCK_SPACING: Duration = Duration::from_secs(20);

pub const DEPENDENT_PAYLOAD: &[u8] = b"dependent";
/// No transaction pays on a state that has executed it.
pub const DRAINING_PAYLOAD: &[u8] = b"drain";

pub type TestResult<T = ()> = Result<T, WorkerError>;

/// Stores the height under each payload.
pub struct TestApplication;

impl Application for TestApplication {
    fn classify_payload(_payload: &[u8]) -> Priority {
        Priority::Normal
    }

    fn execute_block(block: &Block, overlay: &mut OverlayBuilder<'_>) -> Receipts {
        let mut receipts = Receipts::default();
        for transaction in block.get_transactions() {
            overlay.put_value(transaction.get_payload(), &block.get_height().0.to_le_bytes());
            receipts.push_receipt(&block.get_height());
        }
        receipts
    }

    /// A transaction takes one unit for each byte of its payload.
    fn sum_debits(block: &Block, _rates: &DebitRates) -> BlockDebits {
        let (mut debits, transactions) = (BlockDebits::for_block(block), block.get_transactions().iter());
        transactions.for_each(|item| debits.add_amount(&item.get_signer(), item.get_payload().len() as u128));
        debits
    }

    fn add_fee_bounds(
        _state: &State,
        transactions: &[Transaction],
        _rates: &DebitRates,
        bounds: &mut jonquil_state::FeeBounds,
    ) {
        let mut debits = BlockDebits::for_transaction_count(transactions.len());
        for item in transactions {
            debits.add_amount(&item.get_signer(), item.get_payload().len() as u128);
            bounds.add_limit(&item.get_signer(), 10);
        }
        bounds.add_debits(&debits);
    }

    /// Every balance is 10. A dependent transaction pays only after another one, and its removal may leave the next first.
    fn find_unpaid(
        _state: &State,
        ancestors: &[(&Block, &BlockDebits)],
        block: &Block,
        overlay: &mut OverlayBuilder<'_>,
    ) -> Vec<FeeVerdict> {
        let sum_debits =
            |signer| ancestors.iter().map(|(_, debits)| debits.get_amount(&signer)).sum::<u128>();
        let get_verdict = |(index, item): (usize, &Transaction)| {
            if sum_debits(item.get_signer()) >= 10
                || overlay.get_value(DRAINING_PAYLOAD).is_some()
                || index == 0 && item.get_payload() == DEPENDENT_PAYLOAD
            {
                FeeVerdict::Unpaid
            } else {
                FeeVerdict::Paid
            }
        };
        block.get_transactions().iter().enumerate().map(get_verdict).collect()
    }

    fn find_uncertain(state: &State, ancestors: &[(&Block, &BlockDebits)], block: &Block) -> Vec<bool> {
        let pairs = block.get_transactions().iter().zip(Self::find_unpaid(
            state,
            ancestors,
            block,
            &mut OverlayBuilder::new(state),
        ));
        pairs
            .map(|(item, verdict)| verdict != FeeVerdict::Paid || item.get_payload() == DEPENDENT_PAYLOAD)
            .collect()
    }
}

pub struct Chain {
    pub genesis: Genesis,
    pub genesis_state: State,
    pub config: StorageConfig,
    pub restores_snapshots: bool,
    block_spacing: Duration,
    rules_version: RulesVersion,
    blocks: Vec<CertifiedBlock>,
    /// The roots are indexed by height.
    roots: Vec<Hash>,
}

pub struct Node<'a> {
    chain: &'a Chain,
    pub boot_state: BootState,
    pub workers: Workers<TestApplication>,
    /// The last height whose commit record was acknowledged.
    pub synced_height: u64,
}

impl Chain {
    pub fn new(block_count: u64, entry_count: u32) -> Self {
        Self::with_spacing(block_count, entry_count, BLOCK_SPACING)
    }

    pub fn with_spacing(block_count: u64, entry_count: u32, block_spacing: Duration) -> Self {
        Self::with_changes(block_count, entry_count, block_spacing, |_, _| None)
    }

    /// `build_change` returns the change that the block at a height has, if any.
    pub fn with_changes(
        block_count: u64,
        entry_count: u32,
        block_spacing: Duration,
        build_change: impl Fn(&Committee, u64) -> Option<ValidatorChange>,
    ) -> Self {
        Self::with_metadata(block_count, entry_count, block_spacing, |committee, blocks| {
            let change = build_change(committee, blocks.len() as u64 + 1)?;
            let validator_change = Some(Arc::new(testing::approve_change(0, committee, change)));
            Some(BlockMetadata { validator_change, ..BlockMetadata::default() })
        })
    }

    /// `build_metadata` takes the earlier blocks. If it returns metadata, the next block has that and no transaction.
    pub fn with_metadata(
        block_count: u64,
        entry_count: u32,
        block_spacing: Duration,
        build_metadata: impl Fn(&Committee, &[CertifiedBlock]) -> Option<BlockMetadata>,
    ) -> Self {
        Self::with_rules(RulesVersion::LATEST, block_count, entry_count, block_spacing, build_metadata)
    }

    pub fn without_accumulator(block_count: u64, entry_count: u32, block_spacing: Duration) -> Self {
        Self::with_rules(RulesVersion::V4, block_count, entry_count, block_spacing, |_, _| None)
    }

    fn with_rules(
        rules_version: RulesVersion,
        block_count: u64,
        entry_count: u32,
        block_spacing: Duration,
        build_metadata: impl Fn(&Committee, &[CertifiedBlock]) -> Option<BlockMetadata>,
    ) -> Self {
        let genesis_state =
            State::from_entries((0..entry_count).map(|index| (index.to_be_bytes(), [0; 40]))).unwrap();
        let genesis = build_genesis(0, 1, Duration::from_millis(200), genesis_state.get_root());
        let config = StorageConfig {
            checkpoint_interval: NonZeroU64::new(5),
            segment_bytes: 2000,
            ..Default::default()
        };
        let mut state = genesis_state.clone();
        let mut chain = Self {
            roots: vec![state.get_root()],
            genesis,
            genesis_state,
            config,
            block_spacing,
            rules_version,
            blocks: Vec::new(),
            restores_snapshots: true,
        };
        let mut history = ValidatorHistory::from_genesis(&chain.genesis);
        for height in 1..=block_count {
            let mut block = chain.build_block(height, &(height as u32 % 7).to_be_bytes());
            let committee = history.get_latest().clone();
            if let Some(metadata) = build_metadata(&committee, &chain.blocks) {
                block = Arc::new(Block::new(block.get_header().get_position(), metadata, Vec::new()));
            }
            let overlay = execute_block::<TestApplication>(&state, &block).unwrap().0;
            let vote =
                chain.certify_block(block.clone(), overlay.get_decision().result_hash).certificate.vote;
            let certified = CertifiedBlock { block, certificate: testing::certify_vote(0, &committee, vote) };
            history.add_block(&certified).unwrap();
            state.apply_overlay(overlay, &certified.certificate).unwrap();
            chain.blocks.push(certified);
            chain.roots.push(state.get_root());
        }
        chain
    }

    pub fn get_block(&self, height: u64) -> CertifiedBlock {
        self.blocks[height as usize - 1].clone()
    }

    /// Builds a child of the chain's block at `height - 1`.
    pub fn build_block(&self, height: u64, payload: &[u8]) -> Arc<Block> {
        let chain_id = self.genesis.compute_chain_id();
        let parent_id = if height == 1 {
            chain_id.to_genesis_block_id()
        } else {
            self.get_block(height - 1).block.get_id()
        };
        let time = Timestamp(0) + self.block_spacing * height as u32;
        let position = BlockPosition { height: Height(height), parent_id, time, ..Default::default() };
        Arc::new(Block::new(
            position,
            BlockMetadata { rules_version: self.rules_version, ..Default::default() },
            vec![sign_transaction(chain_id, 0, height, time, payload)],
        ))
    }

    pub fn certify_block(&self, block: Arc<Block>, result_hash: Hash) -> CertifiedBlock {
        let ballot = Ballot::Precommit(Some(Decision { block_id: block.get_id(), result_hash }));
        let vote = Vote { height: block.get_height(), round: Round(0), ballot };
        CertifiedBlock {
            block,
            certificate: sign_certificate(0, self.genesis.compute_chain_id(), vote, [ValidatorIndex(0)]),
        }
    }

    pub fn boot_from(&self, disk: Arc<dyn Disk>) -> TestResult<Node<'_>> {
        let mempool = &MempoolConfig::default();
        let parameters = BootParameters {
            disk,
            genesis: &self.genesis,
            storage: &self.config,
            mempool,
            seed: 0,
            restores_snapshots: self.restores_snapshots,
        };
        let (boot_state, workers) = boot_workers(parameters, || Ok(self.genesis_state.clone()))?;
        let node = Node { chain: self, boot_state, workers, synced_height: 0 };
        let height = node.get_checked_height();
        let expected_blocks: Vec<_> = (height.saturating_sub(limits::MAX_HEIGHT_WINDOW) + 1..=height)
            .map(|height| self.get_block(height))
            .collect();
        assert_eq!(node.boot_state.recent_blocks, expected_blocks);
        Ok(node)
    }

    pub fn boot_node(&self, disk: &SimulatedDisk) -> Node<'_> {
        self.boot_from(disk.to_shared()).unwrap()
    }

    pub fn build_disk(&self, height: u64) -> SimulatedDisk {
        let disk = SimulatedDisk::new();
        self.boot_node(&disk).advance_to(height).unwrap();
        disk
    }
}

impl Node<'_> {
    /// Returns the committed height after comparing the state and its header with the reference.
    pub fn get_checked_height(&self) -> u64 {
        let committed = self.workers.committed_state.read_committed();
        let Height(height) = committed.state.get_height();
        assert_eq!(committed.state.get_root(), self.chain.roots[height as usize]);
        assert_eq!(committed.certified.as_ref().map_or(0, |certified| certified.header.height.0), height);
        assert!(committed.certified.iter().all(|certified| certified.check_subject().is_ok()));
        height
    }

    pub fn write_record(&mut self, record: BlockRecord) -> TestResult {
        let event = self.workers.block_log.write_batch(&mut VecDeque::from([(1, record)]))?;
        assert!(matches!(event, Some(Event::BlockLogSynced(1))));
        Ok(())
    }

    /// Starts the checkpoints among the outcomes, and returns the others.
    pub fn run_job(&mut self, job: ExecutionJob) -> TestResult<Vec<ExecutionOutcome>> {
        let mut outcomes = Vec::new();
        for outcome in self.workers.execution.handle_job(job)? {
            match outcome {
                ExecutionOutcome::Checkpoint(job) => self.workers.checkpoint.start_checkpoint(job)?,
                outcome => outcomes.push(outcome),
            }
        }
        Ok(outcomes)
    }

    pub fn complete_checkpoint(&mut self) -> TestResult {
        while self.workers.checkpoint.run_step()?.is_some() {}
        Ok(())
    }

    /// Commits the next block without advancing a checkpoint.
    pub fn commit_next_block(&mut self) -> TestResult {
        let height = self.get_checked_height() + 1;
        let certified = self.chain.get_block(height);
        self.write_record(BlockRecord::Body(certified.block.clone()))?;
        let outcomes = self.run_job(ExecutionJob::Execute(certified.block.clone()))?;
        let [ExecutionOutcome::Event(Event::Executed { output, .. })] = &outcomes[..] else {
            panic!("{outcomes:?}")
        };
        self.run_job(ExecutionJob::Commit(certified.clone()))?;
        self.write_record(BlockRecord::Commit { certified, output: Some(output.clone()) })?;
        self.synced_height = height;
        Ok(())
    }

    pub fn advance_to(&mut self, height: u64) -> TestResult {
        while self.get_checked_height() < height {
            self.commit_next_block()?;
            self.complete_checkpoint()?;
        }
        Ok(())
    }

    pub fn request_manifest(&mut self) -> Option<Arc<SnapshotManifest>> {
        match self.workers.serving.handle_request(SyncRequest::Manifest) {
            SyncResponse::Manifest(manifest) => manifest,
            response => panic!("{response:?}"),
        }
    }

    pub fn request_chunk(&mut self, height: u64, index: u32) -> Option<Vec<u8>> {
        match self.workers.serving.handle_request(SyncRequest::Chunk { height: Height(height), index }) {
            SyncResponse::Chunk { bytes, .. } => bytes,
            response => panic!("{response:?}"),
        }
    }

    /// Returns the earliest height if the block is unavailable.
    pub fn request_block(&mut self, height: u64) -> Result<CertifiedBlock, Height> {
        match self.workers.serving.handle_request(SyncRequest::Block(Height(height))) {
            SyncResponse::Block(certified) => Ok(certified),
            SyncResponse::BlockUnavailable { earliest_height, .. } => Err(earliest_height),
            response => panic!("{response:?}"),
        }
    }

    /// Returns the verdict on the chunk.
    pub fn restore_chunk(&mut self, index: u32, bytes: Vec<u8>) -> bool {
        match &self.run_job(ExecutionJob::RestoreChunk { index, bytes }).unwrap()[..] {
            [ExecutionOutcome::Event(Event::ChunkRestored { is_valid, .. })] => *is_valid,
            outcomes => panic!("{outcomes:?}"),
        }
    }

    pub fn restore_from(&mut self, peer: &mut Node) -> TestResult {
        let manifest = peer.request_manifest().unwrap();
        let Height(height) = manifest.checkpoint.header.height;
        self.run_job(ExecutionJob::BeginRestore(manifest.clone()))?;
        for index in (0..manifest.chunk_count).rev() {
            assert!(self.restore_chunk(index, peer.request_chunk(height, index).unwrap()));
        }
        for height in manifest.history_header.height.0..=height {
            self.write_record(BlockRecord::Commit {
                certified: peer.request_block(height).unwrap(),
                output: None,
            })?;
        }
        assert!(matches!(self.run_job(ExecutionJob::FinishRestore)?[..], [ExecutionOutcome::Restored(_)]));
        self.complete_checkpoint()
    }
}

pub fn format_checkpoint_path(height: u64) -> String {
    format!("checkpoints/{height:020}.checkpoint")
}

/// Flips a bit in the first frame of the file.
pub fn damage_file(disk: &SimulatedDisk, path: &str) {
    disk.edit_file(path, |bytes| bytes[40] ^= 1).unwrap();
}
