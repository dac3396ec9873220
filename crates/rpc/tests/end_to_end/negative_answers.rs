//! `expired`, `unknown` and a final refusal need an authentic transaction, and every block that could include it.

use std::cell::Cell;
use std::time::Duration;

use jonquil_submission::AdmissionError;
use jonquil_types::{Height, NodePhase, Timestamp, Transaction};
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::outdated_nodes::fetch_verdict;
use crate::protocol::encode_transaction;
use crate::proxy::RawConnection;

async fn call_method(node: &Node, method: &str, parameters: Value) -> Value {
    RawConnection::connect_to(&node.get_endpoint()).await.call_until_admitted(method, parameters).await
}

fn build_submission(transaction: &Transaction) -> Value {
    json!({"transaction": encode_transaction(transaction)})
}

/// Returns a node with one block, once its index has that block.
async fn start_indexed_node(chain: &std::sync::Arc<Chain>) -> Node {
    chain.commit_block(Vec::new());
    let (node, absent) = (chain.start_node().await, chain.sign_transfer(1));
    assert_eq!(fetch_verdict(&node, "getTransaction", json!({"id": absent.get_id()})).await, "unknown");
    node
}

#[tokio::test]
async fn bytes_with_an_invalid_signature_never_expire() {
    let (chain, expires_at) = (Chain::new(1), Timestamp::read_system_clock());
    let node = start_indexed_node(&chain).await;
    // As the engine does, which refuses an expired transaction before its signature check.
    node.backend.behavior.lock().skips_signatures = true;
    let authentic = chain.sign_expiring_transfer(1, expires_at);
    let mut damaged_bytes = authentic.as_bytes().to_vec();
    damaged_bytes[authentic.get_size() - 40] ^= 1;
    let foreign = Chain::new(1).sign_expiring_transfer(1, expires_at);
    for forged in [Transaction::from_bytes(&damaged_bytes).unwrap(), foreign] {
        for method in ["sendTransactionAndWait", "sendTransaction"] {
            let response = call_method(&node, method, build_submission(&forged)).await;
            let message = response["error"]["message"].as_str().unwrap_or_default();
            assert!(message.contains("signature is invalid"), "{response}");
        }
    }
    assert_eq!(fetch_verdict(&node, "sendTransactionAndWait", build_submission(&authentic)).await, "expired");
}

#[tokio::test]
async fn only_a_node_that_follows_the_chain_answers_unknown() {
    let chain = Chain::new(1);
    let node = start_indexed_node(&chain).await;
    node.backend.behavior.lock().is_partitioned = true;
    let payment = chain.sign_transfer(1);
    chain.commit_block(vec![payment.clone()]);
    for (phase, expected) in [
        (NodePhase::Stalled, "ChainStalled"),
        (NodePhase::Halted, "ChainStalled"),
        (NodePhase::Syncing, "NodeBehind"),
    ] {
        node.backend.behavior.lock().phase = phase;
        let response = call_method(&node, "getTransaction", json!({"id": payment.get_id()})).await;
        assert_eq!(response["error"]["data"]["name"], expected, "{response}");
    }
}

#[tokio::test]
async fn an_active_node_denies_no_transaction_that_was_confirmed_before_the_call() {
    let chain = Chain::new(1);
    let node = start_indexed_node(&chain).await;
    node.backend.behavior.lock().is_partitioned = true;
    let payment = chain.sign_transfer(1);
    let block = chain.get_block(chain.commit_block(vec![payment.clone()]));
    let lookup = json!({"id": payment.get_id()});
    let response = call_method(&node, "getTransaction", lookup.clone()).await;
    assert_eq!(response["error"]["data"]["name"], "NodeBehind", "{response}");

    // The node holds another transaction with that nonce, and gets the block during its barriers.
    *node.backend.behavior.lock() = Behavior {
        phase: NodePhase::Active,
        refusal: Some(AdmissionError::NonceConflict.into()),
        is_unaware_of_nonces: true,
        open_barriers: Some(Vec::new()),
        ..Behavior::default()
    };
    let lookup_call = call_method(&node, "getTransaction", lookup);
    let submission_call = call_method(&node, "sendTransaction", build_submission(&payment));
    let publish_block = async {
        wait_until(async || node.backend.behavior.lock().open_barriers.as_ref().unwrap().len() == 2).await;
        let height = block.block.get_height();
        node.backend.store_block(&block);
        node.server.get_feed().publish_block(block);
        assert_eq!(
            fetch_verdict(&node, "getTransaction", json!({"id": payment.get_id(), "minHeight": height}))
                .await,
            "confirmed"
        );
        let barriers = node.backend.behavior.lock().open_barriers.take().unwrap();
        barriers.into_iter().for_each(|barrier| _ = barrier.send(height));
    };
    let (lookup, submission, ()) = tokio::join!(lookup_call, submission_call, publish_block);
    assert_eq!(lookup["result"]["status"], "confirmed", "{lookup}");
    assert_eq!(submission["result"]["status"], "confirmed", "{submission}");
}

#[tokio::test]
async fn a_nonce_that_only_an_upstream_refuses_is_no_final_refusal() {
    let chain = Chain::new(1);
    let node = start_indexed_node(&chain).await;
    node.backend.behavior.lock().refusal = Some(AdmissionError::NonceUnverified.into());
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let response =
        connection.call_until_admitted("sendTransaction", build_submission(&chain.sign_transfer(1))).await;
    assert_eq!(response["error"]["data"]["name"], "NodeBehind");
    let message = response["error"]["message"].as_str().unwrap();
    assert!(message.ends_with("may lack the latest blocks"), "the hold has not reached its end: {message}");
}

#[tokio::test]
async fn a_refusal_for_the_nonce_is_final_only_if_it_is_repeated_after_a_read_barrier() {
    for cause in [AdmissionError::NonceUsed, AdmissionError::NonceConflict] {
        for expected in ["pending", "InvalidTransaction"] {
            let chain = Chain::new(1);
            let node = start_indexed_node(&chain).await;
            node.backend.behavior.lock().refusal = Some(cause.into());
            node.backend.behavior.lock().is_unaware_of_nonces = true;
            node.backend.behavior.lock().open_barriers = Some(Vec::new());
            let call = fetch_verdict(&node, "sendTransaction", build_submission(&chain.sign_transfer(1)));
            let pass_barrier = async {
                wait_until(async || !node.backend.behavior.lock().open_barriers.as_ref().unwrap().is_empty())
                    .await;
                let mut behavior = node.backend.behavior.lock();
                behavior.refusal.take_if(|_| expected == "pending");
                behavior.open_barriers.take().unwrap().remove(0).send(Height(1)).unwrap();
            };
            assert_eq!(tokio::join!(call, pass_barrier).0, expected, "{cause:?}");
        }
    }
}

#[tokio::test]
async fn the_lookups_of_a_batch_share_one_read_barrier() {
    let chain = Chain::new(1);
    let node = start_indexed_node(&chain).await;
    node.backend.behavior.lock().open_barriers = Some(Vec::new());
    let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
    let parameters = json!({"id": chain.sign_transfer(1).get_id()});
    let call = json!({"jsonrpc": "2.0", "id": 1, "method": "getTransaction", "params": parameters});
    let barrier_count = Cell::new(0);
    let pass_barriers = wait_until(async || {
        for barrier in node.backend.behavior.lock().open_barriers.as_mut().unwrap().drain(..) {
            barrier_count.set(barrier_count.get() + 1);
            barrier.send(Height(1)).unwrap();
        }
        false
    });
    let send_batches = async {
        for expected_count in 1..=2 {
            client.send_json(json!(vec![call.clone(); 20])).await;
            let response = client.receive_json().await;
            assert!(
                response.as_array().unwrap().iter().any(|it| it["result"]["status"] == "unknown"),
                "{response}"
            );
            assert_eq!(barrier_count.get(), expected_count);
        }
    };
    tokio::select! { () = pass_barriers => {}, () = send_batches => {} }
}

#[tokio::test]
async fn the_lookups_that_one_read_barrier_resumes_overflow_no_queue() {
    /// This is more than the queue of disk reads holds.
    const CALL_COUNT: usize = 400;
    let chain = Chain::new(1);
    let node = start_indexed_node(&chain).await;
    node.backend.behavior.lock().open_barriers = Some(Vec::new());
    let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
    let parameters = json!({"id": chain.sign_transfer(1).get_id()});
    let count_barriers = || node.backend.behavior.lock().open_barriers.as_ref().unwrap().len();
    // One call at a time reaches its barrier, so the first searches fill no queue.
    while let barrier_count @ ..CALL_COUNT = count_barriers() {
        client
            .send_json(json!({"jsonrpc": "2.0", "id": 1, "method": "getTransaction", "params": parameters}))
            .await;
        tokio::select! {
            () = wait_until(async || count_barriers() > barrier_count) => {}
            // On a loaded machine, a call may be shed on its arrival.
            _ = client.receive_json() => {}
        }
    }
    let height = chain.commit_block(Vec::new());
    let barriers = node.backend.behavior.lock().open_barriers.take().unwrap();
    let lookup = json!({"id": parameters["id"], "minHeight": height});
    assert_eq!(fetch_verdict(&node, "getTransaction", lookup).await, "unknown");
    barriers.into_iter().for_each(|barrier| barrier.send(height).unwrap());
    for _ in 0..CALL_COUNT {
        let response = client.receive_json().await;
        assert_eq!(response["result"]["status"], "unknown", "{response}");
    }
}

#[tokio::test]
async fn an_accepted_transaction_is_expired_only_while_the_blocks_of_its_window_are_stored() {
    let chain = Chain::new(1);
    let node = start_indexed_node(&chain).await;
    let transaction = chain.sign_transfer(1);
    chain.withhold_transaction(&transaction);
    assert_eq!(fetch_verdict(&node, "sendTransaction", build_submission(&transaction)).await, "pending");
    chain.set_block_time(Some(transaction.get_window().expires_at));
    chain.commit_block(Vec::new());
    let lookup = json!({"id": transaction.get_id(), "minHeight": chain.commit_block(Vec::new())});
    assert_eq!(fetch_verdict(&node, "getTransaction", lookup.clone()).await, "expired");
    node.backend.block_log.lock().remove(&Height(1));
    assert_eq!(fetch_verdict(&node, "getTransaction", lookup).await, "HistoryPruned");
}

#[tokio::test]
async fn a_follower_without_blocks_gives_no_final_refusal_for_an_entry_of_its_old_index() {
    /// This is more than the blocks of one index run.
    const BLOCK_COUNT: u64 = 2100;
    let chain = Chain::new(1);
    let payment = chain.sign_transfer(1);
    chain.commit_block(vec![payment.clone()]);
    (1..BLOCK_COUNT).for_each(|_| _ = chain.commit_block(Vec::new()));
    let node = chain.start_node().await;
    let absent_id = chain.sign_transfer(2).get_id();
    assert_eq!(fetch_verdict(&node, "getTransaction", json!({"id": absent_id})).await, "unknown");
    let node = chain.restart_node(node.stop_server().await, 0, Height(0)).await;
    node.backend.behavior.lock().has_stale_upstream = true;
    // The upstream accepts the payment until the node has opened its index.
    wait_until(async || {
        let response = call_method(&node, "sendTransaction", build_submission(&payment)).await;
        let is_refused = response["error"].is_object();
        assert!(!is_refused || response["error"]["data"]["name"] == "NodeBehind", "{response}");
        is_refused
    })
    .await;
}

#[tokio::test]
async fn a_refusal_at_a_height_that_is_not_yet_dispatched_waits_for_it() {
    let chain = Chain::new(1);
    let node = start_indexed_node(&chain).await;
    node.backend.behavior.lock().is_partitioned = true;
    let expires_at = Timestamp::read_system_clock() + Duration::from_secs(4);
    chain.set_block_time(Some(expires_at - Duration::from_secs(1)));
    for nonce in 0..5 {
        let block =
            chain.get_block(chain.commit_block(vec![chain.sign_expiring_transfer(nonce, expires_at)]));
        let conflicting = chain.sign_expiring_transfer(nonce, expires_at + Duration::from_micros(1));
        let publish_block = async {
            wait_until(async || node.backend.submitted_ids.lock().contains(&conflicting.get_id())).await;
            node.backend.store_block(&block);
            node.server.get_feed().publish_block(block);
        };
        let call = call_method(&node, "sendTransaction", build_submission(&conflicting));
        let response = tokio::join!(call, publish_block).0;
        // On a loaded machine the wait may time out, which is another error.
        let message = response["error"]["message"].as_str().unwrap();
        assert!(message.contains("same nonce") || message.contains("height"), "{response}");
        assert!(!message.contains("being rebuilt"), "{response}");
    }
}

#[tokio::test]
async fn an_upstream_cannot_end_a_window_early() {
    let chain = Chain::new(1);
    let node = start_indexed_node(&chain).await;
    node.backend.behavior.lock().has_stale_upstream = true;
    node.backend.behavior.lock().refusal = Some(AdmissionError::Expired.into());
    let response = call_method(&node, "sendTransaction", build_submission(&chain.sign_transfer(1))).await;
    assert_eq!(response["error"]["data"]["name"], "NodeBehind", "{response}");
}
