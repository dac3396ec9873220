//! Encodes `/metrics` as OpenMetrics for a caller that accepts it, and otherwise in the Prometheus text format.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use prometheus_client::registry::Registry;

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const TEXT_CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

pub(super) async fn encode_metrics(
    State(registry): State<Arc<Registry>>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, StatusCode> {
    // Off the runtime, so that a locked status delays no health check.
    let encoding = tokio::task::spawn_blocking(move || {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).map(|()| text)
    });
    let text = encoding.await.ok().and_then(Result::ok).ok_or(StatusCode::INTERNAL_SERVER_ERROR)?;
    let mut accepted_types = headers.get_all(ACCEPT).iter().flat_map(|value| value.to_str());
    Ok(if accepted_types.any(|value| value.contains("application/openmetrics-text")) {
        ([(CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], text)
    } else {
        ([(CONTENT_TYPE, TEXT_CONTENT_TYPE)], convert_to_text_format(&text))
    })
}

/// The library writes only OpenMetrics, with each `TYPE` line after its `HELP` line. The text format has the same
/// samples, but declares their full names, and lacks the type `info`.
fn convert_to_text_format(openmetrics: &str) -> String {
    let (mut lines, mut text) = (openmetrics.lines(), String::with_capacity(openmetrics.len()));
    while let Some(line) = lines.next() {
        if let Some((name, help)) = line.strip_prefix("# HELP ").and_then(|rest| rest.split_once(' ')) {
            let (suffix, metric_type) = match lines.next().and_then(|line| line.rsplit(' ').next()) {
                Some("counter") => ("_total", "counter"),
                Some("info") => ("_info", "gauge"),
                other => ("", other.unwrap_or("untyped")),
            };
            text += &format!("# HELP {name}{suffix} {help}\n# TYPE {name}{suffix} {metric_type}\n");
        } else if !line.starts_with('#') {
            text.extend([line, "\n"]);
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use prometheus_client::metrics::counter::Counter;
    use prometheus_client::metrics::info::Info;

    use super::*;

    #[tokio::test]
    async fn accept_header_selects_the_format() {
        let mut registry = Registry::default();
        registry.register("calls", "Calls", Counter::<u64>::default());
        registry.register("node", "Node", Info::new([("version", "1")]));
        let registry = Arc::new(registry);
        for (accepted_type, expected_type, expected_parts) in [
            (
                "*/*",
                TEXT_CONTENT_TYPE,
                ["# TYPE calls_total counter\ncalls_total 0\n", "# TYPE node_info gauge\n"],
            ),
            (OPENMETRICS_CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE, ["# TYPE calls counter\n", "# EOF\n"]),
        ] {
            let headers = HeaderMap::from_iter([(ACCEPT, accepted_type.parse().unwrap())]);
            let response = encode_metrics(State(registry.clone()), headers).await.into_response();
            assert_eq!(response.headers()[CONTENT_TYPE], expected_type);
            let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
            let text = str::from_utf8(&body).unwrap();
            assert!(expected_parts.iter().all(|part| text.contains(part)), "{text}");
        }
    }
}
