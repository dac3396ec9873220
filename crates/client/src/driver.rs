//! Runs the [`Router`] on Tokio, with one timer for the client and one task for each call.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use jonquil_api::locks::Mutex;
use jonquil_types::{MonotonicTime, Now, Transaction, TransactionId};
use smallvec::SmallVec;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout_at};

use crate::client::Context;
use crate::connection::Purpose;
use crate::endpoint::Endpoint;
use crate::routing::{Action, CallId, EndpointIndex, Event, Reply, Resolution, RouteId, Router};
use crate::session::Session;
use crate::{Delivery, ErrorKind, FOREIGN_PREDECESSOR_ADVICE, SubmissionTrace};

/// A few such answers are usual when a restarted process submits its stored transactions.
const MISSING_PREDECESSOR_WARNING_COUNT: u32 = 8;

pub(crate) type Completion = (Resolution, SubmissionTrace);
type QueuedCall = (CallId, Vec<Transaction>);

pub(crate) struct Driver {
    /// The origin of `MonotonicTime`.
    started_at: Instant,
    state: Mutex<State>,
}

struct State {
    router: Router,
    waiters: HashMap<TransactionId, SmallVec<[oneshot::Sender<Completion>; 1]>>,
    /// The `PredecessorMissing` answers to each unresolved transaction whose session is in another process.
    missing_predecessor_counts: HashMap<TransactionId, u32>,
    /// The send window of the router bounds each queue.
    call_queues: HashMap<EndpointIndex, mpsc::UnboundedSender<QueuedCall>>,
    active_endpoints: HashMap<RouteId, watch::Sender<EndpointIndex>>,
    /// Its only receiver is the timer task.
    deadline: watch::Sender<Option<MonotonicTime>>,
}

/// Tells the router that a read or a stream expects data, until it is dropped.
pub(crate) struct WaitGuard<'a>(&'a Arc<Context>, RouteId);

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.handle_event(Event::WaitEnded(self.1));
    }
}

impl Driver {
    pub fn new(router: Router) -> Self {
        let state = State {
            router,
            waiters: HashMap::default(),
            missing_predecessor_counts: HashMap::default(),
            call_queues: HashMap::default(),
            active_endpoints: HashMap::default(),
            deadline: watch::Sender::new(None),
        };
        Self { started_at: Instant::now(), state: Mutex::new(state) }
    }

    /// Returns the route of `order`, and a receiver of its active endpoint.
    pub fn add_route(&self, order: &[EndpointIndex]) -> (RouteId, watch::Receiver<EndpointIndex>) {
        let mut state = self.state.lock();
        let id = state.router.add_route(order);
        let active = state.router.select_endpoint(id, &[]).expect("order is not empty");
        (id, state.active_endpoints.entry(id).or_insert_with(|| watch::Sender::new(active)).subscribe())
    }

    pub fn query_router<T>(&self, query: impl FnOnce(&Router) -> T) -> T {
        query(&self.state.lock().router)
    }

    pub fn is_unresolved(&self, id: TransactionId) -> bool {
        self.state.lock().waiters.contains_key(&id)
    }

    fn count_missing_predecessors(&self, transactions: &[Transaction], replies: &[Reply]) {
        for (transaction, reply) in transactions.iter().zip(replies) {
            if let Reply::Failed(error) = reply
                && error.get_rpc_error().is_some_and(|error| error.kind == ErrorKind::PredecessorMissing)
                && let Some(count) =
                    self.state.lock().missing_predecessor_counts.get_mut(&transaction.get_id())
            {
                *count += 1;
                if *count == MISSING_PREDECESSOR_WARNING_COUNT {
                    tracing::warn!(id = %transaction.get_id(), "a transaction waits: {FOREIGN_PREDECESSOR_ADVICE}");
                }
            }
        }
    }

    fn read_time(&self) -> MonotonicTime {
        MonotonicTime(0) + self.started_at.elapsed()
    }
}

fn convert_time(started_at: Instant, time: MonotonicTime) -> Instant {
    started_at + Duration::from_micros(time.0)
}

impl Context {
    pub fn handle_event(self: &Arc<Self>, event: Event) {
        self.handle_delivery(event, None);
    }

    /// Adds `delivery` to the trace of each submission that `event` resolves.
    pub fn handle_delivery(self: &Arc<Self>, event: Event, delivery: Option<Delivery>) {
        self.apply_event(&mut self.driver.state.lock(), event, delivery);
    }

    pub fn start_wait(self: &Arc<Self>, route: RouteId) -> WaitGuard<'_> {
        self.handle_event(Event::WaitStarted(route));
        WaitGuard(self, route)
    }

    pub fn start_submission(
        self: &Arc<Self>,
        route: RouteId,
        transaction: Transaction,
        session: Option<Session>,
    ) -> oneshot::Receiver<Completion> {
        let id = transaction.get_id();
        let is_foreign = session.is_none() && transaction.get_after().is_some();
        let event = match session {
            Some(session) => Event::SubmittedInSession { route, transaction, session },
            None => Event::Submitted { route, transaction },
        };
        let ((sender, receiver), mut state) = (oneshot::channel(), self.driver.state.lock());
        if is_foreign {
            state.missing_predecessor_counts.entry(id).or_default();
        }
        state.waiters.entry(id).or_default().push(sender);
        self.apply_event(&mut state, event, None);
        receiver
    }

    fn apply_event(self: &Arc<Self>, state: &mut State, event: Event, delivery: Option<Delivery>) {
        if matches!(event, Event::Certified { .. } | Event::Replied { .. }) {
            state.router.set_block_interval(&self.config, self.get_block_interval());
        }
        if matches!(event, Event::Certified { .. } | Event::Probed { .. } | Event::SubmittedInSession { .. })
            && let Some(latest) = self.chain.verifier.get_highest_header()
        {
            state.router.record_block_time(latest.header.time);
        }
        state.router.handle_event(
            event,
            Now { monotonic: self.driver.read_time(), wall: self.registration.clock.read_time() },
        );
        self.perform_actions(state, delivery);
    }

    fn perform_actions(self: &Arc<Self>, state: &mut State, delivery: Option<Delivery>) {
        while let Some(action) = state.router.poll_action() {
            self.perform_action(state, action, delivery);
        }
        let deadline = state.router.get_deadline();
        state.deadline.send_if_modified(|current| std::mem::replace(current, deadline) != deadline);
        // A read that is dropped outside a runtime gets here too.
        if state.deadline.is_closed()
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(run_timer(
                Arc::downgrade(self),
                self.driver.started_at,
                state.deadline.subscribe(),
            ));
        }
    }

    fn perform_action(self: &Arc<Self>, state: &mut State, action: Action, delivery: Option<Delivery>) {
        match action {
            Action::Resolve { id, resolution, accepted_at } => {
                let accepted_at = accepted_at.map(|time| convert_time(self.driver.started_at, time).into());
                let waiters = state.waiters.remove(&id).unwrap_or_default();
                let awaited_foreign_predecessor = state.missing_predecessor_counts.remove(&id) > Some(0);
                let trace = SubmissionTrace {
                    accepted_at,
                    delivery,
                    abandonment_reason: None,
                    awaited_foreign_predecessor,
                };
                let completions = std::iter::repeat_n((resolution, trace), waiters.len());
                waiters
                    .into_iter()
                    .zip(completions)
                    .for_each(|(waiter, completion)| _ = waiter.send(completion));
            }
            Action::Send { endpoint, call, transactions } => {
                if state.call_queues.get(&endpoint).is_none_or(|queue| queue.is_closed()) {
                    let (sender, receiver) = mpsc::unbounded_channel();
                    tokio::spawn(start_calls(Arc::downgrade(self), endpoint, receiver));
                    state.call_queues.insert(endpoint, sender);
                }
                _ = state.call_queues[&endpoint].send((call, transactions));
            }
            Action::Activate { route, endpoint } => _ = state.active_endpoints[&route].send_replace(endpoint),
            Action::Probe(index) => _ = tokio::spawn(probe_endpoint(self.get_endpoint(index))),
            Action::Watch(index) => _ = tokio::spawn(watch_endpoint(self.get_endpoint(index))),
            Action::FetchRegion(index) => _ = tokio::spawn(locate_endpoint(self.get_endpoint(index))),
        }
    }
}

async fn probe_endpoint(endpoint: Endpoint) {
    let header = endpoint.fetch_tip().await;
    let result = header.map(|header| header.get_height());
    endpoint.context.handle_event(Event::Probed { endpoint: endpoint.index, result });
}

async fn watch_endpoint(endpoint: Endpoint) {
    if endpoint.watch_certificates().await == Ok(true) {
        endpoint.context.handle_event(Event::Watched(endpoint.index));
    }
}

async fn locate_endpoint(endpoint: Endpoint) {
    let region = endpoint.fetch_region().await.ok();
    endpoint.context.handle_event(Event::RegionFetched { endpoint: endpoint.index, region });
}

/// Ends with the client.
async fn run_timer(
    context: Weak<Context>,
    started_at: Instant,
    mut deadlines: watch::Receiver<Option<MonotonicTime>>,
) {
    loop {
        let deadline = deadlines.borrow_and_update().map(|time| convert_time(started_at, time));
        match deadline {
            Some(deadline) if deadline <= Instant::now() => tokio::task::coop::consume_budget().await,
            Some(deadline) => _ = timeout_at(deadline, deadlines.changed()).await,
            None => _ = deadlines.changed().await,
        }
        let Some(context) = context.upgrade() else { return };
        let mut state = context.driver.state.lock();
        state.router.handle_timeout(context.driver.read_time());
        context.perform_actions(&mut state, None);
    }
}

/// Numbers the calls to one endpoint in order, and does not wait for their replies.
async fn start_calls(
    context: Weak<Context>,
    index: EndpointIndex,
    mut queue: mpsc::UnboundedReceiver<QueuedCall>,
) {
    while let Some(first) = queue.recv().await
        && let Some(context) = context.upgrade()
    {
        let connection = context.get_endpoint(index).get_connection(Purpose::Interactive).await;
        // The calls that have waited for the connection share its failure.
        for (call, transactions) in std::iter::successors(Some(first), |_| queue.try_recv().ok()) {
            let numbered =
                connection.clone().map(|it| (it.next_sequence.fetch_add(1, Ordering::Relaxed), it));
            let endpoint = context.get_endpoint(index);
            tokio::spawn(async move {
                let result = match numbered {
                    Ok((sequence, connection)) => {
                        endpoint.send_transactions(&connection, sequence, &transactions).await
                    }
                    Err(error) => Err(error),
                };
                let replies = result.unwrap_or_else(|error| vec![Reply::Failed(error); transactions.len()]);
                endpoint.context.driver.count_missing_predecessors(&transactions, &replies);
                endpoint.context.handle_event(Event::Replied { call, replies });
            });
        }
    }
}
