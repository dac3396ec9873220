//! The phase of followers that list each other.

use std::sync::atomic::Ordering::SeqCst;

use jonquil_follower::wire::{Reply, open_connection};
use jonquil_types::limits::MAX_MESSAGE_BYTES;
use tokio::net::TcpStream;
use tokio::runtime::Runtime;

use crate::cluster::Cluster;
use crate::proxy::{Behavior, Proxy};
use crate::support::wait_until;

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

/// The first follower of a chain between two validators then has a route before its own validator fails.
#[test]
fn follower_announces_the_route_through_each_upstream() {
    let (runtime, mut cluster) = (Runtime::new().unwrap(), Cluster::new(1, 2));
    let [validator, first, second] = [0, 1, 2].map(|index| cluster.get_feed_address(index));
    cluster.set_upstreams(1, std::slice::from_ref(&validator), true);
    cluster.set_upstreams(2, &[first, validator], true);
    cluster.localnet.start_all().unwrap();
    cluster.wait_for_phase(2, "active");
    let chain_id = cluster.localnet.get_genesis().compute_chain_id();
    let read_route_lengths = async || -> anyhow::Result<Vec<usize>> {
        let (mut reader, _writer) =
            open_connection(TcpStream::connect(&second).await?, chain_id, MAX_MESSAGE_BYTES).await?;
        let mut lengths = Vec::new();
        loop {
            match reader.read_message().await? {
                Reply::Route(route) => lengths.push(route.len()),
                Reply::Heartbeat(_) => return Ok(lengths),
                _ => {}
            }
        }
    };
    wait_until("both routes are announced", || {
        runtime.block_on(read_route_lengths()).is_ok_and(|it| it == [2, 1])
    });
}
