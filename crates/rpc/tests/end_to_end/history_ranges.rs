//! The height at a time, and histories with bounds.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use jonquil_client::{BlockDetail, Client, ClientConfig, ClientError, HistoryRange};
use jonquil_types::{Height, Timestamp};
use serde_json::json;

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};

const ENTRY_HEIGHTS: [u64; 7] = [19, 12, 11, 11, 4, 3, 3];

/// Block `n` has the time `100 * n`.
fn build_chain() -> Arc<Chain> {
    let chain = Chain::new(1);
    for height in 1..=20 {
        chain.set_block_time(Some(Timestamp(100 * height)));
        let nonces = (1..).zip(ENTRY_HEIGHTS).filter(|entry| entry.1 == height);
        chain.commit_block(
            nonces.map(|(nonce, _)| chain.sign_expiring_transfer(nonce, Timestamp(5000))).collect(),
        );
    }
    chain
}

async fn list_heights(client: &Client, range: HistoryRange) -> Result<Vec<u64>, ClientError> {
    let (mut heights, mut cursor) = (Vec::new(), None);
    loop {
        let page = client.get_account_history_in_range(get_address(1), range, cursor, 3).await?.value;
        heights.extend(page.entries.iter().map(|entry| entry.get_position().height.0));
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(heights);
        }
    }
}

#[tokio::test]
async fn range_by_height_or_time_has_exactly_its_entries() {
    let chain = build_chain();
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    for (time, expected) in [(0, 0), (99, 0), (100, 1), (1199, 11), (1200, 12), (2000, 20), (u64::MAX, 20)] {
        assert_eq!(client.get_height_at_time(Timestamp(time)).await.unwrap().value, Height(expected));
    }
    for (first, last) in [(0, 2), (3, 3), (4, 11), (5, 10), (1, 18), (12, 30), (20, 30), (25, 30), (12, 4)] {
        let expected =
            Vec::from_iter(ENTRY_HEIGHTS.into_iter().filter(|height| (first..=last).contains(height)));
        let (from_time, to_time) = (Some(Timestamp(100 * first)), Some(Timestamp(100 * last)));
        for range in [
            HistoryRange {
                from_height: Some(Height(first)),
                to_height: Some(Height(last)),
                ..Default::default()
            },
            HistoryRange { from_time, to_time, ..Default::default() },
        ] {
            assert_eq!(list_heights(&client, range).await.unwrap(), expected, "{range:?}");
        }
        let parameters =
            json!({"address": get_address(1), "fromTime": from_time, "toTime": to_time, "limit": 1});
        let result = connection.call_until_admitted("getAccountHistory", parameters).await["result"].take();
        let result: jonquil_api::HistoryResult = serde_json::from_value(result).unwrap();
        assert_eq!(
            result.batches.first().map(|batch| batch.confirmations.height.0),
            expected.first().copied()
        );
        assert_eq!(result.next_cursor.map(|cursor| cursor.height.0), expected.get(1).copied());
    }
}

#[tokio::test]
async fn range_by_time_is_exact_if_blocks_commit_after_its_conversion() {
    let chain = build_chain();
    let node = chain.start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let old_block = connection.call_until_admitted("getBlock", json!({"height": 2})).await["result"].take();
    for (first, last) in
        [(3, 30), (4, 30), (5, 30), (12, 30), (20, 30), (0, 2), (0, 3), (0, 18), (4, 11), (5, 10), (12, 4)]
    {
        // The node is at height 2 until it serves a page.
        let (old_block, has_served_page) = (old_block.clone(), AtomicBool::new(false));
        let delay_blocks = move |result: &mut serde_json::Value| {
            has_served_page.fetch_or(result.get("batches").is_some(), Ordering::Relaxed);
            if result.get("nextBlock").is_some() && !has_served_page.load(Ordering::Relaxed) {
                *result = json!({"height": 2, "block": old_block, "nextBlock": null});
            }
        };
        let client = chain.build_client(&[start_proxy(node.get_endpoint(), |_| {}, delay_blocks).await]);
        let (from_time, to_time) = (Some(Timestamp(100 * first)), Some(Timestamp(100 * last)));
        let range = HistoryRange { from_time, to_time, ..Default::default() };
        let expected =
            Vec::from_iter(ENTRY_HEIGHTS.into_iter().filter(|height| (first..=last).contains(height)));
        assert_eq!(list_heights(&client, range).await.unwrap(), expected, "{range:?}");
    }
}

#[tokio::test]
async fn cursor_above_the_range_gives_no_entry_outside_it() {
    let chain = build_chain();
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    let cursor = client.get_account_history(get_address(1), None, 1).await.unwrap().value.next_cursor;
    for range in [
        HistoryRange { to_height: Some(Height(4)), ..Default::default() },
        HistoryRange { to_time: Some(Timestamp(400)), ..Default::default() },
    ] {
        let page =
            client.get_account_history_in_range(get_address(1), range, cursor, 10).await.unwrap().value;
        assert_eq!(Vec::from_iter(page.entries.iter().map(|entry| entry.get_position().height.0)), [4, 3, 3]);
    }
}

#[tokio::test]
async fn answer_for_another_bound_is_rejected() {
    let chain = build_chain();
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let build_requests =
        |height: u64| [json!({"address": get_address(1), "toHeight": height}), json!({"time": 100 * height})];
    for answered_height in [0, 4, 11, 12, 20] {
        let ([page_request, time_request], [other_page, other_time]) =
            (build_requests(11), build_requests(answered_height));
        let page = connection.call_method("getAccountHistory", other_page).await["result"].take();
        let verdict = client.get_verifier().verify_history(
            &serde_json::from_value(page_request).unwrap(),
            &serde_json::from_value(page).unwrap(),
        );
        assert_eq!(verdict.is_ok(), answered_height == 11);
        let result = connection.call_method("getHeightAtTime", other_time).await["result"].take();
        let verdict = client.get_verifier().verify_height_at_time(
            serde_json::from_value(time_request).unwrap(),
            serde_json::from_value(result).unwrap(),
        );
        assert_eq!(verdict.is_ok(), answered_height == 11);
    }
}

#[tokio::test]
async fn time_before_the_stored_blocks_is_pruned() {
    let chain = build_chain();
    chain.set_first_stored_height(Height(10));
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    assert_eq!(client.get_height_at_time(Timestamp(1000)).await.unwrap().value, Height(10));
    assert!(
        client.get_height_at_time(Timestamp(999)).await.unwrap_err().to_string().contains("HistoryPruned")
    );
}

#[tokio::test]
async fn height_at_a_past_time_waits_for_a_node_that_lags() {
    let (chain, time) = (Chain::new(1), Timestamp::read_system_clock());
    let commit_block = |chain: &Chain, time| {
        chain.set_block_time(Some(time));
        chain.commit_block(Vec::new())
    };
    commit_block(&chain, time - Duration::from_secs(2));
    let (node, answer_count, proxy_chain) = (chain.start_node().await, AtomicUsize::new(0), chain.clone());
    let commit_after_fourth_answer = move |result: &mut serde_json::Value| {
        if result.get("block").is_some() && answer_count.fetch_add(1, Ordering::Relaxed) == 3 {
            commit_block(&proxy_chain, time - Duration::from_micros(1));
            commit_block(&proxy_chain, time + Duration::from_micros(1));
        }
    };
    let endpoint = start_proxy(node.get_endpoint(), |_| (), commit_after_fourth_answer).await;
    let config = ClientConfig { max_block_age: Duration::from_secs(3600), ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[endpoint], config).unwrap();
    assert_eq!(client.get_height_at_time(time + Duration::from_secs(3600)).await.unwrap().value, Height(1));
    assert_eq!(client.get_height_at_time(time).await.unwrap().value, Height(2));
}

#[tokio::test]
async fn history_leaves_a_node_that_is_slow_to_serve_its_pages() {
    let chain = build_chain();
    let (slow, fast) = (chain.start_node().await, chain.start_node().await);
    let reduce_limit = |request: &mut serde_json::Value| {
        if request["method"] == "getAccountHistory" {
            request["params"]["limit"] = json!(1);
        }
    };
    let page_count = Arc::new(AtomicUsize::new(0));
    let proxy_page_count = page_count.clone();
    // Each page is far within its timeout, and two exceed `request_timeout`.
    let delay_page = move |result: &mut serde_json::Value| {
        if result.get("nextCursor").is_some() && proxy_page_count.fetch_add(1, Ordering::Relaxed) > 0 {
            std::thread::sleep(ClientConfig::default().request_timeout * 3 / 5);
        }
    };
    let endpoints = [start_proxy(slow.get_endpoint(), reduce_limit, delay_page).await, fast.get_endpoint()];
    let config = ClientConfig { max_block_age: Duration::from_secs(1 << 40), ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &endpoints, config).unwrap();
    assert_eq!(list_heights(&client, HistoryRange::default()).await.unwrap(), ENTRY_HEIGHTS);
    assert!(page_count.load(Ordering::Relaxed) <= 3, "the slow node has served {page_count:?} pages");
}

#[tokio::test]
async fn range_is_complete_although_the_first_node_is_slightly_behind_its_end() {
    for is_by_time in [false, true] {
        let chain = Chain::new(4);
        chain.commit_block(Vec::new());
        let (lagging_node, node) = (chain.start_node().await, chain.start_node().await);
        lagging_node.backend.behavior.lock().is_partitioned = true;
        let (transaction, time) = (chain.sign_transfer(1), Timestamp::read_system_clock());
        chain.set_block_time(Some(time));
        let height = chain.commit_block(vec![transaction]);
        let range = match is_by_time {
            true => HistoryRange { to_time: Some(time), ..Default::default() },
            false => HistoryRange { to_height: Some(height), ..Default::default() },
        };
        let client = chain.build_client(&[lagging_node.get_endpoint(), node.get_endpoint()]);
        assert_eq!(list_heights(&client, range).await.unwrap(), [height.0], "{range:?}");
        let future_range = HistoryRange { to_height: Some(height + 1000), ..Default::default() };
        assert_eq!(list_heights(&client, future_range).await.unwrap(), [height.0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn range_waits_for_a_distant_node_although_the_local_clock_is_behind_the_first_node() {
    let (chain, time) = (Chain::new(4), Timestamp::read_system_clock() + Duration::from_secs(60));
    chain.set_block_time(Some(time));
    chain.commit_block(Vec::new());
    let (lagging_node, node) = (chain.start_node().await, chain.start_node().await);
    lagging_node.backend.behavior.lock().is_partitioned = true;
    chain.set_block_time(Some(time + Duration::from_secs(8)));
    let height = chain.commit_block(Vec::new());
    let delay_result =
        |_: &mut _| tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(400)));
    let endpoints =
        [lagging_node.get_endpoint(), start_proxy(node.get_endpoint(), |_| {}, delay_result).await];
    let timeout = Duration::from_secs(60);
    let config = ClientConfig { connect_timeout: timeout, request_timeout: timeout, ..Default::default() };
    let client = Client::new(&chain.genesis, &endpoints, config).unwrap();
    let header = client.fetch_newest_header(|header| header.get_height() >= height).await.unwrap();
    assert_eq!(header.unwrap().get_height(), height);
}

#[tokio::test]
async fn range_whose_end_commits_during_the_call_waits_for_no_silent_node() {
    assert_no_wait_for_silent_node(5, 200).await;
}

/// Known issue: only the silent node could show that the other one is behind the end of the range.
#[tokio::test]
#[should_panic(expected = "still waits after")]
async fn range_with_a_far_future_end_waits_for_no_silent_node() {
    assert_no_wait_for_silent_node(1_000_000, 20).await;
}

/// Reads a range that ends `block_count` blocks ahead, and one that ends at the present time.
async fn assert_no_wait_for_silent_node(block_count: u64, max_wait_block_count: u64) {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let timeout = Duration::from_secs(3600);
    let config = ClientConfig { connect_timeout: timeout, request_timeout: timeout, ..build_fast_config() };
    let endpoints = [node.get_endpoint(), silent.local_addr().unwrap().to_string()];
    let client = Client::new(&chain.genesis, &endpoints, config).unwrap();
    for is_by_time in [false, true] {
        let (height, time) = (chain.commit_block(Vec::new()), Timestamp::read_system_clock());
        let range = match is_by_time {
            true => HistoryRange { to_time: Some(time), ..Default::default() },
            false => HistoryRange { to_height: Some(height + block_count), ..Default::default() },
        };
        let commit_blocks = async {
            for _ in 0..max_wait_block_count {
                tokio::time::sleep(Duration::from_millis(100)).await;
                chain.set_block_time(Some(Timestamp::read_system_clock()));
                chain.commit_block(Vec::new());
            }
        };
        tokio::select! {
            page = client.get_account_history_in_range(get_address(1), range, None, 3) => {
                assert!(page.unwrap().header.header.time >= time, "{range:?}");
            }
            () = commit_blocks => panic!("the read of {range:?} still waits after {max_wait_block_count} blocks"),
        }
    }
}

#[tokio::test]
async fn height_at_a_past_time_that_does_not_become_final_is_tracked_as_outdated() {
    let chain = Chain::new(1);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let timeout = Duration::from_secs(3600);
    let config = ClientConfig { max_block_age: timeout, request_timeout: timeout, ..build_fast_config() };
    let client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap().with_read_tracking();
    let time = client.get_block(None, BlockDetail::Header).await.unwrap().header.header.time;
    let time = time + Duration::from_micros(1);
    wait_until(async || time <= Timestamp::read_system_clock()).await;
    let skip_finality_wait = async {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(16)).await;
        tokio::time::resume();
    };
    let (answer, ()) = tokio::join!(biased; client.get_height_at_time(time), skip_finality_wait);
    assert_eq!(client.take_outdated_header(), Some(answer.unwrap().header));
}
