use futures_util::FutureExt;
use jonquil_engine::Verifier;
use jonquil_types::testing::{build_genesis, sign_transaction};
use jonquil_types::{ChainId, Hash, ValidatorHistory};

use super::*;

/// The forwarder has no upstream, so the tests supply the result of each delivery.
pub(super) fn build_forwarder() -> Forwarder {
    let genesis = build_genesis(0, 1, Duration::from_millis(200), Hash::default());
    let verifier = Arc::new(Verifier::from_history(ValidatorHistory::from_genesis(&genesis).into()));
    let (committee, runtime) = (genesis.to_committee(), tokio::runtime::Handle::current());
    let upstreams = Upstreams::start_sessions(&[], committee, verifier, genesis.block_interval, &runtime).0;
    Forwarder::new(
        upstreams,
        CachingVerifier::new(ChainId::default(), Default::default()),
        Publisher::new(None),
    )
}

fn sign_current_transaction() -> Transaction {
    sign_transaction(ChainId::default(), 0, 0, Timestamp::read_system_clock(), b"")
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
            forwarder.queue.queue_submission(source, vec![transaction.clone()], sender);
            let submission = forwarder.submissions.try_recv().unwrap();
            forwarder.forward_batch(vec![submission]);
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
        forwarder.queue.queue_submission(SubmissionSource::Feed, vec![transaction.clone()], sender);
        let submission = forwarder.submissions.try_recv().unwrap();
        forwarder.forward_batch(vec![submission]);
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
        forwarder.queue.queue_submission(SubmissionSource::Feed, transactions, oneshot::channel().0);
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
    forwarder.queue.queue_submission(SubmissionSource::Client, transactions, oneshot::channel().0);
    let submission = forwarder.submissions.try_recv().unwrap();
    forwarder.forward_batch(vec![submission]);
    assert!(forwarder.select_upstream(Some(0)) && !forwarder.select_upstream(Some(1)));
    let (batch, delivery) = forwarder.deliveries.next().await.unwrap();
    forwarder.complete_batch(batch, delivery);
    assert!(forwarder.select_upstream(Some(1)));
}
