//! Block sync and restores against slow links, pruned peers, silent peers and conflicting chains.

mod distant_peers;
mod network;
mod retired_keys;
mod tip_check;

use std::time::Duration;

use jonquil_engine::{HaltReason, SyncRequest, SyncResponse};
use jonquil_types::Height;
use jonquil_types::testing::build_genesis;

use self::network::{Chain, HISTORY_BLOCK_COUNT, Network};

/// Answers as a peer that has no checkpoint, and lacks the requested block.
fn deny_request(request: SyncRequest, earliest_height: u64) -> SyncResponse {
    match request {
        SyncRequest::Block(height) => {
            SyncResponse::BlockUnavailable { height, earliest_height: Height(earliest_height) }
        }
        SyncRequest::Chunk { height, index } => SyncResponse::Chunk { height, index, bytes: None },
        SyncRequest::Headers(height) => SyncResponse::Headers { height, chain: None },
        SyncRequest::BlockProof(height) => SyncResponse::BlockProof { height, proof: None },
        _ => SyncResponse::Manifest(None),
    }
}

fn is_block_request(request: SyncRequest, is_match: impl Fn(u64) -> bool) -> bool {
    matches!(request, SyncRequest::Block(height) if is_match(height.0))
}

#[test]
fn blocks_are_executed_after_a_restore_is_aborted_within_its_history() {
    // The history of the first checkpoint adjoins the chain, and that of the second follows a gap.
    for checkpoint_height in [100, 180] {
        let chain = Chain::new(4, 200, 0);
        let mut network = Network::new(&chain, 2, 20);
        for _ in 0..150 {
            let (has_begun, is_aborted) = (!network.manifests.is_empty(), network.abort_count > 0);
            network.run_interval(chain.get_block(200), |_, request| {
                let is_available = match request {
                    SyncRequest::Block(height) => {
                        is_aborted || has_begun && height.0 < checkpoint_height - 10
                    }
                    _ => !is_aborted,
                };
                Some(if is_available {
                    chain.answer_request(request, checkpoint_height, 4)
                } else {
                    deny_request(request, 1)
                })
            });
        }
        assert_eq!((network.abort_count, network.count_restores(), network.get_height()), (1, 0, 200));
    }
}

#[test]
fn restore_is_aborted_if_its_history_is_deleted_and_its_block_requests_fill_every_slot() {
    let genesis = build_genesis(0, 4, Duration::from_millis(20), Default::default());
    let mut chain = Chain::from_genesis(genesis, 399, 0);
    chain.append_change();
    let mut network = Network::new(&chain, 0, 20);
    for _ in 0..75 {
        let is_aborted = network.abort_count > 0;
        network.run_interval(chain.get_block(400), |_, request| {
            Some(match request {
                SyncRequest::Block(height) if height.0 < 260 => deny_request(request, 260),
                _ => chain.answer_request(request, if is_aborted { 400 } else { 300 }, 4),
            })
        });
    }
    assert_eq!((network.abort_count, network.count_restores(), network.get_height()), (1, 1, 400));
}

#[test]
fn snapshot_of_a_conflicting_chain_halts_the_node() {
    for checkpoint_height in [100, 180] {
        let (own_chain, other_chain) = (Chain::new(4, 2, 0), Chain::new(4, 200, 1));
        let mut network = Network::new(&own_chain, 2, 20);
        for _ in 0..50 {
            let has_begun = !network.manifests.is_empty();
            network.run_interval(other_chain.get_block(200), |_, request| {
                (has_begun || !is_block_request(request, |_| true))
                    .then(|| other_chain.answer_request(request, checkpoint_height, 4))
            });
        }
        let expected_reason = HaltReason::ConflictingChain { height: Height(3) };
        assert_eq!((network.count_restores(), network.halt_reason), (0, Some(expected_reason)));
    }
}

#[test]
fn retired_keys_forge_no_block_or_checkpoint_below_a_stored_proof() {
    let (mut chain, forged_chain) = (Chain::new(4, 99, 0), Chain::new(4, 99, 1));
    chain.append_change();
    for snapshot_threshold in [1000, 20] {
        let mut network = Network::new(&chain, 0, snapshot_threshold);
        for step in 0..100 {
            let has_begun = snapshot_threshold == 1000 || !network.manifests.is_empty();
            network.run_interval(forged_chain.get_block(1), |peer, request| match (peer, request) {
                (1, SyncRequest::Block(Height(100))) => Some(chain.answer_request(request, 90, 4)),
                (1, _) => Some(forged_chain.answer_request(request, 90, 4)),
                (_, SyncRequest::Block(_)) if has_begun && step > 0 => {
                    Some(chain.answer_request(request, 90, 4))
                }
                _ => Some(deny_request(request, 1)),
            });
        }
        assert_eq!((network.get_height(), network.count_restores(), network.halt_reason), (100, 0, None));
    }
}

#[test]
fn one_claim_of_deletion_starts_a_restore_only_if_no_peer_has_the_block() {
    let chain = Chain::new(4, 200, 0);
    for (holder, expected_count) in [(None, 1), (Some(3), 0)] {
        let mut network = Network::new(&chain, 0, 1000);
        for _ in 0..100 {
            network.run_interval(chain.get_block(200), |peer, request| {
                Some(match peer {
                    1 if is_block_request(request, |height| height < 60) => deny_request(request, 60),
                    _ if peer == 1 || Some(peer) == holder => chain.answer_request(request, 180, 4),
                    _ => deny_request(request, 1),
                })
            });
        }
        assert_eq!((network.count_restores(), network.get_height()), (expected_count, 200));
    }
}

#[test]
fn peers_that_withhold_the_last_chunk_in_turn_abort_no_restore() {
    let chain = Chain::new(31, 200, 0);
    let mut network = Network::new(&chain, 0, 20);
    for _ in 0..150 {
        let has_begun = !network.manifests.is_empty();
        network.run_interval(chain.get_block(200), |peer, request| match request {
            SyncRequest::Chunk { index: 3, .. } if peer <= 10 => None,
            SyncRequest::Block(_) if !has_begun => None,
            _ => Some(chain.answer_request(request, 200, 4)),
        });
    }
    assert_eq!((network.abort_count, network.count_restores(), network.get_height()), (0, 1, 200));
}

#[test]
fn block_sync_ends_on_a_link_that_is_a_quarter_faster_than_the_chain() {
    let chain = Chain::new(4, 500, 0);
    let mut network = Network::new(&chain, 0, 1000);
    network.transfer_time = Duration::from_millis(160);
    for height in 50..=500 {
        network.run_interval(chain.get_block(height), |_, request| Some(chain.answer_request(request, 1, 1)));
    }
    assert!(
        network.get_height() >= 495,
        "height {} after {} transfers",
        network.get_height(),
        network.transfer_count
    );
}

#[test]
fn one_peer_supplies_blocks_faster_than_a_short_block_interval() {
    let chain =
        Chain::from_genesis(build_genesis(0, 2, Duration::from_millis(2), Default::default()), 2000, 0);
    let mut network = Network::new(&chain, 0, 10_000);
    // The chain commits 1,500 blocks in these 3 s.
    for _ in 0..15 {
        network.run_interval(chain.get_block(2000), |_, request| Some(chain.answer_request(request, 1, 1)));
    }
    assert_eq!(network.get_height(), 2000);
}

#[test]
fn slow_answer_does_not_delay_the_abort_once_all_peers_deny_the_history() {
    let chain = Chain::new(4, 200, 0);
    let mut network = Network::new(&chain, 0, 20);
    network.transfer_time = Duration::from_secs(15);
    // One block arrives after 15 s, and the restore begins after 20 s.
    for step in 0..150 {
        network.run_interval(chain.get_block(200), |peer, request| {
            let is_available = match request {
                SyncRequest::Block(Height(1)) if peer == 1 && (1..80).contains(&step) => return None,
                SyncRequest::Block(height) => (step, peer, height) == (0, 1, Height(1)),
                _ => request == SyncRequest::Manifest && (100..110).contains(&step),
            };
            Some(if is_available { chain.answer_request(request, 200, 1) } else { deny_request(request, 1) })
        });
    }
    assert_eq!((network.transfer_count, network.abort_count), (1, 1));
}

#[test]
fn restore_ends_if_each_transfer_takes_longer_than_the_request_timeout() {
    let (chain, chunk_count) = (Chain::new(4, 30, 0), 70);
    let mut network = Network::new(&chain, 0, 20);
    network.transfer_time = Duration::from_secs(2);
    // 150 transfers for 100 items.
    for _ in 0..1500 {
        let has_begun = !network.manifests.is_empty();
        network.run_interval(chain.get_block(30), |_, request| match request {
            SyncRequest::Block(_) if !has_begun => Some(deny_request(request, 1)),
            _ => Some(chain.answer_request(request, 30, chunk_count)),
        });
    }
    assert_eq!((network.abort_count, network.count_restores(), network.get_height()), (0, 1, 30));
}

/// The prompt answers of peer 3 keep the request timeout at its minimum.
#[test]
fn restore_ends_if_each_chunk_outlasts_the_restore_timeout_and_a_peer_lacks_the_checkpoint() {
    let (chain, chunk_count) = (Chain::new(4, 200, 0), 20);
    let mut network = Network::new(&chain, 0, 20);
    (network.transfer_time, network.has_small_blocks) = (Duration::from_secs(7), true);
    // 60 transfers for 20 chunks.
    for _ in 0..2100 {
        network.run_interval(chain.get_block(200), |peer, request| {
            let is_denied = match request {
                SyncRequest::Block(height) => height.0 < 60,
                _ => peer == 3,
            };
            Some(if is_denied {
                deny_request(request, 60)
            } else {
                chain.answer_request(request, 200, chunk_count)
            })
        });
    }
    let abort_count = network.abort_count;
    assert_eq!((network.count_restores(), network.get_height()), (1, 200), "after {abort_count} aborts");
}

/// Follows a chain with a checkpoint at every tenth height, over a link that needs 100 block intervals for a restore.
fn restore_slowly(has_retention: bool) -> Network {
    let chain = Chain::new(4, 700, 0);
    let mut network = Network::new(&chain, 0, 20);
    network.transfer_time = Duration::from_millis(50);
    for height in (300..=700).chain([700; 5]) {
        let checkpoint_height = height / 10 * 10;
        let earliest_height = if has_retention { checkpoint_height - 10 - HISTORY_BLOCK_COUNT } else { 1 };
        network.run_interval(chain.get_block(height), |_, request| {
            Some(if is_block_request(request, |height| height < earliest_height) {
                deny_request(request, earliest_height)
            } else {
                chain.answer_request(request, checkpoint_height, 280)
            })
        });
    }
    network
}

#[test]
fn lag_that_a_restore_causes_starts_no_other() {
    let network = restore_slowly(false);
    assert_eq!((network.manifests.len(), network.get_height()), (1, 700));
}

#[test]
fn pause_of_the_block_sync_after_a_slow_restore_starts_no_other() {
    let chain = Chain::new(4, 700, 0);
    let mut network = Network::new(&chain, 0, 20);
    network.transfer_time = Duration::from_millis(50);
    let mut pause_heights = None;
    for height in 300..=700 {
        if network.get_height() > 310 {
            pause_heights.get_or_insert(height..height + 30);
        }
        let is_paused = pause_heights.as_ref().is_some_and(|heights| heights.contains(&height));
        network.run_interval(chain.get_block(height), |_, request| {
            (!is_paused || !is_block_request(request, |_| true))
                .then(|| chain.answer_request(request, height / 10 * 10, 280))
        });
    }
    assert_eq!(network.manifests.len(), 1);
    assert!(network.get_height() >= 695, "height {}", network.get_height());
}

#[test]
fn lag_that_falls_slowly_through_the_threshold_starts_no_other_restore() {
    let chain = Chain::new(4, 900, 0);
    let mut network = Network::new(&chain, 0, 20);
    for height in 300..=900 {
        network.transfer_time = Duration::from_millis(if network.count_restores() == 0 { 50 } else { 150 });
        // The certificates arrive in bursts, so the lag rises and falls.
        network.run_interval(chain.get_block(height / 5 * 5), |_, request| {
            Some(chain.answer_request(request, height / 10 * 10, 280))
        });
    }
    assert_eq!(network.manifests.len(), 1);
    assert!(network.get_height() >= 890, "height {}", network.get_height());
}

#[test]
fn history_is_fetched_before_retention_deletes_it() {
    let network = restore_slowly(true);
    assert_eq!((network.abort_count, network.get_height()), (0, 700));
}

#[test]
fn padded_history_of_f_peers_ranks_behind_a_single_offer() {
    let chain = Chain::new(7, 400, 0);
    let mut network = Network::new(&chain, 0, 20);
    for _ in 0..20 {
        network.run_interval(chain.get_block(400), |peer, request| {
            Some(match (peer, request) {
                (1 | 2, SyncRequest::Manifest) => chain.build_manifest(400, 1, 4),
                (3, SyncRequest::Manifest) => chain.answer_request(request, 400, 4),
                _ => deny_request(request, 1),
            })
        });
    }
    assert_eq!(network.manifests[0].history_header.height, Height(400 - HISTORY_BLOCK_COUNT));
}

/// Peers 1 and 2 are alone with a checkpoint at first, and send one of its 1,000 chunks in 4 s.
#[test]
fn restore_from_f_peers_yields_to_a_checkpoint_of_more() {
    let chain = Chain::new(7, 400, 0);
    let mut network = Network::new(&chain, 0, 20);
    for step in 0..150 {
        network.run_interval(chain.get_block(400), |peer, request| match (peer, request) {
            (1 | 2, SyncRequest::Chunk { height: Height(399), index }) if index > step / 20 => None,
            (1 | 2, _) if !is_block_request(request, |height| height < 200) => {
                Some(chain.answer_request(request, 399, 1000))
            }
            (_, SyncRequest::Chunk { height: Height(399), .. }) => Some(deny_request(request, 200)),
            _ if step < 50 || is_block_request(request, |height| height < 200) => {
                Some(deny_request(request, 200))
            }
            _ => Some(chain.answer_request(request, 400, 4)),
        });
    }
    let heights = Vec::from_iter(network.manifests.iter().map(|it| it.checkpoint.header.height.0));
    assert_eq!((heights, network.count_restores()), (vec![399, 400], 1));
}

/// Known issue: only an offer of `f + 1` peers ends a restore that makes progress. Peer 3 alone has a later checkpoint.
#[test]
#[should_panic(expected = "the slow sources still set the pace")]
fn restore_from_f_slow_peers_yields_to_one_fast_peer() {
    let chain = Chain::new(7, 400, 0);
    let mut network = Network::new(&chain, 0, 20);
    for step in 0..150 {
        network.run_interval(chain.get_block(400), |peer, request| match (peer, request) {
            _ if is_block_request(request, |height| height < 200) => Some(deny_request(request, 200)),
            (1 | 2, SyncRequest::Chunk { height: Height(399), index }) if index > step / 20 => None,
            (1 | 2, _) => Some(chain.answer_request(request, 399, 1000)),
            (3, SyncRequest::Chunk { height: Height(399), .. }) | (4.., _) => {
                Some(deny_request(request, 200))
            }
            _ => Some(chain.answer_request(request, 400, 4)),
        });
    }
    assert_eq!(network.count_restores(), 1, "the slow sources still set the pace");
}
