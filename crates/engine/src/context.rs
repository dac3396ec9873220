//! What all parts of the engine share: the time, the peers, the highest certificate and the pending actions.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jonquil_types::{
    Certificate, ChangeProof, Committee, Epoch, Genesis, Header, Height, MonotonicTime, Now, PublicKey,
    RecoveryBudget, Topology, ValidatorHistory, ValidatorIndex, compute_height_window, count_packets,
};

use crate::engine::ReportedState;
use crate::ingress::{ChainView, Command, EpochSettings};
use crate::link_delays::LinkDelays;
use crate::metrics::EngineMetrics;
use crate::peer_table::needs_removed_peers;
use crate::peers::Peers;
use crate::quarantine::Quarantine;
use crate::slot_grid::SlotGrid;
use crate::{Action, BootState, EngineConfig, HaltReason, Message, Misbehavior, PeerTable};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// Its peers are the validators, whether or not its own key is in the set.
    Validator,
    /// Its peers are its upstreams, of which only one need be honest.
    Follower,
    /// A follower that never restores a snapshot.
    Archive,
}

pub(crate) struct Context {
    pub(crate) role: Role,
    pub(crate) now: Now,
    pub(crate) config: EngineConfig,
    /// The interval and the window are those of the latest known epoch.
    pub(crate) block_interval: Duration,
    /// How many heights above the committed one may be in flight.
    pub(crate) height_window: u64,
    pub(crate) peers: Peers,
    pub(crate) link_delays: LinkDelays,
    pub(crate) metrics: EngineMetrics,
    pub(crate) recovery_budget: RecoveryBudget,
    pub(crate) actions: Vec<Action>,
    /// What the ingress is told after the present event.
    pub(crate) commands: Vec<Command>,
    pub(crate) reported: ReportedState,
    /// The first height of the validator set of a follower's trusted checkpoint, or 0.
    pub(crate) checkpoint_height: Height,
    /// Whether the peers have been sent `Message::CatchingUp`.
    pub(crate) is_shedding: bool,
    /// Until then the node lacks the gossip of the new blocks, which it missed while it was shedding.
    pub(crate) gossip_gap_ends_at: MonotonicTime,
    /// How long a proposal may wait for slow disks before it is sent.
    pub(crate) proposal_disk_delay: Duration,
    slot_grid: SlotGrid,
    newest_proposal: Option<(Height, ValidatorIndex, MonotonicTime)>,
    retired_height: Height,
    seed: u64,
    genesis_interval: Duration,
    peer_table: Arc<PeerTable>,
    topology: Arc<Topology>,
    quarantine: Quarantine,
    highest_certificate: Option<Certificate>,
    is_halted: bool,
}

fn build_peers(table: &PeerTable, height_window: u64) -> Peers {
    let mut peers = Peers::new(
        table.get_peer_count(),
        table.get_committee().validators.get_count(),
        table.get_own_index(),
        height_window,
    );
    peers.set_sync_peer_count(table.get_sync_peer_count());
    peers
}

impl Context {
    pub(crate) fn new(
        config: EngineConfig,
        genesis: &Genesis,
        peer_table: PeerTable,
        seed: u64,
        now: Now,
    ) -> Self {
        let block_interval = peer_table.get_committee().get_block_interval(genesis.block_interval);
        let height_window = compute_height_window(block_interval);
        let topology = Arc::new(Topology::new(&peer_table.get_committee().validators));
        Self {
            role: Role::Validator,
            now,
            genesis_interval: genesis.block_interval,
            block_interval,
            height_window,
            peers: build_peers(&peer_table, height_window),
            link_delays: LinkDelays::new(topology.clone(), peer_table.get_own_index()),
            metrics: EngineMetrics::default(),
            recovery_budget: RecoveryBudget::for_consensus(),
            checkpoint_height: Height(0),
            is_shedding: false,
            gossip_gap_ends_at: MonotonicTime(0),
            proposal_disk_delay: Duration::ZERO,
            newest_proposal: None,
            slot_grid: SlotGrid::new(block_interval),
            retired_height: peer_table.get_history().find_retired_height(),
            seed,
            topology,
            peer_table: Arc::new(peer_table),
            quarantine: Quarantine::new(config.consensus.quarantine_duration),
            highest_certificate: None,
            actions: Vec::new(),
            commands: Vec::new(),
            reported: ReportedState::default(),
            is_halted: false,
            config,
        }
    }

    pub(crate) fn get_peer_table(&self) -> &Arc<PeerTable> {
        &self.peer_table
    }

    pub(crate) fn get_history(&self) -> &ValidatorHistory {
        self.peer_table.get_history()
    }

    /// Returns the validators of the latest known epoch.
    pub(crate) fn get_committee(&self) -> &Committee {
        self.peer_table.get_committee()
    }

    pub(crate) fn find_height_window(&self, epoch: Epoch) -> Option<u64> {
        Some(compute_height_window(
            self.get_history().find_committee(epoch)?.get_block_interval(self.genesis_interval),
        ))
    }

    pub(crate) fn get_topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    pub(crate) fn get_own_index(&self) -> ValidatorIndex {
        self.peer_table.get_own_index()
    }

    /// Returns an index in the topology. A node outside the set never calls the components that take it.
    pub(crate) fn get_topology_index(&self) -> ValidatorIndex {
        if self.is_validator() { self.get_own_index() } else { ValidatorIndex(0) }
    }

    /// Returns the other members of the own group, or none for a node outside the set.
    pub(crate) fn list_group_peers(&self) -> Vec<ValidatorIndex> {
        let group = if self.is_validator() { self.topology.get_group(self.get_own_index()) } else { &[] };
        group.iter().copied().filter(|member| *member != self.get_own_index()).collect()
    }

    pub(crate) fn is_group_peer(&self, peer: ValidatorIndex) -> bool {
        let own_index = self.get_own_index();
        peer != own_index
            && self.is_validator()
            && self.peer_table.is_validator(peer)
            && self.topology.is_same_group(peer, own_index)
    }

    /// Returns a secret that differs by start and by epoch.
    pub(crate) fn get_seed(&self) -> u64 {
        self.seed.wrapping_add(self.get_committee().epoch.0.into())
    }

    pub(crate) fn is_validator(&self) -> bool {
        self.role == Role::Validator && self.peer_table.is_validator(self.get_own_index())
    }

    /// Returns the number of peers that may be faulty.
    pub(crate) fn get_fault_tolerance(&self) -> usize {
        match self.role {
            Role::Validator => self.get_committee().validators.get_fault_tolerance(),
            Role::Follower | Role::Archive => self.peers.get_member_count() - 1,
        }
    }

    /// Whether a repair would fetch whole blocks, which block sync does with fewer bytes.
    pub(crate) fn lacks_gossip(&self) -> bool {
        self.is_shedding || self.now.monotonic < self.gossip_gap_ends_at
    }

    /// Whether keys that are no longer trusted can forge a certificate of `height`.
    pub(crate) fn is_retired_height(&self, height: Height) -> bool {
        height <= self.retired_height || height < self.checkpoint_height
    }

    /// Whether the distinct `peers` include more current validators, or upstreams, than may be faulty.
    pub(crate) fn has_honest_member(&self, peers: impl IntoIterator<Item = ValidatorIndex>) -> bool {
        let members = peers.into_iter().filter(|peer| peer.to_usize() < self.peers.get_member_count());
        members.count() > self.get_fault_tolerance()
    }

    /// Whether the signer indexes at `height` refer to the current set.
    pub(crate) fn is_in_epoch(&self, height: Height) -> bool {
        height >= self.get_committee().first_height
    }

    pub(crate) fn get_highest_certificate(&self) -> Option<&Certificate> {
        self.highest_certificate.as_ref()
    }

    /// Returns the highest height for which this node has seen a commit certificate.
    pub(crate) fn get_certified_height(&self) -> Height {
        self.highest_certificate.as_ref().map_or(Height(0), |certificate| certificate.vote.height)
    }

    /// Returns the height up to which every height provably has a certificate. Above it, a certificate fixes the
    /// ancestors of its block, but their own certificates may still need this validator's votes.
    pub(crate) fn get_proven_height(&self) -> Height {
        (self.get_certified_height() - self.height_window).max(self.get_committee().first_height - 1)
    }

    /// Returns whether `certificate` is a commit certificate above all earlier ones.
    pub(crate) fn record_commit_certificate(&mut self, certificate: &Certificate) -> bool {
        let is_new =
            certificate.get_decision().is_some() && certificate.vote.height > self.get_certified_height();
        if is_new {
            self.highest_certificate = Some(certificate.clone());
        }
        is_new
    }

    pub(crate) fn record_stored_certificates(&mut self, boot: &BootState) {
        let certificates = (boot.history.get_proofs().iter().map(|proof| &proof.certificate))
            .chain(boot.recent_blocks.iter().map(|certified| &certified.certificate));
        certificates.for_each(|certificate| _ = self.record_commit_certificate(certificate));
    }

    /// Forgets a higher certificate, which only the retired keys can have signed.
    pub(crate) fn record_epoch_end(&mut self, proof: &ChangeProof) {
        self.highest_certificate = Some(proof.certificate.clone());
    }

    pub(crate) fn push_action(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub(crate) fn push_command(&mut self, command: Command) {
        if self.role == Role::Validator {
            self.commands.push(command);
        }
    }

    pub(crate) fn build_view(&self, is_upcoming_proposer: bool) -> ChainView {
        ChainView {
            certified_height: self.get_certified_height(),
            is_upcoming_proposer,
            reachable: self.peers.get_reachable().to_vec(),
            quarantined_peers: self.quarantine.list_peers(self.now.monotonic),
        }
    }

    pub(crate) fn drain_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    pub(crate) fn send_message(&mut self, to: Vec<ValidatorIndex>, message: Message) {
        if !to.is_empty() {
            self.actions.push(Action::Send { to, message });
        }
    }

    pub(crate) fn send_to_connected(&mut self, mut to: Vec<ValidatorIndex>, message: Message) {
        to.retain(|peer| self.peers.is_connected(*peer));
        self.send_message(to, message);
    }

    /// Charges `message` and a reply of `reply_bytes` from each connected recipient to the `recovery_budget`.
    pub(crate) fn send_recovery_message(
        &mut self,
        mut to: Vec<ValidatorIndex>,
        message: Message,
        reply_bytes: usize,
    ) {
        to.retain(|peer| self.peers.is_connected(*peer));
        let byte_count = borsh::object_length(&message).expect("counting the bytes of a message cannot fail");
        let packet_count = to.len() * (count_packets(byte_count) + count_packets(reply_bytes));
        self.recovery_budget.spend_packets(packet_count, self.now.monotonic);
        self.send_message(to, message);
    }

    /// Runs on each tick. The first probe is routine, and the others go to peers that have returned. They and their
    /// replies take at most a quarter of the available budget.
    pub(crate) fn send_delay_probes(&mut self) {
        if self.is_validator() && !self.is_shedding {
            let now = self.now.monotonic;
            let extra_count = self.recovery_budget.count_available_packets(now) / 8;
            let peers = self.link_delays.start_probes(self.peers.get_reachable(), 1 + extra_count, now);
            self.recovery_budget.spend_packets(2 * peers.len().saturating_sub(1), now);
            self.send_message(peers, Message::DelayProbe { sent_at: now });
        }
    }

    /// Takes a valid block whose proposal arrived at `arrived_at`. That bounds a block time which is ahead of the clocks.
    pub(crate) fn record_proposal_time(&mut self, header: &Header, arrived_at: MonotonicTime) {
        let (delays, now) = (&self.link_delays, self.link_delays.read_median_clock(self.now));
        let latest_time =
            now.wall - (now.monotonic - arrived_at) - delays.get_round_trip(header.proposer) / 2;
        let stated_time = delays.convert_time(header.proposer, header.time, self.now);
        let time = stated_time.min(latest_time);
        self.slot_grid.record_block(header.height, time);
        self.newest_proposal = Some((header.height, header.proposer, now.monotonic - (now.wall - time)));
    }

    /// Returns the height, the proposer and the time of the last `record_proposal_time`.
    pub(crate) fn get_newest_proposal(&self) -> Option<(Height, ValidatorIndex, MonotonicTime)> {
        self.newest_proposal
    }

    /// Returns the index and the start of the slot in which the proposal of `height` is due.
    pub(crate) fn find_slot(&self, height: Height) -> Option<(u64, MonotonicTime)> {
        self.slot_grid.find_slot(height, self.link_delays.read_median_clock(self.now))
    }

    pub(crate) fn halt_node(&mut self, reason: HaltReason) {
        self.is_halted = true;
        self.actions.push(Action::Halt(reason));
    }

    pub(crate) fn is_halted(&self) -> bool {
        self.is_halted
    }

    /// Renumbers the peers for the latest epoch of `history`, and returns the previous table.
    pub(crate) fn enter_epoch(&mut self, history: ValidatorHistory) -> Arc<PeerTable> {
        self.retired_height = history.find_retired_height();
        let own_key = self.peer_table.get_own_peer().public_key;
        let mut table = PeerTable::new(Arc::new(history), own_key, self.get_certified_height());
        table.quarantined_peers = self.peer_table.quarantined_peers.clone();
        table.awaited_holders = self.peer_table.awaited_holders.clone();
        self.block_interval = table.get_committee().get_block_interval(self.genesis_interval);
        self.height_window = compute_height_window(self.block_interval);
        if self.role == Role::Validator {
            let connected_peers = std::mem::replace(&mut self.peers, build_peers(&table, self.height_window))
                .list_all_connected();
            for peer in
                connected_peers.into_iter().filter_map(|peer| table.convert_index(&self.peer_table, peer))
            {
                self.peers.set_connected(peer, true, self.now.monotonic);
            }
        }
        self.topology = Arc::new(Topology::new(&table.get_committee().validators));
        self.link_delays = LinkDelays::new(self.topology.clone(), table.get_own_index());
        self.newest_proposal = None;
        self.slot_grid = SlotGrid::new(self.block_interval);
        let old_table = std::mem::replace(&mut self.peer_table, Arc::new(table));
        self.actions.push(Action::SetPeers(self.peer_table.clone()));
        self.reported.complaint_end_heights.clear();
        self.push_command(Command::EnterEpoch(EpochSettings::new(self)));
        old_table
    }

    fn find_misbehavior(&self, peer: ValidatorIndex) -> Option<Misbehavior> {
        self.quarantine.find_misbehavior(self.peer_table.get_mesh_index(peer)?, self.now.monotonic)
    }

    pub(crate) fn is_quarantined(&self, peer: ValidatorIndex) -> bool {
        self.find_misbehavior(peer).is_some()
    }

    /// Whether the quarantine of `peer` also closes its session.
    pub(crate) fn is_session_refused(&self, peer: ValidatorIndex) -> bool {
        self.find_misbehavior(peer).is_some_and(Misbehavior::closes_session)
    }

    /// Returns whether a quarantine starts.
    pub(crate) fn quarantine_peer(&mut self, peer: ValidatorIndex, misbehavior: Misbehavior) -> bool {
        let mesh_index = self.peer_table.get_mesh_index(peer).filter(|_| peer != self.get_own_index());
        let is_new =
            mesh_index.is_some_and(|index| self.quarantine.add_peer(index, misbehavior, self.now.monotonic));
        self.metrics.quarantines += u64::from(is_new);
        is_new
    }

    pub(crate) fn release_quarantined_peers(&mut self) {
        self.quarantine.release_peers(self.now.monotonic);
    }

    pub(crate) fn disable_quarantine(&mut self) {
        self.quarantine = Quarantine::new(Duration::ZERO);
    }

    /// Runs on each tick, so that one change of the mesh covers all new quarantines.
    pub(crate) fn update_allowed_peers(&mut self) {
        let quarantined_peers = self.quarantine.list_peers(self.now.monotonic);
        let keeps_removed_peers = self.peer_table.keeps_removed_peers
            && needs_removed_peers(self.get_committee(), self.get_certified_height());
        if (&quarantined_peers, keeps_removed_peers)
            != (&self.peer_table.quarantined_peers, self.peer_table.keeps_removed_peers)
        {
            let table = Arc::make_mut(&mut self.peer_table);
            (table.quarantined_peers, table.keeps_removed_peers) = (quarantined_peers, keeps_removed_peers);
            self.peers.set_sync_peer_count(table.get_sync_peer_count());
            self.actions.push(Action::SetPeers(self.peer_table.clone()));
        }
    }

    pub(crate) fn set_awaited_holders(&mut self, holders: BTreeSet<PublicKey>) {
        if holders != self.peer_table.awaited_holders {
            Arc::make_mut(&mut self.peer_table).awaited_holders = holders;
            self.actions.push(Action::SetPeers(self.peer_table.clone()));
        }
    }
}
