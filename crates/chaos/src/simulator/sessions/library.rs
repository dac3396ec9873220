//! Drives the production router of one client process, as the library's Tokio driver does. The checker compares the
//! answers with the reference chain, in place of their proofs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jonquil_api::{
    Base64, ConfirmationBatch, ErrorKind, RpcError, SubmissionResult, TransactionResult, TransactionStatus,
    methods,
};
use jonquil_client::routing::{Action, CallId, Event, Fault, Reply, Resolution, RouteId, Router};
use jonquil_client::{ClientConfig, ClientError};
use jonquil_types::{Height, MonotonicTime, Now, Timestamp, Transaction, TransactionId};
use serde::Deserialize;
use serde_json::{Value, json};

use super::defects::SecondSignatures;
use super::endpoint::Endpoint;
use super::link::Link;
use super::{Context, Tasks, is_removal};
use crate::simulator::violation::{Checked, require};

const DISCONNECTION_INTERVAL: Duration = Duration::from_secs(8);

pub(super) struct Library {
    /// A confirmation is the height of its block.
    router: Router<Height>,
    pub routes: Vec<RouteId>,
    /// The signing time of the process, or its system clock while that is unverified.
    pub wall: Timestamp,
    /// The time of the highest block that an endpoint has shown.
    pub block_time: Timestamp,
    /// What an endpoint has answered with `pending`.
    pub accepted_ids: BTreeSet<TransactionId>,
    /// The endpoints that have called each removal invalid, and how many of them let a successor pass it.
    invalid_endpoints: BTreeMap<TransactionId, BTreeSet<usize>>,
    required_verdict_count: usize,
    /// By endpoint, each with its next `sequence`.
    links: BTreeMap<usize, (Link, u64)>,
    /// The client has closed these, but their requests still arrive.
    closed_links: Vec<Link>,
    calls: BTreeMap<u64, OpenCall>,
    last_request_id: u64,
    second_signatures: Option<SecondSignatures>,
}

struct OpenCall {
    endpoint: usize,
    deadline: MonotonicTime,
    purpose: Purpose,
}

enum Purpose {
    Subscription,
    Submission(CallId, Vec<Transaction>),
    Probe,
    Watch,
}

fn decode_json<'a, T: Deserialize<'a>>(value: &'a Value) -> T {
    T::deserialize(value).unwrap_or_else(|error| panic!("the server sent {value}: {error}"))
}

fn convert_result(
    result: SubmissionResult,
    endpoint: usize,
    context: &mut Context<'_>,
) -> Checked<Reply<Height>> {
    let TransactionResult { id, status, height, was_pending, .. } = match result {
        SubmissionResult::Result(result) => result,
        SubmissionResult::Error(error) => {
            context.count_effect(&format!("{:?}", error.kind));
            return Ok(Reply::Failed(ClientError::Rpc { endpoint: endpoint.to_string(), error }));
        }
    };
    let (inclusion_height, is_confirmed) =
        (context.checker.get_inclusion_height(id), status == TransactionStatus::Confirmed);
    require!(
        inclusion_height.filter(|it| *it <= height) == is_confirmed.then_some(height)
            || context.history.has_byzantine_receiver(id) && !is_confirmed,
        WrongOutcome,
        "endpoint {endpoint} calls {id:?} {status:?} at height {height}, but its block is {inclusion_height:?}"
    );
    Ok(if is_confirmed { Reply::Confirmed(height, height) } else { Reply::Pending { was_pending } })
}

impl Library {
    /// Each of `route_orders` lists indexes below `endpoint_count`.
    pub fn new(
        endpoint_count: usize,
        route_orders: &[Vec<usize>],
        block_interval: Duration,
        second_signatures: Option<SecondSignatures>,
    ) -> Self {
        let names = Vec::from_iter((0..endpoint_count).map(|index| index.to_string()));
        let mut router = Router::new(&names, &ClientConfig::default(), block_interval);
        Self {
            routes: route_orders.iter().map(|order| router.add_route(order)).collect(),
            router,
            wall: Timestamp(0),
            block_time: Timestamp(0),
            accepted_ids: BTreeSet::new(),
            invalid_endpoints: BTreeMap::new(),
            required_verdict_count: route_orders
                .iter()
                .map(Vec::len)
                .fold(ClientConfig::default().max_refusal_count, usize::min),
            links: BTreeMap::new(),
            closed_links: Vec::new(),
            calls: BTreeMap::new(),
            last_request_id: 0,
            second_signatures,
        }
    }

    /// Replaces the process with `successor`. What it has sent may still arrive.
    pub fn restart_process(&mut self, successor: Self) {
        let Self { links, closed_links, .. } = std::mem::replace(self, successor);
        self.closed_links.extend(links.into_values().map(|(link, _)| link).chain(closed_links));
    }

    pub fn handle_event(&mut self, event: Event<Height>, context: &Context<'_>) {
        if let Event::Certified { height, .. } | Event::Probed { result: Ok(height), .. } = event
            && let Some(reference) = context.checker.get_block(height)
        {
            self.block_time = self.block_time.max(reference.block.get_header().time);
            self.router.record_block_time(self.block_time);
        }
        self.router.handle_event(event, Now { monotonic: context.now, wall: self.wall });
    }

    fn iter_served_links(&mut self, endpoints: &[Option<Endpoint>]) -> impl Iterator<Item = &mut Link> {
        let links = self.links.values_mut().map(|(link, _)| link).chain(&mut self.closed_links);
        links.filter(|link| link.is_served(endpoints))
    }

    pub fn iter_server_tasks(&mut self, endpoints: &[Option<Endpoint>]) -> impl Iterator<Item = &mut Tasks> {
        self.iter_served_links(endpoints).map(|link| &mut link.server_tasks)
    }

    /// Returns the transactions that the router has resolved.
    pub fn run_step(
        &mut self,
        endpoints: &[Option<Endpoint>],
        context: &mut Context<'_>,
    ) -> Checked<Vec<(TransactionId, Resolution<Height>)>> {
        self.closed_links
            .retain(|link| link.find_endpoint(endpoints).is_some() && link.has_unanswered_requests());
        self.iter_served_links(endpoints).for_each(|link| link.run_server_side(context));
        for endpoint in Vec::from_iter(self.links.keys().copied()) {
            while let Some(bytes) =
                self.links.get_mut(&endpoint).and_then(|(link, _)| link.messages.pop_item(context.now))
            {
                self.handle_message(
                    endpoint,
                    &serde_json::from_slice(&bytes).expect("the server sends JSON"),
                    context,
                )?;
            }
            if self.links[&endpoint].0.find_endpoint(endpoints).is_none()
                || self.calls.values().any(|call| call.endpoint == endpoint && call.deadline <= context.now)
                || context.draw_event(DISCONNECTION_INTERVAL)
            {
                self.close_link(endpoint, context)?;
            }
        }
        let mut resolutions = Vec::new();
        if self.router.get_deadline().is_some_and(|deadline| deadline <= context.now) {
            self.router.handle_timeout(context.now);
        }
        while let Some(action) = self.router.poll_action() {
            match action {
                Action::Send { endpoint, call, mut transactions } => {
                    self.second_signatures.iter_mut().for_each(|it| it.replace_skips(&mut transactions));
                    self.start_call(endpoint, Purpose::Submission(call, transactions), endpoints, context)?;
                }
                Action::Probe(endpoint) => self.start_call(endpoint, Purpose::Probe, endpoints, context)?,
                Action::Watch(endpoint) => self.start_call(endpoint, Purpose::Watch, endpoints, context)?,
                Action::FetchRegion(endpoint) => {
                    let region = endpoints[endpoint].as_ref().map(|_| (endpoint % 2).to_string());
                    self.handle_event(Event::RegionFetched { endpoint, region }, context)
                }
                Action::Activate { .. } => {}
                Action::Resolve { id, resolution, .. } => resolutions.push((id, resolution)),
            }
        }
        Ok(resolutions)
    }

    fn close_link(&mut self, endpoint: usize, context: &mut Context<'_>) -> Checked {
        self.closed_links.extend(self.links.remove(&endpoint).map(|(link, _)| link));
        self.handle_event(Event::Failed { endpoint, fault: Fault::Disconnected }, context);
        let error = ClientError::NoResponse { endpoint: endpoint.to_string(), reason: "disconnected".into() };
        let calls = Vec::from_iter(self.calls.extract_if(.., |_, call| call.endpoint == endpoint));
        calls
            .into_iter()
            .try_for_each(|(_, call)| self.end_call(endpoint, call.purpose, Err(error.clone()), context))
    }

    fn start_call(
        &mut self,
        endpoint: usize,
        purpose: Purpose,
        endpoints: &[Option<Endpoint>],
        context: &mut Context<'_>,
    ) -> Checked {
        let Some((link, sequence)) = self.links.get_mut(&endpoint) else {
            let Some(server) = &endpoints[endpoint] else {
                let error =
                    ClientError::Unreachable { endpoint: endpoint.to_string(), reason: "stopped".into() };
                return self.end_call(endpoint, purpose, Err(error), context);
            };
            self.links.insert(endpoint, (Link::new(endpoint, server), 0));
            self.start_call(endpoint, Purpose::Subscription, endpoints, context)?;
            return self.start_call(endpoint, purpose, endpoints, context);
        };
        let (method, parameters) = match &purpose {
            Purpose::Subscription => (methods::CONFIRMATIONS.subscribe, json!({})),
            Purpose::Probe => (methods::GET_BLOCK, json!({"detail": "header"})),
            Purpose::Watch => (methods::WATCH_CERTIFICATES, json!({})),
            Purpose::Submission(_, transactions) => {
                context.write_trace(format_args!("{transactions:?} are sent to endpoint {endpoint}"));
                let encoded = Vec::from_iter(transactions.iter().map(|it| Base64::from_bytes(it.as_bytes())));
                *sequence += 1;
                (methods::SEND_TRANSACTIONS, json!({"transactions": encoded, "sequence": *sequence - 1}))
            }
        };
        self.last_request_id += 1;
        let request =
            json!({"jsonrpc": "2.0", "id": self.last_request_id, "method": method, "params": parameters});
        link.requests.push_item(context.draw_arrival(), request.to_string());
        let deadline = context.now + ClientConfig::default().request_timeout;
        self.calls.insert(self.last_request_id, OpenCall { endpoint, deadline, purpose });
        Ok(())
    }

    fn handle_message(&mut self, endpoint: usize, message: &Value, context: &mut Context<'_>) -> Checked {
        if let Some(call) = message["id"].as_u64().and_then(|id| self.calls.remove(&id)) {
            let build_error = || ClientError::Rpc {
                endpoint: endpoint.to_string(),
                error: decode_json::<RpcError>(&message["error"]),
            };
            return self.end_call(
                endpoint,
                call.purpose,
                message.get("result").ok_or_else(build_error),
                context,
            );
        }
        let ConfirmationBatch { height, transactions, .. } = decode_json(&message["params"]["result"]);
        let get_original_id = |id| self.second_signatures.as_ref().map_or(id, |it| it.get_original_id(id));
        let confirmations = transactions.iter().map(|item| (get_original_id(item.id), height)).collect();
        self.handle_event(Event::Certified { endpoint, height }, context);
        self.handle_event(Event::Confirmed { endpoint, confirmations }, context);
        Ok(())
    }

    fn end_call(
        &mut self,
        endpoint: usize,
        purpose: Purpose,
        result: Result<&Value, ClientError>,
        context: &mut Context<'_>,
    ) -> Checked {
        let event = match purpose {
            Purpose::Watch if result.is_ok() => Event::Watched(endpoint),
            Purpose::Watch | Purpose::Subscription => return Ok(()),
            Purpose::Probe => {
                Event::Probed { endpoint, result: result.map(|block| decode_json(&block["height"])) }
            }
            Purpose::Submission(call, transactions) => {
                let replies = match result.map(decode_json::<Vec<SubmissionResult>>) {
                    Ok(results) => results
                        .into_iter()
                        .map(|it| convert_result(it, endpoint, context))
                        .collect::<Checked<_>>()?,
                    Err(error) => vec![Reply::Failed(error); transactions.len()],
                };
                for (transaction, reply) in transactions.iter().zip(&replies) {
                    context.write_trace(format_args!(
                        "endpoint {endpoint} answers {transaction:?} with {reply:?}"
                    ));
                    match reply {
                        _ if transaction.is_skip() => {}
                        Reply::Failed(_) if !is_removal(transaction) => {
                            context.history.record_refusal(transaction)
                        }
                        Reply::Failed(ClientError::Rpc { error, .. })
                            if error.kind == ErrorKind::InvalidTransaction =>
                        {
                            context.history.record_refusal(transaction);
                            let endpoints = self.invalid_endpoints.entry(transaction.get_id()).or_default();
                            endpoints.insert(endpoint);
                            if endpoints.len() >= self.required_verdict_count {
                                context.history.allow_abandonment(transaction);
                            }
                        }
                        Reply::Failed(_) => {}
                        _ => _ = self.accepted_ids.insert(transaction.get_id()),
                    }
                }
                Event::Replied { call, replies }
            }
        };
        self.handle_event(event, context);
        Ok(())
    }
}
