//! Downloads from peers whose connections are each slower than the chain, as CUBIC is on a long path with loss.

use std::time::Duration;

use jonquil_engine::SyncRequest;
use jonquil_types::testing::build_genesis;

use crate::network::{BLOCK_INTERVAL, Chain, Network};

const VALIDATOR_COUNT: usize = 76;
const CHAIN_INTERVAL: Duration = Duration::from_millis(80);

fn build_chain(block_count: u64) -> Chain {
    Chain::from_genesis(build_genesis(0, VALIDATOR_COUNT, CHAIN_INTERVAL, Default::default()), block_count, 0)
}

fn build_network(chain: &Chain, snapshot_threshold: u64, transfer_ms: u64) -> Network {
    let mut network = Network::new(chain, 0, snapshot_threshold);
    network.round_trip = Duration::from_millis(145);
    network.connection_transfer_time = Duration::from_millis(transfer_ms);
    network
}

/// At 0.1% loss, one connection carries about one block of 400 kB per second.
#[test]
fn block_sync_is_three_times_as_fast_as_the_chain() {
    const BLOCK_COUNT: u64 = 1000;
    let chain = build_chain(BLOCK_COUNT);
    for silent_count in [0, 2] {
        let (mut network, mut elapsed) = (build_network(&chain, u64::MAX / 2, 1000), Duration::ZERO);
        while network.get_height() < BLOCK_COUNT && elapsed < CHAIN_INTERVAL * BLOCK_COUNT as u32 / 3 {
            network.run_interval(chain.get_block(BLOCK_COUNT), |peer, request| {
                (peer > silent_count).then(|| chain.answer_request(request, 1, 1))
            });
            elapsed += BLOCK_INTERVAL;
        }
        let (height, transfer_count) = (network.get_height(), network.transfer_count);
        println!(
            "{silent_count} silent peers: {height} blocks in {elapsed:?} and {transfer_count} transfers"
        );
        assert!(height == BLOCK_COUNT && transfer_count < BLOCK_COUNT * 5 / 4);
    }
}

#[test]
fn restore_uses_many_connections_at_once() {
    const CHUNK_COUNT: u32 = 1000;
    let chain = build_chain(30);
    let (mut network, mut elapsed) = (build_network(&chain, 20, 2500), Duration::ZERO);
    network.has_small_blocks = true;
    // One connection would need 2,500 s.
    while network.count_restores() == 0 && elapsed < Duration::from_secs(2500) / 20 {
        let has_begun = !network.manifests.is_empty();
        network.run_interval(chain.get_block(30), |_, request| match request {
            SyncRequest::Block(_) if !has_begun => Some(crate::deny_request(request, 1)),
            _ => Some(chain.answer_request(request, 30, CHUNK_COUNT)),
        });
        elapsed += BLOCK_INTERVAL;
    }
    println!("{} transfers in {elapsed:?}", network.transfer_count);
    assert_eq!((network.abort_count, network.count_restores()), (0, 1));
    assert!(network.transfer_count < u64::from(CHUNK_COUNT) * 5 / 4);
}
