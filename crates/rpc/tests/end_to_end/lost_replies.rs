//! A node that does not know the decision on a submission does not refuse it.

use jonquil_client::Outcome;

use crate::mock_chain::*;

#[tokio::test]
async fn a_lost_reply_is_not_a_refusal() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    for is_follower in [false, true] {
        let (node, transaction) = (chain.start_node().await, chain.sign_transfer(1));
        let client = chain.build_client(&[node.get_endpoint()]);
        wait_until(async || client.get_transaction(transaction.get_id()).await.is_ok()).await;
        node.backend.behavior.lock().has_stale_upstream = is_follower;
        node.backend.behavior.lock().loses_replies = true;
        let submission = tokio::spawn(client.submit_transaction(transaction.clone()));
        wait_until(async || submission.is_finished() || node.backend.submitted_ids.lock().len() > 1).await;
        node.backend.behavior.lock().loses_replies = false;
        chain.commit_block(Vec::new());
        let outcome = submission.await.unwrap();
        assert!(matches!(outcome, Outcome::Confirmed(_)), "{outcome:?}");
        assert_eq!(chain.count_inclusions(&transaction), 1);
    }
}
