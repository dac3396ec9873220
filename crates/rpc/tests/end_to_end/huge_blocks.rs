//! The first rules version does not bound the output of a block, and whatever it committed must be served.

use std::sync::Arc;
use std::time::Duration;

use jonquil_client::{BlockDetail, Client, ClientConfig, TransactionLookup};
use jonquil_exchange::{BatchMode, Operation, Side, TimeInForce};
use jonquil_types::{RulesVersion, Timestamp, Transaction, ValidityWindow};
use serde_json::json;
use serde_json::value::RawValue;
use tokio::net::TcpStream;

use crate::mock_chain::*;
use crate::protocol::{read_response, send_request};
use crate::proxy::start_proxy;

const BATCH_COUNT: u64 = 4700;
const FILL_COUNT: usize = 100 * BATCH_COUNT as usize;

fn sign_batches(
    chain: &Chain,
    account: u64,
    side: Side,
    valid_from: Timestamp,
    batch_count: u64,
) -> Vec<Transaction> {
    let (key, time_in_force) = (jonquil_types::testing::derive_account_key(0, account), TimeInForce::Gtc);
    let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_secs(1) };
    let build_order =
        |order_id| Operation::Place { market: 0, order_id, side, price: 1, quantity: 1, time_in_force };
    let sign_batch = |index| {
        let items = (100 * index..100 * (index + 1)).map(build_order).collect();
        let payload = jonquil_exchange::Payload::from(Operation::Batch { mode: BatchMode::PerItem, items });
        Transaction::sign_payload(&key, chain.genesis.compute_chain_id(), index, window, &payload.to_bytes())
            .unwrap()
    };
    (0..batch_count).map(sign_batch).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_above_the_memory_limits_is_read_and_streamed_with_proofs() {
    let (chain, time) = (Chain::new(4), Timestamp::read_system_clock());
    chain.limits.lock().max_buffered_bytes = (48 << 20).try_into().unwrap();
    *chain.rules_version.lock() = RulesVersion::V1;
    chain.set_block_time(Some(time));
    chain.commit_block(sign_batches(&chain, 1, Side::Buy, time, BATCH_COUNT));
    let height = chain.commit_block(sign_batches(&chain, 2, Side::Sell, time, BATCH_COUNT));
    let node = chain.start_node().await;
    let timeout = Duration::from_secs(60);
    let config = ClientConfig { request_timeout: timeout, resend_timeout: timeout, ..Default::default() };
    let client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap();

    let (_, receipts) = client.get_block(Some(height), BlockDetail::Full).await.unwrap().contents.unwrap();
    assert!(receipts.get_size() > 64 << 20 && receipts == chain.get_block(height).output.receipts);
    let mut trades = client.subscribe_market_fills(0, Some(height)).await.unwrap();
    let mut entries = client.subscribe_confirmations(get_address(2), Some(height)).await.unwrap();
    let (trades, entries) = tokio::join!(trades.receive_update(), entries.receive_update());
    assert_eq!(
        (trades.unwrap().value.len(), entries.unwrap().value.len()),
        (FILL_COUNT, BATCH_COUNT as usize)
    );
}

/// Requests a large block twice in one batch, from a node that has room for one such result. The first result is unsent
/// while the second is encoded, like that of a slow reader. With `omits_header`, the second lacks `certifiedHeader`.
async fn request_block_twice(chain: &Arc<Chain>, omits_header: bool) -> (Node, TcpStream) {
    let time = Timestamp::read_system_clock();
    chain.limits.lock().max_buffered_bytes = (48 << 20).try_into().unwrap();
    *chain.rules_version.lock() = RulesVersion::V1;
    chain.set_block_time(Some(time));
    chain.commit_block(sign_batches(chain, 1, Side::Buy, time, 1000));
    let height = chain.commit_block(sign_batches(chain, 2, Side::Sell, time, 1000));
    let node = chain.start_node().await;
    let call = json!({"jsonrpc": "2.0", "id": 1, "method": "getBlock", "params": {"height": height, "detail": "full"}});
    let mut second_call = call.clone();
    second_call["params"]["knownHeights"] = json!(omits_header.then_some(height).as_slice());
    let request = json!([call, second_call]).to_string();
    let stream = send_request(&node.get_endpoint(), &request, request.len()).await;
    (node, stream)
}

async fn read_results(stream: TcpStream) -> [String; 2] {
    let response = read_response(stream).await;
    let [first, second]: [&RawValue; 2] =
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).expect("the body is complete");
    assert!((32 << 20..64 << 20).contains(&first.get().len()), "the result has {} bytes", first.get().len());
    [first, second].map(|it| it.get().to_owned())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_result_is_sent_while_another_uses_up_the_memory() {
    // An equal result would share the buffer of the first.
    let (_node, stream) = request_block_twice(&Chain::new(4), true).await;
    let [first, second] = read_results(stream).await;
    let (prefix, remainder) = first.split_once(r#""certifiedHeader":"#).unwrap();
    let expected = [prefix, remainder.split_once(',').unwrap().1].concat();
    assert!(second == expected, "the second response starts with {second:.200}");
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_large_results_share_a_buffer_instead_of_reading_the_block_again() {
    let chain = Chain::new(4);
    let (node, stream) = request_block_twice(&chain, false).await;
    // The first byte follows the encoding of both results. A window would need the block again.
    stream.peek(&mut [0]).await.unwrap();
    let height = chain.commit_block(Vec::new());
    chain.set_first_stored_height(height);
    node.backend.block_log.lock().retain(|stored_height, _| *stored_height == height);
    let [first, second] = read_results(stream).await;
    assert!(first == second, "the second response starts with {second:.200}");
}

/// Returns the endpoint of a proxy that delays each confirmation by `transfer_duration`.
async fn start_slow_proxy(node: &Node, transfer_duration: Duration) -> String {
    let delay_receipt = move |result: &mut serde_json::Value| {
        if result.get("confirmation").is_some() {
            tokio::task::block_in_place(|| std::thread::sleep(transfer_duration));
        }
    };
    start_proxy(node.get_endpoint(), |_| {}, delay_receipt).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_whose_transfer_exceeds_the_request_timeout_is_looked_up() {
    let (chain, config) = (Chain::new(4), ClientConfig::default());
    let (transaction, transfer_duration) = (chain.sign_transfer(1), config.request_timeout * 3 / 2);
    chain.commit_block(vec![transaction.clone()]);
    let node = chain.start_node().await;
    let endpoint = start_slow_proxy(&node, transfer_duration).await;
    let client = Client::new(&chain.genesis, &[endpoint], config).unwrap();
    let lookup = client.get_transaction(transaction.get_id()).await.unwrap();
    assert!(matches!(lookup, TransactionLookup::Confirmed(_)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_receipt_is_looked_up_although_another_node_lacks_its_block() {
    // An attempt in which the other node times out too does not show the bug.
    for _ in 0..5 {
        let (chain, config) = (Chain::new(4), ClientConfig::default());
        let (transaction, transfer_duration) = (chain.sign_transfer(1), config.request_timeout * 3 / 2);
        chain.commit_block(Vec::new());
        let (node, lagging_node) = (chain.start_node().await, chain.start_node().await);
        lagging_node.backend.behavior.lock().is_partitioned = true;
        chain.commit_block(vec![transaction.clone()]);
        let endpoints = [start_slow_proxy(&node, transfer_duration).await, lagging_node.get_endpoint()];
        let client = Client::new(&chain.genesis, &endpoints, config).unwrap();
        let lookup = client.get_transaction(transaction.get_id()).await;
        let is_confirmed = matches!(lookup, Ok(TransactionLookup::Confirmed(_)));
        assert!(is_confirmed, "the lookup has not waited for the receipt: {lookup:?}");
    }
}
