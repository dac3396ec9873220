//! The phase of followers that list each other.

use std::sync::atomic::Ordering::SeqCst;

use tokio::runtime::Runtime;

use crate::cluster::Cluster;
use crate::proxy::{Behavior, Proxy};

#[test]
fn followers_do_not_keep_each_other_active_behind_a_stalled_validator() {
    let (runtime, mut cluster, followers) = (Runtime::new().unwrap(), Cluster::new(1, 3), [1, 2, 3]);
    let chain_id = cluster.localnet.get_genesis().compute_chain_id();
    let proxy =
        Proxy::start_relaying(&runtime, cluster.get_feed_address(0), chain_id, Behavior::StalledPhase);
    let [first, second, third] = followers.map(|index| cluster.get_feed_address(index));
    cluster.set_upstreams(1, &[proxy.address.clone(), second.clone(), third], true);
    cluster.set_upstreams(2, &[proxy.address.clone(), first], true);
    cluster.set_upstreams(3, &[second], true);
    cluster.localnet.start_all().unwrap();
    for (is_triggered, phase) in [(false, "active"), (true, "stalled"), (false, "active")] {
        proxy.is_triggered.store(is_triggered, SeqCst);
        followers.into_iter().for_each(|index| cluster.wait_for_phase(index, phase));
        // The next heartbeats have then passed every follower.
        cluster.wait_for_height(3, cluster.get_height(0) + 20);
        followers.into_iter().for_each(|index| cluster.wait_for_phase(index, phase));
    }
}
