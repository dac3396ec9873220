//! Drives the round machine: votes, certificates and verdicts in, signed votes out.

use jonquil_consensus::{BlockStatus, Input, Output};
use jonquil_propagation::BlockKey;
use jonquil_types::{Ballot, Certificate, Round, SignedVote, ValidatorIndex, Vote};

use super::{Consensus, Parts};
use crate::signer::SignedMessage;
use crate::{Message, Misbehavior};

impl Consensus {
    pub(crate) fn handle_votes(&mut self, from: ValidatorIndex, votes: Vec<SignedVote>, parts: &mut Parts) {
        super::misbehavior::check_received_evidence(&votes, parts.context);
        votes.into_iter().for_each(|signed| self.handle_vote(from, signed, parts));
    }

    pub(crate) fn handle_relay_vote(&mut self, from: ValidatorIndex, signed: SignedVote, parts: &mut Parts) {
        if signed.signer == from && parts.context.is_in_epoch(signed.vote.height) {
            self.relay_vote(signed, parts.context);
        }
        self.handle_vote(from, signed, parts);
    }

    fn handle_vote(&mut self, from: ValidatorIndex, signed: SignedVote, parts: &mut Parts) {
        let (height, next_height) = (signed.vote.height, parts.pipeline.get_next_height());
        if !parts.context.is_in_epoch(height) {
            return;
        }
        if signed.signer == parts.context.get_own_index() {
            self.check_own_vote(&signed, parts);
        } else {
            parts.context.peers.record_vote(signed, parts.context.now.monotonic);
        }
        if height < next_height {
            parts.pipeline.add_late_precommit(signed);
        } else if height > next_height {
            self.defer_message(from, height, Message::Votes(vec![signed]), parts.context);
        } else if !parts.pipeline.is_state_stale() {
            self.count_vote(from, signed, parts);
        }
    }

    fn count_vote(&mut self, from: ValidatorIndex, signed: SignedVote, parts: &mut Parts) {
        self.current.inputs.push_back(Input::Vote(signed));
        if (self.get_round()..=self.get_round() + 1).contains(&signed.vote.round) {
            parts.pipeline.add_holder(signed, parts.mempool, parts.context);
        }
        if let Ballot::Prevote(Some(block_id)) = signed.vote.ballot
            && parts.pipeline.is_invalid_block(self.current.get_key(block_id))
        {
            parts.context.quarantine_peer(signed.signer, Misbehavior::InvalidBlockVote);
        }
        // The answer counts against the signer's rate limit, which a relay must not use up.
        if from == signed.signer {
            self.answer_nil_precommit(signed, parts.context);
        }
    }

    pub(crate) fn handle_certificate(&mut self, certificate: Certificate, parts: &mut Parts) {
        let own_vote = certificate.iter_votes().find(|signed| signed.signer == parts.context.get_own_index());
        own_vote.inspect(|signed| self.check_own_vote(signed, parts));
        parts.context.record_commit_certificate(&certificate);
        if certificate.vote.height == self.current.height && !parts.pipeline.is_state_stale() {
            self.check_certified_votes(&certificate, parts.context);
            self.current.inputs.push_back(Input::Certificate(certificate));
        }
    }

    pub(super) fn handle_block_status(&mut self, key: BlockKey, status: BlockStatus, parts: &mut Parts) {
        if key.height == self.current.height {
            if status == BlockStatus::Invalid {
                self.quarantine_prevoters(key.block_id, parts.context);
            }
            self.apply_input(Input::Block(key.block_id, status), parts);
        }
    }

    pub(super) fn apply_input(&mut self, input: Input, parts: &mut Parts) {
        for output in self.current.machine.handle_input(input) {
            match output {
                Output::RoundStarted(round) => self.handle_round_start(round, parts),
                Output::ScheduleTimeout(step, round) => self.schedule_timeout(step, round, parts),
                Output::CastVote { vote, lock } => self.cast_vote(vote, lock, parts),
                Output::ValidBlock(certificate) => {
                    parts.pipeline.require_block(&certificate, parts.mempool, parts.context);
                    self.share_valid_certificate(certificate.vote.round, parts.context);
                }
                Output::Decided(certificate) => {
                    if parts.context.record_commit_certificate(&certificate) {
                        super::liveness::send_commit_to_next_proposer(&certificate, parts);
                    }
                    parts.pipeline.require_block(&certificate, parts.mempool, parts.context);
                }
                Output::Equivocation(evidence) => self.handle_equivocation(evidence, parts.context),
            }
        }
        self.expire_failed_steps(parts.context);
    }

    fn handle_round_start(&mut self, round: Round, parts: &mut Parts) {
        self.current.deadlines.clear();
        if round > Round(0) {
            parts.context.metrics.failed_rounds += 1;
            let position = (self.current.height, self.get_round());
            self.retain_proposals(|proposal| (proposal.height, proposal.round) >= position, parts);
            self.send_valid_certificate_to_proposer(round, parts);
        }
    }

    fn cast_vote(&mut self, vote: Vote, lock: Option<Certificate>, parts: &mut Parts) {
        if parts.context.config.is_above_halt_height(vote.height) {
            return;
        }
        let mut block_log_sequence = parts.pipeline.get_block_log().get_commit_sequence();
        if let Ballot::Precommit(Some(decision)) = vote.ballot {
            let key = self.current.get_key(decision.block_id);
            let Some(body_sequence) = parts.pipeline.store_body(key, parts.context) else { return };
            block_log_sequence = block_log_sequence.max(body_sequence);
            self.current.precommitted_block_id.get_or_insert(decision.block_id);
        }
        self.signer.sign_vote(vote, lock, block_log_sequence);
    }

    pub(super) fn send_signed_message(&mut self, message: SignedMessage, parts: &mut Parts) {
        match message {
            // Its epoch ended during the fsync.
            SignedMessage::Vote(signed) if !parts.context.is_in_epoch(signed.vote.height) => {}
            SignedMessage::Vote(signed) => {
                self.last_vote_height = signed.vote.height;
                parts.pipeline.record_vote_time(signed.vote, parts.context.now);
                self.send_own_vote(signed, parts);
                self.handle_vote(parts.context.get_own_index(), signed, parts);
                // Only now, so that the prevote's fsync does not queue behind the body on the disk.
                if let Ballot::Prevote(Some(block_id)) = signed.vote.ballot {
                    parts
                        .pipeline
                        .store_body(BlockKey { height: signed.vote.height, block_id }, parts.context);
                }
            }
            SignedMessage::Proposal(signed, encoded, block) => {
                self.send_own_proposal(signed, *encoded, block, parts)
            }
        }
    }
}
