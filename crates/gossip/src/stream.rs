//! The receiver role for one origin: restores the order of its batches and pulls the missing ones.
//!
//! A relay can forge any number, so numbers only decide *when* a batch is delivered: every batch with new
//! content is delivered within `HOLD_TIMEOUT`, and the origin's own `Head` corrects the position.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{MonotonicTime, TokenBucket, ValidatorIndex};

use super::Context;
use super::message::{Batch, BatchNumber, GossipAction, GossipMessage};

/// Long enough for a pull from an origin at a round trip of 250 ms.
const HOLD_TIMEOUT: Duration = Duration::from_millis(320);
/// When a missing batch is pulled, counted from the detection of the gap, and from whom.
const PULL_SCHEDULE: [(Duration, Source); 4] = [
    (Duration::from_millis(45), Source::Member),
    (Duration::from_millis(65), Source::Origin),
    (Duration::from_millis(290), Source::Member),
    (HOLD_TIMEOUT, Source::Origin),
];
/// Limit on the held batches, the delivered batches kept and the width of a gap. Overflow of the held
/// batches delivers the new one out of order.
const WINDOW_LENGTH: u64 = 256;
/// How many batches before the origin's head a receiver starts when it has no usable position.
const RESUME_DEPTH: u64 = 32;
/// Relayed batches may overtake a message from the origin by this many; a larger lead is forged.
const MAX_LEAD: u64 = 16;
/// Delivered batches answer pulls and filter duplicates for this long.
const MAX_RECENT_AGE: Duration = Duration::from_secs(1);
/// Limits per origin on the held and the delivered batches. The receiver also limits the sum.
const MAX_STREAM_BYTES: usize = 16 << 20;
/// Limit on the pulls of one stream, since a lying origin can keep gaps open for ever. The burst covers the
/// second that an honest origin needs to suspend its dropping relays. Block repair fetches the rest.
const PULL_INTERVAL: Duration = Duration::from_millis(500);
const PULL_BURST_COUNT: u32 = 100;

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Member,
    Origin,
}

/// The kind of message that carried a batch.
#[derive(Clone, Copy)]
pub enum Route {
    /// `Publish` or `Backup`.
    Push,
    /// `Forward`, the regular path from a relay to its group.
    Relay,
    /// `Reply`, which answers a pull.
    Pull,
}

impl Route {
    pub fn from_message(message: &GossipMessage) -> Self {
        match message {
            GossipMessage::Forward(_) => Self::Relay,
            GossipMessage::Reply(_) => Self::Pull,
            _ => Self::Push,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Sender {
    pub index: ValidatorIndex,
    pub route: Route,
}

struct Received {
    batch: Arc<Batch>,
    sender: Sender,
    digest: u64,
    arrived_at: MonotonicTime,
}

struct Gap {
    detected_at: MonotonicTime,
    /// Index of the next step in `PULL_SCHEDULE`.
    attempt_index: usize,
}

pub struct Stream {
    origin: ValidatorIndex,
    /// The latest `Head`, or its equivalent, from the origin itself.
    head: Option<BatchNumber>,
    /// The next sequence to deliver, in the epoch of `head`.
    next_sequence: u64,
    /// Keyed by digest as well, so that a forged batch cannot displace the real one.
    held: BTreeMap<(BatchNumber, u64), Received>,
    /// Delivered batches, in the order of delivery.
    recent: VecDeque<Received>,
    gaps: BTreeMap<u64, Gap>,
    /// When to ask the origin for its head, because a batch has an unknown epoch or a distant sequence.
    head_request_at: Option<MonotonicTime>,
    pull_limiter: TokenBucket,
    /// Summed sizes of `held` and `recent`.
    pub stored_bytes: usize,
    pub deadline: Option<MonotonicTime>,
}

impl Stream {
    pub fn new(origin: ValidatorIndex) -> Self {
        Self {
            origin,
            head: None,
            next_sequence: 0,
            held: BTreeMap::new(),
            recent: VecDeque::new(),
            gaps: BTreeMap::new(),
            head_request_at: None,
            pull_limiter: TokenBucket::default(),
            stored_bytes: 0,
            deadline: None,
        }
    }

    fn is_current_epoch(&self, number: BatchNumber) -> bool {
        self.head.is_some_and(|head| head.epoch == number.epoch)
    }

    fn iter_held(&self, number: BatchNumber) -> impl Iterator<Item = &Received> {
        self.held.range((number, 0)..=(number, u64::MAX)).map(|item| item.1)
    }

    fn iter_recent(&self, number: BatchNumber) -> impl Iterator<Item = &Received> {
        self.recent.iter().rev().filter(move |received| received.batch.number == number)
    }

    pub fn find_batch(&self, number: BatchNumber) -> Option<Arc<Batch>> {
        self.iter_recent(number).chain(self.iter_held(number)).next().map(|received| received.batch.clone())
    }

    fn schedule_timeout(&mut self, time: MonotonicTime) {
        self.deadline = Some(self.deadline.map_or(time, |deadline| deadline.min(time)));
    }

    /// Takes an authenticated statement of the origin: it has sent every batch before `head`.
    pub fn handle_head(&mut self, head: BatchNumber, previous_digest: u64, context: &mut Context) {
        let is_new_epoch = !self.is_current_epoch(head);
        if is_new_epoch || head.sequence.saturating_sub(self.next_sequence) > WINDOW_LENGTH {
            self.next_sequence = head.sequence.saturating_sub(RESUME_DEPTH);
            self.gaps.clear();
        } else if self.next_sequence.saturating_sub(head.sequence) > MAX_LEAD {
            self.next_sequence = head.sequence;
        }
        self.head = Some(head);
        self.release_in_order(context);
        self.record_gaps(head, context.now);
        self.check_predecessor(head, previous_digest, context.now);
    }

    /// Returns whether `batch` is new. `has_room` is false when all streams together are at their memory limit.
    pub fn handle_batch(
        &mut self,
        sender: Sender,
        batch: Arc<Batch>,
        has_room: bool,
        context: &mut Context,
    ) -> bool {
        let (number, digest, now) = (batch.number, batch.compute_digest(), context.now);
        let is_current_epoch = self.is_current_epoch(number);
        if is_current_epoch {
            self.gaps.remove(&number.sequence);
        }
        let copy = self.iter_recent(number).chain(self.iter_held(number)).find(|copy| copy.digest == digest);
        if let Some(first_sender) = copy.map(|copy| copy.sender) {
            if let (Route::Relay, Route::Pull) | (Route::Pull, Route::Relay) =
                (first_sender.route, sender.route)
            {
                context.congestion.record_late_batch(batch.get_size(), now);
            }
            context.statistics.duplicate_batch_count += 1;
            return false;
        }
        self.stored_bytes += batch.get_size();
        let received = Received { batch, sender, digest, arrived_at: now };
        let can_hold =
            has_room && self.held.len() < WINDOW_LENGTH as usize && self.stored_bytes <= MAX_STREAM_BYTES;
        if is_current_epoch && number.sequence <= self.next_sequence {
            self.deliver_batch(received, context);
            if number.sequence == self.next_sequence {
                self.next_sequence = self.next_sequence.saturating_add(1);
                self.release_in_order(context);
            }
        } else if can_hold {
            self.held.insert((number, digest), received);
            self.schedule_timeout(now + HOLD_TIMEOUT);
            self.record_gaps(number, now);
        } else {
            self.deliver_batch(received, context);
            self.record_gaps(number, now);
        }
        self.trim_recent(has_room, now);
        true
    }

    fn deliver_batch(&mut self, received: Received, context: &mut Context) {
        let Batch { origin, number, previous_digest, ref transactions } = *received.batch;
        if !transactions.is_empty() {
            let (sender, size) = (received.sender.index, received.batch.get_size());
            let member_count = context.topology.get_group(context.own_index).len();
            context.record_volume(origin, size);
            let origin = context.attribution.attribute_batch(sender, origin, size, member_count, context.now);
            let transactions = transactions.clone();
            context.actions.push(GossipAction::Deliver { sender, origin, transactions });
        }
        self.check_predecessor(number, previous_digest, context.now);
        self.recent.push_back(received);
    }

    fn trim_recent(&mut self, has_room: bool, now: MonotonicTime) {
        while let Some(oldest) = self.recent.front()
            && (!has_room
                || self.recent.len() > WINDOW_LENGTH as usize
                || self.stored_bytes > MAX_STREAM_BYTES / 2
                || now - oldest.arrived_at > MAX_RECENT_AGE)
        {
            self.stored_bytes -= oldest.batch.get_size();
            self.recent.pop_front();
        }
    }

    /// Pulls the batch before `number` from the origin if no delivered copy of it has `expected_digest`.
    fn check_predecessor(&mut self, number: BatchNumber, expected_digest: u64, now: MonotonicTime) {
        let Some(sequence) = number.sequence.checked_sub(1) else { return };
        let previous = BatchNumber { sequence, ..number };
        if self.is_current_epoch(number)
            && sequence < self.next_sequence
            && !self.iter_recent(previous).any(|received| received.digest == expected_digest)
            && self.iter_recent(previous).next().is_some()
        {
            let attempt_index = PULL_SCHEDULE.len() - 1;
            self.insert_gap(
                sequence,
                Gap { detected_at: now + PULL_SCHEDULE[0].0 - HOLD_TIMEOUT, attempt_index },
            );
        }
    }

    fn insert_gap(&mut self, sequence: u64, gap: Gap) {
        if self.gaps.len() < 2 * WINDOW_LENGTH as usize && !self.gaps.contains_key(&sequence) {
            self.schedule_timeout(gap.detected_at + PULL_SCHEDULE[gap.attempt_index].0);
            self.gaps.insert(sequence, gap);
        }
    }

    /// Notes that every batch before `end` should have arrived.
    fn record_gaps(&mut self, end: BatchNumber, now: MonotonicTime) {
        if !self.is_current_epoch(end) || end.sequence.saturating_sub(self.next_sequence) > WINDOW_LENGTH {
            let request_at = *self.head_request_at.get_or_insert(now + PULL_SCHEDULE[0].0);
            return self.schedule_timeout(request_at);
        }
        // An earlier call has covered everything below a held batch or a gap.
        for sequence in (self.next_sequence..end.sequence).rev() {
            if self.gaps.contains_key(&sequence) {
                break;
            }
            if self.iter_held(BatchNumber { sequence, ..end }).next().is_none() {
                self.insert_gap(sequence, Gap { detected_at: now, attempt_index: 0 });
            }
        }
    }

    /// Delivers the held batches that are no longer behind a gap.
    fn release_in_order(&mut self, context: &mut Context) {
        let Some(BatchNumber { epoch, .. }) = self.head else { return };
        loop {
            let next = BatchNumber { epoch, sequence: self.next_sequence };
            let range = (BatchNumber { epoch, sequence: 0 }, 0)..=(next, u64::MAX);
            let keys: Vec<_> = self.held.range(range).map(|item| *item.0).collect();
            keys.iter().for_each(|key| self.release_batch(key, context));
            if self.iter_recent(next).next().is_none() || self.next_sequence == u64::MAX {
                return;
            }
            self.gaps.remove(&self.next_sequence);
            self.next_sequence += 1;
        }
    }

    fn release_batch(&mut self, key: &(BatchNumber, u64), context: &mut Context) {
        if let Some(received) = self.held.remove(key) {
            self.deliver_batch(received, context);
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        let abandoned_sequences = self.send_pulls(context);
        // Only the origin can confirm that a gap is real. Without it, the relays' numbers have to do.
        let confirmed_end =
            self.head.filter(|_| context.is_reachable(self.origin)).map_or(u64::MAX, |head| head.sequence);
        if let Some(sequence) = abandoned_sequences.into_iter().rfind(|sequence| *sequence < confirmed_end)
            && sequence >= self.next_sequence
        {
            context.statistics.skipped_gap_count += 1;
            self.next_sequence = sequence + 1;
            self.release_in_order(context);
        }
        let overdue = self.held.iter().filter(|item| item.1.arrived_at + HOLD_TIMEOUT <= now);
        let keys: Vec<_> = overdue.map(|item| *item.0).collect();
        keys.iter().for_each(|key| self.release_batch(key, context));
        self.trim_recent(true, now);
        let pull_times = self.gaps.values().map(|gap| gap.detected_at + PULL_SCHEDULE[gap.attempt_index].0);
        let release_times = self.held.values().map(|received| received.arrived_at + HOLD_TIMEOUT);
        self.deadline = pull_times.chain(release_times).chain(self.head_request_at).min();
    }

    /// Sends the pulls that are due, and returns the sequences that have had their last attempt.
    fn send_pulls(&mut self, context: &mut Context) -> Vec<u64> {
        let (mut member_sequences, mut origin_sequences, mut abandoned_sequences) = (vec![], vec![], vec![]);
        let is_congested = context.congestion.is_congested(context.now);
        self.gaps.retain(|&sequence, gap| {
            let (delay, source) = PULL_SCHEDULE[gap.attempt_index];
            let is_due = gap.detected_at + delay <= context.now;
            gap.attempt_index += usize::from(is_due);
            let is_abandoned = gap.attempt_index == PULL_SCHEDULE.len();
            // Congestion leaves only the last attempt, which still recovers and reports a lost batch.
            if is_due && (is_abandoned || !is_congested) {
                if source == Source::Member { &mut member_sequences } else { &mut origin_sequences }
                    .push(sequence);
            }
            abandoned_sequences.extend(is_abandoned.then_some(sequence));
            !is_abandoned
        });
        let needs_head = self.head_request_at.take_if(|time| *time <= context.now).is_some();
        if !member_sequences.is_empty() {
            match context.choose_member() {
                Some(member) => self.send_pull(member, member_sequences, context),
                // A receiver without a reachable member would otherwise have only half of the attempts.
                None => origin_sequences.append(&mut member_sequences),
            }
        }
        if needs_head || !origin_sequences.is_empty() {
            self.send_pull(self.origin, origin_sequences, context);
        }
        abandoned_sequences
    }

    fn send_pull(&mut self, peer: ValidatorIndex, sequences: Vec<u64>, context: &mut Context) {
        if self.pull_limiter.get_debt(context.now) >= PULL_INTERVAL * PULL_BURST_COUNT {
            return;
        }
        self.pull_limiter.add_cost(PULL_INTERVAL, context.now);
        context.statistics.pull_count += 1;
        let epoch = self.head.map_or(0, |head| head.epoch);
        context.send_message([peer], GossipMessage::Pull { origin: self.origin, epoch, sequences });
    }
}
