//! Spreads admitted transactions: from the origin to two relays in each group, and from there to its group.
//! Batches are timed to reach each proposer just before its block, and go to it directly too. The number of frames depends on the tick, and on the load only once the frames are large.
//!
//! Delivery is best effort, and block repair covers what gossip loses. One origin's pending transactions are released
//! only in their order. The crate is deterministic and free of I/O.

mod backup;
mod batch_schedule;
mod message;
mod publisher;
mod relay;
mod relay_quota;
mod stream;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{
    Committee, Counters, MonotonicTime, Now, RecoveryBudget, SigningKey, Topology, Transaction,
    ValidatorIndex, count_packets,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use self::backup::BackupRelay;
pub use self::batch_schedule::ProposalSlot;
pub use self::message::{Batch, Delivery, Digest, GossipAction, GossipMessage, Pull};
use self::message::{MAX_BATCH_BYTES, MAX_MESSAGE_ITEMS};
use self::publisher::Publisher;
use self::relay::{Relay, RelayRole};
use self::stream::Stream;

const MIN_TICK: Duration = Duration::from_millis(1);
const MAX_TICK: Duration = Duration::from_secs(10);
/// What has found the `RecoveryBudget` empty tries again after this long.
const BUDGET_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Replies to pulls may exceed the `RecoveryBudget` by half of the bytes that commit, with this burst.
const MAX_REPLY_CREDIT_BYTES: usize = 4 << 20;
/// The most that one reply takes from the budget. Its own origin bears the rest, by a pause of the pulls.
const MAX_REPLY_PACKET_COUNT: usize = 30;
const MAX_UNSCALED_VALIDATOR_COUNT: f64 = 100.0;
/// The signature of one random batch is verified per this many relayed bytes, so a relay spends about this much
/// of other origins' shares before it is convicted.
const SAMPLING_INTERVAL_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GossipConfig {
    /// Interval between an origin's batches, clamped to 1 ms..10 s. Validators should agree on it.
    #[serde(with = "humantime_serde")]
    pub tick: Duration,
}

impl Default for GossipConfig {
    fn default() -> Self {
        Self { tick: Duration::from_millis(40) }
    }
}

impl GossipConfig {
    /// The cost of a tick grows with the number of origins and groups, and its benefit does not.
    pub fn scale_tick(&self, validator_count: usize) -> Self {
        let scale = (validator_count as f64 / MAX_UNSCALED_VALIDATOR_COUNT).max(1.0).sqrt();
        Self { tick: self.tick.min(MAX_TICK).mul_f64(scale) }
    }
}

jonquil_types::define_counters! {
    struct Statistics {
        gossip_published_batches,
        gossip_ancestor_visits,
        gossip_backup_batches,
        gossip_duplicate_batches,
        gossip_invalid_batches,
        gossip_pulls,
        gossip_relay_suspensions,
        gossip_unrelayed_batches,
    }
}

/// The validators of one epoch, and the position of this one among them.
pub struct Membership {
    pub committee: Arc<Committee>,
    pub topology: Arc<Topology>,
    pub own_index: ValidatorIndex,
}

/// What the roles share during one call.
struct Context<'a> {
    membership: &'a Membership,
    now: MonotonicTime,
    reachable: &'a [bool],
    actions: &'a mut Vec<GossipAction>,
    statistics: &'a mut Statistics,
}

impl Context<'_> {
    fn is_due(&self, deadline: Option<MonotonicTime>) -> bool {
        deadline.is_some_and(|deadline| deadline <= self.now)
    }

    /// Sends `message` to those of `recipients` that are reachable peers.
    fn send_message(&mut self, recipients: impl IntoIterator<Item = ValidatorIndex>, message: GossipMessage) {
        let is_recipient =
            |peer: &ValidatorIndex| *peer != self.membership.own_index && self.reachable[peer.to_usize()];
        let to: Vec<_> = recipients.into_iter().filter(is_recipient).collect();
        if !to.is_empty() {
            self.actions.push(GossipAction::Send { to, message });
        }
    }

    fn report_forgery(&mut self, forger: ValidatorIndex, origin: ValidatorIndex) {
        self.statistics.gossip_invalid_batches += 1;
        self.actions.push(GossipAction::ReportForgery { forger, origin });
    }

    /// Returns whether `sender` may deliver `batch`: its own, any other origin's inside the group, or that of an origin
    /// without a link to this validator.
    fn check_batch(&mut self, sender: ValidatorIndex, batch: &Batch) -> bool {
        let Membership { committee, topology, own_index } = self.membership;
        // Honest validators enter an epoch at different times, so such a batch is not invalid.
        if batch.epoch != committee.epoch {
            return false;
        }
        let is_member = topology.get_group_index(sender) == topology.get_group_index(*own_index);
        let is_valid = batch.origin.to_usize() < topology.get_validator_count()
            && (is_member || batch.origin == sender || !self.reachable[batch.origin.to_usize()])
            && batch.get_size() <= MAX_BATCH_BYTES;
        self.statistics.gossip_invalid_batches += u64::from(!is_valid);
        is_valid && batch.origin != *own_index
    }
}

pub struct Gossip {
    membership: Membership,
    statistics: Statistics,
    publisher: Publisher,
    relay: Relay,
    backup: BackupRelay,
    /// One stream per origin.
    streams: Vec<Stream>,
    stream_deadlines: BTreeSet<(MonotonicTime, ValidatorIndex)>,
    /// Pulls and direct trailing batches wait for it.
    budget: RecoveryBudget,
    reply_credit_bytes: usize,
    rng: ChaCha8Rng,
}

impl Gossip {
    /// `key` signs only batches. `seed` selects the batches whose signature is verified, so it must be secret.
    pub fn new(config: GossipConfig, membership: Membership, key: SigningKey, seed: u64) -> Self {
        let validator_count = membership.topology.get_validator_count();
        let tick = config.tick.clamp(MIN_TICK, MAX_TICK);
        Self {
            publisher: Publisher::new(tick, key, validator_count),
            relay: Relay::new(&membership, tick),
            backup: BackupRelay::new(validator_count, tick),
            streams: (0..validator_count).map(|_| Stream::default()).collect(),
            stream_deadlines: BTreeSet::new(),
            budget: RecoveryBudget::for_gossip(),
            reply_credit_bytes: MAX_REPLY_CREDIT_BYTES,
            rng: ChaCha8Rng::seed_from_u64(seed),
            statistics: Statistics::default(),
            membership,
        }
    }

    /// Queues a transaction that the local mempool has admitted, for the next batch.
    pub fn publish_transaction(&mut self, transaction: Transaction, now: Now) {
        if self.streams.len() > 1 {
            self.publisher.enqueue_transaction(transaction, now);
        }
    }

    /// Tells the receivers that they need not wait for the own batches without a pending transaction.
    /// Call it after each commit.
    pub fn settle_batches(&mut self, is_pending: impl Fn(&Transaction) -> bool) {
        self.publisher.settle_batches(is_pending);
    }

    /// Allows the relay more upload for `byte_count` bytes of transactions that the chain has accepted since the last
    /// call. Call it after each commit.
    pub fn refund_relay_bytes(&mut self, byte_count: u64, now: MonotonicTime) {
        self.relay.quota.refund_bytes(byte_count, now);
        self.reply_credit_bytes =
            (self.reply_credit_bytes + byte_count as usize / 2).min(MAX_REPLY_CREDIT_BYTES);
    }

    /// Yields, in order, the own transactions that are queued, not settled, or possibly still in transit.
    pub fn iter_recent_publications(&self, now: MonotonicTime) -> impl Iterator<Item = &Transaction> {
        self.publisher.iter_recent_publications(now)
    }

    /// Whether the delivered `batch` is released as soon as it is confirmed.
    pub fn is_next_batch(&self, batch: &Batch) -> bool {
        self.streams[batch.origin.to_usize()].is_next_batch(batch)
    }

    /// Records that the owner has stored `delivery`. Call it before the next message or timeout.
    pub fn confirm_delivery(
        &mut self,
        delivery: &Delivery,
        now: MonotonicTime,
        actions: &mut Vec<GossipAction>,
    ) {
        let origin = delivery.batch.origin;
        let stream = &mut self.streams[origin.to_usize()];
        stream.add_batch(delivery.digest, &delivery.batch, now, actions, &mut self.statistics);
        self.stream_deadlines.extend(stream.schedule_timeout().map(|deadline| (deadline, origin)));
    }

    /// `is_avoided` is indexed by validator. Such a validator relays only if its group has no other.
    pub fn avoid_relays(&mut self, is_avoided: &[bool]) {
        is_avoided.clone_into(&mut self.publisher.is_avoided);
    }

    /// Takes the next proposals in ascending order. Until it has any, batches follow the wall clock's ticks.
    pub fn set_proposal_slots(&mut self, slots: Vec<ProposalSlot>, block_interval: Duration, now: Now) {
        self.relay.upcoming_proposers = slots.iter().map(|slot| slot.proposer).collect();
        self.publisher.schedule.set_slots(slots, block_interval);
        self.publisher.schedule_queue(now);
    }

    /// Returns the time of the oldest `publish_transaction` that is in no batch yet.
    pub fn get_oldest_queue_time(&self) -> Option<MonotonicTime> {
        self.publisher.queued_at
    }

    /// `from` is the authenticated sender. `reachable` is indexed by validator.
    pub fn handle_message(
        &mut self,
        from: ValidatorIndex,
        message: GossipMessage,
        now: Now,
        reachable: &[bool],
        actions: &mut Vec<GossipAction>,
    ) {
        let Self { membership, statistics, publisher, relay, backup, streams, stream_deadlines, rng, .. } =
            self;
        if from == membership.own_index || from.to_usize() >= streams.len() {
            return;
        }
        let context = &mut Context { membership, now: now.monotonic, reachable, actions, statistics };
        if let GossipMessage::Pull(pull) = &message {
            publisher.announce_settlement(now);
            return publisher.answer_pull(from, pull, context);
        }
        if let GossipMessage::Reply(batches) = &message
            && batches.iter().all(|batch| batch.transactions.is_empty())
        {
            let stream = &mut streams[from.to_usize()];
            stream.record_silence(context.now);
            stream_deadlines.extend(stream.schedule_timeout().map(|deadline| (deadline, from)));
        }
        if let GossipMessage::Reply(batches) = &message
            && streams[from.to_usize()].take_pending_pull()
        {
            let byte_count: usize = batches.iter().map(|batch| batch.get_size()).sum();
            let packet_count = count_packets(byte_count.saturating_sub(self.reply_credit_bytes));
            self.budget.spend_packets(packet_count.min(MAX_REPLY_PACKET_COUNT), now.monotonic);
            if packet_count > MAX_REPLY_PACKET_COUNT {
                streams[from.to_usize()].pause_pulls(now.monotonic);
            }
            self.reply_credit_bytes = self.reply_credit_bytes.saturating_sub(byte_count);
        }
        let mut message_digests = BTreeSet::new();
        for batch in message.get_batches().iter().take(MAX_MESSAGE_ITEMS) {
            if !context.check_batch(from, batch) {
                continue;
            }
            let (digest, stream) = (batch.compute_digest(), &mut streams[batch.origin.to_usize()]);
            let is_published = matches!(message, GossipMessage::Publish(_)) && batch.origin == from;
            if is_published && !stream.relayed.contains_digest(digest) {
                stream.relayed.add_digest(digest);
                relay.enqueue_batch(batch.clone(), RelayRole::Primary, context);
            }
            if let GossipMessage::Detour { member, .. } = message
                && batch.origin == from
            {
                relay.forward_to_group(batch, member, context);
            }
            if !message_digests.insert((batch.origin, digest)) || stream.contains_batch(digest) {
                context.statistics.gossip_duplicate_batches += 1;
                continue;
            }
            if batch.origin != from
                && rng.random_range(0..SAMPLING_INTERVAL_BYTES) < batch.get_size()
                && !batch.build_signature_check(&membership.committee).is_valid()
            {
                return context.report_forgery(from, batch.origin);
            }
            if let GossipMessage::Backup { primary, .. } = message
                && batch.origin == from
            {
                backup.hold_batch(batch, digest, primary, context.now);
            }
            publisher.record_received_batch(batch, membership);
            context.actions.push(GossipAction::Deliver(Delivery {
                sender: from,
                digest,
                batch: batch.clone(),
            }));
        }
        if matches!(message, GossipMessage::Forward(_)) {
            backup.record_copies(from, message_digests, context.now);
        }
    }

    pub fn handle_timeout(&mut self, now: Now, reachable: &[bool], actions: &mut Vec<GossipAction>) {
        let Self {
            membership, statistics, publisher, relay, backup, streams, stream_deadlines, budget, ..
        } = self;
        let context = &mut Context { membership, now: now.monotonic, reachable, actions, statistics };
        publisher.handle_timeout(now, relay, context);
        publisher.send_trailing_batches(budget, context);
        backup.handle_timeout(relay, context);
        relay.handle_timeout(context);
        while context.is_due(stream_deadlines.first().map(|entry| entry.0))
            && let Some((_, origin)) = stream_deadlines.pop_first()
        {
            let stream = &mut streams[origin.to_usize()];
            stream.handle_timeout(origin, budget, context);
            stream_deadlines.extend(stream.schedule_timeout().map(|deadline| (deadline, origin)));
        }
    }

    /// Returns when `handle_timeout` is next due, or `None` when idle.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let stream_deadline = self.stream_deadlines.first().map(|entry| entry.0);
        let deadlines =
            [self.publisher.get_deadline(), self.relay.deadline, self.backup.deadline, stream_deadline];
        deadlines.into_iter().flatten().min()
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        self.statistics.add_counters(counters);
    }
}
