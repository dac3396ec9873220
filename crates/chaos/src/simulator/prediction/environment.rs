//! What all machines of a run share.

use std::time::Duration;

use anyhow::Result;
use jonquil_engine::{BootState, Verifier};
use jonquil_exchange::Exchange;
use jonquil_node::NodeConfig;
use jonquil_state::State;
use jonquil_storage::{SimulatedDisk, VoteLog};
use jonquil_types::{ChainId, Genesis, MonotonicTime, Now, Transaction, VerifiedTransaction};
use jonquil_workers::{BootParameters, StorageConfig, Workers, boot_workers};
use parking_lot::Mutex;

use super::costs::Costs;
use super::ledger::Ledger;
use super::packet::TransactionIndex;
use crate::links::SiteTopology;
use crate::simulator::simulation::START_TIME;

/// No block is written to a simulated disk, so a segment of the default size would only take memory.
const SEGMENT_BYTES: u64 = 1 << 16;
/// The sites of the largest `SiteTopology`.
pub(super) const MAX_REGION_COUNT: usize = 6;

pub(super) struct Environment {
    pub genesis: Genesis,
    pub chain_id: ChainId,
    pub config: NodeConfig,
    pub costs: Costs,
    pub verifier: Verifier,
    pub ledger: Mutex<Ledger>,
    /// The load that is signed so far.
    pub transactions: Vec<VerifiedTransaction>,
    pub region_names: Vec<String>,
    /// The index in `region_names` of each validator. Client `i` is in region `i`.
    pub regions: Vec<usize>,
    /// The one-way delays between regions.
    pub delays: Vec<Vec<Duration>>,
}

pub(super) fn boot_empty_node(
    genesis: &Genesis,
    state: &State,
    config: &NodeConfig,
    seed: u64,
) -> Result<(BootState, Workers<Exchange>)> {
    let disk = SimulatedDisk::new();
    VoteLog::open_log(disk.to_shared())?.0.append_state(&Default::default())?;
    let storage = &StorageConfig { segment_bytes: SEGMENT_BYTES, ..StorageConfig::default() };
    let parameters = BootParameters {
        disk: disk.to_shared(),
        genesis,
        storage,
        mempool: &config.engine.mempool,
        seed,
        restores_snapshots: true,
    };
    Ok(boot_workers(parameters, || Ok(state.clone()))?)
}

/// All clocks are exact.
pub(super) fn read_clock(monotonic: MonotonicTime) -> Now {
    Now { monotonic, wall: START_TIME + (monotonic - MonotonicTime(0)) }
}

impl Environment {
    pub fn new(
        genesis: Genesis,
        topology: SiteTopology,
        state: &State,
        config: NodeConfig,
        costs: Costs,
    ) -> Result<Self> {
        let region_names = jonquil_workload::list_regions(&genesis);
        let list_delays =
            |from: &String| region_names.iter().flat_map(|to| topology.get_delay(from, to)).collect();
        let validators = genesis.validators.as_slice().iter();
        let regions =
            validators.filter_map(|validator| region_names.iter().position(|name| *name == validator.region));
        Ok(Self {
            chain_id: genesis.compute_chain_id(),
            verifier: Verifier::new(genesis.to_committee()),
            ledger: Mutex::new(Ledger::new(boot_empty_node(&genesis, state, &config, 0)?.1)),
            transactions: Vec::new(),
            regions: regions.collect(),
            delays: region_names.iter().map(list_delays).collect(),
            region_names,
            genesis,
            config,
            costs,
        })
    }

    /// Returns `None` for a transaction that a Byzantine validator has made or altered.
    pub fn find_transaction(&self, transaction: &Transaction) -> Option<TransactionIndex> {
        let index = transaction.get_nonce() as usize;
        (**self.transactions.get(index)? == *transaction).then_some(index)
    }
}
