//! The node as the RPC server sees it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use jonquil_archive::{HistoryReader, is_unreachable};
use jonquil_engine::{Event, Verifier};
use jonquil_exchange::Exchange;
use jonquil_exchange::{Query, StateLimitsQuery, count_state_entries};
use jonquil_follower::ReadBarrier;
use jonquil_network::NetworkCounters;
use jonquil_rpc::index::RunArchive;
use jonquil_rpc::{
    Admission, Backend, BackendError, CallArrival, QueuedCall, StoredBlock, SubmissionSource,
    begin_archive_read,
};
use jonquil_state::{BlockProof, State};
use jonquil_storage::EvidenceStore;
use jonquil_types::metrics::{ArchiveMetrics, StateMetrics};
use jonquil_types::{
    CertifiedBlock, CertifiedHeader, Counters, EncodedCommit, EngineStatus, Evidence, ExecutionOutput,
    Height, LinkStatus, NodePhase, PublicKey, SignedChange, Transaction, ValidatorHistory, ValidatorIndex,
};
use jonquil_workers::{BlockProver, SharedState, Workers};
use parking_lot::RwLock;
use tokio::sync::oneshot;

use crate::archiving::IndexArchive;
use crate::inbox::{Inbox, Input, Lane};
use crate::published_status::PublishedStatus;

/// Where client transactions go: to the own mempool, or to an upstream node.
pub(crate) trait SubmissionSink: Send + Sync {
    fn queue_submission(
        &self,
        source: SubmissionSource,
        arrival: CallArrival,
        transactions: Vec<Transaction>,
        reply: oneshot::Sender<Admission>,
    );
}

/// Adds the counters of one part of the node.
pub(crate) type CounterSource = Box<dyn Fn(&mut Counters) + Send + Sync>;

pub(crate) struct NodeBackend {
    admission: Arc<dyn SubmissionSink>,
    pub(crate) status: Arc<RwLock<PublishedStatus>>,
    add_counters: CounterSource,
    committed_state: SharedState,
    history: HistoryReader,
    block_prover: BlockProver,
    evidence: EvidenceStore,
    verifier: Arc<Verifier>,
    pub(crate) read_barrier: Arc<ReadBarrier>,
    /// The key, the engine's input queue and the counters of the mesh; `None` on a follower.
    validator_port: Option<(PublicKey, Arc<Inbox>, Arc<NetworkCounters>)>,
}

impl NodeBackend {
    /// The status starts as `Recovering`. The engine thread or the synchronizer writes it from then on.
    pub(crate) fn new(
        workers: &Workers<Exchange>,
        history: HistoryReader,
        verifier: Arc<Verifier>,
        read_barrier: Arc<ReadBarrier>,
        admission: Arc<dyn SubmissionSink>,
        add_counters: CounterSource,
        validator_port: Option<(PublicKey, Arc<Inbox>, Arc<NetworkCounters>)>,
    ) -> Arc<Self> {
        Arc::new(Self {
            admission,
            status: Arc::default(),
            add_counters,
            committed_state: workers.committed_state.clone(),
            history,
            block_prover: workers.block_prover.clone(),
            evidence: workers.evidence.clone(),
            verifier,
            read_barrier,
            validator_port,
        })
    }
}

impl SubmissionSink for Inbox {
    fn queue_submission(
        &self,
        source: SubmissionSource,
        arrival: CallArrival,
        transactions: Vec<Transaction>,
        reply: oneshot::Sender<Admission>,
    ) {
        self.push_inputs([(
            Lane::Submission,
            Input::Submission(QueuedCall::new(source, arrival, transactions, reply)),
        )]);
    }
}

impl NodeBackend {
    fn prepare_commit_read(&self, height: Height) -> io::Result<()> {
        match &self.history.archive {
            Some(archive) if self.history.needs_archive(height) && begin_archive_read() => {
                // The read of a single block may avoid the damage.
                archive
                    .read_ahead(height)
                    .or_else(|error| if is_unreachable(&error) { Err(error) } else { Ok(()) })
            }
            _ => Ok(()),
        }
    }
}

impl Backend for NodeBackend {
    fn submit_transactions(&self, transactions: Vec<Transaction>, reply: oneshot::Sender<Admission>) {
        self.admission.queue_submission(
            SubmissionSource::Client,
            CallArrival::default(),
            transactions,
            reply,
        );
    }

    fn submit_with_source(
        &self,
        source: SubmissionSource,
        arrival: CallArrival,
        transactions: Vec<Transaction>,
        reply: oneshot::Sender<Admission>,
    ) {
        self.admission.queue_submission(source, arrival, transactions, reply);
    }

    fn is_forwarding(&self) -> bool {
        self.validator_port.is_none()
    }

    fn visit_state(&self, visit: &mut dyn FnMut(&State, &CertifiedHeader)) {
        let committed = self.committed_state.read_committed();
        if let Some(certified) = &committed.certified {
            visit(&committed.state, certified);
        }
    }

    fn get_phase(&self) -> NodePhase {
        self.status.read().get_phase(self.committed_state.get_height())
    }

    fn start_read_barrier(&self) -> oneshot::Receiver<Height> {
        self.read_barrier.request_height()
    }

    fn list_links(&self) -> Vec<LinkStatus> {
        self.validator_port.as_ref().map(|(.., counters)| counters.list_links()).unwrap_or_default()
    }

    fn get_status(&self) -> EngineStatus {
        let mut status = self.status.read().get_status(self.committed_state.get_height());
        if let Some(metrics) = read_state_metrics(&self.committed_state.read_committed().state) {
            metrics.add_counters(&mut status.counters);
        }
        let archive_lost_copies =
            self.history.archive.as_ref().map_or(0, |archive| archive.count_lost_copies());
        ArchiveMetrics {
            archive_failures: self.history.archive.as_ref().map_or(0, |archive| archive.count_failures()),
            archive_lost_copies,
            archive_pending_blocks: self.history.count_unarchived_heights(),
        }
        .add_counters(&mut status.counters);
        (self.add_counters)(&mut status.counters);
        status
    }

    fn get_earliest_height(&self) -> Height {
        self.history.get_earliest_height().unwrap_or(Height(1))
    }

    fn get_earliest_local_height(&self) -> Height {
        self.history.blocks.get_earliest_height().unwrap_or(Height(1))
    }

    fn get_earliest_output_height(&self) -> Height {
        // During a restore, the log ends with blocks that are above the state and cannot be read yet.
        let state_height = self.committed_state.read_committed().state.get_height();
        let last_height = self.history.blocks.get_last_height().unwrap_or_default().min(state_height);
        self.history.find_missing_height(last_height) + 1
    }

    fn get_lowest_height(&self) -> Height {
        self.history.get_lowest_height().unwrap_or(Height(1))
    }

    fn find_block_height(&self, height: Height) -> Height {
        self.history.find_stored_height(height)
    }

    fn find_output_height(&self, height: Height) -> Height {
        self.history.find_available_height(height)
    }

    fn read_block(&self, height: Height) -> Result<Option<StoredBlock>, BackendError> {
        self.prepare_commit_read(height)?;
        let commit = self.history.read_commit(height)?;
        Ok(commit.map(|(CertifiedBlock { block, certificate }, output)| StoredBlock {
            block,
            certificate,
            output: output.map(Arc::new),
        }))
    }

    fn read_certified_header(&self, height: Height) -> Result<Option<CertifiedHeader>, BackendError> {
        if self.history.needs_archive(height) {
            begin_archive_read();
        }
        Ok(self.history.read_certified_header(height)?)
    }

    fn read_output(&self, height: Height) -> Result<Option<Arc<ExecutionOutput>>, BackendError> {
        self.prepare_commit_read(height)?;
        Ok(self.history.read_output(height)?.map(Arc::new))
    }

    fn open_commit(&self, height: Height) -> Option<(CertifiedHeader, Box<dyn EncodedCommit>)> {
        self.history.blocks.open_encoded_commit(height).ok()?
    }

    fn get_run_archive(&self) -> Option<Arc<dyn RunArchive>> {
        Some(Arc::new(IndexArchive(self.history.archive.clone()?, self.history.blocks.clone())))
    }

    fn prove_heights(&self, heights: BTreeSet<Height>) -> Option<BlockProof> {
        self.block_prover.prove_heights(heights)
    }

    fn get_validator_history(&self) -> Arc<ValidatorHistory> {
        self.verifier.get_history()
    }

    fn get_validator_index(&self) -> Option<ValidatorIndex> {
        self.verifier.get_history().get_latest().validators.find_index(self.validator_port.as_ref()?.0)
    }

    fn submit_validator_change(&self, signed: Arc<SignedChange>) {
        if let Some((_, inbox, _)) = &self.validator_port {
            inbox.push_event(Event::SubmitChange(signed));
        }
    }

    fn list_evidence(&self) -> Result<Vec<Evidence>, BackendError> {
        Ok(self.evidence.list_evidence())
    }
}

fn read_state_metrics(state: &State) -> Option<StateMetrics> {
    let state_entry_limit = StateLimitsQuery.read_state(state).ok()?.max_state_entries;
    Some(StateMetrics { state_entries: count_state_entries(state).ok()?, state_entry_limit })
}
