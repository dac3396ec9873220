//! A validator fills an archive, and a follower that has restored a snapshot serves the earlier history from it.

use jonquil_engine::{SyncRequest, SyncResponse};
use jonquil_follower::wire::{Reply, Request, open_connection};
use jonquil_types::Height;
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use tokio::runtime::Runtime;

use crate::cluster::Cluster;
use crate::support::{TIMEOUT, wait_until};

/// Requests the backfill page of height 1, which fits one fragment, from the feed of node `index`.
fn fetch_first_page(cluster: &Cluster, index: usize) -> SyncResponse {
    let fetch = async {
        let stream = tokio::net::TcpStream::connect(cluster.get_feed_address(index)).await.unwrap();
        let chain_id = cluster.localnet.get_genesis().compute_chain_id();
        let (mut reader, mut writer) = open_connection(stream, chain_id, MAX_MESSAGE_BYTES).await.unwrap();
        writer
            .write_message(&Request::Sync(SyncRequest::Page { height: Height(1), offset: 0 }))
            .await
            .unwrap();
        loop {
            if let Reply::PageFragment { bytes, .. } = reader.read_message().await.unwrap()
                && let Reply::Sync(response) = borsh::from_slice(&bytes).unwrap()
            {
                return response;
            }
        }
    };
    Runtime::new().unwrap().block_on(async { tokio::time::timeout(TIMEOUT, fetch).await }).unwrap()
}

#[test]
fn new_follower_serves_the_history_of_a_shared_archive() {
    let mut cluster = Cluster::new(1, 1);
    let directory = cluster.workspace.get_path("archive");
    std::fs::create_dir(&directory).unwrap();
    cluster.edit_config(0, |config| config.storage.archives = vec!["../../archive".into()]);
    let verification =
        format!("archive verify archive --genesis {}", cluster.localnet.get_genesis_path().display());
    cluster.workspace.assert_failure(&verification, "has no block of chain");
    cluster.localnet.start_node(0).unwrap();
    cluster.wait_for_phase(0, "active");
    let payment = cluster.send_payment(0);
    let last_height = payment["height"].as_u64().unwrap().next_multiple_of(256);
    (0..=last_height).step_by(64).for_each(|height| cluster.wait_for_height(0, height));
    wait_until("the archive has the payment", || {
        let output = cluster.workspace.run_command(&format!("{verification} --json"));
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        output.status.success() && report["verifiedHeights"][0][1].as_u64() >= Some(last_height)
    });

    (last_height..=last_height + 320).step_by(64).for_each(|height| cluster.wait_for_height(0, height));
    cluster.localnet.start_node(1).unwrap();
    cluster.wait_for_counter(1, "restored_snapshots", 1);
    let data_directory = cluster.localnet.get_home(1).join("data");
    let list_paths =
        |name| std::fs::read_dir(data_directory.join(name)).unwrap().map(|it| it.unwrap().path());
    wait_until("the follower has a checkpoint and the accumulator", || {
        let status = cluster.get_status(1);
        list_paths("checkpoints").any(|path| path.extension().unwrap() == "checkpoint")
            && status["earliestHeight"] == 1
            && status["counters"]["backfill_pending"] == 0
    });
    // Retention would need two minutes to delete the validator's receipts. So the follower loses those that it has
    // backfilled, and gets at most one more page, which ends above the payment.
    cluster.localnet.kill_node(1).unwrap();
    let backfilled_paths = list_paths("blocks").filter(|path| path.file_name().unwrap() >= "9");
    backfilled_paths.for_each(|path| std::fs::remove_file(path).unwrap());
    cluster.edit_config(1, |config| {
        config.engine.sync.backfill_bytes_per_second = 1.try_into().ok();
        config.storage.archives = vec![directory.display().to_string()];
    });
    cluster.localnet.start_node(1).unwrap();
    cluster.wait_for_phase(1, "active");
    let query = cluster.add_endpoint(1, &format!("query transaction {}", payment["id"].as_str().unwrap()));
    wait_until("the follower has the receipt", || cluster.workspace.run_command(&query).status.success());
    cluster.assert_confirmation(1, &payment);
    wait_until("the follower serves an archived page", || {
        matches!(fetch_first_page(&cluster, 1), SyncResponse::Page(_))
    });

    std::fs::rename(&directory, cluster.workspace.get_path("moved")).unwrap();
    cluster.workspace.assert_failure(
        &cluster.add_endpoint(
            1,
            &format!("query block {} --transactions", payment["height"].as_u64().unwrap() % 256 + 1),
        ),
        "InternalError",
    );
    std::fs::create_dir_all(&directory).unwrap();
    cluster.wait_for_counter(0, "archive_lost_copies", 1);
    cluster.send_payment(1);
}
