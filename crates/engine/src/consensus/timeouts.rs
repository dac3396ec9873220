//! The timeouts of a round, and the signs of failure or progress that shorten or extend them.

use std::time::Duration;

use jonquil_consensus::{FIRST_PLAIN_ROUND, Input, Step};
use jonquil_types::{Ballot, MonotonicTime, Round};

use super::{Consensus, Parts};
use crate::context::Context;
use crate::engine::TICK_INTERVAL;

/// A reconstruction counts as progressing for this long after it last gained data: the longest
/// round trip that a repair may need.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(250);
/// A tick that is later than this shows that the process was not running.
const MAX_TICK_DELAY: Duration = Duration::from_millis(30);

/// Detects the pauses of this process. Its network threads have then not delivered what the peers sent meanwhile.
#[derive(Default)]
pub(super) struct OwnPauses {
    checked_at: MonotonicTime,
    last_ended_at: MonotonicTime,
}

impl OwnPauses {
    /// Call it at least on each tick.
    fn record_time(&mut self, now: MonotonicTime) {
        if now - std::mem::replace(&mut self.checked_at, now) > TICK_INTERVAL + MAX_TICK_DELAY {
            self.last_ended_at = now;
        }
    }
}

impl Consensus {
    /// Ends each wait that is unlikely to yield a quorum for a block.
    pub(super) fn expire_failed_steps(&mut self, context: &Context) {
        let round = self.get_round();
        let steps = self.current.deadlines.keys().copied();
        let failed_steps: Vec<_> = steps
            .filter(|step| {
                self.get_round_offset() < FIRST_PLAIN_ROUND && self.has_step_failed(*step, context)
            })
            .collect();
        for step in failed_steps {
            self.current.deadlines.remove(&step);
            self.current.inputs.push_back(Input::Timeout(step, round));
        }
    }

    /// A quarantined validator without a vote counts as nil, which is a vote that it could have cast.
    fn has_step_failed(&self, step: Step, context: &Context) -> bool {
        let (machine, validators) = (&self.current.machine, &context.get_committee().validators);
        let nil = if step == Step::Precommit { Ballot::Precommit(None) } else { Ballot::Prevote(None) };
        let mut nil_count = machine.count_ballots(nil);
        if nil_count > 0 {
            let table = context.get_peer_table();
            let refused = table.get_quarantined_peers().iter().filter(|(_, it)| it.closes_session());
            let peers = refused.filter_map(|(peer, _)| table.find_index(*peer));
            nil_count += peers
                .filter(|peer| table.is_validator(*peer) && !machine.has_vote(*peer, nil.get_kind()))
                .count();
        }
        nil_count > validators.get_count() - validators.get_quorum()
            || step == Step::Prevote && self.has_split_proposal()
    }

    pub(super) fn schedule_timeout(&mut self, step: Step, round_offset: Round, parts: &mut Parts) {
        let mut start = parts.context.now.monotonic;
        if step == Step::Propose {
            // The parent's time is not used here, so that a skewed clock cannot shorten the wait.
            start = start.max(self.current.parent_arrived_at + parts.context.block_interval);
        } else if let Some(deadline) = self.get_relay_deadline() {
            // Otherwise Byzantine relays could fail a round by withholding honest votes until the timeout.
            start = start.max(deadline);
        }
        self.current
            .deadlines
            .insert(step, start + parts.context.config.consensus.get_timeout(step, round_offset));
        if step == Step::Propose {
            self.current.propose_deadline = self.current.deadlines[&step];
            self.check_round_timeouts(parts);
        }
    }

    pub(crate) fn check_round_timeouts(&mut self, parts: &mut Parts) {
        self.own_pauses.record_time(parts.context.now.monotonic);
        self.maintain_proposer_heartbeats(parts);
        self.adjust_propose_deadline(parts);
        let (now, round) = (parts.context.now.monotonic, self.get_round());
        let expired = self.current.deadlines.extract_if(.., |_, deadline| *deadline <= now);
        self.current.inputs.extend(expired.map(|(step, _)| Input::Timeout(step, round)));
    }

    /// Ends the wait for a proposer that is down or silent, and extends it while a reconstruction progresses or disks are slow.
    fn adjust_propose_deadline(&mut self, Parts { context, pipeline, .. }: &Parts) {
        if self.current.machine.get_step() != Step::Propose
            || !self.current.deadlines.contains_key(&Step::Propose)
        {
            return;
        }
        let (round_offset, now) = (self.get_round_offset(), context.now.monotonic);
        let proposer = pipeline.get_chain().get_next_schedule().get_proposer(round_offset);
        // The heartbeats of a proposer without a link to this validator are not forwarded.
        let is_indirect = context.peers.is_voting_indirectly(proposer, context.get_certified_height())
            && !context.is_session_refused(proposer);
        let is_monitored =
            round_offset < FIRST_PLAIN_ROUND && proposer != context.get_own_index() && !is_indirect;
        let disk_delay = context.proposal_disk_delay;
        let last_heard_at = context.peers.get_last_heard_time(proposer);
        let failed_at = if !is_monitored {
            MonotonicTime(u64::MAX)
        } else if context.peers.get_reachable()[proposer.to_usize()] {
            let due_at = self.current.parent_arrived_at + context.block_interval;
            context.peers.get_proposer_heard_time(proposer).max(due_at).max(self.own_pauses.last_ended_at)
                + context.peers.get_proposer_silence_timeout(now)
                + disk_delay
        } else {
            // What it sent just before it failed may still arrive through other validators.
            last_heard_at + PROGRESS_TIMEOUT
        };
        let progress_at = self.iter_round_proposals().next().map(|key| pipeline.get_last_progress(key, now));
        let earliest = self.current.propose_deadline + disk_delay;
        let latest = earliest + context.config.consensus.propose_extension;
        let deadline = match progress_at {
            None => failed_at.min(earliest),
            Some(time) => (time + PROGRESS_TIMEOUT).clamp(failed_at.min(earliest), latest),
        };
        self.current.deadlines.insert(Step::Propose, deadline);
    }
}
