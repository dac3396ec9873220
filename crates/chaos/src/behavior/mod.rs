//! Byzantine validators: test doubles that wrap the production engine and hold its key.
//!
//! [`ByzantineEngine`] watches the engine's events, and rewrites, drops, delays or adds to its actions. It
//! reads no clock and draws only from its seed, so the simulator and a real process run the same code.
//! Each submodule adds the methods of one family; `docs/lying-validators.md` lists the behaviours.

mod batch_floods;
mod catalog;
mod censoring;
mod certificates;
mod exhaustion;
mod floods;
mod forging;
mod framing;
mod gossip;
mod invalid_blocks;
mod process;
mod proposals;
mod protocol;
mod repair;
mod sessions;
mod sync;
mod voting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jonquil_engine::{Action, Engine, Event, ExecutionJob, Message, PeerTable, SyncResponse, Verifier};
use jonquil_types::{
    CertifiedBlock, Committee, Height, MonotonicTime, Now, SignedProposal, SigningKey, Topology,
    ValidatorIndex, hash_value,
};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use self::batch_floods::BatchFloodState;
pub use self::catalog::Behavior;
use self::exhaustion::ExhaustionState;
pub(crate) use self::exhaustion::FloodSizes;
use self::forging::Forger;
use self::gossip::GossipState;
pub(crate) use self::process::run_byzantine_node;
use self::sessions::SessionState;
use self::sync::ResponseCorrupter;
use self::voting::VotingState;
use crate::scenario::fault::FaultSwitch;

/// Period of the behaviours that send without a trigger.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// `Behavior::Mixed` runs this many behaviours at once, and draws again after `MIXED_PERIOD_HEIGHTS`.
const MIXED_BEHAVIOR_COUNT: usize = 3;
const MIXED_PERIOD_HEIGHTS: u64 = 6;

/// A message on its way out. A behaviour drops it by clearing `to`.
struct Outgoing {
    to: Vec<ValidatorIndex>,
    message: Message,
    delay: Duration,
}

/// Counts deviations. It is shared with the thread that serves sync requests.
#[derive(Clone, Default)]
struct FaultCounter(Arc<AtomicU64>);

pub struct ByzantineEngine {
    engine: Engine,
    behavior: Behavior,
    /// `behavior`, or the current draw of `Behavior::Mixed`.
    active_behaviors: Vec<Behavior>,
    /// Without a switch, the behaviour is always enabled.
    switch: Option<FaultSwitch>,
    flood_sizes: FloodSizes,
    key: SigningKey,
    own_index: ValidatorIndex,
    committee: Committee,
    topology: Arc<Topology>,
    verifier: Verifier,
    accomplice_mesh_indexes: Vec<ValidatorIndex>,
    /// The indexes are those of the current set, and exclude this validator.
    accomplices: Vec<ValidatorIndex>,
    /// The indexes ascend, so every accomplice has the same list.
    honest_validators: Vec<ValidatorIndex>,
    shared_seed: u64,
    rng: ChaCha8Rng,
    fault_counter: FaultCounter,

    now: Now,
    next_tick_at: MonotonicTime,
    last_commit: Option<CertifiedBlock>,
    /// The newest proposal that an honest validator signed.
    last_proposal: Option<SignedProposal>,
    actions: Vec<Action>,
    /// Bounded by the longest delay, which is below a second.
    delayed_actions: BTreeMap<MonotonicTime, Vec<Action>>,
    forger: Forger,
    voting: VotingState,
    gossip: GossipState,
    sessions: SessionState,
    corrupter: ResponseCorrupter,
    exhaustion: ExhaustionState,
    batch_floods: BatchFloodState,
}

impl Outgoing {
    fn new(to: Vec<ValidatorIndex>, message: Message) -> Self {
        Self { to, message, delay: Duration::ZERO }
    }
}

impl FaultCounter {
    fn record_fault(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

fn derive_rng(purpose: &str, seed: u64, index: u64) -> ChaCha8Rng {
    ChaCha8Rng::from_seed(hash_value(purpose, &(seed, index)).0)
}

impl ByzantineEngine {
    /// `key` is the key of `engine`. Byzantine nodes cooperate if they get the same `accomplices`, which are mesh
    /// indexes, and `seed`.
    pub fn new(
        behavior: Behavior,
        mut engine: Engine,
        key: SigningKey,
        accomplices: Vec<ValidatorIndex>,
        seed: u64,
    ) -> Self {
        // It must not disconnect its accomplices.
        engine.disable_quarantine();
        let table = engine.get_peer_table().clone();
        let (committee, own_index) = (Committee::clone(table.get_committee()), table.get_own_index());
        let topology = Arc::new(Topology::new(&committee.validators));
        let fault_counter = FaultCounter::default();
        let mut byzantine = Self {
            engine,
            behavior,
            active_behaviors: Vec::new(),
            switch: None,
            flood_sizes: FloodSizes::SIMULATED,
            key,
            own_index,
            verifier: Verifier::from_history(table.get_history().clone()),
            honest_validators: Vec::new(),
            accomplices: Vec::new(),
            accomplice_mesh_indexes: accomplices,
            committee,
            shared_seed: seed,
            rng: derive_rng("liar", seed, own_index.0.into()),
            now: Now::default(),
            next_tick_at: MonotonicTime(0),
            last_commit: None,
            last_proposal: None,
            actions: Vec::new(),
            delayed_actions: BTreeMap::new(),
            forger: Forger::new(topology.clone(), ValidatorIndex(0), seed),
            voting: VotingState::default(),
            gossip: GossipState::default(),
            sessions: SessionState::default(),
            exhaustion: ExhaustionState::default(),
            batch_floods: BatchFloodState::default(),
            corrupter: ResponseCorrupter::new(fault_counter.clone(), seed),
            topology,
            fault_counter,
        };
        byzantine.enter_epoch(&table);
        byzantine.process_engine_actions();
        byzantine
    }

    fn with_switch(mut self, switch: FaultSwitch) -> Self {
        self.switch = Some(switch);
        self.select_behaviors();
        self
    }

    /// The driver passes its answer to each `Action::Serve` through this method.
    pub fn corrupt_response(&mut self, response: SyncResponse) -> SyncResponse {
        self.corrupter.corrupt_response(response)
    }

    fn enter_epoch(&mut self, table: &PeerTable) {
        (self.committee, self.own_index) = (Committee::clone(table.get_committee()), table.get_own_index());
        let is_byzantine = |index: &ValidatorIndex| {
            table.get_mesh_index(*index).is_some_and(|it| self.accomplice_mesh_indexes.contains(&it))
        };
        let others = self.committee.validators.iter_indexes().filter(|index| *index != self.own_index);
        (self.accomplices, self.honest_validators) = others.partition(is_byzantine);
        self.topology = Arc::new(Topology::new(&self.committee.validators));
        self.verifier.update_history(table.get_history());
        if self.is_member(self.own_index) {
            self.forger = Forger::new(self.topology.clone(), self.own_index, self.shared_seed);
        }
        (self.voting, self.gossip, self.delayed_actions, self.last_proposal) = Default::default();
        self.select_behaviors();
    }

    fn is_member(&self, index: ValidatorIndex) -> bool {
        self.committee.validators.get_validator(index).is_some()
    }

    fn select_behaviors(&mut self) {
        let is_enabled = self.switch.as_ref().is_none_or(FaultSwitch::is_enabled);
        self.active_behaviors = if !is_enabled || !self.is_member(self.own_index) {
            Vec::new()
        } else if self.behavior == Behavior::Mixed {
            let mut rng =
                derive_rng("mixed", self.shared_seed, self.get_next_height().0 / MIXED_PERIOD_HEIGHTS);
            let mut choices = Behavior::list_drawable().to_vec();
            choices.retain(|behavior| *behavior != Behavior::Mixed);
            choices.sample(&mut rng, MIXED_BEHAVIOR_COUNT).copied().collect()
        } else {
            vec![self.behavior]
        };
        self.corrupter.set_enabled(self.is_active(Behavior::ForgedSync));
    }

    fn is_active(&self, behavior: Behavior) -> bool {
        self.active_behaviors.contains(&behavior)
    }

    fn run_behaviors(&mut self, mut call: impl FnMut(&mut Self, Behavior)) {
        self.active_behaviors.clone().into_iter().for_each(|behavior| call(self, behavior));
    }

    /// Returns the event that the engine gets, if any.
    fn intercept_event(&mut self, mut event: Event) -> Option<Event> {
        gossip::skip_own_fee_check(&mut event);
        self.record_session_transactions(&event);
        match &event {
            Event::Submit { token, transactions, .. } => {
                (!self.drop_submissions(*token, transactions.len())).then_some(event)
            }
            Event::Message { from, message }
                if self.is_member(*from)
                    && self.is_member(self.own_index)
                    && message.is_verified_under(self.engine.get_peer_table().get_history()) =>
            {
                let (from, message) = (*from, message.as_message());
                self.observe_message(from, message);
                if self.stall_request(from, message) || self.serve_forged_block(from, message) {
                    return None;
                }
                self.hide_own_signatures(event)
            }
            _ => Some(event),
        }
    }

    fn observe_message(&mut self, from: ValidatorIndex, message: &Message) {
        match message {
            Message::Votes(votes) if self.is_honest(from) => {
                votes
                    .iter()
                    .filter(|signed| signed.signer == from)
                    .for_each(|signed| self.observe_vote(*signed));
            }
            Message::Gossip(message) if self.behavior == Behavior::ReplayedBatches => {
                self.record_batches(message)
            }
            Message::Propagation(message) => {
                let Some(&signed) = message.get_proposal() else { return };
                if self.accomplices.contains(&signed.signer) {
                    self.endorse_proposal(signed.proposal, Duration::ZERO);
                } else if self.is_honest(signed.signer) && self.last_proposal.replace(signed) != Some(signed)
                {
                    self.send_unrequested_copies(message);
                }
            }
            _ => {}
        }
    }

    fn run_engine(&mut self, event: Event) {
        self.engine.handle_event(event, self.now);
        self.process_engine_actions();
    }

    fn process_engine_actions(&mut self) {
        for action in self.engine.drain_actions() {
            match action {
                // Singly, so that a retransmission is rewritten like the original.
                Action::Send { to, message: Message::Votes(votes) }
                    if votes.iter().all(|signed| signed.signer == self.own_index) =>
                {
                    for signed in votes {
                        self.rewrite_message(Outgoing::new(to.clone(), Message::Votes(vec![signed])));
                    }
                }
                // A Byzantine node chooses the recipients of its votes itself.
                Action::Send { message: Message::RelayVote(signed), .. }
                    if !self.active_behaviors.is_empty() =>
                {
                    let to = self
                        .topology
                        .get_groups()
                        .concat()
                        .into_iter()
                        .filter(|peer| *peer != self.own_index)
                        .collect();
                    self.rewrite_message(Outgoing::new(to, Message::Votes(vec![signed])));
                }
                Action::Send { to, message } => {
                    if !self.replace_own_proposal(&message) {
                        self.rewrite_message(Outgoing::new(to, message));
                    }
                }
                Action::Admitted { token, height, results } => {
                    self.answer_submissions(token, height, results)
                }
                Action::Execute(ExecutionJob::Commit(ref certified)) => {
                    self.corrupter.record_commit(certified);
                    self.send_early_certificate(certified);
                    self.record_large_block(&certified.block);
                    self.record_session_floors(&certified.block);
                    self.last_commit = Some(certified.clone());
                    self.actions.push(action);
                    self.forger.discard_old_blocks(self.get_next_height());
                    self.select_behaviors();
                }
                Action::SetPeers(ref table) if table.get_committee().epoch > self.committee.epoch => {
                    self.enter_epoch(table);
                    self.actions.push(action);
                }
                action => self.actions.push(action),
            }
        }
    }

    /// Passes a message through every active behaviour, then sends what remains.
    fn rewrite_message(&mut self, mut outgoing: Outgoing) {
        self.redirect_prevote(&mut outgoing);
        self.run_behaviors(|byzantine, behavior| match outgoing.message {
            _ if outgoing.to.is_empty() => {}
            _ if behavior == Behavior::IgnoredGroup => {
                let group = byzantine.topology.get_group(byzantine.own_index);
                byzantine.take_recipients(&mut outgoing, |peer| group.contains(&peer));
            }
            Message::Votes(_) | Message::Propagation(_)
                if matches!(behavior, Behavior::LargeOrphanProposal | Behavior::PaddedShards) =>
            {
                byzantine.drop_honest_recipients(&mut outgoing)
            }
            Message::Gossip(_) => byzantine.rewrite_gossip(behavior, &mut outgoing),
            Message::Propagation(_) => byzantine.rewrite_propagation(behavior, &mut outgoing),
            Message::Status(_) | Message::CatchUpRequest(_) => {
                byzantine.rewrite_progress(behavior, &mut outgoing)
            }
            _ => byzantine.rewrite_consensus(behavior, &mut outgoing),
        });
        self.queue_message(outgoing);
    }

    fn handle_tick(&mut self, behavior: Behavior) {
        match behavior {
            Behavior::NonceRival => self.gossip_nonce_rival(),
            Behavior::StuffedPrefix => self.gossip_prefix_collision(),
            Behavior::InvalidCertificate => self.send_invalid_certificate(),
            Behavior::ReplayedVote => self.replay_old_votes(),
            Behavior::HugeHeight | Behavior::HiddenCommit | Behavior::StalledSync => {
                self.claim_height(behavior)
            }
            Behavior::ForgedSync => self.send_forged_response(),
            Behavior::FutureFlood | Behavior::ForgedFlood => self.flood_future_messages(behavior),
            Behavior::RequestFlood => self.flood_requests(),
            Behavior::BoundaryFlood => self.flood_boundary_messages(),
            Behavior::LargeOrphanProposal => self.send_large_orphans(),
            Behavior::GossipFlood => self.flood_gossip(),
            Behavior::PaddedShards => self.send_padded_shards(),
            Behavior::LargeBlockRequests => self.request_large_block(),
            Behavior::PrivateGossip => self.send_private_gossip(),
            Behavior::HiddenGossip => self.send_hidden_gossip(),
            Behavior::RelayFlood => self.flood_relays(),
            Behavior::EmptyBatchChain => self.extend_empty_batch_chain(),
            Behavior::ReplayedBatches => self.replay_batches(),
            _ => {}
        }
    }

    fn queue_message(&mut self, Outgoing { to, message, delay }: Outgoing) {
        if to.is_empty() {
            return;
        }
        let queue = match delay {
            Duration::ZERO => &mut self.actions,
            _ => self.delayed_actions.entry(self.now.monotonic + delay).or_default(),
        };
        queue.push(Action::Send { to, message });
    }

    /// Sends a message that an honest validator would not send, and counts it.
    fn inject_message(&mut self, outgoing: Outgoing) {
        if !outgoing.to.is_empty() {
            self.record_fault();
            self.queue_message(outgoing);
        }
    }

    fn inject_broadcast(&mut self, message: Message) {
        self.inject_message(Outgoing::new(self.honest_validators.clone(), message));
    }

    /// Removes and returns the honest recipients for which `predicate` holds, and counts that.
    fn take_recipients(
        &self,
        outgoing: &mut Outgoing,
        predicate: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<ValidatorIndex> {
        let taken: Vec<_> =
            outgoing.to.extract_if(.., |peer| self.is_honest(*peer) && predicate(*peer)).collect();
        if !taken.is_empty() {
            self.record_fault();
        }
        taken
    }

    fn drop_honest_recipients(&self, outgoing: &mut Outgoing) {
        self.take_recipients(outgoing, |_| true);
    }

    fn record_fault(&self) {
        self.fault_counter.record_fault();
    }

    fn is_honest(&self, validator: ValidatorIndex) -> bool {
        self.honest_validators.binary_search(&validator).is_ok()
    }

    fn get_next_height(&self) -> Height {
        self.last_commit.as_ref().map_or(Height(0), |certified| certified.block.get_height()) + 1
    }

    /// Splits the honest validators into those that complete a quorum with the Byzantine nodes, and the others.
    fn split_at_quorum(&self) -> (&[ValidatorIndex], &[ValidatorIndex]) {
        let count = self.committee.validators.get_quorum().saturating_sub(self.accomplices.len() + 1);
        self.honest_validators.split_at(count.min(self.honest_validators.len()))
    }

    fn split_in_half(&self) -> (&[ValidatorIndex], &[ValidatorIndex]) {
        self.honest_validators.split_at(self.honest_validators.len().div_ceil(2))
    }

    fn choose_item<T, const COUNT: usize>(&mut self, items: [T; COUNT]) -> T {
        choose_item(&mut self.rng, items)
    }
}

fn choose_item<T, const COUNT: usize>(rng: &mut ChaCha8Rng, items: [T; COUNT]) -> T {
    rand::seq::IteratorRandom::choose(items.into_iter(), rng).expect("COUNT is not 0")
}
