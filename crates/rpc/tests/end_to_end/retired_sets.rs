//! What a client that has a change proof accepts from a stale node, and from the keys of the retired set.

use std::sync::Arc;
use std::time::Duration;

use jonquil_client::{Client, ClientConfig, Outcome};
use jonquil_rpc::Backend;
use jonquil_types::testing::certify_vote;
use jonquil_types::*;
use serde_json::{Value, json};

use crate::mock_chain::*;
use crate::proxy::start_proxy;
use crate::validator_changes::sign_rotation;

/// Commits a change, and returns its proof.
fn commit_rotation(chain: &Chain, node: &Node) -> Arc<ChangeProof> {
    node.backend.submit_validator_change(Arc::new(sign_rotation(chain, 4)));
    chain.commit_block(Vec::new());
    chain.history.lock().get_proofs()[0].clone()
}

/// Certifies `block` with the keys of epoch 0. Each of its transactions has an empty receipt.
fn forge_header(chain: &Chain, block: &Block) -> CertifiedHeader {
    let mut receipts = Receipts::default();
    block.get_transactions().iter().for_each(|_| receipts.push_receipt(&()));
    let result =
        ExecutionResult { receipts_root: receipts.build_tree(block).get_root(), ..Default::default() };
    let decision = Decision { block_id: block.get_id(), result_hash: result.compute_hash() };
    let vote =
        Vote { height: block.get_height(), round: Round(0), ballot: Ballot::Precommit(Some(decision)) };
    let certificate = certify_vote(chain.seed, &chain.genesis.to_committee(), vote);
    CertifiedHeader { header: block.get_header().clone(), result, certificate }
}

fn build_block(height: u64, time: Timestamp, transactions: Vec<Transaction>) -> Block {
    let position = BlockPosition { height: Height(height), time, ..Default::default() };
    Block::new(position, Default::default(), transactions)
}

#[tokio::test]
async fn read_is_not_older_than_the_newest_proof() {
    let chain = Chain::new(4);
    let (current, stale) = (chain.start_node().await, chain.start_node().await);
    chain.commit_block(Vec::new());
    stale.backend.behavior.lock().is_partitioned = true;
    let proof = commit_rotation(&chain, &current);
    let client = chain.build_client(&[stale.get_endpoint(), current.get_endpoint()]);
    client.get_verifier().add_change_proof(&proof).unwrap();
    assert_eq!(client.get_account(get_address(1)).await.unwrap().get_height(), proof.header.height);
}

#[tokio::test]
async fn retired_set_cannot_replace_its_last_block_or_certify_a_later_time() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let proof = commit_rotation(&chain, &node);
    let client = chain.build_client(&[node.get_endpoint()]);
    let (verifier, end_time) = (client.get_verifier(), proof.header.time);
    let forgeries = [(1, end_time + Duration::from_secs(1)), (2, end_time)]
        .map(|(height, time)| forge_header(&chain, &build_block(height, time, Vec::new())));
    // Without the proof they enter the cache.
    forgeries.iter().for_each(|forged| drop(verifier.verify_header(forged.clone()).unwrap()));
    verifier.add_change_proof(&proof).unwrap();
    for forged in forgeries {
        assert_eq!(verifier.get_cached_header(forged.header.height), None);
        assert!(verifier.verify_header(forged).is_err());
    }
}

/// A false `Expired` makes the caller pay again.
#[tokio::test]
async fn id_lists_of_a_retired_set_prove_no_expiry() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    let proof = commit_rotation(&chain, &node);
    let expires_at = Timestamp::read_system_clock() + Duration::from_secs(1);
    let transaction = chain.sign_expiring_transfer(1, expires_at);
    chain.commit_block(vec![transaction.clone()]);
    tokio::time::sleep(expires_at - Timestamp::read_system_clock()).await;
    chain.commit_block(Vec::new());

    let forgeries = [(2, proof.header.time + Duration::from_micros(1)), (3, expires_at)]
        .map(|(height, time)| forge_header(&chain, &build_block(height, time, Vec::new())));
    let replace_block = move |result: &mut Value| {
        if let Some(forged) = forgeries.iter().find(|it| json!(it.header.height) == result["height"]) {
            result["certifiedHeader"] = json!(jonquil_api::Encoded::from_value(forged));
            result["transactionIds"] = json!([]);
        }
    };
    let liar = start_proxy(node.get_endpoint(), |_| (), replace_block).await;
    let client = chain.build_client(&[liar, node.get_endpoint()]);
    assert_eq!(
        client.with_endpoint_order(&[0]).resolve_transaction(&transaction).await,
        Outcome::Expired,
        "the long-range limit"
    );
    client.get_verifier().add_change_proof(&proof).unwrap();
    expect_confirmed(client.with_endpoint_order(&[1]).resolve_transaction(&transaction).await);
}

#[tokio::test]
async fn retired_set_cannot_confirm_a_later_transaction() {
    let chain = Chain::new(4);
    let node = chain.start_node().await;
    chain.commit_block(Vec::new());
    let proof = commit_rotation(&chain, &node);
    let transaction = chain.sign_expiring_transfer(1, proof.header.time + Duration::from_secs(6));
    let block = build_block(1, proof.header.time, vec![transaction.clone()]);
    let confirmation = json!({
        "height": 1,
        "certifiedHeader": jonquil_api::Encoded::from_value(&forge_header(&chain, &block)),
        "transactions": [{"index": 0, "id": transaction.get_id(), "receipt": ""}],
        "proof": jonquil_api::Encoded::from_value(&Vec::<Hash>::new()),
    });
    let claim_confirmation = move |result: &mut Value| {
        if let Some(result) = result.pointer_mut("/0/result") {
            (result["status"], result["confirmation"]) = (json!("confirmed"), confirmation.clone());
        }
    };
    let liar = start_proxy(node.get_endpoint(), |_| (), claim_confirmation).await;
    let client = Client::new(&chain.genesis, &[liar], ClientConfig::default()).unwrap();
    client.get_verifier().add_change_proof(&proof).unwrap();
    let outcome = client.submit_transaction(transaction).await;
    assert!(
        matches!(&outcome, Outcome::Unknown(error) if error.to_string().contains("window")),
        "{outcome:?}"
    );
}
