//! Stored blocks and the transaction index across restarts.

use std::sync::atomic::Ordering;
use std::time::Duration;

use jonquil_api::Base64;
use jonquil_client::{BlockDetail, Client, ClientConfig, ErrorKind, TransactionLookup};
use jonquil_types::{Height, Transaction};
use serde_json::json;

use crate::mock_chain::*;
use crate::outdated_nodes::fetch_verdict;
use crate::proxy::RawConnection;

/// Returns the first answer that is not an error; `NodeBehind` is the only error allowed before it.
async fn look_up_height(client: &Client, transaction: &Transaction) -> Option<Height> {
    let mut lookup = None;
    wait_until(async || {
        let result = client.get_transaction(transaction.get_id()).await;
        lookup = result
            .inspect_err(|error| assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::NodeBehind))
            .ok();
        lookup.is_some()
    })
    .await;
    match lookup {
        Some(TransactionLookup::Confirmed(confirmation)) => Some(confirmation.get_height()),
        _ => None,
    }
}

#[tokio::test]
async fn the_index_survives_a_restart_a_rollback_damage_and_loss() {
    /// This is more than the blocks of one index run.
    const BLOCK_COUNT: u64 = 2100;
    let chain = Chain::new(1);
    let transactions: Vec<_> = (0..BLOCK_COUNT).map(|_| chain.sign_transfer(1)).collect();
    transactions.iter().for_each(|item| _ = chain.commit_block(vec![item.clone()]));
    let (absent, tip) = (chain.sign_transfer(1), Height(BLOCK_COUNT));
    let check_node = async |node: Node| {
        let client = chain.build_client(&[node.get_endpoint()]);
        assert_eq!(look_up_height(&client, &absent).await, None);
        for height in [1, 1999, 2000, 2001, BLOCK_COUNT] {
            assert_eq!(
                look_up_height(&client, &transactions[height as usize - 1]).await,
                Some(Height(height))
            );
        }
        let read_count = node.backend.block_read_count.load(Ordering::Relaxed) as u64;
        (node.stop_server().await, read_count)
    };

    let (directory, read_count) = check_node(chain.start_node().await).await;
    assert!(read_count >= BLOCK_COUNT, "a lost index reads the whole log, not {read_count} blocks");
    let (directory, read_count) = check_node(chain.restart_node(directory, 0, tip).await).await;
    assert!(read_count < 200, "a stored index reads only the tail of the log, not {read_count} blocks");

    let node = chain.restart_node(directory, 0, Height(10)).await;
    let client = chain.build_client(&[node.get_endpoint()]);
    assert_eq!(look_up_height(&client, &transactions[9]).await, Some(Height(10)));
    let error = client.get_transaction(transactions[10].get_id()).await.unwrap_err();
    assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::NodeBehind);
    let directory = node.stop_server().await;

    let tree_directory = std::fs::read_dir(directory.path().join("index")).unwrap().next().unwrap().unwrap();
    std::fs::write(tree_directory.path().join("current"), b"damaged").unwrap();
    check_node(chain.restart_node(directory, 0, tip).await).await;
}

#[tokio::test]
async fn a_transaction_in_a_block_that_a_snapshot_skipped_is_neither_pending_nor_expired() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().is_partitioned = true;
    let transaction = chain.sign_transfer(1);
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let parameters = json!({"transaction": Base64::from_bytes(transaction.as_bytes())});
    assert_eq!(connection.call_method("sendTransaction", parameters).await["result"]["status"], "pending");
    chain.commit_block(Vec::new());
    assert_eq!(chain.count_inclusions(&transaction), 1);
    let snapshot_height = chain.commit_block(Vec::new());
    node.restore_snapshot();

    let timeout = Duration::from_secs(30);
    let config =
        ClientConfig { connect_timeout: timeout, request_timeout: timeout, ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap();
    let error = client.with_min_height(snapshot_height).get_transaction(transaction.get_id()).await;
    assert_eq!(error.unwrap_err().get_rpc_error().unwrap().kind, ErrorKind::NodeBehind);
    // The first commit ends the gap in the feed, the second starts an expiry sweep, and the third follows it.
    let expires_at = transaction.get_window().expires_at;
    for block_time in [None, Some(expires_at), Some(expires_at)] {
        chain.set_block_time(block_time);
        let client = client.with_min_height(chain.commit_block(Vec::new()));
        wait_until(async || {
            let error = client.get_transaction(transaction.get_id()).await.unwrap_err();
            error.get_rpc_error().unwrap().kind == ErrorKind::HistoryPruned
        })
        .await;
    }
}

#[tokio::test]
async fn a_damaged_block_hides_no_later_transaction_and_is_not_forgotten_by_a_restart() {
    /// This is more than the blocks of one index run.
    const BLOCK_COUNT: u64 = 2100;
    let chain = Chain::new(1);
    let transactions: Vec<_> = (0..BLOCK_COUNT).map(|_| chain.sign_transfer(1)).collect();
    transactions.iter().for_each(|item| _ = chain.commit_block(vec![item.clone()]));
    let (tip, last) = (Height(BLOCK_COUNT), transactions.last().unwrap());
    chain.set_damaged_height(Some(Height(2)));
    let mut node = chain.start_node().await;
    for next_damaged_height in [Some(Height(2)), None] {
        let client = chain.build_client(&[node.get_endpoint()]);
        assert_eq!(look_up_height(&client, last).await, Some(tip));
        let parameters = json!({"id": transactions[1].get_id()});
        assert_eq!(fetch_verdict(&node, "getTransaction", parameters).await, "InternalError");
        let error = client.get_transaction(transactions[1].get_id()).await.unwrap_err();
        assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::InternalError);
        let directory = node.stop_server().await;
        chain.set_damaged_height(next_damaged_height);
        node = chain.restart_node(directory, 0, tip).await;
    }
    let client = chain.build_client(&[node.get_endpoint()]);
    assert_eq!(look_up_height(&client, &transactions[1]).await, Some(Height(2)));
}

#[tokio::test]
async fn blocks_are_served_in_each_detail_until_they_are_pruned() {
    let chain = Chain::new(4);
    let transactions: Vec<_> = (0..130).map(|_| chain.sign_transfer(1)).collect();
    chain.commit_block(Vec::new());
    chain.commit_block(transactions.clone());
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);

    assert_eq!(
        client.get_block(None, BlockDetail::Header).await.unwrap().header.header.transaction_count,
        130
    );
    let ids = client.get_block(Some(Height(2)), BlockDetail::TransactionIds).await.unwrap().transaction_ids;
    assert_eq!(ids, Some(transactions.iter().map(Transaction::get_id).collect()));
    let (block, receipts) =
        client.get_block(Some(Height(2)), BlockDetail::Full).await.unwrap().contents.unwrap();
    assert_eq!((block.get_transactions(), receipts.iter_receipts().count()), (&transactions[..], 130));

    node.backend.block_log.lock().remove(&Height(1));
    for (height, expected) in
        [(0, ErrorKind::InvalidParams), (1, ErrorKind::HistoryPruned), (3, ErrorKind::NodeBehind)]
    {
        let error = client.get_block(Some(Height(height)), BlockDetail::Header).await.unwrap_err();
        assert_eq!(error.get_rpc_error().unwrap().kind, expected);
    }
}

#[tokio::test]
async fn a_pruned_block_is_served_from_no_cache() {
    let chain = Chain::new(1);
    let payments = [chain.sign_transfer(1), chain.sign_transfer(2)];
    // The first block enters the cache by a read, and the second by its commit.
    chain.commit_block(vec![payments[0].clone()]);
    let node = chain.start_node().await;
    chain.commit_block(vec![payments[1].clone()]);
    let client = chain.build_client(&[node.get_endpoint()]).with_min_height(chain.commit_block(Vec::new()));
    for (payment, height) in payments.iter().zip(1..) {
        assert_eq!(look_up_height(&client, payment).await, Some(Height(height)));
    }
    node.backend.block_log.lock().retain(|height, _| *height > Height(2));
    for height in [1, 2] {
        for detail in [BlockDetail::Header, BlockDetail::Full] {
            let error = client.get_block(Some(Height(height)), detail).await.unwrap_err();
            assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::HistoryPruned);
        }
    }
}
