//! What the upstreams of a follower claim, and the choice of the one that pushes bodies.

use std::time::Duration;

use jonquil_types::{Height, NodePhase, TokenBucket, ValidatorIndex};

use crate::compute_max_active_lag;
use crate::context::Context;

/// The longest time that an upstream's claim of slow disks adds to the stall timeout.
const MAX_COMMIT_DISK_DELAY: Duration = Duration::from_secs(16);
/// A height whose body was not pushed in time, or not alone, adds this to the score; any other subtracts 1.
const MISS_PENALTY: u32 = 4;
/// At this score another upstream pushes the bodies.
const MAX_MISS_SCORE: u32 = 10;
/// Each executed body that does not commit adds this to the debt of its source. Only time repays it, because the heights
/// that pass during such an execution would repay a score.
const DISCARDED_BODY_COST: Duration = Duration::from_secs(5);
/// Above this debt an upstream is the last choice as the source.
const MAX_DISCARD_DEBT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Upstreams {
    phases: Vec<NodePhase>,
    disk_delays: Vec<Duration>,
    discard_debts: Vec<TokenBucket>,
    body_source: Option<ValidatorIndex>,
    /// The source may have published the bodies up to this height before it was selected.
    handover_height: Height,
    miss_score: u32,
}

/// Returns the height of the newest certificate that `upstream` has sent on its connection.
fn get_proven_height(upstream: ValidatorIndex, context: &Context) -> Height {
    context.peers.get_peer(upstream).progress.height - 1
}

fn is_outdated(height: Height, context: &Context) -> bool {
    height + compute_max_active_lag(context.block_interval) < context.get_certified_height()
}

impl Upstreams {
    pub(super) fn new(count: usize) -> Self {
        Self {
            phases: vec![NodePhase::Recovering; count],
            disk_delays: vec![Duration::ZERO; count],
            discard_debts: vec![TokenBucket::default(); count],
            ..Self::default()
        }
    }

    pub(super) fn set_phase(&mut self, upstream: ValidatorIndex, phase: NodePhase) {
        self.phases[upstream.to_usize()] = phase;
    }

    pub(super) fn set_disk_delay(&mut self, upstream: ValidatorIndex, delay: Duration) {
        self.disk_delays[upstream.to_usize()] = delay.min(MAX_COMMIT_DISK_DELAY);
    }

    /// Returns what slow disks of the validators add to the stall timeout. The claims are unverified, so one upstream
    /// that reports a stall overrides them all.
    pub(super) fn get_disk_delay(&self) -> Duration {
        if self.has_stalled_upstream() {
            return Duration::ZERO;
        }
        let claims = self.phases.iter().zip(&self.disk_delays);
        claims
            .filter(|(phase, _)| **phase == NodePhase::Active)
            .map(|(_, delay)| *delay)
            .max()
            .unwrap_or_default()
    }

    /// Each follower relays less than it has received, so that a cycle of them does not sustain a delay that has ended.
    pub(super) fn get_relayed_disk_delay(&self) -> Duration {
        self.get_disk_delay() * 7 / 8
    }

    /// Counts the upstreams that have proven a height, and claim that it is the newest one.
    pub(super) fn count_synchronized(&self, context: &Context) -> usize {
        let is_synchronized = |upstream: &ValidatorIndex| {
            get_proven_height(*upstream, context) > Height(0)
                && self.phases[upstream.to_usize()].is_caught_up()
        };
        context.peers.list_connected().into_iter().filter(is_synchronized).count()
    }

    /// Whether an upstream claims to accept submissions. A stalled one may still receive every block.
    pub(super) fn has_active_upstream(&self) -> bool {
        self.phases.contains(&NodePhase::Active)
    }

    pub(super) fn has_stalled_upstream(&self) -> bool {
        self.phases.contains(&NodePhase::Stalled)
    }

    pub(super) fn get_body_source(&self) -> Option<ValidatorIndex> {
        self.body_source
    }

    /// `is_hit` says that the body of `height` was pushed in time, and that no other of the source was executed.
    pub(super) fn record_commit(&mut self, height: Height, is_hit: bool, context: &Context) {
        self.miss_score = if is_hit || is_outdated(height - 1, context) || height <= self.handover_height {
            self.miss_score.saturating_sub(1)
        } else {
            self.miss_score + MISS_PENALTY
        };
    }

    /// `sender` may no longer be the source, because bodies are pushed several heights ahead.
    pub(super) fn record_discarded_body(&mut self, sender: ValidatorIndex, context: &Context) {
        self.discard_debts[sender.to_usize()].add_cost(DISCARDED_BODY_COST, context.now.monotonic);
    }

    fn exceeds_discard_debt(&self, upstream: ValidatorIndex, context: &Context) -> bool {
        self.discard_debts[upstream.to_usize()].get_debt(context.now.monotonic) > MAX_DISCARD_DEBT
    }

    /// Replaces a source that is disconnected, often misses or exceeds its debt with the next one. Those that are active
    /// and up to date come first.
    pub(super) fn select_body_source(&mut self, context: &Context) {
        let is_usable = |source| context.peers.is_connected(source) && self.miss_score < MAX_MISS_SCORE;
        let source = self.body_source.filter(|source| is_usable(*source));
        if source.is_some_and(|source| !self.exceeds_discard_debt(source, context)) {
            return;
        }
        let mut ranking = context.peers.list_connected();
        if ranking.iter().any(|upstream| !self.exceeds_discard_debt(*upstream, context)) {
            ranking.retain(|upstream| !self.exceeds_discard_debt(*upstream, context));
        } else if source.is_some() {
            return;
        }
        ranking.sort_by_key(|upstream| {
            self.phases[upstream.to_usize()] != NodePhase::Active
                || is_outdated(get_proven_height(*upstream, context), context)
        });
        let position = ranking.iter().position(|upstream| Some(*upstream) == self.body_source);
        self.body_source =
            position.and_then(|position| ranking.get(position + 1)).or(ranking.first()).copied();
        (self.miss_score, self.handover_height) = (0, context.get_certified_height() + context.height_window);
    }
}
