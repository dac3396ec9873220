//! Followers as real processes, driven through the command line.

mod archives;
mod cluster;
#[cfg(target_os = "linux")]
mod descriptors;
mod epochs;
mod fees;
mod outdated_reads;
mod parameters;
mod proxy;
mod read_barrier;
mod routes;
#[path = "../support/mod.rs"]
mod support;

use std::io::Read;
use std::net::TcpStream;
use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use base64::prelude::{BASE64_STANDARD, Engine};
use jonquil_engine::SyncRequest;
use jonquil_follower::wire::{MAX_REQUEST_BYTES, Reply, Request, open_connection};
use jonquil_types::testing::sign_transaction;
use jonquil_types::{Height, Timestamp, Transaction};
use serde_json::json;
use tokio::runtime::Runtime;

use self::cluster::{Cluster, SNAPSHOT_THRESHOLD};
use self::proxy::{Behavior, Proxy};
use self::support::fault_load::{FaultLoad, HISTORY_FILES};
use self::support::{TIMEOUT, parse_output, wait_until};

#[test]
fn chain_of_followers_survives_a_killed_upstream_and_empty_disks() {
    let (first, archive) = (4, 5);
    let mut cluster = Cluster::new(4, 2);
    cluster.set_upstreams(first, &[cluster.get_feed_address(0), cluster.get_feed_address(1)], false);
    cluster.set_upstreams(archive, &[cluster.get_feed_address(first)], true);
    cluster.localnet.start_all().unwrap();
    [0, 1, 2, 3, first, archive].into_iter().for_each(|index| cluster.wait_for_phase(index, "active"));
    let payment = cluster.send_payment(archive);

    let load =
        FaultLoad::start_processes(&cluster.workspace, &cluster.add_endpoint(archive, "--duration 5s"));
    cluster.wait_for_counter(first, "forwarded_txs", 600);
    cluster.localnet.kill_node(0).unwrap();
    let read_arguments =
        "read-load --accounts 1000 --connections 8 --account-streams 8 --block-streams 2 --book-streams 2";
    let reads = cluster.run_json(archive, &format!("{read_arguments} --read-rate 50 --duration 2s"));
    let counts = ["connections", "subscriptions", "reads"].map(|name| reads[name]["succeeded"].as_u64());
    assert_eq!(counts, [8, 12, 100].map(Some), "{reads}");
    assert!(reads["nodes"][0]["connections"].as_u64() >= Some(8), "{reads}");
    assert!(reads["fan_out_ms"]["count"].as_u64() > Some(0), "{reads}");
    load.assert_outcomes();
    assert!(cluster.get_counter(archive, "pushed_blocks") > 0);

    cluster.wait_for_height(1, 2 * SNAPSHOT_THRESHOLD);
    cluster.restart_with_empty_disk(first);
    cluster.restart_with_empty_disk(archive);
    cluster.wait_for_phase(archive, "active");
    assert_eq!([first, archive].map(|index| cluster.get_counter(index, "restored_snapshots")), [1, 0]);
    cluster.assert_confirmation(archive, &payment);
    let later_payment = cluster.send_payment(first);
    cluster.localnet.restart_node(first).unwrap();
    cluster.wait_for_phase(first, "active");
    cluster.assert_confirmation(first, &later_payment);
    // That restart may have stalled `archive` too.
    cluster.wait_for_height(archive, cluster.get_height(1) + 1);
    cluster.wait_for_phase(archive, "active");

    cluster.localnet.kill_node(2).unwrap();
    cluster.wait_for_phase(archive, "stalled");
    let transfer = cluster.add_endpoint(archive, "tx transfer --account 900 --to 901 --amount 1 --sign-only");
    let signed = cluster.workspace.run_json(&transfer);
    let submission = format!("tx submit {}", signed["transaction"].as_str().unwrap());
    cluster.workspace.assert_failure(&cluster.add_endpoint(archive, &submission), "ChainStalled");
    cluster.localnet.kill_all().unwrap();
    let mut check = cluster.workspace.build_command(&format!(
        "check --history {HISTORY_FILES} --home net/validator-1 net/follower-1 --json"
    ));
    assert_eq!(
        parse_output(check.env_remove("JONQUIL_ENDPOINTS").output().unwrap())["violations"],
        json!([])
    );
}

#[test]
fn earliest_height_is_readable_after_a_snapshot_a_restart_and_a_lost_index() {
    let mut cluster = Cluster::new(1, 1);
    // The backfill must not supply the receipts that precede the snapshot.
    cluster.edit_config(1, |config| config.engine.sync.backfill_bytes_per_second = 1.try_into().ok());
    cluster.localnet.start_node(0).unwrap();
    cluster.wait_for_height(0, 2 * SNAPSHOT_THRESHOLD);
    for deletes_index in [false, true, false] {
        cluster.localnet.start_node(1).unwrap();
        let end_height = cluster.get_height(0) + 20;
        wait_until("the follower has caught up", || {
            let status = cluster.get_status(1);
            let is_active = status["phase"] == "active";
            if is_active {
                cluster.run_json(1, &format!("query block {} --transactions", status["earliestHeight"]));
            }
            is_active && status["height"].as_u64() >= Some(end_height)
        });
        cluster.localnet.kill_node(1).unwrap();
        if deletes_index {
            std::fs::remove_dir_all(cluster.localnet.get_home(1).join("data/index")).unwrap();
        }
    }
}

#[test]
fn follower_reaches_the_last_height_after_its_upstream_has_restored_a_snapshot_of_it() {
    let (halt_height, upstream, follower) = (4 * 16, 1, 2);
    let mut cluster = Cluster::new(1, 2);
    cluster.edit_config(0, |config| config.engine.halt_height = Some(Height(halt_height)));
    cluster.set_upstreams(follower, &[cluster.get_feed_address(upstream)], false);
    cluster.localnet.start_node(0).unwrap();
    let checkpoint_path =
        cluster.localnet.get_home(0).join(format!("data/checkpoints/{halt_height:020}.checkpoint"));
    wait_until("the last checkpoint is stored", || checkpoint_path.exists());
    [follower, upstream].into_iter().for_each(|index| cluster.localnet.start_node(index).unwrap());
    cluster.wait_for_height(follower, halt_height);
    cluster.wait_for_height(upstream, halt_height);
    assert_eq!(cluster.get_counter(upstream, "restored_snapshots"), 1);
}

#[test]
fn refusals_of_the_validator_reach_the_client() {
    let mut cluster = Cluster::new(1, 1);
    cluster.localnet.start_all().unwrap();
    cluster.wait_for_phase(1, "active");
    let signed = cluster.run_json(1, "tx transfer --account 500 --to 501 --amount 7 --sign-only");
    let submit = format!("tx submit {}", signed["transaction"].as_str().unwrap());
    let confirmation = cluster.run_json(1, &submit);
    assert_eq!(cluster.run_json(1, &submit), confirmation);

    let bytes = BASE64_STANDARD.decode(signed["transaction"].as_str().unwrap()).unwrap();
    let original = Transaction::from_bytes(&bytes).unwrap();
    let (chain_id, now) = (cluster.localnet.get_genesis().compute_chain_id(), Timestamp::read_system_clock());
    for (chain_id, nonce, time, expected_message) in [
        (Default::default(), 1, now, "signature"),
        (Default::default(), 1, now - 5 * TIMEOUT, "signature"),
        (chain_id, original.get_nonce(), now, "nonce"),
        (chain_id, 2, now - 5 * TIMEOUT, "no block of its validity window"),
    ] {
        let transaction = sign_transaction(chain_id, 500, nonce, time, original.get_payload());
        let arguments = format!("tx submit {}", BASE64_STANDARD.encode(transaction.as_bytes()));
        cluster.workspace.assert_failure(&cluster.add_endpoint(1, &arguments), expected_message);
    }
}

#[test]
fn follower_without_an_upstream_serves_reads_that_are_marked_as_outdated() {
    let mut cluster = Cluster::new(1, 1);
    cluster.localnet.start_all().unwrap();
    cluster.wait_for_phase(1, "active");
    let is_outdated = |cluster: &Cluster| cluster.run_json(1, "query account 500")["outdated"] == true;
    wait_until("the answer is current", || !is_outdated(&cluster));
    cluster.localnet.kill_node(0).unwrap();
    wait_until("the answer is outdated", || is_outdated(&cluster));
    assert_eq!(cluster.run_json(1, "query block")["outdated"], true);
    assert_eq!(cluster.run_json(1, "watch book 0 --count 1")["outdated"], true);
    let output = cluster.workspace.run_command(&cluster.add_endpoint(1, "watch book 0 --count 1"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("no endpoint is up to date"), "{output:?}");
}

/// Each follower has a Byzantine upstream first, and an honest one that answers only once the lie has had its effect.
#[test]
fn byzantine_upstreams_cost_only_time() {
    use Behavior::*;
    let behaviors = [
        ForgedBlock,
        ForgedHeight,
        ForgedChunk,
        ForgedChunkCount,
        Stall,
        DroppedSubmissions,
        RefusedSubmissions,
    ];
    let (runtime, mut cluster) = (Runtime::new().unwrap(), Cluster::new(1, behaviors.len() as u16));
    let chain_id = cluster.localnet.get_genesis().compute_chain_id();
    cluster.localnet.start_node(0).unwrap();
    cluster.wait_for_height(0, 2 * SNAPSHOT_THRESHOLD);
    let mut cases = Vec::new();
    for (index, behavior) in (1..).zip(behaviors) {
        let [byzantine, honest] = [behavior, Honest]
            .map(|behavior| Proxy::start_relaying(&runtime, cluster.get_feed_address(0), chain_id, behavior));
        cluster.set_upstreams(
            index,
            &[byzantine.address.clone(), honest.address.clone()],
            behavior == ForgedBlock,
        );
        cluster.localnet.start_node(index).unwrap();
        cases.push((index, behavior, byzantine, honest));
    }
    let cluster = &cluster;
    let run_case = |(index, behavior, byzantine, honest): &(usize, Behavior, Arc<Proxy>, Arc<Proxy>)| {
        let index = *index;
        match behavior {
            Stall => {
                cluster.wait_for_phase(index, "active");
                byzantine.is_triggered.store(true, SeqCst);
                cluster.wait_for_phase(index, "stalled");
            }
            DroppedSubmissions | RefusedSubmissions => cluster.wait_for_phase(index, "active"),
            _ => {
                cluster.wait_for_counter(index, "upstream_invalid_messages", 1);
                // With only the snapshot forged, genuine blocks may arrive before the disconnection.
                if matches!(behavior, ForgedBlock | ForgedHeight) {
                    assert_eq!(cluster.get_height(index), 0, "{behavior:?}");
                }
                assert_eq!(cluster.get_counter(index, "restored_snapshots"), 0, "{behavior:?}");
            }
        }
        honest.is_triggered.store(true, SeqCst);
        cluster.wait_for_height(index, cluster.get_height(0) + 10);
        cluster.wait_for_phase(index, "active");
        // The Byzantine node gets the submissions only while it is not suspended for another reason.
        wait_until("the lie has been told", || {
            cluster.assert_confirmation(0, &cluster.send_payment(index));
            byzantine.altered_count.load(SeqCst) > 0
        });
        assert!(*behavior != DroppedSubmissions || cluster.get_counter(index, "resent_txs") > 0);
    };
    std::thread::scope(|scope| cases.iter().for_each(|case| drop(scope.spawn(|| run_case(case)))));
}

#[test]
fn feed_limits_its_connections_and_drops_a_follower_that_does_not_read() {
    let (runtime, mut cluster) = (Runtime::new().unwrap(), Cluster::new(1, 1));
    cluster.edit_config(0, |config| config.feed.max_connections = NonZeroU16::new(2).unwrap());
    cluster.localnet.start_all().unwrap();
    cluster.wait_for_phase(1, "active");
    let (address, chain_id) =
        (cluster.get_feed_address(0), cluster.localnet.get_genesis().compute_chain_id());
    let stream = runtime.block_on(tokio::net::TcpStream::connect(&address)).unwrap();
    let (_unread, mut writer) =
        runtime.block_on(open_connection(stream, chain_id, MAX_REQUEST_BYTES)).unwrap();
    assert_eq!(TcpStream::connect(&address).unwrap().read(&mut [0]).unwrap(), 0);
    let flood = runtime.spawn(async move {
        while writer.write_message(&Request::Sync(SyncRequest::Block(Height(1)))).await.is_ok() {}
    });
    cluster.send_payment(1);
    wait_until("the flood is disconnected", || {
        flood.is_finished() && cluster.get_counter(0, "feed_connections") == 1
    });
    assert_eq!(cluster.get_counter(0, "feed_refused_connections"), 1);
    cluster.send_payment(1);
}

#[test]
fn follower_connects_to_a_feed_that_another_address_has_filled() {
    let (runtime, mut cluster) = (Runtime::new().unwrap(), Cluster::new(1, 1));
    cluster.edit_config(0, |config| config.feed.max_connections = NonZeroU16::new(2).unwrap());
    cluster.localnet.start_node(0).unwrap();
    cluster.wait_for_phase(0, "active");
    let (address, chain_id) =
        (cluster.get_feed_address(0).parse().unwrap(), cluster.localnet.get_genesis().compute_chain_id());
    for _ in 0..2 {
        let (mut reader, mut writer) = runtime.block_on(async {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
            open_connection(socket.connect(address).await.unwrap(), chain_id, MAX_REQUEST_BYTES)
                .await
                .unwrap()
        });
        runtime.spawn(async move {
            let request = Request::Sync(SyncRequest::Block(Height(1)));
            while writer.write_message(&request).await.is_ok() && reader.read_message::<Reply>().await.is_ok()
            {
            }
        });
    }
    cluster.localnet.start_node(1).unwrap();
    cluster.wait_for_phase(1, "active");
    assert_eq!(cluster.get_counter(0, "feed_refused_connections"), 0);
}
