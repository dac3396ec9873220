//! One lagging, slow or Byzantine endpoint neither outdates nor blocks a call, and makes the client hold little.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use jonquil_client::{Client, ClientConfig, Outcome};
use jonquil_types::{Height, Timestamp};
use serde_json::{Value, json};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::mock_chain::*;
use crate::proxy::start_proxy;
use crate::validator_changes::sign_rotation;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);

fn block_thread(duration: Duration) {
    tokio::task::block_in_place(|| std::thread::sleep(duration));
}

fn pad_block_notification<const BYTE_COUNT: usize>(result: &mut Value) {
    if let Some(block) = result.get_mut("block") {
        block["padding"] = json!("0".repeat(BYTE_COUNT));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_current_endpoint_replaces_an_old_answer_although_a_lagging_one_answers_first() {
    let (chain, now) = (Chain::new(4), Timestamp::read_system_clock());
    let mut nodes = Vec::new();
    for age_seconds in [1500, 800, 0] {
        chain.set_block_time(Some(now - Duration::from_secs(age_seconds)));
        chain.commit_block(Vec::new());
        let node = chain.start_node().await;
        node.backend.behavior.lock().is_partitioned = true;
        nodes.push(node);
    }
    let delayed =
        start_proxy(nodes[2].get_endpoint(), |_| (), |_| block_thread(Duration::from_millis(30))).await;
    let config = ClientConfig {
        max_block_age: Duration::from_secs(1000),
        connect_timeout: TEST_TIMEOUT,
        request_timeout: TEST_TIMEOUT,
        ..Default::default()
    };
    let client =
        Client::new(&chain.genesis, &[nodes[0].get_endpoint(), nodes[1].get_endpoint(), delayed], config)
            .unwrap();
    let height = client.get_account(get_address(1)).await.unwrap().get_height();
    // After a failover, the second node may give the first answer, which is recent enough.
    assert!(height > Height(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_leaves_an_endpoint_that_sends_only_other_data() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(100));
    let withhold_events = |result: &mut Value| {
        pad_block_notification::<{ 600 << 10 }>(result);
        if result.get("events").is_some() {
            result.take();
        }
    };
    let padding_node = start_proxy(node.get_endpoint(), |_| (), withhold_events).await;
    let client = chain.build_client(&[padding_node, node.get_endpoint()]);
    let mut blocks = client.with_endpoint_order(&[0]).subscribe_blocks(Some(Height(1))).await.unwrap();
    blocks.receive_update().await.unwrap();
    tokio::spawn(async move { while blocks.receive_update().await.is_ok() {} });
    let mut trades = client.subscribe_market_fills(0, Some(Height(1))).await.unwrap();
    assert_eq!(
        timeout(TEST_TIMEOUT, trades.receive_update()).await.unwrap().unwrap().get_height(),
        Height(1)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backlog_of_large_notifications_ends_the_subscription_and_loses_no_update() {
    static HAS_UNSUBSCRIBED: AtomicBool = AtomicBool::new(false);
    let (chain, block_count) = (Chain::new(4), 14);
    (0..block_count).for_each(|_| _ = chain.commit_block(Vec::new()));
    let node = chain.start_node().await;
    let record_request = |request: &mut Value| {
        _ = HAS_UNSUBSCRIBED.fetch_or(request["method"] == "unsubscribeBlocks", Relaxed)
    };
    let endpoint =
        start_proxy(node.get_endpoint(), record_request, pad_block_notification::<{ 8 << 20 }>).await;
    let config =
        ClientConfig { request_timeout: TEST_TIMEOUT, resend_timeout: TEST_TIMEOUT, ..Default::default() };
    let client = Client::new(&chain.genesis, &[endpoint], config).unwrap();
    let mut blocks = client.subscribe_blocks(Some(Height(1))).await.unwrap();
    blocks.receive_update().await.unwrap();
    wait_until(async || HAS_UNSUBSCRIBED.load(Relaxed)).await;
    for expected in (2..=block_count).map(Height) {
        assert_eq!(blocks.receive_update().await.unwrap().get_height(), expected);
    }
}

#[tokio::test]
async fn a_stream_that_is_dropped_before_its_subscription_is_answered_unsubscribes() {
    static SUBSCRIBED: Notify = Notify::const_new();
    static HAS_UNSUBSCRIBED: AtomicBool = AtomicBool::new(false);
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let record_request = |request: &mut Value| match request["method"].as_str() {
        Some("subscribeBlocks") => SUBSCRIBED.notify_one(),
        Some("unsubscribeBlocks") => HAS_UNSUBSCRIBED.store(true, Relaxed),
        _ => {}
    };
    let endpoint = start_proxy(node.get_endpoint(), record_request, |_| ()).await;
    let config = ClientConfig { request_timeout: TEST_TIMEOUT, ..Default::default() };
    let client = Client::new(&chain.genesis, &[endpoint], config).unwrap();
    let mut blocks = client.subscribe_blocks(Some(Height(2))).await.unwrap();
    tokio::select! {
        () = SUBSCRIBED.notified() => drop(blocks),
        update = blocks.receive_update() => panic!("expected no update, found {update:?}"),
    }
    wait_until(async || HAS_UNSUBSCRIBED.load(Relaxed)).await;
}

#[tokio::test]
async fn a_stream_fails_after_its_timeout_however_many_endpoints_remain() {
    const ENDPOINT_COUNT: usize = 24;
    static SUBSCRIPTION_COUNT: AtomicUsize = AtomicUsize::new(0);
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let count_request = |request: &mut Value| {
        _ = SUBSCRIPTION_COUNT.fetch_add((request["method"] == "subscribeBlocks").into(), Relaxed)
    };
    let endpoint = start_proxy(node.get_endpoint(), count_request, |_| ()).await;
    let config = ClientConfig { stream_timeout: Duration::from_millis(500), ..build_fast_config() };
    let client = Client::new(&chain.genesis, &vec![endpoint; ENDPOINT_COUNT], config).unwrap();
    let mut blocks = client.subscribe_blocks(Some(Height(2))).await.unwrap();
    blocks.receive_update().await.unwrap_err();
    assert!(SUBSCRIPTION_COUNT.load(Relaxed) < ENDPOINT_COUNT);
    chain.commit_block(Vec::new());
    wait_until(async || blocks.receive_update().await.is_ok()).await;
    assert_eq!(blocks.get_next_height(), Height(3));
}

#[tokio::test]
async fn an_expiry_is_verified_although_the_first_endpoint_withholds_its_id_lists() {
    let (chain, expires_at) = (Chain::new(4), Timestamp::read_system_clock());
    for time in [expires_at - Duration::from_secs(1), expires_at] {
        chain.set_block_time(Some(time));
        chain.commit_block(Vec::new());
    }
    let node = chain.start_node().await;
    let withhold_ids = |result: &mut Value| {
        if result.get("transactionIds").is_some() {
            result.take();
        }
    };
    let endpoints = [start_proxy(node.get_endpoint(), |_| (), withhold_ids).await, node.get_endpoint()];
    // The timeout of an ID list then exceeds `expiry_timeout`.
    let config = ClientConfig { request_timeout: Duration::from_secs(4), ..Default::default() };
    let client = Client::new(&chain.genesis, &endpoints, config).unwrap();
    assert_eq!(
        client.resolve_transaction(&chain.sign_expiring_transfer(1, expires_at)).await,
        Outcome::Expired
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_history_page_may_take_longer_than_the_request_timeout() {
    let chain = Chain::new(4);
    chain.commit_block(vec![chain.sign_transfer(1)]);
    let node = chain.start_node().await;
    let direct_client = chain.build_client(&[node.get_endpoint()]);
    wait_until(async || direct_client.get_account_history(get_address(0), None, 10).await.is_ok()).await;
    let delay_page = |result: &mut Value| {
        if result.get("batches").is_some() {
            block_thread(ClientConfig::default().request_timeout * 3 / 2);
        }
    };
    let client = chain.build_client(&[start_proxy(node.get_endpoint(), |_| (), delay_page).await]);
    assert_eq!(client.get_account_history(get_address(0), None, 10).await.unwrap().value.entries.len(), 1);
}

#[tokio::test]
async fn a_change_reaches_a_validator_behind_any_number_of_refusing_endpoints() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(50));
    let invalidate_change = |request: &mut Value| {
        if request["method"] == "sendValidatorChange" {
            request["params"] = json!({});
        }
    };
    let refusing = start_proxy(node.get_endpoint(), invalidate_change, |_| ()).await;
    let client = chain.build_client(&[vec![refusing; 6], vec![node.get_endpoint()]].concat());
    let signed = sign_rotation(&chain, 4);
    assert_eq!(client.submit_validator_change(&signed).await.unwrap().change, signed.change);
}
