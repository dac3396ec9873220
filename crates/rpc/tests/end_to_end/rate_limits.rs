//! The limits per client address, with loopback not exempt.

use std::num::NonZeroU32;
use std::sync::Arc;

use jonquil_client::ErrorKind;
use jonquil_rpc::RpcLimits;
use serde_json::{Value, json};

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
