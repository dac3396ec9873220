//! Finds proof that a peer is faulty, and quarantines it. Its votes still count when others relay them,
//! because an honest validator may have acted on them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{
    BlockId, Certificate, Epoch, Evidence, Height, MonotonicTime, SignedVote, ValidatorIndex,
};

use super::Engine;
use crate::quarantine::Quarantine;
use crate::{Action, Message, Misbehavior};

/// A peer in the previous epoch relays what liars sign under that epoch, but only for a few heights above
/// its last one. At the first heights of an epoch, a failed signature therefore proves nothing.
const AMBIGUOUS_HEIGHT_COUNT: u64 = 8;
/// Older evidence is ignored, so that replaying it cannot renew a quarantine.
const MAX_EVIDENCE_AGE_HEIGHTS: u64 = 16;
/// A height that lasts this long ends all quarantines: with more than `f` faults, it may need those peers.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct MisbehaviorState {
    quarantine: Quarantine,
    /// By peer, the lowest height of a message that failed verification. It is proof once that height is
    /// certified in this epoch; until then the peer may merely know a later epoch.
    suspected_heights: BTreeMap<ValidatorIndex, Height>,
    /// For the next tick. At most one per quarantine.
    unsent_evidence: Vec<Evidence>,
    released_at: MonotonicTime,
}

impl MisbehaviorState {
    pub(super) fn new(quarantine_duration: Duration) -> Self {
        let (suspected_heights, unsent_evidence, released_at) = Default::default();
        Self {
            quarantine: Quarantine::new(quarantine_duration),
            suspected_heights,
            unsent_evidence,
            released_at,
        }
    }

    pub(super) fn enter_epoch(&mut self) {
        self.suspected_heights.clear();
        self.unsent_evidence.clear();
    }
}

impl Engine {
    /// Has the effect of a `quarantine_duration` of zero.
    pub fn disable_quarantine(&mut self) {
        self.misbehavior = MisbehaviorState::new(Duration::ZERO);
    }

    pub(super) fn is_quarantined(&self, peer: ValidatorIndex) -> bool {
        let mesh_index = self.peer_table.get_mesh_index(peer);
        mesh_index.is_some_and(|index| self.misbehavior.quarantine.contains_peer(index, self.now.monotonic))
    }

    /// Returns whether a quarantine starts.
    pub(super) fn quarantine_peer(&mut self, peer: ValidatorIndex, misbehavior: Misbehavior) -> bool {
        let mesh_index = self.peer_table.get_mesh_index(peer).filter(|_| peer != self.own_index);
        let is_new = mesh_index.is_some_and(|index| {
            self.misbehavior.quarantine.add_peer(index, misbehavior, self.now.monotonic)
        });
        if is_new {
            self.increment_counter("quarantines");
        }
        is_new
    }

    pub(super) fn handle_invalid_message(
        &mut self,
        from: ValidatorIndex,
        signed_at: Option<(Height, Epoch)>,
    ) {
        self.increment_counter("invalid_messages");
        if let Some((height, epoch)) = signed_at
            && epoch == self.committee.epoch
            && (epoch == Epoch(0) || height >= self.committee.first_height + AMBIGUOUS_HEIGHT_COUNT)
        {
            let lowest = self.misbehavior.suspected_heights.entry(from).or_insert(height);
            *lowest = height.min(*lowest);
        }
    }

    pub(super) fn handle_equivocation(&mut self, evidence: Evidence) {
        if self.current.equivocators.insert(evidence.first.signer) {
            self.increment_counter("equivocations");
            self.actions.push(Action::StoreEvidence(evidence));
        }
        if self.quarantine_peer(evidence.first.signer, Misbehavior::ConflictingVotes) {
            self.misbehavior.unsent_evidence.push(evidence);
        }
    }

    /// Evidence travels as two adjacent votes of a batch. Only the validator that found it sends it.
    pub(super) fn check_received_evidence(&mut self, votes: &[SignedVote]) {
        let min_height =
            self.committee.first_height.max(self.get_certified_height() - MAX_EVIDENCE_AGE_HEIGHTS);
        for [first, second] in votes.array_windows() {
            if first.conflicts_with(second) && first.vote.height >= min_height {
                self.quarantine_peer(first.signer, Misbehavior::ConflictingVotes);
            }
        }
    }

    /// Liars that show different votes to different validators are exposed by the certificate that they
    /// complete. `certificate` is of the current height.
    pub(super) fn check_certified_votes(&mut self, certificate: &Certificate) {
        let machine = &self.current.machine;
        let conflicts: Vec<_> =
            certificate.iter_votes().filter_map(|vote| machine.find_conflict(vote)).collect();
        conflicts.into_iter().for_each(|evidence| self.handle_equivocation(evidence));
    }

    /// `block_id` is an invalid block of the current height. An honest validator checks a block before it
    /// prevotes for it.
    pub(super) fn quarantine_prevoters(&mut self, block_id: BlockId) {
        let machine = &self.current.machine;
        let prevotes = machine.iter_prevotes(machine.get_round());
        let prevotes: Vec<_> =
            prevotes.filter(|it| it.vote.ballot.get_block_id() == Some(block_id)).collect();
        for prevote in prevotes {
            self.quarantine_peer(prevote.signer, Misbehavior::InvalidBlockVote);
        }
    }

    /// `certificate` commits the current height, with the result of the own execution.
    pub(super) fn quarantine_wrong_results(&mut self, certificate: &Certificate) {
        let (round, certified) = (certificate.vote.round, certificate.vote.ballot);
        let is_wrong = |SignedVote { vote, .. }: &SignedVote| {
            vote.ballot.get_block_id() == certified.get_block_id() && vote.ballot != certified
        };
        let precommits: Vec<_> = self.current.machine.iter_precommits(round).filter(is_wrong).collect();
        for precommit in precommits {
            self.quarantine_peer(precommit.signer, Misbehavior::WrongResult);
        }
    }

    /// Runs on each tick, so that one message and one change of the mesh cover all new quarantines.
    pub(super) fn maintain_quarantine(&mut self) {
        let (now, certified_height) = (self.now.monotonic, self.get_certified_height());
        let suspects = &mut self.misbehavior.suspected_heights;
        let forgers: Vec<_> = suspects.extract_if(.., |_, height| *height <= certified_height).collect();
        for (peer, _) in forgers {
            self.quarantine_peer(peer, Misbehavior::ForgedMessage);
        }
        if now - self.current.started_at.max(self.misbehavior.released_at)
            >= RELEASE_TIMEOUT + self.block_interval
        {
            self.misbehavior.released_at = now;
            self.misbehavior.quarantine.release_peers(now);
        }
        if !self.misbehavior.unsent_evidence.is_empty() {
            let votes =
                self.misbehavior.unsent_evidence.drain(..).flat_map(|it| [it.first, it.second]).collect();
            let mut to = self.peers.list_connected();
            to.retain(|peer| !self.is_quarantined(*peer));
            self.send_message(to, Message::Votes(votes));
        }
        let quarantined_peers = self.misbehavior.quarantine.list_peers(now);
        if quarantined_peers != self.peer_table.quarantined_peers {
            Arc::make_mut(&mut self.peer_table).quarantined_peers = quarantined_peers;
            self.actions.push(Action::SetPeers(self.peer_table.clone()));
        }
    }
}
