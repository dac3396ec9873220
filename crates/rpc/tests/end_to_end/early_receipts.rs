//! Receipts that are sent before their certificate.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join;
use jonquil_api::Base64;
use jonquil_client::{Client, ClientConfig};
use jonquil_rpc::{CommittedBlock, ExecutedBlock};
use jonquil_types::{Block, CertifiedBlock, Height, Transaction};
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::RawConnection;

/// The client never resends, so only a notification can confirm.
fn build_client(chain: &Chain, endpoints: &[String]) -> Client {
    let config = ClientConfig { resend_timeout: Duration::from_secs(3600), ..ClientConfig::default() };
    Client::new(&chain.genesis, endpoints, config).unwrap()
}

async fn send_transaction(connection: &mut RawConnection, transaction: &Transaction) {
    let parameters = json!({"transaction": Base64::from_bytes(transaction.as_bytes())});
    assert_eq!(connection.call_method("sendTransaction", parameters).await["result"]["status"], "pending");
}

async fn subscribe_confirmations(node: &Node, query: &str) -> RawConnection {
    let mut connection = RawConnection::connect_to(&format!("{}/?{query}", node.get_endpoint())).await;
    connection.call_method("subscribeConfirmations", json!({})).await;
    connection
}

async fn receive_batch(connection: &mut RawConnection) -> Value {
    connection.receive_json().await["params"]["result"].take()
}

#[tokio::test]
async fn certificate_from_another_node_proves_the_receipts_of_a_node_that_does_not_commit() {
    let chain = Chain::new(4);
    let nodes = [chain.start_node().await, chain.start_node().await];
    nodes[0].backend.behavior.lock().skips_commits = true;
    let client = build_client(&chain, &nodes.each_ref().map(Node::get_endpoint));
    let outcomes =
        [0, 1].map(|index| client.with_endpoint_order(&[index]).submit_transaction(chain.sign_transfer(1)));
    wait_until(async || nodes.iter().all(|node| node.backend.submitted_ids.lock().len() == 1)).await;
    let height = chain.commit_block(Vec::new());
    for outcome in outcomes {
        assert_eq!(expect_confirmed(outcome.await).get_height(), height);
    }
}

#[tokio::test]
async fn receipt_of_a_losing_block_confirms_nothing() {
    let (chain, losing_chain) = (Chain::new(4), Chain::new(4));
    let (node, transaction) = (chain.start_node().await, chain.sign_transfer(1));
    chain.withhold_transaction(&transaction);
    let client = build_client(&chain, &[node.get_endpoint()]);
    let mut outcome = client.submit_transaction(transaction.clone()).boxed();
    let other_outcome = client.submit_transaction(chain.sign_transfer(2));
    wait_until(async || node.backend.submitted_ids.lock().len() == 2).await;

    let CommittedBlock { block, output, receipt_tree, .. } =
        losing_chain.get_block(losing_chain.commit_block(vec![transaction.clone()]));
    node.server.get_feed().publish_execution(ExecutedBlock { block, output, receipt_tree });
    chain.commit_block(Vec::new());
    assert_eq!(expect_confirmed(other_outcome.await).get_height(), Height(1));
    assert_eq!((&mut outcome).now_or_never(), None);

    chain.commit_block(vec![transaction]);
    assert_eq!(expect_confirmed(outcome.await).get_height(), Height(2));
}

/// A follower executes a pushed body without validating it.
#[tokio::test]
async fn body_that_repeats_a_transaction_yields_one_early_receipt() {
    let (chain, forged_chain) = (Chain::new(4), Chain::new(4));
    let (node, transaction) = (chain.start_node().await, chain.sign_transfer(1));
    let mut connection = subscribe_confirmations(&node, "earlyReceipts=true").await;
    send_transaction(&mut connection, &transaction).await;
    let CommittedBlock { block, output, receipt_tree, .. } =
        forged_chain.get_block(forged_chain.commit_block((0..3).map(|_| chain.sign_transfer(2)).collect()));
    let block =
        Block::new(block.get_header().get_position(), Default::default(), vec![transaction; 3]).into();
    node.server.get_feed().publish_execution(ExecutedBlock { block, output, receipt_tree });
    assert_eq!(receive_batch(&mut connection).await["transactions"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn certificate_precedes_the_commit_and_reads_wait_for_it() {
    let chain = Chain::new(4);
    let (node, transaction) = (chain.start_node().await, chain.sign_transfer(1));
    chain.commit_block(Vec::new());
    node.backend.behavior.lock().skips_commits = true;
    let mut early = subscribe_confirmations(&node, "earlyReceipts=true").await;
    let mut plain = subscribe_confirmations(&node, "").await;
    for connection in [&mut early, &mut plain] {
        send_transaction(connection, &transaction).await;
    }
    let (committed, feed) = (chain.get_block(chain.commit_block(Vec::new())), node.server.get_feed());
    let batch = receive_batch(&mut early).await;
    assert!(batch["unproven"]["transactionCount"] == 1 && batch["certifiedHeader"].is_null(), "{batch}");

    // The receipt of the next block shows that the execution of this one is recorded.
    send_transaction(&mut early, &chain.sign_transfer(2)).await;
    chain.commit_block(Vec::new());
    receive_batch(&mut early).await;
    let CommittedBlock { block, certificate, .. } = committed.clone();
    feed.publish_decision(&CertifiedBlock { block, certificate });
    let batch = receive_batch(&mut early).await;
    assert!(batch["transactions"] == json!([]) && batch["certifiedHeader"].is_string(), "{batch}");

    // A connection that sends the transaction again gets its receipt again.
    node.backend.behavior.lock().accepts_committed = true;
    send_transaction(&mut early, &transaction).await;
    let mut reader = RawConnection::connect_to(&node.get_endpoint()).await;
    let parameters = json!({"id": transaction.get_id()});
    let commit_later = async {
        yield_until(|| node.server.count_height_watchers() == 1).await;
        node.backend.store_block(&committed);
        feed.publish_block(committed);
    };
    let (response, ()) =
        run_with_stopped_clock(join(reader.call_method("getTransaction", parameters), commit_later)).await;
    assert_eq!(response["result"]["status"], "confirmed");
    for connection in [&mut early, &mut plain] {
        let batch = receive_batch(connection).await;
        assert!(batch["transactions"][0]["index"] == 0 && batch["certifiedHeader"].is_string(), "{batch}");
    }
}

#[tokio::test]
async fn watcher_gets_the_certificate_of_every_block() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let mut connection = subscribe_confirmations(&node, "").await;
    for _ in 0..3 {
        assert_eq!(connection.call_method("watchCertificates", json!({})).await["result"], true);
        let (height, batch) = (chain.commit_block(Vec::new()), receive_batch(&mut connection).await);
        assert!(batch["height"] == height.0 && batch["certifiedHeader"].is_string(), "{batch}");
    }
}
