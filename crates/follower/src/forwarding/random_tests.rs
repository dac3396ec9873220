//! The forwarder against model upstreams that refuse, pause and crash, on virtual time. Times are in milliseconds.
//!
//! Its clients sign version 1, and never resend. The simulator runs the forwarder with sessions.
//! 1. No transaction is refused and executes.
//! 2. Once the faults have ended, each valid transaction executes within `MAX_LATENCY`, whatever precedes it.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};

use jonquil_engine::ExecutionJob;
use jonquil_types::testing::derive_account_key;
use jonquil_types::{
    Ballot, BlockPosition, Certificate, CertifiedBlock, ChainId, NonceKey, Round, SigningKey, Transaction,
    TransactionId, ValidityWindow, Vote,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::tests::build_connected_forwarder;
use super::*;
use crate::upstream::testing::TestSession;
use crate::wire::ForwardedTransaction;

const STEP: u64 = 5;
const BLOCK_INTERVAL: u64 = 100;
const FAULT_DURATION: u64 = 5000;
const RECOVERY_END: u64 = FAULT_DURATION + 2000;
const SUBMISSION_DURATION: u64 = RECOVERY_END + 2000;
/// Every validity window has ended by then.
const RUN_DURATION: u64 = SUBMISSION_DURATION + 16_000;
const MAX_LATENCY: u64 = 1500;
const CANCEL_PAYLOAD: &[u8] = b"cancel";

thread_local!(static TIME: Cell<u64> = const { Cell::new(0) });

fn read_model_clock() -> Timestamp {
    Timestamp((1 << 50) + TIME.get() * 1000)
}

/// The position of a transaction in the order of submission.
type Sequence = usize;

#[derive(Clone, Copy, Default, PartialEq)]
enum Mode {
    #[default]
    Healthy,
    /// Refuses each new transaction with this probability.
    Overloaded(f64),
    /// Reads its requests and gossips only after the pause.
    Paused,
    Down,
}

struct Request {
    transactions: Vec<ForwardedTransaction>,
    reply: oneshot::Sender<Admission>,
}

#[derive(Default)]
struct Node {
    mode: Mode,
    session: Option<TestSession>,
    requests: VecDeque<Request>,
    /// In the order of acceptance.
    pool: Vec<Sequence>,
}

struct Record {
    transaction: Transaction,
    submitted_at: u64,
    /// Its nonce and its window are its own.
    is_regular: bool,
    executed_at: Option<u64>,
}

struct Account {
    key: SigningKey,
    /// Only a cancel is valid meanwhile. Its execution or a deposit ends that.
    is_unfunded: bool,
}

struct Model {
    seed: u64,
    rng: ChaCha8Rng,
    upstreams: Arc<Upstreams>,
    queue: Arc<SubmissionQueue>,
    publisher: Publisher,
    nodes: Vec<Node>,
    records: Vec<Record>,
    sequences: BTreeMap<TransactionId, Sequence>,
    /// Each has the sequence of its first transaction.
    replies: Vec<(Sequence, oneshot::Receiver<Admission>)>,
    accounts: Vec<Account>,
    /// The `expires_at` of each committed nonce.
    replay_set: HashMap<NonceKey, Timestamp>,
    block_time: Timestamp,
}

impl Model {
    fn get_account(&mut self, transaction: &Transaction) -> &mut Account {
        self.accounts.iter_mut().find(|it| it.key.get_public_key() == transaction.get_signer()).unwrap()
    }

    /// `kind` selects the irregularity.
    fn sign_transaction(&mut self, account_index: usize, kind: u32) -> Transaction {
        let sequence = self.records.len();
        let valid_from = read_model_clock() - Duration::from_secs(1) + Duration::from_micros(sequence as u64);
        let lifetime = if kind < 2 { self.rng.random_range(900..4000) } else { 16_000 };
        let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_millis(lifetime) };
        let nonce = match kind {
            2 | 3 => sequence.saturating_sub(self.rng.random_range(1..5)),
            4 => self.rng.random_range(0..=sequence),
            _ => sequence,
        };
        let (key, payload) =
            (&self.accounts[account_index].key, if kind > 33 { CANCEL_PAYLOAD } else { b"" });
        let transaction =
            Transaction::sign_payload(key, ChainId::default(), nonce as u64, window, payload).unwrap();
        self.sequences.insert(transaction.get_id(), sequence);
        self.records.push(Record {
            transaction: transaction.clone(),
            submitted_at: TIME.get(),
            is_regular: kind > 4,
            executed_at: None,
        });
        transaction
    }

    fn submit_transactions(&mut self) {
        let (account_index, kind) =
            (self.rng.random_range(0..self.accounts.len()), self.rng.random_range(0..40));
        let account = &mut self.accounts[account_index];
        if self.rng.random_bool(0.05) {
            account.is_unfunded = !account.is_unfunded && TIME.get() < FAULT_DURATION;
        }
        let (count, (sender, receiver)) = (if self.rng.random_bool(0.1) { 6 } else { 1 }, oneshot::channel());
        self.replies.push((self.records.len(), receiver));
        let transactions = (0..count).map(|_| self.sign_transaction(account_index, kind)).collect();
        self.queue.queue_submission(SubmissionSource::Client, Default::default(), transactions, sender);
    }

    fn set_mode(&mut self, index: usize, mode: Mode) {
        if mode == Mode::Down {
            self.upstreams.disconnect_test_session(index);
            self.nodes[index] = Node::default();
        } else {
            self.nodes[index].session.get_or_insert_with(|| self.upstreams.connect_test_session(index));
        }
        self.nodes[index].mode = mode;
    }

    fn change_mode(&mut self, index: usize) {
        let mode = match self.rng.random_range(0..8) {
            0 => Mode::Down,
            1 | 2 => Mode::Paused,
            3 => Mode::Overloaded(self.rng.random()),
            _ => Mode::Healthy,
        };
        self.set_mode(index, mode);
    }

    fn find_used_expiry(&self, key: NonceKey) -> Option<Timestamp> {
        self.replay_set.get(&key).copied().filter(|time| *time > self.block_time)
    }

    fn find_pending(&self, index: usize, key: NonceKey) -> Option<&Transaction> {
        let mut pool = self.nodes[index].pool.iter().map(|sequence| &self.records[*sequence].transaction);
        pool.find(|item| item.get_nonce_key() == key)
    }

    fn check_validity(&mut self, transaction: &Transaction) -> Result<(), AdmissionError> {
        let error = if transaction.get_window().expires_at <= self.block_time {
            AdmissionError::Expired
        } else if self.find_used_expiry(transaction.get_nonce_key()).is_some() {
            AdmissionError::NonceUsed
        } else if self.get_account(transaction).is_unfunded && transaction.get_payload() != CANCEL_PAYLOAD {
            AdmissionError::InsufficientFee
        } else {
            return Ok(());
        };
        Err(error)
    }

    fn admit_transaction(&mut self, index: usize, transaction: Transaction) -> Result<Inserted, Refusal> {
        let sequence = self.sequences[&transaction.get_id()];
        match self.find_pending(index, transaction.get_nonce_key()) {
            Some(pending) if *pending == transaction => return Ok(Inserted::AlreadyPending),
            Some(_) => return Err(AdmissionError::NonceConflict.into()),
            None => self.check_validity(&transaction)?,
        }
        if matches!(self.nodes[index].mode, Mode::Overloaded(probability) if self.rng.random_bool(probability))
        {
            return Err(Refusal::Overloaded);
        }
        self.nodes[index].pool.push(sequence);
        Ok(Inserted::New)
    }

    fn run_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        while let Some((transactions, reply)) = node.session.as_mut().and_then(TestSession::take_submission) {
            node.requests.push_back(Request { transactions, reply });
        }
        while self.nodes[index].mode != Mode::Paused
            && self.rng.random_bool(0.6)
            && let Some(Request { transactions, reply }) = self.nodes[index].requests.pop_front()
        {
            let results =
                transactions.into_iter().map(|item| self.admit_transaction(index, item.0)).collect();
            _ = reply.send(Admission { height: Height(0), results });
        }
    }

    /// The transactions of a node execute in its order, and those of different nodes in any.
    fn commit_block(&mut self) {
        let (time, mut transactions) = (TIME.get(), Vec::new());
        self.block_time = read_model_clock();
        for index in 0..self.nodes.len() {
            if self.nodes[index].mode == Mode::Paused || time < FAULT_DURATION && self.rng.random_bool(0.5) {
                continue;
            }
            for sequence in std::mem::take(&mut self.nodes[index].pool) {
                let transaction = self.records[sequence].transaction.clone();
                if self.check_validity(&transaction).is_err() {
                    continue;
                }
                self.get_account(&transaction).is_unfunded = false;
                self.records[sequence].executed_at = Some(time);
                self.replay_set.insert(transaction.get_nonce_key(), transaction.get_window().expires_at);
                transactions.push(transaction);
            }
        }
        let height = Height(time / BLOCK_INTERVAL);
        let position = BlockPosition { height, time: self.block_time, ..Default::default() };
        let block = Arc::new(Block::new(position, Default::default(), transactions));
        let vote = Vote { height, round: Round(0), ballot: Ballot::Precommit(None) };
        let certificate = Certificate { vote, signatures: Vec::new() };
        self.publisher.publish_job(&ExecutionJob::Commit(CertifiedBlock { block, certificate }));
    }

    fn check_results(mut self) {
        for (first_sequence, reply) in &mut self.replies {
            for (sequence, result) in (*first_sequence..).zip(reply.try_recv().unwrap().results) {
                let Record { submitted_at, executed_at, is_regular, .. } = self.records[sequence];
                let context = format!("seed {}: {sequence} of {submitted_at} ms is {result:?}", self.seed);
                assert!(result.is_ok() || executed_at.is_none(), "{context}, and has executed");
                let is_prompt = executed_at.is_some_and(|time| time - submitted_at <= MAX_LATENCY);
                assert!(
                    is_prompt || !is_regular || submitted_at < RECOVERY_END,
                    "{context}, executed at {executed_at:?}"
                );
            }
        }
    }
}

async fn check_run(seed: u64) {
    TIME.set(0);
    let upstream_count = 1 + seed as usize % 3;
    let forwarder = Forwarder { read_clock: read_model_clock, ..build_connected_forwarder(upstream_count) };
    let build_account = |index| Account { key: derive_account_key(0, index), is_unfunded: false };
    let mut model = Model {
        seed,
        rng: ChaCha8Rng::seed_from_u64(seed),
        upstreams: forwarder.dispatcher.upstreams.clone(),
        queue: forwarder.get_queue(),
        publisher: forwarder.publisher.clone(),
        nodes: (0..upstream_count).map(|_| Node::default()).collect(),
        records: Vec::new(),
        sequences: BTreeMap::new(),
        replies: Vec::new(),
        accounts: (0..2).map(build_account).collect(),
        replay_set: HashMap::default(),
        block_time: Timestamp(0),
    };
    let task = tokio::spawn(forwarder.forward_submissions());
    for time in (0..RUN_DURATION).step_by(STEP as usize) {
        TIME.set(time);
        if time == 0 || time == FAULT_DURATION {
            model.accounts.iter_mut().for_each(|account| account.is_unfunded = false);
            (0..upstream_count).for_each(|index| model.set_mode(index, Mode::Healthy));
        }
        if time < SUBMISSION_DURATION && model.rng.random_bool([0.02, 0.1][seed as usize / 3 % 2]) {
            model.submit_transactions();
        }
        for index in 0..upstream_count {
            if time < FAULT_DURATION && model.rng.random_bool(0.005) {
                model.change_mode(index);
            }
            model.run_node(index);
        }
        if time > 0 && time.is_multiple_of(BLOCK_INTERVAL) {
            model.commit_block();
        }
        tokio::time::sleep(Duration::from_millis(STEP)).await;
    }
    assert!(!task.is_finished(), "seed {seed}: the forwarder has panicked");
    task.abort();
    model.check_results();
}

#[tokio::test(start_paused = true)]
async fn no_refused_transaction_executes_and_irregular_transactions_delay_no_valid_one() {
    for seed in 0..200 {
        check_run(seed).await;
    }
}
