//! Nodes that are far behind the chain, or lack its old blocks, must not lead a client to a false conclusion.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use jonquil_api::Base64;
use jonquil_client::{BlockDetail, BookUpdate, ErrorKind, Outcome};
use jonquil_exchange::Side;
use jonquil_types::{Height, NodePhase, Timestamp};
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};
use crate::streams::sign_order;

const HOUR: Duration = Duration::from_secs(3600);

/// Returns a chain with one block, which is an hour old.
fn build_old_chain() -> Arc<Chain> {
    let chain = Chain::new(4);
    chain.set_block_time(Some(Timestamp::read_system_clock() - HOUR));
    chain.commit_block(Vec::new());
    chain
}

/// Waits while the node rebuilds its index, and returns the status or the name of the error.
pub async fn fetch_verdict(node: &Node, method: &str, parameters: Value) -> Value {
    let (mut connection, mut verdict) = (RawConnection::connect_to(&node.get_endpoint()).await, Value::Null);
    wait_until(async || {
        let response = connection.call_until_admitted(method, parameters.clone()).await;
        verdict = response.pointer("/result/status").unwrap_or(&response["error"]["data"]["name"]).clone();
        verdict != "NodeBehind"
    })
    .await;
    verdict
}

#[tokio::test]
async fn a_node_without_the_blocks_of_a_window_denies_no_transaction() {
    let chain = build_old_chain();
    let expires_at = Timestamp::read_system_clock() - HOUR + Duration::from_secs(4);
    let [committed, absent] = [1, 2].map(|nonce| chain.sign_expiring_transfer(nonce, expires_at));
    chain.set_block_time(Some(expires_at - Duration::from_secs(1)));
    chain.commit_block(vec![committed.clone()]);
    chain.set_block_time(Some(expires_at));
    let first_height = chain.commit_block(Vec::new());
    chain.set_block_time(None);
    chain.commit_block(Vec::new());
    let complete = chain.start_node().await;
    chain.set_first_stored_height(first_height);
    let pruned = chain.start_node().await;
    let later = chain.sign_expiring_transfer(3, expires_at + Duration::from_secs(5));

    for (transaction, expected_lookup, expected_refusal) in [
        (&committed, "HistoryPruned", "HistoryPruned"),
        (&absent, "HistoryPruned", "HistoryPruned"),
        (&later, "unknown", "InvalidTransaction"),
    ] {
        let (id, valid_from) = (transaction.get_id(), transaction.get_window().valid_from);
        assert_eq!(fetch_verdict(&pruned, "getTransaction", json!({"id": id})).await, "HistoryPruned");
        let parameters = json!({"id": id, "validFrom": valid_from});
        assert_eq!(fetch_verdict(&pruned, "getTransaction", parameters).await, expected_lookup);
        let parameters = json!({"transaction": Base64::from_bytes(transaction.as_bytes())});
        assert_eq!(fetch_verdict(&pruned, "sendTransaction", parameters).await, expected_refusal);
    }

    let client = chain.build_client(&[pruned.get_endpoint(), complete.get_endpoint()]);
    let error = client.with_endpoint_order(&[0]).get_transaction(committed.get_id()).await.unwrap_err();
    assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::HistoryPruned);
    fetch_verdict(&complete, "getTransaction", json!({"id": absent.get_id()})).await;
    expect_confirmed(client.submit_transaction(committed).await);
    assert_eq!(client.submit_transaction(absent).await, Outcome::Expired);
}

#[tokio::test]
async fn a_follower_with_an_incomplete_index_does_not_report_a_committed_transaction_as_pending() {
    let chain = Chain::new(4);
    let committed = chain.sign_transfer(1);
    chain.set_damaged_height(Some(chain.commit_block(vec![committed.clone()])));
    let node = chain.start_node().await;
    node.backend.behavior.lock().has_stale_upstream = true;
    let parameters = json!({"transaction": Base64::from_bytes(committed.as_bytes())});
    assert_eq!(fetch_verdict(&node, "sendTransaction", parameters).await, "InternalError");
    let parameters = json!({"id": committed.get_id()});
    assert_eq!(fetch_verdict(&node, "getTransaction", parameters).await, "InternalError");
}

#[tokio::test]
async fn a_new_client_reads_the_newest_state_beside_outdated_nodes_and_in_a_stall() {
    // With a lag, the chain has stalled, or the clock of the client is ahead.
    for tip_lag in [Duration::ZERO, HOUR / 2] {
        let chain = build_old_chain();
        let (outdated, current) = (chain.start_node().await, chain.start_node().await);
        outdated.backend.behavior.lock().is_partitioned = true;
        chain.set_block_time(Some(Timestamp::read_system_clock() - tip_lag));
        let height = chain.commit_block(Vec::new());
        let client = chain.build_client(&[current.get_endpoint()]);
        client.get_block(Some(height), BlockDetail::Header).await.unwrap();
        // There are more outdated endpoints than `max_read_attempt_count`.
        let mut endpoints = vec![outdated.get_endpoint(); 5];
        endpoints.push(current.get_endpoint());
        let build_client = || chain.build_client(&endpoints);

        assert_eq!(build_client().get_account(get_address(1)).await.unwrap().get_height(), height);
        assert_eq!(build_client().subscribe_blocks(None).await.unwrap().get_next_height(), height + 1);
        let client = build_client().with_endpoint_order(&[0, 1]);
        let account = client.get_account(get_address(1)).await.unwrap();
        assert_eq!((account.get_height(), client.is_outdated(&account.header)), (Height(1), true));
    }
}

#[tokio::test]
async fn a_node_that_knows_its_state_to_be_outdated_serves_only_blocks_by_height() {
    let chain = build_old_chain();
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    node.backend.behavior.lock().phase = NodePhase::Syncing;
    let errors = [
        client.get_account(get_address(1)).await.unwrap_err(),
        client.get_block(None, BlockDetail::Header).await.unwrap_err(),
        client.get_transaction(chain.sign_transfer(1).get_id()).await.unwrap_err(),
    ];
    assert_eq!(errors.map(|error| error.get_rpc_error().unwrap().kind), [ErrorKind::NodeBehind; 3]);
    client.get_block(Some(Height(1)), BlockDetail::Header).await.unwrap();
    node.backend.behavior.lock().phase = NodePhase::Stalled;
    client.get_account(get_address(1)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_leaves_a_node_that_keeps_its_lag() {
    const BLOCK_COUNT: u32 = 60;
    const BLOCK_INTERVAL: Duration = Duration::from_millis(100);
    let (chain, start_time) = (Chain::new(4), Timestamp::read_system_clock() - HOUR);
    for index in 0..BLOCK_COUNT {
        chain.set_block_time(Some(start_time + BLOCK_INTERVAL * index));
        chain.commit_block(Vec::new());
    }
    chain.set_block_time(None);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let delayed_count = Arc::new(AtomicU64::new(0));
    let counter = delayed_count.clone();
    let delay_block = move |result: &mut Value| {
        if result.get("block").is_some() {
            tokio::task::block_in_place(|| std::thread::sleep(BLOCK_INTERVAL));
            counter.fetch_add(1, Relaxed);
        }
    };
    let lagging_node = start_proxy(node.get_endpoint(), |_| (), delay_block).await;
    let client = chain.build_client(&[lagging_node, node.get_endpoint()]);
    let mut blocks = client.subscribe_blocks(Some(Height(1))).await.unwrap();
    for expected in (1..=BLOCK_COUNT.into()).map(Height) {
        assert_eq!(blocks.receive_update().await.unwrap().get_height(), expected);
    }
    assert!(delayed_count.load(Relaxed) < BLOCK_COUNT.into(), "the lagging node sent every block");
}

#[tokio::test]
async fn a_book_stream_shows_no_level_beyond_a_gap_and_no_side_that_only_seems_empty() {
    let chain = Chain::new(1);
    let sign_orders = |account, side, last_price: u64| {
        (1..=last_price).map(|price| sign_order(&chain, account, 3 * price, side, price)).collect()
    };
    chain.commit_block(sign_orders(0, Side::Sell, 1100));
    let node = chain.start_node().await;
    let mut book = chain.build_client(&[node.get_endpoint()]).subscribe_book(0).await.unwrap();
    book.receive_update().await.unwrap();
    chain.commit_block(vec![sign_order(&chain, 2, 0, Side::Sell, 1050)]);
    assert_eq!(book.receive_update().await.unwrap().value, BookUpdate::Changes(Vec::new()));
    chain.commit_block(sign_orders(1, Side::Buy, 1000));
    book.receive_update().await.unwrap();
    assert_eq!(book.get_book(1).asks.first().map(|level| level.price), Some(1001));
}
