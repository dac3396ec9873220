//! The client machine of one region: the library's router, with the load driver's failover orders. It has
//! unlimited cores, and a connection takes no time to open.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jonquil_client::routing::{
    Action, CallId, EndpointIndex, Event, Fault, LINGER_FACTOR, Reply, Resolution, RouteId, Router,
};
use jonquil_client::{ClientConfig, ClientError};
use jonquil_mempool::Inserted;
use jonquil_rpc::{Refusal, RefusalMeaning};
use jonquil_types::{BlockId, Height, MonotonicTime, TransactionId};
use jonquil_workload::report::{OutcomeTallies, RequestKey};
use jonquil_workload::{Request, RequestContent, build_failover_order};

use super::environment::{Environment, read_clock};
use super::load::LOAD_START;
use super::packet::{Calls, Outbox, Packet, Payload, RequestId, Response, TransactionIndex};
use crate::simulator::scheduler::TaskQueue;

enum Task {
    Request(Request),
    Response(EndpointIndex, Response),
    Flush(EndpointIndex),
    /// Ignored if the call is answered.
    Timeout(RequestId),
    /// Suspends the endpoint of an unanswered submission, whose reply still counts until its `Timeout`.
    LateReply(RequestId),
}

/// What an unanswered call is for.
enum Purpose {
    Send { call: CallId, transaction_count: usize },
    Probe,
    FetchRegion,
    Watch,
    Read(Read),
}

struct Read {
    key: RequestKey,
    route: RouteId,
    tried_endpoints: Vec<EndpointIndex>,
}

#[derive(Default)]
struct Connection {
    region_name: String,
    unsent_calls: Option<Calls>,
    next_flush_at: MonotonicTime,
    /// The notifications of one connection are verified serially.
    verified_at: MonotonicTime,
}

pub(super) struct Client {
    region: usize,
    config: ClientConfig,
    router: Router<()>,
    /// One route for each endpoint of the region.
    routes: Vec<RouteId>,
    connections: Vec<Connection>,
    calls: BTreeMap<RequestId, (EndpointIndex, Purpose)>,
    next_request_id: RequestId,
    submissions: foldhash::HashMap<TransactionId, RequestKey>,
    unproven_receipts: BTreeMap<BlockId, Vec<(EndpointIndex, Vec<TransactionIndex>)>>,
    certified_ids: BTreeSet<BlockId>,
    tasks: TaskQueue<Task>,
    now: MonotonicTime,
    outbox: Outbox,
}

fn to_run_micros(time: MonotonicTime) -> u64 {
    (time - LOAD_START).as_micros() as u64
}

fn convert_result(result: Result<Inserted, Refusal>) -> Reply<()> {
    match result {
        Ok(inserted) => Reply::Pending { was_pending: inserted == Inserted::AlreadyPending },
        Err(refusal) => {
            Reply::Failed(ClientError::Rpc { endpoint: String::new(), error: refusal.to_error() })
        }
    }
}

impl Client {
    pub fn new(region: usize, environment: &Environment) -> Self {
        let (genesis, config) = (&environment.genesis, ClientConfig::default());
        let groups = genesis.validators.group_by_region();
        let mut groups: Vec<Vec<_>> =
            groups.iter().map(|group| group.iter().map(|index| index.to_usize()).collect()).collect();
        groups.sort_by_key(|group| environment.delays[region][environment.regions[group[0]]]);
        let groups: Vec<_> = groups.iter().map(Vec::as_slice).collect();
        let names: Vec<_> =
            genesis.validators.as_slice().iter().map(|validator| validator.name.clone()).collect();
        let mut router = Router::new(&names, &config, genesis.block_interval);
        let orders = (0..groups[0].len()).map(|position| build_failover_order(&groups, position));
        Self {
            region,
            config,
            routes: orders.map(|order| router.add_route(&order)).collect(),
            router,
            connections: environment
                .regions
                .iter()
                .map(|region| Connection {
                    region_name: environment.region_names[*region].clone(),
                    ..Connection::default()
                })
                .collect(),
            calls: BTreeMap::new(),
            next_request_id: 0,
            submissions: Default::default(),
            unproven_receipts: BTreeMap::new(),
            certified_ids: BTreeSet::new(),
            tasks: TaskQueue::default(),
            now: MonotonicTime(0),
            outbox: Outbox::new(),
        }
    }

    pub fn add_request(&mut self, time: MonotonicTime, request: Request) {
        self.tasks.push_task(time, Task::Request(request));
    }

    pub fn add_response(
        &mut self,
        mut time: MonotonicTime,
        from: EndpointIndex,
        response: Response,
        environment: &Environment,
    ) {
        let receipt_count = match &response {
            Response::Confirmations(_, indexes) | Response::UnprovenReceipts(_, indexes) => {
                Some(indexes.len())
            }
            Response::Certificate(..) => Some(0),
            Response::Admission(..) | Response::Answers(..) => None,
        };
        if let Some(count) = receipt_count {
            let (costs, verified_at) = (&environment.costs, &mut self.connections[from].verified_at);
            let delay = costs.notification_delay + count as f64 * costs.confirmation_delay;
            time = time.max(*verified_at) + Duration::from_micros(delay as u64);
            *verified_at = time;
        }
        self.tasks.push_task(time, Task::Response(from, response));
    }

    /// Handles the events before `end`.
    pub fn run_until(
        &mut self,
        end: MonotonicTime,
        environment: &Environment,
        tallies: &mut OutcomeTallies,
    ) -> Outbox {
        loop {
            let deadline = self.router.get_deadline().map_or(end, |deadline| deadline.clamp(self.now, end));
            if self.tasks.get_next_time().is_some_and(|time| time < deadline)
                && let Some((time, task)) = self.tasks.pop_task()
            {
                self.now = time;
                match task {
                    Task::Request(request) => self.send_request(request, tallies),
                    Task::Response(endpoint, response) => {
                        self.handle_response(endpoint, response, environment, tallies)
                    }
                    Task::Flush(endpoint) => self.flush_calls(endpoint, environment),
                    Task::Timeout(id) => self.fail_call(id),
                    Task::LateReply(id) => {
                        if let Some(&(endpoint, _)) = self.calls.get(&id) {
                            self.handle_event(Event::Failed { endpoint, fault: Fault::Unresponsive });
                        }
                    }
                }
            } else if deadline < end {
                self.now = deadline;
                self.router.handle_timeout(deadline);
            } else {
                return std::mem::take(&mut self.outbox);
            }
            while let Some(action) = self.router.poll_action() {
                self.perform_action(action, tallies);
            }
        }
    }

    fn handle_event(&mut self, event: Event<()>) {
        self.router.handle_event(event, read_clock(self.now));
    }

    fn send_request(&mut self, Request { key, endpoint, content }: Request, tallies: &mut OutcomeTallies) {
        let route = self.routes[endpoint as usize % self.routes.len()];
        if let RequestContent::Transaction(transaction) = content {
            tallies.record_send(key, key.at_us, Some(transaction.get_size()));
            self.submissions.insert(transaction.get_id(), key);
            self.handle_event(Event::Submitted { route, transaction });
        } else {
            tallies.record_send(key, key.at_us, None);
            self.handle_event(Event::WaitStarted(route));
            self.send_read(Read { key, route, tried_endpoints: Vec::new() });
        }
    }

    fn send_read(&mut self, mut read: Read) {
        match self.router.select_endpoint(read.route, &read.tried_endpoints) {
            Some(endpoint) if read.tried_endpoints.len() < self.config.max_read_attempt_count => {
                read.tried_endpoints.push(endpoint);
                self.send_query(endpoint, Purpose::Read(read));
            }
            _ => self.handle_event(Event::WaitEnded(read.route)),
        }
    }

    fn send_query(&mut self, endpoint: EndpointIndex, purpose: Purpose) {
        let is_watch = matches!(purpose, Purpose::Watch);
        let (id, connection) = (self.start_call(endpoint, purpose), &mut self.connections[endpoint]);
        if connection.unsent_calls.is_none() {
            self.tasks.push_task(self.now.max(connection.next_flush_at), Task::Flush(endpoint));
        }
        let calls = connection.unsent_calls.get_or_insert_default();
        calls.queries.push(id);
        calls.has_watch |= is_watch;
    }

    fn start_call(&mut self, endpoint: EndpointIndex, purpose: Purpose) -> RequestId {
        self.next_request_id += 1;
        let mut deadline = self.now + self.config.request_timeout;
        if let Purpose::Send { .. } = purpose {
            self.tasks.push_task(deadline, Task::LateReply(self.next_request_id));
            deadline = deadline + self.config.request_timeout * LINGER_FACTOR;
        }
        self.calls.insert(self.next_request_id, (endpoint, purpose));
        self.tasks.push_task(deadline, Task::Timeout(self.next_request_id));
        self.next_request_id
    }

    fn flush_calls(&mut self, to: EndpointIndex, environment: &Environment) {
        let Some(calls) = self.connections[to].unsent_calls.take() else { return };
        self.connections[to].next_flush_at = self.now + self.config.coalescing_interval;
        let indexes = calls.submissions.iter().flat_map(|(_, indexes)| indexes);
        let byte_count: usize = indexes.map(|index| environment.transactions[*index].get_size()).sum();
        // Base64 adds a third.
        let packet =
            Packet { from: self.region, to, byte_count: byte_count * 4 / 3, payload: Payload::Calls(calls) };
        self.outbox.push((self.now + environment.delays[self.region][environment.regions[to]], packet));
    }

    fn perform_action(&mut self, action: Action<()>, tallies: &mut OutcomeTallies) {
        match action {
            Action::Send { endpoint, call, transactions } => {
                let id =
                    self.start_call(endpoint, Purpose::Send { call, transaction_count: transactions.len() });
                let indexes =
                    transactions.iter().map(|transaction| transaction.get_nonce() as usize).collect();
                self.connections[endpoint]
                    .unsent_calls
                    .get_or_insert_default()
                    .submissions
                    .push((id, indexes));
                // The router has already waited for the coalescing interval.
                self.tasks.push_task(self.now, Task::Flush(endpoint));
            }
            Action::Probe(endpoint) => self.send_query(endpoint, Purpose::Probe),
            Action::FetchRegion(endpoint) => self.send_query(endpoint, Purpose::FetchRegion),
            Action::Watch(endpoint) => self.send_query(endpoint, Purpose::Watch),
            Action::Activate { route, .. } => {
                let is_moved = |_: &_, call: &mut (_, Purpose)| matches!(&call.1, Purpose::Read(read) if read.route == route);
                for (_, (_, purpose)) in Vec::from_iter(self.calls.extract_if(.., is_moved)) {
                    if let Purpose::Read(read) = purpose {
                        self.send_read(read);
                    }
                }
            }
            Action::Resolve { id, resolution, accepted_at } => {
                let key = self.submissions.remove(&id).expect("the router resolves each submission once");
                let time_us = to_run_micros(self.now);
                if let Some(time) =
                    accepted_at.or((resolution != Resolution::WindowEnded).then_some(self.now))
                {
                    tallies.record_decision(key, to_run_micros(time));
                }
                match resolution {
                    Resolution::Confirmed(()) => tallies.record_confirmation(key, time_us, false),
                    Resolution::Refused(error) => {
                        tallies.record_refusal(key, time_us);
                        tallies.count_error("refused", &error);
                    }
                    Resolution::WindowEnded | Resolution::Superseded(_) => {
                        tallies.count_cause("unknown outcome: the validity window ended".into())
                    }
                }
            }
        }
    }

    fn handle_response(
        &mut self,
        endpoint: EndpointIndex,
        response: Response,
        environment: &Environment,
        tallies: &mut OutcomeTallies,
    ) {
        match response {
            Response::Admission(id, results) => {
                if let Some((_, Purpose::Send { call, .. })) = self.calls.remove(&id) {
                    self.handle_event(Event::Replied {
                        call,
                        replies: results.into_iter().map(convert_result).collect(),
                    });
                }
            }
            Response::Confirmations(height, indexes) => {
                self.confirm_transactions(endpoint, &indexes, environment);
                self.handle_event(Event::Certified { endpoint, height });
            }
            Response::UnprovenReceipts(id, indexes) if self.certified_ids.contains(&id) => {
                self.confirm_transactions(endpoint, &indexes, environment)
            }
            Response::UnprovenReceipts(id, indexes) => {
                self.unproven_receipts.entry(id).or_default().push((endpoint, indexes))
            }
            Response::Certificate(height, id) => {
                self.certified_ids.insert(id);
                for (source, indexes) in self.unproven_receipts.remove(&id).unwrap_or_default() {
                    self.confirm_transactions(source, &indexes, environment);
                }
                self.handle_event(Event::Certified { endpoint, height });
            }
            Response::Answers(height, ids) => {
                ids.into_iter().for_each(|id| self.complete_query(id, height, tallies))
            }
        }
    }

    fn confirm_transactions(
        &mut self,
        endpoint: EndpointIndex,
        indexes: &[TransactionIndex],
        environment: &Environment,
    ) {
        let confirmations =
            indexes.iter().map(|index| (environment.transactions[*index].get_id(), ())).collect();
        self.handle_event(Event::Confirmed { endpoint, confirmations });
    }

    fn complete_query(&mut self, id: RequestId, height: Height, tallies: &mut OutcomeTallies) {
        let Some((endpoint, purpose)) = self.calls.remove(&id) else { return };
        let event = match purpose {
            Purpose::Send { .. } => unreachable!("a send is answered by Response::Admission"),
            Purpose::Watch => Event::Watched(endpoint),
            Purpose::Probe => Event::Probed { endpoint, result: Ok(height) },
            Purpose::FetchRegion => Event::RegionFetched {
                endpoint,
                region: Some(self.connections[endpoint].region_name.clone()),
            },
            Purpose::Read(read) => {
                tallies.record_read(read.key, to_run_micros(self.now));
                self.handle_event(Event::Certified { endpoint, height });
                Event::WaitEnded(read.route)
            }
        };
        self.handle_event(event);
    }

    fn fail_call(&mut self, id: RequestId) {
        let Some((endpoint, purpose)) = self.calls.remove(&id) else { return };
        self.handle_event(Event::Failed { endpoint, fault: Fault::Unresponsive });
        let error = ClientError::NoResponse { endpoint: String::new(), reason: "request timeout".into() };
        let event = match purpose {
            Purpose::Send { call, transaction_count } => {
                Event::Replied { call, replies: vec![Reply::Failed(error); transaction_count] }
            }
            Purpose::Probe => Event::Probed { endpoint, result: Err(error) },
            Purpose::FetchRegion => Event::RegionFetched { endpoint, region: None },
            Purpose::Watch => return,
            Purpose::Read(read) => return self.send_read(read),
        };
        self.handle_event(event);
    }
}
