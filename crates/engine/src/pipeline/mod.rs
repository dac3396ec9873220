//! The life of a block at this node: reconstruction, validation, execution into an overlay, then commit or
//! discard. The pipeline knows nothing of rounds: its caller names the blocks to keep and the decided ones.

mod block_log;
mod commit;
mod reconstruction;
mod scheduling;
mod unvalidated;
mod validation;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use jonquil_consensus::BlockStatus;
use jonquil_mempool::{CheckedBlock, Mempool, ReplayValidator, TransactionStore};
use jonquil_propagation::{BlockKey, Propagator};
use jonquil_types::{
    Ballot, Block, BlockId, BlockRecord, BlockTimeline, Certificate, CertifiedBlock, ChangeProof, Counters,
    ExecutionOutput, Hash, Height, MonotonicTime, Now, Round, SignedVote, Transaction, ValidatorHistory,
    ValidatorIndex, Vote,
};

use self::block_log::BlockLogProgress;
pub(crate) use self::commit::Commit;
use crate::HaltReason;
use crate::block_budget::BlockBudget;
use crate::chain::Chain;
use crate::context::Context;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Verdict {
    #[default]
    Unchecked,
    VerifyingCertificate {
        fresh_round: Option<Round>,
    },
    Valid {
        fresh_round: Option<Round>,
    },
    Invalid,
    /// Another block has committed in place of its parent. Honest validators may have voted for it.
    Orphaned,
}

/// An undecided block that a proposal or a certificate names.
#[derive(Default)]
struct Candidate {
    block: Option<Arc<Block>>,
    arrived_at: MonotonicTime,
    /// When `block` was set.
    completed_at: Option<Now>,
    timeline: BlockTimeline,
    /// The signer and the parent of each admitted proposal that names the block.
    proposals: BTreeSet<(ValidatorIndex, BlockId)>,
    /// The signatures that have been sent to the verifier.
    charged_signature_count: usize,
    /// The validator that has announced the block with false short IDs.
    false_announcer: Option<ValidatorIndex>,
    verdict: Verdict,
    /// Set once the transactions have passed their check.
    checked: Option<CheckedBlock>,
    /// The block log write that holds the body.
    body_sequence: Option<u64>,
    has_overlay: bool,
    /// Set by the validation, so a block from sync, which is only executed, has none.
    work: u64,
    /// The output with the hash of its result.
    output: Option<(Arc<ExecutionOutput>, Hash)>,
}

struct DecidedBlock {
    key: BlockKey,
    certificate: Certificate,
    decided_at: MonotonicTime,
}

pub(crate) struct BlockPipeline {
    chain: Chain,
    is_state_stale: bool,
    last_commit_at: Option<MonotonicTime>,
    /// Set while the tip is from the disk or a snapshot: the time of its loading.
    tip_loaded_at: Option<Now>,
    candidates: BTreeMap<BlockKey, Candidate>,
    decisions: BTreeMap<Height, DecidedBlock>,
    retired_mismatch: Option<HaltReason>,
    /// When the last of the committed blocks was complete.
    chain_completed_at: MonotonicTime,
    /// The candidates whose status has changed since the last `pop_status`.
    changed_keys: VecDeque<BlockKey>,
    /// The signatures that reconstruction has asked for, until they are sent to the verifier.
    verification_queues: BTreeMap<BlockId, VecDeque<Transaction>>,
    running_signature_count: usize,
    running_execution_count: usize,
    block_log: BlockLogProgress,
    budget: BlockBudget,
    propagator: Propagator,
    store: TransactionStore,
    replay_validator: ReplayValidator,
    /// Whether a block has found `replay_validator` not ready.
    has_deferred_validation: bool,
    /// Own blocks, which are checked in the next event, so that their announcements leave first.
    announced_blocks: Vec<Arc<Block>>,
}

impl Candidate {
    fn set_block(&mut self, block: Arc<Block>, now: Now) {
        self.timeline.reconstructed_at.get_or_insert(now.wall);
        self.completed_at.get_or_insert(now);
        self.block.get_or_insert(block);
    }
}

fn compute_time_limit(context: &Context) -> Duration {
    context.config.consensus.block_work_limit.max(context.block_interval * 3 / 4)
}

fn build_propagator(context: &Context) -> Propagator {
    let (config, topology) = (context.config.propagation.clone(), context.get_topology().clone());
    Propagator::new(config, topology, context.get_topology_index(), context.get_seed())
}

impl BlockPipeline {
    pub(crate) fn new(recent_blocks: Vec<CertifiedBlock>, mempool: &Mempool, context: &Context) -> Self {
        let mut propagator = build_propagator(context);
        recent_blocks.iter().for_each(|certified| propagator.commit_block(certified.block.clone()));
        let chain = Chain::new(context.get_committee(), context.height_window, recent_blocks);
        Self {
            is_state_stale: false,
            tip_loaded_at: chain.get_tip().map(|_| context.now),
            chain,
            last_commit_at: None,
            candidates: BTreeMap::new(),
            decisions: BTreeMap::new(),
            retired_mismatch: None,
            chain_completed_at: MonotonicTime(0),
            changed_keys: VecDeque::new(),
            verification_queues: BTreeMap::new(),
            running_signature_count: 0,
            running_execution_count: 0,
            block_log: BlockLogProgress::new(context),
            budget: BlockBudget::new(compute_time_limit(context), &context.config),
            propagator,
            store: mempool.store.create_reader(),
            replay_validator: mempool.create_validator(),
            has_deferred_validation: false,
            announced_blocks: Vec::new(),
        }
    }

    pub(crate) fn enter_epoch(&mut self, context: &Context) {
        self.chain.enter_epoch(context.get_committee(), context.height_window);
        self.budget.set_time_limit(compute_time_limit(context));
        self.block_log.enter_epoch(context);
        self.propagator = build_propagator(context);
        // The candidates of earlier heights stay: one of them may be the last copy of the last block.
        self.candidates.retain(|key, _| !context.is_in_epoch(key.height));
        self.decisions.retain(|height, _| !context.is_in_epoch(*height));
    }

    pub(crate) fn get_chain(&self) -> &Chain {
        &self.chain
    }

    pub(crate) fn get_next_height(&self) -> Height {
        self.chain.get_next_height()
    }

    pub(crate) fn get_executed_height(&self) -> Height {
        self.chain.get_committed_height()
    }

    pub(crate) fn get_last_commit_time(&self) -> Option<MonotonicTime> {
        self.last_commit_at
    }

    /// Whether the tip is from the disk or a snapshot, so that this process has not seen its commit.
    pub(crate) fn is_tip_loaded(&self) -> bool {
        self.tip_loaded_at.is_some()
    }

    pub(crate) fn get_tip_load_time(&self) -> Option<MonotonicTime> {
        self.tip_loaded_at.map(|now| now.monotonic)
    }

    /// Returns the time since the commit of the tip, which is an estimate if `is_tip_loaded`, and `None` at height 0.
    pub(crate) fn get_commit_gap(&self, context: &Context) -> Option<Duration> {
        let now = context.now.monotonic;
        // A block time ahead of the clock counts as an equal age, because it would otherwise hide a stall at each start.
        let estimate = self.tip_loaded_at.map(|loaded_at| {
            let Now { wall, monotonic } = context.link_delays.read_median_clock(loaded_at);
            wall.get_distance(self.chain.get_tip_time()) + (now - monotonic)
        });
        estimate.or(self.last_commit_at.map(|time| now - time))
    }

    pub(crate) fn get_block_log(&self) -> &BlockLogProgress {
        &self.block_log
    }

    pub(crate) fn get_budget(&self) -> &BlockBudget {
        &self.budget
    }

    /// Whether a restore is about to replace the application state. No block is validated or executed meanwhile.
    pub(crate) fn is_state_stale(&self) -> bool {
        self.is_state_stale
    }

    /// Whether this node takes part in deciding the next height.
    pub(crate) fn is_participating(&self, context: &Context) -> bool {
        context.is_validator() && context.is_in_epoch(self.get_next_height())
    }

    fn track_candidate(&mut self, key: BlockKey, now: Now) -> &mut Candidate {
        let build_candidate = || Candidate { arrived_at: now.monotonic, ..Candidate::default() };
        self.candidates.entry(key).or_insert_with(build_candidate)
    }

    /// A worker names a block without its height, and a false proposal may name it at a second one.
    fn iter_candidates_mut(&mut self, block_id: BlockId) -> impl Iterator<Item = &mut Candidate> {
        self.candidates.iter_mut().filter(move |(key, _)| key.block_id == block_id).map(|entry| entry.1)
    }

    pub(crate) fn get_block(&self, key: BlockKey) -> Option<&Arc<Block>> {
        self.candidates.get(&key)?.block.as_ref()
    }

    pub(crate) fn get_valid_block(&self, key: BlockKey) -> Option<&Arc<Block>> {
        self.candidates.get(&key).filter(|it| matches!(it.verdict, Verdict::Valid { .. }))?.block.as_ref()
    }

    /// Returns the nonces of the valid block of `key` and of its undecided ancestors.
    pub(crate) fn list_checked_blocks(&self, key: BlockKey) -> Vec<&CheckedBlock> {
        let get_parent =
            |child: &&Candidate| self.candidates.get(&BlockKey::from_parent_of(child.block.as_ref()?));
        std::iter::successors(self.candidates.get(&key), get_parent)
            .filter_map(|it| it.checked.as_ref())
            .collect()
    }

    pub(crate) fn iter_undecided_blocks(&self) -> impl Iterator<Item = &Block> {
        let attached_blocks = self.candidates.values().filter_map(|candidate| candidate.block.as_ref());
        attached_blocks.chain(&self.announced_blocks).map(Arc::as_ref)
    }

    /// Returns when a proposal or a certificate first named the block.
    pub(crate) fn get_arrival_time(&self, key: BlockKey) -> Option<MonotonicTime> {
        self.candidates.get(&key).map(|candidate| candidate.arrived_at)
    }

    /// Returns `None` until the block has a verdict.
    pub(crate) fn get_status(&self, key: BlockKey) -> Option<BlockStatus> {
        let candidate = self.candidates.get(&key)?;
        match candidate.verdict {
            Verdict::Valid { fresh_round } => {
                let result_hash = candidate.output.as_ref().map(|(_, result_hash)| *result_hash);
                Some(BlockStatus::Valid { fresh_round, result_hash })
            }
            Verdict::Invalid | Verdict::Orphaned => Some(BlockStatus::Invalid),
            Verdict::Unchecked | Verdict::VerifyingCertificate { .. } => None,
        }
    }

    pub(crate) fn is_invalid_block(&self, key: BlockKey) -> bool {
        self.candidates.get(&key).is_some_and(|candidate| candidate.verdict == Verdict::Invalid)
    }

    /// Returns the present status of a block whose status has changed, so never that of a discarded one.
    pub(crate) fn pop_status(&mut self) -> Option<(BlockKey, BlockStatus)> {
        loop {
            let key = self.changed_keys.pop_front()?;
            if let Some(status) = self.get_status(key) {
                return Some((key, status));
            }
        }
    }

    /// Writes the body to the block log once, and returns the sequence number of that write.
    pub(crate) fn store_body(&mut self, key: BlockKey, context: &mut Context) -> Option<u64> {
        let candidate = self.candidates.get_mut(&key)?;
        let record = BlockRecord::Body(candidate.block.clone()?);
        Some(*candidate.body_sequence.get_or_insert_with(|| self.block_log.write_record(record, context)))
    }

    /// Takes verified proofs. If any is new, returns the history with which the caller enters the latest epoch.
    pub(crate) fn store_change_proofs(
        &mut self,
        proofs: impl IntoIterator<Item = ChangeProof>,
        context: &mut Context,
    ) -> Option<ValidatorHistory> {
        let (mut history, old_epoch) = (None, context.get_committee().epoch);
        for proof in proofs.into_iter().skip_while(|proof| proof.change.epoch != old_epoch) {
            let (history, height) =
                (history.get_or_insert_with(|| context.get_history().clone()), proof.header.height);
            if height < self.get_next_height() || history.add_verified_proof(&proof).is_err() {
                context.halt_node(HaltReason::ConflictingChain { height });
                return None;
            }
            context.record_epoch_end(&proof);
            context.metrics.validator_changes += 1;
            self.block_log.write_record(BlockRecord::ChangeProof(Arc::new(proof)), context);
        }
        history
    }

    pub(crate) fn handle_block_log_sync(&mut self, sequence: u64, now: Now) {
        self.block_log.record_sync(sequence);
        for candidate in self.candidates.values_mut() {
            if candidate.body_sequence.is_some_and(|body_sequence| body_sequence <= sequence) {
                candidate.timeline.body_synced_at.get_or_insert(now.wall);
            }
        }
    }

    pub(crate) fn record_vote_time(&mut self, vote: Vote, now: Now) {
        if let Some(candidate) = BlockKey::from_vote(&vote).and_then(|key| self.candidates.get_mut(&key)) {
            match vote.ballot {
                Ballot::Prevote(_) => candidate.timeline.prevoted_at = Some(now.wall),
                Ballot::Precommit(_) => candidate.timeline.precommitted_at = Some(now.wall),
            }
        }
    }

    pub(crate) fn add_late_precommit(&mut self, signed: SignedVote) {
        self.chain.add_late_precommit(signed);
    }

    /// Adds the counters of the current epoch.
    pub(crate) fn add_counters(&self, counters: &mut Counters) {
        self.propagator.add_counters(counters);
    }
}
