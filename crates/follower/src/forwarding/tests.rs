use std::cell::Cell;

use jonquil_exchange::{Operation, Payload};
use jonquil_rpc::CallArrival;
use jonquil_submission::ClientId;
use jonquil_types::testing::{build_genesis, derive_account_key, sign_session_transaction, sign_transaction};
use jonquil_types::{BlockPosition, ChainId, Hash, SessionPosition, Transaction, ValidityWindow};

use super::*;
use crate::upstream::testing::TestSession;

/// The forwarder has no upstream, so the tests supply the result of each delivery.
pub(super) fn build_forwarder() -> Forwarder {
    build_connected_forwarder(0)
}

pub(super) fn build_connected_forwarder(upstream_count: usize) -> Forwarder {
    let genesis = build_genesis(0, 1, Duration::from_millis(200), Hash::default());
    Forwarder::new(
        Upstreams::build_disconnected(&genesis, upstream_count),
        CachingVerifier::new(ChainId::default(), Default::default()),
        Publisher::new(None),
    )
}

impl Forwarder {
    /// Sends one submission as a batch of its own.
    fn forward_transactions(
        &mut self,
        source: SubmissionSource,
        transactions: Vec<Transaction>,

        reply: oneshot::Sender<Admission>,
    ) {
        self.queue.queue_submission(source, CallArrival::default(), transactions, reply);
        self.forward_batch(self.queue.take_batch(0).now_or_never().unwrap());
    }
}

fn sign_current_transaction() -> Transaction {
    sign_transaction(ChainId::default(), 0, 0, Timestamp::read_system_clock(), b"")
}

#[tokio::test]
async fn feed_that_fills_the_forwarding_queue_leaves_space_to_a_client() {
    let (forwarder, transaction) = (build_forwarder(), sign_current_transaction());
    let is_refused = |source: SubmissionSource| {
        let (reply, mut receiver) = oneshot::channel();
        let arrival =
            CallArrival { client: ClientId::from_address_hash(source as u32), ..CallArrival::default() };
        forwarder.queue.queue_submission(source, arrival, vec![transaction.clone()], reply);
        receiver.try_recv().is_ok()
    };
    while !is_refused(SubmissionSource::Feed) {}
    assert!(!is_refused(SubmissionSource::Client), "the client is refused");
    let batch = forwarder.queue.take_batch(BATCH_BYTES).await;
    assert!(batch.iter().any(|call| call.source == SubmissionSource::Client));
}

#[tokio::test]
async fn the_upstream_learns_the_client_of_each_transaction() {
    let [client, distant_client] = [1, 2].map(ClientId::from_address_hash);
    for (forwarded_clients, expected) in [(vec![], client), (vec![distant_client], distant_client)] {
        let mut forwarder = build_connected_forwarder(1);
        let mut session = forwarder.dispatcher.upstreams.connect_test_session(0);
        let arrival = CallArrival { client, forwarded_clients, ..CallArrival::default() };
        let transactions = vec![sign_current_transaction()];
        forwarder.forward_batch(vec![QueuedCall::new(
            SubmissionSource::Feed,
            arrival,
            transactions,
            oneshot::channel().0,
        )]);
        assert_eq!(session.take_submission().unwrap().0[0].1, expected);
    }
}

#[tokio::test]
async fn a_duplicate_shares_the_result_of_a_client_and_ends_a_cycle_at_once() {
    let refusal = Refusal::from(AdmissionError::InsufficientFee);
    for (upstream_result, expected) in
        [(Ok((0, Inserted::AlreadyPending)), Ok(Inserted::AlreadyPending)), (Err(refusal), Err(refusal))]
    {
        let (mut forwarder, transaction) = (build_forwarder(), sign_current_transaction());
        let (mut batches, mut replies) = (Vec::new(), Vec::new());
        for source in [SubmissionSource::Client, SubmissionSource::Client, SubmissionSource::Feed] {
            let (sender, receiver) = oneshot::channel();
            forwarder.forward_transactions(source, vec![transaction.clone()], sender);
            batches.push(forwarder.deliveries.next().await.unwrap());
            replies.push(receiver);
        }
        let (first_batch, _) = batches.remove(0);
        batches.into_iter().for_each(|(batch, delivery)| forwarder.complete_batch(batch, delivery));
        first_batch.first_attempt.retry_signal.cancel();
        while let Some(Some(_)) = forwarder.replies.next().now_or_never() {}
        assert_eq!(replies[2].try_recv().unwrap().results, [Err(Refusal::NodeBehind)]);
        assert!(replies[1].try_recv().is_err());

        forwarder.complete_batch(
            first_batch,
            Delivery { claimed_height: Height(0), results: vec![upstream_result] },
        );
        while forwarder.replies.next().await.is_some() {}
        replies[..2].iter_mut().for_each(|reply| assert_eq!(reply.try_recv().unwrap().results, [expected]));
    }
}

#[tokio::test]
async fn a_duplicate_from_the_feed_shares_the_result_of_a_first_attempt() {
    let (mut forwarder, transaction) = (build_forwarder(), sign_current_transaction());
    let (sender, mut receiver) = oneshot::channel();
    for sender in [oneshot::channel().0, sender] {
        forwarder.forward_transactions(SubmissionSource::Feed, vec![transaction.clone()], sender);
    }
    while let Some((batch, mut delivery)) = forwarder.deliveries.next().await {
        delivery.results.fill(Ok((0, Inserted::New)));
        forwarder.complete_batch(batch, delivery);
    }
    while forwarder.replies.next().await.is_some() {}
    assert_eq!(receiver.try_recv().unwrap().results, [Ok(Inserted::AlreadyPending)]);
}

#[tokio::test]
async fn a_batch_never_exceeds_its_largest_submission_or_the_batch_size() {
    let (forwarder, transaction) = (build_forwarder(), sign_current_transaction());
    for count in [300, 300, 2048, 1, 1] {
        let transactions = vec![transaction.clone(); count];
        forwarder.queue.queue_submission(
            SubmissionSource::Feed,
            CallArrival::default(),
            transactions,
            oneshot::channel().0,
        );
    }
    let mut counts = Vec::new();
    while let Some(batch) = forwarder.queue.take_batch(BATCH_BYTES).now_or_never() {
        counts.push(batch.iter().map(|it| it.transactions.len()).sum::<usize>());
    }
    assert_eq!(counts, [600, 2048, 2]);
}

#[tokio::test]
async fn new_batches_go_to_another_upstream_only_after_the_open_ones() {
    let mut forwarder = build_forwarder();
    assert!(forwarder.select_upstream(Some(0)));
    let transactions = vec![sign_current_transaction()];
    forwarder.forward_transactions(SubmissionSource::Client, transactions, oneshot::channel().0);
    assert!(forwarder.select_upstream(Some(0)) && !forwarder.select_upstream(Some(1)));
    let (batch, delivery) = forwarder.deliveries.next().await.unwrap();
    forwarder.complete_batch(batch, delivery);
    assert!(forwarder.select_upstream(Some(1)));
}

/// Returns the receiver of the answer.
fn submit_nonces(forwarder: &mut Forwarder, nonces: &[u64]) -> oneshot::Receiver<Admission> {
    let sign_nonce = |nonce: &u64| sign_transaction(ChainId::default(), 0, *nonce, Timestamp(1 << 40), b"");
    let transactions = nonces.iter().map(sign_nonce).collect();
    let (sender, receiver) = oneshot::channel();
    forwarder.forward_transactions(SubmissionSource::Client, transactions, sender);
    receiver
}

/// Answers the oldest open batch as upstream 0, and returns the nonces in it.
async fn answer_batch(forwarder: &mut Forwarder, results: &[Result<Inserted, Refusal>]) -> Vec<u64> {
    let (batch, mut delivery) = forwarder.deliveries.next().await.unwrap();
    let items = Vec::from_iter(batch.items.iter().map(|item| item.transaction.get_nonce()));
    assert_eq!(items.len(), results.len(), "{items:?}");
    delivery.results = results.iter().map(|result| result.map(|inserted| (0, inserted))).collect();
    forwarder.complete_batch(batch, delivery);
    while let Some(Some(_)) = forwarder.replies.next().now_or_never() {}
    items
}

const ACCEPTED: Result<Inserted, Refusal> = Ok(Inserted::New);
const MISSING: Result<Inserted, Refusal> = Err(Refusal::Refused(AdmissionError::PredecessorMissing));

#[tokio::test]
async fn a_new_upstream_gets_the_unconfirmed_transactions_before_new_ones() {
    let mut forwarder = build_forwarder();
    submit_nonces(&mut forwarder, &[5, 3]);
    answer_batch(&mut forwarder, &[ACCEPTED; 2]).await;
    assert!(forwarder.select_upstream(Some(1)));
    submit_nonces(&mut forwarder, &[4]);
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED; 2]).await, [5, 3]);
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED]).await, [4]);
}

#[tokio::test(start_paused = true)]
async fn a_pending_transaction_is_resent_to_a_silent_upstream() {
    let mut forwarder = Forwarder { read_clock: || SESSION_START, ..build_connected_forwarder(1) };
    let mut silent_session = forwarder.dispatcher.upstreams.connect_test_session(0);
    let mut reply = submit_nonces(&mut forwarder, &[1]);
    let (sent, _unanswered) = silent_session.take_submission().unwrap();

    let (batch, delivery) = forwarder.deliveries.next().await.unwrap();
    forwarder.complete_batch(batch, delivery);
    forwarder.replies.next().await;
    assert_eq!(reply.try_recv().unwrap().results, [ACCEPTED]);

    forwarder.read_clock = || SESSION_START + Duration::from_secs(1);
    (0..4).for_each(|_| commit_transactions(&mut forwarder, &[]));
    let resent = silent_session.take_submission().unwrap().0;
    assert_eq!(resent, sent);
}

#[tokio::test]
async fn a_refusal_for_a_nonce_is_final_only_if_this_node_has_seen_another_transaction_with_it() {
    use AdmissionError::{NonceConflict, NonceUnverified, NonceUsed, NotYetValid};
    for claim in [NonceUsed, NonceConflict, NonceUnverified] {
        let mut forwarder = build_forwarder();
        let [committed, pending] =
            [0, 1].map(|nonce| sign_transaction(ChainId::default(), 0, nonce, Timestamp(1), b""));
        forwarder.handle_commit(&Block::new(Default::default(), Default::default(), vec![committed]));
        forwarder.forward_transactions(SubmissionSource::Client, vec![pending], oneshot::channel().0);
        answer_batch(&mut forwarder, &[ACCEPTED]).await;
        let mut reply = submit_nonces(&mut forwarder, &[0, 1, 2, 3]);
        answer_batch(&mut forwarder, &[claim, claim, claim, NotYetValid].map(|error| Err(error.into())))
            .await;
        let expected = [NonceUsed.into(), NonceConflict.into(), NonceUnverified.into(), Refusal::NodeBehind];
        assert_eq!(reply.try_recv().unwrap().results, expected.map(Err), "{claim:?}");
    }
}

#[tokio::test]
async fn an_upstream_is_not_suspended_for_lack_of_a_predecessor() {
    for (predecessor, expected_order) in [(Some(0), [0, 1]), (None, [1, 0])] {
        let mut forwarder = build_connected_forwarder(2);
        let upstreams = forwarder.dispatcher.upstreams.clone();
        let sessions = [0, 1].map(|index| upstreams.connect_test_session(index));
        submit_transactions(&mut forwarder, &[sign_in_session(1, predecessor, b"cancel")]);
        for (mut session, result) in sessions.into_iter().zip([MISSING, ACCEPTED]) {
            let reply = session.take_submission().unwrap().1;
            reply.send(Admission { height: Height(0), results: vec![result] }).unwrap();
            assert_eq!(forwarder.deliveries.next().now_or_never().is_some(), result.is_ok());
        }
        assert_eq!(upstreams.list_preferred(), expected_order);
    }
}

const SESSION_START: Timestamp = Timestamp(1 << 40);

/// `offset` and `after_offset` are microseconds since `SESSION_START`. An empty `payload` gives a skip.
fn sign_in_session(offset: u64, after_offset: Option<u64>, payload: &[u8]) -> Transaction {
    let to_time = |offset| SESSION_START + Duration::from_micros(offset);
    let position = SessionPosition { session_id: 7, after: after_offset.map(to_time) };
    let window = ValidityWindow { valid_from: to_time(offset), expires_at: to_time(60_000_000) };
    Transaction::sign_in_session(&derive_account_key(0, 0), ChainId::default(), position, window, payload)
        .unwrap()
}

fn submit_transactions(
    forwarder: &mut Forwarder,
    transactions: &[Transaction],
) -> oneshot::Receiver<Admission> {
    let (sender, receiver) = oneshot::channel();
    forwarder.forward_transactions(SubmissionSource::Client, transactions.to_vec(), sender);
    receiver
}

fn commit_transactions(forwarder: &mut Forwarder, transactions: &[Transaction]) {
    let time = SESSION_START + Duration::from_secs(1);
    let position = BlockPosition { height: forwarder.height + 1, time, ..Default::default() };
    forwarder.handle_commit(&Block::new(position, Default::default(), transactions.to_vec()));
}

#[tokio::test]
async fn a_skip_is_retried_and_resent_with_its_successor_and_shares_its_result() {
    let mut forwarder = build_connected_forwarder(2);
    let mut sessions = [0, 1].map(|index| forwarder.dispatcher.upstreams.connect_test_session(index));
    let transactions = [sign_in_session(1, None, b""), sign_in_session(2, Some(1), b"cancel")];
    let mut reply = submit_transactions(&mut forwarder, &transactions);
    let stale = Err(AdmissionError::NonceUsed.into());
    for (session, results) in
        sessions.iter_mut().zip([[ACCEPTED, Err(Refusal::Overloaded)], [stale, ACCEPTED]])
    {
        let (sent, sender) = session.take_submission().unwrap();
        assert!(sent.iter().map(|item| &item.0).eq(&transactions));
        sender.send(Admission { height: Height(0), results: results.to_vec() }).unwrap();
        if let Some((batch, delivery)) = forwarder.deliveries.next().now_or_never().flatten() {
            forwarder.complete_batch(batch, delivery);
        }
    }
    forwarder.replies.next().await;
    assert_eq!(reply.try_recv().unwrap().results, [ACCEPTED; 2]);
    assert!(forwarder.select_upstream(Some(0)));
    let (resent, _) = sessions.iter_mut().find_map(|session| session.take_submission()).unwrap();
    assert!(resent.iter().map(|item| &item.0).eq(&transactions));
}

#[tokio::test(start_paused = true)]
async fn a_successor_of_pending_transactions_is_accepted_when_it_fails_over_before_them() {
    let mut forwarder = build_connected_forwarder(2);
    let mut sessions = [0, 1].map(|index| forwarder.dispatcher.upstreams.connect_test_session(index));
    // The last `valid_from` that each upstream has accepted.
    let mut last_times = [None; 2];
    for (offset, expected) in [(1, ACCEPTED), (2, ACCEPTED), (3, ACCEPTED), (5, MISSING)] {
        let transaction = sign_in_session(offset, (offset > 1).then(|| offset - 1), b"payment");
        let mut reply = submit_transactions(&mut forwarder, &[transaction]);
        while !forwarder.deliveries.is_empty() {
            for (index, session) in sessions.iter_mut().enumerate() {
                let Some((sent, sender)) = session.take_submission() else { continue };
                let admit_transaction = |transaction: &Transaction| {
                    if index == 0 && offset > 2 {
                        Err(Refusal::ChainStalled)
                    } else if transaction.get_after() > last_times[index] {
                        MISSING
                    } else {
                        last_times[index] = Some(transaction.get_window().valid_from);
                        ACCEPTED
                    }
                };
                let results = sent.iter().map(|item| &item.0).map(admit_transaction).collect();
                sender.send(Admission { height: Height(0), results }).unwrap();
            }
            if let Some((batch, delivery)) = forwarder.deliveries.next().now_or_never().flatten() {
                forwarder.complete_batch(batch, delivery);
            }
        }
        forwarder.replies.next().await;
        assert_eq!(reply.try_recv().unwrap().results, [expected], "offset {offset}");
    }
}

#[tokio::test]
async fn a_submission_with_a_skip_does_not_share_the_open_delivery_without_it() {
    let mut forwarder = build_forwarder();
    let transactions = [sign_in_session(1, None, b""), sign_in_session(2, Some(1), b"cancel")];
    let mut replies = [1, 0].map(|start| submit_transactions(&mut forwarder, &transactions[start..]));
    answer_batch(&mut forwarder, &[MISSING]).await;
    answer_batch(&mut forwarder, &[ACCEPTED]).await;
    assert_eq!(
        replies.each_mut().map(|it| it.try_recv().unwrap().results),
        [vec![MISSING], vec![ACCEPTED; 2]]
    );
}

#[tokio::test]
async fn a_refusal_in_a_session_is_final_only_below_the_known_floor_or_beside_a_rival() {
    use AdmissionError::{NonceConflict, NonceUnverified, NonceUsed};
    let mut forwarder = build_forwarder();
    commit_transactions(&mut forwarder, &[sign_in_session(2, None, b"committed")]);
    submit_transactions(&mut forwarder, &[sign_in_session(3, Some(2), b"pending")]);
    answer_batch(&mut forwarder, &[ACCEPTED]).await;
    let mut reply =
        submit_transactions(&mut forwarder, &[1, 2, 3, 4].map(|it| sign_in_session(it, None, b"new")));
    answer_batch(&mut forwarder, &[Err(NonceUsed.into()); 4]).await;
    let expected = [NonceUsed, NonceUsed, NonceConflict, NonceUnverified];
    assert_eq!(reply.try_recv().unwrap().results, expected.map(|error| Err(error.into())));
}

#[tokio::test]
async fn an_upstream_is_not_suspended_for_a_superseded_or_blocked_transaction() {
    // The floor becomes 2, so the transaction is superseded, blocked or dropped.
    for (offset, after_offset, resent_count, expected_order) in
        [(1, None, 0, [0, 1]), (4, Some(3), 1, [0, 1]), (3, Some(2), 1, [1, 0])]
    {
        let mut forwarder = Forwarder { read_clock: || SESSION_START, ..build_connected_forwarder(2) };
        let _sessions = [0, 1].map(|index| forwarder.dispatcher.upstreams.connect_test_session(index));
        let item = Item::from(sign_in_session(offset, after_offset, b"pending"));
        forwarder.unconfirmed.begin_delivery(&item, SESSION_START);
        forwarder.unconfirmed.end_delivery(item, Some(0), Height(0), SESSION_START);
        commit_transactions(&mut forwarder, &[sign_in_session(2, None, b"committed")]);
        forwarder.read_clock = || SESSION_START + Duration::from_secs(1);
        (0..4).for_each(|_| commit_transactions(&mut forwarder, &[]));
        assert_eq!(forwarder.queue.resent_count.load(Relaxed), resent_count, "offset {offset}");
        assert_eq!(forwarder.dispatcher.upstreams.list_preferred(), expected_order, "offset {offset}");
    }
}

/// Returns the nonce and the client of each resend of the transactions 1 to 3, each of which had its own client.
fn list_resends_of_several_clients(accounts: [u64; 3]) -> Vec<(u64, jonquil_submission::ClientId)> {
    let mut set = UnconfirmedSet::new(2);
    for (nonce, account) in (1..).zip(accounts) {
        let transaction = sign_transaction(ChainId::default(), account, nonce, SESSION_START, b"");
        let item = Item {
            client: jonquil_submission::ClientId::from_address_hash(nonce as u32),
            ..transaction.into()
        };
        set.begin_delivery(&item, SESSION_START);
        set.end_delivery(item, Some(0), Height(1), SESSION_START);
    }
    set.begin_failover(1, SESSION_START)
        .into_iter()
        .map(|it| (it.transaction.get_nonce(), it.client))
        .collect()
}

#[test]
fn transactions_of_several_clients_are_resent_in_order_as_those_of_one() {
    assert_eq!(
        list_resends_of_several_clients([0; 3]),
        [1, 2, 3].map(|nonce| (nonce, ClientId::from_address_hash(1)))
    );
}

#[test]
fn resends_of_several_clients_keep_their_shares() {
    let expected = [1, 2, 3].map(|nonce| (nonce, ClientId::from_address_hash(nonce as u32)));
    assert_eq!(list_resends_of_several_clients([0, 1, 2]), expected, "the resends have one share");
}

/// Answers every open attempt, until none is left. `decide_result` takes the index of the upstream.
async fn answer_attempts(
    forwarder: &mut Forwarder,
    sessions: &mut [TestSession],
    height: Height,
    mut decide_result: impl FnMut(usize, &Transaction) -> Result<Inserted, Refusal>,
) {
    while !forwarder.deliveries.is_empty() {
        for (index, session) in sessions.iter_mut().enumerate() {
            let Some((sent, sender)) = session.take_submission() else { continue };
            let results = sent.iter().map(|item| decide_result(index, &item.0)).collect();
            sender.send(Admission { height, results }).unwrap();
        }
        if let Some((batch, delivery)) = forwarder.deliveries.next().now_or_never().flatten() {
            forwarder.complete_batch(batch, delivery);
        }
        tokio::task::yield_now().await;
    }
    while forwarder.replies.next().await.is_some() {}
}

fn connect_sessions(forwarder: &Forwarder) -> Vec<TestSession> {
    let upstreams = &forwarder.dispatcher.upstreams;
    (0..upstreams.get_count()).map(|index| upstreams.connect_test_session(index)).collect()
}

#[tokio::test(start_paused = true)]
async fn resends_reach_every_upstream_before_the_timeout_doubles() {
    thread_local!(static TIME: Cell<Timestamp> = const { Cell::new(SESSION_START) });
    let mut forwarder = Forwarder { read_clock: || TIME.get(), ..build_connected_forwarder(8) };
    let (mut sessions, mut sends) = (connect_sessions(&forwarder), Vec::new());
    // It waits for a predecessor, so no upstream is suspended.
    submit_transactions(&mut forwarder, &[sign_in_session(2, Some(1), b"payment")]);
    for elapsed_seconds in 0..60 {
        answer_attempts(&mut forwarder, &mut sessions, Height(0), |index, _| {
            sends.push((elapsed_seconds, index));
            ACCEPTED
        })
        .await;
        TIME.set(TIME.get() + Duration::from_secs(1));
        (0..5).for_each(|_| commit_transactions(&mut forwarder, &[]));
    }
    assert_eq!(sends[..8], Vec::from_iter((0..8).map(|index| (index, index))));
    assert_eq!(sends[8..], [(9, 0), (13, 1), (20, 2), (33, 3)]);
}

#[tokio::test(start_paused = true)]
async fn successor_is_retried_at_another_upstream_than_the_one_that_denies_its_accepted_predecessor() {
    let mut forwarder = build_connected_forwarder(2);
    let (mut sessions, mut honest_floor) = (connect_sessions(&forwarder), None);
    for transaction in [sign_in_session(1, None, b"first"), sign_in_session(2, Some(1), b"second")] {
        let mut reply = submit_transactions(&mut forwarder, &[transaction]);
        answer_attempts(&mut forwarder, &mut sessions, Height(0), |index, transaction| {
            if transaction.get_after() > honest_floor.filter(|_| index == 1) {
                return MISSING;
            }
            honest_floor = (index == 1).then(|| transaction.get_window().valid_from);
            ACCEPTED
        })
        .await;
        assert_eq!(reply.try_recv().unwrap().results, [ACCEPTED]);
    }
}

#[tokio::test(start_paused = true)]
async fn only_retries_that_fail_are_limited() {
    for (refusal, last_result) in
        [(MISSING, ACCEPTED), (Err(Refusal::Overloaded), ACCEPTED), (MISSING, MISSING)]
    {
        let mut forwarder = build_connected_forwarder(3);
        let (mut sessions, mut retry_count) = (connect_sessions(&forwarder), 0);
        for first_nonce in (0..2000).step_by(50) {
            let items = Vec::from_iter(
                (first_nonce..first_nonce + 50)
                    .map(|nonce| sign_in_session(2 * nonce + 1, Some(2 * nonce), b"order")),
            );
            let mut reply = submit_transactions(&mut forwarder, &items);
            // Each faulty upstream accepts one transaction of the batch, and so is not suspended.
            answer_attempts(&mut forwarder, &mut sessions, Height(0), |index, transaction| {
                retry_count += usize::from(index > 0);
                match index {
                    2 => last_result,
                    _ if transaction.get_nonce() == first_nonce + index as u64 && last_result.is_ok() => {
                        ACCEPTED
                    }
                    _ => refusal,
                }
            })
            .await;
            assert_eq!(reply.try_recv().unwrap().results, [last_result; 50], "nonce {first_nonce}");
        }
        assert!(last_result.is_ok() || (100..=200).contains(&retry_count), "{retry_count} retries");
    }
}

fn submit_as_client(
    forwarder: &mut Forwarder,
    address_hash: u32,
    transaction: Transaction,
) -> oneshot::Receiver<Admission> {
    let client = ClientId::from_address_hash(address_hash);
    let (arrival, (sender, receiver)) =
        (CallArrival { client, ..CallArrival::default() }, oneshot::channel());
    forwarder.forward_batch(vec![QueuedCall::new(
        SubmissionSource::Client,
        arrival,
        vec![transaction],
        sender,
    )]);
    receiver
}

#[tokio::test(start_paused = true)]
async fn forged_signatures_are_verified_at_a_bounded_rate_that_limits_no_other_client() {
    let mut forwarder = build_connected_forwarder(1);
    let mut sessions = connect_sessions(&forwarder);
    let mut submit_nonce = async |address_hash, chain_id, nonce| {
        let transaction = sign_transaction(chain_id, 0, nonce, Timestamp(1 << 40), b"");
        let mut reply = submit_as_client(&mut forwarder, address_hash, transaction);
        answer_attempts(&mut forwarder, &mut sessions, Height(0), |_, _| ACCEPTED).await;
        reply.try_recv().unwrap().results[0]
    };
    let mut verified_count = 0;
    for nonce in 0..300 {
        verified_count +=
            usize::from(submit_nonce(0, ChainId([1; 32]), nonce).await == Err(Refusal::InvalidSignature));
        assert_eq!(submit_nonce(1, ChainId::default(), nonce).await, ACCEPTED);
    }
    assert_eq!(verified_count, 117);
    tokio::time::advance(Duration::from_secs(5)).await;
    for nonce in 300..600 {
        assert_eq!(submit_nonce(0, ChainId::default(), nonce).await, ACCEPTED);
    }
}

#[tokio::test(start_paused = true)]
async fn one_forged_signature_gets_no_valid_transaction_of_its_client_refused() {
    let mut forwarder = build_connected_forwarder(1);
    let mut sessions = connect_sessions(&forwarder);
    let mut submit_nonce = async |address_hash, chain_id, nonce| {
        let transaction = sign_transaction(chain_id, 0, nonce, Timestamp(1 << 40), b"");
        let mut reply = submit_as_client(&mut forwarder, address_hash, transaction);
        answer_attempts(&mut forwarder, &mut sessions, Height(0), |_, _| ACCEPTED).await;
        reply.try_recv().unwrap().results[0]
    };
    assert_eq!(submit_nonce(1, ChainId([1; 32]), 0).await, Err(Refusal::InvalidSignature));
    for nonce in 0..300 {
        _ = submit_nonce(0, ChainId([1; 32]), nonce).await;
        assert_eq!(submit_nonce(1, ChainId::default(), nonce).await, ACCEPTED, "nonce {nonce}");
    }
}

/// Returns whether the signatures of a call of `address_hash` were verified. The first `forged_count` are forged.
fn verify_call(verifier: &mut IsolatingVerifier, address_hash: u32, forged_count: u64, count: u64) -> bool {
    let transactions = Vec::from_iter((0..count).map(|nonce| {
        let chain_id = if nonce < forged_count { ChainId([1; 32]) } else { ChainId::default() };
        sign_transaction(chain_id, 0, nonce, Timestamp(1 << 40), b"")
    }));
    let arrival = CallArrival { client: ClientId::from_address_hash(address_hash), ..CallArrival::default() };
    let call = QueuedCall::new(SubmissionSource::Client, arrival, transactions, oneshot::channel().0);
    !verifier.verify_calls(vec![call]).is_empty()
}

#[tokio::test(start_paused = true)]
async fn idle_forgers_do_not_reduce_the_share_of_an_isolated_client() {
    for flood_count in [0, 200] {
        let mut verifier = build_connected_forwarder(1).verifier;
        assert!(verify_call(&mut verifier, 1, flood_count, flood_count));
        assert!((2..32).all(|address_hash| verify_call(&mut verifier, address_hash, 1, 1)));
        assert!(verify_call(&mut verifier, 0, 1, 900));
        assert!(verify_call(&mut verifier, 0, 0, 1), "refused with a flood_count of {flood_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn flooding_clients_share_the_rate_of_forged_signatures_equally() {
    let mut verifier = build_connected_forwarder(1).verifier;
    let mut count_verified =
        |address_hash| (0..1000).take_while(|_| verify_call(&mut verifier, address_hash, 1, 1)).count();
    assert_eq!([0, 1].map(&mut count_verified), [117; 2]);
    // 200 forged signatures cost 440 ms.
    tokio::time::advance(Duration::from_millis(440)).await;
    assert_eq!([0, 1].map(&mut count_verified), [100; 2]);
}

#[tokio::test(start_paused = true)]
async fn flood_that_all_upstreams_refuse_leaves_retries_to_a_valid_transaction() {
    for flood_count in [0, 1000] {
        let mut forwarder = build_connected_forwarder(2);
        let mut sessions = connect_sessions(&forwarder);
        let decide_result = |index: usize, transaction: &Transaction| {
            if index == 1 && transaction.get_window().valid_from.0 == SESSION_START.0 + 2 * flood_count + 1 {
                ACCEPTED
            } else {
                MISSING
            }
        };
        for nonce in 0..=flood_count {
            let transaction = sign_in_session(2 * nonce + 1, Some(2 * nonce), b"order");
            let mut reply = submit_as_client(&mut forwarder, u32::from(nonce == flood_count), transaction);
            answer_attempts(&mut forwarder, &mut sessions, Height(0), decide_result).await;
            let is_refused = nonce == flood_count && reply.try_recv().unwrap().results != [ACCEPTED];
            assert!(!is_refused, "the flood has used up the retries with {flood_count} transactions");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_waits_for_no_height_without_a_certificate() {
    let mut forwarder = build_connected_forwarder(1);
    let (mut sessions, used) = (connect_sessions(&forwarder), Err(AdmissionError::NonceUsed.into()));
    commit_transactions(&mut forwarder, &[sign_in_session(2, None, b"committed")]);
    let mut reply = submit_transactions(&mut forwarder, &[sign_in_session(1, None, b"superseded")]);
    answer_attempts(&mut forwarder, &mut sessions, Height(1 << 40), |_, _| used).await;
    let Admission { height, results } = reply.try_recv().unwrap();
    assert_eq!((height, results), (Height(1), vec![used]));
}

#[tokio::test]
async fn an_unpaid_removal_goes_to_the_next_upstream_with_its_successor() {
    let (unpaid, now) = (Err(AdmissionError::InsufficientFee.into()), Timestamp::read_system_clock());
    let payload = Payload::from(Operation::CancelAll { market: None, from_order_id: 0 }).to_bytes();
    let transactions = [(None, now), (Some(now), Timestamp(now.0 + 1))].map(|(after, valid_from)| {
        let position = SessionPosition { session_id: 0, after };
        sign_session_transaction(ChainId::default(), 0, position, valid_from, &payload)
    });
    for results in [[unpaid, MISSING], [unpaid, ACCEPTED], [ACCEPTED, MISSING]] {
        let mut forwarder = build_connected_forwarder(2);
        let mut sessions = [0, 1].map(|index| forwarder.dispatcher.upstreams.connect_test_session(index));
        let (source, reply) = (SubmissionSource::HoldingClient, oneshot::channel().0);
        forwarder.forward_transactions(source, transactions.to_vec(), reply);
        let (_, sender) = sessions[0].take_submission().unwrap();
        sender.send(Admission { height: Height(0), results: results.to_vec() }).unwrap();
        assert!(forwarder.deliveries.next().now_or_never().is_none(), "{results:?}");
        let (items, _) = sessions[1].take_submission().unwrap();
        assert_eq!(Vec::from_iter(items.into_iter().map(|item| item.0)), transactions, "{results:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn successor_is_resent_in_one_call_with_the_removals_before_it() {
    thread_local!(static TIME: Cell<Timestamp> = const { Cell::new(SESSION_START) });
    let mut forwarder = Forwarder { read_clock: || TIME.get(), ..build_connected_forwarder(2) };
    let mut sessions = connect_sessions(&forwarder);
    let cancel = Payload::from(Operation::CancelAll { market: None, from_order_id: 0 }).to_bytes();
    let transactions = [
        sign_in_session(1, None, &cancel),
        sign_in_session(2, Some(1), &cancel),
        sign_in_session(500_000, Some(2), b"payment"),
    ];
    submit_transactions(&mut forwarder, &transactions);
    answer_attempts(&mut forwarder, &mut sessions, Height(0), |_, _| ACCEPTED).await;
    let mut sent = Vec::new();
    // Only the removals are overdue after the first step.
    for elapsed_ms in [1000, 1400] {
        TIME.set(SESSION_START + Duration::from_millis(elapsed_ms));
        sent.clear();
        (0..5).for_each(|_| commit_transactions(&mut forwarder, &[]));
        answer_attempts(&mut forwarder, &mut sessions, Height(0), |_, transaction| {
            sent.push(transaction.clone());
            if elapsed_ms == 1000 { Err(AdmissionError::InsufficientFee.into()) } else { ACCEPTED }
        })
        .await;
    }
    assert_eq!(sent, transactions);
}
