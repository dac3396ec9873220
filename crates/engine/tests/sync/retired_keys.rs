//! A running validator learns that epoch 0 ended at height 200. Peer 1 then lies with the keys of that epoch.

use std::sync::Arc;

use jonquil_engine::*;
use jonquil_types::*;

use crate::network::{Chain, NO_UPGRADE, Network};
use crate::{deny_request, is_block_request};

const LAST_HEIGHT: u64 = 200;
const UPGRADE_HEIGHTS: [u64; 3] = [1, 150, NO_UPGRADE];

fn build_false_result() -> ExecutionResult {
    ExecutionResult { state_root: Hash([1; 32]), ..ExecutionResult::default() }
}

fn start_network(upgrade_height: u64, height: usize, snapshot_threshold: u64) -> (Chain, Network) {
    let mut chain = Chain::with_upgrade(4, 3, 0, upgrade_height);
    chain.append_including_blocks(LAST_HEIGHT - 1);
    let mut network = Network::new(&chain, height, snapshot_threshold);
    chain.append_replacement();
    network.queue_replacement(&chain.get_block(LAST_HEIGHT));
    (chain, network)
}

fn run_network(
    chain: &Chain,
    network: &mut Network,
    answer_request: impl Fn(u16, SyncRequest) -> Option<SyncResponse>,
) {
    (0..100).for_each(|_| network.run_interval(chain.get_block(LAST_HEIGHT), &answer_request));
}

/// Answers with the header of that height alone, as a peer that stores the block does.
fn answer_headers(CertifiedBlock { block, certificate }: CertifiedBlock) -> SyncResponse {
    let chain = HeaderChain { headers: vec![block.get_header().clone()], certificate };
    SyncResponse::Headers { height: block.get_height(), chain: Some(chain) }
}

/// `offered` certifies `result`.
fn build_manifest(chain: &Chain, offered: &CertifiedBlock, result: ExecutionResult) -> SyncResponse {
    let mut response = chain.answer_request(SyncRequest::Manifest, offered.block.get_height().0, 1);
    let SyncResponse::Manifest(Some(manifest)) = &mut response else { unreachable!() };
    let checkpoint = &mut Arc::make_mut(manifest).checkpoint;
    (checkpoint.result, checkpoint.certificate) = (result, offered.certificate.clone());
    response
}

/// Reports that the backfill worker holds a page whose next decision is `unproven`.
fn queue_unproven_page(network: &mut Network, unproven: UnprovenDecision) {
    network.queue_event(Event::BackfillJobFinished(BackfillReport {
        target_height: unproven.height,
        missing_height: unproven.height,
        missing_count: 1,
        verdict: Some(PageVerdict::Unproven(unproven)),
        ..BackfillReport::default()
    }));
}

/// Returns the `is_confirmed` of each resumed page.
fn list_verdicts(network: &Network) -> Vec<bool> {
    let get_verdict = |job: &BackfillJob| match job {
        BackfillJob::ResumePage { is_confirmed } => Some(*is_confirmed),
        _ => None,
    };
    network.backfill_jobs.iter().filter_map(get_verdict).collect()
}

#[test]
fn block_sync_takes_no_forged_block_or_result() {
    for upgrade_height in UPGRADE_HEIGHTS {
        // No block includes a certificate of heights 197 to 199.
        for (forged_height, is_block_forged) in [(100, true), (100, false), (198, false)] {
            let (chain, mut network) = start_network(upgrade_height, 90, 1000);
            let forged = match is_block_forged {
                true => chain.build_branch(99, 100).get_block(100),
                false => chain.certify_result(Height(forged_height), build_false_result()),
            };
            let forgery_count = std::cell::Cell::new(0);
            run_network(&chain, &mut network, |peer, request| match request {
                SyncRequest::Block(Height(height)) if height == forged_height && peer == 1 => {
                    forgery_count.set(forgery_count.get() + 1);
                    Some(SyncResponse::Block(forged.clone()))
                }
                SyncRequest::Block(Height(height)) if height == forged_height && forgery_count.get() < 2 => {
                    None
                }
                _ => Some(chain.answer_request(request, 1, 1)),
            });
            assert_eq!(network.halt_reason, None, "height {forged_height}");
            assert_eq!(
                network.commits,
                Vec::from_iter((91..=LAST_HEIGHT).map(|height| chain.get_block(height)))
            );
        }
    }
}

#[test]
fn result_that_an_honest_peer_confirms_still_halts_the_node() {
    for upgrade_height in UPGRADE_HEIGHTS {
        let (chain, mut network) = start_network(upgrade_height, 190, 1000);
        run_network(&chain, &mut network, |_, request| match request {
            SyncRequest::Block(height @ Height(198)) => {
                Some(SyncResponse::Block(chain.certify_result(height, build_false_result())))
            }
            SyncRequest::BlockProof(height) => {
                let other_chain =
                    chain.build_forgery(chain.certify_result(Height(198), build_false_result()));
                Some(
                    other_chain
                        .build_forgery(chain.get_block(199))
                        .build_forgery(chain.get_block(200))
                        .build_proof(height),
                )
            }
            _ => Some(chain.answer_request(request, 1, 1)),
        });
        assert!(matches!(network.halt_reason, Some(HaltReason::ResultMismatch { height: Height(198), .. })));
    }
}

#[test]
fn checkpoint_is_restored_only_with_its_true_result() {
    for upgrade_height in UPGRADE_HEIGHTS {
        for (checkpoint_height, is_forged) in [(180, true), (198, true), (180, false), (198, false)] {
            let (chain, mut network) = start_network(upgrade_height, 10, 20);
            let result = if is_forged { build_false_result() } else { ExecutionResult::default() };
            let offered = chain.certify_result(Height(checkpoint_height), result);
            run_network(&chain, &mut network, |peer, request| {
                Some(match (peer, request) {
                    (1, SyncRequest::Manifest) => build_manifest(&chain, &offered, result),
                    (1, SyncRequest::Headers(height)) if height.0 == checkpoint_height => {
                        answer_headers(offered.clone())
                    }
                    (_, SyncRequest::Headers(height)) => answer_headers(chain.get_block(height.0)),
                    (_, SyncRequest::Manifest) => deny_request(request, 60),
                    _ if is_block_request(request, |height| height < 60) => deny_request(request, 60),
                    _ => chain.answer_request(request, checkpoint_height, 1),
                })
            });
            assert!(!network.manifests.is_empty());
            let expected = (u64::from(!is_forged), None);
            assert_eq!(
                (network.count_restores(), network.halt_reason),
                expected,
                "height {checkpoint_height}"
            );
        }
    }
}

#[test]
fn conflicting_header_halts_the_node_only_if_an_honest_peer_has_it() {
    for upgrade_height in UPGRADE_HEIGHTS {
        let conflict = Some(HaltReason::ConflictingChain { height: Height(11) });
        for (reporter_count, expected) in [(1, (1, None)), (2, (0, conflict))] {
            let (chain, mut network) = start_network(upgrade_height, 10, 20);
            let other_chain = chain.build_branch(9, 20);
            run_network(&chain, &mut network, |peer, request| {
                Some(match request {
                    SyncRequest::Headers(_) | SyncRequest::BlockProof(Height(10))
                        if peer <= reporter_count =>
                    {
                        other_chain.answer_request(request, 180, 1)
                    }
                    SyncRequest::Headers(_) | SyncRequest::BlockProof(Height(10)) if reporter_count == 2 => {
                        deny_request(request, 60)
                    }
                    _ if is_block_request(request, |height| height < 60) => deny_request(request, 60),
                    _ => chain.answer_request(request, 180, 1),
                })
            });
            assert_eq!((network.count_restores(), network.halt_reason), expected);
        }
    }
}

#[test]
fn unproven_page_needs_an_honest_peer_or_no_contradiction() {
    for (is_block_proven, answers, expected) in [
        (false, [Some(true), None, None], true),
        (false, [Some(true), None, Some(false)], false),
        (false, [Some(true), Some(false), Some(true)], true),
        (true, [Some(true), None, None], true),
        (true, [Some(true), None, Some(false)], false),
        (true, [Some(false), Some(true), Some(true)], true),
    ] {
        let ((chain, mut network), height) = (start_network(NO_UPGRADE, 199, 1000), Height(198));
        let decision = chain.get_block(height.0).certificate.get_decision().unwrap();
        queue_unproven_page(
            &mut network,
            UnprovenDecision { height, decision, is_block_proven, anchor: None },
        );
        run_network(&chain, &mut network, |peer, request| {
            Some(match (request, answers[usize::from(peer) - 1]) {
                (SyncRequest::Headers(_), Some(true)) => answer_headers(chain.get_block(height.0)),
                (SyncRequest::Headers(_), Some(false)) => {
                    answer_headers(chain.certify_result(height, build_false_result()))
                }
                _ => deny_request(request, 1),
            })
        });
        assert_eq!(list_verdicts(&network), [expected], "{is_block_proven} {answers:?}");
    }
}

#[test]
fn block_of_a_single_holder_is_checked_against_the_headers_of_any_peer() {
    for is_planted in [false, true] {
        let ((chain, mut network), height) = (start_network(NO_UPGRADE, 199, 1000), Height(100));
        let branch = chain.build_branch(if is_planted { 99 } else { 150 }, 150);
        let decision = branch.get_block(height.0).certificate.get_decision().unwrap();
        let anchor = Some((Height(150), chain.get_block(150).block.get_id()));
        queue_unproven_page(
            &mut network,
            UnprovenDecision { height, decision, is_block_proven: false, anchor },
        );
        run_network(&chain, &mut network, |peer, request| {
            Some(match (peer, request) {
                (1, SyncRequest::Headers(_)) => answer_headers(branch.get_block(height.0)),
                (2, SyncRequest::Ancestors(height)) => {
                    let get_header = |offset| chain.get_block(height.0 - offset).block.get_header().clone();
                    SyncResponse::Ancestors { height, headers: (0..20).map(get_header).collect() }
                }
                _ => deny_request(request, 1),
            })
        });
        assert_eq!(list_verdicts(&network), [!is_planted]);
    }
}

/// Peer 1 holds the block and sends the headers of the gap. Peer 2 is slow, and never answers a request for them.
#[test]
fn long_gap_is_linked_without_flooding_a_slow_peer() {
    for is_planted in [false, true] {
        let ((chain, mut network), height) = (start_network(NO_UPGRADE, 199, 1000), Height(100));
        let mut headers = vec![chain.get_block(height.0).block.get_header().clone()];
        while headers.len() < (1 << 18) + 1000 {
            let parent = headers.last().unwrap();
            headers.push(Header {
                height: parent.height + 1,
                parent_id: parent.compute_id(),
                ..parent.clone()
            });
        }
        let offered = chain.build_branch(if is_planted { 99 } else { 100 }, 100).get_block(height.0);
        let decision = offered.certificate.get_decision().unwrap();
        let anchor = headers.last().map(|header| (header.height, header.compute_id()));
        queue_unproven_page(
            &mut network,
            UnprovenDecision { height, decision, is_block_proven: false, anchor },
        );
        let slow_request_count = std::cell::Cell::new(0);
        run_network(&chain, &mut network, |peer, request| match (peer, request) {
            (1, SyncRequest::Headers(_)) => Some(answer_headers(offered.clone())),
            (1, SyncRequest::Ancestors(first_height)) => {
                let ancestors = headers[..=(first_height.0 - height.0) as usize].iter().rev();
                let headers = ancestors.take(MAX_CHAINED_HEADERS).cloned().collect();
                Some(SyncResponse::Ancestors { height: first_height, headers })
            }
            (2, SyncRequest::Ancestors(_)) => {
                slow_request_count.set(slow_request_count.get() + 1);
                None
            }
            _ => Some(deny_request(request, 1)),
        });
        assert_eq!(list_verdicts(&network), [!is_planted]);
        // The 514 steps take about 5 s, and a request is repeated after 1.5 s.
        assert!((1..=5).contains(&slow_request_count.get()), "{slow_request_count:?}");
    }
}

/// Peer 1 offers the only checkpoint, with a false result that no block names, and proves it with the retired keys.
#[test]
fn forged_decision_that_no_other_peer_can_contradict_is_rejected() {
    assert_eq!(restore_uncontradicted_forgery(1), 0);
}

#[test]
fn forged_decision_from_before_the_accumulator_is_rejected() {
    assert_eq!(restore_uncontradicted_forgery(NO_UPGRADE), 0, "the forged result is restored");
}

/// Returns the number of restores.
fn restore_uncontradicted_forgery(upgrade_height: u64) -> u64 {
    let ((chain, mut network), height) = (start_network(upgrade_height, 10, 20), Height(198));
    let forged = chain.certify_result(height, build_false_result());
    run_network(&chain, &mut network, |peer, request| {
        Some(match (peer, request) {
            (1, SyncRequest::Manifest) => build_manifest(&chain, &forged, build_false_result()),
            (1, SyncRequest::Headers(Height(198))) => answer_headers(forged.clone()),
            (1, SyncRequest::BlockProof(height)) => chain.build_forgery(forged.clone()).build_proof(height),
            (_, SyncRequest::Block(Height(60..)) | SyncRequest::Chunk { .. }) => {
                chain.answer_request(request, 198, 1)
            }
            _ => deny_request(request, 60),
        })
    });
    assert!(network.commits.contains(&chain.get_block(198)), "expected a complete history");
    network.count_restores()
}

#[test]
fn blocks_with_a_proof_are_downloaded_once_and_the_others_are_linked() {
    for (upgrade_height, has_proofs, expected_count) in [(1, true, 0), (150, true, 138), (1, false, 189)] {
        let (chain, mut network) = start_network(upgrade_height, 10, 1000);
        let requested_heights = std::cell::RefCell::new(Vec::new());
        run_network(&chain, &mut network, |_, request| {
            if let SyncRequest::Block(height) = request {
                requested_heights.borrow_mut().push(height.0);
            }
            let is_denied = !has_proofs && matches!(request, SyncRequest::BlockProof(_));
            Some(if is_denied { deny_request(request, 1) } else { chain.answer_request(request, 1, 1) })
        });
        assert_eq!(network.get_height(), LAST_HEIGHT);
        let is_repeated =
            |height: &u64| requested_heights.borrow().iter().filter(|it| *it == height).count() > 1;
        let repeated_count = (11..=LAST_HEIGHT).filter(is_repeated).count();
        // The blocks of the lowest window are kept on the way down.
        assert!((repeated_count..=repeated_count + 16).contains(&expected_count), "{repeated_count}");
    }
}
