//! What a node reports about itself. None of it is certified.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::metrics::RemovalMetrics;
use crate::{CertifiedBlock, Counters, Height, Round, Timestamp, ValidatorIndex};

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum NodePhase {
    /// The start-up handshake is incomplete, or the key is not in the set. The node neither signs nor serves.
    #[default]
    Recovering,
    /// A higher certified block exists than the node has committed, and it is fetching blocks.
    Syncing,
    /// No quorum is reachable, or no block has committed recently. Submissions are refused.
    Stalled,
    Active,
    /// The node has committed `engine.halt_height`. It serves reads, and refuses submissions.
    Halted,
}

impl NodePhase {
    /// Whether the node knows of no certified block that it has yet to fetch.
    pub fn is_caught_up(self) -> bool {
        !matches!(self, Self::Recovering | Self::Syncing)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct EngineStatus {
    pub phase: NodePhase,
    /// Highest committed height.
    pub height: Height,
    /// The setting `engine.halt_height`.
    pub halt_height: Option<Height>,
    /// The rounds of the next height that have failed.
    pub round: Round,
    /// Highest height at which this validator has sent a vote since it started.
    pub last_vote_height: Height,
    /// Whether this validator has voted for more of the recent committed blocks than it has refused.
    #[serde(skip)]
    pub supports_blocks: bool,
    /// Includes this validator.
    pub reachable_validator_count: usize,
    /// Indexed by validator. A follower has none.
    #[serde(skip)]
    pub validator_contacts: Vec<ValidatorContact>,
    pub pending_transaction_count: usize,
    /// The pending transactions that are not post-dated.
    pub selectable_transaction_count: usize,
    /// Transactions that this validator would now put into a block at most.
    pub block_transaction_limit: usize,
    /// What slow disks of the validators add to the stall timeout. Only followers are told.
    #[serde(skip)]
    pub disk_delay_ms: u32,
    pub counters: Counters,
}

impl EngineStatus {
    /// Whether the validator refuses submissions in any phase, because a pending change removes it.
    pub fn is_removal_pending(&self) -> bool {
        RemovalMetrics::from_counters(&self.counters).is_some_and(|metrics| metrics.removal_pending > 0)
    }
}

/// What a validator knows about another one from their connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValidatorContact {
    Reachable,
    /// It is reachable, but says that it signs no vote.
    Halted,
    /// It is reachable, but prevotes nil on the blocks that commit, or its clock is too far off to accept a proposal.
    Refusing,
    /// It is disconnected, silent or far behind. A vote above `max_vote_height` shows that only the link has failed.
    Unreachable {
        max_vote_height: Height,
    },
}

/// When one node finished each stage of a committed block, by its own wall clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct BlockTimeline {
    pub height: Height,
    /// The rounds of this height that failed.
    pub round: Round,
    pub proposer: ValidatorIndex,
    pub transaction_count: u32,
    pub body_bytes: u32,
    /// The block time, by the proposer's clock.
    pub proposed_at: Timestamp,
    pub first_shard_at: Option<Timestamp>,
    pub decoded_at: Option<Timestamp>,
    pub reconstructed_at: Option<Timestamp>,
    pub prevoted_at: Option<Timestamp>,
    pub executed_at: Option<Timestamp>,
    pub body_synced_at: Option<Timestamp>,
    pub prevote_quorum_at: Option<Timestamp>,
    pub precommitted_at: Option<Timestamp>,
    pub committed_at: Timestamp,
}

pub type StageAccessor = fn(&BlockTimeline) -> Option<Timestamp>;

/// The name of each stage of a [`BlockTimeline`] in metrics and reports, and its end. The commit is last.
pub const BLOCK_STAGES: [(&str, StageAccessor); 9] = [
    ("first_shard", |timeline| timeline.first_shard_at),
    ("decoded", |timeline| timeline.decoded_at),
    ("reconstructed", |timeline| timeline.reconstructed_at),
    ("prevoted", |timeline| timeline.prevoted_at),
    ("executed", |timeline| timeline.executed_at),
    ("body_synced", |timeline| timeline.body_synced_at),
    ("prevote_quorum", |timeline| timeline.prevote_quorum_at),
    ("precommitted", |timeline| timeline.precommitted_at),
    ("committed", |timeline| Some(timeline.committed_at)),
];

impl BlockTimeline {
    /// Adds the fields that describe `certified` and its commit to the times of the earlier stages.
    pub fn with_commit(
        self,
        certified: &CertifiedBlock,
        first_round: Round,
        committed_at: Timestamp,
    ) -> Self {
        let header = certified.block.get_header();
        Self {
            height: header.height,
            round: certified.certificate.vote.round - first_round.0,
            proposer: header.proposer,
            transaction_count: header.transaction_count,
            body_bytes: header.body_bytes,
            proposed_at: header.time,
            committed_at,
            ..self
        }
    }
}
