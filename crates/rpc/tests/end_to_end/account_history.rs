//! Account history across pages, restarts and pruning, and from nodes that lie.

use std::sync::atomic::Ordering;

use jonquil_client::{AccountEntry, Client, ClientError, ErrorKind, HistoryCursor};
use jonquil_exchange::Operation;
use jonquil_rpc::index::{SearchOrder, TransactionIndex};
use jonquil_types::{Address, Height, TransactionId, hash_value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::{Rewrite, start_proxy};

/// Reads every page, oldest entry last, once the index is complete.
async fn read_history(client: &Client, address: Address, limit: u32) -> (Vec<AccountEntry>, Height) {
    wait_until(async || client.get_account_history(address, None, 1).await.is_ok()).await;
    let (mut entries, mut cursor) = (Vec::new(), None);
    loop {
        let page = client.get_account_history(address, cursor, limit).await.unwrap();
        entries.extend(page.entries);
        cursor = page.next_cursor;
        if cursor.is_none() {
            return (entries, page.earliest_height);
        }
    }
}

#[tokio::test]
async fn pages_of_any_size_list_each_sent_and_received_transaction_once() {
    /// More than the blocks of one index run, so that entries are on the disk and in memory.
    const BLOCK_COUNT: u64 = 2100;
    let (chain, mut random, mut expected) = (Chain::new(1), ChaCha8Rng::seed_from_u64(2), Vec::new());
    for height in 1..=BLOCK_COUNT {
        let mut transactions = Vec::new();
        for index in 0..if height % 50 == 0 { random.random_range(0..20) } else { 0 } {
            let (from, to, is_funded) =
                (random.random_range(0..4), random.random_range(0..4), random.random_bool(0.8));
            let operation = Operation::Transfer {
                to: get_address(to),
                asset: 0,
                amount: if is_funded { 1 } else { u64::MAX },
            };
            let memo = format!("invoice {height}-{index}").into_bytes();
            transactions.push(chain.build_signer(from).sign_operation(operation, &memo).unwrap());
            expected.extend((from == 1 || to == 1 && is_funded).then_some((Height(height), memo)));
        }
        chain.commit_block(transactions);
    }
    expected.reverse();
    let check_node = async |node: &Node, expected: &[(Height, Vec<u8>)], earliest_height| {
        let client = chain.build_client(&[node.get_endpoint()]);
        for limit in [3, 1000] {
            let (entries, reported_height) = read_history(&client, get_address(1), limit).await;
            let found = entries
                .into_iter()
                .map(|entry| (entry.confirmation.get_height(), entry.payload.unwrap().memo));
            assert_eq!((&Vec::from_iter(found)[..], reported_height), (expected, earliest_height));
        }
        assert_eq!(read_history(&client, get_address(7), 10).await.0, []);
    };

    chain.has_account_history.store(false, Ordering::Relaxed);
    let mut node = chain.start_node().await;
    let client = chain.build_client(&[node.get_endpoint()]);
    wait_until(async || client.get_transaction(TransactionId([0; 32])).await.is_ok()).await;
    let error = client.get_account_history(get_address(1), None, 1).await.unwrap_err();
    assert!(error.to_string().contains("rpc.account_history"), "{error}");
    chain.has_account_history.store(true, Ordering::Relaxed);
    for _ in 0..2 {
        node = chain.restart_node(node.stop_server().await, 0, Height(BLOCK_COUNT)).await;
        check_node(&node, &expected, Height(1)).await;
    }

    node.backend.block_log.lock().retain(|height, _| height.0 >= 1000);
    expected.retain(|(height, _)| height.0 >= 1000);
    check_node(&node, &expected, Height(1000)).await;
    let cursor = Some(HistoryCursor { height: Height(999), index: 0 });
    let error =
        chain.build_client(&[node.get_endpoint()]).get_account_history(get_address(1), cursor, 1).await;
    assert_eq!(error.unwrap_err().get_rpc_error().unwrap().kind, ErrorKind::HistoryPruned);
}

#[tokio::test]
async fn a_forged_repeated_or_foreign_entry_is_rejected() {
    let chain = Chain::new(4);
    (0..3).for_each(|_| _ = chain.commit_block(vec![chain.sign_transfer(1)]));
    let node = chain.start_node().await;
    fn copy_member(result: &mut Value, from: &str, to: &str) {
        if let Some(value) = result.pointer(from).cloned() {
            *result.pointer_mut(to).unwrap() = value;
        }
    }
    fn set_member(value: &mut Value, pointer: &str, replacement: Value) {
        value.pointer_mut(pointer).into_iter().for_each(|member| *member = replacement.clone());
    }
    let rewrites: [(u64, Rewrite, Rewrite); 6] = [
        (1, |_| {}, |result| copy_member(result, "/batches/0/transactions", "/batches/1/transactions")),
        (1, |_| {}, |result| copy_member(result, "/batches/0", "/batches/1")),
        (1, |_| {}, |result| set_member(result, "/batches/0/transactions", json!([]))),
        (1, |_| {}, |result| set_member(result, "/nextCursor", json!("3:0"))),
        (1, |request| set_member(request, "/params/cursor", Value::Null), |_| {}),
        (5, |request| set_member(request, "/params/address", json!(get_address(1))), |_| {}),
    ];
    read_history(&chain.build_client(&[node.get_endpoint()]), get_address(1), 10).await;
    for (account, rewrite_request, rewrite_result) in rewrites {
        let client =
            chain.build_client(&[start_proxy(node.get_endpoint(), rewrite_request, rewrite_result).await]);
        let result = client.get_account_history(get_address(account), "3:0".parse().ok(), 10).await;
        assert!(matches!(result, Err(ClientError::Verification { .. })), "{result:?}");
    }
}

#[tokio::test]
async fn the_index_drops_the_entries_of_pruned_blocks() {
    let chain = Chain::new(1);
    let node = chain.start_node().await;
    (0..10).for_each(|_| _ = chain.commit_block(Vec::new()));
    node.backend.block_log.lock().retain(|height, _| height.0 >= 10);
    let (directory, chain_id) = (node.directory.path().join("pruned"), chain.genesis.compute_chain_id());
    let (index, writer) =
        TransactionIndex::start_writer(&directory, chain_id, true, Height(0), node.backend.clone()).unwrap();
    let build_id = |height: u64| TransactionId(hash_value("id", &height).0);
    let (address, mut heights) = (get_address(1), 1..);
    let account_key = u64::from_be_bytes(address.0[..8].try_into().unwrap());
    // Each step adds blocks until enough runs are written for a compaction.
    wait_until(async || {
        heights
            .by_ref()
            .take(200)
            .for_each(|height| index.insert_block(Height(height), &[build_id(height)], vec![account_key]));
        index.find_location(&build_id(9)).unwrap().is_none()
    })
    .await;
    assert_eq!(index.find_location(&build_id(10)).unwrap().unwrap().height, Height(10));
    let first_height = index.find_account_height(address, Height(1)..=Height(20), SearchOrder::Ascending);
    assert_eq!(first_height.unwrap(), Some(Height(10)));
    writer.stop_thread();
}
