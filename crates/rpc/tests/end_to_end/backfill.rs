//! A node whose block log gains old blocks and receipts claims them only once its index has them.

use jonquil_client::TransactionLookup;
use jonquil_exchange::Side;
use jonquil_types::Height;
use serde_json::json;

use crate::mock_chain::*;
use crate::outdated_nodes::fetch_verdict;
use crate::proxy::RawConnection;
use crate::streams::sign_order;

/// This is more than the blocks of one index run, so that a restart finds the gaps on the disk.
const BLOCK_COUNT: u64 = 2100;

#[tokio::test]
async fn backfilled_heights_are_indexed_with_and_without_a_restart() {
    let chain = Chain::new(1);
    let (payment, absent) = (chain.sign_transfer(1), chain.sign_transfer(2));
    // Only the events of heights 5 and 8 name the maker, account 2.
    let makers = [1, 2].map(|order_id| sign_order(&chain, 2, order_id, Side::Buy, 5));
    chain.commit_block(makers.into_iter().chain([payment.clone()]).collect());
    for height in 2..=BLOCK_COUNT {
        let taker = [5, 8].contains(&height).then(|| sign_order(&chain, 3, height, Side::Sell, 5));
        chain.commit_block(taker.into_iter().collect());
    }
    let blocks = chain.start_node().await.backend.block_log.lock().clone();

    for is_restarted in [false, true] {
        chain.set_first_stored_height(Height(3));
        chain.set_first_output_height(Height(7));
        let mut node = chain.start_node().await;
        let parameters = json!({"id": payment.get_id()});
        assert_eq!(fetch_verdict(&node, "getTransaction", parameters.clone()).await, "HistoryPruned");
        if is_restarted {
            chain.set_first_stored_height(Height(1));
            chain.set_first_output_height(Height(1));
            node = chain.restart_node(node.stop_server().await, 0, Height(BLOCK_COUNT)).await;
        } else {
            node.backend.block_log.lock().clone_from(&blocks);
        }
        wait_until(async || {
            let verdict = fetch_verdict(&node, "getTransaction", parameters.clone()).await;
            assert_ne!(verdict, "unknown");
            verdict == "confirmed"
        })
        .await;
        let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
        wait_until(async || {
            connection.call_method("getStatus", json!({})).await["result"]["earliestHeight"] == 1
        })
        .await;
        assert_eq!(fetch_verdict(&node, "getTransaction", json!({"id": absent.get_id()})).await, "unknown");

        let client = chain.build_client(&[node.get_endpoint()]);
        assert!(matches!(
            client.get_transaction(payment.get_id()).await,
            Ok(TransactionLookup::Confirmed(_))
        ));
        let mut fills = client.subscribe_account_fills(get_address(2), Some(Height(2))).await.unwrap();
        let mut heights = Vec::new();
        while heights.len() < 2 {
            let update = fills.receive_update().await.unwrap();
            heights.extend((!update.value.is_empty()).then(|| update.get_height().0));
        }
        assert_eq!(heights, [5, 8]);
    }
}
