//! One signer's order under random refusals, pauses, crashes and lost replies. Times are in milliseconds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use jonquil_client::routing::{Action, Event, Fault, Reply, Resolution, RouteId, Router};
use jonquil_client::{ClientConfig, ErrorKind, build_default_window};
use jonquil_exchange::{Operation, Payload};
use jonquil_types::{Height, PredecessorId, PublicKey, Signature, Transaction, TransactionId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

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
    accepted_nonces: BTreeSet<u64>,
    chain_sums: BTreeSet<(u64, u64)>,
    /// In the order of acceptance.
    ungossiped: Vec<Transaction>,
    subscriptions: BTreeMap<u64, TransactionId>,
    height: Height,
}

/// The nonces count the submissions of all signers.
struct Model {
    rng: StdRng,
    router: Router<()>,
    time: u64,
    nodes: Vec<Node>,
    transport: Transport,
    heights: BTreeMap<u64, Height>,
    last_nonces: BTreeMap<PublicKey, u64>,
    /// Those that a node has refused as invalid, and those of them that a cancel was then sent past.
    invalid_nonces: BTreeSet<(PublicKey, u64)>,
    passed_nonces: BTreeSet<u64>,
    /// Those that are post-dated or short-lived, and may therefore end with their windows.
    expiring_nonces: BTreeSet<u64>,
    executed: Vec<Transaction>,
    resubmitted_nonces: BTreeSet<u64>,
    inversion_count: usize,
    nonces: BTreeMap<TransactionId, u64>,
    resolutions: BTreeMap<u64, Resolution<()>>,
}

impl Model {
    fn send_response(&mut self, event: Event<()>) {
        let delay = STEP * self.rng.random_range(1..20);
        self.transport.schedule_response(event, self.time + delay);
    }

    fn submit_transaction(&mut self, route: RouteId) {
        let (nonce, now) = (self.nonces.len() as u64, build_now(self.time));
        let (mut window, mut payload) = (build_default_window(now.wall), Vec::new());
        match self.rng.random_range(0..50) {
            0 if !self.executed.is_empty() => {
                let transaction = self.executed[self.rng.random_range(0..self.executed.len())].clone();
                self.resolutions.remove(&transaction.get_nonce());
                self.resubmitted_nonces.insert(transaction.get_nonce());
                return self.router.handle_event(Event::Submitted { route, transaction }, now);
            }
            1 => window.expires_at = now.wall + Duration::from_millis(self.rng.random_range(1..1000)),
            // It never executes, because its window lies between two blocks.
            2 => {
                let delay = 20_001 - self.time % BLOCK_INTERVAL;
                window.valid_from = now.wall + Duration::from_millis(delay);
                window.expires_at = window.valid_from + Duration::from_millis(1);
            }
            3..10 => {
                payload = Payload::from(Operation::CancelAll { market: None, from_order_id: 0 }).to_bytes()
            }
            _ => {}
        }
        self.expiring_nonces.extend((window != build_default_window(now.wall)).then_some(nonce));
        let signer = PublicKey([7 + self.rng.random_range(0..SIGNER_COUNT); 32]);
        let transaction =
            Transaction::sign_externally(signer, nonce, window, &payload, |_| Signature([0; 64])).unwrap();
        self.nonces.insert(transaction.get_id(), nonce);
        self.router.handle_event(Event::Submitted { route, transaction }, now);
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
        item: Transaction,
        predecessor: Option<PredecessorId>,
    ) -> Reply<()> {
        let wall = build_now(self.time).wall;
        let (node, nonce) = (&mut self.nodes[endpoint], item.get_nonce());
        let was_pending = node.accepted_nonces.contains(&nonce);
        let has_predecessor = predecessor.is_none_or(|it| {
            (node.accepted_nonces.contains(&it.nonce) || self.heights.contains_key(&it.nonce))
                && it.chain_sum.is_none_or(|sum| node.chain_sums.contains(&(it.nonce, sum)))
        });
        node.chain_sums
            .extend(predecessor.filter(|_| has_predecessor).map(|it| (nonce, it.compute_chain_sum())));
        if let Some(height) = self.heights.get(&nonce) {
            return Reply::Confirmed(*height, ());
        } else if item.get_window().expires_at <= wall {
            return build_refusal(ErrorKind::InvalidTransaction);
        } else if let Mode::Refusing(kind, probability) = node.mode
            && !was_pending
            && match kind {
                // A lack of funds concerns all of a call but its cancels.
                ErrorKind::InvalidTransaction => item.get_payload().is_empty(),
                _ => self.rng.random_bool(probability),
            }
        {
            self.invalid_nonces
                .extend((kind == ErrorKind::InvalidTransaction).then_some((item.get_signer(), nonce)));
            return build_refusal(kind);
        } else if !was_pending && !has_predecessor {
            return build_refusal(ErrorKind::PredecessorMissing);
        }
        node.accepted_nonces.insert(nonce);
        node.subscriptions.insert(nonce, item.get_id());
        node.ungossiped.push(item);
        Reply::Pending { was_pending }
    }

    fn answer_request(&mut self, endpoint: usize, request: Action<()>) {
        let is_up = self.nodes[endpoint].mode != Mode::Down;
        let response = match request {
            Action::Send { call, transactions, predecessors, .. } if is_up => {
                let items = transactions.into_iter().zip(predecessors);
                let replies = items.map(|(item, it)| self.admit_transaction(endpoint, item, it)).collect();
                if self.time < FAULT_DURATION && self.rng.random_bool(0.01) {
                    return;
                }
                Some(Event::Replied { call, replies })
            }
            request => build_response(endpoint, is_up.then_some(self.nodes[endpoint].height), request),
        };
        response.into_iter().for_each(|event| self.send_response(event));
    }

    /// The transactions of a node execute in its order, and those of different nodes in any.
    fn commit_transactions(&mut self, endpoint: usize) {
        let (height, wall) = (Height(self.time / BLOCK_INTERVAL), build_now(self.time).wall);
        let (node, is_late) = (&mut self.nodes[endpoint], self.rng.random_bool(0.5));
        for item in node.ungossiped.extract_if(.., |_| !is_late) {
            if !self.heights.contains_key(&item.get_nonce()) && item.get_window().contains_time(wall) {
                self.heights.insert(item.get_nonce(), height);
                let (nonce, last_nonce) =
                    (item.get_nonce(), self.last_nonces.entry(item.get_signer()).or_default());
                self.inversion_count +=
                    usize::from(*last_nonce > nonce && !self.passed_nonces.contains(&nonce));
                *last_nonce = nonce.max(*last_nonce);
                self.executed.push(item);
            }
        }
        let committed = node.subscriptions.extract_if(.., |nonce, _| self.heights.contains_key(nonce));
        let confirmations = committed.map(|(_, id)| (id, ())).collect();
        node.height = height;
        self.send_response(Event::Confirmed { endpoint, confirmations });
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
                Action::Send { endpoint, call, transactions, predecessors } => {
                    for (item, predecessor) in transactions.iter().zip(predecessors) {
                        let (signer, first_nonce) =
                            (item.get_signer(), predecessor.map_or(0, |it| it.nonce + 1));
                        if !item.get_payload().is_empty() && first_nonce < item.get_nonce() {
                            let passed =
                                self.invalid_nonces.range((signer, first_nonce)..(signer, item.get_nonce()));
                            self.passed_nonces.extend(passed.map(|(_, nonce)| nonce));
                        }
                    }
                    self.transport.open_call(*call, transactions.len(), self.time);
                    *endpoint
                }
                Action::Probe(endpoint) | Action::FetchRegion(endpoint) => *endpoint,
                Action::Resolve { id, resolution, .. } => {
                    assert_eq!(self.resolutions.insert(self.nonces[id], resolution.clone()), None);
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
        heights: BTreeMap::new(),
        last_nonces: BTreeMap::new(),
        invalid_nonces: BTreeSet::new(),
        passed_nonces: BTreeSet::new(),
        expiring_nonces: BTreeSet::new(),
        executed: Vec::new(),
        resubmitted_nonces: BTreeSet::new(),
        inversion_count: 0,
        nonces: BTreeMap::new(),
        resolutions: BTreeMap::new(),
    };
    let route = model.router.add_route(&order);
    while model.time < RUN_DURATION {
        model.time += STEP;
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
    assert_eq!((model.inversion_count, model.resolutions.len()), (0, model.nonces.len()), "seed {seed}");
    for (nonce, resolution) in &model.resolutions {
        let is_false = matches!(resolution, Resolution::Refused(_)) && model.heights.contains_key(nonce);
        // The client reports the refusal of a resubmission as unknown.
        assert!(
            !is_false || model.resubmitted_nonces.contains(nonce),
            "seed {seed}: nonce {nonce} is refused and has executed"
        );
    }
    model.resolutions.retain(|nonce, _| !model.expiring_nonces.contains(nonce));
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
