//! Streams against the blocks that they report, with nodes that fail, lie and lack history.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::StreamExt;
use jonquil_api::Notification;
use jonquil_client::{BookUpdate, Client, ClientConfig, ClientError, ErrorKind, Stream};
use jonquil_exchange::{MarketEvents, Operation, OrderBookQuery, Side, TimeInForce};
use jonquil_types::{Height, Transaction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::{RawConnection, Rewrite, start_proxy};

pub fn build_order(order_id: u64, side: Side, price: u64) -> Operation {
    let (quantity, time_in_force) = (1 + order_id % 3, TimeInForce::Gtc);
    Operation::Place { market: 0, order_id, side, price, quantity, time_in_force }
}

pub fn sign_order(chain: &Chain, account: u64, order_id: u64, side: Side, price: u64) -> Transaction {
    chain.build_signer(account).sign_operation(build_order(order_id, side, price), &[]).unwrap()
}

/// Returns the non-default values of `stream` up to `last_height`, which must have an update.
pub async fn collect_updates<T: Default + PartialEq>(
    stream: &mut Stream<T>,
    last_height: Height,
) -> Vec<(Height, T)> {
    let mut updates = Vec::new();
    while stream.get_next_height() <= last_height {
        // A cancelled call must lose nothing.
        if let Ok(update) = tokio::time::timeout(Duration::from_millis(1), stream.receive_update()).await {
            updates.push(update.map(|update| (update.get_height(), update.value)).unwrap());
        } else {
            updates.push(
                stream.receive_update().await.map(|update| (update.get_height(), update.value)).unwrap(),
            );
        }
    }
    updates.retain(|(_, value)| *value != T::default());
    updates
}

#[tokio::test]
async fn every_stream_matches_the_chain_across_failovers() {
    let (chain, mut random) = (Chain::new(4), ChaCha8Rng::seed_from_u64(1));
    chain.commit_block(Vec::new());
    let mut nodes = vec![chain.start_node().await, chain.start_node().await, chain.start_node().await];
    let client = chain.build_client(&Vec::from_iter(nodes.iter().map(Node::get_endpoint)));
    let address = get_address(2);
    let mut blocks = client.subscribe_blocks(None).await.unwrap();
    let mut confirmations = client.subscribe_confirmations(address, None).await.unwrap();
    let mut account_fills = client.subscribe_account_fills(address, None).await.unwrap();
    let mut market_fills = client.subscribe_market_fills(0, None).await.unwrap();
    let mut book = client.subscribe_book(0).await.unwrap();
    assert!(matches!(book.receive_update().await.unwrap().value, BookUpdate::Snapshot(_)));
    let mut order_ids = 1..;
    for phase in 0..3 {
        let (mut expected_ids, mut expected_trades, mut tip) = (Vec::new(), Vec::new(), Height(0));
        for remaining_count in (0..30).rev() {
            let mut sign =
                |account, side, price| sign_order(&chain, account, order_ids.next().unwrap(), side, price);
            let mut transactions = Vec::new();
            for _ in 0..random.random_range(0..4) {
                let side = if random.random() { Side::Buy } else { Side::Sell };
                transactions.push(sign(random.random_range(0..6), side, random.random_range(95..105)));
            }
            if remaining_count == 0 {
                transactions.extend([sign(7, Side::Sell, 200), sign(2, Side::Buy, 200)]);
            }
            tip = chain.commit_block(transactions.clone());
            let own = transactions.iter().filter(|item| item.get_signer() == address);
            expected_ids.extend(own.map(|item| (tip, item.get_id())));
            let events =
                MarketEvents::from_bytes(chain.get_block(tip).output.receipts.events.get_events(0)).unwrap();
            expected_trades.extend(events.trades.into_iter().map(|trade| (tip, trade)));
            match (phase, remaining_count) {
                (1, 15) => drop(nodes.remove(0).stop_server().await),
                (2, 15) => nodes[0].backend.behavior.lock().is_partitioned = true,
                _ => {}
            }
        }
        fn flatten_updates<T, U>(updates: Vec<(Height, Vec<T>)>, convert: fn(T) -> U) -> Vec<(Height, U)> {
            let flatten =
                |(height, items): (_, Vec<T>)| items.into_iter().map(move |item| (height, convert(item)));
            updates.into_iter().flat_map(flatten).collect()
        }
        let (entries, fills, trades, ()) = tokio::join!(
            collect_updates(&mut confirmations, tip),
            collect_updates(&mut account_fills, tip),
            collect_updates(&mut market_fills, tip),
            async {
                for height in tip.0 - 29..=tip.0 {
                    let (block, update) = tokio::join!(blocks.receive_update(), book.receive_update());
                    assert_eq!(
                        [block.unwrap().get_height(), update.unwrap().get_height()],
                        [Height(height); 2]
                    );
                }
            }
        );
        assert_eq!(flatten_updates(entries, |entry| entry.transaction.get_id()), expected_ids);
        assert_eq!(flatten_updates(trades, |trade| trade), expected_trades);
        expected_trades.retain(|(_, trade)| [trade.taker, trade.maker].contains(&address));
        assert_eq!(flatten_updates(fills, |fill| fill.trade), expected_trades);
        assert_eq!(book.get_book(100), client.get_order_book(0, 100).await.unwrap().value);
    }
}

#[tokio::test]
async fn a_replay_that_overflows_the_queue_of_the_client_has_no_gap() {
    let chain = Chain::new(1);
    let mut expected = Vec::new();
    for index in 0..1500 {
        let height =
            chain.commit_block(if index % 2 == 1 { vec![chain.sign_transfer(1)] } else { Vec::new() });
        expected.extend((index % 2 == 1).then_some(height));
    }
    for has_index in [true, false] {
        chain.has_account_index.store(has_index, Ordering::Relaxed);
        let node = chain.start_node().await;
        let client = chain.build_client(&[node.get_endpoint()]);
        let mut stream = client.subscribe_confirmations(get_address(1), Some(Height(1))).await.unwrap();
        let mut updates = collect_updates(&mut stream, expected[0]).await;
        tokio::time::sleep(Duration::from_millis(300)).await;
        updates.extend(collect_updates(&mut stream, Height(1500)).await);
        assert_eq!(Vec::from_iter(updates.iter().map(|(height, _)| *height)), expected);
    }
}

#[tokio::test]
async fn a_book_of_more_than_1000_levels_stays_exact() {
    let chain = Chain::new(1);
    let sign_orders = |account, side, prices: std::ops::Range<u64>| {
        prices.map(|price| sign_order(&chain, account, 3 * price, side, price)).collect()
    };
    chain.commit_block(sign_orders(0, Side::Sell, 1..1800));
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    let (mut book, mut snapshot_count) = (client.subscribe_book(0).await.unwrap(), 0);
    for step in 0..5 {
        let mut orders: Vec<_> = sign_orders(1, Side::Buy, step * 300 + 1..step * 300 + 301);
        orders.push(sign_order(&chain, 2, step, Side::Sell, 1700));
        let height = chain.commit_block(orders);
        while book.get_height() < height {
            let update = book.receive_update().await.unwrap();
            snapshot_count += usize::from(matches!(update.value, BookUpdate::Snapshot(_)));
        }
        let local = book.get_book(1000);
        assert!(local.asks.len() >= 200);
        assert_eq!(local, client.get_order_book(0, local.asks.len() as u32).await.unwrap().value);
    }
    assert!(snapshot_count > 1);
}

#[tokio::test]
async fn a_raw_book_subscription_starts_with_a_snapshot_unless_it_resumes() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(vec![sign_order(&chain, 0, 3, Side::Buy, 100)]);
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    connection.call_method("subscribeBook", json!({"market": 0})).await;
    let snapshot = connection.receive_json().await["params"]["result"].take();
    let Notification::Snapshot(snapshot) = serde_json::from_value(snapshot).unwrap() else {
        panic!("not a snapshot")
    };
    let (client, query) =
        (chain.build_client(&[node.get_endpoint()]), OrderBookQuery { market: 0, depth: 1000 });
    assert_eq!(client.get_verifier().verify_state(&query, Height(1), &snapshot).unwrap().value.bids.len(), 1);
    chain.commit_block(vec![sign_order(&chain, 1, 3, Side::Sell, 100)]);
    let live = connection.receive_json().await["params"]["result"].take();
    assert_eq!(live["events"]["markets"][0]["value"]["levelChanges"][0]["quantity"], "0");
    connection.call_method("subscribeBook", json!({"market": 0, "fromHeight": 2})).await;
    assert_eq!(connection.receive_json().await["params"]["result"], live);
    for (method, parameters, expected) in [
        ("subscribeFills", json!({}), "InvalidParams"),
        ("subscribeFills", json!({"market": 0, "address": get_address(0)}), "InvalidParams"),
        ("subscribeBlocks", json!({"fromHeight": 0}), "InvalidParams"),
        ("subscribeBlocks", json!({"fromHeight": u64::MAX}), "NodeBehind"),
    ] {
        assert_eq!(connection.call_method(method, parameters).await["error"]["data"]["name"], expected);
    }
}

#[tokio::test]
async fn a_stream_rejects_a_skipped_repeated_or_altered_height() {
    let chain = Chain::new(4);
    for order_id in [3, 6, 9] {
        let sign = |account, side| sign_order(&chain, account, order_id, side, 100);
        chain.commit_block(vec![sign(0, Side::Buy), sign(1, Side::Sell)]);
    }
    let node = chain.start_node().await;
    fn rewrite_second(result: &mut Value, pointer: &str, replacement: Value) {
        if result["events"]["height"] == 2 {
            *result.pointer_mut(pointer).unwrap() = replacement;
        }
    }
    let rewrites: [(Rewrite, Rewrite); 6] = [
        (|_| {}, |result| rewrite_second(result, "", Value::Null)),
        (|_| {}, |result| rewrite_second(result, "/events/markets", json!([]))),
        (|_| {}, |result| rewrite_second(result, "/events/markets/0/events", json!(""))),
        (|_| {}, |result| rewrite_second(result, "/events/height", json!(1))),
        (|request| _ = request.pointer_mut("/params/market").map(|market| *market = json!(1)), |_| {}),
        (|request| _ = request.pointer_mut("/params/fromHeight").map(|height| *height = json!(2)), |_| {}),
    ];
    let count_trades = async |endpoints: &[String]| {
        let config = ClientConfig { stream_timeout: Duration::ZERO, ..ClientConfig::default() };
        let client = Client::new(&chain.genesis, endpoints, config).unwrap();
        let (mut stream, mut counts) = (client.subscribe_market_fills(0, Some(Height(1))).await?, Vec::new());
        for _ in 0..3 {
            counts.push(
                stream.receive_update().await.map(|update| (update.get_height().0, update.value.len()))?,
            );
        }
        Ok(counts)
    };
    for (rewrite_request, rewrite_result) in rewrites {
        let byzantine = start_proxy(node.get_endpoint(), rewrite_request, rewrite_result).await;
        let result = count_trades(std::slice::from_ref(&byzantine)).await;
        assert!(matches!(result, Err(ClientError::Verification { .. })), "{result:?}");
        assert_eq!(count_trades(&[byzantine, node.get_endpoint()]).await, Ok(vec![(1, 1), (2, 1), (3, 1)]));
    }
}

#[tokio::test]
async fn a_pruned_height_is_an_error_unless_another_node_has_it() {
    let chain = Chain::new(4);
    (0..3).for_each(|_| _ = chain.commit_block(vec![chain.sign_transfer(1)]));
    let (pruned, archive) = (chain.start_node().await, chain.start_node().await);
    pruned.backend.block_log.lock().remove(&Height(1));
    let client = chain.build_client(&[pruned.get_endpoint(), archive.get_endpoint()]);
    let receive_first = async |client: Client| {
        client.subscribe_confirmations(get_address(1), Some(Height(1))).await?.receive_update().await
    };
    let error = receive_first(client.with_endpoint_order(&[0])).await.unwrap_err();
    assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::HistoryPruned);
    assert_eq!(receive_first(client).await.unwrap().get_height(), Height(1));
}

#[tokio::test]
async fn a_subscriber_that_does_not_read_is_told_and_disconnected() {
    let chain = Chain::new(1);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let mut slow = RawConnection::connect_to(&node.get_endpoint()).await;
    slow.call_method("subscribeAccount", json!({"address": get_address(0)})).await;
    let client = chain.build_client(&[node.get_endpoint()]);
    let mut blocks = client.subscribe_blocks(None).await.unwrap();
    let mut messages = std::pin::pin!(slow.0.peekable());
    // The first 20 notifications, 1.3 MB each, fill the socket buffers and the queue of the connection.
    for index in 0..100 {
        let sign_transfer = |_| chain.build_signer(0).sign_operation(build_transfer(1), &[0; 4096]).unwrap();
        let height = chain.commit_block((0..if index < 20 { 100 } else { 1 }).map(sign_transfer).collect());
        assert_eq!(blocks.receive_update().await.unwrap().get_height(), height);
        // The lag counts from the first notification, so that must not be late.
        assert!(messages.as_mut().peek().await.is_some());
    }
    let mut results = Vec::new();
    while let Some(Ok(message)) = messages.next().await {
        let message =
            message.is_text().then(|| serde_json::from_slice::<Value>(&message.into_data()).unwrap());
        results.extend(message.map(|mut message| message["params"]["result"].take()));
    }
    let error = &results.pop().unwrap()["error"];
    assert_eq!(error["data"]["name"], "SlowSubscriber");
    assert!(
        error["message"].as_str().unwrap().ends_with(&format!("height {}", results.len() + 2)),
        "{error}"
    );
    assert!(
        results
            .iter()
            .zip(2..)
            .all(|(result, height)| result["account"]["confirmations"]["height"] == height)
    );
}

#[tokio::test]
async fn lagging_subscribers_share_the_reads_of_each_height() {
    const BLOCK_COUNT: u64 = 200;
    const STREAM_COUNT: u64 = 50;
    let chain = Chain::new(1);
    (0..BLOCK_COUNT).for_each(|_| _ = chain.commit_block(Vec::new()));
    let node = chain.start_node().await;
    // Further reads hang.
    node.backend.unblocked_read_count.store(3 * BLOCK_COUNT as usize, Ordering::Relaxed);
    node.backend.is_disk_blocked.store(true, Ordering::Relaxed);
    let replay_blocks = async |first_height| {
        let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
        connection.call_until_admitted("subscribeBlocks", json!({"fromHeight": first_height})).await;
        for height in first_height..=BLOCK_COUNT {
            assert_eq!(connection.receive_json().await["params"]["result"]["block"]["height"], height);
        }
    };
    futures_util::future::join_all((1..=STREAM_COUNT).map(|index| replay_blocks(3 * index))).await;
    node.backend.is_disk_blocked.store(false, Ordering::Relaxed);
}
