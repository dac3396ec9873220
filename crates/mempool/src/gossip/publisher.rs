//! The origin role: cuts the locally admitted transactions into numbered batches, chooses their relays,
//! and avoids relays whose groups keep having to pull.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::limits::MAX_TRANSACTION_BYTES;
use jonquil_types::{MonotonicTime, Now, Transaction, ValidatorIndex};

use super::Context;
use super::message::{Batch, BatchNumber, GossipMessage, MAX_BATCH_BYTES};
use super::relay::Relay;
use super::relay_record::{RelayRecord, Turn};

/// Relays of one group per tick. The origins of one region share a relay, as their batches arrive together.
const RELAYS_PER_TICK: usize = 4;
/// A batch of this size fits the initial TCP congestion window of a link that was idle.
const TARGET_BATCH_BYTES: usize = 12 << 10;
/// Beyond this many batches per tick, the batches grow instead.
const TARGET_BATCHES_PER_TICK: usize = 8;
/// A queue of this size is due at once.
const MAX_QUEUE_BYTES: usize = 2 << 20;
/// Delays from the last batch to the first `Head` broadcast, and from that to the second.
/// The first, a pull delay and 1.5 round trips bound the recovery of a dropped last batch.
const HEAD_DELAYS: [Duration; 2] = [Duration::from_millis(475), Duration::from_secs(2)];
/// Sent batches answer pulls until either limit drops them, oldest first.
const MAX_HISTORY_AGE: Duration = Duration::from_secs(5);
const MAX_HISTORY_BYTES: usize = 32 << 20;
/// A pull for a younger batch says nothing about its relay, which may still be combining it.
const MIN_COMPLAINT_AGE: Duration = Duration::from_millis(30);

struct SentBatch {
    batch: Arc<Batch>,
    sent_at: MonotonicTime,
    relays: Vec<(ValidatorIndex, Turn)>,
    requesters: Vec<ValidatorIndex>,
}

pub struct Publisher {
    tick: Duration,
    next_number: BatchNumber,
    previous_digest: u64,
    queue: Vec<Transaction>,
    queue_bytes: usize,
    /// The wall-clock tick in which `queue` started. Origins with equal ticks choose equal relays.
    tick_index: u64,
    /// Consecutive batches, ending before `next_number`.
    history: VecDeque<SentBatch>,
    history_bytes: usize,
    relay_records: Vec<RelayRecord>,
    head_count: usize,
    /// When `queue` is due or, if it is empty, the next `Head` broadcast.
    pub deadline: Option<MonotonicTime>,
}

impl Publisher {
    pub fn new(tick: Duration, epoch: u64, validator_count: usize) -> Self {
        Self {
            tick,
            next_number: BatchNumber { epoch, sequence: 0 },
            previous_digest: 0,
            queue: Vec::new(),
            queue_bytes: 0,
            tick_index: 0,
            history: VecDeque::new(),
            history_bytes: 0,
            relay_records: vec![RelayRecord::default(); validator_count],
            head_count: 0,
            deadline: None,
        }
    }

    pub fn enqueue_transaction(&mut self, transaction: Transaction, now: Now) {
        if self.queue.is_empty() {
            let tick_micros = self.tick.as_micros() as u64;
            self.tick_index = now.wall.0 / tick_micros;
            self.deadline =
                Some(now.monotonic + Duration::from_micros(tick_micros - now.wall.0 % tick_micros));
        }
        self.queue_bytes += transaction.get_size();
        self.queue.push(transaction);
        if self.queue_bytes >= MAX_QUEUE_BYTES {
            self.deadline = Some(now.monotonic);
        }
    }

    pub fn build_head(&self) -> GossipMessage {
        GossipMessage::Head { next: self.next_number, previous_digest: self.previous_digest }
    }

    pub fn handle_timeout(&mut self, own_relay: &mut Relay, context: &mut Context) {
        if !context.is_due(self.deadline) {
            return;
        }
        // Receivers learn a new epoch, and a dropped last batch, only from the origin itself.
        if self.queue.is_empty() || self.next_number.sequence == 0 {
            let validators = (0..context.topology.get_validator_count() as u16).map(ValidatorIndex);
            context.send_message(validators, self.build_head());
        }
        self.head_count = if self.queue.is_empty() { self.head_count + 1 } else { 0 };
        self.deadline = HEAD_DELAYS.get(self.head_count).map(|delay| context.now + *delay);
        for (part_index, transactions) in self.split_queue().into_iter().enumerate() {
            self.send_batch(transactions, part_index, own_relay, context);
        }
        while let Some(sent) = self.history.pop_front_if(|sent| {
            self.history_bytes > MAX_HISTORY_BYTES || context.now - sent.sent_at > MAX_HISTORY_AGE
        }) {
            self.history_bytes -= sent.batch.get_size();
        }
    }

    /// Empties `queue` into runs of about equal size.
    fn split_queue(&mut self) -> Vec<Vec<Transaction>> {
        let queue_bytes = std::mem::take(&mut self.queue_bytes);
        let part_count = queue_bytes.div_ceil(TARGET_BATCH_BYTES).clamp(1, TARGET_BATCHES_PER_TICK);
        let target_bytes = queue_bytes.div_ceil(part_count).min(MAX_BATCH_BYTES - 2 * MAX_TRANSACTION_BYTES);
        let (mut parts, mut part, mut part_bytes) = (Vec::new(), Vec::new(), 0);
        for transaction in self.queue.drain(..) {
            part_bytes += transaction.get_size();
            part.push(transaction);
            if part_bytes >= target_bytes {
                parts.push(std::mem::take(&mut part));
                part_bytes = 0;
            }
        }
        parts.extend((!part.is_empty()).then_some(part));
        parts
    }

    fn send_batch(
        &mut self,
        transactions: Vec<Transaction>,
        part_index: usize,
        own_relay: &mut Relay,
        context: &mut Context,
    ) {
        let Self { next_number: number, previous_digest, .. } = *self;
        let batch = Arc::new(Batch { origin: context.own_index, number, previous_digest, transactions });
        self.next_number.sequence += 1;
        self.previous_digest = batch.compute_digest();
        let groups = context.topology.get_groups().iter();
        let relays: Vec<_> =
            groups.filter_map(|group| self.choose_relay(group, part_index, context)).collect();
        context.send_message(relays.iter().copied(), GossipMessage::Publish(batch.clone()));
        if relays.contains(&context.own_index) {
            own_relay.enqueue_batch(batch.clone(), context);
        }
        let assign_turn =
            |relay: ValidatorIndex| (relay, self.relay_records[relay.to_usize()].assign_turn(context.now));
        let relays = relays.into_iter().map(assign_turn).collect();
        context.statistics.published_batch_count += 1;
        self.history_bytes += batch.get_size();
        self.history.push_back(SentBatch { batch, sent_at: context.now, relays, requesters: Vec::new() });
    }

    /// Returns the scheduled member of `group` or the next usable one, and a suspended one as a last resort.
    fn choose_relay(
        &self,
        group: &[ValidatorIndex],
        part_index: usize,
        context: &Context,
    ) -> Option<ValidatorIndex> {
        let topology = context.topology;
        let lane =
            topology.get_group_index(context.own_index) * RELAYS_PER_TICK / topology.get_groups().len();
        let start = (self.tick_index % group.len() as u64) as usize
            + lane * group.len() / RELAYS_PER_TICK
            + part_index;
        let members = (start..start + group.len()).map(|position| group[position % group.len()]);
        let mut candidates = members.filter(|member| context.is_reachable(*member));
        let is_usable =
            |member: &ValidatorIndex| !self.relay_records[member.to_usize()].is_suspended(context.now);
        candidates.clone().find(is_usable).or_else(|| candidates.next())
    }

    /// Returns the batch that `requester` lacks. If over a third of its group lack it, their relay has missed it.
    pub fn handle_pull(
        &mut self,
        requester: ValidatorIndex,
        number: BatchNumber,
        context: &mut Context,
    ) -> Option<Arc<Batch>> {
        let first_number = self.history.front()?.batch.number;
        let offset = number
            .sequence
            .checked_sub(first_number.sequence)
            .filter(|_| number.epoch == first_number.epoch)?;
        let sent = self.history.get_mut(usize::try_from(offset).ok()?)?;
        if context.now - sent.sent_at >= MIN_COMPLAINT_AGE && !sent.requesters.contains(&requester) {
            sent.requesters.push(requester);
            let group = context.topology.get_group(requester);
            let complaint_count = sent.requesters.iter().filter(|peer| group.contains(peer)).count();
            if complaint_count == group.len() / 3 + 1
                && let Some((relay, turn)) = sent.relays.iter().find(|item| group.contains(&item.0))
                && self.relay_records[relay.to_usize()].record_miss(*turn, context.now)
            {
                context.statistics.suspension_count += 1;
            }
        }
        Some(sent.batch.clone())
    }
}
