//! Client sessions across credit, gossip, and the cases in which a pool loses a predecessor.

use jonquil_mempool::{AdmissionError, SelectionRequest};
use jonquil_types::testing::sign_session_transaction;

use super::order::list_transactions;
use super::*;

const PAYLOAD: &[u8] = b"payment";
const SKIP_PAYLOAD: &[u8] = b"";
const NEW: Result<Inserted, Refusal> = Ok(Inserted::New);
const PENDING: Result<Inserted, Refusal> = Ok(Inserted::AlreadyPending);
const MISSING: Result<Inserted, Refusal> = Err(Refusal::Refused(AdmissionError::PredecessorMissing));
const USED: Result<Inserted, Refusal> = Err(Refusal::Refused(AdmissionError::NonceUsed));
const LONE_SKIP: Result<Inserted, Refusal> = Err(Refusal::Refused(AdmissionError::SkipWithoutSuccessor));

fn sign_at_position(after: Option<u64>, valid_from: u64, payload: &[u8]) -> Transaction {
    let position = SessionPosition { session_id: 0, after: after.map(Timestamp) };
    sign_session_transaction(ChainId::default(), 0, position, Timestamp(valid_from), payload)
}

/// Each transaction names the one before it.
fn sign_sequence(valid_from_times: Range<u64>) -> Vec<Transaction> {
    let mut after = None;
    valid_from_times.map(|time| sign_at_position(after.replace(time), time, PAYLOAD)).collect()
}

fn corrupt_signature(transaction: &Transaction) -> Transaction {
    let mut bytes = transaction.as_bytes().to_vec();
    bytes[transaction.get_size() - 8] ^= 1;
    Transaction::from_bytes(&bytes).unwrap()
}

impl Fixture {
    fn submit_call(&mut self, transactions: &[Transaction]) -> Vec<Result<Inserted, Refusal>> {
        let token = self.submit_transactions(transactions);
        self.answers[&token].clone()
    }

    fn select_transactions(&mut self) -> Vec<Transaction> {
        self.advance_time(2 * TICK_INTERVAL);
        let request = SelectionRequest {
            block_time: self.context.now.wall,
            max_count: usize::MAX,
            max_bytes: usize::MAX,
            max_work: u64::MAX,
            ancestors: &[],
        };
        self.ingress.mempool.select_transactions(request, self.context.now)
    }

    /// The pool has the last of `transactions` and has lost an earlier one.
    fn assert_gap_is_not_selected_and_times_out(&mut self, transactions: &[Transaction]) {
        assert!(!transactions.starts_with(&self.list_pending(transactions)), "the pool has no gap");
        let selected = self.select_transactions();
        assert!(transactions.starts_with(&selected), "a gap is selected");
        self.commit_block(&selected);
        self.advance_time(Duration::from_secs(2));
        self.commit_block(&[]);
        assert_eq!(self.list_pending(transactions), [], "a transaction is pending without its predecessor");
    }
}

#[test]
fn post_dated_gossip_beyond_its_capacity_keeps_its_order() {
    let mut fixture = Fixture::new(100_000);
    let config = MempoolConfig { max_post_dated_count: 100, ..MempoolConfig::default() };
    fixture.ingress.mempool = Mempool::new(config, |_| Priority::Normal, 0);
    let transactions = sign_sequence(10_000_000..10_000_151);
    transactions[..150].chunks(10).for_each(|chunk| fixture.deliver_transactions(1, chunk));
    fixture.run_jobs();
    assert!(!fixture.list_pending(&transactions).is_empty(), "the pool took no post-dated gossip");

    fixture.advance_time(Duration::from_secs(10));
    fixture.deliver_transactions(1, &transactions[150..]);
    fixture.run_jobs();
    fixture.assert_gap_is_not_selected_and_times_out(&transactions);
}

#[test]
fn gossip_that_is_a_second_ahead_of_the_certificates_keeps_its_order() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_sequence(1..12));
    fixture.ingress.mempool.set_fee(1);
    fixture.balance = 0;
    fixture.deliver_transactions(1, &transactions[..10]);
    fixture.run_jobs();
    assert_eq!(fixture.list_pending(&transactions), transactions[..10]);

    // The origin had eight more blocks, the last of which funds the payer. They arrive one by one.
    for _ in 0..7 {
        fixture.advance_time(Duration::from_millis(200));
        fixture.commit_block(&[]);
    }
    fixture.balance = 11;
    fixture.commit_block(&[]);
    fixture.deliver_transactions(1, &transactions[10..]);
    fixture.run_jobs();
    fixture.assert_gap_is_not_selected_and_times_out(&transactions);
}

#[test]
fn other_bytes_with_the_position_and_expiry_of_a_predecessor_let_nothing_earlier_execute() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_sequence(1..4));
    fixture.advance_time(TICK_INTERVAL);
    fixture.commit_block(&[sign_at_position(None, 2, b"other")]);
    assert_eq!(fixture.submit_call(&transactions[2..]), [NEW]);
    // The first two went to a node that has failed, and that now returns.
    fixture.deliver_transactions(1, &transactions[..2]);
    assert_eq!(fixture.submit_call(&transactions[..2]), [USED; 2]);
    assert_eq!(fixture.select_transactions(), transactions[2..]);
    let position = BlockPosition { time: fixture.context.now.wall, ..Default::default() };
    let late_block = Block::new(position, Default::default(), transactions[..1].to_vec());
    assert!(fixture.ingress.mempool.create_validator().check_block(&late_block).is_err());
}

#[test]
fn predecessor_from_another_client_does_not_hide_a_missing_earlier_transaction() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_sequence(1..5));
    fixture.submit_transactions(&transactions[..1]);
    assert_eq!(fixture.submit_call(&transactions[2..]), [MISSING; 2]);
    fixture.deliver_transactions(1, &transactions[2..3]);
    fixture.run_jobs();
    fixture.submit_transactions(&transactions[2..]);
    assert_eq!(fixture.select_transactions(), transactions[..1]);
    assert_eq!(fixture.submit_call(&transactions[1..2]), [NEW]);
    assert_eq!(fixture.select_transactions(), transactions);
}

#[test]
fn skip_and_its_successor_get_credit_or_a_refusal_together() {
    let pair = [sign_at_position(None, 1, SKIP_PAYLOAD), sign_at_position(Some(1), 2, PAYLOAD)];
    for (has_commit, expected) in [(true, NEW), (false, Err(Refusal::Overloaded))] {
        let (mut fixture, others) = (Fixture::new(1), sign_payloads(1, 0..3, b""));
        fixture.submit_transactions(&others[..1]);
        let token = fixture.submit_transactions(&pair);
        fixture.submit_transactions(&others[1..]);
        fixture.commit_block(&others[..has_commit.into()]);
        fixture.advance_time(Duration::from_secs(1));
        assert_eq!(fixture.answers[&token], [expected; 2]);
    }
}

#[test]
fn skip_without_a_valid_successor_is_not_gossiped_and_keeps_no_credit() {
    let (skip, successor) = (sign_at_position(None, 1, SKIP_PAYLOAD), sign_at_position(Some(1), 2, PAYLOAD));
    let (mut fixture, forged) = (Fixture::new(1), Err(Refusal::InvalidSignature));
    assert_eq!(fixture.submit_call(&[skip.clone(), skip.clone()]), [LONE_SKIP; 2]);
    assert_eq!(fixture.context.metrics.verification_batches, 0);
    assert_eq!(fixture.submit_call(&[skip.clone(), corrupt_signature(&successor)]), [LONE_SKIP, forged]);
    assert_eq!(fixture.submit_call(&[corrupt_signature(&skip), successor.clone()]), [forged, MISSING]);
    assert_eq!(fixture.publish_batches(), []);
    assert_eq!(fixture.submit_call(&[skip, successor]), [NEW; 2]);
}

#[test]
fn skip_is_gossiped_directly_before_a_successor_that_is_already_pending() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_sequence(1..3));
    fixture.publish_transactions(&transactions);
    let pair = [sign_at_position(None, 1, SKIP_PAYLOAD), transactions[1].clone()];
    assert_eq!(fixture.submit_call(&pair), [NEW, PENDING]);
    assert_eq!(list_transactions(&fixture.publish_batches()), pair);
    assert_eq!(list_transactions(&fixture.publish_transactions(&pair)), []);
    assert_eq!(fixture.select_transactions(), pair);
}

#[test]
fn skips_that_replace_each_other_gossip_no_more_than_their_credit() {
    const WINDOW_COUNT: u64 = 100;
    // The first is current, and the second post-dated.
    for valid_from in [1001, 30_000_000] {
        let (mut fixture, successor) =
            (Fixture::new(WINDOW_COUNT), sign_at_position(Some(1000), valid_from, &[0; 8000]));
        fixture.advance_time(TICK_INTERVAL);
        fixture.commit_block(&[sign_at_position(None, WINDOW_COUNT, PAYLOAD)]);
        for after in (1..=WINDOW_COUNT).rev() {
            fixture
                .submit_transactions(&[sign_at_position(Some(after), 1000, SKIP_PAYLOAD), successor.clone()]);
        }
        let gossiped = list_transactions(&fixture.publish_batches());
        let compute_work = |transaction| fixture.ingress.mempool.rules.compute_work(transaction);
        let gossiped_work: u64 = gossiped.iter().map(compute_work).sum();
        // The last pair may overdraw the credit.
        let expected = WINDOW_COUNT * WORK..(WINDOW_COUNT + 1) * WORK + compute_work(&successor);
        assert!(
            expected.contains(&gossiped_work),
            "gossiped_work {gossiped_work} is outside {expected:?} with valid_from {valid_from}"
        );
    }
}

#[test]
fn resend_is_gossiped_again_after_2_s_and_then_whenever_its_age_has_doubled() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_sequence(1..3));
    let mut publication_seconds = Vec::new();
    for second in 0..10 {
        if list_transactions(&fixture.publish_transactions(&transactions)) == transactions {
            publication_seconds.push(second);
        }
        fixture.advance_time(Duration::from_secs(1) - TICK_INTERVAL);
    }
    assert_eq!(publication_seconds, [0, 2, 4, 8]);
}

#[test]
fn superseded_transactions_return_their_credit() {
    let (mut fixture, transactions) = (Fixture::new(3), sign_sequence(1..7));
    fixture.submit_transactions(&transactions[..3]);
    let token = fixture.submit_transactions(&transactions[3..]);
    assert!(!fixture.answers.contains_key(&token));
    fixture.commit_block(&[sign_at_position(None, 3, SKIP_PAYLOAD)]);
    assert_eq!(fixture.answers[&token], [NEW; 3]);
}

#[test]
fn skip_of_a_distant_successor_holds_back_no_later_gossip() {
    for (valid_from, expected_count) in [(3_000_000, 1), (100_000_000, 0)] {
        let (mut origin, mut receiver) = (Fixture::create_validator(1, 100), Fixture::new(100));
        let pair = [sign_at_position(None, 1, SKIP_PAYLOAD), sign_at_position(Some(1), valid_from, PAYLOAD)];
        origin.publish_transactions(&pair);
        origin.commit_block(&[]);
        let payments = sign_payloads(1, 0..1, PAYLOAD);
        receiver.receive_batches(&origin.publish_transactions(&payments));
        let held_count = payments.len() - receiver.list_pending(&payments).len();
        assert_eq!(held_count, expected_count, "valid_from {valid_from}");
    }
}

#[test]
fn only_a_post_dated_transaction_returns_its_credit_before_it_leaves_the_pool() {
    for (valid_from, expected) in [(400_000, Err(Refusal::Overloaded)), (30_000_000, NEW)] {
        let mut fixture = Fixture::new(2);
        let pair = [sign_at_position(None, 1, SKIP_PAYLOAD), sign_at_position(Some(1), valid_from, PAYLOAD)];
        assert_eq!(fixture.submit_call(&pair), [NEW; 2]);
        fixture.advance_time(Duration::from_secs(1));
        fixture.commit_block(&[]);
        let token = fixture.submit_transactions(&sign_payloads(0, 0..2, PAYLOAD));
        fixture.advance_time(Duration::from_secs(1));
        assert_eq!(fixture.answers[&token], [expected; 2], "valid_from {valid_from}");
    }
}

/// Returns two unpaid cancels around a skip, their paying successor, and a validator whose clients have no balance.
fn build_unpaid_run(window_count: u64) -> (Fixture, Vec<Transaction>) {
    let mut fixture = Fixture { balance: 0, ..Fixture::new(window_count) };
    fixture.ingress.mempool.set_fee(1);
    let payloads = (1..).zip([CANCEL_PAYLOAD, SKIP_PAYLOAD, CANCEL_PAYLOAD, PREPAID_PAYLOAD]);
    let call = payloads.map(|(time, payload)| sign_at_position((time > 1).then(|| time - 1), time, payload));
    (fixture, call.collect())
}

#[test]
fn unpaid_cancels_are_admitted_with_their_successor_also_if_credit_separates_them() {
    for window_count in [100, 1] {
        let (mut fixture, call) = build_unpaid_run(window_count);
        assert_eq!(fixture.submit_call(&call), [NEW; 4], "window_count {window_count}");
        assert_eq!(list_transactions(&fixture.publish_batches()), call);
        assert_eq!(fixture.select_transactions(), call);
        fixture.commit_block(&call);
        assert_eq!(fixture.ingress.admission.credit.get_holdings().get_total_work(), 0);
    }
}

#[test]
fn unpaid_cancels_are_admitted_before_a_pending_successor_and_gossiped_with_it() {
    let (mut fixture, call) = build_unpaid_run(100);
    fixture.deliver_transactions(1, &call[3..]);
    fixture.run_jobs();
    assert_eq!(fixture.submit_call(&call), [NEW, NEW, NEW, PENDING]);
    assert_eq!(list_transactions(&fixture.publish_batches()), call);
}

#[test]
fn cancel_that_is_resent_behind_a_new_skip_is_audited() {
    let (mut fixture, call) = build_unpaid_run(100);
    fixture.deliver_transactions(1, &call[2..]);
    fixture.run_jobs();
    // The audit ends before the admission, which then finds a dependent without its successor.
    let results = fixture.submit_call(&[sign_at_position(None, 2, SKIP_PAYLOAD), call[2].clone()]);
    assert_eq!(results, [LONE_SKIP, Err(AdmissionError::InsufficientFee.into())]);
}

#[test]
fn unpaid_cancels_are_refused_if_their_successor_is_forged() {
    let (mut fixture, mut call) = build_unpaid_run(1);
    call[3] = corrupt_signature(&call[3]);
    let unpaid = Err(AdmissionError::InsufficientFee.into());
    assert_eq!(fixture.submit_call(&call), [unpaid, LONE_SKIP, unpaid, Err(Refusal::InvalidSignature)]);
    assert_eq!(fixture.list_pending(&call), []);
}
