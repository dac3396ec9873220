//! Faults of a validator that follows the protocol: it loses messages, freezes or exits, and forges nothing.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use jonquil_engine::{Action, Engine, Event, Message};
use jonquil_node::Protocol;
use jonquil_propagation::PropagationMessage;
use jonquil_types::{
    EngineStatus, Hash, MonotonicTime, Now, Proposal, Transaction, ValidatorIndex, ValidatorSet, hash_value,
};
use signal_hook::consts::{SIGSTOP, SIGUSR1, SIGUSR2};
use signal_hook::flag::register_usize;
use signal_hook::low_level::raise;

/// Counts the transactions or messages that a fault or a Byzantine behaviour has affected.
pub const FAULT_COUNTER: &str = "faults_injected";
/// Tells an injected crash from any other exit.
pub const CRASH_EXIT_CODE: i32 = 86;
/// A crashing validator is silent for this long before it exits, because the frames that it has sent
/// must pass the latency emulation, whose longest delay is 113 ms.
const EXIT_DELAY: Duration = Duration::from_millis(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// Loses --share [default: 0.075] of the gossiped transactions, independently of other validators
    GossipLag,
    /// The same, but the validators of one region lose the same transactions
    RegionGossipLag,
    /// Exits with code 86 after it has sent --share [default: 0.5] of the shards of its next proposal
    CrashInShards,
    /// The same for the fragments
    CrashInFragments,
    /// Raises SIGSTOP just before it sends its next proposal. SIGCONT resumes it
    FreezeAtProposal,
    /// Loses the first round's proposal of --share [default: 0.1] of the heights. On f + 2 validators, that
    /// round fails after the others have executed its block
    LostProposal,
    /// Loses all messages from and to --peers, while the sockets stay open
    Isolation,
}

pub struct FaultConfig {
    pub fault: Fault,
    pub share: f64,
    pub peers: Vec<ValidatorIndex>,
    pub seed: u64,
}

/// Whether the fault is enabled.
#[derive(Clone)]
pub struct FaultSwitch(Arc<AtomicUsize>);

pub struct FaultyEngine {
    engine: Engine,
    config: FaultConfig,
    switch: FaultSwitch,
    lost_gossip_count: Arc<AtomicU64>,
    now: MonotonicTime,
    exit_at: Option<MonotonicTime>,
    injected_count: u64,
}

impl Fault {
    pub fn get_default_share(self) -> f64 {
        match self {
            Self::GossipLag | Self::RegionGossipLag => 0.075,
            Self::CrashInShards | Self::CrashInFragments => 0.5,
            Self::LostProposal => 0.1,
            Self::Isolation | Self::FreezeAtProposal => 1.0,
        }
    }

    /// Returns the recipients if `action` is part of the broadcast that the crash interrupts.
    fn get_broadcast_recipients(
        self,
        own_index: ValidatorIndex,
        action: &mut Action,
    ) -> Option<&mut Vec<ValidatorIndex>> {
        let Action::Send { to, message: Message::Propagation(message) } = action else { return None };
        let proposer = match (self, message) {
            (Self::CrashInShards | Self::FreezeAtProposal, PropagationMessage::Shards { proposal, .. })
            | (Self::CrashInFragments, PropagationMessage::Fragments { proposal, .. }) => proposal.signer,
            _ => return None,
        };
        (proposer == own_index).then_some(to)
    }

    /// Keeps `share` of the broadcast in `actions`, and returns the numbers of kept and of all messages. The engine
    /// emits a whole broadcast at once, so its length is known here.
    pub(crate) fn truncate_broadcast(
        self,
        share: f64,
        own_index: ValidatorIndex,
        actions: &mut [Action],
    ) -> Option<(usize, usize)> {
        let recipient_lists: Vec<_> = actions
            .iter_mut()
            .filter_map(|action| self.get_broadcast_recipients(own_index, action))
            .collect();
        let message_count: usize = recipient_lists.iter().map(|to| to.len()).sum();
        let kept_count = (message_count as f64 * share) as usize;
        let mut remaining_count = kept_count;
        for to in recipient_lists {
            to.truncate(remaining_count);
            remaining_count -= to.len();
        }
        (message_count > 0).then_some((kept_count, message_count))
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no variant is skipped").get_name())
    }
}

impl FaultSwitch {
    pub fn register_signals(is_enabled: bool) -> Result<Self> {
        let flag = Arc::new(AtomicUsize::new(is_enabled.into()));
        register_usize(SIGUSR1, flag.clone(), 1)?;
        register_usize(SIGUSR2, flag.clone(), 0)?;
        Ok(Self(flag))
    }

    pub fn is_enabled(&self) -> bool {
        self.0.load(Ordering::Relaxed) == 1
    }
}

/// Validators with equal salts lose the same transactions.
fn is_lost_transaction(transaction: &Transaction, salt: Hash, share: f64) -> bool {
    let hash = hash_value("lost transaction", &(salt, transaction.get_id()));
    let sample = u32::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
    f64::from(sample) < share * 2f64.powi(32)
}

impl FaultyEngine {
    pub fn new(
        mut engine: Engine,
        config: FaultConfig,
        validators: &ValidatorSet,
        switch: FaultSwitch,
    ) -> Self {
        let validator = &validators.as_slice()[engine.get_own_index().to_usize()];
        let scope = if config.fault == Fault::RegionGossipLag { &validator.region } else { &validator.name };
        let salt = hash_value("lost transactions", &(config.seed, scope));
        let lost_gossip_count = Arc::new(AtomicU64::new(0));
        if matches!(config.fault, Fault::GossipLag | Fault::RegionGossipLag) {
            let (switch, lost_count, share) = (switch.clone(), lost_gossip_count.clone(), config.share);
            engine.set_gossip_filter(Box::new(move |transaction| {
                let is_lost = switch.is_enabled() && is_lost_transaction(transaction, salt, share);
                lost_count.fetch_add(is_lost.into(), Ordering::Relaxed);
                !is_lost
            }));
        }
        Self {
            engine,
            config,
            switch,
            lost_gossip_count,
            now: MonotonicTime(0),
            exit_at: None,
            injected_count: 0,
        }
    }

    fn is_lost_message(&self, from: ValidatorIndex, message: &Message) -> bool {
        match (self.config.fault, message) {
            (Fault::Isolation, _) => self.config.peers.contains(&from),
            (Fault::LostProposal, Message::Propagation(message)) => {
                let period = self.config.share.recip().round() as u64;
                message.get_height().0.is_multiple_of(period)
                    && message.get_proposal().is_some_and(|signed| self.is_first_round(&signed.proposal))
            }
            _ => false,
        }
    }

    /// Only a proposal of the first round precedes the commit of its parent, and so can overtake that block.
    fn is_first_round(&self, proposal: &Proposal) -> bool {
        let parent = self.engine.find_block(proposal.parent_id);
        parent.is_none_or(|parent| parent.get_child_round() == proposal.round)
    }

    fn drop_recipients(&mut self, actions: &mut [Action]) {
        for action in actions {
            if let Action::Send { to, .. } = action {
                self.injected_count +=
                    to.extract_if(.., |peer| self.config.peers.contains(peer)).count() as u64;
            }
        }
    }

    fn freeze_before_broadcast(&mut self, actions: &mut [Action]) {
        let (fault, own_index) = (self.config.fault, self.engine.get_own_index());
        if actions.iter_mut().any(|action| fault.get_broadcast_recipients(own_index, action).is_some()) {
            self.injected_count += u64::from(raise(SIGSTOP).is_ok());
        }
    }

    fn interrupt_broadcast(&mut self, actions: &mut [Action]) {
        let FaultConfig { fault, share, .. } = self.config;
        if let Some((kept_count, message_count)) =
            fault.truncate_broadcast(share, self.engine.get_own_index(), actions)
        {
            eprintln!("{fault}: exiting after {kept_count} of {message_count} messages");
            self.injected_count += 1;
            self.exit_at = Some(self.now + EXIT_DELAY);
        }
    }
}

impl Protocol for FaultyEngine {
    fn handle_event(&mut self, event: Event, now: Now) {
        self.now = now.monotonic;
        match (&event, self.exit_at) {
            (_, Some(exit_at)) if exit_at <= now.monotonic => std::process::exit(CRASH_EXIT_CODE),
            (_, Some(_)) => {}
            (Event::Message { from, message }, None)
                if self.switch.is_enabled() && self.is_lost_message(*from, message.as_message()) =>
            {
                self.injected_count += 1;
            }
            _ => self.engine.handle_event(event, now),
        }
    }

    fn drain_actions(&mut self) -> Vec<Action> {
        let mut actions = self.engine.drain_actions();
        if self.switch.is_enabled() {
            match self.config.fault {
                Fault::CrashInShards | Fault::CrashInFragments => self.interrupt_broadcast(&mut actions),
                Fault::FreezeAtProposal => self.freeze_before_broadcast(&mut actions),
                Fault::Isolation => self.drop_recipients(&mut actions),
                Fault::GossipLag | Fault::RegionGossipLag | Fault::LostProposal => {}
            }
        }
        actions
    }

    fn get_next_deadline(&self) -> MonotonicTime {
        self.exit_at.unwrap_or_else(|| self.engine.get_next_deadline())
    }

    fn get_engine(&self) -> &Engine {
        &self.engine
    }

    fn get_status(&self) -> EngineStatus {
        let mut status = self.engine.get_status();
        status.counters.insert(
            FAULT_COUNTER.into(),
            self.injected_count + self.lost_gossip_count.load(Ordering::Relaxed),
        );
        status
    }
}
