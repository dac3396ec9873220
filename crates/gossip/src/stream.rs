//! The receiver role for one origin: restores the order of its batches, and pulls those that a relay has withheld.
//!
//! Each batch names its predecessor. A forged batch therefore displaces nothing: it only has another digest.

use std::collections::VecDeque;
use std::time::Duration;

use jonquil_types::{MonotonicTime, ValidatorIndex};

use crate::{Context, Delivery, Digest, GossipAction, GossipMessage};

/// How long a batch waits for a predecessor that it has overtaken.
const HOLD_TIMEOUT: Duration = Duration::from_millis(60);
/// A batch is withheld, and not merely late, once it has been missing for this long. A block that needs it
/// sooner has its own repair.
const PULL_DELAY: Duration = Duration::from_millis(400);
/// Bounds the pulls that an origin with false digests causes.
const MIN_PULL_INTERVAL: Duration = Duration::from_millis(200);
/// Pulls for one gap, which are shared by retries and by the predecessors that the replies reveal.
const MAX_PULL_COUNT: u8 = 6;
/// Beyond either limit, the held batches are delivered without their predecessors.
const MAX_HELD_BYTES: usize = 512 << 10;
const MAX_HELD_COUNT: usize = 64;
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
    digest: Digest,
    delivery: Delivery,
    size: usize,
    /// Later gaps do not extend the wait, because any group member can open them by replaying old batches.
    expires_at: MonotonicTime,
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
    pub(crate) received: RecentDigests,
    /// Separate from `received`, so that a member's earlier copy cannot stop this relay from forwarding a batch.
    pub(crate) relayed: RecentDigests,
    gaps: Vec<Gap>,
    pulled_at: MonotonicTime,
    /// The batches behind a recent gap, in their order.
    held: Vec<HeldBatch>,
    release_at: MonotonicTime,
    deadline: Option<MonotonicTime>,
}

impl Stream {
    pub(crate) fn handle_batch(&mut self, digest: Digest, delivery: Delivery, context: &mut Context) {
        self.received.add_digest(digest);
        let (filled_gap, now) = (self.gaps.extract_if(.., |gap| gap.digest == digest).next(), context.now);
        if let Some(digest) =
            delivery.batch.previous_digest.filter(|digest| !self.received.contains_digest(*digest))
            && self.gaps.len() < MAX_GAP_COUNT
            && self.gaps.iter().all(|gap| gap.digest != digest)
        {
            // A predecessor has been missing for at least as long as its successor.
            let (detected_at, pull_count) =
                filled_gap.map_or((now, 0), |gap| (gap.detected_at, gap.pull_count));
            self.gaps.push(Gap {
                digest,
                detected_at,
                pull_at: now.max(detected_at + PULL_DELAY),
                pull_count,
            });
        }
        let size = delivery.batch.get_size();
        self.hold_batch(HeldBatch { digest, size, expires_at: now + HOLD_TIMEOUT, delivery });
        self.release_at = self.gaps.iter().map(|gap| gap.detected_at + HOLD_TIMEOUT).max().unwrap_or(now);
        self.release_batches(context);
    }

    /// Inserts `batch` before its successor, together with those of its ancestors that arrived after that.
    fn hold_batch(&mut self, batch: HeldBatch) {
        let is_successor = |held: &HeldBatch| held.delivery.batch.previous_digest == Some(batch.digest);
        let Some(successor_index) = self.held.iter().position(is_successor) else {
            return self.held.push(batch);
        };
        let mut chain = VecDeque::from([batch]);
        for index in (successor_index..self.held.len()).rev() {
            if chain[0].delivery.batch.previous_digest == Some(self.held[index].digest) {
                chain.push_front(self.held.remove(index));
            }
        }
        self.held.splice(successor_index..successor_index, chain);
    }

    fn release_batches(&mut self, context: &mut Context) {
        let is_full = self.held.len() > MAX_HELD_COUNT
            || self.held.iter().map(|held| held.size).sum::<usize>() > MAX_HELD_BYTES;
        let is_due = |held: &HeldBatch| is_full || held.expires_at.min(self.release_at) <= context.now;
        if let Some(last_index) = self.held.iter().rposition(is_due) {
            let deliveries = self.held.drain(..=last_index).map(|held| held.delivery);
            context.actions.extend(deliveries.map(GossipAction::Deliver));
        }
    }

    /// Returns when to call `handle_timeout`, unless no call is needed or one is scheduled by then.
    pub(crate) fn schedule_timeout(&mut self) -> Option<MonotonicTime> {
        let pull_times = self.gaps.iter().map(|gap| gap.pull_at.max(self.pulled_at + MIN_PULL_INTERVAL));
        let release_times = self.held.iter().map(|held| held.expires_at.min(self.release_at));
        let time = pull_times.chain(release_times).min()?;
        self.deadline.is_none_or(|deadline| time < deadline).then(|| *self.deadline.insert(time))
    }

    pub(crate) fn handle_timeout(&mut self, origin: ValidatorIndex, context: &mut Context) {
        let now = context.now;
        self.deadline.take_if(|deadline| *deadline <= now);
        self.release_batches(context);
        if now < self.pulled_at + MIN_PULL_INTERVAL {
            return;
        }
        self.gaps.retain(|gap| gap.pull_at > now || gap.pull_count < MAX_PULL_COUNT);
        let mut digests = Vec::new();
        for gap in self.gaps.iter_mut().filter(|gap| gap.pull_at <= now) {
            (gap.pull_at, gap.pull_count, self.pulled_at) = (now + PULL_DELAY, gap.pull_count + 1, now);
            digests.push(gap.digest);
        }
        if !digests.is_empty() {
            context.statistics.gossip_pulls += 1;
            context.send_message([origin], GossipMessage::Pull(digests));
        }
    }
}
