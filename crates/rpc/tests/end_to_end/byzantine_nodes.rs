//! Each lie is rejected when the Byzantine node is the only node, and costs only time beside an honest one.

use std::sync::Arc;
use std::time::Duration;

use jonquil_api::{Base64, Encoded};
use jonquil_client::{BlockDetail, Client, ClientConfig, ClientError, Outcome, VerificationError, Verifier};
use jonquil_exchange::{FailureReason, Receipt};
use jonquil_rpc::{Backend, Refusal};
use jonquil_submission::AdmissionError;
use jonquil_types::{
    Ballot, CertificateError, CertifiedHeader, Decision, Hash, Height, Timestamp, Vote, encode_value,
};
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::{RawConnection, start_proxy};
use crate::submissions::build_sell_order;

/// Returns a chain at height 2 with asks at three prices, and an honest node.
async fn start_market() -> (Arc<Chain>, Node) {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let sign_order = |id| chain.build_signer(2).sign_operation(build_sell_order(id, 100 + id), &[]).unwrap();
    chain.commit_block((1..=3).map(sign_order).collect());
    (chain, node)
}

/// Returns the error that `read` gets from `Byzantine node` alone, after checking that it succeeds with failover.
async fn detect_forgery<T: std::fmt::Debug + PartialEq>(
    chain: &Chain,
    byzantine: String,
    honest: &Node,
    read: impl AsyncFn(Client) -> Result<T, ClientError>,
) -> VerificationError {
    let endpoints = [byzantine, honest.get_endpoint()];
    let lie = read(chain.build_client(&endpoints[..1])).await;
    let expected = read(chain.build_client(&endpoints[1..])).await.unwrap();
    assert_eq!(read(chain.build_client(&endpoints)).await.unwrap(), expected);
    match lie {
        Err(ClientError::Verification { error, .. }) => error,
        other => panic!("expected a verification error, found {other:?}"),
    }
}

async fn read_account(client: Client) -> Result<jonquil_exchange::Account, ClientError> {
    Ok(client.with_min_height(Height(2)).get_account(get_address(1)).await?.value)
}

fn rewrite_header(result: &mut Value, rewrite: impl Fn(&mut CertifiedHeader)) {
    if let Some(member) = result.get_mut("certifiedHeader") {
        let encoded: Encoded<CertifiedHeader> = serde_json::from_value(member.take()).unwrap();
        let mut certified = encoded.decode_value().unwrap();
        rewrite(&mut certified);
        *member = json!(Encoded::from_value(&certified));
    }
}

fn replace_member(value: &mut Value, pointer: &str, replacement: Value) {
    if let Some(member) = value.pointer_mut(pointer) {
        *member = replacement;
    }
}

#[tokio::test]
async fn stale_answers_and_false_heights_are_rejected() {
    let (chain, honest) = start_market().await;
    let stale = chain.restart_node(tempfile::tempdir().unwrap(), 0, Height(1)).await;
    let ignore_min_height = |request: &mut Value| replace_member(request, "/params/minHeight", json!(0));

    let byzantine = start_proxy(stale.get_endpoint(), ignore_min_height, |_| ()).await;
    let expected = VerificationError::StaleAnswer { height: Height(1), min_height: Height(2) };
    assert_eq!(detect_forgery(&chain, byzantine, &honest, read_account).await, expected);

    let claim_height = |result: &mut Value| replace_member(result, "/height", json!(900));
    let byzantine = start_proxy(stale.get_endpoint(), ignore_min_height, claim_height).await;
    let client = chain.build_client(std::slice::from_ref(&byzantine));
    assert!(read_account(client.clone()).await.is_err());
    assert_eq!(client.get_highest_height(), Height(0));
    drop(client);
    let expected = VerificationError::WrongHeight { expected: Height(900), found: Height(1) };
    assert_eq!(detect_forgery(&chain, byzantine, &honest, read_account).await, expected);
}

#[tokio::test]
async fn forged_certificates_are_rejected() {
    type Forgery = fn(&mut CertifiedHeader);
    let forgeries: [(Forgery, _); 4] = [
        (|item| item.result.state_root = Hash([7; 32]), CertificateError::WrongSubject),
        (
            |item| item.certificate.signatures.truncate(2),
            CertificateError::NoQuorum { signer_count: 2, quorum: 3 },
        ),
        (
            |item| item.certificate.signatures[1] = item.certificate.signatures[0],
            CertificateError::UnorderedSigners,
        ),
        (
            |item| item.certificate.signatures[1].1 = item.certificate.signatures[0].1,
            CertificateError::InvalidSignature,
        ),
    ];
    for (forge, expected) in forgeries {
        let (chain, honest) = start_market().await;
        let byzantine =
            start_proxy(honest.get_endpoint(), |_| (), move |result| rewrite_header(result, forge)).await;
        assert_eq!(detect_forgery(&chain, byzantine, &honest, read_account).await, expected.into());
    }
}

#[tokio::test]
async fn valid_proofs_of_other_queries_are_rejected() {
    let (chain, honest) = start_market().await;
    let query_absent_account =
        |request: &mut Value| replace_member(request, "/params/address", json!(get_address(99)));
    let byzantine = start_proxy(honest.get_endpoint(), query_absent_account, |_| ()).await;
    let error = detect_forgery(&chain, byzantine, &honest, read_account).await;
    assert!(matches!(error, VerificationError::InvalidStateProof(_)), "{error}");

    // The leaves of a proof of depth 1 can hold a small book whole, which would make it a true answer.
    let sign_order = |id| chain.build_signer(2).sign_operation(build_sell_order(id, 100 + id), &[]).unwrap();
    chain.commit_block((4..=10).map(sign_order).collect());
    let omit_level = |request: &mut Value| replace_member(request, "/params/depth", json!(1));
    let byzantine = start_proxy(honest.get_endpoint(), omit_level, |_| ()).await;
    let read_book = async |client: Client| client.with_min_height(Height(3)).get_order_book(0, 10).await;
    let error = detect_forgery(&chain, byzantine, &honest, read_book).await;
    assert!(matches!(error, VerificationError::InvalidStateProof(_)), "{error}");
}

#[tokio::test]
async fn an_incomplete_id_list_is_rejected() {
    let (chain, honest) = start_market().await;
    let omit_id = |result: &mut Value| {
        if let Some(Value::Array(ids)) = result.get_mut("transactionIds") {
            ids.pop();
        }
    };
    let byzantine = start_proxy(honest.get_endpoint(), |_| (), omit_id).await;
    let read_ids =
        async |client: Client| client.get_block(Some(Height(2)), BlockDetail::TransactionIds).await;
    assert_eq!(
        detect_forgery(&chain, byzantine, &honest, read_ids).await,
        VerificationError::InvalidBlockContents
    );
}

fn forge_receipts(result: &mut Value) {
    let failure = Receipt::Failure { reason: FailureReason::InsufficientBalance };
    let forged = json!(Base64::from_bytes(&encode_value(&failure)));
    for prefix in ["", "/confirmation", "/0/result/confirmation"] {
        replace_member(result, &format!("{prefix}/transactions/0/receipt"), forged.clone());
    }
}

#[tokio::test]
async fn a_forged_receipt_is_never_reported() {
    let (chain, honest) = start_market().await;
    chain.start_producing(Duration::from_millis(20));
    let byzantine = start_proxy(honest.get_endpoint(), |_| (), forge_receipts).await;
    let transaction = chain.sign_transfer(1);
    let client = chain.build_client(&[byzantine.clone(), honest.get_endpoint()]);
    let confirmation = expect_confirmed(client.submit_transaction(transaction.clone()).await);
    assert_eq!(confirmation.decode_receipt().unwrap().get_failure_reason(), None);
    let read = async |client: Client| client.get_transaction(transaction.get_id()).await;
    assert_eq!(
        detect_forgery(&chain, byzantine.clone(), &honest, read).await,
        VerificationError::InvalidReceiptProof
    );

    // With only the Byzantine node, an included transaction is neither confirmed nor expired.
    let config = ClientConfig { expiry_timeout: Duration::from_millis(500), ..build_fast_config() };
    let transaction =
        chain.sign_expiring_transfer(1, Timestamp::read_system_clock() + Duration::from_secs(1));
    chain.commit_block(vec![transaction.clone()]);
    let outcome =
        Client::new(&chain.genesis, &[byzantine], config).unwrap().submit_transaction(transaction).await;
    assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome:?}");
}

#[tokio::test]
async fn dropped_and_falsely_refused_submissions_execute_once() {
    for (drops_submissions, refusal) in [
        (true, None),
        (false, Some(AdmissionError::MempoolFull.into())),
        (false, Some(Refusal::InvalidSignature)),
        (true, Some(AdmissionError::NonceUsed.into())),
    ] {
        let (chain, honest) = start_market().await;
        let byzantine = chain.start_node().await;
        chain.start_producing(Duration::from_millis(20));
        byzantine.backend.behavior.lock().drops_submissions = drops_submissions;
        byzantine.backend.behavior.lock().refusal = refusal;
        let transaction = chain.sign_transfer(1);
        let client = chain.build_client(&[byzantine.get_endpoint(), honest.get_endpoint()]);
        expect_confirmed(client.submit_transaction(transaction.clone()).await);
        assert_eq!(chain.count_inclusions(&transaction), 1);
        assert!(honest.backend.submitted_ids.lock().iter().all(|id| *id == transaction.get_id()));
    }
}

#[tokio::test]
async fn two_certified_results_at_one_height_are_reported() {
    let (chain, node) = start_market().await;
    let mut certified = node.backend.read_certified_header(Height(1)).unwrap().unwrap();
    let verifier = Verifier::new(&chain.genesis);
    verifier.verify_header(certified.clone()).unwrap();
    certified.result.state_root = Hash([7; 32]);
    let decision =
        Decision { block_id: certified.header.compute_id(), result_hash: certified.result.compute_hash() };
    certified.certificate =
        chain.sign_vote(Vote { ballot: Ballot::Precommit(Some(decision)), ..certified.certificate.vote });
    assert_eq!(verifier.verify_header(certified), Err(VerificationError::ConflictingCertificates(Height(1))));
}

#[tokio::test]
async fn no_single_character_change_verifies_as_a_different_confirmation() {
    let (chain, node) = start_market().await;
    let transactions: Vec<_> = (1..=11).map(|amount| chain.sign_transfer(amount)).collect();
    let id = transactions[6].get_id();
    let height = chain.commit_block(transactions);
    let mut connection = RawConnection::connect_to(&node.get_endpoint()).await;
    let response = connection.call_method("getTransaction", json!({"id": id, "minHeight": height})).await;
    let original = response["result"]["confirmation"].to_string().into_bytes();
    let verify_text = |text: &[u8]| {
        Verifier::new(&chain.genesis).verify_confirmations(&serde_json::from_slice(text).ok()?).ok()
    };
    let expected = verify_text(&original).unwrap();
    for index in 0..original.len() {
        for replacement in [b'1', b'/'] {
            let mut changed = original.clone();
            changed[index] = replacement;
            assert!(verify_text(&changed).is_none_or(|found| found == expected), "character {index}");
        }
    }
}

#[tokio::test]
async fn false_transaction_details_are_rejected() {
    let (chain, honest) = start_market().await;
    let (paid, other) = (chain.sign_transfer(1), chain.sign_transfer(3));
    let id = paid.get_id();
    chain.commit_block(vec![paid]);
    let false_charges =
        jonquil_exchange::EventError::InvalidTopicProof(jonquil_exchange::get_charges_topic(0));
    for (pointer, replacement, expected) in [
        ("/transaction", json!(Base64::from_bytes(other.as_bytes())), VerificationError::WrongTransaction),
        ("/transaction", Value::Null, VerificationError::MissingMember("transaction")),
        ("/charges", Value::Null, VerificationError::MissingMember("charges")),
        ("/charges/events", json!(Base64::from_bytes(&[2, 1, 77])), false_charges.into()),
        ("/charges/events", json!(""), false_charges.into()),
    ] {
        let rewrite_result = move |result: &mut Value| replace_member(result, pointer, replacement.clone());
        let proxy = start_proxy(honest.get_endpoint(), |_| (), rewrite_result).await;
        let read_details =
            async |client: Client| client.with_min_height(Height(3)).get_transaction_details(id, None).await;
        assert_eq!(detect_forgery(&chain, proxy, &honest, read_details).await, expected);
    }
}
