//! The choice of peers and the rate of a backfill. The test stands in for the peers and the worker.

#[allow(dead_code, reason = "these tests deliver messages with their own clock")]
mod fixture;

use std::collections::BTreeSet;

use jonquil_engine::*;
use jonquil_types::*;

use self::fixture::Fixture;

const TICK_MS: u64 = 50;
const VALID_BYTE: u8 = 1;

#[derive(Clone, Copy)]
enum Peer {
    Honest,
    Silent,
    Pruned,
    Forging,
    Oversized,
    /// Sends valid pages that are short.
    Minimal,
}

/// Each page holds one height.
struct Harness {
    fixture: Fixture,
    peers: [Peer; 3],
    page_bytes: usize,
    missing_height: Height,
    now_ms: u64,
    /// The time and the peer of each request.
    requests: Vec<(u64, u16)>,
    suspension_count: usize,
}

impl Harness {
    fn new(peers: [Peer; 3], page_bytes: usize, missing_height: u64) -> Self {
        let (fixture, missing_height) = (Fixture::new(4), Height(missing_height));
        Self {
            fixture,
            peers,
            page_bytes,
            missing_height,
            now_ms: 0,
            requests: Vec::new(),
            suspension_count: 0,
        }
    }

    fn deliver_event(&mut self, event: Event) {
        let now = Now { monotonic: MonotonicTime(self.now_ms * 1000), ..Now::default() };
        self.fixture.engine.handle_event(event, now);
        for action in self.fixture.engine.drain_actions() {
            match action {
                Action::Send { to, message } => {
                    to.iter().for_each(|peer| self.answer_message(*peer, &message))
                }
                Action::Backfill(job) => self.run_job(job),
                _ => {}
            }
        }
    }

    fn deliver_message(&mut self, from: ValidatorIndex, message: Message) {
        let events = Verifier::new(self.fixture.committee.clone()).verify_messages(vec![(from, message)]);
        events.into_iter().for_each(|event| self.deliver_event(event));
    }

    fn answer_message(&mut self, peer: ValidatorIndex, message: &Message) {
        let answer = match *message {
            Message::Challenge(challenge) => {
                let answer = ChallengeAnswer { challenge, certificate: None, vote: None, proposal: None };
                Message::ChallengeAnswer(Box::new(answer))
            }
            Message::SyncRequest(SyncRequest::Page { height, offset }) => {
                self.requests.push((self.now_ms, peer.0));
                let (page_bytes, byte) = match self.peers[peer.to_usize() - 1] {
                    Peer::Honest => (self.page_bytes, VALID_BYTE),
                    Peer::Silent => return,
                    Peer::Pruned => (0, VALID_BYTE),
                    Peer::Forging => (self.page_bytes, 0),
                    Peer::Oversized => (1 << 30, VALID_BYTE),
                    Peer::Minimal => (1, VALID_BYTE),
                };
                let bytes = vec![byte; (page_bytes - offset as usize).min(PAGE_PART_BYTES)];
                let part = PagePart { height, offset, page_bytes: page_bytes as u32, bytes };
                Message::SyncResponse(SyncResponse::Page(part))
            }
            _ => return,
        };
        self.deliver_message(peer, answer);
    }

    fn run_job(&mut self, job: BackfillJob) {
        self.suspension_count += usize::from(matches!(job, BackfillJob::Suspend));
        let verdict = match job {
            BackfillJob::StorePage(parts) if parts[0][0] != VALID_BYTE => Some(PageVerdict::Invalid),
            BackfillJob::StorePage(parts) => {
                self.missing_height = self.missing_height - 1;
                let is_full = parts.iter().map(Vec::len).sum::<usize>() == self.page_bytes;
                Some(if is_full { PageVerdict::Full } else { PageVerdict::Short })
            }
            BackfillJob::Scan | BackfillJob::Suspend => None,
        };
        self.deliver_event(Event::BackfillJobFinished { missing_height: self.missing_height, verdict });
    }

    fn run_for(&mut self, seconds: u64) {
        for _ in 0..seconds * 1000 / TICK_MS {
            self.now_ms += TICK_MS;
            (1..4).for_each(|peer| {
                self.deliver_message(ValidatorIndex(peer), Message::Status(Progress::default()))
            });
            self.deliver_event(Event::Timeout);
        }
    }

    fn get_reported_height(&self) -> u64 {
        self.fixture.engine.get_status().counters["backfill_height"]
    }
}

#[test]
fn faulty_peer_costs_one_request() {
    for faulty in [Peer::Silent, Peer::Pruned, Peer::Forging, Peer::Oversized, Peer::Minimal] {
        for honest_index in 0..3 {
            let mut peers = [faulty; 3];
            peers[honest_index] = Peer::Honest;
            let mut harness = Harness::new(peers, 1000, 20);
            assert_ne!(harness.get_reported_height(), 0);
            harness.run_for(25);
            assert_eq!((harness.get_reported_height(), harness.suspension_count), (0, 0));
            let faulty_requests =
                harness.requests.iter().filter(|(_, peer)| usize::from(*peer) != honest_index + 1);
            assert!(faulty_requests.count() <= 2, "{:?}", harness.requests);
        }
    }
}

#[test]
fn large_pages_arrive_in_parts_at_the_configured_rate() {
    let mut harness = Harness::new([Peer::Honest; 3], 10_000_000, 100);
    harness.run_for(10);
    assert!((92..=93).contains(&harness.get_reported_height()), "{:?}", harness.requests);
}

#[test]
fn unavailable_height_is_retried_rarely_at_every_peer() {
    let mut harness = Harness::new([Peer::Pruned; 3], 1000, 5);
    harness.run_for(70);
    harness.requests.clear();
    harness.run_for(60);
    assert_eq!(harness.requests.len(), 3);
    assert_eq!(harness.requests.iter().map(|(_, peer)| *peer).collect::<BTreeSet<_>>(), [1, 2, 3].into());
    harness.peers[1] = Peer::Honest;
    harness.run_for(62);
    assert_eq!(harness.get_reported_height(), 0);
}

#[test]
fn backfill_pauses_while_the_node_is_behind() {
    let mut harness = Harness::new([Peer::Honest; 3], 1000, 1000);
    harness.run_for(2);
    assert!(!std::mem::take(&mut harness.requests).is_empty());
    let ballot =
        Ballot::Precommit(Some(Decision { block_id: BlockId([1; 32]), result_hash: Hash::default() }));
    let certificate = harness.fixture.sign_certificate(Vote { height: Height(50), round: Round(0), ballot });
    harness.deliver_message(ValidatorIndex(1), Message::Certificate(certificate));
    harness.run_for(2);
    assert_eq!(harness.requests, []);
}
