//! The table of JSON-RPC methods.

use std::sync::{Arc, LazyLock};

use foldhash::HashMap;
use futures_util::FutureExt;
use futures_util::future::{Abortable, BoxFuture};
use jonquil_api::methods::{self, SubscriptionMethods};
use jonquil_api::{
    BlockDetail, ErrorKind, GetBlockParameters, GetOrderBookParameters, GetTransactionParameters,
    MAX_SLOT_BYTES, Provable, RpcError, WatchCertificatesParameters,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::connection::{Connection, Subscription};
use crate::limits::MAX_CONNECTION_SUBSCRIPTIONS;
use crate::memory::Json;
use crate::message::BookKey;
use crate::outbox::Priority;
use crate::request::{CallError, CallResult, TOO_MANY_SUBSCRIPTIONS};
use crate::service::Service;
use crate::streams::Stream;
use crate::topics::StreamRequest;
use crate::{block_proofs, history, validators};

static ROUTES: LazyLock<RouteTable> = LazyLock::new(build_table);

/// Parsed and encoded again, which removes the whitespace.
static OPENRPC_DOCUMENT: LazyLock<Box<RawValue>> = LazyLock::new(|| {
    let document = serde_json::from_str::<Value>(include_str!("../../../docs/openrpc.json"));
    to_raw_value(&document.expect("a test parses the document")).expect("JSON has only string keys")
});

type CallFuture = BoxFuture<'static, Result<CallResult, CallError>>;

/// Takes the text of the parameters, and fails if they are invalid.
type StartCall =
    dyn Fn(Arc<Service>, Box<str>, Arc<Connection>) -> Result<CallFuture, RpcError> + Send + Sync;

pub struct Route {
    pub priority: Priority,
    /// Takes the text of the parameters. A probe has high priority, so that it measures the node and not the queue.
    pub is_probe: fn(&str) -> bool,
    pub needs_websocket: bool,
    /// False for a call that only releases resources, since a client cannot be expected to repeat it.
    pub is_rate_limited: bool,
    /// Whether the parameters may have a `sequence`.
    pub has_sequence: bool,
    /// Whether consecutive such calls of a batch start in order, without waiting for each other's results.
    pub is_concurrent: bool,
    /// Whether `params` is an array instead of an object.
    pub is_positional: bool,
    pub start_call: Box<StartCall>,
}

#[derive(Default)]
struct RouteTable(HashMap<&'static str, Route>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoParameters {}

/// What a handler returns: a value, a value that it has encoded on another thread, or a subscription.
trait HandlerOutput {
    fn into_result(self, connection: &Connection) -> Result<CallResult, CallError>;
}

impl<T: Serialize> HandlerOutput for Result<T, RpcError> {
    fn into_result(self, connection: &Connection) -> Result<CallResult, CallError> {
        connection.encode_json(&self?).into_result(connection)
    }
}

impl HandlerOutput for Result<Json, RpcError> {
    fn into_result(self, _: &Connection) -> Result<CallResult, CallError> {
        Ok(CallResult::from_json(self?))
    }
}

impl<E: Into<CallError>> HandlerOutput for Result<CallResult, E> {
    fn into_result(self, _: &Connection) -> Result<CallResult, CallError> {
        self.map_err(E::into)
    }
}

impl RouteTable {
    fn add_method<P: DeserializeOwned, F: Future<Output: HandlerOutput> + Send + 'static>(
        &mut self,
        name: &'static str,
        handle: impl Fn(Arc<Service>, P, Arc<Connection>) -> F + Send + Sync + 'static,
    ) -> &mut Route {
        let start_call: Box<StartCall> = Box::new(move |service, text, connection| {
            let parameters = serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(&text))
                .map_err(|error| ErrorKind::InvalidParams.with_message(error))?;
            let call = handle(service, parameters, connection.clone());
            Ok(call.map(move |output| output.into_result(&connection)).boxed())
        });
        let route = Route {
            priority: Priority::Normal,
            is_probe: |_| false,
            needs_websocket: false,
            is_rate_limited: true,
            has_sequence: false,
            is_concurrent: false,
            is_positional: false,
            start_call,
        };
        self.0.entry(name).insert_entry(route).into_mut()
    }

    fn add_state_read<P: DeserializeOwned, T: Provable + Serialize, F>(
        &mut self,
        name: &'static str,
        read: impl Fn(Arc<Service>, P) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<T, RpcError>> + Send + 'static,
    {
        self.add_method(name, move |service, parameters, connection| {
            read(service, parameters).map(move |result| CallResult::from_provable(result?, &connection))
        });
    }

    fn add_subscription<P: DeserializeOwned, F: Future<Output: HandlerOutput> + Send + 'static>(
        &mut self,
        methods: SubscriptionMethods,
        priority: Priority,
        subscribe: impl Fn(Arc<Service>, P, Arc<Connection>) -> F + Send + Sync + 'static,
    ) {
        let configure_route = |route: &mut Route| (route.priority, route.needs_websocket) = (priority, true);
        configure_route(self.add_method(methods.subscribe, subscribe));
        let route = self.add_method(methods.unsubscribe, move |_, [id]: [u64; 1], connection| async move {
            Ok::<_, RpcError>(connection.remove_subscription(Subscription { methods, id }))
        });
        configure_route(route);
        (route.is_rate_limited, route.is_positional) = (false, true);
    }

    fn add_stream<P: DeserializeOwned + Send + 'static>(
        &mut self,
        methods: SubscriptionMethods,
        build_request: fn(P) -> Result<StreamRequest, RpcError>,
    ) {
        self.add_subscription(methods, Priority::Normal, move |service, parameters, connection| async move {
            let stream = Stream::new(service, connection.clone(), build_request(parameters)?).await?;
            let (subscription, registration) = connection.add_stream(methods).ok_or_else(|| {
                let message =
                    format!("the connection already has {MAX_CONNECTION_SUBSCRIPTIONS} subscriptions");
                CallError::new(TOO_MANY_SUBSCRIPTIONS, message)
            })?;
            let stream =
                Abortable::new(stream.send_notifications(subscription), registration).map(drop).boxed();
            Ok::<_, CallError>(CallResult {
                stream: Some(stream),
                ..CallResult::from_json(connection.encode_json(&subscription.id)?)
            })
        });
    }
}

async fn get_order_book(
    service: Arc<Service>,
    parameters: GetOrderBookParameters,
    connection: Arc<Connection>,
) -> Result<CallResult, RpcError> {
    let GetOrderBookParameters { market, depth, proof_only, .. } = parameters;
    let book = service.state.get_order_book(parameters).await?;
    let (height, has_header) = (book.height, book.certified_header.is_some());
    let mut result = CallResult::from_provable(book, &connection)?;
    if connection.get_options().sends_books_once && result.json.get_size() <= MAX_SLOT_BYTES {
        let has_header = has_header && result.header.is_none();
        result.book_key = Some(BookKey { height, market, depth, proof_only, has_header });
    }
    Ok(result)
}

pub fn find_route(name: &str) -> Option<&'static Route> {
    ROUTES.0.get(name)
}

pub fn list_method_names() -> Vec<&'static str> {
    ROUTES.0.keys().copied().collect()
}

/// Each method must also be in `docs/openrpc.json`.
fn build_table() -> RouteTable {
    use methods::*;
    let mut table = RouteTable::default();
    let route = table.add_method(SEND_TRANSACTION, async |service, parameters, connection| {
        service.submissions.send_transaction(parameters, connection).await
    });
    (route.priority, route.is_concurrent) = (Priority::High, true);
    let route = table.add_method(SEND_TRANSACTION_AND_WAIT, async |service, parameters, connection| {
        service.submissions.send_transaction_and_wait(parameters, connection).await
    });
    (route.priority, route.is_concurrent) = (Priority::High, true);
    let route = table.add_method(SEND_TRANSACTIONS, async |service, parameters, connection| {
        service.submissions.send_transactions(parameters, connection).await
    });
    (route.priority, route.has_sequence) = (Priority::High, true);
    table
        .add_method(GET_STATUS, async |service, NoParameters {}, _| Ok::<_, RpcError>(service.get_status()))
        .priority = Priority::High;
    table.add_subscription(CONFIRMATIONS, Priority::High, async |_, NoParameters {}, connection| {
        Ok::<_, RpcError>(connection.subscribe_confirmations().id)
    });
    let route = table.add_method(
        WATCH_CERTIFICATES,
        async |service, WatchCertificatesParameters { light }, connection| {
            connection.set_light_watch(light);
            service.submissions.certificates.renew_watch(&connection);
            Ok::<_, RpcError>(connection.has_confirmation_subscription())
        },
    );
    (route.priority, route.needs_websocket) = (Priority::High, true);
    table.add_method(GET_TRANSACTION, async |service, parameters: GetTransactionParameters, connection| {
        service.state.admit_read(&parameters.known_heights)?;
        service.submissions.get_transaction(parameters, &connection).await
    });
    table.add_state_read(GET_ACCOUNT, async |service, query| service.state.get_account(query).await);
    table.add_method(GET_ACCOUNT_HISTORY, history::get_history::<jonquil_api::AccountBatch>);
    table.add_method(GET_ORDER_HISTORY, history::get_history::<jonquil_api::EventBatch>);
    table.add_method(GET_ORDER_BOOK, get_order_book);
    table.add_state_read(GET_ORDER, async |service, query| service.state.get_order(query).await);
    table.add_state_read(GET_ALLOWANCE, async |service, query| service.state.get_allowance(query).await);
    table.add_state_read(GET_OPEN_ORDERS, async |service, query| service.state.get_open_orders(query).await);
    table.add_state_read(GET_TRADE_KEYS, async |service, query| service.state.get_trade_keys(query).await);
    table.add_state_read(GET_CANCEL_DEADLINE, async |service, query| {
        service.state.get_cancel_deadline(query).await
    });
    table.add_state_read(GET_PARAMETERS, async |service, query| service.state.get_parameters(query).await);
    table.add_method(GET_BLOCK, history::get_block).is_probe = |text| {
        serde_json::from_str::<GetBlockParameters>(text)
            .is_ok_and(|it| it.height.is_none() && it.detail == BlockDetail::Header)
    };
    table.add_method(GET_HEIGHT_AT_TIME, |service, parameters, _| {
        history::get_height_at_time(service, parameters)
    });
    table.add_method(GET_BLOCK_PROOF, |service, parameters, _| {
        block_proofs::get_block_proof(service, parameters)
    });
    table.add_method(GET_VALIDATOR_ACTIVITY, async |service, NoParameters {}, _| {
        Ok::<_, RpcError>(service.get_validator_activity())
    });
    table.add_method(GET_LINKS, async |service, NoParameters {}, _| {
        Ok::<_, RpcError>(service.telemetry.list_links())
    });
    table.add_method(GET_BLOCK_TIMELINES, async |service, parameters, _| {
        Ok::<_, RpcError>(service.telemetry.get_block_timelines(&parameters))
    });
    table
        .add_method(GET_EVIDENCE, async |service, NoParameters {}, _| service.telemetry.get_evidence().await);
    table.add_method(DISCOVER, async |_, NoParameters {}, _| Ok::<_, RpcError>(&**OPENRPC_DOCUMENT));
    table.add_method(GET_VALIDATOR_CHANGES, async |service, parameters, _| {
        Ok::<_, RpcError>(validators::get_validator_changes(&service, parameters))
    });
    table.add_method(SEND_VALIDATOR_CHANGE, |service, parameters, _| {
        validators::send_validator_change(service, parameters)
    });
    table.add_stream(BLOCKS, StreamRequest::for_blocks);
    table.add_stream(ACCOUNT, StreamRequest::for_account);
    table.add_stream(FILLS, StreamRequest::for_fills);
    table.add_stream(FEES, StreamRequest::for_fees);
    table.add_stream(BOOK, StreamRequest::for_book);
    table
}
