//! What the RPC server needs from the node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use jonquil_state::{BlockProof, State};
pub use jonquil_submission::Refusal;
use jonquil_submission::Submitter;
use jonquil_submission::{ClientId, Inserted};
use jonquil_types::merkle::MerkleTree;
use jonquil_types::{
    Block, Certificate, CertifiedHeader, EncodedCommit, EngineStatus, Evidence, ExecutionOutput, Height,
    LinkStatus, NodePhase, SignedChange, Timestamp, Transaction, ValidatorHistory, ValidatorIndex,
};
use tokio::sync::oneshot;

/// An `io::Error` of the kind `NotConnected` means that the archive is unreachable, and one of the kind `ResourceBusy` that it
/// has sent an error response. Neither says anything about the block.
pub type BackendError = Box<dyn std::error::Error + Send + Sync>;

/// Only the methods that say so may block: the others run on the async runtime.
pub trait Backend: Send + Sync + 'static {
    /// Queues `transactions`, whose signatures are not yet verified, for verification and admission.
    /// Successive calls are admitted in order. A full queue answers [`Admission::refuse_all`]. A dropped
    /// `reply` means that the transactions may still execute, and closes the connection of the submitter.
    fn submit_transactions(&self, transactions: Vec<Transaction>, reply: oneshot::Sender<Admission>);

    /// As `submit_transactions`. Only a follower needs the source.
    fn submit_with_source(
        &self,
        _: SubmissionSource,
        _: CallArrival,
        transactions: Vec<Transaction>,
        reply: oneshot::Sender<Admission>,
    ) {
        self.submit_transactions(transactions, reply);
    }

    /// Whether another node decides on submissions. It may lag, lie or not answer, so an acceptance does
    /// not show that the transaction is in no committed block.
    fn is_forwarding(&self) -> bool;

    /// Calls `visit` under the read lock of the committed state, with the certified header of the
    /// same height. Does not call it while there is no such header (height 0).
    fn visit_state(&self, visit: &mut dyn FnMut(&State, &CertifiedHeader));

    /// The simulator replaces the system clock.
    fn read_clock(&self) -> Timestamp {
        Timestamp::read_system_clock()
    }

    /// Called for every request.
    fn get_phase(&self) -> NodePhase;

    /// Starts a read barrier. The receiver gets a height that no certificate from before this call exceeds, and fails
    /// if the validators have not shown one in time.
    fn start_read_barrier(&self) -> oneshot::Receiver<Height>;

    fn get_status(&self) -> EngineStatus;

    /// Returns the links to the other validators. A follower has none.
    fn list_links(&self) -> Vec<LinkStatus> {
        Vec::new()
    }

    /// Returns the lowest height from which the block log has every block up to its last.
    fn get_earliest_height(&self) -> Height;

    /// Like `get_earliest_height`, but also above each block that lacks its receipts or is known to be damaged.
    fn get_earliest_output_height(&self) -> Height {
        self.get_earliest_height()
    }

    /// Returns the lowest stored height, which may precede a gap. The index is pruned below it.
    fn get_lowest_height(&self) -> Height {
        self.get_earliest_height()
    }

    /// Returns the height from which every block is on the node's own disk.
    fn get_earliest_local_height(&self) -> Height {
        self.get_earliest_height()
    }

    /// Whether `height` is below the lowest stored height. Called for every use of a cached block.
    fn is_pruned(&self, height: Height) -> bool {
        height < self.get_lowest_height()
    }

    /// Returns the highest stored height up to `height`, or 0 if there is none.
    fn find_block_height(&self, height: Height) -> Height;

    /// Like `find_block_height`, without the blocks that are known to be damaged or to lack their receipts.
    fn find_output_height(&self, height: Height) -> Height;

    /// Returns `None` if the block log has no commit at `height`. May block.
    fn read_block(&self, height: Height) -> Result<Option<StoredBlock>, BackendError>;

    /// Returns `None` if the block log has no commit with an output at `height`. May block.
    fn read_certified_header(&self, height: Height) -> Result<Option<CertifiedHeader>, BackendError>;

    /// Returns `None` if the block log has no commit with an output at `height`. May block.
    fn read_output(&self, height: Height) -> Result<Option<Arc<ExecutionOutput>>, BackendError>;

    /// Gives access to parts of a commit with an output, without verifying them. May block.
    fn open_commit(&self, _height: Height) -> Option<(CertifiedHeader, Box<dyn EncodedCommit>)> {
        None
    }

    fn get_run_archive(&self) -> Option<Arc<dyn crate::index::RunArchive>> {
        None
    }

    /// Proves those of `heights` that the accumulator of the committed state has. Returns `None` if a required hash is
    /// missing. May block.
    fn prove_heights(&self, heights: BTreeSet<Height>) -> Option<BlockProof>;

    /// Has the validator set of every height that this node has committed.
    fn get_validator_history(&self) -> Arc<ValidatorHistory>;

    /// Returns the index of this node in the latest set, if it is a validator.
    fn get_validator_index(&self) -> Option<ValidatorIndex>;

    /// Offers a change with verified approvals to the proposers. Called only on a validator.
    fn submit_validator_change(&self, signed: Arc<SignedChange>);

    /// May block.
    fn list_evidence(&self) -> Result<Vec<Evidence>, BackendError>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubmissionSource {
    Client,
    /// A client's call that will submit again whatever is refused for its fee.
    HoldingClient,
    /// Another follower, which may have the transactions from this one.
    Feed,
}

/// Where and when a call reached the RPC server.
#[derive(Clone, Debug, Default)]
pub struct CallArrival {
    pub client: ClientId,
    /// For each transaction from a follower, the client that has sent it there. The list is empty otherwise.
    pub forwarded_clients: Vec<ClientId>,
    pub received_at: Option<Instant>,
}

impl CallArrival {
    /// Reads the clock if `received_at` is set.
    pub fn into_submitter(self) -> Submitter {
        let Self { client, forwarded_clients, received_at } = self;
        let wait_time = received_at.map(|time| time.elapsed()).unwrap_or_default();
        Submitter { client, forwarded_clients, wait_time }
    }
}

/// The answer to [`Backend::submit_transactions`].
#[derive(Clone, Debug, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Admission {
    /// The committed height of the engine at its last decision. It may have accepted the others earlier.
    pub height: Height,
    /// One for each transaction, in order.
    pub results: Vec<Result<Inserted, Refusal>>,
}

impl Admission {
    /// Answers `transaction_count` transactions that have not reached the engine or an upstream.
    pub fn refuse_all(transaction_count: usize, refusal: Refusal) -> Self {
        Self { height: Height(0), results: vec![Err(refusal); transaction_count] }
    }
}

/// A block that has been executed, and may never be committed.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    pub block: Arc<Block>,
    pub output: Arc<ExecutionOutput>,
    pub receipt_tree: Arc<MerkleTree>,
}

/// A block that has been applied to the committed state.
#[derive(Clone, Debug)]
pub struct CommittedBlock {
    pub block: Arc<Block>,
    pub certificate: Certificate,
    pub output: Arc<ExecutionOutput>,
    pub receipt_tree: Arc<MerkleTree>,
}

/// A commit from the block log.
#[derive(Clone, Debug)]
pub struct StoredBlock {
    pub block: Arc<Block>,
    pub certificate: Certificate,
    /// `None` for history that precedes a restored snapshot.
    pub output: Option<Arc<ExecutionOutput>>,
}
