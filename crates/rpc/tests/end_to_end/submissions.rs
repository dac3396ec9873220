//! Submissions and reads through honest nodes.

use std::time::Duration;

use futures_util::future::join_all;
use jonquil_client::{Client, ClientConfig, ErrorKind, Outcome, TransactionLookup};
use jonquil_exchange::{FailureReason, Operation, Side, TimeInForce};
use jonquil_submission::AdmissionError;
use jonquil_types::{Height, NodePhase, Timestamp};

use crate::mock_chain::*;

const BLOCK_INTERVAL: Duration = Duration::from_millis(20);

pub fn build_sell_order(order_id: u64, price: u64) -> Operation {
    Operation::Place {
        market: 0,
        order_id,
        side: Side::Sell,
        price,
        quantity: 5,
        time_in_force: TimeInForce::Gtc,
    }
}

#[tokio::test]
async fn confirmed_transactions_have_receipts_and_are_visible_to_reads() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.start_producing(BLOCK_INTERVAL);
    let client = chain.build_client(&[format!("http://{}", node.get_endpoint())]);

    let transfer = chain.sign_transfer(70);
    let confirmation = expect_confirmed(client.submit_transaction(transfer.clone()).await);
    assert_eq!(confirmation.decode_receipt().unwrap().get_failure_reason(), None);
    assert!(client.get_highest_height() >= confirmation.get_height());
    assert_eq!(
        client.get_transaction(transfer.get_id()).await.unwrap(),
        TransactionLookup::Confirmed(confirmation)
    );
    let account = client.get_account(get_address(1)).await.unwrap().value;
    assert_eq!(account.get_balance(0).free, u128::from(INITIAL_BALANCE + 70));
    assert_eq!(client.get_account(get_address(ACCOUNT_COUNT)).await.unwrap().value.balances, []);

    let failure = expect_confirmed(client.submit_transaction(chain.sign_transfer(u64::MAX)).await);
    assert_eq!(
        failure.decode_receipt().unwrap().get_failure_reason(),
        Some(FailureReason::InsufficientBalance)
    );

    for order_id in 1..=3 {
        let order = chain
            .build_signer(2)
            .sign_operation(build_sell_order(order_id, 100 + order_id), b"memo")
            .unwrap();
        expect_confirmed(client.submit_transaction(order).await);
    }
    let book = client.get_order_book(0, 2).await.unwrap().value;
    assert_eq!(
        (book.asks.iter().map(|level| level.price).collect(), book.has_more_asks),
        (vec![101, 102], true)
    );
    let orders = client.get_open_orders(get_address(2), Some(1), 10).await.unwrap().value.orders;
    assert_eq!(orders.iter().map(|order| order.order_id).collect::<Vec<_>>(), [2, 3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_submissions_are_admitted_in_call_order() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    node.backend.behavior.lock().skips_signatures = true;
    chain.start_producing(BLOCK_INTERVAL);
    let timeout = Duration::from_secs(20);
    let config =
        ClientConfig { resend_timeout: timeout, request_timeout: timeout, ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap();
    let transactions: Vec<_> = (0..3000).map(|_| chain.sign_transfer(1)).collect();
    let outcomes = join_all(transactions.iter().map(|item| client.submit_transaction(item.clone()))).await;
    let confirmations: Vec<_> = outcomes.into_iter().map(expect_confirmed).collect();
    assert!(
        confirmations.iter().zip(&transactions).all(|(left, right)| left.transaction_id == right.get_id())
    );
    assert!(confirmations.is_sorted_by_key(|confirmation| (confirmation.get_height(), confirmation.index)));
}

#[tokio::test]
async fn resending_the_same_bytes_returns_the_first_confirmation() {
    let chain = Chain::new(4);
    let (first, second) = (chain.start_node().await, chain.start_node().await);
    chain.start_producing(BLOCK_INTERVAL);
    let client = chain.build_client(&[first.get_endpoint(), second.get_endpoint()]);
    let transaction = chain.sign_transfer(1);
    let (left, right) = tokio::join!(
        client.submit_transaction(transaction.clone()),
        client.submit_transaction(transaction.clone())
    );
    assert_eq!(left, right);
    let other_node = client.with_endpoint_order(&[1]);
    assert_eq!(other_node.submit_transaction(transaction.clone()).await, left);
    second.backend.behavior.lock().phase = NodePhase::Stalled;
    assert_eq!(other_node.submit_transaction(transaction.clone()).await, left);
    expect_confirmed(left);
    assert_eq!(chain.count_inclusions(&transaction), 1);
}

#[tokio::test]
async fn a_refusal_is_reported_after_a_bounded_number_of_nodes() {
    let chain = Chain::new(4);
    let nodes = join_all((0..5).map(|_| chain.start_node())).await;
    for node in &nodes {
        let mut behavior = node.backend.behavior.lock();
        (behavior.refusal, behavior.drops_submissions) = (Some(AdmissionError::MempoolFull.into()), true);
    }
    let endpoints: Vec<_> = nodes.iter().map(Node::get_endpoint).collect();
    let client = Client::new(&chain.genesis, &endpoints, ClientConfig::default()).unwrap();
    let Outcome::Refused(error) = client.submit_transaction(chain.sign_transfer(1)).await else {
        panic!("not refused")
    };
    assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::MempoolFull);
    let counts: Vec<_> = nodes.iter().map(|node| node.backend.submitted_ids.lock().len()).collect();
    assert_eq!(counts, [1, 1, 1, 0, 0]);
}

#[tokio::test]
async fn expiry_is_reported_only_when_the_chain_has_passed_the_window() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    node.backend.behavior.lock().drops_submissions = true;
    chain.commit_block(vec![chain.sign_transfer(1)]);
    let config = ClientConfig { expiry_timeout: Duration::from_millis(300), ..build_fast_config() };
    let short_timeout_client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap();
    let transaction =
        chain.sign_expiring_transfer(1, Timestamp::read_system_clock() + Duration::from_millis(200));
    let outcome = short_timeout_client.submit_transaction(transaction.clone()).await;
    assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome:?}");
    let client = chain.build_client(&[node.get_endpoint()]);
    assert_eq!(client.get_transaction(transaction.get_id()).await.unwrap(), TransactionLookup::Pending);

    chain.start_producing(BLOCK_INTERVAL);
    assert_eq!(client.resolve_transaction(&transaction).await, Outcome::Expired);
    wait_until(async || client.get_transaction(transaction.get_id()).await == Ok(TransactionLookup::Expired))
        .await;
}

#[tokio::test]
async fn the_expiry_scan_covers_the_first_and_last_block_of_a_window() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let expires_at = Timestamp::read_system_clock();
    let valid_from = expires_at - Duration::from_micros(7);
    let window = jonquil_types::ValidityWindow { valid_from, expires_at };
    let sign = |nonce| chain.build_signer(0).sign_payload(&build_transfer(1).into(), nonce, window).unwrap();
    let commit_at = |time, transactions| {
        chain.set_block_time(Some(Timestamp(time)));
        chain.commit_block(transactions)
    };
    (valid_from.0 - 5..valid_from.0).for_each(|time| _ = commit_at(time, Vec::new()));
    let heights: Vec<Height> =
        (0..7).map(|nonce| commit_at(valid_from.0 + nonce, vec![sign(nonce)])).collect();
    (expires_at.0..expires_at.0 + 9).for_each(|time| _ = commit_at(time, Vec::new()));
    let client = chain.build_client(&[node.get_endpoint()]);
    for (nonce, height) in (0..).zip(heights) {
        assert_eq!(expect_confirmed(client.resolve_transaction(&sign(nonce)).await).get_height(), height);
    }
    assert_eq!(client.resolve_transaction(&sign(99)).await, Outcome::Expired);
}
