//! Engines with their workers on simulated disks. Actions complete at once, and a message takes one tick.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jonquil_engine::{Action, Engine, Event, Message, Verifier};
use jonquil_exchange::Exchange;
use jonquil_node::NodeConfig;
use jonquil_storage::{SimulatedDisk, VoteLog};
use jonquil_types::testing::derive_validator_key;
use jonquil_types::{
    BlockId, Genesis, Height, MonotonicTime, Now, Timestamp, Transaction, ValidatorIndex, verify_transactions,
};
use jonquil_workers::{BootParameters, ExecutionOutcome, WorkerError, Workers, boot_workers};

use crate::fixture::GENESIS_STATE;

pub const START_TIME: Timestamp = Timestamp(1_000_000_000);
const TICK: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct Envelope {
    pub from: ValidatorIndex,
    pub to: ValidatorIndex,
    pub message: Message,
}

pub struct Node {
    pub engine: Engine,
    pub workers: Workers<Exchange>,
    pub disk: SimulatedDisk,
    pub is_halted: bool,
}

pub struct Cluster {
    pub genesis: Genesis,
    pub nodes: Vec<Node>,
    /// Delivered in the next tick. A message to a validator without a node is lost.
    pub in_flight: Vec<Envelope>,
    verifier: Verifier,
    committed_ids: BTreeMap<Height, BlockId>,
    now: Now,
}

impl Cluster {
    /// Starts validator `i` on `disks[i]`. Returns `None` if a node refuses to start.
    pub fn start_nodes(genesis: &Genesis, config: &NodeConfig, disks: Vec<SimulatedDisk>) -> Option<Self> {
        let now = Now { monotonic: MonotonicTime(1), wall: START_TIME };
        let start_node = |(index, disk): (ValidatorIndex, SimulatedDisk)| {
            let (storage, mempool, seed) = (&config.storage, &config.engine.mempool, index.0.into());
            let parameters = BootParameters {
                disk: disk.to_shared(),
                genesis,
                storage,
                mempool,
                seed,
                restores_snapshots: true,
            };
            let (boot_state, workers) = boot_workers(parameters, || Ok(GENESIS_STATE.clone())).ok()?;
            let key = derive_validator_key(0, index);
            let engine = Engine::new(config.engine.clone(), genesis, key, boot_state, seed, now);
            Some(Node { engine, workers, disk, is_halted: false })
        };
        let mut cluster = Self {
            genesis: genesis.clone(),
            nodes: genesis.validators.iter_indexes().zip(disks).map(start_node).collect::<Option<_>>()?,
            in_flight: Vec::new(),
            verifier: Verifier::new(genesis.to_committee()),
            committed_ids: BTreeMap::new(),
            now,
        };
        for index in cluster.iter_indexes() {
            for peer in cluster.iter_indexes().filter(|peer| *peer != index) {
                cluster.handle_event(index, Event::PeerConnected(peer));
            }
        }
        Some(cluster)
    }

    /// Starts every validator with a new key's vote log.
    pub fn start_new_chain(genesis: &Genesis, config: &NodeConfig) -> Option<Self> {
        let create_disk = |validator: &jonquil_types::Validator| {
            let disk = SimulatedDisk::new();
            VoteLog::create_for_new_key(&disk, validator.public_key).unwrap();
            disk
        };
        Self::start_nodes(genesis, config, genesis.validators.as_slice().iter().map(create_disk).collect())
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.nodes.len() as u16).map(ValidatorIndex)
    }

    pub fn get_height(&self, index: ValidatorIndex) -> Height {
        self.nodes[index.to_usize()].workers.committed_state.read_committed().state.get_height()
    }

    pub fn submit_transactions(&mut self, index: ValidatorIndex, transactions: Vec<Transaction>) {
        self.handle_event(index, Event::Submit { token: 0, submitter: Default::default(), transactions });
    }

    pub fn run_tick(&mut self) {
        self.now = Now { monotonic: self.now.monotonic + TICK, wall: self.now.wall + TICK };
        for Envelope { from, to, message } in std::mem::take(&mut self.in_flight) {
            if to.to_usize() < self.nodes.len() {
                let event = self.verifier.verify_messages(vec![(from, message)]).remove(0);
                self.handle_event(to, event);
            }
        }
        for index in self.iter_indexes() {
            let checkpoint_worker = &mut self.nodes[index.to_usize()].workers.checkpoint;
            checkpoint_worker.run_step().expect("no worker fails on a healthy disk");
            if let Some(event) = checkpoint_worker.take_event() {
                self.handle_event(index, event);
            }
            if self.nodes[index.to_usize()].engine.get_next_deadline() <= self.now.monotonic {
                self.handle_event(index, Event::Timeout);
            }
        }
    }

    fn handle_event(&mut self, index: ValidatorIndex, event: Event) {
        let mut events = VecDeque::from([event]);
        while let Some(event) = events.pop_front() {
            let engine = &mut self.nodes[index.to_usize()].engine;
            engine.handle_event(event, self.now);
            for action in engine.drain_actions() {
                self.perform_action(index, action, &mut events).expect("no worker fails on a healthy disk");
            }
        }
    }

    fn perform_action(
        &mut self,
        from: ValidatorIndex,
        action: Action,
        events: &mut VecDeque<Event>,
    ) -> Result<(), WorkerError> {
        let Node { workers, is_halted, .. } = &mut self.nodes[from.to_usize()];
        match action {
            Action::Send { to, message } => {
                let is_peer = |to: &ValidatorIndex| self.genesis.validators.get_validator(*to).is_some();
                assert!(to.iter().all(is_peer) && !to.contains(&from), "{from} sends {message:?} to {to:?}");
                self.in_flight.extend(to.into_iter().map(|to| Envelope {
                    from,
                    to,
                    message: message.clone(),
                }));
            }
            Action::VerifyTransactions { source, transactions } => {
                let results = verify_transactions(self.genesis.compute_chain_id(), transactions);
                events.push_back(Event::TransactionsVerified { source, results });
            }
            Action::VerifyCertificate { block_id, certificate } => {
                let is_valid = self.verifier.is_valid_certificate(&certificate);
                events.push_back(Event::CertificateVerified { block_id, is_valid });
            }
            Action::CheckFees(job) => events.push_back(workers.fees.handle_job(job)),
            Action::WriteVoteLog { sequence, state } => {
                events.extend(workers.vote_log.write_states([(sequence, state)])?);
            }
            Action::WriteBlockLog { sequence, record } => {
                events.extend(workers.block_log.write_batch(&mut [(sequence, record)].into())?);
            }
            Action::Execute(job) => {
                for outcome in workers.execution.handle_job(job)? {
                    match outcome {
                        ExecutionOutcome::Event(event) => events.push_back(event),
                        ExecutionOutcome::Committed(committed) => {
                            let (height, id) = (committed.block.get_height(), committed.block.get_id());
                            assert_eq!(
                                *self.committed_ids.entry(height).or_insert(id),
                                id,
                                "fork at {height}"
                            );
                        }
                        ExecutionOutcome::Restored(_) => {}
                        ExecutionOutcome::Checkpoint(job) => {
                            workers.checkpoint.start_checkpoint(job)?;
                        }
                    }
                }
            }
            Action::Backfill(job) => {
                events.push_back(Event::BackfillJobFinished(workers.backfill.handle_job(job)?))
            }
            Action::Serve { to, request } => {
                let message = Message::SyncResponse(workers.serving.handle_request(request));
                self.in_flight.push(Envelope { from, to, message });
            }
            Action::StoreEvidence(evidence) => drop(workers.evidence.insert_evidence(evidence)?),
            Action::Halt(_) => *is_halted = true,
            _ => {}
        }
        Ok(())
    }
}
