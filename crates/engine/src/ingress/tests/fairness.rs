//! What one client can take from the others.

use jonquil_mempool::AdmissionError;
use jonquil_types::testing::sign_session_transaction;

use super::*;

const NEW: Result<Inserted, Refusal> = Ok(Inserted::New);

fn sign_for_accounts(accounts: Range<u64>, payload: &[u8]) -> Vec<Transaction> {
    accounts.flat_map(|account| sign_payloads(account, 0..1, payload)).collect()
}

#[test]
fn client_gets_an_equal_share_at_once_from_a_flood_that_holds_all_credit() {
    for payload in [b"", CANCEL_PAYLOAD] {
        let (mut fixture, payments) = (Fixture::new(100), sign_payloads(0, 0..60, b""));
        fixture.submit_transactions(&sign_for_accounts(1..400, payload));
        fixture.submitter.client = OTHER_CLIENT;
        fixture.submit_transactions(&payments);
        assert_eq!(fixture.list_pending(&payments), payments[..50], "payload {payload:?}");
    }
}

#[test]
fn clients_of_one_follower_have_their_own_shares() {
    let (mut fixture, transactions) = (Fixture::new(10), sign_for_accounts(0..200, b""));
    fixture.submitter.forwarded_clients = [vec![ClientId::default(); 199], vec![OTHER_CLIENT]].concat();
    fixture.submit_transactions(&transactions);
    assert_eq!(fixture.list_pending(&transactions[100..]), transactions[199..]);
}

#[test]
fn new_clients_overdraw_at_most_one_share_and_gain_nothing_for_one_signer() {
    for (flood, expected_count) in [(sign_for_accounts(0..100, b""), 20), (sign_payloads(0, 0..100, b""), 10)]
    {
        let mut fixture = Fixture::new(10);
        for (address_hash, call) in (0..).zip(flood.chunks(1)) {
            fixture.submitter.client = ClientId::from_address_hash(address_hash);
            fixture.submit_transactions(call);
        }
        assert_eq!(fixture.list_pending(&flood).len(), expected_count);
    }
}

fn sign_session(valid_from_times: &[Timestamp]) -> Vec<Transaction> {
    let (key, mut after) = (testing::derive_account_key(0, 0), None);
    let sign_next = |&valid_from: &Timestamp| {
        let position = SessionPosition { session_id: 0, after: after.replace(valid_from) };
        let window = ValidityWindow { valid_from, expires_at: valid_from + Duration::from_secs(30) };
        Transaction::sign_in_session(&key, ChainId::default(), position, window, b"order").unwrap()
    };
    valid_from_times.iter().map(sign_next).collect()
}

#[test]
fn session_behind_its_matured_backlog_leaves_credit_to_another_client() {
    let mut fixture = Fixture::new(10);
    let session = sign_session(&Vec::from_iter((0..30).map(|index| Timestamp(2_000_000 + index))));
    fixture.submit_transactions(&session[..10]);
    fixture.advance_time(Duration::from_secs(3));
    fixture.commit_block(&session[..1]);
    fixture.submit_transactions(&session[10..]);
    fixture.advance_time(Duration::from_secs(1));
    fixture.commit_block(&session[1..2]);
    assert_eq!(fixture.list_pending(&session), session[2..20]);
    fixture.submitter.client = OTHER_CLIENT;
    let token = fixture.submit_transactions(&sign_payloads(1, 0..1, b""));
    assert_eq!(fixture.answers[&token], [NEW]);
}

#[test]
fn post_dated_flood_of_many_signers_leaves_space_to_another_client() {
    let mut fixture = Fixture::new(10_000);
    let config = MempoolConfig { max_post_dated_count: 500, ..MempoolConfig::default() };
    fixture.ingress.mempool = Mempool::new(config, |_| Priority::Normal, 0);
    fixture.ingress.mempool.set_local_origin(ValidatorIndex(0));
    let mut submit_post_dated = |client, account| {
        fixture.submitter.client = client;
        let transaction = sign_transaction(ChainId::default(), account, 0, Timestamp(60_000_000), b"");
        let token = fixture.submit_transactions(&[transaction]);
        fixture.answers[&token][0]
    };
    let results = Vec::from_iter((1..500).map(|account| submit_post_dated(ClientId::default(), account)));
    assert_eq!((results[380], results[400]), (NEW, Err(AdmissionError::MempoolFull.into())));
    assert_eq!(submit_post_dated(OTHER_CLIENT, 0), NEW);
}

#[test]
fn successors_of_a_refused_transaction_are_refused_without_a_signature_check() {
    let (mut fixture, session) = (Fixture::new(1), sign_session(&[1, 2, 3, 4].map(Timestamp)));
    fixture.submit_transactions(&session[..2]);
    fixture.advance_time(Duration::from_millis(600));
    fixture.commit_block(&session[..1]);
    let token = fixture.submit_transactions(&session[2..]);
    assert_eq!(fixture.answers[&token], [Err(AdmissionError::PredecessorMissing.into()); 2]);
    assert_eq!(fixture.context.metrics.verification_batches, 1);
    let token = fixture.submit_transactions(&session[1..2]);
    assert_eq!(fixture.answers[&token], [NEW]);
}

#[test]
fn successor_is_accepted_if_another_node_has_admitted_the_refused_transaction() {
    let (mut fixture, session) = (Fixture::new(1), sign_session(&[1, 2, 3].map(Timestamp)));
    fixture.submit_transactions(&session[..2]);
    fixture.advance_time(Duration::from_millis(600));
    fixture.commit_block(&session[..2]);
    let token = fixture.submit_transactions(&session[2..]);
    assert_eq!(fixture.answers[&token], [NEW]);
}

impl Fixture {
    /// Submits a payment of account 0. Every 200 ms until the answer, a block commits what is pending of `flood`.
    pub(super) fn submit_payment_during(&mut self, flood: &[Transaction]) -> Result<Inserted, Refusal> {
        let token = self.submit_transactions(&sign_payloads(0, 0..1, b""));
        while !self.answers.contains_key(&token) {
            self.advance_time(Duration::from_millis(200));
            self.commit_block(&self.list_pending(flood));
        }
        self.answers[&token][0]
    }
}

#[test]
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

#[test]
fn cancels_of_many_accounts_leave_credit_to_a_payment_of_their_client() {
    let mut fixture = Fixture::new(10);
    let flood = Vec::from_iter((1..=200).flat_map(|account| sign_payloads(account, 0..1, CANCEL_PAYLOAD)));
    fixture.submit_transactions(&flood);
    assert_eq!(fixture.submit_payment_during(&flood), NEW, "the cancels have taken the credit");
}

#[test]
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

#[test]
fn signers_beside_the_cancels_of_their_client_overdraw_a_quarter_of_a_share() {
    let (mut fixture, payments) = (Fixture::new(100), sign_for_accounts(1000..1100, b""));
    fixture.submit_transactions(&sign_for_accounts(1..400, CANCEL_PAYLOAD));
    payments.chunks(10).for_each(|call| _ = fixture.submit_transactions(call));
    assert_eq!(fixture.list_pending(&payments).len(), 25);
}
