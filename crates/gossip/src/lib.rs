//! Spreads admitted transactions in two hops: from the origin to one relay in each group, and from each
//! relay to its group. Delivery is best effort; block repair covers what gossip loses.

mod attribution;
mod congestion;
mod lanes;
mod message;
mod publisher;
mod relay;
mod relay_record;
mod stream;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{
    Counters, MonotonicTime, Now, PeerRateLimit, PeerRateLimiter, Topology, Transaction, ValidatorIndex,
    hash_value,
};
use serde::{Deserialize, Serialize};

use self::attribution::Attribution;
use self::congestion::Congestion;
use self::lanes::Lanes;
pub use self::message::{Batch, BatchNumber, GossipAction, GossipMessage};
use self::message::{MAX_BATCH_BYTES, MAX_MESSAGE_ITEMS};
use self::publisher::Publisher;
use self::relay::Relay;
use self::stream::{Route, Sender, Stream};

const MIN_TICK: Duration = Duration::from_millis(1);
const MAX_TICK: Duration = Duration::from_secs(10);
/// Limit on the batches that all streams store. Beyond it, a stream above its equal share stores no more.
const MAX_STORED_BYTES: usize = 64 << 20;
/// Limit on the pull replies. The excess is not answered.
const REPLY_LIMIT: PeerRateLimit = PeerRateLimit {
    peer_bytes_per_second: 4 << 20,
    total_bytes_per_second: 16 << 20,
    burst_duration: Duration::from_millis(250),
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GossipConfig {
    /// Interval between an origin's batches, clamped to 1 ms..10 s. Validators should agree on it.
    #[serde(with = "humantime_serde")]
    pub tick: Duration,
}

impl Default for GossipConfig {
    fn default() -> Self {
        Self { tick: Duration::from_millis(20) }
    }
}

#[derive(Default)]
struct Statistics {
    published_batch_count: u64,
    duplicate_batch_count: u64,
    invalid_batch_count: u64,
    pull_count: u64,
    forwarded_backup_count: u64,
    skipped_gap_count: u64,
    suspension_count: u64,
}

/// What the roles share between calls.
struct Shared {
    topology: Arc<Topology>,
    own_index: ValidatorIndex,
    statistics: Statistics,
    attribution: Attribution,
    lanes: Lanes,
    congestion: Congestion,
}

impl Shared {
    fn build_context<'a>(
        &'a mut self,
        now: Now,
        reachable: &'a [bool],
        actions: &'a mut Vec<GossipAction>,
    ) -> Context<'a> {
        let Self { topology, own_index, statistics, attribution, lanes, congestion } = self;
        Context {
            topology,
            own_index: *own_index,
            now: now.monotonic,
            reachable,
            actions,
            statistics,
            attribution,
            lanes,
            congestion,
        }
    }
}

/// What the roles share during one call.
struct Context<'a> {
    topology: &'a Topology,
    own_index: ValidatorIndex,
    now: MonotonicTime,
    reachable: &'a [bool],
    actions: &'a mut Vec<GossipAction>,
    statistics: &'a mut Statistics,
    attribution: &'a mut Attribution,
    lanes: &'a mut Lanes,
    congestion: &'a mut Congestion,
}

impl Context<'_> {
    fn record_volume(&mut self, origin: ValidatorIndex, byte_count: usize) {
        self.lanes.record_batch(self.topology, self.own_index, origin, byte_count, self.now);
    }

    fn is_due(&self, deadline: Option<MonotonicTime>) -> bool {
        deadline.is_some_and(|deadline| deadline <= self.now)
    }

    fn is_reachable(&self, validator: ValidatorIndex) -> bool {
        self.reachable.get(validator.to_usize()) == Some(&true)
    }

    /// Sends `message` to those of `recipients` that are reachable peers.
    fn send_message(&mut self, recipients: impl IntoIterator<Item = ValidatorIndex>, message: GossipMessage) {
        let to: Vec<_> = recipients
            .into_iter()
            .filter(|peer| *peer != self.own_index && self.is_reachable(*peer))
            .collect();
        if !to.is_empty() {
            self.actions.push(GossipAction::Send { to, message });
        }
    }

    /// Returns a reachable peer of the own group. The choice rotates with each pull.
    fn choose_member(&self) -> Option<ValidatorIndex> {
        let group = self.topology.get_group(self.own_index);
        let start = (self.statistics.pull_count as usize + self.own_index.to_usize()) % group.len();
        let mut members = group[start..].iter().chain(&group[..start]).copied();
        members.find(|member| *member != self.own_index && self.is_reachable(*member))
    }
}

/// The streams of all origins, with their timers and their shared memory limit.
struct Receiver {
    streams: Vec<Stream>,
    deadlines: BTreeSet<(MonotonicTime, ValidatorIndex)>,
    stored_bytes: usize,
}

impl Receiver {
    fn update_stream<R>(&mut self, origin: ValidatorIndex, update: impl FnOnce(&mut Stream) -> R) -> R {
        let stream = &mut self.streams[origin.to_usize()];
        let (old_deadline, old_bytes) = (stream.deadline, stream.stored_bytes);
        let result = update(stream);
        self.stored_bytes = self.stored_bytes - old_bytes + stream.stored_bytes;
        if stream.deadline != old_deadline {
            if let Some(deadline) = old_deadline {
                self.deadlines.remove(&(deadline, origin));
            }
            self.deadlines.extend(stream.deadline.map(|deadline| (deadline, origin)));
        }
        result
    }

    /// Returns whether `sender` may deliver `batch`: its own, or any other origin's inside the group.
    fn check_batch(sender: ValidatorIndex, batch: &Batch, context: &mut Context) -> bool {
        let topology = context.topology;
        let is_member = topology.get_group_index(sender) == topology.get_group_index(context.own_index);
        let is_valid = batch.origin.to_usize() < topology.get_validator_count()
            && (is_member || batch.origin == sender)
            && batch.get_size() <= MAX_BATCH_BYTES;
        context.statistics.invalid_batch_count += u64::from(!is_valid);
        is_valid && batch.origin != context.own_index
    }

    /// Returns whether `batch` is new.
    fn handle_batch(&mut self, sender: Sender, batch: Arc<Batch>, context: &mut Context) -> bool {
        let has_room = self.stored_bytes < MAX_STORED_BYTES
            || self.streams[batch.origin.to_usize()].stored_bytes < MAX_STORED_BYTES / self.streams.len();
        self.update_stream(batch.origin, |stream| stream.handle_batch(sender, batch, has_room, context))
    }
}

pub struct Gossip {
    shared: Shared,
    publisher: Publisher,
    relay: Relay,
    receiver: Receiver,
    reply_limiter: PeerRateLimiter,
}

impl Gossip {
    /// `seed` and `now` derive the epoch, which must differ between two runs of one validator.
    pub fn new(
        config: GossipConfig,
        topology: Arc<Topology>,
        own_index: ValidatorIndex,
        seed: u64,
        now: Now,
    ) -> Self {
        let (tick, validator_count) = (config.tick.clamp(MIN_TICK, MAX_TICK), topology.get_validator_count());
        let epoch_hash = hash_value("gossip-epoch", &(seed, now.wall, now.monotonic));
        let epoch = u64::from_le_bytes(*epoch_hash.0.first_chunk().expect("a hash is longer than an epoch"));
        let mut members = topology.get_group(own_index).to_vec();
        members.retain(|member| *member != own_index);
        members.sort_by_key(|member| *member < own_index);
        let streams = (0..validator_count as u16).map(|origin| Stream::new(ValidatorIndex(origin))).collect();
        Self {
            publisher: Publisher::new(tick, epoch, validator_count),
            relay: Relay::new(members, validator_count, tick),
            receiver: Receiver { streams, deadlines: BTreeSet::new(), stored_bytes: 0 },
            reply_limiter: PeerRateLimiter::new(REPLY_LIMIT),
            shared: Shared {
                topology,
                own_index,
                statistics: Statistics::default(),
                attribution: Attribution::default(),
                lanes: Lanes::default(),
                congestion: Congestion::default(),
            },
        }
    }

    /// Queues a transaction that the local mempool has admitted, for the next tick.
    pub fn publish_transaction(&mut self, transaction: Transaction, now: Now) {
        if self.shared.topology.get_validator_count() > 1 {
            self.publisher.enqueue_transaction(transaction, now);
        }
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
        let Self { shared, publisher, relay, receiver, reply_limiter } = self;
        if from == shared.own_index || from.to_usize() >= shared.topology.get_validator_count() {
            return;
        }
        let context = &mut shared.build_context(now, reachable, actions);
        let sender = Sender { index: from, route: Route::from_message(&message) };
        match message {
            GossipMessage::Publish(batch) => {
                if batch.origin != from {
                    context.statistics.invalid_batch_count += 1;
                } else if Receiver::check_batch(from, &batch, context) {
                    receiver.update_stream(from, |stream| {
                        stream.handle_head(batch.number, batch.previous_digest, context)
                    });
                    receiver.handle_batch(sender, batch.clone(), context);
                    relay.enqueue_batch(batch, context);
                }
            }
            GossipMessage::Forward(batches) | GossipMessage::Reply(batches) => {
                for batch in batches.into_iter().take(MAX_MESSAGE_ITEMS) {
                    if Receiver::check_batch(from, &batch, context) {
                        receiver.handle_batch(sender, batch, context);
                    }
                }
            }
            GossipMessage::Backup(batch) => {
                if Receiver::check_batch(from, &batch, context)
                    && receiver.handle_batch(sender, batch.clone(), context)
                    && !context.congestion.is_congested(context.now)
                {
                    context.send_message([batch.origin], GossipMessage::Missed(batch.number));
                    if from == batch.origin {
                        relay.forward_backup(batch, context);
                    }
                }
            }
            GossipMessage::Missed(number) => publisher.handle_miss(from, number, context),
            GossipMessage::Head { next, previous_digest } => {
                receiver.update_stream(from, |stream| stream.handle_head(next, previous_digest, context));
            }
            GossipMessage::Pull { origin, epoch, sequences } => {
                let numbers = sequences.into_iter().map(|sequence| BatchNumber { epoch, sequence });
                answer_pull(from, origin, numbers, publisher, receiver, reply_limiter, context);
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Now, reachable: &[bool], actions: &mut Vec<GossipAction>) {
        let Self { shared, publisher, relay, receiver, .. } = self;
        let context = &mut shared.build_context(now, reachable, actions);
        publisher.handle_timeout(relay, context);
        relay.handle_timeout(context);
        while let Some(&(deadline, origin)) = receiver.deadlines.first()
            && deadline <= now.monotonic
        {
            receiver.update_stream(origin, |stream| stream.handle_timeout(context));
        }
    }

    /// Returns when `handle_timeout` is next due, or `None` when idle.
    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        let stream_deadline = self.receiver.deadlines.first().map(|item| item.0);
        [self.publisher.deadline, self.relay.deadline, stream_deadline].into_iter().flatten().min()
    }

    /// Returns the summed sizes of the received batches that are held or kept for pulls.
    pub fn get_stored_bytes(&self) -> usize {
        self.receiver.stored_bytes
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        let statistics = &self.shared.statistics;
        for (name, count) in [
            ("gossip_published_batches", statistics.published_batch_count),
            ("gossip_duplicate_batches", statistics.duplicate_batch_count),
            ("gossip_invalid_batches", statistics.invalid_batch_count),
            ("gossip_pulls", statistics.pull_count),
            ("gossip_forwarded_backups", statistics.forwarded_backup_count),
            ("gossip_skipped_gaps", statistics.skipped_gap_count),
            ("gossip_relay_suspensions", statistics.suspension_count),
        ] {
            *counters.entry(name.to_owned()).or_default() += count;
        }
    }
}

fn answer_pull(
    requester: ValidatorIndex,
    origin: ValidatorIndex,
    numbers: impl Iterator<Item = BatchNumber>,
    publisher: &mut Publisher,
    receiver: &Receiver,
    limiter: &mut PeerRateLimiter,
    context: &mut Context,
) {
    let (is_own_stream, now) = (origin == context.own_index, context.now);
    let find_batch = |number| match is_own_stream {
        true => publisher.handle_pull(requester, number, context),
        false => receiver.streams.get(origin.to_usize())?.find_batch(number),
    };
    let batches: Vec<_> = numbers
        .take(MAX_MESSAGE_ITEMS)
        .filter_map(find_batch)
        .take_while(|batch| {
            let has_quota = limiter.has_quota(requester, now);
            if has_quota {
                limiter.charge_bytes(requester, batch.get_size(), now);
            }
            has_quota
        })
        .collect();
    if !batches.is_empty() {
        context.send_message([requester], GossipMessage::Reply(batches));
    }
    if is_own_stream {
        context.send_message([requester], publisher.build_head());
    }
}
