//! What the parts of the ingress share: the time, a copy of what they need from the engine, and the pending actions.

use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{Committee, Now, Topology, ValidatorIndex};

use super::{ChainView, IngressReport, Report};
use crate::context::Context;
use crate::metrics::EngineMetrics;
use crate::{Action, EngineConfig, Event, Message, Misbehavior, PeerTable};

/// What stays the same throughout an epoch.
#[derive(Clone, Debug)]
pub(crate) struct EpochSettings {
    peer_table: Arc<PeerTable>,
    topology: Arc<Topology>,
    topology_index: ValidatorIndex,
    block_interval: Duration,
    seed: u64,
}

pub(crate) struct IngressContext {
    pub(crate) now: Now,
    pub(crate) config: EngineConfig,
    pub(crate) block_interval: Duration,
    pub(crate) view: ChainView,
    pub(crate) metrics: EngineMetrics,
    epoch: EpochSettings,
    actions: Vec<Action>,
}

impl EpochSettings {
    pub(crate) fn new(context: &Context) -> Self {
        Self {
            peer_table: context.get_peer_table().clone(),
            topology: context.get_topology().clone(),
            topology_index: context.get_topology_index(),
            block_interval: context.block_interval,
            seed: context.get_seed(),
        }
    }
}

impl IngressContext {
    pub(crate) fn new(context: &Context) -> Self {
        Self {
            now: context.now,
            config: context.config.clone(),
            block_interval: context.block_interval,
            view: context.build_view(false),
            metrics: EngineMetrics::default(),
            epoch: EpochSettings::new(context),
            actions: Vec::new(),
        }
    }

    pub(super) fn enter_epoch(&mut self, epoch: EpochSettings) {
        (self.block_interval, self.epoch) = (epoch.block_interval, epoch);
    }

    pub(crate) fn get_peer_table(&self) -> &Arc<PeerTable> {
        &self.epoch.peer_table
    }

    pub(crate) fn get_committee(&self) -> &Committee {
        self.epoch.peer_table.get_committee()
    }

    pub(super) fn get_topology(&self) -> &Arc<Topology> {
        &self.epoch.topology
    }

    pub(super) fn get_own_index(&self) -> ValidatorIndex {
        self.epoch.peer_table.get_own_index()
    }

    pub(super) fn get_topology_index(&self) -> ValidatorIndex {
        self.epoch.topology_index
    }

    pub(crate) fn get_seed(&self) -> u64 {
        self.epoch.seed
    }

    pub(super) fn is_validator(&self) -> bool {
        self.epoch.peer_table.is_validator(self.get_own_index())
    }

    fn find_misbehavior(&self, peer: ValidatorIndex) -> Option<Misbehavior> {
        self.view.quarantined_peers.get(&self.epoch.peer_table.get_mesh_index(peer)?).copied()
    }

    pub(super) fn is_quarantined(&self, peer: ValidatorIndex) -> bool {
        self.find_misbehavior(peer).is_some()
    }

    pub(super) fn is_session_refused(&self, peer: ValidatorIndex) -> bool {
        self.find_misbehavior(peer).is_some_and(Misbehavior::closes_session)
    }

    pub(super) fn push_action(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub(super) fn send_message(&mut self, to: Vec<ValidatorIndex>, message: Message) {
        if !to.is_empty() {
            self.actions.push(Action::Send { to, message });
        }
    }

    pub(super) fn send_report(&mut self, report: Report) {
        self.actions.push(Action::Forward(Box::new(Event::IngressReport(IngressReport(report)))));
    }

    pub(super) fn drain_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }
}
