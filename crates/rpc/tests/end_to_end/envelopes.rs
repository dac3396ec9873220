//! JSON-RPC envelopes and WebSocket frames.

use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

use crate::mock_chain::*;
use crate::protocol::{encode_transaction, post_request};
use crate::proxy::RawConnection;

#[tokio::test]
async fn a_call_without_an_id_is_executed_and_answered() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let build_call = || {
        let parameters = json!({"transaction": encode_transaction(&chain.sign_transfer(1))});
        json!({"jsonrpc": "2.0", "method": "sendTransaction", "params": parameters})
    };
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    for pointer in ["", "/0"] {
        let build_request = || if pointer.is_empty() { build_call() } else { json!([build_call()]) };
        let body = build_request().to_string();
        let text = post_request(&node.get_endpoint(), &body, body.len()).await;
        connection.send_json(build_request()).await;
        for response in
            [text.split_once("\r\n\r\n").unwrap().1.parse().unwrap(), connection.receive_json().await]
        {
            let response = response.pointer(pointer).unwrap();
            assert_eq!(
                (response.get("id"), &response["result"]["status"]),
                (Some(&Value::Null), &json!("pending"))
            );
        }
    }
    assert_eq!(node.backend.submitted_ids.lock().len(), 4);
}

#[tokio::test]
async fn each_malformed_request_gets_an_error_and_the_connection_continues() {
    let node = Chain::new(4).start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    for (text, expected_code, expected_id) in [
        ("{", -32700, Value::Null),
        ("1", -32600, Value::Null),
        ("[]", -32600, Value::Null),
        (r#"{"id": 7, "method": "getStatus"}"#, -32600, json!(7)),
        (r#"{"jsonrpc": "2.0", "id": [], "method": "getStatus"}"#, -32600, Value::Null),
        (r#" {"jsonrpc": "2.0", "id": "\"", "method": "getNothing"}"#, -32601, json!("\"")),
        (r#"{"jsonrpc": "2.0", "id": 7, "method": "getStatus", "params": 1}"#, -32600, json!(7)),
        (r#"{"jsonrpc": "2.0", "id": 7, "method": "getOrderBook", "params": [0]}"#, -32602, json!(7)),
        (&json!(vec![0; 257]).to_string(), -32010, Value::Null),
        (&" ".repeat(3 << 20), -32007, Value::Null),
    ] {
        connection.0.send(Message::text(text)).await.unwrap();
        let response = connection.receive_json().await;
        assert_eq!((&response["error"]["code"], &response["id"]), (&json!(expected_code), &expected_id));
    }
    let body = r#"{"jsonrpc": "2.0", "id": 1, "method": "subscribeBlocks"}"#;
    assert!(post_request(&node.get_endpoint(), body, body.len()).await.contains("needs a WebSocket"));
}

#[tokio::test]
async fn fragments_pings_and_the_close_handshake_are_served() {
    let node = Chain::new(4).start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    for message in [
        Message::Frame(Frame::message(r#"{"jsonrpc": "2.0", "i"#, OpCode::Data(Data::Text), false)),
        Message::Ping("probe".into()),
        Message::Frame(Frame::message(
            r#"d": 1, "method": "getStatus"}"#,
            OpCode::Data(Data::Continue),
            true,
        )),
    ] {
        connection.0.send(message).await.unwrap();
    }
    assert_eq!(connection.0.next().await.unwrap().unwrap(), Message::Pong("probe".into()));
    assert_eq!(connection.receive_json().await["result"]["phase"], "active");
    connection.0.close(None).await.unwrap();
    assert!(connection.0.next().await.unwrap().unwrap().is_close());
}

#[tokio::test]
async fn http2_is_refused() {
    let node = Chain::new(4).start_node().await;
    let (mut stream, mut response) = (TcpStream::connect(node.get_endpoint()).await.unwrap(), Vec::new());
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
    stream.read_to_end(&mut response).await.unwrap();
    assert_eq!(response, b"");
}

#[tokio::test]
async fn a_submission_and_its_confirmation_pass_the_reads_of_their_connection() {
    const READ_COUNT: usize = 3000;
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    connection.call_method("subscribeConfirmations", json!([])).await;
    for id in 0..READ_COUNT {
        connection.send_json(json!({"jsonrpc": "2.0", "id": id, "method": "rpc.discover"})).await;
    }
    let parameters = json!({"transaction": encode_transaction(&chain.sign_transfer(1))});
    connection
        .send_json(json!({"jsonrpc": "2.0", "id": "", "method": "sendTransaction", "params": parameters}))
        .await;
    wait_until(async || !node.backend.submitted_ids.lock().is_empty()).await;
    let height = chain.commit_block(Vec::new());
    RawConnection::connect_to(&node.get_endpoint())
        .await
        .call_method("getBlock", json!({"height": height}))
        .await;
    let mut earlier_count = 0;
    while connection.receive_json().await["method"] != "confirmations" {
        earlier_count += 1;
    }
    assert!(earlier_count < READ_COUNT / 2, "{earlier_count} responses preceded the confirmation");
}

#[tokio::test]
async fn invalid_params_names_the_member_with_a_bad_value() {
    let node = Chain::new(1).start_node().await;
    let mut connection = crate::proxy::RawConnection::connect_to(&node.get_endpoint()).await;
    for (name, value) in [("depth", json!(-1)), ("minHeight", json!("7")), ("proofOnly", json!(1))] {
        let response = connection.call_method("getOrderBook", json!({"market": 0, name: value})).await;
        assert!(response["error"]["message"].as_str().unwrap().starts_with(name), "{response}");
    }
}

#[tokio::test]
async fn responses_allow_any_origin_and_name_the_allowed_methods() {
    let node = Chain::new(1).start_node().await;
    for (method, expected_status, expected_header) in [
        ("OPTIONS", "200", "access-control-allow-headers: *, authorization"),
        ("POST", "200", "content-type: application/json"),
        ("PUT", "405", "\nallow: POST, OPTIONS"),
    ] {
        let (mut stream, mut response) =
            (TcpStream::connect(node.get_endpoint()).await.unwrap(), String::new());
        let request =
            format!("{method} / HTTP/1.1\r\nContent-Type: application/json\r\nConnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.read_to_string(&mut response).await.unwrap();
        for expected in
            [&format!("HTTP/1.1 {expected_status}"), expected_header, "access-control-allow-origin: *"]
        {
            assert!(response.contains(expected), "expected {expected:?} in {response}");
        }
    }
}

#[tokio::test]
async fn only_get_opens_a_websocket() {
    let node = Chain::new(1).start_node().await;
    for (method, expected_status) in [("GET", "101"), ("OPTIONS", "200"), ("POST", "415"), ("PUT", "405")] {
        let mut stream = TcpStream::connect(node.get_endpoint()).await.unwrap();
        let request = format!(
            "{method} / HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut status_line = [0; "HTTP/1.1 200".len()];
        stream.read_exact(&mut status_line).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&status_line), format!("HTTP/1.1 {expected_status}"), "{method}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn calls_that_are_decoded_in_parallel_are_admitted_in_order() {
    let chain = Chain::new(1);
    let node = chain.start_node().await;
    node.backend.behavior.lock().skips_signatures = true;
    let calls =
        [200, 1, 64, 100, 2, 64].map(|count| Vec::from_iter((0..count).map(|_| chain.sign_transfer(1))));
    for has_sequence in [true, false] {
        let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
        for (index, call) in calls.iter().enumerate() {
            let transactions = Vec::from_iter(call.iter().map(encode_transaction));
            let parameters = json!({"transactions": transactions, "sequence": has_sequence.then_some(index)});
            connection
                .send_json(json!({"jsonrpc": "2.0", "method": "sendTransactions", "params": parameters}))
                .await;
        }
        for _ in &calls {
            assert!(connection.receive_json().await["result"].is_array());
        }
        let submitted_ids = std::mem::take(&mut *node.backend.submitted_ids.lock());
        assert!(
            calls.iter().flatten().map(|it| it.get_id()).eq(submitted_ids),
            "has_sequence = {has_sequence}"
        );
    }
}
