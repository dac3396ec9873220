//! A validator that an earlier change removed may hold the only copy of a block.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use jonquil_engine::*;
use jonquil_mempool::Mempool;
use jonquil_types::testing::*;
use jonquil_types::*;

const MEMBERS: [ValidatorIndex; 4] =
    [ValidatorIndex(1), ValidatorIndex(2), ValidatorIndex(3), ValidatorIndex(4)];
const REMOVED: ValidatorIndex = ValidatorIndex(5);

/// Validator 0 after two changes, of which the first removed a validator. It lacks height 1, as do all members.
struct Harness {
    engine: Engine,
    verifier: Verifier,
    events: Vec<Event>,
    /// What each of `MEMBERS` reports in its heartbeats.
    member_epochs: [Epoch; 4],
    now: Now,
    /// The messages that the engine has sent to `REMOVED`.
    removed_inbox: Vec<Message>,
    /// Takes the previous report.
    run_job: fn(&BackfillJob, BackfillReport) -> BackfillReport,
    report: BackfillReport,
}

fn report_missing_height(job: &BackfillJob, _: BackfillReport) -> BackfillReport {
    BackfillReport {
        target_height: Height(matches!(job, BackfillJob::Seek(Height(1..))).into()),
        missing_height: Height(1),
        missing_count: 1,
        ..BackfillReport::default()
    }
}

fn report_missing_tile(job: &BackfillJob, previous: BackfillReport) -> BackfillReport {
    let is_in_tile_pass = match job {
        BackfillJob::Scan | BackfillJob::SeekTile => true,
        BackfillJob::RebuildTile(_) => false,
        _ => previous.is_in_tile_pass,
    };
    let missing_tile = is_in_tile_pass.then(|| TileId::for_leaf(0, 0));
    BackfillReport { missing_tile, missing_tile_count: 1, is_in_tile_pass, ..BackfillReport::default() }
}

fn get_removed_key() -> PublicKey {
    derive_validator_key(0, ValidatorIndex(3)).get_public_key()
}

impl Harness {
    fn new(backfill_excluded_peers: BTreeSet<PublicKey>) -> Self {
        Self::with_height(backfill_excluded_peers, Height(100))
    }

    /// The second change is at height 20.
    fn with_height(backfill_excluded_peers: BTreeSet<PublicKey>, last_height: Height) -> Self {
        let genesis = build_genesis(0, 4, Duration::from_millis(200), Hash::default());
        let mut history = ValidatorHistory::from_genesis(&genesis);
        for (height, removed, added_index) in [(10, vec![get_removed_key()], 4), (20, Vec::new(), 5)] {
            let added = vec![build_added_validator(0, added_index, format!("host-{added_index}:1"))];
            let change = ValidatorChange::new(history.get_latest(), removed, added);
            history
                .add_block(&certify_empty_block(0, history.get_latest(), Height(height), Some(change)))
                .unwrap();
        }
        let recent_blocks = vec![certify_empty_block(0, history.get_latest(), last_height, None)];
        let history = Arc::new(history);
        let boot = BootState {
            history: history.clone(),
            signing_state: Some(Default::default()),
            recent_blocks,
            unreplayed_certificate: None,
            skipped_checkpoints: Vec::new(),
            undecided_blocks: Vec::new(),
            mempool: Mempool::new(Default::default(), |_| Priority::Normal, 0),
        };
        let sync = SyncConfig { backfill_excluded_peers, ..SyncConfig::default() };
        let (config, key) =
            (EngineConfig { sync, ..Default::default() }, derive_validator_key(0, ValidatorIndex(0)));
        Self {
            engine: Engine::new(config, &genesis, key, boot, 0, Now::default()),
            verifier: Verifier::from_history(history),
            events: MEMBERS.map(Event::PeerConnected).into(),
            member_epochs: [Epoch(2); 4],
            now: Now::default(),
            removed_inbox: Vec::new(),
            run_job: report_missing_height,
            report: BackfillReport::default(),
        }
    }

    fn queue_message(&mut self, from: ValidatorIndex, message: Message) {
        self.events.extend(self.verifier.verify_messages(vec![(from, message)]));
    }

    fn answer_message(&mut self, peer: ValidatorIndex, message: &Message) {
        if peer == REMOVED {
            self.removed_inbox.push(message.clone());
        }
        let answer = match *message {
            Message::Challenge(challenge) => {
                let (votes, proposals) = Default::default();
                Message::ChallengeAnswer(Box::new(ChallengeAnswer {
                    challenge,
                    certificate: None,
                    votes,
                    proposals,
                }))
            }
            Message::SyncRequest(SyncRequest::Page { height, .. }) => {
                Message::SyncResponse(SyncResponse::PageUnavailable { height, next_height: Height(0) })
            }
            Message::SyncRequest(SyncRequest::Tile(id)) => {
                Message::SyncResponse(SyncResponse::Tile { id, hashes: Vec::new() })
            }
            _ => return,
        };
        self.queue_message(peer, answer);
    }

    fn run_for(&mut self, seconds: u64) {
        for _ in 0..seconds * 20 {
            self.now.monotonic = self.now.monotonic + Duration::from_millis(50);
            self.events.push(Event::Timeout);
            for (member, epoch) in MEMBERS.into_iter().zip(self.member_epochs) {
                self.queue_message(
                    member,
                    Message::Status(Progress { epoch, height: Height(15), ..Progress::default() }),
                );
            }
            for event in std::mem::take(&mut self.events) {
                self.engine.handle_event(event, self.now);
            }
            for action in self.engine.drain_actions() {
                match action {
                    Action::Send { to, message } => {
                        to.into_iter().for_each(|peer| self.answer_message(peer, &message))
                    }
                    Action::Backfill(job) => {
                        self.report = (self.run_job)(&job, self.report);
                        self.events.push(Event::BackfillJobFinished(self.report))
                    }
                    _ => {}
                }
            }
        }
    }

    /// Returns whether the backfill is pending, and whether the removed validator may connect.
    fn get_progress(&self) -> (bool, bool) {
        let mut peers = self.engine.get_peer_table().iter_allowed_peers();
        (
            self.engine.get_status().counters["backfill_pending"] == 1,
            peers.any(|peer| peer.public_key == get_removed_key()),
        )
    }
}

#[test]
fn removed_validator_is_awaited_until_it_denies_the_missing_height() {
    assert_awaited_until_denial(Harness::new(BTreeSet::new()));
}

#[test]
fn removed_validator_is_awaited_until_it_denies_the_missing_tile() {
    assert_awaited_until_denial(Harness { run_job: report_missing_tile, ..Harness::new(BTreeSet::new()) });
}

fn assert_awaited_until_denial(mut harness: Harness) {
    assert_eq!(harness.get_progress(), (true, false));
    harness.run_for(900);
    assert_eq!(harness.get_progress(), (true, true));
    harness.events.push(Event::PeerConnected(REMOVED));
    harness.run_for(3);
    assert_eq!(harness.get_progress(), (false, false));

    harness.engine.handle_event(Event::PeerConnected(MEMBERS[0]), harness.now);
    assert_eq!(harness.get_progress(), (true, false));
}

#[test]
fn excluded_validator_is_neither_awaited_nor_allowed() {
    let mut harness = Harness::new([get_removed_key()].into());
    harness.run_for(3);
    assert_eq!(harness.get_progress(), (false, false));
}

#[test]
fn removed_validator_takes_no_part_in_the_sync() {
    let mut harness = Harness::new(BTreeSet::new());
    harness.run_for(3);
    let committee = harness.engine.get_peer_table().get_committee().clone();
    let certificate = certify_empty_block(0, &committee, Height(100_000), None).certificate;
    harness.events.push(Event::PeerConnected(REMOVED));
    harness.queue_message(REMOVED, Message::Certificate(certificate.clone()));
    harness.run_for(1);
    assert!(harness.engine.get_phase().is_caught_up());

    harness.queue_message(MEMBERS[0], Message::Certificate(certificate));
    for _ in 0..5 {
        let progress = Progress { epoch: committee.epoch, height: Height(100_001), ..Progress::default() };
        harness.queue_message(REMOVED, Message::Status(progress));
        harness.run_for(1);
    }
    assert!(!harness.engine.get_phase().is_caught_up());
    let is_sync_request = |message: &&Message| matches!(message, Message::SyncRequest(request) if !matches!(request, SyncRequest::Page { .. }));
    assert!(harness.removed_inbox.iter().find(is_sync_request).is_none(), "{:?}", harness.removed_inbox);
}

#[test]
fn removed_validator_gets_the_proof_of_a_later_addition() {
    let mut harness = Harness::with_height(BTreeSet::new(), Height(21));
    assert_eq!(harness.get_progress(), (true, true));
    harness.events.push(Event::PeerConnected(REMOVED));
    harness.queue_message(REMOVED, Message::Status(Progress { epoch: Epoch(1), ..Progress::default() }));
    harness.run_for(1);
    let is_proof = |message: &Message| matches!(message, Message::SyncResponse(SyncResponse::ChangeProofs(proofs)) if proofs.len() == 1);
    assert!(harness.removed_inbox.iter().any(is_proof), "{:?}", harness.removed_inbox);
}

/// With a disk from the time of its removal, a member ignores the later heights of its archive.
#[test]
fn denial_of_a_member_counts_only_once_it_knows_the_epoch() {
    for run_job in [report_missing_height, report_missing_tile] {
        let mut harness = Harness { run_job, ..Harness::new([get_removed_key()].into()) };
        harness.member_epochs[3] = Epoch(1);
        for _ in 0..10 {
            harness.run_for(1);
            assert_eq!(harness.get_progress(), (true, false));
        }
        harness.member_epochs[3] = Epoch(2);
        harness.run_for(5);
        assert_eq!(harness.get_progress(), (false, false));
    }
}
