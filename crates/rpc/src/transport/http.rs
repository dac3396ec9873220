//! HTTP/1.1: one JSON-RPC request for each POST, and the WebSocket handshake.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Body, Frame, Incoming};
use hyper::header::{self, CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper::{Method, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use jonquil_api::ConnectionOptions;
use jonquil_api::limits::MAX_REQUEST_BYTES;
use parking_lot::Mutex;
use soketto::handshake::http::{Server, is_upgrade_request};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::connection::Connection;
use crate::limits::{MAX_HEADER_BYTES, TRANSFER_TIMEOUT};
use crate::memory::Json;
use crate::message::{InputBuffer, Message};
use crate::request::{CallError, INVALID_REQUEST, Request, Transport};
use crate::service::Service;

/// In a shutdown, an idle connection stays open this long for a request that is already on its way.
const IDLE_DRAIN_TIMEOUT: Duration = Duration::from_millis(250);

const ALLOWED_METHODS: &str = "POST, OPTIONS";

type HttpRequest = hyper::Request<Incoming>;
type HttpResponse = hyper::Response<StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>>;
type Refusal = (StatusCode, CallError);

/// Keeps the whole message charged until the socket has taken this part of it.
struct MessagePart {
    bytes: Bytes,
    _message: Arc<Message>,
}

impl AsRef<[u8]> for MessagePart {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Returns when a shutdown closes the idle connections.
pub async fn wait_for_drain(drain_signal: &CancellationToken) {
    drain_signal.cancelled().await;
    tokio::time::sleep(IDLE_DRAIN_TIMEOUT).await;
}

/// Returns the socket if the last request has opened a WebSocket.
pub async fn serve_requests(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    service: &Arc<Service>,
    connection: &Arc<Connection>,
    drain_signal: &CancellationToken,
) -> Option<TokioIo<Upgraded>> {
    let upgrade = Mutex::new(None);
    let handle_request = |request: HttpRequest| async {
        let is_upgrade = request.method() == Method::GET && is_upgrade_request(&request);
        let mut options = ConnectionOptions::from_query(request.uri().query().unwrap_or_default());
        // HTTP has no notifications.
        options.sends_certificates_once &= is_upgrade;
        connection.set_options(options);
        let result = if is_upgrade {
            accept_websocket(request, &upgrade)
        } else if request.method() == Method::OPTIONS {
            Ok(answer_preflight(connection))
        } else {
            answer_post(request, service, connection).await.map(|mut response| {
                if drain_signal.is_cancelled() {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                response
            })
        };
        io::Result::Ok(result.unwrap_or_else(|(status, error)| {
            let mut message = connection.create_message();
            message.push_bytes(error.encode_response());
            build_response(status, message)
        }))
    };
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(TRANSFER_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES)
        .writev(true)
        // Some callers shut down their output after the request, and still expect the response.
        .half_close(true)
        .serve_connection(TokioIo::new(socket), service_fn(handle_request));
    let mut served = pin!(served.with_upgrades());
    tokio::select! {
        biased;
        result = &mut served => result.ok()?,
        () = wait_for_drain(drain_signal) => {
            served.as_mut().graceful_shutdown();
            served.await.ok()?
        }
    }
    let upgrade = upgrade.lock().take()?;
    upgrade.await.ok().map(TokioIo::new)
}

fn build_refusal(status: StatusCode, message: impl ToString) -> Refusal {
    (status, CallError::new(INVALID_REQUEST, message))
}

fn answer_preflight(connection: &Connection) -> HttpResponse {
    let mut response = build_response(StatusCode::OK, connection.create_message());
    for (name, value) in [
        (header::ACCESS_CONTROL_ALLOW_METHODS, ALLOWED_METHODS),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "*, authorization"),
        (header::ACCESS_CONTROL_MAX_AGE, "7200"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

fn accept_websocket(
    request: HttpRequest,
    upgrade: &Mutex<Option<OnUpgrade>>,
) -> Result<HttpResponse, Refusal> {
    let response = Server::new().receive_request(&request);
    let response = response.map_err(|error| build_refusal(StatusCode::BAD_REQUEST, error))?;
    *upgrade.lock() = Some(hyper::upgrade::on(request));
    Ok(response.map(|()| StreamBody::new(stream::empty().boxed())))
}

async fn answer_post(
    request: HttpRequest,
    service: &Arc<Service>,
    connection: &Arc<Connection>,
) -> Result<HttpResponse, Refusal> {
    let is_json =
        |value: &HeaderValue| value.as_bytes().to_ascii_lowercase().starts_with(b"application/json");
    if request.method() != Method::POST {
        return Err(build_refusal(StatusCode::METHOD_NOT_ALLOWED, "expected POST or a WebSocket handshake"));
    } else if !request.headers().get(CONTENT_TYPE).is_some_and(is_json) {
        return Err(build_refusal(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            "expected Content-Type: application/json",
        ));
    }
    let request = timeout(TRANSFER_TIMEOUT, read_request(request.into_body(), connection)).await;
    let request = request.map_err(|_| {
        build_refusal(
            StatusCode::REQUEST_TIMEOUT,
            format!("the body did not arrive within {TRANSFER_TIMEOUT:?}"),
        )
    })??;
    Ok(build_response(StatusCode::OK, request.run_calls(service, connection).await.0))
}

async fn read_request(mut body: Incoming, connection: &Connection) -> Result<Request, Refusal> {
    let mut input = InputBuffer::new(connection.memory.create_charge());
    loop {
        if body.size_hint().lower().saturating_add(input.get_bytes().len() as u64) > MAX_REQUEST_BYTES.into()
        {
            return Err((StatusCode::PAYLOAD_TOO_LARGE, CallError::for_oversized_request()));
        }
        let Some(frame) = body.frame().await else {
            return Ok(Request::new(Ok(input.get_bytes()), Transport::Http, connection));
        };
        if let Some(bytes) = frame.map_err(|error| build_refusal(StatusCode::BAD_REQUEST, error))?.data_ref()
        {
            input.reserve_bytes(bytes.len()).extend_from_slice(bytes);
        }
    }
}

fn build_response(status: StatusCode, message: Message) -> HttpResponse {
    let (byte_count, part_count, message) =
        (message.get_size(), message.get_parts().len(), Arc::new(message));
    let stream_part = move |index: usize| match message.get_parts()[index].clone() {
        Json::Buffered { bytes, .. } => {
            stream::iter([Ok(Bytes::from_owner(MessagePart { bytes, _message: message.clone() }))])
                .left_stream()
        }
        Json::Windowed(json) => json.stream_windows(message.get_account()).boxed().right_stream(),
    };
    let frames = stream::iter(0..part_count).flat_map(stream_part).map_ok(Frame::data);
    let mut response = HttpResponse::new(StreamBody::new(frames.boxed()));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json; charset=utf-8"));
    response.headers_mut().insert(CONTENT_LENGTH, byte_count.into());
    // RPC has no cookies or ambient credentials, and a page of any origin can already open a WebSocket.
    response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    if status == StatusCode::METHOD_NOT_ALLOWED {
        response.headers_mut().insert(header::ALLOW, HeaderValue::from_static(ALLOWED_METHODS));
    }
    response
}
