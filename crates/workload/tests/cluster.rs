//! `load` and `check` against four real validators in this process.

#[path = "../../cli/tests/support/ports.rs"]
mod ports;

use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use jonquil_client::{Client, ClientConfig};
use jonquil_node::{Home, Node, NodeConfig, load_home, write_home};
use jonquil_storage::{BlockLog, ChangeProofStore, DEFAULT_SEGMENT_BYTES, FileSystemDisk};
use jonquil_types::testing::{
    build_added_validator, build_genesis, certify_empty_block, derive_validator_key,
};
use jonquil_types::{BlockRecord, ExecutionOutput, Genesis, Height, NodePhase, Timestamp, ValidatorChange};
use jonquil_workload::{Allocations, CheckArguments, LoadOptions, Shard, run_check, run_load};

const NETWORK_SEED: u64 = 7;
const ACCOUNT_COUNT: u32 = 200;

/// The clients of one process share the certificates of a chain, so each running network needs its own `seed`.
fn create_homes(directory: &Path, seed: u64) -> Vec<Home> {
    let state = Allocations::for_generator(ACCOUNT_COUNT).unwrap().build_genesis_state(seed).unwrap();
    jonquil_workers::write_genesis_state(&directory.join("genesis.state"), &state).unwrap();
    let genesis = build_genesis(seed, 4, Duration::from_millis(100), state.get_root());
    let mut addresses = ports::reserve_addresses(8).into_iter();
    let mut config = NodeConfig { genesis_state_file: "../genesis.state".into(), ..NodeConfig::default() };
    for validator in genesis.validators.as_slice() {
        config.network.peers.insert(validator.public_key, addresses.next().unwrap().to_string());
    }
    let create_home = |index| {
        let (key, path) = (derive_validator_key(seed, index), directory.join(format!("node-{index}")));
        config.network.listen_address = config.network.peers[&key.get_public_key()].parse().unwrap();
        config.rpc.listen_address = addresses.next().unwrap();
        write_home(&path, &config, &genesis, &key).unwrap();
        load_home(&path).unwrap()
    };
    genesis.validators.iter_indexes().map(create_home).collect()
}

async fn wait_for_transactions(genesis: &Genesis, endpoints: &[String], min_count: u32) {
    let client = Client::new(genesis, endpoints, ClientConfig::default()).unwrap();
    let count_transactions = async || {
        let timelines = client.get_block_timelines(Height(0)).await.unwrap_or_default();
        timelines.iter().map(|timeline| timeline.transaction_count).sum::<u32>()
    };
    let poll_chain = async {
        while count_transactions().await < min_count {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_chain).await.expect("the load commits within 60 s");
}

async fn wait_for_active_node(genesis: &Genesis, endpoints: &[String]) {
    let client = Client::new(genesis, endpoints, ClientConfig::default()).unwrap();
    let poll_node = async {
        while !client.get_status().await.is_ok_and(|status| status.engine.phase == NodePhase::Active) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_node).await.expect("the node is active within 60 s");
}

#[test]
fn two_shards_survive_a_node_restart_and_their_histories_pass_the_check() {
    let directory = tempfile::tempdir().unwrap();
    let homes = create_homes(directory.path(), NETWORK_SEED);
    let start_node = |home| Node::start_validator(home, |engine| engine).unwrap();
    let mut nodes: Vec<_> = homes.iter().map(start_node).collect();
    let endpoints: Vec<_> = nodes.iter().map(|node| node.get_rpc_address().to_string()).collect();
    let (runtime, genesis) = (tokio::runtime::Runtime::new().unwrap(), &homes[0].genesis);

    let options = LoadOptions { rate: 400, duration: Some(Duration::from_secs(4)), ..LoadOptions::default() };
    let error = runtime.block_on(run_load(&options, genesis, &endpoints)).unwrap_err();
    assert!(error.to_string().contains("account 1999999 of 2000000 has no balance"), "{error:#}");

    let start_time = Timestamp::read_system_clock() + Duration::from_secs(2);
    let (start_at, end_time) = (Some(start_time), start_time + options.duration.unwrap());
    let histories = ["0.history", "1.history"].map(|name| directory.path().join(name));
    let runs = [0, 1].map(|index| {
        let (shard, history) = (Shard { index, count: 2 }, Some(histories[index as usize].clone()));
        let options = LoadOptions { accounts: ACCOUNT_COUNT, shard, history, start_at, ..options.clone() };
        let (genesis, endpoints) = (genesis.clone(), endpoints.clone());
        runtime.spawn(async move { run_load(&options, &genesis, &endpoints).await.unwrap() })
    });
    runtime.block_on(wait_for_transactions(genesis, &endpoints[..1], 400));
    nodes.pop();
    runtime.block_on(wait_for_transactions(genesis, &endpoints[..1], 800));
    nodes.push(start_node(&homes[3]));
    // The report covers only the run, which a slow machine can finish before the node has started.
    let is_restart_in_run = Timestamp::read_system_clock() < end_time;
    let [first, second] = runs.map(|run| runtime.block_on(run).unwrap());
    assert_eq!((first.nodes.observed_nodes, second.nodes.observed_nodes), (4, 0));
    let report = second.merge_report(first).unwrap();
    let counts = report.total.counts;
    assert_eq!((counts.offered, counts.confirmed, counts.verified_reads), (1600, 1600, 80), "{report}");
    assert_eq!(report.per_region.len(), 4, "{report}");
    assert!((u64::from(is_restart_in_run)..=1).contains(&report.nodes.node_restarts), "{report}");
    let stages = &report.stage_trace.as_ref().unwrap().stages;
    assert_eq!(stages.last().unwrap().duration_ms.count, 1600, "{report}");
    assert!(stages.iter().all(|stage| stage.duration_ms.count > 0), "{report}");
    assert!(report.violations.is_empty() && report.measurements.warnings.is_empty(), "{report}");

    let genesis = Some(homes[0].directory.join("genesis.json"));
    let online = CheckArguments { genesis, histories: histories.to_vec(), endpoints, ..Default::default() };
    let homes = homes.iter().map(|home| home.directory.clone()).collect();
    let offline = CheckArguments { histories: histories.to_vec(), homes, ..Default::default() };
    let online_report = runtime.block_on(run_check(&online)).unwrap();
    assert!(runtime.block_on(run_check(&offline)).is_err(), "a running node holds the lock of its home");
    drop(nodes);
    let offline_report = runtime.block_on(run_check(&offline)).unwrap();
    for (report, unchecked_count) in [(online_report, 2), (offline_report, 1)] {
        assert_eq!((report.violations.len(), report.unchecked.len()), (0, unchecked_count), "{report}");
        assert!(report.to_string().contains("with the client's receipt: 1600 transactions"), "{report}");
        assert!(report.to_string().contains("of their client session: 1600 transactions"), "{report}");
    }
}

/// The trace is a pipe that ends after the restart, so the run outlasts that on a machine of any speed.
#[test]
fn run_that_outlasts_a_node_restart_reports_it() {
    let directory = tempfile::tempdir().unwrap();
    let homes = create_homes(directory.path(), NETWORK_SEED + 3);
    let start_node = |home| Node::start_validator(home, |engine| engine).unwrap();
    let mut nodes: Vec<_> = homes.iter().map(start_node).collect();
    let endpoints: Vec<_> = nodes.iter().map(|node| node.get_rpc_address().to_string()).collect();
    let (runtime, genesis) = (tokio::runtime::Runtime::new().unwrap(), &homes[0].genesis);
    runtime.block_on(wait_for_active_node(genesis, &endpoints[3..]));

    let (reader, mut writer) = std::io::pipe().unwrap();
    let header = r#"{"version":1,"account_count":20,"asset_count":1,"market_count":0,"initial_balance":1}"#;
    writeln!(writer, "{header}").unwrap();
    // The driver polls every node at its start, and again within 1 s.
    for (account, at_us) in (0..10).zip((1_000_000..).step_by(100_000)) {
        let fields = r#""region":0,"endpoint":0,"op":"transfer","to":19,"asset":0,"amount":1"#;
        writeln!(writer, r#"{{"at_us":{at_us},"account":{account},{fields}}}"#).unwrap();
    }
    let trace = Some(format!("/dev/fd/{}", reader.as_raw_fd()).into());
    let options = LoadOptions { trace, duration: None, ..LoadOptions::default() };
    let restart_node = async {
        wait_for_transactions(genesis, &endpoints[..1], 1).await;
        tokio::task::block_in_place(|| {
            nodes.pop();
            nodes.push(start_node(&homes[3]));
        });
        wait_for_active_node(genesis, &endpoints[3..]).await;
        drop(writer);
        Ok(())
    };
    let run = async { tokio::try_join!(run_load(&options, genesis, &endpoints), restart_node) };
    let (report, ()) = runtime.block_on(run).unwrap();
    assert_eq!((report.nodes.observed_nodes, report.nodes.node_restarts), (4, 1), "{report}");
}

#[test]
fn a_presigned_run_at_one_validator_is_confirmed_and_passes_the_check() {
    let directory = tempfile::tempdir().unwrap();
    let homes = create_homes(directory.path(), NETWORK_SEED + 1);
    let nodes =
        Vec::from_iter(homes.iter().map(|home| Node::start_validator(home, |engine| engine).unwrap()));
    let endpoints: Vec<_> = nodes.iter().map(|node| node.get_rpc_address().to_string()).collect();
    let (runtime, history) = (tokio::runtime::Runtime::new().unwrap(), directory.path().join("history"));
    let options = LoadOptions {
        accounts: ACCOUNT_COUNT,
        rate: 400,
        duration: Some(Duration::from_secs(2)),
        presign: true,
        submit_to: Some(2),
        history: Some(history.clone()),
        ..LoadOptions::default()
    };
    let report = runtime.block_on(run_load(&options, &homes[0].genesis, &endpoints)).unwrap();
    let counts = report.total.counts;
    assert_eq!((counts.offered, counts.confirmed, counts.verified_reads), (800, 800, 40), "{report}");
    assert_eq!(report.stage_trace.as_ref().unwrap().tail_shares["endpoint"], [(endpoints[2].clone(), 1.0)]);
    assert!((245.0..255.0).contains(&report.mean_tx_bytes), "{report}");

    let genesis = Some(homes[0].directory.join("genesis.json"));
    let arguments = CheckArguments { genesis, histories: vec![history], endpoints, ..Default::default() };
    let report = runtime.block_on(run_check(&arguments)).unwrap();
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.to_string().contains("with the client's receipt: 800 transactions"), "{report}");
    assert!(report.to_string().contains("of their client session: 800 transactions"), "{report}");
}

#[test]
fn repeated_run_reuses_no_order_id() {
    let directory = tempfile::tempdir().unwrap();
    let homes = create_homes(directory.path(), NETWORK_SEED + 2);
    let nodes =
        Vec::from_iter(homes.iter().map(|home| Node::start_validator(home, |engine| engine).unwrap()));
    let endpoints: Vec<_> = nodes.iter().map(|node| node.get_rpc_address().to_string()).collect();
    let (runtime, duration) = (tokio::runtime::Runtime::new().unwrap(), Some(Duration::from_secs(1)));
    let options = LoadOptions { accounts: ACCOUNT_COUNT, rate: 400, duration, ..LoadOptions::default() };
    for _ in 0..2 {
        let report = runtime.block_on(run_load(&options, &homes[0].genesis, &endpoints)).unwrap();
        assert_eq!(report.total.counts.confirmed, 400, "{report}");
        assert!(report.causes.keys().all(|cause| !cause.contains("DuplicateOrderId")), "{report}");
    }
}

#[test]
fn check_names_the_first_differing_height_of_homes_with_conflicting_changes() {
    let directory = tempfile::tempdir().unwrap();
    let homes = create_homes(directory.path(), NETWORK_SEED);
    let committee = homes[0].genesis.to_committee();
    let added = vec![build_added_validator(NETWORK_SEED, 4, "host:1".into())];
    let change = ValidatorChange::new(&committee, Vec::new(), added);
    for (home, change_height) in homes.iter().zip([5, 3]) {
        let disk = Arc::new(FileSystemDisk::new(home.get_data_directory()));
        let proofs = ChangeProofStore::open_store(disk.clone(), &home.genesis).unwrap();
        let mut log = BlockLog::open_log(disk, DEFAULT_SEGMENT_BYTES).unwrap();
        for height in 1..=change_height {
            let change = (height == change_height).then(|| change.clone());
            let certified = certify_empty_block(NETWORK_SEED, &committee, Height(height), change);
            let output =
                Arc::new(ExecutionOutput { result: Default::default(), receipts: Default::default() });
            proofs.insert_block(&certified).unwrap();
            log.append_record(&BlockRecord::Commit { certified, output: Some(output) }).unwrap();
        }
        log.sync_records().unwrap();
    }
    let homes = homes[..2].iter().map(|home| home.directory.clone()).collect();
    let arguments = CheckArguments { homes, ..Default::default() };
    let error = tokio::runtime::Runtime::new().unwrap().block_on(run_check(&arguments)).unwrap_err();
    assert!(error.to_string().ends_with("first differ at height 3"), "{error:#}");
}
