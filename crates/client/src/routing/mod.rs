//! Decides which endpoint serves a client, when a transaction is resent, and when the client gives up.
//!
//! [`Router`] is synchronous and deterministic: events and time in, actions out. Its driver calls
//! [`Router::handle_timeout`] at [`Router::get_deadline`], drains [`Router::poll_action`] after each call, and
//! answers each `Send`, `Probe` and `FetchRegion` with exactly one event, within `request_timeout` once connected.
//!
//! A *route* is a list of endpoints in order of preference. Its *active* endpoint serves its submissions, reads
//! and streams.

mod health;
mod lag;
mod outbox;
mod overdue;
mod routes;
mod streams;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use jonquil_types::{Height, MonotonicTime, Now, Timestamp, Transaction, TransactionId};

pub use self::health::Fault;
use self::overdue::OverdueChecks;
use self::routes::Routes;
use self::streams::{Attempt, CallItem, Streams};
use crate::session::Session;
use crate::{ClientConfig, ClientError, Confirmation};

/// The resolution of every timeout but the coalescing interval.
const TICK_INTERVAL: Duration = Duration::from_millis(25);

/// Replies and confirmations are still taken for this many times `request_timeout` after a timeout. Without them, an
/// overload would leave transactions in doubt until their windows end.
pub const LINGER_FACTOR: u32 = 4;

/// An endpoint counts as draining for this long after [`Event::Draining`].
pub const DRAINING_DURATION: Duration = Duration::from_millis(100);

/// A position in the list of endpoints that the router was created with.
pub type EndpointIndex = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RouteId(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(u64);

/// A node's answer to one transaction of a call.
#[derive(Clone, Debug)]
pub enum Reply<C = Confirmation> {
    /// `was_pending` claims that the node already held the transaction.
    Pending { was_pending: bool },
    /// Verified.
    Confirmed(Height, C),
    /// After any error but `Rpc` and `Unreachable`, the node may have the transaction.
    Failed(ClientError),
}

/// `C` is a verified confirmation, which the router only passes on.
#[derive(Debug)]
pub enum Event<C = Confirmation> {
    /// A version 1 transaction, or one whose session is in another process. An unresolved transaction stays in its
    /// stream, and another route sends it once.
    Submitted {
        route: RouteId,
        transaction: Transaction,
    },
    /// The same for a transaction that `session` has signed.
    SubmittedInSession {
        route: RouteId,
        transaction: Transaction,
        session: Session,
    },
    /// `replies` has one element for each transaction of the call.
    Replied {
        call: CallId,
        replies: Vec<Reply<C>>,
    },
    /// The endpoint has shown the certificate of `height`, in a notification or an answer.
    Certified {
        endpoint: EndpointIndex,
        height: Height,
    },
    /// A certificate from any endpoint has proven receipts that `endpoint` sent.
    Confirmed {
        endpoint: EndpointIndex,
        confirmations: Vec<(TransactionId, C)>,
    },
    /// The endpoint has validly answered a read behind many others. The client's own backlog then explains a late probe.
    Draining(EndpointIndex),
    /// The endpoint has granted the latest `Action::Watch`.
    Watched(EndpointIndex),
    /// The endpoint now reaches a better node. `Fault::Disconnected` follows.
    BackendReplaced(EndpointIndex),
    /// The verified latest height of the endpoint.
    Probed {
        endpoint: EndpointIndex,
        result: Result<Height, ClientError>,
    },
    /// `None` if the endpoint did not answer.
    RegionFetched {
        endpoint: EndpointIndex,
        region: Option<String>,
    },
    Failed {
        endpoint: EndpointIndex,
        fault: Fault,
    },
    /// A read or a stream expects data from the route, until the matching `WaitEnded`.
    WaitStarted(RouteId),
    WaitEnded(RouteId),
}

#[derive(Debug)]
pub enum Action<C = Confirmation> {
    /// One `sendTransactions` call. The node must admit the calls to one endpoint in the order of these actions.
    Send {
        endpoint: EndpointIndex,
        call: CallId,
        /// With skips, each directly before its successor.
        transactions: Vec<Transaction>,
    },
    /// Fetch and verify the latest header, and keep the connection open.
    Probe(EndpointIndex),
    FetchRegion(EndpointIndex),
    /// Call `watchCertificates`. A failure needs no event.
    Watch(EndpointIndex),
    /// The route has a new active endpoint, to which its reads and streams move.
    Activate {
        route: RouteId,
        endpoint: EndpointIndex,
    },
    /// The router has forgotten the transaction.
    Resolve {
        id: TransactionId,
        resolution: Resolution<C>,
        accepted_at: Option<MonotonicTime>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution<C = Confirmation> {
    Confirmed(C),
    /// Every send has been answered with a refusal, or has not left the client.
    Refused(ClientError),
    /// Only the blocks of the validity window can show whether the transaction was included.
    WindowEnded,
    /// The transaction with this ID is confirmed, and follows in the same session. Only the blocks up to its own can
    /// show whether this one was included.
    Superseded(TransactionId),
}

struct Call {
    endpoint: EndpointIndex,
    /// One for each transaction.
    items: Vec<CallItem>,
    /// Empty once the call has started.
    transactions: Vec<Transaction>,
    byte_count: usize,
    purpose: CallPurpose,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CallPurpose {
    Submission,
    /// Copies of the overdue transactions that this endpoint had accepted.
    OverdueCheck(EndpointIndex),
    /// Copies to the endpoint that has accepted them: of what a removal waits for, or of what another node has refused.
    FeeCheck,
    /// Copies of the rest of a stream, after the check of its oldest transaction. Only a confirmation counts.
    Spread,
}

pub struct Router<C = Confirmation> {
    routes: Routes,
    streams: Streams<C>,
    checks: OverdueChecks,
    calls: BTreeMap<CallId, Call>,
    next_call: CallId,
    actions: VecDeque<Action<C>>,
    /// `None` while the client is idle.
    next_tick_at: Option<MonotonicTime>,
}

impl Call {
    fn new(endpoint: EndpointIndex) -> Self {
        Self {
            endpoint,
            items: Vec::new(),
            transactions: Vec::new(),
            byte_count: 0,
            purpose: CallPurpose::Submission,
        }
    }

    /// Pairs the attempts of the call with their `replies`.
    fn iter_attempts<'a, C>(
        &'a self,
        replies: &'a [Reply<C>],
    ) -> impl Iterator<Item = (Attempt, &'a Reply<C>)> {
        self.items.iter().zip(replies).filter_map(|(item, reply)| match item {
            CallItem::Attempt(attempt) => Some((*attempt, reply)),
            CallItem::Skip | CallItem::Predecessor(..) => None,
        })
    }
}

impl<C> Router<C> {
    /// `endpoint_names` appear in errors. `block_interval` is that of the genesis.
    pub fn new(endpoint_names: &[String], config: &ClientConfig, block_interval: Duration) -> Self {
        let config =
            ClientConfig { resend_timeout: config.scale_resend_timeout(block_interval), ..config.clone() };
        Self {
            routes: Routes::new(endpoint_names.len(), block_interval),
            streams: Streams::new(endpoint_names, &config),
            checks: OverdueChecks::new(endpoint_names.len(), config.resend_timeout, block_interval),
            calls: BTreeMap::new(),
            next_call: CallId(0),
            actions: VecDeque::new(),
            next_tick_at: None,
        }
    }

    /// Follows a parameter change. `config` is that of [`Self::new`].
    pub fn set_block_interval(&mut self, config: &ClientConfig, block_interval: Duration) {
        self.routes.set_block_interval(block_interval);
        let resend_timeout = config.scale_resend_timeout(block_interval);
        self.streams.set_resend_timeout(resend_timeout);
        self.checks.set_timing(resend_timeout, block_interval);
    }

    /// Takes the time of a verified header, which alone ends a window for a session. Call it with each
    /// [`Event::Certified`] and [`Event::Probed`].
    pub fn record_block_time(&mut self, block_time: Timestamp) {
        self.streams.record_block_time(block_time);
    }

    /// Returns the route with `order` as its preference. `order` must not be empty.
    pub fn add_route(&mut self, order: &[EndpointIndex]) -> RouteId {
        self.routes.add_route(order)
    }

    /// Returns the best endpoint of `route` that is not in `tried`. A suspended one is the last resort.
    pub fn select_endpoint(&self, route: RouteId, tried: &[EndpointIndex]) -> Option<EndpointIndex> {
        self.routes.select_endpoint(route, tried)
    }

    /// Whether `endpoint` answers, and has shown a certificate of at least `height`. No suspension ends in a stall.
    pub fn can_serve_height(&self, endpoint: EndpointIndex, height: Height) -> bool {
        self.routes.is_responsive(endpoint) && self.routes.get_height(endpoint) >= height.max(Height(1))
    }

    /// Returns the highest height that an available endpoint of `route` has shown.
    pub fn get_highest_height(&self, route: RouteId) -> Height {
        let heights = self.routes.iter_available(route).map(|endpoint| self.routes.get_height(endpoint));
        heights.max().unwrap_or_default()
    }

    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.next_tick_at.into_iter().chain(self.streams.get_flush_deadline()).min()
    }

    pub fn poll_action(&mut self) -> Option<Action<C>> {
        self.actions.pop_front().or_else(|| self.streams.poll_resolution())
    }

    pub fn handle_event(&mut self, event: Event<C>, now: Now) {
        let time = now.monotonic;
        self.next_tick_at.get_or_insert(time + TICK_INTERVAL);
        match event {
            Event::Submitted { route, transaction } => self.handle_submission(route, transaction, None, now),
            Event::SubmittedInSession { route, transaction, session } => {
                self.handle_submission(route, transaction, Some(session), now);
            }
            Event::Replied { call, replies } => self.handle_replies(call, replies, time),
            Event::Certified { endpoint, height } => self.routes.record_height(endpoint, height, time),
            Event::BackendReplaced(endpoint) => self.streams.allow_resends(endpoint),
            Event::Draining(endpoint) => self.routes.record_draining(endpoint, time),
            Event::Watched(endpoint) => self.routes.record_watch(endpoint, time),
            Event::Confirmed { endpoint, confirmations } => {
                self.checks.record_confirmations(endpoint, confirmations.len());
                for (id, confirmation) in confirmations {
                    self.streams.confirm_entry(id, confirmation, &mut self.routes, time);
                }
            }
            Event::Probed { endpoint, result } => self.routes.record_probe(endpoint, result, time),
            Event::RegionFetched { endpoint, region } => self.routes.record_region(endpoint, region, time),
            Event::Failed { endpoint, fault } => self.routes.record_fault(endpoint, fault, time),
            Event::WaitStarted(route) => self.routes.start_wait(route, time),
            Event::WaitEnded(route) => self.routes.end_wait(route, time),
        }
        self.apply_changes(time);
    }

    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        if self.next_tick_at.is_some_and(|time| time <= now) {
            self.streams.handle_tick(&mut self.routes, now);
            let is_in_use = self.routes.handle_tick(self.streams.needs_block_time(), now, &mut self.actions);
            self.apply_changes(now);
            let overdue_checks = self.checks.start_checks(&mut self.streams, &self.routes, now);
            for call in overdue_checks.into_iter().chain(self.streams.take_copy_calls()) {
                self.start_call(call);
            }
            self.next_tick_at = is_in_use.then_some(now + TICK_INTERVAL);
        }
        while let Some(call) = self.streams.build_call(self.next_call, &mut self.routes, now) {
            self.start_call(call);
        }
    }

    fn handle_submission(
        &mut self,
        route: RouteId,
        transaction: Transaction,
        session: Option<Session>,
        now: Now,
    ) {
        self.routes.record_submission(route);
        if let Some(attempt) = self.streams.create_parallel_attempt(route, transaction.get_id()) {
            let mut call = Call::new(self.routes.get_active(route));
            self.streams.add_to_call(attempt, &mut call, now.monotonic);
            self.start_call(call);
        } else {
            self.streams.add_transaction(route, transaction, session, &mut self.routes, now);
        }
    }

    fn start_call(&mut self, mut call: Call) {
        let transactions = std::mem::take(&mut call.transactions);
        self.actions.push_back(Action::Send { endpoint: call.endpoint, call: self.next_call, transactions });
        self.calls.insert(self.next_call, call);
        self.next_call.0 += 1;
    }

    fn handle_replies(&mut self, id: CallId, replies: Vec<Reply<C>>, now: MonotonicTime) {
        let Some(call) = self.calls.remove(&id) else { return };
        let get_fault = |reply: &Reply<C>| match reply {
            Reply::Failed(error) => Fault::from_error(error),
            _ => None,
        };
        if let Some(fault) = replies.iter().find_map(get_fault) {
            self.routes.record_fault(call.endpoint, fault, now);
        }
        self.checks.handle_replies(&call, &replies, &mut self.routes, now);
        self.streams.handle_replies(id, call, replies, &mut self.routes, now);
    }

    /// Lets the submissions, reads and streams follow what has happened to the endpoints.
    fn apply_changes(&mut self, now: MonotonicTime) {
        while let Some(endpoint) = self.streams.poll_loss() {
            self.checks.record_losses(endpoint, 1, &mut self.routes, now);
        }
        while let Some((endpoint, fault)) = self.routes.poll_fault() {
            self.streams.fail_over_streams(endpoint, fault, &self.routes, now);
        }
        while let Some((route, endpoint)) = self.routes.poll_activation() {
            self.actions.push_back(Action::Activate { route, endpoint });
        }
        self.streams.advance_streams(&mut self.routes, now);
    }
}
