//! No message of a node makes a client use unbounded memory.

use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use jonquil_client::{BlockDetail, Client, ClientConfig, ClientError};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{WebSocketStream, accept_async};

use crate::mock_chain::*;
use crate::proxy::RawConnection;

type Socket = WebSocketStream<TcpStream>;

async fn receive_call(socket: &mut Socket) -> Option<Value> {
    serde_json::from_str(socket.next().await?.ok()?.to_text().ok()?).ok()
}

/// Starts a node that accepts the subscription to confirmations, and passes the next call to `handle_call`. The task
/// ends with the first result of that.
async fn start_faulty_node<F: Future<Output = ()> + Send + 'static>(
    chain: &Chain,
    handle_call: impl Fn(Socket, Value) -> F + Send + 'static,
) -> (Client, JoinHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let timeout = Duration::from_secs(600);
    let config =
        ClientConfig { request_timeout: timeout, connect_timeout: timeout, ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[listener.local_addr().unwrap().to_string()], config).unwrap();
    let serve_client = async move {
        loop {
            // A client abandons the slower of two handshakes.
            let Ok(mut socket) = accept_async(listener.accept().await.unwrap().0).await else { continue };
            let Some(call) = receive_call(&mut socket).await else { continue };
            let response = json!({"jsonrpc": "2.0", "id": call["id"], "result": 1});
            _ = socket.send(Message::text(response.to_string())).await;
            let Some(call) = receive_call(&mut socket).await else { continue };
            drop(listener);
            return handle_call(socket, call).await;
        }
    };
    (client, tokio::spawn(serve_client))
}

/// Returns the error of a read whose response has `members` after its ID.
async fn read_with_response(members: String) -> ClientError {
    let send_response = move |mut socket: Socket, call: Value| {
        let response = format!(r#"{{"jsonrpc": "2.0", "id": {}, {members}}}"#, call["id"]);
        async move {
            _ = socket.send(Message::text(response)).await;
            while receive_call(&mut socket).await.is_some() {}
        }
    };
    let (client, _task) = start_faulty_node(&Chain::new(1), send_response).await;
    client.get_status().await.unwrap_err()
}

#[tokio::test]
async fn error_does_not_keep_a_long_text_of_the_node() {
    let text = "x".repeat(1 << 20);
    let build_error = |message: &str, data: Value| json!({"code": 1, "message": message, "data": data});
    for members in [
        format!(r#""error": {}"#, build_error(&text, Value::Null)),
        format!(r#""error": {}"#, build_error(&text, json!({"name": "MempoolFull", "retry": "later"}))),
        format!(r#""error": {}"#, build_error("", json!({"name": text, "retry": "later"}))),
        format!(r#""result": "{text}""#),
        format!(r#""error": "{text}""#),
    ] {
        let message = read_with_response(members).await.to_string();
        assert!(message.contains("xxx") && message.len() < 5000, "the error has {} bytes", message.len());
    }
}

#[tokio::test]
async fn message_with_millions_of_values_is_not_parsed() {
    let error =
        read_with_response(format!(r#""result": {{"padding": [{}0]}}"#, "0,".repeat(5_000_000))).await;
    assert!(error.to_string().contains("JSON values"), "{error}");
}

#[tokio::test]
async fn confirmations_are_not_queued_without_limit_while_change_proofs_are_withheld() {
    let foreign_chain = Chain::new(4);
    let foreign_node = foreign_chain.start_node().await;
    let height = foreign_chain.commit_block(Vec::new());
    let mut connection = RawConnection::connect_to(&foreign_node.get_endpoint()).await;
    let mut batch = connection.call_method("getBlock", json!({"height": height})).await["result"].take();
    (batch["transactions"], batch["proof"]) = (json!([]), json!("A".repeat(8 << 20)));
    let parameters = json!({"subscription": 1, "result": batch});
    let notification =
        Message::text(json!({"jsonrpc": "2.0", "method": "confirmations", "params": parameters}).to_string());
    let send_notifications = move |mut socket: Socket, _| {
        let notification = notification.clone();
        async move {
            for _ in 0..16 {
                socket.send(notification.clone()).await.unwrap();
            }
            while receive_call(&mut socket).await.unwrap()["method"] != "unsubscribeConfirmations" {}
        }
    };
    let (client, task) = start_faulty_node(&Chain::new(1), send_notifications).await;
    tokio::spawn(async move { client.get_block(None, BlockDetail::Header).await });
    let result = tokio::time::timeout(Duration::from_secs(60), task).await;
    result.expect("the client unsubscribes instead of queuing 128 MiB").unwrap();
}
