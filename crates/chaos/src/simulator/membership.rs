//! Validator set changes: draws and submits them, and keeps every set within its fault tolerance.
//!
//! `Node::validator` is the mesh index. Spare nodes run from the start, and are admitted in order.

use std::collections::BTreeSet;
use std::sync::Arc;

use jonquil_engine::{Event, Message, PeerTable, Verifier};
use jonquil_exchange::{Setting, encode_settings};
use jonquil_storage::ChangeProofStore;
use jonquil_types::testing::{approve_change, build_added_validator};
use jonquil_types::{
    Epoch, Height, ParameterChange, ValidatorChange, ValidatorIndex, ValidatorSet, compute_height_window,
};
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use super::Fault;
use super::plan::Role;
use super::scheduler::{Input, NodeIndex, choose_item};
use super::simulation::Simulation;

const MIN_VALIDATOR_COUNT: usize = 4;

/// The intervals give height windows from the largest to the smallest.
fn draw_parameter_change(rng: &mut ChaCha8Rng, changes_deposit: bool) -> ParameterChange {
    let block_interval_us = choose_item(rng, &[None, Some(40_000), Some(100_000), Some(400_000)]);
    let mut settings = vec![Setting::Fee(choose_item(rng, &[0, 1, 20]))];
    settings.extend(changes_deposit.then(|| Setting::Deposit(choose_item(rng, &[0, 1, 5]))));
    ParameterChange { block_interval_us, settings: encode_settings(&settings) }
}

impl Simulation<'_> {
    pub fn get_height_window(&self, height: Height) -> u64 {
        let history = self.verifier.get_history();
        let committee = history.get_committee(height).expect("the history starts at the genesis");
        compute_height_window(committee.get_block_interval(self.genesis.block_interval))
    }

    pub fn is_member(&self, node: NodeIndex, set: &ValidatorSet) -> bool {
        set.find_index(self.nodes[node].key.get_public_key()).is_some()
    }

    pub fn get_validator_set(&self, height: Height) -> ValidatorSet {
        let history = self.verifier.get_history();
        history.get_committee(height).expect("the history starts at the genesis").validators.clone()
    }

    pub fn get_latest_set(&self) -> ValidatorSet {
        self.get_validator_set(Height(u64::MAX))
    }

    pub fn count_members(&self, validators: &BTreeSet<ValidatorIndex>, set: &ValidatorSet) -> usize {
        validators.iter().filter(|validator| self.is_member(validator.to_usize(), set)).count()
    }

    /// Returns the validators that lie or have lost data.
    pub fn list_impaired(&self) -> BTreeSet<ValidatorIndex> {
        let damaged = self.nodes.iter().filter(|node| node.damage.is_some()).map(|node| node.validator);
        damaged.chain(self.checker.faulty.iter().copied()).collect()
    }

    /// Whether every set that was or may become current tolerates `impaired`.
    pub fn is_tolerated(&self, impaired: &BTreeSet<ValidatorIndex>) -> bool {
        self.possible_sets
            .iter()
            .all(|(_, set)| self.count_members(impaired, set) <= set.get_fault_tolerance())
    }

    /// Whether a submitted change may still commit, or no block of the latest set has committed.
    pub fn is_set_changing(&self) -> bool {
        let history = self.verifier.get_history();
        self.possible_sets.iter().any(|(epoch, _)| *epoch > history.get_epoch())
            || history.get_epoch() > Epoch(0) && self.checker.get_height() < history.get_latest().first_height
    }

    /// Submits a parameter change, an addition, a removal, or the replacement of one or several validators to `nodes`.
    pub fn submit_validator_change(&mut self, nodes: &[NodeIndex]) {
        let (history, seed) = (self.verifier.get_history(), self.options.seed);
        let committee = history.get_latest();
        let (removed_count, added_count) =
            choose_item(&mut self.scheduler.rng, &[(0, 1), (1, 0), (1, 1), (3, 3)]);
        let validators = 0..self.plan.roles.len();
        let was_admitted = |node: &NodeIndex| {
            history.get_committees().iter().any(|it| self.is_member(*node, &it.validators))
        };
        let (admitted, spares): (Vec<_>, Vec<_>) = validators.partition(was_admitted);
        let former: Vec<_> =
            admitted.into_iter().filter(|node| !self.is_member(*node, &committee.validators)).collect();
        let rng = &mut self.scheduler.rng;
        let returning_count = choose_item(rng, &[0, 0, 1]);
        let added =
            former.into_iter().sample(rng, returning_count).into_iter().chain(spares).take(added_count);
        let added =
            added.map(|node| build_added_validator(seed, node as u16, "simulated:1".into())).collect();
        let removed =
            committee.validators.as_slice().iter().map(|it| it.public_key).sample(rng, removed_count);
        let change = if self.plan.has_fault(Fault::ParameterChange) && choose_item(rng, &[false, true]) {
            ValidatorChange::from_parameters(committee, draw_parameter_change(rng, self.options.has_sessions))
        } else {
            ValidatorChange::new(committee, removed, added)
        };
        self.submit_change(change, nodes);
    }

    /// Does nothing unless the next set is large enough, and tolerates the impaired validators.
    pub fn submit_change(&mut self, change: ValidatorChange, nodes: &[NodeIndex]) {
        let (history, seed) = (self.verifier.get_history(), self.options.seed);
        let committee = history.get_latest();
        let Ok(next) = change.build_next_set(committee) else { return };
        if next.get_count() < MIN_VALIDATOR_COUNT
            || self.count_members(&self.list_impaired(), &next) > next.get_fault_tolerance()
        {
            return;
        }
        self.write_trace(format_args!("submitting {change:?}"));
        self.possible_sets.push((committee.epoch + 1, next));
        let signed = Arc::new(approve_change(seed, committee, change));
        for &node in nodes {
            self.schedule_input(
                node,
                self.scheduler.now,
                Input::Event(Box::new(Event::SubmitChange(signed.clone()))),
            );
        }
    }

    pub fn set_peer_table(&mut self, node: NodeIndex, table: Arc<PeerTable>) {
        let old_epoch = self.verifier.get_history().get_epoch();
        self.verifier.update_history(table.get_history());
        if table.get_committee().epoch > old_epoch {
            let has_parameters =
                table.get_history().get_proofs().last().is_some_and(|it| it.change.parameters.is_some());
            self.count_fault(if has_parameters { Fault::ParameterChange } else { Fault::ValidatorChange });
        }
        let process = self.get_process_mut(node);
        if table.get_committee().epoch > process.peer_table.get_committee().epoch {
            process.received_votes.fill(BTreeSet::new());
        }
        process.peer_table = table;
        self.refresh_node_sessions(node);
    }

    /// A node that has missed a change cannot know that a signature of a later height is by a retired set.
    pub fn is_valid_for_sender(&mut self, node: NodeIndex, message: &Message) -> bool {
        let history = self.get_process_mut(node).peer_table.get_history().clone();
        history.get_epoch() < self.verifier.get_history().get_epoch() && {
            let messages = vec![(self.nodes[node].validator, message.clone())];
            matches!(Verifier::from_history(history).verify_messages(messages)[..], [Event::Message { .. }])
        }
    }

    /// Whether the process of `node`, if any, accepts a session with `peer`.
    pub fn allows_peer(&self, node: NodeIndex, peer: NodeIndex) -> bool {
        self.nodes[node].process.as_ref().is_none_or(|process| {
            process
                .peer_table
                .iter_allowed_peers()
                .any(|allowed| allowed.mesh_index == self.nodes[peer].validator)
        })
    }

    /// Does what `jonquil validators import` does, if every validator that has missed a change is cut off:
    /// all honest peers that it knows have left the set.
    pub fn import_missed_changes(&mut self) {
        let history = self.verifier.get_history();
        let get_epoch = |node: NodeIndex| {
            let process =
                self.nodes[node].get_running_process().filter(|_| self.nodes[node].role == Role::Honest);
            process.map(|process| process.peer_table.get_committee().epoch)
        };
        let nodes = 0..self.nodes.len();
        let is_behind = |node: &NodeIndex| get_epoch(*node).is_some_and(|epoch| epoch < history.get_epoch());
        let behind: Vec<_> = nodes.clone().filter(is_behind).collect();
        let can_learn = |node: &NodeIndex| {
            nodes.clone().any(|peer| get_epoch(peer) > get_epoch(*node) && self.is_link_open(*node, peer))
        };
        let member =
            behind.iter().copied().find(|node| self.is_member(*node, &history.get_latest().validators));
        let Some(node) = member.filter(|_| !behind.iter().any(can_learn)) else { return };
        self.count_effect("change_imports");
        self.stop_process(node, false);
        ChangeProofStore::open_store(self.nodes[node].disk.to_shared(), &self.genesis)
            .and_then(|store| store.insert_proofs(history.get_proofs().iter().map(Arc::as_ref)))
            .expect("a healed disk has no fault");
    }
}
