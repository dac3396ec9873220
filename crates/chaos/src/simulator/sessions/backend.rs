//! A simulated node as its RPC server sees it. The block log is the reference chain up to the node's state.

use std::collections::BTreeSet;
use std::sync::Arc;

use jonquil_follower::SubmissionQueue;
use jonquil_rpc::{Admission, Backend, BackendError, CallArrival, StoredBlock, SubmissionSource};
use jonquil_state::{BlockProof, State};
use jonquil_types::{
    CertifiedHeader, EngineStatus, Evidence, ExecutionOutput, Genesis, Height, NodePhase, SignedChange,
    Timestamp, Transaction, ValidatorHistory, ValidatorIndex,
};
use jonquil_workers::SharedState;
use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;

use crate::simulator::checker::Checker;

/// A copy of the reference chain that backends can own.
#[derive(Clone)]
pub(super) struct SharedChain {
    pub genesis: Arc<Genesis>,
    /// Has only the genesis set. The simulated clients ask for no change proof.
    history: Arc<ValidatorHistory>,
    blocks: Arc<RwLock<Vec<StoredBlock>>>,
}

pub(super) type FollowerState = Arc<RwLock<(State, Option<CertifiedHeader>)>>;

pub(super) enum StateSource {
    Validator(SharedState),
    Follower(FollowerState, Arc<SubmissionQueue>),
}

pub(super) struct Submission {
    pub submitter: jonquil_engine::Submitter,
    pub transactions: Vec<Transaction>,
    pub reply: oneshot::Sender<Admission>,
}

/// What the simulation and the server exchange between two steps.
#[derive(Default)]
pub(super) struct Ports {
    pub phase: NodePhase,
    pub wall: Timestamp,
    pub submissions: Vec<Submission>,
    pub read_barriers: Vec<oneshot::Sender<Height>>,
}

pub(super) struct SimulatedBackend {
    pub chain: SharedChain,
    pub source: StateSource,
    pub ports: Mutex<Ports>,
}

impl SharedChain {
    pub fn new(genesis: &Genesis) -> Self {
        let history = Arc::new(ValidatorHistory::from_genesis(genesis));
        Self { genesis: Arc::new(genesis.clone()), history, blocks: Arc::default() }
    }

    pub fn copy_new_blocks(&self, checker: &Checker) {
        let mut blocks = self.blocks.write();
        while let Some(reference) = checker.get_block(Height(blocks.len() as u64 + 1)) {
            let (block, certificate) = (reference.block.clone(), reference.certificate.clone());
            blocks.push(StoredBlock { block, certificate, output: Some(reference.output.clone()) });
        }
    }
}

impl SimulatedBackend {
    pub fn get_height(&self) -> Height {
        match &self.source {
            StateSource::Validator(state) => state.get_height(),
            StateSource::Follower(state, _) => state.read().0.get_height(),
        }
    }
}

impl Backend for SimulatedBackend {
    fn submit_transactions(&self, transactions: Vec<Transaction>, reply: oneshot::Sender<Admission>) {
        self.submit_with_source(SubmissionSource::Feed, CallArrival::default(), transactions, reply);
    }

    fn submit_with_source(
        &self,
        source: SubmissionSource,
        arrival: CallArrival,
        transactions: Vec<Transaction>,
        reply: oneshot::Sender<Admission>,
    ) {
        if let StateSource::Follower(_, queue) = &self.source {
            return queue.queue_submission(source, arrival, transactions, reply);
        }
        // `received_at` is a real time.
        let submitter = CallArrival { received_at: None, ..arrival }.into_submitter();
        self.ports.lock().submissions.push(Submission { submitter, transactions, reply });
    }

    fn is_forwarding(&self) -> bool {
        matches!(self.source, StateSource::Follower(..))
    }

    fn visit_state(&self, visit: &mut dyn FnMut(&State, &CertifiedHeader)) {
        match &self.source {
            StateSource::Validator(state) => {
                let committed = state.read_committed();
                committed.certified.iter().for_each(|certified| visit(&committed.state, certified));
            }
            StateSource::Follower(state, _) => {
                let (state, certified) = &*state.read();
                certified.iter().for_each(|certified| visit(state, certified));
            }
        }
    }

    fn read_clock(&self) -> Timestamp {
        self.ports.lock().wall
    }

    fn get_phase(&self) -> NodePhase {
        self.ports.lock().phase
    }

    fn start_read_barrier(&self) -> oneshot::Receiver<Height> {
        let (sender, receiver) = oneshot::channel();
        self.ports.lock().read_barriers.push(sender);
        receiver
    }

    fn get_status(&self) -> EngineStatus {
        EngineStatus { phase: self.get_phase(), height: self.get_height(), ..EngineStatus::default() }
    }

    fn get_earliest_height(&self) -> Height {
        Height(1)
    }

    fn find_block_height(&self, height: Height) -> Height {
        height.min(self.get_height())
    }

    fn find_output_height(&self, height: Height) -> Height {
        self.find_block_height(height)
    }

    fn read_block(&self, height: Height) -> Result<Option<StoredBlock>, BackendError> {
        let is_stored = (Height(1)..=self.get_height()).contains(&height);
        Ok(is_stored.then(|| self.chain.blocks.read()[height.0 as usize - 1].clone()))
    }

    fn read_certified_header(&self, height: Height) -> Result<Option<CertifiedHeader>, BackendError> {
        Ok(self.read_block(height)?.and_then(|StoredBlock { block, certificate, output }| {
            Some(CertifiedHeader { header: block.get_header().clone(), result: output?.result, certificate })
        }))
    }

    fn read_output(&self, height: Height) -> Result<Option<Arc<ExecutionOutput>>, BackendError> {
        Ok(self.read_block(height)?.and_then(|stored| stored.output))
    }

    fn prove_heights(&self, _: BTreeSet<Height>) -> Option<BlockProof> {
        None
    }

    fn get_validator_history(&self) -> Arc<ValidatorHistory> {
        self.chain.history.clone()
    }

    fn get_validator_index(&self) -> Option<ValidatorIndex> {
        None
    }

    fn submit_validator_change(&self, _: Arc<SignedChange>) {
        unreachable!("the server of a node without a validator index submits no change");
    }

    fn list_evidence(&self) -> Result<Vec<Evidence>, BackendError> {
        Ok(Vec::new())
    }
}
