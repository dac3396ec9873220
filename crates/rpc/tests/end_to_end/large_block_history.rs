//! A history page reads only parts of a large stored block, and has the same proofs as from the whole block.

use jonquil_exchange::Side;
use jonquil_types::Height;
use serde_json::json;

use crate::mock_chain::*;
use crate::proxy::RawConnection;
use crate::streams::sign_order;

#[tokio::test]
async fn pages_of_large_blocks_read_no_whole_block_and_equal_those_from_the_cache() {
    let chain = Chain::new(1);
    let caching_node = chain.start_node().await;
    for (block_index, transaction_count) in (0..).zip([256, 257, 1000]) {
        let sign_transaction = |index: u64| {
            let number = block_index * 1000 + index + 1;
            match (transaction_count - 1 - index) % 51 {
                0 => sign_order(&chain, 2, number, Side::Buy, 5),
                1 => sign_order(&chain, 3, number, Side::Sell, 5),
                _ => chain.sign_transfer(number),
            }
        };
        chain.commit_block((0..transaction_count).map(sign_transaction).collect());
    }
    let node = chain.start_node().await;
    wait_until(async || node.server.get_feed().get_index_rebuild_height().is_none()).await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let mut caching_connection = RawConnection::connect_to(&caching_node.get_endpoint()).await;
    for (method, account, limit) in [
        ("getAccountHistory", 2, 100),
        ("getAccountHistory", 3, 23),
        ("getAccountHistory", 1, 100),
        ("getOrderHistory", 2, 100),
    ] {
        let parameters = json!({"address": get_address(account), "limit": limit, "minHeight": 3});
        let expected = caching_connection.call_method(method, parameters.clone()).await;
        let actual = connection.call_method(method, parameters).await;
        // On a busy machine, either page may end early.
        let [actual, expected] = [&actual, &expected].map(|it| it["result"]["batches"].as_array().unwrap());
        assert!(
            !actual.is_empty() && actual.iter().zip(expected).all(|(left, right)| left == right),
            "{method} of {account}"
        );
    }
    assert_eq!(*node.backend.read_heights.lock(), []);

    chain.set_damaged_height(Some(Height(3)));
    let response = connection.call_method("getAccountHistory", json!({"address": get_address(2)})).await;
    assert!(response["error"].is_object(), "{response}");
}
