//! Finds proof that a peer is faulty, and quarantines it. Its votes still count when others relay them,
//! because an honest validator may have acted on them.

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_consensus::Step;
use jonquil_propagation::ESCALATION_DELAY;
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::{
    Ballot, BlockId, Certificate, ChangeProof, Epoch, Evidence, Height, MonotonicTime, Round, SignedProposal,
    SignedVote, ValidatorIndex,
};

use super::{Consensus, Parts};
use crate::complaints::Observation;
use crate::context::Context;
use crate::ingress::Command;
use crate::pipeline::Commit;
use crate::{Action, Message, Misbehavior};

/// A peer in the previous epoch relays what Byzantine validators sign under that epoch, but only for a few windows
/// above its last height. At the first heights of an epoch, a failed signature therefore proves nothing.
const AMBIGUOUS_WINDOW_COUNT: u64 = 6;
/// Older evidence is ignored, so that replaying it cannot renew a quarantine.
const MAX_EVIDENCE_AGE_WINDOWS: u64 = 8;
/// A height that lasts this long ends all quarantines: with more than `f` faults, it may need those peers.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Suspicions {
    /// By peer, the lowest height of a message that failed verification. It is proof once that height is
    /// certified in this epoch; until then the peer may merely know a later epoch.
    suspected_heights: BTreeMap<ValidatorIndex, Height>,
    /// The evidence to send at the next tick, at most one per quarantine.
    unsent_evidence: Vec<Evidence>,
    released_at: MonotonicTime,
    /// From when a proposer could build on the tip. An earlier delay is the fault of an ancestor's proposer.
    tip_ready_at: MonotonicTime,

    /// The round trips between regions that the repair of the tip may have taken.
    tip_repair_count: u32,
}

impl Suspicions {
    pub(super) fn enter_epoch(&mut self) {
        self.suspected_heights.clear();
        self.unsent_evidence.clear();
    }
}

fn compute_min_evidence_height(context: &Context) -> Height {
    let oldest_height = context.get_certified_height() - MAX_EVIDENCE_AGE_WINDOWS * context.height_window;
    oldest_height.max(context.get_committee().first_height)
}

/// Whether `first` and `second` differ, and have the same signer, height, round and parent.
pub(super) fn is_conflicting_pair(first: &SignedProposal, second: &SignedProposal) -> bool {
    let get_slot = |SignedProposal { signer, proposal, .. }: &SignedProposal| {
        (*signer, proposal.height, proposal.round, proposal.parent_id)
    };
    get_slot(first) == get_slot(second) && first.proposal != second.proposal
}

/// Evidence travels as two adjacent votes of a batch. Only the validator that found it sends it.
pub(super) fn check_received_evidence(votes: &[SignedVote], context: &mut Context) {
    let min_height = compute_min_evidence_height(context);
    for [first, second] in votes.array_windows() {
        if first.conflicts_with(second) && first.vote.height >= min_height {
            context.quarantine_peer(first.signer, Misbehavior::ConflictingVotes);
        }
    }
}

/// Whether a peer in an earlier epoch, which applies the window of that epoch, may send a message for `height`.
fn is_ambiguous_height(height: Height, context: &Context) -> bool {
    let is_in_range = |proof: &ChangeProof, height_window: u64| {
        height <= proof.header.height + AMBIGUOUS_WINDOW_COUNT * height_window
    };
    let proofs = context.get_history().get_proofs().iter().rev();
    proofs
        .take_while(|proof| is_in_range(proof, MAX_HEIGHT_WINDOW))
        .any(|proof| context.find_height_window(proof.change.epoch).is_some_and(|it| is_in_range(proof, it)))
}

impl Consensus {
    pub(crate) fn handle_invalid_message(
        &mut self,
        from: ValidatorIndex,
        signed_at: Option<(Height, Epoch)>,
        context: &mut Context,
    ) {
        context.metrics.invalid_messages += 1;
        if let Some((height, epoch)) = signed_at
            && epoch == context.get_committee().epoch
            && !is_ambiguous_height(height, context)
        {
            let lowest = self.suspicions.suspected_heights.entry(from).or_insert(height);
            *lowest = height.min(*lowest);
        }
    }

    pub(super) fn handle_equivocation(&mut self, evidence: Evidence, context: &mut Context) {
        if self
            .get_height_mut(evidence.first.vote.height)
            .is_some_and(|it| it.equivocators.insert(evidence.first.signer))
        {
            context.metrics.equivocations += 1;
            context.push_action(Action::StoreEvidence(evidence));
        }
        if context.quarantine_peer(evidence.first.signer, Misbehavior::ConflictingVotes) {
            self.suspicions.unsent_evidence.push(evidence);
        }
    }

    /// Forwards `proposals` at the start of a quarantine. A signer that only a minority has disconnected would keep
    /// its turns, and that minority would prevote nil in each of them.
    pub(crate) fn handle_proposal_evidence(&mut self, proposals: [SignedProposal; 2], context: &mut Context) {
        let (signer, height) = (proposals[0].signer, proposals[0].proposal.height);
        // A receiver in a later epoch would take a proposal beyond `AMBIGUOUS_WINDOW_COUNT` for a forgery of this validator.
        let heights = compute_min_evidence_height(context)..self.current.height + 2 * context.height_window;
        if !is_conflicting_pair(&proposals[0], &proposals[1])
            || !context.is_in_epoch(height)
            || !heights.contains(&height)
        {
            return;
        }
        context.push_command(Command::AddComplaint { proposer: signer, height: self.current.height });
        if context.quarantine_peer(signer, Misbehavior::ConflictingProposals) {
            let mut to = context.peers.list_connected();
            to.retain(|peer| !context.is_session_refused(*peer));
            context.send_message(to, Message::ProposalEvidence(Box::new(proposals)));
        }
    }

    /// Validators that show different votes to different peers are exposed by the certificate that they
    /// complete.
    pub(super) fn check_certified_votes(&mut self, certificate: &Certificate, context: &mut Context) {
        let Some(state) = self.get_height_mut(certificate.vote.height) else { return };
        let conflicts: Vec<_> =
            certificate.iter_votes().filter_map(|signed| state.machine.find_conflict(signed)).collect();
        conflicts.into_iter().for_each(|evidence| self.handle_equivocation(evidence, context));
    }

    /// `block_id` is an invalid block of the current height. An honest validator checks a block before it
    /// prevotes for it.
    pub(super) fn quarantine_prevoters(&self, block_id: BlockId, context: &mut Context) {
        let prevotes = self.current.machine.iter_prevotes(self.get_round());
        for prevote in prevotes.filter(|it| it.vote.ballot.get_block_id() == Some(block_id)) {
            context.quarantine_peer(prevote.signer, Misbehavior::InvalidBlockVote);
        }
    }

    /// Judges the voters and the proposer of the current height, and returns the precommits of its last round.
    pub(crate) fn review_commit(
        &mut self,
        commit: &Commit,
        is_active: bool,
        parts: &mut Parts,
    ) -> Vec<SignedVote> {
        let certified = commit.certified.certificate.vote;
        let precommits: Vec<_> = self.current.machine.iter_precommits(certified.round).collect();
        for SignedVote { vote, signer, .. } in &precommits {
            if vote.ballot.get_block_id() == certified.ballot.get_block_id()
                && vote.ballot != certified.ballot
            {
                parts.context.quarantine_peer(*signer, Misbehavior::WrongResult);
            }
        }
        let observation = self.observe_commit(commit, parts).filter(|_| is_active);
        let is_repaired =
            commit.reconstructed_at.is_some_and(|it| it.monotonic - commit.arrived_at > ESCALATION_DELAY);
        self.suspicions.tip_repair_count =
            u32::from(is_repaired) + u32::from(commit.false_announcer.is_some());
        let (block, output) = (commit.certified.block.clone(), commit.output.clone());
        parts.context.push_command(Command::ReviewBlock {
            block,
            output,
            observation,
            started_at: self.current.started_at,
        });
        if let Some(proposer) = commit.false_announcer {
            parts.context.push_command(Command::AddComplaint { proposer, height: certified.height });
        }
        let is_first_proposal = commit.certified.block.get_header().round == certified.round;
        let ready_at = commit.reconstructed_at.filter(|_| is_first_proposal).unwrap_or(parts.context.now);
        self.suspicions.tip_ready_at = self.suspicions.tip_ready_at.max(ready_at.monotonic);
        precommits
    }

    /// Byzantine voters alone can fail a round after its prevotes, which is not the fault of the proposer.
    pub(super) fn is_proposal_rejected(&self, round: Round, context: &Context) -> bool {
        let prevotes = self.current.machine.iter_prevotes(round);
        prevotes.filter(|it| it.vote.ballot == Ballot::Prevote(None)).count()
            > context.get_committee().validators.get_fault_tolerance()
    }

    /// Returns `None` unless this validator took part in the round of the commit and another one built the block.
    fn observe_commit(
        &self,
        commit: &Commit,
        Parts { context, pipeline, .. }: &Parts,
    ) -> Option<Observation> {
        let (header, completed_at) = (commit.certified.block.get_header(), commit.reconstructed_at?);
        let (machine, commit_round) = (&self.current.machine, commit.certified.certificate.vote.round);
        let is_rejected = header.round != commit_round && self.is_proposal_rejected(header.round, context);
        // Only for these two rounds is the due time still known.
        let is_attributable =
            is_rejected || [machine.get_first_round(), commit_round].contains(&header.round);
        let is_observed = is_attributable
            && header.proposer != context.get_own_index()
            && machine.is_started()
            && machine.get_round() == commit_round
            && context.is_in_epoch(header.height);
        if !is_observed {
            return None;
        }
        // The parent reached the proposer at most one hop later than this validator, and each repair took at most a
        // round trip longer there.
        let round_trip = context.link_delays.get_round_trip(header.proposer);
        let parent_proposer =
            pipeline.get_chain().get_tip().map_or(header.proposer, |it| it.get_header().proposer);
        let get_region =
            |proposer| context.get_committee().validators.get_validator(proposer).map(|it| &it.region);
        let is_remote_parent = get_region(parent_proposer) != get_region(header.proposer);
        let parent_delay = round_trip * (u32::from(is_remote_parent) + self.suspicions.tip_repair_count);
        let due_at = match header.round - machine.get_first_round().0 {
            Round(0) => self
                .current
                .opened_at
                .max(self.suspicions.tip_ready_at + parent_delay)
                .max(self.current.parent_arrived_at + context.block_interval),
            round_offset => {
                self.current.propose_deadline
                    - context.config.consensus.get_timeout(Step::Propose, round_offset)
            }
        };
        // An announcement that was repeated, or has waited here for the window, is older than its arrival.
        let is_prompt = header.round == commit_round && commit.arrived_at > self.current.opened_at;
        let selection_times = (context.get_committee().validators.iter_indexes())
            .map(|origin| commit.arrived_at - context.link_delays.estimate_detour(origin, header.proposer));
        Some(Observation {
            announcement_delay: if is_rejected { Duration::MAX } else { commit.arrived_at - due_at },
            repair_delay: completed_at.monotonic
                - (commit.arrived_at.max(self.current.parent_arrived_at) + round_trip),
            selection_times: is_prompt.then(|| selection_times.collect()),
            reachable_since: context.peers.get_peer(header.proposer).reachable_since,
            work_limit: pipeline.get_budget().get_work_limit(header.round - machine.get_first_round().0),
        })
    }

    /// Runs on each tick, so that one message covers all new evidence.
    pub(crate) fn maintain_quarantine(&mut self, context: &mut Context) {
        let (now, certified_height) = (context.now.monotonic, context.get_certified_height());
        let Suspicions { suspected_heights, unsent_evidence, released_at, .. } = &mut self.suspicions;
        for (peer, _) in suspected_heights.extract_if(.., |_, height| *height <= certified_height) {
            context.quarantine_peer(peer, Misbehavior::ForgedMessage);
        }
        if now - self.current.started_at.max(*released_at) >= RELEASE_TIMEOUT + context.block_interval {
            *released_at = now;
            context.release_quarantined_peers();
        }
        if !unsent_evidence.is_empty() {
            let votes = unsent_evidence.drain(..).flat_map(|it| [it.first, it.second]).collect();
            let mut to = context.peers.list_connected();
            to.retain(|peer| !context.is_session_refused(*peer));
            context.send_message(to, Message::Votes(votes));
        }
    }
}
