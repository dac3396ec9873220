//! The streams of one account: idle heights, and nodes that omit entries.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use jonquil_api::{AccountBatch, Base64, ConfirmationBatch, ConfirmedTransaction, Encoded, Notification};
use jonquil_client::{Client, ClientConfig, ClientError, VerificationError};
use jonquil_exchange::{Operation, Position, Side, TimeInForce};
use jonquil_types::{Height, Transaction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};
use crate::streams::collect_updates;

/// Returns an order of account 0 and one of account 1 that fills it, in each of `markets`.
fn sign_trades(chain: &Chain, markets: &[u16]) -> Vec<Transaction> {
    let sign_order = |market, account, side| {
        let order = Operation::Place {
            market,
            order_id: 1,
            side,
            price: 1,
            quantity: 1,
            time_in_force: TimeInForce::Gtc,
        };
        chain.build_signer(account).sign_operation(order, &[]).unwrap()
    };
    markets
        .iter()
        .flat_map(|&market| [sign_order(market, 0, Side::Buy), sign_order(market, 1, Side::Sell)])
        .collect()
}

/// Three blocks, each with two entries in both lists of account 0.
fn build_chain() -> Arc<Chain> {
    let chain = Chain::new(4);
    (0..3).for_each(|_| _ = chain.commit_block(sign_trades(&chain, &[0, 1])));
    chain
}

/// Returns the height and the item count of each update of one list of account 0, from `from_height` to 3.
async fn count_items(
    client: &Client,
    is_fills: bool,
    from_height: u64,
) -> Result<Vec<(u64, usize)>, ClientError> {
    let (address, from_height, mut counts) = (get_address(0), Some(Height(from_height)), Vec::new());
    let mut fills = client.subscribe_account_fills(address, from_height).await?;
    let mut entries = client.subscribe_confirmations(address, from_height).await?;
    while counts.last().is_none_or(|(height, _)| *height < 3) {
        counts.push(if is_fills {
            fills.receive_update().await.map(|update| (update.get_height().0, update.value.len()))?
        } else {
            entries.receive_update().await.map(|update| (update.get_height().0, update.value.len()))?
        });
    }
    Ok(counts)
}

/// Returns a valid proof of only the transaction at `index` of height 2.
fn prove_entry(chain: &Chain, index: usize) -> Value {
    let committed = chain.get_block(Height(2));
    let transaction = &committed.block.get_transactions()[index];
    let receipt = Base64::from_bytes(committed.output.receipts.get_receipt(index).unwrap());
    let confirmations = ConfirmationBatch {
        height: Height(2),
        certified_header: None,
        unproven: None,
        transactions: vec![ConfirmedTransaction {
            index: index as u32,
            id: transaction.get_id(),
            receipt,
            outcome: None,
        }],
        proof: Encoded::from_value(&committed.receipt_tree.build_proof(&[index]).unwrap()),
    };
    let transactions = vec![Base64::from_bytes(transaction.as_bytes())];
    let (events, topic) =
        (&committed.output.receipts.events, jonquil_exchange::get_charges_topic(index as u32));
    let charges = vec![jonquil_api::ProvenTopic::new(events, &events.build_tree(), topic)];
    json!(Notification::Account(AccountBatch { confirmations, transactions, charges, value: None }))
}

#[tokio::test]
async fn each_kind_of_omission_is_detected_and_another_node_fills_it() {
    use VerificationError::{OmittedEntry, OmittedSuccessor};
    let chain = build_chain();
    let node = chain.start_node().await;
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let heads = connection.call_method("getAccountHistory", json!({"address": get_address(0)})).await["result"]["heads"].take();
    let replace_with = |replacement: Value| -> Box<dyn Fn(&mut Value) + Send + Sync> {
        Box::new(move |result| {
            let header = result.pointer("/account/confirmations/certifiedHeader").cloned();
            *result = replacement.clone();
            if let Some(confirmations) = result.pointer_mut("/account/confirmations") {
                confirmations["certifiedHeader"] = header.unwrap();
            }
        })
    };
    let remove_market = |index| -> Box<dyn Fn(&mut Value) + Send + Sync> {
        Box::new(move |result| _ = result["events"]["markets"].as_array_mut().unwrap().remove(index))
    };
    let parse_position = |text: &str| text.parse::<Position>().unwrap();
    let cases = [
        (false, replace_with(Value::Null), OmittedEntry(parse_position("2:2"))),
        (false, replace_with(prove_entry(&chain, 0)), OmittedSuccessor(parse_position("2:0"))),
        (false, replace_with(prove_entry(&chain, 2)), OmittedEntry(parse_position("2:0"))),
        (false, replace_with(json!({"idle": heads})), OmittedEntry(parse_position("3:2"))),
        (true, replace_with(Value::Null), OmittedEntry(parse_position("2:1"))),
        (true, remove_market(1), OmittedSuccessor(parse_position("2:0"))),
        (true, remove_market(0), OmittedEntry(parse_position("2:0"))),
        (true, replace_with(json!({"idle": heads})), OmittedEntry(parse_position("3:1"))),
    ];
    let build_client = |endpoints: &[String]| {
        let config = ClientConfig { stream_timeout: Duration::ZERO, ..ClientConfig::default() };
        Client::new(&chain.genesis, endpoints, config).unwrap()
    };
    for (is_fills, rewrite, expected) in cases {
        let rewrite_second = move |result: &mut Value| {
            if result["events"]["height"] == 2 || result["account"]["confirmations"]["height"] == 2 {
                rewrite(result);
            }
        };
        let endpoints = [start_proxy(node.get_endpoint(), |_| {}, rewrite_second).await, node.get_endpoint()];
        for from_height in [1, 2] {
            let result = count_items(&build_client(&endpoints[..1]), is_fills, from_height).await;
            assert!(
                matches!(&result, Err(ClientError::Verification { error, .. }) if *error == expected),
                "{result:?}"
            );
            let result = count_items(&build_client(&endpoints), is_fills, from_height).await;
            assert_eq!(result, Ok((from_height..=3).map(|height| (height, 2)).collect()));
        }
    }
}

#[tokio::test]
async fn a_replay_from_any_height_skips_exactly_the_idle_heights() {
    /// This is more than the blocks of one index run, so that entries are on the disk and in memory.
    const BLOCK_COUNT: u64 = 2100;
    let (chain, mut random, mut active_heights) = (Chain::new(1), ChaCha8Rng::seed_from_u64(3), Vec::new());
    for height in 1..=BLOCK_COUNT {
        let is_active = height % 500 > 450 && random.random_bool(0.5);
        let height = chain.commit_block(if is_active { sign_trades(&chain, &[1]) } else { Vec::new() });
        active_heights.extend(is_active.then_some(height));
    }
    // The restarts build the index, open it again, and drop it.
    chain.has_account_index.store(false, Ordering::Relaxed);
    let mut node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    wait_until(async || client.get_transaction(Default::default()).await.is_ok()).await;
    for has_index in [true, true, false] {
        chain.has_account_index.store(has_index, Ordering::Relaxed);
        node = chain.restart_node(node.stop_server().await, 0, Height(BLOCK_COUNT)).await;
        let client = chain.build_client(&[node.get_endpoint()]);
        wait_until(async || client.get_transaction(Default::default()).await.is_ok()).await;
        for from_height in [Height(1), active_heights[30], active_heights[30] + 1, Height(2050)] {
            let expected =
                Vec::from_iter(active_heights.iter().copied().filter(|height| *height >= from_height));
            let mut entries =
                client.subscribe_confirmations(get_address(0), Some(from_height)).await.unwrap();
            let mut fills = client.subscribe_account_fills(get_address(0), Some(from_height)).await.unwrap();
            let entries = collect_updates(&mut entries, Height(BLOCK_COUNT)).await;
            let fills = collect_updates(&mut fills, Height(BLOCK_COUNT)).await;
            assert_eq!(Vec::from_iter(entries.iter().map(|(height, _)| *height)), expected);
            assert_eq!(Vec::from_iter(fills.iter().map(|(height, _)| *height)), expected);
        }
    }
}

#[tokio::test]
async fn a_replay_skips_the_blocks_that_name_an_account_without_giving_it_an_entry() {
    const IDLE_BLOCK_COUNT: usize = 100;
    let chain = Chain::new(1);
    (0..IDLE_BLOCK_COUNT).for_each(|_| _ = chain.commit_block(vec![chain.sign_transfer(u64::MAX)]));
    let height = chain.commit_block(vec![chain.sign_transfer(1)]);
    for has_index in [true, false] {
        chain.has_account_index.store(has_index, Ordering::Relaxed);
        let node = chain.start_node().await;
        let client = chain.build_client(&[node.get_endpoint()]);
        wait_until(async || client.get_transaction(Default::default()).await.is_ok()).await;
        node.backend.block_read_count.store(0, Ordering::Relaxed);
        let mut stream = client.subscribe_confirmations(get_address(1), Some(Height(1))).await.unwrap();
        assert_eq!(stream.receive_update().await.unwrap().get_height(), height);
        let read_count = node.backend.block_read_count.load(Ordering::Relaxed);
        assert!(read_count <= 3, "{read_count} blocks were read; has_index is {has_index}");
    }
}

#[tokio::test]
async fn a_long_idle_range_before_many_entries_takes_few_reads_and_fewer_when_repeated() {
    repeat_search_of_idle_range(false).await;
}

#[tokio::test]
async fn search_of_a_later_gap_keeps_the_progress_of_an_earlier_one() {
    repeat_search_of_idle_range(true).await;
}

async fn repeat_search_of_idle_range(searches_later_gaps: bool) {
    const RANGE_BLOCK_COUNT: u64 = 2000;
    let (chain, mut random) = (Chain::new(1), ChaCha8Rng::seed_from_u64(1));
    let mut next_idle_height = None;
    for height in 1..=2 * RANGE_BLOCK_COUNT {
        let is_active = height == RANGE_BLOCK_COUNT || height > RANGE_BLOCK_COUNT && random.random_bool(0.5);
        chain.commit_block(Vec::from_iter(is_active.then(|| chain.sign_transfer(1))));
        if height > RANGE_BLOCK_COUNT && !is_active {
            next_idle_height.get_or_insert(Height(height));
        }
    }
    // The first stream stops there, and so searches no later gap.
    chain.set_damaged_height(next_idle_height.filter(|_| !searches_later_gaps));
    chain.has_account_index.store(false, Ordering::Relaxed);
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    // The idle blocks of the second subscription are not cached.
    for (from_height, max_read_count) in [(1, 300), (1000, 20)] {
        node.backend.read_heights.lock().clear();
        let mut stream =
            client.subscribe_confirmations(get_address(1), Some(Height(from_height))).await.unwrap();
        assert_eq!(stream.receive_update().await.unwrap().get_height(), Height(RANGE_BLOCK_COUNT));
        // The stream reads on after that entry, so only the idle blocks are counted.
        let read_count =
            node.backend.read_heights.lock().iter().filter(|it| it.0 < RANGE_BLOCK_COUNT).count();
        assert!(read_count <= max_read_count, "{read_count} idle blocks were read from height {from_height}");
        while searches_later_gaps && stream.get_next_height() < Height(RANGE_BLOCK_COUNT + 200) {
            stream.receive_update().await.unwrap();
        }
    }
}

#[tokio::test]
async fn an_idle_account_stream_reports_its_progress() {
    let chain = build_chain();
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(100));
    let client = chain.build_client(&[node.get_endpoint()]);
    let mut stream = client.subscribe_account_fills(get_address(0), Some(Height(4))).await.unwrap();
    assert_eq!(stream.receive_update().await.unwrap().value, []);
    assert!(stream.get_next_height() > Height(4));
}

#[tokio::test]
async fn a_long_idle_interval_omits_the_later_proofs_but_no_entry() {
    let chain = build_chain();
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(100));
    let config = ClientConfig { idle_interval: Duration::from_secs(3600), ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap();
    let mut stream = client.subscribe_confirmations(get_address(1), None).await.unwrap();
    assert!(stream.receive_update().await.unwrap().value.is_empty());
    // It exceeds the default timeout of the stream, after which a new subscription would send a proof.
    assert!(tokio::time::timeout(Duration::from_secs(8), stream.receive_update()).await.is_err());
    let height = chain.commit_block(vec![chain.sign_transfer(1)]);
    let update = stream.receive_update().await.unwrap();
    assert_eq!((update.get_height(), update.value.len()), (height, 1));

    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    for (method, parameters) in [
        ("subscribeAccount", json!({"address": get_address(1), "idleIntervalMs": 1999})),
        ("subscribeAccount", json!({"address": get_address(1), "idleIntervalMs": u64::MAX})),
        ("subscribeFills", json!({"address": get_address(1), "idleIntervalMs": 0})),
    ] {
        let response = connection.call_method(method, parameters).await;
        assert!(response["error"]["message"].as_str().unwrap().contains("idleIntervalMs"), "{response}");
    }
}

#[tokio::test]
async fn a_stream_with_a_long_idle_interval_receives_nothing_but_its_proofs() {
    let chain = build_chain();
    let node = chain.start_node().await;
    chain.start_producing(Duration::from_millis(100));
    let (sender, results) = std::sync::mpsc::channel();
    let endpoint =
        start_proxy(node.get_endpoint(), |_| {}, move |result| _ = sender.send(result.clone())).await;
    let [idle_interval, resend_timeout] = [4, 30].map(Duration::from_secs);
    let config = ClientConfig { idle_interval, resend_timeout, ..ClientConfig::default() };
    let client = Client::new(&chain.genesis, &[endpoint], config).unwrap();
    let mut stream = client.subscribe_account_fills(get_address(0), None).await.unwrap();
    let mut last_results = Vec::new();
    for _ in 0..3 {
        stream.receive_update().await.unwrap();
        last_results = Vec::from_iter(results.try_iter());
    }
    assert!(matches!(&last_results[..], [result] if result.get("idle").is_some()), "{last_results:?}");
}

#[tokio::test]
async fn a_replay_reads_the_entries_of_large_blocks_through_their_outlines() {
    let chain = Chain::new(1);
    let commit_block = |_| chain.commit_block(Vec::from_iter((0..1000).map(|_| chain.sign_transfer(1))));
    let heights = [(); 3].map(commit_block);
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    wait_until(async || client.get_transaction(Default::default()).await.is_ok()).await;
    node.backend.read_heights.lock().clear();
    let mut stream = client.subscribe_confirmations(get_address(1), Some(Height(1))).await.unwrap();
    for height in heights {
        let update = stream.receive_update().await.unwrap();
        assert_eq!((update.get_height(), update.value.len()), (height, 1000));
    }
    assert_eq!(*node.backend.read_heights.lock(), []);
}

#[tokio::test]
async fn a_stream_resumes_from_a_pruned_height_unless_it_would_miss_an_entry() {
    let chain = Chain::new(1);
    for height in 1..=8 {
        chain.commit_block(Vec::from_iter([2, 7, 8].contains(&height).then(|| chain.sign_transfer(1))));
    }
    chain.set_first_stored_height(Height(5));
    let node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    let mut stream = client.subscribe_confirmations(get_address(1), Some(Height(3))).await.unwrap();
    for expected in [7, 8].map(Height) {
        assert_eq!(stream.receive_update().await.unwrap().get_height(), expected);
    }
    let mut stream = client.subscribe_confirmations(get_address(2), Some(Height(1))).await.unwrap();
    assert_eq!(stream.receive_update().await.unwrap().get_height(), Height(8));
    let mut stream = client.subscribe_confirmations(get_address(1), Some(Height(2))).await.unwrap();
    let error = stream.receive_update().await.unwrap_err();
    assert_eq!(error.get_rpc_error().unwrap().kind, jonquil_client::ErrorKind::HistoryPruned);
}
