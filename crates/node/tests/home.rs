//! The files that operators edit.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use jonquil_node::{
    CONFIG_FILE_NAME, KEY_FILE_NAME, NodeConfig, create_home, load_config, read_key_file, write_config,
};
use jonquil_types::SigningKey;
use tempfile::TempDir;

fn format_config(config: &NodeConfig) -> String {
    toml::to_string(config).unwrap()
}

#[test]
fn home_round_trips_and_never_overwrites_a_key() {
    let (directory, key, mut config) =
        (TempDir::new().unwrap(), SigningKey::generate_random(), NodeConfig::default());
    config.network.peers.insert(key.get_public_key(), "[::1]:26600".into());
    create_home(directory.path(), &config, &key).unwrap();
    assert!(create_home(directory.path(), &NodeConfig::default(), &SigningKey::generate_random()).is_err());

    let key_path = directory.path().join(KEY_FILE_NAME);
    assert_eq!(fs::metadata(&key_path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(read_key_file(&key_path).unwrap().to_bytes(), key.to_bytes());
    assert_eq!(format_config(&load_config(directory.path()).unwrap()), format_config(&config));

    fs::write(&key_path, format!("\u{feff}{}\r\n\r\n", hex::encode_upper(key.to_bytes()))).unwrap();
    assert_eq!(read_key_file(&key_path).unwrap().to_bytes(), key.to_bytes());
}

#[test]
fn config_accepts_a_byte_order_mark_and_crlf() {
    let config = NodeConfig::from_toml("\u{feff}[threads]\r\n\r\nrpc = 3\r\n").unwrap();
    assert_eq!(config.get_rpc_thread_count(), 3);
    assert!(config.rpc.listen_address.ip().is_loopback());
}

#[test]
fn config_accepts_the_obsolete_keys_that_testnet_wrote() {
    let config = NodeConfig::from_toml("[engine.mempool]\nmax_extra_age = '100ms'\nmax_bytes = 7").unwrap();
    assert_eq!(config.engine.mempool.max_bytes, 7);
    NodeConfig::from_toml(
        "[engine.consensus]\npipelining = true\n[engine.propagation]\nannounce_full_ids = false",
    )
    .unwrap();
    let error = NodeConfig::from_toml("[engine.consensus]\npipelining = false").unwrap_err();
    assert!(format!("{error:#}").contains("pipelining"), "{error:#}");
}

/// A write in place leaves an empty file after a crash. The hard link shows whether the old content was touched.
#[test]
fn home_file_is_replaced_atomically_with_its_mode_and_its_symbolic_link() {
    let directory = TempDir::new().unwrap();
    let [target, old_link, path] =
        ["target", "old", CONFIG_FILE_NAME].map(|name| directory.path().join(name));
    fs::write(&target, "old").and(fs::hard_link(&target, &old_link)).unwrap();
    fs::set_permissions(&target, fs::Permissions::from_mode(0o640)).unwrap();
    std::os::unix::fs::symlink(&target, &path).unwrap();
    write_config(directory.path(), &NodeConfig::default()).unwrap();
    assert_eq!(fs::read_to_string(old_link).unwrap(), "old");
    assert!(path.is_symlink() && load_config(directory.path()).is_ok());
    assert_eq!(fs::metadata(&target).unwrap().permissions().mode() & 0o777, 0o640);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 3);
}

#[test]
fn config_error_names_the_key() {
    let peer_without_port =
        format!("network.peers.{} = 'host'", SigningKey::from_bytes([1; 32]).get_public_key());
    let cases = [
        ("unknown_key = 1", "unknown_key"),
        ("[engine.mempool]\nunknown_key = 1", "unknown_key"),
        ("threads.verification = 0", "threads.verification"),
        ("network.transport.peer_timeout = '10ms'", "network.transport.peer_timeout"),
        ("network.transport.bulk_send_queue_bytes = 0", "network.transport.bulk_send_queue_bytes"),
        (&peer_without_port, "expected host:port"),
    ];
    for (text, expected) in cases {
        let error = NodeConfig::from_toml(text).unwrap_err().to_string();
        assert!(error.contains(expected), "{text:?}: {error}");
    }
}

#[test]
fn documentation_names_every_key() {
    let manual = include_str!("../../../docs/configuration.md");
    let defaults = format_config(&NodeConfig::default());
    let keys = defaults.lines().filter_map(|line| Some(line.split_once(" = ")?.0));
    let missing: Vec<_> = keys.filter(|key| !manual.contains(&format!("`{key}`"))).collect();
    assert!(missing.is_empty(), "docs/configuration.md lacks {missing:?}\n{defaults}");
}

#[test]
fn only_default_block_counts_follow_the_block_interval() {
    let explicit = "storage.checkpoint_interval = 128\nengine.sync.snapshot_threshold = 1024";
    for (text, interval_ms, expected) in [
        ("", 0, (512, 4096)),
        ("", 50, (346, 2765)),
        ("", 135, (128, 1024)),
        ("", 400, (128, 1024)),
        (explicit, 50, (128, 1024)),
    ] {
        let (config, interval) = (NodeConfig::from_toml(text).unwrap(), Duration::from_millis(interval_ms));
        let checkpoint_interval = config.storage.get_checkpoint_interval(interval).get();
        assert_eq!((checkpoint_interval, config.engine.sync.get_snapshot_threshold(interval)), expected);
    }
}
