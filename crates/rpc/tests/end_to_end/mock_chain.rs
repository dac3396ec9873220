//! A chain with real execution and certificates but no consensus, and nodes that serve it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use jonquil_client::{Client, ClientConfig, Confirmation, Outcome, TransactionSigner};
use jonquil_exchange::{Allocation, Exchange, Operation, Parameters, build_genesis_state};
use jonquil_rpc::Inserted;
use jonquil_rpc::{
    Admission, Backend, BackendError, CommittedBlock, ExecutedBlock, Feed, Refusal, RpcConfig, RpcLimits,
    RpcServer, StoredBlock,
};
use jonquil_state::{BlockProof, State, execute_block};
use jonquil_submission::AdmissionError;
use jonquil_types::testing::{build_genesis, certify_vote, derive_account_key, sign_certificate};
use jonquil_types::*;
use parking_lot::{Mutex, RwLock};
use tempfile::TempDir;
use tokio::sync::oneshot;

pub const INITIAL_BALANCE: u64 = 1_000_000_000;
pub const ACCOUNT_COUNT: u64 = 8;

pub struct Chain {
    pub genesis: Genesis,
    /// Both apply to the nodes that start later.
    pub has_account_index: AtomicBool,
    pub limits: Mutex<RpcLimits>,
    /// Applies to the blocks that are committed later.
    pub rules_version: Mutex<RulesVersion>,
    pub includes_certificates: AtomicBool,
    pub seed: u64,
    genesis_state: State,
    ledger: Mutex<Ledger>,
    pub history: Mutex<ValidatorHistory>,
}

#[derive(Default)]
struct Ledger {
    state: Option<State>,
    blocks: Vec<CommittedBlock>,
    pending: Vec<Transaction>,
    pending_nonces: HashSet<ReplayKey>,
    withheld_nonces: HashSet<ReplayKey>,
    used_nonces: HashSet<ReplayKey>,
    followers: Vec<(Weak<MockBackend>, Feed)>,
    damaged_heights: Option<RangeInclusive<Height>>,
    /// The blocks below this height are only in an archive that does not answer.
    first_reachable_height: Height,
    /// Whether the reads below `first_reachable_height` get an error response, instead of none.
    is_archive_refusing: bool,
    block_time: Option<Timestamp>,
    first_stored_height: Height,
    first_output_height: Height,
    pending_change: Option<Arc<SignedChange>>,
}

pub struct MockBackend {
    chain: Arc<Chain>,
    state: RwLock<(State, Option<CertifiedHeader>)>,
    /// While it is locked, the reads of an unreachable archive hang.
    pub archive_gate: tokio::sync::Mutex<()>,
    pub block_log: Mutex<BTreeMap<Height, StoredBlock>>,
    pub behavior: Mutex<Behavior>,
    pub submitted_ids: Mutex<Vec<TransactionId>>,
    pub block_read_count: AtomicUsize,
    /// The blocks that calls and streams have read.
    pub read_heights: Mutex<Vec<Height>>,
    /// Reads of a header from the block log wait while this is set.
    pub is_disk_blocked: AtomicBool,
    /// This many reads of calls pass `is_disk_blocked`.
    pub unblocked_read_count: AtomicUsize,
    /// A block commits whenever this thread releases the state lock.
    pub committing_thread: Mutex<Option<std::thread::ThreadId>>,
}

#[derive(Default)]
pub struct Behavior {
    pub phase: NodePhase,
    /// Applies no further block.
    pub is_partitioned: bool,
    /// Executes each block, and commits none.
    pub skips_commits: bool,
    /// Accepts a transaction that only other nodes have committed.
    pub accepts_committed: bool,
    /// Acknowledges submissions and discards them.
    pub drops_submissions: bool,
    /// Answers every submission with this, whatever it does with the transaction.
    pub refusal: Option<Refusal>,
    /// Handles submissions, and drops the reply.
    pub loses_replies: bool,
    /// Reports even a withheld transaction as new.
    pub is_origin: bool,
    pub skips_signatures: bool,
    /// Gives `refusal` even to a committed transaction, at the height of its own state.
    pub is_unaware_of_nonces: bool,
    /// The transaction that it refuses for its fee.
    pub unpaid_id: Option<TransactionId>,
    /// Replaces the validator history of the chain.
    pub validator_history: Option<Arc<ValidatorHistory>>,
    /// It refuses each of these until the one before it has committed.
    pub dependency_chain: Vec<Transaction>,
    pub is_nonmember: bool,
    /// Acts as a follower whose upstream accepts even a committed transaction.
    pub has_stale_upstream: bool,
    pub evidence: Vec<Evidence>,
    /// While it is `Some`, it collects the read barriers, which the test answers or drops.
    pub open_barriers: Option<Vec<oneshot::Sender<Height>>>,
}

pub struct Node {
    pub backend: Arc<MockBackend>,
    pub server: RpcServer,
    pub directory: TempDir,
}

/// A version 1 nonce, or a position of a session. The mock chain does not enforce the order of a session.
type ReplayKey = (NonceKey, Option<Timestamp>);

fn get_replay_key(transaction: &Transaction) -> ReplayKey {
    (transaction.get_nonce_key(), transaction.is_in_session().then(|| transaction.get_window().valid_from))
}

fn apply_block(state: &mut State, block: &Block, certificate: &Certificate) {
    let (overlay, _) = execute_block::<Exchange>(state, block).unwrap();
    state.apply_overlay(overlay, certificate).unwrap();
}

fn build_header(block: &Block, certificate: &Certificate, output: &ExecutionOutput) -> CertifiedHeader {
    CertifiedHeader {
        header: block.get_header().clone(),
        result: output.result,
        certificate: certificate.clone(),
    }
}

pub fn get_address(account: u64) -> Address {
    derive_account_key(0, account).get_public_key()
}

pub fn build_transfer(amount: u64) -> Operation {
    Operation::Transfer { to: get_address(1), asset: 0, amount }
}

/// Short timeouts, for tests in which they must elapse.
pub fn build_fast_config() -> ClientConfig {
    ClientConfig { resend_timeout: Duration::from_millis(150), ..ClientConfig::default() }
}

pub fn expect_confirmed(outcome: Outcome) -> Confirmation {
    match outcome {
        Outcome::Confirmed(confirmation) => confirmation,
        other => panic!("expected a confirmation, found {other:?}"),
    }
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll).await.expect("the condition is true within 30 s");
}

/// Runs `future` on a clock that only `tokio::time::advance` moves, so that no timeout depends on the speed of other threads.
pub async fn run_with_stopped_clock<T>(future: impl Future<Output = T>) -> T {
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    // A paused clock does not advance by itself while a blocking task runs.
    let watchdog = tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(30)));
    tokio::time::pause();
    let output = tokio::select! {
        output = future => output,
        _ = watchdog => panic!("the future is still pending after 30 s"),
    };
    tokio::time::resume();
    output
}

/// As `wait_until`, for a stopped clock.
pub async fn yield_until(mut condition: impl FnMut() -> bool) {
    while !condition() {
        tokio::task::yield_now().await;
    }
}

impl Chain {
    /// Each chain has its own ID, because the clients of one chain share a certificate cache.
    pub fn new(validator_count: usize) -> Arc<Self> {
        Self::with_fee(validator_count, 0)
    }

    pub fn with_fee(validator_count: usize, fee: u64) -> Arc<Self> {
        static NEXT_SEED: AtomicU64 = AtomicU64::new(0);
        let seed = NEXT_SEED.fetch_add(1, Ordering::Relaxed);
        let parameters = Parameters { asset_count: 3, market_count: 2, fee, fee_account: get_address(0) };
        let allocate = |account| {
            [0, 1, 2].map(|asset| Allocation {
                address: get_address(account),
                asset,
                amount: INITIAL_BALANCE,
            })
        };
        let genesis_state =
            build_genesis_state(parameters, (0..ACCOUNT_COUNT).flat_map(allocate).collect()).unwrap();
        let genesis =
            build_genesis(seed, validator_count, Duration::from_millis(200), genesis_state.get_root());
        Arc::new(Self {
            history: Mutex::new(ValidatorHistory::from_genesis(&genesis)),
            genesis,
            has_account_index: true.into(),
            limits: Mutex::default(),
            rules_version: RulesVersion::LATEST.into(),
            includes_certificates: false.into(),
            seed,
            genesis_state,
            ledger: Mutex::default(),
        })
    }

    /// Its signings wait for no node, which would need the blocked thread of the test to answer.
    pub fn build_signer(&self, account: u64) -> TransactionSigner {
        let signer = TransactionSigner::new(derive_account_key(0, account), self.genesis.compute_chain_id());
        signer.record_block_time(Timestamp::read_system_clock());
        signer
    }

    pub fn sign_transfer(&self, amount: u64) -> Transaction {
        self.build_signer(0).sign_operation(build_transfer(amount), &[]).unwrap()
    }

    /// Signs a transfer whose window ends at `expires_at`.
    pub fn sign_expiring_transfer(&self, nonce: u64, expires_at: Timestamp) -> Transaction {
        let window = ValidityWindow { valid_from: expires_at - Duration::from_secs(5), expires_at };
        self.build_signer(0).sign_payload(&build_transfer(1).into(), nonce, window).unwrap()
    }

    pub fn sign_vote(&self, vote: Vote) -> Certificate {
        if let Some(committee) =
            self.history.lock().get_committee(vote.height).filter(|it| it.epoch > Epoch(0))
        {
            return certify_vote(self.seed, committee, vote);
        }
        sign_certificate(
            self.seed,
            self.genesis.compute_chain_id(),
            vote,
            self.genesis.validators.iter_indexes(),
        )
    }

    pub fn build_client(&self, endpoints: &[String]) -> Client {
        Client::new(&self.genesis, endpoints, build_fast_config()).unwrap()
    }

    /// Keeps `transaction` pending on every node, and out of the blocks until it is passed to `commit_block`.
    pub fn withhold_transaction(&self, transaction: &Transaction) {
        let mut ledger = self.ledger.lock();
        ledger.withheld_nonces.insert(get_replay_key(transaction));
        ledger.pending_nonces.insert(get_replay_key(transaction));
    }

    /// Commits the pending transactions and `extra` on every node that is not partitioned.
    pub fn commit_block(&self, extra: Vec<Transaction>) -> Height {
        let ledger = &mut *self.ledger.lock();
        let parent = ledger.blocks.last().map(|parent| &parent.block);
        let position = BlockPosition {
            height: Height(ledger.blocks.len() as u64 + 1),
            parent_id: parent
                .map_or(self.genesis.compute_chain_id().to_genesis_block_id(), |parent| parent.get_id()),
            time: ledger.block_time.unwrap_or_else(Timestamp::read_system_clock),
            ..BlockPosition::default()
        };
        ledger.pending_nonces.clone_from(&ledger.withheld_nonces);
        let mut transactions: Vec<_> = ledger.pending.drain(..).chain(extra).collect();
        transactions.retain(|item| item.get_window().contains_time(position.time));
        ledger.used_nonces.extend(transactions.iter().map(get_replay_key));
        let included = ledger.blocks.iter().nth_back(self.genesis.get_height_window() as usize - 1);
        let included = included.filter(|_| self.includes_certificates.load(Ordering::Relaxed));
        let metadata = BlockMetadata {
            certificate: included.map(|it| it.certificate.clone()),
            validator_change: ledger.pending_change.take(),
            rules_version: *self.rules_version.lock(),
            ..Default::default()
        };
        let block = Arc::new(Block::new(position, metadata, transactions));
        let state = ledger.state.get_or_insert_with(|| self.genesis_state.clone());
        let (overlay, _) = execute_block::<Exchange>(state, &block).unwrap();
        let ballot = Ballot::Precommit(Some(overlay.get_decision()));
        let certificate = self.sign_vote(Vote { height: position.height, round: Round(0), ballot });
        let certified = CertifiedBlock { block: block.clone(), certificate: certificate.clone() };
        self.history.lock().add_block(&certified).unwrap();
        let applied = state.apply_overlay(overlay, &certificate).unwrap();
        let committed =
            CommittedBlock { block, certificate, output: applied.output, receipt_tree: applied.receipt_tree };
        for (backend, feed) in &ledger.followers {
            if let Some(backend) = backend.upgrade().filter(|backend| !backend.behavior.lock().is_partitioned)
            {
                let CommittedBlock { block, output, receipt_tree, .. } = committed.clone();
                feed.publish_execution(ExecutedBlock { block, output, receipt_tree });
                if !backend.behavior.lock().skips_commits {
                    feed.publish_decision(&certified);
                    backend.store_block(&committed);
                    feed.publish_block(committed.clone());
                }
            }
        }
        ledger.blocks.push(committed);
        position.height
    }

    /// Commits a block every `interval` until the runtime ends.
    pub fn start_producing(self: &Arc<Self>, interval: Duration) {
        let chain = self.clone();
        tokio::spawn(async move {
            let mut ticks = tokio::time::interval(interval);
            loop {
                ticks.tick().await;
                chain.commit_block(Vec::new());
            }
        });
    }

    /// Sets the time of later blocks. `None` is the system clock.
    pub fn set_block_time(&self, time: Option<Timestamp>) {
        self.ledger.lock().block_time = time;
    }

    /// The nodes that start later have no block below `height`.
    pub fn set_first_stored_height(&self, height: Height) {
        self.ledger.lock().first_stored_height = height;
    }

    /// The nodes that start later have no receipts below `height`.
    pub fn set_first_output_height(&self, height: Height) {
        self.ledger.lock().first_output_height = height;
    }

    /// No node can read the block at `height` from its disk.
    pub fn set_damaged_height(&self, height: Option<Height>) {
        self.set_damaged_heights(height.map(|height| height..=height));
    }

    pub fn set_damaged_heights(&self, heights: Option<RangeInclusive<Height>>) {
        self.ledger.lock().damaged_heights = heights;
    }

    pub fn set_archive_refusing(&self, is_refusing: bool) {
        self.ledger.lock().is_archive_refusing = is_refusing;
    }

    pub fn set_first_reachable_height(&self, height: Height) {
        self.ledger.lock().first_reachable_height = height;
    }

    pub fn get_block(&self, height: Height) -> CommittedBlock {
        self.ledger.lock().blocks[height.0 as usize - 1].clone()
    }

    pub fn count_inclusions(&self, transaction: &Transaction) -> usize {
        let ledger = self.ledger.lock();
        ledger
            .blocks
            .iter()
            .flat_map(|item| item.block.get_transactions())
            .filter(|item| *item == transaction)
            .count()
    }

    pub async fn start_node(self: &Arc<Self>) -> Node {
        self.restart_node(TempDir::new().unwrap(), 0, Height(u64::MAX)).await
    }

    /// Starts a node whose block log ends at `last_height`. It follows the chain if that is its tip.
    pub async fn restart_node(self: &Arc<Self>, directory: TempDir, port: u16, last_height: Height) -> Node {
        let backend = Arc::new(MockBackend {
            chain: self.clone(),
            state: RwLock::new((self.genesis_state.clone(), None)),
            archive_gate: Default::default(),
            block_log: Mutex::default(),
            behavior: Mutex::new(Behavior { phase: NodePhase::Active, ..Behavior::default() }),
            submitted_ids: Mutex::default(),
            block_read_count: AtomicUsize::new(0),
            read_heights: Mutex::default(),
            is_disk_blocked: false.into(),
            unblocked_read_count: 0.into(),
            committing_thread: Mutex::default(),
        });
        self.ledger
            .lock()
            .blocks
            .iter()
            .take(last_height.0 as usize)
            .for_each(|block| backend.store_block(block));
        let first_height = self.ledger.lock().first_stored_height;
        backend.block_log.lock().retain(|height, _| *height >= first_height);
        let first_height = self.ledger.lock().first_output_height;
        backend.block_log.lock().range_mut(..first_height).for_each(|(_, stored)| stored.output = None);
        let config = RpcConfig {
            listen_address: ([127, 0, 0, 1], port).into(),
            index_directory: directory.path().join("index"),
            chain_id: self.genesis.compute_chain_id(),
            block_interval: Duration::from_millis(200),
            validator_index: Some(ValidatorIndex(2)),
            region: "europe".into(),
            account_index: Some(self.has_account_index.load(Ordering::Relaxed)),
            limits: self.limits.lock().clone(),
        };
        let server = RpcServer::start_serving(config, backend.clone()).await.unwrap();
        let mut ledger = self.ledger.lock();
        if last_height.0 >= ledger.blocks.len() as u64 {
            ledger
                .blocks
                .iter()
                .skip(backend.get_status().height.0 as usize)
                .for_each(|block| backend.store_block(block));
            ledger.followers.push((Arc::downgrade(&backend), server.get_feed()));
        }
        Node { backend, server, directory }
    }
}

impl Node {
    pub fn get_endpoint(&self) -> String {
        self.server.get_local_address().to_string()
    }

    /// Ends a partition as a snapshot restore does: the node has the newest state, and no block before it.
    pub fn restore_snapshot(&self) {
        let ledger = self.backend.chain.ledger.lock();
        let height = self.backend.get_status().height;
        ledger.blocks.iter().skip(height.0 as usize).for_each(|block| self.backend.store_block(block));
        self.backend.block_log.lock().retain(|height, _| height.0 == ledger.blocks.len() as u64);
        self.backend.behavior.lock().is_partitioned = false;
    }

    pub async fn stop_server(self) -> TempDir {
        self.server.stop_serving().await;
        self.directory
    }
}

impl MockBackend {
    pub fn store_block(&self, CommittedBlock { block, certificate, output, .. }: &CommittedBlock) {
        let stored = StoredBlock {
            block: block.clone(),
            certificate: certificate.clone(),
            output: Some(output.clone()),
        };
        self.block_log.lock().insert(block.get_height(), stored);
        let (state, header) = &mut *self.state.write();
        apply_block(state, block, certificate);
        *header = Some(build_header(block, certificate, output));
    }
}

struct Encodings([Vec<u8>; 2]);

impl EncodedCommit for Encodings {
    fn read_block_bytes(&self, range: std::ops::Range<u32>) -> Option<Vec<u8>> {
        self.0[0].get(range.start as usize..range.end as usize).map(Vec::from)
    }

    fn read_receipt_bytes(&self, range: std::ops::Range<u32>) -> Option<Vec<u8>> {
        self.0[1].get(range.start as usize..range.end as usize).map(Vec::from)
    }
}

fn encode_commit(
    stored: &StoredBlock,
    is_damaged: bool,
) -> Option<(CertifiedHeader, Box<dyn EncodedCommit>)> {
    let (header, output) = (stored.block.get_header().clone(), stored.output.as_ref()?);
    let mut encodings = [encode_value(&stored.block), encode_value(&output.receipts)];
    encodings[0].iter_mut().step_by(499).for_each(|byte| *byte ^= u8::from(is_damaged));
    Some((
        CertifiedHeader { header, result: output.result, certificate: stored.certificate.clone() },
        Box::new(Encodings(encodings)),
    ))
}

impl Backend for MockBackend {
    fn submit_transactions(&self, transactions: Vec<Transaction>, reply: oneshot::Sender<Admission>) {
        self.submitted_ids.lock().extend(transactions.iter().map(Transaction::get_id));
        let ledger = &mut *self.chain.ledger.lock();
        let behavior = self.behavior.lock();
        if let Some(refusal) = behavior.refusal.filter(|_| behavior.is_unaware_of_nonces) {
            let height = self.state.read().0.get_height();
            _ = reply.send(Admission { height, results: vec![Err(refusal); transactions.len()] });
            return;
        }
        let block_time = ledger.blocks.last().map_or(Timestamp(0), |last| last.block.get_header().time);
        let is_forged = |item: &Transaction| {
            verify_transactions(self.chain.genesis.compute_chain_id(), vec![item.clone()])[0].is_err()
        };
        let admit_transaction = |item: Transaction| {
            if !behavior.skips_signatures && is_forged(&item) {
                return Err(Refusal::InvalidSignature);
            } else if behavior.dependency_chain.windows(2).any(|pair| {
                pair[1].get_id() == item.get_id() && !ledger.used_nonces.contains(&get_replay_key(&pair[0]))
            }) {
                return Err(AdmissionError::PredecessorMissing.into());
            } else if behavior.unpaid_id == Some(item.get_id()) {
                return Err(AdmissionError::InsufficientFee.into());
            } else if item.get_window().expires_at <= block_time {
                return Err(AdmissionError::Expired.into());
            } else if ledger.used_nonces.contains(&get_replay_key(&item)) {
                return (behavior.has_stale_upstream || behavior.accepts_committed)
                    .then_some(Inserted::New)
                    .ok_or(AdmissionError::NonceUsed.into());
            }
            let is_pending = !behavior.is_origin && ledger.pending_nonces.contains(&get_replay_key(&item));
            if !behavior.drops_submissions && ledger.pending_nonces.insert(get_replay_key(&item)) {
                ledger.pending.push(item);
            }
            behavior
                .refusal
                .map_or(Ok(if is_pending { Inserted::AlreadyPending } else { Inserted::New }), Err)
        };
        let results = transactions.into_iter().map(admit_transaction).collect();
        if !behavior.loses_replies {
            let _ = reply.send(Admission { height: Height(ledger.blocks.len() as u64), results });
        }
    }

    fn is_forwarding(&self) -> bool {
        self.behavior.lock().has_stale_upstream
    }

    fn visit_state(&self, visit: &mut dyn FnMut(&State, &CertifiedHeader)) {
        if let (state, Some(header)) = &*self.state.read() {
            visit(state, header);
        }
        if *self.committing_thread.lock() == Some(std::thread::current().id()) {
            self.chain.commit_block(vec![self.chain.sign_transfer(1)]);
        }
    }

    fn get_phase(&self) -> NodePhase {
        self.behavior.lock().phase
    }

    fn start_read_barrier(&self) -> oneshot::Receiver<Height> {
        let ((sender, receiver), height) = (oneshot::channel(), self.chain.ledger.lock().blocks.len());
        match &mut self.behavior.lock().open_barriers {
            Some(barriers) => barriers.push(sender),
            None => _ = sender.send(Height(height as u64)),
        }
        receiver
    }

    fn get_status(&self) -> EngineStatus {
        let height = self.state.read().0.get_height();
        EngineStatus { phase: self.get_phase(), height, ..EngineStatus::default() }
    }

    fn get_earliest_height(&self) -> Height {
        let block_log = self.block_log.lock();
        let (Some(&first), Some(&last)) = (block_log.keys().next(), block_log.keys().next_back()) else {
            return Height(1);
        };
        // The index calls this for each block, so a log without a gap must need no scan.
        if last.0 - first.0 + 1 == block_log.len() as u64 {
            return first;
        }
        let heights = block_log.keys().rev().zip(0u64..);
        heights.take_while(|(height, depth)| height.0 + depth == last.0).last().map_or(last, |it| *it.0)
    }

    fn get_lowest_height(&self) -> Height {
        self.block_log.lock().keys().next().copied().unwrap_or(Height(1))
    }

    fn get_earliest_local_height(&self) -> Height {
        self.get_earliest_height().max(self.chain.ledger.lock().first_reachable_height)
    }

    fn find_block_height(&self, height: Height) -> Height {
        self.block_log.lock().range(..=height).next_back().map_or(Height(0), |(height, _)| *height)
    }

    fn find_output_height(&self, height: Height) -> Height {
        let block_log = self.block_log.lock();
        let found = block_log.range(..=height).rfind(|(_, stored)| stored.output.is_some());
        found.map_or(Height(0), |(height, _)| *height)
    }

    fn read_block(&self, height: Height) -> Result<Option<StoredBlock>, BackendError> {
        self.block_read_count.fetch_add(1, Ordering::Relaxed);
        if std::thread::current().name() != Some("rpc-index") {
            self.read_heights.lock().push(height);
        }
        if self.chain.ledger.lock().damaged_heights.as_ref().is_some_and(|heights| heights.contains(&height))
        {
            return Err(std::io::Error::other("the block is damaged").into());
        }
        if height < self.chain.ledger.lock().first_reachable_height {
            if jonquil_rpc::begin_archive_read() {
                drop(self.archive_gate.blocking_lock());
            }
            let kind = match self.chain.ledger.lock().is_archive_refusing {
                true => std::io::ErrorKind::ResourceBusy,
                false => std::io::ErrorKind::NotConnected,
            };
            return Err(std::io::Error::from(kind).into());
        }
        Ok(self.block_log.lock().get(&height).cloned())
    }

    fn open_commit(&self, height: Height) -> Option<(CertifiedHeader, Box<dyn EncodedCommit>)> {
        let is_damaged =
            self.chain.ledger.lock().damaged_heights.as_ref().is_some_and(|it| it.contains(&height));
        encode_commit(self.block_log.lock().get(&height)?, is_damaged)
    }

    fn read_certified_header(&self, height: Height) -> Result<Option<CertifiedHeader>, BackendError> {
        // The deadline lets the runtime of a failed test shut down.
        let deadline = Instant::now() + Duration::from_secs(60);
        let try_pass = || {
            let decrement = |count: usize| count.checked_sub(1);
            std::thread::current().name() != Some("rpc-index")
                && self
                    .unblocked_read_count
                    .fetch_update(Ordering::Relaxed, Ordering::Relaxed, decrement)
                    .is_ok()
        };
        while self.is_disk_blocked.load(Ordering::Relaxed) && Instant::now() < deadline && !try_pass() {
            std::thread::sleep(Duration::from_millis(10));
        }
        let stored = self.block_log.lock().get(&height).cloned();
        Ok(stored
            .and_then(|item| Some(build_header(&item.block, &item.certificate, item.output.as_deref()?))))
    }

    fn read_output(&self, height: Height) -> Result<Option<Arc<ExecutionOutput>>, BackendError> {
        Ok(self.block_log.lock().get(&height).and_then(|stored| stored.output.clone()))
    }

    fn prove_heights(&self, heights: BTreeSet<Height>) -> Option<BlockProof> {
        let (mut proof, first_height) = {
            let (state, anchor) = &*self.state.read();
            (BlockProof::from_state(state, anchor.clone()?), state.read_accumulator().first_height)
        };
        let genesis_id = self.chain.genesis.compute_chain_id().to_genesis_block_id();
        let compute_leaf = |height| match height {
            0 => Decision { block_id: genesis_id, result_hash: Hash::default() }.compute_leaf(),
            _ => self.chain.get_block(Height(height)).certificate.get_decision().unwrap().compute_leaf(),
        };
        let last_height = proof.anchor.header.height;
        proof.leaves = heights.range(first_height..last_height).map(|it| (*it, compute_leaf(it.0))).collect();
        let indexes =
            Vec::from_iter(proof.leaves.iter().map(|(height, _)| (height.0 - first_height.0) as usize));
        let tree = merkle::MerkleTree::new((first_height.0..last_height.0).map(compute_leaf).collect());
        Some(BlockProof { siblings: tree.build_proof(&indexes).unwrap_or_default(), ..proof })
    }

    fn get_validator_history(&self) -> Arc<ValidatorHistory> {
        let history = self.behavior.lock().validator_history.clone();
        history.unwrap_or_else(|| Arc::new(self.chain.history.lock().clone()))
    }

    fn get_validator_index(&self) -> Option<ValidatorIndex> {
        (!self.behavior.lock().is_nonmember).then_some(ValidatorIndex(2))
    }

    fn submit_validator_change(&self, signed: Arc<SignedChange>) {
        self.chain.ledger.lock().pending_change = Some(signed);
    }

    fn list_evidence(&self) -> Result<Vec<Evidence>, BackendError> {
        Ok(self.behavior.lock().evidence.clone())
    }
}
