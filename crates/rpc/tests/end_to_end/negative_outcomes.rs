//! The library reports an expiry or a refusal only if it holds, and a failure only if no endpoint can answer.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use jonquil_api::SubmissionResult;
use jonquil_client::{Client, ClientConfig, ClientError, ErrorKind, Outcome};
use jonquil_rpc::Backend;
use jonquil_types::{Height, NodePhase, Timestamp, Transaction, ValidityWindow};
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::start_proxy;
use crate::validator_changes::sign_rotation;

pub fn build_client_without_timeouts(chain: &Chain, endpoints: &[String]) -> Client {
    let timeout = Duration::from_secs(600);
    let config = ClientConfig {
        connect_timeout: timeout,
        request_timeout: timeout,
        resend_timeout: timeout,
        ..Default::default()
    };
    Client::new(&chain.genesis, endpoints, config).unwrap()
}

#[tokio::test]
async fn bytes_with_an_invalid_signature_never_expire() {
    let (chain, other_chain) = (Chain::new(4), Chain::new(4));
    let node = chain.start_node().await;
    // Such a node answers `pending`, so that the submission lasts until the end of its window.
    *node.backend.behavior.lock() = Behavior {
        phase: NodePhase::Active,
        skips_signatures: true,
        drops_submissions: true,
        ..Default::default()
    };
    let expires_at = Timestamp::read_system_clock() - Duration::from_secs(1);
    let payment = chain.sign_expiring_transfer(1, expires_at);
    chain.set_block_time(Some(expires_at - Duration::from_secs(1)));
    chain.commit_block(vec![payment.clone()]);
    let mut bytes = payment.as_bytes().to_vec();
    // This byte is in the nonce.
    bytes[33] ^= 1;
    let damaged = Transaction::from_bytes(&bytes).unwrap();
    let client = chain.build_client(&[node.get_endpoint()]);
    let submission = tokio::spawn(client.submit_transaction(damaged.clone()));
    wait_until(async || !node.backend.submitted_ids.lock().is_empty()).await;
    chain.set_block_time(None);
    chain.commit_block(Vec::new());
    let foreign = other_chain.sign_expiring_transfer(1, expires_at);
    for outcome in [
        submission.await.unwrap(),
        client.resolve_transaction(&damaged).await,
        client.resolve_transaction(&foreign).await,
    ] {
        assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome:?}");
    }
}

#[tokio::test]
async fn only_the_first_submission_of_new_bytes_is_refused() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    node.backend.behavior.lock().phase = NodePhase::Stalled;
    let now = Timestamp::read_system_clock();
    let window = ValidityWindow { valid_from: now, expires_at: now + Duration::from_secs(120) };
    let sign_transfer = || chain.build_signer(0).sign_in_window(build_transfer(1), &[], window).unwrap();
    let stored = sign_transfer();
    let client = build_client_without_timeouts(&chain, &[node.get_endpoint()]);
    let new = sign_transfer();
    let outcome = client.submit_transaction(new.clone()).await;
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    for transaction in [stored, new] {
        let outcome = client.submit_transaction(transaction).await;
        assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome:?}");
    }
}

#[tokio::test]
async fn confirmed_successor_expires_only_a_payment_that_no_block_lists() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let node = chain.start_node().await;
    let is_denying = Arc::new(OnceLock::new());
    let deny_submission = {
        let is_denying = is_denying.clone();
        move |result: &mut Value| {
            if result.is_array() && is_denying.get().is_some() {
                *result = json!([SubmissionResult::Error(ErrorKind::InvalidTransaction.with_message(""))]);
            }
        }
    };
    let client = build_client_without_timeouts(
        &chain,
        &[start_proxy(node.get_endpoint(), |_| (), deny_submission).await],
    );
    let sign_transfer = |amount| {
        chain.build_signer(0).sign_with_lifetime(build_transfer(amount), &[], Duration::from_secs(115))
    };
    let [executed, passed, successor] = [1, 2, 3].map(|amount| sign_transfer(amount).unwrap());
    let height = chain.commit_block(vec![executed.clone(), successor.clone()]);
    chain.start_producing(Duration::from_millis(50));
    expect_confirmed(client.submit_transaction(successor).await);
    is_denying.set(()).unwrap();
    assert_eq!(expect_confirmed(client.submit_transaction(executed).await).get_height(), height);
    assert_eq!(client.submit_transaction(passed.clone()).await, Outcome::Expired);
    assert!(passed.get_window().contains_time(Timestamp::read_system_clock()));
}

#[tokio::test]
async fn expiry_is_verified_if_the_stored_blocks_begin_just_before_the_window() {
    let (chain, expires_at) = (Chain::new(4), Timestamp::read_system_clock() - Duration::from_secs(1));
    let transaction = chain.sign_expiring_transfer(1, expires_at);
    let valid_from = transaction.get_window().valid_from;
    for time in (valid_from.0 - 100..valid_from.0 + 70).chain([expires_at.0]) {
        chain.set_block_time(Some(Timestamp(time)));
        chain.commit_block(Vec::new());
    }
    // Height 101 is the first of the window, which only the header of height 100 shows.
    for (first_height, is_provable) in [(102, false), (100, true)] {
        chain.set_first_stored_height(Height(first_height));
        let node = chain.start_node().await;
        let expiry_timeout = Duration::from_secs(if is_provable { 30 } else { 1 });
        let config = ClientConfig { expiry_timeout, ..Default::default() };
        let client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap();
        let outcome = client.resolve_transaction(&transaction).await;
        assert_eq!(outcome == Outcome::Expired, is_provable, "first_height {first_height}: {outcome:?}");
    }
}

#[tokio::test]
async fn expiry_is_verified_if_the_window_lies_below_a_gap() {
    // The window has the heights 101 to 110, and needs the headers of 100 and 111.
    for (first_height, gap, is_provable) in [
        (1, 112..400, true),
        (100, 200..300, true),
        (60, 150..409, true),
        (1, 111..400, false),
        (1, 105..106, false),
    ] {
        // The clients of one chain share their caches.
        let (chain, expires_at) = (Chain::new(4), Timestamp::read_system_clock() - Duration::from_secs(1));
        let transaction = chain.sign_expiring_transfer(1, expires_at);
        let valid_from = transaction.get_window().valid_from;
        for time in (valid_from.0 - 100..valid_from.0 + 10).chain(expires_at.0..expires_at.0 + 300) {
            chain.set_block_time(Some(Timestamp(time)));
            chain.commit_block(Vec::new());
        }
        let node = chain.start_node().await;
        node.backend
            .block_log
            .lock()
            .retain(|height, _| height.0 >= first_height && !gap.contains(&height.0));
        let expiry_timeout = Duration::from_secs(if is_provable { 30 } else { 1 });
        let config = ClientConfig { expiry_timeout, ..Default::default() };
        let client = Client::new(&chain.genesis, &[node.get_endpoint()], config).unwrap();
        let outcome = client.resolve_transaction(&transaction).await;
        assert_eq!(outcome == Outcome::Expired, is_provable, "gap {gap:?}: {outcome:?}");
    }
}

#[tokio::test]
async fn resubmitted_payments_of_more_old_blocks_than_one_call_loads_are_confirmed() {
    let (chain, now) = (Chain::new(4), Timestamp::read_system_clock());
    let window = ValidityWindow { valid_from: now, expires_at: now + Duration::from_secs(120) };
    let sign_transfer = |_| chain.build_signer(0).sign_in_window(build_transfer(1), &[], window).unwrap();
    let payments = Vec::from_iter((0..100).map(sign_transfer));
    payments.iter().for_each(|payment| _ = chain.commit_block(vec![payment.clone()]));
    // The lookups exceed this rate, but not the first call and its setup.
    chain.limits.lock().exempt_addresses.clear();
    chain.limits.lock().client_requests_per_second = 40.try_into().ok();
    let node = chain.start_node().await;
    let client = build_client_without_timeouts(&chain, &[node.get_endpoint()]);
    wait_until(async || client.get_transaction(chain.sign_transfer(1).get_id()).await.is_ok()).await;
    // That wait may have used up the rate.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let outcomes =
        futures_util::future::join_all(payments.into_iter().map(|it| client.resubmit_transaction(it))).await;
    assert!(outcomes.into_iter().map(|outcome| expect_confirmed(outcome).get_height().0).eq(1..=100));
}

#[tokio::test]
async fn a_full_header_cache_rejects_no_confirmation_of_an_old_block() {
    let chain = Chain::new(1);
    let now = Timestamp::read_system_clock();
    let window = ValidityWindow { valid_from: now, expires_at: now + Duration::from_secs(120) };
    let payments =
        [1, 2].map(|it| chain.build_signer(0).sign_in_window(build_transfer(it), &[], window).unwrap());
    chain.commit_block(payments.to_vec());
    let heights = Vec::from_iter((0..4100).map(|_| chain.commit_block(Vec::new())));
    let node = chain.start_node().await;
    let client = build_client_without_timeouts(&chain, &[node.get_endpoint()]);
    for block in heights.into_iter().map(|height| chain.get_block(height)) {
        let (header, result) = (block.block.get_header().clone(), block.output.result);
        let certified = jonquil_types::CertifiedHeader { header, result, certificate: block.certificate };
        client.get_verifier().verify_header(certified).unwrap();
    }
    wait_until(async || client.get_transaction(chain.sign_transfer(1).get_id()).await.is_ok()).await;
    let [first, second] = payments.map(|payment| client.resubmit_transaction(payment));
    let outcomes = tokio::time::timeout(Duration::from_secs(30), async { [first.await, second.await] }).await;
    assert_eq!(outcomes.unwrap().map(|outcome| expect_confirmed(outcome).get_height()), [Height(1); 2]);
}

#[tokio::test]
async fn an_unknown_market_is_reported_although_the_first_endpoint_is_behind() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let behind = chain.start_node().await;
    behind.backend.behavior.lock().is_partitioned = true;
    let height = chain.commit_block(Vec::new());
    let current = chain.start_node().await;
    let client = build_client_without_timeouts(&chain, &[behind.get_endpoint(), current.get_endpoint()]);
    client.raise_highest_height(height);
    let expected = ClientError::UnknownMarket { market: 2, market_count: 2 };
    assert_eq!(client.get_order_book(2, 10).await.err(), Some(expected));
}

#[tokio::test]
async fn a_failed_call_for_change_proofs_is_no_false_answer() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    node.backend.submit_validator_change(Arc::new(sign_rotation(&chain, 4)));
    chain.commit_block(Vec::new());
    let rename_method = |request: &mut Value| {
        if request["method"] == "getValidatorChanges" {
            request["method"] = json!("unknownMethod");
        }
    };
    let endpoint = start_proxy(node.get_endpoint(), rename_method, |_| ()).await;
    let client = build_client_without_timeouts(&chain, &[endpoint]);
    client.raise_highest_height(chain.commit_block(Vec::new()));
    let result = client.get_account(get_address(1)).await;
    assert!(matches!(result, Err(ClientError::Rpc { .. })), "{result:?}");
}

#[tokio::test]
async fn a_read_that_fails_over_requires_the_height_that_was_verified_meanwhile() {
    let chain = Chain::new(4);
    chain.commit_block(Vec::new());
    let behind = chain.start_node().await;
    behind.backend.behavior.lock().is_partitioned = true;
    let (height, current) = (chain.commit_block(Vec::new()), chain.start_node().await);
    let shared_client = Arc::new(OnceLock::<Client>::new());
    let observer = shared_client.clone();
    let verify_height_and_fail = move |result: &mut Value| {
        if result.get("proof").is_some() {
            observer.get().unwrap().raise_highest_height(height);
            result["proof"] = json!("");
        }
    };
    let failing = start_proxy(current.get_endpoint(), |_| (), verify_height_and_fail).await;
    let endpoints = [failing, behind.get_endpoint(), current.get_endpoint()];
    let client = shared_client.get_or_init(|| build_client_without_timeouts(&chain, &endpoints));
    assert_eq!(client.get_account(get_address(1)).await.unwrap().get_height(), height);
}
