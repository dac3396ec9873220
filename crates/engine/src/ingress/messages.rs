//! The messages between the engine and its ingress. Each direction keeps its order, and loses nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use jonquil_gossip::ProposalSlot;
use jonquil_mempool::CheckedBlock;
use jonquil_types::{
    Block, Counters, Epoch, ExecutionOutput, Height, MonotonicTime, NonceKey, Now, Timestamp, TransactionId,
    ValidatorIndex,
};

use super::{BlockRequest, EpochSettings};
use crate::complaints::Observation;
use crate::{Misbehavior, Refusal};

/// What the other parts of the engine contribute to admission.
#[derive(Clone, Debug, Default)]
pub(crate) struct Conditions {
    pub(crate) height: Height,
    /// Set unless the node is active.
    pub(crate) refusal: Option<Refusal>,
    /// The work that all origins together may have outstanding.
    pub(crate) total_window: f64,
    /// Replaces it while the chain is saturated.
    pub(crate) saturated_window: f64,
    /// The block space that all origins together may have outstanding, in the units of `Charge::space`.
    pub(crate) space_window: f64,
    /// The work per second that the recent commits would justify on the fastest machine.
    pub(crate) max_work_rate: f64,
    /// Such a node relays gossip but keeps none: it is committed before the node catches up.
    pub(crate) is_far_behind: bool,
}

/// The state of the engine that the ingress reads. The engine sends it again when it changes.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ChainView {
    pub(crate) certified_height: Height,
    pub(crate) is_upcoming_proposer: bool,
    /// The flags are indexed by validator.
    pub(crate) reachable: Vec<bool>,
    /// The keys are mesh indexes.
    pub(crate) quarantined_peers: BTreeMap<ValidatorIndex, Misbehavior>,
}

#[derive(Clone, Debug)]
pub(crate) enum Command {
    EnterEpoch(EpochSettings),
    /// The flags are indexed by validator.
    AvoidRelays(Vec<bool>),
    SetFee(u64),
    /// A valid block that is likely to commit.
    RecordUndecided(CheckedBlock),
    /// Precedes the `Commit` of `block`, whose height began at `started_at`.
    ReviewBlock {
        block: Arc<Block>,
        output: Arc<ExecutionOutput>,
        observation: Option<Observation>,
        started_at: MonotonicTime,
    },
    Commit(CheckedBlock),
    /// The replay expiries of a snapshot's history, and its last block.
    Restore {
        nonces: Vec<(NonceKey, Timestamp)>,
        tip: Arc<Block>,
    },
    AddComplaint {
        proposer: ValidatorIndex,
        height: Height,
    },
    RecordRejectedProposal {
        proposer: ValidatorIndex,
        height: Height,
    },
    /// Replaces an earlier request. `Report::BlockBuilt` or `FeeReport::Proposal` answers it.
    BuildBlock(Box<BlockRequest>),
    RemoveUnpaid(Vec<TransactionId>),
}

/// What one event of the engine has caused. The ingress performs `commands`, and then adopts the other fields.
#[derive(Clone, Debug)]
pub struct IngressCommands {
    /// The engine's filtered clock, which the ingress follows.
    pub(crate) now: Now,
    pub(crate) commands: Vec<Command>,
    pub(crate) view: ChainView,
    pub(crate) conditions: Conditions,
    pub(crate) proposal_slots: Vec<ProposalSlot>,
}

#[derive(Clone, Debug)]
pub(crate) enum Report {
    /// The replay set has all blocks of the commands so far.
    CommitsApplied,
    /// The pool has begun or ceased to have no selectable transaction.
    PoolIdle(bool),
    /// The block needs no fee check.
    BlockBuilt(Arc<Block>),
    /// The height at which each complaint ends.
    Complaints {
        epoch: Epoch,
        end_heights: BTreeMap<ValidatorIndex, Height>,
    },
    /// If the newest blocks were late and almost empty, the time of the commit before them.
    Censorship(Option<MonotonicTime>),
    /// `origin` is a mesh index.
    Misbehavior {
        origin: ValidatorIndex,
        misbehavior: Misbehavior,
    },
    Status(IngressStatus),
}

#[derive(Clone, Debug)]
pub struct IngressReport(pub(crate) Report);

/// The part of `EngineStatus` that the ingress knows.
#[derive(Clone, Debug, Default)]
pub struct IngressStatus {
    pub(crate) pending_count: usize,
    pub(crate) selectable_count: usize,
    pub(crate) unpayable_count: u64,
    pub(crate) counters: Counters,
}

impl From<IngressStatus> for IngressReport {
    fn from(status: IngressStatus) -> Self {
        Self(Report::Status(status))
    }
}
