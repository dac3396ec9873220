//! One client uses up a limit that all clients share, and a client with another address is still served.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::net::TcpSocket;
use tokio_tungstenite::{MaybeTlsStream, client_async};

use crate::fee_hold::start_refusing_node;
use crate::mock_chain::*;
use crate::protocol::encode_transaction;
use crate::proxy::RawConnection;

/// Connects from the loopback address that ends with `last_octet`.
async fn connect_client(node: &Node, last_octet: u8) -> RawConnection {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, last_octet], 0).into()).unwrap();
    let stream = MaybeTlsStream::Plain(socket.connect(node.server.get_local_address()).await.unwrap());
    RawConnection(client_async(format!("ws://{}", node.get_endpoint()), stream).await.unwrap().0)
}

async fn connect_two_clients(node: &Node) -> (RawConnection, RawConnection) {
    (connect_client(node, 1).await, connect_client(node, 2).await)
}

/// No timeout of the server elapses while the result lives, because a blocking task stops a paused clock.
pub fn stop_clock() -> mpsc::Sender<()> {
    let (guard, receiver) = mpsc::channel();
    tokio::task::spawn_blocking(move || receiver.recv_timeout(Duration::from_secs(60)));
    tokio::time::pause();
    guard
}

async fn send_calls(client: &mut RawConnection, count: usize, method: &str, parameters: Value) {
    for _ in 0..count {
        client.send_json(json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": parameters})).await;
    }
}

/// Returns once the earlier reads of `client` have started. Each must still be waiting.
async fn assert_reads_wait(client: &mut RawConnection) {
    let response = client.call_method("getBlockTimelines", json!({})).await;
    assert_eq!(response["id"], 1, "a read has ended: {response}");
}

#[tokio::test]
async fn calls_that_wait_for_a_height_leave_a_share_to_another_client() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let ((mut flooder, mut other), _guard) = (connect_two_clients(&node).await, stop_clock());
    send_calls(&mut flooder, 1100, "getAccount", json!({"address": get_address(0), "minHeight": 1000})).await;
    assert_eq!(flooder.receive_json().await["error"]["data"]["name"], "NodeBehind");

    send_calls(&mut other, 1, "getAccount", json!({"address": get_address(0), "minHeight": 2})).await;
    assert_reads_wait(&mut other).await;
    chain.commit_block(Vec::new());
    assert_eq!(other.receive_json().await["result"]["height"], 2);
}

/// Known issue: a reserve has 32 shares, and addresses cost nothing.
#[tokio::test]
#[should_panic(expected = "the flood has got the read refused")]
async fn calls_of_many_addresses_that_wait_for_a_height_leave_a_share_to_another_client() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let mut clients =
        futures_util::future::join_all((1..=34).map(|octet| connect_client(&node, octet))).await;
    let (mut other, _guard) = (clients.pop().unwrap(), stop_clock());
    for (index, flooder) in clients.iter_mut().enumerate() {
        let parameters = json!({"address": get_address(0), "minHeight": 1000});
        send_calls(flooder, if index == 0 { 1100 } else { 33 }, "getAccount", parameters).await;
        assert_eq!(flooder.receive_json().await["error"]["data"]["name"], "NodeBehind");
    }
    send_calls(&mut other, 1, "getAccount", json!({"address": get_address(0), "minHeight": 2})).await;
    // The first response proves that the read has started. A refusal and that of the second call come in any order.
    let first = other.call_method("getBlockTimelines", json!({})).await;
    chain.commit_block(Vec::new());
    let response = if first["id"] == 0 { first } else { other.receive_json().await };
    assert_eq!(response["result"]["height"], 2, "the flood has got the read refused: {response}");
}

#[tokio::test]
async fn a_full_disk_queue_delays_another_client_by_a_few_reads() {
    let chain = Chain::new(4);
    (0..2).for_each(|_| _ = chain.commit_block(Vec::new()));
    let node = chain.start_node().await;
    let ((mut flooder, mut other), _guard) = (connect_two_clients(&node).await, stop_clock());
    node.backend.is_disk_blocked.store(true, Relaxed);
    send_calls(&mut flooder, 300, "getBlock", json!({"height": 1})).await;
    assert_eq!(flooder.receive_json().await["error"]["data"]["name"], "RateLimited");

    // This call needs the disk queue, and reads no header.
    send_calls(&mut other, 1, "getEvidence", json!({})).await;
    assert_reads_wait(&mut other).await;
    node.backend.unblocked_read_count.store(4, Relaxed);
    let started_at = std::time::Instant::now();
    assert_eq!(other.receive_json().await["result"], json!([]));
    assert!(started_at.elapsed() < Duration::from_secs(50), "the call has waited for a blocked read");
    node.backend.is_disk_blocked.store(false, Relaxed);
}

#[tokio::test]
async fn held_transactions_leave_a_share_to_another_client() {
    let chain = Chain::new(4);
    let node = start_refusing_node(&chain).await;
    node.backend.behavior.lock().skips_signatures = true;
    let sign_transfers = |account, count| {
        let signer = chain.build_signer(account);
        let sign_transfer = |_| encode_transaction(&signer.sign_operation(build_transfer(1), &[]).unwrap());
        Vec::from_iter((0..count).map(sign_transfer))
    };
    let ((mut flooder, mut other), _guard) = (connect_two_clients(&node).await, stop_clock());
    // Each hold starts a barrier just before it is charged.
    let wait_for_holds = async |client: &mut RawConnection, count| {
        while node.backend.behavior.lock().open_barriers.as_ref().unwrap().len() < count {
            let response = client.call_method("getStatus", json!({})).await;
            assert_eq!(response["id"], 1, "a hold has ended: {response}");
        }
    };
    for account in 0..4 {
        send_calls(
            &mut flooder,
            1,
            "sendTransactions",
            json!({"transactions": sign_transfers(account, 1024)}),
        )
        .await;
    }
    wait_for_holds(&mut flooder, 4).await;

    send_calls(&mut other, 1, "sendTransaction", json!({"transaction": sign_transfers(4, 1)[0]})).await;
    wait_for_holds(&mut other, 5).await;
    node.backend.behavior.lock().refusal = None;
    chain.commit_block(Vec::new());
    let response = other.receive_json().await;
    assert_eq!(response["result"]["status"], "pending", "{response}");
}
