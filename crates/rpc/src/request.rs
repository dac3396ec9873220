//! The JSON-RPC 2.0 envelope: a request is one call or a batch, and gets one response.
//!
//! No method is useful as a notification, since a submission can be refused. So a call without an `id` is
//! executed, and answered as if its `id` were null.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, join_all};
use jonquil_api::limits::MAX_REQUEST_BYTES;
use jonquil_api::{DetachedHeader, ErrorKind, Provable, RpcError};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::time::Instant;

use crate::barrier::share_barrier;
use crate::call_group::{add_response_bytes, check_response_size, run_in_group};
use crate::connection::Connection;
use crate::limits::MAX_BATCH_CALLS;
use crate::memory::{Charge, Json};
use crate::message::{BookKey, Message};
use crate::outbox::Priority;
use crate::overload::TimeSlice;
use crate::routes::{Route, find_route};
use crate::service::Service;
use crate::shares::set_client_shares;

/// An error that quotes the caller's input is cut to this length.
const MAX_MESSAGE_BYTES: usize = 400;
/// The memory of a call in progress beside its text: its future and its parsed parameters.
const CALL_OVERHEAD_BYTES: usize = 2048;

const PARSE_ERROR: i32 = -32700;
pub const INVALID_REQUEST: i32 = -32600;
const METHOD_NOT_FOUND: i32 = -32601;
pub const TOO_MANY_SUBSCRIPTIONS: i32 = -32006;
const OVERSIZED_REQUEST: i32 = -32007;
const OVERSIZED_BATCH: i32 = -32010;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Transport {
    Http,
    WebSocket,
}

pub struct Request {
    calls: Vec<Call>,
    is_batch: bool,
    byte_count: usize,
    received_at: Instant,
    _charge: Charge,
}

#[derive(Clone)]
struct Call {
    id: Option<Box<RawValue>>,
    /// The method and the text of its parameters.
    target: Result<(&'static Route, Box<str>), CallError>,
}

#[derive(Deserialize)]
struct Envelope<'a> {
    #[serde(borrow, default)]
    jsonrpc: Cow<'a, str>,
    id: Option<Box<RawValue>>,
    #[serde(borrow, default)]
    method: Cow<'a, str>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

/// What is read of the parameters of a refused submission.
#[derive(Deserialize)]
struct Sequenced {
    sequence: u64,
}

#[derive(Clone, Serialize)]
#[serde(untagged)]
pub enum CallError {
    /// An error of the envelope, which has no `data`.
    Protocol {
        code: i32,
        message: String,
    },
    Method(RpcError),
}

/// Sends the notifications of a subscription. It must start after the response is queued.
pub type StreamTask = BoxFuture<'static, ()>;

pub struct CallResult {
    pub json: Json,
    pub header: Option<DetachedHeader>,
    pub book_key: Option<BookKey>,
    pub stream: Option<StreamTask>,
}

impl CallResult {
    pub fn from_json(json: Json) -> Self {
        Self { json, header: None, book_key: None, stream: None }
    }

    pub fn from_provable(
        mut value: impl Provable + Serialize,
        connection: &Connection,
    ) -> Result<Self, RpcError> {
        let header = connection.detach_header(&mut value);
        Ok(Self { header, ..Self::from_json(connection.encode_json(&value)?) })
    }
}

impl CallError {
    pub fn new(code: i32, message: impl ToString) -> Self {
        Self::Protocol { code, message: message.to_string() }
    }

    pub fn for_oversized_request() -> Self {
        Self::new(OVERSIZED_REQUEST, format!("the request exceeds {MAX_REQUEST_BYTES} bytes"))
    }

    fn encode_object(mut self) -> String {
        let (Self::Protocol { message, .. } | Self::Method(RpcError { message, .. })) = &mut self;
        message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
        serde_json::to_string(&self).expect("an error has only string keys")
    }

    /// Returns the response to a request that was not read.
    pub fn encode_response(self) -> String {
        format!(r#"{{"jsonrpc":"2.0","id":null,"error":{}}}"#, self.encode_object())
    }
}

impl From<RpcError> for CallError {
    fn from(error: RpcError) -> Self {
        Self::Method(error)
    }
}

impl From<serde_json::Error> for CallError {
    fn from(error: serde_json::Error) -> Self {
        Self::new(if error.is_data() { INVALID_REQUEST } else { PARSE_ERROR }, error)
    }
}

impl From<CallError> for Call {
    fn from(error: CallError) -> Self {
        Self { id: None, target: Err(error) }
    }
}

/// Returns the text of the parameters. Many libraries send an empty array or null for none.
fn check_parameters<'a>(parameters: Option<&'a RawValue>, route: &Route) -> Result<&'a str, CallError> {
    let text = parameters.map_or("{}", RawValue::get);
    match text.strip_prefix('[') {
        Some(items) if items.trim() == "]" => Ok("{}"),
        Some(_) if !route.is_positional => {
            Err(ErrorKind::InvalidParams.with_message("expected an object as params, found an array").into())
        }
        None if !text.starts_with('{') => {
            Err(CallError::new(INVALID_REQUEST, "expected an object or an array as params"))
        }
        _ => Ok(text),
    }
}

fn parse_call(text: &str, transport: Transport) -> Result<Call, CallError> {
    let Envelope { jsonrpc, id, method, params } = serde_json::from_str(text)?;
    if !text.starts_with('{') || id.as_ref().is_some_and(|id| id.get().starts_with(['{', '[', 't', 'f'])) {
        return Err(CallError::new(INVALID_REQUEST, "expected an object whose id is a string or a number"));
    }
    let target = match find_route(&method) {
        _ if jsonrpc != "2.0" || method.is_empty() => {
            Err(CallError::new(INVALID_REQUEST, r#"expected "jsonrpc": "2.0" and a method"#))
        }
        None => Err(CallError::new(METHOD_NOT_FOUND, format!("unknown method {method}"))),
        Some(route) if route.needs_websocket && transport != Transport::WebSocket => {
            Err(CallError::new(METHOD_NOT_FOUND, format!("{method} needs a WebSocket")))
        }
        Some(route) => check_parameters(params, route).map(|text| (route, text.into())),
    };
    Ok(Call { id, target })
}

/// Also returns whether the calls are a batch.
fn parse_calls(bytes: &[u8], transport: Transport) -> Result<(Vec<Call>, bool), CallError> {
    let text = str::from_utf8(bytes.trim_ascii()).map_err(|error| CallError::new(PARSE_ERROR, error))?;
    if !text.starts_with('[') {
        return Ok((vec![parse_call(text, transport)?], false));
    }
    let items: Vec<&RawValue> = serde_json::from_str(text)?;
    if !(1..=MAX_BATCH_CALLS).contains(&items.len()) {
        let message = format!("expected 1 to {MAX_BATCH_CALLS} calls in a batch, found {}", items.len());
        return Err(CallError::new(
            if items.is_empty() { INVALID_REQUEST } else { OVERSIZED_BATCH },
            message,
        ));
    }
    Ok((
        items.iter().map(|item| parse_call(item.get(), transport).unwrap_or_else(Call::from)).collect(),
        true,
    ))
}

fn admit_call(route: &Route, connection: &Connection, is_charged: bool) -> Result<(), RpcError> {
    if !route.is_rate_limited {
        return Ok(());
    }
    if is_charged {
        connection.get_quota().charge_request()?;
    }
    check_response_size()
}

/// The result of a call that is not yet part of the response.
struct Answer {
    id: Option<Box<RawValue>>,
    result: Result<CallResult, CallError>,
    charge: Charge,
}

impl Call {
    fn is_concurrent(&self) -> bool {
        self.target.as_ref().is_ok_and(|(route, _)| route.is_concurrent)
    }

    async fn run_method(
        self,
        service: &Arc<Service>,
        connection: &Arc<Connection>,
        is_charged: bool,
    ) -> Answer {
        let result = async {
            let (route, parameters) = self.target.map_err(|error| {
                connection.get_quota().charge_request().map_or_else(CallError::from, |()| error)
            })?;
            if let Err(error) = admit_call(route, connection, is_charged) {
                let sequenced =
                    route.has_sequence.then(|| serde_json::from_str::<Sequenced>(&parameters).ok());
                connection.skip_sequence(sequenced.flatten().map(|it| it.sequence)).await;
                return Err(error.into());
            }
            let call = (route.start_call)(service.clone(), parameters, connection.clone())?;
            set_client_shares(connection.get_quota().shares.clone(), call).await
        };
        let (result, mut charge) = (result.await, connection.memory.create_charge());
        if let Ok(CallResult { json, .. }) = &result {
            charge.add_json(json);
            add_response_bytes(json.get_size());
        }
        Answer { id: self.id, result, charge }
    }
}

/// Runs `calls` concurrently. A refusal for a predecessor or a fee may be due to an earlier call that had not finished,
/// so those calls then run again, concurrently, and further times while one of them succeeds. Only the first repetition
/// counts as a request, so a later pass has at most `REPETITIONS_PER_FINISHED_CALL` calls for each that the last one finished.
async fn run_group(calls: Vec<Call>, service: &Arc<Service>, connection: &Arc<Connection>) -> Vec<Answer> {
    const REPETITIONS_PER_FINISHED_CALL: usize = 4;
    let later_calls = calls[1..].to_vec();
    let run_call = |call: Call, is_charged| call.run_method(service, connection, is_charged);
    let mut answers = join_all(calls.into_iter().map(|call| run_call(call, true))).await;
    let mut repeated_calls = Vec::from_iter((1..).zip(later_calls));
    repeated_calls.retain(|(index, _)| answers[*index].may_depend_on_earlier_call());
    let (mut pass_size, mut is_charged) = (repeated_calls.len(), true);
    while !repeated_calls.is_empty() {
        let (pass_calls, old_count) = (repeated_calls.iter().take(pass_size), repeated_calls.len());
        let new_answers = join_all(pass_calls.map(|(_, call)| run_call(call.clone(), is_charged))).await;
        // No call before the first success had an unfinished predecessor.
        let final_count = new_answers.iter().take_while(|answer| answer.result.is_err()).count();
        repeated_calls.iter().zip(new_answers).for_each(|((index, _), answer)| answers[*index] = answer);
        repeated_calls.drain(..final_count);
        repeated_calls.retain(|(index, _)| answers[*index].may_depend_on_earlier_call());
        (pass_size, is_charged) = (REPETITIONS_PER_FINISHED_CALL * (old_count - repeated_calls.len()), false);
    }
    answers
}

impl Answer {
    fn may_depend_on_earlier_call(&self) -> bool {
        matches!(&self.result, Err(CallError::Method(error))
            if matches!(error.kind, ErrorKind::PredecessorMissing | ErrorKind::InvalidTransaction))
    }

    /// Appends the response object without its closing brace.
    fn append_to(self, response: &mut Message, separator: &str) -> Option<StreamTask> {
        drop(self.charge);
        let (id, member) = (
            self.id.as_deref().map_or("null", RawValue::get),
            if self.result.is_ok() { "result" } else { "error" },
        );
        response.push_bytes([separator, r#"{"jsonrpc":"2.0","id":"#, id, ",\"", member, "\":"].concat());
        let CallResult { json, header, book_key, stream } =
            self.result.map_err(|error| response.push_bytes(error.encode_object())).ok()?;
        response.push_json(json);
        response.push_header(header);
        response.book_key = book_key.filter(|_| separator.is_empty());
        stream
    }
}

impl Request {
    /// A malformed or oversized `input` becomes a request whose response is the error.
    pub fn new(input: Result<&[u8], CallError>, transport: Transport, connection: &Connection) -> Self {
        let text_bytes = input.as_ref().map_or(0, |bytes| bytes.len());
        let parsed = input.and_then(|bytes| parse_calls(bytes, transport));
        let (calls, is_batch) = parsed.unwrap_or_else(|error| (vec![error.into()], false));
        let (byte_count, mut charge) =
            (text_bytes + calls.len() * CALL_OVERHEAD_BYTES, connection.memory.create_charge());
        charge.add_bytes(byte_count);
        Self { calls, is_batch, byte_count, received_at: Instant::now(), _charge: charge }
    }

    /// Returns the bytes that are charged for the request until it is answered.
    pub fn get_size(&self) -> usize {
        self.byte_count
    }

    pub fn get_priority(&self) -> Priority {
        let mut targets = self.calls.iter().flat_map(|call| &call.target);
        if targets.any(|(route, parameters)| route.priority == Priority::High || (route.is_probe)(parameters))
        {
            Priority::High
        } else {
            Priority::Normal
        }
    }

    /// Replaces the calls with errors if the request has waited for longer than `read_timeout`.
    pub fn refuse_if_older(&mut self, read_timeout: Duration) {
        let age = self.received_at.elapsed();
        for call in self.calls.iter_mut().filter(|_| age > read_timeout) {
            if call.target.as_ref().is_ok_and(|(route, _)| route.is_rate_limited) {
                let message =
                    format!("the read has waited {} ms, which exceeds readTimeoutMs", age.as_millis());
                call.target = Err(ErrorKind::RateLimited.with_message(message).into());
            }
        }
    }

    /// Runs the calls one after another, except for consecutive ones with [`Route::is_concurrent`].
    pub async fn run_calls(
        self,
        service: &Arc<Service>,
        connection: &Arc<Connection>,
    ) -> (Message, Vec<StreamTask>) {
        if self.is_batch {
            Box::pin(share_barrier(self.answer_calls(service, connection))).await
        } else {
            self.answer_calls(service, connection).await
        }
    }

    async fn answer_calls(
        self,
        service: &Arc<Service>,
        connection: &Arc<Connection>,
    ) -> (Message, Vec<StreamTask>) {
        let (mut response, mut streams) = (connection.create_message(), Vec::new());
        let (mut separator, suffix) = if self.is_batch { ("[", "}]") } else { ("", "}") };
        let (mut calls, mut time_slice) = (self.calls.into_iter().peekable(), TimeSlice::new());
        while let Some(first) = calls.next() {
            let mut group = vec![first];
            while let Some(call) = calls.next_if(|call| group[0].is_concurrent() && call.is_concurrent()) {
                group.push(call);
            }
            for answer in run_in_group(response.get_size(), run_group(group, service, connection)).await {
                streams.extend(answer.append_to(&mut response, separator));
                separator = "},";
            }
            if calls.peek().is_some() {
                time_slice.yield_if_expired().await;
            }
        }
        response.push_bytes(suffix);
        (response, streams)
    }
}
