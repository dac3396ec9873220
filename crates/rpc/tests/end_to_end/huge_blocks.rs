//! The first rules version does not bound the output of a block, and whatever it committed must be served.

use std::sync::Arc;
use std::time::Duration;

use jonquil_client::{BlockDetail, Client, ClientConfig};
use jonquil_exchange::{BatchMode, Operation, Side, TimeInForce};
use jonquil_types::{Height, RulesVersion, Timestamp, Transaction, ValidityWindow};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::protocol::post_request;

const BATCH_COUNT: u64 = 4700;
const FILL_COUNT: usize = 100 * BATCH_COUNT as usize;

fn sign_batches(
    chain: &Chain,
    account: u64,
    side: Side,
    valid_from: Timestamp,
    batch_count: u64,
) -> Vec<Transaction> {
    let (signer, time_in_force) = (chain.build_signer(account), TimeInForce::Gtc);
    let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_secs(1) };
    let build_order =
        |order_id| Operation::Place { market: 0, order_id, side, price: 1, quantity: 1, time_in_force };
    let sign_batch = |index| {
        let items = (100 * index..100 * (index + 1)).map(build_order).collect();
        signer
            .sign_payload(&Operation::Batch { mode: BatchMode::PerItem, items }.into(), index, window)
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

/// The memory has room for one result with the block of the returned height.
async fn start_node_with_large_block() -> (Arc<Chain>, Node, Height) {
    let (chain, time) = (Chain::new(4), Timestamp::read_system_clock());
    chain.limits.lock().max_buffered_bytes = (48 << 20).try_into().unwrap();
    *chain.rules_version.lock() = RulesVersion::V1;
    chain.set_block_time(Some(time));
    chain.commit_block(sign_batches(&chain, 1, Side::Buy, time, 1000));
    let height = chain.commit_block(sign_batches(&chain, 2, Side::Sell, time, 1000));
    let node = chain.start_node().await;
    (chain, node, height)
}

fn build_block_call(height: Height) -> Value {
    json!({"jsonrpc": "2.0", "id": 1, "method": "getBlock", "params": {"height": height, "detail": "full"}})
}

/// The first result of the batch is unsent while the second is encoded, like that of a slow reader.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_result_is_sent_while_another_uses_up_the_memory() {
    let (_chain, node, height) = start_node_with_large_block().await;
    let call = build_block_call(height);
    // An equal result would share the buffer of the first.
    let mut other_call = call.clone();
    other_call["params"]["knownHeights"] = json!([height]);
    let request = json!([call, other_call]).to_string();
    let response = post_request(&node.get_endpoint(), &request, request.len()).await;
    let [first, second]: [&RawValue; 2] =
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert!((32 << 20..64 << 20).contains(&first.get().len()), "the result has {} bytes", first.get().len());
    let first_value: Value = serde_json::from_str(first.get()).unwrap();
    let header_field = format!(r#""certifiedHeader":{},"#, first_value["result"]["certifiedHeader"]);
    let expected = first.get().replacen(&header_field, "", 1);
    assert!(expected.len() < first.get().len(), "the first response lacks {header_field}");
    assert!(expected == second.get(), "the second response starts with {:.200}", second.get());
}

#[tokio::test(flavor = "multi_thread")]
async fn equal_large_results_have_equal_bytes() {
    let (_chain, node, height) = start_node_with_large_block().await;
    let request = json!([build_block_call(height), build_block_call(height)]).to_string();
    let response = post_request(&node.get_endpoint(), &request, request.len()).await;
    let [first, second]: [&RawValue; 2] =
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert!((32 << 20..64 << 20).contains(&first.get().len()), "the result has {} bytes", first.get().len());
    assert!(first.get() == second.get(), "the second response starts with {:.200}", second.get());
}
