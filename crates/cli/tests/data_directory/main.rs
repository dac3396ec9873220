//! Opens committed data directories: `fixture/` has earlier formats, `rules_5_fixture/` blocks of rules version 5, and
//! `current_fixture/` the formats that this build writes. A failure means that this build cannot run on the files of an
//! earlier one: raise the version in `docs/versions.md` before you regenerate `current_fixture/` with
//!
//! ```text
//! cargo test -p jonquil --test data_directory -- --ignored
//! ```

mod generation;
mod pruning;
#[path = "../support/mod.rs"]
mod support;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use jonquil::Localnet;
use jonquil_exchange::Exchange;
use jonquil_node::load_home;
use jonquil_storage::FileSystemDisk;
use jonquil_types::{Epoch, Height, read_json_file};
use jonquil_workers::{BootParameters, boot_workers, read_genesis_state};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::support::{Workspace, wait_until};

const GENESIS_FILE_NAMES: [&str; 2] = ["genesis.json", "genesis.state"];
const CURRENT_FIXTURE_NAME: &str = "current_fixture";
const EXPECTED_FILE_NAME: &str = "expected.json";

/// What the node reported when it wrote the fixture.
#[derive(Serialize, Deserialize)]
struct ExpectedContent {
    checkpoint_height: Height,
    /// The last committed height is at least this.
    min_height: Height,
    /// The result of [`run_query`], by its arguments.
    answers: Map<String, Value>,
}

fn get_fixture_directory(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data_directory").join(name)
}

/// Returns the paths of all files below `directory`, relative to it.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let list_entry = |entry: std::io::Result<fs::DirEntry>| {
        let name = PathBuf::from(entry.unwrap().file_name());
        match directory.join(&name) {
            path if path.is_dir() => list_files(&path).iter().map(|file| name.join(file)).collect(),
            _ => vec![name],
        }
    };
    fs::read_dir(directory).unwrap().flat_map(list_entry).collect()
}

fn replace_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        fs::remove_dir_all(destination).unwrap();
    }
    for file in list_files(source) {
        fs::create_dir_all(destination.join(&file).parent().unwrap()).unwrap();
        fs::copy(source.join(&file), destination.join(&file)).unwrap();
    }
}

/// Returns the content of each file of the index that holds entries.
fn read_index_tables(data_directory: &Path) -> Vec<Vec<u8>> {
    let files = list_files(data_directory).into_iter();
    // Keyspace 0 is the database's own metadata.
    files
        .filter(|file| {
            file.extension() == Some("run".as_ref())
                || file.parent().unwrap().ends_with("tables")
                    && !file.parent().unwrap().ends_with("keyspaces/0/tables")
        })
        .map(|file| std::fs::read(data_directory.join(file)).unwrap())
        .collect()
}

/// Writes the homes of two validators. Clients use validator 0, the only one of the fixture's last set.
fn create_homes(workspace: &mut Workspace) -> Localnet {
    let localnet = workspace.create_localnet(2, 0, "--accounts 100 --block-interval 20ms");
    workspace.endpoints = localnet.get_endpoints()[0].clone();
    localnet
}

fn wait_for_height(workspace: &Workspace, height: Height) {
    wait_until(&format!("the node is active at height {height}"), || {
        let output = workspace.run_command("status --json");
        let status = &serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()[0]["status"];
        status["phase"] == "active" && status["height"].as_u64() >= Some(height.0)
    });
}

/// Returns the verified answer, without the block at which the state was read.
fn run_query(workspace: &Workspace, arguments: &str) -> Value {
    let mut answer = workspace.run_json(arguments);
    if answer.get("id").is_some() {
        return support::select_confirmation(answer);
    }
    answer
        .as_object_mut()
        .unwrap()
        .retain(|key, _| !["height", "time", "outdated", "activity"].contains(&key.as_str()));
    // The stored answers predate this rendering of each entry's `time`.
    for entry in answer.get_mut("entries").and_then(Value::as_array_mut).into_iter().flatten() {
        entry.as_object_mut().unwrap().remove("timeText");
    }
    // They also predate governance keys.
    for validator in answer.get_mut("validators").and_then(Value::as_array_mut).into_iter().flatten() {
        validator.as_object_mut().unwrap().retain(|key, value| key != "governanceKey" || !value.is_null());
    }
    answer
}

/// Recovers as a node does, but fails where a node would skip a damaged file.
fn check_recovery(home_directory: &Path, expected: &ExpectedContent) {
    let home = load_home(home_directory).unwrap();
    read_genesis_state(&home.get_genesis_state_path(), home.genesis.state_root).unwrap();
    let parameters = BootParameters {
        restores_snapshots: true,
        disk: Arc::new(FileSystemDisk::open_exclusive(home.get_data_directory()).unwrap()),
        genesis: &home.genesis,
        storage: &home.config.storage,
        mempool: &home.config.engine.mempool,
        seed: 0,
    };
    let (recovered, workers) =
        boot_workers::<Exchange>(parameters, || panic!("the checkpoint is unusable")).unwrap();
    let height = workers.committed_state.read_committed().state.get_height();
    assert!(expected.checkpoint_height < expected.min_height && expected.min_height <= height);
    let committee = recovered.history.get_latest();
    assert_eq!((committee.epoch, committee.validators.get_count()), (Epoch(1), 1));
    let signing_state = recovered.signing_state.expect("the vote log is intact");
    assert!(!signing_state.is_rolled_back && signing_state.votes.last().unwrap().vote.height >= height);
    for height in (1..=height.0).map(Height) {
        let header = workers.block_reader.read_certified_header(height).unwrap().unwrap();
        let output = workers.block_reader.read_output(height).unwrap().unwrap();
        assert_eq!(output.result, header.result, "height {height}");
    }
}

#[test]
fn committed_data_directory_opens_whole_and_its_chain_continues() {
    check_fixture(&get_fixture_directory(CURRENT_FIXTURE_NAME), true);
}

#[test]
fn data_directory_of_earlier_formats_opens_whole_and_its_chain_continues() {
    check_fixture(&get_fixture_directory("fixture"), false);
}

#[test]
fn data_directory_of_rules_version_5_opens_whole_and_its_chain_continues() {
    check_fixture(&get_fixture_directory("rules_5_fixture"), true);
}

/// Fails at once on any error but that of an index that is being rebuilt.
fn wait_for_index(workspace: &Workspace, arguments: &str) {
    wait_until("the index is rebuilt", || {
        let output = workspace.run_command(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || message.contains("NodeBehind"), "{arguments}: {message}");
        output.status.success()
    });
}

/// The homes have the genesis of `fixture`, but not its data.
fn create_fixture_homes(workspace: &mut Workspace, fixture: &Path) -> Localnet {
    let localnet = create_homes(workspace);
    let home = localnet.get_home(0);
    for name in GENESIS_FILE_NAMES {
        fs::copy(fixture.join(name), home.join(name)).unwrap();
    }
    fs::copy(fixture.join("genesis.json"), localnet.get_genesis_path()).unwrap();
    localnet
}

fn check_fixture(fixture: &Path, is_current: bool) {
    let mut workspace = Workspace::new();
    let expected: ExpectedContent = read_json_file(&fixture.join(EXPECTED_FILE_NAME)).unwrap();
    let mut localnet = create_fixture_homes(&mut workspace, fixture);
    let home = localnet.get_home(0);

    // Recovery rewrites files, so each part starts from a new copy.
    let copy_data = || {
        replace_directory(&fixture.join("data"), &home.join("data"));
        // The earlier vote log has no marker that would reveal the copy.
        if is_current {
            workspace.run_json("recover adopt-vote-log --home net/validator-0");
        }
    };
    copy_data();
    check_recovery(&home, &expected);
    let [stored, recovered] =
        [fixture, &home].map(|directory| fs::read(directory.join("data/chain.id")).unwrap());
    assert_eq!(stored, recovered, "recovery replaces a chain marker that it cannot read");
    copy_data();
    assert_eq!(workspace.run_json("check --home net/validator-0")["violations"], json!([]));

    copy_data();
    localnet.start_node(0).unwrap();
    wait_for_height(&workspace, expected.min_height);
    for (arguments, answer) in &expected.answers {
        if !is_current {
            wait_for_index(&workspace, arguments);
        }
        assert_eq!(&run_query(&workspace, arguments), answer, "{arguments}");
    }
    // An index that the node cannot read is deleted and rebuilt, with the same answers. One of version 3 may claim
    // blocks that it lacks, so it must be.
    let (tables, used_tables) =
        (read_index_tables(&fixture.join("data")), read_index_tables(&home.join("data")));
    assert!(!tables.is_empty() && !home.join("data/index/keyspaces").exists());
    assert!(used_tables == if is_current { tables } else { Vec::new() });
    let sale =
        workspace.run_json("tx place --account 6 --market 0 --order-id 9 --side buy --price 10 --quantity 9");
    assert_eq!(sale["receipt"]["fills"][0]["quantity"], "3", "the fixture's order has 3 of 5 left");
}
