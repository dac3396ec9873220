//! Reveals rolled-back vote logs: that of a peer by answering its challenge, and the own one by comparing
//! each signature of this key with the log.

use jonquil_types::{Hash, SignedProposal, SignedVote, ValidatorIndex};

use super::liveness::CERTIFICATE_LIMIT;
use super::misbehavior::is_conflicting_pair;
use super::{Consensus, Parts};
use crate::context::Context;
use crate::sync::Mode;
use crate::{ChallengeAnswer, Message};

impl Consensus {
    pub(crate) fn is_rolled_back(&self) -> bool {
        self.signer.get_state().is_rolled_back
    }

    pub(crate) fn answer_challenge(&self, from: ValidatorIndex, challenge: Hash, context: &mut Context) {
        // The challenger's bounds assume that whoever voted at `h` answers with a certificate of at
        // least `h` less the window. A node that has lost data may be unable to, until it has caught up.
        if self.signer.may_have_voted_above(context.get_certified_height() + context.height_window) {
            return;
        }
        let peer = context.peers.get_peer_mut(from);
        if peer.certificate_limiter.try_acquire(CERTIFICATE_LIMIT, context.now.monotonic) {
            let (votes, proposals) = (peer.newest_votes.clone(), peer.newest_proposals.clone());
            let certificate = context.get_highest_certificate().cloned();
            let answer = ChallengeAnswer { challenge, certificate, votes, proposals };
            context.send_message(vec![from], Message::ChallengeAnswer(Box::new(answer)));
        }
    }

    pub(crate) fn handle_challenge_answer(&mut self, answer: ChallengeAnswer, parts: &mut Parts) {
        answer.votes.iter().for_each(|signed| self.check_own_vote(signed, parts));
        answer.proposals.iter().for_each(|signed| self.record_proposal(signed, parts));
        if let Some(certificate) = answer.certificate {
            self.handle_certificate(certificate, parts);
        }
    }

    /// A quorum has answered, so the highest certificate bounds what a lost log may have held.
    /// `docs/protocol.md` derives the offset.
    pub(crate) fn finish_handshake(&mut self, context: &mut Context) {
        if self.is_rolled_back() {
            context.metrics.rollbacks_detected += 1;
            self.signer.raise_bounds(context.get_certified_height() + 2 * context.height_window);
        }
    }

    pub(super) fn check_own_vote(&mut self, signed: &SignedVote, parts: &mut Parts) {
        if parts.context.is_in_epoch(signed.vote.height) && self.signer.is_unrecorded_vote(signed) {
            self.handle_unrecorded_signature(parts);
        }
    }

    pub(super) fn record_proposal(&mut self, signed: &SignedProposal, parts: &mut Parts) {
        if !parts.context.is_in_epoch(signed.proposal.height) {
            return;
        }
        let earlier = &parts.context.peers.get_peer_mut(signed.signer).newest_proposals;
        if let Some(old) = earlier.iter().copied().find(|old| is_conflicting_pair(old, signed)) {
            self.handle_proposal_evidence([old, *signed], parts.context);
        }
        parts.context.peers.record_proposal(signed);
        if self.signer.is_unrecorded_proposal(signed) {
            self.handle_unrecorded_signature(parts);
        }
    }

    /// During the handshake this shows a rollback. Afterwards it may also show a second node with this
    /// key, so the node stops signing. It sets no bounds then, because it may have counted itself in the
    /// handshake: the next start derives them from a quorum of other validators.
    fn handle_unrecorded_signature(&mut self, parts: &mut Parts) {
        if parts.mode != Mode::Handshake && !self.signer.is_stopped() {
            parts.context.metrics.rollbacks_detected += 1;
            self.signer.stop_signing();
        }
        self.signer.record_rollback();
    }
}
