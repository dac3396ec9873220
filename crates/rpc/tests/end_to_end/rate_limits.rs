//! The limits per client address, with loopback not exempt.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use jonquil_client::ErrorKind;
use jonquil_rpc::RpcLimits;
use jonquil_types::testing::sign_session_transaction;
use jonquil_types::{SessionPosition, Timestamp, Transaction};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_tungstenite::{MaybeTlsStream, client_async, tungstenite};

use crate::client_shares::stop_clock;
use crate::mock_chain::*;
use crate::protocol::{encode_transaction, post_request};
use crate::proxy::RawConnection;

async fn start_limited_node(set_limit: fn(&mut RpcLimits)) -> (Arc<Chain>, Node) {
    let chain = Chain::new(4);
    chain.limits.lock().exempt_addresses.clear();
    set_limit(&mut chain.limits.lock());
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    (chain, node)
}

fn assert_rate_limited(error: &Value, limit_name: &str) {
    assert_eq!((&error["data"]["name"], &error["data"]["retry"]), (&json!("RateLimited"), &json!("later")));
    assert!(error["data"]["retryAfterMs"].as_u64().unwrap() > 0);
    assert!(error["message"].as_str().unwrap().contains(limit_name), "{error}");
}

#[tokio::test]
async fn requests_are_limited_across_connections_until_the_hinted_time() {
    let (chain, node) =
        start_limited_node(|limits| limits.client_requests_per_second = NonZeroU32::new(5)).await;
    let body = r#"{"jsonrpc": "2.0", "id": 1, "method": "getStatus"}"#;
    let client = chain.build_client(&[node.get_endpoint()]);
    client.get_status().await.unwrap();
    wait_until(async || post_request(&node.get_endpoint(), body, body.len()).await.contains("retryAfterMs"))
        .await;
    let results = futures_util::future::join_all((0..20).map(|_| client.get_status())).await;
    let error = results.iter().rev().find_map(|result| result.as_ref().err()?.get_rpc_error()).unwrap();
    assert_eq!(error.kind, ErrorKind::RateLimited);
    tokio::time::sleep(error.retry_after.unwrap()).await;
    assert!(client.get_status().await.unwrap().engine.counters["rpc_rate_limited"] > 1);
}

#[tokio::test]
async fn the_transactions_past_the_limit_are_refused_and_the_others_admitted() {
    let (chain, node) =
        start_limited_node(|limits| limits.client_transactions_per_second = NonZeroU32::new(2)).await;
    let transactions: Vec<_> = (0..5).map(|_| encode_transaction(&chain.sign_transfer(1))).collect();
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let response = connection.call_method("sendTransactions", json!({"transactions": transactions})).await;
    assert_eq!(response["result"][1]["result"]["status"], "pending");
    (2..5).for_each(|index| {
        assert_rate_limited(&response["result"][index]["error"], "client_transactions_per_second")
    });
    assert_eq!(node.backend.submitted_ids.lock().len(), 2);
}

#[tokio::test]
async fn a_rate_limited_transaction_that_commits_is_confirmed_once_on_its_connection() {
    let (chain, node) =
        start_limited_node(|limits| limits.client_transactions_per_second = NonZeroU32::new(1)).await;
    let transactions = [1, 2].map(|amount| chain.sign_transfer(amount));
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    connection.call_method("subscribeConfirmations", json!({})).await;
    let encoded = [0, 0, 1, 1].map(|index| encode_transaction(&transactions[index]));
    let response = connection.call_method("sendTransactions", json!({"transactions": encoded})).await;
    assert_rate_limited(&response["result"][3]["error"], "client_transactions_per_second");
    chain.commit_block(vec![transactions[1].clone()]);
    let confirmed = connection.receive_json().await["params"]["result"]["transactions"].take();
    let ids = Vec::from_iter(confirmed.as_array().unwrap().iter().map(|item| item["id"].clone()));
    assert_eq!(ids, transactions.map(|item| json!(item.get_id())));
}

#[tokio::test]
async fn connections_and_subscriptions_are_limited_until_one_ends() {
    let (chain, node) = start_limited_node(|limits| {
        (limits.client_connections, limits.client_subscriptions) = (NonZeroU32::new(2), NonZeroU32::new(1));
    })
    .await;
    let endpoint = node.get_endpoint();
    let (mut first, mut second) =
        (RawConnection::connect_to(&endpoint).await, RawConnection::connect_to(&endpoint).await);
    let response = post_request(&endpoint, "{}", 2).await;
    assert!(response.starts_with("HTTP/1.1 429"), "{response}");
    let body: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert_rate_limited(&body["error"], "client_connections");
    let error = chain.build_client(std::slice::from_ref(&endpoint)).get_status().await.unwrap_err();
    assert!(error.to_string().contains("429"), "{error}");
    assert_rate_limited(&json!(error.get_rpc_error()), "client_connections");

    let subscription = first.call_method("subscribeBlocks", json!({})).await["result"].take();
    assert_rate_limited(
        &second.call_method("subscribeBlocks", json!({})).await["error"],
        "client_subscriptions",
    );
    assert_eq!(first.call_method("unsubscribeBlocks", json!([subscription])).await["result"], true);
    wait_until(async || second.call_method("subscribeBlocks", json!({})).await.get("result").is_some()).await;
    drop(second);
    wait_until(async || first.call_method("subscribeBlocks", json!({})).await.get("result").is_some()).await;
    wait_until(async || chain.build_client(std::slice::from_ref(&endpoint)).get_status().await.is_ok()).await;
}

#[tokio::test]
async fn endpoints_at_their_connection_limit_use_up_no_attempt_of_a_read_or_a_submission() {
    let (chain, limited_node) =
        start_limited_node(|limits| limits.client_connections = NonZeroU32::new(1)).await;
    let _connection = RawConnection::connect_to(&limited_node.get_endpoint()).await;
    chain.limits.lock().client_connections = None;
    let node = chain.start_node().await;
    let mut endpoints =
        Vec::from_iter((0..8).map(|index| format!("{}/{index}", limited_node.get_endpoint())));
    endpoints.push(node.get_endpoint());
    chain.build_client(&endpoints).get_status().await.unwrap();
    let (client, transaction) = (chain.build_client(&endpoints), chain.sign_transfer(1));
    tokio::select! {
        outcome = client.submit_transaction(transaction) => panic!("expected no outcome before a commit, found {outcome:?}"),
        () = wait_until(async || !node.backend.submitted_ids.lock().is_empty()) => {}
    }
}

/// Returns the response to a call that follows enough others in its batch to use up the request rate.
async fn call_past_rate_limit(connection: &mut RawConnection, method: &str, parameters: Value) -> Value {
    let mut calls = vec![json!({"jsonrpc": "2.0", "id": 1, "method": "getStatus"}); 10];
    calls.push(json!({"jsonrpc": "2.0", "id": 2, "method": method, "params": parameters}));
    connection.send_json(calls.into()).await;
    connection.receive_json().await[10].take()
}

#[tokio::test]
async fn an_unsubscribe_is_not_rate_limited() {
    let (_chain, node) =
        start_limited_node(|limits| limits.client_requests_per_second = NonZeroU32::new(1)).await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let subscription = connection.call_method("subscribeBlocks", json!({})).await["result"].take();
    let response = call_past_rate_limit(&mut connection, "unsubscribeBlocks", json!([subscription])).await;
    assert_eq!(response["result"], true, "{response}");
}

#[tokio::test]
async fn a_rate_limited_submission_does_not_delay_its_successor() {
    let (chain, node) =
        start_limited_node(|limits| limits.client_requests_per_second = NonZeroU32::new(2)).await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let build_parameters = |sequence: u64| json!({"transactions": [encode_transaction(&chain.sign_transfer(1))], "sequence": sequence});
    let mut sequence = 0;
    // A pause of the machine can refill the limit within the batch.
    while call_past_rate_limit(&mut connection, "sendTransactions", build_parameters(sequence)).await["error"]
        .is_null()
    {
        sequence += 1;
    }
    // The limit then admits two calls. If the first had to wait for its predecessor, the second would pass it.
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    node.backend.submitted_ids.lock().clear();
    let (successor, unordered) = (build_parameters(sequence + 1), chain.sign_transfer(1));
    let unordered_parameters = json!({"transactions": [encode_transaction(&unordered)]});
    for parameters in [successor, unordered_parameters] {
        connection
            .send_json(json!({"jsonrpc": "2.0", "id": 1, "method": "sendTransactions", "params": parameters}))
            .await;
    }
    wait_until(async || node.backend.submitted_ids.lock().len() == 2).await;
    assert_eq!(node.backend.submitted_ids.lock()[1], unordered.get_id());
}

#[tokio::test]
async fn a_burst_spends_its_allowance_on_the_first_call_of_the_sequence() {
    let (chain, node) =
        start_limited_node(|limits| limits.client_transactions_per_second = NonZeroU32::new(2)).await;
    let transactions = [1, 2, 3, 4].map(|amount| chain.sign_transfer(amount));
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    for (sequence, call) in transactions.chunks(2).enumerate().rev() {
        let parameters = json!({"transactions": Vec::from_iter(call.iter().map(encode_transaction)), "sequence": sequence});
        connection
            .send_json(json!({"jsonrpc": "2.0", "id": 1, "method": "sendTransactions", "params": parameters}))
            .await;
    }
    wait_until(async || node.backend.submitted_ids.lock().len() >= 2).await;
    assert_eq!(node.backend.submitted_ids.lock()[..2], transactions.map(|it| it.get_id())[..2]);
}

/// Opens a WebSocket after one PROXY header for each of `client_addresses`. The error is the HTTP status, if any.
async fn connect_as_proxy(node: &Node, client_addresses: &[&str]) -> Result<RawConnection, Option<u16>> {
    let mut stream = TcpStream::connect(node.get_endpoint()).await.unwrap();
    for address in client_addresses {
        let (protocol, octets) = match address.parse().unwrap() {
            IpAddr::V4(address) => (0x11, address.octets().to_vec()),
            IpAddr::V6(address) => (0x21, address.octets().to_vec()),
        };
        let body = [&octets[..], &vec![0; octets.len() + 4]].concat();
        let header = [&b"\r\n\r\n\0\r\nQUIT\n\x21"[..], &[protocol, 0, body.len() as u8], &body].concat();
        stream.write_all(&header).await.unwrap();
    }
    match client_async("ws://node", MaybeTlsStream::Plain(stream)).await {
        Ok((socket, _)) => Ok(RawConnection(socket)),
        Err(tungstenite::Error::Http(response)) => Err(Some(response.status().as_u16())),
        Err(_) => Err(None),
    }
}

#[tokio::test]
async fn each_client_of_an_exempt_proxy_has_its_own_limits() {
    let (_chain, node) = start_limited_node(|limits| {
        *limits = RpcLimits::default();
        (limits.client_connections, limits.client_subscriptions) = (NonZeroU32::new(1), NonZeroU32::new(1));
    })
    .await;
    let mut connections = Vec::new();
    for address in ["192.0.2.1", "192.0.2.2", "2001:db8::1"] {
        let mut connection = connect_as_proxy(&node, &[address]).await.unwrap();
        assert!(connection.call_method("subscribeBlocks", json!({})).await["result"].is_u64());
        connection.send_json(json!({"jsonrpc": "2.0", "id": 2, "method": "subscribeBlocks"})).await;
        let response = connection.receive_matching(|message| message["id"] == 2).await;
        assert_rate_limited(&response["error"], "client_subscriptions");
        assert_eq!(connect_as_proxy(&node, &[address]).await.err(), Some(Some(429)));
        connections.push(connection);
    }
    assert!(connect_as_proxy(&node, &["192.0.2.3", "127.0.0.1"]).await.is_err());
}

#[tokio::test]
async fn a_client_cannot_name_its_own_address() {
    let (_chain, node) = start_limited_node(|_| {}).await;
    assert!(connect_as_proxy(&node, &["192.0.2.1"]).await.is_err());
    assert!(connect_as_proxy(&node, &[]).await.is_ok());
}

#[tokio::test]
async fn empty_lines_before_a_request_of_an_exempt_address_are_no_proxy_header() {
    let (_chain, node) = start_limited_node(|limits| *limits = RpcLimits::default()).await;
    for line_count in 1..=3 {
        let mut stream = TcpStream::connect(node.get_endpoint()).await.unwrap();
        stream.write_all("\r\n".repeat(line_count).as_bytes()).await.unwrap();
        client_async("ws://node", stream).await.unwrap();
    }
}

#[tokio::test]
async fn successors_of_a_rate_limited_transaction_take_no_tokens() {
    let (chain, node) =
        start_limited_node(|limits| limits.client_transactions_per_second = NonZeroU32::new(10)).await;
    let (payment, mut after) = (chain.sign_transfer(1), None);
    let session = Vec::from_iter((0..13).map(|offset| {
        let valid_from = Timestamp(payment.get_window().valid_from.0 + offset);
        let position = SessionPosition { session_id: 0, after: after.replace(valid_from) };
        sign_session_transaction(
            chain.genesis.compute_chain_id(),
            0,
            position,
            valid_from,
            payment.get_payload(),
        )
    }));
    let (mut connection, _guard) = (RawConnection::connect_to(&node.get_endpoint()).await, stop_clock());
    // The third call repeats the first refused transaction.
    for (sequence, call) in [&session[..11], &session[11..], &session[10..]].into_iter().enumerate() {
        let transactions = Vec::from_iter(call.iter().map(encode_transaction));
        connection
            .call_method("sendTransactions", json!({"transactions": transactions, "sequence": sequence}))
            .await;
        // The limit uses the real clock, and gains at least three tokens.
        std::thread::sleep(Duration::from_millis(300));
    }
    assert_eq!(*node.backend.submitted_ids.lock(), Vec::from_iter(session.iter().map(Transaction::get_id)));
}

#[tokio::test]
async fn refusals_of_other_transactions_prolong_no_gap_of_a_session() {
    let (chain, node) =
        start_limited_node(|limits| limits.client_transactions_per_second = NonZeroU32::new(10)).await;
    let payment = chain.sign_transfer(1);
    let first_time = payment.get_window().valid_from;
    let [first, second] =
        [(None, first_time), (Some(first_time), Timestamp(first_time.0 + 1))].map(|(after, time)| {
            let position = SessionPosition { session_id: 0, after };
            sign_session_transaction(
                chain.genesis.compute_chain_id(),
                0,
                position,
                time,
                payment.get_payload(),
            )
        });
    let (mut connection, _guard) = (RawConnection::connect_to(&node.get_endpoint()).await, stop_clock());
    let excess = vec![payment; 11];
    for call in [[&excess[..], &[first]].concat(), excess, vec![second.clone()]] {
        let transactions = Vec::from_iter(call.iter().map(encode_transaction));
        connection.call_method("sendTransactions", json!({"transactions": transactions})).await;
        tokio::time::advance(Duration::from_millis(300)).await;
        // The limit uses the real clock, and gains at least one token.
        std::thread::sleep(Duration::from_millis(100));
    }
    assert!(node.backend.submitted_ids.lock().contains(&second.get_id()), "the gap has outlasted 500 ms");
}
