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
/// Beyond this, the held batches are delivered out of order.
const MAX_HELD_BYTES: usize = 512 << 10;
const MAX_GAP_COUNT: usize = 64;
/// Five seconds of batches at the default tick.
const MAX_RECENT_COUNT: usize = 256;

struct Gap {
    digest: Digest,
    detected_at: MonotonicTime,
    pull_at: MonotonicTime,
    pull_count: u8,
}

#[derive(Default)]
pub(crate) struct Stream {
    /// The newest is first.
    recent_digests: VecDeque<Digest>,
    gaps: Vec<Gap>,
    pulled_at: MonotonicTime,
    /// The batches behind a recent gap, in their order.
    held: Vec<Delivery>,
    release_at: MonotonicTime,
    deadline: Option<MonotonicTime>,
}

impl Stream {
    pub(crate) fn contains_batch(&self, digest: Digest) -> bool {
        self.recent_digests.contains(&digest)
    }

    pub(crate) fn handle_batch(&mut self, digest: Digest, delivery: Delivery, context: &mut Context) {
        self.recent_digests.truncate(MAX_RECENT_COUNT - 1);
        self.recent_digests.push_front(digest);
        let (filled_gap, now) = (self.gaps.extract_if(.., |gap| gap.digest == digest).next(), context.now);
        if let Some(digest) = delivery.batch.previous_digest.filter(|digest| !self.contains_batch(*digest))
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
        let successor_index = self.held.iter().position(|held| held.batch.previous_digest == Some(digest));
        self.held.insert(successor_index.unwrap_or(self.held.len()), delivery);
        self.release_at = self.gaps.iter().map(|gap| gap.detected_at + HOLD_TIMEOUT).max().unwrap_or(now);
        self.release_batches(context);
    }

    fn release_batches(&mut self, context: &mut Context) {
        if self.release_at <= context.now
            || self.held.iter().map(|held| held.batch.get_size()).sum::<usize>() > MAX_HELD_BYTES
        {
            context.actions.extend(self.held.drain(..).map(GossipAction::Deliver));
        }
    }

    /// Returns when to call `handle_timeout`, unless no call is needed or one is scheduled by then.
    pub(crate) fn schedule_timeout(&mut self) -> Option<MonotonicTime> {
        let pull_times = self.gaps.iter().map(|gap| gap.pull_at.max(self.pulled_at + MIN_PULL_INTERVAL));
        let time = pull_times.chain((!self.held.is_empty()).then_some(self.release_at)).min()?;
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
