//! The origin role: cuts the locally admitted transactions into numbered batches, chooses their relays,
//! and avoids relays whose groups keep having to pull.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::limits::MAX_TRANSACTION_BYTES;
use jonquil_types::{MonotonicTime, Now, Transaction, ValidatorIndex};

use super::Context;
use super::lanes::Part;
use super::message::{Batch, BatchNumber, GossipMessage, MAX_BATCH_BYTES};
use super::relay::Relay;
use super::relay_record::{RelayRecord, Turn};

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
/// A group that has missed a batch gets backups for this long. They double the origin's upload to it.
const BACKUP_DURATION: Duration = Duration::from_secs(30);
/// An older batch has been pulled by the time that its backup would arrive.
const MAX_BACKUP_AGE: Duration = Duration::from_millis(400);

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
    /// By group.
    backup_end_times: BTreeMap<usize, MonotonicTime>,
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
            backup_end_times: BTreeMap::new(),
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
        let parts = self.split_queue(context.now);
        let (count, backups) = (parts.len(), self.list_backups(context.now));
        for (index, transactions) in parts.into_iter().enumerate() {
            let part = Part { tick_index: self.tick_index, index, count };
            let groups = context.topology.get_groups().iter();
            let relays: Vec<_> = groups.filter_map(|group| self.choose_relay(group, part, context)).collect();
            self.send_batch(transactions, &relays, own_relay, context);
            for &backup in backups.iter().skip(index).step_by(count) {
                self.send_backup(backup, &relays, context);
            }
        }
        while let Some(sent) = self.history.pop_front_if(|sent| {
            self.history_bytes > MAX_HISTORY_BYTES || context.now - sent.sent_at > MAX_HISTORY_AGE
        }) {
            self.history_bytes -= sent.batch.get_size();
        }
    }

    /// Empties `queue` into runs of about equal size.
    fn split_queue(&mut self, now: MonotonicTime) -> Vec<Vec<Transaction>> {
        let queue_bytes = std::mem::take(&mut self.queue_bytes);
        // A batch and a backup share one congestion window.
        let has_backups = self.backup_end_times.values().any(|end_time| now < *end_time);
        let part_count = queue_bytes
            .div_ceil(TARGET_BATCH_BYTES >> u8::from(has_backups))
            .clamp(1, TARGET_BATCHES_PER_TICK);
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

    /// Returns the positions in `history` of the batches of the previous tick, unless they are large.
    fn list_backups(&self, now: MonotonicTime) -> Vec<usize> {
        let Some(last) = self.history.back().filter(|last| now - last.sent_at <= MAX_BACKUP_AGE) else {
            return Vec::new();
        };
        let start = self.history.partition_point(|sent| sent.sent_at < last.sent_at);
        (start..self.history.len())
            .filter(|index| self.history[*index].batch.get_size() <= TARGET_BATCH_BYTES)
            .collect()
    }

    fn send_backup(&self, history_index: usize, relays: &[ValidatorIndex], context: &mut Context) {
        let (sent, topology, now) = (&self.history[history_index], context.topology, context.now);
        let needs_backup = |relay: &ValidatorIndex| {
            self.backup_end_times
                .get(&topology.get_group_index(*relay))
                .is_some_and(|end_time| now < *end_time)
                && sent.relays.iter().all(|item| item.0 != *relay)
        };
        context.send_message(
            relays.iter().copied().filter(needs_backup),
            GossipMessage::Backup(sent.batch.clone()),
        );
    }

    fn send_batch(
        &mut self,
        transactions: Vec<Transaction>,
        relays: &[ValidatorIndex],
        own_relay: &mut Relay,
        context: &mut Context,
    ) {
        let Self { next_number: number, previous_digest, .. } = *self;
        let batch = Arc::new(Batch { origin: context.own_index, number, previous_digest, transactions });
        self.next_number.sequence += 1;
        self.previous_digest = batch.compute_digest();
        context.record_volume(context.own_index, batch.get_size());
        context.send_message(relays.iter().copied(), GossipMessage::Publish(batch.clone()));
        if relays.contains(&context.own_index) {
            own_relay.enqueue_batch(batch.clone(), context);
        }
        let assign_turn =
            |relay: ValidatorIndex| (relay, self.relay_records[relay.to_usize()].assign_turn(context.now));
        let relays = relays.iter().copied().map(assign_turn).collect();
        context.statistics.published_batch_count += 1;
        self.history_bytes += batch.get_size();
        self.history.push_back(SentBatch { batch, sent_at: context.now, relays, requesters: Vec::new() });
    }

    /// Returns the scheduled member of `group` or the next usable one, and a suspended one as a last resort.
    fn choose_relay(
        &self,
        group: &[ValidatorIndex],
        part: Part,
        context: &Context,
    ) -> Option<ValidatorIndex> {
        let start =
            context.lanes.compute_relay_position(context.topology, context.own_index, part, group.len());
        let members = group[start..].iter().chain(&group[..start]).copied();
        let mut candidates = members.filter(|member| context.is_reachable(*member));
        let is_usable = |member: &ValidatorIndex| !self.is_suspended(*member, context.now);
        candidates.clone().find(is_usable).or_else(|| candidates.next())
    }

    fn is_suspended(&self, relay: ValidatorIndex, now: MonotonicTime) -> bool {
        self.relay_records[relay.to_usize()].is_suspended(now)
    }

    fn find_history_index(&self, number: BatchNumber) -> Option<usize> {
        let first_number = self.history.front()?.batch.number;
        let offset = number
            .sequence
            .checked_sub(first_number.sequence)
            .filter(|_| number.epoch == first_number.epoch)?;
        usize::try_from(offset).ok().filter(|index| *index < self.history.len())
    }

    /// Returns the batch that `requester` lacks.
    pub fn handle_pull(
        &mut self,
        requester: ValidatorIndex,
        number: BatchNumber,
        context: &mut Context,
    ) -> Option<Arc<Batch>> {
        let SentBatch { batch, sent_at, .. } = &self.history[self.find_history_index(number)?];
        let batch = batch.clone();
        if context.now - *sent_at >= MIN_COMPLAINT_AGE {
            self.handle_miss(requester, number, context);
        }
        Some(batch)
    }

    /// If over a third of the group of `requester` have lacked a batch, their relay has missed it.
    pub fn handle_miss(&mut self, requester: ValidatorIndex, number: BatchNumber, context: &mut Context) {
        let Some(index) = self.find_history_index(number) else { return };
        let (group, now) = (context.topology.get_group(requester), context.now);
        // If most relays miss batches, the origin's own link is the likelier cause, and fewer relays would
        // only be more congested.
        let can_suspend =
            group.iter().filter(|member| self.is_suspended(**member, now)).count() < group.len().div_ceil(2);
        let sent = &mut self.history[index];
        if sent.requesters.contains(&requester) {
            return;
        }
        sent.requesters.push(requester);
        if sent.requesters.iter().filter(|peer| group.contains(peer)).count() != group.len() / 3 + 1 {
            return;
        }
        self.backup_end_times.insert(context.topology.get_group_index(requester), now + BACKUP_DURATION);
        if let Some((relay, turn)) = sent.relays.iter().find(|item| group.contains(&item.0))
            && can_suspend
            && self.relay_records[relay.to_usize()].record_miss(*turn, now)
        {
            context.statistics.suspension_count += 1;
        }
    }
}
