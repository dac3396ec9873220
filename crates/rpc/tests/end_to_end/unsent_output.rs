//! Clients that request large answers and read none must not exhaust the node's memory.

use futures_util::SinkExt;
use jonquil_client::BlockDetail;
use jonquil_exchange::MAX_MEMO_BYTES;
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::Message;

use crate::mock_chain::*;
use crate::proxy::RawConnection;

/// Each answer has over 5 MB.
const REQUEST_COUNT: u64 = 60;

async fn assert_disconnection(method: &str, parameters: Value) {
    let chain = Chain::new(4);
    let (node, signer) = (chain.start_node().await, chain.build_signer(0));
    let sign_transfer = |_| signer.sign_operation(build_transfer(1), &[0; MAX_MEMO_BYTES]).unwrap();
    let height = chain.commit_block((0..1000).map(sign_transfer).collect());
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    for id in 0..REQUEST_COUNT {
        connection
            .send_json(json!({"jsonrpc": "2.0", "id": id, "method": method, "params": parameters}))
            .await;
    }
    wait_until(async || connection.0.send(Message::Pong(Default::default())).await.is_err()).await;
    let client = chain.build_client(&[node.get_endpoint()]);
    wait_until(async || client.get_block(Some(height), BlockDetail::Full).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_with_too_many_unsent_responses_is_closed() {
    assert_disconnection("getBlock", json!({"height": 1, "detail": "full"})).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_with_too_many_blocked_streams_is_closed() {
    let parameters = json!({"address": get_address(0), "fromHeight": 1, "proofOnly": true});
    assert_disconnection("subscribeAccount", parameters).await;
}
