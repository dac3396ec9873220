//! The hold of a submission that the backend refuses for its fee.

use std::time::{Duration, Instant};

use jonquil_api::Base64;
use jonquil_mempool::AdmissionError;
use jonquil_types::{NodePhase, Timestamp};
use serde_json::json;

use crate::mock_chain::*;
use crate::protocol::encode_transaction;
use crate::proxy::RawConnection;

#[tokio::test]
async fn a_refusal_for_the_fee_is_final_only_after_a_block_that_is_newer_than_the_call() {
    for expected in ["pending", "InvalidTransaction", "NodeBehind"] {
        let chain = Chain::new(4);
        chain.set_block_time(Some(Timestamp(1)));
        chain.commit_block(Vec::new());
        // A block that is dispatched during the call would cause one more submission.
        let node = chain.start_node().await;
        node.backend.behavior.lock().drops_submissions = true;
        node.backend.behavior.lock().refusal = Some(AdmissionError::InsufficientFee.into());
        let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
        let parameters = json!({"transaction": Base64::from_bytes(chain.sign_transfer(1).as_bytes())});
        let call = tokio::spawn(async move { client.call_method("sendTransaction", parameters).await });
        wait_until(async || !node.backend.submitted_ids.lock().is_empty()).await;

        // This block is older than the call, so a later one may still have the payment.
        chain.commit_block(Vec::new());
        wait_until(async || node.backend.submitted_ids.lock().len() >= 2).await;
        assert!(!call.is_finished());
        node.backend.behavior.lock().refusal.take_if(|_| expected == "pending");
        if expected == "NodeBehind" {
            node.backend.behavior.lock().phase = NodePhase::Syncing;
        } else {
            chain.set_block_time(None);
            chain.commit_block(Vec::new());
        }
        let response = call.await.unwrap();
        if expected == "pending" {
            assert_eq!(response["result"]["status"], expected, "{response}");
        } else {
            assert_eq!(response["error"]["data"]["name"], expected, "{response}");
            assert!(
                response["error"]["message"].as_str().unwrap().contains("is below the fee"),
                "{response}"
            );
        }
    }
}

#[tokio::test]
async fn neither_a_slow_clock_nor_a_count_of_old_blocks_makes_a_refusal_for_the_fee_final() {
    let hour = Duration::from_secs(3600);
    let now = Timestamp::read_system_clock();
    for (block_time, expected, min_duration_ms) in
        [(now + hour, "InvalidTransaction", 500), (now - hour, "NodeBehind", 1250)]
    {
        let chain = Chain::new(4);
        chain.set_block_time(Some(block_time));
        chain.commit_block(Vec::new());
        let node = chain.start_node().await;
        node.backend.behavior.lock().drops_submissions = true;
        node.backend.behavior.lock().refusal = Some(AdmissionError::InsufficientFee.into());
        chain.start_producing(Duration::from_millis(20));
        let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
        let transaction = chain.sign_expiring_transfer(1, block_time + Duration::from_secs(1));
        let (parameters, started_at) =
            (json!({"transaction": Base64::from_bytes(transaction.as_bytes())}), Instant::now());
        let response = client.call_method("sendTransaction", parameters).await;
        assert_eq!(response["error"]["data"]["name"], expected, "{response}");
        assert!(started_at.elapsed() >= Duration::from_millis(min_duration_ms));
    }
}

/// Returns a node that refuses every transaction for its fee.
async fn start_refusing_node(chain: &std::sync::Arc<Chain>) -> Node {
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().drops_submissions = true;
    node.backend.behavior.lock().refusal = Some(AdmissionError::InsufficientFee.into());
    node
}

#[tokio::test]
async fn a_later_transaction_of_the_signer_waits_behind_a_held_one() {
    let chain = Chain::new(4);
    let node = start_refusing_node(&chain).await;
    let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
    let transactions: Vec<_> = (0..20).map(|_| chain.sign_transfer(1)).collect();
    let other_signer = chain.build_signer(2);
    for (index, transaction) in transactions.iter().enumerate() {
        let parameters = json!({"transaction": encode_transaction(transaction)});
        client
            .send_json(json!({"jsonrpc": "2.0", "id": 2, "method": "sendTransaction", "params": parameters}))
            .await;
        if index == 9 {
            client.call_method("getStatus", json!({})).await;
            wait_until(async || !node.backend.submitted_ids.lock().is_empty()).await;
            node.backend.behavior.lock().drops_submissions = false;
            node.backend.behavior.lock().refusal = None;
        }
    }
    // Another signer does not wait.
    let other = other_signer.sign_operation(build_transfer(1), &[]).unwrap();
    let response =
        client.call_method("sendTransaction", json!({"transaction": encode_transaction(&other)})).await;
    assert_eq!(response["result"]["id"], json!(other.get_id()), "{response}");

    chain.commit_block(Vec::new());
    for _ in &transactions {
        assert_eq!(client.receive_json().await["result"]["status"], "pending");
    }
    assert_eq!(chain.get_block(chain.commit_block(Vec::new())).block.get_transactions(), transactions);
}

#[tokio::test]
async fn a_hold_ends_at_the_timeout_of_a_waiting_call() {
    let chain = Chain::new(4);
    let node = start_refusing_node(&chain).await;
    let parameters = json!({"transaction": encode_transaction(&chain.sign_transfer(1)), "timeoutMs": 50});
    let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
    let response = client.call_method("sendTransactionAndWait", parameters).await;
    assert_eq!(response["error"]["data"]["name"], "NodeBehind", "{response}");
}
