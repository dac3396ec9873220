//! What the router sends when a node lacks a predecessor, and when it abandons one. Times are in milliseconds.

mod block_time;
mod cancels;

use std::collections::BTreeMap;
use std::time::Duration;

use jonquil_api::ErrorKind::{self, InvalidTransaction, MempoolFull, PredecessorMissing, RateLimited};
use jonquil_client::routing::{Action, CallId, Event, Fault, Reply, Resolution, RouteId, Router};
use jonquil_client::session::Session;
use jonquil_client::{ClientConfig, ClientError, SigningError, build_default_window};
use jonquil_exchange::{Operation, Payload, Side, TimeInForce};
use jonquil_types::{Height, PublicKey, Signature, Timestamp, Transaction, TransactionId, ValidityWindow};

use crate::chain::{CANCEL, PAYMENT, create_session};
use crate::transport::{build_now, build_refusal};

const ACCEPTANCE: Reply<()> = Reply::Pending { was_pending: false };
const DISCONNECTION: Event<()> = Event::Failed { endpoint: 0, fault: Fault::Disconnected };
const SIGNER: PublicKey = PublicKey([7; 32]);
/// Each event advances the time by this.
const STEP: u64 = 5;

/// Methods return what the router sends as text. `"0 skip(1>0) 2"` is the first transaction that was signed, a skip at the
/// position of the second which names the first, and the third.
struct Fixture {
    router: Router<()>,
    route: RouteId,
    session: Session,
    time: u64,
    /// How far the block time is ahead of the clock, or `None` while the chain commits nothing.
    block_time_lead: Option<i64>,
    probe_count: usize,
    transactions: Vec<Transaction>,
    calls: Vec<(CallId, Vec<Transaction>)>,
    call_endpoints: BTreeMap<CallId, usize>,
    resolutions: BTreeMap<usize, Resolution<()>>,
}

fn build_lost_reply() -> Reply<()> {
    Reply::Failed(ClientError::NoResponse { endpoint: String::new(), reason: String::new() })
}

fn build_order(market: u16, order_id: u64) -> Operation {
    Operation::Place {
        market,
        order_id,
        side: Side::Buy,
        price: 1,
        quantity: 1,
        time_in_force: TimeInForce::PostOnly,
    }
}

impl Fixture {
    fn new(order: &[usize]) -> Self {
        let mut router = Router::new(
            &["0", "1", "2", "3"].map(String::from),
            &ClientConfig::default(),
            Duration::from_millis(80),
        );
        Self {
            route: router.add_route(order),
            router,
            session: create_session(SIGNER, 0),
            time: 0,
            block_time_lead: Some(0),
            probe_count: 0,
            transactions: Vec::new(),
            calls: Vec::new(),
            call_endpoints: BTreeMap::new(),
            resolutions: BTreeMap::new(),
        }
    }

    /// Transaction 0 is a payment that the only node has accepted.
    fn with_pending_payment() -> Self {
        let mut fixture = Self::new(&[0]);
        fixture.submit_operation(PAYMENT);
        fixture.accept_call();
        fixture
    }

    fn describe_transaction(&mut self, transaction: &Transaction) -> String {
        let find_index = |time: Timestamp| {
            let is_at_position = |other: &Transaction| {
                (other.get_nonce_key(), other.get_window().valid_from) == (transaction.get_nonce_key(), time)
            };
            self.transactions.iter().position(is_at_position).unwrap()
        };
        if transaction.is_skip() {
            let after =
                transaction.get_after().map(|time| format!(">{}", find_index(time))).unwrap_or_default();
            return format!("skip({}{after})", find_index(transaction.get_window().valid_from));
        }
        if !self.transactions.contains(transaction) {
            self.transactions.push(transaction.clone());
        }
        self.find_index(transaction.get_id()).to_string()
    }

    fn find_index(&self, id: TransactionId) -> usize {
        self.transactions.iter().position(|transaction| transaction.get_id() == id).unwrap()
    }

    fn advance_time(&mut self, duration: u64) -> String {
        let mut sends = Vec::new();
        for _ in 0..duration {
            self.time += 1;
            if let Some(lead) = self.block_time_lead {
                self.router.record_block_time(Timestamp(
                    build_now(self.time).wall.0.saturating_add_signed(lead * 1000),
                ));
            }
            self.router.handle_timeout(build_now(self.time).monotonic);
            while let Some(action) = self.router.poll_action() {
                match action {
                    Action::Send { call, transactions, endpoint } => {
                        self.call_endpoints.insert(call, endpoint);
                        sends.extend(transactions.iter().map(|item| self.describe_transaction(item)));
                        self.calls.push((call, transactions));
                    }
                    Action::Resolve { id, resolution, .. } => {
                        _ = self.resolutions.insert(self.find_index(id), resolution)
                    }
                    Action::Probe(_) => self.probe_count += 1,
                    _ => {}
                }
            }
        }
        sends.join(" ")
    }

    fn handle_event(&mut self, event: Event<()>) -> String {
        self.router.handle_event(event, build_now(self.time));
        self.advance_time(STEP)
    }

    /// Returns the default window of a clock that is `lead` ahead.
    fn build_window(&self, lead: u64) -> ValidityWindow {
        build_default_window(
            build_now(self.time + lead).wall + Duration::from_micros(self.transactions.len() as u64),
        )
    }

    fn sign_operation(&mut self, operation: Operation, window: ValidityWindow) -> usize {
        self.transactions.push(self.session.sign_payload(&operation.into(), window).unwrap());
        self.transactions.len() - 1
    }

    fn submit_transaction(&mut self, index: usize) -> String {
        let (transaction, session) = (self.transactions[index].clone(), self.session.clone());
        self.handle_event(Event::SubmittedInSession { route: self.route, transaction, session })
    }

    /// Submits as a process that has only the bytes.
    fn submit_bytes(&mut self, index: usize) -> String {
        self.handle_event(Event::Submitted {
            route: self.route,
            transaction: self.transactions[index].clone(),
        })
    }

    fn submit_in_window(&mut self, operation: Operation, window: ValidityWindow) -> String {
        let index = self.sign_operation(operation, window);
        self.submit_transaction(index)
    }

    fn submit_operation(&mut self, operation: Operation) -> String {
        self.submit_in_window(operation, self.build_window(0))
    }

    /// Answers the oldest unanswered call.
    fn answer_call(&mut self, replies: &[Reply<()>]) -> String {
        let (call, transactions) = self.calls.remove(0);
        assert_eq!(transactions.len(), replies.len());
        self.handle_event(Event::Replied { call, replies: replies.to_vec() })
    }

    fn accept_call(&mut self) -> String {
        self.answer_call(&vec![ACCEPTANCE; self.calls[0].1.len()])
    }

    fn refuse_call(&mut self, kinds: &[ErrorKind]) -> String {
        self.answer_call(&Vec::from_iter(kinds.iter().copied().map(build_refusal)))
    }

    fn confirm_transaction(&mut self, index: usize) -> String {
        self.handle_event(Event::Confirmed {
            endpoint: 0,
            confirmations: vec![(self.transactions[index].get_id(), ())],
        })
    }

    fn list_refused(&self) -> Vec<usize> {
        let refused =
            self.resolutions.iter().filter(|(_, resolution)| matches!(resolution, Resolution::Refused(_)));
        refused.map(|(index, _)| *index).collect()
    }

    fn is_superseded(&self, index: usize, successor_index: usize) -> bool {
        self.resolutions.get(&index)
            == Some(&Resolution::Superseded(self.transactions[successor_index].get_id()))
    }

    fn get_predecessor(&self, index: usize) -> Option<usize> {
        let after = self.transactions[index].get_after()?;
        self.transactions.iter().position(|transaction| transaction.get_window().valid_from == after)
    }
}

#[test]
fn new_transaction_names_a_resend_that_may_be_pending() {
    let mut fixture = Fixture::new(&[0, 1]);
    assert_eq!(fixture.submit_operation(PAYMENT), "0");
    fixture.accept_call();
    assert_eq!(fixture.submit_operation(PAYMENT), "1");
    assert_eq!(fixture.refuse_call(&[RateLimited]), "0 1");
    assert_eq!(fixture.submit_operation(PAYMENT), "2");
    assert_eq!([0, 1, 2].map(|index| fixture.get_predecessor(index)), [None, Some(0), Some(1)]);
}

#[test]
fn refusal_of_a_predecessor_does_not_refuse_its_successor() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.submit_operation(PAYMENT);
    fixture.submit_operation(PAYMENT);
    fixture.refuse_call(&[InvalidTransaction]);
    assert_eq!(fixture.refuse_call(&[PredecessorMissing]), "skip(1>0) 2");
    assert_eq!(fixture.list_refused(), [1]);
}

#[test]
fn new_transaction_names_no_refused_one() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.submit_operation(PAYMENT);
    fixture.refuse_call(&[InvalidTransaction]);
    assert_eq!(fixture.submit_operation(PAYMENT), "2");
    assert_eq!(fixture.get_predecessor(2), Some(0));
}

#[test]
fn node_that_has_lost_a_predecessor_gets_the_stream_again_a_bounded_number_of_times() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.submit_operation(PAYMENT);
    let replies = [ACCEPTANCE, build_refusal(PredecessorMissing)];
    assert_eq!(fixture.answer_call(&replies[1..]), "0 1");
    assert_eq!(fixture.answer_call(&replies), "1");
    assert_eq!(fixture.answer_call(&replies[1..]) + &fixture.advance_time(125), "0 1");
    assert_eq!(fixture.answer_call(&replies), "1");
    assert_eq!(fixture.answer_call(&replies[1..]), "");
    assert_eq!(fixture.list_refused(), [1]);
}

#[test]
fn successor_passes_an_invalid_transaction_that_may_be_pending_which_is_not_resent() {
    for operation in [PAYMENT, CANCEL, Operation::RevokeKey { key: PublicKey([8; 32]) }] {
        let mut fixture = Fixture::with_pending_payment();
        fixture.submit_operation(operation);
        assert_eq!(fixture.refuse_call(&[PredecessorMissing]), "0 1");
        assert_eq!(fixture.refuse_call(&[InvalidTransaction, PredecessorMissing]), "skip(0) 1");
        fixture.accept_call();
        assert_eq!(fixture.handle_event(DISCONNECTION), "skip(0) 1");
        fixture.advance_time(500);
        assert_eq!(fixture.resolutions.len(), 0);
        fixture.confirm_transaction(1);
        fixture.advance_time(225);
        assert!(fixture.is_superseded(0, 1));
    }
}

#[test]
fn one_skip_passes_a_run_of_invalid_transactions() {
    let mut fixture = Fixture::new(&[0]);
    (0..11).for_each(|_| _ = fixture.submit_operation(PAYMENT));
    (0..11).for_each(|_| _ = fixture.answer_call(&[build_lost_reply()]));
    assert_eq!(fixture.advance_time(1000), "0 1 2 3 4 5 6 7 8 9 10");
    let kinds = [&[InvalidTransaction; 10][..], &[PredecessorMissing]].concat();
    assert_eq!(fixture.refuse_call(&kinds), "skip(9) 10");
    assert_eq!(fixture.resolutions.len(), 0);
}

#[test]
fn transaction_whose_window_has_ended_is_no_predecessor() {
    for has_successor in [false, true] {
        let mut fixture = Fixture::new(&[0]);
        let window = ValidityWindow { expires_at: build_now(30).wall, ..fixture.build_window(0) };
        fixture.submit_in_window(PAYMENT, window);
        fixture.accept_call();
        if has_successor {
            fixture.submit_operation(PAYMENT);
            fixture.accept_call();
        }
        assert_eq!(fixture.advance_time(50), if has_successor { "skip(0) 1" } else { "" });
        let index = fixture.sign_operation(PAYMENT, fixture.build_window(0));
        assert_eq!(fixture.get_predecessor(index), has_successor.then_some(1));
    }
}

#[test]
fn refused_resend_of_a_post_dated_transaction_blocks_no_current_one() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_in_window(PAYMENT, fixture.build_window(3_600_000));
    fixture.accept_call();
    assert_eq!(fixture.handle_event(DISCONNECTION), "0");
    fixture.session = create_session(SIGNER, 1);
    assert_eq!(fixture.submit_operation(PAYMENT), "1");
    fixture.refuse_call(&[MempoolFull]);
    fixture.accept_call();
    assert_eq!(fixture.submit_operation(PAYMENT), "2");
    assert_eq!([1, 2].map(|index| fixture.get_predecessor(index)), [None, Some(1)]);
}

#[test]
fn old_resubmission_neither_abandons_nor_hides_a_pending_transaction() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.confirm_transaction(0);
    fixture.submit_operation(PAYMENT);
    assert_eq!(fixture.submit_transaction(0), "0");
    assert_eq!(fixture.submit_operation(PAYMENT), "2");
    assert_eq!(fixture.get_predecessor(2), Some(1));
    fixture.answer_call(&[build_lost_reply()]);
    fixture.answer_call(&[Reply::Confirmed(Height(1), ())]);
    fixture.refuse_call(&[PredecessorMissing]);
    assert_eq!(fixture.advance_time(1000), "1 2");
}

#[test]
fn predecessor_that_a_node_lacks_is_sent_beyond_max_send_count() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_operation(PAYMENT);
    for _ in 0..ClientConfig::default().max_send_count {
        fixture.accept_call();
        fixture.handle_event(DISCONNECTION);
    }
    assert!(fixture.calls.is_empty());
    assert_eq!(fixture.submit_operation(PAYMENT), "1");
    assert_eq!(fixture.refuse_call(&[PredecessorMissing]), "0 1");
}

#[test]
fn overdue_payment_passes_a_predecessor_whose_copy_is_invalid() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.submit_operation(PAYMENT);
    fixture.accept_call();
    assert_eq!(fixture.advance_time(2000), "0");
    assert_eq!(fixture.refuse_call(&[InvalidTransaction]), "skip(0) 1");
}

#[test]
fn overdue_cancel_passes_a_predecessor_whose_copy_is_invalid() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.submit_operation(CANCEL);
    fixture.accept_call();
    assert_eq!(fixture.answer_until_skip(500, |_| build_refusal(InvalidTransaction)), "skip(0) 1");
}

#[test]
fn cancel_passes_a_payment_that_a_node_keeps_accepting() {
    for was_pending in [false, true] {
        let mut fixture = Fixture::new(&[0]);
        [PAYMENT, CANCEL].into_iter().for_each(|operation| _ = fixture.submit_operation(operation));
        assert_eq!(fixture.answer_until_skip(3500, |_| Reply::Pending { was_pending }), "skip(0) 1");
        assert!(fixture.time >= 2000);
    }
}

#[test]
fn cancel_passes_no_accepted_predecessor_in_a_stall() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.submit_operation(CANCEL);
    fixture.accept_call();
    while fixture.time < 20_000 {
        let sends = match fixture.calls.first() {
            Some((_, items)) => fixture.refuse_call(&vec![ErrorKind::ChainStalled; items.len()]),
            None => fixture.advance_time(1),
        };
        assert!(!sends.contains("skip") && fixture.resolutions.is_empty());
    }
}

#[test]
fn version_1_transaction_waits_for_no_other() {
    let mut fixture = Fixture::new(&[0]);
    for (index, nonce) in [7, 8, 7].into_iter().enumerate() {
        let (window, payload) = (fixture.build_window(0), Payload::from(PAYMENT).to_bytes());
        let transaction =
            Transaction::sign_externally(SIGNER, nonce, window, &payload, |_| Signature([0; 64]));
        fixture.transactions.push(transaction.unwrap());
        assert_eq!(fixture.submit_bytes(index), index.to_string());
        fixture.answer_call(&[if nonce == 8 { build_lost_reply() } else { ACCEPTANCE }]);
    }
    assert_eq!(fixture.submit_operation(PAYMENT), "3");
}

#[test]
fn blocked_cancel_waits_for_the_resend_of_its_stream_and_at_most_400_ms() {
    let mut fixture = Fixture::with_pending_payment();
    let deadline = fixture.time + 400;
    fixture.submit_operation(CANCEL);
    fixture.refuse_call(&[PredecessorMissing]);
    fixture.refuse_call(&[RateLimited, PredecessorMissing]);
    assert_eq!(fixture.advance_time(200), "0 1");
    fixture.refuse_call(&[RateLimited, PredecessorMissing]);
    assert_eq!(fixture.advance_time(deadline - fixture.time), "skip(0) 1");
    assert_eq!(fixture.resolutions.len(), 0);
}

#[test]
fn cancel_passes_unanswered_transactions_within_400_ms_but_no_accepted_one_or_removal() {
    for offset in 0..25 {
        let mut fixture = Fixture::with_pending_payment();
        fixture.advance_time(offset);
        let indexes = [PAYMENT, CANCEL, PAYMENT, PAYMENT, CANCEL, PAYMENT]
            .map(|operation| fixture.sign_operation(operation, fixture.build_window(0)));
        for index in indexes {
            let (transaction, session) = (fixture.transactions[index].clone(), fixture.session.clone());
            let event = Event::SubmittedInSession { route: fixture.route, transaction, session };
            fixture.router.handle_event(event, build_now(fixture.time));
        }
        assert_eq!(fixture.advance_time(370), "1 2 3 4 5 6");
        assert_eq!(fixture.advance_time(30), "skip(1>0) 2 skip(4>2) 5");
        // A node may have the abandoned ones, so only its answer makes them refusals.
        assert_eq!(fixture.resolutions.len(), 0);
        let mut replies = vec![ACCEPTANCE; 6];
        replies[2..].fill(build_refusal(PredecessorMissing));
        fixture.answer_call(&replies);
        // A tick may add the fee check of transaction 0, and of 2 once that is accepted.
        assert!(
            ["6", "0 6", "6 0", "0 skip(1>0) 2 6", "6 0 skip(1>0) 2"]
                .contains(&fixture.accept_call().as_str())
        );
        assert_eq!(fixture.list_refused(), [3, 4]);
    }
}

#[test]
fn removal_that_lacks_its_fee_behind_a_pending_transaction_is_resent_until_that_is_confirmed() {
    for kind in [RateLimited, InvalidTransaction] {
        let mut fixture = Fixture::with_pending_payment();
        fixture.submit_operation(CANCEL);
        fixture.refuse_call(&[kind]);
        for delay in [125, 225, 425, 825] {
            assert_eq!(fixture.advance_time(delay), "0 1");
            fixture.answer_call(&[ACCEPTANCE, build_refusal(kind)]);
        }
        assert_eq!(fixture.confirm_transaction(0) + &fixture.advance_time(25), "1");
        assert!(fixture.list_refused().is_empty());
        fixture.refuse_call(&[kind]);
        assert_eq!(fixture.list_refused(), [1]);
    }
}

#[test]
fn run_of_refused_removals_is_reported_at_once() {
    for kind in [RateLimited, InvalidTransaction, ErrorKind::ChainStalled] {
        let mut fixture = Fixture::new(&[0]);
        (0..11).for_each(|_| _ = fixture.submit_operation(CANCEL));
        (0..11).for_each(|_| _ = fixture.refuse_call(&[kind]));
        assert_eq!(fixture.list_refused().len(), 11);
    }
}

#[test]
fn transactions_that_are_submitted_in_reverse_order_are_sent_in_signing_order() {
    let mut fixture = Fixture::new(&[0]);
    (0..3).for_each(|_| _ = fixture.sign_operation(PAYMENT, fixture.build_window(0)));
    assert_eq!([2, 1, 0].map(|index| fixture.submit_transaction(index)), ["", "", "0 1 2"]);
}

#[test]
fn unsubmitted_transaction_is_skipped_after_100_ms_or_3_s_if_only_payments_wait() {
    for (operations, timeout, expected) in
        [(vec![build_order(0, 1)], 100, "1"), (vec![PAYMENT], 3000, "1"), (vec![PAYMENT, CANCEL], 100, "1 2")]
    {
        let mut fixture = Fixture::new(&[0]);
        fixture.sign_operation(PAYMENT, fixture.build_window(0));
        let refusals = vec![PredecessorMissing; operations.len()];
        operations.into_iter().for_each(|operation| assert_eq!(fixture.submit_operation(operation), ""));
        assert_eq!(fixture.advance_time(timeout - 5 - fixture.time), "");
        assert_eq!(fixture.advance_time(30), expected);
        assert_eq!(fixture.refuse_call(&refusals), format!("skip(0) {expected}"));
        fixture.accept_call();
        fixture.confirm_transaction(1);
        assert_eq!(fixture.submit_transaction(0), "0");
        fixture.refuse_call(&[InvalidTransaction]);
        assert!(fixture.is_superseded(0, 1));
    }
}

#[test]
fn cancel_takes_the_unanswered_backlog_of_another_route_along_without_a_delay() {
    let mut fixture = Fixture::new(&[0]);
    (0..1024).for_each(|_| _ = fixture.submit_operation(CANCEL));
    fixture.calls.clear();
    fixture.route = fixture.router.add_route(&[1]);
    let mut sends = fixture.submit_operation(CANCEL);
    for _ in 0..2 {
        let mut replies = vec![ACCEPTANCE; fixture.calls[0].1.len() - 1];
        replies.push(build_refusal(PredecessorMissing));
        assert!(replies.len() <= jonquil_api::limits::MAX_SUBMISSION_COUNT);
        sends = fixture.answer_call(&replies);
    }
    assert!(sends.ends_with("1023 1024"));
}

#[test]
fn stored_bytes_get_no_skip_and_wait_for_their_predecessor_until_their_window_ends() {
    let mut fixture = Fixture::new(&[0]);
    (0..2).for_each(|_| _ = fixture.sign_operation(PAYMENT, fixture.build_window(0)));
    let (_, mut last_send_time) = (fixture.submit_bytes(1), 0);
    while fixture.resolutions.is_empty() {
        let sends = if fixture.calls.is_empty() {
            fixture.advance_time(1)
        } else {
            last_send_time = fixture.time;
            fixture.refuse_call(&[PredecessorMissing])
        };
        assert!(["", "1"].contains(&sends.as_str()), "{sends}");
        assert!(fixture.time < last_send_time + 2100, "no send at {} ms", fixture.time);
    }
    assert_eq!((fixture.time / 1000, &fixture.resolutions[&1]), (25, &Resolution::WindowEnded));
}

#[test]
fn cancel_passes_no_refused_removal_behind_a_pending_transaction() {
    for first_operation in [PAYMENT, build_order(0, 1)] {
        for kind in [RateLimited, InvalidTransaction] {
            let mut fixture = Fixture::new(&[0]);
            [first_operation.clone(), CANCEL, CANCEL]
                .into_iter()
                .for_each(|it| _ = fixture.submit_operation(it));
            let replies = [ACCEPTANCE, build_refusal(kind), build_refusal(PredecessorMissing)];
            let sends = fixture.answer_until_skip(1900, |index| replies[index].clone());
            assert!(!sends.contains("skip") && fixture.resolutions.is_empty(), "{kind:?}: {sends}");
        }
    }
}

#[test]
fn accepted_cancel_passes_a_run_of_unpaid_predecessors_after_two_resends() {
    let mut fixture = Fixture::new(&[0]);
    for operation in [PAYMENT, CANCEL, CANCEL, CANCEL, CANCEL] {
        fixture.submit_operation(operation);
        fixture.accept_call();
    }
    assert_eq!(fixture.advance_time(380), "0 1 2 3");
    assert_eq!(
        fixture.answer_call(&[const { Reply::Pending { was_pending: true } }; 4])
            + &fixture.advance_time(100),
        "0 1 2 3"
    );
    assert_eq!(fixture.refuse_call(&[InvalidTransaction; 4]), "skip(0) 1 2 3 4");
    let kinds = [&[InvalidTransaction; 4][..], &[PredecessorMissing]].concat();
    assert_eq!(fixture.refuse_call(&kinds), "skip(3) 4");
}

#[test]
fn loss_in_a_fee_check_resends_only_the_unchecked_successors() {
    let mut fixture = Fixture::new(&[0]);
    for operation in [PAYMENT, PAYMENT, CANCEL, PAYMENT] {
        fixture.submit_operation(operation);
        fixture.accept_call();
    }
    assert_eq!(fixture.advance_time(400), "0 1");
    assert_eq!(fixture.accept_call(), "2 3");
}

#[test]
fn other_route_sends_a_missing_predecessor_which_is_then_never_refused() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_operation(PAYMENT);
    fixture.route = fixture.router.add_route(&[1]);
    assert_eq!(fixture.submit_operation(PAYMENT), "1");
    fixture.calls.reverse();
    assert_eq!(fixture.refuse_call(&[PredecessorMissing]), "0 1");
    fixture.refuse_call(&[RateLimited]);
    fixture.accept_call();
    assert_eq!(fixture.advance_time(200), "0");
    assert_eq!(fixture.resolutions.len(), 0);
}

#[test]
fn discarded_transaction_ends_a_default_session_after_1_s_only_if_none_was_submitted() {
    for (mut fixture, end) in [(Fixture::new(&[0]), 1000), (Fixture::with_pending_payment(), 30_000)] {
        for lead in [0, 600] {
            fixture.sign_operation(PAYMENT, fixture.build_window(lead));
        }
        let times = [end - 1, end].map(|lead| fixture.build_window(lead).valid_from);
        assert_eq!(times.map(|time| fixture.session.can_continue(time)), [true, false]);
        fixture.submit_transaction(fixture.transactions.len() - 1);
        assert!(fixture.session.can_continue(times[1]));
    }
}

#[test]
fn default_session_outlasts_a_discarded_transaction_while_an_earlier_payment_can_execute() {
    let mut fixture = Fixture::with_pending_payment();
    let window = fixture.build_window(0);
    fixture.sign_operation(
        PAYMENT,
        ValidityWindow { expires_at: window.valid_from + Duration::from_secs(6), ..window },
    );
    let times = [20_000, 30_000].map(|lead| fixture.build_window(lead).valid_from);
    assert_eq!(times.map(|time| fixture.session.can_continue(time)), [true, false]);
}

#[test]
fn many_sessions_learn_together_that_their_first_transactions_are_unpaid() {
    let mut fixture = Fixture::new(&[0]);
    for session_id in 0..200 {
        let session = create_session(SIGNER, session_id);
        for _ in 0..2 {
            let transaction = session.sign_payload(&PAYMENT.into(), fixture.build_window(0)).unwrap();
            fixture.transactions.push(transaction.clone());
            let event =
                Event::SubmittedInSession { route: fixture.route, transaction, session: session.clone() };
            fixture.router.handle_event(event, build_now(0));
        }
    }
    fixture.advance_time(1);
    let mut sends = fixture.accept_call();
    while fixture.time < 2000 {
        let build_reply = |item: &Transaction| {
            if item.is_skip() || item.get_after().is_some() {
                Reply::Pending { was_pending: true }
            } else {
                build_refusal(InvalidTransaction)
            }
        };
        sends += &match fixture.calls.first() {
            Some((_, items)) => fixture.answer_call(&Vec::from_iter(items.iter().map(build_reply))),
            None => fixture.advance_time(1),
        };
    }
    assert_eq!(
        std::collections::BTreeSet::from_iter(sends.split("skip").skip(1).map(|text| text.split(')').next()))
            .len(),
        200
    );
}

#[test]
fn schedule_names_only_overlapping_windows_and_refuses_an_earlier_one() {
    let mut fixture = Fixture::new(&[0]);
    for lead in [10_000, 20_000, 60_000] {
        fixture.sign_operation(PAYMENT, fixture.build_window(lead));
    }
    let sign_payment = |window| fixture.session.sign_payload(&PAYMENT.into(), window);
    assert!(matches!(sign_payment(fixture.build_window(59_000)), Err(SigningError::WindowOutOfOrder { .. })));
    let empty_window = ValidityWindow { expires_at: Timestamp(0), ..fixture.build_window(90_000) };
    assert!(matches!(sign_payment(empty_window), Err(SigningError::Transaction(_))));
    fixture.sign_operation(PAYMENT, fixture.build_window(61_000));
    assert_eq!([1, 2, 3].map(|index| fixture.get_predecessor(index)), [Some(0), None, Some(2)]);
}

#[test]
fn refusal_by_a_second_client_abandons_nothing_that_the_first_is_sending() {
    let (mut first, mut second) = (Fixture::new(&[0]), Fixture::new(&[1]));
    for operation in [PAYMENT, CANCEL] {
        first.sign_operation(operation, first.build_window(0));
    }
    first.submit_transaction(0);
    first.accept_call();
    (second.session, second.transactions) = (first.session.clone(), first.transactions.clone());
    second.submit_transaction(0);
    second.refuse_call(&[RateLimited]);
    assert_eq!(second.list_refused(), [0]);
    assert_eq!(first.submit_transaction(1) + &first.advance_time(500), "1");
}

#[test]
fn accepted_cancel_learns_within_600_ms_that_its_predecessor_is_unpaid() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.submit_operation(CANCEL);
    fixture.accept_call();
    assert_eq!(fixture.advance_time(390), "0");
    fixture.answer_call(&[Reply::Pending { was_pending: true }]);
    assert_eq!(fixture.advance_time(195), "0");
    assert_eq!(fixture.refuse_call(&[InvalidTransaction]), "skip(0) 1");
}

#[test]
fn accepted_payment_that_is_unpaid_behind_a_pending_cancel_is_resent_after_it() {
    let mut fixture = Fixture::new(&[0]);
    for operation in [CANCEL, PAYMENT] {
        fixture.submit_operation(operation);
        fixture.accept_call();
    }
    fixture.handle_event(DISCONNECTION);
    fixture.answer_call(&[ACCEPTANCE, build_refusal(InvalidTransaction)]);
    assert_eq!(fixture.confirm_transaction(0) + &fixture.advance_time(25), "1");
}

#[test]
fn cancel_finds_and_passes_the_unpaid_cancel_of_another_route() {
    let mut fixture = Fixture::new(&[0]);
    for order in [[0], [1]] {
        fixture.route = fixture.router.add_route(&order);
        fixture.submit_operation(CANCEL);
        fixture.accept_call();
    }
    assert_eq!(fixture.advance_time(390), "0 1");
    let replies = [build_refusal(InvalidTransaction), Reply::Pending { was_pending: true }];
    assert_eq!(fixture.answer_call(&replies), "skip(0) 1");
}

#[test]
fn unpaid_cancel_is_resent_while_another_client_fails_over_its_order() {
    let (mut first, mut second) = (Fixture::new(&[0, 1]), Fixture::new(&[1]));
    first.submit_operation(build_order(0, 1));
    assert_eq!(first.refuse_call(&[InvalidTransaction]), "0");
    (second.session, second.transactions) = (first.session.clone(), first.transactions.clone());
    second.submit_operation(CANCEL);
    second.refuse_call(&[InvalidTransaction]);
    first.accept_call();
    first.confirm_transaction(0);
    assert_eq!(second.advance_time(125), "1");
    assert!(second.resolutions.is_empty());
}

#[test]
fn unpaid_cancel_is_resent_while_its_abandoned_order_can_execute() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_operation(build_order(0, 1));
    fixture.accept_call();
    assert_eq!(fixture.handle_event(DISCONNECTION), "0");
    fixture.refuse_call(&[InvalidTransaction]);
    fixture.submit_operation(CANCEL);
    fixture.submit_operation(CANCEL);
    while fixture.time < 2000 {
        match fixture.calls.first() {
            Some((_, items)) => fixture.refuse_call(&vec![InvalidTransaction; items.len()]),
            None => fixture.advance_time(1),
        };
    }
    assert!(fixture.resolutions.is_empty());
    assert_eq!(fixture.confirm_transaction(0) + &fixture.advance_time(25), "1 2");
}

#[test]
fn later_cancel_does_not_pass_one_whose_abandoned_order_has_executed() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_operation(build_order(0, 1));
    fixture.accept_call();
    fixture.handle_event(DISCONNECTION);
    fixture.refuse_call(&[InvalidTransaction]);
    fixture.submit_operation(CANCEL);
    fixture.refuse_call(&[InvalidTransaction]);
    fixture.confirm_transaction(0);
    let sends = fixture.submit_operation(CANCEL) + &fixture.advance_time(500);
    assert!(sends.ends_with('2') && !sends.contains("skip"), "{sends}");
}

#[test]
fn refusal_of_a_copied_cancel_is_outdated_once_its_order_is_confirmed() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_operation(build_order(0, 1));
    fixture.submit_operation(CANCEL);
    fixture.calls.clear();
    fixture.route = fixture.router.add_route(&[1]);
    fixture.submit_operation(CANCEL);
    assert_eq!(fixture.refuse_call(&[PredecessorMissing]), "0 1 2");
    fixture.confirm_transaction(0);
    let replies = [ACCEPTANCE, build_refusal(InvalidTransaction), build_refusal(PredecessorMissing)];
    assert_eq!(fixture.answer_call(&replies) + &fixture.advance_time(125), "1 2");
}

#[test]
fn unpaid_cancel_is_refused_after_its_order() {
    let mut fixture = Fixture::new(&[0]);
    fixture.submit_operation(build_order(0, 1));
    fixture.submit_operation(CANCEL);
    (0..2).for_each(|_| _ = fixture.refuse_call(&[InvalidTransaction]));
    assert_eq!(fixture.list_refused(), [0, 1]);
}

#[test]
fn cancel_is_never_refused_for_a_missing_predecessor() {
    let mut fixture = Fixture::with_pending_payment();
    fixture.submit_operation(CANCEL);
    while fixture.time < 20_000 {
        match fixture.calls.first() {
            Some((_, items)) => fixture.refuse_call(&vec![PredecessorMissing; items.len()]),
            None => fixture.advance_time(1),
        };
    }
    assert!(fixture.resolutions.is_empty());
}

fn build_cancel(order_id: u64) -> Operation {
    Operation::Cancel { market: 0, order_id }
}

#[test]
fn wait_of_a_payment_outlasts_a_failover_and_leaves_half_of_its_window() {
    for (lifetime, expected_times) in [(25_000, 3000..5000), (2500, 1250..2000)] {
        let mut fixture = Fixture::new(&[0]);
        fixture.sign_operation(PAYMENT, fixture.build_window(0));
        let window = ValidityWindow { expires_at: build_now(lifetime).wall, ..fixture.build_window(0) };
        fixture.submit_in_window(PAYMENT, window);
        let mut sends = fixture.handle_event(DISCONNECTION);
        while sends != "skip(0) 1" && fixture.time < expected_times.end {
            sends = if fixture.calls.is_empty() {
                fixture.advance_time(1)
            } else {
                fixture.refuse_call(&[PredecessorMissing])
            };
        }
        assert!(expected_times.contains(&fixture.time), "lifetime {lifetime}: {} ms", fixture.time);
    }
}
