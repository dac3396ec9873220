//! The table of JSON-RPC methods.

use std::sync::Arc;

use jonquil_api::methods::{self, SubscriptionMethods};
use jonquil_api::{ErrorKind, RpcError};
use jsonrpsee::types::{ErrorObjectOwned, Params};
use jsonrpsee::{Extensions, RpcModule};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::connection::{Connection, Topic};
use crate::service::Service;

/// An error that quotes the caller's input is cut to this length.
const MAX_MESSAGE_CHARACTERS: usize = 400;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoParameters {}

fn convert_error(RpcError { kind, message }: RpcError) -> ErrorObjectOwned {
    let message: String = message.chars().take(MAX_MESSAGE_CHARACTERS).collect();
    ErrorObjectOwned::owned(kind.get_code(), message, Some(kind.to_data()))
}

fn parse_parameters<P: DeserializeOwned>(parameters: &Params<'_>) -> Result<P, RpcError> {
    let text = parameters.as_str().filter(|text| !["[]", "null"].contains(text)).unwrap_or("{}");
    serde_json::from_str(text).map_err(|error| ErrorKind::InvalidParams.with_message(error))
}

fn get_connection(extensions: &Extensions) -> Arc<Connection> {
    extensions
        .get::<Arc<Connection>>()
        .expect("the accept loop attaches a connection to each request")
        .clone()
}

fn add_method<P, R, F>(
    module: &mut RpcModule<Service>,
    name: &'static str,
    handle: fn(Arc<Service>, P, Arc<Connection>) -> F,
) where
    P: DeserializeOwned + Send + 'static,
    R: Serialize + Clone + 'static,
    F: Future<Output = Result<R, RpcError>> + Send + 'static,
{
    let registration =
        module.register_async_method(name, move |parameters, service, extensions| async move {
            let parameters = parse_parameters(&parameters).map_err(convert_error)?;
            handle(service, parameters, get_connection(&extensions)).await.map_err(convert_error)
        });
    registration.expect("method names are distinct");
}

fn add_subscription(module: &mut RpcModule<Service>, names: SubscriptionMethods, topic: Topic) {
    let SubscriptionMethods { subscribe, notification, unsubscribe } = names;
    let registration = module.register_subscription(
        subscribe,
        notification,
        unsubscribe,
        move |parameters, pending, _, extensions| async move {
            if let Err(error) = parse_parameters::<NoParameters>(&parameters) {
                return pending.reject(convert_error(error)).await;
            }
            let connection = get_connection(&extensions);
            let _guard = connection.subscription_lock.write().await;
            if let Ok(sink) = pending.accept().await {
                connection.set_subscriber(topic, sink);
            }
        },
    );
    registration.expect("method names are distinct");
}

pub fn build_module(service: Arc<Service>) -> RpcModule<Service> {
    let mut module = RpcModule::from_arc(service);
    let table = &mut module;
    add_method(table, methods::SEND_TRANSACTION, Service::send_transaction);
    add_method(table, methods::SEND_TRANSACTIONS, Service::send_transactions);
    add_method(table, methods::GET_TRANSACTION, |service, parameters, _| service.get_transaction(parameters));
    add_method(table, methods::GET_ACCOUNT, |service, parameters, _| service.get_account(parameters));
    add_method(table, methods::GET_ORDER_BOOK, |service, parameters, _| service.get_order_book(parameters));
    add_method(table, methods::GET_OPEN_ORDERS, |service, parameters, _| service.get_open_orders(parameters));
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
    add_subscription(table, methods::CONFIRMATIONS, Topic::Confirmations);
    add_subscription(table, methods::BLOCKS, Topic::Blocks);
    module
}
