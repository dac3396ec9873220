//! What clients send and do not finish is bounded in bytes and in time.

use std::num::NonZeroUsize;
use std::time::Duration;

use futures_util::SinkExt;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use crate::mock_chain::*;
use crate::proxy::RawConnection;

const UPLOAD_HEADERS: &[u8] =
    b"POST / HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 2000000\r\n\r\n";

fn get_counter(node: &Node, name: &str) -> u64 {
    node.server.get_feed().get_status().unwrap().engine.counters[name]
}

#[tokio::test]
async fn unfinished_uploads_are_evicted_at_either_limit_and_other_connections_continue() {
    const MAX_BYTES: usize = 8 << 20;
    for is_exempt in [true, false] {
        let (chain, limit) = (Chain::new(4), NonZeroUsize::new(MAX_BYTES).unwrap());
        if is_exempt {
            chain.limits.lock().max_buffered_bytes = limit;
        } else {
            chain.limits.lock().client_buffered_bytes = limit;
            chain.limits.lock().exempt_addresses.clear();
        }
        let node = chain.start_node().await;
        let (mut connection, mut uploads) =
            (RawConnection::connect_to(&node.get_endpoint()).await, Vec::new());
        for _ in 0..40 {
            let mut stream = TcpStream::connect(node.get_endpoint()).await.unwrap();
            let _ = stream.write_all(&[UPLOAD_HEADERS, &vec![b' '; 1 << 20]].concat()).await;
            uploads.push(stream);
        }
        wait_until(async || get_counter(&node, "rpc_evicted_connections") >= 32).await;
        wait_until(async || get_counter(&node, "rpc_buffered_bytes") <= MAX_BYTES as u64).await;
        assert_eq!(connection.call_method("getStatus", json!({})).await["result"]["phase"], "active");
        drop(uploads);
        wait_until(async || get_counter(&node, "rpc_buffered_bytes") == 0).await;
    }
}

#[tokio::test]
async fn a_websocket_is_not_read_while_its_large_requests_are_unanswered() {
    let node = Chain::new(4).start_node().await;
    let waiting_call =
        json!({"jsonrpc": "2.0", "id": "a".repeat(7000), "method": "getBlock", "params": {"minHeight": 9}});
    let long_call = json!({"jsonrpc": "2.0", "id": "a".repeat(2_000_000), "method": "getStatus"});
    for request in [json!(vec![waiting_call; 256]), long_call] {
        let (initial_bytes, message) =
            (get_counter(&node, "rpc_buffered_bytes"), Message::text(request.to_string()));
        let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
        let get_growth = || get_counter(&node, "rpc_buffered_bytes").saturating_sub(initial_bytes);
        while let Ok(result) = timeout(Duration::from_millis(500), connection.0.send(message.clone())).await {
            result.unwrap();
            assert!(get_growth() < 32 << 20);
        }
    }
}

#[tokio::test]
async fn unfinished_headers_bodies_and_frames_time_out_and_an_idle_websocket_does_not() {
    let node = Chain::new(4).start_node().await;
    let endpoint = node.get_endpoint();
    let (mut idle, mut frame) =
        (RawConnection::connect_to(&endpoint).await, RawConnection::connect_to(&endpoint).await);
    frame.0.get_mut().write_all(&[0x81, 0x85, 0, 0, 0, 0, b'{']).await.unwrap();
    let mut streams = Vec::new();
    for prefix in [&[], &UPLOAD_HEADERS[..20], UPLOAD_HEADERS] {
        streams.push(TcpStream::connect(&endpoint).await.unwrap());
        streams.last_mut().unwrap().write_all(prefix).await.unwrap();
    }
    wait_until(async || get_counter(&node, "rpc_connections") == 5).await;
    tokio::time::pause();
    for _ in 0..25 {
        sleep(Duration::from_secs(1)).await;
    }
    tokio::time::resume();
    wait_until(async || get_counter(&node, "rpc_connections") == 1).await;
    let mut response = String::new();
    streams[2].read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 408"), "{response}");
    assert_eq!(idle.call_method("getStatus", json!({})).await["result"]["phase"], "active");
}
