//! Open orders by ID, and the ends of orders in streams and histories, also from nodes that lie.

use std::sync::Arc;

use jonquil_client::AccountOrderEnd;
use jonquil_exchange::OrderEndReason::{self, *};
use jonquil_exchange::{Operation, Side};
use jonquil_types::{Height, Timestamp};
use serde_json::json;

use crate::mock_chain::*;
use crate::proxy::{Rewrite, start_proxy};
use crate::streams::{collect_updates, sign_order};

/// The height, the order ID and the reason.
const EXPECTED_ENDS: [(u64, u64, OrderEndReason); 4] =
    [(2, 3, Filled), (3, 6, SelfTrade), (3, 9, Cancelled), (5, 12, Deadline)];

fn commit_orders(chain: &Arc<Chain>) {
    let sign = |operation| chain.build_signer(1).sign_operation(operation, &[]).unwrap();
    chain.commit_block([3, 6, 9].map(|id| sign_order(chain, 1, id, Side::Sell, 100 + id)).into());
    chain.commit_block(vec![sign_order(chain, 0, 3, Side::Buy, 103)]);
    chain.commit_block(vec![
        sign_order(chain, 1, 12, Side::Buy, 106),
        sign(Operation::Cancel { market: 0, order_id: 9 }),
    ]);
    chain.commit_block(vec![sign(Operation::ScheduleCancel { deadline: Some(Timestamp(1)) })]);
    chain.commit_block(vec![sign_order(chain, 0, 12, Side::Buy, 50)]);
}

#[tokio::test]
async fn stream_and_history_state_every_end_and_only_an_open_order_is_found() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    commit_orders(&chain);
    let (client, address) = (chain.build_client(&[node.get_endpoint()]), get_address(1));
    let summarize_end = |it: AccountOrderEnd| (it.height.0, it.end.order_id, it.end.reason);

    let mut stream = client.subscribe_order_ends(address, Some(Height(1))).await.unwrap();
    let ends = collect_updates(&mut stream, Height(5)).await.into_iter().flat_map(|(_, ends)| ends);
    assert_eq!(Vec::from_iter(ends.map(summarize_end)), EXPECTED_ENDS);

    let first = client.get_order_history(address, None, 2).await.unwrap().value;
    let second = client.get_order_history(address, first.next_cursor, 2).await.unwrap().value;
    let ends = first.entries.into_iter().chain(second.entries).rev().map(summarize_end);
    assert_eq!((Vec::from_iter(ends), second.next_cursor), (EXPECTED_ENDS.into(), None));

    assert_eq!(client.get_order(address, 12).await.unwrap().value, None);
    assert_eq!(client.get_order(get_address(0), 12).await.unwrap().value.unwrap().price, 50);
}

#[tokio::test]
async fn omitted_or_denied_ends_are_rejected() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    commit_orders(&chain);
    let rewrites: [Rewrite; 3] = [
        |result| {
            result.pointer_mut("/batches/0/markets/0/orderEnds").into_iter().for_each(|it| *it = json!(null))
        },
        |result| {
            result
                .pointer_mut("/batches/0/markets/0/orderEnds/ends/events")
                .into_iter()
                .for_each(|it| *it = json!(""))
        },
        |result| result.pointer_mut("/batches/1/markets").into_iter().for_each(|it| *it = json!([])),
    ];
    for (rewrite, expected) in rewrites.into_iter().zip(["orderEnds", "the events of topic", "3:0"]) {
        let client = chain.build_client(&[start_proxy(node.get_endpoint(), |_| (), rewrite).await]);
        let error = client.get_order_history(get_address(1), None, 10).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
