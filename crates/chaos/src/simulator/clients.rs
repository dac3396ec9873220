//! Simulated clients: they submit transfers and orders, resubmit and replay them, and read with the
//! production verification. Every node answers at whatever height it has, as a Byzantine RPC node would.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::time::Duration;

use jonquil_api::{Encoded, StateResult};
use jonquil_client::{VerificationError, Verifier};
use jonquil_engine::{Event, Refusal};
use jonquil_exchange::{AccountQuery, Allocation, Operation, Parameters, Payload, Query, Side, TimeInForce};
use jonquil_mempool::Inserted;
use jonquil_state::State;
use jonquil_types::testing::derive_account_key;
use jonquil_types::{
    Block, ChangeProof, Genesis, Height, PublicKey, SigningKey, Transaction, TransactionId, ValidityWindow,
    VerifiedTransaction, verify_transactions,
};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::checker::Checker;
use super::scheduler::{Input, NodeIndex, Task, choose_item};
use super::simulation::Simulation;
use super::violation::{Checked, require};
use super::{Defect, Fault, ViolationKind};

const ACCOUNT_COUNT: usize = 6;
/// This many accounts are enough for a snapshot of several chunks.
const IDLE_ACCOUNT_COUNT: usize = 8_500;
/// Every second run has one of these fees. With the highest, accounts run out of funds and most submissions are refused.
pub(super) const FEES: [u64; 3] = [1, 1, 20];
const ASSET_COUNT: u16 = 2;
const FEE_ASSET: u16 = 0;
/// Orders reuse few IDs and prices, so that they cross, collide and get cancelled.
const ORDER_ID_COUNT: u64 = 4;
/// Transactions that are submitted after the healing and must all commit.
const RECOVERY_TRANSACTION_COUNT: usize = 3;
/// Exceeds what the pending transactions of one account can spend.
const FUNDING_AMOUNT: u64 = 500_000;

/// On a chain with a fee, the last keys fund the first after the healing. They are otherwise unused.
static ACCOUNT_KEYS: LazyLock<[SigningKey; ACCOUNT_COUNT + RECOVERY_TRANSACTION_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|index| derive_account_key(0, index as u64)));

pub(super) struct Clients {
    verifier: Verifier,
    /// Shared by all nodes, so that each signature is verified once.
    verdicts: BTreeMap<TransactionId, Result<VerifiedTransaction, TransactionId>>,
    submitted: Vec<Transaction>,
    /// The node from which each unconfirmed transaction awaits its confirmation.
    endpoints: BTreeMap<TransactionId, NodeIndex>,
    confirmed_heights: BTreeSet<Height>,
    /// The highest height that the clients were shown.
    shown_height: Height,
    recovery_transactions: Vec<Transaction>,
    /// By recipient. The recovery transactions wait until these have committed.
    funding_transactions: Vec<Option<Transaction>>,
}

pub(super) fn build_genesis_state(is_large: bool, fee: u64, rng: &mut ChaCha8Rng) -> State {
    let fee_account = ACCOUNT_KEYS[0].get_public_key();
    let parameters = Parameters { asset_count: ASSET_COUNT, market_count: 1, fee, fee_account };
    let idle_addresses = (0..if is_large { IDLE_ACCOUNT_COUNT } else { 0 }).map(|_| PublicKey(rng.random()));
    let addresses = ACCOUNT_KEYS.iter().map(SigningKey::get_public_key).chain(idle_addresses);
    let allocate_assets = |(index, address)| {
        let amount = if (ACCOUNT_COUNT..ACCOUNT_KEYS.len()).contains(&index) { 1_000_000 } else { 1000 };
        (0..ASSET_COUNT).map(move |asset| Allocation { address, asset, amount })
    };
    jonquil_exchange::build_genesis_state(
        parameters,
        addresses.enumerate().flat_map(allocate_assets).collect(),
    )
    .expect("the allocations are distinct")
}

fn draw_operation(rng: &mut ChaCha8Rng) -> Operation {
    let (market, order_id) = (0, rng.random_range(0..ORDER_ID_COUNT));
    let (price, quantity) = (rng.random_range(9..12), rng.random_range(1..20));
    match rng.random_range(0..8) {
        0..3 => Operation::Transfer {
            to: ACCOUNT_KEYS[rng.random_range(0..ACCOUNT_COUNT)].get_public_key(),
            asset: rng.random_range(0..ASSET_COUNT),
            amount: rng.random_range(1..600),
        },
        3..6 => {
            let side = choose_item(rng, &[Side::Buy, Side::Sell]);
            let time_in_force =
                choose_item(rng, &[TimeInForce::Gtc, TimeInForce::Ioc, TimeInForce::PostOnly]);
            Operation::Place { market, order_id, side, price, quantity, time_in_force }
        }
        6 => {
            // These clients bypass the RPC server, which refuses a new ID. A block can still hold one.
            let new_order_id =
                Some(rng.random_range(0..ORDER_ID_COUNT)).filter(|id| *id == 0).unwrap_or(order_id);
            Operation::Replace { market, order_id, new_order_id, price, quantity, post_only: rng.random() }
        }
        _ => Operation::Cancel { market, order_id },
    }
}

impl Clients {
    pub fn new(genesis: &Genesis, may_have_fee: bool) -> Self {
        Self {
            verifier: Verifier::new(genesis),
            verdicts: BTreeMap::new(),
            submitted: Vec::new(),
            endpoints: BTreeMap::new(),
            confirmed_heights: BTreeSet::new(),
            shown_height: Height(0),
            recovery_transactions: Vec::new(),
            funding_transactions: vec![None; if may_have_fee { RECOVERY_TRANSACTION_COUNT } else { 0 }],
        }
    }

    pub fn verify_transactions(
        &mut self,
        transactions: Vec<Transaction>,
    ) -> Vec<Result<VerifiedTransaction, TransactionId>> {
        let unknown = transactions.iter().filter(|it| !self.verdicts.contains_key(&it.get_id())).cloned();
        for verdict in verify_transactions(self.verifier.get_chain_id(), unknown.collect()) {
            self.verdicts
                .insert(verdict.as_ref().map_or_else(|id| *id, |verified| verified.get_id()), verdict);
        }
        transactions.iter().map(|transaction| self.verdicts[&transaction.get_id()].clone()).collect()
    }

    pub fn add_change_proof(&self, proof: &ChangeProof) -> Checked {
        self.verifier
            .add_change_proof(proof)
            .map_err(|error| ViolationKind::InvalidCertificate.with_detail(error))
    }

    pub fn iter_confirmed_heights(&self) -> impl Iterator<Item = Height> {
        self.confirmed_heights.iter().copied()
    }

    /// Returns the height by which all transactions submitted after the healing have committed.
    pub fn get_recovery_height(&self, checker: &Checker) -> Option<Height> {
        let heights = self.recovery_transactions.iter().map(|it| checker.get_inclusion_height(it.get_id()));
        let heights: Vec<_> = heights.collect::<Option<_>>()?;
        heights.into_iter().max().filter(|_| self.recovery_transactions.len() == RECOVERY_TRANSACTION_COUNT)
    }
}

impl Simulation<'_> {
    pub fn step_client(&mut self) -> Checked {
        let next_step_at = self.scheduler.draw_time(0..=250).max(self.all_paused_until);
        self.scheduler.schedule_at(next_step_at, Task::StepClient);
        if let Some(&node) =
            self.healing.as_ref().and_then(|healing| healing.quorum.choose(&mut self.scheduler.rng))
        {
            if self.is_member(node, &self.get_latest_set()) && !self.submit_funding_transactions(node) {
                self.submit_recovery_transactions(node);
            }
            return Ok(());
        }
        let rng = &mut self.scheduler.rng;
        let node = rng.random_range(0..self.nodes.len());
        match (rng.random_range(0..10), self.clients.submitted.choose(rng).cloned()) {
            (0..2, _) => return self.read_account(node),
            // A resubmission, or the replay of a committed transaction.
            (2..4, Some(earlier)) => self.submit_transactions(node, vec![earlier]),
            (4, Some(_)) => {
                // The same account and nonce as the last transaction, through another node.
                let nonce = self.clients.submitted.len() - 1;
                let rival = self.sign_transaction(nonce % ACCOUNT_COUNT, nonce, Duration::from_secs(60));
                self.submit_transactions(node, vec![rival]);
            }
            _ => {
                let lifetime = Duration::from_millis(choose_item(rng, &[300, 3000, 118_000, 118_000]));
                let transactions =
                    (0..rng.random_range(1..=2)).map(|_| self.create_transaction(lifetime)).collect();
                self.submit_transactions(node, transactions);
            }
        }
        Ok(())
    }

    /// Submits enough transactions for a block of several fragments.
    pub fn submit_burst(&mut self, node: NodeIndex) {
        const MAX_SUBMITTED_COUNT: usize = 200;
        if self.clients.submitted.len() < MAX_SUBMITTED_COUNT {
            self.count_fault(Fault::TransactionBurst);
            let count = self.scheduler.rng.random_range(20..150);
            let transactions = (0..count).map(|_| self.create_transaction(Duration::from_secs(60))).collect();
            self.submit_transactions(node, transactions);
        }
    }

    /// Like `submit_recovery_transactions`, for the transfers that pay their fees. Returns whether any is pending.
    fn submit_funding_transactions(&mut self, node: NodeIndex) -> bool {
        let mut pending = Vec::new();
        for recipient in 0..self.clients.funding_transactions.len() {
            let transaction = match self.clients.funding_transactions[recipient].clone() {
                Some(it) if self.checker.get_inclusion_height(it.get_id()).is_some() => continue,
                Some(it) if self.checker.get_block_time() < it.get_window().expires_at => it,
                _ => {
                    let to = ACCOUNT_KEYS[recipient].get_public_key();
                    let transfer = Operation::Transfer { to, asset: FEE_ASSET, amount: FUNDING_AMOUNT };
                    let nonce = self.clients.submitted.len();
                    let transaction = self.sign_operation(
                        ACCOUNT_COUNT + recipient,
                        nonce,
                        Duration::from_secs(100),
                        transfer,
                    );
                    self.clients.submitted.push(transaction.clone());
                    transaction
                }
            };
            self.clients.funding_transactions[recipient] = Some(transaction.clone());
            pending.push(transaction);
        }
        let has_pending = !pending.is_empty();
        self.submit_transactions(node, pending);
        has_pending
    }

    /// Submits the pending ones again, as a client that fails over does, and replaces the expired ones. Their
    /// accounts were used during the faults, which shows that no queue of theirs is blocked.
    fn submit_recovery_transactions(&mut self, node: NodeIndex) {
        let mut transactions = std::mem::take(&mut self.clients.recovery_transactions);
        let is_pending =
            |checker: &Checker, it: &Transaction| checker.get_inclusion_height(it.get_id()).is_none();
        let block_time = self.checker.get_block_time();
        transactions.retain(|it| !is_pending(&self.checker, it) || block_time < it.get_window().expires_at);
        transactions.resize_with(RECOVERY_TRANSACTION_COUNT, || {
            let account = self.clients.submitted.len() % RECOVERY_TRANSACTION_COUNT;
            self.create_account_transaction(account, Duration::from_secs(100))
        });
        self.clients.recovery_transactions = transactions.clone();
        transactions.retain(|transaction| is_pending(&self.checker, transaction));
        self.submit_transactions(node, transactions);
    }

    pub fn create_transaction(&mut self, lifetime: Duration) -> Transaction {
        self.create_account_transaction(self.clients.submitted.len() % ACCOUNT_COUNT, lifetime)
    }

    fn create_account_transaction(&mut self, account: usize, lifetime: Duration) -> Transaction {
        let transaction = self.sign_transaction(account, self.clients.submitted.len(), lifetime);
        self.clients.submitted.push(transaction.clone());
        transaction
    }

    fn sign_transaction(&mut self, account: usize, nonce: usize, lifetime: Duration) -> Transaction {
        let operation = draw_operation(&mut self.scheduler.rng);
        self.sign_operation(account, nonce, lifetime, operation)
    }

    /// Signs `transfer` with a key whose funds no fault exhausts.
    pub fn sign_funding(&self, transfer: Operation, nonce: u32) -> Transaction {
        self.sign_operation(ACCOUNT_COUNT, nonce as usize, Duration::from_secs(5), transfer)
    }

    /// The window follows the block time if that is ahead of the clock.
    fn sign_operation(
        &self,
        account: usize,
        nonce: usize,
        lifetime: Duration,
        operation: Operation,
    ) -> Transaction {
        let time = self.get_true_time().max(self.checker.get_block_time());
        let window =
            ValidityWindow { valid_from: time - Duration::from_secs(2), expires_at: time + lifetime };
        let payload = Payload::from(operation).to_bytes();
        let (key, chain_id) = (&ACCOUNT_KEYS[account], self.clients.verifier.get_chain_id());
        Transaction::sign_payload(key, chain_id, nonce as u64, window, &payload)
            .expect("the window is within the limit")
    }

    pub fn submit_transactions(&mut self, node: NodeIndex, transactions: Vec<Transaction>) {
        if self.nodes[node].process.is_some() && !transactions.is_empty() {
            self.clients
                .endpoints
                .extend(transactions.iter().map(|transaction| (transaction.get_id(), node)));
            let event = Event::Submit { token: 0, submitter: Default::default(), transactions };
            self.schedule_input(node, self.scheduler.now, Input::Event(Box::new(event)));
        }
    }

    pub fn count_admissions(&mut self, results: &[Result<Inserted, Refusal>]) {
        for result in results {
            self.count_effect(if result.is_ok() { "admitted_submissions" } else { "refused_submissions" });
        }
    }

    /// `block` is the committed state of `node`, and its receipts are checked.
    pub fn confirm_transactions(&mut self, node: NodeIndex, block: &Block) {
        if let Some(measurement) = &mut self.measurement {
            measurement.record_commit(node, block, self.scheduler.now, self.epoch);
        }
        for id in block.get_transactions().iter().map(Transaction::get_id) {
            if self.clients.endpoints.get(&id) == Some(&node) {
                self.clients.endpoints.remove(&id);
                self.clients.confirmed_heights.insert(block.get_height());
                self.clients.shown_height = self.clients.shown_height.max(block.get_height());
                self.count_effect("confirmed_transactions");
            }
        }
    }

    fn read_account(&mut self, node: NodeIndex) -> Checked {
        let Some(process) = self.nodes[node].get_running_process() else { return Ok(()) };
        let shared_state = process.workers.committed_state.clone();
        let committed = shared_state.read_committed();
        let Some(certified) = committed.certified.as_deref() else { return Ok(()) };
        let query = AccountQuery {
            address: ACCOUNT_KEYS[self.scheduler.rng.random_range(0..ACCOUNT_COUNT)].get_public_key(),
        };
        let answer = StateResult::<()> {
            height: certified.header.height,
            value: None,
            certified_header: Some(Encoded::from_value(certified)),
            proof: Encoded::from_value(&query.prove_answer(&committed.state)),
        };
        let shown_height = self.clients.shown_height;
        let min_height =
            if self.options.defect == Some(Defect::MinHeightIgnored) { Height(0) } else { shown_height };
        match self.clients.verifier.verify_state(&query, min_height, &answer) {
            Ok(verified) => {
                let height = verified.get_height();
                require!(
                    height >= shown_height,
                    StaleRead,
                    "a client read height {height} after {shown_height}"
                );
                let expected_root = self.checker.get_block(height).map(|it| it.output.result.state_root);
                let is_committed = Some(verified.header.result.state_root) == expected_root;
                require!(
                    is_committed,
                    InvalidRead,
                    "a client read a state that is not committed at height {height}"
                );
                self.clients.shown_height = height;
                self.count_effect("verified_reads");
            }
            Err(VerificationError::StaleAnswer { .. }) => self.count_effect("rejected_stale_reads"),
            Err(error) => {
                return Err(ViolationKind::InvalidRead.with_detail(format_args!("node {node}: {error}")));
            }
        }
        Ok(())
    }
}
