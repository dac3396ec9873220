//! A WebSocket proxy that rewrites what a node sends, and a raw JSON-RPC connection.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, accept_async, connect_async};

pub type Rewrite = fn(&mut Value);

pub struct RawConnection(pub WebSocketStream<MaybeTlsStream<TcpStream>>);

impl RawConnection {
    pub async fn connect_to(endpoint: &str) -> Self {
        Self(connect_async(format!("ws://{endpoint}")).await.unwrap().0)
    }

    pub async fn send_json(&mut self, message: Value) {
        self.0.send(Message::text(message.to_string())).await.unwrap();
    }

    pub async fn receive_json(&mut self) -> Value {
        let message =
            timeout(Duration::from_secs(30), self.0.next()).await.expect("a message arrives within 30 s");
        serde_json::from_str(message.unwrap().unwrap().to_text().unwrap()).unwrap()
    }

    /// Waits until the socket has input, without reading it.
    pub async fn wait_for_input(&self) {
        self.0.get_ref().get_ref().peek(&mut [0]).await.unwrap();
    }

    /// Discards the messages before the first that matches.
    pub async fn receive_matching(&mut self, matches: fn(&Value) -> bool) -> Value {
        loop {
            let message = self.receive_json().await;
            if matches(&message) {
                return message;
            }
        }
    }

    /// Returns the whole response object.
    pub async fn call_method(&mut self, method: &str, parameters: Value) -> Value {
        self.send_json(json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})).await;
        self.receive_json().await
    }

    /// As [`Self::call_method`], but obeys `retryAfterMs`: a node sheds reads whenever its machine is slow.
    pub async fn call_until_admitted(&mut self, method: &str, parameters: Value) -> Value {
        let repeat_call = async {
            loop {
                let response = self.call_method(method, parameters.clone()).await;
                let Some(delay_ms) = response["error"]["data"]["retryAfterMs"].as_u64() else {
                    return response;
                };
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            }
        };
        timeout(Duration::from_secs(60), repeat_call).await.expect("the call is admitted within 60 s")
    }
}

/// Returns the endpoint of a proxy for `target`. `rewrite_request` gets each request, and
/// `rewrite_result` each result, notification and detached header; it sets the value to null to drop the message.
pub async fn start_proxy(
    target: String,
    rewrite_request: Rewrite,
    rewrite_result: impl Fn(&mut Value) + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string();
    let rewrite_result = Arc::new(rewrite_result);
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            // A client abandons the slower of two handshakes.
            let Ok(mut client) = accept_async(stream).await else { continue };
            // A late connection can outlive `target`. The backtrace of a panic would block the runtime for seconds.
            let Ok((socket, _)) = connect_async(format!("ws://{target}")).await else { continue };
            let mut node = RawConnection(socket);
            let rewrite_result = rewrite_result.clone();
            tokio::spawn(async move {
                loop {
                    tokio::select! {
                                            request = client.next() => {
                                                let Some(Ok(Message::Text(text))) = request else { return };
                                                let mut request: Value = serde_json::from_str(&text).unwrap();
                                                rewrite_request(&mut request);
                                                node.send_json(request).await;
                                            }
                                            response = node.0.next() => {
                                                let Some(Ok(Message::Text(text))) = response else { return };
                                                let mut message: Value = serde_json::from_str(&text).unwrap();
                                                let pointer = match message["method"].as_str() {
                     Some("certificate") => "/params",
                     Some(_) => "/params/result",
                     None => "/result",
                    };
                                                if let Some(result) = message.pointer_mut(pointer) {
                                                    rewrite_result(result);
                                                    if result.is_null() {
                                                        continue;
                                                    }
                                                }
                                                let _ = client.send(Message::text(message.to_string())).await;
                                            }
                                        }
                }
            });
        }
    });
    endpoint
}
