//! A server whose runtime is saturated, and the client's response to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{SinkExt, StreamExt};
use jonquil_client::{Client, ClientConfig, ClientError, ErrorKind};
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::protocol::encode_transaction;
use crate::proxy::RawConnection;

#[tokio::test]
async fn saturated_node_sheds_only_reads_and_the_client_then_sends_none() {
    let (chain, runtime) = (Chain::new(4), jonquil_rpc::build_runtime(1).unwrap());
    chain.commit_block(Vec::new());
    let shared_chain = chain.clone();
    let node = runtime.spawn(async move { shared_chain.start_node().await }).await.unwrap();
    let timeout = Duration::from_secs(30);
    let config = ClientConfig { request_timeout: timeout, resend_timeout: timeout, ..Default::default() };
    let client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap();
    let mut blocks = client.subscribe_blocks(None).await.unwrap();
    let count_shed_reads = || node.server.get_feed().get_status().unwrap().engine.counters["rpc_shed_reads"];

    let is_saturated = Arc::new(AtomicBool::new(true));
    let is_blocking = is_saturated.clone();
    runtime.spawn(async move {
        while is_blocking.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(200));
            tokio::task::yield_now().await;
        }
    });
    wait_until(async || {
        let results = join_all((0..100).map(|_| client.get_account(get_address(0)))).await;
        assert!(results.iter().filter(|result| result.is_ok()).count() >= 70);
        count_shed_reads() > 0
    })
    .await;
    let shed_count = count_shed_reads();
    for result in join_all((0..100).map(|_| client.get_account(get_address(0)))).await {
        let error = result.unwrap_err().get_rpc_error().cloned().unwrap();
        assert!(error.kind == ErrorKind::RateLimited && error.retry_after.is_some(), "{error}");
    }
    assert_eq!(count_shed_reads(), shed_count);

    chain.start_producing(Duration::from_millis(100));
    let height = expect_confirmed(client.submit_transaction(chain.sign_transfer(1)).await).get_height();
    while blocks.receive_update().await.unwrap().get_height() < height {}
    is_saturated.store(false, Relaxed);
    wait_until(async || client.get_account(get_address(0)).await.is_ok()).await;
    runtime.shutdown_background();
}

/// Starts a node that answers only the subscription, and returns its endpoint and its count of connections.
async fn start_late_node(is_sending: bool) -> (String, Arc<AtomicU64>) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (endpoint, connection_count) =
        (listener.local_addr().unwrap().to_string(), Arc::new(AtomicU64::new(0)));
    let counter = connection_count.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            counter.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                let mut socket = tokio_tungstenite::accept_async(stream).await.unwrap();
                while let Some(Ok(message)) = socket.next().await {
                    let call: Value = serde_json::from_slice(&message.into_data()).unwrap_or_default();
                    let reply = match call["method"].as_str() {
                        Some("subscribeConfirmations") => {
                            json!({"jsonrpc": "2.0", "id": call["id"], "result": 1})
                        }
                        _ if is_sending => json!({"jsonrpc": "2.0", "method": "other", "params": []}),
                        _ => continue,
                    };
                    let _ = socket.send(reply.to_string().into()).await;
                }
            });
        }
    });
    (endpoint, connection_count)
}

#[tokio::test]
async fn timeout_closes_only_a_silent_connection() {
    let chain = Chain::new(4);
    let count_connections = async |is_sending| {
        let (endpoint, connection_count) = start_late_node(is_sending).await;
        let config = ClientConfig { request_timeout: Duration::from_secs(1), ..Default::default() };
        let client = Client::new(&chain.genesis, &[endpoint], config).unwrap();
        let result = client.get_account(get_address(0)).await;
        assert!(matches!(result, Err(ClientError::NoResponse { .. })), "{result:?}");
        client.get_status().await.unwrap_err();
        connection_count.load(Relaxed)
    };
    assert_eq!(tokio::join!(count_connections(true), count_connections(false)), (1, 2));
}

#[tokio::test]
async fn a_scan_that_fills_the_disk_queue_does_not_delay_a_resend() {
    let chain = Chain::new(4);
    let transactions = [1, 2].map(|amount| chain.sign_transfer(amount));
    transactions.iter().for_each(|transaction| _ = chain.commit_block(vec![transaction.clone()]));
    let node = chain.start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let parameters = json!({"id": transactions[1].get_id()});
    wait_until(async || {
        connection.call_method("getTransaction", parameters.clone()).await["error"].is_null()
    })
    .await;

    node.backend.is_disk_blocked.store(true, Relaxed);
    let mut scanner = RawConnection::connect_to(&node.get_endpoint()).await;
    for id in 0..300 {
        scanner
            .send_json(json!({"jsonrpc": "2.0", "id": id, "method": "getBlock", "params": {"height": 1}}))
            .await;
    }
    assert_eq!(scanner.receive_json().await["error"]["data"]["name"], "RateLimited");
    let parameters = json!({"transaction": encode_transaction(&transactions[0])});
    assert_eq!(connection.call_method("sendTransaction", parameters).await["result"]["status"], "confirmed");
    node.backend.is_disk_blocked.store(false, Relaxed);
}
