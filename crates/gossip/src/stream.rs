//! The receiver role for one origin: restores the order of its batches, and pulls those that a relay has withheld.
//!
//! A batch is released only after every earlier one that has a pending transaction. No timeout overrides that.
//! Each batch names its predecessor. A forged batch therefore displaces nothing: it only has another digest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter;
use std::time::Duration;

use jonquil_types::{MonotonicTime, RecoveryBudget, TokenBucket, ValidatorIndex};

use crate::{BUDGET_RETRY_DELAY, Batch, Context, Digest, GossipAction, GossipMessage, Pull, Statistics};

/// A batch that is still held after this long is discarded. It then counts as missing.
const HOLD_TIMEOUT: Duration = Duration::from_secs(4);
/// A batch is withheld, and not merely late, once it has been missing for this long. A block that needs it
/// sooner has its own repair.
pub(crate) const PULL_DELAY: Duration = Duration::from_millis(400);
/// Bounds the pulls that an origin with false digests causes.
const MIN_PULL_INTERVAL: Duration = Duration::from_millis(200);
/// Pulls for one gap, which are shared by retries and by the predecessors that the replies reveal. The retries
/// last as long as the batches behind the gap are held, because a pull also makes a silent origin report a commit.
const MAX_PULL_COUNT: u8 = (HOLD_TIMEOUT.as_millis() / PULL_DELAY.as_millis() - 1) as u8;
/// A first pull takes one packet from the `RecoveryBudget`, and each retry this many more, because a reply that is only
/// late makes it a duplicate.
const RETRY_PACKET_COUNT: usize = 2;
/// Length of `Pull::released_digests`.
const PULL_RELEASED_COUNT: usize = 16;
/// Beyond this limit, the oldest held batch is discarded.
const MAX_HELD_COUNT: usize = 1024;
/// The inverse of the rate at which the counts of new batches may visit held ancestors. It allows two passes over
/// `MAX_HELD_COUNT` batches per default tick, and an honest origin lowers its count once per commit.
const ANCESTOR_VISIT_COST: Duration = Duration::from_micros(20);
/// How far an origin may be ahead of that rate.
const ANCESTOR_VISIT_BURST: Duration = Duration::from_secs(1);
const MAX_GAP_COUNT: usize = 64;
/// Ten seconds of batches at the default tick.
const MAX_RECENT_COUNT: usize = 256;

struct Gap {
    digest: Digest,
    detected_at: MonotonicTime,
    pull_at: MonotonicTime,
    pull_count: u8,
}

struct HeldBatch {
    previous_digest: Digest,
    /// The lowest `Batch::pending_predecessor_count` that the batch or one of its held descendants implies.
    pending_predecessor_count: u32,
}

/// The newest digest is first.
#[derive(Default)]
pub(crate) struct RecentDigests {
    digests: VecDeque<Digest>,
    /// The low bits of each digest. The search for a new digest reads only these, a quarter of the cache lines.
    tags: VecDeque<u16>,
}

impl RecentDigests {
    pub(crate) fn contains_digest(&self, digest: Digest) -> bool {
        self.tags.contains(&(digest as u16)) && self.digests.contains(&digest)
    }

    pub(crate) fn add_digest(&mut self, digest: Digest) {
        self.digests.truncate(MAX_RECENT_COUNT - 1);
        self.digests.push_front(digest);
        self.tags.truncate(MAX_RECENT_COUNT - 1);
        self.tags.push_front(digest as u16);
    }
}

#[derive(Default)]
pub(crate) struct Stream {
    released: RecentDigests,
    /// Separate from `released`, so that a member's earlier copy cannot stop this relay from forwarding a batch.
    pub(crate) relayed: RecentDigests,
    gaps: Vec<Gap>,
    /// No pull is sent before this time.
    next_pull_at: MonotonicTime,
    /// Pulls without a reply, up to `MAX_PULL_COUNT`.
    pending_pull_count: u8,
    /// When the origin's own notice of its silence last arrived.
    silence_noticed_at: Option<MonotonicTime>,
    held: BTreeMap<Digest, HeldBatch>,
    /// The previous digest and the digest of each held batch.
    links: BTreeSet<(Digest, Digest)>,
    visit_limiter: TokenBucket,
    /// When each held batch is discarded, in ascending order. Entries of released batches are removed lazily.
    expiries: VecDeque<(MonotonicTime, Digest)>,
    deadline: Option<MonotonicTime>,
}

impl Stream {
    pub(crate) fn contains_batch(&self, digest: Digest) -> bool {
        self.released.contains_digest(digest) || self.held.contains_key(&digest)
    }

    pub(crate) fn is_next_batch(&self, batch: &Batch) -> bool {
        batch.previous_digest.is_none_or(|digest| self.released.contains_digest(digest))
    }

    fn iter_successors(&self, digest: Digest) -> impl Iterator<Item = Digest> {
        self.links.range((digest, Digest::MIN)..=(digest, Digest::MAX)).map(|link| link.1)
    }

    pub(crate) fn add_batch(
        &mut self,
        digest: Digest,
        batch: &Batch,
        now: MonotonicTime,
        actions: &mut Vec<GossipAction>,
        statistics: &mut Statistics,
    ) {
        let filled_gap = self.gaps.extract_if(.., |gap| gap.digest == digest).next();
        let first_digest = match batch.previous_digest.filter(|_| !self.is_next_batch(batch)) {
            None => Some(digest),
            Some(previous_digest) => {
                // A predecessor has been missing for at least as long as its successor.
                let (detected_at, pull_count) =
                    filled_gap.map_or((now, 0), |gap| (gap.detected_at, gap.pull_count));
                let is_overdue = self.silence_noticed_at == Some(now);
                let pull_at = if is_overdue { now } else { now.max(detected_at + PULL_DELAY) };
                self.add_gap(Gap { digest: previous_digest, detected_at, pull_at, pull_count });
                self.held.insert(digest, HeldBatch { previous_digest, pending_predecessor_count: u32::MAX });
                self.links.insert((previous_digest, digest));
                self.expiries.push_back((now + HOLD_TIMEOUT, digest));
                self.propagate_count(digest, batch.pending_predecessor_count, now, statistics)
            }
        };
        if let Some(first_digest) = first_digest {
            self.release_batches(first_digest, batch.origin, actions);
        }
        self.discard_batches(batch.origin, now, actions);
    }

    /// The origin has sent no transaction for `PULL_DELAY`, so each missing batch is overdue. That includes one
    /// that the batches of this notice reveal.
    pub(crate) fn record_silence(&mut self, now: MonotonicTime) {
        self.silence_noticed_at = Some(now);
        self.gaps.iter_mut().filter(|gap| gap.pull_count == 0).for_each(|gap| gap.pull_at = now);
    }

    /// Returns whether a reply is expected. Any other one is not charged, so an origin cannot use up the budget unasked.
    pub(crate) fn take_pending_pull(&mut self) -> bool {
        let count = self.pending_pull_count;
        self.pending_pull_count = count.saturating_sub(1);
        count > 0
    }

    pub(crate) fn pause_pulls(&mut self, now: MonotonicTime) {
        self.next_pull_at = now + HOLD_TIMEOUT;
    }

    fn add_gap(&mut self, gap: Gap) {
        if !self.contains_batch(gap.digest)
            && self.gaps.len() < MAX_GAP_COUNT
            && self.gaps.iter().all(|other| other.digest != gap.digest)
        {
            self.gaps.push(gap);
        }
    }

    /// Applies the `count` of the new held batch `digest` to its held ancestors. Returns the oldest of them if
    /// the gap before it has no pending transaction. Above the visit rate a positive count is ignored, which only
    /// leaves the release to a later batch.
    fn propagate_count(
        &mut self,
        mut digest: Digest,
        count: u32,
        now: MonotonicTime,
        statistics: &mut Statistics,
    ) -> Option<Digest> {
        let successor_counts =
            self.iter_successors(digest).map(|it| self.held[&it].pending_predecessor_count);
        let mut count = successor_counts.map(|count| count.saturating_sub(1)).fold(count, u32::min);
        if count > 0 && self.visit_limiter.get_debt(now) > ANCESTOR_VISIT_BURST {
            return None;
        }
        while count > 0 {
            let held = self.held.get_mut(&digest).filter(|held| held.pending_predecessor_count > count)?;
            held.pending_predecessor_count = count;
            self.visit_limiter.add_cost(ANCESTOR_VISIT_COST, now);
            statistics.gossip_ancestor_visits += 1;
            (digest, count) = (held.previous_digest, count - 1);
        }
        let ancestors = iter::successors(Some(digest), |it| self.held.get(it).map(|it| it.previous_digest));
        // The limit ends a cycle of digests.
        ancestors.take_while(|it| self.held.contains_key(it)).take(self.held.len()).last()
    }

    /// Releases the batch `first_digest` and its held descendants.
    fn release_batches(
        &mut self,
        first_digest: Digest,
        origin: ValidatorIndex,
        actions: &mut Vec<GossipAction>,
    ) {
        let mut pending_digests = VecDeque::from([first_digest]);
        while let Some(digest) = pending_digests.pop_front() {
            self.remove_held(digest);
            self.released.add_digest(digest);
            actions.push(GossipAction::Release { origin, digest });
            pending_digests.extend(self.iter_successors(digest));
        }
    }

    fn remove_held(&mut self, digest: Digest) -> Option<HeldBatch> {
        let held = self.held.remove(&digest)?;
        self.links.remove(&(held.previous_digest, digest));
        Some(held)
    }

    /// Applies `HOLD_TIMEOUT` and `MAX_HELD_COUNT`.
    fn discard_batches(
        &mut self,
        origin: ValidatorIndex,
        now: MonotonicTime,
        actions: &mut Vec<GossipAction>,
    ) {
        while let Some(&(expires_at, digest)) = self.expiries.front()
            && (expires_at <= now || self.expiries.len() > MAX_HELD_COUNT || !self.held.contains_key(&digest))
        {
            self.expiries.pop_front();
            let Some(held) = self.remove_held(digest) else { continue };
            actions.push(GossipAction::Discard { origin, digest });
            self.gaps.retain(|gap| gap.digest != held.previous_digest);
            if self.iter_successors(digest).next().is_some() {
                self.add_gap(Gap {
                    digest,
                    detected_at: expires_at - HOLD_TIMEOUT,
                    pull_at: now,
                    pull_count: 0,
                });
            }
        }
    }

    /// Returns when to call `handle_timeout`, unless no call is needed or one is scheduled by then.
    pub(crate) fn schedule_timeout(&mut self) -> Option<MonotonicTime> {
        let pull_times = self.gaps.iter().map(|gap| gap.pull_at.max(self.next_pull_at));
        let time = pull_times.chain(self.expiries.front().map(|expiry| expiry.0)).min()?;
        self.deadline.is_none_or(|deadline| time < deadline).then(|| *self.deadline.insert(time))
    }

    pub(crate) fn handle_timeout(
        &mut self,
        origin: ValidatorIndex,
        budget: &mut RecoveryBudget,
        context: &mut Context,
    ) {
        let now = context.now;
        self.deadline.take_if(|deadline| *deadline <= now);
        self.discard_batches(origin, now, context.actions);
        if now < self.next_pull_at {
            return;
        }
        self.gaps.retain(|gap| gap.pull_at > now || gap.pull_count < MAX_PULL_COUNT);
        let due_gaps = self.gaps.iter().filter(|gap| gap.pull_at <= now);
        let Some(retry_count) = due_gaps.map(|gap| usize::from(gap.pull_count)).min() else { return };
        if !budget.has_capacity(now) {
            // A gap lasts no longer than with its pulls.
            for gap in self.gaps.iter_mut().filter(|gap| gap.pull_at + PULL_DELAY <= now) {
                (gap.pull_at, gap.pull_count) = (gap.pull_at + PULL_DELAY, gap.pull_count + 1);
            }
            self.next_pull_at = now + BUDGET_RETRY_DELAY;
            return;
        }
        self.next_pull_at = now + MIN_PULL_INTERVAL;
        // Before a later gap there are held batches, which the origin would count against their relays.
        let oldest_gap = self.gaps.iter().min_by_key(|gap| gap.detected_at);
        let includes_predecessors = oldest_gap.is_some_and(|gap| gap.pull_at <= now);
        let mut digests = Vec::new();
        for gap in self.gaps.iter_mut().filter(|gap| gap.pull_at <= now) {
            (gap.pull_at, gap.pull_count) = (now + PULL_DELAY, gap.pull_count + 1);
            digests.push(gap.digest);
        }
        if context.reachable[origin.to_usize()] {
            budget.spend_packets(1 + RETRY_PACKET_COUNT * retry_count, now);
        }
        self.pending_pull_count = (self.pending_pull_count + 1).min(MAX_PULL_COUNT);
        context.statistics.gossip_pulls += 1;
        let released_digests = self.released.digests.iter().copied().take(PULL_RELEASED_COUNT).collect();
        let pull = Pull { digests, includes_predecessors, released_digests };
        context.send_message([origin], GossipMessage::Pull(pull));
    }
}
