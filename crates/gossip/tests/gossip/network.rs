//! Gossip instances on virtual time, with the delays of the reference network and FIFO links.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use jonquil_gossip::{Batch, Digest, Gossip, GossipAction, GossipConfig, GossipMessage, Membership};
use jonquil_types::testing::{REGION_NAMES, build_genesis, get_reference_delay, sign_transaction};
use jonquil_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const NONCE_RANGE: std::ops::Range<usize> = 33..41;
const MAX_JITTER_MICROS: u64 = 1000;
/// Longer than a pull takes, so that the order does not depend on commits.
const DEFAULT_COMMIT_DELAY: Duration = Duration::from_secs(2);

/// Takes the sender, the recipient and the message, and returns the messages that arrive instead.
pub type Filter = Box<dyn FnMut(usize, usize, GossipMessage) -> Vec<GossipMessage>>;

pub fn derive_key(index: usize) -> SigningKey {
    SigningKey::derive_for_test("validator", 0, index as u64)
}

enum Event {
    Message(usize, GossipMessage),
    Timeout,
}

pub struct Network {
    tick_ms: u32,
    pub nodes: Vec<Gossip>,
    pub reachable: Vec<bool>,
    pub clock_offsets: Vec<Duration>,
    pub filter: Filter,
    /// The probability that a frame between groups is three round trips late, and is overtaken.
    pub resend_probability: Option<f64>,
    /// A transaction is pending for this long after its publication.
    pub commit_delay: Duration,
    pub time: MonotonicTime,
    /// Loses each `GossipMessage::Backup`, so that a faulty primary relay is not masked.
    pub drops_backups: bool,
    /// Excludes `backup_frame_count`.
    pub frame_count: usize,
    /// Counts each `GossipMessage::Backup`.
    pub backup_frame_count: usize,
    /// Transaction bytes by sender and recipient.
    pub link_bytes: Vec<Vec<usize>>,
    /// `link_bytes` without the copies for backup relays.
    pub primary_link_bytes: Vec<Vec<usize>>,
    /// From publication to the first release at each validator.
    pub latencies: Vec<Duration>,
    pub duplicate_count: usize,
    pub reordered_count: usize,
    /// The summed sizes of the delivered batches, including the forged ones.
    pub delivered_bytes: usize,
    /// The delivered batches that are neither released nor discarded, by validator, origin and digest.
    pub held_batches: BTreeMap<(usize, ValidatorIndex, Digest), Arc<Batch>>,
    /// The validators that some node has reported for a forged batch.
    pub forgers: BTreeSet<usize>,
    pub committee: Arc<Committee>,
    topology: Arc<Topology>,
    delays: Vec<Vec<Duration>>,
    last_arrivals: Vec<Vec<MonotonicTime>>,
    events: BTreeMap<(MonotonicTime, u64), (usize, Event)>,
    event_count: u64,
    timers: Vec<Option<MonotonicTime>>,
    /// By nonce: the time of publication and the validators that have the transaction.
    published: Vec<(MonotonicTime, Vec<bool>)>,
    /// The nonces are indexed by validator and origin.
    highest_nonces: Vec<Vec<u64>>,
    template: Vec<u8>,
    rng: ChaCha8Rng,
}

impl Network {
    pub fn new(count: usize, tick_ms: u32) -> Self {
        Self::from_genesis(build_genesis(0, count, Duration::from_millis(200), Hash::default()), tick_ms)
    }

    /// `sizes` has the validator count of each reference region.
    pub fn with_region_sizes(sizes: [usize; 4], tick_ms: u32) -> Self {
        let mut genesis = build_genesis(0, sizes.iter().sum(), Duration::from_millis(200), Hash::default());
        let regions = REGION_NAMES.into_iter().zip(sizes).flat_map(|(name, size)| vec![name; size]);
        let mut validators = genesis.validators.as_slice().to_vec();
        validators.iter_mut().zip(regions).for_each(|(validator, name)| validator.region = name.into());
        genesis.validators = ValidatorSet::try_from(validators).unwrap();
        Self::from_genesis(genesis, tick_ms)
    }

    fn from_genesis(genesis: Genesis, tick_ms: u32) -> Self {
        let (committee, count) = (Arc::new(genesis.to_committee()), genesis.validators.get_count());
        let validators = &committee.validators;
        let regions = || validators.as_slice().iter().map(|validator| validator.region.as_str());
        let mut network = Self {
            tick_ms,
            nodes: Vec::new(),
            reachable: vec![true; count],
            clock_offsets: vec![Duration::ZERO; count],
            filter: Box::new(|_, _, message| vec![message]),
            resend_probability: None,
            commit_delay: DEFAULT_COMMIT_DELAY,
            time: MonotonicTime(0),
            drops_backups: false,
            frame_count: 0,
            backup_frame_count: 0,
            link_bytes: vec![vec![0; count]; count],
            primary_link_bytes: vec![vec![0; count]; count],
            latencies: Vec::new(),
            duplicate_count: 0,
            reordered_count: 0,
            delivered_bytes: 0,
            held_batches: BTreeMap::new(),
            forgers: BTreeSet::new(),
            committee: committee.clone(),
            topology: Arc::new(Topology::new(validators)),
            delays: regions()
                .map(|from| regions().flat_map(|to| get_reference_delay(from, to)).collect())
                .collect(),
            last_arrivals: vec![vec![MonotonicTime(0); count]; count],
            events: BTreeMap::new(),
            event_count: 0,
            timers: vec![None; count],
            published: Vec::new(),
            highest_nonces: vec![vec![0; count]; count],
            template: sign_transaction(ChainId::default(), 0, 0, Timestamp(0), &[0; 129]).as_bytes().to_vec(),
            rng: ChaCha8Rng::seed_from_u64(1),
        };
        network.nodes = (0..count).map(|index| network.build_node(index)).collect();
        network
    }

    pub fn build_node(&self, index: usize) -> Gossip {
        let (committee, topology) = (self.committee.clone(), self.topology.clone());
        let membership = Membership { committee, topology, own_index: ValidatorIndex(index as u16) };
        Gossip::new(
            GossipConfig { tick: Duration::from_millis(self.tick_ms.into()) },
            membership,
            derive_key(index),
            index as u64,
        )
    }

    fn get_now(&self, index: usize) -> Now {
        Now {
            monotonic: self.time,
            wall: Timestamp(1_800_000_000_000_000 + self.time.0) + self.clock_offsets[index],
        }
    }

    pub fn add_delay_inside_group(&mut self, sender: usize, delay: Duration) {
        for member in self.topology.get_group(ValidatorIndex(sender as u16)) {
            self.delays[sender][member.to_usize()] += delay;
        }
    }

    /// Gossip does not verify signatures, so a patched nonce is enough.
    pub fn build_transaction(&self, nonce: u64) -> Transaction {
        let mut bytes = self.template.clone();
        bytes[NONCE_RANGE].copy_from_slice(&nonce.to_le_bytes());
        Transaction::from_bytes(&bytes).unwrap()
    }

    pub fn publish_transaction(&mut self, origin: usize) {
        let (transaction, now) = (self.build_transaction(self.published.len() as u64), self.get_now(origin));
        self.published.push((self.time, (0..self.nodes.len()).map(|index| index == origin).collect()));
        self.nodes[origin].publish_transaction(transaction, now);
        self.apply_actions(origin, Vec::new());
    }

    /// Publishes `rate` transactions per second, each at a random one of `origins`.
    pub fn run_load(&mut self, origins: &[usize], rate: u32, duration_ms: u32) {
        for _ in 0..rate * duration_ms / 1000 {
            let origin = origins[self.rng.random_range(0..origins.len())];
            self.publish_transaction(origin);
            self.run_for(Duration::from_secs(1) / rate);
        }
    }

    /// Runs until every message has arrived, and asserts that no timer is left.
    pub fn run_until_idle(&mut self) {
        self.run_for(Duration::from_secs(6));
        assert!(self.events.is_empty() && self.nodes.iter().all(|node| node.get_next_deadline().is_none()));
        assert!(self.held_batches.is_empty());
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.time + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((time, _), (index, event)) = entry.remove_entry();
            self.time = time;
            let (now, mut actions) = (self.get_now(index), Vec::new());
            let node = &mut self.nodes[index];
            node.settle_batches(|it| time - self.published[it.get_nonce() as usize].0 < self.commit_delay);
            match event {
                Event::Message(from, message) => node.handle_message(
                    ValidatorIndex(from as u16),
                    message,
                    now,
                    &self.reachable,
                    &mut actions,
                ),
                Event::Timeout => {
                    node.handle_timeout(now, &self.reachable, &mut actions);
                    assert!(node.get_next_deadline().is_none_or(|deadline| deadline > time));
                }
            }
            self.apply_actions(index, actions);
        }
        self.time = end;
    }

    fn push_event(&mut self, time: MonotonicTime, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (index, event));
    }

    pub fn send_message(&mut self, from: usize, to: usize, message: GossipMessage) {
        match message {
            GossipMessage::Backup { .. } if self.drops_backups => return,
            GossipMessage::Backup { .. } => self.backup_frame_count += 1,
            _ => self.frame_count += 1,
        }
        let transaction_count: usize =
            message.get_batches().iter().map(|batch| batch.transactions.len()).sum();
        self.link_bytes[from][to] += transaction_count * self.template.len();
        if !matches!(message, GossipMessage::Backup { .. }) {
            self.primary_link_bytes[from][to] += transaction_count * self.template.len();
        }
        let jitter = Duration::from_micros(self.rng.random_range(0..MAX_JITTER_MICROS));
        let mut arrival = self.last_arrivals[from][to].max(self.time + self.delays[from][to] + jitter);
        self.last_arrivals[from][to] = arrival;
        if let Some(probability) = self.resend_probability
            && !self.topology.is_same_group(ValidatorIndex(from as u16), ValidatorIndex(to as u16))
            && self.rng.random_bool(probability)
        {
            arrival = arrival + 6 * self.delays[from][to];
        }
        for message in (self.filter)(from, to, message) {
            self.push_event(arrival, to, Event::Message(from, message));
        }
    }

    fn apply_actions(&mut self, index: usize, actions: Vec<GossipAction>) {
        for action in actions {
            match action {
                GossipAction::Send { to, message } => {
                    to.iter().for_each(|to| self.send_message(index, to.to_usize(), message.clone()))
                }
                GossipAction::Deliver(delivery) => {
                    self.delivered_bytes += delivery.batch.get_size();
                    let mut actions = Vec::new();
                    self.nodes[index].confirm_delivery(&delivery, self.time, &mut actions);
                    self.held_batches.insert((index, delivery.batch.origin, delivery.digest), delivery.batch);
                    self.apply_actions(index, actions);
                }
                GossipAction::Release { origin, digest } => {
                    for transaction in
                        &self.held_batches.remove(&(index, origin, digest)).unwrap().transactions
                    {
                        self.record_delivery(index, origin, transaction.get_nonce());
                    }
                }
                GossipAction::Discard { origin, digest } => {
                    self.held_batches.remove(&(index, origin, digest)).unwrap();
                }
                GossipAction::ReportForgery { forger, .. } => _ = self.forgers.insert(forger.to_usize()),
            }
        }
        let deadline = self.nodes[index].get_next_deadline();
        if std::mem::replace(&mut self.timers[index], deadline) != deadline
            && let Some(deadline) = deadline
        {
            self.push_event(deadline.max(self.time), index, Event::Timeout);
        }
    }

    fn record_delivery(&mut self, index: usize, origin: ValidatorIndex, nonce: u64) {
        let Some((published_at, holders)) = self.published.get_mut(nonce as usize) else { return };
        if std::mem::replace(&mut holders[index], true) {
            self.duplicate_count += 1;
            return;
        }
        self.latencies.push(self.time - *published_at);
        let highest_nonce = &mut self.highest_nonces[index][origin.to_usize()];
        self.reordered_count += usize::from(nonce < *highest_nonce);
        *highest_nonce = nonce.max(*highest_nonce);
    }

    /// Counts the pairs of a transaction and a reachable validator that lacks it.
    pub fn count_missing(&self) -> usize {
        let pairs = self.published.iter().flat_map(|item| item.1.iter().zip(&self.reachable));
        pairs.filter(|(is_holder, is_reachable)| **is_reachable && !**is_holder).count()
    }

    pub fn get_latency_ms(&mut self, quantile: f64) -> u128 {
        let Some(last_index) = self.latencies.len().checked_sub(1) else { return 0 };
        self.latencies.select_nth_unstable((last_index as f64 * quantile) as usize).1.as_millis()
    }

    pub fn sum_counter(&self, name: &str) -> u64 {
        let mut counters = Counters::new();
        self.nodes.iter().for_each(|node| node.add_counters(&mut counters));
        counters[name]
    }

    pub fn print_summary(&mut self, label: &str) {
        let latencies = [0.5, 0.99, 1.0].map(|quantile| self.get_latency_ms(quantile));
        let counts = [self.latencies.len(), self.count_missing(), self.reordered_count, self.duplicate_count];
        println!(
            "{label}, tick {} ms: p50, p99, max {latencies:?} ms; delivered, missing, reordered, duplicate {counts:?}",
            self.tick_ms
        );
    }
}
