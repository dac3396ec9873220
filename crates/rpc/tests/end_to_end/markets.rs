//! A market that does not exist is an error, and the library takes no node's word on which exist.

use jonquil_client::ClientError;
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};

fn set_market<const MARKET: u16>(request: &mut Value) {
    if let Some(market) = request.pointer_mut("/params/market") {
        *market = json!(MARKET);
    }
}

#[tokio::test]
async fn an_unknown_market_is_an_error_in_every_method() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    for method in ["getOrderBook", "subscribeBook", "subscribeFills"] {
        let error = connection.call_method(method, json!({"market": 2})).await["error"].take();
        assert_eq!(error["message"], "market 2 does not exist: expected a market below 2", "{method}");
    }
    let response = connection.call_method("subscribeBook", json!({"market": 2, "fromHeight": 1})).await;
    assert_eq!(response["error"]["data"]["name"], "InvalidParams");
}

#[tokio::test]
async fn the_library_verifies_whether_a_market_exists() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    // Without orders, the proof of one empty book is that of every other.
    let serving_node = start_proxy(node.get_endpoint(), set_market::<1>, |_| ()).await;
    for endpoint in [serving_node, node.get_endpoint()] {
        let client = chain.build_client(&[endpoint]);
        let expected = Some(ClientError::UnknownMarket { market: 2, market_count: 2 });
        assert_eq!(client.get_order_book(2, 10).await.err(), expected);
        assert_eq!(client.subscribe_book(2).await.err(), expected);
        assert_eq!(client.subscribe_book_changes(2, None).await.err(), expected);
        assert_eq!(client.subscribe_market_fills(2, None).await.err(), expected);
    }
    let endpoints = [start_proxy(node.get_endpoint(), set_market::<2>, |_| ()).await, node.get_endpoint()];
    let result = chain.build_client(&endpoints[..1]).get_order_book(1, 10).await;
    assert!(matches!(result, Err(ClientError::Rpc { .. })), "{result:?}");
    assert_eq!(chain.build_client(&endpoints).get_order_book(1, 10).await.unwrap().value.market, 1);
}
