//! What clients send and do not finish is bounded in bytes and in time.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use futures_util::SinkExt;
use jonquil_exchange::{BatchMode, Operation, Side, TimeInForce};
use jonquil_types::Transaction;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use crate::mock_chain::*;
use crate::outdated_nodes::fetch_verdict;
use crate::protocol::{encode_transaction, post_request};
use crate::proxy::RawConnection;

const UPLOAD_HEADERS: &[u8] =
    b"POST / HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 2000000\r\n\r\n";

fn get_counter(node: &Node, name: &str) -> u64 {
    node.server.get_feed().get_status().unwrap().engine.counters[name]
}

#[tokio::test]
async fn unfinished_uploads_are_evicted_at_either_limit_and_other_connections_continue() {
    const MAX_BYTES: usize = 8 << 20;
    for is_exempt in [true, false] {
        let (chain, limit) = (Chain::new(4), NonZeroUsize::new(MAX_BYTES).unwrap());
        if is_exempt {
            chain.limits.lock().max_buffered_bytes = limit;
        } else {
            chain.limits.lock().client_buffered_bytes = limit;
            chain.limits.lock().exempt_addresses.clear();
        }
        let node = chain.start_node().await;
        let (mut connection, mut uploads) =
            (RawConnection::connect_to(&node.get_endpoint()).await, Vec::new());
        for _ in 0..40 {
            let mut stream = TcpStream::connect(node.get_endpoint()).await.unwrap();
            let _ = stream.write_all(&[UPLOAD_HEADERS, &vec![b' '; 1 << 20]].concat()).await;
            uploads.push(stream);
        }
        wait_until(async || get_counter(&node, "rpc_evicted_connections") >= 32).await;
        wait_until(async || get_counter(&node, "rpc_buffered_bytes") <= MAX_BYTES as u64).await;
        assert_eq!(connection.call_method("getStatus", json!({})).await["result"]["phase"], "active");
        drop(uploads);
        wait_until(async || get_counter(&node, "rpc_buffered_bytes") == 0).await;
    }
}

#[tokio::test]
async fn a_websocket_is_not_read_while_its_large_requests_are_unanswered() {
    let node = Chain::new(4).start_node().await;
    let waiting_call =
        json!({"jsonrpc": "2.0", "id": "a".repeat(7000), "method": "getBlock", "params": {"minHeight": 9}});
    let long_call = json!({"jsonrpc": "2.0", "id": "a".repeat(2_000_000), "method": "getStatus"});
    for request in [json!(vec![waiting_call; 256]), long_call] {
        let (initial_bytes, message) =
            (get_counter(&node, "rpc_buffered_bytes"), Message::text(request.to_string()));
        let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
        let get_growth = || get_counter(&node, "rpc_buffered_bytes").saturating_sub(initial_bytes);
        while let Ok(result) = timeout(Duration::from_millis(500), connection.0.send(message.clone())).await {
            result.unwrap();
            assert!(get_growth() < 32 << 20);
        }
    }
}

#[tokio::test]
async fn unfinished_headers_bodies_and_frames_time_out_and_an_idle_websocket_does_not() {
    let node = Chain::new(4).start_node().await;
    let endpoint = node.get_endpoint();
    let (mut idle, mut frame) =
        (RawConnection::connect_to(&endpoint).await, RawConnection::connect_to(&endpoint).await);
    frame.0.get_mut().write_all(&[0x81, 0x85, 0, 0, 0, 0, b'{']).await.unwrap();
    let mut streams = Vec::new();
    for prefix in [&[], &UPLOAD_HEADERS[..20], UPLOAD_HEADERS] {
        streams.push(TcpStream::connect(&endpoint).await.unwrap());
        streams.last_mut().unwrap().write_all(prefix).await.unwrap();
    }
    wait_until(async || get_counter(&node, "rpc_connections") == 5).await;
    tokio::time::pause();
    for _ in 0..25 {
        sleep(Duration::from_secs(1)).await;
    }
    tokio::time::resume();
    wait_until(async || get_counter(&node, "rpc_connections") == 1).await;
    let mut response = String::new();
    streams[2].read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 408"), "{response}");
    assert_eq!(idle.call_method("getStatus", json!({})).await["result"]["phase"], "active");
}

#[tokio::test]
async fn the_results_of_an_open_submission_are_charged() {
    let chain = Chain::new(4);
    chain.limits.lock().client_buffered_bytes = NonZeroUsize::new(100 << 10).unwrap();
    let node = chain.start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    // With no block, the node holds this transaction, and so the results of the others.
    node.backend.behavior.lock().refusal = Some(jonquil_submission::AdmissionError::InsufficientFee.into());
    let mut transactions = vec![json!(""); 1023];
    transactions.push(crate::protocol::encode_transaction(&chain.sign_transfer(1)));
    let parameters = json!({"transactions": transactions});
    connection
        .send_json(json!({"jsonrpc": "2.0", "id": 1, "method": "sendTransactions", "params": parameters}))
        .await;
    wait_until(async || get_counter(&node, "rpc_evicted_connections") == 1).await;
}

#[tokio::test]
async fn an_unsent_book_snapshot_is_charged_to_its_connection() {
    let chain = Chain::new(1);
    let sign_order =
        |price| crate::streams::sign_order(&chain, 0, price, jonquil_exchange::Side::Sell, price);
    chain.commit_block((1..=1000).map(sign_order).collect());
    chain.limits.lock().client_buffered_bytes = NonZeroUsize::new(1 << 20).unwrap();
    let node = chain.start_node().await;
    // With no further block, the node holds this transaction, and so the snapshots of its batch.
    node.backend.behavior.lock().refusal = Some(jonquil_submission::AdmissionError::InsufficientFee.into());
    let parameters = json!({"transaction": crate::protocol::encode_transaction(&chain.sign_transfer(1))});
    let mut calls =
        vec![json!({"jsonrpc": "2.0", "id": 1, "method": "subscribeBook", "params": {"market": 0}}); 100];
    calls.push(json!({"jsonrpc": "2.0", "id": 2, "method": "sendTransaction", "params": parameters}));
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    connection.send_json(calls.into()).await;
    wait_until(async || get_counter(&node, "rpc_evicted_connections") == 1).await;
}

#[tokio::test]
async fn cached_notifications_leave_room_within_a_low_total_limit() {
    const MAX_BYTES: usize = 1 << 20;
    let chain = Chain::new(1);
    chain.commit_block(Vec::new());
    chain.limits.lock().max_buffered_bytes = NonZeroUsize::new(MAX_BYTES).unwrap();
    let node = chain.start_node().await;
    let mut stream = RawConnection::connect_to(&node.get_endpoint()).await;
    stream.call_method("subscribeAccount", json!({"address": get_address(1)})).await;
    for _ in 0..20 {
        chain.commit_block((0..100).map(|_| chain.sign_transfer(1)).collect());
        stream.receive_matching(|message| message["params"]["result"]["account"].is_object()).await;
    }
    wait_until(async || get_counter(&node, "rpc_buffered_bytes") < MAX_BYTES as u64 / 2).await;
}

#[tokio::test]
async fn continuous_input_does_not_starve_the_calls_of_its_connection() {
    let node = Chain::new(1).start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let call = br#"{"jsonrpc":"2.0","id":1,"method":"getStatus"}"#;
    let (pong_frames, ping_frame) = ([0x8a, 0].repeat(16_000), [0x89, 0]);
    let input = [&[0x81, call.len() as u8], &call[..], &pong_frames, &ping_frame].concat();
    connection.0.get_mut().write_all(&input).await.unwrap();
    // The response precedes the pong that answers the end of the input.
    assert_eq!(connection.0.get_mut().read_u8().await.unwrap(), 0x81);
}

const SWEEP_FILL_COUNT: usize = 10_000;

/// Commits `SWEEP_FILL_COUNT` bids, and returns an order that fills them all. Its result has about 2 MB.
fn prepare_sweep(chain: &Chain) -> Transaction {
    let build_order = |order_id, side, quantity| Operation::Place {
        market: 0,
        order_id,
        side,
        price: 1,
        quantity,
        time_in_force: TimeInForce::Gtc,
    };
    for first_id in (0..SWEEP_FILL_COUNT as u64).step_by(200) {
        let items = (first_id..first_id + 200).map(|order_id| build_order(order_id, Side::Buy, 1)).collect();
        let batch = Operation::Batch { mode: BatchMode::PerItem, items };
        chain.commit_block(vec![chain.build_signer(1).sign_operation(batch, &[]).unwrap()]);
    }
    chain.build_signer(2).sign_operation(build_order(0, Side::Sell, SWEEP_FILL_COUNT as u64), &[]).unwrap()
}

fn count_fills(confirmed_item: &Value) -> usize {
    confirmed_item["outcome"]["fills"].as_array().map_or(0, Vec::len)
}

#[tokio::test]
async fn resends_of_a_large_receipt_stop_at_the_limit_of_a_batch() {
    let chain = Chain::new(1);
    let sweep = prepare_sweep(&chain);
    let node = chain.start_node().await;
    chain.commit_block(vec![sweep.clone()]);
    wait_until(async || {
        fetch_verdict(&node, "getTransaction", json!({"id": sweep.get_id()})).await == "confirmed"
    })
    .await;
    let call = json!({"jsonrpc": "2.0", "method": "sendTransaction", "params": {"transaction": encode_transaction(&sweep)}});
    let body = json!(vec![call; 100]).to_string();
    let response = post_request(&node.get_endpoint(), &body, body.len()).await;
    assert!((64 << 20..70 << 20).contains(&response.len()), "the response has {} bytes", response.len());
    let refusal_count = response.matches(r#""retryAfterMs":0"#).count();
    assert_eq!(response.matches(r#""status":"confirmed""#).count() + refusal_count, 100);
}

#[tokio::test]
async fn lookups_of_a_large_receipt_do_not_occupy_the_runtime() {
    let chain = Chain::new(1);
    let (sweep, payment) = (prepare_sweep(&chain), chain.sign_transfer(1));
    let node = chain.start_node().await;
    chain.commit_block(vec![sweep.clone(), payment.clone()]);
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    wait_until(async || {
        fetch_verdict(&node, "getTransaction", json!({"id": payment.get_id()})).await == "confirmed"
    })
    .await;
    for transaction in [&sweep; 8].into_iter().chain([&payment]) {
        let parameters = json!({"id": transaction.get_id()});
        connection
            .send_json(json!({"jsonrpc": "2.0", "method": "getTransaction", "params": parameters}))
            .await;
    }
    let mut fill_counts = Vec::new();
    for _ in 0..9 {
        fill_counts
            .push(count_fills(&connection.receive_json().await["result"]["confirmation"]["transactions"][0]));
    }
    assert_eq!((fill_counts.iter().sum::<usize>(), fill_counts[8]), (8 * SWEEP_FILL_COUNT, SWEEP_FILL_COUNT));
}

/// Returns connections that have subscribed, and have each sent their entry of `transaction_lists`.
async fn subscribe_to_all(node: &Node, transaction_lists: &[Vec<Transaction>]) -> Vec<RawConnection> {
    let mut connections = Vec::new();
    for transactions in transaction_lists {
        let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
        connection.call_method("subscribeConfirmations", json!({})).await;
        let transactions = Value::from_iter(transactions.iter().map(encode_transaction));
        connection.call_method("sendTransactions", json!({"transactions": transactions})).await;
        connections.push(connection);
    }
    connections
}

#[tokio::test]
async fn subscribers_share_the_encoding_of_a_large_receipt() {
    let chain = Chain::new(1);
    chain.limits.lock().max_buffered_bytes = NonZeroUsize::new(16 << 20).unwrap();
    let sweep = prepare_sweep(&chain);
    let node = chain.start_node().await;
    let lists =
        Vec::from_iter((0..20).map(|_| vec![chain.sign_transfer(1), sweep.clone(), chain.sign_transfer(1)]));
    let connections = subscribe_to_all(&node, &lists).await;
    let height = chain.commit_block(Vec::new());
    // The server shares this thread, so it sends nothing before the dispatch has begun.
    while get_counter(&node, "rpc_buffered_bytes") < 1 << 20 {
        std::thread::yield_now();
    }
    for (mut connection, transactions) in connections.into_iter().zip(lists) {
        let batch = connection.receive_json().await["params"]["result"].take();
        let items = batch["transactions"].as_array().unwrap();
        assert!(batch["height"] == json!(height) && batch["certifiedHeader"].is_string());
        assert!(transactions.iter().all(|it| items.iter().any(|item| item["id"] == json!(it.get_id()))));
        assert_eq!((items.len(), items.iter().map(count_fills).sum()), (3, SWEEP_FILL_COUNT));
    }
    assert_eq!(get_counter(&node, "rpc_evicted_connections"), 0);
}

#[tokio::test]
async fn one_block_encodes_no_more_confirmations_for_a_client_than_it_may_buffer() {
    let chain = Chain::new(1);
    chain.limits.lock().client_buffered_bytes = NonZeroUsize::new(256 << 10).unwrap();
    chain.limits.lock().exempt_addresses.clear();
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let transactions = Vec::from_iter((0..100).map(|_| chain.sign_transfer(1)));
    let _connections = subscribe_to_all(&node, &vec![transactions; 30]).await;
    chain.commit_block(Vec::new());
    // Each notification has over 16 kB, so the limit is reached within 16 of them.
    wait_until(async || get_counter(&node, "rpc_slow_subscribers") >= 14).await;
}

#[tokio::test]
async fn a_waiting_resubmission_retains_no_block_that_the_cache_has_evicted() {
    /// Above the capacity of the cache of loaded blocks.
    const EVICTING_BLOCK_COUNT: usize = 800;
    let chain = Chain::new(1);
    let (archived, local) = (chain.sign_transfer(1), chain.sign_transfer(2));
    let [archived_height, local_height] = [&archived, &local].map(|it| chain.commit_block(vec![it.clone()]));
    let evicting_heights = Vec::from_iter((0..EVICTING_BLOCK_COUNT).map(|_| chain.commit_block(Vec::new())));
    let node = chain.start_node().await;
    wait_until(async || node.server.get_feed().get_index_rebuild_height().is_none()).await;
    chain.set_first_reachable_height(local_height);
    let block = chain.get_block(local_height).block;
    // The chain, the block log and this test have one reference each.
    let is_block_released = async || Arc::strong_count(&block) == 3;
    wait_until(is_block_released).await;

    let gate = node.backend.archive_gate.lock().await;
    let mut submitter = RawConnection::connect_to(&node.get_endpoint()).await;
    let parameters = json!({"transactions": ([&local, &archived].map(encode_transaction))});
    node.backend.read_heights.lock().clear();
    submitter
        .send_json(json!({"jsonrpc": "2.0", "id": 1, "method": "sendTransactions", "params": parameters}))
        .await;
    wait_until(async || node.backend.read_heights.lock().contains(&archived_height)).await;
    assert!(!is_block_released().await, "the lookup has not loaded height {local_height}");
    let mut reader = RawConnection::connect_to(&node.get_endpoint()).await;
    for height in evicting_heights {
        reader.call_until_admitted("getBlock", json!({"height": height, "detail": "full"})).await;
    }
    wait_until(is_block_released).await;
    drop(gate);
    let response = submitter.receive_json().await;
    assert_eq!(response["result"][0]["result"]["status"], "confirmed", "{response}");
}
