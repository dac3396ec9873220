//! A model of a chain and its nodes on virtual time, which drives one router.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use jonquil_client::routing::{Action, Event, Reply, Resolution, RouteId, Router};
use jonquil_client::session::Session;
use jonquil_client::{ClientConfig, ClientError, ErrorKind, build_default_window};
use jonquil_exchange::Payload;
use jonquil_types::{
    Height, MonotonicTime, Now, PublicKey, Signature, Timestamp, Transaction, TransactionId,
};

use crate::chain::{CANCEL, Chain, PAYMENT, Pool, admit_call, create_session};

pub const REGION_SIZE: usize = 5;
/// Round trips from the client to each region. Like all times here, they are in milliseconds.
const ROUND_TRIPS: [u64; 3] = [4, 92, 148];
const BLOCK_INTERVAL: u64 = 135;
const REQUEST_TIMEOUT: u64 = 1500;
const THROTTLING_PERIOD: u64 = 103;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Healthy,
    Frozen,
    /// Refuses connections.
    Down,
    /// Answers from its last height, and gossips nothing.
    Partitioned,
    /// As `Partitioned`, and refuses submissions.
    Stalled,
    /// Acknowledges submissions and discards them.
    Dropping,
    /// Sends no confirmation notification.
    Withholding,
    /// Answers every submission with `RateLimited`.
    Refusing,
    /// Answers every submission with `InvalidTransaction`.
    Invalidating,
    /// Answers every submission with this error.
    Failing(ErrorKind),
    /// Delays all that it sends by this time.
    Slow(u64),
    /// Answers at once, but executes each block this much later.
    Lagging(u64),
    /// Delays only its answers to submissions by this time.
    SlowAdmission(u64),
    /// Sends nothing for this time at the start of each `THROTTLING_PERIOD`.
    Throttled(u64),
}

pub struct Record {
    signer: PublicKey,
    pub sequence: u64,
    pub submitted_at: u64,
    gossiped_at: Option<u64>,
    subscribers: Vec<usize>,
    pub height: Option<Height>,
    /// With the time since the submission.
    pub resolution: Option<(Resolution<()>, u64)>,
}

enum Message {
    Request(Action<()>),
    Response(Event<()>),
    Executed { endpoint: usize, height: Height, confirmations: Vec<(TransactionId, ())> },
}

pub struct Network {
    router: Router<()>,
    routes: Vec<RouteId>,
    /// Maps an account to its route, modulo the number of routes.
    pub select_route: fn(u64) -> u64,
    /// Maps the sequence of a transaction to its account.
    pub select_account: fn(u64) -> u64,
    region_size: usize,
    block_interval: u64,
    pub time: u64,
    /// How far the clock of the client is ahead of the block time.
    pub clock_lead: u64,
    pub behaviors: Vec<Behavior>,
    /// It keeps answering a backlog of reads.
    pub draining_endpoint: Option<usize>,
    /// From the gossip of a transaction to the earliest block that includes it.
    pub commit_delay: u64,
    pub next_block_at: u64,
    /// New transactions that the nodes together admit per millisecond.
    pub capacity: usize,
    /// Whether the transaction with this sequence is a cancel. A healthy node admits it without credit.
    pub is_cancel: fn(u64) -> bool,
    /// Whether a healthy node answers the transaction with this sequence with `InvalidTransaction`.
    pub is_invalid: fn(u64) -> bool,
    admission_credit: usize,
    height: Height,
    node_heights: Vec<Height>,
    /// The time until which each node sends every certificate.
    watch_ends: Vec<u64>,
    /// Without it, the transactions are of version 1 and have no order.
    pub uses_sessions: bool,
    sessions: HashMap<PublicKey, Session>,
    chain: Chain,
    /// Gossip takes no time, so all nodes share it.
    pool: Pool,
    messages: BTreeMap<u64, Vec<Message>>,
    last_sequences: HashMap<PublicKey, u64>,
    pub records: HashMap<TransactionId, Record>,
    /// Without skips.
    pub send_count: usize,
    pub skip_count: usize,
    /// The endpoint of each call with transactions.
    pub send_endpoints: Vec<usize>,
    pub probe_count: usize,
    /// Commits that followed that of a later transaction of the same signer.
    pub reordered_count: usize,
    /// The time and the endpoint of each.
    pub activations: Vec<(u64, usize)>,
}

impl Network {
    /// The route lists the regions one after another.
    pub fn new() -> Self {
        Self::from_orders(&[Vec::from_iter(0..REGION_SIZE * ROUND_TRIPS.len())], BLOCK_INTERVAL)
    }

    /// Each of `orders` is a route that lists all endpoints. The signers are spread over the routes.
    pub fn from_orders(orders: &[Vec<usize>], block_interval: u64) -> Self {
        let endpoint_count = orders[0].len();
        let names = Vec::from_iter((0..endpoint_count).map(|index| index.to_string()));
        let mut router = Router::new(&names, &ClientConfig::default(), Duration::from_millis(block_interval));
        Self {
            routes: orders.iter().map(|order| router.add_route(order)).collect(),
            select_route: |account| account,
            select_account: |sequence| if sequence % 2 == 0 { sequence % 3 } else { sequence },
            region_size: endpoint_count / ROUND_TRIPS.len(),
            block_interval,
            router,
            time: 0,
            clock_lead: 0,
            behaviors: vec![Behavior::Healthy; endpoint_count],
            draining_endpoint: None,
            commit_delay: 350,
            next_block_at: 0,
            capacity: 1_000_000,
            is_cancel: |_| false,
            is_invalid: |_| false,
            admission_credit: 0,
            height: Height(0),
            node_heights: vec![Height(0); endpoint_count],
            watch_ends: vec![0; endpoint_count],
            uses_sessions: true,
            sessions: HashMap::new(),
            chain: Chain::default(),
            pool: Pool::default(),
            messages: BTreeMap::new(),
            last_sequences: HashMap::new(),
            records: HashMap::new(),
            send_count: 0,
            skip_count: 0,
            send_endpoints: Vec::new(),
            probe_count: 0,
            reordered_count: 0,
            activations: Vec::new(),
        }
    }

    /// Submits `rate` transactions per millisecond. Half are of three busy signers, and half of new ones.
    pub fn run_load(&mut self, duration: u64, rate: usize) {
        for _ in 0..duration {
            self.time += 1;
            self.admission_credit = (self.admission_credit + self.capacity).min(self.capacity * 20);
            (0..rate).for_each(|_| self.submit_transaction());
            if let Some(endpoint) = self.draining_endpoint {
                self.router.handle_event(Event::Draining(endpoint), self.get_now());
            }
            if self.time >= self.next_block_at {
                self.commit_block();
            }
            for message in self.messages.remove(&self.time).unwrap_or_default() {
                match message {
                    Message::Request(action) => self.answer_request(action),
                    Message::Response(event) => self.router.handle_event(event, self.get_now()),
                    Message::Executed { endpoint, height, confirmations } => {
                        self.publish_block(endpoint, height, confirmations)
                    }
                }
            }
            let now = self.get_now().monotonic;
            if self.router.get_deadline().is_some_and(|deadline| deadline <= now) {
                self.router.handle_timeout(now);
            }
            while let Some(action) = self.router.poll_action() {
                self.perform_action(action);
            }
        }
    }

    fn get_now(&self) -> Now {
        Now { monotonic: MonotonicTime(self.time * 1000), wall: Timestamp((1 << 50) + self.time * 1000) }
    }

    fn submit_transaction(&mut self) {
        let (sequence, now, mut signer) = (self.records.len() as u64, self.get_now(), PublicKey([7; 32]));
        let account = (self.select_account)(sequence);
        signer.0[..8].copy_from_slice(&account.to_le_bytes());
        let window = build_default_window(now.wall + Duration::from_micros(sequence));
        let (route, payload) = (
            self.routes[(self.select_route)(account) as usize % self.routes.len()],
            Payload::from(if (self.is_cancel)(sequence) { CANCEL } else { PAYMENT }),
        );
        let (id, event) = if self.uses_sessions {
            let session = self.sessions.entry(signer).or_insert_with(|| create_session(signer, 0)).clone();
            let transaction = session.sign_payload(&payload, window).unwrap();
            (transaction.get_id(), Event::SubmittedInSession { route, transaction, session })
        } else {
            let sign_message = |_: &[u8]| Signature([0; 64]);
            let transaction =
                Transaction::sign_externally(signer, sequence, window, &payload.to_bytes(), sign_message)
                    .unwrap();
            (transaction.get_id(), Event::Submitted { route, transaction })
        };
        let record = Record {
            signer,
            sequence,
            submitted_at: self.time,
            gossiped_at: None,
            subscribers: Vec::new(),
            height: None,
            resolution: None,
        };
        self.records.insert(id, record);
        self.router.handle_event(event, now);
    }

    fn commit_block(&mut self) {
        (self.height, self.next_block_at) = (self.height + 1, self.time + self.block_interval);
        self.chain.time = self.get_now().wall - Duration::from_millis(self.clock_lead);
        self.router.record_block_time(self.chain.time);
        let mut batches = vec![Vec::new(); self.behaviors.len()];
        for transaction in self.pool.take_transactions() {
            let id = transaction.get_id();
            let record = self.records.get_mut(&id);
            let is_ready =
                record.as_ref().is_none_or(|it| it.gossiped_at.unwrap() + self.commit_delay <= self.time);
            if self.chain.is_stale(&transaction) {
                continue;
            } else if !is_ready || !self.chain.is_valid(&transaction) {
                self.pool.insert_transaction(transaction);
                continue;
            }
            self.chain.include_transaction(&transaction, self.height);
            let Some(record) = record else { continue };
            record.height = Some(self.height);
            record.subscribers.iter().for_each(|&endpoint| batches[endpoint].push((id, ())));
            let previous = self.last_sequences.insert(record.signer, record.sequence);
            self.reordered_count += usize::from(self.uses_sessions && previous > Some(record.sequence));
        }
        for (endpoint, confirmations) in batches.into_iter().enumerate() {
            match self.behaviors[endpoint] {
                Behavior::Frozen | Behavior::Down | Behavior::Partitioned | Behavior::Stalled => {}
                Behavior::Lagging(lag) => {
                    let message = Message::Executed { endpoint, height: self.height, confirmations };
                    self.messages.entry(self.time + lag).or_default().push(message);
                }
                _ => self.publish_block(endpoint, self.height, confirmations),
            }
        }
    }

    fn publish_block(&mut self, endpoint: usize, height: Height, confirmations: Vec<(TransactionId, ())>) {
        self.node_heights[endpoint] = self.node_heights[endpoint].max(height);
        let has_confirmations =
            !confirmations.is_empty() && self.behaviors[endpoint] != Behavior::Withholding;
        if has_confirmations {
            self.send_response(endpoint, Event::Confirmed { endpoint, confirmations });
        }
        if has_confirmations || self.time < self.watch_ends[endpoint] {
            self.send_response(endpoint, Event::Certified { endpoint, height });
        }
    }

    fn perform_action(&mut self, action: Action<()>) {
        match action {
            Action::Send { endpoint, .. }
            | Action::Probe(endpoint)
            | Action::FetchRegion(endpoint)
            | Action::Watch(endpoint) => {
                let arrival_time = self.time + ROUND_TRIPS[endpoint / self.region_size] / 2;
                self.messages.entry(arrival_time).or_default().push(Message::Request(action));
            }
            Action::Activate { endpoint, .. } => self.activations.push((self.time, endpoint)),
            Action::Resolve { id, resolution, .. } => {
                let record = self.records.get_mut(&id).unwrap();
                assert_eq!(record.resolution.replace((resolution, self.time - record.submitted_at)), None);
            }
        }
    }

    fn send_response(&mut self, endpoint: usize, event: Event<()>) {
        let link_delay = ROUND_TRIPS[endpoint / self.region_size] / 2;
        let delay = match self.behaviors[endpoint] {
            Behavior::Frozen => REQUEST_TIMEOUT,
            Behavior::Slow(delay) => delay,
            Behavior::Throttled(pause) => pause.saturating_sub(self.time % THROTTLING_PERIOD) + link_delay,
            Behavior::SlowAdmission(delay) if matches!(event, Event::Replied { .. }) => delay,
            _ => link_delay,
        };
        self.messages.entry(self.time + delay).or_default().push(Message::Response(event));
    }

    fn check_responsive(&self, endpoint: usize) -> Result<(), ClientError> {
        match self.behaviors[endpoint] {
            Behavior::Frozen => {
                Err(ClientError::NoResponse { endpoint: String::new(), reason: String::new() })
            }
            Behavior::Down => {
                Err(ClientError::Unreachable { endpoint: String::new(), reason: String::new() })
            }
            _ => Ok(()),
        }
    }

    fn answer_request(&mut self, action: Action<()>) {
        match action {
            Action::Send { endpoint, call, transactions } => {
                let skip_count = transactions.iter().filter(|item| item.is_skip()).count();
                self.send_count += transactions.len() - skip_count;
                self.skip_count += skip_count;
                self.send_endpoints.push(endpoint);
                let replies = admit_call(transactions, |skip, item| {
                    self.admit_transaction(endpoint, skip, item).unwrap_or_else(Reply::Failed)
                });
                self.send_response(endpoint, Event::Replied { call, replies });
            }
            Action::Probe(endpoint) => {
                self.probe_count += 1;
                let result = self.check_responsive(endpoint).map(|()| self.node_heights[endpoint]);
                self.send_response(endpoint, Event::Probed { endpoint, result });
            }
            Action::FetchRegion(endpoint) => {
                let region =
                    self.check_responsive(endpoint).ok().map(|()| (endpoint / self.region_size).to_string());
                self.send_response(endpoint, Event::RegionFetched { endpoint, region });
            }
            Action::Watch(endpoint) => {
                if self.check_responsive(endpoint).is_ok() {
                    self.watch_ends[endpoint] = self.time + jonquil_api::WATCH_DURATION.as_millis() as u64;
                    self.send_response(endpoint, Event::Watched(endpoint));
                }
            }
            other => panic!("{other:?} is no request"),
        }
    }

    fn admit_transaction(
        &mut self,
        endpoint: usize,
        skip: Option<Transaction>,
        transaction: Transaction,
    ) -> Result<Reply<()>, ClientError> {
        self.check_responsive(endpoint)?;
        let build_refusal =
            |kind: ErrorKind| Err(ClientError::Rpc { endpoint: String::new(), error: kind.with_message("") });
        let record = self.records.get_mut(&transaction.get_id()).unwrap();
        let cost = usize::from(!(self.is_cancel)(record.sequence));
        let was_pending = record.gossiped_at.is_some();
        match (self.behaviors[endpoint], record.height) {
            (Behavior::Stalled, _) => return build_refusal(ErrorKind::ChainStalled),
            (Behavior::Invalidating, _) => return build_refusal(ErrorKind::InvalidTransaction),
            (Behavior::Failing(kind), _) => return build_refusal(kind),
            (Behavior::Refusing, _) => return build_refusal(ErrorKind::RateLimited),
            (Behavior::Partitioned | Behavior::Dropping, _) => {
                return Ok(Reply::Pending { was_pending: false });
            }
            _ if (self.is_invalid)(record.sequence) => return build_refusal(ErrorKind::InvalidTransaction),
            (_, Some(height)) => return Ok(Reply::Confirmed(height, ())),
            _ if !was_pending && self.admission_credit < cost => {
                return build_refusal(ErrorKind::RateLimited);
            }
            _ => {}
        }
        if let Err(kind) = self.pool.admit_transaction(&self.chain, skip, transaction) {
            return build_refusal(kind);
        } else if !was_pending {
            (record.gossiped_at, self.admission_credit) = (Some(self.time), self.admission_credit - cost);
        }
        record.subscribers.push(endpoint);
        Ok(Reply::Pending { was_pending })
    }
}
