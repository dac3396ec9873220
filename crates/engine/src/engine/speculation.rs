//! The life of a block at this node: validation, execution into an overlay, then commit or discard.

use std::sync::Arc;

use jonquil_consensus::{BlockStatus, Input, Step};
use jonquil_types::{
    Ballot, Block, BlockId, BlockRecord, BlockTimeline, Certificate, CertifiedBlock, ChangeProof,
    ExecutionOutput, Height, MonotonicTime, NodePhase, Now, Round, Vote,
};

use super::{Engine, Task};
use crate::block_budget::WorkTimer;
use crate::complaints::Observation;
use crate::{Action, ExecutionJob, HaltReason};

/// Commits pause while this many block log writes are not durable, which bounds the disk's queue.
const MAX_UNSYNCED_WRITES: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Unchecked,
    VerifyingCertificate,
    Valid { fresh_round: Option<Round> },
    Invalid,
}

/// An undecided block that a proposal or a certificate names.
pub(super) struct Candidate {
    pub(super) block: Option<Arc<Block>>,
    pub(super) arrived_at: MonotonicTime,
    /// When `block` was set.
    completed_at: Option<Now>,
    pub(super) timeline: BlockTimeline,
    verdict: Verdict,
    /// The block log write that holds the body.
    body_sequence: Option<u64>,
    has_overlay: bool,
    work_timer: WorkTimer,
    output: Option<Arc<ExecutionOutput>>,
}

impl Engine {
    pub(super) fn track_candidate(&mut self, height: Height, block_id: BlockId) -> &mut Candidate {
        self.candidates.entry((height, block_id)).or_insert_with(|| Candidate {
            block: None,
            arrived_at: self.now.monotonic,
            completed_at: None,
            timeline: BlockTimeline::default(),
            verdict: Verdict::Unchecked,
            body_sequence: None,
            has_overlay: false,
            work_timer: WorkTimer::default(),
            output: None,
        })
    }

    fn get_candidate_mut(&mut self, block_id: BlockId) -> Option<&mut Candidate> {
        self.candidates.get_mut(&(self.chain.get_next_height(), block_id))
    }

    /// Applies `update` to the work timer of `block_id`, whatever its height.
    pub(super) fn update_work_timer(
        &mut self,
        block_id: BlockId,
        update: impl Fn(&mut WorkTimer, MonotonicTime),
    ) {
        for (_, candidate) in self.candidates.iter_mut().filter(|(key, _)| key.1 == block_id) {
            update(&mut candidate.work_timer, self.now.monotonic);
        }
    }

    pub(super) fn get_candidate_block(&self, block_id: BlockId) -> Option<&Arc<Block>> {
        self.candidates.get(&(self.chain.get_next_height(), block_id))?.block.as_ref()
    }

    /// Takes a block whose transaction signatures are verified or that is decided.
    pub(super) fn attach_block(&mut self, block: Arc<Block>) {
        let (height, block_id) = (block.get_height(), block.get_id());
        let Some(candidate) = self.candidates.get_mut(&(height, block_id)) else { return };
        candidate.timeline.reconstructed_at.get_or_insert(self.now.wall);
        candidate.completed_at.get_or_insert(self.now);
        candidate.block.get_or_insert(block);
        self.advance_candidate(block_id);
    }

    /// Takes a block of the next height that did not come through the propagator.
    pub(super) fn insert_block(&mut self, block: Arc<Block>) {
        self.track_candidate(block.get_height(), block.get_id());
        self.propagator.insert_block(block.clone());
        self.attach_block(block);
    }

    /// Keeps a body from the block log if this validator is locked on it.
    pub(super) fn restore_undecided_block(&mut self, block: Arc<Block>) {
        if self.current.machine.needs_block(block.get_id()) {
            self.insert_block(block);
        }
    }

    /// Starts whatever a held block of the next height is ready for. An early block waits for its parent.
    pub(super) fn advance_candidate(&mut self, block_id: BlockId) {
        let decision = self.current.machine.get_commit_certificate().and_then(Certificate::get_decision);
        let Some(block) = self.get_candidate_block(block_id).cloned() else { return };
        if decision.is_some_and(|decision| decision.block_id == block_id) {
            if block.get_header().parent_id != self.chain.get_tip_id() {
                return self.halt_node(HaltReason::ConflictingChain { height: block.get_height() });
            }
            // A decided block needs no verdict: honest validators have checked it.
            self.start_execution(block_id);
        } else if decision.is_none() && self.is_participating() {
            self.start_validation(&block);
        }
    }

    fn start_validation(&mut self, block: &Block) {
        let block_id = block.get_id();
        let Some(candidate) = self.get_candidate_mut(block_id).filter(|it| it.verdict == Verdict::Unchecked)
        else {
            return;
        };
        candidate.verdict = Verdict::VerifyingCertificate;
        // A change is rare and costs at most one batch of signatures, so it needs no other thread.
        let change = block.get_metadata().validator_change.as_ref();
        if !self.chain.is_valid_child(block)
            || self.mempool.check_block(block).is_err()
            || change.is_some_and(|signed| signed.verify_approvals(&self.committee).is_err())
        {
            return self.reject_candidate(block.get_height(), block_id);
        }
        match block.get_metadata().certificate.clone() {
            // The usual case, which saves the prevote two hand-offs between threads.
            Some(certificate) if self.chain.has_all_signatures(&certificate) => {
                self.finish_validation(block_id, certificate.check_signers(&self.committee).is_ok());
            }
            Some(certificate) => self.actions.push(Action::VerifyCertificate { block_id, certificate }),
            None => self.finish_validation(block_id, true),
        }
    }

    pub(super) fn finish_validation(&mut self, block_id: BlockId, is_certificate_valid: bool) {
        let height = self.chain.get_next_height();
        let Some(candidate) = self.candidates.get_mut(&(height, block_id)) else { return };
        let (Verdict::VerifyingCertificate, Some(block)) = (candidate.verdict, &candidate.block) else {
            return;
        };
        if !is_certificate_valid {
            return self.reject_candidate(height, block_id);
        }
        let arrival_time = candidate.timeline.first_shard_at.unwrap_or(self.now.wall);
        let is_timely = self.chain.is_timely_child(block.get_header(), arrival_time);
        candidate.verdict = Verdict::Valid { fresh_round: is_timely.then_some(block.get_header().round) };
        self.report_status(block_id);
        self.start_execution(block_id);
    }

    pub(super) fn reject_candidate(&mut self, height: Height, block_id: BlockId) {
        if let Some(candidate) = self.candidates.get_mut(&(height, block_id)) {
            candidate.verdict = Verdict::Invalid;
            self.increment_counter("invalid_blocks");
            if height == self.chain.get_next_height() {
                self.quarantine_prevoters(block_id);
            }
            self.report_status(block_id);
        }
    }

    pub(super) fn is_invalid_block(&self, block_id: BlockId) -> bool {
        let candidate = self.candidates.get(&(self.chain.get_next_height(), block_id));
        candidate.is_some_and(|candidate| candidate.verdict == Verdict::Invalid)
    }

    /// Tells the round machine what is known about a block of the next height.
    pub(super) fn report_status(&mut self, block_id: BlockId) {
        let Some(candidate) = self.get_candidate_mut(block_id) else { return };
        let result_hash = candidate.output.as_ref().map(|output| output.result.compute_hash());
        let status = match candidate.verdict {
            Verdict::Valid { fresh_round } => BlockStatus::Valid { fresh_round, result_hash },
            Verdict::Invalid => BlockStatus::Invalid,
            Verdict::Unchecked | Verdict::VerifyingCertificate => return,
        };
        self.push_input(Input::Block(block_id, status));
    }

    fn start_execution(&mut self, block_id: BlockId) {
        let now = self.now.monotonic;
        if let Some(candidate) = self.get_candidate_mut(block_id).filter(|candidate| !candidate.has_overlay)
            && let Some(block) = candidate.block.clone()
        {
            candidate.has_overlay = true;
            candidate.work_timer.begin_job(now);
            self.actions.push(Action::Execute(ExecutionJob::Execute(block)));
        }
    }

    /// Writes the body to the block log once, and returns the sequence number of that write.
    pub(super) fn store_body(&mut self, block_id: BlockId) -> Option<u64> {
        let candidate = self.get_candidate_mut(block_id)?;
        let sequence = match (candidate.body_sequence, candidate.block.clone()?) {
            (Some(sequence), _) => sequence,
            (None, block) => self.write_block_log(BlockRecord::Body(block)),
        };
        self.get_candidate_mut(block_id)?.body_sequence = Some(sequence);
        Some(sequence)
    }

    pub(super) fn handle_execution(&mut self, block_id: BlockId, output: Arc<ExecutionOutput>) {
        let key = (self.chain.get_next_height(), block_id);
        if let Some(candidate) = self.candidates.get_mut(&key).filter(|candidate| candidate.has_overlay) {
            let work_time = candidate.work_timer.end_job(self.now.monotonic);
            // A block that came without a proposal says nothing about the cost of reconstruction.
            if let (Some(block), Some(_)) = (&candidate.block, candidate.timeline.first_shard_at) {
                self.block_budget.record_block(block.get_transactions().len(), work_time);
            }
            candidate.timeline.executed_at = Some(self.now.wall);
            candidate.output = Some(output);
            self.report_status(block_id);
        }
    }

    pub(super) fn handle_block_log_sync(&mut self, sequence: u64) {
        self.block_log.synced = self.block_log.synced.max(sequence);
        for candidate in self.candidates.values_mut() {
            if candidate.body_sequence.is_some_and(|body_sequence| body_sequence <= sequence) {
                candidate.timeline.body_synced_at.get_or_insert(self.now.wall);
            }
        }
        self.advance_sync();
    }

    pub(super) fn record_vote_time(&mut self, vote: Vote) {
        let key = vote.ballot.get_block_id().map(|block_id| (vote.height, block_id));
        if let Some(candidate) = key.and_then(|key| self.candidates.get_mut(&key)) {
            match vote.ballot {
                Ballot::Prevote(_) => candidate.timeline.prevoted_at = Some(self.now.wall),
                Ballot::Precommit(_) => candidate.timeline.precommitted_at = Some(self.now.wall),
            }
        }
    }

    pub(super) fn discard_candidate(&mut self, key @ (height, block_id): (Height, BlockId)) {
        if height == self.chain.get_next_height() {
            self.current.machine.forget_block(block_id);
            self.tasks.retain(|task| !matches!(task, Task::Input(Input::Block(id, _)) if *id == block_id));
        }
        if self.candidates.remove(&key).is_some_and(|candidate| candidate.has_overlay) {
            self.increment_counter("discarded_overlays");
            self.actions.push(Action::Execute(ExecutionJob::Discard(block_id)));
        }
    }

    pub(super) fn is_block_log_congested(&self) -> bool {
        self.block_log.written - self.block_log.synced >= MAX_UNSYNCED_WRITES
    }

    /// Commits the decided block once it is executed, and returns whether it did.
    pub(super) fn try_commit(&mut self) -> bool {
        let Some(certificate) = self.current.machine.get_commit_certificate() else { return false };
        let (height, Some(decision)) = (certificate.vote.height, certificate.get_decision()) else {
            return false;
        };
        let key = (height, decision.block_id);
        let Some(Candidate { block: Some(block), output: Some(output), arrived_at, timeline, .. }) = self
            .candidates
            .get(&key)
            .filter(|_| !self.is_block_log_congested() && !self.config.is_above_halt_height(height))
        else {
            return false;
        };
        let local = output.result.compute_hash();
        if local != decision.result_hash {
            self.halt_node(HaltReason::ResultMismatch { height, local, certified: decision.result_hash });
            return false;
        }
        let certified = CertifiedBlock { block: block.clone(), certificate: certificate.clone() };
        let timeline = timeline.clone().with_commit(&certified, self.now.wall);
        let (output, arrived_at, round) = (output.clone(), *arrived_at, timeline.round);

        let observation = self.candidates.remove(&key).and_then(|it| self.observe_commit(&it, round));
        self.quarantine_wrong_results(&certified.certificate);
        self.complaints.record_block(&certified.block, observation, &self.mempool);
        self.actions.push(Action::Execute(ExecutionJob::Commit(certified.clone())));
        self.actions.push(Action::RecordTimeline(timeline));
        self.append_to_chain(certified, Some(output));
        self.current.machine.iter_precommits(round).for_each(|signed| self.chain.add_late_precommit(signed));
        self.executed_height = height;
        self.last_commit_at = Some(self.now.monotonic);
        self.start_height(arrived_at);
        true
    }

    /// Returns `None` unless this validator took part in `commit_round` and another one built the block.
    fn observe_commit(&self, candidate: &Candidate, commit_round: Round) -> Option<Observation> {
        let (header, completed_at) = (candidate.block.as_ref()?.get_header(), candidate.completed_at?);
        let machine = &self.current.machine;
        // Liars alone can make a round fail after its prevotes, which is not the fault of the proposer.
        let nil_prevotes =
            machine.iter_prevotes(header.round).filter(|it| it.vote.ballot == Ballot::Prevote(None));
        let is_attributable = header.round == commit_round
            || nil_prevotes.count() > self.committee.validators.get_fault_tolerance();
        let is_observed = is_attributable
            && header.proposer != self.own_index
            && candidate.timeline.first_shard_at.is_some()
            && machine.is_started()
            && machine.get_round() == commit_round
            && self.get_phase() == NodePhase::Active;
        let due_at =
            self.current.propose_deadline - self.config.consensus.get_timeout(Step::Propose, commit_round);
        is_observed.then(|| Observation {
            completed_at,
            delay: (header.round == commit_round).then(|| completed_at.monotonic - due_at),
            transaction_limit: self.block_budget.get_transaction_limit(header.round),
        })
    }

    pub(super) fn append_to_chain(
        &mut self,
        certified: CertifiedBlock,
        output: Option<Arc<ExecutionOutput>>,
    ) {
        self.add_change_proofs(Vec::from_iter(ChangeProof::from_block(&certified)));
        self.block_log.last_commit =
            self.write_block_log(BlockRecord::Commit { certified: certified.clone(), output });
        self.mempool.begin_commit(certified.block.clone());
        self.propagator.commit_block(certified.block.clone());
        self.chain.append_block(certified);
        self.catch_up.record_advance(self.now.monotonic);
    }
}
