//! Fees in histories and in the stream of the fee account, also from nodes that lie.

use jonquil_exchange::Operation;
use jonquil_types::Height;
use serde_json::json;

use crate::mock_chain::*;
use crate::proxy::{Rewrite, start_proxy};

const FEE: u64 = 10;

#[tokio::test]
async fn history_has_the_fee_of_each_sent_transaction_and_the_stream_has_their_sum() {
    let chain = Chain::with_fee(4, FEE);
    let node = chain.start_node().await;
    // Account 1 sends and receives in each of three pages of charges.
    let sign_payment = |index: u64| {
        let (sender, recipient) = [(1, 2), (2, 1)].get(index as usize % 100).copied().unwrap_or((2, 3));
        let payment = Operation::Transfer { to: get_address(recipient), asset: 0, amount: 1 };
        chain.build_signer(sender).sign_operation(payment, &[]).unwrap()
    };
    chain.commit_block((0..600).map(sign_payment).collect());
    chain.commit_block(Vec::new());
    let client = chain.build_client(&[node.get_endpoint()]);

    let entries = client.get_account_history(get_address(1), None, 100).await.unwrap().value.entries;
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.charges.unwrap().fee)), [0, FEE].repeat(6));
    let mut fees = client.subscribe_fees(Some(Height(1))).await.unwrap();
    for expected in [vec![u128::from(600 * FEE)], Vec::new()] {
        let incomes = fees.receive_update().await.unwrap().value;
        assert_eq!(Vec::from_iter(incomes.iter().map(|income| income.amount)), expected);
    }
}

#[tokio::test]
async fn omitted_or_denied_fees_are_rejected() {
    let chain = Chain::with_fee(4, FEE);
    let node = chain.start_node().await;
    chain.commit_block(vec![chain.build_signer(1).sign_operation(build_transfer(1), &[]).unwrap()]);
    let rewrites: [Rewrite; 2] = [
        |result| result.pointer_mut("/batches/0/charges").into_iter().for_each(|it| *it = json!([])),
        |result| result.pointer_mut("/batches/0/charges/0/events").into_iter().for_each(|it| *it = json!("")),
    ];
    for (rewrite, expected) in rewrites.into_iter().zip(["charges", "the events of topic"]) {
        let client = chain.build_client(&[start_proxy(node.get_endpoint(), |_| (), rewrite).await]);
        let error = client.get_account_history(get_address(1), None, 1).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }

    let deny_income: Rewrite =
        |result| result.pointer_mut("/fees/income/events").into_iter().for_each(|it| *it = json!(""));
    let client = chain.build_client(&[start_proxy(node.get_endpoint(), |_| (), deny_income).await]);
    let error = client.subscribe_fees(Some(Height(1))).await.unwrap().receive_update().await.unwrap_err();
    assert!(error.to_string().contains("the events of topic"), "{error}");
}

#[tokio::test]
async fn history_of_a_sponsor_has_the_fees_that_its_allowance_has_paid() {
    let chain = Chain::with_fee(4, FEE);
    let node = chain.start_node().await;
    let (sponsor, account) = (get_address(2), get_address(3));
    let grant = Operation::GrantAllowance { account, limit: 2 * FEE };
    let payment = Operation::Transfer { to: get_address(1), asset: 0, amount: 1 };
    let signer = chain.build_signer(3).with_sponsor(sponsor);
    chain.commit_block(vec![chain.build_signer(2).sign_operation(grant, &[]).unwrap()]);
    chain.commit_block((0..3).map(|_| signer.sign_operation(payment.clone(), &[]).unwrap()).collect());
    let client = chain.build_client(&[node.get_endpoint()]);

    for (address, expected) in [(sponsor, [FEE; 3]), (account, [FEE, 0, 0]), (get_address(1), [0; 3])] {
        let entries = client.get_account_history(address, None, 100).await.unwrap().value.entries;
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.charges.unwrap().fee)), expected);
    }
    assert_eq!(client.get_allowance(account, sponsor).await.unwrap().value.unwrap().fees, 2 * FEE);
    assert_eq!(client.get_allowance(sponsor, account).await.unwrap().value, None);
}

#[tokio::test]
async fn history_of_a_sponsor_has_no_failed_transfer_to_it() {
    let chain = Chain::with_fee(4, FEE);
    let node = chain.start_node().await;
    let sponsor = get_address(2);
    let grant = Operation::GrantAllowance { account: get_address(3), limit: 2 * FEE };
    let signer = chain.build_signer(3).with_sponsor(sponsor);
    let payments = [u64::MAX, 1].map(|amount| Operation::Transfer { to: sponsor, asset: 0, amount });
    chain.commit_block(vec![chain.build_signer(2).sign_operation(grant, &[]).unwrap()]);
    chain.commit_block(payments.map(|payment| signer.sign_operation(payment, &[]).unwrap()).into());
    let client = chain.build_client(&[node.get_endpoint()]);

    // The successful payment, and the grant.
    let entries = client.get_account_history(sponsor, None, 100).await.unwrap().value.entries;
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.charges.unwrap().fee)), [0, FEE]);
}
