//! Keys, records and the genesis.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use jonquil_types::{Genesis, ValidatorRecord};

use crate::network::{Network, Operator, format_assemble_command, get_text};
use crate::support::Workspace;

const RECORD_OPTIONS: &str = "--name a --region r --peer-address a.invalid:1";

#[test]
fn only_a_new_private_key_gets_a_vote_log() {
    let workspace = Workspace::new();
    let output = workspace.run_command(&format!("init --home new {RECORD_OPTIONS}"));
    let key_path = workspace.get_path("new/validator.key");
    let secret = fs::read_to_string(&key_path).unwrap();
    assert!(!String::from_utf8([output.stdout, output.stderr].concat()).unwrap().contains(secret.trim()));
    assert_eq!(key_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(workspace.get_path("new/data/votes.log").exists());
    workspace.assert_failure(&format!("init --home new {RECORD_OPTIONS}"), "exists");

    workspace.run_json(&format!("init --home imported --import-key new/validator.key {RECORD_OPTIONS}"));
    assert_eq!(fs::read_to_string(workspace.get_path("imported/validator.key")).unwrap(), secret);
    assert!(!workspace.get_path("imported/data").exists());

    fs::set_permissions(&key_path, Permissions::from_mode(0o640)).unwrap();
    workspace.assert_failure("keys show new/validator.key", "chmod 600");
}

#[test]
fn a_key_file_in_place_of_another_file_is_neither_overwritten_nor_quoted() {
    let workspace = Workspace::new();
    workspace.run_json("keys generate a.key");
    let secret = fs::read_to_string(workspace.get_path("a.key")).unwrap();
    for arguments in [
        "validators sign change.json --key a.key --output a.key",
        "validators list --save-checkpoint a.key",
        "localnet --duration 1s --report a.key",
        "genesis assemble --parameters a.key --allocations balances.csv --records record.json",
        "genesis assemble --parameters chain.toml --allocations balances.csv --records record.json a.key",
        "query block --genesis a.key",
    ] {
        workspace.assert_failure(arguments, "error: a.key holds a secret key");
    }
    assert_eq!(fs::read_to_string(workspace.get_path("a.key")).unwrap(), secret);
}

#[test]
fn seed_derived_keys_are_marked_and_kept_out_of_records() {
    let workspace = Workspace::new();
    let output = workspace.run_command("testnet --hosts a.invalid --accounts 100");
    assert!(String::from_utf8(output.stderr).unwrap().contains("test network"));
    let key_file = "testnet/validator-0/validator.key";
    assert_eq!(workspace.run_json(&format!("keys show {key_file}"))["testOnly"], true);
    workspace.assert_failure(&format!("keys record {key_file} {RECORD_OPTIONS}"), "test key");
    workspace.assert_failure(&format!("init --home a --import-key {key_file} {RECORD_OPTIONS}"), "test key");
}

#[test]
fn deposit_of_a_new_network_defaults_to_100_fees() {
    let Network { workspace, alice, .. } = &Network::create_homes();
    let chain_ids = [("default", "", "100"), ("equal", "deposit = 100", "100"), ("zero", "deposit = 0", "0")]
        .map(|(directory, line, expected)| {
            let text = format!(
                "chain_name = 'a'\nasset_count = 2\nmarket_count = 1\nfee = 1\nfee_account = '{alice}'"
            );
            fs::write(workspace.get_path("chain.toml"), format!("{text}\n{line}")).unwrap();
            let summary =
                workspace.run_json(&format_assemble_command("balances.csv", "v0 v1 v2 v3", directory));
            assert_eq!(summary["deposit"], expected);
            assert_eq!(summary["stepFee"], "1");
            summary["chainId"].clone()
        });
    assert_eq!(chain_ids[0], chain_ids[1]);
    assert_ne!(chain_ids[0], chain_ids[2]);
}

#[test]
fn chain_id_depends_on_the_inputs_and_not_on_their_order() {
    let Network { workspace, chain_id, alice, operators } = &Network::create_homes();
    let write_file = |name, text: String| fs::write(workspace.get_path(name), text).unwrap();
    let read_file = |name| fs::read_to_string(workspace.get_path(name)).unwrap();
    write_file("reversed.csv", format!("amount,asset,address\n1000,1,{alice}\n1000,0,{alice}"));
    let reversed = workspace.run_json(&format_assemble_command("reversed.csv", "v2 v3 v1 v0", "reversed"));
    assert_eq!(reversed["chainId"], *chain_id);
    assert_eq!(reversed["assetTotals"], serde_json::json!(["1000", "1000"]));

    write_file("other.csv", format!("address,asset,amount\n{alice},0,1001\n{alice},1,0"));
    workspace.assert_failure(&format_assemble_command("other.csv", "v0 v1 v2 v3", "net"), "another");
    workspace.run_json(&format_assemble_command("other.csv", "v0 v1 v2 v3", "other"));
    workspace.assert_failure("genesis install --home v0 --from other", "another");
    workspace
        .assert_failure(&format!("genesis install --home v0 --from other --chain-id {chain_id}"), chain_id);
    fs::copy(workspace.get_path("other/genesis.state"), workspace.get_path("reversed/genesis.state"))
        .unwrap();
    workspace.assert_failure("genesis install --home v0 --from reversed", "not the state with root");
    workspace.assert_failure(&format_assemble_command("other.csv", "v0 v0", "x"), "listed twice");

    operators[0].edit_config(workspace, |text| format!("# A comment\n{text}"));
    let record = workspace
        .run_command("keys record v1/validator.key --name v1 --region local --peer-address b.invalid:7");
    write_file("moved.json", String::from_utf8(record.stdout).unwrap());
    workspace.run_json("genesis install --home v0 --from net --records moved.json");
    workspace.run_json("genesis install --home v0 --from net");
    assert!(["# A comment", "b.invalid:7"].iter().all(|text| read_file("v0/config.toml").contains(text)));

    write_file("v1/validator.json", read_file("v1/validator.json").replace("local", "other"));
    workspace.assert_failure(&format_assemble_command("other.csv", "v0 v1", "x"), "proof is not a signature");
}

#[test]
fn assemble_refuses_a_fee_that_no_account_can_pay() {
    let Network { workspace, alice, .. } = &Network::create_homes();
    let path = workspace.get_path("chain.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("fee = 0", "fee = 10")).unwrap();
    let other = get_text(&workspace.run_json("keys generate other.key")["address"]);
    let write_allocations = |rows: String| {
        fs::write(workspace.get_path("fees.csv"), format!("address,asset,amount\n{rows}")).unwrap();
        format_assemble_command("fees.csv", "v0", "fees")
    };
    workspace.assert_failure(&write_allocations(format!("{alice},1,1000")), "of asset 0 is 0");
    let command = write_allocations(format!("{alice},0,9\n{other},0,9"));
    workspace.assert_failure(&command, "no account can pay the fee of 10");
    assert!(!workspace.get_path("fees").exists());
    workspace.run_json(&write_allocations(format!("{alice},0,9\n{other},0,10")));
}

#[test]
fn assemble_and_propose_refuse_the_same_records() {
    let mut network = Network::create_homes();
    network.start_nodes(0..4);
    network.wait_for_readiness("ok");
    let workspace = &network.workspace;
    for (home, labels, expected_message) in [
        ("region", "--name v4 --region Local", r#"the regions "local" and "Local" differ only in case"#),
        ("name", "--name V3 --region other", r#"both have the name "V3""#),
    ] {
        workspace.run_json(&format!("init --home {home} {labels} --peer-address a.invalid:1"));
        let command = format!("validators propose --add {home}/validator.json --output change.json");
        workspace.assert_failure(&command, expected_message);
        let command = format_assemble_command("balances.csv", &format!("v3 {home}"), "other");
        workspace.assert_failure(
            &command,
            if home == "region" { "differ only in case" } else { expected_message },
        );
    }
    assert!(!workspace.get_path("change.json").exists());
    workspace.run_json("validators propose --remove v3 --add name/validator.json --output change.json");
}

#[test]
fn regions_have_the_listed_order_in_the_genesis_and_after_a_change() {
    let Network { workspace, operators, .. } = &mut Network::create_homes();
    let regions = ["us-east", "us-west", "europe", "us-east"];
    for (index, region) in regions.iter().enumerate() {
        let path = workspace.get_path(&format!("v{index}/validator.json"));
        let address = ValidatorRecord::read_file(&path).unwrap().peer_address;
        let options = format!("--name v{index} --region {region} --peer-address {address}");
        fs::write(
            path,
            workspace.run_command(&format!("keys record v{index}/validator.key {options}")).stdout,
        )
        .unwrap();
        fs::remove_file(workspace.get_path(&format!("v{index}/genesis.json"))).unwrap();
    }
    let parameters = fs::read_to_string(workspace.get_path("chain.toml")).unwrap();
    let write_setting =
        |line: &str| fs::write(workspace.get_path("chain.toml"), format!("{parameters}\n{line}")).unwrap();
    let command = format_assemble_command("balances.csv", "v3 v2 v1 v0", "net");
    for (list, expected_message) in [
        ("'us-east', 'us-west'", r#"regions lacks "europe""#),
        ("'us-east', 'us-west', 'Europe'", "differ only in case"),
        ("'us-east', 'us-west', 'europe '", "no outer space"),
        ("'us-east', 'us-west', 'europe', 'us-east'", r#""us-east" twice"#),
        ("'us-east', 'us-west', 'europe', 'asia'", r#""asia", which no record has"#),
    ] {
        write_setting(&format!("regions = [{list}]"));
        workspace.assert_failure(&command, expected_message);
    }
    for (setting, expected_names) in [
        ("", ["v2", "v0", "v3", "v1"]),
        ("regions = ['us-east', 'us-west', 'europe']", ["v0", "v3", "v1", "v2"]),
    ] {
        write_setting(setting);
        fs::remove_dir_all(workspace.get_path("net")).unwrap();
        workspace.run_json(&command);
        let genesis = Genesis::read_file(&workspace.get_path("net/genesis.json")).unwrap();
        assert_eq!(
            genesis.validators.as_slice().iter().map(|it| &it.name).collect::<Vec<_>>(),
            expected_names
        );
    }

    for operator in operators.iter_mut() {
        workspace.run_json(&format!("genesis install --home {} --from net", operator.home));
        operator.start_node(workspace);
    }
    operators.iter().for_each(|operator| operator.wait_for_readiness("ok"));
    for (names, is_reordered) in [("v0", false), ("v2", false), ("v1", true), ("v1 v2", false)] {
        let records: String = names.split(' ').map(|name| format!(" {name}/validator.json")).collect();
        let output = workspace
            .run_command(&format!("validators propose --remove {names} --add{records} --output change.json"));
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{stderr}");
        assert_eq!(stderr.contains("region order"), is_reordered, "{names}: {stderr}");
    }
}

struct NoFrames;

impl jonquil_network::FrameHandler for NoFrames {
    fn handle_frame(
        &mut self,
        _: jonquil_types::ValidatorIndex,
        _: &[u8],
        _: jonquil_network::InboundPermit,
    ) {
    }

    fn finish_batch(&mut self) {}
}

/// The unknown peer has the right chain ID and wire version, so only its key can exclude it.
#[test]
fn unknown_peer_cannot_join_the_mesh() {
    let mut network = Network::create_homes();
    network.start_nodes(1..4);
    network.operators[1..].iter().for_each(|operator| operator.wait_for_readiness("ok"));
    let (workspace, target) = (&network.workspace, &network.operators[1]);
    let unknown = Operator::create_home(workspace, "unknown");
    let genesis = jonquil_types::Genesis::read_file(&workspace.get_path("net/genesis.json")).unwrap();
    let key = jonquil_node::read_key_file(&workspace.get_path("unknown/validator.key")).unwrap();
    let target_key = get_text(&workspace.run_json("keys show v1/validator.key")["address"]).parse().unwrap();
    let build_peer = |index, public_key, addresses| jonquil_network::Peer {
        index: jonquil_types::ValidatorIndex(index),
        public_key,
        addresses,
        is_remote: false,
        emulated_delay: Default::default(),
    };
    let config = jonquil_network::NetworkConfig {
        chain_id: genesis.compute_chain_id(),
        listen_address: ([127, 0, 0, 1], unknown.peer_port).into(),
        peers: vec![
            build_peer(0, key.get_public_key(), Vec::new()),
            build_peer(1, target_key, vec![format!("127.0.0.1:{}", target.peer_port)]),
        ],
        key,
        transport: Default::default(),
        proofs: None,
    };
    let (event_sender, events) = std::sync::mpsc::channel();
    let record_event = move |event| _ = event_sender.send(event);
    let _mesh = jonquil_network::Network::start_mesh(config, |_| NoFrames, record_event).unwrap();
    target.wait_for_metric("network_rejected_handshakes_total", 4.0);
    assert_eq!(target.read_metric("reachable_validators"), Some(3.0));
    network.send_payment();
    assert_eq!(events.try_iter().count(), 0);
}

#[test]
fn genesis_with_symbols_requires_display_units() {
    let Network { workspace, alice, .. } = &Network::create_homes();
    let parameters = format!(
        "chain_name = 'a'\nfee = '0.001 USDC'\nfee_account = '{alice}'\n\
         [[assets]]\nsymbol = 'USDC'\ndecimals = 6\n[[assets]]\nsymbol = 'BTC'\ndecimals = 8\n\
         [[markets]]\nasset = 'BTC'\ntick = '0.10 USDC'\nlot = '0.00001 BTC'"
    );
    let allocations = format!("address,asset,amount\n{alice},usdc,1000 USDC\n{alice},1,0.29 BTC");
    let write_inputs = |old: &str, new: &str| {
        fs::write(workspace.get_path("chain.toml"), parameters.replace(old, new)).unwrap();
        fs::write(workspace.get_path("units.csv"), allocations.replace(old, new)).unwrap();
        format_assemble_command("units.csv", "v0", "units")
    };
    for (old, new, expected) in [
        ("1000 USDC", "1000", "row 2: expected a number with a symbol"),
        ("0.29 BTC", "0.29 USDC", "row 3: expected a number of BTC"),
        ("'0.001 USDC'", "1", "fee: expected a number with a symbol"),
        ("'0.10 USDC'", "0.1", "found \"0.1\""),
        ("decimals = 8", "decimals = 18", "give BTC at most 10 decimals"),
        ("decimals = 8", "decimals = 8\nisuer = 1", "unknown field `isuer`"),
        ("chain_name", "market_count = 1\nchain_name", "expected either [[assets]]"),
    ] {
        workspace.assert_failure(&write_inputs(old, new), expected);
    }
    assert!(!workspace.get_path("units").exists());
    let summary = workspace.run_json(&write_inputs("", ""));
    assert_eq!(summary["assetTotals"], serde_json::json!(["1000000000", "29000000"]));
    assert_eq!(summary["deposit"], "100000");
}

#[test]
fn init_replaces_no_configuration_of_a_concurrent_one() {
    let workspace = Workspace::new();
    let config_path = workspace.get_path("home").join(jonquil_node::CONFIG_FILE_NAME);
    fs::create_dir(workspace.get_path("home")).unwrap();
    // A dangling link passes the first check, as a file that is created just after it does.
    std::os::unix::fs::symlink("missing", &config_path).unwrap();
    workspace.assert_failure(&format!("init --home home {RECORD_OPTIONS}"), "File exists");
    assert!(config_path.is_symlink());
}

#[test]
fn init_that_is_killed_at_its_first_write_can_be_repeated() {
    let workspace = Workspace::new();
    let arguments = "init --home home --follower --upstreams 127.0.0.1:26602";
    let status = std::process::Command::new("sh")
        .args(["-c", r#"ulimit -c 0; ulimit -f 0; exec "$@""#, "sh", env!("CARGO_BIN_EXE_jonquil")])
        .args(arguments.split(' '))
        .current_dir(workspace.get_path(""))
        .output()
        .unwrap()
        .status;
    assert_eq!(status.code(), None, "SIGXFSZ has not ended the command");
    workspace.run_json(arguments);
}

#[test]
fn init_that_finds_a_concurrent_key_file_removes_nothing() {
    let workspace = Workspace::new();
    workspace.run_json("keys generate a.key");
    let home = workspace.get_path("home");
    fs::create_dir(&home).unwrap();
    // A dangling link passes the first check and fails the exclusive creation, as the key of a concurrent `init` does.
    std::os::unix::fs::symlink("missing", home.join(jonquil_node::KEY_FILE_NAME)).unwrap();
    workspace.assert_failure(&format!("init --home home --import-key a.key {RECORD_OPTIONS}"), "File exists");
    assert!(home.join(jonquil_node::CONFIG_FILE_NAME).exists());
}

#[test]
fn failed_write_leaves_nothing_that_blocks_a_retry() {
    let workspace = Workspace::new();
    workspace.assert_write_failure("keys generate a.key");
    workspace.run_json("keys generate a.key");
    for (home, options) in [("new", ""), ("imported", "--import-key a.key")] {
        // The record is the last file that `init` writes.
        let record_path = workspace.get_path(home).join(jonquil_node::RECORD_FILE_NAME);
        let arguments = format!("init --home {home} {options} {RECORD_OPTIONS}");
        fs::create_dir_all(&record_path).unwrap();
        workspace.assert_failure(&arguments, "cannot write");
        fs::remove_dir(&record_path).unwrap();
        workspace.run_json(&arguments);
    }
}
