//! The index claims exactly the blocks that it has, and finds every block that the block log has.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Duration;

use jonquil_rpc::{CommittedBlock, StoredBlock};
use jonquil_types::{Height, Timestamp, Transaction};
use serde_json::json;
use tempfile::TempDir;

use crate::index_rebuild::iter_written_stores;
use crate::mock_chain::*;
use crate::outdated_nodes::fetch_verdict;
use crate::proxy::RawConnection;

/// This is more than the blocks of one index run.
const BLOCK_COUNT: u64 = 2100;
const TIP: Height = Height(u64::MAX);

fn commit_empty_blocks(chain: &Chain, block_count: u64) {
    (0..block_count).for_each(|_| _ = chain.commit_block(Vec::new()));
}

/// Returns the directory of the store of `node`, once that has a run.
async fn wait_for_run(node: &Node) -> PathBuf {
    let mut store = None;
    wait_until(async || {
        store = iter_written_stores(node.directory.path()).next();
        store.is_some()
    })
    .await;
    store.unwrap()
}

async fn wait_for_confirmation(node: &Node, transaction: &Transaction) {
    wait_until(async || {
        let verdict = fetch_verdict(node, "getTransaction", json!({"id": transaction.get_id()})).await;
        assert_ne!(verdict, "unknown");
        verdict == "confirmed"
    })
    .await;
}

#[tokio::test]
async fn a_retried_write_claims_no_block_that_was_backfilled_after_the_first_attempt() {
    let chain = Chain::new(1);
    let payment = chain.sign_transfer(1);
    chain.commit_block(vec![payment.clone()]);
    commit_empty_blocks(&chain, BLOCK_COUNT);
    chain.set_first_stored_height(Height(2));
    let node = chain.start_node().await;
    let store = wait_for_run(&node).await;
    let node = chain.restart_node(node.stop_server().await, 0, TIP).await;
    assert_eq!(
        fetch_verdict(&node, "getTransaction", json!({"id": payment.get_id()})).await,
        "HistoryPruned"
    );
    let (manifest, temporary_path) = (fs::read(store.join("manifest")).unwrap(), store.join("manifest.tmp"));
    // Each write of the next manifest fails with `ENOSPC`.
    symlink("/dev/full", &temporary_path).unwrap();
    let get_change_time = || store.metadata().unwrap().modified().unwrap();
    fs::File::open(&store).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    commit_empty_blocks(&chain, BLOCK_COUNT);
    wait_until(async || {
        chain.commit_block(Vec::new());
        get_change_time() > std::time::UNIX_EPOCH
    })
    .await;
    let CommittedBlock { block, certificate, output, .. } = chain.get_block(Height(1));
    node.backend.block_log.lock().insert(Height(1), StoredBlock { block, certificate, output: Some(output) });
    wait_for_confirmation(&node, &payment).await;
    fs::remove_file(temporary_path).unwrap();
    wait_until(async || fs::read(store.join("manifest")).unwrap() != manifest).await;

    chain.set_first_stored_height(Height(1));
    let node = chain.restart_node(node.stop_server().await, 0, TIP).await;
    wait_for_confirmation(&node, &payment).await;
}

#[tokio::test]
async fn blocks_below_a_gap_are_indexed() {
    let chain = Chain::new(1);
    let payments = [1, 2, 3].map(|amount| chain.sign_transfer(amount));
    for payment in &payments {
        chain.commit_block(vec![payment.clone()]);
        chain.commit_block(Vec::new());
    }
    let mut blocks = chain.start_node().await.backend.block_log.lock().clone();
    blocks.retain(|height, _| ![2, 4].contains(&height.0));
    blocks.get_mut(&Height(3)).unwrap().output = None;
    chain.set_first_stored_height(Height(5));
    let node = chain.start_node().await;
    *node.backend.block_log.lock() = blocks;
    for payment in [&payments[0], &payments[2]] {
        wait_for_confirmation(&node, payment).await;
    }
    let absent = json!({"id": chain.sign_transfer(4).get_id()});
    assert_eq!(fetch_verdict(&node, "getTransaction", absent).await, "HistoryPruned");
}

#[tokio::test]
async fn an_unreachable_archive_delays_only_the_index_of_its_own_blocks() {
    check_archive_outage(false).await;
}

#[tokio::test]
async fn archived_blocks_count_as_unindexed_while_the_bucket_refuses_their_reads() {
    check_archive_outage(true).await;
}

async fn check_archive_outage(is_refusing: bool) {
    let chain = Chain::new(1);
    chain.set_archive_refusing(is_refusing);
    let payments = [1, 2].map(|amount| chain.sign_transfer(amount));
    // Both are below the last validity window, which a rebuild indexes first.
    for (index, delay_s) in [0, 1, 200, 400].into_iter().enumerate() {
        chain.set_block_time(Some(payments[1].get_window().valid_from + Duration::from_secs(delay_s)));
        chain.commit_block(Vec::from_iter(payments.get(index).cloned()));
    }
    chain.set_first_reachable_height(Height(2));
    let node = chain.start_node().await;
    wait_for_confirmation(&node, &payments[1]).await;
    wait_until(async || node.server.get_feed().get_index_rebuild_height().is_none()).await;
    let parameters = json!({"id": payments[0].get_id()});
    assert_eq!(fetch_verdict(&node, "getTransaction", parameters).await, "HistoryPruned");
    assert_eq!(node.server.get_feed().find_unindexed_height(), Some(Height(1)));
    chain.set_first_reachable_height(Height(1));
    wait_until(async || node.server.get_feed().find_unindexed_height().is_none()).await;
    assert_eq!(
        fetch_verdict(&node, "getTransaction", json!({"id": payments[0].get_id()})).await,
        "confirmed"
    );
}

#[tokio::test]
async fn the_index_of_another_history_is_rebuilt() {
    let (other_chain, chain) = (Chain::new(1), Chain::new(1));
    commit_empty_blocks(&other_chain, BLOCK_COUNT);
    let node = other_chain.start_node().await;
    let store = wait_for_run(&node).await;
    let directory = node.stop_server().await;
    // A network that is created again from the same genesis has the same chain ID.
    let [other_id, id] = [&other_chain, &chain].map(|chain| chain.genesis.compute_chain_id().to_string());
    fs::rename(&store, store.to_str().unwrap().replace(&other_id, &id)).unwrap();

    let payment = chain.sign_transfer(1);
    chain.set_block_time(Some(payment.get_window().valid_from));
    chain.commit_block(vec![payment.clone()]);
    commit_empty_blocks(&chain, BLOCK_COUNT);
    wait_for_confirmation(&chain.restart_node(directory, 0, TIP).await, &payment).await;
}

#[tokio::test]
async fn a_start_deletes_only_indexes_from_a_linked_directory() {
    let chain = Chain::new(1);
    let payment = chain.sign_transfer(1);
    chain.commit_block(vec![payment.clone()]);
    let (directory, shared_directory) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    symlink(shared_directory.path(), directory.path().join("index")).unwrap();
    let old_store = shared_directory.path().join(format!("v3-{}", chain.genesis.compute_chain_id()));
    let other_paths =
        ["backup", "lock", "version", "v3-other"].map(|name| shared_directory.path().join(name));
    for path in other_paths.iter().chain([&old_store]) {
        fs::write(path, "content").unwrap();
    }
    wait_for_confirmation(&chain.restart_node(directory, 0, TIP).await, &payment).await;
    assert_eq!(other_paths.map(|path| path.exists()), [true; 4]);
    assert!(!old_store.exists());
}

#[tokio::test]
async fn a_repaired_segment_is_indexed_without_a_pause_after_each_block() {
    let chain = Chain::new(1);
    let payment = chain.sign_transfer(1);
    chain.set_block_time(Some(payment.get_window().valid_from));
    commit_empty_blocks(&chain, BLOCK_COUNT);
    let damaged_heights = Height(1)..=chain.commit_block(vec![payment.clone()]);
    chain.commit_block(Vec::new());
    chain.set_damaged_heights(Some(damaged_heights));
    let node = chain.start_node().await;
    let parameters = json!({"id": payment.get_id()});
    assert_eq!(fetch_verdict(&node, "getTransaction", parameters).await, "InternalError");
    // The backend still counts these heights as available.
    assert!(node.server.get_feed().find_unindexed_height().is_some());
    chain.set_damaged_heights(None);
    // A pause of one poll interval for each block would take 210 s, which exceeds the timeout of this wait.
    wait_for_confirmation(&node, &payment).await;
    wait_until(async || node.server.get_feed().find_unindexed_height().is_none()).await;
}

#[tokio::test]
async fn an_unreadable_block_fails_only_the_lookups_whose_windows_it_may_be_in() {
    let chain = Chain::new(1);
    for time in [100, 200, 300] {
        chain.set_block_time(Some(Timestamp(time)));
        chain.commit_block(Vec::new());
    }
    chain.set_damaged_height(Some(Height(2)));
    let (node, id) = (chain.start_node().await, chain.sign_transfer(1).get_id());
    for (valid_from, expected) in [(0, "InternalError"), (200, "InternalError"), (301, "unknown")] {
        let parameters = json!({"id": id, "validFrom": valid_from});
        assert_eq!(fetch_verdict(&node, "getTransaction", parameters).await, expected, "{valid_from}");
    }
}

#[tokio::test]
async fn a_hung_archive_delays_no_read_of_a_local_block() {
    let chain = Chain::new(1);
    commit_empty_blocks(&chain, BLOCK_COUNT);
    chain.set_first_reachable_height(Height(10));
    let node = chain.start_node().await;
    let gate = node.backend.archive_gate.lock().await;
    let read_block = async |height: u64| {
        let (mut connection, parameters) = (
            RawConnection::connect_to(&node.get_endpoint()).await,
            json!({"height": height, "detail": "full"}),
        );
        connection.call_method("getBlock", parameters).await
    };
    let read_local_block = async {
        wait_until(async || {
            [1, 2].iter().all(|height| node.backend.read_heights.lock().contains(&Height(*height)))
        })
        .await;
        let reply = read_block(20).await;
        drop(gate);
        reply
    };
    let (_, _, reply) = tokio::join!(read_block(1), read_block(2), read_local_block);
    assert_eq!(reply["result"]["height"], 20, "{reply}");
}

#[tokio::test]
async fn an_unreachable_archive_fails_no_lookup_of_a_recent_window() {
    let (chain, now) = (Chain::new(1), Timestamp::read_system_clock());
    let payment = chain.sign_transfer(1);
    for age_s in [900, 800, 700, 600, 0] {
        chain.set_block_time(Some(now - Duration::from_secs(age_s)));
        chain.commit_block(Vec::new());
    }
    chain.set_first_stored_height(Height(2));
    let node = chain.start_node().await;
    wait_until(async || node.server.get_feed().get_index_rebuild_height().is_none()).await;
    chain.set_first_reachable_height(Height(4));
    let look_up_payment = async |age_s| {
        let parameters = json!({"id": payment.get_id(), "validFrom": now - Duration::from_secs(age_s)});
        fetch_verdict(&node, "getTransaction", parameters).await
    };
    assert_eq!(look_up_payment(10).await, "unknown");
    assert_eq!(look_up_payment(750).await, "InternalError");
    chain.set_first_reachable_height(Height(1));
    assert_eq!(look_up_payment(750).await, "unknown");
    assert_eq!(look_up_payment(850).await, "HistoryPruned");
}
