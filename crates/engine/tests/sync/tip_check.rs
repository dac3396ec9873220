//! A node at height 10 restores the checkpoint of height 180 from peers that have deleted the blocks below 60.

use jonquil_engine::{HaltReason, SyncRequest, SyncResponse};
use jonquil_types::Height;

use crate::network::{Chain, NO_UPGRADE, Network};
use crate::{deny_request, is_block_request};

const CONFLICT: Option<HaltReason> = Some(HaltReason::ConflictingChain { height: Height(11) });
/// Only on the first chain is the tip checked by a block proof.
const UPGRADE_HEIGHTS: [u64; 3] = [1, 11, NO_UPGRADE];

/// Returns the numbers of all and of unlinked restores, and the reason of a halt.
fn run_restore(
    own_chain: &Chain,
    peer_chain: &Chain,
    answer_check: impl Fn(u16, SyncRequest) -> Option<SyncResponse>,
) -> (u64, u64, Option<HaltReason>) {
    let mut network = Network::new(own_chain, 10, 20);
    for _ in 0..50 {
        network.run_interval(peer_chain.get_block(200), |peer, request| match request {
            SyncRequest::Headers(_) | SyncRequest::BlockProof(_) => answer_check(peer, request),
            _ if is_block_request(request, |height| height < 60) => Some(deny_request(request, 60)),
            _ => Some(peer_chain.answer_request(request, 180, 4)),
        });
    }
    (
        network.count_restores(),
        network.engine.get_status().counters["unlinked_snapshots"],
        network.halt_reason,
    )
}

#[test]
fn one_peer_with_the_pruned_header_reveals_a_fork_at_the_tip() {
    for upgrade_height in UPGRADE_HEIGHTS {
        let own_chain = Chain::with_upgrade(4, 200, 0, upgrade_height);
        let other_chain = own_chain.build_branch(9, 200);
        let outcome = run_restore(&own_chain, &other_chain, |peer, request| {
            Some(match peer {
                1 => own_chain.answer_request(request, 180, 4),
                2 => deny_request(request, 60),
                _ => other_chain.answer_request(request, 180, 4),
            })
        });
        assert_eq!(outcome, (0, 0, CONFLICT));
    }
}

#[test]
fn forged_headers_and_a_silent_peer_prevent_no_restore() {
    for upgrade_height in UPGRADE_HEIGHTS {
        let (chain, other_chain) =
            (Chain::with_upgrade(7, 200, 0, upgrade_height), Chain::with_upgrade(7, 200, 1, upgrade_height));
        let outcome = run_restore(&chain, &chain, |peer, request| match peer {
            1 => {
                let mut response = chain.answer_request(request, 180, 4);
                match &mut response {
                    SyncResponse::Headers { chain: Some(forged), .. } => {
                        forged.headers[0] = other_chain.get_block(11).block.get_header().clone()
                    }
                    SyncResponse::BlockProof { proof: Some(forged), .. } => forged.leaves[0].1.0[0] ^= 1,
                    _ => unreachable!(),
                }
                Some(response)
            }
            2 => None,
            3 => Some(chain.answer_request(request, 180, 4)),
            _ => Some(deny_request(request, 60)),
        });
        assert_eq!(outcome, (1, 0, None));
    }
}

/// The tip precedes the accumulator, and the peers have deleted the header of height 11 with its block.
/// Known issue: without that header, nothing links the tip to a snapshot.
#[test]
#[should_panic(expected = "the node has restored the other branch")]
fn fork_at_the_tip_is_detected_although_no_peer_has_the_pruned_header() {
    let own_chain = Chain::with_upgrade(4, 200, 0, NO_UPGRADE);
    let outcome = run_restore(&own_chain, &own_chain.build_branch(9, 200), |_, request| {
        Some(deny_request(request, 60))
    });
    assert_ne!(outcome, (1, 1, None), "the node has restored the other branch");
    assert_eq!(outcome, (0, 0, CONFLICT));
}

#[test]
fn restore_is_reported_as_unlinked_only_after_the_peers_deny_the_header() {
    for upgrade_height in UPGRADE_HEIGHTS {
        let chain = Chain::with_upgrade(4, 200, 0, upgrade_height);
        assert_eq!(run_restore(&chain, &chain, |_, request| Some(deny_request(request, 60))), (1, 1, None));
        assert_eq!(run_restore(&chain, &chain, |_, _| None), (0, 0, None));
    }
}
