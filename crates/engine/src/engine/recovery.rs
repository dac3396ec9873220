//! The start-up handshake. A node cannot tell from its own disk that the disk was rolled back, so it
//! asks a quorum what they hold from it before it signs or serves.

use std::collections::BTreeSet;
use std::time::Duration;

use jonquil_types::{
    Epoch, Hash, Height, MonotonicTime, SignedProposal, SignedVote, ValidatorIndex, hash_value,
};

use super::Engine;
use super::liveness::CERTIFICATE_LIMIT;
use crate::{ChallengeAnswer, Message};

const CHALLENGE_INTERVAL: Duration = Duration::from_millis(300);
/// After this long a node whose log shows no rollback counts itself toward the quorum of answers, so
/// that it restarts without an operator while `f` others are down.
const SELF_ANSWER_DELAY: Duration = Duration::from_secs(2);

pub(super) enum Recovery {
    Handshake(Handshake),
    /// The node must commit this height before it signs or serves.
    CatchingUpTo(Height),
}

pub(super) struct Handshake {
    challenge: Hash,
    started_at: MonotonicTime,
    last_sent_at: MonotonicTime,
    responders: BTreeSet<ValidatorIndex>,
}

impl Recovery {
    pub(super) fn new(seed: u64, now: MonotonicTime) -> Self {
        Self::Handshake(Handshake {
            challenge: hash_value("challenge", &seed),
            started_at: now,
            last_sent_at: now,
            responders: BTreeSet::new(),
        })
    }

    pub(super) fn is_complete(&self, committed_height: Height) -> bool {
        matches!(self, Self::CatchingUpTo(height) if *height <= committed_height)
    }
}

impl Engine {
    /// An earlier set cannot reveal the votes of a later epoch. There can be none if its answers showed
    /// that the height before the last one of its epoch was undecided.
    pub(super) fn repeat_handshake_if_needed(&mut self, old_epoch: Epoch) {
        let ending_proof = self.get_history().get_proofs_from(old_epoch).first();
        let is_conclusive = matches!((&self.recovery, ending_proof),
            (Recovery::CatchingUpTo(height), Some(proof)) if *height + 2 <= proof.header.height);
        let is_rolled_back = self.signer.get_state().is_rolled_back;
        if !is_conclusive || is_rolled_back || !self.is_validator() {
            let seed = self.seed.wrapping_add(self.committee.epoch.0.into());
            self.recovery = Recovery::new(seed, self.now.monotonic);
            self.send_challenge(self.peers.list_connected());
        }
    }

    pub(super) fn send_challenge(&mut self, mut to: Vec<ValidatorIndex>) {
        if let Recovery::Handshake(handshake) = &self.recovery {
            to.retain(|peer| !handshake.responders.contains(peer));
            self.send_message(to, Message::Challenge(handshake.challenge));
        }
    }

    pub(super) fn answer_challenge(&mut self, from: ValidatorIndex, challenge: Hash) {
        // The challenger's bounds assume that whoever voted at `h` answers with a certificate of at
        // least `h - 1`. A node that has lost data may be unable to, until it has caught up.
        if self.signer.may_have_voted_above(self.get_certified_height() + 1) {
            return;
        }
        let peer = self.peers.get_peer_mut(from);
        if peer.certificate_limiter.try_acquire(CERTIFICATE_LIMIT, self.now.monotonic) {
            let certificate = self.highest_certificate.clone();
            let answer = ChallengeAnswer {
                challenge,
                certificate,
                vote: peer.newest_vote,
                proposal: peer.newest_proposal,
            };
            self.send_message(vec![from], Message::ChallengeAnswer(Box::new(answer)));
        }
    }

    pub(super) fn handle_challenge_answer(&mut self, from: ValidatorIndex, answer: ChallengeAnswer) {
        answer.vote.inspect(|signed| self.check_own_vote(signed));
        answer.proposal.inspect(|signed| self.record_proposal(signed));
        if let Some(certificate) = answer.certificate {
            self.handle_certificate(certificate);
        }
        if let Recovery::Handshake(handshake) = &mut self.recovery
            && handshake.challenge == answer.challenge
        {
            handshake.responders.insert(from);
            self.advance_recovery();
        }
    }

    pub(super) fn advance_recovery(&mut self) {
        let is_validator = self.is_validator();
        let (Recovery::Handshake(handshake), true) = (&mut self.recovery, is_validator) else { return };
        let (now, validators) = (self.now.monotonic, &self.committee.validators);
        let has_all_answers = handshake.responders.len() + 1 == validators.get_count();
        let is_rolled_back = self.signer.get_state().is_rolled_back;
        let counts_itself =
            !is_rolled_back && (has_all_answers || now - handshake.started_at >= SELF_ANSWER_DELAY);
        if handshake.responders.len() + usize::from(counts_itself) >= validators.get_quorum() {
            *self.counters.entry("handshake_ms").or_default() +=
                (now - handshake.started_at).as_millis() as u64;
            if is_rolled_back {
                self.increment_counter("rollbacks_detected");
                self.signer.raise_bounds(self.get_certified_height());
            }
            self.recovery = Recovery::CatchingUpTo(self.get_certified_height());
            self.start_voting();
        } else if now - handshake.last_sent_at >= CHALLENGE_INTERVAL {
            handshake.last_sent_at = now;
            self.send_challenge(self.peers.list_connected());
        }
    }

    pub(super) fn check_own_vote(&mut self, signed: &SignedVote) {
        if self.is_in_epoch(signed.vote.height) && self.signer.is_unrecorded_vote(signed) {
            self.handle_unrecorded_signature();
        }
    }

    pub(super) fn record_proposal(&mut self, signed: &SignedProposal) {
        if !self.is_in_epoch(signed.proposal.height) {
            return;
        }
        self.peers.record_proposal(signed);
        if self.signer.is_unrecorded_proposal(signed) {
            self.handle_unrecorded_signature();
        }
    }

    /// During the handshake this shows a rollback. Afterwards it may also show a second node with this
    /// key, so the node stops signing. It sets no bounds then, because it may have counted itself in the
    /// handshake: the next start derives them from a quorum of other validators.
    fn handle_unrecorded_signature(&mut self) {
        if !matches!(self.recovery, Recovery::Handshake(_)) && !self.signer.is_stopped() {
            self.increment_counter("rollbacks_detected");
            self.signer.stop_signing();
        }
        self.signer.record_rollback();
    }
}
