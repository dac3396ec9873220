//! The hold of a submission that the backend refuses for its fee.

use std::time::Duration;

use jonquil_exchange::{Operation, Payload};
use jonquil_rpc::Backend;
use jonquil_submission::AdmissionError;
use jonquil_types::testing::derive_account_key;
use jonquil_types::{SessionPosition, Timestamp, Transaction, ValidityWindow};
use serde_json::json;

use crate::client_shares::stop_clock;
use crate::mock_chain::*;
use crate::outdated_nodes::fetch_verdict;
use crate::protocol::encode_transaction;
use crate::proxy::RawConnection;

#[tokio::test]
async fn a_refusal_for_the_fee_is_final_only_after_a_read_barrier() {
    for expected in ["pending", "InvalidTransaction", "NodeBehind"] {
        let chain = Chain::new(4);
        // By the local clock, every block is newer than the call.
        let block_time = Timestamp::read_system_clock() + Duration::from_secs(3600);
        chain.set_block_time(Some(block_time));
        let node = start_refusing_node(&chain).await;
        let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
        let transaction = chain.sign_expiring_transfer(1, block_time + Duration::from_secs(1));
        let parameters = json!({"transaction": encode_transaction(&transaction)});
        let clock_guard = stop_clock();
        let call = tokio::spawn(async move { client.call_method("sendTransaction", parameters).await });
        let wait_for_submissions = async |count| {
            let started_at = std::time::Instant::now();
            while node.backend.submitted_ids.lock().len() < count && !call.is_finished() {
                assert!(started_at.elapsed().as_secs() < 30, "expected {count} submissions");
                tokio::task::yield_now().await;
            }
        };
        for submission_count in 1..=8 {
            wait_for_submissions(submission_count).await;
            tokio::time::advance(Duration::from_millis(100)).await;
            chain.commit_block(Vec::new());
        }
        wait_for_submissions(9).await;
        assert!(!call.is_finished());

        node.backend.behavior.lock().refusal.take_if(|_| expected == "pending");
        let barrier = node.backend.behavior.lock().open_barriers.take().unwrap().remove(0);
        if expected == "NodeBehind" {
            drop(barrier);
        } else {
            barrier.send(node.backend.get_status().height).unwrap();
        }
        let response = call.await.unwrap();
        tokio::time::resume();
        drop(clock_guard);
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
async fn a_refusal_for_the_fee_is_not_final_below_the_barrier_or_against_the_state_of_a_follower() {
    for is_follower in [false, true] {
        let chain = Chain::new(4);
        let node = start_refusing_node(&chain).await;
        let transaction = chain.sign_transfer(1);
        node.backend.behavior.lock().open_barriers = None;
        assert_eq!(
            fetch_verdict(&node, "getTransaction", json!({"id": transaction.get_id()})).await,
            "unknown"
        );
        node.backend.behavior.lock().has_stale_upstream = is_follower;
        node.backend.behavior.lock().is_partitioned = !is_follower;
        chain.commit_block(Vec::new());
        chain.start_producing(Duration::from_millis(20));
        let parameters = json!({"transaction": encode_transaction(&transaction)});
        let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
        let response = client.call_method("sendTransaction", parameters).await;
        assert_eq!(response["error"]["data"]["name"], "NodeBehind", "{response}");
    }
}

#[tokio::test]
async fn a_follower_asks_its_upstream_once_about_a_transaction_that_its_own_state_cannot_pay_for() {
    let chain = Chain::with_fee(4, 10);
    let transaction = chain.build_signer(ACCOUNT_COUNT).sign_operation(build_transfer(1), &[]).unwrap();
    let node = start_refusing_node(&chain).await;
    node.backend.behavior.lock().open_barriers = None;
    assert_eq!(fetch_verdict(&node, "getTransaction", json!({"id": transaction.get_id()})).await, "unknown");
    node.backend.behavior.lock().has_stale_upstream = true;
    let parameters = json!({"transaction": encode_transaction(&transaction)});
    assert_eq!(fetch_verdict(&node, "sendTransaction", parameters).await, "InvalidTransaction");
    assert_eq!(node.backend.submitted_ids.lock().len(), 1);
}

/// Returns a node that refuses every transaction for its fee, and leaves its read barriers open.
pub async fn start_refusing_node(chain: &std::sync::Arc<Chain>) -> Node {
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().drops_submissions = true;
    node.backend.behavior.lock().refusal = Some(AdmissionError::InsufficientFee.into());
    node.backend.behavior.lock().open_barriers = Some(Vec::new());
    node
}

#[tokio::test]
async fn a_held_transaction_is_submitted_again_with_its_skip_and_its_blocked_successor() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let (node, now) = (chain.start_node().await, Timestamp::read_system_clock());
    let transactions = [0, 1, 2].map(|index| {
        let valid_from = Timestamp(now.0 - 3 + index);
        let position =
            SessionPosition { session_id: 1, after: (index > 0).then_some(Timestamp(valid_from.0 - 1)) };
        let window = ValidityWindow { valid_from, expires_at: now + Duration::from_secs(100) };
        let payload = if index == 0 { Vec::new() } else { Payload::from(build_transfer(1)).to_bytes() };
        let chain_id = chain.genesis.compute_chain_id();
        Transaction::sign_in_session(&derive_account_key(0, 0), chain_id, position, window, &payload).unwrap()
    });
    node.backend.behavior.lock().open_barriers = Some(Vec::new());
    node.backend.behavior.lock().drops_submissions = true;
    node.backend.behavior.lock().unpaid_id = Some(transactions[1].get_id());
    node.backend.behavior.lock().refusal = Some(AdmissionError::PredecessorMissing.into());
    let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
    let parameters = json!({"transactions": transactions.each_ref().map(encode_transaction)});
    let (response, ()) = tokio::join!(client.call_method("sendTransactions", parameters), async {
        wait_until(async || !node.backend.submitted_ids.lock().is_empty()).await;
        node.backend.behavior.lock().unpaid_id = None;
        node.backend.behavior.lock().refusal = None;
        chain.commit_block(Vec::new());
    });
    (0..3)
        .for_each(|index| assert_eq!(response["result"][index]["result"]["status"], "pending", "{response}"));
    assert_eq!(*node.backend.submitted_ids.lock(), transactions.map(|item| item.get_id()).repeat(2));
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

#[tokio::test]
async fn a_hold_without_a_final_refusal_ends_after_1250_ms() {
    for cause in ["open barrier", "missing block", "lagging upstream"] {
        let (chain, is_follower) = (Chain::new(4), cause == "lagging upstream");
        let node = start_refusing_node(&chain).await;
        let transaction = chain.sign_transfer(1);
        let open_barriers = node.backend.behavior.lock().open_barriers.take();
        assert_eq!(
            fetch_verdict(&node, "getTransaction", json!({"id": transaction.get_id()})).await,
            "unknown"
        );
        node.backend.behavior.lock().open_barriers = open_barriers;
        node.backend.behavior.lock().has_stale_upstream = is_follower;
        let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
        let mut status_client = RawConnection::connect_to(&node.get_endpoint()).await;

        // While a blocking task runs, only `advance` moves a paused clock.
        let (guard, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(60)));
        tokio::time::pause();
        let parameters = json!({"transaction": encode_transaction(&transaction)});
        let call = tokio::spawn(async move { client.call_method("sendTransaction", parameters).await });
        let barrier = loop {
            status_client.call_method("getStatus", json!({})).await;
            if let Some(barrier) = node.backend.behavior.lock().open_barriers.as_mut().unwrap().pop() {
                break barrier;
            }
        };
        tokio::time::advance(Duration::from_millis(1000)).await;
        if cause != "open barrier" {
            barrier.send(node.backend.get_status().height + u64::from(!is_follower)).unwrap();
        }
        for duration_ms in [0, 248, 0] {
            tokio::time::advance(Duration::from_millis(duration_ms)).await;
            status_client.call_method("getStatus", json!({})).await;
        }
        assert!(!call.is_finished(), "{cause}");
        tokio::time::advance(Duration::from_millis(4)).await;
        let response = tokio::time::timeout(Duration::from_millis(10), call).await.expect(cause).unwrap();
        assert_eq!(response["error"]["data"]["name"], "NodeBehind", "{cause}: {response}");
        tokio::time::resume();
        drop(guard);
    }
}

#[tokio::test]
async fn a_validator_holds_no_post_dated_removal_beyond_the_barrier() {
    let chain = Chain::with_fee(4, 10);
    let node = start_refusing_node(&chain).await;
    node.backend.behavior.lock().open_barriers = None;
    let valid_from = Timestamp::read_system_clock() + Duration::from_secs(60);
    let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_secs(10) };
    let cancel_all = Operation::CancelAll { market: None, from_order_id: 0 };
    let transaction = chain.build_signer(1).sign_in_window(cancel_all, &[], window).unwrap();
    let parameters = json!({"transaction": encode_transaction(&transaction)});
    assert_eq!(fetch_verdict(&node, "sendTransaction", parameters).await, "InvalidTransaction");
}

/// The backend refuses as a pool does whose pending transactions have reserved the balance, or claimed the order.
#[tokio::test]
async fn a_refusal_of_a_removal_is_final_only_if_the_committed_state_cannot_pay() {
    let chain = Chain::with_fee(4, 10);
    let node = start_refusing_node(&chain).await;
    node.backend.behavior.lock().open_barriers = None;
    let cancel_all = || Operation::CancelAll { market: None, from_order_id: 0 };
    for (account, operation, expected) in [
        (1, build_transfer(1), "InvalidTransaction"),
        (ACCOUNT_COUNT, cancel_all(), "InvalidTransaction"),
        (1, cancel_all(), "RateLimited"),
    ] {
        let transaction = chain.build_signer(account).sign_operation(operation, &[]).unwrap();
        let parameters = json!({"transaction": encode_transaction(&transaction)});
        assert_eq!(fetch_verdict(&node, "sendTransaction", parameters).await, expected);
    }
}

#[tokio::test]
async fn a_refusal_of_an_unpaid_removal_is_not_final_while_its_successor_is_held() {
    let chain = Chain::with_fee(4, 10);
    let (node, now) = (start_refusing_node(&chain).await, Timestamp::read_system_clock());
    let payload = Payload::from(Operation::CancelAll { market: None, from_order_id: 0 }).to_bytes();
    let transactions = [(None, now.0 - 1), (Some(Timestamp(now.0 - 1)), now.0)].map(|(after, time)| {
        let window =
            ValidityWindow { valid_from: Timestamp(time), expires_at: now + Duration::from_secs(100) };
        let (key, position) =
            (derive_account_key(0, ACCOUNT_COUNT), SessionPosition { session_id: 1, after });
        Transaction::sign_in_session(&key, chain.genesis.compute_chain_id(), position, window, &payload)
            .unwrap()
    });
    node.backend.behavior.lock().open_barriers = None;
    // The successor is held only once the index shows that it has not committed.
    assert_eq!(
        fetch_verdict(&node, "getTransaction", json!({"id": transactions[1].get_id()})).await,
        "unknown"
    );
    node.backend.behavior.lock().unpaid_id = Some(transactions[0].get_id());
    node.backend.behavior.lock().refusal = Some(AdmissionError::NonceUnverified.into());
    let mut client = RawConnection::connect_to(&node.get_endpoint()).await;
    let parameters = json!({"transactions": transactions.each_ref().map(encode_transaction)});
    let response = client.call_method("sendTransactions", parameters).await;
    assert_eq!(response["result"][0]["error"]["data"]["name"], "NodeBehind", "{response}");
}
