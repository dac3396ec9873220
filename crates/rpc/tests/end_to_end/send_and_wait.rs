//! `sendTransactionAndWait` over HTTP. `expired` tells a caller to sign again, so it must never be wrong.

use std::time::Duration;

use jonquil_types::testing::derive_account_key;
use jonquil_types::{NodePhase, SessionPosition, Timestamp, Transaction};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::mock_chain::*;
use crate::protocol::{encode_transaction, post_request, read_response, send_request};
use crate::proxy::RawConnection;

const LONG_TIMEOUT_MS: u64 = 60_000;

async fn send_and_wait(node: &Node, transaction: &Transaction, timeout_ms: u64) -> Value {
    let parameters = json!({"transaction": encode_transaction(transaction), "timeoutMs": timeout_ms});
    let body = json!({"jsonrpc": "2.0", "id": 1, "method": "sendTransactionAndWait", "params": parameters})
        .to_string();
    let response = post_request(&node.get_endpoint(), &body, body.len()).await;
    serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
}

/// Runs `action` once `node` has received `transaction`, and returns the response.
async fn send_during(node: &Node, transaction: &Transaction, action: impl FnOnce()) -> Value {
    node.backend.submitted_ids.lock().clear();
    let run_action = async {
        wait_until(async || node.backend.submitted_ids.lock().contains(&transaction.get_id())).await;
        action();
    };
    tokio::join!(send_and_wait(node, transaction, LONG_TIMEOUT_MS), run_action).0
}

/// Returns a transfer whose window has ended by the system clock, but not by the block time.
fn sign_old_transfer(chain: &Chain) -> Transaction {
    let expires_at = Timestamp::read_system_clock();
    chain.set_block_time(Some(expires_at - Duration::from_secs(1)));
    chain.commit_block(Vec::new());
    chain.sign_expiring_transfer(1, expires_at)
}

#[tokio::test]
async fn the_call_returns_the_outcome_and_repeating_it_pays_once() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    for (amount, expected) in [(1, "success"), (INITIAL_BALANCE + 1, "failure")] {
        let transfer = chain.sign_transfer(amount);
        assert_eq!(send_and_wait(&node, &transfer, 1).await["result"]["status"], "pending");
        let response = send_during(&node, &transfer, || _ = chain.commit_block(Vec::new())).await;
        assert_eq!(response["result"]["status"], "confirmed", "{response}");
        assert_eq!(response["result"]["outcome"]["result"], expected);
        chain.commit_block(Vec::new());
        assert_eq!(send_and_wait(&node, &transfer, 0).await, response);
        assert_eq!(chain.count_inclusions(&transfer), 1);
    }
}

#[tokio::test]
async fn only_the_block_time_expires_a_transaction() {
    let chain = Chain::new(4);
    let (node, other) = (chain.start_node().await, chain.start_node().await);
    let transfer = sign_old_transfer(&chain);
    chain.withhold_transaction(&transfer);
    assert_eq!(send_and_wait(&node, &transfer, 20).await["result"]["status"], "pending");
    chain.set_block_time(Some(transfer.get_window().expires_at));
    let response = send_during(&node, &transfer, || _ = chain.commit_block(Vec::new())).await;
    assert_eq!(response["result"], json!({"id": transfer.get_id(), "status": "expired", "height": 2}));
    assert_eq!(send_and_wait(&other, &transfer, 0).await, response);
}

#[tokio::test]
async fn a_node_that_skipped_the_including_block_never_answers_expired() {
    let chain = Chain::new(4);
    let (node, archive) = (chain.start_node().await, chain.start_node().await);
    let transfer = sign_old_transfer(&chain);
    let skip_blocks = || {
        node.backend.behavior.lock().is_partitioned = true;
        chain.commit_block(Vec::new());
        chain.set_block_time(None);
        chain.commit_block(Vec::new());
        node.restore_snapshot();
        chain.commit_block(Vec::new());
    };
    for response in
        [send_during(&node, &transfer, skip_blocks).await, send_and_wait(&node, &transfer, 0).await]
    {
        assert!(
            ["HistoryPruned", "NodeBehind"].iter().any(|name| response["error"]["data"]["name"] == *name),
            "{response}"
        );
    }
    assert_eq!(send_and_wait(&archive, &transfer, 0).await["result"]["status"], "confirmed");
}

#[tokio::test]
async fn a_refusal_does_not_wait() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    for (phase, transfer, timeout_ms, expected) in [
        (NodePhase::Active, Chain::new(4).sign_transfer(1), LONG_TIMEOUT_MS, "InvalidTransaction"),
        (NodePhase::Active, chain.sign_transfer(1), LONG_TIMEOUT_MS + 1, "InvalidParams"),
        (NodePhase::Halted, chain.sign_transfer(1), LONG_TIMEOUT_MS, "ChainStalled"),
    ] {
        node.backend.behavior.lock().phase = phase;
        assert_eq!(send_and_wait(&node, &transfer, timeout_ms).await["error"]["data"]["name"], expected);
    }
}

#[tokio::test]
async fn every_method_reports_the_height_of_the_including_block() {
    let chain = Chain::new(1);
    let (node, transfer) = (chain.start_node().await, chain.sign_transfer(1));
    let (height, tip_height) = (chain.commit_block(vec![transfer.clone()]), chain.commit_block(Vec::new()));
    let (mut connection, encoded) =
        (RawConnection::connect_to(&node.get_endpoint()).await, encode_transaction(&transfer));
    for (method, parameters, pointer) in [
        ("getTransaction", json!({"id": transfer.get_id(), "minHeight": tip_height}), "/result"),
        ("sendTransaction", json!({"transaction": encoded}), "/result"),
        ("sendTransactionAndWait", json!({"transaction": encoded}), "/result"),
        ("sendTransactions", json!({"transactions": [encoded]}), "/result/0/result"),
    ] {
        let response = connection.call_method(method, parameters).await;
        let result = response.pointer(pointer).expect(method);
        assert_eq!([&result["height"], &result["confirmation"]["height"]], [&json!(height); 2], "{method}");
    }
}

#[tokio::test]
async fn payments_of_a_batch_wait_together_and_a_half_closed_caller_gets_the_response() {
    let chain = Chain::new(1);
    let node = chain.start_node().await;
    let transfers = Vec::from_iter((1..=100).map(|amount| chain.sign_transfer(amount)));
    let build_call = |transfer| {
        let parameters = json!({"transaction": encode_transaction(transfer), "timeoutMs": LONG_TIMEOUT_MS});
        json!({"jsonrpc": "2.0", "method": "sendTransactionAndWait", "params": parameters})
    };
    let read = json!({"jsonrpc": "2.0", "method": "getBlock"});
    let body = Value::from_iter(transfers.iter().map(build_call).chain([read])).to_string();
    let mut stream = send_request(&node.get_endpoint(), &body, body.len()).await;
    stream.shutdown().await.unwrap();
    let expected_ids = Vec::from_iter(transfers.iter().map(Transaction::get_id));
    wait_until(async || *node.backend.submitted_ids.lock() == expected_ids).await;
    chain.set_block_time(Some(transfers[99].get_window().valid_from));
    chain.commit_block(Vec::new());
    let response = read_response(stream).await;
    let answers: Vec<Value> = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    for (id, answer) in expected_ids.iter().zip(&answers) {
        assert!(answer["result"]["id"] == json!(id) && answer["result"]["status"] == "confirmed", "{answer}");
    }
    assert_eq!(answers[100]["result"]["transactionCount"], 100);
}

#[tokio::test]
async fn payments_that_may_depend_on_earlier_calls_of_their_batch_are_repeated_in_order() {
    let chain = Chain::new(1);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    node.backend.behavior.lock().refusal =
        Some(jonquil_submission::AdmissionError::PredecessorMissing.into());
    let transfers = [1, 2, 3].map(|amount| chain.sign_transfer(amount));
    let build_call = |transfer| json!({"jsonrpc": "2.0", "method": "sendTransaction", "params": {"transaction": encode_transaction(transfer)}});
    let body = Value::from_iter(transfers.iter().map(build_call)).to_string();
    let response = post_request(&node.get_endpoint(), &body, body.len()).await;
    assert_eq!(response.matches("PredecessorMissing").count(), 3, "{response}");
    assert_eq!(*node.backend.submitted_ids.lock(), [0, 1, 2, 1, 2].map(|index| transfers[index].get_id()));
}

#[tokio::test]
async fn a_lagging_node_denies_no_predecessor_of_a_committed_transaction() {
    check_resend_to_lagging_node(jonquil_submission::AdmissionError::PredecessorMissing, sign_payment).await;
}

#[tokio::test]
async fn a_lagging_node_does_not_refuse_a_committed_skip() {
    check_resend_to_lagging_node(jonquil_submission::AdmissionError::SkipWithoutSuccessor, sign_payment)
        .await;
}

#[tokio::test]
async fn a_lagging_node_with_another_skip_of_that_position_does_not_refuse_a_committed_one() {
    check_resend_to_lagging_node(jonquil_submission::AdmissionError::NonceConflict, sign_skip).await;
}

fn sign_payment(chain: &Chain) -> Transaction {
    chain.sign_transfer(1)
}

fn sign_skip(chain: &Chain) -> Transaction {
    let (key, position) = (derive_account_key(0, 0), SessionPosition { session_id: 1, after: None });
    let window = chain.sign_transfer(1).get_window();
    Transaction::sign_in_session(&key, chain.genesis.compute_chain_id(), position, window, &[]).unwrap()
}

async fn check_resend_to_lagging_node(
    error: jonquil_submission::AdmissionError,
    sign_transaction: fn(&Chain) -> Transaction,
) {
    let chain = Chain::new(1);
    chain.commit_block(Vec::new());
    let (node, transfer) = (chain.start_node().await, sign_transaction(&chain));
    {
        let behavior = &mut *node.backend.behavior.lock();
        behavior.refusal = Some(error.into());
        (behavior.is_unaware_of_nonces, behavior.is_partitioned) = (true, true);
    }
    let block = chain.get_block(chain.commit_block(vec![transfer.clone()]));
    let response = send_and_wait(&node, &transfer, LONG_TIMEOUT_MS).await;
    assert_eq!(response["error"]["data"]["name"], "NodeBehind", "{response}");
    node.backend.store_block(&block);
    node.server.get_feed().publish_block(block);
    let response = send_and_wait(&node, &transfer, LONG_TIMEOUT_MS).await;
    assert_eq!(response["result"]["status"], "confirmed", "{response}");
}

#[tokio::test]
async fn repeated_payments_of_a_batch_wait_together() {
    let chain = Chain::new(1);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let transfers = Vec::from_iter((1..=4).map(|amount| chain.sign_transfer(amount)));
    {
        let behavior = &mut *node.backend.behavior.lock();
        behavior.refusal = Some(jonquil_submission::AdmissionError::PredecessorMissing.into());
        (behavior.is_unaware_of_nonces, behavior.open_barriers) = (true, Some(Vec::new()));
    }
    let build_call = |transfer| {
        let parameters = json!({"transaction": encode_transaction(transfer), "timeoutMs": LONG_TIMEOUT_MS});
        json!({"jsonrpc": "2.0", "method": "sendTransactionAndWait", "params": parameters})
    };
    let body = Value::from_iter(transfers.iter().map(build_call)).to_string();
    let stream = send_request(&node.get_endpoint(), &body, body.len()).await;
    wait_until(async || node.backend.submitted_ids.lock().len() == 4).await;
    let barriers = std::mem::replace(
        &mut *node.backend.behavior.lock(),
        Behavior { phase: NodePhase::Active, ..Behavior::default() },
    )
    .open_barriers;
    barriers.into_iter().flatten().for_each(|barrier| barrier.send(jonquil_types::Height(1)).unwrap());
    wait_until(async || node.backend.submitted_ids.lock().len() == 7).await;
    chain.set_block_time(Some(transfers[3].get_window().valid_from));
    chain.commit_block(Vec::new());
    assert_eq!(read_response(stream).await.matches(r#""status":"confirmed""#).count(), 3);
}

#[tokio::test]
async fn a_chain_of_payments_in_a_batch_takes_two_requests_and_a_bounded_number_of_attempts_for_each() {
    const PAYMENT_COUNT: u32 = 100;
    let chain = Chain::new(1);
    chain.limits.lock().exempt_addresses.clear();
    chain.limits.lock().client_requests_per_second = (2 * PAYMENT_COUNT).try_into().ok();
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let transfers = Vec::from_iter((1..=PAYMENT_COUNT).map(|amount| chain.sign_transfer(amount.into())));
    node.backend.behavior.lock().dependency_chain = transfers.clone();
    let build_call = |transfer| {
        let parameters = json!({"transaction": encode_transaction(transfer), "timeoutMs": LONG_TIMEOUT_MS});
        json!({"jsonrpc": "2.0", "id": 1, "method": "sendTransactionAndWait", "params": parameters})
    };
    let body = Value::from_iter(transfers.iter().map(build_call)).to_string();
    let stream = send_request(&node.get_endpoint(), &body, body.len()).await;
    wait_until(async || node.backend.submitted_ids.lock().len() >= transfers.len()).await;
    chain.set_block_time(transfers.last().map(|transfer| transfer.get_window().valid_from));
    chain.start_producing(Duration::from_millis(5));
    let response = read_response(stream).await;
    assert_eq!(response.matches(r#""status":"confirmed""#).count(), transfers.len(), "{response}");
    assert!(node.backend.submitted_ids.lock().len() <= 6 * transfers.len());
}
