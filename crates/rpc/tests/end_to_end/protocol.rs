//! The JSON on the wire, as a caller without the client library sees it.

use std::time::Duration;

use futures_util::StreamExt;
use jonquil_api::Base64;
use jonquil_types::testing::sign_transaction;
use jonquil_types::{
    Ballot, BlockId, BlockTimeline, Evidence, Height, NodePhase, Round, Timestamp, Transaction, Vote,
};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::mock_chain::*;
use crate::proxy::RawConnection;

pub fn encode_transaction(transaction: &Transaction) -> Value {
    json!(Base64::from_bytes(transaction.as_bytes()))
}

pub fn build_evidence(chain: &Chain) -> Evidence {
    let sign_prevote = |block_id| {
        let vote = Vote { height: Height(1), round: Round(0), ballot: Ballot::Prevote(block_id) };
        chain.sign_vote(vote).iter_votes().next().unwrap()
    };
    Evidence { first: sign_prevote(None), second: sign_prevote(Some(BlockId([1; 32]))) }
}

/// Returns the whole HTTP response.
pub async fn post_request(endpoint: &str, body: &str, content_length: usize) -> String {
    read_response(send_request(endpoint, body, content_length).await).await
}

pub async fn send_request(endpoint: &str, body: &str, content_length: usize) -> TcpStream {
    let mut stream = TcpStream::connect(endpoint).await.unwrap();
    let headers = format!("Host: {endpoint}\r\nContent-Type: application/json\r\nConnection: close");
    let request = format!("POST / HTTP/1.1\r\n{headers}\r\nContent-Length: {content_length}\r\n\r\n{body}");
    stream.write_all(request.as_bytes()).await.unwrap();
    stream
}

pub async fn read_response(mut stream: TcpStream) -> String {
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn http_serves_batches_and_refuses_oversized_requests() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let build_call =
        |method, parameters| json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters});
    let body = json!([
        build_call("getAccount", json!({"address": get_address(1)})),
        build_call("getAccount", json!({"address": get_address(1), "knownHeights": [1]})),
        build_call("getAccount", json!({"address": get_address(1), "minHieght": 1})),
        build_call("sendTransaction", json!({"transaction": encode_transaction(&chain.sign_transfer(1))})),
        json!({"jsonrpc": "2.0", "id": 1, "method": "getStatus"}),
    ])
    .to_string();
    let response = post_request(&node.get_endpoint(), &body, body.len()).await;
    let results: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert_eq!(results[0]["result"]["value"]["balances"][0]["free"], INITIAL_BALANCE.to_string());
    assert!(results[0]["result"]["certifiedHeader"].is_string() && results[0]["result"]["proof"].is_string());
    assert_eq!(
        (&results[1]["result"]["height"], results[1]["result"].get("certifiedHeader")),
        (&json!(1), None)
    );
    assert_eq!(results[2]["error"]["code"], -32602);
    assert!(results[2]["error"]["message"].as_str().unwrap().contains("minHieght"));
    assert_eq!(results[3]["result"]["status"], "pending");
    assert_eq!(
        (&results[4]["result"]["phase"], &results[4]["result"]["validatorIndex"]),
        (&json!("active"), &json!(2))
    );
    assert!(results[4]["result"]["peakRssBytes"].as_u64().unwrap() > 1 << 20);
    assert!(post_request(&node.get_endpoint(), "", 3 << 20).await.starts_with("HTTP/1.1 413"));
}

#[tokio::test]
async fn each_bad_transaction_gets_its_own_error() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let now = Timestamp::read_system_clock();
    chain.commit_block(vec![chain.sign_expiring_transfer(1, now + Duration::from_secs(4))]);
    let mut forged = chain.sign_transfer(1).as_bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    let cases = [
        (json!(Base64::from_bytes(&forged)), "signature is invalid"),
        (encode_transaction(&Chain::new(4).sign_transfer(1)), "signature is invalid"),
        (encode_transaction(&chain.sign_expiring_transfer(1, now + Duration::from_secs(60))), "same nonce"),
        (encode_transaction(&chain.sign_expiring_transfer(2, now)), "expires_at is not after"),
        (json!(Base64::from_bytes(&[1; 9000])), "exceeds the limit"),
        (json!(Base64::from_bytes(&[1; 10])), "shorter than"),
        (
            encode_transaction(&sign_transaction(chain.genesis.compute_chain_id(), 0, 3, now, &[255])),
            "malformed payload",
        ),
        (json!("not base64!"), "invalid base64"),
    ];
    let mut transactions: Vec<_> = cases.iter().map(|(encoded, _)| encoded.clone()).collect();
    transactions.push(encode_transaction(&chain.sign_transfer(1)));
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    // Until its index has height 1, the node cannot exclude a resend, and answers `NodeBehind`.
    let lookup = json!({"id": chain.sign_expiring_transfer(2, now).get_id(), "minHeight": 1});
    wait_until(async || connection.call_method("getTransaction", lookup.clone()).await["error"].is_null())
        .await;
    let response = connection.call_method("sendTransactions", json!({"transactions": transactions})).await;
    for (index, (_, expected)) in cases.iter().enumerate() {
        let error = &response["result"][index]["error"];
        assert_eq!(
            (&error["code"], &error["data"]),
            (&json!(1006), &json!({"name": "InvalidTransaction", "retry": "never"}))
        );
        assert!(error["message"].as_str().unwrap().contains(expected), "{error}");
    }
    assert_eq!(response["result"][cases.len()]["result"]["status"], "pending");
    let response = connection.call_method("sendTransactions", json!({"transactions": vec![""; 1025]})).await;
    assert_eq!(response["error"]["data"]["name"], "InvalidParams");
}

#[tokio::test]
async fn nothing_is_served_before_height_1_or_while_recovering() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let transaction = chain.sign_transfer(1);
    assert_eq!(connection.call_method("getBlock", json!({})).await["error"]["code"], 1002);
    chain.commit_block(vec![transaction.clone()]);
    node.backend.behavior.lock().phase = NodePhase::Recovering;
    for (method, parameters, expected) in [
        ("getBlock", json!({}), "NodeBehind"),
        ("getOrderBook", json!({"market": 0}), "NodeBehind"),
        ("getTransaction", json!({"id": transaction.get_id()}), "NodeBehind"),
        ("sendTransaction", json!({"transaction": encode_transaction(&transaction)}), "ChainStalled"),
    ] {
        let response = connection.call_method(method, parameters).await;
        assert_eq!(response["error"]["data"], json!({"name": expected, "retry": "later"}), "{method}");
    }
    assert_eq!(connection.call_method("getStatus", json!({})).await["result"]["phase"], "recovering");
}

#[tokio::test]
async fn a_connection_gets_one_notification_with_its_own_transactions_in_sequence_order() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    chain.commit_block(Vec::new());
    connection.call_method("subscribeConfirmations", json!([])).await;
    connection.call_method("subscribeBlocks", json!([])).await;
    let own = [chain.sign_transfer(1), chain.sign_transfer(2)];
    let build_call = |sequence: usize| {
        let parameters = json!({"transactions": [encode_transaction(&own[sequence])], "sequence": sequence});
        json!({"jsonrpc": "2.0", "id": sequence, "method": "sendTransactions", "params": parameters})
    };
    connection.send_json(build_call(1)).await;
    connection.send_json(build_call(0)).await;
    connection.receive_json().await;
    connection.receive_json().await;
    chain.commit_block(vec![chain.sign_transfer(3)]);
    let confirmations = connection.receive_json().await;
    let items = confirmations["params"]["result"]["transactions"].as_array().unwrap();
    assert_eq!(
        items.iter().map(|item| item["id"].clone()).collect::<Vec<_>>(),
        own.map(|item| json!(item.get_id()))
    );
    let block = connection.receive_json().await;
    assert_eq!(
        (&block["method"], &block["params"]["result"]["block"]["transactionCount"]),
        (&json!("block"), &json!(3))
    );
}

#[tokio::test]
async fn confirmations_are_split_only_on_request() {
    for (query, expected_counts) in [("/", &[600][..]), ("/?splitConfirmations=true", &[256, 256, 88])] {
        let chain = Chain::new(4);
        let node = chain.start_node().await;
        let mut connection = RawConnection::connect_to(&(node.get_endpoint() + query)).await;
        connection.call_method("subscribeConfirmations", json!([])).await;
        let transactions: Vec<_> = (0..600).map(|_| encode_transaction(&chain.sign_transfer(1))).collect();
        connection.call_method("sendTransactions", json!({"transactions": transactions})).await;
        chain.commit_block(Vec::new());
        for (index, expected_count) in expected_counts.iter().enumerate() {
            let part = connection.receive_json().await["params"]["result"].take();
            assert_eq!(part["transactions"].as_array().unwrap().len(), *expected_count);
            assert_eq!(part["transactions"][0]["index"], 256 * index);
            assert_eq!(part["certifiedHeader"].is_string(), index == 0);
        }
    }
}

#[tokio::test]
async fn a_subscriber_that_does_not_read_its_responses_is_disconnected() {
    const CALL_COUNT: usize = 1500;
    const MAX_HEIGHT: Height = Height(2000);
    let chain = Chain::new(1);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let mut slow = RawConnection::connect_to(&node.get_endpoint()).await;
    slow.call_method("subscribeBlocks", json!([])).await;
    // The responses, 30 KB each, fill the socket buffers and then the queue of the connection.
    for id in 0..CALL_COUNT {
        slow.send_json(json!({"jsonrpc": "2.0", "id": id, "method": "rpc.discover"})).await;
    }
    let client = chain.build_client(&[node.get_endpoint()]);
    let mut blocks = client.subscribe_blocks(None).await.unwrap();
    while client.get_status().await.unwrap().engine.counters["rpc_slow_subscribers"] == 0 {
        let height = chain.commit_block(Vec::new());
        assert_eq!(blocks.receive_update().await.unwrap().get_height(), height);
        assert!(height < MAX_HEIGHT, "the subscriber is still connected at height {height}");
    }
    let mut is_told = false;
    while let Some(Ok(message)) =
        tokio::time::timeout(Duration::from_secs(30), slow.0.next()).await.expect("the connection closes")
    {
        is_told |= message.to_text().is_ok_and(|text| text.contains("the client reads too slowly"));
    }
    assert!(is_told);
}

#[tokio::test]
async fn a_follower_confirms_a_resend_that_its_upstream_accepts_again() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    node.backend.behavior.lock().has_stale_upstream = true;
    let committed = chain.sign_transfer(1);
    let height = chain.commit_block(vec![committed.clone()]);
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    connection.call_method("getBlock", json!({"height": height})).await;
    for (transaction, expected_status) in [(committed, "confirmed"), (chain.sign_transfer(2), "pending")] {
        let parameters = json!({"transaction": encode_transaction(&transaction)});
        let response = connection.call_method("sendTransaction", parameters).await;
        assert_eq!(response["result"]["status"], expected_status, "{response}");
    }
}

#[tokio::test]
async fn timelines_and_evidence_are_served() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    for height in (1..=1100).map(Height) {
        node.server.get_feed().publish_timeline(BlockTimeline { height, ..BlockTimeline::default() });
    }
    let client = chain.build_client(&[node.get_endpoint()]);
    assert_eq!(client.get_block_timelines(Height(0)).await.unwrap().len(), 1024);
    assert_eq!(client.get_block_timelines(Height(1099)).await.unwrap().len(), 2);

    let evidence = build_evidence(&chain);
    node.backend.behavior.lock().evidence.push(evidence);
    assert_eq!(client.get_evidence().await, Ok(vec![evidence]));
    let mut connection = crate::proxy::RawConnection::connect_to(&node.get_endpoint()).await;
    let entry = connection.call_method("getEvidence", json!([])).await["result"][0].take();
    let public_key = chain.genesis.validators.get_validator(evidence.first.signer).unwrap().public_key;
    assert_eq!((&entry["publicKey"], &entry["epoch"]), (&json!(public_key), &json!(0)));
    node.backend.behavior.lock().evidence[0].second = evidence.first;
    assert!(client.get_evidence().await.is_err());
}

#[tokio::test]
async fn closed_connections_do_not_count_toward_the_limit() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    for _ in 0..1100 {
        chain.build_client(&[node.get_endpoint()]).get_status().await.unwrap();
    }
}

#[tokio::test]
async fn a_syncing_node_does_not_report_a_stalled_chain() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    node.backend.behavior.lock().phase = NodePhase::Syncing;
    let parameters = json!({"transaction": encode_transaction(&chain.sign_transfer(1))});
    let response = connection.call_method("sendTransaction", parameters).await;
    assert_eq!(response["error"]["data"]["name"], "NodeBehind");
}
