//! `check` against sources that limit its rate, or lack the blocks.

mod support;

use support::{Cluster, start_cluster, wait_until, wait_until_active};

#[test]
fn check_waits_for_a_rate_limit_and_fails_for_confirmations_that_it_cannot_read() {
    let Cluster { workspace, localnet } = &mut start_cluster();
    wait_until("40 blocks", || workspace.run_json("status")[0]["status"]["height"].as_u64() >= Some(40));
    localnet.kill_node(3).unwrap();
    let load = format!(
        "load --accounts 1000 --rate 100 --duration 2s --history history --endpoints {}",
        localnet.get_endpoints()[0]
    );
    let confirmed_count = workspace.run_json(&load)["confirmed"].take();
    let mut command = workspace.build_command("check --history history --home net/validator-3");
    let output = command.env_remove("JONQUIL_ENDPOINTS").output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("confirmations are not checked"), "{message}");

    localnet.kill_all().unwrap();
    let config_path = localnet.get_home(0).join("config.toml");
    let mut config: toml::Table = std::fs::read_to_string(&config_path).unwrap().parse().unwrap();
    config["rpc"]["limits"] = toml::toml!(exempt_addresses = [] client_requests_per_second = 50).into();
    std::fs::write(&config_path, config.to_string()).unwrap();
    localnet.start_all().unwrap();
    wait_until_active(localnet);
    let report = workspace
        .run_json(&format!("check --history history --endpoints {}", localnet.get_endpoints()[0]))
        .to_string();
    assert!(
        report.contains(&format!("with the client's receipt: {confirmed_count} transactions")),
        "{report}"
    );
}
