//! The order of a session with every kind of irregular transaction, under random faults. Times are in milliseconds.
//!
//! 1. No transaction of a default session executes after a later one of its signer.
//! 2. None executes after its resolution. None is passed unless it was invalid at some time, was submitted late, or was
//!    unaccepted 375 ms after a later cancel was submitted, or unconfirmed after 2 s.
//! 3. Once the faults have ended, each valid transaction is confirmed within `MAX_LATENCY`, whatever precedes it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_client::routing::{Action, Event, Fault, Reply, Resolution, RouteId, Router};
use jonquil_client::session::Session;
use jonquil_client::{ClientConfig, ErrorKind, build_default_window};
use jonquil_exchange::Payload;
use jonquil_types::{Height, PublicKey, Signature, Transaction, TransactionId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::chain::{CANCEL, Chain, PAYMENT, Pool, admit_call, create_session, is_cancel};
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
const MIN_REMOVAL_WAIT: u64 = 375;
const MIN_ACCEPTED_WAIT: u64 = 2000;
const MIN_UNSUBMITTED_WAIT: u64 = 100;

/// The position of a transaction in the order of signing.
type Sequence = usize;
type ClientIndex = usize;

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
    requests: VecDeque<(u64, ClientIndex, Action<()>)>,
    pool: Pool,
    subscriptions: BTreeSet<(ClientIndex, TransactionId)>,
    height: Height,
}

struct Record {
    transaction: Transaction,
    submitted_at: u64,
    /// It has the default session and window, is submitted at once, and no other process has sent it.
    is_regular: bool,
    /// It is of version 1, or of another session than the default one.
    is_unordered: bool,
    /// Another process or an earlier submission has sent it, so a refusal says nothing about it.
    is_shared: bool,
    /// A node has refused or dropped it as invalid, or it is submitted after its successor has stopped waiting.
    may_be_passed: bool,
    /// When a client got each answer of a node, and whether that was a refusal.
    answers: BTreeSet<(u64, bool)>,
    /// With its time.
    resolution: Option<(Resolution<()>, u64)>,
}

struct Account {
    session: Session,
    /// Only a cancel is valid meanwhile. Its execution or a deposit ends that.
    is_unfunded: bool,
    last_executed: Sequence,
}

/// The clients are in one process, and so share the sessions.
struct Client {
    router: Router<()>,
    route: RouteId,
    transport: Transport,
}

struct Model {
    seed: u64,
    rng: StdRng,
    clients: Vec<Client>,
    time: u64,
    nodes: Vec<Node>,
    records: Vec<Record>,
    /// The transactions that are signed and not yet submitted, by the time of their submission.
    unsubmitted: BTreeSet<(u64, Sequence)>,
    sequences: BTreeMap<TransactionId, Sequence>,
    accounts: BTreeMap<PublicKey, Account>,
    chain: Chain,
}

impl Model {
    /// Returns the time of arrival.
    fn send_response(&mut self, client: ClientIndex, event: Event<()>) -> u64 {
        let arrival_time = self.time + STEP * self.rng.random_range(1..10);
        self.clients[client].transport.schedule_response(event, arrival_time);
        arrival_time
    }

    fn submit_transaction(&mut self, transaction: Transaction, session: Option<Session>) {
        let index = self.rng.random_range(0..self.clients.len());
        let Client { router, route, .. } = &mut self.clients[index];
        let event = match session {
            Some(session) => Event::SubmittedInSession { route: *route, transaction, session },
            None => Event::Submitted { route: *route, transaction },
        };
        router.handle_event(event, build_now(self.time));
    }

    fn submit_record(&mut self, sequence: Sequence) {
        let Record { transaction, is_unordered, .. } = &self.records[sequence];
        let session = (!is_unordered).then(|| self.accounts[&transaction.get_signer()].session.clone());
        self.submit_transaction(transaction.clone(), session);
    }

    /// `kind` selects the irregularity.
    fn create_transaction(&mut self, signer: PublicKey, kind: u32) {
        let (sequence, now) = (self.records.len(), build_now(self.time));
        // The windows increase, and no two end at the same time.
        let mut window = build_default_window(now.wall + Duration::from_micros(sequence as u64));
        let (mut session, mut payload) = (self.accounts[&signer].session.clone(), Payload::from(PAYMENT));
        let (mut nonce, mut submission_delay) = (None, 0);
        match kind {
            0 if sequence > 0 => {
                let index = self.rng.random_range(0..sequence);
                let record = &mut self.records[index];
                if self.chain.heights.contains_key(&record.transaction.get_id())
                    && record.resolution.take().is_some()
                {
                    (record.is_regular, record.is_shared) = (false, true);
                    self.submit_record(index);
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
                session = create_session(signer, 1 + sequence as u64);
            }
            4 | 5 => nonce = Some(sequence.saturating_sub(self.rng.random_range(1..5)) as u64 / 4),
            6 => nonce = Some(self.rng.random_range(0..=sequence as u64 / 4)),
            8..14 => payload = CANCEL.into(),
            14 => submission_delay = STEP * self.rng.random_range(1..60),
            _ => {}
        }
        let transaction = match nonce {
            Some(nonce) => Transaction::sign_externally(signer, nonce, window, &payload.to_bytes(), |_| {
                Signature([0; 64])
            })
            .unwrap(),
            None => session.sign_payload(&payload, window).unwrap(),
        };
        let is_shared = kind == 7 && !self.accounts[&signer].is_unfunded;
        self.sequences.insert(transaction.get_id(), sequence);
        self.records.push(Record {
            transaction: transaction.clone(),
            submitted_at: self.time + submission_delay,
            is_regular: kind > 7 && submission_delay < MIN_UNSUBMITTED_WAIT,
            is_unordered: (3..7).contains(&kind),
            is_shared,
            may_be_passed: submission_delay >= MIN_UNSUBMITTED_WAIT,
            answers: BTreeSet::new(),
            resolution: None,
        });
        if is_shared && self.rng.random_bool(0.5) && self.chain.is_valid(&transaction) {
            self.execute_transaction(&transaction);
        } else if is_shared {
            let endpoint = self.rng.random_range(0..self.nodes.len());
            self.nodes[endpoint].pool.insert_transaction(transaction.clone());
        }
        if submission_delay > 0 {
            self.unsubmitted.insert((self.time + submission_delay, sequence));
        } else {
            self.submit_transaction(transaction, nonce.is_none().then_some(session));
        }
    }

    fn create_transactions(&mut self) {
        let signer = PublicKey([7 + self.rng.random_range(0..SIGNER_COUNT) as u8; 32]);
        let account = self.accounts.entry(signer).or_insert_with(|| Account {
            session: create_session(signer, 0),
            is_unfunded: false,
            last_executed: 0,
        });
        if self.rng.random_bool(0.03) {
            account.is_unfunded = !account.is_unfunded && self.time < FAULT_DURATION;
        }
        let kind = self.rng.random_range(0..50);
        for _ in 0..if self.rng.random_bool(0.05) { 10 } else { 1 } {
            self.create_transaction(signer, kind);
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
            for client in 0..self.clients.len() {
                self.send_response(client, Event::Failed { endpoint, fault: Fault::Disconnected });
            }
        }
        self.nodes[endpoint].mode = mode;
    }

    fn is_invalid(&self, transaction: &Transaction) -> bool {
        let is_free = is_cancel(transaction) || transaction.is_skip();
        self.chain.is_stale(transaction) || !is_free && self.accounts[&transaction.get_signer()].is_unfunded
    }

    /// That its session has passed `transaction` is no excuse for passing it.
    fn record_invalidity(&mut self, transaction: &Transaction) {
        if let Some(&sequence) = self.sequences.get(&transaction.get_id()) {
            self.records[sequence].may_be_passed |= !self.chain.is_stale(transaction);
        }
    }

    fn admit_transaction(
        &mut self,
        (endpoint, client): (usize, ClientIndex),
        skip: Option<Transaction>,
        item: Transaction,
    ) -> Reply<()> {
        if let Mode::Refusing(kind, probability) = self.nodes[endpoint].mode
            && self.rng.random_bool(probability)
        {
            return build_refusal(kind);
        }
        let id = item.get_id();
        if let Some(height) = self.chain.heights.get(&id) {
            return Reply::Confirmed(*height, ());
        } else if !self.nodes[endpoint].pool.contains_transaction(&item) && self.is_invalid(&item) {
            self.record_invalidity(&item);
            return build_refusal(ErrorKind::InvalidTransaction);
        }
        let node = &mut self.nodes[endpoint];
        node.pool.admit_transaction(&self.chain, skip, item).map_or_else(build_refusal, |was_pending| {
            node.subscriptions.insert((client, id));
            Reply::Pending { was_pending }
        })
    }

    fn execute_transaction(&mut self, transaction: &Transaction) {
        self.chain.include_transaction(transaction, Height(self.time / BLOCK_INTERVAL));
        if transaction.is_skip() {
            return;
        }
        let (sequence, seed) = (self.sequences[&transaction.get_id()], self.seed);
        let (record, account) =
            (&self.records[sequence], self.accounts.get_mut(&transaction.get_signer()).unwrap());
        account.is_unfunded &= !is_cancel(transaction);
        let is_refused = matches!(record.resolution, Some((Resolution::Refused(_), _)));
        assert!(
            record.resolution.is_none() || is_refused && record.is_shared,
            "seed {seed}: {sequence} executes after {:?}",
            record.resolution
        );
        if !record.is_unordered {
            let last = std::mem::replace(&mut account.last_executed, sequence);
            assert!(last <= sequence, "seed {seed}: {sequence} executes after {last}");
        }
    }

    /// The pools of different nodes execute in any order. A transaction behind a gap is dropped.
    fn commit_transactions(&mut self, endpoint: usize) {
        let is_late = self.time < FAULT_DURATION && self.rng.random_bool(0.5);
        for item in self.nodes[endpoint].pool.take_transactions() {
            if self.chain.heights.contains_key(&item.get_id()) {
                continue;
            } else if is_late || item.get_window().valid_from > self.chain.time {
                self.nodes[endpoint].pool.insert_transaction(item);
            } else if self.is_invalid(&item) {
                self.record_invalidity(&item);
            } else if self.chain.has_predecessor(&item) {
                self.execute_transaction(&item);
            }
        }
        let height = Height(self.time / BLOCK_INTERVAL);
        self.nodes[endpoint].height = height;
        for client in 0..self.clients.len() {
            let is_committed = |(index, id): &_| *index == client && self.chain.heights.contains_key(id);
            let committed = self.nodes[endpoint].subscriptions.extract_if(.., is_committed);
            let confirmations = committed.map(|(_, id)| (id, ())).collect();
            self.send_response(client, Event::Confirmed { endpoint, confirmations });
            self.clients[client].router.record_block_time(self.chain.time);
            self.send_response(client, Event::Certified { endpoint, height });
        }
    }

    fn answer_request(&mut self, endpoint: usize, client: ClientIndex, request: Action<()>) {
        let is_up = self.nodes[endpoint].mode != Mode::Down;
        match request {
            Action::Send { .. } if is_up && self.time < FAULT_DURATION && self.rng.random_bool(0.01) => {}
            Action::Send { call, transactions, .. } if is_up => {
                let admit = |skip, item| self.admit_transaction((endpoint, client), skip, item);
                let replies = admit_call(transactions.clone(), admit);
                if self.time < FAULT_DURATION && self.rng.random_bool(0.03) {
                    return;
                }
                let arrival_time =
                    self.send_response(client, Event::Replied { call, replies: replies.clone() });
                for (item, reply) in transactions.iter().zip(replies).filter(|(item, _)| !item.is_skip()) {
                    let record = &mut self.records[self.sequences[&item.get_id()]];
                    if self.clients[client].transport.is_open(call, arrival_time) {
                        record.answers.insert((arrival_time, matches!(reply, Reply::Failed(_))));
                    }
                }
            }
            request => {
                let response =
                    build_response(endpoint, is_up.then_some(self.nodes[endpoint].height), request);
                response.into_iter().for_each(|event| _ = self.send_response(client, event));
            }
        }
    }

    fn run_node(&mut self, endpoint: usize) {
        if self.nodes[endpoint].mode == Mode::Paused {
            return;
        }
        while let Some((_, client, request)) =
            self.nodes[endpoint].requests.pop_front_if(|it| it.0 <= self.time)
        {
            self.answer_request(endpoint, client, request);
        }
        if self.time.is_multiple_of(BLOCK_INTERVAL) && self.nodes[endpoint].mode != Mode::Down {
            self.commit_transactions(endpoint);
        }
    }

    fn run_router(&mut self, client: ClientIndex) {
        let Client { router, transport, .. } = &mut self.clients[client];
        transport.deliver_events(router, self.time);
        while let Some(action) = router.poll_action() {
            let endpoint = match &action {
                Action::Send { endpoint, call, transactions, .. } => {
                    transport.open_call(*call, transactions.len(), self.time);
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
            self.nodes[endpoint].requests.push_back((arrival_time, client, action));
        }
    }

    fn may_be_passed(&self, sequence: Sequence, resolved_at: u64) -> bool {
        let record = &self.records[sequence];
        let acceptances = record.answers.iter().rev().take_while(|(_, is_refusal)| !is_refusal);
        let unaccepted_until = acceptances.last().map_or(resolved_at, |(time, _)| *time);
        let is_overdue_cancel = |later: &Record| {
            is_cancel(&later.transaction)
                && later.transaction.get_signer() == record.transaction.get_signer()
                && (later.submitted_at + MIN_REMOVAL_WAIT <= unaccepted_until
                    || later.submitted_at + MIN_ACCEPTED_WAIT <= resolved_at)
        };
        record.may_be_passed
            || record.transaction.get_window().expires_at <= build_now(resolved_at).wall
            || !is_cancel(&record.transaction) && self.records[sequence..].iter().any(is_overdue_cancel)
    }

    fn check_resolutions(&self) {
        for (sequence, record) in self.records.iter().enumerate() {
            let context = format!("seed {}: {sequence} of {} ms", self.seed, record.submitted_at);
            let (resolution, time) = record.resolution.as_ref().expect(&context);
            let has_executed = self.chain.heights.contains_key(&record.transaction.get_id());
            let is_false = matches!(resolution, Resolution::Refused(_)) && has_executed;
            assert!(!is_false || record.is_shared, "{context} is refused and has executed");
            if let Resolution::Superseded(successor_id) = resolution {
                assert!(
                    self.chain.heights.contains_key(successor_id) && self.sequences[successor_id] > sequence
                );
                assert!(
                    has_executed || self.may_be_passed(sequence, *time),
                    "{context} is passed without a cause"
                );
            }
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

fn check_run(seed: u64, client_count: usize) {
    let mut order = Vec::from_iter(0..=seed as usize % 4);
    let names = Vec::from_iter(order.iter().map(usize::to_string));
    let create_client = |_| {
        let mut router = Router::new(&names, &ClientConfig::default(), Duration::from_millis(BLOCK_INTERVAL));
        order.rotate_left(usize::from(client_count > 1));
        Client { route: router.add_route(&order), router, transport: Transport::default() }
    };
    let mut model = Model {
        seed,
        rng: StdRng::seed_from_u64(seed),
        clients: (0..client_count).map(create_client).collect(),
        time: 0,
        nodes: order.iter().map(|_| Node::default()).collect(),
        records: Vec::new(),
        unsubmitted: BTreeSet::new(),
        sequences: BTreeMap::new(),
        accounts: BTreeMap::new(),
        chain: Chain::default(),
    };
    while model.time < RUN_DURATION {
        model.time += STEP;
        if model.time.is_multiple_of(BLOCK_INTERVAL) {
            model.chain.time = build_now(model.time).wall;
        }
        if model.time < SUBMISSION_DURATION && model.rng.random_bool([0.03, 0.15][seed as usize / 4 % 2]) {
            model.create_transactions();
        }
        while let Some(&(_, sequence)) = model.unsubmitted.first().filter(|(time, _)| *time <= model.time) {
            model.unsubmitted.pop_first();
            model.submit_record(sequence);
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
        (0..client_count).for_each(|client| model.run_router(client));
    }
    model.check_resolutions();
}

#[test]
fn order_holds_and_irregular_transactions_delay_no_valid_one() {
    (0..400).for_each(|seed| check_run(seed, 1));
}

#[test]
fn order_and_refusals_hold_when_two_clients_share_the_sessions() {
    (0..400).for_each(|seed| check_run(seed, 2));
}
