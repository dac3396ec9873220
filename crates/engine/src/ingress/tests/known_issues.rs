//! Expected failures for the README's known issues. Each asserts the correct behaviour.

use jonquil_types::testing::sign_session_transaction;

use super::*;

const NEW: Result<Inserted, Refusal> = Ok(Inserted::New);

impl Fixture {
    /// Submits a payment of account 0. Every 200 ms until the answer, a block commits what is pending of `flood`.
    fn submit_payment_during(&mut self, flood: &[Transaction]) -> Result<Inserted, Refusal> {
        let token = self.submit_transactions(&sign_payloads(0, 0..1, b""));
        while !self.answers.contains_key(&token) {
            self.advance_time(Duration::from_millis(200));
            self.commit_block(&self.list_pending(flood));
        }
        self.answers[&token][0]
    }
}

/// Known issue: each client address gets a turn, and addresses cost nothing.
#[test]
#[should_panic(expected = "the flood of 200 addresses has taken the credit")]
fn flood_from_many_addresses_leaves_credit_to_a_payment() {
    for address_count in [1, 200] {
        let mut fixture = Fixture::new(10);
        let flood = Vec::from_iter((1..=200).flat_map(|account| sign_payloads(account, 0..1, b"")));
        for (index, call) in (0..).zip(flood.chunks(1)) {
            fixture.submitter.client = ClientId::from_address_hash(2 + index % address_count);
            fixture.submit_transactions(call);
        }
        fixture.submitter.client = OTHER_CLIENT;
        let result = fixture.submit_payment_during(&flood);
        assert_eq!(result, NEW, "the flood of {address_count} addresses has taken the credit");
    }
}

/// Known issue: current transactions hold their client's credit while they wait for their session.
#[test]
#[should_panic(expected = "the session holds the credit")]
fn session_behind_its_matured_backlog_leaves_credit_to_another_signer_of_its_client() {
    let (mut fixture, mut after) = (Fixture::new(10), None);
    let session = Vec::from_iter((2_000_000..2_000_030).map(Timestamp).map(|valid_from| {
        let position = SessionPosition { session_id: 0, after: after.replace(valid_from) };
        sign_session_transaction(ChainId::default(), 1, position, valid_from, b"order")
    }));
    fixture.submit_transactions(&session[..10]);
    fixture.advance_time(Duration::from_secs(3));
    fixture.commit_block(&session[..1]);
    fixture.submit_transactions(&session[10..]);
    fixture.advance_time(Duration::from_secs(1));
    fixture.commit_block(&session[1..2]);
    assert_eq!(fixture.submit_payment_during(&session[2..10]), NEW, "the session holds the credit");
}

/// Known issue: local submissions and the gossip of all origins share `max_post_dated_count`.
#[test]
#[should_panic(expected = "the gossip has taken the space")]
fn post_dated_gossip_leaves_space_to_a_local_submission() {
    let mut fixture = Fixture::new(10_000);
    let config = MempoolConfig { max_post_dated_count: 500, ..MempoolConfig::default() };
    fixture.ingress.mempool = Mempool::new(config, |_| Priority::Normal, 0);
    fixture.ingress.mempool.set_local_origin(ValidatorIndex(0));
    let sign_post_dated =
        |account| sign_transaction(ChainId::default(), account, 0, Timestamp(60_000_000), b"");
    for origin in 1..VALIDATOR_COUNT {
        let first_account = 100 * u64::from(origin);
        let batch = Vec::from_iter((first_account..first_account + 100).map(sign_post_dated));
        fixture.deliver_transactions(origin, &batch);
        fixture.run_jobs();
    }
    let token = fixture.submit_transactions(&[sign_post_dated(0)]);
    assert_eq!(fixture.answers[&token], [NEW], "the gossip has taken the space");
}

/// Known issue: a batch does not state the height of its origin.
#[test]
#[should_panic(expected = "the audit has removed payable transactions")]
fn audit_keeps_gossip_that_is_a_second_ahead_of_the_certificates() {
    let (mut fixture, transactions) = (Fixture::new(100), sign_payloads(0, 0..10, b""));
    fixture.ingress.mempool.set_fee(1);
    fixture.balance = 0;
    fixture.deliver_transactions(1, &transactions);
    fixture.run_jobs();
    assert_eq!(fixture.list_pending(&transactions), transactions);
    // The origin had eight more blocks, the last of which funds the payer. They arrive one by one.
    for balance in [0, 0, 0, 0, 0, 0, 0, 10] {
        fixture.advance_time(Duration::from_millis(200));
        fixture.balance = balance;
        fixture.commit_block(&[]);
    }
    assert_eq!(fixture.list_pending(&transactions).len(), 10, "the audit has removed payable transactions");
}

/// Known issue: removals overdraw the window by their reserve, and other submissions wait for all of it.
#[test]
#[should_panic(expected = "the cancels have taken the credit")]
fn cancels_of_many_accounts_leave_credit_to_a_payment_of_their_client() {
    let mut fixture = Fixture::new(10);
    let flood = Vec::from_iter((1..=200).flat_map(|account| sign_payloads(account, 0..1, CANCEL_PAYLOAD)));
    fixture.submit_transactions(&flood);
    assert_eq!(fixture.submit_payment_during(&flood), NEW, "the cancels have taken the credit");
}

/// Known issue: only a transaction in a block pays, and a window of 1 µs misses almost every block.
#[test]
#[should_panic(expected = "the pool has accepted a transaction that will pay no fee")]
fn transaction_whose_window_misses_the_blocks_is_refused() {
    let (mut fixture, valid_from) = (Fixture::new(10), Timestamp(60_000_000));
    fixture.ingress.mempool.set_fee(1);
    let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_micros(1) };
    let key = testing::derive_account_key(0, 0);
    let transaction = Transaction::sign_payload(&key, ChainId::default(), 0, window, b"").unwrap();
    let token = fixture.submit_transactions(&[transaction]);
    assert_ne!(fixture.answers[&token], [NEW], "the pool has accepted a transaction that will pay no fee");
}
