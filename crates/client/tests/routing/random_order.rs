//! The order of a stream with every kind of irregular transaction, under random faults. Times are in milliseconds.
//!
//! 1. No transaction executes after a later one of its signer, unless it was invalid at some time.
//! 2. No node admits a transaction from a send that followed an admitted send that had passed it.
//! 3. Once the faults have ended, each valid transaction is confirmed within `MAX_LATENCY`, whatever precedes it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_client::routing::{Action, CallId, Event, Fault, Reply, Resolution, RouteId, Router};
use jonquil_client::{ClientConfig, ErrorKind, build_default_window};
use jonquil_exchange::{Operation, Payload};
use jonquil_types::{Height, PredecessorId, PublicKey, Signature, Timestamp, Transaction, TransactionId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::transport::{Transport, build_now, build_refusal, build_response};

const SIGNER_COUNT: usize = 2;
const STEP: u64 = 5;
const BLOCK_INTERVAL: u64 = 100;
const FAULT_DURATION: u64 = 6000;
/// The timeouts and the resend delays of the faults have ended by then.
const RECOVERY_END: u64 = FAULT_DURATION + 4500;
const SUBMISSION_DURATION: u64 = RECOVERY_END + 3000;
/// Every validity window has ended by then.
const RUN_DURATION: u64 = SUBMISSION_DURATION + 26_000;
/// A round trip takes up to 100 ms, and an invalid transaction goes to three nodes.
const MAX_LATENCY: u64 = 2500;

/// The position of a transaction in the order of submission.
type Sequence = usize;
type NonceKey = (PublicKey, u64);

#[derive(Clone, Copy, Default, PartialEq)]
enum Mode {
    #[default]
    Healthy,
    /// Refuses each transaction with this probability, before it looks at it.
    Refusing(ErrorKind, f64),
    /// Reads its requests and gossips only after the pause.
    Paused,
    Down,
}

#[derive(Default)]
struct Node {
    mode: Mode,
    /// Each has its arrival time.
    requests: VecDeque<(u64, Action<()>)>,
    /// In the order of acceptance.
    pool: Vec<Sequence>,
    chain_sums: BTreeSet<(NonceKey, u64)>,
    subscriptions: BTreeSet<Sequence>,
    height: Height,
}

struct Record {
    transaction: Transaction,
    submitted_at: u64,
    /// Its nonce and its window are its own, and no other client has sent it.
    is_regular: bool,
    /// It has no position in the order, because it is post-dated or another client has sent it.
    is_unordered: bool,
    /// A node has refused or dropped it for its fee, its nonce or its window.
    was_invalid: bool,
    /// The first admitted call in which a later transaction has passed it.
    passing_call: Option<CallId>,
    height: Option<Height>,
    /// With its time.
    resolution: Option<(Resolution<()>, u64)>,
}

#[derive(Default)]
struct Account {
    /// Only a cancel is valid meanwhile. Its execution or a deposit ends that.
    is_unfunded: bool,
    last_executed: Sequence,
    /// That of the last cancel that executed while it was unfunded.
    cancel_valid_from: Timestamp,
}

struct Model {
    seed: u64,
    rng: StdRng,
    router: Router<()>,
    route: RouteId,
    time: u64,
    nodes: Vec<Node>,
    transport: Transport,
    records: Vec<Record>,
    sequences: BTreeMap<TransactionId, Sequence>,
    accounts: BTreeMap<PublicKey, Account>,
    /// The `expires_at` of each committed nonce.
    replay_set: BTreeMap<NonceKey, Timestamp>,
    block_time: Timestamp,
}

fn get_nonce_key(transaction: &Transaction) -> NonceKey {
    (transaction.get_signer(), transaction.get_nonce())
}

fn is_cancel(transaction: &Transaction) -> bool {
    !transaction.get_payload().is_empty()
}

fn is_named(predecessor: PredecessorId, transaction: &Transaction) -> bool {
    PredecessorId { chain_sum: None, ..predecessor } == PredecessorId::from_transaction(transaction)
}

impl Model {
    fn send_response(&mut self, event: Event<()>) {
        let delay = STEP * self.rng.random_range(1..10);
        self.transport.schedule_response(event, self.time + delay);
    }

    /// `kind` selects the irregularity.
    fn submit_transaction(&mut self, signer: PublicKey, kind: u32) {
        let (sequence, now) = (self.records.len(), build_now(self.time));
        // The windows increase, and no two end at the same time.
        let mut window = build_default_window(now.wall + Duration::from_micros(sequence as u64));
        let (mut nonce, mut payload) = (sequence as u64, Vec::new());
        match kind {
            0 if sequence > 0 => {
                let record = &mut self.records[self.rng.random_range(0..sequence)];
                if record.height.is_some() && record.resolution.take().is_some() {
                    (record.is_regular, record.is_unordered) = (false, true);
                    let transaction = record.transaction.clone();
                    self.router.handle_event(Event::Submitted { route: self.route, transaction }, now);
                }
                return;
            }
            1 | 2 => {
                window.expires_at =
                    window.valid_from + Duration::from_millis(self.rng.random_range(4500..8000))
            }
            3 => {
                let delay = Duration::from_millis(self.rng.random_range(6000..15_000));
                (window.valid_from, window.expires_at) =
                    (window.valid_from + delay, window.valid_from + 2 * delay);
            }
            4 | 5 => nonce = nonce.saturating_sub(self.rng.random_range(1..5)),
            6 => nonce = self.rng.random_range(0..=nonce),
            8..14 => {
                payload = Payload::from(Operation::CancelAll { market: None, from_order_id: 0 }).to_bytes()
            }
            _ => {}
        }
        let transaction =
            Transaction::sign_externally(signer, nonce, window, &payload, |_| Signature([0; 64])).unwrap();
        let is_shared = kind == 7 && !self.accounts[&signer].is_unfunded;
        self.sequences.insert(transaction.get_id(), sequence);
        self.records.push(Record {
            transaction: transaction.clone(),
            submitted_at: self.time,
            is_regular: kind > 7,
            is_unordered: kind == 3 || is_shared,
            was_invalid: false,
            passing_call: None,
            height: None,
            resolution: None,
        });
        if is_shared && self.rng.random_bool(0.5) {
            self.execute_transaction(sequence);
        } else if is_shared {
            let endpoint = self.rng.random_range(0..self.nodes.len());
            self.nodes[endpoint].pool.push(sequence);
        }
        self.router.handle_event(Event::Submitted { route: self.route, transaction }, now);
    }

    fn submit_transactions(&mut self) {
        let signer = PublicKey([7 + self.rng.random_range(0..SIGNER_COUNT) as u8; 32]);
        let account = self.accounts.entry(signer).or_default();
        if self.rng.random_bool(0.03) {
            account.is_unfunded = !account.is_unfunded && self.time < FAULT_DURATION;
        }
        let kind = self.rng.random_range(0..50);
        for _ in 0..if self.rng.random_bool(0.05) { 10 } else { 1 } {
            self.submit_transaction(signer, kind);
        }
    }

    fn change_mode(&mut self, endpoint: usize) {
        let kind = [ErrorKind::RateLimited, ErrorKind::NodeBehind][self.rng.random_range(0..2)];
        let mode = match self.rng.random_range(0..8) {
            0 => Mode::Down,
            1 | 2 => Mode::Paused,
            3 | 4 => Mode::Refusing(kind, self.rng.random()),
            _ => Mode::Healthy,
        };
        if mode == Mode::Down {
            let requests = std::mem::take(&mut self.nodes[endpoint].requests);
            self.nodes[endpoint] = Node { requests, ..Node::default() };
            self.send_response(Event::Failed { endpoint, fault: Fault::Disconnected });
        }
        self.nodes[endpoint].mode = mode;
    }

    fn find_used_expiry(&self, key: NonceKey) -> Option<Timestamp> {
        self.replay_set.get(&key).copied().filter(|time| *time > self.block_time)
    }

    fn find_pending(&self, endpoint: usize, key: NonceKey) -> Option<&Transaction> {
        let pool = self.nodes[endpoint].pool.iter().map(|sequence| &self.records[*sequence].transaction);
        pool.into_iter().find(|item| get_nonce_key(item) == key)
    }

    fn has_predecessor(&self, endpoint: usize, signer: PublicKey, named: Option<PredecessorId>) -> bool {
        let Some(predecessor) = named else { return true };
        let key = (signer, predecessor.nonce);
        let is_present = self.find_pending(endpoint, key).is_some_and(|item| is_named(predecessor, item))
            || self.find_used_expiry(key) == predecessor.expires_at;
        is_present
            && predecessor.chain_sum.is_none_or(|sum| self.nodes[endpoint].chain_sums.contains(&(key, sum)))
    }

    fn is_invalid(&self, transaction: &Transaction) -> bool {
        let account = &self.accounts[&transaction.get_signer()];
        transaction.get_window().expires_at <= self.block_time
            || self.find_used_expiry(get_nonce_key(transaction)).is_some()
            || !is_cancel(transaction)
                && (account.is_unfunded || account.cancel_valid_from > transaction.get_window().valid_from)
    }

    fn admit_transaction(
        &mut self,
        endpoint: usize,
        call: CallId,
        item: Transaction,
        named: Option<PredecessorId>,
    ) -> Reply<()> {
        let (sequence, key) = (self.sequences[&item.get_id()], get_nonce_key(&item));
        if let Mode::Refusing(kind, probability) = self.nodes[endpoint].mode
            && self.rng.random_bool(probability)
        {
            return build_refusal(kind);
        }
        let has_predecessor = self.has_predecessor(endpoint, key.0, named);
        let was_pending = self.find_pending(endpoint, key) == Some(&item);
        let reply = if let Some(height) = self.records[sequence].height {
            Reply::Confirmed(height, ())
        } else if was_pending {
            Reply::Pending { was_pending }
        } else if self.is_invalid(&item) || self.find_pending(endpoint, key).is_some() {
            self.records[sequence].was_invalid = true;
            return build_refusal(ErrorKind::InvalidTransaction);
        } else if !has_predecessor {
            return build_refusal(ErrorKind::PredecessorMissing);
        } else {
            self.check_admission(sequence, call, named);
            self.nodes[endpoint].pool.push(sequence);
            Reply::Pending { was_pending }
        };
        let node = &mut self.nodes[endpoint];
        node.subscriptions.insert(sequence);
        node.chain_sums.extend(named.filter(|_| has_predecessor).map(|it| (key, it.compute_chain_sum())));
        reply
    }

    fn check_admission(&mut self, sequence: Sequence, call: CallId, named: Option<PredecessorId>) {
        // A resubmission has a later position in the stream than its sequence.
        let is_resubmitted = |record: &Record| {
            record.is_unordered && named.is_some_and(|it| is_named(it, &record.transaction))
        };
        let has_resubmitted_predecessor = self.records.iter().any(is_resubmitted);
        let (seed, (earlier, later)) = (self.seed, self.records.split_at_mut(sequence));
        let (record, signer) = (&later[0], later[0].transaction.get_signer());
        let is_passed = record.passing_call.is_some_and(|passing_call| passing_call < call);
        assert!(!is_passed || record.is_unordered, "seed {seed}: {sequence} is resent after it was passed");
        let is_passed =
            |other: &&mut Record| named.is_none_or(|predecessor| !is_named(predecessor, &other.transaction));
        let own = earlier.iter_mut().rev().filter(|other| other.transaction.get_signer() == signer);
        for other in own.take_while(is_passed).filter(|_| !has_resubmitted_predecessor) {
            other.passing_call = Some(other.passing_call.map_or(call, |first| first.min(call)));
        }
    }

    fn execute_transaction(&mut self, sequence: Sequence) {
        let record = &mut self.records[sequence];
        let (transaction, seed) = (&record.transaction, self.seed);
        let account = self.accounts.get_mut(&transaction.get_signer()).unwrap();
        record.height = Some(Height(self.time / BLOCK_INTERVAL));
        self.replay_set.insert(get_nonce_key(transaction), transaction.get_window().expires_at);
        if is_cancel(transaction) && std::mem::take(&mut account.is_unfunded) {
            account.cancel_valid_from = account.cancel_valid_from.max(transaction.get_window().valid_from);
        }
        if !record.is_unordered {
            let last = account.last_executed;
            assert!(last <= sequence || record.was_invalid, "seed {seed}: {sequence} executes after {last}");
            account.last_executed = last.max(sequence);
        }
    }

    /// The transactions of a node execute in its order, and those of different nodes in any.
    fn commit_transactions(&mut self, endpoint: usize) {
        let is_late = self.time < FAULT_DURATION && self.rng.random_bool(0.5);
        for sequence in std::mem::take(&mut self.nodes[endpoint].pool) {
            let record = &self.records[sequence];
            if record.height.is_some() {
                continue;
            } else if is_late || record.transaction.get_window().valid_from > self.block_time {
                self.nodes[endpoint].pool.push(sequence);
            } else if self.is_invalid(&record.transaction) {
                self.records[sequence].was_invalid = true;
            } else {
                self.execute_transaction(sequence);
            }
        }
        let (node, height) = (&mut self.nodes[endpoint], Height(self.time / BLOCK_INTERVAL));
        let committed =
            node.subscriptions.extract_if(.., |sequence| self.records[*sequence].height.is_some());
        let confirmations =
            committed.map(|sequence| (self.records[sequence].transaction.get_id(), ())).collect();
        node.height = height;
        self.send_response(Event::Confirmed { endpoint, confirmations });
        self.send_response(Event::Certified { endpoint, height });
    }

    fn answer_request(&mut self, endpoint: usize, request: Action<()>) {
        let is_up = self.nodes[endpoint].mode != Mode::Down;
        let response = match request {
            Action::Send { .. } if is_up && self.time < FAULT_DURATION && self.rng.random_bool(0.01) => {
                return;
            }
            Action::Send { call, transactions, predecessors, .. } if is_up => {
                let items = transactions.into_iter().zip(predecessors);
                let replies =
                    items.map(|(item, it)| self.admit_transaction(endpoint, call, item, it)).collect();
                if self.time < FAULT_DURATION && self.rng.random_bool(0.03) {
                    return;
                }
                Some(Event::Replied { call, replies })
            }
            request => build_response(endpoint, is_up.then_some(self.nodes[endpoint].height), request),
        };
        response.into_iter().for_each(|event| self.send_response(event));
    }

    fn run_node(&mut self, endpoint: usize) {
        if self.nodes[endpoint].mode == Mode::Paused {
            return;
        }
        while let Some((_, request)) = self.nodes[endpoint].requests.pop_front_if(|it| it.0 <= self.time) {
            self.answer_request(endpoint, request);
        }
        if self.time.is_multiple_of(BLOCK_INTERVAL) && self.nodes[endpoint].mode != Mode::Down {
            self.commit_transactions(endpoint);
        }
    }

    fn run_router(&mut self) {
        self.transport.deliver_events(&mut self.router, self.time);
        while let Some(action) = self.router.poll_action() {
            let endpoint = match &action {
                Action::Send { endpoint, call, transactions, .. } => {
                    self.transport.open_call(*call, transactions.len(), self.time);
                    *endpoint
                }
                Action::Probe(endpoint) | Action::FetchRegion(endpoint) => *endpoint,
                Action::Resolve { id, resolution, .. } => {
                    let record = &mut self.records[self.sequences[id]];
                    assert_eq!(record.resolution.replace((resolution.clone(), self.time)), None);
                    continue;
                }
                Action::Watch(_) | Action::Activate { .. } => continue,
            };
            let arrival_time = self.time + self.rng.random_range(0..50);
            self.nodes[endpoint].requests.push_back((arrival_time, action));
        }
    }

    fn check_resolutions(&self) {
        for (sequence, record) in self.records.iter().enumerate() {
            let context = format!("seed {}: {sequence} of {} ms", self.seed, record.submitted_at);
            let (resolution, time) = record.resolution.as_ref().expect(&context);
            let is_false = matches!(resolution, Resolution::Refused(_)) && record.height.is_some();
            assert!(!is_false || record.is_unordered, "{context} is refused and has executed");
            if record.is_regular && record.submitted_at >= RECOVERY_END {
                let is_prompt = time - record.submitted_at <= MAX_LATENCY;
                assert!(
                    is_prompt && *resolution == Resolution::Confirmed(()),
                    "{context} is {resolution:?} at {time} ms"
                );
            }
        }
    }
}

fn check_run(seed: u64) {
    let order = Vec::from_iter(0..=seed as usize % 4);
    let names = Vec::from_iter(order.iter().map(usize::to_string));
    let mut router = Router::new(&names, &ClientConfig::default(), Duration::from_millis(BLOCK_INTERVAL));
    let mut model = Model {
        seed,
        rng: StdRng::seed_from_u64(seed),
        route: router.add_route(&order),
        router,
        time: 0,
        nodes: order.iter().map(|_| Node::default()).collect(),
        transport: Transport::default(),
        records: Vec::new(),
        sequences: BTreeMap::new(),
        accounts: BTreeMap::new(),
        replay_set: BTreeMap::new(),
        block_time: Timestamp(0),
    };
    while model.time < RUN_DURATION {
        model.time += STEP;
        if model.time.is_multiple_of(BLOCK_INTERVAL) {
            model.block_time = build_now(model.time).wall;
        }
        if model.time < SUBMISSION_DURATION && model.rng.random_bool([0.03, 0.15][seed as usize / 4 % 2]) {
            model.submit_transactions();
        }
        if model.time == FAULT_DURATION {
            model.accounts.values_mut().for_each(|account| account.is_unfunded = false);
            model.nodes.iter_mut().for_each(|node| node.mode = Mode::Healthy);
        }
        for &endpoint in &order {
            if model.time < FAULT_DURATION && model.rng.random_bool(0.005) {
                model.change_mode(endpoint);
            }
            model.run_node(endpoint);
        }
        model.run_router();
    }
    model.check_resolutions();
}

#[test]
fn order_holds_and_irregular_transactions_delay_no_valid_one() {
    (0..400).for_each(check_run);
}

#[test]
#[ignore = "expected to fail; see the known issues in the README"]
#[should_panic(expected = "executes after")]
fn order_holds_when_a_shared_transaction_is_confirmed_first() {
    check_run(727);
}
