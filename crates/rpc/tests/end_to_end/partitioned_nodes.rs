//! One current endpoint suffices behind any number that are cut off, and no refusal hides a commit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use jonquil_client::{Client, ClientConfig, Outcome, TransactionLookup};
use jonquil_types::{Height, NodePhase, Timestamp};
use serde_json::Value;

use crate::mock_chain::*;
use crate::proxy::start_proxy;

#[tokio::test]
async fn last_endpoint_answers_when_all_others_are_cut_off() {
    for phase in [NodePhase::Stalled, NodePhase::Recovering] {
        let (chain, expires_at) = (Chain::new(4), Timestamp::read_system_clock() - Duration::from_secs(20));
        chain.set_block_time(Some(expires_at - Duration::from_secs(2)));
        chain.commit_block(Vec::new());
        let partitioned = chain.start_node().await;
        *partitioned.backend.behavior.lock() = Behavior { phase, is_partitioned: true, ..Default::default() };
        let [committed, absent] = [1, 2].map(|nonce| chain.sign_expiring_transfer(nonce, expires_at));
        chain.set_block_time(Some(expires_at - Duration::from_secs(1)));
        chain.commit_block(vec![committed.clone()]);
        chain.set_block_time(None);
        let (tip, current) = (chain.commit_block(Vec::new()), chain.start_node().await);
        let endpoints = [vec![partitioned.get_endpoint(); 8], vec![current.get_endpoint()]].concat();
        wait_until(async || {
            chain.build_client(&endpoints[8..]).get_transaction(absent.get_id()).await.is_ok()
        })
        .await;
        for stored_height in [Height(0), tip] {
            let build_client = || {
                let client = Client::new(&chain.genesis, &endpoints, ClientConfig::default()).unwrap();
                client.raise_highest_height(stored_height);
                client
            };
            assert_eq!(build_client().get_account(get_address(1)).await.unwrap().get_height(), tip);
            let lookup = build_client().get_transaction(committed.get_id()).await;
            assert!(matches!(lookup, Ok(TransactionLookup::Confirmed(_))), "{lookup:?}");
            expect_confirmed(build_client().submit_transaction(committed.clone()).await);
            expect_confirmed(build_client().resolve_transaction(&committed).await);
            assert_eq!(build_client().submit_transaction(absent.clone()).await, Outcome::Expired);
            let mut blocks = build_client().subscribe_blocks(Some(tip)).await.unwrap();
            assert_eq!(blocks.receive_update().await.unwrap().get_height(), tip);
        }
    }
}

#[tokio::test]
async fn refusal_of_a_committed_transaction_is_reported_as_unknown() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    *node.backend.behavior.lock() =
        Behavior { phase: NodePhase::Stalled, is_partitioned: true, ..Default::default() };
    let earlier = chain.sign_transfer(1);
    chain.commit_block(vec![earlier.clone()]);
    let (client, later) = (chain.build_client(&[node.get_endpoint()]), chain.sign_transfer(1));
    chain.commit_block(vec![later.clone()]);
    for outcome in [client.submit_transaction(earlier).await, client.resubmit_transaction(later).await] {
        assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome:?}");
    }
}

#[tokio::test]
async fn transaction_that_another_client_has_confirmed_is_not_refused() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let (stalled, current) = (chain.start_node().await, chain.start_node().await);
    *stalled.backend.behavior.lock() =
        Behavior { phase: NodePhase::Stalled, is_partitioned: true, ..Default::default() };
    chain.start_producing(Duration::from_millis(20));
    let [primary, backup] = [&stalled, &current].map(|node| chain.build_client(&[node.get_endpoint()]));
    let (signer, window) = (
        chain.build_signer(0),
        jonquil_client::build_default_window(jonquil_types::Timestamp::read_system_clock()),
    );
    let version_1_payment = signer.sign_in_window(build_transfer(1), b"", window).unwrap();
    for payment in [version_1_payment, chain.sign_transfer(1)] {
        let primary_outcome = primary.submit_transaction(payment.clone());
        expect_confirmed(backup.resubmit_transaction(payment).await);
        let outcome = primary_outcome.await;
        assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome:?}");
    }
    let payment = signer.open_session().sign_operation(build_transfer(1), b"").unwrap();
    let outcomes = join_all([0; 2].map(|_| primary.submit_transaction(payment.clone()))).await;
    assert!(matches!(outcomes[..], [Outcome::Refused(_), Outcome::Unknown(_)]), "{outcomes:?}");
    let (_, trace) = primary.submit_traced_transaction(chain.sign_transfer(1)).await;
    assert_eq!(trace.abandonment_reason, Some("refused"));
}

#[tokio::test]
async fn submissions_reads_and_streams_leave_a_frozen_node_without_a_timeout() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(20));
    let is_frozen = Arc::new(AtomicBool::new(false));
    let shared_flag = is_frozen.clone();
    let drop_result = move |result: &mut Value| _ = shared_flag.load(Relaxed).then(|| result.take());
    let frozen = start_proxy(node.get_endpoint(), |_| (), drop_result).await;
    let hour = Duration::from_secs(3600);
    let config = ClientConfig {
        connect_timeout: hour,
        request_timeout: hour,
        resend_timeout: hour,
        ..Default::default()
    };
    let client =
        Client::new(&chain.genesis, &[vec![frozen; 5], vec![node.get_endpoint()]].concat(), config).unwrap();
    let mut entries = client.subscribe_confirmations(get_address(0), None).await.unwrap();
    for _ in 0..2 {
        let requests = async {
            let receive_entry = async { while entries.receive_update().await.unwrap().value.is_empty() {} };
            tokio::join!(
                client.submit_transaction(chain.sign_transfer(1)),
                client.get_account(get_address(0)),
                receive_entry
            )
        };
        let (outcome, account, ()) = tokio::time::timeout(Duration::from_secs(30), requests).await.unwrap();
        expect_confirmed(outcome);
        account.unwrap();
        is_frozen.store(true, Relaxed);
    }
}

#[tokio::test]
async fn expired_transactions_share_their_scan() {
    let (chain, expires_at) = (Chain::new(4), Timestamp::read_system_clock());
    for index in (0..20).rev() {
        chain.set_block_time(Some(expires_at - Duration::from_millis(300) * index));
        chain.commit_block(Vec::new());
    }
    let (node, answer_count) = (chain.start_node().await, Arc::new(AtomicUsize::new(0)));
    let counter = answer_count.clone();
    let proxy = start_proxy(node.get_endpoint(), |_| (), move |_| _ = counter.fetch_add(1, Relaxed)).await;
    let client = chain.build_client(&[proxy]);
    let transactions = Vec::from_iter((0..2000).map(|nonce| chain.sign_expiring_transfer(nonce, expires_at)));
    let outcomes = join_all(transactions.iter().map(|item| client.resolve_transaction(item))).await;
    assert!(outcomes.iter().all(|outcome| *outcome == Outcome::Expired));
    assert!(answer_count.load(Relaxed) < 60, "{answer_count:?} answers");
}

#[tokio::test]
async fn current_endpoint_serves_reads_while_it_is_suspended_for_a_stall() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let outdated = chain.start_node().await;
    outdated.backend.behavior.lock().is_partitioned = true;
    let (tip, current) = (chain.commit_block(Vec::new()), chain.start_node().await);
    let endpoints = [vec![outdated.get_endpoint(); 6], vec![current.get_endpoint()]].concat();
    let client = Client::new(&chain.genesis, &endpoints, ClientConfig::default()).unwrap();
    let view = client.with_endpoint_order(&[6]);
    view.subscribe_blocks(Some(tip)).await.unwrap().receive_update().await.unwrap();
    current.backend.behavior.lock().phase = NodePhase::Stalled;
    assert!(matches!(view.submit_transaction(chain.sign_transfer(1)).await, Outcome::Refused(_)));
    assert_eq!(client.get_account(get_address(1)).await.unwrap().get_height(), tip);
}
