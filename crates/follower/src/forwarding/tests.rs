use futures_util::FutureExt;
use jonquil_engine::Verifier;
use jonquil_types::testing::{build_genesis, sign_transaction};
use jonquil_types::{ChainId, Hash, ValidatorHistory};

use super::*;

/// The forwarder has no upstream, so the tests supply the result of each delivery.
pub(super) fn build_forwarder() -> Forwarder {
    build_connected_forwarder(0)
}

/// The sessions never run, so an upstream is connected only by `connect_test_session`.
pub(super) fn build_connected_forwarder(upstream_count: usize) -> Forwarder {
    let genesis = build_genesis(0, 1, Duration::from_millis(200), Hash::default());
    let verifier = Arc::new(Verifier::from_history(ValidatorHistory::from_genesis(&genesis).into()));
    let (committee, addresses) = (genesis.to_committee(), vec![String::new(); upstream_count]);
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let upstreams =
        Upstreams::start_sessions(&addresses, committee, verifier, genesis.block_interval, runtime.handle())
            .0;
    runtime.shutdown_background();
    Forwarder::new(
        upstreams,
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
        predecessors: Vec<Option<PredecessorId>>,
        reply: oneshot::Sender<Admission>,
    ) {
        self.queue.queue_submission(source, transactions, predecessors, reply);
        let submission = self.submissions.try_recv().unwrap();
        self.forward_batch(vec![submission]);
    }
}

fn sign_current_transaction() -> Transaction {
    sign_transaction(ChainId::default(), 0, 0, Timestamp::read_system_clock(), b"")
}

#[tokio::test]
#[ignore = "expected to fail; see the known issues in the README"]
#[should_panic(expected = "the client is refused")]
async fn feed_that_fills_the_forwarding_queue_leaves_space_to_a_client() {
    let (forwarder, transaction) = (build_forwarder(), sign_current_transaction());
    let is_refused = |source| {
        let (reply, mut receiver) = oneshot::channel();
        forwarder.queue.queue_submission(source, vec![transaction.clone()], Vec::new(), reply);
        receiver.try_recv().is_ok()
    };
    while !is_refused(SubmissionSource::Feed) {}
    assert!(!is_refused(SubmissionSource::Client), "the client is refused");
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
            forwarder.forward_transactions(source, vec![transaction.clone()], Vec::new(), sender);
            batches.push(forwarder.deliveries.next().await.unwrap());
            replies.push(receiver);
        }
        let (first_batch, _) = batches.remove(0);
        batches.into_iter().for_each(|(batch, delivery)| forwarder.complete_batch(batch, delivery));
        first_batch.first_attempt.retry_signal.cancel();
        while let Some(Some(())) = forwarder.replies.next().now_or_never() {}
        assert_eq!(replies[2].try_recv().unwrap().results, [Err(Refusal::NodeBehind)]);
        assert!(replies[1].try_recv().is_err());

        forwarder.complete_batch(
            first_batch,
            Delivery { claimed_height: Height(0), results: vec![upstream_result], ..Delivery::default() },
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
        forwarder.forward_transactions(SubmissionSource::Feed, vec![transaction.clone()], Vec::new(), sender);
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
    let (mut forwarder, transaction) = (build_forwarder(), sign_current_transaction());
    for count in [300, 300, 2048, 1, 1] {
        let transactions = vec![transaction.clone(); count];
        forwarder.queue.queue_submission(
            SubmissionSource::Feed,
            transactions,
            Vec::new(),
            oneshot::channel().0,
        );
    }
    let mut counts = Vec::new();
    while let Ok(first) = forwarder.submissions.try_recv() {
        let batches = take_batches(first, &mut forwarder.submissions);
        counts
            .extend(batches.iter().map(|batch| batch.iter().map(|it| it.transactions.len()).sum::<usize>()));
    }
    assert_eq!(counts, [600, 2048, 2]);
}

#[tokio::test]
async fn new_batches_go_to_another_upstream_only_after_the_open_ones() {
    let mut forwarder = build_forwarder();
    assert!(forwarder.select_upstream(Some(0)));
    let transactions = vec![sign_current_transaction()];
    forwarder.forward_transactions(SubmissionSource::Client, transactions, Vec::new(), oneshot::channel().0);
    assert!(forwarder.select_upstream(Some(0)) && !forwarder.select_upstream(Some(1)));
    let (batch, delivery) = forwarder.deliveries.next().await.unwrap();
    forwarder.complete_batch(batch, delivery);
    assert!(forwarder.select_upstream(Some(1)));
}

/// Returns the receiver of the answer. Each transaction has the nonce and the named predecessor of one of `items`.
fn submit_nonces(forwarder: &mut Forwarder, items: &[(u64, Option<u64>)]) -> oneshot::Receiver<Admission> {
    let sign_nonce =
        |item: &(u64, _)| sign_transaction(ChainId::default(), 0, item.0, Timestamp(1 << 40), b"");
    let (transactions, predecessors) =
        items.iter().map(|item| (sign_nonce(item), item.1.map(PredecessorId::from_nonce))).unzip();
    let (sender, receiver) = oneshot::channel();
    forwarder.forward_transactions(SubmissionSource::Client, transactions, predecessors, sender);
    receiver
}

/// Answers the oldest open batch as upstream 0, and returns the nonces and predecessors in it.
async fn answer_batch(
    forwarder: &mut Forwarder,
    results: &[Result<Inserted, Refusal>],
) -> Vec<(u64, Option<u64>)> {
    let (batch, mut delivery) = forwarder.deliveries.next().await.unwrap();
    let items =
        Vec::from_iter(batch.transactions.iter().map(|item| (item.0.get_nonce(), item.1.map(|it| it.nonce))));
    assert_eq!(items.len(), results.len(), "{items:?}");
    delivery.results = results.iter().map(|result| result.map(|inserted| (0, inserted))).collect();
    forwarder.complete_batch(batch, delivery);
    while let Some(Some(())) = forwarder.replies.next().now_or_never() {}
    items
}

const ACCEPTED: Result<Inserted, Refusal> = Ok(Inserted::New);
const MISSING: Result<Inserted, Refusal> = Err(Refusal::Refused(AdmissionError::PredecessorMissing));
const UNPAID: Result<Inserted, Refusal> = Err(Refusal::Refused(AdmissionError::InsufficientFee));

#[tokio::test]
async fn a_new_upstream_gets_the_unconfirmed_transactions_before_new_ones() {
    let mut forwarder = build_forwarder();
    submit_nonces(&mut forwarder, &[(5, None), (3, None)]);
    answer_batch(&mut forwarder, &[ACCEPTED; 2]).await;
    assert!(forwarder.select_upstream(Some(1)));
    submit_nonces(&mut forwarder, &[(4, None)]);
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED; 2]).await, [(5, None), (3, Some(5))]);
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED]).await, [(4, Some(3))]);
}

#[tokio::test]
async fn transactions_behind_a_refused_one_are_sent_again_without_it() {
    let mut forwarder = build_forwarder();
    let mut first = submit_nonces(&mut forwarder, &[(0, None), (1, None), (2, None)]);
    let mut second = submit_nonces(&mut forwarder, &[(3, None)]);
    answer_batch(&mut forwarder, &[ACCEPTED, UNPAID, MISSING]).await;
    let mut third = submit_nonces(&mut forwarder, &[(4, None)]);
    assert_eq!(answer_batch(&mut forwarder, &[MISSING]).await, [(3, Some(2))]);
    answer_batch(&mut forwarder, &[]).await;
    let items = answer_batch(&mut forwarder, &[ACCEPTED; 3]).await;
    assert_eq!(items, [(2, Some(0)), (3, Some(2)), (4, Some(3))]);
    assert_eq!(first.try_recv().unwrap().results, [ACCEPTED, UNPAID, ACCEPTED]);
    assert_eq!([second.try_recv().unwrap().results, third.try_recv().unwrap().results], [[ACCEPTED]; 2]);
}

#[tokio::test]
async fn a_lost_predecessor_is_resent_and_holds_back_nothing_after_a_final_refusal() {
    let mut forwarder = build_forwarder();
    submit_nonces(&mut forwarder, &[(0, None)]);
    answer_batch(&mut forwarder, &[ACCEPTED]).await;
    let mut reply = submit_nonces(&mut forwarder, &[(1, None)]);
    answer_batch(&mut forwarder, &[MISSING]).await;
    assert_eq!(answer_batch(&mut forwarder, &[UNPAID, MISSING]).await, [(0, None), (1, Some(0))]);
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED]).await, [(1, None)]);
    assert_eq!(reply.try_recv().unwrap().results, [ACCEPTED]);
}

#[tokio::test]
async fn a_transaction_is_refused_while_no_upstream_takes_its_pending_predecessor() {
    let mut forwarder = build_forwarder();
    submit_nonces(&mut forwarder, &[(0, None)]);
    answer_batch(&mut forwarder, &[ACCEPTED]).await;
    let mut reply = submit_nonces(&mut forwarder, &[(1, None)]);
    answer_batch(&mut forwarder, &[MISSING]).await;
    for _ in 0..MAX_PREDECESSOR_RETRY_COUNT {
        let items = answer_batch(&mut forwarder, &[Err(Refusal::Overloaded), MISSING]).await;
        assert_eq!(items, [(0, None), (1, Some(0))]);
    }
    assert_eq!(reply.try_recv().unwrap().results, [Err(Refusal::Overloaded)]);
}

#[tokio::test]
async fn a_named_predecessor_is_passed_on_and_may_be_submitted_after_its_successor() {
    let mut forwarder = build_forwarder();
    let mut reply = submit_nonces(&mut forwarder, &[(1, Some(0))]);
    submit_nonces(&mut forwarder, &[(0, None)]);
    assert_eq!(answer_batch(&mut forwarder, &[MISSING]).await, [(1, Some(0))]);
    assert_eq!(reply.try_recv().unwrap().results, [MISSING]);
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED]).await, [(0, None)]);
}

#[tokio::test]
async fn a_false_predecessor_decides_neither_another_submission_nor_a_resend() {
    let mut forwarder = build_forwarder();
    let mut replies = [Some(9), None].map(|predecessor| submit_nonces(&mut forwarder, &[(0, predecessor)]));
    assert_eq!(answer_batch(&mut forwarder, &[MISSING]).await, [(0, Some(9))]);
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED]).await, [(0, None)]);
    assert_eq!(replies.each_mut().map(|reply| reply.try_recv().unwrap().results), [[MISSING], [ACCEPTED]]);
    submit_nonces(&mut forwarder, &[(0, Some(9))]);
    answer_batch(&mut forwarder, &[Ok(Inserted::AlreadyPending)]).await;
    assert!(forwarder.select_upstream(Some(1)));
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED]).await, [(0, None)]);
}

#[tokio::test]
async fn a_pending_predecessor_that_turns_out_invalid_is_replaced_by_its_own() {
    let mut forwarder = build_forwarder();
    submit_nonces(&mut forwarder, &[(0, None), (1, Some(0)), (2, Some(1))]);
    let (batch, _) = forwarder.deliveries.next().await.unwrap();
    let hidden_refusals =
        [(1, UNPAID), (2, MISSING)].into_iter().map(|it| (it.0, it.1.unwrap_err())).collect();
    let results = vec![Ok((0, Inserted::New)); 3];
    forwarder.complete_batch(batch, Delivery { claimed_height: Height(0), results, hidden_refusals });
    let (invalid, later) =
        (sign_transaction(ChainId::default(), 0, 1, Timestamp(1 << 40), b""), sign_current_transaction());
    let named = Some(PredecessorId::from_transaction(&invalid));
    assert_eq!(forwarder.unconfirmed.choose_predecessor(&later, named), named);
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED]).await, [(2, Some(0))]);
    // The invalid one would execute after its successor.
    assert!(forwarder.select_upstream(Some(1)));
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED; 2]).await, [(0, None), (2, Some(0))]);
    submit_nonces(&mut forwarder, &[(1, Some(0))]);
    answer_batch(&mut forwarder, &[ACCEPTED]).await;
    assert!(forwarder.select_upstream(Some(2)));
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED; 3]).await[1], (2, Some(1)));
}

#[tokio::test]
async fn a_transaction_with_a_repeated_nonce_is_no_predecessor_until_the_first_is_refused() {
    let mut forwarder = build_forwarder();
    let sign_item = |(nonce, offset): (u64, u64)| {
        sign_transaction(ChainId::default(), 0, nonce, Timestamp((1 << 40) + offset), b"")
    };
    let transactions = [(0, 0), (1, 1), (1, 2), (2, 3), (2, 4)].map(sign_item).to_vec();
    let first_holder = PredecessorId::from_transaction(&transactions[1]);
    let successor_of_conflict = transactions[3].clone();
    forwarder.forward_transactions(SubmissionSource::Client, transactions, Vec::new(), oneshot::channel().0);
    assert_eq!(forwarder.unconfirmed.find_implied_predecessor(&successor_of_conflict), Some(first_holder));
    let conflict = Err(AdmissionError::NonceConflict.into());
    let items = answer_batch(&mut forwarder, &[ACCEPTED, ACCEPTED, conflict, UNPAID, MISSING]).await;
    assert_eq!(items, [(0, None), (1, Some(0)), (1, Some(1)), (2, Some(1)), (2, Some(2))]);
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED]).await, [(2, Some(1))]);
    let successor = sign_item((3, 5));
    forwarder.unconfirmed.begin_delivery(&successor, None, Timestamp(1 << 40));
    forwarder.unconfirmed.join_order(&successor);
    assert_eq!(forwarder.unconfirmed.find_implied_predecessor(&successor).map(|it| it.nonce), Some(2));
}

#[tokio::test]
async fn a_refused_transaction_is_not_resent_once_its_submitter_has_passed_it() {
    let mut forwarder = build_forwarder();
    for (item, result) in [((1, Some(0)), ACCEPTED), ((1, Some(0)), UNPAID), ((2, None), ACCEPTED)] {
        submit_nonces(&mut forwarder, &[item]);
        answer_batch(&mut forwarder, &[result]).await;
    }
    assert!(forwarder.select_upstream(Some(1)));
    assert_eq!(answer_batch(&mut forwarder, &[ACCEPTED]).await, [(2, None)]);
}

#[tokio::test]
async fn a_refusal_for_a_nonce_is_final_only_if_this_node_has_seen_another_transaction_with_it() {
    use AdmissionError::{NonceConflict, NonceUnverified, NonceUsed, NotYetValid};
    for claim in [NonceUsed, NonceConflict, NonceUnverified] {
        let mut forwarder = build_forwarder();
        let [committed, pending] =
            [0, 1].map(|nonce| sign_transaction(ChainId::default(), 0, nonce, Timestamp(1), b""));
        forwarder.handle_commit(&Block::new(Default::default(), Default::default(), vec![committed]));
        forwarder.forward_transactions(
            SubmissionSource::Client,
            vec![pending],
            Vec::new(),
            oneshot::channel().0,
        );
        answer_batch(&mut forwarder, &[ACCEPTED]).await;
        let mut reply = submit_nonces(&mut forwarder, &[(0, None), (1, None), (2, None), (3, None)]);
        answer_batch(&mut forwarder, &[claim, claim, claim, NotYetValid].map(|error| Err(error.into())))
            .await;
        let expected = [NonceUsed.into(), NonceConflict.into(), NonceUnverified.into(), Refusal::NodeBehind];
        assert_eq!(reply.try_recv().unwrap().results, expected.map(Err), "{claim:?}");
    }
}

#[tokio::test]
async fn an_upstream_is_not_suspended_for_lack_of_a_named_predecessor() {
    for (predecessor, expected_order) in [(Some(0), [0, 1]), (None, [1, 0])] {
        let mut forwarder = build_connected_forwarder(2);
        let upstreams = forwarder.dispatcher.upstreams.clone();
        let sessions = [0, 1].map(|index| upstreams.connect_test_session(index));
        submit_nonces(&mut forwarder, &[(1, predecessor)]);
        for (mut session, result) in sessions.into_iter().zip([MISSING, ACCEPTED]) {
            let reply = session.take_submission().unwrap().1;
            reply.send(Admission { height: Height(0), results: vec![result] }).unwrap();
            assert_eq!(forwarder.deliveries.next().now_or_never().is_some(), result.is_ok());
        }
        assert_eq!(upstreams.list_preferred(), expected_order);
    }
}

#[tokio::test]
async fn a_resend_keeps_the_chain_sum_of_its_predecessor() {
    let (mut forwarder, predecessor) = (build_forwarder(), "7:30+5".parse().ok());
    let transactions = vec![sign_current_transaction()];
    forwarder.forward_transactions(
        SubmissionSource::Client,
        transactions,
        vec![predecessor],
        oneshot::channel().0,
    );
    answer_batch(&mut forwarder, &[ACCEPTED]).await;
    assert!(forwarder.select_upstream(Some(1)));
    assert_eq!(forwarder.deliveries.next().await.unwrap().0.transactions[0].1, predecessor);
}
