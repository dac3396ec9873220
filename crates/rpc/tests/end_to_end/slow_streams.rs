//! A node that sends each update just inside the timeout must not hold a stream back.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use jonquil_types::Height;
use serde_json::Value;

use crate::mock_chain::*;
use crate::proxy::start_proxy;

#[tokio::test(flavor = "multi_thread")]
async fn stream_leaves_a_node_that_is_slower_than_the_chain() {
    const BLOCK_COUNT: u64 = 40;
    let chain = Chain::new(4);
    // The blocks commit before the start, because a burst of commits can overflow the dispatch queue, and no
    // later block follows.
    (0..BLOCK_COUNT).for_each(|_| _ = chain.commit_block(Vec::new()));
    let node = chain.start_node().await;
    let delayed_count = Arc::new(AtomicU64::new(0));
    let counter = delayed_count.clone();
    let delay_block = move |result: &mut Value| {
        if result.get("block").is_some() {
            tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(150)));
            counter.fetch_add(1, Relaxed);
        }
    };
    let slow_node = start_proxy(node.get_endpoint(), |_| (), delay_block).await;
    let client = chain.build_client(&[slow_node, node.get_endpoint()]);
    let mut blocks = client.subscribe_blocks(Some(Height(1))).await.unwrap();
    for expected in (1..=BLOCK_COUNT).map(Height) {
        assert_eq!(blocks.receive_update().await.unwrap().get_height(), expected);
    }
    assert!(delayed_count.load(Relaxed) < BLOCK_COUNT, "the slow node sent every block");
}
