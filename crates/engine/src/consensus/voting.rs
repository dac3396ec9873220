//! Drives the round machine: votes, certificates and verdicts in, signed votes out.

use std::collections::BTreeMap;

use jonquil_consensus::{BlockStatus, Input, Output};
use jonquil_propagation::BlockKey;
use jonquil_types::{Ballot, Certificate, Decision, Height, Lock, Round, SignedVote, ValidatorIndex, Vote};

use super::{Consensus, Parts};
use crate::context::Context;
use crate::signer::SignedMessage;
use crate::{Message, Misbehavior};

/// Stores the body, and returns the lock with the sequence number of that write.
fn prepare_lock(certificate: Certificate, decision: Decision, parts: &mut Parts) -> Option<(Lock, u64)> {
    let key = BlockKey { height: certificate.vote.height, block_id: decision.block_id };
    let parent_id = parts.pipeline.get_block(key)?.get_header().parent_id;
    let undecided_parent_id = (key.height > parts.pipeline.get_next_height()).then_some(parent_id);
    Some((
        Lock { certificate, decision, undecided_parent_id },
        parts.pipeline.store_body(key, parts.context)?,
    ))
}

impl Consensus {
    pub(crate) fn handle_votes(&mut self, from: ValidatorIndex, votes: Vec<SignedVote>, parts: &mut Parts) {
        super::misbehavior::check_received_evidence(&votes, parts.context);
        for votes in votes.chunk_by(|left, right| left.vote.height == right.vote.height) {
            self.handle_height_votes(from, votes, parts);
        }
    }

    pub(crate) fn handle_relay_vote(&mut self, from: ValidatorIndex, signed: SignedVote, parts: &mut Parts) {
        if signed.signer == from && parts.context.is_in_epoch(signed.vote.height) {
            self.relay_vote(signed, parts);
        }
        self.handle_height_votes(from, &[signed], parts);
    }

    /// `votes` are of one height.
    fn handle_height_votes(&mut self, from: ValidatorIndex, votes: &[SignedVote], parts: &mut Parts) {
        let height = votes[0].vote.height;
        if !parts.context.is_in_epoch(height) {
            return;
        }
        self.record_relayed_votes(from, votes, parts.context);
        let is_deferred = self.defer_message(from, height, || Message::Votes(votes.to_vec()), parts);
        for &signed in votes {
            if signed.signer == parts.context.get_own_index() {
                self.check_own_vote(&signed, parts);
                self.record_returned_vote(from, signed);
            } else if parts.context.peers.record_vote(signed, parts.context.now.monotonic) {
                self.vote_forwarding.forward_vote(from, signed, parts.context);
            }
            if height < parts.pipeline.get_next_height() {
                parts.pipeline.add_late_precommit(signed);
            } else if !is_deferred && !parts.pipeline.is_state_stale() {
                self.count_vote(signed, parts);
            }
        }
    }

    /// Applies `input` if `height` is in the window.
    fn push_input(&mut self, height: Height, input: Input, parts: &mut Parts) {
        if height == self.current.height {
            self.current.inputs.push_back(input)
        } else {
            self.apply_later_input(height, input, parts)
        }
    }

    fn count_vote(&mut self, signed: SignedVote, parts: &mut Parts) {
        let height = signed.vote.height;
        self.push_input(height, Input::Vote(signed), parts);
        if self.get_plausible_rounds(height).contains(&signed.vote.round) {
            parts.pipeline.add_holder(signed, parts.context);
        }
        if let Ballot::Prevote(Some(block_id)) = signed.vote.ballot
            && parts.pipeline.is_invalid_block(BlockKey { height, block_id })
        {
            parts.context.quarantine_peer(signed.signer, Misbehavior::InvalidBlockVote);
        }
        if height == self.current.height {
            self.answer_nil_precommit(signed, parts.context);
        }
    }

    pub(crate) fn handle_peer_certificate(
        &mut self,
        from: ValidatorIndex,
        certificate: Certificate,
        parts: &mut Parts,
    ) {
        if parts.context.is_group_peer(from) {
            self.certificate_backup.record_delivery(&certificate.vote);
        }
        self.handle_certificate(certificate, parts);
    }

    pub(crate) fn handle_certificate(&mut self, certificate: Certificate, parts: &mut Parts) {
        let own_vote = certificate.iter_votes().find(|signed| signed.signer == parts.context.get_own_index());
        own_vote.inspect(|signed| self.check_own_vote(signed, parts));
        parts.context.record_commit_certificate(&certificate);
        if !parts.pipeline.is_state_stale() {
            self.check_certified_votes(&certificate, parts.context);
            self.push_input(certificate.vote.height, Input::Certificate(certificate), parts);
        }
    }

    pub(super) fn handle_block_status(&mut self, key: BlockKey, status: BlockStatus, parts: &mut Parts) {
        if key.height == self.current.height {
            if parts.pipeline.is_invalid_block(key) {
                self.quarantine_prevoters(key.block_id, parts.context);
            } else if status == BlockStatus::Invalid && self.iter_round_proposals().any(|it| it == key) {
                // The proposal misstates the parent. Honest validators may have prevoted the block on a lost branch.
                parts.context.metrics.invalid_blocks += 1;
            }
            self.apply_input(Input::Block(key.block_id, status), parts);
        }
    }

    pub(super) fn apply_input(&mut self, input: Input, parts: &mut Parts) {
        for output in self.current.machine.handle_input(input) {
            self.handle_output(output, parts);
        }
        self.expire_failed_steps(parts.context);
    }

    /// The machine of a later height is not started, so it reports only certificates and evidence.
    pub(super) fn apply_later_input(&mut self, height: Height, input: Input, parts: &mut Parts) {
        let outputs = self.get_height_mut(height).map(|state| state.machine.handle_input(input));
        outputs.into_iter().flatten().for_each(|output| self.handle_output(output, parts));
    }

    pub(super) fn handle_output(&mut self, output: Output, parts: &mut Parts) {
        match output {
            Output::RoundStarted(round) => self.handle_round_start(round, parts),
            Output::ScheduleTimeout(step, round) => {
                self.schedule_timeout(step, round - self.current.machine.get_first_round().0, parts)
            }
            Output::CastVote { vote, lock } => _ = self.cast_vote(vote, lock, parts),
            Output::ValidBlock(certificate) => {
                parts.pipeline.require_block(&certificate, parts.context);
                if certificate.vote.height == self.current.height {
                    self.share_valid_certificate(certificate.vote.round, parts.context);
                }
            }
            Output::Decided(certificate) => {
                let Vote { height, round, .. } = certificate.vote;
                parts.context.peers.record_missed_votes(height, round, parts.context.now.monotonic);
                let has_child = self.proposals.iter().any(|signed| signed.proposal.height > height);
                if parts.context.record_commit_certificate(&certificate) && !has_child {
                    super::liveness::send_commit_to_next_proposer(&certificate, parts);
                }
                parts.pipeline.require_block(&certificate, parts.context);
            }
            Output::Equivocation(evidence) => self.handle_equivocation(evidence, parts.context),
        }
    }

    fn handle_round_start(&mut self, round: Round, parts: &mut Parts) {
        self.current.deadlines.clear();
        if round > self.current.machine.get_first_round() {
            parts.context.metrics.failed_rounds += 1;
            parts.context.peers.record_missed_votes(
                self.current.height,
                round - 1,
                parts.context.now.monotonic,
            );
            self.report_split_results(round - 1, parts.context);
            let position = (self.current.height, self.get_round());
            self.retain_proposals(|proposal| (proposal.height, proposal.round) >= position, parts);
            self.send_valid_certificate_to_proposer(parts);
        }
    }

    /// Names the signers of each result if the precommits of the failed `round` have several.
    fn report_split_results(&self, round: Round, context: &Context) {
        let (mut signers, validators) = (BTreeMap::<_, Vec<_>>::new(), &context.get_committee().validators);
        for SignedVote { vote, signer, .. } in self.current.machine.iter_precommits(round) {
            if let Ballot::Precommit(Some(decision)) = vote.ballot {
                let name = validators.get_validator(signer).map(|validator| &validator.name);
                signers.entry(decision.result_hash.to_string()).or_default().extend(name);
            }
        }
        if signers.len() > 1 {
            tracing::warn!(
                "the precommits of height {} have different results: {signers:?}",
                self.current.height
            );
        }
    }

    /// `quorum` accompanies a precommit for a block. Returns whether the vote was signed.
    pub(super) fn cast_vote(&mut self, vote: Vote, quorum: Option<Certificate>, parts: &mut Parts) -> bool {
        if parts.context.config.is_above_halt_height(vote.height) || !self.signer.can_vote(&vote) {
            return false;
        }
        let lock = match vote.ballot {
            Ballot::Precommit(Some(decision)) => {
                let Some(lock) = quorum.and_then(|quorum| prepare_lock(quorum, decision, parts)) else {
                    return false;
                };
                Some(lock)
            }
            _ => None,
        };
        self.signer.sign_vote(vote, lock);
        true
    }

    pub(super) fn send_signed_message(&mut self, message: SignedMessage, parts: &mut Parts) {
        match message {
            // Its epoch ended during the fsync.
            SignedMessage::Vote(signed) if !parts.context.is_in_epoch(signed.vote.height) => {}
            SignedMessage::Vote(signed) => {
                self.last_vote_height = self.last_vote_height.max(signed.vote.height);
                parts.pipeline.record_vote_time(signed.vote, parts.context.now);
                self.send_own_vote(signed, parts);
                self.handle_height_votes(parts.context.get_own_index(), &[signed], parts);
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
