//! Every committed height reaches the confirmations, the streams and the lookups, or they fail.

use std::time::Duration;

use futures_util::StreamExt;
use jonquil_submission::AdmissionError;
use jonquil_types::{Height, NodePhase, Transaction};
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::Message;

use crate::mock_chain::*;
use crate::outdated_nodes::fetch_verdict;
use crate::protocol::encode_transaction;
use crate::proxy::RawConnection;

/// Returns a connection that waits for the confirmations of `transactions`.
async fn send_transactions(node: &Node, transactions: &[Transaction]) -> RawConnection {
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    connection.call_method("subscribeConfirmations", json!({})).await;
    for transaction in transactions {
        let parameters = json!({"transaction": encode_transaction(transaction)});
        assert_eq!(
            connection.call_method("sendTransaction", parameters).await["result"]["status"],
            "pending"
        );
    }
    connection
}

async fn receive_notification(connection: &mut RawConnection) -> Value {
    connection.receive_json().await["params"]["result"].take()
}

async fn receive_close_reason(connection: &mut RawConnection) -> String {
    match tokio::time::timeout(Duration::from_secs(30), connection.0.next()).await {
        Ok(Some(Ok(Message::Close(Some(frame))))) if u16::from(frame.code) == 1013 => {
            frame.reason.to_string()
        }
        other => panic!("expected a close frame with status 1013, found {other:?}"),
    }
}

#[tokio::test]
async fn blocks_that_overflow_the_queue_are_dispatched_without_a_later_block() {
    /// This is more than the queue holds.
    const BLOCK_COUNT: u64 = 100;
    let chain = Chain::new(1);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().is_partitioned = true;
    let transactions: Vec<_> = (0..BLOCK_COUNT).map(|_| chain.sign_transfer(1)).collect();
    transactions.iter().for_each(|item| chain.withhold_transaction(item));
    let mut connection = send_transactions(&node, &transactions).await;
    let blocks: Vec<_> =
        transactions.iter().map(|item| chain.get_block(chain.commit_block(vec![item.clone()]))).collect();
    blocks.iter().for_each(|block| node.backend.store_block(block));

    // The dispatch waits for the first block, which neither the queue nor the block log has yet.
    let unwritten_blocks = node.backend.block_log.lock().split_off(&Height(2));
    blocks[1..].iter().for_each(|block| node.server.get_feed().publish_block(block.clone()));
    node.backend.block_log.lock().extend(unwritten_blocks);
    for transaction in &transactions {
        let batch = receive_notification(&mut connection).await;
        assert_eq!(batch["transactions"][0]["id"], json!(transaction.get_id()), "{batch}");
    }
    let parameters = json!({"id": transactions.last().unwrap().get_id()});
    assert_eq!(fetch_verdict(&node, "getTransaction", parameters).await, "confirmed");
}

#[tokio::test]
async fn a_restore_ends_the_confirmations_and_the_waits_that_it_may_skip() {
    let chain = Chain::new(1);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().is_partitioned = true;
    let payment = chain.sign_transfer(1);
    let mut subscriber = send_transactions(&node, std::slice::from_ref(&payment)).await;
    let mut caller = RawConnection::connect_to(&node.get_endpoint()).await;
    let parameters = json!({"transaction": encode_transaction(&payment), "timeoutMs": 60_000});
    let call = tokio::spawn(async move { caller.call_method("sendTransactionAndWait", parameters).await });
    wait_until(async || node.backend.submitted_ids.lock().len() == 2).await;
    chain.commit_block(Vec::new());
    let snapshot_height = chain.commit_block(Vec::new());
    node.restore_snapshot();
    node.server.get_feed().publish_restore(snapshot_height);

    assert!(receive_close_reason(&mut subscriber).await.contains("skipped blocks"));
    let response = call.await.unwrap();
    let error_name = &response["error"]["data"]["name"];
    assert!(error_name == "NodeBehind" || error_name == "HistoryPruned", "{response}");
}

#[tokio::test]
async fn a_restored_tip_is_served_without_a_later_block() {
    let chain = Chain::new(1);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().is_partitioned = true;
    let mut stream = RawConnection::connect_to(&node.get_endpoint()).await;
    stream.call_method("subscribeBlocks", json!({})).await;
    let payment = chain.sign_transfer(1);
    let height = chain.commit_block(vec![payment.clone()]);
    node.backend.store_block(&chain.get_block(height));

    // The state is ahead of the dispatch.
    let mut reader = RawConnection::connect_to(&node.get_endpoint()).await;
    assert_eq!(reader.call_until_admitted("getBlock", json!({})).await["result"]["height"], height.0);
    let lookup = json!({"id": payment.get_id()});
    assert_eq!(
        reader.call_until_admitted("getTransaction", lookup.clone()).await["error"]["data"]["name"],
        "NodeBehind"
    );

    node.server.get_feed().publish_restore(height);
    assert_eq!(fetch_verdict(&node, "getTransaction", lookup).await, "confirmed");
    assert_eq!(receive_notification(&mut stream).await["block"]["height"], height.0);
}

#[tokio::test]
async fn every_connection_that_sent_a_transaction_gets_its_confirmation() {
    let chain = Chain::new(1);
    let (node, payment) = (chain.start_node().await, chain.sign_transfer(1));
    let mut connections = Vec::new();
    for _ in 0..20 {
        connections.push(send_transactions(&node, std::slice::from_ref(&payment)).await);
    }
    chain.commit_block(Vec::new());
    for connection in &mut connections {
        assert_eq!(receive_notification(connection).await["transactions"][0]["id"], json!(payment.get_id()));
    }
}

#[tokio::test]
async fn a_refused_transaction_that_commits_is_confirmed_on_its_connection() {
    let chain = Chain::new(1);
    let (node, refused) = (chain.start_node().await, chain.sign_transfer(1));
    let mut connection = send_transactions(&node, &[chain.sign_transfer(1)]).await;
    // The mock chain still includes the transaction, as if another node had accepted it.
    node.backend.behavior.lock().refusal = Some(AdmissionError::MempoolFull.into());
    let response =
        connection.call_method("sendTransaction", json!({"transaction": encode_transaction(&refused)})).await;
    assert_eq!(response["error"]["data"]["name"], "MempoolFull");
    chain.commit_block(Vec::new());
    assert_eq!(chain.count_inclusions(&refused), 1);
    let confirmation = receive_notification(&mut connection).await;
    let mut items = confirmation["transactions"].as_array().unwrap().iter();
    assert!(
        items.any(|item| item["id"] == json!(refused.get_id())),
        "the confirmation omits the refused transaction"
    );
}

#[tokio::test]
async fn a_removed_validator_ends_its_streams_and_confirmations() {
    let chain = Chain::new(1);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let mut subscriber = send_transactions(&node, &[chain.sign_transfer(1)]).await;
    let mut stream = RawConnection::connect_to(&node.get_endpoint()).await;
    stream.call_method("subscribeAccount", json!({"address": get_address(1)})).await;
    node.backend.behavior.lock().is_nonmember = true;
    node.backend.behavior.lock().phase = NodePhase::Recovering;
    assert_eq!(receive_notification(&mut stream).await["error"]["data"]["name"], "NodeBehind");
    assert!(receive_close_reason(&mut subscriber).await.contains("left the validator set"));
}

#[tokio::test]
async fn an_idle_account_stream_continues_while_its_node_catches_up() {
    let chain = Chain::new(1);
    chain.set_block_time(Some(jonquil_types::Timestamp(1)));
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().phase = NodePhase::Syncing;
    let mut stream = RawConnection::connect_to(&node.get_endpoint()).await;
    stream.call_method("subscribeAccount", json!({"address": get_address(1), "fromHeight": 1})).await;
    let notification = receive_notification(&mut stream).await;
    assert_eq!(notification["idle"]["height"], 1, "{notification}");
}

#[tokio::test]
async fn the_heartbeat_of_the_dispatch_ages_while_it_cannot_finish_a_block() {
    let chain = Chain::new(1);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().is_partitioned = true;
    let blocks = [(); 2].map(|()| chain.get_block(chain.commit_block(Vec::new())));
    blocks.iter().for_each(|block| node.backend.store_block(block));
    let (unwritten_blocks, feed) =
        (node.backend.block_log.lock().split_off(&Height(2)), node.server.get_feed());
    feed.publish_block(blocks[1].clone());
    wait_until(async || feed.get_dispatch_heartbeat().1 > Duration::from_millis(200)).await;
    node.backend.block_log.lock().extend(unwritten_blocks);
    wait_until(async || feed.get_dispatch_heartbeat().1.is_zero()).await;
}
