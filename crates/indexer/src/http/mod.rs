//! The HTTP API, which `openapi.json` describes. Its answers have no proof.

mod accounts;
mod error;
mod markets;
mod parameters;
mod snapshot;
mod statement;

use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use deadpool_postgres::{Manager, Pool, Runtime};
use jonquil_types::Timestamp;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio_postgres::{Config, NoTls};

use self::error::ApiError;
use crate::Progress;
use crate::schema::add_timeouts;

const OPENAPI_DOCUMENT: &str = include_str!("../../../../docs/indexer-openapi.json");
/// Further requests wait for a connection, and get status 503 after the timeout.
const MAX_CONNECTION_COUNT: usize = 8;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

type ApiResult<T = Response> = Result<T, ApiError>;

fn build_json_response(value: &Value) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], value.to_string()).into_response()
}

/// It needs no database, so it also reports that one's failure.
async fn get_status(State(progress): State<watch::Receiver<Progress>>) -> Response {
    let Progress { chain_height, height, time, transaction_count, error } = progress.borrow().clone();
    let lag_ms = (Timestamp::read_system_clock() - time).as_millis() as u64;
    build_json_response(&json!({"height": height, "time": time, "chainHeight": chain_height, "lagMs": lag_ms,
        "transactionCount": transaction_count, "error": error}))
}

/// Returns the API for the tables in `database`, which it only reads.
pub fn build_router(database: Config, progress: watch::Receiver<Progress>) -> anyhow::Result<Router> {
    let pool = Pool::builder(Manager::new(add_timeouts(database), NoTls))
        .max_size(MAX_CONNECTION_COUNT)
        .wait_timeout(Some(CONNECTION_TIMEOUT))
        .create_timeout(Some(CONNECTION_TIMEOUT))
        .runtime(Runtime::Tokio1)
        .build()?;
    Ok(Router::new()
        .route("/v1/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], OPENAPI_DOCUMENT)))
        .route("/v1/status", get(get_status).with_state(progress))
        .route("/v1/tickers", get(markets::list_tickers))
        .route("/v1/markets/{market}/trades", get(markets::list_trades))
        .route("/v1/markets/{market}/candles", get(markets::list_candles))
        .route("/v1/accounts/{address}/balances", get(accounts::list_balances))
        .route("/v1/accounts/{address}/fills", get(accounts::list_fills))
        .route("/v1/accounts/{address}/orders", get(accounts::list_orders))
        .route("/v1/accounts/{address}/transfers", get(accounts::list_transfers))
        .route("/v1/accounts/{address}/statement", get(statement::get_statement))
        .route("/v1/accounts/{address}/statement.csv", get(statement::export_statement))
        .fallback(async || ApiError::new(StatusCode::NOT_FOUND, None, "unknown path; see /v1/openapi.json"))
        .with_state(pool))
}
