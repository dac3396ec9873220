//! A backlog of reads at one faulty endpoint fails no read while another endpoint is healthy.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use jonquil_api::methods;
use jonquil_client::{Client, ClientConfig};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::mock_chain::*;
use crate::proxy::start_proxy;

/// Exceeds the client's reserve of retry tokens, its initial read window, and the tokens that both earn.
const BURST_READ_COUNT: usize = 3500;

/// Returns the endpoint of a TCP proxy that forwards at most 100 KB/s from `target` on each connection.
async fn start_throttling_proxy(target: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let Ok(node) = TcpStream::connect(&target).await else { continue };
            [&client, &node].iter().for_each(|stream| stream.set_nodelay(true).unwrap());
            let ((mut client_reader, mut client_writer), (mut node_reader, mut node_writer)) =
                (client.into_split(), node.into_split());
            tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut node_writer).await });
            tokio::spawn(async move {
                let mut buffer = [0; 1000];
                while let Ok(length @ 1..) = node_reader.read(&mut buffer).await
                    && client_writer.write_all(&buffer[..length]).await.is_ok()
                {
                    sleep(Duration::from_micros(10 * length as u64)).await;
                }
            });
        }
    });
    endpoint
}

/// The router compares the nodes of one region by their lag, which would move the route before any read times out.
fn rewrite_region(result: &mut Value) {
    if let Some(region) = result.get_mut("region") {
        *region = "other".into();
    }
}

/// Opens the first connection with a view of its own, so that a slow handshake causes no failover.
async fn connect_client(chain: &Chain, endpoints: &[String], config: ClientConfig) -> Client {
    let client = Client::new(&chain.genesis, endpoints, config).unwrap();
    client.with_endpoint_order(&[0]).get_account(get_address(1)).await.unwrap();
    client
}

async fn check_burst(chain: &Chain, faulty_endpoint: String, node: &Node) {
    let endpoints = [faulty_endpoint, node.get_endpoint(), node.get_endpoint(), node.get_endpoint()];
    let config = ClientConfig { request_timeout: Duration::from_secs(4), ..Default::default() };
    let client = connect_client(chain, &endpoints, config).await;
    // The window fills gradually, so that the probes stay prompt.
    let run_read = |index: usize| {
        let client = client.clone();
        tokio::spawn(async move {
            sleep(Duration::from_millis(2 * index.min(400) as u64)).await;
            client.get_account(get_address(1)).await
        })
    };
    let results = join_all((0..BURST_READ_COUNT).map(run_read)).await;
    let errors = Vec::from_iter(results.into_iter().filter_map(|result| result.unwrap().err()));
    assert!(errors.is_empty(), "{} reads failed, the first with {}", errors.len(), errors[0]);
}

#[tokio::test]
async fn overflow_at_a_slow_link_does_not_exhaust_the_retry_budget() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(200));
    let endpoint = start_proxy(node.get_endpoint(), |_| (), rewrite_region).await;
    check_burst(&chain, start_throttling_proxy(endpoint).await, &node).await;
}

#[tokio::test]
async fn endpoint_that_answers_only_probes_does_not_exhaust_the_retry_budget() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(200));
    // The first 64 reads are answered, so that each withheld one follows a backlog.
    let answer_count = AtomicUsize::new(0);
    let drop_account = move |result: &mut Value| {
        rewrite_region(result);
        if result.get("proof").is_some()
            && result.get("blockId").is_none()
            && answer_count.fetch_add(1, Relaxed) >= 64
        {
            result.take();
        }
    };
    let endpoint = start_proxy(node.get_endpoint(), |_| (), drop_account).await;
    check_burst(&chain, endpoint, &node).await;
}

#[tokio::test]
async fn route_leaves_a_draining_endpoint_when_another_answers_promptly() {
    static SLOW_READ_COUNT: AtomicUsize = AtomicUsize::new(0);
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(200));
    let count_read = |request: &mut Value| {
        SLOW_READ_COUNT.fetch_add((request["method"] == methods::GET_ACCOUNT).into(), Relaxed);
    };
    let endpoint =
        start_throttling_proxy(start_proxy(node.get_endpoint(), count_read, rewrite_region).await).await;
    let client = connect_client(&chain, &[endpoint, node.get_endpoint()], Default::default()).await;
    let mut reads = Vec::new();
    // The load exceeds the capacity of the slow link, and continues until 200 consecutive reads avoid it and its queue.
    wait_until(async || {
        let (previous_count, mut has_backlog) = (SLOW_READ_COUNT.load(Relaxed), false);
        for _ in 0..200 {
            let client = client.clone();
            reads.push(tokio::spawn(async move { client.get_account(get_address(1)).await }));
            sleep(Duration::from_millis(1)).await;
            has_backlog |= reads.iter().rev().nth(50).is_some_and(|read| !read.is_finished());
        }
        SLOW_READ_COUNT.load(Relaxed) == previous_count && !has_backlog
    })
    .await;
    for result in join_all(reads).await {
        result.unwrap().unwrap();
    }
}
