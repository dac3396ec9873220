//! The connection options `certificatesOnce`, `booksOnce` and `readTimeoutMs`, and the priority of probes.

use jonquil_api::{RESULT_SLOT_COUNT, ResultSlots, SENT_CERTIFICATE_COUNT};
use jonquil_exchange::MAX_MEMO_BYTES;
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::RawConnection;

async fn connect_with_query(node: &Node, query: &str) -> RawConnection {
    let mut connection = RawConnection::connect_to(&format!("{}/?{query}", node.get_endpoint())).await;
    connection.call_method("subscribeConfirmations", json!({})).await;
    connection
}

/// Returns the height of the `certificate` notification that precedes the result, if there is one.
async fn call_without_header(connection: &mut RawConnection, method: &str, parameters: Value) -> Option<u64> {
    let mut message = connection.call_until_admitted(method, parameters).await;
    let height = message["params"]["height"].as_u64();
    if height.is_some() {
        assert!(message["method"] == "certificate" && message["params"]["certifiedHeader"].is_string());
        message = connection.receive_json().await;
    }
    assert!(message["result"].is_object() && !message.to_string().contains("certifiedHeader"), "{message}");
    height
}

#[tokio::test]
async fn each_certificate_precedes_its_first_use_and_is_repeated_only_after_its_eviction() {
    let chain = Chain::new(4);
    let (node, transaction) = (chain.start_node().await, chain.sign_transfer(1));
    let mut connection = connect_with_query(&node, "certificatesOnce=true").await;
    let (account, lookup) = (json!({"address": get_address(1)}), json!({"id": transaction.get_id()}));
    chain.commit_block(vec![transaction]);
    assert_eq!(call_without_header(&mut connection, "getAccount", account.clone()).await, Some(1));
    for _ in 0..SENT_CERTIFICATE_COUNT {
        assert_eq!(call_without_header(&mut connection, "getTransaction", lookup.clone()).await, None);
        let height = chain.commit_block(Vec::new()).0;
        assert_eq!(call_without_header(&mut connection, "getAccount", account.clone()).await, Some(height));
        assert_eq!(call_without_header(&mut connection, "getParameters", json!({})).await, None);
    }
    assert_eq!(call_without_header(&mut connection, "getTransaction", lookup).await, Some(1));
    let block = connection.call_until_admitted("getBlock", json!({})).await;
    assert!(block["result"]["certifiedHeader"].is_string(), "{block}");
}

#[tokio::test]
async fn light_watch_sends_heights_without_certificates() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let mut connection = connect_with_query(&node, "certificatesOnce=true").await;
    for is_light in [false, true, false] {
        assert_eq!(
            connection.call_method("watchCertificates", json!({"light": is_light})).await["result"],
            true
        );
        let height = chain.commit_block(Vec::new()).0;
        if !is_light {
            assert_eq!(connection.receive_json().await["params"]["height"], height);
        }
        let batch = connection.receive_json().await["params"]["result"].take();
        assert!(batch["height"] == height && batch["certifiedHeader"].is_null(), "{batch}");
        let parameters = json!({"address": get_address(1)});
        assert_eq!(call_without_header(&mut connection, "getAccount", parameters).await, None);
    }
}

#[tokio::test]
async fn http_ignores_certificates_once() {
    use tokio::io::AsyncWriteExt;
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let body = json!({"jsonrpc": "2.0", "id": 1, "method": "getParameters"}).to_string();
    let headers =
        format!("Content-Type: application/json\r\nConnection: close\r\nContent-Length: {}", body.len());
    let request = format!("POST /?certificatesOnce=true HTTP/1.1\r\nHost: node\r\n{headers}\r\n\r\n{body}");
    let mut stream = tokio::net::TcpStream::connect(node.get_endpoint()).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    assert!(crate::protocol::read_response(stream).await.contains("certifiedHeader"));
}

#[tokio::test]
async fn probe_passes_a_backlog_whose_stale_reads_are_refused() {
    const READ_TIMEOUT_MS: u64 = 500;
    let chain = Chain::new(4);
    let (node, signer) = (chain.start_node().await, chain.build_signer(0));
    let sign_transfer = |_| signer.sign_operation(build_transfer(1), &[0; MAX_MEMO_BYTES]).unwrap();
    chain.commit_block((0..1000).map(sign_transfer).collect());
    let mut connection =
        connect_with_query(&node, &format!("outcomes=false&readTimeoutMs={READ_TIMEOUT_MS}")).await;
    let build_call =
        |id, method, parameters| json!({"jsonrpc": "2.0", "id": id, "method": method, "params": parameters});
    connection.send_json(build_call("block", "getBlock", json!({"height": 1, "detail": "full"}))).await;
    // The answer exceeds the socket buffers, so it blocks the reads until the client receives it.
    connection.wait_for_input().await;
    connection.send_json(build_call("read", "getParameters", json!({}))).await;
    connection.send_json(build_call("probe", "getBlock", json!({}))).await;
    tokio::time::sleep(std::time::Duration::from_millis(2 * READ_TIMEOUT_MS)).await;
    assert_eq!(connection.receive_json().await["id"], "block");
    let (probe, read) = (connection.receive_json().await, connection.receive_json().await);
    assert!(probe["id"] == "probe" && probe["result"]["height"] == 1, "{probe}");
    assert!(read["error"]["message"].as_str().unwrap().contains("readTimeoutMs"), "{read}");
    assert_eq!(read["error"]["data"]["name"], "RateLimited");
    assert_eq!(connection.call_until_admitted("getParameters", json!({})).await["result"]["height"], 1);
}

#[tokio::test]
async fn equal_book_refers_to_its_slot_until_that_is_reused() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let (mut connection, mut plain) =
        (connect_with_query(&node, "booksOnce=true").await, connect_with_query(&node, "").await);
    let mut slots = ResultSlots::default();
    let mut is_reference = async |depth: usize| {
        let parameters = json!({"market": 0, "depth": depth});
        let text = connection.call_until_admitted("getOrderBook", parameters.clone()).await;
        // The member order of `Value` is alphabetical.
        let text = text["loadFrom"]
            .as_u64()
            .map_or(text.to_string(), |slot| format!(r#"{{"id":1,"result":null,"loadFrom":{slot}}}"#));
        let expanded = slots.expand_response(text.as_bytes());
        let response: Value = serde_json::from_str(expanded.as_ref().unwrap_or(&text)).unwrap();
        assert_eq!(response["result"], plain.call_until_admitted("getOrderBook", parameters).await["result"]);
        expanded.is_some()
    };
    assert!(!is_reference(1).await && is_reference(1).await);
    chain.commit_block(vec![crate::streams::sign_order(&chain, 0, 1, jonquil_exchange::Side::Sell, 5)]);
    for depth in 1..=RESULT_SLOT_COUNT {
        assert!(!is_reference(depth).await && is_reference(1).await);
    }
    assert!(!is_reference(RESULT_SLOT_COUNT + 1).await && !is_reference(1).await);
}
