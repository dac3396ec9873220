//! One signer's order under random refusals, pauses, crashes and lost replies. Times are in milliseconds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_client::routing::{Action, Event, Fault, Reply, Resolution, RouteId, Router};
use jonquil_client::session::Session;
use jonquil_client::{ClientConfig, ErrorKind, build_default_window};
use jonquil_types::{Height, PublicKey, Transaction, TransactionId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::chain::{CANCEL, Chain, PAYMENT, Pool, admit_call, create_session, is_cancel};
use crate::transport::{Transport, build_now, build_refusal, build_response};

const SIGNER_COUNT: u8 = 3;
const STEP: u64 = 5;
const BLOCK_INTERVAL: u64 = 100;
const FAULT_DURATION: u64 = 8000;
/// Every validity window has ended by then.
const RUN_DURATION: u64 = FAULT_DURATION + 30_000;

#[derive(Clone, Copy, Default, PartialEq)]
enum Mode {
    #[default]
    Healthy,
    /// Refuses each new transaction with this probability, or as unpaid.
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
    pool: Pool,
    subscriptions: BTreeSet<TransactionId>,
    height: Height,
}

/// The sequences count the submissions of all signers.
struct Model {
    rng: StdRng,
    router: Router<()>,
    time: u64,
    nodes: Vec<Node>,
    transport: Transport,
    sessions: Vec<Session>,
    chain: Chain,
    last_sequences: BTreeMap<PublicKey, u64>,
    /// Those that are post-dated or short-lived, and may therefore end with their windows.
    expiring_ids: BTreeSet<TransactionId>,
    executed: Vec<Transaction>,
    resubmitted_ids: BTreeSet<TransactionId>,
    inversion_count: usize,
    sequences: BTreeMap<TransactionId, u64>,
    resolutions: BTreeMap<TransactionId, Resolution<()>>,
}

impl Model {
    fn send_response(&mut self, event: Event<()>) {
        let delay = STEP * self.rng.random_range(1..20);
        self.transport.schedule_response(event, self.time + delay);
    }

    fn submit_transaction(&mut self, route: RouteId) {
        let (sequence, now) = (self.sequences.len() as u64, build_now(self.time));
        let (mut window, mut operation) = (build_default_window(now.wall), PAYMENT);
        match self.rng.random_range(0..50) {
            0 if !self.executed.is_empty() => {
                let transaction = self.executed[self.rng.random_range(0..self.executed.len())].clone();
                self.resolutions.remove(&transaction.get_id());
                self.resubmitted_ids.insert(transaction.get_id());
                let session = self.sessions[usize::from(transaction.get_signer().0[0] - 7)].clone();
                return self
                    .router
                    .handle_event(Event::SubmittedInSession { route, transaction, session }, now);
            }
            1 => window.expires_at = now.wall + Duration::from_millis(self.rng.random_range(1..1000)),
            // It never executes, because its window lies between two blocks.
            2 => {
                let delay = 20_001 - self.time % BLOCK_INTERVAL;
                window.valid_from = now.wall + Duration::from_millis(delay);
                window.expires_at = window.valid_from + Duration::from_millis(1);
            }
            3..10 => operation = CANCEL,
            _ => {}
        }
        let signer_index = self.rng.random_range(0..SIGNER_COUNT);
        let mut session = self.sessions[usize::from(signer_index)].clone();
        if window.valid_from > now.wall {
            session = create_session(PublicKey([7 + signer_index; 32]), 1 + sequence);
        }
        let transaction = session.sign_payload(&operation.into(), window).unwrap();
        self.expiring_ids.extend((window != build_default_window(now.wall)).then_some(transaction.get_id()));
        self.sequences.insert(transaction.get_id(), sequence);
        self.router.handle_event(Event::SubmittedInSession { route, transaction, session }, now);
    }

    fn change_mode(&mut self, endpoint: usize, refusal_kinds: &[ErrorKind]) {
        let kind = refusal_kinds[self.rng.random_range(0..refusal_kinds.len())];
        let mode = match self.rng.random_range(0..8) {
            0 => Mode::Down,
            1 | 2 => Mode::Paused,
            3..=5 => Mode::Refusing(kind, self.rng.random()),
            _ => Mode::Healthy,
        };
        if mode == Mode::Down {
            let requests = std::mem::take(&mut self.nodes[endpoint].requests);
            self.nodes[endpoint] = Node { requests, ..Node::default() };
            self.send_response(Event::Failed { endpoint, fault: Fault::Disconnected });
        }
        self.nodes[endpoint].mode = mode;
    }

    fn admit_transaction(
        &mut self,
        endpoint: usize,
        skip: Option<Transaction>,
        item: Transaction,
    ) -> Reply<()> {
        let (node, id) = (&mut self.nodes[endpoint], item.get_id());
        if let Some(height) = self.chain.heights.get(&id) {
            return Reply::Confirmed(*height, ());
        } else if self.chain.is_stale(&item) {
            return build_refusal(ErrorKind::InvalidTransaction);
        } else if let Mode::Refusing(kind, probability) = node.mode
            && !node.pool.contains_transaction(&item)
            && match kind {
                // A lack of funds concerns all of a call but its cancels.
                ErrorKind::InvalidTransaction => !is_cancel(&item),
                _ => self.rng.random_bool(probability),
            }
        {
            return build_refusal(kind);
        }
        node.pool.admit_transaction(&self.chain, skip, item).map_or_else(build_refusal, |was_pending| {
            node.subscriptions.insert(id);
            Reply::Pending { was_pending }
        })
    }

    fn answer_request(&mut self, endpoint: usize, request: Action<()>) {
        let is_up = self.nodes[endpoint].mode != Mode::Down;
        let response = match request {
            Action::Send { call, transactions, .. } if is_up => {
                let replies =
                    admit_call(transactions, |skip, item| self.admit_transaction(endpoint, skip, item));
                if self.time < FAULT_DURATION && self.rng.random_bool(0.01) {
                    return;
                }
                Some(Event::Replied { call, replies })
            }
            request => build_response(endpoint, is_up.then_some(self.nodes[endpoint].height), request),
        };
        response.into_iter().for_each(|event| self.send_response(event));
    }

    /// The pools of different nodes execute in any order.
    fn commit_transactions(&mut self, endpoint: usize) {
        let height = Height(self.time / BLOCK_INTERVAL);
        let (node, is_late) = (&mut self.nodes[endpoint], self.rng.random_bool(0.5));
        for item in if is_late { Vec::new() } else { node.pool.take_transactions() } {
            if !self.chain.is_valid(&item) {
                continue;
            }
            self.chain.include_transaction(&item, height);
            if let Some(&sequence) = self.sequences.get(&item.get_id()) {
                self.inversion_count +=
                    usize::from(self.last_sequences.insert(item.get_signer(), sequence) > Some(sequence));
                assert_eq!(self.resolutions.get(&item.get_id()), None, "it executes after its resolution");
                self.executed.push(item);
            }
        }
        let committed = node.subscriptions.extract_if(.., |id| self.chain.heights.contains_key(id));
        let confirmations = committed.map(|id| (id, ())).collect();
        node.height = height;
        self.send_response(Event::Confirmed { endpoint, confirmations });
        self.router.record_block_time(self.chain.time);
        self.send_response(Event::Certified { endpoint, height });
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
                Action::Send { endpoint, call, transactions } => {
                    self.transport.open_call(*call, transactions.len(), self.time);
                    *endpoint
                }
                Action::Probe(endpoint) | Action::FetchRegion(endpoint) => *endpoint,
                Action::Resolve { id, resolution, .. } => {
                    assert_eq!(self.resolutions.insert(*id, resolution.clone()), None);
                    continue;
                }
                Action::Watch(_) | Action::Activate { .. } => continue,
            };
            let arrival_time = self.time + self.rng.random_range(0..60);
            self.nodes[endpoint].requests.push_back((arrival_time, action));
        }
    }
}

/// Checks the order, and that each resolution is true. Returns how many transactions waited for the end of their window.
fn check_run(seed: u64, max_send_count: usize, refusal_kinds: &[ErrorKind]) -> usize {
    let order = Vec::from_iter(0..=seed as usize % 4);
    let names = Vec::from_iter(order.iter().map(usize::to_string));
    let config = ClientConfig { max_send_count, ..ClientConfig::default() };
    let mut model = Model {
        rng: StdRng::seed_from_u64(seed),
        router: Router::new(&names, &config, Duration::from_millis(BLOCK_INTERVAL)),
        time: 0,
        nodes: order.iter().map(|_| Node::default()).collect(),
        transport: Transport::default(),
        sessions: (0..SIGNER_COUNT).map(|index| create_session(PublicKey([7 + index; 32]), 0)).collect(),
        chain: Chain::default(),
        last_sequences: BTreeMap::new(),
        expiring_ids: BTreeSet::new(),
        executed: Vec::new(),
        resubmitted_ids: BTreeSet::new(),
        inversion_count: 0,
        sequences: BTreeMap::new(),
        resolutions: BTreeMap::new(),
    };
    let route = model.router.add_route(&order);
    while model.time < RUN_DURATION {
        model.time += STEP;
        model.chain.time = build_now(model.time).wall;
        if model.time < FAULT_DURATION && model.rng.random_bool(0.3) {
            model.submit_transaction(route);
        }
        for &endpoint in &order {
            if model.time >= FAULT_DURATION {
                model.nodes[endpoint].mode = Mode::Healthy;
            } else if model.rng.random_bool(0.007) {
                model.change_mode(endpoint, refusal_kinds);
            }
            model.run_node(endpoint);
        }
        model.run_router();
    }
    assert_eq!((model.inversion_count, model.resolutions.len()), (0, model.sequences.len()), "seed {seed}");
    for (id, resolution) in &model.resolutions {
        let is_false = matches!(resolution, Resolution::Refused(_)) && model.chain.heights.contains_key(id);
        // The client reports the refusal of a resubmission as unknown.
        assert!(
            !is_false || model.resubmitted_ids.contains(id),
            "seed {seed}: {id} is refused and has executed"
        );
    }
    model.resolutions.retain(|id, _| !model.expiring_ids.contains(id));
    model.resolutions.values().filter(|it| **it == Resolution::WindowEnded).count()
}

#[test]
fn order_holds_and_every_transaction_is_resent_until_it_has_an_outcome() {
    for seed in 0..200 {
        let kinds = [ErrorKind::RateLimited, ErrorKind::NodeBehind, ErrorKind::InternalError];
        assert_eq!(check_run(seed, usize::MAX, &kinds), 0, "seed {seed}");
    }
}

#[test]
fn order_holds_past_transactions_that_are_invalid_or_out_of_sends() {
    for seed in 0..200 {
        check_run(seed, 1 + seed as usize % 7, &[ErrorKind::RateLimited, ErrorKind::InvalidTransaction]);
    }
}
