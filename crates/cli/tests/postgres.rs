//! The indexer with real nodes and real PostgreSQL: `cargo test --workspace --test postgres -- --ignored`.

#[path = "../../indexer/tests/postgres/server.rs"]
mod server;
mod support;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::process::{Child, Stdio};
use std::time::Duration;

use jonquil_client::{Client, ClientConfig};
use jonquil_types::testing::derive_account_key;
use jonquil_types::{Hash, PublicKey, hash_value};
use serde_json::Value;

use self::server::{Postgres, fetch_path};
use self::support::ports::{check_port, reserve_addresses};
use self::support::{Workspace, reserve_port_range, wait_until, wait_until_active};

const ACCOUNT_COUNT: u64 = 300;
const FAULT_COUNT: u32 = 18;

/// Kills its process when it is dropped.
struct ProcessGuard(Child);

impl Drop for ProcessGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns 0 while the API does not listen.
fn get_indexed_height(address: SocketAddr) -> u64 {
    let response = fetch_path(address, "/v1/status");
    response.map_or(0, |(_, body)| serde_json::from_str::<Value>(&body).unwrap()["height"].as_u64().unwrap())
}

#[test]
#[ignore = "needs PostgreSQL"]
fn balance_changes_sum_to_the_proven_balances_after_kills_of_the_indexer_the_database_and_the_node() {
    let (mut workspace, mut server) = (Workspace::new(), Postgres::start_server());
    let mut localnet = workspace.create_localnet(4, 0, &format!("--accounts {ACCOUNT_COUNT} --fee 10"));
    localnet.start_all().unwrap();
    wait_until_active(&mut localnet);
    workspace.endpoints = localnet.get_endpoints()[1..].join(",");
    workspace.run_json("tx transfer --account 0 --to 1 --amount 1");
    let (address, endpoint) = (reserve_addresses(1)[0], localnet.get_endpoints()[0].clone());
    let command =
        format!("indexer --database-url {} --endpoints {endpoint} --partition-interval 3s", server.get_url());
    let start_indexer =
        || ProcessGuard(workspace.build_command(&format!("{command} --listen {address}")).spawn().unwrap());
    let mut indexer = start_indexer();
    let load = format!("load --accounts {ACCOUNT_COUNT} --rate 500 --duration 10m --batch-share 0.2");
    let load = ProcessGuard(workspace.build_command(&load).stdout(Stdio::null()).spawn().unwrap());
    for fault_index in 0..FAULT_COUNT {
        let height = get_indexed_height(address);
        wait_until("the indexer advances", || {
            assert_eq!(indexer.0.try_wait().unwrap(), None, "the indexer has exited");
            get_indexed_height(address) > height
        });
        let Hash([delay, ..]) = hash_value("fault", &fault_index);
        std::thread::sleep(Duration::from_millis(3 * u64::from(delay)));
        match fault_index % 3 {
            0 => {
                drop(indexer);
                indexer = start_indexer();
                wait_until("the indexer listens", || get_indexed_height(address) > 0);
            }
            1 => {
                server.kill_server();
                server.restart_server();
            }
            _ => localnet.restart_node(0).unwrap(),
        }
    }
    workspace.assert_failure(&command, "another indexer is writing");
    drop(load);

    let lines = server.query_lines("SELECT DISTINCT encode(account, 'hex') FROM balances");
    assert!(lines.len() as u64 >= ACCOUNT_COUNT);
    // Transactions of the load may still commit, so each account is compared at the height of its own proof.
    let accounts = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            Client::new(localnet.get_genesis(), localnet.get_endpoints(), ClientConfig::default()).unwrap();
        let mut accounts = Vec::new();
        for line in &lines {
            let address = PublicKey(hex::decode(line).unwrap().try_into().unwrap());
            accounts.push(client.get_account(address).await.unwrap());
        }
        accounts
    });
    let last_height = accounts.last().unwrap().get_height().0;
    wait_until("the indexer has every proven height", || get_indexed_height(address) >= last_height);
    drop(indexer);
    let (mut proofs, mut expected) = (Vec::new(), BTreeSet::new());
    for (key, account) in lines.iter().zip(&accounts) {
        proofs.push(format!("('{key}', {})", account.get_height()));
        let balances = account.value.balances.iter().filter(|it| it.free + it.held > 0);
        expected.extend(balances.map(|it| format!("{key} {} {}", it.asset, it.free + it.held)));
    }
    let sums = server.query_lines(&format!(
        "SELECT key, asset, sum(amount) FROM (VALUES {}) proofs (key, proven_height)
        JOIN balance_changes ON account = decode(key, 'hex') AND height <= proven_height
        GROUP BY key, asset HAVING sum(amount) <> 0",
        proofs.join(", ")
    ));
    assert_eq!(BTreeSet::from_iter(sums), expected);
    assert!(server.query_count("SELECT count(*) FROM trades") > 0);
    server.assert_consistency();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn localnet_runs_an_indexer_that_follows_a_new_market_and_refuses_the_database_of_another_chain() {
    let (mut workspace, server) = (Workspace::new(), Postgres::start_server());
    let (base_port, address) = (reserve_port_range(3), reserve_addresses(1)[0]);
    let command = format!(
        "localnet --validators 1 --accounts 100 --markets 1 --no-latency --base-port {base_port} --indexer {} \
         --indexer-listen {address}",
        server.get_url()
    );
    let localnet =
        ProcessGuard(workspace.build_command(&format!("{command} --data-dir net")).spawn().unwrap());
    workspace.endpoints = format!("127.0.0.1:{}", base_port + 1);
    wait_until("the indexer has a block", || get_indexed_height(address) > 0);
    let issuer = derive_account_key(0, 0).get_public_key();
    for arguments in [
        &format!(
            "parameters propose --asset symbol=GOLD,decimals=0,issuer={issuer} --market asset=GOLD,tick=1,lot=1 --output change.json"
        ),
        "parameters sign change.json --key net/validator-0/validator.key --output approval",
        "parameters submit change.json approval",
        "tx mint --account 0 --to 1 --asset 2 --amount 5",
        "tx place --account 1 --market 1 --order-id 1 --side sell --price 10 --quantity 5",
        "tx place --account 2 --market 1 --order-id 1 --side buy --price 10 --quantity 5",
    ] {
        let output = workspace.run_command(arguments);
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    }
    wait_until("the ticker of the new market has the trade", || {
        let tickers: Value = serde_json::from_str(&fetch_path(address, "/v1/tickers").unwrap().1).unwrap();
        tickers["items"][1]["lastPrice"] == "10"
    });
    drop(localnet);
    wait_until("the node has ended", || check_port(base_port).and(check_port(base_port + 1)).is_ok());
    workspace.assert_failure(&format!("{command} --data-dir other"), "the database belongs to chain");
}
