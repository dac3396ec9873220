//! `unknown` on validators and on tiers of followers.

use std::sync::atomic::Ordering::SeqCst;

use serde_json::Value;
use tokio::runtime::Runtime;

use crate::cluster::Cluster;
use crate::proxy::{Behavior, Proxy};
use crate::support::wait_until;

/// Returns `Null` for an error.
fn fetch_status(cluster: &Cluster, index: usize, id: &str) -> Value {
    let arguments = cluster.add_endpoint(index, &format!("query transaction {id} --json"));
    // A client that remembers the height of the payment would reject any older answer by itself.
    let mut command = cluster.workspace.build_command(&arguments);
    let output = command.env("JONQUIL_STATE_DIR", format!("state-{index}")).output().unwrap();
    serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()["status"].clone()
}

#[test]
fn followers_that_list_each_other_answer_unknown_only_while_they_reach_a_quorum() {
    let (runtime, mut cluster, followers) = (Runtime::new().unwrap(), Cluster::new(4, 2), [4, 5]);
    let chain_id = cluster.localnet.get_genesis().compute_chain_id();
    let proxy = Proxy::start_relaying(&runtime, cluster.get_feed_address(3), chain_id, Behavior::Stall);
    cluster.set_upstreams(4, &[proxy.address.clone(), cluster.get_feed_address(5)], true);
    cluster.set_upstreams(5, &[cluster.get_feed_address(4)], true);
    cluster.localnet.start_all().unwrap();
    for index in [0, 4, 5] {
        wait_until("the answer is unknown", || fetch_status(&cluster, index, &"07".repeat(32)) == "unknown");
    }
    proxy.is_triggered.store(true, SeqCst);
    let payment = cluster.send_payment(0);
    for index in followers {
        assert_eq!(fetch_status(&cluster, index, payment["id"].as_str().unwrap()), Value::Null);
    }
}
