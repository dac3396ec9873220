//! The verification threads and the ranking.

use jonquil_exchange::{Operation, Payload};
use jonquil_types::testing::sign_transaction;
use jonquil_types::{ChainId, PublicKey, Timestamp, TransactionVerifier};

use super::*;

const CHAIN_ID: ChainId = ChainId([1; 32]);

fn build_verifier() -> AdmissionVerifier {
    let verifier = Arc::new(CachingVerifier::new(CHAIN_ID, TransactionVerifier::default()));
    AdmissionVerifier::new(verifier, 2, 4, Arc::default())
}

#[test]
fn several_threads_keep_the_order_and_isolate_a_forged_signature() {
    let verifier = build_verifier();
    for nonce in 0..3_000 {
        let chain_id = if nonce == 10 { ChainId([2; 32]) } else { CHAIN_ID };
        let transaction = sign_transaction(chain_id, 0, nonce, Timestamp(0), b"");
        verifier.queue_submission(vec![transaction], oneshot::channel().0);
    }
    let mut inputs = Vec::new();
    std::thread::scope(|scope| {
        (0..4).for_each(|_| drop(scope.spawn(|| verifier.verify_until_closed())));
        while inputs.len() < 3_000 {
            verifier.inbox.take_batch(Instant::now() + Duration::from_secs(1), &mut inputs);
        }
        verifier.close_queues();
    });
    for (nonce, (_, input)) in (0..).zip(inputs) {
        let Input::Submission { results, .. } = input else { panic!("expected a submission") };
        assert_eq!(results[0].as_ref().ok().map(|item| item.get_nonce()), (nonce != 10).then_some(nonce));
    }
}

#[test]
fn overload_refuses_single_items_but_not_a_resend() {
    let verifier = build_verifier();
    let sign_item = |nonce| sign_transaction(CHAIN_ID, 0, nonce, Timestamp(0), b"");
    let transactions: Vec<_> = (0..2000).map(sign_item).collect();
    verifier.verifier.verify_transactions(transactions[1999..].to_vec());
    let status = EngineStatus {
        selectable_transaction_count: 1 << 20,
        block_transaction_limit: 1,
        ..Default::default()
    };
    verifier.record_status(&status);
    let verdicts = verifier.screen_transactions(&transactions);
    assert_eq!([0, 1998, 1999].map(|index| verdicts[index]), [true, false, true]);
}

#[test]
fn rank_prefers_light_accounts_then_cancels_then_post_only_orders() {
    let now = Instant::now();
    let (mut usage, account) = (AccountUsage::new(now), PublicKey([1; 32]));
    let [cancel, quote] = [
        Operation::Cancel { market: 0, order_id: 0 },
        Operation::Replace {
            market: 0,
            order_id: 0,
            new_order_id: 1,
            price: 1,
            quantity: 1,
            post_only: true,
        },
    ]
    .map(|operation| Payload::from(operation).to_bytes());
    let idle_rank = usage.compute_rank(account, b"");
    (0..50).for_each(|_| usage.record_transaction(account));
    assert!(usage.compute_rank(account, &cancel) < usage.compute_rank(account, &quote));
    assert!(usage.compute_rank(account, &quote) < idle_rank);
    (0..100_000).for_each(|_| usage.record_transaction(account));
    assert!(usage.compute_rank(account, &cancel) > idle_rank);
    assert!(usage.compute_rank(account, b"") < 1.0);
    usage.decay_counters(now + Duration::from_secs(10));
    assert_eq!(usage.compute_rank(account, b""), idle_rank);
}
