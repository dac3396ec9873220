//! Tells vote relays that withhold from relays that are congested. Bypassing or adding relays costs frames, which would
//! sustain a congestion.
//!
//! Late deliveries lengthen the relay timeout. The evidence for more relays is never a timeout alone: later
//! heights have committed, the relays are alive, and they have still forwarded nothing of the step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, ValidatorIndex, Vote, VoteKind};

use crate::context::Context;
use crate::link_delays::find_median;
use crate::vote_relay::MAX_VOTE_DELAY;

/// It exceeds the longest round trip, within which a healthy step ends.
const MIN_RELAY_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_RELAY_TIMEOUT: Duration = Duration::from_secs(2);
/// A sample covers the queues of two validators, and a step waits for the slowest of twice as many.
const QUEUE_DELAY_FACTOR: u32 = 4;
/// A relay that is heard this long after a vote was alive when it had to forward that.
const MIN_LIVENESS_DELAY: Duration = Duration::from_millis(300);
/// The later heights that must have committed.
const MIN_LATER_HEIGHT_COUNT: u64 = 1;
/// In a large set, a relay on a starved host or one that has just started is often that late, and more relays cost most.
/// It replaces `MIN_LIVENESS_DELAY` there, and a report needs several failed steps without any sign of a queue.
const LARGE_SET_LIVENESS_DELAY: Duration = Duration::from_millis(800);
const LARGE_SET_FAILURE_COUNT: usize = 2;
/// Only the steps within this many windows of the next height are recorded.
const WINDOW_COUNT: u64 = 6;

struct Step {
    position: (Height, VoteKind),
    relays: Vec<ValidatorIndex>,
    voted_at: MonotonicTime,
}

#[derive(Default)]
pub(super) struct RelayMonitor {
    /// The steps with an own vote that have no verdict yet.
    steps: VecDeque<Step>,
    /// The members of the own group that have sent the votes of others.
    forwarders: BTreeMap<(Height, VoteKind), BTreeSet<ValidatorIndex>>,
    /// How much later than `MAX_VOTE_DELAY` the first relay delivered each of the last steps. A withheld step gives no sample.
    queue_delays: [Duration; 5],
    /// The heights of the recent steps that the relays have withheld.
    failed_heights: Vec<Height>,
    next_report_height: Height,
}

fn is_recorded(height: Height, next_height: Height, context: &Context) -> bool {
    height.0.abs_diff(next_height.0) <= WINDOW_COUNT * context.height_window
}

impl RelayMonitor {
    /// `relays` are those of the own group for `vote`, which is of the first round of its height.
    pub(super) fn record_own_vote(
        &mut self,
        vote: &Vote,
        relays: Vec<ValidatorIndex>,
        voted_at: MonotonicTime,
    ) {
        let position = (vote.height, vote.ballot.get_kind());
        if self.forwarders.get(&position).is_some_and(|it| relays.iter().any(|relay| it.contains(relay))) {
            return self.record_queue_delay(Duration::ZERO);
        }
        self.steps.push_back(Step { position, relays, voted_at });
    }

    fn record_queue_delay(&mut self, delay: Duration) {
        self.queue_delays[0] = delay;
        self.queue_delays.rotate_left(1);
    }

    /// Returns the time without progress after which a relayed vote bypasses its relays.
    pub(super) fn get_relay_timeout(&self) -> Duration {
        let queue_delay = find_median(self.queue_delays).unwrap_or_default();
        (MIN_RELAY_TIMEOUT + queue_delay * QUEUE_DELAY_FACTOR).min(MAX_RELAY_TIMEOUT)
    }

    pub(super) fn record_delivery(
        &mut self,
        member: ValidatorIndex,
        vote: &Vote,
        next_height: Height,
        context: &Context,
    ) {
        let position = (vote.height, vote.ballot.get_kind());
        if is_recorded(vote.height, next_height, context)
            && self.forwarders.entry(position).or_default().insert(member)
            && let Some(index) =
                self.steps.iter().position(|step| step.position == position && step.relays.contains(&member))
            && let Some(step) = self.steps.remove(index)
        {
            self.record_queue_delay(context.now.monotonic - (step.voted_at + MAX_VOTE_DELAY));
        }
    }

    /// Returns whether a report is due, at most once per two windows. Call it on each tick.
    pub(super) fn take_failure(
        &mut self,
        next_height: Height,
        is_large_set: bool,
        context: &Context,
    ) -> bool {
        self.forwarders.retain(|(height, _), _| is_recorded(*height, next_height, context));
        self.steps.retain(|step| is_recorded(step.position.0, next_height, context));
        let (liveness_delay, min_failure_count) = if is_large_set {
            (LARGE_SET_LIVENESS_DELAY, LARGE_SET_FAILURE_COUNT)
        } else {
            (MIN_LIVENESS_DELAY, 1)
        };
        let has_failed = |step: &Step| {
            let is_alive = |relay: &ValidatorIndex| {
                context.peers.get_reachable()[relay.to_usize()]
                    && context.peers.get_last_heard_time(*relay) >= step.voted_at + liveness_delay
            };
            next_height > step.position.0 + MIN_LATER_HEIGHT_COUNT && step.relays.iter().all(is_alive)
        };
        self.failed_heights.retain(|height| is_recorded(*height, next_height, context));
        self.failed_heights
            .extend(self.steps.iter().filter(|step| has_failed(step)).map(|step| step.position.0));
        self.steps.retain(|step| !has_failed(step));
        if is_large_set && self.get_relay_timeout() > MIN_RELAY_TIMEOUT + MAX_VOTE_DELAY {
            self.failed_heights.clear();
        }
        let is_due = self.failed_heights.len() >= min_failure_count && next_height >= self.next_report_height;
        if is_due {
            self.failed_heights.clear();
            self.next_report_height = next_height + 2 * context.height_window;
        }
        is_due
    }
}
