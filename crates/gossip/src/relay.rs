//! The relay role: combines the batches that origins send here into one message for the own group.

use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{MonotonicTime, TokenBucket, ValidatorIndex};

use super::Context;
use super::message::{Batch, GossipMessage, MAX_MESSAGE_ITEMS};

/// How long a relay waits for the other batches of the same tick.
const COMBINE_DELAY: Duration = Duration::from_millis(4);
/// Limit on a relay's mean rate, just below one message per tick to a full group.
const MAX_FRAMES_PER_TICK: u32 = 21;
/// Messages that a relay may send in a burst before `MAX_FRAMES_PER_TICK` applies.
const BURST_MESSAGE_COUNT: u32 = 6;
/// A queue of this size is sent at once.
const MAX_QUEUE_BYTES: usize = 1 << 20;
/// Limit on the upload that one origin causes. The excess is not forwarded.
const MAX_ORIGIN_BYTES_PER_SECOND: u64 = 128 << 20;
/// How far an origin may be ahead of that rate.
const ORIGIN_BURST_DURATION: Duration = Duration::from_secs(1);
/// In a congested group a batch is late, not lost, and its backup adds to the congestion. Backups
/// therefore take at most one part in this many of the relayed bytes, after an initial credit.
const BACKUP_SHARE_DIVISOR: usize = 8;
const MAX_BACKUP_CREDIT_BYTES: usize = 64 << 10;
/// A group that is short of CPU time is late too, and pays per frame. A loss of 0.5% needs half this rate.
const BACKUP_INTERVAL: Duration = Duration::from_millis(250);
const BACKUP_BURST_DURATION: Duration = Duration::from_millis(750);

pub struct Relay {
    /// The other members of the own group, starting with the relay of the next tick, which then holds a
    /// batch before its backup arrives.
    members: Vec<ValidatorIndex>,
    /// Mean interval between messages when origins disagree about the relay, as skewed clocks make them.
    message_interval: Duration,
    message_limiter: TokenBucket,
    origin_limiters: Vec<TokenBucket>,
    queue: Vec<Arc<Batch>>,
    queue_bytes: usize,
    backup_credit_bytes: usize,
    backup_limiter: TokenBucket,
    pub deadline: Option<MonotonicTime>,
}

impl Relay {
    pub fn new(members: Vec<ValidatorIndex>, validator_count: usize, tick: Duration) -> Self {
        Self {
            message_interval: tick * members.len() as u32 / MAX_FRAMES_PER_TICK,
            members,
            message_limiter: TokenBucket::default(),
            origin_limiters: vec![TokenBucket::default(); validator_count],
            queue: Vec::new(),
            queue_bytes: 0,
            backup_credit_bytes: MAX_BACKUP_CREDIT_BYTES,
            backup_limiter: TokenBucket::default(),
            deadline: None,
        }
    }

    pub fn enqueue_batch(&mut self, batch: Arc<Batch>, context: &mut Context) {
        let (size, now) = (batch.get_size(), context.now);
        let limiter = &mut self.origin_limiters[batch.origin.to_usize()];
        if self.members.is_empty() || limiter.get_debt(now) > ORIGIN_BURST_DURATION {
            return;
        }
        limiter.add_bytes(size * self.members.len(), MAX_ORIGIN_BYTES_PER_SECOND, now);
        self.queue.push(batch);
        self.queue_bytes += size;
        self.backup_credit_bytes =
            MAX_BACKUP_CREDIT_BYTES.min(self.backup_credit_bytes + size / BACKUP_SHARE_DIVISOR);
        let delay =
            self.message_limiter.get_debt(now).saturating_sub(self.message_interval * BURST_MESSAGE_COUNT);
        self.deadline
            .get_or_insert(now + delay.clamp(COMBINE_DELAY, self.message_interval.max(COMBINE_DELAY)));
        if self.queue_bytes >= MAX_QUEUE_BYTES || self.queue.len() == MAX_MESSAGE_ITEMS {
            self.forward_queue(context);
        }
    }

    pub fn forward_backup(&mut self, batch: Arc<Batch>, context: &mut Context) {
        if let Some(credit_bytes) = self.backup_credit_bytes.checked_sub(batch.get_size())
            && self.backup_limiter.get_debt(context.now) <= BACKUP_BURST_DURATION
        {
            self.backup_limiter.add_cost(BACKUP_INTERVAL, context.now);
            self.backup_credit_bytes = credit_bytes;
            context.statistics.forwarded_backup_count += 1;
            let origin = batch.origin;
            let recipients = self.members.iter().copied().filter(|member| *member != origin);
            context.send_message(recipients, GossipMessage::Backup(batch));
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        if context.is_due(self.deadline) {
            self.message_limiter.add_cost(self.message_interval, context.now);
            self.forward_queue(context);
        }
    }

    fn forward_queue(&mut self, context: &mut Context) {
        let batches = std::mem::take(&mut self.queue);
        (self.queue_bytes, self.deadline) = (0, None);
        let is_recipient = |member: &ValidatorIndex| batches.iter().any(|batch| batch.origin != *member);
        let recipients: Vec<_> = self.members.iter().copied().filter(is_recipient).collect();
        context.send_message(recipients, GossipMessage::Forward(batches));
    }
}
