//! The origin role: signs the locally admitted transactions in batches, chooses their relays, and avoids
//! relays whose groups keep having to pull.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::limits::MAX_TRANSACTION_BYTES;
use jonquil_types::{
    Backoff, MonotonicTime, Now, PeerRateLimit, PeerRateLimiter, RecoveryBudget, Signature, SigningKey,
    Topology, Transaction, ValidatorIndex,
};

use crate::batch_schedule::{BatchSchedule, ScheduledBatch};
use crate::message::{Batch, Digest, GossipMessage, MAX_MESSAGE_ITEMS, Pull};
use crate::relay::{MAX_DETOUR_GROUP_SIZE, Relay, RelayRole, iter_backup_candidates};
use crate::stream::PULL_DELAY;
use crate::{BUDGET_RETRY_DELAY, Context, Membership};

/// After its last transactions an origin sends empty batches, which reveal the loss of the ones before.
/// The last one also goes directly to all peers, which then pull at once, so it follows after `PULL_DELAY`.
const TRAILING_BATCH_COUNT: u8 = 3;
const TRAILING_BATCH_INTERVAL: Duration = Duration::from_millis(150);
/// Settled batches answer pulls until either limit drops them, oldest first.
const MAX_HISTORY_AGE: Duration = Duration::from_secs(4);
const MAX_HISTORY_BYTES: usize = 32 << 20;
/// Replaces `MAX_HISTORY_BYTES` for the batches that are not settled. It exceeds what admission leaves pending.
const MAX_UNSETTLED_HISTORY_BYTES: usize = 256 << 20;
/// A batch that was sent this recently may not have reached every receiver.
const MAX_TRANSIT_TIME: Duration = Duration::from_secs(1);
/// Replies with one batch to one peer. More than the retries after lost replies need would only fill the uplink.
const MAX_REPLY_COUNT: u8 = 4;
/// Limit on the pull replies. The excess is not answered.
const REPLY_LIMIT: PeerRateLimit = PeerRateLimit {
    peer_bytes_per_second: 4 << 20,
    total_bytes_per_second: 16 << 20,
    burst_duration: Duration::from_millis(250),
};
/// The groups form this many zones, one per region if there are four. The origins of a zone share their relays.
const ZONE_COUNT: usize = 4;
/// A relay uploads what it gets once per member, so a zone uses one relay per group for this many bytes of a tick.
const MAX_RELAY_BYTES: usize = 192 << 10;
/// Each further batch of an origin and tick goes to the next relay.
const MAX_OWN_BATCH_BYTES: usize = 64 << 10;
const MAX_RELAYS_PER_GROUP: usize = 6;
/// A tick has no backup copies if they would exceed this, which is 6 ms at 1 Gbit/s. They would delay the primary ones.
const MAX_BACKUP_BYTES_PER_TICK: usize = 768 << 10;

/// A relay that has withheld a batch is avoided for this long, and longer each time.
const SUSPENSION_BACKOFF: Backoff = Backoff::new(Duration::from_secs(10), MAX_SUSPENSION);
const MAX_SUSPENSION: Duration = Duration::from_secs(320);

#[derive(Clone, Copy)]
struct Suspension {
    ends_at: MonotonicTime,
    backoff: Backoff,
}

struct SentBatch {
    batch: Arc<Batch>,
    digest: Digest,
    sent_at: MonotonicTime,
    /// The primary relays. A backup is never blamed, because a primary can deliver to it alone.
    relays: Vec<ValidatorIndex>,
    /// The number of replies to each peer that has pulled the batch.
    reply_counts: BTreeMap<ValidatorIndex, u8>,
}

pub(crate) struct Publisher {
    pub(crate) schedule: BatchSchedule,
    key: SigningKey,
    previous_digest: Option<Digest>,
    queue: VecDeque<Transaction>,
    /// When the oldest transaction of `queue` was added.
    pub(crate) queued_at: Option<MonotonicTime>,
    history: VecDeque<SentBatch>,
    history_bytes: usize,
    /// The batches of `history` before this index have no pending transaction.
    settled_count: usize,
    suspensions: Vec<Suspension>,
    /// The flags are indexed by validator. The list is empty until the election sets it.
    pub(crate) is_avoided: Vec<bool>,
    reply_limiter: PeerRateLimiter,
    empty_batch_count: u8,
    /// When a receiver that lacks the last batch with transactions may pull it.
    overdue_at: MonotonicTime,
    /// The bytes that the own zone has published since `published_at`.
    zone_bytes: usize,
    published_at: MonotonicTime,
    next_batch: Option<ScheduledBatch>,
    /// The peers that have not been sent the trailing batches yet, and when the next ones are.
    trailing_recipients: Option<(MonotonicTime, Vec<ValidatorIndex>)>,
}

fn find_zone(validator: ValidatorIndex, topology: &Topology) -> usize {
    topology.get_group_index(validator) * ZONE_COUNT / topology.get_groups().len()
}

impl Publisher {
    pub(crate) fn new(tick: Duration, key: SigningKey, validator_count: usize) -> Self {
        Self {
            schedule: BatchSchedule::new(tick),
            key,
            previous_digest: None,
            queue: VecDeque::new(),
            queued_at: None,
            history: VecDeque::new(),
            history_bytes: 0,
            settled_count: 0,
            suspensions: vec![
                Suspension { ends_at: MonotonicTime(0), backoff: SUSPENSION_BACKOFF };
                validator_count
            ],
            is_avoided: Vec::new(),
            reply_limiter: PeerRateLimiter::new(REPLY_LIMIT),
            empty_batch_count: 0,
            overdue_at: MonotonicTime(0),
            zone_bytes: 0,
            published_at: MonotonicTime(0),
            next_batch: None,
            trailing_recipients: None,
        }
    }

    pub(crate) fn get_deadline(&self) -> Option<MonotonicTime> {
        let trailing_time = self.trailing_recipients.as_ref().map(|(due_at, _)| *due_at);
        self.next_batch.iter().map(|batch| batch.due_at).chain(trailing_time).min()
    }

    pub(crate) fn enqueue_transaction(&mut self, transaction: Transaction, now: Now) {
        if self.queued_at.is_none() {
            self.queued_at = Some(now.monotonic);
            self.schedule_queue(now);
        }
        self.queue.push_back(transaction);
    }

    /// Sets the time at which `queue` is sent, unless it is empty.
    pub(crate) fn schedule_queue(&mut self, now: Now) {
        if let Some(queued_at) = self.queued_at {
            let aligned_batch = self.schedule.find_aligned_batch(queued_at, self.published_at);
            self.next_batch =
                Some(aligned_batch.unwrap_or_else(|| self.schedule.find_tick_end(queued_at, now)));
        }
    }

    fn schedule_empty_batch(&mut self, delay: Duration, now: Now) {
        self.next_batch = Some(self.schedule.find_tick_end(now.monotonic + delay, now));
    }

    pub(crate) fn handle_timeout(&mut self, now: Now, own_relay: &mut Relay, context: &mut Context) {
        let Some(scheduled) = self.next_batch.take_if(|batch| batch.due_at <= context.now) else { return };
        (self.queued_at, self.trailing_recipients) = (None, None);
        self.empty_batch_count = if self.queue.is_empty() { self.empty_batch_count + 1 } else { 0 };
        let queued_bytes: usize = self.queue.iter().map(Transaction::get_size).sum();
        let has_backups =
            queued_bytes * context.membership.topology.get_groups().len() <= MAX_BACKUP_BYTES_PER_TICK;
        let mut rank = context.membership.own_index.to_usize() % self.count_relays(context.now);
        loop {
            let groups = context.membership.topology.get_groups().iter();
            let relays: Vec<_> = groups
                .filter_map(|group| {
                    self.choose_relay(group, rank % MAX_RELAYS_PER_GROUP, &scheduled, context)
                })
                .collect();
            self.send_batch(&relays, &scheduled.proposers, has_backups, own_relay, context);
            rank += 1;
            if self.queue.is_empty() {
                break;
            }
        }
        if self.empty_batch_count == 0 {
            self.overdue_at = context.now + PULL_DELAY;
        }
        if self.empty_batch_count + 1 == TRAILING_BATCH_COUNT {
            // This selects the end of a tick that is closest to `overdue_at`.
            self.schedule_empty_batch(
                (self.overdue_at - context.now).saturating_sub(self.schedule.tick / 2),
                now,
            );
        } else if self.empty_batch_count < TRAILING_BATCH_COUNT {
            self.schedule_empty_batch(TRAILING_BATCH_INTERVAL, now);
        } else {
            let mut peers = Vec::from_iter(context.membership.committee.validators.iter_indexes());
            // Origins that fall silent together begin with different peers.
            peers.rotate_left(context.membership.own_index.to_usize());
            self.trailing_recipients = Some((context.now, peers));
        }
        while let Some(sent) = self.history.pop_front_if(|sent| match self.settled_count {
            0 => self.history_bytes > MAX_UNSETTLED_HISTORY_BYTES,
            _ => self.history_bytes > MAX_HISTORY_BYTES || context.now - sent.sent_at > MAX_HISTORY_AGE,
        }) {
            self.history_bytes -= sent.batch.get_size();
            self.settled_count = self.settled_count.saturating_sub(1);
        }
    }

    pub(crate) fn settle_batches(&mut self, is_pending: impl Fn(&Transaction) -> bool) {
        let is_settled = |sent: &&SentBatch| !sent.batch.transactions.iter().rev().any(&is_pending);
        self.settled_count += self.history.range(self.settled_count..).take_while(is_settled).count();
    }

    /// A receiver whose replies were all lost waits until a batch shows that the gap has committed. A silent origin
    /// therefore sends one more, once per silence.
    pub(crate) fn announce_settlement(&mut self, now: Now) {
        if self.next_batch.is_none()
            && self.settled_count == self.history.len()
            && self.history.back().is_some_and(|sent| sent.batch.pending_predecessor_count > 0)
        {
            self.empty_batch_count = TRAILING_BATCH_COUNT - 1;
            self.schedule_empty_batch(Duration::ZERO, now);
        }
    }

    pub(crate) fn iter_recent_publications(&self, now: MonotonicTime) -> impl Iterator<Item = &Transaction> {
        let old_count = self.history.partition_point(|sent| now - sent.sent_at > MAX_TRANSIT_TIME);
        let batches = self.history.range(old_count.min(self.settled_count)..);
        batches.flat_map(|sent| &sent.batch.transactions).chain(&self.queue)
    }

    /// Sends the empty batches directly to all peers, because each of their relays may have dropped them.
    pub(crate) fn send_trailing_batches(&mut self, budget: &mut RecoveryBudget, context: &mut Context) {
        let now = context.now;
        let Some((_, mut peers)) = self.trailing_recipients.take_if(|(due_at, _)| *due_at <= now) else {
            return;
        };
        let count = peers.len().min(budget.count_available_packets(now));
        budget.spend_packets(count, now);
        let first_index = self.history.len().saturating_sub(TRAILING_BATCH_COUNT.into());
        let batches = self.history.range(first_index..).map(|sent| sent.batch.clone()).collect();
        context.send_message(peers.drain(..count), GossipMessage::Reply(batches));
        self.trailing_recipients = (!peers.is_empty()).then_some((now + BUDGET_RETRY_DELAY, peers));
    }

    pub(crate) fn record_received_batch(&mut self, batch: &Batch, membership: &Membership) {
        if find_zone(batch.origin, &membership.topology)
            == find_zone(membership.own_index, &membership.topology)
        {
            self.zone_bytes += batch.get_size();
        }
    }

    /// Returns the relays per group that the zone needs in this tick, and starts the next measurement. Origins
    /// whose estimates differ still share the first relays.
    fn count_relays(&mut self, now: MonotonicTime) -> usize {
        let tick_count = (now - std::mem::replace(&mut self.published_at, now))
            .div_duration_f64(self.schedule.tick)
            .round()
            .max(1.0);
        let previous_bytes = std::mem::take(&mut self.zone_bytes) / tick_count as usize;
        let expected_bytes = previous_bytes.max(self.queue.iter().map(Transaction::get_size).sum());
        expected_bytes.div_ceil(MAX_RELAY_BYTES).clamp(1, MAX_RELAYS_PER_GROUP)
    }

    /// Sends as much of the queue as one batch holds.
    fn send_batch(
        &mut self,
        relays: &[ValidatorIndex],
        proposers: &[ValidatorIndex],
        has_backups: bool,
        own_relay: &mut Relay,
        context: &mut Context,
    ) {
        let (mut transactions, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_OWN_BATCH_BYTES - MAX_TRANSACTION_BYTES
            && let Some(transaction) = self.queue.pop_front()
        {
            byte_count += transaction.get_size();
            transactions.push(transaction);
        }
        let Membership { committee, topology, own_index } = context.membership;
        let batch = Batch {
            epoch: committee.epoch,
            origin: *own_index,
            previous_digest: self.previous_digest,
            pending_predecessor_count: (self.history.len() - self.settled_count) as u32,
            transactions,
            signature: Signature([0; 64]),
        };
        let batch = Arc::new(batch.add_signature(&self.key, committee));
        let digest = *self.previous_digest.insert(batch.compute_digest());
        let find_backup = |&primary: &ValidatorIndex| {
            let members = iter_backup_candidates(primary, topology).filter(|member| member != own_index);
            Some((self.find_usable_relay(members, context)?, primary))
        };
        let backups: BTreeMap<_, _> =
            relays.iter().filter(|it| has_backups && *it != own_index).filter_map(find_backup).collect();
        let proposers = proposers.iter().filter(|it| !relays.contains(it) && !backups.contains_key(it));
        context.send_message(proposers.copied(), GossipMessage::Direct(batch.clone()));
        context.send_message(relays.iter().copied(), GossipMessage::Publish(batch.clone()));
        for (backup, primary) in backups {
            context.send_message([backup], GossipMessage::Backup { batch: batch.clone(), primary });
        }
        for group in topology.get_groups().iter().filter(|group| group.len() <= MAX_DETOUR_GROUP_SIZE) {
            if group.iter().all(|member| !context.reachable[member.to_usize()]) {
                // The relays of the adjacent groups are the likeliest to be near.
                let others = Vec::from_iter(relays.iter().copied().filter(|relay| relay != own_index));
                let index = others.partition_point(|relay| {
                    topology.get_group_index(*relay) < topology.get_group_index(group[0])
                });
                let ranks = [index, index + others.len().saturating_sub(1)].into_iter();
                let intermediaries = BTreeSet::from_iter(
                    ranks.filter_map(|rank| Some(others[rank.checked_rem(others.len())?])),
                );
                context.send_message(
                    intermediaries,
                    GossipMessage::Detour { batch: batch.clone(), member: group[0] },
                );
            }
        }
        if relays.contains(own_index) {
            own_relay.enqueue_batch(batch.clone(), RelayRole::Primary, context);
        }
        let relays = relays.to_vec();
        context.statistics.gossip_published_batches += 1;
        self.history_bytes += batch.get_size();
        self.zone_bytes += batch.get_size();
        self.history.push_back(SentBatch {
            batch,
            digest,
            sent_at: context.now,
            relays,
            reply_counts: BTreeMap::new(),
        });
    }

    /// Returns the scheduled member of `group` or the next usable one. A proposer of `scheduled` needs its uplink itself.
    /// The role rotates with each tick, because a relay uploads all that it gets once per member.
    fn choose_relay(
        &self,
        group: &[ValidatorIndex],
        rank: usize,
        scheduled: &ScheduledBatch,
        context: &Context,
    ) -> Option<ValidatorIndex> {
        let Membership { topology, own_index, .. } = context.membership;
        let zone = find_zone(*own_index, topology);
        let start = (scheduled.tick_index % group.len() as u64) as usize
            + zone * (group.len() / ZONE_COUNT + 1)
            + rank * (group.len() / MAX_RELAYS_PER_GROUP).max(1);
        let members = group.iter().copied().cycle().skip(start).take(group.len());
        let others = members.clone().filter(|member| !scheduled.proposers.contains(member));
        self.find_usable_relay(others.chain(members), context)
    }

    /// Returns the first reachable one of `members`, and an avoided or suspended one as a last resort.
    fn find_usable_relay(
        &self,
        members: impl Iterator<Item = ValidatorIndex> + Clone,
        context: &Context,
    ) -> Option<ValidatorIndex> {
        let candidates = members.filter(|member| context.reachable[member.to_usize()]);
        candidates
            .clone()
            .filter(|member| self.is_avoided.get(member.to_usize()) != Some(&true))
            .find(|member| !self.is_suspended(*member, context.now))
            .or_else(|| candidates.min_by_key(|member| self.is_suspended(*member, context.now)))
    }

    fn is_suspended(&self, relay: ValidatorIndex, now: MonotonicTime) -> bool {
        now < self.suspensions[relay.to_usize()].ends_at
    }

    /// Returns the indexes in `history` of the batches that a pull asks for, in ascending order.
    fn find_pulled_batches(&self, pull: &Pull) -> Vec<usize> {
        let [digests, released_digests] = [&pull.digests, &pull.released_digests]
            .map(|digests| BTreeSet::from_iter(digests.iter().take(MAX_MESSAGE_ITEMS)));
        let mut indexes =
            (0..self.history.len()).filter(|index| digests.contains(&self.history[*index].digest));
        let Some(first_index) = indexes.next() else { return Vec::new() };
        let released_index = self.history.iter().rposition(|sent| released_digests.contains(&sent.digest));
        let start = released_index.map_or(0, |index| index + 1).max(self.settled_count);
        let start = if pull.includes_predecessors { start.min(first_index) } else { first_index };
        (start..=first_index).chain(indexes).take(MAX_MESSAGE_ITEMS).collect()
    }

    pub(crate) fn answer_pull(&mut self, requester: ValidatorIndex, pull: &Pull, context: &mut Context) {
        let mut batches = Vec::new();
        for index in self.find_pulled_batches(pull) {
            self.record_miss(requester, index, context);
            let SentBatch { batch, reply_counts, .. } = &mut self.history[index];
            let reply_count = reply_counts.entry(requester).or_default();
            if *reply_count < MAX_REPLY_COUNT && self.reply_limiter.has_quota(requester, context.now) {
                *reply_count += 1;
                self.reply_limiter.charge_bytes(requester, batch.get_size(), context.now);
                batches.push(batch.clone());
            }
        }
        if !batches.is_empty() {
            context.send_message([requester], GossipMessage::Reply(batches));
        }
    }

    /// If most other members of a relay's group have lacked a batch, the relay has withheld it. A third would not
    /// suffice, because the Byzantine validators exceed that share in some groups.
    fn record_miss(&mut self, requester: ValidatorIndex, history_index: usize, context: &mut Context) {
        let (group, now) = (context.membership.topology.get_group(requester), context.now);
        // If most relays miss batches, the origin's own link is the likelier cause, and fewer relays would
        // only be more congested.
        let can_suspend =
            group.iter().filter(|member| self.is_suspended(**member, now)).count() < group.len().div_ceil(2);
        let sent = &mut self.history[history_index];
        if sent.reply_counts.contains_key(&requester) {
            return;
        }
        sent.reply_counts.insert(requester, 0);
        let Some(relay) = sent.relays.iter().find(|relay| group.contains(relay)) else { return };
        let recipients = group.iter().filter(|member| {
            context.reachable[member.to_usize()] && ![*relay, context.membership.own_index].contains(member)
        });
        if 2 * recipients.clone().filter(|member| sent.reply_counts.contains_key(member)).count()
            > recipients.count()
            && let Suspension { ends_at, backoff } = &mut self.suspensions[relay.to_usize()]
            && can_suspend
            && *ends_at <= now
        {
            if now - *ends_at > MAX_SUSPENSION {
                backoff.reset_delay();
            }
            *ends_at = now + backoff.record_failure();
            context.statistics.gossip_relay_suspensions += 1;
        }
    }
}
