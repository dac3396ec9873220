//! The predecessors that a stream names, and what it does when a node lacks one.

use std::time::Duration;

use jonquil_api::ErrorKind;
use jonquil_client::routing::{Action, CallId, Event, Reply, Resolution, RouteId, Router};
use jonquil_client::{ClientConfig, ClientError, build_default_window};
use jonquil_exchange::{Operation, Payload};
use jonquil_types::{MonotonicTime, Now, PredecessorId, PublicKey, Signature, Timestamp, Transaction};

const ACCEPTANCE: Reply<()> = Reply::Pending { was_pending: false };

/// The nonce and the predecessor of each transaction of a call.
type Sends = Vec<(u64, Option<u64>)>;

struct Fixture {
    router: Router<()>,
    route: RouteId,
    now: Now,
    calls: Vec<CallId>,
    /// Those of all sends.
    predecessors: Vec<Option<PredecessorId>>,
    refused_count: usize,
}

fn build_refusal(kind: ErrorKind) -> Reply<()> {
    Reply::Failed(ClientError::Rpc { endpoint: String::new(), error: kind.with_message("") })
}

impl Fixture {
    fn new(order: &[usize]) -> Self {
        let mut router =
            Router::new(&["0", "1"].map(String::from), &ClientConfig::default(), Duration::from_millis(80));
        let now = Now { monotonic: MonotonicTime(0), wall: Timestamp(1 << 50) };
        Self {
            route: router.add_route(order),
            router,
            now,
            calls: Vec::new(),
            predecessors: Vec::new(),
            refused_count: 0,
        }
    }

    /// Nonce 0 was accepted and is now unpaid, like nonce 1, which has been refused.
    fn with_invalid_transaction() -> Self {
        let mut fixture = Fixture::new(&[0]);
        fixture.submit_transaction(0);
        fixture.answer_call(&[ACCEPTANCE]);
        fixture.submit_transaction(1);
        fixture.answer_call(&[build_refusal(ErrorKind::PredecessorMissing)]);
        let replies = [ErrorKind::InvalidTransaction; 2].map(build_refusal);
        assert_eq!((fixture.answer_call(&replies), fixture.refused_count), (Vec::new(), 1));
        fixture
    }

    /// Returns what is sent in the next `duration`.
    fn advance_time(&mut self, duration: Duration) -> Sends {
        self.now.monotonic = self.now.monotonic + duration;
        self.router.handle_timeout(self.now.monotonic);
        let mut sends = Vec::new();
        while let Some(action) = self.router.poll_action() {
            match action {
                Action::Send { call, transactions, predecessors, .. } => {
                    self.calls.push(call);
                    self.predecessors.extend(&predecessors);
                    sends.extend(
                        transactions
                            .iter()
                            .map(Transaction::get_nonce)
                            .zip(predecessors.into_iter().map(|id| id.map(|it| it.nonce))),
                    );
                }
                Action::Resolve { resolution: Resolution::Refused(_), .. } => self.refused_count += 1,
                _ => {}
            }
        }
        sends
    }

    fn handle_event(&mut self, event: Event<()>) -> Sends {
        self.router.handle_event(event, self.now);
        self.advance_time(Duration::from_millis(20))
    }

    fn submit_payload(&mut self, nonce: u64, payload: &[u8], delay: Duration) -> Sends {
        let window = build_default_window(self.now.wall + delay);
        let transaction =
            Transaction::sign_externally(PublicKey([7; 32]), nonce, window, payload, |_| Signature([0; 64]));
        self.handle_event(Event::Submitted { route: self.route, transaction: transaction.unwrap() })
    }

    fn submit_transaction(&mut self, nonce: u64) -> Sends {
        self.submit_payload(nonce, b"", Duration::ZERO)
    }

    /// Answers the oldest unanswered call.
    fn answer_call(&mut self, replies: &[Reply<()>]) -> Sends {
        let call = self.calls.remove(0);
        self.handle_event(Event::Replied { call, replies: replies.to_vec() })
    }
}

#[test]
fn new_transaction_names_a_resend_that_may_be_pending() {
    let mut fixture = Fixture::new(&[0, 1]);
    assert_eq!(fixture.submit_transaction(0), [(0, None)]);
    fixture.answer_call(&[ACCEPTANCE]);
    assert_eq!(fixture.submit_transaction(1), [(1, Some(0))]);
    assert_eq!(fixture.answer_call(&[build_refusal(ErrorKind::RateLimited)]), [(0, None), (1, Some(0))]);
    assert_eq!(fixture.submit_transaction(2), [(2, Some(1))]);
}

#[test]
fn refusal_of_a_predecessor_does_not_refuse_its_successor() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_transaction(0);
    fixture.submit_transaction(1);
    fixture.answer_call(&[build_refusal(ErrorKind::InvalidTransaction)]);
    assert_eq!(fixture.answer_call(&[build_refusal(ErrorKind::PredecessorMissing)]), [(1, None)]);
    assert_eq!(fixture.refused_count, 1);
}

#[test]
fn node_that_has_lost_a_predecessor_gets_the_stream_again_a_bounded_number_of_times() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_transaction(0);
    fixture.answer_call(&[ACCEPTANCE]);
    fixture.submit_transaction(1);
    let replies = [ACCEPTANCE, build_refusal(ErrorKind::PredecessorMissing)];
    assert_eq!(fixture.answer_call(&replies[1..]), [(0, None), (1, Some(0))]);
    assert_eq!(fixture.answer_call(&replies), [(0, None), (1, Some(0))]);
    assert_eq!((fixture.answer_call(&replies), fixture.refused_count), (Vec::new(), 1));
}

#[test]
fn only_a_removal_passes_an_invalid_transaction_that_may_be_pending() {
    let cancel = Operation::CancelAll { market: None, from_order_id: 0 };
    for removal in [cancel, Operation::RevokeKey { key: PublicKey([8; 32]) }] {
        let mut fixture = Fixture::with_invalid_transaction();
        assert_eq!(
            fixture.submit_payload(2, &Payload::from(removal).to_bytes(), Duration::ZERO),
            [(2, None)]
        );
        fixture.answer_call(&[ACCEPTANCE]);
        // A resend would execute after the removal.
        assert_eq!(fixture.submit_transaction(3), [(3, Some(2))]);
        let replies = [build_refusal(ErrorKind::PredecessorMissing)];
        assert_eq!(fixture.answer_call(&replies), [(2, None), (3, Some(2))]);
    }
}

#[test]
fn transaction_whose_window_has_ended_is_no_predecessor() {
    let mut fixture = Fixture::with_invalid_transaction();
    fixture.router.record_block_time(build_default_window(fixture.now.wall).expires_at);
    assert_eq!(fixture.submit_transaction(2), [(2, None)]);

    let mut fixture = Fixture::new(&[0]);
    let mut window = build_default_window(fixture.now.wall);
    window.expires_at = fixture.now.wall + Duration::from_millis(30);
    let short = Transaction::sign_externally(PublicKey([7; 32]), 0, window, b"", |_| Signature([0; 64]));
    fixture.handle_event(Event::Submitted { route: fixture.route, transaction: short.unwrap() });
    fixture.answer_call(&[ACCEPTANCE]);
    assert_eq!(fixture.submit_transaction(1), [(1, None)]);
}

#[test]
fn refused_resend_of_a_post_dated_transaction_blocks_no_current_one() {
    let mut fixture = Fixture::new(&[0, 1]);
    fixture.submit_payload(0, b"", Duration::from_secs(3600));
    fixture.answer_call(&[ACCEPTANCE]);
    fixture.submit_transaction(1);
    assert_eq!(fixture.answer_call(&[build_refusal(ErrorKind::RateLimited)]), [(0, None), (1, None)]);
    fixture.answer_call(&[build_refusal(ErrorKind::MempoolFull), ACCEPTANCE]);
    assert_eq!(fixture.submit_transaction(2), [(2, Some(1))]);
}

#[test]
fn old_resubmission_neither_abandons_nor_hides_a_pending_transaction() {
    let mut fixture = Fixture::new(&[0]);
    let window = build_default_window(fixture.now.wall - Duration::from_secs(1));
    let old = Transaction::sign_externally(PublicKey([7; 32]), 0, window, b"", |_| Signature([0; 64]));
    fixture.submit_transaction(1);
    fixture.handle_event(Event::Submitted { route: fixture.route, transaction: old.unwrap() });
    // Nonce 0 is committed, so a node would accept what only names it.
    assert_eq!(fixture.submit_transaction(2), [(2, Some(0))]);
    let [_, Some(first), Some(resubmitted)] = fixture.predecessors[..] else {
        panic!("expected two predecessors")
    };
    assert_eq!((first.nonce, resubmitted.chain_sum), (1, Some(first.compute_chain_sum())));
    let error = ClientError::NoResponse { endpoint: String::new(), reason: String::new() };
    fixture.answer_call(&[Reply::Failed(error)]);
    fixture.answer_call(&[Reply::Confirmed(jonquil_types::Height(1), ())]);
    fixture.answer_call(&[build_refusal(ErrorKind::PredecessorMissing)]);
    assert_eq!(fixture.advance_time(Duration::from_secs(1)), [(1, None)]);
    assert_eq!(fixture.submit_transaction(3), [(3, Some(1))]);
}

#[test]
fn predecessor_that_a_node_lacks_is_sent_beyond_max_send_count() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_payload(0, b"", Duration::from_secs(60));
    let disconnection = || Event::Failed { endpoint: 0, fault: jonquil_client::routing::Fault::Disconnected };
    for _ in 0..ClientConfig::default().max_send_count {
        fixture.answer_call(&[ACCEPTANCE]);
        fixture.handle_event(disconnection());
    }
    assert_eq!((fixture.calls.len(), fixture.submit_transaction(1)), (0, vec![(1, Some(0))]));
    assert_eq!(fixture.answer_call(&[build_refusal(ErrorKind::PredecessorMissing)]), [(0, None), (1, None)]);
}

#[test]
fn transaction_that_can_pay_passes_an_invalid_one_which_is_not_resent() {
    let mut fixture = Fixture::with_invalid_transaction();
    assert_eq!(fixture.submit_transaction(2), [(2, Some(0))]);
    let replies = [ErrorKind::InvalidTransaction, ErrorKind::PredecessorMissing].map(build_refusal);
    assert_eq!(fixture.answer_call(&replies[1..]), [(0, None), (2, Some(0))]);
    assert_eq!(fixture.answer_call(&replies), [(2, None)]);
    fixture.answer_call(&[ACCEPTANCE]);
    let fault = jonquil_client::routing::Fault::Disconnected;
    assert_eq!(fixture.handle_event(Event::Failed { endpoint: 0, fault }), [(2, None)]);
}

#[test]
fn overdue_cancel_passes_a_predecessor_whose_copy_is_invalid() {
    let mut fixture = Fixture::new(&[0]);
    let cancel = Payload::from(Operation::CancelAll { market: None, from_order_id: 0 }).to_bytes();
    fixture.submit_transaction(0);
    fixture.submit_payload(1, &cancel, Duration::ZERO);
    fixture.answer_call(&[ACCEPTANCE]);
    fixture.answer_call(&[ACCEPTANCE]);
    assert_eq!(fixture.advance_time(Duration::from_secs(2)), [(0, None)]);
    fixture.answer_call(&[build_refusal(ErrorKind::InvalidTransaction)]);
    assert_eq!(fixture.advance_time(Duration::from_secs(5)), [(1, None)]);
}

#[test]
fn burst_with_swapped_windows_or_a_repeated_nonce_is_one_chain() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_transaction(0);
    fixture.submit_payload(9, b"", Duration::from_millis(2));
    let window = build_default_window(fixture.now.wall + Duration::from_millis(1));
    let swapped = Transaction::sign_externally(PublicKey([7; 32]), 1, window, b"", |_| Signature([0; 64]));
    fixture.handle_event(Event::Submitted { route: fixture.route, transaction: swapped.unwrap() });
    assert_eq!(fixture.submit_transaction(2), [(2, Some(1))]);
    fixture.submit_payload(0, b"other", Duration::ZERO);
    assert_eq!(fixture.submit_transaction(3), [(3, Some(2))]);
}

fn build_lost_reply() -> Reply<()> {
    Reply::Failed(ClientError::NoResponse { endpoint: String::new(), reason: String::new() })
}

#[test]
fn passed_duplicate_is_sent_only_so_that_no_node_can_admit_it() {
    let mut fixture = Fixture::new(&[0]);
    let mut window = build_default_window(fixture.now.wall);
    window.expires_at = fixture.now.wall + Duration::from_millis(500);
    let holder =
        Transaction::sign_externally(PublicKey([7; 32]), 0, window, b"", |_| Signature([0; 64])).unwrap();
    fixture.handle_event(Event::Submitted { route: fixture.route, transaction: holder.clone() });
    assert_eq!(fixture.submit_transaction(0), [(0, Some(0))]);
    fixture.submit_transaction(1);
    assert_eq!(fixture.predecessors[1..], [Some(PredecessorId::from_transaction(&holder)); 2]);
    fixture.advance_time(Duration::from_millis(500));
    let fault = jonquil_client::routing::Fault::Disconnected;
    assert_eq!(
        fixture.handle_event(Event::Failed { endpoint: 0, fault }),
        [(0, None), (0, Some(0)), (1, None)]
    );
}

#[test]
fn duplicate_of_an_ended_transaction_is_a_predecessor() {
    let mut fixture = Fixture::new(&[0]);
    let window = build_default_window(fixture.now.wall - Duration::from_secs(60));
    let ended = Transaction::sign_externally(PublicKey([7; 32]), 0, window, b"", |_| Signature([0; 64]));
    fixture.handle_event(Event::Submitted { route: fixture.route, transaction: ended.unwrap() });
    assert_eq!([0, 1].map(|nonce| fixture.submit_transaction(nonce)), [[(0, None)], [(1, Some(0))]]);
}

#[test]
fn transaction_that_can_pay_passes_a_run_of_invalid_ones_in_one_resend() {
    let mut fixture = Fixture::new(&[0]);
    (0..10).for_each(|nonce| _ = fixture.submit_transaction(nonce));
    (0..10).for_each(|_| _ = fixture.answer_call(&[build_lost_reply()]));
    fixture.advance_time(Duration::from_secs(1));
    let mut replies = vec![build_refusal(ErrorKind::InvalidTransaction); 10];
    fixture.answer_call(&replies);
    assert_eq!(fixture.submit_transaction(10), [(10, Some(9))]);
    replies.push(build_refusal(ErrorKind::PredecessorMissing));
    assert_eq!(fixture.answer_call(&replies[10..]).len(), 11);
    assert_eq!((fixture.answer_call(&replies), fixture.refused_count), (vec![(10, None)], 0));
}

#[test]
fn blocked_cancel_waits_for_the_resend_of_its_stream() {
    let mut fixture = Fixture::new(&[0]);
    let cancel = Payload::from(Operation::CancelAll { market: None, from_order_id: 0 }).to_bytes();
    fixture.submit_transaction(0);
    fixture.answer_call(&[ACCEPTANCE]);
    fixture.submit_payload(1, &cancel, Duration::ZERO);
    let replies = [ErrorKind::RateLimited, ErrorKind::PredecessorMissing].map(build_refusal);
    fixture.answer_call(&replies[1..]);
    fixture.answer_call(&replies);
    assert_eq!(
        (fixture.advance_time(Duration::from_secs(1)), fixture.refused_count),
        (vec![(0, None), (1, Some(0))], 0)
    );
}

#[test]
fn accepted_transaction_is_not_admitted_again_after_a_later_one_is_confirmed() {
    let cancel = Payload::from(Operation::CancelAll { market: None, from_order_id: 0 }).to_bytes();
    for (payload, answer_count, expected_predecessor) in
        [(&[][..], 2, Some(0)), (&[], 0, Some(0)), (&cancel, 2, None)]
    {
        let mut fixture = Fixture::new(&[0]);
        let window = build_default_window(fixture.now.wall);
        let later =
            Transaction::sign_externally(PublicKey([7; 32]), 1, window, b"", |_| Signature([0; 64])).unwrap();
        fixture.submit_payload(0, payload, Duration::ZERO);
        fixture.handle_event(Event::Submitted { route: fixture.route, transaction: later.clone() });
        (0..answer_count).for_each(|_| _ = fixture.answer_call(&[ACCEPTANCE]));
        fixture.handle_event(Event::Confirmed { endpoint: 0, confirmations: vec![(later.get_id(), ())] });
        (answer_count..2).for_each(|_| _ = fixture.answer_call(&[ACCEPTANCE]));
        assert_eq!(fixture.advance_time(Duration::from_secs(2)), [(0, expected_predecessor)]);
    }
}

#[test]
fn copy_names_no_post_dated_transaction() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_payload(0, b"", Duration::from_secs(60));
    assert_eq!(fixture.submit_transaction(1), [(1, Some(0))]);
    (0..2).for_each(|_| _ = fixture.answer_call(&[ACCEPTANCE]));
    assert_eq!(fixture.advance_time(Duration::from_secs(2)), [(1, None)]);
}
