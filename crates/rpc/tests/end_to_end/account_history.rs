//! Account history across pages, restarts and pruning, and from nodes that lie.

use std::sync::atomic::Ordering;

use jonquil_client::{AccountEntry, Client, ClientError, ErrorKind};
use jonquil_exchange::Operation;
use jonquil_rpc::index::{IndexedBlock, TransactionIndex};
use jonquil_types::{Address, Height, TransactionId, hash_value};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::{Rewrite, start_proxy};

/// Reads pages, oldest entry last, until the end or an error.
async fn read_history(
    client: &Client,
    address: Address,
    limit: u32,
) -> (Vec<AccountEntry>, Option<ClientError>) {
    let (mut entries, mut cursor) = (Vec::new(), None);
    loop {
        let page = match client.get_account_history(address, cursor, limit).await {
            Ok(page) => page.value,
            Err(error) => return (entries, Some(error)),
        };
        entries.extend(page.entries);
        cursor = page.next_cursor;
        if cursor.is_none() {
            return (entries, None);
        }
    }
}

#[tokio::test]
async fn pages_of_any_size_list_each_sent_and_received_transaction_once() {
    let (chain, mut random, mut expected) = (Chain::new(1), ChaCha8Rng::seed_from_u64(2), Vec::new());
    for height in 1..=210 {
        let mut transactions = Vec::new();
        for index in 0..if height % 5 == 0 { random.random_range(0..20) } else { 0 } {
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
    let check_nodes = async |nodes: &[&Node], expected: &[(Height, Vec<u8>)], expected_error| {
        let client = chain.build_client(&Vec::from_iter(nodes.iter().map(|node| node.get_endpoint())));
        for limit in [3, 1000] {
            let (entries, error) = read_history(&client, get_address(1), limit).await;
            let found = entries
                .into_iter()
                .map(|entry| (entry.confirmation.get_height(), entry.payload.unwrap().memo));
            let error = error.map(|error| error.get_rpc_error().unwrap().kind);
            assert_eq!((&Vec::from_iter(found)[..], error), (expected, expected_error));
        }
        assert_eq!(read_history(&client, get_address(7), 10).await, (Vec::new(), None));
    };

    chain.has_account_index.store(false, Ordering::Relaxed);
    let (archive, pruned) = (chain.start_node().await, chain.start_node().await);
    pruned.backend.block_log.lock().retain(|height, _| height.0 >= 100);
    check_nodes(&[&archive], &expected, None).await;
    check_nodes(&[&pruned, &pruned, &pruned, &pruned, &pruned, &archive], &expected, None).await;
    expected.retain(|(height, _)| height.0 >= 100);
    check_nodes(&[&pruned], &expected, Some(ErrorKind::HistoryPruned)).await;
    let client = chain.build_client(&[archive.get_endpoint()]);
    let error = client.get_account_history(get_address(1), "7:0".parse().ok(), 1).await.unwrap_err();
    assert_eq!(error.get_rpc_error().unwrap().kind, ErrorKind::InvalidParams);
}

#[tokio::test]
async fn a_forged_repeated_foreign_or_omitted_entry_is_rejected() {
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
    fn remove_batch(result: &mut Value, index: usize) {
        result.get_mut("batches").and_then(Value::as_array_mut).map(|batches| batches.remove(index));
    }
    let expect_rejection = async |byzantine: &[String], account, cursor| {
        let result =
            chain.build_client(byzantine).get_account_history(get_address(account), cursor, 10).await;
        assert!(matches!(result, Err(ClientError::Verification { .. })), "cursor {cursor:?}: {result:?}");
    };
    let rewrites: [(u64, Rewrite, Rewrite); 8] = [
        (1, |_| {}, |result| copy_member(result, "/batches/0/transactions", "/batches/1/transactions")),
        (1, |_| {}, |result| copy_member(result, "/batches/0", "/batches/1")),
        (1, |_| {}, |result| set_member(result, "/batches/0/transactions", json!([]))),
        (1, |_| {}, |result| remove_batch(result, 0)),
        (1, |_| {}, |result| remove_batch(result, 1)),
        (1, |_| {}, |result| set_member(result, "/batches", json!([]))),
        (1, |request| set_member(request, "/params/cursor", json!("2:0")), |_| {}),
        (5, |request| set_member(request, "/params/address", json!(get_address(1))), |_| {}),
    ];
    for (account, rewrite_request, rewrite_result) in rewrites {
        let byzantine = [start_proxy(node.get_endpoint(), rewrite_request, rewrite_result).await];
        for cursor in [None, "3:0".parse().ok()] {
            expect_rejection(&byzantine, account, cursor).await;
        }
    }
    let request_rewrites: [(Rewrite, _); 2] = [
        (|request| set_member(request, "/params/address", json!(get_address(5))), None),
        (|request| set_member(request, "/params/cursor", Value::Null), "2:0".parse().ok()),
    ];
    for (rewrite_request, cursor) in request_rewrites {
        expect_rejection(&[start_proxy(node.get_endpoint(), rewrite_request, |_| {}).await], 1, cursor).await;
    }

    // A false end of the history only costs another request.
    let end_early: Rewrite = |result| {
        result
            .get_mut("batches")
            .and_then(Value::as_array_mut)
            .into_iter()
            .for_each(|batches| batches.truncate(1));
        set_member(result, "/nextCursor", Value::Null);
    };
    let client = chain.build_client(&[start_proxy(node.get_endpoint(), |_| {}, end_early).await]);
    let (entries, error) = read_history(&client, get_address(1), 10).await;
    assert_eq!((entries.len(), error), (3, None));
}

#[tokio::test]
async fn the_index_drops_the_entries_of_pruned_blocks() {
    let chain = Chain::new(1);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let (directory, chain_id) = (node.directory.path().join("pruned"), chain.genesis.compute_chain_id());
    let (index, writer) =
        TransactionIndex::start_writer(&directory, chain_id, true, Height(0), node.backend.clone()).unwrap();
    let build_id = |height: u64| TransactionId(hash_value("id", &height).0);
    let address = get_address(1);
    let account_key = u64::from_be_bytes(address.0[..8].try_into().unwrap());
    let insert_height = |height| {
        let (ids, accounts) = (&[build_id(height)], vec![(account_key, None)]);
        index.insert_block(IndexedBlock {
            height: Height(height),
            time: Default::default(),
            ids,
            accounts,
            outline: None,
        })
    };
    let find_height = |height| {
        let times = Default::default()..=Default::default();
        index
            .find_location(&build_id(height), &times, &(Height(0)..=Height(0)), |it| Ok(Some(it.height)))
            .unwrap()
    };
    // A run has 2,000 blocks, and the write of the second deletes the first.
    (1..=2000).for_each(insert_height);
    let run_path = directory.join(format!("v6-{chain_id}-accounts/0.run"));
    wait_until(async || run_path.with_file_name("manifest").exists()).await;
    assert_eq!(find_height(2000), Some(Height(2000)));
    let (_, stored) = node.backend.block_log.lock().pop_first().unwrap();
    node.backend.block_log.lock().insert(Height(2001), stored);
    (2001..=4000).for_each(insert_height);
    wait_until(async || find_height(2000).is_none() && !run_path.exists()).await;
    assert_eq!(find_height(2001), Some(Height(2001)));
    assert_eq!(
        [2000, 2001].map(|height| index.find_account_height(address, Height(height))),
        [None, Some(Height(2001))]
    );
    writer.stop_thread();
}
