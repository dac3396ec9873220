//! Drives the round machine: votes and certificates in, signed votes and timeouts out.

use std::time::Duration;

use jonquil_consensus::{FIRST_PLAIN_ROUND, Input, Output, RoundMachine, Step};
use jonquil_types::{Ballot, Certificate, MonotonicTime, Round, SignedVote, ValidatorIndex, Vote};

use super::{Engine, HeightState, Task};
use crate::signer::SignedMessage;
use crate::{Message, Misbehavior};

/// A reconstruction counts as progressing for this long after it last gained data: the longest
/// round trip that a repair may need.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(250);
/// The same, when the proposer is down and so nothing more will come from it.
const ORPHAN_PROGRESS_TIMEOUT: Duration = Duration::from_millis(120);

impl Engine {
    /// Begins the height after the chain's tip, whose proposal arrived at `parent_arrived_at`.
    pub(super) fn start_height(&mut self, parent_arrived_at: MonotonicTime) {
        let height = self.chain.get_next_height();
        let machine = RoundMachine::new(height, &self.committee.validators, self.signer.get_state());
        self.current = HeightState::new(machine, parent_arrived_at, self.now.monotonic);
        self.resume_height();
        self.adopt_early_proposals();
        let messages = self.future_messages.take_due_messages(height);
        self.tasks.extend(messages.into_iter().map(|(from, message)| Task::Replay(from, message)));
        self.advance_sync();
    }

    /// Replaces the round machine with one that knows nothing, and drops its pending work.
    pub(super) fn stop_height(&mut self) {
        let (height, now) = (self.chain.get_next_height(), self.now.monotonic);
        let idle_machine = RoundMachine::new(height, &self.committee.validators, &Default::default());
        self.current = HeightState::new(idle_machine, now, now);
        self.tasks.clear();
    }

    /// Tells a new machine what is already known about its height.
    pub(super) fn resume_height(&mut self) {
        let height = self.chain.get_next_height();
        let certificates = self.signer.get_state().lock.iter().chain(&self.highest_certificate);
        let certificates = certificates.filter(|certificate| certificate.vote.height == height).cloned();
        let is_participating = self.is_participating();
        let votes =
            self.signer.get_released_votes(height).into_iter().filter(|_| is_participating).map(Input::Vote);
        self.tasks.extend(certificates.map(Input::Certificate).chain(votes).map(Task::Input));
        self.start_voting();
    }

    /// Enables the round rules, unless the handshake or a restore is incomplete, or the height is decided.
    pub(super) fn start_voting(&mut self) {
        if self.recovery.is_complete(self.executed_height)
            && !self.snapshot_sync.is_restore_unsynced()
            && self.get_certified_height() <= self.executed_height
        {
            self.push_input(Input::Start);
        }
    }

    pub(super) fn handle_vote(&mut self, from: ValidatorIndex, signed: SignedVote) {
        if !self.is_in_epoch(signed.vote.height) {
            return;
        }
        if signed.signer == self.own_index {
            self.check_own_vote(&signed);
        } else {
            self.peers.record_vote(signed, self.now.monotonic);
        }
        let (height, next_height) = (signed.vote.height, self.chain.get_next_height());
        if height < next_height {
            self.chain.add_late_precommit(signed);
        } else if height > next_height {
            self.defer_message(from, height, Message::Votes(vec![signed]));
        } else if !self.is_state_stale() {
            self.push_input(Input::Vote(signed));
            self.record_holder(signed);
            if matches!(signed.vote.ballot, Ballot::Prevote(Some(block_id)) if self.is_invalid_block(block_id))
            {
                self.quarantine_peer(signed.signer, Misbehavior::InvalidBlockVote);
            }
            // The answer counts against the signer's rate limit, which a relay must not use up.
            if from == signed.signer {
                self.answer_nil_precommit(signed);
            }
        }
    }

    pub(super) fn handle_certificate(&mut self, certificate: Certificate) {
        let own_vote = certificate.iter_votes().find(|signed| signed.signer == self.own_index);
        own_vote.inspect(|signed| self.check_own_vote(signed));
        let is_new_commit = self.record_commit_certificate(&certificate);
        if certificate.vote.height == self.chain.get_next_height() && !self.is_state_stale() {
            self.check_certified_votes(&certificate);
            self.push_input(Input::Certificate(certificate));
        } else if is_new_commit {
            self.advance_sync();
        }
    }

    /// Returns whether `certificate` is a commit certificate above all earlier ones.
    pub(super) fn record_commit_certificate(&mut self, certificate: &Certificate) -> bool {
        let is_new =
            certificate.get_decision().is_some() && certificate.vote.height > self.get_certified_height();
        if is_new {
            self.highest_certificate = Some(certificate.clone());
        }
        is_new
    }

    pub(super) fn apply_input(&mut self, input: Input) {
        for output in self.current.machine.handle_input(input) {
            match output {
                Output::RoundStarted(round) => self.handle_round_start(round),
                Output::ScheduleTimeout(step, round) => self.schedule_timeout(step, round),
                Output::CastVote { vote, lock } => self.cast_vote(vote, lock),
                Output::ValidBlock(certificate) => {
                    self.require_certified_block(&certificate);
                    self.share_valid_certificate(certificate);
                }
                Output::Decided(certificate) => {
                    self.current.decided_at = Some(self.now.monotonic);
                    if self.record_commit_certificate(&certificate) {
                        self.send_commit_to_next_proposer(&certificate);
                    }
                    self.require_certified_block(&certificate);
                }
                Output::Equivocation(evidence) => self.handle_equivocation(evidence),
            }
        }
        self.expire_failed_steps();
    }

    /// Ends each wait that is unlikely to yield a quorum for a block.
    fn expire_failed_steps(&mut self) {
        let round = self.current.machine.get_round();
        let steps = self.current.deadlines.keys().copied();
        let failed_steps: Vec<_> =
            steps.filter(|step| round < FIRST_PLAIN_ROUND && self.has_step_failed(*step)).collect();
        for step in failed_steps {
            self.current.deadlines.remove(&step);
            self.push_input(Input::Timeout(step, round));
        }
    }

    /// A quarantined validator without a vote counts as nil, which is a vote that it could have cast.
    fn has_step_failed(&self, step: Step) -> bool {
        let (machine, validators) = (&self.current.machine, &self.committee.validators);
        let nil = if step == Step::Precommit { Ballot::Precommit(None) } else { Ballot::Prevote(None) };
        let mut nil_count = machine.count_ballots(nil);
        if nil_count > 0 {
            let quarantined = self.peer_table.get_quarantined_peers().keys();
            let peers = quarantined.filter_map(|peer| self.peer_table.find_index(*peer));
            nil_count += peers
                .filter(|peer| {
                    self.peer_table.is_validator(*peer) && !machine.has_vote(*peer, nil.get_kind())
                })
                .count();
        }
        nil_count > validators.get_count() - validators.get_quorum()
            || step == Step::Prevote && self.has_split_proposal()
    }

    fn handle_round_start(&mut self, round: Round) {
        self.current.deadlines.clear();
        if round > Round(0) {
            self.increment_counter("failed_rounds");
            self.discard_failed_proposals();
            self.send_valid_certificate_to_proposer(round);
        }
    }

    fn schedule_timeout(&mut self, step: Step, round: Round) {
        let mut start = self.now.monotonic;
        if step == Step::Propose {
            // The parent's time is not used here, so that a skewed clock cannot shorten the wait.
            start = start.max(self.current.parent_arrived_at + self.block_interval);
        } else if let Some(deadline) = self.get_relay_deadline() {
            // Otherwise lying relays could fail a round by withholding honest votes until the timeout.
            start = start.max(deadline);
        }
        self.current.deadlines.insert(step, start + self.config.consensus.get_timeout(step, round));
        if step == Step::Propose {
            self.current.propose_deadline = self.current.deadlines[&step];
            self.check_round_timeouts();
        }
    }

    pub(super) fn check_round_timeouts(&mut self) {
        self.adjust_propose_deadline();
        let (now, round) = (self.now.monotonic, self.current.machine.get_round());
        let expired = self.current.deadlines.extract_if(.., |_, deadline| *deadline <= now);
        self.tasks.extend(expired.map(|(step, _)| Task::Input(Input::Timeout(step, round))));
    }

    /// Ends the wait for a proposer that is down, and extends it while a reconstruction progresses.
    fn adjust_propose_deadline(&mut self) {
        let (machine, now) = (&self.current.machine, self.now.monotonic);
        if machine.get_step() != Step::Propose || !self.current.deadlines.contains_key(&Step::Propose) {
            return;
        }
        let round = machine.get_round();
        let proposer = self.chain.get_next_schedule().get_proposer(round);
        let is_proposer_down = round < FIRST_PLAIN_ROUND && !self.peers.get_reachable()[proposer.to_usize()];
        let progress_at = self.find_proposal(round).map(|proposal| self.get_last_progress(proposal.block_id));
        let (earliest, latest) = (
            self.current.propose_deadline,
            self.current.propose_deadline + self.config.consensus.propose_extension,
        );
        let deadline = match progress_at {
            None if is_proposer_down => now,
            None => earliest,
            Some(time) if is_proposer_down => (time + ORPHAN_PROGRESS_TIMEOUT).min(latest),
            Some(time) => (time + PROGRESS_TIMEOUT).clamp(earliest, latest),
        };
        self.current.deadlines.insert(Step::Propose, deadline);
    }

    fn cast_vote(&mut self, vote: Vote, lock: Option<Certificate>) {
        if self.config.is_above_halt_height(vote.height) {
            return;
        }
        let mut block_log_sequence = self.block_log.last_commit;
        if let Ballot::Precommit(Some(decision)) = vote.ballot {
            let Some(body_sequence) = self.store_body(decision.block_id) else { return };
            block_log_sequence = block_log_sequence.max(body_sequence);
            self.current.precommitted_block_id.get_or_insert(decision.block_id);
        }
        self.signer.sign_vote(vote, lock, block_log_sequence);
    }

    pub(super) fn send_signed_message(&mut self, message: SignedMessage) {
        match message {
            // Its epoch ended during the fsync.
            SignedMessage::Vote(signed) if !self.is_in_epoch(signed.vote.height) => {}
            SignedMessage::Vote(signed) => {
                self.last_vote_height = signed.vote.height;
                self.record_vote_time(signed.vote);
                self.send_own_vote(signed);
                self.handle_vote(self.own_index, signed);
                // Only now, so that the prevote's fsync does not queue behind the body on the disk.
                if let Ballot::Prevote(Some(block_id)) = signed.vote.ballot {
                    self.store_body(block_id);
                }
            }
            SignedMessage::Proposal(signed, encoded, block) => {
                self.send_own_proposal(signed, *encoded, block)
            }
        }
    }
}
