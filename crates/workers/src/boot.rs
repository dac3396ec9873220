//! Start-up: recovers the newest provable state from the disk and builds the workers on it.
//!
//! Peers can resend blocks and state, so damage in either only lowers the height at which the node
//! starts. What it cannot use stays on the disk, because it may be the only copy. A failed write, an unknown
//! format version, the data of another chain and a replayed result that differs from its certificate are errors.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::panic::resume_unwind;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use jonquil_engine::BootState;
use jonquil_mempool::{Mempool, MempoolConfig};
use jonquil_state::{Application, State, run_with_helpers};
use jonquil_storage::{
    AccumulatorStore, BlockLog, BlockReader, ChangeProofStore, Checkpoint, CheckpointStore, Disk,
    EvidenceStore, HeaderArchive, StorageResult, VoteLog, VoteLogContent, bind_chain, discard_damage,
    rewrite_small_files, skip_file_fault,
};
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{
    Block, BlockId, Certificate, CertifiedBlock, ChangeProof, Decision, Genesis, Header, Height,
    SigningState, ValidatorHistory,
};
use parking_lot::Mutex;

use crate::checkpoint::CheckpointSchedule;
use crate::headers::HeaderReader;
use crate::open_checkpoints::OpenCheckpointRegistry;
use crate::retention::Retention;
use crate::state_file::load_state;
use crate::{
    BackfillWorker, BlockLogWorker, BlockProver, CheckpointWorker, CommittedState, ExecutionWorker,
    FeeWorker, ServingWorker, SharedState, StorageConfig, VoteLogWorker, WorkerError,
};

/// The length of `BootState::recent_blocks`.
const RECENT_BLOCK_COUNT: usize = MAX_HEIGHT_WINDOW as usize;

/// Blocks that are read ahead of the replay.
const READ_AHEAD_BLOCK_COUNT: usize = 4;
/// The roots and the writes of one block have no work for more threads.
const MAX_REPLAY_THREADS: usize = 6;

/// A replay from the genesis that must end at a gap is omitted if it spans more checkpoint intervals than this.
const MAX_PARTIAL_REPLAY_INTERVALS: u64 = 8;

pub struct BootParameters<'a> {
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    pub genesis: &'a Genesis,
    pub storage: &'a StorageConfig,
    pub mempool: &'a MempoolConfig,
    /// Keys the mempool's hashers.
    pub seed: u64,
    /// False for an archive follower. It checks no replay, so its replay set may be incomplete.
    pub restores_snapshots: bool,
}

pub struct Workers<A> {
    pub vote_log: VoteLogWorker,
    pub block_log: BlockLogWorker,
    pub execution: ExecutionWorker<A>,
    pub fees: FeeWorker<A>,
    pub checkpoint: CheckpointWorker,
    pub serving: ServingWorker,
    pub backfill: BackfillWorker,
    /// Performs `Action::StoreEvidence`; a clone serves RPC.
    pub evidence: EvidenceStore,
    pub committed_state: SharedState,
    pub block_reader: BlockReader,
    pub block_prover: BlockProver,
    /// With an archive, retention only sets this height. The archiver deletes below it what every archive has.
    pub deletion_height: Arc<Mutex<Height>>,
}

/// Consecutive blocks of the log, streamed into the replay set. It holds only the last window.
struct ChainCursor {
    history_start: Height,
    next_height: Height,
    /// Unknown at the start of a checkpoint's history, and after a skipped gap.
    parent_id: Option<BlockId>,
    recent_blocks: VecDeque<CertifiedBlock>,
    /// The change proofs of the blocks that were read.
    change_proofs: Vec<ChangeProof>,
    mempool: Mempool,
}

enum LoadedCheckpoint {
    Usable(Box<(CommittedState, ChainCursor)>),
    Unusable {
        /// A height of the checkpoint's history that the log lacks although it has later ones.
        gap_height: Option<Height>,
        /// Its decision, if a peer can restore it with the lacking blocks from other nodes. All may lack some at once.
        restorable: Option<Decision>,
    },
}

impl ChainCursor {
    fn new<A: Application>(
        parameters: &BootParameters,
        history_start: Height,
        parent_id: Option<BlockId>,
    ) -> Self {
        let mempool = Mempool::new(parameters.mempool.clone(), A::classify_payload, parameters.seed)
            .with_cost_function(A::compute_cost)
            .with_removal_function(A::is_removal)
            .with_post_dating_function(A::can_be_post_dated)
            .with_unpaid_function(A::is_unpaid_receipt);
        Self {
            history_start,
            next_height: history_start,
            parent_id,
            recent_blocks: VecDeque::new(),
            change_proofs: Vec::new(),
            mempool,
        }
    }

    fn is_next_header(&self, header: &Header) -> bool {
        header.height == self.next_height && self.parent_id.is_none_or(|id| id == header.parent_id)
    }

    /// Reads up to `last`, or to the first block that is missing, damaged or not a child of the previous one.
    /// With `skips_gaps`, only the last `RECENT_BLOCK_COUNT` heights can end the read.
    fn read_history(&mut self, blocks: &BlockReader, last: &Header, skips_gaps: bool) -> StorageResult<()> {
        while self.next_height <= last.height {
            let is_recent = self.next_height + RECENT_BLOCK_COUNT as u64 > last.height;
            let has_nonces = !is_recent && self.read_next_nonces(blocks, last)?;
            if !has_nonces && self.read_next_block(blocks)?.is_none() {
                if is_recent || !skips_gaps {
                    break;
                }
                (self.next_height, self.parent_id) = (self.next_height + 1, None);
            }
        }
        Ok(())
    }

    /// Takes only the nonces that are in use at the time of `last`, and returns whether that sufficed.
    fn read_next_nonces(&mut self, blocks: &BlockReader, last: &Header) -> StorageResult<bool> {
        let stored = skip_file_fault(blocks.read_nonces(self.next_height, last.time))?.flatten();
        let Some((block, _)) = stored.filter(|(block, certificate)| {
            self.is_next_header(&block.header)
                && certificate.commits_header(&block.header)
                && block.metadata.validator_change.is_none()
        }) else {
            return Ok(false);
        };
        self.mempool.restore_nonces(&block.nonces, last.time);
        (self.next_height, self.parent_id) = (self.next_height + 1, Some(block.header.compute_id()));
        Ok(true)
    }

    /// Returns `None` if the next block is missing, damaged or not a child of the previous one.
    fn read_next_block(&mut self, blocks: &BlockReader) -> StorageResult<Option<CertifiedBlock>> {
        let mut result = blocks.read_block(self.next_height);
        if result.is_err() && blocks.rebuild_indexes()? {
            result = blocks.read_block(self.next_height);
        }
        let stored = skip_file_fault(result)?.flatten();
        let Some(certified) = stored.filter(|certified| {
            self.is_next_header(certified.block.get_header())
                && certified.certificate.commits_header(certified.block.get_header())
        }) else {
            return Ok(None);
        };
        self.mempool.commit_block(&certified.block);
        self.change_proofs.extend(ChangeProof::from_block(&certified));
        (self.next_height, self.parent_id) = (self.next_height + 1, Some(certified.block.get_id()));
        if self.recent_blocks.len() == RECENT_BLOCK_COUNT {
            self.recent_blocks.pop_front();
        }
        self.recent_blocks.push_back(certified.clone());
        Ok(Some(certified))
    }
}

/// Opens the data directory and replays it. Calls `load_genesis_state` only if no checkpoint is usable.
pub fn boot_workers<A: Application>(
    parameters: BootParameters,
    load_genesis_state: impl FnOnce() -> Result<State, WorkerError>,
) -> Result<(BootState, Workers<A>), WorkerError> {
    let (disk, config) = (&parameters.disk, parameters.storage);
    // The stage times are only for the log.
    let mut stage_started_at = Instant::now();
    let mut end_stage = || std::mem::replace(&mut stage_started_at, Instant::now()).elapsed().as_millis();
    // First, because it frees the space of an incomplete checkpoint, which may have filled the disk.
    let checkpoints = CheckpointStore::open_store(disk.clone())?;
    bind_chain(&**disk, parameters.genesis.compute_chain_id())?;
    rewrite_small_files(&**disk)?;
    let (mut vote_log, vote_log_content) = VoteLog::open_log(disk.clone())?;
    let change_proofs = ChangeProofStore::open_store(disk.clone(), parameters.genesis)?;
    vote_log.identify_key(&vote_log_content, &change_proofs.get_history());
    let evidence = EvidenceStore::open_store(disk.clone(), change_proofs.clone())?;
    let mut block_log = BlockLog::open_log(disk.clone(), config.segment_bytes)?;
    let (block_reader, open_ms) = (block_log.get_reader().clone(), end_stage());

    let schedule = CheckpointSchedule {
        config: config.clone(),
        genesis_interval: parameters.genesis.block_interval,
        change_proofs: change_proofs.clone(),
    };
    let (loaded, skipped_checkpoints) =
        load_newest_checkpoint::<A>(&parameters, &checkpoints, &block_reader, &change_proofs.get_history())?;
    let ((committed, mut cursor), gap_height) = match loaded {
        LoadedCheckpoint::Usable(loaded) => (*loaded, None),
        LoadedCheckpoint::Unusable { gap_height, .. } => {
            (start_from_genesis::<A>(&parameters, load_genesis_state()?)?, gap_height)
        }
    };
    let (checkpoint_height, checkpoint_ms) = (committed.state.get_height(), end_stage());
    let accumulator = AccumulatorStore::new(disk.clone());
    accumulator.set_accumulator(committed.state.read_accumulator())?;
    let mut execution = ExecutionWorker::new(committed, accumulator.clone(), NonZeroU64::MAX);
    // The node needs its peers to pass the gap, and their snapshot takes a time that does not grow with the chain.
    let max_replay_height =
        Height(schedule.get_interval_after(Height(0)).get().saturating_mul(MAX_PARTIAL_REPLAY_INTERVALS));
    execution.set_schedule(schedule);
    match gap_height.filter(|height| parameters.restores_snapshots && *height > max_replay_height) {
        Some(gap_height) => {
            tracing::warn!(%gap_height, "no replay can pass a lost block, so the peers must supply the state")
        }
        None => replay_blocks(&mut execution, &mut cursor, &block_reader)?,
    }
    change_proofs.insert_proofs(&cursor.change_proofs)?;
    let (height, history) = (cursor.next_height - 1, change_proofs.get_history());
    let replay_ms = end_stage();
    tracing::info!(%height, %checkpoint_height, open_ms, checkpoint_ms, replay_ms, "recovered the chain from the disk");
    if let Some(last_height) = block_reader.get_last_height().filter(|last_height| *last_height > height) {
        tracing::warn!(%height, %last_height, "the blocks after a gap or damage are kept, but cannot be replayed");
    }
    block_log.set_last_height(height);

    if matches!(vote_log_content, VoteLogContent::Copied(_)) {
        tracing::warn!(
            "the vote log is a copy and may be old, so this node signs nothing until a quorum of other validators \
             answers; if it was moved on purpose, see `jonquil recover adopt-vote-log --help`"
        );
    }
    let signing_state = vote_log_content.into_signing_state();
    let committed_height = signing_state.as_ref().map_or(Height(0), |state| state.committed_height);
    let unreplayed_certificate = find_unreplayed_certificate(&block_reader, height, committed_height)?
        .filter(|certificate| history.verify_certificate(certificate).is_ok());
    let undecided_blocks = read_undecided_blocks(&block_log, &cursor, signing_state.as_ref())?;
    let ChainCursor { history_start, recent_blocks, mut mempool, .. } = cursor;
    let committed_state = execution.get_shared_state().clone();
    mempool.set_fee(A::get_fee(&committed_state.read_committed().state));
    let archive = HeaderArchive::new(disk.clone());
    let headers = HeaderReader::new(block_reader.clone(), archive.clone());
    let mut retention =
        Retention::new(block_reader.clone(), archive, change_proofs.clone(), accumulator.clone());
    let block_prover = BlockProver { committed: committed_state.clone(), accumulator: accumulator.clone() };
    let deletion_height = Arc::<Mutex<Height>>::default();
    retention.deletion_height = (!config.archives.is_empty()).then(|| deletion_height.clone());
    let needed_height = retention.get_needed_height().clone();
    let open_checkpoints = OpenCheckpointRegistry::default();
    let mut workers = Workers {
        vote_log: VoteLogWorker(vote_log),
        backfill: BackfillWorker::new(
            &block_log,
            change_proofs.clone(),
            accumulator,
            checkpoints.clone(),
            config,
            parameters.seed,
        ),
        block_log: BlockLogWorker { log: block_log, change_proofs: change_proofs.clone() },
        fees: FeeWorker::new(committed_state.clone(), execution.get_write_sets().clone()),
        execution,
        serving: ServingWorker::new(
            block_reader.clone(),
            headers,
            block_prover.clone(),
            checkpoints.clone(),
            change_proofs,
            needed_height,
            open_checkpoints.clone(),
        ),
        checkpoint: CheckpointWorker::new(
            config.clone(),
            block_prover.clone(),
            checkpoints,
            block_reader.clone(),
            retention,
            open_checkpoints,
            history_start,
        ),
        evidence,
        committed_state,
        block_reader,
        block_prover,
        deletion_height,
    };
    workers.checkpoint.replayed_job = workers.execution.take_replayed_checkpoint();
    if !config.archives.is_empty() {
        // The fetch of the archive's gaps waits for deletions, which must not wait for the next checkpoint.
        workers.checkpoint.apply_retention(checkpoint_height)?;
    }
    Ok((
        BootState {
            history,
            signing_state,
            recent_blocks: recent_blocks.into(),
            unreplayed_certificate,
            skipped_checkpoints,
            undecided_blocks,
            mempool,
        },
        workers,
    ))
}

/// Runs both at once. A restart is bound by one core otherwise. Only one writes to the disk, and the other
/// reads no file of the block log, so the results do not depend on the schedule.
fn run_concurrently<L, R: Send>(left: impl FnOnce() -> L, right: impl FnOnce() -> R + Send) -> (L, R) {
    thread::scope(|scope| {
        let handle = scope.spawn(right);
        (left(), handle.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

/// Executes the blocks from `cursor` to the end of the log.
fn replay_blocks<A: Application>(
    execution: &mut ExecutionWorker<A>,
    cursor: &mut ChainCursor,
    blocks: &BlockReader,
) -> Result<(), WorkerError> {
    let (sender, receiver) = mpsc::sync_channel(READ_AHEAD_BLOCK_COUNT);
    let entry_count = execution.get_shared_state().read_committed().state.get_entry_count();
    // A helper that waits for a core delays every block.
    let thread_count =
        thread::available_parallelism().map_or(1, |count| (count.get() / 2).clamp(1, MAX_REPLAY_THREADS));
    let execute_blocks = || receiver.into_iter().try_for_each(|certified| execution.replay_block(certified));
    let (execution_result, read_result) = run_concurrently(
        || run_with_helpers(entry_count, thread_count, execute_blocks),
        move || {
            while cursor.read_next_block(blocks)?.is_some_and(|certified| sender.send(certified).is_ok()) {}
            StorageResult::Ok(())
        },
    );
    execution_result?;
    Ok(read_result?)
}

fn start_from_genesis<A: Application>(
    parameters: &BootParameters,
    state: State,
) -> Result<(CommittedState, ChainCursor), WorkerError> {
    let (actual, expected) = (state.get_root(), parameters.genesis.state_root);
    if actual != expected {
        return Err(WorkerError::GenesisRootMismatch { actual, expected });
    }
    let parent_id = parameters.genesis.compute_chain_id().to_genesis_block_id();
    Ok((
        CommittedState { state, certified: None },
        ChainCursor::new::<A>(parameters, Height(1), Some(parent_id)),
    ))
}

/// Also returns the decisions of the intact checkpoints that it skips.
fn load_newest_checkpoint<A: Application>(
    parameters: &BootParameters,
    checkpoints: &CheckpointStore,
    blocks: &BlockReader,
    history: &ValidatorHistory,
) -> StorageResult<(LoadedCheckpoint, Vec<Decision>)> {
    let (mut gap_heights, mut skipped_decisions) = (Vec::new(), Vec::new());
    for height in checkpoints.list_heights() {
        let result = checkpoints
            .open_checkpoint(height)
            .and_then(|checkpoint| load_checkpoint::<A>(parameters, &checkpoint, blocks, history));
        let restorable = match skip_file_fault(result)? {
            Some(LoadedCheckpoint::Unusable { gap_height, restorable }) => {
                gap_heights.extend(gap_height);
                restorable
            }
            Some(usable) => return Ok((usable, skipped_decisions)),
            None => None,
        };
        tracing::warn!(%height, "skipping a checkpoint that is damaged or lacks its block history");
        checkpoints.skip_checkpoint(height, restorable.is_some());
        skipped_decisions.extend(restorable);
    }
    let gap_height = gap_heights.into_iter().min();
    Ok((LoadedCheckpoint::Unusable { gap_height, restorable: None }, skipped_decisions))
}

/// The checkpoint is unusable if the block log lacks part of its history.
fn load_checkpoint<A: Application>(
    parameters: &BootParameters,
    checkpoint: &Checkpoint,
    blocks: &BlockReader,
    history: &ValidatorHistory,
) -> StorageResult<LoadedCheckpoint> {
    let metadata = checkpoint.get_metadata();
    let Some(certified) = &metadata.certified else {
        return Ok(LoadedCheckpoint::Unusable { gap_height: None, restorable: None });
    };
    let verdict = history.verify_header(certified);
    verdict.map_err(|error| checkpoint.build_damage_error(error.to_string()))?;
    // Version 0.1.0 may have deleted the required blocks below `history_start`.
    let stored_height = blocks.get_earliest_height().unwrap_or_default().min(metadata.history_start);
    let mut cursor =
        ChainCursor::new::<A>(parameters, metadata.get_required_height().max(stored_height), None);
    let (state, history_result) = run_concurrently(
        || load_state(checkpoint, certified.result.state_root),
        || cursor.read_history(blocks, &certified.header, !parameters.restores_snapshots),
    );
    history_result?;
    if cursor.parent_id != Some(certified.header.compute_id()) {
        let height = cursor.next_height;
        // The read is repeated, because its failure may have been transient.
        let stored_height = blocks.find_stored_height(Height(u64::MAX));
        let is_gap = height < stored_height && !matches!(blocks.read_block(height), Ok(Some(_)));
        return Ok(LoadedCheckpoint::Unusable {
            gap_height: is_gap.then_some(height),
            restorable: (state.is_ok() && certified.header.height <= stored_height + 1)
                .then(|| certified.compute_decision()),
        });
    }
    let committed = CommittedState { state: state?, certified: Some(Arc::new(certified.clone())) };
    Ok(LoadedCheckpoint::Usable(Box::new((committed, cursor))))
}

/// Returns the highest readable certificate above `replayed_height`. `committed_height` is that of the vote log.
fn find_unreplayed_certificate(
    blocks: &BlockReader,
    replayed_height: Height,
    committed_height: Height,
) -> StorageResult<Option<Certificate>> {
    let stored_height = blocks.find_stored_height(Height(u64::MAX));
    // An index omits the last commit if its body or its receipts are damaged.
    let mut certificate =
        if committed_height > stored_height { blocks.scan_highest_certificate(stored_height)? } else { None };
    let mut height = stored_height;
    while certificate.is_none() && height > replayed_height {
        certificate = skip_file_fault(blocks.read_commit(height))?.flatten().map(|commit| commit.certificate);
        height = blocks.find_stored_height(height - 1);
    }
    Ok(certificate.filter(|certificate| certificate.vote.height > replayed_height))
}

fn read_undecided_blocks(
    block_log: &BlockLog,
    cursor: &ChainCursor,
    signing_state: Option<&SigningState>,
) -> StorageResult<Vec<Arc<Block>>> {
    let Some(SigningState { votes, locks, .. }) = signing_state else { return Ok(Vec::new()) };
    let votes = votes.iter().map(|signed| signed.vote).chain(locks.iter().map(|lock| lock.certificate.vote));
    let mut voted: Vec<_> =
        votes.filter_map(|vote| Some((vote.height, vote.ballot.get_block_id()?))).collect();
    voted.retain(|(height, _)| *height >= cursor.next_height);
    voted.sort_by_key(|(height, _)| *height);
    let mut blocks: Vec<Arc<Block>> = Vec::new();
    for (height, block_id) in voted {
        if blocks.iter().any(|block| block.get_id() == block_id) {
            continue;
        }
        let block = match discard_damage(block_log.read_undecided_block(block_id))?.flatten() {
            Some(block) => Some(block),
            // A power loss can keep the commit of this block and tear that of an ancestor.
            None => skip_file_fault(block_log.get_reader().read_block(height))?.flatten().map(|it| it.block),
        };
        blocks.extend(block.filter(|block| block.get_id() == block_id));
    }
    Ok(blocks)
}
