//! The table of JSON-RPC methods.

use std::sync::{Arc, LazyLock};

use jonquil_api::methods::{self, SubscriptionMethods};
use jonquil_api::{ErrorKind, RpcError};
use jsonrpsee::types::{ErrorObjectOwned, Params};
use jsonrpsee::{Extensions, RpcModule};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::connection::Connection;
use crate::service::Service;
use crate::streams::Stream;
use crate::topics::StreamRequest;

/// An error that quotes the caller's input is cut to this length.
const MAX_MESSAGE_CHARACTERS: usize = 400;

/// Parsed and encoded again, which removes the whitespace.
static OPENRPC_DOCUMENT: LazyLock<Box<RawValue>> = LazyLock::new(|| {
    let document = serde_json::from_str::<Value>(include_str!("../../../docs/openrpc.json"));
    to_raw_value(&document.expect("a test parses the document")).expect("JSON has only string keys")
});

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoParameters {}

fn convert_error(error: RpcError) -> ErrorObjectOwned {
    let message: String = error.message.chars().take(MAX_MESSAGE_CHARACTERS).collect();
    ErrorObjectOwned::owned(error.kind.get_code(), message, Some(error.to_data()))
}

/// Charges the call to its client, and returns its parameters and its connection.
fn begin_call<P: DeserializeOwned>(
    parameters: &Params<'_>,
    extensions: &Extensions,
) -> Result<(P, Arc<Connection>), RpcError> {
    let connection: &Arc<Connection> =
        extensions.get().expect("the accept loop attaches a connection to each request");
    connection.get_quota().charge_request()?;
    let text = parameters.as_str().filter(|text| !["[]", "null"].contains(text)).unwrap_or("{}");
    let parameters =
        serde_json::from_str(text).map_err(|error| ErrorKind::InvalidParams.with_message(error))?;
    Ok((parameters, connection.clone()))
}

fn add_method<P, R, F>(
    module: &mut RpcModule<Service>,
    name: &'static str,
    handle: fn(Arc<Service>, P, Arc<Connection>) -> F,
) where
    P: DeserializeOwned + Send + 'static,
    R: Serialize + 'static,
    F: Future<Output = Result<R, RpcError>> + Send + 'static,
{
    let registration =
        module.register_async_method(name, move |parameters, service, extensions| async move {
            let (parameters, connection) = begin_call(&parameters, &extensions).map_err(convert_error)?;
            let result =
                handle(service.clone(), parameters, connection.clone()).await.map_err(convert_error)?;
            let text = to_raw_value(&result).expect("results have only string keys");
            service.charge_output(&connection, text.get().len());
            Ok::<_, ErrorObjectOwned>(text)
        });
    registration.expect("method names are distinct");
}

fn add_confirmations(module: &mut RpcModule<Service>) {
    let SubscriptionMethods { subscribe, notification, unsubscribe } = methods::CONFIRMATIONS;
    let registration = module.register_subscription(
        subscribe,
        notification,
        unsubscribe,
        |parameters, pending, _, extensions| async move {
            let connection = match begin_call(&parameters, &extensions) {
                Ok((NoParameters {}, connection)) => connection,
                Err(error) => return pending.reject(convert_error(error)).await,
            };
            let _guard = connection.subscription_lock.write().await;
            if let Ok(sink) = pending.accept().await {
                connection.set_confirmation_sink(sink);
            }
        },
    );
    registration.expect("method names are distinct");
}

fn add_stream<P: DeserializeOwned + Send + 'static>(
    module: &mut RpcModule<Service>,
    SubscriptionMethods { subscribe, notification, unsubscribe }: SubscriptionMethods,
    build_request: fn(P) -> Result<StreamRequest, RpcError>,
) {
    let registration = module.register_subscription(
        subscribe,
        notification,
        unsubscribe,
        move |parameters, pending, service, extensions| async move {
            let open_stream = async move {
                let (parameters, connection) = begin_call(&parameters, &extensions)?;
                Stream::new(service, connection, build_request(parameters)?).await
            };
            match Box::pin(open_stream).await {
                Ok(stream) => {
                    if let Ok(sink) = pending.accept().await {
                        stream.run_until_closed(sink).await;
                    }
                }
                Err(error) => pending.reject(convert_error(error)).await,
            }
        },
    );
    registration.expect("method names are distinct");
}

/// Each method must also be in `docs/openrpc.json`.
pub fn build_module(service: Arc<Service>) -> RpcModule<Service> {
    let mut module = RpcModule::from_arc(service);
    let table = &mut module;
    add_method(table, methods::SEND_TRANSACTION, Service::send_transaction);
    add_method(table, methods::SEND_TRANSACTIONS, Service::send_transactions);
    add_method(table, methods::GET_TRANSACTION, |service, parameters, _| service.get_transaction(parameters));
    add_method(table, methods::GET_ACCOUNT, |service, parameters, _| service.get_account(parameters));
    add_method(table, methods::GET_ACCOUNT_HISTORY, |service, parameters, _| {
        service.get_account_history(parameters)
    });
    add_method(table, methods::GET_ORDER_BOOK, |service, parameters, _| service.get_order_book(parameters));
    add_method(table, methods::GET_OPEN_ORDERS, |service, parameters, _| service.get_open_orders(parameters));
    add_method(table, methods::GET_TRADE_KEYS, |service, parameters, _| service.get_trade_keys(parameters));
    add_method(table, methods::GET_BLOCK, |service, parameters, _| service.get_block(parameters));
    add_method(
        table,
        methods::GET_STATUS,
        |service, NoParameters {}, _| async move { Ok(service.get_status()) },
    );
    add_method(table, methods::GET_BLOCK_TIMELINES, |service, parameters, _| async move {
        Ok(service.get_block_timelines(&parameters))
    });
    add_method(table, methods::GET_EVIDENCE, |service, NoParameters {}, _| service.get_evidence());
    add_method(table, methods::DISCOVER, |_, NoParameters {}, _| async { Ok(&**OPENRPC_DOCUMENT) });
    add_method(table, methods::GET_VALIDATOR_CHANGES, |service, parameters, _| {
        service.get_validator_changes(parameters)
    });
    add_method(table, methods::SEND_VALIDATOR_CHANGE, |service, parameters, _| {
        service.send_validator_change(parameters)
    });
    add_confirmations(table);
    add_stream(table, methods::BLOCKS, StreamRequest::for_blocks);
    add_stream(table, methods::ACCOUNT, StreamRequest::for_account);
    add_stream(table, methods::FILLS, StreamRequest::for_fills);
    add_stream(table, methods::BOOK, StreamRequest::for_book);
    module
}
