//! Lag, views and faulty nodes do not multiply the calls or the certificates of a client.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use jonquil_api::Base64;
use jonquil_client::{Client, ClientConfig};
use jonquil_exchange::Side;
use jonquil_types::{Height, NodePhase, Timestamp};
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};

fn get_detaching_endpoint(node: &Node) -> String {
    format!("{}/?certificatesOnce=true", node.get_endpoint())
}

fn is_detached_header(message: &Value) -> bool {
    message.as_object().is_some_and(|it| it.len() == 2 && it.contains_key("certifiedHeader"))
}

/// Returns the endpoint of a proxy, and its count of the results and notifications that match.
async fn start_counting_proxy(target: String, matches: fn(&Value) -> bool) -> (String, Arc<AtomicUsize>) {
    let count = Arc::new(AtomicUsize::new(0));
    let counter = count.clone();
    (
        start_proxy(target, |_| (), move |result| _ = counter.fetch_add(matches(result).into(), Relaxed))
            .await,
        count,
    )
}

#[tokio::test]
async fn concurrent_reads_of_a_new_height_get_one_certificate() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let has_header = |result: &Value| result.get("certifiedHeader").is_some();
    let (endpoint, header_count) = start_counting_proxy(get_detaching_endpoint(&node), has_header).await;
    let client = chain.build_client(&[endpoint]);
    for expected in 1..=3 {
        let height = chain.commit_block(Vec::new());
        for account in join_all((0..100).map(|_| client.get_account(get_address(1)))).await {
            assert_eq!(account.unwrap().get_height(), height);
        }
        assert_eq!(header_count.load(Relaxed), expected);
    }
}

#[tokio::test]
async fn concurrent_reads_of_books_get_their_own_depth_and_height() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    for price in 1..=3 {
        chain.commit_block(vec![crate::streams::sign_order(&chain, 0, price, Side::Sell, price)]);
        let depths = Vec::from_iter((0..300).map(|index| 1 + index % 3));
        for (book, depth) in join_all(depths.iter().map(|depth| client.get_order_book(0, *depth)))
            .await
            .into_iter()
            .zip(&depths)
        {
            assert_eq!(book.unwrap().value.asks.len() as u64, price.min((*depth).into()));
        }
    }
}

#[tokio::test]
async fn missing_certificate_is_fetched_once_and_a_forged_one_is_refused() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let fetch_count = Arc::new(AtomicUsize::new(0));
    let counter = fetch_count.clone();
    let damage_headers = move |message: &mut Value| {
        counter.fetch_add(message.get("blockId").is_some().into(), Relaxed);
        match message["height"].as_u64().filter(|_| is_detached_header(message)) {
            Some(2) => _ = message.take(),
            Some(3) => message["certifiedHeader"] = json!("AAAA"),
            _ => {}
        }
    };
    let client =
        chain.build_client(&[start_proxy(get_detaching_endpoint(&node), |_| (), damage_headers).await]);
    for expected in [0, 1] {
        let height = chain.commit_block(Vec::new());
        for account in join_all((0..20).map(|_| client.get_account(get_address(1)))).await {
            assert_eq!(account.unwrap().get_height(), height);
        }
        assert_eq!(fetch_count.load(Relaxed), expected);
    }
    chain.commit_block(Vec::new());
    // The answer is refused, so the read continues with a probe on a new connection, which has the true header.
    assert_eq!(client.get_account(get_address(1)).await.unwrap().get_height(), Height(3));
    assert_eq!(fetch_count.load(Relaxed), 2);
}

#[tokio::test]
async fn client_with_many_views_gets_two_streams_of_certificates() {
    const VIEW_COUNT: usize = 8;
    static LIGHT_COUNT: AtomicUsize = AtomicUsize::new(0);
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(40));
    let count_light_watch =
        |request: &mut Value| _ = LIGHT_COUNT.fetch_add((request["params"]["light"] == true).into(), Relaxed);
    let endpoint = start_proxy(get_detaching_endpoint(&node), count_light_watch, |_| ()).await;
    let client = chain.build_client(&vec![endpoint; VIEW_COUNT]);
    let views = Vec::from_iter(
        (0..VIEW_COUNT).map(|index| client.with_endpoint_order(&[index, (index + 1) % VIEW_COUNT])),
    );
    let use_view = async |(index, view): (usize, &Client)| {
        let transaction = chain.build_signer(index as u64).sign_operation(build_transfer(1), &[]).unwrap();
        let height = expect_confirmed(view.submit_transaction(transaction).await).get_height();
        assert!(view.get_account(get_address(1)).await.unwrap().get_height() >= height);
    };
    // Submissions and reads continue through a second round of light watches.
    wait_until(async || {
        join_all(views.iter().enumerate().map(use_view)).await;
        LIGHT_COUNT.load(Relaxed) >= 2 * (VIEW_COUNT - 2)
    })
    .await;
}

#[tokio::test]
async fn views_share_the_poll_of_a_stall_which_repeats_no_certificate() {
    const VIEW_COUNT: usize = 12;
    let chain = Chain::new(4);
    chain.set_block_time(Some(Timestamp::read_system_clock() - Duration::from_secs(3600)));
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let is_block = |result: &Value| result.get("blockId").is_some();
    let (inner, block_count) = start_counting_proxy(node.get_endpoint(), is_block).await;
    let (endpoint, header_count) = start_counting_proxy(inner, |result| {
        result.get("blockId").and(result.get("certifiedHeader")).is_some()
    })
    .await;
    let config = ClientConfig { max_block_age: Duration::from_secs(600), ..Default::default() };
    let client = Client::new(&chain.genesis, &vec![endpoint; VIEW_COUNT], config).unwrap();
    client.with_endpoint_order(&[0]).get_block(Some(Height(1)), Default::default()).await.unwrap();
    for first in 0..VIEW_COUNT {
        let order = Vec::from_iter((0..VIEW_COUNT).map(|index| (first + index) % VIEW_COUNT));
        client.with_endpoint_order(&order).get_account(get_address(1)).await.unwrap();
    }
    // Each endpoint also gets the probes of the router and of a search for backends.
    assert!(block_count.load(Relaxed) < VIEW_COUNT * VIEW_COUNT, "{block_count:?} blocks");
    assert_eq!(header_count.load(Relaxed), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_answer_counts_and_is_not_requested_again() {
    static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let count_call =
        |request: &mut Value| _ = CALL_COUNT.fetch_add((request["method"] == "getAccount").into(), Relaxed);
    // The certificate passes, which shows that the node is sending.
    let delay_answer = |result: &mut Value| {
        if result.get("proof").is_some() {
            tokio::task::block_in_place(|| {
                std::thread::sleep(ClientConfig::default().request_timeout * 3 / 2)
            });
        }
    };
    let client =
        chain.build_client(&[start_proxy(get_detaching_endpoint(&node), count_call, delay_answer).await]);
    client.get_account(get_address(1)).await.unwrap();
    assert_eq!(CALL_COUNT.load(Relaxed), 1);
}

#[tokio::test]
async fn endpoint_that_refuses_every_read_fails_none() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let invalidate_read = |request: &mut Value| {
        if request["method"] == "getAccount" {
            request["params"] = json!({});
        }
    };
    let client = chain.build_client(&[
        start_proxy(node.get_endpoint(), invalidate_read, |_| ()).await,
        node.get_endpoint(),
    ]);
    // These are twice as many as the reserve of retries.
    for _ in 0..256 {
        join_all((0..16).map(|_| client.get_account(get_address(1))))
            .await
            .into_iter()
            .for_each(|it| _ = it.unwrap());
    }
}

#[tokio::test]
async fn node_that_falls_behind_ends_its_waits_and_loses_its_client() {
    static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
    let chain = Chain::new(4);
    chain.set_block_time(Some(Timestamp::read_system_clock() - Duration::from_secs(2)));
    chain.commit_block(Vec::new());
    let (behind, current) = (chain.start_node().await, chain.start_node().await);
    behind.backend.behavior.lock().is_partitioned = true;
    chain.set_block_time(None);
    let height = chain.commit_block(Vec::new());

    let mut connection = RawConnection::connect_to(&behind.get_endpoint()).await;
    let parameters =
        json!({"transaction": Base64::from_bytes(chain.sign_transfer(1).as_bytes()), "timeoutMs": 60_000});
    let fall_behind = async {
        wait_until(async || !behind.backend.submitted_ids.lock().is_empty()).await;
        behind.backend.behavior.lock().phase = NodePhase::Syncing;
    };
    let (response, ()) =
        tokio::join!(connection.call_method("sendTransactionAndWait", parameters), fall_behind);
    assert_eq!(response["result"]["status"], "pending");
    // A read that waited for the height would never end on the stopped clock.
    let read = connection.call_method("getParameters", json!({"minHeight": height}));
    assert_eq!(run_with_stopped_clock(read).await["error"]["data"]["name"], "NodeBehind");

    let count_call =
        |request: &mut Value| _ = CALL_COUNT.fetch_add((request["method"] == "getAccount").into(), Relaxed);
    let client = chain.build_client(&[
        start_proxy(behind.get_endpoint(), count_call, |_| ()).await,
        current.get_endpoint(),
    ]);
    client.with_endpoint_order(&[1]).get_account(get_address(1)).await.unwrap();
    for _ in 0..5 {
        assert_eq!(client.get_account(get_address(1)).await.unwrap().get_height(), height);
    }
    assert!(CALL_COUNT.load(Relaxed) <= 2, "{CALL_COUNT:?} reads went to the node that is behind");
}
