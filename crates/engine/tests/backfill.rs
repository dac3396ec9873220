//! The choice of peers, the rate and the end of a backfill. The test stands in for the peers and the worker.

use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU64;
use std::time::Duration;

use jonquil_engine::*;
use jonquil_types::*;

const TICK_INTERVAL: Duration = Duration::from_millis(50);
const ROUND_TRIP_TIME: Duration = Duration::from_millis(30);
const STORE_DURATION: Duration = Duration::from_millis(20);
const VALID_BYTE: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Peer {
    Honest,
    /// Honest, with only the heights up to this one.
    Partial(u64),
    Disconnected,
    Silent,
    /// Answers shortly before the timeout.
    Slow,
    Forging,
    /// Announces a page of this size, and sends invalid parts of it.
    Oversized(usize),
    /// Sends valid pages that are short.
    Minimal,
    /// Denies each height, and offers the next lower one.
    FalseOffer,
    /// Honest, with every block and no receipts.
    WithoutReceipts,
}

const EMPTY_PEER: Peer = Peer::Partial(0);

/// Each page holds one height.
struct Harness {
    backfill: Backfill,
    peers: [Peer; 3],
    possible_holders: Vec<ValidatorIndex>,
    epoch: Epoch,
    page_bytes: usize,
    size_proof: Option<Box<PageSizeProof>>,
    missing_heights: BTreeSet<Height>,
    /// The missing heights that lack even their block.
    missing_blocks: BTreeSet<Height>,
    is_seeking_blocks: bool,
    target_height: Height,
    is_caught_up: bool,
    /// The worker then offers no target.
    awaits_archive: bool,
    /// Whether the archive has the missing heights.
    is_archived: bool,
    now: MonotonicTime,
    /// The peer and the offset of each request.
    requests: Vec<(Peer, u32)>,
}

fn build_size_proof(height: u64, rules_version: RulesVersion, body_bytes: u32) -> Option<Box<PageSizeProof>> {
    let committee = testing::build_genesis(0, 1, Duration::ZERO, Hash::default()).to_committee();
    let certified = testing::certify_empty_block(0, &committee, Height(height), None);
    Some(Box::new(PageSizeProof {
        header: Header { body_bytes, ..certified.block.get_header().clone() },
        metadata: BlockMetadata { rules_version, ..BlockMetadata::default() },
        certificate: certified.certificate,
    }))
}

impl Harness {
    fn new(peers: [Peer; 3], page_bytes: usize, missing_height: u64) -> Self {
        Self {
            backfill: Backfill::new(&SyncConfig::default()),
            peers,
            possible_holders: (0..3).map(ValidatorIndex).collect(),
            epoch: Epoch(0),
            page_bytes,
            size_proof: build_size_proof(1, RulesVersion::V1, limits::MAX_BLOCK_BYTES as u32),
            missing_heights: (1..=missing_height).map(Height).collect(),
            missing_blocks: BTreeSet::new(),
            is_seeking_blocks: false,
            target_height: Height(0),
            is_caught_up: true,
            awaits_archive: false,
            is_archived: false,
            now: MonotonicTime(0),
            requests: Vec::new(),
        }
    }

    fn answer_request(&mut self, peer: Peer, height: Height, offset: u32) -> Option<SyncResponse> {
        self.requests.push((peer, offset));
        self.now = self.now + if peer == Peer::Slow { Duration::from_secs(9) } else { ROUND_TRIP_TIME };
        let deny_height = |next_height| Some(SyncResponse::PageUnavailable { height, next_height });
        let (page_bytes, first_byte) = match peer {
            Peer::Silent | Peer::Disconnected => return None,
            Peer::Partial(last_height) if height.0 > last_height => return deny_height(Height(last_height)),
            Peer::WithoutReceipts if !self.is_seeking_blocks => return deny_height(Height(0)),
            Peer::FalseOffer => return deny_height(height - 1),
            Peer::Honest | Peer::Partial(_) | Peer::Slow | Peer::WithoutReceipts => {
                (self.page_bytes, VALID_BYTE)
            }
            Peer::Forging => (self.page_bytes, 0),
            Peer::Oversized(page_bytes) => (page_bytes, 0),
            Peer::Minimal => (1, VALID_BYTE),
        };
        let mut bytes = vec![0; (page_bytes - offset as usize).min(PAGE_PART_BYTES)];
        bytes[0] = first_byte;
        Some(SyncResponse::Page(PagePart {
            height,
            offset,
            page_bytes: page_bytes as u32,
            block_count: 1,
            bytes,
            size_proof: self.size_proof.clone().filter(|_| offset == 0),
        }))
    }

    fn find_missing_height(&self, limit: Height) -> Height {
        self.missing_heights.range(..=limit).next_back().copied().unwrap_or_default()
    }

    fn run_job(&mut self, job: BackfillJob) -> BackfillReport {
        let (limit, verdict) = match job {
            BackfillJob::Scan | BackfillJob::Scrub => (Height(0), None),
            BackfillJob::Seek(height) => (height, None),
            BackfillJob::SeekBlocks => {
                self.is_seeking_blocks = true;
                (Height(u64::MAX), None)
            }
            BackfillJob::StorePage(parts) if parts[0][0] != VALID_BYTE => {
                (self.target_height, Some(PageVerdict::Invalid))
            }
            BackfillJob::StorePage(parts) => {
                self.missing_blocks.remove(&self.target_height);
                if !self.is_seeking_blocks {
                    self.missing_heights.remove(&self.target_height);
                }
                let is_full = parts.iter().map(Vec::len).sum::<usize>() == self.page_bytes;
                (self.target_height, Some(if is_full { PageVerdict::Full } else { PageVerdict::Short }))
            }
            BackfillJob::ResumePage { .. }
            | BackfillJob::StoreTile { .. }
            | BackfillJob::RebuildTile(_)
            | BackfillJob::ReadLink(_)
            | BackfillJob::SeekTile => {
                unreachable!("this worker reports no unproven page and no missing tile")
            }
        };
        self.target_height = match self.is_seeking_blocks {
            _ if self.awaits_archive => Height(0),
            true => self.missing_blocks.range(..=limit).next_back().copied().unwrap_or_default(),
            false => self.find_missing_height(limit),
        };
        self.is_seeking_blocks &= self.target_height > Height(0);
        BackfillReport {
            target_height: self.target_height,
            missing_height: self.find_missing_height(Height(u64::MAX)),
            missing_count: if self.is_archived { 0 } else { self.missing_heights.len() as u64 },
            optional_count: if self.is_archived { self.missing_heights.len() as u64 } else { 0 },
            awaits_archive: self.awaits_archive,
            verdict,
            ..BackfillReport::default()
        }
    }

    fn build_context(&self) -> BackfillContext {
        let is_connected = |peer: &ValidatorIndex| self.peers[peer.to_usize()] != Peer::Disconnected;
        BackfillContext {
            remote_peers: Vec::new(),
            now: self.now,
            is_caught_up: self.is_caught_up,
            epoch: self.epoch,
            possible_holders: self.possible_holders.clone(),
            own_index: Some(ValidatorIndex(3)),
            connected_peers: (0..3).map(ValidatorIndex).filter(is_connected).collect(),
        }
    }

    /// Returns false if the backfill has no action.
    fn perform_action(&mut self) -> bool {
        match self.backfill.poll_action(&self.build_context()) {
            Some(BackfillAction::RunJob(job)) => {
                let finished_at = self.now + STORE_DURATION;
                while self.perform_action() {}
                self.now = self.now.max(finished_at);
                let report = self.run_job(job);
                self.backfill.finish_job(report);
            }
            Some(BackfillAction::SendRequest(peer, request)) => {
                let (height, offset) = match (request, self.is_seeking_blocks) {
                    (SyncRequest::Page { height, offset }, false)
                    | (SyncRequest::BlockPage { height, offset }, true) => (height, offset),
                    (request, _) => panic!("{request:?}"),
                };
                if let Some(response) = self.answer_request(self.peers[peer.to_usize()], height, offset) {
                    self.backfill.handle_response(peer, response, self.now);
                }
            }
            None => return false,
        }
        true
    }

    fn run_for(&mut self, seconds: u64) {
        let deadline = self.now + Duration::from_secs(seconds);
        while self.now < deadline {
            if !self.perform_action() {
                self.now = self.now + TICK_INTERVAL;
            }
        }
    }

    /// Returns the reported number of missing blocks, and whether the backfill is pending.
    fn get_progress(&self) -> (u64, bool) {
        let mut counters = Counters::new();
        self.backfill.add_counters(&mut counters, Height(0));
        (counters["backfill_missing_blocks"], counters["backfill_pending"] == 1)
    }

    fn count_requests(&self, peer: Peer) -> usize {
        self.requests.iter().filter(|request| request.0 == peer).count()
    }
}

/// Returns each arrangement of one honest peer among faulty ones.
fn list_arrangements(faulty: Peer) -> [[Peer; 3]; 3] {
    [[Peer::Honest, faulty, faulty], [faulty, Peer::Honest, faulty], [faulty, faulty, Peer::Honest]]
}

#[test]
fn faulty_peer_costs_one_request() {
    for faulty in
        [Peer::Silent, Peer::Slow, EMPTY_PEER, Peer::Forging, Peer::Oversized(1 << 30), Peer::Minimal]
    {
        for peers in list_arrangements(faulty) {
            let mut harness = Harness::new(peers, 1000, 20);
            assert!(harness.get_progress().1);
            harness.run_for(25);
            assert_eq!(harness.get_progress(), (0, false));
            assert!(harness.count_requests(faulty) <= 2, "{:?}", harness.requests);
        }
    }
}

/// Known issue: one request is open at a time, so the timeouts of faulty peers add up.
#[test]
#[should_panic(expected = "the backfill is pending after 5 s")]
fn silent_peers_delay_no_backfill_from_an_honest_one() {
    for peers in list_arrangements(Peer::Silent) {
        let mut harness = Harness::new(peers, 1000, 20);
        harness.run_for(5);
        assert_eq!(harness.get_progress(), (0, false), "the backfill is pending after 5 s with {peers:?}");
    }
}

#[test]
fn default_rate_is_bound_only_by_the_slower_of_the_peer_and_the_worker() {
    let mut harness = Harness::new([Peer::Honest; 3], FULL_PAGE_BYTES, 1000);
    harness.run_for(1);
    let initial_count = harness.get_progress().0;
    harness.run_for(10);
    let expected_count = 10_000 / ROUND_TRIP_TIME.max(STORE_DURATION).as_millis() as u64;
    assert!(
        (initial_count - harness.get_progress().0).abs_diff(expected_count) <= 1,
        "{:?}",
        harness.get_progress()
    );
}

#[test]
fn large_pages_arrive_in_parts_at_the_configured_rate() {
    let mut harness = Harness::new([Peer::Honest; 3], 10_000_000, 100);
    let backfill_bytes_per_second = NonZeroU64::new(8_000_000);
    harness.backfill = Backfill::new(&SyncConfig { backfill_bytes_per_second, ..SyncConfig::default() });
    harness.run_for(10);
    assert!((92..=93).contains(&harness.get_progress().0), "{:?}", harness.requests);
}

#[test]
fn huge_commit_arrives_and_a_faulty_peer_supplies_no_second_part() {
    for page_bytes in [20 << 20, 134 << 20] {
        for faulty in [Peer::Oversized(500 << 20), Peer::Oversized(600 << 20), Peer::Slow] {
            for peers in list_arrangements(faulty) {
                let mut harness = Harness::new(peers, page_bytes, 1);
                harness.run_for(25);
                assert_eq!(harness.get_progress(), (0, false), "{:?}", harness.requests);
                assert!(harness.requests.iter().all(|(peer, offset)| *peer != faulty || *offset == 0));
            }
        }
    }
}

#[test]
fn only_holder_cannot_send_more_than_the_certified_block_can_yield() {
    let (old_rules, new_rules) = (RulesVersion::V1, RulesVersion::V2);
    for (size_proof, max_mib) in [
        (None, 32),
        (build_size_proof(2, old_rules, 16 << 20), 32),
        (build_size_proof(1, new_rules, 16 << 20), 48),
        (build_size_proof(1, old_rules, 1 << 20), 64),
    ] {
        for page_mib in [max_mib, max_mib + 1, 640] {
            let mut harness =
                Harness::new([EMPTY_PEER, Peer::Oversized(page_mib << 20), EMPTY_PEER], 1000, 1);
            harness.size_proof = size_proof.clone();
            harness.run_for(1);
            let has_second_part = harness.requests.iter().any(|(_, offset)| *offset > 0);
            assert_eq!(has_second_part, page_mib == max_mib, "{page_mib} MiB with {size_proof:?}");
        }
    }
}

#[test]
fn size_proof_with_a_false_body_size_or_rules_version_is_invalid() {
    let verifier =
        Verifier::new(testing::build_genesis(0, 1, Duration::ZERO, Hash::default()).to_committee());
    let verdicts = [(RulesVersion::LATEST, 0), (RulesVersion::LATEST, 1), (RulesVersion::V1, 0)].map(
        |(rules_version, body_bytes)| {
            let part =
                PagePart { size_proof: build_size_proof(1, rules_version, body_bytes), ..Default::default() };
            let message = Message::SyncResponse(SyncResponse::Page(part));
            matches!(
                verifier.verify_messages(vec![(ValidatorIndex(0), message)])[..],
                [Event::Message { .. }]
            )
        },
    );
    assert_eq!(verdicts, [true, false, false]);
}

#[test]
fn heights_that_every_peer_denies_are_skipped_and_retried_rarely() {
    let mut harness = Harness::new([EMPTY_PEER, Peer::Partial(10), Peer::Partial(4)], 1000, 15);
    harness.run_for(2);
    assert_eq!(harness.get_progress(), (5, false));
    harness.run_for(70);
    harness.requests.clear();
    harness.run_for(60);
    assert_eq!(harness.peers.map(|peer| harness.count_requests(peer)), [1; 3]);

    // A later outage does not revoke a denial.
    harness.peers[0] = Peer::Disconnected;
    harness.run_for(62);
    assert_eq!(harness.get_progress(), (5, false));
    harness.peers[0] = Peer::Honest;
    harness.run_for(62);
    assert_eq!(harness.get_progress(), (0, false));
}

#[test]
fn possible_holder_keeps_the_backfill_pending_until_it_is_excluded() {
    for absent in [Peer::Disconnected, Peer::Silent, Peer::Forging, Peer::FalseOffer] {
        let mut harness = Harness::new([EMPTY_PEER, absent, EMPTY_PEER], 1000, 100_000);
        for _ in 0..360 {
            harness.run_for(10);
            assert_eq!(harness.get_progress(), (100_000, true), "{absent:?}");
        }
        harness.possible_holders.remove(1);
        harness.run_for(120);
        assert_eq!(harness.get_progress(), (100_000, false), "{absent:?}");

        harness.peers[0] = absent;
        harness.missing_heights.insert(Height(200_000));
        harness.run_for(60);
        assert_eq!(harness.get_progress(), (100_001, true), "{absent:?}");
    }
}

/// Known issue: a peer that does not answer may have the only copy of a missing block.
#[test]
#[should_panic(expected = "the backfill is pending after an hour")]
fn backfill_of_a_lost_height_ends_although_a_peer_is_silent() {
    let mut harness = Harness::new([EMPTY_PEER, Peer::Silent, EMPTY_PEER], 1000, 100_000);
    harness.run_for(3600);
    assert_eq!(harness.get_progress(), (100_000, false), "the backfill is pending after an hour");
}

#[test]
fn pass_that_awaits_the_archive_counts_as_no_denial() {
    let mut harness = Harness {
        awaits_archive: true,
        ..Harness::new([EMPTY_PEER, Peer::Disconnected, EMPTY_PEER], 1000, 5)
    };
    for awaits_archive in [true, false] {
        harness.awaits_archive = awaits_archive;
        for _ in 0..200 {
            harness.run_for(1);
            assert_eq!(harness.get_progress(), (5, true));
        }
    }
}

#[test]
fn connection_revokes_the_denial_of_that_peer_only() {
    let mut harness = Harness::new([EMPTY_PEER; 3], 1000, 5);
    harness.run_for(70);
    harness.peers[2] = Peer::Disconnected;
    for (peer, expected) in [(Peer::Silent, (5, true)), (EMPTY_PEER, (5, false)), (Peer::Honest, (0, false))]
    {
        harness.peers[0] = peer;
        harness.backfill.record_connection(ValidatorIndex(0), harness.now);
        assert_eq!(harness.get_progress(), (5, true));
        harness.run_for(15);
        assert_eq!(harness.get_progress(), expected, "{peer:?}");
    }
}

#[test]
fn backfill_is_pending_until_it_has_the_blocks_whose_receipts_no_peer_has() {
    let mut harness = Harness::new([EMPTY_PEER, Peer::WithoutReceipts, EMPTY_PEER], 1000, 100);
    harness.missing_blocks = harness.missing_heights.clone();
    for _ in 0..20 {
        harness.run_for(1);
        assert!(harness.get_progress().1 || harness.missing_blocks.is_empty());
    }
    assert_eq!(harness.get_progress(), (100, false));
}

#[test]
fn new_epoch_revokes_every_denial() {
    let mut harness = Harness::new([EMPTY_PEER; 3], 1000, 5);
    harness.run_for(70);
    assert_eq!(harness.get_progress(), (5, false));
    (harness.epoch, harness.peers[0]) = (Epoch(1), Peer::Disconnected);
    harness.run_for(70);
    assert_eq!(harness.get_progress(), (5, true));
}

#[test]
fn backfill_stays_pending_without_denials_from_a_quorum() {
    let mut harness = Harness::new([EMPTY_PEER, Peer::Silent, Peer::Disconnected], 1000, 5);
    harness.run_for(1200);
    assert_eq!(harness.get_progress(), (5, true));
}

#[test]
fn restore_makes_the_backfill_pending_at_once() {
    let mut harness = Harness::new([Peer::Honest; 3], 1000, 0);
    harness.run_for(1);
    assert_eq!(harness.get_progress(), (0, false));
    harness.missing_heights.insert(Height(7));
    harness.backfill.record_restore();
    assert!(harness.get_progress().1);
    harness.run_for(1);
    assert!(harness.get_progress().1 && harness.requests.is_empty(), "the scan precedes the restored state");
    harness.backfill.record_restore_sync();
    harness.run_for(1);
    assert_eq!((harness.get_progress(), harness.requests.len()), ((0, false), 1));
}

#[test]
fn backfill_pauses_while_the_node_is_behind() {
    let mut harness = Harness::new([Peer::Honest; 3], 1000, 1000);
    harness.run_for(2);
    assert!(!std::mem::take(&mut harness.requests).is_empty());
    harness.is_caught_up = false;
    harness.run_for(2);
    assert_eq!(harness.requests, []);
}

#[test]
fn backfill_ends_on_a_link_that_needs_longer_than_the_timeout_for_each_page() {
    const TRANSFER_DURATION: Duration = Duration::from_secs(35);
    let mut harness = Harness::new([Peer::Honest, Peer::Disconnected, Peer::Disconnected], 1000, 20);
    // The link sends the responses in turn, each with its time of arrival.
    let mut responses = VecDeque::<(MonotonicTime, SyncResponse)>::new();
    while harness.now < MonotonicTime(0) + TRANSFER_DURATION * 30 {
        harness.now = harness.now + TICK_INTERVAL;
        if let Some((_, response)) = responses.pop_front_if(|(arrival, _)| *arrival <= harness.now) {
            harness.backfill.handle_response(ValidatorIndex(0), response, harness.now);
        }
        match harness.backfill.poll_action(&harness.build_context()) {
            Some(BackfillAction::RunJob(job)) => {
                let report = harness.run_job(job);
                harness.backfill.finish_job(report);
            }
            Some(BackfillAction::SendRequest(_, SyncRequest::Page { height, offset })) => {
                let arrival = responses.back().map_or(harness.now, |last| last.0) + TRANSFER_DURATION;
                responses.push_back((arrival, harness.answer_request(Peer::Honest, height, offset).unwrap()));
            }
            _ => {}
        }
    }
    assert_eq!(harness.get_progress(), (0, false));
}

#[test]
fn search_of_the_archive_is_pending_without_a_missing_height() {
    let mut harness = Harness::new([Peer::Honest; 3], 1000, 0);
    for awaits_archive in [true, false] {
        harness.awaits_archive = awaits_archive;
        harness.run_for(1);
        assert_eq!(harness.get_progress(), (0, awaits_archive));
    }
}

#[test]
fn archived_height_is_pending_until_every_holder_has_denied_it_and_then_not_lost() {
    for (peer, progress) in [(Peer::Disconnected, (2, true)), (EMPTY_PEER, (0, false))] {
        let peers = [Peer::Partial(3), peer, EMPTY_PEER];
        let mut harness = Harness { is_archived: true, ..Harness::new(peers, 1000, 5) };
        harness.run_for(5);
        assert_eq!((harness.missing_heights.len(), harness.get_progress()), (2, progress));
    }
}
