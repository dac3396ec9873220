//! A backlog of reads at one faulty endpoint fails no read while another endpoint is healthy.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use jonquil_client::{Client, ClientConfig};
use serde_json::Value;

use crate::mock_chain::*;
use crate::proxy::start_proxy;

/// Long enough that a busy machine makes no answer of the healthy endpoint late.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(12);
/// Exceeds the client's reserve of retry tokens, its initial read window, and the tokens that both earn.
const BURST_READ_COUNT: usize = 3500;
/// A read follows a backlog if at least this many others are in flight.
const MIN_WINDOW_SIZE: usize = 16;

/// The first endpoint answers all probes, but only `answer_count` account reads. The second is healthy.
/// Also returns the number of account reads that have reached the first.
async fn connect_client(chain: &Chain, node: &Node, answer_count: usize) -> (Client, Arc<AtomicUsize>) {
    let read_count = Arc::new(AtomicUsize::new(0));
    let proxy_read_count = read_count.clone();
    let rewrite_result = move |result: &mut Value| {
        // The router compares the nodes of one region by their lag, which could move the route before a timeout.
        if let Some(region) = result.get_mut("region") {
            *region = "other".into();
        }
        // The notification of a block has a proof too.
        let is_account = result.get("proof").is_some() && result.get("transactions").is_none();
        // One more is answered for the read that opens the connection.
        if is_account && proxy_read_count.fetch_add(1, Relaxed) > answer_count {
            result.take();
        }
    };
    let endpoints = [start_proxy(node.get_endpoint(), |_| (), rewrite_result).await, node.get_endpoint()];
    let config = ClientConfig { request_timeout: REQUEST_TIMEOUT, ..Default::default() };
    let client = Client::new(&chain.genesis, &endpoints, config).unwrap();
    // Each connection is opened with a route of its own, so that a slow handshake causes no failover.
    for index in 0..endpoints.len() {
        client.with_endpoint_order(&[index]).get_account(get_address(1)).await.unwrap();
    }
    (client, read_count)
}

#[tokio::test]
async fn window_overflow_does_not_exhaust_the_retry_budget() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(200));
    let (client, _) = connect_client(&chain, &node, 0).await;
    let spawn_read = |_| {
        let client = client.clone();
        tokio::spawn(async move { client.get_account(get_address(1)).await })
    };
    // All reads enter the queue of the first endpoint, and time out there before the router can move the route.
    let reads = run_with_stopped_clock(async {
        let reads = Vec::from_iter((0..BURST_READ_COUNT).map(spawn_read));
        tokio::spawn(async {}).await.unwrap();
        tokio::time::advance(REQUEST_TIMEOUT + Duration::from_millis(10)).await;
        reads
    })
    .await;
    let errors = Vec::from_iter(join_all(reads).await.into_iter().filter_map(|result| result.unwrap().err()));
    assert!(errors.is_empty(), "{} reads failed, the first with {}", errors.len(), errors[0]);
}

#[tokio::test]
async fn prompt_answer_of_another_endpoint_suspends_the_backlogged_one() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(200));
    // Each withheld read follows a backlog, so its timeout alone suspends nothing.
    let (client, read_count) = connect_client(&chain, &node, MIN_WINDOW_SIZE + 4).await;
    let mut reads = Vec::from_iter((0..28).map(|_| Box::pin(client.get_account(get_address(1)))));
    for _ in 0..=MIN_WINDOW_SIZE + 4 {
        let (result, _, pending_reads) = select_all(reads).await;
        result.unwrap();
        reads = pending_reads;
    }
    // The second endpoint has just answered the first withheld read.
    let expected_read_count = read_count.load(Relaxed);
    client.get_account(get_address(1)).await.unwrap();
    assert_eq!(read_count.load(Relaxed), expected_read_count, "a read has reached the backlogged endpoint");
}
