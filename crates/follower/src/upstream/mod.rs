//! The connections of a follower to its upstreams, and the choice between them.

mod pushes;
mod read_proofs;
mod requests;
mod routes;
mod session;
#[cfg(any(test, feature = "simulation"))]
pub(crate) mod testing;
mod verification;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Error;
use jonquil_dial::TlsClient;
use jonquil_engine::{FollowerEvent, SyncRequest, SyncResponse, Verifier, compute_max_active_lag};
use jonquil_rpc::Admission;
use jonquil_types::limits::MAX_HEIGHT_WINDOW;
use jonquil_types::metrics::UpstreamMetrics;
use jonquil_types::{Committee, Counters, Epoch, Height, NodePhase};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use self::routes::RouteSet;
pub use self::verification::check_trusted_checkpoint;
use crate::wire::ForwardedTransaction;
use crate::{ReadBarrier, ReadProbe};

/// Capacity of the queue of events, and of the pushes of one session.
const MAX_QUEUED_PUSHES: usize = 3 * MAX_HEIGHT_WINDOW as usize;
/// How long an upstream that failed is used only as the last resort.
const SUSPENSION_DURATION: Duration = Duration::from_secs(30);

pub struct Upstreams {
    /// The upstreams are in order of preference.
    members: Vec<Upstream>,
    /// The validators of the genesis, or of a later checkpoint.
    trusted: Committee,
    verifier: Arc<Verifier>,
    genesis_interval: Duration,
    events: mpsc::Sender<FollowerEvent>,
    /// Identifies this process in the routes of its upstreams.
    follower_id: u64,
    route_changes: watch::Sender<()>,
    read_barrier: Arc<ReadBarrier>,
    committed_height: watch::Sender<Height>,
    invalid_message_count: AtomicU64,
    suspension_count: AtomicU64,
}

struct Upstream {
    address: String,
    state: Mutex<UpstreamState>,
}

#[derive(Default)]
struct UpstreamState {
    /// `None` while there is no connection.
    commands: Option<mpsc::Sender<Command>>,
    /// The phase that the upstream claims, unless it is active only through this node.
    phase: NodePhase,
    /// The routes that came with `phase`.
    route_set: RouteSet,
    /// Height of the highest verified certificate that the upstream has sent in this session.
    height: Height,
    /// Epoch of the validators that signed that certificate.
    epoch: Option<Epoch>,
    pushes_bodies: bool,
    suspended_until: Option<Instant>,
}

enum Command {
    PushBodies(bool),
    ReadProbe(ReadProbe),
    Sync(SyncRequest, oneshot::Sender<SyncResponse>),
    Submit(Vec<ForwardedTransaction>, oneshot::Sender<Admission>),
    /// Ends the session, because the upstream sent something that no honest node sends.
    Reject(Error),
}

impl UpstreamState {
    fn get_suspension(&self) -> Option<Instant> {
        self.suspended_until.filter(|time| *time > Instant::now())
    }

    /// Returns false if there is no connection or its queue is full.
    fn send_command(&self, command: Command) -> bool {
        self.commands.as_ref().is_some_and(|commands| commands.try_send(command).is_ok())
    }
}

impl Upstreams {
    /// Keeps a connection to each of `addresses` until `runtime` ends. Also returns their events.
    pub fn start_sessions(
        addresses: &[String],
        tls_client: Option<TlsClient>,
        trusted: Committee,
        verifier: Arc<Verifier>,
        genesis_interval: Duration,
        runtime: &tokio::runtime::Handle,
    ) -> (Arc<Self>, mpsc::Receiver<FollowerEvent>) {
        let (events, receiver) = mpsc::channel(MAX_QUEUED_PUSHES);
        let build_member = |address: &String| Upstream { address: address.clone(), state: Mutex::default() };
        let upstreams = Arc::new(Self {
            members: addresses.iter().map(build_member).collect(),
            trusted,
            verifier,
            genesis_interval,
            events,
            follower_id: rand::random(),
            route_changes: watch::Sender::default(),
            read_barrier: Arc::default(),
            committed_height: watch::Sender::default(),
            invalid_message_count: 0.into(),
            suspension_count: 0.into(),
        });
        (0..addresses.len()).for_each(|index| {
            drop(runtime.spawn(upstreams.clone().maintain_session(index, tls_client.clone())))
        });
        (upstreams, receiver)
    }

    pub fn add_counters(&self, counters: &mut Counters) {
        UpstreamMetrics {
            upstream_connections: self.rank_upstreams(|_| ()).len() as u64,
            upstream_invalid_messages: self.invalid_message_count.load(Relaxed),
            upstream_suspensions: self.suspension_count.load(Relaxed),
        }
        .add_counters(counters);
    }

    pub(crate) fn get_count(&self) -> usize {
        self.members.len()
    }

    /// Returns the connected upstreams in ascending order of `get_key`, and then of preference.
    fn rank_upstreams<K: Ord>(&self, get_key: impl Fn(&UpstreamState) -> K) -> Vec<usize> {
        let rank_member = |(index, member): (usize, &Upstream)| {
            let state = member.state.lock();
            state.commands.is_some().then(|| (get_key(&state), index))
        };
        let mut ranks: Vec<_> = self.members.iter().enumerate().filter_map(rank_member).collect();
        ranks.sort_unstable();
        ranks.into_iter().map(|(_, index)| index).collect()
    }

    /// Returns the connected upstreams, first those that are active, up to date, not downstream and not suspended.
    pub(crate) fn list_preferred(&self) -> Vec<usize> {
        // An upstream below this height is used only as the last resort.
        let block_interval =
            self.verifier.get_history().get_latest().get_block_interval(self.genesis_interval);
        let min_height = self.get_highest_height() - compute_max_active_lag(block_interval);
        self.rank_upstreams(|state| {
            let is_inactive = state.phase != NodePhase::Active || state.height < min_height;
            (is_inactive, !is_inactive && state.route_set.is_downstream, state.get_suspension())
        })
    }

    /// Returns the highest height that a connected upstream or a change proof shows. A certificate no longer
    /// counts once its signers are known to have retired before its height.
    pub(crate) fn get_highest_height(&self) -> Height {
        let get_height = |member: &Upstream| {
            let UpstreamState { height, epoch, .. } = *member.state.lock();
            (epoch == self.get_epoch_at(height)).then_some(height)
        };
        self.members.iter().filter_map(get_height).fold(self.get_history().get_decided_height(), Ord::max)
    }

    pub(crate) fn suspend_upstream(&self, index: usize, reason: &str) {
        let Upstream { address, state } = &self.members[index];
        let mut state = state.lock();
        if state.get_suspension().is_none() {
            tracing::warn!(upstream = address, "avoiding an upstream for {SUSPENSION_DURATION:?}: {reason}");
            self.suspension_count.fetch_add(1, Relaxed);
        }
        state.suspended_until = Some(Instant::now() + SUSPENSION_DURATION);
    }

    /// Disconnects an upstream that sent something that no honest node sends.
    pub fn reject_upstream(&self, index: usize, error: Error) {
        self.suspend_upstream(index, &format!("{error:#}"));
        self.members[index].state.lock().send_command(Command::Reject(error));
    }

    /// Makes `source` the only upstream that pushes bodies.
    pub fn set_body_source(&self, source: usize) {
        for (index, member) in self.members.iter().enumerate() {
            let (mut state, is_source) = (member.state.lock(), index == source);
            if state.pushes_bodies != is_source && state.send_command(Command::PushBodies(is_source)) {
                state.pushes_bodies = is_source;
            }
        }
    }

    /// Queues `transactions` behind earlier ones. Returns `None` if they were not sent.
    pub(crate) fn send_transactions(
        &self,
        index: usize,
        transactions: Vec<ForwardedTransaction>,
    ) -> Option<oneshot::Receiver<Admission>> {
        let (sender, receiver) = oneshot::channel();
        self.members[index]
            .state
            .lock()
            .send_command(Command::Submit(transactions, sender))
            .then_some(receiver)
    }
}
