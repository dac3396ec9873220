//! The open orders of an account with several pages of them.

use jonquil_exchange::{BatchMode, Operation, Side};
use jonquil_rpc::Backend;
use serde_json::json;

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};
use crate::streams::{build_order, sign_order};

#[tokio::test]
async fn list_is_of_one_height_although_each_answer_is_followed_by_a_replacement() {
    const ORDER_COUNT: u64 = 2500;
    let chain = Chain::new(1);
    chain.commit_block((1..=ORDER_COUNT).map(|id| sign_order(&chain, 0, id, Side::Sell, 100)).collect());
    let (node, shared_chain) = (chain.start_node().await, chain.clone());
    let last_height = parking_lot::Mutex::new(1);
    let replace_oldest_order = move |_: &mut serde_json::Value| {
        let mut height = last_height.lock();
        let items = vec![
            Operation::Cancel { market: 0, order_id: *height },
            build_order(*height + ORDER_COUNT, Side::Sell, 100),
        ];
        let operation = Operation::Batch { mode: BatchMode::AllOrNothing, items };
        *height = shared_chain
            .commit_block(vec![shared_chain.build_signer(0).sign_operation(operation, &[]).unwrap()])
            .0;
    };
    let client = chain.build_client(&[start_proxy(node.get_endpoint(), |_| (), replace_oldest_order).await]);
    for (limit, expected_count) in [(u32::MAX, ORDER_COUNT), (1500, 1500)] {
        let started_at = std::time::Instant::now();
        let answer = loop {
            match client.get_open_orders(get_address(0), None, limit).await {
                Ok(answer) => break answer,
                // On a slow machine, the first read uses up the time budget.
                Err(error) => {
                    assert!(
                        started_at.elapsed().as_secs() < 60,
                        "limit {limit} is refused for 60 s: {error}"
                    );
                    let delay = error.get_rpc_error().and_then(|it| it.retry_after);
                    tokio::time::sleep(delay.unwrap_or_else(|| panic!("{error}"))).await;
                }
            }
        };
        let (height, ids) = (answer.get_height().0, answer.value.orders.iter().map(|order| order.order_id));
        assert!(height > 1 && ids.eq(height..height + expected_count));
        assert_eq!(answer.value.has_more, expected_count < ORDER_COUNT);
    }
}

#[tokio::test]
async fn blocks_commit_between_the_parts_of_a_long_list() {
    const ORDER_COUNT: u64 = 35_000;
    let chain = Chain::new(1);
    // With one block, the first orders could expire before the last are signed.
    for ids in Vec::from_iter(1..=ORDER_COUNT).chunks(1000) {
        chain.commit_block(ids.iter().map(|&id| sign_order(&chain, 0, id, Side::Sell, 100)).collect());
    }
    let node = chain.start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    *node.backend.committing_thread.lock() = Some(std::thread::current().id());
    let parameters = json!({"address": get_address(0), "all": true});
    let result = connection.call_method("getOpenOrders", parameters).await["result"].take();
    assert_eq!(result["value"]["orders"].as_array().unwrap().len() as u64, ORDER_COUNT);
    let commit_count = node.backend.get_status().height.0 - result["height"].as_u64().unwrap();
    assert!(commit_count >= 4, "{commit_count} blocks committed during the read of 4 parts");
}
