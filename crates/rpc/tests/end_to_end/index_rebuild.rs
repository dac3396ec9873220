//! The answers of a node whose index is damaged, unwritable or incomplete.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use jonquil_api::Base64;
use jonquil_types::{Height, Timestamp, Transaction};
use serde_json::json;

use crate::mock_chain::*;
use crate::outdated_nodes::fetch_verdict;

/// This is more than the blocks of one index run.
const BLOCK_COUNT: u64 = 2100;

fn iter_entries(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Yields the stores of the index in the `directory` of a node that have a complete run.
pub fn iter_written_stores(directory: &Path) -> impl Iterator<Item = PathBuf> {
    iter_entries(directory.join("index")).filter(|store| store.join("manifest").exists())
}

/// Returns the files of the runs with entries in the `directory` of a node, once one is complete.
fn list_tables(directory: &Path) -> Vec<PathBuf> {
    let has_entries = |path: &PathBuf| {
        path.extension() == Some("run".as_ref()) && path.metadata().is_ok_and(|it| it.len() > 0)
    };
    iter_written_stores(directory).flat_map(iter_entries).filter(has_entries).collect()
}

async fn wait_for_confirmation(node: &Node, transaction: &Transaction) {
    wait_until(async || {
        let verdict = fetch_verdict(node, "getTransaction", json!({"id": transaction.get_id()})).await;
        assert!(verdict == "confirmed" || verdict == "NodeBehind", "the verdict is {verdict}");
        verdict == "confirmed"
    })
    .await;
}

#[tokio::test]
async fn damage_at_a_read_and_a_failed_write_each_start_a_rebuild() {
    let chain = Chain::new(1);
    let payment = chain.sign_transfer(1);
    let commit_blocks = || (0..BLOCK_COUNT).for_each(|_| _ = chain.commit_block(Vec::new()));
    chain.commit_block(vec![payment.clone()]);
    commit_blocks();
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("index"), "a file in place of the directory").unwrap();
    let node = chain.restart_node(directory, 0, Height(u64::MAX)).await;
    let wait_for_run = async || wait_until(async || !list_tables(node.directory.path()).is_empty()).await;
    wait_for_run().await;

    let table = list_tables(node.directory.path()).remove(0);
    let mut damaged_bytes = fs::read(&table).unwrap();
    damaged_bytes[4] ^= 1;
    fs::write(&table, &damaged_bytes).unwrap();
    wait_until(async || {
        wait_for_confirmation(&node, &payment).await;
        list_tables(node.directory.path())
            .iter()
            .any(|path| fs::read(path).is_ok_and(|bytes| bytes != damaged_bytes))
    })
    .await;
    wait_for_run().await;

    fs::rename(node.directory.path().join("index"), node.directory.path().join("moved")).unwrap();
    commit_blocks();
    wait_until(async || {
        chain.commit_block(Vec::new());
        !list_tables(node.directory.path()).is_empty()
    })
    .await;
    wait_for_confirmation(&node, &payment).await;
}

#[tokio::test]
async fn a_follower_forwards_a_transaction_only_if_its_index_covers_the_window() {
    let chain = Chain::new(1);
    let expires_at = Timestamp::read_system_clock() + Duration::from_secs(1);
    let committed = chain.sign_expiring_transfer(1, expires_at);
    let recent = chain.sign_expiring_transfer(2, expires_at + Duration::from_secs(3));
    chain.set_block_time(Some(committed.get_window().valid_from));
    chain.commit_block(vec![committed.clone()]);
    chain.set_block_time(Some(recent.get_window().valid_from));
    chain.commit_block(Vec::new());
    // The rebuild cannot pass this block.
    chain.set_damaged_height(Some(Height(1)));
    let node = chain.start_node().await;
    node.backend.behavior.lock().has_stale_upstream = true;
    let send_transaction = async |transaction: &Transaction| {
        let parameters = json!({"transaction": Base64::from_bytes(transaction.as_bytes())});
        fetch_verdict(&node, "sendTransaction", parameters).await
    };
    assert_eq!(send_transaction(&committed).await, "InternalError");
    assert_eq!(send_transaction(&recent).await, "pending");
    // A window that starts 5 s before the newest block includes the damaged one.
    assert!(node.server.get_feed().lacks_recent_index());
    assert_eq!(node.server.get_feed().get_status().unwrap().engine.phase, jonquil_types::NodePhase::Syncing);
    chain.set_damaged_height(None);
    wait_until(async || send_transaction(&committed).await == "confirmed").await;
    assert_eq!(*node.backend.submitted_ids.lock(), [recent.get_id()]);
    wait_until(async || !node.server.get_feed().lacks_recent_index()).await;
}
