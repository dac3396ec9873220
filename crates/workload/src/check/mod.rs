//! Checks client histories and the nodes' chains against the promises.
//!
//! [`check_records`] is a pure function of plain data, so a simulator can call it. A promise that the
//! given records cannot show is listed as unchecked, never passed.

mod chains;
mod clients;
mod homes;
mod overlay_disk;
mod rate_limits;
mod sessions;
mod sources;
mod transactions;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use jonquil_types::{
    Block, BlockId, CertifiedHeader, ChangeError, Committee, Evidence, ExecutionResult, Hash, Height,
    NonceKey, Receipts, SessionPosition, TransactionId, ValidatorHistory, ValidatorIndex, ValidityWindow,
};
use serde::Serialize;

pub(crate) use self::clients::ShownBlocks;
pub use self::homes::replay_chain;
pub use self::overlay_disk::OverlayDisk;
pub use self::sources::run_check;
use crate::violation::{ViolationLog, write_violations};
use crate::{History, ReceiptDigest, Violation};

/// The input of [`check_records`].
#[derive(Clone, Debug)]
pub struct Records {
    /// The history starts at the genesis. Validator indexes refer to its latest set.
    pub validator_history: ValidatorHistory,
    /// Validators that were made to lie. Their chains are ignored and they may equivocate.
    pub faulty: BTreeSet<ValidatorIndex>,
    pub chains: Vec<NodeChain>,
    /// One copy of each block suffices, because equal block IDs mean equal bodies.
    pub bodies: BTreeMap<Height, BlockBody>,
    pub histories: Vec<History>,
    pub replay: Option<Replay>,
}

/// What one node has committed.
#[derive(Clone, Debug, Default)]
pub struct NodeChain {
    pub name: String,
    /// `None` for a follower or a removed validator.
    pub validator: Option<ValidatorIndex>,
    pub headers: Vec<CertifiedHeader>,
    /// The conflicting votes that the node stored; `None` if they could not be read.
    pub evidence: Option<Vec<Evidence>>,
}

#[derive(Clone, Debug)]
pub struct BlockBody {
    pub block_id: BlockId,
    /// Computed from the receipts; `None` if they were not available.
    pub receipts_root: Option<Hash>,
    pub transactions: Vec<IncludedTransaction>,
}

#[derive(Clone, Copy, Debug)]
pub struct IncludedTransaction {
    pub id: TransactionId,
    pub nonce_key: NonceKey,
    /// `None` for version 1.
    pub session: Option<SessionPosition>,
    pub window: ValidityWindow,
    pub receipt: Option<ReceiptDigest>,
}

/// The outcome of executing the committed blocks from genesis, without speculation.
#[derive(Clone, Debug, Default)]
pub struct Replay {
    pub results: BTreeMap<Height, ExecutionResult>,
    /// The totals, indexed by asset, at height 0 and at one or more later heights.
    pub asset_totals: BTreeMap<Height, Vec<AssetTotal>>,
}

/// Three values that must be equal.
#[derive(Clone, Copy, Debug)]
pub struct AssetTotal {
    pub balance_sum: u128,
    /// The total of the genesis, plus the successful mints, less the successful burns.
    pub issued: u128,
    /// `None` before the first block of rules version 2.
    pub certified_supply: Option<u128>,
}

#[derive(Clone, Debug, Serialize)]
pub struct CheckReport {
    /// What was compared, with counts.
    pub checked: Vec<String>,
    /// What could not be checked, and why.
    pub unchecked: Vec<String>,
    /// The confirmations of the histories whose blocks or receipts were not read.
    pub unchecked_confirmation_count: u64,
    pub violations: Vec<Violation>,
}

#[derive(Default)]
struct Findings {
    checked: Vec<String>,
    unchecked: Vec<String>,
    unchecked_confirmation_count: u64,
    log: ViolationLog,
}

/// The first honest node's validly certified header at each height.
type ReferenceChain<'a> = BTreeMap<Height, &'a CertifiedHeader>;

impl Records {
    pub fn new(committee: Committee) -> Self {
        Self {
            validator_history: ValidatorHistory::from_committee(committee),
            faulty: BTreeSet::new(),
            chains: Vec::new(),
            bodies: BTreeMap::new(),
            histories: Vec::new(),
            replay: None,
        }
    }

    pub fn get_latest_committee(&self) -> &Committee {
        self.validator_history.get_latest()
    }

    fn get_committee(&self, height: Height) -> &Committee {
        self.validator_history.get_committee(height).expect("the history starts at the genesis")
    }

    /// Fails for a proof that conflicts with a known one.
    fn add_changes(&mut self, history: &ValidatorHistory) -> Result<(), ChangeError> {
        history.get_proofs().iter().try_for_each(|proof| self.validator_history.add_proof(proof).map(drop))
    }

    fn is_honest(&self, validator: Option<ValidatorIndex>) -> bool {
        validator.is_none_or(|index| !self.faulty.contains(&index))
    }

    fn iter_honest_chains(&self) -> impl Iterator<Item = &NodeChain> {
        self.chains.iter().filter(|chain| self.is_honest(chain.validator))
    }

    fn count_honest_validator_chains(&self) -> usize {
        self.iter_honest_chains().filter_map(|chain| chain.validator).collect::<BTreeSet<_>>().len()
    }
}

impl BlockBody {
    pub fn new(block: &Block, receipts: Option<&Receipts>) -> Self {
        let transactions =
            block.get_transactions().iter().enumerate().map(|(index, transaction)| IncludedTransaction {
                id: transaction.get_id(),
                nonce_key: transaction.get_nonce_key(),
                session: transaction.get_session_position(),
                window: transaction.get_window(),
                receipt: receipts.and_then(|receipts| receipts.get_receipt(index)).map(ReceiptDigest::new),
            });
        Self {
            block_id: block.get_id(),
            receipts_root: receipts.map(|receipts| receipts.build_tree(block).get_root()),
            transactions: transactions.collect(),
        }
    }
}

pub fn check_records(records: &Records) -> CheckReport {
    let mut findings = Findings::default();
    let chain = chains::check_chains(records, &mut findings);
    chains::check_replay(records.replay.as_ref(), &chain, &mut findings);
    let index = transactions::check_bodies(&records.bodies, &chain, &mut findings);
    clients::check_histories(records, &chain, &index, &mut findings);
    findings.unchecked.push(
        "panics, memory bounds, resumption of progress and fault counters: chains and histories do not \
         show them"
            .into(),
    );
    let Findings { checked, unchecked, unchecked_confirmation_count, log } = findings;
    CheckReport { checked, unchecked, unchecked_confirmation_count, violations: log.into_violations() }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (title, lines) in [("Checked", &self.checked), ("Not checked", &self.unchecked)] {
            writeln!(formatter, "{title}:")?;
            lines.iter().try_for_each(|line| writeln!(formatter, "  {line}"))?;
        }
        write_violations(formatter, &self.violations)
    }
}
