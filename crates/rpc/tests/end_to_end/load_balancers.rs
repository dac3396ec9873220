//! A client whose endpoints are load balancers, and nodes that shut down behind one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use jonquil_api::Base64;
use jonquil_client::{BlockDetail, Client, ErrorKind, Outcome};
use jonquil_types::{Height, NodePhase, Timestamp};
use parking_lot::Mutex;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep};
use tokio_tungstenite::tungstenite::Message;

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};

const BLOCK_INTERVAL: Duration = Duration::from_millis(50);

/// Forwards each connection to the next backend in turn, without health checks or retries.
struct Balancer {
    endpoint: String,
    backends: Mutex<Vec<String>>,
    connection_count: AtomicUsize,
}

async fn start_balancer(backends: Vec<String>) -> Arc<Balancer> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string();
    let balancer = Arc::new(Balancer { endpoint, backends: backends.into(), connection_count: 0.into() });
    let shared = balancer.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let backends = shared.backends.lock();
            let backend = backends[shared.connection_count.fetch_add(1, Relaxed) % backends.len()].clone();
            tokio::spawn(async move {
                match TcpStream::connect(backend).await {
                    Ok(mut node) => _ = copy_bidirectional(&mut client, &mut node).await,
                    Err(_) => _ = client.write_all(b"HTTP/1.1 502 Bad Gateway\r\n\r\n").await,
                }
            });
        }
    });
    balancer
}

/// Two nodes behind a balancer, and a client that is connected to the first. The only block is an hour old.
struct Deployment {
    chain: Arc<Chain>,
    nodes: [Node; 2],
    balancer: Arc<Balancer>,
    client: Client,
}

async fn start_deployment() -> Deployment {
    let chain = Chain::new(4);
    chain.set_block_time(Some(Timestamp::read_system_clock() - Duration::from_secs(3600)));
    chain.commit_block(Vec::new());
    chain.set_block_time(None);
    let nodes = [chain.start_node().await, chain.start_node().await];
    let balancer = start_balancer(nodes.iter().map(Node::get_endpoint).collect()).await;
    let client = chain.build_client(std::slice::from_ref(&balancer.endpoint));
    client.get_block(Some(Height(1)), BlockDetail::Header).await.unwrap();
    Deployment { chain, nodes, balancer, client }
}

fn isolate_node(node: &Node, phase: NodePhase) {
    let mut behavior = node.backend.behavior.lock();
    (behavior.is_partitioned, behavior.drops_submissions, behavior.phase) = (true, true, phase);
}

#[tokio::test]
async fn submission_leaves_a_backend_that_is_stalled_or_behind() {
    for phase in [NodePhase::Stalled, NodePhase::Syncing, NodePhase::Recovering] {
        let Deployment { chain, nodes, client, .. } = start_deployment().await;
        isolate_node(&nodes[0], phase);
        nodes[0].backend.behavior.lock().refusal = jonquil_submission::Refusal::from_phase(phase);
        chain.start_producing(BLOCK_INTERVAL);
        let transaction = chain.sign_transfer(1);
        expect_confirmed(client.submit_transaction(transaction.clone()).await);
        assert_eq!(chain.count_inclusions(&transaction), 1);
    }
}

#[tokio::test]
async fn accepted_submission_leaves_a_backend_that_then_stalls() {
    let Deployment { chain, nodes, client, .. } = start_deployment().await;
    chain.start_producing(BLOCK_INTERVAL);
    expect_confirmed(client.submit_transaction(chain.sign_transfer(1)).await);
    isolate_node(&nodes[0], NodePhase::Active);
    let transaction = chain.sign_transfer(2);
    let outcome = client.submit_transaction(transaction.clone());
    wait_until(async || nodes[0].backend.submitted_ids.lock().contains(&transaction.get_id())).await;
    isolate_node(&nodes[0], NodePhase::Stalled);
    expect_confirmed(outcome.await);
}

#[tokio::test]
async fn read_leaves_an_outdated_backend_whatever_phase_it_claims() {
    for phase in [NodePhase::Stalled, NodePhase::Syncing, NodePhase::Active] {
        let Deployment { chain, nodes, client, .. } = start_deployment().await;
        isolate_node(&nodes[0], phase);
        let [.., height] = [(); 50].map(|()| chain.commit_block(Vec::new()));
        assert_eq!(client.get_account(get_address(1)).await.unwrap().get_height(), height);
    }
}

#[tokio::test]
async fn call_is_repeated_if_its_node_recovers_during_the_search() {
    for is_read in [true, false] {
        let Deployment { chain, nodes: [node, _], .. } = start_deployment().await;
        chain.start_producing(BLOCK_INTERVAL);
        node.backend.behavior.lock().phase = NodePhase::Recovering;
        let (backend, handshake_count) = (node.backend.clone(), AtomicUsize::new(0));
        // The result of `subscribeConfirmations` is a number.
        let recover_at_first_trial = move |result: &mut serde_json::Value| {
            if result.is_number() && handshake_count.fetch_add(1, Relaxed) == 1 {
                backend.behavior.lock().phase = NodePhase::Active;
            }
        };
        let client =
            chain.build_client(&[start_proxy(node.get_endpoint(), |_| (), recover_at_first_trial).await]);
        if is_read {
            client.get_account(get_address(1)).await.unwrap();
        } else {
            expect_confirmed(client.submit_transaction(chain.sign_transfer(1)).await);
        }
    }
}

#[tokio::test]
async fn stream_leaves_a_stalled_backend_without_a_gap() {
    let Deployment { chain, nodes, client, .. } = start_deployment().await;
    let mut blocks = client.subscribe_blocks(Some(Height(1))).await.unwrap();
    blocks.receive_update().await.unwrap();
    isolate_node(&nodes[0], NodePhase::Stalled);
    chain.start_producing(BLOCK_INTERVAL);
    for expected in (2..10).map(Height) {
        assert_eq!(blocks.receive_update().await.unwrap().get_height(), expected);
    }
}

#[tokio::test]
async fn stall_of_every_backend_is_reported_and_causes_few_connections() {
    let Deployment { chain, nodes, balancer, client } = start_deployment().await;
    nodes.iter().for_each(|node| isolate_node(node, NodePhase::Stalled));
    let started_at = Instant::now();
    while started_at.elapsed() < Duration::from_secs(3) {
        let Outcome::Refused(error) = client.submit_transaction(chain.sign_transfer(1)).await else {
            panic!("expected a refusal");
        };
        assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::ChainStalled);
        let account = client.get_account(get_address(1)).await.unwrap();
        assert!(client.is_outdated(&account.header));
    }
    // The pause after a search of three connections doubles from 0.5 s.
    let max_search_count = 1 + (1 + started_at.elapsed().as_millis() / 500).ilog2() as usize;
    let connection_count = balancer.connection_count.load(Relaxed);
    assert!((4..=1 + 3 * max_search_count).contains(&connection_count), "{connection_count} connections");
}

#[tokio::test]
async fn read_leaves_a_backend_that_freezes() {
    let chain = Chain::new(4);
    chain.start_producing(BLOCK_INTERVAL);
    let (node, is_frozen) = (chain.start_node().await, Arc::new(AtomicBool::new(false)));
    let proxy_is_frozen = is_frozen.clone();
    let drop_result = move |result: &mut serde_json::Value| {
        if proxy_is_frozen.load(Relaxed) {
            result.take();
        }
    };
    let balancer = start_balancer(vec![start_proxy(node.get_endpoint(), |_| {}, drop_result).await]).await;
    let client = chain.build_client(std::slice::from_ref(&balancer.endpoint));
    wait_until(async || client.get_account(get_address(1)).await.is_ok()).await;
    *balancer.backends.lock() = vec![node.get_endpoint()];
    is_frozen.store(true, Relaxed);
    client.get_account(get_address(1)).await.expect("the read has failed");
}

#[tokio::test]
async fn handshake_is_repeated_after_a_stopped_backend_and_beside_a_silent_one() {
    let Deployment { chain, nodes: [running, stopped], .. } = start_deployment().await;
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let backends =
        vec![stopped.get_endpoint(), silent.local_addr().unwrap().to_string(), running.get_endpoint()];
    let balancer = start_balancer(backends).await;
    stopped.stop_server().await;
    chain.build_client(std::slice::from_ref(&balancer.endpoint)).get_status().await.unwrap();
}

#[tokio::test]
async fn rolling_restart_fails_no_read_submission_or_stream() {
    let Deployment { chain, nodes, balancer, client } = start_deployment().await;
    chain.commit_block(Vec::new());
    chain.start_producing(BLOCK_INTERVAL);
    let is_finished = AtomicBool::new(false);
    let [read_count, payment_count, update_count] = [(); 3].map(|()| AtomicUsize::new(0));
    // The first result of each task can be from before the last restart.
    let wait_for_progress = async || {
        for (count, increment) in [(&read_count, 8), (&payment_count, 2), (&update_count, 2)] {
            let min_count = count.load(Relaxed) + increment;
            wait_until(async || count.load(Relaxed) >= min_count).await;
        }
    };
    let restart_nodes = async {
        let mut nodes = Vec::from(nodes);
        for (index, is_graceful) in [(0, true), (1, true), (0, false), (1, false)] {
            wait_for_progress().await;
            let node = nodes.remove(index);
            if is_graceful {
                node.server.drain_connections().await;
            }
            node.stop_server().await;
            wait_for_progress().await;
            nodes.insert(index, chain.start_node().await);
            balancer.backends.lock()[index] = nodes[index].get_endpoint();
        }
        is_finished.store(true, Relaxed);
        nodes
    };
    // Each read waits at the node for the next block, so that some are in progress at every stop.
    let read_accounts = async || {
        while !is_finished.load(Relaxed) {
            client
                .with_min_height(client.get_highest_height() + 1)
                .get_account(get_address(1))
                .await
                .unwrap();
            read_count.fetch_add(1, Relaxed);
        }
    };
    let send_payments = async {
        while !is_finished.load(Relaxed) {
            let transaction = chain.sign_transfer(1);
            expect_confirmed(client.submit_transaction(transaction.clone()).await);
            assert_eq!(chain.count_inclusions(&transaction), 1);
            payment_count.fetch_add(1, Relaxed);
        }
    };
    let follow_blocks = async {
        let mut blocks = client.subscribe_blocks(Some(Height(1))).await.unwrap();
        for expected in (1..).map(Height).take_while(|_| !is_finished.load(Relaxed)) {
            assert_eq!(blocks.receive_update().await.unwrap().get_height(), expected);
            update_count.fetch_add(1, Relaxed);
        }
    };
    tokio::join!(restart_nodes, join_all([(); 4].map(|()| read_accounts())), send_payments, follow_blocks);
}

#[tokio::test]
async fn stopping_node_answers_the_calls_in_progress_and_then_closes() {
    let Deployment { chain, nodes: [node, _], .. } = start_deployment().await;
    chain.commit_block(Vec::new());
    let [websocket_call, http_call] = [1, 2].map(|nonce| {
        let transaction =
            chain.sign_expiring_transfer(nonce, Timestamp::read_system_clock() + Duration::from_secs(5));
        let parameters = json!({"transaction": Base64::from_bytes(transaction.as_bytes())});
        json!({"jsonrpc": "2.0", "id": 1, "method": "sendTransactionAndWait", "params": parameters})
    });
    let mut websocket = RawConnection::connect_to(&node.get_endpoint()).await;
    websocket.send_json(websocket_call).await;
    let (mut http, body) = (TcpStream::connect(node.get_endpoint()).await.unwrap(), http_call.to_string());
    let head = format!("POST / HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: {}", body.len());
    http.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
    wait_until(async || node.backend.submitted_ids.lock().len() == 2).await;

    let receive_answers = async {
        wait_until(async || TcpStream::connect(node.get_endpoint()).await.is_err()).await;
        chain.commit_block(Vec::new());
        assert_eq!(websocket.receive_json().await["result"]["status"], "confirmed");
        let Some(Ok(Message::Close(Some(frame)))) = websocket.0.next().await else {
            panic!("expected a close frame")
        };
        assert_eq!((u16::from(frame.code), frame.reason.as_str()), (1013, "the node is stopping"));
        let mut response = String::new();
        http.read_to_string(&mut response).await.unwrap();
        assert!(
            response.contains("connection: close") && response.contains(r#""status":"confirmed""#),
            "{response}"
        );
    };
    tokio::join!(node.server.drain_connections(), receive_answers);
}

#[tokio::test]
async fn stopping_node_answers_a_call_whose_wait_would_outlast_the_drain() {
    let Deployment { chain, nodes: [node, _], .. } = start_deployment().await;
    chain.commit_block(Vec::new());
    let expires_at = Timestamp::read_system_clock() + Duration::from_secs(30);
    let transaction = Base64::from_bytes(chain.sign_expiring_transfer(1, expires_at).as_bytes());
    let parameters = json!({"transaction": transaction, "timeoutMs": 60_000});
    let mut websocket = RawConnection::connect_to(&node.get_endpoint()).await;
    websocket
        .send_json(
            json!({"jsonrpc": "2.0", "id": 1, "method": "sendTransactionAndWait", "params": parameters}),
        )
        .await;
    wait_until(async || node.backend.submitted_ids.lock().len() == 1).await;
    node.server.drain_connections().await;
    node.server.stop_serving().await;
    assert_eq!(websocket.receive_json().await["result"]["status"], "pending");
}

/// Returns a client of two balancers, whose only backend is `node`.
async fn connect_through_two_balancers(chain: &Chain, node: &Node) -> (Client, Vec<Arc<Balancer>>) {
    let balancers = join_all([(); 2].map(|()| start_balancer(vec![node.get_endpoint()]))).await;
    let client = chain.build_client(&Vec::from_iter(balancers.iter().map(|it| it.endpoint.clone())));
    chain.commit_block(Vec::new());
    client.get_account(get_address(1)).await.unwrap();
    (client, balancers)
}

#[tokio::test]
async fn read_survives_the_stop_of_a_backend_of_two_balancers() {
    let Deployment { chain, nodes: [stopping, running], .. } = start_deployment().await;
    let (client, balancers) = connect_through_two_balancers(&chain, &stopping).await;
    isolate_node(&stopping, NodePhase::Active);
    let waiting_client = client.with_min_height(chain.commit_block(Vec::new()));
    let stop_backend = async {
        sleep(BLOCK_INTERVAL).await;
        // The next handshake of each balancer fails.
        for balancer in balancers {
            let mut backends = vec![running.get_endpoint(); 64];
            backends[balancer.connection_count.load(Relaxed)] = stopping.get_endpoint();
            *balancer.backends.lock() = backends;
        }
        stopping.stop_server().await;
    };
    tokio::join!(waiting_client.get_account(get_address(1)), stop_backend).0.unwrap();
}

#[tokio::test]
async fn submission_leaves_an_active_backend_whose_blocks_are_outdated() {
    let Deployment { chain, nodes, client, .. } = start_deployment().await;
    let (second_client, balancers) = connect_through_two_balancers(&chain, &nodes[0]).await;
    isolate_node(&nodes[0], NodePhase::Active);
    (0..50).for_each(|_| _ = chain.commit_block(Vec::new()));
    chain.start_producing(BLOCK_INTERVAL);
    let sign_transfer = |account| chain.build_signer(account).sign_operation(build_transfer(1), &[]).unwrap();
    expect_confirmed(client.submit_transaction(sign_transfer(2)).await);
    // Both connections of this client reach the outdated node, so neither looks worse than the other.
    let outcome = second_client.submit_transaction(sign_transfer(3));
    wait_until(async || balancers.iter().all(|it| it.connection_count.load(Relaxed) > 0)).await;
    balancers.iter().for_each(|it| *it.backends.lock() = vec![nodes[1].get_endpoint()]);
    expect_confirmed(outcome.await);
}

#[tokio::test]
async fn read_leaves_a_backend_whose_answer_is_false() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let falsify_height = |result: &mut serde_json::Value| {
        if result.get("proof").is_some() {
            result["height"] = 1000.into();
        }
    };
    let faulty = start_proxy(node.get_endpoint(), |_| {}, falsify_height).await;
    let balancer = start_balancer(vec![faulty]).await;
    let client = chain.build_client(std::slice::from_ref(&balancer.endpoint));
    client.get_status().await.unwrap();
    *balancer.backends.lock() = vec![node.get_endpoint()];
    client.get_account(get_address(1)).await.unwrap();
}

#[tokio::test]
async fn read_leaves_a_backend_that_claims_a_false_height() {
    for copies_start_time in [false, true] {
        let Deployment { chain, nodes: [outdated, current], .. } = start_deployment().await;
        isolate_node(&outdated, NodePhase::Active);
        let height = (0..200).map(|_| chain.commit_block(Vec::new())).max().unwrap();
        let started_at = chain.build_client(&[current.get_endpoint()]).get_status().await.unwrap().started_at;
        let falsify_status = move |result: &mut serde_json::Value| {
            if result.get("startedAt").is_some() {
                result["height"] = 1000.into();
                if copies_start_time {
                    result["startedAt"] = json!(started_at);
                }
            }
        };
        let faulty = start_proxy(outdated.get_endpoint(), |_| {}, falsify_status).await;
        // The first trial reaches the faulty backend again.
        let balancer = start_balancer(vec![faulty.clone(), faulty, current.get_endpoint()]).await;
        let client = chain.build_client(std::slice::from_ref(&balancer.endpoint));
        let account = client.get_account(get_address(1)).await.unwrap();
        assert!(account.get_height() >= height, "the read has stayed with the outdated backend");
    }
}

#[tokio::test]
async fn reads_leave_the_outdated_backend_of_two_balancers() {
    let Deployment { chain, nodes: [outdated, current], .. } = start_deployment().await;
    isolate_node(&outdated, NodePhase::Active);
    let height = (0..200).map(|_| chain.commit_block(Vec::new())).max().unwrap();
    let backends = vec![outdated.get_endpoint(), current.get_endpoint()];
    let balancers = join_all([(); 2].map(|()| start_balancer(backends.clone()))).await;
    let client = chain.build_client(&balancers.iter().map(|it| it.endpoint.clone()).collect::<Vec<_>>());
    wait_until(async || client.get_account(get_address(1)).await.unwrap().get_height() >= height).await;
}

#[tokio::test]
async fn read_leaves_a_current_backend_that_withholds_state() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    // The node answers `NodeBehind` to each read of state.
    let raise_min_height = |request: &mut serde_json::Value| {
        if request["method"] == "getAccount" {
            request["params"]["minHeight"] = 1_000_000.into();
        }
    };
    let faulty = start_proxy(node.get_endpoint(), raise_min_height, |_| {}).await;
    let balancer = start_balancer(vec![faulty]).await;
    let client = chain.build_client(std::slice::from_ref(&balancer.endpoint));
    client.get_status().await.unwrap();
    *balancer.backends.lock() = vec![node.get_endpoint()];
    client.get_account(get_address(1)).await.expect("the read has stayed with the refusing backend");
}

#[tokio::test]
async fn search_keeps_a_current_backend_whose_epoch_is_new_to_the_client() {
    let Deployment { chain, nodes: [current, outdated], balancer, client } = start_deployment().await;
    (0..200).for_each(|_| _ = chain.commit_block(Vec::new()));
    isolate_node(&outdated, NodePhase::Active);
    crate::validator_changes::commit_rotation(&chain, &current, 4);
    let height = (0..200).map(|_| chain.commit_block(Vec::new())).max().unwrap();
    *balancer.backends.lock() = vec![outdated.get_endpoint()];
    // The refusal starts a search, and has no block from which the client could learn the epoch.
    client.with_min_height(height + 1).get_account(get_address(1)).await.unwrap_err();
    assert!(balancer.connection_count.load(Relaxed) > 1, "the refusal has started no search");
    assert_eq!(client.get_status().await.unwrap().engine.height, height);
}
