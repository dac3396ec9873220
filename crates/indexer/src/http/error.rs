//! Error responses.

use std::fmt::Display;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::json;

#[derive(Debug)]
pub struct ApiError {
    status: StatusCode,
    parameter: Option<String>,
    pub message: String,
}

impl ApiError {
    pub fn new(status: StatusCode, parameter: Option<&str>, message: impl Display) -> Self {
        Self { status, parameter: parameter.map(String::from), message: message.to_string() }
    }

    pub fn for_parameter(name: &str, reason: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, Some(name), format!("invalid {name}: {reason}"))
    }
}

/// The cause goes only to the log, because it can name the database.
impl<E: Into<anyhow::Error>> From<E> for ApiError {
    fn from(error: E) -> Self {
        tracing::warn!(error = format!("{:#}", error.into()), "a query of the HTTP API failed");
        Self::new(
            StatusCode::SERVICE_UNAVAILABLE,
            None,
            "the database is unavailable, or the query timed out",
        )
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let body = json!({"error": self.message, "parameter": self.parameter});
        (self.status, super::build_json_response(&body)).into_response()
    }
}
