//! A virtual-time network of propagators with real mempools.
//!
//! Links have the reference delays and a 1 Gbit/s uplink per channel. A stand-in for the engine admits
//! every proposal, verifies signatures, and prevotes when a block is ready. Only signature
//! verification takes virtual time.

#![allow(dead_code, reason = "each test and benchmark target uses a subset")]

pub mod fixtures;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jonquil_mempool::{Mempool, MempoolConfig};
use jonquil_propagation::{
    Context, EncodedAnnouncement, PropagationAction, PropagationConfig, PropagationMessage, Propagator,
};
use jonquil_types::testing::{build_genesis, get_reference_delay};
use jonquil_types::{
    Block, BlockId, Channel, Counters, Hash, MonotonicTime, Now, Priority, Round, SignedProposal, Topology,
    Transaction, ValidatorIndex, VerifiedTransaction, encode_value, verify_transactions,
};

use self::fixtures::{BLOCK_TIME, CHAIN_ID, HEIGHT, sign_proposal};

const UPLINK_BYTES_PER_MICROSECOND: usize = 125;
const VERIFICATION_TIME: Duration = Duration::from_micros(18);

/// Receives `(from, to, message)` and returns the copies that arrive, each with an extra delay.
pub type LinkFilter = Box<dyn FnMut(usize, usize, PropagationMessage) -> Vec<(Duration, PropagationMessage)>>;

pub fn deliver_message(message: PropagationMessage) -> Vec<(Duration, PropagationMessage)> {
    vec![(Duration::ZERO, message)]
}

pub fn to_index(index: usize) -> ValidatorIndex {
    ValidatorIndex(index as u16)
}

enum Event {
    Message { from: usize, bytes: Vec<u8> },
    Prevote { from: usize, round: Round, block_id: BlockId },
    Verification { block_id: BlockId, transactions: Vec<Transaction> },
    Gossip(Vec<VerifiedTransaction>),
}

pub struct Node {
    pub propagator: Propagator,
    pub mempool: Mempool,
    region: String,
    uplink_idle_at: BTreeMap<Channel, MonotonicTime>,
    pub is_crashed: bool,
    pub proposals: Vec<SignedProposal>,
    pub decoded_at: Option<Duration>,
    pub ready_blocks: BTreeMap<BlockId, (Duration, Arc<Block>)>,
    pub invalid_block_ids: Vec<BlockId>,
    pub false_announcers: Vec<ValidatorIndex>,
    pub verified_count: usize,
    pub sent_bytes: usize,
    pub sent_message_count: usize,
}

pub struct Network {
    pub nodes: Vec<Node>,
    pub topology: Arc<Topology>,
    pub reachable: Vec<bool>,
    pub filter: LinkFilter,
    pub round: Round,
    pub is_voting_enabled: bool,
    /// Transactions in repair replies between different groups.
    pub remote_repair_count: usize,
    pub time: MonotonicTime,
    events: BTreeMap<(MonotonicTime, usize), (usize, Event)>,
    event_count: usize,
}

impl Network {
    pub fn new(validator_count: usize) -> Self {
        Self::with_config(validator_count, PropagationConfig::default(), 32)
    }

    pub fn with_config(validator_count: usize, config: PropagationConfig, prefix_bits: u32) -> Self {
        let validators = build_genesis(0, validator_count, Duration::ZERO, Hash::default()).validators;
        let topology = Arc::new(Topology::new(&validators));
        let mempool_config = MempoolConfig { prefix_bits, ..MempoolConfig::default() };
        let build_node = |index: usize| Node {
            propagator: Propagator::new(config.clone(), topology.clone(), to_index(index), index as u64),
            mempool: Mempool::new(mempool_config.clone(), |_| Priority::Normal, index as u64),
            region: validators.as_slice()[index].region.clone(),
            uplink_idle_at: BTreeMap::new(),
            is_crashed: false,
            proposals: Vec::new(),
            decoded_at: None,
            ready_blocks: BTreeMap::new(),
            invalid_block_ids: Vec::new(),
            false_announcers: Vec::new(),
            verified_count: 0,
            sent_bytes: 0,
            sent_message_count: 0,
        };
        Self {
            nodes: (0..validator_count).map(build_node).collect(),
            topology,
            reachable: vec![true; validator_count],
            filter: Box::new(|_, _, message| deliver_message(message)),
            round: Round(0),
            is_voting_enabled: true,
            remote_repair_count: 0,
            time: MonotonicTime(0),
            events: BTreeMap::new(),
            event_count: 0,
        }
    }

    fn get_now(&self) -> Now {
        Now { monotonic: self.time, wall: BLOCK_TIME }
    }

    /// Gives each node the transactions for which `is_pending(node, position)` is true.
    pub fn fill_mempools(
        &mut self,
        transactions: &[VerifiedTransaction],
        is_pending: impl Fn(usize, usize) -> bool,
    ) {
        for node in 0..self.nodes.len() {
            let pending = transactions.iter().enumerate().filter(|(position, _)| is_pending(node, *position));
            self.handle_event(node, Event::Gossip(pending.map(|(_, item)| item.clone()).collect()));
        }
    }

    pub fn schedule_gossip(&mut self, node: usize, delay: Duration, transactions: &[VerifiedTransaction]) {
        self.schedule_event(self.time + delay, node, Event::Gossip(transactions.to_vec()));
    }

    pub fn propose_block(&mut self, proposer: usize, block: &Arc<Block>) -> SignedProposal {
        let node = &mut self.nodes[proposer];
        let encoded = node.propagator.encode_announcement(block.clone(), &node.mempool.store.create_reader());
        self.propose_announcement(proposer, block.get_id(), encoded)
    }

    pub fn propose_announcement(
        &mut self,
        proposer: usize,
        block_id: BlockId,
        encoded: EncodedAnnouncement,
    ) -> SignedProposal {
        let proposal = sign_proposal(proposer, self.round, block_id, encoded.get_commitment());
        self.call_propagator(proposer, |propagator, context| {
            propagator.send_proposal(proposal, encoded, proposal.proposal.round, context)
        });
        self.broadcast_prevote(proposer, block_id);
        proposal
    }

    pub fn require_block(
        &mut self,
        node: usize,
        block_id: BlockId,
        holders: impl IntoIterator<Item = usize>,
    ) {
        let holders = holders.into_iter().map(to_index).collect();
        self.call_propagator(node, |propagator, context| {
            propagator.require_block(HEIGHT, block_id, holders, context)
        });
    }

    pub fn broadcast_prevote(&mut self, from: usize, block_id: BlockId) {
        for to in (0..self.nodes.len()).filter(|to| *to != from) {
            if self.is_voting_enabled {
                let departure = self.nodes[from].uplink_idle_at.get(&Channel::Consensus).copied();
                let arrival = self.time.max(departure.unwrap_or_default()) + self.get_delay(from, to);
                self.schedule_event(arrival, to, Event::Prevote { from, round: self.round, block_id });
            }
        }
    }

    /// Calls the propagator of `node`, and performs the actions that it emits.
    pub fn call_propagator(&mut self, node: usize, call: impl FnOnce(&mut Propagator, &mut Context)) {
        let (now, mut actions) = (self.get_now(), Vec::new());
        let Node { propagator, mempool, .. } = &mut self.nodes[node];
        mempool.store.publish_changes();
        let store = &mempool.store.create_reader();
        call(propagator, &mut Context { now, store, reachable: &self.reachable, actions: &mut actions });
        actions.into_iter().for_each(|action| self.perform_action(node, action));
    }

    fn perform_action(&mut self, node: usize, action: PropagationAction) {
        let elapsed = self.time - MonotonicTime(0);
        match action {
            PropagationAction::Send { to, message } => {
                to.iter().for_each(|to| self.send_message(node, to.to_usize(), message.clone()));
            }
            PropagationAction::VerifyTransactions { block_id, transactions } => {
                self.nodes[node].verified_count += transactions.len();
                let finished_at = self.time + VERIFICATION_TIME * transactions.len() as u32;
                self.schedule_event(finished_at, node, Event::Verification { block_id, transactions });
            }
            PropagationAction::AnnouncementDecoded { .. } => self.nodes[node].decoded_at = Some(elapsed),
            PropagationAction::FalseShortIds { signer, .. } => self.nodes[node].false_announcers.push(signer),
            PropagationAction::BlockReady(block) => {
                self.broadcast_prevote(node, block.get_id());
                let previous = self.nodes[node].ready_blocks.insert(block.get_id(), (elapsed, block));
                assert!(previous.is_none(), "node {node} emitted BlockReady twice");
            }
            PropagationAction::BlockInvalid { block_id, .. } => {
                self.nodes[node].invalid_block_ids.push(block_id)
            }
        }
    }

    pub fn send_message(&mut self, from: usize, to: usize, message: PropagationMessage) {
        assert_ne!(from, to, "a node sent a message to itself");
        let is_remote =
            self.topology.get_group_index(to_index(from)) != self.topology.get_group_index(to_index(to));
        if let PropagationMessage::RepairReply { fragments, .. } = &message
            && is_remote
        {
            self.remote_repair_count += fragments.iter().map(|reply| reply.transactions.len()).sum::<usize>();
        }
        for (extra_delay, message) in (self.filter)(from, to, message) {
            let (bytes, sender) = (encode_value(&message), &mut self.nodes[from]);
            sender.sent_bytes += bytes.len();
            sender.sent_message_count += 1;
            let idle_at = sender.uplink_idle_at.entry(message.get_channel()).or_default();
            *idle_at = self.time.max(*idle_at)
                + Duration::from_micros((bytes.len() / UPLINK_BYTES_PER_MICROSECOND) as u64);
            let arrival = *idle_at + self.get_delay(from, to) + extra_delay;
            self.schedule_event(arrival, to, Event::Message { from, bytes });
        }
    }

    fn get_delay(&self, from: usize, to: usize) -> Duration {
        get_reference_delay(&self.nodes[from].region, &self.nodes[to].region).expect("reference regions")
    }

    fn schedule_event(&mut self, time: MonotonicTime, node: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (node, event));
    }

    fn handle_event(&mut self, node: usize, event: Event) {
        match event {
            _ if self.nodes[node].is_crashed => {}
            Event::Message { from, bytes } => {
                let Ok(message) = borsh::from_slice::<PropagationMessage>(&bytes) else { return };
                if let Some(proposal) =
                    message.get_proposal().filter(|item| !self.nodes[node].proposals.contains(item))
                {
                    self.nodes[node].proposals.push(*proposal);
                    self.call_propagator(node, |propagator, context| {
                        propagator.admit_proposal(proposal, context)
                    });
                }
                self.call_propagator(node, |propagator, context| {
                    propagator.handle_message(to_index(from), message, context)
                });
            }
            Event::Prevote { from, round, block_id } => self.call_propagator(node, |propagator, context| {
                propagator.add_holder(HEIGHT, round, block_id, to_index(from), context);
            }),
            Event::Verification { block_id, transactions } => {
                self.call_propagator(node, |propagator, context| {
                    propagator.handle_verified_transactions(
                        block_id,
                        verify_transactions(CHAIN_ID, transactions),
                        context,
                    );
                })
            }
            Event::Gossip(transactions) => {
                let (now, validator_count) = (self.get_now(), self.nodes.len());
                for (position, transaction) in transactions.into_iter().enumerate() {
                    let origin = to_index(position % validator_count);
                    self.nodes[node]
                        .mempool
                        .insert_transaction(transaction, origin, now)
                        .expect("admissible");
                }
            }
        }
    }

    pub fn run_for_millis(&mut self, duration_ms: u64) {
        let end = self.time + Duration::from_millis(duration_ms);
        loop {
            let running = self.nodes.iter().enumerate().filter(|(_, node)| !node.is_crashed);
            let timer =
                running.filter_map(|(index, node)| Some((node.propagator.get_next_deadline()?, index))).min();
            let event_time = self.events.keys().next().map(|(time, _)| *time).filter(|time| *time <= end);
            match (timer, event_time) {
                (Some((deadline, node)), _) if deadline < event_time.unwrap_or(end) => {
                    self.time = self.time.max(deadline);
                    self.call_propagator(node, Propagator::handle_timeout);
                    let next_deadline = self.nodes[node].propagator.get_next_deadline();
                    assert!(
                        next_deadline.is_none_or(|next| next > self.time),
                        "node {node} kept an expired deadline"
                    );
                }
                (_, Some(_)) => {
                    let ((time, _), (node, event)) = self.events.pop_first().expect("an event is due");
                    self.time = time;
                    self.handle_event(node, event);
                }
                _ => break,
            }
        }
        self.time = end;
    }

    pub fn sum_counter(&self, name: &str) -> u64 {
        let mut counters = Counters::new();
        self.nodes.iter().for_each(|node| node.propagator.add_counters(&mut counters));
        counters[name]
    }

    /// Checks that each of `nodes` has exactly `block` and has rejected none. Returns the latest ready time.
    #[track_caller]
    pub fn assert_ready(&self, block: &Block, nodes: impl IntoIterator<Item = usize>) -> Duration {
        let mut latest = Duration::ZERO;
        for node in nodes {
            assert_eq!(self.nodes[node].invalid_block_ids, [], "node {node}");
            let Some((ready_at, copy)) = self.nodes[node].ready_blocks.get(&block.get_id()) else {
                panic!("node {node} lacks the block at {:?}", self.time);
            };
            assert!(**copy == *block, "node {node} has a different block");
            latest = latest.max(*ready_at);
        }
        latest
    }

    /// Returns when the last validator would commit, given the ready times and two steps of direct votes.
    pub fn compute_commit_time(&self, block: &Block) -> Duration {
        let get_ready_time =
            |node: &Node| node.ready_blocks.get(&block.get_id()).map_or(Duration::ZERO, |ready| ready.0);
        let mut times: Vec<Duration> = self.nodes.iter().map(get_ready_time).collect();
        for _step in ["prevote", "precommit"] {
            let compute_quorum_time = |to: usize| {
                let mut arrivals: Vec<_> =
                    (0..times.len()).map(|from| times[from] + self.get_delay(from, to)).collect();
                arrivals.sort();
                arrivals[times.len() * 2 / 3].max(times[to])
            };
            times = (0..times.len()).map(compute_quorum_time).collect();
        }
        times.into_iter().max().unwrap_or_default()
    }
}
