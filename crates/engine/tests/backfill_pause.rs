//! The engine suspends its backfill while it catches up.

mod fixture;

use jonquil_engine::*;
use jonquil_types::*;

use self::fixture::Fixture;

/// Runs 60 s in which height 1 is missing and no page arrives. Returns the number of page requests.
fn count_page_requests(mut fixture: Fixture) -> usize {
    let (verifier, mut request_count) = (Verifier::new(fixture.committee.clone()), 0);
    let deliver_from_all = |message: Message| {
        verifier.verify_messages((1..4).map(|peer| (ValidatorIndex(peer), message.clone())).collect())
    };
    let mut events = Vec::new();
    for time_ms in (0..60_000).step_by(50) {
        let now = Now { monotonic: MonotonicTime(time_ms * 1000), ..Now::default() };
        events.extend(deliver_from_all(Message::Status(Progress::default())));
        events.push(Event::Timeout);
        for event in std::mem::take(&mut events) {
            fixture.engine.handle_event(event, now);
            for action in fixture.engine.drain_actions() {
                match action {
                    Action::Send { message: Message::Challenge(challenge), .. } => {
                        let answer = ChallengeAnswer {
                            challenge,
                            certificate: None,
                            votes: Vec::new(),
                            proposals: Vec::new(),
                        };
                        events.extend(deliver_from_all(Message::ChallengeAnswer(Box::new(answer))));
                    }
                    Action::Send { message: Message::SyncRequest(SyncRequest::Page { .. }), .. } => {
                        request_count += 1
                    }
                    Action::Backfill(_) => events.push(Event::BackfillJobFinished(BackfillReport {
                        target_height: Height(1),
                        missing_height: Height(1),
                        missing_count: 1,
                        verdict: None,
                        ..BackfillReport::default()
                    })),
                    _ => {}
                }
            }
        }
    }
    request_count
}

#[test]
fn engine_requests_no_page_below_a_distant_certificate() {
    assert_ne!(count_page_requests(Fixture::new(4)), 0);
    let mut fixture = Fixture::new(4);
    let ballot =
        Ballot::Precommit(Some(Decision { block_id: BlockId([1; 32]), result_hash: Hash::default() }));
    let certificate = fixture.sign_certificate(Vote { height: Height(50), round: Round(0), ballot });
    fixture.deliver_message(1, Message::Certificate(certificate));
    assert_eq!(count_page_requests(fixture), 0);
}
