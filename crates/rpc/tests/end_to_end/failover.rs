//! Nodes that are down, silent, stalled or behind.

use std::time::Duration;

use futures_util::future::join;
use jonquil_client::{Client, ClientConfig, ClientError, ErrorKind, Outcome};
use jonquil_types::{Height, NodePhase};
use serde_json::Value;

use crate::mock_chain::*;
use crate::proxy::start_proxy;

#[tokio::test]
async fn a_stopped_node_is_replaced_and_used_again_after_its_restart() {
    let chain = Chain::new(4);
    let (first, second) = (chain.start_node().await, chain.start_node().await);
    first.backend.behavior.lock().drops_submissions = true;
    chain.start_producing(Duration::from_millis(20));
    // With this timeout, only the closed connection can cause the resend.
    let config = ClientConfig { resend_timeout: Duration::from_secs(3600), ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[first.get_endpoint(), second.get_endpoint()], config).unwrap();
    let outcome = tokio::spawn(client.submit_transaction(chain.sign_transfer(1)));
    wait_until(async || !first.backend.submitted_ids.lock().is_empty()).await;
    let port = first.server.get_local_address().port();
    let directory = first.stop_server().await;
    expect_confirmed(tokio::time::timeout(Duration::from_secs(20), outcome).await.unwrap().unwrap());
    client.get_account(get_address(1)).await.unwrap();

    let first = chain.restart_node(directory, port, Height(u64::MAX)).await;
    wait_until(async || {
        expect_confirmed(client.submit_transaction(chain.sign_transfer(1)).await);
        !first.backend.submitted_ids.lock().is_empty()
    })
    .await;
}

#[tokio::test]
async fn silent_and_stalled_nodes_are_skipped() {
    let chain = Chain::new(4);
    let (hidden, stalled, healthy) =
        (chain.start_node().await, chain.start_node().await, chain.start_node().await);
    hidden.backend.behavior.lock().drops_submissions = true;
    stalled.backend.behavior.lock().phase = NodePhase::Stalled;
    chain.start_producing(Duration::from_millis(20));
    let drop_all_but_subscription = |result: &mut Value| {
        if !result.is_number() {
            result.take();
        }
    };
    let silent = start_proxy(hidden.get_endpoint(), |_| (), drop_all_but_subscription).await;
    let client = chain.build_client(&[silent, stalled.get_endpoint(), healthy.get_endpoint()]);
    for _ in 0..5 {
        expect_confirmed(client.submit_transaction(chain.sign_transfer(1)).await);
    }
    assert_eq!(client.get_status().await.unwrap().engine.phase, NodePhase::Active);
    assert!(stalled.backend.submitted_ids.lock().is_empty());

    // A refusal that arrives after resend_timeout leaves the outcome unknown.
    let config = ClientConfig { resend_timeout: Duration::from_secs(3600), ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[stalled.get_endpoint()], config).unwrap();
    // The second submission finds the endpoint suspended.
    for _ in 0..2 {
        let Outcome::Refused(error) = client.submit_transaction(chain.sign_transfer(1)).await else {
            panic!("a stalled node must refuse")
        };
        assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::ChainStalled);
    }
}

#[tokio::test]
async fn a_node_with_a_late_confirmation_is_preferred_to_a_stalled_one() {
    let chain = Chain::new(4);
    let (stalled, healthy) = (chain.start_node().await, chain.start_node().await);
    stalled.backend.behavior.lock().phase = NodePhase::Stalled;
    let client = chain.build_client(&[stalled.get_endpoint(), healthy.get_endpoint()]);
    let outcome = tokio::spawn(client.submit_transaction(chain.sign_transfer(1)));
    // No block commits, so the resend shows that both endpoints have been suspended.
    wait_until(async || healthy.backend.submitted_ids.lock().len() > 1).await;
    assert_eq!(client.get_status().await.unwrap().engine.phase, NodePhase::Active);
    outcome.abort();
}

#[tokio::test]
async fn reads_never_go_back_in_height_across_failover() {
    let chain = Chain::new(4);
    let (behind, current) = (chain.start_node().await, chain.start_node().await);
    chain.commit_block(Vec::new());
    behind.backend.behavior.lock().is_partitioned = true;
    chain.commit_block(vec![chain.sign_transfer(5)]);
    let client = chain.build_client(&[behind.get_endpoint(), current.get_endpoint()]);
    let read_height =
        async |client: Client| client.get_account(get_address(1)).await.map(|account| account.get_height());

    assert_eq!(read_height(client.clone()).await, Ok(Height(1)));
    assert_eq!(read_height(client.with_endpoint_order(&[1])).await, Ok(Height(2)));
    assert_eq!(read_height(client.clone()).await, Ok(Height(2)));
    let error = read_height(client.with_endpoint_order(&[0])).await.unwrap_err();
    assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::NodeBehind);
    assert_eq!(read_height(client.with_endpoint_order(&[0]).with_min_height(Height(1))).await, Ok(Height(1)));

    let waiting_read = read_height(client.with_endpoint_order(&[1]).with_min_height(Height(3)));
    let commit_later = async {
        yield_until(|| current.server.count_height_watchers() == 1).await;
        chain.commit_block(Vec::new())
    };
    assert_eq!(run_with_stopped_clock(join(waiting_read, commit_later)).await, (Ok(Height(3)), Height(3)));
}

#[test]
fn invalid_endpoints_are_named() {
    let genesis = &Chain::new(4).genesis;
    let build = |endpoints: &[String]| Client::new(genesis, endpoints, ClientConfig::default()).err();
    assert_eq!(build(&[]), Some(ClientError::NoEndpoints));
    for text in ["", "ftp://127.0.0.1:1", "127.0.0.1:port"] {
        assert!(matches!(build(&[text.into()]), Some(ClientError::InvalidEndpoint { .. })), "{text}");
    }
}

#[tokio::test]
async fn a_node_that_drops_some_submissions_is_avoided() {
    let chain = Chain::new(4);
    let (dropping, healthy) = (chain.start_node().await, chain.start_node().await);
    chain.commit_block(Vec::new());
    let client = chain.build_client(&[dropping.get_endpoint(), healthy.get_endpoint()]);
    let count_submissions = || dropping.backend.submitted_ids.lock().len();
    let (mut outcomes, mut unused_count) = (Vec::new(), 0);
    run_with_stopped_clock(async {
        while unused_count < 100 {
            assert!(outcomes.len() < 1500, "the client still submits to the dropping node after 30 s");
            let (previous_count, transaction) = (count_submissions(), chain.sign_transfer(1));
            // The confirmations in between keep the node from being suspended as silent.
            dropping.backend.behavior.lock().drops_submissions = outcomes.len() % 2 == 0;
            let outcome = tokio::spawn(client.submit_transaction(transaction.clone()));
            // This also ends the minimum interval between two calls.
            tokio::time::advance(Duration::from_millis(20)).await;
            let is_received = |node: &Node| node.backend.submitted_ids.lock().contains(&transaction.get_id());
            yield_until(|| is_received(&dropping) || is_received(&healthy)).await;
            chain.commit_block(Vec::new());
            if chain.count_inclusions(&transaction) == 1 {
                yield_until(|| outcome.is_finished()).await;
            }
            outcomes.push(outcome);
            unused_count = if count_submissions() == previous_count { unused_count + 1 } else { 0 };
        }
    })
    .await;
    chain.start_producing(Duration::from_millis(20));
    for outcome in outcomes {
        expect_confirmed(outcome.await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_transactions_spread_but_commit_late_is_not_avoided() {
    let chain = Chain::new(4);
    let (first, second) = (chain.start_node().await, chain.start_node().await);
    first.backend.behavior.lock().is_origin = true;
    let config = ClientConfig { resend_timeout: Duration::from_secs(1), ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[first.get_endpoint(), second.get_endpoint()], config).unwrap();
    let is_submitted = |node: &Node, id| node.backend.submitted_ids.lock().contains(&id);
    let slow: Vec<_> = (0..10).map(|_| chain.sign_transfer(1)).collect();
    slow.iter().for_each(|transaction| chain.withhold_transaction(transaction));
    let outcomes: Vec<_> =
        slow.iter().map(|item| tokio::spawn(client.submit_transaction(item.clone()))).collect();
    chain.start_producing(Duration::from_millis(20));
    // As many copies as would suspend the first node if they counted as drops.
    while second.backend.submitted_ids.lock().iter().filter(|id| **id == slow[0].get_id()).count() < 3 {
        expect_confirmed(client.submit_transaction(chain.sign_transfer(1)).await);
    }
    // Lets the answers of the second node arrive before the confirmations.
    expect_confirmed(client.with_endpoint_order(&[1]).submit_transaction(chain.sign_transfer(1)).await);
    chain.commit_block(slow);
    for outcome in outcomes {
        expect_confirmed(outcome.await.unwrap());
    }
    // A loaded machine may have suspended the first node, but only avoidance outlasts this wait.
    let reuse = wait_until(async || {
        let transaction = chain.sign_transfer(1);
        expect_confirmed(client.submit_transaction(transaction.clone()).await);
        is_submitted(&first, transaction.get_id())
    });
    tokio::time::timeout(Duration::from_secs(10), reuse).await.unwrap();
}

#[tokio::test]
async fn each_view_sends_a_transaction_that_is_submitted_through_several() {
    let chain = Chain::new(4);
    let (dropping, healthy) = (chain.start_node().await, chain.start_node().await);
    dropping.backend.behavior.lock().drops_submissions = true;
    chain.start_producing(Duration::from_millis(20));
    let client = chain.build_client(&[dropping.get_endpoint(), healthy.get_endpoint()]);
    for indexes in [[0, 1], [1, 0]] {
        let transaction = chain.sign_transfer(1);
        for outcome in
            indexes.map(|index| client.with_endpoint_order(&[index]).submit_transaction(transaction.clone()))
        {
            expect_confirmed(outcome.await);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_that_arrives_after_the_timeout_still_answers_the_submission() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    node.backend.behavior.lock().phase = NodePhase::Stalled;
    let config = ClientConfig::default();
    let delay = parking_lot::Mutex::new(config.request_timeout * 3 / 2);
    let delay_first_reply = move |result: &mut Value| {
        let delay = if result.is_array() { std::mem::take(&mut *delay.lock()) } else { Duration::ZERO };
        tokio::task::block_in_place(|| std::thread::sleep(delay));
    };
    let endpoint = start_proxy(node.get_endpoint(), |_| (), delay_first_reply).await;
    let client = Client::new(&chain.genesis, &[endpoint], config).unwrap();
    let outcome = client.submit_transaction(chain.sign_transfer(1)).await;
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
}
